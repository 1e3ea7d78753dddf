//! The claims of `why` and `stalls`.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use serde_json::Value;

use super::cells::Phase;
use super::evidence::is_usual;
use super::mend::Change;
use super::{Checker, Claim};
use crate::json::{int, list, number, numbers, ranges, words};

/// So many of the worst stalls are checked as `why`'s answers are, which takes a replay each.
const REPLAYED_STALLS: usize = 2;
const WITHOUT_DELAYS: [&str; 4] = ["--mend", "of=delays", "--mend", "of=slowdowns"];

/// A step group's ranks, and the time of each of its steps.
pub(super) struct Group {
    pub ranks: Vec<u32>,
    pub steps: BTreeMap<u32, Range<i64>>,
}

pub(super) fn duration_ns(steps: &BTreeMap<u32, Range<i64>>, step: u32) -> i64 {
    steps.get(&step).map_or(0, |time| time.end - time.start)
}

/// The ranks that words such as "ranks 0..7, 9 and 1 more" name.
fn named_ranks(members: &str) -> Vec<u32> {
    let range = |word: &str| {
        let (first, last) = word.split_once("..").unwrap_or((word, word));
        Some(first.parse::<u32>().ok()?..=last.parse().ok()?)
    };
    let listed = members.split_once(" and ").map_or(members, |(listed, _)| listed);
    listed.split([' ', ',']).filter_map(range).flatten().collect()
}

