//! Fits the costs of each [route](Route) to its own messages' flights.
//!
//! The build knows no topology, and fits one line to all links. That follows the calls that waited, so it may be a
//! slow route's, or leave that route's time in residuals. Here the sound line is what the quickest route allows, and
//! a route is slow if the calls that the sound line leaves unexplained have it in common.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use itertools::Itertools;
use ripplecast_tile::{End, Link, LinkKind, LogGps, Network, SLOWEST_PER_BYTE_FS};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use super::routes::{Route, Routes};
use super::timed::{Timed, Wait};

/// So many are kept of the calls that have the same routes.
const SAMPLED_CALLS: usize = 1024;
/// Fewer calls than this could all be stalls.
const ENOUGH: f64 = 8.;
/// So large a share of the flights may seem quicker or slower than they were.
const ODD_SHARE: f64 = 0.02;
/// A route stands out if its calls are unexplained so many times as often as another's.
const CONTRAST: f64 = 4.;
/// Sound flights scatter by so much, and by an eighth.
pub(super) const SCATTER_NS: i64 = 4_000;
/// The latency in ns and the time for a byte in fs of a route that is only known to be quicker than others.
const USUAL: (i64, i64) = (1_500, 100_000);

/// Whether a time is beyond the scatter of a flight that usually takes `usual_ns`.
pub(super) fn is_far_over(excess_ns: i64, usual_ns: i64) -> bool {
    excess_ns > SCATTER_NS + usual_ns / 8
}

/// What a message takes that pays a path's latency once.
pub(super) fn flight_ns(path: &LogGps, bytes: u64) -> i64 {
    path.overhead_ns + path.latency_ns + path.transfer_ns(bytes)
}

/// The latest that a call's messages can have come. The rest is its own time.
pub(super) fn closed_ns(timed: &Timed, wait: &Wait, fitted: &Network) -> i64 {
    wait.end_ns - timed.lengths.residual_ns[wait.entry].min(fitted.off_node.overhead_ns)
}

/// Equal within half an octave.
fn size_class(bytes: u64) -> u32 {
    u128::from(bytes.max(1)).pow(2).ilog2()
}

/// The last to set out of a call's messages that have one route and about one size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Flight {
    route: Route,
    size: u32,
    /// The longest that it can have taken.
    age_ns: i64,
    bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Call {
    /// The least are kept.
    draw: u64,
    flights: Vec<Flight>,
    /// How long it went on after its start, and after all that it waited for besides messages.
    open_ns: i64,
    /// The same after the other halves of those transfers too.
    left_ns: i64,
}

/// Calls by the routes that they have, with how many there were. It does not depend on how they were gathered.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Sample(BTreeMap<Vec<Route>, (u64, Vec<Call>)>);

impl Sample {
    pub fn of(timed: &Timed, routes: &Routes, fitted: &Network) -> Self {
        let mut sample = Self::default();
        for wait in &timed.waits {
            let closed_ns = closed_ns(timed, wait, fitted);
            let mut flights = Vec::new();
            let [mut open_ns, mut left_ns] = [closed_ns - wait.start_ns; 2];
            for (edge, link, peer) in timed.edges(wait) {
                let age_ns = closed_ns - timed.cause_ns(edge);
                let route = if link.off_node {
                    routes.between([wait.rank, peer])
                } else {
                    Some(Route::ON_NODE)
                };
                let cost_ns = timed.lengths.cost_ns[edge];
                match route.filter(|_| !link.is_collective()) {
                    Some(route) if link.kind == LinkKind::Message => {
                        let (size, bytes) = (size_class(link.bytes), link.bytes);
                        flights.push(Flight { route, size, age_ns, bytes });
                    }
                    Some(_) => left_ns = left_ns.min(age_ns - cost_ns.min(fitted.cost_ns(link))),
                    None => open_ns = open_ns.min(age_ns - cost_ns),
                }
            }
            if flights.is_empty() {
                continue;
            }
            flights.sort_unstable();
            flights.dedup_by_key(|it| (it.route, it.size));
            let own = sample.0.entry(flights.iter().map(|it| it.route).dedup().collect());
            let (count, calls) = own.or_default();
            *count += 1;
            let (draw, left_ns) =
                (FxBuildHasher.hash_one((wait.end_ns, wait.rank)), left_ns.min(open_ns));
            calls.push(Call { draw, flights, open_ns, left_ns });
        }
        Self::default().and(sample)
    }

