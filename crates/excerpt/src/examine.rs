//! Joins the ranks of an excerpt, builds its graph in memory, and diagnoses its judged steps.

use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use ripplecast_blame::answer::{Diagnosis, Finding, Interval, StepTime};
use ripplecast_blame::{Run, Summary};
use ripplecast_graph::{BuildError, MemoryGraph, build_snapshot_with_steps};
use ripplecast_sim::{Protocol, Scenario};
use ripplecast_tile::GraphPlan;
use ripplecast_trace::{Chunk, ChunkBody, ChunkSink, MemoryTrace, Nanos, Step, TraceHeader};
use serde::{Deserialize, Serialize};

use crate::originals::Originals;
use crate::pilot::FEWEST_JUDGED_STEPS;
use crate::{Error, JUDGED, Job, RankExcerpt, Result, Selection};

/// Ranks that are further apart at the seam or at the end than so many steps do not step together.
const MOST_STEPS_APART: i64 = 4;

/// What a graph says of a job's latest steps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Examination {
    /// Those of the main group. From `first_judged` on, they are the ones that `diagnosis` is about.
    /// An excerpt's are on the job's clock, and one that follows omitted steps begins where those do.
    pub steps: Vec<StepTime>,
    pub first_judged: usize,
    /// Steps beside the judged ones that are long at a fixed period, and were set aside.
    pub periodic: Vec<Step>,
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

    /// The index of the first step of the last half minute, unless that has too few.
    pub fn first_recent(steps: &[StepTime]) -> usize {
        let end = |step: &StepTime| step.start_ns + step.duration_ns;
        let latest = steps.last().map_or(Nanos::ZERO, end);
        let recent = steps.partition_point(|step| end(step) <= latest - JUDGED);
        recent.min(steps.len().saturating_sub(FEWEST_JUDGED_STEPS as usize))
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
    let mut steps = Examination::steps_of(&run.summary, false);
    let before = |step: Step| steps.partition_point(|it| it.step < step);
    let first_judged = match &selection.judged {
        Some(judged) => before(judged.start),
        None => {
            Examination::first_recent(&steps).min(before(selection.unjudged.unwrap_or(Step::NONE)))
        }
    };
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
    let (judged, periodic, diagnosis) = judge(&run, judged, &selection.periodic)?;
    steps.truncate(first_judged + judged.end);
    let first_judged = first_judged + judged.start;
    let mut start = steps.first().map_or(Nanos::ZERO, |it| origin + it.start_ns - shifts[0]);
    for step in &mut steps {
        let shift = shifts[selection.omitted.partition_point(|it| it.end <= step.step)];
        let end = origin + step.start_ns + step.duration_ns - shift;
        (step.start_ns, step.duration_ns, start) = (start, end - start, end);
    }
    Ok(Examination { steps, first_judged, periodic, plan, is_compared, diagnosis })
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

/// Rank 0 may have waited for it only in the next step.
fn is_periodic(step: u32, periodic: &[Step]) -> bool {
    periodic.iter().any(|it| (step..=step + 1).contains(&it.0))
}

pub(crate) fn is_in_doubt(finding: &Finding, periodic: &[Step]) -> bool {
    let mut own = finding.steps.iter().flat_map(|&[first, last]| first..=last).peekable();
    own.peek().is_some() && own.all(|step| is_periodic(step, periodic))
}

/// Gives the indices of the steps that the diagnosis is about, and the `periodic` ones if they were set aside.
///
/// A fault that lies only in those may be the job's own work, and only their omitted likes could tell. The steps
/// between them are then judged instead: the latest stretch that is long enough, unless only another has a fault.
fn judge(
    run: &Run,
    steps: &[StepTime],
    periodic: &[Step],
) -> Result<(Range<usize>, Vec<Step>, Diagnosis)> {
    let diagnose = |own: &Range<usize>| {
        run.diagnose_steps(Examination::interval(&steps[own.clone()])).map_err(unavailable)
    };
    let faults = |diagnosis: &Diagnosis| {
        let faults = diagnosis.findings.iter().filter(|it| it.kind.is_fault());
        Vec::from_iter(faults.map(|it| is_in_doubt(it, periodic)))
    };
    let (all, mut stretches, mut start) = (diagnose(&(0..steps.len()))?, Vec::new(), 0);
    for between in steps.split(|it| is_periodic(it.step.0, periodic)) {
        stretches.extend((!between.is_empty()).then_some(start..start + between.len()));
        start += between.len() + 1;
    }
    let enough = |own: &&Range<usize>| own.len().min(FEWEST_JUDGED_STEPS as usize);
    let Some(usual) = stretches.iter().max_by_key(enough).filter(|_| faults(&all).contains(&true))
    else {
        return Ok((0..steps.len(), Vec::new(), all));
    };
    let others = stretches.iter().rev().filter(|&own| own != usual);
    let (of_usual, has_others) = (diagnose(usual)?, faults(&all).contains(&false));
    for own in others.filter(|_| has_others && faults(&of_usual).is_empty()) {
        let diagnosis = diagnose(own)?;
        if !faults(&diagnosis).is_empty() {
            return Ok((own.clone(), periodic.to_vec(), diagnosis));
        }
    }
    Ok((usual.clone(), periodic.to_vec(), of_usual))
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
