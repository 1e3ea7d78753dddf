//! Refuses scenarios whose figures would not fit, so that no clamp or overflow ever changes one.
//!
//! The engine's clocks wrap. They never get there, because a window starts before [`MAX_CLOCK_NS`],
//! and neither its work nor its transfers can add more than that again.

use std::collections::BTreeSet;

use ripplecast_tile::{GraphPlan, Phase, RegionId};
use ripplecast_trace::RankId;

use super::changes::{Change, CommKind};
use super::{ScenarioError, refuse};
use crate::model::{Rule, Rules};
use crate::noise::Pattern;

/// About 73 years, and a quarter of what a clock holds.
pub(crate) const MAX_CLOCK_NS: i64 = 1 << 61;
/// Slow-downs that overlap multiply, up to this.
pub(crate) const MAX_FACTOR: f64 = 1e4;
/// Of the ways in which slow-downs overlap, so many are looked at.
const MAX_OVERLAPS: usize = 1 << 20;
const YEAR_NS: f64 = 365.25 * 86_400e9;

type Checked = Result<(), ScenarioError>;

fn recorded_ns(plan: &GraphPlan) -> i64 {
    plan.windows.last().map_or(0, |window| window.end.0)
}

fn too_long() -> Checked {
    refuse("it could add over 70 years to the job, which no clock holds; use smaller changes")
}

/// The factor of a rule that slows work down or speeds it up.
pub(crate) fn slow_down(rule: &Rule) -> Option<f64> {
    match rule.change {
        Change::SlowComm { factor, .. }
        | Change::SlowCompute { factor }
        | Change::SlowIo { factor } => Some(factor),
        _ => None,
    }
}

/// No piece of work is slowed down by more, once [`check_overlaps`] has passed.
pub(crate) fn slowest<'a>(rules: impl Iterator<Item = &'a Rule>) -> f64 {
    rules.filter_map(slow_down).fold(1., |all, own| (all * own.max(1.)).min(MAX_FACTOR))
}

/// Refuses slow-downs that multiply to more than [`MAX_FACTOR`] on the same work.
pub(crate) fn check_overlaps(plan: &GraphPlan, rules: &Rules) -> Checked {
    let slow = Vec::from_iter(rules.rules.iter().filter_map(|own| Some((own, slow_down(own)?))));
    let is_over = |set: &[usize], least: f64| {
        set.iter().map(|&at| libm::log(slow[at].1.max(least))).sum::<f64>()
            > libm::log(MAX_FACTOR) + 1e-9
    };
    let comm_kinds = [CommKind::PointToPoint, CommKind::Collective, CommKind::Residual];
    type Axis<'a> = (usize, &'a dyn Fn(&Rule, u32) -> bool);
    let axes: [Axis<'_>; 4] = [
        // Compute, file calls, and then each kind of communication.
        (2 + comm_kinds.len(), &|rule, at| match (&rule.change, at as usize) {
            (Change::SlowCompute { .. }, 0) | (Change::SlowIo { .. }, 1) => true,
            (Change::SlowComm { kind, .. }, at @ 2..) => {
                kind.is_none_or(|kind| kind == comm_kinds[at - 2])
            }
            _ => false,
        }),
        (plan.regions.len(), &|rule, at| rule.selection.has_region(RegionId(at))),
        (plan.phases(), &|rule, at| rule.selection.has_any_phase(Phase(at), Phase(at))),
        (plan.ranks() as usize, &|rule, at| rule.selection.has_rank(RankId(at))),
    ];
    // The sets of rules that hold at one place on every axis so far, and may be too much together.
    let mut sets = BTreeSet::from([Vec::from_iter(0..slow.len())]);
    for (places, holds) in axes {
        sets.retain(|set| is_over(set, 1.));
        if sets.is_empty() {
            return Ok(());
        }
        let holding = |at| Vec::from_iter(slow.iter().map(|(rule, _)| holds(rule, at)));
        let places = BTreeSet::from_iter((0..places as u32).map(holding));
        if sets.len() * places.len() > MAX_OVERLAPS {
            return refuse("the slow-downs overlap in too many ways; use fewer of them");
        }
        let narrowed = places.iter().flat_map(|holds| {
            sets.iter().map(|set| Vec::from_iter(set.iter().copied().filter(|&at| holds[at])))
        });
        sets = narrowed.filter(|set| is_over(set, 1.)).collect();
    }
    if sets.iter().any(|set| is_over(set, 0.)) {
        return refuse("slow-downs of the same work multiply to over the limit of 10,000 times");
    }
    Ok(())
}

