//! The bytes of a block: one group's slices of some consecutive windows, with each pattern once.
//!
//! After a version and its range of windows come, for each window, its pattern's hash and where its pattern
//! and its times lie. Stores and networks charge for each item, and a slice by itself is only a few kilobytes.

use std::ops::Range;

use super::lengths::{Classes, Lengths};
use super::numbers::Turns;
use super::pattern::Pattern;
use super::times::{Lingering, Times};
use crate::BuildError;

pub const BLOCK_WINDOWS: u32 = 8;
const VERSION: u8 = 9;
const HEAD_BYTES: usize = 9;
const ENTRY_BYTES: usize = 24;

/// One window of a block.
#[derive(Clone, Copy)]
pub(crate) struct Slice<'a> {
    /// Of the pattern.
    pub hash: u64,
    pattern: &'a [u8],
    times: &'a [u8],
}

/// All of a slice.
pub(crate) struct Decoded<'a> {
    pub pattern: Pattern,
    pub times: Times<'a>,
    pub lengths: Lengths,
    pub lingering: Vec<Lingering>,
    /// For each half, its place on its channel.
    pub numbers: Vec<u32>,
}

pub(crate) fn damaged() -> BuildError {
    BuildError::Failed("a slice of the trace is damaged".into())
}

impl<'a> Slice<'a> {
    pub fn of(block: &'a [u8], window: u32) -> Result<Self, BuildError> {
        let find = || {
            let (first, rest) = block.strip_prefix(&[VERSION])?.split_first_chunk()?;
            let (end, rest) = rest.split_first_chunk()?;
            let [first, end] = [first, end].map(|bytes| u32::from_le_bytes(*bytes));
            let place = (first..end).contains(&window).then(|| window - first)?;
            let entries = rest.as_chunks::<ENTRY_BYTES>().0;
            let (hash, bounds) = entries.get(place as usize)?.split_first_chunk()?;
            let bound = |at: usize| u32::from_le_bytes(bounds.as_chunks().0[at]) as usize;
            let [pattern, times] = [0, 2].map(|at| block.get(bound(at)..bound(at + 1)));
            Some(Self { hash: u64::from_le_bytes(*hash), pattern: pattern?, times: times? })
        };
        find().ok_or_else(damaged)
    }

    pub fn times(&self, ranks: usize) -> Result<Times<'a>, BuildError> {
        Times::decode(self.times, ranks).ok_or_else(damaged)
    }

    pub fn pattern(&self) -> Result<Pattern, BuildError> {
        Pattern::decode(self.pattern).ok_or_else(damaged)
    }

    pub fn decode(&self, ranks: usize) -> Result<Decoded<'a>, BuildError> {
        let (pattern, times) = (self.pattern()?, self.times(ranks)?);
        let (lingering, numbers) = times.rest(&Turns::of(&pattern)).ok_or_else(damaged)?;
        let agrees = pattern.parts.len() == ranks
            && pattern.parts.iter().enumerate().all(|(place, part)| {
                (part.calls, part.phase_changes)
                    == (times.head(place).calls, times.head(place).phase_changes)
            });
        let (classes, mut lengths) =
            (Classes::of(&pattern.kinds, &pattern.kind), Lengths::default());
        times.read_lengths(&classes, &mut lengths).ok_or_else(damaged)?;
        agrees
            .then_some(Decoded { pattern, times, lengths, lingering, numbers })
            .ok_or_else(damaged)
    }
}

/// Appends to `out` one block with a group's slices of some `windows`. `stored` are the blocks
/// that [`slice`](super::slice) made of those windows.
pub fn join_blocks<'a>(
    stored: impl IntoIterator<Item = &'a [u8]>,
    windows: Range<u32>,
    out: &mut Vec<u8>,
) -> Result<(), BuildError> {
    let (mut stored, mut block) = (stored.into_iter(), &[][..]);
    let mut joined = Block::begin(windows.clone(), out);
    for window in windows.clone() {
        if window == windows.start || window.is_multiple_of(BLOCK_WINDOWS) {
            block = stored.next().ok_or_else(damaged)?;
        }
        let Slice { hash, pattern, times } = Slice::of(block, window)?;
        joined.push(hash, pattern, |out| out.extend_from_slice(times));
    }
    Ok(())
}

/// A block being written at the end of some bytes.
pub(super) struct Block<'a> {
    bytes: &'a mut Vec<u8>,
    start: usize,
    /// For each window so far, the hash and the place of its pattern.
    patterns: Vec<(u64, Range<usize>)>,
}

impl<'a> Block<'a> {
    pub fn begin(windows: Range<u32>, bytes: &'a mut Vec<u8>) -> Self {
        let start = bytes.len();
        bytes.push(VERSION);
        bytes.extend([windows.start, windows.end].map(u32::to_le_bytes).as_flattened());
        bytes.resize(start + HEAD_BYTES + windows.len() * ENTRY_BYTES, 0);
        Self { bytes, start, patterns: Vec::with_capacity(windows.len()) }
    }

