//! Finds what the one fit to all links leaves out: the nodes whose links are slower, and how long a
//! transfer may have taken if no call waited for it.
//!
//! Both go by the quickest flights of each size, and not by the fit alone. That follows the calls that
//! waited, and those may all have waited for one slow node.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ripplecast_tile::{
    LogGps, OwnCost, SLOWEST_LATENCY_NS, SLOWEST_PER_BYTE_FS, Scatter, SlowNode,
};

use super::flights::Flight;
use super::line::{Line, Point};
use super::{ENOUGH, quantile};
use crate::survey::FAR_OVER_NS;

/// So large a share of the flights may seem quicker than they were, by the errors of clocks.
pub(super) const ODD_SHARE: f64 = 0.02;
/// And so large a share may have met a stall.
const STALLED_SHARE: f64 = 0.005;

/// For each class of flights, the one that shows best how quick they can be. No transfer outlasted the call that closed it.
fn quickest(fitted: &Line, flights: &[Flight]) -> BTreeMap<(u32, i64), Point> {
    let mut classes = BTreeMap::<_, Vec<Point>>::new();
    flights.iter().for_each(|it| classes.entry(it.point.class()).or_default().push(it.point));
    let pace = |point: &Point| point.flight_ns / fitted.cost_ns(point).max(1.);
    let of_class = |(class, mut all): (_, Vec<Point>)| {
        let at = (all.len() as f64 * ODD_SHARE) as usize;
        (class, *all.select_nth_unstable_by(at, |a, b| pace(a).total_cmp(&pace(b))).1)
    };
    classes.into_iter().map(of_class).collect()
}

/// By end, the G of a hidden transfer on the path that has this fit and these flights.
pub(super) fn hidden_per_byte_fs(fitted: &Line, flights: &[Flight]) -> [Option<i64>; 2] {
    let ceilings = quickest(fitted, flights).into_values().filter(|point| point.bytes > 0);
    let ceilings_fs = ceilings.map(|point| 1e6 * point.flight_ns / point.bytes as f64);
    let (ceiling_fs, fitted_fs) =
        (ceilings_fs.fold(f64::INFINITY, f64::min), fitted.per_byte_ns * 1e6);
    let [least_fs, most_fs] = match fitted.fits_per_byte {
        true => [ceiling_fs, fitted_fs],
        false => [0., ceiling_fs.min(SLOWEST_PER_BYTE_FS as f64)],
    };
    [
        (least_fs < fitted_fs).then_some(least_fs as i64),
        (most_fs > fitted_fs).then_some(most_fs as i64),
    ]
}

/// The most that L may be on that path, unless the fit tells it.
pub(super) fn hidden_latency_ns(fitted: &Line, flights: &[Flight]) -> Option<i64> {
    (!fitted.fits_latency).then_some(())?;
    let ceiling =
        |point: Point| (point.flight_ns - fitted.overhead_ns) / point.crossings.max(1) as f64;
    let ceilings_ns = quickest(fitted, flights).into_values().map(ceiling);
    let most_ns = ceilings_ns.fold(SLOWEST_LATENCY_NS as f64, f64::min);
    (most_ns > fitted.latency_ns).then_some(most_ns as i64)
}

