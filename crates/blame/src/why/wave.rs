//! How far a delay spread, by comparing the run with and without it.
//!
//! A rank's lateness changes only in its waits, unless it has noise or the removal shortens its work.
//! So most shards are compared by their programs alone, and only those others event by event.

use std::cmp::Reverse;

use itertools::Itertools;
use rayon::prelude::*;
use ripplecast_sim::{Alone, Model, Passage, SimError};
use ripplecast_tile::{Phase, ShardId, WindowId};
use ripplecast_trace::{Nanos, RankId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::finding::Finding;
use super::target::Target;
use super::trial::Trial;
use super::words;
use crate::answer::Reach;
use crate::mended::runs;
use crate::path::Piece;
use crate::view::{Call, View};
use crate::{Removal, Result, Run};

/// The most events to follow a wave through, unless the chain needs more.
const WAVE_EVENTS: u64 = 8_000_000;

/// With more shards than these to compare event by event, their detail is not kept.
const KEPT_SHARDS: usize = 16;

/// Which of a rank's calls in a window.
#[derive(Clone, Copy, Debug)]
enum Number {
    Entry(usize),
    /// Among those that can wait.
    Passage(u32),
}

/// A call that the delay made late.
#[derive(Clone, Copy, Debug)]
struct Hit {
    window: WindowId,
    rank: RankId,
    number: Number,
    phase: Phase,
    start_ns: i64,
    /// When the last call that it needed began, and on which other rank.
    released_ns: i64,
    cause: Option<RankId>,
}

/// Orders the waits that the delay made longer: the best victim is in the step and released last.
type Rating = (bool, i64, i64, Reverse<RankId>);

pub(super) struct Wave<'a> {
    run: &'a Run,
    target: &'a Target,
    origin: &'a Finding<'a>,
    /// A rank counts as hit once it is this late.
    least_ns: i64,
    latest_ns: Vec<i64>,
    /// The first of each rank.
    hits: Vec<Hit>,
    /// By shard, whether the removal shortens its work, and whether it has noise.
    is_mended: Vec<bool>,
    is_noisy: Vec<bool>,
    stalled: usize,
    victim: Option<(Rating, Hit)>,
    /// The last of the group's phases in which any rank was late, and the slowest rank's.
    late_phase: Phase,
    seen_phase: Phase,
    died: bool,
}

impl<'a> Wave<'a> {
    pub fn follow(run: &'a Run, target: &'a Target, origin: &'a Finding) -> Result<Self> {
        let (summary, phase) = (&*run.summary, origin.piece.phase);
        let own_phase =
            if summary.group().phases().contains(&phase) { phase } else { target.phase };
        let mut wave = Self {
            run,
            target,
            origin,
            least_ns: (origin.excess_ns / 10).min(origin.gain_ns / 2).max(1),
            latest_ns: vec![0; summary.plan.ranks() as usize],
            hits: Vec::new(),
            is_mended: mended_shards(run, origin)?,
            is_noisy: noisy_shards(run),
            stalled: 1 + origin.companions.len(),
            victim: None,
            late_phase: own_phase,
            seen_phase: own_phase,
            died: false,
        };
        for rank in origin.companions.iter().chain([&origin.rank()]) {
            wave.latest_ns[rank.index()] = i64::MAX;
        }
        let last = match target.wait {
            Some(wait) => wait.window.0,
            None => summary.windows_of(&(target.phase..=target.phase)).end - 1,
        };
        let (mut trial, mut events) = (Trial::new(run, origin)?, 0);
        let pair = |_| [(); 2].map(|()| Alone::new(&summary.plan));
        let together = (2 * rayon::current_num_threads()).min(summary.plan.shards.len());
        let mut tiles = Vec::from_iter((0..together).map(pair));
        for (window, planned) in (0..).zip(&summary.plan.windows).skip(trial.first.index()) {
            // A chain needs the wait that was asked about, or else any victim.
            let needed = window <= last && (target.wait.is_some() || wave.victim.is_none());
            events += planned.events;
            if !needed && (events > WAVE_EVENTS || window > last && wave.hit_everyone()) {
                break;
            }
            wave.compare(
                [&*run.view(WindowId(window))?, &*trial.view(WindowId(window))?],
                &mut tiles,
                window == trial.first.0,
            )?;
            if window + 1 >= origin.windows.end && (wave.died || planned.cut) {
                break;
            }
        }
        Ok(wave)
    }

