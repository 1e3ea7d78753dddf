//! What the catalogue does with jobs whose servers die.

use ripplecast_common::{ApiError, ErrorKind, RunState};
use ripplecast_control::*;
use ripplecast_trace::ServerId;

use crate::catalogue::*;

/// Reports a death of `server` with all jobs that are going, `times` at once.
fn crash(catalogue: &mut Catalogue, server: u64, resident_bytes: u64, times: usize) {
    let going = catalogue.jobs.values().filter(|job| job.admitted);
    let jobs = going.map(|job| (job.id, job.crashes.count)).collect();
    let memory = LastMemory { resident_bytes, limit_bytes: 1000, growing: false };
    let crashed = Command::Crashed { server: ServerId(server), jobs, memory };
    (0..times).for_each(|_| _ = apply(catalogue, crashed.clone()).unwrap());
}

#[test]
fn a_job_that_keeps_killing_servers_fails_and_a_larger_one_beside_it_does_not() {
    let mut catalogue = catalogue();
    let needs = |memory_bytes| fresh(Needs { memory_bytes, ..Needs::default() });
    let [innocent, killer] = [500, 10].map(|it| submit(&mut catalogue, "ana", needs(it)).unwrap());
    for _ in 0..2 {
        crash(&mut catalogue, 1, 2000, 5);
    }
    assert_eq!(catalogue.queue()[0].reason, Reason::Behind(JobId::Run(innocent)));
    finish(&mut catalogue, JobId::Run(innocent));
    assert_eq!(catalogue.run(killer).unwrap().state, RunState::Running);
    crash(&mut catalogue, 1, 2000, 1);
    let error = catalogue.run(killer).unwrap().error.clone().unwrap();
    assert!(error.cause.contains("keeps killing servers") && error.cause.contains("3 times"));
    assert_eq!(error.refusal.map(|it| (it.request, it.limit)), Some((2000, 1000)));
}

#[test]
fn deaths_with_no_sign_of_a_cause_only_hold_a_job_back_and_only_if_it_saves_nothing() {
    let mut catalogue = catalogue();
    let run = submit(&mut catalogue, "ana", fresh(LARGE)).unwrap();
    (0..300).for_each(|server| crash(&mut catalogue, server, 10, 1));
    let fence = catalogue.jobs[&JobId::Run(run)].fence();
    for _ in 0..3 {
        apply(&mut catalogue, Command::Save { fence, saved: "more".into() }).unwrap();
        (0..11).for_each(|_| crash(&mut catalogue, 1, 10, 1));
        assert_eq!(catalogue.run(run).unwrap().state, RunState::Running);
        assert!(catalogue.jobs[&fence.job].crashes.hold().is_zero());
    }
    for more in 0..1000 {
        crash(&mut catalogue, 1, 10, 1);
        assert_eq!(catalogue.run(run).unwrap().state, RunState::Running);
        let job = &catalogue.jobs[&fence.job];
        assert_eq!(job.attempt, fence.attempt + more + 1);
        assert_eq!(job.crashes.hold().as_secs(), (1 << more.min(9)).min(300));
    }
    crash(&mut catalogue, 1, 2000, 1);
    assert_eq!(catalogue.run(run).unwrap().state, RunState::Running);
}

#[test]
fn a_job_that_is_held_back_lets_another_suspect_go_first() {
    for owners in [["ana", "ana"], ["ana", "bo"]] {
        let mut catalogue = catalogue();
        let small = || fresh(Needs::default());
        let killer = submit(&mut catalogue, owners[0], small()).unwrap();
        (0..3).for_each(|_| crash(&mut catalogue, 1, 10, 1));
        let bystander = submit(&mut catalogue, owners[1], small()).unwrap();
        (0..9).for_each(|_| crash(&mut catalogue, 1, 10, 1));
        assert_eq!(catalogue.queue()[0].reason, Reason::Behind(JobId::Run(killer)));
        crash(&mut catalogue, 1, 10, 1);
        assert_eq!(catalogue.queue()[0].reason, Reason::Behind(JobId::Run(bystander)));
        finish(&mut catalogue, JobId::Run(bystander));
        assert_eq!(catalogue.run(killer).unwrap().state, RunState::Running);
    }
}

/// What a build's servers held when they were killed from outside: all of them twice, two, and one.
#[test]
fn servers_of_like_size_have_met_no_limit_if_others_died_otherwise() {
    let mut catalogue = catalogue();
    let run = submit(&mut catalogue, "ana", fresh(LARGE)).unwrap();
    let deaths: [&[(u64, bool)]; 4] = [
        &[(331, false), (314, true), (136, false), (366, true), (300, false)],
        &[(308, false), (298, true), (225, false), (225, false), (328, false)],
        &[(316, true), (339, false)],
        &[(311, true)],
    ];
    for together in deaths {
        let jobs = Vec::from_iter(catalogue.jobs.values().map(|job| (job.id, job.crashes.count)));
        for (server, &(mib, growing)) in (0..).map(ServerId).zip(together) {
            let memory = LastMemory { resident_bytes: mib << 20, limit_bytes: 1 << 30, growing };
            apply(&mut catalogue, Command::Crashed { server, jobs: jobs.clone(), memory }).unwrap();
        }
    }
    assert_eq!(catalogue.run(run).unwrap().state, RunState::Running);
}

#[test]
fn servers_that_keep_growing_into_one_size_have_met_a_limit() {
    let is_held_after = |sizes_mib: [u64; 4], growing| {
        let mut catalogue = catalogue();
        let run = submit(&mut catalogue, "ana", fresh(LARGE)).unwrap();
        for (server, mib) in (0..).map(ServerId).zip(sizes_mib) {
            let jobs = catalogue.jobs.values().map(|job| (job.id, job.crashes.count)).collect();
            let memory = LastMemory { resident_bytes: mib << 20, limit_bytes: u64::MAX, growing };
            apply(&mut catalogue, Command::Crashed { server, jobs, memory }).unwrap();
        }
        assert_eq!(catalogue.run(run).unwrap().state, RunState::Running);
        !catalogue.jobs[&JobId::Run(run)].crashes.hold().is_zero()
    };
    assert!(is_held_after([500, 480, 505, 490], true));
    assert!(!is_held_after([500, 480, 505, 490], false));
    assert!(!is_held_after([500, 300, 700, 400], true));
}

#[test]
fn a_suspect_that_waits_for_disk_space_holds_up_no_other() {
    let mut catalogue = catalogue();
    let needs = |bytes| fresh(Needs { memory_bytes: bytes, disk_bytes: bytes, events: 0 });
    let [large, small] = [900, 1].map(|it| submit(&mut catalogue, "ana", needs(it)).unwrap());
    crash(&mut catalogue, 1, 2000, 1);
    crash(&mut catalogue, 1, 2000, 1);
    let lasting = fresh(Needs { disk_bytes: 200, ..Needs::default() });
    let lasting = submit(&mut catalogue, "bo", lasting).unwrap();
    for run in [large, small] {
        assert_eq!(catalogue.run(run).unwrap().state, RunState::Running);
        let fence = catalogue.jobs[&JobId::Run(run)].fence();
        let ending = Err(ApiError::new(ErrorKind::Full, "the disk is full"));
        apply(&mut catalogue, Command::End { fence, ending }).unwrap();
    }
    assert_eq!(catalogue.run(small).unwrap().state, RunState::Running);
    [lasting, small].into_iter().for_each(|run| finish(&mut catalogue, JobId::Run(run)));
    assert_eq!(catalogue.run(large).unwrap().state, RunState::Running);
}
