//! What each kind of call becomes in a trace, read back from the spool.

use ripplecast_trace::PartKind;

use super::{MPIS, PROGRAMS, RECORDER, Recorded, build, compile, installed, launcher, record};
use crate::support::Site;

#[test]
fn every_family_of_calls_is_recorded_as_it_happened() {
    for mpi in MPIS {
        let site = Site::embedded();
        if !build(&site, mpi, "calls") {
            continue;
        }
        let messages = record(&site, "t", &format!("{} ./calls", launcher(mpi, 4)));
        // 28 on each rank and 3 down a line; 24 on communicators and 28 between neighbours.
        assert_eq!(messages, 4 * 28 + 3 + 24 + 28 + if mpi == "mpich" { 4 } else { 0 });
        let rank = Recorded::new(&site, "t", 1);
        rank.assert_every_request_ends_once();
        let sends = "Send 2 0 4, SyncSend 2 1 8, BufferedSend 2 2 12, Send 2 3 16, Send 2 4 20, \
                     SyncSend 2 5 24, BufferedSend 2 6 28, Send 2 7 32";
        assert!(rank.listing("modes").ends_with(sends));
        let expected = [
            ("persistent", &*["Recv 0 40 8, SyncSend 2 40 8"; 3].join(", ")),
            (
                "probes",
                "Send 2 30 12, Send 2 31 12, Send 2 32 12, Send 2 33 12, Probe 0 30 12, \
                 Recv 0 30 12, Probe 0 31 12, Recv 0 31 12, MatchedProbe 0 32 12, \
                 MatchedRecv 0 32 12, MatchedProbe 0 33 12, MatchedRecv 0 33 12, Barrier -1 0 0",
            ),
            (
                "oddities",
                "Recv -1 0 4, Cancelled -1 0 0, Send 2 50 4, Freed -1 0 0, Recv 0 50 4, \
                 Send 2 51 4, Recv 0 51 4, Send 2 52 8, Recv 0 52 8",
            ),
            ("long_open", "Recv -1 0 32, Send 2 60 20, Matched 0 60 20"),
            (
                "collectives",
                "Bcast 1 0 8, Reduce 1 0 8, Allreduce -1 0 8, Scan -1 1 8, Scan -1 1 8, \
                 Allreduce -1 0 8, Gather 1 0 8, Scatter 1 0 8, Allgather -1 0 8, \
                 Alltoall -1 0 8, Allreduce -1 0 8, Bcast 1 0 8",
            ),
            (
                "collectives/uneven",
                "Allreduce -1 0 8, Gather 1 0 8, Scatter 1 0 8, Allgather -1 0 8, \
                 Alltoall -1 0 8, Alltoall -1 0 8",
            ),
            (
                "buffered",
                &[["BufferedSend 2 70 65536"; 3], ["Recv 0 70 65536"; 3]].concat().join(", "),
            ),
            (
                "sparse",
                "SparseAlltoall -1 0 2, From 0 0 8, To 2 0 8, SparseAlltoall -1 0 2, From 0 0 8, \
                 To 2 0 8, SparseAlltoall -1 0 1, From 0 0 4, To 0 0 4",
            ),
            (
                "groups",
                "Sync -1 0 0, Sync -1 0 0, Sync -1 0 8, Scatter 1 0 8, Gather 1 0 8, \
                 Gather 0 0 8, Sync -1 0 0",
            ),
            ("one_sided", &["Sync -1 0 0"; 4].join(", ")),
            // The send to no rank is the request of a rank's own read.
            ("files", &format!("{}, Send -1 0 0, Sync -1 0 0", ["Sync -1 0 0"; 4].join(", "))),
        ];
        for (region, expected) in expected {
            assert_eq!(rank.listing(region), expected, "{mpi} {region}");
        }
        // The first communicator has the world's ranks in reverse, so this one's place is 2.
        let reversed = "Sync -1 0 0, Send 0 0 4, Recv 2 0 4, Bcast 3 4 4";
        assert!(rank.listing("communicators").starts_with(reversed));
        assert!(rank.listing("newer").ends_with("Allreduce -1 1 8, Allreduce -1 1 8"));
        for (region, expected) in [
            ("one_sided", "win_allocate win_fence one_sided win_fence win_free"),
            (
                "files",
                "file_open file_write_at_all file_read_all_begin file_read_all_end \
                 file_iwrite_at_all wait file_io file_io file_close",
            ),
            ("groups", "comm_split intercomm_create allreduce bcast gather reduce allgather"),
        ] {
            assert_eq!(rank.ops(region), expected, "{mpi}");
        }
        assert!(rank.ops("buffered").ends_with("recv buffer_detach"));
        assert!(rank.ops("oddities").ends_with("unmodelled"));
        assert_eq!(rank.counters["not modelled: MPI_Put calls"], 1);
        assert_eq!(rank.counters["not modelled: MPI_Send calls that failed"], 1);
    }
}

