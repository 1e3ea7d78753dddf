//! The account of a replay: who held its critical path, and where each wait began.
//!
//! It has no threshold of its own. The path adds up to the replay's length, and the delay costs to all its
//! waiting (Böhme and others, 2010 and 2016). An account is a pure function of some windows' waits,
//! has one line for each rank and region, and adds to that of other windows in any order.

use std::borrow::Cow;
use std::ops::{Range, RangeInclusive};

use ripplecast_sim::loss::{LossTable, TimeKind};
use ripplecast_sim::{Model, Wait, WaitBatch};
use ripplecast_tile::{GraphPlan, Phase, RegionId, WindowId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use crate::Summary;
use crate::incident::Entry;

/// Two ranks' last meeting is looked for among so many of each one's waits.
const RECENT_WAITS: usize = 32;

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
    /// Where most of it began. What it passes on is charged there.
    root: Root,
    cause: RankId,
    phase: Phase,
    window: WindowId,
    /// Its rank's wait before it, as a place in the log.
    before: u32,
}

/// It stands first in the log, before every rank's first wait.
const NO_WAIT: Charged = Charged {
    until_ns: i64::MIN,
    length_ns: 0,
    root: Root(0),
    cause: RankId::NONE,
    phase: Phase(0),
    window: WindowId(0),
    before: 0,
};

/// A rank and a region, in that order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Root(u64);

impl Root {
    const UNLINKED: Self = Self(u64::MAX);

    fn new(rank: RankId, region: RegionId) -> Self {
        Self(u64::from(rank.0) << 32 | u64::from(region.0))
    }

    fn rank(self) -> usize {
        (self.0 >> 32) as usize
    }

    fn region(self) -> usize {
        self.0 as u32 as usize
    }
}

/// One rank's entry of the loss table in a single step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Overrun {
    rank: RankId,
    pub phase: Phase,
    region: RegionId,
    /// The first and the last window that may hold it.
    windows: [WindowId; 2],
    excess_ns: i64,
    longest_ns: i64,
}

impl Overrun {
    pub fn all(summary: &Summary, table: &LossTable) -> Vec<Self> {
        let delays = table
            .delays
            .iter()
            .filter(|delay| delay.steps() == 1 && delay.column.kind != TimeKind::Transfers)
            .map(|delay| Self {
                rank: delay.rank,
                phase: delay.phase,
                region: delay.column.region,
                windows: [delay.window; 2],
                excess_ns: delay.excess_ns,
                longest_ns: delay.longest_ns,
            });
        let lone = table.slowdowns.iter().filter_map(|slowdown| {
            let (phase, windows) =
                (slowdown.phase, summary.windows_of(&(slowdown.phase..=slowdown.phase)));
            Some(Self {
                rank: Entry::of_slowdown(table, slowdown).rank()?,
                phase,
                region: slowdown.column.region,
                windows: [windows.start, windows.end - 1].map(WindowId),
                excess_ns: slowdown.excess_ns,
                longest_ns: slowdown.excess_ns,
            })
        });
        delays.chain(lone).collect()
    }
}

/// The overruns, which say where a delay lies.
#[derive(Default)]
pub(crate) struct Delays {
    /// Ascending by rank and window.
    all: Vec<Overrun>,
    /// Where each rank's begin, and the last one's end.
    firsts: Vec<u32>,
}

impl Delays {
    pub fn new(mut all: Vec<Overrun>) -> Self {
        all.sort_by_key(|own| (own.rank, own.windows));
        let mut firsts = Vec::new();
        (0..).zip(&all).for_each(|(at, own)| firsts.resize(own.rank.index() + 1, at));
        firsts.push(all.len() as u32);
        Self { all, firsts }
    }

    #[inline(always)]
    fn of(&self, rank: RankId) -> &[Overrun] {
        match self.firsts.get(rank.index()..rank.index() + 2) {
            Some(&[first, end]) => &self.all[first as usize..end as usize],
            _ => &[],
        }
    }
}

