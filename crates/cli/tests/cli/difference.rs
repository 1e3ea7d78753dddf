//! Runs that simulate only what differs from the recording, against runs that simulate everything.

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Site, int};

const QUESTIONS: [&str; 7] = [
    "steps",
    "waits",
    "waits?steps=3..9",
    "heat-map",
    "heat-map?steps=5..6&nodes=2..17",
    "why?step=4",
    "why?step=8",
];

fn assert_same_as_dense(site: &Site, scenario: &str, run: &Value) {
    let dense = site.json(&format!("run {scenario} --partitions 3"));
    assert_eq!(dense["simulated_events"], int(&dense["events"]) * passes(&dense));
    assert_eq!(run["variants"], dense["variants"], "{scenario}");
    let client = site.client();
    for question in QUESTIONS {
        let [own, dense] = [run, &dense].map(|run| {
            let mut answer = client
                .get::<Value>(&format!("/v1/runs/{}/{question}", run["run"].as_str().unwrap()), &())
                .unwrap();
            answer["run"].take();
            answer
        });
        assert!(own == dense, "{scenario}: {question} differs");
    }
}

fn passes(run: &Value) -> i64 {
    run["variants"].as_array().unwrap().len().div_ceil(ripplecast_sim::MAX_VARIANTS) as i64
}

#[test]
fn a_local_change_reads_few_tiles_and_gives_the_dense_runs_answers_through_a_crash() {
    let site = Site::cluster(3);
    site.json("generate ocean --name sea --ranks 4096 --steps 12 --seed 3");
    // Model costs need the whole of every tile.
    let graph_bytes = int(&site.json("run sea --costs model")["effort"]["tile_bytes"]);
    for (scenario, part) in
        [("sea --jitter node=17,share=2%", 6), ("sea --slow-compute rank=600,by=-30%", 25)]
    {
        let run = site.json(&format!("run {scenario}"));
        assert_ne!(run["digest"], site.json("wait sea")["digest"]);
        assert_same_as_dense(&site, scenario, &run);
        assert!(int(&run["effort"]["tile_bytes"]) * part < graph_bytes, "{run}");
        assert!(int(&run["simulated_events"]) * 6 < int(&run["events"]), "{run}");
    }

    // With no collective to stop it, the wave from one slow rank covers everyone.
    site.json("generate split --name wide --ranks 512 --steps 11 --seed 3");
    let wide = "wide --slow-compute rank=70,by=400%";
    let run = site.json(&format!("run {wide}"));
    assert!(int(&run["simulated_events"]) * 2 > int(&run["events"]), "{run}");
    assert_same_as_dense(&site, wide, &run);

    // A small change dies out there.
    let brief = "wide --delay rank=70,step=2,for=1us";
    let run = site.json(&format!("run {brief}"));
    assert!(int(&run["simulated_events"]) * 6 < int(&run["events"]), "{run}");
    assert_same_as_dense(&site, brief, &run);

    let long = [
        format!("{wide} --jitter rank=70,share=2% --seeds 9"),
        "sea --jitter node=17,share=2% --seeds 32".to_owned(),
    ];
    let going = long.each_ref().map(|scenario| site.json(&format!("run {scenario} --detach")));
    site.signal(1, Signal::KILL);
    for (scenario, run) in long.iter().zip(going) {
        let run = site.json(&format!("wait {}", run["run"].as_str().unwrap()));
        assert_same_as_dense(&site, scenario, &run);
    }
}
