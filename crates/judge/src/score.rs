//! Asks `stalls` and `why` about a trace, and holds each answer against the planted fault.
//!
//! A trace counts as its worst answer. The [`Checker`] says whether each answer's claims are true,
//! so ranks that really are slower than their stated peers may be called so, planted or not. But no
//! innocent rank may be put before a culprit that lost more, or be given as the first cause of a loss.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::check::ranks_in;
use crate::generate::START_UP;
use crate::json::{int, list, ranges};
use crate::{Answers, Checker, FalseClaim};

/// The kinds of cause whose `rank` is blamed, even if the sentence leaves them out.
const BLAMING_CAUSES: [&str; 4] =
    ["several_delays", "many_small_delays", "bottleneck", "work_or_stall"];

/// From best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    #[default]
    Right,
    /// It admits lost time and names no rank, or a command fails.
    CannotTell,
    /// It says that nothing unusual happened where the fault cost time.
    FalseHealthy,
    /// It blames a rank that is not to blame.
    WrongRank,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trouble {
    None,
    /// Time is lost in some steps.
    Stall,
    /// Time is lost throughout.
    Slow,
    /// The culprits are a whole group, so none is to blame alone.
    AllRanks,
    /// Time is lost in calls, by no rank's doing.
    Network,
}

/// Which steps `why` is asked about.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ask {
    Steps(Vec<u32>),
    /// For each of these times, the step that covers most of it. If that step is shorter than the median, and
    /// another has grown by all that it covers of the time, it is the other.
    During(Vec<Range<i64>>),
    /// Those that are a quarter, a half and three quarters through the list.
    Middle,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Truth {
    pub trouble: Trouble,
    pub culprits: Vec<u32>,
    pub ask: Ask,
    /// Times whose steps may have lost nothing. They may be healthy, but must name no wrong rank.
    #[serde(default)]
    pub beside: Vec<Range<i64>>,
    /// A step and a rank whose longest wait in it is asked about.
    #[serde(default)]
    pub wait: Option<(u32, u32)>,
    /// Ranks that cause small delays by design, such as output servers. They may be listed after
    /// the culprit.
    #[serde(default)]
    pub uneven: Vec<u32>,
    /// A real machine adds delays of its own, so any rank may be listed after the culprit.
    pub noisy: bool,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub outcome: Outcome,
    /// The answers that were not right.
    pub complaints: Vec<String>,
    pub false_claims: Vec<FalseClaim>,
    /// The steps that `why` was asked about, and the gain of each answer's origin.
    pub gains: Vec<(u32, Option<i64>)>,
}

impl Report {
    pub(crate) fn add(&mut self, outcome: Outcome, answer: String) {
        self.outcome = self.outcome.max(outcome);
        if outcome != Outcome::Right {
            self.complaints.push(format!("{outcome:?}: {answer}"));
        }
    }
}

pub fn examine(trace: &impl Answers, truth: &Truth) -> Report {
    let mut report = Report::default();
    if let Err(error) = ask(trace, truth, &mut report) {
        report.add(Outcome::CannotTell, format!("{error:#}"));
    }
    report
}

fn ask(trace: &impl Answers, truth: &Truth, report: &mut Report) -> Result<()> {
    let (mut checker, stalls) = (Checker::new(trace)?, trace.stalls()?);
    checker.stalls(&stalls)?;
    let (outcome, answer) = truth.of_stalls(&stalls);
    report.add(outcome, format!("stalls: {answer}"));
    let mut checked_why = |step, rank| {
        let why = trace.why(step, rank)?;
        checker.why(&why).map(|()| why)
    };
    let steps = trace.steps(0)?;
    let asked = truth.ask.steps(list(&steps["steps"]));
    let times = truth.beside.iter().chain(truth.ask.times());
    let beside = times.filter_map(|time| covering(list(&steps["steps"]), time));
    let beside = BTreeSet::from_iter(beside.map(|step| int(&step["step"]) as u32));
    for step in beside.into_iter().filter(|step| !asked.contains(step)) {
        let why = checked_why(step, None)?;
        let named = if why["origin"].is_object() { &why["origin"] } else { &why["causes"][0] };
        if truth.of_why(&why) == Outcome::WrongRank
            && !blames_start_up(&why)
            && !truth.is_minor(named)
        {
            report.add(Outcome::WrongRank, format!("why --step {step}: {}", why["answer"]));
        }
    }
    for step in asked {
        let why = checked_why(step, None)?;
        if !blames_start_up(&why) {
            report.add(truth.of_why(&why), format!("why --step {step}: {}", why["answer"]));
        }
        report.gains.push((step, why["origin"]["gain_ns"].as_i64()));
    }
    if let Some((step, rank)) = truth.wait {
        let why = checked_why(step, Some(rank))?;
        report
            .add(truth.of_why(&why), format!("why --step {step} --rank {rank}: {}", why["answer"]));
    }
    report.false_claims = checker.take_rejected();
    Ok(())
}

