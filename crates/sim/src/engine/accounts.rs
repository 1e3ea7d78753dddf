//! Where the time went: by span while a tile runs, and by rank, region and node for a partition.

use std::collections::BTreeMap;
use std::hint::cold_path;

use ripplecast_tile::program::{Class, LANES, Mask, lanes_of};
use ripplecast_tile::{GraphPlan, Phase, RegionId, ShardId, WaitKind, WindowId};
use ripplecast_trace::{Nanos, RankId};
use rustc_hash::FxHashMap;

use super::memory::{Bundle, ByKind};
use super::slots::Origins;
use crate::digest::weight;
use crate::vector::{Lanes, Narrow, Vector, Word, prefetch};
use crate::{Digest, LongestWait, PhaseOutline, Probe, RankTotals, RegionTotals, Totals, Waits};

const CAUSES: usize = 256;
/// Most tiles have no more phases, and so need no index of them.
const SCANNED_PHASES: usize = 8;

/// The waiting of one row.
pub(super) struct Waiting<V: Vector> {
    pub start: V,
    /// The start of the latest cause, which is after `start` in the lanes that are `late`.
    pub latest: V,
    pub late: Mask,
    /// A bit for each [`WaitKind`] among the edges.
    pub kinds: u8,
    /// That of the latest cause.
    pub slot: V::Narrow,
}

#[derive(Clone, Debug, Default)]
struct BundleTotals {
    waits: [Lanes; WaitKind::COUNT],
    busy_ns: Lanes,
    nodes: Lanes<i32>,
}

/// A partition's running totals, in the form that is cheapest to add to.
#[derive(Debug)]
pub(super) struct Ledger {
    plan: std::sync::Arc<GraphPlan>,
    pub regions: Vec<RegionTotals>,
    /// By rank, for the whole trace, since the cause of a wait can be any rank. One more is for none.
    caused_ns: Vec<i64>,
    /// Ranks and lengths that are yet to be added to that, in one loop, and how many.
    causes: Box<[[i32; CAUSES + LANES]; 2]>,
    cause_count: usize,
    /// By shard and bundle. Empty for a shard that has booked nothing.
    ranks: Vec<Vec<BundleTotals>>,
    /// A node may stand here more than once.
    heat: BTreeMap<Phase, Vec<(u32, Nanos)>>,
    naming: Origins,
    pub probe: Option<Probe>,
    /// If not, nothing is added to it.
    pub has_totals: bool,
}

impl Ledger {
    pub fn new(plan: &std::sync::Arc<GraphPlan>) -> Self {
        Self::probed(plan, None, true)
    }

    pub fn probed(
        plan: &std::sync::Arc<GraphPlan>,
        probe: Option<Probe>,
        has_totals: bool,
    ) -> Self {
        let has_totals = has_totals && probe.as_ref().is_none_or(Probe::counts_any);
        Self {
            plan: plan.clone(),
            regions: vec![RegionTotals::default(); plan.regions.len()],
            caused_ns: vec![0; if has_totals { plan.rank_node.len() + 1 } else { 0 }],
            causes: Box::new([[0; CAUSES + LANES]; 2]),
            cause_count: 0,
            ranks: vec![Vec::new(); plan.shards.len()],
            heat: BTreeMap::new(),
            naming: Origins::of(plan),
            probe,
            has_totals,
        }
    }