#[test]
fn an_uneven_alltoall_between_groups_is_its_messages() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "between") {
            assert_eq!(record(&site, "t", &format!("{} ./between", launcher(mpi, 4))), 4);
            for (rank, messages) in [(0, "Send 1 0 4, Recv 1 0 4, "), (3, "")] {
                let rank = Recorded::new(&site, "t", rank);
                rank.assert_every_request_ends_once();
                let expected = format!("Sync -1 0 0, Sync -1 0 0, {messages}{messages}Reduce");
                assert!(rank.listing("main").starts_with(&expected), "{}", rank.listing("main"));
            }
        }
    }
}

#[test]
fn what_changes_a_librarys_habits_is_noted() {
    use ripplecast_trace::setup::{OWN_REDUCES, PROGRESS_THREAD};
    let site = Site::embedded();
    if build(&site, "mpich", "between") {
        record(&site, "t", "mpirun.mpich -n 4 env MPICH_ASYNC_PROGRESS=1 ./between");
        let counters = Recorded::new(&site, "t", 0).counters;
        assert_eq!([OWN_REDUCES, PROGRESS_THREAD].map(|name| counters[name]), [1, 1]);
    }
}

#[test]
fn a_share_of_nothing_is_marked() {
    for mpi in MPIS {
        let site = Site::embedded();
        if !build(&site, mpi, "nothing") {
            continue;
        }
        record(&site, "t", &format!("{} ./nothing", launcher(mpi, 2)));
        // Open MPI broadcasts an empty datatype like any other.
        let is_skipped = mpi == "mpich";
        for (rank, expected) in [
            (0, [false, false, false, false, true, is_skipped, false]),
            (1, [true, true, true, true, true, is_skipped, false]),
        ] {
            let rank = Recorded::new(&site, "t", rank);
            let parts = rank.parts("main").filter(|part| !part.kind.ends_request());
            assert_eq!(parts.map(|part| part.is_empty()).collect::<Vec<_>>(), expected, "{mpi}");
        }
    }
}

#[test]
fn each_fortran_binding_is_recorded_once_and_names_its_caller() {
    for mpi in MPIS {
        for binding in ["F08", "OLD_MODULE", "INCLUDE_FILE"] {
            let site = Site::embedded();
            let (module, ocean) = ("include/ripplecast.f90", "examples/ocean.F90");
            let [module, ocean] = [module, ocean].map(|file| format!("{RECORDER}/{file}"));
            let binding = format!("-D{binding}");
            let arguments = [&binding, "-fallow-argument-mismatch", "-fno-inline", &module, &ocean];
            if !compile(&site, &format!("/usr/bin/mpif90.{mpi}"), &arguments) {
                continue;
            }
            // 2 ranks, 2 steps, 20 exchanges with 4 neighbours.
            assert_eq!(record(&site, "t", &format!("{} ./a.out 2 8", launcher(mpi, 2))), 320);
            let rank = Recorded::new(&site, "t", 1);
            rank.assert_every_request_ends_once();
            assert_eq!(rank.listing("make_grid"), "Sync -1 0 0");
            assert_eq!(rank.parts("solver/global_sum").count(), 2 * 25);
            assert!(rank.listing("dynamics/halo").starts_with("Recv 0 2 64, Recv 0 1 64"));
        }
    }
}

#[test]
fn each_fortran_binding_gives_calls_their_meaning() {
    for mpi in MPIS {
        for binding in ["-DF08", "-DOLD_MODULE", "-DINCLUDE_FILE"] {
            let site = Site::embedded();
            let arguments =
                [binding, "-fallow-argument-mismatch", &format!("{PROGRAMS}/meaning.F90")];
            if !compile(&site, &format!("/usr/bin/mpif90.{mpi}"), &arguments) {
                continue;
            }
            assert_eq!(record(&site, "t", &format!("{} ./a.out", launcher(mpi, 2))), 4);
            let rank = Recorded::new(&site, "t", 1);
            rank.assert_every_request_ends_once();
            let ops = "bsend probe recv other start wait recv buffer_detach alltoall win_create \
                       win_fence win_free file_open file_write_all file_close comm_split \
                       intercomm_create bcast";
            assert_eq!(rank.ops("main"), ops, "{mpi} {binding}");
            let parts = "BufferedSend 0 1 4, MatchedProbe 0 1 4, MatchedRecv 0 1 4, \
                         BufferedSend 0 2 8, Recv 0 2 8, SparseAlltoall -1 0 0, To 0 0 4, Sync";
            assert!(rank.listing("main").starts_with(parts), "{mpi} {binding}");
        }
    }
}

