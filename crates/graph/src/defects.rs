//! Looks for signs that a trace is cut off, and refuses it or says where to trim it. No trace can
//! show that it is whole.
//!
//! A message that was received was sent, so its sender's trace must have it. One that was sent may
//! never have been read, so that alone only raises a doubt.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_trace::{RankId, Step, words};

use crate::health::Findings;
use crate::survey::RankSurvey;
use crate::{BuildError, Input, Survey};

const NAMED_RANKS: usize = 6;
/// Fewer steps do not show how many calls a step has.
const USUAL_AFTER_STEPS: usize = 4;

#[derive(Default)]
pub(crate) struct Defect {
    /// Whether the only step that was begun is cut off. The trace then has none.
    pub is_in_first_step: bool,
    /// The last step that every rank finished, if anything must be left out.
    pub last_step: Option<Step>,
    /// Ascending.
    pub cut_off: Vec<u32>,
    pub label: String,
}

/// Which ends of messages a rank lacks.
#[derive(Clone, Copy, Default)]
struct Lacks {
    sends: bool,
    receives: bool,
}

pub(crate) fn refuse_empty(survey: &Survey) -> Result<(), BuildError> {
    match survey.events() {
        0 => {
            Err(BuildError::refused("the trace has no events", "check that the job made MPI calls"))
        }
        _ => Ok(()),
    }
}

/// For each communicator, the fewest and the most collectives that any member calls on it.
pub(crate) fn collective_counts(survey: &Survey) -> BTreeMap<u64, (u32, u32)> {
    let mut counts = rustc_hash::FxHashMap::default();
    for &(comm, count) in survey.ranks.iter().flat_map(|rank| &rank.comms) {
        let (fewest, most) = counts.entry(comm).or_insert((count, count));
        (*fewest, *most) = (count.min(*fewest), count.max(*most));
    }
    counts.into_iter().collect()
}

/// Whether anything hints that ranks end at different points of the program.
pub(crate) fn may_be_cut_off(survey: &Survey, input: &Input) -> bool {
    survey.balance != 0
        || !input.undeclared.is_empty()
        || survey.ranks.iter().any(|rank| rank.cut_off)
        || collective_counts(survey).values().any(|(fewest, most)| fewest < most)
}

/// Whether sends are too few to be part of the program's loop, and no record is known to be lost.
/// Even if none has a receive, the job may then have left them unread.
pub(crate) fn are_leftovers(survey: &Survey) -> bool {
    let steps: usize = survey.steps.iter().map(|run| run.len()).sum();
    let mut pairs = survey.ranks.iter().flat_map(|rank| &rank.peers);
    pairs.all(|&(_, sends)| 2 * (sends as usize) < steps)
        && !survey.counters.keys().any(|name| name.starts_with("defect: "))
}

/// For each rank, what it lacks of the messages that its partners exchange with it after its last event.
///
/// One such message may be a lost record, and a program often leaves a last send to each peer unread.
fn outlived(survey: &Survey, clocks_agree: bool) -> Vec<Lacks> {
    let channels = survey.counts.channels.values();
    let unreceived = channels.map(|it| u64::from(it.sends.saturating_sub(it.receives)));
    if unreceived.sum::<u64>() == survey.sends {
        // Nothing matches at all, which is refused as that.
        return vec![Lacks::default(); survey.ranks.len()];
    }
    let mut lacking = BTreeMap::<(u32, u32), (u32, u32)>::new();
    for channel in survey.counts.channels.values().filter(|it| it.sends != it.receives) {
        let lacks_sends = channel.sends < channel.receives;
        let ends = [channel.from, channel.to].map(|rank| &survey.ranks[rank as usize]);
        let (short, long) = (ends[usize::from(!lacks_sends)], ends[usize::from(lacks_sends)]);
        let offset_ns = if clocks_agree { 0 } else { long.start_ns - short.start_ns };
        if channel.last_post_ns[usize::from(lacks_sends)] >= Some(short.end_ns + offset_ns) {
            let (sends, receives) = lacking.entry((short.rank, long.rank)).or_default();
            *(if lacks_sends { sends } else { receives }) +=
                channel.sends.abs_diff(channel.receives);
        }
    }
    let (mut outlived, all) = (vec![Lacks::default(); survey.ranks.len()], Vec::from_iter(lacking));
    for own in all.chunk_by(|a, b| a.0.0 == b.0.0) {
        let counts = || own.iter().map(|&(_, counts)| counts);
        let has_several = own.len() > 1 || counts().any(|(sends, receives)| sends + receives > 1);
        outlived[own[0].0.0 as usize] = Lacks {
            sends: has_several && counts().any(|(sends, _)| sends > 0),
            receives: counts().any(|(_, receives)| receives > 1),
        };
    }
    outlived
}