    /// Books waiting, which is zero outside `late` and `sum_ns` in all, to the origins of some slots.
    #[inline(always)]
    fn book_causes<V: Vector>(
        &mut self,
        (origins, slot): (&[V::Word], V::Narrow),
        (length, sum_ns): (V, i64),
        late: Mask,
    ) {
        let first = slot.get(late.trailing_zeros() as usize);
        if slot.equal(V::Narrow::splat(first), late) == late {
            let (rank, region) = self.naming.split(origin_at(origins, first));
            return self.add_caused(rank, region, sum_ns);
        }
        let origin = V::look_up_few(origins, slot, late);
        let bits = self.naming.region_bits;
        let (ranks, lane) = ((origin >> bits).to_narrow(), late.trailing_zeros() as usize);
        let first = ranks.get(lane) - lane as i64;
        let in_a_row = V::Narrow::splat(first) + V::Narrow::load(&Lanes::of(|at| at as i64), late);
        match self.caused_ns.get_mut(first as usize..).and_then(<[i64]>::first_chunk_mut) {
            Some(sums) if ranks.equal(in_a_row, late) == late => length.add_into(sums, late),
            _ if V::Word::BITS == 32 => self.queue_causes([ranks, length.to_narrow()], late),
            _ => length.add_at(&mut self.caused_ns, ranks, late),
        }
        let (regions, mut left) = (origin & V::splat((1 << bits) - 1), late);
        while left != 0 {
            let region = regions.get(left.trailing_zeros() as usize);
            let same = regions.equal(V::splat(region), left);
            let own_ns = if same == late { sum_ns } else { length.only(same).sum() };
            self.add_to_region(RegionId(region as u32), own_ns);
            left &= !same;
        }
    }

    #[inline(always)]
    fn queue_causes<N: Narrow>(&mut self, [ranks, lengths]: [N; 2], late: Mask) {
        let at = self.cause_count % CAUSES;
        ranks.compress(&mut self.causes[0][at..], late);
        lengths.compress(&mut self.causes[1][at..], late);
        self.cause_count = at + late.count_ones() as usize;
        if self.cause_count >= CAUSES {
            self.add_causes();
        }
    }

    #[inline(never)]
    fn add_causes(&mut self) {
        let ([ranks, lengths], last) = (&*self.causes, self.caused_ns.len() - 1);
        let sums = &mut self.caused_ns[..=last];
        for (&rank, &ns) in ranks.iter().zip(lengths).take(std::mem::take(&mut self.cause_count)) {
            let sum = &mut sums[(rank as u32 as usize).min(last)];
            *sum = sum.wrapping_add(ns.into());
        }
    }

    #[inline(always)]
    pub fn add_caused(&mut self, rank: RankId, region: RegionId, ns: i64) {
        let at = rank.index().min(self.caused_ns.len() - 1);
        self.caused_ns[at] = self.caused_ns[at].wrapping_add(ns);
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
            for (_, entries) in self.heat.range_mut(phases.clone()) {
                if entries.len() > 2 * self.plan.nodes.len() {
                    fold(entries);
                }
            }
        }
    }

    pub fn into_totals(mut self) -> Totals {
        if !self.has_totals {
            return Totals::default();
        }
        self.add_causes();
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
        self.heat.values_mut().for_each(fold);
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
    /// That of the tile's lanes.
    zero_ns: i64,
    /// If not, it keeps only the digest and the ends of phases.
    pub counts_waiting: bool,
    pub wait_digest: Lanes,
    phase_digest: Lanes,
    /// In the order in which they were met.
    phases: Vec<(Phase, PhaseOutline)>,
    /// Where those are that follow the first [`SCANNED_PHASES`].
    places: FxHashMap<Phase, usize>,
    /// The one of those that was used last, if any still is.
    recent: usize,
}

impl Accounts {
    pub fn new(window: WindowId, shard: ShardId, zero_ns: i64, counts_waiting: bool) -> Self {
        let (wait_digest, phase_digest, phases, places) = Default::default();
        Self {
            window,
            shard,
            zero_ns,
            counts_waiting,
            wait_digest,
            phase_digest,
            phases,
            places,
            recent: 0,
        }
    }

    #[inline(always)]
    fn outline(&mut self, phase: Phase) -> &mut PhaseOutline {
        if self.phases.get(self.recent).is_none_or(|own| own.0 != phase) {
            self.find(phase);
        }
        &mut self.phases[self.recent].1
    }

    #[inline(never)]
    fn find(&mut self, phase: Phase) {
        let found = self.phases.iter().take(SCANNED_PHASES).position(|own| own.0 == phase);
        self.recent = found.or_else(|| self.places.get(&phase).copied()).unwrap_or_else(|| {
            let at = self.phases.len();
            self.phases.push((phase, PhaseOutline::default()));
            self.places.extend((at >= SCANNED_PHASES).then_some((phase, at)));
            at
        });
    }

