//! Appends each rank's part of a slice to its track, with its halves joined to its calls.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_tile::RegionId;
use ripplecast_trace::{Collective, Op};

use super::call::{Call, Carried, Kind};
use super::link::{Linker, Seeker};
use super::track::{Half, NONE, Standing, Track};
use crate::read::Role;
use crate::slice::{Decoded, Label, OpenHalf, Side};
use crate::table::mix_second;
use crate::{BuildError, Recipe};

/// A slice being dealt out to its tracks.
struct Dealer<'a> {
    recipe: &'a Recipe,
    slice: &'a Decoded<'a>,
    sides: Vec<Stencil>,
    linker: Linker,
    /// For the current rank, by half and by close: one more than the index of its call, if it is that
    /// call's first, or else a lower number.
    marks: [Vec<u32>; 2],
    /// The next rank's indices into the slice's columns.
    call: usize,
    half: usize,
    close: usize,
    phase_change: usize,
}

/// A communicator and a tag, hashed.
#[derive(Clone, Copy)]
pub(super) struct Line(u64);

impl Line {
    pub fn of(role: Role, tag: i32, comm: u64) -> Self {
        Self(role.line(tag, comm).channel([0; 2]))
    }

    /// Names a collective among all, and a message among those of its sender.
    #[inline(always)]
    pub fn key(self, to: u32, number: u32) -> u64 {
        mix_second(self.0, u64::from(to) << 32 | u64::from(number))
    }
}

/// A side, in the form that makes a half with the least work.
pub(super) struct Stencil {
    line: Line,
    /// Where its channel goes to, and its peer: for rank 0, and how much each grows with the rank.
    to: u32,
    peer: u32,
    to_step: u32,
    peer_step: u32,
    bytes: u64,
    closed_by: u32,
    comm: u32,
    role: Role,
    standing: Standing,
}

impl Stencil {
    #[inline]
    pub fn of(recipe: &Recipe, side: &Side) -> Result<Self, BuildError> {
        let (Label { role, tag, comm, detached, is_started }, peer) = (side.label, side.peer(0));
        let found = match role {
            Role::Collective(_) => recipe.communicators.binary_search_by_key(&comm, |comm| comm.id),
            _ => Ok(0),
        };
        let found = found.map_err(|_| BuildError::Failed("a slice is of another trace".into()))?;
        Ok(Self {
            line: Line::of(role, tag, comm),
            to: role.ends(0, peer)[1],
            peer: if role == Role::Collective(Collective::Scan) { tag as u32 } else { peer },
            to_step: (!role.is_of_collective()).into(),
            peer_step: side.peer(1).wrapping_sub(peer),
            bytes: side.bytes,
            closed_by: if detached { 0 } else { NONE },
            comm: found as u32,
            role,
            standing: if role.is_empty(tag, side.bytes) {
                Standing::Empty
            } else if is_started {
                Standing::Started
            } else {
                Standing::Plain
            },
        })
    }

    #[inline(always)]
    pub fn key(&self, rank: u32, number: u32) -> u64 {
        self.line.key(self.to.wrapping_add(rank * self.to_step), number)
    }

    /// `nodes` are by rank.
    #[inline(always)]
    fn half(&self, (rank, node): (u32, u32), number: u32, nodes: &[u32]) -> Half {
        let Self { bytes, closed_by, comm, role, standing, .. } = *self;
        let peer = self.peer.wrapping_add(rank * self.peer_step);
        let off_node = nodes.get(peer as usize).is_some_and(|&other| other != node);
        let key = self.key(rank, number);
        Half { key, bytes, peer, closed_by, comm, off_node, standing, ..Half::bare(role) }
    }
}

impl Half {
    #[inline(always)]
    pub fn bare(role: Role) -> Self {
        Self {
            key: 0,
            start_ns: 0,
            bytes: 0,
            peer: 0,
            call: 0,
            closed_by: NONE,
            partner: NONE.into(),
            partner_ns: 0.into(),
            partner_call: 0.into(),
            comm: 0,
            origin: RegionId(0),
            role,
            tight: false,
            standing: Standing::Plain,
            off_node: false,
        }
    }
}

