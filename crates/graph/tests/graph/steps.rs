//! Finding steps where marks are hidden, choosing them, and sorting ranks into step groups.

use ripplecast_graph::{MemoryGraph, build_in_memory, build_with_steps};
use ripplecast_synth::{Pattern, Spec, Stall};
use ripplecast_trace::{
    ChunkSink, MemoryTrace, Nanos, Op, RankId, Step, StepChoice, TraceBuilder, TraceHeader,
};

use crate::replay::as_recorded;

const US: i64 = 1_000;
const MS: i64 = 1_000_000;

/// A job written one piece at a time for all its ranks.
struct Job {
    trace: TraceBuilder,
    ranks: u32,
}

impl Job {
    fn new(ranks: u32) -> Self {
        let mut job = Self { trace: TraceBuilder::new(ranks), ranks };
        job.step(Step::NONE.0);
        job
    }

    fn step(&mut self, step: u32) -> &mut Self {
        (0..self.ranks).for_each(|rank| _ = self.trace.rank(rank).step(step));
        self
    }

    fn work(&mut self, region: &str, length_ns: i64) -> &mut Self {
        (0..self.ranks)
            .for_each(|rank| _ = self.trace.rank(rank).region(region).compute(length_ns));
        self
    }

    fn halo(&mut self, region: &str) -> &mut Self {
        for rank in 0..self.ranks {
            let (to, from) = ((rank + 1) % self.ranks, (rank + self.ranks - 1) % self.ranks);
            let (now, line) = (self.trace.rank(rank).now_ns(), self.trace.rank(rank));
            line.region(region).isend(to, 0, now + 10).recv(from, now + 20).wait(&[0], now + 30);
        }
        self
    }

    fn sum(&mut self, region: &str) -> &mut Self {
        for rank in 0..self.ranks {
            let now = self.trace.rank(rank).now_ns();
            self.trace.rank(rank).region(region).allreduce(now + 50);
        }
        self
    }

    /// Named as the recorder names it, where a library makes all the calls.
    fn library(&mut self, function: &str, length_ns: i64) -> &mut Self {
        self.work(&format!("before {function}"), length_ns);
        if function == "scatter" { self.halo(function) } else { self.sum(function) }
    }

    fn steps(&self, choice: StepChoice) -> usize {
        let graph = build_with_steps(&self.trace.finish(), choice).unwrap();
        assert_eq!(graph.plan.groups.len(), 1, "{}", graph.report.steps_from);
        graph.plan.main_group().steps.len()
    }

    fn steps_from(&self, choice: StepChoice) -> String {
        build_with_steps(&self.trace.finish(), choice).unwrap().report.steps_from
    }

    fn found(&self) -> usize {
        self.steps(StepChoice::Pattern)
    }

    /// That the choice puts every event in the step that it is marked with.
    fn assert_marks_are(&self, choice: StepChoice) -> String {
        let trace = self.trace.finish();
        let (marked, chosen) = (build_in_memory(&trace), build_with_steps(&trace, choice));
        let (marked, chosen) = (marked.unwrap(), chosen.unwrap());
        assert_eq!(marked.plan.groups, chosen.plan.groups);
        assert!(marked.tiles == chosen.tiles, "{}", chosen.report.steps_from);
        chosen.report.steps_from
    }
}

/// Each group's number of ranks and of steps.
fn groups(graph: &MemoryGraph) -> Vec<(usize, usize)> {
    let groups = graph.plan.groups.iter().enumerate();
    groups.map(|(index, own)| (graph.plan.group_ranks(index).count(), own.steps.len())).collect()
}

