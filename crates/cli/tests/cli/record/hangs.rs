//! Real jobs that stand still and are killed. `diagnose` names the ranks that the others wait for.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use super::{MPIS, build, launcher, script};
use crate::support::{Site, eventually, int};

#[derive(Clone, Copy, PartialEq)]
enum Kill {
    /// As a time limit does.
    Terminate,
    Launcher,
    Ranks,
    /// Open MPI's launcher can deadlock when it ends a job of which a rank is in `MPI_Finalize`.
    RanksAndLauncher,
    /// As the end of a control group does, so that nothing more is saved.
    RanksAndAgents,
}

fn signal(process: &str, signal: Signal) {
    // Once one rank has died, the launcher may be quicker with the others.
    let _ = kill_process(Pid::from_raw(process.trim().parse().unwrap()).unwrap(), signal);
}

/// An agent detaches, so it is found by the lock that it holds on its file.
fn agent_of(site: &Site, rank: u32) -> String {
    let inode = site.path(&format!("spool/rank-{rank}.spool")).metadata().unwrap().ino();
    let locks = fs::read_to_string("/proc/locks").unwrap();
    let lock = locks.lines().find(|line| line.contains(&format!(":{inode} "))).unwrap();
    lock.split_whitespace().nth(4).unwrap().to_owned()
}

/// The diagnosis of programs/hangs.c. None if the MPI is not installed.
fn killed(site: &Site, mpi: &str, how: &str, kill: Kill) -> Option<Value> {
    kill_with(site, mpi, how, kill, "--partial")?;
    eprintln!("{how}: {}", site.text("diagnose t"));
    Some(site.json("diagnose t"))
}

fn kill_with(site: &Site, mpi: &str, how: &str, kill: Kill, flags: &str) -> Option<()> {
    build(site, mpi, "hangs").then_some(())?;
    // The launcher does not see a rank die, as Slurm by default does not mind it.
    script(site, "rank", "./hangs $1; exec sleep 600");
    let program = if ["dies", "forks"].contains(&how) { "./rank" } else { "./hangs" };
    script(site, "job", &format!("echo $$ > launcher; exec {} {program} {how}", launcher(mpi, 4)));
    let mut record = site.command(&format!("record --name t {flags} --spool spool -- ./job"));
    let mut record = record.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let read = |name: &str| fs::read_to_string(site.path(name)).unwrap_or_default();
    let ranks = || [0, 1, 2, 3].map(|rank| read(&format!("stuck-{rank}")));
    eventually("all ranks stand still", || ranks().iter().all(|id| !id.is_empty()));
    // A hang is a standstill of 2 s or more.
    std::thread::sleep(Duration::from_secs(if kill == Kill::RanksAndAgents { 5 } else { 3 }));
    match kill {
        Kill::Terminate => signal(&record.id().to_string(), Signal::TERM),
        Kill::Launcher => signal(&read("launcher"), Signal::KILL),
        // Once a rank has died, Open MPI continues the others, and rank 2 may be a stopped one.
        Kill::Ranks => [2, 0, 1, 3]
            .map(|rank| ranks()[rank].clone())
            .iter()
            .for_each(|id| signal(id, Signal::KILL)),
        Kill::RanksAndLauncher => {
            signal(&read("launcher"), Signal::STOP);
            ranks().iter().chain([&read("launcher")]).for_each(|id| signal(id, Signal::KILL));
        }
        Kill::RanksAndAgents => {
            let agents = [0, 1, 2, 3].map(|rank| agent_of(site, rank));
            agents.iter().chain(&ranks()).for_each(|id| signal(id, Signal::KILL));
        }
    }
    record.wait().unwrap();
    Some(())
}

/// Returns the details of the hang that leads the diagnosis.
fn hang_of(diagnosis: &Value, ranks: &[u32], is_deadlock: bool) -> Value {
    let (first, hang) = (&diagnosis["findings"][0], &diagnosis["hang"]);
    let found = json!([first["kind"], first["ranks"], first["scenario"], hang["is_deadlock"]]);
    assert_eq!(found, json!(["hang", ranks, null, is_deadlock]), "{diagnosis:#}");
    assert_eq!(int(&hang["waiting"]) as usize, 4 - ranks.len(), "{hang:#}");
    hang.clone()
}

/// Each link as its rank, its call and the rank that it waits for.
fn chain(hang: &Value) -> Vec<String> {
    let link = |it: &Value| {
        format!(
            "{} {} {}",
            it["place"]["rank"],
            it["place"]["call"].as_str().unwrap(),
            it["waits_for"]
        )
    };
    hang["chain"].as_array().unwrap().iter().map(link).collect()
}

fn side_by_side<T: Sync>(cases: &[T], check: impl Fn(&T) + Sync) {
    std::thread::scope(|scope| cases.iter().for_each(|case| drop(scope.spawn(|| check(case)))));
}

