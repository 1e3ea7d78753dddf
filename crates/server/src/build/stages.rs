//! What a build's leader asks of each task of a stage, and keeps of its reply.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use ripplecast_control::Catalogue;
use ripplecast_graph::{Partners, Recipe, StretchReport, StretchSpec};
use ripplecast_trace::ServerId;
use tokio::sync::oneshot;

use super::Placement;
use super::pass::{Seat, Tasks};
use super::rest::Rest;
use super::slices::{BINS, bins_of};
use super::stretches::{Matched, Windows};
use super::tasks::{Done, Shares, Work};
use super::teams;

/// What it takes one core to read chunks from afar, or to fetch slices and send tiles. See journal/build-traffic.md.
const MOVE_NS_AN_EVENT: u64 = 250;
const MOST_MOVE_COST: Duration = Duration::from_secs(2);

/// Surveying or slicing.
pub(super) struct Reading {
    /// By task.
    pub groups: Vec<Vec<u32>>,
    pub shares: Shares,
    pub partners: Partners,
    /// Is told the shares after so many more tasks.
    early: Option<(usize, oneshot::Sender<Shares>)>,
}

impl Reading {
    pub fn new(groups: Vec<Vec<u32>>) -> Self {
        Self { groups, shares: Shares::new(), partners: Partners::default(), early: None }
    }

    /// Gives the shares so far when three in four tasks are done, unless [`Self::end`] comes first.
    pub fn early_shares(&mut self) -> oneshot::Receiver<Shares> {
        let (sender, shares) = oneshot::channel();
        self.early = Some((self.groups.len() * 3 / 4, sender));
        shares
    }

    pub fn end(&mut self) {
        self.early = None;
    }

    /// Who read each group.
    pub fn readers(&self) -> Vec<ServerId> {
        let mut readers = Vec::new();
        for (&server, tasks) in &self.shares {
            let groups = tasks.iter().flat_map(|&task| &self.groups[task as usize]);
            readers.extend(groups.map(|&group| (group, server)));
        }
        readers.sort_unstable();
        readers.into_iter().map(|(_, server)| server).collect()
    }
}

impl Tasks for Reading {
    /// Among many servers some are always idle, and they would all fetch from the one that is behind.
    fn move_cost(&self, events: u64, servers: usize) -> Duration {
        let ns = if servers > teams::MAX_DIRECT { MOVE_NS_AN_EVENT } else { 0 };
        Duration::from_nanos(events.saturating_mul(ns)).min(MOST_MOVE_COST)
    }

    fn sizes(&self) -> Vec<u32> {
        self.groups.iter().map(|groups| groups.len() as u32).collect()
    }

    fn work(&self, task: u32, _: (u32, &Seat)) -> Work {
        Work::Groups(self.groups[task as usize].clone())
    }

    fn accept(&mut self, task: u32, server: ServerId, done: Done) {
        self.shares.entry(server).or_default().push(task);
        self.early.iter_mut().for_each(|(left, _)| *left = left.saturating_sub(1));
        if let Some((_, sender)) = self.early.take_if(|(left, _)| *left == 0) {
            sender.send(self.shares.clone()).ok();
        }
        if let Done::Sliced(found) = done {
            self.partners.merge(found);
        }
    }
}

/// Building windows. A task's slices are spent once it is known to continue the task before it. Those
/// around any other task are kept, since it may have to be tried again. All are kept while tiles have no copies.
pub(super) struct Matching {
    specs: Vec<StretchSpec>,
    placement: Placement,
    reports: Vec<Option<StretchReport>>,
    /// By task, the bins that it needs, with its warm-up.
    bins: Vec<Range<u32>>,
    /// By bin, how many tasks need it.
    needs: Vec<u32>,
    spent_bins: Vec<u32>,
    rest: Rest,
    /// Those of the largest server.
    cores: u32,
    /// The tasks of whose windows each server has the only copy.
    kept: BTreeMap<ServerId, Vec<u32>>,
}

impl Matching {
    pub fn new(
        recipe: &Recipe,
        specs: Vec<StretchSpec>,
        placement: Placement,
        rest: Rest,
        cores: u32,
    ) -> Self {
        let bins = |spec: &StretchSpec| bins_of(recipe, spec.warm_up_from..spec.windows.end);
        let (bins, mut needs) = (Vec::from_iter(specs.iter().map(bins)), vec![0; BINS as usize]);
        bins.iter().cloned().flatten().for_each(|bin| needs[bin as usize] += 1);
        let reports = vec![None; specs.len()];
        Self {
            specs,
            placement,
            reports,
            bins,
            needs,
            spent_bins: Vec::new(),
            rest,
            cores,
            kept: BTreeMap::new(),
        }
    }

    pub fn reports(self) -> Vec<StretchReport> {
        self.reports.into_iter().map(|report| report.expect("every task is done")).collect()
    }
}

impl Tasks for Matching {
    /// The seat that it was meant for has its slices already, and in a large build would send no tiles.
    fn move_cost(&self, events: u64, _: usize) -> Duration {
        let ns = if self.rest == Rest::Later { MOVE_NS_AN_EVENT } else { 0 };
        (Duration::from_nanos(events.saturating_mul(ns)) / self.cores).min(MOST_MOVE_COST)
    }

    fn sizes(&self) -> Vec<u32> {
        self.specs.iter().map(|spec| spec.windows.len() as u32).collect()
    }

    fn work(&self, task: u32, (seat, Seat { home, .. }): (u32, &Seat)) -> Work {
        let spec = self.specs[task as usize].clone();
        let last = if home.contains(&task) && spec.is_first_try() { home.end - 1 } else { task };
        let (until, spent_bins) = (self.specs[last as usize].windows.end, self.spent_bins.clone());
        let placement = self.placement.around(&spec.windows);
        Work::Windows(Windows { spec, placement, seat, until, spent_bins, rest: self.rest })
    }

    fn accept(&mut self, task: u32, _: ServerId, done: Done) {
        let Done::Matched(Matched { report, keepers }) = done else {
            panic!("a task of matching gave no report")
        };
        keepers.into_iter().for_each(|keeper| self.kept.entry(keeper).or_default().push(task));
        let task = task as usize;
        let before = task.checked_sub(1).and_then(|before| self.reports[before].as_ref());
        if self.rest == Rest::Now && before.is_some_and(|before| report.continues(before)) {
            for bin in self.bins[task].clone() {
                self.needs[bin as usize] -= 1;
                self.spent_bins.extend((self.needs[bin as usize] == 0).then_some(bin));
            }
        }
        self.reports[task] = Some(report);
    }

    fn take_lost(&mut self, catalogue: &Catalogue) -> BTreeSet<u32> {
        let gone = self.kept.extract_if(.., |&keeper, _| !catalogue.is_at_work(keeper));
        let lost = BTreeSet::from_iter(gone.flat_map(|(_, tasks)| tasks));
        if !lost.is_empty() {
            self.kept.values_mut().for_each(|tasks| tasks.retain(|task| !lost.contains(task)));
        }
        lost
    }
}
