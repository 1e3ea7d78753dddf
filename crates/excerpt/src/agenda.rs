//! Decides from a job's tallies which of its steps need a look.
//!
//! While steps take as long as the judged ones, and every rank computes as long, the findings stand.
//! Steps that took longer get a look of their own, however late that comes.

use std::collections::VecDeque;
use std::ops::Range;

use ripplecast_trace::{Nanos, Step};

use crate::{Pilot, Result, Selection, Tally};

/// Steps are alike if their means differ by less than this share, which is the least that a finding costs.
const LIKE_MEAN: f64 = 0.01;
/// And each rank's compute by less than this share of a step, which is the least by which a stretch of steps stands out.
const LIKE_RANK: f64 = 0.02;
/// A step that is longer by this share costs a hundredth of the smallest excerpt.
const LONG_STEP: f64 = 0.2;
/// Steps have risen if their mean is this share above the lowest of so many tallies before.
const RISE: (f64, usize) = (0.03, 12);
/// So many rises wait for a look. The smallest give way.
const MOST_RISES: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct Agenda {
    /// The step after those that were tallied, and when it began.
    tallied: Option<(Step, Nanos)>,
    last: Option<Step>,
    /// The first of the latest tallies that are all alike.
    steady: Option<Steady>,
    means_ns: VecDeque<f64>,
    /// Ascending.
    rises: Vec<Rise>,
    /// The first step that no look has had, and that is not like those which one had.
    unjudged: Option<Step>,
    /// The first judged step of the latest look that has begun.
    looked_from: Option<Step>,
}

#[derive(Clone, Debug)]
struct Steady {
    since: Step,
    mean_ns: f64,
    /// By rank, in seconds.
    compute: Vec<f32>,
}

#[derive(Clone, Debug)]
struct Rise {
    steps: Range<Step>,
    end: Nanos,
    excess_ns: f64,
}

/// The next look.
#[derive(Clone, Debug)]
pub struct Choice {
    pub selection: Selection,
    /// Whether some of its new steps took longer than those before.
    pub has_rise: bool,
    /// How long before the latest steps it ends.
    pub behind: Nanos,
}

impl Agenda {
    /// Steps before `unjudged` have had their look.
    pub fn after(unjudged: Option<Step>) -> Self {
        Self { unjudged, ..Self::default() }
    }

    /// Where the next tally begins, unless anywhere will do.
    pub fn untallied(&self) -> Option<Step> {
        self.tallied.map(|it| it.0).or(self.unjudged)
    }

    /// When the last step that was tallied ended, on the job's clock.
    pub fn tallied_until(&self) -> Option<Nanos> {
        self.tallied.map(|it| it.1)
    }

    pub fn unjudged(&self) -> Option<Step> {
        self.unjudged
    }

    /// It is of all ranks. Gives its steps from where they took longer than those before, if they did.
    pub fn take(&mut self, mut tally: Tally) -> Option<Range<Step>> {
        tally.compute.sort_unstable_by_key(|it| it.0);
        let ((steps, &end), mut risen) = (tally.steps().zip(tally.begun.last())?, None);
        let compute = Vec::from_iter(tally.compute.iter().map(|it| it.1));
        let lengths = tally.times().map(|(step, time)| (step, (time.end - time.start).0 as f64));
        let count = lengths.clone().count() as f64;
        let mean_ns = lengths.clone().map(|it| it.1).sum::<f64>() / count;
        let lowest_ns = self.means_ns.iter().copied().fold(mean_ns, f64::min);
        let is_next = self.tallied.replace(end).is_some_and(|it| it.0 == steps.start);
        let is_like = |steady: &Steady| {
            let is_near = |(own, then): (&f32, &f32)| {
                f64::from(own - then).abs() * 1e9 < LIKE_RANK * steady.mean_ns
            };
            (mean_ns - steady.mean_ns).abs() < LIKE_MEAN * steady.mean_ns
                && compute.iter().zip(&steady.compute).all(is_near)
        };
        let first_over =
            |usual_ns: f64| lengths.clone().find(|it| it.1 > usual_ns * (1. + LONG_STEP));
        let is_even = first_over(mean_ns).is_none();
        self.steady.take_if(|steady| !(is_next && is_even && is_like(steady)));
        if self.steady.is_none() {
            // With nothing to compare them to, any steps may have risen.
            let may_have_risen =
                self.means_ns.is_empty() && self.unjudged.is_some() && self.looked_from.is_none();
            let first = first_over(lowest_ns).map(|it| it.0).filter(|_| !may_have_risen);
            if first.is_some() || may_have_risen || mean_ns > lowest_ns * (1. + RISE.0) {
                let longest_ns = lengths.clone().map(|it| it.1).fold(0., f64::max);
                let excess_ns = (count * (mean_ns - lowest_ns)).max(longest_ns - lowest_ns);
                let steps = first.unwrap_or(steps.start)..steps.end;
                risen = Some(steps.clone());
                self.add_rise(Rise { steps, end: end.1, excess_ns });
            }
            self.steady = is_even.then_some(Steady { since: steps.start, mean_ns, compute });
        }
        self.means_ns.push_back(mean_ns);
        self.means_ns.drain(..self.means_ns.len().saturating_sub(RISE.1));
        self.last = tally.times().last().map(|it| it.0);
        if self.is_settled() {
            self.unjudged = Some(steps.end);
        }
        risen
    }

