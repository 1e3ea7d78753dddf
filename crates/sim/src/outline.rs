//! What a run keeps about each window and step.
//!
//! Partitions report a [`Tally`] on each segment's own clock. Tallies merge in any order, and a
//! prefix sum over the segments turns the whole into an [`Outline`] on the run's clock.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{AddAssign, Index, IndexMut};

use ripplecast_tile::{LinkKind, Phase, StepGroup, WindowId};
use ripplecast_trace::{Collective, Nanos, Op, RankId};
use serde::{Deserialize, Serialize};

use crate::{Digest, Model};

/// Why a call waited. Time in which it waited for several things counts as the first of them here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WaitKind {
    LateSender,
    LateReceiver,
    /// In a collective in which every member needs the data of all: Wait at N x N.
    AllToAll,
    /// In a barrier, or a collective with a root.
    Collective,
    Scan,
    /// For a peer to enter MPI again and move a transfer along.
    Progress,
}

impl WaitKind {
    pub const COUNT: usize = Self::Progress as usize + 1;
    pub const ALL: [Self; Self::COUNT] = [
        Self::LateSender,
        Self::LateReceiver,
        Self::AllToAll,
        Self::Collective,
        Self::Scan,
        Self::Progress,
    ];

    /// The kind of wait in the call that ends a window at a cut.
    pub fn at_cut(op: Op) -> Self {
        if let Op::Collective(kind) = op { Self::of_collective(kind) } else { Self::Collective }
    }

    fn of_collective(kind: Collective) -> Self {
        match kind {
            Collective::Allreduce | Collective::Allgather | Collective::Alltoall => Self::AllToAll,
            Collective::Scan => Self::Scan,
            _ => Self::Collective,
        }
    }

    pub fn of(link: LinkKind) -> Self {
        match link {
            LinkKind::Message | LinkKind::Probe => Self::LateSender,
            LinkKind::Rendezvous | LinkKind::Synchronous | LinkKind::Buffers => Self::LateReceiver,
            LinkKind::Collective(group) => Self::of_collective(group.kind),
            LinkKind::Pull | LinkKind::Progress | LinkKind::Relay(_) => Self::Progress,
        }
    }
}

/// Waiting by kind: the time from a call's start until its cause started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits(pub [Nanos; WaitKind::COUNT]);

impl Waits {
    /// The waiting of a call that started at `start`, given its latest cause of each kind.
    #[inline]
    pub fn of_call(start: Nanos, latest: [Nanos; WaitKind::COUNT]) -> Self {
        let mut reached = start;
        Self(latest.map(|cause| {
            let before = reached;
            reached = reached.max(cause);
            reached - before
        }))
    }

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

impl AddAssign for Waits {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(own, other)| *own += other);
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
    /// Keeps the longer, with ties broken so that the order of calls does not matter.
    #[inline]
    pub(crate) fn keep_longer(&mut self, other: Self) {
        let order = |wait: &Self| (wait.length, Reverse((wait.rank, wait.cause, wait.window)));
        if order(&other) > order(self) {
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
    /// The latest clock of any rank when the window was over. At a cut, that is the last entry.
    pub end: Nanos,
}

/// Some shards' part of some windows, in one variant, on the clocks of their segments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub windows: BTreeMap<WindowId, WindowOutline>,
    pub phases: BTreeMap<(WindowId, Phase), PhaseOutline>,
}

impl Tally {
    pub fn merge(&mut self, other: &Self) {
        other.windows.iter().for_each(|(&window, outline)| self.add_window(window, *outline));
        for (&key, outline) in &other.phases {
            self.phases.entry(key).or_default().merge(outline);
        }
    }

    pub(crate) fn add_window(&mut self, window: WindowId, outline: WindowOutline) {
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
    /// `None` unless the tally has every window.
    pub fn join(model: &Model, tally: &Tally) -> Option<Self> {
        let mut outline = Self::default();
        outline.phases.resize(model.plan().phases(), PhaseOutline::default());
        for segment in model.segments() {
            let base = outline.segment_start(WindowId(segment.start));
            for window in segment.map(WindowId) {
                let own = tally.windows.get(&window)?;
                outline.windows.push(WindowOutline { end: base + own.end, ..*own });
                let phases = tally.phases.range((window, Phase(0))..=(window, Phase(u32::MAX)));
                for ((_, phase), part) in phases {
                    let part = PhaseOutline { end: base + part.end, ..*part };
                    outline.phases.get_mut(phase.index())?.merge(&part);
                }
            }
        }
        for group in &model.plan().groups {
            for phase in group.start_up.index() + 1..=group.shut_down().index() {
                outline.phases[phase].end =
                    outline.phases[phase].end.max(outline.phases[phase - 1].end);
            }
        }
        Some(outline)
    }

    /// When the segment that begins with this window starts.
    pub fn segment_start(&self, first: WindowId) -> Nanos {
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
}
