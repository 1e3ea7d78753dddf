//! Anchors a window again for an [`End`] of the range, if the trace leaves any of its edges open.
//!
//! A call first finds its likeliest edges, as it would for the likeliest tile. The low end then
//! leaves out those that are not certain, unless the call was seen to wait for them, and takes work
//! between polls for waiting. The high end adds all that are [possible](super::possible), and takes
//! the pauses of a polling loop for work.
//! Either way the residual is what gives the recorded end, so every end gives back the recording.

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_tile::{Action, Durations, End, Tile, encode_window, with_ends};
use rustc_hash::FxHashMap;

use super::anchor::{Draft, Drafter};
use super::emit::{self, Layout};
use super::ties::{self, Bans};
use super::{Carry, Matched};
use crate::BuildError;
use crate::health::Tally;

/// By end, its encoded tiles if it has its own.
pub(super) type EndTiles = [Option<Vec<Bytes>>; 2];

/// Which ends differ from the likeliest drafts.
pub(super) fn of_drafts(drafts: &[Draft]) -> [bool; 2] {
    End::ALL.map(|end| drafts.iter().any(|draft| draft.has_ends[end as usize]))
}

/// The encoded tiles of the window's end.
pub(super) fn tiles(
    window: &Matched,
    layout: &Layout,
    carry: &Carry,
) -> Result<Vec<Bytes>, BuildError> {
    let (bans, shards) = (Bans::default(), window.recipe.plan.shards.par_iter());
    let draft = |shard| Drafter::draft_again(window, layout, &bans, (shard, carry));
    let mut drafts: Vec<_> = shards.map(draft).collect();
    ties::break_cycles(window, layout, carry, &mut drafts);
    let worked = Vec::from_iter(drafts.iter_mut().map(|draft| std::mem::take(&mut draft.worked)));
    let (mut tiles, about) = emit::tiles(window, layout, drafts, carry, &mut Tally::default());
    tiles.iter_mut().zip(worked).for_each(|((tile, _), worked)| divide_loops(tile, &worked));
    Ok(encode_window(tiles, about.cut, false).map_err(failed)?.0)
}

/// The likeliest tiles, each with those of the ends within it.
pub(super) fn stored(likeliest: Vec<Bytes>, ends: &EndTiles) -> Result<Vec<Bytes>, BuildError> {
    if ends.iter().all(Option::is_none) {
        return Ok(likeliest);
    }
    let of_shard = |(shard, own): (usize, &Bytes)| {
        with_ends(own, ends.each_ref().map(|tiles| Some(&*tiles.as_ref()?[shard]))).map_err(failed)
    };
    likeliest.iter().enumerate().map(of_shard).collect()
}

pub(super) fn failed(error: impl ToString) -> BuildError {
    BuildError::Failed(error.to_string())
}

/// Makes two of each of the `worked` entries, which are polling loops whose residual is their whole
/// length. The first poll keeps the post. That length follows as a gap, and the last poll has the edges.
fn divide_loops(tile: &mut Tile, worked: &[usize]) {
    if worked.is_empty() {
        return;
    }
    let (mut actions, mut gaps_ns, mut residuals_ns) = (Vec::new(), Vec::new(), Vec::new());
    let (mut listed, mut numbers) = (Vec::new(), FxHashMap::default());
    let mut number = |action: Action| {
        *numbers.entry(action).or_insert_with(|| {
            listed.push(action);
            listed.len() as u32 - 1
        })
    };
    let (mut entries, mut worked) = (0.., worked.iter().peekable());
    for span in &mut tile.spans {
        for entry in entries.by_ref().take(span.entries as usize) {
            let action = tile.actions[tile.action[entry] as usize];
            let residual_ns = tile.residual.get_ns(entry);
            gaps_ns.push(tile.gap.get_ns(entry));
            if worked.next_if_eq(&&entry).is_none() {
                actions.push(number(action));
                residuals_ns.push(residual_ns);
                continue;
            }
            let first = Action { events: action.events - 1, edges: 0, unlinked: false, ..action };
            let last = Action { events: 1, resumes: false, posts: false, ..action };
            actions.extend([first, last].map(&mut number));
            gaps_ns.push(residual_ns);
            residuals_ns.extend([0, 0]);
            span.entries += 1;
        }
    }
    let column = |all_ns: Vec<i64>| {
        let mut column = Durations::with_capacity(all_ns.len());
        column.extend_ns(&all_ns);
        column
    };
    (tile.actions, tile.action) = (listed, actions);
    (tile.gap, tile.residual) = (column(gaps_ns), column(residuals_ns));
}
