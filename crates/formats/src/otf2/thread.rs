//! Groups one thread's records into calls, and passes on its entries into the program's regions.
//!
//! Items come in the order of their times, which never go back.

use ripplecast_trace::file_waits::{MAY_END_FILE, Overlap, PAUSES_NS, Pauses, UNSURE_NS};
use ripplecast_trace::{MpiCall, Nanos, Op, Quirk, RankId, Unmodelled};

use super::Archive;
use super::acts::{Act, Translator};
use super::definitions::{Location, Region};
use super::file::Damage;
use super::file_requests::{FileRequests, Others};
use super::records::{Mpi, Record, Records};
use crate::ImportError;
use crate::calls;
use crate::import::Counters;

pub(super) const UNBALANCED: &str = "regions not entered and left in order";
/// More than any call has, and few enough to fit in a chunk.
const MAX_ACTS: usize = 1 << 16;
const MAX_NESTED_CALLS: usize = 16;
/// So many communicators can be made before a thread's first step or message as its set-up.
const SET_UP_COMMS: u32 = 32;
/// A call with `MPI_PROC_NULL` takes far less.
const NULL_CALL_NS: i64 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Item {
    /// Holds an index into the definitions' regions.
    Enter(u32),
    Leave(u32),
    /// The thread's `call` is complete.
    Call,
    End,
}

/// An MPI call, or a buffer flush outside one.
#[derive(Debug)]
pub(super) struct Call {
    pub function: MpiCall,
    pub is_step: bool,
    pub start: Nanos,
    pub end: Nanos,
    pub acts: Vec<Act>,
    /// A buffer flush within the call, which delayed either the real call or the return from it.
    pub flush: Option<Flush>,
    /// Whether it has the record of a file operation's end.
    pub ends_file: bool,
    /// Whether the call has any record of communication.
    recorded: bool,
    /// Whether any says more than that a collective begins, which is all that EZTrace has for some.
    described: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Flush {
    pub start: Nanos,
    pub stop: Nanos,
    pub before_call: bool,
}

pub(super) struct Thread<'a> {
    regions: &'a [Region],
    translator: Translator<'a>,
    pub records: Records<'a>,
    pub location: Location,
    pub call: Call,
    /// The time of the first record, and of the latest.
    pub first: Option<Nanos>,
    pub now: Nanos,
    /// What ended the records early.
    pub damage: Option<Damage>,
    /// What ended a look ahead. Reading on need not meet it again, if it was a failed read.
    pub damage_ahead: std::cell::OnceCell<Damage>,
    /// The MPI regions that are open. Wrappers, and MPI-IO, call MPI from within MPI.
    open: Vec<u32>,
    /// Other regions that are open within them, such as a user's reduction.
    inner: usize,
    /// Whether a collective has begun outside any MPI region.
    bare: bool,
    /// A record that ended one item and is needed for the next.
    again: Option<Record>,
    /// A call that has to be begun once the finished one has been taken.
    resume: bool,
    off: bool,
    /// Whether it has made a request of which the tracer records neither start nor end.
    has_blind_requests: bool,
    file_requests: FileRequests,
    overlap: Overlap,
    /// At most so many requests of messages and collectives are open.
    requests: u32,
    has_persistent_messages: bool,
    /// What is left of [`SET_UP_COMMS`].
    set_up_comms: u32,
    /// Whether the previous call tested a request, left it open, and has no record of the outcome.
    has_peeked: bool,
    pauses: Pauses,
    /// Whether only calls with `MPI_PROC_NULL` lack the records of their messages.
    records_all_messages: bool,
}

impl<'a> Thread<'a> {
    pub fn open(archive: &'a Archive, rank: RankId, at: Location) -> Result<Self, ImportError> {
        let (start, end, acts) = Default::default();
        let (function, flush, recorded, described) = (MpiCall::LOCAL, None, false, false);
        Ok(Self {
            regions: &archive.definitions.regions,
            translator: Translator::new(archive, rank),
            records: Records::open(archive, at.id)?,
            location: at,
            call: Call {
                function,
                is_step: false,
                start,
                end,
                acts,
                flush,
                ends_file: false,
                recorded,
                described,
            },
            first: None,
            now: Nanos(i64::MIN),
            damage: None,
            damage_ahead: Default::default(),
            open: Vec::new(),
            inner: 0,
            bare: false,
            again: None,
            resume: false,
            off: false,
            has_blind_requests: false,
            file_requests: FileRequests::default(),
            overlap: Overlap::default(),
            requests: 0,
            has_persistent_messages: false,
            has_peeked: false,
            pauses: Pauses::default(),
            set_up_comms: SET_UP_COMMS,
            records_all_messages: archive.anchor.creator.starts_with("Score-P"),
        })
    }

