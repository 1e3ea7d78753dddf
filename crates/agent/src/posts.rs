//! Counts what a rank has posted, and says what its open requests and calls need of other ranks.
//!
//! MPI matches the messages of one sender, tag and communicator in order, and likewise collectives.
//! So a rank's n-th receive lacks its message for as long as the sender has posted fewer than n.

use std::cmp::Reverse;

use ripplecast_trace::{CommId, Counter, Entered, Nanos, Need, RankId};
use rustc_hash::FxHashMap;

use crate::by_handle::ByHandle;
use crate::communicators::{Comm, Communicators};
use crate::rank::{Call, Hello, RawPart};
use crate::wire::{mode, part};

/// A report has at most so many counters of messages, and as many of collectives.
const MOST_REPORTED: usize = 256;

type Needs = Vec<Need>;

#[derive(Clone, Default)]
struct Count {
    count: u64,
    /// The turn at which it last went up.
    used: u64,
}

/// The collectives of a communicator, window or file.
#[derive(Default)]
struct Collectives {
    entered: Count,
    /// Those that its last neighbourhood collective received from.
    neighbours: Vec<RankId>,
}

#[derive(Default)]
struct Request {
    is_open: bool,
    /// When the call that made it returned.
    made: Nanos,
    needs: Needs,
    /// For a wildcard receive, which is counted once its status says what it matched.
    wildcard_comm: Option<u64>,
    is_cancelling: bool,
}

struct Persistent {
    parts: Vec<RawPart>,
    /// A persistent collective counts its starts by itself, since members may start in any order.
    series: Option<(CommId, Count)>,
}

/// A count of messages, or by their handles, of a communicator's collectives or of a persistent one's starts.
#[derive(Clone, Copy)]
pub enum Tallied {
    Messages(Counter),
    Collectives(u64),
    Starts(u64),
}

pub struct Posts {
    /// While there is one, it lists each count that goes up.
    pub tape: Option<Vec<Tallied>>,
    /// Set whenever a communicator's neighbours change.
    pub has_new_neighbours: bool,
    rank: RankId,
    /// How often any count has gone up.
    turns: u64,
    /// By [`key_of`] their counter.
    messages: ByHandle<Count>,
    /// These three are by handle.
    collectives: FxHashMap<u64, Collectives>,
    requests: ByHandle<Request>,
    persistent: FxHashMap<u64, Persistent>,
    /// The memory for the next request's.
    spare_needs: Needs,
}

/// What a call that has not ended is waiting for, and has posted.
#[derive(Default)]
pub struct Pending {
    pub needs: Vec<Need>,
    pub entered: Option<Entered>,
    pub posted: Vec<Counter>,
}

fn is_collective(kind: u8) -> bool {
    matches!(kind, part::NEIGHBOUR_SEND..=part::SCAN | part::SYNC | part::SPARSE_ALLTOALL)
}

/// A counter of messages in one word.
#[inline(always)]
fn key_of(counter: Counter) -> u64 {
    match counter {
        Counter::Sends(rank, lane) => u64::from(rank.0) << 32 | u64::from(lane) << 1,
        Counter::Receives(rank, lane) => u64::from(rank.0) << 32 | u64::from(lane) << 1 | 1,
        Counter::Collectives(_) => unreachable!("collectives are counted by their handles"),
    }
}

fn counter_of(key: u64) -> Counter {
    let counter = if key & 1 == 0 { Counter::Sends } else { Counter::Receives };
    counter(RankId((key >> 32) as u32), (key >> 1) as u16)
}

impl Posts {
    pub fn new(hello: &Hello) -> Self {
        let (messages, requests, persistent) = Default::default();
        let collectives = FxHashMap::from_iter([(hello.world, Collectives::default())]);
        let (rank, tape, has_new_neighbours) = (hello.rank, None, false);
        Self {
            tape,
            has_new_neighbours,
            turns: 0,
            rank,
            messages,
            collectives,
            requests,
            persistent,
            spare_needs: Needs::new(),
        }
    }

    pub fn create_comm(&mut self, handle: u64) {
        let entered = Count { count: 0, used: self.take_turns(1) };
        self.collectives.insert(handle, Collectives { entered, neighbours: Vec::new() });
    }

    /// With no `new` handle, it is freed.
    pub fn rename_comm(&mut self, old: u64, new: Option<u64>) {
        let moved = self.collectives.remove(&old);
        self.collectives.extend(new.zip(moved));
    }

    /// Returns the collective's number.
    pub fn join(&mut self, handle: u64) -> u64 {
        self.add_one(Tallied::Collectives(handle))
    }

