//! A job runs to its end whatever happens to the recorder, and leaves a trace whatever happens to it.

use std::process::Command;

use ripplecast_trace::setup::RECORDED_CALLS;
use rustix::process::Signal;
use serde_json::Value;

use super::{MPIS, Recorded, build, launcher};
use crate::support::{Site, eventually, int, succeeded};

fn steps(site: &Site) -> Vec<i64> {
    site.json("steps t")["steps"]
        .as_array()
        .unwrap()
        .iter()
        .map(|step| int(&step["step"]))
        .collect()
}

fn assert_whole(trace: &Value, steps: i64) {
    assert_eq!((int(&trace["steps"]), int(&trace["health"]["messages"])), (steps, 2 * steps));
    assert_eq!(trace["health"]["unmatched"], 0);
}

#[test]
fn a_real_stall_is_traced_to_its_rank_and_the_spool_is_removed() {
    for mpi in MPIS {
        let site = Site::embedded();
        if !build(&site, mpi, "steps") {
            continue;
        }
        let record = format!("record --name t -- {} ./steps 12 stall", launcher(mpi, 2));
        assert_whole(&site.json(&record), 12);
        let origin = &site.json("why t --step 8")["origin"];
        assert_eq!((int(&origin["rank"]), int(&origin["step"])), (1, 8));
        assert_eq!(origin["region"], "before pass_on");
        assert_eq!(std::fs::read_dir(site.path("home/spool")).unwrap().count(), 0);
        // A home that is slow to answer does not hold the job up, and the import then refuses the name.
        let said = site.error(&record);
        assert!(
            said.contains("already named")
                || said.contains("HOME does not answer") && said.contains("another trace is named"),
            "{said}"
        );
    }
}

#[test]
fn a_recording_takes_its_steps_from_a_region_whether_it_is_live_or_spooled() {
    let site = Site::cluster(2);
    if !build(&site, "mpich", "steps") {
        return;
    }
    let job = "--step-region pass_on -- mpirun.mpich -n 2 ./steps 12 stall";
    site.text("record --name spooled --offline --spool s -- mpirun.mpich -n 2 ./steps 12 stall");
    assert!(site.error("import s --name t --step-region pass").contains("\"pass_on\""));
    for (name, line) in [
        ("live", format!("record --name live {job}")),
        ("t", "import s --name t --step-region pass_on".to_owned()),
    ] {
        let trace = site.json(&line);
        assert_whole(&trace, 12);
        assert_eq!(trace["steps_from"], "Each unbroken stay in pass_on is a step.");
        assert_eq!(site.json(&format!("why {name} --step 8"))["origin"]["rank"], 1);
    }
}

#[test]
fn more_calls_than_the_ring_holds_are_all_kept() {
    let site = Site::embedded();
    if build(&site, "mpich", "steps") {
        let trace = site.json("record --name t -- mpirun.mpich -n 2 ./steps 9 flood");
        assert_whole(&trace, 9);
        assert!(int(&trace["events"]) > 300_000);
        let findings = trace["health"]["findings"].as_array().unwrap();
        assert!(findings.iter().any(|it| it["name"] == "recording_cost"), "{trace}");
    }
}

#[test]
fn a_killed_job_is_refused_until_it_is_imported_as_partial() {
    for (mpi, site) in MPIS.into_iter().zip([Site::cluster(3), Site::embedded()]) {
        if !build(&site, mpi, "steps") {
            continue;
        }
        let record = format!("record --name t --spool s -- {} ./steps 12 die", launcher(mpi, 2));
        let ended = site.command(&record).output().unwrap();
        // The launchers' own statuses for a rank that was killed.
        assert_eq!(ended.status.code(), Some(if mpi == "mpich" { 9 } else { 137 }));
        assert!(String::from_utf8_lossy(&ended.stderr).contains("--name t --partial"));
        assert!(site.error("import s --name t").contains("did not reach MPI_Finalize"));
        assert!(site.json("import s --name t --partial")["partial"].is_string());
        assert_eq!(steps(&site), [1, 2, 3, 4, 5, 6, 7]);
    }
}

#[test]
fn the_variables_alone_give_a_sealed_trace() {
    let site = Site::cluster(3);
    if build(&site, "mpich", "steps") {
        let script = site.text("record --name t --env") + "mpirun.mpich -n 2 ./steps 12";
        let ours = site.command("");
        let mut shell = Command::new("sh");
        shell.envs(ours.get_envs().filter_map(|(name, value)| Some((name, value?))));
        succeeded("sh", shell.args(["-c", &script]).current_dir(site.path("")).output().unwrap());
        eventually("the trace is ready", || {
            site.command("steps t").output().unwrap().status.success()
        });
        assert_eq!(steps(&site).len(), 12);
    }
}

