//! Sorts ranks into the groups that step together.
//!
//! A step ends when the last rank of its group leaves it, so one rank that passes its marks out of
//! time with the rest would crush their steps to nothing, and a slower model that they never meet
//! would hide what they lose. So each of the job's [`components`] is sorted by itself. Its ranks that
//! share the commonest list of steps set the pace, and every rank that keeps time with them joins them.
//! The rest are sorted again in the same way. Ranks are compared in a few steps, which all pick alike.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ripplecast_tile::{GraphPlan, StepGroup};
use ripplecast_trace::Step;
use ripplecast_trace::words::counted;
use serde::{Deserialize, Serialize};

use super::components;
use crate::Survey;
use crate::table::mix;

/// The last group takes all the ranks that are left, whether they keep time or not.
pub(super) const MAX_GROUPS: usize = 16;
const SAMPLED_STEPS: usize = 24;
const EARLY_STEPS: u32 = 128;

/// Lists of steps as runs of consecutive numbers, by their hash.
pub(crate) type StepLists = BTreeMap<u64, Vec<Range<u32>>>;

/// When one rank left a step, and how long after it left the one before.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Passage {
    step: u32,
    end_ns: i64,
    length_ns: i64,
}

/// How one rank passes its steps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pace {
    /// The hash of its steps, or 0 if it has none.
    list: u64,
    /// Ascending: the steps with the lowest hashes, and the last.
    passages: Vec<Passage>,
    /// In a forward survey, a sample of the first steps alone. Whether it hurries is judged by those,
    /// so that each snapshot of a job gives the same verdict.
    early: Vec<Passage>,
}

impl Pace {
    /// For a trace that is built as a whole.
    pub fn forget_early_steps(&mut self) {
        self.early = Vec::new();
    }

    /// The median length of its sampled steps.
    pub fn median_ns(&self) -> Option<i64> {
        median_ns(&self.passages)
    }
}

fn median_ns(passages: &[Passage]) -> Option<i64> {
    let mut lengths_ns = Vec::from_iter(passages.iter().map(|own| own.length_ns));
    lengths_ns.sort_unstable();
    lengths_ns.get(lengths_ns.len() / 2).copied()
}

/// Takes the changes of step on one rank, in order.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct PaceMeter {
    pace: Pace,
    /// The step that the rank is in, and since when.
    open: Option<(u32, i64)>,
    last: Option<Passage>,
    steps: u32,
}

impl PaceMeter {
    /// The rank's events belong to `step` from `now_ns` on.
    pub fn enter(&mut self, step: Step, now_ns: i64) {
        let next = (step != Step::NONE).then_some((step.0, now_ns));
        let Some((step, since_ns)) = std::mem::replace(&mut self.open, next) else { return };
        self.pace.list = mix(self.pace.list, step.into()) | 1;
        let left = Passage { step, end_ns: now_ns, length_ns: now_ns - since_ns };
        self.pace.passages.extend(self.last.replace(left));
        self.steps += 1;
        if self.pace.passages.len() == 4 * SAMPLED_STEPS || self.steps == EARLY_STEPS {
            self.thin();
        }
        if self.steps == EARLY_STEPS {
            self.pace.early.clone_from(&self.pace.passages);
            self.pace.early.sort_unstable_by_key(|passage| passage.step);
        }
    }

    fn thin(&mut self) {
        self.pace.passages.sort_unstable_by_key(|passage| mix(passage.step.into(), 0));
        self.pace.passages.truncate(SAMPLED_STEPS);
    }

    /// `runs` are the rank's steps, which go into `lists`.
    pub fn finish(mut self, end_ns: i64, runs: &[Range<u32>], lists: &mut StepLists) -> Pace {
        self.enter(Step::NONE, end_ns);
        self.thin();
        self.pace.passages.extend(self.last);
        self.pace.passages.sort_unstable_by_key(|passage| passage.step);
        self.pace.passages.shrink_to_fit();
        lists.insert(self.pace.list, runs.to_vec());
        self.pace
    }
}

/// The pace of the middle rank among some that have the same steps.
struct Beat {
    pace: Pace,
    usual_ns: i64,
}

