//! Ties each request's completion to its start, and hands the finished events to the writer.
//!
//! OTF2 gives a receive's peer, and a non-blocking collective's kind, only at completion, so events
//! are held back from the oldest such start on, up to a limit. Requests get the smallest free
//! number, so that a loop's calls have the same shapes every time round.

use std::collections::VecDeque;

use ripplecast_trace::{
    ChunkSink, Event, MpiCall, Nanos, Op, Part, PartKind, Quirk, RankId, RankWriter, RegionKey,
    RequestNumbers, Step,
};
use rustc_hash::FxHashMap;

use super::acts::Act;
use super::thread::Call;
use crate::ImportError;
use crate::import::Counters;

const MAX_HELD_EVENTS: usize = 1 << 19;
const MAX_HELD_PARTS: usize = 1 << 19;
/// Requests that are freed leave no record, so they would pile up.
const MAX_OPEN_REQUESTS: usize = 1 << 18;
/// Common libraries send up to this much without waiting for the receive.
const EAGER_BYTES: u64 = 4096;
/// From here on, numbers stand for the requests of blocking calls that are posted early.
const FRESH_REQUESTS: u64 = 0xf1 << 56;
const UNAWAITED: &str =
    "not modelled: large or synchronous sends with no record of their completion";
const NEVER_COMPLETED: &str = "defect: receives or collectives with no record of their completion";

/// All of an event but what it does.
#[derive(Clone, Copy, Debug)]
pub(super) struct Span {
    pub region: RegionKey,
    pub step: Step,
    pub start: Nanos,
    pub end: Nanos,
}

#[derive(Clone, Copy)]
enum Slot {
    Known(Part),
    /// A start whose completion has not come yet.
    Posted {
        number: u64,
        collective: bool,
    },
    /// A blocking probe with no record, which is taken to have seen what is received next.
    Probing,
    Dropped,
}

struct Held {
    function: MpiCall,
    span: Span,
    slots: u32,
}

#[derive(Clone, Copy)]
struct Open {
    number: u64,
    /// For a posted request, where its start is among all slots, and whether it is a collective.
    posted: Option<(u64, bool)>,
    /// Whether it is a send whose completion may depend on its receive.
    waits: bool,
}

pub(super) struct Stream<'a> {
    pub writer: RankWriter,
    pub counters: Counters,
    sink: &'a dyn ChunkSink,
    held: VecDeque<Held>,
    slots: VecDeque<Slot>,
    /// How many slots have been written.
    written: u64,
    /// By the tracer's number.
    open: FxHashMap<u64, Open>,
    /// The numbers of messages that matched probes took, by their handles.
    messages: FxHashMap<u64, u64>,
    numbers: RequestNumbers,
    probing: Option<u64>,
    /// The request that the previous call opened, if that was one send.
    last_send: Option<u64>,
    fresh_request: u64,
    /// Calls of `MPI_Request_free` whose request is not known.
    frees: u64,
    /// The receives that those are taken to have freed, and the latest event.
    freed: Vec<u64>,
    last: Option<Span>,
    parts: Vec<Part>,
    events: u64,
}

impl<'a> Stream<'a> {
    pub fn new(writer: RankWriter, sink: &'a dyn ChunkSink) -> Self {
        let (counters, held, slots, open, messages, parts) = Default::default();
        let (written, numbers, events, probing, last_send) = Default::default();
        Self {
            writer,
            counters,
            sink,
            held,
            slots,
            written,
            open,
            messages,
            numbers,
            probing,
            last_send,
            fresh_request: FRESH_REQUESTS,
            frees: 0,
            freed: Vec::new(),
            last: None,
            parts,
            events,
        }
    }

    /// Adds an event that has no parts.
    #[inline(always)]
    pub fn plain(&mut self, op: Op, span: Span) -> Result<(), ImportError> {
        if self.held.is_empty() {
            self.parts.clear();
            return self.write(op, span);
        }
        self.held.push_back(Held { function: MpiCall::plain(op), span, slots: 0 });
        if self.held.len() > MAX_HELD_EVENTS { self.release(false) } else { Ok(()) }
    }

