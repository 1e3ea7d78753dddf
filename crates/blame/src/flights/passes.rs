//! Does some parts of either pass on this server.

use std::ops::Range;

use itertools::Itertools;
use rayon::prelude::*;
use ripplecast_sim::{Alone, DETAIL_BYTES_PER_EVENT, Read, RecordedCalls, Walk};
use ripplecast_tile::{Decoder, GraphPlan, Part, ShardId, WindowId};

use super::bounds::LinkBounds;
use super::closing::{Reader, Sum};
use super::gathering::Gathering;
use super::held::{Held, Holding, Limits};
use crate::run::LOG_BYTES_PER_EVENT;
use crate::{Result, Run};

/// Parts are read side by side only as far as their shards leave threads idle, since each has all paths.
const MOST_AT_ONCE: usize = 16;
/// Memory is reserved for so many paths a rank, and each takes so much as it is gathered and sent.
const RANK_PATHS: u64 = 20;
const PATH_BYTES: u64 = 360;
const PACKED_BYTES: u64 = 32;

fn parts_at_once(plan: &GraphPlan, threads: usize) -> usize {
    threads.div_ceil(plan.shards.len()).min(MOST_AT_ONCE)
}

/// About the most memory that an owner takes, if so many servers have read the paths of so many shards at once.
pub(crate) fn owning_bytes(plan: &GraphPlan, readers: usize, shards: usize) -> u64 {
    paths_bytes(plan) * shards as u64 / plan.shards.len() as u64
        * (PATH_BYTES + readers as u64 * PACKED_BYTES)
        / PATH_BYTES
}

/// About the most memory that gathering all paths takes.
fn paths_bytes(plan: &GraphPlan) -> u64 {
    (u64::from(plan.ranks()) * RANK_PATHS).min(plan.events()) * PATH_BYTES
}

/// About the most memory that a pass takes, if a window has so many events.
pub(crate) fn pass_bytes(
    plan: &GraphPlan,
    window_events: u64,
    (threads, parts): (usize, usize),
) -> u64 {
    let (shards, at_once) = (plan.shards.len(), parts_at_once(plan, threads).min(parts));
    let expanded = threads.min(at_once * shards) as u64 * window_events / shards as u64;
    at_once as u64 * (paths_bytes(plan) + 2 * window_events * LOG_BYTES_PER_EVENT)
        + expanded * DETAIL_BYTES_PER_EVENT
}

