//! Orders the tasks of a build, whoever runs them.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_tile::{GraphPlan, LinkCosts};
use ripplecast_trace::{ChunkHash, RankId, StepChoice, TraceHeader};

use crate::census::Census;
use crate::clock::{self, Clock, Repair};
use crate::fit::{self, Sampling};
use crate::forward::{self, Progress};
use crate::habits::Library;
use crate::health::{Findings, Tally};
use crate::read::{Fates, Reading};
use crate::survey::{CheckpointId, RankSurvey, Sample, sample_below};
use crate::trim::Trim;
use crate::{
    BuildError, Chunks, Making, Partners, Recipe, Report, Seam, StretchReport, StretchSpec, Survey,
    SurveySpec,
};
use crate::{defects, killed, plan, remnant, shards, steps, trim, windows};

/// About how many events are sampled to notice wrong clocks.
const SAMPLED_EVENTS: u64 = 1 << 16;
const MARKS_PER_WINDOW: u64 = 64;
/// Meetings are noted as if they were at least this many of a rank's calls apart.
const MEETING_CALLS: u64 = 24;

/// What is known about a trace before it is read.
#[derive(Clone, Debug, Default)]
pub struct Input {
    pub header: TraceHeader,
    /// As declared. For a trace with undeclared ranks, an estimate.
    pub events: u64,
    /// Ranks whose last chunks may be lacking.
    pub undeclared: Vec<RankId>,
    /// Overrides the marks of the events.
    pub steps: Option<StepChoice>,
    /// Whether `steps` were chosen for just these events, and not for a job of which they may be a part.
    pub is_restepped: bool,
    /// Whether the job is still running, so that only its complete steps are wanted.
    pub is_snapshot: bool,
    /// That of an earlier snapshot of the same job. It saves work. A snapshot also keeps the loop
    /// that was found there for its steps, and nothing else of a graph depends on it.
    pub earlier: Option<Arc<Progress>>,
    /// Names this build's checkpoints.
    pub id: u64,
    pub accepted: Accepted,
    /// Whether a release before 0.5 built these events. They are then built as a whole, and their clocks are
    /// set as they were, since their runs give detail only if their digests stay.
    pub is_of_old_release: bool,
    pub tuning: Tuning,
}

/// What an earlier release has built of a trace, and so must not be refused now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Accepted {
    #[default]
    Nothing,
    /// Its events, with another choice of steps.
    Events,
    Whole,
}

impl Input {
    pub(crate) fn is_running(&self) -> bool {
        self.is_snapshot && !self.undeclared.is_empty()
    }

    /// The least memory that the server that leads a build of so many ranks needs.
    pub fn least_bytes(ranks: u32) -> u64 {
        u64::from(ranks) * windows::RANK_BYTES
    }

    /// About the memory that each server of a build takes, as far as is known before reading.
    ///
    /// `servers` are the threads and the memory of each, and how many there are.
    pub fn likely_bytes(ranks: u32, events: u64, servers: (u32, u64, usize)) -> u64 {
        let calls = events / 2;
        let window_calls = windows::window_calls(ranks, calls, calls, 0);
        let bytes = windows::window_bytes(ranks, window_calls, calls, calls);
        let windows = (events / window_calls.max(1)).min(u32::MAX.into()) as u32;
        bytes * u64::from(crate::recipe::stretches_at_once((windows, bytes), servers))
    }

    /// The value of `events` for a trace with so many `declared`, and so many bytes of chunks.
    pub fn events_of(declared: u64, bytes: u64, all_declared: bool) -> u64 {
        if all_declared { declared } else { declared.max(bytes / 2) }
    }
}

/// Settings for tests, which want many windows and stretches from a small trace.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tuning {
    pub window_events: Option<u64>,
    /// For a build in memory. It never changes the result.
    pub stretch_windows: Option<u32>,
    /// For a build in memory. With [`Making::Ends`], the graph's tiles are only that part.
    pub making: Making,
    /// Joins every so many shards into one.
    pub joined_shards: Option<usize>,
    /// The shortest lead-in, however few events it has.
    pub lead_in_ns: Option<i64>,
}

