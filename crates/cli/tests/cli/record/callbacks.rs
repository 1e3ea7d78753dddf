//! Calls that a program makes from within another.

use ripplecast_trace::{Collective, Op};

use super::{MPIS, PROGRAMS, Recorded, compile, launcher, record};
use crate::support::Site;

/// Runs `check` with each MPI, with and without tail calls, and a way to record a case on two ranks.
fn with_each_build(check: impl Fn(&dyn Fn(&str) -> [Recorded; 2])) {
    for (mpi, level) in MPIS.into_iter().flat_map(|mpi| [(mpi, "-O1"), (mpi, "-O2")]) {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/attribute.c"));
        if compile(&site, &format!("/usr/bin/mpicc.{mpi}"), &[level, &source, "-o", "job"]) {
            check(&|case| {
                record(&site, case, &format!("{} ./job {case}", launcher(mpi, 2)));
                [0, 1].map(|rank| Recorded::new(&site, case, rank))
            });
        }
    }
}

/// But for the regions of tail calls, which are lost where MPI calls a callback through a pointer.
fn unmodelled(rank: &Recorded) -> Vec<(&str, u64)> {
    let all = rank.counters.iter().filter(|it| !it.0.contains("tail calls"));
    all.filter_map(|(name, &count)| Some((name.strip_prefix("not modelled: ")?, count))).collect()
}

/// The communicators of a rank's collectives of one kind.
fn comms(rank: &Recorded, kind: Collective) -> Vec<u64> {
    let calls = rank.calls.iter().filter(|call| call.1 == Op::Collective(kind));
    calls.map(|call| call.2[0].comm.0).collect()
}

fn assert_one_sum_meets(ranks: [Recorded; 2]) {
    let sums = ranks.map(|rank| comms(&rank, Collective::Allreduce));
    assert!(sums[0].len() == 1 && sums[0] == sums[1], "{sums:?}");
}

#[test]
fn calls_in_the_callbacks_of_a_communicator_that_is_freed_are_recorded() {
    with_each_build(|record| {
        let ranks = record("free");
        for (rank, peer) in ranks.iter().zip([1, 0]) {
            assert_eq!(rank.ops("swap"), "irecv isend wait other");
            assert_eq!(rank.listing("swap"), format!("Recv {peer} 5 4, Send {peer} 5 4"));
            assert_eq!(unmodelled(rank), []);
            rank.assert_every_request_ends_once();
        }
        assert_one_sum_meets(ranks);
    });
}

#[test]
fn a_callback_that_is_put_off_on_one_rank_still_meets_the_others() {
    with_each_build(|record| {
        let ranks = record("late");
        let made = ("MPI_Grequest_start calls", 1);
        assert_eq!(ranks.each_ref().map(unmodelled), [vec![made, ("MPI_Wait calls", 1)], vec![]]);
        ranks[0].assert_every_request_ends_once();
        assert_one_sum_meets(ranks);
        assert_one_sum_meets(record("persistent"));
        assert_eq!(record("quiet").each_ref().map(unmodelled), [vec![made], vec![]]);
    });
}

#[test]
fn the_health_report_counts_the_calls_in_other_callbacks() {
    with_each_build(|record| {
        for rank in ["copy", "error"].into_iter().flat_map(record) {
            assert_eq!(comms(&rank, Collective::Barrier).len(), 1);
            let counted = ("calls in some callbacks of attributes and errors", 1);
            assert!(unmodelled(&rank).contains(&counted), "{:?}", rank.counters);
        }
    });
}

#[test]
fn a_callback_in_fortran_is_recorded_in_its_own_region() {
    for mpi in MPIS {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/attribute.F90"));
        if compile(&site, &format!("/usr/bin/mpifort.{mpi}"), &[&source, "-o", "job"]) {
            record(&site, "t", &format!("{} ./job", launcher(mpi, 2)));
            let rank = Recorded::new(&site, "t", 0);
            assert_eq!((rank.ops("drain_").as_str(), unmodelled(&rank)), ("barrier", vec![]));
        }
    }
}
