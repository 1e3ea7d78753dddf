//! Scenarios as users write them, and what they are told when they get one wrong.

use ripplecast_sim::{Clause, Model, Protocol, Scenario, Sweep, Variants};
use ripplecast_synth::Pattern;
use ripplecast_trace::{
    ChunkSink, Event, MemoryTrace, Nanos, Op, RankId, RankWriter, Step, TraceBuilder,
};

use crate::support::{generated, graph, scenario};

#[test]
fn flags_and_files_say_the_same() {
    let flags = scenario("--jitter node=1,3,share=2% --slow-comm region=halo,by=20% --seed 4");
    let files = [
        "seed = 4\n[[jitter]]\nnode = [1, 3]\nshare = '2%'\n[slow-comm]\nregion = 'halo'\nby = '20 %'",
        "\u{feff}jitter = ['node=1,3,share=2.0%,detour=1000us']\r\nslow_comm = 'by=+20%,region=halo'\r\nseed = 4\r\n",
    ];
    for file in files {
        assert_eq!(Scenario::from_toml(file).unwrap().identity(), flags.identity(), "{file}");
    }
    assert_eq!(scenario(&flags.to_string()), flags);
    assert_eq!(scenario("--seed 9").identity(), Scenario::default().identity());
}

#[test]
fn mistakes_are_named() {
    let plan = graph(&generated(Pattern::Ocean)).plan;
    for (flags, cause) in [
        ("--jitter share=2", "not a number with a unit"),
        ("--jitter share=95%", "not between 0% and 90%"),
        ("--jitter share=NaN%", "not a number with a unit"),
        ("--jitter node=1", "needs share"),
        ("--jitter nod=1,share=2%", "no \"nod\"; use rank, node"),
        ("--jitter node=417,share=2%", "no node \"417\"; it has 0..7"),
        ("--jitter node=1,rank=0,share=2%", "none of those ranks is on node 1"),
        ("--jitter file=noise.csv", "cannot read file"),
        ("--slow-comm region=hallo,by=20%", "the nearest are \"halo\""),
        ("--slow-comm kind=rma,by=20%", "one of p2p, collective"),
        ("--slow-compute rank=64,by=5%", "no rank 64; it has 0..63"),
        ("--slow-compute by=-101%", "not between"),
        ("--delay step=6,for=1ms", "no step 6; it has 0..5"),
        ("--delay step=4..2,for=1ms", "runs backwards"),
        ("--delay for=-1ms", "negative"),
        ("--delay for=1e30s", "over the limit"),
        ("--loggp L=1us", "needs --costs model"),
        ("--network bandwidth=+1GB/s", "without a sign"),
        ("--costs model --loggp L=+1us", "without a sign"),
        ("--costs model --loggp S=+4096", "without a sign"),
        ("--seeds 8", "add --jitter"),
        ("--jitter share=1% --seeds 100000", "1 to 256"),
        ("--sweep share=1%,2%", "name a setting"),
    ] {
        let error = Model::new(plan.clone(), &scenario(flags)).unwrap_err().to_string();
        assert!(error.contains(cause), "{flags}: {error}");
    }
    assert!(Scenario::from_toml("jiter = 'share=2%'").unwrap_err().to_string().contains("jiter"));
}

#[test]
fn a_delay_takes_no_list_of_paths() {
    let plan = graph(&generated(Pattern::Ocean)).plan;
    let paths = Vec::from_iter(plan.regions.iter().map(|it| &it.path).filter(|it| !it.is_empty()));
    let model =
        |only: &str| Model::new(plan.clone(), &scenario(&format!("--delay only={only},for=1ms")));
    assert!(model(paths[0]).is_ok());
    let error = model(&format!("{},{}", paths[0], paths[1])).unwrap_err().to_string();
    assert!(error.contains("a --delay for each"), "{error}");
}

#[test]
fn a_stray_comma_in_a_list_of_paths_selects_nothing_more() {
    let plan = graph(&generated(Pattern::Ocean)).plan;
    let path = &plan.regions.iter().find(|it| !it.path.is_empty()).unwrap().path;
    for only in [format!("{path},"), format!(",{path}"), format!("{path},,{path}")] {
        let flags = scenario(&format!("--slow-compute only={only},by=10%"));
        let error = Model::new(plan.clone(), &flags).unwrap_err().to_string();
        assert!(error.contains("a comma too many"), "{error}");
    }
    let listed = ripplecast_sim::Clause::list(&[String::new(), path.clone()]);
    assert_eq!(listed, format!("\"\",{path}"));
}

#[test]
fn a_quoted_path_may_stand_anywhere_in_a_list() {
    let mut plan = (*graph(&generated(Pattern::Ocean)).plan).clone();
    let odd = ["g<a,b>", "h<a,by=1>", ""];
    for (region, path) in plan.regions.iter_mut().zip(odd.iter().chain(&["f"])) {
        region.path = (*path).to_owned();
    }
    for path in odd {
        for list in [format!("{path:?},f"), format!("f,{path:?}"), format!("{path:?},{path:?}")] {
            for flag in [format!("only={list},by=10%"), format!("by=10%,only={list}")] {
                let read = scenario(&format!("--slow-compute {flag}"));
                assert_eq!(read.slow_compute[0].0["only"], list);
                assert_eq!(read.slow_compute[0].0["by"], "10%");
                Model::new(plan.clone().into(), &read).unwrap();
            }
        }
    }
}