#[test]
fn threads_that_are_in_mpi_at_once_leave_no_cycle() {
    let site = Site::embedded();
    if build(&site, "openmpi", "threads") {
        let messages = record(&site, "t", &format!("{} ./threads", launcher("openmpi", 2)));
        assert_eq!(messages, 3 * 100 * 3);
        let counters = Recorded::new(&site, "t", 0).counters;
        assert!(counters["not modelled: calls that overlapped on several threads"] > 0);
    }
}

#[test]
fn workers_and_a_server_thread_keep_every_message_with_its_partner() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "server") {
            let messages = record(&site, "t", &format!("{} ./server", launcher(mpi, 2)));
            assert_eq!(messages, 30 * 2 * (3 * 3 + 2));
            Recorded::new(&site, "t", 0).assert_every_request_ends_once();
        }
    }
}

#[test]
fn persistent_collectives_match_in_the_order_in_which_they_were_made() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "persistent") {
            assert_eq!(record(&site, "t", &format!("{} ./persistent", launcher(mpi, 3))), 4);
            // The communicators on which each size moves.
            let series = |rank| {
                let calls = Recorded::new(&site, "t", rank).calls;
                let started = calls.into_iter().filter(|call| call.1.word() == "start");
                let parts = started.flat_map(|call| call.2).map(|part| (part.comm.0, part.bytes));
                std::collections::BTreeSet::from_iter(parts)
            };
            let comms = std::collections::BTreeMap::from_iter(series(0));
            assert_eq!(comms.len(), 4, "{mpi}");
            assert_eq!(series(0), series(1), "{mpi}");
            assert_eq!(series(0).intersection(&series(2)).count(), 2, "{mpi}");
        }
    }
}

#[test]
fn mpi4py_is_recorded() {
    if installed("/usr/lib/python3/dist-packages/mpi4py") {
        let job = format!("{} /usr/bin/python3 {PROGRAMS}/ring.py", launcher("openmpi", 3));
        assert_eq!(record(&Site::embedded(), "t", &job), 3 * 5 * 2);
    }
}

#[test]
fn lammps_is_recorded_with_its_functions_as_regions() {
    if installed("/usr/bin/lmp") {
        let site = Site::embedded();
        let input = format!("-in {RECORDER}/../../benches/recorder/melt.lammps -var cells 5");
        let job = format!("{} lmp -log none {input} -var steps 40", launcher("openmpi", 2));
        assert!(record(&site, "t", &job) > 2 * 40 * 4);
        let rank = Recorded::new(&site, "t", 0);
        assert!(rank.parts("LAMMPS_NS::CommBrick::forward_comm").count() > 40);
    }
}

#[test]
fn giving_a_communicator_hints_ties_no_ranks_and_is_counted() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "hints") {
            record(&site, "t", &format!("{} ./hints", launcher(mpi, 2)));
            let rank = Recorded::new(&site, "t", 0);
            assert_eq!(rank.parts("main").count(), 0, "{mpi}");
            assert_eq!(rank.counters["not modelled: MPI_Comm_set_info calls"], 1, "{mpi}");
        }
    }
}

#[test]
fn every_probe_that_finds_a_message_is_recorded_with_it() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "finds") {
            record(&site, "t", &format!("{} ./finds", launcher(mpi, 1)));
            let found = Recorded::new(&site, "t", 0).listing("main");
            assert_eq!(found.matches("Probe 0 1 4").count(), 3, "{mpi}: {found}");
        }
    }
}

#[test]
fn a_tight_loop_of_vain_calls_is_a_few_runs_of_polls_and_keeps_its_messages() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "spinning") {
            for how in ["found", "cancelled", "freed", "reposted", "restarted"] {
                assert_eq!(
                    record(&site, how, &format!("{} ./spinning {how}", launcher(mpi, 1))),
                    2
                );
                let recorded = Recorded::new(&site, how, 0);
                recorded.assert_every_request_ends_once();
                assert!(recorded.calls.len() < 100_000, "{mpi} {how}: {}", recorded.calls.len());
            }
        }
    }
}

#[test]
fn receives_that_follow_such_a_loop_are_saved_though_their_rank_is_killed() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "reposting") {
            for how in ["waits", "dies"] {
                let job = format!("{} ./reposting {how}", launcher(mpi, 1));
                let line = format!("record --name {how} --offline --spool {how} -- {job}");
                site.command(&line).output().unwrap();
                let recorded = Recorded::partial(&site, how);
                let posts =
                    recorded.parts("main").filter(|it| it.kind == PartKind::Recv && it.tag < 30);
                assert_eq!(posts.count(), 60, "{mpi} {how}");
            }
        }
    }
}
