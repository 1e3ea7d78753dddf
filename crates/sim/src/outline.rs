//! What a run keeps about each window and step.
//!
//! Partitions report a [`Tally`] on each segment's own clock. Tallies merge in any order, and a
//! prefix sum over the segments turns the whole into an [`Outline`] on the run's clock.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{AddAssign, Index, IndexMut, Range, Sub};

use ripplecast_tile::{GraphPlan, Phase, StepGroup, WaitKind, WindowId};
use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};

use crate::scenario::limits;
use crate::{Digest, Model, SimError};

/// Under model costs, a NIC remembers this many busy stretches.
pub(crate) const MAX_BOOKINGS: usize = 1024;

/// Waiting by kind: the time from a call's start until its cause started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits(pub [Nanos; WaitKind::COUNT]);

impl Waits {
    #[inline]
    pub fn total(&self) -> Nanos {
        self.0.into_iter().sum()
    }
}

impl Index<WaitKind> for Waits {
    type Output = Nanos;
    fn index(&self, kind: WaitKind) -> &Nanos {
        &self.0[kind as usize]
    }
}

impl IndexMut<WaitKind> for Waits {
    fn index_mut(&mut self, kind: WaitKind) -> &mut Nanos {
        &mut self.0[kind as usize]
    }
}

impl Sub for Waits {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(std::array::from_fn(|kind| self.0[kind] - other.0[kind]))
    }
}

impl AddAssign for Waits {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(own, other)| own.0 = own.0.wrapping_add(other.0));
    }
}

/// The longest wait of one call in a phase. Its length is zero if nobody waited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongestWait {
    pub length: Nanos,
    pub rank: RankId,
    /// The rank that it waited for.
    pub cause: RankId,
    pub window: WindowId,
}

impl LongestWait {
    /// Of equally long waits the lowest rank's counts, and of one rank's the first.
    pub(crate) fn order(&self) -> impl Ord + use<> {
        (self.length, Reverse((self.rank, self.window)))
    }

