//! `diff` and `nodes`, on generated jobs with known changes and on the judge's pairs.

use std::path::Path;

use ripplecast_judge::{Pair, Product};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Site, eventually, int};

const JOB: &str = "generate ocean --ranks 64 --ranks-per-node 8";

const SLOW_NODE: &str = "--slow-compute node=5,by=40%";

/// Stores a job as if it had been recorded under a scenario, on hosts with names.
fn record(site: &Site, name: &str, job: &str, scenario: &str) {
    site.text(&format!("{job} --name source"));
    let run = site.json(&format!("run source {scenario}"))["run"].clone();
    site.text(&format!("export {} --output {name}.csv", run.as_str().unwrap()));
    let path = site.path(&format!("{name}.csv"));
    let table = std::fs::read_to_string(&path).unwrap();
    let is_row = |line: &str| line.starts_with(|first: char| first.is_ascii_digit());
    let with_host = |line: &str| line.replacen(',', ",cn", is_row(line).into()) + "\n";
    std::fs::write(path, String::from_iter(table.lines().map(with_host))).unwrap();
    site.text(&format!("import {name}.csv --name {name}"));
    site.text("delete source");
}

fn assert_near(value: &Value, expected: &Value) {
    assert!(
        10 * (int(value) - int(expected)).abs() < int(expected).abs(),
        "{value} for {expected}"
    );
}

#[test]
fn a_slow_node_is_the_cause_and_closes_the_gate() {
    let site = Site::embedded();
    site.text(&format!("{JOB} --name old --steps 30 --seed 1"));
    site.text(&format!("{JOB} --name same --steps 50 --seed 2"));
    record(&site, "new", &format!("{JOB} --steps 40 --seed 3"), SLOW_NODE);
    let clean = site.json("diff old same --max-slowdown 3%");
    assert_eq!((&clean["findings"], &clean["over_limit"]), (&json!([]), &json!(false)));

    let gate = site.command("--json diff old new --max-slowdown 3%").output().unwrap();
    let diff: Value = serde_json::from_slice(&gate.stdout).unwrap();
    assert_eq!((gate.status.code(), &diff["over_limit"]), (Some(3), &json!(true)));
    let findings = diff["findings"].as_array().unwrap();
    assert!(
        findings.iter().all(|it| it["cause"] == "nodes" && it["nodes"] == json!([5])),
        "{diff}"
    );
    assert!(findings[0]["text"].as_str().unwrap().contains(" 40% "), "{diff}");
    let explained_ns = findings.iter().map(|it| int(&it["gain_ns"])).sum::<i64>();
    assert_eq!(explained_ns + int(&diff["unexplained_ns"]), int(&diff["extra_ns"]));
    assert_near(&explained_ns.into(), &diff["extra_ns"]);
    let flags = findings.iter().flat_map(|it| it["scenario"].as_array().unwrap());
    let flags = Vec::from_iter(flags.map(|word| word.as_str().unwrap())).join(" ");
    let run = site.json(&format!("run new {flags}"));
    let mended = &run["against_recording"]["total"];
    assert!((int(&mended["change_ns"]) + explained_ns).abs() * 100 < explained_ns);

    let back = site.json("diff new old --max-slowdown 0%");
    assert_eq!(int(&back["findings"][0]["step_ns"]), -int(&findings[0]["step_ns"]));
    assert!(
        site.error(&format!("diff old {}", run["run"].as_str().unwrap()))
            .contains("ripplecast compare")
    );
}

#[test]
fn a_node_that_is_slow_in_both_is_no_cause_and_a_dead_server_changes_no_answer() {
    let site = Site::cluster(3);
    record(&site, "old", &format!("{JOB} --steps 30 --seed 1"), SLOW_NODE);
    record(&site, "new", &format!("{JOB} --steps 30 --stall rank=7,step=8,for=3s"), SLOW_NODE);
    let diff = site.json("diff old new");
    let [finding] = &diff["findings"].as_array().unwrap()[..] else { panic!("{diff}") };
    let told = ["kind", "ranks", "first_step"].map(|key| finding[key].clone());
    assert_eq!(told, [json!("stall"), json!([7]), json!(8)]);
    assert_near(&finding["gain_ns"], &diff["extra_ns"]);
    let nodes = site.json("nodes");
    site.signal(0, Signal::KILL);
    assert_eq!((site.json("diff old new"), site.json("nodes")), (diff, nodes));
}

