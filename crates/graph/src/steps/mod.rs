//! Gives a trace its steps, unless it marks them, and sorts its ranks into step groups.
//!
//! A *mark* is a short run of calls that recurs on a rank. Each rank counts its marks ([`finder`])
//! and sums them up as periods ([`period`]). The ranks agree on a number of recurrences ([`level`]),
//! and each ends a step at its own mark with that number ([`rule`]). Or the user names a region
//! ([`visits`]). The result depends on the events and the user's choice alone.

mod afar;
mod components;
mod finder;
mod groups;
mod level;
mod marks;
mod models;
mod period;
mod recurrences;
mod rule;
mod running;
mod unfinished;
mod visits;

pub use afar::{Glance, RankSteps, StepLabels};
pub(crate) use components::of_groups as group_components;
pub(crate) use groups::{Pace, PaceMeter, StepLists, describe_groups, groups, groups_by_pace};
pub(crate) use models::{models, two_readings};
pub(crate) use rule::{Clues, Labeller, Rule, Seeker};
pub(crate) use running::{computed_at_ns, so_far};
pub(crate) use unfinished::choose_for_part;
