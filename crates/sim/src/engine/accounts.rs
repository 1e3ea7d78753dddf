//! Where the time went: by span while a tile runs, and by rank, region and node for a partition.

use std::collections::BTreeMap;

use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_tile::{GraphPlan, Phase, RegionId, ShardId, WaitKind, WindowId};
use ripplecast_trace::{Nanos, RankId};

use super::tile_run::Bundle;
use crate::digest::weighted;
use crate::vector::{Lanes, Single, Vector, prefetch};
use crate::{Digest, LongestWait, PhaseOutline, Probe, RankTotals, RegionTotals, Totals, Waits};

pub(super) type ByKind = [Lanes; WaitKind::COUNT];

/// What the edges of a wait come to.
pub(super) struct Causes<V> {
    pub ready: V,
    /// The latest start of a cause, or else of the wait itself, and that cause's slot.
    pub latest: V,
    pub slot: V,
    /// A bit for each [`WaitKind`] among the edges.
    pub kinds: u8,
}

#[derive(Clone, Debug, Default)]
struct BundleTotals {
    waits: [Lanes; WaitKind::COUNT],
    busy_ns: Lanes,
}

/// A partition's running totals, in the form that is cheapest to add to.
#[derive(Debug)]
pub(super) struct Ledger {
    plan: std::sync::Arc<GraphPlan>,
    pub regions: Vec<RegionTotals>,
    /// By rank, for the whole trace, since the cause of a wait can be any rank. One more is for none.
    caused_ns: Vec<i64>,
    /// By shard and bundle. Empty for a shard that has booked nothing.
    ranks: Vec<Vec<BundleTotals>>,
    /// A node may stand here more than once.
    heat: BTreeMap<Phase, Vec<(u32, Nanos)>>,
    /// Room for the latest cause of each kind, for a wait that has several.
    pub by_kind: Box<ByKind>,
    pub probe: Option<Probe>,
}

impl Ledger {
    pub fn new(plan: &std::sync::Arc<GraphPlan>) -> Self {
        Self {
            plan: plan.clone(),
            regions: vec![RegionTotals::default(); plan.regions.len()],
            caused_ns: vec![0; plan.rank_node.len() + 1],
            ranks: vec![Vec::new(); plan.shards.len()],
            heat: BTreeMap::new(),
            by_kind: Box::default(),
            probe: None,
        }
    }

    pub fn probed(self, probe: Option<Probe>) -> Self {
        Self { probe, ..self }
    }

    /// Books the waiting of the `late` lanes, all of it to its latest cause.
    #[inline(always)]
    pub fn book_wait<V: Vector>(
        &mut self,
        bundle: &mut Bundle,
        (region, origins): (RegionId, &[i64]),
        start: V,
        causes: &Causes<V>,
        late: Mask,
    ) {
        let length = V::splat(0).with(causes.latest - start, late);
        let (waits, sum_ns) = (&mut self.regions[region.index()].waits.0, length.sum(late));
        bundle.kinds |= causes.kinds;
        if causes.kinds.is_power_of_two() {
            let kind = causes.kinds.ilog2() as usize;
            (V::load(&bundle.waits[kind], late) + length).store_all(&mut bundle.waits[kind], late);
            waits[kind].0 = waits[kind].0.wrapping_add(sum_ns);
        } else {
            let mut reached = start;
            for kind in lanes_of(causes.kinds.into()) {
                let more = reached.max(V::load(&self.by_kind[kind], late)) - reached;
                bundle.waits[kind].add(more, late);
                waits[kind].0 = waits[kind].0.wrapping_add(more.sum(late));
                reached = reached + more;
            }
        }
        let first_lane = late.trailing_zeros() as usize;
        let first_slot = causes.slot.get(first_lane);
        let has_one_cause = causes.slot.equal(V::splat(first_slot), late) == late;
        let first = origins[first_slot as usize];
        let origin =
            if has_one_cause { V::splat(first) } else { causes.slot.look_up(origins, late) };
        let longest_ns = V::load(&bundle.longest_ns, late);
        let longest_origin =
            V::load(&bundle.longest_origin, late).with_where_less(origin, longest_ns, length);
        longest_origin.store_all(&mut bundle.longest_origin, late);
        longest_ns.max(length).store_all(&mut bundle.longest_ns, late);

        if has_one_cause {
            return self.add_caused(RankId((first >> 32) as u32), RegionId(first as u32), sum_ns);
        }
        (V::load(&bundle.rank, late).with(origin, late) >> 32).add_to(
            &mut self.caused_ns,
            length,
            late,
        );
        let (regions, mut left) = (origin & V::splat(u32::MAX.into()), late);
        if regions.equal(V::splat(first & i64::from(u32::MAX)), late) == late {
            return self.add_to_region(RegionId(first as u32), sum_ns);
        }
        while left != 0 {
            let region = regions.get(left.trailing_zeros() as usize);
            let same = regions.equal(V::splat(region), left);
            self.add_to_region(RegionId(region as u32), length.sum(same));
            left &= !same;
        }
    }

