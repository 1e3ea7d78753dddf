//! What a shard takes from one window into the next.
//!
//! Nothing is in flight between windows, so the states of all shards make a consistent checkpoint.

use std::collections::BTreeMap;

use bytes::Bytes;
use ripplecast_tile::{Arrival, Decoder, GraphPlan, Inputs, Program, RegionId, ShardId, WindowId};
use ripplecast_trace::{Nanos, RankId, with_newer_instructions};
use serde::{Deserialize, Serialize};

use super::SimError;
use crate::noise::{Detours, Draw};

pub(super) const STALE: SimError = SimError::Inconsistent("a checkpoint does not fit the graph");

/// A node, the end of the last booking that its NIC has forgotten, and from when to when it is booked.
pub(super) type Calendar = (u32, Option<i64>, Vec<[i64; 2]>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardState {
    /// For each track.
    #[serde(with = "super::packed_state::times")]
    pub(super) clocks: Vec<Nanos>,
    /// The same, or empty if no slow-down has left any.
    pub(super) fractions: Vec<i64>,
    #[serde(with = "super::packed_state::arrivals")]
    pub(super) carried: Vec<Arrival>,
    /// Under model costs, for each node that has its first rank here.
    pub(super) nics: Vec<Calendar>,
    /// Of noise that is drawn from waits.
    #[serde(with = "super::packed_state::draws")]
    pub(crate) draws: Vec<Draw>,
    /// Of noise on the clock, by bundle and then by source. It is only a cache, and may be empty.
    #[serde(skip)]
    pub(super) detours: Vec<Detours>,
}

impl ShardState {
    /// All that single events' times follow from.
    pub(crate) fn for_detail(&self) -> Self {
        Self {
            clocks: self.clocks.clone(),
            fractions: self.fractions.clone(),
            carried: self.carried.clone(),
            draws: self.draws.clone(),
            ..Self::default()
        }
    }

    pub(crate) fn clocks(&self) -> &[Nanos] {
        &self.clocks
    }

    /// One for each track.
    pub(crate) fn all_fractions(&self) -> Vec<i64> {
        let mut fractions = self.fractions.clone();
        fractions.resize(self.clocks.len(), crate::effects::HALF);
        fractions
    }

    fn delay(&mut self, by: Nanos) {
        self.clocks.iter_mut().for_each(|clock| *clock += by);
        self.carried.iter_mut().for_each(|value| *value = value.later(by));
        self.detours.clear();
    }

    /// The earliest of its times, and the latest.
    pub(super) fn bounds_ns(&self) -> (i64, i64) {
        let widen = |(first, last): (i64, i64), time: Nanos| (first.min(time.0), last.max(time.0));
        with_newer_instructions(
            #[inline(always)]
            || {
                let mut bounds = (i64::MAX, i64::MIN);
                for own in &self.carried {
                    bounds = widen(bounds, own.time);
                }
                self.clocks.iter().copied().fold(bounds, widen)
            },
        )
    }

    /// As the recording entered a tile, moved by `offset`.
    pub(super) fn recorded(program: &Program, inputs: &Inputs, offset: Nanos) -> Self {
        let carried = &inputs.slots[..program.wiring.carried as usize];
        Self {
            clocks: inputs.began.iter().map(|&time| time + offset).collect(),
            carried: carried.iter().map(|value| value.later(offset)).collect(),
            ..Self::default()
        }
    }

    /// At the trace's start, or else just after a cut that was over at `time`.
    pub(super) fn fresh(plan: &GraphPlan, shard: ShardId, window: WindowId, time: Nanos) -> Self {
        let ranks = &plan.shards[shard.index()].ranks;
        if window.0 == 0 {
            let clocks = ranks.iter().map(|rank| plan.rank_start[rank.index()]).collect();
            return Self { clocks, ..Self::default() };
        }
        Self { clocks: vec![time; ranks.len()], carried: vec![after_cut(time)], ..Self::default() }
    }
}

/// The one value that is carried over a cut.
pub(super) fn after_cut(time: Nanos) -> Arrival {
    Arrival { time, rank: RankId::NONE, region: RegionId(0) }
}

/// How one variant differs from the recording between two windows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Wave {
    /// From the recorded clock to the segment's, for all shards but those in `states`.
    pub(super) offset: Nanos,
    pub(super) states: BTreeMap<ShardId, ShardState>,
}