    /// The next item, which ends at `now`.
    pub fn next(&mut self, counters: &mut Counters) -> Item {
        if std::mem::take(&mut self.resume) {
            self.begin(MpiCall::LOCAL, false);
        }
        loop {
            let record = if self.again.is_some() { self.again.take() } else { self.read(counters) };
            let Some(record) = record else {
                // A call that was cut off has lost some of its records, so it is dropped.
                if self.open.is_empty() || self.damage.is_some() {
                    return Item::End;
                }
                counters.add(UNBALANCED);
                self.open.clear();
                return self.finish(counters);
            };
            if let Some(item) = self.take(record, counters) {
                return item;
            }
        }
    }

    /// Whether a step region is entered again.
    pub fn has_another_step(&self) -> bool {
        let mut records = self.records.clone();
        let ahead =
            std::iter::from_fn(|| records.next().map_err(|it| self.damage_ahead.set(it)).ok()?);
        let is_step = |r| matches!(r, Record::Enter(r) if self.regions[r as usize].is_step);
        self.again.into_iter().chain(ahead).any(is_step)
    }

    #[inline(always)]
    fn read(&mut self, counters: &mut Counters) -> Option<Record> {
        let record = self.records.next().unwrap_or_else(|damage| {
            self.damage = Some(damage);
            None
        })?;
        if self.records.time < self.now {
            counters.add("defect: records earlier than the one before them");
        }
        self.now = self.now.max(self.records.time);
        self.first.get_or_insert(self.now);
        Some(record)
    }

    #[inline(always)]
    fn take(&mut self, record: Record, counters: &mut Counters) -> Option<Item> {
        let in_call = !self.open.is_empty();
        match record {
            Record::Enter(index) => match self.regions[index as usize] {
                Region { function: None, is_step, .. } if !in_call => {
                    self.set_up_comms *= u32::from(!is_step);
                    return Some(Item::Enter(index));
                }
                Region { function: Some(function), is_step, .. }
                    if self.open.len() < MAX_NESTED_CALLS =>
                {
                    // The outer call so far is an event of its own.
                    if in_call && (self.call.start < self.now || !self.call.acts.is_empty()) {
                        (self.again, self.resume) = (Some(record), true);
                        if !matches!(self.call.function.op, Op::Unmodelled(_)) {
                            self.call.function = MpiCall::LOCAL;
                        }
                        return Some(self.finish(counters));
                    }
                    self.open.push(index);
                    self.begin(function, is_step);
                }
                _ => self.inner += 1,
            },
            Record::Leave(index) if !in_call => return Some(Item::Leave(index)),
            Record::Leave(index) => {
                if self.open.pop_if(|open| *open == index).is_some() {
                    self.resume = !self.open.is_empty();
                } else if self.inner > 0 {
                    self.inner -= 1;
                    return None;
                } else {
                    counters.add(UNBALANCED);
                    self.open.clear();
                    self.again = Some(record);
                }
                self.inner *= usize::from(self.resume);
                return Some(self.finish(counters));
            }
            Record::Mpi(mpi) => return self.communicate(mpi, in_call, counters),
            Record::Flush { stop } if in_call || self.bare => {
                let start = self.call.flush.map_or(self.now, |earlier| earlier.start);
                self.call.flush = Some(Flush { start, stop, before_call: false });
            }
            Record::Flush { stop } => {
                self.begin(MpiCall::plain(Op::Flush), false);
                self.call.end = stop.max(self.now);
                return Some(Item::Call);
            }
            Record::Collective(handle) => {
                let is_collective =
                    matches!(self.call.function.op, Op::Named(f) if calls::is_blocking(f));
                if in_call && is_collective && self.call.acts.is_empty() {
                    self.call.acts.extend(self.translator.synchronise(handle));
                }
            }
            Record::FileProgress { is_done } if in_call => {
                self.call.ends_file |= is_done;
                self.file_requests.note_record(is_done);
            }
            Record::RecordingOff => self.off = true,
            Record::RecordingOn if std::mem::take(&mut self.off) => {
                counters.add(calls::SWITCHED_OFF);
            }
            // One-sided MPI calls are counted by their name.
            Record::RemoteAccess if !in_call => counters.add("transfers to or from devices"),
            Record::UndefinedRegion => counters.add("defect: records of an undefined region"),
            Record::Unknown => counters.add("not modelled: records of an unknown kind"),
            Record::RecordingOn
            | Record::RemoteAccess
            | Record::RemoteAccessDone
            | Record::FileProgress { .. }
            | Record::Other => {}
        }
        None
    }

