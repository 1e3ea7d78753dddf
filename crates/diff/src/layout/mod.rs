//! `layout`: how to split ranks among a coupled job's components.
//!
//! The recordings show how each of the [`parts`] of a component's time [scales](scaling). A split is then a replay of the
//! first recording with each component's times scaled so, which keeps who waits for whom. A [`LayoutSearch`] asks
//! for such replays in batches, and does no I/O.

mod components;
mod faults;
mod notes;
mod parts;
mod planes;
mod ranks;
mod scaling;
mod times;

use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_sim::Scenario;
use ripplecast_trace::words::{count, counted, time};
use ripplecast_trace::{MAX_RANKS, Nanos};
use ripplecast_wire::{Layout, LayoutComponent, LayoutRange, LayoutRecording};

pub use self::components::Recording;
use self::parts::{Factors, Parts};
use self::planes::{Free, Plane};
use self::times::Time;
use crate::summary::Steps;

const MOST_ROUNDS: usize = 8;
/// With no more free components than this, the search ends by trying each move of one rank.
const FEW_COMPONENTS: usize = 4;
/// A slope comes from a replay in which one component takes so much longer.
const NUDGE: f64 = 0.02;
/// A range of over this share of the length is worth another recording.
const WIDE: f64 = 0.05;

enum Stage {
    /// So many rounds have gone before this split's, which has a replay for each slope too.
    Slopes(usize, Vec<u32>),
    Neighbours(Vec<Vec<u32>>),
    /// The split, its two ends, and that of each recording.
    Last(Vec<u32>),
    Done(Vec<u32>, Vec<i64>),
}

pub struct LayoutSearch {
    recordings: Vec<Recording>,
    parts: Parts,
    /// For each component, the least and the most ranks that were recorded.
    sizes: Vec<[u32; 2]>,
    /// Those that were recorded in several sizes.
    free: Vec<Free>,
    planes: Vec<Plane>,
    totals_ns: BTreeMap<Vec<u32>, i64>,
    stage: Stage,
    is_given: bool,
}

impl LayoutSearch {
    /// Looks for the best split of some `ranks`, unless a `split` is given. An error has its cause and its cure.
    pub fn new(
        mut recordings: Vec<Recording>,
        ranks: Option<u32>,
        split: Option<Vec<u32>>,
    ) -> Result<Self, String> {
        if recordings.is_empty() {
            return Err("no trace is given; give two recordings or more of one coupled job".into());
        }
        let sum = split.iter().flatten().copied().map(u64::from).sum::<u64>();
        if sum.max(ranks.unwrap_or(0).into()) > MAX_RANKS.into() {
            return Err(format!("a job has at most {}; ask for fewer", counted(MAX_RANKS, "rank")));
        }
        Recording::agree(&mut recordings)?;
        let first = &recordings[0];
        let (trace, components) = (&first.trace, first.in_words());
        if recordings.len() == 1 {
            return Err(format!(
                "{trace} has {components}, but one recording does not show how they scale; add one with other numbers of ranks"
            ));
        }
        let (own_split, components_count) = (first.split(), first.components.len());
        let sizes = Vec::from_iter((0..components_count).map(|at| {
            let each = recordings.iter().map(|own| own.split()[at]);
            each.fold([u32::MAX, 0], |[least, most], ranks| [least.min(ranks), most.max(ranks)])
        }));
        // A component that barely scales would be cut to one rank, on which it may not even fit.
        let own_ranks: u32 = own_split.iter().sum();
        let shrinks = (f64::from(ranks.unwrap_or(own_ranks)) / f64::from(own_ranks)).min(1.) / 2.;
        let varied = sizes.iter().enumerate().filter(|(_, [least, most])| least < most);
        let free = Vec::from_iter(varied.map(|(component, &[least, _])| Free {
            component,
            least_ranks: ((f64::from(least) * shrinks) as u32).max(1),
        }));
        if free.is_empty() {
            return Err(format!(
                "all the recordings have {components}, so they do not show how those scale; add one with other numbers of ranks. \
                 If one of those is several models, mark each model's work with a region of its own"
            ));
        }
        let is_given = split.is_some();
        let stage = match split {
            Some(split) => {
                if split.len() != components_count || split.contains(&0) {
                    return Err(format!(
                        "the job has {components}; give the split one number of ranks for each, of 1 or more"
                    ));
                } else if let Some(ranks) = ranks.filter(|&ranks| u64::from(ranks) != sum) {
                    return Err(format!(
                        "the split has {}, not {}; leave one of them out",
                        counted(sum, "rank"),
                        count(ranks)
                    ));
                }
                Stage::Last(split)
            }
            None => Stage::Slopes(0, evenly(own_split, &free, ranks)?),
        };
        let mut search = Self {
            parts: Parts::new(&recordings),
            recordings,
            sizes,
            free,
            planes: Vec::new(),
            totals_ns: BTreeMap::new(),
            stage,
            is_given,
        };
        // No job is shorter than any of its components' own time.
        let alone = |at| Plane {
            constant_ns: 0.,
            weights: (0..components_count).map(|it| f64::from(it == at)).collect(),
        };
        search.planes = (0..components_count).map(alone).collect();
        if let Stage::Slopes(_, split) = &search.stage {
            search.stage = Stage::Slopes(0, search.lowest(split));
        }
        Ok(search)
    }

