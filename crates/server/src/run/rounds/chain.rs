//! What the trials so far show of the slabs' starts. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ripplecast_sim::{Mark, Shape};
use ripplecast_trace::{Nanos, ServerId};
use serde::{Deserialize, Serialize};

use crate::run::state::State;

/// A trial run of one slab.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::run) struct Trial {
    pub windows: Range<u32>,
    /// None at a segment's start.
    pub start: Option<State>,
    pub marks: Vec<Mark>,
    /// None if it stopped at its last mark.
    pub end: Option<State>,
    /// It has the start in its cache.
    pub server: Option<ServerId>,
    pub is_difference: bool,
}

/// Moves some times by as much as `to` is later than `from`.
fn shift(times: &mut [Nanos], (from, to): (&[Nanos], &[Nanos])) {
    times.iter_mut().zip(from.iter().zip(to)).for_each(|(own, (&from, &to))| *own += to - from);
}

#[derive(Debug, Default)]
pub(super) struct Chain {
    /// In order. Nothing starts from the end of a segment, so its last windows are in none.
    pub slabs: Vec<Range<u32>>,
    /// By window, the starts that are certain. That of a segment is `None`.
    pub known: BTreeMap<u32, Option<State>>,
    /// By the window after it, each slab's last trial, carried on to its end.
    pub trials: BTreeMap<u32, Trial>,
    /// The windows whose states have ever been lost.
    pub lost: BTreeSet<u32>,
    /// By variant, those of which an offset must be a multiple.
    pub periods_ns: Vec<Vec<i64>>,
}

impl Chain {
    /// Whether a trial's start differs from another only by an offset.
    fn began_like(&self, trial: &Trial, start: Option<&State>) -> bool {
        let Some((own, other)) = trial.start.as_ref().zip(start) else {
            return trial.start.is_none() && start.is_none();
        };
        let mut offsets = own.times.iter().zip(&other.times).zip(&self.periods_ns);
        own.rest == other.rest
            && offsets.all(|((a, b), all)| all.iter().all(|ns| (a.0 - b.0) % ns == 0))
    }

    /// The best start that there is for a slab, if there is any.
    fn start_of(&self, slab: &Range<u32>) -> Option<Option<&State>> {
        let before = || Some(self.trials.get(&slab.start)?.end.as_ref());
        self.known.get(&slab.start).map(Option::as_ref).or_else(before)
    }

    /// The slabs whose last trial did not begin from their best start, but for an offset, each with that start.
    pub fn due(&self) -> impl Iterator<Item = (Range<u32>, Option<State>)> {
        self.slabs.iter().filter_map(|slab| {
            let start = self.start_of(slab)?;
            let is_due = self.trials.get(&slab.end).is_none_or(|own| !self.began_like(own, start));
            is_due.then(|| (slab.clone(), start.cloned()))
        })
    }

