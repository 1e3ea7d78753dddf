//! Hands out the sweeps of a relay, which find the start of each slab before the engine gets there.
//!
//! A sweep holds a slot from when it begins to unpack, long before its own start is known. Slabs
//! go out in the order of their depth in their segment, and one that must go out again takes the slot
//! of a deeper one. So the first slab that is not swept never waits for a later one.
//!
//! A run needs no sweep to succeed, since the engine's task for a slab finds the same state.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use ripplecast_trace::ServerId;

/// A sweep whose start is known straggles once it has taken this many times the usual time.
const STRAGGLER_FACTOR: f64 = 2.;
const LEAST_STRAGGLE: Duration = Duration::from_millis(300);
/// Seconds for each event, until a sweep has been timed.
const FIRST_PACE: f64 = 10e-9;
/// After so many, a slab is left to the engine.
const MAX_FAILURES: u32 = 3;

/// Windows whose end another task starts from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slab {
    pub windows: Range<u32>,
    pub events: u64,
    /// The servers that have its tiles, best first.
    pub holders: Vec<ServerId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sweep {
    /// Counts up from 0.
    pub id: u32,
    pub windows: Range<u32>,
    pub server: ServerId,
    /// Those that are sweeping the slab before it, and will have its start first.
    pub after: Vec<ServerId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RelayAction {
    Start(Sweep),
    Cancel(u32),
}

/// The events before a slab in its run of slabs, and its index.
type Turn = (u64, usize);

struct Leg {
    slab: Slab,
    turn: Turn,
    /// Since when its start is known.
    known: Option<Instant>,
    is_over: bool,
    sweeps: Vec<u32>,
    failures: u32,
}

struct Running {
    turn: Turn,
    server: ServerId,
    since: Instant,
}

pub struct Relay {
    legs: Vec<Leg>,
    /// The slabs that need a sweep and have none.
    waiting: BTreeSet<Turn>,
    running: BTreeMap<u32, Running>,
    slots: BTreeMap<ServerId, usize>,
    /// Those that a backup has overtaken, or on which a sweep has failed.
    slow: BTreeSet<ServerId>,
    /// Seconds for each event, in finished sweeps, ascending.
    paces: Vec<f64>,
    next_id: u32,
    actions: VecDeque<RelayAction>,
    has_news: bool,
    next_straggler: Option<Instant>,
}

impl Relay {
    /// Slabs are ascending. The start of one that follows no other counts as known.
    pub fn new(now: Instant, slabs: Vec<Slab>) -> Self {
        let mut legs = Vec::<Leg>::new();
        for slab in slabs {
            let before = legs.last().filter(|it| it.slab.windows.end == slab.windows.start);
            let turn = (before.map_or(0, |it| it.turn.0 + it.slab.events), legs.len());
            let known = before.is_none().then_some(now);
            legs.push(Leg { slab, turn, known, is_over: false, sweeps: Vec::new(), failures: 0 });
        }
        Self {
            waiting: legs.iter().map(|leg| leg.turn).collect(),
            legs,
            running: BTreeMap::new(),
            slots: BTreeMap::new(),
            slow: BTreeSet::new(),
            paces: Vec::new(),
            next_id: 0,
            actions: VecDeque::new(),
            has_news: true,
            next_straggler: None,
        }
    }

    /// How many slabs each server has room for. Sweeps on any other go out again.
    pub fn handle_servers(&mut self, slots: BTreeMap<ServerId, usize>) {
        let lost = self.running.iter().filter(|(_, own)| !slots.contains_key(&own.server));
        Vec::from_iter(lost.map(|(&id, _)| id)).into_iter().for_each(|id| self.cancel(id));
        (self.slots, self.has_news) = (slots, true);
    }

    /// The state at the start of a window has been saved, by a sweep or by the engine. Gives the
    /// servers that may still be waiting for it.
    pub fn handle_start(&mut self, now: Instant, window: u32) -> Vec<ServerId> {
        let next = self.legs.partition_point(|leg| leg.slab.windows.start < window);
        if let Some(at) = next.checked_sub(1).filter(|&at| self.legs[at].slab.windows.end == window)
        {
            self.close(at);
        }
        self.has_news = true;
        match self.legs.get_mut(next) {
            Some(leg) if leg.slab.windows.start == window && leg.known.is_none() => {
                leg.known = Some(now);
                self.servers_of(next)
            }
            _ => Vec::new(),
        }
    }

    /// It `took` so long, apart from waiting for its start. [`Self::handle_start`] is to follow.
    pub fn handle_success(&mut self, id: u32, took: Duration) {
        let Some(Running { turn: (_, at), .. }) = self.remove(id) else { return };
        let leg = &self.legs[at];
        let overtaken = leg.sweeps.iter().filter(|&&other| other < id);
        self.slow.extend(overtaken.map(|other| self.running[other].server));
        let pace = took.as_secs_f64() / leg.slab.events.max(1) as f64;
        self.paces.insert(self.paces.partition_point(|&other| other < pace), pace);
        self.close(at);
        // Each of a slow server's other slabs would hold the relay up in its turn.
        let is_stuck =
            |own: &Running| self.is_shunned(own.server) && self.legs[own.turn.1].sweeps.len() == 1;
        let stuck = Vec::from_iter(self.running.iter().filter(|it| is_stuck(it.1)).map(|it| *it.0));
        stuck.into_iter().for_each(|id| self.cancel(id));
    }

    pub fn handle_failure(&mut self, id: u32, may_pass: bool) {
        let Some(Running { turn: (_, at), server, .. }) = self.remove(id) else { return };
        // A dead server refuses at once, and would use up the slab's tries before it is missed.
        self.slow.extend(may_pass.then_some(server));
        self.legs[at].failures += 1;
        if !may_pass || self.legs[at].failures >= MAX_FAILURES {
            self.close(at);
        }
    }

    /// Call it until it gives nothing, after every event and at [`Self::poll_timeout`].
    pub fn poll_action(&mut self, now: Instant) -> Option<RelayAction> {
        let is_due = self.next_straggler.is_some_and(|due| due <= now);
        if self.actions.is_empty() && (self.has_news || is_due) {
            let mut free = self.free_slots();
            self.back_up_stragglers(now, &mut free);
            self.fill_slots(now, &mut free);
            self.has_news = false;
        }
        self.actions.pop_front()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_straggler
    }

    fn servers_of(&self, at: usize) -> Vec<ServerId> {
        self.legs[at].sweeps.iter().map(|id| self.running[id].server).collect()
    }

    /// When many look slow, the likelier cause is a busy cluster.
    fn is_shunned(&self, server: ServerId) -> bool {
        self.slow.contains(&server)
            && 2 * self.slow.len() <= self.slots.len()
            && self.slots.keys().any(|other| !self.slow.contains(other))
    }

    /// Has every server that may get a sweep.
    fn free_slots(&self) -> BTreeMap<ServerId, usize> {
        let mut free = self.slots.clone();
        free.retain(|&server, _| !self.is_shunned(server));
        for Running { server, .. } in self.running.values() {
            free.entry(*server).and_modify(|slots| *slots = slots.saturating_sub(1));
        }
        free
    }

    /// Of the slabs that there is room for, those whose holders have it choose first.
    fn fill_slots(&mut self, now: Instant, free: &mut BTreeMap<ServerId, usize>) {
        let next = Vec::from_iter(self.waiting.iter().copied().take(free.values().sum()));
        let mut servers = vec![None; next.len()];
        for choice in 0..2 {
            for (server, turn) in servers.iter_mut().zip(&next).filter(|it| it.0.is_none()) {
                let holder = self.legs[turn.1].slab.holders.get(choice);
                *server = holder.and_then(|&holder| take(free, holder));
            }
        }
        for (server, turn) in servers.into_iter().zip(next) {
            if let Some(server) = server.or_else(|| self.room_for(turn, free)) {
                self.start(now, turn, server);
            }
        }
        while let Some(&turn) = self.waiting.first()
            && let Some(server) = self.room_for(turn, free)
        {
            self.start(now, turn, server);
        }
    }

    fn back_up_stragglers(&mut self, now: Instant, free: &mut BTreeMap<ServerId, usize>) {
        let pace = self.paces.get(self.paces.len() / 2).copied().unwrap_or(FIRST_PACE);
        let due = |own: &Running| {
            let leg = Some(&self.legs[own.turn.1]).filter(|leg| leg.sweeps.len() == 1)?;
            let allowed = Duration::from_secs_f64(STRAGGLER_FACTOR * pace * leg.slab.events as f64);
            Some((leg.known?.max(own.since) + allowed.max(LEAST_STRAGGLE), own.turn))
        };
        let (late, early): (Vec<_>, Vec<_>) =
            self.running.values().filter_map(due).partition(|&(due, _)| due <= now);
        // A sweep that starts now has no earlier time.
        let soonest =
            (!self.running.is_empty() || !self.waiting.is_empty()).then(|| now + LEAST_STRAGGLE);
        self.next_straggler = early.into_iter().map(|(due, _)| due).chain(soonest).min();
        for (_, turn) in late {
            if let Some(server) = self.room_for(turn, free) {
                self.start(now, turn, server);
            }
        }
    }

    /// A slot on a server that is not at that slab yet: a free one, or else the deepest sweep's.
    fn room_for(&mut self, turn: Turn, free: &mut BTreeMap<ServerId, usize>) -> Option<ServerId> {
        let busy = self.servers_of(turn.1);
        let is_apart = |server: &ServerId| free.contains_key(server) && !busy.contains(server);
        let mut holders = self.legs[turn.1].slab.holders.iter().filter(|it| is_apart(it));
        // The last servers hold the last windows, and so need their own slots last.
        let roomiest = free.iter().filter(|(it, _)| is_apart(it)).max_by_key(|(_, slots)| **slots);
        let server =
            holders.find(|holder| free[holder] > 0).or(roomiest.map(|it| it.0)).copied()?;
        if free[&server] > 0 {
            return take(free, server);
        }
        let deeper = self.running.iter().filter(|(_, own)| {
            own.turn > turn && is_apart(&own.server) && self.legs[own.turn.1].known.is_none()
        });
        let (&id, &Running { server, .. }) = deeper.max_by_key(|(_, own)| own.turn)?;
        self.cancel(id);
        Some(server)
    }

    fn start(&mut self, now: Instant, turn: Turn, server: ServerId) {
        let (id, at) = (self.next_id, turn.1);
        let after = if self.legs[at].known.is_none() { self.servers_of(at - 1) } else { vec![] };
        self.next_id += 1;
        self.waiting.remove(&turn);
        self.legs[at].sweeps.push(id);
        self.running.insert(id, Running { turn, server, since: now });
        let windows = self.legs[at].slab.windows.clone();
        self.actions.push_back(RelayAction::Start(Sweep { id, windows, server, after }));
    }

    fn close(&mut self, at: usize) {
        self.legs[at].is_over = true;
        self.waiting.remove(&self.legs[at].turn);
        self.legs[at].sweeps.clone().into_iter().for_each(|id| self.cancel(id));
    }

    fn cancel(&mut self, id: u32) {
        self.remove(id);
        self.actions.push_back(RelayAction::Cancel(id));
    }

    fn remove(&mut self, id: u32) -> Option<Running> {
        let sweep = self.running.remove(&id)?;
        let leg = &mut self.legs[sweep.turn.1];
        leg.sweeps.retain(|&other| other != id);
        if leg.sweeps.is_empty() && !leg.is_over {
            self.waiting.insert(sweep.turn);
        }
        self.has_news = true;
        Some(sweep)
    }
}

fn take(free: &mut BTreeMap<ServerId, usize>, server: ServerId) -> Option<ServerId> {
    let slots = free.get_mut(&server)?;
    *slots = slots.checked_sub(1)?;
    Some(server)
}
