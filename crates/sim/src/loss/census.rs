//! What each rank does in all, whatever its steps. It says who is whose peer.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use ripplecast_tile::{RegionId, ShardId, WorkKind};
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::column::{Amount, Column, TimeKind};
use super::sinks::{EachPiece, WithDivided, read_into};
use super::stats::kept_level;
use super::thresholds::USUAL_PARTS;
use crate::SimError;
use crate::work::{self, Piece, WorkSource};

pub(super) const LONGEST_KEPT: usize = 5;
/// A rank's pieces are divided into up to so many runs of one length.
const MOST_RUNS: usize = 32;

/// One rank's pieces in one column.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Pieces {
    pub amount: Amount,
    squares: u128,
    /// Descending.
    pub longest_ns: [i64; LONGEST_KEPT],
    /// The longest of each run of pieces, in order. A run has two to the power of `run_bits`.
    pub peaks_ns: Vec<i64>,
    /// The sum of each of those runs.
    pub runs: Vec<Amount>,
    run_bits: u32,
}

impl Pieces {
    /// Without squares and peaks.
    pub fn new(amount: Amount, longest_ns: [i64; LONGEST_KEPT]) -> Self {
        Self { amount, longest_ns, ..Self::default() }
    }

    fn rank(&mut self, mut ns: i64) {
        if ns > self.longest_ns[LONGEST_KEPT - 1] {
            for known in &mut self.longest_ns {
                (*known, ns) = (ns.max(*known), ns.min(*known));
            }
        }
    }

    fn join_runs(&mut self) {
        self.peaks_ns =
            self.peaks_ns.chunks(2).map(|pair| pair[0].max(pair[pair.len() - 1])).collect();
        self.runs = self.runs.chunks(2).map(|pair| pair.iter().copied().sum()).collect();
        self.run_bits += 1;
    }

    /// The lowest that the longest pieces stay for an eighth of the time, if there are enough to tell.
    pub fn usual_peak_ns(&self) -> Option<f64> {
        let peaks = Vec::from_iter(self.peaks_ns.iter().map(|&ns| ns as f64));
        (self.amount.pieces >= MOST_RUNS as u64 / 2).then(|| {
            // Short pieces that come between long ones all along, as from a rank's own node, are no level.
            let eighths = peaks.windows(peaks.len().div_ceil(USUAL_PARTS));
            let highest = eighths.map(|eighth| eighth.iter().copied().fold(0., f64::max));
            highest.fold(f64::MAX, f64::min).max(kept_level(&peaks, 0.5))
        })
    }

    fn add(&mut self, ns: i64) {
        if self.amount.pieces >> self.run_bits == MOST_RUNS as u64 {
            self.join_runs();
        }
        let run = (self.amount.pieces >> self.run_bits) as usize;
        if run == self.runs.len() {
            self.peaks_ns.push(ns);
            self.runs.push(Amount::default());
        }
        self.peaks_ns[run] = ns.max(self.peaks_ns[run]);
        self.runs[run] += Amount { ns, pieces: 1 };
        self.amount += Amount { ns, pieces: 1 };
        self.squares += u128::from(ns.unsigned_abs()).pow(2);
        self.rank(ns);
    }

    fn merge(&mut self, other: &Self) {
        self.amount += other.amount;
        self.squares += other.squares;
        self.peaks_ns.extend(&other.peaks_ns);
        self.runs.extend(&other.runs);
        other.longest_ns.iter().for_each(|&ns| self.rank(ns));
    }

    /// How many of the longest may be delays without moving what is ordinary.
    fn spared(&self) -> usize {
        let count = self.amount.pieces as usize;
        (count / USUAL_PARTS).clamp(1, LONGEST_KEPT - 1).min(count.saturating_sub(1))
    }

