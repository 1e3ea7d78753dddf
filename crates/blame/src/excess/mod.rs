//! The one table of work that took longer than expected, from which every answer names ranks.
//!
//! [`epoch`] reads the work, [`peers`] and [`series`] (or [`pieces`], without steps) say what it
//! should take, and [`roles`] compares whole ranks. An epoch's table is a pure function of its tiles,
//! is bounded whatever its size, and merges with the others' in any grouping. [`owners`] says whose
//! each entry is. Nothing here simulates.

mod epoch;
mod farm;
mod network;
mod noise;
mod owners;
mod peers;
mod pieces;
mod roles;
mod screen;
mod series;
mod spells;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rayon::prelude::*;
use ripplecast_sim::{Activity, Amendment, Shortening};
use ripplecast_tile::{Phase, RegionId, ShardId, WindowId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use self::epoch::Cell;
pub(crate) use self::epoch::{Epoch, Round, Track};
use self::farm::{Farm, Totals};
use self::network::Traffic;
use self::peers::{Peers, Role};
use self::series::Series;
use crate::answer::OffCpuCause;
use crate::stats::spread;
use crate::thresholds::FEWEST;
use crate::{Result, Run};

/// The peers are the ranks of so many shards, or of as many more as have so many ranks.
const PEER_SHARDS: usize = 5;
const PEER_RANKS: usize = 512;
/// A table keeps only its largest entries of each sort.
const MOST_ENTRIES: usize = 1 << 18;

/// One rank's work of one activity ran long in one region and step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Overrun {
    pub rank: RankId,
    /// The rank that began it. A call may have been held up by another's work, or by nobody's.
    pub owner: Option<RankId>,
    pub activity: Activity,
    pub region: RegionId,
    /// Its step, or the few short ones that are taken together.
    pub phases: RangeInclusive<Phase>,
    /// Its longest piece.
    pub phase: Phase,
    pub window: WindowId,
    pub longest_ns: f32,
    pub pieces: u32,
    pub excess_ns: f32,
    /// What takes it to its expectation.
    pub by: Shortening,
    /// For time away: why the rank was not running. The tracer's has none.
    pub cause: Option<OffCpuCause>,
    /// Whether nearly every step has one like it somewhere, so that it is the program's own.
    pub is_ordinary: bool,
}

/// One rank's work of one activity ran evenly long for a stretch of steps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Slowdown {
    pub rank: RankId,
    pub owner: Option<RankId>,
    pub activity: Activity,
    /// `None` if it is slow in several.
    pub region: Option<RegionId>,
    /// Where it loses most.
    pub main_region: RegionId,
    pub phases: RangeInclusive<Phase>,
    /// How many steps or tasks it has, and how many pieces each of those. The network's has none.
    pub repeats: u32,
    pub pieces: u32,
    /// Its time as a share of its expectation: in the region, and in all.
    pub pace: f32,
    pub overall_pace: f32,
    pub excess_ns: f32,
    /// Whether it is slow only beside its peers, since it has no quicker steps of its own.
    pub is_throughout: bool,
    pub is_ordinary: bool,
}

/// Ordinary work that few ranks have. It is a bottleneck if the others wait for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Speciality {
    pub ranks: Vec<RankId>,
    /// `None` is all that they compute.
    pub region: Option<RegionId>,
    /// Summed over the ranks.
    pub busy_ns: i64,
    /// The part of that which the others have no work to set against.
    pub beyond_ns: i64,
}

/// Compute that all ranks of a role have more of in some steps than they usually do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Heavier {
    pub phases: RangeInclusive<Phase>,
    pub region: RegionId,
    pub excess_ns: f32,
    pub pieces: u32,
    pub usual_pieces: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Excess {
    pub(crate) overruns: Vec<Overrun>,
    pub(crate) slowdowns: Vec<Slowdown>,
    pub(crate) specialities: Vec<Speciality>,
    pub(crate) farm: Option<Farm>,
    pub(crate) heavier: Vec<Heavier>,
    totals: BTreeMap<RankId, Totals>,
    /// By step group, for each region and for all compute: how much longer the busiest rank works
    /// than the mean, summed over the steps.
    pub(crate) uneven_ns: BTreeMap<(usize, Option<RegionId>), i64>,
}

