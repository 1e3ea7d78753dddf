//! Checks each record, and puts what matters aside by rank.
//!
//! ```text
//! 1:cpu:application:task:thread:begin:end:state
//! 2:cpu:application:task:thread:time:type:value[:type:value]...
//! 3:cpu:application:task:thread:sent:left:cpu:application:task:thread:posted:received:bytes:tag
//! c:application:id:count:task...
//! ```

use ripplecast_trace::words::shorten;
use ripplecast_trace::{CommId, Op, Part, PartKind, RankId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::header::Header;
use super::names::{CALLER, Labels, MPI, USER_FUNCTION};
use crate::ImportError;
use crate::import::Counters;
use crate::table::spill::{Bins, Spill};

const FLUSH: u64 = 40_000_003;
const COLLECTIVE: u64 = 50_000_002;
const SENT_BYTES: u64 = 50_100_001;
const RECEIVED_BYTES: u64 = 50_100_002;
const IS_ROOT: u64 = 50_100_003;
const COMMUNICATOR: u64 = 50_100_004;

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
    /// The end of a call or a flush.
    Leave,
    Function(u64),
    Caller(u64),
    SentBytes(u64),
    ReceivedBytes(u64),
    /// The communicator, and how many collectives the rank has made on it before.
    Collective(u64, u64),
}

/// One end of a message.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum End {
    Send(Part),
    Post { part: Part, done_ns: i64 },
    Done,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Record<T> {
    pub rank: RankId,
    pub line: u64,
    pub time_ns: i64,
    pub what: T,
}

#[derive(Default)]
pub(super) struct Communicator {
    pub members: u64,
    /// For each member that has made any: how many collectives, and how many of those began before the trace.
    pub turns: FxHashMap<RankId, [u64; 2]>,
    /// By rank and turn.
    pub roots: Vec<(RankId, u64)>,
    /// Whether another thread made collectives on it, so that the turns cannot be counted.
    pub is_shared: bool,
}

#[derive(Clone, Copy, Default)]
struct Task {
    last_ns: i64,
    has_entered: bool,
    /// The type of the call that it is in, and whether that is a blocking collective.
    open: Option<(u64, bool)>,
    /// That call's communicator and turn.
    turn: Option<(u64, u64)>,
    is_root: bool,
}

pub(super) struct Records {
    pub header: Header,
    pub marks: Spill,
    pub ends: Spill,
    pub communicators: FxHashMap<u64, Communicator>,
    pub counters: Counters,
    pub has_calls: bool,
    tasks: Vec<Task>,
    /// For each lane of a channel, when its last message was sent and posted.
    channels: FxHashMap<(RankId, RankId, i32), Vec<[i64; 2]>>,
    has_seen_early_collective: bool,
    latest_ns: i64,
    batch: ([Bins; 2], u32),
    fields: Vec<u64>,
}

fn number(field: &[u8]) -> Result<u64, String> {
    let text = str::from_utf8(field).unwrap_or_default();
    let number = text.parse().ok().or_else(|| text.parse().ok().map(i64::cast_unsigned));
    number.ok_or_else(|| format!("{:?} is not a number", shorten(&String::from_utf8_lossy(field))))
}

impl Records {
    pub fn new(header: Header) -> Self {
        Self {
            tasks: vec![Task::default(); header.nodes.len()],
            header,
            marks: Spill::default(),
            ends: Spill::default(),
            communicators: FxHashMap::default(),
            counters: Counters::default(),
            has_calls: false,
            channels: FxHashMap::default(),
            has_seen_early_collective: false,
            latest_ns: 0,
            batch: Default::default(),
            fields: Vec::new(),
        }
    }

