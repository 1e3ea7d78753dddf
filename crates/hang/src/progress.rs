//! Whether the job as a whole gets on, whatever some of its ranks wait for.

use std::cmp::Reverse;

use ripplecast_trace::{Nanos, RankId};
use ripplecast_wire::{Hang, RankState};

use crate::ranks::Ranks;
use crate::waits::WaitGraph;
use crate::{LEAST, LEAST_RUNNING, words};

pub struct Progress<'a> {
    ranks: &'a Ranks<'a>,
    graph: &'a WaitGraph,
    /// The ranks that have waited for long.
    waiters: &'a [RankId],
    /// Whether any rank marks steps. Then only those that do speak for the job, and a monitor does not.
    pub has_steps: bool,
    /// The living ranks that speak for the job and are heard from, and how many are not.
    witnesses: Vec<RankId>,
    unheard: usize,
}

impl<'a> Progress<'a> {
    pub fn new(ranks: &'a Ranks<'a>, graph: &'a WaitGraph, waiters: &'a [RankId]) -> Self {
        let mut witnesses = Vec::from_iter(ranks.all().filter(|&rank| !ranks.has_ended(rank)));
        let has_steps = witnesses.iter().any(|&rank| ranks.stride(rank).is_some());
        witnesses.retain(|&rank| !has_steps || ranks.stride(rank).is_some());
        let all = witnesses.len();
        witnesses.retain(|&rank| ranks.state(rank) != RankState::Silent);
        Self { ranks, graph, waiters, has_steps, unheard: all - witnesses.len(), witnesses }
    }

    fn is_overdue(&self, rank: RankId) -> bool {
        self.ranks.stride(rank).is_some_and(|it| it.lasted >= LEAST.max(it.longest + it.longest))
    }

    /// The ranks that nothing holds up. One whose step is overdue may be in a phase without marks.
    ///
    /// A stay as long as ever is progress, unless it is the very one that the job pauses for, on `paused`.
    pub fn advancing(&self, paused: &[RankId]) -> Vec<RankId> {
        let ranks = self.ranks;
        let moves = |it| ranks.lasted(it) < LEAST || ranks.is_as_ever(it) || !ranks.is_current(it);
        let silent_may_move = ranks.last_of(self.waiters).is_some_and(moves);
        let goes_on = self.graph.can_go_on(|rank| match ranks.state(rank) {
            _ if paused.binary_search(&rank).is_ok() => false,
            RankState::Silent => silent_may_move,
            _ => !ranks.has_ended(rank) && moves(rank),
        });
        self.witnesses.iter().copied().filter(|&rank| goes_on.has(rank)).collect()
    }

    pub fn steps_in_time(&self, rank: RankId) -> bool {
        self.has_steps && !self.is_overdue(rank)
    }

    /// Whether at least half are known to have stood for so long.
    pub fn half_stand(&self, advancing: &[RankId], least: Nanos) -> bool {
        let stands =
            |it: &&RankId| advancing.binary_search(it).is_err() && self.ranks.lasted(**it) >= least;
        let standing = self.witnesses.iter().filter(stands).count();
        standing > 0 && 2 * standing >= self.witnesses.len() + self.unheard
    }

    /// Whether the ranks that are heard from are too few to speak for the job. They do if they mark
    /// steps and `await_silent` ones, which then cannot get far either.
    pub fn is_mostly_unheard(&self, await_silent: bool) -> bool {
        let heard = self.witnesses.len();
        self.unheard >= heard.max(1) && !(self.has_steps && await_silent && heard > 0)
    }

    /// For how long none of them has got on.
    pub fn still_for(&self) -> Nanos {
        self.witnesses.iter().map(|&rank| self.ranks.lasted(rank)).min().unwrap_or_default()
    }

    /// For how long no step has begun, if all are overdue.
    fn overdue_for(&self) -> Option<Nanos> {
        let stride = |rank| self.ranks.stride(rank).filter(|_| self.is_overdue(rank));
        self.witnesses.iter().map(|&rank| Some(stride(rank)?.lasted)).min()?
    }

    /// Whether all compute, but for any that would take a message from whoever sends one.
    pub fn is_all_work(&self) -> bool {
        let (ranks, all) = (self.ranks, || self.witnesses.iter().copied());
        all().all(|rank| ranks.computes(rank) || ranks.listens(rank))
            && all().filter(|&rank| ranks.computes(rank)).count() > 1
    }

    /// A job whose steps have stopped, or whose ranks wait far longer than they did, while some ranks go on making calls.
    /// A livelock looks like this, and so does a long phase that gathers output.
    /// Also says whether that is known of only a part of the job.
    pub fn busy_without_steps(&self) -> Option<(Hang, bool)> {
        let (ranks, mut all) = (self.ranks, self.witnesses.clone());
        let mut waiters =
            Vec::from_iter(self.waiters.iter().copied().filter(|&it| ranks.is_unusual(it)));
        let is_partial = !self.has_steps && 2 * waiters.len() < all.len();
        // A few may be servers that have had nothing to do yet.
        let was_in_loop = |it| ranks.has_been_here(it) && !ranks.listens(it);
        waiters.retain(|&it| !is_partial || was_in_loop(it) && ranks.lasted(it) >= LEAST_RUNNING);
        let for_ns = match self.has_steps {
            true => self.overdue_for()?,
            false => waiters.iter().map(|&rank| ranks.lasted(rank)).min()?,
        };
        let is_busy = |&rank: &RankId| ranks.is_current(rank) && ranks.lasted(rank) < LEAST;
        let busy = Vec::from_iter(ranks.all().filter(|&it| !ranks.has_ended(it)).filter(is_busy));
        let wait = waiters.first().and_then(|&it| Some((it, self.graph.awaited_by(it)?)));
        let awaited = wait.map(|(_, rank)| rank);
        all.sort_by_key(|&it| (Some(it) != awaited, Reverse(ranks.lasted(it).0 / LEAST.0)));
        Some((words::busy_without_steps(ranks, &all, &busy, wait, for_ns)?, is_partial))
    }
}
