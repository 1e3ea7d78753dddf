//! Fine noise, which the engine leaps over and the oracle steps through; and restarts of noise.

use std::sync::Arc;

use ripplecast_sim::{
    InstructionSet, MemoryGraph, Model, Outline, Protocol, Scenario, Task, Variants, run_task,
};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_tile::WindowId;
use ripplecast_trace::{MemoryTrace, RankId, TraceBuilder};

use crate::oracle::{self, Case};
use crate::support::{graph, laid_out, scenario, timeline};

#[test]
fn leaps_give_the_oracles_timeline_in_narrow_and_wide_lanes_of_every_instruction_set() {
    let graph = graph(&Spec::new(Pattern::Ocean, 18, 1, 3).in_memory());
    let sources = [
        vec!["share=40%,detour=5us"],
        vec!["share=40%,period=17us"],
        vec!["share=10%,detour=2us", "detour=3ms,period=20ms"],
        vec!["detour=3us,period=20us", "share=30%,detour=2ms"],
        vec!["share=10%,detour=2us", "rank=5,detour=3us,period=20us", "share=9%"],
    ];
    for (jitter, delay_ns) in
        sources.iter().flat_map(|own| [(own, 200_000_000), (own, 1_200_000_000)])
    {
        let (stacks, delay) = (jitter.len() == 3, Some((5, 0, delay_ns)));
        let case = Case { jitter: jitter.clone(), stacks, delay, ..Case::default() };
        let expected = oracle::replay(&graph, &case);
        let run = graph.run(&case.scenario(), 2, Protocol::Ordered).unwrap();
        assert!(timeline(&run) == expected.timeline, "{case:?}");
        for instructions in InstructionSet::all() {
            let mut model = Model::new(graph.plan.clone(), &case.scenario()).unwrap();
            model.instructions = instructions;
            let task = Task::new(&model, 0..graph.plan.windows.len() as u32, 1);
            let model = Arc::new(model);
            let (output, _) = run_task(&model, task, None, &graph).unwrap();
            let digest = Outline::join(&model, &output.tallies[0]).unwrap().digest();
            assert_eq!(digest, expected.digest, "{case:?}");
        }
    }
}

fn model(graph: &MemoryGraph, flags: &str) -> Model {
    Model::new(graph.plan.clone(), &scenario(flags)).unwrap()
}

/// Even steps, in which every rank but the first has 0.7 ms to spare.
fn lockstep(ranks: u32, steps: u32, step_ns: i64) -> MemoryGraph {
    scattered(ranks, steps, step_ns, 0)
}

/// The same with steps that are longer by up to `scatter_ns`.
fn scattered(ranks: u32, steps: u32, step_ns: i64, scatter_ns: i64) -> MemoryGraph {
    let (mut trace, mut random, mut end_ns) =
        (TraceBuilder::new(ranks), fastrand::Rng::with_seed(1), 0);
    for step in 0..steps {
        let step_ns = step_ns + random.i64(0..=scatter_ns);
        end_ns += step_ns;
        for rank in 0..ranks {
            let work_ns = step_ns - 5_000 - if rank == 0 { 0 } else { 700_000 };
            trace.rank(rank).step(step).compute(work_ns).allreduce(end_ns);
        }
    }
    laid_out(&trace.finish(), None, 1)
}

#[test]
fn fine_sources_take_their_shares_of_hours_of_work() {
    const HOUR_NS: i64 = 3_600_000_000_000;
    let graph = lockstep(2, 3, HOUR_NS);
    for (second, free) in [
        ("share=3%,detour=2us", 0.97),
        ("rank=0,share=30%,period=10us", 0.7),
        ("step=1,share=50%,detour=5us,pattern=coscheduled", 0.75),
    ] {
        let scenario = scenario(&format!("--jitter share=2%,detour=1us --jitter {second}"));
        let total_ns = graph.run(&scenario, 1, Protocol::Ahead).unwrap().outlines[0].total().0;
        let seen = 3. * HOUR_NS as f64 / total_ns as f64;
        assert!((seen - 0.98 * free).abs() < 1e-3, "{second}: {seen}");
    }
}

