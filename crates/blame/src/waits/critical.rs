//! The critical path over a range of steps, and the efficiencies that follow from it.
//!
//! A path ends at each cut, and a replay at each segment's end, so the servers that hold a long range
//! follow its parts side by side.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use rayon::prelude::*;
use ripplecast_sim::{Scenario, SimError};
use ripplecast_tile::{Phase, RegionId, WindowId};
use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};

use crate::answer::{CriticalPath, Efficiency, EfficiencyScope, PathRank, PathRegion, Waits};
use crate::path::{Leg, Piece};
use crate::tasks::MOST_AT_ONCE;
use crate::{Pending, Result, Run, Summary};

/// The windows that all parts of a path on one server keep together.
const CACHE_BYTES: u64 = 256 << 20;

/// Where some of a critical path went.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct PathSums {
    compute_ns: i64,
    transfer_ns: i64,
    hops: u64,
    /// The ranks that it comes from, and that it ends on. At a cut it may change ranks with no piece to show it.
    ends: Option<[RankId; 2]>,
    ranks_ns: BTreeMap<RankId, i64>,
    regions_ns: BTreeMap<RegionId, i64>,
}

impl PathSums {
    /// Takes the pieces from the last.
    fn add(&mut self, leg: &Leg, piece: Piece) {
        let time_ns = piece.within_ns(&leg.span_ns);
        *if piece.is_compute() { &mut self.compute_ns } else { &mut self.transfer_ns } += time_ns;
        let [next, last] = self.ends.unwrap_or([piece.rank(); 2]);
        self.hops += u64::from(piece.hop.is_some()) + u64::from(piece.rank() != next);
        self.ends = Some([piece.hop.map_or(piece.rank(), |hop| hop.cause), last]);
        *self.ranks_ns.entry(piece.rank()).or_default() += time_ns;
        *self.regions_ns.entry(piece.region).or_default() += time_ns;
    }

    /// With the part that follows.
    pub fn merged(mut self, other: Self) -> Self {
        if let (Some([_, last]), Some([next, end])) = (&mut self.ends, other.ends) {
            self.hops += u64::from(std::mem::replace(last, end) != next);
        }
        self.ends = self.ends.or(other.ends);
        self.compute_ns += other.compute_ns;
        self.transfer_ns += other.transfer_ns;
        self.hops += other.hops;
        other
            .ranks_ns
            .into_iter()
            .for_each(|(rank, ns)| *self.ranks_ns.entry(rank).or_default() += ns);
        for (region, ns) in other.regions_ns {
            *self.regions_ns.entry(region).or_default() += ns;
        }
        self
    }
}

/// Some consecutive windows if every call and transfer in them took no time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FreeReplay {
    /// When the last rank leaves the phases before those that were asked about, and those themselves.
    ends_ns: [Option<i64>; 2],
    /// How much earlier all that follows begins.
    gain_ns: i64,
}

impl FreeReplay {
    pub fn merged(self, later: Self) -> Self {
        let end_ns =
            |at: usize| self.ends_ns[at].max(later.ends_ns[at].map(|ns| ns - self.gain_ns));
        Self { ends_ns: [0, 1].map(end_ns), gain_ns: self.gain_ns + later.gain_ns }
    }
}

/// A critical path, with how long its span would take with free communication.
pub(super) struct Followed {
    sums: PathSums,
    free_ns: i64,
}

/// Sets off the work on some phases' path.
pub(super) fn follow<'a>(run: &'a Run, phases: &RangeInclusive<Phase>) -> Pending<'a, Followed> {
    let (summary, model) = (&*run.summary, run.replayer.model());
    let (windows, start_ns) = (summary.windows_of(phases), summary.span_ns(phases).start);
    let divided = |ends_part: &dyn Fn(u32) -> bool| {
        let all = Vec::from_iter(windows.clone());
        let parts = all.split_inclusive(|&window| ends_part(window));
        Vec::from_iter(parts.map(|own| own[0]..own[own.len() - 1] + 1))
    };
    let sums = run.start_path(divided(&|window| summary.ends_at_cut(window)), phases.clone());
    let segments = divided(&|window| model.segment_of(WindowId(window)).end == window + 1);
    let has_tables = run.free_scenario().and_then(|free| Ok(run.replayer.ask_for_tables(&free)?));
    let free = has_tables.map(|()| run.start_free_replay(segments, phases.clone()));
    Box::new(move || {
        let (sums, [before_ns, end_ns]) = (sums()?, free?()?.ends_ns);
        Ok(Followed { sums, free_ns: end_ns.unwrap_or(0) - before_ns.unwrap_or(start_ns) })
    })
}

