//! Calibrates model costs by replaying some of a trace's steps until they take what was recorded.
//!
//! The graph's fit is the floor of single flights, with any queue at a NIC in them. A replay queues
//! sends itself and keeps no residuals, so it needs other costs. They follow from the trace alone.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ripplecast_tile::{Evidence, GraphPlan, LogGps, Network, Parameter, Phase};
use serde::{Deserialize, Serialize};

use crate::replay::task;
use crate::scenario::changes::Changes;
use crate::{Costs, Keeps, Model, Scenario, SimError, Source, Task, Variants, run_task};

/// About so many events are replayed in each try, from at most so many places in the trace.
const SAMPLED_EVENTS: u64 = 1_000_000;
const SAMPLED_SEGMENTS: usize = 16;
/// A trace that needs more for one step keeps the graph's fit.
const MOST_EVENTS: u64 = 32_000_000;
/// Steps that are within this share of the recorded ones need nothing more.
const CLOSE: f64 = 0.0025;
const TRIES: usize = 5;
/// No cost is scaled by more or less.
const FACTORS: [f64; 2] = [1. / 1024., 64.];
/// A step that is off by this many times its communication held a stall.
const STALL: f64 = 4.;
/// Costs that must be so many times the quickest flights' may stand in for something else.
const IMPLAUSIBLE: f64 = 8.;
/// A model that is off by more is refused, or comes with a warning if the user has set any of its costs.
const POOR_PERCENT: i32 = 10;
const MILLION: f64 = 1e6;

/// What the graph's costs are multiplied by, in millionths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calibration {
    /// For G and g between nodes.
    nic: u32,
    /// For L, o and G on both paths.
    all: u32,
    /// Whether calls keep their stalls where no other node is involved.
    keeps_node_stalls: bool,
    /// In percent, on the steps that were replayed: the error of their sum, and the median error of one.
    /// `None` if none could be.
    errors: Option<[i32; 2]>,
}

impl Calibration {
    const NONE: Self =
        Self { nic: MILLION as u32, all: MILLION as u32, keeps_node_stalls: false, errors: None };

    /// Whether a scenario has model costs, and leaves L, o or G to the trace.
    pub fn matters(plan: &GraphPlan, scenario: &Scenario) -> bool {
        let other = Self { nic: 1, all: 1, ..Self::NONE }.network(plan.network);
        let costs = |it: LogGps| (it.latency_ns, it.overhead_ns, it.per_byte_fs);
        let differs = |it: Changes| {
            let [a, b] = [plan.network, other].map(|base| it.network(base));
            [a.on_node, a.off_node].map(costs) != [b.on_node, b.off_node].map(costs)
        };
        let mut values = scenario.each_value().into_iter().flatten().flatten();
        scenario.costs == Some(Costs::Model)
            && values.any(|own| Changes::read(&own).is_ok_and(differs))
    }

    /// Replays on rayon's current pool.
    pub fn of(plan: &Arc<GraphPlan>, source: &dyn Source) -> Result<Self, SimError> {
        let by_model = Scenario { costs: Some(Costs::Model), ..Scenario::default() };
        let model = Model::new(plan.clone(), &by_model)?;
        let sample = sample(&model);
        let steps = |model| steps_ns(&Arc::new(model), &sample, source);
        let replay = |own: Self| Ok(steps(Model::new(own.applied_to(plan), &by_model)?)?.1);
        let (phases, recorded) = steps(Model::new(plan.clone(), &Scenario::default())?)?;
        let mut best = Try { calibration: Self::NONE, steps_ns: steps(model)?.1 };
        let search = |from, knob| Search { recorded: &recorded, replay: &replay, knob }.from(from);
        // The model counts a queue twice if the flights that G was fitted to were in it.
        if plan.nodes.len() > 1 && sum(&best.steps_ns) > sum(&recorded) {
            best = search(best, Knob::Nic)?;
        }
        let scaled = search(best.clone(), Knob::All)?;
        // No network explains ranks that usually lose their processor inside a call.
        let lacks = |own: &Try| 1. - sum(&own.steps_ns) / sum(&recorded).max(1.);
        if f64::from(scaled.calibration.all) > IMPLAUSIBLE * MILLION {
            let calibration = Self { keeps_node_stalls: true, ..best.calibration };
            let kept = Try { calibration, steps_ns: replay(calibration)? };
            if lacks(&kept) < lacks(&best) / 2. {
                return Ok(search(kept, Knob::All)?.judged(&phases, &recorded));
            }
        }
        Ok(scaled.judged(&phases, &recorded))
    }

