//! Tells work that was dealt out anew among the ranks from a fault of the same size.
//!
//! In a role whose loads move, compute that grows by less than they do is first taken for moved work.
//! But work that moves comes from somewhere, and stays for a while. So an overrun is a fault after all
//! if the steps beside it lack it, and a stretch is if no other rank gets lighter where it begins or ends.

use std::collections::BTreeMap;

use ripplecast_sim::Activity;
use ripplecast_tile::{GraphPlan, Phase};
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::epoch::{Cell, Epoch, Track};
use super::peers::Role;
use super::{Excess, Load, Slowdown};
use crate::stats::{deviations, median, quantile};
use crate::thresholds::{ALIKE, DEVIATIONS, ERRORS, FEWEST, SLOW_GAP, SLOW_SHARE, USUAL_PARTS};

/// A group's run is sounded in so many places, and in fewer where all would have more values than this.
const PLACES: [usize; 2] = [16, 256];
const MOST_VALUES: usize = 1 << 20;
/// A sounding has up to so many rows.
const SOUNDED_ROWS: usize = 32;

/// The logarithm of each rank's middle row's compute, in some steps that are spread evenly over the run.
/// They go by their first and last phase.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Soundings(BTreeMap<(Phase, Phase), BTreeMap<RankId, f32>>);

impl Soundings {
    /// Those that begin in an epoch, of the ranks whose loads move.
    pub fn of<'a>(plan: &GraphPlan, epoch: &Epoch, all: impl Iterator<Item = &'a Track>) -> Self {
        let (group, row_steps) = (&plan.groups[epoch.group], epoch.row_steps as usize);
        let places = (MOST_VALUES / plan.ranks() as usize).clamp(PLACES[0], PLACES[1]);
        let rows = group.steps.len() / row_steps;
        let apart = rows.div_ceil(places).max((rows / PLACES[0]).clamp(FEWEST, USUAL_PARTS));
        let firsts = (0..group.steps.len()).step_by(apart * row_steps).map(|at| group.phase_at(at));
        let spans = firsts.filter(|own| epoch.steps.contains(&own.0)).map(|own| {
            let first = epoch.row_of(own);
            let count = (epoch.step_rows().end - first).min(apart.min(SOUNDED_ROWS) as u32);
            // With an odd number, all ranks' middle rows lie on the same side of a deal.
            first..first + ((count + 1) & !1) - 1
        });
        let (spans, mut found) =
            (Vec::from_iter(spans.filter(|own| own.len() >= FEWEST)), Self::default());
        for track in all {
            let cells = track.of(Activity::Compute);
            for rows in &spans {
                let [from, to] =
                    [rows.start, rows.end].map(|row| cells.partition_point(|own| own.row < row));
                let ns = median(cells[from..to].chunk_by(|a, b| a.row == b.row).map(sum_ns));
                if ns > 0. {
                    let phases = epoch.phases_of(rows.start..=rows.end - 1).into_inner();
                    found.0.entry(phases).or_default().insert(track.rank, ns.ln());
                }
            }
        }
        found
    }

    /// Takes in those of other ranks, or of other epochs.
    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(key, own)| self.0.entry(key).or_default().extend(own));
    }
}

fn sum_ns(cells: &[Cell]) -> f32 {
    cells.iter().map(|own| own.ns).sum()
}

struct Sounding<'a> {
    phases: (Phase, Phase),
    logs: &'a BTreeMap<RankId, f32>,
    /// Their mean, and the second largest.
    mean: f32,
    second: f32,
    /// All their compute together.
    total_ns: f64,
}

impl Sounding<'_> {
    /// By how much each rank is lighter here than in another, as a logarithm.
    fn drops(&self, other: &Self) -> Vec<f32> {
        self.logs.iter().filter_map(|(rank, log)| Some(other.logs.get(rank)? - log)).collect()
    }
}

/// One group's soundings in their order, and what is known of pairs of them.
struct Course<'a> {
    all: Vec<Sounding<'a>>,
    /// The standard deviation of a rank's change between two, where no work moved.
    error: f32,
    given_up: FxHashMap<(usize, usize), [f32; 2]>,
    most_moved: FxHashMap<(usize, usize), bool>,
}

impl<'a> Course<'a> {
    fn new(all: Vec<Sounding<'a>>) -> Self {
        let each = all.windows(2).map(|own| {
            let [below, above] = deviations(&mut own[0].drops(&own[1])).1;
            below.midpoint(above)
        });
        let (given_up, most_moved) = Default::default();
        Self { error: median(each), all, given_up, most_moved }
    }

