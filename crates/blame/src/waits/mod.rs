//! Waiting over a range of steps, by kind, rank, node and region.
//!
//! Most of it comes from the totals that the run stored. Only windows near the range's edges are
//! simulated again, and both ways give the same sums.

mod critical;
mod roots;

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};

use parking_lot::Mutex;
use ripplecast_sim::{RankTotals, RegionTotals, Totals, TotalsPlan, WaitKind};
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::words::time;
use ripplecast_trace::{Nanos, RankId};

pub(crate) use self::critical::{FreeReplay, PathSums};
use crate::answer::{NodeWaits, RankWaits, RegionWaits, Waiting, Waits, WaitsQuery};
use crate::tasks::Sum;
use crate::view::DETAIL_COST;
use crate::{BlameError, Result, Run, Summary};

/// The totals that a run stored, one for each stretch of windows. Calls may block.
pub trait Stored {
    /// In order, covering every window.
    fn stretches(&self) -> Vec<Range<u32>>;
    /// Hands over the totals of these stretches, in any order, and some of them added up. Without
    /// `with_heat`, their heat may be left out.
    fn totals(
        &self,
        stretches: &[usize],
        with_heat: bool,
        take: &(dyn Fn(Totals) + Sync),
    ) -> Result<()>;
}

/// The whole of a run that was simulated in one piece.
impl Stored for (&Summary, &Totals) {
    fn stretches(&self) -> Vec<Range<u32>> {
        std::iter::once(0..self.0.plan.windows.len() as u32).collect()
    }

    fn totals(&self, stretches: &[usize], _: bool, take: &(dyn Fn(Totals) + Sync)) -> Result<()> {
        stretches.iter().for_each(|_| take(self.1.clone()));
        Ok(())
    }
}

struct Sums {
    ranks: Vec<RankTotals>,
    regions: Vec<RegionTotals>,
    /// By rank and by region: how much more waiting began there than was for calls made there.
    moved_ns: [Vec<i64>; 2],
}

impl Sums {
    fn add(&mut self, totals: &Totals) {
        totals.ranks.iter().for_each(|&(rank, own)| self.ranks[rank.index()] += own);
        self.regions.iter_mut().zip(&totals.regions).for_each(|(sum, &own)| *sum += own);
    }
}

impl Summary {
    /// The stored totals and the reruns that add up to the totals of some phases.
    fn split(
        &self,
        phases: &RangeInclusive<Phase>,
        stored: &dyn Stored,
    ) -> (Vec<Vec<usize>>, Vec<Sum>) {
        let (held, stretches) = (self.windows_of(phases), stored.stretches());
        let all = 0..self.plan.windows.len() as u32;
        let (within, mut rest): (Vec<_>, Vec<_>) =
            all.partition(|&at| self.lies_within(at, phases));
        rest.retain(|window| held.contains(window));
        let part = |windows| Sum { windows, phases: Some(phases.clone()), is_negated: false };
        let (mut loads, mut reruns) =
            (Vec::new(), Vec::from_iter(runs(&rest).into_iter().map(part)));
        for plan in runs(&within).into_iter().map(|run| TotalsPlan::new(run, stretches.clone())) {
            loads.push(plan.stored);
            let whole = |(windows, is_negated)| Sum { windows, phases: None, is_negated };
            reruns.extend(plan.replayed.into_iter().map(whole));
        }
        (loads, reruns)
    }

    fn lies_within(&self, window: u32, phases: &RangeInclusive<Phase>) -> bool {
        let window = &self.plan.windows[window as usize];
        window.phases.iter().all(|own| phases.contains(own.start()) && phases.contains(own.end()))
    }

    /// How many events `waits` must re-simulate in detail, or as much work.
    pub fn waits_events(&self, query: &WaitsQuery, stored: &dyn Stored) -> Result<u64> {
        let phases = self.phases(query.steps)?;
        let reruns = self.split(&phases, stored).1.into_iter();
        let passes = if query.no_path == Some(true) { 1 } else { 3 };
        let traced = passes * self.events_in(roots::followed(self, &phases));
        Ok((traced + reruns.map(|rerun| self.events_in(rerun.windows)).sum::<u64>()) / DETAIL_COST)
    }

