//! The first reference: the median peer's cell, in each column and row.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_tile::{GraphPlan, StepGroup};
use serde::{Deserialize, Serialize};

use super::cells::{Cell, Row};
use super::column::{Amount, Column, TimeKind};
use super::peers::PeerGroup;
use super::runners::Runners;
use super::thresholds::{FEWEST, RARE_STEPS};
use crate::work::lanes_where;

/// A group of peers by its index, and one of its columns.
pub(super) type SeriesKey = (u32, Column);

/// Each figure is a median by itself, over the peers that were in the region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Median {
    pub row: u32,
    pub ranks: u32,
    pub amount: Amount,
    /// The longest piece. For polling it is the mean one.
    pub piece_ns: i64,
    pub mean_ns: i64,
    /// The lower quartile.
    pub low_ns: i64,
    /// While fewer than two to this power of the peers change, by whatever, the median time moves by under half of
    /// the least share that counts.
    pub firmness: u8,
    /// Of compute, the ranks that were in the region.
    pub runners: Runners,
    /// Whether listening threads' messages cut some peers' blocks in two, so that more pieces are not more work.
    pub has_cut_pieces: bool,
}

impl Median {
    pub fn is_long_on_few(&self, peers: &PeerGroup) -> bool {
        2 * (self.ranks as usize) < peers.ranks.len()
            && self.amount.ns >= RARE_STEPS[0] * peers.step_ns
    }

    /// What a cell should take at this pace. More pieces are more work, as far as they are no longer.
    pub fn expected_ns(&self, kind: TimeKind, cell: &Cell) -> f64 {
        let (own, peers) = (cell.amount, self.amount);
        if kind == TimeKind::Polling {
            return self.piece_ns as f64 * own.pieces as f64;
        }
        if own.pieces <= peers.pieces || peers.pieces == 0 || self.has_cut_pieces {
            return peers.ns as f64;
        }
        if kind.is_call() {
            return peers.piece_ns() * own.pieces as f64;
        }
        let at_pace_ns = own.ns as f64 * self.piece_ns as f64 / cell.longest_ns.max(1) as f64;
        at_pace_ns.min(peers.piece_ns() * own.pieces as f64).max(peers.ns as f64)
    }

    /// The same for the lanes of a mask. The others hold anything.
    #[inline(always)]
    pub fn expected_in(&self, kind: TimeKind, cells: &Row, mask: Mask) -> [f64; LANES] {
        let mut all_ns = [self.amount.ns as f64; LANES];
        let pieces = if kind == TimeKind::Polling { 0 } else { self.amount.pieces as u32 };
        for lane in lanes_of(mask & lanes_where(|lane| cells.pieces[lane] > pieces)) {
            all_ns[lane] = self.expected_ns(kind, &cells.cell(self.row, lane));
        }
        all_ns
    }
}

/// By row, ascending.
pub(super) type Medians = BTreeMap<SeriesKey, Vec<Median>>;

/// The part of a series that lies in the steps of a group with so many.
pub(super) fn in_steps(series: &[Median], steps: usize) -> Range<usize> {
    let [first, end] = [1, steps as u32 + 1].map(|row| series.partition_point(|it| it.row < row));
    first..end
}

/// Whether a region runs in too few steps to have a usual length. The first and the last of found steps
/// may hold start-up and shut-down, whose work is no loss.
pub(super) fn is_rare(plan: &GraphPlan, group: &StepGroup, steps: &[Median]) -> bool {
    let is_at_an_end = |step: &Median| [1, group.steps.len()].contains(&(step.row as usize));
    steps.len() < FEWEST && !(plan.steps_are_found && steps.iter().any(is_at_an_end))
}

pub(super) fn may_be_rare(kind: TimeKind) -> bool {
    matches!(kind, TimeKind::Compute | TimeKind::Files)
}

/// Compute or file calls that a few peers have only once or twice are compared with the others, who have none.
pub(super) fn count_absent_peers(plan: &GraphPlan, groups: &[PeerGroup], medians: &mut Medians) {
    for (&(peers, _), series) in medians.iter_mut().filter(|it| may_be_rare(it.0.1.kind)) {
        let peers = &groups[peers as usize];
        let steps = in_steps(series, plan.groups[peers.group].steps.len());
        let group = &plan.groups[peers.group];
        let is_rare = is_rare(plan, group, &series[steps.clone()]);
        for median in
            series[steps].iter_mut().filter(|median| is_rare && median.is_long_on_few(peers))
        {
            *median =
                Median { row: median.row, ranks: peers.ranks.len() as u32, ..Median::default() };
        }
    }
}

