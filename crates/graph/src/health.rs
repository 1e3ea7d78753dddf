//! The health report: what was repaired, unmatched or not modelled, and whether it matters.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ripplecast_tile::{Evidence, GraphPlan, RegionId};
use ripplecast_trace::file_waits::{PAUSES_NS, UNSURE_NS};
use ripplecast_trace::setup::{BORROWED_TIME, RECORDED_CALLS, TRACER_TIME};
use ripplecast_trace::{Nanos, Op, words};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::clock::{Clock, Jump};
use crate::read::collective_channel;
use crate::{BuildError, Survey, defects};

/// A shift or a share of unexplained time below these changes no answer that anyone would notice.
const HARMLESS_SHIFT_NS: i64 = 100_000;
const HARMLESS_PERCENT: u128 = 5;
/// What the recorder's library adds to a call (journal/recorder-overhead.md).
const RECORDED_CALL_NS: u128 = 40;

/// Waiting that the graph cannot link, or that it may link too weakly.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Waits {
    count: u64,
    total_ns: u128,
}

impl Waits {
    pub fn add(&mut self, length_ns: i64) {
        self.merge(Self { count: 1, total_ns: length_ns.max(0) as u128 });
    }

    pub fn merge(&mut self, other: Self) {
        *self = Self { count: self.count + other.count, total_ns: self.total_ns + other.total_ns };
    }
}

/// What building windows counts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub shifted: u64,
    pub largest_shift_ns: i64,
    pub dropped: u64,
    pub held: u64,
    /// Of those, the calls in a collective that brought them no data.
    pub held_for_nothing: Waits,
    /// Long waits that completed no request.
    pub blind_waits: Waits,
    pub unexplained: u64,
    pub unexplained_ns: BTreeMap<(RegionId, Op), u128>,
}

impl Tally {
    pub fn add(&mut self, other: &Self) {
        self.shifted += other.shifted;
        self.largest_shift_ns = self.largest_shift_ns.max(other.largest_shift_ns);
        self.dropped += other.dropped;
        self.held += other.held;
        self.held_for_nothing.merge(other.held_for_nothing);
        self.blind_waits.merge(other.blind_waits);
        self.unexplained += other.unexplained;
        for (&place, ns) in &other.unexplained_ns {
            *self.unexplained_ns.entry(place).or_default() += ns;
        }
    }

    /// The calls that hold a tenth of the unexplained time or more, with their shares.
    fn unexplained_places(&self, plan: &GraphPlan, all_ns: u128) -> String {
        let mut places: Vec<_> = self.unexplained_ns.iter().collect();
        places.sort_by_key(|&(_, ns)| Reverse(ns));
        let place = |(&(region, op), ns): (&(RegionId, Op), &u128)| {
            let name = plan.regions[region.index()].path.rsplit('/').next().unwrap_or_default();
            let within = if name.is_empty() { "" } else { " in " };
            format!("{}% in {}{within}{name}", 100 * ns / all_ns.max(1), op.word())
        };
        let large = places.into_iter().take_while(|&(_, ns)| 10 * ns >= all_ns);
        large.map(place).collect::<Vec<_>>().join(", ")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    /// A stable name for programs.
    pub name: String,
    pub count: u64,
    /// A sentence for people.
    pub text: String,
    pub affects_answers: bool,
}

impl Finding {
    /// The name under which a counter of the trace is reported.
    pub fn name_of(counter: &str) -> String {
        let words = counter.split(|letter: char| !letter.is_alphanumeric());
        Vec::from_iter(words.filter(|word| !word.is_empty())).join("_").to_lowercase()
    }
}

/// What a build found out about its trace.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Point-to-point messages that were sent.
    pub messages: u64,
    /// Sends and receives with no partner.
    pub unmatched: u64,
    /// Violations of causality that were repaired.
    pub repaired: u64,
    pub findings: Vec<Finding>,
    pub steps_from: String,
    /// If the trace was trimmed or lacks ranks, the label for every answer.
    pub partial: Option<String>,
}

impl Report {
    /// The count of the finding called `name`, or 0.
    pub fn count(&self, name: &str) -> u64 {
        self.findings.iter().find(|finding| finding.name == name).map_or(0, |found| found.count)
    }
}

/// A report being gathered.
#[derive(Default)]
pub(crate) struct Findings {
    report: Report,
    pub steps_from: Option<String>,
    pub partial: Option<String>,
    /// Whether nothing follows the last marked step on any rank.
    pub ends_within_a_step: bool,
    /// As in the plan.
    pub possible_jumps: Vec<(ripplecast_trace::RankId, ripplecast_trace::Nanos)>,
    vain_probing: Waits,
    /// Of all ranks.
    recording_ns: u128,
    polled_work: Waits,
    /// Whether an earlier release has built these events.
    pub was_accepted: bool,
    /// Whether one before 0.5 has.
    pub is_of_old_release: bool,
}

