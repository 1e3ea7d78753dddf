//! `snapshot`, while a job's chunks come in.

use std::os::unix::fs::FileExt;
use std::sync::Arc;

use ripplecast_api::upload::Uploader;
use ripplecast_api::{SnapshotRequest, TraceInfo};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{
    ChunkBody, ChunkSink, MemoryTrace, Nanos, RankId, Step, StepChoice, TraceBuilder,
};
use serde_json::Value;

use crate::accidents::files;
use crate::support::{Site, eventually, int};

const RANKS: u32 = 40;

struct Job {
    trace: MemoryTrace,
    uploader: Uploader,
}

impl Job {
    fn start(site: &Site) -> Self {
        Self::with_steps(site, None)
    }

    fn with_steps(site: &Site, steps: Option<StepChoice>) -> Self {
        let spec = Spec::new(Pattern::Ocean, RANKS, 60, 3).with_stall(7, 8, 300_000_000);
        let (trace, uploader) = (
            spec.in_memory().saved_every(Nanos(700_000_000)),
            Uploader::new(site.client(), "job").with_steps(steps),
        );
        uploader.begin(&trace.header()).unwrap();
        Self { trace, uploader }
    }

    fn send(&self, wanted: impl Fn(u32, u32) -> bool) {
        let chunks = (0..RANKS).flat_map(|rank| self.trace.chunks(RankId(rank)));
        for chunk in chunks.filter(|chunk| wanted(chunk.rank.0, chunk.number)) {
            self.uploader.chunk(chunk).unwrap();
        }
        self.uploader.flush().unwrap();
    }

    fn end(&self) {
        self.send(|_, _| true);
        self.trace.declarations().into_iter().for_each(|it| self.uploader.declare(it).unwrap());
        self.uploader.finish().unwrap();
    }
}

fn answers(site: &Site, name: &str) -> [Value; 3] {
    let digest = site.json(&format!("run {name} --jitter share=2% --fresh"))["digest"].clone();
    assert!(digest.is_string());
    [digest, site.json(&format!("steps {name}")), site.json(&format!("why {name} --step 8"))]
}

#[test]
fn an_export_of_a_restepped_snapshot_goes_on_when_its_trace_is_deleted() {
    use std::io::Read;

    let site = Site::cluster(3);
    let trace = Spec::new(Pattern::Ocean, 1024, 20, 3).in_memory();
    let uploader = Uploader::new(site.client(), "job");
    uploader.begin(&trace.header()).unwrap();
    (0..1024)
        .flat_map(|rank| trace.chunks(RankId(rank)))
        .for_each(|it| uploader.chunk(it).unwrap());
    uploader.flush().unwrap();
    for line in ["snapshot job --name s", "restep s --name r --step-region halo", "delete s"] {
        site.json(line);
    }
    let mut export = site.command("export r --output -");
    let mut export = export.stdout(std::process::Stdio::piped()).spawn().unwrap();
    let mut rows = export.stdout.take().unwrap();
    rows.read_exact(&mut [0]).unwrap();
    site.json("delete r");
    // A deleted trace's space is freed by then, unless something holds it.
    std::thread::sleep(std::time::Duration::from_secs(8));
    std::io::copy(&mut rows, &mut std::io::sink()).unwrap();
    assert!(export.wait().unwrap().success());
}

