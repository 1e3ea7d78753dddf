//! Turns one rank's records into rows: each call with the ends of messages that lie in it, and the compute
//! between calls.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;

use parking_lot::Mutex;
use ripplecast_trace::file_waits::{MAY_END_FILE, PAUSES_NS, UNSURE_NS};
use ripplecast_trace::setup::MERGED_REGIONS;
use ripplecast_trace::{Collective, CommId, MpiCall, Op, Part, PartKind, Quirk, RankId, Step};
use rustc_hash::{FxHashMap, FxHashSet};

use super::collectives::{Communicator, Entry};
use super::file_requests::{Awaited, FileRequests};
use super::names::{CALLER, Labels, USER_FUNCTION};
use super::polls::{Polling, Polls};
use super::records::{End, Mark, Record, Records};
use super::size_unit::Signs;
use crate::ImportError;
use crate::calls::{
    self, EAGER_BYTES, FILE_CALL, SWITCHED_OFF, UNAWAITED, UNRECORDED, VARYING_ALLTOALLS,
};
use crate::import::{Counters, PATH_LEVELS, is_too_deep};
use crate::table::Fault;
use crate::table::row::{Names, Row};
use crate::table::spill::{BINS, Bins, Spill};

const BLIND: Op = MpiCall::UNKNOWN.op;
/// A send or receive with no message that takes less was with `MPI_PROC_NULL`.
const NULL_NS: i64 = 100_000;
const FILE_OR_SEND: &str = "not modelled: waits that may be for a file or for a send";
const BATCH_ROWS: u64 = 1 << 16;

/// What a bin's ranks read, and the rows that they have made.
struct Context<'a> {
    labels: &'a Labels,
    /// The first communicator of all ranks in their order.
    world: Option<u64>,
    communicators: &'a FxHashMap<u64, Communicator>,
    names: &'a Names,
    /// Spares the threads from taking turns at `names`.
    known_names: FxHashMap<String, u32>,
    bins: Bins,
    signs: Signs,
    counters: Counters,
    rows: u64,
}

impl Context<'_> {
    fn name(&mut self, name: &str) -> Result<u32, String> {
        if name.is_empty() {
            return Ok(0);
        }
        if let Some(&known) = self.known_names.get(name) {
            return Ok(known);
        }
        self.names.index(name).inspect(|&new| _ = self.known_names.insert(name.into(), new))
    }
}

struct Call {
    function: MpiCall,
    varies: bool,
    ends_all: bool,
    start_ns: i64,
}

#[derive(Default)]
struct Rank {
    id: RankId,
    node: u32,
    line: u64,
    /// Those that no row has taken yet, by time.
    ends: VecDeque<Record<End>>,
    /// By its message's line, the request of each open receive. Numbers are used again.
    requests: FxHashMap<u64, u64>,
    free_requests: std::collections::BTreeSet<u64>,
    /// The lines of the messages that blocking receives have taken whole.
    received: FxHashSet<u64>,
    has_unawaited: bool,
    has_communicated: bool,
    has_rows: bool,
    /// The path of the user's open functions, and how long it was before each.
    path: String,
    functions: Vec<usize>,
    /// The latest, and when it was noted.
    caller: Option<(u64, i64)>,
    call: Option<Call>,
    /// A blocking probe that waits for the next call to tell its message, and the compute since.
    held: Vec<Row>,
    polls: Polls,
    file_requests: FileRequests,
    /// Until when the tracer records no calls.
    unseen_until_ns: i64,
    now_ns: Option<i64>,
}

/// Sends share one, since each is let go of at once.
const SEND_REQUEST: u64 = 0;