impl Run {
    /// Follows the legs of some phases that end in each range of windows.
    pub(crate) fn path_here(
        &self,
        parts: Vec<Range<u32>>,
        phases: &RangeInclusive<Phase>,
    ) -> Result<PathSums> {
        let (summary, legs) = (&*self.summary, Leg::of_phases(&self.summary, phases));
        let (windows, at_once) = (summary.windows_of(phases), parts.len().clamp(1, MOST_AT_ONCE));
        let before = |window: u32| match window {
            _ if window == windows.start => 0,
            _ if window == windows.end => legs.len(),
            _ => legs.partition_point(|leg| summary.window_at(leg.span_ns.end) < window),
        };
        let follow = |parts: &[Range<u32>]| {
            let own = &legs[before(parts[0].start)..before(parts[parts.len() - 1].end)];
            let mut sums = PathSums::default();
            self.apart(CACHE_BYTES / at_once as u64)
                .follow(own, |leg, piece| sums.add(leg, piece))?;
            Ok(sums)
        };
        let each = parts.par_chunks(parts.len().div_ceil(at_once).max(1)).map(follow);
        each.try_reduce(PathSums::default, |all, own| Ok(all.merged(own)))
    }

    /// The run's scenario with free communication.
    fn free_scenario(&self) -> Result<Scenario> {
        let mut scenario = self.replayer.scenario().clone();
        scenario.add_flag("slow-comm", "by=-100%").map_err(SimError::from)?;
        Ok(scenario)
    }

    /// All parts but the first must begin a segment.
    pub(crate) fn free_replay_here(
        &self,
        parts: Vec<Range<u32>>,
        phases: &RangeInclusive<Phase>,
    ) -> Result<FreeReplay> {
        let (summary, scenario) = (&*self.summary, self.free_scenario()?);
        let start_up = summary.plan.groups[summary.plan.group_at(*phases.start())].start_up;
        let replay = |parts: &[Range<u32>]| {
            let mut walk = self.walk(WindowId(parts[0].start))?.under(&scenario)?;
            let mut free = FreeReplay::default();
            for window in parts.iter().cloned().flatten() {
                let walked = self.step(&mut walk, false)?;
                for (phase, part) in walked.phases {
                    if (start_up..=*phases.end()).contains(&phase) {
                        let end_ns = &mut free.ends_ns[usize::from(phases.contains(&phase))];
                        *end_ns = Some(part.end.0).max(*end_ns);
                    }
                }
                free.gain_ns = summary.window_end_ns(window) - walked.outline.end.0;
            }
            Ok(free)
        };
        let each = parts.par_chunks(parts.len().div_ceil(MOST_AT_ONCE).max(1)).map(replay);
        each.try_reduce(FreeReplay::default, |all, later| Ok(all.merged(later)))
    }
}

impl Followed {
    pub fn add_to(
        self,
        waits: &mut Waits,
        (summary, phases): (&Summary, &RangeInclusive<Phase>),
        busiest: Nanos,
    ) {
        let (Self { sums, free_ns }, elapsed_ns) = (self, waits.elapsed_ns.0);
        if elapsed_ns > 0 && busiest.0 > 0 {
            let groups =
                summary.plan.group_at(*phases.start())..=summary.plan.group_at(*phases.end());
            let ranks: usize = groups.map(|group| summary.plan.group_ranks(group).count()).sum();
            let mean_ns = waits.compute_ns.0 as f64 / ranks as f64;
            // A rank that runs behind the others can be busy for longer than the steps last. Those that run
            // ahead can wait in them before they begin, which no faster network would spare them.
            let early_ns = (mean_ns + waits.total.waiting_ns.0 as f64 / ranks as f64
                - elapsed_ns as f64)
                .max(0.);
            let elapsed_ns = (elapsed_ns as f64 + early_ns).max(busiest.0 as f64);
            let free_ns = (free_ns as f64 + early_ns).clamp(busiest.0 as f64, elapsed_ns);
            waits.efficiency = Some(Efficiency {
                parallel: mean_ns / elapsed_ns,
                load_balance: mean_ns / busiest.0 as f64,
                serialisation: busiest.0 as f64 / free_ns,
                transfer: free_ns / elapsed_ns,
                scope: EfficiencyScope::MpiAlone,
            });
        }
        let rank =
            |(rank, ns)| PathRank { rank, node: summary.plan.node_of(rank).id, time_ns: Nanos(ns) };
        let region = |(region, ns)| PathRegion {
            region: summary.region_path(region).to_owned(),
            time_ns: Nanos(ns),
        };
        waits.critical_path = Some(CriticalPath {
            length_ns: Nanos(sums.compute_ns + sums.transfer_ns),
            compute_ns: Nanos(sums.compute_ns),
            transfer_ns: Nanos(sums.transfer_ns),
            hops: sums.hops,
            ranks: longest_first(sums.ranks_ns).map(rank).collect(),
            regions: longest_first(sums.regions_ns).map(region).collect(),
        });
    }
}

fn longest_first<K>(times_ns: BTreeMap<K, i64>) -> impl Iterator<Item = (K, i64)> {
    let mut times_ns: Vec<_> = times_ns.into_iter().filter(|&(_, ns)| ns > 0).collect();
    times_ns.sort_by_key(|&(_, ns)| Reverse(ns));
    times_ns.into_iter()
}
