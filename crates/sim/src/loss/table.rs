//! The finished table, and what answers ask of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use rayon::prelude::*;
use ripplecast_tile::program::LANES;
use ripplecast_tile::{GraphPlan, Phase, RegionId};
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::cells::Hints;
use super::column::{Amount, Column, TimeKind};
use super::cuts::Paused;
use super::delays::{CELL_PARTS, Found, Sums};
use super::entries::{Bound, Delay, InSteps, Level, Pace, Slowdown};
use super::layout::bundles;
use super::levels::{BundleLevels, Scatters};
use super::mend::kept;
use super::outliers::slow_ranks;
use super::packing::numbers;
use super::peers::{OtherGroup, PeerGroup};
use super::quickest::{QuickPace, Surplus, quick_paces};
use super::rank_sums::RankSums;
use super::references::{Median, Medians, SeriesKey, in_steps, is_rare, median_in, packed_medians};
use super::rises::Rise;
use super::thresholds::{DEVIATIONS, LEAST_SHARE, RARE_STEPS, SPIKE, USUAL_PARTS};
use super::totals::{BundleTotals, Totals};
use super::usual;
use crate::scenario::select::disjoint;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LossTable {
    /// By their first ranks.
    pub peers: Vec<PeerGroup>,
    #[serde(with = "numbers")]
    pub(super) rank_peers: Arc<[u32]>,
    other_groups: Vec<OtherGroup>,
    /// By rank and column.
    pub levels: Vec<Level>,
    /// By rank, first phase and column.
    pub delays: Vec<Delay>,
    /// By phase, peers and column.
    pub slowdowns: Vec<Slowdown>,
    /// The steps that have none, since only a few ranks moved their median.
    pub(super) moved_medians: Vec<Rise>,
    /// By rank.
    pub paces: Vec<Pace>,
    pub(super) sums: RankSums,
    /// Whether some of those of calls are the recording's.
    lacks_sums: bool,
    pub bound: Bound,
    /// Ascending: the regions in which ranks poll. A loop that pauses ends some time after its message
    /// came, and that time is in its calls.
    pub polled: Vec<RegionId>,
    pub(super) slow: Vec<RankId>,
    pub(super) paused: Paused,
    pub(super) shape: Shape,
    pub(super) hints: Hints,
    /// Of all ranks' compute.
    pub(super) pieces: u64,
    /// For each column of the ranks with steps: no cell passes what is expected by more.
    pub(super) most_over_ns: BTreeMap<Column, i64>,
    /// Ascending: the regions that have compute between polls.
    pub(super) with_pauses: Vec<RegionId>,
    scatters: Scatters,
    #[serde(with = "packed_medians")]
    pub(super) medians: Medians,
    /// Like `medians`, for steps alone: the rows of the usual step of its like, and of all.
    pub(super) usual_rows: BTreeMap<SeriesKey, Vec<[u32; 2]>>,
    pub(super) quick_paces: Vec<QuickPace>,
    pub(super) unstepped_surpluses: Vec<Surplus>,
    /// The places of the delays by first phase, each with the last phase of any up to it.
    by_phase: Vec<(u32, Phase)>,
}

/// What the first epoch showed, for the what-ifs that would show the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Shape {
    /// Any test or probe.
    pub has_polls: bool,
    pub has_master: bool,
    /// Whether its pieces would give the same peers at any other lengths.
    pub has_fixed_peers: bool,
}

/// The median of some peers in one column and step, beside the usual one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StepReference {
    pub peers: u32,
    pub column: Column,
    /// How many of them were in the region.
    pub ranks: u32,
    pub median: Amount,
    /// The median of their longest pieces.
    pub longest_ns: i64,
    /// In the usual step of its like. That is `base` unless the step is part of a rhythm.
    pub usual: Amount,
    pub base: Amount,
}

fn is_long_in_calls(column: Column, sums: &Sums) -> bool {
    column.kind == TimeKind::Calls && sums.spent.ns > 2 * sums.expected_ns
}

/// It has no lulls yet.
fn level_of_sums(rank: RankId, column: Column, sums: &Sums) -> Level {
    let (Sums { spent, reference, .. }, excess_ns) = (*sums, sums.spent.ns - sums.expected_ns);
    Level { rank, column, spent, reference, excess_ns, lulls: Vec::new() }
}