    #[inline(always)]
    fn communicate(&mut self, mpi: Mpi, in_call: bool, counters: &mut Counters) -> Option<Item> {
        if !in_call && !self.bare {
            self.begin(MpiCall::LOCAL, false);
        }
        let call = &mut self.call;
        if let Some(flush) = call.flush.as_mut().filter(|_| !call.recorded) {
            // Tracers write these two before the real call, and all others after it.
            flush.before_call = matches!(mpi, Mpi::Send(..) | Mpi::CollectiveBegin);
        }
        self.set_up_comms *= u32::from(!matches!(mpi, Mpi::Send(..) | Mpi::Recv(..)));
        self.requests = self.requests.saturating_add_signed(mpi.opens());
        call.recorded = true;
        call.described |= !matches!(mpi, Mpi::CollectiveBegin);
        match self.translator.act(mpi, call.function, &self.records, counters) {
            Some(_) if call.acts.len() == MAX_ACTS => {
                counters.add("defect: records past the limit of 65,536 in one call");
            }
            act => call.acts.extend(act),
        }
        self.bare = !in_call && matches!(mpi, Mpi::CollectiveBegin);
        (!in_call && !self.bare).then(|| self.finish(counters))
    }

    #[inline(always)]
    fn begin(&mut self, function: MpiCall, is_step: bool) {
        let call = &mut self.call;
        (call.function, call.is_step, call.start) = (function, is_step, self.now);
        (call.flush, call.recorded, call.described, self.bare) = (None, false, false, false);
        call.ends_file = false;
        call.acts.clear();
    }

    #[inline(always)]
    fn finish(&mut self, counters: &mut Counters) -> Item {
        let call = &mut self.call;
        call.end = self.now;
        let MpiCall { op, quirk } = call.function;
        if std::mem::replace(&mut self.has_peeked, quirk == Quirk::Peek && !call.described)
            && quirk != Quirk::Peek
        {
            counters.add("not modelled: polls of a request whose outcome has no record");
        }
        let others = match call.recorded {
            true => Others::Recorded,
            false if self.has_blind_requests => Others::Blind,
            false => Others::None,
        };
        // Some tracers record a non-blocking receive only where it completes.
        self.requests = self.requests.saturating_add(u32::from(op == Op::Irecv && !call.recorded));
        let Self { records, regions, damage_ahead, requests, file_requests, call, .. } = self;
        let is_brief = call.end.0.saturating_sub(call.start.0) < NULL_CALL_NS;
        let (open, may_end_unseen) = (file_requests.open(), file_requests.may_end_unseen());
        let is_of_file = file_requests.claim((call.function, is_brief), others, || {
            *requests == 0
                || ends_with_file(records.clone(), regions)
                    .unwrap_or_else(|damage| damage_ahead.set(damage).is_ok())
        });
        if (op, others) == (Op::Wait, Others::Recorded)
            && !is_brief
            && file_requests.may_end_unseen()
        {
            counters.add(MAY_END_FILE);
            counters.add_many(UNSURE_NS, call.end.0.abs_diff(call.start.0));
        }
        if quirk == Quirk::FileRequest {
            self.overlap.post(call.end.0);
        } else if is_of_file
            || call.ends_file
            || may_end_unseen && matches!(op, Op::Wait | Op::Test)
        {
            let ends = open.saturating_sub(file_requests.open());
            match self.overlap.take_ns([call.start.0, call.end.0], is_of_file, ends) {
                0 => {}
                overlap_ns => counters.add_many(PAUSES_NS, overlap_ns),
            }
        }
        // No record says which of them succeeds. The overlap has the time between them.
        if is_of_file && op == Op::Test {
            self.pauses.add_test(call.start.0, call.end.0);
            let counts = self.pauses.take_counters().filter(|&(name, _)| name != PAUSES_NS);
            counts.for_each(|(name, count)| counters.add_many(name, count));
        } else if op != Op::Other {
            self.pauses = Pauses::default();
        }
        if is_of_file {
            self.call.function.op = calls::FILE_CALL;
        } else if self.call.acts.is_empty()
            || matches!(op, Op::Unmodelled(Unmodelled::OneSided | Unmodelled::FileIo))
        {
            self.call.function.op = self.unlinked(counters);
        }
        Item::Call
    }

