//! Fits LogGPS parameters to a sample of the trace's calls, and checks the fit against them.
//!
//! Waiting and noise only ever add time, so the fit follows low quantiles, which ignore stalls.
//! Whatever the sample cannot show keeps a default, and its evidence says so.

mod collectives;
mod flights;
mod line;
mod rivals;
mod sample;
mod sends;
mod transfers;

use rayon::prelude::*;
use ripplecast_tile::{
    Algorithm, Evidence, Group, LinkCosts, LogGps, Network, Parameter, Transfers,
};

use self::collectives::Class;
pub(crate) use self::flights::crowd_bytes;
use self::flights::{Fit, Waits};
use self::line::{Line, Point};
use self::sample::Message;
pub(crate) use self::sample::Sampling;
use crate::Survey;
use crate::habits::{Library, SURELY_EAGER_BYTES};
use crate::recipe::Communicator;

const ON_NODE: LogGps = LogGps {
    latency_ns: 300,
    overhead_ns: 200,
    gap_ns: 100,
    per_byte_fs: 100_000,
    eager_bytes: 65_535,
    skips_handshake: false,
    crowding_fs: 0,
};
const OFF_NODE: LogGps = LogGps { latency_ns: 1500, overhead_ns: 500, gap_ns: 300, ..ON_NODE };
/// Fewer samples than this could all be stalls.
const ENOUGH: usize = 8;
/// Flights of smaller messages are too noisy to show a handshake.
const LOWEST_LIMIT: u64 = 1024;

/// The least and the greatest value that a trace allows, if that matters.
type Doubt = Option<[u64; 2]>;

