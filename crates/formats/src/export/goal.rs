//! A GOAL schedule, which LogGOPSim replays: compute as `calc`, and collectives as messages.
//!
//! Time inside a call that communicates is left to the simulator's model. GOAL has no
//! communicators, so each pair of communicator and tag gets a tag of its own.

use std::io::{self, BufWriter, Write};

use ripplecast_trace::{Collective, CommId, Event, Nanos, Op, Part, PartKind, RankId};
use rustc_hash::FxHashMap;

use super::{Context, Output, TimelineWriter};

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
    collectives: FxHashMap<CommId, u32>,
    /// Compute that has not been written yet.
    compute_ns: i64,
    end: Option<Nanos>,
}

pub(super) struct Writer {
    context: Context,
    out: BufWriter<Output>,
    tags: FxHashMap<Channel, usize>,
    rank: Option<RankId>,
    schedule: Schedule,
}

impl Writer {
    pub fn new(mut context: Context, mut out: BufWriter<Output>) -> io::Result<Self> {
        writeln!(out, "num_ranks {}", context.ranks)?;
        let world = || (0..context.ranks).map(RankId).collect();
        context.communicators.entry(CommId::WORLD).or_insert_with(world);
        Ok(Self {
            context,
            out,
            tags: FxHashMap::default(),
            rank: None,
            schedule: Schedule::default(),
        })
    }

    fn operation(&mut self, text: std::fmt::Arguments<'_>, after: &[After]) -> io::Result<u64> {
        self.schedule.labels += 1;
        let label = self.schedule.labels;
        writeln!(self.out, "l{label}: {text}")?;
        for after in after {
            match after {
                After::End(earlier) => writeln!(self.out, "l{label} requires l{earlier}")?,
                After::Start(earlier) => writeln!(self.out, "l{label} irequires l{earlier}")?,
            }
        }
        Ok(label)
    }

    fn calc(&mut self) -> io::Result<()> {
        let Schedule { front, compute_ns, .. } = &mut self.schedule;
        let (front, compute_ns) = (std::mem::take(front), std::mem::take(compute_ns));
        let label = self.operation(format_args!("calc {compute_ns}"), &front)?;
        self.schedule.front = vec![After::End(label)];
        Ok(())
    }

    fn message(&mut self, hop: Hop, channel: Channel, after: &[After]) -> io::Result<u64> {
        let next = self.tags.len();
        let tag = *self.tags.entry(channel).or_insert(next);
        // LogGOPSim charges for one byte less than the size, so an empty message has one.
        let (peer, bytes) = (hop.peer, hop.bytes.max(1));
        let (verb, way) = if hop.sends { ("send", "to") } else { ("recv", "from") };
        self.operation(format_args!("{verb} {bytes}b {way} {peer} tag {tag}"), after)
    }

    /// Writes one part after `front`, and adds what the call's end then follows to `next`.
    fn part(&mut self, part: &Part, front: &[After], next: &mut Vec<After>) -> io::Result<()> {
        let sends =
            matches!(part.kind, PartKind::Send | PartKind::SyncSend | PartKind::BufferedSend);
        let hop = Hop { sends, peer: part.peer, bytes: part.bytes };
        let channel = Channel::Tag(part.comm, part.tag);
        let mut open = || part.request.and_then(|request| self.schedule.requests.remove(&request));
        let done = match part.kind {
            PartKind::Probe | PartKind::MatchedProbe | PartKind::OffCpu(_) => return Ok(()),
            PartKind::From | PartKind::To => return Ok(()),
            PartKind::SparseAlltoall => self.collective(Collective::Alltoall, part, front)?,
            PartKind::Complete | PartKind::Cancelled | PartKind::Freed => {
                next.extend(open().filter(|_| part.kind == PartKind::Complete).unwrap_or_default());
                return Ok(());
            }
            PartKind::Matched => {
                let posted = open().unwrap_or_else(|| front.to_vec());
                return self
                    .message(hop, channel, &posted)
                    .map(|label| next.push(After::End(label)));
            }
            PartKind::Recv if part.peer == RankId::NONE => front.to_vec(),
            PartKind::Send
            | PartKind::SyncSend
            | PartKind::BufferedSend
            | PartKind::Recv
            | PartKind::MatchedRecv => {
                let label = self.message(hop, channel, front)?;
                next.extend(part.request.map(|_| After::Start(label)));
                vec![After::End(label)]
            }
            PartKind::Collective(collective) => self.collective(collective, part, front)?,
        };
        match part.request {
            Some(request) => _ = self.schedule.requests.insert(request, done),
            None => next.extend(done),
        }
        Ok(())
    }