#[test]
fn every_pattern_gives_its_number_of_steps_despite_a_stall() {
    for (name, pattern) in Pattern::NAMES {
        let stall = Stall { rank: RankId(5), step: Step(9), length: Nanos(300 * MS) };
        let spec = Spec { stalls: vec![stall], ..Spec::new(pattern, 32, 33, 11) };
        let trace = spec.in_memory();
        trace.begin(&TraceHeader { first_step: Some(100), ..trace.header() }).unwrap();
        let graph = build_with_steps(&trace, StepChoice::Pattern).unwrap();
        let (ranks, steps) = groups(&graph)[0];
        assert!(steps == 33 && ranks >= 28, "{name}: {}", graph.report.steps_from);
        let timeline = as_recorded(&graph);
        for (rank, entries) in
            timeline.iter().enumerate().filter(|it| graph.plan.rank_group[it.0] == 0)
        {
            let steps = entries.iter().filter_map(|entry| graph.plan.step_of(entry.phase));
            let mut found: Vec<_> = steps.map(|step| step.0).collect();
            found.dedup();
            assert!(found.iter().copied().eq(100..133), "{name}, rank {rank}: {found:?}");
        }
    }
}

#[test]
fn steps_end_at_their_collective_and_leave_out_start_up() {
    let mut job = Job::new(3);
    (0..3).for_each(|rank| _ = job.trace.rank(rank).call(Op::Other, &[], 200 * MS));
    for step in 1..=20 {
        // Four even halo exchanges are pieces of a step, not steps.
        (0..4).for_each(|_| _ = job.step(step).work("", MS).halo(""));
        job.sum("");
    }
    job.step(Step::NONE.0).work("", 5 * MS);
    let report = job.assert_marks_are(StepChoice::Pattern);
    assert!(report.contains("20 times") && report.contains("allreduce"), "{report}");
    assert!(report.contains("80 times. To choose"), "{report}");
}

#[test]
fn a_start_up_of_few_calls_is_in_no_step() {
    for (sums, ends_with_one) in [(0, false), (1, false), (1, true), (2, false)] {
        let mut job = Job::new(4);
        job.work("read_input", 1000 * MS);
        (0..sums).for_each(|_| _ = job.sum("meet"));
        for step in 1..=50 {
            (0..4).for_each(|_| _ = job.step(step).work("stencil", MS).halo("halo"));
            job.sum("norm");
        }
        if ends_with_one {
            job.step(Step::NONE.0).sum("meet");
        }
        job.assert_marks_are(StepChoice::Pattern);
    }
}

#[test]
fn a_trace_that_does_not_repeat_is_one_step() {
    let mut trace = TraceBuilder::new(2);
    trace.rank(0).compute(900).send(1, 1000);
    trace.rank(1).recv(0, 1100).compute(50);
    let graph = build_with_steps(&trace.finish(), StepChoice::Pattern).unwrap();
    assert!(groups(&graph) == [(2, 1)] && graph.report.steps_from.contains("one step"));
}

#[test]
fn a_long_start_up_of_unlike_calls_does_not_crowd_out_the_loop() {
    let mut job = Job::new(1);
    for call in 0..30_000 {
        let (line, now) = (job.trace.rank(0).tag(call).bytes(call as u64), 2 * i64::from(call));
        line.send(0, now + 1).recv(0, now + 2);
    }
    (0..50).for_each(|_| _ = job.work("", MS).sum(""));
    assert_eq!(job.found(), 50);
}

#[test]
fn two_sums_that_take_turns_are_one_step() {
    let mut job = Job::new(2);
    for sum in 0..60 {
        (0..2).for_each(|rank| _ = job.trace.rank(rank).bytes(8 << (sum % 2)));
        job.work("", MS).sum("");
    }
    assert_eq!(job.found(), 30);
}

#[test]
fn a_plain_loop_of_any_length_and_speed_gives_its_count() {
    for (steps, work_ns) in (3..120).flat_map(|steps| [(steps, US), (steps, MS)]) {
        let mut job = Job::new(2);
        (0..steps).for_each(|_| _ = job.work("", work_ns).halo(""));
        assert_eq!(job.found(), steps);
    }
}