    pub fn add(&mut self, (line, text): (u64, &[u8]), labels: &Labels) -> Result<(), String> {
        let (kind, rest) = match text {
            [] | [b'#', ..] => return Ok(()),
            [kind, b':', rest @ ..] => (*kind, rest),
            _ => return Err("this is no record; the file is damaged".into()),
        };
        let mut fields = std::mem::take(&mut self.fields);
        fields.clear();
        for field in rest.split(|&byte| byte == b':') {
            fields.push(number(field)?);
        }
        match (kind, &fields[..]) {
            (b'1', &[_, application, task, _, begin, _, _]) => {
                self.rank(application, task)?;
                self.latest_ns = self.latest_ns.max(self.header.time_ns(begin)?);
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
                    self.communicators.entry(id).or_default().members = members;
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
        self.fields = fields;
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

    pub fn ends_early(&self) -> bool {
        self.latest_ns < self.header.end_ns - self.header.end_ns / END_PARTS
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
        }
    }

    fn event(&mut self, record: Record<[u64; 2]>, labels: &Labels) -> Result<(), String> {
        let Record { rank, line, time_ns, what: [kind, value] } = record;
        let task = &mut self.tasks[rank.index()];
        let is_call = MPI.contains(&kind) || kind == FLUSH;
        let what = match (kind, task.open) {
            (_, Some((open, _))) if open == kind && value == 0 => {
                if let Some((id, turn)) = task.turn.filter(|_| task.is_root) {
                    self.communicators.entry(id).or_default().roots.push((rank, turn));
                }
                (task.open, task.turn, task.is_root) = (None, None, false);
                Mark::Leave
            }
            (COLLECTIVE, None) if value == 0 && !task.has_entered => {
                self.end_early_collective();
                return Ok(());
            }
            (FLUSH, None) if value != 0 => {
                task.open = Some((kind, false));
                Mark::Flush
            }
            (_, Some((open, _))) if open == kind => {
                return Err(format!("rank {rank} enters a call before it has left the last"));
            }
            (_, None) if is_call && value != 0 => {
                let unnamed = || format!("the .pcf has no name for the call {kind}:{value}");
                let (call, _) = labels.calls.get(&(kind, value)).ok_or_else(unnamed)?;
                task.open = Some((kind, matches!(call.op, Op::Collective(_))));
                (task.has_entered, self.has_calls) = (true, true);
                Mark::Enter(kind, value)
            }
            (USER_FUNCTION, _) => Mark::Function(value),
            (CALLER, _) if value != 0 => Mark::Caller(value),
            (SENT_BYTES, Some((_, true))) => Mark::SentBytes(value.min(MAX_BYTES)),
            (RECEIVED_BYTES, Some((_, true))) => Mark::ReceivedBytes(value.min(MAX_BYTES)),
            (COMMUNICATOR, Some((_, true))) if task.turn.is_none() => {
                let turns = &mut self.communicators.entry(value).or_default().turns;
                let [count, _] = turns.entry(rank).or_default();
                (task.turn, *count) = (Some((value, *count)), *count + 1);
                Mark::Collective(value, *count - 1)
            }
            _ => {
                task.is_root |= kind == IS_ROOT && value != 0 && task.open.is_some();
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

    /// In a trace that was cut from a run, a rank leaves a collective that it entered before the cut. The
    /// ranks that are in their first one now are in the same, and it cannot be linked.
    fn end_early_collective(&mut self) {
        if std::mem::replace(&mut self.has_seen_early_collective, true) {
            return;
        }
        for (rank, task) in (0..).map(RankId).zip(&self.tasks) {
            if let Some((id, 0)) = task.turn {
                self.communicators.entry(id).or_default().turns.entry(rank).or_default()[1] = 1;
            }
        }
    }

    fn message(&mut self, line: u64, fields: &[u64]) -> Result<(), String> {
        let [from, to] = [0, 6].map(|at| {
            self.rank(fields[at + 1], fields[at + 2]).map(|it| it.filter(|_| fields[at + 3] == 1))
        });
        let [sent_ns, posted_ns, done_ns] = [4, 10, 11].map(|at| self.header.time_ns(fields[at]));
        let (sent_ns, done_ns) = (sent_ns?, done_ns?);
        let (posted_ns, bytes, tag) = (posted_ns?.min(done_ns), fields[12], fields[13] as i32);
        if bytes > MAX_BYTES {
            return Err(format!("no message has {} bytes", bytes.cast_signed()));
        }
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
        let comm = CommId((lane as u64) << 32);
        let part = |kind, peer| Part { kind, peer, tag, comm, bytes, request: None };
        for (rank, time_ns, what) in [
            (from, sent_ns, End::Send(part(PartKind::Send, to))),
            (to, posted_ns, End::Post { part: part(PartKind::Recv, from), done_ns }),
            (to, done_ns, End::Done),
        ] {
            self.batch.0[1].push_value(rank, &Record { rank, line, time_ns, what });
        }
        Ok(())
    }
}
