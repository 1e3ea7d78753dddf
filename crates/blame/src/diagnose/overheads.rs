//! What is no rank's fault: uneven load, communication, and the tracer's own time.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_sim::MAX_BALANCED;
use ripplecast_tile::RegionId;
use ripplecast_trace::RankId;

use super::grid::{middle_and_deviation, quantile};
use super::price::Priced;
use super::suspect::{Settings, Suspect};
use super::sweep::Sweep;
use super::words;
use crate::answer::FindingKind;
use crate::norm::median;
use crate::{Run, Summary};

/// How many regions are balanced, of those whose busiest rank is ahead by one part in so many of the run.
const MOST_REGIONS: usize = 2;
const UNEVEN_PARTS: f64 = 33.;
/// Heavy work moves if it is in so many places in turn.
const LEAST_STAYS: usize = 3;
/// Calls are slow if they take this share of a usual step longer, for so many steps in a row.
const SLOW_CALLS_SHARE: f32 = 0.02;
const SLOW_CALLS_STEPS: usize = 3;
/// Steps share a clause if their calls' lengths differ by less than this factor.
const SAME_CALLS: f32 = 1.25;

pub(super) fn communication(summary: &Summary) -> Suspect {
    let mut suspect = Suspect::new(FindingKind::Communication, 0);
    // `MPI_Init` and `MPI_Finalize` are no matter of the network.
    let (all, steps) = (Settings::default().keep(0.), summary.group().steps.len());
    suspect.mend.slow_comm.push(if steps == 0 { all } else { all.set("step", "0..".into()) }.0);
    suspect.text =
        "communication: the calls and transfers themselves, without waiting for late ranks".into();
    suspect
}

/// The steps in which calls took far longer than in the others, as on a congested network.
pub(super) fn slow_calls(summary: &Summary, sweep: &Sweep) -> Option<Suspect> {
    let calls_ns = &sweep.calls_ns;
    let step_ns = median((0..calls_ns.len()).map(|step| summary.lengths.usual_ns(step)))? as f32;
    let low_ns = quantile(&mut calls_ns.clone(), 0.2);
    let bar_ns = low_ns + (low_ns / 2.).max(SLOW_CALLS_SHARE * step_ns);
    let mut quiet = Vec::from_iter(calls_ns.iter().copied().filter(|&ns| ns <= bar_ns));
    let (usual_ns, deviation_ns) = middle_and_deviation(&mut quiet);
    let is_slow = |step: &usize| calls_ns[*step] > bar_ns.max(usual_ns + 4. * deviation_ns);
    let slow = Vec::from_iter((0..calls_ns.len()).filter(is_slow));
    let runs = slow.chunk_by(|a, b| a + 1 == *b).filter(|run| run.len() >= SLOW_CALLS_STEPS);
    let is_confined =
        slow.len() >= SLOW_CALLS_STEPS && 2 * (slow[slow.len() - 1] - slow[0]) < calls_ns.len();
    let steps = match Vec::from_iter(runs.flatten().copied()) {
        none if none.is_empty() && is_confined => slow.clone(),
        steps => steps,
    };
    // Steps with more iterations come in a row now and then, but mostly apart.
    if steps.is_empty() || 3 * steps.len() < 2 * slow.len() {
        return None;
    }
    let mut clauses = BTreeMap::<i32, Vec<usize>>::new();
    for &step in &steps {
        clauses.entry(calls_ns[step].log(SAME_CALLS) as i32).or_default().push(step);
    }
    let mut suspect = Suspect::new(FindingKind::Communication, summary.group_index);
    let mean_ns = |steps: &[usize]| {
        steps.iter().map(|&at| f64::from(calls_ns[at])).sum::<f64>() / steps.len() as f64
    };
    for own in clauses.values() {
        let settings = Settings::default()
            .group(summary, &BTreeSet::new())
            .steps(summary, own.iter().copied());
        suspect.mend.slow_comm.push(settings.keep(f64::from(usual_ns) / mean_ns(own)).0);
    }
    suspect.excess_ns = ((mean_ns(&steps) - f64::from(usual_ns)) * steps.len() as f64) as i64;
    suspect.steps.extend(&steps);
    suspect.text = words::slow_calls(summary, &suspect, mean_ns(&steps) as i64, usual_ns as i64);
    Some(suspect)
}