/// Sources merge if any two cross, even two with no detours.
#[test]
fn stacked_sources_add_to_short_steps_what_merged_ones_do() {
    let mut trace = TraceBuilder::new(64);
    for (step, rank) in (0..2_000).flat_map(|step| (0..64).map(move |rank| (step, rank))) {
        trace.rank(rank).step(step).compute(95_000).allreduce(i64::from(step + 1) * 100_000);
    }
    let graph = laid_out(&trace.finish(), None, 1);
    let crossing = "--jitter rank=0..1,share=0% --jitter rank=1..2,share=0%";
    for second in ["share=3%,detour=2us", "share=3%,detour=50us", "share=10%,period=170us"] {
        let [stacked, merged] = ["", crossing].map(|more| {
            let flags = format!("--jitter share=2%,detour=10us --jitter {second} {more}");
            let flags = scenario(&format!("{flags} --noise-clock exact"));
            (graph.run(&flags, 1, Protocol::Ahead).unwrap().outlines[0].total().0 - 200_000_000)
                as f64
        });
        assert!(
            stacked != merged && (stacked / merged - 1.).abs() < 0.03,
            "{second}: {stacked} {merged}"
        );
    }
}

/// A build looks for no cuts that are fewer events apart.
const BLOCKS: i64 = 25;

/// Each step has so many `rounds` of exchanges around a ring, then its work, and an allreduce. Rank 0
/// works for twice as long as the others.
fn ring(ranks: u32, steps: u32, rounds: u32, work_ns: i64) -> MemoryTrace {
    let (mut trace, mut start_ns) = (TraceBuilder::new(ranks).ranks_per_node(4), 0);
    for step in 0..steps {
        let end_ns = start_ns + i64::from(rounds) * 2_000 + 2 * work_ns + 3_000;
        for rank in 0..ranks {
            let own = trace.rank(rank).step(step).region("halo");
            for sent_ns in (0..i64::from(rounds)).map(|round| start_ns + round * 2_000) {
                own.send((rank + 1) % ranks, sent_ns + 500);
                own.recv((rank + ranks - 1) % ranks, sent_ns + 2_000);
            }
            let block_ns = if rank == 0 { 2 * work_ns } else { work_ns } / BLOCKS;
            (0..BLOCKS).for_each(|_| _ = own.region("work").compute(block_ns));
            own.region("sum").allreduce(end_ns);
        }
        start_ns = end_ns;
    }
    trace.finish()
}

/// With a fixed cut after each step, as a job of thousands of ranks has.
fn cut_at_each_step(trace: &MemoryTrace, window_events: u64, joined: usize) -> MemoryGraph {
    let mut graph = laid_out(trace, Some(window_events), joined);
    let plan = Arc::make_mut(&mut graph.plan);
    plan.windows.iter_mut().for_each(|window| window.fixed = window.cut);
    let cuts = plan.windows.iter().filter(|window| window.cut).count();
    assert!(cuts + 1 >= plan.main_group().steps.len(), "it has only {cuts} cuts");
    graph
}

