//! After random use of the commands that store something, each question has the same answer in a restored home.

use serde_json::Value;

use super::restore;
use crate::support::Site;

const TOPOLOGIES: [&str; 2] = [
    "SwitchName=a Nodes=[0-1]\nSwitchName=b Nodes=[2-3]\nSwitchName=top Switches=a,b",
    "SwitchName=a Nodes=0\nSwitchName=b Nodes=[1-3]\nSwitchName=top Switches=a,b",
];
const GENERATE: &str = "generate ring --name NEW --ranks 8 --ranks-per-node 2 --steps 6";
/// Each is used once, in a random order, and may be refused. A trace's name stands for OLD, and a run's for RUN.
const COMMANDS: [&str; 20] = [
    "GENERATE --label build=v1 --step-length 60s",
    "GENERATE --stall rank=3,step=3,for=50ms --topology 1.conf",
    "export OLD --format csv -o t.csv",
    "import t.csv --name NEW --step-count 3 --topology 0.conf",
    "restep OLD --name NEW --step-count 3",
    "restep OLD --name NEW --step-length 10s",
    "restep OLD --name NEW --topology 1.conf",
    "restep OLD --name OLD --topology 0.conf",
    "snapshot OLD --name NEW",
    "run OLD --network switch=top,latency=+1ms",
    "run OLD --network switch=a,latency=+2ms",
    "run OLD --network switch=b,latency=+1ms,file=1.conf",
    "run OLD --place file=map",
    "run OLD --jitter share=2% --seeds 2",
    "run OLD --overlap region=halo",
    "run OLD --remove-stall step=3",
    "pin OLD",
    "nodes",
    "delete OLD",
    "delete RUN",
];

fn listed(site: &Site, what: &str) -> Vec<String> {
    let all = site.json(&format!("{what}s"));
    let each = all[format!("{what}s")].as_array().unwrap().iter();
    each.map(|entry| entry[what].as_str().unwrap().to_owned()).collect()
}

/// With a refusal's words for its answer.
fn answers(site: &Site) -> Vec<(String, Value)> {
    let (traces, runs) = (listed(site, "trace"), listed(site, "run"));
    let of_trace = |name: &String| {
        let switch = format!("run {name} --network switch=top,latency=+3ms --fresh");
        [format!("traces {name}"), format!("diff {} {name}", traces[0]), switch]
    };
    let of_run = |run| {
        ["wait", "steps", "waits", "stalls", "diagnose", "why --step 2"]
            .map(|verb| format!("{verb} {run}"))
    };
    let questions = runs.iter().flat_map(of_run).chain(traces.iter().flat_map(of_trace));
    let ask = |question: String| {
        let output = site.command(&format!("{question} --json")).output().unwrap();
        let answer = serde_json::from_slice(&output.stdout);
        let answer: Value =
            answer.unwrap_or_else(|_| String::from_utf8_lossy(&output.stderr).into());
        // A new run has a name and times of its own.
        let is_new_run = question.starts_with("run ") && output.status.success();
        (question, if is_new_run { answer["digest"].clone() } else { answer })
    };
    ["nodes".to_owned()].into_iter().chain(questions).map(ask).collect()
}

#[test]
fn each_question_has_the_same_answer_after_a_restore() {
    for seed in 0..2 {
        let site = Site::embedded();
        fastrand::seed(seed);
        (0..)
            .zip(TOPOLOGIES)
            .for_each(|(at, text)| std::fs::write(site.path(&format!("{at}.conf")), text).unwrap());
        std::fs::write(site.path("map"), "0\n1\n2\n3\n".repeat(2)).unwrap();
        site.json(&format!("{} --topology 0.conf", GENERATE.replace("NEW", "first")));
        site.json(&GENERATE.replace("NEW", "second"));
        let mut commands = Vec::from(COMMANDS);
        while !commands.is_empty() {
            let pick = |mut all: Vec<String>| all.swap_remove(fastrand::usize(..all.len()));
            let command = commands.swap_remove(fastrand::usize(..commands.len()));
            let command = command
                .replace("GENERATE", GENERATE)
                .replace("NEW", &format!("t{}", commands.len()));
            let command = command.replace("OLD", &pick(listed(&site, "trace")));
            let command = if command.contains("RUN") {
                command.replace("RUN", &pick(listed(&site, "run")))
            } else {
                command
            };
            let output = site.command(&command).output().unwrap();
            assert_ne!(output.status.code(), Some(2), "{command}: {output:?}");
        }
        site.json("backup backups");
        let (before, restored) = (answers(&site), Site::embedded());
        restore(&restored, &site.path("backups"));
        let after = answers(&restored);
        assert_eq!(after.len(), before.len(), "seed {seed}");
        before.iter().zip(&after).for_each(|(then, now)| assert_eq!(now, then, "seed {seed}"));
    }
}