    #[must_use]
    pub fn and(mut self, other: Self) -> Self {
        for (routes, (more, calls)) in other.0 {
            let (count, own) = self.0.entry(routes).or_default();
            *count += more;
            own.extend(calls);
            own.sort_unstable();
            own.truncate(SAMPLED_CALLS);
        }
        self
    }
}

/// A route whose flights took longer than sound ones.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Slow {
    /// Its costs if the excess is latency, and if it is time for bytes. Messages of several sizes bring them together.
    pub readings: [LogGps; 2],
    /// Whether none was quick. Otherwise only some of its paths were slow, or only for a while.
    pub is_lasting: bool,
    /// If large messages pay its latency again in a handshake: above which size, and how often in all.
    handshake: Option<(u64, i64)>,
}

impl Slow {
    /// How often a message pays what its flights take longer.
    pub fn crossings(&self, bytes: u64) -> i64 {
        self.handshake.filter(|it| bytes > it.0).map_or(1, |it| it.1)
    }
}

/// One account of what the routes cost.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Account {
    /// Those of a sound route, if the fit to all links is too slow for one.
    pub sound: Option<LogGps>,
    /// Those on a node, if their fit has taken a slow route's time.
    pub on_node: Option<LogGps>,
    pub slow: BTreeMap<Route, Slow>,
    /// Whether all but the odd call had just those costs.
    is_even: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RouteCosts {
    /// A route that others hid, and that was seen to be quicker than they, has usual costs in the first. In the second it is as
    /// slow as the trace allows.
    accounts: [Account; 2],
    /// The routes that calls were seen to wait for. Any other may have had other costs.
    pub shown: BTreeSet<Route>,
    /// Whether they were left out, since paths of one level differ.
    pub are_uneven: bool,
}

/// Some bytes, and what their flight took.
type Point = (u64, i64);
/// By size and route, the longest that the quicker flights can have taken.
type Ceilings = BTreeMap<(u32, Route), Point>;

/// The flight at some share of them, by how far it is over a path's cost.
fn quantile(mut flights: Vec<Flight>, path: &LogGps, share: f64) -> Point {
    flights.sort_by_key(|it| it.age_ns - flight_ns(path, it.bytes));
    let own = flights[(flights.len() as f64 * share) as usize];
    (own.bytes, own.age_ns)
}

/// The line with the least relative errors, if the sizes differ enough to tell L from G.
fn line_through(points: &[Point], path: &LogGps) -> Option<LogGps> {
    let (least, most) = points.iter().map(|it| it.0).minmax().into_option()?;
    (most >= least + least / 2 + 256).then_some(())?;
    let sum = |term: &dyn Fn(f64, f64) -> f64| -> f64 {
        let each = points.iter().map(|&(bytes, ns)| {
            term(bytes as f64, (ns - path.overhead_ns) as f64) / (ns.max(1) as f64).powi(2)
        });
        each.sum()
    };
    let [n, x, y] = [sum(&|_, _| 1.), sum(&|x, _| x), sum(&|_, y| y)];
    let [xx, xy] = [sum(&|x, _| x * x), sum(&|x, y| x * y)];
    let per_byte_ns = ((n * xy - x * y) / (n * xx - x * x)).min(xy / xx).max(0.);
    let latency_ns = ((y - per_byte_ns * x) / n).max(0.) as i64;
    Some(LogGps { latency_ns, per_byte_fs: (per_byte_ns * 1e6) as i64, ..*path })
}

