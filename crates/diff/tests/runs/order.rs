//! The same work and the same network, with the calls in another order.

use fastrand::Rng;
use ripplecast_judge::Pair;
use ripplecast_wire::{Diff, DiffCause};

use crate::jobs::{Op, RANKS, all, job};
use crate::{Recorded, diff, judged, open, step_ns};

/// Each of the two orders has so much on one cause and region, and no other cause but `beside`.
fn assert_cause(
    runs: [&Recorded; 2],
    has_events: [bool; 2],
    (cause, region): (DiffCause, &str),
    beside_ns: i64,
) -> Diff {
    let [back, forth] = [(-1, [1, 0]), (1, [0, 1])].map(|(sign, order): (i64, [usize; 2])| {
        let diff = diff(order.map(|at| runs[at]), order.map(|at| has_events[at]));
        let own = diff
            .findings
            .iter()
            .filter(|it| it.cause == cause && it.region.as_deref() == Some(region));
        let (own_ns, true_ns) = (
            own.map(|it| it.step_ns.0).sum::<i64>(),
            diff.mean_step_change_ns.0 - sign * beside_ns,
        );
        assert!(sign * true_ns > 0 && 10 * (own_ns - true_ns).abs() < true_ns.abs(), "{diff:#?}");
        assert!(
            (step_ns(&diff, DiffCause::Compute) - sign * beside_ns).abs() <= beside_ns / 10,
            "{diff:#?}"
        );
        diff
    });
    assert_eq!(back.findings.len(), forth.findings.len());
    forth
}

fn halo(noise: u64, is_hidden: bool, bytes: u64, update_ms: f64) -> Recorded {
    job(40, noise, |_| {
        let mut rest = [Op::WaitAll("halo"), Op::Compute("tendencies", all(10.))];
        rest.rotate_left(usize::from(is_hidden));
        let first = [
            Op::Collective("alltoall", "fft", 3.),
            Op::Compute("update", all(update_ms)),
            Op::PostHalo("halo", bytes, all(2.)),
        ];
        [&first[..], &rest].concat()
    })
}

#[test]
fn a_halo_that_work_no_longer_hides_is_lost_overlap() {
    // The model's cost of the hidden halo is the true one, far less, or far more.
    for bytes in [20_000_000, 32_768, 60_000_000] {
        for (update_ms, beside_ns) in [(5., 0), (9., 4_000_000)] {
            let runs = [&halo(1, true, bytes, 5.), &halo(2, false, bytes, update_ms)];
            let diff = assert_cause(runs, [true; 2], (DiffCause::Overlap, "halo"), beside_ns);
            assert!(diff.findings.iter().all(|finding| finding.replayed));
        }
    }
}

#[test]
fn a_polled_halo_that_work_no_longer_hides_is_lost_overlap() {
    for pause_ms in [0.005, 0.2] {
        let run = |noise, is_hidden: bool| {
            job(40, noise, |_| {
                let mut rest = [Op::PollAll("halo", pause_ms), Op::Compute("interior", all(10.))];
                rest.rotate_left(usize::from(is_hidden));
                [&[Op::PostHalo("halo", 1_000_000, all(2.))], &rest[..]].concat()
            })
        };
        assert_cause([&run(1, true), &run(2, false)], [true; 2], (DiffCause::Overlap, "halo"), 0);
    }
}

#[test]
fn sums_that_now_block_are_not_more_calls() {
    let run = |noise, sum: Op, last: &[Op]| {
        job(30, noise, |_| [&[Op::Compute("bwd", all(10.)), sum].repeat(4), last].concat())
    };
    let hidden = run(1, Op::PostSum("grad", 8.), &[Op::WaitAll("grad")]);
    let blocking = run(2, Op::Collective("allreduce", "grad", 8.), &[]);
    let diff = assert_cause([&hidden, &blocking], [true; 2], (DiffCause::Overlap, "grad"), 0);
    assert_eq!(step_ns(&diff, DiffCause::Iterations), 0);
}

#[test]
fn added_barriers_cost_the_waiting_that_they_bring() {
    // Their region is new, or already has a call.
    for (region, barrier_ms) in [("timer", 0.02), ("timer", 0.001), ("sum", 0.02)] {
        let run = |noise, has_barriers: bool| {
            job(40, noise, |step| {
                let mut rng = Rng::with_seed(step.into());
                let parts = (0..6).flat_map(|_| {
                    let work = Op::Compute("work", all(0.).map(|_| 4. + 1.6 * rng.f64()));
                    let barrier = Op::Collective("barrier", region, barrier_ms);
                    [Some(work), has_barriers.then_some(barrier)]
                });
                parts.flatten().collect()
            })
        };
        for has_events in [[true; 2], [false, true]] {
            assert_cause(
                [&run(1, false), &run(2, true)],
                has_events,
                (DiffCause::Iterations, region),
                0,
            );
        }
    }
}

#[test]
fn pauses_that_fall_out_of_step_are_those_of_all_ranks() {
    for period in [50, 10] {
        let run = |noise, shift: u32| {
            job(200, noise, |step| {
                let pauses = |rank: usize| (step + shift * rank as u32).is_multiple_of(period);
                vec![Op::Compute(
                    "fwd",
                    std::array::from_fn(|rank| if pauses(rank) { 60. } else { 30. }),
                )]
            })
        };
        let diff = assert_cause([&run(1, 0), &run(2, 7)], [true; 2], (DiffCause::Noise, "fwd"), 0);
        let [finding] = &diff.findings[..] else { panic!("{diff:#?}") };
        assert_eq!(finding.ranks.len(), RANKS);
        let pauses_ns = 30_000_000 / i64::from(period);
        assert!(20 * (finding.spent_change_ns.0 - pauses_ns).abs() < pauses_ns, "{finding:?}");
    }
}

#[test]
fn the_judges_barriers_and_lost_overlap_get_their_prices() {
    // A barrier that empties a pipeline, and a solver's halo beside two other changes.
    for (seed, kind) in [(139_000_134, "barriers"), (139_000_130, "overlap")] {
        let score = judged(seed);
        assert!(score.kinds.contains(&kind) && score.holds_apart(), "{seed}");
    }
}

/// A barrier moves the ranks against each other, so one of them oversleeps less between its polls.
const BARRIER_BEFORE_POLLS: u64 = 139_000_016;

#[test]
fn calls_with_no_slower_flight_are_not_laid_to_the_network() {
    let pair = Pair::draw(BARRIER_BEFORE_POLLS);
    let diff = diff(pair.runs.each_ref().map(open).each_ref(), [true; 2]);
    let says = |words: &str| diff.notes.iter().any(|note| note.contains(words));
    assert!(says("another order") && !says("Either a node"), "{diff:#?}");
}

#[test]
fn polls_that_oversleep_less_behind_a_barrier_are_its_price() {
    let score = judged(BARRIER_BEFORE_POLLS);
    assert!(score.holds() && score.contradictions == 0);
}
