//! Appends each rank's part of a slice to its track.

use ripplecast_tile::RegionId;
use ripplecast_trace::{Collective, Op};

use super::track::{Call, Half, NONE, Standing, Track};
use crate::read::{Line, Role, key};
use crate::slice::{Decoded, Head, Kind, Label, OpenHalf, Side};
use crate::{BuildError, Recipe};

impl Call {
    /// A call of that kind, as yet with no place and no times.
    fn of(&Kind { op, region, events, opens, closes, off_cpu_us, .. }: &Kind) -> Self {
        let op_code = Op::all().position(|other| other == op).expect("every op is listed") as u8;
        let (start_ns, end_ns, phase, tight) = Default::default();
        Self {
            start_ns,
            end_ns,
            region,
            origin: region,
            phase,
            events,
            opens,
            closes,
            off_cpu_us,
            op,
            op_code,
            tight,
        }
    }
}

/// A slice being dealt out to its tracks.
pub(super) struct Dealer<'a> {
    recipe: &'a Recipe,
    slice: &'a Decoded<'a>,
    /// By the slice's kinds, and by its sides.
    calls: Vec<Call>,
    sides: Vec<Stencil>,
    /// The next rank's place in the group, and its indices into the slice's columns.
    place: usize,
    call: usize,
    half: usize,
    close: usize,
    phase_change: usize,
}

/// A side, in the form that makes a half with the least work.
struct Stencil {
    line: Line,
    /// For rank 0, and how much each grows with the rank.
    ends: [u32; 2],
    peer: u32,
    ends_step: u32,
    peer_step: u32,
    bytes: u64,
    closed_by: u32,
    comm: u32,
    role: Role,
    standing: Standing,
}

impl Stencil {
    #[inline]
    fn of(recipe: &Recipe, side: &Side) -> Result<Self, BuildError> {
        let (Label { role, tag, comm, detached }, peer) = (side.label, side.peer(0));
        let found = match role {
            Role::Collective(_) => recipe.communicators.binary_search_by_key(&comm, |comm| comm.id),
            _ => Ok(0),
        };
        let found = found.map_err(|_| BuildError::Failed("a slice is of another trace".into()))?;
        Ok(Self {
            line: role.line(tag, comm),
            ends: role.ends(0, peer),
            peer: if role == Role::Collective(Collective::Scan) { tag as u32 } else { peer },
            ends_step: (!role.is_of_collective()).into(),
            peer_step: side.peer(1).wrapping_sub(peer),
            bytes: side.bytes,
            closed_by: if detached { 0 } else { NONE },
            comm: found as u32,
            role,
            standing: if role.is_empty(tag, side.bytes) {
                Standing::Empty
            } else {
                Standing::Plain
            },
        })
    }

