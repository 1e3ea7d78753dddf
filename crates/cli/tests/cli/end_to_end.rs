//! A trace goes in, and both questions get right answers, on any number of servers.

use serde_json::Value;

use crate::support::{Site, int};

const PATTERNS: [&str; 5] = ["ocean", "solver", "split", "coupled", "hotspot"];
const SCENARIOS: [&str; 4] = [
    "--jitter node=1,share=2% --seed 5",
    "--slow-comm region=halo,by=20%",
    "--slow-compute rank=17,by=50% --balance rank=8..",
    "--delay rank=7,step=2,for=300ms",
];

fn durations(site: &Site, run: &Value) -> Vec<i64> {
    let steps = site.json(&format!("steps {}", run.as_str().unwrap()));
    assert_eq!(&steps["run"], run);
    steps["steps"].as_array().unwrap().iter().map(|step| int(&step["duration_ns"])).collect()
}

#[test]
fn a_real_ocean_model_s_stall_is_found_on_eight_servers() {
    let site = Site::cluster(8);
    if !site.link_shared_trace("mitgcm-12-stall") {
        return;
    }
    let trace = site.json("import mitgcm-12-stall --name m --step-region forward_step_");
    assert_eq!((int(&trace["ranks"]), int(&trace["nodes"]), int(&trace["steps"])), (12, 1, 12));
    assert_eq!(
        (int(&trace["health"]["messages"]), int(&trace["health"]["unmatched"])),
        (80_640, 0)
    );

    let why = site.json("why m --step 8");
    assert_eq!(why["run"], trace["run"]);
    assert_eq!((int(&why["origin"]["rank"]), int(&why["origin"]["step"])), (7, 8));
    assert!((295_000_000..305_000_000).contains(&int(&why["origin"]["excess_ns"])), "{why}");
    assert_eq!(why["chain"].as_array().unwrap().last().unwrap()["rank"], 7);
    assert_eq!(site.json("stalls m")["stalls"][0]["origin"]["rank"], 7);
    assert_eq!(site.json("why m --step 5")["origin"], Value::Null);

    let top = &site.json("diagnose m")["findings"][0];
    assert_eq!((top["kind"].as_str(), int(&top["ranks"][0])), (Some("stall"), 7));
    let flags = top["scenario"].as_array().unwrap().iter().map(|word| word.as_str().unwrap());
    let mend = format!("run m {}", Vec::from_iter(flags).join(" "));
    let change = &site.json(&mend)["against_recording"]["total"]["change_ns"];
    assert_eq!(-int(change), int(&top["gain_ns"]));

    let without = site.json("run m --remove-stall step=8");
    let saved_ns = -int(&without["against_recording"]["total"]["change_ns"]);
    assert!((290_000_000..305_000_000).contains(&saved_ns), "{without}");
}

#[test]
fn digests_depend_on_neither_partitions_nor_protocol_nor_servers() {
    let (one, eight) = (Site::embedded(), Site::cluster(8));
    for (pattern, scenario) in PATTERNS.iter().zip(SCENARIOS.iter().cycle()) {
        let generate = format!("generate {pattern} --name {pattern} --ranks 96 --steps 4 --seed 3");
        one.json(&generate);
        // The parts come out of order, and the last one seals the trace.
        assert_eq!(eight.json(&format!("{generate} --part 1/2"))["state"], "uploading");
        assert_eq!(eight.json(&format!("{generate} --part 0/2"))["state"], "ready");

        let recorded = one.json(&format!("run {pattern}"));
        assert_eq!(eight.json(&format!("run {pattern}"))["digest"], recorded["digest"]);
        let expected = one.json(&format!("run {pattern} {scenario}"));
        assert_ne!(expected["digest"], recorded["digest"]);
        for (partitions, protocol) in [(1, "ahead"), (2, "ordered"), (7, "ahead"), (64, "ordered")]
        {
            let run = eight.json(&format!(
                "run {pattern} {scenario} --partitions {partitions} --protocol {protocol} --fresh"
            ));
            assert_eq!(run["state"], "published");
            assert_eq!(run["partitions"], partitions, "{pattern}");
            assert_eq!(int(&run["data_messages"]) > 0, partitions > 1, "{run}");
            assert_eq!(
                (&run["digest"], &run["total_ns"]),
                (&expected["digest"], &expected["total_ns"]),
                "{pattern}"
            );
        }
    }
}

#[test]
fn a_delay_predicts_the_trace_generated_with_that_stall() {
    let site = Site::embedded();
    for pattern in PATTERNS {
        let generate = format!("generate {pattern} --ranks 64 --steps 5 --seed 8");
        let calm = site.json(&format!("{generate} --name {pattern}"));
        let stalled =
            site.json(&format!("{generate} --name {pattern}+ --stall rank=7,step=2,for=300ms"));
        let predicted = site.json(&format!("run {pattern} --delay rank=7,step=2,for=300ms"));

        let real_ns = int(&stalled["total_ns"]) - int(&calm["total_ns"]);
        assert!(real_ns > 100_000_000, "{pattern}: the stall cost {real_ns} ns");
        let steps =
            durations(&site, &predicted["run"]).into_iter().zip(durations(&site, &stalled["run"]));
        for (predicted_ns, true_ns) in
            steps.chain([(int(&predicted["total_ns"]), int(&stalled["total_ns"]))])
        {
            assert!(
                (predicted_ns - true_ns).abs() <= real_ns / 100,
                "{pattern}: {predicted_ns} for {true_ns}"
            );
        }
        assert_eq!(
            site.json(&format!("why {pattern}+ --step 2"))["origin"]["rank"],
            7,
            "{pattern}"
        );
    }
}

#[test]
fn an_exported_table_comes_back_to_the_nanosecond() {
    let site = Site::embedded();
    for pattern in PATTERNS {
        let trace = site
            .json(&format!("generate {pattern} --name {pattern} --ranks 32 --steps 2 --seed 1"));
        site.text(&format!("export {pattern} --format csv --output first.csv"));
        let again = site.json(&format!("import first.csv --name {pattern}2"));
        assert_eq!((&again["events"], &again["total_ns"]), (&trace["events"], &trace["total_ns"]));
        let digest = |name: &str| site.json(&format!("run {name} --fresh"))["digest"].clone();
        assert_eq!(digest(pattern), digest(&format!("{pattern}2")), "{pattern}");
        let rows = |text: String| {
            let mut rows: Vec<_> = text.lines().map(String::from).collect();
            rows.sort();
            rows
        };
        let first = std::fs::read_to_string(site.path("first.csv")).unwrap();
        assert!(
            rows(first) == rows(site.text(&format!("export {pattern}2 --output -"))),
            "{pattern}"
        );
    }
}

#[test]
fn the_demo_finds_its_stall_and_leaves_nothing_behind() {
    let site = Site::embedded();
    std::fs::create_dir(site.path("tmp")).unwrap();
    let output = site.command("demo --ranks 100 --json").env("TMPDIR", site.path("tmp")).output();
    let demo: Value =
        serde_json::from_str(&crate::support::succeeded("demo", output.unwrap())).unwrap();
    assert_eq!(demo["why"]["origin"]["rank"], 40);
    for what_if in ["jitter", "slow_comm"] {
        assert!(int(&demo[what_if]["against_recording"]["total"]["change_ns"]) > 0, "{what_if}");
    }
    assert_eq!(std::fs::read_dir(site.path("tmp")).unwrap().count(), 0);
    assert!(!site.path("home").exists());
}
