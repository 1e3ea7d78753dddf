//! Chooses steps that stand for the same work in both runs.
//!
//! A coupled job has steps for each model, and steps that were found may be rounds of any loop.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_trace::words::{count, counted};

use crate::factors::factor;
use crate::stats::median;
use crate::summary::{Kind, Role, Series, Steps, TraceSummary};
use crate::thresholds::ALIKE_SHARE;
use crate::{NEW, OLD, SIDES};

/// A model, or a loop, with this share of a run's compute may be what measures the job's progress.
const MODEL_SHARE: f64 = 0.1;
const LOOP_SHARE: f64 = 0.25;
/// Two runs make the same rounds of a loop if their counts are within this share.
const SAME_SHARE: f64 = 0.02;
/// A count that varies from step to step is a solver's, unless it changed by this factor.
const UNLIKE_RATIO: f64 = 1.5;

/// Nothing shows how much of one run does the work of a step of the other. The text says why.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct UnlikeSteps(String);

/// Leaves both runs with like steps, or else with one step each, which is the whole run.
pub(crate) fn choose(runs: &mut [TraceSummary; 2]) -> Result<(), UnlikeSteps> {
    let has_steps = runs.iter().all(|run| run.steps != Steps::None);
    let knows_models = runs.iter().all(|run| !run.groups.steps_ns.is_empty());
    if has_steps && knows_models {
        choose_model(runs)?;
    }
    let has_finer_model =
        |run: &TraceSummary| run.series.iter().any(|it| it.steps.len() > run.steps_ns.len());
    let is_sure =
        |run: &TraceSummary| run.steps == Steps::Marked && (knows_models || !has_finer_model(run));
    match has_steps && (runs.iter().all(is_sure) || are_of_one_loop(runs)?) {
        true => runs.iter_mut().for_each(TraceSummary::keep_to_steps),
        false => runs.iter_mut().for_each(TraceSummary::join_steps),
    }
    Ok(())
}

/// Ranks that step together.
#[derive(Default)]
struct Model<'a> {
    group: usize,
    first_rank: u32,
    ranks: u32,
    steps: usize,
    /// Its compute in each region, as a share of the run's.
    shares: BTreeMap<&'a str, f64>,
}

impl Model<'_> {
    fn share(&self) -> f64 {
        self.shares.values().sum()
    }

    /// Whether most of its compute lies in regions that the other has too.
    fn is_like(&self, other: &Self) -> bool {
        let common = self.shares.iter().filter(|it| other.shares.contains_key(it.0));
        2. * common.map(|it| it.1).sum::<f64>() >= self.share()
    }
}

/// Those with steps and a fair part of the work, in the order of their ranks.
fn models(run: &TraceSummary) -> Vec<Model<'_>> {
    let steps = run.groups.steps_ns.iter().map(Vec::len).enumerate();
    let mut all =
        steps.map(|(group, steps)| Model { group, steps, ..Model::default() }).collect_vec();
    for (rank, &group) in run.groups.of_ranks.iter().enumerate().rev() {
        all[group as usize].first_rank = rank as u32;
        all[group as usize].ranks += 1;
    }
    let all_ns = computing(run).map(spent_ns).sum::<f64>().max(1.);
    for series in computing(run) {
        for time in &series.ranks {
            let model = &mut all[run.groups.of_ranks[time.rank as usize] as usize];
            *model.shares.entry(&series.region).or_default() += time.steady_ns as f64 / all_ns;
        }
    }
    all.retain(|it| it.steps > 0 && (it.group == 0 || it.share() >= MODEL_SHARE));
    all.sort_by_key(|it| it.first_rank);
    all
}

/// Gives both runs the steps of one model. Each may have most of its ranks in another.
fn choose_model(runs: &mut [TraceSummary; 2]) -> Result<(), UnlikeSteps> {
    let [old, new] = runs.each_ref().map(models);
    if runs.iter().all(|run| run.groups.steps_ns.iter().skip(1).all(Vec::is_empty)) {
        return Ok(());
    }
    let (mut pairs, mut left) = (Vec::new(), new.iter().collect_vec());
    for own in &old {
        if let Some(at) = left.iter().position(|other| own.is_like(other) && other.is_like(own)) {
            pairs.push([own, left.remove(at)]);
        }
    }
    if pairs.is_empty() {
        pairs
            .extend(old.iter().zip(&new).filter(|it| it.0.steps == it.1.steps).map(<[_; 2]>::from));
    }
    pairs.sort_by_key(|[old, new]| Reverse(old.ranks + new.ranks));
    let Some(&largest) = pairs.first() else {
        return Err(UnlikeSteps("no group of ranks that step together is in both".into()));
    };
    // The end of a run may cut a step off either model.
    let keeps_pace = |pair: &[&Model; 2]| {
        let [own, other] = [*pair, largest].map(|it| it.map(|model| model.steps as f64));
        let rounding = own.iter().chain(&other).map(|steps| 1. / steps).fold(0., f64::max);
        (factor(own) - factor(other)).abs() <= rounding.max(ALIKE_SHARE)
    };
    let chosen = match pairs.iter().find(|pair| !keeps_pace(pair)) {
        None => largest,
        Some(other) => {
            *pairs.iter().find(|[old, new]| old.steps == new.steps).ok_or_else(|| {
                let [first, second] = [largest, *other].map(|[old, new]| {
                    format!(
                        "{} against {}",
                        counted(new.steps as u64, "step"),
                        count(old.steps as u64)
                    )
                });
                UnlikeSteps(format!("one group of ranks made {first}, and another {second}"))
            })?
        }
    };
    let (groups, first_ranks) = (chosen.map(|it| it.group), chosen.map(|it| it.first_rank));
    for (run, group) in runs.iter_mut().zip(groups) {
        (run.group, run.steps_ns) = (group as u32, run.groups.steps_ns[group].clone());
    }
    if groups != [0; 2] {
        let [old, new] = first_ranks;
        runs[NEW].notes.push(format!(
            "The steps are those of the same model in both runs: that of rank {old} in the old run, \
             and of rank {new} in the new one."
        ));
    }
    Ok(())
}

