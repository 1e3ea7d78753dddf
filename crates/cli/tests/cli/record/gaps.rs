//! Chunks that a spool has dropped and its cluster has lost cost only their own steps.

use std::fs;
use std::ops::Range;

use ripplecast_agent::spool::{RankFile, SendOptions, Spool};
use ripplecast_api::upload::Uploader;
use ripplecast_trace::{Chunk, ChunkBody, ChunkSink, MemoryTrace, Op, RankId, Step};
use serde_json::Value;

use super::build;
use crate::support::{Site, int};

const COLLECT: &str = "slurm collect --spools spools --idle 0s";
const STEPS: i64 = 600;
/// The frame that follows the header of a file which has dropped chunks.
const DROPPED: [u8; 11] = [3, 0, 0, 0, 105, 13, 89, 72, 5, 1, 0];

/// Records a job, of which `whole` is the trace. Then it leaves a spool with the last tenth of each
/// rank's chunks, and a trace with the others but for the `lost` tenths. Gives the steps in each gap.
fn lose(site: &Site, arguments: &str, lost: &[Range<usize>]) -> Vec<Vec<i64>> {
    site.text(&format!(
        "record --name whole --spool s -- mpirun.mpich -n 2 ./overlapping {STEPS} {arguments}"
    ));
    let (trace, uploader) = (MemoryTrace::default(), Uploader::new(site.client(), "slurm-7.0"));
    Spool::open(&site.path("s")).unwrap().send(SendOptions::default(), &trace, &|_, _| ()).unwrap();
    uploader.begin(&trace.header()).unwrap();
    let folder = site.path(&format!("spools/{}/slurm-7.0", rustix::process::geteuid().as_raw()));
    let mut steps = vec![Vec::new(); lost.len()];
    for end in trace.declarations() {
        let (RankId(rank), chunks) = (end.rank, trace.chunks(end.rank));
        let file = RankFile::create(&folder, end.rank, &trace.header()).unwrap();
        let path = folder.join(format!("rank-{rank}.spool"));
        let header_bytes = fs::read(&path).unwrap().len();
        let tenth = |chunk: &Chunk| {
            (10 * ChunkBody::decode(&chunk.bytes).unwrap().first_event / end.events) as usize
        };
        for chunk in chunks {
            match lost.iter().position(|gap| gap.contains(&tenth(&chunk))) {
                Some(gap) => {
                    // A step counts as whole once it has its last call.
                    let body = ChunkBody::decode(&chunk.bytes).unwrap();
                    let calls = body
                        .events()
                        .skip_while(|it| matches!(it.op, Op::Compute | Op::OffCpu(_) | Op::Resume));
                    let own = calls.map(|it| it.step);
                    steps[gap].extend(own.filter(|&it| it != Step::NONE).map(|it| i64::from(it.0)));
                }
                None if tenth(&chunk) < 9 => uploader.chunk(chunk).unwrap(),
                None => file.chunk(chunk).unwrap(),
            }
        }
        file.declare(end).unwrap();
        let bytes = fs::read(&path).unwrap();
        fs::write(path, [&bytes[..header_bytes], &DROPPED, &bytes[header_bytes..]].concat())
            .unwrap();
    }
    uploader.flush().unwrap();
    steps.iter_mut().for_each(|gap| gap.sort_unstable());
    steps
}

fn first_and_last_step(site: &Site, name: &str) -> [i64; 2] {
    let trace = site.json(&format!("traces {name}"));
    ["first_step", "last_step"].map(|field| int(&trace[field]))
}

/// The origin of the planted stall.
fn stall(site: &Site, name: &str) -> [Value; 3] {
    let origin = &site.json(&format!("why {name} --step {}", STEPS - 20))["origin"];
    ["rank", "step", "region"].map(|field| origin[field].clone())
}

#[test]
fn the_steps_before_between_and_after_gaps_all_answer() {
    let site = Site::cluster(2);
    if !build(&site, "mpich", "overlapping") {
        return;
    }
    let gaps = lose(&site, "", &[2..3, 5..7]);
    for _ in 0..2 {
        let said = site.error(COLLECT);
        assert!(said.contains("slurm-7.0-after-gap goes on") && said.contains("is kept"), "{said}");
    }
    let (before, after) =
        (|gap: usize| gaps[gap][0] - 1, |gap: usize| gaps[gap].last().unwrap() + 1);
    for (name, [first, last]) in [
        ("slurm-7.0", [1, before(0)]),
        ("slurm-7.0-after-gap", [after(0), before(1)]),
        ("slurm-7.0-after-gap-2", [after(1), STEPS]),
    ] {
        // A step that a chunk begins or ends with is not known to be whole.
        let found = first_and_last_step(&site, name);
        assert!(
            [found[0] - first, last - found[1]].iter().all(|it| (0..=2).contains(it)),
            "{name}: {found:?} for {first}..{last}"
        );
    }
    let rest = site.json("traces slurm-7.0-after-gap-2");
    // The first step's receives were posted, or their messages sent, in the step before.
    assert_eq!(int(&rest["health"]["messages"]), 4 * (int(&rest["steps"]) - 1), "{rest}");
    assert_eq!(rest["health"]["unmatched"], 0, "{rest}");
    assert_eq!(stall(&site, "slurm-7.0-after-gap-2"), stall(&site, "whole"));
    site.text("delete whole");
    assert_eq!(site.json("nodes")["jobs"], 1);
}

#[test]
fn a_job_without_marks_whose_start_is_lost_keeps_its_end() {
    let site = Site::cluster(2);
    if !build(&site, "mpich", "overlapping") {
        return;
    }
    lose(&site, "unmarked", std::slice::from_ref(&(0..5)));
    assert!(site.error(COLLECT).contains("slurm-7.0-after-gap goes on"));
    let folder = format!("spools/{}/slurm-7.0", rustix::process::geteuid().as_raw());
    assert!(site.error(&format!("import {folder} --name end")).contains("--partial"));
    site.text(&format!("import {folder} --name end --partial"));
    let events = int(&site.json("traces whole")["events"]);
    for (name, least) in [("slurm-7.0-after-gap", events * 4 / 10), ("end", events / 50)] {
        let rest = site.json(&format!("traces {name}"));
        assert!(rest["health"]["unmatched"] == 0 && int(&rest["events"]) > least, "{rest}");
    }
}