/// The path that takes a point's time, if all that it takes longer than `sound` is latency, and if as much as can be is for bytes.
fn readings((bytes, ns): Point, sound: &LogGps) -> [LogGps; 2] {
    let excess_ns = (ns - flight_ns(sound, bytes)).max(0);
    let most_fs = (excess_ns as f64 * 1e6 / bytes.max(1) as f64) as i64;
    [0, most_fs.min(SLOWEST_PER_BYTE_FS)].map(|more_fs| {
        let path = LogGps { per_byte_fs: sound.per_byte_fs + more_fs, ..*sound };
        LogGps { latency_ns: path.latency_ns + (ns - flight_ns(&path, bytes)).max(0), ..path }
    })
}

/// Takes a route's slow flights by size. If the larger all take two or three times the excess of the smaller, and their bytes
/// do not explain that, gives the largest of the smaller, and that factor.
fn handshake(points: &[Point], sound: &LogGps) -> Option<(Point, i64)> {
    let excess_ns = |&(bytes, ns): &Point| (ns - flight_ns(sound, bytes)).max(1) as f64;
    let first_ns = excess_ns(points.first()?);
    let takes =
        |times: i64, it: &Point| (excess_ns(it) / (first_ns * times as f64) - 1.).abs() < 0.125;
    let (small, large) = points.split_at(points.iter().take_while(|it| takes(1, it)).count());
    let is_beyond_bytes = large.last()?.0 / 6 > points[0].0;
    let times = [2, 3].into_iter().find(|&times| large.iter().all(|it| takes(times, it)))?;
    Some((*small.last()?, times)).filter(|_| is_beyond_bytes)
}

/// A sampled call, as the sound line explains it.
struct Judged<'a> {
    call: &'a Call,
    /// How many calls it stands for.
    weight: f64,
    /// The message that would have come last.
    last: Flight,
    has_waited: bool,
    is_unexplained: bool,
}

impl Judged<'_> {
    fn has(&self, route: Route) -> bool {
        self.call.flights.iter().any(|it| it.route == route)
    }

    fn last_on(&self, route: Route, sound: &LogGps) -> Option<Flight> {
        let own = self.call.flights.iter().filter(|it| it.route == route);
        own.min_by_key(|it| it.age_ns - flight_ns(sound, it.bytes)).copied()
    }
}

/// The share of some calls that are unexplained, if there are enough.
fn unexplained_share<'a>(calls: impl Iterator<Item = &'a Judged<'a>>) -> Option<f64> {
    let sums = |[all, own]: [f64; 2], it: &Judged| {
        [all + it.weight, own + it.weight * f64::from(u8::from(it.is_unexplained))]
    };
    let [all, unexplained] = calls.fold([0.; 2], sums);
    (all >= ENOUGH).then(|| unexplained / all)
}

impl RouteCosts {
    /// Whether the fit to all links serves every route.
    pub fn are_fitted(&self) -> bool {
        self.accounts.iter().all(|it| it.sound.or(it.on_node).is_none() && it.slow.is_empty())
    }

    /// For a placement alone, whose routes do not tell which switch or node is slow. Its time would follow the wrong messages.
    #[must_use]
    pub fn by_level(self) -> Self {
        match self.are_fitted() || self.accounts[0].is_even {
            true => self,
            false => Self { are_uneven: true, ..Self::default() },
        }
    }

    pub fn at(&self, end: Option<End>) -> &Account {
        &self.accounts[usize::from(end == Some(End::High))]
    }

