//! The priced lengths of a window's edges and pieces of work, by [column](super::route::Column).
//!
//! A column has one width, so its loop decodes nothing. It begins with that and its stride. Each of its
//! operations then has a base, and a signed offset for every lane up to the last that any of them uses.

use std::ops::Range;

use ripplecast_tile::program::{LANES, Mask};

use super::scratch::Scratch;
use crate::vector::{Lanes, Vector, Word, prefetch};

const HEAD_BYTES: usize = 2;
const BASE_BYTES: usize = 4;
/// The width of lengths that are too long for a base, or that may yet be [changed](Lengths::add).
pub(super) const EXACT: usize = 8;
/// The bytes that must follow the start of any lengths, so that they can be read in vectors.
const REACH: usize = BASE_BYTES + EXACT * LANES;
const GROWTH_BYTES: usize = 1 << 16;

/// An expression for each width, which it has as a constant.
macro_rules! by_width {
    ($width:expr, $name:ident => $body:expr) => {
        by_width!($width, $name => $body, 0 1 2 4)
    };
    ($width:expr, $name:ident => $body:expr, $($bytes:literal)*) => {
        match $width {
            $($bytes => {
                const $name: usize = $bytes;
                $body
            })*
            _ => {
                const $name: usize = $crate::engine::sweep::lengths::EXACT;
                $body
            }
        }
    };
}
pub(super) use by_width;

#[derive(Debug, Default)]
pub(super) struct Lengths {
    bytes: Vec<u8>,
    pub used: usize,
}

impl Lengths {
    /// Appends a column whose lengths are zero outside their masks. Gives the place of its first
    /// operation, and its stride.
    #[inline(always)]
    pub fn push<V: Vector>(
        &mut self,
        (all, masks): (&[Lanes<V::Word>], &[Mask]),
        may_change: bool,
    ) -> [usize; 2] {
        // The least of the lanes would be a better base, but is slow to find.
        let base = |ns: &Lanes<V::Word>, mask: Mask| ns.get(mask.trailing_zeros() as usize);
        let (mut spread, mut longest, mut lanes) = (V::splat(0), V::splat(0), 0);
        for (ns, &mask) in all.iter().zip(masks) {
            let (own, base) = (V::load(ns, Mask::MAX), V::splat(base(ns, mask)));
            spread = spread.with(spread.max((own - base).max(base - own)), mask);
            (longest, lanes) = (longest.max(own), lanes | mask);
        }
        let is_over = |ns: V, most: i64| V::splat(most).is_ever_less(ns);
        let width = if may_change || V::Word::BITS == 64 && is_over(longest, i32::MAX.into()) {
            EXACT
        } else {
            usize::from(is_over(spread, 0))
                + usize::from(is_over(spread, i8::MAX.into()))
                + 2 * usize::from(is_over(spread, i16::MAX.into()))
        };
        let stride = BASE_BYTES + width * (LANES - lanes.leading_zeros() as usize);
        let first = self.used + HEAD_BYTES;
        self.used = first + all.len() * stride;
        if self.bytes.len() < self.used + REACH {
            self.grow();
        }
        self.bytes[first - HEAD_BYTES..first].copy_from_slice(&[width as u8, stride as u8]);
        by_width!(width, WIDTH => {
            for (at, (ns, &mask)) in all.iter().zip(masks).enumerate() {
                let to = self.bytes[first + at * stride..].first_chunk_mut().expect("it has grown");
                write::<V, WIDTH>(to, ns, if WIDTH == EXACT { 0 } else { base(ns, mask) });
            }
        });
        [first, stride]
    }

    #[cold]
    fn grow(&mut self) {
        self.bytes.resize(self.used + GROWTH_BYTES, 0);
    }

    /// For an operation of a column that may change.
    pub fn add(&mut self, place: usize, lane: usize, more_ns: i64) {
        let own = &mut self.bytes[place + BASE_BYTES..].as_chunks_mut().0[lane];
        *own = (i64::from_le_bytes(*own) + more_ns).to_le_bytes();
    }

