//! Threads that are in MPI at once keep their own messages, requests and communicators.

use super::{MPIS, Recorded, build, launcher, record};
use crate::support::{Site, int};

fn assert_messages(way: &str, messages: i64) {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "racing") {
            let job = format!("{} ./racing {way}", launcher(mpi, 2));
            assert_eq!(record(&site, "t", &job), messages, "{mpi}");
            (0..2)
                .for_each(|rank| Recorded::new(&site, "t", rank).assert_every_request_ends_once());
        }
    }
}

#[test]
fn a_pool_of_receives_on_one_tag_makes_no_cycle() {
    assert_messages("receives", 1200);
}

#[test]
fn a_pool_of_requests_on_one_tag_makes_no_cycle() {
    assert_messages("requests", 1200);
}

#[test]
fn a_pool_of_matched_probes_makes_no_cycle() {
    assert_messages("probes", 1200);
}

#[test]
fn a_call_that_lasts_for_seconds_posts_at_its_start() {
    assert_messages("lasting", 2);
}

#[test]
fn a_freed_requests_handle_may_be_used_again_at_once() {
    assert_messages("persistent", 12_000);
}

#[test]
fn communicators_of_one_group_are_told_apart_by_their_tags() {
    assert_messages("groups", 0);
}

#[test]
fn synchronous_sends_that_race_make_no_cycle() {
    for (mpi, way) in MPIS.into_iter().flat_map(|mpi| [(mpi, "probes"), (mpi, "waitall")]) {
        let site = Site::embedded();
        if build(&site, mpi, "crossing") {
            let job = format!("{} ./crossing {way}", launcher(mpi, 2));
            assert_eq!(record(&site, "t", &job), 6000, "{mpi} {way}");
        }
    }
}

#[test]
fn a_rank_that_spins_or_sleeps_for_its_listener_may_have_waited_for_a_stall() {
    let jobs = [("mpich", "spins", 30), ("openmpi", "spins", 3), ("mpich", "sleeps", 3)];
    let orders = ["chance", "late", "early", "met"];
    for ((mpi, how, steps), order) in jobs.into_iter().flat_map(|job| orders.map(|it| (job, it))) {
        let site = Site::embedded();
        if build(&site, mpi, "listening") {
            record(&site, "t", &format!("{} ./listening {how} {steps} {order}", launcher(mpi, 2)));
            let run =
                site.json(&format!("run t --trim rank=0,step={},over=500ms,to=5ms", steps - 1));
            let [least, most] = [0, 1].map(|end| int(&run["range"]["total_ns"][end]));
            assert!(most - least > 800_000_000, "{mpi} {how} {steps} {order}: {run}");
        }
    }
}
