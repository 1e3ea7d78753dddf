//! A mended trace answers any what-if as its twin does, which never had the faults; and a figure
//! that would pass a limit is right or refused.

use std::sync::Arc;

use fastrand::Rng;
use ripplecast_sim::{MemoryGraph, Model, Protocol, Scenario};
use ripplecast_trace::{Nanos, Op, Step, TraceBuilder};

use crate::support::{laid_out, scenario};

const RANKS: usize = 6;
const STEPS: usize = 8;
const WARM_UP: usize = 60;
const MS: i64 = 1_000_000;
const HOUR: i64 = 3_600_000 * MS;
const REGIONS: [&str; 2] = ["physics", "dynamics"];
/// Two blocks, a flush, a send, a receive and an allreduce.
const STEP_EVENTS: usize = 6;
const SEND_NS: i64 = 500;
const MESSAGE_NS: i64 = 2_000;
const ALLREDUCE_NS: i64 = 4_000;

/// What one rank does in one step.
#[derive(Clone, Copy, Default)]
struct Turn {
    /// In each region.
    work_ns: [i64; 2],
    flush_ns: i64,
    /// By which its receive returns late.
    stuck_ns: i64,
}

/// Ranks compute, pass a message round a ring, and meet.
#[derive(Clone)]
struct Job {
    init_ns: i64,
    /// Turns before the first step. Twins share them, and so get the same costs from the fit.
    warm_up: Vec<[Turn; RANKS]>,
    steps: Vec<[Turn; RANKS]>,
}

impl Job {
    fn even(work_ns: i64) -> Self {
        let turn = Turn { work_ns: [work_ns; 2], ..Turn::default() };
        Self { init_ns: 1_000, warm_up: Vec::new(), steps: vec![[turn; RANKS]; STEPS] }
    }

    fn turns(&mut self) -> impl Iterator<Item = &mut Turn> {
        self.steps.iter_mut().flatten()
    }

    /// Gives each rank the mean of the work in some regions, in its own proportions.
    fn balance(&mut self, regions: std::ops::Range<usize>) {
        for step in &mut self.steps {
            let load = |turn: &Turn| turn.work_ns[regions.clone()].iter().sum::<i64>() as f64;
            let mean = step.iter().map(load).sum::<f64>() / RANKS as f64;
            for turn in step {
                let factor = mean / load(turn);
                for ns in &mut turn.work_ns[regions.clone()] {
                    *ns = (*ns as f64 * factor).round() as i64;
                }
            }
        }
    }

    fn graph(&self, window_events: u64) -> MemoryGraph {
        let mut trace = TraceBuilder::new(RANKS as u32).ranks_per_node(2);
        for rank in 0..RANKS as u32 {
            trace.rank(rank).step(Step::NONE.0).call(Op::Other, &[], self.init_ns);
        }
        let warm_up = self.warm_up.iter().map(|turns| (Step::NONE.0, turns));
        for (step, turns) in warm_up.chain((0..).zip(&self.steps)) {
            let (mut sent, mut last_ns) = (Vec::new(), 0);
            for (rank, turn) in (0..).zip(turns) {
                let own = trace.rank(rank).step(step);
                for (region, ns) in REGIONS.into_iter().zip(turn.work_ns) {
                    own.region(region).compute(ns);
                }
                let own = own.region("halo");
                own.call(Op::Flush, &[], own.now_ns() + turn.flush_ns);
                sent.push(own.now_ns());
                own.send((rank + 1) % RANKS as u32, own.now_ns() + SEND_NS);
            }
            for (rank, turn) in turns.iter().enumerate() {
                let (own, from) = (trace.rank(rank as u32), (rank + RANKS - 1) % RANKS);
                let end_ns = own.now_ns().max(sent[from] + MESSAGE_NS) + turn.stuck_ns;
                own.recv(from as u32, end_ns);
                last_ns = last_ns.max(end_ns);
            }
            (0..RANKS as u32)
                .for_each(|rank| _ = trace.rank(rank).allreduce(last_ns + ALLREDUCE_NS));
        }
        laid_out(&trace.finish(), Some(window_events), 1)
    }
}

fn total_ns(graph: &MemoryGraph, scenario: &Scenario) -> Result<i64, String> {
    let run = graph.run(scenario, 2, Protocol::Ahead).map_err(|error| error.to_string())?;
    Ok(run.outlines[0].total().0)
}

fn predicted_ns(job: &Job, flags: &str) -> Result<i64, String> {
    total_ns(&job.graph(3_000), &scenario(flags))
}