    /// One rank's waits in one window must come in their order.
    #[inline]
    pub(crate) fn keep_longer(&mut self, other: Self) {
        if other.order() > self.order() {
            *self = other;
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PhaseOutline {
    /// When the last rank of its group left the phase.
    pub end: Nanos,
    /// Summed over the ranks.
    pub waits: Waits,
    pub longest: LongestWait,
}

impl PhaseOutline {
    pub(crate) fn merge(&mut self, other: &Self) {
        self.end = self.end.max(other.end);
        self.waits += other.waits;
        self.longest.keep_longer(other.longest);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowOutline {
    pub digest: Digest,
    /// The latest end of any entry up to the window's. At a cut, that is the last entry.
    pub end: Nanos,
}

/// Some shards' part of some windows, in one variant, on the clocks of their segments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub windows: BTreeMap<WindowId, WindowOutline>,
    pub phases: BTreeMap<(WindowId, Phase), PhaseOutline>,
    /// Those that began before the bookings that their NIC remembered, and so found it free.
    pub unqueued_sends: u64,
}

impl Tally {
    /// What a reader must know of the limits that a run met, given its most unqueued sends.
    pub fn note(unqueued_sends: u64) -> Option<String> {
        let sends = Some(unqueued_sends).filter(|&sends| sends > 0)?;
        Some(format!(
            "A NIC remembers its last {MAX_BOOKINGS} busy stretches. Ranks of one node drew so far \
             apart that sends began before those ({sends} in all), and did not queue. Those sends may \
             be too fast."
        ))
    }

    pub fn merge(&mut self, other: &Self) {
        self.unqueued_sends += other.unqueued_sends;
        other.windows.iter().for_each(|(&window, outline)| self.add_window(window, *outline));
        for (&key, outline) in &other.phases {
            self.phases.entry(key).or_default().merge(outline);
        }
    }

    /// Leaves out all other windows.
    pub fn retain(&mut self, windows: &Range<u32>) {
        self.retain_where(|window| windows.contains(&window.0));
    }

    pub fn retain_where(&mut self, is_kept: impl Fn(WindowId) -> bool) {
        self.windows.retain(|&window, _| is_kept(window));
        self.phases.retain(|&(window, _), _| is_kept(window));
    }

    /// As it would be from a start that is later for all ranks alike. An end of zero stands for none.
    pub fn delay(&mut self, by: Nanos) {
        let windows = self.windows.values_mut().map(|own| &mut own.end);
        let ends = windows.chain(self.phases.values_mut().map(|own| &mut own.end));
        ends.filter(|end| **end != Nanos::ZERO).for_each(|end| *end += by);
    }

    /// Adds one tile's part.
    pub(crate) fn add_part(
        &mut self,
        window: WindowId,
        digest: Digest,
        phases: &[(Phase, PhaseOutline)],
    ) {
        let end = phases.iter().map(|(_, outline)| outline.end).max().unwrap_or_default();
        self.add_window(window, WindowOutline { digest, end });
        for (phase, outline) in phases {
            self.phases.entry((window, *phase)).or_default().merge(outline);
        }
    }

    fn add_window(&mut self, window: WindowId, outline: WindowOutline) {
        let own = self.windows.entry(window).or_default();
        own.digest += outline.digest;
        own.end = own.end.max(outline.end);
    }
}

/// A whole run in one variant, on a clock that starts with its first event.
/// Only a run's first variant has its waiting counted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    pub windows: Vec<WindowOutline>,
    /// Indexed by [`Phase`]. Within a step group, ends never go down.
    pub phases: Vec<PhaseOutline>,
}

impl Outline {
    /// The tally must have every window. A run that is too long for its sums is refused.
    pub fn join(model: &Model, tally: &Tally) -> Result<Self, SimError> {
        Self::join_parts(model, [(0..model.plan().windows.len() as u32, tally)])
    }

    /// The same from several tallies, each with the windows to take from it, in order.
    pub fn join_parts<'a>(
        model: &Model,
        parts: impl IntoIterator<Item = (Range<u32>, &'a Tally)>,
    ) -> Result<Self, SimError> {
        const MISFIT: SimError = SimError::Inconsistent("a run ended with a window missing");
        let plan = model.plan();
        let mut outline = Self {
            windows: Vec::with_capacity(plan.windows.len()),
            phases: vec![PhaseOutline::default(); plan.phases()],
        };
        let (mut segments, mut base) = (model.segments().peekable(), Nanos::ZERO);
        for (windows, tally) in parts {
            let [first, end] = [windows.start, windows.end].map(WindowId);
            let mut phases = tally.phases.range((first, Phase(0))..(end, Phase(0))).peekable();
            for (&window, own) in tally.windows.range(first..end) {
                if window.index() != outline.windows.len() {
                    return Err(MISFIT);
                }
                if segments.next_if(|next| next.start == window.0).is_some() {
                    base = outline.window_start(window);
                }
                limits::check_end(plan, base.0.saturating_add(own.end.0))?;
                let end = (base + own.end).max(outline.window_start(window));
                outline.windows.push(WindowOutline { end, ..*own });
                while let Some(((_, phase), part)) = phases.next_if(|(at, _)| at.0 == window) {
                    let part = PhaseOutline { end: base + part.end, ..*part };
                    outline.phases.get_mut(phase.index()).ok_or(MISFIT)?.merge(&part);
                }
            }
        }
        if outline.windows.len() != plan.windows.len() {
            return Err(MISFIT);
        }
        for group in &model.plan().groups {
            for phase in group.start_up.index() + 1..=group.shut_down().index() {
                outline.phases[phase].end =
                    outline.phases[phase].end.max(outline.phases[phase - 1].end);
            }
        }
        Ok(outline)
    }

    /// The end of the window before. A segment starts at that of its first.
    pub fn window_start(&self, first: WindowId) -> Nanos {
        first.index().checked_sub(1).map_or(Nanos::ZERO, |before| self.windows[before].end)
    }

    pub fn digest(&self) -> Digest {
        let mut digest = Digest::default();
        self.windows.iter().for_each(|window| digest += window.digest);
        digest
    }

    /// From the first event's start to the last event's end.
    pub fn total(&self) -> Nanos {
        self.phases.iter().map(|phase| phase.end).max().unwrap_or_default()
    }

    /// A group's start-up, steps and shut-down.
    pub fn phases_of(&self, group: &StepGroup) -> &[PhaseOutline] {
        &self.phases[group.start_up.index()..=group.shut_down().index()]
    }

    /// The duration of each of a group's steps.
    pub fn step_durations(&self, group: &StepGroup) -> impl ExactSizeIterator<Item = Nanos> {
        let pairs = self.phases_of(group).windows(2).take(group.steps.len());
        pairs.map(|pair| pair[1].end - pair[0].end)
    }

    /// When the job begins the steps of the group at `index`, and when it ends each.
    ///
    /// Other groups may make the same steps meanwhile and never meet it, as an ensemble's members do.
    /// The job has made a step once the last of them has.
    pub fn job_step_ends(&self, plan: &GraphPlan, index: usize) -> Vec<Nanos> {
        let steps = &plan.groups[index].steps;
        let (own, last) = (self.phases_of(&plan.groups[index]), steps.len());
        let groups = plan.groups.iter().enumerate();
        let beside = groups
            .filter(|&(other, group)| !plan.are_linked(index, other) && group.steps == *steps)
            .map(|(_, group)| self.phases_of(group))
            .filter(|other| other[0].end < own[last].end && own[0].end < other[last].end);
        let beside = Vec::from_iter(beside);
        let end = |at: usize| beside.iter().map(|other| other[at].end).fold(own[at].end, Ord::max);
        (0..=last).map(end).collect()
    }
}