#[test]
fn a_job_that_records_itself_without_a_cluster_keeps_its_choice_of_steps() {
    let site = Site::embedded();
    if build(&site, "mpich", "steps") {
        let script = site.text("record --name t --spool s --env --step-count 4")
            + "mpirun.mpich -n 2 ./steps 12; mpirun.mpich -n 2 ./steps 12";
        let mut shell = Command::new("sh");
        succeeded("sh", shell.args(["-c", &script]).current_dir(site.path("")).output().unwrap());
        super::only_copy::wait_for_agents(&site);
        let imports = ["s --name a", "s/job-2 --name b", "s --name c --step-count 6"];
        assert_eq!(imports.map(|it| int(&site.json(&format!("import {it}"))["steps"])), [4, 4, 6]);
        let kept = site.path("s/ripplecast-destination.json");
        std::fs::write(&kept, std::fs::read_to_string(&kept).unwrap().replace('4', "4000"))
            .unwrap();
        assert!(site.error("import s --name d").contains("remove s/ripplecast-destination.json"));
        std::fs::remove_file(kept).unwrap();
        assert_eq!(site.json("import s --name e")["steps"], 12);
    }
}

#[test]
fn a_job_outlasts_its_cluster_and_the_spool_completes_the_trace() {
    let mut site = Site::cluster(3);
    if !build(&site, "mpich", "steps") {
        return;
    }
    let mut job = site.command("record --name t --spool s -- mpirun.mpich -n 2 ./steps 1500");
    let job = job.stderr(std::process::Stdio::piped()).spawn().unwrap();
    eventually("the ranks upload", || site.text("traces").contains("uploading"));
    (0..3).for_each(|server| site.signal(server, Signal::KILL));
    let stderr = String::from_utf8(job.wait_with_output().unwrap().stderr).unwrap();
    assert!(
        stderr.contains("The job ended (exit status: 0), and its recording is kept"),
        "{stderr}"
    );
    site.up(3);
    assert_whole(&site.json("import s --name t"), 1500);
}

#[test]
fn a_job_finishes_when_some_ranks_are_not_recorded() {
    let site = Site::embedded();
    if !build(&site, "mpich", "steps") {
        return;
    }
    // No library, no agent, an agent that ends at once, and no spool.
    let faults = [
        "LD_PRELOAD=",
        "RIPPLECAST_AGENT=./none",
        "RIPPLECAST_AGENT=true",
        "RIPPLECAST_SPOOL=steps/s",
    ];
    for fault in faults {
        let job = format!("mpirun.mpich -n 1 ./steps 9 flood : -n 1 env {fault} ./steps 9 flood");
        site.text(&format!("record --name t --offline -- {job}"));
    }
}

#[test]
fn a_command_without_mpi_is_named_as_the_cause() {
    let site = Site::embedded();
    assert!(site.error("record --name t -- true").contains("must call MPI_Init"));
    assert!(site.error("record --name t -- false").contains("the job failed"));
    assert!(site.error("record --name t -- ./none").contains("cannot be started"));
}

#[test]
fn a_spool_of_each_release_opens_whole() {
    for (release, events) in [
        ("0.1.0", 126),
        ("0.2.0", 126),
        ("0.3.0", 134),
        ("0.4.0", 134),
        ("0.5.0", 126),
        ("0.6.0", 126),
        ("0.7.0", 126),
    ] {
        let site = Site::embedded();
        // `steps 12 stall` on two ranks.
        let spools = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/record/spools");
        let trace = site.json(&format!("import {spools}/{release} --name t"));
        assert_whole(&trace, 12);
        assert_eq!(int(&trace["events"]), events);
        let origin = &site.json("why t --step 8")["origin"];
        assert_eq!((int(&origin["rank"]), origin["region"].as_str()), (1, Some("before pass_on")));
    }
}

#[test]
fn polls_that_wait_for_nothing_count_for_the_cost_of_recording() {
    let site = Site::embedded();
    if build(&site, "mpich", "probing") {
        site.text("record --name t --offline --spool s -- mpirun.mpich -n 1 ./probing");
        assert!(Recorded::new(&site, "s", 0).counters[RECORDED_CALLS] > 100_000);
    }
}
