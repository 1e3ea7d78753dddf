//! The books: what counts as lost, whose it is, and that every answer reads them alike.

use std::sync::atomic::{AtomicUsize, Ordering};

use ripplecast_blame::answer::{FindingKind, StallsQuery, Verdict, WaitsQuery};
use ripplecast_trace::{Collective, MemoryTrace, RankId, Step, TraceBuilder};

use crate::diagnosed::diagnosis;
use crate::job::Job;
use crate::judged::for_each_seed;
use crate::sizes::faults;
use crate::support::{Built, MS, US, assert_near, place};

/// Every rank computes for as long as it is told in each step, and then all meet.
fn job(ranks: u32, steps: u32, work_ns: impl Fn(u32, u32) -> i64) -> MemoryTrace {
    Job::run(ranks, steps, |job| {
        for rank in 0..ranks {
            let ns = work_ns(rank, job.step);
            job.rank(rank).region("physics").compute(ns).region("talk");
        }
        job.allreduce();
    })
}

/// Evenly from `-most_ns` to `most_ns`.
pub fn scatter_ns(key: [u32; 3], most_ns: i64) -> i64 {
    let mix = |all: u64, own: u32| {
        let all = (all ^ u64::from(own)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (all ^ all >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9).rotate_right(31)
    };
    (key.into_iter().fold(1, mix) % (2 * most_ns as u64 + 1)) as i64 - most_ns
}

fn stalled_steps(built: &Built) -> Vec<u32> {
    built.stalls().stalls.iter().map(|own| own.step.0).collect()
}

fn slow_ranks(built: &Built) -> Vec<u32> {
    built.stalls().slow_ranks.iter().map(|own| own.rank.0).collect()
}

#[test]
fn the_books_balance_and_a_healthy_job_loses_nothing() {
    let extra_ns = |rank, step| match (rank, step) {
        (2, 7) => 40 * MS,
        (5, 30..) => 3 * MS,
        _ => 0,
    };
    let found = Built::new(&job(8, 60, |rank, step| 10 * MS + extra_ns(rank, step)))
        .run
        .diagnose()
        .unwrap();
    assert_near(found.lost_ns.0, 130 * MS, MS);
    assert_eq!(found.unexplained_ns.0, (found.lost_ns - found.gain_ns).0.max(0));
    assert_near(found.unexplained_ns.0, 0, MS);
    let clean =
        Built::new(&job(8, 60, |rank, step| 10 * MS + scatter_ns([0, rank, step], 200 * US)));
    assert_eq!(clean.run.diagnose().unwrap().lost_ns.0, 0);
}

#[test]
fn a_stall_in_one_of_several_blocks_in_a_row_is_priced_whole() {
    let trace = Job::run(8, 30, |job| {
        for rank in 0..8 {
            let extra_ns = 30 * MS * i64::from((rank, job.step) == (3, 11));
            let own = job.rank(rank).region("physics");
            own.compute(10 * MS).compute(10 * MS + extra_ns).compute(10 * MS).region("talk");
        }
        job.allreduce();
    });
    let found = Built::new(&trace).run.diagnose().unwrap();
    assert_eq!(found.findings[0].ranks, [RankId(3)]);
    assert_near(found.findings[0].gain_ns.0, 30 * MS, US);
}

#[test]
fn a_server_that_all_wait_for_is_a_bottleneck() {
    let trace = Job::run(9, 30, |job| {
        (1..9)
            .for_each(|rank| _ = job.rank(rank).region("physics").compute(10 * MS).region("talk"));
        for rank in 1..9 {
            job.message(rank, 0);
            job.rank(0).region("write").compute(MS).region("talk");
        }
        job.bcast();
    });
    let found = Built::new(&trace).run.diagnose().unwrap();
    let top = &found.findings[0];
    assert_eq!((top.kind, &*top.ranks), (FindingKind::Bottleneck, &[RankId(0)][..]));
    // Shared among all nine, each would write for a ninth of that time.
    assert_near(found.lost_ns.0, 30 * (8 * MS - 8 * MS / 9), 2 * MS);
    assert_near(found.unexplained_ns.0, 0, MS);
}

#[test]
fn the_unusual_steps_are_those_that_stalls_lists() {
    let built = Built::new(&job(8, 60, |rank, step| {
        let extra_ms = match (rank, step) {
            (_, 20 | 40) => 15,
            (2, 7) | (6, 33) => 4,
            _ => 0,
        };
        (10 + extra_ms) * MS
    }));
    let steps = built.run.steps(None).unwrap().steps;
    let unusual = Vec::from_iter(steps.iter().filter(|own| own.unusual).map(|own| own.step.0));
    assert!([7, 33].iter().all(|step| unusual.contains(step)), "{unusual:?}");
    assert!(stalled_steps(&built).iter().all(|step| unusual.contains(step)));
    assert!(unusual.iter().all(|&step| built.why(step).verdict != Verdict::Healthy));
}

#[test]
fn scatter_is_no_fault_and_a_drift_is_one_slowdown() {
    for drift_us in [0, 5, 20, 100] {
        let work_ns = |rank, step| {
            10 * MS + i64::from(step) * drift_us * US + scatter_ns([1, rank, step], MS)
        };
        let built = Built::new(&job(8, 500, work_ns));
        let found = built.run.diagnose().unwrap();
        let faults = found.findings.iter().filter(|own| own.kind.is_fault());
        let expected = if drift_us > 0 { &[FindingKind::Slowdown][..] } else { &[] };
        assert_eq!(Vec::from_iter(faults.map(|own| own.kind)), expected, "{}", found.answer);
        let stalls = built.stalls().stalls;
        stalls.iter().for_each(|it| assert_eq!(it.origin, None, "{}", it.answer));
        assert_eq!(stalls.is_empty(), drift_us == 0);
    }
}

#[test]
fn a_slow_drift_is_one_entry_without_an_origin_and_hides_no_stall() {
    let built = Built::new(&job(4, 2_000, |rank, step| {
        100 * MS + i64::from(step) * MS / 10 + 50 * MS * i64::from((rank, step) == (1, 700))
    }));
    assert_eq!(stalled_steps(&built), [1999, 700]);
    assert_eq!(place(&built.why(1999)), None);
    assert_eq!(place(&built.why(700)), Some((1, 700)));
}

#[test]
fn steps_that_are_longer_without_longer_waits_are_a_matter_of_more_iterations() {
    let built = Built::new(&Job::run(8, 60, |job| {
        for _ in 0..8 + job.step * 3 % 5 {
            job.work("solve", &[]);
            job.allreduce();
        }
    }));
    assert_eq!(stalled_steps(&built), [0; 0]);
    assert_eq!(built.run.diagnose().unwrap().lost_ns.0, 0);
}

#[test]
fn a_stall_in_a_long_step_that_recurs_is_measured_from_that_kind() {
    let built = Built::new(&Job::run(8, 60, |job| {
        job.work("physics", &[]);
        for rank in (0..8).filter(|_| job.step % 10 == 9).collect::<Vec<_>>() {
            let extra_ns = 20 * MS * i64::from((rank, job.step) == (3, 29));
            job.rank(rank).region("radiation").compute(390 * MS + extra_ns).region("talk");
        }
        job.allreduce();
    }));
    assert_eq!(stalled_steps(&built), [29]);
    assert_near(built.stalls().stalls[0].excess_ns.0, 20 * MS, MS);
    assert_near(built.why(29).origin.unwrap().gain_ns.0, 20 * MS, MS);
}

#[test]
fn a_rank_that_is_a_tenth_slower_mostly_shows_through_three_tenths_of_scatter() {
    for ranks in [4, 16, 128] {
        let count = |added_ns: i64, wanted: &[u32]| {
            let found = |seed: u32| {
                slow_ranks(&Built::new(&job(ranks, 60, |rank, step| {
                    10 * MS
                        + scatter_ns([seed, rank, step], 3 * MS)
                        + added_ns * i64::from(rank == 1)
                })))
            };
            let count = AtomicUsize::new(0);
            for_each_seed("0..199", |seed| {
                count.fetch_add(usize::from(found(seed as u32) == wanted), Ordering::Relaxed);
            });
            count.into_inner()
        };
        let (named, clean) = (count(MS, &[1]), count(0, &[]));
        println!("{ranks} ranks: named in {named} of 200, and {clean} clean runs name nobody");
        assert!(named > 100 && clean >= 195);
    }
}

#[test]
fn slow_ranks_are_named_though_they_have_more_neighbours_than_the_others() {
    for ranks in [24, 32] {
        let inner = 8..ranks - 8;
        let built = Built::new(&Job::run(ranks, 40, |job| {
            for rank in 0..ranks {
                let ns = if inner.contains(&rank) { 20 * MS } else { 10 * MS };
                job.rank(rank).compute(ns);
            }
            let pairs = (8..ranks).flat_map(|rank| [(rank - 8, rank), (rank, rank - 8)]);
            let sent = Vec::from_iter(pairs.map(|(from, to)| (from, to, job.send(from, to))));
            sent.into_iter().for_each(|(from, to, arrival)| job.recv(to, from, arrival));
            job.allreduce();
        }));
        let expected = [(FindingKind::Slow, Vec::from_iter(inner), [0, 39])];
        assert_eq!(faults(&built.run.diagnose().unwrap()), expected);
    }
}

#[test]
fn a_stall_in_a_short_piece_of_the_first_found_step_is_named() {
    let pieces =
        [(50, Collective::Allreduce), (2, Collective::Barrier), (2, Collective::Allreduce)];
    let mut trace = TraceBuilder::new(8);
    (0..8).for_each(|rank| _ = trace.rank(rank).step(Step::NONE.0));
    for step in 1..=12 {
        for (piece, (work_ms, kind)) in (0..).zip(pieces) {
            let enter = |rank| {
                let stall_ms = 40 * i64::from((rank, step, piece) == (5, 1, 1));
                let ns = (work_ms + stall_ms) * MS + scatter_ns([rank, step, piece], work_ms * US);
                trace.rank(rank).compute(ns).bytes([8, 0, 64][piece as usize]).now_ns()
            };
            let end_ns = (0..8).map(enter).max().unwrap() + 20 * US;
            (0..8).for_each(|rank| _ = trace.rank(rank).collective(kind, None, end_ns));
        }
    }
    let built = Built::new(&trace.finish());
    assert_eq!(stalled_steps(&built), [1]);
    assert_eq!(built.why(1).origin.map(|own| own.rank), Some(RankId(5)));
}

#[test]
fn a_rank_that_loses_more_in_bursts_comes_before_one_that_is_always_slow() {
    let [bursts, built] = [0, 4 * MS].map(|slow_ns| {
        Built::new(&job(8, 60, |rank, step| {
            let lost_ns =
                90 * MS * i64::from(rank == 2 && step % 7 == 0) + slow_ns * i64::from(rank == 5);
            10 * MS + scatter_ns([1, rank, step], 3 * MS) + lost_ns
        }))
    });
    assert_eq!(slow_ranks(&bursts), [0; 0]);
    for own in [&bursts, &built] {
        let mut named = Vec::from_iter(
            own.stalls()
                .stalls
                .iter()
                .map(|own| (own.step.0, own.origin.as_ref().map(|origin| origin.rank.0))),
        );
        named.sort_unstable();
        assert_eq!(named, Vec::from_iter((0..60).step_by(7).map(|step| (step, Some(2)))));
    }
    let found = built.run.diagnose().unwrap();
    let faults = found.findings.iter().filter(|own| own.kind.is_fault());
    let ranks = Vec::from_iter(faults.map(|own| own.ranks.clone()));
    assert_eq!(ranks, [[RankId(2)], [RankId(5)]]);
    assert_eq!(slow_ranks(&built), [5]);
}

#[test]
fn waiting_is_charged_to_its_root_and_adds_up_under_any_windows() {
    let trace = Job::run(6, 10, |job| {
        job.work("physics", &[(0, 4, 50 * MS)]);
        (0..5).for_each(|rank| job.message(rank, rank + 1));
        job.allreduce();
    });
    for built in Built::variants(&trace) {
        let (summary, query) = (&*built.run.summary, WaitsQuery::default());
        let waits = summary.waits(&query, &(summary, &built.local.totals), Some(&built.run));
        let ranks = waits.unwrap().ranks;
        let [caused, direct] = [0, 1].map(|column| {
            Vec::from_iter(
                ranks.iter().map(|own| [own.waiting.caused_ns.0, own.waiting.direct_ns.0][column]),
            )
        });
        assert_eq!(caused.iter().sum::<i64>(), direct.iter().sum::<i64>());
        let root = ranks.iter().position(|own| own.rank == RankId(0)).unwrap();
        assert_near(caused[root], 250 * MS, MS);
        assert_near(direct[root], 50 * MS, MS);
    }
}

#[test]
fn a_trim_of_whole_pieces_is_the_same_on_programs_as_on_single_events() {
    let traces = (0..12).map(|seed| ripplecast_judge::Mixed::draw(seed).execution.table.import());
    for built in traces.flat_map(|trace| Built::variants(&trace.unwrap())) {
        let trims = [("trim", "of=work,over=300us,to=100us"), ("trim", "of=calls,to=300ns")];
        let in_detail = [&trims[..], &[("shorten", "by=0%")]].concat();
        assert!(built.under(&trims).total_ns() < built.total_ns());
        assert_eq!(built.under(&trims).total_ns(), built.under(&in_detail).total_ns());
    }
}

#[test]
fn a_lasting_fault_on_nearly_half_of_the_ranks_does_not_move_its_own_yardstick() {
    for hit in [20..40, 50..130, 30..150] {
        let lost_ns = |added_ms: i64| {
            let built = Built::new(&job(7, 150, |rank, step| {
                let usual_ns = if rank == 1 && step > 60 { 6 * MS } else { 10 * MS };
                let is_hit = rank >= 4 && hit.contains(&step);
                usual_ns + scatter_ns([2, rank, step], 100 * US) + added_ms * MS * i64::from(is_hit)
            }));
            (built.total_ns(), built.run.diagnose().unwrap().lost_ns.0)
        };
        let (clean, slowed) = (lost_ns(0), lost_ns(2));
        assert_eq!(clean.1, 0);
        assert_near(slowed.1, slowed.0 - clean.0, (slowed.0 - clean.0) / 20);
    }
}

#[test]
fn a_step_is_no_stall_for_being_the_longest_of_a_healthy_job() {
    let built = Built::new(&job(8, 30, |rank, step| {
        let own_ns = 230 * US * i64::from(step == 19);
        20 * MS + scatter_ns([3, rank, step], 20 * US) + own_ns
    }));
    assert_eq!(stalled_steps(&built), [0; 0]);
}

#[test]
fn a_slow_rank_is_listed_in_just_the_steps_in_which_why_sees_it_stall() {
    let built = Built::new(&job(8, 60, |rank, step| {
        let extra_ns = match (rank, step) {
            (5, 8) => 50 * MS,
            (5, 20 | 33) => 4_900 * US,
            (5, _) => 4 * MS,
            _ => 0,
        };
        10 * MS + scatter_ns([4, rank, step], 20 * US) + extra_ns
    }));
    assert_eq!(stalled_steps(&built), [8, 20, 33]);
    let has_stall = |&step: &u32| built.why(step).verdict != Verdict::AlwaysSlow;
    assert_eq!(Vec::from_iter((0..60).filter(has_stall)), [8, 20, 33]);
    assert_eq!(built.run.steps(None).unwrap().steps.iter().filter(|own| own.unusual).count(), 3);
}

fn is_hit(step: u32) -> bool {
    step % 7 == 3
}

/// The ocean has small stalls, and the ice a slow rank that delays nobody.
fn beside_an_idle_slow_rank(steps: u32) -> Built {
    Built::new(&Job::run(24, steps, |job| {
        for rank in 0..24 {
            let (region, work_ns) = match rank {
                ..16 if is_hit(job.step) && rank == job.step % 16 => ("ocean", 112 * MS),
                ..16 => ("ocean", 100 * MS),
                20 => ("ice", 60 * MS),
                _ => ("ice", 20 * MS),
            };
            let ns = work_ns + scatter_ns([6, rank, job.step], 50 * US);
            job.rank(rank).region(region).compute(ns).region("sum");
        }
        job.allreduce();
    }))
}

#[test]
fn a_slow_rank_that_delays_nobody_hides_no_stall() {
    let steps = beside_an_idle_slow_rank(280).run.steps(None).unwrap().steps;
    let marked = Vec::from_iter(steps.iter().map(|own| own.unusual));
    assert_eq!(marked, Vec::from_iter((0..280).map(is_hit)));
}

#[test]
fn every_loss_beside_a_slow_rank_is_checked_however_many_there_are() {
    assert_eq!(beside_an_idle_slow_rank(7_070).stalls().found, 1_010);
    // The slow rank has 1,200 losses of its own, and the ocean 30 smaller ones in its heavy steps.
    let built = Built::new(&Job::run(12, 3_600, |job| {
        for rank in 0..12 {
            let (region, work_ms) = match rank {
                1 if job.step % 120 == 1 => ("ocean", 105),
                ..8 if job.step % 12 == 1 => ("ocean", 100),
                ..8 => ("ocean", 10),
                10 if job.step % 3 == 0 => ("ice", 68),
                10 => ("ice", 60),
                _ => ("ice", 20),
            };
            let ns = work_ms * MS + scatter_ns([7, rank, job.step], 20 * US);
            job.rank(rank).region(region).compute(ns).region("sum");
        }
        job.allreduce();
    }));
    for found in [built.stalls(), built.stalls()] {
        assert_eq!(found.found, 1_230);
        assert!(found.stalls.iter().all(|own| own.step.0 % 3 == 0), "{found:?}");
    }
    let last = built.run.stalls(&StallsQuery { offset: Some(1_200), ..Default::default() });
    assert!(last.unwrap().stalls.iter().all(|own| own.step.0 % 120 == 1));
}

#[test]
fn the_slowest_rank_is_behind_no_other_and_the_gains_add_up_to_its_cost() {
    for load in [150, 170, 195, 220] {
        let work_ns = |rank: u32, step| {
            [100, 100, 100, load, 100, 180][rank as usize] * 100 * US
                + scatter_ns([8, rank, step], 300 * US)
        };
        let found = diagnosis(&Built::new(&job(6, 40, work_ns))).findings;
        let first = found.iter().find(|own| own.behind.is_none()).unwrap();
        assert!(first.ranks.contains(&RankId(if load > 180 { 3 } else { 5 })), "{found:?}");
        let gains_ns = found.iter().map(|own| own.gain_ns.0).sum();
        assert_near(gains_ns, 40 * (load.max(180) - 100) * 100 * US, 20 * MS);
    }
}

#[test]
fn stalls_of_a_rank_that_is_slow_anyway_are_a_finding_of_their_own() {
    let built = Built::new(&job(6, 40, |rank, step| {
        let is_hit = [3, 11, 17, 26, 34].contains(&step);
        let extra_ns = if rank == 0 { 6 * MS + 12 * MS * i64::from(is_hit) } else { 0 };
        10 * MS + scatter_ns([5, rank, step], 300 * US) + extra_ns
    }));
    let found = built.run.diagnose().unwrap().findings;
    let kinds = Vec::from_iter(found.iter().map(|own| (own.kind, own.ranks[0].0)));
    assert_eq!(kinds, [(FindingKind::Slow, 0), (FindingKind::Recurring, 0)]);
    assert_near(found[1].gain_ns.0, 60 * MS, 6 * MS);
}

#[test]
fn a_rank_that_is_asked_about_is_told_that_it_stalled_itself() {
    let built =
        Built::new(&job(4, 20, |rank, step| 10 * MS + 50 * MS * i64::from((rank, step) == (2, 8))));
    assert!(built.why_rank(8, 2).answer.starts_with("Rank 2 itself stalled for longer"));
    assert!(
        ![built.why_rank(8, 1), built.why_rank(7, 2)]
            .iter()
            .any(|own| own.answer.contains("itself"))
    );
}

#[test]
fn lost_time_is_what_the_slowest_rank_takes_beyond_the_median_that_is_stated() {
    for (first, second, median) in [(107, 110, 107), (122, 142, 111)] {
        let loads = [first, second, 100, 104, 111, 135];
        let work_ns = |rank: u32, _| loads[rank as usize] * 100 * US;
        let found = Built::new(&job(6, 40, work_ns)).run.diagnose().unwrap();
        assert_near(found.lost_ns.0, 40 * (second.max(135) - median) * 100 * US, MS);
        assert_near(found.findings[0].evidence[0].reference_ns.0, 40 * median * 100 * US, MS);
    }
}
