//! Finds the starts of a pass's tasks in *rounds*, unless it has random noise on the clock.
//!
//! A start that is later for all ranks alike then gives an end that is as much later, if that is by whole periods
//! of any repeating noise. And most jobs soon forget
//! how their ranks stood towards each other. So *slabs* of windows get [trial runs](ripplecast_sim::trial) side by
//! side, first from the recorded start and then from the end of the slab before, until each has begun as that one
//! ends but for an offset. Adding the offsets up then gives every true start.
//!
//! No result is taken from a trial, and the engine must [reach](super::relay::check_batons) each start, or the run fails.

mod chain;
mod slabs;
#[cfg(test)]
mod tests;
mod unpacked;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::future::join_all;
use ripplecast_api::ApiError;
use ripplecast_sim::{Checkpoint, Model, Unpacker};
use ripplecast_tile::{WindowId, Wiring};
use ripplecast_trace::Nanos;

use self::chain::Chain;
pub(super) use self::chain::Trial;
pub(super) use self::unpacked::{Shelf, Unpacked};
use super::leader::Leader;
use super::planner::Shape;
use super::record::{Stretch, Sums};
use super::state::{Keeping, State};
use super::work::{Goal, Work, gaps};
use super::{pass, relay, teams};

/// With this many cores for each segment, rounds beat a relay, and groups that split the ranks.
const MANY_CORES: usize = 24;
/// With fewer, a relay's sweeps keep all cores busy. It is then as fast, and has results to save from the start.
const RELAYED_CORES: usize = 8;
/// Rounds and the run itself take a little over two passes, and must promise to be faster by a fifth.
const PASSES: f64 = 2.5;
/// A difference on one core takes about as long as dense rounds on so many.
const DIFFERENCE_CORES: usize = 10;
/// A round that leaves more than this share of the last one's slabs to the next shows no progress.
const LEFT_SHARE: f64 = 0.9;
/// A job that never forgets its start settles one slab in each round. Under random noise, or without collectives,
/// so many rounds may show no progress, or one for every so many slabs.
const PATIENCE: usize = 3;
/// The same under repeating noise, whose phase a job may well remember for ever.
const PERIODIC_PATIENCE: usize = 8;
/// Jobs that forget that phase take up to a few thousand periods for it.
const LOCKING_PERIODS: i64 = 20_000;
/// Without random noise or collectives, a large grid takes up to half as many events for each rank to forget its start.
const FORGETTING_EVENTS: u64 = 400_000;
/// A relay cannot prune the paths of ranks that wait more often than this between two cuts.
const PRUNED_STAGES: usize = 32;
const SAMPLED_TILES: u32 = 8;

pub(super) struct Rounds<'a> {
    leader: &'a Leader<'a>,
    model: &'a Model,
    chain: Chain,
    /// How many slabs one core has.
    stride: usize,
    patience: usize,
    /// If not, its trials are swept.
    forgets_soon: bool,
}

fn follows_cut(model: &Model, window: u32) -> bool {
    model.fresh_start(WindowId(window)).0 == window
}

