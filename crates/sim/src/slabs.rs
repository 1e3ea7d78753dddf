//! Replays a long segment of a published run with further changes, in slabs that different servers take.
//!
//! These are a run's [trials](crate::trial), for a question. Each slab is tried from a guess, and again from the end
//! of the slab before until it begins as that ends, but for an offset. Where guesses do not settle, only true starts
//! are handed on. Either way the lengths and starts are those of one replay from the segment's start.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_tile::{End, WindowId};
use ripplecast_trace::Nanos;
use serde::{Deserialize, Serialize};

use crate::engine::stops;
use crate::local::{Workspaces, run_task_in};
use crate::replay::task;
use crate::{Checkpoint, Costs, Keeps, Mark, Model, Probe, Replayer, Shape, SimError, Task};

/// Guesses get a round for each so many slabs, within these limits, and more while a quarter settle in each.
const SLABS_A_ROUND: usize = 4;
const ROUNDS: [usize; 2] = [2, 6];
/// What a state has for a rank, for a value that is carried on, and for a rank's draws.
const STATE_BYTES: [u64; 3] = [16, 16, 32];

/// One trial of one slab.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlabTrial {
    pub windows: Range<u32>,
    /// Those of its variants among some changes.
    pub places: Vec<usize>,
    /// With none it guesses, unless it begins its segment.
    start: Option<Checkpoint>,
    /// At the stops of its last trial.
    known: Vec<Shape>,
}

/// What a trial has found, on a clock of its own.
#[derive(Debug, Serialize, Deserialize)]
pub struct TriedSlab {
    start: Option<Mark>,
    /// Each with every variant's latest end of a window since the stop before.
    stops: Vec<(Mark, Vec<Nanos>)>,
    /// Unless its segment has ended.
    end: Option<Checkpoint>,
}

/// Where a changed replay with one variant stands before a window, on its segment's clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlabStart {
    pub(crate) state: Arc<Checkpoint>,
    /// Of all earlier windows.
    pub(crate) end: Nanos,
}

fn each(a: &[Nanos], b: &[Nanos], combine: impl Fn(Nanos, Nanos) -> Nanos) -> Vec<Nanos> {
    a.iter().zip(b).map(|(&a, &b)| combine(a, b)).collect()
}

impl TriedSlab {
    fn last(&self) -> &Mark {
        &self.stops.last().expect("a trial stops at least once").0
    }

    /// Adds what an earlier trial has found beyond the stop at which this one has met it.
    fn go_on_as(&mut self, mut earlier: Self) {
        let rest = earlier.stops.split_off(self.stops.len());
        if rest.is_empty() {
            return;
        }
        let by = each(&self.last().times, &earlier.last().times, |own, other| own - other);
        let later = |times: &[Nanos]| each(times, &by, |time, by| time + by);
        let moved = |(mark, ends): (Mark, Vec<Nanos>)| {
            (Mark { times: later(&mark.times), ..mark }, later(&ends))
        };
        self.stops.extend(rest.into_iter().map(moved));
        self.end = earlier.end.map(|end| end.later(&by));
    }
}

/// The slabs of one segment, with some variants.
pub struct SlabChain {
    pub places: Vec<usize>,
    pub slabs: Vec<Range<u32>>,
    tried: Vec<Option<TriedSlab>>,
    /// The slabs whose trials are out, with the marks of the starts that they were given.
    out: Vec<(usize, Option<Mark>)>,
    /// How many rounds guesses still get.
    rounds: usize,
}

impl SlabChain {
    pub fn new(model: &Model, slabs: Vec<Range<u32>>, places: Vec<usize>) -> Self {
        // An offset changes what noise on the clock does, and a mark leaves out that of NICs' bookings.
        let forgets = model.periods_ns().is_some_and(|all| all.iter().all(Vec::is_empty))
            && model.costs() == Costs::Anchored;
        let rounds = (slabs.len() / SLABS_A_ROUND).clamp(ROUNDS[0], ROUNDS[1]) + 1;
        let (tried, out) = (slabs.iter().map(|_| None).collect(), Vec::new());
        Self { places, slabs, tried, out, rounds: if forgets { rounds } else { 0 } }
    }

    /// Whether a slab's trial began as that of the slab before it ends.
    fn fits(&self, at: usize) -> bool {
        let Some(own) = &self.tried[at] else { return false };
        let before = at.checked_sub(1).map(|before| self.tried[before].as_ref());
        before.is_none_or(|before| {
            before.zip(own.start.as_ref()).is_some_and(|(it, own)| it.last().shape == own.shape)
        })
    }

