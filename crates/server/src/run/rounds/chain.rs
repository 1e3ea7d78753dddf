//! What the trials so far show of a pass. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ripplecast_sim::{Mark, Shape};
use ripplecast_trace::Nanos;
use serde::{Deserialize, Serialize};

use super::slabs::Slabs;
use crate::run::record::Stretch;
use crate::run::state::State;
use crate::run::tallies::Packed;
use crate::run::work::gaps;

/// A trial run, or what later ones have left of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::run) struct Trial {
    pub stretch: Stretch,
    /// None if no other state can be shown to be like its first.
    pub start: Option<Mark>,
    /// The last is that of its end. With none, its slab has only been unpacked.
    pub marks: Vec<Mark>,
    /// Of the trials in a row, up to this one, that were repeats and met no mark.
    pub repeated_events: u64,
    /// Whether it is known to have begun like the true run.
    pub is_true: bool,
    /// Empty unless it kept them. They may also have windows that it no longer has.
    pub tallies: Vec<Packed>,
    /// The share of its events that a difference did not have to simulate.
    pub spared: f32,
}

/// What a trial begins from.
#[derive(Clone, Debug, Default)]
pub(in crate::run) struct Start {
    /// None at a segment's start, or if the slab is only to be unpacked.
    pub state: Option<State>,
    pub mark: Option<Mark>,
    pub repeated_events: u64,
    pub is_true: bool,
}

/// A trial that began like the true run, but for an offset.
pub(super) struct Proven {
    pub windows: Range<u32>,
    /// By variant. It is empty from a segment's start.
    pub offsets: Vec<Nanos>,
    pub start: Option<State>,
    pub end: Option<State>,
}

impl Trial {
    pub fn windows(&self) -> &Range<u32> {
        &self.stretch.windows
    }

    pub fn without_tallies(&self) -> Self {
        let Self { stretch, start, marks, repeated_events, is_true, spared, tallies: _ } = self;
        let (stretch, start, marks) = (stretch.clone(), start.clone(), marks.clone());
        let (repeated_events, is_true, spared) = (*repeated_events, *is_true, *spared);
        Self { stretch, start, marks, repeated_events, is_true, spared, tallies: Vec::new() }
    }

    /// What is left of it from one of its windows on.
    fn from(mut self, window: u32) -> Self {
        let passed = self.marks.partition_point(|own| own.window <= window);
        self.start = self.marks.drain(..passed).next_back().filter(|own| own.window == window);
        self.stretch.windows.start = window;
        self
    }

    fn began_like(&self, mark: Option<&Mark>) -> bool {
        self.start.as_ref().zip(mark).is_some_and(|(own, other)| own.shape == other.shape)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::run) struct Chain {
    /// By first window. None overlap.
    trials: BTreeMap<u32, Trial>,
    /// The windows whose states have ever been lost. They are then stored, and not only cached.
    lost: BTreeSet<u32>,
}

impl Chain {
    pub fn trials(&self) -> impl Iterator<Item = &Trial> + Clone {
        self.trials.values()
    }

    pub(super) fn trial_mut(&mut self, window: u32) -> &mut Trial {
        self.trials.get_mut(&window).expect("a trial begins there")
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(&Trial) -> bool) {
        self.trials.retain(|_, own| is_kept(own));
    }

    /// Those that have any of some windows, in order.
    fn meeting(&self, windows: &Range<u32>) -> impl Iterator<Item = &Trial> + Clone + use<'_> {
        let before = self.trials.range(..windows.start).next_back();
        let before = before.filter(|(_, own)| windows.start < own.windows().end);
        before.into_iter().chain(self.trials.range(windows.clone())).map(|(_, own)| own)
    }

    /// The one that ends where a window begins.
    pub fn before(&self, window: u32) -> Option<&Trial> {
        let (_, last) = self.trials.range(..window).next_back()?;
        (last.windows().end == window).then_some(last)
    }

    /// All that a team needs for some windows.
    pub fn within(&self, windows: &Range<u32>) -> Self {
        let own = self.before(windows.start).into_iter().chain(self.meeting(windows));
        let trials = own.map(|own| (own.windows().start, own.without_tallies())).collect();
        Self { trials, lost: self.lost.clone() }
    }

    pub fn has_tried(&self, window: u32) -> bool {
        self.meeting(&(window..window + 1)).next().is_some()
    }

