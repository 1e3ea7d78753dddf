//! No answer denies a loss or a wait that the run has, or puts it in other steps.

use std::ops::Range;

use ripplecast_blame::answer::{
    CauseKind, Diagnosis, Doubt, DoubtKind, FindingKind, Interval, StallsQuery, Verdict,
};
use ripplecast_trace::{Op, RankId, Step, Unmodelled};

use crate::diagnosed::diagnosis;
use crate::job::Job;
use crate::sizes::faults;
use crate::statements::{loaded, lockstep};
use crate::support::{Built, MS, assert_near, chain, place};

fn judged(built: &Built, first: u32, last: u32) -> Diagnosis {
    built.run.diagnose_steps(Some(Interval { first, last })).unwrap()
}

/// Ranks 0..8 take 60 steps of 10 ms. In every third, ranks 0 and 1 wait until their servers, ranks 8 and 9,
/// have written the last output. `write_ms` takes a server and a step.
fn served(write_ms: impl Fn(u32, u32) -> i64) -> Built {
    let clients = Vec::from_iter(0..8);
    Built::new(&Job::with_servers([8, 2], 60, |job| {
        let step = job.step;
        for &rank in &clients {
            job.rank(rank).region("work").compute(10 * MS).region("talk");
        }
        for (client, server) in [(0, 8), (1, 9)].into_iter().filter(|_| step % 3 == 2) {
            job.message(client, server);
            job.message(server, client);
            job.rank(server).region("write").compute(write_ms(server, step) * MS).region("talk");
        }
        job.allreduce_of(1, &clients);
    }))
}

/// Ranks 0..6 take 40 steps of 10 ms, and ranks 6..10 take 100 of 4 ms. They never meet.
fn apart(stalls: &[(u32, u32, i64)]) -> Built {
    Built::new(&Job::with_servers([0, 10], 100, |job| {
        let step = job.step;
        for (comm, ranks, steps, ms) in [(1, 0..6, 40, 10), (2, 6..10, 100, 4)] {
            if step >= steps {
                continue;
            }
            for rank in ranks.clone() {
                let stall = stalls.iter().find(|it| (it.0, it.1) == (rank, step));
                job.rank(rank)
                    .step(step)
                    .region("work")
                    .compute((ms + stall.map_or(0, |it| it.2)) * MS)
                    .region("talk");
            }
            job.allreduce_of(comm, &Vec::from_iter(ranks));
        }
    }))
}

#[test]
fn a_delay_that_comes_in_many_iterations_has_a_chain() {
    for iterations in [3, 10, 100] {
        let trace = Job::run(8, 8, |job| {
            for _ in 0..iterations {
                job.work("solver", &[(6, 4, 3_000 * MS / iterations)]);
                job.allreduce();
            }
        });
        for built in Built::variants(&trace) {
            let why = built.why(4);
            assert_eq!(chain(&why)[1..], [6], "{why:?}");
            assert_near(why.chain[0].waited_ns.0, 3_000 * MS / iterations, MS);
            assert_near(why.reach.unwrap().time_lost_ns.0, 7 * 3_000 * MS, 20 * MS);
        }
    }
}

#[test]
fn a_detour_before_a_global_sum_has_a_chain() {
    let built = lockstep([8, 40], |_, _| vec![("work", 10.)])
        .under(&[("jitter", "rank=3,share=20%,detour=50ms,pattern=periodic")]);
    let why = built.why(built.stalls().stalls[0].step.0);
    assert_eq!(chain(&why)[1..], [3], "{why:?}");
}

#[test]
fn a_wave_is_followed_for_as_long_as_its_delays_grow() {
    // What rank 0 sends is needed four steps later, so slack hides a part of its stall until the last sum.
    let mut sent = Vec::new();
    let trace = Job::run(4, 40, |job| {
        job.work("work", &[(0, 10, 80 * MS)]);
        sent.push([1, 2, 3].map(|to| job.send(0, to)));
        let due = if job.step == 39 { sent.len() } else { sent.len().saturating_sub(4) };
        for arrivals in sent.drain(..due) {
            (1..).zip(arrivals).for_each(|(to, at)| job.recv(to, 0, at));
        }
        if job.step == 39 {
            job.allreduce();
        }
    });
    for built in Built::variants(&trace) {
        let reach = built.why(10).reach.unwrap();
        assert!(!reach.is_partial);
        assert_near(reach.time_lost_ns.0, 3 * 80 * MS, MS);
    }
}

