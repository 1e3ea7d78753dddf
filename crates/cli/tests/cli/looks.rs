//! `watch` and `/metrics` on a wide job that has run for a while.

use std::process::{Child, Stdio};

use ripplecast_api::Client;
use ripplecast_api::upload::Uploader;
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{Chunk, ChunkBody, ChunkSink, Nanos, RankId, Step};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::private::User;
use crate::support::{Site, eventually, int};

/// It plays until it is dropped. Rank 0 is slow from step 60 on, which is before the paced steps.
struct Playing(Child);

impl Playing {
    fn start(site: &Site) -> Self {
        let slow = (60..600).map(|step| format!(" --stall rank=0,step={step},for=40ms"));
        let line = "generate ocean --name t --ranks 512 --steps 600 --pace-last 200s";
        let mut command = site.command(&(line.to_owned() + &String::from_iter(slow)));
        let playing = Self(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
        eventually("it has begun", || site.text("traces").contains("uploading"));
        playing
    }
}

impl Drop for Playing {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

fn faults(reply: &Value) -> Value {
    let findings = reply["findings"].as_array().unwrap().iter();
    let faults = findings
        .filter(|it| !["imbalance", "communication"].map(Value::from).contains(&it["kind"]));
    faults.map(|it| json!([it["kind"], it["ranks"], it["region"]])).collect()
}

fn look_after(site: &Site, step: i64) -> Value {
    let mut look = Value::Null;
    eventually("later steps are judged", || {
        look = site.json("watch t --once");
        println!("{} {}", look["answer"], look["notes"]);
        look["step"].as_i64() > Some(step)
    });
    look
}

fn gauge(client: &Client, query: &str, name: &str) -> Option<f64> {
    let text =
        String::from_utf8(client.get_bytes(&format!("/metrics{query}"), &()).unwrap()).unwrap();
    let line = text.lines().find_map(|it| it.strip_prefix("ripplecast_")?.strip_prefix(name))?;
    Some(line.trim().parse().unwrap())
}

#[test]
fn looks_make_no_trace_find_what_diagnose_does_and_go_on_without_any_one_server() {
    let mut site = Site::cluster(3);
    let _job = Playing::start(&site);
    let first = look_after(&site, 120);
    let mut look = look_after(&site, int(&first["step"]));
    assert_eq!(faults(&look), json!([["slow", [0], "momentum"]]), "{look}");
    assert!(look["omitted"].is_array() && look["snapshot"].is_null(), "{look}");
    assert_eq!(look["trend"]["history"][0]["first_step"], 0);
    assert_eq!(gauge(&site.client(), "?jobs=none", "traces "), Some(1.));

    site.json("snapshot t --name s");
    let judged = &look["trend"]["judged"];
    let steps = format!("{}..{}", judged["first_step"], judged["last_step"]);
    let diagnosis = site.json(&format!("diagnose s --steps {steps}"));
    assert_eq!((faults(&diagnosis), &diagnosis["judged_ns"]), (faults(&look), &look["judged_ns"]));
    assert!(
        int(&diagnosis["lost_ns"]).abs_diff(int(&look["lost_ns"]))
            < int(&look["lost_ns"]) as u64 / 50
    );

    for server in 0..3 {
        site.signal(server, Signal::KILL);
        // The first may be of steps from before the kill.
        let since = look_after(&site, int(&look["step"]));
        look = look_after(&site, int(&since["step"]));
        assert_eq!(faults(&look), faults(&diagnosis), "{look}");
        site.up(3);
        // Until it has its copies again, the next kill would be a second fault, and uploads would wait.
        eventually("it has caught up", || site.json("cluster status")["healthy"] == true);
    }
}

#[test]
fn a_running_job_has_gauges_for_those_who_may_see_it_though_nobody_watches() {
    let site = Site::cluster(3);
    site.text("generate ring --name import --ranks 2 --steps 3 --part 0/2");
    let (_job, client) = (Playing::start(&site), site.client());
    let lost = || gauge(&client, "", r#"job_lost_ratio{trace="t"}"#);
    eventually("its slow rank shows", || lost().is_some_and(|ratio| (0.05..0.1).contains(&ratio)));
    let step_s = gauge(&client, "", r#"job_step_seconds{trace="t"}"#).unwrap();
    assert!((0.44..0.48).contains(&step_s), "{step_s}");
    let state = |state| gauge(&client, "", &format!(r#"job_state{{trace="t",state="{state}"}}"#));
    assert_eq!([state("running"), state("stuck")], [Some(1.), Some(0.)]);
    assert_eq!(gauge(&client, "", r#"job_state{trace="import""#), None);
    assert_eq!(gauge(&client, "?jobs=none", "job_"), None);

    let ana = User::new(&site, "--user ana --group sea");
    ana.json("generate ring --name own --ranks 2 --steps 3");
    site.client().get_bytes("/metrics?jobs=some", &()).unwrap_err();
    assert_eq!(gauge(&ana.client(), "", "traces "), Some(1.));
    assert_eq!(gauge(&ana.client(), "", "job_"), None);
}

/// Uploads a job of over 3 million events as `t`, and leaves it open. Some ranks take so many ms longer in some steps.
fn upload(site: &Site, is_marked: bool, stalls: impl IntoIterator<Item = (u32, u32, i64)>) {
    let stall = |spec: Spec, (rank, step, ms)| spec.with_stall(rank, step, ms * 1_000_000);
    let spec = stalls.into_iter().fold(Spec::new(Pattern::Ocean, 192, 400, 1), stall);
    let trace = spec.in_memory().saved_every(Nanos(5_000_000_000));
    let uploader = Uploader::new(site.client(), "t").running();
    uploader.begin(&trace.header()).unwrap();
    for chunk in (0..spec.ranks).flat_map(|rank| trace.chunks(RankId(rank))) {
        let mut body = ChunkBody::decode(&chunk.bytes).unwrap();
        body.step.iter_mut().filter(|_| !is_marked).for_each(|step| *step = Step::NONE);
        uploader.chunk(Chunk { bytes: body.encode(), ..chunk }).unwrap();
    }
    uploader.flush().unwrap();
}

fn look_that(site: &Site, query: &str, holds: impl Fn(&Value) -> bool) -> Value {
    let mut look = Value::Null;
    eventually("a look shows it", || {
        look = site.client().get(&format!("/v1/traces/t/watch{query}"), &()).unwrap();
        holds(&look)
    });
    look
}

#[test]
fn omitted_steps_have_the_lengths_that_a_snapshot_gives() {
    let site = Site::cluster(2);
    upload(&site, true, [(100, 5, 1000), (150, 160, 1000)]);
    site.json("snapshot t --name s");
    let steps = site.json("steps s")["steps"].take();
    look_that(&site, "", |look| {
        let history = look["trend"]["history"].as_array().into_iter().flatten();
        let before = [&look["trend"]["before"]].into_iter().filter(|it| !it.is_null());
        for span in history.clone().chain(before) {
            let own = int(&span["first_step"])..=int(&span["last_step"]);
            let sum_ns: i64 = own.clone().map(|it| int(&steps[it as usize]["duration_ns"])).sum();
            assert_eq!(int(&span["mean_step_ns"]), sum_ns / own.count() as i64, "{span}");
        }
        look["omitted"].is_array()
    });
}

#[test]
fn a_new_owner_finds_the_stall_that_came_after_a_watchers_last_step() {
    let site = Site::cluster(2);
    upload(&site, true, [(150, 160, 1000)]);
    // It begins to follow the job for somebody else.
    assert_eq!(faults(&look_that(&site, "", |look| look["step"] == 398)), json!([]));
    let look = look_that(&site, "?after_step=100", |look| faults(look) != json!([]));
    assert_eq!(faults(&look), json!([["stall", [150], "momentum"]]));
    let next = format!("?after_step={}", look["step"]);
    look_that(&site, &next, |look| look["step"] == 398 && faults(look) == json!([]));
    // A watcher that was away meanwhile still gets it.
    let late = look_that(&site, "?after_step=100", |look| look["step"] == 398);
    assert_eq!(faults(&late), faults(&look));
}

#[test]
fn a_wide_job_without_marks_needs_no_snapshot() {
    let site = Site::cluster(2);
    upload(&site, false, (350..400).map(|step| (7, step, 60)));
    let look = look_that(&site, "", |look| look["trend"].is_object());
    assert_eq!(faults(&look), json!([["slow", [7], "momentum"]]), "{look}");
    assert!(look["counts_rounds"] == true && look["omitted"].is_array(), "{look}");
    assert_eq!(gauge(&site.client(), "?jobs=none", "traces "), Some(1.));
    site.json("snapshot t --name s");
    let judged = &look["trend"]["judged"];
    let diagnosis =
        site.json(&format!("diagnose s --steps {}..{}", judged["first_step"], judged["last_step"]));
    assert_eq!((faults(&diagnosis), &diagnosis["judged_ns"]), (faults(&look), &look["judged_ns"]));
}
