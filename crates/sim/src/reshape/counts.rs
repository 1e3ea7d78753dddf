//! Which exchange or collective of its rank a call belongs to.
//!
//! That depends on all windows before. So each window is [summed up](Sums) by itself, and the sums
//! are chained into the [`Counters`] with which any window begins.

use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_tile::{Action, End, Tile};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::drop::SharedSteps;
use super::editor::{Calls, Editor};
use crate::exchange::{Cue, Exchange, Reading, Standing};
use crate::scenario::reshaping::CallChange;

/// How calls are counted. A survey settles that, so that all ranks count alike.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Counting {
    /// For merges.
    pub reading: Reading,
    /// Where the trace allows a second reading, that and the end of the range which has it.
    pub other_reading: Option<(End, Reading)>,
    /// By clause, unless each rank's own steps will do.
    pub shared_steps: Vec<SharedSteps>,
}

impl Counting {
    /// Tells it from the others of one graph.
    pub fn key(&self) -> (Reading, bool) {
        (self.reading, self.shared_steps.is_empty())
    }
}

/// A rank's latest exchange, and the phase of its last entry unless that is over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Progress {
    pub exchange: Exchange,
    phase: i32,
}

impl Progress {
    #[inline]
    pub fn take(&mut self, cue: Cue, phase: i32) -> Standing {
        if phase != self.phase && !self.is_over() {
            self.exchange.take(Cue::NextStep);
        }
        let standing = self.exchange.take(cue);
        self.phase = if self.is_over() { 0 } else { phase };
        standing
    }

    /// Takes the wait that closes a merged exchange. It may stand just after the end of that exchange's step.
    pub fn take_closing(&mut self, cue: Cue, phase: i32) -> Standing {
        self.take(cue, if self.is_over() { phase } else { self.phase })
    }

    #[inline]
    pub fn is_over(&self) -> bool {
        self.exchange == Exchange::default()
    }

    pub fn rebase(&mut self, by: i32) {
        self.phase -= if self.is_over() { 0 } else { by };
    }
}

/// A rank's counts for one clause.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Counter {
    pub progress: Progress,
    /// The exchanges that have been postponed since the last that was made.
    pub postponed: u32,
    /// By communicator, ascending: the collectives in `phase` since the last that was kept, if any.
    turns: Vec<(u32, u32)>,
    phase: i32,
    /// With [`SharedSteps`], in place of those: all of each communicator's so far.
    calls: BTreeMap<u32, u64>,
}

impl Counter {
    /// Counts some, and gives the number of the first.
    pub fn number(&mut self, comm: u32, count: u32) -> u64 {
        let calls = self.calls.entry(comm).or_default();
        std::mem::replace(calls, *calls + u64::from(count))
    }

    pub fn enter(&mut self, phase: i32) {
        if self.phase != phase && !self.turns.is_empty() {
            (self.turns, self.phase) = (Vec::new(), 0);
        }
    }

    /// Counts collectives in the phase that it has entered, and says whether the last is kept.
    pub fn turn(&mut self, (comm, phase): (u32, i32), count: u32, keep: u32) -> bool {
        let at = self.turns.partition_point(|own| own.0 < comm);
        let known =
            (self.turns.get(at).is_some_and(|own| own.0 == comm)).then(|| self.turns.remove(at).1);
        let count = ((u64::from(known.unwrap_or(0)) + u64::from(count)) % u64::from(keep)) as u32;
        if count > 0 {
            self.turns.insert(at, (comm, count));
        }
        self.phase = if self.turns.is_empty() { 0 } else { phase };
        count == 0
    }

    /// For a window whose base is so much later.
    pub fn rebase(&mut self, by: i32) {
        self.progress.rebase(by);
        self.phase -= if self.turns.is_empty() { 0 } else { by };
    }
}

/// What one track does to the counter of one clause.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Sum {
    #[default]
    Nothing,
    /// Its cues and their phases, up to a call that begins an exchange whatever came before. If it has such a
    /// call: how many more begin, and how it ends.
    Exchanges { head: Vec<(Cue, i32)>, rest: Option<(u32, Progress)> },
    /// How it ends if it begins with none. If it has one phase, that adds to what came before.
    Turns { only_phase: Option<i32>, end: Counter },
    /// For [`SharedSteps`]: by communicator and phase, ascending, how many collectives it has.
    Calls(Vec<((u32, i32), u32)>),
}

