//! A diff keeps its causes when the events of either run, or of both, have gone.

use ripplecast_judge::{Fault, Scale};
use ripplecast_wire::DiffCause;

use crate::jobs::{Op, all, job};
use crate::{diff, record, step_ns};

#[test]
fn the_run_that_is_left_prices_both_directions() {
    let slow = record(1, Scale::SIMULATED, &[Fault::Slow { ranks: vec![4, 5], percent: 30 }]);
    let network = Fault::Network { extra_latency_ns: 400_000, bandwidth_percent: 100, steps: None };
    let (clean, far) = (record(2, Scale::SIMULATED, &[]), record(3, Scale::SIMULATED, &[network]));
    for (changed, cause) in [(&slow, DiffCause::Nodes), (&far, DiffCause::Transfers)] {
        for runs in [[&clean, changed], [changed, &clean]] {
            let whole_ns = step_ns(&diff(runs, [true; 2]), cause);
            for has_events in [[false, true], [true, false]] {
                let diff = diff(runs, has_events);
                let share = step_ns(&diff, cause) as f64 / whole_ns as f64;
                let is_replayed = diff.findings.iter().all(|finding| finding.replayed);
                println!("{cause:?} {has_events:?} {share} {is_replayed}");
                assert!(share > 0.85 && (share < 1.15 || !is_replayed), "{has_events:?}: {diff:?}");
                assert!(is_replayed || cause == DiffCause::Transfers);
            }
        }
    }
}

#[test]
fn what_no_replay_can_price_is_marked() {
    let stall =
        Fault::Stall { ranks: vec![3], region: "work", visits: vec![5], extra_ns: 300_000_000 };
    let (old, new) = (record(1, Scale::SIMULATED, &[stall]), record(2, Scale::SIMULATED, &[]));
    for has_events in [[false, true], [false, false]] {
        let diff = diff([&old, &new], has_events);
        let [finding] = &diff.findings[..] else { panic!("{diff:?}") };
        assert_eq!((finding.ranks[0].0, finding.replayed), (3, false));
        assert!((finding.gain_ns.0 + 300_000_000).abs() < 3_000_000);
    }
}

#[test]
fn stalls_of_several_ranks_add_up_only_in_different_steps() {
    let sound = job(20, 2, |_| vec![Op::Compute("work", all(20.))]);
    for (steps, true_ms) in [([5, 15], 30), ([5, 5], 15)] {
        let stalled = job(20, 1, |step| {
            let mut ms = all(20.);
            (0..2).filter(|&at| steps[at] == step).for_each(|at| ms[1 + 4 * at] += 300.);
            vec![Op::Compute("work", ms)]
        });
        let diff = diff([&stalled, &sound], [false, true]);
        let found_ns = step_ns(&diff, DiffCause::Nodes);
        assert!((found_ns + 1_000_000 * true_ms).abs() < 500_000, "{diff:#?}");
    }
}