#[test]
fn restarted_noise_gives_the_oracles_timeline_in_any_windows_and_partitions() {
    let trace = ring(32, 520, 1, 100_000);
    let graphs = [cut_at_each_step(&trace, 896, 4), cut_at_each_step(&trace, 500, 9)];
    for (jitter, restarts) in [
        (vec!["node=1,share=2%,pattern=periodic"], false),
        (vec!["share=2%,pattern=coscheduled", "rank=3,share=5%"], false),
        (vec!["node=1..7,share=20%,pattern=periodic", "rank=3,share=5%"], false),
        (vec!["share=20%,pattern=periodic"], false),
        (vec!["share=20%"], false),
        (vec!["node=1..7,share=50%", "rank=3,share=5%"], false),
        (vec!["share=20%,detour=1ms,shared=all", "rank=3,share=5%"], false),
        (vec!["rank=1..,share=20%,shared=all"], false),
        (vec!["share=20%,detour=1ms,shared=all", "share=5%,shared=all"], true),
        (vec!["share=50%,detour=3ms,shared=all"], true),
        (vec!["share=40%,detour=20us,shared=all"], true),
        (vec!["share=2%,shared=all"], true),
    ] {
        let (mut digests, mut is_redrawn) = (Vec::new(), restarts);
        for exact_clock in [false, true] {
            let case = Case { jitter: jitter.clone(), exact_clock, ..Case::default() };
            let expected = oracle::replay(&graphs[0], &case);
            for (graph, protocol) in graphs.iter().zip([Protocol::Ordered, Protocol::Ahead]) {
                let run = graph.run(&case.scenario(), 3, protocol).unwrap();
                let segments = run.replayer.model().segments().len();
                is_redrawn |= run.replayer.model().draws_from_waits();
                assert!(
                    if exact_clock || !restarts { segments == 1 } else { segments > 3 },
                    "{case:?}"
                );
                assert_eq!(run.outlines[0].digest(), expected.digest, "{case:?}");
                assert!(timeline(&run) == expected.timeline, "{case:?}");
            }
            digests.push(expected.digest);
        }
        let has_own_detours = |it: &&str| !it.contains("pattern") && !it.contains("shared");
        assert_eq!(is_redrawn, restarts || jitter.iter().all(has_own_detours));
        assert_eq!(digests[0] != digests[1], is_redrawn);
    }
}

#[test]
fn repeating_detours_keep_their_period_through_the_whole_run() {
    let graph = scattered(512, 400, 420_000_000, 4_000_000);
    let model = model(&graph, "--jitter detour=1ms,period=50ms");
    assert!(graph.plan.windows.len() > 10);
    for (window, rank) in (0..graph.plan.windows.len() as u32).zip((0..4).cycle().map(RankId)) {
        let first_ns = |window| model.detours(0, rank, WindowId(window)).next().unwrap().start;
        assert_eq!(first_ns(window), first_ns(0));
    }
}

#[test]
fn repeating_noise_keeps_one_clock_where_steps_could_lock_on_to_it() {
    let (short, long) = (lockstep(2, 2_000, 45_000_000), lockstep(2, 2_000, 110_000_000));
    let segments = |graph, flags: &str| model(graph, &format!("--jitter {flags}")).segments().len();
    assert_eq!(segments(&short, "rank=1,detour=1ms,period=57ms"), 1);
    assert_eq!(segments(&long, "rank=1,detour=1ms,period=220100us"), 1);
    assert_eq!(segments(&long, "rank=1,detour=1ms,period=275100us"), 1);
    assert_eq!(segments(&long, "rank=1,detour=1ms,period=237ms"), 1);
    assert_eq!(segments(&long, "rank=1,detour=1ms,period=237ms --shorten by=7.7%"), 1);
    assert_eq!(segments(&long, "rank=1,detour=1ms,period=237ms --slow-compute by=7.7%"), 1);
    let many_cuts = cut_at_each_step(&ring(2, 2_000, 1, 45_000_000), 56, 1);
    let cuts = many_cuts.plan.windows.iter().rev().skip(1).filter(|window| window.cut).count();
    assert_eq!(segments(&many_cuts, "rank=1,detour=1ms,period=57ms"), 1);
    assert_eq!(segments(&many_cuts, "shared=all,detour=1ms,period=57ms"), 1);
    assert_eq!(segments(&many_cuts, "shared=all,share=2%"), cuts + 1);
    assert_eq!(segments(&many_cuts, "shared=all,share=2% --slow-compute by=7.7%"), cuts + 1);
    // Each detour then costs the 0.1 ms by which the period is over two steps, and not 0.3.
    let run = long.run(&scenario("--jitter rank=1,detour=1ms,period=220100us"), 1, Protocol::Ahead);
    let added_ns = run.unwrap().outlines[0].total().0 - 220_000_000_000;
    assert!((99_000_000..215_000_000).contains(&added_ns), "{added_ns}");
}

