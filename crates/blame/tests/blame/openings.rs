//! An unmarked job that stops in its first time steps has the rounds of an inner loop for steps.

use std::sync::Arc;

use ripplecast_blame::Run;
use ripplecast_blame::answer::{CauseKind, FindingKind};
use ripplecast_graph::build_with_steps;
use ripplecast_sim::{MemoryGraph, Scenario};
use ripplecast_trace::{RankId, StepChoice};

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
    let graph = build_with_steps(&trace, StepChoice::Pattern).unwrap();
    let built = Built::of(MemoryGraph::encoded(graph.plan, graph.tiles), &Scenario::default());
    assert_eq!(built.run.summary.group().steps.len(), rounds as usize);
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

/// The rows are those of a stall too, so it keeps its rank and its price.
#[test]
fn one_ranks_share_of_such_work_gets_both_readings() {
    let more_ms = |rank, round| 50 * i64::from(rank == 1 && round == 8);
    let [finding] = &diagnosis(&unmarked(16, &[8], true, more_ms)).findings[..] else { panic!() };
    assert_eq!((finding.kind, &finding.ranks[..]), (FindingKind::Bottleneck, &[RankId(1)][..]));
    assert_near(finding.gain_ns.0, 50 * MS, MS);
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
