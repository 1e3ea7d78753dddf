//! Applies a job's number of steps to a part of it: a snapshot, or what a killed job has left.
//!
//! No loop of the part need come that often, and an inner one may do so by chance. So the number
//! only rules out the loops that have come more often already.

use ripplecast_trace::StepChoice;
use ripplecast_trace::words::counted;

use super::level::{self, Level};
use super::{Clues, Rule};
use crate::{BuildError, Input};

/// As [`Rule::choose`], for a trace that lacks the job's end.
pub(crate) fn choose_for_part<'a>(
    (input, choice): (&Input, &StepChoice),
    clues: &mut [Clues],
    paths: impl Iterator<Item = &'a str>,
    ragged: bool,
) -> Result<Rule, BuildError> {
    let first_step = input.header.first_step;
    let (&StepChoice::Count(wanted), false) = (choice, input.is_restepped) else {
        return Rule::choose(choice, clues, paths, first_step, ragged);
    };
    if ragged {
        clues.iter_mut().for_each(|clues| clues.pattern.keep_whole_steps());
    }
    let levels = Level::shared(&Vec::from_iter(clues.iter().map(|clues| &clues.pattern)));
    // A job may be killed after its last step, and an import may be told how many it finished.
    let fitting = level::with_count(&levels, wanted);
    if !input.is_running() && fitting.is_some_and(|it| it.shape.count / wanted == 1) {
        return Rule::choose(choice, clues, paths, first_step, ragged);
    }
    let is_too_short = |it: &Level| it.shape.count > wanted.saturating_add(level::START_UP_PERIODS);
    let longer = || level::loops(&levels).into_iter().find(|it| !is_too_short(it));
    let own = match level::pick(&levels).filter(is_too_short).and_then(|_| longer()) {
        Some(level) => StepChoice::Count(level.shape.count),
        None => StepChoice::Pattern,
    };
    let mut rule = Rule::choose(&own, clues, paths, first_step, ragged)?;
    rule.description += &format!(
        " The job was said to have {}, and only its end shows which loop has so many.",
        counted(wanted, "step")
    );
    Ok(rule)
}