#[test]
fn what_comes_only_now_and_then_neither_adds_steps_nor_joins_them() {
    let extras: [fn(&mut Job); 4] = [
        |job| _ = job.work("copy/inner", 20 * US).work("copy", 20 * US),
        |job| _ = job.work("solve/check", 20 * US).work("solve", MS),
        |job| _ = job.work("solve", 50 * US).halo("halo"),
        |job| _ = job.work("output", 300 * US).halo("output"),
    ];
    for (kind, extra) in extras.into_iter().enumerate() {
        for every in [2, 3, 7, 40, 103, 299] {
            let mut job = Job::new(2);
            for step in 1..=300 {
                job.work("solve", 1_500 * US).halo("halo").sum("sum").work("copy", 20 * US);
                if step % every == 0 {
                    extra(&mut job);
                }
            }
            assert_eq!(job.found(), 300, "extra {kind}, every {every}");
        }
    }
}

#[test]
fn a_loop_that_only_posts_messages_is_no_step() {
    for (rounds, sends, steps) in [(1, 30, 1), (2, 8, 2), (2, 20, 2), (5, 12, 5)] {
        let mut job = Job::new(2);
        for _ in 0..rounds {
            for (rank, line) in [(0, 1), (1, 0)] {
                let own = job.trace.rank(rank).region("loop");
                for _ in 0..sends {
                    let now = own.compute(400 * US).now_ns();
                    own.region("talk").send(line, now + 250).region("loop");
                }
                for _ in 0..sends {
                    let now = own.now_ns();
                    own.region("talk").recv(line, now + 250);
                }
            }
            job.sum("sum");
        }
        assert_eq!(job.found(), steps, "{rounds} rounds of {sends}");
    }
}

#[test]
fn workers_that_take_unlike_numbers_of_tasks_have_one_step() {
    let mut trace = TraceBuilder::new(5);
    for (turn, worker) in (0..40).flat_map(|turn| (1..5).map(move |worker| (turn, worker))) {
        if worker == 3 && (10..20).contains(&turn) {
            continue;
        }
        let now = turn * MS + i64::from(worker) * US;
        trace.rank(worker).region("work").compute_until(now);
        trace.rank(worker).region("fetch").send(0, now + 10).recv(0, now + 40);
        trace.rank(0).region("deal").recv(worker, now + 20).send(worker, now + 30);
    }
    let graph = build_with_steps(&trace.finish(), StepChoice::Pattern).unwrap();
    assert!(groups(&graph) == [(5, 1)] && graph.report.steps_from.contains("task farm"));
}

/// An implicit time step with no call of its own: a residual, two norms, and conjugate gradients.
fn implicit(steps: u32, iterations: impl Fn(u32) -> u32) -> Job {
    let mut job = Job::new(2);
    (0..3).for_each(|_| _ = job.library("scatter", 50 * US));
    for step in 0..steps {
        job.library("scatter", 200 * US).library("norm", 300 * US).library("norm", 60 * US);
        for _ in 0..iterations(step) {
            job.library("scatter", 100 * US).library("dot", 400 * US);
            job.library("norm", 100 * US).library("dot", 100 * US);
        }
    }
    job
}

#[test]
fn a_solvers_iterations_are_pieces_of_a_time_step() {
    for (steps, iterations) in [(60, 6), (25, 3), (12, 40)] {
        assert_eq!(implicit(steps, |_| iterations).found(), steps as usize, "{iterations}");
        let varied = implicit(steps, |step| iterations + step * step % 7 % 3);
        assert_eq!(varied.found(), steps as usize, "about {iterations}");
    }
}

