//! An excerpt finds what `diagnose` finds in the same steps of a snapshot, or says that it does not suit the job.

mod agenda;
mod support;
mod walks;

use std::sync::atomic::Ordering::Relaxed;

use ripplecast_excerpt::{Error, History, Pilot, Selection};
use ripplecast_synth::{Pattern, Ring, Spec};
use ripplecast_trace::{
    CallPath, CallSite, ClockSample, MemoryTrace, Nanos, RankBuilder, Step, TraceBuilder,
    TraceHeader,
};

use self::support::{Saved, faults, spliced};

const MS: i64 = 1_000_000;

/// Four ranks. Each does `work` and then an allreduce, which ends `step_ns(step)` after the step began.
fn stepping(
    steps: u32,
    step_ns: impl Fn(u32) -> i64,
    work: impl Fn(&mut RankBuilder, u32, u32),
) -> MemoryTrace {
    let mut job = TraceBuilder::new(4).ranks_per_node(2);
    for (rank, step) in (0..4).flat_map(|rank| (0..steps).map(move |step| (rank, step))) {
        let own = job.rank(rank).step(step).region("work");
        let end_ns = own.now_ns() + step_ns(step);
        work(own, rank, step);
        own.region("sum").allreduce(end_ns);
    }
    job.finish().saved_every(Nanos(5000 * MS))
}

#[test]
fn the_patterns_have_the_faults_of_their_snapshots() {
    let ring = Pattern::Ring(Ring { rendezvous: true, both_ways: true });
    for pattern in [Pattern::Ocean, Pattern::Coupled, Pattern::Hotspot, ring] {
        let healthy = Spec::new(pattern, 32, 60, 5);
        let step_ns = Saved::of(&healthy.in_memory(), |_, _| {})
            .examine(&spliced(46..58))
            .unwrap()
            .diagnosis
            .judged_ns
            .0
            / 12;
        let slow =
            (30..60).fold(healthy.clone(), |spec, step| spec.with_stall(7, step, step_ns / 2));
        let stalled = healthy.clone().with_stall(3, 25, 3 * step_ns).with_stall(9, 50, 2 * step_ns);
        for (spec, named) in
            [(healthy, None), (slow, Some("Slow [7]")), (stalled, Some("Stall [9]"))]
        {
            let job = Saved::of(&spec.in_memory().saved_every(Nanos(5 * step_ns)), |_, _| {});
            let found = job
                .examine(&spliced(46..58))
                .unwrap_or_else(|it| panic!("{pattern} {named:?}: {it}"));
            let (own, snapshot) =
                (faults(&found.diagnosis.findings), job.diagnose_snapshot(&found).unwrap());
            assert_eq!(own, faults(&snapshot.findings), "{pattern}");
            assert!(
                named.is_none_or(|named| own.iter().any(|it| it.starts_with(named))),
                "{pattern}: {own:?}"
            );
            assert_eq!(found.diagnosis.judged_ns, snapshot.judged_ns, "{pattern}");
        }
    }
}

#[test]
fn models_with_paces_of_their_own_do_not_suit_it() {
    let mut job = TraceBuilder::new(4);
    for (rank, step) in (0..4).flat_map(|rank| (0..60).map(move |step| (rank, step))) {
        let (own, model) = (job.rank(rank).step(step), i64::from(rank / 2 + 1));
        let now_ns = own.comm(model as u64).compute(model * 100 * MS).now_ns();
        own.allreduce(now_ns + MS);
    }
    let examined = Saved::of(&job.finish(), |_, _| {}).examine(&spliced(40..52));
    assert!(matches!(examined, Err(Error::Unsuited(_))));
}