    #[inline(always)]
    pub fn call(&mut self, call: &Call, span: Span) -> Result<(), ImportError> {
        let before = self.slots.len();
        let last_send = std::mem::replace(&mut self.last_send, call.early_send);
        if let Some(first) = call.acts.first() {
            self.settle_probe(Some(first));
        }
        call.acts.iter().for_each(|&act| self.act(act));
        match (call.function.quirk, &call.acts[..]) {
            (Quirk::Probe { blocks: true, .. }, []) => {
                self.settle_probe(None);
                self.probing = Some(self.written + before as u64);
                self.slots.push_back(Slot::Probing);
            }
            // No record says which request is freed, but the idiom is to free a send at once.
            (Quirk::RequestFree, []) if last_send.is_some() => {
                self.act(Act::Part(Part { request: last_send, ..Part::new(PartKind::Freed) }));
            }
            (Quirk::RequestFree, []) => self.frees += 1,
            // TAU records it as if it blocked.
            (_, [Act::Part(part @ Part { request: None, .. })])
                if matches!(call.function.op, Op::Isend | Op::Issend) && waits(part) =>
            {
                self.counters.add(UNAWAITED)
            }
            (_, [Act::Part(part)]) if matches!(call.function.op, Op::Isend | Op::Ibsend) => {
                self.last_send = part.request
            }
            _ => {}
        }
        let slots = (self.slots.len() - before) as u32;
        if self.held.is_empty() && self.gather(slots as usize, false) {
            self.slots.clear();
            self.written += u64::from(slots);
            return self.write(op_of(call.function, &self.parts), span);
        }
        self.held.push_back(Held { function: call.function, span, slots });
        self.release(false)
    }

    /// Adds an event that posts a call's sends and collectives, and leaves their completion in it.
    pub fn post_early(&mut self, call: &mut Call, span: Span) -> Result<(), ImportError> {
        let (before, op) = (self.slots.len(), call.function.op);
        for mut act in std::mem::take(&mut call.acts) {
            if !act.gives() {
                call.acts.push(act);
                continue;
            }
            match &mut act {
                Act::Part(part @ Part { request: None, .. }) => {
                    if matches!(op, Op::Isend | Op::Issend) && waits(part) {
                        self.counters.add(UNAWAITED);
                    }
                    self.fresh_request += 1;
                    part.request = Some(self.fresh_request);
                    call.acts.push(Act::Part(Part::complete(self.fresh_request)));
                }
                Act::Part(part) if matches!(op, Op::Isend | Op::Ibsend) => {
                    call.early_send = part.request;
                }
                _ => {}
            }
            self.act(act);
        }
        call.function = MpiCall::LOCAL;
        let slots = (self.slots.len() - before) as u32;
        self.held.push_back(Held { function: MpiCall::LOCAL, span, slots });
        self.release(false)
    }

    /// Ends the rank, and returns its number of events.
    pub fn finish(mut self) -> Result<u64, ImportError> {
        self.settle_probe(None);
        self.abandon_all();
        self.release(true)?;
        if let Some(last) = self.last {
            let free = |&number| Part { kind: PartKind::Freed, ..Part::complete(number) };
            for numbers in std::mem::take(&mut self.freed).chunks(1024) {
                self.parts = numbers.iter().map(free).collect();
                self.write(Op::Other, Span { start: last.end, ..last })?;
            }
        }
        self.counters.write(&mut self.writer);
        self.writer.finish(self.sink)?;
        Ok(self.events)
    }

    /// Fills in a slot, unless it has been written.
    fn fill(&mut self, at: u64, slot: Slot) -> bool {
        let held = at.checked_sub(self.written).and_then(|at| self.slots.get_mut(at as usize));
        held.map(|held| *held = slot).is_some()
    }

    #[inline(always)]
    fn settle_probe(&mut self, next: Option<&Act>) {
        let Some(at) = self.probing.take() else { return };
        if let Some(&Act::Part(part @ Part { kind: PartKind::Recv, .. })) = next {
            self.fill(at, Slot::Known(Part { kind: PartKind::Probe, bytes: 0, ..part }));
        } else {
            self.counters.add("not modelled: probes whose message is not known");
            self.fill(at, Slot::Dropped);
        }
    }

