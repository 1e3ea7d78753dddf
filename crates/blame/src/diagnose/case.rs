//! What every stage of a diagnosis reads.

use std::ops::RangeInclusive;
use std::sync::Arc;

use ripplecast_sim::loss::LossTable;
use ripplecast_tile::{GraphPlan, Phase};
use ripplecast_trace::{RankId, Step};

use crate::answer::Interval;
use crate::flights::Flights;
use crate::openings::Openings;
use crate::{Result, Run};

/// A run, its table, and the steps that are judged.
#[derive(Clone)]
pub(super) struct Case<'a> {
    pub run: &'a Run,
    pub plan: &'a GraphPlan,
    pub table: &'a LossTable,
    pub flights: Arc<Flights>,
    pub openings: Openings,
    /// `None` is the whole run.
    pub steps: Option<Interval>,
    /// By step group.
    pub phases: Vec<Option<RangeInclusive<Phase>>>,
    pub judged_ns: i64,
    /// By node, how many ranks it has.
    pub node_sizes: Vec<usize>,
}

impl<'a> Case<'a> {
    pub fn new(run: &'a Run, table: &'a LossTable, steps: Option<Interval>) -> Result<Self> {
        let case = Self::of_compute(run, table, steps)?;
        Ok(Self { flights: run.flights()?, ..case })
    }

    /// One that knows no flights, and so must not judge time in calls.
    pub fn of_compute(run: &'a Run, table: &'a LossTable, steps: Option<Interval>) -> Result<Self> {
        let (summary, plan) = (&*run.summary, &*run.summary.plan);
        let judged_ns = match steps {
            Some(_) => summary
                .phases_in_all_groups(steps)?
                .iter()
                .map(|it| summary.span_ns(it))
                .map(|ns| ns.end - ns.start)
                .max(),
            None => None,
        };
        let phases = plan.groups.iter().map(|group| match steps {
            Some(steps) => group.phases_of(Step(steps.first), Step(steps.last)),
            None => Some(group.phases()),
        });
        let mut node_sizes = vec![0; plan.nodes.len()];
        plan.rank_node.iter().for_each(|&node| node_sizes[node as usize] += 1);
        let judged_ns = judged_ns.unwrap_or(summary.outline.total().0);
        let (flights, phases) = (Arc::default(), phases.collect());
        let openings = run.openings(table);
        Ok(Self { run, plan, table, flights, openings, steps, phases, judged_ns, node_sizes })
    }

    /// The part of some phases that is judged.
    pub fn judged(&self, phases: &RangeInclusive<Phase>) -> Option<RangeInclusive<u32>> {
        let all = &self.phases[self.plan.group_at(*phases.start())];
        let all = all.as_ref()?;
        Some(phases.start().max(all.start()).0..=phases.end().min(all.end()).0)
            .filter(|it| !it.is_empty())
    }

    /// The share of a rank's steps that is judged.
    pub fn judged_share(&self, rank: RankId) -> f64 {
        let group = self.plan.group_of(rank);
        let judged = (0..group.steps.len()).filter(|&at| self.judges(group.phase_at(at).0));
        if group.steps.is_empty() { 1. } else { judged.count() as f64 / group.steps.len() as f64 }
    }

    pub fn judges(&self, phase: u32) -> bool {
        self.judged(&(Phase(phase)..=Phase(phase))).is_some()
    }
}
