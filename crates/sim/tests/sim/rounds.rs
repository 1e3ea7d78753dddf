//! Noise that is drawn from waits, and the trials that find where slabs start under it.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_sim::{
    Checkpoint, InstructionSet, Keeps, KeptSlab, MAX_VARIANTS, Means, MemoryGraph, Model, Outline,
    Output, Protocol, Shape, SimError, Task, run_alone, run_task, trial,
};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_tile::WindowId;
use ripplecast_trace::Nanos;

use crate::engine::{random_program, seeds};
use crate::oracle::{self, Case};
use crate::support::{generated, laid_out, scenario, timeline};

fn bytes(state: &Checkpoint) -> Vec<u8> {
    postcard::to_stdvec(state).unwrap()
}

#[test]
fn drawn_noise_gives_the_oracles_timeline_in_any_layout_lanes_and_protocol() {
    let none = Case::default;
    let cases = [
        Case { jitter: vec!["share=55%"], slow_compute: Some((3, -90)), ..none() },
        Case { jitter: vec!["share=2%,detour=20ms"], delay: Some((5, 0, 9_000_000_000)), ..none() },
        Case { jitter: vec!["share=60%,detour=250ms", "rank=1..9,share=9%"], ..none() },
        Case { jitter: vec!["share=50%,detour=900ms"], jitter_in: Some("halo"), ..none() },
        Case {
            jitter: vec!["share=9%,detour=50us", "share=4%,detour=90us"],
            stacks: true,
            ..none()
        },
        Case { jitter: vec!["share=40%,detour=4ms"], jitter_steps: Some((2, 3)), ..none() },
    ];
    for pattern in [Pattern::Ocean, Pattern::Coupled] {
        let trace = generated(pattern);
        let graphs = [laid_out(&trace, None, 64), laid_out(&trace, Some(900), 19)];
        for case in &cases {
            let expected = oracle::replay(&graphs[0], case);
            for (graph, protocol) in graphs.iter().zip([Protocol::Ahead, Protocol::Ordered]) {
                let run = graph.run(&case.scenario(), 3, protocol).unwrap();
                assert!(run.replayer.model().draws_from_waits(), "{case:?}");
                assert!(timeline(&run) == expected.timeline, "{pattern} {case:?}");
                for instructions in InstructionSet::all() {
                    let mut model = Model::clone(run.replayer.model());
                    model.instructions = instructions;
                    let task = Task::new(&model, 0..graph.plan.windows.len() as u32, 1);
                    let model = Arc::new(model);
                    let (output, _) = run_task(&model, task, None, graph).unwrap();
                    let digest = Outline::join(&model, &output.tallies[0]).unwrap().digest();
                    assert_eq!(digest, expected.digest, "{pattern} {case:?}");
                }
            }
        }
    }
}

#[test]
fn only_noise_that_each_rank_has_to_itself_is_drawn_from_waits() {
    let graph = laid_out(&generated(Pattern::Ocean), None, 8);
    for (flags, expected) in [
        ("share=2%", true),
        ("node=1,share=2%,region=halo,step=1..", true),
        ("share=2% --noise-clock exact", false),
        ("share=2% --costs model", false),
        ("share=2%,shared=node", false),
        ("share=2%,step=1,3", false),
        ("share=2%,detour=1us", false),
        ("share=2% --jitter rank=1,share=2%,pattern=periodic", false),
    ] {
        let model = Model::new(graph.plan.clone(), &scenario(&format!("--jitter {flags}")));
        assert_eq!(model.unwrap().draws_from_waits(), expected, "{flags}");
    }
}

struct Job {
    graph: MemoryGraph,
    model: Arc<Model>,
    recorded: Output,
}

