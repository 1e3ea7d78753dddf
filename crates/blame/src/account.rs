//! The account of a replay: who held its critical path, and where each wait began.
//!
//! It needs no threshold. The path adds up to the replay's length, and the delay costs to all its
//! waiting (Böhme and others, 2010 and 2016). An account is a pure function of some windows' waits,
//! has one line for each rank and region, and adds to that of other windows in any order.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use ripplecast_sim::{Model, Wait, WaitBatch};
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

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
}

impl Account {
    fn columns(&mut self) -> [&mut Vec<i64>; 5] {
        let Self { path_ns, caused_ns, region_caused_ns, direct_ns, region_direct_ns } = self;
        [path_ns, caused_ns, region_caused_ns, direct_ns, region_direct_ns]
    }

    pub fn times(mut self, factor: f64) -> Self {
        self.columns().into_iter().flatten().for_each(|ns| *ns = (*ns as f64 * factor) as i64);
        self
    }

    pub fn merge(&mut self, mut other: Self) {
        for (own, other) in self.columns().into_iter().zip(other.columns()) {
            own.resize(own.len().max(other.len()), 0);
            own.iter_mut().zip(other).for_each(|(own, other)| *own += *other);
        }
    }
}

/// A wait that has been charged.
#[derive(Clone, Copy, Debug)]
struct Charged {
    start_ns: i64,
    until_ns: i64,
    cause: RankId,
    /// The first window after the cut before it. No delay is passed on across a cut.
    since: u32,
    /// Where most of it began. What it passes on is charged there.
    root: (RankId, RegionId),
}

/// For a delay of so many nanoseconds on a rank in a phase, the region that it lies in, if that is known.
pub(crate) type RegionOf<'a> = &'a (dyn Fn(RankId, Phase, i64) -> Option<RegionId> + Sync);

/// Keeps the account of consecutive batches of waits.
pub(crate) struct Accountant<'a> {
    model: &'a Model,
    /// Only the waits in these are charged.
    phases: RangeInclusive<Phase>,
    region_of: RegionOf<'a>,
    /// By rank, its waits in the batch and the last few before.
    waits: Vec<Vec<Charged>>,
    pub account: Account,
}

impl<'a> Accountant<'a> {
    pub fn new(model: &'a Model, phases: RangeInclusive<Phase>, region_of: RegionOf<'a>) -> Self {
        let (ranks, regions) = (model.plan().ranks() as usize, model.plan().regions.len());
        let mut account = Account::default();
        for (column, length) in
            account.columns().into_iter().zip([ranks, ranks, regions, ranks, regions])
        {
            column.resize(length, 0);
        }
        Self { model, phases, region_of, waits: vec![Vec::new(); ranks], account }
    }

    pub fn take(&mut self, batch: WaitBatch<'_>) {
        let (mut since, mut waits) = ((None, 0), Cow::Borrowed(batch.waits));
        // A send can leave its NIC after its rank's later waits, which the engine gives in any order.
        if self.model.books_nics() {
            waits.to_mut().sort_by_key(|wait| (wait.until_ns, wait.rank));
        }
        for wait in waits.iter().filter(|wait| wait.cause != RankId::NONE) {
            if since.0 != Some(wait.window) {
                since = (Some(wait.window), self.model.fresh_start(wait.window).0);
            }
            self.charge(wait, since.1);
        }
        self.follow_path(&batch);
        self.waits
            .iter_mut()
            .for_each(|own| _ = own.drain(..own.len().saturating_sub(RECENT_WAITS)));
    }

    /// Since the two ranks last met, the cause worked longer than the waiter, or waited itself. The
    /// wait is divided among those in proportion.
    fn charge(&mut self, wait: &Wait, since: u32) {
        let Self { waits, account, .. } = self;
        let (own, other) = (&waits[wait.rank.index()], &waits[wait.cause.index()]);
        let known =
            other.len() - other.iter().rev().take_while(|it| it.until_ns > wait.until_ns).count();
        let [own, other] =
            [own, &other[..known]].map(|all| &all[all.len().saturating_sub(RECENT_WAITS)..]);
        let (mut a, mut b, mut own_ns, mut other_ns) = (own.len(), other.len(), 0, 0);
        loop {
            let last = |all: &[Charged], end: usize| {
                all[..end].last().copied().filter(|it| it.since == since)
            };
            match (last(own, a), last(other, b)) {
                (Some(x), Some(y)) if (x.until_ns, x.cause) == (y.until_ns, y.cause) => break,
                (Some(x), y) if y.is_none_or(|y| x.until_ns >= y.until_ns) => {
                    match x.cause == wait.cause {
                        true => break,
                        false => (a, own_ns) = (a - 1, own_ns + x.until_ns - x.start_ns),
                    }
                }
                (_, Some(y)) if y.cause != wait.rank => {
                    (b, other_ns) = (b - 1, other_ns + y.until_ns - y.start_ns)
                }
                _ => break,
            }
        }
        let length_ns = wait.until_ns - wait.start_ns;
        let delay_ns = (length_ns + own_ns - other_ns).max(0);
        let (share, counts) =
            (length_ns as f64 / (delay_ns + other_ns) as f64, self.phases.contains(&wait.phase));
        let mut book = |(rank, region): (RankId, RegionId), ns: i64| {
            if let Some(sum_ns) =
                account.region_caused_ns.get_mut(region.index()).filter(|_| counts)
            {
                *sum_ns += ns;
                account.caused_ns[rank.index()] += ns;
            }
        };
        let (mut left_ns, mut most) = (length_ns, (0, (wait.cause, wait.cause_region)));
        for passed in &other[b..] {
            let ns = (((passed.until_ns - passed.start_ns) as f64 * share) as i64).min(left_ns);
            book(passed.root, ns);
            (left_ns, most) = (left_ns - ns, most.max((ns, passed.root)));
        }
        let region = (self.region_of)(wait.cause, wait.phase, left_ns).unwrap_or(wait.cause_region);
        book((wait.cause, region), left_ns);
        let root = if left_ns >= length_ns - left_ns { (wait.cause, region) } else { most.1 };
        if let Some(sum_ns) =
            account.region_direct_ns.get_mut(wait.cause_region.index()).filter(|_| counts)
        {
            *sum_ns += length_ns;
            account.direct_ns[wait.cause.index()] += length_ns;
        }
        let &Wait { start_ns, until_ns, cause, .. } = wait;
        waits[wait.rank.index()].push(Charged { start_ns, until_ns, cause, since, root });
    }

    /// From the batch's last wait back to its start, always on to the rank that was waited for.
    fn follow_path(&mut self, batch: &WaitBatch<'_>) {
        let last = batch.waits.iter().max_by_key(|wait| (wait.until_ns, wait.rank));
        let (mut rank, mut now_ns) = (last.map_or(RankId(0), |wait| wait.rank), batch.span_ns.end);
        // For each rank on the path, how many of its waits are still ahead.
        let mut ahead = BTreeMap::<RankId, usize>::new();
        while now_ns > batch.span_ns.start {
            let waits = &self.waits[rank.index()];
            let count = ahead.entry(rank).or_insert(waits.len());
            *count = waits[..*count].partition_point(|own| own.until_ns <= now_ns);
            let wait = count.checked_sub(1).map(|at| waits[at]);
            let from_ns = wait.map_or(i64::MIN, |own| own.until_ns).max(batch.span_ns.start);
            self.account.path_ns[rank.index()] += now_ns - from_ns;
            (now_ns, *count) = (from_ns, count.saturating_sub(1));
            rank = wait.map_or(rank, |own| own.cause);
        }
    }
}
