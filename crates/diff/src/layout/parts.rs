//! The parts of the components' time that scale apart, and the scenario that scales them.

use itertools::Itertools;
use ripplecast_sim::{Clause, Scenario};

use super::components::Recording;
use super::delays::Delay;
use super::scaling::Curve;
use super::shared_work::SharedWork;
use super::times::{Time, in_steps_of};

/// What one clause can multiply a time by.
const LEAST_FACTOR: f64 = 1e-4;
const MOST_FACTOR: f64 = 1e3;
/// A first step is scaled apart if it takes so many times as long as the mean of the others.
const LONG_FIRST_STEP: f64 = 2.;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Span {
    All,
    First,
    Later,
}

struct Part {
    component: usize,
    time: Time,
    span: Span,
    /// An index into the shared work. Without it, the part is all the rest.
    shared: Option<usize>,
    recorded_ns: f64,
    curve: Curve,
}

/// What the time of each part is multiplied by.
pub(super) type Factors = Vec<f64>;

pub(super) struct Parts {
    all: Vec<Part>,
    pub shared: Vec<SharedWork>,
}

/// Ascending ranks, as a selector takes them.
pub(super) fn listed(ranks: &[u32]) -> String {
    let runs = ranks.chunk_by(|a, b| a + 1 == *b);
    runs.map(|run| format!("{}..{}", run[0], run[run.len() - 1])).join(",")
}

impl Parts {
    pub fn new(recordings: &[Recording], shared: Vec<SharedWork>) -> Self {
        let mut parts = Self { all: Vec::new(), shared };
        for component in 0..recordings[0].components.len() {
            Time::ALL.into_iter().for_each(|time| parts.add(recordings, component, time));
        }
        parts
    }

    fn add(&mut self, recordings: &[Recording], component: usize, time: Time) {
        let first = &recordings[0].components[component];
        let whole_ns = first.times().by_step(time, |_| true);
        let (first_ns, later_ns) = (whole_ns[0], whole_ns[1..].iter().sum::<f64>());
        let is_long = first_ns * (whole_ns.len() - 1) as f64 > LONG_FIRST_STEP * later_ns;
        let is_apart = is_long && first.first_step.is_some();
        let spans: &[_] = if is_apart { &[Span::First, Span::Later] } else { &[Span::All] };
        let is_own =
            |work: &SharedWork| time == Time::Compute && work.components.contains(&component);
        let works = Vec::from_iter(self.shared.iter().positions(is_own));
        for shared in [None].into_iter().chain(works.iter().copied().map(Some)) {
            let has =
                |path: &str| works.iter().copied().find(|&at| self.shared[at].has(path)) == shared;
            let by_step = |own: &Recording| own.components[component].times().by_step(time, has);
            let wanted_ns = by_step(&recordings[0]);
            let points = Vec::from_iter(recordings.iter().map(|own| {
                (
                    self.ranks(component, shared, &own.split()),
                    in_steps_of(&wanted_ns, &by_step(own)),
                )
            }));
            for &span in spans {
                let within = |&(ranks, [first_ns, later_ns]): &(u32, [Option<f64>; 2])| match span {
                    Span::All => Some((ranks, first_ns? + later_ns?)),
                    Span::First => Some((ranks, first_ns?)),
                    Span::Later => Some((ranks, later_ns?)),
                };
                let recorded_ns = within(&points[0]).expect("it has its own steps").1;
                let curve = Curve::new(points.iter().filter_map(within), time.ideal());
                if recorded_ns > 0. {
                    self.all.push(Part { component, time, span, shared, recorded_ns, curve });
                }
            }
        }
    }

    /// Those among which a part's work is divided.
    fn ranks(&self, component: usize, shared: Option<usize>, split: &[u32]) -> u32 {
        let of_work = |at: usize| self.shared[at].components.iter().map(|&own| split[own]).sum();
        shared.map_or(split[component], of_work)
    }

