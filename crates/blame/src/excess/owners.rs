//! Says whose each entry of a step group's table is: a rank's, the program's, or nobody's.
//!
//! A rank that freezes in a collective makes others leave it late too, and no edge says who waited
//! for whom. So a call's excess belongs to the rank that lost about as much outside its calls in the
//! same step; or else to its own rank, if no other's calls did; or else to nobody, such as the network.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use ripplecast_sim::Activity;
use ripplecast_tile::{GraphPlan, Phase, RegionId};
use ripplecast_trace::{Op, RankId};

use super::{Epoch, Excess, Overrun, Slowdown};
use crate::stats::deviations;
use crate::thresholds::{
    ALIKE, DEVIATIONS, FEW_RANKS, FEWEST, OTHER_KIND, UNEVEN_RANK, UNEVEN_STEPS, USUAL_PARTS,
};
use crate::view::track_rows;
use crate::{Result, Run};

/// The causes of so many of the longest times away are read. The others have that of the one before.
const READ_CAUSES: usize = 12;

/// For each row of an epoch, the excess of each rank that has any there.
type Rows = BTreeMap<u32, BTreeMap<RankId, f32>>;

impl Excess {
    pub(super) fn add_causes(&mut self, run: &Run) -> Result<()> {
        let mut away =
            Vec::from_iter(self.overruns.iter_mut().filter(|own| own.activity == Activity::Away));
        away.sort_by(|a, b| b.excess_ns.total_cmp(&a.excess_ns));
        let mut cause = None;
        for (at, own) in away.into_iter().enumerate() {
            if at < READ_CAUSES {
                let (shard, track) = run.summary.place_of(own.rank);
                let sheet = run.read_sheet(own.window, shard)?;
                let rows = track_rows(&sheet.tile, track).filter(|row| {
                    (row.phase, row.action.region) == (own.phase, own.region)
                        && matches!(row.action.op, Op::OffCpu(_) | Op::Flush)
                });
                cause = match rows
                    .max_by_key(|row| sheet.priced.body_ns[row.entry])
                    .map(|row| row.action.op)
                {
                    Some(Op::OffCpu(reason)) => Some(reason.into()),
                    _ => None,
                };
            }
            own.cause = cause;
        }
        Ok(())
    }

    fn rows(&self, epoch: &Epoch, is_wanted: impl Fn(Activity) -> bool) -> Rows {
        let mut rows = Rows::new();
        let mut add =
            |row: u32, rank, ns: f32| *rows.entry(row).or_default().entry(rank).or_default() += ns;
        let (overruns, slowdowns) = self.faults();
        overruns
            .filter(|own| is_wanted(own.activity))
            .for_each(|own| add(row_of(epoch, own), own.rank, own.excess_ns));
        // One rank of each stretch stands for all that share it, which may be thousands.
        let mut stretches = BTreeMap::<_, Vec<_>>::new();
        for own in slowdowns.filter(|own| is_wanted(own.activity) && epoch.has_rows()) {
            stretches.entry((*own.phases.start(), *own.phases.end())).or_default().push(own);
        }
        for ((first, last), mut all) in stretches {
            all.sort_by(|a, b| b.excess_ns.total_cmp(&a.excess_ns));
            for (row, own) in (epoch.row_of(first)..=epoch.row_of(last))
                .flat_map(|row| all.iter().take(2).map(move |own| (row, own)))
            {
                add(row, own.rank, own.a_step_ns() * epoch.row_steps as f32);
            }
        }
        rows
    }

