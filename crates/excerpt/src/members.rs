//! Which steps of a running job are judged. Its step groups may each have a pace and numbers of their own,
//! as an ensemble's members do, so each has its own latest steps.

use std::sync::Arc;

use ripplecast_blame::Summary;
use ripplecast_blame::answer::{Diagnosis, Finding, Interval, StepTime};
use ripplecast_trace::{Nanos, Step};
use serde::{Deserialize, Serialize};

use crate::pilot::FEWEST_JUDGED_STEPS;
use crate::{Examination, JUDGED, Pace};

/// A member's steps may arrive so much later than the main group's.
const SAVED_WITHIN: Nanos = Nanos(10_000_000_000);

/// Where the steps begin that nobody has judged yet.
#[derive(Clone, Copy, Debug, Default)]
pub struct Unjudged {
    /// Of the main group.
    pub step: Option<Step>,
    /// On the job's clock. It holds even if another loop has become the job's steps since.
    pub time: Option<Nanos>,
}

/// How far a step group has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// In words.
    pub ranks: String,
    pub last: Step,
    /// On the job's clock.
    pub ended: Nanos,
    /// The longest of its latest steps.
    pub longest: Nanos,
}

/// What holds of a job whichever steps are judged.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The main group comes first.
    pub members: Vec<Member>,
    pub pace: Option<Pace>,
    /// When the first step ended, on the job's clock. That changes if another loop becomes the job's steps.
    pub first_ended: Nanos,
}

/// The steps that one diagnosis judges, and the step groups for which it speaks.
#[derive(Clone, Debug)]
pub struct Window {
    pub steps: Interval,
    groups: Vec<u32>,
}

/// The steps of each group, and the index of the first that is judged.
pub struct Members(Vec<(Vec<StepTime>, usize)>);

fn end(step: &StepTime) -> Nanos {
    step.start_ns + step.duration_ns
}

/// The index of the first step of the last half minute, unless that has too few.
fn first_recent(steps: &[StepTime]) -> usize {
    let latest = steps.last().map_or(Nanos::ZERO, end);
    let recent = steps.partition_point(|step| end(step) <= latest - JUDGED);
    recent.min(steps.len().saturating_sub(FEWEST_JUDGED_STEPS as usize))
}

impl Members {
    fn new(summary: &Arc<Summary>, first_judged: impl Fn(usize, &[StepTime]) -> usize) -> Self {
        let member = |group| {
            let steps = Examination::steps_of(summary.of_group(group), false);
            let first = first_judged(group, &steps);
            (steps, first)
        };
        Self((0..summary.plan.stepping_groups().len().max(1)).map(member).collect())
    }

    /// All steps from this number on are judged.
    pub(crate) fn from(summary: &Arc<Summary>, first: Step) -> Self {
        Self::new(summary, |_, steps| steps.partition_point(|it| it.step < first))
    }

    /// Each group's last half minute is judged, and all that it has done since the last judgement.
    pub fn latest(summary: &Arc<Summary>, unjudged: Unjudged) -> Self {
        let main = Examination::steps_of(summary, false);
        let by_step = unjudged.step.map(|first| main.partition_point(|it| it.step < first));
        let by_step = by_step.and_then(|at| main.get(at)).map(|it| it.start_ns);
        let by_time = unjudged.time.map(|time| time - summary.plan.origin);
        let since = by_step.into_iter().chain(by_time).min();
        Self::new(summary, |group, steps| {
            let since = since.map(|time| if group == 0 { time } else { time - SAVED_WITHIN });
            let is_judged = |it: &StepTime| since.is_none_or(|time| end(it) <= time);
            first_recent(steps).min(steps.partition_point(is_judged))
        })
    }

    /// The main group's steps, and the index of the first that is judged.
    pub fn main(&self) -> (&[StepTime], usize) {
        (&self.0[0].0, self.0[0].1)
    }

    /// The main group's is the first. Groups share one if that gives none over twice its own steps.
    pub fn windows(&self) -> Vec<Window> {
        let mut windows = Vec::<(Window, u32)>::new();
        for (group, (steps, first)) in (0..).zip(&self.0) {
            let Some(own) = Examination::interval(&steps[*first..]) else { continue };
            let hull = |it: &Window| Interval {
                first: it.steps.first.min(own.first),
                last: it.steps.last.max(own.last),
            };
            let width = |it: Interval| it.last - it.first;
            let takes_it = |(window, narrowest): &&mut (Window, u32)| {
                width(hull(window)) / 2 <= width(own).min(*narrowest)
            };
            match windows.iter_mut().find(takes_it) {
                Some((window, narrowest)) => {
                    (window.steps, *narrowest) = (hull(window), width(own).min(*narrowest));
                    window.groups.push(group);
                }
                None => windows.push((Window { steps: own, groups: vec![group] }, width(own))),
            }
        }
        windows.into_iter().map(|it| it.0).collect()
    }

