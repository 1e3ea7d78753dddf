//! Two runs of one program with known changes, to score `diff` on.
//!
//! The runs have other noise, other hosts and other numbers of steps. A change is in the new run, in the old
//! one, or in both. Its true part is its Shapley value: what it adds to the mean step under the executor, as
//! a mean over all orders in which the changes could be made.
//!
//! Some of those orders pass through a job that has both runs' changes at once, which `diff` does not price. So
//! there is a second score, in which each run's changes are made without the other run's.

use std::fmt;

use anyhow::{Context, Result};
use fastrand::Rng;
use serde_json::Value;

use crate::fault::ONCE_A_STEP;
use crate::generate::pick;
use crate::program::{Call, Collective, Communicator, Instruction, Pattern};
use crate::{Execution, Fault, Machine, Product, Program, Scale, Shape, execute, generate};

/// Changes are drawn again until together they move the step by this share.
const LEAST_SHARE: f64 = 0.04;
/// A program that so many draws do not move gets no change.
const MOST_DRAWS: usize = 50;
const ITERATION: &str = "solve/multiply";
const BARRIER: &str = "timer";
/// From this seed on, a pair may differ in the order of its calls.
const FIRST_REORDERED_SEED: u64 = 139_000_000;

#[derive(Clone, Debug)]
enum Change {
    Region {
        region: &'static str,
        percent: i64,
    },
    Node {
        ranks: Vec<u32>,
        region: Option<&'static str>,
        percent: i64,
    },
    /// A stall, or a rank that turns slow.
    Delay(Fault),
    /// From nothing on the first rank to this on the last.
    Gradient {
        region: &'static str,
        percent: i64,
    },
    Iterations(usize),
    Network(Fault),
    Links {
        node: u32,
        extra_latency_ns: i64,
    },
    Files(Fault),
    /// All compute varies by this share from visit to visit.
    Scatter(f64),
    /// One at the start of each step.
    Barriers,
    /// Halos are waited for before the work that hid them.
    LostOverlap,
}

#[derive(Clone)]
struct Job {
    program: Program,
    machine: Machine,
    faults: Vec<Fault>,
}

impl Job {
    fn new(seed: u64, steps: u32, noise: u64) -> Self {
        let mut program = generate(seed, Scale { steps: steps..=steps, ..Scale::SIMULATED });
        if seed.is_multiple_of(4) && program.shape != Shape::Farm && program.groups.len() == 1 {
            program.add_output(2);
        }
        let machine = Machine { seed: noise, ..Machine::draw(seed) };
        let mut job = Self { program, machine, faults: Vec::new() };
        // Healthy hosts differ by a few parts in a thousand.
        let per_node = job.machine.ranks_per_node;
        job.scale(None, |rank| 0.3 * Rng::with_seed(noise ^ u64::from(rank / per_node)).f64());
        job
    }

    fn scale(&mut self, region: Option<&str>, percent: impl Fn(u32) -> f64) {
        for (rank, code) in (0..).zip(&mut self.program.code) {
            for instruction in code.iter_mut().filter(|it| region.is_none_or(|r| r == it.region)) {
                if let Call::Compute(ns) = &mut instruction.call {
                    *ns += (*ns as f64 * percent(rank) / 100.) as i64;
                }
            }
        }
    }

    /// Repeats the first iteration of each step.
    fn iterate(&mut self, more: usize) {
        for code in &mut self.program.code {
            let steps = code.chunk_by(|_, next| !matches!(next.call, Call::Step(_))).map(|step| {
                let mut starts = (0..step.len()).filter(|&at| step[at].region == ITERATION);
                let (first, second) = starts.next().zip(starts.next()).unwrap_or_default();
                [&step[..second], &vec![&step[first..second]; more].concat(), &step[second..]]
                    .concat()
            });
            *code = steps.flatten().collect();
        }
    }