    /// Adds the next window. `write_times` appends to the bytes.
    pub fn push(&mut self, hash: u64, pattern: &[u8], write_times: impl FnOnce(&mut Vec<u8>)) {
        let known = self.patterns.iter().find(|(known, _)| *known == hash);
        let place = known.map(|(_, place)| place.clone()).unwrap_or_else(|| {
            self.bytes.extend_from_slice(pattern);
            self.bytes.len() - pattern.len()..self.bytes.len()
        });
        let first = self.bytes.len();
        write_times(self.bytes);
        let bounds = [place.start, place.end, first, self.bytes.len()].map(|at| at - self.start);
        let bounds = bounds.map(|at| u32::try_from(at).expect("a block is small").to_le_bytes());
        let at = self.start + HEAD_BYTES + self.patterns.len() * ENTRY_BYTES;
        let entry = &mut self.bytes[at..at + ENTRY_BYTES];
        entry[..8].copy_from_slice(&hash.to_le_bytes());
        entry[8..].copy_from_slice(bounds.as_flattened());
        self.patterns.push((hash, place));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ripplecast_tile::{Phase, RegionId};
    use ripplecast_trace::Op;

    use super::super::pattern::{Kind, Label, Part, Side};
    use super::super::times::{Draft, Head};
    use super::*;
    use crate::read::Role;
    use crate::table::mix;

    const CALLS: u32 = 200;
    const HEAD: Head = Head {
        first_event: 9,
        first_ordinal: 4,
        previous_end_ns: 7,
        left_mpi_ns: 5,
        phase: Phase(1),
        calls: CALLS,
        phase_changes: 1,
    };

    /// The gap and the length of a call.
    fn times_ns(window: u64, call: i64) -> (i64, i64) {
        (
            call % 2 * (1 + call),
            if call == 4 && window != 1 {
                1 << 60
            } else {
                (mix(window, call as u64) >> 40) as i64
            },
        )
    }

    fn pattern() -> Pattern {
        let (op, region, off_cpu_us) = (Op::Send, RegionId(0), 0);
        let kind = |has_gap| Kind {
            op,
            region,
            events: 1,
            opens: 1,
            closes: 1,
            off_cpu_us,
            doubt: Default::default(),
            has_gap,
        };
        let label = Label { role: Role::Send, tag: 3, comm: 0, detached: false, is_started: false };
        let (calls, halves, closes) = (CALLS, CALLS, CALLS);
        Pattern {
            parts: vec![Part { calls, halves, closes, phase_changes: 1, worked_in: None, seen: 0 }],
            seen: vec![Arc::new([])],
            phase_changes: vec![5],
            kinds: vec![kind(false), kind(true)],
            sides: (0..40).map(|peer| Side::new(label, 20, peer, 1 << peer)).collect(),
            kind: (0..CALLS).map(|call| call % 2).collect(),
            side: (0..CALLS).map(|call| call % 40).collect(),
            close: (0..CALLS).collect(),
        }
    }

    fn block(windows: Range<u32>) -> Vec<u8> {
        let (pattern, mut bytes, mut draft) = (pattern(), Vec::new(), Draft::default());
        let mut block = Block::begin(windows.clone(), &mut bytes);
        for window in windows.map(u64::from) {
            (draft.heads, draft.phases) = (vec![HEAD], vec![Phase(2)]);
            (draft.lengths.gap_ns, draft.lengths.took_ns) =
                (0..200).map(|call| times_ns(window, call)).unzip();
            draft.numbers = (0..CALLS).map(|call| call % 7).collect();
            let (classes, turns) =
                (Classes::of(&pattern.kinds, &pattern.kind), Turns::of(&pattern));
            block.push(1, &pattern.encode(), |out| draft.encode((&classes, &turns), out));
        }
        bytes
    }

    #[test]
    fn slices_survive_their_bytes_and_share_a_pattern() {
        let bytes = block(0..3);
        let slices = [0, 1, 2].map(|window| Slice::of(&bytes, window).unwrap());
        assert!(slices.iter().all(|slice| std::ptr::eq(slice.pattern, slices[0].pattern)));
        for (window, slice) in (0..).zip(slices) {
            let Decoded { pattern: own, times, lengths, numbers, .. } = slice.decode(1).unwrap();
            assert_eq!(
                (&own, times.head(0), times.phases(0)),
                (&pattern(), &HEAD, &[Phase(2)][..])
            );
            assert_eq!((own.sides[3].peer(20), own.sides[39].bytes, numbers[10]), (3, 1 << 39, 3));
            let expected = (0..200).map(|call| times_ns(window, call)).unzip();
            assert_eq!((lengths.gap_ns, lengths.took_ns), expected);
        }
    }

    #[test]
    fn a_joined_block_has_the_same_slices_and_one_pattern() {
        let (stored, mut out) = ([block(8..16), block(16..24)], vec![7; 5]);
        join_blocks(stored.iter().map(Vec::as_slice), 13..19, &mut out).unwrap();
        let joined = &out[5..];
        assert_eq!(joined, block(13..19));
        for outside in [12, 19] {
            assert!(Slice::of(joined, outside).is_err());
        }
        assert!(join_blocks([&stored[0][..]], 13..19, &mut out).is_err());
    }

    #[test]
    fn damaged_bytes_never_panic() {
        let good = block(0..2);
        assert!((0..good.len()).all(|length| Slice::of(&good[..length], 1).is_err()));
        for seed in 0..40_000 {
            let mut bytes = good.clone();
            for flip in 0..=seed % 3 {
                let dice = mix(seed, flip);
                bytes[dice as usize % good.len()] = (dice >> 32) as u8;
            }
            if let Ok(slice) = Slice::of(&bytes, seed as u32 % 2).and_then(|slice| slice.decode(1))
            {
                assert_eq!(
                    slice.lengths.took_ns[slice.times.calls(0)].len(),
                    slice.pattern.kind.len()
                );
            }
        }
    }
}
