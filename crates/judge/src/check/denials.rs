//! The claims that something did not happen: "under 1% was lost", "healthy", "no other rank waited", and
//! that a delay went no further than its `reach`.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use serde_json::Value;

use super::why::{Group, duration_ns};
use super::{Checker, Claim, Rows};
use crate::json::{int, list, number, words};

/// A job's opening is so many steps after its first, and its pace is one that eight of them keep.
const OPENING_STEPS: usize = 10;
const KEEPING_STEPS: usize = 8;

/// The sentences that say that nothing was lost.
const DENIALS: [&str; 3] = ["No fault", "No other fault", "is healthy"];
/// Work has turned slow if all its pieces after the first quarter take this share longer than any of its first two.
const TURNED_SLOW: f64 = 1.25;

impl Checker<'_> {
    /// An answer that has a doubt states it, and denies nothing.
    pub(super) fn doubt(&mut self, answer: &Value) {
        let (doubt, text) = (&answer["doubt"], answer["answer"].as_str().unwrap_or(""));
        let Some(readings) = doubt["text"].as_str() else { return };
        let denies = answer["verdict"] == "healthy" || DENIALS.iter().any(|it| text.contains(it));
        self.hold(Claim::Denial, text.contains(readings) && !denies, || {
            format!("it has the doubt {doubt}: {text}")
        });
        let times_ns = [0, int(&doubt["excess_ns"]), int(&doubt["spent_ns"])];
        self.hold(Claim::Spent, times_ns.is_sorted(), || format!("it exceeds all of it: {doubt}"));
    }

    /// "No fault" is false if most ranks' work turned slow. This goes piece by piece, and knows no steps.
    pub(super) fn no_fault(&mut self, diagnosis: &Value) {
        let answer = diagnosis["answer"].as_str().unwrap_or("");
        if !answer.contains("No fault") {
            return;
        }
        let lost_ns = |rank: u32| {
            let mut regions = BTreeMap::<_, Vec<i64>>::new();
            for row in self.rows.of(rank).iter().filter(|row| self.rows.is_compute(row)) {
                regions.entry(self.rows.text(row.region)).or_default().push(row.length_ns());
            }
            regions.retain(|region, pieces_ns| !region.is_empty() && pieces_ns.len() >= 8);
            let each_ns = regions.values().map(|pieces_ns| {
                let (first_ns, later_ns) =
                    (pieces_ns[0].max(pieces_ns[1]), &pieces_ns[pieces_ns.len() / 4..]);
                let least_ns = later_ns.iter().copied().min().unwrap_or(0);
                let is_slow = least_ns as f64 > TURNED_SLOW * first_ns as f64;
                if is_slow { (least_ns - first_ns) * later_ns.len() as i64 } else { 0 }
            });
            each_ns.sum::<i64>()
        };
        let ranks = self.rows.ranks.len() as u32;
        let slowed = (0..ranks).filter(|&rank| 50 * lost_ns(rank) > self.rows.total_ns()).count();
        self.hold(Claim::Denial, 2 * slowed <= ranks as usize, || {
            format!("the work of {slowed} ranks turned slow: {answer}")
        });
    }

    /// The claims of `diagnose --steps` about what those steps took and lost.
    pub fn judged_steps(&mut self, diagnosis: &Value) -> Result<()> {
        let (answer, [first, last]) =
            (&diagnosis["answer"], [0, 1].map(|at| number(&diagnosis["steps"][at])));
        self.sentence(diagnosis, "answer");
        self.doubt(diagnosis);
        let mut groups = Vec::new();
        for stated in list(&self.answers.steps(0)?["groups"]) {
            let Some(group) = self.group(number(&stated["group"]))? else { return Ok(()) };
            groups.push(group);
        }
        let length_ns = |steps: &BTreeMap<u32, Range<i64>>| {
            steps.range(first..=last).map(|(_, time)| time.end - time.start).sum::<i64>()
        };
        let lost_ns = |scenario: &[String]| -> Result<i64> {
            let rows = self.answers.rows(scenario)?;
            let each = groups
                .iter()
                .map(|it| length_ns(&it.steps) - length_ns(&rows.step_times(&it.ranks)));
            Ok(each.fold(0, i64::max))
        };
        let stated_ns = lost_ns(&words(&diagnosis["lost_scenario"]))?;
        let all_ns = lost_ns(&["--mend", "of=all"].map(str::to_owned))?;
        let took_ns = groups.iter().map(|it| length_ns(&it.steps)).fold(0, i64::max);
        self.hold(Claim::Time, diagnosis["judged_ns"] == took_ns, || {
            format!("they took {took_ns}: {answer}")
        });
        self.gain(diagnosis, "lost_ns", stated_ns);
        let is_denied = answer.as_str().is_some_and(|it| it.contains("under 1%"));
        self.hold(Claim::Denial, !is_denied || 100 * all_ns < took_ns.max(1), || {
            format!("they lost {all_ns}: {answer}")
        });
        Ok(())
    }

    /// A healthy step is not far longer than those that the job opened with.
    pub(super) fn healthy(&mut self, why: &Value, group: &Group) {
        let opening =
            group.steps.values().skip(1).take(OPENING_STEPS).map(|time| time.end - time.start);
        let mut opening = Vec::from_iter(opening);
        opening.sort_unstable();
        let (opening_ns, took_ns) = (
            opening.get(KEEPING_STEPS - 1).copied().unwrap_or(0),
            duration_ns(&group.steps, number(&why["step"])),
        );
        let is_denied =
            why["verdict"] == "healthy" && group.steps.len() > OPENING_STEPS && opening_ns > 0;
        self.hold(
            Claim::Denial,
            !is_denied || took_ns < opening_ns + opening_ns / 8 + 2 * int(&why["bound_ns"]),
            || format!("the first steps took up to {opening_ns}: {}", why["answer"]),
        );
    }

    /// Takes the ranks that stalled, and the run without their delay.
    pub(super) fn reach(&mut self, why: &Value, stalled: &[u32], after: &Rows) {
        let (origin, reach) = (&why["origin"], &why["reach"]);
        let others = (0..self.rows.ranks.len() as u32).filter(|rank| !stalled.contains(rank));
        let late_ns = Vec::from_iter(others.map(|rank| {
            let rows = self.rows.of(rank).iter().zip(after.of(rank));
            rows.map(|(was, is)| was.end_ns - is.end_ns).fold(0, i64::max)
        }));
        let clear_ns = Vec::from_iter(
            late_ns.iter().copied().filter(|&ns| 5 * ns > int(&origin["excess_ns"])),
        );
        let summary = why["chain_summary"].as_str().unwrap_or("");
        self.hold(Claim::Denial, clear_ns.is_empty() || !summary.contains("No other rank"), || {
            format!("it held up {} ranks: {summary}", clear_ns.len())
        });
        if !reach.is_object() {
            return;
        }
        self.hold(Claim::Hop, clear_ns.is_empty() || int(&why["chain_length"]) > 1, || {
            format!("it held up {} ranks, and has no chain: {}", clear_ns.len(), why["answer"])
        });
        let sums =
            |all: &[i64]| [all.iter().filter(|&&ns| ns > 0).count() as i64, all.iter().sum()];
        let least = if reach["is_partial"] == true { [0; 2] } else { sums(&clear_ns) };
        for ((key, least), most) in
            ["ranks_hit", "time_lost_ns"].into_iter().zip(least).zip(sums(&late_ns))
        {
            self.hold(Claim::Reach, (least..=most).contains(&int(&reach[key])), || {
                format!("{key} is {least} to {most}: {reach}")
            });
        }
    }
}
