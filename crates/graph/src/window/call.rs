//! A window's calls. Each keeps only its times and its origin, and shares the rest with its kind.

use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::Op;

use super::collectives::Entry;
use super::wait::FAR_OVER_NS;
use crate::read::{FileWait, is_mpi};
use crate::slice;

/// A wait that completes nothing and takes longer than this had a request that the trace lacks.
pub(super) const BLIND_WAIT_NS: i64 = 100_000;
const TIGHT: u32 = 1 << 31;

#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Kind {
    /// A call that takes longer is more than work: it may have edges, or be marked.
    pub usual_ns: i64,
    /// One that takes longer can get an edge.
    waits_after_ns: i64,
    pub region: RegionId,
    pub events: u32,
    pub last_pause_us: u32,
    pub opens: u32,
    pub closes: u32,
    /// For an [`Op::OffCpu`], how much of the call before it stands for.
    pub off_cpu_us: u32,
    pub op: Op,
    /// A number for `op`.
    pub op_code: u8,
    pub is_mpi: bool,
    /// Whether it is a polling loop that closes something, and whose pauses may have been work.
    pub may_be_work: bool,
    /// As in its [`Doubt`](crate::read::Doubt).
    pub idle_ns: Option<i64>,
    pub most_us: Option<u32>,
    pub is_heard: bool,
    pub precedes_callback: bool,
    pub is_within_exchange: bool,
    pub is_work: bool,
    pub is_instant: bool,
    pub file: Option<FileWait>,
    pub device: Option<ripplecast_trace::DeviceWork>,
}

pub(super) fn op_code(op: Op) -> u8 {
    Op::all().position(|other| other == op).expect("every op is listed") as u8
}

impl Kind {
    pub fn of(
        &slice::Kind { op, region, events, opens, closes, off_cpu_us, doubt, .. }: &slice::Kind,
    ) -> Self {
        // Full buffers can hold up even the call that only starts a send, and a library may do all
        // of collective MPI-IO in the call that begins it.
        let (usual_ns, waits_after_ns) = match op {
            _ if closes > 0 => (i64::MIN, i64::MIN),
            _ if doubt.precedes_callback => (FAR_OVER_NS, FAR_OVER_NS),
            Op::Isend | Op::Start | Op::Named(_) => (FAR_OVER_NS, FAR_OVER_NS),
            Op::Wait => (BLIND_WAIT_NS, i64::MAX),
            Op::Unmodelled(_) => (i64::MIN, i64::MAX),
            _ => (i64::MAX, i64::MAX),
        };
        let is_mpi = is_mpi(op);
        Self {
            usual_ns,
            waits_after_ns,
            region,
            events,
            last_pause_us: doubt.last_pause_us,
            opens,
            closes,
            off_cpu_us,
            op,
            op_code: op_code(op),
            is_mpi,
            may_be_work: doubt.may_be_work && closes > 0,
            idle_ns: doubt.idle_ns,
            most_us: doubt.most_us,
            is_heard: doubt.is_heard && closes > 0,
            precedes_callback: doubt.precedes_callback,
            is_within_exchange: doubt.is_within_exchange,
            is_work: doubt.is_work,
            is_instant: doubt.is_instant,
            file: doubt.file,
            device: doubt.device,
        }
    }

    /// Copying into a buffer, and writing a file, are no transfers between ranks.
    pub fn transfers(&self) -> bool {
        !matches!(self.op, Op::Bsend | Op::Ibsend | Op::Named(_))
            && !self.op.is_file_call()
            && self.closes > 0
    }

    /// Whether it ends requests of earlier calls. A wait for messages and a file counts as a file call.
    #[inline(always)]
    pub fn completes(&self) -> bool {
        self.closes > 0 && (matches!(self.op, Op::Wait | Op::Test) || self.file.is_some())
    }

    /// Whether a call of this kind can get an edge.
    #[inline(always)]
    pub fn may_wait(&self, call: &Call) -> bool {
        call.end_ns.wrapping_sub(call.start_ns) > self.waits_after_ns
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Call {
    pub start_ns: i64,
    pub end_ns: i64,
    /// The region of the rank's latest compute block, or else its own.
    pub origin: RegionId,
    /// An index into its track's kinds, with [`TIGHT`].
    word: u32,
}

impl Call {
    #[inline(always)]
    pub fn new([start_ns, end_ns]: [i64; 2], origin: RegionId, kind: u32) -> Self {
        Self { start_ns, end_ns, origin, word: kind }
    }

    #[inline(always)]
    pub fn kind(&self) -> usize {
        (self.word & !TIGHT) as usize
    }

    /// It is tight if it starts the instant that a waiting call ends. Only such starts can be on a cycle.
    #[inline(always)]
    pub fn entry(&self) -> Entry {
        Entry { start_ns: self.start_ns, tight: self.word & TIGHT != 0, is_idle: false }
    }

    #[inline(always)]
    pub fn set_tight(&mut self, tight: bool) {
        self.word = self.word & !TIGHT | (u32::from(tight) * TIGHT);
    }
}

/// A call that a later window takes over, and so has all of itself.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Carried {
    pub kind: Kind,
    pub times_ns: [i64; 2],
    pub origin: RegionId,
    pub phase: Phase,
}
