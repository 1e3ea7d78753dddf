//! The one table of work that took longer than expected, from which every answer names ranks.
//!
//! [`epoch`] reads the work, [`peers`] and [`series`] (or [`pieces`], without steps) say what it
//! should take, and [`roles`] compares whole ranks. A long run is [read](reading) in epochs, against
//! [`norms`] that all of them give. Their [`pages`] merge, and only then do [`owners`] and [`network`]
//! say whose each entry is. Nothing here simulates.

mod ahead;
mod crowded;
mod deals;
mod epoch;
mod farm;
mod network;
mod noise;
mod norms;
mod owners;
mod pages;
mod peers;
mod pieces;
mod reading;
mod roles;
mod screen;
mod series;
mod spells;
mod spread;
mod uneven;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use ripplecast_sim::{Activity, Amendment, Shortening};
use ripplecast_tile::{Phase, RegionId, WindowId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use self::epoch::Cell;
pub(crate) use self::epoch::{Epoch, Track};
use self::farm::{Farm, Totals};
pub(crate) use self::norms::{Norms, Survey};
pub(crate) use self::pages::Pages;
pub(crate) use self::peers::Peers;
pub(crate) use self::reading::Reading;
use crate::answer::OffCpuCause;
use crate::thresholds::FEWEST;
use crate::{Result, Run};

/// One rank's work of one activity ran long in one region and step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Overrun {
    pub rank: RankId,
    /// The rank that began it. A call may have been held up by another's work, or by nobody's.
    pub owner: Option<RankId>,
    pub activity: Activity,
    pub region: RegionId,
    /// Whether it lies in all regions, of which that one has most.
    pub is_spread: bool,
    /// Its step, or the few short ones that are taken together.
    pub row: RangeInclusive<Phase>,
    /// The same, unless its rank stalled in several of those. Each then has an overrun of its own.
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
    /// The part of that which lies in start-up and shut-down. It has any only where steps are too few.
    pub outside_steps_ns: f32,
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
pub(crate) struct Excess {
    pub(crate) overruns: Vec<Overrun>,
    pub(crate) slowdowns: Vec<Slowdown>,
    pub(crate) specialities: Vec<Speciality>,
    pub(crate) farm: Option<Farm>,
    pub(crate) heavier: Vec<Heavier>,
    totals: BTreeMap<RankId, Totals>,
    /// By step group, for each region and for all compute: how much longer the busiest rank works
    /// than the mean, summed over the steps.
    pub(crate) uneven_ns: BTreeMap<(usize, Option<RegionId>), i64>,
    /// The largest entry that it had no room for, or zero.
    pub(crate) left_out_ns: f32,
}

/// What is known of one rank as a whole in an epoch.
#[derive(Clone, Debug, Default)]
struct Load {
    rank: RankId,
    role: Option<usize>,
    /// Its usual compute as a share of its peers', and the standard error of that. Zero if it has none.
    share: f32,
    error: f32,
    /// The least share by which a rank of its role is slow.
    least: f32,
    /// How many steps or tasks it has, and its compute in all.
    repeats: usize,
    pieces: u32,
    calls: u32,
    /// What is expected of those steps or tasks.
    usual_ns: f32,
    busy_ns: f64,
    /// Whether its role's loads change over the run, and whether by as much as when they are dealt out anew.
    wanders: bool,
    moves: bool,
    /// Whether its quickest steps were taken for running ahead of its peers, and not for its usual ones.
    ran_ahead: bool,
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
            is_spread: false,
            row: phases.clone(),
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
        let &Self { rank, activity, by, .. } = self;
        Amendment { rank, phases: self.phases.clone(), region: self.only(), activity, by }
    }

    /// The region that it is confined to.
    pub fn only(&self) -> Option<RegionId> {
        (!self.is_spread).then_some(self.region)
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
    /// Takes in the table of other ranks, or of other epochs.
    fn append(&mut self, other: Self) {
        self.overruns.extend(other.overruns);
        self.slowdowns.extend(other.slowdowns);
        self.heavier.extend(other.heavier);
        self.left_out_ns = self.left_out_ns.max(other.left_out_ns);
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
        if let Some(farm) = all.find_farm() {
            all = all.into_farm(run, &farm)?;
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

    fn sorted(mut self) -> Self {
        self.overruns
            .sort_by_key(|own| (*own.row.start(), own.rank, own.activity, own.region, own.window));
        self.slowdowns.sort_by_key(|own| (own.rank, own.activity, *own.phases.start()));
        self.heavier.sort_by_key(|own| (*own.phases.start(), own.region));
        self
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