    /// The last wait of the step that the delay made longer, or failing that one of a later step.
    pub fn victim(&self) -> Result<Option<Piece>> {
        let wait = |call: &Call| {
            self.held(call).unwrap_or_else(|| Piece::of(call, call.awaited().as_ref()))
        };
        self.victim.map(|(_, hit)| self.piece_of(&hit, wait)).transpose()
    }

    /// The hops from a wait back to the origin's rank, each the first that made its rank late.
    /// `None` if they lead elsewhere, or through the waiting rank again.
    pub fn hops_from(&self, wait: Piece) -> Result<Option<Vec<Piece>>> {
        let first: FxHashMap<_, _> = self.hits.iter().map(|hit| (hit.rank, hit)).collect();
        let (mut hits, mut next) = (Vec::new(), wait.hop.map(|hop| hop.cause));
        while next != Some(self.origin.rank()) {
            let cause = next.filter(|&own| own != wait.rank() && hits.len() < first.len());
            // A rank that became late only afterwards did not carry it.
            let by_ns = hits.last().map_or(wait.start_ns, |later: &&Hit| later.released_ns);
            let hit = cause.and_then(|own| first.get(&own)).filter(|hit| hit.start_ns <= by_ns);
            let Some(&hit) = hit else { return Ok(None) };
            hits.push(hit);
            next = hit.cause;
        }
        let pieces = hits.into_iter().map(|hit| self.piece_of(hit, |call| self.released(call)));
        [Ok(wait)].into_iter().chain(pieces).collect::<Result<_>>().map(Some)
    }

    fn piece_of(&self, hit: &Hit, of: impl Fn(&Call) -> Piece) -> Result<Piece> {
        let view = self.run.view(hit.window)?;
        let mut calls = view.calls(hit.rank)?;
        let call = match hit.number {
            Number::Entry(entry) => calls.find(|call| call.place.entry == entry),
            Number::Passage(at) => calls.filter(Call::can_wait).nth(at as usize),
        };
        Ok(of(&call.ok_or(SimError::Inconsistent("a wait has no entry"))?))
    }

    /// A call as a wait for the origin, if it is one of those that overran with it.
    fn held(&self, call: &Call) -> Option<Piece> {
        let held = self.origin.held.iter().find(|held| held.place == call.place);
        held.map(|held| self.origin.hop_to(held))
    }

    /// The part of a call after its release.
    fn released(&self, call: &Call) -> Piece {
        let need = call.binding().filter(|need| need.arrival.rank != RankId::NONE);
        self.held(call).unwrap_or_else(|| Piece::of(call, need.as_ref()))
    }

    fn hit_everyone(&self) -> bool {
        self.hits.len() + self.stalled >= self.latest_ns.len()
    }

    /// Runs as many shards side by side as `pairs` has room for. Both runs start alike if `is_first`.
    fn compare(
        &mut self,
        views: [&View; 2],
        pairs: &mut [[Alone; 2]],
        is_first: bool,
    ) -> Result<()> {
        let (summary, mut slowest) = (&*self.run.summary, None);
        let (count, group) = (summary.plan.shards.len(), summary.group().phases());
        let (ends_at_cut, mut expanded) = (summary.ends_at_cut(views[0].window().0), 0);
        self.died = true;
        for first in (0..count).step_by(pairs.len()) {
            self.run.go_on()?;
            let shards = first..count.min(first + pairs.len());
            let pass = |(at, tiles): (usize, &mut [Alone; 2])| {
                for (view, tile) in views.iter().zip(&mut *tiles) {
                    view.detail.pass(ShardId(at as u32), tile)?;
                }
                Ok(self.is_mended[at]
                    || self.is_noisy[at] && !(is_first && is_untouched(tiles, ends_at_cut)))
            };
            let by_events: Vec<bool> =
                shards.clone().into_par_iter().zip(&mut *pairs).map(pass).collect::<Result<_>>()?;
            let wanted = Vec::from_iter(
                shards.clone().filter(|at| by_events[at - first]).map(|at| at as u32),
            );
            expanded += wanted.len();
            let fresh =
                (expanded > KEPT_SHARDS && !wanted.is_empty()).then(|| views.map(View::afresh));
            let in_detail = fresh.as_ref().map_or(views, |own| own.each_ref());
            let reads = Vec::from_iter(runs(wanted).into_iter().cartesian_product(in_detail));
            reads.into_par_iter().try_for_each(|(shards, view)| {
                view.detail.expand(*shards.start()..shards.end() + 1)
            })?;
            for (shard, tiles) in shards.map(|at| ShardId(at as u32)).zip(&*pairs) {
                let ([with, without], least_ns) = (tiles, self.least_ns);
                // A message that is still on its way keeps the delay alive.
                self.died &=
                    with.carry().zip(without.carry()).all(|(a, b)| (a.time - b.time).0 < least_ns);
                let mut latest = None;
                for track in 0..summary.plan.shards[shard.index()].ranks.len() {
                    let (clock, phase) = with.end(track);
                    let (is_late, phase) = (
                        (clock - without.end(track).0).0 >= least_ns,
                        phase.filter(|own| group.contains(own)),
                    );
                    self.died &= !is_late;
                    (slowest, latest) = (
                        phase.into_iter().chain(slowest).min(),
                        phase.filter(|_| is_late).max(latest),
                    );
                }
                // Only single events tell in which phase a rank is late between two waits.
                let is_further =
                    |own: &Passage| own.phase > self.late_phase && group.contains(&own.phase);
                let is_plain = !by_events[shard.index() - first]
                    && latest <= Some(self.late_phase)
                    && !lateness(tiles).any(|(own, start_late_ns, late_ns)| {
                        is_further(own) && start_late_ns.max(late_ns) >= least_ns
                    });
                match is_plain {
                    true => self.compare_waits((views[0].window(), shard), tiles),
                    false => self.compare_events(shard, in_detail)?,
                }
            }
        }
        self.seen_phase = self.seen_phase.max(slowest.unwrap_or_default());
        Ok(())
    }

