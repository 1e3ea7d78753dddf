//! How long worker groups that split the ranks would take for a pass, and how long sweeps in turn would.
//!
//! A group pays a trip for each exchange. Sweeps pay for unpacking, and go one at a time. Both are estimated from a few
//! tiles and the round trip.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use ripplecast_api::ApiError;
use ripplecast_sim::{Model, Read};
use ripplecast_tile::{Decoder, Part, ShardId, WindowId, Wiring};
use ripplecast_trace::ServerId;

use super::unpacked::EVENT_BYTES;
use crate::memory::room_bytes;
use crate::run::leader::Leader;
use crate::run::planner::Shape;
use crate::run::work::{Work, gaps};

/// What an instruction of a program takes, as `run_speed` measures it.
const ENGINE_NS: f64 = 20.;
const UNPACK_NS: f64 = 22.;
const SWEEP_NS: f64 = 2.5;
/// Where events last this long, a slab needs 64 bits, and most of its work meets any noise.
const LONG_EVENT_NS: f64 = 200e3;
const LONG_SWEEP_NS: f64 = 7.;
/// An exchange between partitions, beyond its trip: on one server, and between two.
const THREAD_ROUND_NS: f64 = 10e3;
const SERVER_ROUND_NS: f64 = 100e3;
/// Handing a state on, beyond its two round trips, and more for each rank.
const STATE_NS: f64 = 300e3;
const STATE_RANK_NS: f64 = 40.;
/// Sweeps take over twice the CPU time, so they must promise to be this much faster.
const LEAST_GAIN: f64 = 1.2;
/// A segment with fewer events takes any plan only milliseconds.
const LEAST_EVENTS: f64 = 500_000.;
/// Where windows do not repeat, a slab takes this many times the least.
const UNREPEATED: u64 = 3;
const SAMPLED_TILES: u32 = 4;
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(250);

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

#[derive(Debug)]
pub(super) struct Estimate {
    /// Of the windows that are left, and of the most that follow each other within a segment.
    events: f64,
    serial_events: f64,
    ranks: f64,
    cores: f64,
    servers: usize,
    /// How the first worker group is made up, and how many tasks all of them take at once.
    partitions: f64,
    is_one_server: bool,
    slots: f64,
    sample: Sample,
    round_trip_ns: f64,
}

/// How many events the servers have room to keep unpacked. One by itself can take them in batches, and so leaves more slack.
pub(super) fn fitting_events(leader: &Leader<'_>, model: &Model) -> u64 {
    let catalogue = leader.server.control.catalogue();
    let rooms = Vec::from_iter(catalogue.workers().map(|own| room_bytes(own.memory_bytes) / 2));
    let slack = if rooms.len() == 1 { UNREPEATED } else { 1 };
    let each = EVENT_BYTES.start * slack * (model.variants() * leader.passes_at_once) as u64;
    rooms.iter().sum::<u64>() / each
}

impl Estimate {
    /// `None` if the groups leave nothing to gain.
    pub async fn of(
        leader: &Leader<'_>,
        (model, shape): (&Model, &Shape),
        work: &Work,
    ) -> Result<Option<Self>, ApiError> {
        let groups = leader.planning(model, shape, &leader.workers(shape)?, |own| own.groups())?;
        let (catalogue, first) = (leader.server.control.catalogue(), &groups[0]);
        let servers = BTreeSet::from_iter(groups.iter().flat_map(|group| &group.servers));
        let members = servers.iter().filter_map(|id| catalogue.members.get(id));
        let cores: f64 = members.map(|member| f64::from(member.cores)).sum();
        let partitions = f64::from((first.servers.len() as u32).min(first.cores).max(1));
        let is_one_server = first.servers.iter().all(|&id| id == first.servers[0]);
        let (mut chains, done) = (Vec::<Range<u32>>::new(), work.done_windows());
        for at in gaps(done.into_iter(), &work.windows).flatten() {
            match chains.last_mut().filter(|last| last.end == at && !work.can_begin(model, at)) {
                Some(last) => last.end += 1,
                None => chains.push(at..at + 1),
            }
        }
        let sized = Vec::from_iter(chains.into_iter().map(|own| (leader.events(own.clone()), own)));
        let Some((most, longest)) = sized.iter().max_by_key(|own| own.0) else { return Ok(None) };
        let (events, serial_events) = (sized.iter().map(|own| own.0 as f64).sum(), *most as f64);
        let own_cores = (cores / leader.passes_at_once as f64).floor().max(1.);
        if serial_events < LEAST_EVENTS
            || is_one_server && serial_events * own_cores <= LEAST_GAIN * events * partitions
        {
            return Ok(None);
        }
        let middle = WindowId(longest.start + longest.len() as u32 / 2);
        let peers = first.servers.iter().copied().filter(|_| !is_one_server);
        let (sample, round_trip) =
            tokio::join!(sample(leader, model, middle), round_trip(leader, peers.collect()));
        Ok(Some(Self {
            events,
            serial_events,
            ranks: model.plan().ranks().into(),
            cores,
            servers: servers.len(),
            partitions,
            is_one_server,
            slots: groups.iter().map(|group| group.slots as f64).sum(),
            sample,
            round_trip_ns: round_trip.as_nanos() as f64,
        }))
    }

