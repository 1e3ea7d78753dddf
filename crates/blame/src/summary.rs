//! What can be said about a run from its outline alone, with no simulation.
//!
//! This is all that a run of an older model still offers. A summary speaks of the steps of one group
//! of ranks, and [`Summary::of_group`] gives the others.

use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, OnceLock};

use ripplecast_sim::Outline;
use ripplecast_tile::{GraphPlan, Phase, RegionId, ShardId, StepGroup, WindowId};
use ripplecast_trace::{Nanos, RankId, Step};

use crate::answer::Interval;
use crate::rhythm::Rhythm;
use crate::{BlameError, Result};

#[derive(Debug)]
pub struct Summary {
    pub plan: Arc<GraphPlan>,
    pub outline: Arc<Outline>,
    /// An index into the plan's groups.
    pub group_index: usize,
    /// The lengths of the group's steps, indexed like them.
    pub(crate) lengths: Rhythm,
    phase_windows: Arc<[Range<u32>]>,
    places: Arc<[(ShardId, u32)]>,
    /// The summaries of the other groups, made when first asked for.
    others: Vec<OnceLock<Arc<Self>>>,
}

impl Summary {
    /// The main group's.
    pub fn new(plan: Arc<GraphPlan>, outline: Arc<Outline>) -> Self {
        let mut phase_windows = vec![0..0; plan.phases()];
        for (index, window) in (0..).zip(&plan.windows) {
            for phase in
                window.phases.iter().flat_map(|own| own.start().index()..=own.end().index())
            {
                let Some(range) = phase_windows.get_mut(phase) else { break };
                *range = if range.end == 0 { index } else { range.start }..index + 1;
            }
        }
        let places = plan.rank_places().into();
        Self::assemble(plan, outline, 0, phase_windows.into(), places)
    }

    fn assemble(
        plan: Arc<GraphPlan>,
        outline: Arc<Outline>,
        group_index: usize,
        phase_windows: Arc<[Range<u32>]>,
        places: Arc<[(ShardId, u32)]>,
    ) -> Self {
        let group = &plan.groups[group_index];
        let lengths = Rhythm::new(outline.step_durations(group).map(|ns| ns.0).collect());
        let others = vec![OnceLock::new(); plan.groups.len()];
        Self { plan, outline, group_index, lengths, phase_windows, places, others }
    }

    /// The same run, by the steps of the group at an index into the plan's.
    pub fn of_group(self: &Arc<Self>, index: usize) -> &Arc<Self> {
        if index == self.group_index {
            return self;
        }
        self.others[index].get_or_init(|| {
            let (plan, outline) = (self.plan.clone(), self.outline.clone());
            let (phase_windows, places) = (self.phase_windows.clone(), self.places.clone());
            Arc::new(Self::assemble(plan, outline, index, phase_windows, places))
        })
    }

    pub fn group(&self) -> &StepGroup {
        &self.plan.groups[self.group_index]
    }

    /// The index among the group's steps of a phase that is one of them.
    pub(crate) fn step_index(&self, phase: Phase) -> usize {
        self.group().step_index(phase).expect("the phase is a step of the summary's group")
    }

    /// The windows that may hold entries of these phases.
    pub fn windows_of(&self, phases: &RangeInclusive<Phase>) -> Range<u32> {
        self.windows_of_any(std::slice::from_ref(phases))
    }

    pub fn windows_of_any(&self, phases: &[RangeInclusive<Phase>]) -> Range<u32> {
        let indices = phases.iter().map(|own| own.start().index()..=own.end().index());
        let held = indices
            .flat_map(|own| &self.phase_windows[own])
            .filter(|range| !range.is_empty())
            .cloned();
        held.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or(0..0)
    }

    pub fn events_in(&self, windows: Range<u32>) -> u64 {
        windows.map(|window| self.plan.windows[window as usize].events).sum()
    }

    /// The phases of some of the group's steps. With none given, that is all groups' whole run.
    pub fn phases(&self, steps: Option<Interval>) -> Result<RangeInclusive<Phase>> {
        let Some(steps) = steps else { return Ok(Phase(0)..=Phase(self.plan.phases() as u32 - 1)) };
        self.group().phases_of(Step(steps.first), Step(steps.last)).ok_or_else(|| {
            let known = match *self.group().steps {
                [] => "it has no steps".to_owned(),
                [only] => format!("its only step is {only}"),
                [first, .., last] => format!("its steps are {first}..{last}"),
            };
            let whose = match self.plan.stepping_groups().len() {
                ..=1 => "the trace".to_owned(),
                _ => format!("step group {}", self.group_index),
            };
            BlameError::Invalid(format!("{whose} has no step {steps}; {known}"))
        })
    }

