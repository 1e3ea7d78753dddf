//! A *sketch* of a what-if's table, made from the recording's without reading the whole trace.
//!
//! A slow-down of all peers scales their entries and medians. Any change to a few of them is judged from those ranks'
//! own cells, against the recording's medians, if so few are proven not to move those. A sketch tells a question where to look. It may differ from the
//! table in the entries that only just count, and in its last digits, so what an answer cites is [read](super::citing).

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ripplecast_tile::program::Class;
use ripplecast_tile::{GraphPlan, Phase, WorkKind};
use ripplecast_trace::RankId;

use super::column::{Column, TimeKind};
use super::delays::CELL_PARTS;
use super::deriving::Changes;
use super::entries::Delay;
use super::layout::{Layout, bundles};
use super::making::{Maker, judged_columns, measure_steps};
use super::passes::{Reading, Sought};
use super::peers::PeerGroup;
use super::references::{Median, SeriesKey, SharedMedians};
use super::stats::{bucket, value};
use super::table::LossTable;
use crate::Model;
use crate::effects::effect;
use crate::model::Rules;
use crate::scenario::changes::Change;

/// No more than one peer in so many is judged by itself, since the scatters and quartiles are kept too.
const FEW_PARTS: usize = 8;
/// What was too short to be an entry may be one, once it has grown by more than this against its step.
const MOST_GAIN: f64 = 2.;
/// Work that shrinks by more may vanish.
const LEAST_FACTOR: f64 = 1. / 16.;

/// How a scenario changes each group of peers.
struct Reach<'a> {
    plan: &'a GraphPlan,
    rules: &'a Rules,
    /// By peers: the slow-downs that select all of them.
    slow_downs: Vec<Vec<usize>>,
    /// By peers: the other changes that select any of them, and how many they select together.
    others: Vec<(Vec<usize>, usize)>,
    /// All that those select.
    ranks: BTreeSet<RankId>,
}

impl<'a> Reach<'a> {
    /// `None` if any change but a slow-down selects more than a few of some peers.
    fn new(model: &'a Model, peers: &[PeerGroup]) -> Option<Self> {
        let (plan, rules) = (&**model.plan(), &model.variants[0]);
        let (slow_downs, others, ranks) = Default::default();
        let mut reach = Self { plan, rules, slow_downs, others, ranks };
        for peers in peers {
            let (mut slow_downs, mut others, before) = (Vec::new(), Vec::new(), reach.ranks.len());
            for (index, rule) in rules.rules.iter().enumerate() {
                let selected = peers.ranks.iter().filter(|&&rank| rule.selection.has_rank(rank));
                let count = selected.clone().count();
                match rule.change {
                    Change::Jitter { .. } => {}
                    _ if count == 0 => {}
                    _ if !peers.has_steps => return None,
                    Change::SlowCompute { .. }
                    | Change::SlowIo { .. }
                    | Change::SlowComm { .. }
                        if count == peers.ranks.len() =>
                    {
                        // A column may have calls of both kinds, and the table does not say how long each took.
                        let is_of_a_kind =
                            matches!(rule.change, Change::SlowComm { kind: Some(_), .. });
                        let [_, has_steps, _] = rule.selection.limits();
                        if rule.factors()[0] < LEAST_FACTOR || is_of_a_kind && has_steps {
                            return None;
                        }
                        slow_downs.push(index);
                    }
                    // Its region gets compute that no peer has.
                    Change::Delay { .. } if !rule.has_compute => return None,
                    _ if FEW_PARTS * count > peers.ranks.len() => return None,
                    _ => {
                        reach.ranks.extend(selected);
                        others.push(index);
                    }
                }
            }
            if FEW_PARTS * (reach.ranks.len() - before) > peers.ranks.len() {
                return None;
            }
            reach.slow_downs.push(slow_downs);
            reach.others.push((others, reach.ranks.len() - before));
        }
        Some(reach)
    }

    /// Whether the few ranks that change cannot move a median by enough to matter, as they can where about half
    /// of the peers are slow.
    fn keeps_medians(&self, table: &LossTable, changes: &Changes) -> bool {
        table.medians.iter().filter(|it| !changes.keep(it.0.1)).all(|(&(peers, column), series)| {
            let (others, ranks) = &self.others[peers as usize];
            let peers = &table.peers[peers as usize];
            let start_up = self.plan.groups[peers.group].start_up;
            let over_ns = table.most_over_ns.get(&column).copied().unwrap_or(0);
            let selections = others.iter().map(|&at| &self.rules.rules[at].selection);
            let selections = Vec::from_iter(selections.filter(|it| it.has_region(column.region)));
            selections.is_empty()
                || series.iter().all(|median| {
                    let phase = Phase(start_up.0 + median.row);
                    *ranks < 1 << median.firmness
                        || median.amount.ns.max(over_ns) < peers.least_ns / CELL_PARTS
                        || !selections.iter().any(|it| it.has_any_phase(phase, phase))
                })
        })
    }

