//! Runs on a busy machine, where paces wander and ranks are interrupted.

use fastrand::Rng;
use ripplecast_judge::{Fault, Scale, opposes_its_price};
use ripplecast_trace::RankId;
use ripplecast_wire::DiffCause;
use serde_json::json;

use crate::{Recorded, diff, judged, record};

const STEPS: u32 = 200;
const RANKS: u32 = 16;

fn pace(ranks: impl IntoIterator<Item = u32>, steps: std::ops::Range<u32>, percent: u32) -> Fault {
    Fault::Pace { ranks: ranks.into_iter().collect(), region: None, steps, percent, rising: false }
}

/// Other jobs come and go, and each slows the whole machine or one node.
fn neighbours(rng: &mut Rng) -> Vec<Fault> {
    let neighbour = |number: u32| {
        let (end, first) = (rng.u32(1..STEPS + 30), rng.u32(..RANKS / 2) * 2);
        let ranks = if number.is_multiple_of(2) { 0..RANKS } else { first..first + 2 };
        pace(ranks, end.saturating_sub(rng.u32(5..40))..end, rng.u32(2..8))
    };
    (0..60).map(neighbour).collect()
}

fn run(seed: u64, noise: fn(&mut Rng) -> Vec<Fault>, faults: &[Fault]) -> Recorded {
    let scale = Scale { steps: STEPS..=STEPS, work_ns: 1_000_000..=1_000_000, ..Scale::SIMULATED };
    record(seed, scale, &[&noise(&mut Rng::with_seed(seed)), faults].concat())
}

fn interruptions(rng: &mut Rng) -> Vec<Fault> {
    let stall = |_| Fault::Stall {
        ranks: vec![rng.u32(..RANKS)],
        region: "work",
        visits: vec![rng.u32(..STEPS)],
        extra_ns: rng.i64(100_000..4_000_000),
    };
    (0..100).map(stall).collect()
}

#[test]
fn two_draws_of_the_same_noise_have_no_finding() {
    for noise in [neighbours, interruptions] {
        let runs = Vec::from_iter((0..8).map(|seed| run(seed, noise, &[])));
        let diffs = Vec::from_iter(runs.windows(2).map(|it| diff([&it[0], &it[1]], [true; 2])));
        assert!(diffs.iter().any(|diff| diff.change_percent.unwrap().abs() > 3.));
        diffs.iter().for_each(|diff| assert_eq!(diff.findings, [], "{:?}", diff.change_percent));
    }
}

#[test]
fn a_change_beyond_the_noise_is_named_alone() {
    for noise in [neighbours, interruptions] {
        let (old, same) = (run(1, noise, &[]), run(2, noise, &[]));
        for (ranks, cause) in [(0..RANKS, DiffCause::Compute), (4..6, DiffCause::Nodes)] {
            let new = run(2, noise, &[pace(ranks.clone(), 0..STEPS, 60)]);
            let true_ns = (new.run.summary.outline.total() - same.run.summary.outline.total()).0;
            let findings = diff([&old, &new], [true; 2]).findings;
            let ranks = Vec::from_iter(ranks.map(RankId));
            assert!(
                findings.iter().all(|it| it.cause == cause && it.ranks == ranks),
                "{findings:?}"
            );
            let told_ns = findings.iter().map(|it| it.gain_ns.0).sum::<i64>();
            assert!(5 * (told_ns - true_ns).abs() < true_ns, "{told_ns} for {true_ns}");
        }
    }
}

/// A job whose work grew and a machine that was slower throughout give the same trace.
#[test]
fn a_slower_machine_and_more_work_are_told_as_the_compute_that_was_measured() {
    let old = run(1, neighbours, &[]);
    let twins =
        [Fault::Slow { ranks: (0..RANKS).collect(), percent: 50 }, pace(0..RANKS, 0..STEPS, 50)];
    let [machine, work] = twins.map(|it| diff([&old, &run(2, neighbours, &[it])], [true; 2]));
    assert_eq!(machine, work);
    let finding = &work.findings[0];
    let measured_ns = (finding.new_spent_ns - finding.old_spent_ns).0;
    assert_eq!((finding.cause, finding.region.as_deref()), (DiffCause::Compute, Some("work")));
    assert!(10 * (finding.spent_change_ns.0 - measured_ns).abs() < measured_ns);
    assert!(work.notes.iter().any(|note| note.contains("the job's or the machine's")));
}

#[test]
fn a_slow_stretch_or_a_trend_of_one_run_is_no_wandering() {
    let old = run(1, |_| Vec::new(), &[]);
    let (ranks, region) = (Vec::from_iter(0..RANKS), None);
    let trend = Fault::Pace { ranks, region, steps: 0..STEPS, percent: 10, rising: true };
    for fault in [pace(0..RANKS, 90..150, 10), trend] {
        let diff = diff([&old, &run(2, |_| Vec::new(), &[fault])], [true; 2]);
        assert_eq!(diff.findings[0].cause, DiffCause::Compute);
        assert!(10 * diff.unexplained_ns.0.abs() < diff.extra_ns.0, "{diff:?}");
    }
}

#[test]
fn no_text_opposes_its_price() {
    let text = "rank 0 computed 50% longer in work: 10.18 ms a step against 13.55 ms";
    assert!(opposes_its_price(&json!({"step_ns": 1, "spent_change_ns": 1, "text": text})));
    // But for the first, each has two changes of opposite signs in one region.
    for seed in [7_000_314, 8_000_043, 8_000_066, 8_000_086, 8_000_234] {
        assert_eq!(judged(seed).contradictions, 0);
    }
}
