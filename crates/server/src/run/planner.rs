//! The planner: which servers work together, and into how many partitions they split the ranks.
//!
//! A partition is worth a thread only with enough ranks to outweigh a hand-over, and a server only
//! with enough to outweigh a round trip. Cores beyond that take other tasks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use ripplecast_api::ApiError;
use ripplecast_control::{Catalogue, Member};
use ripplecast_schedule::{Sizes, Window, WorkerGroup};
use ripplecast_sim::{
    Costs, Keeps, Model, OPEN_WINDOWS, Protocol, Task, Timetable, Variants, split_shards,
};
use ripplecast_tile::GraphPlan;
use ripplecast_trace::ServerId;

use super::Spec;
use super::speeds::Speeds;
use super::tallies::tally_bytes;
use super::timetables::intervals;
use super::work::{Goal, Work};
use crate::build::{CREW_SERVERS, Row, SERVER_RANKS};
use crate::memory::{self, room_bytes};

const PARTITION_RANKS: usize = 512;
/// In a run with fewer events than this for each rank, a rank counts for less.
const RANK_EVENTS: u64 = 400;
/// A server with more cores than this shares them between two tasks, if the run has them.
const TASK_CORES: u32 = 16;
/// Tasks that a group in a cluster takes beyond those that fill its cores.
const SPARE_SLOTS: u64 = 1;
/// The same where only one server holds each window whole. A task that it had no slot for would go to a
/// server that must fetch the tiles.
const LONE_SLOTS: usize = 6;
/// With so many segments for each core, tasks of one partition end at about the same time.
const CORE_SEGMENTS: usize = 2;
/// What one run may hold in open windows on one server, or for each core if that is more.
const SERVER_BYTES: u64 = 560 << 20;
const CORE_BYTES: u64 = 32 << 20;
/// What the tallies of a pass may take, if it has several variants.
const TALLIES_BYTES: u64 = 32 << 20;
/// Segments that a partition may have open. Without a network between partitions, a few will do.
const LOCAL_IN_FLIGHT: u64 = 4;
const MAX_IN_FLIGHT: u64 = 64;
/// The partitions of all the passes that go side by side.
const MAX_PASS_THREADS: u64 = 128;
/// For each core of a group: a task should outweigh its start.
const CORE_EVENTS: u64 = 9_000_000;
/// Going by timestamp takes about this many times as long, and following a difference as much less.
pub(super) const PACE_STEP: u64 = 10;
/// The least that is worth a task of a difference.
pub(super) const DIFFERENCE_EVENTS: u64 = CORE_EVENTS * PACE_STEP;
/// The most events in a task, from one core up to many. Each may have totals to cache, but
/// a question about a part of it simulates up to half of it again, on one server.
const MAX_EVENTS: Range<u64> = 150_000_000..400_000_000;
/// Where hand-overs set the pace, events say little about a task's time. Such a run still has
/// this many tasks, since a fault loses those that are not finished.
const PACED_TASKS: u64 = 16;
/// A prediction and the two ends of its range.
const RANGE_VARIANTS: u64 = 3;
/// A trial's first windows may be simulated twice, so it has at least this part of the usual task.
const TRIAL_PART: u64 = 3;
/// What fetching a program takes between machines of one core.
const MOVING_NS_AN_EVENT: u64 = 40;
/// The longest that a task waits for its holder on that account. Trying a move holds nobody up if others
/// have copies, and may pay on a faster network. Without any, it takes the core of the holder that is late.
const MOST_MOVE_COST: Duration = Duration::from_secs(1);
const MOST_UNCOPIED_MOVE_COST: Duration = Duration::from_secs(6);

/// Roughly the memory of the largest window while it is open, in one variant.
pub(super) fn window_bytes(plan: &GraphPlan, by_timestamp: bool) -> u64 {
    let events = plan.windows.iter().map(|window| window.events).max().unwrap_or(0);
    let carried = plan.windows.iter().map(|window| window.carried).max().unwrap_or(0);
    events * if by_timestamp { 32 } else { 12 } + carried * 64 + u64::from(plan.ranks()) * 400
}

