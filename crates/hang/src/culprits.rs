//! Finds the ranks that hold others up. Where the reports do not show them, it names none.

use std::cmp::Reverse;

use ripplecast_trace::{Doing, Nanos, RankId};
use ripplecast_wire::{Hang, RankState};

use crate::ranks::Ranks;
use crate::waits::{Link, Nodes, WaitGraph};
use crate::{LEAST, words};

const MOST_LINKS: usize = 32;

pub struct Culprits {
    pub hang: Hang,
    /// The ranks that stand still and wait for nobody, in order, whether or not `hang` names them.
    pub roots: Vec<RankId>,
    /// Whether it has outlasted every stay that could excuse it, also at other places than a new one.
    pub is_unprecedented: bool,
    pub is_usual: bool,
    pub is_at_new_place: bool,
    /// Whether it cannot end: a deadlock, or a wait for a rank that has ended.
    pub is_final: bool,
    /// Whether it is final, and its ranks surely block on each other, so that no other can free them.
    pub is_proven: bool,
    /// Whether nobody waits, and some rank computes.
    pub is_work: bool,
    pub awaits_silent: bool,
}

struct Search<'a> {
    ranks: &'a Ranks<'a>,
    graph: &'a WaitGraph,
    /// The ranks that have waited for long, and how long the median one has waited there before.
    waiters: &'a [RankId],
    waited: Nanos,
    last_waiter: Option<RankId>,
}

impl Culprits {
    pub fn find(ranks: &Ranks, graph: &WaitGraph, waiters: &[RankId]) -> Option<Self> {
        let last_waiter = ranks.last_of(waiters);
        let waited = ranks.median_longest_here(waiters);
        let search = Search { ranks, graph, waiters, waited, last_waiter };
        search.find(true).or_else(|| search.find(false))
    }
}

