//! Seeds, sweeps, comparisons and tolerance.

use crate::support::{Site, int, succeeded};

fn sea() -> Site {
    let site = Site::embedded();
    site.json("generate ocean --name sea --ranks 64 --steps 6 --seed 2");
    site
}

#[test]
fn seeds_and_sweeps_agree_with_single_runs() {
    let site = sea();
    let total = |flags: &str| int(&site.json(&format!("run sea {flags}"))["total_ns"]);
    let singles = [3, 4, 5].map(|seed| total(&format!("--jitter share=5% --seed {seed}")));
    let spread = &site.json("run sea --jitter share=5% --seed 3 --seeds 3")["spread"][0]["total"];
    assert_eq!(int(&spread["min_ns"]), *singles.iter().min().unwrap());
    assert_eq!(int(&spread["max_ns"]), *singles.iter().max().unwrap());
    assert_eq!(int(&spread["mean_ns"]), singles.iter().sum::<i64>() / 3);

    let sweep = site.json("run sea --slow-compute rank=3 --sweep slow-compute.by=10%,50%");
    assert_eq!(sweep["spread"][1]["value"], "50%");
    assert_eq!(int(&sweep["spread"][1]["total"]["mean_ns"]), total("--slow-compute rank=3,by=50%"));

    let text = site.text("run sea --jitter share=5% --seed 3");
    for expected in ["mean step", "median step", "p99 step", "total", "detour", "run-"] {
        assert!(text.contains(expected), "{expected} is not in:\n{text}");
    }
}

#[test]
fn a_change_of_network_has_a_range_for_each_sweep_value() {
    let site = sea();
    let sweep = site.json("run sea --sweep network.latency=+10us,+50us");
    let single = site.json("run sea --network latency=+50us");
    assert_eq!(sweep["variants"].as_array().unwrap().len(), 2);
    assert_eq!(sweep["variants"][1]["range"], single["range"]);
    let [low, high] = [0, 1].map(|end| int(&single["range"]["total_ns"][end]));
    let change_ns = int(&single["against_recording"]["total"]["change_ns"]);
    assert!((low..=high).contains(&int(&single["total_ns"])) && high - low < change_ns / 2);
    assert!(site.text("run sea --network latency=+50us").contains("this trace allows give"));
    assert!(site.json("run sea --slow-comm by=20%")["range"].is_null());
}

#[test]
fn a_model_run_states_the_error_of_its_steps_and_answers_with_its_own_costs() {
    let site = sea();
    let run = site.json("run sea --costs model --jitter share=5%");
    let error = run["against_recording"]["mean_step"]["change_percent"].as_f64().unwrap();
    let stated = format!("mean step differs from the recording by {error:+.2}%");
    assert!(run["notes"].to_string().contains(&stated), "{run}");

    // Its steps are mostly communication, so its costs are far from the graph's.
    site.json("generate solver --name cg --ranks 64 --steps 4 --seed 2");
    let run = site.json("run cg --costs model");
    assert!(run["against_recording"]["mean_step"]["change_percent"].as_f64().unwrap().abs() < 0.5);
    // Detail that is simulated again is checked against the run's digests.
    site.json(&format!("why {} --step 2 --rank 3", run["run"].as_str().unwrap()));
}

fn import(site: &Site, rows: &str) {
    let header = "rank,node,step,op,region,start_ns,end_ns,peer,tag,comm,bytes,request";
    std::fs::write(site.path("job.csv"), format!("{header}\n{rows}")).unwrap();
    site.json("import job.csv --name job");
}