#[test]
fn a_slowdown_does_not_become_usual_by_lasting() {
    for (first, last, pace) in [(40, 399, 2.5), (10, 399, 1.1), (0, 379, 2.)] {
        let built = lockstep([4, 400], |_, step| {
            vec![("work", if (first..=last).contains(&step) { 10. * pace } else { 10. })]
        });
        let (found, lost_ns) =
            (diagnosis(&built), (f64::from(last - first + 1) * (pace - 1.) * 1e7) as i64);
        assert_eq!(faults(&found), [(FindingKind::Slowdown, vec![0, 1, 2, 3], [first, last])]);
        assert_near(found.lost_ns.0, lost_ns, lost_ns / 20);
        assert_ne!(built.why(200).verdict, Verdict::Healthy);
    }
}

/// That an answer gives both readings of some time above the pace of some steps, and denies nothing.
#[track_caller]
fn assert_doubted(answer: &str, doubt: Option<Doubt>, kind: DoubtKind, quick: Range<u32>, ns: i64) {
    let doubt = doubt.unwrap_or_else(|| panic!("{answer}"));
    assert!(answer.contains(&doubt.text), "{answer}");
    assert!(!answer.contains("No fault") && !answer.contains("healthy"), "{answer}");
    assert!(doubt.kind == kind && quick.contains(&doubt.quickest_step.unwrap().0), "{doubt:?}");
    assert_near(doubt.excess_ns.0, ns, ns / 20);
}

#[test]
fn a_light_opening_and_a_very_early_slowdown_get_one_answer_that_is_true_of_both() {
    let light = loaded([8, 200], |_, step| if step < 6 { 1. } else { 2. });
    let sound = lockstep([8, 200], |_, _| vec![("work", 10.)]);
    for found in
        [light, sound.under(&[("slow-compute", "step=6..,by=100%")]).run.diagnose().unwrap()]
    {
        assert_doubted(&found.answer, found.doubt, DoubtKind::Work, 0..6, 194 * 10 * MS);
    }
}

#[test]
fn stalls_and_why_give_both_readings_of_a_light_opening_too() {
    let light = lockstep([8, 200], |_, step| vec![("work", if step < 6 { 10. } else { 20. })]);
    let sound = lockstep([8, 200], |_, _| vec![("work", 10.)]);
    for built in [&light, &sound.under(&[("slow-compute", "step=6..,by=100%")])] {
        let (why, stalls) = (built.why(50), built.stalls());
        assert_eq!(why.verdict, Verdict::Undecided);
        assert_doubted(&why.answer, why.doubt, DoubtKind::Work, 0..6, 10 * MS);
        assert_doubted(&stalls.notes[0], stalls.doubt, DoubtKind::Work, 0..6, 194 * 10 * MS);
        assert!(built.why(3).answer.contains("is healthy"));
    }
    assert!(sound.why(50).answer.contains("is healthy") && sound.stalls().notes.is_empty());
}

#[test]
fn quick_steps_after_a_warm_up_get_both_readings_unless_they_are_a_rhythm() {
    for (warm_up, load) in [(2, 2.5), (4, 6.), (3, 2.)] {
        let found = loaded([8, 200], |_, step| match step {
            _ if step < warm_up => load,
            ..7 => 1.,
            100 => 1.4,
            _ => 2.,
        });
        let lost_ns = i64::from(192 + warm_up) * 10 * MS;
        assert_doubted(&found.answer, found.doubt, DoubtKind::Work, warm_up..7, lost_ns);
    }
    let periodic = loaded([8, 200], |_, step| if step % 20 == 4 { 1. } else { 2. });
    assert!(periodic.notes.is_empty() && periodic.doubt.is_none(), "{periodic:?}");
}