    /// The same, with the steps of those numbers in the other groups.
    pub fn phases_in_all_groups(
        &self,
        steps: Option<Interval>,
    ) -> Result<Vec<RangeInclusive<Phase>>> {
        let each = steps.map(|steps| self.plan.phases_of(Step(steps.first), Step(steps.last)));
        each.filter(|each| !each.is_empty()).map_or_else(|| Ok(vec![self.phases(steps)?]), Ok)
    }

    /// The same without start-up and shut-down, as indices into the group's steps.
    pub(crate) fn step_indices(&self, steps: Option<Interval>) -> Result<Range<usize>> {
        if steps.is_none() {
            return Ok(0..self.group().steps.len());
        }
        let phases = self.phases(steps)?;
        Ok(self.step_index(*phases.start())..self.step_index(*phases.end()) + 1)
    }

    pub fn phase(&self, step: Step) -> Result<Phase> {
        Ok(*self.phases(Some(Interval { first: step.0, last: step.0 }))?.start())
    }

    /// Those of `ranks` that the trace has. With none given, that is all of them.
    pub fn ranks(&self, ranks: Option<Interval>) -> Result<Range<u32>> {
        let (wanted, count) = (ranks.unwrap_or(Interval::ALL), self.plan.ranks());
        if wanted.first >= count {
            let cause = format!("the trace has no rank {wanted}; its ranks are 0..{}", count - 1);
            return Err(BlameError::Invalid(cause));
        }
        Ok(wanted.first..wanted.last.min(count - 1) + 1)
    }

    pub(crate) fn rank(&self, rank: RankId) -> Result<RankId> {
        self.ranks(Some(Interval { first: rank.0, last: rank.0 })).map(|_| rank)
    }

    /// A rank's shard, and its track there.
    pub(crate) fn place_of(&self, rank: RankId) -> (ShardId, usize) {
        let (shard, track) = self.places[rank.index()];
        (shard, track as usize)
    }

    pub(crate) fn region_path(&self, region: RegionId) -> &str {
        &self.plan.regions[region.index()].path
    }

    pub(crate) fn region_name(&self, region: RegionId) -> &str {
        self.region_path(region).rsplit('/').next().unwrap_or_default()
    }

    /// From when the last rank left the phase before these until it left the last of them.
    pub(crate) fn span_ns(&self, phases: &RangeInclusive<Phase>) -> Range<i64> {
        let last = &self.outline.phases[self.last_to_end(phases).index()];
        self.phase_start(*phases.start()).0..last.end.0
    }

    /// When the last rank of its group left the phase before.
    pub(crate) fn phase_start(&self, phase: Phase) -> Nanos {
        match self.plan.groups[self.plan.group_at(phase)].start_up == phase {
            true => Nanos::ZERO,
            false => self.outline.phases[phase.index() - 1].end,
        }
    }

    /// The phase that some rank leaves when all these are over. A phase that nobody was last to
    /// leave ends with the one before it.
    pub(crate) fn last_to_end(&self, phases: &RangeInclusive<Phase>) -> Phase {
        let groups = self.plan.group_at(*phases.start())..=self.plan.group_at(*phases.end());
        let last_of = |group: &StepGroup| {
            let end = self.outline.phases[group.shut_down().min(*phases.end()).index()].end;
            let before = self.outline.phases_of(group).partition_point(|phase| phase.end < end);
            (end, Phase(group.start_up.0 + before as u32))
        };
        self.plan.groups[groups].iter().map(last_of).max().unwrap_or_default().1
    }

    pub(crate) fn window_end_ns(&self, window: u32) -> i64 {
        self.outline.windows[window as usize].end.0
    }

    pub(crate) fn ends_at_cut(&self, window: u32) -> bool {
        self.plan.windows[window as usize].cut
    }

    pub(crate) fn follows_cut(&self, window: WindowId) -> bool {
        window.0.checked_sub(1).is_some_and(|before| self.ends_at_cut(before))
    }

    /// The time of the last cut before a window, or zero.
    pub(crate) fn cut_before_ns(&self, window: u32) -> i64 {
        (0..window).rfind(|&at| self.ends_at_cut(at)).map_or(0, |at| self.window_end_ns(at))
    }
}