#[test]
fn a_snapshot_ends_before_a_gap_and_outlives_its_trace_also_in_a_backup() {
    let site = Site::cluster(3);
    let job = Job::start(&site);
    for question in ["diagnose job", "why job --step 8", "run job --jitter share=1%"] {
        let refusal = site.error(question);
        assert!(refusal.contains("snapshot job") && refusal.contains("watch job"), "{refusal}");
    }
    job.send(|rank, number| rank != 33 && number < 20);
    assert!(site.error("snapshot job --name early").contains("rank 33"));
    assert!(site.error("snapshot job").contains("rank 33"));

    job.send(|rank, number| rank == 33 && number != 10 && number < 20);
    let early = site.json("snapshot job --name early");
    assert!(site.error("snapshot job --name early").contains("another trace"));
    job.send(|_, number| number == 10);
    let later = site.json("snapshot job");
    assert_eq!((&later["trace"], &later["snapshot"]["of"]), (&"job@1".into(), &"job".into()));
    assert!((9..int(&later["last_step"]) - 5).contains(&int(&early["last_step"])));
    let found = site.json("diagnose early");
    assert!(found["answer"].as_str().unwrap().starts_with("Rank 7 "), "{found}");
    // The ocean's own uneven load costs more than the stall.
    let fault = found["findings"].as_array().unwrap().iter().find(|it| it["kind"] != "imbalance");
    assert_eq!(fault.unwrap()["ranks"], serde_json::json!([7]));
    assert_eq!(site.json("stalls early")["stalls"].as_array().unwrap().len(), 1);
    site.json("restep job@1 --name found");
    let names = ["early", "job@1", "found"];
    let before = names.map(|name| answers(&site, name));

    let backup = format!("backup {}", site.path("backups").display());
    site.json(&backup);
    job.end();
    site.json("wait job");
    assert_eq!(site.json("traces job")["steps"], 60);
    assert_eq!(names.map(|name| answers(&site, name)), before);
    site.json("delete job");
    site.json("delete job@1");
    site.json(&backup);
    let home = Site::embedded();
    home.json(&format!("cluster init --from {}", site.path("backups").display()));
    for site in [&site, &home] {
        assert_eq!(answers(site, "early"), before[0]);
        assert_eq!(answers(site, "found"), before[2]);
    }
}

#[test]
fn a_jobs_number_of_steps_leaves_its_snapshots_the_steps_so_far() {
    let site = Site::cluster(2);
    let job = Job::with_steps(&site, Some(StepChoice::Count(60)));
    job.send(|_, number| number < 20);
    let given = site.json("snapshot job --name s");
    let found = site.json("restep s --name found");
    assert!(int(&given["steps"]) < 59 && given["steps"] == found["steps"], "{given}");
}

#[test]
fn a_restepped_snapshot_of_a_long_job_counts_from_its_own_first_step() {
    let (site, steps) = (Site::cluster(2), StepChoice::Region("momentum".into()));
    let trace = Spec::new(Pattern::Ocean, 128, 400, 3).in_memory();
    let uploader = Uploader::new(site.client(), "job").with_steps(Some(steps));
    uploader.begin(&trace.header()).unwrap();
    (0..128).flat_map(|rank| trace.chunks(RankId(rank))).for_each(|it| uploader.chunk(it).unwrap());
    uploader.flush().unwrap();
    site.json("snapshot job --name s");
    let restepped = site.json("restep s --name r --step-region momentum --first-step 1000");
    assert_eq!(restepped["first_step"], 1000);
}

#[test]
fn a_temporary_snapshot_that_will_go_within_a_minute_is_not_given_again() {
    let site = Site::cluster(2);
    site.text("generate ocean --name job --ranks 8 --steps 20");
    let take = || {
        let request = SnapshotRequest { temporary: true, ..SnapshotRequest::default() };
        let name = site.client().snapshot("job", request).unwrap().trace;
        site.json(&format!("wait {name}"))["id"].clone()
    };
    assert_ne!(take(), take());
}

#[test]
fn a_job_in_its_start_up_has_finished_no_step() {
    let (site, mut job) = (Site::cluster(2), TraceBuilder::new(2));
    for rank in 0..2 {
        job.rank(rank).step(Step::NONE.0).compute(1_000_000).allreduce(2_000_000).compute(1000);
    }
    let (trace, uploader) = (job.finish(), Uploader::new(site.client(), "job"));
    uploader.begin(&trace.header()).unwrap();
    (0..2).flat_map(|rank| trace.chunks(RankId(rank))).for_each(|it| uploader.chunk(it).unwrap());
    uploader.flush().unwrap();
    let mut look = Value::Null;
    eventually("it is analysed", || {
        look = site.json("watch job --once");
        look["is_preparing"] == false && look["notes"] == serde_json::json!([])
    });
    assert_eq!(look["step"], Value::Null);
}

