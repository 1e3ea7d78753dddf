//! Surveys that go on from checkpoints wherever that gives the same result.

use serde::{Deserialize, Serialize};

use super::layout::Layout;
use super::progress::Progress;
use super::timeline::{Ends, Timeline};
use crate::driver::Looks;
use crate::fit::Sampling;
use crate::survey::{CheckpointId, Forward};
use crate::table::mix;
use crate::trim::Trim;
use crate::{BuildError, Input, Survey, SurveySpec, Workers};

/// A checkpoint lies so many steps before anything that may be read otherwise next time.
const MARGIN_STEPS: i64 = 3;

/// Every rank's state at about one time, and what the survey that saved them found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    pub id: CheckpointId,
    pub ends: Ends,
    timeline: Timeline,
}

pub(super) struct Resuming<'a, W> {
    workers: &'a mut W,
    layout: &'a Layout,
    earlier: Option<&'a Progress>,
    /// If a later build may go on from this one, what names its checkpoints.
    saves_as: Option<u64>,
    has_marks: bool,
    surveys: u32,
    /// Where to save, once an untrimmed survey has shown how far the ranks are.
    save_at_ns: Option<i64>,
    /// Whether the earlier build has turned out to be of no use.
    pub must_start_over: bool,
    /// Whether the last survey is as a recipe needs it. Others only tell how the trace ends.
    pub is_exact: bool,
    /// That of rank 0, with all its events.
    pub age_ns: i64,
    /// By the last survey.
    pub saved: Option<Checkpoint>,
    /// The samples of the last survey that read all of the trace as it is.
    pub sampled: Option<Survey>,
}

impl<'a, W: Workers> Resuming<'a, W> {
    pub fn new(
        workers: &'a mut W,
        (input, has_marks): (&Input, bool),
        layout: &'a Layout,
        earlier: Option<&'a Progress>,
    ) -> Self {
        let saves_as = input.is_running().then_some(input.id);
        let (surveys, save_at_ns, must_start_over, is_exact, saved, sampled) = Default::default();
        Self {
            workers,
            layout,
            earlier,
            saves_as,
            has_marks,
            surveys,
            save_at_ns,
            must_start_over,
            is_exact,
            age_ns: 0,
            saved,
            sampled,
        }
    }

    /// Moves the time for saving back, if it lies beyond what a survey has settled. Says whether it did.
    fn choose_save_time(&mut self, survey: &Survey, ends: &Ends) -> bool {
        let earlier = self.earlier.map(|earlier| &earlier.checkpoint);
        let settled_ns = ends.likely_settled_ns(earlier.map(|earlier| &earlier.ends));
        if self.save_at_ns.is_some_and(|time_ns| time_ns <= settled_ns) {
            return false;
        }
        let step_ns = survey.ranks.iter().filter_map(|rank| rank.pace.median_ns()).max();
        let time_ns = step_ns.map(|ns| settled_ns.saturating_sub(MARGIN_STEPS.saturating_mul(ns)));
        let time_ns = time_ns.max(earlier.map(|earlier| earlier.id.time_ns));
        std::mem::replace(&mut self.save_at_ns, time_ns) != time_ns
    }

    pub async fn survey(
        &mut self,
        wanted: &SurveySpec,
        is_exact: bool,
    ) -> Result<Survey, BuildError> {
        let SurveySpec { reading, census, debts, .. } = wanted.clone();
        let mut spec = SurveySpec { reading, census, debts, ..self.layout.spec.clone() };
        let (reading, frozen) = (&wanted.reading, spec.forward.clone().expect("it has a lead-in"));
        let is_plain =
            reading.fates.settled == 0 && spec.debts.by_rank.is_empty() && spec.census.is_first();
        let is_whole = is_plain && reading.trims.is_empty() && reading.limits.is_empty();
        let is_resumable = |trim: &Trim| matches!(trim, Trim::Step(_) | Trim::Time(_));
        let has_steps = reading.trims.iter().any(|trim| matches!(trim, Trim::Step(_)));
        let may_save = is_plain && has_steps && reading.trims.iter().all(is_resumable);
        let from_build = self.earlier.map_or(0, |earlier| earlier.checkpoint.id.build);
        let from_build = mix(from_build, self.layout.lead_in.length_ns as u64);
        let save = self.saves_as.zip(self.save_at_ns).filter(|_| may_save);
        let save = save.map(|(build, time_ns)| CheckpointId {
            build,
            survey: mix(from_build, self.surveys.into()),
            time_ns,
        });
        // Only a sealed trace is judged by the last post on each uneven channel, however old that is.
        let may_resume =
            reading.fates.settled == 0 && (reading.is_running || !spec.census.lists_any());
        let mut base = self.earlier.map(|earlier| &earlier.checkpoint).filter(|_| may_resume);
        let unchecked = self.earlier.filter(|_| self.surveys == 0);
        self.surveys += 1;
        let (mut survey, ends) = loop {
            let samples = is_whole && base.is_none();
            (spec.sample_below, spec.sampling) = match samples {
                true => (self.layout.spec.sample_below, self.layout.spec.sampling.clone()),
                false => (0, Sampling::Nothing),
            };
            spec.forward = Some(Forward {
                sampled_ns: frozen.sampled_ns.filter(|_| samples),
                earlier_chunks: unchecked.map_or(Vec::new(), |earlier| earlier.chunks.0.clone()),
                is_exact,
                resume: base.map(|base| base.id),
                save,
                ..frozen.clone()
            });
            let mut survey = self.workers.look(&spec).await?;
            if unchecked.is_some_and(|earlier| {
                earlier.chunks.1 != survey.chunk_hashes[1]
                    || reading.is_running && earlier.has_stale_steps(&survey)
            }) {
                self.must_start_over = true;
                return Err(BuildError::Failed("the earlier snapshot is of no use".into()));
            }
            let ends = Ends::of(&survey, reading);
            self.is_exact = !survey.has_stale_voids;
            if let Some(from) = base {
                self.is_exact &= from.ends.agree_until_ns(&ends) >= from.id.time_ns;
                if is_exact && !self.is_exact
                    || from.ends.have_same_times_until_ns(&ends) < from.id.time_ns
                {
                    tracing::debug!("later events change how earlier ones are read");
                    base = None;
                    continue;
                }
                from.timeline.complete(&mut survey, from.id.time_ns);
            }
            if is_whole {
                self.sampled = samples.then(|| survey.take_samples());
            }
            break (survey, ends);
        };
        // One that a rank may leave early could lie before its checkpoint and beyond another's end.
        for meetings in survey.meetings.values_mut() {
            meetings.retain(|it| it.binds || it.first_exit_ns >= it.last_entry_ns);
        }
        survey.meetings.retain(|_, meetings| !meetings.is_empty());
        if is_whole {
            self.age_ns = survey.age_ns();
            self.save_at_ns = None;
        }
        let was_too_late = (is_whole || save.is_some()) && self.choose_save_time(&survey, &ends);
        let save = save.filter(|_| !was_too_late);
        self.saved = save.map(|id| Checkpoint { id, ends, timeline: Timeline::of(&survey) });
        Ok(survey)
    }
}

impl<W: Workers> Looks for Resuming<'_, W> {
    async fn work_out<T: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.workers.compute(work).await
    }

    async fn look(&mut self, wanted: &SurveySpec) -> Result<Survey, BuildError> {
        if wanted.seek_steps.is_some() && !self.has_marks {
            let glance = self.workers.look(wanted).await?;
            if glance.steps.is_empty() {
                return Ok(glance);
            }
        }
        self.survey(wanted, false).await
    }
}