    /// Returns the first of them.
    #[inline]
    pub fn take_turns(&mut self, count: usize) -> u64 {
        self.turns += count as u64;
        self.turns - count as u64
    }

    #[inline(always)]
    fn add_one(&mut self, tallied: Tallied) -> u64 {
        if let Some(tape) = &mut self.tape {
            tape.push(tallied);
        }
        let turn = self.take_turns(1);
        self.add(tallied, 1, turn)
    }

    /// Returns the new count.
    #[inline(always)]
    pub fn add(&mut self, tallied: Tallied, amount: u64, turn: u64) -> u64 {
        let own = match tallied {
            Tallied::Messages(counter) => self.messages.entry(key_of(counter), |_| true),
            Tallied::Collectives(handle) => {
                &mut self.collectives.entry(handle).or_default().entered
            }
            Tallied::Starts(handle) => {
                let series = self.persistent.get_mut(&handle).and_then(|own| own.series.as_mut());
                let Some((_, starts)) = series else { return 0 };
                starts
            }
        };
        (own.count, own.used) = (own.count + amount, own.used.max(turn));
        own.count
    }

    /// Takes a call that has ended.
    #[inline(always)]
    pub fn call(&mut self, call: &Call, comms: &Communicators) {
        let only = |kind, raw: &[u64; 3]| std::iter::once(RawPart { kind, ..raw.into() });
        match (call.mode, call.parts) {
            (mode::IMMEDIATE, [raw]) if raw[0] as u8 == part::SEND => {
                self.open(call.handle, only(part::SEND, raw), None, call.end, comms)
            }
            (mode::IMMEDIATE, [raw]) if raw[0] as u8 == part::RECV => {
                self.open(call.handle, only(part::RECV, raw), None, call.end, comms)
            }
            (mode::BLOCKING, parts) if call.only_completes() => {
                for raw in parts {
                    self.close(raw.into(), call, comms);
                }
            }
            _ => self.any_call(&{ *call }, comms),
        }
    }

