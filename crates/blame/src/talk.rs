//! Who talks to whom, by which `layout` tells models apart.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_tile::{LinkKind, WindowId};
use ripplecast_trace::{Op, RankId};
use ripplecast_wire::Talk;

use crate::{Result, Run};

impl Run {
    /// In the steps of the [surveyed windows](crate::Summary::surveyed_windows).
    pub fn talk(&self) -> Result<Talk> {
        let plan = &*self.summary.plan;
        let mut communicators = BTreeMap::<_, BTreeSet<u32>>::new();
        let mut messages = BTreeMap::<_, BTreeSet<[u32; 2]>>::new();
        for window in self.summary.surveyed_windows() {
            let view = self.view(WindowId(window))?.afresh();
            view.expand(0..plan.ranks())?;
            for rank in 0..plan.ranks() {
                for call in view.calls(RankId(rank))? {
                    if plan.step_of(call.phase).is_none() && !plan.main_group().steps.is_empty() {
                        continue;
                    }
                    let action = call.action;
                    if matches!(action.op, Op::Collective(_) | Op::Icollective(_))
                        && !action.resumes
                    {
                        communicators.entry(action.comm).or_default().insert(rank);
                    }
                    for (link, start) in call.links() {
                        if link.kind == LinkKind::Message && start.rank.0 < plan.ranks() {
                            let pair = [rank.min(start.rank.0), rank.max(start.rank.0)];
                            messages.entry(action.region).or_default().insert(pair);
                        }
                    }
                }
            }
        }
        Ok(Talk {
            communicators: communicators.into_values().map(Vec::from_iter).collect(),
            messages: messages.into_values().map(Vec::from_iter).collect(),
        })
    }
}