impl Rank {
    fn take(&mut self, record: Record<Mark>, context: &mut Context) -> Result<(), String> {
        let Record { line, time_ns, what, .. } = record;
        self.line = line;
        let call = |(function, varies), ends_all| {
            Some(Call { function, varies, ends_all, start_ns: time_ns })
        };
        match (what, &mut self.call) {
            (Mark::Enter(kind, value), _) => {
                self.call = call(
                    context.labels.calls[&(kind, value)],
                    context.labels.ending_all.contains(&(kind, value)),
                )
            }
            (Mark::Flush, _) => self.call = call((MpiCall::plain(Op::Flush), false), false),
            (Mark::Leave(entry), _) => self.leave(time_ns, entry, context)?,
            (Mark::Caller(value), _) => self.caller = Some((value, time_ns)),
            (Mark::Function(value), call) => {
                if call.is_none() {
                    self.compute_until(time_ns, "", context)?;
                }
                match value {
                    0 => self.path.truncate(self.functions.pop().unwrap_or(0)),
                    _ => self.enter(value, context),
                }
            }
            (Mark::Polls(kind, figure), _) => self.polls.note(kind, figure, time_ns),
            (Mark::Unseen(end_ns), call) => {
                let is_news = (end_ns > time_ns) != (self.unseen_until_ns >= time_ns);
                if call.is_none() && is_news && self.now_ns.is_some() {
                    self.compute_until(time_ns, "", context)?;
                }
                if is_news || end_ns > time_ns {
                    self.unseen_until_ns = end_ns;
                }
            }
        }
        Ok(())
    }

    /// A call that has not ended is left out, but not the ends of messages in and after it.
    fn finish(&mut self, context: &mut Context) -> Result<(), String> {
        if let Some(last_ns) = self.ends.back().map(|end| end.time_ns) {
            self.compute_until((last_ns + 1).max(self.now_ns.unwrap_or(0)), "", context)?;
        }
        self.release(None, context);
        if !self.has_rows {
            self.push(Row { is_event: false, ..self.row(Op::Other, 0, [0; 2]) }, &[], context);
        }
        Ok(())
    }

    /// The user's functions, or else the name that its caller gives.
    fn region(&self, site: &str, context: &mut Context) -> Result<u32, String> {
        context.name(if self.path.is_empty() { site } else { &self.path })
    }

    fn enter(&mut self, function: u64, context: &mut Context) {
        self.functions.push(self.path.len());
        let Some(name) = context.labels.functions.get(&(USER_FUNCTION, function)) else { return };
        if self.functions.len() > PATH_LEVELS || is_too_deep(&self.path, name) {
            return context.counters.add(MERGED_REGIONS);
        }
        self.path.extend([if self.path.is_empty() { "" } else { "/" }, name]);
    }

    fn push(&mut self, row: Row, parts: &[Part], context: &mut Context) {
        (self.now_ns, self.has_rows) = (Some(row.start_ns + row.length_ns as i64), true);
        if !self.held.is_empty() && matches!(row.op, Op::Compute | Op::Other) && parts.is_empty() {
            return self.held.push(row);
        }
        self.release(parts.first().filter(|part| part.kind == PartKind::Recv), context);
        context.bins.push(&Row { parts: parts.len() as u32, ..row }, parts);
        context.rows += 1;
    }

    fn release(&mut self, message: Option<&Part>, context: &mut Context) {
        for (at, row) in self.held.drain(..).enumerate() {
            match message.filter(|_| at == 0) {
                Some(&part) => context.bins.push(
                    &Row { op: Op::Probe, parts: 1, counter: 0, ..row },
                    &[Part { kind: PartKind::Probe, bytes: 0, request: None, ..part }],
                ),
                None => context.bins.push(&row, &[]),
            }
            context.rows += 1;
        }
    }

    fn row(&self, op: Op, region: u32, [start_ns, end_ns]: [i64; 2]) -> Row {
        let (line, rank, node, length_ns) =
            (self.line, self.id, self.node, (end_ns - start_ns) as u64);
        let (counter, step, parts, is_event) = (0, Step::NONE, 0, true);
        Row { line, rank, node, region, counter, step, op, start_ns, length_ns, parts, is_event }
    }

