//! Builds a long job forward in time, so that a snapshot or the sealed trace can go on from an earlier snapshot.
//!
//! Whatever would depend on the whole trace is taken from its lead-in. The graph is still a function of
//! the trace alone: an earlier build's work is used only as far as this one would have done the same.

mod layout;
mod lead_in;
mod looks;
mod progress;
mod timeline;

use std::sync::Arc;

use ripplecast_tile::GraphPlan;

pub(crate) use self::layout::Layout;
use self::lead_in::{LeadIn, LeadIns};
use self::looks::{Checkpoint, Resuming};
pub use self::progress::Progress;
use self::timeline::Ends;
use crate::health::Findings;
use crate::recipe::Reuse;
use crate::steps::Rule;
use crate::windows::WindowCalls;
use crate::{
    BLOCK_WINDOWS, BuildError, Built, CheckpointId, Input, Partners, Recipe, Survey, SurveySpec,
    Workers,
};
use crate::{clock, driver, plan, windows};

/// Why a try has built nothing.
enum Stop {
    /// What the earlier build found does not hold for this one.
    StartOver(&'static str),
    /// The trace must be built as a whole.
    Whole(&'static str),
    Failed(BuildError),
}

impl From<BuildError> for Stop {
    fn from(error: BuildError) -> Self {
        Self::Failed(error)
    }
}

/// None for a trace that must be built as a whole.
pub(crate) async fn build(
    workers: &mut impl Workers,
    input: &Input,
) -> Result<Option<Built>, BuildError> {
    let mut earlier = input.earlier.as_deref();
    while LeadIns::may_exist(input) {
        let known = earlier.map(|earlier| (earlier.lead_ins.clone(), earlier.layouts.clone()));
        let (lead_ins, layouts) = known.unwrap_or_default();
        match (Try { workers, input, earlier, lead_ins, layouts }).build().await {
            Ok(built) => return Ok(Some(built)),
            Err(Stop::StartOver(reason)) => {
                assert!(earlier.is_some(), "a build from nothing has nothing to give up");
                tracing::info!(reason, "building from the job's start");
            }
            Err(Stop::Failed(BuildError::Refused { .. })) if earlier.is_some() => {}
            // An earlier release may have accepted it as a whole, or with other steps.
            Err(Stop::Failed(BuildError::Refused { .. }))
                if input.steps.is_some() || input.accepted != crate::Accepted::Nothing =>
            {
                break;
            }
            Err(Stop::Failed(error)) => return Err(error),
            Err(Stop::Whole(reason)) => {
                tracing::debug!(reason, "building the trace as a whole");
                break;
            }
        }
        earlier = None;
    }
    Ok(None)
}

struct Try<'a, W> {
    workers: &'a mut W,
    input: &'a Input,
    earlier: Option<&'a Progress>,
    lead_ins: LeadIns,
    layouts: Vec<Arc<Layout>>,
}

/// The outcome of all surveys.
struct Surveyed {
    layout: Arc<Layout>,
    spec: SurveySpec,
    survey: Survey,
    findings: Findings,
    age_ns: i64,
    saved: Option<Checkpoint>,
    /// None if those of the earlier build stand.
    samples: Option<Survey>,
}

impl<W: Workers> Try<'_, W> {
    async fn build(mut self) -> Result<Built, Stop> {
        let guess = match self.earlier {
            Some(earlier) => Some(earlier.lead_in),
            None => self.find_lead_ins().await?,
        };
        let mut surveyed = self.survey(guess.ok_or(Stop::Whole("it is short or small"))?).await?;
        // Lead-ins go by rank 0's own clock, which may drift a little against the survey's.
        let may_have_grown = surveyed.age_ns >= self.lead_ins.valid_for_ns / 100 * 99;
        if self.earlier.is_some() && (may_have_grown || !self.input.is_running()) {
            self.find_lead_ins().await?;
        }
        let lead_in = self.choose(&surveyed.survey).await?;
        if lead_in != surveyed.layout.lead_in {
            self.earlier = None;
            surveyed = self.survey(lead_in).await?;
        }
        self.make_tiles(surveyed).await
    }

