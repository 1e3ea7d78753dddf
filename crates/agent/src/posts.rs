//! Counts what a rank has posted, and says what its open requests and calls need of other ranks.
//!
//! MPI matches the messages of one sender, tag and communicator in order, and likewise collectives.
//! So a rank's n-th receive lacks its message for as long as the sender has posted fewer than n.

use std::cmp::Reverse;

use ripplecast_trace::{CommId, Counter, Entered, Nanos, Need, RankId};
use rustc_hash::FxHashMap;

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
    messages: FxHashMap<Counter, Count>,
    /// These three are by handle.
    collectives: FxHashMap<u64, Collectives>,
    requests: FxHashMap<u64, usize>,
    persistent: FxHashMap<u64, Persistent>,
    /// Requests stay in their places, which are used again, since moving one costs more than counting it.
    places: Vec<Request>,
    unused: Vec<usize>,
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

impl Posts {
    pub fn new(hello: &Hello) -> Self {
        let (messages, requests, persistent, places, unused) = Default::default();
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
            places,
            unused,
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
            Tallied::Messages(counter) => self.messages.entry(counter).or_default(),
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
    pub fn call(&mut self, call: &Call, comms: &Communicators) {
        let parts = || call.parts.iter().map(RawPart::from);
        let Some(first) = parts().next() else {
            // The handle may have been that of an earlier request.
            if call.mode == mode::IMMEDIATE {
                self.unused.extend(self.requests.remove(&call.handle));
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
                if let Some(&place) = self.requests.get(&raw.handle) {
                    self.places[place].is_cancelling = true;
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
        let count = own.map_or(need.count, |own| self.add_one(Tallied::Messages(own)));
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
        let place = self.unused.pop().unwrap_or(self.places.len());
        if place == self.places.len() {
            self.places.push(Request::default());
        }
        self.places[place].needs.clear();
        let mut wildcard_comm = None;
        for raw in parts {
            if let Some((number, comm)) =
                collective.and_then(|it| Some((it, comms.get(raw.handle)?)))
            {
                let mut needs = std::mem::take(&mut self.places[place].needs);
                self.collective(raw, comm, number, &mut needs);
                self.places[place].needs = needs;
            } else if let Some(need) = self.post(raw, comms) {
                wildcard_comm =
                    wildcard_comm.or((need.count == Need::WILDCARD).then_some(raw.handle));
                if raw.kind != part::BUFFERED_SEND {
                    self.places[place].needs.push(need);
                }
            }
        }
        let request = &mut self.places[place];
        (request.made, request.wildcard_comm, request.is_cancelling) = (made, wildcard_comm, false);
        if let Some(earlier) = self.requests.insert(handle, place) {
            self.unused.push(earlier);
        }
    }

    #[inline(always)]
    fn close(&mut self, raw: RawPart, call: &Call, comms: &Communicators) {
        if raw.kind == part::FREE {
            self.persistent.remove(&raw.handle);
        }
        let Some(place) = self.requests.remove(&raw.handle) else { return };
        let open = &self.places[place];
        if open.made > call.start {
            // Another thread has been given the handle already.
            self.requests.insert(raw.handle, place);
            return;
        }
        self.unused.push(place);
        if open.is_cancelling && raw.kind == part::DONE_CANCELLED {
            for need in &open.needs {
                if let (Some(from), Counter::Sends(_, lane)) = (need.rank, need.counter) {
                    let own = self.messages.entry(Counter::Receives(from, lane)).or_default();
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
                needs.extend(
                    self.requests
                        .get(&raw.handle)
                        .iter()
                        .flat_map(|&&it| &self.places[it].needs)
                        .copied(),
                );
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
                let posted = |own| self.messages.get(&own).map_or(0, |it| it.count);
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
        self.requests.values().map(|&place| &self.places[place])
    }

    pub fn omits_counts(&self) -> bool {
        self.messages.len().max(self.collectives.len() + self.persistent.len()) > MOST_REPORTED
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
        let messages =
            posted.iter().flat_map(|_| &self.messages).map(|(&counter, count)| (counter, count));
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