impl Sum {
    fn of<'a>(
        calls: &Calls,
        (tile, rank): (&Tile, RankId),
        entries: impl Iterator<Item = (&'a Action, i32)> + Clone,
        base: u32,
    ) -> Self {
        let Some((_, first_phase)) = entries.clone().next() else { return Self::Nothing };
        let selects =
            |(action, phase)| calls.selects(rank, action, base.wrapping_add_signed(phase));
        match calls.change {
            CallChange::Merge { .. } => {
                let mut cues = entries.map(|it| (calls.cue((it.0, tile), selects(it)), it.1));
                let (mut head, mut longest) = (Vec::<(Cue, i32)>::new(), Exchange::LONGEST);
                for (cue, phase) in cues.by_ref() {
                    let before = head.last_mut().filter(|it| it.1 == phase);
                    match before.and_then(|it| Some((it.0.then(cue)?, it))) {
                        Some((both, before)) => before.0 = both,
                        None => {
                            if head.last().is_some_and(|it| it.1 != phase) {
                                longest.take(Cue::NextStep);
                            }
                            head.push((cue, phase));
                        }
                    }
                    if longest.take(cue) == Standing::Begins {
                        let mut end = Progress { exchange: longest, phase };
                        let begun =
                            cues.filter(|it| end.take(it.0, it.1) == Standing::Begins).count();
                        return Self::Exchanges { head, rest: Some((begun as u32, end)) };
                    }
                    // What these do depends on where the exchange began.
                    if matches!(
                        cue,
                        Cue::Wait { is_selected: false, .. } | Cue::Post { awaited: 0, .. }
                    ) {
                        longest = Exchange::LONGEST;
                    }
                }
                Self::Exchanges { head, rest: None }
            }
            CallChange::Drop { .. } if calls.shared_steps.is_some() => {
                let own =
                    entries.filter(|it| !it.0.resumes && calls.selects_in_any_step(rank, it.0));
                let counts =
                    own.map(|(action, phase)| (action.comm, phase)).sorted().dedup_with_count();
                Self::Calls(counts.map(|(count, place)| (place, count as u32)).collect())
            }
            CallChange::Drop { keep: Some(keep) } => {
                let (mut end, mut only_phase) = (Counter::default(), Some(first_phase));
                entries.for_each(|entry @ (action, phase)| {
                    end.enter(phase);
                    only_phase = only_phase.filter(|&own| own == phase);
                    if !action.resumes && selects(entry) {
                        end.turn((action.comm, phase), 1, keep);
                    }
                });
                Self::Turns { only_phase, end }
            }
            _ => Self::Nothing,
        }
    }

    /// Says how many exchanges begin.
    fn apply(&self, change: CallChange, counter: &mut Counter) -> u32 {
        match (self, change) {
            (Self::Exchanges { head, rest }, CallChange::Merge { every }) => {
                let begins =
                    |it: &&(Cue, i32)| counter.progress.take(it.0, it.1) == Standing::Begins;
                let mut begun = head.iter().filter(begins).count() as u32;
                if let Some((more, end)) = *rest {
                    (begun, counter.progress) = (begun + more, end);
                }
                let count = u64::from(counter.postponed) + u64::from(begun);
                counter.postponed = (count % u64::from(every)) as u32;
                return begun;
            }
            (
                Self::Turns { only_phase: Some(phase), end },
                CallChange::Drop { keep: Some(keep) },
            ) => {
                counter.enter(*phase);
                for &(comm, count) in &end.turns {
                    counter.turn((comm, *phase), count, keep);
                }
            }
            (Self::Turns { end, .. }, _) => counter.clone_from(end),
            (Self::Calls(all), _) => {
                all.iter().for_each(|&((comm, _), count)| _ = counter.number(comm, count))
            }
            _ => {}
        }
        0
    }
}

/// A value for each rank, in the order of the shards. Equal neighbours are kept once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Runs<T>(Vec<(u32, T)>);

impl<T: PartialEq + Clone> Runs<T> {
    pub fn even(ranks: u32, value: T) -> Self {
        Self(vec![(ranks, value)])
    }

