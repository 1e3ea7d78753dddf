//! Whether a relay is faster than worker groups that split the ranks, and where its slabs end.
//!
//! A group pays a trip for each exchange. A relay pays for unpacking, and for a sweep that one core
//! does at a time. Both are estimated from a few tiles and the round trip, and neither changes a result.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use ripplecast_api::ApiError;
use ripplecast_control::Member;
use ripplecast_schedule::{Slab, Window};
use ripplecast_sim::{Model, Read, Unpacker};
use ripplecast_tile::{Decoder, Part, ShardId, WindowId, Wiring};
use ripplecast_trace::ServerId;

use crate::build::Row;
use crate::run::leader::Leader;
use crate::run::planner::{GroupPlan, Shape};
use crate::run::work::Work;

/// What an instruction of a program takes, as `run_speed` measures it.
const ENGINE_NS: f64 = 20.;
const UNPACK_NS: f64 = 22.;
const SWEEP_NS: f64 = 2.5;
/// Where events last this long, a slab needs 64 bits, and most of its work meets any noise.
const LONG_EVENT_NS: f64 = 200e3;
const LONG_SWEEP_NS: f64 = 7.;
/// In a loop. A slab whose wiring never repeats, or has few ranks in a row, may take this many times more.
const UNPACKED_BYTES: f64 = 12.;
const OVERSIZE: u64 = 3;
/// A few tiles may say little of the rest, and the whole run waits for a slab that is unpacked in parts. So any may take this much.
const OVERSIZE_BYTES_AN_EVENT: u64 = 7;
/// An exchange between partitions, beyond its trip: on one server, and between two.
const THREAD_ROUND_NS: f64 = 10e3;
const SERVER_ROUND_NS: f64 = 100e3;
/// Handing the baton on, beyond its trip, and more for each rank.
const BATON_NS: f64 = 300e3;
const BATON_RANK_NS: f64 = 40.;
/// Saving a start before the engine can begin there.
const SAVE_NS: f64 = 5e6;
/// A relay takes over twice the CPU time, so it must promise to be this much faster.
const LEAST_GAIN: f64 = 1.2;
/// A relay that sweeps next to nothing takes about so many times the CPU time of a difference on one node.
const DIFFERENCE_CORES: u64 = 20;
/// A segment with fewer events takes any plan only milliseconds.
const LEAST_EVENTS: u64 = 500_000;
/// A slab may take in a row with fewer events from another server. Fetching costs more than unpacking.
const FETCHED_EVENTS: f64 = 4e6;
/// What one pass's slabs may hold on one server, or for each core if that is more.
const SERVER_BYTES: u64 = 1 << 30;
const CORE_BYTES: u64 = 64 << 20;
/// Beyond a slab for each core.
const SPARE_SLOTS: u64 = 3;
const SAMPLED_TILES: u32 = 4;
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(in crate::run) struct RelayPlan {
    pub(super) slabs: Vec<Slab>,
    /// The cores for each sweep, if the run waits for those, so that they should overlap or be pruned.
    pub(super) waiting_cores: Option<u32>,
    /// What each is expected to hold, if no more runs begin.
    slab_bytes: u64,
    oversize_bytes: u64,
    /// Among how many passes a server's memory is shared now.
    pub(super) sharing: u64,
}

impl RelayPlan {
    /// The windows whose starts the sweeps find.
    pub fn starts(&self) -> BTreeSet<u32> {
        self.slabs.iter().map(|slab| slab.windows.end).collect()
    }

    pub(super) fn slots(&self, member: &Member) -> usize {
        let fitting = budget_bytes(member, self.sharing) / self.slab_bytes.max(1);
        fitting.clamp(1, u64::from(member.cores) + SPARE_SLOTS) as usize
    }

    /// What one slab may hold on this server.
    pub(super) fn most_bytes(&self, member: Option<&Member>) -> u64 {
        self.oversize_bytes.min(member.map_or(u64::MAX, |own| budget_bytes(own, self.sharing)))
    }
}

pub(super) fn sharing(leader: &Leader<'_>) -> u64 {
    leader.runs() * leader.passes_at_once as u64
}

/// The engine's tasks may have as much again.
fn budget_bytes(member: &Member, sharing: u64) -> u64 {
    let wanted = SERVER_BYTES.max(CORE_BYTES * u64::from(member.cores));
    wanted.min(crate::memory::room_bytes(member.memory_bytes) / 2) / sharing
}

