//! Replays a published run with some pieces of work shortened, as no scenario could list them all.
//!
//! Amendments rewrite a program's times just before it runs, after all that the run's own scenario
//! does to them. They need no detail, and never lengthen anything. Nor does a `--trim` of whole pieces.

use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Mutex};

use ripplecast_tile::edges::EdgeReader;
use ripplecast_tile::packed::{self, Pack};
use ripplecast_tile::program::{Class, Code, LANES, Mask, Preamble, lanes_of};
use ripplecast_tile::{GraphPlan, Phase, Program, RegionId, ShardId, WindowId, WorkKind};
use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};

use crate::model::{Rule, Rules};
use crate::replay::task;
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
            WorkKind::Fixed => Self::Away,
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
    pub fn covers(&self, class: Class) -> bool {
        self.activity == Activity::of(class.kind)
            && self.region.is_none_or(|it| it == class.region)
            && (class.kind != WorkKind::LocalCall || !matches!(self.by, Shortening::Transfers(_)))
    }

    /// What is left of a piece that it covers.
    pub fn left_ns(&self, ns: i64) -> i64 {
        match self.by {
            Shortening::Scale(kept) | Shortening::Transfers(kept) => {
                (ns as f64 * f64::from(kept.min(1.))) as i64
            }
            Shortening::Trim { over_ns, to_ns } if ns > over_ns as i64 => ns.min(to_ns as i64),
            Shortening::Trim { .. } => ns,
        }
    }
}

/// As in a scenario, a piece is trimmed first and scaled afterwards.
#[derive(Debug, Default)]
pub struct Amendments {
    /// By rank and first phase, each with the last phase of any of its rank's up to it.
    all: Vec<(Amendment, Phase)>,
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
        Self { all: all.into_iter().map(|(last, own)| (own, last)).collect(), reach, has_transfers }
    }

    pub fn list(&self) -> Vec<Amendment> {
        self.all.iter().map(|(own, _)| own.clone()).collect()
    }

    /// Those of a rank in a phase, in the order in which they apply.
    pub fn of(&self, rank: RankId, phase: Phase) -> Vec<&Amendment> {
        let end =
            self.all.partition_point(|(own, _)| (own.rank, *own.phases.start()) <= (rank, phase));
        let near = self.all[..end]
            .iter()
            .rev()
            .take_while(|(own, last)| own.rank == rank && *last >= phase);
        let mut found =
            Vec::from_iter(near.map(|(own, _)| own).filter(|own| own.phases.contains(&phase)));
        found.sort_by_key(|own| !matches!(own.by, Shortening::Trim { .. }));
        found
    }

    /// What those of one rank and phase leave of a piece.
    pub fn left_ns(own: &[&Amendment], class: Class, ns: i64) -> i64 {
        own.iter().filter(|it| it.covers(class)).fold(ns, |ns, it| it.left_ns(ns))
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
        rewrite(
            (ranks, program),
            |rank, phase| self.of(rank, phase),
            |own, class, ns| match class {
                Some(class) => Self::left_ns(own, class, ns),
                None => {
                    let each = own.iter().filter(|it| matches!(it.by, Shortening::Transfers(_)));
                    each.fold(ns, |ns, it| it.left_ns(ns))
                }
            },
            self.has_transfers,
        )
    }
}