    /// Those at which a slab's next trial may stop.
    pub fn shapes(&self, slab: &Range<u32>) -> impl Iterator<Item = (u32, Shape)> + use<'_> {
        let marks = self.trials.get(&slab.end).into_iter().flat_map(|own| &own.marks);
        marks.map(|own| (own.window, own.shape))
    }

    /// One that stopped early goes on as the slab's last trial did.
    pub fn handle_trial(&mut self, mut trial: Trial) {
        if trial.end.is_none() {
            let Trial { marks, end, .. } =
                self.trials.remove(&trial.windows.end).expect("it met an earlier trial");
            let met = trial.marks.pop().expect("it stopped at a mark");
            let rest = &marks[marks.partition_point(|own| own.window < met.window)..];
            assert_eq!(rest[0].shape, met.shape, "a trial stops only at a known shape");
            let offset = (&rest[0].times[..], &met.times[..]);
            let (mut rest, mut end) = (rest.to_vec(), end.expect("it was carried on to its end"));
            let all = rest.iter_mut().map(|own| &mut own.times).chain([&mut end.times]);
            all.for_each(|times| shift(times, offset));
            trial.marks.extend(rest);
            trial.end = Some(end);
        }
        self.trials.insert(trial.windows.end, trial);
    }

    /// The state before a window can no longer be had, so its slab needs another trial.
    pub fn handle_loss(&mut self, window: u32) {
        self.trials.remove(&window);
        self.lost.insert(window);
    }

    /// By window, the true states after those slabs that an unbroken chain of trials leads to from a known start.
    pub fn proven(&self) -> BTreeMap<u32, State> {
        let mut all = BTreeMap::<u32, State>::new();
        for slab in &self.slabs {
            let start = self.known.get(&slab.start).map(Option::as_ref);
            let Some((trial, start)) = (self.trials.get(&slab.end))
                .zip(start.or_else(|| all.get(&slab.start).map(Some)))
                .filter(|(trial, start)| self.began_like(trial, *start))
            else {
                continue;
            };
            let mut end = trial.end.clone().expect("it was carried on to its end");
            if let Some((tried, start)) = trial.start.as_ref().zip(start) {
                shift(&mut end.times, (&tried.times, &start.times));
            }
            let mut next = self.trials.range(slab.end + 1..).map(|own| own.1).take(1);
            let next =
                next.find(|own| own.windows.start == slab.end && self.began_like(own, Some(&end)));
            all.insert(slab.end, end.also_on(next.and_then(|own| own.server)));
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::run::state::Rest;

    const SLAB: u32 = 4;

    fn state(time: i64, rest: u8) -> State {
        State { times: vec![Nanos(time)], rest: Some(Rest::Inline(vec![rest].into())) }
    }

    /// In this job a window takes longer by what is left of the start, and halves that.
    fn run(chain: &Chain, windows: Range<u32>, start: Option<State>) -> Trial {
        let (mut time, mut rest) = match &start {
            Some(State { times, rest: Some(Rest::Inline(rest)) }) => (times[0].0, rest[0]),
            _ => (0, 0),
        };
        let (known, mut marks) = (Vec::from_iter(chain.shapes(&windows)), Vec::new());
        let goes_on = windows.clone().all(|window| {
            (time, rest) = (time + 1000 + i64::from(rest), rest / 2 + window as u8 % 3 * 40);
            marks.push(Mark { window: window + 1, shape: [rest; 16], times: vec![Nanos(time)] });
            !known.contains(&(window + 1, [rest; 16]))
        });
        let end = goes_on.then(|| state(time, rest));
        Trial { windows, start, marks, end, server: None, is_difference: false }
    }

    #[test]
    fn rounds_prove_the_states_of_a_serial_run_even_if_one_is_lost() {
        let slabs = Vec::from_iter((0..40).map(|at| at * SLAB..(at + 1) * SLAB));
        let serial = |slab: &Range<u32>| (slab.end, run(&Chain::default(), 0..slab.end, None).end);
        let serial = BTreeMap::from_iter(slabs.iter().map(serial).map(|it| (it.0, it.1.unwrap())));
        let mut chain =
            Chain { slabs: slabs.clone(), known: [(0, None)].into(), ..Chain::default() };
        for slab in &slabs[1..] {
            chain.handle_trial(run(&chain, slab.clone(), Some(state(7, 255))));
        }
        assert!(chain.proven().is_empty());
        for lost in [None, Some(20 * SLAB)] {
            lost.inspect(|&window| chain.handle_loss(window));
            let mut rounds = 0;
            while let due @ [_, ..] = &Vec::from_iter(chain.due())[..] {
                let trials = due.iter().cloned().map(|(slab, start)| run(&chain, slab, start));
                Vec::from_iter(trials).into_iter().for_each(|own| chain.handle_trial(own));
                assert!(chain.proven().iter().all(|(window, own)| serial[window] == *own));
                rounds += 1;
            }
            assert!((1..10).contains(&rounds), "{rounds}");
            assert_eq!(chain.proven(), serial);
        }
    }
}