    /// How much lighter ranks are in one sounding than in another: the one that is most so, and all
    /// together. They must be so beside the mean, and not only because some others are heavier.
    fn given_up(&mut self, here: usize, there: usize) -> [f32; 2] {
        let (own, other, least) = (&self.all[here], &self.all[there], DEVIATIONS * self.error);
        *self.given_up.entry((here, there)).or_insert_with(|| {
            let mut drops = own.drops(other);
            // A fault may be on half of the ranks, so more than that must have grown for it to be common.
            let share = if drops.len() < FEWEST { 1. } else { 0.75 };
            let common = (other.mean - own.mean).max(quantile(&mut drops, share).min(0.));
            let each = drops.iter().map(|own| own - common);
            let most = each.clone().fold(0., f32::max);
            [most, most.max(each.filter(|&own| own > least).sum())]
        })
    }

    /// Whether some rank is clearly lighter in one sounding than in another.
    fn has_lighter(&mut self, here: usize, there: usize) -> bool {
        self.given_up(here, there)[0] > (ERRORS * self.error).clamp(SLOW_SHARE, SLOW_GAP / 2.)
    }

    /// Whether a rank has more in one sounding than in another because the same work was dealt out
    /// anew: most loads differ, and their sum hardly does.
    fn was_dealt(&mut self, rank: RankId, here: usize, there: usize) -> bool {
        let (own, other, least) = (&self.all[here], &self.all[there], DEVIATIONS * self.error);
        let [ns, was_ns] = [own, other].map(|it| it.logs[&rank].exp());
        3. * (own.total_ns - other.total_ns).abs() < f64::from(ns - was_ns)
            && *self.most_moved.entry((here, there)).or_insert_with(|| {
                let moved = own.drops(other).iter().filter(|it| it.abs() > least).count();
                moved >= FEWEST && 2 * moved > own.logs.len()
            })
    }

    /// If again and again some ranks get lighter just as others get heavier, the sounding after the first time.
    fn first_of_many_deals(&mut self) -> Option<usize> {
        let mut all = (1..self.all.len())
            .filter(|&at| self.has_lighter(at - 1, at) && self.has_lighter(at, at - 1));
        all.next().filter(|_| all.count() >= FEWEST)
    }

    /// Whether all ranks are at their lightest at one time, from some sounding on. No work has moved
    /// then, however many of them are slow at other times.
    fn has_rest(&mut self, from: usize) -> bool {
        let all = from..self.all.len();
        let mut lightest = Vec::from_iter(all.clone());
        lightest.sort_by(|&a, &b| self.all[a].mean.total_cmp(&self.all[b].mean));
        let mut lightest = lightest.into_iter().take(FEWEST);
        lightest.any(|there| all.clone().all(|here| !self.has_lighter(here, there)))
    }

    /// Whether a stretch is moved work. Its mark stands where the soundings do not say.
    fn is_moved(&mut self, slow: &Slowdown, first_deal: Option<usize>) -> bool {
        let (rise, count) = (slow.overall_pace.ln(), self.all.len());
        let (start, last) = (*slow.phases.start(), *slow.phases.end());
        let first = self.all.partition_point(|own| own.phases.0 < start);
        let end = self.all.partition_point(|own| own.phases.1 <= last);
        if first >= end {
            // It is too short to be sounded, so it is a fault if the loads stand still all around it.
            let before = self.all.partition_point(|own| own.phases.1 < start);
            let after = self.all.partition_point(|own| own.phases.0 <= last);
            let near =
                Vec::from_iter((before.saturating_sub(2)..before).chain((after..count).take(2)));
            let mut pairs = near.windows(2).flat_map(|own| [(own[0], own[1]), (own[1], own[0])]);
            let is_surrounded = before > 0 && after < count;
            return slow.is_ordinary
                && (!is_surrounded || pairs.any(|(a, b)| 4. * self.given_up(a, b)[1] >= rise));
        }
        let here = first.midpoint(end - 1);
        let level = |at: usize| Some(self.all[at].logs.get(&slow.rank)? - self.all[at].mean);
        // The nearest sounding beyond an edge and the nearest within it, each with how far it rose.
        let edge = |there: usize| {
            let top = level(here)?;
            let by = Some(top - level(there)?).filter(|by| 2. * by > rise)?;
            let is_up = |&at: &usize| level(at).is_some_and(|own| 4. * (top - own) < by);
            let within = (there..here).find(is_up).or_else(|| (here..there).rfind(is_up));
            let within = within.unwrap_or(here);
            Some((there, by, (within, level(within)? - level(there)?)))
        };
        let edges = [(0..first).rev().find_map(edge), (end..count).find_map(edge)];
        // One that is larger than the loads' usual movement needs a deal, or else a peer that gave up
        // about as much and one that is nearly as heavy.
        let own = &self.all[here];
        let has_like = own.logs.get(&slow.rank).is_some_and(|log| 4. * (log - own.second) < rise);
        let is_given = |(there, by, (within, at_edge))| match self.given_up(here, there) {
            _ if self.was_dealt(slow.rank, within, there) => true,
            // An unsteady peer may be lighter by chance, but not from just the same step on.
            _ if 4. * self.given_up(within, there)[1] < at_edge => false,
            [_, all] if slow.is_ordinary => 4. * all >= by,
            [most, _] => has_like && ALIKE * most >= by,
        };
        let given = Vec::from_iter(edges.into_iter().flatten().map(is_given));
        // Before the first deal, the work itself may have grown, as when a mesh is refined.
        let is_first = edges[0].zip(first_deal).is_some_and(|(own, deal)| own.0 + 1 < deal);
        if is_first && has_like && given.get(1) == Some(&true) {
            return true;
        }
        (slow.is_ordinary || !given.is_empty()) && !given.contains(&false)
    }
}

