//! Entries of the loss table as measurements that a reader can check in the exported rows.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use ripplecast_sim::loss::{
    Amount, Column, Delay, Level, LossTable, PeerGroup, Slowdown, Stage, TimeKind,
};
use ripplecast_tile::{GraphPlan, Phase};
use ripplecast_trace::{Nanos, RankId};

use crate::answer::{Evidence, Outside, Reference, TimeSpent};
use crate::ranges::{joined, runs};

/// The steps among some phases of one group.
pub(crate) fn steps_of(
    plan: &GraphPlan,
    phases: impl IntoIterator<Item = RangeInclusive<Phase>>,
) -> Vec<[u32; 2]> {
    let mut phases = Vec::from_iter(phases.into_iter().map(|own| own.start().0..=own.end().0));
    phases.sort_by_key(|phases| *phases.start());
    let steps =
        joined(phases.into_iter()).into_iter().flatten().filter_map(|at| plan.step_of(Phase(at)));
    let mut steps = Vec::from_iter(steps.map(|step| step.0));
    steps.sort_unstable();
    pairs(runs(steps))
}

fn pairs(ranges: Vec<RangeInclusive<u32>>) -> Vec<[u32; 2]> {
    ranges.into_iter().map(|range| range.into_inner().into()).collect()
}

pub(crate) fn ranks_of(peers: &PeerGroup) -> Vec<[u32; 2]> {
    runs_of(&peers.ranks)
}

/// Takes ascending ranks.
pub(crate) fn runs_of(ranks: &[RankId]) -> Vec<[u32; 2]> {
    pairs(runs(ranks.iter().map(|rank| rank.0)))
}

fn time_of(kind: TimeKind) -> TimeSpent {
    match kind {
        TimeKind::Compute => TimeSpent::Compute,
        TimeKind::Polling => TimeSpent::Polling,
        TimeKind::Calls => TimeSpent::Calls,
        TimeKind::Transfers => TimeSpent::Transfers,
        TimeKind::Files => TimeSpent::Files,
        TimeKind::OffCpu => TimeSpent::OffCpu,
        TimeKind::Tracer => TimeSpent::Tracer,
    }
}

pub(crate) fn kind_of(time: TimeSpent) -> TimeKind {
    TimeKind::ALL.into_iter().find(|&kind| time_of(kind) == time).expect("each has its kind")
}

fn new(plan: &GraphPlan, peers: &PeerGroup, column: Column, reference: Reference) -> Evidence {
    Evidence {
        rank: None,
        region_path: plan.regions[column.region.index()].path.clone(),
        time: time_of(column.kind),
        steps: Vec::new(),
        outside: None,
        spent_ns: Nanos::ZERO,
        pieces: 0,
        reference,
        peers: ranks_of(peers),
        usual_step: None,
        reference_ns: Nanos::ZERO,
        reference_pieces: 0,
        excess_ns: Nanos::ZERO,
    }
}

fn add(evidence: &mut Evidence, [spent, reference]: [Amount; 2], excess_ns: i64) {
    evidence.spent_ns.0 += spent.ns;
    evidence.pieces += spent.pieces;
    evidence.reference_ns.0 += reference.ns;
    evidence.reference_pieces += reference.pieces;
    evidence.excess_ns.0 += excess_ns;
}

/// Sums entries by a key, and gives each sum the steps of its entries.
fn summed<K: Ord, T>(
    plan: &GraphPlan,
    entries: impl Iterator<Item = (K, T)>,
    start: impl Fn(&K) -> Evidence,
    add: impl Fn(&mut Evidence, T) -> RangeInclusive<Phase>,
) -> Vec<Evidence> {
    let mut sums = BTreeMap::<K, (Evidence, Vec<_>)>::new();
    for (key, entry) in entries {
        let (evidence, phases) = sums.entry(key).or_insert_with_key(|key| (start(key), Vec::new()));
        phases.push(add(evidence, entry));
    }
    let with_steps = |(evidence, phases): (Evidence, _)| match evidence.outside {
        None => Evidence { steps: steps_of(plan, phases), ..evidence },
        Some(_) => evidence,
    };
    sums.into_values().map(with_steps).collect()
}