/// The same transfer takes 1, 1 and 4 ms in turn, which no costs explain.
#[test]
fn model_costs_that_miss_the_recording_are_refused_unless_the_user_gives_them() {
    let (site, mut now_ns, mut rows) = (Site::embedded(), 0, [String::new(), String::new()]);
    for step in 0..30 {
        let (sent_ns, end_ns) = (now_ns + 1000, now_ns + [1, 1, 4][step % 3] * 1_000_000);
        for (rank, rows) in rows.iter_mut().enumerate() {
            *rows += &format!("{rank},{rank},{step},compute,,{now_ns},{sent_ns},,,,,\n");
            *rows += &format!("{rank},{rank},{step},allreduce,,{sent_ns},{end_ns},,,0,131072,\n");
        }
        now_ns = end_ns;
    }
    import(&site, &rows.concat());
    let refusal = site.error("run job --costs model");
    assert!(refusal.contains("--loggp") && refusal.contains("--network"), "{refusal}");
    assert_eq!(site.json("runs")["runs"].as_array().unwrap().len(), 1, "only the recording");
    site.json("run job --costs model --loggp L=2us,o=500ns,G=0.1ns");
}

/// Rank 1 only waits for rank 0 in the step, so the later it leaves start-up, the shorter that is.
#[test]
fn a_step_that_a_longer_start_up_makes_shorter_is_given_beside_that() {
    let site = Site::embedded();
    import(
        &site,
        "0,0,,compute,,0,100000000,,,,,\n0,0,1,compute,,100000000,110000000,,,,,\n\
         0,0,1,send,,110000000,110001000,1,0,0,8,\n\
         1,0,,compute,,0,100000000,,,,,\n1,0,1,recv,,100000000,110002000,0,0,0,8,\n",
    );
    let line = "run job --slow-compute rank=1,by=5%";
    let against = &site.json(line)["against_recording"];
    let changes_ns = ["start_up", "mean_step", "total"].map(|it| int(&against[it]["change_ns"]));
    assert_eq!(changes_ns, [5_000_000, -5_000_000, 0]);
    assert!(site.text(line).contains("start-up from 100.0 ms to 105.0 ms"));
}

/// The root comes last to each scatter, so the trace does not show whether rank 2 passes on rank 3's share.
#[test]
fn a_delay_that_meets_an_open_edge_has_a_range_and_any_other_has_none() {
    let (site, mut rows) = (Site::embedded(), String::new());
    for (rank, step) in (0..4).flat_map(|rank| (0..2).map(move |step| (rank, step))) {
        let at_ms = [0, [20, 2, 2, 2][rank], 21, [22, 22, 22, 220][rank], 221];
        let ns = at_ms.map(|ms| (221 * step + ms) * 1_000_000);
        let (left_ns, own) = (ns[2] - 999_000, format!("{rank},0,{step}"));
        rows += &format!("{own},compute,away,{},{},,,,,\n", ns[0], ns[1]);
        rows += &format!("{own},scatter,,{},{left_ns},0,,0,8,\n", ns[1]);
        rows += &format!("{own},compute,after,{left_ns},{},,,,,\n", ns[3]);
        rows += &format!("{own},barrier,,{},{},,,0,,\n", ns[3], ns[4]);
    }
    import(&site, &rows);
    let range_ms = |flags: &str| {
        let run = site.json(&format!("run job {flags}"));
        let base_ns = int(&run["against_recording"]["total"]["base_ns"]);
        [0, 1].map(|end| (int(&run["range"]["total_ns"][end]) - base_ns) / 1_000_000)
    };
    assert_eq!(range_ms("--delay rank=2,region=away,for=100ms"), [0, 164]);
    assert_eq!(range_ms("--delay rank=2,region=away,for=100ms,step=1"), [0, 82]);
    assert_eq!(range_ms("--delay rank=0,region=away,for=100ms"), [200, 200]);
    assert!(site.json("run job")["range"].is_null());
}

#[test]
fn selectors_that_match_nothing_together_are_pointed_out() {
    let site = sea();
    for (flags, is_idle) in [
        ("--slow-comm region=halo,kind=collective,by=50%", true),
        ("--slow-comm region=halo,kind=p2p,by=50%", false),
        ("--fresh", false),
    ] {
        let text = site.text(&format!("run sea {flags}"));
        assert_eq!(text.contains("No event changed"), is_idle, "{text}");
    }
}