    /// Gives the first choice.
    async fn find_lead_ins(&mut self) -> Result<Option<LeadIn>, BuildError> {
        let (shortest_ns, ranks) = (self.input.tuning.lead_in_ns, self.input.header.ranks);
        let found =
            self.workers.read_first_rank(move |chunks| LeadIns::of(shortest_ns, ranks, chunks));
        self.lead_ins = found.await?;
        self.layouts.retain(|layout| self.lead_ins.choices.contains(&layout.lead_in));
        Ok(self.lead_ins.choices.first().copied())
    }

    async fn layout(&mut self, lead_in: LeadIn) -> Result<Arc<Layout>, BuildError> {
        if let Some(known) = self.layouts.iter().find(|layout| layout.lead_in == lead_in) {
            return Ok(known.clone());
        }
        let layout = Arc::new(Layout::of(self.workers, self.input, lead_in).await?);
        self.layouts.push(layout.clone());
        Ok(layout)
    }

    async fn choose(&mut self, survey: &Survey) -> Result<LeadIn, Stop> {
        let choices = self.lead_ins.choices.clone();
        for lead_in in &choices {
            let layout = self.layout(*lead_in).await?;
            if layout.serves(survey, self.input)
                && (layout.has_peers_of(survey) || choices.last() == Some(lead_in))
            {
                return Ok(*lead_in);
            }
        }
        Err(Stop::Whole("it is unlike its beginning"))
    }

    async fn survey(&mut self, lead_in: LeadIn) -> Result<Surveyed, Stop> {
        let (input, layout) = (self.input, self.layout(lead_in).await?);
        let mut spec = driver::first_spec(input);
        if let Some(Recipe { reading, .. }) = self.earlier.map(|earlier| &earlier.recipe)
            && (input.is_running() || reading.rule.is_none())
        {
            (spec.reading.clocks, spec.seek_steps) = (reading.clocks.clone(), None);
            spec.reading.rule = reading.rule.clone().map(Rule::inherited);
        }
        let has_marks = self.lead_ins.has_marks && input.steps.is_none();
        let mut looks = Resuming::new(self.workers, (input, has_marks), &layout, self.earlier);
        let settled = driver::settle_end(&mut looks, spec, input).await;
        if looks.must_start_over {
            return Err(Stop::StartOver("the earlier snapshot has other chunks, or a stale loop"));
        }
        let (spec, mut survey, findings) = settled?;
        let mut is_final = spec.reading.limits.is_empty() && looks.is_exact;
        // Halves without partners show only in the final survey, and may call for an earlier checkpoint.
        for _ in 0..2 {
            if !is_final || input.is_running() && looks.saved.is_none() {
                (survey, is_final) = (looks.survey(&spec, true).await?, true);
            }
        }
        let Resuming { age_ns, saved, sampled: samples, .. } = looks;
        let is_in_doubt = |samples: &Survey| clock::is_in_doubt(samples, input.header.partial);
        if clock::breaks_causality(&survey) || samples.as_ref().is_some_and(is_in_doubt) {
            return Err(Stop::Whole("its clocks may need repair"));
        }
        if spec.reading.fates.settled > 0 {
            return Err(Stop::Whole("the fates of its receives are inferred"));
        }
        Ok(Surveyed { layout, spec, survey, findings, age_ns, saved, samples })
    }

