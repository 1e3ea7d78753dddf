//! How the groups that hold the same windows share them, so that all end together.
//!
//! The plan is made afresh after each event, from the speed that each group has shown. A slow group
//! is left the windows whose other holder is slow too, and its excess spreads from neighbour to neighbour.

use std::ops::Range;
use std::time::{Duration, Instant};

use super::{Held, Scheduler, gaps};

/// A task under way counts as done up to this part, so the longer it takes, the slower its group seems.
const MOST_DONE: f64 = 0.7;
/// How often the holders of each part are evened out.
const SWEEPS: usize = 6;

/// The places among a part's holders.
pub(super) const OWNER: usize = 0;
pub(super) const COPY: usize = 1;

/// What a group has done, and for how long it had tasks.
#[derive(Clone, Copy, Default)]
pub(super) struct Record {
    pub events: u64,
    busy: Duration,
    /// Since when it has had tasks, none of which has ended.
    since: Option<Instant>,
}

impl Record {
    pub fn handle_start(&mut self, now: Instant) {
        self.since.get_or_insert(now);
    }

    pub fn handle_end(&mut self, now: Instant, has_more: bool) {
        self.busy += self.since.map_or(Duration::ZERO, |since| now - since);
        self.since = has_more.then_some(now);
    }
}

/// A group's speed in events a second, and the events that it has yet to do.
#[derive(Clone, Copy)]
struct Outlook {
    speed: f64,
    events: f64,
}

/// Pieces that are in a copy, or in a home that has copies, and have the same holders.
pub(super) struct Part {
    pub pieces: Range<usize>,
    /// A group that holds them alone is in both places.
    pub holders: [usize; 2],
}

/// The events of a part that each holder should take.
pub(super) type Share = [f64; 2];

/// Never zero, though a coarse clock may not have moved.
fn seconds(time: Duration) -> f64 {
    time.as_secs_f64().max(1e-6)
}

fn speed(events: f64, time: Duration) -> f64 {
    events.max(1.) / seconds(time)
}

impl Scheduler {
    pub(super) fn find_parts(&mut self) {
        let mut parts = Vec::new();
        for (holder, Held { copies, .. }) in self.held.iter().enumerate() {
            for copy in copies {
                let within = |(owner, Held { home, .. }): (usize, &Held)| {
                    let pieces = home.start.max(copy.start)..home.end.min(copy.end);
                    (!pieces.is_empty()).then_some((pieces, [Some(owner), Some(holder)]))
                };
                let owned = Vec::from_iter(self.held.iter().enumerate().filter_map(within));
                let rest = gaps(owned.iter().map(|it| it.0.clone()).collect(), copy.clone());
                parts.extend(rest.into_iter().map(|it| (it, [None, Some(holder)])).chain(owned));
            }
        }
        self.unshared.clear();
        for (owner, Held { home, .. }) in self.held.iter().enumerate() {
            let copied = parts.iter().filter(|it| it.1[OWNER] == Some(owner));
            match Vec::from_iter(copied.map(|it| it.0.clone())) {
                copied if copied.is_empty() => self.unshared.push(home.clone()),
                copied => {
                    let rest = gaps(copied, home.clone());
                    parts.extend(rest.into_iter().map(|it| (it, [Some(owner), None])));
                }
            }
        }
        let held = self.held.iter().flat_map(|own| own.copies.iter().chain([&own.home]));
        self.homeless = gaps(held.cloned().collect(), 0..self.queue.pieces.len());
        parts.sort_by_key(|it| it.0.start);
        self.parts.clear();
        for (pieces, holders) in parts {
            for (place, holder) in holders.into_iter().enumerate() {
                holder.inspect(|&it| self.held[it].parts.push((self.parts.len(), place)));
            }
            let any = holders[OWNER].or(holders[COPY]).expect("every part has a holder");
            self.parts.push(Part { pieces, holders: holders.map(|own| own.unwrap_or(any)) });
        }
    }

    /// By group, with the tasks that it has now.
    fn outlooks(&self, now: Instant) -> Vec<Outlook> {
        let known = self.records.values().filter(|own| own.events > 0);
        let events: u64 = known.clone().map(|own| own.events).sum();
        let usual = speed(events as f64, known.map(|own| own.busy).sum());
        let outlook = |group: usize| {
            let own = self.records.get(&self.groups[group].servers[0]).copied().unwrap_or_default();
            let taken = self.tasks_of(group).iter().map(|id| self.running[id].events as f64);
            let shown = if own.events > 0 { speed(own.events as f64, own.busy) } else { usual };
            let (Some(since), Some(oldest), 1..) = (own.since, taken.clone().next(), events) else {
                return Outlook { speed: shown, events: taken.sum() };
            };
            let (due, most) = (shown * seconds(now - since), MOST_DONE * oldest);
            let speed = if due > most {
                speed(own.events as f64 + most, own.busy + (now - since))
            } else {
                shown
            };
            Outlook { speed, events: taken.sum::<f64>() - due.min(most) }
        };
        (0..self.groups.len()).map(outlook).collect()
    }

    /// By part. Owners keep all that nobody would end sooner.
    pub(super) fn plan_shares(&self, now: Instant) -> Vec<Share> {
        if self.parts.is_empty() {
            return Vec::new();
        }
        let mut outlooks = self.outlooks(now);
        let owned = |part: &Part| {
            let events = self.queue.ready_events(&part.pieces) as f64;
            outlooks[part.holders[OWNER]].events += events;
            [events, 0.]
        };
        let mut shares = Vec::from_iter(self.parts.iter().map(owned));
        for _ in 0..SWEEPS {
            for (part, share) in self.parts.iter().zip(&mut shares).filter(|it| *it.1 != [0.; 2]) {
                let [one, other] = part.holders.map(|holder| outlooks[holder]);
                let even = (one.events + other.events) * one.speed / (one.speed + other.speed);
                let moved = (even - one.events).max(-share[OWNER]).min(share[COPY]);
                *share = [share[OWNER] + moved, share[COPY] - moved];
                outlooks[part.holders[OWNER]].events += moved;
                outlooks[part.holders[COPY]].events -= moved;
            }
        }
        shares
    }
}
