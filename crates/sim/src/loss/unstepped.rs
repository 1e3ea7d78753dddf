//! Ranks that have too few steps to compare, or that work in a task farm, go piece by piece.
//!
//! A piece is a delay if it is far longer than the longest that the rank's peers have, or without peers
//! than its own ordinary ones. The rest of the rank's time gives its level.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_tile::{GraphPlan, Phase, ShardId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::cells::{EachPiece, read_into};
use super::census::{Census, Pieces};
use super::column::{Amount, Column, TimeKind};
use super::delays::{Found, Sums, least_outside_ns};
use super::entries::{Delay, Trim};
use super::peers::PeerGroup;
use super::stats::median;
use super::thresholds::{
    DEVIATIONS, FEWEST, LEAST_NS, LEAST_SHARE, LONG_PIECE, RUN_PARTS, SPIKE, USUAL_PARTS,
};
use crate::SimError;
use crate::work::{Piece, WorkSource};

/// For each rank and column: the length over which a piece is a delay, and an ordinary one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Bars(BTreeMap<(RankId, Column), [i64; 2]>);

/// The medians of some ranks' longest pieces and mean ordinary ones, by column.
fn middles<'a>(
    census: &Census,
    ranks: impl Iterator<Item = &'a RankId>,
    are_tasks: bool,
) -> BTreeMap<Column, [f64; 2]> {
    let mut columns = BTreeMap::<Column, Vec<&Pieces>>::new();
    for (column, pieces) in ranks.flat_map(|rank| &census.0[rank].columns) {
        columns.entry(*column).or_default().push(pieces);
    }
    columns.retain(|_, all| all.len() > 1);
    let middle = |all: &[&Pieces]| {
        let longest_ns = median(all.iter().map(|pieces| pieces.longest_ns[0] as f64));
        let [common_ns, mean_ns] =
            [0, 1].map(|at| median(all.iter().map(|it| it.ordinary_ns()[at])));
        // Most of a few workers may have had a stall.
        [if are_tasks { longest_ns.min(2. * common_ns - mean_ns) } else { longest_ns }, mean_ns]
    };
    columns.into_iter().map(|(column, all)| (column, middle(&all))).collect()
}

fn bar(kind: TimeKind, pieces: &Pieces, peers: Option<&[f64; 2]>) -> Option<[f64; 2]> {
    let [common_ns, mean_ns, deviation_ns] = pieces.ordinary_ns();
    let count = pieces.amount.pieces as usize;
    let (longest_ns, mean_ns) = match peers {
        _ if kind.is_away() => return Some([0., 0.]),
        _ if kind == TimeKind::Polling => return None,
        // A slower network is slow for all peers.
        _ if kind.is_call()
            && let Some(peak_ns) = pieces.usual_peak_ns() =>
        {
            return Some([2. * peak_ns, peak_ns]);
        }
        // A slow rank's pieces are all longer. If its longest are out of proportion, they raised its mean.
        Some(&[longest_ns, peers_ns])
            if count >= FEWEST && common_ns * peers_ns <= LONG_PIECE * longest_ns * mean_ns =>
        {
            (longest_ns * (mean_ns / peers_ns.max(1.)).max(1.), mean_ns)
        }
        Some(&[longest_ns, _]) if count < FEWEST => (longest_ns, longest_ns),
        Some(&middle) => middle.into(),
        None if count >= FEWEST => (common_ns, mean_ns),
        None => return None,
    };
    let reach_ns = (longest_ns - mean_ns).max(deviation_ns).max(LEAST_SHARE * mean_ns);
    let over_ns = match kind {
        TimeKind::Compute if count >= USUAL_PARTS => {
            (LONG_PIECE * longest_ns).min(longest_ns + 2. * reach_ns)
        }
        TimeKind::Compute => LONG_PIECE * longest_ns,
        _ => SPIKE * longest_ns,
    };
    Some([over_ns, if SPIKE * mean_ns > longest_ns { mean_ns } else { longest_ns }])
}

impl Bars {
    /// The census must be of the whole run for the ranks without steps.
    pub fn new(plan: &GraphPlan, groups: &[PeerGroup], census: &Census) -> Self {
        let (mut bars, least_ns) = (Self::default(), least_outside_ns(plan).max(LEAST_NS));
        let unstepped = Vec::from_iter(groups.iter().filter(|peers| !peers.has_steps));
        if unstepped.is_empty() {
            return bars;
        }
        let of_job = middles(census, census.0.keys(), false);
        for peers in unstepped {
            let of_peers = middles(census, peers.ranks.iter(), peers.master.is_some());
            for &rank in &peers.ranks {
                for (column, pieces) in &census.0[&rank].columns {
                    // A stall may have left a rank no time for its steps, and so without peers.
                    let is_lost = pieces.amount.pieces < FEWEST as u64
                        && 2 * pieces.longest_ns[0] > least_ns * RUN_PARTS;
                    let middle = of_peers.get(column).or(of_job.get(column).filter(|_| is_lost));
                    if let Some([over_ns, to_ns]) = bar(column.kind, pieces, middle) {
                        // Slight delays count where there are enough pieces for them to add up.
                        let runs = (pieces.amount.pieces as i64 / USUAL_PARTS as i64).max(1);
                        let over_ns =
                            (over_ns as i64).max(to_ns as i64 + (least_ns / runs).max(LEAST_NS));
                        let is_passed = pieces.longest_ns[0] > over_ns;
                        bars.0.extend(
                            is_passed.then_some(((rank, *column), [over_ns, to_ns as i64])),
                        );
                    }
                }
            }
        }
        bars
    }

