//! What a `layout` says beside its figures.

use itertools::Itertools;
use ripplecast_trace::Nanos;
use ripplecast_trace::words::{counted, time};

use super::pairing::Guess;
use super::parts::listed;
use super::search::Doubt;
use super::shared_work::SharedWork;
use super::slow_nodes::Verdict;
use super::times::Time;
use super::{LayoutSearch, Rival};

/// More ranks were no help if they left so much of the time.
const NO_QUICKER: f64 = 0.97;
/// Delays and shared work are named from this share of the steps.
const NAMED: f64 = 0.05;
/// Another reading is named if it moves the time by this share.
const MATTERS: f64 = 0.02;
const NAMED_RANK_BYTES: usize = 40;

impl LayoutSearch {
    /// On the faults in the recordings.
    pub(super) fn fault_notes(&self, names: &[String]) -> Vec<String> {
        let (mut notes, first) = (Vec::new(), &self.recordings[0]);
        for (at, own) in self.recordings.iter().enumerate() {
            for (component, name) in own.components.iter().zip(names) {
                let Some((slow, _)) = &component.slow else { continue };
                let reading = match component.verdict {
                    Verdict::Fault => {
                        "Another recording has no such part, so this is taken out as a fault. If it is \
                         their share of the work, the time lies higher in the range"
                    }
                    Verdict::Work => {
                        "Another recording has such a part on other ranks than whole nodes, so this is their share of the work"
                    }
                    Verdict::Open => "This is taken for their share of the work",
                };
                notes.push(format!(
                    "In {}, {name} computed {:.0}% longer on {} than elsewhere. {reading}.",
                    own.trace,
                    100. * (slow.ratio - 1.),
                    slow.hosts
                ));
            }
            let least_ns = NAMED * (first.total_ns - first.outside_ns) as f64;
            if let Some((rank, ns)) = own.most_delayed.filter(|most| most.1.0 as f64 > least_ns) {
                let (trace, lost) = (&own.trace, time(ns));
                let stay = if at == 0 { ", but stay in the replay" } else { "" };
                notes.push(match self.delays[at].has_work(own.component_of(rank)) {
                    true => format!(
                        "In {trace}, rank {rank} took {lost} longer than its peers in some steps. What scales in \
                         the other recordings too is taken for work. Stalls do not count in how it scales{stay}."
                    ),
                    false => format!(
                        "In {trace}, rank {rank} lost {lost} to delays, which `diagnose` explains. They do not count in how it scales{stay}."
                    ),
                });
            }
        }
        notes
    }

    /// On the other readings that would change the answer.
    pub(super) fn doubt_notes(&self, names: &[String]) -> Vec<String> {
        let (first, (chosen, totals_ns)) = (&self.recordings[0], self.outcome());
        let steps = |total_ns: i64| time(Nanos(total_ns - first.outside_ns));
        let least_ns = (MATTERS * (totals_ns[0] - first.outside_ns) as f64) as i64;
        let note = |Rival { search, best }: &Rival| {
            let ((best, best_ns), total_ns) = (best.as_ref()?, search.outcome()?.1[0]);
            let is_better = total_ns - best_ns > least_ns && best != chosen;
            let (reading, cure) = match search.doubt? {
                Doubt::Delays => (
                    format!(
                        "The other recordings do not show whether some delays in {} keep their length or are work that ranks share. Read the other way",
                        first.trace
                    ),
                    "A recording of this split with as many steps",
                ),
                Doubt::SlowNodes => {
                    ("If those nodes were slow instead".to_owned(), "A recording on other nodes")
                }
                Doubt::Pooled(is_pooled) => {
                    let open =
                        self.shared.iter().filter(|it| it.is_open && it.is_pooled != is_pooled);
                    let (whose, regions) =
                        self.in_words(open.max_by_key(|it| self.rank_ns(it) as i64)?, names);
                    let reading = match is_pooled {
                        true => format!(
                            "If the work in {regions} is divided among the ranks of {whose} together"
                        ),
                        false => {
                            format!("If {whose} each have their own work in {regions} instead")
                        }
                    };
                    (reading, "A recording in another proportion")
                }
            };
            let better = match is_better {
                true => {
                    format!(", and the best is {} at {}", best.iter().join(","), steps(*best_ns))
                }
                false => String::new(),
            };
            (is_better || (total_ns - totals_ns[0]).abs() > least_ns).then(|| {
                format!("{reading}, this split takes {}{better}. The range holds both readings. {cure} would tell.", steps(total_ns))
            })
        };
        self.rivals.iter().filter_map(note).collect()
    }

