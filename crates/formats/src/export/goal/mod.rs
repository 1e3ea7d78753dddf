//! A GOAL schedule, which LogGOPSim replays: compute as `calc`, and collectives as messages.
//!
//! Time inside a call that communicates is left to the simulator's model, apart from MPI-IO. GOAL has no
//! communicators, so each pair of communicator and tag gets a tag of its own.

mod rounds;
mod text;

use std::collections::BTreeMap;
use std::fmt::Arguments;
use std::io::{self, BufWriter, Write};
use std::ops::Range;

use ripplecast_trace::{Collective, CommId, Event, Nanos, Op, Part, PartKind, RankId};
use rustc_hash::FxHashMap;

use self::rounds::{Hop, rounds};
use self::text::Text;
use super::{Communicator, Context, Output, TimelineWriter, file_comm};
use crate::calls::has_root;

/// How many non-blocking collectives of one communicator can overlap without sharing a tag.
const COLLECTIVE_TAGS: u32 = 64;

/// An operation that others follow: its end, or only its start.
#[derive(Clone, Copy, PartialEq, Eq)]
enum After {
    End(u64),
    Start(u64),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Channel {
    Tag(CommId, i32),
    Collective(CommId, u32),
}

/// What the current rank has written so far.
#[derive(Default)]
struct Schedule {
    labels: u64,
    /// What the next operation follows.
    front: Vec<After>,
    /// What completing each open request waits for. For a receive with no peer yet, its post.
    requests: FxHashMap<u64, Vec<After>>,
    /// Messages that stayed open too long to be held back, and the places that they left.
    late: BTreeMap<u64, (String, Vec<After>)>,
    /// The latest buffered send to each peer, for a detach to wait for.
    buffered: BTreeMap<RankId, u64>,
    collectives: FxHashMap<CommId, u32>,
    /// The next event's number.
    event: u64,
    /// The next turn in each communicator's collective MPI-IO.
    file_turns: FxHashMap<CommId, usize>,
    /// Compute that has not been written yet.
    compute_ns: i64,
    end: Option<Nanos>,
}

pub(super) struct Writer {
    context: Context,
    text: Text,
    tags: FxHashMap<Channel, usize>,
    /// The turn of each communicator's first collective MPI-IO that is exported.
    first_file_turns: FxHashMap<CommId, usize>,
    rank: Option<RankId>,
    schedule: Schedule,
}

impl Writer {
    pub fn new(mut context: Context, mut out: BufWriter<Output>) -> io::Result<Self> {
        writeln!(out, "num_ranks {}", context.ranks)?;
        let world = || Communicator {
            members: (0..context.ranks).map(RankId).collect(),
            ..Communicator::default()
        };
        context.communicators.entry(CommId::WORLD).or_insert_with(world);
        Ok(Self {
            context,
            text: Text::new(out),
            tags: FxHashMap::default(),
            first_file_turns: FxHashMap::default(),
            rank: None,
            schedule: Schedule::default(),
        })
    }

    /// Gives its label, and where its text is held.
    fn operation(
        &mut self,
        text: Arguments<'_>,
        after: &[After],
    ) -> io::Result<(u64, Range<usize>)> {
        self.schedule.labels += 1;
        let (label, out) = (self.schedule.labels, &mut self.text.held);
        write!(out, "l{label}: ")?;
        let start = out.len();
        writeln!(out, "{text}")?;
        let place = start..out.len() - 1;
        for after in after {
            match after {
                After::End(earlier) => writeln!(out, "l{label} requires l{earlier}")?,
                After::Start(earlier) => writeln!(out, "l{label} irequires l{earlier}")?,
            }
        }
        Ok((label, place))
    }

    fn calc(&mut self) -> io::Result<()> {
        let Schedule { front, compute_ns, .. } = &mut self.schedule;
        let (front, compute_ns) = (std::mem::take(front), std::mem::take(compute_ns));
        let (label, _) = self.operation(format_args!("calc {compute_ns}"), &front)?;
        self.schedule.front = vec![After::End(label)];
        Ok(())
    }

    fn message(
        &mut self,
        hop: Hop,
        channel: Channel,
        after: &[After],
    ) -> io::Result<(u64, Range<usize>)> {
        let next = self.tags.len();
        let tag = *self.tags.entry(channel).or_insert(next);
        // LogGOPSim charges for one byte less than the size, so an empty message has one.
        let (peer, bytes) = (hop.peer, hop.bytes.max(1));
        let (verb, way) = if hop.sends { ("send", "to") } else { ("recv", "from") };
        self.operation(format_args!("{verb} {bytes}b {way} {peer} tag {tag}"), after)
    }

