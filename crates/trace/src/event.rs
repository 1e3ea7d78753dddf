//! One MPI call or compute block.
//!
//! An event is a [`Shape`], which repeats from loop to loop, and its times, which do not. The
//! [`Op`] names the call; all that it does to other ranks is in its [`Part`]s. Chunks store the
//! place of each variant in its enum, so variants are only ever appended.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{CommId, Function, Nanos, RankId, RegionKey, Step};

/// A collective's pattern of dependencies. Variants such as `Gatherv` share their base's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Collective {
    Barrier,
    Bcast,
    Reduce,
    Allreduce,
    Gather,
    Scatter,
    Allgather,
    Alltoall,
    Scan,
    /// Members may wait for each other but need not: a fence, collective MPI-IO, or a collective
    /// across two groups. A member waits for those that had entered by the time that it left.
    Sync,
}

/// A family of calls whose dependencies on other ranks a trace does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Unmodelled {
    OneSided,
    FileIo,
    Neighbourhood,
    /// Any other, and a call that failed.
    Other,
}

/// Why a rank was not running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum OffCpu {
    Stopped,
    Preempted,
    Sleeping,
    Io,
    PageFaults,
    /// The recorder's agent had its core.
    Tracer,
}

/// What kind of call an event is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Op {
    Compute,
    Send,
    Ssend,
    Isend,
    Issend,
    Recv,
    Irecv,
    /// A blocking call with several messages: `MPI_Sendrecv`, or a neighbourhood collective.
    Sendrecv,
    /// A call that starts several requests: `MPI_Startall`, or a neighbourhood collective.
    Start,
    Wait,
    /// With no parts, a test that completed nothing.
    Test,
    /// With no parts, a probe that found nothing.
    Probe,
    Collective(Collective),
    Icollective(Collective),
    /// The tracer writing out its buffer.
    Flush,
    /// Any other MPI call. It depends on no other rank.
    Other,
    Bsend,
    Ibsend,
    /// `MPI_Buffer_detach`. It has no parts, and waits for the buffered sends before it.
    BufferDetach,
    /// A function that keeps its name. Its parts say what it does.
    Named(Function),
    /// A call that may have waited for other ranks in ways that the trace does not show.
    Unmodelled(Unmodelled),
    /// Says, in its [`PartKind::OffCpu`] parts, that the rank was not running for some of the call
    /// before. It has no length in a trace; the graph gives it the time that it cost the rank.
    OffCpu(OffCpu),
    /// Follows [`Op::OffCpu`], and likewise stands for the rest of the interrupted call.
    Resume,
}

/// What a [`Part`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PartKind {
    /// Sends `bytes` to `peer`.
    Send,
    /// The same, and cannot complete before the receive is posted.
    SyncSend,
    /// Receives from `peer`. With a request, `peer` may be [`RankId::NONE`] until `Matched`.
    Recv,
    /// Sees the next message from `peer` with `tag`, and leaves it to be received.
    Probe,
    /// Takes part in a collective on `comm`. `peer` is the root, if there is one, and `bytes` this
    /// rank's share. For a scan, `tag` is the rank in `comm`; equal tags go by world rank. No
    /// bytes mean an unknown size, unless the part [is empty](Part::is_empty).
    Collective(Collective),
    /// Completes `request`.
    Complete,
    /// Completes `request`, a receive posted with no peer, and gives its `peer`, `tag` and `bytes`.
    Matched,
    /// Ends `request`, which was cancelled and moved no message.
    Cancelled,
    /// Lets go of `request` without waiting for it. Its message still moves.
    Freed,
    /// Copies `bytes` for `peer` into the attached buffer. It completes without the receiver.
    BufferedSend,
    /// `MPI_Mprobe`: sees the next message from `peer` with `tag`, and takes its place in the
    /// matching order. `request` numbers the message until it is received.
    MatchedProbe,
    /// `MPI_Mrecv`: starts to receive the message that `request` numbers, and repeats its probe's
    /// fields. A `Complete` of that number, in this call or a later one, ends it.
    MatchedRecv,
    /// Takes part in an all-to-all on `comm`, but waits only for the peers that the `From` and `To`
    /// parts right after it name. Other members may call it with `Collective(Alltoall)`.
    SparseAlltoall,
    /// The all-to-all before brings `bytes` from `peer`. It has that part's `comm` and no request.
    From,
    /// The same for `bytes` that go to `peer`.
    To,
    /// The rank was not running for `bytes` nanoseconds, in `tag` stretches. In a recording, I/O in no
    /// stretch is that of another thread, while the one that calls MPI kept running.
    OffCpu(OffCpu),
}

