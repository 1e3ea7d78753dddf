//! Polling loops that go round more often, though no rank is late.
//!
//! A message that misses a poll costs a whole pause, and its [flight](crate::flights) ends at some time within that.
//! So no flight is proven slower, and the table takes further pauses for more work. Only their number shows the loss.

use itertools::Itertools;
use ripplecast_sim::loss::{StepReference, TimeKind};
use ripplecast_tile::Phase;

use super::candidate::Candidate;
use super::case::Case;
use super::lines::{Line, Span};
use super::thresholds::SPELL_STEPS;
use super::words;
use crate::answer::FindingKind;
use crate::incident::Entry;
use crate::{Mend, evidence};

fn more_ns(pauses: &StepReference) -> i64 {
    pauses.median.ns - pauses.base.ns
}

impl Case<'_> {
    /// The median rank's further pauses in a step, if they make it long and nothing else may have caused them.
    fn further_pauses(&self, phase: Phase, excess_ns: i64) -> Option<StepReference> {
        let all = self.table.references_in(self.plan, phase).collect_vec();
        let has_more = |it: &&StepReference| it.median.pieces > it.base.pieces;
        let pauses = all.iter().filter(|it| it.column.kind == TimeKind::Polling);
        let pauses = *pauses.filter(has_more).max_by_key(|it| more_ns(it))?;
        let work = all.iter().filter(|it| it.column.kind == TimeKind::Compute);
        let others_ns = Entry::all_in(self.table, phase).map(Entry::excess_ns).max().unwrap_or(0)
            + work.filter(has_more).map(more_ns).sum::<i64>()
            + self.flights.lost_ns(phase..=phase);
        (2 * excess_ns >= more_ns(&pauses) && 2 * others_ns < more_ns(&pauses)).then_some(pauses)
    }

    fn polled_longer(&self, group: usize, spell: &[(Phase, StepReference)]) -> Candidate {
        let (phases, column) = (spell[0].0..=spell[spell.len() - 1].0, spell[0].1.column);
        let mut finding = self.blank(FindingKind::Communication, Vec::new());
        finding.group = group as u32;
        finding.set_steps(evidence::steps_of(self.plan, [phases.clone()]));
        finding.set_region(Some(self.plan.regions[column.region.index()].path.clone()));
        finding.text = words::polled_longer(self, &finding);
        let span = |(phase, pauses): &(Phase, StepReference)| Span {
            phases: phase.0..=phase.0,
            step_ns: more_ns(pauses),
        };
        let line = Line::new(spell.iter().map(span).collect());
        let share = line.lost_ns as f64 / spell.iter().map(|it| it.1.median.ns).sum::<i64>() as f64;
        let mend = Mend::by((1e3 * share).round() / 1e3)
            .kinds(&[TimeKind::Polling])
            .regions(self.plan, &[column.region])
            .ranks(self.plan, &self.plan.group_ranks(group).collect_vec())
            .steps(self.plan, [phases]);
        Candidate { line: Some(line), ..self.overhead(finding, Mend::scenario(&[mend])) }
    }

    /// For each step group, the longest spell of such steps.
    pub fn further_polls(&self) -> Vec<Candidate> {
        let of_group = |group: usize| {
            let (summary, own) = (self.run.summary.of_group(group), &self.plan.groups[group]);
            let long = (0..own.steps.len()).filter(|&step| summary.lengths.loses(step));
            let steps = long.filter_map(|step| {
                let phase = own.phase_at(step);
                Some((phase, self.further_pauses(phase, summary.lengths.excess_ns(step))?))
            });
            let steps = steps.collect_vec();
            let spells = steps
                .chunk_by(|one, next| one.0.0 + 1 == next.0.0 && one.1.column == next.1.column);
            let judged = spells.filter(|spell| spell.len() >= SPELL_STEPS as usize).map(|spell| {
                spell.iter().copied().filter(|(phase, _)| self.judges(phase.0)).collect_vec()
            });
            let spell = judged.filter(|spell| !spell.is_empty()).max_by_key(Vec::len)?;
            Some(self.polled_longer(group, &spell))
        };
        let groups = (0..self.plan.groups.len()).filter(|_| !self.table.polled.is_empty());
        groups.filter_map(of_group).collect()
    }
}