    /// Books the waiting of a call of some class, all of it to its latest cause. If its edges are of
    /// several kinds, `by_kind` has the latest of each.
    #[inline(always)]
    pub fn book_wait<V: Vector>(
        &mut self,
        ledger: &mut Ledger,
        (bundle, class): (&mut Bundle<V::Word>, u32),
        (by_kind, origins, classes): (&ByKind<V::Word>, &[V::Word], &[Class]),
        Waiting { start, latest, mut late, kinds, slot }: Waiting<V>,
    ) {
        while late != 0 {
            let (phase, same) = first_phase::<V>(bundle, late);
            late &= !same;
            if ledger.probe.as_ref().is_some_and(|probe| !probe.counts(phase)) {
                continue;
            }
            let (window, length) = (self.window, (latest - start).only(same));
            let (outline, mut reached, mut sum_ns) = (self.outline(phase), start, 0i64);
            for kind in lanes_of(kinds.into()) {
                let mut more = length;
                if !kinds.is_power_of_two() {
                    more = (reached.max(V::load(&by_kind[kind], same)) - reached).only(same);
                    reached = reached + more;
                }
                let more_ns = more.sum();
                outline.waits.0[kind].0 = outline.waits.0[kind].0.wrapping_add(more_ns);
                if ledger.has_totals {
                    let region = classes[class as usize].region.index();
                    let of_region = &mut ledger.regions[region].waits.0[kind];
                    (of_region.0, sum_ns) =
                        (of_region.0.wrapping_add(more_ns), sum_ns.wrapping_add(more_ns));
                    bundle.waits[kind].add(more, same);
                }
            }
            if length.less(V::splat(outline.longest.length.0.min(V::Word::MAX)), same) != same {
                cold_path();
                let longest_ns = length.greatest(same);
                let lane = length.equal(V::splat(longest_ns), same).trailing_zeros() as usize;
                let [rank, cause] = [bundle.origin.get(lane), origin_at(origins, slot.get(lane))]
                    .map(|origin| ledger.naming.split(origin).0);
                let length = Nanos(longest_ns);
                outline.longest.keep_longer(LongestWait { length, rank, cause, window });
            }
            if ledger.has_totals {
                bundle.kinds |= kinds;
                ledger.book_causes((origins, slot), (length, sum_ns), same);
            }
        }
    }