impl<'a> Rounds<'a> {
    /// `None` if they do not pay. It may do some of the work first, by following a difference.
    pub async fn plan(
        leader: &'a Leader<'a>,
        model: &'a Model,
        work: &mut Work,
    ) -> Result<Option<Self>, ApiError> {
        let shape = Shape::of(model, leader.spec, work, false);
        // Only a trial can make a cached state again.
        let must = work.ends().values().any(State::is_only_cached);
        let Some(periods_ns) = model.periods_ns().filter(|_| must || shape.may_be_relayed()) else {
            return Ok(None);
        };
        let (cores, partitions) = leader.cores(model, &shape)?;
        let (mut slabs, each) =
            (slabs::divide(leader, model, work, cores), cores / shape.parallel_segments.max(1));
        let at_cuts = slabs.iter().all(|own| follows_cut(model, own.end));
        let longest_ns = periods_ns.iter().flatten().copied().max();
        // Only after a cut does a difference end with the very state that all ranks together do.
        let is_difference = at_cuts && !work.recorded.is_empty() && longest_ns.is_none();
        let partitions = if is_difference { 1 } else { partitions };
        let is_wide = slabs.len().min(cores) as f64 > PASSES * partitions as f64;
        let has_many_cores = is_wide && each >= MANY_CORES;
        let is_long = model.plan().events() >= FORGETTING_EVENTS * u64::from(model.plan().ranks());
        let pays = match longest_ns {
            _ if slabs.is_empty() => false,
            Some(period_ns) => {
                has_many_cores && is_long && may_lock(leader, model, &slabs, period_ns).await
            }
            None if has_many_cores || !model.has_noise() => has_many_cores,
            None if is_difference => is_wide && each as f64 > PASSES,
            None if each < RELAYED_CORES && Unpacker::suits(model) => false,
            None => {
                let idle = cores as f64 / (slabs.len() + 1).min(cores) as f64;
                relay::passes_of_groups(leader, model, &shape).await? > PASSES * idle
            }
        };
        if !pays && !must {
            return Ok(None);
        }
        if !is_difference && !work.recorded.is_empty() {
            let touched = work.windows.clone().filter(|&at| model.touches(at..at + 1)).count();
            if !model.has_noise() || touched * each < DIFFERENCE_CORES * work.windows.len() {
                pass::follow_difference(leader, model, work).await?;
                slabs = slabs::divide(leader, model, work, cores);
            }
            work.recorded.clear();
        }
        // A grid with no collective remembers its start for long, and without noise for longer still.
        let joins = |own: &Option<Arc<Wiring>>| own.as_ref().is_none_or(|it| it.joins > 0);
        let forgets_soon =
            longest_ns.is_none() && (at_cuts || sampled(leader, &slabs).await.iter().any(joins));
        if !(forgets_soon || model.has_noise() || must || is_long && Unpacker::suits(model)) {
            return Ok(None);
        }
        let stride = if at_cuts { 1 } else { ((slabs.len() + cores / 2) / cores).max(1) };
        let patience = match longest_ns {
            Some(_) => slabs.len() / PERIODIC_PATIENCE,
            None if model.has_noise() || !forgets_soon => {
                PATIENCE.max(slabs.len() / partitions / PATIENCE)
            }
            None => 1,
        };
        let mut chain = Chain { periods_ns, ..chain_of(model, work, slabs) };
        // What an earlier attempt's trials showed still holds.
        for trial in leader.shared.lock().trials.get(&work.pass).into_iter().flatten() {
            if chain.slabs.contains(&trial.windows) {
                chain.trials.entry(trial.windows.end).or_insert_with(|| trial.clone());
            }
        }
        Ok(Some(Self {
            leader,
            model,
            chain,
            stride,
            patience: patience + stride - 1,
            forgets_soon,
        }))
    }

    /// Adds those that it can prove to the work. Gives how many slabs each round had.
    pub async fn find_starts(&mut self, work: &mut Work) -> Result<Vec<usize>, ApiError> {
        let (mut rounds, mut fruitless) = (Vec::<usize>::new(), 0);
        let mut due = self.guesses(work).await?;
        // The guesses are then the true starts.
        let is_recorded = !self.model.touches(work.windows.clone());
        loop {
            due.extend(self.chain.due().filter(|_| !is_recorded || rounds.is_empty()));
            due.sort_by_key(|own| own.0.start);
            fruitless += usize::from(
                rounds.last().is_some_and(|&last| due.len() as f64 > LEFT_SHARE * last as f64),
            );
            // Once few slabs are left, each round is short and may be the last.
            let is_hopeless =
                fruitless > self.patience && 2 * due.len() > rounds[0] - fruitless.min(rounds[0]);
            if due.is_empty() || is_hopeless {
                break;
            }
            self.forgets_soon &= rounds.len() <= self.stride || 2 * due.len() <= rounds[0];
            rounds.push(due.len());
            self.round(work, std::mem::take(&mut due)).await?;
            let mut shared = self.leader.shared.lock();
            shared.trials.insert(work.pass, self.chain.trials.values().cloned().collect());
            shared.has_new_trials = true;
        }
        let found: BTreeMap<_, _> = match is_recorded {
            true => self
                .chain
                .trials
                .iter()
                .filter_map(|(&at, it)| Some((at, it.end.clone()?)))
                .collect(),
            false => self.chain.proven(),
        };
        work.starts.retain(|_, own| !own.is_only_cached());
        work.starts.extend(found);
        Ok(rounds)
    }

    /// Tasks could not have the states before these windows. Without them the run cannot end.
    pub fn handle_losses(&mut self, windows: impl Iterator<Item = u32>) {
        windows.for_each(|window| self.chain.handle_loss(window));
        self.patience = usize::MAX;
    }

    /// The slabs of the first round that have no known start, each with the recorded one.
    async fn guesses(&self, work: &Work) -> Result<Vec<(Range<u32>, Option<State>)>, ApiError> {
        let Self { leader, model, ref chain, stride, .. } = *self;
        let recorded = Checkpoint::recorded(Nanos::ZERO, model.variants());
        let keeping = (leader.terms.owner, Keeping::Stored);
        let recorded = State::save(leader.server, keeping, recorded).await?.rest;
        let stride = if model.touches(work.windows.clone()) { stride } else { 1 };
        let guess = |slab: Range<u32>| {
            let first = WindowId(slab.start);
            let (time, rest) = match follows_cut(model, slab.start) {
                true => (model.plan().window_start(first), None),
                false => (Nanos::ZERO, recorded.clone()),
            };
            let times = vec![time - model.recorded_start(first); model.variants()];
            (slab, Some(State { times, rest }))
        };
        let is_untried = |slab: &Range<u32>| {
            !chain.known.contains_key(&slab.start)
                && [slab.start, slab.end].iter().all(|at| !chain.trials.contains_key(at))
        };
        let slabs = slabs::guessed(leader, &chain.slabs, stride);
        Ok(slabs.into_iter().filter(is_untried).map(guess).collect())
    }

