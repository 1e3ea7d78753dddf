//! Counts what a rank has posted, and says what its open requests and calls need of other ranks.
//!
//! MPI matches the messages of one sender, tag and communicator in order, and likewise collectives.
//! So a rank's n-th receive lacks its message for as long as the sender has posted fewer than n.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use ripplecast_trace::{CommId, Counter, Entered, Nanos, Need, RankId};
use rustc_hash::FxHashMap;

use crate::by_handle::ByHandle;
use crate::communicators::{Comm, Communicators};
use crate::rank::{Call, Hello, RawPart};
use crate::wire::{mode, part, role, verb};

/// A report has at most so many counters of collectives. Of messages it has as many, and two for each
/// request that the rank has had in flight at once, up to the second.
const MOST_REPORTED: usize = 256;
const MOST_IN_FLIGHT: usize = 4096;
/// Others may still wait for the rank on a communicator that it has freed, so it reports the last few.
const MOST_FREED: usize = 32;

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
    /// It outlasts the communicator.
    id: Option<CommId>,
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
    /// A loop of polls cancels it and posts it again, and so needs its message between the two as well.
    is_posted_again: bool,
}

struct Persistent {
    parts: Vec<RawPart>,
    /// A persistent collective counts its starts by itself, since members may start in any order.
    series: Option<(CommId, Count)>,
}

/// A count of messages, or by their handles, of a communicator's collectives or of a persistent one's starts,
/// or of a group's meetings.
#[derive(Clone, Copy)]
pub enum Tallied {
    Messages(Counter),
    Collectives(u64),
    Starts(u64),
    Meetings(CommId),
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
    meetings: FxHashMap<CommId, Count>,
    freed: VecDeque<(CommId, Count)>,
    /// The most requests that one call has completed.
    widest_wait: usize,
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

/// The counter of all lanes that this one is a part of.
fn total_of(counter: Counter) -> Option<Counter> {
    const ALL: u16 = Counter::ALL_LANES;
    match counter {
        Counter::Sends(rank, ..ALL) => Some(Counter::Sends(rank, ALL)),
        Counter::Receives(rank, ..ALL) => Some(Counter::Receives(rank, ALL)),
        _ => None,
    }
}

impl Posts {
    pub fn new(hello: &Hello) -> Self {
        let (messages, requests, persistent, meetings, freed) = Default::default();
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
            meetings,
            freed,
            widest_wait: 0,
            spare_needs: Needs::new(),
        }
    }

    pub fn create_comm(&mut self, handle: u64, comms: &Communicators) {
        let id = comms.get(handle).map(|comm| comm.id);
        let entered = Count { count: 0, used: self.take_turns(1) };
        self.collectives.insert(handle, Collectives { id, entered, neighbours: Vec::new() });
    }

