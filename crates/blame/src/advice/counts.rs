//! How often the ranks make some calls in a step, as the flags that change them count.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ripplecast_tile::Phase;
use ripplecast_trace::RankId;
use ripplecast_trace::words::{count, counted};

use super::listed;
use super::sites::Site;
use crate::Summary;

/// With so many in a step, sums and exchanges are those of a solver's iterations.
const ITERATIONS: u32 = 16;
/// A solver is told to make one in so many of its sums.
const SOLVER_KEEPS: u32 = 10;

/// How to make fewer reductions. `--drop keep=N` makes only the Nth, 2Nth and so on of a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fewer {
    /// So many become one, which divides the number that a step usually has.
    Pack(u32),
    /// The others are not made.
    Keep(u32),
}

/// The calls that a change takes. What is left out means all.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Scope {
    pub ranks: Option<Vec<RankId>>,
    pub comms: Option<Vec<u32>>,
    pub phases: Option<Vec<Phase>>,
    /// Its share of the calls on these ranks and in these steps.
    pub share_selected: f64,
    /// Whether some steps have calls left over, which the flags drop.
    pub has_rests: bool,
}

impl Scope {
    /// Such as " of ranks 0..3".
    pub fn in_words(&self) -> String {
        let ranks = self.ranks.as_ref().map(|all| listed(all.iter().map(|rank| rank.0)));
        let words = [
            ranks.map(|ranks| format!(" of ranks {ranks}")),
            self.comms.as_ref().map(|all| {
                format!(
                    ", on {} alone",
                    if all == &[0] {
                        "the world's communicator".to_owned()
                    } else {
                        counted(all.len() as u64, "communicator")
                    }
                )
            }),
            self.phases.as_ref().map(|all| {
                format!(", in {} whose number suits that", counted(all.len() as u64, "step"))
            }),
        ];
        words.into_iter().flatten().collect()
    }
}

/// By rank, step and communicator.
pub(super) struct Counts(BTreeMap<(RankId, Phase, u32), u32>);

fn median(counts: impl Iterator<Item = u32>) -> u32 {
    let all = counts.sorted_unstable().collect_vec();
    all.get(all.len() / 2).copied().unwrap_or(0)
}

/// The least size that divides all the counts, or else the number that over half of them have.
fn packing(counts: &[u32]) -> Option<u32> {
    let usual = median(counts.iter().copied());
    let is_usual = 2 * counts.iter().filter(|&&count| count == usual).count() > counts.len();
    let sizes = (2..=usual).filter(|size| usual.is_multiple_of(*size));
    let of_all = sizes.clone().find(|&size| counts.iter().all(|count| count.is_multiple_of(size)));
    of_all.or(sizes.min().filter(|_| is_usual))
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

    /// For the communicators that have several in a step. Steps can be left out only if it has seen them all.
    pub fn fewer(&self, has_all_steps: bool) -> Vec<(Fewer, Scope)> {
        let several = self.0.iter().filter(|(_, count)| **count > 1);
        let by_comm = several.map(|(key, &count)| (key.2, count)).into_group_map();
        let of = |counts: &[u32]| match median(counts.iter().copied()) {
            ITERATIONS.. => Fewer::Keep(SOLVER_KEEPS),
            _ => packing(counts).map_or(Fewer::Keep(2), Fewer::Pack),
        };
        // One change for all of them is best, if it suits each.
        let all = by_comm.values().flatten().copied().collect_vec();
        let together = Some(of(&all)).filter(|&fewer| match fewer {
            Fewer::Pack(size) => all.iter().all(|count| count.is_multiple_of(size)),
            Fewer::Keep(_) => false,
        });
        let each = by_comm.iter().map(|(&comm, own)| (together.unwrap_or_else(|| of(own)), comm));
        let changes = each.sorted().chunk_by(|own| own.0);
        let scoped = changes.into_iter().filter_map(|(fewer, comms)| {
            let comms = comms.map(|own| own.1).collect();
            Some((fewer, self.scope(fewer, comms, has_all_steps)?))
        });
        scoped.collect()
    }

    /// None if it suits no step on all of these ascending communicators.
    fn scope(&self, fewer: Fewer, comms: Vec<u32>, has_all_steps: bool) -> Option<Scope> {
        let is_own = |comm: &u32| comms.binary_search(comm).is_ok();
        let own = || self.0.iter().filter(|(key, _)| is_own(&key.2));
        let suits = |count: u32| match fewer {
            Fewer::Pack(size) => count.is_multiple_of(size),
            Fewer::Keep(_) => count > 1,
        };
        let odd = BTreeSet::from_iter(own().filter(|own| !suits(*own.1)).map(|own| own.0.1));
        let phases = BTreeSet::from_iter(own().map(|own| own.0.1));
        let phases = (has_all_steps && !odd.is_empty()).then(|| &phases - &odd);
        let ranks = own().map(|own| own.0.0).dedup().collect_vec();
        let has_rank = |rank: &RankId| ranks.binary_search(rank).is_ok();
        let selected = self.0.iter().filter(|((rank, phase, _), _)| {
            has_rank(rank) && phases.as_ref().is_none_or(|all| all.contains(phase))
        });
        let [others, calls] = [false, true].map(|wanted| {
            let cells = selected.clone().filter(|(key, _)| is_own(&key.2) == wanted);
            cells.map(|(_, &count)| f64::from(count)).sum::<f64>()
        });
        (calls > 0.).then(|| Scope {
            share_selected: calls / (calls + others),
            has_rests: !has_all_steps && !odd.is_empty(),
            ranks: (!self.0.keys().all(|key| has_rank(&key.0))).then(|| ranks.clone()),
            comms: (others > 0.).then(|| comms.clone()),
            phases: phases.map(Vec::from_iter),
        })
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
