//! The account of a replay: who held its critical path, and where each wait began.
//!
//! It has no threshold of its own. The path adds up to the replay's length, and the delay costs to all its
//! waiting (Böhme and others, 2010 and 2016). An account is a pure function of some windows' waits,
//! has one line for each rank and region, and adds to that of other windows in any order.

mod older;
mod origins;
mod overruns;

use std::borrow::Cow;
use std::ops::{Range, RangeInclusive};

use ripplecast_sim::loss::Comparer;
use ripplecast_sim::{Model, Wait, WaitBatch};
use ripplecast_tile::{Phase, WindowId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use self::older::{Older, Part};
use self::origins::{Origins, Root, Source};
use self::overruns::overruns_since;
pub(crate) use self::overruns::{Delays, Overrun};

/// Two ranks' last meeting is looked for among so many of each one's waits. A cause's older ones
/// count too, if they fall within the wait for it.
const RECENT_WAITS: usize = 32;
/// The parts of waits are kept through a round of windows with at least so many events, and so many for each
/// rank. Then only those stay that the recent waits are made of.
const ROUND_EVENTS: [u64; 2] = [4_000_000, 128];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// By rank: its time on the critical path.
    pub path_ns: Vec<i64>,
    /// By rank and by region: the waiting that began there.
    pub caused_ns: Vec<i64>,
    pub region_caused_ns: Vec<i64>,
    /// The same for the waiting of calls whose last cause was there.
    pub direct_ns: Vec<i64>,
    pub region_direct_ns: Vec<i64>,
    /// The waiting that began in calls whose partners the trace does not hold, and so on no rank.
    pub unlinked_ns: i64,
}

impl Account {
    fn columns(&mut self) -> [&mut Vec<i64>; 5] {
        let Self { path_ns, caused_ns, region_caused_ns, direct_ns, region_direct_ns, .. } = self;
        [path_ns, caused_ns, region_caused_ns, direct_ns, region_direct_ns]
    }

    pub fn merge(&mut self, mut other: Self) {
        self.unlinked_ns += other.unlinked_ns;
        for (own, other) in self.columns().into_iter().zip(other.columns()) {
            own.resize(own.len().max(other.len()), 0);
            own.iter_mut().zip(other).for_each(|(own, other)| *own += *other);
        }
    }
}

/// A wait that has been charged.
#[derive(Clone, Copy, Debug)]
struct Charged {
    until_ns: i64,
    length_ns: i64,
    /// Its place among the origins' waits.
    parts: u32,
    cause: RankId,
    phase: Phase,
    window: WindowId,
    /// Its rank's wait before it, as a place in the log.
    before: u32,
}

impl Charged {
    #[inline(always)]
    fn as_part(&self, origins: &Origins) -> Part {
        Part {
            source: Source::Wait(self.parts),
            root: origins.root(self.parts),
            ns: self.length_ns,
        }
    }
}

/// It stands first in the log, before every rank's first wait.
const NO_WAIT: Charged = Charged {
    until_ns: i64::MIN,
    length_ns: 0,
    parts: 0,
    cause: RankId::NONE,
    phase: Phase(0),
    window: WindowId(0),
    before: 0,
};

/// Keeps the account of consecutive batches of waits.
pub(crate) struct Accountant<'a> {
    model: &'a Model,
    /// Only the waits in these are charged.
    phases: RangeInclusive<Phase>,
    delays: &'a Delays,
    comparer: Comparer,
    /// The first window after the last cut. No delay is passed on across a cut.
    since: Option<WindowId>,
    /// The waits since then in the order in which they came, which keeps neighbours' recent ones together.
    log: Vec<Charged>,
    /// By rank, the place of its last.
    lasts: Vec<u32>,
    /// How many came before this batch.
    earlier: u32,
    /// By window, its round. And the current one.
    rounds: Vec<u64>,
    round: u64,
    origins: Origins,
    older: Older,
    /// The older waits that the current one passes on.
    older_parts: Vec<Part>,
    account: Account,
}

impl<'a> Accountant<'a> {
    pub fn new(model: &'a Model, phases: RangeInclusive<Phase>, delays: &'a Delays) -> Self {
        let (ranks, regions) = (model.plan().ranks() as usize, model.plan().regions.len());
        let mut account = Account::default();
        for (column, length) in
            account.columns().into_iter().zip([ranks, ranks, regions, ranks, regions])
        {
            column.resize(length, 0);
        }
        let (round_events, mut events) = (ROUND_EVENTS[0].max(ROUND_EVENTS[1] * ranks as u64), 0);
        let rounds = model.plan().windows.iter().map(|window| {
            events += window.events;
            events / round_events
        });
        Self {
            rounds: rounds.collect(),
            round: 0,
            origins: Origins::default(),
            older: Older::default(),
            older_parts: Vec::new(),
            model,
            phases,
            delays,
            comparer: Comparer::default(),
            since: None,
            log: vec![NO_WAIT],
            lasts: vec![0; ranks],
            earlier: 0,
            account,
        }
    }