    fn add_barriers(&mut self) {
        let Program { groups, communicators, code, .. } = &mut self.program;
        let (members, comm) = (groups[0].ranks.clone(), communicators.len());
        let barrier = Collective { pattern: Pattern::Barrier, comm, root: members[0], bytes: 0 };
        for &rank in &members {
            let with_barrier = |instruction: Instruction| {
                let begins_step = matches!(instruction.call, Call::Step(Some(_)));
                let barrier =
                    Instruction { call: Call::Collective(barrier, None), region: BARRIER };
                [instruction].into_iter().chain(begins_step.then_some(barrier))
            };
            let own = &mut code[rank as usize];
            *own = std::mem::take(own).into_iter().flat_map(with_barrier).collect();
        }
        communicators.push(Communicator { members, first_group: None });
    }

    fn lose_overlap(&mut self) {
        for code in &mut self.program.code {
            for at in (1..code.len()).rev() {
                if code[at - 1].region == "interior" && matches!(code[at].call, Call::Waitall(_)) {
                    code.swap(at - 1, at);
                }
            }
        }
    }

    fn run<'a>(&self, changes: impl Iterator<Item = &'a Change>) -> Execution {
        let (mut job, ranks) = (self.clone(), f64::from(self.program.ranks()));
        for change in changes {
            match change.clone() {
                Change::Region { region, percent } => job.scale(Some(region), |_| percent as f64),
                Change::Node { ranks, region, percent } => {
                    job.scale(
                        region,
                        |rank| if ranks.contains(&rank) { percent as f64 } else { 0. },
                    );
                }
                Change::Gradient { region, percent } => {
                    job.scale(Some(region), |rank| percent as f64 * f64::from(rank) / ranks);
                }
                Change::Iterations(more) => job.iterate(more),
                Change::Links { node, extra_latency_ns } => {
                    job.machine.slow_node = Some((node, extra_latency_ns));
                }
                Change::Barriers => job.add_barriers(),
                Change::LostOverlap => job.lose_overlap(),
                Change::Scatter(share) => job.program.scatter = share,
                Change::Delay(fault) | Change::Network(fault) | Change::Files(fault) => {
                    job.faults.push(fault);
                }
            }
        }
        execute(&job.program, &job.machine, &job.faults)
    }

    /// A farm has no steps, and counts as one.
    fn mean_step_ns(&self, run: &Execution) -> f64 {
        match &run.steps(&self.program.groups[0].ranks)[..] {
            steps @ [first, .., last] => (last.end - first.start) as f64 / steps.len() as f64,
            _ => run.total_ns() as f64,
        }
    }

    /// The change of some kind, if the job can have it. Its stalls lie in the first `steps`.
    fn draw(&self, rng: &mut Rng, kind: u32, (steps, step_ns): (u32, i64)) -> Option<Change> {
        let Self { program, machine, .. } = self;
        let (group, is_farm) = (&program.groups[0].ranks, program.shape == Shape::Farm);
        let (rank, percent) = (pick(rng, group), pick(rng, &[8, 15, 25, 50, 100]));
        let blocks = ONCE_A_STEP.into_iter().filter(|block| program.computes_in(rank, block));
        let region = pick(rng, &Vec::from_iter(blocks));
        let node = machine.node(rank);
        let ranks = Vec::from_iter(group.iter().copied().filter(|&it| machine.node(it) == node));
        let ranks = if 3 * ranks.len() <= group.len() { ranks } else { vec![rank] };
        let (nodes, extra_latency_ns) =
            (machine.node(program.ranks() - 1) + 1, step_ns * percent / 1_000);
        Some(match kind {
            0 => Change::Region { region, percent },
            1 if is_farm || rng.u32(..3) > 0 => {
                Change::Node { ranks, region: rng.bool().then_some(region), percent }
            }
            1 if rng.bool() => {
                let (steps, percent) = (rng.u32(2..steps - 4)..1_000, percent as u32);
                Change::Delay(Fault::Pace { ranks, region: None, steps, percent, rising: false })
            }
            1 => {
                let period = pick(rng, &[4, 7, 1_000]);
                let visits = (rng.u32(1..steps.min(period))..1_000).step_by(period as usize);
                let extra_ns = step_ns * percent * i64::from(steps.min(period)) / 100;
                Change::Delay(Fault::Stall { ranks, region, visits: visits.collect(), extra_ns })
            }
            _ if is_farm => return None,
            2 if program.shape == Shape::Solver => Change::Iterations(rng.usize(1..=6)),
            3 if nodes >= 4 && rng.bool() => Change::Links { node, extra_latency_ns },
            3 if nodes >= 2 => {
                let bandwidth_percent = pick(rng, &[100, 50, 20]);
                Change::Network(Fault::Network { extra_latency_ns, bandwidth_percent, steps: None })
            }
            4 if program.features.contains(&"output") => Change::Files(Fault::FileSystem {
                extra_ns: step_ns * percent / 50,
                steps: 0..1_000,
            }),
            5 if rng.bool() => Change::Gradient { region, percent },
            5 => Change::Scatter(pick(rng, &[0.15, 0.3])),
            6 if program.features.contains(&"overlap") => Change::LostOverlap,
            6 if program.groups.len() == 1 => Change::Barriers,
            _ => return None,
        })
    }
}

