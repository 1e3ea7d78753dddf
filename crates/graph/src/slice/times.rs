//! What differs between windows of one pattern: where each rank stands, and its calls' times.
//!
//! Each field of the heads has one width in a slice. Bytes past the end read as zeros.

use std::ops::Range;

use ripplecast_tile::{Phase, RegionId};
use serde::{Deserialize, Serialize};

use super::lengths::{Classes, Lengths};
use super::numbers::Turns;
use super::pattern::{Kind, Side};

/// Zeros at the end, so that the last number too is read by one load.
const LOAD_BYTES: usize = 8;
const HEAD_FIELDS: usize = 7;

/// Where one rank stands when the window begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Head {
    pub first_event: u64,
    pub first_ordinal: u32,
    pub previous_end_ns: i64,
    /// The end of its latest MPI call.
    pub left_mpi_ns: i64,
    pub phase: Phase,
    /// How many calls it has in the window, and how many of those begin a phase.
    pub calls: u32,
    pub phase_changes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OpenHalf {
    pub side: Side,
    pub number: u32,
    pub ordinal: u32,
    pub start_ns: i64,
    pub origin: RegionId,
}

/// What a rank has open from before the window until after it. Only a warm-up
/// reads it, and so need not go back to where these began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lingering {
    pub rank: u32,
    pub halves: Vec<OpenHalf>,
    /// The kind, start and closes of a call that spans the window.
    pub call: Option<(Kind, i64, Vec<u32>)>,
    /// If the rank sleeps in this window or the one before: its last messages on each channel,
    /// ascending. They tell which of those that were sent to it long ago are still undelivered.
    pub recent: Vec<OpenHalf>,
}

/// Numbers are stored less the least of them, in as many bytes as the greatest needs.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Code {
    least: u64,
    bytes: u8,
    /// Of those bytes. It is set once the code has been read.
    #[serde(skip)]
    mask: u64,
}

impl Code {
    fn of(values: impl Iterator<Item = u64>) -> Self {
        let (least, most) =
            values.fold((u64::MAX, 0), |(least, most), it| (it.min(least), it.max(most)));
        let least = least.min(most);
        Self { least, bytes: 8 - ((most - least).leading_zeros() / 8) as u8, mask: 0 }
    }

    fn with_mask(self) -> Self {
        let mask = u64::MAX.checked_shl(8 * u32::from(self.bytes)).map_or(u64::MAX, |high| !high);
        Self { mask, ..self }
    }
}

#[derive(Serialize, Deserialize)]
struct Codes {
    head: [Code; HEAD_FIELDS],
    phase: Code,
    /// The bytes of the heads and phases. Those of the lengths follow, after their number.
    bytes: u32,
}

struct Writer<'a> {
    bytes: &'a mut [u8],
    at: usize,
}

impl Writer<'_> {
    #[inline(always)]
    fn put(&mut self, value: u64, code: &Code) {
        self.bytes[self.at..self.at + 8].copy_from_slice(&(value - code.least).to_le_bytes());
        self.at += usize::from(code.bytes);
    }
}

struct Reader<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl Reader<'_> {
    #[inline(always)]
    fn take(&mut self, code: &Code) -> u64 {
        let word = self.bytes.get(self.at..self.at + LOAD_BYTES);
        let word = word.map_or(0, |word| u64::from_le_bytes(word.as_chunks().0[0]));
        self.at += usize::from(code.bytes);
        code.least.wrapping_add(word & code.mask)
    }
}

/// A slice's times before they are encoded. No time is negative.
#[derive(Debug, Default)]
pub(crate) struct Draft {
    pub heads: Vec<Head>,
    /// For each call that begins one.
    pub phases: Vec<Phase>,
    pub lengths: Lengths,
    /// For each half, its place on its channel.
    pub numbers: Vec<u32>,
    pub lingering: Vec<Lingering>,
    bytes: Vec<u8>,
}

impl Head {
    fn fields(&self) -> [u64; HEAD_FIELDS] {
        [
            self.first_event,
            self.first_ordinal.into(),
            self.previous_end_ns as u64,
            (self.previous_end_ns - self.left_mpi_ns) as u64,
            self.phase.0.into(),
            self.calls.into(),
            self.phase_changes.into(),
        ]
    }

    fn of(
        [first_event, ordinal, end_ns, away_ns, phase, calls, changes]: [u64; HEAD_FIELDS],
    ) -> Self {
        Self {
            first_event,
            first_ordinal: ordinal as u32,
            previous_end_ns: end_ns as i64,
            left_mpi_ns: end_ns.wrapping_sub(away_ns) as i64,
            phase: Phase(phase as u32),
            calls: calls as u32,
            phase_changes: changes as u32,
        }
    }
}

