//! Time lost inside calls, where the graph does not show who they waited for.

use ripplecast_blame::answer::{CauseKind, OffCpuCause, OriginKind, Verdict, WaitKind, Why};
use ripplecast_sim::{MemoryGraph, Model, Scenario};
use ripplecast_trace::{
    Collective, Function, OffCpu, Op, Part, PartKind, RankId, Step, Unmodelled,
};

use crate::diagnosed::diagnosis;
use crate::job::{CALL, FLIGHT, Job};
use crate::support::{Built, MS, US, assert_near, chain, place};

const STALL: i64 = 300 * MS;
const STEP: u32 = 5;

fn candidates(why: &Why) -> Vec<u32> {
    why.candidates.iter().map(|rank| rank.0).collect()
}

/// These ranks leave one allreduce late.
fn leaving_late(late: &'static [u32]) -> [Built; 3] {
    Built::variants(&Job::run(4, 9, |job| {
        job.work("work", &[]);
        let entered = (0..4).map(|rank| job.now(rank)).max().unwrap();
        for rank in 0..4 {
            let lost_ns = STALL * i64::from(job.step == STEP && late.contains(&rank));
            job.rank(rank).allreduce(entered + FLIGHT + lost_ns);
        }
        job.allreduce();
    }))
}

#[test]
fn the_only_rank_that_leaves_a_collective_late_is_the_origin() {
    for built in leaving_late(&[2]) {
        let why = built.why(STEP);
        assert_eq!(
            (place(&why), why.origin.unwrap().kind),
            (Some((2, STEP)), OriginKind::Transfer)
        );
        assert!(why.notes[0].starts_with("No late partner explains"), "{:?}", why.notes);
        assert_eq!(place(&built.why_rank(STEP, 2)), Some((2, STEP)));
    }
}

#[test]
fn ranks_that_leave_a_collective_late_together_are_only_candidates() {
    for late in [&[1, 3][..], &[0, 1, 2, 3]] {
        for built in leaving_late(late) {
            let why = built.why(STEP);
            assert_eq!(
                (why.verdict, &why.origin, &candidates(&why)[..]),
                (Verdict::Undecided, &None, late)
            );
            assert!(why.chain.iter().all(|entry| !entry.is_origin));
            assert_eq!(why.unexplained.as_ref().unwrap().gain_ns.unwrap().0, built.gain_of(&why));
            assert_near(built.gain_of(&why), STALL, 10 * US);
            assert_eq!(built.stalls().stalls[0].verdict, Verdict::Undecided);
        }
    }
}

#[test]
fn of_ranks_that_leave_late_the_one_that_was_off_its_processor_is_the_origin() {
    let lost = Part { bytes: STALL as u64, ..Part::new(PartKind::OffCpu(OffCpu::Stopped)) };
    for frozen in 0..4 {
        let trace = Job::run(4, 9, |job| {
            job.work("work", &[]);
            let end = job.now(0) + FLIGHT + STALL * i64::from(job.step == STEP);
            (0..4).for_each(|rank| _ = job.rank(rank).allreduce(end + i64::from(rank) * US));
            if job.step == STEP {
                let now = job.now(frozen);
                job.rank(frozen).call(Op::OffCpu(OffCpu::Stopped), &[lost], now).call(
                    Op::Resume,
                    &[],
                    now,
                );
            }
            job.allreduce();
        });
        for built in Built::variants(&trace) {
            let why = built.why(STEP);
            let origin = why.origin.as_ref().expect(&why.answer);
            assert_eq!(
                (origin.rank.0, origin.cause, origin.companions),
                (frozen, Some(OffCpuCause::Stopped), 0)
            );
            assert_near(origin.gain_ns.0, STALL, 10 * US);
            assert_eq!(built.gain_of(&why), origin.gain_ns.0);
        }
    }
}

