//! Something that may have cost time, with the changes that mend it, before it has a price.
//!
//! Its kind is a label that is read off a loss's shape. No doubt about that drops a loss.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_sim::{Activity, Scenario};
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::words::ranks;
use ripplecast_trace::{RankId, Step};

use super::losses::Loss;
use super::words;
use crate::answer::{FindingKind, OffCpuCause};
use crate::books::Books;
use crate::excess::Overrun;
use crate::mend::{self, Settings};
use crate::stats::period;
use crate::thresholds::{FEWEST, ONE_REGION};
use crate::{Removal, Result, Run};

const MADE_UP: &str = ", and the other workers made up for it";

#[derive(Clone, Debug)]
pub(super) struct Suspect {
    pub kind: FindingKind,
    pub text: String,
    pub group: usize,
    pub ranks: BTreeSet<RankId>,
    pub region: Option<RegionId>,
    pub cause: Option<OffCpuCause>,
    /// Its first and last step, and how many it has.
    pub steps: Option<(Step, Step, usize)>,
    pub period: Option<u32>,
    /// What its worst rank lost. Mending it seldom gains more.
    pub excess_ns: i64,
    pub mend: Scenario,
}

impl Suspect {
    pub fn new(kind: FindingKind, group: usize) -> Self {
        let (text, ranks, steps, mend) = Default::default();
        Self {
            kind,
            text,
            group,
            ranks,
            region: None,
            cause: None,
            steps,
            period: None,
            excess_ns: 0,
            mend,
        }
    }

    /// Its mend has at most so many `clauses`.
    pub fn of(run: &Run, books: &Books, loss: &Loss, clauses: usize) -> Result<Self> {
        let (summary, plan) = (&*run.summary, &run.summary.plan);
        let phases = loss.phases.iter().flat_map(|own| own.clone().map(Phase));
        let steps = Vec::from_iter(phases.filter_map(|own| plan.step_of(own)).map(|step| step.0));
        let kind = match (loss.owners.is_empty(), loss.times >= FEWEST) {
            (_, false) => FindingKind::Stall,
            (true, true) => FindingKind::Communication,
            _ if loss.phases.len() == 1
                && steps.is_empty()
                && loss.slowdowns().next().is_none() =>
            {
                FindingKind::Recurring
            }
            _ if 8 * loss.steps() >= 7 * loss.span().len() => FindingKind::Slow,
            _ => FindingKind::Recurring,
        };
        let mut suspect = Self::new(kind, plan.group_at(Phase(loss.span().start)));
        suspect.ranks = if kind == FindingKind::Stall && loss.owners.is_empty() {
            loss.ranks().collect()
        } else {
            loss.owners.clone()
        };
        suspect.steps = steps
            .first()
            .zip(steps.last())
            .map(|(&first, &last)| (Step(first), Step(last), steps.len()));
        (suspect.period, suspect.excess_ns) = (period(&steps), loss.excess_ns as i64);
        let is_own = |rank| loss.owners.is_empty() || loss.owners.contains(&rank);
        let overruns = loss
            .overruns()
            .map(|own| (own.rank, own.activity, own.only(), own.cause, own.excess_ns));
        let slowdowns =
            loss.slowdowns().map(|own| (own.rank, own.activity, own.region, None, own.excess_ns));
        let own = overruns.chain(slowdowns).filter(|own| is_own(own.0));
        suspect.region = most(own.clone().map(|own| (own.2, own.4)), ONE_REGION).flatten();
        suspect.cause = most(own.clone().map(|own| (own.3, own.4)), 0.5).flatten();
        let in_calls = most(own.map(|own| (own.1, own.4)), 0.5) == Some(Activity::Calls);
        suspect.text = words::loss(summary, &suspect, loss, in_calls);
        suspect.mend = match loss.owners.first().and_then(|&rank| books.excess.farm_of(rank)) {
            Some(farm) if !in_calls => {
                let (mut mend, all) = (
                    Scenario::default(),
                    Settings::default().ranks(summary, farm.workers.keys().copied()),
                );
                all.scale(
                    Activity::Compute,
                    farm.kept(loss.overruns(), loss.slowdowns()),
                    &mut mend,
                );
                suspect.text += MADE_UP;
                mend
            }
            _ => mend_of(run, books, loss, clauses)?,
        };
        Ok(suspect)
    }