    /// With no `run` it leaves out the critical path, and fails if the range needs a simulation.
    pub fn waits(
        &self,
        query: &WaitsQuery,
        stored: &dyn Stored,
        run: Option<&Run>,
    ) -> Result<Waits> {
        let (phases, listed) = (self.phases(query.steps)?, self.ranks(query.ranks)?);
        let sums = Mutex::new(Sums {
            ranks: vec![RankTotals::default(); self.plan.ranks() as usize],
            regions: vec![RegionTotals::default(); self.plan.regions.len()],
            moved_ns: Default::default(),
        });
        let ((loads, reruns), add) =
            (self.split(&phases, stored), |own: Totals| sums.lock().add(&own));
        // Other servers do their parts while this one loads the totals.
        let mut notes = Vec::new();
        let edges = (!reruns.is_empty())
            .then(|| run.map(|run| run.start_totals(&reruns)).ok_or(BlameError::NeedsDetail))
            .transpose()?;
        let moved_ns = roots::moved_ns(self, run, &phases, &mut notes)?;
        let path =
            run.filter(|_| query.no_path != Some(true)).map(|run| critical::follow(run, &phases));
        loads.iter().try_for_each(|stretches| stored.totals(stretches, false, &add))?;
        if let Some(edges) = edges {
            add(edges()?);
        }
        let sums = Sums { moved_ns: moved_ns()?, ..sums.into_inner() };

        let (steps, span_ns) =
            (&self.group().steps[self.step_indices(query.steps)?], self.span_ns(&phases));
        let total = sum(sums.ranks.iter());
        let unlinked_ns = Nanos(-sums.moved_ns[0].iter().sum::<i64>());
        if unlinked_ns.0 > total.waits.total().0 / 100 {
            notes.push(format!(
                "{} of the waiting began in calls whose partners the trace does not hold, such as \
                 one-sided ones, and is charged to no rank. `stalls` may tell who held those up.",
                time(unlinked_ns)
            ));
        }
        let by_times_ns = total.waits[WaitKind::Progress];
        if self.plan.clocks_are_estimated && by_times_ns.0 > total.waits.total().0 / 100 {
            notes.push(format!(
                "{} of the waiting was for a peer to call MPI. In a collective only the times say which, \
                 and the clocks are estimated and may be {} apart. So such a wait was either for the \
                 rank that is charged, or for a member that seems to come just after it ended.",
                time(by_times_ns),
                time(Nanos(self.plan.clock_slack_ns))
            ));
        }
        notes.extend(crate::listening::note(&self.plan, listed.clone().map(RankId)));
        let mut waits = Waits {
            first_step: steps.first().copied(),
            last_step: steps.last().copied(),
            elapsed_ns: Nanos(span_ns.end - span_ns.start),
            compute_ns: total.busy,
            total: waiting(&total, -unlinked_ns.0),
            unlinked_ns,
            ranks: listed.clone().map(|rank| self.rank_waits(RankId(rank), &sums)).collect(),
            nodes: self.node_waits(listed, &sums),
            regions: self.region_waits(&sums),
            critical_path: None,
            efficiency: None,
            notes,
        };
        if let Some(path) = path {
            let busiest = sums.ranks.iter().map(|own| own.busy).max().unwrap_or_default();
            path()?.add_to(&mut waits, (self, &phases), busiest);
        }
        Ok(waits)
    }

    fn rank_waits(&self, rank: RankId, sums: &Sums) -> RankWaits {
        let own = &sums.ranks[rank.index()];
        RankWaits {
            rank,
            node: self.plan.node_of(rank).id,
            compute_ns: own.busy,
            waiting: waiting(own, sums.moved_ns[0][rank.index()]),
        }
    }

    fn node_waits(&self, listed: Range<u32>, sums: &Sums) -> Vec<NodeWaits> {
        let mut nodes = vec![(false, RankTotals::default(), 0); self.plan.nodes.len()];
        for ((rank, &node), &own) in (0..).zip(&self.plan.rank_node).zip(&sums.ranks) {
            nodes[node as usize].0 |= listed.contains(&rank);
            nodes[node as usize].1 += own;
            nodes[node as usize].2 += sums.moved_ns[0][rank as usize];
        }
        (self.plan.nodes.iter().zip(nodes))
            .filter(|(_, (listed, ..))| *listed)
            .map(|(node, (_, own, moved_ns))| NodeWaits {
                node: node.id,
                host: node.host.clone(),
                compute_ns: own.busy,
                waiting: waiting(&own, moved_ns),
            })
            .collect()
    }

    fn region_waits(&self, sums: &Sums) -> Vec<RegionWaits> {
        let mut regions: Vec<_> = ((0..).zip(&sums.regions))
            .filter(|&(region, own)| {
                *own != RegionTotals::default() || sums.moved_ns[1][region as usize] != 0
            })
            .map(|(region, own)| RegionWaits {
                region: self.region_path(RegionId(region)).to_owned(),
                waiting_ns: own.waits.total(),
                caused_ns: own.caused + Nanos(sums.moved_ns[1][region as usize]),
                direct_ns: own.caused,
            })
            .collect();
        regions.sort_by_key(|region| Reverse((region.waiting_ns, region.caused_ns)));
        regions
    }
}

/// Ascending windows as ranges.
fn runs(windows: &[u32]) -> Vec<Range<u32>> {
    windows.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[run.len() - 1] + 1).collect()
}

fn sum<'a>(parts: impl Iterator<Item = &'a RankTotals>) -> RankTotals {
    let mut sum = RankTotals::default();
    parts.for_each(|&part| sum += part);
    sum
}

fn waiting(totals: &RankTotals, moved_ns: i64) -> Waiting {
    Waiting {
        late_sender_ns: totals.waits[WaitKind::LateSender],
        late_receiver_ns: totals.waits[WaitKind::LateReceiver],
        collective_ns: totals.waits[WaitKind::AllToAll] + totals.waits[WaitKind::Collective],
        nxn_ns: totals.waits[WaitKind::AllToAll],
        scan_ns: totals.waits[WaitKind::Scan],
        progress_ns: totals.waits[WaitKind::Progress],
        waiting_ns: totals.waits.total(),
        caused_ns: totals.caused + Nanos(moved_ns),
        direct_ns: totals.caused,
    }
}
