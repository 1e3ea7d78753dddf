//! Ranks that have too few steps to compare, or that work in a task farm, go piece by piece.
//!
//! A piece is a delay if it is far longer than the longest that the rank's peers have, or without peers
//! than its own ordinary ones. A server beside ranks that step is also held to its own other pieces, since
//! all servers may turn slow together. The rest of the rank's time gives its level.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_tile::{GraphPlan, Phase, ShardId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::census::{Census, Pieces};
use super::column::{Amount, Column, TimeKind};
use super::delays::{Found, Sums, least_outside_ns};
use super::entries::{Delay, Trim};
use super::peers::PeerGroup;
use super::sinks::{EachPiece, read_into};
use super::stats::{median, quiet_scatter, usual_level};
use super::thresholds::{
    DEVIATIONS, FEWEST, LEAST_NS, LEAST_SHARE, LONG_PIECE, RUN_PARTS, SPIKE, USUAL_PARTS, WIDE_GAP,
};
use crate::SimError;
use crate::work::{self, Piece, WorkSource};

/// The length over which a piece is a delay, and that of an ordinary one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Bar {
    over_ns: i64,
    to_ns: i64,
    /// Once the delays are known, the mean of the other pieces replaces that, unless it is less than this.
    least_mean_ns: i64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Bars(BTreeMap<(RankId, Column), Bar>);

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