    fn own_ns(&self, component: usize, split: &[u32]) -> f64 {
        self.parts.own_ns(component, &Time::ALL, split)
    }

    fn lowest(&self, from: &[u32]) -> Vec<u32> {
        planes::lowest(&self.planes, (from.to_vec(), &self.free), |at, split| {
            self.own_ns(at, split)
        })
    }

    fn factors(&self, split: &[u32], reading: usize) -> Factors {
        self.parts.factors(split, reading)
    }

    fn scenario(&self, factors: &Factors) -> Scenario {
        self.parts.scenario(&self.recordings[0], factors)
    }

    /// The next replays of the first recording, or none once it [has its answer](Self::answer).
    pub fn replays(&self) -> Option<Vec<Scenario>> {
        let all = match &self.stage {
            Stage::Slopes(_, split) => {
                let own = self.factors(split, 0);
                let nudged = |at| self.parts.nudged(&own, at, 1. + NUDGE);
                [own.clone()].into_iter().chain((0..split.len()).map(nudged)).collect()
            }
            Stage::Neighbours(splits) => splits.iter().map(|it| self.factors(it, 0)).collect(),
            Stage::Last(split) => {
                let others = self.recordings.iter().map(|it| self.factors(&it.split(), 0));
                Vec::from_iter((0..3).map(|reading| self.factors(split, reading)).chain(others))
            }
            Stage::Done(..) => return None,
        };
        Some(all.iter().map(|it| self.scenario(it)).collect())
    }