/// What is known of one rank as a whole in an epoch.
#[derive(Clone, Debug, Default)]
struct Load {
    rank: RankId,
    role: Option<usize>,
    /// Its usual compute as a share of its peers', and the standard error of that. Zero if it has none.
    share: f32,
    error: f32,
    /// How many steps or tasks it has, and its compute in all.
    repeats: usize,
    pieces: u32,
    calls: u32,
    /// What is expected of those steps or tasks.
    usual_ns: f32,
    busy_ns: f64,
    /// The regions in which it has work that its peers lack, with its time there.
    own_work: Vec<(RegionId, f32)>,
}

impl Speciality {
    pub fn beyond(&self) -> f64 {
        self.beyond_ns as f64 / self.busy_ns.max(1) as f64
    }
}

impl Load {
    fn new(track: &Track, repeats: usize) -> Self {
        let cells = track.of(Activity::Compute).iter();
        let (pieces, busy_ns) =
            cells.fold((0, 0.), |sum, own| (sum.0 + own.pieces, sum.1 + f64::from(own.ns)));
        Self {
            rank: track.rank,
            repeats,
            pieces,
            calls: track.of(Activity::Calls).iter().map(|own| own.pieces).sum(),
            busy_ns,
            ..Self::default()
        }
    }
}

impl Overrun {
    fn new(
        epoch: &Epoch,
        (rank, activity): (RankId, Activity),
        cell: &Cell,
        by: Shortening,
        excess_ns: f32,
    ) -> Self {
        let &Cell { row, region, phase, window, longest_ns, pieces, .. } = cell;
        let phases = if epoch.has_rows() { epoch.phases_of(row..=row) } else { phase..=phase };
        let (owner, cause, is_ordinary) = (Some(rank), None, false);
        Self {
            rank,
            owner,
            activity,
            region,
            phases,
            phase,
            window,
            longest_ns,
            pieces,
            excess_ns,
            by,
            cause,
            is_ordinary,
        }
    }

    pub fn amendment(&self) -> Amendment {
        let &Self { rank, activity, region, by, .. } = self;
        Amendment { rank, phases: self.phases.clone(), region: Some(region), activity, by }
    }

    pub fn is_tracer(&self) -> bool {
        self.activity == Activity::Away && self.cause.is_none()
    }
}

impl Slowdown {
    pub fn amendment(&self) -> Amendment {
        let &Self { rank, activity, region, pace, .. } = self;
        let by = if self.has_transfers() { Shortening::Transfers } else { Shortening::Scale };
        Amendment { rank, phases: self.phases.clone(), region, activity, by: by(1. / pace) }
    }

    /// Whether the transfers that its calls waited for were as slow.
    pub fn has_transfers(&self) -> bool {
        self.pieces == 0 && self.activity == Activity::Calls
    }

    pub fn steps(&self) -> u32 {
        self.phases.end().0 - self.phases.start().0 + 1
    }

    pub fn a_step_ns(&self) -> f32 {
        self.excess_ns / self.steps() as f32
    }
}

