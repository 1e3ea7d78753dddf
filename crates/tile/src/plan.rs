//! What is known about a graph as a whole. It depends on the trace alone, never on the cluster.

use std::ops::RangeInclusive;

use ripplecast_trace::{Nanos, NodeId, RankId, Step, words};
use serde::{Deserialize, Serialize};

use crate::{End, Evidence, LinkCosts, Network, Pauses, Transfers};

macro_rules! index_type {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub u32);

        impl $name {
            #[inline]
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }
    };
}

index_type!(
    /// An index into [`GraphPlan::shards`].
    ShardId
);
index_type!(
    /// An index into [`GraphPlan::windows`].
    WindowId
);
index_type!(
    /// An index into [`GraphPlan::regions`].
    RegionId
);
index_type!(
    /// The start-up, one step or the shut-down of one [`StepGroup`], counted through all the groups.
    /// A long job leaves unused numbers between groups. Only phases of the same group are in order of time.
    Phase
);

/// The steps of some ranks that step together, such as one model of a coupled job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepGroup {
    /// Its first phase. One for each step follows, and then its shut-down.
    pub start_up: Phase,
    /// Ascending. Ranks that have no steps are a group too, which never leaves its start-up.
    pub steps: Vec<Step>,
}

impl StepGroup {
    /// Groups with these steps, and their phases one after the other.
    pub fn in_a_row(lists: impl IntoIterator<Item = Vec<Step>>) -> Vec<Self> {
        let mut next = 0;
        let group = |steps| {
            let group = Self { start_up: Phase(next), steps };
            next = group.shut_down().0 + 1;
            group
        };
        lists.into_iter().map(group).collect()
    }

    /// Leaves room after each group, so that its phases keep their numbers while the job goes on.
    pub fn leave_room(groups: &mut [Self]) {
        const LEAST_ROOM: u32 = 1 << 12;
        let mut next = 0;
        for group in groups {
            let phases = (group.steps.len() as u32 + 2).max(LEAST_ROOM);
            group.start_up = Phase(next);
            next += 1 << phases.next_power_of_two().ilog2().next_multiple_of(2);
        }
    }

    pub fn shut_down(&self) -> Phase {
        self.phase_at(self.steps.len())
    }

    pub fn phases(&self) -> RangeInclusive<Phase> {
        self.start_up..=self.shut_down()
    }

    /// The phase of the step at an index into `steps`.
    pub fn phase_at(&self, index: usize) -> Phase {
        Phase(self.start_up.0 + 1 + index as u32)
    }

    /// The phase's index into `steps`. `None` for start-up, shut-down and other groups' phases.
    pub fn step_index(&self, phase: Phase) -> Option<usize> {
        phase.index().checked_sub(self.start_up.index() + 1).filter(|&at| at < self.steps.len())
    }

    pub fn phase_of(&self, step: Step) -> Option<Phase> {
        self.steps.binary_search(&step).ok().map(|index| self.phase_at(index))
    }

    /// The phases of those of its steps that lie in `first..=last`, if there are any.
    pub fn phases_of(&self, first: Step, last: Step) -> Option<RangeInclusive<Phase>> {
        let start = self.steps.partition_point(|&step| step < first);
        let end = self.steps.partition_point(|&step| step <= last);
        (start < end).then(|| self.phase_at(start)..=self.phase_at(end - 1))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// The number that users know the node by.
    pub id: NodeId,
    pub host: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionInfo {
    /// Such as `step/dynamics/halo`. Empty outside every region.
    pub path: String,
    /// Whether any compute block has exactly this path.
    pub has_compute: bool,
}

/// Where a rank has compute blocks. Elsewhere its work lies in the gaps between its calls.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Blocks<R = RegionId> {
    pub regions: Vec<R>,
    pub odd: Vec<OddSteps<R>>,
}

/// Steps in which a rank makes calls where it has compute blocks only in other steps.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OddSteps<R = RegionId> {
    /// Where it has blocks in these steps.
    pub regions: Vec<R>,
    /// Ascending.
    pub steps: Vec<RangeInclusive<Step>>,
}

/// Ranks that are always simulated together. Shards follow nodes where that costs little.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// Ascending. A tile has one track for each, in this order.
    pub ranks: Vec<RankId>,
    pub events: u64,
}

/// A slice of recorded time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    /// Where the window ends on the recorded clock. At a cut, that is the last entry.
    pub end: Nanos,
    /// Whether the window ends at a cut.
    ///
    /// Then every track ends with the opening piece of one world collective, and every tile
    /// carries exactly one slot, which holds the last entry into it. In the next window every
    /// track begins with the closing piece, whose only edge comes from that slot.
    pub cut: bool,
    /// Whether its end follows from the trace alone, whatever size windows are given.
    pub fixed: bool,
    /// For each step group that has entries in the window, their lowest and highest phase.
    pub phases: Vec<RangeInclusive<Phase>>,
    pub events: u64,
    /// How many values its tiles hand on to the next window, unless it ends at a cut.
    pub carried: u64,
    /// By [`End`]: whether the trace leaves edges open here, so that the end has tiles of its own.
    pub has_ends: [bool; 2],
}