impl Findings {
    pub fn new(was_accepted: bool, is_of_old_release: bool) -> Self {
        Self { was_accepted, is_of_old_release, ..Self::default() }
    }

    /// Every rule that refuses a trace which could be built goes through here. A rule may grow
    /// stricter, so for a trace that an earlier release accepted its refusal is only a warning.
    pub fn waive<T: Default>(&mut self, verdict: Result<T, BuildError>) -> Result<T, BuildError> {
        match verdict {
            Err(BuildError::Refused { cause, .. }) if self.was_accepted => {
                self.would_refuse(&cause, "It is used as it is");
                Ok(T::default())
            }
            verdict => verdict,
        }
    }

    pub fn would_refuse(&mut self, cause: &str, outcome: &str) {
        let text = format!(
            "An earlier release accepted this trace, and a new import would be refused: {cause}. {outcome}."
        );
        self.add("accepted_earlier", 1, true, text);
    }

    /// They can change a run's length by no more than their sum, so a hundredth of it is harmless.
    fn add_waits(&mut self, name: &str, waits: Waits, run_ns: u128, (noun, rest): (&str, &str)) {
        let (counted, total) = (words::counted(waits.count, noun), duration(waits.total_ns));
        let text = format!("{counted}, {total} in all, {rest}");
        self.add(name, waits.count, waits.total_ns * 100 >= run_ns, text);
    }

    pub fn add(&mut self, name: &str, count: u64, affects_answers: bool, text: String) {
        if count > 0 {
            self.report.findings.push(Finding { name: name.into(), count, text, affects_answers });
        }
    }

    /// So many receives were `settled`, and for `guessed` of them there was a choice.
    pub fn receives_inferred(&mut self, settled: u64, guessed: u64) {
        let text = format!(
            "What became of {} was told from the sends{}.",
            words::counted(settled, "freed, cancelled or wildcard receive"),
            if guessed > 0 { ", though they do not show which of them took a message" } else { "" }
        );
        self.add("receives_inferred", settled, guessed > 0, text);
    }

    /// Gives the number of halves that have partners, for each channel where some have none.
    pub fn count_unmatched(
        &mut self,
        survey: &Survey,
        is_running: bool,
    ) -> Result<FxHashMap<u64, u32>, BuildError> {
        let uneven =
            survey.counts.channels.iter().filter(|(_, c)| c.sends != c.receives || c.probed);
        let mut limits: FxHashMap<_, _> =
            uneven.clone().map(|(&key, c)| (key, c.sends.min(c.receives))).collect();
        // A running job's requests that are still open may yet get their partners.
        let uneven = uneven.filter(|(_, c)| {
            !c.is_open || c.awaited.iter().any(|&it| it > c.sends.min(c.receives))
        });
        let sends: u64 =
            uneven.clone().map(|(_, c)| u64::from(c.sends.saturating_sub(c.receives))).sum();
        let receives: u64 =
            uneven.clone().map(|(_, c)| u64::from(c.receives.saturating_sub(c.sends))).sum();
        let first =
            uneven.filter(|(_, c)| c.sends != c.receives).map(|(_, c)| (c.from, c.to, c.tag)).min();
        let (from, to, tag) = first.unwrap_or_default();
        let example = format!("such as from rank {from} to rank {to} with tag {tag}");
        let has_wildcards = survey.ranks.iter().any(|rank| rank.nameless.count > 0);
        let is_explained = has_wildcards || (receives == 0 && defects::are_leftovers(survey));
        if sends + receives > 0 && sends == survey.sends && self.partial.is_none() && !is_explained
        {
            let defects = survey.counters.iter().filter_map(|(name, &count)| {
                Some(format!(
                    ", and the trace has {} {}",
                    words::count(count),
                    name.strip_prefix("defect: ")?
                ))
            });
            let what = match sends {
                0 => format!(
                    "every receive is unmatched: none of the {} has a send",
                    words::count(receives)
                ),
                _ => {
                    format!(
                        "every send is unmatched: none of the {} has a receive",
                        words::count(sends)
                    )
                }
            };
            self.waive::<()>(Err(BuildError::refused(
                format!("{what} ({example}){}", defects.collect::<String>()),
                "use a tracer that records both ends of each message, with world ranks as peers",
            )))?;
        }
        (self.report.messages, self.report.unmatched) = (survey.sends, sends + receives);
        let text = format!(
            "{} and {} have no partner, {example}. Any waiting for them counts as a fixed cost.",
            words::counted(sends, "send"),
            words::counted(receives, "receive")
        );
        self.add("unmatched", sends + receives, true, text);

        let mut extra = 0;
        for (comm, (fewest, most)) in defects::collective_counts(survey) {
            limits.extend((fewest < most).then(|| (collective_channel(comm), fewest)));
            extra += if is_running { 0 } else { u64::from(most - fewest) };
        }
        let text = format!(
            "Not every member reached {}. Waiting there counts as a fixed cost.",
            words::counted(extra, "collective")
        );
        self.add("incomplete_collectives", extra, true, text);
        Ok(limits)
    }

