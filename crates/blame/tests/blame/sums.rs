//! Sums and views agree with each other, however they are computed.

use ripplecast_blame::answer::{
    BarKind, HeatMap, HeatMapQuery, Interval, TimelinesQuery, Waits, WaitsQuery,
};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{ChunkBody, Nanos, RankId};

use crate::job::Job;
use crate::statements::lockstep;
use crate::support::{Built, MS, US, assert_near};

fn waits(built: &Built, steps: Option<&str>) -> Waits {
    let query =
        WaitsQuery { steps: steps.map(|text| text.parse().unwrap()), ..WaitsQuery::default() };
    let summary = &*built.run.summary;
    summary.waits(&query, &(summary, &built.local.totals), Some(&built.run)).unwrap()
}

fn stalled(pattern: Pattern) -> Spec {
    Spec { ranks_per_node: 8, ..Spec::new(pattern, 40, 6, 1).with_stall(9, 3, 50 * MS) }
}

#[test]
fn ranges_of_steps_add_up_to_the_stored_totals() {
    for pattern in Pattern::APPLICATIONS {
        let recorded = Built::windowed(&stalled(pattern).in_memory(), Some(2_000));
        for built in [recorded.under(&[("jitter", "share=2%"), ("costs", "model")]), recorded] {
            let (whole, parts) =
                (waits(&built, None), ["..1", "2", "3.."].map(|s| waits(&built, Some(s))));
            for (rank, own) in whole.ranks.iter().enumerate() {
                let figures = |own: &ripplecast_blame::answer::RankWaits| {
                    [
                        own.compute_ns,
                        own.waiting.late_sender_ns,
                        own.waiting.waiting_ns,
                        own.waiting.caused_ns,
                    ]
                };
                let sum = |at: usize| {
                    parts.iter().map(|part| figures(&part.ranks[rank])[at]).sum::<Nanos>()
                };
                assert_eq!(figures(own)[..3], [0, 1, 2].map(sum), "{pattern}, rank {rank}");
                // Each wait's cost is rounded as it is divided.
                assert_near(own.waiting.caused_ns.0, sum(3).0, 20);
            }
            assert_eq!(whole.total.waiting_ns, whole.total.caused_ns);
            for part in &parts[1..] {
                assert_eq!(
                    part.critical_path.as_ref().unwrap().length_ns,
                    part.elapsed_ns,
                    "{pattern}"
                );
            }
        }
    }
}

#[test]
fn a_run_that_cannot_be_simulated_again_gives_only_what_it_stored() {
    let built = Built::new(&stalled(Pattern::Ocean).in_memory());
    let (summary, all) = (&*built.run.summary, WaitsQuery::default());
    let stored = (summary, &built.local.totals);
    let old = summary.waits(&all, &stored, None).unwrap();
    let mut ranks = waits(&built, None).ranks;
    ranks.iter_mut().for_each(|own| own.waiting.caused_ns = own.waiting.direct_ns);
    assert_eq!((old.ranks, old.critical_path, old.notes.len()), (ranks, None, 1));
    let part = summary.waits(&WaitsQuery { steps: "2".parse().ok(), ..all }, &stored, None);
    assert!(matches!(part, Err(ripplecast_blame::BlameError::NeedsDetail)));
    let stall = &summary.stalls(&Default::default(), "too old").unwrap().stalls[0];
    assert_eq!((stall.step.0, &stall.origin, &*stall.answer), (3, &None, "too old"));
}

