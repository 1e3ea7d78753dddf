//! Prices each spell of a finding by itself.
//!
//! Losses are joined by their ranks and their size. So a fault that lasts for a while and the job's own slow spells
//! can be one finding, and no trace says which is which. The reader may know.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use itertools::Itertools;
use ripplecast_sim::Scenario;
use ripplecast_tile::Phase;
use ripplecast_trace::Nanos;

use super::case::Case;
use super::lines::spells;
use super::price::{Priced, Pricer, together};
use super::suspects::{Entries, Suspect};
use super::thresholds::SLIGHT_PARTS;
use crate::Result;
use crate::answer::Spell;

const MOST_SPELLS: usize = 8;

impl Case<'_> {
    /// The phases and the clauses of its largest spells, ascending. A loss that is one spell has none.
    pub(super) fn spells_of(&self, suspect: &Suspect) -> Vec<(RangeInclusive<u32>, Scenario)> {
        let mut lines = spells(&suspect.line.spans, self.judged_ns / SLIGHT_PARTS);
        let is_step = |phase: &u32| self.plan.step_of(Phase(*phase)).is_some();
        lines.retain(|it| is_step(it.extent().start()) && is_step(it.extent().end()));
        if lines.len() < 2 {
            return Vec::new();
        }
        lines.sort_by_key(|line| Reverse(line.lost_ns));
        lines.truncate(MOST_SPELLS);
        lines.sort_by_key(|line| *line.extent().start());
        let entries = match suspect.entries {
            Entries::Levels { .. } => Entries::Levels { with_delays_ns: 0 },
            entries => entries,
        };
        let (echo, elsewhere) = (Vec::new(), Vec::new());
        let alone = Suspect { entries, echo, elsewhere, ..suspect.clone() };
        let each = lines.into_iter().map(|line| Suspect {
            elsewhere: self.members_in(suspect, &line),
            line,
            ..alone.clone()
        });
        each.map(|spell| (spell.line.extent(), self.mend_of(&spell))).collect()
    }

    /// Like its finding, a spell is priced with those mended that hide it.
    pub(super) fn price_spells(&self, pricer: &mut Pricer, all: &mut [Priced]) -> Result<()> {
        let with_ahead = |priced: &Priced| {
            let ahead = priced.candidate.finding.behind.map(|at| &all[at as usize].scenario);
            let spells =
                priced.candidate.spells.iter().map(|it| together(ahead.into_iter().chain([&it.1])));
            [together(ahead)].into_iter().chain(spells).collect_vec()
        };
        let each = all.iter().map(with_ahead).collect_vec();
        pricer.gains_ns(&each.concat())?;
        for (Priced { candidate, .. }, scenarios) in all.iter_mut().zip(each) {
            let gains_ns = pricer.gains_ns(&scenarios)?;
            let step = |phase: &u32| self.plan.step_of(Phase(*phase)).expect("a spell is of steps");
            let spells = (1..).zip(&candidate.spells).map(|(at, (phases, _))| Spell {
                first_step: step(phases.start()),
                last_step: step(phases.end()),
                gain_ns: Nanos(gains_ns[at] - gains_ns[0]),
                scenario: self.arguments(&scenarios[at]),
            });
            candidate.finding.spells = spells.collect();
        }
        Ok(())
    }
}
