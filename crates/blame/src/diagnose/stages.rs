//! Where waiting misleads about a bottleneck, as among the stages of a pipeline.
//!
//! Nobody waits for a slow last stage behind eager sends, and ranks wait for every sound stage while the
//! pipeline fills and drains.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use itertools::Itertools;
use ripplecast_sim::loss::TimeKind;
use ripplecast_trace::RankId;

use super::bottlenecks::Work;
use super::case::Case;
use super::thresholds::{FEWEST, LEAST_PARTS};
use crate::Result;
use crate::account::Account;

pub(super) struct Stages<'a> {
    case: &'a Case<'a>,
    /// Of a replay in which no fault holds the path.
    pub account: &'a Account,
    /// By rank and apart from the table's entries: its compute, and all its time but for waiting.
    loads_ns: Vec<i64>,
    busy_ns: Vec<i64>,
    /// By step group, the account of that replay up to its first step and from its last.
    ends: BTreeMap<usize, Account>,
}

impl<'a> Stages<'a> {
    pub fn new(case: &'a Case<'a>, account: &'a Account) -> Self {
        let table = case.table;
        let slowdowns = table.slowdowns.iter().map(|it| ((it.peers, it.column), it.excess_ns));
        let slowdowns_ns = slowdowns.into_grouping_map().sum();
        let mut loads_ns = vec![0; case.plan.ranks() as usize];
        let mut busy_ns = loads_ns.clone();
        let mut add = |rank: RankId, kind: TimeKind, ns: i64| {
            busy_ns[rank.index()] += ns;
            loads_ns[rank.index()] += if kind == TimeKind::Compute { ns } else { 0 };
        };
        for (at, peers) in (0..).zip(&table.peers) {
            for &rank in &peers.ranks {
                for &(column, amount) in table.totals_of(rank) {
                    let lost_ns = slowdowns_ns.get(&(at, column)).unwrap_or(&0);
                    add(rank, column.kind, (amount.ns - lost_ns).max(0));
                }
            }
        }
        table.delays.iter().for_each(|it| add(it.rank, it.column.kind, -it.excess_ns));
        table.levels.iter().for_each(|it| add(it.rank, it.column.kind, -it.excess_ns));
        Self { case, account, loads_ns, busy_ns, ends: BTreeMap::new() }
    }

    /// How much longer the work's ranks set the pace than the mean rank computes, and than the median other rank
    /// does. The account's path starts from the last wait, and so misses ranks that are too busy ever to wait.
    pub fn above_ns(&self, work: &Work) -> [i64; 2] {
        let most_of = |all: &[i64]| work.ranks.iter().map(|it| all[it.index()]).fold(0, i64::max);
        let reach_ns = most_of(&self.busy_ns) + self.case.judged_ns / LEAST_PARTS;
        let held_ns = match self.busy_ns.iter().all(|&ns| ns <= reach_ns) {
            true => self.case.judged_ns,
            false => work.sum_of(&self.account.path_ns),
        };
        let own_ns = most_of(&self.loads_ns);
        let others = (0..).map(RankId).zip(&self.loads_ns);
        let others = others.filter(|it| work.ranks.binary_search(&it.0).is_err());
        let mut others_ns = others.map(|it| *it.1).collect_vec();
        let middle = others_ns.len() / 2;
        let other_ns = *others_ns.select_nth_unstable(middle).1;
        let mean_ns = self.loads_ns.iter().sum::<i64>() / self.loads_ns.len() as i64;
        let judged = |ns: i64| (ns as f64 * self.case.judged_share(work.ranks[0])) as i64;
        [mean_ns, other_ns].map(|ns| held_ns.min(judged(own_ns)) - judged(ns))
    }

    /// Whether every step has the work, but ranks wait for it mostly in the first and the last, and there
    /// for no more than a step's.
    pub fn only_fills(&mut self, work: &Work) -> Result<bool> {
        let Case { run, plan, table, .. } = *self.case;
        let group = plan.group_of(work.ranks[0]);
        let steps = group.steps.len();
        let recurs = table.totals_of(work.ranks[0]).iter().any(|(column, amount)| {
            column.kind == TimeKind::Compute
                && work.region.is_none_or(|it| it == column.region)
                && amount.pieces as usize >= steps
        });
        let judged = (1..steps.saturating_sub(1)).map(|at| group.phase_at(at).0);
        let between = judged.filter(|&it| self.case.judges(it)).count().min(FEWEST) as i64;
        let caused_ns = work.sum_of(&self.account.caused_ns);
        if !recurs
            || between == 0
            || caused_ns / i64::from(plan.ranks()) > 2 * work.sum_of(&self.loads_ns) / steps as i64
        {
            return Ok(false);
        }
        let ends = match self.ends.entry(plan.group_at(group.start_up)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                let (first, last) = (group.phase_at(0), group.phase_at(steps - 1));
                let ends = [(first, group.start_up..=first), (last, last..=group.shut_down())];
                let mut both = Account::default();
                for (_, phases) in ends.into_iter().filter(|it| self.case.judges(it.0.0)) {
                    both.merge(run.mended(&self.case.ideal(), Some(phases))?.account);
                }
                place.insert(both)
            }
        };
        // Fewer steps between the ends stand for that many, or work that every step waits for would pass too.
        let ends_ns = work.sum_of(&ends.caused_ns);
        Ok(between * ends_ns > FEWEST as i64 * (caused_ns - ends_ns))
    }
}
