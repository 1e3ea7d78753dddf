//! Joins the slowdowns that members of an ensemble have alike.
//!
//! Members that are not each other's peers each have slowdowns of their own. Mending one's gains nothing while
//! another ends as late.

use std::ops::RangeInclusive;

use super::case::Case;
use super::ceiling::within;
use super::lines::{Line, Span};
use super::suspects::{Suspect, are_alike};
use super::thresholds::ALIKE;
use crate::members::regions;

impl Case<'_> {
    fn group_index(&self, suspect: &Suspect) -> usize {
        self.plan.rank_group[suspect.ranks[0].index()].into()
    }

    /// Takes phases of one suspect's step group to those of another's, which has the same steps.
    fn moved(&self, phases: &RangeInclusive<u32>, suspects: [&Suspect; 2]) -> RangeInclusive<u32> {
        let [from, to] = suspects.map(|it| self.plan.group_of(it.ranks[0]).start_up.0);
        phases.start() - from + to..=phases.end() - from + to
    }

    fn are_of_members_alike(&self, one: &Suspect, other: &Suspect) -> bool {
        let (plan, [own, theirs]) = (self.plan, [one, other].map(|it| self.group_index(it)));
        let is_whole =
            |it: &Suspect| it.ranks.len() == plan.group_ranks(self.group_index(it)).count();
        let moved =
            |it: &Span| Span { phases: self.moved(&it.phases, [other, one]), step_ns: it.step_ns };
        own != theirs
            && one.entries == other.entries
            && are_alike(one.line.step_ns(), other.line.step_ns(), ALIKE)
            && !plan.are_linked(own, theirs)
            && !plan.groups[own].steps.is_empty()
            && plan.groups[own].steps == plan.groups[theirs].steps
            && [one, other].into_iter().all(is_whole)
            && one.line.has_steps_of(&Line::new(other.line.spans.iter().map(moved).collect()))
            && regions(plan, own) == regions(plan, theirs)
    }

    /// Takes slowdowns, costliest first. The first of those that are alike gets the others as its `elsewhere`.
    pub(super) fn join_members(&self, slowdowns: Vec<Suspect>) -> Vec<Suspect> {
        let mut found = Vec::<Suspect>::new();
        for slowdown in slowdowns {
            match found.iter_mut().find(|known| self.are_of_members_alike(known, &slowdown)) {
                Some(known) => known.elsewhere.push(slowdown),
                None => found.push(slowdown),
            }
        }
        found
    }

    /// What the other members of a joined slowdown lost in the steps of one of its spells.
    pub(super) fn members_in(&self, slowdown: &Suspect, spell: &Line) -> Vec<Suspect> {
        let part = |other: &Suspect| {
            let spans = within(&other.line.spans, &self.moved(&spell.extent(), [slowdown, other]));
            (!spans.is_empty()).then(|| Suspect { line: Line::new(spans), ..other.clone() })
        };
        slowdown.members().iter().filter_map(part).collect()
    }
}