#[test]
fn a_file_says_the_same_as_flags_and_an_identical_run_is_reused() {
    let site = sea();
    let toml = "\u{feff}seed = 4\r\n[[jitter]]\r\nnode = 1\r\nshare = \"2%\"\r\n";
    std::fs::write(site.path("noise.toml"), toml).unwrap();
    let first = site.json("run sea --jitter node=1,share=2% --seed 4");
    assert_eq!(site.json("run sea --scenario noise.toml")["run"], first["run"]);
    let fresh = site.json("run sea --scenario noise.toml --fresh");
    assert_ne!(fresh["run"], first["run"]);

    let [first_id, fresh_id] = [&first, &fresh].map(|run| run["run"].as_str().unwrap());
    assert_eq!(site.json(&format!("compare {first_id} {fresh_id}"))["identical"], true);
    let compared = site.json(&format!("compare sea {first_id}"));
    assert_eq!(compared["identical"], false);
    assert_eq!(compared["total"], first["against_recording"]["total"]);
    assert_eq!(compared["steps"].as_array().unwrap().len(), 6);
}

#[test]
fn the_tolerated_latency_is_where_the_slowdown_passes_the_share() {
    let site = sea();
    let tolerance = site.json("tolerance sea");
    let slowdown = |latency_ns: i64| {
        let run = site.json(&format!("run sea --network latency=+{latency_ns}ns"));
        run["against_recording"]["mean_step"]["change_percent"].as_f64().unwrap()
    };
    let latency_ns = int(&tolerance["tolerated_latency_ns"]);
    assert!(slowdown(latency_ns) <= 1., "{tolerance}");
    assert!(slowdown(latency_ns + latency_ns / 40) > 1., "{tolerance}");
}

#[test]
fn mistakes_name_their_cause_and_cure() {
    let site = sea();
    for (line, expected) in [
        ("why see --step 1", "the traces are: sea"),
        ("steps run-99", "there is no run-99"),
        ("run sea --slow-comm region=hallo,by=20%", "halo"),
        ("run sea --jitter node=1", "share=2%"),
        ("run sea --remove-stall step=3", "no single origin"),
        ("run sea --scenario missing.toml", "missing.toml"),
        ("generate ocean --name sea --ranks 65 --steps 6", "ripplecast delete sea"),
        ("generate ocean --name run-1 --ranks 4 --steps 1", "reads as a run's id"),
        ("export sea --output nowhere/sea.csv", "nowhere/sea.csv cannot be written"),
    ] {
        let error = site.error(line);
        assert!(error.contains(expected), "`{line}` said: {error}");
    }
    assert_eq!(site.json("runs")["runs"].as_array().unwrap().len(), 1);
}

#[test]
fn a_sweep_has_the_notes_of_all_its_values_and_says_whose_they_are() {
    let site = sea();
    let notes = |flags: &str| -> Vec<String> {
        serde_json::from_value(site.json(&format!("run sea {flags}"))["notes"].take()).unwrap()
    };
    let swept = notes("--jitter share=1% --sweep network.latency=+1us,-1ms");
    let alone = notes("--jitter share=1% --network latency=-1ms");
    assert!(alone.iter().all(|note| swept.iter().any(|own| own.ends_with(note))), "{swept:?}");
    assert!(swept.iter().any(|own| own.starts_with("With network.latency at -1ms: The latency")));
    assert!(swept.iter().any(|own| own.starts_with("Jitter comes as")), "{swept:?}");
}

#[test]
fn a_sweep_of_long_values_is_published_and_takes_little_of_the_catalogue() {
    let site = sea();
    let values = [vec!["1,2"; 2000].join(","), vec!["3,4"; 2000].join(",")];
    let flags = format!(
        "--jitter share=1% --seeds 128 --sweep jitter.rank={:?},{:?}",
        values[0], values[1]
    );
    let run = site.json(&format!("run sea {flags}"));
    assert!([0, 1].iter().all(|&at| run["spread"][at]["value"] == values[at]));
    assert!(
        run["variants"][127]["value"] == values[0] && run["variants"][128]["value"] == values[1]
    );
}