/// A job with random faults, the flags that mend them, and its twin.
fn faulty(rng: &mut Rng, warm_up: usize) -> (Job, Vec<String>, Job) {
    let (mut job, mut mends) = (Job::even(0), Vec::new());
    let mut short = |_| Turn { work_ns: [rng.i64(1..50_000), 1_000], ..Turn::default() };
    job.warm_up = (0..warm_up).map(|_| std::array::from_fn(&mut short)).collect();
    let is_lopsided = rng.bool();
    for (at, turn) in job.turns().enumerate() {
        let physics = if is_lopsided && at % RANKS > 0 { 1..300 } else { MS..4 * MS };
        turn.work_ns = [rng.i64(physics), rng.i64(MS..4 * MS)];
    }
    let mut twin = job.clone();
    let place = |rng: &mut Rng| (rng.usize(..RANKS), rng.usize(..STEPS));
    // The twin must lose only the fault, so this one goes in before the others.
    if rng.bool() {
        let (rank, step) = place(rng);
        job.steps[step][rank].work_ns[1] *= 4;
        mends.push(format!("--shorten rank={rank},step={step},region=dynamics,by=75%"));
    }
    for part in [0, 4] {
        if rng.bool() {
            let ((rank, step), ns) = (place(rng), rng.i64(MS..300 * MS));
            let turn = &mut job.steps[step][rank];
            *if part == 0 { &mut turn.work_ns[0] } else { &mut turn.stuck_ns } += ns;
            let event = 1 + (warm_up + step) * STEP_EVENTS + part;
            mends.push(format!("--shorten rank={rank},event={event},by={ns}ns"));
        }
    }
    if rng.bool() {
        job.turns().for_each(|turn| turn.flush_ns = rng.i64(0..2) * 20 * MS);
        mends.push("--trim of=tracer,to=0".into());
    }
    if rng.bool() {
        let long = twin.turns().flat_map(|turn| &mut turn.work_ns).filter(|ns| **ns > 3 * MS);
        long.for_each(|ns| *ns = 2 * MS);
        mends.push("--trim over=3ms,to=2ms".into());
    }
    for (flag, regions) in [("--balance region=physics", 0..1), ("--balance rank=0..", 0..2)] {
        if rng.bool() {
            twin.balance(regions);
            mends.push(flag.into());
        }
    }
    (job, mends, twin)
}

fn what_if(rng: &mut Rng) -> Vec<String> {
    let (rank, step) = (rng.usize(..RANKS), rng.usize(..STEPS));
    let all = [
        format!("--slow-compute by={}%", rng.i32(-90..300)),
        format!("--slow-compute rank={rank},region=physics,by={}%", rng.i32(-100..900)),
        format!("--slow-comm by={}%", rng.i32(-100..900)),
        format!("--delay rank={rank},step={step},for={}ms", rng.i32(1..50)),
        format!("--network latency=+{}us", rng.i32(1..500)),
        "--jitter share=10%,detour=100us,pattern=periodic".into(),
        "--jitter node=1,share=10%,detour=100us --jitter rank=0,detour=50us,period=1ms".into(),
        "--costs model --loggp L=25us,o=15us,g=10us,G=6ns,S=65535".into(),
    ];
    all.into_iter().filter(|_| rng.u8(..3) == 0).collect()
}

/// The twin as if it had been recorded with the job's fixed cuts at the job's times. Those decide
/// only where noise restarts, and what it then draws.
fn with_restarts_of(job: &MemoryGraph, twin: &MemoryGraph) -> MemoryGraph {
    let (mut twin, mut plan) = (twin.clone(), (*twin.plan).clone());
    let mut cuts = job.plan.windows.iter().filter(|own| own.fixed);
    let mut later = Nanos::ZERO;
    for window in &mut plan.windows {
        if window.fixed {
            later = cuts.next().expect("both have the same fixed cuts").end - window.end;
        }
        window.end += later;
    }
    twin.plan = plan.into();
    twin
}