    /// The op of a call that no record ties to another rank. It is counted unless it is local.
    fn unlinked(&mut self, counters: &mut Counters) -> Op {
        const BLIND: Op = Op::Unmodelled(Unmodelled::Other);
        let Call { function: MpiCall { op, quirk }, start, end, flush, described, .. } = self.call;
        let may_be_null = self.records_all_messages
            && quirk != Quirk::Exchange
            && (op != Op::Start || self.has_persistent_messages)
            && (flush.is_some() || end.0.saturating_sub(start.0) < NULL_CALL_NS);
        let counter = match (op, quirk) {
            (_, Quirk::SendInit(_) | Quirk::RecvInit) => {
                if let Quirk::SendInit(mode) = quirk {
                    self.translator.note_send_init(mode, counters);
                }
                self.has_persistent_messages = true;
                return op;
            }
            (_, Quirk::BlindInit) => {
                "not modelled: persistent collectives and partitioned messages"
            }
            // Its record has been counted, or its communicator is the rank's own.
            (_, Quirk::JoinsGroups) if described => return BLIND,
            (Op::Named(_) | BLIND, _) if described => return Op::Other,
            _ if self.set_up_comms > 0 && self.call.function.makes_comm() => {
                self.set_up_comms -= 1;
                counters.add("communicators made before any step or message, with no record");
                return BLIND;
            }
            (Op::Named(_) | Op::Unmodelled(_), _) => {
                let op = calls::without_members(op);
                calls::counter(op).into_iter().for_each(|counter| counters.add(counter));
                return op;
            }
            _ if described => return op,
            (Op::Collective(_) | Op::Icollective(_), _) => {
                "not modelled: collectives that the tracer wrote no record of"
            }
            (_, Quirk::MatchedRecv) => {
                "defect: matched receives with no record, as before Score-P 9"
            }
            (Op::Wait, _) if self.has_blind_requests => return BLIND,
            // Some tracers record a non-blocking receive only where it completes.
            (Op::Send | Op::Ssend | Op::Bsend | Op::Isend | Op::Issend | Op::Ibsend, _)
            | (Op::Recv | Op::Sendrecv | Op::Start, _)
                if !may_be_null =>
            {
                calls::UNRECORDED
            }
            _ => return op,
        };
        counters.add(counter);
        self.has_blind_requests |= quirk == Quirk::BlindInit
            || matches!(op, Op::Icollective(_) | Op::Irecv | Op::Isend | Op::Issend | Op::Start);
        BLIND
    }
}

/// Whether the loop of tests from here on ends with the record of a file operation.
fn ends_with_file(mut records: Records<'_>, regions: &[Region]) -> Result<bool, Damage> {
    let mut has_ended = false;
    while let Some(record) = records.next()? {
        match record {
            Record::Mpi(_) => return Ok(false),
            Record::FileProgress { is_done } => has_ended = is_done,
            Record::Enter(at) => match regions[at as usize].function.map(|call| call.op) {
                None | Some(Op::Other) => {}
                Some(Op::Test) => has_ended = false,
                Some(Op::Wait) if !has_ended => {}
                Some(_) => break,
            },
            _ => {}
        }
    }
    Ok(has_ended)
}