    /// What every run with these costs has to say of them.
    pub fn in_words(self) -> Option<String> {
        let [_, typical] = self.errors?;
        let kept = match self.keeps_node_stalls {
            true => " Calls within a node keep their recorded stalls, which no cost explains.",
            false => "",
        };
        Some(format!(
            "The costs were fitted to the sum of some steps, so the mean step is no test of them. With \
             no change to the trace, they miss a typical step by {typical}%.{kept}"
        ))
    }

    /// A warning, if no factors make the model describe the trace.
    pub fn note(self) -> Option<String> {
        if self.errors.is_none() {
            return Some(format!(
                "Model costs were not calibrated, as no step is within {} million events of a cut. \
                 They follow the quickest transfers, and may count a shared NIC twice.",
                MOST_EVENTS / 1_000_000
            ));
        }
        let misfit = self.misfit()?;
        Some(format!(
            "Model costs describe this trace poorly: {misfit}. Anchored costs keep those times, so \
             trust them more."
        ))
    }

    /// How far the model is from the recording and why, if that is too far to predict with.
    pub fn misfit(self) -> Option<String> {
        let [sum, typical] = self.errors?;
        let cause = match sum < -POOR_PERCENT {
            true => "the recording has stalls in its transfers, which the model leaves out",
            false => "its transfers take times that their sizes do not explain",
        };
        (sum.abs().max(typical) > POOR_PERCENT).then(|| {
            format!(
                "with no change to it they miss a typical step by {typical}%, and the steps' sum \
                 by {sum:+}%, since {cause}"
            )
        })
    }

    /// The plan that a scenario with model costs is to be applied to.
    pub fn applied_to(self, plan: &GraphPlan) -> Arc<GraphPlan> {
        let network = self.network(plan.network);
        let valued = |&one: &Evidence| match one.parameter {
            Parameter::Rounds => one,
            parameter => Evidence { value: network.path(one.off_node).value_of(parameter), ..one },
        };
        // The run's error says how well the costs describe the transfers.
        let evidence = plan.evidence.iter().filter(|one| !one.is_poor()).map(valued).collect();
        Arc::new(GraphPlan {
            network,
            evidence,
            keeps_node_stalls: self.keeps_node_stalls,
            ..plan.clone()
        })
    }

    fn network(self, fitted: Network) -> Network {
        let times =
            |value: i64, by: u32| libm::round(value as f64 * f64::from(by) / MILLION) as i64;
        let path = |path: LogGps, nic| LogGps {
            latency_ns: times(path.latency_ns, self.all),
            overhead_ns: times(path.overhead_ns, self.all),
            gap_ns: times(path.gap_ns, self.all.min(nic)),
            per_byte_fs: times(times(path.per_byte_fs, self.all), nic),
            ..path
        };
        let on_node = path(fitted.on_node, Self::NONE.nic);
        Network { on_node, off_node: path(fitted.off_node, self.nic), ..fitted }
    }
}

fn sum(values: &[f64]) -> f64 {
    values.iter().sum()
}

/// Whether a phase is one that the costs are fitted to: a step, if the job has any.
fn counts(plan: &GraphPlan, phase: Phase) -> bool {
    let group = plan.main_group();
    group.steps.is_empty() || group.step_index(phase).is_some()
}