    /// `epoch` is all of the group's run.
    pub(super) fn settle(&mut self, plan: &GraphPlan, epoch: &Epoch) {
        self.mark_ordinary(plan, epoch);
        // In the first step, connections are made.
        let first = plan.groups[epoch.group].phase_at(0);
        let outside = self.rows(epoch, |activity| activity != Activity::Calls);
        let calls = self.rows(epoch, |activity| activity == Activity::Calls);
        let (outside_by_size, calls_by_size) = (by_size(&outside), by_size(&calls));
        let owner = |rank: RankId, row: u32, ns: f32| {
            let own = outside.get(&row).and_then(|ranks| Some((rank, *ranks.get(&rank)?)));
            let worst = outside_by_size.get(&row).map(|ranks| ranks[0]);
            let is_shared = |(&at, ranks): (&u32, &Vec<(RankId, f32)>)| {
                let first = ranks.partition_point(|own| at != row && own.1 >= OTHER_KIND * ns);
                ranks[first..].iter().take_while(|own| 2. * own.1 >= ns).any(|own| own.0 != rank)
            };
            let is_alone = || !calls_by_size.range(row.saturating_sub(1)..=row + 1).any(is_shared);
            let cause = own.into_iter().chain(worst).find(|own| 2. * own.1 >= ns);
            cause.map(|own| own.0).or_else(|| is_alone().then_some(rank))
        };
        for own in self.overruns.iter_mut().filter(|own| own.activity == Activity::Calls) {
            let row = row_of(epoch, own);
            let ns = calls
                .get(&row)
                .and_then(|ranks| ranks.get(&own.rank))
                .map_or(own.excess_ns, |&ns| ns);
            let is_first = epoch.has_rows() && own.phase == first && !outside.contains_key(&row);
            own.owner = owner(own.rank, row, ns).filter(|_| !is_first);
        }
        // Calls are slow for a stretch because their rank is, or else because the network is.
        let mut computes = BTreeMap::<RankId, Vec<_>>::new();
        for own in self.slowdowns.iter().filter(|own| own.activity == Activity::Compute) {
            computes.entry(own.rank).or_default().push((own.phases.clone(), own.excess_ns));
        }
        let rows_of =
            |own: &Slowdown| epoch.row_of(*own.phases.start())..=epoch.row_of(*own.phases.end());
        let mut slow_ranks = vec![0; epoch.step_rows().end as usize + 1];
        for own in self.slowdowns.iter().filter(|own| own.activity == Activity::Calls) {
            rows_of(own).for_each(|row| slow_ranks[row as usize] += 1);
        }
        let ranks = plan.group_ranks(epoch.group).count();
        for own in self.slowdowns.iter_mut().filter(|own| own.activity == Activity::Calls) {
            let rows = rows_of(own);
            let is_common = 2 * rows.clone().map(|row| slow_ranks[row as usize]).sum::<usize>()
                > ranks * rows.clone().count();
            let in_steps = outside.range(rows).filter_map(|(_, ranks)| ranks.get(&own.rank));
            let is_beside = computes.get(&own.rank).into_iter().flatten().any(|(phases, ns)| {
                phases.contains(own.phases.start()) && 2. * ns >= own.excess_ns
            });
            let is_own = !is_common && (is_beside || 2. * in_steps.sum::<f32>() >= own.excess_ns);
            own.owner = is_own.then_some(own.rank);
        }
    }

    /// In `slow` stretches all ranks' calls are long. They are not the doing of a rank that lost as much
    /// in as many other steps, in which it held up no such calls.
    pub(super) fn disown(&mut self, epoch: &Epoch, slow: &[RangeInclusive<Phase>]) {
        let is_slow = |phase: &Phase| slow.iter().any(|own| own.contains(phase));
        let mut losses = BTreeMap::<RankId, [Vec<f32>; 2]>::new();
        for (row, ranks) in self.rows(epoch, |own| !slow.is_empty() && own != Activity::Calls) {
            let within = usize::from(is_slow(epoch.phases_of(row..=row).start()));
            ranks
                .into_iter()
                .for_each(|(rank, ns)| losses.entry(rank).or_default()[within].push(ns));
        }
        losses.retain(|_, [beyond, within]| {
            let most_ns = within.iter().copied().fold(0., f32::max);
            let like = beyond.iter().filter(|&&ns| ALIKE * ns > most_ns).count();
            (1..=like).contains(&within.len())
        });
        for own in self.overruns.iter_mut().filter(|own| own.activity == Activity::Calls) {
            own.owner.take_if(|rank| is_slow(&own.phase) && losses.contains_key(rank));
        }
    }

