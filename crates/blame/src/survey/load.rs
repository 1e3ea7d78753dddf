//! How much each rank computes beside its peers in some samples of a run, and who is slow in all.
//!
//! Ranks are compared region by region, so a rank with a role of its own is not slow for that.

use std::cmp::Reverse;

use rayon::prelude::*;
use ripplecast_tile::RegionId;
use ripplecast_trace::RankId;

use crate::norm::{Norm, median};

/// Shares are counted in millionths.
const WHOLE: i64 = 1_000_000;
/// A slow rank computes at least this much longer than its peers.
const SLOW_SHARE: i64 = WHOLE / 25;

/// Of only two ranks, one that takes this many times as long has another job, such as a master's worker.
const OTHER_JOB: i64 = 16;

/// The role of time in which a rank was not running inside a call. No peer needs any.
pub(super) const OFF_CPU: u64 = u64::MAX;

/// One rank's compute in one region of one sample. It is compared with those of the same role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Cell {
    pub sample: usize,
    pub role: u64,
    pub region: RegionId,
    pub rank: RankId,
    pub own_ns: i64,
    /// What it took for an amount of work that is the same on all ranks.
    pub pace_ns: i64,
}

/// One rank's compute in one sample, in the regions that other ranks compute in too.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    /// What the middle rank would take for it, and how much more this one does.
    peers_ns: i64,
    pub excess_ns: i64,
    /// The largest excess in one region, and that region.
    worst: (i64, RegionId),
    total_ns: i64,
    was_off_cpu: bool,
    /// Its most time in a region that no peer has, and that region.
    alone: (i64, RegionId),
    /// Its time in its largest region, and the middle total of the ranks that have that region.
    main: (i64, i64),
}

impl Load {
    /// Whether its peers do so much of the same work too.
    pub fn is_common(&self, work_ns: i64) -> bool {
        4 * self.excess_ns < work_ns
            && 4 * self.peers_ns >= 3 * work_ns
            && 4 * self.alone.0 < work_ns
    }

    fn share(&self) -> i64 {
        let share = i128::from(self.excess_ns) * i128::from(WHOLE);
        share.checked_div(self.peers_ns.into()).unwrap_or(0) as i64
    }
}

/// Ascending by rank, with one load for each sample.
pub(crate) type Loads = Vec<(RankId, Vec<Load>)>;

#[derive(Clone, Copy, Debug)]
pub(crate) struct SlowRank {
    pub rank: RankId,
    pub region: RegionId,
    /// In a usual step, or on average if it loses far more in bursts.
    pub excess_ns: i64,
    /// Whether it is slow in most steps, and not only in bursts.
    pub steady: bool,
}

/// With `same_work`, each rank does as much in a sample as its peers. It is then no slower than its
/// total says, in whatever regions that lies.
pub(super) fn compare(mut cells: Vec<Cell>, samples: usize, same_work: bool) -> Loads {
    cells.par_sort_unstable();
    // By rank. One that has no cells has no loads.
    let ranks = cells.iter().map(|cell| cell.rank.index() + 1).max().unwrap_or(0);
    let mut loads = vec![Vec::<Load>::new(); ranks];
    for cell in &cells {
        let own = &mut loads[cell.rank.index()];
        own.resize(samples, Load::default());
        own[cell.sample].total_ns += cell.own_ns;
    }
    let key = |cell: &Cell| (cell.sample, cell.role, cell.region);
    for alike in cells.chunk_by(|a, b| key(a) == key(b)) {
        let pace_ns = match alike {
            [Cell { role: OFF_CPU, .. }, ..] => 0,
            [alone] => {
                let own = &mut loads[alone.rank.index()][alone.sample];
                own.alone = own.alone.max((alone.own_ns, alone.region));
                continue;
            }
            [a, b] if a.pace_ns.max(b.pace_ns) > OTHER_JOB * a.pace_ns.min(b.pace_ns) => continue,
            [a, b] => a.pace_ns.min(b.pace_ns),
            _ => middle(alike.iter().map(|cell| cell.pace_ns)),
        };
        let total_ns =
            median(alike.iter().map(|cell| loads[cell.rank.index()][cell.sample].total_ns));
        for cell in alike {
            let peers_ns =
                (cell.own_ns as f64 / cell.pace_ns.max(1) as f64 * pace_ns as f64) as i64;
            let own = &mut loads[cell.rank.index()][cell.sample];
            own.peers_ns += peers_ns;
            own.excess_ns += cell.own_ns - peers_ns;
            own.worst = own.worst.max((cell.own_ns - peers_ns, cell.region));
            own.was_off_cpu |= cell.role == OFF_CPU;
            if cell.role != OFF_CPU {
                own.main = own.main.max((cell.own_ns, total_ns.unwrap_or(0)));
            }
        }
    }
    // A rank whose work is like no other's is still slow if it has more than any others do.
    for sample in (0..samples).filter(|_| same_work) {
        let others_ns =
            loads.iter().filter_map(|own| Some(own.get(sample)?.main.1)).max().unwrap_or(0);
        for own in loads.iter_mut().filter_map(|own| own.get_mut(sample)) {
            if own.total_ns > others_ns && others_ns > 0 && 2 * own.alone.0 > own.total_ns {
                (own.peers_ns, own.excess_ns) = (others_ns, own.total_ns - others_ns);
                (own.worst, own.main) = (own.alone, (0, others_ns));
            }
        }
    }
    for own in loads.iter_mut().flatten().filter(|_| same_work) {
        own.excess_ns = own.excess_ns.min(own.total_ns - own.main.1);
    }
    let mut loads: Vec<_> = (0..).map(RankId).zip(loads).collect();
    loads.retain(|(_, own)| own.iter().any(|load| load.peers_ns > 0));
    loads
}

