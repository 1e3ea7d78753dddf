//! How far a delay spread, by comparing the run with and without it.
//!
//! Each window is compared shard by shard, in [`super::lateness`].

use rayon::prelude::*;
use ripplecast_sim::{Model, SimError};
use ripplecast_tile::{Phase, ShardId, WindowId};
use ripplecast_trace::{Nanos, RankId};

use super::finding::Finding;
use super::lateness::{Comparison, Hit, Lateness, Number, Rating, Spread, is_even};
use super::target::Target;
use super::trial::Trial;
use super::words;
use crate::answer::Reach;
use crate::path::Piece;
use crate::view::{Call, View};
use crate::{Removal, Result, Run};

/// The most events to follow a wave through, once it has passed the step that was asked about.
const WAVE_EVENTS: u64 = 8_000_000;

pub(super) struct Wave<'a> {
    run: &'a Run,
    target: &'a Target,
    origin: &'a Finding<'a>,
    /// A rank counts as hit once it is this late.
    least_ns: i64,
    latest_ns: Vec<i64>,
    /// The first of each rank.
    hits: Vec<Hit>,
    /// By rank, whether the removal shortens its work.
    is_mended: Vec<bool>,
    has_noise: bool,
    stalled: usize,
    victim: Option<(Rating, Hit)>,
    /// The last of the group's phases in which any rank was late, and the slowest rank's.
    late_phase: Phase,
    seen_phase: Phase,
    died: bool,
    /// Whether it was left while it could still delay ranks further.
    is_partial: bool,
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
            is_mended: mended_ranks(run, origin)?,
            has_noise: !run.replayer.scenario().jitter.is_empty(),
            stalled: 1 + origin.companions.len(),
            victim: None,
            late_phase: own_phase,
            seen_phase: own_phase,
            died: false,
            is_partial: false,
        };
        for rank in origin.companions.iter().chain([&origin.rank()]) {
            wave.latest_ns[rank.index()] = i64::MAX;
        }
        let last = summary.windows_of(&(target.phase..=target.phase)).end - 1;
        let (mut trial, mut events) = (Trial::new(run, origin), 0);
        for (window, planned) in (0..).zip(&summary.plan.windows).skip(trial.first.index()) {
            events += planned.events;
            if window > last && events > WAVE_EVENTS {
                wave.is_partial = true;
                break;
            }
            let window_id = WindowId(window);
            let (with, without) = rayon::join(|| run.view(window_id), || trial.view(window_id));
            let ends = wave.compare([&*with?, &*without?])?;
            wave.died = ends.most_ns < wave.least_ns;
            let is_settled = planned.cut || is_even(run, ends, wave.least_ns);
            if window + 1 >= origin.windows.end && (wave.died || is_settled) {
                break;
            }
        }
        Ok(wave)
    }

    /// The wait that shows the delay best, among all that it made longer.
    pub fn victim(&self) -> Result<Option<Piece>> {
        let wait = |call: &Call| {
            self.origin.held_call(call).unwrap_or_else(|| Piece::of(call, call.awaited().as_ref()))
        };
        self.victim.map(|(_, hit)| self.piece_of(&hit, wait)).transpose()
    }

    /// The hops from a wait back to the origin's rank, each the first that made its rank late.
    /// `None` if they lead elsewhere, or through the waiting rank again.
    pub fn hops_from(&self, wait: Piece) -> Result<Option<Vec<Piece>>> {
        let mut first = vec![None; self.latest_ns.len()];
        self.hits.iter().for_each(|hit| first[hit.rank.index()] = Some(hit));
        let (mut hits, mut next) = (Vec::new(), wait.hop.map(|hop| hop.cause));
        while next != Some(self.origin.rank()) {
            let cause = next.filter(|&own| own != wait.rank() && hits.len() < self.hits.len());
            // A rank that became late only afterwards did not carry it.
            let by_ns = hits.last().map_or(wait.start_ns, |later: &&Hit| later.released_ns);
            let hit = cause.and_then(|own| first[own.index()]).filter(|hit| hit.start_ns <= by_ns);
            let Some(hit) = hit else { return Ok(None) };
            hits.push(hit);
            next = hit.cause;
        }
        let pieces =
            hits.into_iter().map(|hit| self.piece_of(hit, |call| self.origin.released(call)));
        [Ok(wait)].into_iter().chain(pieces).collect::<Result<_>>().map(Some)
    }

    /// The first call that the origin's own rank held up, if only by a message that was already under way. Failing
    /// that, the first that a companion did.
    pub fn first_hop(&self) -> Result<Option<Piece>> {
        let is_own = |hit: &Hit| hit.cause == Some(self.origin.rank());
        let direct = self.hits.iter().filter(|hit| {
            is_own(hit) || hit.cause.is_some_and(|it| self.origin.companions.contains(&it))
        });
        let first = direct.min_by_key(|hit| (!is_own(hit), hit.released_ns, hit.rank));
        first.map(|hit| self.piece_of(hit, |call| self.origin.released(call))).transpose()
    }

    fn piece_of(&self, hit: &Hit, of: impl Fn(&Call) -> Piece) -> Result<Piece> {
        let view = self.run.view(hit.window)?;
        let mut calls = view.calls(hit.rank)?;
        let call = match hit.number {
            Number::Entry(entry) => calls.find(|call| call.place.entry == entry),
            Number::Passage(at) => calls.filter(Call::can_wait).nth(at as usize),
            Number::Last => calls.last(),
        };
        Ok(of(&call.ok_or(SimError::Inconsistent("a wait has no entry"))?))
    }

    fn hit_everyone(&self) -> bool {
        self.hits.len() + self.stalled >= self.latest_ns.len()
    }

    fn compare(&mut self, views: [&View; 2]) -> Result<Spread> {
        let (plan, Self { run, target, origin, least_ns, .. }) = (&self.run.summary.plan, &*self);
        let comparison =
            Comparison::new((run, target, origin), views, (*least_ns, self.victim.map(|it| it.0)));
        let of_shard = |tiles: &mut _, at: usize| {
            let is_mended = |rank: RankId| self.is_mended[rank.index()];
            comparison.of_shard(ShardId(at as u32), is_mended, &self.latest_ns, tiles)
        };
        let each = (0..plan.shards.len()).into_par_iter().map_init(|| comparison.tiles(), of_shard);
        let (each, mut slowest) = (each.collect::<Result<Vec<_>>>()?, None);
        self.hits.reserve(each.iter().map(|own| own.hits.len()).sum());
        let mut all_ends = Spread::default();
        for ((shard, mut own), planned) in (0..).map(ShardId).zip(each).zip(&plan.shards) {
            // Only single events tell in which phase a rank is late between two waits.
            if !self.has_noise && own.late_phase > Some(self.late_phase) {
                own = comparison.of_shard(
                    shard,
                    |_| true,
                    &self.latest_ns,
                    &mut comparison.tiles(),
                )?;
            }
            let Lateness { hits, victim, latest_ns, late_phase, slowest_phase, ends } = own;
            self.hits.extend(hits);
            if victim.map(|it| it.0) > self.victim.map(|it| it.0) {
                self.victim = victim;
            }
            for (rank, ns) in planned.ranks.iter().zip(latest_ns) {
                self.latest_ns[rank.index()] = ns;
            }
            self.late_phase = self.late_phase.max(late_phase.unwrap_or_default());
            slowest = slowest_phase.into_iter().chain(slowest).min();
            all_ends.merge(ends);
        }
        self.seen_phase = self.seen_phase.max(slowest.unwrap_or_default());
        Ok(all_ends)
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
        let mut is_hit = vec![false; plan.nodes.len()];
        self.hits.iter().for_each(|hit| is_hit[plan.rank_node[hit.rank.index()] as usize] = true);
        let lost_ns = self.hits.iter().map(|hit| self.latest_ns[hit.rank.index()]);
        // Shut-down counts with the last step, and start-up with the first.
        let step = |phase: Phase| {
            let group = &plan.groups[plan.group_at(phase)];
            let index = phase.index().saturating_sub(group.phase_at(0).index());
            group.steps.get(index).or(group.steps.last()).copied()
        };
        let mut reach = Reach {
            ranks_hit: self.hits.len() as u32,
            nodes_hit: is_hit.into_iter().map(u32::from).sum(),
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
            is_partial: self.is_partial,
            text: String::new(),
        };
        reach.text = words::reach(&reach, self.hit_everyone());
        reach
    }
}

fn mended_ranks(run: &Run, origin: &Finding) -> Result<Vec<bool>> {
    let (plan, scenario) = (&run.summary.plan, Removal::scenario(&origin.removal));
    let mends = Model::new(plan.clone(), &scenario).map_err(SimError::from)?;
    let mut all = Vec::from_iter((0..plan.ranks()).map(|rank| mends.selects(RankId(rank))));
    origin.held.iter().for_each(|held| all[held.rank().index()] = true);
    Ok(all)
}