    /// An end of a message that lies in no call gets one of no length.
    fn compute_until(
        &mut self,
        end_ns: i64,
        site: &str,
        context: &mut Context,
    ) -> Result<(), String> {
        let region = self.region(site, context)?;
        loop {
            let stray = self.ends.pop_front_if(|end| end.time_ns < end_ns);
            let op = match stray.map(|end| end.what) {
                Some(End::Send(_)) => Op::Isend,
                Some(End::Post { .. }) => Op::Irecv,
                _ => Op::Wait,
            };
            let mut parts = Vec::new();
            stray.inspect(|end| self.add_end(end, (op, end.time_ns), &mut parts));
            if stray.is_some() && parts.is_empty() {
                continue;
            }
            let time_ns = stray.map_or(end_ns, |end| end.time_ns.max(self.now_ns.unwrap_or(0)));
            let seen_ns = time_ns.min(self.unseen_until_ns);
            if let Some(now_ns) = self.now_ns.filter(|&now_ns| now_ns < seen_ns) {
                let counter = context.name(SWITCHED_OFF)?;
                self.push(
                    Row { counter, ..self.row(BLIND, region, [now_ns, seen_ns]) },
                    &[],
                    context,
                );
            }
            if let Some(now_ns) = self.now_ns.filter(|&now_ns| now_ns < time_ns) {
                self.push(self.row(Op::Compute, region, [now_ns, time_ns]), &[], context);
            }
            self.now_ns = Some(time_ns);
            if stray.is_none() {
                return Ok(());
            }
            let counter = context.name("ends of messages that lie in no call")?;
            self.push(Row { counter, ..self.row(op, region, [time_ns; 2]) }, &parts, context);
        }
    }

    fn add_end(&mut self, end: &Record<End>, (op, end_ns): (Op, i64), parts: &mut Vec<Part>) {
        match end.what {
            End::Send(part) => {
                let kind = match op {
                    Op::Ssend | Op::Issend => PartKind::SyncSend,
                    Op::Bsend | Op::Ibsend => PartKind::BufferedSend,
                    _ => PartKind::Send,
                };
                let blocks = matches!(op, Op::Send | Op::Ssend | Op::Bsend | Op::Sendrecv);
                let request = (!blocks).then_some(SEND_REQUEST);
                parts.push(Part { kind, request, ..part });
                parts
                    .extend(request.map(|it| Part { kind: PartKind::Freed, ..Part::complete(it) }));
            }
            End::Post { part, done_ns }
                if done_ns <= end_ns && !matches!(op, Op::Irecv | Op::Start) =>
            {
                self.received.insert(end.line);
                parts.push(part);
            }
            End::Post { part, .. } => {
                let request =
                    self.free_requests.pop_first().unwrap_or(1 + self.requests.len() as u64);
                self.requests.insert(end.line, request);
                parts.push(Part { request: Some(request), ..part });
            }
            End::Done { .. } => {
                self.received.remove(&end.line);
                let request = self.requests.remove(&end.line);
                self.free_requests.extend(request);
                parts.extend(request.map(Part::complete));
            }
        }
    }

    /// Takes the ends that lie in a call. One at its very end may be the next call's.
    fn message_parts(&mut self, op: Op, [start_ns, end_ns]: [i64; 2]) -> Vec<Part> {
        let (mut parts, mut left) = (Vec::new(), Vec::new());
        while let Some(end) = self.ends.pop_front_if(|end| end.time_ns <= end_ns) {
            let has = |sends: bool| parts.iter().any(|part: &Part| part.kind.sends() == sends);
            let is_own = end.time_ns < end_ns
                || match end.what {
                    End::Send(_) => start_ns == end_ns && can_send(op) && !has(true),
                    End::Post { .. } if op == Op::Start => true,
                    End::Post { done_ns, .. } => {
                        (op == Op::Irecv || done_ns <= end_ns && can_receive(op)) && !has(false)
                    }
                    End::Done { .. } => {
                        self.received.contains(&end.line)
                            || self.requests.contains_key(&end.line) && can_receive(op)
                    }
                };
            if is_own { self.add_end(&end, (op, end_ns), &mut parts) } else { left.push(end) }
        }
        left.into_iter().rev().for_each(|end| self.ends.push_front(end));
        // Ends of one instant stand in the order in which their senders ran, which no loop repeats.
        if parts.iter().all(|part| part.kind == PartKind::Complete || part.request.is_none()) {
            parts.sort_by_key(|part| (part.kind, part.request));
        }
        parts
    }

    /// If a call completes receives: when the last of their messages was sent, and their size together.
    fn received_in(&self, op: Op, [start_ns, end_ns]: [i64; 2]) -> Option<(i64, u64)> {
        let ends = self.ends.iter().take_while(|end| end.time_ns <= end_ns && can_receive(op));
        let messages = ends.filter_map(|end| match end.what {
            End::Done { sent_ns, bytes } if end.time_ns >= start_ns => Some((sent_ns, bytes)),
            _ => None,
        });
        messages.reduce(|all, one| (all.0.max(one.0), all.1.saturating_add(one.1)))
    }

