//! No call is lost, whichever function it is and wherever it comes from.

use std::process::Command;

use ripplecast_trace::{MpiCall, Op};

use super::{MPIS, PROGRAMS, Recorded, build, compile, installed, launcher, record};
use crate::support::{Site, succeeded};

#[test]
fn every_exported_function_that_can_wait_is_intercepted() {
    // Extensions that wait for no other rank.
    let local = "comm_failure_ack comm_failure_get_acked comm_revoke delete_error_ gpu_query_ grequest_ query_";
    for (mpi, library) in MPIS.into_iter().zip(["libmpi.so.40", "libmpich.so.12"]) {
        let site = Site::embedded();
        if !build(&site, mpi, "stubs") || !installed("/usr/bin/nm") {
            continue;
        }
        let library = format!("/usr/lib/x86_64-linux-gnu/{library}");
        let symbols = Command::new("nm").args(["-Dj", "--defined-only", &library]).output();
        let symbols = succeeded("nm", symbols.unwrap());
        let can_wait = |symbol: &&str| {
            let is_local = |word: String| local.split(' ').any(|start| word.starts_with(start));
            symbol.starts_with(['M', 'P'])
                && symbol.contains(char::is_lowercase)
                && MpiCall::named(symbol).is_some_and(|call| call != MpiCall::LOCAL)
                && !(symbol.contains("MPIX_") && MpiCall::word(symbol).is_some_and(is_local))
        };
        let waiting: Vec<_> = symbols.lines().filter(can_wait).collect();
        assert!(waiting.len() > 350, "{mpi} has {}", waiting.len());
        let job = format!("{} ./stubs MPI_Comm_size {}", launcher(mpi, 1), waiting.join(" "));
        site.text(&format!("record --name t --offline -- {job}"));
        assert_eq!(std::fs::read_to_string(site.path("missed")).unwrap(), "MPI_Comm_size\n");
    }
}

#[test]
fn calls_that_bypass_the_preload_or_come_from_passing_threads_are_recorded() {
    for mpi in MPIS {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/hidden.c"));
        let compiler = format!("/usr/bin/mpicc.{mpi}");
        let library = |name| {
            compile(&site, &compiler, &["-shared", "-fPIC", "-DLIBRARY", &source, "-o", name])
        };
        // Otherwise the program has copies of Open MPI's variables, which the plug-ins would not see.
        let program = || compile(&site, &compiler, &["-fPIC", &source, "-o", "hidden"]);
        if library("early.so") && library("late.so") && program() {
            assert_eq!(record(&site, "t", &format!("{} ./hidden", launcher(mpi, 1))), 7);
            assert_eq!(record(&site, "u", &format!("{} ./hidden init", launcher(mpi, 1))), 7);
        }
    }
}

#[test]
fn work_on_threads_that_never_call_mpi_is_a_warning_if_the_callers_only_serve() {
    let site = Site::embedded();
    for (how, grade) in [("served", "warning"), ("brief", "warning"), ("beside", "note")] {
        if build(&site, "mpich", "unseen") {
            let said =
                site.text(&format!("record --name {how} -- mpirun.mpich -n 1 ./unseen {how}"));
            let line = said.lines().find(|line| line.contains("threads that"));
            assert!(line.is_some_and(|line| line.trim().starts_with(grade)), "{said}");
        }
    }
}

#[test]
fn a_receive_is_what_became_of_it_even_if_the_program_never_asks() {
    for mpi in MPIS {
        let site = Site::embedded();
        if !build(&site, mpi, "uncertain") {
            continue;
        }
        site.text(&format!("record --name t --spool t -- {} ./uncertain", launcher(mpi, 2)));
        let rank = Recorded::new(&site, "t", 1);
        rank.assert_every_request_ends_once();
        let exchange = "Recv 0 1 4, SyncSend 0 1 4, Barrier -1 0 0";
        assert_eq!(rank.listing("late"), format!("{exchange}, Freed -1 0 0, {exchange}"));
        assert_eq!(rank.listing("timely"), "Recv 0 1 4, Cancelled -1 0 0");
        if mpi == "mpich" {
            assert_eq!(rank.listing("blind"), "Send 0 2 4, Recv -1 0 4");
            let counted = |what| rank.counters[&format!("not modelled: {what}")];
            assert_eq!(counted("wildcard receives whose sender MPI did not report"), 1);
            assert_eq!(counted("MPI_Parrived calls"), 1);
            let calls = rank.calls.iter().filter(|call| call.0 == "partitioned");
            // Making it, the poll and the wait.
            assert_eq!(calls.filter(|call| matches!(call.1, Op::Unmodelled(_))).count(), 3);
        }
    }
}
