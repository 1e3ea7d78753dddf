//! How often the ranks make some calls in a step, as the flags that change them count.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ripplecast_tile::Phase;
use ripplecast_trace::RankId;
use ripplecast_trace::words::count;

use super::sites::Site;
use crate::Summary;

/// With so many in a step, sums and exchanges are those of a solver's iterations.
const ITERATIONS: u32 = 16;
/// A solver is told to make one in so many of its sums.
const SOLVER_KEEPS: u32 = 10;

/// How to make fewer reductions. `--drop keep=N` makes only the Nth, 2Nth and so on of a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fewer {
    /// So many become one, which divides every step's number.
    Pack(u32),
    /// The others are not made.
    Keep(u32),
}

/// By rank, step and communicator.
pub(super) struct Counts(BTreeMap<(RankId, Phase, u32), u32>);

fn median(counts: impl Iterator<Item = u32>) -> u32 {
    let all = counts.sorted_unstable().collect_vec();
    all.get(all.len() / 2).copied().unwrap_or(0)
}

impl Summary {
    /// The steps that lie wholly in the surveyed windows.
    pub(super) fn surveyed_steps(&self) -> BTreeSet<Phase> {
        let (plan, windows) = (&self.plan, self.surveyed_windows());
        let is_whole = |&phase: &Phase| {
            let own = self.windows_of(&(phase..=phase));
            plan.step_of(phase).is_some() && windows.start <= own.start && own.end <= windows.end
        };
        plan.all_phases().filter(is_whole).collect()
    }
}

impl Counts {
    /// Of some sites together. Steps that were seen in part count only if no `whole` one has the calls.
    pub fn new<'a>(sites: impl Iterator<Item = &'a Site>, whole: &BTreeSet<Phase>) -> Self {
        let mut all = BTreeMap::new();
        for (&key, count) in sites.flat_map(|site| &site.counts) {
            *all.entry(key).or_default() += count;
        }
        if all.keys().any(|(_, phase, _)| whole.contains(phase)) {
            all.retain(|(_, phase, _), _| whole.contains(phase));
        }
        Self(all)
    }

    /// Those of each rank in each step that has any.
    fn by_step(&self) -> impl Iterator<Item = (RankId, u32)> {
        let each = self.0.iter().map(|(&(rank, phase, _), &count)| ((rank, phase), count));
        each.coalesce(
            |own, next| {
                if own.0 == next.0 { Ok((own.0, own.1 + next.1)) } else { Err((own, next)) }
            },
        )
        .map(|((rank, _), count)| (rank, count))
    }

    /// How many exchanges to make one, if a step usually has several.
    pub fn to_merge(&self) -> Option<u32> {
        let usual = median(self.by_step().map(|(_, count)| count));
        (usual > 1).then_some(if usual >= ITERATIONS { 4 } else { 2 })
    }

    /// With the ranks that have several on one communicator, unless that is all.
    pub fn fewer(&self) -> Option<(Fewer, Option<Vec<RankId>>)> {
        let several = self.0.iter().filter(|(_, count)| **count > 1);
        let ranks = several.map(|(key, _)| key.0).dedup().collect_vec();
        let theirs = self.0.iter().filter(|(key, _)| ranks.binary_search(&key.0).is_ok());
        let counts = theirs.map(|(_, &count)| count).sorted_unstable().collect_vec();
        let least = *counts.first()?;
        let fewer = if counts[counts.len() / 2] >= ITERATIONS {
            Fewer::Keep(SOLVER_KEEPS)
        } else {
            let divides = |size: &u32| counts.iter().all(|count| count % size == 0);
            (2..=least).find(divides).map(Fewer::Pack).or((least > 1).then_some(Fewer::Keep(2)))?
        };
        Some((fewer, (counts.len() < self.0.len()).then_some(ranks)))
    }

    /// Such as "2 a step", or "1 to 3 in a step, in 10% of the steps".
    pub fn in_words(&self, summary: &Summary, whole: &BTreeSet<Phase>) -> String {
        let plan = &summary.plan;
        let (least, most) =
            self.by_step().map(|own| own.1).minmax().into_option().unwrap_or_default();
        let often = [least, most].into_iter().dedup().map(count).join(" to ");
        if plan.main_group().steps.is_empty() {
            return format!("{often} in all");
        }
        let steps = whole.iter().counts_by(|&phase| plan.group_at(phase));
        let share = |(rank, own): (RankId, usize)| {
            let all = steps.get(&usize::from(plan.rank_group[rank.index()]));
            all.map_or(100, |all| (100 * own).div_ceil(*all))
        };
        match self.by_step().counts_by(|own| own.0).into_iter().map(share).max() {
            Some(percent @ ..100) => format!("{often} at a time, in {percent}% of the steps"),
            _ => format!("{often} a step"),
        }
    }
}