pub(super) fn append(value: &impl Serialize, out: &mut Vec<u8>) {
    *out = postcard::to_extend(value, std::mem::take(out)).expect("a slice serialises");
}

impl Draft {
    /// Appends the bytes, and empties the draft.
    pub(super) fn encode(&mut self, (classes, turns): (&Classes, &Turns), out: &mut Vec<u8>) {
        let most = HEAD_FIELDS * self.heads.len() + self.phases.len() + 1;
        self.bytes.resize(self.bytes.len().max(8 * most), 0);
        let mut writer = Writer { bytes: &mut self.bytes, at: 0 };
        let heads: Vec<_> = self.heads.iter().map(Head::fields).collect();
        let head = std::array::from_fn(|field| Code::of(heads.iter().map(|own| own[field])));
        let phase = Code::of(self.phases.iter().map(|phase| phase.0.into()));
        let phase = Code { bytes: phase.bytes.max(1), ..phase };
        for own in heads {
            own.into_iter().zip(&head).for_each(|(value, code)| writer.put(value, code));
        }
        self.phases.iter().for_each(|own| writer.put(own.0.into(), &phase));
        let bytes = writer.at;
        append(&Codes { head, phase, bytes: bytes as u32 }, out);
        out.extend_from_slice(&self.bytes[..bytes]);

        let first = out.len() + 4;
        out.resize(first, 0);
        self.lengths.encode(classes, out);
        let size = (out.len() - first) as u32;
        out[first - 4..first].copy_from_slice(&size.to_le_bytes());
        append(&self.lingering, out);
        turns.encode(&self.numbers, out);
        out.extend([0; LOAD_BYTES]);

        self.heads.clear();
        self.phases.clear();
        self.lengths.gap_ns.clear();
        self.lengths.took_ns.clear();
        self.numbers.clear();
        self.lingering.clear();
    }
}

/// A slice's times, read as far as its heads.
pub(crate) struct Times<'a> {
    /// Each with where its calls and its `phases` begin.
    heads: Vec<(Head, usize, usize)>,
    phases: Vec<Phase>,
    calls: usize,
    lengths: &'a [u8],
    rest: &'a [u8],
}

impl<'a> Times<'a> {
    pub fn decode(bytes: &'a [u8], ranks: usize) -> Option<Self> {
        let (codes, bytes) = postcard::take_from_bytes::<Codes>(bytes).ok()?;
        let (head, phase) = (codes.head.map(Code::with_mask), codes.phase.with_mask());
        let (size, rest) = bytes.get(codes.bytes as usize..)?.split_first_chunk()?;
        let (lengths, rest) = rest.split_at_checked(u32::from_le_bytes(*size) as usize)?;
        let (mut reader, mut calls, mut changes) = (Reader { bytes, at: 0 }, 0, 0);
        let next = |_| {
            let head = Head::of(std::array::from_fn(|field| reader.take(&head[field])));
            let before = (head, calls, changes);
            (calls, changes) = (calls + head.calls as usize, changes + head.phase_changes as usize);
            before
        };
        let heads = (0..ranks).map(next).collect();
        // Each takes at least a byte.
        (changes <= codes.bytes as usize && rest.len() > LOAD_BYTES).then_some(())?;
        let phases = (0..changes).map(|_| Phase(reader.take(&phase) as u32)).collect();
        Some(Self { heads, phases, calls, lengths, rest })
    }

    /// Replaces `lengths` with those of all its calls. `classes` are those of its pattern.
    pub fn read_lengths(&self, classes: &Classes, lengths: &mut Lengths) -> Option<()> {
        (self.calls == classes.calls()).then(|| lengths.decode_from(classes, self.lengths))?
    }

    /// Of a rank, by its place in the group.
    #[inline]
    pub fn head(&self, place: usize) -> &Head {
        &self.heads[place].0
    }

    /// Those that the rank begins.
    #[inline]
    pub fn phases(&self, place: usize) -> &[Phase] {
        let (head, _, first) = &self.heads[place];
        &self.phases[*first..][..head.phase_changes as usize]
    }

    /// Where the rank's calls are among the slice's.
    #[inline]
    pub fn calls(&self, place: usize) -> Range<usize> {
        let (head, first, _) = self.heads[place];
        first..first + head.calls as usize
    }

    pub fn lingering(&self) -> Option<Vec<Lingering>> {
        Some(postcard::take_from_bytes(self.rest).ok()?.0)
    }

    /// What lingers, and the numbers of the halves.
    pub(super) fn rest(&self, turns: &Turns) -> Option<(Vec<Lingering>, Vec<u32>)> {
        let (lingering, mut rest) = postcard::take_from_bytes(self.rest).ok()?;
        let numbers = turns.decode(&mut rest)?;
        (rest.len() == LOAD_BYTES).then_some((lingering, numbers))
    }
}
