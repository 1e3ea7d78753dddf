//! Which windows a group with a free slot takes.
//!
//! First comes its [share](super::shares) of those that it holds. With little to do, it then takes
//! any that it has copies of, and last any others.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::{Duration, Instant};

use super::shares::{OWNER, Share};
use super::{Held, LEAST_STRAGGLE, Scheduler, WorkerGroup};

/// Sending data costs its holder much of what the task would. So windows that have two holders go
/// to a third group only if theirs have this much left to do, or once it has long been idle.
const LEAST_BACKLOG: Duration = Duration::from_millis(500);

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
        let shares = &mut self.plan_shares(now);
        for source in [Source::Home, Source::Copies, Source::Afar] {
            // A group that finds nothing for one slot would find nothing for the next.
            let mut has_found_none = vec![false; self.groups.len()];
            for (slot, &group) in
                (0..most_slots).flat_map(|slot| free.iter().map(move |it| (slot, it)))
            {
                if has_found_none[group]
                    || self.tasks_of(group).len() > slot
                    || slot >= self.groups[group].slots
                {
                    continue;
                }
                let events = self.portion(slots);
                let pieces = match source {
                    Source::Home | Source::Copies if !self.queue.has_ready() => break,
                    Source::Home => self
                        .take_home(group, events)
                        .or_else(|| self.take_share(group, source, shares)),
                    Source::Copies => self.take_share(group, source, shares),
                    Source::Afar => {
                        let is_bored = self.has_long_been_idle(now, group);
                        let is_any_left = &mut is_any_left[usize::from(is_bored)];
                        let pieces =
                            is_any_left.then(|| self.take_afar(is_bored, events)).flatten();
                        *is_any_left = pieces.is_some();
                        pieces
                    }
                };
                match pieces {
                    Some(pieces) => self.start(now, group, pieces, None),
                    None => has_found_none[group] = true,
                }
            }
        }
    }

    fn fullest<'a>(&self, of: impl IntoIterator<Item = &'a Range<usize>>) -> Option<Range<usize>> {
        let sized = of.into_iter().map(|part| (self.queue.ready_events(part), part));
        let ready = sized.filter(|(_, part)| self.queue.has_ready_in(part));
        ready.max_by_key(|&(events, part)| (events, Reverse(part.start))).map(|it| it.1.clone())
    }

    /// From a home that has no parts, or none that are worth a task each.
    fn take_home(&mut self, group: usize, events: u64) -> Option<Range<usize>> {
        let Held { home, parts, .. } = &self.held[group];
        let parts = parts.iter().filter(|it| it.1 == OWNER).map(|it| &self.parts[it.0].pieces);
        if parts.clone().next().is_none() {
            let mut parts = self.idle_parts(group).into_iter().chain([home.clone()]);
            return parts.find_map(|part| self.queue.take_first(part, events));
        }
        let share = self.queue.ready_events(home) / (self.groups[group].slots as u64 + 1);
        let events = share.max(self.least_events).min(self.most_events);
        (2 * self.queue.events(&self.fullest(parts)?) <= self.least_events)
            .then(|| self.queue.take_first(home.clone(), events))?
    }

    /// From the part that is most plainly its own to do, so that the plan can still change for the rest.
    fn take_share(
        &mut self,
        group: usize,
        source: Source,
        shares: &mut [Share],
    ) -> Option<Range<usize>> {
        let (tasks, slots) = (self.tasks_of(group).len(), self.groups[group].slots);
        let wants = |&(at, place): &(usize, usize)| {
            let (pieces, owner) = (&self.parts[at].pieces, self.parts[at].holders[OWNER]);
            let is_planned = || {
                let piece = self.queue.events(pieces) as f64 / pieces.len() as f64;
                shares[at][place] >= shares[at][1 - place].min(piece / 2.)
            };
            let owner_is_full = || self.tasks_of(owner).len() >= self.groups[owner].slots;
            self.queue.has_ready_in(pieces)
                && match (place, source) {
                    // Only in its last slot would a task wait for its others.
                    (OWNER, _) => tasks == 0 || tasks + 1 < slots || is_planned(),
                    (_, Source::Home) => (owner_is_full() || owner == group) && is_planned(),
                    _ => 2 * tasks < slots || is_planned(),
                }
        };
        let lead = |&(at, place): &(usize, usize)| shares[at][place] - shares[at][1 - place];
        let parts = self.held[group].parts.iter().copied();
        let all: f64 = parts.clone().map(|(at, place)| shares[at][place]).sum();
        let (at, place) = parts.filter(wants).min_by(|a, b| lead(b).total_cmp(&lead(a)))?;
        let (part, [own, other]) =
            (self.parts[at].pieces.clone(), [place, 1 - place].map(|it| shares[at][it]));
        // The first tasks are small, to learn who is slow.
        let most = if self.paces.is_empty() { self.least_events } else { self.most_events };
        let events = (own.min(all / (slots + 1) as f64) as u64).min(most);
        let pieces = match place {
            OWNER => self.queue.take_first(part, events),
            _ => self.queue.take_last(part, events),
        }?;
        let left = (own + other - self.queue.events(&pieces) as f64).max(0.);
        (shares[at][place], shares[at][1 - place]) = (left - other.min(left), other.min(left));
        Some(pieces)
    }

    fn take_afar(&mut self, is_bored: bool, events: u64) -> Option<Range<usize>> {
        let pace = self.usual_pace().unwrap_or(0.);
        let is_far_behind = |(held, group): &(&Held, &WorkerGroup)| {
            let each = self.queue.ready_events(&held.home) / group.slots as u64;
            is_bored || pace * each as f64 > (LEAST_BACKLOG * self.patience).as_secs_f64()
        };
        let behind = self.held.iter().zip(&self.groups).filter(is_far_behind);
        let free = self.unshared.iter().filter(|_| !self.has_costly_moves).chain(&self.homeless);
        let part = self.fullest(free.chain(behind.map(|(held, _)| &held.home)));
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
