//! Finds the other networks that explain the trace about as well as the fitted one.
//!
//! Every cause that a call outlasted is a ceiling on L and G, and every call that waited is a floor.
//! A change in cost is linear in both, so the ends of the region between those bound a prediction.

use std::collections::BTreeMap;

use ripplecast_tile::{Algorithm, Group, LogGps, Network};

use super::collectives::{self, Class};
use super::flights::{Fit, Waits};
use super::line::{Line, Point};
use super::{ENOUGH, quantile};

/// No fit is trusted to better than this share of a flight.
const LEAST_SCATTER: f64 = 0.02;
/// Where nothing in the trace bounds G, it is taken to lie between 400 and 8 Gbit/s.
pub(super) const USUAL_PER_BYTE_NS: [f64; 2] = [0.02, 1.];
/// Of each size, about so many calls are tried.
const CALLS_PER_CLASS: usize = 64;
/// A parameter is tried at this many distances from its fit, on either side.
const TRIES: i32 = 16;

/// The errors of estimated clocks are in every flight, so G may be anything that is usual.
pub(super) fn hidden_by_clocks(fitted: &Network) -> [Network; 2] {
    USUAL_PER_BYTE_NS.map(|ns| Network {
        off_node: LogGps { per_byte_fs: (ns * 1e6) as i64, ..fitted.off_node },
        ..*fitted
    })
}

/// A call that waited, by the flights of all its causes between nodes. One of them ended it.
pub(super) type Floor = Vec<Point>;

/// What a trace shows of L and G between nodes, under one eager limit and one habit of collectives.
#[derive(Clone)]
struct Region {
    line: Line,
    /// What other costs than L and G may be off by.
    slack_ns: f64,
    ceilings: Vec<(Point, f64)>,
    floors: Vec<Floors>,
}

/// Calls of about one size.
#[derive(Clone)]
struct Floors {
    calls: Vec<Floor>,
    /// The share of their flights that a line may leave unexplained.
    allowed: f64,
    slack_ns: f64,
}

fn by_size<T>(items: impl IntoIterator<Item = (Point, T)>) -> impl Iterator<Item = Vec<T>> {
    let mut classes = BTreeMap::<_, Vec<T>>::new();
    items
        .into_iter()
        .for_each(|(point, item)| classes.entry(point.class()).or_default().push(item));
    classes.into_values()
}

impl Floors {
    /// The share of a flight that a line leaves unexplained, at a quantile of the calls.
    fn shortfall(&self, line: &Line, share: f64) -> f64 {
        let of = |it: &Point| 1. - (line.cost_ns(it) + self.slack_ns) / it.flight_ns.max(1.);
        let least = |call: &Floor| call.iter().map(of).fold(1., f64::min);
        quantile(&mut self.calls.iter().map(least).collect::<Vec<_>>(), share).unwrap_or(0.)
    }
}

impl Region {
    fn of_messages(waits: &Waits, fit: &Fit, slack_ns: f64) -> Self {
        let line = fit.lines[1];
        let mut region = Self { line, slack_ns, ceilings: Vec::new(), floors: Vec::new() };
        let floors: Vec<_> = waits.floors(fit).collect();
        // Real flights scatter above the fit, and that time may follow the network too.
        let excess = |(last, _): &(Point, _)| last.flight_ns / line.cost_ns(last).max(1.) - 1.;
        let scatter = quantile(&mut floors.iter().map(excess).collect::<Vec<_>>(), 0.5);
        let scatter = scatter.unwrap_or(0.).max(LEAST_SCATTER);
        for mut points in by_size(waits.ceilings(fit).map(|point| (point, point))) {
            let ratio = |point: &Point| point.flight_ns / line.cost_ns(point).max(1.);
            let low = points.len() / 50;
            let point = *points.select_nth_unstable_by(low, |a, b| ratio(a).total_cmp(&ratio(b))).1;
            let flight_ns = point.flight_ns.max(line.cost_ns(&point)) * (1. + scatter);
            region.ceilings.push((Point { flight_ns, ..point }, slack_ns));
        }
        for calls in by_size(floors).filter(|calls| calls.len() >= ENOUGH) {
            let every = calls.len().div_ceil(CALLS_PER_CLASS);
            let calls = calls.into_iter().step_by(every).collect();
            let mut floors = Floors { calls, allowed: 0., slack_ns: 0. };
            floors.allowed = floors.shortfall(&line, 0.25).max(0.) + LEAST_SCATTER;
            region.floors.push(Floors { slack_ns, ..floors });
        }
        region
    }

    /// With what the collectives show if they all run by one algorithm.
    fn with(&self, network: &Network, classes: &[Class], habit: Algorithm) -> Self {
        let mut region = self.clone();
        for (point, other_ns) in classes.iter().filter_map(|class| class.usual(network, habit)) {
            let slack_ns = other_ns / 2. + self.slack_ns * (1 + point.crossings) as f64;
            let flight_ns = point.flight_ns * (1. + collectives::TOLERANCE / 2.);
            region.ceilings.push((Point { flight_ns, ..point }, slack_ns));
            let (calls, allowed) = (vec![vec![point]], collectives::TOLERANCE / 2.);
            region.floors.push(Floors { calls, allowed, slack_ns });
        }
        region
    }

