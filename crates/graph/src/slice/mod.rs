//! The second pass: cuts a group of ranks into one slice for each window.
//!
//! A slice says all that the group knows about the window, in terms that need no other slice: its
//! halves are numbered, its requests resolved, and its times on the plan's clock. A call belongs
//! to the window in which it starts, and a compute block to the one in which it ends.

mod codec;

use ripplecast_tile::{Phase, RegionId, Seen};
use ripplecast_trace::{Op, RankId, RegionKey, Step};

pub(crate) use self::codec::{Head, Kind, OpenHalf, Side, Slice};
use self::codec::{Label, Lingering};
use crate::read::{Batch, Call, Half, Reader, Role, Source, is_mpi};
use crate::table::{Keyed, Table, op_key};
use crate::windows::Boundary;
use crate::{BuildError, Chunks, Recipe};

/// More open halves than this are not repeated in every slice. A longer warm-up finds them.
const MAX_LINGERING: usize = 256;

/// Slices a group, and hands `keep` each window's slice in turn.
pub fn slice(
    recipe: &Recipe,
    group: u32,
    chunks: &dyn Chunks,
    keep: &mut dyn FnMut(u32, Vec<u8>) -> Result<(), BuildError>,
) -> Result<(), BuildError> {
    let ranks = recipe.groups().ranks(group);
    let mut cursors: Vec<_> = ranks.map(|rank| Cursor::new(recipe, rank, chunks)).collect();
    let mut draft = Draft::default();
    for window in 0..recipe.windows() {
        for cursor in &mut cursors {
            cursor.cut(recipe.boundaries.get(window as usize), &mut draft)?;
        }
        keep(window, draft.finish(recipe))?;
    }
    Ok(())
}

/// A kind of call, before its region has a number.
type RawKind = (Op, RegionKey, u32, u32, u32, u32);

impl Keyed for RawKind {
    #[inline]
    fn key(&self) -> u64 {
        let &(op, region, events, opens, closes, off_cpu_us) = self;
        region.0
            ^ op_key(op)
            ^ u64::from(closes) << 4
            ^ u64::from(opens) << 16
            ^ u64::from(events ^ off_cpu_us) << 28
    }
}

impl Keyed for Label {
    #[inline]
    fn key(&self) -> u64 {
        self.comm.rotate_left(33) ^ u64::from(self.tag as u32) << 1 ^ u64::from(self.role.sends())
    }
}

fn region_id(recipe: &Recipe, key: RegionKey) -> RegionId {
    RegionId(recipe.region_keys.partition_point(|&known| known < key) as u32)
}

fn raw_kind(call: &Call) -> RawKind {
    let is_mark = matches!(call.op, Op::OffCpu(_)) && call.start_ns == call.end_ns;
    let off_cpu_us = if is_mark { call.off_cpu_us } else { 0 };
    (call.op, call.region, call.events, call.opens, call.closes, off_cpu_us)
}

fn kind(recipe: &Recipe, (op, key, events, opens, closes, off_cpu_us): RawKind) -> Kind {
    Kind { op, region: region_id(recipe, key), events, opens, closes, off_cpu_us }
}

#[inline]
fn side(batch: &Batch, half: &Half) -> Side {
    let route = &batch.routes[half.route as usize];
    let label =
        Label { role: route.role, tag: route.tag, comm: route.comm, detached: half.detached };
    Side { label, peer: route.peer, bytes: route.bytes, number: half.number }
}

#[derive(Default)]
struct Draft {
    slice: Slice,
    kinds: Table<RawKind>,
    labels: Table<Label>,
    seen: Table<Vec<Seen>>,
    /// For each of `kinds`.
    kinds_seen: Vec<Seen>,
    /// The halves of the rank being cut, with the event before which each is closed.
    halves: Vec<(OpenHalf, u64)>,
}

impl Draft {
    fn finish(&mut self, recipe: &Recipe) -> Vec<u8> {
        let tables = &mut self.slice.tables;
        tables.kinds = self.kinds.drain().map(|raw| kind(recipe, raw)).collect();
        tables.labels = self.labels.drain().collect();
        self.kinds_seen.clear();
        let sorted = |mut seen: Vec<Seen>| {
            seen.sort_unstable();
            seen.into()
        };
        tables.seen = self.seen.drain().map(sorted).collect();
        let bytes = self.slice.encode();
        self.slice.clear();
        bytes
    }
}

