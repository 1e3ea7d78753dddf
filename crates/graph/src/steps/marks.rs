//! Names the runs of calls that end at each event, by rolling hashes of a few lengths.

use ripplecast_trace::{ChunkBody, Op, PartKind, RegionKey, Shape};
use serde::{Deserialize, Serialize};

/// The kinds of mark: how many calls each spans, and whether tags and sizes tell calls apart.
/// They do in some programs, and in others they change with every step.
const KINDS: [(usize, bool); KIND_COUNT] =
    [(1, false), (3, false), (9, false), (27, false), (81, false), (1, true), (9, true)];
pub(super) const KIND_COUNT: usize = 7;
/// The longest kinds without and with details.
const LONGEST: [usize; 2] = [4, 6];
pub(super) const LONGEST_RUN: u64 = KINDS[LONGEST[0]].0 as u64;
const HISTORY: usize = 128;
const BASE: u64 = 0x9e37_79b9_7f4a_7c15;

fn mix(hash: u64, value: u64) -> u64 {
    let product = (hash ^ value).wrapping_add(1).wrapping_mul(BASE);
    product ^ product >> 29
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

/// What the marks need of a shape.
#[derive(Clone, Copy)]
pub(super) struct Sign {
    /// Without and with its details.
    hashes: [u64; 2],
    pub op: Op,
    pub region: RegionKey,
    communicates: bool,
    /// Whether it is the program's own work, and not time spent in MPI or in the tracer.
    pub is_work: bool,
    /// How many requests it starts, and how many it ends.
    opens: u32,
    closes: u32,
    /// Whether that is all that it does.
    only_completes: bool,
}

impl Sign {
    /// Equal for all calls at which one mark ends.
    #[inline(always)]
    pub fn hash(&self) -> u64 {
        self.hashes[0]
    }

    fn of(&Shape { op, region, ref parts }: &Shape) -> Self {
        let first = parts.iter().find(|part| !matches!(part.kind, PartKind::OffCpu(_)));
        let class = match op {
            Op::Collective(kind) | Op::Icollective(kind) => 8 + kind as u64,
            Op::Send | Op::Ssend | Op::Isend | Op::Issend | Op::Bsend | Op::Ibsend => 1,
            Op::Recv | Op::Irecv => 2,
            Op::Wait | Op::Test => 3,
            // A loop's wait may end a file request in some steps only.
            Op::Unmodelled(_) if first.is_some_and(|part| part.kind.ends_request()) => 3,
            Op::Compute => 4,
            _ => 5,
        };
        let mut hashes = [mix(region.0, class); 2];
        if let Some(part) = first.filter(|_| class != 3) {
            hashes[0] = mix(mix(hashes[0], part.peer.0.into()), part.comm.0);
            hashes[1] = mix(mix(hashes[0], part.tag as u64), part.bytes);
        }
        let (mut opens, mut closes) = (0, 0);
        for part in parts.iter().filter(|part| part.request.is_some()) {
            *if part.kind.ends_request() { &mut closes } else { &mut opens } += 1;
        }
        let (communicates, is_work) = (first.is_some(), op == Op::Compute);
        Self {
            hashes,
            op,
            region,
            communicates,
            is_work,
            opens,
            closes,
            only_completes: class == 3,
        }
    }
}

/// Hashes of all calls up to each of the latest, without and with their details.
type History = [[u64; 2]; HISTORY];

/// Follows one rank's events from the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "(Vec<[u64; 2]>, State)", try_from = "(Vec<[u64; 2]>, State)")]
pub(super) struct Marks {
    history: Box<History>,
    state: State,
}

impl From<Marks> for (Vec<[u64; 2]>, State) {
    fn from(marks: Marks) -> Self {
        (marks.history.to_vec(), marks.state)
    }
}

impl TryFrom<(Vec<[u64; 2]>, State)> for Marks {
    type Error = &'static str;

    fn try_from((history, state): (Vec<[u64; 2]>, State)) -> Result<Self, Self::Error> {
        Ok(Self { history: history.try_into().or(Err("a history of another length"))?, state })
    }
}

/// It is apart from the history so that a chunk's loop can keep it in registers.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct State {
    calls: usize,
    hashes: [u64; 2],
    region: u64,
    /// Of the requests that were last posted in a row, how many are open; and whether any has ended.
    open: u32,
    is_completing: bool,
}

/// The marks that end at one call.
#[derive(Clone, Copy)]
pub(super) struct Ending<'a> {
    history: &'a History,
    calls: usize,
    hashes: [u64; 2],
}

impl Default for Marks {
    fn default() -> Self {
        Self { history: Box::new([[0; 2]; HISTORY]), state: State::default() }
    }
}