pub(super) fn note_cut_pieces(plan: &GraphPlan, groups: &[PeerGroup], medians: &mut Medians) {
    let listens = |peers: &PeerGroup| {
        !plan.listened.is_empty()
            && peers.ranks.iter().any(|&it| plan.listened_by(it).compute_ns > 0)
    };
    let listen = Vec::from_iter(groups.iter().map(listens));
    for (&(peers, column), series) in medians {
        if column.kind == TimeKind::Compute && listen[peers as usize] {
            series.iter_mut().for_each(|median| median.has_cut_pieces = true);
        }
    }
}

/// The median in a row.
pub(super) fn median_in(series: &[Median], row: u32) -> Option<&Median> {
    // Most regions run in every step.
    let guess = row.wrapping_sub(series.first()?.row) as usize;
    let found = series.get(guess).filter(|median| median.row == row);
    found.or_else(|| Some(&series[series.binary_search_by_key(&row, |median| median.row).ok()?]))
}

/// Medians that go to many servers. They are packed once, passed on as they came, and unpacked where they are read.
#[derive(Debug, Default)]
pub(super) struct SharedMedians {
    plain: OnceLock<Medians>,
    packed: OnceLock<Bytes>,
}

impl SharedMedians {
    pub fn new(medians: Medians) -> Arc<Self> {
        Arc::new(Self { plain: medians.into(), packed: OnceLock::new() })
    }

    pub fn take(self: Arc<Self>) -> Medians {
        let only = Arc::try_unwrap(self);
        only.map_or_else(
            |shared| Medians::clone(&shared),
            |own| own.plain.into_inner().unwrap_or_default(),
        )
    }
}

impl std::ops::Deref for SharedMedians {
    type Target = Medians;

    fn deref(&self) -> &Medians {
        let unpack = |bytes: &Bytes| {
            let from = &mut postcard::Deserializer::from_bytes(bytes);
            packed_medians::deserialize(from).expect("this release packed them")
        };
        self.plain.get_or_init(|| self.packed.get().map(unpack).unwrap_or_default())
    }
}

impl Serialize for SharedMedians {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Packing<'a>(#[serde(with = "packed_medians")] &'a Medians);

        let pack = || {
            let packing = Packing(self.plain.get_or_init(Medians::new));
            postcard::to_stdvec(&packing).expect("they are plain data").into()
        };
        self.packed.get_or_init(pack).serialize(to)
    }
}

impl<'a> Deserialize<'a> for SharedMedians {
    fn deserialize<D: serde::Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        Ok(Self { plain: OnceLock::new(), packed: Bytes::deserialize(from)?.into() })
    }
}

/// Serialises medians figure by figure, in a few bytes each.
pub(super) mod packed_medians {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{Amount, Median, Medians, Runners, SeriesKey};
    use crate::loss::packing::numbers::Packed;
    use crate::loss::stats::{bucket, value};

    pub fn serialize<S: Serializer>(medians: &Medians, to: S) -> Result<S::Ok, S::Error> {
        let figures: [fn(&Median) -> i64; 12] = [
            |it| it.row.into(),
            |it| it.ranks.into(),
            |it| it.mean_ns,
            |it| it.runners.first.into(),
            |it| it.runners.end.into(),
            |it| it.runners.stride.into(),
            |it| it.has_cut_pieces.into(),
            |it| it.firmness.into(),
            |it| bucket(it.amount.ns).into(),
            |it| bucket(it.amount.pieces as i64).into(),
            |it| bucket(it.piece_ns).into(),
            |it| bucket(it.low_ns).into(),
        ];
        let packed = |series: &[Median]| figures.map(|of| Packed::new(series.iter().map(of)));
        to.collect_seq(medians.iter().map(|(key, series)| (key, packed(series))))
    }

    pub fn deserialize<'a, D: Deserializer<'a>, T: From<Medians>>(from: D) -> Result<T, D::Error> {
        let series = |(key, figures): (SeriesKey, [Packed; 12])| {
            let [rows, ranks, means_ns, firsts, ends, strides, cuts, firmness, buckets @ ..] =
                figures.map(|figure| figure.values());
            let median = |at: usize| {
                let [ns, pieces, piece_ns, low_ns] =
                    buckets.each_ref().map(|figure| value(figure[at] as u32) as i64);
                let (row, ranks, mean_ns) = (rows[at] as u32, ranks[at] as u32, means_ns[at]);
                let amount = Amount { ns, pieces: pieces as u64 };
                let [first, end, stride] = [&firsts, &ends, &strides].map(|it| it[at] as u32);
                let runners = Runners { first, end, stride };
                Median {
                    row,
                    ranks,
                    amount,
                    piece_ns,
                    mean_ns,
                    low_ns,
                    firmness: firmness[at] as u8,
                    runners,
                    has_cut_pieces: cuts[at] != 0,
                }
            };
            (key, (0..rows.len()).map(median).collect())
        };
        Ok(Medians::from_iter(Vec::deserialize(from)?.into_iter().map(series)).into())
    }
}