/// One rank's place in its stream.
struct Cursor<'a> {
    recipe: &'a Recipe,
    rank: u32,
    reader: Reader<'a>,
    /// Indices into the reader's batch.
    call: usize,
    half: usize,
    close: usize,
    events: u64,
    previous_end_ns: i64,
    left_mpi_ns: i64,
    worked_in: Option<RegionId>,
    step: Step,
    phase: Phase,
    /// The kinds of event started in this phase, and for each region's two kinds whether they are.
    seen: Vec<Seen>,
    is_seen: Vec<[bool; 2]>,
    /// What was open when the last window ended, as in [`Draft::halves`].
    open: Vec<(OpenHalf, u64)>,
    last_call: Option<Call>,
    last_closes: Vec<u32>,
}

impl<'a> Cursor<'a> {
    fn new(recipe: &'a Recipe, rank: u32, chunks: &'a dyn Chunks) -> Self {
        let reader = Reader::new(Source::new(RankId(rank), &recipe.reading, chunks));
        let previous_end_ns = recipe.plan.rank_start[rank as usize].0;
        let (call, half, close, events, seen, open, last_call, last_closes) = Default::default();
        let phase = recipe.plan.group_of(RankId(rank)).start_up;
        let (step, is_seen) = (Step::NONE, vec![[false; 2]; recipe.region_keys.len()]);
        Self {
            recipe,
            rank,
            reader,
            call,
            half,
            close,
            events,
            previous_end_ns,
            left_mpi_ns: previous_end_ns,
            worked_in: None,
            step,
            phase,
            seen,
            is_seen,
            open,
            last_call,
            last_closes,
        }
    }

    /// Adds this rank's part of the window that ends at `boundary`.
    fn cut(&mut self, boundary: Option<&Boundary>, draft: &mut Draft) -> Result<(), BuildError> {
        let mut head = Head {
            first_event: self.events,
            first_ordinal: self.reader.batch.first_ordinal + self.half as u32,
            previous_end_ns: self.previous_end_ns,
            left_mpi_ns: self.left_mpi_ns,
            worked_in: self.worked_in,
            phase: self.phase,
            seen: draft.seen.number(self.seen.clone()),
            calls: 0,
        };
        // Nothing is open at a cut, so there is no need to follow it.
        let follows = boundary.is_some_and(|boundary| !boundary.quiet);
        let meeting = boundary.and_then(|boundary| boundary.meeting);
        let origin_ns = self.recipe.plan.origin.0;
        let by_time = boundary.filter(|_| meeting.is_none());
        let until_ns = by_time.map_or(i64::MAX, |boundary| boundary.time_ns + origin_ns);
        let mut meets = false;
        while !meets {
            let Some(&call) = self.reader.batch.calls.get(self.call) else {
                (self.call, self.half, self.close) = (0, 0, 0);
                if self.reader.advance()? { continue } else { break }
            };
            if until_ns < if is_mpi(call.op) { call.start_ns } else { call.end_ns } {
                break;
            }
            meets = matches!(call.op, Op::Collective(_))
                && call.opens == 1
                && meeting.is_some_and(|number| self.opens_meeting(number));
            self.push_call(&call, origin_ns, draft);
            if follows {
                self.follow(&call, head.first_ordinal, draft);
            }
            self.push_halves(&call, draft);
            head.calls += 1;
        }
        let inside = self.last_call.filter(|call| meets || call.end_ns > until_ns);
        if follows {
            self.note_open(inside, head.calls == 0, draft);
        } else {
            (self.open, self.last_call) = Default::default();
        }
        draft.slice.tables.heads.push(head);
        Ok(())
    }

    fn opens_meeting(&self, number: u32) -> bool {
        let half = self.reader.batch.halves[self.half];
        let route = &self.reader.batch.routes[half.route as usize];
        half.number == number
            && route.comm == self.recipe.meeting_comm
            && matches!(route.role, Role::Collective(_))
    }