impl Change {
    fn name(&self) -> &'static str {
        match self {
            Self::Region { .. } => "region",
            Self::Node { .. } => "node",
            Self::Delay(_) => "delay",
            Self::Gradient { .. } => "gradient",
            Self::Iterations(_) => "iterations",
            Self::Network(_) => "network",
            Self::Links { .. } => "links",
            Self::Files(_) => "files",
            Self::Scatter(_) => "scatter",
            Self::Barriers => "barriers",
            Self::LostOverlap => "overlap",
        }
    }

    /// Whether a finding speaks of it, and of no innocent rank or region.
    fn is_told_by(&self, finding: &Value) -> bool {
        let is_in = |region: &str| finding["region_path"] == region;
        let is_among = |key: &str, all: &[u32]| {
            let mut named = finding[key].as_array().into_iter().flatten();
            named.all(|number| all.iter().any(|own| number == own))
        };
        match (self, finding["cause"].as_str().unwrap_or_default()) {
            (Self::Region { region, .. }, "compute") => is_in(region),
            (Self::Node { ranks, region, .. }, "nodes") => {
                is_among("ranks", ranks) && region.is_none_or(is_in)
            }
            (Self::Delay(fault), "nodes") => is_among("ranks", fault.culprits()),
            (Self::Gradient { region, .. }, "compute" | "imbalance") => is_in(region),
            (Self::Links { node, .. }, "links") => finding["nodes"] == serde_json::json!([node]),
            (Self::Barriers, "iterations") => is_in(BARRIER),
            (Self::Network(_), "transfers")
            | (Self::LostOverlap, "overlap")
            | (Self::Iterations(_), "iterations")
            | (Self::Files(_), "files")
            | (Self::Scatter(_), "scatter" | "noise" | "compute") => true,
            _ => false,
        }
    }
}

/// Two runs, and what differs between them.
pub struct Pair {
    pub runs: [Execution; 2],
    description: String,
    /// Each with its true part of the change, as a share of the old step.
    changes: Vec<(Change, f64)>,
    /// Their parts without the other run's changes.
    parts_apart: Vec<f64>,
}

/// How a `diff` did.
pub struct PairScore {
    /// The share of the true parts that it put on the right causes, or of its own parts if those are more.
    /// None if nothing differs.
    pub right_share: Option<f64>,
    /// The same where each run's changes are made without the other run's.
    pub right_share_apart: Option<f64>,
    pub kinds: Vec<&'static str>,
    pub findings: Vec<String>,
    pub causes: Vec<String>,
    /// If a node's links changed, whether it named that node.
    pub names_links: Option<bool>,
    /// How many findings have words or figures that oppose their price.
    pub contradictions: usize,
}

impl PairScore {
    pub fn holds(&self) -> bool {
        self.holds_at(self.right_share)
    }

    pub fn holds_apart(&self) -> bool {
        self.holds_at(self.right_share_apart)
    }

    fn holds_at(&self, right_share: Option<f64>) -> bool {
        self.contradictions == 0 && right_share.map_or(self.findings.is_empty(), |it| it >= 0.9)
    }
}

