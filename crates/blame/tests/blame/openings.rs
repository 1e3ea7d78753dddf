//! An unmarked job that stops in its first time steps has the rounds of an inner loop for steps.

use std::sync::Arc;

use ripplecast_blame::Run;
use ripplecast_blame::answer::{CauseKind, FindingKind};
use ripplecast_graph::build_with_steps;
use ripplecast_sim::{MemoryGraph, Scenario};
use ripplecast_trace::{MemoryTrace, RankId, StepChoice};

use crate::absences::Recording;
use crate::books::scatter_ns;
use crate::diagnosed::diagnosis;
use crate::in_memory::CutOff;
use crate::job::Job;
use crate::support::{Built, MS, US, assert_near};

/// Four ranks have rounds of 3 ms and a shift, and `more_ms` by rank and round. A sum comes before each of `sums`.
fn unmarked(rounds: u32, sums: &[u32], is_cut: bool, more_ms: impl Fn(u32, u32) -> i64) -> Built {
    let trace = Job::run(4, rounds, |job| {
        if sums.contains(&job.step) {
            job.allreduce();
        }
        for rank in 0..4 {
            let ns = (3 + more_ms(rank, job.step)) * MS + scatter_ns([1, rank, job.step], 10 * US);
            job.rank(rank).region("main").compute(ns).region("halo");
        }
        job.shift();
    });
    let built = found_in(trace, is_cut);
    assert_eq!(built.run.summary.group().steps.len(), rounds as usize);
    built
}

fn found_in(trace: MemoryTrace, is_cut: bool) -> Built {
    let graph = build_with_steps(&trace, StepChoice::Pattern).unwrap();
    let built = Built::of(MemoryGraph::encoded(graph.plan, graph.tiles), &Scenario::default());
    let cut = Run::alone(built.local.replayer.clone()).of_trace(Arc::new(CutOff(Recording(trace))));
    if is_cut { Built { run: Arc::new(cut), ..built } } else { built }
}

#[test]
fn the_work_that_opens_a_time_step_is_a_doubt_and_no_loss() {
    for (rounds, sums) in [(8, &[][..]), (16, &[8]), (16, &[]), (13, &[8])] {
        let built = unmarked(rounds, sums, true, |_, round| 50 * i64::from(round % 8 == 0));
        let found = diagnosis(&built);
        assert!(found.findings.is_empty() && found.lost_ns.0 < MS, "{found:?}");
        let work_ns = 50 * MS * i64::from(rounds.div_ceil(8));
        assert_near(found.doubt.unwrap().excess_ns.0, work_ns, MS);
        assert_eq!(built.why(1).causes[0].kind, CauseKind::WorkOrStall);
    }
}

/// The rows are those of a stall too, so it keeps its rank and its price. Beside little or no work of the others, it
/// also stays a fault.
#[test]
fn one_ranks_share_of_such_work_gets_both_readings() {
    for (all_ms, kind) in
        [(100, FindingKind::Bottleneck), (10, FindingKind::Stall), (0, FindingKind::Stall)]
    {
        let more_ms = |rank, round| i64::from(round == 8) * (all_ms + 50 * i64::from(rank == 1));
        let found = diagnosis(&unmarked(16, &[8], true, more_ms));
        let [finding] = &found.findings[..] else { panic!("{found:?}") };
        assert_eq!((finding.kind, &finding.ranks[..]), (kind, &[RankId(1)][..]));
        assert!(finding.text.contains("or work of a longer loop"), "{found:?}");
        assert_near(finding.gain_ns.0, 50 * MS, MS);
    }
}

/// It is as long as the first step's warm-up, or follows a lone call. A loop of that length would have come again.
#[test]
fn a_pause_in_a_job_that_went_on_for_long_is_a_fault() {
    for (sums, warm_up_ms) in [(&[][..], 300), (&[20], 0)] {
        let more_ms = |_, round| warm_up_ms * i64::from(round == 0) + 400 * i64::from(round == 20);
        assert_near(diagnosis(&unmarked(200, sums, true, more_ms)).lost_ns.0, 400 * MS, MS);
    }
}

#[test]
fn work_that_ends_a_time_step_without_a_call_is_no_loss() {
    let trace = Job::run(4, 16, |job| {
        for rank in 0..4 {
            if job.step == 8 {
                job.rank(rank).region("update").compute(30 * MS);
            }
            job.rank(rank).region("main").compute(3 * MS).region("halo");
        }
        job.shift();
    });
    let found = diagnosis(&found_in(trace, true));
    assert!(found.findings.is_empty() && found.doubt.is_some(), "{found:?}");
}

#[test]
fn other_losses_of_such_a_job_are_still_faults() {
    for (ranks, rounds, kind) in [
        (1..2, 11..12, FindingKind::Stall),
        (0..4, 11..12, FindingKind::Slowdown),
        (0..4, 8..13, FindingKind::Slowdown),
    ] {
        let more_ms = |rank, round| {
            50 * i64::from(round == 0)
                + 15 * i64::from(ranks.contains(&rank) && rounds.contains(&round))
        };
        let found = diagnosis(&unmarked(24, &[8], true, more_ms));
        let [finding] = &found.findings[..] else { panic!("{found:?}") };
        assert_eq!(finding.kind, kind);
        assert_near(found.lost_ns.0, 15 * MS * rounds.len() as i64, MS);
    }
}

#[test]
fn set_up_that_no_call_parts_from_the_first_step_gets_both_readings() {
    let found = diagnosis(&unmarked(40, &[], false, |_, round| 500 * i64::from(round == 0)));
    assert!(found.findings[0].text.contains("or set-up"), "{found:?}");
    assert_near(found.findings[0].gain_ns.0, 500 * MS, MS);
}

/// A sum parts the first time step's work from the inner loop.
#[test]
fn work_before_the_steps_of_so_short_a_job_gets_both_readings() {
    for (rounds, kind) in [(8, FindingKind::Bottleneck), (100, FindingKind::Stall)] {
        let trace = Job::run(4, rounds, |job| {
            if job.step == 0 {
                job.work("forcing", &[(1, 0, 8 * MS)]);
                job.allreduce();
            }
            (0..4)
                .for_each(|rank| _ = job.rank(rank).region("main").compute(3 * MS).region("halo"));
            job.shift();
        });
        let [finding] = &diagnosis(&found_in(trace, true)).findings[..] else { panic!() };
        assert_eq!((finding.kind, finding.first_step), (kind, None));
    }
}
