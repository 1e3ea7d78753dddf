//! Whose time is whose: ranks that are not running, and threads that only poll.

use ripplecast_trace::{OffCpu, Op, PartKind};

use super::{MPIS, PROGRAMS, Recorded, build, compile, launcher, record};
use crate::support::{Site, int};

const MS: u64 = 1_000_000;

/// Records `absent HOW` under each MPI, and checks rank 1 of it.
fn each(how: &str, check: impl Fn(&Site, &Recorded)) {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "absent") {
            record(&site, "t", &format!("{} ./absent {how}", launcher(mpi, 2)));
            check(&site, &Recorded::new(&site, "t", 1));
        }
    }
}

/// The ops of the events that lost most of the 300 ms for `reason`.
fn losers(rank: &Recorded, reason: OffCpu) -> Vec<Op> {
    let lost = |part: &ripplecast_trace::Part| {
        part.kind == PartKind::OffCpu(reason) && part.bytes > 250 * MS
    };
    rank.absences.iter().filter(|(_, part)| lost(part)).map(|&(op, _)| op).collect()
}

fn assert_rank_1_is_the_origin(site: &Site) {
    let why = site.json("why t --step 8");
    assert_eq!(why["origin"]["rank"], 1, "{}", why["answer"]);
    assert!(int(&why["origin"]["gain_ns"]) > 200 * MS as i64, "{}", why["answer"]);
}

#[test]
fn a_rank_that_is_frozen_inside_a_collective_is_the_origin() {
    for (how, reason) in [("stopped", OffCpu::Stopped), ("sleeping", OffCpu::Sleeping)] {
        each(how, |site, rank| {
            assert_eq!(losers(rank, reason), [Op::OffCpu(reason)]);
            assert_eq!(losers(&Recorded::new(site, "t", 0), reason), []);
            assert_rank_1_is_the_origin(site);
        });
    }
}

#[test]
fn a_helper_threads_polls_leave_the_main_threads_stall_whole() {
    each("helper", |site, rank| {
        assert!(rank.counters["empty polls of helper threads, left out"] > 10);
        assert_eq!(losers(rank, OffCpu::Sleeping), [Op::Compute]);
        assert_rank_1_is_the_origin(site);
    });
}

#[test]
fn a_worker_threads_polls_for_the_halo_are_the_ranks_wait() {
    each("worker", |site, _| assert_rank_1_is_the_origin(site));
}

#[test]
fn a_polling_loop_that_backs_off_is_one_wait() {
    each("polls", |site, _| assert_rank_1_is_the_origin(site));
}

#[test]
fn a_background_threads_messages_cut_neither_a_stall_nor_a_polling_loop() {
    each("heartbeat", |site, rank| {
        assert!(rank.counters["not modelled: waits of background threads"] > 10);
        rank.assert_every_request_ends_once();
        assert_rank_1_is_the_origin(site);
    });
}

#[test]
fn a_thread_that_only_computes_is_counted() {
    let site = Site::embedded();
    if build(&site, "openmpi", "absent") {
        record(&site, "t", &format!("{} ./absent untraced", launcher("openmpi", 1)));
        let counter = "not modelled: threads that do a rank's work and never call MPI";
        assert_eq!(Recorded::new(&site, "t", 0).counters[counter], 1);
    }
}

#[test]
fn an_agent_without_a_core_of_its_own_works_in_the_tracers_time() {
    let site = Site::embedded();
    if build(&site, "mpich", "steps") {
        let core = rustix::thread::sched_getcpu();
        record(&site, "t", &format!("taskset -c {core} mpirun.mpich -n 2 ./steps 9 flood"));
        let rank = Recorded::new(&site, "t", 1);
        // The flood would fill the ring three times.
        assert!(rank.flushes >= 3, "{}", rank.flushes);
        assert!(rank.counters["microseconds for which ranks waited for the recorder's agents"] > 0);
    }
}

/// Such a rank keeps its core, so the agent preempts it.
#[test]
fn so_it_does_for_a_rank_that_only_polls() {
    let site = Site::embedded();
    if build(&site, "mpich", "paced") {
        let core = rustix::thread::sched_getcpu();
        record(&site, "t", &format!("taskset -c {core} mpirun.mpich -n 1 ./paced polls"));
        let rank = Recorded::new(&site, "t", 0);
        let taken =
            rank.counters["microseconds for which the recorder's agents ran on their ranks' cores"];
        let is_tracers =
            |part: &&ripplecast_trace::Part| part.kind == PartKind::OffCpu(OffCpu::Tracer);
        let told: u64 =
            rank.absences.iter().map(|it| &it.1).filter(is_tracers).map(|it| it.bytes).sum();
        assert!(taken > 0 && told > 1000 * taken / 2, "{told} ns of {taken} us");
    }
}

#[test]
fn a_rank_whose_worker_waits_for_a_disk_does_so_whether_it_spins_or_sleeps() {
    // A thread that spins leaves the trace of one that works.
    for (policy, work, cause) in
        [("active", "", "thread_io"), ("passive", " work", "thread_io"), ("passive", "", "io")]
    {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/worker.c"));
        if compile(&site, "/usr/bin/mpicc.openmpi", &[&source, "-fopenmp"]) {
            record(
                &site,
                "t",
                &format!("env OMP_WAIT_POLICY={policy} {} ./a.out{work}", launcher("openmpi", 2)),
            );
            assert_eq!(
                losers(&Recorded::new(&site, "t", 1), OffCpu::Io),
                [Op::Compute],
                "{policy}"
            );
            assert_rank_1_is_the_origin(&site);
            assert_eq!(site.json("why t --step 8")["origin"]["cause"], cause, "{policy}");
        }
    }
}

#[test]
fn so_it_does_for_a_rank_that_makes_few_calls() {
    let site = Site::embedded();
    if build(&site, "mpich", "paced") {
        let core = rustix::thread::sched_getcpu();
        record(&site, "t", &format!("taskset -c {core} mpirun.mpich -n 1 ./paced"));
        let flushes = Recorded::new(&site, "t", 0).flushes;
        assert!(flushes >= 20, "{flushes} for 60 batches");
    }
}
