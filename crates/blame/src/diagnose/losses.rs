//! Gathers the table's entries into losses. Those of one owner and size go together, and so do
//! those of several owners in the same steps, since they hide each other.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ripplecast_sim::Activity;
use ripplecast_tile::Phase;
use ripplecast_trace::RankId;

use crate::Run;
use crate::books::{Books, Replay};
use crate::excess::{Overrun, Slowdown};
use crate::thresholds::{FEWEST, OTHER_KIND, SLOW_GAP, USUAL_PARTS};

/// Smaller losses are left unexplained.
const MOST_LOSSES: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Loss<'a> {
    /// Empty if it is nobody's.
    pub owners: BTreeSet<RankId>,
    pub overruns: Vec<&'a Overrun>,
    pub slowdowns: Vec<Slowdown>,
    /// The phases of its worst owner, ascending and apart, and what that lost in them.
    pub phases: Vec<Range<u32>>,
    pub excess_ns: f32,
    /// The part of that which its steps lost too. Mending it seldom gains more.
    pub cost_ns: f32,
    /// How often it came.
    pub times: usize,
    /// Of its ranks that are slow throughout. Zero if it has none.
    least_pace: f32,
}

impl Loss<'_> {
    fn steps(&self) -> usize {
        self.phases.iter().map(|own| own.len()).sum()
    }

    pub fn span(&self) -> Range<u32> {
        self.phases[0].start..self.phases[self.phases.len() - 1].end
    }

    fn shared_steps(&self, other: &Self) -> usize {
        let shared = |own: &Range<u32>| {
            let later = &other.phases[other.phases.partition_point(|it| it.end <= own.start)..];
            let near = later.iter().take_while(|it| it.start < own.end);
            near.map(|it| (it.start.max(own.start)..it.end.min(own.end)).len()).sum::<usize>()
        };
        self.phases.iter().map(shared).sum()
    }

    fn is_in_calls(&self) -> bool {
        let overruns = self.overruns.iter().map(|own| own.activity);
        overruns
            .chain(self.slowdowns.iter().map(|own| own.activity))
            .all(|own| own == Activity::Calls)
    }

    /// Whether a smaller loss is part of it.
    fn takes(&self, other: &Self, run: &Run) -> bool {
        let (span, own) = (self.span(), other.span());
        if self.owners.is_empty() && self.times >= FEWEST {
            let within =
                (span.start.saturating_sub(1).max(own.start)..own.end.min(span.end + 1)).len();
            return other.is_in_calls() && 2 * within > own.len();
        }
        let (shared, steps) = (other.shared_steps(self), self.steps().max(other.steps()));
        if !self.owners.is_disjoint(&other.owners) {
            let is_frequent = shared >= FEWEST && USUAL_PARTS * shared >= steps;
            return is_frequent && 2 * shared > self.steps().min(other.steps());
        }
        let node = |rank: &RankId| run.summary.plan.rank_node[rank.index()];
        let is_beside =
            || self.owners.iter().any(|own| other.owners.iter().any(|it| node(it) == node(own)));
        // Of ranks that are slow throughout, one that is far above the rest is a fault of its own.

        let is_apart =
            other.least_pace > 0. && self.least_pace > other.least_pace * (1. + SLOW_GAP);
        let is_comparable = OTHER_KIND * other.excess_ns > self.excess_ns && !is_apart
            || !self.slowdowns.is_empty()
                && self.owners.len() >= FEWEST
                && is_beside()
                && !is_apart;
        2 * shared > steps && is_comparable && self.owners.is_empty() == other.owners.is_empty()
    }

    fn absorb(&mut self, other: Self) {
        if self.owners.is_empty() {
            let (span, own) = (self.span(), other.span());
            self.phases =
                std::iter::once(span.start.min(own.start)..span.end.max(own.end)).collect();
        }
        if other.owners.is_subset(&self.owners) && self.owners.len() == 1 {
            (self.excess_ns, self.cost_ns) =
                (self.excess_ns + other.excess_ns, self.cost_ns + other.cost_ns);
        } else if !self.owners.is_empty() {
            self.owners.extend(other.owners);
        }
        if other.least_pace > 0. {
            self.least_pace = self.least_pace.min(other.least_pace);
        }
        self.overruns.extend(other.overruns);
        self.slowdowns.extend(other.slowdowns);
    }
}