/// What these partitions of a task hold at most.
pub(super) fn share_bytes(model: &Model, task: &Task, own: impl Iterator<Item = usize>) -> u64 {
    if task.keeps == Keeps::Timetables {
        let longest = intervals(model, task.windows.clone()).map(|own| own.len()).max();
        // Its dials and its search take about as much as one window more.
        return (longest.unwrap_or(0).min(OPEN_WINDOWS) as u64 + 1)
            * window_bytes(model.plan(), false);
    }
    let own = Vec::from_iter(own.map(|index| task.bounds[index + 1] - task.bounds[index]));
    let (shards, partitions): (u32, _) = (own.iter().sum(), own.len());
    let open = (task.in_flight as usize).min(task.windows.len() * model.variants());
    let window_bytes = window_bytes(model.plan(), goes_by_timestamp(model, task.protocol));
    let all_bytes = open.max(model.variants()) as u64 * window_bytes;
    // Each partition has tallies of its own, which are then merged.
    let tallies = (model.variants() * (partitions + 1)) as u64;
    all_bytes * u64::from(shards) / model.plan().shards.len().max(1) as u64
        + tallies * tally_bytes(model.plan(), task.windows.clone())
}

fn goes_by_timestamp(model: &Model, protocol: Protocol) -> bool {
    protocol == Protocol::Ordered || model.costs() == Costs::Model
}

/// Refuses a run that no member has room for, not even one that is down.
pub(super) fn check_room(catalogue: &Catalogue, least_bytes: u64) -> Result<(), ApiError> {
    let members = catalogue.members.values().filter(|member| !member.draining);
    match members.map(|member| room_bytes(member.memory_bytes)).max() {
        Some(room_bytes) if room_bytes < least_bytes => {
            Err(memory::refusal("this run", least_bytes, room_bytes))
        }
        _ => Ok(()),
    }
}

/// How many variants share a pass. Each may have a window open, and they must fit in any server.
pub(super) fn pass_variants(plan: &GraphPlan) -> usize {
    let by_tallies = TALLIES_BYTES / tally_bytes(plan, 0..plan.windows.len() as u32).max(1);
    (SERVER_BYTES / 2 / window_bytes(plan, false).max(1)).min(by_tallies).max(1) as usize
}

/// What planning needs to know of a pass, worked out once.
pub(super) struct Shape {
    /// All of the graph's, and those that are to be planned.
    pub windows: Vec<Window>,
    pub scope: Range<u32>,
    pub events_in_scope: u64,
    events: u64,
    /// How many segments could be simulated side by side for as long as the largest takes.
    pub parallel_segments: usize,
    window_bytes: u64,
    /// What it needs of a server that simulates it alone, as one may have to after faults.
    pub least_bytes: u64,
    /// The part of that which is not for windows.
    other_bytes: u64,
    by_timestamp: bool,
    variants: u64,
    /// Whether it reads only the shards that wake.
    is_difference: bool,
    goal: Goal,
    /// Whether tasks within a segment have had their starts found.
    has_starts: bool,
    /// Whether each task is one slab.
    has_slabs: bool,
    is_as_recorded: bool,
    /// Whether a window hands on more values than any has events. A sweep's slabs and routes keep
    /// those for each window, and their memory is reckoned by events.
    mostly_carries: bool,
    /// If the user chose them.
    partitions: Option<u32>,
    /// Whoever asks for null messages wants to see them pass between servers.
    least_servers: usize,
}

impl Shape {
    pub fn of(model: &Model, spec: &Spec, work: &Work, is_difference: bool) -> Self {
        let (plan, by_timestamp) = (model.plan(), goes_by_timestamp(model, spec.protocol()));
        let (scope, all) = (&work.windows, (0..).zip(&plan.windows));
        let windows = Vec::from_iter(all.map(|(at, own)| Window {
            events: own.events,
            starts_segment: work.can_begin(model, at),
        }));
        let segments = windows[scope.start as usize..scope.end as usize]
            .chunk_by(|_, next| !next.starts_segment);
        let sizes = segments.map(|own| own.iter().map(|window| window.events).sum::<u64>());
        let (largest, in_scope) = sizes.fold((1, 0), |(most, all), own| (own.max(most), all + own));
        let is_difference =
            is_difference || work.goal == Goal::Timetables && Timetable::is_local(model);
        let (events, window_bytes) = (plan.events(), window_bytes(plan, by_timestamp));
        Self {
            windows,
            scope: scope.clone(),
            events_in_scope: in_scope,
            events,
            parallel_segments: (in_scope / largest) as usize,
            window_bytes,
            least_bytes: spec.worker_bytes(plan, model.variants()),
            other_bytes: spec.worker_bytes(plan, 0),
            by_timestamp,
            variants: model.variants() as u64,
            is_difference,
            goal: work.goal,
            has_starts: !work.starts.is_empty() || work.goal.is_trials(),
            has_slabs: work.goal.is_trials() && !work.slabs.bounds.is_empty(),
            is_as_recorded: spec.scenario.is_as_recorded(),
            mostly_carries: plan.windows.iter().map(|it| it.carried).max()
                > plan.windows.iter().map(|it| it.events).max(),
            partitions: spec.partitions,
            least_servers: if spec.protocol() == Protocol::Ordered { CREW_SERVERS } else { 1 },
        }
    }

