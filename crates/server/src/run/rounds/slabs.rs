//! Which windows get trials, where those end, and which of them may begin from a guess.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ripplecast_sim::{Checkpoint, Mark, Model};
use ripplecast_tile::WindowId;
use serde::{Deserialize, Serialize};

use super::chain::Start;
use crate::build::Row;
use crate::run::leader::Leader;
use crate::run::record;
use crate::run::state::State;
use crate::run::work::{Work, gaps};

/// A job needs some time to forget its start, and a task should outweigh its state.
const RANK_EVENTS: u64 = 500;
const SLAB_EVENTS: u64 = 250_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::run) struct Slabs {
    /// The windows that get trials, in order. Each range lies in one segment, and begins at a known start.
    pub scope: Vec<Range<u32>>,
    /// By window, the starts that are certain. That of a segment is `None`.
    pub known: BTreeMap<u32, Option<State>>,
    /// No trial goes on beyond one of these. With none, the scheduler chooses among the `guessed`.
    pub bounds: BTreeSet<u32>,
    pub guessed: BTreeSet<u32>,
    /// A change of start is followed for so many events, if it meets no mark. With none, only true starts are followed.
    pub reach_events: u64,
    /// Whether a slab that has no start is only unpacked.
    pub is_in_turn: bool,
    /// The cores that wait for each sweep, if the run does.
    pub waiting_cores: Option<u32>,
}

/// What a slab lies within.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Unit {
    /// A row of tiles, so that each of its holders can take it.
    Row,
    /// The rows that one server holds first, since a slab stays where it was unpacked.
    Home,
}

impl Slabs {
    /// The scope, bounds and known starts of some. Nothing starts from the last slab before a known start, so that
    /// gets a trial only if those `keep` their tallies.
    pub(super) fn of(model: &Model, work: &Work, slabs: &[Range<u32>], keep: bool) -> Self {
        let (mut own, ends) = (Self::default(), work.ends());
        let is_frail = |at: u32| ends.get(&at).is_some_and(State::is_only_cached);
        let known = |at: u32| match model.segment_of(WindowId(at)).start == at {
            true => Some(None),
            false => {
                work.starts.get(&at).or(ends.get(&at).filter(|_| !is_frail(at))).cloned().map(Some)
            }
        };
        for all in
            slabs.chunk_by(|last, next| last.end == next.start && known(next.start).is_none())
        {
            let (first, last) = (all[0].start, &all[all.len() - 1]);
            let end = if keep || is_frail(last.end) { last.end } else { last.start };
            own.known.extend(known(first).map(|start| (first, start)));
            own.bounds.extend(all.iter().map(|slab| slab.start));
            own.scope.extend((first < end).then_some(first..end));
        }
        own
    }

    pub(super) fn has(&self, window: u32) -> bool {
        self.scope_in(&(window..window + 1)).next().is_some()
    }

    pub fn scope_in(&self, windows: &Range<u32>) -> impl Iterator<Item = Range<u32>> + use<'_> {
        let Range { start, end } = *windows;
        let later = &self.scope[self.scope.partition_point(|own| own.end <= start)..];
        let own = later.iter().take_while(move |own| own.start < end);
        own.map(move |own| own.start.max(start)..own.end.min(end))
    }

    pub fn within(&self, windows: &Range<u32>) -> Self {
        let all = windows.start..=windows.end;
        Self {
            scope: self.scope_in(windows).collect(),
            known: self.known.range(all.clone()).map(|(&at, own)| (at, own.clone())).collect(),
            bounds: self.bounds.range(all.clone()).copied().collect(),
            guessed: self.guessed.range(all).copied().collect(),
            ..*self
        }
    }

    /// Its shape is that of no other state, since the leader has not read it.
    pub(super) fn known_start(&self, window: u32) -> Option<Start> {
        let state = self.known.get(&window)?.clone();
        let mark = state.as_ref().map_or(Mark::between_segments(window), |own| {
            let shape = *blake3::hash(&record::encode(own)).as_bytes();
            Mark { window, shape, times: own.times.clone() }
        });
        Some(Start { state, mark: Some(mark), repeated_events: 0, is_true: true })
    }

    /// The recorded start, if a trial may begin from that.
    pub fn guess(&self, model: &Model, window: u32) -> Option<Start> {
        if self.is_in_turn {
            return Some(Start::default());
        }
        let state = self.guessed.contains(&window).then(|| State::as_recorded(model, window))?;
        let after_cut = state.rest.is_none().then(|| Checkpoint::AfterCut(state.times.clone()));
        let mark = after_cut.map(|own| Mark::of(model, window, own).0);
        Some(Start { state: Some(state), mark, ..Start::default() })
    }
}