/// The costs, the evidence for each path that the job has, and the other costs that it allows.
pub(crate) fn network(
    survey: &Survey,
    rank_node: &[u32],
    comms: &[Communicator],
    (library, has_estimated_clocks): (Library, bool),
) -> (LinkCosts, Vec<Evidence>, Vec<Network>) {
    let messages = [
        sample::messages(&survey.fit_samples, &survey.partners, rank_node),
        sample::exchanges(&survey.samples, rank_node),
    ];
    let calls = Vec::from_iter(messages.iter().flat_map(|it| it.chunk_by(Message::has_same_call)));
    let on_node_bytes =
        library.on_node_eager_bytes(&survey.samples, rank_node).unwrap_or(ON_NODE.eager_bytes);
    let mut paths = [LogGps { eager_bytes: on_node_bytes, ..ON_NODE }, OFF_NODE];
    let (mut lowest_limits, mut eager_bytes) = ([0; 2], [[0; 2]; 2]);
    let of_sends = [false, true].map(|off_node| {
        let path = &mut paths[usize::from(off_node)];
        let (limit, [largest_eager, most]) = sends::eager_limit(&calls, off_node, path.eager_bytes);
        eager_bytes[usize::from(off_node)] =
            [largest_eager.max(SURELY_EAGER_BYTES).min(limit.value), most];
        let overhead = sends::overhead(&calls, off_node, largest_eager, path.overhead_ns);
        (path.eager_bytes, path.overhead_ns) = (limit.value, overhead.value as i64);
        // A limit that the sends leave open may still show in the flights.
        lowest_limits[usize::from(off_node)] = largest_eager;
        [overhead, limit]
    });
    let (mut fits, mut doubts) = best_fits(&calls, paths, lowest_limits);
    let mut slow_nodes = suspects(&fits[0].0, &fits[0].1);
    if !slow_nodes.is_empty() {
        // The fit is then that of the other links.
        let is_slow = |node: &u32| slow_nodes.binary_search_by_key(node, |slow| slow.node).is_ok();
        let is_sound = |message: &Message| !message.off_node || !message.nodes.iter().any(is_slow);
        let sound = calls.iter().copied().filter(|call| call.iter().all(is_sound));
        let paths = fits[0].0.paths;
        (fits, doubts) = best_fits(&Vec::from_iter(sound), paths, lowest_limits);
        // Their own lines depend on its eager limit. But a fit to few calls must not lose any of them.
        let again = suspects(&Waits::of(&calls, fits[0].0.paths), &fits[0].1);
        if again.iter().map(|slow| slow.node).eq(slow_nodes.iter().map(|slow| slow.node)) {
            slow_nodes = again;
        }
    }
    let (ref waits, Fit { mut lines, skips_handshake, .. }) = fits[0];
    let priced = |lines: [Line; 2]| {
        let [on_node, off_node] = [0, 1]
            .map(|path| lines[path].applied_to(LogGps { skips_handshake, ..waits.paths[path] }));
        Network { on_node, off_node, ..Network::default() }
    };
    let classes = collectives::classes(survey, rank_node, comms);
    let (mut points, mut habit) = (waits.points(&lines, skips_handshake), Algorithm::ByNode);
    let knows_latency = lines[1].fits_latency;
    // Collectives go at the pace of a slow node, and so do not tell the other links' costs.
    if slow_nodes.is_empty()
        && let Some(joint) = with_collectives(&priced(lines), &lines[1], &points[1], &classes)
    {
        (lines[1], points[1], habit) = joint;
    }
    let mut network = priced(lines);

    let nodes = rank_node.iter().max().map_or(0, |&last| last as usize + 1);
    let mut evidence = Vec::new();
    for (index, off_node) in [false, true].into_iter().enumerate() {
        if if off_node { nodes > 1 } else { nodes < rank_node.len() } {
            let (path, doubt) = (network.path(off_node), doubts[index]);
            let [latency, per_byte] = check(&lines[index], &points[index], off_node);
            let [overhead, limit] = of_sends[index];
            let [least, most] = doubt.unwrap_or([path.eager_bytes; 2]);
            let sizes = calls
                .iter()
                .copied()
                .flatten()
                .filter(|it| it.off_node == off_node)
                .map(|it| it.own.bytes);
            let (bounds, is_lowered) = (&mut eager_bytes[index], most < limit.value);
            // Flights that tell a handshake's crossings from one narrow what the sends leave open.
            if latency.fitted && !skips_handshake {
                bounds[0] = sizes.clone().filter(|&it| it <= least).fold(bounds[0], u64::max);
            }
            bounds[1] = sizes
                .filter(|&it| is_lowered && it > most)
                .fold(bounds[1], |all, it| all.min(it - 1));
            let limit = match path.eager_bytes == limit.value {
                true => limit,
                false => Evidence { parameter: limit.parameter, ..latency },
            };
            let limit = Evidence { fitted: doubt.is_none(), doubt, ..limit };
            let valued = |one: Evidence| Evidence { value: path.value_of(one.parameter), ..one };
            evidence.extend([latency, overhead, per_byte, limit].map(valued));
        }
    }
    if evidence.iter().any(|one| one.off_node && one.is_poor())
        && let Some(crowding) = crowding(waits.excess_per_byte(&lines, skips_handshake), &lines[1])
    {
        network.off_node.crowding_fs = crowding.value as i64;
        evidence.push(crowding);
    }
    let group = |&(id, kind): &(u64, _)| {
        let comm = comms.get(comms.partition_point(|comm| comm.id < id))?;
        (comm.nodes > 1).then_some(Group { kind, members: comm.members, nodes: comm.nodes })
    };
    let groups: Vec<_> = survey.collectives.iter().filter_map(group).collect();
    evidence.extend(collectives::choose(
        &mut network,
        &classes,
        &groups,
        (!knows_latency).then_some(habit),
    ));
    let limit = |fit: &&(Waits, Fit)| fit.0.paths[1].eager_bytes;
    let ends = [fits.first(), fits.iter().min_by_key(limit), fits.iter().max_by_key(limit)];
    let mut ends: Vec<_> = ends.into_iter().flatten().filter(|_| nodes > 1).collect();
    ends.sort_by_key(limit);
    ends.dedup_by_key(|fit| limit(fit));
    let mut rivals = rivals::networks(&network, &ends, (&classes, &groups), of_sends[1][0].fitted);
    // Unless flights tell L from G, any size that no send showed to be eager may have a handshake.
    if nodes > 1 && (!knows_latency || skips_handshake) {
        let eager_bytes = lowest_limits[1].max(LOWEST_LIMIT).min(network.off_node.eager_bytes);
        let off_node = LogGps { eager_bytes, skips_handshake: false, ..network.off_node };
        rivals.push(Network { off_node, ..network });
    }
    if nodes > 1 && waits.may_swap_paths(&fits[0].1) {
        rivals.push(Network { algorithms: network.algorithms, ..priced([lines[1], lines[0]]) });
    }
    if has_estimated_clocks {
        rivals.extend(rivals::hidden_by_clocks(&network));
    }
    let flights = [0, 1].map(|path| waits.flights(path, &lines, skips_handshake));
    let hidden_per_byte_fs =
        [0, 1].map(|path| transfers::hidden_per_byte_fs(&lines[path], &flights[path]));
    let hidden_latency_ns =
        transfers::hidden_latency_ns(&lines[1], &flights[1]).filter(|_| nodes > 1);
    let slow_nodes = slow_nodes.into_iter().filter_map(|slow| slow.beyond(&lines[1])).collect();
    let scatter = transfers::scatter((&lines[1], network.off_node), &points[1]);
    let transfers =
        Transfers { hidden_per_byte_fs, hidden_latency_ns, eager_bytes, scatter, slow_nodes };
    (LinkCosts { network, transfers }, evidence, rivals)
}