impl Wave {
    /// A shard's state, given the tile that it enters, as far as its inputs.
    pub(super) fn state(
        &self,
        shard: ShardId,
        (decoder, tile): (&mut Decoder, &Bytes),
    ) -> Result<ShardState, SimError> {
        if let Some(state) = self.states.get(&shard) {
            return Ok(state.clone());
        }
        let (program, inputs) = decoder.inputs(shard, tile)?;
        Ok(ShardState::recorded(&program, &inputs, self.offset))
    }
}

/// All that a shard takes over a cut, if its noise is drawn from waits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Draws(#[serde(with = "super::packed_state::draws")] Vec<Draw>);

/// The state at the start of a window, on its segment's clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Checkpoint {
    /// For each variant, the end of the cut before a window that needs nothing else from the past.
    AfterCut(Vec<Nanos>),
    /// For some shards, their state in each variant.
    Shards(BTreeMap<ShardId, Vec<ShardState>>),
    /// For each variant. The rest is in the window's tiles.
    Waves(Vec<Wave>),
    /// The same as `AfterCut`, with the draws of at least one shard, by variant and shard.
    AfterNoisyCut(Vec<Nanos>, BTreeMap<(u32, ShardId), Draws>),
}

impl Checkpoint {
    /// Takes each variant's time, and its shards' draws.
    pub(super) fn after_cut<D: Iterator<Item = (ShardId, Vec<Draw>)>>(
        variants: impl Iterator<Item = (Nanos, D)>,
    ) -> Self {
        let (mut times, mut all) = (Vec::new(), BTreeMap::new());
        for (variant, (time, draws)) in (0..).zip(variants) {
            times.push(time);
            let draws = draws.filter(|(_, own)| !own.is_empty());
            all.extend(draws.map(|(shard, own)| ((variant, shard), Draws(own))));
        }
        if all.is_empty() { Self::AfterCut(times) } else { Self::AfterNoisyCut(times, all) }
    }

    /// How each variant differs from the recording before a window, unless it has whole shards.
    pub(super) fn waves(&self, plan: &GraphPlan, window: WindowId) -> Option<Vec<Wave>> {
        let (times, draws) = match self {
            Self::Shards(_) => return None,
            Self::Waves(waves) => return Some(waves.clone()),
            Self::AfterCut(times) => (times, None),
            Self::AfterNoisyCut(times, draws) => (times, Some(draws)),
        };
        let wave = |&time| Wave { offset: time - plan.window_start(window), ..Wave::default() };
        let mut waves = Vec::from_iter(times.iter().map(wave));
        for &(variant, shard) in draws.into_iter().flat_map(BTreeMap::keys) {
            let state = self.restore(plan, (window, shard), variant as usize).ok()?;
            waves[variant as usize].states.insert(shard, state);
        }
        Some(waves)
    }

    /// Adds the part of other shards.
    pub fn merge(&mut self, other: Self) {
        match (self, other) {
            (Self::Shards(own), Self::Shards(other)) => own.extend(other),
            (Self::AfterNoisyCut(_, own), Self::AfterNoisyCut(_, other)) => own.extend(other),
            (own @ Self::AfterCut(_), other @ Self::AfterNoisyCut(..)) => *own = other,
            _ => {}
        }
    }

