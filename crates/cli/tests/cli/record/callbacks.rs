//! Calls that a program makes from within another.

use ripplecast_trace::{Collective, Op, PartKind};

use super::{MPIS, PROGRAMS, Recorded, build, compile, launcher, record, script};
use crate::support::{Site, int};

const SUM: Op = Op::Collective(Collective::Allreduce);
const BARRIER: Op = Op::Collective(Collective::Barrier);

impl Recorded {
    fn count(&self, op: Op) -> usize {
        self.calls.iter().filter(|call| call.1 == op).count()
    }

    fn unmodelled(&self) -> Vec<&str> {
        Vec::from_iter(self.counters.keys().filter_map(|name| name.strip_prefix("not modelled: ")))
    }
}

/// Both ranks of a job whose messages and collectives all match, and none of which ends before its cause.
fn ranks(site: &Site, mpi: &str, program: &str, case: &str) -> [Recorded; 2] {
    let job = format!("{} ./{program} {case}", launcher(mpi, 2));
    let health = &site.json(&format!("record --name {case} --spool {case} -- {job}"))["health"];
    let is_whole = !health.to_string().contains("incomplete_collectives");
    assert!(
        is_whole && health["unmatched"] == 0 && health["repaired"] == 0,
        "{mpi} {case}: {health}"
    );
    [0, 1].map(|rank| Recorded::new(site, case, rank))
}

#[test]
fn a_collective_in_an_attributes_callback_is_recorded_wherever_that_runs() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "nested") {
            for case in ["world", "own", "deferred", "persistent"] {
                for rank in ranks(&site, mpi, "nested", case) {
                    rank.assert_every_request_ends_once();
                    assert_eq!((rank.count(SUM), rank.unmodelled()), (10, vec![]), "{mpi} {case}");
                }
            }
            // A sum during which the other thread makes a call is split into its post and its wait.
            for rank in ranks(&site, mpi, "nested", "threads") {
                rank.assert_every_request_ends_once();
                let sums = rank.count(SUM) + rank.count(Op::Icollective(Collective::Allreduce));
                assert_eq!(sums, 10, "{mpi}");
            }
        }
    }
}

#[test]
fn a_wait_stays_whole_and_before_the_callback_that_it_runs() {
    let site = Site::embedded();
    if build(&site, "mpich", "nested") {
        for (case, callback) in [("deferred", Some(SUM)), ("local", None)] {
            let [_, receiver] = ranks(&site, "mpich", "nested", case);
            let ops = receiver.calls.iter().map(|call| call.1);
            let ops = ops.filter(|op| matches!(op, Op::Wait | Op::Unmodelled(_) | &SUM));
            let turn = Vec::from_iter([Op::Wait].into_iter().chain(callback));
            assert_eq!(Vec::from_iter(ops), turn.repeat(10), "{case}");
            assert_eq!(
                receiver.parts("turn").filter(|it| it.kind == PartKind::Complete).count(),
                10
            );
        }
    }
}

#[test]
fn a_wait_keeps_its_cause_though_a_generalized_requests_callback_communicates_in_it() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "generalized") {
            for case in ["waits", "meets", "sums", "polls"] {
                ranks(&site, mpi, "generalized", case);
                let run = site.json(&format!("run {case} --trim rank=0,over=1s,to=3ms"));
                let change_ns = int(&run["against_recording"]["total"]["change_ns"]);
                assert!(change_ns < -1_000_000_000, "{mpi} {case}: {run}");
            }
        }
    }
}

/// Open MPI's members meet before the callback, and MPICH's after it.
#[test]
fn a_wait_in_freeing_a_window_with_a_callback_is_not_taken_for_compute() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "nested") {
            for rank in ranks(&site, mpi, "nested", "window") {
                let ops = rank.calls.iter().map(|call| call.1);
                // A meeting that a callback's call lies within ends in a wait.
                let meetings = ops.filter(|op| matches!(op, Op::Named(_) | Op::Wait | &SUM));
                // The first is a copy of the world.
                let sums = Vec::from_iter(meetings.skip(1).map(|op| op == SUM));
                let meets_first = mpi == "openmpi";
                assert_eq!(sums, [false, !meets_first, meets_first].repeat(10), "{mpi}");
                assert_eq!(rank.unmodelled(), [""; 0], "{mpi}");
            }
        }
    }
}

#[test]
fn callbacks_of_all_kinds_share_communicators_messages_and_requests() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "nested") {
            let [sender, receiver] = ranks(&site, mpi, "nested", "copied");
            assert_eq!([sender.count(Op::Send), receiver.count(Op::Recv)], [10; 2], "{mpi}");
            assert_eq!(receiver.unmodelled(), [""; 0], "{mpi}");
            for rank in ranks(&site, mpi, "nested", "polled") {
                rank.assert_every_request_ends_once();
                assert_eq!(rank.count(Op::Icollective(Collective::Barrier)), 10, "{mpi}");
            }
            assert_eq!(ranks(&site, mpi, "nested", "error").map(|rank| rank.count(SUM)), [10; 2]);
        }
    }
}

