//! The entries of the loss table in one step, sorted by the rank that they are charged to.
//!
//! Time in a call may be a wait that no edge shows. So it goes to a rank that lost as much outside its
//! calls in that step, or else to its own rank if no other has its like, or else to nobody.

use std::cmp::Reverse;

use ripplecast_sim::loss::thresholds::{DEVIATIONS, MOST_SCATTER, PAUSE_NS};
use ripplecast_sim::loss::{Column, Delay, LossTable, Slowdown, TimeKind};
use ripplecast_tile::{GraphPlan, Phase};
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;

use crate::answer::Evidence;
use crate::flights::{UNLINKED_WAIT_NS, explains};
use crate::{Result, Run, evidence};

/// A call that lost under one part in so many of a stall did not wait for it.
const HELD_PARTS: i64 = 16;

/// One step's part of a delay or of a slowdown.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Entry<'a> {
    Delay(&'a Delay),
    /// With its rank, if only one runs that region and other ranks did not slow down alike.
    Slowdown(&'a Slowdown, Option<RankId>),
}

impl<'a> Entry<'a> {
    pub fn all_in(table: &'a LossTable, phase: Phase) -> impl Iterator<Item = Self> {
        let slowdowns =
            table.slowdowns_in(phase).map(|slowdown| Self::of_slowdown(table, slowdown));
        table.delays_in(phase).map(Self::Delay).chain(slowdowns)
    }

    pub fn of_slowdown(table: &LossTable, slowdown: &'a Slowdown) -> Self {
        let runs_it =
            |rank: &&RankId| table.columns_of(**rank).any(|column| column == slowdown.column);
        let peers = table.peers[slowdown.peers as usize].ranks.iter();
        let is_like = |other: &Slowdown| {
            other.ranks > 1
                && other.column.kind == slowdown.column.kind
                && 2 * other.excess_ns >= slowdown.excess_ns
        };
        // One short series may hide how widely its rank scatters, which the other ranks show.
        let scatter = table.bound.share.min(DEVIATIONS * MOST_SCATTER);
        let stands_out = slowdown.excess_ns as f64 >= scatter * slowdown.usual.ns as f64;
        let is_alone = slowdown.ranks == 1
            && stands_out
            && !slowdown.has_company
            && !table.slowdowns_in(slowdown.phase).any(is_like);
        let mut ranks = peers.take_while(|_| is_alone).filter(runs_it);
        Self::Slowdown(slowdown, ranks.next().filter(|_| ranks.next().is_none()).copied())
    }

    pub fn rank(self) -> Option<RankId> {
        match self {
            Self::Delay(delay) => Some(delay.rank),
            Self::Slowdown(_, rank) => rank,
        }
    }

    pub fn column(self) -> Column {
        match self {
            Self::Delay(delay) => delay.column,
            Self::Slowdown(slowdown, _) => slowdown.column,
        }
    }

    pub fn excess_ns(self) -> i64 {
        match self {
            Self::Delay(delay) => delay.step_ns(),
            Self::Slowdown(slowdown, _) => slowdown.excess_ns,
        }
    }

    pub fn reference_ns(self) -> i64 {
        match self {
            Self::Delay(delay) => delay.reference.ns / i64::from(delay.steps()),
            Self::Slowdown(slowdown, _) => slowdown.usual.ns,
        }
    }

    pub fn pieces(self) -> u64 {
        match self {
            Self::Delay(delay) => delay.spent.pieces / u64::from(delay.steps()),
            Self::Slowdown(slowdown, _) => slowdown.median.pieces,
        }
    }

    /// The part of its excess that lies in one of its pieces.
    pub fn excess_in(self, piece_ns: i64) -> i64 {
        match self {
            Self::Delay(delay) => delay.excess_in(piece_ns),
            Self::Slowdown(Slowdown { excess_ns, median, .. }, _) => {
                (piece_ns as f64 * *excess_ns as f64 / median.ns.max(1) as f64) as i64
            }
        }
    }

    /// Of a stretch, it has all the steps.
    pub fn evidence(self, of: (&GraphPlan, &LossTable)) -> Vec<Evidence> {
        match self {
            Self::Delay(delay) => evidence::of_delays(of, [delay]),
            Self::Slowdown(slowdown, _) => evidence::of_slowdowns(of, [slowdown]),
        }
    }

    /// Whether it is in no incident: what most ranks lost outside their calls, and what the network took.
    pub fn is_shared(self) -> bool {
        self.column().kind == TimeKind::Transfers || self.rank().is_none() && !self.is_in_calls()
    }

    fn is_in_calls(self) -> bool {
        self.column().kind == TimeKind::Calls
    }

    /// A rank that waits longer may pause longer between its polls.
    fn may_be_waiting(self) -> bool {
        self.is_in_calls() || self.column().kind == TimeKind::Polling
    }
}

/// What is charged to one rank, or to nobody, in one step.
#[derive(Clone, Debug)]
pub(crate) struct Incident<'a> {
    pub phase: Phase,
    /// `None` has the calls that several ranks lost time in, with no stall beside them.
    pub rank: Option<RankId>,
    /// Largest first.
    pub entries: Vec<Entry<'a>>,
    /// The calls of other ranks that overran beside it.
    pub held: Vec<Entry<'a>>,
    size_ns: i64,
}

