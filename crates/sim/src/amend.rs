//! Replays a published run with some pieces of work shortened, as no scenario could list them all.
//!
//! Amendments rewrite a program's times just before it runs, after all that the run's own scenario
//! does to them. They need no detail, and never lengthen anything. Nor does a `--trim` of whole pieces.

use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Mutex};

use ripplecast_tile::{GraphPlan, Phase, Program, RegionId, ShardId, WindowId, WorkKind};
use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};

use crate::loss::Cuts;
use crate::model::{Rule, Rules};
use crate::replay::task;
use crate::rewrite::{Edit, Kinds, Regions, rewrite};
use crate::scenario::changes::{Change, Times};
use crate::scenario::select::{disjoint, overlaps};
use crate::{Model, Probe, Replayer, SimError, Tally, Wait, run_task};

/// Waits are handed over after about so many events, which bounds the memory that they take.
const BATCH_EVENTS: u64 = 2_000_000;

/// Where a rank's time goes, apart from waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Activity {
    Compute,
    /// The residuals of calls.
    Calls,
    /// The tracer's time, and time off the processor.
    Away,
}

impl Activity {
    pub fn of(kind: WorkKind) -> Self {
        match kind {
            WorkKind::Compute => Self::Compute,
            WorkKind::OffCpu | WorkKind::Tracer => Self::Away,
            _ => Self::Calls,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Shortening {
    /// Keeps this share of every piece.
    Scale(f32),
    /// Keeps this share of every call that communicates, and of the transfers that it waits for.
    Transfers(f32),
    /// Cuts the pieces that are over one length to another.
    Trim { over_ns: f32, to_ns: f32 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Amendment {
    pub rank: RankId,
    pub phases: RangeInclusive<Phase>,
    /// `None` is every region.
    pub region: Option<RegionId>,
    pub activity: Activity,
    pub by: Shortening,
}

impl Amendment {
    fn edit(&self) -> Edit<'static> {
        let kinds = match (self.activity, self.by) {
            (Activity::Compute, _) => Kinds::of(WorkKind::Compute),
            (Activity::Calls, Shortening::Transfers(_)) => Kinds::TRANSFERS.and(Kinds::EDGES),
            (Activity::Calls, _) => Kinds::CALLS,
            (Activity::Away, _) => Kinds::of(WorkKind::OffCpu).and(Kinds::of(WorkKind::Tracer)),
        };
        let (over_ns, kept, most_ns) = match self.by {
            Shortening::Scale(kept) | Shortening::Transfers(kept) => (0, kept.min(1.), i64::MAX),
            Shortening::Trim { over_ns, to_ns } => (over_ns as i64, 1., to_ns as i64),
        };
        let regions = self.region.map_or(Regions::All, Regions::One);
        Edit { over_ns, most_ns, ..Edit::keeping(kinds, regions, kept.into()) }
    }

    /// What is left of a piece that it covers.
    pub fn left_ns(&self, ns: i64) -> i64 {
        self.edit().left_ns(ns)
    }
}

/// As in a scenario, a piece is trimmed first and scaled afterwards.
#[derive(Debug, Default)]
pub struct Amendments {
    /// By rank and first phase, each with the last phase of any of its rank's up to it.
    all: Vec<(Amendment, Phase)>,
    /// Where each rank's begin, and the last one's end.
    firsts: Vec<u32>,
    /// For each shard, the phases in which it has any: ascending, and apart.
    reach: Vec<Vec<RangeInclusive<Phase>>>,
    has_transfers: bool,
}

impl Amendments {
    pub fn new(plan: &GraphPlan, list: impl IntoIterator<Item = Amendment>) -> Self {
        let mut all = Vec::from_iter(list.into_iter().map(|own| (*own.phases.end(), own)));
        all.sort_by_key(|(_, own)| (own.rank, *own.phases.start()));
        let (places, mut reach) = (plan.rank_places(), vec![Vec::new(); plan.shards.len()]);
        for at in 0..all.len() {
            if at > 0 && all[at - 1].1.rank == all[at].1.rank {
                all[at].0 = all[at].0.max(all[at - 1].0);
            }
            reach[places[all[at].1.rank.index()].0.index()].push(all[at].1.phases.clone());
        }
        let reach = reach.into_iter().map(disjoint).collect();
        let has_transfers = all.iter().any(|own| matches!(own.1.by, Shortening::Transfers(_)));
        let mut firsts = Vec::new();
        (0..).zip(&all).for_each(|(at, own)| firsts.resize(own.1.rank.index() + 1, at));
        firsts.push(all.len() as u32);
        let all = all.into_iter().map(|(last, own)| (own, last)).collect();
        Self { all, firsts, reach, has_transfers }
    }

    pub fn list(&self) -> Vec<Amendment> {
        self.all.iter().map(|(own, _)| own.clone()).collect()
    }

    /// Adds those of a rank in a phase, in the order in which they apply.
    fn edits_of(&self, rank: RankId, phase: Phase, edits: &mut Vec<Edit<'_>>) {
        let Some(&[first, end]) = self.firsts.get(rank.index()..rank.index() + 2) else { return };
        let own = &self.all[first as usize..end as usize];
        let begun = &own[..own.partition_point(|own| *own.0.phases.start() <= phase)];
        let near = begun.iter().rev().take_while(|own| own.1 >= phase);
        edits.extend(near.filter(|own| phase <= *own.0.phases.end()).map(|own| own.0.edit()));
        edits.sort_by_key(|own| own.most_ns == i64::MAX);
    }

    pub(crate) fn reach(&self, plan: &GraphPlan, window: WindowId, shard: ShardId) -> bool {
        let Some(ranges) = self.reach.get(shard.index()) else { return false };
        plan.windows[window.index()].phases.iter().any(|held| overlaps(ranges, held))
    }

    /// Whether they may change anything in these windows.
    pub fn touch(&self, plan: &GraphPlan, mut windows: Range<u32>) -> bool {
        let shards = || (0..self.reach.len() as u32).map(ShardId);
        windows.any(|at| shards().any(|shard| self.reach(plan, WindowId(at), shard)))
    }

    /// The program of a tile with these ranks, amended.
    pub(crate) fn apply(&self, ranks: &[RankId], program: Program) -> Program {
        let of = |rank, phase, edits: &mut _| self.edits_of(rank, phase, edits);
        rewrite((ranks, program), of, self.has_transfers)
    }
}

impl Rule {
    /// The edit of a trim that a program can show.
    pub(crate) fn program_trim(&self) -> Option<Edit<'_>> {
        let Change::Trim { of, over_ns, to_ns } = self.change else { return None };
        let kinds = of.in_pieces().filter(|_| self.times == Times::Recorded)?;
        let regions = Regions::Selected(&self.selection);
        Some(Edit { over_ns, most_ns: to_ns, ..Edit::keeping(kinds, regions, 1.) })
    }
}

impl Rules {
    /// A tile's recorded program, with those trims.
    pub(crate) fn trim(
        &self,
        plan: &GraphPlan,
        (window, shard): (WindowId, ShardId),
        program: Program,
    ) -> Program {
        let each = self.in_shard(shard).filter_map(|(_, rule)| Some((rule, rule.program_trim()?)));
        let has_any = |edit: &Edit| program.wiring.classes.iter().any(|it| edit.kinds.has(it.kind));
        let trims =
            Vec::from_iter(each.filter(|own| own.0.reaches(plan, window) && has_any(&own.1)));
        if trims.is_empty() {
            return program;
        }
        let of = |rank, phase, edits: &mut Vec<_>| {
            let holds = |(rule, _): &&(&Rule, _)| {
                rule.selection.has_rank(rank) && rule.selection.has_any_phase(phase, phase)
            };
            edits.extend(trims.iter().filter(holds).map(|own| own.1));
        };
        rewrite((&plan.shards[shard.index()].ranks, program), of, false)
    }
}

/// The waits of some consecutive windows, each after those that led to it.
#[derive(Debug)]
pub struct WaitBatch<'a> {
    /// On a clock that runs on through the batches of one replay.
    pub span_ns: Range<i64>,
    pub waits: &'a [Wait],
}

impl Replayer {
    /// Simulates some windows again with amendments, and hands over their waits if there is a
    /// `watch`. Amended windows must begin a segment. It gives up at the first failure of `go_on`.
    pub fn amended<E: From<SimError>>(
        &self,
        (amendments, cuts): (&Arc<Amendments>, &Arc<Cuts>),
        (windows, threads): (Range<u32>, usize),
        mut watch: Option<&mut dyn FnMut(WaitBatch<'_>)>,
        go_on: impl Fn() -> Result<(), E>,
    ) -> Result<Tally, E> {
        self.measure(self.model())?;
        let waits = Arc::new(Mutex::new(Vec::new()));
        let log = waits.clone();
        let probe = match watch {
            Some(_) => Probe::of_segment_waits(Arc::new(move |own: &[Wait]| {
                log.lock().expect("nothing panics with it").extend_from_slice(own);
            })),
            None => Probe::blind(),
        };
        let model =
            Arc::new(Model::clone(self.model()).amended(amendments).cut(cuts).probed(Some(probe)));
        let (mut tally, mut state) =
            (Tally::default(), self.walk(WindowId(windows.start))?.state());
        let segment_start = |window: u32| model.segment_of(WindowId(window)).start;
        let mut base = self.outline().window_start(WindowId(segment_start(windows.start)));
        let (mut first, mut end) =
            (windows.start, self.outline().window_start(WindowId(windows.start)));
        while first < windows.end {
            go_on()?;
            let (mut next, mut events) = (first, 0);
            while next < windows.end && events < BATCH_EVENTS {
                (next, events) = (next + 1, events + self.plan().windows[next as usize].events);
            }
            let own = task(&model, first..next, threads);
            let (mut output, _) = run_task(&model, own, state.as_deref(), &*self.source)?;
            let (own, began) = (output.tallies.swap_remove(0), end);
            let mut bases = Vec::new();
            for (window, outline) in &own.windows {
                base = if segment_start(window.0) == window.0 { end } else { base };
                end = end.max(base + outline.end);
                bases.push(base.0);
            }
            if let Some(watch) = &mut watch {
                let waits = &mut *waits.lock().expect("nothing panics with it");
                for wait in waits.iter_mut() {
                    wait.shift(bases[(wait.window.0 - first) as usize]);
                }
                watch(WaitBatch { span_ns: began.0..end.0, waits });
                waits.clear();
            }
            tally.merge(&own);
            (first, state) = (next, output.end.map(Arc::new));
        }
        Ok(tally)
    }

    /// When each phase ends if some whole segments go as in `tally`, and the others as they did.
    pub fn phase_ends(&self, tally: &Tally) -> Vec<Nanos> {
        let (plan, outline) = (self.plan(), self.outline());
        let (mut ends, mut base) = (vec![Nanos::ZERO; plan.phases()], Nanos::ZERO);
        for segment in self.model().segments() {
            let [first, next] = [segment.start, segment.end].map(WindowId);
            let (began, ended) = (outline.window_start(first), outline.window_start(next));
            let mut ends_at = |phase: Phase, end: Nanos| {
                ends[phase.index()] = ends[phase.index()].max(base + end);
            };
            let length = tally.windows.range(first..next).map(|(_, own)| own.end).max();
            for (&(_, phase), own) in tally.phases.range((first, Phase(0))..(next, Phase(0))) {
                ends_at(phase, own.end);
            }
            let windows = &plan.windows[first.index()..next.index()];
            for held in windows.iter().filter(|_| length.is_none()).flat_map(|own| &own.phases) {
                for phase in (held.start().0..=held.end().0).map(Phase) {
                    ends_at(phase, outline.phases[phase.index()].end.min(ended) - began);
                }
            }
            base += length.unwrap_or(ended - began);
        }
        for group in &plan.groups {
            for phase in group.start_up.index() + 1..=group.shut_down().index() {
                ends[phase] = ends[phase].max(ends[phase - 1]);
            }
        }
        ends
    }
}