/// What the sums of a bundle's ranks come to.
#[derive(Default)]
struct ComparedSums {
    paces: [Pace; LANES],
    levels: Vec<Level>,
    /// Those that count only if their rank is slow.
    slight: Vec<Level>,
    in_calls: Vec<Level>,
    /// Each column of compute, with the level that its delays were measured from.
    compute: Vec<(RankId, Column, f64)>,
    with_pauses: BTreeSet<RegionId>,
    pieces: u64,
}

impl LossTable {
    pub(super) fn new(
        plan: &GraphPlan,
        (peers, rank_peers): (Vec<PeerGroup>, Arc<[u32]>),
        (medians, scatters): (Medians, &Scatters),
        (totals, mut found): (Totals, Found),
    ) -> Self {
        let mut table = Self {
            scatters: scatters.wide(&peers),
            other_groups: OtherGroup::all(plan, &peers),
            peers,
            paces: vec![Pace::default(); rank_peers.len()],
            rank_peers,
            paused: Paused::new(std::mem::take(&mut found.paused)),
            sums: RankSums::new(
                plan,
                totals,
                [found.apart.clone(), std::mem::take(&mut found.sums)],
            ),
            medians,
            ..Self::default()
        };
        table.add_ranks(plan, &Vec::from_iter(0..bundles(plan).count()), found, scatters);
        table
    }

    /// Takes what was found in the bundles at some ascending places, whose sums it has and whose entries it lacks.
    pub(super) fn add_ranks(
        &mut self,
        plan: &GraphPlan,
        places: &[usize],
        found: Found,
        scatters: &Scatters,
    ) {
        let over = found.apart.iter().filter(|(key, _)| key.1.kind == TimeKind::Compute);
        let over_ns = over.map(|(&key, sums)| (key, [sums.over_level_ns, sums.over_peers_ns]));
        let over_ns = FxHashMap::from_iter(over_ns);
        self.delays.extend(found.delays);
        self.delays.sort_by_key(|delay| delay.rank);
        let (bundles, no_levels) = (bundles(plan).collect_vec(), BundleLevels::default());
        let each = places.par_iter().enumerate().map(|(nth, &at)| {
            let levels = found.levels.get(nth).unwrap_or(&no_levels);
            self.compare_sums((bundles[at], &self.sums.totals().of_bundle(at)), (levels, scatters))
        });
        let (mut in_calls, mut slight, mut compute) = (Vec::new(), Vec::new(), Vec::new());
        for (&at, own) in places.iter().zip(each.collect::<Vec<_>>()) {
            let paces = bundles[at].iter().zip(own.paces);
            paces.for_each(|(rank, pace)| self.paces[rank.index()] = pace);
            self.levels.extend(own.levels);
            self.with_pauses.extend(own.with_pauses);
            self.pieces += own.pieces;
            slight.extend(own.slight);
            in_calls.extend(own.in_calls);
            compute.push(own.compute);
        }
        self.with_pauses.sort_unstable();
        self.with_pauses.dedup();
        self.slow = slow_ranks(plan, &self.peers, &self.paces);
        // A rank that stands out as a whole has its levels, though none of them does by itself.
        slight.retain(|level| self.slow.binary_search(&level.rank).is_ok());
        self.levels.extend(slight);
        let levelled = BTreeSet::from_iter(self.levels.iter().map(|level| level.rank));
        let slow = self.slow.iter().copied().filter(|rank| levelled.contains(rank));
        self.slow = self.without_crests(slow.collect());
        self.add_levels_in_calls(in_calls);
        let mut lulls = found.lulls.into_iter().into_group_map_by(|lull| (lull.rank, lull.column));
        for level in &mut self.levels {
            level.lulls.extend(lulls.remove(&(level.rank, level.column)).unwrap_or_default());
        }
        let Bound { share, least_ns } =
            self.measure_bound(scatters, compute.into_iter().flatten(), &over_ns);
        self.bound = Bound {
            share: share.max(self.bound.share),
            least_ns: least_ns.max(self.bound.least_ns),
        };
        self.index_delays();
        self.free_stalls_of_levels(plan);
        self.find_slowdowns(plan);
    }

