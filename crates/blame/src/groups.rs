//! Which step group a question is about, and what there is to say of the others.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_trace::words::counted;
use ripplecast_trace::{Nanos, RankId};

use crate::answer::GroupSteps;
use crate::stats::median_ns;
use crate::{BlameError, Result, Summary};

impl Summary {
    /// The group that was asked for, or else that of most of `ranks`, or else the main one.
    pub fn select(self: &Arc<Self>, group: Option<u32>, ranks: Range<u32>) -> Result<Arc<Self>> {
        let (plan, last) = (&self.plan, self.plan.stepping_groups().len().max(1) - 1);
        if let Some(group) = group.filter(|&group| group as usize > last) {
            let known =
                if last == 0 { "its only one is 0".into() } else { format!("it has 0..{last}") };
            return Err(BlameError::Invalid(format!(
                "the trace has no step group {group}; {known}"
            )));
        }
        let mut members = vec![0; plan.groups.len()];
        ranks.clone().for_each(|rank| members[usize::from(plan.rank_group[rank as usize])] += 1);
        let most = (0..=last).rev().max_by_key(|&index| members[index]).unwrap_or(0);
        let index = group.map_or(most, |group| group as usize);
        if members[index] == 0 && !ranks.is_empty() {
            let (first, own) = (ranks.start, plan.rank_group[ranks.start as usize]);
            return Err(BlameError::Invalid(match plan.group_of(RankId(first)).steps.is_empty() {
                true => {
                    format!("rank {first} has no steps; `waits` gives its waiting in the whole run")
                }
                false => format!("rank {first} is in step group {own}, and not in {index}"),
            }));
        }
        Ok(self.of_group(index).clone())
    }

    /// Whether these ranks hold the whole group.
    pub fn is_within(&self, ranks: &Range<u32>) -> bool {
        self.plan.group_ranks(self.group_index).all(|rank| ranks.contains(&rank.0))
    }

    /// Every group that has steps.
    pub fn groups(self: &Arc<Self>) -> Vec<GroupSteps> {
        let describe = |index: usize| {
            let own = self.of_group(index);
            let steps = 0..own.group().steps.len();
            let lengths = steps.clone().map(|step| own.lengths.value_ns(step));
            GroupSteps {
                group: index as u32,
                ranks: self.plan.group_ranks(index).count() as u32,
                members: self.plan.group_in_words(index),
                steps: steps.len() as u32,
                median_step_ns: Nanos(median_ns(lengths)),
                unusual: steps.filter(|&step| own.lengths.is_long(step)).count() as u32,
            }
        };
        (0..self.plan.stepping_groups().len()).map(describe).collect()
    }

    /// For an answer about this group's steps: whom it speaks of, and whom it leaves out.
    pub fn group_note(self: &Arc<Self>) -> Option<String> {
        let (plan, index) = (&self.plan, self.group_index);
        if plan.groups.len() == 1 {
            return None;
        }
        let mut note =
            format!("The steps are those of group {index}, {}.", plan.group_in_words(index));
        for other in self.groups().iter().filter(|other| other.group as usize != index) {
            let GroupSteps { group, members, steps, unusual, .. } = other;
            let steps = counted(*steps, "step");
            note += &format!(" Group {group}, {members}, has {steps}, {unusual} of them long.");
        }
        if plan.stepping_groups().len() < plan.groups.len() {
            note += &format!(" There are none on {}.", plan.group_in_words(plan.groups.len() - 1));
        }
        Some(note)
    }
}