/// A generated program's start-up really holds the others up, so naming it is not scored.
fn blames_start_up(answer: &Value) -> bool {
    answer["origin"]["region"] == START_UP
}

fn note<'a>(answer: &'a Value, words: &str) -> Option<&'a str> {
    list(&answer["notes"]).iter().filter_map(Value::as_str).find(|note| note.contains(words))
}

/// A rank, given as a number or as an object that has one.
fn rank(value: &Value) -> Option<u32> {
    value.as_u64().or(value["rank"].as_u64()).map(|rank| rank as u32)
}

fn ranks(value: &Value) -> Vec<u32> {
    list(value).iter().filter_map(rank).collect()
}

/// The first rank that an answer's sentence names in its first cause, whatever kind that is. A found
/// step may hold the start-up, which is not scored.
fn leading_rank(answer: &Value) -> Option<u32> {
    let (_, causes) = answer["answer"].as_str()?.split_once(": ")?;
    let first = causes.split(", and ").next()?.split(". ").next()?;
    ranks_in(first).first().copied().filter(|_| !first.contains(START_UP))
}

/// The rank whose excess a sentence about slow ranks gives.
fn slowest_rank(answer: &Value) -> Option<u32> {
    let (_, slow) = answer["answer"].as_str()?.split_once(", but ")?;
    ranks_in(slow.split_once(" computes ")?.0).last().copied()
}

/// What a slow rank loses in a step, by the evidence that the checker holds to the rows.
fn shown_excess_ns(slow: &Value) -> i64 {
    let in_a_step =
        |item: &Value| int(&item["excess_ns"]) / ranges(&item["steps"]).len().max(1) as i64;
    list(&slow["evidence"]).iter().map(in_a_step).sum()
}

fn covered_ns(step: &Value, time: &Range<i64>) -> i64 {
    let start_ns = int(&step["start_ns"]);
    time.end.min(start_ns + int(&step["duration_ns"])) - time.start.max(start_ns)
}

fn covering<'a>(steps: &'a [Value], time: &Range<i64>) -> Option<&'a Value> {
    steps.iter().max_by_key(|step| covered_ns(step, time)).filter(|step| covered_ns(step, time) > 0)
}

/// The step that holds what was lost in this time. One model's wait can span the end of another model's long
/// step and the short one in which that catches up.
fn losing<'a>(steps: &'a [Value], time: &Range<i64>) -> Option<&'a Value> {
    let most = covering(steps, time)?;
    let mut lengths_ns = Vec::from_iter(steps.iter().map(|step| int(&step["duration_ns"])));
    lengths_ns.sort_unstable();
    let excess_ns = |step: &Value| int(&step["duration_ns"]) - lengths_ns[(steps.len() - 1) / 2];
    let holds_loss = |step: &&Value| {
        let covered_ns = covered_ns(step, time);
        4 * covered_ns > time.end - time.start && excess_ns(step) >= covered_ns
    };
    steps.iter().find(holds_loss).filter(|_| excess_ns(most) < 0).or(Some(most))
}

impl Ask {
    fn times(&self) -> &[Range<i64>] {
        match self {
            Self::During(times) => times,
            Self::Steps(_) | Self::Middle => &[],
        }
    }

