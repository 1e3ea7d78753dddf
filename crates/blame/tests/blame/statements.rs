//! What `diagnose` says where a trace is ambiguous, or where all ranks lose time together.

use std::f64::consts::TAU;

use ripplecast_blame::answer::{Diagnosis, FindingKind, Interval, TimeSpent};
use ripplecast_trace::{OffCpu, Op, Step, TraceBuilder};

use crate::books::scatter_ns;
use crate::diagnosed::diagnosis;
use crate::job::Job;
use crate::sizes::faults;
use crate::support::{Built, MS, US, assert_near};

type Work = Vec<(&'static str, f64)>;

/// Ranks, four to a node, compute so many milliseconds in each region and then meet.
pub fn lockstep([ranks, steps]: [u32; 2], work: impl Fn(u32, u32) -> Work) -> Built {
    let mut trace = TraceBuilder::new(ranks).ranks_per_node(4).host_prefix("cn");
    for step in 0..steps {
        let enter = |rank| {
            let own = trace.rank(rank).step(step);
            for (at, (region, ms)) in (0..).zip(work(rank, step)) {
                let ns = (ms * MS as f64) as i64;
                own.region(region).compute(ns + scatter_ns([at, rank, step], ns / 200));
            }
            own.region("sum").now_ns()
        };
        let last_ns = (0..ranks).map(enter).max().unwrap();
        (0..ranks).for_each(|rank| _ = trace.rank(rank).allreduce(last_ns + 5 * US));
    }
    Built::new(&trace.finish())
}

pub fn loaded(size: [u32; 2], load: impl Fn(u32, u32) -> f64) -> Diagnosis {
    diagnosis(&lockstep(size, |rank, step| vec![("work", 10. * load(rank, step))]))
}

fn kinds(found: &Diagnosis) -> Vec<FindingKind> {
    found.findings.iter().map(|finding| finding.kind).collect()
}

/// The first finding's time as a percentage of its reference.
fn percent(found: &Diagnosis) -> i64 {
    let evidence = &found.findings[0].evidence[0];
    (1_000 * evidence.spent_ns.0 / evidence.reference_ns.0 + 5) / 10
}

/// From 0 to 1.
fn drawn(key: [u32; 3]) -> f64 {
    scatter_ns(key, MS) as f64 / (2 * MS) as f64 + 0.5
}

#[test]
fn time_that_all_ranks_lose_together_is_a_slowdown() {
    type Load = fn(u32) -> f64;
    let cases: [(Load, i64); 3] = [
        (|step| if step == 100 { 101. } else { 1. }, 1_000),
        (|step| if step >= 140 { 1.5 } else { 1. }, 300),
        (|step| 1. + f64::from(step) / 200., 995),
    ];
    for (load, lost_ms) in cases {
        let found = loaded([16, 200], |_, step| load(step));
        assert_eq!(kinds(&found), [FindingKind::Slowdown]);
        assert_eq!(found.findings[0].region.as_deref(), Some("work"));
        assert_near(found.lost_ns.0, lost_ms * MS, lost_ms * MS / 20);
    }
}

#[test]
fn wide_scatter_is_stated_as_the_bound_and_priced_by_balancing() {
    let found = loaded([32, 100], |rank, step| 0.85 + 0.3 * drawn([5, rank, step]));
    assert_eq!((kinds(&found), found.lost_ns.0), (vec![FindingKind::Imbalance], 0));
    assert!(found.bound.share > 0.15);
    assert_near(found.findings[0].gain_ns.0, 140 * MS, 10 * MS);
}

#[test]
fn a_rank_that_gets_ever_slower_is_one_finding() {
    let found = loaded([8, 200], |rank, step| 1. + f64::from(step * u32::from(rank == 6)) / 200.);
    assert_eq!(kinds(&found), [FindingKind::Slow]);
    assert_near(found.gain_ns.0, 995 * MS, 50 * MS);
}

#[test]
fn a_rhythm_is_no_loss_and_hides_none() {
    let load = |step: u32| if step % 20 == 1 { 7. } else { 1. };
    assert_eq!(kinds(&loaded([8, 400], |_, step| load(step))), []);
    let found = loaded([8, 400], |_, step| load(step) * if step >= 100 { 1.4 } else { 1. });
    assert!(kinds(&found).iter().all(|&kind| kind == FindingKind::Slowdown));
    assert_near(found.lost_ns.0, (285 + 15 * 7) * 4 * MS, 20 * MS);
}

#[test]
fn work_that_only_one_step_has_is_a_loss_and_more_pieces_are_more_work() {
    let with = |has_it: fn(u32, u32) -> bool| {
        diagnosis(&lockstep([8, 100], |rank, step| {
            [("work", 10.)]
                .into_iter()
                .chain(has_it(rank, step).then_some(("once", 800.)))
                .collect()
        }))
    };
    let all = (FindingKind::Slowdown, (0..8).collect(), [60, 60]);
    assert_eq!(faults(&with(|_, step| step == 60)), [all]);
    assert_eq!(
        faults(&with(|rank, step| (rank, step) == (5, 60))),
        [(FindingKind::Stall, vec![5], [60, 60])]
    );

    let found = diagnosis(&lockstep([8, 100], |_, step| {
        [("solve", 1.), ("dot", 0.1)].repeat(if step < 50 { 10 } else { 30 })
    }));
    let more = found.more_work.unwrap();
    assert_eq!((found.lost_ns.0, more.region_path.as_deref()), (0, Some("solve")));
    assert_near(more.extra_ns.0, 50 * 22 * MS, 20 * MS);
}

#[test]
fn a_host_is_excluded_only_if_it_is_slower_in_all_its_work() {
    let excluded = |pace: fn(u32, u32, &str) -> f64| {
        let found = diagnosis(&lockstep([32, 200], |rank, step| {
            let regions = [("dynamics", 10.), ("physics", 5.), ("ice", 1.)];
            regions.map(|(region, ms)| (region, ms * pace(rank, step, region))).into()
        }));
        assert!(found.findings[0].hosts.contains(&"cn5".to_owned()), "{}", found.answer);
        found.exclude
    };
    assert_eq!(excluded(|rank, _, _| if rank / 4 == 5 { 1.4 } else { 1. }), ["cn5"]);
    assert!(
        excluded(|rank, _, region| if (rank / 4, region) == (5, "ice") { 3. } else { 1. })
            .is_empty()
    );
    assert!(excluded(|rank, _, _| if rank < 20 { 0.2 } else { 1. }).is_empty());
    let throttled_among_uneven = |rank, step, _: &str| {
        (0.7 + 0.6 * drawn([1, rank, 0])) * if rank / 4 == 5 && step >= 120 { 2. } else { 1. }
    };
    assert_eq!(excluded(throttled_among_uneven), ["cn5"]);
}

#[test]
fn a_fault_that_still_lasts_goes_by_what_it_costs_now() {
    let slow_in = |steps: std::ops::Range<u32>| {
        faults(&loaded(
            [8, 3_000],
            |rank, step| if rank == 6 && steps.contains(&step) { 1.3 } else { 1. },
        ))
    };
    assert_eq!(slow_in(2_985..3_000), [(FindingKind::Slow, vec![6], [2_985, 2_999])]);
    assert_eq!(slow_in(985..1_000), []);
}

#[test]
fn some_steps_are_judged_alone_against_the_whole_runs_references() {
    let built = lockstep([8, 200], |rank, step| {
        let stall_ms = if (rank, step) == (1, 20) { 300. } else { 0. };
        vec![("work", stall_ms + if step >= 100 { 15. } else { 10. })]
    });
    let judged = |first, last| built.run.diagnose_steps(Some(Interval { first, last }));
    let late = judged(150, 169).unwrap();
    assert_eq!(faults(&late), [(FindingKind::Slowdown, (0..8).collect(), [150, 169])]);
    assert_near(late.lost_ns.0, 100 * MS, 2 * MS);
    assert_near(late.judged_ns.0, 300 * MS, 3 * MS);
    assert_eq!(faults(&judged(10, 30).unwrap()), [(FindingKind::Stall, vec![1], [20, 20])]);
    assert_eq!(judged(40, 60).unwrap().lost_ns.0, 0);
    assert!(judged(300, 400).is_err());
}

#[test]
fn models_that_never_meet_each_have_their_stall() {
    let found = diagnosis(&Built::new(&Job::run(12, 60, |job| {
        for (ranks, comm, stall) in [(0..8, 1, (3, 20, 60)), (8..12, 2, (9, 6, 90))] {
            for rank in ranks.clone() {
                let ms = 10 + if (rank, job.step) == (stall.0, stall.1) { stall.2 } else { 0 };
                job.rank(rank).region(["ocean", "ice"][comm as usize - 1]).compute(ms * MS);
            }
            job.allreduce_of(comm, &Vec::from_iter(ranks));
        }
    })));
    let each = found.findings.iter().filter(|it| it.kind.is_fault());
    let each = Vec::from_iter(each.map(|it| (it.ranks[0].0, (it.alone_ns.0 + MS / 2) / MS)));
    assert_eq!((each, found.findings[0].behind), (vec![(3, 60), (9, 90)], Some(1)));
}

#[test]
fn writers_that_hold_the_job_up_in_turn_are_a_bottleneck() {
    let found = diagnosis(&Built::new(&Job::run(4, 20, |job| {
        job.work("dynamics", &[]);
        for writer in (0..4).filter(|_| job.step % 5 == 4).collect::<Vec<_>>() {
            job.allreduce();
            job.rank(writer).region("write").compute(25 * MS).region("talk");
        }
        job.allreduce();
    })));
    let first = &found.findings[0];
    assert_eq!((first.kind, first.region.as_deref()), (FindingKind::Bottleneck, Some("write")));
    assert_near(found.lost_ns.0, 4 * 3 * 25 * MS, 10 * MS);
}

#[test]
fn a_rank_that_is_slower_between_polls_is_named() {
    let found = diagnosis(&Built::new(&Job::run(4, 20, |job| {
        for rank in 0..4 {
            let ns = if (rank, job.step) == (2, 10) { 500 * US } else { 200 * US };
            for _ in 0..100 {
                let end_ns = job.rank(rank).region("work").compute(ns).now_ns() + 200;
                job.rank(rank).region("main").call(Op::Test, &[], end_ns);
            }
        }
        job.allreduce();
    })));
    assert_eq!(faults(&found), [(FindingKind::Stall, vec![2], [10, 10])]);
    assert_eq!(found.findings[0].evidence[0].time, TimeSpent::Polling);
    assert_near(found.findings[0].gain_ns.0, 30 * MS, MS);
}

#[test]
fn ranks_with_like_work_between_thousands_of_polls_are_alike() {
    let found = diagnosis(&Built::new(&Job::run(4, 12, |job| {
        for rank in 0..4 {
            for _ in 0..if rank == 0 { 4110 } else { 4080 } {
                let end_ns = job.rank(rank).region("main").compute(100 * US).now_ns() + 200;
                job.rank(rank).call(Op::Test, &[], end_ns);
            }
        }
        job.allreduce();
    })));
    assert_eq!(faults(&found), []);
    assert!(!found.answer.contains("100%"), "{}", found.answer);
}

#[test]
fn many_stalls_in_start_up_are_priced_without_a_later_one() {
    let found = diagnosis(&Built::new(&Job::run(8, 440, |job| {
        if job.step < 400 {
            (0..8).for_each(|rank| _ = job.rank(rank).step(Step::NONE.0));
        }
        let early_ns = 30 * MS * i64::from(job.step < 400 && job.step % 10 == 0);
        job.work("work", &[(2, job.step, early_ns), (2, 420, 3_000 * MS)]);
        job.allreduce();
    })));
    assert_near(found.findings[0].gain_ns.0, 3_000 * MS, MS);
    assert_near(found.findings[1].gain_ns.0, 1_200 * MS, 5 * MS);
}

#[test]
fn ranks_in_lockstep_around_a_master_are_no_farm_though_one_makes_fewer_calls() {
    let found = diagnosis(&Built::new(&Job::run(8, 100, |job| {
        job.work("work", &[(2, 10, 300 * MS)]);
        (1..8).chain(2..8).for_each(|rank| job.message(rank, 0));
        (1..8).for_each(|rank| job.message(0, rank));
    })));
    assert_near(found.findings[0].gain_ns.0, 300 * MS, MS);
    assert_eq!(found.findings[0].farm_gain_ns, None);
}

#[test]
fn a_worker_that_always_gets_one_more_task_is_not_slow() {
    let found = diagnosis(&Built::new(&Job::run(9, 4, |job| {
        for worker in (1..9).cycle().take(17) {
            job.message(worker, 0);
            job.message(0, worker);
            job.rank(worker).region("task").compute(10 * MS).region("talk");
        }
        job.allreduce();
    })));
    assert!(!kinds(&found).iter().any(|kind| kind.is_fault()), "{}", found.answer);
}

#[test]
fn a_percentage_is_of_the_peers_whatever_the_rank_did_in_other_steps() {
    let found = loaded([8, 100], |rank, step| {
        [1., [0.4, 1.15][usize::from(step >= 25)]][usize::from(rank == 5)]
    });
    assert_eq!(
        (faults(&found), percent(&found)),
        (vec![(FindingKind::Slow, vec![5], [25, 99])], 115)
    );
    let found = loaded([16, 100], |rank, step| match (rank, step) {
        (5, 30..90) => 0.85 * 1.22,
        (5, _) => 0.85,
        _ => 1.,
    });
    assert_eq!(
        (faults(&found), percent(&found)),
        (vec![(FindingKind::Slow, vec![5], [30, 89])], 104)
    );
}

#[test]
fn ranks_that_are_slower_within_the_spread_of_the_loads_add_to_the_lost_time() {
    let [before, after] = [1., 1.22].map(|pace| {
        loaded([256, 40], |rank, _| {
            (0.6 + 0.6 * drawn([2, rank, 0])) * if rank < 80 { pace } else { 1. }
        })
    });
    let cost_ns = (after.total_ns - before.total_ns).0;
    assert!(cost_ns > before.total_ns.0 / 8 && 2 * (after.lost_ns - before.lost_ns).0 > cost_ns);
}

/// A load of 11.5 ms and a load of 10 ms that runs 15% slower are the same trace. What is said holds for both.
#[test]
fn twins_of_load_and_pace_get_one_statement_with_no_cause() {
    let first_deal = |rank: u32, step: u32| match (rank, step) {
        (0, ..100) => 1.15,
        (1, ..100) => 0.85,
        _ => 1.,
    };
    let as_load = loaded([8, 300], first_deal);
    let as_pace = loaded([8, 300], |rank, step| {
        let (load, pace) = (first_deal(rank, step).min(1.), first_deal(rank, step).max(1.));
        load * pace
    });
    assert_eq!(as_load, as_pace);
    assert_eq!(
        (faults(&as_load), percent(&as_load)),
        (vec![(FindingKind::Slow, vec![0], [0, 99])], 115)
    );
    assert!(as_load.findings[0].cause.is_none() && as_load.exclude.is_empty());
}

#[test]
fn a_rank_that_is_twice_as_slow_for_one_deal_is_named_though_the_total_fell() {
    let found = loaded([16, 180], |rank, step| {
        let load =
            (0.9 + 0.2 * drawn([3, rank, step / 30])) * if step / 30 == 2 { 0.94 } else { 1. };
        load * if (rank, step / 30) == (3, 2) { 2. } else { 1. }
    });
    assert!(faults(&found).contains(&(FindingKind::Slow, vec![3], [60, 89])), "{}", found.answer);
}

#[test]
fn loads_that_travel_or_drift_between_deals_are_one_line_of_imbalance() {
    let wave =
        |rank, step| 1. + 0.12 * (TAU * (f64::from(rank) / 32. - f64::from(step) / 24.)).sin();
    let drift = |rank, step: u32| {
        1. + (0.8 * drawn([4, rank, step / 20]) - 0.4) * f64::from(step % 20) / 20.
    };
    for found in [loaded([32, 12], wave), loaded([32, 96], wave), loaded([16, 120], drift)] {
        let of_ranks = found.findings.iter().filter(|it| it.kind != FindingKind::Slowdown);
        // What lies within the scatter may have a line of its own.
        let (scatter, entries): (Vec<_>, Vec<_>) =
            of_ranks.partition(|it| it.scenario.iter().any(|word| word == "--balance"));
        assert!(scatter.len() <= 1 && entries.len() + scatter.len() > 0, "{}", found.answer);
        let kinds = Vec::from_iter(entries.iter().chain(&scatter).map(|it| it.kind));
        assert!(entries.len() <= 1 && kinds.iter().all(|&it| it == FindingKind::Imbalance));
    }
}

#[test]
fn a_slow_majority_and_its_twin_of_a_few_lighter_ranks_get_both_readings() {
    let job = |work_ms: fn(u32) -> f64, pace: fn(u32) -> f64| {
        lockstep([16, 50], |rank, _| vec![("work", work_ms(rank) * pace(rank))])
    };
    let slower = job(|_| 10., |rank| if rank < 12 { 1.25 } else { 1. });
    let lighter = job(|rank| if rank < 12 { 12.5 } else { 10. }, |_| 1.);
    let found = diagnosis(&slower);
    assert_eq!(found, diagnosis(&lighter));
    let [finding] = &found.findings[..] else { panic!("{found:?}") };
    assert!(finding.ranks.iter().map(|rank| rank.0).eq(0..12));
    assert!(finding.kind == FindingKind::Imbalance && found.exclude.is_empty());
    let cost_ns = slower.total_ns() - job(|_| 10., |_| 1.).total_ns();
    assert_near(finding.gain_ns.0, cost_ns, cost_ns / 20);
    assert!(["are slower", "have less work"].iter().all(|it| found.answer.contains(it)));
}

/// In steps 20 to 29, rank 1's message comes so long after it was sent, and the rank backs off between its
/// polls. The rows do not show when in its last pause the message came.
fn late_polls(flight_ns: i64) -> Diagnosis {
    diagnosis(&Built::new(&Job::run(8, 60, |job| {
        let request = u64::from(job.step);
        let (flight_ns, mut pause_ns) =
            if (20..30).contains(&job.step) { (flight_ns, 9 * US) } else { (2 * US, 0) };
        job.work("work", &[]);
        let sent_ns = job.now(0);
        job.send(0, 1);
        let poller = job.rank(1).irecv(0, request, sent_ns + 200);
        while poller.now_ns() < sent_ns + flight_ns {
            poller.test(&[], poller.now_ns() + 200).gap(pause_ns);
            pause_ns *= 3;
        }
        poller.test(&[request], poller.now_ns() + 200);
        job.allreduce();
    })))
}

#[test]
fn polls_that_end_late_and_their_twin_of_a_slower_link_get_both_readings() {
    let found = late_polls(400 * US);
    assert_eq!(found, late_polls(1_080 * US));
    let late = found.findings.iter().find(|finding| finding.steps == [[20, 29]]).unwrap();
    assert!(late.kind == FindingKind::Communication);
    assert!(found.findings.iter().all(|finding| finding.ranks.is_empty()));
    assert!(["slower network", "sleep between polls"].iter().all(|it| late.text.contains(it)));
    assert_near(late.gain_ns.0, 10_900 * US, 200 * US);
}

#[test]
fn slower_work_that_has_no_reference_and_its_twin_of_more_work_are_one_bottleneck() {
    let job = |input_ms: f64, pace: f64| {
        diagnosis(&lockstep([8, 30], |rank, _| {
            let input = (rank == 0).then_some(("input", input_ms * pace));
            input.into_iter().chain([("work", 10.)]).collect()
        }))
    };
    let found = job(2., 1.25);
    assert_eq!(found, job(2.5, 1.));
    assert_eq!(kinds(&found), [FindingKind::Bottleneck]);
    assert!(found.findings[0].ranks.iter().map(|rank| rank.0).eq([0]));
}

#[test]
fn a_long_stall_is_no_ordinary_work_of_its_rank() {
    let found = diagnosis(&lockstep([4, 20], |rank, step| {
        let stall_ms = if (rank, step) == (1, 5) { 1_000. } else { 0. };
        vec![("pack", 1. + stall_ms), ("work", if rank == 1 { 11. } else { 10. })]
    }));
    assert_eq!(kinds(&found), [FindingKind::Stall, FindingKind::Slow]);
}

#[test]
fn two_stalls_with_different_causes_are_given_neither() {
    let cause = |reasons: [OffCpu; 2]| {
        let found = diagnosis(&Built::new(&Job::run(4, 20, |job| {
            job.work("work", &[]);
            if let Some(at) = [5, 10].iter().position(|&step| step == job.step) {
                let end_ns = job.now(1) + (100 + at as i64) * MS;
                job.rank(1).call(Op::OffCpu(reasons[at]), &[], end_ns);
            }
            job.allreduce();
        })));
        assert_eq!(found.findings[0].steps, [[5, 5], [10, 10]]);
        found.findings[0].cause
    };
    assert!(cause([OffCpu::Stopped; 2]).is_some());
    assert_eq!(cause([OffCpu::Stopped, OffCpu::Preempted]), None);
}