    /// Books some lanes' spans as far as their clocks.
    #[inline(always)]
    pub fn book_spans<V: Vector>(
        &mut self,
        ledger: &mut Ledger,
        (index, bundle): (usize, &mut Bundle<V::Word>),
        mask: Mask,
    ) {
        let mut left = mask;
        while left != 0 {
            let (phase, same) = first_phase::<V>(bundle, left);
            let own = V::Narrow::splat(phase.0.into());
            let clock = V::load(&bundle.clock, same);
            let weights = weight(V::Narrow::load(&bundle.salt, same) + own);
            let length = (clock - V::load(&bundle.booked, same)).only(same);
            length.add_weighted(weights, &mut self.phase_digest);
            clock.store(&mut bundle.booked, same);
            let end = Nanos(self.zero_ns.wrapping_add(clock.greatest(same)));
            let outline = self.outline(phase);
            outline.end = outline.end.max(end);
            if ledger.has_totals && self.counts_waiting {
                let busy_ns = take::<V>(&mut bundle.busy_ns, same);
                if ledger.probe.as_ref().is_none_or(|own| own.counts(phase)) {
                    busy_ns.add_into(&mut ledger.totals_of(self.shard, index).busy_ns.0, same);
                }
                if bundle.kinds != 0 {
                    self.book_waiting::<V>(ledger, (index, bundle), phase, same);
                }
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
        (index, bundle): (usize, &mut Bundle<V::Word>),
        phase: Phase,
        mask: Mask,
    ) {
        let (totals, mut waited) = (ledger.totals_of(self.shard, index), V::splat(0));
        for kind in lanes_of(bundle.kinds.into()) {
            let own = take::<V>(&mut bundle.waits[kind], mask);
            own.add_into(&mut totals.waits[kind].0, mask);
            waited = waited + own;
        }
        let sum_ns = waited.sum();
        if sum_ns == 0 {
            return;
        }
        let nodes = &ledger.ranks[self.shard.index()][index].nodes;
        let (heat, node) =
            (ledger.heat.entry(phase).or_default(), nodes.get(mask.trailing_zeros() as usize));
        if V::Narrow::load(nodes, mask).equal(V::Narrow::splat(node), mask) != mask {
            let waited = waited.lanes();
            let of_lane = |lane| (nodes.get(lane) as u32, Nanos(waited.get(lane)));
            return heat.extend(lanes_of(mask).map(of_lane));
        }
        match heat.last_mut() {
            Some((last, ns)) if i64::from(*last) == node => ns.0 = ns.0.wrapping_add(sum_ns),
            _ => heat.push((node as u32, Nanos(sum_ns))),
        }
    }

    /// Books every span as far as its rank has come, and hands over all that has been booked.
    #[inline(always)]
    pub fn settle<V: Vector>(
        &mut self,
        ledger: &mut Ledger,
        bundles: &mut [Bundle<V::Word>],
    ) -> Booked {
        for (index, bundle) in bundles.iter_mut().enumerate() {
            if ledger.has_totals {
                prefetch(&ledger.ranks[self.shard.index()], index + 2, size_of::<BundleTotals>());
            }
            let mask = bundle.in_span;
            self.book_spans::<V>(ledger, (index, bundle), mask);
        }
        let [waits, phases] = [&mut self.wait_digest, &mut self.phase_digest]
            .map(|lanes| std::mem::take(lanes).0.into_iter().fold(0, i64::wrapping_add));
        self.places.clear();
        self.phases.sort_unstable_by_key(|own| own.0);
        Booked { digest: Digest { waits, phases }, phases: std::mem::take(&mut self.phases) }
    }
}

/// The phase of the first of some lanes, and all of them that are in it.
#[inline(always)]
fn first_phase<V: Vector>(bundle: &Bundle<V::Word>, mask: Mask) -> (Phase, Mask) {
    let phase = bundle.phase.get(mask.trailing_zeros() as usize);
    (Phase(phase as u32), V::Narrow::load(&bundle.phase, mask).equal(V::Narrow::splat(phase), mask))
}

/// A damaged tile may name any slot.
#[inline(always)]
fn origin_at<W: Word>(origins: &[W], slot: i64) -> i64 {
    origins.get(slot as usize).copied().unwrap_or_default().into()
}

fn fold(heat: &mut Vec<(u32, Nanos)>) {
    *heat = Totals::by_node(vec![std::mem::take(heat)]);
}

/// Some lanes, which it leaves at zero.
#[inline(always)]
fn take<V: Vector>(lanes: &mut Lanes<V::Word>, mask: Mask) -> V {
    let all = V::load(lanes, mask);
    let own = all.only(mask);
    (all - own).store_all(lanes, mask);
    own
}

impl Ledger {
    #[inline(always)]
    fn totals_of(&mut self, shard: ShardId, bundle: usize) -> &mut BundleTotals {
        let own = &mut self.ranks[shard.index()];
        if own.is_empty() {
            cold_path();
            let node = |rank: &RankId| self.plan.rank_node[rank.index()].into();
            let bundles = self.plan.shards[shard.index()].ranks.chunks(LANES);
            let new =
                |ranks| BundleTotals { nodes: Lanes::of_first(ranks, node), ..Default::default() };
            own.extend(bundles.map(new));
        }
        &mut own[bundle]
    }
}

#[test]
fn a_new_phase_moves_no_other() {
    let mut accounts = Accounts::new(WindowId(0), ShardId(0), 0, true);
    for (at, phase) in (0..100).rev().enumerate().cycle().take(200) {
        accounts.find(Phase(phase));
        assert_eq!(accounts.recent, at);
    }
}