/// The nodes whose links are slower than the others'.
fn suspects(waits: &Waits, fit: &Fit) -> Vec<transfers::Suspect> {
    // The fit on a node may have taken their time, where calls also end messages there.
    let mut lines = fit.lines;
    let on_node = waits.flights(0, &lines, fit.skips_handshake);
    let [least_fs, _] = transfers::hidden_per_byte_fs(&lines[0], &on_node);
    lines[0].per_byte_ns = least_fs.map_or(lines[0].per_byte_ns, |fs| fs as f64 / 1e6);
    transfers::suspects(&lines[1], &waits.flights(1, &lines, fit.skips_handshake))
}

/// Tries the eager limits in `paths`, and each lower power of two that would make more messages large.
/// Gives the best fit and then those as good, and for each path the least and greatest of their limits.
fn best_fits(
    calls: &[&[Message]],
    paths: [LogGps; 2],
    lowest_limits: [u64; 2],
) -> (Vec<(Waits, Fit)>, [Doubt; 2]) {
    let fit = |paths| {
        let waits = Waits::of(calls, paths);
        let fit = waits.fit();
        (waits, fit)
    };
    let limit_below = |&Message { ref own, off_node, .. }: &Message| {
        let path = usize::from(off_node);
        let in_doubt =
            lowest_limits[path].max(LOWEST_LIMIT).saturating_add(1)..=paths[path].eager_bytes;
        in_doubt.contains(&own.bytes).then(|| 1 << (own.bytes - 1).ilog2())
    };
    let messages = || calls.iter().copied().flatten();
    let limits: u64 = messages().filter_map(limit_below).fold(0, |all, limit: u64| all | limit);
    let limits = (0..u64::BITS).rev().map(|bit| 1 << bit).filter(|limit| limits & limit != 0);
    let lowered = limits.map(|limit: u64| {
        [0, 1].map(|path| {
            let eager_bytes = limit.max(lowest_limits[path]).min(paths[path].eager_bytes);
            LogGps { eager_bytes, ..paths[path] }
        })
    });
    let mut all: Vec<_> =
        Vec::from_iter([paths].into_iter().chain(lowered)).into_par_iter().map(fit).collect();
    let best = (0..all.len())
        .fold(0, |best, next| if all[next].1.beats(&all[best].1) { next } else { best });
    let best = all.swap_remove(best);
    all.retain(|rival| !best.1.beats(&rival.1));
    all.insert(0, best);
    let doubts = [0, 1].map(|path| {
        let limits = all.iter().map(|rival| rival.0.paths[path].eager_bytes);
        let (least, most) = (limits.clone().min()?, limits.max()?);
        let is_between = |it: &Message| {
            usize::from(it.off_node) == path && least < it.own.bytes && it.own.bytes <= most
        };
        (least < most && messages().any(is_between)).then_some([least, most])
    });
    (all, doubts)
}

