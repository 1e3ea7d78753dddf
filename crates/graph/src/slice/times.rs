//! What differs between windows of one pattern: where each rank stands, and its calls' times.
//!
//! Each kind of number has one width in a slice, so a rank is read without those before it. Bytes
//! past the end read as zeros.

use ripplecast_tile::column::{from_deltas, pack, to_deltas, unpack};
use ripplecast_tile::{Phase, RegionId};
use serde::{Deserialize, Serialize};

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

/// What a rank has open from before the window until after it. Only a warm-up that begins with
/// this window reads it, and so need not go back to where these began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lingering {
    pub rank: u32,
    pub halves: Vec<OpenHalf>,
    /// The kind, start and closes of a call that spans the window.
    pub call: Option<(Kind, i64, Vec<u32>)>,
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
    fn with_mask(self) -> Self {
        let mask = u64::MAX.checked_shl(8 * u32::from(self.bytes)).map_or(u64::MAX, |high| !high);
        Self { mask, ..self }
    }
}

#[derive(Clone, Copy)]
struct Bounds(u64, u64);

impl Bounds {
    const EMPTY: Self = Self(u64::MAX, 0);

    #[inline]
    fn add(&mut self, value: u64) {
        // A branch is seldom taken, and spares the next value a wait for this one's store.
        if value < self.0 || value > self.1 {
            *self = Self(self.0.min(value), self.1.max(value));
        }
    }

    fn of(values: impl Iterator<Item = u64>) -> Self {
        values.fold(Self::EMPTY, |Self(least, most), it| Self(least.min(it), most.max(it)))
    }

    fn code(self) -> Code {
        let least = self.0.min(self.1);
        Code { least, bytes: 8 - ((self.1 - least).leading_zeros() / 8) as u8, mask: 0 }
    }
}

#[derive(Serialize, Deserialize)]
struct Codes {
    head: [Code; HEAD_FIELDS],
    /// For the bytes of each rank's calls.
    size: Code,
    phase: Code,
    /// By kind: for gaps, and for lengths.
    kinds: Vec<[Code; 2]>,
    /// The bytes of the calls' times, and those of the heads and phases that follow.
    bytes: [u32; 2],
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
    /// For each call.
    pub gap_ns: Vec<u64>,
    pub took_ns: Vec<u64>,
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

fn append(value: &impl Serialize, out: &mut Vec<u8>) {
    *out = postcard::to_extend(value, std::mem::take(out)).expect("a slice serialises");
}

impl Draft {
    /// Appends the bytes, and empties the draft. `kind` has each call's index into `kinds`.
    pub fn encode(&mut self, kinds: &[Kind], kind: &[u32], out: &mut Vec<u8>) {
        let mut bounds = vec![[Bounds::EMPTY; 2]; kinds.len()];
        let has_gaps = kinds.iter().any(|kind| kind.has_gap);
        for (&kind, &ns) in kind.iter().zip(&self.took_ns) {
            bounds[kind as usize][1].add(ns);
        }
        if has_gaps {
            kind.iter().zip(&self.gap_ns).for_each(|(&kind, &ns)| bounds[kind as usize][0].add(ns));
        }
        let kinds: Vec<_> = bounds.iter().map(|both| both.map(Bounds::code)).collect();
        let most = 2 * kind.len() + (HEAD_FIELDS + 1) * self.heads.len() + self.phases.len() + 2;
        self.bytes.resize(self.bytes.len().max(8 * most), 0);
        let mut writer = Writer { bytes: &mut self.bytes, at: 0 };
        let (mut sizes, mut first) = (Vec::with_capacity(self.heads.len()), 0);
        for head in &self.heads {
            let (calls, before) = (first..first + head.calls as usize, writer.at);
            let own = kind[calls.clone()].iter().zip(&self.took_ns[calls.clone()]);
            if has_gaps {
                for ((&kind, &took_ns), &gap_ns) in own.zip(&self.gap_ns[calls.clone()]) {
                    let [gap, took] = &kinds[kind as usize];
                    writer.put(gap_ns, gap);
                    writer.put(took_ns, took);
                }
            } else {
                own.for_each(|(&kind, &ns)| writer.put(ns, &kinds[kind as usize][1]));
            }
            sizes.push((writer.at - before) as u64);
            first = calls.end;
        }
        let (call_bytes, mut head) = (writer.at, [Bounds::EMPTY; HEAD_FIELDS]);
        for own in &self.heads {
            head.iter_mut().zip(own.fields()).for_each(|(bounds, value)| bounds.add(value));
        }
        let (head, size) = (head.map(Bounds::code), Bounds::of(sizes.iter().copied()).code());
        let phase = Bounds::of(self.phases.iter().map(|phase| phase.0.into())).code();
        let phase = Code { bytes: phase.bytes.max(1), ..phase };
        for (own, bytes) in self.heads.iter().zip(sizes) {
            own.fields().into_iter().zip(&head).for_each(|(value, code)| writer.put(value, code));
            writer.put(bytes, &size);
        }
        self.phases.iter().for_each(|own| writer.put(own.0.into(), &phase));
        let all_bytes = writer.at;
        let bytes = [call_bytes as u32, (all_bytes - call_bytes) as u32];
        append(&Codes { head, size, phase, kinds, bytes }, out);
        out.extend_from_slice(&self.bytes[..all_bytes]);
        append(&self.lingering, out);
        pack(&to_deltas(&self.numbers), out);
        out.extend([0; LOAD_BYTES]);

        self.heads.clear();
        self.phases.clear();
        self.gap_ns.clear();
        self.took_ns.clear();
        self.numbers.clear();
        self.lingering.clear();
    }
}

/// A slice's times, read as far as its heads.
pub(crate) struct Times<'a> {
    /// Each with its first byte, and where its `phases` begin.
    heads: Vec<(Head, usize, usize)>,
    phases: Vec<Phase>,
    codes: Vec<[Code; 2]>,
    bytes: &'a [u8],
    rest: &'a [u8],
}

