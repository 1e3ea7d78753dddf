//! Finds the clocks that may be wrong although no call ends before its cause.
//!
//! Where messages go one way and no collective ties the two ranks, a receiver whose clock is ahead gives
//! the same rows as a slow network, or as a late start. Only the user knows which it was.

use std::collections::BTreeSet;

use ripplecast_trace::setup::{KEEP_CLOCKS, NO_NODE, REPAIR_CLOCKS};
use ripplecast_trace::{Nanos, RankId};

use super::Evidence;
use super::nodes::Joined;
use super::ties::Ties;
use crate::health::{Findings, duration};
use crate::{BuildError, Survey};

const CURE: &str = "import it with --keep-clocks if its times are right, or with --repair-clocks \
                    to set the clocks by the messages";

/// Whether the clocks are to be estimated from the messages.
pub(crate) fn needs_repair(
    survey: &Survey,
    is_partial: bool,
    findings: &mut Findings,
) -> Result<bool, BuildError> {
    if survey.counters.contains_key(KEEP_CLOCKS) {
        return Ok(false);
    }
    if breaks_causality(survey) {
        return Ok(true);
    }
    let doubt = Doubt::of(survey, is_partial).or_else(|| Doubt::of_a_jump(survey));
    let Some(doubt) = doubt else { return Ok(false) };
    if survey.counters.contains_key(REPAIR_CLOCKS) {
        return Ok(true);
    }
    // An earlier release's reading stays.
    if findings.is_of_old_release && doubt.was_repaired {
        findings.would_refuse(&doubt.readings, "The clocks are taken to be wrong");
        return Ok(true);
    }
    if doubt.is_open && !findings.was_accepted {
        return Err(BuildError::refused(doubt.readings, CURE));
    }
    let text = format!("The times are kept as they are, but {}.", doubt.readings);
    findings.possible_jumps = doubt.possible_jumps;
    findings.add("clocks_unchecked", doubt.receivers, true, text);
    Ok(false)
}

/// Whether [`needs_repair`] may have anything to say.
pub(crate) fn is_in_doubt(survey: &Survey, is_partial: bool) -> bool {
    breaks_causality(survey)
        || Doubt::of(survey, is_partial).or_else(|| Doubt::of_a_jump(survey)).is_some()
}

pub(crate) fn breaks_causality(survey: &Survey) -> bool {
    if breaks_a_meeting(survey) {
        return true;
    }
    let evidence = Evidence::of(&survey.samples);
    evidence.violations(&[]).0 > 0 || breaks_a_file_call(survey, &evidence)
}

/// Whether ranks that nothing else ties leave their collective file calls together, but far apart by their clocks.
fn breaks_a_file_call(survey: &Survey, evidence: &Evidence) -> bool {
    if survey.file_samples.is_empty() {
        return false;
    }
    let group = evidence.groups_with_quick_messages();
    let calls = survey.file_samples.chunk_by(|a, b| a.key == b.key);
    let untied =
        calls.filter(|members| members.iter().any(|it| group(it.rank) != group(members[0].rank)));
    Evidence::of(&Vec::from_iter(untied.flatten().copied())).violations(&[]).0 > 0
}

pub(super) fn breaks_a_meeting(survey: &Survey) -> bool {
    let mut meetings = survey.meetings.values().flatten();
    meetings.any(|meeting| meeting.binds && meeting.first_exit_ns < meeting.last_entry_ns)
}

struct Doubt {
    readings: String,
    receivers: u64,
    /// Whether releases before 0.5 took the clocks for wrong.
    was_repaired: bool,
    /// False if the trace itself speaks for its times.
    is_open: bool,
    possible_jumps: Vec<(RankId, Nanos)>,
}