/// One rank's loads, summed up.
struct Standing {
    own: SlowRank,
    /// Its mean share in the samples that lie within its scatter, which those with a stall do not.
    share: i64,
    /// The standard error of that.
    error: i64,
    /// Its lower quartile, and the median distance from its median.
    low: i64,
    swing: i64,
    /// What it loses a step on average in three quarters of the run, at least.
    often_ns: i64,
    /// Whether it was off its processor in three quarters of the run.
    is_throttled: bool,
}

impl Standing {
    fn of(rank: RankId, mut loads: Vec<Load>, samples_a_step: f64) -> Self {
        let samples = loads.len();
        let quarters = (0..4).map(|part| &loads[part * samples / 4..(part + 1) * samples / 4]);
        let off = quarters.clone().filter(|own| own.iter().any(|load| load.was_off_cpu));
        let is_throttled = off.count() >= 3;
        let often_ns = median(quarters.map(|own| mean(own.iter().map(|load| load.excess_ns))));
        loads.sort_by_key(Load::share);
        let (low, middle) = (loads[(samples - 1) / 4], loads[(samples - 1) / 2]);
        let swing =
            median(loads.iter().map(|load| (load.share() - middle.share()).abs())).unwrap_or(0);
        let reach = (loads[samples * 3 / 4].share() - low.share()).min(4 * swing) * 5 / 2;
        let within = middle.share() - reach..=middle.share() + reach;
        let shares: Vec<_> =
            loads.iter().map(Load::share).filter(|own| within.contains(own)).collect();
        let share = mean(shares.iter().copied());
        let squares: f64 = shares.iter().map(|own| ((own - share) as f64).powi(2)).sum();
        let error = (squares / (shares.len() * (shares.len() - 1).max(1)) as f64).sqrt() as i64;
        // The mean without the highest and lowest fifth, where stalls lie.
        let inner = &loads[samples / 5..samples - samples.div_ceil(5).min(samples - 1)];
        let a_step = |ns: i64| (ns as f64 * samples_a_step) as i64;
        let excess_ns = a_step(mean(inner.iter().map(|load| load.excess_ns)));
        let own = SlowRank { rank, region: middle.worst.1, excess_ns, steady: true };
        Self {
            own,
            is_throttled,
            share,
            error,
            low: low.share(),
            swing,
            often_ns: a_step(often_ns.unwrap_or(0)),
        }
    }
}

/// The mean of the two middle values, unless they are so far apart that half the ranks are slow.
fn middle(values: impl Iterator<Item = i64> + Clone) -> i64 {
    let (lower, upper) =
        (median(values.clone()).unwrap_or(0), -median(values.map(|ns| -ns)).unwrap_or(0));
    if upper - lower > lower / 2 { lower } else { lower.midpoint(upper) }
}

fn mean(values: impl ExactSizeIterator<Item = i64>) -> i64 {
    let count = values.len().max(1) as i64;
    values.sum::<i64>() / count
}