#[test]
fn a_slow_down_that_would_overflow_the_clock_is_refused() {
    let mut plan = (*graph(&generated(Pattern::Ocean)).plan).clone();
    plan.windows.last_mut().unwrap().end.0 = 40_000_000_000_000_000;
    let model = |flags| Model::new(plan.clone().into(), &scenario(flags));
    assert!(model("--slow-compute by=100%").is_ok());
    assert!(model("--slow-compute by=100000%").unwrap_err().to_string().contains("70 years"));
}

#[test]
fn a_host_named_by_digits_is_found_where_no_node_has_that_number() {
    let mut plan = (*graph(&generated(Pattern::Ocean)).plan).clone();
    plan.nodes[3].host = "0417".to_owned();
    assert!(Model::new(plan.into(), &scenario("--jitter node=0417,share=2%")).is_ok());
}

#[test]
fn a_file_of_detours_is_the_periodic_noise_that_it_lists() {
    let graph = graph(&generated(Pattern::Ocean));
    let digest = |scenario: &Scenario| {
        graph.run(scenario, 2, Protocol::Ahead).map(|run| run.outlines[0].digest())
    };
    let with_file = |text: &str| {
        let mut scenario = scenario("--jitter file=noise.csv,period=50ms");
        scenario.inline_files(|_| Ok::<_, ()>(text.to_owned())).unwrap();
        digest(&scenario).map_err(|error| error.to_string())
    };
    let periodic = digest(&scenario("--jitter share=2%,pattern=periodic")).unwrap();
    assert_eq!(with_file("start_ns,length_ns\n7,1000000\n"), Ok(periodic));
    assert_eq!(with_file("\u{feff}\"Start_ns\";\"Length_ns\"\r\n\r\n7.0;1ms\r\n"), Ok(periodic));
    assert_eq!(with_file("# FTQ\r,length_ns,start_ns,why\r0,1E+06,7,a tick\r"), Ok(periodic));
    assert_eq!(with_file("  7   1000000\n"), Ok(periodic));
    for (text, cause) in [
        ("start,length\n1,2\n", "line 1"),
        ("start_ns,length_ns\n#DIV/0!,2\n", "line 2"),
        ("start_ns,length_ns\n1,40,000\n", "line 2"),
        ("start_ns;length_ns\n1;40.000\n", "line 2"),
    ] {
        assert!(with_file(text).unwrap_err().contains(cause), "{text}");
    }
    assert!(with_file("0,10\n5,10\n").unwrap_err().contains("line 2 starts before"));
}

#[test]
fn selectors_confine_a_change_to_their_steps() {
    let graph = graph(&generated(Pattern::Ocean));
    let steps = |flags: &str| -> Vec<_> {
        graph.run(&scenario(flags), 2, Protocol::Ahead).unwrap().outlines[0]
            .step_durations(graph.plan.main_group())
            .collect()
    };
    let recorded = steps("");
    for change in ["jitter share=20%", "slow-compute by=20%", "slow-comm by=900%", "delay for=9ms"]
    {
        let changed = steps(&format!("--{change},step=2..3"));
        let longer: Vec<usize> = (0..6).filter(|&step| changed[step] > recorded[step]).collect();
        assert_eq!(longer, [2, 3], "{change}");
        assert_eq!(changed[..2], recorded[..2]);
    }
    for (open, closed) in [("step=4..", "step=4..5"), ("rank=..9", "rank=0..9")] {
        let slowed = |selector| steps(&format!("--slow-compute by=20%,{selector}"));
        assert_eq!(slowed(open), slowed(closed));
    }
}

#[test]
fn no_clause_makes_it_panic() {
    let plan = graph(&generated(Pattern::Ocean)).plan;
    let keys = [
        "rank",
        "node",
        "step",
        "share",
        "detour",
        "period",
        "detours",
        "by",
        "for",
        "latency",
        "bandwidth",
        "G",
    ];
    let values = [
        "",
        "0",
        "0%",
        "90%",
        "1e-9%",
        "-5ms",
        "1us",
        "60min",
        "3..",
        "4294967295",
        "é",
        "0 0",
        "1 9e99",
    ];
    let (mut word, mut accepted) = (1u64, 0);
    let mut below = |limit: usize| {
        word = word.wrapping_mul(6364136223846793005).wrapping_add(1);
        (word >> 33) as usize % limit
    };
    for _ in 0..50_000 {
        let settings: Vec<String> = (0..1 + below(3))
            .map(|_| format!("{}={}", keys[below(keys.len())], values[below(values.len())]))
            .collect();
        let mut scenario = Scenario::default();
        if scenario.add_flag(Scenario::CLAUSE_FLAGS[below(7)], &settings.join(",")).is_ok() {
            accepted += usize::from(Model::new(plan.clone(), &scenario).is_ok());
        }
    }
    assert!(accepted > 100, "{accepted}");
}