    async fn round(
        &mut self,
        work: &mut Work,
        due: Vec<(Range<u32>, Option<State>)>,
    ) -> Result<(), ApiError> {
        let Self { leader, model, .. } = *self;
        let is_swept = !self.forgets_soon && work.recorded.is_empty() && Unpacker::suits(model);
        let slabs = due.iter().map(|own| own.0.clone());
        let unwanted = |own| Stretch::unsimulated(own, leader.terms.owner, Sums::Simulated);
        let round = Work {
            pass: work.pass,
            windows: work.windows.clone(),
            goal: if is_swept { Goal::SweptTrials } else { Goal::Trials },
            done: gaps(slabs.clone(), &work.windows).map(unwanted).collect(),
            recorded: work.recorded.clone(),
            lost: self.chain.lost.clone(),
            shapes: slabs.flat_map(|own| self.chain.shapes(&own)).collect(),
            starts: due.into_iter().filter_map(|(slab, own)| Some((slab.start, own?))).collect(),
        };
        teams::simulate(leader, model, round).await?;
        let (trials, lost) = {
            let results = &mut leader.shared.lock().results;
            (results.take_trials(work.pass), results.take_lost(work.pass))
        };
        if 2 * trials.iter().filter(|own| own.is_difference).count() < trials.len() {
            work.recorded.clear();
        }
        // A slab that has just had another trial may have left another state.
        let renewed =
            Vec::from_iter(trials.iter().filter(|it| it.end.is_some()).map(|it| it.windows.end));
        trials.into_iter().for_each(|own| self.chain.handle_trial(own));
        for slab in lost.into_iter().filter(|own| !renewed.contains(&own.start)) {
            self.chain.handle_loss(slab.start);
        }
        Ok(())
    }
}

/// A stretch that is done, and whose end may be lost, counts as a slab that has had its trial.
fn chain_of(model: &Model, work: &Work, slabs: Vec<Range<u32>>) -> Chain {
    let (mut chain, ends) = (Chain { slabs, ..Chain::default() }, work.ends());
    chain.known.extend(model.segments().map(|own| (own.start, None)));
    chain.known.extend(work.starts.iter().map(|(&at, own)| (at, Some(own.clone()))));
    for Stretch { windows, baton, end, .. } in work.done.iter().cloned() {
        if let Some(end) = end.clone().filter(|own| !own.is_only_cached()) {
            chain.known.insert(windows.end, Some(end));
        } else if end.is_some() {
            let segment = model.segment_of(WindowId(windows.end - 1));
            let start = baton.or(ends.get(&windows.start).cloned());
            let start = start.filter(|_| segment.start < windows.start);
            let windows = windows.start.max(segment.start)..windows.end;
            let (marks, server, is_difference) = Default::default();
            chain.slabs.push(windows.clone());
            chain
                .trials
                .insert(windows.end, Trial { windows, start, marks, end, server, is_difference });
        }
    }
    chain.slabs.sort_unstable_by_key(|own| own.start);
    chain
}

/// The wiring of a few tiles of the middle slab, as far as they can be had at once.
async fn sampled(leader: &Leader<'_>, slabs: &[Range<u32>]) -> Vec<Option<Arc<Wiring>>> {
    let shards = leader.graph.plan.shards.len() as u32;
    let windows = slabs.get(slabs.len() / 2).cloned().unwrap_or_default().cycle();
    let tile = |(at, window)| relay::wiring(leader, WindowId(window), at * shards / SAMPLED_TILES);
    join_all((0..SAMPLED_TILES).zip(windows).map(tile)).await
}

/// Whether rounds may beat a relay under repeating noise: the job is long enough to lock on to the noise
/// many times over, and a relay could not prune its sweeps.
async fn may_lock(
    leader: &Leader<'_>,
    model: &Model,
    slabs: &[Range<u32>],
    period_ns: i64,
) -> bool {
    let start = |window| model.plan().window_start(WindowId(window));
    let length_ns: i64 = slabs.iter().map(|own| (start(own.end) - start(own.start)).0).sum();
    let is_deep = |own: &Arc<Wiring>| own.stages.len() > PRUNED_STAGES * own.cuts.len().max(1);
    Unpacker::suits(model)
        && length_ns / period_ns >= LOCKING_PERIODS
        && (!model.is_mostly_passed_over()
            || sampled(leader, slabs).await.iter().flatten().any(is_deep))
}