#[test]
fn steps_do_not_depend_on_how_many_calls_complete_an_exchange() {
    let (mut trace, mut rng) = (TraceBuilder::new(2), fastrand::Rng::with_seed(1));
    for (round, rank) in (0..600).flat_map(|round| [(round, 0), (round, 1)]) {
        let (own, messages) = (trace.rank(rank).step(Step::NONE.0), [1, 4, 4][round as usize % 3]);
        let now = own.compute_until(round * MS + 900 * US).now_ns();
        for at in 0..messages {
            own.irecv(1 - rank, 2 * at, now).isend(1 - rank, 2 * at + 1, now);
        }
        let requests = Vec::from_iter(0..2 * messages);
        requests.chunk_by(|_, _| rng.bool()).for_each(|some| _ = own.wait(some, now + 10 * US));
    }
    let graph = build_with_steps(&trace.finish(), StepChoice::Pattern).unwrap();
    assert_eq!(groups(&graph), [(2, 200)]);
}

/// A solve of so many iterations.
fn solve(job: &mut Job, iterations: u32) {
    for _ in 0..iterations {
        job.library("scatter", 100 * US).library("dot", 100 * US).library("dot", 100 * US);
    }
}

#[test]
fn steps_that_grow_ever_shorter_are_still_steps() {
    let (mut job, mut rng) = (Job::new(2), fastrand::Rng::with_seed(1));
    for step in 0..300 {
        job.work("predict", 100 * US).halo("predict").halo("smooth").halo("smooth");
        solve(&mut job, 1 + rng.u32(..2) + 1_500 / (10 + step));
    }
    assert_eq!(job.found(), 300);
}

#[test]
fn a_few_solves_in_a_row_are_the_stages_of_one_step() {
    let mut job = Job::new(2);
    for step in 0..40 {
        for _ in 0..3 {
            job.library("norm", 300 * US);
            solve(&mut job, 12 - step / 8);
        }
        job.library("error", 100 * US);
    }
    assert_eq!(job.found(), 40);
}

#[test]
fn a_step_of_many_thousands_of_unlike_calls_holds_its_iterations() {
    let mut job = Job::new(2);
    for step in 0..10 {
        (0..1_500).for_each(|part| _ = job.work("", US).sum(&format!("force {part}")));
        for _ in 0..12 + step * step % 5 {
            (0..60).for_each(|part| _ = job.work("", 50 * US).sum(&format!("field {part}")));
        }
    }
    assert_eq!(job.found(), 10);
}

#[test]
fn many_like_exchanges_between_two_sums_are_steps_only_if_their_work_is_alike() {
    let found = |work_us: fn(i64) -> i64| {
        let mut job = Job::new(2);
        for _ in 0..30 {
            (0..25).for_each(|field| _ = job.library("scatter", work_us(field) * US));
            job.library("norm", 100 * US);
        }
        job.found()
    };
    assert_eq!(found(|field| [60, 300, 120, 90, 200][field as usize % 5]), 30);
    assert_eq!(found(|field| if field == 7 { 250 } else { 150 }), 750);
}

#[test]
fn a_few_unlike_sweeps_with_no_call_of_their_own_are_one_step() {
    let mut job = Job::new(2);
    for _ in 0..40 {
        for sweeps in [2, 1, 3, 12] {
            job.library("norm", 100 * US).library("norm", 100 * US);
            for _ in 0..sweeps {
                (0..4).for_each(|_| _ = job.library("scatter", 5 * US));
                job.library("norm", 5 * US);
            }
        }
    }
    assert_eq!(job.found(), 40);
}

#[test]
fn a_loop_of_start_up_is_not_around_quick_steps() {
    let mut job = Job::new(2);
    (0..5).for_each(|_| _ = job.work("set up", MS).halo("a").halo("b").sum("c"));
    (0..60).for_each(|_| _ = job.work("step", 20 * US).halo("halo"));
    assert_eq!(job.found(), 60);
}