    /// Takes one time off all those of each variant, so that states which differ only by such an offset
    /// become equal. [`Self::later`] undoes it.
    pub fn take_times(&mut self) -> Vec<Nanos> {
        let times = match self {
            Self::AfterCut(times) | Self::AfterNoisyCut(times, _) => times.clone(),
            Self::Waves(waves) => waves.iter().map(|wave| wave.offset).collect(),
            Self::Shards(shards) => {
                let first = shards.values().take(1).flatten();
                first.map(|own| own.clocks.first().copied().unwrap_or_default()).collect()
            }
        };
        self.delay(&Vec::from_iter(times.iter().map(|&time| Nanos::ZERO - time)));
        times
    }

    /// For each variant, a time that no rank's clock is before.
    pub(super) fn earliest(&self, plan: &GraphPlan, window: WindowId) -> Vec<Nanos> {
        let first = |own: &ShardState| own.clocks.iter().copied().min();
        match self {
            Self::AfterCut(times) | Self::AfterNoisyCut(times, _) => times.clone(),
            Self::Waves(waves) => {
                let cut = (0..window.0).rfind(|&at| plan.windows[at as usize].cut);
                let cut = cut.map(|at| plan.window_start(WindowId(at + 1)));
                let recorded = cut.or(plan.rank_start.iter().copied().min()).unwrap_or_default();
                let of_wave = |own: &Wave| {
                    own.states.values().filter_map(first).fold(recorded + own.offset, Ord::min)
                };
                waves.iter().map(of_wave).collect()
            }
            Self::Shards(shards) => {
                let of_variant = |at| shards.values().filter_map(|own| first(&own[at])).min();
                let variants = 0..shards.values().next().map_or(0, Vec::len);
                variants.map(|at| of_variant(at).unwrap_or_default()).collect()
            }
        }
    }

    /// By so much in each variant. It leaves the bookings of NICs alone.
    pub fn later(mut self, by: &[Nanos]) -> Self {
        self.delay(by);
        self
    }

    fn delay(&mut self, by: &[Nanos]) {
        match self {
            Self::AfterCut(times) | Self::AfterNoisyCut(times, _) => {
                times.iter_mut().zip(by).for_each(|(time, &by)| *time += by)
            }
            Self::Shards(shards) => {
                let all = shards.values_mut().flat_map(|own| own.iter_mut().zip(by));
                all.for_each(|(own, &by)| own.delay(by));
            }
            Self::Waves(waves) => {
                for (wave, &by) in waves.iter_mut().zip(by) {
                    wave.offset += by;
                    wave.states.values_mut().for_each(|own| own.delay(by));
                }
            }
        }
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        let bytes = |own: &ShardState| {
            8 * size_of_val(&*own.clocks) + size_of_val(&*own.carried) + size_of_val(&*own.draws)
        };
        match self {
            Self::AfterCut(_) => 0,
            Self::AfterNoisyCut(_, all) => all.values().map(|own| size_of_val(&*own.0)).sum(),
            Self::Shards(shards) => shards.values().flatten().map(bytes).sum(),
            Self::Waves(waves) => waves.iter().flat_map(|own| own.states.values()).map(bytes).sum(),
        }
    }

    pub fn is_whole(&self, plan: &GraphPlan) -> bool {
        !matches!(self, Self::Shards(shards) if shards.len() != plan.shards.len())
    }

    pub(super) fn restore(
        &self,
        plan: &GraphPlan,
        (window, shard): (WindowId, ShardId),
        variant: usize,
    ) -> Result<ShardState, SimError> {
        let state = match self {
            Self::AfterCut(times) => {
                times.get(variant).map(|&time| ShardState::fresh(plan, shard, window, time))
            }
            Self::AfterNoisyCut(times, all) => times.get(variant).map(|&time| ShardState {
                draws: all.get(&(variant as u32, shard)).map_or(Vec::new(), |own| own.0.clone()),
                ..ShardState::fresh(plan, shard, window, time)
            }),
            Self::Shards(shards) => shards.get(&shard).and_then(|all| all.get(variant)).cloned(),
            Self::Waves(_) => None,
        };
        state.ok_or(STALE)
    }
}