    /// The most by which the slow-downs of some peers scale a column in a phase.
    fn factor(&self, (peers, column): SeriesKey, phase: Phase) -> f64 {
        let holds = |&index: &usize| self.rules.rules[index].selection.has_any_phase(phase, phase);
        let holding = Vec::from_iter(self.slow_downs[peers as usize].iter().copied().filter(holds));
        let of = |kind| effect(self.rules, &holding, Class { region: column.region, kind }, 0);
        match column.kind {
            TimeKind::Compute | TimeKind::Polling => of(WorkKind::Compute).factor,
            TimeKind::Calls => {
                of(WorkKind::PointToPoint).factor.max(of(WorkKind::Collective).factor)
            }
            TimeKind::Transfers => of(WorkKind::PointToPoint).most_edge_factor(),
            TimeKind::Files => of(WorkKind::File).factor,
            TimeKind::OffCpu | TimeKind::Tracer => 1.,
        }
    }

    /// The same for each of a series' medians.
    fn factors(&self, key: SeriesKey, (peers, series): (&PeerGroup, &[Median])) -> Vec<f64> {
        let mut rules = self.slow_downs[key.0 as usize].iter().map(|&at| &self.rules.rules[at]);
        let start_up = self.plan.groups[peers.group].start_up;
        match rules.any(|rule| rule.selection.limits()[1]) {
            true => series.iter().map(|it| self.factor(key, Phase(start_up.0 + it.row))).collect(),
            false => vec![self.factor(key, start_up); series.len()],
        }
    }

    fn scale_delay(&self, peers: u32, delay: &mut Delay) {
        let factor = |phase| self.factor((peers, delay.column), phase);
        let (longest, before_ns) = (factor(delay.phase), delay.spent.ns);
        for (phase, cell) in (delay.phases.start().0..).map(Phase).zip(&mut delay.cells) {
            scale([&mut cell.spent.ns, &mut cell.excess_ns, &mut cell.level_ns], factor(phase));
        }
        let mean = match delay.cells.iter().map(|cell| cell.spent.ns).sum::<i64>() {
            0 => longest,
            after_ns => after_ns as f64 / before_ns as f64,
        };
        let Delay { spent, reference, excess_ns, level_ns, longest_ns, trim, .. } = delay;
        scale([&mut spent.ns, &mut reference.ns, excess_ns, level_ns], mean);
        scale([longest_ns], longest);
        if let Some(trim) = trim {
            scale([&mut trim.over_ns, &mut trim.to_ns, &mut trim.long.ns], mean);
        }
    }

    /// `None` if some time that was too short for an entry grows far more than its step.
    fn scaled(&self, recorded: &LossTable, changes: &Changes) -> Option<LossTable> {
        // Only the ranks' own cells tell whether such steps now have a slowdown.
        recorded.moved_medians.is_empty().then_some(())?;
        let (plan, mut table) = (self.plan, recorded.clone());
        if self.slow_downs.iter().all(Vec::is_empty) {
            return Some(table);
        }
        let rows = |peers: &PeerGroup| vec![[0.; 2]; plan.groups[peers.group].steps.len() + 2];
        let (mut work_ns, mut factors) = (table.peers.iter().map(rows).collect_vec(), Vec::new());
        let mut means = BTreeMap::new();
        for (&key, series) in &mut table.medians {
            let own = self.factors(key, (&table.peers[key.0 as usize], series));
            let mut sums_ns = [0.; 2];
            for (median, &factor) in series.iter_mut().zip(&own) {
                let ns = median.amount.ns as f64;
                for sums_ns in [&mut sums_ns, &mut work_ns[key.0 as usize][median.row as usize]] {
                    *sums_ns = [sums_ns[0] + ns, sums_ns[1] + ns * factor];
                }
                median.scale(factor);
            }
            means.insert(key, if sums_ns[0] > 0. { sums_ns[1] / sums_ns[0] } else { 1. });
            factors.push(own);
        }
        measure_steps(plan, &mut table.peers, &table.medians, changes.kept_peers(recorded));
        let (mut grown, mut most_compute) = (BTreeSet::new(), 1f64);
        for ((&(peers, column), series), factors) in table.medians.iter().zip(&factors) {
            let most = factors.iter().copied().fold(1., f64::max);
            let over_ns = recorded.most_over_ns.get(&column).map_or(0, |&ns| scaled(ns, most));
            table.most_over_ns.entry(column).and_modify(|ns| *ns = over_ns.max(*ns));
            most_compute = most_compute.max(if column.kind.is_compute() { most } else { 1. });
            let gains = |(median, &factor): (&Median, &f64)| {
                let [before_ns, after_ns] = work_ns[peers as usize][median.row as usize];
                factor * before_ns > MOST_GAIN * after_ns
            };
            grown.extend(series.iter().zip(factors).any(gains).then_some(column));
        }
        let judged = judged_columns(&table.peers, &table.medians, &table.most_over_ns);
        if judged.iter().any(|column| grown.contains(column)) {
            return None;
        }
        scale([&mut table.bound.least_ns], most_compute);
        for delay in &mut table.delays {
            self.scale_delay(recorded.peers_index(delay.rank), delay);
        }
        for level in &mut table.levels {
            let peers = recorded.peers_index(level.rank);
            let mean = means.get(&(peers, level.column)).copied().unwrap_or(1.);
            scale([&mut level.spent.ns, &mut level.reference.ns, &mut level.excess_ns], mean);
            level.lulls.iter_mut().for_each(|lull| self.scale_delay(peers, lull));
        }
        table.sums = table.sums.scaled(recorded.rank_peers.clone(), means);
        table.find_slowdowns(plan);
        Some(table)
    }
}