impl Job {
    fn new(pattern: Pattern, steps: u32, flags: &str) -> Self {
        let trace = Spec { ranks_per_node: 4, ..Spec::new(pattern, 256, steps, 3) }.in_memory();
        let graph = laid_out(&trace, Some(19_000), 4);
        let model = |flags| Model::passes(&graph.plan, &scenario(flags), MAX_VARIANTS).unwrap();
        let [recording, model] = ["", flags].map(|flags| Arc::new(model(flags).remove(0)));
        let all = Task::new(&recording, 0..graph.plan.windows.len() as u32, 1);
        let task = Task { keeps: Keeps::Baseline, ..all };
        Self { recorded: run_task(&recording, task, None, &graph).unwrap().0, graph, model }
    }

    fn end(&self, windows: Range<u32>, start: Option<&Checkpoint>) -> Checkpoint {
        let task = Task::new(&self.model, windows, 3);
        run_task(&self.model, task, start, &self.graph).unwrap().0.end.unwrap()
    }

    fn trial(
        &self,
        (windows, start): (Range<u32>, &Checkpoint),
        known: Vec<(u32, Shape)>,
        means: Means,
    ) -> Result<Output, SimError> {
        let keeps = if matches!(means, Means::Sweep(_)) { Keeps::Marks } else { Keeps::Tallies };
        run_alone(trial(&self.model, (windows, Some(start)), (means, keeps), known)?, &self.graph)
    }
}

#[test]
fn a_trial_from_the_true_start_meets_one_from_a_guess_which_then_gives_the_true_tallies_and_end() {
    for (pattern, steps, flags, is_difference) in [
        (Pattern::Ocean, 40, "--jitter rank=9,share=30% --seeds 3", true),
        (Pattern::Ocean, 40, "--jitter share=9% --slow-compute by=7%", false),
        (Pattern::Ocean, 40, "--jitter share=9%,region=halo --jitter node=1,share=5%", false),
        (Pattern::Solver, 2, "--jitter share=2% --seeds 2", false),
        (Pattern::Coupled, 60, "--jitter share=2%,step=1..", false),
        (Pattern::Coupled, 60, "--slow-comm by=30%", false),
    ] {
        let job = Job::new(pattern, steps, flags);
        let last = job.model.fresh_start(WindowId(job.graph.plan.windows.len() as u32 - 3)).0;
        let slab = 5..if is_difference { last } else { job.graph.plan.windows.len() as u32 - 3 };
        let slab = if is_difference { job.model.fresh_end(WindowId(4)).0..slab.end } else { slab };
        let start = job.end(0..slab.start, None);
        // It must survive the network.
        let start: Checkpoint = postcard::from_bytes(&bytes(&start)).unwrap();
        let mut end = job.end(slab.clone(), Some(&start));
        assert!(bytes(&end) == bytes(&job.end(0..slab.end, None)), "{pattern} {flags}");

        let means = match is_difference {
            true => {
                Means::Difference(job.recorded.tallies[0].clone(), job.recorded.baseline.clone())
            }
            false => Means::Engine,
        };
        let guess = Checkpoint::recorded(Nanos::ZERO, job.model.variants());
        let first = job.trial((slab.clone(), &guess), Vec::new(), means).unwrap();
        let known = Vec::from_iter(first.marks.iter().map(|own| (own.window, own.shape)));
        let second = job.trial((slab.clone(), &start), known, Means::Engine).unwrap();
        assert!(second.marks.len() < first.marks.len(), "{pattern} {flags}");
        let (met, earlier) = (second.marks.last().unwrap(), &first.marks[second.marks.len() - 1]);
        let by = Vec::from_iter(met.times.iter().zip(&earlier.times).map(|(&a, &b)| a - b));
        assert!(by.iter().all(|&own| own != Nanos::ZERO), "{pattern} {flags}");
        let task = Task { keeps: Keeps::Tallies, ..Task::new(&job.model, slab.clone(), 1) };
        let truth = run_task(&job.model, task, Some(&start), &job.graph).unwrap().0.tallies;
        for (variant, mut rest) in first.tallies.into_iter().enumerate() {
            rest.retain(&(met.window..slab.end));
            rest.delay(by[variant]);
            rest.merge(&second.tallies[variant]);
            assert_eq!(rest, truth[variant], "{pattern} {flags}");
        }
        let mut found = first.end.unwrap().later(&by);
        assert_eq!(found.take_times(), end.take_times(), "{pattern} {flags}");
        assert!(bytes(&found) == bytes(&end), "{pattern} {flags}");
    }
}

