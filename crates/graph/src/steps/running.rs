//! Finds the steps of a job that is still running, and marks none.
//!
//! A rank's steps end with the mark that it made last, so ranks agree on them only if all are read up
//! to one place of the program. The loop that is found there is then followed as far as it goes.

use ripplecast_trace::{ChunkBody, StepChoice};

use super::choose_for_part;
use crate::defects::collective_counts;
use crate::driver::Looks;
use crate::read::{Reading, is_mpi};
use crate::survey::RankSurvey;
use crate::trim::Trim;
use crate::{BuildError, Input, Survey, SurveySpec};

/// The trace up to the last collective that all its ranks have left.
pub(crate) struct LastMeeting {
    pub reading: Reading,
    events: u64,
}

impl LastMeeting {
    /// Whether the job has long left the loop that was found, or its ranks' steps do not end together.
    pub fn is_better_end_than(&self, last_step: &Result<Survey, BuildError>) -> bool {
        let survey = match last_step {
            Ok(survey) => survey,
            Err(error) => return matches!(error, BuildError::Refused { .. }),
        };
        let steps: u64 = survey.steps.iter().map(|run| run.len() as u64).sum();
        let events = survey.events();
        let is_ragged = collective_counts(survey).values().any(|(fewest, most)| fewest < most)
            || survey.balance != 0 && 8 * self.events >= 7 * events;
        // The next snapshot can go on only from one that follows its loop.
        self.events > events + 4 * events / steps.max(1) || is_ragged && !survey.is_forward
    }
}

/// Gives `spec` the steps that a glance calls for.
pub(crate) async fn so_far(
    workers: &mut impl Looks,
    spec: &mut SurveySpec,
    mut glance: Survey,
    (input, choice): (&Input, &StepChoice),
) -> Result<Option<LastMeeting>, BuildError> {
    for (rank, clock) in glance.ranks.iter_mut().zip(&spec.reading.clocks) {
        rank.computed_at_ns = rank.computed_at_ns.map(|local_ns| clock.converted(local_ns));
    }
    let mut meeting = None;
    for trim in alignments(&glance).filter(|_| !matches!(choice, StepChoice::Region(_))) {
        let mut own = SurveySpec { seek_steps: Some(choice.clone()), ..spec.clone() };
        own.reading.trims = vec![trim; glance.ranks.len()];
        let aligned = workers.look(&own).await?;
        if 4 * aligned.events() >= glance.events() {
            meeting = matches!(trim, Trim::Collectives { .. })
                .then(|| LastMeeting { reading: own.reading, events: aligned.events() });
            glance = aligned;
            break;
        }
    }
    let mut clues = Vec::from_iter(glance.ranks.into_iter().filter_map(|rank| Some(*rank.clues?)));
    clues.iter_mut().for_each(|clues| clues.pattern.end_at_marks());
    let paths = glance.paths.values().map(String::as_str);
    let rule = choose_for_part((input, choice), &mut clues, paths, meeting.is_none())?;
    spec.reading.rule = Some(rule.clone().continued());
    meeting.iter_mut().for_each(|meeting| meeting.reading.rule = Some(rule.clone()));
    Ok(meeting)
}

/// Trims that are likely to leave all ranks of a glance at one place of the program, the surest first:
/// the last collective that all have left, and a time at which the rank that lags most was computing.
fn alignments(glance: &Survey) -> impl Iterator<Item = Trim> + use<> {
    let of_all = |&(comm, _): &(u64, u32)| {
        let own = |rank: &RankSurvey| rank.comms.iter().find(|own| own.0 == comm).map(|own| own.1);
        Some((glance.ranks.iter().map(own).min()??, comm))
    };
    let meeting = glance.ranks[0].comms.iter().filter_map(of_all).max();
    let lull = glance.ranks.iter().filter_map(|rank| rank.computed_at_ns).min().map(Trim::Time);
    meeting.map(|(count, comm)| Trim::Collectives { comm, count }).into_iter().chain(lull)
}

/// The middle of the longest time for which a chunk's rank is outside MPI.
pub(crate) fn computed_at_ns(body: &ChunkBody) -> Option<i64> {
    let calls = || body.events().filter(|event| is_mpi(event.op));
    let pauses = calls().zip(calls().skip(1)).map(|(before, after)| (before.end.0, after.start.0));
    pauses
        .max_by_key(|(from_ns, to_ns)| to_ns - from_ns)
        .map(|(from_ns, to_ns)| from_ns.midpoint(to_ns))
}