#[test]
fn the_findings_of_watch_on_a_narrow_job_are_those_of_its_snapshot() {
    for steps in [None, Some(StepChoice::Region("momentum".into()))] {
        let site = Site::cluster(2);
        let job = Job::with_steps(&site, steps);
        job.send(|_, number| number < 20);
        let look = site.json("watch job --once");
        site.json("snapshot job");
        let steps = format!("{}..{}", look["trend"]["judged"]["first_step"], look["step"]);
        let is_it = |it: &Value| it["kind"] == "stall" && it["ranks"][0] == 7;
        assert!(look["findings"].as_array().unwrap().iter().any(is_it), "{look}");
        assert_eq!(
            site.json(&format!("diagnose job@1 --steps {steps}"))["findings"],
            look["findings"]
        );
    }
}

/// Blocks of 50 sums, of which the first `exchanges` follow a long compute and an exchange.
fn solves(exchanges: usize) -> MemoryTrace {
    let mut job = TraceBuilder::new(2);
    for (rank, block) in (0..2).flat_map(|rank| (0..20).map(move |block| (rank, block))) {
        let own = job.rank(rank).step(Step::NONE.0);
        if block < exchanges {
            let now_ns = own.compute(30_000_000).now_ns();
            own.send(1 - rank, now_ns + 1000).recv(1 - rank, now_ns + 5000);
        }
        for _ in 0..50 {
            let now_ns = own.compute(400_000).now_ns();
            own.allreduce(now_ns + 5000);
        }
    }
    job.finish().saved_every(Nanos(5_000_000))
}

#[test]
fn a_snapshot_without_marks_is_true_of_a_time_loop_and_of_a_loop_within_longer_steps() {
    let site = Site::cluster(2);
    let [(nested, nested_steps), (flat, flat_steps)] = [20, 2].map(|exchanges| {
        let (trace, name) = (solves(exchanges), format!("job{exchanges}"));
        let uploader = Uploader::new(site.client(), &name);
        uploader.begin(&trace.header()).unwrap();
        let (early, late): (Vec<_>, Vec<_>) =
            (0..2).flat_map(|rank| trace.chunks(RankId(rank))).partition(|chunk| {
                ChunkBody::decode(&chunk.bytes).unwrap().end[0] < Nanos(100_000_000)
            });
        early.iter().for_each(|chunk| uploader.chunk(chunk.clone()).unwrap());
        uploader.flush().unwrap();
        let snapshot = site.json(&format!("snapshot {name}"));
        let label = site.json(&format!("why {name}@1 --step 9"))["partial"].to_string();
        assert!(label.contains(&format!("round {} of a loop", snapshot["last_step"])), "{label}");
        assert!(label.contains("own steps") && label.contains("longer steps"), "{label}");
        let watch = || site.json(&format!("watch {name} --once"));
        eventually("it is analysed", || watch()["counts_rounds"] == true);
        assert!(!watch()["answer"].to_string().contains("finished step"));
        late.into_iter().for_each(|chunk| uploader.chunk(chunk).unwrap());
        trace.declarations().into_iter().for_each(|it| uploader.declare(it).unwrap());
        uploader.finish().unwrap();
        site.json(&format!("wait {name}"));
        ((early, label), int(&site.json(&format!("traces {name}"))["steps"]))
    });
    assert_eq!(nested, flat);
    assert!(nested_steps == 20 && flat_steps > 800, "{nested_steps} and {flat_steps}");
}

#[test]
fn nodes_counts_the_latest_snapshot_also_when_it_has_expired() {
    let site = Site::cluster(3);
    let job = Job::start(&site);
    job.send(|_, number| number < 4);
    assert!(int(&site.json("snapshot job --name early")["last_step"]) < 8);
    job.send(|_, number| number < 20);
    site.json("snapshot job --name late");
    let before = site.json("nodes");
    assert_eq!(before["nodes"][0]["jobs_hurt"], 1);
    site.text("pin early");
    site.text("retention --events 1s");
    eventually("it has expired", || site.json("traces late")["state"] == "expired");
    assert_eq!(site.json("nodes"), before);
}