#[test]
fn steps_among_nested_loops_are_called_a_guess_with_the_command_for_the_other() {
    let job = implicit(60, |_| 6);
    let said = job.steps_from(StepChoice::Pattern);
    let (_, other) = said.split_once("a guess").unwrap().1.split_once("--step-count ").unwrap();
    let other: u32 = other.trim_end_matches(['`', '.']).parse().unwrap();
    assert!(other >= 360, "{said}");
    assert_eq!(job.steps(StepChoice::Count(other)), other as usize);
    assert!(!job.steps_from(StepChoice::Count(60)).contains("guess"));

    let mut plain = Job::new(2);
    (0..60).for_each(|_| _ = plain.work("step", MS).halo("step"));
    assert!(!plain.steps_from(StepChoice::Pattern).contains("guess"));
}

#[test]
fn a_count_takes_the_loop_that_repeats_so_often_or_joins_a_shorter_ones_rounds() {
    assert_eq!(implicit(60, |_| 6).steps(StepChoice::Count(360)), 360);
    let converging = implicit(30, |step| 40 / (1 + step) + 2);
    assert!(converging.steps_from(StepChoice::Count(30)).contains("repeats 30 times"));
    // Nothing tells the four stages of a step apart, and the first exchange is start-up.
    let mut job = Job::new(2);
    job.work("stage", MS).halo("stage");
    (0..60).for_each(|stage| _ = job.step(1 + stage / 4).work("stage", MS).halo("stage"));
    assert_eq!(job.found(), 61);
    assert!(job.assert_marks_are(StepChoice::Count(15)).contains("each step is 4 of these"));
    let refusal = build_with_steps(&job.trace.finish(), StepChoice::Count(100)).unwrap_err();
    assert!(refusal.to_string().contains("try one of 61"), "{refusal}");
}

#[test]
fn each_visit_to_a_region_is_a_step() {
    let mut job = Job::new(2);
    job.work("main/read", MS);
    for step in 1..=9 {
        job.step(step).work("main", i64::from(step > 1) * US).work("main/advance", MS);
        job.halo("main/advance/halo").work("main/advance", MS);
    }
    job.step(Step::NONE.0).work("main/write", MS);
    let chosen = build_with_steps(&job.trace.finish(), StepChoice::Region("advance".into()));
    assert_eq!(groups(&chosen.unwrap()), [(2, 9)]);
    let refusal = build_with_steps(&job.trace.finish(), StepChoice::Region("advanced".into()));
    assert!(refusal.unwrap_err().to_string().contains("nearest names are \"advance\""));

    // A recorded function that makes three calls, beside another or alone.
    let (mut beside, mut alone) = (Job::new(2), Job::new(2));
    for step in 1..=7 {
        beside.step(step).library("norm", MS);
        (0..3).for_each(|_| _ = beside.library("dot", MS));
        alone.library("dot", MS);
    }
    assert_eq!(beside.steps(StepChoice::Region("dot".into())), 7);
    assert_eq!(alone.steps(StepChoice::Region("dot".into())), 7);
}

/// Ranks that only compute, each through the steps and lengths that `steps` gives it.
fn marking(ranks: u32, steps: impl Fn(u32) -> Vec<(u32, i64)>) -> MemoryTrace {
    let mut trace = TraceBuilder::new(ranks);
    for rank in 0..ranks {
        steps(rank).into_iter().for_each(|(step, ns)| _ = trace.rank(rank).step(step).compute(ns));
    }
    trace.finish()
}

#[test]
fn a_rank_that_passes_its_marks_out_of_time_is_a_group_of_its_own() {
    for (ranks, steps) in [(2, 40), (9, 40), (9, 3_000)] {
        let even = |count: u32, ns: i64| (0..count).map(|step| (step, ns)).collect::<Vec<_>>();
        let bursts = |every: u32| {
            let length_ns = |step| if step % every == 0 { i64::from(every) * MS } else { 1 };
            (0..steps).map(|step| (step, length_ns(step))).collect::<Vec<_>>()
        };
        let (whole_ns, all) = (i64::from(steps) * MS, steps as usize);
        for (server, own) in [
            (vec![(Step::NONE.0, whole_ns)], 0),
            (vec![(0, whole_ns)], 1),
            (even(steps / 10, 10 * MS), all / 10),
            (even(steps * 3 / 4, 4 * MS / 3), all * 3 / 4),
            (bursts(steps), all),
            (bursts(5), all),
        ] {
            let own_steps = |rank| if rank == 0 { server.clone() } else { even(steps, MS) };
            let graph = build_in_memory(&marking(ranks, own_steps)).unwrap();
            assert_eq!(groups(&graph), [(ranks as usize - 1, all), (1, own)]);
            assert_eq!(graph.plan.rank_group[1], 0, "{:?}", &server[..1]);
        }
    }
}