    async fn make_tiles(self, surveyed: Surveyed) -> Result<Built, Stop> {
        let Self { workers, input, earlier, lead_ins, layouts } = self;
        let Surveyed { layout, mut spec, mut survey, mut findings, saved, samples, .. } = surveyed;
        findings.read(&survey);
        let (ends, regions) = (Ends::of(&survey, &spec.reading), survey.regions_in_order());
        let chunks =
            (survey.ranks.iter().map(|rank| rank.chunks).collect(), survey.chunk_hashes[0]);
        let sought_events = earlier.map_or(survey.events(), |earlier| earlier.sought_events);
        let has_passed_lead_in = survey
            .ranks
            .iter()
            .all(|rank| rank.end_ns - rank.start_ns > 2 * layout.lead_in.length_ns);
        let sampled = match &samples {
            Some(samples) => (samples.sampled_until_ns(), samples.holding.clone()),
            None => earlier.expect("a build that resumes nothing takes samples").sampled.clone(),
        };
        survey.holding.adopt_evidence(&sampled.1);
        spec.reading.library = spec.reading.library.as_set_up(&survey);
        spec.mark_calls = layout.spec.mark_calls;
        let (own, calls) = (layout.clone(), WindowCalls::new(layout.window_calls, input.accepted));
        let plan = move || {
            let surveys = (&survey, samples.as_ref().unwrap_or(&survey));
            (plan::recipe(spec, surveys, calls, Some(&own)), survey.collectives, samples)
        };
        let (mut recipe, collectives, samples) = workers.compute(plan).await;

        let settled_ns = ends.likely_settled_ns(earlier.map(|earlier| &earlier.checkpoint.ends));
        let earlier = earlier.filter(|earlier| {
            earlier.has_habits_for(&recipe)
                && earlier.checkpoint.ends.agree_until_ns(&ends) >= earlier.sampled.0
        });
        let mut reuse = Reuse::default();
        if let Some(earlier) = earlier {
            recipe.habits = earlier.recipe.habits.clone();
            recipe.plan.attendance = recipe.habits.attendance();
            recipe.warm_up_windows = earlier.recipe.warm_up_windows;
            recipe.partners = SurveySpec::default();
            reuse = earlier.reuse(&recipe, &ends, &regions);
        } else if samples.is_none() {
            return Err(Stop::StartOver("the earlier samples no longer hold"));
        }
        let settled = recipe.windows_before(settled_ns).saturating_sub(windows::UNSETTLED);
        let saved = saved.filter(|_| has_passed_lead_in);
        if let Some(Checkpoint { id, .. }) = &saved {
            reuse.lasting_windows = reuse.windows.max(settled);
            // The next build slices whole blocks, and matching needs a warm-up after that.
            let block =
                reuse.lasting_windows.saturating_sub(recipe.warm_up_windows) / BLOCK_WINDOWS;
            reuse.next_slices = (block * BLOCK_WINDOWS).checked_sub(2).map(|window| {
                let time_ns = recipe.boundaries[window as usize].time_ns + recipe.plan.origin.0;
                (CheckpointId { survey: !id.survey, time_ns, ..*id }, block)
            });
        }
        recipe.reuse = Some(reuse).filter(|reuse| reuse.lasting_windows > 0);
        let recipe = Arc::new(recipe);

        let (stretches, Partners(mut partners)) = workers.slice(&recipe).await?;
        let plan = if let Some(earlier) = earlier {
            let GraphPlan { network, evidence, rivals, transfers, .. } = &earlier.recipe.plan;
            let (network, evidence, rivals) = (*network, evidence.clone(), rivals.clone());
            GraphPlan {
                network,
                evidence,
                rivals,
                transfers: transfers.clone(),
                ..recipe.plan.clone()
            }
        } else {
            let mut samples = samples.expect("it would have started over");
            partners.retain(|half| half.end_ns < sampled.0);
            samples.collectives.extend(&layout.collectives);
            driver::priced(workers, &recipe, samples, partners).await
        };
        let known = earlier.map(|it| it.windows.first(reuse.windows)).unwrap_or_default();
        let costs = plan.link_costs();
        let windows = driver::run_stretches(workers, (&recipe, &costs), known, stretches);
        let windows = windows.await?.ok_or(Stop::StartOver("its windows end in another state"))?;
        let progress = saved.map(|checkpoint| Progress {
            lead_ins,
            layouts,
            lead_in: layout.lead_in,
            chunks,
            sought_events,
            sampled,
            checkpoint,
            regions,
            collectives,
            recipe: Recipe { plan: plan.clone(), ..Recipe::clone(&recipe) },
            windows: windows.clone(),
        });
        let built = driver::assemble((plan, recipe), windows, findings);
        Ok(Built { progress: progress.map(Arc::new), ..built })
    }
}
