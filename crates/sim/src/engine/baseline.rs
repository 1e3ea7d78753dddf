//! What the run as recorded keeps so that another can leave most tiles unread.
//!
//! Sums can be corrected by a tile's difference alone. Maxima cannot, so for each it keeps the shards
//! that came highest. All times are on the recorded clock.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_tile::program::{Code, Cut, LANES, lanes_of};
use ripplecast_tile::{Arrival, Phase, RegionId, ShardId, WaitKind, WindowId};
use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};

use super::SimError;
use super::accounts::Booked;
use super::levels::Staged;
use super::tile_run::{Setting, TileRun};
use crate::Digest;

const KEPT_SHARDS: usize = 12;

/// The shards with the greatest values, greatest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Top<T> {
    values: Vec<(T, ShardId)>,
    is_cut_short: bool,
}

impl<T> Default for Top<T> {
    fn default() -> Self {
        Self { values: Vec::new(), is_cut_short: false }
    }
}

impl<T: Copy + Ord> Top<T> {
    fn add(&mut self, value: T, shard: ShardId) {
        let at = self.values.partition_point(|&own| own > (value, shard));
        self.values.insert(at, (value, shard));
        self.is_cut_short |= self.values.len() > KEPT_SHARDS;
        self.values.truncate(KEPT_SHARDS);
    }

    fn merge(&mut self, other: Self) {
        self.is_cut_short |= other.is_cut_short;
        other.values.into_iter().for_each(|(value, shard)| self.add(value, shard));
    }

    /// The greatest of all shards, given that of the `changed` ones. `moved` brings a recorded value
    /// onto their clock. It fails if the answer may lie among the shards that were not kept.
    pub fn greatest(
        &self,
        (changed, of_changed): (&dyn Fn(ShardId) -> bool, Option<T>),
        moved: impl Fn(T) -> T,
    ) -> Result<Option<T>, SimError> {
        let unchanged = self.values.iter().find(|&&(_, shard)| !changed(shard));
        let least = self.values.last().map(|&(value, _)| moved(value));
        match unchanged {
            None if self.is_cut_short && of_changed < least => Err(SimError::TooWide),
            _ => Ok(of_changed.max(unchanged.map(|&(value, _)| moved(value)))),
        }
    }
}

/// A wait's length, its rank and the rank that it waited for, ordered as [`crate::LongestWait`] is.
pub(super) type Wait = (Nanos, Reverse<RankId>, RankId);
/// An entry into a cut. The earliest is the greatest.
pub(super) type Entry = Reverse<(Nanos, RankId)>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct PhaseTops {
    pub ends: Top<Nanos>,
    pub longest: Top<Wait>,
}

/// The phase, region and kind of wait with which a rank is in a cut.
pub(super) type Call = (Phase, RegionId, WaitKind);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct CutTops {
    pub first: Top<Entry>,
    pub last: Top<Arrival>,
    /// The waiting of all ranks, and what one nanosecond more of it for each adds to the digest.
    pub waited: Nanos,
    pub weights: Digest,
    /// Up to two of those that differ.
    pub calls: Vec<Call>,
}

/// A window up to one of its cuts, or after the last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Section {
    /// Without the wait for the cut.
    pub phases: BTreeMap<Phase, PhaseTops>,
    pub cut: Option<CutTops>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Baseline {
    pub(super) windows: BTreeMap<WindowId, Vec<Section>>,
}

/// How one tile's ranks entered a cut.
pub(super) struct Entries {
    pub first: Entry,
    pub last: Arrival,
    calls: Vec<Call>,
}

