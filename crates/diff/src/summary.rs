//! What is kept of a trace when its events have gone: its times by region and rank, and by region and step.
//!
//! These types are a [stored](crate::stored) layout, so they hold none of another crate's.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::older;
use crate::stored::{self, Unreadable};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TraceSummary {
    /// The length of each step of the main group, or of the whole run if it has none.
    pub(crate) steps_ns: Vec<i64>,
    pub(crate) steps: Steps,
    pub(crate) total_ns: i64,
    /// Each with its number and its host.
    pub(crate) nodes: Vec<(u32, String)>,
    pub(crate) ranks: Vec<Rank>,
    /// Ascending by region and kind.
    pub(crate) series: Vec<Series>,
    /// It is stored as an addition.
    #[serde(skip)]
    pub(crate) groups: Groups,
    /// The numbers of each group's steps, ascending. They are among the [`Additions`].
    #[serde(skip)]
    pub(crate) step_numbers: Vec<Vec<u32>>,
    /// Likewise.
    #[serde(skip)]
    pub(crate) waiting: Option<Waiting>,
    /// The step group whose steps were chosen for a comparison.
    #[serde(skip)]
    pub(crate) group: u32,
    /// What its steps took beyond their [weighed](crate::common_steps) sum.
    #[serde(skip)]
    pub(crate) aside_ns: f64,
    /// For each group, the numbers of the steps that weigh nothing. Empty unless they took longer than their like.
    #[serde(skip)]
    pub(crate) left_out: Vec<Vec<u32>>,
    /// Sentences on what was done to it for a comparison.
    #[serde(skip)]
    pub(crate) notes: Vec<String>,
    /// Its own paths of the regions that were given the other run's.
    #[serde(skip)]
    pub(crate) own_paths: BTreeMap<String, Vec<String>>,
}

/// The step groups, with the main one first. A summary of release 0.5 has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Groups {
    pub steps_ns: Vec<Vec<i64>>,
    pub of_ranks: Vec<u32>,
}

/// What follows the groups. A summary of release 0.6 or earlier has none.
#[derive(Serialize, Deserialize)]
struct Additions {
    step_numbers: Vec<Vec<u32>>,
    /// For each series.
    departures: Vec<Vec<Departure>>,
    waiting: Option<Waiting>,
}

/// Sums over ranks, on their waiting for each other.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Waiting {
    /// In the whole run.
    pub regions_ns: BTreeMap<String, i64>,
    /// The rest of the steps of the ranks that have any. None if whole runs are compared.
    pub unwaited_ns: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Steps {
    #[default]
    Marked,
    Found,
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rank {
    /// An index into the nodes.
    pub node: u32,
    pub role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    /// Its start-up and shut-down are in no sum. Those of the others are.
    Stepping,
    WithoutSteps,
    FarmWorker,
}

/// The loss table's kinds of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Kind {
    Compute,
    Polling,
    Calls,
    Transfers,
    Files,
    OffCpu,
    Tracer,
}

impl Kind {
    pub fn is_computing(self) -> bool {
        matches!(self, Self::Compute | Self::Polling | Self::OffCpu)
    }

    pub fn is_call(self) -> bool {
        matches!(self, Self::Calls | Self::Transfers)
    }
}

/// One kind of time in one region, without the regions inside it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Series {
    pub region: String,
    pub kind: Kind,
    /// Those that have any, ascending.
    pub ranks: Vec<RankTime>,
    /// The median rank in each step that has any, among the peers that have it most often.
    pub steps: Vec<StepTime>,
    /// Ascending by rank. Of very many, only the largest are listed. They are among the [`Additions`].
    #[serde(skip)]
    pub departures: Vec<Departure>,
    /// Once it has been [weighed](crate::common_steps), `steps` has only those that count.
    #[serde(skip)]
    pub weighed: Option<Visits>,
    /// Whether the other run's [calls](crate::calls) block in other places, so that their numbers say nothing.
    #[serde(skip)]
    pub is_reordered: bool,
}

