//! Finds how long a rank's [remnant](crate::remnant) has to be.

use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::synchronises;
use crate::read::{Batch, Call, Counter, Role, is_mpi, side_of};

/// Halves of one rank whose partners have closed theirs, and so may have waited for them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Debt {
    /// See [`side_of`].
    pub side: u64,
    pub is_receive: bool,
    pub numbers: Range<u32>,
    /// No partner waited for longer.
    pub due_ns: i64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Debts {
    pub by_rank: FxHashMap<u32, Vec<Debt>>,
    /// No remnant goes further. A send whose record is lost would else take its rank to its end.
    pub limit_ns: i64,
}

/// What a rank's debts come to.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Owing {
    /// Until when it must go on.
    pub needed_ns: Option<i64>,
    /// When the last of the receives that it has never posted falls due.
    pub unreceived_ns: Option<i64>,
    /// The same for all else that it has not done.
    pub unpaid_ns: Option<i64>,
}

pub(super) struct Debtor {
    /// By side, with the numbers that are still to come.
    debts: FxHashMap<u64, Debt>,
    limit_ns: i64,
    /// By ordinal, when each owed request that is open falls due.
    open: FxHashMap<u32, i64>,
    needed_ns: Option<i64>,
}

impl Debtor {
    pub fn new(debts: &Debts, rank: u32) -> Option<Self> {
        let own = debts.by_rank.get(&rank)?.iter().map(|debt| (debt.side, debt.clone()));
        let (limit_ns, open) = (debts.limit_ns, FxHashMap::default());
        Some(Self { debts: own.collect(), limit_ns, open, needed_ns: None })
    }

    /// Takes note of what was posted before a checkpoint.
    pub fn resume(&mut self, counters: &[Counter]) {
        for (unused_ordinal, counter) in (0..=u32::MAX).rev().zip(counters) {
            if let Some(debt) = self.debts.get_mut(&side_of(counter.channel, counter.role.sends()))
            {
                if counter.unended > 0 && debt.numbers.start < counter.posted {
                    self.open.insert(unused_ordinal, debt.due_ns);
                }
                debt.numbers.start = debt.numbers.start.max(counter.posted);
            }
        }
    }

    pub fn read(&mut self, batch: &Batch) {
        let mut halves = (batch.first_ordinal..).zip(&batch.halves);
        let mut closes = batch.closes.iter();
        for call in (0..batch.kind.len()).map(|index| batch.call(index)) {
            // Any call may be the one that moves a request along.
            let mut is_needed =
                is_mpi(call.kind.op) && self.open.values().any(|&due_ns| call.start_ns <= due_ns);
            for (ordinal, half) in halves.by_ref().take(call.kind.opens as usize) {
                let route = &batch.routes[half.route as usize];
                let debt = self.debts.get_mut(&side_of(route.channel, route.role.sends()));
                let Some(debt) = debt.filter(|debt| debt.numbers.contains(&half.number)) else {
                    continue;
                };
                // These came in time, whatever the clocks say.
                let is_certain = route.role.sends()
                    || matches!(route.role, Role::Collective(kind) if synchronises(kind));
                if route.role != Role::Probe {
                    debt.numbers.start = half.number + 1;
                }
                if is_certain || call.start_ns <= debt.due_ns {
                    self.open.insert(ordinal, debt.due_ns);
                    is_needed = true;
                }
            }
            if is_needed {
                self.keep(&call);
            }
            for ordinal in closes.by_ref().take(call.kind.closes as usize) {
                self.open.remove(ordinal);
            }
            if !is_needed && is_mpi(call.kind.op) {
                self.open.clear();
            }
        }
    }

    fn keep(&mut self, call: &Call) {
        let whole_ns = Some(call.end_ns).filter(|&end_ns| end_ns <= self.limit_ns);
        let begun_ns = Some(call.start_ns + 1).filter(|_| call.start_ns <= self.limit_ns);
        self.needed_ns = self.needed_ns.max(whole_ns).max(begun_ns);
    }

    pub fn finish(self) -> Owing {
        let unposted = |is_receive: bool| {
            let is_left = |debt: &&Debt| debt.is_receive == is_receive && !debt.numbers.is_empty();
            self.debts.values().filter(is_left).map(|debt| debt.due_ns).max()
        };
        let unpaid_ns = self.open.values().copied().max().max(unposted(false));
        Owing { needed_ns: self.needed_ns, unreceived_ns: unposted(true), unpaid_ns }
    }
}
