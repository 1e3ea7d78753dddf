//! Runs whose one segment real servers share, by trials or timetables.

use rustix::process::Signal;
use serde_json::Value;

use crate::plans::{self, make_as_planned, run_as_planned};
use crate::support::{eventually, int};

const ONE_CLOCK: &str = "--jitter share=2%,pattern=periodic --noise-clock exact";

/// Tasks of one partition send no frames, so those are the ends of sweeps.
pub fn was_swept(run: &Value) -> bool {
    run["partitions"] == 1 && int(&run["effort"]["frames"]) > 1
}

#[test]
fn sweeps_in_turn_give_the_results_and_answers_of_one_partition() {
    let site = plans::cluster("--servers 4", 0);
    site.json("generate split --name t --ranks 96 --steps 70 --seed 5");
    for flags in [
        ONE_CLOCK.to_owned(),
        format!("{ONE_CLOCK} --slow-comm by=13% --slow-compute by=7% --seeds 2"),
        format!("{ONE_CLOCK} --slow-compute by=7% --delay rank=9,step=4..20,for=3s"),
    ] {
        let run = format!("run t {flags}");
        let runs =
            [run_as_planned(&site, &run, was_swept), site.json(&format!("{run} --partitions 1"))];
        assert!(!was_swept(&runs[1]), "{}", runs[1]);
        assert_eq!(runs[0]["variants"], runs[1]["variants"], "{flags}");
        for (question, field) in [("steps {}", "steps"), ("waits {} --steps 11..17", "ranks")] {
            let [swept, alone] = (runs.each_ref())
                .map(|run| site.json(&question.replace("{}", run["run"].as_str().unwrap())));
            assert!(!alone[field].is_null());
            assert_eq!(swept[field], alone[field], "{question} after {flags}");
        }
    }
}

#[test]
fn sweeps_in_turn_go_on_without_servers_that_are_paused_or_killed() {
    let site = plans::cluster("--servers 5", 0);
    site.json("generate split --name t --ranks 96 --steps 90 --seed 6");
    let alone = site.json(&format!("run t {ONE_CLOCK} --partitions 1"));
    let submit = || site.json(&format!("run t {ONE_CLOCK} --fresh --detach"));
    let wait = |run: Value| site.json(&format!("wait {}", run["run"].as_str().unwrap()));
    let beside_pause = |line: &str| {
        eventually("all servers are up", || site.json("cluster status")["healthy"] == true);
        site.signal(2, Signal::STOP);
        let run = site.json(line);
        site.signal(2, Signal::CONT);
        run
    };
    let without = make_as_planned(&site, &format!("run t {ONE_CLOCK}"), beside_pause, |run| {
        was_swept(run) && int(&run["servers"]) > 1
    });
    assert_eq!(without["digest"], alone["digest"]);
    for (server, signal) in [(3, Signal::STOP), (4, Signal::KILL)] {
        let run = submit();
        site.signal(server, signal);
        assert_eq!(wait(run)["digest"], alone["digest"], "{signal:?}");
        site.signal(3, Signal::CONT);
    }
}

#[test]
fn sweeps_under_random_noise_on_the_clock_give_the_same_digest_through_faults() {
    // With no delay the servers would split the ranks.
    let site = plans::cluster("--servers 10 --threads 1", 2000);
    site.json("generate split-uncut --name t --ranks 16384 --steps 1 --seed 7");
    let flags = "--jitter share=2% --noise-clock exact --slow-compute by=7% --seeds 2";
    let alone = site.json(&format!("run t {flags} --partitions 1"));
    let submit = || site.json(&format!("run t {flags} --fresh --detach"));
    let wait = |run: Value| site.json(&format!("wait {}", run["run"].as_str().unwrap()));
    let whole = run_as_planned(&site, &format!("run t {flags}"), was_swept);
    assert_eq!(whole["variants"], alone["variants"]);
    for (server, signal) in [(3, Signal::STOP), (4, Signal::KILL)] {
        let run = submit();
        site.signal(server, signal);
        assert_eq!(wait(run)["variants"], alone["variants"], "{signal:?}");
        site.signal(3, Signal::CONT);
    }
}

