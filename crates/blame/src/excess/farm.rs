//! Task farms, in which workers take tasks as they become free and so make up for each other.
//!
//! A replay keeps who did which task, so it cannot show what one worker's loss cost. Here the tasks
//! are dealt anew, and the gain is given as the share that all workers' time would shrink by.

use std::collections::BTreeMap;

use ripplecast_sim::Activity;
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::{Epoch, Excess, Overrun, Slowdown};
use crate::stats::median;
use crate::thresholds::{CLOSE, FEWEST, SAME_ROLE};
use crate::{Result, Run};

/// All that one rank did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub calls: u64,
    /// Its steps, or without steps the pieces of its main region.
    pub repeats: u64,
    /// What is expected of those, and all its compute.
    pub usual_ns: i64,
    pub busy_ns: i64,
}

impl Totals {
    pub fn add(&mut self, other: &Self) {
        (self.calls, self.repeats) = (self.calls + other.calls, self.repeats + other.repeats);
        self.usual_ns += other.usual_ns;
        self.busy_ns += other.busy_ns;
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Farm {
    /// Each with its time in overruns.
    pub workers: BTreeMap<RankId, (Totals, f64)>,
    /// The mean task of the workers that are not slow.
    task_ns: f64,
}

impl Excess {
    /// The workers of a rank that computes little and takes part in all their calls, if they did
    /// unlike numbers of tasks in about the same time.
    pub(super) fn find_farm(&self) -> Option<Farm> {
        let (&master, own) = self.totals.iter().max_by_key(|own| own.1.calls)?;
        let mut stalled_ns = BTreeMap::<RankId, f64>::new();
        for own in self.overruns.iter().filter(|own| own.activity == Activity::Compute) {
            *stalled_ns.entry(own.rank).or_default() += f64::from(own.excess_ns);
        }
        // A stall may have left a worker no time for more than one task.
        let worker = |(&rank, &totals): (&RankId, &Totals)| {
            let stalled_ns = stalled_ns.get(&rank).copied().unwrap_or(0.);
            let takes_part =
                totals.calls > 2 * FEWEST as u64 || totals.calls > 0 && stalled_ns > 0.;
            (rank != master && takes_part).then_some((rank, (totals, stalled_ns)))
        };
        let workers = BTreeMap::from_iter(self.totals.iter().filter_map(worker));
        let calls: u64 = workers.values().map(|it| it.0.calls).sum();
        let busy_ns = f64::from(median(workers.values().map(|it| it.0.busy_ns as f32)));
        let keeps_up = |(it, stalled_ns): &(Totals, f64)| {
            (it.busy_ns as f64 - stalled_ns) * (1. - 4. / it.calls as f64) <= 1.1 * busy_ns
        };
        let is_farm = own.calls.min(calls) as f32 >= SAME_ROLE * own.calls.max(calls) as f32
            && 2 * own.usual_ns.min(own.busy_ns) < busy_ns as i64 * workers.len() as i64
            && workers.values().any(|it| it.0.calls * workers.len() as u64 != calls)
            && workers.values().all(keeps_up);
        let plain = workers.iter().filter(|own| self.slowdowns.iter().all(|it| it.rank != *own.0));
        let [ns, tasks] = plain.fold([0.; 2], |[ns, tasks], (_, (own, stalled_ns))| {
            [ns + own.busy_ns as f64 - stalled_ns, tasks + own.repeats as f64]
        });
        is_farm.then_some(Farm { workers, task_ns: ns / tasks.max(1.) })
    }

    /// The table of a run that `seems` to be a farm.
    ///
    /// Ranks in lockstep around a master look like a farm that works in rounds. But none does less
    /// than most, and they wait for one that is late, so a replay without their faults gives about
    /// as much back as dealing anew.
    pub(super) fn into_farm(mut self, run: &Run, seems: &Farm) -> Result<Self> {
        let calls = || seems.workers.values().map(|own| own.0.calls);
        let fewest = calls().min();
        let none_did_less = 2 * calls().filter(|&it| Some(it) == fewest).count() > calls().len();
        let in_lockstep = none_did_less.then(|| self.clone());
        // The steps that were found in a farm are each worker's own tasks, and say nothing of the others'.
        if run.summary.plan.steps_are_found && Epoch::all(run).iter().any(Epoch::has_rows) {
            self = run.table(false)?.sorted();
        }
        self.farm = self.find_farm();
        let (Some(farm), Some(in_lockstep)) = (&self.farm, in_lockstep) else { return Ok(self) };
        let (overruns, slowdowns) = self.faults();
        let dealt_ns = (1. - farm.kept(overruns, slowdowns)) * run.summary.outline.total().0 as f64;
        let (overruns, slowdowns) = in_lockstep.faults();
        let mends = overruns.map(Overrun::amendment).chain(slowdowns.map(Slowdown::amendment));
        let mends = mends.filter(|own| farm.workers.contains_key(&own.rank));
        let replayed_ns = run.replay(mends.collect(), false)?.gain_ns;
        Ok(if f64::from(CLOSE) * replayed_ns as f64 > dealt_ns { in_lockstep } else { self })
    }
}

/// A worker whose tasks all take equally long, but for one stall.
#[derive(Clone, PartialEq)]
struct Worker {
    task_ns: f64,
    stalled_ns: f64,
}

impl Farm {
    /// The share of the farm's time that is left without some of its workers' losses.
    pub fn kept<'a>(
        &self,
        overruns: impl Iterator<Item = &'a Overrun>,
        slowdowns: impl Iterator<Item = &'a Slowdown>,
    ) -> f64 {
        let worker = |(own, stalled_ns): &(Totals, f64)| Worker {
            task_ns: (own.busy_ns as f64 - stalled_ns) / own.repeats.max(1) as f64,
            stalled_ns: *stalled_ns,
        };
        let mut workers =
            BTreeMap::from_iter(self.workers.iter().map(|(&rank, own)| (rank, worker(own))));
        let was = workers.clone();
        for own in overruns.filter(|own| own.activity == Activity::Compute) {
            workers.entry(own.rank).and_modify(|it| it.stalled_ns -= f64::from(own.excess_ns));
        }
        for own in slowdowns.filter(|own| own.activity == Activity::Compute) {
            let tasks = self.workers.get(&own.rank).map_or(1, |it| it.0.repeats.max(1));
            workers.entry(own.rank).and_modify(|it| match own.is_throughout {
                true => it.task_ns = it.task_ns.min(self.task_ns),
                false => it.task_ns -= f64::from(own.excess_ns) / tasks as f64,
            });
        }
        if workers == was {
            return 1.;
        }
        // The real farm's end counts, since a stall or a slow worker may have had the last task.
        let busy_ns = |own: &(Totals, f64)| own.0.busy_ns as f64;
        let end_ns = self.workers.values().map(busy_ns).fold(1., f64::max);
        // No worker stood idle while tasks were left, so one that computed less took longer to fetch them.
        let plain = self.workers.values().filter(|own| own.1 == 0.);
        let dealing_ns = plain.map(busy_ns).fold(0., f64::max);
        let last_ns = was.values().map(|own| own.task_ns).fold(0., f64::max);
        for (worker, own) in workers.values_mut().zip(self.workers.values()) {
            worker.task_ns +=
                (dealing_ns - last_ns - busy_ns(own)).max(0.) / own.0.repeats.max(1) as f64;
        }
        (self.dealt_ns(&workers) / end_ns).min(1.)
    }

    /// How long the tasks take if each goes to the first worker that is free.
    fn dealt_ns(&self, workers: &BTreeMap<RankId, Worker>) -> f64 {
        let tasks: u64 = self.workers.values().map(|own| own.0.repeats).sum();
        let was_ns = 2. * self.workers.values().map(|own| own.0.busy_ns as f64).fold(1., f64::max);
        // Finds when the last task is dealt, by bisection.
        let begun = |own: &Worker, by_ns: f64| {
            ((by_ns - own.stalled_ns).max(0.) / own.task_ns.max(1.)).floor() + 1.
        };
        let (mut early_ns, mut late_ns) = (0f64, was_ns);
        while late_ns - early_ns > was_ns * 1e-9 {
            let middle_ns = early_ns.midpoint(late_ns);
            let is_enough =
                workers.values().map(|own| begun(own, middle_ns)).sum::<f64>() >= tasks as f64;
            *if is_enough { &mut late_ns } else { &mut early_ns } = middle_ns;
        }
        let ends_ns =
            workers.values().map(|own| own.stalled_ns + begun(own, late_ns) * own.task_ns);
        ends_ns.fold(1., f64::max)
    }
}