fn computing(run: &TraceSummary) -> impl Iterator<Item = &Series> {
    run.series.iter().filter(|series| series.kind == Kind::Compute)
}

fn spent_ns(series: &Series) -> f64 {
    series.ranks.iter().map(|time| time.steady_ns as f64).sum()
}

/// Compute that most steps of both runs have.
struct Loop {
    /// Of a run's compute, in the run where that is more.
    share: f64,
    /// The factors of its pieces on a rank, in a step and in the whole run.
    in_step: f64,
    in_run: f64,
    /// Whether most steps of a run have equally many.
    is_regular: bool,
}

impl Loop {
    fn of(runs: &[TraceSummary; 2], old: &Series, all_ns: [f64; 2]) -> Option<Self> {
        let both = [old, runs[NEW].series(&(old.region.clone(), old.kind))?];
        let fewest = runs[OLD].steps_ns.len().min(runs[NEW].steps_ns.len());
        let pieces = |with_outside: bool| {
            factor(SIDES.map(|side| {
                let steps = |rank: u32| runs[side].ranks[rank as usize].role == Role::Stepping;
                let times = both[side].ranks.iter().filter(|time| steps(time.rank));
                median(
                    times
                        .map(|it| (it.pieces + u64::from(with_outside) * it.outside.pieces) as f64),
                )
            }))
        };
        let is_regular = |series: &&Series| {
            let most = series.steps.iter().map(|step| step.pieces).counts().into_values().max();
            2 * most.unwrap_or(0) >= series.steps.len()
        };
        both.iter().all(|series| 2 * series.steps.len() > fewest).then(|| Self {
            share: (spent_ns(both[OLD]) / all_ns[OLD]).max(spent_ns(both[NEW]) / all_ns[NEW]),
            in_step: pieces(false) - factor(runs.each_ref().map(TraceSummary::step_count)),
            in_run: std::cmp::min_by(pieces(false), pieces(true), |a, b| {
                a.abs().total_cmp(&b.abs())
            }),
            is_regular: both.iter().all(is_regular),
        })
    }
}

/// They are if a step holds as many pieces of work in both runs. They are not if the whole runs do, for most of their work.
fn are_of_one_loop(runs: &[TraceSummary; 2]) -> Result<bool, UnlikeSteps> {
    let steps = runs.each_ref().map(|run| run.steps_ns.len() as u64);
    if steps[OLD] == steps[NEW] {
        return Ok(true);
    }
    let all_ns = runs.each_ref().map(|run| computing(run).map(spent_ns).sum::<f64>().max(1.));
    let mut unlike =
        computing(&runs[OLD]).filter_map(|it| Loop::of(runs, it, all_ns)).collect_vec();
    // A round may be cut in two at either end of a run.
    let rounding = (1. / steps[OLD].min(steps[NEW]) as f64).min(libm::log(UNLIKE_RATIO));
    let is_same = |it: &Loop| it.in_run.abs() <= SAME_SHARE.min(it.in_step.abs() / 4.);
    let all_share = unlike.iter().map(|it| it.share).sum::<f64>();
    unlike.retain(|it| match it.is_regular {
        true if is_same(it) => it.in_step.abs() > SAME_SHARE,
        true => it.in_step.abs() > ALIKE_SHARE.max(rounding / 2.),
        false => it.in_step.abs() > libm::log(UNLIKE_RATIO),
    });
    let share = unlike.iter().map(|it| it.share).sum::<f64>();
    let same_share = unlike.iter().filter(|it| is_same(it)).map(|it| it.share).sum::<f64>();
    match unlike.iter().max_by(|a, b| a.share.total_cmp(&b.share)) {
        _ if same_share >= LOOP_SHARE.max(all_share - same_share) => Ok(false),
        Some(most) if share >= LOOP_SHARE => Err(UnlikeSteps(format!(
            "they have {} and {}, and a step of the second has {:.2} times as many pieces of work, so \
             their steps may be rounds of different loops",
            count(steps[OLD]),
            counted(steps[NEW], "step"),
            libm::exp(most.in_step)
        ))),
        _ => Ok(true),
    }
}
