//! Appends each rank's part of a slice to its track.

use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::{Collective, Op};

use super::track::{Call, Half, NONE, Track};
use crate::read::{Role, key};
use crate::slice::{Head, Kind, OpenHalf, Side, Slice};
use crate::{BuildError, Recipe};

impl Call {
    #[inline]
    fn of(
        kind: &Kind,
        (phase, worked_in): (Phase, Option<RegionId>),
        start_ns: i64,
        end_ns: i64,
    ) -> Self {
        let Kind { op, region, events, opens, closes, off_cpu_us } = *kind;
        Self {
            start_ns,
            end_ns,
            region,
            origin: worked_in.unwrap_or(region),
            phase,
            events,
            opens,
            closes,
            off_cpu_us,
            op,
            tight: false,
        }
    }
}

/// A slice being dealt out to its tracks.
pub(super) struct Dealer<'a> {
    recipe: &'a Recipe,
    slice: &'a Slice,
    call: usize,
    half: usize,
    close: usize,
    phase_change: usize,
}

impl<'a> Dealer<'a> {
    pub fn new(recipe: &'a Recipe, slice: &'a Slice) -> Self {
        Self { recipe, slice, call: 0, half: 0, close: 0, phase_change: 0 }
    }

    /// Appends the next rank's calls to its track. A `fresh` track knows nothing of the past.
    pub fn deal(
        &mut self,
        rank: u32,
        head: &Head,
        track: &mut Track,
        fresh: bool,
    ) -> Result<(), BuildError> {
        let (slice, tables) = (self.slice, &self.slice.tables);
        if fresh {
            self.begin(rank, head, track)?;
        }
        if let Some(backlog) = track.backlog.take() {
            track.calls.extend(backlog.calls);
            track.halves.extend(backlog.halves);
            track.closes.extend(backlog.closes);
        } else {
            track.seen = (head.phase, tables.seen[head.seen as usize].clone());
        }
        let calls = self.call..self.call + head.calls as usize;
        let kinds = || slice.kind[calls.clone()].iter().map(|&kind| &tables.kinds[kind as usize]);
        let (opens, closes) =
            kinds().fold((0, 0), |(o, c), kind| (o + kind.opens, c + kind.closes));
        track.calls.reserve_exact(calls.len());
        track.halves.reserve_exact(opens as usize);
        track.closes.reserve_exact(closes as usize);

        let (mut end_ns, mut phase, mut posted) =
            (head.previous_end_ns, head.phase, head.first_ordinal);
        let mut worked_in = head.worked_in;
        for (index, kind) in calls.clone().zip(kinds()) {
            if let Some(&(at, next)) = tables.phase_changes.get(self.phase_change)
                && at as usize == index
            {
                (phase, self.phase_change) = (next, self.phase_change + 1);
            }
            let start_ns = end_ns + slice.gap_ns.get(index) as i64;
            end_ns = start_ns + slice.took_ns.get(index) as i64;
            if kind.op == Op::Compute {
                worked_in = Some(kind.region);
            }
            let opens = kind.opens;
            let closes = kind.closes;
            track.calls.push(Call::of(kind, (phase, worked_in), start_ns, end_ns));
            for half in self.half..self.half + opens as usize {
                track.halves.push(self.half(rank, &slice.side(half, rank))?);
            }
            (self.half, posted) = (self.half + opens as usize, posted + opens);
            let backs = &slice.close_back[self.close..self.close + closes as usize];
            track.closes.extend(backs.iter().map(|&back| posted.wrapping_sub(back)));
            self.close += closes as usize;
        }
        self.call = calls.end;
        Ok(())
    }

    fn begin(&self, rank: u32, head: &Head, track: &mut Track) -> Result<(), BuildError> {
        (track.first_event, track.first_ordinal) = (head.first_event, head.first_ordinal);
        (track.previous_end_ns, track.left_mpi_ns) = (head.previous_end_ns, head.left_mpi_ns);
        let Some(open) = self.slice.tables.lingering.iter().find(|open| open.rank == rank) else {
            return Ok(());
        };
        for &OpenHalf { side, ordinal, start_ns, origin } in &open.halves {
            track.halves.push(Half { start_ns, origin, call: ordinal, ..self.half(rank, &side)? });
        }
        track.carried = open.halves.len() as u32;
        if let &Some((kind, start_ns, ref ordinals)) = &open.call {
            let call =
                Call::of(&kind, (head.phase, head.worked_in), start_ns, head.previous_end_ns);
            track.calls.push(Call { opens: 0, ..call });
            track.closes.clone_from(ordinals);
            track.first_event -= u64::from(kind.events);
            (track.previous_end_ns, track.resumed) = (start_ns, true);
        }
        Ok(())
    }

    #[inline(always)]
    fn half(
        &self,
        rank: u32,
        &Side { label, mut peer, bytes, number }: &Side,
    ) -> Result<Half, BuildError> {
        let (role, mut comm) = (label.role, 0);
        let channel = role.channel(rank, peer, label.tag, label.comm);
        if let Role::Collective(kind) = role {
            let found = self.recipe.communicators.binary_search_by_key(&label.comm, |c| c.id);
            comm = found.map_err(|_| BuildError::Failed("a slice is of another trace".into()))?;
            if kind == Collective::Scan {
                peer = label.tag as u32;
            }
        }
        Ok(Half {
            key: key(channel, number),
            start_ns: 0,
            bytes,
            peer,
            call: 0,
            closed_by: if label.detached { 0 } else { NONE },
            partner: NONE.into(),
            comm: comm as u32,
            origin: RegionId(0),
            role,
            tight: false,
            joined: false,
        })
    }
}