#[test]
fn efficiencies_tell_imbalance_from_serialisation_from_transfer() {
    // Rank 0 computes 30 ms, its message takes 10 ms, and then rank 1 computes 10 ms.
    let trace = Job::run(2, 5, |job| {
        job.rank(0).region("first").compute(30 * MS);
        let arrival = job.send(0, 1) + 10 * MS;
        job.rank(1).region("halo");
        job.recv(1, 0, arrival);
        job.rank(1).region("second").compute(10 * MS);
        job.allreduce();
    });
    for built in Built::variants(&trace) {
        let waits = waits(&built, Some("1..3"));
        let efficiency = waits.efficiency.unwrap();
        assert_eq!(serde_json::to_value(efficiency).unwrap()["scope"], "mpi_alone");
        let found = [
            efficiency.load_balance,
            efficiency.serialisation,
            efficiency.transfer,
            efficiency.parallel,
        ];
        assert_eq!(found.map(|share| (share * 100.).round()), [67., 75., 80., 40.]);
        assert_near(waits.ranks[1].waiting.late_sender_ns.0, 90 * MS, 10 * US);
        assert_near(waits.nodes[1].waiting.caused_ns.0, 60 * MS, 20 * US);
        let path = waits.critical_path.unwrap();
        assert_eq!((path.compute_ns.0, &*path.regions[0].region), (120 * MS, "first"));
    }
}

#[test]
fn steps_can_be_timed_by_some_ranks() {
    let trace = Job::run(3, 6, |job| {
        job.work("work", &[(0, job.step, 20 * MS), (2, 4, 7 * MS)]);
        job.message(2, 1);
    });
    for built in Built::variants(&trace) {
        let steps = built.run.steps_of(Some(Interval { first: 3, last: 5 }), 1..3).unwrap().steps;
        assert_eq!(
            steps.iter().map(|step| step.duration_ns.0 / MS).collect::<Vec<_>>(),
            [10, 17, 10]
        );
        assert_eq!(built.run.steps_of(None, 0..3).unwrap(), built.run.summary.steps(None).unwrap());
    }
}

#[test]
fn heat_maps_and_timelines_show_the_same_waiting() {
    let built = Built::new(&stalled(Pattern::Ocean).in_memory());
    let (summary, step) = (&*built.run.summary, waits(&built, Some("3")));
    let query = HeatMapQuery {
        steps: "3".parse().ok(),
        nodes: "2".parse().ok(),
        ..HeatMapQuery::default()
    };
    let nodes = summary.node_heat(&query, &(summary, &built.local.totals), None).unwrap();
    assert_eq!(nodes.rows[0].waiting_ns, [Nanos(step.nodes[2].waiting.waiting_ns.0 / 8)]);
    let coarse = HeatMapQuery { rows: Some(2), columns: Some(4), ..HeatMapQuery::default() };
    let coarse =
        summary.node_heat(&coarse, &(summary, &built.local.totals), Some(&built.run)).unwrap();
    assert_eq!(
        coarse.rows.iter().map(|row| (row.first, row.last)).collect::<Vec<_>>(),
        [(0, 2), (3, 4)]
    );
    assert_eq!(coarse.edges_ns.len(), 5);

    let (ranks, waited_ns) =
        (built.run.rank_heat(&query).unwrap(), step.ranks[17].waiting.waiting_ns);
    assert_eq!(
        (ranks.rows[1].first, ranks.rows[1].waiting_ns.iter().copied().sum()),
        (17, waited_ns)
    );
    let (from_ns, to_ns) = (nodes.edges_ns[0], nodes.edges_ns[1]);
    let half = HeatMapQuery { from_ns: Some(ranks.edges_ns[128]), ..query };
    let later = built.run.rank_heat(&half).unwrap().rows.swap_remove(1).waiting_ns;
    assert_eq!(
        later.into_iter().sum::<Nanos>(),
        ranks.rows[1].waiting_ns[128..].iter().copied().sum()
    );
    for columns in [4_000, 10] {
        let query = TimelinesQuery { ranks: "17,9".into(), from_ns, to_ns, columns: Some(columns) };
        let bars = &built.run.timelines(&query).unwrap().ranks[0].bars;
        assert!(
            bars.len() <= 2 * columns as usize
                && bars.windows(2).all(|b| b[0].end_ns == b[1].start_ns)
        );
        assert_eq!((bars[0].start_ns, bars[bars.len() - 1].end_ns), (from_ns, to_ns));
        let waiting = bars.iter().filter(|bar| bar.kind == BarKind::Waiting);
        let column_ns = (to_ns - from_ns).0 / i64::from(columns);
        assert_near(
            waiting.map(|bar| (bar.end_ns - bar.start_ns).0).sum(),
            waited_ns.0,
            5 * column_ns,
        );
    }
}

