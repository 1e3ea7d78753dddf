//! How often the ranks make some calls in a step, as the flags that change them count.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ripplecast_tile::Phase;
use ripplecast_trace::RankId;
use ripplecast_trace::words::count;

use super::listed;
use super::sites::Site;
use crate::Summary;

/// With so many in a step, sums and exchanges are those of a solver's iterations.
const ITERATIONS: u32 = 16;
/// A solver is told to make one in so many of its sums.
const SOLVER_KEEPS: u32 = 10;
/// A run takes no more `--drop` flags.
const MOST_CLAUSES: usize = 16;
/// Steps with too few calls lose them all if the flags cannot leave them out. Those may be one in so many of the calls saved.
const RARE_PARTS: u64 = 20;

/// How to make fewer reductions. `--drop keep=N` makes only the Nth, 2Nth and so on of a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fewer {
    /// So many become one, and the last takes those that are left over.
    Pack(u32),
    /// The others are not made.
    Keep(u32),
}

impl Fewer {
    pub fn size(self) -> u32 {
        let (Self::Pack(size) | Self::Keep(size)) = self;
        size
    }
}

/// What one flag selects. None is all.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Selected {
    pub comms: Option<Vec<u32>>,
    pub phases: Option<BTreeSet<Phase>>,
}

/// The calls that a change takes.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Scope {
    /// None is all.
    pub ranks: Option<Vec<RankId>>,
    pub flags: Vec<Selected>,
    /// Its share of the calls on these ranks, in the steps of any flag.
    pub share_selected: f64,
    /// Whether its size leaves calls over in some steps, and whether it takes steps that have fewer.
    pub has_rests: bool,
    takes_few: bool,
}

impl Scope {
    /// Those of all its flags.
    pub fn phases(&self) -> Option<BTreeSet<Phase>> {
        let each = self.flags.iter().map(|flag| flag.phases.as_ref());
        Some(each.collect::<Option<Vec<_>>>()?.into_iter().flatten().copied().collect())
    }