impl Pair {
    pub fn draw(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed ^ 0x7061_6972);
        let mut steps = [(); 2].map(|()| rng.u32(24..=80));
        // A farm's steps are its tasks, and more of those would be a change.
        if Job::new(seed, 24, 0).program.shape == Shape::Farm {
            steps[0] = steps[1];
        }
        let [old, new] = steps.map(|steps| Job::new(seed, steps, rng.u64(..)));
        let span = (steps[0].min(steps[1]), new.mean_step_ns(&new.run([].iter())) as i64);
        let mut counts = std::iter::repeat_n(pick(rng, &[0, 1, 1, 2, 2, 3]), MOST_DRAWS);
        loop {
            let count = counts.next().unwrap_or(0);
            // A wider spread is tried alone, since no finding could tell it from the others.
            let mut kinds = Vec::from_iter(0..if count == 1 { 6 } else { 5 });
            kinds.extend((seed >= FIRST_REORDERED_SEED).then_some(6));
            rng.shuffle(&mut kinds);
            let mut drawn = Vec::from_iter(kinds.iter().filter_map(|&it| new.draw(rng, it, span)));
            let mut both = drawn.split_off(count.min(drawn.len()));
            both.retain(|it| {
                matches!(it, Change::Node { .. } | Change::Links { .. }) && rng.bool()
            });
            let is_new = Vec::from_iter(drawn.iter().map(|_| rng.u32(..4) > 0));
            // A set has a bit for each change that is as in the new run.
            let run = |job: &Job, set: usize| {
                let has = |at: &usize| (set >> at & 1 == 1) == is_new[*at];
                job.run(both.iter().chain((0..drawn.len()).filter(has).map(|at| &drawn[at])))
            };
            let sets = 1 << drawn.len();
            let steps_ns = [&old, &new]
                .map(|job| Vec::from_iter((0..sets).map(|set| job.mean_step_ns(&run(job, set)))));
            // A stall counts by the length of the run that has it.
            let part = |at| shapley(&steps_ns[usize::from(is_new[at])], at) / steps_ns[0][0];
            let part_apart = |at: usize| {
                let others = (0..drawn.len()).filter(|&other| is_new[other] != is_new[at]);
                let others = others.map(|other| 1 << other).sum::<usize>();
                let without = |set: usize| if is_new[at] { set | others } else { set & !others };
                let own_ns = (0..sets).map(|set| steps_ns[usize::from(is_new[at])][without(set)]);
                shapley(&Vec::from_iter(own_ns), at) / steps_ns[0][0]
            };
            let parts_apart = (0..drawn.len()).map(part_apart).collect();
            let changes = Vec::from_iter(drawn.iter().cloned().zip((0..drawn.len()).map(part)));
            if count == 0 || changes.iter().map(|it| it.1.abs()).sum::<f64>() >= LEAST_SHARE {
                let Program { shape, features, .. } = &new.program;
                let description = format!(
                    "{shape:?} on {} ranks, {} a node [{}], {steps:?} steps, in both {both:?}",
                    new.program.ranks(),
                    new.machine.ranks_per_node,
                    features.join(" ")
                );
                let runs = [run(&old, 0), run(&new, sets - 1)];
                return Self { runs, description, changes, parts_apart };
            }
        }
    }

    pub fn score(&self, product: &Product, seed: u64) -> Result<PairScore> {
        let names = ["old", "new"].map(|name| format!("{name}-{seed}"));
        for (run, name) in self.runs.iter().zip(&names) {
            let file = product.folder().join(format!("{name}.csv"));
            run.table.save(&file)?;
            // A very slow network can look like a wrong clock.
            product.ask(&["import", &file.to_string_lossy(), "--name", name, "--keep-clocks"])?;
            std::fs::remove_file(file)?;
        }
        let diff = product.ask(&["diff", &names[0], &names[1]])?;
        names.iter().try_for_each(|name| product.ask(&["delete", name]).map(drop))?;
        self.score_reply(&diff)
    }

    /// Takes the JSON of a `diff` of its two runs.
    pub fn score_reply(&self, diff: &Value) -> Result<PairScore> {
        // The true parts are shares of the step as it was recorded. `mean_step_ns` is weighed as in the longer run.
        let old = |key: &str| diff["old"][key].as_f64().context("a diff with no step");
        let step_ns = (old("total_ns")? - old("outside_steps_ns")?) / old("steps")?;
        let (mut told, mut wrong) = (vec![0.; self.changes.len()], 0.);
        let (mut findings, mut names_links) = (Vec::new(), false);
        let all = diff["findings"].as_array().context("a diff with no findings")?;
        for finding in all {
            let part = finding["step_ns"].as_f64().context("a finding with no price")? / step_ns;
            findings.push(format!("{:+.1}% {}", 100. * part, finding["text"]));
            match self.changes.iter().position(|change| change.0.is_told_by(finding)) {
                Some(at) => {
                    told[at] += part;
                    names_links |= finding["cause"] == "links";
                }
                None => wrong += part.abs(),
            }
        }
        let overlap = |(truth, told): (f64, &f64)| told.clamp(truth.min(0.), truth.max(0.)).abs();
        let claimed = wrong + told.iter().map(|part| part.abs()).sum::<f64>();
        let right_share = |truths: &[f64]| {
            let right = truths.iter().copied().zip(&told).map(overlap).sum::<f64>();
            (!told.is_empty()).then(|| right / claimed.max(truths.iter().map(|it| it.abs()).sum()))
        };
        let kinds = Vec::from_iter(self.changes.iter().map(|change| change.0.name()));
        Ok(PairScore {
            right_share: right_share(&Vec::from_iter(self.changes.iter().map(|change| change.1))),
            right_share_apart: right_share(&self.parts_apart),
            names_links: kinds.contains(&"links").then_some(names_links),
            contradictions: all.iter().filter(|finding| opposes_its_price(finding)).count(),
            causes: all.iter().filter_map(|it| Some(it["cause"].as_str()?.to_owned())).collect(),
            kinds,
            findings,
        })
    }
}