#[test]
fn a_further_change_meets_the_same_repeating_detours() {
    let graph = lockstep(4, 600, 105_000_000);
    let total_ns = |flags: &str| {
        graph.run(&scenario(flags), 1, Protocol::Ahead).unwrap().outlines[0].total().0
    };
    for pattern in ["periodic", "coscheduled"] {
        for seed in 0..4 {
            let noise = format!("--jitter detour=1ms,period=57ms,pattern={pattern} --seed {seed}");
            let delayed = format!("{noise} --delay for=1us,rank=0,step=599");
            assert!(model(&graph, &delayed).segments().eq(model(&graph, &noise).segments()));
            let added_ns = total_ns(&delayed) - total_ns(&noise);
            assert!((0..=1_001_000).contains(&added_ns), "{noise}: {added_ns}");
        }
    }
}

/// A restart would end each lull in which nobody is in a detour, and in which many steps pass.
#[test]
fn a_crowd_keeps_one_clock_whether_or_not_its_detours_dwarf_its_steps() {
    let crowd = cut_at_each_step(&ring(64, 640, 0, 360_000), 1_664, 1);
    let segments =
        |detour| model(&crowd, &format!("--jitter share=20%,detour={detour}")).segments().len();
    assert_eq!(["100us", "1s"].map(segments), [1, 1]);
}

/// With their detours, four steps of 98 ms last seven periods.
#[test]
fn repeating_noise_has_the_exact_clocks_digests() {
    let (few, crowd) = (lockstep(4, 600, 105_000_000), scattered(256, 384, 720_000, 400_000));
    let even = [
        lockstep(256, 384, 720_000),
        lockstep(512, 200, 98_000_000),
        lockstep(512, 200, 105_000_000),
    ];
    let slow_crowd = scattered(512, 200, 96_000_000, 4_000_000);
    for (graph, jitter, seeds) in [
        (&few, "rank=1,detour=1ms,period=57ms", 32),
        (&few, "share=2%,pattern=coscheduled", 8),
        (&crowd, "share=40%,detour=100us,pattern=coscheduled", 2),
        (&crowd, "share=4%,detour=100us,pattern=periodic,shared=all", 2),
        (&crowd, "share=2%,pattern=coscheduled --jitter share=4%,detour=100us", 2),
        (&even[0], "share=4%,detour=100us,pattern=periodic", 16),
        (&even[1], "detour=1ms,period=57ms", 8),
        (&even[2], "detour=1ms,period=57ms", 8),
        (&crowd, "share=4%,detour=100us,pattern=periodic", 16),
        (&slow_crowd, "detour=1ms,period=57ms", 8),
        (&slow_crowd, "share=2%,pattern=periodic", 8),
    ] {
        let flags = format!("--jitter {jitter} --seeds {seeds}");
        assert_eq!(model(graph, &flags).segments().len(), 1, "{jitter}");
        let [restarted, exact] = ["restarted", "exact"].map(|clock| {
            let scenario = scenario(&format!("{flags} --noise-clock {clock}"));
            let outlines = graph.run(&scenario, 1, Protocol::Ahead).unwrap().outlines;
            Vec::from_iter(outlines.iter().map(|own| own.digest()))
        });
        assert_eq!(restarted, exact, "{jitter}");
    }
}

