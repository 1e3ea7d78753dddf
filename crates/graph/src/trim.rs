//! Chooses where a snapshot ends.
//!
//! Each rank of a running job has uploaded up to some moment of its own. A snapshot keeps the steps
//! that all ranks have finished, so a rank that lags never looks as if it had stopped. Models of a
//! coupled job count different steps, so there each ends with a step of its own, at about the same time.

use std::cmp::Reverse;

use ripplecast_trace::{ChunkBody, Op, RankId, Shape, Step};
use serde::{Deserialize, Serialize};

use crate::defects::name;
use crate::driver::Looks;
use crate::survey::RankSurvey;
use crate::{BuildError, Input, Survey, SurveySpec, steps};

const CURE: &str = "try again once the job has gone further; `ripplecast watch` shows where it is";
const NEAR_STEPS: i64 = 16;

/// How much of a rank is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Trim {
    /// All up to the end of this step.
    Step(Step),
    /// The events that have ended by this time.
    Time(i64),
    /// The events that have ended so long after its first began, whatever its clock reads.
    Elapsed(i64),
    /// All up to the end of so many blocking collectives on a communicator.
    Collectives { comm: u64, count: u32 },
}

/// The communicator of each of a chunk's shapes that is a blocking collective.
pub(crate) fn collective_comms(body: &ChunkBody) -> Vec<Option<u64>> {
    let comm = |shape: &Shape| {
        let part = shape.parts.first().filter(|_| matches!(shape.op, Op::Collective(_)))?;
        Some(part.comm.0)
    };
    body.shapes.iter().map(comm).collect()
}

/// Gives `spec` a trim for each rank, and surveys what is left. `all` is the survey without trims.
pub(crate) async fn to_complete_steps(
    workers: &mut impl Looks,
    spec: &mut SurveySpec,
    all: &Survey,
    input: &Input,
) -> Result<Survey, BuildError> {
    let finished = |rank: &RankSurvey| finished(rank, input);
    let last_step = |rank| Some((has_ended(rank, input), finished(rank)?.0));
    let Some((_, common)) = all.ranks.iter().filter_map(last_step).min() else {
        return Err(too_early("no rank has finished one"));
    };
    refuse_lagging(all, input)?;
    // A model that counts faster than another passed that step long ago, and all since would be read again.
    let first_ns =
        all.ranks.iter().filter_map(finished).map(|(_, end_ns)| end_ns).min().unwrap_or(0);
    let counts_faster = |rank: &RankSurvey| {
        finished(rank).zip(rank.pace.median_ns()).is_some_and(|((step, end_ns), step_ns)| {
            i64::from(step.0.saturating_sub(common.0))
                > 2 * (end_ns - first_ns) / step_ns.max(1) + NEAR_STEPS
        })
    };
    if all
        .ranks
        .iter()
        .all(|rank| rank.last_step.is_some() && !(all.is_forward && counts_faster(rank)))
    {
        spec.reading.trims = vec![Trim::Step(common); all.ranks.len()];
        let trimmed = workers.look(spec).await?;
        if ends_together(&trimmed, all) {
            return Ok(trimmed);
        }
    }
    to_one_time(workers, spec, all, input).await
}