/// Fills the tracks of a group's `ranks`, and gives the halves whose partners are in other groups.
/// `stays_open` says whether the window ends inside a track's last call.
pub(super) fn deal(
    recipe: &Recipe,
    slice: &Decoded,
    (ranks, tracks): (Range<u32>, &mut [Track]),
    stays_open: impl Fn(&Track) -> bool,
) -> Result<Vec<Seeker>, BuildError> {
    let pattern = &slice.pattern;
    let mut kinds: Vec<_> = pattern.kinds.iter().map(Kind::of).collect();
    for (place, (track, part)) in tracks.iter_mut().zip(&pattern.parts).enumerate() {
        let backlog = track.backlog.take();
        let later = backlog.iter().flat_map(|backlog| &backlog.calls).copied();
        for Carried { kind, times_ns, origin, phase } in track.open.take().into_iter().chain(later)
        {
            track
                .calls
                .reserve_exact(usize::from(track.calls.is_empty()) * (part.calls as usize + 1));
            track.calls.push(Call::new(times_ns, origin, kinds.len() as u32));
            track.add_span(phase, 1);
            kinds.push(kind);
        }
        if let Some(backlog) = backlog {
            track.halves.extend(backlog.halves);
            track.closes.extend(backlog.closes);
        } else {
            track.seen = (slice.times.head(place).phase, pattern.seen[part.seen as usize].clone());
        }
    }
    let mut sides = Vec::with_capacity(pattern.sides.len());
    for side in &pattern.sides {
        sides.push(Stencil::of(recipe, side)?);
    }
    let (kinds, linker) =
        (Arc::<[Kind]>::from(kinds), Linker::new(ranks.clone(), pattern.side.len()));
    let mut dealer = Dealer {
        recipe,
        slice,
        sides,
        linker,
        marks: Default::default(),
        call: 0,
        half: 0,
        close: 0,
        phase_change: 0,
    };
    for (place, (rank, track)) in ranks.zip(&mut *tracks).enumerate() {
        track.kinds = kinds.clone();
        dealer.deal((rank, place), track);
        track.done = track.calls.len() as u32 - u32::from(stays_open(track));
    }
    Ok(dealer.linker.finish(tracks))
}

impl Dealer<'_> {
    fn deal(&mut self, (rank, place): (u32, usize), track: &mut Track) {
        let Decoded { pattern, times, lengths, numbers, .. } = self.slice;
        let (head, part) = (times.head(place), &pattern.parts[place]);
        let take = |next: &mut usize, count: u32| {
            *next += count as usize;
            *next - count as usize..*next
        };
        let (calls, halves) = (take(&mut self.call, part.calls), take(&mut self.half, part.halves));
        let closes = &pattern.close[take(&mut self.close, part.closes)];
        let changes = &pattern.phase_changes[take(&mut self.phase_change, part.phase_changes)];
        let (ends, mut first) = (changes.iter().copied().chain([part.calls]), 0);
        for (end, &phase) in ends.zip([head.phase].iter().chain(times.phases(place))) {
            let end = end.clamp(first, part.calls);
            track.add_span(phase, end - std::mem::replace(&mut first, end));
        }

        let wait_end_ns = track.join_halves();
        let (gap_ns, took_ns) = (&lengths.gap_ns[calls.clone()], &lengths.took_ns[calls.clone()]);
        let before_ns = track.calls.last().map_or(track.previous_end_ns, |call| call.end_ns);
        track.is_in_order &=
            gap_ns.first().is_none_or(|&ns| head.previous_end_ns.wrapping_add(ns) >= before_ns);
        for (marks, count) in self.marks.iter_mut().zip([halves.len(), closes.len()]) {
            marks.clear();
            marks.resize(count + 1, 0);
        }
        let [openers, closers] = &mut self.marks;
        let before = (head.previous_end_ns, wait_end_ns, part.worked_in);
        add_calls(track, (&pattern.kind[calls], gap_ns, took_ns), before, [openers, closers]);
        let sides = (self.sides.as_slice(), &pattern.side[halves.clone()], &numbers[halves]);
        add_halves(track, (rank, &self.recipe.plan.rank_node), sides, openers);
        let first = track.closes.len();
        track.closes.reserve_exact(closes.len());
        track.closes.extend(closes.iter().map(|close| close.wrapping_add(head.first_ordinal)));
        track.close(first..track.closes.len(), calls_of(closers));
        self.linker.add(rank, track);
    }
}

/// Fills in the marks of those that are not their call's first.
#[inline(always)]
fn calls_of(marks: &[u32]) -> impl Iterator<Item = u32> {
    let mut latest = 0;
    marks.iter().map(move |&mark| {
        latest = mark.max(latest);
        latest
    })
}

