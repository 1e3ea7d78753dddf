//! Findings in words.

use std::collections::BTreeMap;

use ripplecast_tile::{GraphPlan, NodeInfo};
use ripplecast_trace::words::{count, counted, ranks, time};
use ripplecast_trace::{Nanos, RankId};

use super::series::SlowStretch;
use super::suspect::Suspect;
use crate::Summary;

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
    let Some((first, last)) = suspect.ends(summary) else { return String::new() };
    let all = &summary.group().steps;
    match (first == all[0], last == all[all.len() - 1]) {
        _ if suspect.steps.iter().zip(suspect.steps.iter().skip(1)).any(|(a, b)| a + 1 < *b) => {
            format!(", in {} of {first}..{last}", counted(suspect.steps.len() as u64, "step"))
        }
        (true, true) => ", throughout".into(),
        (false, true) => format!(", from step {first} on"),
        _ if first == last => format!(", in step {first}"),
        _ => format!(", in steps {first}..{last}"),
    }
}

pub(super) fn slow(summary: &Summary, suspect: &Suspect, set: &[SlowStretch]) -> String {
    let (who, several) = who(summary, suspect);
    let [verb, their] = if several { ["compute", "their"] } else { ["computes", "its"] };
    let percents = set.iter().map(|own| (100. * own.excess_ns / own.peers_ns).round() as u64);
    let amount = match (percents.clone().min().unwrap_or(0), percents.max().unwrap_or(0)) {
        (_, 10_000..) => {
            format!("{} a step", time(Nanos(suspect.excess_ns / set[0].steps.len() as i64)))
        }
        (least, most) if 5 * least >= 4 * most => format!("{}%", count(least.midpoint(most))),
        (least, most) => format!("{}% to {}%", count(least), count(most)),
    };
    format!(
        "{who} {verb} {amount} longer than {their} peers{}{}",
        place(summary, suspect),
        during(summary, suspect)
    )
}

pub(super) fn stall(summary: &Summary, suspect: &Suspect) -> String {
    let (who, several) = who(summary, suspect);
    let times = suspect.steps.len().max(1);
    let each = time(Nanos(suspect.excess_ns / times as i64));
    let what = match suspect.cause {
        None => format!("computed {each} too long"),
        cause => format!(
            "{} {} for {each}",
            if several { "were" } else { "was" },
            crate::words::not_running(cause)
        ),
    };
    let when = match (suspect.ends(summary), suspect.period) {
        (None, _) => String::new(),
        (Some((first, _)), _) if times == 1 => format!(", in step {first}"),
        (Some((first, last)), Some(period)) => {
            format!(", every {period} steps from {first} to {last}")
        }
        (Some((first, last)), None) => {
            format!(", on average, in {} of {first}..{last}", counted(times as u64, "step"))
        }
    };
    format!("{who} {what}{}{when}", place(summary, suspect))
}

pub(super) fn in_call(summary: &Summary, suspect: &Suspect, op: &str) -> String {
    let (who, lost) = (who(summary, suspect).0, time(Nanos(suspect.excess_ns)));
    let when = suspect.ends(summary).map_or(String::new(), |(step, _)| format!(", in step {step}"));
    format!("{who} lost {lost} inside {op}{}{when}", place(summary, suspect))
}

pub(super) fn slow_calls(
    summary: &Summary,
    suspect: &Suspect,
    mean_ns: i64,
    usual_ns: i64,
) -> String {
    let (mean, usual) = (time(Nanos(mean_ns)), time(Nanos(usual_ns)));
    format!("calls and transfers took {mean} a step instead of {usual}{}", during(summary, suspect))
}

pub(super) fn imbalance(summary: &Summary, suspect: &Suspect, a_step_ns: i64) -> String {
    let (place, ahead) = (place(summary, suspect), time(Nanos(a_step_ns)));
    format!(
        "the load{place} is uneven: a step's busiest rank computes about {ahead} more than the mean"
    )
}

pub(super) fn answer(total: Nanos, faults: usize, gain: Nanos) -> String {
    let (took, percent) = (time(total), 100. * gain.0 as f64 / total.0.max(1) as f64);
    let which = match faults {
        0 => {
            return format!(
                "The run took {took}. No fault was found whose mending would shorten it."
            );
        }
        1 => "its one fault".to_owned(),
        _ => format!("its {faults} faults"),
    };
    format!("The run took {took}. Mending {which} would give back {} ({percent:.1}%).", time(gain))
}