impl Excess {
    /// Takes in the table of other shards, or of other epochs.
    pub fn merge(&mut self, other: Self) {
        self.overruns.extend(other.overruns);
        self.slowdowns.extend(other.slowdowns);
        self.heavier.extend(other.heavier);
        keep_largest(&mut self.overruns, |own| own.excess_ns);
        keep_largest(&mut self.slowdowns, |own| own.excess_ns);
        keep_largest(&mut self.heavier, |own| own.excess_ns);
        for own in other.specialities {
            match self
                .specialities
                .iter_mut()
                .find(|it| (&it.ranks, it.region) == (&own.ranks, own.region))
            {
                Some(known) => {
                    known.busy_ns += own.busy_ns;
                    known.beyond_ns += own.beyond_ns;
                }
                None => self.specialities.push(own),
            }
        }
        // The epochs of one group have the same ranks.
        if self.totals.keys().eq(other.totals.keys()) {
            self.totals.values_mut().zip(other.totals.values()).for_each(|(own, it)| own.add(it));
        } else {
            other
                .totals
                .iter()
                .for_each(|(&rank, it)| self.totals.entry(rank).or_default().add(it));
        }
        other
            .uneven_ns
            .into_iter()
            .for_each(|(key, ns)| *self.uneven_ns.entry(key).or_default() += ns);
    }

    /// The table of the whole run.
    pub(crate) fn whole(run: &Run) -> Result<Self> {
        let mut all = run.table(true)?.sorted();
        // The steps that were found in a farm are each worker's own tasks, and say nothing of the others'.
        if all.find_farm().is_some() {
            if run.summary.plan.steps_are_found
                && Epoch::all(&run.summary).iter().any(Epoch::has_rows)
            {
                all = run.table(false)?.sorted();
            }
            all.farm = all.find_farm();
        } else if let lost = all.lost_from_steps(run)
            && !lost.is_empty()
        {
            let mut late = run.table(false)?.overruns;
            late.retain(|own| lost.contains(&own.rank));
            all.specialities.retain(|own| !late.iter().any(|it| own.ranks == [it.rank]));
            all.overruns.retain(|own| !lost.contains(&own.rank));
            all.overruns.extend(late);
            all = all.sorted();
        }
        all.totals.clear();
        Ok(all)
    }

    /// The ranks that were busy for most of the run with too little to find their steps in. A stall
    /// may have kept them from those, so their peers are looked for among all ranks.
    fn lost_from_steps(&self, run: &Run) -> Vec<RankId> {
        let (plan, total_ns) = (&run.summary.plan, run.summary.outline.total().0);
        let is_lost = |&(&rank, own): &(&RankId, &Totals)| {
            plan.group_of(rank).steps.len() < FEWEST
                && own.repeats <= FEWEST as u64
                && 2 * own.busy_ns > total_ns
        };
        self.totals
            .iter()
            .filter(is_lost)
            .map(|own| *own.0)
            .filter(|_| plan.groups.len() > 1)
            .collect()
    }

    /// The table of some epochs. With a `focus`, it has only those shards and the peers' sample.
    pub(crate) fn read(run: &Run, epochs: &[Epoch], focus: Option<&[ShardId]>) -> Result<Self> {
        Ok(Self { totals: BTreeMap::new(), ..run.table_of(epochs, focus)?.sorted() })
    }

    fn sorted(mut self) -> Self {
        self.overruns.sort_by_key(|own| {
            (*own.phases.start(), own.rank, own.activity, own.region, own.window)
        });
        self.slowdowns.sort_by_key(|own| (own.rank, own.activity, *own.phases.start()));
        self.heavier.sort_by_key(|own| (*own.phases.start(), own.region));
        self
    }