impl Beat {
    fn of(paces: &[&Pace]) -> Self {
        fn nth(values: impl Iterator<Item = i64>, index: usize) -> i64 {
            *values.collect::<Vec<_>>().select_nth_unstable(index).1
        }
        // Between two ranks, it is the late and hurried one that is out of time.
        let (lower, upper) = ((paces.len() - 1) / 2, paces.len() / 2);
        let middles = |list: fn(&Pace) -> &[Passage]| {
            let middle = |(at, passage): (usize, &Passage)| Passage {
                end_ns: nth(paces.iter().map(|pace| list(pace)[at].end_ns), lower),
                length_ns: nth(paces.iter().map(|pace| list(pace)[at].length_ns), upper),
                ..*passage
            };
            Vec::from_iter(list(paces[0]).iter().enumerate().map(middle))
        };
        let (passages, early) = (middles(|pace| &pace.passages), middles(|pace| &pace.early));
        let usual_ns = nth(passages.iter().map(|passage| passage.length_ns), passages.len() / 2);
        Self { pace: Pace { list: paces[0].list, passages, early }, usual_ns }
    }

    fn is_kept_by(&self, pace: &Pace) -> bool {
        if pace.list == self.pace.list { !self.is_chased_by(pace) } else { self.is_met_by(pace) }
    }

    /// Whether a rank with the same steps keeps falling behind and hurrying through them. One that
    /// runs ahead, or trails at an even pace as in a pipeline, does no harm. One that catches up
    /// after a stall does so in one part of the run only.
    fn is_chased_by<'a>(&'a self, pace: &'a Pace) -> bool {
        let judged =
            |pace: &'a Pace| if pace.early.is_empty() { &pace.passages } else { &pace.early };
        let usual_ns = median_ns(judged(&self.pace)).unwrap_or(0);
        // A rank that has fallen behind has a quick step now and then by chance, but not a crushed one.
        let haste = |(own, beat): (&Passage, &Passage)| {
            let is_behind = own.end_ns > beat.end_ns + usual_ns / 2;
            let times = beat.length_ns.min(usual_ns) / own.length_ns.max(1);
            if is_behind { times } else { 0 }
        };
        let hastes: Vec<_> = judged(pace).iter().zip(judged(&self.pace)).map(haste).collect();
        let hurries = |part: &[i64]| {
            part.iter().any(|&times| times >= 8)
                || 4 * part.iter().filter(|&&times| times >= 2).count() > part.len()
        };
        let (early, late) = hastes.split_at(hastes.len() / 2);
        hurries(early) && hurries(late)
    }

    /// Whether a rank with other steps leaves its last one, and nearly all the others, about when
    /// the beat leaves the steps with those numbers.
    fn is_met_by(&self, pace: &Pace) -> bool {
        let (beats, slack_ns) = (&self.pace.passages, self.usual_ns);
        let last = beats[beats.len() - 1];
        let is_off = |own: &&Passage| {
            let after = beats.iter().find(|beat| beat.step >= own.step);
            let before = beats.iter().rfind(|beat| beat.step <= own.step);
            let beyond = i64::from(own.step.saturating_sub(last.step));
            let least_ns = (beyond.saturating_mul(slack_ns) / 2).saturating_sub(slack_ns);
            after.is_some_and(|beat| own.end_ns - beat.end_ns > slack_ns)
                || before.is_some_and(|beat| own.end_ns - beat.end_ns < least_ns)
        };
        pace.passages.last().filter(is_off).is_none()
            && 8 * pace.passages.iter().filter(is_off).count() <= pace.passages.len()
    }
}

/// The groups and each rank's index among them. Larger groups come first, and the ranks that have no steps last.
///
/// A group spans components only if there is no room for all, and then those with the same regions share one.
pub(crate) fn groups(survey: &Survey) -> (Vec<StepGroup>, Vec<u8>) {
    let sorted = |parts: &[Vec<usize>]| {
        let each = parts.iter().flat_map(|ranks| keeping_time(survey, ranks.clone()));
        Vec::from_iter(each)
    };
    let parts = components::stepping_parts(survey);
    let apart = (parts.len() <= MAX_GROUPS).then(|| sorted(&parts));
    let members = apart.filter(|members| members.len() <= MAX_GROUPS);
    numbered(survey, members.unwrap_or_else(|| sorted(&components::by_program(survey, parts))))
}