/// Every rank's flight is slow in that call, but the stopped rank held them back.
#[test]
fn a_rank_that_is_stopped_inside_a_call_that_holds_all_gets_the_loss_and_not_the_network() {
    let lost = Part { bytes: STALL as u64, ..Part::new(PartKind::OffCpu(OffCpu::Stopped)) };
    let trace = Job::run(6, 40, |job| {
        job.work("work", &[]);
        job.shift();
        if job.step != STEP {
            return job.allreduce();
        }
        let end = job.now(0) + 2 * FLIGHT + STALL;
        (0..6).for_each(|rank| _ = job.rank(rank).allreduce(end));
        job.rank(4).call(Op::OffCpu(OffCpu::Stopped), &[lost], end).call(Op::Resume, &[], end);
    });
    for built in Built::variants(&trace) {
        let found = diagnosis(&built);
        let faults = Vec::from_iter(found.findings.iter().filter(|it| it.first_step.is_some()));
        let [fault] = faults[..] else { panic!("{found:?}") };
        assert_eq!(fault.ranks, [RankId(4)]);
        assert_near(fault.gain_ns.0, STALL, MS);
        assert_near(found.lost_ns.0, STALL, MS);
    }
}

#[test]
fn a_network_that_stays_slow_is_no_frozen_rank() {
    let built = Built::new(&Job::run(4, 40, |job| {
        job.work("work", &[]);
        let end = job.now(0) + FLIGHT + 5 * MS * i64::from((20..28).contains(&job.step));
        (0..4).for_each(|rank| _ = job.rank(rank).allreduce(end));
    }));
    let why = built.why(24);
    assert_eq!(
        (why.verdict, why.causes[0].kind),
        (Verdict::NoSingleOrigin, CauseKind::SlowTransfers)
    );
    let stalls = built.stalls();
    assert_eq!((stalls.found, stalls.stalls[0].verdict), (1, Verdict::NoSingleOrigin));
    let alike = stalls.stalls[0].alike.unwrap();
    assert_eq!((alike.steps, alike.first_step.0, alike.last_step.0), (8, 20, 27));
}

#[test]
fn of_partners_that_end_late_together_the_one_that_they_share_is_the_origin() {
    let trace = Job::run(6, 9, |job| {
        job.work("work", &[]);
        for (rank, side) in (0..6).flat_map(|rank| [(rank, 1), (rank, 5)]) {
            let (now, peer) = (job.now(rank), (rank + side) % 6);
            job.rank(rank).irecv(peer, side.into(), now + CALL).send(peer, now + 2 * CALL);
        }
        for rank in 0..6 {
            let lost_ns = STALL * i64::from(job.step == STEP && (2..=4).contains(&rank));
            let end = job.now(rank) + FLIGHT + lost_ns;
            job.rank(rank).wait(&[1, 5], end).compute(MS);
        }
        job.allreduce();
    });
    for built in Built::variants(&trace) {
        assert_eq!(place(&built.why(STEP)), Some((3, STEP)));
        assert_near(built.gain_of(&built.why(STEP)), STALL, 10 * US);
    }
}

#[test]
fn calls_without_records_count_as_waiting_for_the_rank_that_overran_beside_them() {
    let trace = Job::run(4, 9, |job| {
        job.work("work", &[(2, STEP, STALL)]);
        let end = (0..4).map(|rank| job.now(rank)).max().unwrap() + FLIGHT;
        (0..4).for_each(|rank| _ = job.rank(rank).call(Op::Other, &[], end));
    });
    for built in Built::variants(&trace) {
        let why = built.why(STEP);
        let origin = why.origin.as_ref().unwrap();
        assert_eq!((origin.rank.0, origin.kind, origin.companions), (2, OriginKind::Compute, 0));
        assert_near(origin.gain_ns.0, STALL, US);
        assert_eq!(built.gain_of(&why), origin.gain_ns.0);
        assert_eq!((chain(&why).len(), why.chain[0].wait), (2, Some(WaitKind::Unlinked)));
        assert!(why.notes[0].starts_with("The trace does not link 3 calls"), "{:?}", why.notes);
    }
}

#[test]
fn a_stall_that_unlinked_calls_pass_on_from_step_to_step_is_taken_out_whole() {
    for (ranks, every) in [(4, 1), (12, 1), (8, 2)] {
        for built in Built::variants(&Job::run(ranks, 20, |job| {
            job.work("work", &[(2, STEP, STALL)]);
            let has_halos = job.step % every == STEP % every;
            let now = Vec::from_iter((0..ranks).map(|rank| job.now(rank)));
            for rank in (0..ranks).filter(|_| has_halos) {
                let near = [ranks - 1, 0, 1].map(|by| now[((rank + by) % ranks) as usize]);
                let end = near.into_iter().max().unwrap() + CALL;
                job.rank(rank).count("not modelled: one-sided operations");
                job.rank(rank).call(Op::Unmodelled(Unmodelled::OneSided), &[], end);
            }
        })) {
            assert_near(built.gain_of(&built.why(STEP)), STALL, MS);
            let found = diagnosis(&built);
            let first = &found.findings[0];
            assert_eq!((first.ranks[0].0, first.ranks.len()), (2, 1), "{}", first.text);
            assert_eq!((first.first_step, first.last_step), (Some(Step(STEP)), Some(Step(STEP))));
            assert_near(first.gain_ns.0, STALL, MS);
        }
    }
}