    /// Heavy work that goes from rank to rank all through the run is no fault of those ranks.
    fn mark_ordinary(&mut self, plan: &GraphPlan, epoch: &Epoch) {
        let mut regions = BTreeMap::<Option<RegionId>, Self>::new();
        for own in self.overruns.iter().filter(|own| own.activity == Activity::Compute) {
            let own = Overrun { is_ordinary: false, ..own.clone() };
            regions.entry(own.only()).or_default().overruns.push(own);
        }
        let is_stretch = |own: &Slowdown| own.activity == Activity::Compute && !own.is_throughout;
        let stretches = || self.slowdowns.iter().filter(|own| is_stretch(own));
        let slow_nodes = slow_nodes(plan, epoch, stretches());
        let may_move = |own: &Slowdown| !slow_nodes.contains(&(own.rank, *own.phases.start()));
        for own in stretches().filter(|own| may_move(own)) {
            let own = Slowdown { is_ordinary: false, ..own.clone() };
            regions.entry(Some(own.main_region)).or_default().slowdowns.push(own);
        }
        let bars_ns = regions.into_iter().filter_map(|(region, own)| {
            Some((region, moving_ns(plan, epoch, &own.rows(epoch, |_| true))?))
        });
        let bars_ns = BTreeMap::from_iter(bars_ns);
        let is_ordinary = |activity, region, ns: f32| {
            activity == Activity::Compute && bars_ns.get(&region).is_some_and(|&bar_ns| ns < bar_ns)
        };
        for own in &mut self.overruns {
            own.is_ordinary |= is_ordinary(own.activity, own.only(), own.excess_ns);
        }
        for own in self.slowdowns.iter_mut().filter(|own| is_stretch(own) && may_move(own)) {
            own.is_ordinary |= is_ordinary(
                own.activity,
                Some(own.main_region),
                own.a_step_ns() * epoch.row_steps as f32,
            );
        }
    }
}

/// Each row's ranks, with the largest excess first.
fn by_size(rows: &Rows) -> BTreeMap<u32, Vec<(RankId, f32)>> {
    let sorted = |(&row, ranks): (&u32, &BTreeMap<RankId, f32>)| {
        let mut ranks = Vec::from_iter(ranks.iter().map(|(&rank, &ns)| (rank, ns)));
        ranks.sort_by(|a, b| b.1.total_cmp(&a.1));
        (row, ranks)
    };
    rows.iter().map(sorted).collect()
}

/// If nearly every step has an excess of one size, on changing ranks, the most that is of that size.
fn moving_ns(plan: &GraphPlan, epoch: &Epoch, rows: &Rows) -> Option<f32> {
    let steps = || rows.range(epoch.step_rows()).map(|(_, ranks)| ranks);
    let mut worst_ns =
        Vec::from_iter(steps().map(|ranks| ranks.values().copied().fold(0., f32::max)));
    let (usual_ns, [_, above_ns]) = deviations(&mut worst_ns);
    let like_ns = usual_ns / OTHER_KIND
        ..(usual_ns * 1.25 + DEVIATIONS * above_ns.min(usual_ns / 4.)).min(usual_ns * OTHER_KIND);
    let mut counts = BTreeMap::<RankId, usize>::new();
    for (&rank, _) in steps().flatten().filter(|own| like_ns.contains(own.1)) {
        *counts.entry(rank).or_default() += 1;
    }
    let hit = worst_ns.iter().filter(|&&ns| ns >= like_ns.start).count() as f32;
    let moves = hit >= UNEVEN_STEPS * epoch.step_rows().len() as f32
        && counts.values().all(|&count| count as f32 <= UNEVEN_RANK * hit);
    (epoch.has_rows() && moves && !stays_on_few_nodes(plan, epoch, &counts)).then_some(like_ns.end)
}