#[test]
fn a_map_of_ranks_has_each_ranks_waiting_in_its_own_steps_and_no_other() {
    let recorded = Built::windowed(&stalled(Pattern::Ocean).in_memory(), Some(2_000));
    for built in [recorded.under(&[("jitter", "share=2%"), ("costs", "model")]), recorded] {
        for (steps, exact) in [("0..", None), ("0..", Some(false)), ("1..2", Some(false))] {
            let query = HeatMapQuery {
                exact,
                steps: steps.parse().ok(),
                columns: Some(6),
                ..Default::default()
            };
            let map = built.run.rank_heat(&query).unwrap();
            assert_eq!(
                map,
                built.run.rank_heat(&HeatMapQuery { exact: Some(true), ..query }).unwrap()
            );
            for (row, own) in map.rows.iter().zip(&waits(&built, Some(steps)).ranks) {
                let sum: Nanos = row.waiting_ns.iter().copied().sum();
                assert_near(sum.0, own.waiting.waiting_ns.0, own.waiting.waiting_ns.0 / 100);
            }
            let column = |at: usize| map.rows.iter().map(|row| row.waiting_ns[at]).sum::<Nanos>();
            assert!(steps != "0.." || (0..6).max_by_key(|&at| column(at)) == Some(3));
        }
    }
}

#[test]
fn the_recorded_run_has_the_recorded_times_in_batches_of_any_size() {
    for pattern in Pattern::APPLICATIONS {
        let trace = stalled(pattern).in_memory();
        let built = Built::windowed(&trace, Some(2_000));
        let (origin, mut times) = (built.graph.plan.origin, vec![Vec::new(); 40]);
        let mut retimer =
            built.run.retimer(built.run.summary.phases_in_all_groups(None).unwrap(), 5..40);
        while let Some(batch) = retimer.next_batch(3_000).unwrap() {
            for own in batch {
                assert_eq!(own.first_event, times[own.rank.index()].len() as u64);
                times[own.rank.index()]
                    .extend(own.entries.iter().map(|t| (t.start + origin, t.end + origin)));
            }
        }
        for rank in 5..40 {
            let bodies = trace
                .chunks(RankId(rank))
                .into_iter()
                .map(|c| ChunkBody::decode(&c.bytes).unwrap());
            let recorded: Vec<_> =
                bodies.flat_map(|body| body.start.into_iter().zip(body.end)).collect();
            assert!(times[rank as usize] == recorded, "{pattern}, rank {rank}");
        }
    }
}

#[test]
fn a_question_that_does_not_fit_the_trace_says_what_would() {
    let built = Built::new(&stalled(Pattern::Ocean).in_memory());
    let refusal =
        |step, rank| built.run.why(ripplecast_trace::Step(step), rank).unwrap_err().to_string();
    assert_eq!(refusal(6, None), "the trace has no step 6; its steps are 0..5");
    assert_eq!(refusal(5, Some(RankId(40))), "the trace has no rank 40; its ranks are 0..39");
    assert!(
        ["", "..x", "3..2", "-1", "1...2"].iter().all(|text| text.parse::<Interval>().is_err())
    );
}