#[test]
fn a_rare_call_that_turns_slower_early_is_a_slower_network_unless_it_has_more_data() {
    let coupled = |every: u32, call_ns: &dyn Fn(u32) -> i64| {
        Built::new(&Job::run(4, 200, |job| {
            job.work("work", &[]);
            if job.step % every == 1 {
                let length_ns = call_ns(job.step / every);
                let (end_ns, bytes) = (job.now(0) + length_ns, length_ns as u64);
                for rank in 0..4 {
                    job.rank(rank).region("couple").bytes(bytes).allreduce(end_ns);
                }
            }
        }))
    };
    for (every, quick) in [(2, 5), (5, 2), (3, 4)] {
        let grown = coupled(every, &|time| if time < quick { MS } else { 5 * MS });
        let sound = coupled(every, &|_| MS);
        let slower = sound.under(&[("slow-comm", &format!("step={}..,by=400%", quick * every))]);
        let why = grown.why(20 * every + 1);
        assert_doubted(&why.answer, why.doubt, DoubtKind::Calls, 0..quick * every, 4 * MS);
        assert_eq!(slower.why(20 * every + 1).causes[0].kind, CauseKind::SlowTransfers);
        for built in [&grown, &slower] {
            assert!(built.stalls().notes.iter().all(|it| !it.contains("have more work")));
        }
        assert_eq!(sound.why(20 * every + 1).doubt, None);
        let (found, lost_ns) = (diagnosis(&grown), i64::from(200 / every - quick) * 4 * MS);
        assert_eq!(faults(&found), []);
        assert_doubted(&found.answer, found.doubt, DoubtKind::Calls, 0..quick * every, lost_ns);
        let found = slower.run.diagnose().unwrap();
        let steps = [quick * every + 1, (199 - 1) / every * every + 1];
        assert_eq!(faults(&found), [(FindingKind::Communication, vec![], steps)]);
        assert_near(found.lost_ns.0, slower.total_ns() - sound.total_ns(), lost_ns / 100);
        assert!(diagnosis(&sound).answer.contains("No fault"));
    }
    let periodic = diagnosis(&coupled(2, &|time| if time % 4 == 3 { 5 * MS } else { MS }));
    assert!(periodic.notes.is_empty() && periodic.doubt.is_none(), "{periodic:?}");
}

#[test]
fn a_model_is_not_said_to_wait_for_one_that_it_never_meets() {
    let built = Built::new(&Job::run(9, 12, |job| {
        for (comm, ranks, region, ms) in [(1, 0..6, "air", 4), (2, 6..9, "sea", 10)] {
            ranks.clone().for_each(|rank| _ = job.rank(rank).region(region).compute(ms * MS));
            job.allreduce_of(comm, &Vec::from_iter(ranks));
        }
    }));
    for answer in [built.why(6).answer, diagnosis(&built).answer] {
        assert!(!answer.contains("wait"), "{answer}");
    }
}

#[test]
fn a_rank_that_turns_slow_early_is_not_slow_throughout() {
    let built = lockstep([8, 400], |rank, step| {
        vec![("work", if rank == 5 && step >= 30 { 15. } else { 10. })]
    });
    assert_eq!(faults(&diagnosis(&built)), [(FindingKind::Slow, vec![5], [30, 399])]);
    assert_eq!(built.why(10).verdict, Verdict::Healthy);
    let [slow] = &built.why(200).causes[..] else { panic!("{:?}", built.why(200)) };
    assert_eq!((slow.rank, slow.slow_steps), (RankId(5), Some([30, 399].map(Step))));
}

#[test]
fn a_few_light_steps_make_no_fault_of_the_others_but_get_both_readings() {
    for (steps, light) in
        [(400, 200..208), (400, 200..230), (2_000, 200..210), (2_000, 1_990..2_000)]
    {
        let built = lockstep([4, steps], |_, step| {
            vec![("work", if light.contains(&step) { 6. } else { 10. })]
        });
        let (found, why) = (diagnosis(&built), built.why(100));
        assert_eq!(found.findings, []);
        assert_eq!((why.origin, why.causes), (None, vec![]));
        assert_doubted(&why.answer, why.doubt, DoubtKind::Work, light.clone(), 4 * MS);
        assert_eq!(built.why(light.start + 1).verdict, Verdict::Healthy);
    }
}

#[test]
fn a_later_fault_does_not_hide_an_earlier_one_of_its_rank() {
    let built = lockstep([8, 700], |rank, step| {
        vec![
            ("dyn", if rank == 3 && step >= 60 { 30. } else { 20. }),
            ("phys", if rank == 3 { 33. } else { 30. }),
        ]
    });
    assert_eq!(faults(&diagnosis(&built)), [(FindingKind::Slow, vec![3], [0, 699])]);
    assert_eq!(faults(&judged(&built, 0, 49)), [(FindingKind::Slow, vec![3], [0, 49])]);
    for (step, region, ms) in [(10, "phys", 3), (200, "dyn", 13)] {
        let cause = &built.why(step).causes[0];
        assert_eq!((cause.rank, &cause.region[..]), (RankId(3), region));
        assert_near(cause.excess_ns.0, ms * MS, MS / 2);
    }
}

