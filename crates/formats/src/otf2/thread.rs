//! Groups one thread's records into calls, and passes on its entries into the program's regions.
//!
//! Items come in the order of their times, which never go back.

use ripplecast_trace::{Nanos, Op, RankId, Unmodelled};

use super::Archive;
use super::acts::{Act, Translator};
use super::definitions::{Location, Region};
use super::file::Damage;
use super::records::{Mpi, Record, Records};
use crate::ImportError;
use crate::calls::{self, Function, Quirk};
use crate::import::Counters;

pub(super) const UNBALANCED: &str = "regions not entered and left in order";
/// More than any call has, and few enough to fit in a chunk.
const MAX_ACTS: usize = 1 << 16;
const MAX_NESTED_CALLS: usize = 16;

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
    pub function: Function,
    pub is_step: bool,
    pub start: Nanos,
    pub end: Nanos,
    pub acts: Vec<Act>,
    /// A buffer flush within the call, which delayed either the real call or the return from it.
    pub flush: Option<Flush>,
    /// Whether the call has any record of communication.
    recorded: bool,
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
}

impl<'a> Thread<'a> {
    pub fn open(archive: &'a Archive, rank: RankId, at: Location) -> Result<Self, ImportError> {
        let (start, end, acts) = Default::default();
        let (function, flush, recorded) = (Function::OTHER, None, false);
        Ok(Self {
            regions: &archive.definitions.regions,
            translator: Translator::new(archive, rank),
            records: Records::open(archive, at.id)?,
            location: at,
            call: Call { function, is_step: false, start, end, acts, flush, recorded },
            first: None,
            now: Nanos(i64::MIN),
            damage: None,
            open: Vec::new(),
            inner: 0,
            bare: false,
            again: None,
            resume: false,
            off: false,
            has_blind_requests: false,
        })
    }

    /// The next item, which ends at `now`.
    pub fn next(&mut self, counters: &mut Counters) -> Item {
        if std::mem::take(&mut self.resume) {
            self.begin(Function::OTHER, false);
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
        let ahead = std::iter::from_fn(|| records.next().ok().flatten());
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
                Region { function: None, .. } if !in_call => return Some(Item::Enter(index)),
                Region { function: Some(function), is_step, .. }
                    if self.open.len() < MAX_NESTED_CALLS =>
                {
                    // The outer call so far is an event of its own.
                    if in_call && (self.call.start < self.now || !self.call.acts.is_empty()) {
                        (self.again, self.resume) = (Some(record), true);
                        self.call.function = Function::OTHER;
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
                self.begin(Function { op: Op::Flush, quirk: Quirk::None }, false);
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
            Record::RecordingOff => self.off = true,
            Record::RecordingOn if std::mem::take(&mut self.off) => {
                counters.add("not modelled: stretches with recording switched off");
            }
            // One-sided MPI calls are counted by their name.
            Record::RemoteAccess if !in_call => counters.add("transfers to or from devices"),
            Record::UndefinedRegion => counters.add("defect: records of an undefined region"),
            Record::Unknown => counters.add("not modelled: records of an unknown kind"),
            Record::RecordingOn | Record::RemoteAccess | Record::Other => {}
        }
        None
    }

    #[inline(always)]
    fn communicate(&mut self, mpi: Mpi, in_call: bool, counters: &mut Counters) -> Option<Item> {
        if !in_call && !self.bare {
            self.begin(Function::OTHER, false);
        }
        let call = &mut self.call;
        if let Some(flush) = call.flush.as_mut().filter(|_| !call.recorded) {
            // Tracers write these two before the real call, and all others after it.
            flush.before_call = matches!(mpi, Mpi::Send(..) | Mpi::CollectiveBegin);
        }
        call.recorded = true;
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
    fn begin(&mut self, function: Function, is_step: bool) {
        let call = &mut self.call;
        (call.function, call.is_step, call.start) = (function, is_step, self.now);
        (call.flush, call.recorded, self.bare) = (None, false, false);
        call.acts.clear();
    }

    #[inline(always)]
    fn finish(&mut self, counters: &mut Counters) -> Item {
        let call = &mut self.call;
        call.end = self.now;
        let Function { op, quirk } = &mut call.function;
        if !call.acts.is_empty()
            && !matches!(op, Op::Unmodelled(Unmodelled::OneSided | Unmodelled::FileIo))
        {
            return Item::Call;
        }
        const BLIND: Op = Op::Unmodelled(Unmodelled::Other);
        let counter = match (*op, *quirk) {
            (_, Quirk::SendInit(mode)) => {
                self.translator.note_send_init(mode, counters);
                None
            }
            (_, Quirk::BlindInit) => {
                Some("not modelled: persistent collectives and partitioned messages")
            }
            (Op::Collective(_) | Op::Icollective(_), _) if !call.recorded => {
                Some("not modelled: collectives that the tracer wrote no record of")
            }
            (_, Quirk::MatchedRecv) if !call.recorded => {
                Some("defect: matched receives with no record, as before Score-P 9")
            }
            _ => None,
        };
        if let Some(counter) = counter {
            counters.add(counter);
            self.has_blind_requests |=
                *quirk == Quirk::BlindInit || matches!(op, Op::Icollective(_) | Op::Irecv);
            *op = BLIND;
        } else if *op == Op::Wait && self.has_blind_requests && !call.recorded {
            *op = BLIND;
        } else {
            *op = calls::without_members(*op);
            calls::counter(*op).into_iter().for_each(|counter| counters.add(counter));
        }
        Item::Call
    }
}