    fn collective_part(&self, entry: &Entry, context: &Context) -> Option<Part> {
        let id = entry.communicator?;
        let comm = if Some(id) == context.world { CommId::WORLD } else { CommId(id.max(1)) };
        context.communicators[&id].part(self.id, entry, comm)
    }

    fn leave(
        &mut self,
        end_ns: i64,
        entry: Option<Entry>,
        context: &mut Context,
    ) -> Result<(), String> {
        let Some(call) = self.call.take() else { return Ok(()) };
        let (function, times) = (call.function, [call.start_ns, end_ns]);
        let caller = self.caller.take().filter(|caller| caller.1 >= call.start_ns);
        let site = caller.and_then(|caller| context.labels.functions.get(&(CALLER, caller.0)));
        let before = site.map(|site| format!("before {site}")).unwrap_or_default();
        let region = self.region(site.map_or("", String::as_str), context)?;
        let polling = self.polls.end(self.now_ns.unwrap_or(call.start_ns), call.start_ns);
        let received = self.received_in(function.op, times);
        if let Some((sent_ns, bytes)) = received {
            context.signs.note_transfer(bytes, end_ns - sent_ns.max(call.start_ns));
        }
        let with_polls = [polling.as_ref().map_or(call.start_ns, |it| it.start_ns), end_ns];
        let (awaited, overlap_ns) =
            self.file_requests.end(function.op, with_polls, received.is_some(), call.ends_all);
        if overlap_ns > 0 {
            context.counters.add_many(PAUSES_NS, overlap_ns);
        }
        if let Some(Polling { op, start_ns, counter }) = polling {
            let op = if (op, awaited) == (Op::Test, Awaited::File) { FILE_CALL } else { op };
            self.compute_until(start_ns, &before, context)?;
            let counter = context.name(counter)?;
            self.push(
                Row { counter, ..self.row(op, region, [start_ns, call.start_ns]) },
                &[],
                context,
            );
        }
        self.compute_until(call.start_ns, &before, context)?;
        let mut parts = self.message_parts(function.op, times);
        // One clock times this, so it clears a receiver whose clock is ahead.
        if let (Op::Send | Op::Ssend, [message]) = (function.op, &parts[..]) {
            context.signs.note_transfer(message.bytes, end_ns - call.start_ns);
        }
        entry.inspect(|entry| context.signs.note_collective(entry));
        parts.extend(entry.and_then(|entry| self.collective_part(&entry, context)));
        let (op, counter) = match awaited {
            Awaited::File if parts.is_empty() => (FILE_CALL, ""),
            Awaited::Either if parts.is_empty() => (BLIND, FILE_OR_SEND),
            _ => self.settle(&call, end_ns, &parts),
        };
        let outlasts =
            received.is_some_and(|(sent_ns, _)| end_ns - sent_ns.max(call.start_ns) > NULL_NS);
        let may_end_file = call.ends_all && outlasts && self.file_requests.may_be_open();
        let counter = if may_end_file && counter.is_empty() { MAY_END_FILE } else { counter };
        if may_end_file || counter == FILE_OR_SEND {
            context.counters.add_many(UNSURE_NS, end_ns.abs_diff(call.start_ns));
        }
        let row = Row { counter: context.name(counter)?, ..self.row(op, region, times) };
        if parts.is_empty() && matches!(function.quirk, Quirk::Probe { blocks: true, .. }) {
            self.release(None, context);
            self.held.push(row);
            (self.now_ns, self.has_rows) = (Some(end_ns), true);
        } else {
            self.push(row, &parts, context);
        }
        Ok(())
    }