#[test]
fn a_slow_rank_is_not_blamed_for_a_spell_in_which_it_kept_up() {
    let built = lockstep([8, 700], |rank, step| {
        // It is still the last by a trifle, so the critical path runs through it.
        let own = if (300..360).contains(&step) { 10.01 } else { 15. };
        vec![("work", if rank == 5 { own } else { 10. })]
    });
    assert_eq!(diagnosis(&built).findings[0].steps, [[0, 299], [360, 699]]);
    assert_eq!(built.why(330).verdict, Verdict::Healthy);
    assert_eq!(built.why(400).causes[0].slow_steps, Some([360, 699].map(Step)));
}

#[test]
fn nor_is_it_for_a_short_spell_or_one_within_the_scatter() {
    for (lull, slow, scatter) in [(102..103, 15., 0.), (100..105, 15., 0.), (98..108, 10.8, 0.15)] {
        let built = lockstep([8, 200], |rank, step| {
            let own = if rank == 5 && !lull.contains(&step) { slow } else { 10. };
            let chance = fastrand::Rng::with_seed(u64::from(step * 8 + rank)).f64() - 0.5;
            vec![("work", own + if [50, 102].contains(&step) { 0. } else { 6. * scatter * chance })]
        });
        assert_eq!(built.why(102).verdict, Verdict::Healthy, "{lull:?}");
        assert_eq!(built.why(50).verdict, Verdict::AlwaysSlow, "{lull:?}");
    }
}

#[test]
fn a_slow_rank_is_not_cleared_because_its_neighbour_kept_up() {
    let built = lockstep([16, 200], |rank, step| match rank {
        8 => vec![("work", 15.)],
        9 if !(100..110).contains(&step) => vec![("work", 10.3)],
        _ => vec![("work", 10.)],
    });
    assert!((100..110).all(|step| built.why(step).causes.first().map(|it| it.rank.0) == Some(8)));
}

/// Up to a share more than some milliseconds.
fn scattered(ms: f64, share: f64, [region, rank, step]: [u32; 3]) -> f64 {
    let seed = (u64::from(step) * 64 + u64::from(rank)) * 64 + u64::from(region);
    ms * (1. + share * fastrand::Rng::with_seed(seed).f64())
}

#[test]
fn scatter_clears_no_slow_rank() {
    const REGIONS: &str = "abcdefghijklmnopqrst";
    let in_many = lockstep([16, 100], |rank, step| {
        let ms =
            |at: usize| scattered(if rank == 5 { 5.75 } else { 5. }, 0.35, [at as u32, rank, step]);
        (0..REGIONS.len()).map(|at| (&REGIONS[at..=at], ms(at))).collect()
    });
    assert!((25..50).all(|step| in_many.why(step).verdict != Verdict::Healthy));
    let milder = lockstep([16, 400], |rank, step| {
        let slow = if (200..240).contains(&step) { 55. } else { 80. };
        vec![("work", scattered(if rank / 4 == 2 { slow } else { 50. }, 0.1, [0, rank, step]))]
    });
    assert!((205..225).all(|step| milder.why(step).verdict != Verdict::Healthy));
}

#[test]
fn a_slow_node_is_named_with_what_it_loses_in_a_milder_spell() {
    let built = lockstep([16, 400], |rank, step| {
        let slow = if (200..240).contains(&step) { 1.2 } else { 1.6 };
        let pace = if rank / 4 == 2 { slow } else { 1. };
        vec![("dyn", 20. * pace), ("phys", 30. * pace)]
    });
    let why = built.why(220);
    assert_eq!((why.verdict, why.causes.len()), (Verdict::AlwaysSlow, 4));
    assert_near(why.causes[0].excess_ns.0, 10 * MS, MS / 2);
    let found = judged(&built, 205, 235);
    assert_eq!(faults(&found), [(FindingKind::Slow, vec![8, 9, 10, 11], [205, 235])]);
    assert!(found.findings[0].text.contains("20% longer"), "{found:?}");
}

#[test]
fn calls_that_turn_slower_are_a_finding_however_few_slight_or_early() {
    for (ranks, first, percent) in [(8, 50, 15), (2, 50, 15), (2, 10, 50)] {
        // Half of a step is a sum.
        let found = diagnosis(&Built::new(&Job::run(8, 200, |job| {
            job.work("work", &[]);
            let start_ns = (0..8).map(|rank| job.now(rank)).max().unwrap();
            for rank in 0..8 {
                let more = if rank < ranks && job.step >= first { percent } else { 0 };
                job.rank(rank).allreduce(start_ns + (100 + more) * MS / 10);
            }
        })));
        assert_eq!(faults(&found), [(FindingKind::Communication, vec![], [first, 199])]);
        assert_near(found.lost_ns.0, i64::from(200 - first) * percent * MS / 10, 10 * MS);
    }
}