/// Runs tasks, and keeps slices and tiles.
pub trait Workers {
    /// Runs work that reads a few chunks of rank 0.
    fn read_first_rank<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&dyn Chunks) -> Result<T, BuildError> + Send + 'static,
    ) -> impl Future<Output = Result<T, BuildError>> + Send;

    /// Surveys every rank.
    fn survey(
        &mut self,
        spec: &SurveySpec,
    ) -> impl Future<Output = Result<Survey, BuildError>> + Send;

    /// Slices every group, and says how the windows are best dealt into stretches.
    fn slice(
        &mut self,
        recipe: &Arc<Recipe>,
    ) -> impl Future<Output = Result<(Vec<Range<u32>>, Partners), BuildError>> + Send;

    /// Runs the stretches, and gives their reports in the same order.
    fn stretch(
        &mut self,
        recipe: &Arc<Recipe>,
        network: &LinkCosts,
        specs: Vec<StretchSpec>,
    ) -> impl Future<Output = Result<Vec<StretchReport>, BuildError>> + Send;

    /// Runs work that takes the driver itself a while.
    fn compute<T: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T> + Send;
}

#[derive(Clone, Debug)]
pub struct Built {
    pub plan: GraphPlan,
    pub recipe: Arc<Recipe>,
    /// For each window, the seam under which its true tiles were made.
    pub seams: Vec<Seam>,
    /// For each window, the hash of those tiles.
    pub hashes: Vec<ChunkHash>,
    pub report: Report,
    /// How many windows needed only their times. It depends on how the work was divided.
    pub repeated: u32,
    /// If a later build of the job can go on from this one.
    pub progress: Option<Arc<Progress>>,
}

/// Builds a trace's graph. The tiles stay with `workers`.
pub async fn build(workers: &mut impl Workers, input: &Input) -> Result<Built, BuildError> {
    if let Some(built) = forward::build(workers, input).await? {
        return Ok(built);
    }
    let (mut spec, survey, mut findings) = match settle_reading(workers, input).await {
        Err(BuildError::Refused { cause, .. })
            if input.accepted == Accepted::Whole && input.steps.is_some() =>
        {
            let input = Input { steps: None, ..input.clone() };
            let mut settled = settle_reading(workers, &input).await?;
            settled.2.would_refuse(&cause, "Its steps are no longer those that were chosen");
            settled
        }
        settled => settled?,
    };
    let window_calls =
        input.tuning.window_events.unwrap_or_else(|| window_calls(&survey, 1)).max(1);
    let window_calls = windows::WindowCalls::new(window_calls, input.accepted);
    findings.read(&survey);
    spec.reading.library = spec.reading.library.as_set_up(&survey);
    let plan = move || {
        (
            plan::recipe(spec, (&survey, &survey), window_calls, None),
            Survey { ranks: Vec::new(), ..survey },
        )
    };
    let (mut recipe, survey) = workers.compute(plan).await;
    if let Some(count) = input.tuning.joined_shards {
        recipe.plan.shards = recipe.plan.shards.chunks(count).map(shards::joined).collect();
    }
    let recipe = Arc::new(recipe);
    let (stretches, Partners(partners)) = workers.slice(&recipe).await?;
    let plan = priced(workers, &recipe, survey, partners).await;
    let costs = plan.link_costs();
    let all = run_stretches(workers, (&recipe, &costs), StretchReport::default(), stretches);
    let all = all.await?.expect("no earlier windows have to fit");
    Ok(assemble((plan, recipe), all, findings))
}

