//! `diff --baseline`, and throughput in simulated years a day.

use serde_json::{Value, json};

use crate::private::User;
use crate::support::{Site, eventually, int};

const JOB: &str = "generate ocean --ranks 16 --steps 30";

/// Imports the job with all its compute slower by so many per cent.
fn record(site: &Site, name: &str, percent: i32, flags: &str) {
    let run = site.json(&format!("run source --slow-compute by={percent}%"));
    site.text(&format!("export {} --output {name}.csv", run["run"].as_str().unwrap()));
    site.text(&format!("import {name}.csv --name {name} {flags}"));
}

fn gate(site: &Site, name: &str) -> (Option<i32>, Value) {
    let command = format!("--json diff --baseline branch=main {name} --max-slowdown 3%");
    let output = site.command(&command).output().unwrap();
    (output.status.code(), serde_json::from_slice(&output.stdout).unwrap())
}

#[test]
fn a_baseline_knows_the_scatter_of_its_jobs_and_counts_each_once() {
    let site = Site::cluster(3);
    site.text(&format!("{JOB} --name source"));
    assert!(site.error("diff --baseline branch=main source").contains("--label branch=main"));
    record(&site, "main0", 0, "--label branch=main");
    record(&site, "slower", 40, "--label branch=main2");
    let (code, alone) = gate(&site, "slower");
    assert_eq!((code, &alone["baseline"]["interval_percent"]), (Some(3), &Value::Null));

    for (number, percent) in (1..).zip([6, -5, 3, -2]) {
        record(&site, &format!("main{number}"), percent, "--label branch=main");
    }
    site.text("import main1.csv --name again --label branch=main");
    site.text("restep main2 --name stepped --step-count 30");
    site.text("generate ocean --ranks 4 --steps 30 --name small --label branch=main");
    record(&site, "same", 5, "--label branch=main");
    record(&site, "quicker", -30, "");
    // Against one recording, the same change closes the gate.
    let pair = site.command("diff main0 same --max-slowdown 3%").output().unwrap();
    assert_eq!(pair.status.code(), Some(3));
    let (code, same) = gate(&site, "same");
    assert_eq!((code, &same["verdict"]), (Some(0), &json!("inconclusive")));
    assert_eq!(same["baseline"]["recordings"].as_array().unwrap().len(), 5, "{same}");
    assert!(same["notes"][0].as_str().unwrap().ends_with("small."), "{same}");
    assert_eq!(gate(&site, "quicker").1["verdict"], "ok");
    let (code, slower) = gate(&site, "slower");
    assert_eq!((code, &slower["verdict"]), (Some(3), &json!("slower")));
    assert_eq!(slower["findings"][0]["cause"], "compute");

    let owner = User::new(&site, "--user ana --group sea");
    let stranger = User::new(&site, "--user bo --group air");
    owner.json(&format!("{JOB} --name hidden --seed 2 --label branch=own"));
    stranger.json(&format!("{JOB} --name own --seed 3"));
    let query = [("baseline", "branch=own"), ("new", "own")];
    let refusal = stranger.client().get::<Value>("/v1/diff", &query).unwrap_err().to_string();
    assert!(refusal.contains("no other recording") && !refusal.contains("hidden"), "{refusal}");
    assert!(
        site.command("diff --baseline branch=main main0 same").output().unwrap().status.code()
            == Some(2)
    );
}

#[test]
fn a_step_length_gives_simulated_years_a_day_until_the_steps_change() {
    let site = Site::cluster(3);
    site.text(&format!("{JOB} --name sea --step-length 20min"));
    let assert_years = |reply: &Value, seconds: f64, mean_step_ns: &Value| {
        let expected = seconds * 1e9 / int(mean_step_ns) as f64 / 365.;
        let years = reply["simulated_years_per_day"].as_f64().unwrap();
        assert!((years / expected - 1.).abs() < 1e-3, "{years} for {expected}");
    };
    let run = site.json("run sea --slow-compute by=50%");
    let mean_step = &run["against_recording"]["mean_step"];
    assert_years(&run, 1200., &mean_step["other_ns"]);
    for command in ["steps sea", "diff sea sea", "watch sea --once"] {
        assert_years(&site.json(command), 1200., &mean_step["base_ns"]);
        assert!(site.text(command).contains("simulated years a day"), "{command}");
    }
    site.text("restep sea --name other --step-count 30");
    assert_eq!(site.json("steps other")["simulated_years_per_day"], Value::Null);
    for _ in 0..2 {
        site.text("restep sea --name timed --step-count 30 --step-length 1h");
    }
    let timed = site.json("run timed");
    assert_years(&timed, 3600., &timed["step_times"]["mean_ns"]);
    site.error("restep sea --name timed --step-count 30 --step-length 2h");
    let unitless = site.command(&format!("{JOB} --name bad --step-length 1200")).output().unwrap();
    assert!(String::from_utf8_lossy(&unitless.stderr).contains("such as 1200s"));
}

