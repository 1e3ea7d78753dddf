//! Words that hold whether a rank worked or waited while its listening thread waited for a message.
//!
//! The trace cannot tell a main thread that spins for its listener from one that works.

use ripplecast_tile::GraphPlan;
use ripplecast_trace::words::time;
use ripplecast_trace::{Nanos, RankId};

use crate::answer::{Finding, FindingKind};

pub(crate) const WORKED_OR_WAITED: &str =
    "either worked or waited until its listening thread received a message";

/// For a sentence about all the compute of some `ranks`, of which the blocks were not looked at.
pub(crate) fn widen(plan: &GraphPlan, mut ranks: impl Iterator<Item = RankId>, text: &mut String) {
    if !plan.listened.is_empty() && ranks.any(|rank| plan.listened_by(rank).compute_ns > 0) {
        *text = text
            .replace(" computed ", " computed, or waited for a listening thread, ")
            .replace(" computes ", " computes, or waits for a listening thread, ");
    }
}

/// A stall's blocks have been looked at, as have those of any finding with a cause.
pub(crate) fn widen_findings(plan: &GraphPlan, findings: &mut [Finding]) {
    for Finding { cause, kind, ranks, text, .. } in findings {
        if cause.is_none() && *kind != FindingKind::Stall {
            widen(plan, ranks.iter().copied(), text);
        }
    }
}

/// Says how far the waiting of some `ranks` may be off, either way.
pub(crate) fn note(plan: &GraphPlan, ranks: impl Iterator<Item = RankId>) -> Option<String> {
    let all = Vec::from_iter(
        ranks.map(|rank| (rank, plan.listened_by(rank))).filter(|(_, own)| own.is_any()),
    );
    let (most, _) = all.iter().min_by_key(|(_, own)| -own.compute_ns - own.waiting_ns)?;
    let compute = time(Nanos(all.iter().map(|(_, own)| own.compute_ns).sum()));
    let waiting = match all.iter().map(|(_, own)| own.waiting_ns).sum() {
        0 => String::new(),
        ns => format!(", and {} that counts as waiting may be work", time(Nanos(ns))),
    };
    Some(format!(
        "While a listening thread waits, {}on rank {most}, the trace cannot tell whether the main thread \
         works or waits too. In the whole run, {compute} that counts as compute may be waiting for the \
         senders of those messages{waiting}.",
        if all.len() > 1 { "most of all " } else { "" }
    ))
}
