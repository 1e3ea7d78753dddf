//! What tells one job's traces from another job's, whichever way they came in.
//!
//! [`Fingerprint`] is a [stored](crate::stored) layout, and is small enough to keep in the catalogue.

use ripplecast_sim::Outline;
use ripplecast_sim::loss::{LossTable, TimeKind};
use ripplecast_tile::GraphPlan;
use ripplecast_trace::{ChunkBody, Op, TraceHeader};
use serde::{Deserialize, Serialize};

use crate::TraceSummary;
use crate::stored::{self, Unreadable};

const OPENING_CALLS: usize = 4;
const MOST_CALLS: usize = 1 << 18;
/// Clocks that are set from a part of a trace, and from all of it, differ by less than this share of a step.
const SLACK_PER_STEP: i64 = 100;

/// When rank 0's first calls began and ended, on its own clock. No option of an import changes them.
#[derive(Default)]
pub struct CallTimes {
    calls: Vec<[i64; 2]>,
    has_offsets: bool,
}

impl CallTimes {
    /// Takes the rank's next chunk, and tells whether more are wanted.
    pub fn add(&mut self, chunk: &ChunkBody) -> bool {
        let calls = chunk.events().filter(|it| !matches!(it.op, Op::Compute | Op::OffCpu(_)));
        self.calls
            .extend(calls.map(|it| [it.start.0, it.end.0]).take(MOST_CALLS - self.calls.len()));
        self.has_offsets |= !chunk.notes.clock.is_empty();
        self.calls.len() < MOST_CALLS
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// A hash of each rank's host.
    pub(crate) placement: u64,
    /// A hash of the first few [`CallTimes`], if there are that many.
    pub(crate) opening: Option<u64>,
    /// A hash of them all.
    pub(crate) calls: Option<u64>,
    /// A hash of when the run and each of its steps ended. Unlike `calls`, it is on the repaired clock, as an export is.
    pub(crate) step_ends: u64,
    /// A hash of how long each rank computed, and all of them waited. It tells jobs apart that differ only in a
    /// delay which rank 0 never felt. There is none if it may depend on the choice of steps.
    pub(crate) totals: Option<u64>,
    pub(crate) start_ns: i64,
    pub(crate) total_ns: i64,
    pub(crate) first_step: u32,
    pub(crate) steps: u32,
    /// From the start to the end of the first step, and of the last.
    pub(crate) step_ends_ns: [i64; 2],
    pub(crate) is_recording: bool,
    pub(crate) is_table: bool,
    pub(crate) is_partial: bool,
    pub(crate) lacks_ranks: bool,
    pub(crate) clocks: Clocks,
    /// Whether an earlier release took it, which repaired clocks and added up waits in its own way.
    #[serde(skip)]
    pub is_outdated: bool,
}

/// What moved the trace's own times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Clocks {
    #[default]
    Kept,
    Compared,
    Estimated,
}

pub(crate) fn hash(value: &impl Serialize) -> u64 {
    let bytes = postcard::to_stdvec(value).expect("numbers and names serialise");
    let hash = blake3::hash(&bytes);
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// None if ranks poll, since what counts as work and as waiting then depends on where steps cut the loops.
fn totals(outline: &Outline, table: &LossTable) -> Option<u64> {
    let compute_ns = table.totals().map(|columns| {
        let of = |kind| columns.iter().filter(move |it| it.0.kind == kind).map(|it| it.1.ns);
        of(TimeKind::Polling).next().is_none().then(|| of(TimeKind::Compute).sum::<i64>())
    });
    let waited_ns = outline.phases.iter().map(|it| i128::from(it.waits.total().0)).sum::<i128>();
    Some(hash(&(Option::<Vec<_>>::from_iter(compute_ns)?, waited_ns)))
}

impl Fingerprint {
    pub fn new(
        header: &TraceHeader,
        is_partial: bool,
        CallTimes { calls, has_offsets }: &CallTimes,
        plan: &GraphPlan,
        outline: &Outline,
        table: &LossTable,
    ) -> Self {
        let (group, start_ns, total_ns) = (plan.main_group(), plan.origin.0, outline.total().0);
        let steps = &outline.phases_of(group)[1..=group.steps.len()];
        let ends_ns = Vec::from_iter(steps.iter().map(|step| step.end.0));
        let hosts = plan.rank_node.iter().map(|&node| &plan.nodes[node as usize].host);
        let opening = calls.get(..OPENING_CALLS).map(|calls| hash(&calls));
        Self {
            placement: hash(&Vec::from_iter(hosts)),
            opening,
            calls: opening.map(|_| hash(calls)),
            step_ends: hash(&(start_ns, total_ns, &ends_ns)),
            totals: totals(outline, table).filter(|_| !is_partial),
            start_ns,
            total_ns,
            first_step: group.steps.first().map_or(0, |step| step.0),
            steps: ends_ns.len() as u32,
            step_ends_ns: [ends_ns.first(), ends_ns.last()].map(|end| *end.unwrap_or(&total_ns)),
            is_recording: header.is_recording(),
            is_table: header.is_table(),
            is_partial,
            is_outdated: false,
            lacks_ranks: is_partial && table.totals().any(|it| it.iter().all(|it| it.1.ns == 0)),
            clocks: match (plan.clocks_are_estimated, has_offsets) {
                (true, _) => Clocks::Estimated,
                (false, true) => Clocks::Compared,
                (false, false) => Clocks::Kept,
            },
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        stored::encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Unreadable> {
        stored::decode(bytes)
    }

    /// When the first step ended, and the last.
    pub(crate) fn outer_step_ends_ns(&self) -> [i64; 2] {
        self.step_ends_ns.map(|ns| self.start_ns + ns)
    }

    /// How far the times in a part of this trace may be from its own.
    pub(crate) fn slack_ns(&self) -> i64 {
        let [first_ns, last_ns] = self.step_ends_ns;
        match self.clocks != Clocks::Kept {
            true => (last_ns - first_ns) / i64::from(self.steps.max(1)) / SLACK_PER_STEP,
            false => 0,
        }
    }
}

/// When each step of a trace ended.
pub struct StepEnds {
    ends_ns: Vec<i64>,
    slack_ns: i64,
}

impl StepEnds {
    pub fn new(fingerprint: &Fingerprint, summary: &TraceSummary) -> Self {
        let [mut end_ns, _] = fingerprint.outer_step_ends_ns();
        let mut ends_ns = vec![end_ns];
        for step_ns in summary.steps_ns.iter().skip(1) {
            end_ns += step_ns;
            ends_ns.push(end_ns);
        }
        Self { ends_ns, slack_ns: fingerprint.slack_ns() }
    }

    /// Whether all the steps of `part` are steps of this trace.
    pub fn contains(&self, part: &Self) -> bool {
        let first = self.ends_ns.partition_point(|&ns| ns < part.ends_ns[0] - self.slack_ns);
        self.ends_ns[first..].get(..part.ends_ns.len()).is_some_and(|ends_ns| {
            ends_ns.iter().zip(&part.ends_ns).all(|(a, b)| (a - b).abs() <= self.slack_ns)
        })
    }
}
