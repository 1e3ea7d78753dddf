//! `watch`, on jobs that are running.

use std::fs;
use std::process::{Child, Stdio};
use std::time::SystemTime;

use ripplecast_api::upload::Uploader;
use ripplecast_synth::{JobClock, Pace, Pattern, Spec, generate_paced};
use ripplecast_trace::{Nanos, SinkError};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use super::{build, cores, launcher};
use crate::support::{Site, eventually, int, succeeded};

fn start(site: &Site, line: &str) -> Child {
    site.command(line).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

/// It ends when the site's folder is removed, at the latest.
fn record(site: &Site) -> Option<Child> {
    record_program(site, "told", 3)
}

fn record_program(site: &Site, name: &str, ranks: u32) -> Option<Child> {
    fs::write(site.path("run"), "").unwrap();
    let line = format!("--json record --name t -- {} ./{name}", launcher("openmpi", ranks));
    build(site, "openmpi", name).then(|| start(site, &line))
}

fn finish(job: Child) -> Value {
    serde_json::from_str(&succeeded("the job", job.wait_with_output().unwrap())).unwrap()
}

/// The first look that shows it.
fn watched(site: &Site, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
    let mut look = Value::Null;
    eventually(what, || {
        let output = site.command("--json watch t --once").output().unwrap();
        look = serde_json::from_slice(&output.stdout).unwrap();
        println!("{} {}", look["answer"], look["notes"]);
        output.status.success() && holds(&look)
    });
    look
}

#[test]
fn a_rank_that_turns_slow_is_named_on_a_home_that_others_use_meanwhile() {
    let site = Site::embedded();
    let Some(job) = record(&site) else { return };
    eventually("record uploads by itself", || site.text("traces").contains("uploading"));
    watched(&site, "it has steps", |look| look["step"].as_i64() > Some(100));
    fs::write(site.path("slow"), "").unwrap();
    site.text("generate ring --name other --ranks 4 --steps 4");
    let is_it = |finding: &Value| finding["kind"] == "slow" && finding["ranks"] == json!([1]);
    let look = watched(&site, "it is named", |look| {
        look["findings"].as_array().unwrap().iter().any(is_it)
    });
    assert_eq!((&look["state"], &look["stuck"]), (&json!("running"), &Value::Null));

    fs::remove_file(site.path("run")).unwrap();
    let (trace, last) = (finish(job), site.json("watch t"));
    assert_eq!(
        [&last["state"], &last["snapshot"], &last["step"]],
        [&json!("ended"), &json!("t"), &trace["last_step"]]
    );
    assert_eq!(fs::read_dir(site.path("home/recordings")).unwrap().count(), 0);
}

/// On few cores, `diagnose` may also find them shared, which renumbers the other findings and changes their causes.
/// That `watch` does not is the known issue `watch-omits-shared-cores`.
fn have_same_findings(diagnosis: &Value, look: &Value) -> bool {
    let [diagnosed, watched] = [diagnosis, look].map(|it| it["findings"].as_array().unwrap());
    let is_binding = |it: &Value| it["kind"] == "binding";
    if cores() >= 6 || !diagnosed.iter().any(is_binding) {
        return diagnosed == watched;
    }
    let bare = |finding: &Value| {
        let mut fields = finding.as_object().unwrap().clone();
        fields.retain(|name, _| !["behind", "text", "cause"].contains(&name.as_str()));
        fields
    };
    diagnosed.iter().filter(|it| !is_binding(it)).map(bare).eq(watched.iter().map(bare))
}

#[test]
fn the_findings_on_a_recorded_job_are_those_that_diagnose_gives_for_the_same_events() {
    let site = Site::cluster(2);
    if !build(&site, "openmpi", "told") {
        return;
    }
    fs::write(site.path("run"), "").unwrap();
    let token = site.json("access token --user ana")["token"].take();
    let mut record = site.command(&format!("record --name t -- {} ./told", launcher("openmpi", 3)));
    let record = record.env("RIPPLECAST_TOKEN", token.as_str().unwrap());
    let mut job = record.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    watched(&site, "it has steps", |look| look["step"].as_i64() > Some(100));
    fs::write(site.path("slow"), "").unwrap();
    let names_it = |look: &Value| {
        let is_it = |finding: &Value| finding["kind"] == "slow" && finding["ranks"] == json!([1]);
        look["findings"].as_array().unwrap().iter().any(is_it)
    };
    watched(&site, "it is named", names_it);
    // No more arrives, so a snapshot has what the last look has.
    site.json("access revoke ana");
    fs::remove_file(site.path("run")).unwrap();
    let snapshot = site.json("snapshot t --name s");
    let look = watched(&site, "it says what diagnose does", |look| {
        let judged = &look["trend"]["judged"];
        let steps = format!("{}..{}", judged["first_step"], judged["last_step"]);
        look["step"] == snapshot["last_step"]
            && have_same_findings(&site.json(&format!("diagnose s --steps {steps}")), look)
    });
    assert!(names_it(&look) && look["snapshot"].is_null(), "{look}");
    job.wait().unwrap();
}

#[test]
fn a_hang_is_seen_whichever_server_is_down_and_is_over_when_the_job_goes_on() {
    let mut site = Site::cluster(3);
    let Some(job) = record(&site) else { return };
    watched(&site, "it has steps", |look| look["step"].is_i64());
    fs::write(site.path("hang"), "").unwrap();
    for server in 0..3 {
        site.signal(server, Signal::KILL);
        let look =
            watched(&site, "it is stuck", |look| look["state"] == "stuck" && look["step"].is_i64());
        assert_eq!((&look["stuck"]["ranks"], int(&look["stuck"]["waiting"])), (&json!([1]), 2));
        assert_eq!(look["findings"][0]["kind"], "hang");
        site.up(3);
    }
    fs::remove_file(site.path("hang")).unwrap();
    watched(&site, "it runs again", |look| look["state"] == "running");
    fs::remove_file(site.path("run")).unwrap();
    assert_eq!(finish(job)["health"]["unmatched"], 0);
}

#[test]
fn snapshots_go_on_while_threads_are_blocked_and_the_whole_trace_has_their_calls() {
    let site = Site::cluster(2);
    let Some(job) = record_program(&site, "blocked", 2) else { return };
    watched(&site, "it has all steps", |look| look["step"] == 300);
    assert_eq!(site.json("snapshot t")["health"]["unmatched"], 0);
    fs::remove_file(site.path("run")).unwrap();
    let health = &finish(job)["health"];
    assert_eq!(json!([health["messages"], health["unmatched"]]), json!([5, 0]), "{health}");
}

#[test]
fn a_hang_outlasts_its_job() {
    let site = Site::cluster(2);
    let Some(mut job) = record(&site) else { return };
    watched(&site, "it has steps", |look| look["step"].is_i64());
    fs::write(site.path("hang"), "").unwrap();
    watched(&site, "it is stuck", |look| look["state"] == "stuck");
    kill_process(Pid::from_child(&job), Signal::TERM).unwrap();
    job.wait().unwrap();
    let look = watched(&site, "it has ended", |look| look["state"] == "ended");
    let first = &look["findings"][0];
    assert_eq!(json!([first["kind"], first["ranks"]]), json!(["hang", [1]]));
}

#[test]
fn an_interrupt_keeps_the_trace_of_a_job_whose_hang_is_not_yet_known() {
    let site = Site::embedded();
    let Some(mut job) = record(&site) else { return };
    let id = watched(&site, "it has steps", |look| look["step"].is_i64())["id"].clone();
    fs::write(site.path("hang"), "").unwrap();
    kill_process(Pid::from_child(&job), Signal::TERM).unwrap();
    job.wait().unwrap();
    assert_eq!(site.json("traces t")["id"], id);
    assert!(int(&site.json("snapshot t")["steps"]) > 0);
    assert!(site.error("record --name t -- true").contains("ripplecast delete t"));
}

#[test]
fn a_paced_job_is_followed_to_its_end_and_has_the_digest_of_one_at_once() {
    let (site, job) =
        (Site::embedded(), "ocean --ranks 64 --steps 300 --stall rank=7,step=270,for=1s");
    let paced = start(&site, &format!("--json generate {job} --name t --pace-last 6s"));
    watched(&site, "it has begun", |_| true);
    let looks = site.text("--json watch t");
    let last: Value = serde_json::from_str(looks.lines().last().unwrap()).unwrap();
    assert_eq!((&last["state"], &last["run"]), (&json!("ended"), &finish(paced)["run"]));
    site.text(&format!("generate {job} --name at-once"));
    let [paced, at_once] = ["t", "at-once"]
        .map(|name| site.json(&format!("run {name} --jitter share=2% --seed 1"))["digest"].clone());
    assert!(paced.is_string() && paced == at_once);
}

#[test]
fn a_paced_job_that_died_long_ago_is_silent_at_the_first_look() {
    /// It began an hour ago, and dies after its first save.
    struct Past<'a>(&'a Uploader);

    impl JobClock for Past<'_> {
        fn epoch(&self, now: Nanos) -> Nanos {
            Nanos(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos() as i64 - 3600 * SECOND) - now
        }

        fn wait_until(&self, _: Nanos) {}

        fn send(&self) -> Result<(), SinkError> {
            self.0.flush().unwrap();
            if self.0.acknowledged_bytes() == 0 { Ok(()) } else { Err(SinkError("dead".into())) }
        }
    }

    const SECOND: i64 = 1_000_000_000;
    let site = Site::cluster(2);
    let uploader = Uploader::new(site.client(), "t");
    let pace = Pace { last: Pace::WHOLE_JOB, clock: &Past(&uploader) };
    generate_paced(&Spec::new(Pattern::Ocean, 40, 100, 1), Some(pace), &uploader, &|_| ())
        .unwrap_err();
    let look = site.json("watch t --once");
    assert_eq!(look["state"], "silent");
    assert!(int(&look["silent_ns"]).min(int(&look["age_ns"])) > 3590 * SECOND, "{look}");
}

