//! Waiting over a range of steps, by kind, rank, node and region.
//!
//! Most of it comes from the totals that the run stored. Only windows near the range's edges are
//! simulated again, and both ways give the same sums.

mod critical;

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};

use ripplecast_sim::{RankTotals, RegionTotals, Totals, TotalsPlan, WaitKind};
use ripplecast_tile::{Phase, RegionId, WindowId};
use ripplecast_trace::{Nanos, Op, RankId};

use crate::answer::{NodeWaits, RankWaits, RegionWaits, Waiting, Waits, WaitsQuery};
use crate::view::View;
use crate::{BlameError, Result, Run, Summary};

/// A window in detail takes at least this many times as long as its totals alone.
const DETAIL_COST: u64 = 8;

/// The totals that a run stored, one for each stretch of windows. Calls may block.
pub trait Stored {
    /// In order, covering every window.
    fn stretches(&self) -> Vec<Range<u32>>;
    /// Hands over the totals of these stretches, in any order.
    fn totals(&self, stretches: &[usize], take: &mut dyn FnMut(Totals)) -> Result<()>;
}

/// The whole of a run that was simulated in one piece.
impl Stored for (&Summary, &Totals) {
    fn stretches(&self) -> Vec<Range<u32>> {
        std::iter::once(0..self.0.plan.windows.len() as u32).collect()
    }

    fn totals(&self, stretches: &[usize], take: &mut dyn FnMut(Totals)) -> Result<()> {
        stretches.iter().for_each(|_| take(self.1.clone()));
        Ok(())
    }
}

struct Sums {
    ranks: Vec<RankTotals>,
    regions: Vec<RegionTotals>,
}

impl Sums {
    fn add(&mut self, totals: &Totals) {
        totals.ranks.iter().for_each(|&(rank, own)| self.ranks[rank.index()] += own);
        self.regions.iter_mut().zip(&totals.regions).for_each(|(sum, &own)| *sum += own);
    }

    /// Books the entries of some phases, as the engine books them.
    fn add_part(&mut self, view: &View, phases: &RangeInclusive<Phase>) {
        for call in view.all_calls().filter(|call| phases.contains(&call.phase)) {
            let own = &mut self.ranks[call.place.rank.index()];
            let busy_to_ns =
                if call.action.op == Op::Compute { call.end_ns } else { call.start_ns };
            own.busy.0 += busy_to_ns - call.before_ns;
            if let Some(cause) = call.awaited().map(|need| need.arrival) {
                let waits = call.waits();
                own.waits += waits;
                self.regions[call.action.region.index()].waits += waits;
                self.regions[cause.region.index()].caused += waits.total();
                if cause.rank != RankId::NONE {
                    self.ranks[cause.rank.index()].caused += waits.total();
                }
            }
        }
    }
}

impl Summary {
    /// How to sum each run of windows that lie within some phases, and the windows that hold a part.
    fn split(
        &self,
        phases: &RangeInclusive<Phase>,
        stored: &dyn Stored,
    ) -> (Vec<TotalsPlan>, Vec<u32>) {
        let (held, stretches) = (self.windows_of(phases), stored.stretches());
        let all = 0..self.plan.windows.len() as u32;
        let (within, mut rest): (Vec<_>, Vec<_>) =
            all.partition(|&at| self.lies_within(at, phases));
        rest.retain(|window| held.contains(window));
        let plan = |run: &[u32]| TotalsPlan::new(run[0]..run[run.len() - 1] + 1, stretches.clone());
        (within.chunk_by(|a, b| a + 1 == *b).map(plan).collect(), rest)
    }

    fn lies_within(&self, window: u32, phases: &RangeInclusive<Phase>) -> bool {
        let window = &self.plan.windows[window as usize];
        window.phases.iter().all(|own| phases.contains(own.start()) && phases.contains(own.end()))
    }

    /// How many events `waits` must re-simulate in detail, or as much work, apart from a sample of
    /// the critical path.
    pub fn waits_events(&self, query: &WaitsQuery, stored: &dyn Stored) -> Result<u64> {
        let phases = self.phases(query.steps)?;
        if query.whole_path == Some(true) {
            return Ok(2 * self.events_in(self.windows_of(&phases)));
        }
        let (plans, rest) = self.split(&phases, stored);
        let replayed = plans.into_iter().flat_map(|plan| plan.replayed).flat_map(|(own, _)| own);
        let events = |at| self.events_in(at..at + 1);
        Ok(replayed.map(events).sum::<u64>() / DETAIL_COST
            + rest.into_iter().map(events).sum::<u64>())
    }