#[test]
fn a_rank_that_has_jumped_out_of_a_call_is_no_longer_in_it() {
    if let Some(diagnosis) = killed(&Site::embedded(), "openmpi", "jumps", Kill::Terminate) {
        assert_eq!(hang_of(&diagnosis, &[2], false)["places"][0]["state"], "outside_mpi");
    }
}

#[test]
fn a_rank_outside_mpi_is_named_however_the_others_wait_and_however_the_job_is_killed() {
    let cases = [
        ("openmpi", "requests", Kill::Terminate, &["0 MPI_Waitall", "MPI_Waitall 2"][..]),
        ("mpich", "polls", Kill::Launcher, &["0 MPI_Test", "MPI_Test 2"]),
        ("openmpi", "threads", Kill::Ranks, &["0 MPI_Waitall", "MPI_Waitall 2"]),
        ("openmpi", "wildcard", Kill::Launcher, &["MPI_Recv 0", "0 MPI_Recv 2"]),
        ("openmpi", "pairs", Kill::RanksAndAgents, &["MPI_Allreduce 2"]),
        ("mpich", "file", Kill::Terminate, &["MPI_File_"]),
    ];
    for cases in cases.chunks(3) {
        side_by_side(cases, |&(mpi, how, kill, links)| {
            let Some(diagnosis) = killed(&Site::embedded(), mpi, how, kill) else { return };
            let hang = hang_of(&diagnosis, &[2], false);
            let place = &hang["places"][0];
            let found =
                json!([place["state"], place["region_path"], place["step"], place["cause"]]);
            assert_eq!(found, json!(["outside_mpi", "ice", 4, "sleeping"]), "{how}");
            let chain = chain(&hang);
            let fits = chain.iter().zip(links).all(|(link, part)| link.contains(part));
            assert!(fits && chain.len() == links.len(), "{how}: {chain:?}");
        });
    }
}

#[test]
fn calls_that_find_nothing_new_in_a_loop_of_polls_hide_no_hang() {
    let cases =
        [("mpich", "inactive"), ("openmpi", "peeked"), ("openmpi", "waited"), ("mpich", "waited")];
    assert_polls_wait_for_rank_2(&cases);
}

#[test]
fn repeated_finds_and_cancelled_receives_in_a_loop_of_polls_hide_no_hang() {
    let cases = ["found", "cancelled", "reposted"].map(|how| MPIS.map(|mpi| (mpi, how)));
    assert_polls_wait_for_rank_2(cases.as_flattened());
}

fn assert_polls_wait_for_rank_2(cases: &[(&str, &str)]) {
    for cases in cases.chunks(2) {
        side_by_side(cases, |&(mpi, how)| {
            let site = Site::embedded();
            let Some(diagnosis) = killed(&site, mpi, how, Kill::Ranks) else { return };
            let chain = chain(&hang_of(&diagnosis, &[2], false));
            assert!(
                chain.len() > 1 && chain[chain.len() - 1].starts_with("3 "),
                "{how}: {chain:?}"
            );
        });
    }
}

#[test]
fn a_deadlock_is_given_with_its_cycle_even_before_the_first_step() {
    let cases = [
        ("sends", &[0, 1][..], &["0 MPI_Send 1", "1 MPI_Send 0"][..]),
        ("tags", &[1, 2], &["1 MPI_Recv 2", "2 MPI_Recv 1"]),
        ("many", &[1, 2], &["1 MPI_Recv 2", "2 MPI_Waitall 1"]),
        ("any_tag", &[1, 2], &["1 MPI_Recv 2", "2 MPI_Waitall 1"]),
        ("mismatch", &[2], &["2 MPI_Barrier 0", "0 MPI_Allreduce 2"]),
        (
            "at_once",
            &[0, 1, 2, 3],
            &["0 MPI_Recv 3", "3 MPI_Recv 2", "2 MPI_Recv 1", "1 MPI_Recv 0"],
        ),
    ];
    side_by_side(&cases, |&(how, ranks, cycle)| {
        let Some(diagnosis) = killed(&Site::embedded(), "openmpi", how, Kill::Ranks) else {
            return;
        };
        assert_eq!(chain(&hang_of(&diagnosis, ranks, true)), cycle);
    });
}

#[test]
fn a_rank_that_has_died_or_finalized_or_been_stopped_is_named() {
    let cases = [
        ("dies", Kill::Terminate, json!(["died", null])),
        ("forks", Kill::Terminate, json!(["died", null])),
        ("finalize", Kill::RanksAndLauncher, json!(["finalized", null])),
        ("stopped", Kill::Ranks, json!(["outside_mpi", "stopped"])),
    ];
    side_by_side(&cases, |(how, kill, expected)| {
        let Some(diagnosis) = killed(&Site::embedded(), "openmpi", how, *kill) else { return };
        let place = &hang_of(&diagnosis, &[2], false)["places"][0];
        let cause = if expected[0] == "died" { &Value::Null } else { &place["cause"] };
        assert_eq!(&json!([place["state"], cause]), expected);
    });
}