/// The cuts of such steps look like those of steps that scatter, and yet they lock on to the period.
#[test]
fn steps_of_many_unequal_rounds_keep_one_clock_with_or_without_marks() {
    let mut random = fastrand::Rng::with_seed(1);
    let unequal = [(); 23].map(|()| [49, 49, 98][random.usize(..3)]);
    for rounds_ms in [&unequal[..], &[49; 3], &[20, 50, 77], &[9, 30, 4, 60, 44], &[49; 23]] {
        for step_rounds in [rounds_ms.len(), 1] {
            let (mut trace, mut end_ns) = (TraceBuilder::new(512), 0);
            for round in 0..600 {
                let round_ns = rounds_ms[round % rounds_ms.len()] * 1_000_000;
                end_ns += round_ns;
                for rank in 0..512 {
                    let work_ns = round_ns - 5_000 - if rank == 0 { 0 } else { 700_000 };
                    let step = (round / step_rounds) as u32;
                    trace.rank(rank).step(step).compute(work_ns).allreduce(end_ns);
                }
            }
            let graph = laid_out(&trace.finish(), None, 1);
            let segments = |flags| model(&graph, flags).segments().len();
            assert_eq!(segments("--jitter detour=1ms,period=57ms"), 1, "{rounds_ms:?}");
            assert!(segments("--jitter detour=1ms,share=2%,step=0") > 4, "{rounds_ms:?}");
            let rounds_ns = Vec::from_iter(rounds_ms.iter().map(|ms| ms * 1_000_000));
            let many_cuts = cut_lockstep(4, &rounds_ns, step_rounds);
            let segments = |flags| model(&many_cuts, flags).segments().len();
            assert_eq!(segments("--jitter detour=1ms,period=57ms"), 1, "{rounds_ms:?}");
            assert!(segments("--jitter detour=1ms,share=2%,shared=all") > 4, "{rounds_ms:?}");
        }
    }
}

/// Like `lockstep`, with a fixed cut after each round, and so many rounds in a step.
fn cut_lockstep(ranks: u32, rounds_ns: &[i64], step_rounds: usize) -> MemoryGraph {
    let (mut trace, mut end_ns) = (TraceBuilder::new(ranks), 0);
    for (round, round_ns) in rounds_ns.iter().cycle().take(600).enumerate() {
        end_ns += round_ns;
        for rank in 0..ranks {
            let work_ns = round_ns - 5_000 - if rank == 0 { 0 } else { 700_000 };
            let own = trace.rank(rank).step((round / step_rounds) as u32);
            (0..BLOCKS).for_each(|_| _ = own.compute(work_ns / BLOCKS));
            own.allreduce(end_ns);
        }
    }
    cut_at_each_step(&trace.finish(), u64::from(ranks) * (BLOCKS as u64 + 1), 16)
}

/// Holds the default clock to 1% of the exact one, over the first so many seeds. Those must resolve
/// that to three standard errors. With `None`, it must give the exact clock's very timelines.
fn assert_adds_what_the_exact_clock_does(
    graph: &MemoryGraph,
    (jitter, change): (&str, &str),
    seeds: Option<usize>,
) {
    const BATCH: usize = 32;
    let flags = format!("--jitter {jitter} {change}");
    let outlines = |flags: &str| graph.run(&scenario(flags), 1, Protocol::Ahead).unwrap().outlines;
    let Some(seeds) = seeds else {
        let [usual, exact] = ["", "--noise-clock exact"].map(|clock| {
            let all = outlines(&format!("{flags} {clock} --seeds 8"));
            Vec::from_iter(all.iter().map(|own| own.digest()))
        });
        return assert_eq!(usual, exact, "{flags}");
    };
    let usual = model(graph, &flags);
    assert!(usual.segments().len() > 4 || usual.draws_from_waits(), "{flags}");
    let (quiet, count) = (outlines(change)[0].total(), seeds as f64);
    let added = |clock: &str| {
        let batch = |seed| outlines(&format!("{flags} {clock} --seed {seed} --seeds {BATCH}"));
        let all = (1..=seeds).step_by(BATCH).flat_map(batch);
        let added = Vec::from_iter(all.map(|own| (own.total() - quiet).0 as f64));
        let mean = added.iter().sum::<f64>() / count;
        (mean, added.iter().map(|ns| (ns - mean).powi(2)).sum::<f64>() / (count * (count - 1.)))
    };
    let ((usual, one), (exact, other)) = std::thread::scope(|scope| {
        let exact = scope.spawn(|| added("--noise-clock exact"));
        (added(""), exact.join().unwrap())
    });
    let error = (one + other).sqrt() / exact;
    println!("{flags}: {} times as much, give or take {error}", usual / exact);
    assert!(3. * error < 0.01, "{flags}: the seeds cannot tell");
    assert!((usual / exact - 1.).abs() < 0.01, "{flags}: {usual} for {exact}");
}