#[test]
fn a_trace_that_has_expired_gives_the_same_causes() {
    let site = Site::cluster(3);
    site.text(&format!("{JOB} --name old --steps 12 --seed 1"));
    record(&site, "new", &format!("{JOB} --steps 10"), SLOW_NODE);
    let [slower, faster] = ["diff old new", "diff new old"].map(|line| site.json(line));
    site.text("pin new");
    site.text("retention --events 1s");
    eventually("it has expired", || site.json("traces old")["state"] == "expired");
    let diff = site.json("diff old new");
    assert_eq!((&diff["old"]["run"], &diff["findings"]), (&Value::Null, &slower["findings"]));
    let finding = &site.json("diff new old")["findings"][0];
    assert_eq!((&finding["nodes"], &finding["replayed"]), (&json!([5]), &json!(true)));
    assert_near(&finding["gain_ns"], &faster["findings"][0]["gain_ns"]);
}

#[test]
fn a_node_that_lost_bandwidth_or_latency_is_named_in_either_run() {
    let site = Site::embedded();
    site.text(&format!("{JOB} --name old --steps 12 --seed 1"));
    for (name, change) in [("narrow", "bandwidth=0.01%"), ("far", "latency=+10ms")] {
        record(&site, name, &format!("{JOB} --steps 10"), &format!("--network node=5,{change}"));
        for names in [format!("old {name}"), format!("{name} old")] {
            let first = &site.json(&format!("diff {names}"))["findings"][0];
            assert_eq!(
                (&first["cause"], &first["nodes"]),
                (&json!("links"), &json!([5])),
                "{first}"
            );
        }
    }
}

#[test]
fn other_numbers_of_ranks_are_compared_by_region() {
    let site = Site::embedded();
    site.text("generate ocean --name old --ranks 36 --steps 30");
    record(&site, "new", "generate ocean --ranks 64 --steps 20", "--slow-compute by=50%");
    let diff = site.json("diff old new");
    assert_eq!(diff["findings"][0]["cause"], "compute");
    assert!(10 * int(&diff["unexplained_ns"]).abs() < int(&diff["extra_ns"]), "{diff}");
    assert!(diff["notes"][0].as_str().unwrap().contains("by region"));
}

#[test]
fn a_job_counts_once_and_a_host_is_excluded_after_two() {
    let site = Site::embedded();
    let worst = |flags: &str| {
        let nodes = site.json(&format!("nodes {flags}"));
        let counts = ["jobs_seen", "jobs_hurt"].map(|key| int(&nodes["nodes"][0][key]));
        (counts, nodes["exclude"].as_array().unwrap().len())
    };
    record(&site, "a", &format!("{JOB} --steps 20"), SLOW_NODE);
    site.text("restep a --name copy --step-count 10");
    assert_eq!(worst(""), ([1, 1], 0));
    record(&site, "b", &format!("{JOB} --steps 20 --seed 2"), "");
    record(&site, "c", &format!("{JOB} --steps 20 --seed 3"), SLOW_NODE);
    assert_eq!(worst("--since 30d"), ([3, 2], 1));
    site.text("delete a");
    assert_eq!(worst(""), ([3, 2], 1));
    assert_eq!(site.json("nodes --since 0s")["nodes"], json!([]));
    assert!(site.error("nodes --since soon").contains("30d"));
}

#[test]
fn the_judges_pairs_get_their_causes() {
    let product = Product::start(Path::new(env!("CARGO_BIN_EXE_ripplecast"))).unwrap();
    let scores =
        Vec::from_iter((0..20).map(|seed| Pair::draw(seed).score(&product, seed).unwrap()));
    let shares = Vec::from_iter(scores.iter().filter_map(|score| score.right_share));
    assert!(shares.iter().sum::<f64>() >= 0.9 * shares.len() as f64, "{shares:?}");
    let mut clean = scores.iter().filter(|score| score.right_share.is_none()).peekable();
    assert!(clean.peek().is_some() && clean.all(|score| score.holds()));
    assert!(scores[5].holds() && scores.iter().all(|score| score.contradictions == 0));
    // In the first, the fit leaves collectives no time of their own. In the second, two models share a region.
    for seed in [5_000_188, 7_000_053] {
        assert!(Pair::draw(seed).score(&product, seed).unwrap().holds(), "{seed}");
    }
    assert!(scores.iter().any(|score| score.names_links == Some(true)));
}