/// The ranks that end within a step, and earlier than others by the steps that they lack.
///
/// A part of a coupled job has fewer steps too, but longer ones, and ends with the rest.
fn stop_quietly(survey: &Survey, last_step: Option<Step>) -> Vec<&RankSurvey> {
    let whole = survey.ranks.iter().filter(|rank| rank.last_step == last_step);
    let Some(whole) = whole.min_by_key(|rank| rank.end_ns - rank.start_ns) else {
        return Vec::new();
    };
    let step_ns = whole.pace.median_ns().unwrap_or(0);
    let stops = |rank: &&RankSurvey| {
        let Some(Step(last)) = rank.last_step else { return false };
        let later = survey.steps.iter().map(|run| (run.start.max(last + 1)..run.end).len() as i64);
        let lacked_ns = later.sum::<i64>().saturating_mul(step_ns);
        // Clocks may differ, and ranks may start late.
        let early_ns = whole.end_ns - rank.end_ns - (whole.start_ns - rank.start_ns).max(0);
        !rank.left_last_step && lacked_ns > 0 && early_ns >= lacked_ns / 2
    };
    survey.ranks.iter().filter(stops).collect()
}

/// The ranks whose last sends on a channel are missing: their partner posts a receive for one more
/// after they have ended. A record that was lost earlier leaves the last receive its send.
fn stop_before_sending(
    survey: &Survey,
    may_stop: impl Fn(&RankSurvey) -> bool,
) -> Vec<&RankSurvey> {
    let lacking = survey.counts.channels.values().filter(|it| it.sends < it.receives);
    let ranks = lacking.filter_map(|channel| {
        let sender = &survey.ranks[channel.from as usize];
        let [Some(sent_ns), Some(asked_ns)] = channel.last_post_ns else { return None };
        let turn_ns = (sent_ns - sender.start_ns) / i64::from(channel.sends.max(1));
        let is_outlived = survey.ranks[channel.to as usize].end_ns > sender.end_ns;
        (may_stop(sender) && is_outlived && asked_ns - sent_ns > turn_ns / 2).then_some(sender.rank)
    });
    BTreeSet::from_iter(ranks).into_iter().map(|rank| &survey.ranks[rank as usize]).collect()
}

/// Whether most ranks have fewer calls in their last step than in any before, by a `factor` unless
/// those are all alike. Others, such as output servers, may have made all of theirs early in it.
fn last_step_is_short(survey: &Survey, factor: u64) -> bool {
    let steps: usize = survey.steps.iter().map(|run| run.len()).sum();
    let is_short = |rank: &RankSurvey| {
        let factor = if rank.fewest_step_calls == rank.most_step_calls { 1 } else { factor };
        Some(factor * rank.last_step_calls) < rank.fewest_step_calls
    };
    let stepping = || survey.ranks.iter().filter(|it| it.last_step.is_some());
    steps >= USUAL_AFTER_STEPS
        && 2 * stepping().filter(|it| is_short(it)).count() > stepping().count()
}