/// The costliest first. `ideal` has all work as expected.
pub(super) fn gather<'a>(run: &Run, books: &'a Books, ideal: &Replay) -> Vec<Loss<'a>> {
    let (plan, (overruns, slowdowns)) = (&run.summary.plan, books.excess.faults());
    let cost_ns = |rank: RankId, phases: &Range<u32>, excess_ns: f32| {
        let group = plan.group_of(rank);
        if group.steps.len() < FEWEST || books.excess.farm_of(rank).is_some() {
            return excess_ns;
        }
        // A rank that is ahead of the others, or behind them, is felt in the next step or the last.
        let felt = phases.start.saturating_sub(1).max(group.start_up.0)
            ..=phases.end.min(group.shut_down().0);
        excess_ns.min(felt.map(|phase| ideal.lost_ns(run, Phase(phase)).max(0) as f32).sum())
    };
    let mut all = Vec::new();
    for own in joined(slowdowns.cloned().collect()) {
        let phases = own.phases.start().0..own.phases.end().0 + 1;
        all.push(Loss {
            owners: own.owner.into_iter().collect(),
            cost_ns: cost_ns(own.rank, &phases, own.excess_ns),
            excess_ns: own.excess_ns,
            times: phases.len().max(FEWEST),
            phases: vec![phases],
            least_pace: if own.is_throughout { own.overall_pace } else { 0. },
            slowdowns: vec![own],
            overruns: Vec::new(),
        });
    }
    let mut hits = BTreeMap::<_, Vec<&Overrun>>::new();
    for own in overruns.filter(|own| !own.is_tracer()) {
        let moment = (plan.group_of(own.rank).steps.len() < FEWEST).then_some(own.window);
        hits.entry((own.owner, plan.group_at(own.phase), *own.phases.start(), moment))
            .or_default()
            .push(own);
    }
    let mut hits = Vec::from_iter(
        hits.into_iter().map(|((owner, group, ..), own)| (owner, group, size_ns(&own), own)),
    );
    hits.sort_by_key(|&(owner, group, ns, _)| (owner, group, Reverse(ns as i64)));
    for kind in hits.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1) && a.2 < OTHER_KIND * b.2) {
        for hits in kind.chunks(if kind.len() < FEWEST { 1 } else { kind.len() }) {
            let mut loss = Loss {
                owners: hits[0].0.into_iter().collect(),
                times: hits.len(),
                ..Loss::default()
            };
            for (_, _, ns, overruns) in hits {
                let phases = overruns[0].phases.start().0..overruns[0].phases.end().0 + 1;
                loss.excess_ns += ns;
                loss.cost_ns += cost_ns(overruns[0].rank, &phases, *ns);
                loss.phases.push(phases);
                loss.overruns.extend(overruns);
            }
            loss.phases.sort_by_key(|own| own.start);
            loss.phases.dedup();
            // A rank is not frozen in one call after another, but a network stays slow.
            if loss.times >= FEWEST && loss.is_in_calls() {
                loss.owners.clear();
            }
            all.push(loss);
        }
    }
    all.sort_by(|a, b| b.cost_ns.total_cmp(&a.cost_ns).then(b.excess_ns.total_cmp(&a.excess_ns)));
    let (network, others): (Vec<_>, Vec<_>) =
        all.into_iter().partition(|own| own.owners.is_empty() && own.times >= FEWEST);
    let mut losses = Vec::<Loss>::new();
    for own in network.into_iter().chain(others) {
        match losses.iter().position(|loss| loss.takes(&own, run)) {
            Some(at) => losses[at].absorb(own),
            None if losses.len() < MOST_LOSSES => losses.push(own),
            None => {}
        }
    }
    for loss in losses.iter_mut().filter(|own| own.owners.is_empty() && own.times >= FEWEST) {
        loss.excess_ns =
            size_ns(&loss.overruns) + loss.slowdowns.iter().map(|own| own.excess_ns).sum::<f32>();
        let rank = loss.ranks().next().unwrap_or_default();
        loss.cost_ns = cost_ns(rank, &loss.span(), f32::MAX).min(ideal.gain_ns as f32);
    }
    losses.sort_by(|a, b| b.cost_ns.total_cmp(&a.cost_ns));
    losses
}

impl Loss<'_> {
    /// Those whose work is in it, some of them several times.
    pub fn ranks(&self) -> impl Iterator<Item = RankId> {
        self.overruns.iter().map(|own| own.rank).chain(self.slowdowns.iter().map(|own| own.rank))
    }
}

/// The most that one rank lost in some overruns.
fn size_ns(overruns: &[&Overrun]) -> f32 {
    let mut ranks = BTreeMap::<RankId, f32>::new();
    overruns.iter().for_each(|own| *ranks.entry(own.rank).or_default() += own.excess_ns);
    ranks.into_values().fold(0., f32::max)
}

/// Makes one of a rank's slowdowns that only the end of an epoch divides. They come in order.
fn joined(mut slowdowns: Vec<Slowdown>) -> Vec<Slowdown> {
    slowdowns.dedup_by(|next, own| {
        let apart = next.phases.start().0.wrapping_sub(own.phases.end().0 + 1);
        let goes_on = (own.rank, own.activity, own.region)
            == (next.rank, next.activity, next.region)
            && (apart <= next.steps() / 16 || own.phases == next.phases)
            && (own.pace - next.pace).abs() < (own.pace - 1.) / 4.;
        if goes_on {
            own.phases = *own.phases.start()..=*next.phases.end();
            own.excess_ns += next.excess_ns;
        }
        goes_on
    });
    slowdowns
}