    pub fn has_rank(&self, rank: RankId) -> bool {
        let first = Column { region: Default::default(), kind: TimeKind::Compute };
        self.0.range((rank, first)..).next().is_some_and(|(key, _)| key.0 == rank)
    }

    /// One delay for each piece that is over its bar.
    pub fn read(
        &self,
        source: &WorkSource<'_>,
        place: (ShardId, Range<u32>),
    ) -> Result<Found, SimError> {
        let (ranks, mut found) = (&source.plan().shards[place.0.index()].ranks, Found::default());
        let take = |column, Piece { track, window, phase, ns, .. }| {
            let rank = ranks[track];
            let bar = if ns > LEAST_NS { self.0.get(&(rank, column)) } else { None };
            if let Some(&[over_ns, to_ns]) = bar.filter(|bar| ns > bar[0]) {
                found.delays.push(Delay {
                    rank,
                    column,
                    phases: phase..=phase,
                    spent: Amount { ns, pieces: 1 },
                    reference: Amount { ns: to_ns, pieces: 1 },
                    excess_ns: ns - to_ns,
                    longest_ns: ns,
                    phase,
                    window,
                    trim: Some(Trim { over_ns, to_ns, cut_ns: ns - to_ns }),
                });
            }
        };
        read_into(source, place, EachPiece(take))?;
        Ok(found)
    }
}

/// Joins the long pieces of each phase into one delay, and adds the sums of what is left.
pub(super) fn finish(groups: &[PeerGroup], census: &Census, pieces: Found) -> Found {
    let mut joined = BTreeMap::<(RankId, Column, Phase), Delay>::new();
    let mut long = BTreeMap::<(RankId, Column), Amount>::new();
    for piece in pieces.delays {
        *long.entry((piece.rank, piece.column)).or_default() += piece.spent;
        let Some(delay) = joined.get_mut(&(piece.rank, piece.column, piece.phase)) else {
            joined.insert((piece.rank, piece.column, piece.phase), piece);
            continue;
        };
        delay.spent += piece.spent;
        delay.reference += piece.reference;
        delay.excess_ns += piece.excess_ns;
        delay.trim = delay.trim.map(|trim| Trim { cut_ns: delay.excess_ns, ..trim });
        if piece.longest_ns > delay.longest_ns {
            (delay.longest_ns, delay.window) = (piece.longest_ns, piece.window);
        }
    }
    let mut found = Found { delays: joined.into_values().collect(), ..Found::default() };
    for peers in groups.iter().filter(|peers| !peers.has_steps) {
        let mut columns = BTreeMap::<Column, Vec<(RankId, &Pieces, Amount)>>::new();
        for &rank in &peers.ranks {
            for (&column, pieces) in &census.0[&rank].columns {
                let (all, long) =
                    (pieces.amount, long.get(&(rank, column)).copied().unwrap_or_default());
                let left = Amount { ns: all.ns - long.ns, pieces: all.pieces - long.pieces };
                columns.entry(column).or_default().push((rank, pieces, left));
            }
        }
        for (column, ranks) in columns {
            let middle = |of: fn(Amount) -> f64| median(ranks.iter().map(|rank| of(rank.2)));
            let (peers_ns, piece_ns) = (middle(|left| left.ns as f64), middle(Amount::piece_ns));
            let deviation_ns = median(ranks.iter().map(|rank| rank.1.ordinary_ns()[2]));
            for &(rank, pieces, spent) in &ranks {
                let mut sums = Sums { all: pieces.amount, ..Sums::default() };
                if ranks.len() > 1 {
                    let by_pieces_ns = piece_ns * spent.pieces as f64;
                    // A farm's slow worker takes fewer tasks, and as long as the others in all.
                    let goes_by_pieces = peers.master.is_some() || column.kind == TimeKind::Polling;
                    let expected_ns =
                        if goes_by_pieces { by_pieces_ns } else { by_pieces_ns.max(peers_ns) };
                    let chance_ns = DEVIATIONS * deviation_ns * (spent.pieces as f64).sqrt();
                    let is_chance = goes_by_pieces && spent.ns as f64 - expected_ns < chance_ns;
                    sums.spent = spent;
                    sums.reference = Amount { ns: expected_ns as i64, pieces: spent.pieces };
                    sums.expected_ns = if is_chance { spent.ns } else { expected_ns as i64 };
                }
                found.sums.insert((rank, column), sums);
            }
        }
    }
    found
}
