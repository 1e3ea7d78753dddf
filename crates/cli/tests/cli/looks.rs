//! `watch` and `/metrics` on a wide job that has run for a while.

use std::process::{Child, Stdio};

use ripplecast_api::Client;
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
    let steps = format!("{}..{}", look["trend"]["judged"]["first_step"], look["step"]);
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