#[test]
fn a_servers_stall_is_charged_to_it_however_long_it_was_idle_before() {
    let spec = Spec::new(Pattern::Coupled, 128, 24, 1);
    let clean_ns = waits(&Built::new(&spec.in_memory()), None).total.waiting_ns;
    for step in [9, 11, 19] {
        let found =
            waits(&Built::new(&spec.clone().with_stall(125, step, 900 * MS).in_memory()), None);
        let (caused, added) =
            (found.ranks[125].waiting.caused_ns, found.total.waiting_ns - clean_ns);
        assert!(10 * caused.0 > 9 * added.0, "in step {step}: {caused} of {added}");
    }
}

#[test]
fn a_delay_is_followed_to_its_root_from_any_later_steps_of_a_run_without_cuts() {
    let trace = Job::run(96, 90, |job| {
        job.work("physics", &[(2, 1, 50 * MS)]);
        job.shift();
    });
    let built = Built::windowed(&trace, Some(500));
    for steps in [None, Some("80..85")] {
        let found = waits(&built, steps);
        assert!(found.total.waiting_ns.0 > 250 * MS);
        assert_near(found.ranks[2].waiting.caused_ns.0, found.total.waiting_ns.0, 2 * MS);
    }
}

#[test]
fn a_zoom_shows_the_ranks_that_are_many_steps_ahead() {
    let trace = Job::run(64, 80, |job| {
        job.work("physics", &[(2, 5, 400 * MS)]);
        job.shift();
    });
    let built = Built::windowed(&trace, Some(500));
    let wide =
        built.run.rank_heat(&HeatMapQuery { columns: Some(40), ..Default::default() }).unwrap();
    let [from_ns, to_ns] = [wide.edges_ns[11], wide.edges_ns[12]];
    let zoom = HeatMapQuery {
        from_ns: Some(from_ns),
        to_ns: Some(to_ns),
        columns: Some(1),
        ..Default::default()
    };
    let column =
        |map: &HeatMap, at: usize| Vec::from_iter(map.rows.iter().map(|row| row.waiting_ns[at]));
    assert_eq!(column(&built.run.rank_heat(&zoom).unwrap(), 0), column(&wide, 11));
    let query = TimelinesQuery { ranks: "60".into(), from_ns, to_ns, columns: None };
    let bars = &built.run.timelines(&query).unwrap().ranks[0].bars;
    assert_eq!((bars[0].start_ns, bars[bars.len() - 1].end_ns), (from_ns, to_ns));
}

#[test]
fn every_group_has_as_many_unusual_steps_whichever_is_asked_about() {
    let trace = Job::run(8, 30, |job| {
        for (comm, members, rounds) in [(1, [0, 1, 2, 3], 1), (2, [4, 5, 6, 7], 2)] {
            for round in 0..rounds {
                let step = job.step * rounds + round;
                for rank in members {
                    let own = job.rank(rank).step(step).region("work").compute(10 * MS);
                    if comm == 2 && step % 6 == 5 {
                        own.region("radiation").compute(10 * MS).region("work");
                    }
                }
                job.allreduce_of(comm, &members);
            }
        }
    });
    let run = Built::new(&trace).run;
    let [first, second] = [0, 1].map(|group| run.of_group(group).steps(None).unwrap().groups);
    assert_eq!((first.len(), &first), (2, &second));
}

#[test]
fn a_ranks_second_stall_is_not_charged_to_the_region_of_its_first() {
    // A rank that is always a little late never waits, so no wait of its own lies between its stalls.
    for (late_ns, second_ns) in [(0, 250 * MS), (200 * US, 290 * MS), (200 * US, 100 * MS)] {
        let trace = Job::run(16, 12, |job| {
            job.work("io", &[(5, 1, 300 * MS)]);
            job.work("physics", &[(5, 6, second_ns)]);
            job.work("rest", &[(5, job.step, late_ns)]);
            job.allreduce();
        });
        for window_events in [None, Some(64), Some(128), Some(400)] {
            let found = waits(&Built::windowed(&trace, window_events), Some("6"));
            let physics = found.regions.iter().find(|own| own.region == "physics");
            assert_near(physics.map_or(0, |own| own.caused_ns.0), 15 * second_ns, 15 * MS);
        }
    }
}