/// The ranks that are slow in three samples of four, and lose 1% of a step by it, slowest first.
/// Ranks that lose more than those, in bursts all through the run, come before them, and a
/// rank that loses a quarter of a step so while it is throttled counts even if there are none.
/// A step is worth `samples_a_step` samples.
pub(super) fn slow(loads: Loads, samples_a_step: f64, step_ns: i64) -> Vec<SlowRank> {
    let ranks: Vec<_> =
        loads.into_iter().map(|(rank, own)| Standing::of(rank, own, samples_a_step)).collect();
    // It must stand out from the other ranks, and from what chance makes of so few samples. A
    // clean run of any size should have such a rank once in some hundred times at most.
    let among =
        Norm::of(&ranks.iter().map(|own| own.share).collect::<Vec<_>>()).unwrap_or_default();
    let swing = median(ranks.iter().map(|own| own.swing)).unwrap_or(0);
    let error = median(ranks.iter().map(|own| own.error)).unwrap_or(0) as f64;
    let count = ranks.len() as f64;
    let by_chance = (error * (2. * (40. * count).ln() * (1. + 3. / count)).sqrt()) as i64;
    // Of few ranks, the scatter is itself much a matter of chance.
    let apart = if among.scatter_ns as f64 > 8. * error { among.scatter_ns } else { 0 };
    let least = among.usual_ns + apart.max(by_chance).max(SLOW_SHARE);
    let is_steady = |it: &Standing| {
        it.share >= least
            && it.low + swing.max(it.swing / 2) >= it.share / 4
            && it.own.excess_ns > step_ns / 100
    };
    let most_ns = ranks.iter().filter(|it| is_steady(it)).map(|it| it.own.excess_ns).max();
    let leads = |it: &Standing| {
        let outweighs = most_ns.map(|ns| it.often_ns > ns + ns / 4);
        outweighs.unwrap_or(it.is_throttled && it.often_ns > step_ns / 4)
    };
    let listed = |it: &Standing| match leads(it) {
        true => Some(SlowRank { excess_ns: it.often_ns, steady: is_steady(it), ..it.own }),
        false => is_steady(it).then_some(it.own),
    };
    let mut slow: Vec<_> = ranks.iter().filter_map(listed).collect();
    slow.sort_by_key(|own| Reverse(own.excess_ns));
    slow
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The slow ranks of 60 steps of 10 ms, in which work scatters evenly by up to 30% either way.
    fn slow_ranks(ranks: u32, seed: u64, added_us: impl Fn(u32, usize) -> i64) -> Vec<(u32, bool)> {
        let mut state = seed;
        let mut cell = |(sample, rank)| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            let own_ns = (7_000 + (state >> 33) as i64 % 6_000 + added_us(rank, sample)) * 1_000;
            Cell {
                sample,
                role: 0,
                region: RegionId(0),
                rank: RankId(rank),
                own_ns,
                pace_ns: own_ns,
            }
        };
        let cells = (0..60).flat_map(|sample| (0..ranks).map(move |rank| (sample, rank)));
        let found = slow(compare(cells.map(&mut cell).collect(), 60, true), 1., 10_000_000);
        found.iter().map(|own| (own.rank.0, own.steady)).collect()
    }

    #[test]
    fn a_rank_that_is_a_tenth_slower_mostly_shows_through_three_tenths_of_scatter() {
        for ranks in [4, 16, 128] {
            let count = |added_us, wanted: &[_]| {
                let found = |&seed: &u64| {
                    slow_ranks(ranks, seed, |rank, _| added_us * i64::from(rank == 1))
                };
                (0..200).filter(|seed| found(seed) == wanted).count()
            };
            let (named, clean) = (count(1_000, &[(1, true)]), count(0, &[]));
            println!("{ranks} ranks: named in {named} of 200, and {clean} clean runs name nobody");
            assert!(named > 100 && clean >= 194);
        }
    }

    #[test]
    fn a_rank_that_loses_more_in_bursts_comes_before_one_that_is_always_slow() {
        let bursts_us = |rank, step| 90_000 * i64::from(rank == 2 && step % 7 == 0);
        assert_eq!(slow_ranks(8, 1, bursts_us), []);
        let both =
            slow_ranks(8, 1, |rank, step| bursts_us(rank, step) + 4_000 * i64::from(rank == 5));
        assert_eq!(both, [(2, false), (5, true)]);
    }
}