/// The median rank's steps, time and pieces in a series.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Visits {
    pub steps: f64,
    pub ns: f64,
    pub pieces: f64,
}

/// Steps in a row in which a rank lies above its level, which is a delay, or below it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Departure {
    pub rank: u32,
    /// The number of the first.
    pub step: u32,
    pub steps: u32,
    pub ns: i64,
}

impl Departure {
    pub fn step_ns(&self) -> f64 {
        self.ns as f64 / f64::from(self.steps)
    }

    /// Those of its steps among the numbers of its rank's.
    pub fn places(&self, numbers: &[u32]) -> Range<usize> {
        let first = numbers.partition_point(|&number| number < self.step);
        first..numbers.len().min(first + self.steps as usize)
    }
}

/// Sums over all steps. An error is a sum's standard deviation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RankTime {
    pub rank: u32,
    pub pieces: u64,
    /// Without the excess of its delays.
    pub steady_ns: i64,
    pub steady_error_ns: i64,
    pub delay_ns: i64,
    pub delay_error_ns: i64,
    /// The part of the excess that lies in stretches of steps, and not in single ones.
    pub stretch_ns: i64,
    /// The step in which its largest delay began.
    pub delay_step: Option<u32>,
    pub outside: OutsideSteps,
    #[serde(skip)]
    pub aside: Aside,
}

/// What a rank has recorded beyond its [weighed](crate::common_steps) sums. Its `pieces` stay as recorded.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Aside {
    pub pieces: f64,
    pub steady_ns: i64,
    pub delay_ns: i64,
    /// The part of that in the steps that are [left out](TraceSummary::left_out), which no replay has.
    pub left_out_ns: i64,
}

impl RankTime {
    pub fn weighed_pieces(&self) -> f64 {
        self.pieces as f64 - self.aside.pieces
    }

    /// So many equal delays would have the same sum and variance.
    pub fn delay_count(&self) -> f64 {
        (self.delay_ns as f64 / self.delay_error_ns.max(1) as f64).powi(2)
    }
}

/// A rank's start-up and shut-down. They count only where whole runs are compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OutsideSteps {
    pub pieces: u64,
    pub steady_ns: i64,
    pub delay_ns: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StepTime {
    pub step: u32,
    pub ns: i64,
    pub pieces: u64,
    pub longest_ns: i64,
}

/// A region's whole path, and a kind of time.
pub(crate) type SeriesKey = (String, Kind);