    fn compare_sums(
        &self,
        (ranks, totals): (&[RankId], &BundleTotals),
        (levels, scatters): (&BundleLevels, &Scatters),
    ) -> ComparedSums {
        let mut all = ComparedSums::default();
        for (lane, &rank) in ranks.iter().enumerate() {
            let pace = &mut all.paces[lane];
            for (column, sums) in self.sums.among(rank, totals) {
                let level = || level_of_sums(rank, column, &sums);
                all.in_calls.extend(is_long_in_calls(column, &sums).then(level));
                match column.kind {
                    TimeKind::Compute => {
                        all.compute.push((rank, column, levels.of_lane(column, lane)))
                    }
                    TimeKind::Polling => _ = all.with_pauses.insert(column.region),
                    _ => continue,
                }
                all.pieces += sums.all.pieces;
                let scatter = scatters.of((self.peers_index(rank), column));
                let (cells, excess_ns) = (sums.cells.max(1), sums.spent.ns - sums.expected_ns);
                let share =
                    (DEVIATIONS * scatter / (cells as f64).sqrt()).max(column.kind.least_share());
                let least_ns = self.peers_of(rank).least_ns / CELL_PARTS * cells as i64;
                let is_over = |share: f64| {
                    excess_ns >= least_ns.max((share * sums.expected_ns as f64) as i64)
                };
                if is_over(share) {
                    all.levels.push(level());
                } else if column.kind != TimeKind::Compute {
                    continue;
                } else if is_over(LEAST_SHARE) {
                    all.slight.push(level());
                }
                pace.spent_ns += sums.spent.ns;
                pace.expected_ns += sums.expected_ns;
                let error_ns = scatter * sums.expected_ns as f64 / (cells as f64).sqrt();
                pace.error_ns = libm::hypot(pace.error_ns as f64, error_ns) as i64;
            }
        }
        all
    }

    /// With other sums and medians in some columns, which were slight and still are. Without sums, those must be
    /// [unable to give a level](Self::may_have_level_in_calls).
    pub(super) fn with_slight_columns(
        &self,
        plan: &GraphPlan,
        (peers, medians): (Vec<PeerGroup>, Medians),
        (totals, most_over_ns): (Option<Totals>, BTreeMap<Column, i64>),
    ) -> Self {
        let mut table = Self {
            peers,
            rank_peers: self.rank_peers.clone(),
            other_groups: self.other_groups.clone(),
            levels: self.levels.clone(),
            delays: self.delays.clone(),
            slowdowns: Vec::new(),
            moved_medians: self.moved_medians.clone(),
            paces: self.paces.clone(),
            lacks_sums: totals.is_none(),
            sums: self.sums.with(totals),
            bound: self.bound,
            polled: self.polled.clone(),
            slow: self.slow.clone(),
            paused: self.paused.clone(),
            shape: self.shape,
            hints: self.hints.clone(),
            pieces: self.pieces,
            most_over_ns: self.most_over_ns.clone(),
            with_pauses: self.with_pauses.clone(),
            scatters: self.scatters.clone(),
            medians,
            usual_rows: BTreeMap::new(),
            quick_paces: Vec::new(),
            unstepped_surpluses: self.unstepped_surpluses.clone(),
            by_phase: self.by_phase.clone(),
        };
        table.levels.retain(|level| !most_over_ns.contains_key(&level.column));
        let mut in_calls = Vec::new();
        for &rank in table.slow.iter().filter(|_| !table.lacks_sums) {
            let changed =
                table.sums.of(rank).into_iter().filter(|it| most_over_ns.contains_key(&it.0));
            let long = changed.filter(|(column, sums)| is_long_in_calls(*column, sums));
            in_calls.extend(long.map(|(column, sums)| level_of_sums(rank, column, &sums)));
        }
        table.most_over_ns.extend(most_over_ns);
        table.add_levels_in_calls(in_calls);
        table.find_slowdowns(plan);
        table
    }

    /// In a column in which no cell passes what is expected by more than some time.
    pub(super) fn may_have_level_in_calls(&self, plan: &GraphPlan, most_over_ns: i64) -> bool {
        let most_ns = |rank| most_over_ns * plan.group_of(rank).steps.len() as i64;
        self.slow.iter().any(|&rank| self.counts_beside_pace(rank, most_ns(rank)))
    }

    fn counts_beside_pace(&self, rank: RankId, excess_ns: i64) -> bool {
        let pace = self.paces[rank.index()];
        USUAL_PARTS as i64 * excess_ns >= pace.spent_ns - pace.expected_ns
    }

    /// Ranks differ in their calls by design. One that shares its core loses time there too.
    fn add_levels_in_calls(&mut self, mut in_calls: Vec<Level>) {
        in_calls.retain(|level| {
            self.slow.binary_search(&level.rank).is_ok()
                && self.counts_beside_pace(level.rank, level.excess_ns)
        });
        self.levels.extend(in_calls);
        self.levels.sort_by_key(|level| (level.rank, level.column));
    }