#[test]
fn restarts_move_what_noise_adds_to_lockstep_by_under_a_hundredth() {
    let (few, crowd) = (cut_lockstep(4, &[105_000_000], 1), cut_lockstep(256, &[720_000], 1));
    for (graph, jitter, seeds) in [
        (&few, "share=2%", Some(128)),
        (&few, "share=2%,shared=all", Some(256)),
        (&crowd, "share=6%,detour=100us", Some(1_152)),
    ] {
        assert_adds_what_the_exact_clock_does(graph, (jitter, ""), seeds);
    }
}

#[test]
fn restarts_move_the_time_that_noise_adds_by_under_a_hundredth() {
    // The others wait for rank 0 at each cut, and their exchanges pass any detour on to it.
    let exchanges_first = cut_at_each_step(&ring(16, 640, 8, 30_000_000), 672, 16);
    let work_first = cut_at_each_step(&ring(16, 640, 0, 30_000_000), 416, 16);
    for (graph, jitter, change, seeds) in [
        (&exchanges_first, "share=4%", "", Some(192)),
        (&exchanges_first, "rank=1..,share=4%", "", Some(1_920)),
        (&exchanges_first, "rank=1..,share=4%,shared=all", "", None),
        (&exchanges_first, "share=4%,region=halo", "", Some(1_344)),
        (&exchanges_first, "share=4%,region=halo,shared=all", "", None),
        (&exchanges_first, "rank=1..,share=4%,step=100..400", "", Some(2_688)),
        (&exchanges_first, "share=20%", "--slow-compute by=-90%", Some(160)),
        (&exchanges_first, "share=70%", "--slow-compute by=-99%", Some(64)),
        (&exchanges_first, "share=70%,shared=all", "--slow-compute by=-99%", Some(1_024)),
        (&work_first, "share=2%", "", Some(384)),
        (&work_first, "share=2%,shared=all", "", Some(384)),
        (&work_first, "share=70%", "--slow-compute by=-99.9%", Some(128)),
    ] {
        assert_adds_what_the_exact_clock_does(graph, (jitter, change), seeds);
    }
}

#[test]
fn drawing_from_waits_keeps_what_noise_adds_to_steps_that_are_far_shorter_than_its_detours() {
    let graph = cut_at_each_step(&ring(16, 640, 8, 30_000_000), 672, 16);
    assert_adds_what_the_exact_clock_does(
        &graph,
        ("share=4%", "--slow-compute by=-99.9%"),
        Some(9_600),
    );
}

#[test]
fn the_exact_clock_is_one_setting_in_flags_and_files_and_means_nothing_without_noise() {
    let exact = scenario("--jitter share=2% --noise-clock exact");
    assert_eq!(exact.to_string(), "--jitter share=2% --noise-clock exact");
    for name in ["noise-clock", "noise_clock"] {
        let text = format!("jitter = 'share=2%'\n{name} = 'exact'");
        assert_eq!(Scenario::from_toml(&text).as_ref(), Ok(&exact));
    }
    assert_ne!(exact.identity(), scenario("--jitter share=2%").identity());
    assert_eq!(scenario("--noise-clock exact").identity(), Scenario::default().identity());
    let refusal = Scenario::default().add_flag("noise-clock", "one").unwrap_err();
    assert_eq!(refusal.0, "--noise-clock one: use restarted or exact");
}
