//! Makes a trace's summary from its recording's loss table. It reads no event.

use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_sim::Outline;
use ripplecast_sim::loss::{Column, Delay, LossTable, Stage, TimeKind};
use ripplecast_tile::{GraphPlan, StepGroup};
use ripplecast_trace::{Nanos, RankId};

use crate::summary::{
    Departure, Groups, Kind, OutsideSteps, Rank, RankTime, Role, Series, StepTime, Steps,
    TraceSummary, Waiting,
};

/// So many of a column are listed in any job.
const FEW_DEPARTURES: usize = 4096;

const KINDS: [(TimeKind, Kind); TimeKind::ALL.len()] = [
    (TimeKind::Compute, Kind::Compute),
    (TimeKind::Polling, Kind::Polling),
    (TimeKind::Calls, Kind::Calls),
    (TimeKind::Transfers, Kind::Transfers),
    (TimeKind::Files, Kind::Files),
    (TimeKind::OffCpu, Kind::OffCpu),
    (TimeKind::Tracer, Kind::Tracer),
];

impl Kind {
    fn of(kind: TimeKind) -> Self {
        KINDS.iter().find(|pair| pair.0 == kind).expect("all kinds are listed").1
    }

    /// As `--mend time=` spells it.
    pub(crate) fn name(self) -> &'static str {
        KINDS.iter().find(|pair| pair.1 == self).expect("all kinds are listed").0.name()
    }
}

fn by_rank(plan: &GraphPlan, table: &LossTable) -> BTreeMap<Column, Vec<RankTime>> {
    let mut columns = BTreeMap::<Column, Vec<RankTime>>::new();
    for rank in (0..plan.ranks()).map(RankId) {
        let has_steps = table.peers_of(rank).has_steps;
        let is_in_steps = |it: &&&Delay| !has_steps || Stage::of(plan, it.phase) == Stage::Steps;
        let delays = table.delays_of(rank).iter().into_group_map_by(|delay| delay.column);
        let sums = table.totals_of(rank).iter().zip(table.in_steps_of(rank));
        for ((column, total), sum) in sums.filter(|((_, total), _)| total.pieces > 0) {
            let all = delays.get(column).into_iter().flatten();
            let delays = || all.clone().filter(is_in_steps);
            let delay_ns = delays().map(|delay| delay.excess_ns).sum::<i64>();
            let squares = delays().map(|it| it.excess_ns as f64 * it.step_ns() as f64).sum::<f64>();
            let largest = delays().max_by_key(|delay| delay.excess_ns);
            let outside = *total - sum.amount;
            let outside_delay_ns = all.clone().map(|it| it.excess_ns).sum::<i64>() - delay_ns;
            columns.entry(*column).or_default().push(RankTime {
                rank: rank.0,
                pieces: sum.amount.pieces,
                steady_ns: (sum.amount.ns - delay_ns).max(0),
                steady_error_ns: sum.error_ns,
                delay_ns,
                delay_error_ns: squares.sqrt() as i64,
                stretch_ns: delays().filter(|it| it.steps() > 1).map(|it| it.excess_ns).sum(),
                delay_step: largest.and_then(|it| Some(plan.step_of(*it.phases.start())?.0)),
                outside: OutsideSteps {
                    pieces: outside.pieces,
                    steady_ns: (outside.ns - outside_delay_ns).max(0),
                    delay_ns: outside_delay_ns,
                },
                ..RankTime::default()
            });
        }
    }
    columns
}

fn by_step(plan: &GraphPlan, table: &LossTable) -> BTreeMap<Column, Vec<StepTime>> {
    let mut all = BTreeMap::<(Column, u32), (u64, Vec<StepTime>)>::new();
    for phase in plan.all_phases() {
        let Some(step) = plan.step_of(phase) else { continue };
        for reference in table.references_in(plan, phase).filter(|it| it.median.pieces > 0) {
            let (weight, steps) = all.entry((reference.column, reference.peers)).or_default();
            let (ns, pieces) = (reference.median.ns, reference.median.pieces);
            *weight += u64::from(reference.ranks);
            steps.push(StepTime { step: step.0, ns, pieces, longest_ns: reference.longest_ns });
        }
    }
    let mut all = Vec::from_iter(all);
    all.sort_by_key(|(_, (weight, _))| *weight);
    all.into_iter().map(|((column, _), (_, steps))| (column, steps)).collect()
}

