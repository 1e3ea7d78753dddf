//! Makes a window's tiles for each [`End`] of the range, if the trace leaves any of its edges open.
//!
//! An end is the likeliest draft with some [`Changes`]. The low end leaves out the edges that are not
//! certain, unless the call was seen to wait for them, and takes work between polls for waiting. The
//! high end adds all that are [possible](super::possible), and takes the pauses of a polling loop for work.
//! Costs that the trace leaves open get [other readings](super::readings) too.
//! Either way the residual is what gives the recorded end, so every end gives back the recording.
//!
//! Neither has a cycle: the low end's edges follow from the likeliest ones, and no possible edge is a tie.

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_tile::{Action, Durations, End, Tile, encode_window, ends_part};
use ripplecast_trace::{Op, Unmodelled};
use rustc_hash::FxHashMap;

use super::draft::{Draft, Edge};
use super::emit::{self, Layout};
use super::track::Track;
use super::{Carry, Matched};
use crate::BuildError;
use crate::health::Tally;

/// How an end differs from a draft.
#[derive(Default)]
pub(super) struct Changes {
    /// The edges that it lacks, ascending.
    pub dropped: Vec<u32>,
    /// Those that it has besides, each with how many of the draft's come before it.
    added: Vec<(u32, Edge)>,
    /// Entries, each with its number of edges and its residual.
    entries: Vec<(u32, u32, i64)>,
    /// The entries that are file calls there alone.
    pub file_calls: Vec<usize>,
    /// The entries that have no gap.
    gapless: Vec<usize>,
    /// The entries that are polling loops whose pauses count as work, ascending.
    pub worked: Vec<usize>,
}

impl Changes {
    pub fn has_any(&self) -> bool {
        !self.entries.is_empty() || !self.gapless.is_empty()
    }

    #[inline(always)]
    pub fn add_edge(&mut self, after: usize, edge: Edge) {
        self.added.push((after as u32, edge));
    }

    #[inline(always)]
    pub fn set_entry(&mut self, entry: usize, edges: usize, residual_ns: i64) {
        self.entries.push((entry as u32, edges as u32, residual_ns));
    }

    /// Work that may have been waiting takes no time. The test that ends it waits instead.
    pub fn leave_out_idle(&mut self, track: &Track, first_entry: usize) {
        for (entry, (_, kind)) in (first_entry..).zip(track.each_call()) {
            self.gapless.extend(kind.idle_ns.map(|_| entry));
            if kind.idle_ns.is_some() && kind.closes == 0 {
                self.set_entry(entry, 0, 0);
            }
        }
    }

    fn applied_to(&self, likeliest: &Draft) -> Draft {
        let Draft { tile, actions, recorded, carry, off_cpu_ns, .. } = likeliest;
        let is_waiting = |(entry, _): &(usize, i64)| self.worked.binary_search(entry).is_err();
        let mut draft = Draft {
            tile: Tile {
                links: tile.links.clone(),
                seen: tile.seen.clone(),
                completions: tile.completions.clone(),
                tracks: tile.tracks.clone(),
                spans: tile.spans.clone(),
                action: tile.action.clone(),
                gap: tile.gap.clone(),
                residual: tile.residual.clone(),
                ..Tile::default()
            },
            actions: actions.clone(),
            recorded: recorded.clone(),
            carry: carry.clone(),
            off_cpu_ns: off_cpu_ns.iter().copied().filter(is_waiting).collect(),
            ..Draft::default()
        };
        self.gapless.iter().for_each(|&entry| draft.tile.gap.set_ns(entry, 0));
        for &(entry, edges, residual_ns) in &self.entries {
            let action = &mut draft.tile.action[entry as usize];
            *action = draft.actions.with_edges(*action, edges);
            draft.tile.residual.set_ns(entry as usize, residual_ns);
        }
        for &entry in &self.file_calls {
            let action = &mut draft.tile.action[entry];
            *action = draft.actions.with_op(*action, Op::Unmodelled(Unmodelled::FileIo));
        }
        let edges = likeliest.edge_slot.len();
        draft.reserve_edges(edges - self.dropped.len() + self.added.len());
        let (mut dropped, mut next) = (self.dropped.as_slice(), 0);
        let mut copy_until = |end: u32, draft: &mut Draft| {
            for edge in std::mem::replace(&mut next, end)..end {
                match dropped {
                    [first, rest @ ..] if *first == edge => dropped = rest,
                    _ => draft.push_edge(likeliest.edge(edge as usize)),
                }
            }
        };
        for &(after, edge) in &self.added {
            copy_until(after, &mut draft);
            draft.push_edge(edge);
        }
        copy_until(edges as u32, &mut draft);
        draft
    }
}

/// By end, whether it differs from the likeliest graph.
pub(super) fn which_differ(likeliest: &[Draft]) -> [bool; 2] {
    End::ALL.map(|end| likeliest.iter().any(|draft| draft.ends[end as usize].has_any()))
}

/// For each shard, its tile's [`Part::Ends`](ripplecast_tile::Part::Ends).
pub(super) fn parts(
    window: (&Matched, &Layout, &Carry),
    likeliest: &mut [Draft],
) -> Result<Vec<Vec<u8>>, BuildError> {
    let differ = which_differ(likeliest);
    let own = |end: End| differ[end as usize].then(|| tiles(end, window, likeliest)).transpose();
    let [low, high] = End::ALL.map(own);
    let ends = [low?, high?];
    let part =
        |shard: usize| ends_part(ends.each_ref().map(|tiles| Some(&*tiles.as_ref()?[shard])));
    Ok((0..likeliest.len()).map(part).collect())
}

fn tiles(
    end: End,
    (window, layout, carry): (&Matched, &Layout, &Carry),
    likeliest: &mut [Draft],
) -> Result<Vec<Bytes>, BuildError> {
    let changed = |draft: &mut Draft| {
        let changes = std::mem::take(&mut draft.ends[end as usize]);
        (changes.applied_to(draft), changes.worked)
    };
    let (drafts, worked): (Vec<_>, Vec<_>) = likeliest.par_iter_mut().map(changed).unzip();
    let (mut tiles, about) =
        emit::tiles(window, (layout, Some(end)), drafts, carry, &mut Tally::default());
    tiles.iter_mut().zip(worked).for_each(|((tile, _), worked)| divide_loops(tile, &worked));
    Ok(encode_window(tiles, about.cut, false).map_err(failed)?.0)
}

pub(super) fn failed(error: impl ToString) -> BuildError {
    BuildError::Failed(error.to_string())
}

/// Makes two of each of the `worked` entries, which are polling loops whose residual is their
/// work. The first poll keeps the post. That work follows as a gap, and the last poll has the edges.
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
            let first = Action {
                events: action.events - 1,
                edges: 0,
                completes: 0,
                unlinked: false,
                ..action
            };
            let last =
                Action { events: 1, resumes: false, posts: false, opens: 0, detached: 0, ..action };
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