/// For work that the peers, or the usual step, do not have at all.
fn without_empty_reference(evidence: Evidence) -> Evidence {
    match (evidence.time, evidence.reference_pieces) {
        (TimeSpent::Compute | TimeSpent::Files, 0) => {
            Evidence { reference: Reference::None, usual_step: None, ..evidence }
        }
        _ => evidence,
    }
}

/// One for each rank and column.
pub(crate) fn of_delays<'a>(
    (plan, table): (&GraphPlan, &LossTable),
    delays: impl IntoIterator<Item = &'a Delay>,
) -> Vec<Evidence> {
    let keyed = delays.into_iter().map(|delay| {
        let outside = match Stage::of(plan, delay.phase) {
            _ if !table.peers_of(delay.rank).has_steps => Some(Outside::WholeRun),
            Stage::StartUp => Some(Outside::StartUp),
            Stage::Steps => None,
            Stage::ShutDown => Some(Outside::ShutDown),
        };
        ((delay.rank, delay.column, outside), delay)
    });
    let start = |&(rank, column, outside): &(RankId, Column, Option<Outside>)| {
        let reference = match outside {
            Some(Outside::WholeRun) => Reference::Piece,
            _ if column.kind.is_away() => Reference::None,
            _ => Reference::Peers,
        };
        Evidence { rank: Some(rank), outside, ..new(plan, table.peers_of(rank), column, reference) }
    };
    let all = summed(plan, keyed, start, |evidence, delay| {
        add(evidence, [delay.spent, delay.reference], delay.excess_ns);
        delay.phases.clone()
    });
    all.into_iter().map(without_empty_reference).collect()
}

pub(crate) fn of_level((plan, table): (&GraphPlan, &LossTable), level: &Level) -> Evidence {
    of_level_in((plan, table), level, table.phases_of(plan, level))
}

/// Takes the phases that its sums are of.
pub(crate) fn of_level_in(
    (plan, table): (&GraphPlan, &LossTable),
    level: &Level,
    phases: Vec<RangeInclusive<Phase>>,
) -> Evidence {
    let peers = table.peers_of(level.rank);
    let mut evidence = new(plan, peers, level.column, Reference::Peers);
    add(&mut evidence, [level.spent, level.reference], level.excess_ns);
    evidence.rank = Some(level.rank);
    match peers.has_steps {
        true => evidence.steps = steps_of(plan, phases),
        false => {
            (evidence.outside, evidence.reference) = (Some(Outside::WholeRun), Reference::Piece)
        }
    }
    evidence
}

/// For some of a rank's cells that are no entry, with their sum and that of the peers' medians.
pub(crate) fn of_cells(
    (plan, table): (&GraphPlan, &LossTable),
    (rank, column, phases): (RankId, Column, Vec<RangeInclusive<Phase>>),
    sums: [Amount; 2],
    excess_ns: i64,
) -> Evidence {
    let mut evidence = new(plan, table.peers_of(rank), column, Reference::Peers);
    add(&mut evidence, sums, excess_ns);
    Evidence { rank: Some(rank), steps: steps_of(plan, phases), ..evidence }
}

/// One for each group of peers, column and usual step.
pub(crate) fn of_slowdowns<'a>(
    (plan, table): (&GraphPlan, &LossTable),
    slowdowns: impl IntoIterator<Item = &'a Slowdown>,
) -> Vec<Evidence> {
    let keyed = slowdowns.into_iter().map(|it| ((it.peers, it.column, it.usual_phase), it));
    let start = |&(peers, column, usual): &(u32, Column, Phase)| Evidence {
        usual_step: plan.step_of(usual),
        ..new(plan, &table.peers[peers as usize], column, Reference::Usual)
    };
    let all = summed(plan, keyed, start, |evidence, slowdown| {
        add(evidence, [slowdown.median, slowdown.usual], slowdown.excess_ns);
        slowdown.phase..=slowdown.phase
    });
    all.into_iter().map(without_empty_reference).collect()
}