    /// Whether so many servers can work in small groups that have nothing to do with each other.
    pub fn keeps_busy(&self, servers: usize) -> bool {
        self.partitions.is_none() && self.parallel_segments * CREW_SERVERS >= servers
    }

    /// Whether each task goes to one server, which reads whole windows.
    pub fn has_lone_tasks(&self, servers: usize) -> bool {
        self.is_single() || self.has_starts && self.parallel_segments * 2 >= servers
    }

    /// Whether simulating a window takes far longer than sending its tiles to another server.
    pub fn outweighs_fetching(&self) -> bool {
        self.by_timestamp || self.variants > RANGE_VARIANTS
    }

    /// How much longer a task takes on a server that lacks its tiles.
    pub fn move_cost(&self, groups: &[GroupPlan], has_copies: bool) -> Duration {
        // Spare slots make no task smaller.
        let busy: usize = groups.iter().map(|group| group.slots.min(group.cores as usize)).sum();
        let events = if self.outweighs_fetching() { 0 } else { self.events_in_scope };
        let most = if has_copies { MOST_MOVE_COST } else { MOST_UNCOPIED_MOVE_COST };
        Duration::from_nanos(events / busy.max(1) as u64 * MOVING_NS_AN_EVENT).min(most)
    }

    /// Whoever chooses partitions or a protocol wants to see them work.
    pub fn may_have_trials(&self) -> bool {
        self.partitions.is_none()
            && !self.by_timestamp
            && !self.is_difference
            && self.goal == Goal::Results
            && !self.mostly_carries
    }

    /// Whether each task is one partition.
    fn is_single(&self) -> bool {
        self.is_difference || self.goal != Goal::Results
    }

    pub fn task_sizes(&self, groups: &[GroupPlan]) -> Sizes {
        let (sizes, slots) = (self.usual_sizes(groups), groups.iter().map(|it| it.slots as u64));
        // Starts have been found so that every slot gets a task, however small.
        let share = self.events_in_scope / slots.sum::<u64>().max(1) / 2;
        let least = match self.goal {
            Goal::KeptTrials if !self.has_slabs => sizes.least.max(share / TRIAL_PART).min(share),
            _ if self.has_starts => sizes.least.min(share),
            _ => sizes.least,
        };
        Sizes { least, ..sizes }
    }

    fn usual_sizes(&self, groups: &[GroupPlan]) -> Sizes {
        if self.has_slabs {
            return Sizes { least: 0, most: 0, longest_segment: u64::MAX };
        }
        let unsplit = (self.goal != Goal::Results).then_some(u64::MAX);
        let GroupPlan { servers, cores, .. } = &groups[0];
        let is_one_server = groups.iter().flat_map(|it| &it.servers).all(|it| *it == servers[0]);
        if self.is_difference {
            let (least, most) = (DIFFERENCE_EVENTS, MAX_EVENTS.end);
            let least = if is_one_server || *cores > 1 { least } else { 2 * least };
            return Sizes { least, most, longest_segment: unsplit.unwrap_or(most) };
        }
        let threads = u64::from(*cores).min(servers.len() as u64);
        // On one server the scheduler makes equal tasks, of small pieces.
        let (least_cores, cores) =
            if is_one_server { (1, u64::from(*cores)) } else { (threads, threads) };
        let pace = if self.by_timestamp { PACE_STEP } else { 1 };
        let mut most = (CORE_EVENTS * cores).clamp(MAX_EVENTS.start, MAX_EVENTS.end) / pace;
        if !is_one_server && (self.partitions.is_some() || self.least_servers > 1) {
            most = (most / self.variants).min(self.events / PACED_TASKS / 2).max(1);
        }
        // A cluster waits for its slowest server's last task. Only the recording's pay for totals.
        let least =
            if is_one_server || self.is_as_recorded { CORE_EVENTS } else { CORE_EVENTS / 2 };
        Sizes {
            least: (least * least_cores / pace / self.variants).min(most),
            most,
            longest_segment: unsplit.unwrap_or(2 * most),
        }
    }
}

