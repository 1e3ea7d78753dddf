//! Findings in words.

use std::collections::BTreeMap;

use ripplecast_tile::{GraphPlan, NodeInfo};
use ripplecast_trace::words::{count, counted, ranks, time};
use ripplecast_trace::{Nanos, RankId};

use super::losses::Loss;
use super::suspect::Suspect;
use crate::Summary;
use crate::answer::FindingKind;
use crate::thresholds::LEAST_PARTS;

/// The nodes on which some ranks are at least `part` of all, ascending, with how many they are there.
pub(super) fn nodes_of<'a>(
    plan: &GraphPlan,
    own: impl Iterator<Item = &'a RankId>,
    part: f64,
) -> Vec<(&NodeInfo, usize)> {
    let mut counts = BTreeMap::<u32, (usize, usize)>::new();
    own.for_each(|rank| counts.entry(plan.rank_node[rank.index()]).or_default().0 += 1);
    for node in &plan.rank_node {
        counts.entry(*node).and_modify(|(_, all)| *all += 1);
    }
    let full = counts.into_iter().filter(|&(_, (own, all))| own as f64 >= part * all as f64);
    full.map(|(node, (own, _))| (&plan.nodes[node as usize], own)).collect()
}

/// Whole nodes as nodes, and otherwise ranks. Also whether they are several.
fn who(summary: &Summary, suspect: &Suspect) -> (String, bool) {
    let nodes = nodes_of(&summary.plan, suspect.ranks.iter(), 1.);
    let on_them: usize = nodes.iter().map(|(_, ranks)| ranks).sum();
    if on_them == suspect.ranks.len()
        && (nodes.len() + 1..summary.plan.ranks() as usize).contains(&on_them)
    {
        (
            ranks(nodes.iter().map(|(node, _)| node.id.0)).replacen("rank", "node", 1),
            nodes.len() > 1,
        )
    } else {
        (ranks(suspect.ranks.iter().map(|rank| rank.0)), suspect.ranks.len() > 1)
    }
}

fn place(summary: &Summary, suspect: &Suspect) -> String {
    match suspect.region.map(|region| summary.region_name(region)) {
        None | Some("") => String::new(),
        Some(name) => format!(" in {name}"),
    }
}

fn during(summary: &Summary, suspect: &Suspect) -> String {
    let Some((first, last, count)) = suspect.steps else { return String::new() };
    let all = &summary.plan.groups[suspect.group].steps;
    let within = all.partition_point(|&own| own <= last) - all.partition_point(|&own| own < first);
    match (suspect.period, first == all[0], last == all[all.len() - 1]) {
        _ if first == last => format!(", in step {first}"),
        (Some(period), ..) => format!(", every {period} steps from {first} to {last}"),
        _ if count < within => format!(", in {} of {first}..{last}", counted(count as u64, "step")),
        (_, true, true) => ", throughout".into(),
        (_, false, true) => format!(", from step {first} on"),
        _ => format!(", in steps {first}..{last}"),
    }
}

pub(super) fn loss(summary: &Summary, suspect: &Suspect, loss: &Loss, in_calls: bool) -> String {
    let ((who, several), place) = (who(summary, suspect), place(summary, suspect));
    let (each, during) =
        (time(Nanos(suspect.excess_ns / loss.times as i64)), during(summary, suspect));
    let average = if loss.times > 1 && suspect.period.is_none() { " on average" } else { "" };
    let even_ns: f32 = loss.slowdowns().map(|own| own.excess_ns).sum();
    let is_even = 2. * even_ns > loss.excess_ns * suspect.ranks.len() as f32;
    match suspect.cause {
        _ if suspect.kind == FindingKind::Communication => {
            format!("calls and transfers took longer than usual{place}{during}")
        }
        _ if loss.owners.is_empty() => {
            format!(
                "{who} lost {each} inside calls{place}{during}; the trace cannot tell which began it"
            )
        }
        Some(_) => {
            let (verb, state) =
                (if several { "were" } else { "was" }, crate::words::not_running(suspect.cause));
            format!("{who} {verb} {state} for {each}{average}{place}{during}")
        }
        None if in_calls => format!("{who} lost {each}{average} inside calls{place}{during}"),
        None if is_even => {
            let paces =
                loss.slowdowns().filter(|own| own.activity == ripplecast_sim::Activity::Compute);
            let percents = paces.map(|own| {
                (100. * (if suspect.region.is_some() { own.pace } else { own.overall_pace } - 1.))
                    .round() as u64
            });
            let amount = match (percents.clone().min().unwrap_or(0), percents.max().unwrap_or(0)) {
                (least, most) if 5 * least >= 4 * most => {
                    format!("{}%", count(least.midpoint(most)))
                }
                (least, most) => format!("{}% to {}%", count(least), count(most)),
            };
            let [verb, their] = if several { ["compute", "their"] } else { ["computes", "its"] };
            format!("{who} {verb} {amount} longer than {their} peers{place}{during}")
        }
        None => format!("{who} computed {each} too long{average}{place}{during}"),
    }
}

pub(super) fn bottleneck(summary: &Summary, suspect: &Suspect) -> String {
    let ((who, several), place) = (who(summary, suspect), place(summary, suspect));
    let (verb, held) = (if several { "hold" } else { "holds" }, time(Nanos(suspect.excess_ns)));
    format!(
        "the others wait for the ordinary work of {who}{place}, which {verb} the critical path for {held}"
    )
}

pub(super) fn imbalance(summary: &Summary, suspect: &Suspect, a_step_ns: i64) -> String {
    let (place, ahead, who) =
        (place(summary, suspect), time(Nanos(a_step_ns)), who(summary, suspect).0);
    format!(
        "the load{place} is uneven: a step's busiest rank computes about {ahead} more than the \
         mean, and most waiting begins on {who}"
    )
}

/// `mended` counts the findings that make up `gain`, and `uneven` is what balancing the load gains.
pub(super) fn answer(
    [total, lost, gain, unexplained]: [Nanos; 4],
    mended: usize,
    uneven: Option<Nanos>,
) -> String {
    let share = |part: Nanos| {
        format!("{} ({:.1}%)", time(part), 100. * part.0 as f64 / total.0.max(1) as f64)
    };
    let (took, is_left) = (time(total), unexplained.0 * LEAST_PARTS >= total.0.max(1));
    let balanced =
        uneven.map(|own| format!(" Balancing its uneven load would give back {}.", share(own)));
    let which = match (mended, &balanced) {
        (0, _) if is_left => {
            return format!(
                "The run took {took}, and lost {} to small delays that no one finding explains.{}",
                share(lost),
                balanced.unwrap_or_default()
            );
        }
        (0, Some(balanced)) => {
            return format!("The run took {took}. No rank stands out as a fault.{balanced}");
        }
        (0, None) => {
            return format!(
                "The run took {took}. No fault was found, and under 1% of it was lost."
            );
        }
        (1, _) => "one finding".to_owned(),
        _ => format!("{mended} findings"),
    };
    let left = if is_left {
        format!(", and {} is unexplained", share(unexplained))
    } else {
        String::new()
    };
    format!(
        "The run took {took}, and lost {}. Mending {which} would give back {}{left}.",
        time(lost),
        share(gain)
    )
}