#[test]
fn a_run_with_the_most_changes_answers_questions() {
    let site = Site::embedded();
    site.json("generate ocean --name t --ranks 64 --steps 8 --stall rank=7,step=3,for=300ms");
    let flags = "--slow-compute rank=1,by=0.01% ".repeat(256);
    let run = site.json(&format!("run t {flags}"))["run"].as_str().unwrap().to_owned();
    assert_eq!(site.json(&format!("why {run} --step 3"))["origin"]["rank"], 7);
    for question in ["stalls", "waits", "diagnose"] {
        site.json(&format!("{question} {run}"));
    }
    assert!(site.error(&format!("run t {flags} --delay for=1ms")).contains("the limit is 256"));
}

#[test]
fn the_mends_of_a_run_with_the_most_changes_can_be_run() {
    let site = Site::embedded();
    site.json("generate ocean --name t --ranks 64 --steps 8 --stall rank=7,step=3,for=300ms");
    let most = [
        ("--delay rank=1,for=1us ", 256),
        ("--trim rank=1,to=1s ", 1024),
        ("--balance rank=1..2 ", 8),
    ];
    for (flag, count) in most {
        let run = site.json(&format!("run t {}", flag.repeat(count)));
        let found = site.json(&format!("diagnose {}", run["run"].as_str().unwrap()));
        let findings = found["findings"].as_array().unwrap();
        assert!(findings.len() > 1);
        for own in findings.iter().chain([&found]) {
            let words = own["scenario"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
            let mended = site.json(&format!("run t {}", Vec::from_iter(words).join(" ")));
            assert_eq!(int(&run["total_ns"]) - int(&mended["total_ns"]), int(&own["gain_ns"]));
        }
    }
    let flags = "--trim rank=1,to=1s ".repeat(1025);
    assert!(site.error(&format!("run t {flags}")).contains("the limit is 1024"));
}

#[test]
fn a_region_whose_name_looks_like_settings_is_blamed_and_mended() {
    let (site, mut now_ns) = (Site::embedded(), 0);
    let mut table = "rank,node,step,op,region,start_ns,end_ns,comm,bytes\n".to_owned();
    for step in 0..20 {
        let block_ns = |rank| if (rank, step) == (3, 10) { 6_000_000 } else { 1_000_000 };
        let end_ns = now_ns + 6 * (block_ns(3) + 1000) + 3000;
        for rank in 0..8 {
            let mut at_ns = now_ns;
            for (region, ns) in
                [("\"advance(dt=1, step=2)\"", block_ns(rank)), ("other", 1000)].repeat(6)
            {
                table += &format!("{rank},0,{step},compute,{region},{at_ns},{},,\n", at_ns + ns);
                at_ns += ns;
            }
            table += &format!("{rank},0,{step},allreduce,sum,{at_ns},{end_ns},0,8\n");
        }
        now_ns = end_ns;
    }
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.json("import t.csv --name t");
    assert_eq!(site.json("why t --step 10")["origin"]["rank"], 3);
    let is_mended = |run: &serde_json::Value| int(&run["total_ns"]) < now_ns - 25_000_000;
    assert!(is_mended(&site.json("run t --remove-stall step=10")));
    let flags = site.json("diagnose t")["findings"][0]["scenario"].take();
    let flags: Vec<String> = serde_json::from_value(flags).unwrap();
    let output = site.command("--json run t").args(&flags).output().unwrap();
    assert!(is_mended(&serde_json::from_str(&succeeded("run", output)).unwrap()), "{flags:?}");
}

#[test]
fn a_run_of_fine_noise_stands_in_for_its_repeat() {
    let site = Site::cluster(3);
    site.json("generate ocean --name sea --ranks 64 --steps 6");
    let run = |flags: &str| site.json(&format!("run sea {flags}"));
    // Its work is long enough for the servers to fill their tables of fine noise.
    let fine = "--jitter share=2%,detour=3us --slow-compute by=10000% --partitions 3";
    assert_eq!(run(fine)["run"], run(fine)["run"]);
}

#[test]
fn a_plain_run_does_not_stand_in_for_a_sweep() {
    let site = sea();
    site.json("run sea --slow-compute by=10%");
    assert_eq!(site.json("run sea --sweep slow-compute.by=10%")["spread"][0]["value"], "10%");
}