#[test]
fn a_fault_in_the_step_after_a_stall_is_not_taken_out_with_it() {
    let built = Built::new(&Job::run(6, 20, |job| {
        job.work("work", &[(2, STEP, STALL)]);
        for rank in 0..6 {
            let end = job.now(rank) + MS + STALL * i64::from(job.step == STEP + 1);
            job.rank(rank).count("not modelled: MPI-IO calls");
            job.rank(rank).call(Op::Unmodelled(Unmodelled::FileIo), &[], end);
        }
        job.allreduce();
    }));
    let found = diagnosis(&built).findings;
    for step in [STEP, STEP + 1] {
        let own = found.iter().find(|it| it.first_step == Some(Step(step))).expect("a finding");
        assert_near(own.gain_ns.0, STALL, MS);
    }
}

#[test]
fn a_path_through_calls_that_are_not_modelled_says_so() {
    let built = Built::new(&Job::run(3, 9, |job| {
        job.work("work", &[]);
        let end = job.now(1) + 5 * MS + STALL * i64::from(job.step == STEP);
        job.rank(1).call(Op::Unmodelled(Unmodelled::OneSided), &[], end);
        job.allreduce();
    }));
    let (stalled, usual) = (built.why(STEP), built.why(2));
    assert_eq!((stalled.verdict, candidates(&stalled)), (Verdict::Undecided, vec![1]));
    assert!(usual.notes[0].starts_with("5.000 ms of the critical path"), "{:?}", usual.notes);
}

#[test]
fn a_rank_that_was_stopped_in_start_up_is_listed_but_one_that_read_the_input_is_not() {
    let lost = Part { bytes: STALL as u64, ..Part::new(PartKind::OffCpu(OffCpu::Stopped)) };
    let built = Built::new(&Job::run(4, 9, |job| {
        if job.step == 0 {
            (0..4).for_each(|rank| _ = job.rank(rank).step(Step::NONE.0).compute(MS));
            job.rank(0).compute(100 * MS);
            job.allreduce();
            let end = job.now(2) + STALL;
            job.rank(2).call(Op::Other, &[], end).call(Op::OffCpu(OffCpu::Stopped), &[lost], end);
            job.rank(2).call(Op::Resume, &[], end);
            job.allreduce();
            (0..4).for_each(|rank| _ = job.rank(rank).step(0));
        }
        job.work("work", &[]);
        job.allreduce();
    }));
    let stalls = built.stalls();
    let origin = stalls.stalls[0].origin.as_ref().unwrap();
    assert_eq!((stalls.found, origin.rank.0, origin.step), (1, 2, None));
    assert_near(origin.gain_ns.0, STALL, 10 * US);
}

#[test]
fn a_rank_that_was_stopped_in_shut_down_is_listed_though_nobody_waited() {
    let lost = Part { bytes: STALL as u64, ..Part::new(PartKind::OffCpu(OffCpu::Stopped)) };
    let built = Built::new(&Job::run(4, 9, |job| {
        job.work("work", &[]);
        job.allreduce();
        if job.step == 8 {
            (0..4).for_each(|rank| _ = job.rank(rank).step(Step::NONE.0).compute(MS));
            let end = job.now(2) + STALL;
            job.rank(2).call(Op::Other, &[], end).call(Op::OffCpu(OffCpu::Stopped), &[lost], end);
            job.rank(2).call(Op::Resume, &[], end);
        }
    }));
    let stalls = built.stalls();
    assert_eq!((stalls.found, stalls.stalls[0].origin.as_ref().unwrap().rank.0), (1, 2));
}