    /// With no `new` handle, it is freed.
    pub fn rename_comm(&mut self, old: u64, new: Option<u64>) {
        let moved = self.collectives.remove(&old);
        let freed = match new {
            Some(new) => moved.and_then(|moved| self.collectives.insert(new, moved)),
            None => moved,
        };
        if let Some(Collectives { id: Some(id), entered, .. }) = freed {
            self.freed.truncate(MOST_FREED - 1);
            self.freed.push_front((id, entered));
        }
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
    pub fn add_one(&mut self, tallied: Tallied) -> u64 {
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
            Tallied::Meetings(id) => self.meetings.entry(id).or_default(),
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
                self.widest_wait = self.widest_wait.max(parts.len());
                for raw in parts {
                    self.close(raw.into(), call, comms);
                }
            }
            _ => self.any_call(&{ *call }, comms),
        }
        if call.role == role::VAIN {
            self.note_posted_again(&{ *call });
        }
    }

    #[cold]
    fn note_posted_again(&mut self, call: &Call) {
        let started = call.parts.iter().map(RawPart::from).filter(|raw| raw.kind == part::START);
        let posted = (call.mode == mode::IMMEDIATE).then_some(call.handle);
        for handle in started.map(|raw| raw.handle).chain(posted) {
            self.requests.get_mut(handle).into_iter().for_each(|open| open.is_posted_again = true);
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
            if (call.verb, call.mode) == (verb::UNMODELLED, mode::IMMEDIATE) {
                let (made, needs) = (call.end, vec![Need::UNKNOWN]);
                *self.requests.entry(call.handle, |request| request.is_open) =
                    Request { is_open: true, made, needs, ..Request::default() };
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
        let mut need = |rank: Option<RankId>, is_certain| {
            let tag = rank.is_none().then_some(comm.members.all as i32);
            needs.push(Need { rank, counter, count: number, is_certain, tag });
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
            } else if comms.get(raw.handle).is_none() {
                needs.push(Need::UNKNOWN);
            }
        }
        let place = self.requests.entry(handle, |request| request.is_open);
        let request = Request { is_open: true, made, needs, wildcard_comm, ..Request::default() };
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
        open.is_posted_again &= raw.kind == part::DONE_CANCELLED;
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
        for &raw in parts.iter().filter(|raw| raw.kind != part::MEETING) {
            if raw.kind == part::DONE {
                let request = self.requests.get(raw.handle).filter(|request| {
                    request.is_open && !request.is_cancelling || request.is_posted_again
                });
                needs.extend(request.iter().flat_map(|request| &request.needs));
                continue;
            }
            let Some(comm) = comms.get(raw.handle) else {
                needs.push(Need::UNKNOWN);
                continue;
            };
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
        needs.extend(self.needs_in_all_lanes(&needs));
        if has_more {
            let mut open = Vec::from_iter(self.open_requests());
            open.sort_by_key(|open| Reverse(open.made));
            let others = open.iter().flat_map(|open| &open.needs);
            needs.extend(others.map(|&need| Need { is_certain: false, ..need }));
        }
        Pending { needs, ..pending }
    }

    /// Whatever their tags, receives lack a message while their sender has posted fewer than they and
    /// those that have ended take. That settles what no lane can: any tag, or one that a report leaves out.
    fn needs_in_all_lanes(&self, needs: &[Need]) -> Needs {
        let is_counted = |need: &&Need| matches!(need.counter, Counter::Sends(..));
        let mut awaited = BTreeMap::<RankId, (u64, bool)>::new();
        for need in needs.iter().filter(|it| is_counted(it) || it.count == Need::WILDCARD) {
            let Some((count, has_any_tag)) = need.rank.map(|it| awaited.entry(it).or_default())
            else {
                continue;
            };
            (*count, *has_any_tag) = (*count + 1, *has_any_tag || need.tag.is_none());
        }
        awaited.retain(|_, &mut (count, has_any_tag)| count > 1 || has_any_tag);
        let mut ended = self.totals();
        for need in self.open_requests().flat_map(|open| &open.needs).filter(is_counted) {
            let counter = need.rank.map(|from| Counter::Receives(from, Counter::ALL_LANES));
            if let Some(total) = counter.and_then(|counter| ended.get_mut(&counter)) {
                total.count = total.count.saturating_sub(1);
            }
        }
        let counter = Counter::Sends(self.rank, Counter::ALL_LANES);
        let need = |(from, (count, _)): (RankId, (u64, bool))| {
            let ended = ended.get(&Counter::Receives(from, Counter::ALL_LANES));
            let count = count + ended.map_or(0, |total| total.count);
            Need { rank: Some(from), counter, count, is_certain: true, tag: None }
        };
        awaited.into_iter().map(need).collect()
    }

    fn totals(&self) -> BTreeMap<Counter, Count> {
        let mut totals = BTreeMap::<_, Count>::new();
        for (key, own) in self.messages.iter() {
            if let Some(total) = total_of(counter_of(*key)).map(|it| totals.entry(it).or_default())
            {
                (total.count, total.used) = (total.count + own.count, total.used.max(own.used));
            }
        }
        totals
    }

    fn most_lanes(&self) -> usize {
        MOST_REPORTED + 2 * self.open_requests().count().max(self.widest_wait).min(MOST_IN_FLIGHT)
    }

    fn open_requests(&self) -> impl Iterator<Item = &Request> {
        self.requests.iter().map(|(_, request)| request).filter(|request| request.is_open)
    }

    pub fn omits_counts(&self) -> bool {
        let others = self.persistent.len() + self.meetings.len() + self.freed.len();
        self.messages.iter().len() > self.most_lanes()
            || self.collectives.len() + others > MOST_REPORTED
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
        let meetings = self.meetings.iter().map(|(id, count)| (*id, count));
        let past = self.freed.iter().map(|(id, count)| (*id, count)).chain(meetings);
        let collectives = collectives.chain(past.take_while(|_| posted.is_some()));
        let totals = posted.map(|_| self.totals()).unwrap_or_default();
        let collectives = collectives.map(|(id, count)| (Counter::Collectives(id), count));
        let messages = posted
            .iter()
            .flat_map(|_| self.messages.iter())
            .map(|(key, count)| (counter_of(*key), count));
        let (messages, posted) = (Vec::from_iter(messages), posted.unwrap_or_default());
        let sums = posted.iter().copied().filter_map(total_of);
        let (posted, mut counts) =
            (Vec::from_iter(posted.iter().copied().chain(sums)), BTreeMap::new());
        for (mut all, most) in [
            (Vec::from_iter(collectives), MOST_REPORTED),
            (messages, self.most_lanes()),
            (totals.iter().map(|(counter, count)| (*counter, count)).collect(), self.most_lanes()),
        ] {
            all.sort_unstable_by_key(|&(counter, count)| {
                let is_kept =
                    counter == Counter::Collectives(CommId::WORLD) || posted.contains(&counter);
                (!is_kept, Reverse(count.used), counter)
            });
            counts.extend(all.iter().take(most).map(|(counter, it)| (*counter, it.count)));
        }
        posted.iter().for_each(|&counter| *counts.entry(counter).or_default() += 1);
        counts.into_iter().collect()
    }
}
