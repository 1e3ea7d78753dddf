//! Fits LogGPS parameters to a sample of the trace's calls, and checks the fit against them.
//!
//! Waiting and noise only ever add time, so the fit follows low quantiles, which ignore stalls.
//! Whatever the sample cannot show keeps a default, and its evidence says so.

mod flights;
mod line;
mod sample;
mod sends;

use ripplecast_tile::{Evidence, LogGps, Network, Parameter};

use self::flights::Waits;
use self::line::{Line, Point};
pub(crate) use self::sample::Sampling;
use crate::survey::Sample;

const ON_NODE: LogGps = LogGps {
    latency_ns: 300,
    overhead_ns: 200,
    gap_ns: 100,
    per_byte_fs: 100_000,
    eager_bytes: 65_535,
    skips_handshake: false,
};
const OFF_NODE: LogGps = LogGps { latency_ns: 1500, overhead_ns: 500, gap_ns: 300, ..ON_NODE };
/// Fewer samples than this could all be stalls.
const ENOUGH: usize = 8;

/// The costs, and the evidence for each path that the job has. Both lists of halves are sorted.
pub(crate) fn network(
    halves: &[Sample],
    partners: &[Sample],
    rank_node: &[u32],
) -> (Network, Vec<Evidence>) {
    let calls = sample::calls(halves, partners, rank_node);
    let mut paths = [ON_NODE, OFF_NODE];
    let of_sends = [false, true].map(|off_node| {
        let path = &mut paths[usize::from(off_node)];
        let (limit, largest_eager) = sends::eager_limit(&calls, off_node, path.eager_bytes);
        let overhead = sends::overhead(&calls, off_node, largest_eager, path.overhead_ns);
        (path.eager_bytes, path.overhead_ns) = (limit.value, overhead.value as i64);
        [overhead, limit]
    });
    let waits = Waits::of(&calls, paths);
    let (lines, skips_handshake) = waits.fit();
    let [on_node, off_node] =
        [0, 1].map(|path| lines[path].applied_to(LogGps { skips_handshake, ..paths[path] }));
    let network = Network { on_node, off_node };

    let nodes = rank_node.iter().max().map_or(0, |&last| last as usize + 1);
    let mut evidence = Vec::new();
    for (off_node, points) in [false, true].into_iter().zip(waits.points(&lines, skips_handshake)) {
        if if off_node { nodes > 1 } else { nodes < rank_node.len() } {
            let (line, path) = (&lines[usize::from(off_node)], network.path(off_node));
            let [latency, per_byte] = check(line, &points, off_node);
            let [overhead, limit] = of_sends[usize::from(off_node)];
            let valued = |one: Evidence| Evidence { value: one.parameter.of(path), ..one };
            evidence.extend([latency, overhead, per_byte, limit].map(valued));
        }
    }
    (network, evidence)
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