    pub fn finish(mut self) -> Account {
        self.origins.settle(&mut self.account, &mut []);
        self.account
    }

    pub fn take(&mut self, batch: WaitBatch<'_>) {
        let mut waits = Cow::Borrowed(batch.waits);
        if self.model.books_nics() {
            // A send can leave its NIC after its rank's later waits, which the engine gives in any order.
            waits.to_mut().sort_by_key(|wait| (wait.window, wait.until_ns, wait.rank));
        } else if !waits.is_sorted_by_key(|wait| wait.window) {
            waits.to_mut().sort_by_key(|wait| wait.window);
        }
        self.earlier = self.log.len() as u32;
        let mut passed = [0; RECENT_WAITS];
        for own in waits.chunk_by(|a, b| a.window == b.window) {
            let since = Some(self.model.fresh_start(own[0].window));
            let (is_fresh, round) = (
                std::mem::replace(&mut self.since, since) != since,
                self.rounds[own[0].window.index()],
            );
            if is_fresh {
                self.log.truncate(1);
                self.lasts.fill(0);
                self.older = Older::default();
            }
            if std::mem::replace(&mut self.round, round) != round || is_fresh {
                self.thin();
                let mut recent = Vec::from_iter(self.log[1..].iter_mut().map(|it| &mut it.parts));
                self.origins.settle(&mut self.account, &mut recent);
                self.earlier = self.log.len() as u32;
            }
            self.log.reserve(own.len());
            for wait in own {
                if wait.is_unlinked {
                    self.origins.add_part(Source::Root(Root::UNLINKED), 1);
                    self.note(wait, 0, Root::UNLINKED);
                } else if wait.cause != RankId::NONE {
                    self.charge(wait, &mut passed);
                }
            }
        }
        self.follow_path(&waits, batch.span_ns);
    }

    /// Keeps only each rank's recent waits in the log.
    fn thin(&mut self) {
        let Self { log, lasts, older, origins, .. } = self;
        if log.len() <= RECENT_WAITS {
            return;
        }
        older.end_round(lasts.len());
        // First how many of its rank's stay up to each, and then its new place.
        let (mut places, mut ranks) = (vec![0; log.len()], vec![0; log.len()]);
        for (rank, &last) in (0u32..).zip(lasts.iter()) {
            (places[last as usize], ranks[last as usize]) = (RECENT_WAITS as u32, rank);
        }
        for at in (1..log.len()).rev() {
            let before = log[at].before as usize;
            (places[before], ranks[before]) = (places[at].saturating_sub(1), ranks[at]);
        }
        places[0] = 0;
        let mut kept = 1;
        for at in 1..log.len() {
            if places[at] > 0 {
                log[kept] = Charged { before: places[log[at].before as usize], ..log[at] };
                (places[at], kept) = (kept as u32, kept + 1);
            } else {
                older.fold(ranks[at] as usize, &log[at], origins.root(log[at].parts));
            }
        }
        log.truncate(kept);
        lasts.iter_mut().for_each(|last| *last = places[*last as usize]);
    }