#[test]
fn one_ranks_rare_output_is_charged_though_other_work_follows_it() {
    // The longer output takes rank 0 out of the others' peers.
    for ms in [240, 960] {
        let built = lockstep([16, 240], |rank, step| {
            let output = (rank == 0 && step % 24 == 23).then_some(("output", ms as f64));
            output.into_iter().chain([("dyn", 20.), ("phys", 30.)]).collect()
        });
        assert_near(caused_in(&waits(&built, None), "output"), 150 * ms * MS, 300 * MS);
    }
}

#[test]
fn ordinary_work_that_only_some_ranks_have_is_charged_though_other_work_follows_it() {
    type Writes = fn(u32, u32) -> bool;
    let writers: [Writes; 5] = [
        |rank, step| rank < 3 && step % 24 == 23,
        |rank, step| rank < 7 && step % 24 == 23,
        |rank, _| rank == 0,
        |rank, step| rank < 4 && step % 4 > 0,
        |rank, step| step % 6 == 0 && rank == step / 6 % 8,
    ];
    for (writes, ms) in itertools::iproduct!(writers, [3, 40]) {
        let built = lockstep([8, 240], |rank, step| {
            let output = writes(rank, step).then_some(("output", ms as f64));
            output.into_iter().chain([("work", 10.)]).collect()
        });
        let waiters = (0..240).map(|step| (0..8).filter(|&rank| !writes(rank, step)).count() % 8);
        let all_ns = waiters.sum::<usize>() as i64 * ms * MS;
        assert_near(caused_in(&waits(&built, None), "output"), all_ns, all_ns / 20);
    }
}

fn caused_in(found: &Waits, region: &str) -> i64 {
    found.regions.iter().find(|own| own.region == region).map_or(0, |own| own.caused_ns.0)
}

#[test]
fn a_servers_ordinary_write_is_charged_though_other_work_follows_it() {
    let trace = Job::with_servers([4, 1], 40, |job| {
        (0..4).for_each(|rank| _ = job.rank(rank).region("work").compute(10 * MS).region("talk"));
        job.message(0, 4);
        job.message(4, 0);
        job.rank(4).region("write").compute(30 * MS).region("tidy").compute(MS).region("talk");
        job.allreduce_of(1, &[0, 1, 2, 3]);
    });
    let found = waits(&Built::new(&trace), None);
    assert_near(caused_in(&found, "write"), 39 * 4 * 21 * MS, 150 * MS);
}

#[test]
fn a_stall_is_not_charged_to_its_ranks_ordinary_output() {
    let built = lockstep([8, 100], |rank, step| {
        let work = ("work", if (rank, step) == (0, 50) { 12. } else { 10. });
        (rank == 0 && step % 10 == 9).then_some(("output", 2.)).into_iter().chain([work]).collect()
    });
    assert_near(caused_in(&waits(&built, Some("50")), "work"), 7 * 2 * MS, MS);
}

#[test]
fn work_that_the_waiter_has_the_like_of_is_not_charged() {
    for late in ["dyn", "output"] {
        let built = lockstep([8, 120], |rank, step| {
            let output = (late == "output" && rank == 0 && step % 12 == 5).then_some((late, 8.));
            let slower = if late == "dyn" && rank == 0 { 8. } else { 0. };
            let own = (if rank < 4 { "land" } else { "sea" }, 20.);
            output.into_iter().chain([("dyn", 40. + slower), own, ("phys", 40.)]).collect()
        });
        let found = waits(&built, None);
        assert!(
            caused_in(&found, "land") + caused_in(&found, "sea") < caused_in(&found, late) / 20
        );
    }
}

