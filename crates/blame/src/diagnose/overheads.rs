//! What is no rank's fault: bottlenecks, uneven load, communication, and the tracer's own time.
//!
//! The account that these go by is that of the replay with all work as expected, in which no fault
//! holds the path any more.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use ripplecast_sim::{Activity, Amendment, MAX_BALANCED};
use ripplecast_trace::{RankId, Step};

use super::suspect::Suspect;
use super::words;
use crate::account::Account;
use crate::answer::FindingKind;
use crate::excess::{Excess, Speciality};
use crate::mend::Settings;
use crate::thresholds::{HEADROOM, LEAST_PARTS, ONE_REGION, OTHER_KIND};
use crate::{Run, Summary};

const MOST_BOTTLENECKS: usize = 3;

/// The ordinary work of a few ranks, which most others wait for.
pub(super) struct Bottleneck<'a> {
    work: &'a Speciality,
    /// How long it holds the critical path.
    held_ns: i64,
    /// The share of it that nobody would wait for.
    kept: f32,
}

/// Those that hold the path longest come first. All of them together are a minority of the ranks.
pub(super) fn bottlenecks<'a>(
    summary: &Summary,
    excess: &'a Excess,
    account: &Account,
) -> Vec<Bottleneck<'a>> {
    let (least_ns, all) = (summary.outline.total().0 / LEAST_PARTS, summary.plan.ranks() as usize);
    let awaited = |work: &'a Speciality| {
        let sum = |column: &[i64]| {
            work.ranks.iter().filter_map(|rank| column.get(rank.index())).sum::<i64>()
        };
        let held_ns = sum(&account.path_ns).min(work.busy_ns);
        let others = (all - work.ranks.len()) as i64;
        let waited_ns = sum(&account.caused_ns).checked_div(others)?;
        // A server's own waiting is charged to those who keep it idle, but its clients wait for it.
        let most_ns = waited_ns.max(sum(&account.direct_ns) / others);
        let keeps_up = 1. - most_ns as f32 * work.ranks.len() as f32 / work.busy_ns as f32;
        let kept = HEADROOM * keeps_up.max(0.);
        (held_ns >= least_ns && 2 * waited_ns >= least_ns).then_some(Bottleneck {
            work,
            held_ns,
            kept,
        })
    };
    let mut found = Vec::from_iter(excess.specialities.iter().filter_map(awaited));
    found.sort_by_key(|own| Reverse(own.held_ns));
    let (mut kept, mut few) = (Vec::<Bottleneck>::new(), BTreeSet::new());
    for own in found {
        let covers = |Bottleneck { work, .. }: &Bottleneck| {
            work.region.is_none_or(|it| Some(it) == own.work.region)
                && work.ranks.contains(&own.work.ranks[0])
        };
        let more = own.work.ranks.iter().filter(|&rank| !few.contains(rank)).count();
        if kept.len() < MOST_BOTTLENECKS
            && 2 * (few.len() + more) <= all
            && !kept.iter().any(covers)
        {
            few.extend(own.work.ranks.iter().copied());
            kept.push(own);
        }
    }
    kept
}

impl Bottleneck<'_> {
    pub fn suspect(&self, summary: &Summary) -> Suspect {
        let Speciality { ranks, region, .. } = self.work;
        let mut suspect =
            Suspect::new(FindingKind::Bottleneck, summary.plan.rank_group[ranks[0].index()].into());
        (suspect.ranks, suspect.region) = (ranks.iter().copied().collect(), *region);
        let settings =
            Settings::default().ranks(summary, ranks.iter().copied()).region(summary, *region);
        settings.scale(Activity::Compute, self.kept.into(), &mut suspect.mend);
        suspect.excess_ns = self.held_ns;
        suspect.text = words::bottleneck(summary, &suspect);
        suspect
    }

    pub fn amendments(&self, run: &Run) -> impl Iterator<Item = Amendment> {
        self.work.ranks.iter().map(|&rank| run.scaled(rank, self.work.region, self.kept))
    }
}

/// The region, or all compute, that may gain most from balancing among the ranks that have no
/// finding. `found` are the faults and bottlenecks, and `unpriced_ns` is the excess of the rest.
pub(super) fn imbalance(
    summary: &Summary,
    (excess, account): (&Excess, &Account),
    (found, [unpriced_ns, lost_ns]): (&[&Suspect], [i64; 2]),
    notes: &mut Vec<String>,
) -> Option<Suspect> {
    let left = excess.uneven_ns.iter().map(|(&(group, region), &ns)| {
        let here = found.iter().filter(|own| {
            !own.ranks.is_empty()
                && own.group == group
                && own.region.zip(region).is_none_or(|(a, b)| a == b)
        });
        // An excess that cost the run far less was hidden, and did not make its rank the busiest.
        let known_ns = unpriced_ns + here.map(|own| own.excess_ns).sum::<i64>();
        let known_ns = known_ns.min((OTHER_KIND * lost_ns as f32) as i64);
        // Regions whose unevenness cancels out are balanced already.
        (ns.min(excess.uneven_ns[&(group, None)]) - known_ns, group, region)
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