/// Whether nearly all of some ranks' hits lie on a few nodes, which have them in most steps,
/// as noisy nodes do.
fn stays_on_few_nodes(plan: &GraphPlan, epoch: &Epoch, counts: &BTreeMap<RankId, usize>) -> bool {
    // By node: its hits, the ranks that have them, and all its ranks.
    let mut nodes = BTreeMap::<u32, [usize; 3]>::new();
    for rank in plan.group_ranks(epoch.group) {
        let (own, count) =
            (nodes.entry(plan.rank_node[rank.index()]).or_default(), counts.get(&rank));
        *own = [own[0] + count.unwrap_or(&0), own[1] + usize::from(count.is_some()), own[2] + 1];
    }
    let steps = epoch.step_rows().len() as f32;
    let is_noisy = |own: &&[usize; 3]| own[0] as f32 > UNEVEN_RANK * steps && own[1] > FEW_RANKS;
    let [hits, ranks] =
        [0, 2].map(|of| nodes.values().filter(is_noisy).map(|own| own[of]).sum::<usize>());
    let [all_hits, all_ranks] = [0, 2].map(|of| nodes.values().map(|own| own[of]).sum::<usize>());
    hits as f32 >= UNEVEN_STEPS * all_hits as f32 && USUAL_PARTS * ranks <= all_ranks
}

/// The ranks and starts of the stretches that all or many ranks of a node begin and end together, if
/// nearly all stretches are such, on a few nodes. A program's work does not keep to the bounds of nodes.
fn slow_nodes<'a>(
    plan: &GraphPlan,
    epoch: &Epoch,
    stretches: impl Iterator<Item = &'a Slowdown>,
) -> BTreeSet<(RankId, Phase)> {
    let node = |rank: RankId| plan.rank_node[rank.index()];
    let mut sizes = BTreeMap::<u32, usize>::new();
    plan.group_ranks(epoch.group).for_each(|rank| *sizes.entry(node(rank)).or_default() += 1);
    let ends = |own: &Slowdown| [own.phases.start(), own.phases.end()].map(|&at| epoch.row_of(at));
    let rows = |own: &&Slowdown| ends(own)[1] + 1 - ends(own)[0];
    let is_alike = |a: &&Slowdown, b: &&Slowdown| {
        let is_near = |(one, other): (u32, u32)| one.abs_diff(other) <= 1 + rows(a) / 16;
        node(a.rank) == node(b.rank) && ends(a).into_iter().zip(ends(b)).all(is_near)
    };
    let mut all = Vec::from_iter(stretches);
    all.sort_by_key(|own| (node(own.rank), ends(own)));
    let ranks = |own: &[&Slowdown]| BTreeSet::from_iter(own.iter().map(|it| it.rank)).len();
    let size = |own: &Slowdown| sizes.get(&node(own.rank)).copied().unwrap_or(0);
    let is_together = |own: &&[&Slowdown]| {
        ranks(own) >= size(own[0]).clamp(2, FEW_RANKS) && is_alike(&own[0], &own[own.len() - 1])
    };
    let together = Vec::from_iter(all.chunk_by(is_alike).filter(is_together));
    let whole = together.concat();
    let [whole_rows, all_rows] =
        [&whole, &all].map(|own| own.iter().map(|it| u64::from(rows(it))).sum::<u64>() as f32);
    // Nodes that are slow as a whole may be more of the job.
    let fill_nodes = together.iter().all(|own| ranks(own) == size(own[0]));
    let parts = if fill_nodes { FEWEST } else { USUAL_PARTS };
    let nodes = BTreeMap::from_iter(whole.iter().map(|own| (node(own.rank), size(own))));
    let are_few = parts * nodes.values().sum::<usize>() <= sizes.values().sum();
    let faults = whole.iter().filter(|_| are_few && whole_rows >= UNEVEN_STEPS * all_rows);
    faults.map(|own| (own.rank, *own.phases.start())).collect()
}

/// Without steps, only the window says which overruns may have come together.
fn row_of(epoch: &Epoch, own: &Overrun) -> u32 {
    if epoch.has_rows() { epoch.row_of(own.phase) } else { own.window.0 }
}