/// Takes a path's fit, and the flights that calls waited for. Each stretches L or G, whichever is more of its cost.
pub(super) fn scatter((fitted, path): (&Line, LogGps), points: &[Point]) -> Scatter {
    // For each: the pace and the fitted cost of its flights, ascending. The odd slowest are stalls, and count as the next.
    let [of_latency, of_bytes] = [false, true].map(|is_of_bytes| {
        let is_own =
            |it: &&Point| (2. * fitted.transfer_ns(it.bytes) > fitted.cost_ns(it)) == is_of_bytes;
        let paced = |it: &Point| (it.flight_ns / fitted.cost_ns(it).max(1.), fitted.cost_ns(it));
        let mut all = Vec::from_iter(points.iter().filter(is_own).map(paced));
        all.sort_unstable_by(|a, b| a.0.total_cmp(&b.0).then(a.1.total_cmp(&b.1)));
        let odd = (all.len() as f64 * STALLED_SHARE).ceil() as usize;
        let Some(&(most, _)) = all.iter().nth_back(odd).filter(|_| all.len() >= ENOUGH) else {
            return Vec::new();
        };
        all.into_iter().map(|(pace, cost_ns)| (pace.min(most), cost_ns)).collect()
    });
    // The mean flight and its fitted cost, from some share of them on.
    let means_ns = |all: &[(f64, f64)], from: f64| {
        let own = &all[(all.len() as f64 * from) as usize..];
        let sums_ns = own.iter().fold([0.; 2], |[a, b], &(pace, ns)| [a + pace * ns, b + ns]);
        sums_ns.map(|ns| ns / own.len().max(1) as f64)
    };
    let stretched = |from: f64| {
        let [by_latency, by_bytes] = [&of_latency, &of_bytes].map(|all| {
            let [flight_ns, cost_ns] = means_ns(all, from);
            (flight_ns / cost_ns.max(1.) - 1.).max(0.)
        });
        let fixed_ns = (path.latency_ns + path.overhead_ns) as f64;
        LogGps {
            latency_ns: path.latency_ns + (fixed_ns * by_latency) as i64,
            per_byte_fs: path.per_byte_fs + (path.per_byte_fs as f64 * by_bytes) as i64,
            ..path
        }
    };
    let means = [&of_latency, &of_bytes].map(|all| means_ns(all, 0.));
    let is_wide = means.iter().any(|&[flight_ns, cost_ns]| is_slow(flight_ns, cost_ns));
    Scatter { mean: is_wide.then(|| stretched(0.)), slow: stretched(0.75) }
}

/// A node whose flights are all slow.
pub(super) struct Suspect {
    pub node: u32,
    line: Line,
    /// The flight for which that line is farthest over the sound ones.
    telling: Point,
    is_hidden: bool,
}

/// Whether a flight's time is beyond the scatter of sound ones.
fn is_slow(time_ns: f64, sound_ns: f64) -> bool {
    time_ns > 1.125 * sound_ns + FAR_OVER_NS as f64
}

/// What flights between nodes take on a sound link.
struct Sound<'a> {
    fitted: &'a Line,
    quickest: BTreeMap<(u32, i64), Point>,
    /// By the same classes, what a call takes that need not wait.
    briefest_ns: BTreeMap<(u32, i64), f64>,
}

impl<'a> Sound<'a> {
    fn of(fitted: &'a Line, flights: &[Flight]) -> Self {
        let mut lengths_ns = BTreeMap::<_, Vec<f64>>::new();
        for flight in flights.iter().filter(|flight| flight.waited_ns > 0.) {
            lengths_ns.entry(flight.point.class()).or_default().push(flight.waited_ns);
        }
        let briefest = |(class, mut all): (_, Vec<f64>)| Some((class, quantile(&mut all, 0.25)?));
        let briefest_ns = lengths_ns.into_iter().filter_map(briefest).collect();
        Self { fitted, quickest: quickest(fitted, flights), briefest_ns }
    }

    fn cost_ns(&self, point: &Point) -> f64 {
        let quickest = &self.quickest[&point.class()];
        let pace = quickest.flight_ns / self.fitted.cost_ns(quickest).max(1.);
        self.fitted.cost_ns(point) * pace.min(1.)
    }

    fn explains(&self, flight: &Flight) -> bool {
        !is_slow(flight.point.flight_ns, self.cost_ns(&flight.point))
    }

    /// Whether its call took far longer than those of like flights, however little of the flight that is.
    fn has_held(&self, flight: &Flight) -> bool {
        let briefest_ns = self.briefest_ns.get(&flight.point.class());
        briefest_ns.is_some_and(|&ns| is_slow(flight.waited_ns, 2. * ns))
    }