    #[inline(always)]
    fn act(&mut self, act: Act) {
        let slot = match act {
            Act::Part(part @ Part { request: None, .. }) => Slot::Known(part),
            Act::Part(part @ Part { request: Some(request), .. }) => match part.kind {
                _ if act.gives() => {
                    let number = self.start(request, None, None, waits(&part));
                    Slot::Known(Part { request: Some(number), ..part })
                }
                kind => self.end(request, kind),
            },
            Act::Post { request, collective } => {
                let at = self.written + self.slots.len() as u64;
                Slot::Posted {
                    number: self.start(request, Some((at, collective)), None, false),
                    collective,
                }
            }
            Act::Reserve { handle, part } => {
                let number = self.numbers.take();
                self.messages.insert(handle, number);
                Slot::Known(Part { request: Some(number), ..part })
            }
            Act::Claim { handle, part } => {
                let number = self.messages.remove(&handle).unwrap_or_else(|| self.numbers.take());
                self.slots.push_back(Slot::Known(Part { request: Some(number), ..part }));
                self.numbers.free(number);
                Slot::Known(Part::complete(number))
            }
            Act::PostMatched { request, handle } => {
                let (at, number) =
                    (self.written + self.slots.len() as u64, self.messages.remove(&handle));
                Slot::Posted {
                    number: self.start(request, Some((at, false)), number, false),
                    collective: false,
                }
            }
            Act::Resolve { request, part } => self.resolve(request, part),
        };
        self.slots.push_back(slot);
    }

    fn start(
        &mut self,
        request: u64,
        posted: Option<(u64, bool)>,
        number: Option<u64>,
        waits: bool,
    ) -> u64 {
        if self.open.len() == MAX_OPEN_REQUESTS {
            self.abandon_all();
        }
        let number = number.unwrap_or_else(|| self.numbers.take());
        if let Some(earlier) = self.open.insert(request, Open { number, posted, waits }) {
            self.abandon(earlier);
        }
        number
    }

    /// Ends a request that carries no message back.
    fn end(&mut self, request: u64, kind: PartKind) -> Slot {
        // Sends to MPI_PROC_NULL, and calls made with recording off, opened nothing.
        let Some(Open { number, posted, .. }) = self.open.remove(&request) else {
            self.counters.add("completions of requests that no recorded call started");
            return Slot::Dropped;
        };
        match posted {
            Some((at, false)) if kind == PartKind::Cancelled => {
                self.fill(at, Slot::Known(wildcard(number)));
            }
            Some(posted) => return self.withdraw(number, posted),
            None => {}
        }
        self.numbers.free(number);
        Slot::Known(Part { request: Some(number), ..Part::new(kind) })
    }

    fn resolve(&mut self, request: u64, part: Option<Part>) -> Slot {
        let Some(Open { number, posted: Some(posted), .. }) = self.open.remove(&request) else {
            // With no start in the trace, all of it happens here.
            self.counters.add("completions of requests that no recorded call started");
            let received = part.filter(receives);
            return received.map_or(Slot::Dropped, Slot::Known);
        };
        let (at, collective) = posted;
        let Some(part) = part.filter(|part| collective != receives(part)) else {
            return self.withdraw(number, posted);
        };
        let part = Part { request: Some(number), ..part };
        self.numbers.free(number);
        match self.fill(at, Slot::Known(part)) {
            true => Slot::Known(Part::complete(number)),
            false if collective => Slot::Dropped,
            false => Slot::Known(Part { kind: PartKind::Matched, ..part }),
        }
    }

    /// Takes back a posted request that turned out to move nothing.
    fn withdraw(&mut self, number: u64, (at, collective): (u64, bool)) -> Slot {
        self.numbers.free(number);
        if self.fill(at, Slot::Dropped) || collective {
            return Slot::Dropped;
        }
        Slot::Known(Part { request: Some(number), ..Part::new(PartKind::Cancelled) })
    }

    /// Forgets a request whose end will not come. If its start stands, its number stays taken.
    fn abandon(&mut self, Open { number, posted, waits }: Open) {
        let Some((at, collective)) = posted else {
            let counter = if waits { UNAWAITED } else { "sends that no recorded call completed" };
            return self.counters.add(counter);
        };
        self.counters.add(NEVER_COMPLETED);
        if !collective && self.frees > 0 && self.freed.len() < MAX_OPEN_REQUESTS {
            // It took a message, as after a cancel that came too late. The graph looks for which.
            self.frees -= 1;
            self.freed.push(number);
            self.fill(at, Slot::Known(wildcard(number)));
        } else if self.fill(at, Slot::Dropped) {
            self.numbers.free(number);
        }
    }

    fn abandon_all(&mut self) {
        let mut open: Vec<Open> = self.open.drain().map(|(_, open)| open).collect();
        open.sort_unstable_by_key(|open| open.number);
        open.into_iter().for_each(|open| self.abandon(open));
    }

