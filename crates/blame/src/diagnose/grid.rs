//! Each rank's work by step and region, for one shard in one epoch, and what its peers take.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_tile::{RegionId, ShardId, WorkKind};
use ripplecast_trace::RankId;

use crate::{Result, Run};

/// Consecutive steps of a group that are compared with each other.
#[derive(Clone, Debug)]
pub(super) struct Epoch {
    pub group: usize,
    /// Indices into the group's steps.
    pub steps: Range<usize>,
}

/// A region's compute, or the time in it that is the tracer's or off the processor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Column {
    pub region: RegionId,
    pub is_fixed: bool,
}

pub(super) struct Grid {
    tracks: usize,
    pub steps: usize,
    /// The tracks that are of the epoch's group.
    pub members: Vec<(usize, RankId)>,
    /// In nanoseconds, by step and then by track.
    pub columns: BTreeMap<Column, Vec<f32>>,
    /// The same for all compute.
    pub totals: Vec<f32>,
    /// And for all calls without their waiting, if they were asked for.
    calls: Vec<f32>,
}

impl Grid {
    /// It leaves out the regions that are `idle`.
    pub fn read(
        run: &Run,
        epoch: &Epoch,
        shard: ShardId,
        idle: &[bool],
        with_calls: bool,
    ) -> Result<Self> {
        run.go_on()?;
        let plan = &run.summary.plan;
        let (group, ranks) = (&plan.groups[epoch.group], &plan.shards[shard.index()].ranks);
        let (first, last) =
            (group.phase_at(epoch.steps.start), group.phase_at(epoch.steps.end - 1));
        let (tracks, steps) = (ranks.len(), epoch.steps.len());
        let mut cells = vec![Vec::<f32>::new(); 2 * plan.regions.len()];
        let mut calls = vec![0.; if with_calls { tracks * steps } else { 0 }];
        run.replayer.work(
            (shard, run.summary.windows_of(&(first..=last))),
            with_calls,
            |piece| {
                let (step, region) =
                    (piece.phase.index().wrapping_sub(first.index()), piece.class.region);
                let is_fixed = piece.class.kind == WorkKind::Fixed;
                if step >= steps || piece.ns <= 0 {
                    return;
                }
                if !is_fixed && piece.class.kind != WorkKind::Compute {
                    calls[step * tracks + piece.track] += piece.ns as f32;
                } else if is_fixed || !idle[region.index()] {
                    let column = &mut cells[2 * region.index() + usize::from(is_fixed)];
                    if column.is_empty() {
                        *column = vec![0.; tracks * steps];
                    }
                    column[step * tracks + piece.track] += piece.ns as f32;
                }
            },
        )?;
        let column = |at: u32| Column { region: RegionId(at / 2), is_fixed: at % 2 == 1 };
        let columns = (0..).map(column).zip(cells).filter(|(_, own)| !own.is_empty());
        let columns: BTreeMap<_, _> = columns.collect();
        let mut totals = vec![0.; tracks * steps];
        for (_, own) in columns.iter().filter(|(column, _)| !column.is_fixed) {
            totals.iter_mut().zip(own).for_each(|(total, ns)| *total += ns);
        }
        let is_member =
            |(_, rank): &(usize, RankId)| usize::from(plan.rank_group[rank.index()]) == epoch.group;
        let members = ranks.iter().copied().enumerate().filter(is_member).collect();
        Ok(Self { tracks, steps, members, columns, totals, calls })
    }

    /// One track's cells, step by step.
    pub fn series<'a>(
        &self,
        cells: &'a [f32],
        track: usize,
    ) -> impl Iterator<Item = f32> + Clone + 'a {
        cells[track..].iter().step_by(self.tracks).copied()
    }

    pub fn cell(&self, cells: &[f32], track: usize, step: usize) -> f32 {
        cells[step * self.tracks + track]
    }
}

/// What the middle rank of a sample does in each step of an epoch.
pub(super) struct Peers {
    pub columns: BTreeMap<Column, Vec<f32>>,
    pub totals: Vec<f32>,
    /// The most that any rank's calls take.
    pub calls: Vec<f32>,
    /// The standard deviation of a rank's compute from step to step, as a share of its peers'.
    pub noise: f32,
    /// That of the ranks' usual shares.
    pub spread: f32,
    /// By region, and for all compute: the most that a rank computes there less the mean, summed over the steps.
    pub uneven_ns: BTreeMap<Option<RegionId>, f64>,
}

impl Peers {
    pub fn of(sample: &[Grid]) -> Self {
        let (steps, mut values) = (sample[0].steps, Vec::new());
        let mut levels = |cells_of: &dyn Fn(&Grid) -> Option<&Vec<f32>>| {
            let (cells, mut uneven_ns) = (Vec::from_iter(sample.iter().map(cells_of)), 0.);
            let level = |step| {
                values.clear();
                for (grid, cells) in sample.iter().zip(&cells) {
                    let cell =
                        |&(track, _): &_| cells.map_or(0., |own| grid.cell(own, track, step));
                    values.extend(grid.members.iter().map(cell));
                }
                let working = values.iter().filter(|&&ns| ns > 0.);
                let (most, sum, count) = working
                    .fold((0f32, 0f32, 0f32), |(most, sum, count), &ns| {
                        (most.max(ns), sum + ns, count + 1.)
                    });
                uneven_ns += f64::from(most - sum / count.max(1.));
                quantile(&mut values, 0.5)
            };
            (Vec::from_iter((0..steps).map(level)), uneven_ns)
        };
        let (mut columns, mut uneven_ns) = (BTreeMap::new(), BTreeMap::new());
        for &column in sample.iter().flat_map(|grid| grid.columns.keys()) {
            if !column.is_fixed && !columns.contains_key(&column) {
                let (own, ns) = levels(&|grid| grid.columns.get(&column));
                columns.insert(column, own);
                uneven_ns.insert(Some(column.region), ns);
            }
        }
        let (totals, all_ns) = levels(&|grid| Some(&grid.totals));
        uneven_ns.insert(None, all_ns);
        let (mut shares, mut noises) = (Vec::new(), Vec::new());
        for grid in sample {
            for &(track, _) in &grid.members {
                let own = grid.series(&grid.totals, track).zip(&totals);
                let (share, noise) = middle_and_deviation(&mut Vec::from_iter(
                    own.map(|(ns, &level)| ns / level.max(1.)),
                ));
                shares.push(share);
                noises.push(noise);
            }
        }
        let (noise, spread) = (quantile(&mut noises, 0.5), middle_and_deviation(&mut shares).1);
        let most = |step| {
            let each = sample.iter().flat_map(|grid| {
                grid.members.iter().map(move |own| grid.cell(&grid.calls, own.0, step))
            });
            each.fold(0., f32::max)
        };
        Self { columns, totals, calls: (0..steps).map(most).collect(), noise, spread, uneven_ns }
    }
}

/// The lower one, where it falls between two. Zero if there are no values.
pub(super) fn quantile(values: &mut [f32], share: f32) -> f32 {
    let Some(last) = values.len().checked_sub(1) else { return 0. };
    *values.select_nth_unstable_by((last as f32 * share) as usize, f32::total_cmp).1
}

/// The median, and the standard deviation that the values below it show. Faults only add time.
pub(super) fn middle_and_deviation(values: &mut [f32]) -> (f32, f32) {
    let (middle, lower) = (quantile(values, 0.5), values.len().div_ceil(2));
    (middle, 1.5 * (middle - quantile(&mut values[..lower], 0.5)))
}