    /// Such as " of ranks 0..3".
    pub fn in_words(&self, size: u32) -> String {
        let ranks = self.ranks.as_ref().map(|all| listed(all.iter().map(|rank| rank.0)));
        let is_partial = self.flags.iter().any(|flag| *flag != Selected::default());
        let words = [
            ranks.map(|ranks| format!(" of ranks {ranks}")),
            is_partial.then(|| format!(", where a communicator has {size} or more in a step")),
            self.takes_few.then(|| format!(", with none in the rare steps that have under {size}")),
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

/// The number that the middle call's step has, of steps with such counts.
fn median_by_calls(counts: &[u32]) -> u32 {
    let mut left = counts.iter().copied().map(i64::from).sum::<i64>() / 2;
    let is_past = |&count: &u32| {
        left -= i64::from(count);
        left < 0
    };
    counts.iter().copied().sorted_unstable().find(is_past).unwrap_or(0)
}

/// The least size that divides all the counts.
fn divisor(counts: &[u32]) -> Option<u32> {
    let divides = |&size: &u32| counts.iter().all(|count| count.is_multiple_of(size));
    (2..=*counts.iter().min()?).find(divides)
}

/// The least size that divides all the counts, or else that of the steps which have over half of the calls.
fn packing(counts: &[u32]) -> Option<u32> {
    let usual = median_by_calls(counts);
    let over_half = counts.iter().map(|&own| i64::from(own) * if own == usual { 1 } else { -1 });
    divisor(counts).or_else(|| divisor(&[usual]).filter(|_| over_half.sum::<i64>() > 0))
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

    /// Each is for all communicators at once, since models side by side would hide each other's gain.
    /// Steps can be left out only if it has seen them all.
    pub fn fewer(&self, has_all_steps: bool) -> Vec<(Fewer, Scope)> {
        let several = self.0.iter().filter(|(_, count)| **count > 1);
        let by_comm = several.map(|(key, &count)| (key.2, count)).into_group_map();
        let all = by_comm.values().flatten().copied().collect_vec();
        let scoped = |fewer: Fewer| Some((fewer, self.scope(fewer.size(), has_all_steps)?));
        let is_solver = median_by_calls(&all) >= ITERATIONS;
        let of_solver = is_solver.then_some(Fewer::Keep(SOLVER_KEEPS)).and_then(scoped);
        // A solver's change leaves the communicators that have few as they are.
        let has_others = by_comm.values().any(|own| own.iter().all(|&count| count < SOLVER_KEEPS));
        let sizes = by_comm.values().map(|own| packing(own));
        let size =
            divisor(&all).or_else(|| sizes.min().flatten()).filter(|&size| size < ITERATIONS);
        let of_all =
            (of_solver.is_none() || has_others).then(|| size.map_or(Fewer::Keep(2), Fewer::Pack));
        of_solver.into_iter().chain(of_all.and_then(scoped)).collect()
    }

    /// The communicators and steps that have `size` calls or more. None if the flags can select none.
    fn scope(&self, size: u32, has_all_steps: bool) -> Option<Scope> {
        let by_comm = self.0.iter().map(|(key, &count)| (key.2, (key.1, count))).into_group_map();
        let mut by_comm = BTreeMap::from_iter(by_comm);
        by_comm.retain(|_, own| own.iter().any(|step| step.1 >= size));
        let with_few = |own: &[(Phase, u32)]| {
            BTreeSet::from_iter(own.iter().filter(|step| step.1 < size).map(|step| step.0))
        };
        let mut groups = BTreeMap::<_, Vec<u32>>::new();
        by_comm.iter().for_each(|(&comm, own)| groups.entry(with_few(own)).or_default().push(comm));
        if !has_all_steps || groups.len() > MOST_CLAUSES {
            by_comm.retain(|_, own| {
                let (few, many): (Vec<_>, Vec<_>) =
                    own.iter().map(|step| step.1).partition(|&count| count < size);
                let saved = many.into_iter().map(|count| u64::from(count - count / size));
                RARE_PARTS * few.into_iter().map(u64::from).sum::<u64>() <= saved.sum()
            });
            groups = BTreeMap::from([(BTreeSet::new(), by_comm.keys().copied().collect())]);
        }
        let own = self.0.keys().filter(|key| by_comm.contains_key(&key.2));
        let ranks = own.map(|key| key.0).dedup().collect_vec();
        let theirs = self.0.iter().filter(|(key, _)| ranks.binary_search(&key.0).is_ok());
        let names_comms =
            groups.len() > 1 || theirs.clone().any(|own| !by_comm.contains_key(&own.0.2));
        let left_out = BTreeMap::from_iter(
            groups.iter().flat_map(|(few, comms)| comms.iter().map(move |&comm| (comm, few))),
        );
        let is_taken =
            |key: &(_, Phase, u32)| left_out.get(&key.2).is_some_and(|few| !few.contains(&key.1));
        let taken = theirs.clone().filter(|own| is_taken(own.0)).map(|own| *own.1);
        let flag = |(few, comms): (&BTreeSet<Phase>, &Vec<u32>)| {
            let phases = comms.iter().flat_map(|comm| &by_comm[comm]).map(|step| step.0);
            Selected {
                comms: names_comms.then(|| comms.clone()),
                phases: (!few.is_empty()).then(|| &phases.collect() - few),
            }
        };
        let mut scope = Scope {
            ranks: (theirs.clone().count() < self.0.len()).then(|| ranks.clone()),
            flags: groups.iter().map(flag).collect(),
            share_selected: 1.,
            has_rests: taken.clone().any(|count| count > size && !count.is_multiple_of(size)),
            takes_few: taken.clone().any(|count| count < size),
        };
        let phases = scope.phases();
        let beside = theirs.filter(|own| phases.as_ref().is_none_or(|all| all.contains(&own.0.1)));
        scope.share_selected =
            taken.map(f64::from).sum::<f64>() / beside.map(|own| f64::from(*own.1)).sum::<f64>();
        (!ranks.is_empty()).then_some(scope)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Each change with its number of flags, for 40 steps of some members that each have a communicator.
    fn fewer(
        members: u32,
        has_all_steps: bool,
        count: impl Fn(u32, u32) -> u32,
    ) -> Vec<(Fewer, usize)> {
        let cells = itertools::iproduct!(0..members, 0..40)
            .map(|(member, step)| ((RankId(member), Phase(step), member), count(member, step)));
        let all = Counts(cells.collect()).fewer(has_all_steps);
        assert!(all.iter().all(|own| own.1.ranks.is_none()), "{all:?}");
        all.into_iter().map(|(fewer, scope)| (fewer, scope.flags.len())).collect()
    }

    #[test]
    fn members_side_by_side_get_one_change() {
        assert_eq!(fewer(2, true, |member, _| 8 + member), [(Fewer::Pack(2), 1)]);
        assert_eq!(
            fewer(8, true, |member, step| 8 + u32::from(step % 8 == member)),
            [(Fewer::Pack(2), 1)]
        );
        assert_eq!(
            fewer(2, true, |member, step| 12 + 4 * member + step % 5),
            [(Fewer::Keep(10), 1)]
        );
        assert_eq!(
            fewer(3, true, |member, step| if step == member { 1 } else { 8 }),
            [(Fewer::Pack(2), 3)]
        );
    }

    #[test]
    fn cheap_steps_hide_no_solver_and_lose_no_sum() {
        let solver = |_, step| if step % 3 == 0 { 41 } else { 2 };
        assert_eq!(fewer(1, true, solver), [(Fewer::Keep(10), 1)]);
        assert_eq!(fewer(1, false, solver), [(Fewer::Keep(2), 1)]);
        assert_eq!(fewer(1, false, |_, step| 1 + u32::from(step % 10 == 0)), []);
    }
}
