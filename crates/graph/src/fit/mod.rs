//! Fits LogGPS parameters to a sample of the trace's calls, and checks the fit against them.
//!
//! Waiting and noise only ever add time, so the fit follows low quantiles, which ignore stalls.
//! Whatever the sample cannot show keeps a default, and its evidence says so.

mod flights;
mod line;
mod sample;
mod sends;

use std::collections::BTreeSet;

use ripplecast_tile::{Evidence, LogGps, Network, Parameter};

pub(crate) use self::flights::crowd_bytes;
use self::flights::{Fit, Waits};
use self::line::{Line, Point};
use self::sample::Message;
pub(crate) use self::sample::Sampling;
use crate::survey::Sample;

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

/// The costs, and the evidence for each path that the job has. Both lists of halves are sorted.
pub(crate) fn network(
    halves: &[Sample],
    partners: &[Sample],
    rank_node: &[u32],
) -> (Network, Vec<Evidence>) {
    let calls = sample::calls(halves, partners, rank_node);
    let mut paths = [ON_NODE, OFF_NODE];
    let mut lowest_limits = [0; 2];
    let of_sends = [false, true].map(|off_node| {
        let path = &mut paths[usize::from(off_node)];
        let (limit, largest_eager) = sends::eager_limit(&calls, off_node, path.eager_bytes);
        let overhead = sends::overhead(&calls, off_node, largest_eager, path.overhead_ns);
        (path.eager_bytes, path.overhead_ns) = (limit.value, overhead.value as i64);
        // A limit that the sends leave open may still show in the flights.
        lowest_limits[usize::from(off_node)] =
            if limit.fitted { limit.value } else { largest_eager };
        [overhead, limit]
    });
    let (waits, Fit { lines, skips_handshake, .. }) = best_fit(&calls, paths, lowest_limits);
    let paths = waits.paths;
    let [on_node, off_node] =
        [0, 1].map(|path| lines[path].applied_to(LogGps { skips_handshake, ..paths[path] }));
    let mut network = Network { on_node, off_node };

    let nodes = rank_node.iter().max().map_or(0, |&last| last as usize + 1);
    let mut evidence = Vec::new();
    for (off_node, points) in [false, true].into_iter().zip(waits.points(&lines, skips_handshake)) {
        if if off_node { nodes > 1 } else { nodes < rank_node.len() } {
            let (line, path) = (&lines[usize::from(off_node)], network.path(off_node));
            let [latency, per_byte] = check(line, &points, off_node);
            let [overhead, limit] = of_sends[usize::from(off_node)];
            let limit = match path.eager_bytes == limit.value {
                true => limit,
                false => Evidence { parameter: limit.parameter, fitted: true, ..latency },
            };
            let valued = |one: Evidence| Evidence { value: one.parameter.of(path), ..one };
            evidence.extend([latency, overhead, per_byte, limit].map(valued));
        }
    }
    if evidence.iter().any(|one| one.off_node && one.is_poor())
        && let Some(crowding) = crowding(waits.excess_per_byte(&lines, skips_handshake), &lines[1])
    {
        network.off_node.crowding_fs = crowding.value as i64;
        evidence.push(crowding);
    }
    (network, evidence)
}

/// Tries the eager limits in `paths`, and each lower power of two that would make more messages large.
fn best_fit(calls: &[Vec<Message>], paths: [LogGps; 2], lowest_limits: [u64; 2]) -> (Waits, Fit) {
    let fit = |paths| {
        let waits = Waits::of(calls, paths);
        let fit = waits.fit();
        (waits, fit)
    };
    let limit_below = |&Message { own, off_node, .. }: &Message| {
        let path = usize::from(off_node);
        let in_doubt =
            lowest_limits[path].max(LOWEST_LIMIT).saturating_add(1)..=paths[path].eager_bytes;
        in_doubt.contains(&own.bytes).then(|| 1 << (own.bytes - 1).ilog2())
    };
    let limits: BTreeSet<u64> = calls.iter().flatten().filter_map(limit_below).collect();
    let lowered = limits.into_iter().rev().map(|limit| {
        fit([0, 1].map(|path| {
            let eager_bytes = limit.max(lowest_limits[path]).min(paths[path].eager_bytes);
            LogGps { eager_bytes, ..paths[path] }
        }))
    });
    lowered.fold(fit(paths), |best, next| if next.1.beats(&best.1) { next } else { best })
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
    Evidence { off_node, parameter, value: 0, fitted: false, samples, error_percent }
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