#[test]
fn omitted_steps_still_give_their_names_call_paths_and_comparisons_of_clocks() {
    let work = |own: &mut RankBuilder, rank, step| {
        own.compute(500 * MS);
        if step >= 100 {
            own.region("late").compute(if (rank, step) == (2, 290) { 1400 * MS } else { 400 * MS });
        }
    };
    let trace = stepping(300, |step| if step == 290 { 2000 * MS } else { 1000 * MS }, work);
    let site = CallSite { function: "late".into(), file: Some("job.c".into()), line: Some(7) };
    // The second host's clock is ahead, and its drift turns round among the omitted steps.
    let ahead = |time: Nanos| Nanos(9000 * MS + (time.0 - 150_000 * MS).abs() / 5000);
    let job = Saved::of(&trace, |rank, body| {
        for index in 0..body.len() {
            let path = match (body.first_event + index as u64, body.step[index].0) {
                (201, _) => CallPath::Frames(vec![site.clone()]),
                (event, 101..) if event % 3 == 0 => CallPath::SameAs(201),
                _ => continue,
            };
            body.notes.paths.push((index as u32, path));
        }
        if rank.0 >= 2 {
            let compared = body.start.iter().filter(|time| time.0 % (5000 * MS) == 0);
            let sample = |&time: &Nanos| ClockSample {
                local: time + ahead(time),
                offset: Nanos::ZERO - ahead(time),
            };
            body.notes.clock = compared.map(sample).collect();
            body.start.iter_mut().chain(&mut body.end).for_each(|time| *time += ahead(*time));
        }
    });
    let source = format!("recorded under a test{}1", TraceHeader::BEFORE_IDENTITY);
    let (header, chunks) = (TraceHeader { source, ..job.header.clone() }, job.chunks.clone());
    let job = std::sync::Arc::new(Saved { header, chunks, reads: 0.into() });
    let diagnosis = job.examine(&spliced(286..298)).unwrap().diagnosis;
    assert_eq!(faults(&diagnosis.findings), ["Stall [2] late"]);
    assert!(diagnosis.findings.iter().any(|it| it.call_path == [site.clone()]), "{diagnosis:?}");
    assert!((diagnosis.lost_ns.0 - 1000 * MS).abs() < MS, "{diagnosis:?}");

    let mut history = History::default();
    history.add_look(&job.examine(&spliced(286..298)).unwrap(), true);
    while let Some(steps) = history.wanted() {
        history.add_tally(&job.tally(steps));
    }
    let spans = history.spans(Step(285));
    assert!(
        spans.len() > 60 && spans.iter().all(|it| (it.mean.0 - 1000 * MS).abs() < MS),
        "{spans:?}"
    );
}

#[test]
fn looks_and_tallies_have_one_clock_though_the_first_chunks_do_not_compare_it() {
    let trace = stepping(300, |_| 1000 * MS, |own, _, _| _ = own.compute(900 * MS));
    let job = Saved::of(&trace, |_, body| {
        let sample = ClockSample { local: Nanos(22_000 * MS), offset: Nanos(1 << 60) };
        body.notes.clock.extend(body.start.contains(&sample.local).then_some(sample));
    });
    let source = format!("recorded under a test{}1", TraceHeader::BEFORE_IDENTITY);
    let (header, chunks) = (TraceHeader { source, ..job.header.clone() }, job.chunks.clone());
    let job = std::sync::Arc::new(Saved { header, chunks, reads: 0.into() });
    for selection in [spliced(211..250), Selection { omitted: Vec::new(), ..spliced(211..250) }] {
        let mut history = History::default();
        history.add_look(&job.examine(&Selection { has_clocks: true, ..selection }).unwrap(), true);
        history.add_tally(&job.tally(Step(250)..Step(260)));
        let latest = history.pace().unwrap().latest;
        assert_eq!((latest.last, latest.mean), (Step(259), Nanos(1000 * MS)));
    }
}