/// The first windows of some segments, spread over the job's steps.
fn sample(model: &Model) -> Vec<Range<u32>> {
    let plan = model.plan();
    let events = |at: u32| plan.windows[at as usize].events;
    let has_steps = |at: u32| {
        let mut phases = plan.windows[at as usize].phases.iter();
        phases.any(|own| (own.start().0..=own.end().0).any(|phase| counts(plan, Phase(phase))))
    };
    let segments: Vec<_> = model.segments().filter(|own| own.clone().any(has_steps)).collect();
    let all: u64 = segments.iter().cloned().flatten().map(events).sum();
    if all <= SAMPLED_EVENTS {
        return segments;
    }
    let count = (SAMPLED_EVENTS * segments.len() as u64 / all).clamp(1, SAMPLED_SEGMENTS as u64);
    let prefix = |place: u64| {
        let own = &segments[((2 * place + 1) * segments.len() as u64 / (2 * count)) as usize];
        let (mut end, mut taken, mut in_steps) = (own.start, 0, 0);
        while end < own.end && in_steps < SAMPLED_EVENTS / count {
            in_steps += events(end) * u64::from(has_steps(end));
            (taken, end) = (taken + events(end), end + 1);
        }
        (taken <= MOST_EVENTS / count).then_some(own.start..end)
    };
    (0..count).filter_map(prefix).collect()
}

/// The phase and the length of each step, or part of one, in the sample.
fn steps_ns(
    model: &Arc<Model>,
    sample: &[Range<u32>],
    source: &dyn Source,
) -> Result<(Vec<Phase>, Vec<f64>), SimError> {
    let (plan, mut lengths) = (model.plan(), Vec::new());
    for windows in sample {
        let task = task(model, windows.clone(), rayon::current_num_threads());
        let task = Task { keeps: Keeps::Tallies, ..task };
        let tally = run_task(model, task, None, source)?.0.tallies.swap_remove(0);
        // Anchored costs have more segments, each with its own clock.
        let (mut ends, mut base_ns, mut latest_ns) = (BTreeMap::<Phase, i64>::new(), 0, 0);
        for (&window, outline) in &tally.windows {
            base_ns = if model.segment_of(window).start == window.0 { latest_ns } else { base_ns };
            latest_ns = latest_ns.max(base_ns + outline.end.0);
            let phases = tally.phases.range((window, Phase(0))..=(window, Phase(u32::MAX)));
            for (&(_, phase), part) in phases {
                let end_ns = ends.entry(phase).or_default();
                *end_ns = (base_ns + part.end.0).max(*end_ns);
            }
        }
        let mut before_ns = 0;
        for (&phase, &end_ns) in ends.range(plan.main_group().phases()) {
            lengths
                .extend(counts(plan, phase).then_some((phase, (end_ns - before_ns).max(0) as f64)));
            before_ns = before_ns.max(end_ns);
        }
    }
    Ok(lengths.into_iter().unzip())
}

#[derive(Clone)]
struct Try {
    calibration: Calibration,
    steps_ns: Vec<f64>,
}

impl Try {
    fn judged(self, phases: &[Phase], recorded: &[f64]) -> Calibration {
        let error =
            |ns: f64, real_ns: f64| libm::round(100. * (ns - real_ns) / real_ns.max(1.)) as i32;
        let mut steps = BTreeMap::<Phase, [f64; 2]>::new();
        for ((&phase, ns), real_ns) in phases.iter().zip(&self.steps_ns).zip(recorded) {
            let sums = steps.entry(phase).or_default();
            *sums = [sums[0] + ns, sums[1] + real_ns];
        }
        let mut each =
            Vec::from_iter(steps.values().map(|&[ns, real_ns]| error(ns, real_ns).abs()));
        each.sort_unstable();
        let of_sum = error(sum(&self.steps_ns), sum(recorded));
        let errors = each.get(each.len() / 2).map(|&typical| [of_sum, typical]);
        Calibration { errors, ..self.calibration }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Knob {
    Nic,
    All,
}

/// The secant method on one factor. Every step's length is convex and piecewise linear in it.
struct Search<'a> {
    recorded: &'a [f64],
    replay: &'a dyn Fn(Calibration) -> Result<Vec<f64>, SimError>,
    knob: Knob,
}

impl Search<'_> {
    fn factor(&self, Try { calibration, .. }: &Try) -> f64 {
        f64::from(if self.knob == Knob::Nic { calibration.nic } else { calibration.all }) / MILLION
    }

