//! A window as the sweep reads it: one list of operations for all shards, in an order that satisfies
//! every edge, with every length priced.
//!
//! The operations work on the clocks of one bundle. A post appends all its lanes to the window's
//! *values*, after those that were carried in, and an edge names its causes by their places there.
//! No value is read from further back than the window's `reach`, so a ring of that size holds them.

use std::ops::Range;

use ripplecast_tile::packed::{SHORT_BITS, Short};
use ripplecast_tile::program::{LANES, Mask};

use crate::vector::{Lanes, Vector};

/// The place of the first value. A run of places may begin up to a row before its first lane's.
pub(super) const FIRST_PLACE: u32 = LANES as u32;
/// In place of a width: the lengths are the next of the window's `exact` ones.
pub(super) const EXACT: u8 = u8::MAX;
/// The bytes that must follow any lengths, so that they can be read in vectors.
const REACH: usize = 72;
const GROWTH_BYTES: usize = 4096;

/// Each with a `width` has a length for the lanes of its `mask`: its `base`, plus so many of the
/// window's `bits`.
#[derive(Clone, Copy, Debug)]
pub(super) enum Op {
    /// Turns to a bundle, counted through all shards.
    Row {
        bundle: u32,
    },
    /// Turns to no bundle, with clocks that are earlier than any time.
    Join,
    /// Edges. A lane's cause lies at its own number plus the first of `starts`, or the second if
    /// it is among `second`.
    Runs {
        width: u8,
        mask: Mask,
        base: u16,
        second: Mask,
        starts: [u32; 2],
    },
    /// Edges from one cause.
    One {
        width: u8,
        mask: Mask,
        base: u16,
        place: u32,
    },
    /// Edges whose causes are the next of the window's `places`.
    Any {
        width: u8,
        mask: Mask,
        base: u16,
    },
    /// Work that the sources with the bits of `noise` interrupt, and then perhaps a post. Lanes
    /// that have just `waited` cannot stay inside a detour, even if they have no work.
    Work {
        width: u8,
        posts: bool,
        mask: Mask,
        waited: Mask,
        base: u32,
        noise: u32,
    },
    Post,
    /// Posts the latest of the clocks in every lane.
    PostLatest,
}

#[derive(Debug, Default)]
pub(super) struct Window {
    pub ops: Vec<Op>,
    bits: Vec<u8>,
    used: usize,
    pub places: Vec<Lanes<i32>>,
    /// Lengths that are too long to pack, or that the slab's start may yet change.
    pub exact: Vec<Lanes>,
    pub reach: u32,
    /// The places of the values that the next window begins with.
    pub carry: Vec<u32>,
    /// Those of the values that decide where a carried one came from.
    pub noted: Vec<u32>,
}

impl Window {
    /// With room for a little more than another has.
    pub fn like(other: &Self) -> Self {
        let room = |count: usize| count + count / 8;
        Self {
            ops: Vec::with_capacity(room(other.ops.len())),
            bits: Vec::with_capacity(room(other.used) + GROWTH_BYTES),
            places: Vec::with_capacity(room(other.places.len())),
            ..Self::default()
        }
    }

    /// Appends some lanes' lengths, and gives their width and a base of at most `most_base`.
    #[inline(always)]
    pub fn push_lengths<V: Vector>(&mut self, ns: V, mask: Mask, most_base: u32) -> (u8, u32) {
        let first = ns.get(mask.trailing_zeros() as usize);
        if ns.equal(V::splat(first), mask) == mask && (0..=most_base.into()).contains(&first) {
            return (0, first as u32);
        }
        // Bases are taken around the first lane, since the least of all is slow to find.
        let around = |half: i64| first.saturating_sub(half).clamp(0, most_base.into());
        let [near, far] = [around(0x80), around(0x8000)];
        if lie_in(ns, near..near + 0x100, mask) {
            self.push_offsets::<V, 1>(ns, near, mask)
        } else if lie_in(ns, far..far + 0x1_0000, mask) {
            self.push_offsets::<V, 2>(ns, far, mask)
        } else if lie_in(ns, 0..i32::MAX.into(), mask) {
            self.push_offsets::<V, 4>(ns, 0, mask)
        } else {
            (self.push_exact(ns, mask), 0)
        }
    }

    #[inline(always)]
    fn push_offsets<V: Vector, const BYTES: usize>(
        &mut self,
        ns: V,
        base: i64,
        mask: Mask,
    ) -> (u8, u32) {
        let mut offsets = [0; LANES];
        (ns - V::splat(base)).to_narrow().compress(&mut offsets, mask);
        if self.bits.len() < self.used + REACH {
            self.grow();
        }
        let to: &mut [u8; REACH] = self.bits[self.used..].first_chunk_mut().expect("it has grown");
        for lane in 0..LANES {
            for byte in 0..BYTES {
                to[lane * BYTES + byte] = (offsets[lane] >> (8 * byte)) as u8;
            }
        }
        self.used += mask.count_ones() as usize * BYTES;
        (8 * BYTES as u8, base as u32)
    }

    #[cold]
    fn grow(&mut self) {
        self.bits.resize(self.used + GROWTH_BYTES, 0);
    }

    #[inline(always)]
    pub fn push_exact<V: Vector>(&mut self, ns: V, mask: Mask) -> u8 {
        self.exact.push(ns.only(mask).lanes().map(|ns| ns));
        EXACT
    }

    pub fn close(&mut self) {
        self.bits.resize(self.used + REACH, 0);
    }

    pub fn lengths(&self) -> Lengths<'_> {
        Lengths { bits: &self.bits, exact: &self.exact }
    }

    pub fn bytes(&self) -> u64 {
        let Self { ops, bits, places, exact, carry, noted, .. } = self;
        let lists = size_of_val(&**ops) + size_of_val(&**places) + size_of_val(&**exact);
        (lists + bits.len() + 4 * (carry.len() + noted.len())) as u64
    }
}

#[inline(always)]
fn lie_in<V: Vector>(ns: V, range: Range<i64>, mask: Mask) -> bool {
    ns.less(V::splat(range.end), mask) & !ns.less(V::splat(range.start), mask) == mask
}

/// Those of a window that have yet to be read.
#[derive(Clone, Copy)]
pub(super) struct Lengths<'a> {
    pub bits: &'a [u8],
    exact: &'a [Lanes],
}

impl Lengths<'_> {
    /// They are zero outside the mask. Only if it may do what is `RARE` does it give exact ones.
    #[inline(always)]
    pub fn take<V: Vector, const RARE: bool>(
        &mut self,
        (width, base): (u8, u32),
        mask: Mask,
    ) -> Option<V> {
        let width = u32::from(width);
        if width > SHORT_BITS {
            let own = if RARE { self.exact.split_off_first()? } else { return None };
            return Some(V::load(&own.map(|ns| ns), mask));
        }
        let bits = self.bits.first_chunk()?;
        self.bits = &self.bits[((mask.count_ones() * width / 8) as usize).min(REACH)..];
        Some(V::of_narrow(V::Narrow::unpack(Short { base, width, bits }, mask)))
    }
}