/// The same, with each step group at a step of its own.
pub(crate) async fn to_one_time(
    workers: &mut impl Looks,
    spec: &mut SurveySpec,
    all: &Survey,
    input: &Input,
) -> Result<Survey, BuildError> {
    refuse_lagging(all, input)?;
    // The slowest group's last step before the earliest end of any rank's upload.
    let going = || all.ranks.iter().filter(|rank| !has_ended(rank, input));
    let models = steps::models(all);
    // Found steps are all whole, so the one in which a rank is cut off lies outside them.
    let are_found = spec.reading.rule.is_some();
    let may_step = |rank: &RankSurvey| are_found || !rank.left_last_step;
    let in_steps = going().filter(|rank| may_step(rank));
    let ends_ns = last_ends_ns(&models, in_steps.filter_map(|it| Some((it.rank, it.finished?))));
    // A rank that waits for one that lags has no later events, but all those of that one's steps.
    let known_until_ns = |rank: &RankSurvey| {
        let model_ns = ends_ns[models[rank.rank as usize] as usize];
        heard_until_ns(rank).max(model_ns.filter(|_| may_step(rank)))
    };
    let horizon_ns = going().filter_map(known_until_ns).min().unwrap_or(i64::MAX);
    spec.reading.trims = vec![Trim::Time(horizon_ns); all.ranks.len()];
    let heard = workers.look(spec).await?;
    let stepping = going().filter(|rank| rank.last_step.is_some());
    let passages = stepping.filter_map(|rank| {
        let own = &heard.ranks[rank.rank as usize];
        let is_heard = |&(_, end_ns): &(Step, i64)| end_ns <= horizon_ns;
        let passage = rank.finished.filter(is_heard).or(own.finished);
        (!own.left_last_step).then(|| passage.map(|it| (rank.rank, it)))
    });
    let Some(passages) = passages.collect::<Option<Vec<_>>>() else {
        let first = going().min_by_key(|rank| heard_until_ns(rank));
        let first = name(&Vec::from_iter(first));
        return Err(too_early(&format!("{first} not known to have got that far")));
    };
    let ends_ns = last_ends_ns(&models, passages.into_iter());
    let end_ns = ends_ns.into_iter().flatten().min().unwrap_or(horizon_ns);
    spec.reading.trims.fill(Trim::Time(end_ns));
    let begun = workers.look(spec).await?;

    // Ranks that keep time go on to the end of the step that all had begun by then. They may be peers
    // even if they never meet, and peers need the same steps.
    let (groups, rank_group) = steps::groups_by_pace(&begun);
    let mut last_steps = vec![Step::NONE; groups.len()];
    for ((rank, begun), &group) in all.ranks.iter().zip(&begun.ranks).zip(&rank_group) {
        let is_done = has_ended(rank, input) && rank.end_ns <= end_ns;
        let own =
            begun.last_step.min(finished(rank, input).map(|(step, _)| step)).filter(|_| !is_done);
        let last = &mut last_steps[usize::from(group)];
        *last = own.unwrap_or(Step::NONE).min(*last);
    }
    let is_in_loop = |rank: &RankSurvey| {
        let own = &begun.ranks[rank.rank as usize];
        let is_due =
            |((_, left_ns), step_ns): ((Step, i64), i64)| (end_ns - left_ns) / 2 <= step_ns;
        !has_ended(rank, input)
            && (!own.left_last_step
                || are_found && own.finished.zip(own.pace.median_ns()).is_some_and(is_due))
    };
    // Ranks that lag are a group of their own at any one time, but not at one step.
    let places = || models.iter().zip(&rank_group).map(|(&a, &b)| (a as usize, usize::from(b)));
    let mut model_steps = vec![Step::NONE; models.len()];
    for ((model, group), _) in places().zip(&all.ranks).filter(|(_, rank)| is_in_loop(rank)) {
        model_steps[model] = model_steps[model].min(last_steps[group]);
    }
    for (model, group) in places() {
        last_steps[group] = last_steps[group].min(model_steps[model]);
    }
    // Polls that have found nothing yet would wait for nobody, and so fix the time at which a run ends.
    let to_last_exchange =
        |rank: &RankSurvey| Trim::Time(rank.exchanged_ns.unwrap_or(rank.start_ns));
    let trim = |(&group, rank): (&u8, &RankSurvey)| match last_steps[usize::from(group)] {
        Step::NONE => rank.last_step.map_or_else(|| to_last_exchange(rank), Trim::Step),
        step => Trim::Step(step),
    };
    spec.reading.trims = rank_group.iter().zip(&begun.ranks).map(trim).collect();
    workers.look(spec).await
}

/// By model, when the ranks that lag most left their last step. `passages` has ranks' last steps and their ends.
fn last_ends_ns(
    models: &[u32],
    passages: impl Iterator<Item = (u32, (Step, i64))>,
) -> Vec<Option<i64>> {
    let mut ends = vec![None; models.len()];
    for (rank, (step, end_ns)) in passages {
        let end = &mut ends[models[rank as usize] as usize];
        *end = Some((Reverse(step), end_ns)).max(*end);
    }
    ends.into_iter().map(|end| Some(end?.1)).collect()
}

fn finished(rank: &RankSurvey, input: &Input) -> Option<(Step, i64)> {
    if has_ended(rank, input) { last_passage(rank) } else { rank.finished }
}

fn refuse_lagging(all: &Survey, input: &Input) -> Result<(), BuildError> {
    let is_in_first = |it: &&RankSurvey| it.last_step.is_some() && finished(it, input).is_none();
    match &Vec::from_iter(all.ranks.iter().filter(is_in_first))[..] {
        [] => Ok(()),
        lagging => Err(too_early(&format!("{} still in the first", name(lagging)))),
    }
}