/// For each event of the graph.
#[derive(Clone, Copy, Debug)]
struct Sample {
    /// In all variants.
    instructions: f64,
    /// How often a shard must hear from others.
    rounds: f64,
    /// For each instruction.
    sweep_ns: f64,
}

/// What is known when a pass is planned.
struct Setting<'a> {
    windows: &'a [Window],
    /// The windows to be simulated that follow each other within a segment.
    chains: Vec<Range<u32>>,
    rows: &'a [Row],
    ranks: u32,
    cores: u64,
    /// The least that a server has for slabs.
    budget_bytes: u64,
    sample: Sample,
    round_trip_ns: f64,
}

/// How the first of the worker groups is made up, and how many tasks all of them take at once.
#[derive(Clone, Copy)]
struct Groups {
    partitions: u64,
    is_one_server: bool,
    slots: u64,
}

fn events(windows: &[Window], own: &Range<u32>) -> u64 {
    windows[own.start as usize..own.end as usize].iter().map(|window| window.events).sum()
}

fn chains(windows: &[Window], unwanted: &[Range<u32>]) -> Vec<Range<u32>> {
    let mut is_wanted = vec![true; windows.len()];
    unwanted.iter().for_each(|own| is_wanted[own.start as usize..own.end as usize].fill(false));
    let mut chains = Vec::<Range<u32>>::new();
    for (at, window) in (0..).zip(windows).filter(|(at, _)| is_wanted[*at as usize]) {
        match chains.last_mut() {
            Some(last) if last.end == at && !window.starts_segment => last.end += 1,
            _ => chains.push(at..at + 1),
        }
    }
    chains
}

/// Whether a relay on all ranks is faster than following a difference through these windows, which one
/// core does for each segment.
pub(in crate::run) fn beats_a_difference(
    leader: &Leader<'_>,
    model: &Model,
    work: &Work,
) -> Result<bool, ApiError> {
    let shape = Shape::of(model, leader.spec, work, false);
    let (catalogue, servers) = (leader.server.control.catalogue(), leader.fit(&shape)?);
    let members = servers.iter().filter_map(|id| catalogue.members.get(id));
    let cores: u64 = members.map(|member| u64::from(member.cores)).sum();
    Ok(shape.may_be_relayed()
        && cores >= DIFFERENCE_CORES * shape.parallel_segments.max(1) as u64
        && Unpacker::suits(model)
        && model.is_mostly_passed_over())
}

/// How many times as long worker groups take as one pass that all cores share evenly.
pub(in crate::run) async fn passes_of_groups(
    leader: &Leader<'_>,
    model: &Model,
    shape: &Shape,
) -> Result<f64, ApiError> {
    let groups = leader.planning(model, shape, &leader.workers(shape)?, |it| it.groups())?;
    Ok(measure(leader, (model, shape), (&groups, &[])).await.map_or(1., |(own, groups, _)| {
        let shared_ns = own.all_events() * own.sample.instructions * ENGINE_NS / own.cores as f64;
        own.groups_ns(groups) / shared_ns
    }))
}

/// `None` if the `groups` leave nothing to gain. It also gives their members.
async fn measure<'a>(
    leader: &Leader<'a>,
    (model, shape): (&Model, &'a Shape),
    (groups, unwanted): (&[GroupPlan], &[Range<u32>]),
) -> Option<(Setting<'a>, Groups, Vec<Arc<Member>>)> {
    let (catalogue, chains) = (leader.server.control.catalogue(), chains(&shape.windows, unwanted));
    let servers = BTreeSet::from_iter(groups.iter().flat_map(|group| &group.servers));
    let members =
        Vec::from_iter(servers.iter().filter_map(|id| catalogue.members.get(id).cloned()));
    let cores: u64 = members.iter().map(|member| u64::from(member.cores)).sum();
    let first = &groups[0];
    let groups = Groups {
        partitions: (first.servers.len() as u64).min(first.cores.into()).max(1),
        is_one_server: first.servers.iter().all(|&id| id == first.servers[0]),
        slots: groups.iter().map(|group| group.slots as u64).sum(),
    };
    let sized = Vec::from_iter(chains.iter().map(|own| (events(&shape.windows, own), own)));
    let (&(most, longest), all) =
        (sized.iter().max_by_key(|own| own.0)?, sized.iter().map(|own| own.0).sum::<u64>());
    // Finding starts at least doubles the work.
    if most < LEAST_EVENTS || groups.is_one_server && most * cores <= 2 * all * groups.partitions {
        return None;
    }
    let middle = WindowId(longest.start + longest.len() as u32 / 2);
    let peers = first.servers.iter().copied().filter(|_| !groups.is_one_server);
    let (sample, round_trip) =
        tokio::join!(sample(leader, model, middle), round_trip(leader, peers.collect()));
    let sharing = sharing(leader);
    let setting = Setting {
        windows: &shape.windows,
        chains,
        rows: &leader.placement.rows,
        ranks: model.plan().ranks(),
        cores,
        budget_bytes: members.iter().map(|member| budget_bytes(member, sharing)).min()?,
        sample,
        round_trip_ns: round_trip.as_nanos() as f64,
    };
    Some((setting, groups, members))
}

