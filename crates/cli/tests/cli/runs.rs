//! Runs on real servers against the engine's oracle, and what they take over from the recording.

#[path = "../../../sim/tests/sim/oracle.rs"]
mod oracle;

use ripplecast_sim::MemoryGraph;
use ripplecast_synth::{Pattern, Spec};
use rustix::process::Signal;

use crate::plans::{self, run_as_planned};
use crate::support::{Site, eventually, int};

#[test]
fn a_cluster_gives_the_oracles_digest() {
    let site = Site::cluster(8);
    for pattern in [Pattern::Ocean, Pattern::Coupled] {
        site.json(&format!("generate {pattern} --name {pattern} --ranks 96 --steps 8 --seed 3"));
        let built =
            ripplecast_graph::build_in_memory(&Spec::new(pattern, 96, 8, 3).in_memory()).unwrap();
        let graph = MemoryGraph::encoded(built.plan, built.tiles);
        let ways = [(1, "ahead"), (2, "ordered"), (7, "ahead"), (64, "ordered"), (7, "ordered")];
        for (case, (partitions, protocol)) in oracle::Case::all().iter().zip(ways.iter().cycle()) {
            let oracle::Replayed { digest, phase_ends: ends, .. } = oracle::replay(&graph, case);
            for how in [String::new(), format!("--partitions {partitions} --protocol {protocol}")] {
                let run = site.json(&format!("run {pattern} {} {how}", case.scenario()));
                let found = (run["digest"].as_str().unwrap(), int(&run["total_ns"]));
                assert_eq!(found, (&*digest.to_string(), ends[ends.len() - 1]), "{case:?} {how}");
            }
        }
    }
}

#[test]
fn the_default_plan_of_a_large_job_uses_several_groups_and_goes_on_without_a_paused_member() {
    let site = plans::cluster("--servers 8 --threads 4", 0);
    site.json("generate ocean --name t --ranks 8192 --steps 12");
    // The noise keeps one clock here, so whether it gets one group or trials depends on the round trip.
    let plans = [("--slow-comm by=9%", 5), ("--jitter share=2% --noise-clock exact", 4)];
    let runs = plans.map(|(flags, servers)| {
        let run = format!("run t {flags}");
        let planned = run_as_planned(&site, &run, |run| {
            int(&run["servers"]) >= servers
                && int(&run["partitions"]) >= 4
                && int(&run["data_messages"]) > 0
        });
        let alone = site.json(&format!("{run} --partitions 1"));
        assert_eq!(planned["digest"], alone["digest"]);
        (run, alone)
    });
    for (run, alone) in runs {
        site.signal(3, Signal::STOP);
        let hit = site.json(&format!("{run} --fresh"));
        site.signal(3, Signal::CONT);
        assert_eq!(hit["digest"], alone["digest"]);
    }
}

#[test]
fn a_one_off_delay_replays_only_its_own_segments() {
    let site = Site::embedded();
    site.json("generate ocean --name t --ranks 1024 --steps 60");
    let delay = "run t --delay rank=7,step=31,for=300ms";
    let (brief, whole) = (site.json(delay), site.json(&format!("{delay} --partitions 2")));
    assert_eq!(brief["digest"], whole["digest"]);
    assert_eq!(whole["simulated_events"], whole["events"]);
    // A segment here has four steps, and the last allreduce of step 31 ends in the next one.
    assert!(int(&brief["simulated_events"]) * 7 < int(&brief["events"]), "{brief}");
    for (question, field) in
        [("steps {}", "steps"), ("waits {}", "ranks"), ("why {} --step 31", "origin")]
    {
        let [brief, whole] = [&brief, &whole]
            .map(|run| site.json(&question.replace("{}", run["run"].as_str().unwrap())));
        assert!(!whole[field].is_null());
        assert_eq!(brief[field], whole[field], "{question}");
    }
}

#[test]
fn passes_that_go_side_by_side_give_each_seed_its_own_runs_result() {
    let site = Site::cluster(2);
    site.json("generate coupled --name t --ranks 64 --steps 6");
    let variants =
        |flags: &str| site.json(&format!("run t --jitter share=5% {flags}"))["variants"].take();
    let together = variants("--seeds 18 --partitions 3");
    assert_eq!(variants("--seeds 18 --partitions 2 --protocol ordered"), together);
    for at in [0, 9, 17] {
        assert_eq!(variants(&format!("--seed {}", together[at]["seed"]))[0], together[at]);
    }
}

#[test]
fn a_list_gives_each_runs_mean_over_its_seeds_and_the_ends_of_a_sweep() {
    let site = Site::embedded();
    site.text("generate ring --name ring --ranks 8 --steps 10 --seed 1");
    let seeds = site.json("run ring --jitter share=5%,detour=2ms --seeds 4");
    let sweep = site.json("run ring --sweep slow-compute.by=50%,10%");
    let percent =
        |mean: &serde_json::Value| format!("{:+.2}%", mean["change_percent"].as_f64().unwrap());
    let spread = |run: &serde_json::Value, at: usize| percent(&run["spread"][at]["mean_step"]);
    let (list, first) = (site.text("runs"), percent(&seeds["against_recording"]["mean_step"]));
    assert!(list.contains(&spread(&seeds, 0)) && !list.contains(&first), "{list}");
    assert!(list.contains(&format!("{} to {}", spread(&sweep, 1), spread(&sweep, 0))), "{list}");
}