/// Rank 0 computes and then sends. Rank 1 computes for 20 ms and then receives.
fn import_transfer(site: &Site, name: &str, [work_ms, transfer_ms]: [i64; 2]) -> String {
    let mut table = "rank,node,step,op,region,start_ns,end_ns,peer,bytes\n".to_owned();
    let mut start = 0;
    for step in 1..=40 {
        let (sent, posted) = (start + work_ms * 1_000_000, start + 20_000_000);
        let (left, received) = (sent + 500, (sent + transfer_ms * 1_000_000).max(posted + 500));
        let end = received + 20_000;
        table += &format!(
            "0,0,{step},compute,work,{start},{sent},,\n0,0,{step},send,halo,{sent},{left},1,1024\n\
             0,0,{step},barrier,sync,{left},{end},,\n1,1,{step},compute,work,{start},{posted},,\n\
             1,1,{step},recv,halo,{posted},{received},0,1024\n1,1,{step},barrier,sync,{received},{end},,\n"
        );
        start = end;
    }
    std::fs::write(site.path("job.csv"), &table).unwrap();
    site.json(&format!("import job.csv --name {name} --keep-clocks"));
    table
}

#[test]
fn a_transfer_that_slower_compute_uncovers_is_a_cause_only_if_it_is_seen_to_be_slower() {
    let site = Site::embedded();
    // Work hides the transfer, so the old run is the same on a faster network.
    assert_eq!(import_transfer(&site, "old", [5, 10]), import_transfer(&site, "twin", [5, 1]));
    for (name, times_ms, is_cause) in [("late", [20, 10], false), ("both", [20, 30], true)] {
        import_transfer(&site, name, times_ms);
        let diff = site.json(&format!("diff old {name}"));
        let findings = diff["findings"].as_array().unwrap();
        assert_eq!(findings.iter().any(|it| it["cause"] == "transfers"), is_cause, "{diff}");
        assert!(diff["unexplained_ns"].as_i64().unwrap().abs() < 10_000_000, "{diff}");
    }
}

#[test]
fn a_slow_spell_of_polled_transfers_is_not_taken_for_oversleeping() {
    let site = Site::embedded();
    for (name, work_ms, late_ms) in [("old", 20, 2), ("new", 24, 12)] {
        let (mut table, mut now) =
            ("rank,node,step,op,region,start_ns,end_ns,peer,bytes,request\n".to_owned(), 0);
        for step in 1..=50 {
            let mut add = |op: &str, region: &str, ns: i64, rest: &str| {
                for rank in 0..2 {
                    let rest = rest.replace('#', &(1 - rank).to_string());
                    table +=
                        &format!("{rank},{rank},{step},{op},{region},{now},{},{rest}\n", now + ns);
                }
                now += ns;
            };
            add("compute", "work", work_ms * 1_000_000, ",,");
            add("irecv", "halo", 500, "#,20000000,1");
            add("isend", "halo", 500, "#,20000000,2");
            (0..50 * if step > 30 { late_ms } else { 2 })
                .for_each(|_| add("test", "halo", 20_000, ",,"));
            add("test", "halo", 500, ",,1");
            add("wait", "halo", 500, ",,2");
            add("allreduce", "sum", 20_000, ",8,");
        }
        std::fs::write(site.path("job.csv"), table).unwrap();
        site.json(&format!("import job.csv --name {name}"));
    }
    let diff = site.json("diff old new");
    assert!(
        diff["findings"].as_array().unwrap().iter().any(|it| it["cause"] == "transfers"),
        "{diff}"
    );
}

/// Only node 2's compute has changed, in a job with fences.
#[test]
fn waiting_for_a_slower_node_is_not_told_as_slower_calls() {
    let product = Product::start(Path::new(env!("CARGO_BIN_EXE_ripplecast"))).unwrap();
    let score = Pair::draw(63_000_145).score(&product, 63_000_145).unwrap();
    assert!(score.holds(), "another cause has a tenth of the price");
}
