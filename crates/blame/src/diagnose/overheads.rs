//! What is no rank's fault: bottlenecks, uneven load, communication, and the tracer's own time.
//!
//! The account that these go by is that of the replay with all work as expected, in which no fault
//! holds the path any more.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use ripplecast_sim::{Activity, MAX_BALANCED};
use ripplecast_trace::{RankId, Step};

use super::suspect::Suspect;
use super::words;
use crate::Summary;
use crate::account::Account;
use crate::answer::FindingKind;
use crate::excess::{Excess, Speciality};
use crate::mend::Settings;
use crate::thresholds::{LEAST_PARTS, ONE_REGION};

const MOST_BOTTLENECKS: usize = 3;

/// The specialities that hold the path while others wait, with those that hold it longest first.
pub(super) fn bottlenecks<'a>(
    summary: &Summary,
    excess: &'a Excess,
    account: &Account,
) -> Vec<&'a Speciality> {
    let least_ns = summary.outline.total().0 / LEAST_PARTS;
    let sum = |column: &[i64], own: &Speciality| {
        own.ranks.iter().map(|rank| column[rank.index()]).sum::<i64>()
    };
    let held_ns = |own: &Speciality| sum(&account.path_ns, own).min(own.busy_ns);
    let is_awaited = |own: &&Speciality| {
        let others = i64::from(summary.plan.ranks()) - own.ranks.len() as i64;
        held_ns(own) >= least_ns && 2 * sum(&account.caused_ns, own) >= least_ns * others
    };
    let mut found = Vec::from_iter(excess.specialities.iter().filter(is_awaited));
    found.sort_by_key(|own| Reverse(held_ns(own)));
    let mut kept = Vec::<&Speciality>::new();
    for own in found {
        let covers = |other: &&Speciality| {
            other.region.is_none_or(|it| Some(it) == own.region)
                && other.ranks.contains(&own.ranks[0])
        };
        if kept.len() < MOST_BOTTLENECKS && !kept.iter().any(covers) {
            kept.push(own);
        }
    }
    kept
}

pub(super) fn bottleneck(summary: &Summary, own: &Speciality, account: &Account) -> Suspect {
    let mut suspect =
        Suspect::new(FindingKind::Bottleneck, summary.plan.rank_group[own.ranks[0].index()].into());
    (suspect.ranks, suspect.region) = (own.ranks.iter().copied().collect(), own.region);
    let settings =
        Settings::default().ranks(summary, own.ranks.iter().copied()).region(summary, own.region);
    settings.scale(Activity::Compute, 0., &mut suspect.mend);
    suspect.excess_ns =
        own.ranks.iter().map(|rank| account.path_ns[rank.index()]).sum::<i64>().min(own.busy_ns);
    suspect.text = words::bottleneck(summary, &suspect);
    suspect
}

/// The region, or all compute, that may gain most from balancing among the ranks that have no
/// finding. `found` are the faults and bottlenecks.
pub(super) fn imbalance(
    summary: &Summary,
    (excess, account): (&Excess, &Account),
    found: &[&Suspect],
    notes: &mut Vec<String>,
) -> Option<Suspect> {
    let left = excess.uneven_ns.iter().map(|(&(group, region), &ns)| {
        let here = found
            .iter()
            .filter(|own| own.group == group && own.region.zip(region).is_none_or(|(a, b)| a == b));
        // Regions whose unevenness cancels out are balanced already.
        (
            (ns.min(excess.uneven_ns[&(group, None)]) - here.map(|own| own.excess_ns).sum::<i64>()),
            group,
            region,
        )
    });
    let (excess_ns, group, region) =
        left.max_by_key(
            |&(ns, _, region)| if region.is_some() { (ns as f32 / ONE_REGION) as i64 } else { ns },
        )?;
    let plan = &summary.plan;
    let lasts = |own: &&&Suspect| own.kind != FindingKind::Stall;
    let faulty = BTreeSet::from_iter(found.iter().filter(lasts).flat_map(|own| &own.ranks));
    let ranks = Vec::from_iter(plan.group_ranks(group).filter(|rank| !faulty.contains(rank)));
    if ranks.len() < 2 || !is_uneven(summary, excess_ns) {
        return None;
    }
    let mut settings =
        Settings::default().ranks(summary, ranks.iter().copied()).region(summary, region);
    let mut suspect = Suspect { region, ..Suspect::new(FindingKind::Imbalance, group) };
    let (steps, most) = (&plan.groups[group].steps, MAX_BALANCED / ranks.len());
    if steps.len() > most {
        settings = settings.set("step", format!("{}..{}", steps[0], steps[most - 1]));
        suspect.steps = Some((steps[0], steps[most - 1], most));
        notes.push(format!(
            "Imbalance is priced in the first {most} steps only, which is all that --balance takes."
        ));
    } else if region.is_none() {
        settings = settings.set("step", format!("{}..", Step(0)));
    }
    suspect.mend.balance.push(settings.0);
    // Those that hold the others up are those in which about as much waiting began as in the worst.
    let caused_ns = |rank: &RankId| account.caused_ns[rank.index()];
    let most_ns = ranks.iter().map(caused_ns).max().unwrap_or(0);
    suspect.ranks = ranks.into_iter().filter(|rank| 2 * caused_ns(rank) >= most_ns).collect();
    suspect.text = words::imbalance(summary, &suspect, excess_ns / steps.len() as i64);
    Some(suspect)
}

/// Whether the busiest ranks are far enough ahead for balancing to be worth its simulation. It
/// gains less than that, since it leaves the scatter within a step.
pub(super) fn is_uneven(summary: &Summary, ahead_ns: i64) -> bool {
    ahead_ns >= 3 * summary.outline.total().0 / LEAST_PARTS
}

pub(super) fn communication(summary: &Summary) -> Suspect {
    let mut suspect = Suspect::new(FindingKind::Communication, 0);
    // `MPI_Init` and `MPI_Finalize` are no matter of the network.
    let all = Settings::default().set("by", "-100%");
    suspect
        .mend
        .slow_comm
        .push(if summary.group().steps.is_empty() { all } else { all.set("step", "0..") }.0);
    suspect.text =
        "communication: the calls and transfers themselves, without waiting for late ranks".into();
    suspect
}

pub(super) fn tracer(excess: &Excess) -> Option<Suspect> {
    let mut suspect = Suspect::new(FindingKind::Tracer, 0);
    suspect.mend.trim.push(Settings::default().set("of", "tracer").set("to", "0").0);
    suspect.text = "the tracer wrote out its buffers, which an untraced run does not".into();
    excess.overruns.iter().any(|own| own.is_tracer()).then_some(suspect)
}