impl Checker<'_> {
    /// Holds the times that `steps` gives to the rows. None if the rows do not tell the group's
    /// ranks, as when `steps` names only some and others have the same steps.
    pub(super) fn group(&mut self, index: u32) -> Result<Option<Group>> {
        let reply = self.answers.steps(index)?;
        let stated =
            list(&reply["groups"]).iter().find(|it| it["group"] == index).unwrap_or(&Value::Null);
        let mut ranks = named_ranks(stated["members"].as_str().unwrap_or(""));
        let last_step = |rank: u32| self.rows.of(rank).iter().rev().find_map(|row| row.step);
        if ranks.len() as i64 != int(&stated["ranks"]) {
            let (last, is_alone) = (
                ranks.first().and_then(|&rank| last_step(rank)),
                list(&reply["groups"]).len() == 1,
            );
            let is_member = |rank: &u32| {
                if is_alone { last_step(*rank).is_some() } else { last_step(*rank) == last }
            };
            ranks = (0..self.rows.ranks.len() as u32).filter(is_member).collect();
        }
        if ranks.len() as i64 != int(&stated["ranks"]) {
            return Ok(None);
        }
        let steps = self.rows.step_times(&ranks);
        let is_wrong =
            |it: &&Value| int(&it["duration_ns"]) != duration_ns(&steps, number(&it["step"]));
        if let Some(step) = list(&reply["steps"]).iter().find(is_wrong) {
            self.reject(
                Claim::Time,
                format!("it took {:?}: {step}", steps.get(&number(&step["step"]))),
            );
        }
        Ok(Some(Group { ranks, steps }))
    }

    pub fn why(&mut self, why: &Value) -> Result<()> {
        let group = self.group(number(&why["group"]))?;
        self.sentence(why, "answer");
        self.doubt(why);
        self.chain(why);
        let (answer, excess_ns) = (&why["answer"], int(&why["excess_ns"]));
        let adds_up = excess_ns == (int(&why["duration_ns"]) - int(&why["usual_ns"])).max(0);
        self.hold(Claim::Time, adds_up, || format!("its excess is not {excess_ns}: {answer}"));
        if let Some(group) = group.as_ref().filter(|_| why["rank"].is_null()) {
            self.step(why, group);
            self.healthy(why, group);
        }
        if why["verdict"] == "healthy" {
            let is_within = excess_ns == 0 || excess_ns < int(&why["bound_ns"]);
            self.hold(Claim::Bound, is_within, || format!("it is over its bound: {answer}"));
            let gains_less = |origin: &Value| int(&origin["gain_ns"]) < int(&why["least_gain_ns"]);
            self.hold(Claim::Bound, list(&why["runners_up"]).iter().all(gains_less), || {
                format!("a runner-up gains more: {answer}")
            });
        }
        let has_origin = why["origin"].is_object() == (why["verdict"] == "origin");
        self.hold(Claim::Words, has_origin, || {
            format!("the verdict is {}: {answer}", why["verdict"])
        });
        for origin in
            list(&why["runners_up"]).iter().chain([&why["origin"]]).filter(|it| it.is_object())
        {
            self.origin(origin);
        }
        self.removal(why, group.as_ref())?;
        list(&why["causes"]).iter().for_each(|cause| self.part_of_the_loss(cause));
        Ok(())
    }

    /// "Step S took D, and the usual one U".
    fn step(&mut self, why: &Value, group: &Group) {
        let (answer, took_ns) = (&why["answer"], duration_ns(&group.steps, number(&why["step"])));
        self.hold(Claim::Time, why["duration_ns"] == took_ns, || {
            format!("it took {took_ns}: {answer}")
        });
        if why["usual_step"].is_null() {
            return;
        }
        let usual_ns = duration_ns(&group.steps, number(&why["usual_step"]));
        let as_low = group.steps.values().filter(|it| it.end - it.start <= usual_ns).count();
        let is_right = why["usual_ns"] == usual_ns && is_usual(as_low, group.steps.len());
        self.hold(Claim::Reference, is_right, || {
            format!("step {} took {usual_ns}, and {as_low} no more: {answer}", why["usual_step"])
        });
    }

    fn origin(&mut self, origin: &Value) {
        let (rank, step) = (number(&origin["rank"]), origin["step"].as_u64().map(|it| it as u32));
        let is_placed = self.host(rank).is_some_and(|host| origin["host"] == host);
        self.hold(Claim::Place, is_placed, || format!("it is not on that host: {origin}"));
        if origin["kind"] == "noise" {
            return;
        }
        self.event(origin);
        self.evidence(origin);
        self.cause(origin, &[rank], |own| own == step, int(&origin["excess_ns"]) / 2);
        let evidence = list(&origin["evidence"]);
        // Of a delay that lasts for a stretch of steps, it has one step's share.
        let share =
            |item: &Value| int(&item["excess_ns"]) / ranges(&item["steps"]).len().max(1) as i64;
        let shown_ns: i64 = evidence.iter().map(share).sum();
        let is_alone = |item: &Value| {
            item["rank"].is_null()
                && (item["reference"] == "usual" || ranges(&item["peers"]) == [rank])
        };
        let is_its = evidence.iter().all(|item| item["rank"] == rank || is_alone(item));
        self.hold(Claim::Spent, is_its && origin["excess_ns"] == shown_ns, || {
            format!("its evidence shows {shown_ns} ns: {origin}")
        });
        let row = self.rows.of(rank).get(int(&origin["event"]) as usize);
        let is_there = row.is_some_and(|row| origin["region_path"] == self.rows.text(row.region));
        self.hold(Claim::Event, is_there, || format!("its event is in another region: {origin}"));
    }

    /// "Removing that gives back Z". The answer is one of `why`'s, or an entry of `stalls`.
    fn removal(&mut self, answer: &Value, group: Option<&Group>) -> Result<()> {
        let origin = &answer["origin"];
        if !origin.is_object() || origin["kind"] == "noise" {
            return Ok(());
        }
        let after = self.answers.rows(&words(&origin["scenario"]))?;
        let step = number(&answer["step"]);
        match (origin["gain_to"].as_str(), group) {
            (Some("run"), _) => {
                self.gain(origin, "gain_ns", self.rows.total_ns() - after.total_ns())
            }
            (Some("step"), Some(group)) => {
                let left_ns = duration_ns(&after.step_times(&group.ranks), step);
                self.gain(origin, "gain_ns", duration_ns(&group.steps, step) - left_ns);
            }
            (Some("step"), None) => {}
            _ => {
                let fits = int(&origin["gain_ns"]) <= int(&answer["duration_ns"]);
                self.hold(Claim::Gain, fits, || format!("the wait is shorter: {origin}"));
                self.shortened_wait(answer, &after);
            }
        }
        let mut ranks = numbers(&origin["companion_ranks"]);
        let are_all_named = origin["companions"] == ranks.len();
        ranks.push(number(&origin["rank"]));
        if are_all_named {
            self.reach(answer, &ranks, &after);
        }
        let changes = self.changes(None, &after);
        let is_named = |change: &Change| {
            let is_then = match change.phase {
                Phase::Step(step) => origin["step"] == step,
                _ => origin["step"].is_null(),
            };
            let is_companion = ranks[..ranks.len() - 1].contains(&change.rank) || !are_all_named;
            is_companion || origin["rank"] == change.rank && is_then
        };
        self.scope(&changes, is_named, &answer["answer"]);
        // Of a stretch of steps, it takes one step's share.
        let mut one_step = origin.clone();
        for item in one_step["evidence"].as_array_mut().into_iter().flatten() {
            let steps = ranges(&item["steps"]).len().max(1) as i64;
            item["excess_ns"] = (int(&item["excess_ns"]) / steps).into();
        }
        self.taken_as_stated(&one_step, &changes);
        Ok(())
    }

    /// Some call of the step got shorter by the gain, but for what its end adds to its waiting.
    fn shortened_wait(&mut self, answer: &Value, after: &super::Rows) {
        let (rank, gain_ns) = (number(&answer["rank"]), int(&answer["origin"]["gain_ns"]));
        let rows = self.rows.of(rank).iter().zip(after.of(rank));
        let in_step = rows.filter(|(row, _)| row.step.is_some_and(|step| answer["step"] == step));
        // A polling loop is several rows.
        let taken_ns: i64 = in_step
            .map(|(was, is)| (was.length_ns() + was.gap_ns - is.length_ns() - is.gap_ns).max(0))
            .sum();
        self.hold(Claim::Gain, 10 * taken_ns >= 9 * gain_ns, || {
            format!("rank {rank}'s calls get {taken_ns} ns shorter: {}", answer["answer"])
        });
    }

    /// The path itself is not exported, so its sums are checked only through their evidence.
    fn part_of_the_loss(&mut self, cause: &Value) {
        self.evidence(cause);
        let is_measured =
            ["all_ranks", "always_slow", "imbalance"].iter().any(|kind| cause["kind"] == *kind);
        let is_shown = !is_measured || !list(&cause["evidence"]).is_empty();
        self.hold(Claim::Spent, is_shown, || format!("it has no evidence: {cause}"));
        let is_run = self.rows.name(cause["region_path"].as_str().unwrap_or("")).is_some()
            || cause["region_path"] == "";
        self.hold(Claim::Place, is_run, || format!("the run has no such region: {cause}"));
    }

    pub fn stalls(&mut self, reply: &Value) -> Result<()> {
        let (stalls, group) = (list(&reply["stalls"]), self.group(0)?);
        let excesses: Vec<_> = stalls.iter().map(|it| int(&it["excess_ns"])).collect();
        let is_sorted = excesses.is_sorted_by(|one, next| one >= next);
        self.hold(Claim::Order, is_sorted, || format!("the worst is not first: {excesses:?}"));
        list(&reply["slow_ranks"]).iter().for_each(|cause| self.part_of_the_loss(cause));
        let is_step = |stall: &&Value| stall["kind"] == "step";
        if let Some(group) = group.as_ref().filter(|_| stalls.iter().any(|it| is_step(&it))) {
            let mended =
                self.answers.rows(&WITHOUT_DELAYS.map(str::to_owned))?.step_times(&group.ranks);
            stalls
                .iter()
                .filter(is_step)
                .for_each(|stall| self.stalled_step(stall, group, &mended));
        }
        for origin in stalls.iter().map(|stall| &stall["origin"]).filter(|it| it.is_object()) {
            self.origin(origin);
        }
        for stall in stalls.iter().take(REPLAYED_STALLS) {
            if stall["kind"] == "work" {
                self.removal(stall, group.as_ref())?;
                self.pointer(stall)?;
                continue;
            }
            let rank = stall["rank"].as_u64().map(|rank| rank as u32);
            let why = self.answers.why(number(&stall["step"]), rank)?;
            let agrees = ["verdict", "origin"].iter().all(|&key| stall[key] == why[key]);
            self.hold(Claim::Words, agrees, || {
                format!("`why` says {}, and not {}", why["answer"], stall["answer"])
            });
            self.why(&why)?;
        }
        Ok(())
    }

    /// `why` finds a loss in the step that an entry of other work points to.
    fn pointer(&mut self, stall: &Value) -> Result<()> {
        let step = [&stall["why_step"], &stall["step"]].into_iter().find(|it| !it.is_null());
        let group = stall["why_group"].as_u64().unwrap_or(0) as u32;
        let why = self.answers.why_in_group(group, step.map_or(0, number))?;
        let is_denied = why["verdict"] == "healthy" && why["absorbed"].is_null();
        self.hold(Claim::Denial, !is_denied, || {
            format!("`why` says {}, and not {}", why["answer"], stall["answer"])
        });
        Ok(())
    }

    /// Its usual length is its own without any delay, or that of a real step.
    fn stalled_step(&mut self, stall: &Value, group: &Group, mended: &BTreeMap<u32, Range<i64>>) {
        let (step, usual_ns) = (number(&stall["step"]), int(&stall["usual_ns"]));
        let (took_ns, mended_ns) = (duration_ns(&group.steps, step), duration_ns(mended, step));
        let is_real =
            usual_ns == mended_ns || group.steps.values().any(|it| it.end - it.start == usual_ns);
        let is_right =
            stall["duration_ns"] == took_ns && stall["excess_ns"] == took_ns - usual_ns && is_real;
        self.hold(Claim::Time, is_right, || {
            format!(
                "it took {took_ns}, and {mended_ns} without delays, not {usual_ns}: {}",
                stall["answer"]
            )
        });
    }
}