    /// What a call is taken for, and what it is counted as in the health report.
    fn settle(&mut self, call: &Call, end_ns: i64, parts: &[Part]) -> (Op, &'static str) {
        let MpiCall { op, quirk } = call.function;
        let is_unawaited = |part: &Part| {
            let may_wait = part.kind == PartKind::SyncSend || part.bytes > EAGER_BYTES;
            part.kind.sends() && part.request.is_some() && may_wait
        };
        for send in parts.iter().filter(|part| part.kind.sends() && part.request.is_some()) {
            self.file_requests.start_other(is_unawaited(send));
        }
        match op {
            Op::Irecv | Op::Isend | Op::Issend | Op::Ibsend if parts.is_empty() => {
                self.file_requests.start_other(false)
            }
            Op::Icollective(_) => self.file_requests.start_other(true),
            _ if calls::starts_file_request(call.function) => self.file_requests.start_file(end_ns),
            _ => {}
        }
        self.has_communicated |= !parts.is_empty();
        self.has_unawaited |= parts.iter().any(is_unawaited) || matches!(op, Op::Icollective(_));
        match op {
            _ if parts.iter().any(is_unawaited) => (op, UNAWAITED),
            Op::Collective(Collective::Alltoall) if call.varies && !parts.is_empty() => {
                (op, VARYING_ALLTOALLS)
            }
            _ if !parts.is_empty() => (op, ""),
            _ if call.function.makes_comm() && !self.has_communicated => {
                (BLIND, "communicators made before any message")
            }
            Op::Collective(_) => (
                BLIND,
                "not modelled: collectives that some member lacks, or whose pairing is open",
            ),
            Op::Icollective(_) => (BLIND, "not modelled: non-blocking collectives"),
            Op::Probe if matches!(quirk, Quirk::Probe { blocks: true, .. }) => {
                (BLIND, "not modelled: probes whose message is not known")
            }
            Op::Wait if self.has_unawaited => (BLIND, ""),
            _ if (can_send(op) || can_receive(op))
                && op != Op::Test
                && end_ns - call.start_ns > NULL_NS =>
            {
                (BLIND, UNRECORDED)
            }
            _ => (
                calls::without_members(op),
                calls::counter(calls::without_members(op)).unwrap_or(""),
            ),
        }
    }
}

fn can_send(op: Op) -> bool {
    use Op::*;
    matches!(op, Send | Ssend | Bsend | Isend | Issend | Ibsend | Sendrecv | Start)
}

fn can_receive(op: Op) -> bool {
    matches!(op, Op::Recv | Op::Sendrecv | Op::Wait | Op::Test)
}

/// What the ranks of all bins read.
#[derive(Clone, Copy)]
pub(super) struct Sources<'a> {
    pub records: &'a Records,
    pub labels: &'a Labels,
    pub hosts: &'a [String],
    /// The first communicator of all ranks in their order.
    pub world: Option<u64>,
    pub names: &'a Names,
    pub path: &'a Path,
}

/// What a bin's ranks have made, beside their rows.
pub(super) struct Made {
    pub signs: Signs,
    pub counters: Counters,
    pub rows: u64,
    pub open_loops: u64,
}

pub(super) fn add_bin(
    bin: usize,
    Sources { records, labels, hosts, world, names, path }: Sources<'_>,
    spill: &Mutex<&mut Spill>,
) -> Result<Made, ImportError> {
    let (known_names, bins, signs, counters, rows) = Default::default();
    let communicators = &records.communicators;
    let mut context =
        Context { labels, world, communicators, names, known_names, bins, signs, counters, rows };
    let fault = |line| move |cause| Fault { line, cause }.of(path);
    let mut ranks = BTreeMap::new();
    for (id, &node) in (0..).map(RankId).zip(&records.header.nodes).skip(bin).step_by(BINS) {
        let node = node.saturating_sub(1);
        let host = hosts.get(node as usize).cloned().unwrap_or_else(|| node.to_string());
        let node = names.index(&host).map_err(fault(1))?;
        ranks.insert(id, Rank { id, node, ..Rank::default() });
    }
    records.ends.each_value(bin, |end: Record<End>| {
        ranks.entry(end.rank).or_default().ends.push_back(end);
        Ok(())
    })?;
    for rank in ranks.values_mut() {
        rank.ends.make_contiguous().sort_by_key(|end| end.time_ns);
    }
    let (mut spilled, mut open_loops) = (0, 0);
    records.marks.each_value(bin, |mark: Record<Mark>| {
        ranks.entry(mark.rank).or_default().take(mark, &mut context).map_err(fault(mark.line))?;
        if context.rows >= spilled + BATCH_ROWS {
            spilled = context.rows;
            spill.lock().append(std::mem::take(&mut context.bins))?;
        }
        Ok(())
    })?;
    for mut rank in ranks.into_values() {
        open_loops += u64::from(rank.polls.are_open());
        rank.finish(&mut context).map_err(fault(rank.line))?;
    }
    let Context { bins, signs, counters, rows, .. } = context;
    spill.lock().append(bins)?;
    Ok(Made { signs, counters, rows, open_loops })
}