impl Run {
    fn in_chunks<'a>(
        &self,
        parts: &'a [Range<u32>],
    ) -> impl ParallelIterator<Item = &'a [Range<u32>]> {
        let at_once = parts_at_once(&self.summary.plan, rayon::current_num_threads());
        parts.par_chunks(parts.len().div_ceil(at_once).max(1))
    }

    pub(crate) fn flight_bounds_here(&self, parts: &[Range<u32>]) -> Result<LinkBounds> {
        Ok(LinkBounds::of(self.read_bounds(parts, 0..self.summary.plan.shards.len() as u32)?.0))
    }

    /// Those of each of some shards, and the windows in which any has a long call without flights.
    pub(super) fn read_bounds(
        &self,
        parts: &[Range<u32>],
        shards: Range<u32>,
    ) -> Result<(Vec<LinkBounds>, Vec<u32>)> {
        let (plan, recorded) = (&self.summary.plan, &RecordedCalls::default());
        let planned = &plan.shards[shards.start as usize..shards.end as usize];
        let of_parts = |parts| {
            let mut all = Vec::from_iter(
                planned.iter().map(|_| Reader::new(Gathering::default(), plan.ranks())),
            );
            let mut unlinked = Vec::new();
            self.read_calls(
                (parts, recorded),
                (shards.start, &mut all),
                |_, _| true,
                |window, all| {
                    let each =
                        all.iter_mut().map(|shard| std::mem::take(&mut shard.sum.has_unlinked));
                    unlinked
                        .extend((each.filter(|&has_any| has_any).count() > 0).then_some(window.0));
                },
            )?;
            let each = all.into_par_iter().zip(planned);
            Ok((
                each.map(|(own, shard)| LinkBounds { paths: own.finish(&shard.ranks) }).collect(),
                unlinked,
            ))
        };
        let none = || (vec![LinkBounds::default(); planned.len()], Vec::new());
        self.in_chunks(parts).map(of_parts).try_reduce(none, |mut all, later: (Vec<_>, _)| {
            all.0.iter_mut().zip(later.0).for_each(|(own, later)| own.merge(later));
            all.1.extend(later.1);
            Ok(all)
        })
    }

    pub(crate) fn held_here(&self, parts: &[Range<u32>], limits: &Limits) -> Result<Held> {
        let (plan, recorded) = (&self.summary.plan, &RecordedCalls::default());
        let by_shard = match limits {
            Limits::Of(kept, _) => Some(self.fetch_limits(kept)?),
            Limits::Lowest => None,
        };
        let of_parts = |parts| {
            let mut all = Vec::from_iter(plan.shards.iter().enumerate().map(|(at, shard)| {
                let own = by_shard.as_ref().map(|all| &all[at][..]);
                Reader::new(Holding::new(shard, own), plan.ranks())
            }));
            let mut held = Held::default();
            let is_wanted =
                |shard: &Holding, window| limits.concern_all(window) || shard.has_limits();
            self.read_calls((parts, recorded), (0, &mut all), is_wanted, |window, all| {
                held.merge(Held::of_window(&self.summary, window, all));
            })?;
            Ok(held)
        };
        self.in_chunks(parts).map(of_parts).try_reduce(Held::default, |mut all, later| {
            all.merge(later);
            Ok(all)
        })
    }

    /// Hands the calls of some ascending parts to the readers of their shards, window by window.
    fn read_calls<S: Sum>(
        &self,
        (parts, recorded): (&[Range<u32>], &RecordedCalls),
        (first_shard, readers): (u32, &mut [Reader<S>]),
        is_wanted: impl Fn(&S, WindowId) -> bool + Sync,
        mut after_window: impl FnMut(WindowId, &mut [Reader<S>]),
    ) -> Result<()> {
        let (plan, mut walk) = (&self.summary.plan, None::<Walk>);
        for window in parts.iter().cloned().flatten().map(WindowId) {
            self.go_on()?;
            let mut detail = None;
            if !self.has_recorded_flights() {
                let near = walk.take().filter(|walk| walk.next_window() == window);
                let walk = walk.insert(near.map_or_else(|| self.replayer.walk(window), Ok)?);
                detail = self.step(walk, true)?.detail;
            }
            let mut wanted = readers.iter().positions(|reader| is_wanted(&reader.sum, window));
            let first = wanted.next();
            let wanted = first.map_or(0..0, |first| first..wanted.next_back().unwrap_or(first) + 1);
            let shards = first_shard + wanted.start as u32..first_shard + wanted.end as u32;
            let read = Read { window, shards: shards.clone(), part: Part::Detail };
            let tiles =
                if shards.is_empty() { Vec::new() } else { self.replayer.source().read(&read)? };
            let each = shards.into_par_iter().zip(readers[wanted].par_iter_mut().zip(tiles));
            each.filter(|(_, (reader, _))| is_wanted(&reader.sum, window)).try_for_each_init(
                || (Decoder::default(), None),
                |(decoder, alone), (at, (reader, tile))| -> Result<()> {
                    let Some(detail) = &detail else {
                        return Ok(recorded.read(
                            (decoder, &tile),
                            &plan.shards[at as usize].ranks,
                            reader,
                        )?);
                    };
                    let (shard, alone) =
                        (ShardId(at), alone.get_or_insert_with(|| Alone::new(plan)));
                    let times = detail.expand_once((shard, &tile), alone)?;
                    times.calls(reader);
                    Ok(())
                },
            )?;
            after_window(window, readers);
        }
        Ok(())
    }
}