/// The recipe's plan, with the costs that the samples of `survey` show.
pub(crate) async fn priced(
    workers: &mut impl Workers,
    recipe: &Arc<Recipe>,
    mut survey: Survey,
    partners: Vec<Sample>,
) -> GraphPlan {
    let recipe = recipe.clone();
    let priced = move || {
        survey.partners = partners;
        crate::survey::sort(&mut survey.partners);
        let Recipe { plan, communicators, reading, .. } = &*recipe;
        let (LinkCosts { network, transfers }, evidence, rivals) = fit::network(
            &survey,
            &plan.rank_node,
            communicators,
            (reading.library, plan.clocks_are_estimated),
        );
        GraphPlan { network, evidence, rivals, transfers, ..plan.clone() }
    };
    workers.compute(priced).await
}

pub(crate) fn assemble(
    (mut plan, recipe): (GraphPlan, Arc<Recipe>),
    all: StretchReport,
    findings: Findings,
) -> Built {
    let (seams, repeated) = (all.seams[..all.windows.len()].to_vec(), all.repeated);
    let (mut hashes, mut tally) = (Vec::new(), Tally::default());
    for (window, counted, hash) in all.windows {
        hashes.push(hash);
        plan.windows.push(window);
        tally.add(&counted);
    }
    let mut before = plan.windows[0].end;
    for window in &mut plan.windows {
        window.end = window.end.max(before);
        before = window.end;
    }
    plan.possible_jumps.clone_from(&findings.possible_jumps);
    let report = findings.report(&plan, &tally);
    Built { plan, recipe, seams, hashes, report, repeated, progress: None }
}

/// For a trace that is so many `times` as long as the survey's.
pub(crate) fn window_calls(survey: &Survey, times: u64) -> u64 {
    let sum = |of: fn(&RankSurvey) -> u64| survey.ranks.iter().map(of).sum::<u64>();
    let (calls, halves) = (times * sum(|rank| rank.calls), times * sum(|rank| rank.halves));
    windows::window_calls(
        survey.ranks.len() as u32,
        calls,
        halves,
        sum(|rank| rank.most_closes.into()),
    )
}

impl SurveySpec {
    /// The checkpoints that it goes on from.
    pub fn resumes(&self) -> Option<CheckpointId> {
        self.forward.as_ref()?.resume
    }

    /// Whether it reads only the first seconds of each rank.
    pub fn is_of_lead_in(&self) -> bool {
        matches!(self.reading.trims.first(), Some(Trim::Elapsed(_)))
    }

    /// Spaces its marks and meetings for so many events.
    pub(crate) fn scale(&mut self, events: u64) {
        let ranks = self.reading.ranks;
        let fixed_calls = windows::fixed_calls(ranks, events);
        self.mark_calls = fixed_calls.div_ceil(MARKS_PER_WINDOW);
        self.max_meetings =
            (events / u64::from(ranks.max(1)) / MEETING_CALLS).max(4 * events / fixed_calls + 64);
    }

    pub(crate) fn sample(&mut self, events: u64, is_known: bool) {
        self.sample_below = sample_below(SAMPLED_EVENTS, events);
        self.sampling = Sampling::calls(self.reading.ranks, events, is_known);
    }
}

pub(crate) fn first_spec(input: &Input) -> SurveySpec {
    let (ranks, partial) = (input.header.ranks, input.header.partial);
    let rule = input.steps.as_ref().map(|_| steps::Rule::default());
    let mut spec = SurveySpec {
        reading: Reading {
            ranks,
            partial,
            rule,
            is_running: input.is_running(),
            was_accepted: input.is_of_old_release,
            library: Library::of(&input.header),
            ..Reading::default()
        },
        seek_steps: Some(input.steps.clone().unwrap_or(StepChoice::Pattern)),
        ..SurveySpec::default()
    };
    spec.scale(input.events);
    spec.sample(input.events, false);
    spec
}