#[test]
fn timetables_give_the_same_digest_through_faults() {
    // Only with so many cores do timetables pay.
    let site = plans::cluster("--servers 5 --threads 4", 2000);
    site.json("generate ocean --name t --ranks 4096 --steps 60 --seed 8");
    let wait = |run: Value| site.json(&format!("wait {}", run["run"].as_str().unwrap()));
    for (ranks, server, signal) in [("node=17,", 3, Signal::STOP), ("", 4, Signal::KILL)] {
        let run = format!("run t --jitter {ranks}share=2%,pattern=periodic");
        // Several servers shared its one segment, and neither swept nor sent each other frames.
        let shared = run_as_planned(&site, &run, |run| {
            int(&run["partitions"]) <= 4
                && int(&run["servers"]) > 2
                && run["effort"]["frame_bytes"] == 0
        });
        let alone = site.json(&format!("{run} --partitions 1"));
        let is_difference = 4 * int(&shared["simulated_events"]) < int(&shared["events"]);
        assert_eq!(is_difference, !ranks.is_empty(), "{shared}");
        assert_eq!(shared["digest"], alone["digest"]);
        let again = site.json(&format!("{run} --fresh --detach"));
        site.signal(server, signal);
        assert_eq!(wait(again)["digest"], alone["digest"], "{signal:?}");
        site.signal(3, Signal::CONT);
    }
}

#[test]
fn pruned_sweeps_give_the_same_digest_through_faults() {
    // Only with so many cores does a run wait for its sweeps.
    let site = plans::cluster("--servers 5 --threads 4", 2000);
    site.json("generate ocean --name t --ranks 4096 --steps 60 --seed 8");
    // So many detours have no timetables.
    let detours = (0..10_000).map(|at| format!("{}ms,1ms\n", at * 50));
    std::fs::write(site.path("detours.csv"), String::from_iter(detours)).unwrap();
    let wait = |run: Value| site.json(&format!("wait {}", run["run"].as_str().unwrap()));
    for (ranks, server, signal) in [("node=17,", 3, Signal::STOP), ("", 4, Signal::KILL)] {
        let run = format!("run t --jitter {ranks}file=detours.csv,period=500s");
        let swept = run_as_planned(&site, &run, |run| {
            int(&run["partitions"]) <= 4 && int(&run["effort"]["frames"]) > 1
        });
        let alone = site.json(&format!("{run} --partitions 1"));
        assert_eq!(swept["digest"], alone["digest"]);
        let again = site.json(&format!("{run} --fresh --detach"));
        site.signal(server, signal);
        assert_eq!(wait(again)["digest"], alone["digest"], "{signal:?}");
        site.signal(3, Signal::CONT);
    }
}

#[test]
fn sweeps_that_cannot_be_pruned_give_the_same_digest_through_faults() {
    let site = plans::cluster("--servers 5 --threads 16", 2000);
    site.json("generate hotspot --name t --ranks 128 --steps 1000 --seed 10");
    let wait = |run: Value| site.json(&format!("wait {}", run["run"].as_str().unwrap()));
    let run = "run t --jitter share=20%,pattern=periodic";
    let swept = run_as_planned(&site, run, was_swept);
    let alone = site.json(&format!("{run} --partitions 1"));
    assert_eq!(swept["digest"], alone["digest"]);
    for (server, signal) in [(3, Signal::STOP), (4, Signal::KILL)] {
        let again = site.json(&format!("{run} --fresh --detach"));
        site.signal(server, signal);
        assert_eq!(wait(again)["digest"], alone["digest"], "{signal:?}");
        site.signal(3, Signal::CONT);
    }
}