#[test]
fn a_look_at_an_old_job_reads_no_more_than_one_at_a_younger() {
    let reads = [4_000, 40_000].map(|steps| {
        let trace = stepping(steps, |_| 1000 * MS, |own, _, _| _ = own.compute(900 * MS));
        let (job, mut pilot) = (Saved::of(&trace, |_, _| {}), Pilot::default());
        pilot.follow(&*job).unwrap();
        assert!(job.reads.swap(0, Relaxed) < 300);
        // As if it had a million ranks.
        let selection = pilot.select(1 << 20, None, Some(Step(steps - 21))).unwrap();
        assert_eq!(selection.judged, Some(Step(steps - 21)..Step(steps - 1)));
        assert_eq!(
            selection.omitted[..],
            Vec::from_iter(std::iter::once(Step(10)..Step(steps - 22)))
        );
        assert_eq!(faults(&job.examine(&selection).unwrap().diagnosis.findings), [""; 0]);
        job.reads.load(Relaxed)
    });
    assert_eq!(reads[0], reads[1]);
}

#[test]
fn the_judged_steps_are_the_new_ones_within_limits_and_end_with_the_slowest_rank() {
    let trace = stepping(400, |_| 1000 * MS, |own, _, _| _ = own.compute(900 * MS));
    let mut pilot = Pilot::default();
    pilot.follow(&*Saved::of(&trace, |_, _| {})).unwrap();
    let judged = |ranks, slowest: Option<u32>, unjudged| {
        let selection = pilot.select(ranks, slowest.map(Step), Some(Step(unjudged))).unwrap();
        selection.judged.map(|steps| steps.start.0..steps.end.0)
    };
    assert_eq!(judged(4, None, 398), None);
    assert_eq!(judged(8192, None, 398), Some(369..399));
    assert_eq!(judged(1 << 18, None, 398), Some(391..399));
    assert_eq!(judged(1 << 18, None, 380), Some(380..399));
    assert_eq!(judged(1 << 18, None, 100), Some(369..399));
    assert_eq!(judged(1 << 18, Some(390), 380), Some(380..390));
    assert!(matches!(pilot.select(1 << 22, None, None), Err(Error::Unsuited(_))));
}

#[test]
fn periodic_work_is_no_fault_though_its_likes_are_omitted_and_hides_none() {
    let cases = [("work", 4), ("output", 4), ("output", 1)];
    for ((region, writers), stalled) in
        cases.into_iter().flat_map(|it| [0, 292, 299, 315].map(|step| (it, step)))
    {
        let extra_ns = |is_due: bool, ms: i64| if is_due { ms * MS } else { 0 };
        let (output_ns, stall_ns) = (
            |step| extra_ns(step % 50 == 49, 500),
            |step| extra_ns(step > 0 && step == stalled, 2000),
        );
        let work = |own: &mut RankBuilder, rank: u32, step: u32| {
            own.compute(90 * MS + if rank == 2 { stall_ns(step) } else { 0 });
            if output_ns(step) > 0 && rank < writers {
                own.region(region).compute(output_ns(step));
            }
        };
        let trace = stepping(320, |step| 91 * MS + output_ns(step) + stall_ns(step), work);
        let (job, mut pilot) = (Saved::of(&trace, |_, _| {}), Pilot::default());
        pilot.follow(&*job).unwrap();
        let found = job.examine(&pilot.select(1 << 19, None, Some(Step(290))).unwrap()).unwrap();
        let (case, faults) = (
            format!("{region} on {writers}, stall in {stalled}"),
            faults(&found.diagnosis.findings),
        );
        match stalled {
            0 => {
                // Its likes give a region of its own a usual length, so that is judged.
                let set_aside = Vec::from_iter((region == "work").then_some(Step(299)));
                assert_eq!((faults, found.periodic), (Vec::new(), set_aside), "{case}");
            }
            299 => assert!(faults.contains(&"Stall [2] work".into()), "{case}: {faults:?}"),
            _ => assert_eq!(faults, ["Stall [2] work"], "{case}"),
        }
    }
}