    /// Takes each rank's level in each of its columns of compute, and what passes the bar above that level and
    /// above its peers.
    fn measure_bound(
        &self,
        scatters: &Scatters,
        compute: impl Iterator<Item = (RankId, Column, f64)>,
        over_ns: &FxHashMap<(RankId, Column), [i64; 2]>,
    ) -> Bound {
        let (mut highest, mut least_ns) = (1f64, 0);
        for (rank, column, ratio) in compute {
            let [over_level_ns, over_peers_ns] = *over_ns.get(&(rank, column)).unwrap_or(&[0; 2]);
            let level = self.level_of(rank, column);
            let kept = level.map_or(1., |level| kept(level.spent.ns, level.excess_ns));
            highest = highest.max(kept * ratio);
            least_ns = least_ns
                .max(self.peers_of(rank).least_ns)
                .max((kept * over_level_ns as f64) as i64 + 1)
                .max(level.map_or(0, |_| over_peers_ns + 1));
        }
        Bound { share: highest * scatters.widest_bar() - 1., least_ns }
    }

    /// The crest of a load that travels has a level, where the ranks beside it have delays that come to as much.
    fn without_crests(&self, mut slow: Vec<RankId>) -> Vec<RankId> {
        let mut paces = self.paces.clone();
        let is_load = |it: &&Delay| {
            it.column.kind == TimeKind::Compute
                && (it.spent.ns as f64) < SPIKE * it.reference.ns as f64
        };
        for delays in self.delays.chunk_by(|left, right| left.rank == right.rank) {
            let delays = delays.iter().filter(is_load);
            let phases = disjoint(delays.clone().map(|delay| delay.phases.clone()).collect());
            // A load stays for some steps in a row, where stalls come singly.
            let stays = |pair: &[RangeInclusive<Phase>]| pair[0].end().0 + 1 == pair[1].start().0;
            if phases.iter().any(|it| it.start() < it.end()) || phases.windows(2).any(stays) {
                for delay in delays {
                    paces[delay.rank.index()].spent_ns += delay.spent.ns;
                    paces[delay.rank.index()].expected_ns += delay.reference.ns;
                }
            }
        }
        let ratio = |paces: &[Pace], rank: &RankId| paces[rank.index()].ratio().unwrap_or(1.);
        let highest = |rank: &RankId| {
            let delays = self.delays_of(*rank).iter().filter(is_load);
            let each = delays.map(|it| it.spent.ns as f64 / it.reference.ns as f64);
            each.fold(ratio(&paces, rank), f64::max) - 1.
        };
        let beside = Vec::from_iter(self.peers.iter().map(|peers| {
            let others = peers.ranks.iter().filter(|rank| slow.binary_search(rank).is_err());
            let delayed = others
                .filter(|rank| ratio(&paces, rank) - ratio(&self.paces, rank) > LEAST_SHARE / 2.);
            // The load reaches them one after another, where a fault comes to its ranks at once.
            let onset = |rank: &RankId| {
                let mut delays = self.delays_of(*rank).iter();
                let most_ns = delays.clone().map(Delay::step_ns).max()?;
                delays.find(|it| 2 * it.step_ns() >= most_ns).map(|it| *it.phases.start())
            };
            let all =
                delayed.map(|rank| (ratio(&paces, rank), onset(rank), highest(rank))).collect_vec();
            let begun = all.iter().map(|it| it.1).counts();
            let all =
                all.iter().map(|&(pace, onset, highest)| (pace, onset, begun[&onset], highest));
            all.sorted_by(|left, right| left.0.total_cmp(&right.0)).collect_vec()
        }));
        slow.retain(|rank| {
            let (own, beside) = (ratio(&paces, rank), &beside[self.peers_index(*rank) as usize]);
            let [first, end] = [own - LEAST_SHARE, own + LEAST_SHARE]
                .map(|it| beside.partition_point(|other| other.0 < it));
            // No rank beside a crest lies far above it.
            let most = SPIKE * highest(rank);
            let mut alike = beside[first..end].iter().filter(|other| other.3 <= most);
            let Some(&(_, onset, begun, _)) = alike.next() else { return true };
            alike.clone().next().is_none() || begun > 2 && alike.all(|other| other.1 == onset)
        });
        slow
    }

    pub(super) fn index_delays(&mut self) {
        self.delays.sort_by_key(|delay| (delay.rank, *delay.phases.start(), delay.column));
        let mut places = Vec::from_iter(0..self.delays.len() as u32);
        places.sort_by_key(|&at| *self.delays[at as usize].phases.start());
        let mut last = Phase(0);
        let with_last = |at: u32| {
            last = last.max(*self.delays[at as usize].phases.end());
            (at, last)
        };
        self.by_phase = places.into_iter().map(with_last).collect();
    }