#[test]
fn a_step_length_or_topology_that_is_given_later_keeps_the_steps() {
    let site = Site::cluster(3);
    // Each marked step has three rounds of a loop.
    let mut table = "rank,node,step,op,region,start_ns,end_ns,comm,bytes\n".to_owned();
    for (rank, round) in (0..2).flat_map(|rank| (0..60).map(move |round| (rank, round))) {
        let (place, start) = (format!("{rank},cn{rank},{}", 100 + round / 3), round * 1_000_000);
        let (sum, end) = (start + 990_000, start + 1_000_000);
        table += &format!("{place},compute,work,{start},{sum},,\n");
        table += &format!("{place},allreduce,sum,{sum},{end},0,8\n");
    }
    std::fs::write(site.path("t.csv"), table).unwrap();
    std::fs::write(site.path("topology.conf"), "SwitchName=s0 Nodes=cn[0-1]\n").unwrap();
    site.text("import t.csv --name marked");
    site.text("restep marked --name chosen --step-count 30 --first-step 7");
    assert_eq!(site.json("restep marked --name found")["steps"], 60);
    for (name, step_ns) in [("marked", 3e6), ("chosen", 2e6)] {
        for _ in 0..2 {
            site.text(&format!("restep {name} --name {name}-timed --step-length 1h"));
        }
        site.text(&format!("restep {name}-timed --name {name}-wired --topology topology.conf"));
        let [own, timed, wired] =
            ["", "-timed", "-wired"].map(|end| site.json(&format!("steps {name}{end}")));
        for reply in [timed, wired] {
            assert_eq!(reply["steps"], own["steps"]);
            let years = reply["simulated_years_per_day"].as_f64().unwrap();
            assert!((years * step_ns * 365. / 3600e9 - 1.).abs() < 1e-3, "{years}");
        }
    }
}

#[test]
fn both_forms_of_the_gate_refuse_a_run_whose_further_steps_are_slower() {
    let site = Site::embedded();
    for seed in 0..4 {
        site.text(&format!("{JOB} --name main{seed} --seed {seed} --label branch=main"));
    }
    site.text("generate ocean --ranks 16 --steps 60 --name long --seed 9");
    assert_eq!(gate(&site, "long").1["verdict"], "ok");
    let run = site.json("run long --slow-compute by=100%,step=30..");
    site.text(&format!("export {} --output today.csv", run["run"].as_str().unwrap()));
    site.text("import today.csv --name today");
    for old in ["main0", "--baseline branch=main"] {
        let refusal = site.error(&format!("diff {old} today --max-slowdown 3%"));
        assert!(refusal.contains("only one reading is over the limit"), "{refusal}");
    }
}

#[test]
fn a_gate_answers_while_those_of_its_baseline_are_deleted() {
    let site = Site::cluster(2);
    let job = |name: &str, steps, flags: &str| {
        site.text(&format!("generate ocean --ranks 16 --steps {steps} --name {name} {flags}"))
    };
    (0..16)
        .for_each(|at| _ = job(&format!("n{at}"), 8, &format!("--seed {at} --label branch=main")));
    job("today", 8, "--seed 99");
    std::thread::scope(|scope| {
        let deleter =
            scope.spawn(|| (2..16).rev().for_each(|at| _ = site.text(&format!("delete n{at}"))));
        while !deleter.is_finished() {
            let (code, reply) = gate(&site, "today");
            assert_eq!(code, Some(0), "{reply}");
        }
    });
}

#[test]
fn a_gate_answers_while_those_of_its_baseline_expire() {
    let site = Site::cluster(3);
    let job = |name: &str, flags: &str| site.text(&format!("{JOB} --name {name} {flags}"));
    let names = Vec::from_iter((0..12).map(|at| format!("n{at}")));
    for (seed, name) in names.iter().chain([&"today".to_owned()]).enumerate() {
        job(name, &format!("--seed {seed} --label branch=main"));
        site.text(&format!("pin {name}"));
    }
    site.text("retention --events 1s");
    std::thread::scope(|scope| {
        let expirer = scope.spawn(|| {
            names.iter().for_each(|name| _ = site.text(&format!("unpin {name}")));
            eventually("they expire", || site.text("traces").matches("expired").count() >= 12);
        });
        let has_ended = || expirer.is_finished();
        std::thread::scope(|gates| {
            for _ in 0..4 {
                gates.spawn(|| {
                    while !has_ended() {
                        let (code, reply) = gate(&site, "today");
                        assert_eq!(code, Some(0), "{reply}");
                    }
                });
            }
        });
    });
}

#[test]
fn a_baseline_takes_each_job_in_the_steps_that_are_like_the_new_ones() {
    let site = Site::embedded();
    for seed in 0..3 {
        site.text(&format!("{JOB} --name main{seed} --seed {seed} --label branch=main"));
        site.text(&format!("restep main{seed} --name long{seed} --step-count 10"));
    }
    site.text(&format!("{JOB} --name today --seed 9"));
    site.text("restep today --name joined --step-count 10");
    for (new, like) in [("today", "main"), ("joined", "long")] {
        let (code, reply) = gate(&site, new);
        let taken = reply["baseline"]["recordings"].as_array().unwrap();
        assert!(taken.iter().all(|it| it["trace"].as_str().unwrap().starts_with(like)), "{reply}");
        assert_eq!((code, taken.len()), (Some(0), 3));
    }
}
