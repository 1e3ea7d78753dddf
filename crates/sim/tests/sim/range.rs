//! The range of a `--network` prediction, against the judge's programs on the slower network.
//!
//! `RIPPLECAST_RANGED=0..999` scores those seeds, and prints each miss. `RIPPLECAST_PLANTED=1` takes
//! only the seeds in which the judge itself plants a slower network, and that network.

use ripplecast_graph::build_in_memory;
use ripplecast_judge::{Case, Fault, Machine, Program, Scale, Shape, execute, generate};
use ripplecast_sim::{MemoryGraph, Protocol};

use crate::support::scenario;

const THREADS: usize = 7;

/// The predicted change and the ends of its range, as shares of the true change.
pub struct Score {
    predicted: f64,
    pub range: [f64; 2],
    /// Whether the trace tells every cost between nodes.
    is_fixed: bool,
}

fn slower((extra_latency_ns, bandwidth_percent): (i64, u32)) -> Fault {
    Fault::Network { extra_latency_ns, bandwidth_percent, steps: None }
}

pub fn slower_network(seed: u64) -> Fault {
    let changes = [(5000, 100), (0, 50), (5000, 50), (40_000, 100), (0, 12), (40_000, 12)];
    slower(changes[seed as usize % 6])
}

/// What each of the seeds gives that are asked for, or else of the `usual` ones.
pub fn each_seed<T: Send>(usual: &str, score: fn(u64) -> T) -> Vec<T> {
    let seeds = std::env::var("RIPPLECAST_RANGED").unwrap_or(usual.into());
    let seeds = seeds.split(',').flat_map(|text| {
        let (first, last) = text.split_once("..").unwrap_or((text, text));
        first.parse::<u64>().unwrap()..=last.parse().unwrap()
    });
    let share = &|lane| seeds.clone().skip(lane).step_by(THREADS).map(score);
    // A build cannot run on a thread of rayon's that is waiting inside another.
    std::thread::scope(|scope| {
        let spawn = |lane| scope.spawn(move || Vec::from_iter(share(lane)));
        let threads = Vec::from_iter((0..THREADS).map(spawn));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

fn draw(seed: u64) -> Option<(Program, Machine, Fault)> {
    if std::env::var_os("RIPPLECAST_PLANTED").is_some() {
        let Case { program, machine, fault, .. } = Case::simulated(seed);
        let Fault::Network { extra_latency_ns, bandwidth_percent, .. } = fault? else {
            return None;
        };
        return Some((program, machine, slower((extra_latency_ns, bandwidth_percent))));
    }
    Some((generate(seed, Scale::SIMULATED), Machine::draw(seed), slower_network(seed)))
}

pub fn score(seed: u64) -> Option<Score> {
    let (program, machine, fault) = draw(seed)?;
    let clean = execute(&program, &machine, None);
    let true_ns = execute(&program, &machine, Some(&fault)).total_ns() - clean.total_ns();
    // A farm deals its tasks anew, and a change of microseconds drowns in when each poll falls.
    (program.shape != Shape::Farm && true_ns > 50_000).then_some(())?;
    // A trace whose clocks have two readings gets no prediction unless its user picks one.
    let built = build_in_memory(&clean.table.import().unwrap());
    let built = built.inspect_err(|refusal| println!("seed {seed}: {refusal}")).ok()?;
    let graph = MemoryGraph::encoded(built.plan, built.tiles);
    let oversleeps = graph.plan.unmodelled.iter().any(|what| what.contains("between polls"));
    (!oversleeps).then_some(())?;
    let run = graph.run(&scenario(&fault.scenario().join(" ")), 1, Protocol::Ahead).unwrap();
    let recorded_ns = graph.plan.windows.last().unwrap().end.0;
    let share = |it: &ripplecast_sim::Outline| (it.total().0 - recorded_ns) as f64 / true_ns as f64;
    let (predicted, range) = (share(&run.outlines[0]), run.range.unwrap().each_ref().map(share));
    assert!(range[0] <= predicted && predicted <= range[1], "seed {seed}");
    if !(range[0]..=range[1]).contains(&1.) {
        println!("seed {seed}: {predicted:.3} in {range:.3?}, for {:?} {fault}", program.shape);
    }
    let is_fixed = graph.plan.evidence.iter().all(|one| one.fitted || !one.off_node);
    Some(Score { predicted, range, is_fixed })
}

#[test]
fn the_range_holds_the_truth_in_98_of_100_and_is_mostly_narrow() {
    let all = each_seed("0..59", score);
    let (seeds, scores) = (all.len(), Vec::from_iter(all.into_iter().flatten()));
    let (held, _) = summarise("In all", &Vec::from_iter(&scores));
    let (fixed, open): (Vec<_>, Vec<_>) = scores.iter().partition(|it| it.is_fixed);
    let (_, width) = summarise("With every cost told", &fixed);
    summarise("With some left open", &open);
    assert!(2 * scores.len() > seeds || std::env::var_os("RIPPLECAST_PLANTED").is_some());
    assert!(held >= 0.98 && width < 0.3);
}

/// Prints the counts, and gives the share of ranges that hold the truth and their median width.
fn summarise(label: &str, scores: &[&Score]) -> (f64, f64) {
    let held = scores.iter().filter(|it| (it.range[0]..=it.range[1]).contains(&1.)).count();
    let off: Vec<_> = scores.iter().filter(|it| (it.predicted - 1.).abs() > 0.1).collect();
    let off_held = off.iter().filter(|it| (it.range[0]..=it.range[1]).contains(&1.)).count();
    let mut widths: Vec<_> = scores.iter().map(|it| it.range[1] - it.range[0]).collect();
    widths.sort_by(f64::total_cmp);
    let [median, wide] = [50, 90].map(|percent| widths[widths.len() * percent / 100]);
    println!(
        "{label}: {held} of {} ranges hold the truth, and {off_held} of the {} whose figure is off \
         by over 10%. Their median width is {median:.3} of the change, and the 90th percentile {wide:.3}",
        scores.len(),
        off.len()
    );
    (held as f64 / scores.len() as f64, median)
}