    #[inline]
    fn push_call(&mut self, call: &Call, origin_ns: i64, draft: &mut Draft) {
        let slice = &mut draft.slice;
        if call.step != self.step {
            let group = self.recipe.plan.group_of(RankId(self.rank));
            (self.step, self.phase) =
                (call.step, group.phase_of(call.step).unwrap_or(group.shut_down()));
            self.seen.drain(..).for_each(|seen| self.is_seen[seen.region.index()] = [false; 2]);
            slice.tables.phase_changes.push((slice.kind.len() as u32, self.phase));
        }
        let kind = draft.kinds.number(raw_kind(call));
        if kind as usize == draft.kinds_seen.len() {
            let (region, compute) = (region_id(self.recipe, call.region), call.op == Op::Compute);
            draft.kinds_seen.push(Seen { region, compute });
        }
        let seen = draft.kinds_seen[kind as usize];
        if !std::mem::replace(
            &mut self.is_seen[seen.region.index()][usize::from(seen.compute)],
            true,
        ) {
            self.seen.push(seen);
        }
        if seen.compute {
            self.worked_in = Some(seen.region);
        }
        slice.kind.push(kind);
        slice.gap_ns.push((call.start_ns - origin_ns - self.previous_end_ns) as u64);
        slice.took_ns.push((call.end_ns - call.start_ns) as u64);
        self.previous_end_ns = call.end_ns - origin_ns;
        if is_mpi(call.op) {
            self.left_mpi_ns = self.previous_end_ns;
        }
        self.events += u64::from(call.events);
        self.call += 1;
    }

    #[inline]
    fn push_halves(&mut self, call: &Call, draft: &mut Draft) {
        let batch = &self.reader.batch;
        for half in &batch.halves[self.half..self.half + call.opens as usize] {
            let side = side(batch, half);
            draft.slice.push_half(self.rank, draft.labels.number(side.label), &side);
        }
        self.half += call.opens as usize;
        let posted = batch.first_ordinal + self.half as u32;
        for &ordinal in &batch.closes[self.close..self.close + call.closes as usize] {
            draft.slice.close_back.push(posted - ordinal);
        }
        self.close += call.closes as usize;
    }

    /// Keeps track of what the next call opens and closes.
    #[inline]
    fn follow(&mut self, call: &Call, first_ordinal: u32, draft: &mut Draft) {
        let (batch, start_ns) = (&self.reader.batch, call.start_ns - self.recipe.plan.origin.0);
        for half in &batch.halves[self.half..self.half + call.opens as usize] {
            let (side, ordinal) = (side(batch, half), first_ordinal + draft.halves.len() as u32);
            let closed_at =
                if half.detached || side.label.role == Role::Void { 0 } else { u64::MAX };
            let origin = self.worked_in.unwrap_or_else(|| region_id(self.recipe, call.region));
            draft.halves.push((OpenHalf { side, ordinal, start_ns, origin }, closed_at));
        }
        self.last_call = Some(*call);
        self.last_closes.clear();
        for &ordinal in &batch.closes[self.close..self.close + call.closes as usize] {
            self.last_closes.push(ordinal);
            let half = match ordinal.checked_sub(first_ordinal) {
                Some(index) => Some(&mut draft.halves[index as usize]),
                None => {
                    let found = self.open.binary_search_by_key(&ordinal, |(half, _)| half.ordinal);
                    found.ok().map(|index| &mut self.open[index])
                }
            };
            if let Some((_, closed_at)) = half {
                *closed_at = self.events.min(*closed_at);
            }
        }
    }

    /// Notes what stayed open all through the window, which ends `inside` a call or between two.
    fn note_open(&mut self, inside: Option<Call>, was_idle: bool, draft: &mut Draft) {
        let first_unfinished = self.events + u64::from(inside.is_none());
        let is_open = |&(_, closed_at): &(OpenHalf, u64)| closed_at >= first_unfinished;
        self.open.retain(is_open);
        let call = inside.filter(|_| was_idle).map(|call| {
            let start_ns = call.start_ns - self.recipe.plan.origin.0;
            (kind(self.recipe, raw_kind(&call)), start_ns, self.last_closes.clone())
        });
        if call.is_some() || (1..=MAX_LINGERING).contains(&self.open.len()) {
            let halves = self.open.iter().map(|&(half, _)| half).collect();
            draft.slice.tables.lingering.push(Lingering { rank: self.rank, halves, call });
        }
        self.open.extend(draft.halves.drain(..).filter(is_open));
    }
}