#[test]
fn a_rank_that_has_left_is_named_whichever_call_waits_for_it() {
    for mpi in ["openmpi", "mpich"] {
        side_by_side(&["freed", "group", "leaders", "epoch"], |how| {
            let Some(diagnosis) = killed(&Site::embedded(), mpi, how, Kill::RanksAndLauncher)
            else {
                return;
            };
            hang_of(&diagnosis, &[2], false);
        });
    }
}

#[test]
fn on_a_cluster_a_hung_job_has_a_hang_and_a_healthy_one_that_was_killed_has_none() {
    side_by_side(&["requests", "healthy"], |&how| {
        let Some(diagnosis) = killed(&Site::cluster(3), "openmpi", how, Kill::Terminate) else {
            return;
        };
        match how {
            "healthy" => {
                assert!(diagnosis["hang"].is_null() && diagnosis["findings"][0]["kind"] != "hang")
            }
            _ => drop(hang_of(&diagnosis, &[2], false)),
        }
    });
}

#[test]
fn the_reports_of_many_ranks_are_gathered_from_a_cluster() {
    use ripplecast_api::upload::Uploader;
    use ripplecast_trace::*;
    const RANKS: u32 = 2_048;
    let site = Site::cluster(3);
    let (uploader, source) =
        (Uploader::new(site.client(), "t"), "recorded under MPI, recording 0".into());
    uploader.begin(&TraceHeader { ranks: RANKS, source, partial: true, first_step: None }).unwrap();
    for rank in (0..RANKS).map(RankId) {
        let mut writer = RankWriter::new(rank, &format!("node{}", rank.0 / 32));
        for step in 1..4 {
            let (start, end, region) =
                (Nanos(1000 * step), Nanos(1000 * step + 1000), RegionKey::NONE);
            let event =
                Event { op: Op::Compute, region, parts: &[], step: Step(step as u32), start, end };
            writer.push(event, &uploader).unwrap();
        }
        let (from, counter) = (Some(RankId((rank.0 + 1) % RANKS)), Counter::Sends(rank, 0));
        let needs = vec![Need { rank: from, counter, count: 1, is_certain: true, tag: None }];
        let doing = if rank.0 == 417 { Doing::OutsideMpi } else { Doing::InCall };
        let lasted = Nanos(60_000_000_000);
        writer.report(RankReport { doing, lasted, needs, ..RankReport::new(lasted) });
        writer.flush(&uploader).unwrap();
    }
    uploader.finish().unwrap();
    site.json("wait t");
    let diagnosis = site.json("diagnose t");
    assert!(site.text("diagnose t").lines().count() < 100);
    let (first, hang) = (&diagnosis["findings"][0], &diagnosis["hang"]);
    assert_eq!(
        json!([first["kind"], first["ranks"], hang["links"]]),
        json!(["hang", [417], RANKS - 1])
    );
}

#[test]
fn what_a_monitor_does_during_a_hang_is_left_out_of_a_job_without_marks() {
    let site = Site::embedded();
    let Some(diagnosis) = killed(&site, "openmpi", "monitor", Kill::Terminate) else { return };
    assert_eq!(diagnosis["hang"]["ranks"], json!([0, 1]));
    site.text("export t --output t.csv");
    let table = fs::read_to_string(site.path("t.csv")).unwrap();
    assert!(table.contains(",allreduce,") && !table.contains(",0,77,"), "{table}");
}

#[test]
fn ranks_that_have_finished_do_not_cut_a_killed_jobs_other_ranks_short() {
    let site = Site::embedded();
    if !build(&site, "mpich", "members") {
        return;
    }
    for (name, argument) in [("job", ""), ("unread", " sends")] {
        let job =
            format!("record --name {name} --partial -- mpirun.mpich -n 4 ./members{argument}");
        site.command(&job).output().unwrap();
        let trace = site.json(&format!("traces {name}"));
        assert!(trace["last_step"].as_i64() >= Some(37), "{trace}");
        ["done-2", "done-3"].iter().for_each(|it| std::fs::remove_file(site.path(it)).unwrap());
    }
}

#[test]
fn a_job_that_deadlocks_before_its_first_step_ends_has_no_step() {
    let site = Site::embedded();
    if killed(&site, "openmpi", "at_once", Kill::Ranks).is_some() {
        let status = site.json("watch t --once");
        assert_eq!(
            json!([status["step"], status["trend"], status["has_hung"]]),
            json!([null, null, true])
        );
        assert_eq!(site.json("traces t")["steps"], 0);
        assert!(site.error("why t --step 1").contains("no steps"));
    }
}

#[test]
fn a_hung_job_that_is_ended_without_partial_keeps_its_hang_in_a_home() {
    let site = Site::embedded();
    if kill_with(&site, "openmpi", "requests", Kill::Terminate, "").is_some() {
        let status = site.json("watch t --once");
        assert_eq!(status["findings"][0]["kind"], "hang", "{status}");
        site.json("import spool --name t --partial");
        hang_of(&site.json("diagnose t"), &[2], false);
    }
}