    #[inline(always)]
    pub fn add_caused(&mut self, rank: RankId, region: RegionId, ns: i64) {
        Single(rank.0.into()).add_to(&mut self.caused_ns, Single(ns), 1);
        self.add_to_region(region, ns);
    }

    #[inline(always)]
    fn add_to_region(&mut self, region: RegionId, ns: i64) {
        if let Some(RegionTotals { caused, .. }) = self.regions.get_mut(region.index()) {
            caused.0 = caused.0.wrapping_add(ns);
        }
    }

    /// Adds up the entries of each node, in the phases that a window may have added to.
    pub fn fold_heat(&mut self, window: WindowId) {
        for phases in &self.plan.windows[window.index()].phases {
            let grown = self.heat.range_mut(phases.clone());
            grown
                .filter(|(_, nodes)| nodes.len() > 2 * self.plan.nodes.len())
                .for_each(|(_, nodes)| Totals::fold(nodes));
        }
    }

    pub fn into_totals(mut self) -> Totals {
        let caused = |ns: &i64| RankTotals { caused: Nanos(*ns), ..RankTotals::default() };
        let mut places = vec![(u32::MAX, 0); self.plan.rank_node.len()];
        for (index, (shard, bundles)) in (0..).zip(self.plan.shards.iter().zip(&self.ranks)) {
            let ranks = shard.ranks.iter().take(bundles.len() * LANES);
            ranks.zip(0..).for_each(|(rank, track)| places[rank.index()] = (index, track));
        }
        let of_rank = |(ns, &(shard, track)): (&i64, &(u32, u32))| {
            let Some(bundles) = self.ranks.get(shard as usize) else { return caused(ns) };
            let (own, lane) = (&bundles[track as usize / LANES], track as usize % LANES);
            let waits = Waits(own.waits.each_ref().map(|kind| Nanos(kind.0[lane])));
            RankTotals { waits, busy: Nanos(own.busy_ns.0[lane]), ..caused(ns) }
        };
        let ranks = (0..).map(RankId).zip(self.caused_ns.iter().zip(&places).map(of_rank));
        let ranks = ranks.filter(|(_, totals)| *totals != RankTotals::default()).collect();
        self.heat.values_mut().for_each(Totals::fold);
        self.heat.retain(|_, nodes| !nodes.is_empty());
        Totals { ranks, regions: self.regions, heat: self.heat }
    }
}

/// One tile's part of a window's digest and of its phases.
#[derive(Debug, Default)]
pub(super) struct Booked {
    pub digest: Digest,
    /// Ascending.
    pub phases: Vec<(Phase, PhaseOutline)>,
}

#[derive(Debug)]
pub(super) struct Accounts {
    pub window: WindowId,
    shard: ShardId,
    /// If not, it keeps only the digest and the ends of phases.
    pub counts_waiting: bool,
    pub wait_digest: Lanes,
    phase_digest: Lanes,
    phases: Vec<(Phase, PhaseOutline)>,
}

impl Accounts {
    pub fn new(window: WindowId, shard: ShardId, counts_waiting: bool) -> Self {
        let (wait_digest, phase_digest, phases) = Default::default();
        Self { window, shard, counts_waiting, wait_digest, phase_digest, phases }
    }

    #[inline(always)]
    pub fn enter<V: Vector>(
        &mut self,
        ledger: &mut Ledger,
        (index, bundle): (usize, &mut Bundle),
        phases: V,
        clock: V,
        mask: Mask,
    ) {
        let leaving = mask & bundle.in_span;
        self.book_spans(ledger, (index, bundle), clock, leaving);
        clock.store(&mut bundle.booked, mask);
        phases.store(&mut bundle.phase, mask);
        bundle.in_span |= mask;
    }

