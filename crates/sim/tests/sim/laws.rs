//! The documented order in which changes combine, against a plain sequential replay.
//!
//! The replay knows no graph, window or tile. It changes a list of compute blocks as the manual says,
//! and adds up each step's slowest rank.

use std::ops::RangeInclusive;

use fastrand::Rng;
use ripplecast_sim::{MemoryGraph, Model, Origins, Protocol, Scenario, Variants};
use ripplecast_synth::Pattern;
use ripplecast_trace::TraceBuilder;

use crate::engine::{random_program, seeds};
use crate::support::{generated, graph, laid_out, scenario, timeline};

const RANKS: usize = 4;
const STEPS: usize = 5;
/// Of a step's compute blocks, which an allreduce follows.
const REGIONS: [&str; 12] = ["a", "a", "a", "a", "a", "b", "b", "b", "b", "a", "a", "a"];
const ALLREDUCE_NS: i64 = 4_000;
const MS: i64 = 1_000_000;

/// The lengths of the blocks, by step and rank.
type Job = [[[f64; REGIONS.len()]; RANKS]; STEPS];

/// In the order in which they apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    RemoveEvent { block: usize, ns: i64 },
    RemoveShare { percent: i64 },
    ShortenEvent { block: usize, ns: i64 },
    ShortenShare { percent: i64 },
    Trim { of_work: bool, to_ns: i64, over_ns: i64 },
    Balance,
    Slow { percent: i64 },
    Delay { ns: i64 },
    TrimPredicted { to_ns: i64, over_ns: i64 },
}

#[derive(Clone, Debug)]
struct Change {
    kind: Kind,
    ranks: RangeInclusive<usize>,
    steps: RangeInclusive<usize>,
    region: &'static str,
}

impl Change {
    fn draw(rng: &mut Rng) -> Self {
        // A delay goes into a region's first block, where a `--shorten` would cancel it.
        let (block, ns, percent) = (rng.usize(1..5), rng.i64(MS / 2..3 * MS), rng.i64(1..90));
        let (of_work, over_ns) = (rng.bool(), ns * rng.i64(1..4));
        let kinds = [
            Kind::RemoveEvent { block, ns },
            Kind::RemoveShare { percent },
            Kind::ShortenEvent { block, ns },
            Kind::ShortenShare { percent },
            Kind::Trim { of_work, to_ns: ns, over_ns },
            Kind::Trim { of_work, to_ns: ns, over_ns },
            Kind::Balance,
            Kind::Slow { percent: 3 * percent - 80 },
            Kind::Delay { ns },
            Kind::TrimPredicted { to_ns: ns, over_ns },
        ];
        let kind = kinds[rng.usize(..kinds.len())];
        let (rank, step) = (rng.usize(..2), rng.usize(..2));
        match kind {
            Kind::RemoveEvent { .. } | Kind::ShortenEvent { .. } => {
                Self { kind, ranks: 1..=1, steps: 1..=1, region: "a" }
            }
            // Only balances of different selections depend on their order.
            Kind::Balance => Self { kind, ranks: 0..=3, steps: 0..=3, region: "a" },
            _ => Self {
                kind,
                ranks: rank..=rng.usize(1..RANKS),
                steps: step..=rng.usize(1..STEPS),
                region: REGIONS[rng.usize(..REGIONS.len())],
            },
        }
    }

    fn add_to(&self, scenario: &mut Scenario) {
        let event = |block: usize, ns: i64| {
            format!("event={},by={ns}ns", self.steps.start() * (REGIONS.len() + 1) + block)
        };
        let (flag, settings) = match self.kind {
            Kind::RemoveEvent { block, ns } | Kind::ShortenEvent { block, ns } => {
                ("shorten", event(block, ns))
            }
            Kind::RemoveShare { percent } => ("mend", format!("by={percent}%")),
            Kind::ShortenShare { percent } => ("shorten", format!("by={percent}%")),
            Kind::Trim { of_work, to_ns, over_ns } => {
                let of = if of_work { "work" } else { "compute" };
                ("trim", format!("of={of},to={to_ns}ns,over={over_ns}ns"))
            }
            Kind::Balance => ("balance", "times=recorded".to_owned()),
            Kind::Slow { percent } => ("slow-compute", format!("by={percent}%")),
            Kind::Delay { ns } => ("delay", format!("for={ns}ns")),
            Kind::TrimPredicted { to_ns, over_ns } => {
                ("trim", format!("of=work,to={to_ns}ns,over={over_ns}ns,times=predicted"))
            }
        };
        let [ranks, steps] = [&self.ranks, &self.steps].map(|own| match own.clone().into_inner() {
            (first, last) if first == last => first.to_string(),
            (first, last) => format!("{first}..{last}"),
        });
        let text = format!("{settings},rank={ranks},step={steps},region={}", self.region);
        let list = match self.kind {
            Kind::RemoveEvent { .. } => &mut scenario.origins.get_or_insert_default().shorten,
            Kind::RemoveShare { .. } => &mut scenario.origins.get_or_insert_default().mend,
            _ => scenario.clauses_mut(flag).unwrap(),
        };
        list.push(text.parse().unwrap());
    }

