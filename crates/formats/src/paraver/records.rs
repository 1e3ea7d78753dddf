//! Checks each record, and puts what matters aside by rank.
//!
//! ```text
//! 1:cpu:application:task:thread:begin:end:state
//! 2:cpu:application:task:thread:time:type:value[:type:value]...
//! 3:cpu:application:task:thread:sent:left:cpu:application:task:thread:posted:received:bytes:tag
//! c:application:id:count:task...
//! ```

use ripplecast_trace::{CommId, Op, Part, PartKind, RankId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::collectives::{Communicator, Entry};
use super::header::Header;
use super::names::{CALLER, Labels, MPI, USER_FUNCTION};
use super::polls::{self, Figure};
use crate::ImportError;
use crate::import::{Counters, MAX_TIME_NS};
use crate::table::spill::{Bins, Spill};

const FLUSH: u64 = 40_000_003;
const TRACING: u64 = 40_000_012;
const MODE: u64 = 40_000_018;
const SENT_BYTES: u64 = 50_100_001;
const RECEIVED_BYTES: u64 = 50_100_002;
const IS_ROOT: u64 = 50_100_003;
const COMMUNICATOR: u64 = 50_100_004;

/// In the modes after this one, such as that of bursts, Extrae records no calls.
const DETAIL: u64 = 1;
/// The state of a task whose tracing is off.
const NOT_TRACING: u64 = 14;
const UNREAD: &str = "events that are not read, such as counters, samples and OpenMP's";

const MAX_BYTES: u64 = 1 << 48;
const BATCH_LINES: u32 = 1 << 16;
/// Channels are told apart by these bits of their tags, so that their number has a bound.
const TAG_BITS: i32 = 0xfff;
const MAX_LANES: usize = 1 << 12;
/// A trace is cut off if it lacks one part in so many of the time that its header gives.
const END_PARTS: i64 = 100;

/// An event of a rank's first thread.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Mark {
    /// With the key of its label.
    Enter(u64, u64),
    Flush,
    /// The end of a flush, or of a call, which may be a collective.
    Leave(Option<Entry>),
    Function(u64),
    Caller(u64),
    /// With its type of event.
    Polls(u64, Figure),
    /// No call is recorded until this time.
    Unseen(i64),
}

/// One end of a message.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum End {
    Send(Part),
    Post { part: Part, done_ns: i64 },
    Done { sent_ns: i64, bytes: u64 },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Record<T> {
    pub rank: RankId,
    pub line: u64,
    pub time_ns: i64,
    pub what: T,
}

#[derive(Clone, Copy, Default)]
struct Task {
    last_ns: i64,
    /// How far its states reach.
    reached_ns: i64,
    has_started: bool,
    has_ended: bool,
    /// The type and value of the call that it is in, and that call's start.
    open: Option<(u64, u64, i64)>,
    /// If that is a blocking collective.
    entry: Option<Entry>,
    /// Whether tracing is off, and whether it is in the mode that records no calls.
    is_off: [bool; 2],
    unseen_until_ns: Option<i64>,
    /// How often its calls have stopped being recorded.
    stretch: u32,
}

impl Task {
    /// Notes that no call is recorded from `time_ns` until `end_ns`.
    fn unseen(&mut self, time_ns: i64, end_ns: i64) -> Mark {
        self.stretch += u32::from(end_ns > time_ns && self.unseen_until_ns < Some(time_ns));
        self.unseen_until_ns = Some(end_ns).filter(|_| end_ns > time_ns);
        Mark::Unseen(end_ns)
    }
}

pub(super) struct Records {
    pub header: Header,
    pub marks: Spill,
    pub ends: Spill,
    pub communicators: FxHashMap<u64, Communicator>,
    pub counters: Counters,
    pub has_calls: bool,
    /// What a size of 1 stands for.
    unit_bytes: u64,
    tasks: Vec<Task>,
    /// For each lane of a channel, when its last message was sent and posted.
    channels: FxHashMap<(RankId, RankId, i32), Vec<[i64; 2]>>,
    /// Whether the cutter says so, or a call is left that was not entered.
    pub is_cut_from_run: bool,
    latest_ns: i64,
    batch: ([Bins; 2], u32),
    pub messages: u64,
}

impl Records {
    pub fn new(header: Header, unit_bytes: u64) -> Self {
        Self {
            tasks: vec![Task::default(); header.nodes.len()],
            header,
            unit_bytes,
            marks: Spill::default(),
            ends: Spill::default(),
            communicators: FxHashMap::default(),
            counters: Counters::default(),
            has_calls: false,
            channels: FxHashMap::default(),
            is_cut_from_run: false,
            latest_ns: 0,
            batch: Default::default(),
            messages: 0,
        }
    }

