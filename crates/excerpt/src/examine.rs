//! Joins the ranks of an excerpt, builds its graph in memory, and diagnoses its judged steps.

use std::sync::Arc;

use rayon::prelude::*;
use ripplecast_blame::answer::{Diagnosis, Interval, StepTime};
use ripplecast_blame::{Run, Summary};
use ripplecast_graph::{BuildError, MemoryGraph, build_snapshot_with_steps};
use ripplecast_sim::{Protocol, Scenario};
use ripplecast_tile::GraphPlan;
use ripplecast_trace::{Chunk, ChunkBody, ChunkSink, MemoryTrace, Nanos, Step, TraceHeader};
use serde::{Deserialize, Serialize};

use crate::originals::Originals;
use crate::{Error, Job, Members, Progress, RankExcerpt, Result, Selection, Unjudged, joined};

/// Ranks that are further apart at the seam or at the end than so many steps do not step together.
const MOST_STEPS_APART: i64 = 4;

/// What a graph says of a job's latest steps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Examination {
    /// Those of the main group. From `first_judged` on, they are the ones that `diagnosis` is about.
    /// An excerpt's are on the job's clock, and one that follows omitted steps begins where those do.
    pub steps: Vec<StepTime>,
    pub first_judged: usize,
    /// The judged steps in which a finding was set aside, since it has come before at a fixed period.
    pub periodic: Vec<Step>,
    /// If steps are omitted, only a [`History`](crate::History) has the pace.
    pub progress: Progress,
    /// It has only the ranks' nodes and step groups, and whether the steps were found.
    pub plan: GraphPlan,
    /// Whether any rank's clock was compared with the job's.
    pub is_compared: bool,
    pub diagnosis: Diagnosis,
}

impl Examination {
    /// The steps of a job's main group, each up to when the whole job had left it.
    pub fn steps_of(summary: &Arc<Summary>, is_whole: bool) -> Vec<StepTime> {
        let mut steps = summary.steps(None).map_or(Vec::new(), |steps| steps.steps);
        let ends = summary.outline.job_step_ends(&summary.plan, summary.group_index);
        for (step, [start, end]) in steps.iter_mut().zip(ends.array_windows()) {
            (step.start_ns, step.duration_ns) = (*start, *end - *start);
        }
        // A start-up in which nothing repeats counts as one step, which the job has not finished.
        if !is_whole && summary.plan.steps_are_found && steps.len() == 1 {
            steps.clear();
        }
        steps
    }

    pub fn interval(steps: &[StepTime]) -> Option<Interval> {
        Some(Interval { first: steps.first()?.step.0, last: steps.last()?.step.0 })
    }

    pub fn places_of(plan: &GraphPlan) -> GraphPlan {
        GraphPlan {
            nodes: plan.nodes.clone(),
            rank_node: plan.rank_node.clone(),
            rank_group: plan.rank_group.clone(),
            steps_are_found: plan.steps_are_found,
            ..GraphPlan::default()
        }
    }
}

/// `ranks` are all the job's, in order. It blocks, and works on rayon's current pool.
pub fn examine(
    job: Arc<dyn Job>,
    header: &TraceHeader,
    selection: &Selection,
    ranks: Vec<RankExcerpt>,
) -> Result<Examination> {
    assert_eq!(ranks.len(), header.ranks as usize, "an excerpt has all ranks");
    if ranks.iter().any(|rank| rank.seams.len() != selection.omitted.len()) {
        return Err(Error::Unsuited("some ranks lack the first steps".into()));
    }
    check_balance(selection, &ranks)?;
    let omitted = |rank: &RankExcerpt| rank.seams.iter().map(|it| it.events.clone()).collect();
    let omitted = ranks.iter().map(omitted).collect();
    let is_compared = ranks.iter().any(|rank| rank.is_compared);
    let left = || ranks.iter().filter_map(|rank| rank.left);
    let end_spread =
        left().max().zip(left().min()).map_or(Nanos::ZERO, |(last, first)| last - first);
    let Joined { trace, shifts, widest_gap } = join(header, selection.omitted.len(), ranks)?;
    let is_spliced = !selection.omitted.is_empty();
    // Where steps are selected, the holders have marked them.
    let choice = selection.choice.clone().filter(|_| selection.judged.is_none());
    let mut graph = build_snapshot_with_steps(&trace, choice).map_err(|error| match error {
        BuildError::Refused { cause, cure } if !is_spliced => Error::Refused { cause, cure },
        error => Error::Unsuited(error.to_string()),
    })?;
    drop(trace);
    if is_spliced {
        check_seam(&graph)?;
    }
    graph.plan.steps_are_found |= selection.choice.is_some();
    let (plan, origin) = (Examination::places_of(&graph.plan), graph.plan.origin);
    let originals = Originals { job, has_cpu_times: header.is_recording(), omitted };
    let run = run_of(graph)?.of_trace(Arc::new(originals));
    let members = match &selection.judged {
        Some(judged) => Members::from(&run.summary, judged.start),
        None => {
            let unjudged = Unjudged { step: selection.unjudged, time: selection.judged_until };
            Members::latest(&run.summary, unjudged)
        }
    };
    let (mut steps, first_judged) = (members.main().0.to_vec(), members.main().1);
    let judged = &steps[first_judged..];
    let is_seam = |it: &StepTime| selection.omitted.iter().any(|own| own.end == it.step);
    let longest =
        steps.iter().filter(|it| !is_seam(it)).map(|it| it.duration_ns).max().unwrap_or_default();
    if widest_gap.max(end_spread).0 / MOST_STEPS_APART > longest.0 {
        return Err(Error::Unsuited("its ranks do not step together".into()));
    }
    if selection.judged.is_some() && judged.is_empty() {
        return Err(Error::Unsuited("some ranks lack the latest steps".into()));
    }
    let diagnose = |steps| run.diagnose_steps(steps).map_err(unavailable);
    let each =
        members.windows().into_iter().map(|it| diagnose(Some(it.steps)).map(|own| (it, own)));
    let mut diagnosis =
        joined(each.collect::<Result<Vec<_>>>()?).map_or_else(|| diagnose(None), Ok)?;
    let periodic = selection.periodic.set_aside((&run, &steps), &mut diagnosis)?;
    let mut progress = members.progress(&run.summary);
    progress.first_ended = progress.first_ended - shifts[0];
    progress.pace.take_if(|_| is_spliced);
    let mut start = steps.first().map_or(Nanos::ZERO, |it| origin + it.start_ns - shifts[0]);
    for step in &mut steps {
        let shift = shifts[selection.omitted.partition_point(|it| it.end <= step.step)];
        let end = origin + step.start_ns + step.duration_ns - shift;
        (step.start_ns, step.duration_ns, start) = (start, end - start, end);
    }
    Ok(Examination { steps, first_judged, periodic, progress, plan, is_compared, diagnosis })
}