    pub(super) fn find_slowdowns(&mut self, plan: &GraphPlan) {
        self.quick_paces.clear();
        let (mut slowdowns, mut lost_ns) = (Vec::new(), BTreeMap::<(u32, Phase), i64>::new());
        // By peers and phase, how far the compute that several of them have lies above the usual.
        let mut over_ns = FxHashMap::<(u32, Phase), i64>::default();
        for (&(peers, column), series) in &self.medians {
            let PeerGroup { group, least_ns, step_ns, .. } = self.peers[peers as usize];
            let steps = &series[in_steps(series, plan.groups[group].steps.len())];
            let phase = |step: &Median| Phase(plan.groups[group].start_up.0 + step.row);
            let of_median =
                self.peers[peers as usize].scatter_of_median(self.scatters.of((peers, column)));
            let compared = usual::compare(column.kind, steps, (least_ns, of_median));
            for (step, found) in steps.iter().zip(&compared) {
                let slowdown = Slowdown {
                    peers,
                    column,
                    phase: phase(step),
                    ranks: step.ranks,
                    median: step.amount,
                    usual: steps[found.reference].amount,
                    usual_phase: phase(&steps[found.reference]),
                    excess_ns: found.excess_ns,
                    has_company: false,
                };
                if column.kind == TimeKind::Compute && step.ranks > 1 {
                    *over_ns.entry((peers, slowdown.phase)).or_default() += found.over_ns;
                }
                // Ranks with delays move the median up among the others, who need not have changed.
                let delayed = || {
                    self.delays_in(slowdown.phase).filter(|it| it.column == column).count() as f64
                };
                let moved_ns = || {
                    (step.amount.ns - step.low_ns) as f64
                        * (4. * delayed() / f64::from(step.ranks)).min(1.)
                };
                let is_rare =
                    is_rare(plan, &plan.groups[group], steps) && column.kind == TimeKind::Compute;
                let slowdown = match found.excess_ns {
                    _ if is_rare && step.amount.ns >= RARE_STEPS[1] * step_ns.max(least_ns) => {
                        Slowdown { usual: Amount::default(), excess_ns: step.amount.ns, ..slowdown }
                    }
                    ns if ns >= least_ns / CELL_PARTS
                        && (column.kind.is_call() || ns as f64 > moved_ns()) =>
                    {
                        slowdown
                    }
                    _ => continue,
                };
                *lost_ns.entry((peers, slowdown.phase)).or_default() += slowdown.excess_ns;
                slowdowns.push(slowdown);
            }
            let rows =
                compared.iter().map(|found| [found.usual, found.base].map(|at| steps[at].row));
            self.usual_rows.insert((peers, column), rows.collect());
            self.quick_paces.extend(quick_paces((peers, column), steps, &compared));
        }
        for it in slowdowns.iter_mut().filter(|it| it.column.kind == TimeKind::Compute) {
            let rise_ns = |peers| {
                Some(over_ns.get(&(peers, it.phase))? - over_ns.get(&(peers, it.usual_phase))?)
            };
            let mut rises_ns = (0..self.peers.len() as u32).filter_map(rise_ns);
            it.has_company = it.ranks > 1 || rises_ns.any(|ns| 2 * ns >= it.excess_ns);
        }
        self.slowdowns = slowdowns;
        let groups = &self.peers;
        self.slowdowns
            .retain(|it| lost_ns[&(it.peers, it.phase)] >= groups[it.peers as usize].least_ns);
        self.slowdowns.sort_by_key(|slowdown| (slowdown.phase, slowdown.peers, slowdown.column));
        self.drop_moved_medians(plan);
    }

    /// Only what [`crate::Model::take_tables`] needs, which has no line for each rank or step.
    #[must_use]
    pub fn for_mends(&self) -> Self {
        Self {
            peers: self.peers.iter().map(PeerGroup::without_ranks).collect(),
            rank_peers: self.rank_peers.clone(),
            other_groups: self.other_groups.clone(),
            levels: self.levels.clone(),
            delays: self.delays.clone(),
            slowdowns: self.slowdowns.clone(),
            paused: self.paused.clone(),
            with_pauses: self.with_pauses.clone(),
            ..Self::default()
        }
    }

    /// Whether it has only [its entries](super::Maker::entries_of_what_if), and gives no totals.
    pub fn lacks_sums(&self) -> bool {
        self.lacks_sums
    }