/// How many of the cluster's threads have a name that starts so.
fn threads(site: &Site, name: &str) -> usize {
    let servers = site.cluster.as_ref().unwrap()["servers"].as_array().unwrap().iter();
    let tasks =
        servers.flat_map(|it| std::fs::read_dir(format!("/proc/{}/task", it["pid"])).unwrap());
    let names =
        tasks.filter_map(|task| std::fs::read_to_string(task.ok()?.path().join("comm")).ok());
    names.filter(|own| own.starts_with(name)).count()
}

#[test]
fn a_cancelled_run_gives_its_threads_back_from_the_middle_of_one_piece_of_work() {
    let site = Site::cluster(2);
    site.json("generate ocean --name t --ranks 512 --steps 8");
    // Two fine sources cut into each other, so each of these hours takes billions of steps.
    let long = "--delay rank=0..15,for=60min --jitter rank=0..15,share=40%,detour=1us \
                --jitter rank=0..15,share=40%,period=3us";
    for how in ["", "--partitions 4", "--partitions 2 --protocol ordered", "--costs model"] {
        let run = site.json(&format!("run t {long} {how} --detach"));
        eventually("the run has threads", || threads(&site, "partition") > 0);
        std::thread::sleep(std::time::Duration::from_millis(300));
        assert_eq!(
            site.json(&format!("cancel {}", run["run"].as_str().unwrap()))["state"],
            "cancelled"
        );
        eventually("its threads have ended", || threads(&site, "partition") == 0);
    }
    assert_eq!(site.json("run t --jitter share=2%")["state"], "published");
}

#[test]
fn noise_is_refused_where_its_sources_together_may_leave_a_rank_no_time() {
    let site = Site::embedded();
    site.json("generate ocean --name t --ranks 16 --steps 4");
    let both = |[a, b]: [&str; 2]| {
        format!("run t --jitter share=60%,period=1ms{a} --jitter share=60%,period=1ms{b}")
    };
    for selectors in [["", ""], [",rank=0..3", ",rank=3..7"], [",step=1", ",region=halo"]] {
        assert!(site.error(&format!("{} --detach", both(selectors))).contains("over 99%"));
    }
    assert!(site.error(&format!("run t {}", "--jitter share=90% ".repeat(3))).contains("over 99%"));
    for selectors in [[",rank=0..3", ",rank=4..7"], [",step=1", ",step=2"]] {
        site.json(&both(selectors));
    }
}

#[test]
fn a_run_submitted_before_the_as_recorded_one_has_ended_is_a_difference_with_all_its_figures() {
    let site = Site::cluster(2);
    let (client, mut made) = (site.client(), serde_json::Value::Null);
    let request = serde_json::json!({
        "trace": "t", "scenario": { "delay": "rank=7,step=31,for=300ms" }
    });
    std::thread::scope(|scope| {
        let import = scope.spawn(|| site.json("generate ocean --name t --ranks 1024 --steps 60"));
        while made.is_null() {
            let is_late = import.is_finished();
            let reply = client.post("/v1/runs", &request);
            made = if is_late { reply.unwrap() } else { reply.unwrap_or_default() };
        }
    });
    let run = site.json(&format!("wait {}", made["run"].as_str().unwrap()));
    assert!(!run["against_recording"].is_null(), "{run}");
    assert!(int(&run["simulated_events"]) * 7 < int(&run["events"]), "{run}");
}

#[test]
fn servers_that_join_later_take_part_in_a_stored_traces_runs() {
    let mut site = Site::cluster(3);
    site.json("generate ocean --name t --ranks 512 --steps 400 --seed 4");
    let each = ["--jitter share=2%", "--jitter node=3,share=2%", "--slow-comm by=9%"];
    let before = each.map(|flags| site.json(&format!("run t {flags}")));
    site.up(6);
    let run = |flags: &str| site.json(&format!("run t {flags} --fresh"));
    let is_spread = || {
        run(each[0]);
        let logs = (0..6).map(|at| site.data(at).with_extension("log"));
        logs.flat_map(std::fs::read_to_string).any(|log| log.contains("build::spread"))
    };
    eventually("the trace was spread", is_spread);
    // The noise keeps one clock here, so only the last run has a segment for every server.
    eventually("all servers took part", || run(each[2])["servers"] == 6);
    for fault in [None, Some((4, Signal::STOP)), Some((4, Signal::KILL)), Some((1, Signal::KILL))] {
        fault.inspect(|&(server, signal)| site.signal(server, signal));
        for (flags, before) in each.iter().zip(&before) {
            assert_eq!(run(flags)["digest"], before["digest"], "{flags} after {fault:?}");
        }
    }
}