    /// Writes the first of `parts` after `front`, and adds what the call's end then follows to `next`.
    fn part(&mut self, parts: &[Part], front: &[After], next: &mut Vec<After>) -> io::Result<()> {
        let part = &parts[0];
        let hop = Hop { sends: part.kind.sends(), peer: part.peer, bytes: part.bytes };
        let channel = Channel::Tag(part.comm, part.tag);
        let done = match part.kind {
            PartKind::Probe | PartKind::MatchedProbe | PartKind::OffCpu(_) => return Ok(()),
            PartKind::From | PartKind::To => return Ok(()),
            _ if part.is_file_request() => return Ok(()),
            PartKind::Matched => {
                let posted = self.end_request(part)?.unwrap_or_else(|| front.to_vec());
                next.push(After::End(self.message(hop, channel, &posted)?.0));
                return Ok(());
            }
            PartKind::Complete | PartKind::Cancelled | PartKind::Freed => {
                let done = self.end_request(part)?.filter(|_| part.kind == PartKind::Complete);
                next.extend(done.unwrap_or_default());
                return Ok(());
            }
            PartKind::Recv if part.peer == RankId::NONE => front.to_vec(),
            PartKind::BufferedSend => {
                let (label, _) = self.message(hop, channel, front)?;
                self.schedule.buffered.insert(part.peer, label);
                next.push(After::Start(label));
                return Ok(());
            }
            PartKind::Send | PartKind::SyncSend | PartKind::Recv | PartKind::MatchedRecv => {
                let (label, place) = self.message(hop, channel, front)?;
                if let Some(request) = part.request {
                    self.write_late(request)?;
                    self.text.open(request, place);
                    next.push(After::Start(label));
                }
                vec![After::End(label)]
            }
            PartKind::SparseAlltoall => self.collective(Collective::Alltoall, parts, front)?,
            PartKind::Collective(collective) => self.collective(collective, parts, front)?,
        };
        match part.request {
            Some(request) => _ = self.schedule.requests.insert(request, done),
            None => next.extend(done),
        }
        Ok(())
    }

    /// Gives what the request's completion waits for.
    fn end_request(&mut self, part: &Part) -> io::Result<Option<Vec<After>>> {
        let Some(request) = part.request else { return Ok(None) };
        if part.kind == PartKind::Cancelled {
            self.text.withdraw(request);
            self.schedule.late.remove(&request);
        }
        self.text.keep(request);
        let late = self.write_late(request)?.map(|label| vec![After::End(label)]);
        let done = self.schedule.requests.remove(&request);
        Ok(late.or(done))
    }

    /// Writes the request's message, if it was put off, to follow the place that it left.
    fn write_late(&mut self, request: u64) -> io::Result<Option<u64>> {
        let Some((message, posted)) = self.schedule.late.remove(&request) else { return Ok(None) };
        Ok(Some(self.operation(format_args!("{message}"), &posted)?.0))
    }

    fn collective(
        &mut self,
        kind: Collective,
        parts: &[Part],
        front: &[After],
    ) -> io::Result<Vec<After>> {
        let part = &parts[0];
        let comm = self.context.communicators.get(&part.comm);
        let place =
            comm.zip(self.rank).and_then(|(comm, rank)| comm.members.binary_search(&rank).ok());
        let Some((comm, place)) = comm.zip(place) else {
            let cause = format!("the members of communicator {} are not known", part.comm);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
        };
        let rounds = if part.kind == PartKind::SparseAlltoall && !comm.has_dense_alltoalls {
            let peers = parts[1..]
                .iter()
                .take_while(|peer| matches!(peer.kind, PartKind::From | PartKind::To));
            let hop =
                |p: &Part| Hop { sends: p.kind == PartKind::To, peer: p.peer, bytes: p.bytes };
            vec![peers.map(hop).collect()]
        } else if kind == Collective::Scan {
            let key = |rank: &RankId| (comm.scan_places.get(rank), *rank);
            let order = comm.scan_order.get_or_init(|| {
                let mut order = comm.members.clone();
                order.sort_by_key(key);
                order
            });
            let place = order.partition_point(|rank| key(rank) < key(&comm.members[place]));
            rounds(kind, order, place, 0, part.bytes)
        } else {
            let kind = if comm.hides_roots && has_root(kind) { Collective::Sync } else { kind };
            let root = comm.members.binary_search(&part.peer).unwrap_or(0);
            rounds(kind, &comm.members, place, root, part.bytes)
        };
        let count = self.schedule.collectives.entry(part.comm).or_default();
        *count = (*count + 1) % COLLECTIVE_TAGS;
        let (channel, mut front) = (Channel::Collective(part.comm, *count), front.to_vec());
        for round in rounds.iter().filter(|round| !round.is_empty()) {
            let ends =
                round.iter().map(|&hop| Ok(After::End(self.message(hop, channel, &front)?.0)));
            front = ends.collect::<io::Result<_>>()?;
        }
        Ok(front)
    }