    fn apply(&self, job: &mut Job) {
        let blocks = Vec::from_iter((0..REGIONS.len()).filter(|&at| REGIONS[at] == self.region));
        let sum = |own: &[f64], blocks: &[usize]| blocks.iter().map(|&at| own[at]).sum::<f64>();
        for step in &mut job[self.steps.clone()] {
            let ranks = &mut step[self.ranks.clone()];
            let mean = ranks.iter().map(|own| sum(own, &blocks)).sum::<f64>() / ranks.len() as f64;
            for own in ranks {
                let mut trim = |of_work: bool, to_ns: i64, over_ns: i64| {
                    for piece in blocks.chunk_by(|&left, &right| of_work && left + 1 == right) {
                        let (all_ns, mut piece) = (sum(own, piece), piece.to_vec());
                        let mut more_ns =
                            if all_ns > over_ns as f64 { all_ns - to_ns as f64 } else { 0. };
                        piece.sort_by(|&left, &right| own[right].total_cmp(&own[left]));
                        for at in piece {
                            (own[at], more_ns) =
                                ((own[at] - more_ns).max(0.), (more_ns - own[at]).max(0.));
                        }
                    }
                };
                let mut factor = 1.;
                match self.kind {
                    Kind::RemoveEvent { block, ns } | Kind::ShortenEvent { block, ns } => {
                        own[block] = (own[block] - ns as f64).max(0.);
                    }
                    Kind::RemoveShare { percent } => {
                        for piece in blocks.chunk_by(|&left, &right| left + 1 == right) {
                            level(&mut own[piece[0]..][..piece.len()], 1. - percent as f64 / 100.);
                        }
                    }
                    Kind::ShortenShare { percent } => factor -= percent as f64 / 100.,
                    Kind::Trim { of_work, to_ns, over_ns } => trim(of_work, to_ns, over_ns),
                    Kind::Balance => factor = mean / sum(own, &blocks),
                    Kind::Slow { percent } => factor += percent as f64 / 100.,
                    Kind::Delay { ns } => own[blocks[0]] += ns as f64,
                    Kind::TrimPredicted { to_ns, over_ns } => trim(true, to_ns, over_ns),
                }
                blocks.iter().for_each(|&at| own[at] *= factor);
            }
        }
    }
}

/// Caps some blocks at the length that leaves a share of their sum.
fn level(blocks: &mut [f64], kept: f64) {
    let capped = |cap: f64| blocks.iter().map(|ns| ns.min(cap)).sum::<f64>();
    let wanted = kept * capped(f64::MAX);
    let cap = (0..30)
        .rev()
        .map(|bit| f64::from(1 << bit) / 64.)
        .fold(0., |cap, more| if capped(cap + more) <= wanted { cap + more } else { cap });
    blocks.iter_mut().for_each(|ns| *ns = ns.min(cap));
}

fn steps_ns(job: &Job) -> [i64; STEPS] {
    let slowest =
        |step: &[[f64; REGIONS.len()]]| step.iter().map(|own| own.iter().sum()).fold(0., f64::max);
    job.map(|step| slowest(&step) as i64 + ALLREDUCE_NS)
}

fn graph_of(job: &Job, window_events: Option<u64>) -> MemoryGraph {
    let (mut trace, mut end_ns) = (TraceBuilder::new(RANKS as u32), 0);
    for ((step, ranks), step_ns) in (0..).zip(job).zip(steps_ns(job)) {
        end_ns += step_ns;
        for (rank, blocks) in (0..).zip(ranks) {
            let own = trace.rank(rank).step(step);
            for (region, &ns) in REGIONS.iter().zip(blocks) {
                own.region(region).compute(ns as i64);
            }
            own.region("sum").allreduce(end_ns);
        }
    }
    laid_out(&trace.finish(), window_events, 1)
}

fn draw_job(rng: &mut Rng) -> Job {
    [[REGIONS; RANKS]; STEPS].map(|step| step.map(|own| own.map(|_| rng.i64(MS..4 * MS) as f64)))
}

