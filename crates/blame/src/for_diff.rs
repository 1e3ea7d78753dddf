//! What a comparison with another trace asks of a run.

use itertools::Itertools;
use ripplecast_sim::{Scenario, SimError};
use ripplecast_tile::{Group, LinkKind, WindowId};
use ripplecast_trace::RankId;

use crate::{Result, Run};

/// A step's first windows show its partners.
const PARTNER_WINDOWS: usize = 4;

impl Run {
    /// The time that each scenario takes off the run. Either all have only `--mend` clauses, or none has any.
    pub fn gains_of(&self, each: &[Scenario]) -> Result<Vec<i64>> {
        if each.iter().all(|scenario| scenario.mend.is_empty()) {
            return self.gains_ns(each);
        }
        let table = self.losses()?;
        let cuts = each.iter().map(|mends| table.cuts(&self.summary.plan, mends).map(Into::into));
        self.gains_of_cuts(cuts.try_collect().map_err(SimError::from)?)
    }

    /// For each rank, those whose messages or receives it waits for in the middle step.
    pub fn partners(&self) -> Result<Vec<Vec<u32>>> {
        let (group, mut all) =
            (self.summary.group(), vec![Vec::new(); self.summary.plan.ranks() as usize]);
        let middle = match group.steps.len() {
            0 => group.start_up,
            steps => group.phase_at(steps / 2),
        };
        for window in self.summary.windows_of(&(middle..=middle)).take(PARTNER_WINDOWS) {
            let view = self.view(WindowId(window))?.afresh();
            view.expand(0..all.len() as u32)?;
            for (rank, partners) in (0..).zip(&mut all) {
                for call in view.calls(RankId(rank))? {
                    let direct = call.needs().filter(|need| match need.link {
                        Some(LinkKind::Collective(Group { members, .. })) => members == 2,
                        Some(LinkKind::Relay(_) | LinkKind::File) | None => false,
                        Some(_) => true,
                    });
                    let known =
                        direct.map(|need| need.arrival.rank).filter(|&it| it != RankId::NONE);
                    partners.extend(known.map(|rank| rank.0));
                }
                partners.sort_unstable();
                partners.dedup();
            }
        }
        Ok(all)
    }
}
