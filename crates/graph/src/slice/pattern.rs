//! What a group of ranks did in a window, without its times. The windows of a loop have the same.
//!
//! A pattern that decodes has every index in range, and columns as long as its calls need.

use std::sync::Arc;

use ripplecast_tile::column::{from_deltas, narrow, pack, to_deltas, unpack, widen};
use ripplecast_tile::{RegionId, Seen, compress_lightly, decompress_lightly};
use ripplecast_trace::{Op, with_newer_instructions};
use serde::{Deserialize, Serialize};

use crate::read::{Doubt, Role};
use crate::table::{Keyed, Table, mix};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Kind {
    pub op: Op,
    pub region: RegionId,
    pub events: u32,
    pub opens: u32,
    pub closes: u32,
    /// For an [`Op::OffCpu`], how much of the call before it stands for.
    pub off_cpu_us: u32,
    pub doubt: Doubt,
    /// Whether it starts later than the call before ends.
    pub has_gap: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Label {
    pub role: Role,
    pub tag: i32,
    pub comm: u64,
    pub detached: bool,
    /// Whether it is a non-blocking collective.
    pub is_started: bool,
}

/// One rank's side of a message or collective. The neighbours of a grid share theirs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Side {
    pub label: Label,
    /// Counted from [`Side::base`].
    peer: i32,
    pub bytes: u64,
}

impl Side {
    pub fn new(label: Label, rank: u32, peer: u32, bytes: u64) -> Self {
        Self { label, peer: peer.wrapping_sub(Self::base(label.role, rank)) as i32, bytes }
    }

    #[inline]
    pub fn peer(&self, rank: u32) -> u32 {
        Self::base(self.label.role, rank).wrapping_add(self.peer as u32)
    }

    /// Equal for a rank's sides on one channel, whatever their sizes.
    pub(super) fn channel_key(&self) -> u64 {
        Self { bytes: 0, ..*self }.key()
    }

    #[inline]
    fn base(role: Role, rank: u32) -> u32 {
        if matches!(role, Role::Collective(_) | Role::Void) { 0 } else { rank }
    }
}

impl Keyed for Label {
    #[inline]
    fn key(&self) -> u64 {
        self.comm.rotate_left(34) ^ u64::from(self.tag as u32) << 1 ^ u64::from(self.role.sends())
    }
}

impl Keyed for Side {
    #[inline]
    fn key(&self) -> u64 {
        let Label { role, tag, comm, .. } = self.label;
        let place = u64::from(tag as u32) << 32 | u64::from(self.peer as u32);
        mix(comm ^ self.bytes.rotate_left(33), place) ^ u64::from(role.sends())
    }
}

/// One rank's part of a pattern.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub calls: u32,
    pub halves: u32,
    pub closes: u32,
    pub phase_changes: u32,
    /// The region of its latest compute block before the window.
    pub worked_in: Option<RegionId>,
    /// An index into [`Pattern::seen`]: what it had started by then within its phase.
    pub seen: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pattern {
    pub parts: Vec<Part>,
    pub seen: Vec<Arc<[Seen]>>,
    /// The calls that begin a phase, by index in their rank's part.
    pub phase_changes: Vec<u32>,
    pub kinds: Vec<Kind>,
    #[serde(skip)]
    pub sides: Vec<Side>,
    /// For each call, an index into `kinds`.
    #[serde(skip)]
    pub kind: Vec<u32>,
    /// For each half, an index into `sides`.
    #[serde(skip)]
    pub side: Vec<u32>,
    /// For each close, the ordinal of its half less that of its rank's first in the window.
    #[serde(skip)]
    pub close: Vec<u32>,
}

impl Pattern {
    pub fn encode(&self) -> Vec<u8> {
        // An irregular job has a side for nearly every half, so they too are columns.
        let mut labels = Table::default();
        let label = Vec::from_iter(self.sides.iter().map(|side| labels.number(side.label)));
        let tables = (self, &labels.items, self.sides.len());
        let mut out = postcard::to_stdvec(&tables).expect("tables serialise");
        let fold = |side: &Side| (side.peer << 1 ^ side.peer >> 31) as u32;
        narrow(&label, &mut out);
        narrow(&Vec::from_iter(self.sides.iter().map(fold)), &mut out);
        pack_wide(&Vec::from_iter(self.sides.iter().map(|side| side.bytes as i64)), &mut out);
        for column in [&self.kind, &to_deltas(&self.side), &to_deltas(&self.close)] {
            narrow(column, &mut out);
        }
        // Ranks repeat each other, and their own loops.
        let mut frame = Vec::new();
        compress_lightly(&out, &mut frame);
        frame
    }