pub(crate) fn run_of(graph: MemoryGraph) -> Result<Run> {
    let graph = ripplecast_sim::MemoryGraph::encoded(graph.plan, graph.tiles);
    Ok(Run::alone(
        graph.run(&Scenario::default(), 1, Protocol::Ahead).map_err(unavailable)?.replayer,
    ))
}

/// Messages match by their order, so as many must be under way after omitted steps as before them.
/// Otherwise every later receive would take another send, and nothing would show it.
fn check_balance(selection: &Selection, ranks: &[RankExcerpt]) -> Result<()> {
    for gap in 0..selection.omitted.len() {
        let mut seams = ranks.iter().map(|rank| &rank.seams[gap]);
        if seams.clone().fold(0, |sum, seam| seam.balance.wrapping_add(sum)) != 0 {
            return Err(match seams.all(|seam| seam.is_walked) {
                true => {
                    Error::Unsuited("other messages cross its first steps than its latest".into())
                }
                false => Error::Crossing,
            });
        }
    }
    Ok(())
}

pub(crate) fn unavailable(error: impl ToString) -> Error {
    Error::Unavailable(error.to_string())
}

struct Joined {
    trace: MemoryTrace,
    /// By how much each stretch of steps was moved.
    shifts: Vec<Nanos>,
    /// The longest time that is left between two stretches on a rank.
    widest_gap: Nanos,
}

/// Moves each stretch of steps to just before the next.
fn join(header: &TraceHeader, gaps: usize, ranks: Vec<RankExcerpt>) -> Result<Joined> {
    let (mut shifts, mut widest_gap) = (vec![Nanos::ZERO; gaps + 1], Nanos::ZERO);
    for gap in (0..gaps).rev() {
        let seams = || ranks.iter().map(|rank| &rank.seams[gap].time);
        // All that comes before the seam then ends before all that follows it, so no cause comes after its effect.
        let ends = seams().map(|time| time.start).max().zip(seams().map(|time| time.end).min());
        let shift = ends.map_or(Nanos::ZERO, |(left, resumed)| (resumed - left).max(Nanos::ZERO));
        widest_gap = seams().map(|time| time.end - time.start - shift).fold(widest_gap, Ord::max);
        shifts[gap] = shifts[gap + 1] + shift;
    }
    let trace = MemoryTrace::default();
    trace.begin(header).map_err(unavailable)?;
    ranks.into_par_iter().try_for_each_init(ChunkBody::default, |body, mut own| {
        for (chunks, &shift) in own.stretches.iter_mut().zip(&shifts[..gaps]) {
            for bytes in chunks {
                body.decode_from(bytes).map_err(unavailable)?;
                body.start.iter_mut().chain(&mut body.end).for_each(|time| *time += shift);
                body.notes.report = None;
                *bytes = body.encode();
            }
        }
        let mut all = (0..).zip(own.stretches.into_iter().flatten());
        all.try_for_each(|(number, bytes)| trace.chunk(Chunk { rank: own.rank, number, bytes }))
            .map_err(unavailable)
    })?;
    Ok(Joined { trace, shifts, widest_gap })
}

/// Messages match by their order. If some were under way where the omitted steps end,
/// the later ones lack partners or seem to arrive before they were sent.
fn check_seam(MemoryGraph { plan, report, .. }: &MemoryGraph) -> Result<()> {
    let is_shifted =
        report.findings.iter().any(|it| it.name == "calls_shifted" && it.affects_answers);
    match report.unmatched > 0 || is_shifted || plan.clocks_are_estimated {
        true => Err(Error::Unsuited("its messages do not line up without its middle steps".into())),
        false => Ok(()),
    }
}