    fn at(&self, from: &Try, factor: f64) -> Result<Try, SimError> {
        let factor = (factor.clamp(FACTORS[0], FACTORS[1]) * MILLION) as u32;
        let calibration = match self.knob {
            Knob::Nic => Calibration { nic: factor, ..from.calibration },
            Knob::All => Calibration { all: factor, ..from.calibration },
        };
        Ok(Try { calibration, steps_ns: (self.replay)(calibration)? })
    }

    fn from(&self, start: Try) -> Result<Try, SimError> {
        let (real_ns, model_ns) = (sum(self.recorded), sum(&start.steps_ns));
        if (model_ns - real_ns).abs() <= CLOSE * real_ns {
            return Ok(start);
        }
        let mut before = start.clone();
        let mut last = self.at(&start, if model_ns > real_ns { 0.5 } else { 2. })?;
        for tried in 0..TRIES {
            let Some((factor, share)) = self.secant(&before, &last) else {
                return Ok(if tried == 0 { start } else { last });
            };
            // Queues are then the least of what is wrong.
            if self.knob == Knob::Nic && factor < -0.5 && tried == 0 {
                return Ok(start);
            }
            if share.abs() <= CLOSE {
                break;
            }
            let most = if self.knob == Knob::Nic { 1. } else { FACTORS[1] };
            let next = self.at(&last, factor.clamp(self.factor(&last).min(most) / 16., most))?;
            before = std::mem::replace(&mut last, next);
        }
        Ok(last)
    }

    /// The factor at which the steps without a stall would add up to the recorded ones, and by what
    /// share the last try's are off. `None` if the two tries do not tell.
    fn secant(&self, before: &Try, last: &Try) -> Option<(f64, f64)> {
        let (factor, moved) = (self.factor(last), self.factor(last) - self.factor(before));
        (moved != 0.).then_some(())?;
        // For each step, what a factor of 1 adds to it, what it lacks, and its recorded length.
        let step = |at: usize| {
            let (model_ns, real_ns) = (last.steps_ns[at], self.recorded[at]);
            [(model_ns - before.steps_ns[at]) / moved, real_ns - model_ns, real_ns]
        };
        let steps: Vec<_> = (0..self.recorded.len()).map(step).collect();
        let mut moves: Vec<_> =
            steps.iter().filter(|it| it[0] > 0.).map(|it| (it[1] / it[0], it[0])).collect();
        moves.sort_by(|a, b| a.0.total_cmp(&b.0));
        let all_ns: f64 = moves.iter().map(|it| it.1).sum();
        let mut rest_ns = all_ns / 2.;
        let &(usual, _) = moves.iter().find(|it| {
            rest_ns -= it.1;
            rest_ns <= 0.
        })?;
        let is_stall = |[slope_ns, lacks_ns, _]: &[f64; 3]| {
            let communication_ns = slope_ns.max(all_ns / steps.len() as f64) * (factor + usual);
            (lacks_ns - usual * slope_ns).abs() > STALL * communication_ns
        };
        let plain = steps.iter().filter(|step| factor + usual <= 0. || !is_stall(step));
        let [slope_ns, lacks_ns, real_ns] =
            plain.fold([0.; 3], |sums, step| [0, 1, 2].map(|at| sums[at] + step[at]));
        (slope_ns > 0.).then(|| (factor + lacks_ns / slope_ns, lacks_ns / real_ns.max(1.)))
    }
}
