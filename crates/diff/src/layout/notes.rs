//! What a `layout` says beside its figures.

use itertools::Itertools;
use ripplecast_trace::words::{counted, time};

use super::LayoutSearch;
use super::times::Time;

/// More ranks were no help if they left so much of the time.
const NO_QUICKER: f64 = 0.97;
/// Delays and shared work are named from this share of the steps.
const NAMED: f64 = 0.05;

impl LayoutSearch {
    /// On the faults in the recordings.
    pub(super) fn fault_notes(&self, names: &[String]) -> Vec<String> {
        let (mut notes, first) = (Vec::new(), &self.recordings[0]);
        for (at, own) in self.recordings.iter().enumerate() {
            for (component, name) in own.components.iter().zip(names) {
                let Some((slow, _)) = &component.slow else { continue };
                let reading = match component.mended() {
                    Some(_) => {
                        "Another recording has no such nodes, so this is taken out as a fault. If it is \
                         their share of the work, the time lies higher in the range"
                    }
                    None => {
                        "This is taken for their share of the work. If the nodes were slow, record again"
                    }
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
                notes.push(format!(
                    "In {}, rank {rank} lost {} to delays, which `diagnose` explains. They do not count in how it scales{}.",
                    own.trace,
                    time(ns),
                    if at == 0 { ", but stay in the replay" } else { "" }
                ));
            }
        }
        notes
    }

    /// On how the components scale.
    pub(super) fn scaling_notes(&self, names: &[String]) -> Vec<String> {
        let (mut notes, first) = (Vec::new(), &self.recordings[0]);
        for work in &self.parts.shared {
            let own = &first.components[work.components[0]];
            let ns: f64 = work.paths.iter().map(|path| own.mean_ns(path)).sum();
            if ns > NAMED * (first.total_ns - first.outside_ns) as f64 {
                notes.push(format!(
                    "The ranks of {} take as long in {}, so that work is scaled with their sum.",
                    work.components.iter().map(|&at| &names[at]).join(" and "),
                    work.name(first).unwrap_or_else(|| "some regions".to_owned())
                ));
            }
        }
        let is_no_quicker = |&at: &usize| {
            let splits = self.recordings.iter().map(|own| own.split());
            let ends = splits.minmax_by_key(|split| split[at]).into_option();
            let own_ns = |split| self.parts.own_ns(at, &[Time::Compute, Time::Files], split);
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