    fn add_rise(&mut self, rise: Rise) {
        self.rises.push(rise);
        let excess_ns = |at: &usize| self.rises[*at].excess_ns as i64;
        if let Some(least) = (0..self.rises.len()).min_by_key(excess_ns)
            && self.rises.len() > MOST_RISES
        {
            self.rises.remove(least);
        }
    }

    /// The last step that was tallied, if all from this one on are alike.
    pub fn steady_from(&self, step: Step) -> Option<Step> {
        self.last.filter(|_| self.steady.as_ref().is_some_and(|steady| steady.since <= step))
    }

    /// Whether the latest look that has begun speaks for all steps since.
    pub fn is_settled(&self) -> bool {
        self.settled().is_some()
    }

    /// The first and last of the steps for which it does.
    pub fn settled(&self) -> Option<[Step; 2]> {
        self.looked_from.and_then(|first| Some([first, self.steady_from(first)?]))
    }

    /// The latest steps, unless that would pass over a rise. Until there is a tally, they end with the `slowest` rank's.
    pub fn choose(&self, pilot: &Pilot, ranks: u32, slowest: Option<Step>) -> Result<Choice> {
        let (end, now) = self.tallied.unzip();
        let end = end.or(slowest);
        let (mut selection, mut behind) = (pilot.select(ranks, end, self.unjudged)?, Nanos::ZERO);
        let judged = |selection: &Selection| selection.judged.clone().unwrap_or_default();
        let waiting = || self.rises.iter().filter(|it| Some(it.steps.end) > self.unjudged);
        for Rise { steps, end, .. } in waiting().filter(|_| self.unjudged.is_some()) {
            let first = self.unjudged.max(Some(steps.start));
            if first >= Some(judged(&selection).start) {
                break;
            }
            let own = pilot.select(ranks, Some(steps.end), first)?;
            if Some(judged(&own).end) > self.unjudged {
                (selection, behind) = (own, now.unwrap_or(*end) - *end);
                break;
            }
        }
        let has_rise = waiting().any(|it| it.steps.end > judged(&selection).start);
        Ok(Choice { selection, has_rise, behind })
    }

    pub fn begin(&mut self, selection: &Selection) {
        if let Some(judged) = &selection.judged {
            (self.looked_from, self.unjudged) = (Some(judged.start), Some(judged.end));
        }
    }

    /// A look has judged the steps before `until`, which may be fewer than it was given.
    pub fn end(&mut self, selection: &Selection, until: Step) {
        match &selection.judged {
            Some(judged) => {
                self.rises.retain(|rise| rise.steps.end > judged.end);
                if until < judged.end {
                    self.take_back(Some(until));
                }
            }
            None => self.unjudged = Some(until),
        }
    }

    /// A look has failed, before which these steps were `unjudged`.
    pub fn take_back(&mut self, unjudged: Option<Step>) {
        (self.unjudged, self.looked_from) = (self.unjudged.min(unjudged), None);
    }
}