/// The same by the ranks' paces alone, whoever deals with whom.
pub(crate) fn groups_by_pace(survey: &Survey) -> (Vec<StepGroup>, Vec<u8>) {
    let stepping = (0..survey.ranks.len()).filter(|&rank| survey.ranks[rank].last_step.is_some());
    numbered(survey, keeping_time(survey, stepping.collect()))
}

fn weight(survey: &Survey, ranks: &[usize]) -> (usize, u64) {
    (ranks.len(), ranks.iter().map(|&rank| survey.ranks[rank].events).sum())
}

/// Sorts some ranks that have steps into those that keep time with each other, the weightiest first.
fn keeping_time(survey: &Survey, mut left: Vec<usize>) -> Vec<Vec<usize>> {
    let (pace, mut members) = (|rank: usize| &survey.ranks[rank].pace, Vec::new());
    while !left.is_empty() {
        let mut by_list = BTreeMap::<u64, Vec<usize>>::new();
        left.iter().for_each(|&rank| by_list.entry(pace(rank).list).or_default().push(rank));
        let leaders = by_list.into_values().max_by_key(|ranks| weight(survey, ranks));
        let beat = Beat::of(&Vec::from_iter(leaders.into_iter().flatten().map(pace)));
        let (mut joined, mut rest): (Vec<_>, Vec<_>) =
            left.iter().partition(|&&rank| beat.is_kept_by(pace(rank)));
        if joined.is_empty() || members.len() + 1 == MAX_GROUPS {
            (joined, rest) = (left, Vec::new());
        }
        members.push(joined);
        left = rest;
    }
    members.sort_by_cached_key(|ranks| Reverse(weight(survey, ranks)));
    members
}

/// Makes groups of these `members`, and one of all other ranks. Those of one size keep their order, so an
/// ensemble's members have the same numbers in every run and snapshot.
fn numbered(survey: &Survey, mut members: Vec<Vec<usize>>) -> (Vec<StepGroup>, Vec<u8>) {
    let by_size = |ranks: &Vec<usize>| Reverse(ranks.len());
    members.sort_by_key(by_size);
    if members.len() > MAX_GROUPS {
        let rest = members.split_off(MAX_GROUPS - 1).concat();
        members.push(rest);
        members.sort_by_key(by_size);
    }
    let mut rank_group = vec![members.len() as u8; survey.ranks.len()];
    for (group, ranks) in (0..).zip(&members) {
        ranks.iter().for_each(|&rank| rank_group[rank] = group);
    }
    if rank_group.contains(&(members.len() as u8)) {
        members.push(Vec::new());
    }
    let steps = |ranks: &Vec<usize>| {
        let lists = BTreeSet::from_iter(ranks.iter().map(|&rank| survey.ranks[rank].pace.list));
        let runs = lists.iter().filter_map(|list| survey.step_lists.get(list)).flatten();
        runs.cloned().flatten().map(Step).collect::<BTreeSet<_>>().into_iter().collect()
    };
    (StepGroup::in_a_row(members.iter().map(steps)), rank_group)
}

/// For the health report, sentences that follow others. Empty if all ranks step together.
pub(crate) fn describe_groups(plan: &GraphPlan) -> String {
    let describe = |(index, group): (usize, &StepGroup)| {
        let (ranks, steps) = (plan.group_in_words(index), group.steps.len() as u64);
        match (index, steps) {
            (_, 0) => format!(" There are no steps on {ranks}."),
            (0, _) => format!(" They are timed by {ranks}."),
            _ => {
                format!(" Step group {index}, {ranks}, has {} of its own.", counted(steps, "step"))
            }
        }
    };
    plan.groups.iter().enumerate().filter(|_| plan.groups.len() > 1).map(describe).collect()
}
