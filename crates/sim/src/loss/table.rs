//! The finished table, and what answers ask of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use itertools::Itertools;
use ripplecast_tile::{GraphPlan, Phase, RegionId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::column::{Amount, Column, TimeKind};
use super::cuts::Paused;
use super::delays::{CELL_PARTS, Found, Sums};
use super::entries::{Bound, Delay, InSteps, Level, Pace, Slowdown};
use super::levels::Levels;
use super::mend::kept;
use super::outliers::slow_ranks;
use super::peers::PeerGroup;
use super::references::{Median, Medians, SeriesKey, in_steps, is_rare, median_in};
use super::thresholds::{DEVIATIONS, LEAST_SHARE, RARE_STEPS, SPIKE, USUAL_PARTS};
use super::totals::Totals;
use super::usual;
use crate::scenario::select::disjoint;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LossTable {
    /// By their first ranks.
    pub peers: Vec<PeerGroup>,
    pub(super) rank_peers: Vec<u32>,
    /// By rank and column.
    pub levels: Vec<Level>,
    /// By rank, first phase and column.
    pub delays: Vec<Delay>,
    /// By phase, peers and column.
    pub slowdowns: Vec<Slowdown>,
    /// By rank.
    pub paces: Vec<Pace>,
    /// By rank: all its time in each column.
    pub totals: Vec<Vec<(Column, Amount)>>,
    /// Indexed like `totals`. The trace's summary is made of it.
    pub in_steps: Vec<Vec<InSteps>>,
    pub bound: Bound,
    /// Ascending: the regions in which ranks poll. A loop that pauses ends some time after its message
    /// came, and that time is in its calls.
    pub polled: Vec<RegionId>,
    slow: Vec<RankId>,
    pub(super) paused: Paused,
    /// Whether the first epoch has any test or probe.
    pub(super) has_polls: bool,
    /// Ascending: the columns of calls in which no cell can be part of a delay.
    pub(super) slight: Vec<Column>,
    scatters: Levels,
    pub(super) medians: Medians,
    /// Like `medians`, for steps alone: the rows of the usual step of its like, and of all.
    usual_rows: BTreeMap<SeriesKey, Vec<[u32; 2]>>,
    /// The places of the delays by first phase, each with the last phase of any up to it.
    by_phase: Vec<(u32, Phase)>,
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

impl LossTable {
    pub(super) fn new(
        plan: &GraphPlan,
        (peers, rank_peers): (Vec<PeerGroup>, Vec<u32>),
        medians: Medians,
        levels: &Levels,
        (totals, found): (&Totals, Found),
    ) -> Self {
        let ranks = rank_peers.len();
        let mut table = Self {
            scatters: levels.wide_scatters(&peers),
            peers,
            rank_peers,
            delays: found.delays,
            paused: Paused::new(found.paused),
            paces: vec![Pace::default(); ranks],
            totals: vec![Vec::new(); ranks],
            in_steps: vec![Vec::new(); ranks],
            medians,
            ..Self::default()
        };
        let (mut in_calls, mut slight) = (Vec::new(), Vec::new());
        let mut lulls = found.lulls.into_iter().into_group_map_by(|lull| (lull.rank, lull.column));
        let (mut apart, mut over_ns) = (found.apart.iter().peekable(), Vec::new());
        let stepped = totals.by_rank(plan).map(|(key, sums)| {
            (key, apart.next_if(|own| *own.0 == key).map_or(sums, |own| sums.without(own.1)))
        });
        for ((rank, column), sums) in stepped.merge_by(found.sums, |one, other| one.0 <= other.0) {
            if column.kind == TimeKind::Compute {
                over_ns.push((rank, column, [sums.over_level_ns, sums.over_peers_ns]));
            }
            let (spent, reference, excess_ns) =
                (sums.spent, sums.reference, sums.spent.ns - sums.expected_ns);
            let mut level = || {
                let lulls = lulls.remove(&(rank, column)).unwrap_or_default();
                Level { rank, column, spent, reference, excess_ns, lulls }
            };
            table.totals[rank.index()].push((column, sums.all));
            table.in_steps[rank.index()].push(sums.in_steps());
            if is_long_in_calls(column, &sums) {
                in_calls.push(level());
            }
            if !column.kind.is_compute() {
                continue;
            }
            let scatter = levels.scatter((table.rank_peers[rank.index()], column));
            let share = (DEVIATIONS * scatter / (sums.cells.max(1) as f64).sqrt())
                .max(column.kind.least_share());
            let least_ns = table.peers_of(rank).least_ns / CELL_PARTS * sums.cells.max(1) as i64;
            let is_level = excess_ns >= least_ns.max((share * sums.expected_ns as f64) as i64);
            if !is_level && column.kind == TimeKind::Compute {
                if excess_ns >= least_ns.max((LEAST_SHARE * sums.expected_ns as f64) as i64) {
                    slight.push(level());
                }
            } else if is_level {
                table.levels.push(level());
            }
            if is_level || column.kind == TimeKind::Compute {
                table.paces[rank.index()].spent_ns += spent.ns;
                table.paces[rank.index()].expected_ns += sums.expected_ns;
                let error_ns =
                    scatter * sums.expected_ns as f64 / (sums.cells.max(1) as f64).sqrt();
                let known_ns = &mut table.paces[rank.index()].error_ns;
                *known_ns = libm::hypot(*known_ns as f64, error_ns) as i64;
            }
        }
        table.slow = slow_ranks(plan, &table.peers, &table.paces);
        // A rank that stands out as a whole has its levels, though none of them does by itself.
        slight.retain(|level| table.slow.binary_search(&level.rank).is_ok());
        table.levels.extend(slight);
        let levelled = BTreeSet::from_iter(table.levels.iter().map(|level| level.rank));
        let slow = table.slow.iter().copied().filter(|rank| levelled.contains(rank));
        table.slow = table.without_crests(slow.collect());
        table.add_levels_in_calls(in_calls);
        table.bound = table.measure_bound(levels, over_ns);
        table.index_delays();
        table.find_slowdowns(plan);
        table
    }

    /// With other sums and medians in some columns, which were slight and still are.
    pub(super) fn with_slight_columns(
        mut self,
        plan: &GraphPlan,
        (peers, medians): (Vec<PeerGroup>, Medians),
        totals: &Totals,
    ) -> Self {
        (self.peers, self.medians) = (peers, medians);
        self.levels.retain(|level| !totals.most_over_ns.contains_key(&level.column));
        let mut in_calls = Vec::new();
        for ((rank, column), sums) in totals.by_rank(plan) {
            let own = &mut self.totals[rank.index()];
            let at = own
                .binary_search_by_key(&column, |total| total.0)
                .expect("a slow-down adds no call");
            (own[at].1, self.in_steps[rank.index()][at]) = (sums.all, sums.in_steps());
            if is_long_in_calls(column, &sums) {
                let (Sums { spent, reference, .. }, excess_ns) =
                    (sums, sums.spent.ns - sums.expected_ns);
                in_calls.push(Level {
                    rank,
                    column,
                    spent,
                    reference,
                    excess_ns,
                    lulls: Vec::new(),
                });
            }
        }
        self.add_levels_in_calls(in_calls);
        self.find_slowdowns(plan);
        self
    }

    /// Ranks differ in their calls by design. One that shares its core loses time there too.
    fn add_levels_in_calls(&mut self, mut in_calls: Vec<Level>) {
        in_calls.retain(|level| {
            let pace = self.paces[level.rank.index()];
            self.slow.binary_search(&level.rank).is_ok()
                && USUAL_PARTS as i64 * level.excess_ns >= pace.spent_ns - pace.expected_ns
        });
        self.levels.extend(in_calls);
        self.levels.sort_by_key(|level| (level.rank, level.column));
    }

    /// Takes what passes the bar in each rank's columns of compute, above its level and above its peers.
    fn measure_bound(&self, levels: &Levels, over_ns: Vec<(RankId, Column, [i64; 2])>) -> Bound {
        let (mut highest, mut least_ns) = (1f64, 0);
        for (rank, column, [over_level_ns, over_peers_ns]) in over_ns {
            let level = self.level_of(rank, column);
            let kept = level.map_or(1., |level| kept(level.spent.ns, level.excess_ns));
            highest = highest.max(kept * levels.of(rank, column));
            least_ns = least_ns
                .max(self.peers_of(rank).least_ns)
                .max((kept * over_level_ns as f64) as i64 + 1)
                .max(level.map_or(0, |_| over_peers_ns + 1));
        }
        Bound { share: highest * levels.widest_bar() - 1., least_ns }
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
            let all = delayed.map(|rank| (ratio(&paces, rank), onset(rank))).collect_vec();
            let begun = all.iter().map(|it| it.1).counts();
            let all = all.iter().map(|&(pace, onset)| (pace, onset, begun[&onset]));
            all.sorted_by(|left, right| left.0.total_cmp(&right.0)).collect_vec()
        }));
        slow.retain(|rank| {
            let (own, beside) = (ratio(&paces, rank), &beside[self.peers_index(*rank) as usize]);
            let [first, end] = [own - LEAST_SHARE, own + LEAST_SHARE]
                .map(|it| beside.partition_point(|other| other.0 < it));
            end - first < 2
                || beside[first].2 > 2 && beside[first..end].iter().map(|it| it.1).all_equal()
        });
        slow
    }

    fn index_delays(&mut self) {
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

    fn find_slowdowns(&mut self, plan: &GraphPlan) {
        let (mut slowdowns, mut lost_ns) = (Vec::new(), BTreeMap::<(u32, Phase), i64>::new());
        for (&(peers, column), series) in &self.medians {
            let PeerGroup { group, least_ns, step_ns, .. } = self.peers[peers as usize];
            let steps = &series[in_steps(series, plan.groups[group].steps.len())];
            let phase = |step: &Median| Phase(plan.groups[group].start_up.0 + step.row);
            let of_median = self.peers[peers as usize]
                .scatter_of_median(self.scatters.scatter((peers, column)));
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
                };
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
        }
        self.slowdowns = slowdowns;
        let groups = &self.peers;
        self.slowdowns
            .retain(|it| lost_ns[&(it.peers, it.phase)] >= groups[it.peers as usize].least_ns);
        self.slowdowns.sort_by_key(|slowdown| (slowdown.phase, slowdown.peers, slowdown.column));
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

    pub fn slowdowns_in(&self, phase: Phase) -> impl Iterator<Item = &Slowdown> + Clone {
        let all = &self.slowdowns[self.slowdowns.partition_point(|it| it.phase < phase)..];
        all.iter().take_while(move |slowdown| slowdown.phase == phase)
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
                .filter(|_| self.peers[peers as usize].group == group)?;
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

    /// For each group of peers and column of compute, by step: the usual time of its like.
    pub fn usual_compute(
        &self,
        plan: &GraphPlan,
    ) -> impl Iterator<Item = (SeriesKey, Vec<Amount>)> {
        let of_series = |(&key, series): (&SeriesKey, &Vec<Median>)| {
            let count = plan.groups[self.peers[key.0 as usize].group].steps.len();
            let (steps, mut all) =
                (&series[in_steps(series, count)], vec![Amount::default(); count]);
            for (step, &[usual, _]) in steps.iter().zip(&self.usual_rows[&key]) {
                all[step.row as usize - 1] =
                    median_in(steps, usual).map_or(step.amount, |it| it.amount);
            }
            (key, all)
        };
        self.medians.iter().filter(|it| it.0.1.kind == TimeKind::Compute).map(of_series)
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

    /// The ranks whose levels stand out from the spread of their peers' paces, ascending.
    pub fn slow_ranks(&self) -> Vec<RankId> {
        self.slow.clone()
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        let medians = self.medians.values().map(Vec::len).sum::<usize>();
        let totals = self.totals.iter().map(Vec::len).sum::<usize>();
        let cells = self.delays.iter().map(|delay| size_of_val(&*delay.cells)).sum::<usize>();
        let lulls = self.levels.iter().map(|level| size_of_val(&*level.lulls)).sum::<usize>();
        size_of_val(&*self.levels)
            + cells
            + lulls
            + size_of_val(&*self.slowdowns)
            + self.delays.len() * (size_of::<Delay>() + 8)
            + medians * (size_of::<Median>() + 8)
            + totals * size_of::<(Column, Amount)>()
            + self.rank_peers.len() * 48
    }
}