    pub fn clocks_estimated(
        &mut self,
        (jumps, clocks): (&[Jump], &[Clock]),
        (violations, sampled): (u64, bool),
        (may_be_right, left_ns): (bool, Option<i64>),
    ) {
        let moved = clocks.iter().filter(|clock| !clock.is_exact()).count() as u64;
        let offsets_ns = clocks.iter().flat_map(|clock| {
            clock.samples.iter().map(|sample| sample.offset.0).chain([clock.estimated.offset_ns])
        });
        let offset_ns = offsets_ns.map(i64::saturating_abs).max().unwrap_or(0);
        let drift_ppm = clocks.iter().map(|it| it.steepest().drift_ppm().abs()).fold(0.0, f64::max);
        let about = if sampled { "about " } else { "" };
        let proof = match violations {
            0 => "messages seemed to take far too long".to_owned(),
            _ => format!(
                "{about}{} ended before their causes began",
                words::counted(violations, "call")
            ),
        };
        let mut text = match may_be_right {
            true => "Some ranks leave collectives before others enter them. Either their clocks differ, as \
                     is taken here, or they get no data from those others: import it with --keep-clocks then."
                .to_owned(),
            false => format!("The ranks' clocks disagreed: {proof}."),
        };
        if let Some(largest) = jumps.iter().min_by_key(|it| Reverse(it.by_ns.unsigned_abs())) {
            text += &format!(
                " The repair took out {} of a clock. In the largest, that of rank {} went {} by {}. \
                 Which event of that step held a jump is a guess.",
                words::counted(jumps.len() as u64, "jump"),
                largest.rank,
                if largest.by_ns > 0 { "forward" } else { "back" },
                duration(largest.by_ns.unsigned_abs().into()),
            );
            if !largest.is_proven {
                text += " No order of calls proves it: the same rows come from an event that really was so much \
                         longer or shorter, if its partners' waits then changed by as much for good.";
            }
        }
        if moved > 0 {
            text += &format!(
                " The clocks of {} were repaired by up to {} and {drift_ppm:.1} ppm of drift, as \
                 estimated from the messages.",
                words::counted(moved, "rank"),
                duration(offset_ns as u128),
            );
        }
        text += &match left_ns {
            None => {
                " A clock may still be off from its partners' by as long as their messages take, \
                     which adds up along a pipeline, or by more if it was set anew and no message proves that."
                    .to_owned()
            }
            Some(ns) => format!(
                " No clocks were found that explain all calls: some still end up to {} before their \
                 causes, as where a clock was set anew. Each step, and each rank's compute in it, may seem \
                 so much longer or shorter than it was, which adds up over the run.",
                duration(ns as u128)
            ),
        };
        self.report.repaired += violations;
        self.add("clock_repaired", violations.max(1), true, text);
    }

    /// Takes what the ranks noted about themselves.
    pub fn read(&mut self, survey: &Survey) {
        let counted = |name| u128::from(survey.counters.get(name).copied().unwrap_or(0));
        let agents_ns = 1000 * counted(TRACER_TIME).max(counted(BORROWED_TIME));
        self.recording_ns = agents_ns + RECORDED_CALL_NS * counted(RECORDED_CALLS);
        let is_told = |name: &str| ![RECORDED_CALLS, UNSURE_NS, PAUSES_NS].contains(&name);
        for (name, &count) in survey.counters.iter().filter(|it| is_told(it.0)) {
            let (what, matters) = match name.split_once(": ") {
                Some(("not modelled", what)) if what.contains("taken") => {
                    (format!("Not modelled: {what}"), true)
                }
                Some(("not modelled", what)) => {
                    (format!("Not modelled, so taken as fixed costs: {what}"), true)
                }
                Some(("defect", what)) => (format!("A defect of the trace: {what}"), true),
                _ => (format!("Noted while reading: {name}"), false),
            };
            let name = Finding::name_of(name);
            self.add(&name, count, matters, format!("{what} ({}).", words::count(count)));
        }
        let text = format!(
            "The size is unknown in {} of collectives, so they count as moving data. Releases before \
             0.3.0 stored a size of 0 as unknown: if one of them imported this trace, import it again \
             under another name.",
            words::counted(survey.unsized_shares, "call")
        );
        self.add(
            "unknown_sizes",
            survey.unsized_shares * u64::from(self.is_of_old_release),
            true,
            text,
        );
        let text =
            format!("{} merged into waits.", words::counted(survey.polling_loops, "polling loop"));
        self.add("polling_loops", survey.polling_loops, false, text);
        (self.vain_probing, self.polled_work) = (survey.vain_probing, survey.polled_work);
    }