#[test]
fn the_end_of_a_scripts_first_launch_is_not_called_the_end_of_the_job() {
    let site = Site::cluster(2);
    if !build(&site, "mpich", "overlapping") {
        return;
    }
    let launch = "mpirun.mpich -n 2 ./overlapping 10";
    let script = format!("{launch}\n\"$RIPPLECAST_AGENT\" watch job > between\n{launch}\n");
    fs::write(site.path("job.sh"), script).unwrap();
    assert!(site.error("record --name job --spool s -- sh job.sh").contains("2 MPI jobs"));
    let said = fs::read_to_string(site.path("between")).unwrap();
    assert!(said.contains("later launch") && !said.contains("The job has ended"), "{said}");
}

#[test]
fn a_command_gets_the_first_look_as_data_and_its_failure_ends_nothing() {
    let site = Site::embedded();
    site.text("generate ring --name t --ranks 8 --steps 12 --stall rank=3,step=8,for=300ms");
    let watch = |on: &str| {
        let mut command = site.command(&format!("--json watch t --on {on} --exec"));
        let output = command.arg("cat >> alerts; echo mailed; exit 3").output().unwrap();
        let warned = String::from_utf8_lossy(&output.stderr).contains("--exec failed");
        let printed = succeeded("watch", output);
        (printed, fs::read_to_string(site.path("alerts")).unwrap_or_default(), warned)
    };
    let (_, alerts, warned) = watch("stuck,silent");
    assert_eq!((alerts.as_str(), warned), ("", false));
    let (printed, alerts, warned) = watch("fault,ended");
    assert_eq!((&alerts, warned), (&printed, true));
    assert_eq!(serde_json::from_str::<Value>(&alerts).unwrap()["findings"][0]["ranks"], json!([3]));
    assert!(site.error("watch t --on stuck").contains("--exec"));
}