/// Whether a finding of `diff` says anywhere that the other run is slower than its price does.
pub fn opposes_its_price(finding: &Value) -> bool {
    let text = finding["text"].as_str().unwrap_or_default();
    let words = Vec::from_iter(text.split(' ').map(|word| word.trim_end_matches([',', ':'])));
    let time_ns = |pair: &[&str]| {
        let unit = ["ns", "us", "ms", "s"].iter().position(|unit| *unit == pair[1])?;
        Some(pair[0].parse::<f64>().ok()? * 1e3f64.powi(unit as i32))
    };
    let figures = match Vec::from_iter(words.windows(2).filter_map(time_ns))[..] {
        [new_ns, old_ns] => Some(new_ns - old_ns),
        _ => None,
    };
    let directions = words.iter().filter_map(|&word| match word {
        "more" if text.starts_with("in the old run") => Some(-1.),
        "longer" | "more" | "slower" | "worse" if !text.contains("no longer") => Some(1.),
        "less" | "fewer" | "faster" | "better" => Some(-1.),
        _ => None,
    });
    let [price_ns, change_ns] =
        ["step_ns", "spent_change_ns"].map(|key| finding[key].as_f64().unwrap_or(0.));
    directions.chain(figures).chain([change_ns]).any(|said| said * price_ns <= 0.)
}

/// That of one member, given the value of every set.
fn shapley(values: &[f64], member: usize) -> f64 {
    let factorial = |number: u32| (1..=number).map(f64::from).product::<f64>();
    let members = values.len().ilog2();
    let gain = |set: usize| {
        let orders = factorial(set.count_ones()) * factorial(members - 1 - set.count_ones());
        orders * (values[set | 1 << member] - values[set])
    };
    (0..values.len()).filter(|set| set >> member & 1 == 0).map(gain).sum::<f64>()
        / factorial(members)
}

impl fmt::Display for Pair {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.description)?;
        let mut changes = self.changes.iter();
        changes.try_for_each(|(change, part)| {
            write!(f, "\n  true {:+.1}% {:.140}", 100. * part, format!("{change:?}"))
        })
    }
}

#[test]
fn changes_that_hide_each_other_share_their_cost() {
    assert_eq!([0, 1].map(|member| shapley(&[0., 50., 20., 50.], member)), [40., 10.]);
}