/// Divides what is left of some work into about so many slabs, and leaves out the segments that would be only one.
/// A slab lies within one `unit` unless those are very small, and it ends at a cut if one is near. A stretch whose end may be lost counts as left.
pub(super) fn divide(
    (leader, model): (&Leader<'_>, &Model),
    work: &Work,
    count: usize,
    unit: Unit,
) -> Vec<Range<u32>> {
    let least = SLAB_EVENTS.max(RANK_EVENTS * u64::from(model.plan().ranks()));
    let most = (leader.events(work.windows.clone()) / count.max(1) as u64).max(least);
    let (frail, done): (Vec<_>, Vec<_>) =
        work.done.iter().partition(|own| own.end.as_ref().is_some_and(State::is_only_cached));
    let mut done = Vec::from_iter(done.into_iter().map(|own| own.windows.clone()));
    done.sort_unstable_by_key(|own| own.start);
    let (mut slabs, frail) =
        (Vec::new(), BTreeSet::from_iter(frail.iter().map(|it| it.windows.end)));
    for gap in gaps(done.into_iter(), &work.windows) {
        let mut first = gap.start;
        while first < gap.end {
            let known = work.starts.range(first + 1..).next().map_or(gap.end, |own| *own.0);
            let part = first..model.segment_of(WindowId(first)).end.min(known).min(gap.end);
            let mut ends = BTreeSet::from_iter(frail.range(part.start + 1..part.end).copied());
            for end in even_ends((leader, model), &part, most, unit).filter(|&end| end < part.end) {
                if first < end && leader.events(first..end) >= least / 4 {
                    first = end;
                    ends.insert(end);
                }
            }
            if !ends.is_empty() || frail.contains(&part.end) {
                let ends = ends.into_iter().chain([part.end]);
                slabs
                    .extend(ends.scan(part.start, |at, end| Some(std::mem::replace(at, end)..end)));
            }
            first = part.end;
        }
    }
    slabs
}

/// Where slabs of about `most` events would end.
fn even_ends(
    (leader, model): (&Leader<'_>, &Model),
    part: &Range<u32>,
    most: u64,
    unit: Unit,
) -> impl Iterator<Item = u32> {
    let holder = |row: &Row| row.whole_holders().first().copied().filter(|_| unit == Unit::Home);
    let is_one = |last: &Row, next: &Row| holder(last).is_some() && holder(last) == holder(next);
    let units = Vec::from_iter(leader.placement.rows_in(part).chunk_by(is_one));
    units.into_iter().flat_map(move |rows| {
        let own =
            rows[0].windows.start.max(part.start)..rows[rows.len() - 1].windows.end.min(part.end);
        let count = ((leader.events(own.clone()) + most / 2) / most).clamp(1, own.len() as u64);
        let reach = (own.len() as u64 / count / 2) as u32;
        (1..=count).map(move |at| {
            let even = own.start + (own.len() as u64 * at / count) as u32;
            if at == count { even } else { nearest_cut(model, even, reach) }
        })
    })
}

fn nearest_cut(model: &Model, window: u32, reach: u32) -> u32 {
    let around = [model.fresh_start(WindowId(window)), model.fresh_end(WindowId(window))];
    let near = around.map(|own| own.0).into_iter().filter(|own| own.abs_diff(window) <= reach);
    near.min_by_key(|own| own.abs_diff(window)).unwrap_or(window)
}

/// The starts of one of every `stride` slabs, on as many servers as can be. The others wait for the slab before them,
/// so all cores have one, and none has two to run before either goes on.
pub(super) fn guessed(leader: &Leader<'_>, slabs: &[Range<u32>], stride: usize) -> BTreeSet<u32> {
    let holder = |slab: &Range<u32>| {
        leader.placement.row(WindowId(slab.start)).whole_holders().first().copied()
    };
    let mut guesses = BTreeMap::<_, usize>::new();
    let choose = |some: &[Range<u32>]| {
        let slab = some.iter().min_by_key(|own| guesses.get(&holder(own)).copied())?;
        *guesses.entry(holder(slab)).or_default() += 1;
        Some(slab.start)
    };
    slabs.chunks(stride).filter_map(choose).collect()
}