pub(super) fn scaled(ns: i64, factor: f64) -> i64 {
    (ns as f64 * factor).round() as i64
}

pub(super) fn scale<const N: usize>(times_ns: [&mut i64; N], factor: f64) {
    times_ns.into_iter().for_each(|ns| *ns = scaled(*ns, factor));
}

impl Median {
    /// It keeps only the bits that it would keep on its way to another server.
    fn scale(&mut self, factor: f64) {
        self.mean_ns = scaled(self.mean_ns, factor);
        for ns in [&mut self.amount.ns, &mut self.piece_ns, &mut self.low_ns] {
            *ns = value(bucket(scaled(*ns, factor))) as i64;
        }
    }
}

impl<E> Maker<'_, E> {
    /// `None` if the what-if of a model that has been measured needs a table of its own.
    pub fn sketch(&self, recorded: &LossTable, model: &Model) -> Result<Option<LossTable>, E> {
        let changes = Changes::of(model);
        let reach = Reach::new(model, &recorded.peers)
            .filter(|_| changes.may_be_sketched() && !recorded.shape.has_master);
        let Some(reach) = reach else { return Ok(None) };
        let table = reach.scaled(recorded, &changes).filter(|it| reach.keeps_medians(it, &changes));
        let Some(mut table) = table else { return Ok(None) };
        if !reach.ranks.is_empty() {
            self.judge_again(&mut table, &changes, &reach.ranks)?;
        }
        Ok(Some(table))
    }

    /// Replaces the entries and sums of the bundles that have any of some ranks.
    fn judge_again(
        &self,
        table: &mut LossTable,
        changes: &Changes,
        changed: &BTreeSet<RankId>,
    ) -> Result<(), E> {
        let (plan, layout) = (self.plan, Layout::new(self.plan));
        let has_any = |ranks: &[RankId]| ranks.iter().any(|rank| changed.contains(rank));
        let places = Vec::from_iter(bundles(plan).positions(has_any));
        let ranks = BTreeSet::from_iter(bundles(plan).filter(|it| has_any(it)).flatten().copied());
        let judged = &table.hints.uneven;
        let is_read = |column: &Column| !changes.keep(*column) || judged.contains(column);
        let columns = Vec::from_iter(table.most_over_ns.keys().copied().filter(is_read));
        let mut pass = changes.pass_of_few(table, columns.clone(), |rank| ranks.contains(&rank));
        let homes = super::Homes { least_events: 0, ..self.homes.clone() };
        Maker { homes, ..*self }.read_bands(&mut pass, &layout, None)?;

        let is_read = |column: Column| columns.binary_search(&column).is_ok();
        let medians = table.medians.iter().filter(|(key, _)| is_read(key.1));
        pass.medians =
            SharedMedians::new(medians.map(|(&key, series)| (key, series.clone())).collect());
        pass.judged.clone_from(&columns);
        let cohorts = layout.by_bundles(&places, &pass.medians);
        let Reading { totals, scatters, .. } =
            self.seek(&pass, Sought::Scatters, cohorts.clone())?;
        pass.scatters = scatters.medians().with(&table.hints.scatters);
        let mut found = self.seek(&pass, Sought::Delays, cohorts)?.found;
        let totals = table.sums.totals().replaced(&places, totals, |column| !is_read(column));
        super::outside::net_delays(plan, (&table.peers, &table.rank_peers), &totals, &mut found);
        self.find_trims((&pass, &layout), &mut found)?;

        table.delays.retain(|delay| !ranks.contains(&delay.rank));
        table.levels.retain(|level| !ranks.contains(&level.rank));
        table.sums = table.sums.replaced(ranks, (totals, found.apart.clone()), columns);
        table.add_ranks(plan, &places, found, &pass.scatters);
        Ok(())
    }
}
