//! Whether a pass gets trials, of which kind, and on which slabs. None of that changes a result.

use std::ops::Range;
use std::sync::Arc;

use futures::future::join_all;
use ripplecast_api::ApiError;
use ripplecast_sim::{Model, Unpacker};
use ripplecast_store::Owner;
use ripplecast_tile::program::Code;
use ripplecast_tile::{WindowId, Wiring};

use super::estimate::{self, Estimate};
use super::slabs::{self, Slabs, Unit};
use crate::run::leader::Leader;
use crate::run::pass;
use crate::run::planner::{DIFFERENCE_EVENTS, Shape};
use crate::run::state::State;
use crate::run::work::{Goal, Work};

/// With this many cores for each segment, trials beat groups that split the ranks.
const MANY_CORES: usize = 24;
/// With fewer, sweeps in turn keep all cores busy, and guesses gain nothing.
const GUESSING_CORES: usize = 8;
/// Trials take a little over one pass if they keep their tallies, and otherwise two. They must promise to be faster by a fifth.
const KEPT_PASSES: f64 = 1.3;
const PASSES: f64 = 2.5;
/// With few cores each has up to so many slabs, since a fault loses those that are under way.
const CORE_SLABS: usize = 4;
/// But a slab's first window or two are simulated twice.
const SLAB_WINDOWS: usize = 16;
/// A difference on one core takes about as long as dense trials on so many, and as sweeps that follow only the delays on so many.
const DIFFERENCE_CORES: usize = 10;
const PRUNING_CORES: usize = 20;
/// A job may never forget its start. Under random noise, or without collectives, a change is followed through this part of it.
const PATIENCE: u64 = 3;
/// The same under repeating noise, whose phase a job may well remember for ever.
const PERIODIC_PATIENCE: u64 = 8;
/// Without random noise or collectives, a large grid takes up to half as many events for each rank to forget its start.
const FORGETTING_EVENTS: u64 = 400_000;
/// That is for a job that waits often. What counts is each rank's waits, and it takes up to half as many as this.
const FORGETTING_WAITS: u64 = 80_000;
/// Under random noise it takes up to so many, for each rank along its side.
const SIDE_EVENTS: u64 = 250;
/// A sweep cannot prune the paths of ranks that wait more often than this between two cuts.
const PRUNED_STAGES: usize = 32;
const SAMPLED_TILES: u32 = 8;

/// The ways in which trials lead to the starts of slabs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Way {
    /// Nothing differs from the recording, so a slab's last window alone gives its end.
    Recorded,
    /// From guesses, by the engine or a difference, with tallies.
    Kept,
    /// From guesses, for their ends alone.
    Guessed,
    /// Each slab is unpacked ahead, and swept once its true start has come.
    InTurn,
}

pub(super) struct Plan {
    pub way: Way,
    pub goal: Goal,
    pub slabs: Slabs,
    /// How far a change is followed, even if nothing settles.
    pub patience_events: u64,
    /// A server by itself unpacks only so many events at once.
    pub batch_events: u64,
}

/// What a plan follows from.
struct Job<'a> {
    leader: &'a Leader<'a>,
    model: &'a Model,
    shape: Shape,
    cores: usize,
    /// The cores for each segment, and the partitions of a task that has one server to itself.
    each: usize,
    partitions: usize,
    /// One for each core.
    slabs: Vec<Range<u32>>,
    at_cuts: bool,
    /// Only a trial can make a cached state again.
    has_cached_ends: bool,
}

fn follows_cut(model: &Model, window: u32) -> bool {
    window as usize == model.plan().windows.len() || model.fresh_start(WindowId(window)).0 == window
}

/// `None` if trials do not pay. It may do some of the work first, by following a difference.
/// Unless it `may_guess`, guesses have been tried and have failed.
pub(super) async fn plan(
    leader: &Leader<'_>,
    model: &Model,
    work: &mut Work,
    may_guess: bool,
) -> Result<Option<Plan>, ApiError> {
    let Some(job) = Job::of(leader, model, work)? else { return Ok(None) };
    let guessing = if may_guess { job.guessing(work).await? } else { None };
    let way = guessing.map_or(Way::InTurn, |own| own.0);
    let may_split = way == Way::Kept && job.at_cuts;
    if !work.recorded.is_empty() && (!may_split || job.keeps_difference_whole()?) {
        let touched = work.windows.clone().filter(|&at| model.touches(at..at + 1)).count();
        let cores = if way == Way::InTurn { PRUNING_CORES } else { DIFFERENCE_CORES };
        if may_split
            || !model.has_noise()
            || way == Way::InTurn && !Unpacker::suits(model)
            || touched * job.each < cores * work.windows.len()
        {
            pass::follow_difference(leader, model, work).await?;
        }
        work.recorded.clear();
    }
    match guessing {
        _ if work.is_done() => Ok(None),
        Some((way, has_joins)) => Ok(Some(job.of_guesses(work, way, has_joins))),
        None => job.in_turn(work).await,
    }
}