/// Surveys the trace until its steps, its end and its partners are settled. A whole trace with marked
/// steps and one clock takes one survey. The last one does not yet reflect the reading's `limits`.
pub(crate) async fn settle_end(
    workers: &mut impl Looks,
    mut spec: SurveySpec,
    input: &Input,
) -> Result<(SurveySpec, Survey, Findings), BuildError> {
    let is_running = input.is_running();
    let choice = input.steps.as_ref().unwrap_or(&StepChoice::Pattern);
    let mut survey = workers.look(&spec).await?;
    let mut findings = Findings::new(input.accepted != Accepted::Nothing, input.is_of_old_release);
    if is_running {
        trim::refuse_silence(&survey, input)?;
    }
    defects::refuse_empty(&survey)?;

    let mut is_stale = false;
    if survey.ranks.iter().any(|rank| !rank.clock.is_empty()) {
        let clock = |rank: &RankSurvey| Clock {
            samples: rank.clock.clone(),
            is_as_released: spec.reading.was_accepted,
            ..Clock::default()
        };
        let clocks = Vec::from_iter(survey.ranks.iter().map(clock));
        is_stale = clocks != spec.reading.clocks && !clocks.iter().all(Clock::is_exact);
        spec.reading.clocks = clocks;
    }
    spec.seek_steps = None;
    let mut meeting = None;
    if survey.steps.is_empty() {
        if is_running {
            meeting = steps::so_far(workers, &mut spec, survey, (input, choice)).await?;
            (survey, is_stale) = (workers.look(&spec).await?, false);
        } else {
            (survey, is_stale) = settle_steps(workers, &mut spec, survey, (input, choice)).await?;
        }
    } else if survey.is_glance {
        (survey, is_stale) = (workers.look(&spec).await?, false);
    }
    findings.steps_from = spec.reading.rule.as_ref().map(|rule| rule.description.clone());
    if !survey.is_forward && survey.ranks.iter().any(|rank| spec.sampling.is_too_dense(rank.halves))
    {
        spec.sample(input.events.max(survey.messages()), true);
        is_stale = true;
    }
    if is_running {
        if is_stale {
            survey = workers.look(&spec).await?;
        }
        spec.scale(survey.events());
        spec.sample(survey.events().max(survey.messages()), true);
        let trimmed = trim::to_complete_steps(workers, &mut spec, &survey, input).await;
        let trimmed = match meeting.filter(|meeting| meeting.is_better_end_than(&trimmed)) {
            Some(meeting) => {
                spec.reading = meeting.reading;
                workers.look(&spec).await?
            }
            None => trimmed?,
        };
        survey = remnant::add(workers, &mut spec, (&survey, trimmed), input).await?;
        findings.partial = Some(trim::label(&survey, spec.reading.rule.as_ref()));
    } else {
        survey = list_uneven_channels(workers, &spec, survey, is_stale).await?;
    }
    spec.reading.fates = Fates::of(&survey);
    if let Fates { settled: settled @ 1.., guessed, .. } = spec.reading.fates {
        findings.receives_inferred(settled, guessed);
        survey = workers.look(&spec).await?;
        survey = list_uneven_channels(workers, &spec, survey, false).await?;
    }

    let clocks_agree = survey.balance == 0 || !clock::breaks_causality(&survey);
    let found_steps = spec.reading.rule.is_some();
    let defect = match is_running {
        true => Ok(None),
        false => defects::find(&survey, input, found_steps, clocks_agree, &mut findings),
    };
    if let Some(defect) = findings.waive(defect)? {
        spec.scale(survey.events());
        spec.sample(survey.events().max(survey.messages()), true);
        survey = match defect.last_step.map(|step| (step, &defect.cut_off[..])) {
            Some(cut) => {
                killed::to_complete_steps(workers, &mut spec, (survey, input), cut, &mut findings)
                    .await?
            }
            None => {
                if defect.is_in_first_step {
                    spec.reading.rule = Some(steps::Rule::default());
                    findings.steps_from = Some("The job did not finish a step.".into());
                }
                workers.look(&spec).await?
            }
        };
        findings.partial = Some(match (defect.last_step, trim::last_step_of_all(&survey)) {
            (None, _) => defect.label,
            (_, Some(step)) => format!("trimmed to step {step}, since {}", defect.label),
            (_, None) => format!("trimmed to its complete steps, since {}", defect.label),
        });
        survey = list_uneven_channels(workers, &spec, survey, false).await?;
    }
    if let Some(label) = findings.partial.as_mut().filter(|_| !spec.reading.trims.is_empty())
        && let Some(readings) = steps::two_readings(&survey)
    {
        *label += &format!(". {readings}");
    } else if findings.partial.is_none() && input.header.partial && !input.header.is_recording() {
        // Where each member ends with a whole step, nothing shows whether an import is cut off.
        let label = |readings| format!("it may be cut off between two steps. {readings}");
        findings.partial = steps::two_readings(&survey).map(label);
    }
    spec.reading.limits = findings.count_unmatched(&survey, spec.reading.is_running)?;
    Ok((spec, survey, findings))
}