/// A column has no more than the job has ranks and steps, so that a summary does not grow with their product.
fn departures(plan: &GraphPlan, table: &LossTable) -> BTreeMap<Column, Vec<Departure>> {
    let lulls = table.levels.iter().flat_map(|level| {
        let ratio = level.spent.ns as f64 / level.reference.ns.max(1) as f64;
        let ns = move |lull: &Delay| lull.spent.ns - (ratio * lull.reference.ns as f64) as i64;
        level.lulls().iter().map(move |lull| (lull, ns(lull).min(0)))
    });
    let mut columns = BTreeMap::<Column, Vec<Departure>>::new();
    for (delay, ns) in table.delays.iter().map(|delay| (delay, delay.excess_ns)).chain(lulls) {
        if let Some(step) = plan.step_of(*delay.phases.start()).filter(|_| ns != 0) {
            let departure =
                Departure { rank: delay.rank.0, step: step.0, steps: delay.steps(), ns };
            columns.entry(delay.column).or_default().push(departure);
        }
    }
    let steps = plan.groups.iter().map(|group| group.steps.len()).sum::<usize>();
    for all in columns.values_mut() {
        all.sort_by_key(|departure| -departure.ns.abs());
        all.truncate(FEW_DEPARTURES.max(plan.ranks() as usize + steps));
        all.sort_by_key(|departure| (departure.rank, departure.step));
    }
    columns
}

fn waiting(plan: &GraphPlan, outline: &Outline, ranks: &[Rank], regions: &[Nanos]) -> Waiting {
    let regions = plan.regions.iter().zip(regions).filter(|(_, ns)| ns.0 > 0);
    let stepping =
        plan.rank_group.iter().zip(ranks).filter(|(_, rank)| rank.role == Role::Stepping);
    let sizes = stepping.map(|(&group, _)| usize::from(group)).counts();
    let of_group = |(at, ranks): (usize, usize)| {
        let group = &plan.groups[at];
        let steps =
            (0..group.steps.len()).map(|step| &outline.phases[group.phase_at(step).index()]);
        outline.step_durations(group).map(|ns| ns.0 as f64).sum::<f64>() * ranks as f64
            - steps.map(|step| step.waits.total().0 as f64).sum::<f64>()
    };
    Waiting {
        regions_ns: regions.map(|(region, ns)| (region.path.clone(), ns.0)).collect(),
        unwaited_ns: Some(sizes.into_iter().sorted().map(of_group).sum()),
    }
}

impl TraceSummary {
    /// `waits` has, by region, how long all ranks together waited for others.
    pub fn new(plan: &GraphPlan, outline: &Outline, table: &LossTable, waits: &[Nanos]) -> Self {
        let (mut steps, mut departures) = (by_step(plan, table), departures(plan, table));
        let series =
            Vec::from_iter(by_rank(plan, table).into_iter().map(|(column, ranks)| Series {
                region: plan.regions[column.region.index()].path.clone(),
                kind: Kind::of(column.kind),
                ranks,
                steps: steps.remove(&column).unwrap_or_default(),
                departures: departures.remove(&column).unwrap_or_default(),
                weighed: None,
                is_reordered: false,
            }));
        let ranks = Vec::from_iter((0..).zip(&plan.rank_node).map(|(rank, &node)| {
            let peers = table.peers_of(RankId(rank));
            let role = match (peers.has_steps, peers.master) {
                (true, _) => Role::Stepping,
                (false, Some(_)) => Role::FarmWorker,
                (false, None) => Role::WithoutSteps,
            };
            Rank { node, role }
        }));
        // What is found in a farm are the tasks of some workers, which another run deals otherwise.
        let is_farm =
            2 * ranks.iter().filter(|it| it.role == Role::FarmWorker).count() >= ranks.len();
        let steps = match (plan.main_group().steps.is_empty(), plan.steps_are_found) {
            (true, _) => Steps::None,
            (false, true) if is_farm => Steps::None,
            (false, true) => Steps::Found,
            (false, false) => Steps::Marked,
        };
        let total_ns = outline.total().0;
        let durations_ns = |group: usize| {
            let ends = outline.job_step_ends(plan, group);
            Vec::from_iter(ends.windows(2).map(|pair| (pair[1] - pair[0]).0))
        };
        let steps_ns = match steps {
            Steps::None => vec![total_ns],
            _ => durations_ns(0),
        };
        let nodes = plan.nodes.iter().map(|node| (node.id.0, node.host.clone())).collect();
        let of_ranks = plan.rank_group.iter().map(|&group| group.into()).collect();
        let groups =
            Groups { steps_ns: (0..plan.groups.len()).map(durations_ns).collect(), of_ranks };
        let mut summary =
            Self { steps_ns, steps, total_ns, nodes, ranks, series, groups, ..Self::default() };
        let numbers = |group: &StepGroup| group.steps.iter().map(|step| step.0).collect();
        summary.step_numbers = plan.groups.iter().map(numbers).collect();
        summary.waiting = Some(waiting(plan, outline, &summary.ranks, waits));
        summary.sort();
        summary
    }
}