impl<'a> Job<'a> {
    fn of(leader: &'a Leader<'a>, model: &'a Model, work: &Work) -> Result<Option<Self>, ApiError> {
        let shape = Shape::of(model, leader.spec, work, false);
        let has_cached_ends = work.ends().values().any(State::is_only_cached);
        if !has_cached_ends && !shape.may_have_trials() {
            return Ok(None);
        }
        let (cores, partitions) = leader.cores(model, &shape)?;
        let (slabs, each) = (
            slabs::divide((leader, model), work, cores, Unit::Row),
            cores / shape.parallel_segments.max(1),
        );
        let at_cuts = slabs.iter().all(|own| follows_cut(model, own.end));
        let job =
            Self { leader, model, shape, cores, each, partitions, slabs, at_cuts, has_cached_ends };
        Ok(Some(job).filter(|own| !own.slabs.is_empty()))
    }

    fn busy_cores(&self) -> usize {
        self.slabs.len().min(self.cores)
    }

    fn core_events(&self) -> u64 {
        self.model.plan().events() / self.busy_cores() as u64
    }

    /// A short slab takes a burst for a wave that reaches everyone, and the whole pass then goes on with all ranks. So a pass
    /// that is worth one task of a difference stays whole, unless a cluster would be as quick even then.
    fn keeps_difference_whole(&self) -> Result<bool, ApiError> {
        let Self { leader, shape, each, .. } = self;
        Ok(shape.events_in_scope <= DIFFERENCE_EVENTS
            && (each / leader.passes_at_once < DIFFERENCE_CORES || leader.fit(shape)?.len() == 1))
    }

    /// Whether an earlier attempt has left trials, or needs them.
    fn has_begun(&self, work: &Work) -> bool {
        self.has_cached_ends || self.leader.chain(work.pass, |own| own.trials().next().is_some())
    }

    /// Whether trials that take so many `passes` beat groups that split the ranks.
    async fn beats_groups(&self, work: &Work, passes: f64) -> Result<bool, ApiError> {
        let busy = self.busy_cores() as f64;
        if self.has_begun(work) || self.each >= MANY_CORES && busy > passes * self.partitions as f64
        {
            return Ok(true);
        }
        let estimate = Estimate::of(self.leader, (self.model, &self.shape), work).await?;
        Ok(estimate.is_some_and(|own| own.passes_of_groups() * busy > passes * self.cores as f64))
    }

    /// How guesses pay, if they do, and whether the job has collectives.
    async fn guessing(&self, work: &Work) -> Result<Option<(Way, bool)>, ApiError> {
        let Self { leader, model, each, at_cuts, .. } = *self;
        if !model.touches(work.windows.clone()) {
            return Ok(self
                .beats_groups(work, KEPT_PASSES)
                .await?
                .then_some((Way::Recorded, true)));
        }
        let Some(periods_ns) = model.periods_ns() else { return Ok(None) };
        let (ranks, may_sweep) = (u64::from(model.plan().ranks()), Unpacker::suits(model));
        let is_long = may_sweep
            && each >= MANY_CORES
            && model.plan().events() >= FORGETTING_EVENTS * ranks
            && estimate::fitting_events(leader, model) >= model.plan().events();
        if periods_ns.iter().any(|own| !own.is_empty()) {
            let is_deep =
                |own: &Arc<Wiring>| own.stages.len() > PRUNED_STAGES * own.cuts.len().max(1);
            let pays = is_long
                && (!model.is_mostly_passed_over()
                    || self.sampled().await.iter().flatten().any(is_deep))
                && self.beats_groups(work, PASSES).await?;
            return Ok(pays.then_some((Way::Guessed, false)));
        }
        // A grid with no collective remembers its start for long, and without noise for longer still.
        let memory =
            if model.has_noise() { SIDE_EVENTS * ranks.isqrt() } else { FORGETTING_EVENTS };
        let joins = |own: &Option<Arc<Wiring>>| own.as_ref().is_none_or(|it| it.joins > 0);
        // The samples are of the recorded graph.
        let mut middle = self.slabs[self.slabs.len() / 2].clone();
        let keeps_joins = (model.plan().reshaping.as_ref())
            .is_none_or(|own| middle.any(|at| own.has_joins[at as usize]));
        let has_joins = at_cuts || keeps_joins && self.sampled().await.iter().any(joins);
        let forgets_soon = has_joins || self.core_events() >= memory * ranks;
        let keeps =
            forgets_soon && !self.has_cached_ends && matches!(leader.terms.owner, Owner::Run(_));
        let pays = match keeps {
            // Only after a cut does a difference end with the very state that all ranks together do.
            true if at_cuts && !work.recorded.is_empty() => each > 1,
            true => self.beats_groups(work, KEPT_PASSES).await?,
            false
                if forgets_soon || model.has_noise() && (each >= GUESSING_CORES || !may_sweep) =>
            {
                self.beats_groups(work, PASSES).await?
            }
            false => {
                is_long
                    && self.rank_waits().await.is_some_and(|waits| waits >= FORGETTING_WAITS)
                    && self.beats_groups(work, PASSES).await?
            }
        };
        Ok(pays.then_some((if keeps { Way::Kept } else { Way::Guessed }, has_joins)))
    }

