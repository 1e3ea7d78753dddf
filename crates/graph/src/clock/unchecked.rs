//! Reports the clocks that nothing in a trace can check.
//!
//! A receiver that starts late and never waits gives the same rows as one whose clock is ahead.

use std::collections::BTreeSet;

use super::Evidence;
use crate::Survey;
use crate::health::{Findings, duration};

pub(crate) fn report_unchecked(survey: &Survey, findings: &mut Findings) {
    if !survey.meetings.is_empty() || survey.ranks.iter().any(|rank| !rank.clock.is_empty()) {
        return;
    }
    let evidence = Evidence::of(&survey.samples);
    let doubts = Vec::from_iter(evidence.leeways().filter_map(|(from, to, leeway_ns)| {
        let late_ns = survey.ranks[to as usize].start_ns - survey.ranks[from as usize].start_ns;
        // Ranks mostly start together, so one that lags by more than it was late has fallen behind.
        (2 * late_ns > leeway_ns).then_some((leeway_ns.min(late_ns), to, from))
    }));
    let Some(&(ahead_ns, to, from)) = doubts.iter().max() else { return };
    let text = format!(
        "Rank {to} starts long after rank {from}, and never waits for its messages. Either it was \
         late, or its clock is about {} ahead and the run was so much shorter: the trace cannot \
         tell. A barrier at the start of the job would.",
        duration(ahead_ns as u128)
    );
    let receivers = BTreeSet::from_iter(doubts.iter().map(|doubt| doubt.1));
    findings.add("clocks_unchecked", receivers.len() as u64, true, text);
}
