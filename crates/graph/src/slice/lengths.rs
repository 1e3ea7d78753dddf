//! The lengths of a slice's calls and of the gaps before them, and their bytes.
//!
//! They are most of what a build sends. As in a chunk, each has a [code](golomb) fitted to its like.

use ripplecast_trace::{golomb, with_newer_instructions};

use super::pattern::Kind;
use crate::table::{Table, op_key};

/// Any further classes share the last code.
const MAX_CLASSES: u32 = 1 << 10;

/// For each call of a slice. No length is negative.
#[derive(Debug, Default)]
pub(crate) struct Lengths {
    pub took_ns: Vec<i64>,
    pub gap_ns: Vec<i64>,
}

/// Which of a pattern's calls share a code. It is worked out once for a loop.
#[derive(Debug, Default)]
pub(crate) struct Classes {
    count: usize,
    of_calls: Vec<u16>,
    /// The calls that have a gap, and their classes.
    with_gaps: Vec<u32>,
    of_gaps: Vec<u16>,
}

impl Classes {
    /// `kind` has each call's index into `kinds`.
    pub fn of(kinds: &[Kind], kind: &[u32]) -> Self {
        let mut known = Table::<u64>::default();
        let class = |kind: &Kind| {
            let traits = u64::from(kind.closes > 0) << 4 | u64::from(kind.events > 1) << 20;
            let key = u64::from(kind.region.0) << 40 ^ op_key(kind.op) ^ traits;
            known.number(key).min(MAX_CLASSES - 1) as u16
        };
        let classes = Vec::from_iter(kinds.iter().map(class));
        let of_calls = Vec::from_iter(kind.iter().map(|&kind| classes[kind as usize]));
        let mut with_gaps = Vec::new();
        if kinds.iter().any(|kind| kind.has_gap) {
            let has_gap = |&call: &u32| kinds[kind[call as usize] as usize].has_gap;
            with_gaps.extend((0..kind.len() as u32).filter(has_gap));
        }
        let of_gaps = with_gaps.iter().map(|&call| of_calls[call as usize]).collect();
        Self { count: known.items.len().min(MAX_CLASSES as usize), of_calls, with_gaps, of_gaps }
    }

    pub fn calls(&self) -> usize {
        self.of_calls.len()
    }

    pub fn bytes(&self) -> usize {
        2 * self.of_calls.len() + 6 * self.with_gaps.len()
    }
}

impl Lengths {
    pub fn encode(&self, classes: &Classes, out: &mut Vec<u8>) {
        let took_ns = Vec::from_iter(self.took_ns.iter().map(|&ns| ns as u64));
        let gaps_ns = classes.with_gaps.iter().map(|&call| self.gap_ns[call as usize] as u64);
        for (values, of) in [(took_ns, &classes.of_calls), (gaps_ns.collect(), &classes.of_gaps)] {
            let (codes, bytes) = with_newer_instructions(
                #[inline(always)]
                || {
                    let codes = golomb::fit(&values, of, classes.count);
                    let bytes = golomb::write(&values, of, &codes);
                    (codes, bytes)
                },
            );
            super::times::append(&(codes, bytes.len()), out);
            out.extend(bytes);
        }
    }

    /// Becomes the lengths that `bytes` hold, unless they are damaged.
    pub fn decode_from(&mut self, classes: &Classes, mut bytes: &[u8]) -> Option<()> {
        let mut gaps_ns = Vec::new();
        for (values, of) in
            [(&mut self.took_ns, &classes.of_calls), (&mut gaps_ns, &classes.of_gaps)]
        {
            let (codes, size): (Vec<golomb::Code>, usize);
            ((codes, size), bytes) = postcard::take_from_bytes(bytes).ok()?;
            let own = bytes.split_off(..size)?;
            with_newer_instructions(
                #[inline(always)]
                || golomb::read(own, of, &codes, (values, |ns| ns)),
            )
            .ok()?;
        }
        self.gap_ns.clear();
        self.gap_ns.resize(classes.calls(), 0);
        classes
            .with_gaps
            .iter()
            .zip(gaps_ns)
            .for_each(|(&call, ns)| self.gap_ns[call as usize] = ns);
        bytes.is_empty().then_some(())
    }
}