impl Window {
    pub fn has_end(&self, end: End) -> bool {
        self.has_ends[end as usize]
    }

    /// The last part that its tiles have.
    pub fn last_part(&self) -> crate::Part {
        if self.has_ends.contains(&true) { crate::Part::Ends } else { crate::Part::Detail }
    }

    /// How many events would take a question as much memory. Each event has room for one carried value.
    pub fn weight(&self) -> u64 {
        const EVENTS_PER_VALUE: u64 = 5;
        self.events + self.carried.saturating_sub(self.events) * EVENTS_PER_VALUE
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GraphPlan {
    /// The first event's start on the trace's repaired clock. All other times count from it.
    pub origin: Nanos,
    /// When each rank's first event starts. That event has no gap.
    pub rank_start: Vec<Nanos>,
    /// For each rank, an index into `nodes`.
    pub rank_node: Vec<u32>,
    /// Ascending by id.
    pub nodes: Vec<NodeInfo>,
    pub regions: Vec<RegionInfo>,
    /// For each rank, an index into `blocks`.
    pub rank_blocks: Vec<u32>,
    pub blocks: Vec<Blocks>,
    /// At least one. The first is the main group, whose steps are the job's.
    pub groups: Vec<StepGroup>,
    /// For each rank, an index into `groups`.
    pub rank_group: Vec<u8>,
    /// For each group that has steps, a number that it shares with those that traffic in the steps links it to.
    /// Empty if that is not known.
    pub group_component: Vec<u8>,
    /// Ordered so that any run of consecutive shards makes a partition with a short boundary.
    pub shards: Vec<Shard>,
    pub windows: Vec<Window>,
    /// The costs fitted from the trace.
    pub network: Network,
    /// What each of them rests on, for the paths that the job has.
    pub evidence: Vec<Evidence>,
    /// Other costs that explain the trace as well. They give a prediction its range.
    pub rivals: Vec<Network>,
    pub transfers: Transfers,
    pub attendance: crate::Attendance,
    /// By region, if a step's last call lies there: the millionths of the time until the next call that are usually in that step.
    pub step_ends: Vec<Option<u32>>,
    /// Whether model costs keep the stalls of calls within a node. Only a calibration sets it.
    #[serde(skip)]
    pub keeps_node_stalls: bool,
    /// Whether the low end of a range takes some work between polls for waiting. Within such a loop
    /// it then has other times than the recording.
    pub has_idle_polls: bool,
    /// By rank, or empty if no rank has any.
    pub listened: Vec<Listened>,
    pub pauses: Pauses,
    /// What the trace has that is not modelled, in words.
    pub unmodelled: Vec<String>,
    /// Whether the steps were found from the calls, and are not the program's own marks.
    pub steps_are_found: bool,
    /// Whether clocks were set by the messages between them, which may bound them on one side only.
    pub clocks_are_estimated: bool,
    /// How far those may still be off from each other.
    pub clock_slack_ns: i64,
    /// A rank whose whole node lost so much time at once, unless its clock was set forward. No other node's calls tell which.
    pub possible_jumps: Vec<(RankId, Nanos)>,
    /// If one rank may deal out tasks to whoever is free, how many each of those did on average.
    pub tasks_each: Option<u64>,
    /// All ranks' time in waits that may be for a file or for messages.
    pub unsure_waits_ns: u64,
    /// Whether the trace says which those are where they count as communication, so that the low end has them too.
    pub knows_mixed_waits: bool,
    /// The same beside file requests, where no edge stands for those. It is `u64::MAX` if they may be anywhere.
    pub file_pauses_ns: u64,
    /// If it is no recording's graph, but that of a changed program or placement. Its windows then keep
    /// their recorded ends, and its tiles do not give those back.
    #[serde(skip)]
    pub reshaping: Option<Reshaping>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reshaping {
    /// What a reader of a prediction must know that it assumes.
    pub notes: Vec<String>,
    /// By [`End`]: whether that end of the range would be another graph.
    pub has_ends: [bool; 2],
    /// If the job would deadlock in a reading that the trace leaves open, a note that says so.
    pub possible_deadlock: Option<String>,
    /// By window, whether any of its collectives are left.
    pub has_joins: Vec<bool>,
}

/// A rank's time before the messages that its listening thread received. Its main thread worked then, or waited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Listened {
    /// The parts that the graph takes for each.
    pub compute_ns: i64,
    pub waiting_ns: i64,
}

impl Listened {
    pub fn is_any(self) -> bool {
        self != Self::default()
    }
}

impl GraphPlan {
    pub fn listened_by(&self, rank: RankId) -> Listened {
        self.listened.get(rank.index()).copied().unwrap_or_default()
    }

    pub fn ranks(&self) -> u32 {
        self.rank_node.len() as u32
    }

    pub fn link_costs(&self) -> LinkCosts {
        LinkCosts { network: self.network, transfers: self.transfers.clone() }
    }

    /// Whether some all-to-alls may have had other peers than their edges show.
    pub fn guesses_peers(&self) -> bool {
        self.unmodelled.iter().any(|what| what.contains("all-to-alls"))
    }

    pub fn events(&self) -> u64 {
        self.windows.iter().map(|window| window.events).sum()
    }

    /// The steps, start-up and shut-down of every group.
    pub fn all_phases(&self) -> impl Iterator<Item = Phase> + Clone {
        self.groups.iter().flat_map(|group| group.start_up.0..=group.shut_down().0).map(Phase)
    }

    /// One more than the last phase's index.
    pub fn phases(&self) -> usize {
        self.groups.last().map_or(0, |group| group.shut_down().index() + 1)
    }

    pub fn node_of(&self, rank: RankId) -> &NodeInfo {
        &self.nodes[self.rank_node[rank.index()] as usize]
    }

    /// Whether a rank has compute blocks in the `wanted` regions, in a step in which it has any events there.
    pub fn has_blocks(&self, rank: RankId, step: Step, wanted: impl Fn(RegionId) -> bool) -> bool {
        let Blocks { regions, odd } = &self.blocks[self.rank_blocks[rank.index()] as usize];
        let has_step = |own: &&OddSteps| {
            let next = own.steps.partition_point(|run| *run.end() < step);
            own.steps.get(next).is_some_and(|run| run.contains(&step))
        };
        odd.iter().find(has_step).map_or(regions, |own| &own.regions).iter().copied().any(wanted)
    }

    pub fn main_group(&self) -> &StepGroup {
        &self.groups[0]
    }

    pub fn group_of(&self, rank: RankId) -> &StepGroup {
        &self.groups[usize::from(self.rank_group[rank.index()])]
    }

    /// All groups but that of the ranks without steps, which comes last.
    pub fn stepping_groups(&self) -> &[StepGroup] {
        &self.groups[..self.groups.partition_point(|group| !group.steps.is_empty())]
    }

    /// The ranks of the group at an index, ascending.
    pub fn group_ranks(&self, index: usize) -> impl Iterator<Item = RankId> {
        let ranks = (0..).map(RankId).zip(&self.rank_group);
        ranks.filter(move |(_, own)| usize::from(**own) == index).map(|(rank, _)| rank)
    }

    /// Whether the groups at two indices may wait for each other in their steps.
    pub fn are_linked(&self, group: usize, other: usize) -> bool {
        let [own, others] = [group, other].map(|index| self.group_component.get(index));
        own.zip(others).is_none_or(|(own, others)| own == others)
    }

    /// A rank's own phase for one of a group that has the same steps as the rank's.
    pub fn phase_on(&self, rank: RankId, phase: Phase) -> Phase {
        let row = phase.0 - self.groups[self.group_at(phase)].start_up.0;
        Phase(self.group_of(rank).start_up.0 + row)
    }

    /// Such as "ranks 0..7".
    pub fn group_in_words(&self, index: usize) -> String {
        words::ranks(self.group_ranks(index).map(|rank| rank.0))
    }

    /// The index of the group that a phase belongs to.
    pub fn group_at(&self, phase: Phase) -> usize {
        self.groups.partition_point(|group| group.start_up <= phase) - 1
    }

    /// In each group that has steps in `first..=last`, their phases.
    pub fn phases_of(&self, first: Step, last: Step) -> Vec<RangeInclusive<Phase>> {
        self.groups.iter().filter_map(|group| group.phases_of(first, last)).collect()
    }

    /// For each step group that has entries in some windows, their lowest and highest phase.
    pub fn phases_in(&self, windows: impl Iterator<Item = u32>) -> Vec<RangeInclusive<Phase>> {
        let mut groups = vec![None::<RangeInclusive<Phase>>; self.groups.len()];
        for own in windows.flat_map(|at| &self.windows[at as usize].phases) {
            let all = groups[self.group_at(*own.start())].get_or_insert(own.clone());
            *all = *all.start().min(own.start())..=*all.end().max(own.end());
        }
        groups.into_iter().flatten().collect()
    }

    /// `None` for start-up and shut-down.
    pub fn step_of(&self, phase: Phase) -> Option<Step> {
        let group = &self.groups[self.group_at(phase)];
        group.step_index(phase).map(|index| group.steps[index])
    }

    /// Where a window starts on the recorded clock.
    pub fn window_start(&self, window: WindowId) -> Nanos {
        window.index().checked_sub(1).map_or(Nanos::ZERO, |before| self.windows[before].end)
    }

    /// For each rank, its shard and its track there.
    pub fn rank_places(&self) -> Vec<(ShardId, u32)> {
        let mut places = vec![(ShardId(0), 0); self.rank_node.len()];
        for (shard, Shard { ranks, .. }) in (0..).zip(&self.shards) {
            for (track, rank) in (0..).zip(ranks) {
                places[rank.index()] = (ShardId(shard), track);
            }
        }
        places
    }
}