impl Excess {
    /// In one rank's table: compute that grew by less than the `share` by which most ranks' loads move.
    pub(super) fn mark_moved(&mut self, of: (&Epoch, &Track, &Role), load: &Load, share: f32) {
        let (epoch, track, role) = of;
        let pace = |cells: &[Cell]| {
            let levels = cells.iter().filter_map(|own| role.levels.get(&(own.row, own.region)));
            (cells[0].row, sum_ns(cells) / levels.map(|own| own.ns).sum::<f32>())
        };
        let paces = BTreeMap::from_iter(track.rows(Activity::Compute).map(pace));
        let reach = 1. + SLOW_SHARE.max(ERRORS * role.noise[Activity::Compute as usize].flutter);
        let stays = |row: u32| {
            let before = Vec::from_iter(paces.range(..row).rev().take(FEWEST).map(|own| *own.1));
            let after = Vec::from_iter(paces.range(row + 1..).take(FEWEST).map(|own| *own.1));
            // At an epoch's end, it may go on in the next.
            [before, after].into_iter().any(|side| {
                side.len() < FEWEST || paces.get(&row).is_none_or(|&it| it < reach * median(side))
            })
        };
        let most_ns = share * load.usual_ns / load.repeats.max(1) as f32;
        for row in self.overruns.chunk_by_mut(|a, b| (&a.row, a.activity) == (&b.row, b.activity)) {
            let is_moved = row[0].activity == Activity::Compute
                && row.iter().map(|own| own.excess_ns).sum::<f32>() < most_ns
                && stays(epoch.row_of(row[0].phase));
            row.iter_mut().for_each(|own| own.is_ordinary = is_moved);
        }
        for own in self.slowdowns.iter_mut().filter(|own| own.activity == Activity::Compute) {
            own.is_ordinary = !own.is_throughout && own.overall_pace < 1. + share;
        }
    }

    /// Leaves that mark on just the stretches whose work other ranks gave up. `epoch` is all of the group's run.
    pub(super) fn settle_moved(&mut self, epoch: &Epoch, soundings: &Soundings) {
        let own = soundings.0.iter().filter(|own| epoch.phases.contains(&own.0.0));
        let all = own.map(|(&phases, logs)| {
            let sum: f64 = logs.values().map(|&own| f64::from(own)).sum();
            let top = |[most, next]: [f32; 2], &own: &f32| [most.max(own), next.max(most.min(own))];
            let [_, second] = logs.values().fold([f32::MIN; 2], top);
            let total_ns = logs.values().map(|&own| f64::from(own).exp()).sum();
            Sounding { phases, logs, mean: (sum / logs.len() as f64) as f32, second, total_ns }
        });
        let mut course = Course::new(all.collect());
        let first_deal = course.first_of_many_deals();
        // An even start says nothing of the deals that follow it.
        let has_deals = !course.has_rest(first_deal.unwrap_or(0));
        self.overruns.iter_mut().for_each(|own| own.is_ordinary &= has_deals);
        for own in self.slowdowns.iter_mut().filter(|own| own.activity == Activity::Compute) {
            own.is_ordinary = has_deals && !own.is_throughout && course.is_moved(own, first_deal);
        }
    }
}