impl Search<'_> {
    /// The rank whose report tells of this one's stay.
    fn speaker(&self, rank: RankId) -> Option<RankId> {
        if self.is_silent(rank) { self.last_waiter } else { Some(rank) }
    }

    fn is_silent(&self, rank: RankId) -> bool {
        self.ranks.state(rank) == RankState::Silent
    }

    /// Ranks that write in turn each do so for the first time, but the others have waited as long before.
    fn outlasts(&self, rank: RankId) -> bool {
        self.ranks.lasted(rank).0 > self.waited.0 + self.waited.0 / 4
    }

    fn has_precedent(&self, rank: RankId) -> bool {
        self.ranks.is_as_ever(rank) || !self.outlasts(rank)
    }

    /// For a rank that waits for nobody.
    fn stands(&self, rank: RankId, only_unprecedented: bool) -> bool {
        let ranks = self.ranks;
        let speaker = self.speaker(rank).filter(|&it| ranks.is_current(it));
        ranks.has_ended(rank)
            || speaker.is_some_and(|it| match only_unprecedented {
                true => ranks.is_unusual(it) && self.outlasts(it),
                false => ranks.lasted(it) >= LEAST,
            })
    }

    fn find(&self, is_unprecedented: bool) -> Option<Culprits> {
        let &Self { ranks, graph, .. } = self;
        let goes_on = graph.can_go_on(|rank| !self.stands(rank, is_unprecedented));
        let held = Vec::from_iter(self.waiters.iter().copied().filter(|&rank| !goes_on.has(rank)));
        let mut causes = graph.causes(&held, &goes_on, |rank| !ranks.has_ended(rank));
        causes.cycles.retain(|cycle| self.is_endless(cycle));
        causes.knots.retain(|knot| self.is_endless(knot));
        let cycles = Vec::from_iter(causes.cycles.iter().map(|cycle| self.suspects_in(cycle)));
        let awaits_silent = causes.roots.iter().any(|&rank| self.is_silent(rank));
        let is_awaited = |rank: RankId| causes.sure_roots.binary_search(&rank).is_ok();
        // One in MPI_Finalize has done its part, unless another is known to need more of it.
        let is_cause = |&rank: &RankId| match ranks.state(rank) {
            RankState::Died => true,
            RankState::Finalized => is_awaited(rank),
            _ => ranks.needs_nobody(rank),
        };
        let mut roots = Vec::from_iter(causes.roots.iter().copied().filter(is_cause));
        let (mut is_known, mut is_work) = (true, false);
        let is_knot = cycles.is_empty() && roots.is_empty() && !causes.knots.is_empty();
        if cycles.is_empty() && roots.len() > 1 && held.iter().any(|&rank| ranks.listens(rank)) {
            let sure = self.surely_owing(&roots, is_awaited);
            is_known = !sure.is_empty();
            roots = if is_known { sure } else { roots };
        } else if is_knot {
            (roots, is_known) = (causes.knots.concat(), false);
        } else if cycles.is_empty() && roots.is_empty() {
            roots = self.with_unawaited(causes.roots.clone(), &goes_on);
            let stand_alone = roots.iter().all(|&rank| ranks.needs_nobody(rank));
            is_known = stand_alone
                || match roots[..] {
                    [only] if self.is_silent(only) => {
                        is_awaited(only) && ranks.all().all(|it| it == only || graph.waits(it))
                    }
                    [only] => graph.has_all_partners(only),
                    _ => false,
                };
            is_work = stand_alone && self.is_unawaited_work(&roots);
            if !is_known {
                roots.retain(|&rank| !ranks.has_ended(rank));
            }
            if roots.is_empty() && !causes.roots.is_empty() {
                let is_in_vain = |&&rank: &&RankId| self.is_endless(&[rank]);
                roots.extend(held.iter().filter(is_in_vain));
                is_known = false;
            }
        }
        let mut speakers = roots.iter().filter_map(|&rank| self.speaker(rank));
        let is_usual = !is_unprecedented && speakers.any(|rank| self.has_precedent(rank));
        let hang = self.describe(&goes_on, &cycles, roots.clone(), is_known)?;
        roots.sort_unstable();
        let first = hang.places[0].rank;
        let is_hopeless = !is_known && causes.roots.iter().all(|&it| ranks.has_ended(it));
        let is_final = hang.is_deadlock
            || ranks.has_ended(first)
            || is_hopeless && graph.waits(first) && !ranks.may_work(first);
        let blocks = |rank| ranks.state(rank) == RankState::InCall && !ranks.may_work(rank);
        let is_certain = hang.chain.iter().all(|link| link.is_certain && blocks(link.place.rank));
        // It need not be known for which of several ranks one waits, if none of them can come.
        let is_held =
            |it| ranks.has_ended(it) || blocks(it) && graph.waits(it) && ranks.is_current(it);
        let is_enclosed = |rank| !graph.freed_by(|it| !is_held(it)).has(rank);
        Some(Culprits {
            is_proven: is_final
                && hang
                    .chain
                    .first()
                    .is_some_and(|link| is_certain || is_enclosed(link.place.rank)),
            is_at_new_place: !is_final
                && !self.speaker(first).is_some_and(|it| ranks.has_been_here(it)),
            hang,
            roots,
            is_unprecedented,
            is_usual,
            is_final,
            is_work,
            awaits_silent,
        })
    }

    /// A wait for any rank does not show which of several `standing` ones owes the message: a farm's
    /// other workers may have been dismissed. If all stand on one line, they are alike in that too.
    fn surely_owing(
        &self,
        standing: &[RankId],
        is_awaited: impl Fn(RankId) -> bool,
    ) -> Vec<RankId> {
        let ranks = self.ranks;
        let line = |rank| ranks.report(rank).map(|it| &it.call_path).filter(|it| !it.is_empty());
        let are_alike =
            standing.iter().all(|&it| line(it).is_some() && line(it) == line(standing[0]));
        let is_unable = |rank| ranks.is_frozen(rank) || ranks.has_ended(rank);
        let is_sure = |&rank: &RankId| are_alike || is_awaited(rank) || is_unable(rank);
        standing.iter().copied().filter(is_sure).collect()
    }

    /// If all ranks that are heard from stand still, any of them that waits for nobody may be why.
    fn with_unawaited(&self, mut roots: Vec<RankId>, goes_on: &Nodes) -> Vec<RankId> {
        let heard = || self.ranks.all().filter(|&rank| !self.is_silent(rank));
        if heard().all(|rank| !goes_on.has(rank)) {
            roots.extend(heard().filter(|&it| !self.graph.waits(it) && !self.ranks.has_ended(it)));
            roots.sort_unstable();
            roots.dedup();
        }
        roots
    }

    /// A rank in `MPI_Finalize` waits for the rest, unless it was done long before they came to stand.
    fn is_unawaited_work(&self, standing: &[RankId]) -> bool {
        let ranks = self.ranks;
        let longest = standing.iter().map(|&rank| ranks.lasted(rank)).max().unwrap_or_default();
        let awaits =
            |it| ranks.state(it) == RankState::Finalized && ranks.silence(it) <= longest + longest;
        standing.iter().any(|&rank| ranks.computes(rank)) && !ranks.all().any(awaits)
    }

    /// A rank that polls may give up, or be at work, so it must have been at it for unusually long.
    fn is_endless(&self, cycle: &[RankId]) -> bool {
        let ranks = self.ranks;
        cycle.iter().all(|&rank| {
            let blocks = ranks.report(rank).is_some_and(|it| it.doing == Doing::InCall);
            match blocks && !ranks.may_work(rank) {
                true => ranks.lasted(rank) >= LEAST || self.is_silent(rank),
                false => ranks.is_unusual(rank),
            }
        })
    }

    /// The ranks of a cycle that stand out, or else all of them.
    fn suspects_in(&self, cycle: &[RankId]) -> Vec<RankId> {
        let those = |has: &dyn Fn(RankId) -> bool| {
            Vec::from_iter(cycle.iter().copied().filter(|&it| has(it)))
        };
        let odd = those(&|rank| self.graph.is_odd(rank));
        let polls = |rank| self.ranks.state(rank) == RankState::Polling;
        let working = those(&|rank| polls(rank) && self.ranks.may_work(rank));
        let all = [odd, working, self.graph.named_within(cycle)];
        all.into_iter().find(|it| !it.is_empty()).unwrap_or_else(|| cycle.to_vec())
    }

    /// Unless the cause `is_known`, the roots are only shown, and not named as the cause.
    fn describe(
        &self,
        goes_on: &Nodes,
        cycles: &[Vec<RankId>],
        mut roots: Vec<RankId>,
        is_known: bool,
    ) -> Option<Hang> {
        let &Self { ranks, graph, .. } = self;
        let held = self.waiters.iter().filter(|&&rank| !goes_on.has(rank));
        let longest_wait = held.map(|&rank| ranks.lasted(rank)).max().unwrap_or_default();
        let held_up_for = |rank| match ranks.has_ended(rank) {
            true => ranks.silence(rank).min(longest_wait),
            false => self.speaker(rank).map_or(Nanos::ZERO, |it| ranks.lasted(it)),
        };
        // Those that have stood for about as long are in order of rank, and not of chance.
        roots.sort_by_key(|&rank| (Reverse(held_up_for(rank).0 / LEAST.0), rank));
        let mut all = Vec::from_iter(cycles.iter().flatten().copied().chain(roots));
        let first = *all.first()?;
        let chain = if cycles.is_empty() {
            graph.longest_way_to(first, goes_on)
        } else {
            graph.cycle_through(first, goes_on)
        };
        let places = words::places(ranks, &all);
        all.sort_unstable();
        let links = chain.len();
        let shown = |&(at, _): &(usize, _)| at < MOST_LINKS / 2 || at + MOST_LINKS / 2 >= links;
        let may_work = |link: &Link| ranks.may_work(link.from);
        let mut hang = Hang {
            text: String::new(),
            is_deadlock: !cycles.is_empty() && !chain.iter().any(may_work),
            for_ns: held_up_for(first),
            waiting: graph.count_waiting_for(&all, goes_on),
            ranks: all,
            places,
            chain: (chain.iter().enumerate().filter(shown))
                .map(|(_, it)| words::link(ranks, it))
                .collect(),
            links: links as u32,
        };
        hang.text = match is_known {
            true => words::hang(ranks, graph, &hang, cycles.first().map(Vec::as_slice)),
            false => words::unknown_cause(ranks, goes_on, &hang),
        };
        hang.ranks.retain(|_| is_known);
        Some(hang)
    }
}
