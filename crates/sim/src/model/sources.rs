//! A variant's sources of noise, as the ranks of one shard meet them.

use std::ops::Range;

use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_tile::{GraphPlan, Phase, ShardId, WindowId};
use ripplecast_trace::{Nanos, RankId};

use super::{Model, Rule, Rules};
use crate::digest::salt;
use crate::noise::{self, Detours, Draw, Origin, Pattern, Sharing, Source};
use crate::scenario::changes::Change;
use crate::vector::{Lanes, Narrow, Single, Vector, Word};

/// Whether all of some rules' sources can be [drawn from waits](crate::noise::Source). Beside one that lies on
/// the clock that gains nothing. Ranks that share detours see each other's, and between two ranges of steps a rank may
/// be in the same detour still.
pub(super) fn suit_waits(plan: &GraphPlan, rules: &[Rule], patterns: &[Pattern]) -> bool {
    let suits = |(rule, pattern): (&Rule, &Pattern)| {
        matches!(rule.change, Change::Jitter { sharing: Sharing::Rank, .. })
            && rule.selection.has_unbroken_steps(plan)
            && pattern.suits_waits()
    };
    rules.iter().zip(patterns).all(suits)
}

impl Rules {
    /// Whether it has noise, and that is drawn from waits.
    #[inline(always)]
    pub fn draws_from_waits(&self) -> bool {
        self.patterns.first().is_some_and(|own| own.of_waits().is_some())
    }

    /// Those that are drawn from waits, which are all or none.
    #[inline(always)]
    pub fn sources(&self) -> impl Iterator<Item = Source> {
        self.patterns.iter().map_while(Pattern::of_waits)
    }

    /// Adds a shard's detours as it enters a window, by bundle and then by source, unless it has no noise.
    /// Its `state` is its draws and clocks, and the time from which the lanes count.
    #[inline(always)]
    pub fn begin_detours<N: Narrow, W: Word>(
        &self,
        (model, window, shard): (&Model, WindowId, ShardId),
        state: (&[Draw], &[Nanos], i64),
        all: &mut Vec<Detours<W>>,
    ) {
        let (plan, sources) = (&**model.plan(), self.patterns.len());
        if self.in_shard(shard).next().is_none_or(|(at, _)| at >= sources) {
            return;
        }
        let key = |source| (source, self.source_key(source, model.recorded_start(window)));
        let keys = Vec::from_iter((0..sources).map(key));
        let follows_cut = window.0 > 0 && plan.windows[window.index() - 1].cut;
        for ranks in plan.shards[shard.index()].ranks.chunks(LANES) {
            for &key in &keys {
                let (key, noisy) = self.noise_keys::<N>((plan, ranks), key);
                all.push(match self.draws_from_waits() {
                    true => Detours::undrawn(key, noisy, follows_cut),
                    false => Detours::new(key, noisy),
                });
            }
        }
        Detours::restore_all(all, sources, state);
    }

    /// Tells a bundle's sources that some lanes have entered `phases` at `now_ns`.
    #[inline(always)]
    pub fn enter_phases<V: Vector>(
        &self,
        (detours, zero_ns): (&mut [Detours<V::Word>], i64),
        phases: &Lanes<i32>,
        now_ns: V,
        mask: Mask,
    ) {
        for ((source, rule), own) in self.sources().zip(&self.rules).zip(detours) {
            let mut outside = 0;
            if rule.selection.limits()[1] {
                for lane in lanes_of(mask) {
                    let phase = Phase(phases.0[lane] as u32);
                    outside |= Mask::from(!rule.selection.has_any_phase(phase, phase)) << lane;
                }
                own.leave_phases(outside);
            }
            own.enter_phases(
                (source, zero_ns),
                V::Narrow::load(phases, mask),
                now_ns,
                mask & !outside,
            );
        }
    }
}

impl Model {
    /// Whether its noise is drawn from the ends of waits, and so does not depend on the clock.
    pub fn draws_from_waits(&self) -> bool {
        self.variants[0].draws_from_waits()
    }

    /// For each variant, the periods of its noise: a start that is later by a multiple of them all gives an end that is
    /// as much later. `None` if it has random noise on the clock, for which no offset does.
    pub fn periods_ns(&self) -> Option<Vec<Vec<i64>>> {
        let period_ns = |own: &Pattern| match own {
            Pattern::Cycle(cycle) => Some(cycle.period_ns),
            Pattern::Random { .. } => None,
        };
        let of_variant = |own: &Rules| {
            own.patterns.iter().filter(|it| it.of_waits().is_none()).map(period_ns).collect()
        };
        self.variants.iter().map(of_variant).collect()
    }

    /// All that a variant's noise can tell of a state's offset, which is `time`. No rank's clock is before `earliest`.
    pub(crate) fn clock(&self, variant: usize, time: Nanos, earliest: Nanos) -> Vec<i64> {
        let of_source = |own: &Pattern| match own {
            Pattern::Cycle(cycle) => time.0.rem_euclid(cycle.period_ns),
            // Its first draws leave out what would start before the segment.
            &Pattern::Random { from_waits: true, detour_ns, .. } => earliest.0.min(detour_ns),
            Pattern::Random { .. } => time.0,
        };
        self.variants[variant].patterns.iter().map(of_source).collect()
    }

    /// Whether a random source's detours may be under way as a segment begins.
    pub fn begins_within_detours(&self, source: usize) -> bool {
        matches!(self.variants[0].patterns[source], Pattern::Random { lead_ns: 1.., .. })
    }

    fn key_of(&self, source: usize, rank: RankId, window: WindowId) -> Option<Lanes<i32>> {
        let rules = &self.variants[0];
        let key = (source, rules.source_key(source, self.recorded_start(window)));
        let (key, noisy) = rules.noise_keys::<Single<i32>>((&self.plan, &[rank]), key);
        (noisy != 0).then_some(key)
    }

    /// One source's detours for a rank, in order, on the clock of the segment that holds `window`.
    /// Sources are numbered as the `--jitter` clauses are.
    ///
    /// # Panics
    /// If it [draws from waits](Self::draws_from_waits).
    pub fn detours(
        &self,
        source: usize,
        rank: RankId,
        window: WindowId,
    ) -> impl Iterator<Item = Range<Nanos>> {
        assert!(!self.draws_from_waits(), "this noise has no clock");
        let pattern = &self.variants[0].patterns[source];
        let all = self.key_of(source, rank, window).map(|key| noise::each_detour(pattern, key));
        all.into_iter().flatten().map(|ns| Nanos(ns.start)..Nanos(ns.end))
    }

    /// The same if it does: counted from the end of the wait of the rank's event with a number, or else from
    /// its entry into a phase. None has been left out yet.
    pub fn drawn_detours(
        &self,
        (source, rank, window): (usize, RankId, WindowId),
        from: Result<u64, Phase>,
    ) -> impl Iterator<Item = Range<Nanos>> {
        let pattern = &self.variants[0].patterns[source];
        let origin = match from {
            Ok(event) => Origin::Wait(salt(Single(rank.0 as i32)) + Single(event as i32)),
            Err(phase) => Origin::Phase(Single(phase.0 as i32)),
        };
        let own = pattern.of_waits().zip(self.key_of(source, rank, window));
        let starts_ns = own.into_iter().flat_map(move |(own, key)| own.starts_ns(key, origin));
        let detour_ns = pattern.longest().0;
        starts_ns.map(move |ns| Nanos(ns)..Nanos(ns + detour_ns))
    }
}