    /// How much of an event, by its number, was the file system's time in collective MPI-IO.
    fn file_ns(&mut self, event: &Event<'_>, number: u64) -> Option<i64> {
        let comm = file_comm(event.op, event.parts)?;
        let calls = &self.context.communicators.get(&comm)?.file_calls;
        let first = || calls.partition_point(|&(at, _)| at < number);
        let first = *self.first_file_turns.entry(comm).or_insert_with(first);
        let turn = self.schedule.file_turns.entry(comm).or_insert(first);
        let (_, least) = calls.get(std::mem::replace(turn, *turn + 1))?;
        Some(least.0)
    }

    fn end_rank(&mut self) -> io::Result<()> {
        if self.rank.is_some() {
            while let Some((&request, _)) = self.schedule.late.first_key_value() {
                self.write_late(request)?;
            }
            self.calc()?;
            writeln!(self.text.held, "}}")?;
        }
        self.schedule = Schedule::default();
        self.text.release(true)
    }

    /// Starts `rank`'s block, after an empty one for each rank that was left out.
    fn start_rank(&mut self, rank: RankId) -> io::Result<()> {
        self.end_rank()?;
        for skipped in self.rank.map_or(0, |last| last.0 + 1)..rank.0 {
            writeln!(self.text.held, "\nrank {skipped} {{\nl1: calc 0\n}}")?;
        }
        self.rank = Some(rank);
        Ok(())
    }
}

impl TimelineWriter for Writer {
    fn rank(&mut self, rank: RankId, _node: &str) -> io::Result<()> {
        if self.rank == Some(rank) {
            return Ok(());
        }
        if self.rank > Some(rank) {
            return Err(io::Error::other("GOAL takes each rank once, in ascending order"));
        }
        self.start_rank(rank)?;
        writeln!(self.text.held, "\nrank {rank} {{")
    }

    fn skip_to(&mut self, event: u64) {
        self.schedule.event = event;
    }

    fn event(&mut self, event: Event<'_>) -> io::Result<()> {
        let is_local = event.parts.iter().all(|part| matches!(part.kind, PartKind::OffCpu(_)));
        let rank = self.rank.expect("`rank` comes before its events");
        let parts = self.context.unpaired.keep(rank, self.schedule.event, event.parts);
        let event = Event { parts: &parts, ..event };
        let file_ns = self.file_ns(&event, self.schedule.event);
        let schedule = &mut self.schedule;
        schedule.event += 1;
        schedule.compute_ns +=
            (event.start - schedule.end.replace(event.end).unwrap_or(event.start)).0;
        if event.op == Op::BufferDetach {
            let sent = std::mem::take(&mut schedule.buffered);
            self.calc()?;
            self.schedule.front.extend(sent.into_values().map(After::End));
            return Ok(());
        }
        if is_local {
            // A test or probe that found nothing was waiting, which the simulator works out anew.
            let waits = matches!(event.op, Op::Test | Op::Probe);
            schedule.compute_ns += if waits { 0 } else { (event.end - event.start).0 };
            return Ok(());
        }
        if schedule.compute_ns > 0 || schedule.front.len() > 2 {
            self.calc()?;
        }
        let (front, mut next) = (std::mem::take(&mut self.schedule.front), Vec::new());
        (0..event.parts.len())
            .try_for_each(|at| self.part(&event.parts[at..], &front, &mut next))?;
        let follows_front = |part: &Part| match part.kind {
            PartKind::Collective(_) | PartKind::SparseAlltoall => part.request.is_none(),
            PartKind::Recv | PartKind::MatchedRecv => part.peer != RankId::NONE,
            kind => kind.sends(),
        };
        if !event.parts.iter().any(follows_front) {
            next.extend(front);
        }
        self.schedule.front = next;
        self.schedule.compute_ns += file_ns.unwrap_or(0);
        for request in self.text.overdue() {
            let posted = self.schedule.requests.get(&request).cloned().unwrap_or_default();
            let message = self.text.withdraw(request);
            self.schedule.late.extend(message.map(|message| (request, (message, posted))));
        }
        self.text.release(false)
    }

    fn finish(mut self: Box<Self>) -> io::Result<()> {
        self.start_rank(RankId(self.context.ranks))?;
        self.text.finish()
    }
}