    /// The longest piece, the mean one and their standard deviation, all without a few of the longest.
    pub fn ordinary_ns(&self) -> [f64; 3] {
        let spared = &self.longest_ns[..self.spared()];
        let count = (self.amount.pieces - spared.len() as u64).max(1) as f64;
        let mean_ns = (self.amount.ns - spared.iter().sum::<i64>()) as f64 / count;
        let squares = spared.iter().map(|ns| u128::from(ns.unsigned_abs()).pow(2)).sum::<u128>();
        let variance = self.squares.saturating_sub(squares) as f64 / count - mean_ns * mean_ns;
        [self.longest_ns[spared.len()] as f64, mean_ns, variance.max(0.).sqrt()]
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Profile {
    pub columns: BTreeMap<Column, Pieces>,
    /// The windows that begin in a pause between its polls.
    pub paused: Vec<Range<u32>>,
    pub collectives: u64,
    /// Its point-to-point calls, without polls.
    pub messages: u64,
    /// By region, the part of its calls' time that is in tests and probes.
    pub polls_ns: BTreeMap<RegionId, i64>,
}

impl Profile {
    pub fn compute(&self) -> impl Iterator<Item = (&Column, &Pieces)> + Clone {
        self.columns.iter().filter(|(column, _)| column.kind == TimeKind::Compute)
    }

    pub fn compute_ns(&self) -> i64 {
        self.compute().map(|(_, pieces)| pieces.amount.ns).sum()
    }

    /// The region in which it computes most, and its pieces there.
    pub fn tasks(&self) -> (Option<RegionId>, u64) {
        let main = self.compute().max_by_key(|(_, pieces)| pieces.amount.ns);
        main.map_or((None, 0), |(column, pieces)| (Some(column.region), pieces.amount.pieces))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Census(pub BTreeMap<RankId, Profile>);

impl Census {
    pub fn read(source: &WorkSource<'_>, place: (ShardId, Range<u32>)) -> Result<Self, SimError> {
        let ranks = &source.plan().shards[place.0.index()].ranks;
        let mut tracks = vec![(FxHashMap::<Column, Pieces>::default(), [0; 2]); ranks.len()];
        let mut polls_ns = vec![BTreeMap::<RegionId, i64>::new(); ranks.len()];
        let take = |column: Column, Piece { track, class, ns, .. }| {
            if (column.kind, class.kind) == (TimeKind::Calls, WorkKind::Poll) {
                *polls_ns[track].entry(column.region).or_default() += ns;
            }
            let (columns, [collectives, messages]) = &mut tracks[track];
            columns.entry(column).or_default().add(ns);
            if column.kind == TimeKind::Calls {
                *collectives += u64::from(class.kind == WorkKind::Collective);
                *messages += u64::from(class.kind == WorkKind::PointToPoint);
            }
        };
        let sink = WithDivided(EachPiece(take), Vec::new());
        let divided = read_into(source, place, work::Pieces::Whole, sink)?.1;
        let profiles = tracks.into_iter().zip(polls_ns);
        let profiles = profiles.map(|((columns, [collectives, messages]), polls_ns)| Profile {
            columns: columns.into_iter().collect(),
            collectives,
            messages,
            polls_ns,
            paused: Vec::new(),
        });
        let mut profiles = Vec::from_iter(profiles);
        divided.into_iter().for_each(|(pause, windows)| profiles[pause.track].paused.push(windows));
        Ok(Self(ranks.iter().copied().zip(profiles).collect()))
    }

    pub fn merge(&mut self, other: Self) {
        for (rank, later) in other.0 {
            let profile = match self.0.entry(rank) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(place) => {
                    place.insert(later);
                    continue;
                }
            };
            for (column, pieces) in &later.columns {
                profile.columns.entry(*column).or_default().merge(pieces);
            }
            profile.paused.extend(later.paused);
            profile.collectives += later.collectives;
            profile.messages += later.messages;
            for (region, ns) in later.polls_ns {
                *profile.polls_ns.entry(region).or_default() += ns;
            }
        }
    }
}
