//! Looks for the best split under one reading of the recordings.

use std::collections::BTreeMap;

use ripplecast_sim::Scenario;

use super::components::Recording;
use super::delays::Delays;
use super::parts::{Factors, Parts};
use super::planes::{self, Free, Plane};
use super::shared_work::SharedWork;
use super::slow_nodes::Verdict;
use super::times::Time;

const MOST_ROUNDS: usize = 8;
/// With no more free components than this, the search ends by trying each move of one rank.
const FEW_COMPONENTS: usize = 4;
/// A slope comes from a replay in which one component takes so much longer.
const NUDGE: f64 = 0.02;

/// A reading that is not the likeliest, but that the recordings allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Doubt {
    /// The open delays are work if they were taken for stalls, and stalls if for work.
    Delays,
    /// The nodes that are slow in all recordings are faulty.
    SlowNodes,
    /// All the open shared work is divided among its components' ranks, or else none of it.
    Pooled(bool),
}

enum Stage {
    /// So many rounds have gone before this split's, which has a replay for each slope too.
    Slopes(usize, Vec<u32>),
    Neighbours(Vec<Vec<u32>>),
    /// The split, its two ends, and those that are checked.
    Last(Vec<u32>),
    Done(Vec<u32>, Vec<i64>),
}

pub(super) struct Search {
    pub doubt: Option<Doubt>,
    first: Recording,
    delays: Delays,
    pub parts: Parts,
    free: Vec<Free>,
    /// The recordings' splits. Their replays show how far the likeliest reading misses.
    checked: Vec<Vec<u32>>,
    planes: Vec<Plane>,
    totals_ns: BTreeMap<Vec<u32>, i64>,
    stage: Stage,
}

impl Search {
    /// It begins at a split, and moves ranks between the `free` components.
    pub fn new(
        mut recordings: Vec<Recording>,
        (delays, shared, doubt): (&Delays, &[SharedWork], Option<Doubt>),
        (split, free): (&[u32], &[Free]),
    ) -> Self {
        if doubt == Some(Doubt::SlowNodes) {
            let all = recordings.iter_mut().flat_map(|own| &mut own.components);
            all.filter(|own| own.verdict == Verdict::Open)
                .for_each(|own| own.verdict = Verdict::Fault);
        }
        let is_pooled = |work: &&SharedWork| match doubt {
            Some(Doubt::Pooled(is_pooled)) if work.is_open => is_pooled,
            _ => work.is_pooled,
        };
        // No job is shorter than any of its components' own time.
        let alone = |at| Plane {
            constant_ns: 0.,
            weights: (0..split.len()).map(|it| f64::from(it == at)).collect(),
        };
        let mut search = Self {
            doubt,
            delays: delays.clone(),
            parts: Parts::new(&recordings, shared.iter().filter(is_pooled).cloned().collect()),
            free: free.to_vec(),
            checked: recordings.iter().filter(|_| doubt.is_none()).map(Recording::split).collect(),
            first: recordings.swap_remove(0),
            planes: (0..split.len()).map(alone).collect(),
            totals_ns: BTreeMap::new(),
            stage: Stage::Last(split.to_vec()),
        };
        if !free.is_empty() {
            search.stage = Stage::Slopes(0, search.lowest(split));
        }
        search
    }

    fn own_ns(&self, component: usize, split: &[u32]) -> f64 {
        self.parts.own_ns(component, &Time::ALL, split)
    }

    fn lowest(&self, from: &[u32]) -> Vec<u32> {
        planes::lowest(&self.planes, (from.to_vec(), &self.free), |at, split| {
            self.own_ns(at, split)
        })
    }

    fn scenario(&self, split: &[u32], factors: &Factors) -> Scenario {
        let kept = self.delays.kept(split, self.doubt == Some(Doubt::Delays));
        self.parts.scenario(&self.first, factors, kept)
    }

    /// `end` is an index into what a curve gives.
    pub fn scenario_of(&self, split: &[u32], end: usize) -> Scenario {
        self.scenario(split, &self.parts.factors(split, end))
    }

    /// The next replays of the first recording, or none once it has its [outcome](Self::outcome).
    pub fn replays(&self) -> Option<Vec<Scenario>> {
        Some(match &self.stage {
            Stage::Slopes(_, split) => {
                let own = self.parts.factors(split, 0);
                let nudged = (0..split.len()).map(|at| self.parts.nudged(&own, at, 1. + NUDGE));
                [own.clone()]
                    .into_iter()
                    .chain(nudged)
                    .map(|it| self.scenario(split, &it))
                    .collect()
            }
            Stage::Neighbours(splits) => splits.iter().map(|it| self.scenario_of(it, 0)).collect(),
            Stage::Last(split) => {
                let others = self.checked.iter().map(|it| self.scenario_of(it, 0));
                (0..3).map(|end| self.scenario_of(split, end)).chain(others).collect()
            }
            Stage::Done(..) => return None,
        })
    }

    /// Takes the time that each of the replays takes off the first recording.
    pub fn add(&mut self, gains_ns: &[i64]) {
        let totals_ns = Vec::from_iter(gains_ns.iter().map(|ns| self.first.total_ns - ns));
        self.stage = match std::mem::replace(&mut self.stage, Stage::Neighbours(Vec::new())) {
            Stage::Slopes(round, split) => {
                let own_ns = Vec::from_iter((0..split.len()).map(|at| self.own_ns(at, &split)));
                let slope = |(total_ns, own_ns): (&i64, &f64)| {
                    (total_ns - totals_ns[0]) as f64 / (NUDGE * own_ns.max(1.))
                };
                let weights = Vec::from_iter(totals_ns[1..].iter().zip(&own_ns).map(slope));
                let constant_ns = weights
                    .iter()
                    .zip(own_ns)
                    .fold(totals_ns[0] as f64, |ns, (weight, own_ns)| ns - weight * own_ns);
                self.planes.push(Plane { constant_ns, weights });
                self.totals_ns.insert(split, totals_ns[0]);
                let (best, next) = (self.best(), self.lowest(&self.best()));
                if round + 1 < MOST_ROUNDS && !self.totals_ns.contains_key(&next) {
                    Stage::Slopes(round + 1, next)
                } else {
                    let near = planes::moves(&best, &self.free, 1)
                        .filter(|_| self.free.len() <= FEW_COMPONENTS);
                    Stage::Neighbours(near.filter(|it| !self.totals_ns.contains_key(it)).collect())
                }
            }
            Stage::Neighbours(splits) => {
                self.totals_ns.extend(splits.into_iter().zip(totals_ns));
                Stage::Last(self.best())
            }
            Stage::Last(split) => Stage::Done(split, totals_ns),
            done @ Stage::Done(..) => done,
        };
    }

    fn best(&self) -> Vec<u32> {
        self.totals_ns.iter().min_by_key(|it| it.1).expect("a split has been replayed").0.clone()
    }

    /// Its split, and the totals of its last replays.
    pub fn outcome(&self) -> Option<(&[u32], &[i64])> {
        let Stage::Done(split, totals_ns) = &self.stage else { return None };
        Some((split, totals_ns))
    }

    /// Goes on to predict a split, unless that is its own.
    pub fn predict(&mut self, split: &[u32]) {
        if self.outcome().is_none_or(|own| own.0 != split) {
            self.stage = Stage::Last(split.to_vec());
        }
    }
}
