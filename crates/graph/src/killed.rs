//! Chooses where the trace of a job that was cut off ends.
//!
//! Ranks that step together end with one step. Otherwise a step's number says nothing about its time,
//! and the trace ends as a [snapshot](crate::trim) does. Wrong clocks are repaired before that.

use ripplecast_trace::Step;

use crate::clock::Repair;
use crate::defects::collective_counts;
use crate::driver::Looks;
use crate::health::Findings;
use crate::trim::{self, Trim};
use crate::{BuildError, Input, Survey, SurveySpec, clock, remnant};

/// A rank that reports for so long after its last event has stood still.
const STANDSTILL_NS: i64 = 2_000_000_000;

/// Gives `spec` its trims, and surveys what is left. `all` is the survey without them, and all the
/// ranks that are `cut_off`, ascending, have finished `step`.
pub(crate) async fn to_complete_steps(
    workers: &mut impl Looks,
    spec: &mut SurveySpec,
    (all, input): (Survey, &Input),
    cut: (Step, &[u32]),
    findings: &mut Findings,
) -> Result<Survey, BuildError> {
    // A forward build gives way to a whole one if clocks are wrong. Any doubt is told of what is left.
    let is_wrong = !all.is_forward
        && clock::needs_repair(&all, true, &mut Findings::default()).unwrap_or(false);
    let repair = if is_wrong { Repair::find(workers, spec, &all).await? } else { None };
    let Some(repair) = repair else { return by_clocks(workers, spec, (all, input), cut).await };
    let mut repaired = spec.clone();
    repair.apply(&mut repaired.reading);
    let mut timed = workers.look(&repaired).await?;
    // Reports are on the job's clock as the rank knew it.
    for (rank, before) in timed.ranks.iter_mut().zip(all.ranks).filter(|it| it.1.events > 0) {
        for ns in [&mut rank.reported_ns, &mut rank.outside_mpi_ns].into_iter().flatten() {
            *ns = ns.saturating_add(rank.end_ns - before.end_ns);
        }
    }
    let left = by_clocks(workers, &mut repaired, (timed, input), cut).await?;
    if repaired.reading.is_running {
        repair.report(findings);
        *spec = repaired;
        return Ok(left);
    }
    // A cut by number needs no clocks, so they are estimated without the events that it leaves out.
    spec.reading.trims = repaired.reading.trims;
    workers.look(spec).await
}

/// The same with the clocks that `spec` has. If it cuts by time, the job counts as running.
async fn by_clocks(
    workers: &mut impl Looks,
    spec: &mut SurveySpec,
    (mut all, input): (Survey, &Input),
    (step, cut_off): (Step, &[u32]),
) -> Result<Survey, BuildError> {
    spec.reading.trims = vec![Trim::Step(step); all.ranks.len()];
    let by_number = workers.look(spec).await?;
    let lacks_partners = by_number.balance != 0
        || collective_counts(&by_number).values().any(|(fewest, most)| fewest < most);
    if trim::ends_together(&by_number, &all) && !lacks_partners || clocks_differ(&all) {
        return Ok(by_number);
    }
    for rank in all.ranks.iter_mut() {
        let is_known = cut_off.binary_search(&rank.rank).is_ok();
        // Another rank's last step need not be whole either, but its end cuts nobody else short.
        rank.cut_off = is_known || rank.last_step.is_some() && !rank.left_last_step;
        rank.reported_ns = if is_known { rank.reported_ns } else { Some(i64::MAX) };
    }
    if spec.reading.rule.is_some() {
        end_at_standstill(&mut all);
    }
    let (input, mut own) = (&Input { undeclared: Vec::new(), ..input.clone() }, spec.clone());
    own.reading.is_running = true;
    let by_time = match trim::to_one_time(workers, &mut own, &all, input).await {
        Err(BuildError::Refused { .. }) => return Ok(by_number),
        by_time => by_time?,
    };
    *spec = own.clone();
    match remnant::add(workers, spec, (&all, by_time), input).await {
        Err(BuildError::Refused { .. }) => {
            *spec = own;
            workers.look(spec).await
        }
        whole => whole,
    }
}

/// Found steps are all whole, so a rank that hung within one seems to have left its loop, and would
/// not end the others' steps. If most ranks stood so, nothing is heard after the last came to stand.
fn end_at_standstill(all: &mut Survey) {
    let stepping = all.ranks.iter_mut().filter(|rank| rank.cut_off && rank.last_step.is_some());
    let (stood, went_on): (Vec<_>, Vec<_>) = stepping.partition(|rank| {
        rank.left_last_step && rank.reported_ns >= Some(rank.end_ns.saturating_add(STANDSTILL_NS))
    });
    if stood.len() > went_on.len() {
        let since_ns = stood.iter().map(|rank| rank.end_ns).max();
        stood.into_iter().for_each(|rank| rank.reported_ns = since_ns);
    }
}

/// Whether the ranks' clocks may be further apart than a step is long, so that no time can be compared.
fn clocks_differ(all: &Survey) -> bool {
    let present = || all.ranks.iter().filter(|rank| rank.events > 0);
    let starts_ns = || present().map(|rank| rank.start_ns);
    let spread_ns = starts_ns().max().zip(starts_ns().min()).map(|(last, first)| last - first);
    clock::breaks_causality(all) && spread_ns > present().filter_map(|it| it.pace.median_ns()).min()
}
