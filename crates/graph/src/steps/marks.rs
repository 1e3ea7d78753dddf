//! Names the runs of calls that end at each event, by rolling hashes of a few lengths.

use ripplecast_trace::{Event, Op, PartKind, RegionKey};

/// The kinds of mark: how many calls each spans, and whether tags and sizes tell calls apart.
/// They do in some programs, and in others they change with every step.
const KINDS: [(usize, bool); KIND_COUNT] =
    [(1, false), (3, false), (9, false), (27, false), (81, false), (1, true), (9, true)];
pub(super) const KIND_COUNT: usize = 7;
pub(super) const LONGEST_RUN: u64 = KINDS[4].0 as u64;
const HISTORY: usize = 128;
const BASE: u64 = 0x9e37_79b9_7f4a_7c15;

fn mix(hash: u64, value: u64) -> u64 {
    let product = (hash ^ value).wrapping_add(1).wrapping_mul(BASE);
    product ^ product >> 29
}

/// Whether the event is the program's own work, and not time spent in MPI or in the tracer.
pub(super) fn is_work(event: &Event<'_>) -> bool {
    event.op == Op::Compute
}

pub(super) fn is_collective(op: Op) -> bool {
    matches!(op, Op::Collective(_) | Op::Icollective(_) | Op::Named(_))
}

/// Whether a call that communicates does more than post something.
pub(super) fn may_wait(op: Op) -> bool {
    use Op::{Collective, Named, Probe, Recv, Sendrecv, Ssend, Test, Wait};
    matches!(op, Recv | Sendrecv | Ssend | Wait | Test | Probe | Collective(_) | Named(_))
}

/// How many calls a kind of mark spans.
pub(super) fn run_of(kind: usize) -> u8 {
    KINDS[kind].0 as u8
}

#[derive(Clone, Debug, Default)]
pub(super) struct Marks {
    /// Hashes of all calls up to each of the latest, without and with their details.
    history: Vec<[u64; 2]>,
    calls: usize,
    region: RegionKey,
}

impl Marks {
    pub fn calls(&self) -> u64 {
        self.calls as u64
    }

    /// The marks that end at `event`, if it communicates or begins work in another region. Polls
    /// that find nothing are left out, since their number differs from step to step.
    #[inline]
    pub fn push(&mut self, event: &Event<'_>) -> Option<[u64; KIND_COUNT]> {
        let first = event.parts.iter().find(|part| !matches!(part.kind, PartKind::OffCpu(_)));
        if first.is_none() && !(is_work(event) && event.region != self.region) {
            return None;
        }
        self.region = event.region;
        let op = match event.op {
            Op::Collective(kind) | Op::Icollective(kind) => 8 + kind as u64,
            Op::Send | Op::Ssend | Op::Isend | Op::Issend | Op::Bsend | Op::Ibsend => 1,
            Op::Recv | Op::Irecv => 2,
            Op::Wait | Op::Test => 3,
            Op::Compute => 4,
            _ => 5,
        };
        let mut call = [mix(event.region.0, op); 2];
        if let Some(part) = first.filter(|_| op != 3) {
            call[0] = mix(mix(call[0], part.peer.0.into()), part.comm.0);
            call[1] = mix(mix(call[0], part.tag as u64), part.bytes);
        }
        self.history.resize(HISTORY, [0; 2]);
        let before = self.history[self.calls % HISTORY];
        let now = [0, 1].map(|detail| before[detail].wrapping_mul(BASE).wrapping_add(call[detail]));
        self.calls += 1;
        self.history[self.calls % HISTORY] = now;
        Some(std::array::from_fn(|kind| {
            let (length, detail) = (KINDS[kind].0, usize::from(KINDS[kind].1));
            let earlier = self.history[(self.calls + HISTORY - length) % HISTORY][detail];
            let run = now[detail].wrapping_sub(earlier.wrapping_mul(POWERS[kind]));
            mix(run, kind as u64)
        }))
    }
}

const POWERS: [u64; KIND_COUNT] = {
    let (mut powers, mut kind) = ([0; KIND_COUNT], 0);
    while kind < KIND_COUNT {
        powers[kind] = BASE.wrapping_pow(KINDS[kind].0 as u32);
        kind += 1;
    }
    powers
};
