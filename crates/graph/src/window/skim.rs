//! Finds the state at the end of a warm-up's window without matching it, if that is a cut or rest.
//!
//! It takes a tenth of the time, and no memory for tracks. Like any warm-up it is a guess, which the seam checks.

use rayon::prelude::*;
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::Op;
use rustc_hash::FxHashMap;

use super::call::{Carried, Kind};
use super::cut::Cut;
use super::deal::{Stencil, open_half};
use super::track::{Half, Rest};
use crate::read::{Role, is_mpi};
use crate::slice::{Decoded, OpenHalf, Slice};
use crate::table::mix;
use crate::{BuildError, Recipe};

/// What `look` finds in each group's slice, given the group's first rank, unless it gives up on any.
fn each_group<T: Send>(
    recipe: &Recipe,
    slices: &[Slice],
    look: impl Fn(u32, &Decoded) -> Option<T> + Sync,
) -> Result<Option<Vec<T>>, BuildError> {
    let of_group = |(group, slice): (usize, &Slice)| {
        let ranks = recipe.groups().ranks(group as u32);
        Ok(look(ranks.start, &slice.decode(ranks.len())?))
    };
    slices.par_iter().enumerate().map(of_group).collect()
}

/// When the first so many calls of the rank at `place` have ended.
fn end_ns(slice: &Decoded, place: usize, calls: usize) -> i64 {
    let first = slice.times.calls(place).start;
    let sum = |all_ns: &[i64]| all_ns[first..][..calls].iter().sum::<i64>();
    slice.times.head(place).previous_end_ns
        + sum(&slice.lengths.gap_ns)
        + sum(&slice.lengths.took_ns)
}

/// For a window across whose end the survey saw nothing open.
pub(super) fn to_cut(recipe: &Recipe, slices: &[Slice]) -> Result<Option<Cut>, BuildError> {
    let last_calls = |first_rank: u32, slice: &Decoded| -> Option<Vec<(Carried, Half)>> {
        let (pattern, mut halves) = (&slice.pattern, 0);
        let last_call = |place: usize| {
            let (part, own) = (&pattern.parts[place], pattern.kinds_of(place));
            let mut kinds = own.iter().rev().map(|&kind| &pattern.kinds[kind as usize]);
            let kind = kinds.next().filter(|kind| (kind.opens, kind.closes) == (1, 1))?;
            let worked_in = kinds.find(|kind| kind.op == Op::Compute).map(|kind| kind.region);
            let origin = worked_in.or(part.worked_in).unwrap_or(kind.region);
            let end_ns = end_ns(slice, place, own.len());
            let start_ns = end_ns - slice.lengths.took_ns[slice.times.calls(place).end - 1];
            halves += part.halves as usize;
            let side = pattern.sides[pattern.side[halves - 1] as usize];
            let half = OpenHalf { side, number: 0, ordinal: 0, start_ns, origin: RegionId(0) };
            let kind = Kind::of(&crate::slice::Kind { opens: 0, ..*kind });
            let call = Carried { kind, times_ns: [start_ns, end_ns], origin, phase: Phase(0) };
            Some((call, open_half(recipe, first_rank + place as u32, &half).ok()?))
        };
        (0..pattern.parts.len()).map(last_call).collect()
    };
    let Some(groups) = each_group(recipe, slices, last_calls)? else { return Ok(None) };
    Ok(Cut::of_calls(recipe, &Vec::from_iter(groups.into_iter().flatten())))
}

/// By rank, if the window closes all that it opens, and its messages and collectives are whole.
pub(super) fn to_rest(
    recipe: &Recipe,
    slices: &[Slice],
    until_ns: i64,
) -> Result<Option<Vec<Rest>>, BuildError> {
    let of_group = |first_rank: u32, slice: &Decoded| {
        let pattern = slice.lingering.is_empty().then_some(&slice.pattern)?;
        let stencils = pattern.sides.iter().map(|side| Stencil::of(recipe, side).ok());
        let stencils: Vec<_> = stencils.collect::<Option<_>>()?;
        let (mut halves, mut closes) =
            (pattern.side.iter().zip(&slice.numbers), &pattern.close[..]);
        let (mut rests, mut balance) = (Vec::new(), Balance::default());
        for (place, part) in pattern.parts.iter().enumerate() {
            let (rank, head) = (first_rank + place as u32, slice.times.head(place));
            let kinds = pattern.kinds_of(place).iter().map(|&kind| &pattern.kinds[kind as usize]);
            let in_mpi = kinds.clone().rposition(|kind| is_mpi(kind.op))?;
            let rest = Rest {
                first_event: head.first_event + kinds.map(|it| u64::from(it.events)).sum::<u64>(),
                first_ordinal: head.first_ordinal + part.halves,
                previous_end_ns: end_ns(slice, place, part.calls as usize),
                left_mpi_ns: end_ns(slice, place, in_mpi + 1),
            };
            let own = closes.split_off(..part.closes as usize)?;
            let is_closed = part.closes == part.halves && own.iter().all(|&it| it < part.halves);
            rests.push((is_closed && rest.previous_end_ns <= until_ns).then_some(rest)?);
            for (&side, &number) in halves.by_ref().take(part.halves as usize) {
                let key = stencils[side as usize].key(rank, number);
                let side = &pattern.sides[side as usize];
                match side.label.role {
                    Role::Send | Role::SyncSend => balance.messages ^= mix(key, rank.into()),
                    Role::Recv => balance.messages ^= mix(key, side.peer(rank).into()),
                    Role::Collective(_) => balance.enter((side.label.comm, key), 1),
                    _ => return None,
                }
            }
        }
        Some((rests, balance))
    };
    let Some(groups) = each_group(recipe, slices, of_group)? else { return Ok(None) };
    let (mut rests, mut all) = (Vec::new(), Balance::default());
    for (own, Balance { messages, members }) in groups {
        rests.extend(own);
        all.messages ^= messages;
        members.into_iter().for_each(|(collective, count)| all.enter(collective, count));
    }
    Ok(all.is_even(recipe).then_some(rests))
}

#[derive(Default)]
struct Balance {
    /// The hashes of a message's two halves cancel.
    messages: u64,
    /// By communicator and key, how many have entered each collective.
    members: FxHashMap<(u64, u64), u32>,
}

impl Balance {
    fn enter(&mut self, collective: (u64, u64), count: u32) {
        *self.members.entry(collective).or_default() += count;
    }

    fn is_even(&self, Recipe { communicators, .. }: &Recipe) -> bool {
        let is_whole = |(&(comm, _), &count): (&(u64, u64), &u32)| {
            let found = communicators.binary_search_by_key(&comm, |it| it.id);
            found.is_ok_and(|at| communicators[at].members == count)
        };
        self.messages == 0 && self.members.iter().all(is_whole)
    }
}
