//! Which windows a group with a free slot takes.
//!
//! Its own come first, unless it has copies of a home that will end much later. Then come those that
//! it has copies of, and last any others.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::{Duration, Instant};

use super::{Held, LEAST_STRAGGLE, Scheduler, WorkerGroup};

/// Sending data costs its holder much of what the task would. So windows that have two holders go
/// to a third group only if theirs have this much left to do, or once it has long been idle.
const LEAST_BACKLOG: Duration = Duration::from_millis(500);
/// A group turns from its own home to one that will take this many times as long.
const RELIEF_FACTOR: f64 = 1.4;

/// Where a group looks for its next task.
#[derive(Clone, Copy)]
enum Source {
    Home,
    Copies,
    Afar,
}

impl Scheduler {
    pub(super) fn fill_slots(&mut self, now: Instant) {
        if !self.queue.has_ready() {
            return;
        }
        let slots = self.slots();
        let has_room = |&group: &usize| self.tasks_of(group).len() < self.groups[group].slots;
        let free: Vec<usize> = (0..self.groups.len()).filter(has_room).collect();
        let most_slots = free.iter().map(|&group| self.groups[group].slots).max().unwrap_or(0);
        // What no group may take from afar is the same for all of them.
        let mut is_any_left = [true; 2];
        for source in [Source::Home, Source::Copies, Source::Afar] {
            for (slot, &group) in
                (0..most_slots).flat_map(|slot| free.iter().map(move |it| (slot, it)))
            {
                if self.tasks_of(group).len() > slot || slot >= self.groups[group].slots {
                    continue;
                }
                let events = self.portion(slots);
                let pieces = match source {
                    Source::Home => self.relieve(group).or_else(|| self.take_own(group, events)),
                    Source::Copies => self.take_copied(group, events),
                    Source::Afar => {
                        let is_bored = self.has_long_been_idle(now, group);
                        let is_any_left = &mut is_any_left[usize::from(is_bored)];
                        let pieces =
                            is_any_left.then(|| self.take_afar(is_bored, events)).flatten();
                        *is_any_left = pieces.is_some();
                        pieces
                    }
                };
                if let Some(pieces) = pieces {
                    self.start(now, group, pieces, None);
                }
            }
        }
    }