    pub fn fit(Sample(sample): &Sample, fitted: &Network) -> Self {
        let calls = Vec::from_iter(sample.values().flat_map(|(count, calls)| {
            calls.iter().map(|call| (call, *count as f64 / calls.len() as f64))
        }));
        let flights = calls.iter().flat_map(|it| it.0.flights.iter().copied());
        let cells = flights.into_group_map_by(|it| (it.size, it.route)).into_iter();
        // No transfer outlasted the call that closed it.
        let ceilings = Ceilings::from_iter(
            cells
                .filter(|it| it.1.len() as f64 >= ENOUGH)
                .map(|(cell, all)| (cell, quantile(all, &fitted.off_node, ODD_SHARE))),
        );

        // A call shows the cost of a message that took about its ceiling, unless one on a greater route did too.
        let is_tight = |it: &&Flight| {
            ceilings.get(&(it.size, it.route)).is_some_and(|&(bytes, ns)| {
                let more_ns =
                    flight_ns(&fitted.off_node, it.bytes) - flight_ns(&fitted.off_node, bytes);
                !is_far_over(it.age_ns - ns - more_ns, ns)
            })
        };
        let waited = calls.iter().filter(|it| it.0.open_ns > 0);
        let counts = waited
            .filter_map(|it| it.0.flights.iter().rfind(is_tight))
            .counts_by(|it| (it.size, it.route));
        let is_shown = |cell: &_| counts.get(cell).is_some_and(|&count| count as f64 >= ENOUGH);
        let mut usual = ceilings.clone();
        for (&(size, route), (bytes, ns)) in usual.iter_mut().filter(|it| !is_shown(it.0)) {
            let mut greater = ceilings.range((size, route)..).take_while(|it| it.0.0 == size);
            let is_slower = |(cell, &(own_bytes, own_ns)): (_, &Point)| {
                is_shown(cell) && own_bytes <= *bytes && own_ns - *ns > (SCATTER_NS + *ns / 16) / 2
            };
            if greater.any(is_slower) {
                let (latency_ns, per_byte_fs) = USUAL;
                *ns = flight_ns(&LogGps { latency_ns, per_byte_fs, ..fitted.off_node }, *bytes)
                    .min(*ns);
            }
        }
        // Beside a slow route, a node that seems slower than the network has likelier been given that route's time.
        let likeliest =
            Some(Account::fit(&calls, &usual, fitted, false)).filter(|it| !it.slow.is_empty());
        let likeliest = likeliest.unwrap_or_else(|| Account::fit(&calls, &usual, fitted, true));
        let accounts = [likeliest, Account::fit(&calls, &ceilings, fitted, true)];
        let hidden =
            BTreeSet::from_iter(usual.iter().filter(|it| *it.1 != ceilings[it.0]).map(|it| it.0.1));
        let shown = ceilings.keys().filter(|it| is_shown(it)).map(|it| it.1);
        Self {
            accounts,
            shown: shown.filter(|it| *it != Route::ON_NODE && !hidden.contains(it)).collect(),
            are_uneven: false,
        }
    }
}