    /// Those in which a rank has any time.
    pub fn columns_of(&self, rank: RankId) -> impl Iterator<Item = Column> {
        self.sums.lines(rank).0.iter().map(|total| total.0)
    }

    /// A rank's compute by region: in all, and in the steps.
    pub fn compute_of(&self, rank: RankId) -> impl Iterator<Item = (RegionId, Amount, InSteps)> {
        let (totals, in_steps) = self.sums.lines(rank);
        let compute = totals.iter().zip(in_steps).filter(|it| it.0.0.kind == TimeKind::Compute);
        compute.map(|(&(column, all), &in_steps)| (column.region, all, in_steps))
    }

    /// All of a rank's time in each column.
    pub fn totals_of(&self, rank: RankId) -> &[(Column, Amount)] {
        assert!(!self.lacks_sums, "only a whole table has totals");
        &self.sums.lines(rank).0
    }

    /// That in one column: in all, and in the steps.
    pub fn total_in(&self, rank: RankId, column: Column) -> Option<[Amount; 2]> {
        let at = self.totals_of(rank).binary_search_by_key(&column, |it| it.0).ok()?;
        Some([self.totals_of(rank)[at].1, self.in_steps_of(rank)[at].amount])
    }

    /// Those of each rank.
    pub fn totals(&self) -> impl Iterator<Item = &[(Column, Amount)]> + Clone {
        (0..self.rank_peers.len() as u32).map(|rank| self.totals_of(RankId(rank)))
    }

    /// Indexed like its totals. The trace's summary is made of it.
    pub fn in_steps_of(&self, rank: RankId) -> &[InSteps] {
        assert!(!self.lacks_sums, "only a whole table has totals");
        &self.sums.lines(rank).1
    }

    /// The index of a rank's peers.
    pub fn peers_index(&self, rank: RankId) -> u32 {
        self.rank_peers[rank.index()]
    }

    pub fn peers_of(&self, rank: RankId) -> &PeerGroup {
        &self.peers[self.peers_index(rank) as usize]
    }

    pub fn levels_of(&self, rank: RankId) -> &[Level] {
        let all = &self.levels[self.levels.partition_point(|level| level.rank < rank)..];
        &all[..all.partition_point(|level| level.rank == rank)]
    }

    pub(super) fn level_of(&self, rank: RankId, column: Column) -> Option<&Level> {
        self.levels_of(rank).iter().find(|level| level.column == column)
    }

    pub(super) fn medians_of(&self, rank: RankId, column: Column) -> &[Median] {
        self.medians.get(&(self.peers_index(rank), column)).map_or(&[], Vec::as_slice)
    }

    /// Some of a delay's phases as a delay of their own, which is what a mend of just those takes off.
    /// Its longest piece is that of the whole.
    pub fn part(&self, plan: &GraphPlan, delay: &Delay, phases: RangeInclusive<Phase>) -> Delay {
        if phases == delay.phases {
            return delay.clone();
        }
        let [first, last] = [phases.start().0, phases.end().0];
        let place = |phase: u32| (phase - delay.phases.start().0) as usize;
        let cells = &delay.cells[place(first)..=place(last)];
        let (medians, start_up) =
            (self.medians_of(delay.rank, delay.column), plan.group_of(delay.rank).start_up);
        let medians = (first..=last).filter_map(|phase| median_in(medians, phase - start_up.0));
        Delay {
            spent: cells.iter().map(|cell| cell.spent).sum(),
            reference: medians.map(|median| median.amount).sum(),
            excess_ns: cells.iter().map(|cell| cell.excess_ns).sum(),
            level_ns: cells.iter().map(|cell| cell.level_ns).sum(),
            cells: if cells.len() > 1 { cells.into() } else { Box::default() },
            phase: Phase(delay.phase.0.clamp(first, last)),
            phases,
            ..*delay
        }
    }

    pub fn delays_of(&self, rank: RankId) -> &[Delay] {
        let all = &self.delays[self.delays.partition_point(|delay| delay.rank < rank)..];
        &all[..all.partition_point(|delay| delay.rank == rank)]
    }

    /// Those that have any of their excess in a phase.
    pub fn delays_in(&self, phase: Phase) -> impl Iterator<Item = &Delay> + Clone {
        let near = &self.by_phase[self.by_phase.partition_point(|&(_, last)| last < phase)..];
        let delays = near.iter().map(|&(at, _)| &self.delays[at as usize]);
        let begun = delays.take_while(move |delay| *delay.phases.start() <= phase);
        begun.filter(move |delay| phase <= *delay.phases.end())
    }