    #[inline(never)]
    fn any_call(&mut self, call: &Call, comms: &Communicators) {
        let parts = || call.parts.iter().map(RawPart::from);
        let Some(first) = parts().next() else {
            // The handle may have been that of an earlier request.
            if let (mode::IMMEDIATE, Some(earlier)) =
                (call.mode, self.requests.get_mut(call.handle))
            {
                earlier.is_open = false;
            }
            return;
        };
        let collective = comms.get(first.handle).filter(|_| is_collective(first.kind));
        let collective = collective.map(|comm| (comm.id, self.join(first.handle)));
        if let (part::NEIGHBOUR_SEND | part::NEIGHBOUR_RECV, Some(comm), Some(own)) =
            (first.kind, comms.get(first.handle), self.collectives.get_mut(&first.handle))
        {
            let senders = parts().filter(|raw| raw.kind == part::NEIGHBOUR_RECV);
            let senders = senders.filter_map(|raw| comm.world_rank(raw.peer));
            if !senders.clone().eq(own.neighbours.iter().copied()) {
                (own.neighbours, self.has_new_neighbours) = (senders.collect(), true);
            }
        }
        match call.mode {
            mode::PERSISTENT => {
                let series = collective.map(|(comm, number)| {
                    let id = comm.0.wrapping_add(number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
                    (CommId(id), Count { count: 0, used: self.turns })
                });
                self.persistent
                    .insert(call.handle, Persistent { parts: parts().collect(), series });
            }
            mode::IMMEDIATE => self.open(call.handle, parts(), collective, call.end, comms),
            _ if collective.is_some() => {}
            _ => parts().for_each(|raw| self.apply(raw, call, comms)),
        }
    }

    /// Applies one part of a blocking call.
    fn apply(&mut self, raw: RawPart, call: &Call, comms: &Communicators) {
        match raw.kind {
            part::DONE | part::DONE_CANCELLED | part::FREE => self.close(raw, call, comms),
            part::CANCEL => {
                if let Some(request) = self.requests.get_mut(raw.handle) {
                    request.is_cancelling = true;
                }
            }
            part::REPLACED => {
                let old = self.persistent.remove(&raw.bytes);
                self.persistent.extend(old.map(|old| (raw.handle, old)));
            }
            part::START => {
                let series =
                    self.persistent.get(&raw.handle).and_then(|own| Some(own.series.as_ref()?.0));
                let series = series.map(|id| (id, self.add_one(Tallied::Starts(raw.handle))));
                let Some(own) = self.persistent.remove(&raw.handle) else { return };
                self.open(raw.handle, own.parts.iter().copied(), series, call.end, comms);
                self.persistent.insert(raw.handle, own);
            }
            // Only a matched probe takes its message.
            part::PROBE if call.mode != mode::MESSAGE => {}
            _ => _ = self.post(raw, comms),
        }
    }

    /// Counts a send or a receive, and returns what it needs.
    #[inline(always)]
    fn post(&mut self, raw: RawPart, comms: &Communicators) -> Option<Need> {
        let (own, need) = self.message(raw, comms.get(raw.handle)?)?;
        let count = match own {
            Some(own) => self.add_one(Tallied::Messages(own)),
            None => need.count,
        };
        Some(Need { count, ..need })
    }

    /// This rank's counter for a message, unless it is a wildcard, and the need without its count.
    #[inline(always)]
    fn message(&self, raw: RawPart, comm: &Comm) -> Option<(Option<Counter>, Need)> {
        let (rank, lane) = (comm.world_rank(raw.peer), Counter::lane(comm.id, raw.tag));
        let tag = (raw.tag >= 0).then_some(raw.tag);
        let need =
            |counter, is_certain| Need { rank, counter, count: Need::WILDCARD, is_certain, tag };
        Some(match (raw.kind, rank.filter(|_| tag.is_some())) {
            (part::SEND | part::SYNC_SEND | part::BUFFERED_SEND, Some(to)) => {
                let theirs = Counter::Receives(self.rank, lane);
                (Some(Counter::Sends(to, lane)), need(theirs, raw.kind == part::SYNC_SEND))
            }
            (part::RECV | part::PROBE, Some(from)) => {
                (Some(Counter::Receives(from, lane)), need(Counter::Sends(self.rank, lane), true))
            }
            // Beside other requests, it may be one that has been met.
            (part::RECV | part::PROBE, None) => (None, need(Counter::Collectives(comm.id), false)),
            _ => return None,
        })
    }

    /// Adds what one part of the collective with this `number` needs.
    fn collective(
        &self,
        raw: RawPart,
        comm: &Comm,
        (id, number): (CommId, u64),
        needs: &mut Needs,
    ) {
        let (counter, peer) = (Counter::Collectives(id), comm.world_rank(raw.peer));
        let mut need = |rank, is_certain| {
            needs.push(Need { rank, counter, count: number, is_certain, tag: None });
        };
        let is_root = peer == Some(self.rank);
        match raw.kind {
            part::FROM | part::NEIGHBOUR_RECV if peer.is_some() => need(peer, true),
            part::TO | part::NEIGHBOUR_SEND if peer.is_some() => need(peer, false),
            _ if comm.members.inter => need(None, false),
            part::BARRIER | part::ALLREDUCE | part::ALLGATHER | part::ALLTOALL => need(None, true),
            part::REDUCE | part::GATHER => need(None, is_root),
            part::BCAST | part::SCATTER if peer.is_some() && !is_root => {
                need(peer, true);
                need(None, false);
            }
            _ => need(None, false),
        }
    }

    #[inline(always)]
    fn open(
        &mut self,
        handle: u64,
        parts: impl Iterator<Item = RawPart>,
        collective: Option<(CommId, u64)>,
        made: Nanos,
        comms: &Communicators,
    ) {
        let (mut needs, mut wildcard_comm) = (std::mem::take(&mut self.spare_needs), None);
        needs.clear();
        for raw in parts {
            if let Some((number, comm)) =
                collective.and_then(|it| Some((it, comms.get(raw.handle)?)))
            {
                self.collective(raw, comm, number, &mut needs);
            } else if let Some(need) = self.post(raw, comms) {
                wildcard_comm =
                    wildcard_comm.or((need.count == Need::WILDCARD).then_some(raw.handle));
                if raw.kind != part::BUFFERED_SEND {
                    needs.push(need);
                }
            }
        }
        let place = self.requests.entry(handle, |request| request.is_open);
        let request = Request { is_open: true, made, needs, wildcard_comm, is_cancelling: false };
        self.spare_needs = std::mem::replace(place, request).needs;
    }

    #[inline(always)]
    fn close(&mut self, raw: RawPart, call: &Call, comms: &Communicators) {
        if raw.kind == part::FREE {
            self.persistent.remove(&raw.handle);
        }
        let Some(open) = self.requests.get_mut(raw.handle) else { return };
        // Another thread may have been given the handle already.
        if open.made > call.start || !std::mem::take(&mut open.is_open) {
            return;
        }
        if open.is_cancelling && raw.kind == part::DONE_CANCELLED {
            for need in &open.needs {
                if let (Some(from), Counter::Sends(_, lane)) = (need.rank, need.counter) {
                    let own = self.messages.entry(key_of(Counter::Receives(from, lane)), |_| true);
                    own.count = own.count.saturating_sub(1);
                }
            }
        } else if let Some(handle) = open.wildcard_comm {
            self.post(RawPart { kind: part::RECV, handle, ..raw }, comms);
        }
    }

    /// For the parts in a slot. If they are not all, every open request may be among the rest.
    pub fn pending(&self, parts: &[RawPart], has_more: bool, comms: &Communicators) -> Pending {
        let (mut pending, mut needs) = (Pending::default(), Needs::new());
        for &raw in parts {
            if raw.kind == part::DONE {
                let request = self.requests.get(raw.handle).filter(|request| request.is_open);
                needs.extend(request.iter().flat_map(|request| &request.needs));
                continue;
            }
            let Some(comm) = comms.get(raw.handle) else { continue };
            if is_collective(raw.kind) {
                let own = self.collectives.get(&raw.handle);
                let number = own.map_or(0, |own| own.entered.count) + 1;
                self.collective(raw, comm, (comm.id, number), &mut needs);
                let neighbours = own.filter(|_| raw.kind == part::NEIGHBOUR_RECV);
                for &rank in neighbours.iter().flat_map(|own| &own.neighbours) {
                    let (rank, counter) = (Some(rank), Counter::Collectives(comm.id));
                    needs.push(Need { rank, counter, count: number, is_certain: true, tag: None });
                }
                let root = comm.world_rank(raw.peer).filter(|_| !comm.members.inter);
                pending.entered = Some(Entered { comm: comm.id, number, root });
                pending.posted.push(Counter::Collectives(comm.id));
            } else if let Some((own, need)) = self.message(raw, comm) {
                let posted = |own| self.messages.get(key_of(own)).map_or(0, |it| it.count);
                needs.push(Need { count: own.map_or(need.count, |own| posted(own) + 1), ..need });
                pending.posted.extend(own.filter(|_| raw.kind != part::PROBE));
            }
        }
        if has_more {
            let mut open = Vec::from_iter(self.open_requests());
            open.sort_by_key(|open| Reverse(open.made));
            let others = open.iter().flat_map(|open| &open.needs);
            needs.extend(others.map(|&need| Need { is_certain: false, ..need }));
        }
        Pending { needs, ..pending }
    }

    fn open_requests(&self) -> impl Iterator<Item = &Request> {
        self.requests.iter().map(|(_, request)| request).filter(|request| request.is_open)
    }

    pub fn omits_counts(&self) -> bool {
        self.messages.iter().len().max(self.collectives.len() + self.persistent.len())
            > MOST_REPORTED
    }

    pub fn has_wildcards(&self) -> bool {
        self.open_requests().any(|open| open.wildcard_comm.is_some())
    }

    /// The counters for a report, with what calls that have not ended have `posted`. Without that,
    /// they are those of collectives alone, which show the communicators that the rank is in.
    pub fn counts(&self, posted: Option<&[Counter]>, comms: &Communicators) -> Vec<(Counter, u64)> {
        let ids = self
            .collectives
            .iter()
            .filter_map(|(&handle, own)| Some((comms.get(handle)?.id, &own.entered)));
        let series = self.persistent.values().flat_map(|own| &own.series);
        let collectives = ids.chain(series.map(|(id, starts)| (*id, starts)));
        let collectives = collectives.map(|(id, count)| (Counter::Collectives(id), count));
        let messages = posted
            .iter()
            .flat_map(|_| self.messages.iter())
            .map(|(key, count)| (counter_of(*key), count));
        let (messages, posted) = (Vec::from_iter(messages), posted.unwrap_or_default());
        let mut counts = std::collections::BTreeMap::new();
        for mut all in [Vec::from_iter(collectives), messages] {
            all.sort_unstable_by_key(|&(counter, count)| {
                let is_kept =
                    counter == Counter::Collectives(CommId::WORLD) || posted.contains(&counter);
                (!is_kept, Reverse(count.used), counter)
            });
            counts.extend(all.iter().take(MOST_REPORTED).map(|(counter, it)| (*counter, it.count)));
        }
        posted.iter().for_each(|&counter| *counts.entry(counter).or_default() += 1);
        counts.into_iter().collect()
    }
}