impl Account {
    /// Takes calls, each with how many it stands for.
    fn fit(
        calls: &[(&Call, f64)],
        ceilings: &Ceilings,
        fitted: &Network,
        trusts_node: bool,
    ) -> Self {
        let sound = sound_line(ceilings, fitted, true);
        let path = &sound.unwrap_or(fitted.off_node);
        let cost_ns = |line: Option<LogGps>, off_node, bytes| match line {
            Some(path) => flight_ns(&path, bytes),
            None => fitted.cost_ns(&Link::new(LinkKind::Message, off_node, bytes)),
        };
        let sound_ns = |bytes| cost_ns(sound, true, bytes);
        let is_slower_on_node = ceilings.iter().any(|(cell, &(bytes, _))| {
            cell.1 == Route::ON_NODE
                && is_far_over(cost_ns(None, false, bytes) - sound_ns(bytes), sound_ns(bytes))
        });
        let on_node = sound_line(ceilings, fitted, false).filter(|_| is_slower_on_node);
        let is_still_slower =
            |line: LogGps| ceilings.values().any(|it| flight_ns(&line, it.0) > sound_ns(it.0));
        let is_doubted = is_slower_on_node && !trusts_node && on_node.is_none_or(is_still_slower);
        let on_node = if is_doubted { Some(*path) } else { on_node };

        let mut left = Vec::from_iter(calls.iter().filter_map(|&(call, weight)| {
            let excess_ns = |it: &Flight| match it.route {
                Route::ON_NODE => it.age_ns - cost_ns(on_node, false, it.bytes),
                _ => it.age_ns - sound_ns(it.bytes),
            };
            let between_nodes = call.flights.iter().filter(|it| it.route != Route::ON_NODE);
            let last = between_nodes.copied().min_by_key(excess_ns)?;
            // A fit that is too slow has made the other halves of transfers too slow as well.
            let left_ns = if sound.or(on_node).is_some() { call.open_ns } else { call.left_ns };
            let is_unexplained = is_far_over(
                call.flights.iter().map(excess_ns).fold(left_ns, i64::min),
                sound_ns(last.bytes),
            );
            let has_waited = 2 * call.open_ns >= last.age_ns;
            Some(Judged { call, weight, last, has_waited, is_unexplained })
        }));
        let mut costs = Self { sound, on_node, slow: BTreeMap::new(), is_even: false };

        let is_never_quick = |size: u32, route: Route| {
            let is_slow = |&(bytes, ns): &Point| is_far_over(ns - sound_ns(bytes), sound_ns(bytes));
            ceilings.get(&(size, route)).is_some_and(is_slow)
        };

        // An unexplained call makes suspects of all its routes. That with the most takes its calls from the others.
        let mut routes = Vec::from_iter(
            ceilings.keys().map(|it| it.1).filter(|&it| it != Route::ON_NODE).unique(),
        );
        while let Some(at) = routes.iter().position_max_by_key(|&&route| {
            let share = unexplained_share(left.iter().filter(|it| it.has(route)));
            let is_never_quick =
                ceilings.keys().any(|&(size, own)| own == route && is_never_quick(size, route));
            (is_never_quick, (share.unwrap_or(0.) / ODD_SHARE).round() as u32, route)
        }) {
            let route = routes.swap_remove(at);
            let (own, others): (Vec<_>, Vec<_>) = left.iter().partition(|it| it.has(route));
            let slow =
                slow_points(route, [&own, &others], path, &|size| is_never_quick(size, route));
            let Some(&dearest) = slow.values().max_by_key(|it| it.1) else { continue };
            let own_ceilings = ceilings.iter().filter(|it| it.0.1 == route);
            let is_lasting = own_ceilings.clone().all(|(&(size, _), &(bytes, ceiling_ns))| {
                slow.get(&size).is_none_or(|&(_, ns)| 2 * ceiling_ns >= ns + sound_ns(bytes))
            });
            // No reading of a route that is always slow may pass its ceiling for another size.
            let within_ceilings = |reading: LogGps| {
                let over_ns = |&(bytes, ns): &Point| flight_ns(&reading, bytes) - ns;
                let passed = own_ceilings
                    .clone()
                    .map(|it| *it.1)
                    .filter(|it| is_lasting && is_far_over(over_ns(it), it.1));
                passed
                    .max_by_key(over_ns)
                    .and_then(|it| line_through(&[dearest, it], path))
                    .unwrap_or(reading)
            };
            let points = Vec::from_iter(slow.values().copied());
            let handshake = handshake(&points, path);
            let readings = match (handshake, line_through(&points, path)) {
                (Some((small, _)), _) => [readings(small, path)[0]; 2],
                // Some of what seems time for bytes may still be a handshake's latency.
                (None, Some(line)) => {
                    let less_fs = 2_000_000 * (line.latency_ns - path.latency_ns).max(0)
                        / dearest.0.max(1) as i64;
                    let per_byte_fs =
                        (line.per_byte_fs - less_fs).max(path.per_byte_fs.min(line.per_byte_fs));
                    [line, LogGps { per_byte_fs, ..line }]
                }
                (None, None) => readings(dearest, path).map(within_ceilings),
            };
            let handshake = handshake.map(|((bytes, _), times)| (bytes + bytes / 2, times));
            costs.slow.insert(route, Slow { readings, is_lasting, handshake });
            left.retain(|it| !it.has(route));
        }
        let is_odd = |call: &Call| {
            let own_ns = |it: &Flight| match costs.slow.get(&it.route) {
                Some(slow) => slow.crossings(it.bytes) * flight_ns(&slow.readings[0], it.bytes),
                None if it.route == Route::ON_NODE => cost_ns(on_node, false, it.bytes),
                None => sound_ns(it.bytes),
            };
            call.flights
                .iter()
                .all(|it| is_far_over((it.age_ns - own_ns(it)).min(call.open_ns), own_ns(it)))
        };
        let odd: f64 = calls.iter().filter(|it| is_odd(it.0)).map(|it| it.1).sum();
        let is_usual = odd <= ODD_SHARE * calls.iter().map(|it| it.1).sum::<f64>();
        costs.is_even = is_usual && costs.slow.values().all(|it| it.is_lasting);
        costs
    }
}