#[test]
fn a_callback_that_ends_with_a_jump_is_recorded_too() {
    for (mpi, level) in MPIS.into_iter().flat_map(|mpi| [(mpi, "-O1"), (mpi, "-O2")]) {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/callbacks.c"));
        if compile(&site, &format!("/usr/bin/mpicc.{mpi}"), &[level, &source, "-o", "job"]) {
            let cases = [
                ("attribute", Op::Wait),
                ("error", BARRIER),
                ("request", BARRIER),
                ("local", BARRIER),
            ];
            let counts = cases.map(|(case, op)| ranks(&site, mpi, "job", case)[0].count(op));
            assert_eq!(counts, [1, 1, 1, 0], "{mpi} {level}");
        }
    }
}

#[test]
fn a_call_in_a_callback_in_fortran_is_recorded_once() {
    for mpi in MPIS {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/attribute.F90"));
        if compile(&site, &format!("/usr/bin/mpifort.{mpi}"), &[&source, "-o", "job"]) {
            assert_eq!(
                ranks(&site, mpi, "job", "t").map(|rank| rank.count(BARRIER)),
                [1; 2],
                "{mpi}"
            );
        }
    }
}

#[test]
fn a_signals_handler_may_make_a_call_within_another() {
    for mpi in MPIS {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/callbacks.c"));
        if compile(&site, &format!("/usr/bin/mpicc.{mpi}"), &[&source, "-o", "job"]) {
            record(
                &site,
                "t",
                &format!("env MPIEXEC_TIMEOUT=120 {} ./job signals", launcher(mpi, 2)),
            );
            let counted = ["calls from a signal's handler or a coroutine, within another call"];
            assert_eq!(Recorded::new(&site, "t", 0).unmodelled(), counted, "{mpi}");
        }
    }
}

/// Such a handler may have interrupted `malloc`, so recording its call would corrupt the heap.
#[test]
fn a_handler_is_known_though_the_blocked_signals_do_not_show_it() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "unmasked") {
            for case in ["nodefer", "unblocked"] {
                let [rank, _] = ranks(&site, mpi, "unmasked", case);
                let counted = "not modelled: calls from a signal's handler or a coroutine, within another call";
                assert_eq!(rank.counters.get(counted), Some(&10), "{mpi} {case}");
                assert_eq!((rank.count(BARRIER), rank.count(SUM)), (0, 10), "{mpi} {case}");
            }
        }
    }
}

#[test]
fn a_job_is_recorded_on_after_a_jump_out_of_a_call() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "nested") && build(&site, mpi, "jumping") {
            let cases =
                ["shallower", "deeper", "same", "inner", "alarm"].map(|case| ("jumping", case));
            for (program, case) in cases.into_iter().chain([("nested", "jumps")]) {
                let [rank, _] = ranks(&site, mpi, program, case);
                let call = if case == "alarm" { "MPI_Wait" } else { "MPI_Send" };
                let failures =
                    rank.counters.get(&format!("not modelled: {call} calls that failed"));
                assert_eq!((rank.count(SUM), failures), (10, Some(&10)), "{mpi} {case}");
            }
        }
    }
}

#[test]
fn a_coroutine_is_not_taken_for_a_jump_wherever_its_stack_lies() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "yielding") {
            script(&site, "job", "ulimit -s $(ulimit -Hs); exec ./yielding $1");
            for case in ["main-array", "main-heap", "coroutine-array", "coroutine-heap"] {
                for rank in ranks(&site, mpi, "job", case) {
                    let counted = rank.unmodelled();
                    let has = |word| counted.iter().any(|name| name.contains(word));
                    assert!(has("coroutine") && !has("failed"), "{mpi} {case}: {counted:?}");
                }
            }
        }
    }
}

#[test]
fn a_callbacks_calls_are_recorded_while_a_signal_is_blocked() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "nested") {
            for rank in ranks(&site, mpi, "nested", "masked") {
                assert_eq!((rank.count(SUM), rank.unmodelled()), (10, vec![]), "{mpi}");
            }
        }
    }
}

#[test]
fn an_error_handler_may_throw_or_yield_to_a_coroutine() {
    for mpi in MPIS {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/leaving.cpp"));
        if compile(&site, &format!("/usr/bin/mpicxx.{mpi}"), &[&source, "-o", "job"]) {
            for (case, barriers) in [("throws", 10), ("only-throws", 0), ("yields", 0)] {
                let [rank, _] = ranks(&site, mpi, "job", case);
                let failures = rank.counters["not modelled: MPI_Send calls that failed"];
                assert_eq!((rank.count(BARRIER), failures), (barriers, 10), "{mpi} {case}");
            }
        }
    }
}