    /// Since the two ranks last met, the cause worked longer than the waiter, or waited itself. The
    /// wait is divided among those in proportion.
    ///
    /// Only a wait shows a meeting, so the cause's waits may reach back over many others, as a
    /// server's idle time does. They never make up for an overrun that came after them.
    #[inline(always)]
    fn charge(&mut self, wait: &Wait, passed: &mut [u32; RECENT_WAITS]) {
        let Self { log, lasts, account, origins, older, older_parts, .. } = self;
        let (mut own, mut at) =
            (&log[lasts[wait.rank.index()] as usize], lasts[wait.cause.index()]);
        let (mut own_left, mut most_passed) = (RECENT_WAITS, RECENT_WAITS);
        while log[at as usize].until_ns > wait.until_ns && most_passed > 0 {
            most_passed = most_passed.saturating_sub(usize::from(at < self.earlier));
            at = log[at as usize].before;
        }
        let (mut count, mut own_ns, mut other_ns) = (0, 0, 0);
        let mut other = &log[if most_passed > 0 { at as usize } else { 0 }];
        loop {
            if own.until_ns >= other.until_ns {
                if own.cause == wait.cause
                    || (own.until_ns, own.cause) == (other.until_ns, other.cause)
                {
                    break;
                }
                (own_ns, own_left) = (own_ns + own.length_ns, own_left - 1);
                own = &log[if own_left > 0 { own.before as usize } else { 0 }];
            } else if other.cause == wait.rank {
                break;
            } else {
                passed[count % RECENT_WAITS] = at;
                (other_ns, count) = (other_ns + other.length_ns, count + 1);
                at = other.before;
                other = &log[if count < most_passed { at as usize } else { 0 }];
            }
        }
        older_parts.clear();
        if count == most_passed {
            let span_ns = wait.start_ns..wait.until_ns;
            older.find((log, origins), (wait.cause, at), span_ns, older_parts);
        }
        if !older_parts.is_empty() {
            // The two are then compared only over this wait.
            (own_ns, other_ns) =
                (0, other_ns + older_parts.iter().map(|part| part.ns).sum::<i64>());
        }
        let length_ns = wait.until_ns - wait.start_ns;
        let delay_ns = (length_ns + own_ns - other_ns).max(0);
        let (share, counts) =
            (length_ns as f64 / (delay_ns + other_ns) as f64, self.phases.contains(&wait.phase));
        let last = if count > 0 { &log[passed[0] as usize] } else { other };
        let free_ns = wait.until_ns.saturating_sub(if count > 0 {
            last.until_ns
        } else {
            last.until_ns.max(own.until_ns)
        });
        // Another share of the task has the overruns from before the cut.
        let since = (self.since.map_or(last.window, |cut| cut.max(last.window)), last.phase);
        let overruns = overruns_since(
            self.delays.single.of(wait.cause),
            self.model.plan(),
            (since, free_ns),
            wait,
        );
        let most_ns = overruns.clone().map(|own| own.excess_ns).max();
        let share = match most_ns.filter(|&ns| ns > delay_ns) {
            Some(ns) if count > 0 => share.min((length_ns - ns).max(0) as f64 / other_ns as f64),
            _ => share,
        };
        // The largest part, and its root.
        let (mut left_ns, mut most) = (length_ns, (0, Root(wait.cause, wait.cause_region)));
        let mut pass_on = |origins: &mut Origins, part: Part| {
            let ns = ((part.ns as f64 * share) as i64).min(left_ns);
            origins.add_part(part.source, ns);
            (left_ns, most) = (left_ns - ns, most.max((ns, part.root)));
        };
        older_parts.iter().for_each(|&part| pass_on(origins, part));
        for &at in passed[..count].iter().rev() {
            let part = log[at as usize].as_part(origins);
            pass_on(origins, part);
        }
        let is_like = |own: &&Overrun| (own.excess_ns / 2..2 * own.excess_ns).contains(&left_ns);
        // A cause that has not waited since may have older ones, whose waits are charged already.
        let latest = overruns.filter(is_like).max_by_key(|own| (own.phase, own.excess_ns));
        let mut add_own = |region, ns| {
            origins.add_part(Source::Root(Root(wait.cause, region)), ns);
            most = most.max((ns, Root(wait.cause, region)));
        };
        match latest {
            Some(overrun) => add_own(overrun.region, left_ns),
            None => self.delays.divide(
                (self.model.plan(), &mut self.comparer),
                (wait, free_ns),
                left_ns,
                add_own,
            ),
        }
        if let Some(sum_ns) =
            account.region_direct_ns.get_mut(wait.cause_region.index()).filter(|_| counts)
        {
            *sum_ns += length_ns;
            account.direct_ns[wait.cause.index()] += length_ns;
        }
        self.note(wait, if counts { length_ns } else { 0 }, most.1);
    }

    #[inline(always)]
    fn note(&mut self, wait: &Wait, cost_ns: i64, root: Root) {
        let before = std::mem::replace(&mut self.lasts[wait.rank.index()], self.log.len() as u32);
        let &Wait { start_ns, until_ns, cause, phase, window, .. } = wait;
        self.log.push(Charged {
            until_ns,
            length_ns: until_ns - start_ns,
            parts: self.origins.add_wait(cost_ns, root),
            cause,
            phase,
            window,
            before,
        });
    }

    /// From the last of some waits back to their span's start, always on to the rank that was waited
    /// for. Each stands after those that led to it.
    fn follow_path(&mut self, waits: &[Wait], span_ns: Range<i64>) {
        let last = waits.iter().max_by_key(|wait| (wait.until_ns, wait.rank));
        let (mut rank, mut now_ns) = (last.map_or(RankId(0), |wait| wait.rank), span_ns.end);
        let mut ahead = waits.iter().rev();
        while now_ns > span_ns.start {
            let wait = ahead.find(|own| {
                own.rank == rank && own.until_ns <= now_ns && own.cause != RankId::NONE
            });
            let from_ns = wait.map_or(i64::MIN, |own| own.until_ns).max(span_ns.start);
            self.account.path_ns[rank.index()] += now_ns - from_ns;
            (now_ns, rank) = (from_ns, wait.map_or(rank, |own| own.cause));
        }
    }
}