/// If all ranks that have steps end with the same.
pub(crate) fn last_step_of_all(trimmed: &Survey) -> Option<Step> {
    let mut steps = trimmed.ranks.iter().filter_map(|rank| rank.last_step);
    steps.next().filter(|&first| steps.all(|step| step == first))
}

/// `all` as it would be if no rank had been heard from after `time_ns`.
pub(crate) async fn until(
    workers: &mut impl Looks,
    spec: &mut SurveySpec,
    all: &Survey,
    time_ns: i64,
) -> Result<Survey, BuildError> {
    spec.reading.trims = vec![Trim::Time(time_ns); all.ranks.len()];
    let mut early = workers.look(spec).await?;
    for (own, whole) in early.ranks.iter_mut().zip(&all.ranks) {
        own.cut_off = whole.cut_off || own.events < whole.events;
        own.has_finalized = whole.has_finalized && own.events >= whole.events;
        own.reported_ns = heard_until_ns(whole).min(Some(time_ns));
    }
    Ok(early)
}

/// Nothing is known of any step until every rank has been heard from.
pub(crate) fn refuse_silence(survey: &Survey, input: &Input) -> Result<(), BuildError> {
    let is_silent = |rank: &&RankSurvey| !has_ended(rank, input) && heard_until_ns(rank).is_none();
    match &Vec::from_iter(survey.ranks.iter().filter(is_silent))[..] {
        [] => Ok(()),
        silent => Err(too_early(&format!("{} yet to send a first chunk", name(silent)))),
    }
}

/// What every answer says of a snapshot.
pub(crate) fn label(trimmed: &Survey, rule: Option<&steps::Rule>) -> String {
    const READINGS: &str = "count as steps here, and are either the job's own steps or a part of its \
                            start-up or of longer steps";
    let is_one_step = trimmed.steps.iter().map(|run| run.len()).sum::<usize>() == 1;
    let end = match (last_step_of_all(trimmed), rule.is_some_and(steps::Rule::is_of_loop)) {
        (Some(step), false) => format!(", up to step {step}"),
        (None, false) => "'s complete steps".to_owned(),
        (_, true) if is_one_step => " that has shown no loop, and counts as one step".to_owned(),
        (Some(step), true) => format!(", up to round {step} of a loop. Its rounds {READINGS}"),
        (None, true) => format!(". The rounds of its loops {READINGS}"),
    };
    format!("a snapshot of a running job{end}")
}

pub(crate) fn has_ended(rank: &RankSurvey, input: &Input) -> bool {
    rank.has_finalized
        || !rank.cut_off && input.undeclared.binary_search(&RankId(rank.rank)).is_err()
}

fn too_early(reason: &str) -> BuildError {
    BuildError::refused(format!("the job has no complete step yet: {reason}"), CURE)
}

fn last_passage(rank: &RankSurvey) -> Option<(Step, i64)> {
    rank.finished.filter(|_| rank.left_last_step).or(Some((rank.last_step?, rank.end_ns)))
}

/// The rank has no further event that ends before this. One that sits in a call says so in reports.
fn heard_until_ns(rank: &RankSurvey) -> Option<i64> {
    (rank.events > 0).then_some(rank.end_ns).max(rank.reported_ns)
}

/// Whether all ranks end within two steps of each other. A coupler may be a few more ahead, which in an
/// older job cannot come of counting faster.
pub(crate) fn ends_together(survey: &Survey, all: &Survey) -> bool {
    let present = || survey.ranks.iter().filter(|rank| all.ranks[rank.rank as usize].events > 0);
    let ends_ns = || present().map(|rank| rank.end_ns);
    let spread_ns = ends_ns().max().zip(ends_ns().min()).map_or(0, |(last, first)| last - first);
    let steps_ns = || present().map(|rank| rank.pace.median_ns());
    let Some((Some(shortest_ns), Some(longest_ns))) = steps_ns().min().zip(steps_ns().max()) else {
        return false;
    };
    let steps = survey.steps.iter().map(|run| run.len() as i64).sum::<i64>();
    spread_ns / 2 <= shortest_ns
        || spread_ns / longest_ns.max(1) < (steps / NEAR_STEPS).min(NEAR_STEPS / 2)
}