    /// Writes the held events that are ready, or that cannot be held longer.
    fn release(&mut self, all: bool) -> Result<(), ImportError> {
        while let Some(&Held { function, span, slots }) = self.held.front() {
            let slots = slots as usize;
            let forced =
                all || self.held.len() > MAX_HELD_EVENTS || self.slots.len() > MAX_HELD_PARTS;
            if !self.gather(slots, forced) {
                break;
            }
            self.held.pop_front();
            self.slots.drain(..slots);
            self.written += slots as u64;
            self.write(op_of(function, &self.parts), span)?;
        }
        Ok(())
    }

    /// Puts the first `slots` in `parts`, and says whether they can be written.
    #[inline(always)]
    fn gather(&mut self, slots: usize, forced: bool) -> bool {
        self.parts.clear();
        for index in 0..slots {
            match self.slots[index] {
                Slot::Known(part) => self.parts.push(part),
                Slot::Posted { .. } | Slot::Probing if !forced => return false,
                Slot::Posted { number, collective: false } => self.parts.push(wildcard(number)),
                Slot::Posted { .. } => {
                    self.counters.add("defect: collectives open for over 524,288 events");
                }
                Slot::Probing | Slot::Dropped => {}
            }
        }
        true
    }

    #[inline(always)]
    fn write(&mut self, op: Op, span: Span) -> Result<(), ImportError> {
        let Span { region, step, start, end } = span;
        (self.events, self.last) = (self.events + 1, Some(span));
        Ok(self
            .writer
            .push(Event { op, region, parts: &self.parts, step, start, end }, self.sink)?)
    }
}

impl Act {
    /// Whether it begins what another rank's call cannot end without.
    pub fn gives(&self) -> bool {
        match *self {
            Self::Part(Part { kind, .. }) => {
                kind.sends() || matches!(kind, PartKind::Collective(_) | PartKind::SparseAlltoall)
            }
            Self::Post { collective, .. } => collective,
            _ => false,
        }
    }
}

fn waits(send: &Part) -> bool {
    send.kind == PartKind::SyncSend || send.kind == PartKind::Send && send.bytes > EAGER_BYTES
}

fn receives(part: &Part) -> bool {
    matches!(part.kind, PartKind::Recv | PartKind::MatchedRecv)
}

/// A receive whose peer is not known at its start.
fn wildcard(number: u64) -> Part {
    Part { peer: RankId::NONE, request: Some(number), ..Part::new(PartKind::Recv) }
}

/// A call's op. Its parts decide, since its function's name may be unknown or missing.
#[inline(always)]
fn op_of(function: MpiCall, parts: &[Part]) -> Op {
    use PartKind::*;
    let ends = |part: &Part| part.kind.ends_request();
    match (function.op, parts) {
        (Op::Collective(_) | Op::Icollective(_), []) => Op::Other,
        (op, []) | (op @ (Op::Sendrecv | Op::Start | Op::Wait | Op::Test), _) => op,
        (
            op @ (Op::Named(_) | Op::Collective(_)),
            [Part { kind: Collective(_), request: None, .. }],
        )
        | (op @ Op::Icollective(_), [Part { kind: Collective(_), request: Some(_), .. }]) => op,
        (_, [Part { kind: MatchedRecv, .. }, Part { kind: Complete, .. }]) => Op::Recv,
        (_, [Part { kind: Freed, .. }]) => Op::Other,
        (_, [part]) => match (part.kind, part.request.is_some()) {
            (Send, false) => Op::Send,
            (Send, true) => Op::Isend,
            (SyncSend, false) => Op::Ssend,
            (SyncSend, true) => Op::Issend,
            (BufferedSend, false) => Op::Bsend,
            (BufferedSend, true) => Op::Ibsend,
            (Recv | MatchedRecv, false) => Op::Recv,
            (Recv | MatchedRecv, true) => Op::Irecv,
            (Probe | MatchedProbe, _) => Op::Probe,
            (SparseAlltoall, false) => Op::Collective(ripplecast_trace::Collective::Alltoall),
            (SparseAlltoall, true) => Op::Icollective(ripplecast_trace::Collective::Alltoall),
            (Collective(collective), false) => Op::Collective(collective),
            (Collective(collective), true) => Op::Icollective(collective),
            _ => Op::Wait,
        },
        _ if parts.iter().all(ends) => Op::Wait,
        _ if parts.iter().all(|part| part.request.is_some() && !ends(part)) => Op::Start,
        _ => Op::Sendrecv,
    }
}