#[test]
fn long_compute_in_shut_down_is_noted_as_a_doubt() {
    for lost_ns in [0, STALL] {
        let built = Built::new(&Job::run(4, 9, |job| {
            job.work("work", &[]);
            job.allreduce();
            if job.step == 8 {
                (0..4).for_each(|rank| _ = job.rank(rank).step(Step::NONE.0).compute(MS));
                job.rank(2).compute(MS + lost_ns);
            }
        }));
        let notes = built.stalls().notes;
        let is_noted = notes.iter().any(|note| note.starts_with("After the last step, rank 2"));
        assert_eq!(is_noted, lost_ns > 0, "{notes:?}");
    }
}

#[test]
fn answers_that_cross_an_all_to_all_with_unknown_peers_say_so() {
    let trace = Job::run(4, 9, |job| {
        job.work("work", &[]);
        let lost_ns = STALL * i64::from(job.step == STEP);
        job.rank(2).compute(MS + lost_ns);
        let entered = job.now(2);
        (0..4).for_each(|rank| {
            _ = job.rank(rank).collective(Collective::Alltoall, None, entered + FLIGHT)
        });
    });
    let mut scenario = Scenario::default();
    scenario.add_flag("slow-compute", "rank=1,by=50%").unwrap();
    for is_known in [true, false] {
        let mut graph = ripplecast_graph::build_in_memory(&trace).unwrap();
        graph.plan.unmodelled.extend((!is_known).then(|| "the peers of all-to-alls".to_owned()));
        let model = Model::new(graph.plan.clone().into(), &scenario).unwrap();
        let built = Built::of(MemoryGraph::encoded(graph.plan, graph.tiles), &Scenario::default());
        for notes in [model.notes(), &built.why(STEP).notes, &built.why_rank(STEP, 0).notes] {
            assert_eq!(
                notes.iter().any(|note| note.contains("all-to-all")),
                !is_known,
                "{notes:?}"
            );
        }
    }
}

#[test]
fn a_split_collective_that_waits_in_its_begin_names_the_late_member() {
    let named = |name| Op::Named(Function::named(name).unwrap());
    for built in Built::variants(&Job::run(4, 9, |job| {
        job.work("work", &[]);
        let lost_ns = STALL * i64::from(job.step == STEP);
        job.rank(2).compute(20 * US + lost_ns);
        let end_ns = job.now(2) + FLIGHT;
        for rank in 0..4 {
            let own = job.rank(rank);
            let part = own.part(PartKind::Collective(Collective::Sync), u32::MAX, Some(0));
            own.call(named("file_write_all_begin"), &[part], end_ns);
            own.call(named("file_write_all_end"), &[Part::complete(0)], end_ns + CALL);
        }
    })) {
        assert_eq!(place(&built.why_rank(STEP, 0)), Some((2, STEP)));
    }
}

#[test]
fn waiting_that_began_in_a_call_without_partners_is_charged_to_no_rank() {
    // The ranks take a lock in turn, and one holds it too long.
    for (holder, unlinked_ns, own_ns) in [(2, 2 * STALL, 0), (3, 0, 3 * STALL)] {
        let totals = |stall_ns: i64| {
            Built::variants(&Job::run(4, 9, |job| {
                job.work("work", &[]);
                let mut free_ns = job.now(0);
                for rank in 0..4 {
                    let held_ns = MS + stall_ns * i64::from((rank, job.step) == (holder, STEP));
                    let own = job.rank(rank).call(
                        Op::Unmodelled(Unmodelled::OneSided),
                        &[],
                        free_ns + US,
                    );
                    free_ns = own.compute(held_ns).now_ns();
                }
                job.allreduce();
            }))
            .map(|built| {
                let stored = (&*built.run.summary, &built.local.totals);
                built.run.summary.waits(&Default::default(), &stored, Some(&built.run)).unwrap()
            })
        };
        for (clean, stalled) in totals(0).iter().zip(totals(STALL)) {
            assert_near(clean.ranks[3].waiting.caused_ns.0, 0, 100 * US);
            assert_near((stalled.unlinked_ns - clean.unlinked_ns).0, unlinked_ns, 10 * MS);
            assert_near(stalled.ranks[3].waiting.caused_ns.0, own_ns, 10 * MS);
            assert_eq!(stalled.total.caused_ns + stalled.unlinked_ns, stalled.total.waiting_ns);
        }
    }
}