impl TraceSummary {
    pub fn encode(&self) -> Vec<u8> {
        let additions = Additions {
            step_numbers: self.step_numbers.clone(),
            departures: self.series.iter().map(|series| series.departures.clone()).collect(),
            waiting: self.waiting.clone(),
        };
        zstd::bulk::compress(&stored::encode(&(self, &self.groups, additions)), 1)
            .expect("memory takes any bytes")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Unreadable> {
        let bytes = zstd::decode_all(bytes).or(Err(Unreadable::Damaged))?;
        let mut parts = stored::Parts::of(&bytes)?;
        let mut summary: Self = parts.next()?.ok_or(Unreadable::Damaged)?;
        summary.groups = parts.next()?.unwrap_or_default();
        let Some(Additions { step_numbers, departures, waiting }) = parts.next()? else {
            older::complete(&mut summary);
            return Ok(summary);
        };
        summary.series.iter_mut().zip(departures).for_each(|(series, own)| series.departures = own);
        Ok(Self { step_numbers, waiting, ..summary })
    }

    /// Says that a user chose its steps, which are then as good as marked.
    pub fn trust_steps(&mut self) {
        if self.steps == Steps::Found {
            self.steps = Steps::Marked;
        }
    }

    pub(crate) fn step_count(&self) -> f64 {
        self.steps_ns.len() as f64
    }

    pub(crate) fn mean_step_ns(&self) -> f64 {
        (self.steps_ns.iter().sum::<i64>() as f64 - self.aside_ns) / self.step_count()
    }

    /// What a sum over all ranks and steps is divided by.
    pub(crate) fn rank_steps(&self) -> f64 {
        self.ranks.len() as f64 * self.step_count()
    }

    pub(crate) fn step_numbers_of(&self, rank: u32) -> &[u32] {
        let group = self.groups.of_ranks.get(rank as usize).map_or(0, |&group| group as usize);
        self.step_numbers.get(group).map_or(&[], Vec::as_slice)
    }

    /// Those of the group whose median rank it has.
    pub(crate) fn step_numbers_of_series(&self, series: &Series) -> &[u32] {
        let dense = self.step_numbers.iter().find(|numbers| numbers.len() == series.steps.len());
        let of_ranks = || {
            let each = series.ranks.iter().map(|time| self.step_numbers_of(time.rank));
            each.max_by_key(|numbers| numbers.len())
        };
        dense.map(Vec::as_slice).or_else(of_ranks).unwrap_or_default()
    }

    /// The place of the compared step in which one of a group's `count` steps begins.
    pub(crate) fn step_at(&self, at: usize, count: usize) -> usize {
        at * self.steps_ns.len() / count
    }

    /// Makes it the summary of one step, which is the whole run.
    pub(crate) fn join_steps(&mut self) {
        (self.steps, self.steps_ns) = (Steps::None, vec![self.total_ns]);
        self.waiting.iter_mut().for_each(|waiting| waiting.unwaited_ns = None);
        for rank in self.ranks.iter_mut().filter(|rank| rank.role == Role::Stepping) {
            rank.role = Role::WithoutSteps;
        }
        for series in &mut self.series {
            series.steps.clear();
            series.departures.clear();
            for time in &mut series.ranks {
                let OutsideSteps { pieces, steady_ns, delay_ns } =
                    std::mem::take(&mut time.outside);
                time.pieces += pieces;
                time.steady_ns += steady_ns;
                time.delay_ns += delay_ns;
                time.delay_error_ns =
                    libm::hypot(time.delay_error_ns as f64, delay_ns as f64) as i64;
                time.delay_step = None;
            }
        }
    }

    /// Leaves out what ranks do only in their start-up and shut-down.
    pub(crate) fn keep_to_steps(&mut self) {
        self.series.iter_mut().for_each(|series| series.ranks.retain(|time| time.pieces > 0));
        self.series.retain(|series| !series.ranks.is_empty());
    }

    pub(crate) fn sort(&mut self) {
        self.series.sort_by(|a, b| (&a.region, a.kind).cmp(&(&b.region, b.kind)));
    }

    pub(crate) fn series(&self, (region, kind): &SeriesKey) -> Option<&Series> {
        let found = self.series.binary_search_by(|it| (&it.region, &it.kind).cmp(&(region, kind)));
        Some(&self.series[found.ok()?])
    }

    /// What a scenario of this run calls a region, or those that are compared as one, with the largest first.
    pub(crate) fn own_paths_of(&self, path: &str) -> Vec<String> {
        self.own_paths.get(path).cloned().unwrap_or_else(|| vec![path.to_owned()])
    }

    pub(crate) fn node_of(&self, rank: u32) -> u32 {
        self.ranks[rank as usize].node
    }
}

impl Series {
    pub fn visits(&self) -> Visits {
        self.weighed.unwrap_or_else(|| Visits {
            steps: self.steps.len() as f64,
            ns: self.steps.iter().map(|step| step.ns).sum::<i64>() as f64,
            pieces: self.steps.iter().map(|step| step.pieces).sum::<u64>() as f64,
        })
    }

    pub fn of(&self, rank: u32) -> Option<&RankTime> {
        Some(&self.ranks[self.ranks.binary_search_by_key(&rank, |time| time.rank).ok()?])
    }
}
