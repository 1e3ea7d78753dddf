//! Gives a rank's calls to its timeline, and makes up for what OTF2's records leave out.
//!
//! OTF2 gives a receive's peer, and a non-blocking collective's kind, only at completion. It has no
//! record of most probes, nor of which request is freed.

use ripplecast_timeline::{Ending, Output, Request, Site, Slot, Thread, Timeline, op_of_parts};
use ripplecast_trace::{
    ChunkSink, DeviceWork, Event, Nanos, Op, Part, PartKind, Quirk, RankId, RankWriter, Reserved,
    Step, WriteError,
};
use rustc_hash::FxHashMap;

use super::acts::Act;
use super::thread::Call;
use crate::ImportError;
use crate::calls::{EAGER_BYTES, UNAWAITED};
use crate::import::Counters;

/// The threads of a rank are numbered from this one on.
pub(super) const MAIN: Thread = 0;
/// A post is held back for so many calls and changes of region, until its completion is read.
const PATIENCE: usize = 1 << 18;
/// Requests that are freed leave no record, so they would pile up.
const MAX_OPEN_REQUESTS: usize = 1 << 18;
/// A receive whose peer is not known at its start.
const WILDCARD: Part = Part::new(PartKind::Recv);
const NEVER_COMPLETED: &str = "defect: receives or collectives with no record of their completion";
const NEVER_STARTED: &str = "completions of requests that no recorded call started";

pub(super) struct Events<'a> {
    pub writer: RankWriter,
    pub counters: Counters,
    sink: &'a dyn ChunkSink,
    count: u64,
}

impl Output for Events<'_> {
    #[inline(always)]
    fn write(&mut self, event: Event<'_>) -> Result<(), WriteError> {
        self.count += 1;
        self.writer.push(Event { op: op_of(event.op, event.parts), ..event }, self.sink)
    }

    fn reserve(&mut self, step: Step, at: Nanos) -> Result<Reserved, WriteError> {
        self.count += 1;
        self.writer.reserve(step, at, self.sink)
    }

    fn fill(&mut self, place: Reserved, posts: &[Part]) -> Result<(), WriteError> {
        Ok(self.writer.fill(place, posts, self.sink)?)
    }

    fn count(&mut self, counter: &'static str, amount: u64) {
        self.counters.add_many(counter, amount);
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// It `waits` if its completion may depend on its receive.
    Send {
        waits: bool,
    },
    Receive,
    Collective,
}

struct Open {
    request: Request,
    kind: Kind,
    /// How many requests were opened before it.
    age: u64,
}

/// What one thread's next call needs to know of those before.
#[derive(Default)]
struct Before {
    /// A blocking probe with no record, which is taken to have seen what is received next.
    probing: Option<Slot>,
    /// The request that the last call opened, if that was one send.
    send: Option<u64>,
    /// The end of its last call or flush. Tracers give the next record the flush's start.
    end: Option<Nanos>,
}

pub(super) struct Stream<'a> {
    pub timeline: Timeline<Events<'a>>,
    threads: Vec<Before>,
    /// By the tracer's number.
    open: FxHashMap<u64, Open>,
    opened: u64,
    /// The messages that matched probes took, by their handles.
    messages: FxHashMap<u64, (Request, Part)>,
    /// Calls of `MPI_Request_free` whose request is not known, and the receives that those are
    /// taken to have freed.
    frees: u64,
    freed: Vec<Request>,
}