    /// Takes the time that each of the [replays](Self::replays) takes off the first recording.
    pub fn add(&mut self, gains_ns: &[i64]) {
        let totals_ns = Vec::from_iter(gains_ns.iter().map(|ns| self.recordings[0].total_ns - ns));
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

    /// The replay that the answer rests on.
    pub fn chosen(&self) -> Scenario {
        self.scenario(&self.factors(self.outcome().0, 0))
    }

    fn outcome(&self) -> (&[u32], &[i64]) {
        let Stage::Done(split, totals_ns) = &self.stage else { panic!("the search has not ended") };
        (split, totals_ns)
    }

    /// Takes the range of the [chosen](Self::chosen) scenario's own run, if it has one.
    pub fn answer(&self, run_range_ns: Option<[Nanos; 2]>) -> Layout {
        let ((split, totals_ns), first) = (self.outcome(), &self.recordings[0]);
        let total_ns = totals_ns[0];
        let replayed_ns = totals_ns[3..].iter().copied();
        let recordings =
            Vec::from_iter(self.recordings.iter().zip(replayed_ns).map(|(own, ns)| {
                LayoutRecording {
                    trace: own.trace.clone(),
                    split: own.split(),
                    total_ns: Nanos(own.total_ns),
                    replayed_ns: Nanos(ns),
                }
            }));
        // What the replays miss of the recordings' steps, they may miss here.
        let steps_ns = |total_ns: i64| (total_ns - first.outside_ns).max(1) as f64;
        let miss = |it: &LayoutRecording| {
            (steps_ns(it.total_ns.0) / steps_ns(it.replayed_ns.0) - 1.).abs()
        };
        let most_miss = recordings.iter().map(miss).fold(0., f64::max);
        let open_ns = run_range_ns.map_or([0; 2], |ends| ends.map(|ns| ns.0 - total_ns));
        let ends_ns = [(1, 1. / (1. + most_miss)), (2, 1. + most_miss)].map(|(at, factor)| {
            Nanos(first.outside_ns + (steps_ns(totals_ns[at] + open_ns[at - 1]) * factor) as i64)
        });
        let mut first_rank = 0;
        let names = first.names();
        let components = Vec::from_iter(names.iter().cloned().enumerate().map(|(at, name)| {
            let (ranks, steps) = (split[at], first.components[at].steps_ns.len().max(1) as f64);
            first_rank += ranks;
            let [compute_ns, calls_ns] = [&[Time::Compute][..], &[Time::Calls, Time::Files]]
                .map(|times| Nanos((self.parts.own_ns(at, times, split) / steps) as i64));
            let recorded_ranks = self.sizes[at];
            LayoutComponent {
                name,
                first_rank: first_rank - ranks,
                ranks,
                recorded_ranks,
                compute_ns,
                calls_ns,
            }
        }));
        let is_outside = |it: &&LayoutComponent| {
            !(it.recorded_ranks[0]..=it.recorded_ranks[1]).contains(&it.ranks)
        };
        let outside = Vec::from_iter(components.iter().filter(is_outside).map(|it| &*it.name));
        let is_wide = (totals_ns[2] - totals_ns[1]) as f64 > WIDE * steps_ns(total_ns);
        let to_record = (is_wide || !outside.is_empty()).then(|| split.to_vec());

        let mut notes = self.fault_notes(&names);
        if to_record.is_some() {
            let cause = match outside[..] {
                [] => "The recorded sizes lie far from this split".to_owned(),
                _ => {
                    format!("This split lies outside the recorded sizes of {}", outside.join(", "))
                }
            };
            notes.push(format!("{cause}, which widens the range. A recording of a few steps with the split {} would narrow it.", split.iter().join(",")));
        }
        notes.extend(self.scaling_notes(&names));
        notes.push(format!(
            "Each component's compute, calls and file calls are scaled as the recordings show, in a replay of {}. The model must allow those numbers of ranks. \
             Such replays miss the recordings by up to {:.1}%, which the range includes.",
            first.trace,
            100. * most_miss
        ));
        Layout {
            answer: self.verdict(&components, Nanos(total_ns), ends_ns),
            ranks: first_rank,
            components,
            total_ns: Nanos(total_ns),
            range: LayoutRange { total_ns: ends_ns },
            scenario: self.chosen().words(),
            recordings,
            to_record,
            notes,
        }
    }

    fn verdict(
        &self,
        components: &[LayoutComponent],
        total_ns: Nanos,
        [least, most]: [Nanos; 2],
    ) -> String {
        let first = &self.recordings[0];
        let split =
            components.iter().map(|it| format!("{} for {}", count(it.ranks), it.name)).join(", ");
        let ranks = counted(components.iter().map(|it| it.ranks).sum::<u32>(), "rank");
        let lead = match self.is_given {
            true => format!("With {ranks} split into {split}, the"),
            false => format!("The best split of {ranks} is {split}. The"),
        };
        let steps = |total_ns: Nanos| time(total_ns - Nanos(first.outside_ns));
        format!(
            "{lead} {} of {} would take {} ({} to {}), where the split {} took {}.",
            if first.steps == Steps::None { "run" } else { "steps" },
            first.trace,
            steps(total_ns),
            steps(least),
            steps(most),
            first.split().iter().join(","),
            steps(Nanos(first.total_ns))
        )
    }
}

/// Deals the ranks that the other components leave evenly to the `free` ones.
fn evenly(mut split: Vec<u32>, free: &[Free], ranks: Option<u32>) -> Result<Vec<u32>, String> {
    let ranks = ranks.unwrap_or(split.iter().sum());
    free.iter().for_each(|it| split[it.component] = it.least_ranks);
    let least: u32 = split.iter().sum();
    let left = ranks.checked_sub(least).ok_or_else(|| {
        format!("the components need {}, since one that was recorded in one size keeps that; ask for more, or give a split", counted(least, "rank"))
    })?;
    let parts = free.len() as u32;
    (0..).zip(free).for_each(|(part, it)| {
        split[it.component] += left / parts + u32::from(part < left % parts)
    });
    Ok(split)
}