#[test]
fn a_mended_trace_answers_any_what_if_as_its_twin_does() {
    let mut restarted = 0;
    for seed in 0..60 {
        let rng = &mut Rng::with_seed(seed);
        let (job, mends, twin) = faulty(rng, WARM_UP);
        let (job, twin) = (job.graph(rng.u64(20..400)), twin.graph(3_000));
        for _ in 0..4 {
            let changes = what_if(rng).join(" ");
            // Beside other changes, only random noise restarts, and that of single ranks only outside its steps.
            let random = changes.replace(",pattern=periodic", "").replace("period=1ms", "share=5%");
            let random = random.replace("--jitter ", "--jitter step=2..5,");
            let cut_alike = with_restarts_of(&job, &twin);
            for (twin, changes, clock) in [
                (&twin, &changes, "exact"),
                (&cut_alike, &changes, "restarted"),
                (&cut_alike, &random, "restarted"),
            ] {
                let changes = format!("{changes} --noise-clock {clock}");
                let both = format!("{changes} {}", mends.join(" "));
                let mended = total_ns(&job, &scenario(&both)).unwrap();
                let right = total_ns(twin, &scenario(&changes)).unwrap();
                // Balanced lengths are rounded in other ways.
                assert!((mended - right).abs() <= 1_000, "{seed}, {both}: {mended} for {right}");
                let segments =
                    Model::new(job.plan.clone(), &scenario(&both)).unwrap().segments().len();
                restarted += usize::from(changes.contains("jitter") && segments > 1);
            }
        }
    }
    assert!(restarted > 50, "only {restarted} comparisons met a restart");
}

/// Fixes the cuts that both have, as in a job of thousands of ranks.
fn fix_shared_cuts(graphs: [&mut MemoryGraph; 2]) {
    let cuts = graphs.each_ref().map(|graph| {
        Vec::from_iter(graph.plan.windows.iter().scan(0, |events, window| {
            *events += window.events;
            Some(window.cut.then_some(*events))
        }))
    });
    let shared = Vec::from_iter(cuts[0].iter().filter(|at| at.is_some() && cuts[1].contains(at)));
    for (graph, cuts) in graphs.into_iter().zip(&cuts) {
        for (window, at) in Arc::make_mut(&mut graph.plan).windows.iter_mut().zip(cuts) {
            window.fixed = shared.contains(&at);
        }
    }
}

#[test]
fn a_mended_trace_answers_as_its_twin_does_where_noise_restarts() {
    for seed in 0..30 {
        let rng = &mut Rng::with_seed(seed);
        let (job, mends, twin) = faulty(rng, 2_200);
        let (mut job, mut twin) = (job.graph(rng.u64(60..140)), twin.graph(140));
        fix_shared_cuts([&mut job, &mut twin]);
        let twin = with_restarts_of(&job, &twin);
        for jitter in [
            "share=10%,detour=100us,shared=all",
            "share=10%,detour=100us,shared=all --jitter rank=0,step=3,detour=50us,share=5%",
        ] {
            let mut changes = what_if(rng);
            changes.retain(|change| !change.contains("jitter"));
            let changes =
                format!("{} --jitter {jitter} --noise-clock restarted", changes.join(" "));
            let both = format!("{changes} {}", mends.join(" "));
            let segments = Model::new(job.plan.clone(), &scenario(&both)).unwrap().segments().len();
            assert!(segments > 1, "{seed}, {both}: it met no restart");
            let mended = total_ns(&job, &scenario(&both)).unwrap();
            let right = total_ns(&twin, &scenario(&changes)).unwrap();
            assert!((mended - right).abs() <= 1_000, "{seed}, {both}: {mended} for {right}");
        }
    }
}

#[test]
fn mends_that_follow_from_a_prediction_go_by_its_times() {
    let mut job = Job::even(MS);
    job.steps[5][3].work_ns[0] += 300 * MS;
    let (graph, twin) = (job.graph(100), Job::even(MS).graph(100));
    let doubled = scenario("--slow-compute by=100%");
    for mend in ["--shorten rank=3,event=31,by=600ms", "--trim to=2ms"] {
        let mended = total_ns(&graph, &doubled.then(&scenario(mend)));
        assert_eq!(mended, total_ns(&twin, &doubled), "{mend}");
    }
    let shared = scenario("--slow-compute rank=0,by=600%").then(&scenario("--balance rank=0.."));
    assert!((total_ns(&twin, &shared).unwrap() - total_ns(&twin, &doubled).unwrap()).abs() < 100);
}

#[test]
fn balancing_keeps_all_work_however_little_the_others_had() {
    for (most_ns, least_ns) in [(80 * MS, 200), (60_000 * MS, 1), (6 * HOUR, 1)] {
        let mut job = Job::even(least_ns);
        job.steps.iter_mut().for_each(|turns| turns[0].work_ns[0] = most_ns);
        // Only the ranks that had little physics decide the length of a step.
        job.steps.iter_mut().for_each(|turns| turns[1].work_ns[1] = 50 * MS);
        let mut twin = job.clone();
        twin.balance(0..1);
        for changes in ["", "--slow-compute by=100000%"] {
            let mended = predicted_ns(&job, &format!("--balance region=physics {changes}"));
            let (mended, right) = (mended.unwrap(), predicted_ns(&twin, changes).unwrap());
            assert!((mended - right).abs() <= right / 1_000_000, "{mended} for {right}");
        }
    }
}