/// Settles the clocks too, and gives the final survey.
async fn settle_reading(
    workers: &mut impl Workers,
    input: &Input,
) -> Result<(SurveySpec, Survey, Findings), BuildError> {
    let (mut spec, mut survey, mut findings) =
        settle_end(workers, first_spec(input), input).await?;
    let is_partial = input.header.partial || input.is_running();
    let mut stale = !spec.reading.limits.is_empty();
    if spec.reading.clock_slack_ns.is_none()
        && clock::needs_repair(&survey, is_partial, &mut findings)?
        && let Some(repair) = Repair::find(workers, &spec, &survey).await?
    {
        repair.apply(&mut spec.reading);
        repair.report(&mut findings);
        stale = true;
    }
    if stale {
        survey = workers.look(&spec).await?;
    }
    Ok((spec, survey, findings))
}

/// Gives `spec` the steps that a glance calls for. Only the survey that follows can tell for sure
/// whether ranks are cut off, so this also says whether that one is stale.
async fn settle_steps(
    workers: &mut impl Looks,
    spec: &mut SurveySpec,
    mut glance: Survey,
    (input, choice): (&Input, &StepChoice),
) -> Result<(Survey, bool), BuildError> {
    let mut clues: Vec<_> =
        glance.ranks.iter_mut().filter_map(|rank| Some(*rank.clues.take()?)).collect();
    let (seems_ragged, paths) = (defects::may_be_cut_off(&glance, input), glance.paths);
    drop(glance.ranks);
    let choose = |clues: &mut [_], ragged| {
        let paths = paths.values().map(String::as_str);
        match ragged && input.header.partial {
            true => steps::choose_for_part((input, choice), clues, paths, ragged),
            false => steps::Rule::choose(choice, clues, paths, input.header.first_step, ragged),
        }
    };
    // Only steps show which messages lie in the loop, and so tell a task farm from an ensemble.
    let mut guess = choose(&mut clues, seems_ragged);
    let may_be_farm = guess.as_ref().is_ok_and(steps::Rule::is_one_step);
    if may_be_farm {
        steps::Clues::part(&mut clues);
        guess = choose(&mut clues, seems_ragged);
    }
    spec.reading.rule = Some(guess.as_ref().cloned().unwrap_or_default());
    let survey = workers.look(spec).await?;
    let ragged = defects::may_be_cut_off(&survey, input);
    steps::Clues::link(&mut clues, &survey);
    let stands = ragged == seems_ragged && guess.is_ok() && !may_be_farm;
    let rule = Some(if stands { guess } else { choose(&mut clues, ragged) }?);
    let is_stale = spec.reading.rule != rule;
    spec.reading.rule = rule;
    Ok((survey, is_stale))
}