#[test]
fn ranks_that_trail_lead_stall_or_skip_steps_still_step_together() {
    let lengths: [fn(u32, u32) -> Option<i64>; 5] = [
        |rank, step| Some(if step == 0 { i64::from(rank + 1) * 3 * MS } else { MS }),
        |rank, _| Some(if rank == 3 { 3 * MS } else { MS }),
        |rank, _| Some(if rank == 3 { MS / 10 } else { MS }),
        |rank, step| match (rank, step) {
            (3, 30) => Some(300 * MS),
            (3, 31..) => Some(MS / 10),
            _ => Some(MS),
        },
        |rank, step| if rank == 3 { (step % 2 == 1).then_some(2 * MS) } else { Some(MS) },
    ];
    for (kind, length_ns) in lengths.into_iter().enumerate() {
        let steps = |rank| (0..40).filter_map(|at| Some((at, length_ns(rank, at)?))).collect();
        assert_eq!(groups(&build_in_memory(&marking(8, steps)).unwrap()), [(8, 40)], "{kind}");
    }
}

#[test]
fn each_model_of_a_coupled_job_gets_its_own_steps() {
    let mut trace = TraceBuilder::new(6);
    for (comm, ranks, region, steps) in [(1, 0..3, "ocean", 35), (2, 3..5, "air", 84)] {
        for (rank, step) in ranks.flat_map(|rank| (1..=steps).map(move |step| (rank, step))) {
            let line = trace.rank(rank).step(step).comm(comm).region(region);
            let now = line.compute(420 * MS / i64::from(steps)).now_ns();
            line.allreduce(now + 50);
        }
    }
    trace.rank(5).step(Step::NONE.0).compute(421 * MS);
    let trace = trace.finish();
    for graph in [build_in_memory(&trace), build_with_steps(&trace, StepChoice::Pattern)] {
        let graph = graph.unwrap();
        assert_eq!(groups(&graph), [(3, 35), (2, 84), (1, 0)]);
        let report = graph.report.steps_from;
        assert!(report.contains("group 1, ranks 3..4, has 84 steps"), "{report}");
        assert!(report.contains("no steps on rank 5"), "{report}");
    }
}

#[test]
fn a_brief_loop_before_busier_phases_is_not_the_main_loop() {
    let mut job = Job::new(2);
    (0..200).for_each(|_| _ = job.work("", US).halo("ring"));
    for phase in 0..100 {
        job.work("", 100 * US).sum(&format!("phase {phase}"));
    }
    assert_eq!(job.found(), 1);
    assert_eq!(job.steps(StepChoice::Count(200)), 200);
}

#[test]
fn a_rank_that_lags_after_a_stall_and_has_a_few_quick_steps_stays_in_its_group() {
    let mut trace = TraceBuilder::new(3);
    for (rank, step) in (0..3).flat_map(|rank| (1..=20).map(move |step| (rank, step))) {
        let length_ns = match (rank, step) {
            (2, 3) => 800 * MS,
            (2, 7 | 16) => 4 * MS,
            _ => 10 * MS,
        };
        trace.rank(rank).step(step).compute(length_ns);
    }
    assert_eq!(groups(&build_in_memory(&trace.finish()).unwrap()), [(3, 20)]);
}

