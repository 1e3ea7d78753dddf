//! Profiling tools in front of MPI: a trace has the program's calls, between the ranks that they reach.

use ripplecast_trace::{Collective, Op};

use super::{MPIS, PROGRAMS, Recorded, build, compile, launcher, record, script};
use crate::support::{Site, int};

/// Builds a tool, and a script `rank` that runs `program` under it.
fn put_in_front(site: &Site, mpi: &str, tool: &str, flags: &[&str], program: &str) -> bool {
    let source = format!("{PROGRAMS}/{tool}.c");
    let arguments = [&["-shared", "-fPIC", &source, "-o", "front.so"], flags].concat();
    script(site, "rank", &format!("LD_PRELOAD=$LD_PRELOAD:./front.so exec ./{program}"));
    compile(site, &format!("/usr/bin/mpicc.{mpi}"), &arguments)
}

/// `first_step` is that of rank 1.
fn assert_world(flag: &str, ranks: u32, first_step: &str) {
    for mpi in MPIS {
        let site = Site::embedded();
        if put_in_front(&site, mpi, "worlds", &["-DTOOL", flag], "worlds") {
            build(&site, mpi, "worlds");
            assert_eq!(record(&site, "t", &format!("{} ./rank", launcher(mpi, ranks))), 18);
            let listing = Recorded::new(&site, "t", 1).listing("main");
            assert!(listing.contains(first_step), "{mpi}: {listing}");
            assert_eq!(site.json("traces t")["steps"], 6);
            let recorded = site.text("export t --output -");
            let own = Vec::from_iter(recorded.lines().filter(|row| row.starts_with("0,")));
            assert_eq!(
                matches!(own[..], [row] if row.ends_with(",no-events")),
                ranks == 4,
                "{mpi}"
            );
            std::fs::write(site.path("t.csv"), &recorded).unwrap();
            site.json("import t.csv --name again");
            assert_eq!(site.text("export again --output -"), recorded, "{mpi}");
            std::fs::write(site.path("t.csv"), site.text("export t --steps 2..4 --output -"))
                .unwrap();
            site.json("import t.csv --name part --partial");
            assert_eq!(site.json("traces part")["steps"], 3);
            let sooner = site.json("run t --slow-compute by=-50%");
            assert!(int(&sooner["against_recording"]["total"]["change_ns"]) < -200_000_000);
        }
    }
}

#[test]
fn a_world_in_another_order_is_recorded_between_the_real_ranks() {
    assert_world("-DSPARE=0", 3, "Send 0 0 4, Recv 2 0 4, Allgather -1 0 8");
}

#[test]
fn ranks_that_never_learn_of_the_other_order_are_in_the_same_world() {
    for mpi in MPIS {
        let site = Site::embedded();
        if put_in_front(&site, mpi, "reversed", &["-DTOOL"], "reversed") {
            build(&site, mpi, "reversed");
            assert_eq!(record(&site, "t", &format!("{} ./rank", launcher(mpi, 4))), 6, "{mpi}");
            let table = site.text("export t --output -");
            let barriers = table.lines().filter(|row| row.contains(",barrier,"));
            let comms = Vec::from_iter(barriers.map(|row| row.rsplit(',').nth(2).unwrap()));
            assert_eq!(comms, ["0"; 12], "{mpi}");
            assert!(site.text("traces t").contains("reordered"), "{mpi}");
        }
    }
}

#[test]
fn a_rank_without_events_is_exported_with_its_own_node() {
    let site = Site::embedded();
    let table = "rank,node,step,op,region,start_ns,end_ns,peer,tag,comm,bytes,request\n\
                 1,spare,,other,,0,0,,,,,no-events\n\
                 0,first,0,compute,work,0,1000,,,,,\n";
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.json("import t.csv --name t");
    assert_eq!(site.text("export t --output -"), table);
}

#[test]
fn a_rank_that_a_tool_keeps_for_itself_is_recorded_as_idle() {
    assert_world("-DSPARE=1", 4, "Send 3 0 4, Recv 2 0 4, Allgather -1 4 12");
}

#[test]
fn a_tools_own_communicator_is_not_taken_for_the_world() {
    for flag in ["-DSTAGED", "-DSTAGED=0"] {
        assert_world(flag, 3, "Send 2 0 4, Recv 0 0 4, Allgather -1 0 8");
    }
}

#[test]
fn a_report_at_the_end_of_a_fortran_job_is_not_recorded() {
    for mpi in MPIS {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/barrier.F90"));
        if put_in_front(&site, mpi, "profiler", &["-DFORTRAN"], "a.out")
            && compile(&site, &format!("/usr/bin/mpif90.{mpi}"), &[&source])
        {
            record(&site, "t", &format!("{} ./rank", launcher(mpi, 2)));
            let rank = Recorded::new(&site, "t", 0);
            let ops = Vec::from_iter(rank.calls.iter().map(|call| call.1));
            assert_eq!(ops, [Op::Collective(Collective::Barrier), Op::Other], "{mpi}");
            let slept = rank.absences.iter().map(|(_, part)| part.bytes).max();
            assert!(slept < Some(2_900_000_000), "{mpi}: {slept:?}");
        }
    }
}

fn assert_no_cycle(ways: &str) {
    for mpi in MPIS {
        let site = Site::embedded();
        if put_in_front(&site, mpi, "overtaken", &["-DTOOL"], &format!("overtaken {ways}")) {
            build(&site, mpi, "overtaken");
            assert_eq!(record(&site, "t", &format!("{} ./rank", launcher(mpi, 2))), 4, "{mpi}");
        }
    }
}

#[test]
fn a_receive_that_was_overtaken_seconds_ago_makes_no_cycle() {
    assert_no_cycle("bb");
}

#[test]
fn nor_does_a_request_that_a_blocking_receive_has_overtaken() {
    assert_no_cycle("rb");
}

#[test]
fn nor_does_a_wildcard_request_that_a_narrower_one_has_overtaken() {
    assert_no_cycle("wr");
}
