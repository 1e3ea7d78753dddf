//! What is kept of a trace when its events have gone: its times by region and rank, and by region and step.
//!
//! These types are a [stored](crate::stored) layout, so they hold none of another crate's.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::once::Growth;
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
    /// The step group whose steps were chosen for a comparison.
    #[serde(skip)]
    pub(crate) group: u32,
    /// What was [taken out](crate::once) of its steps for a comparison.
    #[serde(skip)]
    pub(crate) set_aside_ns: i64,
    /// Of the newer run in a comparison: what may grow with the number of steps.
    #[serde(skip)]
    pub(crate) growth: Growth,
    /// Sentences on what was done to it for a comparison.
    #[serde(skip)]
    pub(crate) notes: Vec<String>,
    /// Its own paths of the regions that were given the other run's.
    #[serde(skip)]
    pub(crate) own_paths: BTreeMap<String, String>,
}

/// The step groups, with the main one first. A summary of release 0.5 has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Groups {
    pub steps_ns: Vec<Vec<i64>>,
    pub of_ranks: Vec<u32>,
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
    #[serde(skip)]
    pub once: OnceShares,
}

/// The shares of a series in the steps that were [set aside](crate::once).
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct OnceShares {
    /// Of the time that a replay at another pace changes.
    pub steady: f64,
    pub delays: f64,
    /// The ranks' sums still have these.
    pub pieces: f64,
}

/// Sums over all steps. An error is a sum's standard deviation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
        zstd::bulk::compress(&stored::encode(&(self, &self.groups)), 1)
            .expect("memory takes any bytes")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Unreadable> {
        let bytes = zstd::decode_all(bytes).or(Err(Unreadable::Damaged))?;
        let (summary, groups) = stored::decode_with_addition(&bytes)?;
        Ok(Self { groups, ..summary })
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
        self.steps_ns.iter().sum::<i64>() as f64 / self.step_count()
    }

    /// Makes it the summary of one step, which is the whole run.
    pub(crate) fn join_steps(&mut self) {
        (self.steps, self.steps_ns) = (Steps::None, vec![self.total_ns]);
        for rank in self.ranks.iter_mut().filter(|rank| rank.role == Role::Stepping) {
            rank.role = Role::WithoutSteps;
        }
        for series in &mut self.series {
            series.steps.clear();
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

    /// What a scenario of this run calls a region.
    pub(crate) fn own_path(&self, path: &str) -> String {
        self.own_paths.get(path).map_or(path, String::as_str).to_owned()
    }

    pub(crate) fn node_of(&self, rank: u32) -> u32 {
        self.ranks[rank as usize].node
    }
}

impl Series {
    pub fn of(&self, rank: u32) -> Option<&RankTime> {
        Some(&self.ranks[self.ranks.binary_search_by_key(&rank, |time| time.rank).ok()?])
    }
}
