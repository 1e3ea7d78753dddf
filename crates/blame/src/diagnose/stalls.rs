//! Gathers hits into stalls and recurring stalls. Ranks that are hit in the same steps hide each
//! other, and so are one suspect.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ripplecast_tile::WindowId;
use ripplecast_trace::{Op, RankId};

use super::grid::Column;
use super::series::Hit;
use super::suspect::{Settings, Suspect};
use super::sweep::is_pause;
use super::words;
use crate::answer::FindingKind;
use crate::norm::median;
use crate::rhythm::period;
use crate::survey::spread;
use crate::{Result, Run};

/// From so many steps on, hits of one rank's work recur.
const LEAST_RECURRENCES: usize = 3;
/// Hits of which one is so many times the next are of different kinds.
const OTHER_KIND: f32 = 2.5;
/// How many sets are gathered, and how many of a clause's hits are looked at event by event.
const MOST_SETS: usize = 64;
const LOOKED_AT: usize = 5;
const MOST_CLAUSES: usize = 12;

/// Hits that go together.
#[derive(Debug)]
pub(super) struct HitSet {
    pub hits: Vec<Hit>,
    /// Those of its worst rank.
    pub steps: BTreeSet<usize>,
    pub excess_ns: f32,
}

/// Leaves out the hits that come in most of so many `steps`, each time on another rank. Those are
/// uneven load.
fn without_imbalance(hits: &[Hit], steps: usize) -> Vec<Hit> {
    let mut hits = hits.to_vec();
    hits.sort_by_key(|hit| (hit.column, hit.step, Reverse(hit.excess_ns as i64)));
    let kept = |column: &[Hit]| {
        let worst = Vec::from_iter(column.chunk_by(|a, b| a.step == b.step).map(|own| own[0]));
        let bar_ns =
            OTHER_KIND * median(worst.iter().map(|hit| hit.excess_ns as i64)).unwrap_or(0) as f32;
        let mut counts = BTreeMap::<RankId, usize>::new();
        column.iter().for_each(|hit| *counts.entry(hit.rank).or_default() += 1);
        let moves =
            2 * worst.len() > steps && counts.values().all(|count| 4 * count <= worst.len());
        let is_uneven = moves && !column[0].column.is_fixed;
        Vec::from_iter(column.iter().copied().filter(|hit| !is_uneven || hit.excess_ns > bar_ns))
    };
    hits.chunk_by(|a, b| a.column == b.column).flat_map(kept).collect()
}

/// The worst first, in a group with so many `steps`.
pub(super) fn gather(hits: &[Hit], steps: usize) -> Vec<HitSet> {
    let mut hits = without_imbalance(hits, steps);
    hits.sort_by_key(|hit| (hit.rank, hit.column, Reverse(hit.excess_ns as i64)));
    let alike = |a: &Hit, b: &Hit| {
        (a.rank, a.column) == (b.rank, b.column) && a.excess_ns < OTHER_KIND * b.excess_ns
    };
    let kinds = hits
        .chunk_by(alike)
        .flat_map(|kind| kind.chunks(if kind.len() < LEAST_RECURRENCES { 1 } else { kind.len() }));
    let set = |hits: &[Hit]| HitSet {
        hits: hits.to_vec(),
        steps: hits.iter().map(|hit| hit.step).collect(),
        excess_ns: hits.iter().map(|hit| hit.excess_ns).sum(),
    };
    let mut each: Vec<_> = kinds.map(set).collect();
    each.sort_by(|a, b| b.excess_ns.total_cmp(&a.excess_ns));
    let mut sets = Vec::<HitSet>::new();
    for own in each {
        let meets = |set: &HitSet| {
            let shared = own.steps.iter().filter(|step| set.steps.contains(step)).count();
            // A hiccup elsewhere in the step of a long stall is no part of it.
            let is_comparable =
                own.hits[0].rank == set.hits[0].rank || 8. * own.excess_ns > set.excess_ns;
            2 * shared > own.steps.len().max(set.steps.len()) && is_comparable
        };
        match sets.iter().position(meets) {
            Some(at) => sets[at].hits.extend(own.hits),
            None if sets.len() < MOST_SETS => sets.push(own),
            None => {}
        }
    }
    sets
}