impl<'a> Times<'a> {
    pub fn decode(bytes: &'a [u8], ranks: usize) -> Option<Self> {
        let (mut codes, bytes) = postcard::take_from_bytes::<Codes>(bytes).ok()?;
        let single = codes.head.iter_mut().chain([&mut codes.size, &mut codes.phase]);
        single.chain(codes.kinds.as_flattened_mut()).for_each(|code| *code = code.with_mask());
        let [call_bytes, head_bytes] = codes.bytes.map(|bytes| bytes as usize);
        let rest = bytes.get(call_bytes + head_bytes..).filter(|rest| rest.len() > LOAD_BYTES)?;
        let (mut reader, mut at, mut changes) = (Reader { bytes, at: call_bytes }, 0, 0);
        let next = |_| {
            let head = Head::of(std::array::from_fn(|field| reader.take(&codes.head[field])));
            let before = (head, at, changes);
            at += reader.take(&codes.size) as u32 as usize;
            changes += head.phase_changes as usize;
            before
        };
        let heads = (0..ranks).map(next).collect();
        // Each takes at least a byte.
        (changes <= head_bytes).then_some(())?;
        let phases = (0..changes).map(|_| Phase(reader.take(&codes.phase) as u32)).collect();
        Some(Self { heads, phases, codes: codes.kinds, bytes, rest })
    }

    pub fn kinds(&self) -> usize {
        self.codes.len()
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

    /// Gives the start and the end of each of the rank's calls in turn, for the index of its kind.
    #[inline(always)]
    pub fn clock(&self, place: usize) -> impl FnMut(u32) -> (i64, i64) + '_ {
        let (head, at, _) = self.heads[place];
        let (mut reader, mut end_ns) = (Reader { bytes: self.bytes, at }, head.previous_end_ns);
        let codes = self.codes.as_slice();
        #[inline(always)]
        move |kind| {
            let [gap, took] = &codes[kind as usize];
            let gap_ns = if gap.least > 0 { reader.take(gap) } else { 0 };
            let start_ns = end_ns.wrapping_add(gap_ns as i64);
            end_ns = start_ns.wrapping_add(reader.take(took) as i64);
            (start_ns, end_ns)
        }
    }

    /// What lingers, and the numbers of so many halves.
    pub fn rest(&self, halves: usize) -> Option<(Vec<Lingering>, Vec<u32>)> {
        let (lingering, mut rest) = postcard::take_from_bytes(self.rest).ok()?;
        let numbers = from_deltas(unpack(&mut rest, halves).ok()?);
        (rest.len() == LOAD_BYTES).then_some((lingering, numbers))
    }
}