impl<'a> Stream<'a> {
    pub fn new(
        (writer, sink): (RankWriter, &'a dyn ChunkSink),
        counters: Counters,
        threads: usize,
        start: Nanos,
    ) -> Self {
        let events = Events { writer, counters, sink, count: 0 };
        Self {
            timeline: Timeline::new(events, MAIN, start, PATIENCE),
            threads: (0..threads).map(|_| Before::default()).collect(),
            open: FxHashMap::default(),
            opened: 0,
            messages: FxHashMap::default(),
            frees: 0,
            freed: Vec::new(),
        }
    }

    #[inline(always)]
    pub fn counters(&mut self) -> &mut Counters {
        &mut self.timeline.output.counters
    }

    /// When a thread's next call really began.
    #[inline(always)]
    fn start_of(&self, thread: Thread, call: &Call) -> Nanos {
        let flushed = call.flush.filter(|flush| flush.before_call).map(|flush| flush.stop);
        flushed.max(self.threads[thread as usize].end).map_or(call.start, |at| at.max(call.start))
    }

    /// Announces a thread's next call, before those of other threads that end earlier.
    pub fn announce(&mut self, thread: Thread, call: &Call) {
        if !call.acts.is_empty() {
            self.timeline.begin(self.start_of(thread, call));
        }
    }

    #[inline(always)]
    pub fn call(&mut self, thread: Thread, call: &Call) -> Result<(), ImportError> {
        let (start, mut end, mut flush_after) = (self.start_of(thread, call), call.end, None);
        match call.flush {
            Some(flush) if flush.before_call => self.flush(thread, flush.start, flush.stop)?,
            Some(flush) => (end, flush_after) = (flush.start, Some(flush.stop)),
            None => {}
        }
        self.add_parts(thread, call);
        if call.ends_file {
            self.timeline.end_file_request();
        }
        let op = match call.function.op {
            Op::Collective(_) | Op::Icollective(_) if !self.timeline.has_parts() => Op::Other,
            op => op,
        };
        self.add(thread, op, start, end.max(start))?;
        flush_after.map_or(Ok(()), |stop| self.flush(thread, end, stop))
    }

    /// Opens the requests of a GPU's work, in a call of no length.
    pub fn launch(&mut self, at: Nanos) -> Result<[Request; 3], ImportError> {
        let requests = [(); 3].map(|()| self.timeline.post(DeviceWork::LAUNCH));
        self.add(MAIN, Op::Other, at, at).map(|()| requests)
    }

    /// The work is that since the first of the requests.
    pub fn end_device_work(
        &mut self,
        requests: impl IntoIterator<Item = Request>,
        work: DeviceWork,
        at: Nanos,
    ) -> Result<(), ImportError> {
        requests.into_iter().for_each(|request| _ = self.timeline.end(request, Ending::Complete));
        self.timeline.part(work.part());
        self.add(MAIN, Op::Other, at, at)
    }

    fn flush(&mut self, thread: Thread, start: Nanos, stop: Nanos) -> Result<(), ImportError> {
        let start = self.threads[thread as usize].end.map_or(start, |end| end.max(start));
        if start < stop { self.add(thread, Op::Flush, start, stop) } else { Ok(()) }
    }

    #[inline(always)]
    fn add(&mut self, thread: Thread, op: Op, start: Nanos, end: Nanos) -> Result<(), ImportError> {
        self.threads[thread as usize].end = Some(end);
        let call = ripplecast_timeline::Call { thread, op, site: Site::NONE, start, end };
        Ok(self.timeline.call(call)?)
    }

    #[inline(always)]
    fn add_parts(&mut self, thread: Thread, call: &Call) {
        let thread = thread as usize;
        let last_send = self.threads[thread].send.take();
        if let Some(first) = call.acts.first() {
            self.settle_probe(thread, Some(first));
        }
        call.acts.iter().for_each(|&act| self.act(act));
        match (call.function.quirk, &call.acts[..]) {
            (Quirk::Probe { blocks: true, .. }, []) => {
                self.settle_probe(thread, None);
                self.threads[thread].probing = Some(self.timeline.slot());
            }
            // No record says which request is freed, but the idiom is to free a send at once.
            (Quirk::RequestFree, []) => match last_send {
                Some(request) => self.end(request, PartKind::Freed),
                None => self.frees += 1,
            },
            // TAU records it as if it blocked.
            (_, [Act::Part(part @ Part { request: None, .. })])
                if matches!(call.function.op, Op::Isend | Op::Issend) && waits(part) =>
            {
                self.counters().add(UNAWAITED)
            }
            (_, [Act::Part(part)]) if matches!(call.function.op, Op::Isend | Op::Ibsend) => {
                self.threads[thread].send = part.request
            }
            _ => {}
        }
    }

    /// Ends the rank, and returns its number of events.
    pub fn finish(mut self) -> Result<u64, ImportError> {
        (0..self.threads.len()).for_each(|thread| self.settle_probe(thread, None));
        self.abandon_all();
        let (mut freed, now) = (std::mem::take(&mut self.freed).into_iter(), self.timeline.now());
        while freed.len() > 0 {
            freed.by_ref().take(1024).for_each(|it| _ = self.timeline.end(it, Ending::Freed));
            self.add(MAIN, Op::Other, now, now)?;
        }
        let Events { mut writer, counters, sink, count } = self.timeline.finish()?;
        counters.write(&mut writer);
        writer.finish(sink)?;
        Ok(count)
    }

    #[inline(always)]
    fn settle_probe(&mut self, thread: usize, next: Option<&Act>) {
        let Some(slot) = self.threads[thread].probing.take() else { return };
        if let Some(&Act::Part(part @ Part { kind: PartKind::Recv, .. })) = next {
            self.timeline.fill_slot(slot, Some(Part { kind: PartKind::Probe, bytes: 0, ..part }));
        } else {
            self.counters().add("not modelled: probes whose message is not known");
            self.timeline.fill_slot(slot, None);
        }
    }

    #[inline(always)]
    fn act(&mut self, act: Act) {
        match act {
            Act::Part(part @ Part { request: None, .. }) => self.timeline.part(part),
            Act::Part(Part { request: Some(number), kind, .. }) if kind.ends_request() => {
                self.end(number, kind)
            }
            Act::Part(part @ Part { request: Some(number), .. }) => {
                let request = self.timeline.post(part);
                self.start(number, request, Kind::Send { waits: waits(&part) });
            }
            Act::Post { request: number, collective } => {
                let request = self.timeline.post_unknown((!collective).then_some(WILDCARD));
                self.start(
                    number,
                    request,
                    if collective { Kind::Collective } else { Kind::Receive },
                );
            }
            Act::Reserve { handle, part } => {
                let request = self.timeline.reserve(part);
                if let Some((earlier, _)) = self.messages.insert(handle, (request, part)) {
                    self.timeline.forget(earlier, true);
                }
            }
            Act::Claim { handle, part } => {
                let request = match self.messages.remove(&handle) {
                    Some((probe, _)) => self.timeline.claim(probe, part, false),
                    None => self.timeline.post(part),
                };
                self.timeline.end(request, Ending::Complete);
            }
            Act::PostMatched { request: number, handle } => {
                let request = match self.messages.remove(&handle) {
                    Some((probe, message)) => self.timeline.claim(probe, message, true),
                    None => self.timeline.post_unknown(Some(WILDCARD)),
                };
                self.start(number, request, Kind::Receive);
            }
            Act::Resolve { request, part } => self.resolve(request, part),
        }
    }

    #[inline(always)]
    fn start(&mut self, number: u64, request: Request, kind: Kind) {
        if self.open.len() == MAX_OPEN_REQUESTS {
            self.abandon_all();
        }
        self.opened += 1;
        if let Some(earlier) = self.open.insert(number, Open { request, kind, age: self.opened }) {
            self.abandon(earlier);
        }
    }

    /// Ends a request that carries no message back.
    fn end(&mut self, number: u64, how: PartKind) {
        // Sends to MPI_PROC_NULL, and calls made with recording off, opened nothing.
        let Some(Open { request, kind, .. }) = self.open.remove(&number) else {
            return self.counters().add(NEVER_STARTED);
        };
        let ending = match (kind, how) {
            (Kind::Send { .. } | Kind::Receive, PartKind::Cancelled) => Ending::Cancelled,
            (Kind::Send { .. }, PartKind::Freed) => Ending::Freed,
            (Kind::Send { .. }, _) => Ending::Complete,
            _ => Ending::Void,
        };
        self.timeline.end(request, ending);
    }

    fn resolve(&mut self, number: u64, part: Option<Part>) {
        match self.open.remove(&number) {
            Some(Open { request, kind: kind @ (Kind::Receive | Kind::Collective), .. }) => {
                let part = part.filter(|part| (kind == Kind::Receive) == receives(part));
                if !self.timeline.end(request, part.map_or(Ending::Void, Ending::Did)) {
                    self.counters().add("defect: collectives open for over 262,144 calls");
                }
            }
            send => {
                send.into_iter().for_each(|send| self.timeline.forget(send.request, true));
                // With no start in the trace, all of it happens here.
                self.counters().add(NEVER_STARTED);
                part.filter(receives).into_iter().for_each(|part| self.timeline.part(part));
            }
        }
    }

    /// Forgets a request whose end will not come.
    fn abandon(&mut self, Open { request, kind, .. }: Open) {
        self.counters().add(match kind {
            Kind::Send { waits: true } => UNAWAITED,
            Kind::Send { waits: false } => "sends that no recorded call completed",
            _ => NEVER_COMPLETED,
        });
        if kind == Kind::Receive && self.frees > 0 && self.freed.len() < MAX_OPEN_REQUESTS {
            // It took a message, as after a cancel that came too late. The graph looks for which.
            self.frees -= 1;
            self.timeline.settle(&request);
            self.freed.push(request);
        } else {
            self.timeline.forget(request, matches!(kind, Kind::Send { .. }));
        }
    }

    fn abandon_all(&mut self) {
        let mut open = Vec::from_iter(self.open.drain().map(|(_, open)| open));
        open.sort_unstable_by_key(|open| open.age);
        open.into_iter().for_each(|open| self.abandon(open));
    }
}

fn waits(send: &Part) -> bool {
    send.kind == PartKind::SyncSend || send.kind == PartKind::Send && send.bytes > EAGER_BYTES
}

fn receives(part: &Part) -> bool {
    matches!(part.kind, PartKind::Recv | PartKind::MatchedRecv)
}

/// A call's op. Its parts decide, since its function's name may be unknown or missing.
#[inline(always)]
fn op_of(named: Op, parts: &[Part]) -> Op {
    use PartKind::Collective;
    match (named, parts) {
        (Op::Collective(_) | Op::Icollective(_), []) => Op::Other,
        (_, [])
        | (Op::Sendrecv | Op::Start | Op::Wait | Op::Test, _)
        | (Op::Named(_) | Op::Collective(_), [Part { kind: Collective(_), request: None, .. }])
        | (Op::Icollective(_), [Part { kind: Collective(_), request: Some(_), .. }]) => named,
        (Op::Named(function), _) if function.is_on_file() => named,
        _ if named.is_file_call() && parts.iter().all(|part| part.kind.ends_request()) => named,
        (Op::Other, [.., last]) if last.kind == PartKind::Send && last.peer == RankId::NONE => {
            named
        }
        _ => op_of_parts(parts),
    }
}