fn bar(kind: TimeKind, pieces: &Pieces, peers: Option<&[f64; 2]>, are_tasks: bool) -> Option<Bar> {
    let [common_ns, mean_ns, deviation_ns] = pieces.ordinary_ns();
    let count = pieces.amount.pieces as usize;
    let (longest_ns, mean_ns) = match peers {
        _ if kind.is_away() => return Some(Bar { over_ns: 0, to_ns: 0, least_mean_ns: i64::MAX }),
        _ if kind == TimeKind::Polling => return None,
        // A slower network is slow for all peers.
        _ if kind.is_call()
            && let Some(peak_ns) = pieces.usual_peak_ns() =>
        {
            return Some(Bar {
                over_ns: 2 * peak_ns as i64,
                to_ns: peak_ns as i64,
                least_mean_ns: i64::MAX,
            });
        }
        // A slow rank's pieces are all longer. If its longest are out of proportion, they raised its mean.
        Some(&[longest_ns, peers_ns])
            if count >= FEWEST && common_ns * peers_ns <= LONG_PIECE * longest_ns * mean_ns =>
        {
            (longest_ns * (mean_ns / peers_ns.max(1.)).max(1.), mean_ns)
        }
        Some(&[longest_ns, _]) if count < FEWEST && !are_tasks => (longest_ns, longest_ns),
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
    let is_mean = SPIKE * mean_ns > longest_ns;
    let to_ns = if is_mean { mean_ns } else { longest_ns };
    Some(Bar {
        over_ns: over_ns as i64,
        to_ns: to_ns as i64,
        least_mean_ns: if is_mean { 0 } else { i64::MAX },
    })
}

/// Whether the marked runs of pieces come in spells at about one distance, from the start to the end.
pub(super) fn is_rhythm(marks: &[bool], are_single: bool) -> bool {
    let starts =
        Vec::from_iter((0..marks.len()).filter(|&at| marks[at] && (at == 0 || !marks[at - 1])));
    let [first, _, .., last] = starts[..] else { return false };
    let distances = starts.windows(2).map(|pair| pair[1] - pair[0]);
    let least = distances.clone().fold(usize::MAX, usize::min);
    distances
        .chain([first, marks.len() - last])
        .all(|it| it <= if are_single { least } else { 2 * least + 1 })
}

/// From the lowest level that a rank's longest pieces keep. `None` if they keep it all along, but for a
/// rhythm. Outside all regions, the first and the last may be start-up and shut-down.
fn bar_in_time(plan: &GraphPlan, Column { region, kind }: Column, pieces: &Pieces) -> Option<Bar> {
    let (lasting, single) = match kind {
        TimeKind::Compute => (WIDE_GAP, LONG_PIECE),
        TimeKind::Files => (kind.least_share().max(WIDE_GAP), SPIKE),
        _ => return None,
    };
    let peaks = Vec::from_iter(pieces.peaks_ns.iter().map(|&ns| ns.max(1) as f64));
    if peaks.len() < FEWEST {
        return None;
    }
    let reach = (DEVIATIONS * quiet_scatter(&peaks)).clamp(lasting, SPIKE - 1.);
    let over = |ns: f64| Vec::from_iter(peaks.iter().map(|&peak| peak > ns));
    let mut usual_ns = usual_level(&peaks, reach);
    if is_rhythm(&over(usual_ns * (1. + reach)), peaks.len() as u64 == pieces.amount.pieces) {
        let heavy = peaks.iter().copied().filter(|&peak| peak > usual_ns * (1. + reach));
        usual_ns = usual_level(&Vec::from_iter(heavy), reach);
    }
    let lasts = over(usual_ns * (1. + reach)).windows(FEWEST).any(|marks| !marks.contains(&false));
    let over_ns = usual_ns * if lasts { 1. + reach } else { single.max(1. + reach) };
    let least_mean_ns = (usual_ns / (1. + reach)) as i64;
    let ends = usize::from(plan.regions[region.index()].path.is_empty());
    over(over_ns)[ends..peaks.len() - ends].contains(&true).then_some(Bar {
        over_ns: over_ns as i64,
        to_ns: usual_ns as i64,
        least_mean_ns,
    })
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
        let are_servers = unstepped.len() < groups.len();
        for peers in unstepped {
            let of_peers = middles(census, peers.ranks.iter(), peers.master.is_some());
            for &rank in &peers.ranks {
                for (column, pieces) in &census.0[&rank].columns {
                    // A stall may have left a rank no time for its steps, and so without peers.
                    let is_lost = pieces.amount.pieces < FEWEST as u64
                        && 2 * pieces.longest_ns[0] > least_ns * RUN_PARTS;
                    let middle = of_peers.get(column).or(of_job.get(column).filter(|_| is_lost));
                    let both = [
                        bar(column.kind, pieces, middle, peers.master.is_some()),
                        are_servers.then(|| bar_in_time(plan, *column, pieces)).flatten(),
                    ];
                    if let Some(bar) = both.into_iter().flatten().min_by_key(|it| it.over_ns) {
                        // Slight delays count where there are enough pieces for them to add up.
                        let runs = (pieces.amount.pieces as i64 / USUAL_PARTS as i64).max(1);
                        let over_ns = bar.over_ns.max(bar.to_ns + (least_ns / runs).max(LEAST_NS));
                        let is_passed = pieces.longest_ns[0] > over_ns;
                        bars.0
                            .extend(is_passed.then_some(((rank, *column), Bar { over_ns, ..bar })));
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

    /// One delay for each piece that is over its bar. Its trim has the parts of it that a replay can cut.
    pub fn read(
        &self,
        source: &WorkSource<'_>,
        place: (ShardId, Range<u32>),
    ) -> Result<Found, SimError> {
        let (ranks, mut found) = (&source.plan().shards[place.0.index()].ranks, Found::default());
        let take = |column, Piece { track, window, phase, ns, .. }| {
            let rank = ranks[track];
            let bar = if ns > LEAST_NS { self.0.get(&(rank, column)) } else { None };
            if let Some(&Bar { over_ns, to_ns, .. }) = bar.filter(|bar| ns > bar.over_ns) {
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
                    trim: Some(Trim { over_ns, to_ns, long: Amount::default() }),
                    level_ns: 0,
                    cells: Box::default(),
                });
            }
        };
        read_into(source, place.clone(), work::Pieces::Whole, EachPiece(take))?;
        let trims = found.delays.iter_mut().filter_map(|delay| {
            Some(((delay.rank, delay.column, delay.phase), delay.trim.as_mut()?))
        });
        let mut trims = BTreeMap::from_iter(trims);
        let Some(least_ns) = trims.values().map(|trim| trim.over_ns).min() else {
            return Ok(found);
        };
        let take = |column, Piece { track, phase, ns, .. }| {
            if ns > least_ns
                && let Some(trim) = trims.get_mut(&(ranks[track], column, phase))
                && ns > trim.over_ns
            {
                trim.long += Amount { ns, pieces: 1 };
            }
        };
        read_into(source, place, work::Pieces::AsReplayed, EachPiece(take))?;
        Ok(found)
    }
}

fn long_pieces<'a>(
    delays: impl IntoIterator<Item = &'a Delay>,
) -> BTreeMap<(RankId, Column), Amount> {
    let mut long = BTreeMap::<_, Amount>::new();
    for delay in delays {
        *long.entry((delay.rank, delay.column)).or_default() += delay.spent;
    }
    long
}

/// Joins the long pieces of each phase into one delay, and adds the sums of what is left.
pub(super) fn finish(
    groups: &[PeerGroup],
    (census, bars): (&Census, &Bars),
    pieces: Found,
) -> Found {
    let mut joined = BTreeMap::<(RankId, Column, Phase), Delay>::new();
    for piece in pieces.delays {
        let Some(delay) = joined.get_mut(&(piece.rank, piece.column, piece.phase)) else {
            joined.insert((piece.rank, piece.column, piece.phase), piece);
            continue;
        };
        delay.spent += piece.spent;
        delay.reference += piece.reference;
        delay.excess_ns += piece.excess_ns;
        if let (Some(trim), Some(more)) = (&mut delay.trim, piece.trim) {
            trim.long += more.long;
        }
        if piece.longest_ns > delay.longest_ns {
            (delay.longest_ns, delay.window) = (piece.longest_ns, piece.window);
        }
    }
    let long = long_pieces(joined.values());
    let delays = joined.into_values().filter_map(|mut delay| {
        let (key, all) =
            ((delay.rank, delay.column), census.0[&delay.rank].columns[&delay.column].amount);
        let others = all - long[&key];
        if others.piece_ns() as i64 >= bars.0[&key].least_mean_ns && others.pieces >= FEWEST as u64
        {
            let mean_ns = others.piece_ns() as i64 * delay.spent.pieces as i64;
            delay.reference.ns = delay.reference.ns.min(mean_ns);
            delay.excess_ns = delay.spent.ns - delay.reference.ns;
        }
        let Trim { over_ns, long, .. } = delay.trim.filter(|trim| trim.long.pieces > 0)?;
        let to_ns = (long.ns - delay.excess_ns).max(0) / long.pieces as i64;
        let trim = Some(Trim { over_ns, to_ns, long });
        Some(Delay { excess_ns: delay.excess_ns.min(long.ns), trim, ..delay })
    });
    let mut found = Found { delays: delays.collect(), ..Found::default() };
    let long = long_pieces(&found.delays);
    for peers in groups.iter().filter(|peers| !peers.has_steps) {
        let mut columns = BTreeMap::<Column, Vec<(RankId, &Pieces, Amount)>>::new();
        for &rank in &peers.ranks {
            found.paused.extend(census.0[&rank].paused.iter().map(|it| (rank, it.clone())));
            for (&column, pieces) in &census.0[&rank].columns {
                let left = pieces.amount - long.get(&(rank, column)).copied().unwrap_or_default();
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
                    let is_chance =
                        goes_by_pieces && (spent.ns as f64 - expected_ns).abs() < chance_ns;
                    sums.spent = spent;
                    sums.reference = Amount { ns: by_pieces_ns as i64, pieces: spent.pieces };
                    sums.expected_ns = if is_chance { spent.ns } else { expected_ns as i64 };
                    if peers.master.is_some() {
                        // Which tasks a worker gets is chance.
                        let excess_ns = u128::from(spent.ns.abs_diff(sums.expected_ns));
                        sums.squares = excess_ns.pow(2) + (chance_ns / DEVIATIONS).powi(2) as u128;
                    }
                }
                found.sums.insert((rank, column), sums);
            }
        }
    }
    found
}