#[test]
fn watchers_share_a_temporary_snapshot_which_goes_with_its_trace() {
    let site = Site::cluster(2);
    let (job, client) = (Job::start(&site), site.client());
    let take = |temporary, key: &str| -> TraceInfo {
        let request = SnapshotRequest { name: None, temporary, key: Some(key.into()) };
        client.wait_for_trace(&client.snapshot("job", request).unwrap().trace, |_| {}).unwrap()
    };
    job.send(|_, number| number < 10);
    let (first, kept) = (take(true, "a"), take(false, "b"));
    assert_eq!(take(true, "c").id, first.id);
    job.send(|_, number| number < 20);
    assert_ne!(take(true, "d").id, first.id);
    assert_eq!(take(false, "b").id, kept.id);
    assert_eq!(
        (client.traces().unwrap().traces.len(), client.runs(None).unwrap().runs.len()),
        (2, 1)
    );
    site.json("delete job");
    eventually("it is gone", || client.trace(&first.trace).is_err());
    answers(&site, &kept.trace);
}

#[test]
fn a_backup_has_the_results_that_a_restepped_snapshot_keeps_under_its_job() {
    let site = Site::cluster(2);
    let job = Job::start(&site);
    job.send(|_, number| number < 20);
    site.json("snapshot job");
    job.end();
    site.json("wait job");
    site.json("nodes");
    site.json("backup backups");
    site.json("restep job@1 --name finer --step-region halo");
    site.json("backup backups");
    site.json("backup backups --check");
    let home = Site::embedded();
    home.json(&format!("cluster init --from {}", site.path("backups").display()));
    let digest =
        |site: &Site| site.json("run finer --slow-compute rank=3,by=20%")["digest"].clone();
    assert_eq!(digest(&home), digest(&site));
}

#[test]
fn the_status_calls_no_chunk_lost_while_jobs_with_snapshots_end() {
    let site = Site::cluster(3);
    std::thread::scope(|scope| {
        let jobs = Arc::new(scope.spawn(|| {
            for _ in 0..12 {
                let job = Job::start(&site);
                job.send(|_, _| true);
                site.json("snapshot job --name kept");
                job.end();
                site.json("delete job");
                site.json("delete kept");
            }
        }));
        for url in site.client().servers().iter() {
            let (client, jobs) = (site.client().at([url]).unwrap(), jobs.clone());
            scope.spawn(move || {
                while !jobs.is_finished() {
                    let status = client.status().unwrap();
                    assert_eq!(status.lost_chunks, 0, "{:?}", status.problems);
                }
            });
        }
    });
}

#[test]
fn later_chunks_of_a_job_do_not_hide_those_that_its_snapshot_has_lost() {
    let site = Site::cluster(2);
    let job = Job::start(&site);
    job.send(|_, number| number < 10);
    site.json("snapshot job --name kept");
    job.send(|_, _| true);
    eventually("it is healthy", || site.client().status().unwrap().healthy);
    damage_all_copies_of_a_chunk(&site, &job);
    eventually("the loss shows", || site.client().status().unwrap().lost_chunks == 1);
}

#[test]
fn chunks_that_come_between_two_counts_do_not_hide_damage_either() {
    let site = Site::cluster(2);
    let job = Job::start(&site);
    job.send(|_, number| number < 10);
    site.json("snapshot job --name kept");
    let client = site.client();
    let client = client.at([&client.servers()[0]]).unwrap();
    eventually("it is healthy", || client.status().unwrap().healthy);
    damage_all_copies_of_a_chunk(&site, &job);
    crate::uploads::read(&client, client.trace("job").unwrap().id.0, 3, 0).unwrap_err();
    job.send(|_, number| number >= 10);
    eventually("the loss shows", || client.status().unwrap().lost_chunks == 1);
}

fn damage_all_copies_of_a_chunk(site: &Site, job: &Job) {
    let chunk = job.trace.chunks(RankId(3)).into_iter().next().unwrap().bytes;
    for pack in (0..2).flat_map(|server| files(&site.data(server).join("store/packs"))) {
        let bytes = std::fs::read(&pack).unwrap_or_default();
        if let Some(start) = bytes.windows(chunk.len()).position(|it| it == &chunk[..]) {
            let file = std::fs::File::options().write(true).open(pack).unwrap();
            file.write_all_at(&[!chunk[0]], start as u64).unwrap();
        }
    }
}