/// The line through the least of each size's ceilings and its fitted cost, if any ceiling is far below that.
fn sound_line(ceilings: &Ceilings, fitted: &Network, off_node: bool) -> Option<LogGps> {
    let (path, mut is_too_slow, mut points) = (fitted.path(off_node), false, Vec::new());
    let fitted_ns = |bytes| fitted.cost_ns(&Link::new(LinkKind::Message, off_node, bytes));
    let own = ceilings.iter().filter(|it| (it.0.1 != Route::ON_NODE) == off_node);
    for (_, same) in &own.chunk_by(|it| it.0.0) {
        let (bytes, ns) = same.map(|it| *it.1).min_by_key(|&(bytes, ns)| ns - fitted_ns(bytes))?;
        is_too_slow |= is_far_over(fitted_ns(bytes) - ns, ns);
        points.push((bytes, ns.min(fitted_ns(bytes))));
    }
    let &(bytes, ns) = points.last().filter(|_| is_too_slow)?;
    let share = (ns - path.overhead_ns).max(0) as f64
        / (flight_ns(path, bytes) - path.overhead_ns).max(1) as f64;
    let [latency_ns, per_byte_fs] =
        [path.latency_ns, path.per_byte_fs].map(|it| (it as f64 * share) as i64);
    line_through(&points, path).or(Some(LogGps { latency_ns, per_byte_fs, ..*path }))
}

/// By size, what a route's slow flights took. Takes the calls that have it, and the others.
///
/// A call that began long after its messages set out may only have been slow to copy them, unless those of another route are not.
fn slow_points(
    route: Route,
    [own, others]: [&[&Judged]; 2],
    sound: &LogGps,
    is_never_quick: &dyn Fn(u32) -> bool,
) -> BTreeMap<u32, Point> {
    let by_size = own.iter().filter_map(|&it| Some((it, it.last_on(route, sound)?)));
    let by_size = by_size.into_group_map_by(|it| it.1.size);
    let point = |(size, calls): (u32, Vec<(&Judged, Flight)>)| {
        let share = unexplained_share(calls.iter().map(|it| it.0))?;
        let alike = others.iter().filter(|it| it.last.size.abs_diff(size) <= 1);
        let by_route = alike.into_group_map_by(|it| it.last.route).into_values();
        let mut shares =
            by_route.filter_map(|all| unexplained_share(all.into_iter().map(|it| &**it)));
        let stands_out = share >= ODD_SHARE && shares.any(|other| share >= CONTRAST * other);
        let slow = calls.iter().filter(|it| {
            it.0.is_unexplained && (stands_out || is_never_quick(size) && it.0.has_waited)
        });
        let slow = Vec::from_iter(slow.map(|it| it.1));
        (slow.len() as f64 >= ENOUGH).then(|| (size, quantile(slow, sound, 0.25)))
    };
    by_size.into_iter().filter_map(point).collect()
}