    fn of_guesses(&self, work: &Work, way: Way, has_joins: bool) -> Plan {
        let Self { leader, model, cores, .. } = *self;
        let (events, core_events) = (model.plan().events(), self.core_events());
        let goal = match way {
            Way::Kept => Goal::KeptTrials,
            _ if has_joins || !Unpacker::suits(model) => Goal::Trials,
            _ => Goal::SweptTrials,
        };
        let most = cores * if has_joins && cores < MANY_CORES { CORE_SLABS } else { 1 };
        let count = (work.windows.len() / SLAB_WINDOWS).clamp(cores, most);
        let unit = if goal == Goal::SweptTrials { Unit::Home } else { Unit::Row };
        let all = slabs::divide((leader, model), work, count, unit);
        let stride = if has_joins { 1 } else { ((all.len() + cores / 2) / cores).max(1) };
        let is_periodic = model.periods_ns().iter().flatten().any(|own| !own.is_empty());
        let patience_events = match goal {
            _ if way == Way::Recorded => 0,
            _ if is_periodic => (events / PERIODIC_PATIENCE).max(core_events),
            Goal::KeptTrials | Goal::Trials if Unpacker::suits(model) => core_events / 2,
            _ => (events / self.partitions as u64 / PATIENCE).max(PATIENCE * core_events),
        };
        let mut slabs = Slabs {
            guessed: slabs::guessed(leader, &all, stride),
            reach_events: patience_events,
            ..Slabs::of(model, work, &all, way == Way::Kept)
        };
        if way == Way::Recorded {
            let ends = all.iter().map(|own| own.end).filter(|&end| slabs.has(end - 1));
            let scope = Vec::from_iter(ends.map(|end| end - 1..end));
            slabs.guessed = scope.iter().map(|own| own.start).collect();
            (slabs.bounds, slabs.scope) = (slabs.guessed.clone(), scope);
        } else if way == Way::Kept && self.at_cuts && slabs.scope.len() == 1 {
            slabs.guessed = slabs.scope[0].clone().filter(|&at| follows_cut(model, at)).collect();
            slabs.bounds.clear();
        }
        Plan { way, goal, slabs, patience_events, batch_events: u64::MAX }
    }

    async fn in_turn(&self, work: &Work) -> Result<Option<Plan>, ApiError> {
        let Self { leader, model, cores, .. } = *self;
        let (has_begun, may_sweep) = (self.has_cached_ends, Unpacker::suits(model));
        let estimate = match may_sweep {
            true => Estimate::of(leader, (model, &self.shape), work).await?,
            false => None,
        };
        let fitting = estimate::fitting_events(leader, model).max(1);
        let (events, is_alone) = (model.plan().events(), leader.fit(&self.shape)?.len() == 1);
        let batches = if is_alone { events.div_ceil(fitting) } else { 1 };
        let count = batches as usize * cores * if cores < MANY_CORES { 2 } else { 1 };
        let all = slabs::divide((leader, model), work, count, Unit::Home);
        let fits = is_alone || fitting >= events;
        if !has_begun && !estimate.as_ref().is_some_and(|own| own.favours_sweeps(&all, fits)) {
            return Ok(None);
        }
        let slabs = Slabs {
            guessed: all.iter().map(|own| own.start).collect(),
            is_in_turn: true,
            waiting_cores: estimate.and_then(|own| own.waiting_cores()),
            ..Slabs::of(model, work, &all, false)
        };
        let goal = if may_sweep { Goal::SweptTrials } else { Goal::Trials };
        let batch_events = if is_alone { fitting } else { u64::MAX };
        Ok(Some(Plan { way: Way::InTurn, goal, slabs, patience_events: 0, batch_events }))
    }

    /// About how often a rank waits in all. `None` if no tile can be had at once.
    async fn rank_waits(&self) -> Option<u64> {
        let (mut waits, mut tracks) = (0, 0);
        for wiring in self.sampled().await.into_iter().flatten() {
            let own = wiring.instructions.iter().filter(|it| it.code == Code::Wait);
            waits += own.map(|it| u64::from(it.mask.count_ones())).sum::<u64>();
            tracks += u64::from(wiring.tracks);
        }
        (waits * self.model.plan().windows.len() as u64).checked_div(tracks)
    }

    /// The wiring of a few tiles of the middle slab, as far as they can be had at once.
    async fn sampled(&self) -> Vec<Option<Arc<Wiring>>> {
        let shards = self.model.plan().shards.len() as u32;
        let windows = self.slabs[self.slabs.len() / 2].clone().cycle();
        let tile = |(at, window)| {
            estimate::wiring(self.leader, WindowId(window), at * shards / SAMPLED_TILES)
        };
        join_all((0..SAMPLED_TILES).zip(windows).map(tile)).await
    }
}