/// For each suspect, whether it is one stay of heavy work that goes from ranks to ranks all through
/// the run. That is uneven load, and no fault of those ranks.
pub(super) fn moving_load(summary: &Summary, suspects: &[Suspect]) -> Vec<bool> {
    let a_step_ns = |own: &Suspect| own.excess_ns / own.steps.len().max(1) as i64;
    let moves = |own: &Suspect| {
        let steps = summary.plan.groups[own.group].steps.len();
        let is_alike = |other: &&Suspect| {
            let (a, b) = (a_step_ns(own), a_step_ns(other));
            (other.group, other.region) == (own.group, own.region)
                && a.max(b) < 2 * a.min(b)
                && 2 * other.steps.len() <= steps
        };
        let stays = Vec::from_iter(suspects.iter().filter(is_alike));
        let places = BTreeSet::from_iter(stays.iter().map(|stay| &stay.ranks)).len();
        let covered = BTreeSet::from_iter(stays.iter().flat_map(|stay| &stay.steps)).len();
        is_alike(&own) && places >= LEAST_STAYS && 5 * covered >= 4 * steps
    };
    suspects.iter().map(moves).collect()
}

/// The regions that may gain most from balancing, among the ranks that have no fault.
pub(super) fn imbalances(
    run: &Run,
    sweeps: &[Sweep],
    faults: &[Priced],
    notes: &mut Vec<String>,
) -> Vec<Suspect> {
    let mut uneven = Vec::<(f64, usize, Option<RegionId>)>::new();
    for (group, sweep) in sweeps.iter().enumerate() {
        let own = sweep.uneven_ns.iter().map(|(&region, &ns)| {
            let here = faults.iter().map(|own| &own.suspect).filter(|own| {
                own.group == group && own.region.zip(region).is_none_or(|(a, b)| a == b)
            });
            (ns - here.map(|own| own.excess_ns as f64).sum::<f64>(), group, region)
        });
        uneven
            .extend(own.filter(|own| own.0 * UNEVEN_PARTS >= run.summary.outline.total().0 as f64));
    }
    // All compute is balanced only where no region holds most of the difference, as when some
    // ranks have work that the others lack.
    let regions = Vec::from_iter(uneven.iter().copied().filter(|own| own.2.is_some()));
    uneven.retain(|own| {
        own.2.is_some() || regions.iter().all(|other| other.1 != own.1 || 2. * other.0 < own.0)
    });
    uneven.sort_by(|a, b| b.0.total_cmp(&a.0));
    let faulty: BTreeSet<RankId> =
        faults.iter().flat_map(|own| &own.suspect.ranks).copied().collect();
    let suspect = |&(excess_ns, group, region): &(f64, usize, Option<RegionId>)| {
        let summary = run.summary.of_group(group);
        let ranks = summary.plan.group_ranks(group).filter(|rank| !faulty.contains(rank)).count();
        let mut settings = Settings::default().group(summary, &faulty).region(summary, region);
        let mut suspect = Suspect { region, ..Suspect::new(FindingKind::Imbalance, group) };
        let (steps, most) = (summary.group().steps.len(), MAX_BALANCED / ranks.max(1));
        if steps > most {
            settings = settings.steps(summary, 0..most);
            suspect.steps.extend(0..most);
            notes.push(format!("Imbalance is priced in the first {most} steps only, which is all that --balance takes."));
        } else if region.is_none() {
            settings = settings.set("step", "0..".into());
        }
        suspect.mend.balance.push(settings.0);
        suspect.text = words::imbalance(summary, &suspect, excess_ns as i64 / steps as i64);
        (ranks > 1).then_some(suspect)
    };
    let found = uneven.iter().take(MOST_REGIONS).filter_map(suspect).collect();
    notes.dedup();
    found
}

/// `None` if no step has any time that could be the tracer's.
pub(super) fn tracer(sweeps: &[Sweep]) -> Option<Suspect> {
    let mut suspect = Suspect::new(FindingKind::Tracer, 0);
    suspect.mend.trim.push(Settings::default().set("of", "tracer".into()).set("to", "0".into()).0);
    suspect.text = "the tracer wrote out its buffers, which an untraced run does not".into();
    let is_unseen = sweeps.iter().any(|sweep| sweep.peers_ns.is_empty());
    (is_unseen || sweeps.iter().any(|sweep| sweep.has_fixed)).then_some(suspect)
}