/// `None` if the `groups` are as fast.
pub(in crate::run) async fn plan(
    leader: &Leader<'_>,
    (model, shape): (&Model, &Shape),
    (groups, unwanted): (&[GroupPlan], &[Range<u32>]),
) -> Option<RelayPlan> {
    if !shape.may_be_relayed() || !Unpacker::suits(model) {
        return None;
    }
    let (setting, groups, members) = measure(leader, (model, shape), (groups, unwanted)).await?;
    let most = setting.chains.iter().map(|own| events(&shape.windows, own)).max()?;
    let (sample, all, sharing) = (setting.sample, setting.all_events() as u64, sharing(leader));
    let (cores, round_trip) = (setting.cores, setting.round_trip_ns);
    let slabs = setting.slabs();
    let largest = slabs.iter().map(|slab| slab.events).max().unwrap_or(0);
    let slab_bytes = (largest as f64 * sample.instructions * UNPACKED_BYTES * 1.25) as u64;
    let waiting_cores = setting.waits_for_sweeps().then_some((cores * most / all) as u32);
    let plan = RelayPlan {
        slabs,
        waiting_cores,
        slab_bytes: slab_bytes.min(setting.budget_bytes),
        oversize_bytes: (OVERSIZE * slab_bytes).max(OVERSIZE_BYTES_AN_EVENT * largest),
        sharing,
    };
    let slots = members.iter().map(|member| plan.slots(member).min(member.cores as usize)).sum();
    let (relay_ns, groups_ns) = (setting.relay_ns(&plan.slabs, slots), setting.groups_ns(groups));
    tracing::debug!(?sample, ?round_trip, relay_ns, groups_ns, slabs = plan.slabs.len(), "planned");
    // A fault of the one server that has a whole segment would lose all its work, and slabs are saved one by one.
    let gain = if groups.is_one_server && members.len() > 1 { 1. } else { LEAST_GAIN };
    (slab_bytes <= 2 * setting.budget_bytes && relay_ns * gain < groups_ns).then_some(plan)
}

/// That of one tile, if it can be had at once.
pub(in crate::run) async fn wiring(
    leader: &Leader<'_>,
    window: WindowId,
    shard: u32,
) -> Option<Arc<Wiring>> {
    let read = Read { window, shards: shard..shard + 1, part: Part::Program };
    let tiles = tokio::time::timeout(SAMPLE_TIMEOUT, leader.graph.fetch(leader.server, &read));
    let tile =
        tiles.await.inspect_err(|_| leader.log_race("a sample was late")).ok()?.ok()?.pop()?;
    Some(Decoder::default().program(ShardId(shard), &tile).ok()?.wiring)
}

/// Tiles that cannot be had at once are left out. With none, it is that of a typical halo exchange.
async fn sample(leader: &Leader<'_>, model: &Model, window: WindowId) -> Sample {
    let (plan, shards) = (model.plan(), model.plan().shards.len() as u32);
    let tile = async |at: u32| {
        let shard = (2 * at + 1) * shards / (2 * SAMPLED_TILES);
        let wiring = wiring(leader, window, shard).await?;
        Some((plan.shards[shard as usize].events, wiring.instructions.len(), wiring.stages.len()))
    };
    let tiles = Vec::from_iter(join_all((0..SAMPLED_TILES).map(tile)).await.into_iter().flatten());
    let own = plan.windows[window.index()].events.max(1) as f64;
    let share = tiles.iter().map(|tile| tile.0).sum::<u64>() as f64 / plan.events().max(1) as f64;
    let (instructions, rounds) = match tiles.iter().map(|tile| tile.2).max().filter(|_| share > 0.)
    {
        Some(stages) => {
            let instructions: usize = tiles.iter().map(|tile| tile.1).sum();
            (instructions as f64 / (own * share), stages as f64 / own)
        }
        None => (0.2, 0.2 / f64::from(plan.ranks())),
    };
    let length_ns = (plan.windows[window.index()].end - plan.window_start(window)).0 as f64;
    let is_long = length_ns * f64::from(plan.ranks()) / own > LONG_EVENT_NS;
    let sweep_ns = if is_long { LONG_SWEEP_NS } else { SWEEP_NS };
    Sample { instructions: instructions * model.variants() as f64, rounds, sweep_ns }
}

