//! Summaries that release 0.6.0 stored open and compare. `tests/data/write.py` wrote them.

use ripplecast_wire::DiffCause;

use crate::jobs::{Op, all, job};
use crate::{Recorded, diff, step_ns};

const STORED: [(u32, &[u8]); 2] = [
    (50, include_bytes!("../data/summary-0.6.0-50.zst")),
    (200, include_bytes!("../data/summary-0.6.0-200.zst")),
];

fn run(steps: u32, work_ms: f64) -> Recorded {
    job(steps, 1, |step| {
        let more = [(step == 1, 600.), (step % 20 == 0, 400.), (step == steps, 2_000.)];
        let mut ms = all(work_ms);
        ms[0] += more.iter().filter(|(is_due, _)| *is_due).map(|(_, ms)| ms).sum::<f64>();
        vec![Op::Compute("work", ms)]
    })
}

#[test]
fn a_summary_of_0_6_0_compares_with_runs_of_any_length() {
    for (stored_steps, bytes) in STORED {
        let expired = Recorded { summary: bytes.into(), ..run(4, 50.) };
        for steps in [50, 70, 200] {
            let same = diff([&expired, &run(steps, 50.)], [false, true]);
            assert_eq!((same.old.steps, same.old.ranks), (stored_steps, 8));
            assert!(
                same.change_percent.unwrap().abs() < 0.5 && same.findings.is_empty(),
                "{same:#?}"
            );
            let slower = diff([&expired, &run(steps, 60.)], [false, true]);
            assert!((slower.mean_step_change_ns.0 - 10_000_000).abs() < 500_000, "{slower:#?}");
            assert!(
                (step_ns(&slower, DiffCause::Compute) - 10_000_000).abs() < 1_000_000,
                "{slower:#?}"
            );
        }
    }
}

#[test]
fn a_summary_that_cannot_show_waiting_keeps_no_gate_open() {
    let staggered = job(50, 1, |step| {
        let more = [(step == 1, 600.), (step % 20 == 0, 400.), (step == 50, 2_000.)];
        let mut ms = all(25.);
        ms[0] += more.iter().filter(|(is_due, _)| *is_due).map(|(_, ms)| ms).sum::<f64>();
        let (mut first, mut second) = (ms, all(25.));
        (first[1], second[1], first[2], second[2]) = (45., 5., 5., 45.);
        let barrier = Op::Collective("barrier", "sync", 0.001);
        vec![Op::Compute("work", first), barrier, Op::Compute("work", second)]
    });
    let expired = Recorded { summary: STORED[0].1.into(), ..run(4, 50.) };
    let gated = crate::gated([&expired, &staggered], [false, true], Some(3.));
    assert!(gated.change_percent > Some(10.) && gated.over_limit != Some(false), "{gated:#?}");
}