impl Doubt {
    /// A jump that breaks no order shows only in the messages that were waited for, and in the exits from meetings.
    fn of_a_jump(survey: &Survey) -> Option<Self> {
        let hosts = survey.hosts();
        // One host has one clock.
        (survey.counters.contains_key(NO_NODE) || hosts.iter().any(|host| *host != hosts[0]))
            .then_some(())?;
        let evidence = Evidence::of(&survey.samples);
        let clock_of = Joined::clocks(&evidence, &hosts);
        let ties = Ties::of(&Joined::of(&evidence, &clock_of).evidence());
        let step = ties.of_clocks().max_by_key(|step| step.ns.abs())?;
        let [first, second] =
            step.clocks.map(|clock| clock_of.iter().position(|&it| it == clock).unwrap_or(0));
        let readings = format!(
            "from {} into the run, rank {second} ends its waits for rank {first} about {} {} than before: either \
             their messages changed by as much, or a clock jumped, and then a stall of that size is not real \
             and --repair-clocks takes it out",
            duration(step.within[0][0].abs_diff(survey.ranks[first].start_ns).into()),
            duration(step.ns.unsigned_abs().into()),
            if step.ns > 0 { "later" } else { "sooner" },
        );
        let ahead = if step.ns > 0 { second } else { first };
        let possible_jumps = vec![(RankId(ahead as u32), Nanos(step.ns.abs()))];
        Some(Self { readings, receivers: 1, was_repaired: false, is_open: false, possible_jumps })
    }

    fn of(survey: &Survey, is_partial: bool) -> Option<Self> {
        if !survey.meetings.is_empty() {
            return None;
        }
        let evidence = Evidence::of(&survey.samples);
        let has_comparisons = survey.ranks.iter().any(|rank| !rank.clock.is_empty());
        let group = evidence.groups_with_quick_messages();
        let is_untied = |&(from, to, _): &(u32, u32, i64)| group(from) != group(to);
        let mut awaited = Vec::from_iter(evidence.implausible_flights(&[]).filter(is_untied));
        awaited.retain(|&(from, to, flight_ns)| !evidence.replies_vouch(from, to, flight_ns));
        if let Some(&(from, to, flight_ns)) = awaited.iter().max_by_key(|pair| pair.2) {
            let flight = duration(flight_ns as u128);
            let readings = format!(
                "rank {to} waits for small messages that rank {from} sent {flight} before: either \
                 they took that long, or its clock is that far ahead"
            );
            let receivers = count(awaited.iter().map(|pair| pair.1));
            let was_repaired = evidence.meetings.is_empty();
            return Some(Self {
                readings,
                receivers,
                was_repaired,
                is_open: !has_comparisons,
                possible_jumps: Vec::new(),
            });
        }

        let rank = |rank: u32| &survey.ranks[rank as usize];
        let late = Vec::from_iter(evidence.leeways().filter(is_untied).filter_map(
            |(from, to, leeway_ns)| {
                let late_ns = rank(to).start_ns - rank(from).start_ns;
                // Ranks mostly start together, so one that lags by more than it was late has fallen behind.
                (2 * late_ns > leeway_ns && !has_comparisons).then_some((
                    leeway_ns.min(late_ns),
                    to,
                    from,
                ))
            },
        ));
        let &(ahead_ns, to, from) = late.iter().max()?;
        let readings = format!(
            "rank {to} starts long after rank {from}, and never waits for its messages: either it \
             was late, or its clock is about {} ahead and the run was so much shorter",
            duration(ahead_ns as u128)
        );
        // A host has one clock, and the ranks of an excerpt need not start together.
        let is_excerpt = is_partial && survey.steps.first().is_some_and(|steps| steps.start > 1);
        let may_be_apart = survey.counters.contains_key(NO_NODE)
            || late.iter().any(|&(_, to, from)| rank(to).host != rank(from).host);
        let receivers = count(late.iter().map(|it| it.1));
        Some(Self {
            readings,
            receivers,
            was_repaired: false,
            is_open: may_be_apart && !is_excerpt,
            possible_jumps: Vec::new(),
        })
    }
}

fn count(ranks: impl Iterator<Item = u32>) -> u64 {
    BTreeSet::from_iter(ranks).len() as u64
}