    pub fn add(
        &mut self,
        line: u64,
        kind: u8,
        fields: &[u64],
        labels: &Labels,
    ) -> Result<(), String> {
        match (kind, fields) {
            (b'1', &[_, application, task, thread, begin, end, what]) => {
                let (rank, time_ns) = (self.rank(application, task)?, self.header.time_ns(begin)?);
                self.latest_ns = self.latest_ns.max(time_ns);
                if let Some(rank) = rank.filter(|_| thread == 1) {
                    self.state(Record { rank, line, time_ns, what }, self.header.time_ns(end)?);
                }
            }
            (b'2', &[_, application, task, thread, time, ref events @ ..])
                if events.len() % 2 == 0 =>
            {
                let (rank, time_ns) = (self.rank(application, task)?, self.header.time_ns(time)?);
                self.latest_ns = self.latest_ns.max(time_ns);
                for &what in events.as_chunks().0 {
                    match rank.filter(|_| thread == 1) {
                        Some(rank) => self.event(Record { rank, line, time_ns, what }, labels)?,
                        None => self.foreign_event(rank.is_some(), what),
                    }
                }
            }
            (b'3', fields) if fields.len() == 14 => self.message(line, fields)?,
            (b'c', &[application, id, members, ref tasks @ ..])
                if tasks.len() as u64 == members =>
            {
                if application == 1 {
                    let ranks = tasks.iter().filter_map(|&task| self.rank(1, task).transpose());
                    let ranks = ranks.collect::<Result<_, _>>()?;
                    self.communicators.entry(id).or_default().set_members(ranks);
                }
            }
            // Two groups' communicator is left without members, so its collectives are not linked.
            (b'i', _) => {}
            (b'1'..=b'3' | b'c', _) => {
                return Err(format!(
                    "a record of this kind cannot have {} fields",
                    fields.len() + 1
                ));
            }
            _ => self.counters.add("not modelled: records of an unknown kind"),
        }
        self.batch.1 += 1;
        Ok(())
    }

    pub fn put_aside(&mut self, is_last: bool) -> Result<(), ImportError> {
        if is_last || self.batch.1 >= BATCH_LINES {
            let ([marks, ends], _) = std::mem::take(&mut self.batch);
            self.marks.append(marks)?;
            self.ends.append(ends)?;
        }
        Ok(())
    }

    /// One long state may reach the end of a file that is cut off, but not every rank's.
    pub fn ends_early(&self) -> bool {
        let late_ns = self.header.end_ns - self.header.end_ns / END_PARTS;
        let is_whole = |task: &Task| task.has_ended || task.reached_ns >= late_ns;
        self.latest_ns < late_ns && !self.tasks.iter().all(is_whole)
    }

    /// None in any application but the first.
    fn rank(&self, application: u64, task: u64) -> Result<Option<RankId>, String> {
        match application {
            1 if (1..=self.tasks.len() as u64).contains(&task) => Ok(Some(RankId(task as u32 - 1))),
            2.. if application <= self.header.applications => Ok(None),
            _ => Err(format!("the header has no task {task} in an application {application}")),
        }
    }

    fn foreign_event(&mut self, is_of_thread: bool, [kind, value]: [u64; 2]) {
        if MPI.contains(&kind) && value != 0 {
            self.counters.add("not modelled: MPI calls of further threads or applications");
        } else if kind == COMMUNICATOR && is_of_thread {
            self.communicators.entry(value).or_default().is_shared = true;
        } else if !MPI.contains(&kind) {
            self.counters.add(UNREAD);
        }
    }