    /// The next round, in the order of the slabs. It is empty once all are proven.
    pub fn due(&mut self) -> Vec<SlabTrial> {
        let mut due = Vec::from_iter((0..self.slabs.len()).filter(|&at| !self.fits(at)));
        if self.rounds == 0 {
            due.truncate(1);
        } else if 4 * due.len() > 3 * self.out.len() {
            self.rounds -= 1;
        }
        let before = |at: usize| self.tried[at.checked_sub(1)?].as_ref();
        let trial = |&at: &usize| SlabTrial {
            windows: self.slabs[at].clone(),
            places: self.places.clone(),
            start: before(at).and_then(|it| it.end.clone()),
            known: self.tried[at].iter().flat_map(|it| &it.stops).map(|it| it.0.shape).collect(),
        };
        let trials = due.iter().map(trial).collect();
        self.out = due.iter().map(|&at| (at, before(at).map(|it| it.last().clone()))).collect();
        trials
    }

    /// Takes what the round's trials have found, in their order.
    pub fn take(&mut self, found: &mut impl Iterator<Item = TriedSlab>) -> Result<(), SimError> {
        for (at, start) in &mut self.out {
            let mut own = found.next().ok_or(SimError::Inconsistent("a slab was not tried"))?;
            own.start = start.take().or(own.start);
            if let Some(earlier) = self.tried[*at].take() {
                own.go_on_as(earlier);
            }
            self.tried[*at] = Some(own);
        }
        Ok(())
    }

    /// The segment's length in each variant, and the start of each slab but the first.
    pub fn finish(self) -> (Vec<Nanos>, Vec<SlabStart>) {
        let zeros = vec![Nanos::ZERO; self.places.len()];
        let (mut latest, mut true_times, mut starts) = (zeros.clone(), zeros.clone(), Vec::new());
        for own in self.tried.into_iter().map(|own| own.expect("all are proven")) {
            let began = own.start.as_ref().map_or(&zeros, |start| &start.times);
            let by = each(&true_times, began, |time, began| time - began);
            let later = |times: &[Nanos]| each(times, &by, |time, by| time + by);
            for (_, ends) in &own.stops {
                latest = each(&latest, &later(ends), Nanos::max);
            }
            true_times = later(&own.last().times);
            let start =
                |end: Checkpoint| SlabStart { state: Arc::new(end.later(&by)), end: latest[0] };
            starts.extend(own.end.map(start));
        }
        (latest, starts)
    }
}

impl Model {
    /// About the size of one variant's state before a window.
    pub fn state_bytes(&self, window: WindowId) -> u64 {
        let (plan, [rank, carried, draws]) = (self.plan(), STATE_BYTES);
        let noisy = self.selected_shards().filter(|_| self.draws_from_waits());
        let noisy: usize = noisy.map(|shard| plan.shards[shard.index()].ranks.len()).sum();
        let open = match self.fresh_start(window) == window {
            true => 0,
            false => {
                u64::from(plan.ranks()) * rank + plan.windows[window.index() - 1].carried * carried
            }
        };
        size_of::<TriedSlab>() as u64 + noisy as u64 * draws + open
    }
}

impl Replayer {
    /// Makes a trial with some of these models as its variants, and with the edges of an `end`.
    pub fn try_slab<E: From<SimError>>(
        &self,
        (models, end): (&[Model], Option<End>),
        (trial, threads): (SlabTrial, usize),
        go_on: impl Fn() -> Result<(), E>,
    ) -> Result<TriedSlab, E> {
        let SlabTrial { windows, places, start, known } = trial;
        let mut model = Model::together(models, &places);
        model.edges = end;
        let (model, first) =
            (Arc::new(model.probed(Some(Probe::blind()))), WindowId(windows.start));
        let mut own = TriedSlab { start: None, stops: Vec::new(), end: start };
        if own.end.is_none() && model.segment_of(first).start < first.0 {
            let began = model.recorded_start(first);
            let guess = match model.fresh_start(first) == first {
                true => Checkpoint::AfterCut(vec![
                    self.plan().window_start(first) - began;
                    places.len()
                ]),
                false => Checkpoint::recorded(began, places.len()),
            };
            let (mark, guess) = Mark::of(&model, first.0, guess);
            (own.start, own.end) = (Some(mark), Some(guess));
        }
        let (workspaces, mut from) = (Workspaces::default(), first.0);
        for stop in stops(&model, &windows, std::iter::empty()) {
            go_on()?;
            let task = Task { keeps: Keeps::Tallies, ..task(&model, from..stop, threads) };
            let (output, _) =
                run_task_in(&workspaces, (&model, task), own.end.as_ref(), &*self.source)?;
            let latest = |own: &crate::Tally| own.windows.values().map(|it| it.end).max();
            let ends =
                output.tallies.iter().map(|it| latest(it).expect("it has windows")).collect();
            let (mark, state) = output.end.map(|state| Mark::of(&model, stop, state)).unzip();
            let mark = mark.unwrap_or(Mark::between_segments(stop));
            let has_met = known.get(own.stops.len()) == Some(&mark.shape);
            own.stops.push((mark, ends));
            (own.end, from) = (state, stop);
            if has_met {
                break;
            }
        }
        Ok(own)
    }
}