/// What each rank lost in some entries, and under `None` what most ranks did.
pub(crate) fn by_rank<'a>(
    entries: impl Iterator<Item = Entry<'a>>,
) -> FxHashMap<Option<RankId>, i64> {
    let mut sums_ns = FxHashMap::default();
    entries.for_each(|entry| *sums_ns.entry(entry.rank()).or_default() += entry.excess_ns());
    sums_ns
}

impl<'a> Incident<'a> {
    /// Largest first.
    pub fn all_in(table: &'a LossTable, phase: Phase) -> Vec<Self> {
        let mut entries = Vec::from_iter(Entry::all_in(table, phase));
        entries.retain(|entry| !entry.is_shared());
        entries.sort_by_cached_key(|entry| Reverse(entry.excess_ns()));
        let [waited_ns, stalled_ns] = [true, false].map(|wanted| {
            by_rank(entries.iter().copied().filter(|it| it.may_be_waiting() == wanted))
        });
        let worst = stalled_ns.iter().max_by_key(|&(rank, ns)| (ns, Reverse(rank)));
        let mut in_calls_ns = Vec::from_iter(
            by_rank(entries.iter().copied().filter(|it| it.is_in_calls())).into_values(),
        );
        in_calls_ns.sort_unstable_by_key(|&ns| Reverse(ns));
        let owner = |entry: &Entry| {
            let rank = entry.rank();
            let Some(&ns) = waited_ns.get(&rank).filter(|_| entry.may_be_waiting()) else {
                return rank;
            };
            let has_like =
                rank.is_none() || in_calls_ns.get(1).is_some_and(|&other| 2 * other >= ns);
            // Without steps, a rank's many long calls need not have come with its stall.
            let is_sum = rank.is_some_and(|it| !table.peers_of(it).has_steps) && entry.pieces() > 2;
            match worst {
                _ if is_sum && entry.is_in_calls() && stalled_ns.contains_key(&rank) => None,
                _ if stalled_ns.get(&rank).is_some_and(|&own_ns| 2 * own_ns >= ns) => rank,
                Some((&worst, &stall_ns)) if 2 * stall_ns >= ns && HELD_PARTS * ns >= stall_ns => {
                    worst
                }
                _ if entry.is_in_calls() && has_like => None,
                _ => rank,
            }
        };
        let mut all = FxHashMap::default();
        for entry in entries.iter().copied() {
            let rank = owner(&entry);
            let new = || Self { phase, rank, entries: Vec::new(), held: Vec::new(), size_ns: 0 };
            let incident = all.entry(rank).or_insert_with(new);
            match rank.is_none() || rank == entry.rank() {
                true => incident.entries.push(entry),
                false => incident.held.push(entry),
            }
        }
        let mut all = Vec::from_iter(all.into_values());
        for Self { rank, entries, size_ns, .. } in &mut all {
            *size_ns = match rank {
                Some(_) => entries.iter().map(|entry| entry.excess_ns()).sum(),
                None => by_rank(entries.iter().copied()).into_values().max().unwrap_or(0),
            };
        }
        all.sort_unstable_by_key(|incident| (Reverse(incident.size_ns), incident.rank));
        all
    }

    /// The most that one rank lost in it.
    pub fn size_ns(&self) -> i64 {
        self.size_ns
    }

    /// Whether it lies mostly in calls.
    pub fn is_in_calls(&self) -> bool {
        self.entries[0].is_in_calls()
    }

    /// Whether it lies mostly in calls whose flights were no slower than their like, or that may have waited unseen.
    pub fn is_cleared(&self, run: &Run) -> Result<bool> {
        if !self.is_in_calls() {
            return Ok(false);
        }
        let flights = run.flights()?;
        let open_ns = flights.in_phase(self.phase).iter().map(|slower| {
            slower.most_ns
                + Some(slower.unlinked_ns).filter(|&ns| ns > UNLINKED_WAIT_NS).unwrap_or(0)
        });
        Ok(!explains(open_ns.sum(), self.entries[0].excess_ns()))
    }

    /// Whether it lies mostly in calls or between polls.
    pub fn may_be_waiting(&self) -> bool {
        self.entries[0].may_be_waiting()
    }

    /// Whether it may be only the pause in which a polling loop's message came.
    pub fn may_be_late_poll(&self, table: &LossTable) -> bool {
        self.is_in_calls()
            && table.polled.binary_search(&self.entries[0].column().region).is_ok()
            && self.size_ns() <= PAUSE_NS
    }

    /// Whether it may be only a longer pause between two polls.
    pub fn may_be_a_pause(&self) -> bool {
        self.entries[0].column().kind == TimeKind::Polling && self.size_ns() <= PAUSE_NS
    }

    pub fn all_entries(&self) -> impl Iterator<Item = Entry<'a>> {
        self.entries.iter().chain(&self.held).copied()
    }
}