    fn explains(&self, line: &Line) -> bool {
        self.floors.iter().all(|floors| floors.shortfall(line, 0.25) <= floors.allowed)
    }

    /// The greatest L that the ceilings leave beside a G, if the floors are then met.
    fn slowest(&self, per_byte_ns: f64) -> Option<Line> {
        let bare = Line { latency_ns: 0., per_byte_ns, ..self.line };
        let room = |(point, slack_ns): &(Point, f64)| {
            (point.flight_ns + slack_ns - bare.cost_ns(point)) / point.crossings as f64
        };
        let most_ns = 4. * self.line.latency_ns.max(2500.);
        let latency_ns = self.ceilings.iter().map(room).fold(most_ns, f64::min);
        let line = Line { latency_ns, ..bare };
        (latency_ns >= self.line.latency_ns.min(0.) && self.explains(&line)).then_some(line)
    }

    /// The least G with the greatest L, and the greatest G with the least L.
    fn ends(&self) -> Option<[Line; 2]> {
        let fitted = self.line.per_byte_ns.max(1e-6);
        let least = USUAL_PER_BYTE_NS[0].min(fitted / 4.);
        let most = USUAL_PER_BYTE_NS[1].max(fitted * 4.).max(self.line.latency_ns / 4000.);
        // Finely near the fit, and coarsely far from it.
        let share = |at: i32| (f64::from(at) / f64::from(TRIES)).powi(2);
        let towards = |end: f64| (0..=TRIES).map(move |at| fitted + (end - fitted) * share(at));
        let near = (1..=TRIES).flat_map(|at| [-1., 1.].map(|way| 1. + way * f64::from(at) / 100.));
        let mut tries: Vec<_> =
            towards(least).chain(towards(most)).chain(near.map(|by| by * fitted)).collect();
        tries.sort_by(f64::total_cmp);
        let first = tries.iter().position(|&ns| self.slowest(ns).is_some())?;
        let last = tries.iter().rposition(|&ns| self.slowest(ns).is_some())?;
        // The true ends lie up to a try further out.
        let (low, high) = (self.slowest(tries[first])?, self.slowest(tries[last])?);
        let latencies = (0..=TRIES).map(|at| high.latency_ns * (1. - share(at)));
        let lines = latencies.map(|latency_ns| Line { latency_ns, ..high });
        let high = lines.take_while(|line| self.explains(line)).last()?;
        let beyond = |at: Option<usize>, line: Line| Line {
            per_byte_ns: at.and_then(|at| tries.get(at)).copied().unwrap_or(line.per_byte_ns),
            ..line
        };
        Some([beyond(first.checked_sub(1), low), beyond(Some(last + 1), high)])
    }
}

/// `fits` are those of each eager limit that the trace allows, ascending. No rival is crowded, since a trace does
/// not show whether the time lost in a crowd follows the bandwidth.
pub(super) fn networks(
    fitted: &Network,
    fits: &[&(Waits, Fit)],
    (classes, groups): (&[Class], &[Group]),
    knows_overhead: bool,
) -> Vec<Network> {
    let mut all = Vec::new();
    // The greatest limit has the fewest handshakes already.
    let direct =
        fits.last().and_then(|(waits, fit)| Some((waits, waits.rival_without_handshake(fit)?)));
    let fits = fits.iter().map(|(waits, fit)| (waits, fit));
    for (waits, fit) in fits.chain(direct.as_ref().map(|(waits, fit)| (*waits, fit))) {
        let (line, skips_handshake) = (fit.lines[1], fit.skips_handshake);
        let network_of = |line: Line| {
            let path = line.applied_to(LogGps { skips_handshake, ..waits.paths[1] });
            Network { off_node: path, ..*fitted }
        };
        let slack_ns = line.overhead_ns * if knows_overhead { 0.25 } else { 1. };
        let region = Region::of_messages(waits, fit, slack_ns);
        let of_habit = |habit| region.with(&network_of(line), classes, habit).ends();
        let mut ends = Vec::new();
        if !(line.fits_latency && line.fits_per_byte) {
            ends.extend([Algorithm::ByNode, Algorithm::Flat].into_iter().filter_map(of_habit));
        }
        if ends.is_empty() {
            ends.push(region.ends().unwrap_or([line; 2]));
        }
        for network in ends.into_iter().flatten().map(network_of) {
            all.extend(collectives::alternatives(&network, classes, groups));
        }
        // Flights that do not tell L cannot rule out two more crossings either.
        if skips_handshake && !line.fits_latency {
            let off_node = LogGps { skips_handshake: false, ..network_of(line).off_node };
            all.push(Network { off_node, ..*fitted });
        }
    }
    all.dedup();
    all
}