#[test]
fn stalls_of_some_steps_are_findings_however_long_the_run_is() {
    for hit in [&[8_112][..], &[100, 5_000, 8_112]] {
        let found = loaded(
            [4, 10_000],
            |rank, step| if rank == 3 && hit.contains(&step) { 9. } else { 1. },
        );
        assert_eq!(found.findings[0].ranks, [RankId(3)]);
        assert_near(found.findings[0].gain_ns.0, hit.len() as i64 * 80 * MS, MS);
    }
}

#[test]
fn what_all_servers_lose_together_is_lost_unless_it_is_their_rhythm() {
    let sound_ns = served(|_, _| 12).total_ns();
    for slow in [45..60, 29..30] {
        let built = served(|_, step| if slow.contains(&step) { 90 } else { 12 });
        let found = diagnosis(&built);
        assert_eq!(found.findings[0].ranks, [8, 9].map(RankId));
        assert!(found.findings[0].kind.is_fault());
        assert_near(found.findings[0].gain_ns.0, built.total_ns() - sound_ns, MS);
    }
    let found = diagnosis(&served(|_, step| if step % 12 == 11 { 90 } else { 12 }));
    assert!(!found.findings.iter().any(|it| it.kind.is_fault()), "{found:?}");
}

#[test]
fn a_servers_stall_belongs_to_the_steps_that_it_held_up() {
    let built = served(|server, step| if (server, step) == (8, 20) { 330 } else { 12 });
    let held = judged(&built, 21, 25);
    assert_eq!((&held.findings[0].ranks[..], held.unexplained_ns.0), (&[RankId(8)][..], 0));
    assert_near(held.lost_ns.0, 300 * MS, MS);
    assert_eq!(held.findings[0].judged_cost_ns, Some(held.lost_ns));
    assert_eq!(judged(&built, 30, 40).findings, []);
    let listed = |first, last| {
        built
            .run
            .stalls(&StallsQuery {
                steps: Some(Interval { first, last }),
                ..StallsQuery::default()
            })
            .unwrap()
            .found
    };
    assert_eq!([listed(1, 10), listed(21, 25), listed(30, 40)], [0, 1, 0]);
    let why = built.why(23);
    assert!(why.chain.len() > 1 && !why.chain_summary.contains("start-up"), "{why:?}");
}

#[test]
fn steps_keep_a_loss_that_another_group_hides_from_the_end_of_the_run() {
    let built = apart(&[(7, 60, 80), (3, 7, 100)]);
    let found = judged(&built, 55, 65);
    assert_eq!(faults(&found), [(FindingKind::Stall, vec![7], [60, 60])]);
    assert_near(found.lost_ns.0, 80 * MS, MS);
    let hidden = &diagnosis(&built).findings[0];
    assert_eq!((&hidden.ranks[..], hidden.behind), (&[RankId(7)][..], Some(1)));
}

#[test]
fn steps_keep_what_the_wave_of_an_earlier_stall_cost_them() {
    // Rank 0 runs ahead, and its stall reaches the others only with its message of step 19.
    let built = Built::new(&Job::with_servers([0, 7], 40, |job| {
        let step = job.step;
        for rank in 0..7 {
            let (own, ms) = if rank < 3 {
                (step / 2, if (rank, step) == (0, 4) { 210 } else { 10 })
            } else {
                (step, 10)
            };
            job.rank(rank)
                .step(own)
                .region(if rank < 3 { "ice" } else { "ocean" })
                .compute(ms * MS)
                .region("talk");
        }
        if step % 20 == 19 {
            job.message(0, 3);
        }
        job.allreduce_of(1, &[0, 1, 2]);
        job.allreduce_of(2, &[3, 4, 5, 6]);
    }));
    let found = judged(&built, 18, 22);
    assert_eq!(faults(&found), [(FindingKind::Stall, vec![0], [2, 2])]);
    assert_near(found.lost_ns.0, 200 * MS, MS);
}