#[test]
fn one_window_from_the_recorded_start_ends_with_the_very_state_of_the_run_as_recorded() {
    let patterns = Pattern::APPLICATIONS.map(|own| laid_out(&generated(own), Some(1_500), 23));
    let programs = (0..seeds(24)).map(|seed| laid_out(&random_program(seed), Some(150), 3));
    for (at, graph) in patterns.into_iter().chain(programs).enumerate() {
        let model = Arc::new(Model::new(graph.plan.clone(), &scenario("")).unwrap());
        let end = |window, start: Option<&Checkpoint>| {
            run_task(&model, Task::new(&model, window..window + 1, 1), start, &graph).unwrap().0.end
        };
        let mut state = None;
        for window in 0..graph.plan.windows.len() as u32 {
            let guess = Checkpoint::recorded(model.recorded_start(WindowId(window)), 1);
            state = end(window, state.as_ref());
            let alone = end(window, Some(&guess));
            assert!(alone.as_ref().map(bytes) == state.as_ref().map(bytes), "{at}, {window}");
        }
    }
}

#[test]
fn a_kept_slab_is_swept_from_any_start_to_the_engines_end_and_shape() {
    for (pattern, steps, flags) in [
        (Pattern::SplitUncut, 1, "--jitter share=9% --slow-compute by=7% --seeds 2"),
        (Pattern::Ocean, 14, "--jitter share=30% --jitter node=1,share=5%,detour=9ms"),
        (Pattern::Coupled, 24, "--jitter share=2%,pattern=periodic --slow-comm by=13%"),
        (
            Pattern::Hotspot,
            12,
            "--jitter node=2,detour=1ms,period=7ms --jitter detour=1ms,period=3ms",
        ),
    ] {
        let job = Job::new(pattern, steps, flags);
        let slab = 3..job.graph.plan.windows.len() as u32 - 2;
        let (start, variants) = (job.end(0..slab.start, None), job.model.variants());
        let later = |ns| start.clone().later(&vec![Nanos(ns); variants]);
        let starts = [
            Checkpoint::recorded(Nanos::ZERO, variants),
            later(0),
            later(333),
            later(1_050_000_000),
        ];
        for most_bytes in [u64::MAX, 0] {
            let kept = Arc::new(KeptSlab::new(Default::default(), most_bytes, None));
            let ahead = (Means::Sweep(kept.clone()), Keeps::Marks);
            let ahead = trial(&job.model, (slab.clone(), None), ahead, Vec::new()).unwrap();
            assert!(run_alone(ahead, &job.graph).unwrap().marks.is_empty());
            assert_eq!(kept.bytes().unwrap() > 0, most_bytes > 0, "{pattern} {flags}");
            let marks = starts.each_ref().map(|start| {
                let [swept, run] = [Means::Sweep(kept.clone()), Means::Engine]
                    .map(|means| job.trial((slab.clone(), start), Vec::new(), means).unwrap());
                assert!(
                    bytes(&swept.end.unwrap()) == bytes(&run.end.unwrap()),
                    "{pattern} {flags}"
                );
                assert_eq!(swept.marks.last(), run.marks.last(), "{pattern} {flags}");
                assert_eq!(swept.marks.len() == 1, most_bytes > 0, "{pattern} {flags}");
                run.marks[0].clone()
            });
            // Repeating noise tells offsets apart, unless they are whole periods of every source.
            let [_, start, slightly, periods] = marks;
            let is_alike = job.model.draws_from_waits() || start.times == slightly.times;
            assert_eq!(start.shape == slightly.shape, is_alike, "{pattern} {flags}");
            assert_eq!(start.shape, periods.shape, "{pattern} {flags}");
        }
    }
}
