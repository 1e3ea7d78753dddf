//! A command takes back only what it made, and what nobody else has used since.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use ripplecast_api::upload::Uploader;
use ripplecast_api::{Client, ErrorKind};
use ripplecast_trace::{ChunkSink, TraceHeader};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{Site, eventually, int};

fn open(client: &Client, name: &str, header: &TraceHeader) -> Uploader {
    let uploader = Uploader::new(client.clone(), name).discardable();
    uploader.begin(header).unwrap();
    uploader
}

#[test]
fn a_failed_import_spares_a_trace_that_another_has_joined_or_finished() {
    let site = Site::cluster(2);
    let client = site.client();
    let header = TraceHeader { ranks: 4, ..TraceHeader::default() };
    let (first, second) = (open(&client, "shared", &header), open(&client, "shared", &header));
    for uploader in [first, second] {
        assert_eq!(uploader.discard().unwrap_err().kind, ErrorKind::Conflict);
    }
    site.json("traces shared");

    let source = site.json("generate ring --name model --ranks 4 --steps 3")["source"].clone();
    let header = TraceHeader { source: source.as_str().unwrap().into(), ..header };
    let held_up = open(&client, "t", &header);
    site.json("generate ring --name t --ranks 4 --steps 3");
    let run = site.json("run t --slow-compute by=5%");
    assert_eq!(held_up.discard().unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(
        site.json(&format!("wait {}", run["run"].as_str().unwrap()))["digest"],
        run["digest"]
    );

    let alone = open(&client, "alone", &header);
    for _ in 0..2 {
        alone.discard().unwrap();
    }
    site.error("traces alone");
}

#[test]
fn an_upload_tokens_refused_import_frees_its_name() {
    let site = Site::cluster(2);
    let token = site.json("access token --user ana --upload job")["token"].clone();
    let import = |last: &str| {
        let rows = format!("rank,op,start_ns,end_ns\n0,barrier,0,900\n1,{last},0,900\n");
        fs::write(site.path("t.csv"), rows).unwrap();
        let mut command = site.command("--json import t.csv --name job");
        command.env("RIPPLECAST_TOKEN", token.as_str().unwrap()).output().unwrap()
    };
    assert!(!import("allreduce").status.success());
    assert_eq!(site.json("traces")["traces"], serde_json::json!([]));
    crate::support::succeeded("import", import("barrier"));
}

#[test]
fn an_import_without_a_step_count_drops_an_unfinished_ones() {
    let site = Site::embedded();
    site.json("generate ring --name made --ranks 4 --steps 24");
    site.json("export made --output t.csv");
    site.json("import t.csv --name t --step-count 6 --part 0/2");
    assert_eq!(int(&site.json("import t.csv --name t")["steps"]), 24);

    site.json("import t.csv --name parts --step-count 6 --part 0/2");
    assert_eq!(int(&site.json("import t.csv --name parts --part 1/2")["steps"]), 6);
}

#[test]
fn ctrl_c_spares_a_run_that_another_command_asked_for() {
    let site = Site::embedded();
    site.json("generate ocean --name t --ranks 256 --steps 200");
    let slow = "run t --jitter share=2% --seeds 256 --protocol ordered";
    let run = site.json(&format!("{slow} --detach"))["run"].as_str().unwrap().to_owned();
    let mut second = site.command(slow).stderr(Stdio::piped()).spawn().unwrap();
    let status = format!("/proc/{}/status", second.id());
    eventually("it catches Ctrl-C", || {
        let status = fs::read_to_string(&status).unwrap();
        let caught = status.lines().find_map(|line| line.strip_prefix("SigCgt:")).unwrap();
        u64::from_str_radix(caught.trim(), 16).unwrap() & 2 != 0
    });
    kill_process(Pid::from_child(&second), Signal::INT).unwrap();
    let said: Vec<_> =
        BufReader::new(second.stderr.take().unwrap()).lines().map(Result::unwrap).collect();
    second.wait().unwrap();
    assert!(said.iter().any(|line| line.contains(&format!("{run} goes on"))), "{said:?}");
    assert_ne!(site.json("runs")["runs"][1]["state"], "cancelled");
    site.json("delete t");
}