impl PartKind {
    /// Whether it ends the request that it names.
    pub fn ends_request(self) -> bool {
        matches!(self, Self::Complete | Self::Matched | Self::Cancelled | Self::Freed)
    }

    /// Whether it is a part in a collective that is there to move data.
    pub fn has_share(self) -> bool {
        match self {
            Self::Collective(kind) => !matches!(kind, Collective::Barrier | Collective::Sync),
            _ => self == Self::SparseAlltoall,
        }
    }

    pub fn sends(self) -> bool {
        matches!(self, Self::Send | Self::SyncSend | Self::BufferedSend)
    }
}

/// One message, collective or completion within a call. Fields that do not apply are as in
/// [`Part::new`]. Traffic with `MPI_PROC_NULL` has no part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Part {
    pub kind: PartKind,
    /// A world rank.
    pub peer: RankId,
    pub tag: i32,
    pub comm: CommId,
    pub bytes: u64,
    /// The request that this part opens or ends. Without one, the part completes within the call.
    /// A number may be used again once its request has ended.
    pub request: Option<u64>,
}

impl Part {
    /// In the compute, and any failed test, before a message that the rank's listening thread receives.
    /// The rank worked until then, or waited for that message. It is an absence of no length, which
    /// earlier releases pass over.
    pub const LISTENING: Self = Self { tag: -1, ..Self::new(PartKind::OffCpu(OffCpu::Sleeping)) };

    /// In a wait or test that stands for the part of a call before its callback's calls. The rest of that call names
    /// what it waited for.
    pub const BEFORE_CALLBACK: Self = Self { tag: -2, ..Self::LISTENING };

    /// A part with no peer, tag, bytes or request, on the world communicator.
    pub const fn new(kind: PartKind) -> Self {
        Self { kind, peer: RankId::NONE, tag: 0, comm: CommId::WORLD, bytes: 0, request: None }
    }

    /// The completion of `request`.
    pub const fn complete(request: u64) -> Self {
        Self { request: Some(request), ..Self::new(PartKind::Complete) }
    }

    /// The tag of a collective's part whose share is known to be nothing.
    pub const EMPTY_TAG: i32 = i32::MIN;
    /// The tag of a sparse all-to-all between two groups, in which a member waits for its peers alone.
    pub const BETWEEN_GROUPS_TAG: i32 = i32::MIN + 1;

    /// The tag of any other collective but a scan or a `Sync`, if its source knows the order of its communicator,
    /// and that is not the world's own. `place` is the member's, or `None` if the members' ranks ascend.
    pub fn order_tag(place: Option<u32>) -> i32 {
        place.map_or(1, |place| place as i32 + 2)
    }

    /// The same part with a size that its source is sure of, even if it is 0.
    pub fn with_size(self, bytes: u64) -> Self {
        let tag = if bytes == 0 && self.kind.has_share() { Self::EMPTY_TAG } else { self.tag };
        Self { bytes, tag, ..self }
    }

    /// Whether its share of a collective is known to be nothing. In a gather, allgather or
    /// all-to-all, nobody waits for such a member. In any other, it waits for nobody.
    pub fn is_empty(&self) -> bool {
        self.tag == Self::EMPTY_TAG && self.bytes == 0 && self.kind.has_share()
    }
}

/// All of an event but its step and times.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shape {
    pub op: Op,
    /// The innermost region around the event.
    pub region: RegionKey,
    /// Nearly all calls have one part or none, and an irregular job has a shape for each call.
    pub parts: SmallVec<[Part; 1]>,
}

/// One event of one rank, on that rank's own clock.
///
/// A rank's events do not overlap, and the time between two of them is compute. Steps never go
/// down, and [`Step::NONE`] comes only before the first step and after the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event<'a> {
    pub op: Op,
    pub region: RegionKey,
    pub parts: &'a [Part],
    pub step: Step,
    pub start: Nanos,
    pub end: Nanos,
}