    fn push(&mut self, count: u32, value: T) {
        match self.0.last_mut() {
            Some(last) if last.1 == value => last.0 += count,
            _ => self.0.push((count, value)),
        }
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|run| &run.1)
    }

    pub fn each(&self) -> impl Iterator<Item = &T> {
        self.0.iter().flat_map(|(count, value)| std::iter::repeat_n(value, *count as usize))
    }

    pub fn map<U: PartialEq + Clone>(&self, to: impl Fn(&T) -> U) -> Runs<U> {
        let mut all = Runs(Vec::new());
        self.0.iter().for_each(|(count, value)| all.push(*count, to(value)));
        all
    }

    fn zip<U>(&self, others: &Runs<U>, mut to: impl FnMut(u32, &T, &U) -> T) -> Self {
        let (mut all, mut others, mut left) = (Self(Vec::new()), others.0.iter(), None);
        for (count, value) in &self.0 {
            let mut count = *count;
            while count > 0 {
                let (more, other) = (left.take().or_else(|| others.next().map(|it| (it.0, &it.1))))
                    .expect("both have all ranks");
                let both = count.min(more);
                all.push(both, to(both, value, other));
                (count, left) = (count - both, (more > both).then_some((more - both, other)));
            }
        }
        all
    }
}

impl<T: PartialEq + Clone> FromIterator<T> for Runs<T> {
    fn from_iter<I: IntoIterator<Item = T>>(values: I) -> Self {
        let mut all = Self(Vec::new());
        values.into_iter().for_each(|value| all.push(1, value));
        all
    }
}

/// By clause.
pub(super) type Counters = Vec<Runs<Counter>>;

/// What a window does to the counters, by clause.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sums(Vec<Runs<Sum>>);

impl Sums {
    /// A tile's part, by clause and track.
    pub fn of_tile(editor: &Editor, (tile, ranks): (&Tile, &[RankId]), base: u32) -> Vec<Vec<Sum>> {
        let of_clause = |calls| {
            let each = tile.track_spans().zip(ranks).map(|((spans, entries), &rank)| {
                let mut actions = &tile.action[entries];
                let entries = spans.iter().flat_map(move |span| {
                    let own = actions.split_off(..span.entries as usize).unwrap_or_default();
                    let phase = span.phase.0.wrapping_sub(base) as i32;
                    own.iter().map(move |&at| (&tile.actions[at as usize], phase))
                });
                Sum::of(calls, (tile, rank), entries, base)
            });
            each.collect()
        };
        editor.calls.iter().map(of_clause).collect()
    }

    pub fn runs(&self) -> usize {
        self.0.iter().map(Runs::len).sum()
    }

    /// For a clause with [`SharedSteps`], the counts of each run of like ranks: its first's place, a communicator, a phase and a count.
    pub fn calls(&self, clause: usize) -> impl Iterator<Item = (u32, u32, i32, u32)> {
        let runs = self.0[clause]
            .0
            .iter()
            .scan(0, |next, (ranks, sum)| Some((std::mem::replace(next, *next + ranks), sum)));
        runs.flat_map(|(first, sum)| {
            let all = if let Sum::Calls(all) = sum { &all[..] } else { &[] };
            all.iter().map(move |&((comm, phase), count)| (first, comm, phase, count))
        })
    }

    pub fn join(tiles: &[Vec<Vec<Sum>>]) -> Self {
        let of_clause = |at: usize| tiles.iter().flat_map(|own| &own[at]).cloned().collect();
        Self((0..tiles[0].len()).map(of_clause).collect())
    }
}

/// Goes through the windows in order.
pub(super) struct Chain {
    /// By clause and rank: the counter, and the last window so far in which an exchange began.
    all: Vec<Runs<(Counter, Option<u32>)>>,
    /// Of all ranks and merges.
    pub exchanges: u64,
}

impl Chain {
    pub fn new(clauses: usize, ranks: u32) -> Self {
        Self { all: vec![Runs::even(ranks, Default::default()); clauses], exchanges: 0 }
    }

    /// The next window's base is later `by` so much.
    pub fn add(&mut self, editor: &Editor, (window, by): (u32, i32), sums: &Sums) {
        for ((all, sums), calls) in self.all.iter_mut().zip(&sums.0).zip(&editor.calls) {
            *all = all.zip(sums, |ranks, (counter, last), sum| {
                let mut counter = counter.clone();
                let begun = sum.apply(calls.change, &mut counter);
                self.exchanges += u64::from(ranks) * u64::from(begun);
                counter.rebase(by);
                (counter, if begun > 0 { Some(window) } else { *last })
            });
        }
    }

    pub fn counters(&self) -> Counters {
        self.all.iter().map(|runs| runs.map(|own| own.0.clone())).collect()
    }

    pub fn last_windows(&self) -> Vec<Runs<Option<u32>>> {
        self.all.iter().map(|runs| runs.map(|own| own.1)).collect()
    }
}
