//! How much each rank computes beside its peers in some samples of a run, and who is slow in all.
//!
//! Ranks are compared region by region, so a rank with a role of its own is not slow for that.

use std::cmp::Reverse;

use rayon::prelude::*;
use ripplecast_tile::RegionId;
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;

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
    /// Its time in its largest region, and the middle total of the ranks that have that region.
    main: (i64, i64),
}

impl Load {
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
    /// In a usual step.
    pub excess_ns: i64,
}

/// With `same_work`, each rank does as much in a sample as its peers. It is then no slower than its
/// total says, in whatever regions that lies.
pub(super) fn compare(mut cells: Vec<Cell>, samples: usize, same_work: bool) -> Loads {
    cells.par_sort_unstable();
    let mut loads = FxHashMap::<RankId, Vec<Load>>::default();
    for cell in &cells {
        let own = loads.entry(cell.rank).or_insert_with(|| vec![Load::default(); samples]);
        own[cell.sample].total_ns += cell.own_ns;
    }
    let key = |cell: &Cell| (cell.sample, cell.role, cell.region);
    for alike in cells.chunk_by(|a, b| key(a) == key(b)) {
        let pace_ns = match alike {
            [Cell { role: OFF_CPU, .. }, ..] => 0,
            [_] => continue,
            [a, b] if a.pace_ns.max(b.pace_ns) > OTHER_JOB * a.pace_ns.min(b.pace_ns) => continue,
            _ => median(alike.iter().map(|cell| cell.pace_ns)).unwrap_or(0),
        };
        let total_ns = median(alike.iter().map(|cell| loads[&cell.rank][cell.sample].total_ns));
        for cell in alike {
            let peers_ns =
                (cell.own_ns as f64 / cell.pace_ns.max(1) as f64 * pace_ns as f64) as i64;
            let own = &mut loads.get_mut(&cell.rank).expect("it has a total")[cell.sample];
            own.peers_ns += peers_ns;
            own.excess_ns += cell.own_ns - peers_ns;
            own.worst = own.worst.max((cell.own_ns - peers_ns, cell.region));
            if cell.role != OFF_CPU {
                own.main = own.main.max((cell.own_ns, total_ns.unwrap_or(0)));
            }
        }
    }
    for own in loads.values_mut().flatten().filter(|_| same_work) {
        own.excess_ns = own.excess_ns.min(own.total_ns - own.main.1);
    }
    let mut loads: Vec<_> = loads.into_iter().collect();
    loads.retain(|(_, own)| own.iter().any(|load| load.peers_ns > 0));
    loads.sort_unstable_by_key(|&(rank, _)| rank);
    loads
}

/// The ranks that are slow in three samples of four, and lose 1% of a step by it, slowest first.
/// A step is worth `samples_a_step` samples.
pub(super) fn slow(loads: Loads, samples_a_step: f64, step_ns: i64) -> Vec<SlowRank> {
    let samples = loads.first().map_or(1, |(_, own)| own.len());
    let (mut ranks, mut swings) = (Vec::new(), Vec::new());
    for (rank, mut loads) in loads {
        loads.sort_by_key(Load::share);
        let (low, middle) = (loads[(samples - 1) / 4], loads[(samples - 1) / 2]);
        swings.extend(median(loads.iter().map(|load| (load.share() - middle.share()).abs())));
        // The mean without the highest and lowest fifth, where stalls lie.
        let inner = &loads[samples / 5..samples - samples.div_ceil(5).min(samples - 1)];
        let mean = |of: fn(&Load) -> i64| inner.iter().map(of).sum::<i64>() / inner.len() as i64;
        let excess_ns = (mean(|load| load.excess_ns) as f64 * samples_a_step) as i64;
        ranks.push((
            SlowRank { rank, region: middle.worst.1, excess_ns },
            mean(Load::share),
            low.share(),
        ));
    }
    // It must stand out from the other ranks, and from what chance makes of so few samples.
    let among = Norm::of(&ranks.iter().map(|own| own.1).collect::<Vec<_>>()).unwrap_or_default();
    let swing = median(swings).unwrap_or(0);
    let by_chance = (6. * swing as f64 / (samples as f64).sqrt()) as i64;
    let least = among.usual_ns + among.scatter_ns.max(by_chance).max(SLOW_SHARE);
    ranks.retain(|&(own, share, low)| {
        share >= least && low + swing >= share / 4 && own.excess_ns > step_ns / 100
    });
    ranks.sort_by_key(|(own, ..)| Reverse(own.excess_ns));
    ranks.into_iter().map(|(own, ..)| own).collect()
}
