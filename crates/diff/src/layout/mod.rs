//! `layout`: how to split ranks among a coupled job's components.
//!
//! The recordings show how each of the [`parts`] of a component's time [scales](scaling). A split is then a replay of the
//! first recording with each component's times scaled so, which keeps who waits for whom. A [`LayoutSearch`] asks
//! for such replays in batches, and does no I/O. Where the recordings allow another reading, it searches under that too.

mod components;
mod delays;
mod notes;
mod pairing;
mod parts;
mod planes;
mod ranks;
mod scaling;
mod search;
mod shared_work;
mod slow_nodes;
mod times;

use itertools::Itertools;
use ripplecast_sim::Scenario;
use ripplecast_trace::words::{count, counted, time};
use ripplecast_trace::{MAX_RANKS, Nanos};
use ripplecast_wire::{Layout, LayoutComponent, LayoutRange, LayoutRecording, Talk};

pub use self::components::Recording;
use self::delays::Delays;
use self::pairing::Guess;
use self::planes::Free;
use self::search::{Doubt, Search};
use self::shared_work::SharedWork;
use self::slow_nodes::Verdict;
use self::times::Time;
use crate::summary::Steps;

/// A range of over this share of the length is worth another recording.
const WIDE: f64 = 0.05;

/// The search under another reading.
struct Rival {
    search: Search,
    /// Its best split with its total. The search then goes on to predict the chosen one.
    best: Option<(Vec<u32>, i64)>,
}

pub struct LayoutSearch {
    recordings: Vec<Recording>,
    guesses: Vec<Guess>,
    /// Of each recording.
    delays: Vec<Delays>,
    shared: Vec<SharedWork>,
    likeliest: Search,
    rivals: Vec<Rival>,
    /// For each component, the least and the most ranks that were recorded.
    sizes: Vec<[u32; 2]>,
    /// Those that were recorded in several sizes.
    free: Vec<Free>,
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
        let guesses = pairing::agree(&mut recordings)?;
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
        let start = match split {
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
                split
            }
            None => evenly(own_split, &free, ranks)?,
        };
        let delays = Vec::from_iter((0..recordings.len()).map(|at| Delays::new(&recordings, at)));
        let shared = SharedWork::all_in(&recordings);
        recordings.iter_mut().for_each(|own| own.talk = Talk::default());
        let may_be = |is_pooled| shared.iter().any(|it| it.is_open && it.is_pooled != is_pooled);
        let mut components = recordings.iter().flat_map(|own| &own.components);
        let doubts = [
            (Doubt::Delays, delays[0].are_open()),
            (
                Doubt::SlowNodes,
                components.any(|it| it.slow.is_some() && it.verdict == Verdict::Open),
            ),
            (Doubt::Pooled(true), may_be(true)),
            (Doubt::Pooled(false), may_be(false)),
        ];
        let moving = if is_given { &[] } else { &free[..] };
        let search =
            |doubt| Search::new(recordings.clone(), (&delays[0], &shared, doubt), (&start, moving));
        let rivals = doubts.into_iter().filter(|doubt| doubt.1);
        let rivals = rivals.map(|(doubt, _)| Rival { search: search(Some(doubt)), best: None });
        let (rivals, likeliest) = (rivals.collect(), search(None));
        Ok(Self { recordings, guesses, delays, shared, likeliest, rivals, sizes, free, is_given })
    }

    /// The next replays of the first recording, or none once it [has its answer](Self::answer).
    pub fn replays(&self) -> Option<Vec<Scenario>> {
        let all = [&self.likeliest].into_iter().chain(self.rivals.iter().map(|it| &it.search));
        all.filter_map(Search::replays).reduce(|all, more| [all, more].concat())
    }

    /// Takes the time that each of the [replays](Self::replays) takes off the first recording.
    pub fn add(&mut self, mut gains_ns: &[i64]) {
        let rivals = self.rivals.iter_mut().map(|rival| &mut rival.search);
        for search in [&mut self.likeliest].into_iter().chain(rivals) {
            let count = search.replays().map_or(0, |all| all.len());
            search.add(gains_ns.split_off(..count).expect("each replay has a gain"));
        }
        let Some((chosen, _)) = self.likeliest.outcome() else { return };
        for Rival { search, best } in self.rivals.iter_mut().filter(|rival| rival.best.is_none()) {
            if let Some((split, totals_ns)) = search.outcome() {
                *best = Some((split.to_vec(), totals_ns[0]));
                search.predict(chosen);
            }
        }
    }

    /// The replay that the answer rests on.
    pub fn chosen(&self) -> Scenario {
        self.likeliest.scenario_of(self.outcome().0, 0)
    }

    fn outcome(&self) -> (&[u32], &[i64]) {
        self.likeliest.outcome().expect("the search has ended")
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
        let rivals = self.rivals.iter().filter_map(|rival| rival.search.outcome());
        let readings = rivals.map(|it| it.1).chain([totals_ns]);
        let [least_ns, most_ns] = readings.fold([total_ns; 2], |[least_ns, most_ns], own| {
            [least_ns.min(own[1]), most_ns.max(own[2])]
        });
        let ends_ns = [
            steps_ns(least_ns + open_ns[0]) / (1. + most_miss),
            steps_ns(most_ns + open_ns[1]) * (1. + most_miss),
        ];
        let ends_ns = ends_ns.map(|ns| Nanos(first.outside_ns + ns as i64));
        let mut first_rank = 0;
        let names = first.names();
        let components = Vec::from_iter(names.iter().cloned().enumerate().map(|(at, name)| {
            let (ranks, steps) = (split[at], first.components[at].steps_ns.len().max(1) as f64);
            first_rank += ranks;
            let [compute_ns, calls_ns] = [&[Time::Compute][..], &[Time::Calls, Time::Files]]
                .map(|times| Nanos((self.likeliest.parts.own_ns(at, times, split) / steps) as i64));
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
        let is_wide = (most_ns - least_ns) as f64 > WIDE * steps_ns(total_ns)
            && !recordings.iter().any(|own| own.split == split);
        let to_record = (is_wide || !outside.is_empty()).then(|| split.to_vec());

        let mut notes = self.fault_notes(&names);
        notes.extend(self.scaling_notes(&names));
        notes.extend(self.doubt_notes(&names));
        notes.extend(self.guess_notes(&names));
        if to_record.is_some() {
            let cause = match outside[..] {
                [] => "The recordings lie far from this split".to_owned(),
                _ => {
                    format!("This split lies outside the recorded sizes of {}", outside.join(", "))
                }
            };
            notes.push(format!("{cause}, which widens the range. A recording of a few steps with the split {} would narrow it.", split.iter().join(",")));
        }
        notes.push(format!(
            "Each component's compute, calls and file calls are scaled as the recordings show, in a replay of {} on its nodes. The model must allow those numbers of ranks. \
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
