//! Which exchange or collective of its rank a call belongs to.
//!
//! That depends on all windows before. So each window is [summed up](Sums) by itself, and the sums
//! are chained into the [`Counters`] with which any window begins.

use ripplecast_tile::{Action, Tile};
use ripplecast_trace::{Op, RankId};
use serde::{Deserialize, Serialize};

use super::editor::{Calls, Editor};
use super::entry::is_call;
use crate::scenario::reshaping::CallChange;

/// How far a rank is in an exchange.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Progress {
    #[default]
    Outside,
    /// It has requests open.
    Posted,
    /// It has made only blocking calls, in this phase.
    Blocked(i32),
    Waited,
}

/// Where an entry stands among the selected exchanges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    NoCall,
    OtherCall,
    Begins,
    Continues,
    /// A wait that other calls or compute part from the exchange that it ends.
    LateWait,
}

impl Standing {
    pub fn is_selected(self) -> bool {
        !matches!(self, Self::NoCall | Self::OtherCall)
    }
}

impl Progress {
    /// Blocking calls stay in a row over compute in the regions that the clause names, such as packing.
    #[inline]
    pub fn take(
        &mut self,
        calls: &Calls,
        (action, phase): (&Action, i32),
        is_selected: bool,
    ) -> Standing {
        if matches!(*self, Self::Blocked(own) if own != phase) {
            *self = Self::Outside;
        }
        let (op, before) = (action.op, *self);
        // A local call, such as `MPI_Pack`, counts as compute.
        if !is_call(op) || op == Op::Other {
            let parts = matches!(op, Op::Compute | Op::Other)
                && !calls.selection.names_region(action.region);
            *self = if parts && before != Self::Posted { Self::Outside } else { before };
            return Standing::NoCall;
        }
        let waits = matches!(op, Op::Wait | Op::Test);
        let standing = match before {
            Self::Outside if action.resumes => return Standing::OtherCall,
            _ if action.resumes && op != Op::Test => return Standing::Continues,
            _ if action.resumes => Standing::Continues,
            Self::Posted if waits => Standing::Continues,
            _ if !is_selected => Standing::OtherCall,
            _ if matches!(op, Op::Collective(_)) => Standing::Begins,
            Self::Outside if waits => Standing::LateWait,
            Self::Outside | Self::Waited if !waits => Standing::Begins,
            _ => Standing::Continues,
        };
        *self = match op {
            _ if standing == Standing::OtherCall => Self::Outside,
            // A test may have failed.
            Op::Test if before == Self::Posted && action.edges | action.completes == 0 => before,
            Op::Wait | Op::Test | Op::Collective(_) => Self::Waited,
            Op::Isend | Op::Issend | Op::Ibsend | Op::Irecv | Op::Start | Op::Icollective(_) => {
                Self::Posted
            }
            _ if before == Self::Posted => before,
            _ => Self::Blocked(phase),
        };
        standing
    }

    pub fn rebase(&mut self, by: i32) {
        if let Self::Blocked(phase) = self {
            *phase -= by;
        }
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
}

impl Counter {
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
    /// For each way to begin, how many exchanges begin and how it ends.
    Exchanges { first_phase: i32, from: [(u32, Progress); 4] },
    /// How it ends if it begins with none. If it has one phase, that adds to what came before.
    Turns { only_phase: Option<i32>, end: Counter },
}

impl Sum {
    fn of<'a>(
        calls: &Calls,
        rank: RankId,
        mut entries: impl Iterator<Item = (&'a Action, i32)> + Clone,
        base: u32,
    ) -> Self {
        let Some((_, first_phase)) = entries.clone().next() else { return Self::Nothing };
        let selects =
            |(action, phase)| calls.selects(rank, action, base.wrapping_add_signed(phase));
        match calls.change {
            CallChange::Merge { .. } => {
                use Progress::*;
                let mut from = [Outside, Posted, Blocked(first_phase), Waited].map(|it| (0, it));
                let take = |(begun, progress): &mut (u32, Progress), entry| {
                    *begun +=
                        u32::from(progress.take(calls, entry, selects(entry)) == Standing::Begins);
                };
                // The four soon go alike.
                while from.iter().any(|own| own.1 != from[0].1)
                    && let Some(entry) = entries.next()
                {
                    from.iter_mut().for_each(|own| take(own, entry));
                }
                if from.iter().all(|own| own.1 == from[0].1) {
                    let mut rest = (0, from[0].1);
                    entries.for_each(|entry| take(&mut rest, entry));
                    from = from.map(|own| (own.0 + rest.0, rest.1));
                }
                Self::Exchanges { first_phase, from }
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

    /// Says whether any exchange begins.
    fn apply(&self, change: CallChange, counter: &mut Counter) -> bool {
        match (self, change) {
            (Self::Exchanges { first_phase, from }, CallChange::Merge { every }) => {
                let begun;
                (begun, counter.progress) = from[match counter.progress {
                    Progress::Posted => 1,
                    Progress::Blocked(phase) if phase == *first_phase => 2,
                    Progress::Waited => 3,
                    _ => 0,
                }];
                let count = u64::from(counter.postponed) + u64::from(begun);
                counter.postponed = (count % u64::from(every)) as u32;
                return begun > 0;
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
            _ => {}
        }
        false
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

    fn zip<U>(&self, others: &Runs<U>, to: impl Fn(&T, &U) -> T) -> Self {
        let (mut all, mut others, mut left) = (Self(Vec::new()), others.0.iter(), None);
        for (count, value) in &self.0 {
            let mut count = *count;
            while count > 0 {
                let (more, other) = (left.take().or_else(|| others.next().map(|it| (it.0, &it.1))))
                    .expect("both have all ranks");
                let both = count.min(more);
                all.push(both, to(value, other));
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
                Sum::of(calls, rank, entries, base)
            });
            each.collect()
        };
        editor.calls.iter().map(of_clause).collect()
    }

    pub fn runs(&self) -> usize {
        self.0.iter().map(Runs::len).sum()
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
}

impl Chain {
    pub fn new(clauses: usize, ranks: u32) -> Self {
        Self { all: vec![Runs::even(ranks, Default::default()); clauses] }
    }

    /// The next window's base is later `by` so much.
    pub fn add(&mut self, editor: &Editor, (window, by): (u32, i32), sums: &Sums) {
        for ((all, sums), calls) in self.all.iter_mut().zip(&sums.0).zip(&editor.calls) {
            *all = all.zip(sums, |(counter, last), sum| {
                let mut counter = counter.clone();
                let begins = sum.apply(calls.change, &mut counter);
                counter.rebase(by);
                (counter, if begins { Some(window) } else { *last })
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
