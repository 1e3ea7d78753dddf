//! Answers about a what-if from a sketch of its loss table, which spares the first question a reading of the whole run.
//!
//! The sketch only says where to look. Whatever an answer cites of it is read from the run, and the question is put
//! again. Which table answers follows from the run and the question alone, and never from what has been made before.

use std::ops::RangeInclusive;

use ripplecast_sim::loss::{Changes, Cited, Column, LossTable};
use ripplecast_tile::{GraphPlan, Phase, RegionId};
use ripplecast_trace::{RankId, Step};

use super::Asked;
use crate::answer::{DoubtKind, Evidence, Outside, Why};
use crate::incident::Entry;
use crate::{Removal, Result, Run, evidence};

/// An answer that still cites something new after so many tries gets the run's own table.
const MOST_TRIES: usize = 3;

/// What some evidence sums. That of a slowdown is the median in its steps and in the usual one.
fn cited_by(plan: &GraphPlan, evidence: &Evidence) -> Option<Vec<Cited>> {
    let rank = evidence.rank.unwrap_or(RankId(evidence.peers[0][0]));
    let region = plan.regions.iter().position(|region| region.path == evidence.region_path)?;
    let column = Column { region: RegionId(region as u32), kind: evidence::kind_of(evidence.time) };
    let group = plan.group_of(rank);
    let in_steps = |&[first, last]: &[u32; 2]| group.phases_of(Step(first), Step(last));
    let phases: Vec<RangeInclusive<Phase>> = match evidence.outside {
        None => evidence.steps.iter().filter_map(in_steps).collect(),
        Some(Outside::StartUp) => vec![group.start_up..=group.start_up],
        Some(Outside::ShutDown) => vec![group.shut_down()..=group.shut_down()],
        // No sketch changes a rank without steps.
        Some(Outside::WholeRun) => return None,
    };
    let usual = evidence.usual_step.and_then(|step| group.phases_of(step, step));
    let each = [phases].into_iter().chain(usual.map(|phases| vec![phases]));
    Some(each.map(|phases| Cited { rank, column, phases }).collect())
}

fn evidence_of(why: &Why) -> Vec<Evidence> {
    let origins = why.origin.iter().chain(&why.runners_up).chain(&why.absorbed);
    let of_causes = why.causes.iter().flat_map(|cause| &cause.evidence);
    origins.flat_map(|origin| &origin.evidence).chain(of_causes).cloned().collect()
}

/// A `--mend` is measured on the run's own table, and a sketch may overstate calls of which only some were slowed.
fn needs_own_table(why: &Why) -> bool {
    why.removal.iter().any(|removal| !matches!(removal, Removal::Event { .. }))
        || why.doubt.as_ref().is_some_and(|doubt| doubt.kind == DoubtKind::Calls)
}

impl Run {
    /// `None` if it takes the run's own table.
    pub(super) fn why_from_sketch(&self, asked: Asked) -> Result<Option<Why>> {
        let Some(sketch) = self.sketch()? else { return Ok(None) };
        let (plan, changes) = (&*self.summary.plan, Changes::of(self.replayer.model()));
        let bounds = self.bounds_of_sketch(&sketch)?;
        // The step's own stalls are nearly always cited, so they are read before the first try.
        let stalls = sketch.delays_in(self.summary.phase(asked.0)?).filter(|it| it.steps() == 1);
        let mut cited =
            Vec::from_iter(stalls.flat_map(|it| Entry::Delay(it).evidence((plan, &sketch))));
        let (mut read, mut exact, mut why) = (Vec::new(), None::<LossTable>, None);
        for _ in 0..=MOST_TRIES {
            let mut new = Vec::from_iter(cited.iter().filter_map(|it| cited_by(plan, it)));
            new.retain(|own| !changes.keep(own[0].column) && !read.contains(own));
            if !new.is_empty() {
                let table = exact.as_ref().unwrap_or(&sketch);
                exact = Some(self.maker(|maker| maker.read_cited(table, &changes, &new.concat()))?);
                read.extend(new);
            } else if why.is_some() {
                return Ok(why);
            }
            // A run remembers what it has found in one table.
            let table = exact.as_ref().unwrap_or(&sketch);
            let answer = self.copy().explain((table, bounds), asked, true)?;
            if needs_own_table(&answer) {
                break;
            }
            (cited, why) = (evidence_of(&answer), Some(answer));
        }
        Ok(None)
    }
}