    fn compare_waits(&mut self, (window, shard): (WindowId, ShardId), tiles: &[Alone; 2]) {
        let (ranks, known) = (&self.run.summary.plan.shards[shard.index()].ranks, self.hits.len());
        let mut passed = vec![0; ranks.len()];
        for (own, start_late_ns, late_ns) in lateness(tiles) {
            let (rank, count) = (ranks[own.track as usize], &mut passed[own.track as usize]);
            let number = Number::Passage(std::mem::replace(count, *count + 1));
            if let Some(news) = self.news(rank, start_late_ns, late_ns) {
                let need = tiles[0].binding(own).filter(|need| need.rank != RankId::NONE);
                let start_ns = tiles[0].base().0 + own.start_ns;
                let released_ns = need.map_or(start_ns, |need| need.time.0);
                let cause = need.map(|need| need.rank).filter(|&cause| cause != rank);
                self.book(
                    Hit { window, rank, number, phase: own.phase, start_ns, released_ns, cause },
                    news,
                );
            }
        }
        self.hits[known..].sort_by_key(|hit| hit.rank);
    }

    fn compare_events(&mut self, shard: ShardId, [with, without]: [&View; 2]) -> Result<()> {
        let (summary, other) = (&*self.run.summary, without.detail.shard(shard)?);
        for &rank in &summary.plan.shards[shard.index()].ranks {
            for call in with.calls(rank)? {
                let Call { place, phase, start_ns, end_ns, .. } = call;
                let late_ns = end_ns - other.end[place.entry].0;
                if late_ns >= self.least_ns && summary.group().phases().contains(&phase) {
                    self.late_phase = self.late_phase.max(phase);
                }
                if let Some(news) = self.news(rank, start_ns - other.start[place.entry].0, late_ns)
                {
                    let (piece, window, number) =
                        (self.released(&call), place.window, Number::Entry(place.entry));
                    let (released_ns, cause) = (piece.start_ns, piece.hop.map(|hop| hop.cause));
                    self.book(
                        Hit { window, rank, number, phase, start_ns, released_ns, cause },
                        news,
                    );
                }
            }
        }
        Ok(())
    }

    /// Takes in a call's lateness. If it matters, this gives whether the call is its rank's first
    /// to be late, and whether the delay made it longer.
    #[inline]
    fn news(&mut self, rank: RankId, start_late_ns: i64, late_ns: i64) -> Option<(bool, bool)> {
        if late_ns < self.least_ns {
            return None;
        }
        let latest_ns = &mut self.latest_ns[rank.index()];
        let is_first = std::mem::replace(latest_ns, late_ns.max(*latest_ns)) == 0;
        let grew = 2 * (late_ns - start_late_ns) >= self.origin.gain_ns;
        (is_first || grew).then_some((is_first, grew))
    }