/// Takes the ends of the rank's last call and last wait, and the region of its last compute block.
#[inline(never)]
fn add_calls(
    track: &mut Track,
    (numbers, gap_ns, took_ns): (&[u32], &[i64], &[i64]),
    (mut end_ns, mut wait_end_ns, worked_in): (i64, i64, Option<RegionId>),
    [openers, closers]: [&mut [u32]; 2],
) {
    let (kinds, mut worked_in) = (&*track.kinds, worked_in.map_or(NONE, |region| region.0));
    let (mut half, mut close, mut events, mut off_cpu_us) = (0, 0, 0, 0);
    for (mark, &number) in (track.calls.len() as u32 + 1..).zip(numbers) {
        let kind = &kinds[number as usize];
        (openers[half], closers[close]) = (mark, mark);
        (half, close) = (half + kind.opens as usize, close + kind.closes as usize);
        (events, off_cpu_us) = (events + u64::from(kind.events), off_cpu_us | kind.off_cpu_us);
    }
    (track.events, track.has_off_cpu) =
        (track.events + events, track.has_off_cpu | (off_cpu_us > 0));
    let call = move |((&number, &gap_ns), &took_ns): ((&u32, &i64), &i64)| {
        let (kind, start_ns) = (&kinds[number as usize], end_ns.wrapping_add(gap_ns));
        end_ns = start_ns.wrapping_add(took_ns);
        worked_in = if matches!(kind.op, Op::Compute) { kind.region.0 } else { worked_in };
        let origin = if worked_in == NONE { kind.region } else { RegionId(worked_in) };
        let mut call = Call::new([start_ns, end_ns], origin, number);
        call.set_tight(start_ns == wait_end_ns);
        wait_end_ns = if kind.may_wait(&call) { end_ns } else { wait_end_ns };
        call
    };
    track.calls.reserve_exact(numbers.len());
    track.calls.extend(numbers.iter().zip(gap_ns).zip(took_ns).map(call));
}

/// `nodes` are by rank.
#[inline(never)]
fn add_halves(
    track: &mut Track,
    (rank, nodes): (u32, &[u32]),
    (stencils, sides, numbers): (&[Stencil], &[u32], &[u32]),
    openers: &[u32],
) {
    let (calls, node, mut mark) = (track.calls.as_slice(), nodes[rank as usize], 0);
    let half = move |((&side, &number), &own): ((&u32, &u32), &u32)| {
        mark = own.max(mark);
        let (call, bare) =
            (&calls[mark as usize - 1], stencils[side as usize].half((rank, node), number, nodes));
        Half {
            start_ns: call.start_ns,
            call: mark - 1,
            tight: call.entry().tight,
            origin: call.origin,
            ..bare
        }
    };
    track.halves.reserve_exact(sides.len());
    track.halves.extend(sides.iter().zip(numbers).zip(openers).map(half));
}

/// As it would have been carried into a window.
pub(super) fn open_half(recipe: &Recipe, rank: u32, half: &OpenHalf) -> Result<Half, BuildError> {
    let (&OpenHalf { ref side, number, ordinal, start_ns, origin }, nodes) =
        (half, &recipe.plan.rank_node);
    let bare = Stencil::of(recipe, side)?.half((rank, nodes[rank as usize]), number, nodes);
    Ok(Half { start_ns, origin, call: ordinal, ..bare })
}

/// Sets up the track at a place in its group, which knows nothing of the past.
pub(super) fn begin(
    recipe: &Recipe,
    slice: &Decoded,
    (rank, place): (u32, usize),
    track: &mut Track,
) -> Result<(), BuildError> {
    let head = slice.times.head(place);
    (track.first_event, track.first_ordinal) = (head.first_event, head.first_ordinal);
    (track.previous_end_ns, track.left_mpi_ns) = (head.previous_end_ns, head.left_mpi_ns);
    let Some(open) = slice.lingering.iter().find(|open| open.rank == rank) else {
        return Ok(());
    };
    for half in &open.halves {
        track.halves.push(open_half(recipe, rank, half)?);
    }
    track.carried = open.halves.len() as u32;
    if let &Some((kind, start_ns, ref ordinals)) = &open.call {
        let origin = slice.pattern.parts[place].worked_in.unwrap_or(kind.region);
        let (times_ns, phase) = ([start_ns, head.previous_end_ns], head.phase);
        let resumed = Kind::of(&crate::slice::Kind { opens: 0, ..kind });
        track.open = Some(Carried { kind: resumed, times_ns, origin, phase });
        track.closes.clone_from(ordinals);
        track.first_event -= u64::from(kind.events);
        (track.previous_end_ns, track.resumed) = (start_ns, true);
        let own = |half: &&Half| half.call >= head.first_ordinal.saturating_sub(kind.opens);
        for half in track.halves.iter().filter(own).filter(|half| half.role.sends()) {
            track.resumed_sends.0 += 1;
            track.resumed_sends.1 += u32::from(half.off_node);
        }
    }
    Ok(())
}