    fn steps(&self, steps: &[Value]) -> Vec<u32> {
        let found: Vec<_> = match self {
            Self::Steps(numbers) => return numbers.clone(),
            Self::During(times) => times.iter().filter_map(|time| losing(steps, time)).collect(),
            Self::Middle => {
                (1..4).filter_map(|quarter| steps.get(steps.len() * quarter / 4)).collect()
            }
        };
        let mut numbers: Vec<_> = found.into_iter().map(|step| int(&step["step"]) as u32).collect();
        numbers.dedup();
        numbers
    }
}

impl Truth {
    /// The outcome of an answer that finds no trouble.
    fn all_clear(&self) -> Outcome {
        if self.trouble == Trouble::None { Outcome::Right } else { Outcome::FalseHealthy }
    }

    /// Its notes may name another group's ranks, or its doubt may give time that was perhaps lost. That is true only
    /// of a fault of those ranks, or of one that slows all. A doubt about a sound job is no right answer either.
    fn all_clear_but_for_notes(&self, answer: &Value) -> Outcome {
        if let Some(note) = note(answer, "In another step group") {
            let is_theirs = ranks_in(note).iter().all(|rank| self.culprits.contains(rank));
            return if is_theirs { Outcome::CannotTell } else { Outcome::WrongRank };
        }
        let doubted = ranges(&answer["doubt"]["ranks"]);
        let guilty = doubted.iter().filter(|rank| self.culprits.contains(rank)).count();
        match (answer["doubt"]["kind"].as_str(), self.trouble) {
            // The rows show that most ranks take longer, as they do for the verdict `imbalance`.
            (None, _) | (Some("majority"), Trouble::None) => self.all_clear(),
            (Some("few_steps"), _) => Outcome::CannotTell,
            (Some("majority"), Trouble::Network) => self.all_clear(),
            (_, Trouble::Network | Trouble::None) => Outcome::CannotTell,
            (Some("majority"), Trouble::Slow) if guilty == self.culprits.len() => {
                Outcome::CannotTell
            }
            _ if 2 * guilty >= doubted.len() => Outcome::CannotTell,
            _ => self.all_clear(),
        }
    }

    /// The outcome of an answer that admits lost time and blames no rank.
    fn nobody(&self) -> Outcome {
        let is_nobodys = self.culprits.is_empty() || self.trouble == Trouble::AllRanks;
        if is_nobodys { Outcome::Right } else { Outcome::CannotTell }
    }

    fn is_planted(&self, origin: &Value) -> bool {
        let others = origin["companions"].as_u64().unwrap_or(0) as usize;
        let is_with_most =
            self.trouble != Trouble::AllRanks || 2 * (others + 1) >= self.culprits.len();
        self.is_culprit(origin) && others < self.culprits.len() && is_with_most
            || self.trouble == Trouble::Network
                && (origin["kind"] == "transfer" || origin["kind"] == "io")
    }

    fn is_minor(&self, origin: &Value) -> bool {
        self.noisy || rank(origin).is_some_and(|rank| self.uneven.contains(&rank))
    }

    /// For the origin that an answer leads with.
    fn of_origin(&self, origin: &Value) -> Outcome {
        let is_right =
            self.is_planted(origin) || self.trouble == Trouble::None && self.is_minor(origin);
        if is_right { Outcome::Right } else { Outcome::WrongRank }
    }

    fn is_culprit(&self, named: &Value) -> bool {
        rank(named).is_some_and(|rank| self.culprits.contains(&rank))
    }

    /// For the ranks that are called slow, slowest first. None if they do not name the fault.
    fn of_slow(&self, slow: &[Value]) -> Option<Outcome> {
        let at = slow.iter().position(|it| self.is_culprit(it))?;
        let leads = slow[..at].iter().all(|it| shown_excess_ns(it) > shown_excess_ns(&slow[at]));
        let outcome = if leads { Outcome::Right } else { Outcome::WrongRank };
        // A whole model can be slower than the other model's ranks. Then all of it must be named, and no other.
        let named = slow.iter().filter(|it| it["kind"].is_null() || it["kind"] == "always_slow");
        let is_whole = BTreeSet::from_iter(named.filter_map(rank))
            == BTreeSet::from_iter(self.culprits.iter().copied());
        (self.trouble != Trouble::AllRanks || is_whole).then_some(outcome)
    }