/// `None` if the hits are only the tracer's, or pauses between polls.
pub(super) fn suspect(run: &Run, set: &HitSet) -> Result<Option<Suspect>> {
    let summary = &*run.summary;
    let kind = if set.steps.len() < LEAST_RECURRENCES {
        FindingKind::Stall
    } else {
        FindingKind::Recurring
    };
    let mut suspect = Suspect::new(kind, summary.group_index);
    let mut columns = BTreeMap::<Column, Vec<Hit>>::new();
    set.hits.iter().for_each(|hit| columns.entry(hit.column).or_default().push(*hit));
    let mut columns = Vec::from_iter(columns.into_values());
    let sum_ns = |hits: &[Hit]| hits.iter().map(|hit| hit.excess_ns as i64).sum::<i64>();
    columns.sort_by_key(|hits| Reverse(sum_ns(hits)));
    let mut mended = Vec::new();
    for hits in columns.iter().take(MOST_CLAUSES) {
        if mend(run, hits, &mut suspect)? {
            mended.push(hits);
        }
    }
    let Some(&worst) = mended.first() else { return Ok(None) };
    let all_ns: i64 = mended.iter().map(|hits| sum_ns(hits)).sum();
    suspect.region = (4 * sum_ns(worst) >= 3 * all_ns).then_some(worst[0].column.region);
    suspect.ranks = mended.iter().flat_map(|hits| hits.iter().map(|hit| hit.rank)).collect();
    suspect.steps = set.steps.clone();
    suspect.period =
        period(&Vec::from_iter(set.steps.iter().map(|&at| summary.group().steps[at].0)));
    let own = set.hits.iter().filter(|hit| hit.rank == set.hits[0].rank);
    suspect.excess_ns = own.map(|hit| hit.excess_ns as i64).sum();
    suspect.text = words::stall(summary, &suspect);
    Ok(Some(suspect))
}

/// Adds the clause for hits of one column, if they are faults.
fn mend(run: &Run, hits: &[Hit], suspect: &mut Suspect) -> Result<bool> {
    let looked_at: Vec<_> = spread(hits, LOOKED_AT).collect();
    let events = looked_at.iter().map(|hit| longest_event(run, hit)).collect::<Result<Vec<_>>>()?;
    let pairs = || looked_at.iter().zip(&events).filter_map(|(hit, event)| Some((hit, (*event)?)));
    let Some((_, (_, op))) = pairs().max_by_key(|(_, (ns, _))| *ns) else { return Ok(false) };
    let ranks: BTreeSet<RankId> = hits.iter().map(|hit| hit.rank).collect();
    let steps: BTreeSet<_> = hits.iter().map(|hit| hit.step).collect();
    let settings = Settings::default().ranks(&ranks).steps(&run.summary, steps.into_iter());
    let settings = settings.region(&run.summary, Some(hits[0].column.region));
    if let Op::OffCpu(cause) = op {
        suspect.cause.get_or_insert(cause.into());
        suspect.mend.trim.push(settings.set("of", "off-cpu".into()).set("to", "0".into()).0);
        return Ok(true);
    }
    let rest_ns = median(pairs().map(|(hit, (ns, _))| ns - hit.excess_ns as i64)).unwrap_or(0);
    let least_ns = hits.iter().map(|hit| hit.excess_ns as i64).min().unwrap_or(0);
    if rest_ns > -least_ns / 8 {
        let [over, to] = [least_ns / 2, 0].map(|ns| format!("{}ns", rest_ns.max(0) + ns));
        suspect.mend.trim.push(settings.set("over", over).set("to", to).0);
    } else {
        // No one event holds the excess.
        let sum = |of: fn(&Hit) -> f32| hits.iter().map(|hit| f64::from(of(hit))).sum::<f64>();
        suspect
            .mend
            .slow_compute
            .push(settings.keep(1. - sum(|hit| hit.excess_ns) / sum(|hit| hit.own_ns)).0);
    }
    Ok(true)
}

/// The length and op of the longest event or gap that a hit may lie in. `None` if it is mostly the
/// tracer's time, or pauses.
fn longest_event(run: &Run, hit: &Hit) -> Result<Option<(i64, Op)>> {
    let (phase, (shard, track)) =
        (run.summary.group().phase_at(hit.step), run.summary.place_of(hit.rank));
    let (mut longest, mut other_ns) = ((0, Op::Compute), 0);
    for window in run.summary.windows_of(&(phase..=phase)) {
        let sheet = run.sheet(WindowId(window), shard)?;
        for row in sheet.rows(track, phase).filter(|row| row.action.region == hit.column.region) {
            let (gap_ns, body_ns) =
                (sheet.priced.gap_ns[row.entry], sheet.priced.body_ns[row.entry]);
            let (ns, op, is_other) = match (hit.column.is_fixed, row.action.op) {
                (true, op @ (Op::OffCpu(_) | Op::Flush)) => (body_ns, op, op == Op::Flush),
                (true, _) => continue,
                (false, op) => {
                    let ns = if op == Op::Compute { gap_ns.max(body_ns) } else { gap_ns };
                    (ns, Op::Compute, is_pause(&sheet, row.entry))
                }
            };
            if is_other {
                other_ns += ns;
            } else if ns > longest.0 {
                longest = (ns, op);
            }
        }
    }
    let excess_ns = hit.excess_ns as i64;
    Ok((longest.0 > 0 && (2 * other_ns < excess_ns || 2 * longest.0 > excess_ns))
        .then_some(longest))
}