impl Rule {
    /// If it is a trim that a program can show: of what, over which length, and to which.
    pub(crate) fn program_trim(&self) -> Option<(Activity, i64, i64)> {
        let Change::Trim { of, over_ns, to_ns } = self.change else { return None };
        Some((of.in_pieces().filter(|_| self.times == Times::Recorded)?, over_ns, to_ns))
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
        let trims = Vec::from_iter(each.filter(|own| own.0.reaches(plan, window)));
        if trims.is_empty() {
            return program;
        }
        let of = |rank, phase| {
            let holds = |(rule, _): &&(&Rule, _)| {
                rule.selection.has_rank(rank) && rule.selection.has_any_phase(phase, phase)
            };
            trims.iter().filter(holds).copied().collect()
        };
        rewrite(
            (&plan.shards[shard.index()].ranks, program),
            of,
            |own, class, ns| {
                own.iter().fold(ns, |ns, &(rule, (of, over_ns, to_ns))| {
                    let is_cut = ns > over_ns
                        && class.is_some_and(|it| {
                            of == Activity::of(it.kind) && rule.selection.has_region(it.region)
                        });
                    if is_cut { to_ns } else { ns }
                })
            },
            false,
        )
    }
}

/// Gives each piece of work the length that is left of it by the changes `of` its rank and phase.
/// `with_edges`, so it does with the cost of each edge, which has no class.
fn rewrite<T: Clone>(
    (ranks, program): (&[RankId], Program),
    of: impl Fn(RankId, Phase) -> Vec<T>,
    left_of: impl Fn(&[T], Option<Class>, i64) -> i64,
    with_edges: bool,
) -> Program {
    let (wiring, Preamble { link_cost_ns, mut rest, .. }) = (&*program.wiring, program.preamble());
    let mut edges = EdgeReader { stream: &wiring.edge_stream, lowest: 0 };
    for bundle in ranks.chunks(LANES) {
        Pack::take(&mut rest, bundle.len() as u32);
    }
    let place = |rest: &[u8]| program.times.len() - rest.len();
    let (mut times, mut copied) = (Vec::new(), 0);
    let mut active = vec![Vec::new(); wiring.bundles() * LANES];
    let (mut masks, mut bundle) = (vec![0 as Mask; wiring.bundles()], 0);
    for instruction in &wiring.instructions {
        let (code, mask) = (instruction.code, instruction.mask);
        if code == Code::Row {
            bundle = instruction.operand as usize;
        }
        if !code.has_pack() {
            continue;
        }
        let (first, pack) = (place(rest), Pack::take(&mut rest, mask.count_ones()));
        let links = (with_edges && matches!(code, Code::Edge | Code::Cut))
            .then(|| edges.take(mask).1)
            .filter(|_| code == Code::Edge);
        if code == Code::Enter {
            for (lane, at) in lanes_of(mask).zip(0..) {
                let Some(&rank) = ranks.get(bundle * LANES + lane) else { continue };
                let own = of(rank, Phase(pack.get(at) as u32));
                masks[bundle] = masks[bundle] & !(1 << lane) | Mask::from(!own.is_empty()) << lane;
                active[bundle * LANES + lane] = own;
            }
        } else if (code == Code::Work || links.is_some()) && mask & masks[bundle] != 0 {
            let class = links.is_none().then(|| wiring.classes[instruction.operand as usize]);
            let (mut values, mut changed) = ([0; LANES], false);
            for ((lane, at), left_ns) in lanes_of(mask).zip(0..).zip(&mut values) {
                let (ns, own) = (pack.get(at), &active[bundle * LANES + lane]);
                let link = links.map(|own| own.of_lane(mask, lane as u32) as usize);
                *left_ns = match link.and_then(|link| link_cost_ns.get(link)) {
                    Some(dearest_ns) => dearest_ns - left_of(own, None, (dearest_ns - ns).max(0)),
                    None => left_of(own, class, ns),
                };
                changed |= *left_ns != ns;
            }
            if changed {
                times.extend_from_slice(&program.times[copied..first]);
                packed::push(&values[..mask.count_ones() as usize], &mut times);
                copied = place(rest);
            }
        }
    }
    if copied == 0 {
        return program;
    }
    times.extend_from_slice(&program.times[copied..]);
    Program { times: times.into(), ..program }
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
        amendments: &Arc<Amendments>,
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
        let model = Arc::new(Model::clone(self.model()).amended(amendments).probed(Some(probe)));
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