    pub fn has_lost(&self, window: u32) -> bool {
        self.lost.contains(&window)
    }

    /// The best start that there is for a window, short of a guess.
    pub fn start_of(&self, slabs: &Slabs, window: u32) -> Option<Start> {
        slabs.known_start(window).or_else(|| {
            let &Trial { ref stretch, ref marks, repeated_events, is_true, .. } =
                self.before(window)?;
            let (state, mark) = (stretch.end.clone(), Some(marks.last()?.clone()));
            Some(Start { state, mark, repeated_events, is_true })
        })
    }

    /// The trials of some windows that did not begin like their best start, each with that.
    fn unsettled(&self, slabs: &Slabs, windows: &Range<u32>) -> impl Iterator<Item = (u32, Start)> {
        self.trials.range(windows.clone()).filter_map(|(&at, own)| {
            Some((at, self.start_of(slabs, at).filter(|it| !own.began_like(it.mark.as_ref()))?))
        })
    }

    /// Their share of all trials.
    pub(super) fn unsettled_share(&self, slabs: &Slabs) -> f64 {
        self.unsettled(slabs, &(0..u32::MAX)).count() as f64 / self.trials.len().max(1) as f64
    }

    /// Of some windows, those at which a trial should begin, or that have had none and can.
    pub fn due(&self, slabs: &Slabs, windows: &Range<u32>) -> Vec<Range<u32>> {
        let is_in_reach = |(_, own): &(u32, Start)| match slabs.reach_events {
            0 => own.is_true,
            most => own.repeated_events < most,
        };
        let repeats = self.unsettled(slabs, windows).filter(is_in_reach).map(|(at, _)| at..at + 1);
        let untried = slabs
            .scope_in(windows)
            .flat_map(|own| gaps(self.meeting(&own).map(|own| own.windows().clone()), &own));
        let can_begin = |own: &Range<u32>| {
            self.start_of(slabs, own.start).is_some()
                || slabs.guessed.range(own.clone()).next().is_some()
        };
        repeats.chain(untried.filter(can_begin)).collect()
    }

    /// Those at which a trial of some windows may stop.
    pub fn shapes(&self, windows: &Range<u32>) -> Vec<(u32, Shape)> {
        let marks = self.meeting(windows).flat_map(|own| &own.marks);
        let marks = marks.filter(|own| windows.start < own.window && own.window <= windows.end);
        marks.map(|own| (own.window, own.shape)).collect()
    }

    /// It takes the place of earlier ones in its windows. What follows them stays.
    pub fn handle_trial(&mut self, trial: Trial) {
        let windows = trial.windows().clone();
        for first in Vec::from_iter(self.meeting(&windows).map(|own| own.windows().start)) {
            let earlier = self.trials.remove(&first).filter(|own| windows.end < own.windows().end);
            self.trials.extend(earlier.map(|own| (windows.end, own.from(windows.end))));
        }
        self.trials.insert(windows.start, trial);
    }

    /// The state before a window can no longer be had. Gives the windows that so need another trial.
    pub fn handle_loss(&mut self, window: u32) -> Option<Range<u32>> {
        self.lost.insert(window);
        let Stretch { windows, end, .. } = &self.meeting(&(window - 1..window)).next()?.stretch;
        let is_renewed = windows.end == window && !end.as_ref().is_some_and(State::is_only_cached);
        let windows = Some(windows.clone()).filter(|_| !is_renewed)?;
        self.trials.remove(&windows.start);
        Some(windows)
    }

    /// Lets the true run leap over the trials that it has met.
    pub(super) fn mark_true(&mut self, slabs: &Slabs) {
        if slabs.reach_events == 0 {
            let proven = self.proven(slabs);
            proven.into_iter().for_each(|own| self.trial_mut(own.windows.start).is_true = true);
        }
    }

