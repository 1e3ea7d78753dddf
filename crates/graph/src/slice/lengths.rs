//! The lengths of a slice's calls and of the gaps before them, and their bytes.
//!
//! Where a pattern recurs they are stored kind by kind, so that neighbours are alike and differences
//! small. That [`Order`] is worked out once for a loop. A pattern that is new is not worth one.

use std::borrow::Borrow;

use ripplecast_tile::column::{from_deltas, pack, to_deltas, unpack};
use ripplecast_trace::{Op, with_newer_instructions};

use super::pattern::Kind;

/// For each call of a slice. No length is negative.
#[derive(Debug, Default)]
pub(crate) struct Lengths {
    pub took_ns: Vec<i64>,
    pub gap_ns: Vec<i64>,
}

/// The order in which a pattern's lengths are stored.
#[derive(Debug, Default)]
pub(crate) struct Order {
    took: Vec<u32>,
    /// Only the calls that have a gap.
    gap: Vec<u32>,
}

impl Order {
    /// `kind` has each call's index into `kinds`.
    pub fn of(kinds: &[Kind], kind: &[u32]) -> Self {
        let mut next = vec![0u32; kinds.len()];
        kind.iter().for_each(|&kind| next[kind as usize] += 1);
        // Compute varies most, and then calls that may wait. The rest come last, where padding is cheap.
        let class =
            |kind: &Kind| u8::from(kind.op != Op::Compute) * (1 + u8::from(kind.closes == 0));
        let (mut first, mut with_gaps) = (0, Vec::new());
        for turn in 0..3 {
            for (kind, next) in kinds.iter().zip(&mut next) {
                if class(kind) == turn {
                    let own = first as usize..(first + *next) as usize;
                    (*next, first) = (first, own.end as u32);
                    with_gaps.extend(kind.has_gap.then_some(own));
                }
            }
        }
        let mut took = vec![0; kind.len()];
        for (call, &kind) in (0..).zip(kind) {
            let next = &mut next[kind as usize];
            took[*next as usize] = call;
            *next += 1;
        }
        let mut gap = Vec::new();
        with_gaps.into_iter().for_each(|own| gap.extend_from_slice(&took[own]));
        Self { took, gap }
    }

    pub fn calls(&self) -> usize {
        self.took.len()
    }

    pub fn bytes(&self) -> usize {
        4 * (self.took.len() + self.gap.len())
    }
}

impl Lengths {
    pub fn encode(&self, order: Option<&Order>, out: &mut Vec<u8>) {
        let any = |values: &[i64]| values.iter().fold(0, |any, value| any | value);
        let is_short = |_: &&Order| {
            with_newer_instructions(
                #[inline(always)]
                || (any(&self.took_ns) | any(&self.gap_ns)) >> 32 == 0,
            )
        };
        let order = order.filter(is_short);
        out.push(order.is_some().into());
        let Some(order) = order else {
            pack_wide(&self.took_ns, out);
            return pack_wide(&self.gap_ns, out);
        };
        for (values, order) in [(&self.took_ns, &order.took), (&self.gap_ns, &order.gap)] {
            let sorted = Vec::from_iter(order.iter().map(|&call| values[call as usize] as u32));
            pack(&to_deltas(&sorted), out);
        }
    }

    /// Becomes the lengths of so many calls that `bytes` hold, unless they are damaged.
    pub fn decode_from<O: Borrow<Order>>(
        &mut self,
        (calls, order): (usize, impl FnOnce() -> O),
        mut bytes: &[u8],
    ) -> Option<()> {
        if *bytes.split_off_first()? == 0 {
            unpack_wide(&mut bytes, calls, &mut self.took_ns)?;
            unpack_wide(&mut bytes, calls, &mut self.gap_ns)?;
            return bytes.is_empty().then_some(());
        }
        let order = order();
        let order = Some(order.borrow()).filter(|order| order.calls() == calls)?;
        self.gap_ns.clear();
        for (values, order) in [(&mut self.took_ns, &order.took), (&mut self.gap_ns, &order.gap)] {
            values.resize(calls, 0);
            let values = values.as_mut_slice();
            for (&call, value) in
                order.iter().zip(from_deltas(unpack(&mut bytes, order.len()).ok()?))
            {
                values[call as usize] = value.into();
            }
        }
        bytes.is_empty().then_some(())
    }
}

/// Writes how many halves of 32 bits the values need, and then a column of each.
pub(super) fn pack_wide(values: &[i64], out: &mut Vec<u8>) {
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
pub(super) fn unpack_wide(bytes: &mut &[u8], count: usize, values: &mut Vec<i64>) -> Option<()> {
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