#[test]
fn setting_periodic_work_aside_hides_no_fault_of_another_rank_or_size_and_no_step() {
    // Rank 0 writes in each 20th step. The last case has another rank do as much in its stead.
    for (stalled, step, ms) in [(2, 299, 6000), (0, 299, 6000), (2, 299, 300), (2, 300, 500)] {
        let stall_ns = |own| i64::from(own == step) * ms * MS;
        let output_ns = |own: u32| i64::from(own.is_multiple_of(20) && own != step) * 500 * MS;
        let work = |own: &mut RankBuilder, rank, step| {
            let (stall_ns, output_ns) = (stall_ns(step), output_ns(step));
            own.compute(90 * MS + i64::from(rank == stalled) * stall_ns);
            own.region("output").compute(MS + i64::from(rank == 0) * output_ns);
        };
        let trace = stepping(330, |step| 92 * MS + output_ns(step) + stall_ns(step), work);
        let (job, mut pilot) = (Saved::of(&trace, |_, _| {}), Pilot::default());
        pilot.follow(&*job).unwrap();
        let found = job.examine(&pilot.select(1 << 19, None, Some(Step(290))).unwrap()).unwrap();
        assert_eq!(faults(&found.diagnosis.findings), [format!("Stall [{stalled}] work")], "{ms}");
        let judged = &found.steps[found.first_judged..];
        assert_eq!([judged[0].step, judged[judged.len() - 1].step], [Step(290), Step(328)]);
    }
}

#[test]
fn each_member_has_its_own_latest_steps_and_the_slowest_has_the_pace() {
    for slow in [1, 4] {
        let mut job = TraceBuilder::new(6);
        for rank in 0..6 {
            let lags = rank / 3 == slow / 3;
            for step in 0..if lags { 600 } else { 1150 } {
                let own = job.rank(rank).step(step).comm(u64::from(rank / 3 + 1)).region("work");
                let extra = [(slow, step >= 100, 100 * MS), (slow + 1, step == 560, 6000 * MS)];
                let extra = extra.map(|(rank, holds, ns)| (rank, i64::from(holds && lags) * ns));
                let end_ns = own.now_ns() + 101 * MS + extra[0].1.max(extra[1].1);
                own.compute(100 * MS + extra.iter().find(|it| it.0 == rank).map_or(0, |it| it.1));
                own.allreduce(end_ns);
            }
        }
        let found = Saved::of(&job.finish(), |_, _| {}).examine(&Selection::default()).unwrap();
        let expected = [format!("Slow [{slow}] work"), format!("Stall [{}] work", slow + 1)];
        assert_eq!(faults(&found.diagnosis.findings), expected);
        let pace = found.progress.pace.unwrap();
        assert!(pace.latest.mean.0 > 200 * MS && pace.slowdown > 1.9, "{pace:?}");
    }
}

#[test]
fn a_whole_job_is_judged_from_where_the_last_judgement_ended_whatever_its_steps_were_called() {
    let stall_ns = |step| i64::from(step == 40) * 9000 * MS;
    let work = |own: &mut RankBuilder, rank, step| {
        own.compute(999 * MS + i64::from(rank == 1) * stall_ns(step));
    };
    let job = Saved::of(&stepping(120, |step| 1000 * MS + stall_ns(step), work), |_, _| {});
    let since = |seconds: i64| {
        let judged_until = Some(Nanos(seconds * 1000 * MS));
        let selection =
            Selection { unjudged: Some(Step(700)), judged_until, ..Selection::default() };
        job.examine(&selection).unwrap()
    };
    assert_eq!(faults(&since(30).diagnosis.findings), ["Stall [1] work"]);
    let later = since(100);
    assert_eq!(faults(&later.diagnosis.findings), [""; 0]);
    let main = &later.progress.members[0];
    assert_eq!([140, 180].map(|now| main.is_behind(Nanos(now * 1000 * MS))), [false, true]);
}

