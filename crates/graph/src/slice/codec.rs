//! A slice and its bytes: a format version, small tables, and bit-packed columns.
//!
//! A slice that decodes has every index in range, and columns as long as its calls need.

use std::sync::Arc;

use ripplecast_tile::column::{pack, unpack};
use ripplecast_tile::{Phase, RegionId, Seen};
use ripplecast_trace::Op;
use serde::{Deserialize, Serialize};

use crate::BuildError;
use crate::read::Role;

const VERSION: u8 = 2;

/// Where one rank stands when the window begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub first_event: u64,
    pub first_ordinal: u32,
    pub previous_end_ns: i64,
    /// The end of its latest MPI call.
    pub left_mpi_ns: i64,
    /// The region of its latest compute block.
    pub worked_in: Option<RegionId>,
    pub phase: Phase,
    /// An index into [`Tables::seen`]: what the rank has started within `phase`.
    pub seen: u32,
    pub calls: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Kind {
    pub op: Op,
    pub region: RegionId,
    pub events: u32,
    pub opens: u32,
    pub closes: u32,
    /// For an [`Op::OffCpu`], how much of the call before it stands for.
    pub off_cpu_us: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Label {
    pub role: Role,
    pub tag: i32,
    pub comm: u64,
    pub detached: bool,
}

/// One rank's side of a message or collective.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Side {
    pub label: Label,
    pub peer: u32,
    pub bytes: u64,
    pub number: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OpenHalf {
    pub side: Side,
    pub ordinal: u32,
    pub start_ns: i64,
    pub origin: RegionId,
}

/// What a rank has open from before the window until after it. Only a warm-up that begins with
/// this window reads it, and so need not go back to where these began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lingering {
    pub rank: u32,
    pub halves: Vec<OpenHalf>,
    /// The kind, start and closes of a call that spans the window.
    pub call: Option<(Kind, i64, Vec<u32>)>,
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tables {
    pub lingering: Vec<Lingering>,
    pub heads: Vec<Head>,
    pub kinds: Vec<Kind>,
    pub labels: Vec<Label>,
    pub seen: Vec<Arc<[Seen]>>,
    /// The calls, by index in the slice, that begin a phase.
    pub phase_changes: Vec<(u32, Phase)>,
}

/// Numbers that nearly all fit 32 bits.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Wide {
    low: Vec<u32>,
    /// Ascending by index.
    high: Vec<(u32, u32)>,
}

impl Wide {
    #[inline]
    pub fn push(&mut self, value: u64) {
        if value >> 32 != 0 {
            self.high.push((self.low.len() as u32, (value >> 32) as u32));
        }
        self.low.push(value as u32);
    }