/// Surveys until all uneven channels are listed, and at least once if `survey` is stale.
pub(crate) async fn list_uneven_channels(
    workers: &mut impl Looks,
    spec: &SurveySpec,
    mut survey: Survey,
    mut is_stale: bool,
) -> Result<Survey, BuildError> {
    let mut census = Census::default();
    while let Some(next) = census.next(&survey.counts)? {
        survey = workers.look(&SurveySpec { census: next.clone(), ..spec.clone() }).await?;
        (census, is_stale) = (next, false);
    }
    if is_stale { workers.look(spec).await } else { Ok(survey) }
}

/// Gives sorted surveys.
pub(crate) trait Looks {
    async fn look(&mut self, spec: &SurveySpec) -> Result<Survey, BuildError>;

    /// As [`Workers::compute`].
    async fn work_out<T: Send + 'static>(&mut self, work: impl FnOnce() -> T + Send + 'static)
    -> T;
}

impl<W: Workers> Looks for W {
    async fn work_out<T: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.compute(work).await
    }

    async fn look(&mut self, spec: &SurveySpec) -> Result<Survey, BuildError> {
        let survey = self.survey(spec).await?;
        Ok(self.compute(|| survey.sorted()).await)
    }
}

/// Runs stretches until each began where the one before it ended, and adds them to the `known`
/// windows. None if the first does not begin where those end.
pub(crate) async fn run_stretches(
    workers: &mut impl Workers,
    (recipe, network): (&Arc<Recipe>, &LinkCosts),
    known: StretchReport,
    stretches: Vec<Range<u32>>,
) -> Result<Option<StretchReport>, BuildError> {
    let first: Vec<_> =
        stretches.into_iter().map(|windows| StretchSpec::new(recipe, windows)).collect();
    let done = workers.stretch(recipe, network, first.clone()).await?;
    // Those that went on from each other made one guess, and are tried again as one.
    let (mut specs, mut reports) = (Vec::<StretchSpec>::new(), Vec::<StretchReport>::new());
    let has_known = !known.windows.is_empty();
    if has_known {
        specs.push(StretchSpec::new(recipe, 0..known.windows.len() as u32));
        reports.push(known);
    }
    for (spec, report) in first.into_iter().zip(done) {
        match specs.last_mut().zip(reports.last_mut()) {
            Some((joined, before)) if report.continues(before) && spec.warm_up_from > 0 => {
                joined.windows.end = spec.windows.end;
                before.extend(report);
            }
            _ => {
                specs.push(spec);
                reports.push(report);
            }
        }
    }
    for round in 0.. {
        let fits = |index: usize| {
            let (ended, began) = (reports[index - 1].seams.last(), reports[index].seams.first());
            began.is_some() && (began == ended || specs[index].warm_up_from == 0)
        };
        // Stretches that agree with each other may all have missed the same thing, so each round
        // takes in more of those that follow a misfit.
        let reach = 4usize.saturating_pow(round);
        let is_suspect = |index: usize| (1..=index).rev().take(reach).any(|before| !fits(before));
        let again: Vec<_> = (1..specs.len())
            .filter(|&index| specs[index].warm_up_from > 0 && is_suspect(index))
            .collect();
        if again.is_empty() {
            break;
        }
        tracing::info!(round, stretches = again.len(), "building again, after a longer warm-up");
        for &index in &again {
            specs[index] = specs[index].with_longer_warm_up(&reports[index]);
        }
        let redone = workers.stretch(
            recipe,
            network,
            again.iter().map(|&index| specs[index].clone()).collect(),
        );
        again.iter().zip(redone.await?).for_each(|(&index, report)| reports[index].amend(report));
    }
    if has_known && reports[0].seams.last() != reports[1].seams.first() {
        return Ok(None);
    }
    let mut all = StretchReport::default();
    for report in reports {
        all.seams.truncate(all.windows.len());
        all.seams.push(report.seams[0]);
        all.extend(report);
    }
    Ok(Some(all))
}