    fn collective(
        &mut self,
        kind: Collective,
        part: &Part,
        front: &[After],
    ) -> io::Result<Vec<After>> {
        let members = self.context.communicators.get(&part.comm).map_or(&[][..], Vec::as_slice);
        let Some(Ok(place)) = self.rank.map(|rank| members.binary_search(&rank)) else {
            let cause = format!("the members of communicator {} are not known", part.comm);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
        };
        let root = members.binary_search(&part.peer).unwrap_or(0);
        let rounds = rounds(kind, members, place, root, part.bytes);
        let count = self.schedule.collectives.entry(part.comm).or_default();
        *count = (*count + 1) % COLLECTIVE_TAGS;
        let (channel, mut front) = (Channel::Collective(part.comm, *count), front.to_vec());
        for round in rounds.iter().filter(|round| !round.is_empty()) {
            let ends = round.iter().map(|&hop| self.message(hop, channel, &front).map(After::End));
            front = ends.collect::<io::Result<_>>()?;
        }
        Ok(front)
    }

    fn end_rank(&mut self) -> io::Result<()> {
        if self.rank.is_some() {
            self.calc()?;
            writeln!(self.out, "}}")?;
        }
        self.schedule = Schedule::default();
        Ok(())
    }

    /// Starts `rank`'s block, after an empty one for each rank that was left out.
    fn start_rank(&mut self, rank: RankId) -> io::Result<()> {
        self.end_rank()?;
        for skipped in self.rank.map_or(0, |last| last.0 + 1)..rank.0 {
            writeln!(self.out, "\nrank {skipped} {{\nl1: calc 0\n}}")?;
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
        writeln!(self.out, "\nrank {rank} {{")
    }

    fn event(&mut self, event: Event<'_>) -> io::Result<()> {
        let schedule = &mut self.schedule;
        schedule.compute_ns +=
            (event.start - schedule.end.replace(event.end).unwrap_or(event.start)).0;
        if event.parts.is_empty() {
            // A test or probe that found nothing was waiting, which the simulator works out anew.
            let waits = matches!(event.op, Op::Test | Op::Probe);
            schedule.compute_ns += if waits { 0 } else { (event.end - event.start).0 };
            return Ok(());
        }
        if schedule.compute_ns > 0 || schedule.front.len() > 2 {
            self.calc()?;
        }
        let (front, mut next) = (std::mem::take(&mut self.schedule.front), Vec::new());
        event.parts.iter().try_for_each(|part| self.part(part, &front, &mut next))?;
        let follows_front = |part: &Part| match part.kind {
            PartKind::Send | PartKind::SyncSend | PartKind::Recv => part.peer != RankId::NONE,
            kind => matches!(kind, PartKind::Collective(_)) && part.request.is_none(),
        };
        if !event.parts.iter().any(follows_front) {
            next.extend(front);
        }
        self.schedule.front = next;
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> io::Result<()> {
        self.start_rank(RankId(self.context.ranks))?;
        self.out.flush()
    }
}

#[derive(Clone, Copy)]
struct Hop {
    sends: bool,
    peer: RankId,
    bytes: u64,
}

/// The messages of the member at `place`, in rounds that follow each other: binomial trees for
/// collectives with a root, pairwise exchange for all-to-all, and dissemination for the rest.
fn rounds(
    kind: Collective,
    members: &[RankId],
    place: usize,
    root: usize,
    bytes: u64,
) -> Vec<Vec<Hop>> {
    use Collective::*;
    let size = members.len();
    let hop = |sends, at: usize, blocks: usize| Hop {
        sends,
        peer: members[at % size],
        bytes: bytes.saturating_mul(blocks as u64),
    };
    let exchange =
        |by, blocks| vec![hop(true, place + by, blocks), hop(false, place + size - by, blocks)];
    let distances = (0..).map(|power| 1 << power).take_while(|&distance| distance < size);
    match kind {
        Barrier | Allreduce | Sync => distances.map(|by| exchange(by, 1)).collect(),
        Allgather => distances.map(|by| exchange(by, by.min(size - by))).collect(),
        Alltoall => (1..size).map(|by| exchange(by, 1)).collect(),
        Scan => {
            let up = |by| (place + by < size).then(|| hop(true, place + by, 1));
            let down = |by| (place >= by).then(|| hop(false, place - by, 1));
            distances.map(|by| up(by).into_iter().chain(down(by)).collect()).collect()
        }
        Reduce | Gather | Bcast | Scatter => {
            let (inward, own) = (matches!(kind, Reduce | Gather), (place + size - root) % size);
            let blocks = |child: usize, by: usize| match kind {
                Gather | Scatter => by.min(size - child),
                _ => 1,
            };
            let edge = |by: usize| match own % (2 * by) {
                0 if own + by < size => vec![hop(!inward, place + by, blocks(own + by, by))],
                rest if rest == by => vec![hop(inward, place + size - by, blocks(own, by))],
                _ => Vec::new(),
            };
            let mut rounds: Vec<Vec<Hop>> = distances.map(edge).collect();
            if !inward {
                rounds.reverse();
            }
            rounds
        }
    }
}