#[test]
fn a_rank_whose_block_is_empty_takes_its_share_of_the_work() {
    let (mut job, mut twin) = (Job::even(MS), Job::even(MS));
    job.turns().for_each(|turn| turn.work_ns[0] = 0);
    job.steps.iter_mut().skip(1).for_each(|turns| turns[0].work_ns[0] = 60 * MS);
    twin.turns()
        .enumerate()
        .for_each(|(at, turn)| turn.work_ns[0] = 10 * MS * i64::from(at >= RANKS));
    for job in [&mut job, &mut twin] {
        job.steps.iter_mut().for_each(|turns| turns[1].work_ns[1] = 49 * MS);
    }
    let mut emptied = job.clone();
    emptied.steps.iter_mut().for_each(|turns| turns[2].work_ns[0] = 7 * MS);
    for (job, mend) in [(job, ""), (emptied, "--shorten rank=2,region=physics,by=100%")] {
        for changes in ["", "--slow-compute by=100%", "--balance rank=0.."] {
            let flags = format!("{mend} --balance region=physics {changes}");
            for graph in [job.graph(20), job.graph(3_000)] {
                let (mended, right) =
                    (total_ns(&graph, &scenario(&flags)), predicted_ns(&twin, changes));
                assert!(
                    (mended.clone().unwrap() - right.clone().unwrap()).abs() < 100,
                    "{flags}: {mended:?} for {right:?}"
                );
            }
        }
    }
}

#[test]
fn a_rank_whose_gaps_were_emptied_takes_its_share_of_the_work() {
    // Rank 0 works for 8 ms a step and rank 1 for 4, between calls and in no block.
    let mut trace = TraceBuilder::new(2);
    for (rank, gaps_ns) in [(0, [4 * MS, 4 * MS]), (1, [3 * MS, MS])] {
        trace.rank(rank).step(0).call(Op::Other, &[], 0);
        for step in 0..4 {
            let own = trace.rank(rank).step(step);
            let own = own.gap(gaps_ns[0]);
            own.call(Op::Other, &[], own.now_ns());
            own.gap(gaps_ns[1]).allreduce(i64::from(step + 1) * (8 * MS + ALLREDUCE_NS));
        }
    }
    let trace = trace.finish();
    for window_events in [2, 3_000] {
        let graph = laid_out(&trace, Some(window_events), 1);
        for (mend, step_ns) in [("rank=1", 4 * MS), ("rank=0", 2 * MS), ("rank=0..", 0)] {
            for again in ["", "--balance rank=0.."] {
                let flags = format!("--shorten {mend},by=100% --balance rank=0.. {again}");
                let total_ns = total_ns(&graph, &scenario(&flags)).unwrap();
                assert_eq!(total_ns, 4 * (step_ns + ALLREDUCE_NS), "{flags}");
            }
        }
    }
}

#[test]
fn a_stall_of_hours_or_months_goes_in_and_comes_out_exactly() {
    for ns in [2 * HOUR + 1, 4_000 * HOUR + 1] {
        let (twin, mut job) = (Job::even(MS), Job::even(MS));
        job.steps[5][3].work_ns[0] += ns;
        let delayed = predicted_ns(&twin, &format!("--delay rank=3,step=5,for={ns}ns"));
        assert_eq!(delayed, predicted_ns(&job, ""));
        for mend in [format!("--shorten rank=3,event=31,by={ns}ns"), "--trim over=2h,to=1ms".into()]
        {
            assert_eq!(predicted_ns(&job, &mend), predicted_ns(&twin, ""), "{mend}");
        }
    }
}

#[test]
fn starting_mpi_is_no_communication() {
    let change_ns = |init_ns| {
        let job = Job { init_ns, ..Job::even(MS) };
        predicted_ns(&job, "--slow-comm by=100%").unwrap() - predicted_ns(&job, "").unwrap()
    };
    assert_eq!(change_ns(5_000 * MS), STEPS as i64 * (MESSAGE_NS + ALLREDUCE_NS));
}