/// A worker group, and how its servers share a task. The first is their head.
#[derive(Clone, Debug)]
pub(super) struct GroupPlan {
    /// For each partition.
    pub servers: Vec<ServerId>,
    pub bounds: Vec<u32>,
    /// The windows whose tiles they hold.
    pub home: Range<u32>,
    /// Other groups' windows whose tiles a lone server holds too.
    pub copies: Vec<Range<u32>>,
    pub cores: u32,
    /// How many tasks they take at once, so that one fills the pauses of another.
    pub slots: usize,
    pub in_flight: u32,
}

impl GroupPlan {
    pub fn group(&self) -> WorkerGroup {
        let mut servers = self.servers.clone();
        servers.dedup();
        WorkerGroup {
            servers,
            home: self.home.clone(),
            copies: self.copies.clone(),
            slots: self.slots,
        }
    }
}

/// From the first of some rows to the last.
fn span<'a>(rows: impl IntoIterator<Item = &'a Row>) -> Range<u32> {
    let windows = rows.into_iter().map(|row| row.windows.clone());
    windows.reduce(|first, last| first.start..last.end).unwrap_or(0..0)
}

/// The workers that hold some windows' tiles.
struct Holders<'a> {
    members: Vec<&'a Member>,
    /// The shards that each holds, if every window is held alike.
    cells: Vec<Range<u32>>,
    home: Range<u32>,
}

impl Holders<'_> {
    fn join(rows: &[Self]) -> Self {
        let end = rows.iter().map(|row| row.home.end).max().unwrap_or(0);
        let members = rows.iter().flat_map(|row| &row.members).copied().collect();
        Self { members, cells: Vec::new(), home: rows[0].home.start..end }
    }
}

pub(super) struct Planner<'a> {
    pub model: &'a Model,
    pub shape: &'a Shape,
    /// Those that hold the windows to be planned.
    pub rows: &'a [Row],
    /// Whether a crew may as yet lack its cells, so that it would have to fetch most of each window.
    pub has_late_copies: bool,
    /// The second holders that are known to have their late copies.
    pub copied: &'a BTreeSet<ServerId>,
    pub speeds: &'a Speeds,
    /// Never empty.
    pub workers: &'a [&'a Member],
    /// Further workers, which must not share a task.
    pub apart: &'a [&'a Member],
    /// How many runs share their memory now, and how many passes share this run's.
    pub runs: u64,
    pub passes: u64,
}