    pub fn progress(&self, summary: &Summary) -> Progress {
        let (plan, all) = (&summary.plan, || self.0.iter().map(|it| &it.0).enumerate());
        let member = |(group, steps): (usize, &Vec<StepTime>)| {
            let last = steps.last()?;
            let longest = steps[first_recent(steps)..].iter().map(|it| it.duration_ns).max()?;
            let ended = plan.origin + end(last);
            Some(Member { ranks: plan.group_in_words(group), last: last.step, ended, longest })
        };
        let members = Vec::from_iter(all().filter_map(member));
        let now = members.iter().map(|it| it.ended).max().unwrap_or_default();
        // Of coupled models, the largest has the job's steps.
        let sets_a_pace = |&(group, steps): &(usize, &Vec<StepTime>)| {
            (0..group).all(|other| !plan.are_linked(group, other))
                && member((group, steps)).is_some_and(|it| !it.is_behind(now))
        };
        let paces = all().filter(sets_a_pace).filter_map(|(_, steps)| Pace::of_steps(steps));
        Progress {
            pace: Pace::of_slowest(paces).or_else(|| Pace::of_steps(self.main().0)),
            first_ended: plan.origin + self.main().0.first().map_or(Nanos::ZERO, end),
            members,
        }
    }
}

impl Member {
    /// Whether its next step was long overdue at this time on the job's clock.
    pub fn is_behind(&self, now: Nanos) -> bool {
        now - self.ended > JUDGED + self.longest + self.longest
    }
}

/// Takes some findings out, with the time that they lost. The answer then tells of the faults that are left.
pub(crate) fn leave_out(diagnosis: &mut Diagnosis, is_left_out: &[bool]) {
    if !is_left_out.contains(&true) {
        return;
    }
    let all = std::mem::take(&mut diagnosis.findings);
    for (finding, &is_left_out) in all.into_iter().zip(is_left_out) {
        match is_left_out {
            true => {
                diagnosis.lost_ns = (diagnosis.lost_ns - finding.shown_gain_ns()).max(Nanos::ZERO);
            }
            false => diagnosis.findings.push(by_itself(finding)),
        }
    }
    let is_named = |host: &String| diagnosis.findings.iter().any(|it| it.hosts.contains(host));
    diagnosis.exclude.retain(is_named);
    let faults = diagnosis.findings.iter().filter(|it| it.kind.is_fault());
    diagnosis.answer = match faults.map(sentence).next() {
        Some(first) => first,
        None => "No fault was found in the steps that were judged.".into(),
    };
}

/// For a list that lacks the finding which hides it.
pub fn by_itself(mut finding: Finding) -> Finding {
    if let Some(at) = finding.behind.take() {
        finding.text = finding.text.replace(&format!("finding {} ", at + 1), "another loss ");
    }
    finding
}

fn sentence(finding: &Finding) -> String {
    let mut letters = finding.text.chars();
    let first = letters.next().into_iter().flat_map(char::to_uppercase);
    first.chain(letters).chain(['.']).collect()
}

/// One diagnosis of all members: that of the one which lost the largest share, with the others' faults added.
pub fn joined(all: impl IntoIterator<Item = (Window, Diagnosis)>) -> Option<Diagnosis> {
    let mut all = Vec::from_iter(all);
    let groups = Vec::from_iter(all.iter().flat_map(|it| it.0.groups.clone()));
    for (window, diagnosis) in &mut all {
        // Other members made the steps with these numbers at another time.
        let is_foreign = |it: &Finding| {
            it.kind.is_fault() && groups.contains(&it.group) && !window.groups.contains(&it.group)
        };
        let are_foreign = Vec::from_iter(diagnosis.findings.iter().map(is_foreign));
        leave_out(diagnosis, &are_foreign);
    }
    let weight = |it: &Diagnosis| {
        let lost_millionths =
            i128::from(it.lost_ns.0) * 1_000_000 / i128::from(it.judged_ns.0.max(1));
        (it.findings.iter().any(|it| it.kind.is_fault()), lost_millionths)
    };
    all.sort_by_key(|it| std::cmp::Reverse(weight(&it.1)));
    all.into_iter().map(|it| it.1).reduce(|mut lead, other| {
        let faults = other.findings.into_iter().filter(|it| it.kind.is_fault()).map(by_itself);
        for (index, fault) in faults.enumerate() {
            if index == 0 {
                lead.answer = format!("{} {}", lead.answer, sentence(&fault));
            }
            lead.findings.push(fault);
        }
        lead.exclude.extend(other.exclude);
        lead.exclude.sort();
        lead.exclude.dedup();
        lead
    })
}
