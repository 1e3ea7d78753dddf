//! What ends both runs, and takes longer in the longer one. A history that grows with the run has the
//! rows of a restart file whose pace has changed, so both readings are kept.

use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_trace::Nanos;
use ripplecast_trace::words::time;

use super::peaks::{Position, end_alike};
use crate::factors::factor;
use crate::{NEW, OLD, SIDES};

const GROWTH_SHARE: f64 = 0.1;

#[derive(Clone, Copy, Debug, PartialEq)]
struct Ending {
    ns: [i64; 2],
    /// The share of each that is fixed even if it grows.
    fixed: [f64; 2],
    /// Whether its lengths are more like growth. The findings then go by that reading.
    seems_to_grow: bool,
}

/// The reading that the findings go by, the one in which nothing grows, and the one in which all does that may.
pub(super) type Readings<T> = [T; 3];
pub(super) const TAKEN: usize = 0;
pub(super) const FIXED: usize = 1;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Growth {
    /// The longest of each region.
    endings: BTreeMap<String, Ending>,
    /// What each run's steps would have besides if nothing grew, and if all did.
    pub more_ns: [[i64; 2]; 2],
}

impl Growth {
    /// Takes in something long that each run has once, and gives the share of each that is fixed.
    pub(super) fn fixed_shares(
        &mut self,
        region: &str,
        ns: [i64; 2],
        positions: [Position; 2],
        least_ns: i64,
    ) -> [Readings<f64>; 2] {
        let (times, steps) = (ns.map(|it| it as f64), positions.map(|it| it.1 as f64));
        let (growth, all) = (factor(times) * factor(steps).signum(), factor(steps).abs());
        if !end_alike(positions) || growth <= 0. || all == 0. {
            return [[1.; 3]; 2];
        }
        let fixed_ns =
            (times[OLD] * steps[NEW] - times[NEW] * steps[OLD]) / (steps[NEW] - steps[OLD]);
        let ending = Ending {
            ns,
            fixed: times.map(|own_ns| (fixed_ns / own_ns).max(0.)),
            seems_to_grow: (all / 2.0..=all + GROWTH_SHARE).contains(&growth),
        };
        if (ns[NEW] - ns[OLD]).abs() > least_ns {
            let longest = self.endings.entry(region.to_owned()).or_insert(ending);
            *longest = std::cmp::max_by_key(*longest, ending, |it| it.ns);
        }
        SIDES.map(|side| {
            [ending.seems_to_grow, false, true]
                .map(|grows| if grows { ending.fixed[side] } else { 1. })
        })
    }

    /// The regions that are taken to grow, or those that are not.
    pub fn regions(&self, grow: bool) -> String {
        self.endings.iter().filter(|it| it.1.seems_to_grow == grow).map(|it| it.0).join(" and ")
    }

    pub(super) fn notes(&self) -> impl Iterator<Item = String> {
        self.endings.iter().map(|(region, ending)| {
            let [old, new] = ending.ns.map(|it| time(Nanos(it)));
            let [first, second] = match ending.seems_to_grow {
                true => [", as it is taken to here", ""],
                false => ["", ", as it is taken to have here"],
            };
            format!(
                "In one of the last steps, {region} took {new} against {old}. Either it grows with the number of \
                 steps{first}, or its pace has changed{second}."
            )
        })
    }
}