    /// A node, if its flights in some calls are slow and hardly any was quicker.
    fn suspect(&self, node: u32, calls: &[&[Flight]], is_hidden: bool) -> Option<Suspect> {
        let is_own = |flight: &&Flight| flight.nodes.contains(&node);
        let points_under = |line: &Line| {
            let slack_ns = |flight: &Flight| flight.point.flight_ns - line.cost_ns(&flight.point);
            let waited = calls.iter().filter_map(|call| {
                let own = call.iter().filter(is_own);
                let last = own.min_by(|a, b| slack_ns(a).total_cmp(&slack_ns(b)))?;
                let is_last = self.explains(last) || !call.iter().any(|it| self.explains(it));
                ((last.shows || is_hidden && self.has_held(last)) && is_last).then_some(last.point)
            });
            waited.collect::<Vec<_>>()
        };
        // Which flight of a call came last depends on the costs.
        let default = Line { fits_latency: false, fits_per_byte: false, ..*self.fitted };
        let line = (0..3).fold(default, |line, _| line.refit(&points_under(&line), default));
        (line != default).then_some(())?;
        let own = calls.iter().flat_map(|call| call.iter().filter(is_own).map(|it| it.point));
        let slow = Vec::from_iter(own.filter(|it| is_slow(line.cost_ns(it), self.cost_ns(it))));
        let is_quick = |it: &&Point| 2. * it.flight_ns < line.cost_ns(it) + self.cost_ns(it);
        let quick = slow.iter().filter(is_quick).count();
        (slow.len() >= ENOUGH && quick as f64 <= ODD_SHARE * slow.len() as f64).then_some(())?;
        let pace = |point: &Point| line.cost_ns(point) / (self.cost_ns(point) + FAR_OVER_NS as f64);
        let telling = *slow.iter().max_by(|a, b| pace(a).total_cmp(&pace(b)))?;
        Some(Suspect { node, line, telling, is_hidden })
    }
}

/// Ascending by node. `flights` are those between nodes. A slow call makes suspects of all its messages'
/// nodes, so the node with the most such calls is tried first, and takes its calls from the others.
pub(super) fn suspects(fitted: &Line, flights: &[Flight]) -> Vec<Suspect> {
    let sound = Sound::of(fitted, flights);
    let calls = Vec::from_iter(flights.chunk_by(|a, b| a.call == b.call));
    let mut by_node = BTreeMap::<u32, (usize, Vec<usize>)>::new();
    for (number, call) in calls.iter().enumerate() {
        let is_slow = call.iter().any(|flight| flight.shows || sound.has_held(flight))
            && !call.iter().any(|flight| sound.explains(flight));
        for node in call.iter().flat_map(|flight| flight.nodes) {
            let (slow_calls, own) = by_node.entry(node).or_default();
            if own.last() != Some(&number) {
                own.push(number);
                *slow_calls += usize::from(is_slow);
            }
        }
    }
    let mut nodes = Vec::from_iter(by_node.into_iter().filter(|(_, own)| own.0 >= ENOUGH));
    nodes.sort_by_key(|(_, (slow_calls, _))| Reverse(*slow_calls));
    let (mut is_explained, mut all) = (vec![false; calls.len()], Vec::new());
    for (node, (_, numbers)) in nodes {
        let left = numbers.iter().filter(|&&number| !is_explained[number]).map(|&at| calls[at]);
        let left = Vec::from_iter(left);
        let found = [false, true].into_iter().find_map(|hidden| sound.suspect(node, &left, hidden));
        let Some(suspect) = found else { continue };
        numbers.into_iter().for_each(|number| is_explained[number] = true);
        all.push(suspect);
    }
    all.sort_unstable_by_key(|suspect| suspect.node);
    all
}

impl Suspect {
    /// What it adds to the line of the sound links, unless that explains it too.
    pub fn beyond(self, sound: &Line) -> Option<SlowNode> {
        let Self { node, line, telling, is_hidden } = self;
        is_slow(line.cost_ns(&telling), sound.cost_ns(&telling)).then_some(())?;
        let cost = OwnCost {
            latency_ns: (line.latency_ns - sound.latency_ns).round() as u32,
            per_byte_fs: ((line.per_byte_ns - sound.per_byte_ns) * 1e6).round() as u32,
            open_ns: 0,
        };
        let has_both_costs = line.fits_latency && line.fits_per_byte;
        Some(SlowNode { node, cost, has_both_costs, is_hidden })
    }
}