    fn readings_ns(&self, part: &Part, split: &[u32]) -> [f64; 3] {
        part.curve.at(self.ranks(part.component, part.shared, split).into())
    }

    /// A component's likeliest time of some kinds, in all its steps.
    pub fn own_ns(&self, component: usize, times: &[Time], split: &[u32]) -> f64 {
        let own = self.all.iter().filter(|part| part.component == component);
        let own = own.filter(|part| times.contains(&part.time));
        own.map(|part| self.readings_ns(part, split)[0]).sum()
    }

    /// `reading` is an index into what a curve gives.
    pub fn factors(&self, split: &[u32], reading: usize) -> Factors {
        let factor =
            |part: &Part| self.readings_ns(part, split)[reading] / part.recorded_ns.max(1.);
        self.all.iter().map(|part| factor(part).max(LEAST_FACTOR)).collect()
    }

    /// With all of one component's multiplied `by` so much.
    pub fn nudged(&self, factors: &Factors, component: usize, by: f64) -> Factors {
        let each = self.all.iter().zip(factors);
        each.map(|(part, own)| if part.component == component { own * by } else { *own }).collect()
    }

    /// The `first` recording with its parts so scaled, some delays as long as they were, and its slow nodes mended.
    pub fn scenario<'a>(
        &self,
        first: &Recording,
        factors: &Factors,
        kept: impl Iterator<Item = &'a Delay>,
    ) -> Scenario {
        let mut scenario = Scenario::default();
        let mut scale = |time: Time, mut clause: Clause, factor: f64| {
            let percent = (factor.max(LEAST_FACTOR) * 1e4 - 1e4).round() / 100.;
            if percent != 0. {
                clause.0.insert("by".to_owned(), format!("{percent}%"));
                scenario.add_flag(time.flag(), &clause.to_string()).expect("it is a plain clause");
            }
        };
        let selecting = |ranks: &[u32], steps: Option<String>, only: Option<String>| {
            let all = [("rank", Some(listed(ranks))), ("step", steps), ("only", only)];
            Clause(
                all.into_iter().filter_map(|(key, text)| Some((key.to_owned(), text?))).collect(),
            )
        };
        let each = || self.all.iter().zip(factors);
        for (part, factor) in each() {
            let own = &first.components[part.component];
            let steps = own.first_step.map(|step| match part.span {
                Span::All => "0..".to_owned(),
                Span::First => step.to_string(),
                Span::Later => format!("{}..", step + 1),
            });
            // The clause for the rest selects the shared work too, and the two multiply.
            let key = |part: &Part| (part.component, part.time, part.span);
            let rest = each().find(|(rest, _)| key(rest) == key(part) && rest.shared.is_none());
            let of_rest = part.shared.and(rest).map_or(1., |(_, factor)| *factor);
            let only = part.shared.map(|at| Clause::list(&self.shared[at].paths));
            scale(part.time, selecting(&own.ranks, steps, only), factor / of_rest);
        }
        for delay in kept {
            let holds = |part: &Part| {
                let own = &first.components[part.component];
                let span =
                    if own.first_step == Some(delay.step) { Span::First } else { Span::Later };
                (part.component, part.time, part.shared) == (delay.component, delay.time, None)
                    && [Span::All, span].contains(&part.span)
            };
            if let Some((_, factor)) = each().find(|(part, _)| holds(part)) {
                let clause = selecting(&[delay.rank], Some(delay.step.to_string()), None);
                scale(
                    delay.time,
                    clause,
                    (1. - delay.share + delay.share / factor).min(MOST_FACTOR),
                );
            }
        }
        for own in &first.components {
            if let Some(slow) = own.mended() {
                let steps = own.first_step.map(|_| "0..".to_owned());
                scale(Time::Compute, selecting(&slow.ranks, steps, None), 1. / slow.ratio);
            }
        }
        scenario
    }
}
