//! Finds what the one fit to all links leaves out: the nodes whose links are slower, and how long a
//! transfer may have taken if no call waited for it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ripplecast_tile::{OwnCost, SLOWEST_PER_BYTE_FS, SlowNode};

use super::flights::Flight;
use super::line::{Line, Point};
use super::{ENOUGH, quantile};
use crate::survey::FAR_OVER_NS;

/// So large a share of the flights may seem quicker than they were, by the errors of clocks.
const ODD_SHARE: f64 = 0.02;

/// By end, the G of a hidden transfer on one path. `line` is the path's fit, and no transfer outlasted
/// the call that closed it.
pub(super) fn hidden_per_byte_fs<'a>(
    line: &Line,
    flights: impl Iterator<Item = &'a Flight>,
) -> [Option<i64>; 2] {
    let mut by_size = BTreeMap::<_, Vec<f64>>::new();
    for Flight { point, .. } in flights.filter(|flight| flight.point.bytes > 0) {
        by_size.entry(point.class()).or_default().push(point.flight_ns / point.bytes as f64);
    }
    let ceilings = by_size.values_mut().filter_map(|all| quantile(all, ODD_SHARE));
    let ceiling_fs = ceilings.fold(f64::INFINITY, f64::min) * 1e6;
    let fitted_fs = line.per_byte_ns * 1e6;
    let [least_fs, most_fs] = match line.fits_per_byte {
        true => [ceiling_fs, fitted_fs],
        false => [0., ceiling_fs.min(SLOWEST_PER_BYTE_FS as f64)],
    };
    [
        (least_fs < fitted_fs).then_some(least_fs as i64),
        (most_fs > fitted_fs).then_some(most_fs as i64),
    ]
}

/// Whether a time is far over a flight's fitted cost.
fn is_far_over(time_ns: f64, fitted_ns: f64) -> bool {
    time_ns > 1.5 * fitted_ns + FAR_OVER_NS as f64
}

/// `flights` are those between nodes, call after call. A slow call makes suspects of all its messages'
/// nodes, so the node with the most such calls is tried first, and takes its calls from the others.
pub(super) fn slow_nodes(fitted: &Line, flights: &[Flight]) -> Vec<SlowNode> {
    let calls = Vec::from_iter(flights.chunk_by(|a, b| a.call == b.call));
    let mut by_node = BTreeMap::<u32, (usize, Vec<usize>)>::new();
    for (number, call) in calls.iter().enumerate() {
        let is_late = |it: &Flight| is_far_over(it.point.flight_ns, fitted.cost_ns(&it.point));
        let is_slow = call.iter().all(is_late) && call.iter().any(|flight| flight.shows);
        for node in call.iter().flat_map(|flight| flight.nodes) {
            let (slow_calls, own) = by_node.entry(node).or_default();
            if own.last() != Some(&number) {
                own.push(number);
                *slow_calls += usize::from(is_slow);
            }
        }
    }
    let mut suspects = Vec::from_iter(by_node.into_iter().filter(|(_, own)| own.0 >= ENOUGH));
    suspects.sort_by_key(|(_, (slow_calls, _))| Reverse(*slow_calls));
    let (mut is_explained, mut all) = (vec![false; calls.len()], Vec::new());
    for (node, (_, numbers)) in suspects {
        let left = numbers.iter().filter(|&&number| !is_explained[number]);
        let of_node = |&number: &usize| {
            Vec::from_iter(calls[number].iter().filter(|flight| flight.nodes.contains(&node)))
        };
        let Some(line) = own_line(fitted, &Vec::from_iter(left.map(of_node))) else { continue };
        numbers.into_iter().for_each(|number| is_explained[number] = true);
        let cost = OwnCost {
            latency_ns: (line.latency_ns - fitted.latency_ns).round() as u32,
            per_byte_fs: ((line.per_byte_ns - fitted.per_byte_ns) * 1e6).round() as u32,
            open_ns: 0,
        };
        all.push(SlowNode { node, cost, has_both_costs: line.fits_latency && line.fits_per_byte });
    }
    all.sort_unstable_by_key(|slow| slow.node);
    all
}

/// The line of one node's flights, given call by call, if it is far over the fit and hardly any was quicker.
fn own_line(fitted: &Line, calls: &[Vec<&Flight>]) -> Option<Line> {
    let points_under = |line: &Line| {
        let slack_ns = |flight: &Flight| flight.point.flight_ns - line.cost_ns(&flight.point);
        let last = calls.iter().filter_map(|call| {
            call.iter().min_by(|left, right| slack_ns(left).total_cmp(&slack_ns(right)))
        });
        Vec::from_iter(last.filter(|flight| flight.shows).map(|flight| flight.point))
    };
    // Which flight of a call came last depends on the costs.
    let line = (0..2).fold(*fitted, |line, _| line.refit(&points_under(&line), *fitted));
    let tells = |point: &Point| is_far_over(line.cost_ns(point), fitted.cost_ns(point));
    let is_quick =
        |point: &Point| 2. * point.flight_ns < line.cost_ns(point) + fitted.cost_ns(point);
    let telling = Vec::from_iter(calls.iter().flatten().map(|flight| flight.point).filter(tells));
    let quick = telling.iter().filter(|point| is_quick(point)).count();
    (telling.len() >= ENOUGH && quick as f64 <= ODD_SHARE * telling.len() as f64).then_some(line)
}
