//! Backups to a real S3 server, while clients work and servers fail.

use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use super::s3::{BUCKET, S3Server};
use super::{GENERATE, answers, chunk};
use crate::support::{Site, eventually, int, succeeded};
use crate::uploads::{open, read, upload};

const RANKS: u32 = 2048;
const CHUNK_BYTES: usize = 8 << 10;

/// What the open trace's job sends in one batch. Its ranks are in many groups.
fn batch(number: u32) -> impl Iterator<Item = (u32, u32, Vec<u8>)> {
    (number % 256..RANKS).step_by(256).map(move |rank| chunk(rank, number / 256, CHUNK_BYTES))
}

fn begin(site: &Site, s3: &S3Server, command: &str) -> Child {
    let mut command = site.command(&format!("--json {command} s3://{BUCKET}/ocean"));
    command.envs(s3.environment()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn finish(command: Child) -> Value {
    serde_json::from_str(&succeeded("a backup or restore", command.wait_with_output().unwrap()))
        .unwrap()
}

fn published(site: &Site) -> Vec<Value> {
    let mut runs = site.json("runs")["runs"].as_array().unwrap().clone();
    runs.retain(|run| run["state"] == "published" && run["trace"] == "sea");
    runs
}

struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn a_cluster_restored_from_a_backup_taken_under_load_and_faults_gives_the_same_answers() {
    let Some(mut s3) = S3Server::start() else { return };
    let site = Site::cluster(4);
    site.json(GENERATE);
    let (client, stops, acknowledged) = (site.client(), AtomicBool::new(false), AtomicU32::new(0));
    let trace = open(&client, "open", RANKS);
    // The pauses only bound how much there is to compare afterwards.
    let going = |pause_ms| {
        let turns = (0..).take_while(|_| !stops.load(SeqCst));
        turns.inspect(move |_| std::thread::sleep(Duration::from_millis(pause_ms)))
    };
    let restart = |server| {
        site.signal(server, Signal::KILL);
        eventually("it is restarted", || site.json("cluster up --dir cluster")["started"] == 1);
    };

    let (made, saved_batches, saved_runs) = std::thread::scope(|scope| {
        let _stop = Stop(&stops);
        scope.spawn(|| {
            for number in going(20) {
                upload(&client, trace, batch(number)).unwrap();
                acknowledged.store(number + 1, SeqCst);
            }
        });
        scope.spawn(|| {
            for seed in going(500) {
                site.json(&format!("run sea --jitter share=2% --seed {seed}"));
                site.json(&format!("generate ring --name brief-{seed} --ranks 16 --steps 4"));
                site.json(&format!("delete brief-{seed}"));
            }
        });
        eventually("there is work to copy", || {
            acknowledged.load(SeqCst) > 100 && published(&site).len() > 1
        });

        let (mut killed, overlapping) = (begin(&site, &s3, "backup"), begin(&site, &s3, "backup"));
        site.signal(2, Signal::STOP);
        eventually("it counts as down", || {
            client.status().unwrap().servers.iter().any(|it| !it.alive)
        });
        killed.kill().ok();
        killed.wait().unwrap();
        finish(overlapping);
        finish(begin(&site, &s3, "backup"));
        site.signal(2, Signal::CONT);
        eventually("it is back", || client.status().unwrap().servers.iter().all(|it| it.alive));

        let beside_a_restart = begin(&site, &s3, "backup");
        restart(1);
        s3.restart();
        finish(beside_a_restart);

        let (saved_batches, saved_runs) = (acknowledged.load(SeqCst), published(&site));
        let last = begin(&site, &s3, "backup");
        restart(0);
        (finish(last), saved_batches, saved_runs)
    });
    assert!(int(&made["copied_bytes"]) < int(&made["bytes"]), "{made}");
    s3.restart();

    let restored = Site::cluster(3);
    let mut killed = begin(&restored, &s3, "cluster init --from");
    let once = restored.client().with_patience(Duration::ZERO);
    eventually("the restore has begun", || once.traces().map_or(true, |it| !it.traces.is_empty()));
    killed.kill().ok();
    killed.wait().unwrap();
    let resumed = begin(&restored, &s3, "cluster init --from");
    restored.signal(1, Signal::KILL);
    assert_eq!(finish(resumed)["backup"], made["backup"]);

    let client = restored.client();
    let check_chunks = |first| {
        for (rank, number, bytes) in (first..saved_batches).step_by(8).flat_map(batch) {
            assert!(
                read(&client, trace, rank, number).unwrap() == bytes,
                "chunk {number} of rank {rank}"
            );
        }
    };
    std::thread::scope(|scope| {
        (0..8).for_each(|first| drop(scope.spawn(move || check_chunks(first))))
    });
    // Runs that were going are made again, and must come out the same too.
    let mut runs = restored.json("runs")["runs"].as_array().unwrap().clone();
    runs.retain(|run| run["trace"] == "sea");
    assert!(saved_runs.iter().all(|saved| runs.iter().any(|run| run["run"] == saved["run"])));
    for run in runs.iter().map(|run| run["run"].as_str().unwrap()) {
        assert_eq!(answers(&restored, run), answers(&site, run));
    }
    assert_eq!(restored.json("diagnose sea"), site.json("diagnose sea"));
}