#[test]
fn what_would_pass_a_limit_is_refused_and_what_stays_within_it_is_right() {
    let job = Job { steps: vec![Job::even(MS).steps[0]; 2_000], ..Job::even(MS) }.graph(300);
    let outcome = |flags: &str| total_ns(&job, &scenario(flags));
    let most = "--slow-comm by=99900% --slow-comm by=900%";
    for (flags, cause) in [
        ("--slow-compute by=100000% --slow-compute rank=2,step=7,by=900%", "10,000 times"),
        (&format!("--network latency=60min {most}"), "no clock holds"),
        (&format!("--network latency=1min {most}"), "the limit for 6 ranks"),
        (&format!("--costs model --loggp o=60min {most}"), "no clock holds"),
        ("--delay for=1000h", "no clock holds"),
        ("--network latency=60min --network latency=1000000%", "limit of a day"),
        ("--network latency=60min --network latency=2300%", "limit of 19 hours"),
        ("--network bandwidth=0.001MB/s --network bandwidth=50%", "limit of 1 kB/s"),
        ("--costs model --loggp G=1s", "limit of 1 kB/s"),
        ("--jitter share=0.00001%,pattern=periodic", "at least 0.0001%"),
    ] {
        let error = outcome(flags).expect_err(flags);
        assert!(error.contains(cause), "{flags}: {error}");
    }
    // Slow-downs that never meet may be any number.
    let apart = (0..200).map(|step| format!("--slow-compute step={step},by=900%"));
    let apart = Vec::from_iter(apart).join(" ") + " --slow-compute by=99900% --slow-comm by=0%";
    let compute_ns = 2 * MS * (200 * 10_000 + 1_800 * 1_000);
    assert_eq!(outcome(&apart).unwrap() - outcome("").unwrap(), compute_ns - 2_000 * 2 * MS);
}

/// Rank 1 never has a compute block, and rank 2 has none in steps 3 and 4.
#[test]
fn a_delay_goes_into_a_gap_on_a_rank_or_in_a_step_that_has_no_compute_block() {
    let mut trace = TraceBuilder::new(3);
    for (step, rank) in (0..6).flat_map(|step| (0..3).map(move |rank| (step, rank))) {
        let own = trace.rank(rank).step(step);
        let is_gap = rank == 1 || rank == 2 && (3..5).contains(&step);
        let own = if is_gap { own.gap(1_000_000) } else { own.compute(1_000_000) };
        own.allreduce(i64::from(step + 1) * 1_100_000);
    }
    for window_events in [None, Some(4)] {
        let graph = laid_out(&trace.finish(), window_events, 1);
        for (place, steps) in [("rank=1,step=2", 1), ("rank=2,step=4", 1), ("rank=2", 6)] {
            let total_ns = total_ns(&graph, &scenario(&format!("--delay {place},for=300ms")));
            assert_eq!(total_ns, Ok(6_600_000 + steps * 300_000_000), "{place}");
        }
    }
}

#[test]
fn a_delay_goes_before_a_call_in_a_step_whose_blocks_all_lie_in_other_regions() {
    let mut trace = TraceBuilder::new(2);
    for (step, rank) in (0..8).flat_map(|step| (0..2).map(move |rank| (step, rank))) {
        let block = match (rank, step) {
            (1, 2 | 3) => "work",
            (1, 5) => "step/work",
            (1, 6) => "step/sum",
            _ => "step/sum/pack",
        };
        let own = trace.rank(rank).step(step).region(block).compute(1_000_000);
        own.region("step/sum").allreduce(i64::from(step + 1) * 1_100_000);
    }
    for window_events in [None, Some(2)] {
        let graph = laid_out(&trace.finish(), window_events, 1);
        for place in ["region=sum", "region=step", "region=step/sum", "only=step/sum"] {
            let total_ns =
                total_ns(&graph, &scenario(&format!("--delay rank=1,{place},for=300ms")));
            assert_eq!(total_ns, Ok(8_800_000 + 8 * 300_000_000), "{place}");
        }
    }
}

#[test]
fn transfers_are_mended_alike_in_programs_and_in_single_events() {
    let mends =
        "--mend by=37%,time=transfers,step=2.. --mend by=11%,time=calls,transfers,rank=1..2";
    for trace in (0..crate::engine::seeds(24)).map(crate::engine::random_program) {
        let graph = crate::support::laid_out(&trace, Some(150), 3);
        if graph.plan.main_group().steps.len() < 3 {
            continue;
        }
        for network in ["", "--network latency=+9us"] {
            // After any other change, a mend goes by single events.
            let [quick, slow] = ["", "--slow-compute by=0%"].map(|change| {
                let flags = format!("{mends} {network} {change}");
                graph.run(&scenario(&flags), 1, Protocol::Ahead).unwrap().outlines
            });
            assert!(quick == slow);
        }
    }
}