#[test]
fn output_at_uneven_intervals_is_no_fault_and_stalls_as_long_are() {
    // The second job is so old that a pilot passes over most of it.
    for (scale, is_output) in [(1, true), (1, false), (100, true)] {
        let due = [37, 61, 104, 133, 185, 204, 251, 299].map(|step| step * scale);
        let long_ns = |step| if due.contains(&step) { 500 * MS } else { 0 };
        let work = |own: &mut RankBuilder, rank: u32, step: u32| {
            let is_stalled = !is_output && step == due[7];
            own.compute(90 * MS + if is_stalled && rank == 2 { 500 * MS } else { 0 });
            if long_ns(step) > 0 && !is_stalled && rank == 0 {
                own.region("output").compute(500 * MS);
            }
        };
        let trace = stepping(due[7] + 21, |step| 91 * MS + long_ns(step), work);
        let (job, mut pilot) = (Saved::of(&trace, |_, _| {}), Pilot::default());
        pilot.follow(&*job).unwrap();
        let selection = pilot.select(1 << 19, None, Some(Step(due[7] - 9))).unwrap();
        let found = job.examine(&selection).unwrap();
        let expected: &[&str] = if is_output { &[] } else { &["Stall [2] work"] };
        assert_eq!(faults(&job.diagnose_snapshot(&found).unwrap().findings), expected);
        assert_eq!(faults(&found.diagnosis.findings), expected, "{selection:?}");
        assert_eq!(faults(&job.examine_sums(&selection).unwrap().findings), expected);
    }
}

#[test]
fn uneven_stalls_of_all_ranks_pass_for_no_rhythm_in_an_excerpt() {
    let long_ns =
        |step| 500 * MS * i64::from([37, 61, 104, 133, 185, 204, 251, 299].contains(&step));
    let work = |own: &mut RankBuilder, _, step| _ = own.compute(90 * MS + long_ns(step));
    let job = Saved::of(&stepping(320, |step| 91 * MS + long_ns(step), work), |_, _| {});
    let mut pilot = Pilot::default();
    pilot.follow(&*job).unwrap();
    let found = job.examine(&pilot.select(1 << 19, None, Some(Step(290))).unwrap()).unwrap();
    let snapshot = faults(&job.diagnose_snapshot(&found).unwrap().findings);
    assert!(!snapshot.is_empty());
    assert_eq!(faults(&found.diagnosis.findings), snapshot);
}

#[test]
fn sums_name_the_ranks_that_the_excerpt_names_and_no_others() {
    for pattern in [Pattern::Ocean, Pattern::Solver, Pattern::Split, Pattern::Hotspot] {
        let healthy = Spec::new(pattern, 32, 60, 11);
        let found = Saved::of(&healthy.in_memory(), |_, _| {}).examine(&spliced(46..58)).unwrap();
        let step_ns = found.diagnosis.judged_ns.0 / 12;
        let slow = (44..60).fold(healthy.clone(), |spec, step| spec.with_stall(7, step, step_ns));
        let stalled = healthy.clone().with_stall(9, 50, 6 * step_ns);
        for (spec, named) in [(healthy, None), (slow, Some(7)), (stalled, Some(9))] {
            let job = Saved::of(&spec.in_memory().saved_every(Nanos(5 * step_ns)), |_, _| {});
            let (early, found) = (
                job.examine_sums(&spliced(46..58)).unwrap(),
                job.examine(&spliced(46..58)).unwrap(),
            );
            let ranks =
                Vec::from_iter(early.findings.iter().flat_map(|it| &it.ranks).map(|it| it.0));
            assert_eq!(ranks, Vec::from_iter(named), "{pattern}");
            assert_eq!(early.judged_ns, found.diagnosis.judged_ns);
            for own in early.findings {
                let replayed = found.diagnosis.findings.iter().find(|it| it.ranks == own.ranks);
                assert_eq!(replayed.map(|it| &it.region), Some(&own.region), "{pattern}");
            }
        }
    }
}
