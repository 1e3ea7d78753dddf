//! Task farms, in which workers take tasks as they become free and so make up for each other.
//!
//! A replay keeps who did which task, so it cannot show what one worker's loss cost. Here the tasks are
//! dealt anew, as if each worker's were all equally long.

use itertools::Itertools;
use ripplecast_sim::loss::{LossTable, Selected, TimeKind};
use ripplecast_trace::RankId;

/// Tasks are not equally long, so a worker's pace may be off by this share.
const UNEVEN_SHARE: f64 = 0.005;
/// The end moves by this share of a task besides, since the workers do not begin together.
const LAST_TASK_SHARE: f64 = 0.35;
/// So many other stalls are looked at.
const MOST_STALLS: usize = 4;

#[derive(Clone, Copy)]
struct Worker {
    tasks: f64,
    task_ns: f64,
    stalled_ns: f64,
}

impl Worker {
    fn new(table: &LossTable, rank: RankId) -> Self {
        let totals = table.totals_of(rank).iter().filter(|total| !total.0.kind.is_call());
        let main =
            totals.clone().filter(|it| it.0.kind == TimeKind::Compute).max_by_key(|it| it.1.ns);
        let tasks = main.map_or(1, |total| total.1.pieces) as f64;
        let delays = table.delays_of(rank).iter().filter(|delay| !delay.column.kind.is_call());
        let stalled_ns = delays.map(|delay| delay.excess_ns).sum::<i64>() as f64;
        let task_ns = (totals.map(|total| total.1.ns).sum::<i64>() as f64 - stalled_ns) / tasks;
        Self { tasks, task_ns: task_ns.max(1.), stalled_ns }
    }

    fn busy_ns(&self) -> f64 {
        self.stalled_ns + self.tasks * self.task_ns
    }

    /// How many tasks it has begun by some time. Its stalls come in the first.
    fn begun(&self, by_ns: f64) -> f64 {
        ((by_ns - self.stalled_ns).max(0.) / self.task_ns).floor() + 1.
    }
}

/// How long all tasks take if each goes to the first worker that is free.
fn dealt_ns(workers: &[Worker], most_ns: f64) -> f64 {
    let tasks = workers.iter().map(|worker| worker.tasks).sum::<f64>();
    // Finds when the last task is dealt, by bisection.
    let (mut early_ns, mut late_ns) = (0f64, 2. * most_ns);
    while late_ns - early_ns > most_ns * 1e-9 {
        let middle_ns = early_ns.midpoint(late_ns);
        let is_enough = workers.iter().map(|worker| worker.begun(middle_ns)).sum::<f64>() >= tasks;
        *if is_enough { &mut late_ns } else { &mut early_ns } = middle_ns;
    }
    let ends_ns = workers.iter().map(|it| it.stalled_ns + it.begun(late_ns) * it.task_ns);
    ends_ns.fold(0., f64::max)
}

/// What dealing the tasks anew saves.
pub(super) struct Saving<'a> {
    pub workers: &'a [RankId],
    /// Of their time.
    pub share: f64,
    /// How much later and how much earlier the farm may end.
    pub errors_ns: [i64; 2],
    /// The workers that still stall, each with how much later the farm ends if that is in its last task.
    pub stalls: Vec<(RankId, i64)>,
}

/// Without some entries, if those are of a farm's workers.
pub(super) fn saving<'a>(table: &'a LossTable, selected: &Selected) -> Option<Saving<'a>> {
    let delays = selected.delays.iter().map(|(it, _)| (it.rank, it.column, it.excess_ns, 0));
    let levels = selected.levels.iter().map(|(it, _)| (it.rank, it.column, 0, it.excess_ns));
    let lost = delays.chain(levels).filter(|it| !it.1.kind.is_call());
    saving_without(
        table,
        lost.map(|(rank, _, stalled_ns, slower_ns)| (rank, stalled_ns, slower_ns)),
    )
}

/// Takes what ranks lost in stalls, and what they lost in all their tasks.
pub(super) fn saving_without(
    table: &LossTable,
    lost: impl Iterator<Item = (RankId, i64, i64)>,
) -> Option<Saving<'_>> {
    let mut lost = lost.peekable();
    let farm = Some(table.peers_of(lost.peek()?.0)).filter(|peers| peers.master.is_some())?;
    let was = Vec::from_iter(farm.ranks.iter().map(|&rank| Worker::new(table, rank)));
    let mut workers = was.clone();
    for (rank, stalled_ns, slower_ns) in lost {
        let worker = &mut workers[farm.ranks.binary_search(&rank).ok()?];
        worker.stalled_ns -= stalled_ns as f64;
        worker.task_ns = (worker.task_ns - slower_ns as f64 / worker.tasks).max(1.);
    }
    // The real farm's end counts, since a stall or a slow worker may have had the last task.
    let end_ns = was.iter().map(Worker::busy_ns).fold(1., f64::max);
    // No worker stood idle while tasks were left, so one that computed less took longer to fetch them.
    let dealing_ns =
        was.iter().filter(|it| it.stalled_ns == 0.).map(Worker::busy_ns).fold(0., f64::max);
    let last_ns = was.iter().map(|worker| worker.task_ns).fold(0., f64::max);
    for (worker, was) in workers.iter_mut().zip(&was) {
        worker.task_ns += (dealing_ns - last_ns - was.busy_ns()).max(0.) / was.tasks;
    }
    let ends_ns = [0., UNEVEN_SHARE, -UNEVEN_SHARE].map(|share| {
        let paces = workers.iter().zip([1. + share, 1. - share].into_iter().cycle());
        let uneven =
            paces.map(|(worker, pace)| Worker { task_ns: pace * worker.task_ns, ..*worker });
        dealt_ns(&Vec::from_iter(uneven), end_ns)
    });
    let [late_ns, early_ns] =
        [f64::max, f64::min].map(|pick| ends_ns.into_iter().fold(ends_ns[0], pick));
    let likeliest_ns = ends_ns[0];
    // Where a stall is left, the real farm's luck may stay with it.
    let has_stall = workers.iter().any(|worker| worker.stalled_ns > 0.);
    let luck_ns = if has_stall { (end_ns - dealt_ns(&was, end_ns)).max(0.) } else { 0. };
    let errors_ns = [late_ns - likeliest_ns + luck_ns, likeliest_ns - early_ns];
    let stalled = (0..workers.len()).filter(|&at| workers[at].stalled_ns > 0.);
    let stalled = stalled.k_largest_by_key(MOST_STALLS, |&at| workers[at].stalled_ns as i64);
    let stalls = stalled.map(|at| {
        let mut workers = workers.clone();
        let stalled_ns = std::mem::take(&mut workers[at].stalled_ns);
        (farm.ranks[at], (dealt_ns(&workers, end_ns) + stalled_ns - likeliest_ns) as i64)
    });
    Some(Saving {
        workers: &farm.ranks,
        stalls: stalls.collect(),
        share: (1. - likeliest_ns / end_ns).max(0.),
        errors_ns: errors_ns.map(|ns| (ns + LAST_TASK_SHARE * last_ns) as i64),
    })
}
