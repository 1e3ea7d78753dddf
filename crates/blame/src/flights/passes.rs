//! Does some parts of either pass on this server.

use std::ops::Range;

use rayon::prelude::*;
use ripplecast_sim::{Alone, DETAIL_BYTES_PER_EVENT, Model, Scenario, SimError};
use ripplecast_tile::{GraphPlan, ShardId, WindowId};

use super::bounds::{Gathering, Limits, LinkBounds};
use super::closing::{self, Closing};
use super::held::{Held, Holding};
use crate::run::LOG_BYTES_PER_EVENT;
use crate::{Result, Run};

/// Parts are read side by side only as far as their shards leave threads idle, since each has all paths.
const MOST_AT_ONCE: usize = 16;
/// Memory is reserved for so many paths a rank.
const RANK_PATHS: u64 = 20;

fn parts_at_once(plan: &GraphPlan, threads: usize) -> usize {
    threads.div_ceil(plan.shards.len()).min(MOST_AT_ONCE)
}

/// About the most memory that gathering all paths takes, or merging two lists of them.
pub(crate) fn paths_bytes(plan: &GraphPlan) -> u64 {
    (u64::from(plan.ranks()) * RANK_PATHS).min(plan.events()) * Gathering::PATH_BYTES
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
        let of_parts = |parts| {
            let mut all =
                Vec::from_iter(self.summary.plan.shards.iter().map(|_| Gathering::default()));
            let mut unlinked = Vec::new();
            self.each_closing(
                parts,
                &mut all,
                |_, _| true,
                Gathering::add,
                |window, all| {
                    let has_any =
                        all.iter_mut().fold(false, |any, shard| any | shard.take_unlinked());
                    unlinked.extend(has_any.then_some(window.0));
                },
            )?;
            Ok(LinkBounds::of(all, unlinked))
        };
        self.in_chunks(parts).map(of_parts).try_reduce(LinkBounds::default, |mut all, later| {
            all.merge(later);
            Ok(all)
        })
    }

    pub(crate) fn held_here(&self, parts: &[Range<u32>], limits: &Limits) -> Result<Held> {
        let shards = &self.summary.plan.shards;
        let of_parts = |parts| {
            let mut all = Vec::from_iter(shards.iter().map(|shard| Holding::new(shard, limits)));
            let mut held = Held::default();
            let is_wanted =
                |shard: &Holding, window| limits.concern_all(window) || shard.has_limits();
            self.each_closing(parts, &mut all, is_wanted, Holding::add, |window, all| {
                held.merge(Held::of_window(&self.summary, window, all));
            })?;
            Ok(held)
        };
        self.in_chunks(parts).map(of_parts).try_reduce(Held::default, |mut all, later| {
            all.merge(later);
            Ok(all)
        })
    }

    /// Hands each call that completes any flights to its shard's sum, in its rank's order. The parts ascend.
    fn each_closing<Sum: Send>(
        &self,
        parts: &[Range<u32>],
        sums: &mut [Sum],
        is_wanted: impl Fn(&Sum, WindowId) -> bool + Sync,
        add: impl Fn(&mut Sum, &Closing) + Sync,
        mut after_window: impl FnMut(WindowId, &mut [Sum]),
    ) -> Result<()> {
        let (plan, is_recorded) = (&self.summary.plan, self.has_recorded_flights());
        let has_noise = !is_recorded && !self.replayer.scenario().jitter.is_empty();
        let recording = || Model::new(plan.clone(), &Scenario::default()).map_err(SimError::from);
        for parts in parts.chunk_by(|one, next| one.end == next.start) {
            let first = WindowId(parts[0].start);
            let mut walk = match is_recorded {
                true => self.replayer.recorded_walk(recording()?, first),
                false => self.replayer.walk(first)?,
            };
            for window in parts.iter().cloned().flatten().map(WindowId) {
                let detail = self.step(&mut walk, true)?.detail.expect("the step was in detail");
                let tiles = detail.tiles(0..sums.len() as u32)?;
                let each = sums.par_iter_mut().zip(tiles).zip(&plan.shards).enumerate();
                each.filter(|(_, ((sum, _), _))| is_wanted(sum, window)).try_for_each_init(
                    || Alone::new(plan),
                    |alone, (at, ((sum, tile), planned))| -> Result<()> {
                        let shard = ShardId(at as u32);
                        let times = detail.expand_once((shard, &tile), alone)?;
                        let priced =
                            has_noise.then(|| self.replayer.priced((window, shard), &times.tile));
                        let (ranks, priced) =
                            ((&planned.ranks[..], plan.ranks()), priced.transpose()?);
                        closing::each((&times, priced.as_ref()), ranks, |call| add(sum, call));
                        Ok(())
                    },
                )?;
                after_window(window, sums);
            }
        }
        Ok(())
    }
}