#[test]
fn changes_combine_in_their_documented_order_in_any_order_of_flags_and_any_windows() {
    for seed in 0..seeds(300) {
        let rng = &mut Rng::with_seed(seed);
        let mut job = draw_job(rng);
        let graphs = [None, Some(rng.u64(3..30))].map(|events| graph_of(&job, events));
        let mut changes = Vec::from_iter((0..rng.usize(2..9)).map(|_| Change::draw(rng)));
        changes.sort_by_key(|change| change.kind);
        changes.iter().for_each(|change| change.apply(&mut job));
        // A mend levels each window's part of a piece. Only a change of single blocks makes the steps show that.
        let has = |is: fn(Kind) -> bool| changes.iter().any(|it| is(it.kind));
        let has_mend = has(|kind| matches!(kind, Kind::RemoveShare { .. }));
        let sees_blocks = has(|kind| {
            matches!(kind, Kind::Trim { of_work: false, .. } | Kind::ShortenEvent { .. })
        });
        let layouts = [0, 0, usize::from(!has_mend || !sees_blocks)];
        let timelines = layouts.map(|at| &graphs[at]).map(|graph| {
            let mut all = Scenario::default();
            rng.shuffle(&mut changes);
            changes.iter().for_each(|change| change.add_to(&mut all));
            let run = graph.run(&all, 2, Protocol::Ahead).unwrap();
            let steps = run.outlines[0].step_durations(graph.plan.main_group());
            for (got, right_ns) in steps.zip(steps_ns(&job)) {
                // The replay rounds nothing.
                assert!(
                    (got.0 - right_ns).abs() < 500,
                    "seed {seed}: {got} for {right_ns}, {all:?}"
                );
            }
            timeline(&run)
        });
        assert!(timelines[0] == timelines[1], "seed {seed}: {changes:?}");
        assert!(has_mend || timelines[0] == timelines[2], "seed {seed}: {changes:?}");
    }
}

#[test]
fn trims_of_pieces_give_the_same_timeline_in_any_windows() {
    for seed in 0..seeds(12) {
        let trace = random_program(seed);
        let graphs = [None, Some(150), Some(11)].map(|events| laid_out(&trace, events, 3));
        for flags in [
            "--trim of=work,to=50us,over=200us",
            "--trim of=calls,to=300ns --trim of=calls,to=100ns,over=900ns",
            "--slow-comm by=70% --trim of=calls,to=500ns,times=predicted",
        ] {
            let [whole, others @ ..] = (graphs.each_ref())
                .map(|graph| graph.run(&scenario(flags), 2, Protocol::Ahead).unwrap());
            for run in others {
                assert_eq!(run.outlines[0].digest(), whole.outlines[0].digest(), "{seed}: {flags}");
                assert!(timeline(&run) == timeline(&whole), "{seed}: {flags}");
            }
        }
    }
}

#[test]
fn each_value_of_a_sweep_keeps_the_removal_of_a_stall() {
    let graph = graph_of(&draw_job(&mut Rng::with_seed(1)), None);
    let run = |flags: &str| {
        let shorten = scenario("--shorten rank=3,event=14,by=1ms").shorten;
        let origins = Some(Origins { shorten, mend: Vec::new() });
        graph.run(&Scenario { origins, ..scenario(flags) }, 1, Protocol::Ahead).unwrap().outlines
    };
    let alone = [1, 2].map(|rank| run(&format!("--shorten rank={rank},by=10%"))[0].digest());
    let swept = run("--shorten by=10% --sweep shorten.rank=1,2");
    assert!(swept.iter().map(|own| own.digest()).eq(alone));
}

#[test]
fn costs_are_set_then_scaled_and_then_added_to() {
    let plan = graph(&generated(Pattern::Ocean)).plan;
    let mut flags = ["+10us", "200%", "3us", "-9us"].map(|it| format!("--network latency={it}"));
    for seed in 0..20 {
        Rng::with_seed(seed).shuffle(&mut flags);
        let model = Model::new(plan.clone(), &scenario(&flags.join(" "))).unwrap();
        assert_eq!(model.network().off_node.latency_ns, 7_000, "{flags:?}");
    }
    for twice in
        ["--network latency=1us --network latency=2us", "--costs model --loggp o=1us --loggp o=2us"]
    {
        assert!(scenario(twice).check().unwrap_err().0.contains("different values"), "{twice}");
    }
}

#[test]
fn no_flag_silently_replaces_an_earlier_one() {
    for [flag, first, second] in
        [["sweep", "jitter.share=1%,2%", "jitter.detour=1ms,2ms"], ["seeds", "2", "3"]]
    {
        let given = |other| Scenario::default().add_flags([(flag, first), (flag, other)]);
        assert!(given(first).is_ok() && given(second).is_err(), "{flag}");
    }
}