#[test]
fn stalls_points_to_steps_for_which_why_names_another_groups_stall() {
    let built = apart(&[(7, 60, 80)]);
    let stall = &built.stalls().stalls[0];
    let theirs = built.run.of_group(stall.why_group.unwrap() as usize);
    assert_eq!(place(&theirs.why(stall.why_step.unwrap(), None).unwrap()), Some((7, 60)));
    assert_eq!(place(&built.why(stall.step.0)), Some((7, 60)));
}

#[test]
fn a_level_in_rare_output_has_the_steps_of_that_output() {
    let found = diagnosis(&lockstep([8, 240], |rank, step| {
        let output = (step % 24 == 23).then_some(("output", if rank == 0 { 20. } else { 1. }));
        [("work", 10.)].into_iter().chain(output).collect()
    }));
    let finding = &found.findings[0];
    assert_eq!(
        (finding.first_step, finding.steps.len(), finding.period),
        (Some(Step(23)), 10, Some(24))
    );
    assert!(!finding.text.contains("throughout"), "{}", finding.text);
}

#[test]
fn no_range_passes_the_length_of_the_run() {
    let found = diagnosis(&Built::new(&Job::run(8, 60, |job| {
        job.work("work", &[]);
        let end_ns = job.now(0) + if (20..40).contains(&job.step) { 900 * MS } else { MS / 50 };
        (0..8).for_each(|rank| _ = job.rank(rank).allreduce(end_ns));
    })));
    assert_eq!(found.findings.iter().find_map(|it| it.gain_range_ns).unwrap()[1], found.total_ns);
}

#[test]
fn one_ranks_only_write_is_the_origin_of_the_step_that_it_holds_up() {
    let built = Built::new(&Job::run(4, 20, |job| {
        job.work("work", &[]);
        if job.step == 15 {
            let end_ns = job.now(1) + 200 * MS;
            job.rank(1).call(Op::Unmodelled(Unmodelled::FileIo), &[], end_ns);
        }
        job.allreduce();
    }));
    assert_eq!(place(&built.why(15)), Some((1, 15)));
    assert_eq!(faults(&diagnosis(&built)), [(FindingKind::Stall, vec![1], [15, 15])]);
}

/// Rank 3 has 5% more to do, or is 5% slower. Both give these rows.
#[test]
fn the_slowest_of_a_few_uneven_ranks_gets_both_readings() {
    let built = Built::new(&Job::with_servers([4, 0], 40, |job| {
        for (rank, percent) in (0..).zip([96, 100, 102, 105]) {
            job.rank(rank).region("work").compute(percent * MS / 10);
        }
        job.allreduce_of(1, &[0, 1, 2, 3]);
    }));
    let why = built.why(20);
    assert!(why.answer.contains("it is slow, or it has more to do"), "{}", why.answer);
    for doubt in [why.doubt, built.stalls().doubt] {
        assert_eq!(doubt.map(|it| (it.kind, it.ranks)), Some((DoubtKind::Rank, vec![[3, 3]])));
    }
}

fn with_two_slower(permille: i64) -> Built {
    Built::new(&Job::run(10, 40, |job| {
        for rank in 0..10 {
            let more = if [2, 3].contains(&rank) { permille } else { 0 };
            job.rank(rank).region("work").compute((1_000 + more) * MS / 100);
        }
        job.allreduce();
    }))
}

#[test]
fn ranks_that_are_between_one_and_two_percent_slower_get_both_readings() {
    for permille in [12, 15, 19] {
        let built = with_two_slower(permille);
        let (found, why) = (built.run.diagnose().unwrap(), built.why(20));
        assert!(!found.answer.contains("under 1%") && why.verdict != Verdict::Healthy);
        let doubt = found.doubt.unwrap();
        assert_eq!((doubt.kind, doubt.ranks), (DoubtKind::Rank, vec![[2, 3]]));
        assert_near(doubt.excess_ns.0, 40 * permille * MS / 100, MS / 2);
    }
    assert_eq!(with_two_slower(8).run.diagnose().unwrap().doubt, None);
}

/// No rank lies clear of the others, and the slowest is 1.8% above the median. A step of its counts from 2% more.
#[test]
fn a_denial_states_from_what_share_on_a_rank_counts_as_slower() {
    let built = Built::new(&Job::run(37, 40, |job| {
        (0..37).for_each(|at| {
            _ = job.rank(at).region("work").compute(9_820_000 + 10_000 * i64::from(at))
        });
        job.allreduce();
    }));
    let answer = built.run.diagnose().unwrap().answer;
    assert!(answer.contains("lost to ranks that were over 4% slower"), "{answer}");
}