    /// `nodes` are by rank.
    #[inline(always)]
    fn half(&self, (rank, node): (u32, u32), number: u32, nodes: &[u32]) -> Half {
        let Self { bytes, closed_by, comm, role, standing, .. } = *self;
        let ends = self.ends.map(|end| end.wrapping_add(rank * self.ends_step));
        let peer = self.peer.wrapping_add(rank * self.peer_step);
        let off_node = nodes.get(peer as usize).is_some_and(|&other| other != node);
        let key = key(self.line.channel(ends), number);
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

impl<'a> Dealer<'a> {
    pub fn new(recipe: &'a Recipe, slice: &'a Decoded<'a>) -> Result<Self, BuildError> {
        let mut sides = Vec::with_capacity(slice.pattern.sides.len());
        for side in &slice.pattern.sides {
            sides.push(Stencil::of(recipe, side)?);
        }
        let calls = slice.pattern.kinds.iter().map(Call::of).collect();
        Ok(Self {
            recipe,
            slice,
            calls,
            sides,
            place: 0,
            call: 0,
            half: 0,
            close: 0,
            phase_change: 0,
        })
    }

    /// Where the next rank stands.
    pub fn head(&self) -> &Head {
        self.slice.times.head(self.place)
    }

    /// Appends the next rank's calls to its track.
    pub fn deal(&mut self, rank: u32, track: &mut Track) {
        let Decoded { pattern, times, lengths, numbers, .. } = self.slice;
        let (head, part) = (*self.head(), &pattern.parts[self.place]);
        if let Some(backlog) = track.backlog.take() {
            track.calls.extend(backlog.calls);
            track.halves.extend(backlog.halves);
            track.closes.extend(backlog.closes);
        } else {
            track.seen = (head.phase, pattern.seen[part.seen as usize].clone());
        }
        let take = |next: &mut usize, count: u32| {
            *next += count as usize;
            *next - count as usize..*next
        };
        let (calls, halves) = (take(&mut self.call, part.calls), take(&mut self.half, part.halves));
        let closes = &pattern.close[take(&mut self.close, part.closes)];
        let changes = &pattern.phase_changes[take(&mut self.phase_change, part.phase_changes)];
        track.calls.reserve_exact(calls.len());
        track.halves.reserve_exact(halves.len());
        track.closes.reserve_exact(closes.len());

        let first = track.calls.len();
        let prototypes = self.calls.as_slice();
        track
            .calls
            .extend(pattern.kind[calls.clone()].iter().map(move |&it| prototypes[it as usize]));
        let (own, mut end_ns, mut worked_in) =
            (&mut track.calls[first..], head.previous_end_ns, part.worked_in);
        let lengths_ns = lengths.gap_ns[calls.clone()].iter().zip(&lengths.took_ns[calls]);
        for (call, (gap_ns, took_ns)) in own.iter_mut().zip(lengths_ns) {
            call.start_ns = end_ns.wrapping_add(*gap_ns);
            end_ns = call.start_ns.wrapping_add(*took_ns);
            worked_in = if matches!(call.op, Op::Compute) { Some(call.region) } else { worked_in };
            (call.end_ns, call.origin) = (end_ns, worked_in.unwrap_or(call.region));
        }
        let (ends, mut first) = (changes.iter().map(|&at| at as usize).chain([own.len()]), 0);
        for (end, &phase) in ends.zip([head.phase].iter().chain(times.phases(self.place))) {
            let end = end.clamp(first, own.len());
            own[first..end].iter_mut().for_each(|call| call.phase = phase);
            first = end;
        }
        let (sides, nodes) = (&pattern.side[halves.clone()], self.recipe.plan.rank_node.as_slice());
        let (all, node) = (self.sides.as_slice(), nodes[rank as usize]);
        track.halves.extend(
            sides
                .iter()
                .zip(&numbers[halves])
                .map(move |(&side, &number)| all[side as usize].half((rank, node), number, nodes)),
        );
        track.closes.extend(closes.iter().map(|close| close.wrapping_add(head.first_ordinal)));
        self.place += 1;
    }

    /// Sets up the next rank's track, which knows nothing of the past.
    pub fn begin(&self, rank: u32, track: &mut Track) -> Result<(), BuildError> {
        let head = self.head();
        (track.first_event, track.first_ordinal) = (head.first_event, head.first_ordinal);
        (track.previous_end_ns, track.left_mpi_ns) = (head.previous_end_ns, head.left_mpi_ns);
        let Some(open) = self.slice.lingering.iter().find(|open| open.rank == rank) else {
            return Ok(());
        };
        for &OpenHalf { ref side, number, ordinal, start_ns, origin } in &open.halves {
            let nodes = &self.recipe.plan.rank_node;
            let half =
                Stencil::of(self.recipe, side)?.half((rank, nodes[rank as usize]), number, nodes);
            track.halves.push(Half { start_ns, origin, call: ordinal, ..half });
        }
        track.carried = open.halves.len() as u32;
        if let &Some((kind, start_ns, ref ordinals)) = &open.call {
            let origin = self.slice.pattern.parts[self.place].worked_in.unwrap_or(kind.region);
            let (end_ns, phase) = (head.previous_end_ns, head.phase);
            track.calls.push(Call { start_ns, end_ns, phase, origin, opens: 0, ..Call::of(&kind) });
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
}