    /// Says why its ranks were not running while they computed, if the trace does.
    pub fn with_absence(mut self, run: &Run, books: &Books, loss: &Loss) -> Result<Self> {
        let blocks =
            Vec::from_iter(loss.overruns().filter(|own| own.activity == Activity::Compute));
        let all_ns: f32 = loss.slowdowns().map(|own| own.excess_ns).sum::<f32>()
            + loss
                .overruns()
                .filter(|own| Some(own.rank) == own.owner)
                .map(|own| own.excess_ns)
                .sum::<f32>();
        if self.cause.is_none()
            && 2. * blocks.iter().map(|own| own.excess_ns).sum::<f32>() > all_ns
            && let Some(cause) = run.absence_among(blocks)?
        {
            self.cause = Some(cause);
            self.text = words::loss(&run.summary, &self, loss, false);
            if loss.owners.first().is_some_and(|&rank| books.excess.farm_of(rank).is_some()) {
                self.text += MADE_UP;
            }
        }
        Ok(self)
    }

    /// Names the ranks that lose the same time, and more.
    pub fn share_with(&mut self, slower: BTreeSet<RankId>) {
        let others = Vec::from_iter(slower.difference(&self.ranks).map(|rank| rank.0));
        if !others.is_empty() {
            self.text += &format!(", and that time is lost by {} too", ranks(others.into_iter()));
            self.ranks.extend(slower);
        }
    }

    /// Takes in one that it hides, or that hides it.
    pub fn absorb(&mut self, other: Self) {
        self.text = format!("{}; behind that, {}", self.text, other.text);
        self.ranks.extend(other.ranks);
        self.region = self.region.filter(|_| self.region == other.region);
        self.mend = self.mend.and(&other.mend);
    }
}

/// No clause selects only the time outside the steps, so one for a loss there would also cut its ranks'
/// longer pieces anywhere else. Those overruns are taken out event by event, unless they are too many.
fn mend_of(run: &Run, books: &Books, loss: &Loss, clauses: usize) -> Result<Scenario> {
    let is_outside = |own: &&Overrun| run.summary.plan.step_of(own.phase).is_none();
    let are_few = loss.overruns().filter(is_outside).count() <= clauses / 2;
    let (mut events, mut rest) = (Vec::new(), Vec::new());
    // A piece is found by its length, which may be another's too.
    let place = |it: &Overrun| (it.rank, it.window, it.region, it.activity, it.longest_ns as i64);
    let is_alone = |own: &Overrun| {
        books.overruns_near(own.phase).iter().filter(|it| place(it) == place(own)).count() == 1
    };
    for own in loss.overruns() {
        let is_exact = are_few && is_outside(&own) && is_alone(own);
        let found = if is_exact { run.events_of(own)? } else { None };
        match found.filter(|found| events.len() + found.len() <= clauses / 2) {
            Some(found) => events.extend(found),
            None => rest.push(own),
        }
    }
    let slowdowns = Vec::from_iter(loss.slowdowns().cloned());
    let shared = mend::scenario(&run.summary, &rest, &slowdowns, clauses - events.len());
    Ok(shared.and(&Removal::scenario(&events)))
}

/// The key that has over a share of the sum.
fn most<K: Ord>(parts: impl Iterator<Item = (K, f32)>, share: f32) -> Option<K> {
    let mut sums = BTreeMap::<K, f32>::new();
    parts.for_each(|(key, ns)| *sums.entry(key).or_default() += ns);
    let all: f32 = sums.values().sum();
    sums.into_iter().find(|own| own.1 > share * all).map(|own| own.0)
}