impl Event<'_> {
    /// The recorder reads a thread's clocks around every event of this length.
    pub const MEASURED: Nanos = Nanos(2_000_000);

    /// How long the thread ran the program's own code in a compute block, to within a few
    /// milliseconds. It holds if the trace [is a recording](crate::TraceHeader::is_recording).
    pub fn cpu_time(&self) -> Option<Nanos> {
        let length = self.end - self.start;
        let absences = self.parts.iter().filter(|part| matches!(part.kind, PartKind::OffCpu(_)));
        let ran_ns = absences.fold(length.0 as u64, |ns, part| ns.saturating_sub(part.bytes));
        (self.op == Op::Compute && length >= Self::MEASURED).then_some(Nanos(ran_ns as i64))
    }
}

impl Op {
    /// Every op.
    pub fn all() -> impl Iterator<Item = Self> {
        WORDS.iter().map(|&(_, op)| op).chain(Function::ALL.iter().copied().map(Self::Named))
    }

    /// Whether it is a call of MPI-IO, independent or collective.
    pub fn is_file_call(self) -> bool {
        match self {
            Self::Named(function) => function.is_on_file(),
            _ => self == Self::Unmodelled(Unmodelled::FileIo),
        }
    }

    pub fn is_point_to_point(self) -> bool {
        use Op::*;
        matches!(self, Send | Ssend | Bsend | Isend | Issend | Ibsend | Recv | Irecv)
            || matches!(self, Sendrecv | Start | Wait | Test | Probe)
    }

    /// Its name in event tables, answers and exports.
    pub fn word(self) -> &'static str {
        match self {
            Self::Named(function) => function.word(),
            _ => WORDS.iter().find(|&&(_, op)| op == self).expect("every op has a word").0,
        }
    }
}

const WORDS: &[(&str, Op)] = {
    use Collective::*;
    &[
        ("compute", Op::Compute),
        ("send", Op::Send),
        ("ssend", Op::Ssend),
        ("isend", Op::Isend),
        ("issend", Op::Issend),
        ("recv", Op::Recv),
        ("irecv", Op::Irecv),
        ("sendrecv", Op::Sendrecv),
        ("start", Op::Start),
        ("wait", Op::Wait),
        ("test", Op::Test),
        ("probe", Op::Probe),
        ("flush", Op::Flush),
        ("other", Op::Other),
        ("barrier", Op::Collective(Barrier)),
        ("bcast", Op::Collective(Bcast)),
        ("reduce", Op::Collective(Reduce)),
        ("allreduce", Op::Collective(Allreduce)),
        ("gather", Op::Collective(Gather)),
        ("scatter", Op::Collective(Scatter)),
        ("allgather", Op::Collective(Allgather)),
        ("alltoall", Op::Collective(Alltoall)),
        ("scan", Op::Collective(Scan)),
        ("ibarrier", Op::Icollective(Barrier)),
        ("ibcast", Op::Icollective(Bcast)),
        ("ireduce", Op::Icollective(Reduce)),
        ("iallreduce", Op::Icollective(Allreduce)),
        ("igather", Op::Icollective(Gather)),
        ("iscatter", Op::Icollective(Scatter)),
        ("iallgather", Op::Icollective(Allgather)),
        ("ialltoall", Op::Icollective(Alltoall)),
        ("iscan", Op::Icollective(Scan)),
        ("sync", Op::Collective(Sync)),
        ("isync", Op::Icollective(Sync)),
        ("bsend", Op::Bsend),
        ("ibsend", Op::Ibsend),
        ("buffer_detach", Op::BufferDetach),
        ("one_sided", Op::Unmodelled(Unmodelled::OneSided)),
        ("file_io", Op::Unmodelled(Unmodelled::FileIo)),
        ("neighbourhood", Op::Unmodelled(Unmodelled::Neighbourhood)),
        ("unmodelled", Op::Unmodelled(Unmodelled::Other)),
        ("stopped", Op::OffCpu(OffCpu::Stopped)),
        ("preempted", Op::OffCpu(OffCpu::Preempted)),
        ("sleeping", Op::OffCpu(OffCpu::Sleeping)),
        ("disk_wait", Op::OffCpu(OffCpu::Io)),
        ("page_faults", Op::OffCpu(OffCpu::PageFaults)),
        ("tracer", Op::OffCpu(OffCpu::Tracer)),
        ("resume", Op::Resume),
    ]
};