    fn event(&mut self, record: Record<[u64; 2]>, labels: &Labels) -> Result<(), String> {
        let Record { rank, line, time_ns, what: [kind, value] } = record;
        let task = &mut self.tasks[rank.index()];
        let what = match (kind, task.open) {
            (_, Some((open, function, start_ns))) if open == kind && value == 0 => {
                let mut entry = task.entry.take();
                if let Some(entry) = &mut entry
                    && let Some(id) = entry.communicator
                {
                    self.communicators.entry(id).or_default().add(
                        rank,
                        entry,
                        function,
                        [start_ns, time_ns],
                    );
                }
                task.has_ended |= labels.end == Some((kind, function));
                task.open = None;
                Mark::Leave(entry)
            }
            (_, Some((open, ..))) if open == kind => {
                return Err(format!("rank {rank} enters a call before it has left the last"));
            }
            (FLUSH, None) if value != 0 => {
                task.open = Some((kind, value, time_ns));
                Mark::Flush
            }
            (_, None) if MPI.contains(&kind) && value != 0 => {
                let unnamed = || format!("the .pcf has no name for the call {kind}:{value}");
                let &(call, varies) = labels.calls.get(&(kind, value)).ok_or_else(unnamed)?;
                if let Op::Collective(collective) = call.op {
                    // In a larger unit, a share of 0 need not be empty.
                    let varies = varies && self.unit_bytes == 1;
                    task.entry = Some(Entry::new(collective, varies, task.stretch));
                }
                task.has_started |= labels.starts.contains(&(kind, value));
                (task.open, self.has_calls) = (Some((kind, value, time_ns)), true);
                Mark::Enter(kind, value)
            }
            (_, open) if MPI.contains(&kind) => {
                self.is_cut_from_run |= open.is_none();
                if value != 0 {
                    self.counters.add("not modelled: MPI calls within other calls");
                }
                return Ok(());
            }
            (USER_FUNCTION, _) => Mark::Function(value),
            (CALLER, _) if value != 0 => Mark::Caller(value),
            (TRACING | MODE, _) => {
                task.is_off[usize::from(kind == MODE)] =
                    if kind == MODE { value > DETAIL } else { value == 0 };
                task.unseen(time_ns, if task.is_off.contains(&true) { i64::MAX } else { time_ns })
            }
            _ if polls::TYPES.contains(&kind) => {
                let ns = value.min(MAX_TIME_NS as u64) as i64;
                let is_outside = labels.times_outside_polls.contains(&kind);
                let time = if is_outside { Figure::Outside(ns) } else { Figure::Inside(ns) };
                Mark::Polls(kind, if kind % 2 == 0 { Figure::Count(value) } else { time })
            }
            _ => {
                let bytes = Some(value.saturating_mul(self.unit_bytes).min(MAX_BYTES));
                match (kind, &mut task.entry) {
                    (SENT_BYTES, Some(entry)) => entry.sent = bytes,
                    (RECEIVED_BYTES, Some(entry)) => entry.received = bytes,
                    (IS_ROOT, Some(entry)) => entry.is_flagged |= value != 0,
                    (COMMUNICATOR, Some(entry)) => _ = entry.communicator.get_or_insert(value),
                    _ => self.counters.add(UNREAD),
                }
                return Ok(());
            }
        };
        if time_ns < std::mem::replace(&mut task.last_ns, time_ns) {
            return Err(format!(
                "this event of rank {rank} is earlier than its last; sort the trace"
            ));
        }
        self.batch.0[0].push_value(rank, &Record { rank, line, time_ns, what });
        Ok(())
    }

    fn state(&mut self, Record { rank, line, time_ns, what: state }: Record<u64>, end_ns: i64) {
        let task = &mut self.tasks[rank.index()];
        task.reached_ns = task.reached_ns.max(end_ns);
        if state == NOT_TRACING && !task.is_off.contains(&true) && time_ns >= task.last_ns {
            let what = task.unseen(time_ns, end_ns);
            self.batch.0[0].push_value(rank, &Record { rank, line, time_ns, what });
            task.last_ns = time_ns;
        }
    }

    /// Decides which collectives are linked, once all records are added.
    pub fn link(&mut self) {
        let has_start = self.tasks.iter().all(|task| task.has_started);
        let cut_at_ns = self.is_cut_from_run.then_some(self.header.end_ns);
        for communicator in self.communicators.values_mut() {
            communicator.link(cut_at_ns, has_start, &self.header.nodes, &mut self.counters);
        }
    }

    fn message(&mut self, line: u64, fields: &[u64]) -> Result<(), String> {
        let [from, to] = [0, 6].map(|at| {
            self.rank(fields[at + 1], fields[at + 2]).map(|it| it.filter(|_| fields[at + 3] == 1))
        });
        let [sent_ns, posted_ns, done_ns] = [4, 10, 11].map(|at| self.header.time_ns(fields[at]));
        let (sent_ns, done_ns) = (sent_ns?, done_ns?);
        let (posted_ns, bytes, tag) = (posted_ns?.min(done_ns), fields[12], fields[13] as i32);
        if bytes > MAX_BYTES / self.unit_bytes {
            return Err(format!("no message has {} bytes", bytes.cast_signed()));
        }
        let bytes = bytes * self.unit_bytes;
        let (Some(from), Some(to)) = (from?, to?) else {
            self.counters.add("not modelled: messages of further threads or applications");
            return Ok(());
        };
        // A record names no communicator. Messages that overtake each other must have been on different ones.
        let lanes = self.channels.entry((from, to, tag & TAG_BITS)).or_default();
        let lane = lanes.iter().position(|last| last[0] <= sent_ns && last[1] <= posted_ns);
        let lane = lane.unwrap_or(lanes.len());
        if lane == MAX_LANES {
            return Err(format!(
                "this message overtakes more than the limit of {MAX_LANES} others"
            ));
        }
        lanes.resize(lanes.len().max(lane + 1), [0; 2]);
        lanes[lane] = [sent_ns, posted_ns];
        self.messages += 1;
        let comm = CommId((lane as u64) << 32);
        let part = |kind, peer| Part { kind, peer, tag, comm, bytes, request: None };
        for (rank, time_ns, what) in [
            (from, sent_ns, End::Send(part(PartKind::Send, to))),
            (to, posted_ns, End::Post { part: part(PartKind::Recv, from), done_ns }),
            (to, done_ns, End::Done { sent_ns, bytes }),
        ] {
            self.batch.0[1].push_value(rank, &Record { rank, line, time_ns, what });
        }
        Ok(())
    }
}