impl Marks {
    /// Shows `visit` each event of the next chunk, with its index, and the marks that end at it.
    #[inline(always)]
    pub fn read(&mut self, body: &ChunkBody, mut visit: impl FnMut(usize, &Sign, Option<Ending>)) {
        let signs = Vec::from_iter(body.shapes.iter().map(Sign::of));
        let (mut state, history) = (self.state, &mut *self.history);
        for (index, &shape) in body.shape.iter().enumerate() {
            let sign = &signs[shape as usize];
            if state.takes(sign) {
                let next = |detail: usize| {
                    state.hashes[detail].wrapping_mul(BASE).wrapping_add(sign.hashes[detail])
                };
                let (calls, hashes) = (state.calls + 1, [next(0), next(1)]);
                (state.calls, state.hashes) = (calls, hashes);
                history[calls % HISTORY] = hashes;
                visit(index, sign, Some(Ending { history, calls, hashes }));
            } else {
                visit(index, sign, None);
            }
        }
        self.state = state;
    }

    /// Takes the next chunk, and gives the events at which `mark` ends. That is of one `kind`, and its
    /// last call has that `hash`. From here on, only marks of that kind are right.
    #[inline(always)]
    pub fn find(&mut self, body: &ChunkBody, mark: u64, (kind, hash): (usize, u64)) -> Vec<usize> {
        let (length, detail) = (KINDS[kind].0, usize::from(KINDS[kind].1));
        let own = |sign: Sign| (sign, sign.hashes[detail], sign.hash() == hash);
        let signs = Vec::from_iter(body.shapes.iter().map(Sign::of).map(own));
        let (mut state, history) = (self.state, &mut *self.history);
        let (mut calls, mut all) = (state.calls, state.hashes[detail]);
        // With room for all, the loop calls nothing, and so keeps its state in registers.
        let (mut ends, mut count) = (vec![0u32; body.len()], 0);
        for (index, &shape) in (0..).zip(&body.shape) {
            let (sign, own, may_end) = &signs[shape as usize];
            if state.takes(sign) {
                (calls, all) = (calls + 1, all.wrapping_mul(BASE).wrapping_add(*own));
                history[calls % HISTORY][detail] = all;
                if *may_end {
                    let earlier = history[calls.wrapping_sub(length) % HISTORY][detail];
                    ends[count] = index;
                    count += usize::from(mix(between(earlier, all, kind), kind as u64) == mark);
                }
            }
        }
        self.state = State { calls, hashes: [all; 2], ..state };
        ends[..count].iter().map(|&index| index as usize).collect()
    }
}

impl State {
    /// Says whether marks end at the next event, which they do if it communicates or begins work in
    /// another region. Polls that find nothing are left out, since their number differs from step to step.
    #[inline(always)]
    fn takes(&mut self, sign: &Sign) -> bool {
        let is_call = match sign.communicates {
            true => self.follow_requests(sign),
            false => sign.is_work && sign.region.0 != self.region,
        };
        self.region = if is_call { sign.region.0 } else { self.region };
        is_call
    }

    /// How many calls it takes to complete some requests depends on when their messages come. So
    /// only the call that completes the last of them counts, and this says no to those before it.
    #[inline(always)]
    fn follow_requests(&mut self, sign: &Sign) -> bool {
        if sign.opens > 0 && std::mem::take(&mut self.is_completing) {
            self.open = 0;
        }
        self.is_completing |= sign.closes > 0;
        self.open = self.open.saturating_add(sign.opens).saturating_sub(sign.closes);
        self.open == 0 || !sign.only_completes
    }
}

impl Ending<'_> {
    /// How many calls there have been, with this one.
    #[inline(always)]
    pub fn calls(&self) -> u64 {
        self.calls as u64
    }

    /// That of each kind.
    #[inline(always)]
    pub fn all(&self) -> [u64; KIND_COUNT] {
        let mut all = [0; KIND_COUNT];
        for (kind, mark) in all.iter_mut().enumerate() {
            *mark = self.of(kind);
        }
        all
    }

    #[inline(always)]
    pub fn of(&self, kind: usize) -> u64 {
        mix(self.run(kind), kind as u64)
    }

    /// Equal for calls at which the same marks end, since the longest runs contain the others.
    #[inline(always)]
    pub fn context(&self) -> u64 {
        self.run(LONGEST[0]) ^ self.run(LONGEST[1]).rotate_left(32)
    }

    #[inline(always)]
    fn run(&self, kind: usize) -> u64 {
        let (length, detail) = (KINDS[kind].0, usize::from(KINDS[kind].1));
        let earlier = self.history[self.calls.wrapping_sub(length) % HISTORY][detail];
        between(earlier, self.hashes[detail], kind)
    }
}

/// The hash of a run of a kind's length, from those of all calls before it and up to its end.
#[inline(always)]
fn between(earlier: u64, all: u64, kind: usize) -> u64 {
    all.wrapping_sub(earlier.wrapping_mul(POWERS[kind]))
}

const POWERS: [u64; KIND_COUNT] = {
    let (mut powers, mut kind) = ([0; KIND_COUNT], 0);
    while kind < KIND_COUNT {
        powers[kind] = BASE.wrapping_pow(KINDS[kind].0 as u32);
        kind += 1;
    }
    powers
};
