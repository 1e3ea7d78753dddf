//! Chooses where each rank begins after a gap, so that all begin at one place of the program.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ripplecast_trace::{Collective, CommId, Op, RankId, Step};

use super::{RankPart, RankSource};
use crate::ImportError;

const MEETINGS: usize = 32;
/// The ranks of one model are no more steps apart than this from the next.
const NEAR_STEPS: u32 = 2;

#[derive(Clone, Copy)]
pub(super) enum Start {
    Step(Step),
    /// On the job's clock.
    After(i64),
}

/// What a rank does first once no rank lacks its events.
#[derive(Default)]
pub(super) struct Glance {
    /// The first step that it begins, and when.
    step: Option<(Step, i64)>,
    /// The collectives until then which no rank of the job leaves before all have come.
    meetings: Vec<Range<i64>>,
}

impl<S: RankSource> RankPart<'_, S> {
    pub(super) fn glance(mut self) -> Result<Glance, ImportError> {
        let (mut glance, mut step) = (Glance::default(), None);
        while let Some(body) = self.next_chunk()? {
            for event in body.events() {
                let time_ns = self.outline.job_ns(event.start)..self.outline.job_ns(event.end);
                let is_new = step.replace(event.step).is_some_and(|it| it != event.step);
                if is_new && event.step != Step::NONE && time_ns.start >= self.from_ns {
                    return Ok(Glance { step: Some((event.step, time_ns.start)), ..glance });
                }
                if matches!(event.op, Op::Collective(Collective::Barrier | Collective::Allreduce))
                    && event.parts.first().is_some_and(|part| part.comm == CommId::WORLD)
                    && time_ns.end >= self.from_ns
                    && glance.meetings.len() < MEETINGS
                {
                    glance.meetings.push(time_ns);
                }
            }
        }
        Ok(glance)
    }
}

pub(super) fn choose(from_ns: i64, ranks: BTreeMap<RankId, Glance>) -> BTreeMap<RankId, Start> {
    let begun = || ranks.values().filter_map(|it| it.step);
    let steps = BTreeSet::from_iter(begun().map(|it| it.0));
    let common = |own: Step| {
        let nearby =
            |last: Step, &next: &Step| if next.0 - last.0 <= NEAR_STEPS { next } else { last };
        steps.range(own..).fold(own, nearby)
    };
    let time_ns = begun().map(|it| it.1).max().or_else(|| first_meeting_ns(from_ns, &ranks));
    let start = |glance: &Glance| match glance.step {
        Some((own, _)) => Start::Step(common(own)),
        None => Start::After(time_ns.unwrap_or(from_ns)),
    };
    ranks.iter().map(|(&rank, glance)| (rank, start(glance))).collect()
}

/// The first moment at which all ranks are in a collective.
fn first_meeting_ns(mut time_ns: i64, ranks: &BTreeMap<RankId, Glance>) -> Option<i64> {
    loop {
        let entered = |latest_ns: i64, rank: &Glance| {
            Some(rank.meetings.iter().find(|it| it.end >= time_ns)?.start.max(latest_ns))
        };
        let latest_ns = ranks.values().try_fold(time_ns, entered)?;
        if std::mem::replace(&mut time_ns, latest_ns) == latest_ns {
            return Some(time_ns);
        }
    }
}
