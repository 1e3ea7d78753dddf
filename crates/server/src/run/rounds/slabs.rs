//! Where slabs end, and which of them begin from a guess.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_sim::Model;
use ripplecast_tile::WindowId;

use crate::run::leader::Leader;
use crate::run::work::{Work, gaps};

/// A job needs some time to forget its start, and a task should outweigh its state.
const RANK_EVENTS: u64 = 500;
const SLAB_EVENTS: u64 = 250_000;

/// Divides what is left of some work, for so many cores. A slab lies within one row of tiles unless those are
/// very small, so that each holder of the row can take it, and it ends at a cut if one is near.
pub(super) fn divide(
    leader: &Leader<'_>,
    model: &Model,
    work: &Work,
    cores: usize,
) -> Vec<Range<u32>> {
    let least = SLAB_EVENTS.max(RANK_EVENTS * u64::from(model.plan().ranks()));
    let most = (leader.events(work.windows.clone()) / cores.max(1) as u64).max(least);
    let mut done = Vec::from_iter(work.done.iter().map(|own| own.windows.clone()));
    done.sort_unstable_by_key(|own| own.start);
    let mut slabs = Vec::new();
    for gap in gaps(done.into_iter(), &work.windows) {
        let mut first = gap.start;
        for row in leader.placement.rows_in(&gap) {
            let own = row.windows.start.max(gap.start)..row.windows.end.min(gap.end);
            let count = ((leader.events(own.clone()) + most / 2) / most).clamp(1, own.len() as u64);
            let reach = (own.len() as u64 / count / 2) as u32;
            for at in 1..=count {
                let even = own.start + (own.len() as u64 * at / count) as u32;
                let end = if at == count { even } else { nearest_cut(model, even, reach) };
                let segment = model.segment_of(WindowId(end - 1));
                // No trial need lead to a start that is known.
                let known = work.starts.range(..=end).next_back().map_or(0, |own| *own.0);
                first = first.max(segment.start).max(known);
                if end < segment.end && (end == gap.end || leader.events(first..end) >= least / 4) {
                    slabs.push(std::mem::replace(&mut first, end)..end);
                }
            }
        }
    }
    slabs.retain(|own| !own.is_empty());
    slabs
}

fn nearest_cut(model: &Model, window: u32, reach: u32) -> u32 {
    let around = [model.fresh_start(WindowId(window)), model.fresh_end(WindowId(window))];
    let near = around.map(|own| own.0).into_iter().filter(|own| own.abs_diff(window) <= reach);
    near.min_by_key(|own| own.abs_diff(window)).unwrap_or(window)
}

/// One of every `stride` slabs, on as many servers as can be. Each guess then moves on by a slab in each
/// round, so all cores have one, and none has two to run before either goes on.
pub(super) fn guessed(leader: &Leader<'_>, slabs: &[Range<u32>], stride: usize) -> Vec<Range<u32>> {
    let holder = |slab: &Range<u32>| {
        leader.placement.row(WindowId(slab.start)).whole_holders().first().copied()
    };
    let mut guesses = BTreeMap::<_, usize>::new();
    let choose = |some: &[Range<u32>]| {
        let slab = some.iter().min_by_key(|own| guesses.get(&holder(own)).copied())?;
        *guesses.entry(holder(slab)).or_default() += 1;
        Some(slab.clone())
    };
    slabs.chunks(stride).filter_map(choose).collect()
}
