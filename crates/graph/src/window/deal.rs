//! Appends each rank's part of a slice to its track.

use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::{Collective, Op};

use super::track::{Call, Half, NONE, Track};
use crate::read::{Role, key};
use crate::slice::{Decoded, Head, Kind, OpenHalf, Side};
use crate::{BuildError, Recipe};

impl Call {
    #[inline]
    fn of(kind: &Kind, phase: Phase, origin: RegionId, (start_ns, end_ns): (i64, i64)) -> Self {
        let Kind { op, region, events, opens, closes, off_cpu_us, .. } = *kind;
        let tight = false;
        Self {
            start_ns,
            end_ns,
            region,
            origin,
            phase,
            events,
            opens,
            closes,
            off_cpu_us,
            op,
            tight,
        }
    }
}

/// A slice being dealt out to its tracks.
pub(super) struct Dealer<'a> {
    recipe: &'a Recipe,
    slice: &'a Decoded<'a>,
    /// For each of the slice's sides, its index into the recipe's communicators, or 0.
    comms: Vec<u32>,
    /// The next rank's place in the group, and its indices into the slice's columns.
    place: usize,
    call: usize,
    half: usize,
    close: usize,
    phase_change: usize,
}

fn comm_of(recipe: &Recipe, side: &Side) -> Result<u32, BuildError> {
    let Role::Collective(_) = side.label.role else { return Ok(0) };
    let found = recipe.communicators.binary_search_by_key(&side.label.comm, |comm| comm.id);
    Ok(found.map_err(|_| BuildError::Failed("a slice is of another trace".into()))? as u32)
}

impl Half {
    #[inline(always)]
    fn of(rank: u32, side: &Side, comm: u32, number: u32) -> Self {
        let (label, peer) = (side.label, side.peer(rank));
        Self {
            key: key(label.role.channel(rank, peer, label.tag, label.comm), number),
            start_ns: 0,
            bytes: side.bytes,
            peer: if label.role == Role::Collective(Collective::Scan) {
                label.tag as u32
            } else {
                peer
            },
            call: 0,
            closed_by: if label.detached { 0 } else { NONE },
            partner: NONE.into(),
            comm,
            origin: RegionId(0),
            role: label.role,
            tight: false,
            joined: false,
        }
    }
}

impl<'a> Dealer<'a> {
    pub fn new(recipe: &'a Recipe, slice: &'a Decoded<'a>) -> Result<Self, BuildError> {
        let comms = slice.pattern.sides.iter().map(|side| comm_of(recipe, side));
        let comms = comms.collect::<Result<_, _>>()?;
        Ok(Self { recipe, slice, comms, place: 0, call: 0, half: 0, close: 0, phase_change: 0 })
    }

    /// Where the next rank stands.
    pub fn head(&self) -> &Head {
        self.slice.times.head(self.place)
    }

    /// Appends the next rank's calls to its track.
    pub fn deal(&mut self, rank: u32, track: &mut Track) {
        let Decoded { pattern, times, numbers, .. } = self.slice;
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

        let mut changes = changes.iter().zip(times.phases(self.place));
        let (mut phase, mut worked_in, mut change) = (head.phase, part.worked_in, changes.next());
        let mut clock = times.clock(self.place);
        track.calls.extend((0..part.calls).zip(&pattern.kind[calls]).map(|(index, &number)| {
            if let Some((&at, &next)) = change
                && at == index
            {
                (phase, change) = (next, changes.next());
            }
            let kind = &pattern.kinds[number as usize];
            worked_in = if kind.op == Op::Compute { Some(kind.region) } else { worked_in };
            Call::of(kind, phase, worked_in.unwrap_or(kind.region), clock(number))
        }));
        let sides = pattern.side[halves.clone()].iter().map(|&side| side as usize);
        track.halves.extend(
            sides.zip(&numbers[halves]).map(|(side, &number)| {
                Half::of(rank, &pattern.sides[side], self.comms[side], number)
            }),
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
            let half = Half::of(rank, side, comm_of(self.recipe, side)?, number);
            track.halves.push(Half { start_ns, origin, call: ordinal, ..half });
        }
        track.carried = open.halves.len() as u32;
        if let &Some((kind, start_ns, ref ordinals)) = &open.call {
            let origin = self.slice.pattern.parts[self.place].worked_in.unwrap_or(kind.region);
            let call = Call::of(&kind, head.phase, origin, (start_ns, head.previous_end_ns));
            track.calls.push(Call { opens: 0, ..call });
            track.closes.clone_from(ordinals);
            track.first_event -= u64::from(kind.events);
            (track.previous_end_ns, track.resumed) = (start_ns, true);
            let nodes = &self.recipe.plan.rank_node;
            let own = |half: &&Half| half.call >= head.first_ordinal.saturating_sub(kind.opens);
            for half in track.halves.iter().filter(own).filter(|half| half.role.sends()) {
                track.resumed_sends.0 += 1;
                track.resumed_sends.1 +=
                    u32::from(nodes[half.peer as usize] != nodes[rank as usize]);
            }
        }
        Ok(())
    }
}