    #[inline]
    pub fn get(&self, index: usize) -> u64 {
        let low = u64::from(self.low[index]);
        if self.high.is_empty() {
            return low;
        }
        let found = self.high.binary_search_by_key(&(index as u32), |&(at, _)| at);
        low | found.map_or(0, |at| u64::from(self.high[at].1) << 32)
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Slice {
    pub tables: Tables,
    /// For each call.
    pub kind: Vec<u32>,
    pub gap_ns: Wide,
    pub took_ns: Wide,
    /// For each half.
    label: Vec<u32>,
    bytes: Wide,
    peer: Vec<u32>,
    number: Vec<u32>,
    /// For each close, how far back its half is among those posted by the end of the call.
    pub close_back: Vec<u32>,
}

fn fold(difference: u32) -> u32 {
    (difference << 1) ^ ((difference as i32) >> 31) as u32
}

fn unfold(folded: u32) -> u32 {
    (folded >> 1) ^ (folded & 1).wrapping_neg()
}

/// Peers are stored relative to this, which makes them small.
fn peer_base(rank: u32, role: Role) -> u32 {
    if matches!(role, Role::Collective(_) | Role::Void) { 0 } else { rank }
}

impl Slice {
    #[inline]
    pub fn push_half(&mut self, rank: u32, label: u32, side: &Side) {
        self.label.push(label);
        self.peer.push(fold(side.peer.wrapping_sub(peer_base(rank, side.label.role))));
        self.bytes.push(side.bytes);
        self.number.push(side.number);
    }

    #[inline]
    pub fn side(&self, half: usize, rank: u32) -> Side {
        let label = self.tables.labels[self.label[half] as usize];
        let peer = unfold(self.peer[half]).wrapping_add(peer_base(rank, label.role));
        Side { label, peer, bytes: self.bytes.get(half), number: self.number[half] }
    }

    fn columns(&mut self) -> [&mut Vec<u32>; 8] {
        let Self { kind, gap_ns, took_ns, label, bytes, peer, number, close_back, .. } = self;
        [kind, &mut gap_ns.low, &mut took_ns.low, label, &mut bytes.low, peer, number, close_back]
    }

    pub fn clear(&mut self) {
        self.tables = Tables::default();
        self.columns().into_iter().for_each(Vec::clear);
        for wide in [&mut self.gap_ns, &mut self.took_ns, &mut self.bytes] {
            wide.high.clear();
        }
    }

    /// Leaves the slice fit only to be cleared.
    pub fn encode(&mut self) -> Vec<u8> {
        let mut before = 0;
        for number in &mut self.number {
            (*number, before) = (fold(number.wrapping_sub(before)), *number);
        }
        let lengths = [self.kind.len(), self.label.len(), self.close_back.len()];
        let high = [&self.gap_ns.high, &self.took_ns.high, &self.bytes.high];
        let mut out = Vec::with_capacity(self.kind.len() * 10 + 256);
        out.push(VERSION);
        let mut out =
            postcard::to_extend(&(&self.tables, lengths, high), out).expect("tables serialise");
        self.columns().into_iter().for_each(|column| pack(column, &mut out));
        out
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, BuildError> {
        Self::parse(bytes)
            .ok_or_else(|| BuildError::Failed("a slice of the trace is damaged".into()))
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        type Front = (Tables, [u32; 3], [Vec<(u32, u32)>; 3]);
        let ((tables, [calls, halves, closes], high), mut rest) =
            postcard::take_from_bytes::<Front>(bytes.strip_prefix(&[VERSION])?).ok()?;
        let mut slice = Self { tables, ..Self::default() };
        [slice.gap_ns.high, slice.took_ns.high, slice.bytes.high] = high;
        let lengths = [calls, calls, calls, halves, halves, halves, halves, closes];
        for (column, length) in slice.columns().into_iter().zip(lengths) {
            *column = unpack(&mut rest, length as usize).ok()?;
        }
        let mut sum = 0u32;
        for number in &mut slice.number {
            sum = sum.wrapping_add(unfold(*number));
            *number = sum;
        }
        let Tables { heads, kinds, labels, seen, .. } = &slice.tables;
        let mut needed = (0, 0);
        for &kind in &slice.kind {
            let kind = kinds.get(kind as usize)?;
            needed = (needed.0 + u64::from(kind.opens), needed.1 + u64::from(kind.closes));
        }
        let whole = needed == (halves.into(), closes.into())
            && heads.iter().map(|head| u64::from(head.calls)).sum::<u64>() == u64::from(calls)
            && heads.iter().all(|head| (head.seen as usize) < seen.len())
            && (slice.label.iter().max()).is_none_or(|&label| (label as usize) < labels.len());
        whole.then_some(slice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::mix;

    fn example() -> Slice {
        let mut slice = Slice::default();
        let (phase, region) = (Phase(1), RegionId(0));
        slice.tables = Tables {
            heads: vec![Head {
                first_event: 9,
                first_ordinal: 4,
                previous_end_ns: 7,
                left_mpi_ns: 5,
                worked_in: Some(region),
                phase,
                seen: 0,
                calls: 200,
            }],
            kinds: vec![Kind {
                op: Op::Send,
                region,
                events: 1,
                opens: 1,
                closes: 1,
                off_cpu_us: 0,
            }],
            labels: vec![Label { role: Role::Send, tag: 3, comm: 0, detached: false }],
            seen: vec![Arc::new([])],
            phase_changes: vec![(5, Phase(2))],
            lingering: Vec::new(),
        };
        for call in 0..200 {
            slice.kind.push(0);
            slice.gap_ns.push(mix(call, 1) >> (call % 64));
            slice.took_ns.push(call);
            let (label, peer) = (slice.tables.labels[0], call as u32);
            slice.push_half(
                50,
                0,
                &Side { label, peer, bytes: 1 << (call % 40), number: peer % 7 },
            );
            slice.close_back.push(1);
        }
        slice
    }

    #[test]
    fn a_slice_survives_its_bytes() {
        let decoded = Slice::decode(&example().encode()).unwrap();
        assert_eq!(decoded, example());
        assert_eq!((decoded.side(3, 50).peer, decoded.side(39, 50).bytes), (3, 1 << 39));
    }

    #[test]
    fn damaged_bytes_never_panic() {
        let good = example().encode();
        assert!((0..good.len()).all(|length| Slice::decode(&good[..length]).is_err()));
        for seed in 0..20_000 {
            let mut bytes = good.clone();
            for flip in 0..=seed % 3 {
                let dice = mix(seed, flip);
                bytes[dice as usize % good.len()] = (dice >> 32) as u8;
            }
            if let Ok(slice) = Slice::decode(&bytes) {
                assert_eq!(slice.kind.len(), slice.gap_ns.low.len());
            }
        }
    }
}