/// Where messages leave L or G between nodes open, collectives may tell it. Gives the line, all its
/// points, and the algorithm that it rests on.
fn with_collectives(
    network: &Network,
    line: &Line,
    of_messages: &[Point],
    classes: &[Class],
) -> Option<(Line, Vec<Point>, Algorithm)> {
    let told = |line: &Line| u8::from(line.fits_latency) + u8::from(line.fits_per_byte);
    let default = Line { overhead_ns: line.overhead_ns, ..Line::of(&OFF_NODE) };
    let [by_node, flat] = [Algorithm::ByNode, Algorithm::Flat].map(|algorithm| {
        let points = classes.iter().flat_map(|class| class.points(network, algorithm));
        let points: Vec<_> = points.chain(of_messages.iter().copied()).collect();
        let line = line.refit(&points, default);
        (line.mean_error(&points), (line, points, algorithm))
    });
    let joint = if beats(flat.0, by_node.0) { flat.1 } else { by_node.1 };
    (told(&joint.0) > told(line)).then_some(joint)
}

/// Whether one fit's error is less than noise or rounding could make it.
fn beats(error: f64, other: f64) -> bool {
    error < 0.75 * other - 1e-5
}

/// The excess of the median byte, unless it is less than G. A lasting slowdown of the network in
/// under half of the trace so stays something to blame.
fn crowding(mut calls: Vec<(f64, u64)>, line: &Line) -> Option<Evidence> {
    calls.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut rest = calls.iter().map(|&(_, bytes)| i128::from(bytes)).sum::<i128>() / 2;
    let &(usual_ns, _) = calls.iter().find(|&&(_, bytes)| {
        rest -= i128::from(bytes);
        rest < 0
    })?;
    let crowded = calls.iter().filter(|call| call.0 > line.per_byte_ns);
    let errors: Vec<_> = crowded.map(|call| relative_error(usual_ns * 1e6, call.0 * 1e6)).collect();
    let fitted = errors.len() >= ENOUGH && usual_ns > line.per_byte_ns && line.per_byte_ns >= 1e-6;
    let value = (usual_ns * 1e6) as u64;
    fitted.then(|| Evidence { value, fitted, ..checked(true, Parameter::Crowding, errors) })
}

/// L and G are each held against the calls in which they make up a quarter of the cost or more.
fn check(line: &Line, points: &[Point], off_node: bool) -> [Evidence; 2] {
    let of = |parameter, fitted, bytes_share: std::ops::RangeInclusive<f64>| {
        let share = |point: &&Point| line.transfer_ns(point.bytes) / line.cost_ns(point).max(1.);
        let own: Vec<_> =
            points.iter().filter(|point| bytes_share.contains(&share(point))).collect();
        let own = if own.is_empty() && fitted { points.iter().collect() } else { own };
        let errors = own.iter().map(|point| relative_error(line.cost_ns(point), point.flight_ns));
        Evidence { fitted, ..checked(off_node, parameter, errors.collect()) }
    };
    [
        of(Parameter::Latency, line.fits_latency, 0.0..=0.75),
        of(Parameter::PerByte, line.fits_per_byte, 0.25..=1.0),
    ]
}

/// The evidence of a default that is off by `errors`, as yet without its value.
fn checked(off_node: bool, parameter: Parameter, mut errors: Vec<f64>) -> Evidence {
    let error_percent = quantile(&mut errors, 0.75).map(|error| (error * 100.).round() as u32);
    let samples = errors.len() as u32;
    let (value, fitted, collective, doubt) = Default::default();
    Evidence { off_node, parameter, value, fitted, samples, error_percent, collective, doubt }
}

/// As a share of the larger of the two, so that no stall counts for more than 1.
fn relative_error(model_ns: f64, real_ns: f64) -> f64 {
    (model_ns - real_ns).abs() / model_ns.max(real_ns).max(1.)
}

/// Like that, but least at the lower quartile: nothing arrives sooner than the network allows.
fn misfit(model_ns: f64, real_ns: f64) -> f64 {
    relative_error(model_ns, real_ns) * if model_ns > real_ns { 3. } else { 1. }
}

fn quantile(values: &mut [f64], share: f64) -> Option<f64> {
    let index = (values.len() as f64 * share) as usize;
    (index < values.len()).then(|| *values.select_nth_unstable_by(index, f64::total_cmp).1)
}