    /// Books some lanes' spans as far as `clock`.
    #[inline(always)]
    pub fn book_spans<V: Vector>(
        &mut self,
        ledger: &mut Ledger,
        (index, bundle): (usize, &mut Bundle),
        clock: V,
        mask: Mask,
    ) {
        let mut left = mask;
        while left != 0 {
            let phase = bundle.phase.0[left.trailing_zeros() as usize % LANES];
            let same = V::load(&bundle.phase, left).equal(V::splat(phase), left);
            let length = clock - V::load(&bundle.booked, same);
            self.phase_digest
                .add(weighted(V::load(&bundle.rank, same), V::splat(phase), length), same);
            clock.store(&mut bundle.booked, same);
            let phase = Phase(phase as u32);
            let at =
                self.phases.binary_search_by_key(&phase, |&(own, _)| own).unwrap_or_else(|at| {
                    self.phases.insert(at, (phase, PhaseOutline::default()));
                    at
                });
            let outline = &mut self.phases[at].1;
            outline.end = outline.end.max(Nanos(clock.greatest(same)));
            if bundle.kinds != 0 {
                self.book_waiting::<V>(ledger, (index, bundle), at, same);
            }
            left &= !same;
        }
        if mask == bundle.in_span {
            bundle.kinds = 0;
        }
    }

    #[inline(always)]
    fn book_waiting<V: Vector>(
        &mut self,
        ledger: &mut Ledger,
        (index, bundle): (usize, &mut Bundle),
        at: usize,
        mask: Mask,
    ) {
        let ((phase, outline), zero) = (&mut self.phases[at], V::splat(0));
        let (totals, mut waited) = (ledger.totals_of(self.shard, index), zero);
        for kind in lanes_of(bundle.kinds.into()) {
            let own = V::load(&bundle.waits[kind], mask);
            totals.waits[kind].add(own, mask);
            outline.waits.0[kind].0 = outline.waits.0[kind].0.wrapping_add(own.sum(mask));
            zero.store(&mut bundle.waits[kind], mask);
            waited = waited + own;
        }
        let lengths = V::load(&bundle.longest_ns, mask);
        let length = Nanos(lengths.greatest(mask));
        zero.store(&mut bundle.longest_ns, mask);
        if length == Nanos::ZERO {
            return;
        }
        if length >= outline.longest.length {
            let lane = lengths.equal(V::splat(length.0), mask).trailing_zeros() as usize % LANES;
            let [rank, cause] =
                [&bundle.rank, &bundle.longest_origin].map(|of| RankId((of.0[lane] >> 32) as u32));
            outline.longest.keep_longer(LongestWait { length, rank, cause, window: self.window });
        }
        let (heat, mut left) = (ledger.heat.entry(*phase).or_default(), mask);
        while left != 0 {
            let node = bundle.node.0[left.trailing_zeros() as usize % LANES];
            let same = V::load(&bundle.node, left).equal(V::splat(node), left);
            match heat.last_mut() {
                Some((last, ns)) if i64::from(*last) == node => {
                    ns.0 = ns.0.wrapping_add(waited.sum(same))
                }
                _ => heat.push((node as u32, Nanos(waited.sum(same)))),
            }
            left &= !same;
        }
    }

    /// Books every span as far as its rank has come, and hands over all that has been booked.
    #[inline(always)]
    pub fn settle<V: Vector>(&mut self, ledger: &mut Ledger, bundles: &mut [Bundle]) -> Booked {
        for (index, bundle) in bundles.iter_mut().enumerate() {
            prefetch(std::slice::from_ref(bundle), 1, size_of::<Bundle>());
            prefetch(&ledger.ranks[self.shard.index()], index + 2, size_of::<BundleTotals>());
            let (clock, mask) = (V::load(&bundle.clock, Mask::MAX), bundle.in_span);
            self.book_spans(ledger, (index, bundle), clock, mask);
            let busy_ns = V::load(&std::mem::take(&mut bundle.busy_ns), mask);
            if self.counts_waiting {
                ledger.totals_of(self.shard, index).busy_ns.add(busy_ns, mask);
            }
        }
        let [waits, phases] = [&mut self.wait_digest, &mut self.phase_digest]
            .map(|lanes| std::mem::take(lanes).0.into_iter().fold(0, i64::wrapping_add));
        Booked { digest: Digest { waits, phases }, phases: std::mem::take(&mut self.phases) }
    }
}

impl Ledger {
    #[inline(always)]
    fn totals_of(&mut self, shard: ShardId, bundle: usize) -> &mut BundleTotals {
        let own = &mut self.ranks[shard.index()];
        if own.is_empty() {
            let bundles = self.plan.shards[shard.index()].ranks.len().div_ceil(LANES);
            own.resize(bundles, BundleTotals::default());
        }
        &mut own[bundle]
    }
}