#[test]
fn workers_that_lose_the_same_number_of_turns_are_still_a_farm() {
    let mut trace = TraceBuilder::new(7);
    for turn in 0..40 {
        for worker in (1..7).filter(|&worker| worker > 2 || turn < 20) {
            let end_ns = (turn + 1) * MS + 10 * i64::from(worker);
            trace.rank(worker).compute_until(end_ns).send(0, end_ns + 1).recv(0, end_ns + 5);
            trace.rank(0).recv(worker, end_ns + 2).send(worker, end_ns + 3);
        }
    }
    let graph = build_with_steps(&trace.finish(), StepChoice::Pattern).unwrap();
    assert!(graph.report.steps_from.contains("task farm"), "{}", graph.report.steps_from);
}

#[test]
fn a_farm_is_one_beside_another_whose_workers_take_equal_turns() {
    let mut trace = TraceBuilder::new(10);
    for (turn, worker) in (0..60).flat_map(|turn| (0..10).map(move |worker| (turn, worker))) {
        if turn < [0, 50, 50, 50, 50, 0, 60, 60, 60, 20][worker as usize] {
            let (dealer, end_ns) = (worker / 5 * 5, (turn + 1) * MS + 10 * i64::from(worker));
            trace
                .rank(worker)
                .compute_until(end_ns)
                .send(dealer, end_ns + 1)
                .recv(dealer, end_ns + 5);
            trace.rank(dealer).recv(worker, end_ns + 2).send(worker, end_ns + 3);
        }
    }
    let graph = build_with_steps(&trace.finish(), StepChoice::Pattern).unwrap();
    assert!(graph.report.steps_from.contains("task farm"), "{}", graph.report.steps_from);
}

#[test]
fn a_rank_cut_off_early_in_a_found_step_leaves_only_whole_steps() {
    let mut job = Job::new(3);
    (0..15).for_each(|_| _ = job.work("work", MS).halo("halo").sum("sum"));
    job.work("work", MS);
    job.ranks = 2;
    (0..15).for_each(|_| _ = job.halo("halo").sum("sum").work("work", MS));
    let trace = job.trace.finish();
    trace.begin(&TraceHeader { partial: true, ..trace.header() }).unwrap();
    let graph = build_with_steps(&trace, StepChoice::Pattern).unwrap();
    assert_eq!((groups(&graph), graph.report.unmatched), (vec![(3, 15)], 0));
}

#[test]
fn two_rounds_are_two_steps_unless_they_hold_like_ones() {
    // The exchanges of a round, how many of them follow work, and the steps.
    for (exchanges, after_work, steps) in [(8, 1, 2), (1, 1, 2), (6, 6, 12), (40, 40, 80)] {
        let mut job = Job::new(4);
        for _ in 0..2 {
            for exchange in 0..exchanges {
                if exchange < after_work {
                    job.work("", MS);
                }
                job.halo("");
            }
            job.sum("");
        }
        assert_eq!(job.found(), steps, "{exchanges} exchanges");
    }
}

#[test]
fn two_bursts_of_calls_that_are_as_many_as_the_steps_are_not_one_ranks_steps() {
    let mut job = Job::new(3);
    for step in 1..=24 {
        job.step(step);
        for _ in (0..12).filter(|_| step == 2 || step == 23) {
            for rank in 0..3 {
                let region = if rank == 0 { "search" } else { "force" };
                job.trace.rank(rank).region(region).compute(MS).region("force").compute(MS);
            }
        }
        for _ in 0..4 {
            job.work("force", (10 + i64::from(step * 7 % 5) * 30) * MS).halo("exchange");
        }
        job.sum("energy");
    }
    let graph = build_with_steps(&job.trace.finish(), StepChoice::Count(24)).unwrap();
    let timeline = as_recorded(&graph);
    let phases_of_sums = |rank: usize| {
        let sums = timeline[rank].iter().filter(|entry| entry.end - entry.start == 50);
        Vec::from_iter(sums.map(|entry| entry.phase))
    };
    assert_eq!(phases_of_sums(0), phases_of_sums(1));
}