    pub fn report(mut self, plan: &GraphPlan, tally: &Tally) -> Report {
        let text = format!(
            "{} ended before a cause began, and moved later by at most {}. What follows each \
             is so much shorter.",
            words::counted(tally.shifted, "call"),
            duration(tally.largest_shift_ns as u128)
        );
        self.report.repaired += tally.shifted;
        self.add("calls_shifted", tally.shifted, tally.largest_shift_ns > HARMLESS_SHIFT_NS, text);
        let text = format!(
            "Dropped {} from a partner that came only after the call had ended.",
            words::counted(tally.dropped, "edge")
        );
        self.add("edges_dropped", tally.dropped, false, text);
        let text = format!(
            "{} waited for a partner to enter MPI: through full buffers, a stalled transfer or an \
             inner rank of a tree.",
            words::counted(tally.held, "call")
        );
        self.add("calls_held", tally.held, false, text);
        let run_ns = plan.windows.last().map_or(0, |last| last.end.0) as u128;
        let rest = "waited in a collective for a member with no data for them. Only the waits that \
                    were seen are replayed, though the library may hold any member for any other.";
        self.add_waits("held_for_no_data", tally.held_for_nothing, run_ns, ("call", rest));
        let rest = "completed no request that the trace has. That counts as a fixed cost.";
        self.add_waits("unlinked_waits", tally.blind_waits, run_ns, ("wait", rest));
        let rest = "ended in no message that the trace shows. That counts as a fixed cost.";
        self.add_waits("unlinked_probing", self.vain_probing, run_ns, ("probing loop", rest));
        let rest = "computed between polls just until one succeeded. That counts as work, though \
                    it may be waiting.";
        self.add_waits("polled_work", self.polled_work, run_ns, ("loop", rest));
        let total_ns = run_ns * u128::from(plan.ranks());
        let percent = 100. * self.recording_ns as f64 / total_ns.max(1) as f64;
        let text = format!(
            "The recorder's own work took about {} a rank, or {percent:.1}% of the run: its agents' time \
             on the ranks' cores, and an estimated {RECORDED_CALL_NS} ns a call. A tightly coupled \
             job may lose two or three times that.",
            duration(self.recording_ns / u128::from(plan.ranks().max(1)))
        );
        self.add("recording_cost", u64::from(percent > 2.), false, text);
        let unexplained_ns = tally.unexplained_ns.values().sum::<u128>();
        let permille = unexplained_ns * 1000 / total_ns.max(1);
        let places = tally.unexplained_places(plan, unexplained_ns);
        let text = format!(
            "{} took longer than the model or any partner explains, by {} in all ({}.{}% of all \
             ranks' time){}{places}. Their partners had all come, so that counts as slow transfers.",
            words::counted(tally.unexplained, "call"),
            duration(unexplained_ns),
            permille / 10,
            permille % 10,
            if places.is_empty() { "" } else { ": " }
        );
        self.add("unexplained_time", tally.unexplained, permille >= HARMLESS_PERCENT * 10, text);
        if let Some(text) = Evidence::on_defaults(&plan.evidence) {
            let count = plan.evidence.iter().filter(|one| one.is_default()).count() as u64;
            let text = format!(
                "{text} --network and --costs model rest on them, as does a what-if that uncovers a hidden transfer."
            );
            self.add("default_costs", count, false, text);
        }
        // Only between nodes does a run with anchored costs ever use the fit.
        let is_off_node = plan.evidence.iter().any(|one| one.off_node && one.is_poor());
        if let Some(text) = Evidence::on_poor_fit(&plan.evidence) {
            self.add("poor_fit", 1, is_off_node, text);
        }
        if let Some(label) = &self.partial {
            self.add("partial", 1, true, format!("The trace is partial: {label}."));
        }
        self.report.findings.sort_by_key(|finding| !finding.affects_answers);
        let marked = match self.ends_within_a_step {
            true => "The trace marks them, and ends within the last, which may have gone on.",
            false => "The trace marks them.",
        };
        let steps_from = self.steps_from.unwrap_or_else(|| marked.into());
        let steps_from = steps_from + &crate::steps::describe_groups(plan);
        Report { steps_from, partial: self.partial, ..self.report }
    }
}

/// A sum over all ranks may pass what a time can hold.
pub(crate) fn duration(ns: u128) -> String {
    words::time(Nanos(ns.try_into().unwrap_or(i64::MAX)))
}