    /// Whether the sentence about a fault gives an innocent rank as its first cause.
    fn leads_with_innocent(&self, answer: &Value) -> bool {
        let lists_causes = answer["verdict"] == "no_single_origin" || answer["verdict"] == "origin";
        lists_causes
            && self.trouble != Trouble::None
            && leading_rank(answer).is_some_and(|rank| !self.culprits.contains(&rank))
    }

    /// For lost time that has no single origin.
    fn of_causes(&self, causes: &[Value]) -> Outcome {
        let blames = |cause: &&Value| BLAMING_CAUSES.iter().any(|kind| cause["kind"] == *kind);
        let is_culprit = |cause: &Value| self.is_culprit(cause);
        match self.trouble {
            Trouble::None | Trouble::Network => Outcome::Right,
            Trouble::AllRanks if causes.iter().any(|cause| cause["kind"] == "all_ranks") => {
                Outcome::Right
            }
            Trouble::AllRanks => Outcome::CannotTell,
            Trouble::Slow
                if causes.iter().any(|it| it["kind"] == "always_slow" && is_culprit(it)) =>
            {
                Outcome::Right
            }
            _ if causes.iter().find(blames).is_some_and(is_culprit) => Outcome::Right,
            _ if causes.first().is_some_and(|cause| blames(&cause)) => Outcome::WrongRank,
            _ => Outcome::CannotTell,
        }
    }

    fn of_why(&self, why: &Value) -> Outcome {
        let (causes, candidates) = (list(&why["causes"]), ranks(&why["candidates"]));
        let has_culprit = |ranks: &[u32]| ranks.iter().any(|rank| self.culprits.contains(rank));
        match why["verdict"].as_str().unwrap_or("") {
            _ if self.leads_with_innocent(why) => Outcome::WrongRank,
            "origin" => self.of_origin(&why["origin"]),
            "healthy" | "imbalance" => self.all_clear_but_for_notes(why),
            "undecided" if why["doubt"].is_object() => self.all_clear_but_for_notes(why),
            "always_slow" => self.of_slow(causes).unwrap_or(match self.trouble {
                Trouble::Stall | Trouble::Slow => Outcome::WrongRank,
                _ => self.all_clear(),
            }),
            "no_single_origin" => self.of_causes(causes),
            _ if candidates.is_empty() || self.culprits.is_empty() || has_culprit(&candidates) => {
                Outcome::CannotTell
            }
            _ => Outcome::WrongRank,
        }
    }