impl Planner<'_> {
    pub fn groups(&self) -> Vec<GroupPlan> {
        let cores = self.cores();
        let has_crews = self.rows.iter().any(|row| row.cells.len() > 1);
        match self.shape.partitions {
            _ if self.shape.is_single() => self.singles(),
            _ if self.shape.has_starts && has_crews => self.lone_servers(),
            None if has_crews
                && self.has_late_copies
                && self.shape.may_have_trials()
                && self.shape.parallel_segments >= 2 * cores =>
            {
                self.lone_servers()
            }
            // Partitions would have no other segment to turn to while they wait for each other.
            _ if self.shape.has_starts && self.shape.parallel_segments >= CORE_SEGMENTS * cores => {
                self.singles()
            }
            _ if self.shape.has_starts
                && self.shape.parallel_segments * 2 >= self.workers.len() =>
            {
                self.lone_servers()
            }
            Some(partitions) => vec![self.fixed(partitions)],
            None => self.by_rows(),
        }
    }

    pub fn cores(&self) -> usize {
        self.workers.iter().map(|member| member.cores as usize).sum()
    }

    /// Those of a row's holders that have its tiles. The first always has.
    fn with_tiles(&self, holders: Vec<ServerId>) -> impl Iterator<Item = ServerId> {
        let has_them = |&(place, holder): &(usize, ServerId)| {
            place == 0 || !self.has_late_copies || self.copied.contains(&holder)
        };
        holders.into_iter().enumerate().filter(has_them).map(|(_, holder)| holder)
    }

    /// As many groups as the graph can keep busy.
    fn by_rows(&self) -> Vec<GroupPlan> {
        let widest = self.worth(self.model.plan().ranks() as usize, SERVER_RANKS);
        let mut rows = self.rows();
        // With too few segments for a group on each row, neighbouring rows make one group.
        let wanted = self.shape.parallel_segments.max(1);
        let width = rows[0].cells.len().max(1);
        let held = rows.iter().filter(|row| !row.home.is_empty()).count();
        let together = ((held + wanted / 2) / wanted).max(self.shape.least_servers / width);
        let together = together.min(widest / width);
        if together > 1 {
            rows = rows.chunks(together).map(Holders::join).collect();
        }
        let mut groups = Vec::new();
        for Holders { members, cells, home } in rows {
            // Nodes that share a card may straddle cells, so model costs split the shards afresh.
            let by_cell = members.len() == cells.len() && self.model.costs() == Costs::Anchored;
            if by_cell
                && !cells.is_empty()
                && members.len() <= widest
                && self.speeds.weights(&members).1
            {
                groups.push(self.group(&members, &cells, home));
            } else if !members.is_empty() {
                let size = members.len().div_ceil(members.len().div_ceil(widest));
                groups.extend(members.chunks(size).map(|own| self.mixed(own, home.clone())));
            }
        }
        for &member in self.apart {
            let own = self.rows.iter().filter(|row| row.servers().eq([member.id]));
            groups.push(self.mixed(&[member], span(own)));
        }
        for group in groups.iter_mut().filter(|it| it.servers.iter().all(|id| *id == it.servers[0]))
        {
            let whole = self.rows.iter().filter(|row| row.cells.len() == 1);
            let holds = |row: &&Row| {
                let is_home = group.home.contains(&row.windows.start);
                let holders = self.with_tiles(row.whole_holders());
                holders.skip(usize::from(is_home)).any(|own| own == group.servers[0])
            };
            let copies = whole.filter(holds);
            group.copies = copies.map(|row| row.windows.clone()).collect();
        }
        groups
    }

    /// Every worker by itself, with the windows that it holds whole.
    fn lone_servers(&self) -> Vec<GroupPlan> {
        let groups = self.each_alone(|member| self.mixed(&[member], 0..0), Row::whole_holders);
        let spare = if groups.len() > 1 { LONE_SLOTS } else { 0 };
        groups.into_iter().map(|own| GroupPlan { slots: own.slots + spare, ..own }).collect()
    }

    /// A group for each worker, with the rows that it is among the `holders` of.
    fn each_alone(
        &self,
        group: impl Fn(&Member) -> GroupPlan,
        holders: impl Fn(&Row) -> Vec<ServerId>,
    ) -> Vec<GroupPlan> {
        let workers = self.workers.iter().chain(self.apart);
        let mut groups = BTreeMap::from_iter(workers.map(|&it| (it.id, group(it))));
        for row in self.rows {
            for (place, holder) in self.with_tiles(holders(row)).enumerate() {
                let Some(GroupPlan { home, copies, .. }) = groups.get_mut(&holder) else {
                    continue;
                };
                match place {
                    0 if home.start == home.end => *home = row.windows.clone(),
                    0 if home.end == row.windows.start => home.end = row.windows.end,
                    _ => copies.push(row.windows.clone()),
                }
            }
        }
        groups.into_values().collect()
    }

    /// Every worker, once: those that hold each row of tiles, and then the rest.
    fn rows(&self) -> Vec<Holders<'_>> {
        let mut free: BTreeMap<ServerId, &Member> =
            self.workers.iter().map(|&w| (w.id, w)).collect();
        let holders = |rows: &[Row]| Holders {
            members: rows[0].servers().filter_map(|id| free.remove(&id)).collect(),
            cells: rows[0].cells.iter().map(|cell| cell.shards.clone()).collect(),
            home: span(rows),
        };
        let mut rows: Vec<_> = self.rows.chunk_by(Row::has_same_servers).map(holders).collect();
        let (spare, width) = (Vec::from_iter(free.into_values()), rows[0].cells.len());
        let spare = spare.chunks(width.clamp(1, CREW_SERVERS)).map(<[_]>::to_vec);
        rows.extend(spare.map(|members| Holders { members, cells: Vec::new(), home: 0..0 }));
        rows
    }

    /// Into how many parts of `least` ranks it pays to split that many.
    fn worth(&self, ranks: usize, least: usize) -> usize {
        let events =
            (self.shape.events / u64::from(self.model.plan().ranks().max(1))).min(RANK_EVENTS);
        (ranks * events as usize / RANK_EVENTS as usize / least).max(1)
    }

    /// One group with exactly this many partitions, on as many servers as it can use.
    fn fixed(&self, partitions: u32) -> GroupPlan {
        let members = &self.workers[..self.workers.len().min(partitions as usize)];
        let server = |at: usize| members[at * members.len() / partitions as usize].id;
        let shards = 0..self.model.plan().shards.len() as u32;
        GroupPlan {
            servers: (0..partitions as usize).map(server).collect(),
            bounds: split_shards(self.model, shards, &vec![1; partitions as usize]),
            home: self.shape.scope.clone(),
            copies: Vec::new(),
            cores: partitions.min(members.iter().map(|member| member.cores).sum()),
            slots: 1,
            in_flight: self.open_windows(members).min(MAX_IN_FLIGHT) as u32,
        }
    }

    /// The servers that hold whole windows, or else the tiles where it
    /// begins. Each is by itself, with one partition a task and a task for each core.
    fn singles(&self) -> Vec<GroupPlan> {
        let first = self.model.selected_shards().next().unwrap_or_default();
        // A wave would wait a trip for each shard that it reaches elsewhere.
        let holders = |row: &Row| match row.whole_holders() {
            whole if whole.is_empty() => {
                let cells = row.cells.iter().filter(|cell| cell.shards.contains(&first.0));
                cells.flat_map(|cell| cell.holders.clone()).collect()
            }
            whole => whole,
        };
        let is_dense = !self.shape.is_difference && self.workers.len() > 1;
        let spare = if is_dense { SPARE_SLOTS } else { 0 };
        let single = |member: &Member| GroupPlan {
            servers: vec![member.id],
            bounds: vec![0, self.model.plan().shards.len() as u32],
            home: 0..0,
            copies: Vec::new(),
            cores: member.cores,
            // The tiles that are awake run twice, and are whole.
            slots: ((2 * self.open_windows(&[member])).min(member.cores.into()) + spare) as usize,
            in_flight: 1,
        };
        let mut groups = self.each_alone(single, holders);
        let holds = |group: &GroupPlan| !group.home.is_empty() || !group.copies.is_empty();
        if groups.iter().any(holds) {
            groups.retain(holds);
        }
        groups
    }

    /// One server by itself, which no fault between servers can stop.
    pub fn alone(&self, in_one_partition: bool) -> GroupPlan {
        match self.shape.is_single() {
            true => self.singles().swap_remove(0),
            false if in_one_partition => self.fixed(1),
            false => self.mixed(&self.workers[..1], 0..0),
        }
    }

    /// A group that shares the shards by its members' speed, wherever their tiles are.
    fn mixed(&self, members: &[&Member], home: Range<u32>) -> GroupPlan {
        let (weights, _) = self.speeds.weights(members);
        let bounds = split_shards(self.model, 0..self.model.plan().shards.len() as u32, &weights);
        let shares: Vec<_> = bounds.windows(2).map(|pair| pair[0]..pair[1]).collect();
        self.group(members, &shares, home)
    }

    fn group(&self, members: &[&Member], shares: &[Range<u32>], home: Range<u32>) -> GroupPlan {
        let shards = &self.model.plan().shards;
        let (mut servers, mut bounds) = (Vec::new(), vec![0]);
        let open = self.open_windows(members);
        let has_two_tasks = open >= 2 && self.shape.parallel_segments >= 4;
        for (member, share) in members.iter().zip(shares) {
            let halves = has_two_tasks && members.len() == 1 && member.cores > TASK_CORES;
            let cores = if halves { member.cores / 2 } else { member.cores };
            // Passes that go side by side fill the cores with no hand-overs.
            let cores = cores.min((member.cores / self.passes as u32).max(1));
            let ranks: usize = share.clone().map(|shard| shards[shard as usize].ranks.len()).sum();
            let partitions = self.worth(ranks, PARTITION_RANKS).min(cores as usize);
            servers.extend(std::iter::repeat_n(member.id, partitions));
            bounds.extend(&split_shards(self.model, share.clone(), &vec![1; partitions])[1..]);
        }
        let cores: u32 = members.iter().map(|member| member.cores).sum();
        // Only tasks that wait for the network, if only to come and go, have pauses worth filling.
        let spare = if self.workers.len() + self.apart.len() > 1 { SPARE_SLOTS } else { 0 };
        let most_in_flight = match (members.len(), servers.len()) {
            (_, 1) => 1,
            (1, _) => LOCAL_IN_FLIGHT,
            _ => MAX_IN_FLIGHT,
        };
        let slots = (u64::from(cores) / servers.len() as u64 + spare).min(open);
        let in_flight = (open / slots).clamp(1, most_in_flight) as u32;
        GroupPlan {
            servers,
            bounds,
            home,
            copies: Vec::new(),
            cores,
            slots: slots as usize,
            in_flight,
        }
    }

    /// How many passes may go side by side, so that their round trips overlap. Each must still
    /// have room for a few windows in each variant, on one server by itself.
    pub fn passes_at_once(&self) -> usize {
        let open = self.workers.iter().map(|&worker| self.open_windows(&[worker])).min();
        let fitting = open.unwrap_or(1) / LOCAL_IN_FLIGHT / self.model.variants() as u64;
        fitting.min(MAX_PASS_THREADS / u64::from(self.shape.partitions.unwrap_or(1).max(4))).max(1)
            as usize
    }

    /// How many windows fit in the members' memory at once.
    fn open_windows(&self, members: &[&Member]) -> u64 {
        let budget = |member: &&Member| {
            let wanted = SERVER_BYTES.max(CORE_BYTES * u64::from(member.cores));
            let left = room_bytes(member.memory_bytes).saturating_sub(self.shape.other_bytes);
            wanted.min(left).min(member.memory_bytes / 2 / self.runs.max(2)) / self.passes
        };
        let least = members.iter().map(budget).min().unwrap_or(0);
        (least * members.len() as u64 / self.shape.window_bytes.max(1)).max(1)
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_synth::Pattern;

    use super::*;
    use crate::build::Cell;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn tasks_are_kept_from_servers_that_lack_their_tiles() {
        let folder = tempfile::tempdir().unwrap();
        let ocean = ripplecast_synth::Spec::new(Pattern::Ocean, 64, 1500, 9);
        let (server, trace) = crate::testing::server_with(folder.path(), &ocean).await;
        let (catalogue, graph) =
            (server.control.catalogue(), crate::build::graph(&server, trace.id).await.unwrap());
        let spec = Spec::of(&catalogue.run(trace.recorded_run.unwrap()).unwrap()).unwrap();
        let model = &spec.passes(&(&graph.plan).into()).unwrap()[0];
        let windows = graph.plan.windows.len() as u32;
        let halves = [0..windows / 2, windows / 2..windows];
        let ids = [1, 2].map(ServerId);
        let members = ids.map(|id| {
            let mut member = Member::clone(&catalogue.members[&server.id]);
            (member.profile.id, member.profile.cores) = (id, 1);
            member
        });
        let rows = [0, 1].map(|at| Row {
            windows: halves[at].clone(),
            cells: vec![Cell { shards: 0..1, holders: vec![ids[at], ids[1 - at]] }],
        });
        let work = Work { windows: 0..windows, ..Work::default() };
        let shape = Shape::of(model, &spec, &work, false);
        let planned = |has_late_copies, copied: &[ServerId], plan: fn(&Planner) -> Vec<_>| {
            plan(&Planner {
                model,
                shape: &shape,
                rows: &rows,
                has_late_copies,
                copied: &copied.iter().copied().collect(),
                speeds: &Speeds::default(),
                workers: &members.each_ref(),
                apart: &[],
                runs: 1,
                passes: 1,
            })
        };
        let plans: [fn(&Planner) -> Vec<GroupPlan>; 3] =
            [|it| it.by_rows(), |it| it.lone_servers(), |it| it.singles()];
        for plan in plans {
            let copies = |is_late, copied: &[ServerId]| {
                let groups = planned(is_late, copied, plan);
                assert!(groups.iter().map(|own| &own.home).eq(&halves));
                Vec::from_iter(groups.iter().map(|own| own.copies.len()))
            };
            assert_eq!(copies(true, &[]), [0, 0]);
            assert_eq!(copies(true, &ids[1..]), [0, 1]);
            assert_eq!(copies(false, &[]), [1, 1]);

            // However many slots a core has, it has half of the events.
            let (groups, mut large) =
                (planned(true, &[], plan), Shape::of(model, &spec, &work, false));
            large.events_in_scope = 200_000_000;
            let costs = [false, true].map(|has_copies| large.move_cost(&groups, has_copies));
            assert_eq!(costs, [4, 1].map(Duration::from_secs));
        }
        server.stop().await;
    }
}