    fn book(&mut self, hit: Hit, (is_first, grew): (bool, bool)) {
        let Hit { rank, phase, start_ns, released_ns, .. } = hit;
        self.hits.extend(is_first.then_some(hit));
        if grew && released_ns > start_ns && start_ns < self.target.span_ns.end {
            let within = (self.run.summary.group().start_up..=self.target.phase).contains(&phase);
            let rating = (within, released_ns, released_ns - start_ns, Reverse(rank));
            if self.victim.is_none_or(|(best, _)| rating > best) {
                self.victim = Some((rating, hit));
            }
        }
    }

    pub fn reach(mut self) -> Reach {
        let plan = &self.run.summary.plan;
        self.hits.sort_by_key(|hit| hit.released_ns);
        let mut depths = vec![0; self.latest_ns.len()];
        // The most hops, and when they were first made.
        let mut front = (0, 0);
        for hit in &self.hits {
            let depth = depths[hit.cause.unwrap_or(self.origin.rank()).index()] + 1;
            depths[hit.rank.index()] = depth;
            if depth > front.0 {
                front = (depth, hit.released_ns);
            }
        }
        let first_ns = self.hits.first().map_or(0, |hit| hit.released_ns);
        let last = self.hits.last();
        let per_second = |count: usize, until_ns: i64| {
            (count > 0 && until_ns > first_ns)
                .then(|| count as f64 * 1e9 / (until_ns - first_ns) as f64)
        };
        let later = self.hits.iter().filter(|hit| hit.released_ns > first_ns).count();
        let nodes: FxHashSet<_> =
            self.hits.iter().map(|hit| plan.rank_node[hit.rank.index()]).collect();
        let lost_ns = self.hits.iter().map(|hit| self.latest_ns[hit.rank.index()]);
        // Shut-down counts with the last step, and start-up with the first.
        let step = |phase: Phase| {
            let group = &plan.groups[plan.group_at(phase)];
            let index = phase.index().saturating_sub(group.phase_at(0).index());
            group.steps.get(index).or(group.steps.last()).copied()
        };
        let mut reach = Reach {
            ranks_hit: self.hits.len() as u32,
            nodes_hit: nodes.len() as u32,
            time_lost_ns: Nanos(lost_ns.fold(0, i64::saturating_add)),
            hops: front.0,
            spread_ns: Nanos(
                last.map_or(0, |hit| hit.released_ns - self.origin.piece.end_ns).max(0),
            ),
            hops_per_second: per_second(front.0.saturating_sub(1) as usize, front.1),
            ranks_per_second: last.and_then(|hit| per_second(later, hit.released_ns)),
            last_hit_step: last.and_then(|hit| step(hit.phase)),
            died_in_step: step(self.late_phase).filter(|_| self.died),
            followed_to_step: step(self.seen_phase),
            text: String::new(),
        };
        reach.text = words::reach(&reach, self.hit_everyone());
        reach
    }
}

/// Each wait of a tile, with how much later it starts and ends than without the delay.
fn lateness([with, without]: &[Alone; 2]) -> impl Iterator<Item = (&Passage, i64, i64)> {
    let by_ns = (with.base() - without.base()).0;
    let pairs = with.passages().iter().zip(without.passages());
    pairs.map(move |(a, b)| (a, by_ns + a.start_ns - b.start_ns, by_ns + a.ready_ns - b.ready_ns))
}

/// Whether the delay reaches a tile only by the cut that ends it, if at all. Its noise then falls alike
/// in both runs. A cut within the window is joined to its call, whose passage is not `is_cut`.
fn is_untouched([with, without]: &[Alone; 2], ends_at_cut: bool) -> bool {
    with.passages().iter().zip(without.passages()).all(|(a, b)| {
        a.start_ns == b.start_ns && (a.ready_ns == b.ready_ns || ends_at_cut && a.is_cut)
    })
}

fn marked(run: &Run, shards: impl Iterator<Item = ShardId>) -> Vec<bool> {
    let mut all = vec![false; run.summary.plan.shards.len()];
    shards.for_each(|shard| all[shard.index()] = true);
    all
}

fn mended_shards(run: &Run, origin: &Finding) -> Result<Vec<bool>> {
    let scenario = Removal::scenario(&origin.removal);
    let mends = Model::new(run.summary.plan.clone(), &scenario).map_err(SimError::from)?;
    let held = origin.held.iter().map(|own| run.summary.place_of(own.rank()).0);
    Ok(marked(run, mends.selected_shards().chain(held)))
}

fn noisy_shards(run: &Run) -> Vec<bool> {
    let has_noise = !run.replayer.scenario().jitter.is_empty();
    marked(run, run.replayer.model().selected_shards().filter(|_| has_noise))
}
