//! The stalls that no step's compute shows: those inside calls, and on ranks without steps.
//!
//! They are the origins that `why` and `stalls` find.

use std::cmp::Reverse;

use ripplecast_tile::RegionId;
use ripplecast_trace::RankId;

use super::suspect::Suspect;
use super::sweep::Sweep;
use super::words;
use crate::answer::{FindingKind, OriginKind, Verdict, Why};
use crate::norm::median;
use crate::survey::LEAST_STEPS;
use crate::{Result, Run};

/// How many long steps, and how many long pieces, are explained.
const EXPLAINED: usize = 3;
const MOST_CLAUSES: usize = 32;

/// Those that none of the `known` suspects covers. Each is notable only from `least_ns` on.
pub(super) fn suspects(
    run: &Run,
    sweep: &Sweep,
    (known, slow_calls): (&[Suspect], Option<&Suspect>),
    least_ns: i64,
) -> Result<Vec<Suspect>> {
    let (summary, plan) = (&*run.summary, &run.summary.plan);
    let (steps, mut answers) = (summary.group().steps.len(), Vec::new());
    let start_up_ns =
        summary.outline.total().0 - (0..steps).map(|at| summary.lengths.value_ns(at)).sum::<i64>();
    if plan.groups.iter().any(|group| group.steps.len() < LEAST_STEPS)
        || start_up_ns > summary.outline.total().0 / 20
    {
        for overrun in run.overruns(0..steps)?.iter().take(EXPLAINED) {
            answers.push(run.explain_overrun(overrun)?);
        }
    }
    let is_open = |step: &usize| slow_calls.is_none_or(|own| !own.steps.contains(step));
    for step in unexplained_steps(run, sweep, least_ns).into_iter().filter(is_open).take(EXPLAINED)
    {
        answers.push(run.explain(summary.group().steps[step], None, false)?);
    }
    let mut found = Vec::<Suspect>::new();
    let mut removed = std::collections::BTreeSet::new();
    for why in answers.iter().filter(|why| (1..=MOST_CLAUSES).contains(&why.removal.len())) {
        let Some(own) = suspect(run, why) else { continue };
        let covers = |other: &Suspect| {
            !other.ranks.is_disjoint(&own.ranks)
                && (other.group != own.group
                    || own.steps.iter().any(|&at| {
                        other.steps.range(at.saturating_sub(1)..=at + 1).next().is_some()
                    }))
        };
        if !known.iter().any(covers) && removed.insert(why.removal[0].place()) {
            found.push(own);
        }
    }
    Ok(found)
}

/// The long steps, worst first, whose excess is neither a hit nor more work on all ranks.
fn unexplained_steps(run: &Run, sweep: &Sweep, least_ns: i64) -> Vec<usize> {
    let lengths = &run.summary.lengths;
    let usual_ns = median(sweep.peers_ns.iter().map(|&ns| ns as i64)).unwrap_or(0);
    let mut explained_ns: Vec<_> = sweep.peers_ns.iter().map(|&ns| ns as i64 - usual_ns).collect();
    sweep.hits.iter().for_each(|hit| explained_ns[hit.step] += hit.excess_ns as i64);
    for own in &sweep.slow {
        let a_step_ns = own.excess_ns as i64 / own.steps.len() as i64;
        explained_ns[own.steps.clone()].iter_mut().for_each(|ns| *ns = a_step_ns.max(*ns));
    }
    // The first step also holds the time in which caches warm and a pipeline fills.
    let is_left = |&at: &usize| {
        lengths.is_long(at) && lengths.excess_ns(at) > least_ns.max(2 * explained_ns[at])
    };
    let mut steps: Vec<_> = (1..explained_ns.len()).filter(is_left).collect();
    steps.sort_by_key(|&at| Reverse(lengths.excess_ns(at)));
    steps
}

fn suspect(run: &Run, why: &Why) -> Option<Suspect> {
    let (summary, plan) = (&*run.summary, &run.summary.plan);
    let region = |path: &str| {
        (0..).map(RegionId).zip(&plan.regions).find(|(_, own)| own.path == path).map(|own| own.0)
    };
    let mut suspect = Suspect::new(FindingKind::Stall, summary.group_index);
    why.removal.iter().for_each(|removal| removal.add_to(&mut suspect.mend));
    suspect.steps.extend(summary.group().steps.binary_search(&why.step));
    match (&why.origin, &why.unexplained) {
        (Some(origin), _) if origin.kind != OriginKind::Tracer => {
            let companions = why
                .removal
                .iter()
                .map(|removal| removal.place().0)
                .filter(|_| origin.companions > 0);
            suspect.ranks = companions.chain([origin.rank]).collect();
            (suspect.region, suspect.cause) = (region(&origin.region_path), origin.cause);
            suspect.excess_ns = origin.excess_ns.0;
            suspect.text = match origin.kind {
                OriginKind::Transfer => words::in_call(summary, &suspect, &origin.op),
                _ => words::stall(summary, &suspect),
            };
        }
        (None, Some(calls)) if why.verdict == Verdict::Undecided => {
            suspect.ranks =
                why.candidates.iter().copied().collect::<std::collections::BTreeSet<RankId>>();
            (suspect.region, suspect.excess_ns) = (region(&calls.region_path), calls.excess_ns.0);
            suspect.text = words::in_call(summary, &suspect, &calls.op)
                + "; the trace cannot tell which began it";
        }
        _ => return None,
    }
    Some(suspect)
}