    pub(crate) fn of_epoch(run: &Run, epoch: &Epoch, focus: Option<&[ShardId]>) -> Result<Self> {
        let plan = &run.summary.plan;
        let tracks = plan.shards[epoch.shards[0].index()].ranks.len();
        let sample =
            Vec::from_iter(spread(&epoch.shards, PEER_SHARDS.max(PEER_RANKS / tracks)).copied());
        let is_wanted =
            |shard: &ShardId| focus.is_none_or(|own| own.contains(shard) || sample.contains(shard));
        let wanted = Vec::from_iter(epoch.shards.iter().copied().filter(is_wanted));
        // A focus is read at once, and not with a round trip for each shard.
        let rounds = focus.map(|_| epoch.rounds(run, &wanted)).unwrap_or_default();
        let ahead = if let [only] = &rounds[..] { Some(run.having_read(only)?) } else { None };
        let run = ahead.as_ref().unwrap_or(run);
        let (ready, kept) = match rounds.len() > 1 && epoch.has_long_steps(run) {
            true => (&wanted, epoch.gather(run, &wanted)?),
            false => (
                &sample,
                sample.par_iter().map(|&shard| epoch.read(run, shard)).collect::<Result<_>>()?,
            ),
        };
        let of_peers = ready.iter().zip(&kept).filter(|own| sample.contains(own.0));
        let mut members = Vec::from_iter(of_peers.flat_map(|own| own.1));
        members.sort_by_key(|own| own.rank);
        let peers = Peers::of(epoch, &members);
        // The ranks that `pace_of` leaves out are not examined.
        let examine = |shard: ShardId, pace_of: &(dyn Fn(RankId) -> Option<f32> + Sync)| {
            let place = ready.binary_search(&shard);
            let read = place.is_err().then(|| epoch.read(run, shard)).transpose()?;
            let tracks = read.as_ref().unwrap_or_else(|| &kept[place.unwrap_or(0)]);
            let each = tracks.par_iter().with_min_len(tracks.len() / 16).filter_map(|track| {
                Some(Self::of_rank(epoch, track, &peers, pace_of(track.rank)?))
            });
            let (mut found, mut loads) = (Self::default(), Vec::new());
            for (own, load) in each.collect::<Vec<_>>() {
                found.merge(own);
                loads.push(load);
            }
            Ok((found, loads, Traffic::of(epoch, tracks)))
        };
        let examine_all =
            |shards: Vec<ShardId>, pace_of: &(dyn Fn(RankId) -> Option<f32> + Sync)| {
                let parts = shards.into_par_iter().map(|shard| examine(shard, pace_of));
                let (mut found, mut loads, mut traffic) = <(Self, Vec<_>, Traffic)>::default();
                for (own, more, calls) in parts.collect::<Result<Vec<_>>>()? {
                    traffic.merge(calls);
                    found.merge(own);
                    loads.extend(more);
                }
                Ok::<_, crate::BlameError>((found, loads, traffic))
            };
        let (mut found, mut loads, traffic) = examine_all(wanted.clone(), &|_| Some(1.))?;
        loads.sort_by_key(|own| own.rank);
        let paces = roles::slow_ranks(plan, &peers, &loads);
        let mut shards = Vec::from_iter(paces.keys().map(|&rank| run.summary.place_of(rank).0));
        shards.sort_unstable();
        shards.dedup();
        found.overruns.retain(|own| !paces.contains_key(&own.rank));
        found.slowdowns.retain(|own| !paces.contains_key(&own.rank));
        found.merge(examine_all(shards, &|rank| paces.get(&rank).copied())?.0);
        found.add_roles(plan, &loads, focus.is_none());
        for role in &peers.roles {
            role.uneven_ns.iter().for_each(|(&region, &ns)| {
                *found.uneven_ns.entry((epoch.group, region)).or_default() += ns as i64
            });
            found.heavier.extend(role.heavier(epoch));
        }
        found.add_causes(run)?;
        found.settle(epoch, plan.groups[epoch.group].phase_at(0));
        if epoch.has_rows() && epoch.shards.iter().all(is_wanted) {
            found.add_network(&run.summary, epoch, &traffic);
        }
        Ok(found)
    }