    /// Those that an unbroken chain of trials leads to from a known start, in order.
    pub(super) fn proven(&self, slabs: &Slabs) -> Vec<Proven> {
        let (mut all, mut last) = (Vec::new(), None::<(Option<State>, Mark)>);
        for (&window, trial) in &self.trials {
            let known = slabs.known_start(window).and_then(|own| Some((own.state, own.mark?)));
            let truth = known.or(last.take().filter(|own| own.1.window == window));
            let Some((start, mark)) = truth.filter(|own| trial.began_like(Some(&own.1))) else {
                last = None;
                continue;
            };
            let began = trial.start.iter().flat_map(|own| &own.times);
            let offsets = Vec::from_iter(mark.times.iter().zip(began).map(|(&is, &was)| is - was));
            let mut end = trial.stretch.end.clone();
            let mut mark = trial.marks.last().expect("its end has one").clone();
            for times in end.iter_mut().map(|own| &mut own.times).chain([&mut mark.times]) {
                times.iter_mut().zip(&offsets).for_each(|(time, &by)| *time += by);
            }
            // The next trial's server has it too, if it began from it.
            let next = self.trials.get(&mark.window).and_then(|own| own.stretch.holder());
            let end = end.map(|own| own.also_on(next));
            last = Some((end.clone(), mark));
            all.push(Proven { windows: trial.windows().clone(), offsets, start, end });
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_store::{BlobRef, Owner};

    use super::*;
    use crate::run::record::Sums;
    use crate::run::state::Rest;

    const SLAB: u32 = 4;
    const WINDOWS: u32 = 40 * SLAB;
    const OWNER: Owner = Owner::Run(1);

    fn mark(window: u32, time: i64, rest: u8) -> Mark {
        Mark { window, shape: [rest; 32], times: vec![Nanos(time)] }
    }

    /// In this job a window takes longer by what is left of the start, and halves that.
    fn run(chain: &Chain, windows: Range<u32>, start: Mark) -> Trial {
        let (mut time, mut rest) = (start.times.first().map_or(0, |own| own.0), start.shape[0]);
        let (known, mut marks) = (chain.shapes(&windows), Vec::new());
        let has_met = |window: &u32| {
            (time, rest) = (time + 1000 + i64::from(rest), rest / 2 + *window as u8 % 3 * 40);
            marks.push(mark(window + 1, time, rest));
            known.contains(&(window + 1, [rest; 32]))
        };
        let last = windows.clone().find(has_met).unwrap_or(windows.end - 1);
        let rest = Some(Rest::Cached(BlobRef::of(OWNER, vec![rest].into()), Vec::new()));
        let stretch = Stretch {
            end: Some(State { times: vec![Nanos(time)], rest }),
            ..Stretch::unsimulated(windows.start..last + 1, OWNER, Sums::Simulated)
        };
        let (repeated_events, is_true, tallies, spared) = Default::default();
        Trial { stretch, start: Some(start), marks, repeated_events, is_true, tallies, spared }
    }

    #[test]
    fn trials_in_any_order_prove_only_the_states_of_a_serial_run_and_in_the_end_all() {
        let serial = |end| run(&Chain::default(), 0..end, Mark::between_segments(0)).stretch.end;
        let slabs = Slabs {
            scope: std::iter::once(0..WINDOWS).collect(),
            known: [(0, None)].into(),
            guessed: (0..WINDOWS).step_by(SLAB as usize).collect(),
            reach_events: 1,
            ..Slabs::default()
        };
        for seed in 0..20 {
            let (mut chain, mut random) = (Chain::default(), fastrand::Rng::with_seed(seed));
            let (mut under_way, mut losses) = (Vec::<Trial>::new(), 0..5);
            loop {
                let due = chain.due(&slabs, &(0..WINDOWS));
                let firsts = due.into_iter().flat_map(|own| {
                    own.filter(|at| slabs.guessed.contains(at) || chain.before(*at).is_some())
                });
                if let Some(first) = random.choice(Vec::from_iter(firsts)) {
                    let start = chain.start_of(&slabs, first).and_then(|own| own.mark);
                    let end = (first / SLAB + random.u32(1..3)) * SLAB;
                    let start = start.unwrap_or(mark(first, 7, 255));
                    under_way.push(run(&chain, first..end.min(WINDOWS), start));
                } else if under_way.is_empty() {
                    break;
                }
                while !under_way.is_empty() && random.f64() < 0.6 {
                    chain.handle_trial(under_way.remove(random.usize(..under_way.len())));
                }
                if random.f64() < 0.05 && losses.next().is_some() {
                    chain.handle_loss(random.u32(1..WINDOWS));
                }
                assert!(chain.proven(&slabs).iter().all(|own| own.end == serial(own.windows.end)));
            }
            assert!(chain.proven(&slabs).into_iter().flat_map(|own| own.windows).eq(0..WINDOWS));
        }
    }
}