    /// How many times as long the groups take as one pass that all cores share evenly.
    pub fn passes_of_groups(&self) -> f64 {
        self.groups_ns() / (self.events * self.sample.instructions * ENGINE_NS / self.cores)
    }

    /// Slabs that do not `fit` in memory take the engine.
    pub fn favours_sweeps(&self, slabs: &[Range<u32>], fit: bool) -> bool {
        let Self { events, serial_events, sample, .. } = *self;
        let (count, sweep_ns) = (slabs.len() as f64, if fit { sample.sweep_ns } else { ENGINE_NS });
        let shared_ns = events * (ENGINE_NS + UNPACK_NS) / self.cores.min(count);
        let state_ns = 2. * self.round_trip_ns + STATE_NS + STATE_RANK_NS * self.ranks;
        let sweeps_ns = (shared_ns + serial_events * sweep_ns) * sample.instructions
            + count * serial_events / events * state_ns;
        tracing::debug!(?self, sweeps_ns, groups_ns = self.groups_ns(), count, "planned");
        // A fault of the one server that has a whole segment would lose all its work, and slabs are saved one by one.
        let gain = if self.is_one_server && self.servers > 1 { 1. } else { LEAST_GAIN };
        sweeps_ns * gain < self.groups_ns()
    }

    /// The cores for each sweep, if one takes over half as long for a segment as all take for the rest.
    pub fn waiting_cores(&self) -> Option<u32> {
        let shared_ns = self.events * (ENGINE_NS + UNPACK_NS) / self.cores;
        (2. * self.serial_events * self.sample.sweep_ns > shared_ns)
            .then_some((self.cores * self.serial_events / self.events) as u32)
    }

    fn groups_ns(&self) -> f64 {
        let Self { events, serial_events, partitions, sample, .. } = *self;
        let round_ns = match self.is_one_server {
            _ if partitions == 1. => 0.,
            true => THREAD_ROUND_NS,
            false => SERVER_ROUND_NS + self.round_trip_ns / 2.,
        };
        (events / self.cores).max(serial_events / partitions) * sample.instructions * ENGINE_NS
            + serial_events.max(events / self.slots) * sample.rounds * round_ns
    }
}

/// That of one tile, if it can be had at once.
pub(super) async fn wiring(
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sweeps_are_chosen_only_where_trips_cost_more() {
        // The full hour of a job like NEMO, on 300 servers.
        let are_chosen = |segments: f64, partitions, round_trip_ns| {
            let hour = Estimate {
                events: 40.8e9,
                serial_events: 40.8e9 / segments,
                ranks: 65_536.,
                cores: 300.,
                servers: 300,
                partitions,
                is_one_server: false,
                slots: 100.,
                sample: Sample { instructions: 0.19, rounds: 0.4 / 65_536., sweep_ns: SWEEP_NS },
                round_trip_ns,
            };
            hour.favours_sweeps(&vec![0..40; 300], true)
        };
        assert!(are_chosen(1., 32., 2e6) && are_chosen(50., 6., 2e6));
        assert!(!are_chosen(50., 6., 10e3));
    }
}
