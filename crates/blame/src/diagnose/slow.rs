//! Gathers slow ranks. Those that are slow at the same time hide each other, and so are one suspect.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_trace::RankId;

use super::series::SlowStretch;
use super::suspect::{Settings, Suspect};
use super::words;
use crate::answer::FindingKind;
use crate::{Result, Run, Summary};

/// Ranks share a clause if what is to be kept of their compute differs by less than this, or by as
/// much more as leaves so many clauses.
const SAME_PACE: f64 = 0.004;
const MOST_CLAUSES: usize = 24;
/// In ranks.
const LARGE_NODE: usize = 8;

pub(super) fn suspects(run: &Run, stretches: &[SlowStretch]) -> Result<Vec<Suspect>> {
    let summary = &*run.summary;
    let mut stretches = joined(stretches.to_vec());
    stretches.sort_by(|a, b| b.excess_ns.total_cmp(&a.excess_ns));
    let mut sets = Vec::<Vec<SlowStretch>>::new();
    for own in stretches {
        let meets = |set: &&mut Vec<SlowStretch>| {
            let (a, b) = (&own.steps, &set[0].steps);
            2 * a.end.min(b.end).saturating_sub(a.start.max(b.start)) > a.len().max(b.len())
        };
        match sets.iter_mut().find(meets) {
            Some(set) => set.push(own),
            None => sets.push(vec![own]),
        }
    }
    sets.iter_mut().for_each(|set| add_rest_of_nodes(summary, set));
    let (ranks, mut found) = (summary.plan.group_ranks(summary.group_index).count(), Vec::new());
    for own in sets.iter().map(|set| suspect(summary, set)) {
        // So many may have another job. The survey tells ranks apart by their calls.
        let is_doubtful = 4 * own.ranks.len() > ranks
            && own.ranks.len() > 1
            && own.steps.len() == summary.group().steps.len();
        if !is_doubtful || run.survey()?.slow.iter().any(|slow| own.ranks.contains(&slow.rank)) {
            found.push(own);
        }
    }
    Ok(found)
}

/// On a large node whose ranks are mostly slow, the others are too, but have less to do.
fn add_rest_of_nodes(summary: &Summary, set: &mut Vec<SlowStretch>) {
    let plan = &summary.plan;
    let mut nodes = BTreeMap::<u32, (Vec<SlowStretch>, Vec<RankId>)>::new();
    for own in set.iter() {
        nodes.entry(plan.rank_node[own.rank.index()]).or_default().0.push(own.clone());
    }
    for rank in plan.group_ranks(summary.group_index) {
        nodes.entry(plan.rank_node[rank.index()]).and_modify(|(_, all)| all.push(rank));
    }
    for (slow, all) in
        nodes.values().filter(|(slow, all)| all.len() >= LARGE_NODE && 2 * slow.len() > all.len())
    {
        let rest = all.iter().filter(|&&rank| slow.iter().all(|own| own.rank != rank));
        set.extend(rest.map(|&rank| SlowStretch { rank, ..slow[slow.len() / 2].clone() }));
    }
}

/// Makes one of a rank's stretches that only the end of an epoch divides.
fn joined(mut stretches: Vec<SlowStretch>) -> Vec<SlowStretch> {
    stretches.sort_by_key(|own| (own.rank, own.steps.start));
    stretches.dedup_by(|next, own| {
        let goes_on = (own.rank, own.region) == (next.rank, next.region)
            && 16 * (next.steps.start - own.steps.end) <= next.steps.len()
            && (kept(own) - kept(next)).abs() < (1. - kept(own)) / 4.;
        if goes_on {
            own.steps.end = next.steps.end;
            own.peers_ns += next.peers_ns;
            own.excess_ns += next.excess_ns;
        }
        goes_on
    });
    stretches
}

fn kept(own: &SlowStretch) -> f64 {
    own.peers_ns / (own.peers_ns + own.excess_ns)
}

/// The worst comes first in `set`.
fn suspect(summary: &Summary, set: &[SlowStretch]) -> Suspect {
    let (worst, all_steps) = (&set[0], summary.group().steps.len());
    let mut suspect = Suspect::new(FindingKind::Slow, summary.group_index);
    suspect.ranks = set.iter().map(|own| own.rank).collect();
    suspect.region = worst.region.filter(|_| set.iter().all(|own| own.region == worst.region));
    let middle = |end: fn(&SlowStretch) -> usize| {
        crate::norm::median(set.iter().map(|own| end(own) as i64)).unwrap_or(0) as usize
    };
    let steps = middle(|own| own.steps.start)..middle(|own| own.steps.end);
    suspect.steps = steps.clone().collect();
    // Work that the peers lack in every step is the program's own, and no sign of a sick node.
    if steps.len() == all_steps && set.iter().all(|own| own.peers_ns == 0.) {
        suspect.kind = FindingKind::Imbalance;
    }
    suspect.excess_ns = worst.excess_ns as i64;
    let (mut width, mut slack) = (SAME_PACE, 0);
    let clauses = loop {
        let mut clauses = BTreeMap::<_, (BTreeSet<RankId>, f64)>::new();
        for own in set {
            let is_near =
                own.steps.start.abs_diff(steps.start).max(own.steps.end.abs_diff(steps.end))
                    <= slack;
            let steps = if is_near { &steps } else { &own.steps };
            let region = own.region.filter(|_| width < 1.);
            let key = (steps.start, steps.end, region, (kept(own) / width) as u32);
            let (ranks, sum) = clauses.entry(key).or_default();
            *sum += if ranks.insert(own.rank) { kept(own) } else { 0. };
        }
        if clauses.len() <= MOST_CLAUSES {
            break clauses;
        }
        (width, slack) = (1.5 * width, (4 * slack + 1).min(all_steps));
    };
    for ((start, end, region, _), (ranks, sum)) in clauses {
        let settings = Settings::default()
            .ranks(&ranks)
            .region(summary, region)
            .keep(sum / ranks.len() as f64);
        // A rank that is slow in every step is so in start-up too.
        let settings =
            if end - start == all_steps { settings } else { settings.steps(summary, start..end) };
        suspect.mend.slow_compute.push(settings.0);
    }
    suspect.text = words::slow(summary, &suspect, set);
    suspect
}
