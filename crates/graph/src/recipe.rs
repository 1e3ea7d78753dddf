//! All that slicing and building need to know about the whole trace. It depends on the trace alone.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_tile::{GraphPlan, RegionId};
use ripplecast_trace::{Part, RankId, RegionKey};
use serde::{Deserialize, Serialize};

use crate::habits::Habits;
use crate::read::Reading;
use crate::table::mix;
use crate::windows::Boundary;
use crate::{CheckpointId, SurveySpec};

/// The store keeps this many consecutive ranks together, so a group of them is read where it lies.
const MAX_GROUP_RANKS: u32 = 16;
/// What short stretches may take of one server together. Long ones may take half of its memory.
pub const BUILD_BYTES: u64 = 640 << 20;
/// A shorter stretch would spend too much on its warm-up.
const MIN_STRETCH_WINDOWS: u32 = 4;
/// A stretch of large windows is worth its warm-up and its templates if it has this many.
const LONG_STRETCH_WINDOWS: u32 = 48;
/// It keeps this many threads busy, despite the parts of a window that take only one.
const STRETCH_THREADS: u32 = 4;

/// The runs of consecutive ranks that are surveyed and sliced together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Groups {
    ranks: u32,
    group_ranks: u32,
}

impl Groups {
    /// Small traces have small groups, so that they too use many cores.
    pub fn of(ranks: u32) -> Self {
        Self { ranks, group_ranks: (ranks / 64).next_power_of_two().min(MAX_GROUP_RANKS) }
    }

    pub fn count(&self) -> u32 {
        self.ranks.div_ceil(self.group_ranks)
    }

    pub fn ranks(&self, group: u32) -> Range<u32> {
        group * self.group_ranks..((group + 1) * self.group_ranks).min(self.ranks)
    }

    /// A rank's group, and its place there.
    #[inline]
    pub(crate) fn place(&self, rank: u32) -> (usize, usize) {
        let group = rank >> self.group_ranks.trailing_zeros();
        (group as usize, (rank & (self.group_ranks - 1)) as usize)
    }