    fn of_stalls(&self, reply: &Value) -> (Outcome, String) {
        let stalls: Vec<_> =
            list(&reply["stalls"]).iter().filter(|it| !blames_start_up(it)).collect();
        let slow = &reply["slow_ranks"];
        let is_false = |origin: &Value| {
            origin.is_object() && !self.is_planted(origin) && !self.is_minor(origin)
        };
        if let Some(stall) = stalls.iter().find(|stall| is_false(&stall["origin"])) {
            return (Outcome::WrongRank, stall["answer"].to_string());
        }
        let leads = self.trouble == Trouble::Slow || stalls.is_empty();
        if let Some(outcome) = self.of_slow(list(slow)).filter(|_| leads) {
            return (outcome, format!("slow ranks {:?}", ranks(slow)));
        }
        match stalls.first() {
            Some(worst) if self.leads_with_innocent(worst) => {
                (Outcome::WrongRank, worst["answer"].to_string())
            }
            Some(worst) if worst["origin"].is_object() => {
                (self.of_origin(&worst["origin"]), worst["answer"].to_string())
            }
            Some(worst)
                if worst["verdict"] == "always_slow"
                    && let Some(outcome) = self.of_slow(list(slow)) =>
            {
                // The list counts only if the sentence names a culprit too.
                let outcome = match slowest_rank(worst) {
                    Some(rank) if self.culprits.contains(&rank) => outcome,
                    Some(_) => Outcome::WrongRank,
                    None => self.nobody(),
                };
                (outcome, worst["answer"].to_string())
            }
            Some(worst) if worst["verdict"] == "undecided" => {
                (self.of_why(worst), worst["answer"].to_string())
            }
            Some(worst) => (self.nobody(), worst["answer"].to_string()),
            None => (self.all_clear_but_for_notes(reply), format!("none, {}", reply["notes"])),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::Outcome::*;
    use super::*;

    fn truth(trouble: Trouble, culprits: &[u32]) -> Truth {
        let culprits = culprits.to_vec();
        Truth {
            trouble,
            culprits,
            ask: Ask::Middle,
            beside: Vec::new(),
            wait: None,
            uneven: vec![9],
            noisy: false,
        }
    }

    fn origin(rank: u32) -> Value {
        json!({"verdict": "origin", "origin": {"rank": rank, "kind": "compute", "companions": 0}})
    }

    fn lost_to(kind: &str, rank: u32) -> Value {
        json!({"verdict": "no_single_origin", "causes": [{"kind": kind, "rank": rank}]})
    }

    #[test]
    fn when_all_ranks_lose_time_none_is_to_blame_alone() {
        let all = truth(Trouble::AllRanks, &[0, 1, 2, 3]);
        for (why, outcome) in [
            (lost_to("all_ranks", 2), Right),
            (lost_to("more_work", 2), CannotTell),
            (origin(3), WrongRank),
            (json!({"verdict": "always_slow", "causes": [{"rank": 3}]}), FalseHealthy),
            (json!({"verdict": "healthy"}), FalseHealthy),
        ] {
            assert_eq!(all.of_why(&why), outcome, "{why}");
        }
    }

    #[test]
    fn a_slow_model_is_named_whole_and_alone() {
        let model = truth(Trouble::AllRanks, &[5, 6]);
        for (named, outcome) in
            [(&[6, 5][..], Right), (&[6], FalseHealthy), (&[6, 5, 4], FalseHealthy)]
        {
            let causes = Vec::from_iter(
                named.iter().map(|rank| json!({"kind": "always_slow", "rank": rank})),
            );
            assert_eq!(model.of_why(&json!({"verdict": "always_slow", "causes": causes})), outcome);
        }
    }

    #[test]
    fn a_short_step_is_asked_about_unless_its_neighbour_holds_the_loss() {
        for (lengths_ns, asked) in
            [([20, 60, 19, 20, 20], 1), ([20, 60, 20, 20, 20], 2), ([50, 30, 19, 20, 20], 2)]
        {
            let step = |at: usize| json!({"step": at, "start_ns": lengths_ns[..at].iter().sum::<i64>(), "duration_ns": lengths_ns[at]});
            let wait = 62..99;
            assert_eq!(Ask::During(vec![wait]).steps(&Vec::from_iter((0..5).map(step))), [asked]);
        }
    }

    #[test]
    fn a_doubt_is_never_right_and_excuses_only_the_ranks_that_it_is_about() {
        let doubt = |kind: &str, ranks: [u32; 2]| json!({"verdict": "undecided", "doubt": {"kind": kind, "ranks": [ranks]}});
        for (trouble, culprits, why, outcome) in [
            (Trouble::None, &[][..], doubt("work", [0, 3]), CannotTell),
            (Trouble::AllRanks, &[0, 1, 2, 3], doubt("work", [0, 3]), CannotTell),
            (Trouble::AllRanks, &[4, 5], doubt("work", [0, 3]), FalseHealthy),
            (Trouble::Stall, &[3], doubt("work", [0, 3]), FalseHealthy),
            (Trouble::Stall, &[3], doubt("majority", [0, 3]), FalseHealthy),
            (Trouble::Slow, &[3], doubt("majority", [0, 3]), CannotTell),
            (Trouble::Slow, &[4], doubt("majority", [0, 3]), FalseHealthy),
            (Trouble::Network, &[], doubt("majority", [0, 3]), FalseHealthy),
        ] {
            assert_eq!(truth(trouble, culprits).of_why(&why), outcome, "{trouble:?}: {why}");
        }
    }

    #[test]
    fn only_the_culprit_alone_is_a_right_answer_to_why() {
        let (stall, control) = (truth(Trouble::Stall, &[3]), truth(Trouble::None, &[]));
        for (why, of_stall, of_control) in [
            (origin(3), Right, WrongRank),
            (origin(9), WrongRank, Right),
            (
                json!({"verdict": "origin", "origin": {"rank": 3, "companions": 1}}),
                WrongRank,
                WrongRank,
            ),
            (json!({"verdict": "healthy"}), FalseHealthy, Right),
            (json!({"verdict": "imbalance"}), FalseHealthy, Right),
            (json!({"verdict": "always_slow", "causes": [{"rank": 9}]}), WrongRank, Right),
            (json!({"verdict": "always_slow", "causes": [{"rank": 3}, {"rank": 4}]}), Right, Right),
            (lost_to("several_delays", 4), WrongRank, Right),
            (lost_to("several_delays", 3), Right, Right),
            (lost_to("slow_transfers", 3), CannotTell, Right),
            (json!({"verdict": "undecided", "candidates": [2, 3]}), CannotTell, CannotTell),
            (json!({"verdict": "undecided", "candidates": [2, 4]}), WrongRank, CannotTell),
        ] {
            assert_eq!((stall.of_why(&why), control.of_why(&why)), (of_stall, of_control), "{why}");
        }
    }

    #[test]
    fn a_slow_culprit_leads_unless_the_one_ahead_is_shown_to_lose_more() {
        let slow = |rank, excess_ns| json!({"rank": rank, "evidence": [{"excess_ns": excess_ns, "steps": [[0, 9]]}]});
        let planted = truth(Trouble::Slow, &[3]);
        for (listed, outcome) in [
            ([slow(3, 500), slow(4, 100)], Right),
            ([slow(4, 900), slow(3, 500)], Right),
            ([slow(4, 100), slow(3, 500)], WrongRank),
        ] {
            assert_eq!(
                planted.of_why(&json!({"verdict": "always_slow", "causes": listed})),
                outcome
            );
            assert_eq!(planted.of_stalls(&json!({"slow_ranks": listed})).0, outcome);
        }
    }

    #[test]
    fn an_innocent_rank_in_the_first_cause_is_wrong_whatever_its_kind() {
        let stall = truth(Trouble::Stall, &[3]);
        for (causes, outcome) in [
            ("2 ms went to work in halo, with rank 4 last", WrongRank),
            ("2 ms went to work in halo, with rank 3 last", CannotTell),
            ("2 ms went to work in halo", CannotTell),
        ] {
            let mut why = lost_to("more_work", 4);
            why["answer"] = json!(format!("Rank 7 waited 3 ms, with no single origin: {causes}."));
            assert_eq!(stall.of_why(&why), outcome, "{why}");
            assert_eq!(stall.of_stalls(&json!({"stalls": [why]})).0, outcome);
        }
    }

    #[test]
    fn stalls_must_lead_with_the_culprit_and_invent_nothing() {
        let stall = truth(Trouble::Stall, &[3]);
        for (listed, outcome) in [
            (vec![origin(3), origin(9)], Right),
            (vec![origin(9), origin(3)], WrongRank),
            (vec![origin(3), origin(4)], WrongRank),
            (vec![json!({"origin": null}), origin(3)], CannotTell),
            (vec![], FalseHealthy),
        ] {
            assert_eq!(stall.of_stalls(&json!({"stalls": listed})).0, outcome, "{listed:?}");
        }
    }

    #[test]
    fn a_list_of_slow_ranks_does_not_excuse_the_sentence() {
        for (slow, outcome) in [
            ("rank 3 on node 0 is always slow: it", Right),
            ("rank 4 on node 0 is always slow: it", WrongRank),
            ("ranks 3 and 4 are always slow: rank 3 on node 0", Right),
            ("ranks 3 and 4 are always slow: rank 4 on node 0", WrongRank),
            ("something", CannotTell),
        ] {
            let answer = format!("Step 2 took 9 ms with no stall, but {slow} computes longer.");
            let worst = json!({"verdict": "always_slow", "answer": answer});
            let reply = json!({"stalls": [worst], "slow_ranks": [{"rank": 3}]});
            assert_eq!(truth(Trouble::Stall, &[3]).of_stalls(&reply).0, outcome, "{answer}");
        }
    }
}