    fn fullest<'a>(&self, of: impl IntoIterator<Item = &'a Range<usize>>) -> Option<Range<usize>> {
        let sized = of.into_iter().map(|part| (self.queue.ready_events(part), part));
        let ready = sized.filter(|(_, part)| self.queue.has_ready_in(part));
        ready.max_by_key(|&(events, part)| (events, Reverse(part.start))).map(|it| it.1.clone())
    }

    /// Where others have copies, each is left something to take until the end.
    fn take_own(&mut self, group: usize, events: u64) -> Option<Range<usize>> {
        let Held { home, parts, .. } = &self.held[group];
        if parts.is_empty() {
            let mut parts = self.idle_parts(group).into_iter().chain([home.clone()]);
            return parts.find_map(|part| self.queue.take_first(part, events));
        }
        let share = self.queue.ready_events(home) / (self.groups[group].slots as u64 + 1);
        let part = self.fullest(parts)?;
        if 2 * self.queue.events(&part) <= self.least_events {
            let events = share.max(self.least_events).min(self.most_events);
            return self.queue.take_first(home.clone(), events);
        }
        let most = if self.paces.is_empty() { self.least_events } else { self.most_events };
        let share = share.min(self.queue.ready_events(&part) * 2 / 3);
        self.queue.take_first(part, share.min(most))
    }

    /// How long a group will take over its tasks and its home, in units of the time so far. Its oldest
    /// task counts as done, so that a long one does not make it look slow.
    fn backlog(&self, group: usize) -> f64 {
        let mut taken = self.tasks_of(group).iter().map(|id| self.running[id].events);
        let finished = self.finished.get(&self.groups[group].servers[0]).copied().unwrap_or(0);
        let done = finished + taken.next().unwrap_or(0);
        let left = self.queue.ready_events(&self.held[group].home) + taken.sum::<u64>();
        left as f64 / done.max(1) as f64
    }

    /// Of a group's copies that are ready, that of the home with the longest backlog, and that.
    fn furthest_behind(&self, group: usize) -> Option<(f64, Range<usize>)> {
        let backlog = |copy: &Range<usize>| {
            let owner = self.held.iter().position(|own| own.home.contains(&copy.start));
            (owner.map_or(f64::MAX, |owner| self.backlog(owner)), copy.clone())
        };
        let copies = self.held[group].copies.iter().filter(|copy| self.queue.has_ready_in(copy));
        copies.map(backlog).max_by(|a, b| a.0.total_cmp(&b.0))
    }

    /// Helps a slower group while others can still take this one's own windows.
    fn relieve(&mut self, group: usize) -> Option<Range<usize>> {
        let Held { home, parts, .. } = &self.held[group];
        let has_pace = self.finished.contains_key(&self.groups[group].servers[0]);
        if parts.is_empty() || !has_pace || !self.queue.has_ready_in(home) {
            return None;
        }
        let (backlog, part) = self.furthest_behind(group)?;
        let events = (self.queue.ready_events(&part) / 3).min(self.most_events);
        (backlog > RELIEF_FACTOR * self.backlog(group))
            .then(|| self.queue.take_last(part, events))?
    }

    /// It takes from the home that is furthest behind, and only what it can start on soon.
    fn take_copied(&mut self, group: usize, events: u64) -> Option<Range<usize>> {
        if 2 * self.tasks_of(group).len() >= self.groups[group].slots {
            return None;
        }
        let (_, part) = self.furthest_behind(group)?;
        let events = events.max(self.queue.ready_events(&part) / 3).min(self.most_events);
        self.queue.take_last(part, events)
    }

    fn take_afar(&mut self, is_bored: bool, events: u64) -> Option<Range<usize>> {
        let pace = self.usual_pace().unwrap_or(0.);
        let is_far_behind = |(held, group): &(&Held, &WorkerGroup)| {
            let each = self.queue.ready_events(&held.home) / group.slots as u64;
            is_bored || pace * each as f64 > (LEAST_BACKLOG * self.patience).as_secs_f64()
        };
        let behind = self.held.iter().zip(&self.groups).filter(is_far_behind);
        let part = self.fullest(self.unshared.iter().chain(behind.map(|(held, _)| &held.home)));
        let part = part.or(is_bored.then_some(0..self.queue.pieces.len()))?;
        self.queue.take_last(part, events)
    }

    /// If it is idle, but not yet for long, the scheduler looks again when it is.
    fn has_long_been_idle(&mut self, now: Instant, group: usize) -> bool {
        if !self.tasks_of(group).is_empty() {
            return false;
        }
        let since = *self.idle.entry(self.groups[group].servers[0]).or_insert(now);
        self.is_due(now, since + LEAST_STRAGGLE * self.patience)
    }

    /// Of one part of a group's home for each slot, those where it has no task. Tasks far apart in
    /// time have their busy ranks in different partitions, and so even each other out.
    fn idle_parts(&self, group: usize) -> Vec<Range<usize>> {
        let WorkerGroup { home, slots, .. } = &self.groups[group];
        let bound = |slot: usize| home.start + (home.len() * slot / slots) as u32;
        let parts = (0..*slots).map(|slot| self.queue.within(&(bound(slot)..bound(slot + 1))));
        let starts = self.tasks_of(group).iter().map(|id| self.running[id].pieces.start);
        parts.filter(|part| !starts.clone().any(|start| part.contains(&start))).collect()
    }

    /// How many events the next task should have. The first are small, to learn who is slow, and so
    /// are the last, so that the groups end together.
    fn portion(&self, slots: u64) -> u64 {
        if self.is_one_server {
            // As many for each slot, with room for the last piece, so that no remainder is left.
            let count = slots * self.all_events.div_ceil(slots * self.most_events).max(1);
            return self.all_events / count + self.all_events / count / 8;
        }
        let wanted = if self.paces.is_empty() { 0 } else { self.queue.untaken_events / slots };
        wanted.min(self.most_events)
    }
}