#[test]
fn the_residuals_of_calls_go_alike_by_trimming_and_by_scaling_and_transfers_stay() {
    let graph = graph(&generated(Pattern::Ocean));
    let total =
        |flags| graph.run(&scenario(flags), 2, Protocol::Ahead).unwrap().outlines[0].total();
    let without = total("--trim of=calls,to=0");
    assert_eq!(total("--slow-comm kind=residual,by=-100%"), without);
    assert!(total("--slow-comm by=-100%") < without && without < total(""));
}

#[test]
fn simulating_a_scenario_does_not_change_its_identity() {
    let fine = scenario("--jitter share=2%,detour=3us --slow-compute by=10000%");
    let before = fine.identity().unwrap();
    graph(&generated(Pattern::Ocean)).run(&fine, 1, Protocol::Ahead).unwrap();
    assert!(fine.identity().unwrap() == before);
}

#[test]
fn a_sweep_is_identical_only_to_one_with_the_same_rows() {
    let identity = |flags| scenario(flags).identity().unwrap();
    assert_ne!(identity("--sweep slow-compute.by=10%"), identity("--slow-compute by=10%"));
    let by_share = identity("--jitter detour=1ms,pattern=periodic --sweep jitter.share=1%,2%");
    assert_ne!(by_share, identity("--jitter detour=1ms --sweep jitter.period=100ms,50ms"));
    assert_eq!(
        by_share,
        identity("--jitter detour=1000us,pattern=periodic --sweep jitter.share=1%,2%")
    );
    assert_ne!(identity("--jitter share=1% --seeds 2"), identity("--jitter share=1% --seeds 3"));
}

#[test]
fn any_name_is_read_back_from_the_words_that_give_it() {
    let pieces = ["a", ",", "=", " ", "\"", "\\", "step=2", "\n", "é", "'"];
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..5000 {
        let mut name = || {
            String::from_iter((0..random.usize(..6)).map(|_| pieces[random.usize(..pieces.len())]))
        };
        let settings = ["only", "region"].map(|key| (key.to_owned(), name()));
        let sweep = Some(Sweep { setting: "trim.only".into(), values: vec![name(), name()] });
        let written =
            Scenario { trim: vec![Clause(settings.into())], sweep, ..Scenario::default() };
        let mut read = Scenario::default();
        written.words().chunks(2).for_each(|pair| read.add_flag(&pair[0][2..], &pair[1]).unwrap());
        assert_eq!(read, written);
    }
    let plain = "--slow-comm by=5%,rank=1,4,8..11,region=f<a,b>(\"c\")";
    assert_eq!(scenario(plain).to_string(), plain);
}

#[test]
fn variants_share_what_is_equal_and_count_the_rest() {
    let plan = graph(&generated(Pattern::Ocean)).plan;
    let detours = String::from_iter((0..5000).map(|at| format!("{},1000\n", at * 100_000)));
    let copies = |flags: &str| {
        let mut own = scenario(flags);
        own.jitter[0].0.insert("detours".into(), detours.clone());
        let passes = Model::passes(&plan, &own, 8).unwrap();
        passes.iter().map(Model::size_bytes).sum::<u64>() / (5000 * 40)
    };
    assert_eq!(copies("--jitter rank=0 --seeds 64"), 1);
    assert_eq!(copies("--jitter rank=0 --seeds 8 --sweep jitter.rank=0,1,2,3"), 1);
    assert_eq!(copies("--jitter rank=0 --seeds 8 --sweep jitter.period=1s,2s,3s"), 3);
}

#[test]
fn hosts_that_differ_only_in_leading_zeros_are_other_nodes() {
    let trace = MemoryTrace::default();
    trace.begin(&TraceBuilder::new(4).finish().header()).unwrap();
    for (rank, host) in (0..).zip(["01", "1", "002", "003"]) {
        let mut writer = RankWriter::new(RankId(rank), host);
        let (region, end) = (writer.region("work"), Nanos(1000 - i64::from(rank)));
        let block =
            Event { op: Op::Compute, region, parts: &[], step: Step(1), start: Nanos(0), end };
        writer.push(block, &trace).unwrap();
        writer.finish(&trace).unwrap();
    }
    let graph = graph(&trace);
    assert_eq!(Vec::from_iter(graph.plan.nodes.iter().map(|node| node.id.0)), [0, 1, 2, 3]);
    let total_ns = |node| {
        let scenario = scenario(&format!("--delay node={node},for=1us"));
        graph.run(&scenario, 1, Protocol::Ahead).unwrap().outlines[0].total().0
    };
    assert_eq!(["01", "1", "2", "003"].map(total_ns), [2000, 1999, 1998, 1997]);
}
