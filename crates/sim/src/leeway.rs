//! How far the real job may be from every replay of it, which widens the range of a prediction.
//!
//! A replay keeps how long each polling loop overslept, who did which task of a farm, and the errors of
//! estimated clocks. It also keeps a call's brief waits that have no edge, which another program may be rid of. journal/bugs/polling-ranges-miss.md has the margins' scores.

use ripplecast_tile::WindowId;
use ripplecast_trace::Nanos;

use crate::scenario::changes::Change;
use crate::scenario::limits;
use crate::{Costs, Model};

/// A chain of waits can meet more pauses than any one rank has.
const CHAINED_PAUSES: f64 = 1.25;

/// The build leaves up to 20 us of waiting in a call's own time, and about one event in four is a wait.
const UNLINKED_NS_PER_EVENT: f64 = 5_000.;
/// With those waits, a changed program may gain more by this share. journal/changed-graphs.md has its scores.
const UNLINKED_GAIN: f64 = 1. / 3.;

/// That of one variant's total.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Leeway {
    /// Either way.
    margin_ns: f64,
    /// Whether a wait that gets longer may oversleep by as much again.
    backs_off: bool,
    farm: Option<Farm>,
    /// For a changed program or placement, the most that a rank's brief waits can add up to.
    unlinked_ns: f64,
    /// The share of the recording in which anything may change.
    pub touched: f64,
}

/// The most that a farm could gain by dealing its tasks anew.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Farm {
    /// A share of the recording is left, less some time.
    Keeps {
        share: f64,
        less_ns: f64,
    },
    Unknown,
}

impl Leeway {
    /// `None` where the real job goes as its replays do.
    pub fn of(model: &Model, variant: usize) -> Option<Self> {
        let (plan, rules) = (model.plan(), &model.variants[variant].rules);
        let unlinked_ns = plan
            .reshaping
            .as_ref()
            .map_or(0., |_| UNLINKED_NS_PER_EVENT * plan.events() as f64 / f64::from(plan.ranks()));
        let is_open = unlinked_ns > 0.
            || plan.pauses.last_ns > 0
            || plan.clock_slack_ns > 0
            || plan.tasks_each.is_some();
        (is_open && model.costs() == Costs::Anchored).then_some(())?;
        let all_ns = (plan.window_start(WindowId(plan.windows.len() as u32)).0 as f64).max(1.);
        // After a cut, every poll falls as it did.
        let (touched, slowest) = (model.touched_ns() / all_ns, limits::slowest(rules.iter()));
        // A farm ends with its last task, which may be anyone's.
        let task_ns = plan.tasks_each.map_or(0., |tasks| all_ns / tasks as f64);
        let quickest = model.variants[variant].network_factors.map_or(1., |[least, _]| least);
        let farm = rules.iter().fold(Farm::Keeps { share: quickest, less_ns: 0. }, |farm, rule| {
            let Farm::Keeps { share, less_ns } = farm else { return farm };
            match (&rule.change, limits::slow_down(rule)) {
                (_, Some(factor)) => Farm::Keeps { share: share * factor.min(1.), less_ns },
                (&Change::Shorten { ns, .. }, _) => {
                    Farm::Keeps { share, less_ns: less_ns + ns as f64 }
                }
                (Change::Jitter { .. } | Change::Delay { .. }, _) => farm,
                _ => Farm::Unknown,
            }
        });
        Some(Self {
            margin_ns: CHAINED_PAUSES * plan.pauses.last_ns as f64 * touched
                + (2. * plan.clock_slack_ns as f64 + task_ns) * slowest,
            backs_off: plan.pauses.backs_off(),
            farm: plan.tasks_each.map(|_| farm),
            unlinked_ns,
            touched,
        })
    }

    /// Widens the least and the greatest that replays gave for a figure, which is one of so many `parts`
    /// of the total. `None` if nothing bounds it.
    pub fn widen(&self, ends: [Nanos; 2], recorded: Nanos, parts: f64) -> Option<[Nanos; 2]> {
        let ([mut low_ns, high_ns], recorded_ns) =
            (ends.map(|end| end.0 as f64), recorded.0 as f64);
        let parts = parts.max(1.);
        match self.farm {
            Some(Farm::Unknown) => return None,
            Some(Farm::Keeps { share, less_ns }) => {
                low_ns = low_ns.min(recorded_ns * share - less_ns / parts)
            }
            None => {}
        }
        let changed_ns = (high_ns - recorded_ns).max(recorded_ns - low_ns);
        let (margin_ns, more_ns) =
            (self.margin_ns / parts, if self.backs_off { changed_ns } else { 0. });
        low_ns -= (UNLINKED_GAIN * (recorded_ns - low_ns)).clamp(0., self.unlinked_ns / parts);
        let [low, high] = [(low_ns - margin_ns).max(0.), high_ns + margin_ns + more_ns]
            .map(|ns| Nanos(ns as i64));
        Some([low.min(ends[0]), high.max(ends[1])])
    }

    /// Whether one rank may deal out tasks, which a replay does not deal anew.
    pub fn is_of_a_farm(&self) -> bool {
        self.farm.is_some()
    }
}