/// How many times longer its noise makes a long stretch of work.
fn dilation(rules: &Rules) -> f64 {
    let own = |pattern: &Pattern| 1. / (1. - pattern.share());
    let noisy = || rules.rules.iter().map_while(|rule| Some((rule, rule.pattern()?)));
    let meeting = |rule: &Rule| -> f64 {
        let others = noisy().filter(|(other, _)| other.selection.shares_ranks(&rule.selection));
        others.map(|(_, pattern)| own(pattern)).product()
    };
    noisy().map(|(rule, _)| meeting(rule)).fold(1., f64::max)
}

/// Refuses rules under which the work on one chain of waits could pass what a clock holds.
/// `moved_ns` is the work that `--balance` may move onto it.
pub(crate) fn check_work(plan: &GraphPlan, rules: &Rules, moved_ns: f64) -> Checked {
    let recorded_ns = recorded_ns(plan) as f64;
    let slowed_ns = (recorded_ns + moved_ns) * slowest(rules.rules.iter());
    let work_ns = slowed_ns + delays_ns(plan, rules);
    if work_ns * dilation(rules) > recorded_ns.max(MAX_CLOCK_NS as f64) {
        too_long()
    } else {
        Ok(())
    }
}

/// Whether [`check_work`] would refuse its balances if every rank computed all the time.
pub(crate) fn may_balance_too_much(plan: &GraphPlan, rules: &Rules) -> bool {
    let balances = rules.rules.iter().filter(|rule| rule.balances()).count() as f64;
    let all_ns = recorded_ns(plan) as f64 * f64::from(plan.ranks()) + delays_ns(plan, rules);
    check_work(plan, rules, balances * all_ns * slowest(rules.rules.iter())).is_err()
}

/// Refuses a window that starts too late, or whose `events` could be too much if each were a call
/// as dear as `call_ns`. A recording is its own bound, and needs no such check.
pub(crate) fn check_window(start_ns: i64, events: u64, call_ns: f64) -> Checked {
    let is_over = start_ns > MAX_CLOCK_NS || events as f64 * call_ns > MAX_CLOCK_NS as f64;
    if is_over { too_long() } else { Ok(()) }
}

/// What all `--delay` clauses add to all ranks.
pub(crate) fn delays_ns(plan: &GraphPlan, rules: &Rules) -> f64 {
    let of_rule = |rule: &Rule| {
        let Change::Delay { ns } = rule.change else { return 0. };
        let ranks = (0..plan.ranks()).filter(|&rank| rule.selection.has_rank(RankId(rank)));
        let phases = plan.all_phases();
        let steps = phases.filter(|&at| rule.selection.has_any_phase(at, at));
        ns as f64 * ranks.count() as f64 * steps.count() as f64
    };
    rules.rules.iter().map(of_rule).sum()
}

/// The longest run whose times can be summed over all ranks.
fn summable_ns(plan: &GraphPlan) -> i64 {
    (i64::MAX / i64::from(plan.ranks().max(1))).min(MAX_CLOCK_NS)
}

/// Refuses a prediction that has reached `end_ns`, if sums over its ranks need not fit.
pub(crate) fn check_end(plan: &GraphPlan, end_ns: i64) -> Checked {
    if (0..=summable_ns(plan).max(recorded_ns(plan))).contains(&end_ns) {
        return Ok(());
    }
    refuse(format!(
        "the job would take over {:.1} days, which is the limit for {} ranks; use smaller changes",
        summable_ns(plan) as f64 / 86_400e9,
        plan.ranks()
    ))
}

/// What a reader must know of a recording that is itself past that limit.
pub(crate) fn length_note(plan: &GraphPlan) -> Option<String> {
    let years = recorded_ns(plan) as f64 * f64::from(plan.ranks()) / YEAR_NS;
    (years * YEAR_NS > i64::MAX as f64).then(|| {
        format!(
            "The ranks' times add up to {years:.0} years. Steps and the total are right, but a \
             sum over ranks that passes 292 years is wrong."
        )
    })
}
