//! The changes that are worth a replay: those to the job's [`calls`], and those that its [`findings`] suggest.
//!
//! This only chooses and words them. What each gains is up to a run of its scenario.

mod calls;
mod counts;
mod findings;
mod loads;
mod sites;

use itertools::Itertools;
use ripplecast_sim::{Clause, Scenario};
use ripplecast_trace::words::shorten;
use ripplecast_trace::{CallSite, Nanos};
use serde::{Deserialize, Serialize};

pub use self::loads::SteadyLoads;
use crate::Summary;
use crate::answer::AdviceKind;

/// A change pays if it gains one part in so many of the steps' time.
const PAYING_PARTS: i64 = 100;
const NAMED_REGIONS: usize = 3;

/// A change to try.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proposal {
    pub kind: AdviceKind,
    pub change: String,
    pub assumes: String,
    /// The first that the trace allows is the one.
    pub scenarios: Vec<Scenario>,
    pub call_paths: Vec<Vec<CallSite>>,
    /// Gains that the real job may have, beside those in the range of its run.
    pub gain_range_ns: Option<[Nanos; 2]>,
    /// If its run gains more than so much, that is the gain of another cure, which is then the one proposed.
    pub beyond: Option<(Nanos, Box<Proposal>)>,
}

impl Proposal {
    /// The one whose cure has that gain.
    pub fn gaining(&self, gain_ns: Nanos) -> &Self {
        let beyond = self.beyond.as_ref().filter(|(most_ns, _)| gain_ns > *most_ns);
        beyond.map_or(self, |own| own.1.gaining(gain_ns))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Proposals {
    pub all: Vec<Proposal>,
    /// Sentences on what was left out.
    pub notes: Vec<String>,
}

impl Summary {
    fn median_step_ns(&self) -> Option<i64> {
        let mut steps = Vec::from_iter(self.outline.step_durations(self.group()));
        steps.sort_unstable();
        steps.get(steps.len() / 2).map(|ns| ns.0)
    }

    /// The least gain that is advice. It goes by the median step, so that a stall hides nothing else.
    pub fn paying_ns(&self) -> Nanos {
        let whole_ns = || self.outline.phases.iter().map(|phase| phase.end.0).max().unwrap_or(0);
        let steps_ns = self.median_step_ns().map(|ns| ns * self.group().steps.len() as i64);
        Nanos((steps_ns.unwrap_or_else(whole_ns) / PAYING_PARTS).max(1))
    }
}

fn name_of(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or_default()
}

/// Such as " in dynamics, physics". Empty unless all lie in regions.
fn named<'a>(paths: impl Iterator<Item = &'a str>) -> String {
    let names = paths.map(|path| shorten(name_of(path))).unique().collect_vec();
    if names.is_empty() || names.contains(&"") {
        return String::new();
    }
    let more = if names.len() > NAMED_REGIONS { " and elsewhere" } else { "" };
    // The recorder names a block of compute after the call that ends it.
    let within = if names[0].starts_with("before ") { "" } else { " in" };
    format!("{within} {}{more}", names.iter().take(NAMED_REGIONS).join(", "))
}

/// Whether `region=` selects the region of a path.
fn holds(region: &str, path: &str) -> bool {
    region.is_empty() || format!("/{path}/").contains(&format!("/{region}/"))
}

/// Ascending numbers, as a selector takes them.
fn listed(numbers: impl IntoIterator<Item = u32>) -> String {
    crate::ranges::listed(crate::ranges::runs(numbers))
}

/// Of the settings that have a value.
fn clause<const N: usize>(settings: [(&str, Option<String>); N]) -> Clause {
    Clause(settings.into_iter().filter_map(|(key, text)| Some((key.to_owned(), text?))).collect())
}