    /// On the components that the recordings leave open.
    pub(super) fn guess_notes(&self, names: &[String]) -> Vec<String> {
        let first = &self.recordings[0];
        let note = |guess: &Guess| match guess {
            Guess::Teams { teams, are_models } => {
                let mut ranks = listed(&teams[0]);
                if let Some(end) = ranks.get(NAMED_RANK_BYTES..).and_then(|rest| rest.find(',')) {
                    ranks.replace_range(NAMED_RANK_BYTES + end.., " and more");
                }
                let reading = match are_models {
                    true => {
                        "so many models. If they are parts of one, add up their ranks".to_owned()
                    }
                    false => format!(
                        "one model, {}, and keep their proportion. If they are several, mark each model's work with a region of its own",
                        names[first.component_of(teams[0][0])]
                    ),
                };
                format!(
                    "In {}, {} with the same regions keep to themselves, such as ranks {ranks}. They are taken for {reading}.",
                    first.trace,
                    counted(teams.len() as u64, "group")
                )
            }
            Guess::Order { rank, trace, name } => format!(
                "The component {name} of {trace} is taken for {}, though their regions differ. If it is another model, the answer does not hold.",
                names[first.component_of(*rank)]
            ),
        };
        self.guesses.iter().map(note).collect()
    }

    /// One rank's time in some shared work.
    fn rank_ns(&self, work: &SharedWork) -> f64 {
        let own = &self.recordings[0].components[work.components[0]];
        work.paths.iter().map(|path| own.mean_ns(path)).sum()
    }

    /// Its components, and its regions.
    fn in_words(&self, work: &SharedWork, names: &[String]) -> (String, String) {
        let regions = work.name(&self.recordings[0]).unwrap_or_else(|| "some regions".to_owned());
        (work.components.iter().map(|&at| &names[at]).join(" and "), regions)
    }

    /// On how the components scale.
    pub(super) fn scaling_notes(&self, names: &[String]) -> Vec<String> {
        let (mut notes, first) = (Vec::new(), &self.recordings[0]);
        let parts = &self.likeliest.parts;
        for work in &parts.shared {
            if self.rank_ns(work) > NAMED * (first.total_ns - first.outside_ns) as f64 {
                let (whose, regions) = self.in_words(work, names);
                notes.push(format!(
                    "The ranks of {whose} take as long in {regions}, so that work is scaled with their sum."
                ));
            }
        }
        let is_no_quicker = |&at: &usize| {
            let splits = self.recordings.iter().map(|own| own.split());
            let ends = splits.minmax_by_key(|split| split[at]).into_option();
            let own_ns = |split| parts.own_ns(at, &[Time::Compute, Time::Files], split);
            ends.as_ref().is_some_and(|(least, most)| own_ns(most) > NO_QUICKER * own_ns(least))
        };
        let free = || self.free.iter().map(|free| free.component);
        let stuck = free().filter(is_no_quicker).map(|at| &names[at]).join(", ");
        notes.extend((!stuck.is_empty()).then(|| {
            format!("More ranks did not shorten the compute of {stuck}. If the recordings solve problems of different sizes, the answer does not hold.")
        }));
        for (at, (name, ranks)) in names.iter().zip(first.split()).enumerate() {
            if !self.is_given && !free().contains(&at) {
                let ranks = counted(ranks, "rank");
                notes.push(format!(
                    "All the recordings give {name} {ranks}, so the search keeps that."
                ));
            }
        }
        notes
    }
}
