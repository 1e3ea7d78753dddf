//! Applies a `--trim` of whole pieces to programs, and replays a published run with cuts.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use ripplecast_tile::{GraphPlan, Phase, Program, ShardId, WindowId};
use ripplecast_trace::Nanos;

use crate::local::{Workspaces, run_task_in};
use crate::loss::Cuts;
use crate::model::{Rule, Rules};
use crate::replay::task;
use crate::rewrite::{Edit, Regions, rewrite};
use crate::scenario::changes::{Change, Times, Trimmed};
use crate::{Model, Probe, Replayer, SimError, SlabStart, Tally, Wait};

/// Waits are handed over after about so many events, which bounds the memory that they take.
const BATCH_EVENTS: u64 = 2_000_000;

impl Rule {
    /// The edit of a trim that a program can show.
    pub(crate) fn program_trim(&self) -> Option<Edit<'_>> {
        let Change::Trim { of, over_ns, to_ns } = self.change else { return None };
        // A program divides calls wherever they post, and that depends on the windows.
        let is_of_calls = matches!(of, Trimmed::Calls | Trimmed::Io);
        let kinds = of.in_pieces().filter(|_| self.times == Times::Recorded && !is_of_calls)?;
        let regions = Regions::Selected(&self.selection);
        Some(Edit { over_ns, most_ns: to_ns, ..Edit::keeping(kinds, regions, 1.) })
    }
}

impl Rules {
    /// A tile's recorded program, with those trims and then the cuts.
    pub(crate) fn shorten(
        &self,
        plan: &GraphPlan,
        tile: (WindowId, ShardId),
        program: Program,
    ) -> Program {
        let cuts = self.cuts().filter(|cuts| cuts.reach(plan, tile));
        let ranks = &plan.shards[tile.1.index()].ranks;
        cuts.fold(self.trim(plan, tile, program), |program, cuts| cuts.in_program(ranks, program))
    }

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
        let of = |track: usize, phase, edits: &mut Vec<_>| {
            let rank = plan.shards[shard.index()].ranks[track];
            let holds = |(rule, _): &&(&Rule, _)| {
                rule.selection.has_rank(rank) && rule.selection.has_any_phase(phase, phase)
            };
            edits.extend(trims.iter().filter(holds).map(|own| own.1));
        };
        rewrite(program, of)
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
    /// Simulates some windows again with cuts, and hands over their waits if there is a
    /// `watch`. Windows with cuts must begin a segment, or have their `start`. It gives up at the first failure of `go_on`.
    pub fn amended<E: From<SimError>>(
        &self,
        cuts: &Arc<Cuts>,
        (windows, start, threads): (Range<u32>, Option<&SlabStart>, usize),
        mut watch: Option<&mut dyn FnMut(WaitBatch<'_>)>,
        go_on: impl Fn() -> Result<(), E>,
    ) -> Result<Tally, E> {
        self.measure_mends()?;
        let waits = Arc::new(Mutex::new(Vec::new()));
        let log = waits.clone();
        let probe = match watch {
            Some(_) => Probe::of_segment_waits(Arc::new(move |own: &[Wait]| {
                log.lock().expect("nothing panics with it").extend_from_slice(own);
            })),
            None => Probe::blind(),
        };
        let model = Arc::new(Model::clone(self.model()).cut(cuts).probed(Some(probe)));
        let (mut tally, mut state) = match start {
            Some(start) => (Tally::default(), Some(start.state.clone())),
            None => (Tally::default(), self.walk(WindowId(windows.start))?.state()),
        };
        let segment_start = |window: u32| model.segment_of(WindowId(window)).start;
        let mut base = self.outline().window_start(WindowId(segment_start(windows.start)));
        let published = self.outline().window_start(WindowId(windows.start));
        let (mut first, mut end) = (windows.start, start.map_or(published, |own| base + own.end));
        let workspaces = Workspaces::default();
        while first < windows.end {
            go_on()?;
            let next = self.batch_end(first..windows.end);
            let own = task(&model, first..next, threads);
            let (mut output, _) =
                run_task_in(&workspaces, (&model, own), state.as_deref(), &*self.source)?;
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

    /// Where the first batch of some windows' waits ends.
    pub fn batch_end(&self, windows: Range<u32>) -> u32 {
        let (mut next, mut events) = (windows.start, 0);
        while next < windows.end && events < BATCH_EVENTS {
            (next, events) = (next + 1, events + self.plan().windows[next as usize].events);
        }
        next
    }

    /// How much shorter a segment is in a tally that has it.
    pub fn segment_gain(&self, tally: &Tally, segment: &Range<u32>) -> Nanos {
        let [first, next] = [segment.start, segment.end].map(WindowId);
        let length = tally.windows.range(first..next).map(|(_, own)| own.end).max();
        let length = length.expect("the tally has the segment");
        self.outline().window_start(next) - self.outline().window_start(first) - length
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
