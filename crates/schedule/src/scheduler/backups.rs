//! Backups for tasks that straggle.
//!
//! A backup takes only a worker group that has nothing else to do, so it cannot add to a backlog. The
//! groups that hold a straggler's copies each back up their own part, so that none asks it for tiles.

use std::ops::Range;
use std::time::{Duration, Instant};

use super::{Held, LEAST_STRAGGLE, Running, Scheduler};

/// A task straggles once it has taken this many times the usual time.
const STRAGGLER_FACTOR: f64 = 2.;
/// The least wait for groups that have the task's data, and so take nobody else's time.
const LEAST_STRAGGLE_NEARBY: Duration = Duration::from_millis(60);

impl Scheduler {
    pub(super) fn back_up_stragglers(&mut self, now: Instant) {
        let is_idle = |&group: &usize| self.tasks_of(group).is_empty();
        let idle = Vec::from_iter((0..self.groups.len()).filter(is_idle));
        let Some(pace) = self.usual_pace().filter(|_| !idle.is_empty()) else { return };
        let single = self.running.iter().filter(|(_, task)| task.twins.is_empty());
        let single = Vec::from_iter(single.map(|(&id, task)| (id, task.since, task.events)));
        let afar = LEAST_STRAGGLE * self.patience;
        for (least, is_nearby) in [(LEAST_STRAGGLE_NEARBY, true), (afar, false)] {
            for &(id, since, events) in &single {
                let allowed = Duration::from_secs_f64(STRAGGLER_FACTOR * pace * events as f64);
                if self.is_due(now, since + allowed.max(least)) {
                    let helpers = self.helpers(&self.running[&id], &idle, is_nearby);
                    for (group, pieces) in helpers.unwrap_or_default() {
                        self.start(now, group, pieces, Some(id));
                    }
                }
            }
        }
    }

    /// Those of the `idle` groups that can back up all of a task between them, each with its part.
    fn helpers(
        &self,
        task: &Running,
        idle: &[usize],
        is_nearby: bool,
    ) -> Option<Vec<(usize, Range<usize>)>> {
        let may_help = |&&group: &&usize| {
            self.tasks_of(group).is_empty()
                && !task.servers.iter().any(|it| self.groups[group].servers.contains(it))
        };
        let idle = idle.iter().filter(may_help).filter(|_| task.twins.is_empty());
        let (mut found, Range { mut start, end }) = (Vec::new(), task.pieces.clone());
        while start < end {
            let reach = |&group: &usize| {
                let Held { home, copies, .. } = &self.held[group];
                let held = copies.iter().chain([home]).find(|own| own.contains(&start));
                held.map(|own| (group, start..own.end.min(end)))
            };
            let any = || idle.clone().next().filter(|_| !is_nearby).map(|&it| (it, start..end));
            let (group, pieces) = idle.clone().find_map(reach).or_else(any)?;
            start = pieces.end;
            found.push((group, pieces));
        }
        Some(found)
    }
}