/// `survey` lists its channels if any is uneven. Steps that were `found` are whole by their nature,
/// and what follows the last may be a piece of another.
pub(crate) fn find(
    survey: &Survey,
    input: &Input,
    found_steps: bool,
    clocks_agree: bool,
    findings: &mut Findings,
) -> Result<Option<Defect>, BuildError> {
    let counts = collective_counts(survey);
    let last_step = survey.ranks.iter().filter_map(|rank| rank.last_step).max();
    let mut lacks_messages = vec![Lacks::default(); survey.ranks.len()];
    for channel in
        survey.counts.channels.values().filter(|channel| channel.sends != channel.receives)
    {
        match channel.sends < channel.receives {
            true => lacks_messages[channel.from as usize].sends = true,
            false => lacks_messages[channel.to as usize].receives = true,
        }
    }
    let outlived = outlived(survey, clocks_agree);
    let short_comm =
        |rank: &RankSurvey| rank.comms.iter().copied().find(|(comm, n)| *n < counts[comm].1);
    let may_stop = |rank: &RankSurvey| found_steps || !rank.left_last_step;
    let is_behind = |rank: &RankSurvey| rank.last_step.is_some() && rank.last_step < last_step;
    let is_early = |rank: &RankSurvey| {
        // One lost record is not a lost end.
        let is_short = rank.fewest_step_calls.is_some_and(|usual| rank.last_step_calls + 1 < usual);
        (is_short && !found_steps) || is_behind(rank)
    };
    let all_are_early = survey.ranks.iter().filter(|rank| rank.last_step.is_some()).all(is_early);
    let stops_early = |rank: &RankSurvey| {
        let Lacks { sends, receives } = lacks_messages[rank.rank as usize];
        let is_sure = input.header.partial
            || (!found_steps && (is_behind(rank) || all_are_early && is_early(rank)));
        // A rank that has reached `MPI_Finalize` leaves later messages unread.
        may_stop(rank)
            && (sends && (is_early(rank) || outlived[rank.rank as usize].sends)
                || (sends || receives && !rank.has_finalized) && is_sure)
    };
    let stops_reading = |rank: &&RankSurvey| {
        let at = rank.rank as usize;
        may_stop(rank) && lacks_messages[at].receives && (is_early(rank) || outlived[at].receives)
    };
    let is_cut_off = |rank: &&RankSurvey| {
        rank.cut_off
            || input.undeclared.binary_search(&RankId(rank.rank)).is_ok()
            || short_comm(rank).is_some()
            || stops_early(rank)
    };
    let (missing, present): (Vec<_>, Vec<_>) =
        survey.ranks.iter().filter(|rank| !rank.is_kept).partition(|rank| rank.events == 0);
    let cut_off: Vec<_> = present.into_iter().filter(is_cut_off).collect();
    if missing.is_empty() && cut_off.is_empty() {
        let doubted = Vec::from_iter(survey.ranks.iter().filter(stops_reading));
        let text = format!(
            "When {} done, partners go on sending. Unless the job left those messages unread, the \
             trace is cut off: import it with --partial.",
            name(&doubted)
        );
        findings.add("may_be_cut_off", doubted.len() as u64, true, text);
        let stopped = stop_quietly(survey, last_step);
        let text = format!(
            "When {} done, other ranks go on for more steps. Unless the job ended so, the trace \
             is cut off, and answers about those steps lack the ranks that stop.",
            name(&stopped)
        );
        findings.add("stops_early", stopped.len() as u64, true, text);
        let silenced = stop_before_sending(survey, may_stop);
        let text = format!(
            "When {} done, partners receive messages that the trace does not send. Unless records \
             were lost, the trace is cut off: import it with --partial.",
            name(&silenced)
        );
        findings.add("stops_before_sending", silenced.len() as u64, true, text);
        let has_left = |rank: &RankSurvey| rank.last_step.is_some() && rank.left_last_step;
        findings.ends_within_a_step = !found_steps && !survey.ranks.iter().any(has_left);
        let is_short = findings.ends_within_a_step && last_step_is_short(survey, 1);
        if let Some(step) = last_step.filter(|_| is_short) {
            let text = format!(
                "Most ranks end their last step after fewer calls than any before. Unless the job \
                 ended so, the trace is cut off, and step {step} is not whole."
            );
            // The shortest of some unlike steps may well come last.
            findings.add("last_step_is_short", 1, last_step_is_short(survey, 2), text);
        }
        return Ok(None);
    }

    let mut lacks = Vec::new();
    if !missing.is_empty() {
        lacks.push(format!("{} missing", name(&missing)));
    }
    if let Some(first) = cut_off.iter().min_by_key(|rank| rank.last_step) {
        let place = first.last_step.map_or(String::new(), |step| {
            format!(" {} step {step}", if first.left_last_step { "after" } else { "in" })
        });
        let first_of = if cut_off.len() > 1 && !place.is_empty() { ", the first" } else { "" };
        lacks.push(format!("{} cut off{first_of}{place}", name(&cut_off)));
    }
    let lacks = lacks.join(" and ");
    if !input.header.partial {
        let proof = cut_off.iter().find_map(|rank| Some((rank.rank, short_comm(rank)?)));
        let proof = proof.map_or(String::new(), |(rank, (comm, count))| {
            let (count, most) = (words::count(count), words::count(counts[&comm].1));
            format!(" (rank {rank} has {count} of the {most} collectives on communicator {comm})")
        });
        return Err(BuildError::refused(
            format!("the trace is incomplete: {lacks}{proof}"),
            "import it with --partial to use it up to its last complete step",
        ));
    }

    if cut_off.is_empty() {
        return Ok(Some(Defect { label: lacks, ..Defect::default() }));
    }
    let finished = |rank: &&RankSurvey| match rank.last_step {
        // A rank with no steps is either outside the loop, or was cut off before it.
        None => last_step,
        Some(step) if rank.left_last_step || (found_steps && survey.steps[0].len() > 1) => {
            Some(step)
        }
        Some(step) => {
            let run = survey.steps.iter().rfind(|run| run.start < step.0)?;
            Some(Step(run.end.min(step.0) - 1))
        }
    };
    match cut_off.iter().map(finished).min().flatten() {
        Some(step) => Ok(Some(Defect {
            last_step: Some(step),
            cut_off: cut_off.iter().map(|rank| rank.rank).collect(),
            label: lacks,
            is_in_first_step: false,
        })),
        // A job may hang in its first step, and its reports still show where.
        None if cut_off.iter().any(|rank| rank.reported_ns.is_some()) => Ok(Some(Defect {
            label: format!("no step is complete, since {lacks}"),
            is_in_first_step: survey.steps.iter().map(|run| run.len()).sum::<usize>() == 1,
            ..Defect::default()
        })),
        None => Err(BuildError::refused(
            format!("the trace has no complete step: {lacks}"),
            "record a longer run, or mark shorter steps",
        )),
    }
}

/// "rank 3 is", or "ranks 3, 4 and 2 others are".
pub(crate) fn name(ranks: &[&RankSurvey]) -> String {
    let mut names: Vec<_> =
        ranks.iter().take(NAMED_RANKS).map(|rank| rank.rank.to_string()).collect();
    if ranks.len() > NAMED_RANKS {
        names.push(words::counted((ranks.len() - NAMED_RANKS) as u64, "other"));
    }
    match names.split_last() {
        Some((last, rest @ [_, ..])) => format!("ranks {} and {last} are", rest.join(", ")),
        _ => format!("rank {} is", names.concat()),
    }
}