    /// With those of the phase's ranks that are booked in the same step of another group.
    pub fn slowdowns_in(&self, phase: Phase) -> impl Iterator<Item = &Slowdown> + Clone {
        let booked_in = move |phase: Phase| {
            let all = &self.slowdowns[self.slowdowns.partition_point(|it| it.phase < phase)..];
            all.iter().take_while(move |slowdown| slowdown.phase == phase)
        };
        let others = self.other_groups.iter().flat_map(move |other| {
            let all = other.booked(phase).into_iter().flat_map(booked_in);
            all.filter(|slowdown| slowdown.peers == other.peers && slowdown.ranks > 1)
        });
        booked_in(phase).chain(others)
    }

    /// Whether some peers, by their index, have ranks in a step group.
    pub fn has_ranks_in(&self, plan: &GraphPlan, peers: u32, group: usize) -> bool {
        let is_there = |other: &OtherGroup| other.booked(plan.groups[group].start_up).is_some();
        self.peers[peers as usize].group == group
            || self.other_groups.iter().any(|other| other.peers == peers && is_there(other))
    }

    /// Whether they have ranks in several.
    pub fn spans_groups(&self, peers: u32) -> bool {
        self.other_groups.iter().any(|other| other.peers == peers)
    }

    /// Every column that has any time in a step.
    pub fn references_in(
        &self,
        plan: &GraphPlan,
        phase: Phase,
    ) -> impl Iterator<Item = StepReference> {
        let group = plan.group_at(phase);
        let (row, steps) =
            (phase.0 - plan.groups[group].start_up.0, plan.groups[group].steps.len());
        self.medians.iter().filter_map(move |(&(peers, column), series)| {
            let series = Some(&series[in_steps(series, steps)])
                .filter(|_| self.has_ranks_in(plan, peers, group))?;
            let at = series.binary_search_by_key(&row, |median| median.row).ok()?;
            let [usual, base] =
                self.usual_rows[&(peers, column)][at].map(|row| median_in(series, row));
            let Median { ranks, amount: median, piece_ns: longest_ns, .. } = series[at];
            Some(StepReference {
                peers,
                column,
                ranks,
                median,
                longest_ns,
                usual: usual?.amount,
                base: base?.amount,
            })
        })
    }

    /// For each step of some peers, the compute of their median rank and of their mean one.
    pub fn compute_by_step(&self, plan: &GraphPlan, index: u32) -> Vec<[i64; 2]> {
        let peers = &self.peers[index as usize];
        let mut all_ns = vec![[0; 2]; plan.groups[peers.group].steps.len()];
        let own = self
            .medians
            .iter()
            .filter(|(key, _)| key.0 == index && key.1.kind == TimeKind::Compute);
        for (_, series) in own {
            let steps = series[in_steps(series, all_ns.len())].iter();
            for step in steps.filter(|step| 2 * step.ranks as usize >= peers.ranks.len()) {
                let [median_ns, mean_ns] = &mut all_ns[step.row as usize - 1];
                (*median_ns, *mean_ns) = (*median_ns + step.amount.ns, *mean_ns + step.mean_ns);
            }
        }
        all_ns
    }

    /// For each group of peers and column of compute, the steps that have any, counted from 1, each with
    /// the usual time of its like.
    pub fn usual_compute(
        &self,
        plan: &GraphPlan,
    ) -> impl Iterator<Item = (SeriesKey, Vec<(usize, Amount)>)> {
        let of_series = |(&key, series): (&SeriesKey, &Vec<Median>)| {
            let count = plan.groups[self.peers[key.0 as usize].group].steps.len();
            let steps = &series[in_steps(series, count)];
            let each = steps.iter().zip(&self.usual_rows[&key]).map(|(step, &[usual, _])| {
                (step.row as usize, median_in(steps, usual).map_or(step.amount, |it| it.amount))
            });
            (key, each.collect())
        };
        self.medians.iter().filter(|it| it.0.1.kind == TimeKind::Compute).map(of_series)
    }

    /// The columns that only some of a group's steps have, once for each group of peers, with the index of
    /// each such step and its median's time.
    pub fn rare_columns(
        &self,
        plan: &GraphPlan,
        group: usize,
    ) -> impl Iterator<Item = (Column, Vec<(usize, i64)>)> {
        let count = plan.groups[group].steps.len();
        let own = self.medians.iter().filter(move |it| self.has_ranks_in(plan, it.0.0, group));
        own.filter_map(move |(&(_, column), series)| {
            let steps = &series[in_steps(series, count)];
            let each = steps.iter().map(|step| (step.row as usize - 1, step.amount.ns));
            (1..count).contains(&steps.len()).then(|| (column, each.collect()))
        })
    }