    pub fn decode(mut frame: &[u8]) -> Option<Self> {
        let bytes = &decompress_lightly(&mut frame).ok()?;
        let take = |rest: &mut &[u8], count| widen(rest).ok().filter(|all| all.len() == count);
        let ((mut all, labels, sides), mut rest) =
            postcard::take_from_bytes::<(Self, Vec<Label>, usize)>(bytes).ok()?;
        let (label, peer) = (take(&mut rest, sides)?, take(&mut rest, sides)?);
        let mut sizes = Vec::new();
        unpack_wide(&mut rest, sides, &mut sizes)?;
        all.sides.reserve_exact(sides);
        for ((label, peer), bytes) in label.into_iter().zip(peer).zip(sizes) {
            let (label, peer) =
                (*labels.get(label as usize)?, peer >> 1 ^ (peer & 1).wrapping_neg());
            all.sides.push(Side { label, peer: peer as i32, bytes: bytes as u64 });
        }
        let total = |of: fn(&Part) -> u32| all.parts.iter().map(|it| of(it) as usize).sum();
        let changes: usize = total(|part| part.phase_changes);
        all.kind = take(&mut rest, total(|part| part.calls))?;
        all.side = from_deltas(take(&mut rest, total(|part| part.halves))?);
        all.close = from_deltas(take(&mut rest, total(|part| part.closes))?);
        let mut kinds = all.kind.as_slice();
        for part in &all.parts {
            let (mut opens, mut closes) = (0, 0);
            for &kind in kinds.split_off(..part.calls as usize)? {
                let kind = all.kinds.get(kind as usize)?;
                (opens, closes) = (opens + u64::from(kind.opens), closes + u64::from(kind.closes));
            }
            all.seen.get(part.seen as usize)?;
            ((opens, closes) == (part.halves.into(), part.closes.into())).then_some(())?;
        }
        let last_side = all.side.iter().fold(0, |last, &side| side.max(last)) as usize;
        let has_sides = all.side.is_empty() || last_side < all.sides.len();
        (has_sides && changes == all.phase_changes.len()).then_some(all)
    }

    /// The calls of the rank at `place` in the group.
    pub fn kinds_of(&self, place: usize) -> &[u32] {
        let first: usize = self.parts[..place].iter().map(|part| part.calls as usize).sum();
        &self.kind[first..][..self.parts[place].calls as usize]
    }

    /// The same of the calls that begin a phase.
    pub fn changes_of(&self, place: usize) -> &[u32] {
        let first: usize = self.parts[..place].iter().map(|it| it.phase_changes as usize).sum();
        &self.phase_changes[first..][..self.parts[place].phase_changes as usize]
    }

    /// Takes what each rank has started within its phase.
    pub fn set_seen(&mut self, seen: &[Arc<[Seen]>]) {
        for (part, seen) in self.parts.iter_mut().zip(seen) {
            if self.seen.last() != Some(seen) {
                self.seen.push(seen.clone());
            }
            part.seen = self.seen.len() as u32 - 1;
        }
    }

    pub fn clear(&mut self) {
        self.parts.clear();
        self.seen.clear();
        for column in [&mut self.phase_changes, &mut self.kind, &mut self.side, &mut self.close] {
            column.clear();
        }
    }
}

/// Writes how many halves of 32 bits the values need, and then a column of each.
fn pack_wide(values: &[i64], out: &mut Vec<u8>) {
    with_newer_instructions(
        #[inline(always)]
        || {
            let is_long = values.iter().fold(0, |any, value| any | value) >> 32 != 0;
            out.push(1 + u8::from(is_long));
            pack(&Vec::from_iter(values.iter().map(|&value| value as u32)), out);
            if is_long {
                pack(&Vec::from_iter(values.iter().map(|&value| (value >> 32) as u32)), out);
            }
        },
    );
}

/// Replaces `values`.
fn unpack_wide(bytes: &mut &[u8], count: usize, values: &mut Vec<i64>) -> Option<()> {
    let is_long = *bytes.split_off_first()? > 1;
    let low = unpack(bytes, count).ok()?;
    values.clear();
    with_newer_instructions(
        #[inline(always)]
        || values.extend(low.iter().map(|&low| i64::from(low))),
    );
    if is_long {
        let high = unpack(bytes, count).ok()?;
        values.iter_mut().zip(high).for_each(|(value, high)| *value |= i64::from(high) << 32);
    }
    Some(())
}