#[test]
fn one_ranks_own_work_is_charged_in_any_number_of_regions() {
    let fields = Vec::from_iter((0..200).map(|at| (&*format!("field{at}").leak(), 0.1)));
    let built = lockstep([4, 30], |rank, _| {
        fields.iter().copied().filter(|_| rank == 0).chain([("work", 10.)]).collect()
    });
    let found = waits(&built, None);
    assert!(caused_in(&found, "work") < 30 * MS, "{:?}", found.regions[0]);
    let field = found.regions.iter().find(|it| it.region.starts_with("field")).unwrap();
    assert_near(field.caused_ns.0, 9 * MS, MS);
}

const FIELDS: [&str; 6] = ["u", "v", "w", "t", "q", "p"];

#[test]
fn a_turn_in_several_regions_is_charged_to_each() {
    for lengths in [&[5., 5., 5., 5.][..], &[12., 4., 4.], &[1.; 6]] {
        let fields = FIELDS.into_iter().zip(lengths.iter().copied());
        let built = lockstep([4, 60], |rank, step| {
            fields.clone().filter(|_| rank == step % 4).chain([("work", 10.)]).collect()
        });
        let found = waits(&built, None);
        fields
            .for_each(|(name, ms)| assert_near(caused_in(&found, name), 180 * ms as i64 * MS, MS));
    }
}

#[test]
fn other_ranks_shorter_turns_are_not_charged_beside_a_long_duty() {
    for is_in_turn in [false, true] {
        let built = lockstep([8, 64], |rank, step| {
            let turn = (rank + step) as usize % 8;
            let writes = if is_in_turn { turn == 7 } else { rank == 0 };
            let own =
                if writes { Some(("output", 20.)) } else { FIELDS.get(turn).map(|&it| (it, 3.)) };
            own.into_iter().chain([("work", 100.)]).collect()
        });
        let found = waits(&built, None);
        let fields_ns = FIELDS.iter().map(|it| caused_in(&found, it)).sum::<i64>();
        assert!(fields_ns < caused_in(&found, "output") / 100, "{:?}", found.regions);
    }
}

#[test]
fn turns_side_by_side_in_several_regions_each_are_not_charged_to_the_work_after_them() {
    let fields = Vec::from_iter((0..12).map(|at| &*format!("field{at}").leak()));
    // A turn is one rank's, a node's, or that of every eighth rank.
    for (ranks, block) in [(8, 1), (32, 4), (32, 1)] {
        let built = lockstep([ranks, 64], |rank, step| {
            let turn = (rank / block + step) as usize % 8;
            let own = fields.iter().skip(4 * turn).take(4).map(|&it| (it, 5. - turn as f64 / 2.));
            own.chain([("work", 10.)]).collect()
        });
        let found = waits(&built, None);
        // In each step, those with a turn wait 2 and 4 ms for the first, and the others 20 ms.
        let each_ns = 64 * i64::from(ranks / 8) * (2 + 4 + 5 * 20) * MS / 4;
        fields[..4].iter().for_each(|it| assert_near(caused_in(&found, it), each_ns, each_ns / 50));
        assert!(caused_in(&found, "work") < each_ns / 20, "{:?}", found.regions);
    }
}

#[test]
fn a_wait_that_is_merged_into_a_bar_of_compute_is_still_given() {
    let trace = Job::run(2, 200, |job| {
        job.work("work", &[(1, 70, MS / 20)]);
        job.allreduce();
    });
    let built = Built::new(&trace);
    let (from_ns, to_ns) = (Nanos::ZERO, Nanos(built.total_ns()));
    let query = TimelinesQuery { ranks: "0,1".into(), from_ns, to_ns, columns: Some(100) };
    let ranks = built.run.timelines(&query).unwrap().ranks;
    assert!(ranks[0].bars.iter().all(|bar| bar.kind != BarKind::Waiting));
    let wait = ranks[0].longest_wait.as_ref().unwrap();
    assert_eq!((wait.step.unwrap().0, wait.longest_ns), (70, Nanos(MS / 20)));
    assert_eq!(ranks[1].longest_wait, None);
}
