//! Opens a home and a cluster's folders that release 0.1.0 wrote, and left in mid-run.

use std::process::{Command, Stdio};
use std::time::Duration;

use serde_json::{Value, json};

use crate::support::{Site, eventually};

/// A site with both stored copies, and what the release said about the one called `name`.
fn stored(name: &str) -> (Site, Value) {
    let site = Site::embedded();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/0.1.0/stored.tar.xz");
    let tar = Command::new("tar").args(["-xJf", archive, "-C"]).arg(site.path("")).status();
    assert!(tar.unwrap().success());
    let said = std::fs::read(site.path(&format!("{name}.json"))).unwrap();
    (site, serde_json::from_slice(&said).unwrap())
}

/// Whether `now` has all that `then` had.
fn keeps(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (_, Value::Object(then)) => then.iter().all(|(key, then)| keeps(&now[key], then)),
        (Value::Array(now), Value::Array(then)) => {
            now.len() >= then.len() && now.iter().zip(then).all(|(now, then)| keeps(now, then))
        }
        _ => now == then,
    }
}

fn assert_old_runs_are_kept(site: &Site, said: &Value) {
    let runs = site.json("runs");
    assert!(keeps(&runs["runs"], &said["runs"]), "{runs}\n{}", said["runs"]);
    for (run, steps) in said["steps"].as_object().unwrap() {
        let times = |steps: &Value| -> Vec<Value> {
            let times = |it: &Value| json!([it["step"], it["start_ns"], it["duration_ns"]]);
            steps.as_array().unwrap().iter().map(times).collect()
        };
        assert_eq!(times(&site.json(&format!("steps {run}"))["steps"]), times(steps));
    }
    let waits = site.json("waits run-3");
    let waits: Value =
        waits["ranks"].as_array().unwrap().iter().map(|it| it["waiting_ns"].clone()).collect();
    assert_eq!(waits, said["waits"]);
    assert_eq!(site.json("stalls run-1")["stalls"][0]["step"], 8);
    assert_eq!(site.json("compare run-3")["base"], "run-1");
}

fn assert_whole(site: &Site, said: &Value) {
    let why = site.json("why sea --step 8");
    assert_eq!(why["origin"]["rank"], 7);
    assert_ne!(why["run"], "run-1");

    site.json("generate ring --name open --ranks 32 --steps 5 --part 1/2");
    site.json("generate ring --name new --ranks 32 --steps 5");
    assert_eq!(site.json("wait open")["digest"], site.json("wait new")["digest"]);

    let unfinished = site.json(&format!("wait {}", said["unfinished"].as_str().unwrap()));
    let again = site.json("run sea --jitter node=1,share=2% --seeds 64");
    assert_eq!(unfinished["variants"], again["variants"]);
    assert_eq!(unfinished["against_recording"]["base"], why["run"]);

    assert_old_runs_are_kept(site, said);
    assert!(site.error("why run-3 --step 8").contains("earlier release"));
    assert_eq!(site.json("access revoke ana")["tokens"], 1);
    site.json("delete run-3");
}

#[test]
fn a_released_home_opens_whole_and_rebuilds_only_what_is_asked_for() {
    let (site, said) = stored("home");
    assert_old_runs_are_kept(&site, &said);
    assert_whole(&site, &said);
    assert!(keeps(&site.json("traces cg"), &said["traces"][1]));
    assert_ne!(site.json("wait cg")["run"], said["traces"][1]["run"]);
}

#[test]
fn kills_during_an_upgrade_lose_nothing() {
    let (site, said) = stored("home");
    for life_ms in (0..30).map(|round| 10 * round) {
        let mut command = site.command("why sea --step 8");
        let mut child = command.stdout(Stdio::null()).spawn().unwrap();
        std::thread::sleep(Duration::from_millis(life_ms));
        child.kill().unwrap();
        child.wait().unwrap();
    }
    assert_whole(&site, &said);
}

#[test]
fn a_released_cluster_rebuilds_every_trace_by_itself() {
    let (mut site, said) = stored("cluster");
    site.up(3);
    eventually("cg has a new as-recorded run", || {
        let run = &site.json("traces cg")["run"];
        !run.is_null() && *run != said["traces"][1]["run"]
    });
    let mut as_ana = site.command("traces");
    as_ana.env("RIPPLECAST_TOKEN", said["token"].as_str().unwrap());
    assert!(as_ana.output().unwrap().status.success());
    assert_whole(&site, &said);
}