/// Keeps the account of consecutive batches of waits.
pub(crate) struct Accountant<'a> {
    model: &'a Model,
    /// Only the waits in these are charged.
    phases: RangeInclusive<Phase>,
    delays: &'a Delays,
    /// The first window after the last cut. No delay is passed on across a cut.
    since: Option<WindowId>,
    /// The waits since then in the order in which they came, which keeps neighbours' recent ones together.
    log: Vec<Charged>,
    /// By rank, the place of its last.
    lasts: Vec<u32>,
    /// How many came before this batch.
    earlier: u32,
    pub account: Account,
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
        Self {
            model,
            phases,
            delays,
            since: None,
            log: vec![NO_WAIT],
            lasts: vec![0; ranks],
            earlier: 0,
            account,
        }
    }

    pub fn take(&mut self, batch: WaitBatch<'_>) {
        let mut waits = Cow::Borrowed(batch.waits);
        if self.model.books_nics() {
            // A send can leave its NIC after its rank's later waits, which the engine gives in any order.
            waits.to_mut().sort_by_key(|wait| (wait.window, wait.until_ns, wait.rank));
        } else if !waits.is_sorted_by_key(|wait| wait.window) {
            waits.to_mut().sort_by_key(|wait| wait.window);
        }
        self.thin();
        self.earlier = self.log.len() as u32;
        let mut passed = [0; RECENT_WAITS];
        for own in waits.chunk_by(|a, b| a.window == b.window) {
            let since = Some(self.model.fresh_start(own[0].window));
            if std::mem::replace(&mut self.since, since) != since {
                self.log.truncate(1);
                self.lasts.fill(0);
                self.earlier = 0;
            }
            self.log.reserve(own.len());
            for wait in own {
                if wait.is_unlinked {
                    self.note(wait, Root::UNLINKED);
                } else if wait.cause != RankId::NONE {
                    self.charge(wait, &mut passed);
                }
            }
        }
        self.follow_path(&waits, batch.span_ns);
    }

    /// Forgets the waits that no later one looks at, once they are half of the log.
    fn thin(&mut self) {
        let Self { log, lasts, .. } = self;
        if log.len() <= 2 * RECENT_WAITS * lasts.len() {
            return;
        }
        // First how many of its rank's stay up to each, and then its new place.
        let mut places = vec![0; log.len()];
        lasts.iter().for_each(|&last| places[last as usize] = RECENT_WAITS as u32);
        for at in (1..log.len()).rev() {
            places[log[at].before as usize] = places[at].saturating_sub(1);
        }
        places[0] = 0;
        let mut kept = 1;
        for at in 1..log.len() {
            if places[at] > 0 {
                log[kept] = Charged { before: places[log[at].before as usize], ..log[at] };
                (places[at], kept) = (kept as u32, kept + 1);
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
        let Self { log, lasts, account, .. } = self;
        let (mut own, mut at) =
            (&log[lasts[wait.rank.index()] as usize], lasts[wait.cause.index()]);
        let (mut own_left, mut most_passed) = (RECENT_WAITS, RECENT_WAITS);
        while log[at as usize].until_ns > wait.until_ns {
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
                at = if count < most_passed { other.before } else { 0 };
                other = &log[at as usize];
            }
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
        let overruns =
            overruns_since(self.delays.of(wait.cause), self.model.plan(), (since, free_ns), wait);
        let most_ns = overruns.clone().map(|own| own.excess_ns).max();
        let share = match most_ns.filter(|&ns| ns > delay_ns) {
            Some(ns) if count > 0 => share.min((length_ns - ns).max(0) as f64 / other_ns as f64),
            _ => share,
        };
        let mut book = |root: Root, ns: i64| {
            if root == Root::UNLINKED && counts {
                account.unlinked_ns += ns;
            } else if let Some(sum_ns) =
                account.region_caused_ns.get_mut(root.region()).filter(|_| counts)
            {
                *sum_ns += ns;
                account.caused_ns[root.rank()] += ns;
            }
        };
        // The largest part, above its root.
        let (mut left_ns, mut most) =
            (length_ns, u128::from(Root::new(wait.cause, wait.cause_region).0));
        for passed in passed[..count].iter().rev().map(|&at| &log[at as usize]) {
            let ns = ((passed.length_ns as f64 * share) as i64).min(left_ns);
            book(passed.root, ns);
            (left_ns, most) =
                (left_ns - ns, most.max((ns as u128) << 64 | u128::from(passed.root.0)));
        }
        let is_like = |own: &&Overrun| (own.excess_ns / 2..2 * own.excess_ns).contains(&left_ns);
        // A cause that has not waited since may have older ones, whose waits are charged already.
        let latest = overruns.filter(is_like).max_by_key(|own| (own.phase, own.excess_ns));
        let region = latest.map_or(wait.cause_region, |own| own.region);
        let direct = Root::new(wait.cause, region);
        book(direct, left_ns);
        let root = if left_ns >= length_ns - left_ns { direct } else { Root(most as u64) };
        if let Some(sum_ns) =
            account.region_direct_ns.get_mut(wait.cause_region.index()).filter(|_| counts)
        {
            *sum_ns += length_ns;
            account.direct_ns[wait.cause.index()] += length_ns;
        }
        self.note(wait, root);
    }

    #[inline(always)]
    fn note(&mut self, wait: &Wait, root: Root) {
        let before = std::mem::replace(&mut self.lasts[wait.rank.index()], self.log.len() as u32);
        let &Wait { start_ns, until_ns, cause, phase, window, .. } = wait;
        self.log.push(Charged {
            until_ns,
            length_ns: until_ns - start_ns,
            root,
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

/// A cause's overruns that can lie in the `free_ns` between a window and phase and the end of a wait
/// for it.
#[inline(always)]
fn overruns_since<'a>(
    all: &'a [Overrun],
    plan: &'a GraphPlan,
    ((window, phase), free_ns): ((WindowId, Phase), i64),
    wait: &'a Wait,
) -> impl Iterator<Item = &'a Overrun> + Clone {
    let is_later = move |own: &Overrun| {
        own.phase > wait.phase && plan.group_at(own.phase) == plan.group_at(wait.phase)
    };
    let before = all[..all.partition_point(|own| own.windows[0] <= wait.window)].iter().rev();

    let fits = move |own: &&Overrun| own.longest_ns.max(own.excess_ns) <= free_ns;
    let since = before.take_while(move |own| own.windows[1] >= window);
    since.filter(move |own| own.phase >= phase && !is_later(own)).take(RECENT_WAITS).filter(fits)
}