impl Entries {
    /// The tile's next stage is that in which they wait.
    pub fn of(setting: Setting<'_>, tile: &Staged, cut: Cut) -> Self {
        let wiring = tile.wiring();
        let ranks = &setting.model.plan().shards[setting.shard.index()].ranks;
        let entries = ranks.iter().enumerate().map(|(track, &rank)| (tile.run.clock(track), rank));
        let (mut bundle, mut calls) = (0, Vec::new());
        let end = wiring.stages[tile.stage].instructions;
        for instruction in &wiring.instructions[tile.cursor.instruction as usize..end as usize] {
            if instruction.code == Code::Row {
                bundle = instruction.operand as usize;
            } else if instruction.code == Code::Cut {
                let region = wiring.classes[instruction.operand as usize].region;
                let phases =
                    lanes_of(instruction.mask).map(|lane| tile.run.place(bundle * LANES + lane).0);
                phases.for_each(|phase| note(&mut calls, (phase, region, instruction.kind)));
            }
        }
        Self {
            first: Reverse(entries.min().unwrap_or_default()),
            last: tile.run.memory.get(cut.own_last),
            calls,
        }
    }
}

fn note(calls: &mut Vec<Call>, call: Call) {
    if calls.len() < 2 && !calls.contains(&call) {
        calls.push(call);
    }
}

impl Baseline {
    /// Leaves out all other windows.
    pub fn retain(&mut self, windows: &Range<u32>) {
        self.windows.retain(|window, _| windows.contains(&window.0));
    }

    pub fn merge(&mut self, other: Self) {
        for (window, sections) in other.windows {
            for (index, Section { phases, cut }) in sections.into_iter().enumerate() {
                let own = self.section(window, index);
                for (phase, tops) in phases {
                    let own = own.phases.entry(phase).or_default();
                    own.ends.merge(tops.ends);
                    own.longest.merge(tops.longest);
                }
                if let Some(cut) = cut {
                    let own = own.cut.get_or_insert_default();
                    own.first.merge(cut.first);
                    own.last.merge(cut.last);
                    own.add(cut.waited, cut.weights, &cut.calls);
                }
            }
        }
    }

    fn section(&mut self, window: WindowId, index: usize) -> &mut Section {
        let sections = self.windows.entry(window).or_default();
        sections.resize_with(sections.len().max(index + 1), Section::default);
        &mut sections[index]
    }

    pub(super) fn add_section(&mut self, setting: Setting<'_>, index: usize, booked: &Booked) {
        let start = setting.model.recorded_start(setting.window);
        let section = self.section(setting.window, index);
        for (phase, outline) in &booked.phases {
            let (tops, wait) = (section.phases.entry(*phase).or_default(), outline.longest);
            tops.ends.add(start + outline.end, setting.shard);
            if wait.length > Nanos::ZERO {
                tops.longest.add((wait.length, Reverse(wait.rank), wait.cause), setting.shard);
            }
        }
    }

    /// `booked` has the wait for the cut, which the tile has just passed.
    pub(super) fn add_cut(
        &mut self,
        setting: Setting<'_>,
        index: usize,
        Entries { first: Reverse((time, rank)), last, calls }: Entries,
        (run, booked): (&TileRun, &Booked),
    ) {
        let start = setting.model.recorded_start(setting.window);
        let cut = self.section(setting.window, index).cut.get_or_insert_default();
        cut.first.add(Reverse((start + time, rank)), setting.shard);
        cut.last.add(Arrival { time: start + last.time, ..last }, setting.shard);
        let mut weights = Digest::default();
        for (track, &rank) in
            setting.model.plan().shards[setting.shard.index()].ranks.iter().enumerate()
        {
            let (phase, event) = run.place(track);
            weights.add_wait(rank, event.into(), 1);
            weights.add_phase(rank, phase, 1);
        }
        cut.add(booked.phases.iter().map(|(_, own)| own.waits.total()).sum(), weights, &calls);
    }
}

impl CutTops {
    fn add(&mut self, waited: Nanos, weights: Digest, calls: &[Call]) {
        self.waited += waited;
        self.weights += weights;
        calls.iter().for_each(|&call| note(&mut self.calls, call));
    }
}