    fn of_rank(epoch: &Epoch, track: &Track, peers: &Peers, pace: f32) -> (Self, Load) {
        let (number, alone, mut found) =
            (peers.role_of(track, epoch), Role::default(), Self::default());
        let role = number.map_or(&alone, |at| &peers.roles[at]);
        let load = if epoch.has_rows() {
            let [_, load] = [Activity::Calls, Activity::Compute].map(|activity| {
                let calm =
                    (pace == 1.).then(|| screen::calm(epoch, track, role, activity)).flatten();
                calm.unwrap_or_else(|| {
                    Series::new(epoch, track, role, activity).examine(pace, &mut found)
                })
            });
            load
        } else {
            let load = pieces::examine(epoch, track, role, pace, &mut found);
            found.add_slow_calls(epoch, track);
            load
        };
        // No time away is expected.
        for cell in track.of(Activity::Away).iter().filter(|cell| cell.ns > epoch.least_ns) {
            let by = Shortening::Trim {
                over_ns: if epoch.has_rows() { 0. } else { epoch.least_ns },
                to_ns: 0.,
            };
            found.overruns.push(Overrun::new(
                epoch,
                (track.rank, Activity::Away),
                cell,
                by,
                cell.ns,
            ));
        }
        (found, Load { role: number, ..load })
    }

    /// The entries that are not the program's own uneven load.
    pub(crate) fn faults(
        &self,
    ) -> (impl Iterator<Item = &Overrun> + Clone, impl Iterator<Item = &Slowdown> + Clone) {
        (
            self.overruns.iter().filter(|own| !own.is_ordinary),
            self.slowdowns.iter().filter(|own| !own.is_ordinary),
        )
    }

    pub(crate) fn farm_of(&self, rank: RankId) -> Option<&Farm> {
        self.farm.as_ref().filter(|farm| farm.workers.contains_key(&rank))
    }
}

/// The order of those that stay does not change, and equals stay in their order.
fn keep_largest<T>(all: &mut Vec<T>, size: impl Fn(&T) -> f32) {
    if all.len() > MOST_ENTRIES {
        let mut sizes = Vec::from_iter(all.iter().map(&size));
        let bar = *sizes.select_nth_unstable_by(MOST_ENTRIES, |a, b| b.total_cmp(a)).1;
        let mut ties = sizes[..MOST_ENTRIES].iter().filter(|&&own| own == bar).count();
        all.retain(|own| {
            size(own) > bar
                || size(own) == bar && ties.checked_sub(1).map(|left| ties = left).is_some()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A table with half as many entries as one keeps, many of them of one size.
    fn table(part: u32) -> Excess {
        let heavier = (0..MOST_ENTRIES as u32 / 2).map(|at| Heavier {
            phases: Phase(part)..=Phase(at),
            region: RegionId(0),
            excess_ns: (at * (part + 3) % 7) as f32,
            pieces: 1,
            usual_pieces: 1,
        });
        let (rank, ns) = (RankId(part % 2), 1 << part);
        Excess {
            heavier: heavier.collect(),
            specialities: vec![Speciality {
                ranks: vec![rank],
                region: None,
                busy_ns: ns,
                beyond_ns: 0,
            }],
            totals: [(rank, Totals { busy_ns: ns, ..Totals::default() })].into(),
            uneven_ns: [((0, None), ns)].into(),
            ..Excess::default()
        }
    }

    #[test]
    fn tables_merge_alike_in_any_grouping() {
        let merged = |mut all: Excess, other| {
            all.merge(other);
            all
        };
        let in_turn = (1..5).map(table).fold(table(0), merged);
        let from_the_end = (0..4).rev().map(table).fold(table(4), |all, own| merged(own, all));
        let halves = [0..2, 2..5].map(|own| own.map(table).fold(Excess::default(), merged));
        assert!(in_turn == from_the_end && halves.into_iter().reduce(merged).unwrap() == in_turn);
        assert_eq!(in_turn.heavier.len(), MOST_ENTRIES);
        assert!(in_turn.heavier.iter().all(|own| own.excess_ns >= 3.));
        assert_eq!(in_turn.uneven_ns[&(0, None)], 31);
        assert_eq!((in_turn.totals[&RankId(1)].busy_ns, in_turn.specialities[0].busy_ns), (10, 21));
    }
}