    /// With no `run` it leaves out the critical path, and fails if the range needs a simulation.
    pub fn waits(
        &self,
        query: &WaitsQuery,
        stored: &dyn Stored,
        run: Option<&Run>,
    ) -> Result<Waits> {
        let (phases, listed) = (self.phases(query.steps)?, self.ranks(query.ranks)?);
        let mut sums = Sums {
            ranks: vec![RankTotals::default(); self.plan.ranks() as usize],
            regions: vec![RegionTotals::default(); self.plan.regions.len()],
        };
        let ((plans, rest), detailed) =
            (self.split(&phases, stored), || run.ok_or(BlameError::NeedsDetail));
        for plan in plans {
            stored.totals(&plan.stored, &mut |totals| sums.add(&totals))?;
            for windows in plan.replayed {
                sums.add(&detailed()?.replayer.totals(windows)?);
            }
        }
        for window in rest {
            sums.add_part(&*detailed()?.view(WindowId(window))?, &phases);
        }
        let (steps, span_ns) =
            (&self.group().steps[self.step_indices(query.steps)?], self.span_ns(&phases));
        let total = sum(sums.ranks.iter());
        let mut waits = Waits {
            first_step: steps.first().copied(),
            last_step: steps.last().copied(),
            elapsed_ns: Nanos(span_ns.end - span_ns.start),
            compute_ns: total.busy,
            total: waiting(&total),
            ranks: listed.clone().map(|rank| self.rank_waits(RankId(rank), &sums)).collect(),
            nodes: self.node_waits(listed, &sums),
            regions: self.region_waits(&sums),
            critical_path: None,
            efficiency: None,
            notes: Vec::new(),
        };
        if let Some(run) = run.filter(|_| query.no_path != Some(true)) {
            let busiest = sums.ranks.iter().map(|own| own.busy).max().unwrap_or_default();
            critical::add(&mut waits, run, &phases, busiest, query.whole_path == Some(true))?;
        }
        Ok(waits)
    }

    fn rank_waits(&self, rank: RankId, sums: &Sums) -> RankWaits {
        let own = &sums.ranks[rank.index()];
        RankWaits {
            rank,
            node: self.plan.node_of(rank).id,
            compute_ns: own.busy,
            waiting: waiting(own),
        }
    }

    fn node_waits(&self, listed: Range<u32>, sums: &Sums) -> Vec<NodeWaits> {
        let mut nodes = vec![(false, RankTotals::default()); self.plan.nodes.len()];
        for ((rank, &node), &own) in (0..).zip(&self.plan.rank_node).zip(&sums.ranks) {
            nodes[node as usize].0 |= listed.contains(&rank);
            nodes[node as usize].1 += own;
        }
        (self.plan.nodes.iter().zip(nodes))
            .filter(|(_, (listed, _))| *listed)
            .map(|(node, (_, own))| NodeWaits {
                node: node.id,
                host: node.host.clone(),
                compute_ns: own.busy,
                waiting: waiting(&own),
            })
            .collect()
    }

    fn region_waits(&self, sums: &Sums) -> Vec<RegionWaits> {
        let mut regions: Vec<_> = ((0..).zip(&sums.regions))
            .filter(|(_, own)| **own != RegionTotals::default())
            .map(|(region, own)| RegionWaits {
                region: self.region_path(RegionId(region)).to_owned(),
                waiting_ns: own.waits.total(),
                caused_ns: own.caused,
            })
            .collect();
        regions.sort_by_key(|region| Reverse((region.waiting_ns, region.caused_ns)));
        regions
    }
}

fn sum<'a>(parts: impl Iterator<Item = &'a RankTotals>) -> RankTotals {
    let mut sum = RankTotals::default();
    parts.for_each(|&part| sum += part);
    sum
}

fn waiting(totals: &RankTotals) -> Waiting {
    Waiting {
        late_sender_ns: totals.waits[WaitKind::LateSender],
        late_receiver_ns: totals.waits[WaitKind::LateReceiver],
        collective_ns: totals.waits[WaitKind::AllToAll] + totals.waits[WaitKind::Collective],
        nxn_ns: totals.waits[WaitKind::AllToAll],
        scan_ns: totals.waits[WaitKind::Scan],
        progress_ns: totals.waits[WaitKind::Progress],
        waiting_ns: totals.waits.total(),
        caused_ns: totals.caused,
    }
}
