//! The web view: `ripplecast ui`, and the pages in a real browser.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use ripplecast_api::{Client, ClientConfig, ErrorKind};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::support::{Site, int};

#[test]
fn ui_keeps_the_embedded_server_alive_and_its_key_opens_only_what_the_pages_need() {
    let site = Site::embedded();
    site.text("generate ring --name ring --ranks 8 --steps 10 --seed 1");
    assert!(site.error("ui rung").contains("the traces are: ring"));
    let mut ui = site.command("ui ring --step 3").stdout(Stdio::piped()).spawn().unwrap();
    let url = BufReader::new(ui.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let run = site.json("wait run-1")["permanent_id"].as_str().unwrap().to_owned();
    let (address, key) = url.split_once(&format!("/#/runs/{run}/why?step=3&key=")).unwrap();
    let with = |key: &str| Client::new(&ClientConfig::new(address, Some(key.into()))).unwrap();

    site.text("run ring --jitter share=2% --seeds 3 --sweep jitter.share=2%,20%");
    let query = [("steps", "2..9"), ("columns", "4")];
    let chart = with(key).get::<Value>("/v1/runs/run-2/step-chart", &query);
    let wrong_key = with("0").traces().map(drop);
    let token = with(key).post::<Value>("/v1/tokens", &json!({"admin": true}));
    let deleted = with(key).delete::<Value>("/v1/traces/ring");
    let export = with(key).get_bytes("/v1/runs/ring/export", &[("format", "csv")]);
    let refused = with(key).get_bytes("/v1/runs/ring/export", &[("steps", "99")]);
    let advice = with(key).post::<Value>("/v1/advise", &json!({"trace": "ring"}));
    kill_process(Pid::from_child(&ui), Signal::INT).unwrap();
    assert!(ui.wait().unwrap().success());

    assert_eq!(advice.unwrap(), site.json("advise ring"));
    assert_eq!(wrong_key.unwrap_err().kind, ErrorKind::Forbidden);
    assert_eq!(export.unwrap(), site.text("export ring --output -").as_bytes());
    assert_eq!(refused.unwrap_err().kind, ErrorKind::Invalid);
    assert!(token.is_err() && deleted.is_err());
    assert_eq!(site.json("traces")["traces"][0]["trace"], "ring");
    let chart = chart.unwrap();
    assert_eq!(chart["bands"][1]["value"], "20%");
    // Each seed alone gives the step times that the band must span.
    let seeds = [0, 1, 2].map(|seed| {
        let run = site.json(&format!("run ring --jitter share=20% --seed {seed}"));
        let steps = site.json(&format!("steps {} --steps 8..9", run["run"].as_str().unwrap()));
        (int(&steps["steps"][0]["duration_ns"]) + int(&steps["steps"][1]["duration_ns"])) / 2
    });
    assert_eq!(chart["bands"][1]["low_ns"][3], *seeds.iter().min().unwrap());
    assert_eq!(chart["bands"][1]["high_ns"][3], *seeds.iter().max().unwrap());
}

/// Runs a file of browser tests on the site that `start` gives.
fn browse(file: &str, start: impl FnOnce() -> Site) {
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let runs = |tool| Command::new(tool).arg("--version").output().is_ok();
    if !(runs("node")
        && runs("chromium")
        && here.join("../../node_modules/playwright-core").exists())
    {
        let need = "this needs node and chromium on the path, and `npm ci`";
        assert!(std::env::var("CI").as_deref() != Ok("true"), "{need}");
        return eprintln!("skipped: {need}");
    }
    let site = start();
    let (binary, mut node) = (site.command(""), Command::new("node"));
    node.envs(binary.get_envs().filter_map(|(name, value)| Some((name, value?))));
    node.env("RIPPLECAST", binary.get_program()).current_dir(site.path(""));
    node.envs(site.cluster.as_ref().map(|cluster| ("SERVERS", cluster["servers"].to_string())));
    node.arg("--test-reporter=spec").arg(here.join("tests/browser").join(file));
    let output = node.output().unwrap();
    let said = [output.stdout, output.stderr].concat();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&said));
}

#[test]
fn every_view_works_in_chromium() {
    browse("views.mjs", || Site::cluster(3));
}

#[test]
fn the_pages_show_true_figures_of_the_run_that_they_name() {
    browse("figures.mjs", Site::embedded);
}

#[test]
fn the_pages_and_reports_lead_with_the_diagnosis() {
    browse("diagnosis.mjs", || Site::cluster(3));
}

#[test]
fn the_pages_look_inside_ranks() {
    let site = Site::cluster(3);
    if crate::record::inside::record_examples(&site) {
        browse("inside.mjs", || site);
    }
}

#[test]
fn the_pages_look_across_jobs() {
    browse("jobs.mjs", || Site::cluster(3));
}

#[test]
fn the_form_runs_only_what_was_asked_for() {
    browse("form.mjs", Site::embedded);
}

#[test]
fn a_pages_figures_are_those_of_what_it_shows() {
    browse("truths.mjs", || Site::cluster(2));
}

#[test]
fn the_pages_are_true_of_every_group_and_state() {
    browse("states.mjs", Site::embedded);
}

#[test]
fn the_pages_keep_the_readers_place_and_work_a_second_time() {
    browse("again.mjs", Site::embedded);
}

#[test]
fn no_view_is_a_dead_end() {
    browse("ways.mjs", Site::embedded);
}

#[test]
fn the_pages_say_when_tokens_and_servers_have_gone() {
    browse("outages.mjs", || Site::cluster(4));
}

#[test]
fn the_pages_work_over_tls_and_through_the_loss_of_a_server() {
    browse("links.mjs", || Site::cluster(3));
}