#[test]
fn rounds_without_noise_give_the_same_results_through_faults() {
    // Only with so many cores do they pay.
    let site = plans::cluster("--servers 6 --threads 5", 2000);
    site.json("generate coupled --name t --ranks 512 --steps 700 --seed 9");
    let wait = |run: Value| site.json(&format!("wait {}", run["run"].as_str().unwrap()));
    for (flags, server, signal) in [
        ("--slow-comm region=halo --sweep slow-comm.by=13%,900%", 3, Signal::STOP),
        ("--slow-compute node=2,by=7%", 4, Signal::KILL),
    ] {
        let run = format!("run t {flags}");
        // Several servers shared its one segment, and neither swept nor sent each other frames.
        let is_shared = |run: &Value| int(&run["servers"]) > 3 && run["effort"]["frames"] == 0;
        let runs =
            [run_as_planned(&site, &run, is_shared), site.json(&format!("{run} --partitions 1"))];
        assert_eq!(runs[0]["variants"], runs[1]["variants"], "{flags}");
        for (question, field) in [("steps {}", "steps"), ("waits {} --steps 311..347", "ranks")] {
            let [shared, alone] = (runs.each_ref())
                .map(|run| site.json(&question.replace("{}", run["run"].as_str().unwrap())));
            assert!(!alone[field].is_null());
            assert_eq!(shared[field], alone[field], "{question} after {flags}");
        }
        let again = site.json(&format!("run t {flags} --fresh --detach"));
        site.signal(server, signal);
        assert_eq!(wait(again)["variants"], runs[1]["variants"], "{signal:?}");
        site.signal(3, Signal::CONT);
    }
}

#[test]
fn rounds_give_the_same_results_under_random_noise_and_through_faults() {
    let site = plans::cluster("--servers 11 --threads 1", 2000);
    site.json("generate ocean --name ocean --ranks 4096 --steps 60 --seed 8");
    site.json("generate coupled --name coupled --ranks 512 --steps 300 --seed 9");
    let wait = |run: Value| site.json(&format!("wait {}", run["run"].as_str().unwrap()));
    for (run, server, signal) in [
        ("run ocean --jitter node=17,share=2%", 3, Signal::STOP),
        ("run coupled --jitter share=2% --seeds 2", 3, Signal::STOP),
        (
            "run coupled --jitter share=9%,region=halo,step=1.. --jitter node=2,share=2%",
            4,
            Signal::KILL,
        ),
        ("run ocean --jitter share=20%", 5, Signal::KILL),
    ] {
        // Several servers shared its one segment, and neither swept nor sent each other frames.
        let is_shared = |run: &Value| int(&run["servers"]) > 3 && run["effort"]["frames"] == 0;
        let others = ["--partitions 1", "--protocol ordered"];
        let [alone, ordered] = others.map(|how| site.json(&format!("{run} {how}")));
        let runs = [run_as_planned(&site, run, is_shared), alone];
        let is_difference = 4 * int(&runs[0]["simulated_events"]) < int(&runs[0]["events"]);
        assert_eq!(is_difference, run.contains("node=17"), "{}", runs[0]);
        assert_eq!(
            [&runs[0]["variants"], &ordered["variants"]],
            [&runs[1]["variants"]; 2],
            "{run}"
        );
        for (question, field) in
            [("why {} --step 41", "excess_ns"), ("waits {} --steps 31..47", "ranks")]
        {
            let [shared, alone] = (runs.each_ref())
                .map(|run| site.json(&question.replace("{}", run["run"].as_str().unwrap())));
            assert!(!alone[field].is_null(), "{alone}");
            assert_eq!(shared[field], alone[field], "{question} after {run}");
        }
        let again = site.json(&format!("{run} --fresh --detach"));
        site.signal(server, signal);
        assert_eq!(wait(again)["variants"], runs[1]["variants"], "{signal:?}");
        site.signal(3, Signal::CONT);
    }
}