    pub(crate) fn group_ranks(&self) -> usize {
        self.group_ranks as usize
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Communicator {
    pub id: u64,
    pub members: u32,
    /// A hash of their ranks, and of their order if the trace has it. Copies have the same.
    pub member_set: u64,
    /// The same only for communicators that surely have the same members in the same order.
    pub order: u64,
    pub nodes: u32,
    pub collectives: u32,
    /// Whether each member's place is its rank.
    pub is_like_world: bool,
}

/// A member's share of [`Communicator::member_set`], given its [`Part::order_tag`].
pub(crate) fn member_hash(rank: u32, order_tag: i32) -> u64 {
    mix(rank.into(), (order_tag - Part::order_tag(None)) as u64)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recipe {
    pub(crate) reading: Reading,
    /// Without its costs, which are known after slicing, and its windows, known once they are built.
    pub(crate) plan: GraphPlan,
    pub(crate) region_ids: BTreeMap<RegionKey, RegionId>,
    /// Ascending by id.
    pub(crate) communicators: Vec<Communicator>,
    pub(crate) habits: Habits,
    pub(crate) meeting_comm: u64,
    /// Says which halves slicing is to look out for.
    pub(crate) partners: SurveySpec,
    /// Counted from the plan's origin.
    pub(crate) boundaries: Vec<Boundary>,
    pub(crate) window_bytes: u64,
    /// The most receives that may be posted far ahead of their messages at one time.
    pub(crate) posted_ahead: u64,
    /// How far back a stretch must usually look, unless it follows a cut.
    pub(crate) warm_up_windows: u32,
    /// For a forward build. It alone depends on earlier builds, and it never bears on the graph.
    pub reuse: Option<Reuse>,
}

/// What the builds of one job share.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Reuse {
    /// So many windows have the earlier snapshot's tiles, and are not built.
    pub windows: u32,
    /// So many may serve later builds.
    pub lasting_windows: u32,
    /// The checkpoints from which slicing can go on, and the first block after them.
    pub slices: Option<(CheckpointId, u32)>,
    /// The same as slicing saves them for the next build.
    pub next_slices: Option<(CheckpointId, u32)>,
}

impl Recipe {
    /// Those that the build has to make.
    pub fn new_windows(&self) -> Range<u32> {
        self.reuse.map_or(0, |reuse| reuse.windows)..self.windows()
    }

    /// The first block of slices that those usually need.
    pub fn first_new_block(&self) -> u32 {
        self.reuse.and_then(|reuse| reuse.slices).map_or(0, |(_, block)| block)
    }

    /// How many windows have ended by a time on the trace's clock.
    pub(crate) fn windows_before(&self, time_ns: i64) -> u32 {
        let time_ns = time_ns.saturating_sub(self.plan.origin.0);
        self.boundaries.partition_point(|boundary| boundary.time_ns <= time_ns) as u32
    }

    pub fn groups(&self) -> Groups {
        Groups::of(self.reading.ranks)
    }

    pub fn windows(&self) -> u32 {
        self.boundaries.len() as u32 + 1
    }

    /// How many events a window has on average.
    pub fn window_events(&self) -> u64 {
        self.plan.shards.iter().map(|shard| shard.events).sum::<u64>() / u64::from(self.windows())
    }

    /// The plan, as yet without its costs and its windows.
    pub fn plan(&self) -> &GraphPlan {
        &self.plan
    }

    /// The memory that building one window takes. It never bears on the graph.
    pub fn window_bytes(&self) -> u64 {
        self.window_bytes
    }

    /// The same, if all receives that may be posted far ahead are.
    pub fn most_window_bytes(&self) -> u64 {
        self.window_bytes + crate::windows::most_beyond_bytes(self.posted_ahead)
    }

    /// The part of a window's memory that a stretch may spend on templates.
    pub(crate) fn template_bytes(&self) -> u64 {
        self.window_bytes / 4
    }

    /// Whether the ranks of a group mostly lie in several shards.
    pub(crate) fn has_scattered_groups(&self) -> bool {
        let groups = self.groups();
        let together = |a: &RankId, b: &RankId| a.0 ^ b.0 < groups.group_ranks;
        let runs = self.plan.shards.iter().map(|shard| shard.ranks.chunk_by(together).count());
        runs.sum::<usize>() > 2 * groups.count() as usize
    }

    /// Whether slicing a group may find any partners.
    pub fn has_partners(&self, group: u32) -> bool {
        self.groups().ranks(group).any(|rank| self.partners.sampling.follows(rank))
    }

    /// How many blocks of slices each group has.
    pub fn blocks(&self) -> u32 {
        self.windows().div_ceil(crate::BLOCK_WINDOWS)
    }

    /// Cuts the shards into at most `parts` runs with similar numbers of events.
    pub fn shard_bounds(&self, parts: usize) -> Vec<u32> {
        let shards = &self.plan.shards;
        let runs = crate::shards::even_runs(shards, parts.min(shards.len()), |shard| shard.events);
        let ends = runs.iter().scan(0, |end, run| {
            *end += run.len() as u32;
            Some(*end)
        });
        [0].into_iter().chain(ends).collect()
    }

    /// Whether `window` is expected to end at a cut.
    pub fn likely_cut(&self, window: u32) -> bool {
        self.boundaries.get(window as usize).is_some_and(|boundary| boundary.quiet)
    }

    /// How many stretches each of `servers` should run side by side.
    pub fn stretches_at_once(&self, threads: u32, memory_bytes: u64, servers: usize) -> u32 {
        stretches_at_once(
            (self.windows(), self.most_window_bytes()),
            (threads, memory_bytes, servers),
        )
    }
}

pub(crate) fn stretches_at_once(
    (windows, window_bytes): (u32, u64),
    (threads, memory_bytes, servers): (u32, u64, usize),
) -> u32 {
    let fitting = |bytes: u64| (bytes / window_bytes.max(1)).min(threads.into()) as u32;
    let own_windows = windows / servers as u32;
    let short = fitting(memory_bytes.min(BUILD_BYTES)).min(own_windows / MIN_STRETCH_WINDOWS);
    let long = fitting(memory_bytes / 2).min(own_windows / LONG_STRETCH_WINDOWS);
    short.max(long.min(threads / STRETCH_THREADS)).max(1)
}