    /// For each group of peers and region, the compute in some phases that comes from more pieces than
    /// the usual step has. It is more work, and no loss.
    pub fn more_work_ns(
        &self,
        plan: &GraphPlan,
        has_phase: impl Fn(Phase) -> bool,
    ) -> Vec<(u32, RegionId, i64)> {
        let of_series = |(&(peers, column), series): (&SeriesKey, &Vec<Median>)| {
            let group = &plan.groups[self.peers[peers as usize].group];
            let steps = &series[in_steps(series, group.steps.len())];
            let each = steps.iter().zip(&self.usual_rows[&(peers, column)]).filter_map(
                |(step, &[usual, _])| {
                    let (own, usual) = (step.amount, median_in(steps, usual)?.amount);
                    let more_ns = usual.piece_ns() * own.pieces.checked_sub(usual.pieces)? as f64;
                    has_phase(Phase(group.start_up.0 + step.row))
                        .then_some((more_ns as i64).min(own.ns - usual.ns).max(0))
                },
            );
            (peers, column.region, each.sum())
        };
        self.medians.iter().filter(|it| it.0.1.kind == TimeKind::Compute).map(of_series).collect()
    }

    /// The phases in which a level's cells lie: the steps that have peers in its column, and no delay or lull.
    pub fn phases_of(&self, plan: &GraphPlan, level: &Level) -> Vec<RangeInclusive<Phase>> {
        let (group, key) =
            (plan.group_of(level.rank), (self.peers_index(level.rank), level.column));
        let Some(series) = self.medians.get(&key) else { return vec![group.phases()] };
        let delays = self.delays_of(level.rank).iter().filter(|delay| delay.column == level.column);
        let delays = delays.merge_by(&level.lulls, |delay, lull| delay.phase <= lull.phase);
        let (mut delays, mut ranges) = (delays.peekable(), Vec::<RangeInclusive<Phase>>::new());
        for median in
            series[in_steps(series, group.steps.len())].iter().filter(|median| median.ranks > 1)
        {
            let phase = Phase(group.start_up.0 + median.row);
            while delays.next_if(|delay| *delay.phases.end() < phase).is_some() {}
            match ranges.last_mut() {
                _ if delays.peek().is_some_and(|delay| delay.phases.contains(&phase)) => {}
                Some(last) if last.end().0 + 1 == phase.0 => *last = *last.start()..=phase,
                _ => ranges.push(phase..=phase),
            }
        }
        ranges
    }

    /// The same with its delays and lulls.
    pub fn phases_beneath(&self, plan: &GraphPlan, level: &Level) -> Vec<Phase> {
        let (group, series) =
            (plan.group_of(level.rank), self.medians_of(level.rank, level.column));
        if series.is_empty() {
            return (group.start_up.0..=group.shut_down().0).map(Phase).collect();
        }
        series[in_steps(series, group.steps.len())]
            .iter()
            .map(|median| Phase(group.start_up.0 + median.row))
            .collect()
    }

    /// About what a level adds to a step that runs its region. Without steps, that is to one piece.
    pub fn level_in_a_step_ns(&self, level: &Level) -> i64 {
        let series = self.medians_of(level.rank, level.column);
        let pieces = series.get(series.len() / 2).map_or(1, |median| median.amount.pieces);
        (level.excess_ns as f64 * pieces as f64 / level.reference.pieces.max(1) as f64) as i64
    }

    /// The ranks whose levels stand out from the spread of their peers' paces, ascending.
    pub fn slow_ranks(&self) -> Vec<RankId> {
        self.slow.clone()
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        let medians = self.medians.values().map(Vec::len).sum::<usize>();
        let cells = self.delays.iter().map(|delay| size_of_val(&*delay.cells)).sum::<usize>();
        let lulls = self.levels.iter().map(|level| size_of_val(&*level.lulls)).sum::<usize>();
        size_of_val(&*self.levels)
            + cells
            + lulls
            + size_of_val(&*self.slowdowns)
            + self.delays.len() * (size_of::<Delay>() + 8)
            + medians * (size_of::<Median>() + 8)
            + self.sums.bytes()
            + self.rank_peers.len() * 48
    }
}