/// The shortest to a few of these servers. The first to each may have to connect.
async fn round_trip(leader: &Leader<'_>, mut peers: BTreeSet<ServerId>) -> Duration {
    peers.remove(&leader.server.id);
    let trip = async |&peer: &ServerId| {
        leader.server.net.ping(peer, SAMPLE_TIMEOUT).await.then_some(())?;
        let began = Instant::now();
        leader.server.net.ping(peer, SAMPLE_TIMEOUT).await.then(|| began.elapsed())
    };
    let mut trips = FuturesUnordered::from_iter(peers.iter().take(3).map(trip));
    while let Some(trip) = trips.next().await {
        if let Some(trip) = trip {
            return trip;
        }
    }
    if peers.is_empty() { Duration::ZERO } else { SAMPLE_TIMEOUT }
}

impl Setting<'_> {
    fn events(&self, own: &Range<u32>) -> f64 {
        events(self.windows, own) as f64
    }

    fn all_events(&self) -> f64 {
        self.chains.iter().map(|own| self.events(own)).sum()
    }

    /// Whether one core takes over half as long to sweep a chain as all take for the rest.
    fn waits_for_sweeps(&self) -> bool {
        let longest = self.chains.iter().map(|own| self.events(own)).fold(0., f64::max);
        2. * longest * self.sample.sweep_ns
            > self.all_events() * (ENGINE_NS + UNPACK_NS) / self.cores as f64
    }

    fn baton_ns(&self) -> f64 {
        self.round_trip_ns / 2. + BATON_NS + BATON_RANK_NS * f64::from(self.ranks)
    }

    /// Slabs of similar size, each within the windows that one server holds. The last of a chain
    /// needs no sweep, and is left out.
    fn slabs(&self) -> Vec<Slab> {
        let Sample { instructions, .. } = self.sample;
        let fitting = self.budget_bytes as f64 / 2.5 / (instructions * UNPACKED_BYTES);
        // With smaller ones, the batons would take longer than unpacking the first and running the last.
        let longest = self.chains.iter().map(|own| self.events(own)).fold(0., f64::max);
        let least = (longest * self.baton_ns() / (instructions * (ENGINE_NS + UNPACK_NS))).sqrt();
        // Two slabs in a row on one core could not overlap.
        let each = if self.waits_for_sweeps() { 1.25 } else { 0.5 };
        let most = (self.all_events() / self.cores as f64 * each).max(least).min(fitting);
        let mut slabs = Vec::new();
        for chain in self.chains.iter().filter(|chain| self.events(chain) > most) {
            let rows =
                &self.rows[self.rows.partition_point(|row| row.windows.end <= chain.start)..];
            let mut first = chain.start;
            let holder = |row: &Row| row.whole_holders().first().copied();
            let homes = rows.chunk_by(|a, b| holder(a).is_some() && holder(a) == holder(b));
            for home in homes.take_while(|home| home[0].windows.start < chain.end) {
                let (row, own) = (&home[0], first..home[home.len() - 1].windows.end.min(chain.end));
                let all = self.events(&own);
                if all < (most / 3.).min(FETCHED_EVENTS) && own.end < chain.end {
                    continue;
                }
                let (count, mut done, mut ends) = ((all / most).ceil(), 0., 1.);
                for at in own.clone() {
                    let last = self.windows[at as usize].events as f64;
                    done += last;
                    if at + 1 == own.end || ends < count && done + last / 2. >= all * ends / count {
                        let windows = std::mem::replace(&mut first, at + 1)..at + 1;
                        let (events, holders) = (self.events(&windows) as u64, row.whole_holders());
                        slabs.extend((at + 1 < chain.end).then_some(Slab {
                            windows,
                            events,
                            holders,
                        }));
                        ends += 1.;
                    }
                }
            }
        }
        slabs
    }

    /// With so many slabs being unpacked at once.
    fn relay_ns(&self, slabs: &[Slab], slots: usize) -> f64 {
        let Sample { sweep_ns, .. } = self.sample;
        let swept: f64 = slabs.iter().map(|slab| slab.events as f64).sum();
        let work = self.all_events() * ENGINE_NS + swept * (UNPACK_NS + sweep_ns);
        let work = (work / self.cores as f64).max(swept * UNPACK_NS / slots.max(1) as f64);
        let chain_ns = |chain: &Range<u32>| {
            let own = &slabs[slabs.partition_point(|slab| slab.windows.start < chain.start)..];
            let own = &own[..own.partition_point(|slab| slab.windows.end < chain.end)];
            let swept: f64 = own.iter().map(|slab| slab.events as f64).sum();
            let ahead = own.first().map_or(0., |slab| slab.events as f64 * UNPACK_NS);
            let path = ahead + swept * sweep_ns + (self.events(chain) - swept) * ENGINE_NS;
            path * self.sample.instructions + own.len() as f64 * self.baton_ns() + SAVE_NS
        };
        self.chains.iter().map(chain_ns).fold(work * self.sample.instructions, f64::max)
    }

    fn groups_ns(&self, Groups { partitions, is_one_server, slots }: Groups) -> f64 {
        let longest = self.chains.iter().map(|own| self.events(own)).fold(0., f64::max);
        let work = (self.all_events() / self.cores as f64).max(longest / partitions as f64);
        let round_ns = match partitions {
            1 => 0.,
            _ if is_one_server => THREAD_ROUND_NS,
            _ => SERVER_ROUND_NS + self.round_trip_ns / 2.,
        };
        let rounds = longest.max(self.all_events() / slots as f64) * self.sample.rounds;
        work * self.sample.instructions * ENGINE_NS + rounds * round_ns
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::build::Cell;

    /// The full hour of a job like NEMO, whose windows are held by 300 servers in turn.
    fn with_hour<T>(segments: u32, round_trip_ns: f64, look: impl FnOnce(Setting<'_>) -> T) -> T {
        let window =
            |at| Window { events: 3_400_000, starts_segment: at % (12_000 / segments) == 0 };
        let row = |at: u32| {
            let cells = vec![Cell { shards: 0..128, holders: vec![ServerId(at.into())] }];
            Row { windows: 40 * at..40 * (at + 1), cells }
        };
        let windows = Vec::from_iter((0..12_000).map(window));
        look(Setting {
            chains: chains(&windows, &[]),
            windows: &windows,
            rows: &Vec::from_iter((0..300).map(row)),
            ranks: 65_536,
            cores: 300,
            budget_bytes: 448 << 20,
            sample: Sample { instructions: 0.19, rounds: 0.4 / 65_536., sweep_ns: SWEEP_NS },
            round_trip_ns,
        })
    }

    #[test]
    fn slabs_cover_all_but_the_end_of_each_segment_and_stay_with_their_holders() {
        let slabs = with_hour(50, 2e6, |hour| hour.slabs());
        let segments = Vec::from_iter(slabs.chunk_by(|a, b| a.windows.end == b.windows.start));
        assert_eq!(segments.len(), 50);
        for (first, own) in (0..).step_by(240).zip(segments) {
            assert_eq!((own[0].windows.start, own.len()), (first, 11));
            assert_eq!(own[10].windows.end, first + 220);
        }
        for Slab { windows, holders, .. } in slabs {
            let held = [windows.start, windows.end - 1].map(|at| ServerId((at / 40).into()));
            assert_eq!([holders[0]; 2], held);
        }
    }

    #[test]
    fn a_relay_is_chosen_only_where_trips_cost_more() {
        let relays = |segments, partitions, round_trip_ns| {
            let groups = Groups { partitions, is_one_server: false, slots: 100 };
            with_hour(segments, round_trip_ns, |hour| {
                hour.relay_ns(&hour.slabs(), 300) < hour.groups_ns(groups)
            })
        };
        assert!(relays(1, 32, 2e6) && relays(50, 6, 2e6));
        assert!(!relays(50, 6, 10e3));
    }
}