    /// All of it in another order. Also gives each part's place.
    pub fn gathered(
        &self,
        parts: impl Iterator<Item = Range<usize>>,
        scratch: &Scratch,
    ) -> (Self, Vec<usize>) {
        let mut bytes = scratch.take_buffer(self.used + REACH);
        let copy = |part: Range<usize>| {
            bytes.extend_from_slice(&self.bytes[part.clone()]);
            bytes.len() - part.len()
        };
        let places = parts.map(copy).collect();
        bytes.extend([0; REACH]);
        (Self { bytes, used: self.used }, places)
    }

    pub fn into_buffer(self) -> Vec<u8> {
        self.bytes
    }

    /// The column of so many operations that begins at `next`, which it moves past that.
    #[inline(always)]
    pub fn column(&self, next: &mut usize, operations: u32) -> Layout {
        let &[width, stride] = self.bytes[*next..].first_chunk().expect("a column has a head");
        let place = *next + HEAD_BYTES;
        *next = place + operations as usize * usize::from(stride);
        Layout { place: place as u32, width, stride }
    }

    #[inline(always)]
    pub fn at(&self, Layout { place, width, stride }: Layout) -> Strided<'_> {
        Strided { width: width.into(), stride: stride.into(), bytes: &self.bytes[place as usize..] }
    }
}

#[inline(always)]
fn write<V: Vector, const WIDTH: usize>(to: &mut [u8; REACH], ns: &Lanes<V::Word>, base: i64) {
    let offsets = (V::load(ns, Mask::MAX) - V::splat(base)).lanes();
    to[..BASE_BYTES].copy_from_slice(&(base as i32).to_le_bytes());
    for lane in 0..LANES {
        let own = &mut to[BASE_BYTES + lane * WIDTH..][..WIDTH];
        own.copy_from_slice(&offsets.get(lane).to_le_bytes()[..WIDTH]);
    }
}

#[inline(always)]
fn offset<const WIDTH: usize>(all: &[u8], lane: usize) -> i64 {
    match WIDTH {
        0 => 0,
        1 => (all[lane] as i8).into(),
        2 => i16::from_le_bytes(all.as_chunks().0[lane]).into(),
        4 => i32::from_le_bytes(all.as_chunks().0[lane]).into(),
        _ => i64::from_le_bytes(all.as_chunks().0[lane]),
    }
}

/// Where and how a column's lengths are stored.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Layout {
    place: u32,
    width: u8,
    stride: u8,
}

impl Layout {
    /// Without its first few operations.
    pub fn from(self, at: usize) -> Self {
        Self { place: self.place + at as u32 * u32::from(self.stride), ..self }
    }
}

/// Those of one column.
#[derive(Clone, Copy)]
pub(super) struct Strided<'a> {
    pub width: usize,
    stride: usize,
    bytes: &'a [u8],
}

impl Strided<'_> {
    #[inline(always)]
    pub fn prefetch(&self, operations: usize, ahead: usize) {
        prefetch(self.bytes, ahead * 32, operations * self.stride);
    }

    /// One lane of its first operation.
    pub fn first_of(&self, lane: usize) -> i64 {
        let (base, own) = self.bytes.split_first_chunk().expect("it has a base");
        let offset = by_width!(self.width, WIDTH => offset::<WIDTH>(own, lane));
        offset.wrapping_add(i32::from_le_bytes(*base).into())
    }

    /// They are anything outside their mask.
    #[inline(always)]
    pub fn get<V: Vector, const WIDTH: usize>(&self, at: usize) -> V {
        let place = at * self.stride;
        let own: &[u8; REACH] = self.bytes[place..place + REACH].as_array().expect("it is whole");
        let (base, own) = own.split_first_chunk().expect("it has a base");
        let offset = |lane: usize| offset::<WIDTH>(own, lane);
        V::load(&Lanes::of(offset), Mask::MAX) + V::splat(i32::from_le_bytes(*base).into())
    }
}
