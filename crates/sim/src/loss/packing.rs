//! Cells as they are kept between passes and sent between servers, in about three bytes each.
//!
//! A bundle is its size in bytes and then its blocks. A block is a [pack](ripplecast_tile::packed) of its
//! column and rows, one of its factor, a byte for each row, and then packs. The byte says which of the row's four figures have
//! one. The others are those of the row before.

use std::ops::Range;

use bytes::Bytes;
use ripplecast_tile::RegionId;
use ripplecast_tile::packed::{PADDING, Pack, push, push_all};
use ripplecast_tile::program::{LANES, Mask};

use super::cells::{Block, Bundle};
use super::column::{Column, TimeKind};
use crate::InstructionSet;
use crate::vector::{Vector, Vectorised, in_lanes, unpack};
use crate::work::lanes_where;

/// The cells of some consecutive bundles in one band of steps.
#[derive(Clone, Debug, Default)]
pub struct PackedCells {
    /// Each has some bundles, and then as many bytes as [`PADDING`].
    pub chunks: Vec<Bytes>,
}

/// Appends what `write` does, after its size.
pub(super) fn push_sized(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let first = out.len();
    out.extend([0; 4]);
    write(out);
    let size = u32::try_from(out.len() - first).expect("a bundle has under 4 GiB");
    out[first..first + 4].copy_from_slice(&size.to_le_bytes());
}

/// Where each thing lies that [`push_sized`] wrote, with its size. The bytes end with padding.
pub(super) fn sized(bytes: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let size = bytes[end..].first_chunk().filter(|_| end + PADDING.len() < bytes.len())?;
        let first = end;
        end += u32::from_le_bytes(*size) as usize;
        Some(first..end)
    })
}

impl Column {
    pub(super) fn number(self) -> i64 {
        (self.region.index() * TimeKind::ALL.len() + self.kind as usize) as i64
    }

    pub(super) fn of_number(number: i64) -> Self {
        let kinds = TimeKind::ALL.len();
        let region = RegionId((number as usize / kinds) as u32);
        Self { region, kind: TimeKind::ALL[number as usize % kinds] }
    }
}

#[inline(always)]
fn add_figures(block: &Block, figures: &mut Vec<[i64; LANES]>, heads: &mut Vec<u8>) {
    let mut lasts = [[0; LANES]; 4];
    for (row, cells) in block.rows() {
        // Lanes without a cell repeat another, so that the pack stays narrow.
        let other = cells.cell(0, cells.mask().trailing_zeros() as usize % LANES);
        let [mut pieces, mut ns, mut rest_ns, mut windows] = [[0; LANES]; 4];
        for lane in 0..LANES {
            let has = cells.pieces[lane] > 0;
            pieces[lane] = cells.pieces[lane].into();
            ns[lane] = if has { cells.ns[lane] } else { other.amount.ns };
            rest_ns[lane] = ns[lane] - if has { cells.longest_ns[lane] } else { other.longest_ns };
            let window = if has { cells.windows[lane] } else { other.window };
            windows[lane] = window.0.wrapping_sub(row).into();
        }
        let mut head = 0;
        for (at, (own, last)) in [pieces, ns, rest_ns, windows].iter().zip(&mut lasts).enumerate() {
            if lanes_where(|lane| own[lane] != last[lane]) != 0 {
                (*last, head) = (*own, head | 1 << at);
                figures.push(*own);
            }
        }
        heads.push(head);
    }
}

/// One chunk.
pub(super) fn pack(bundles: &[Bundle]) -> Bytes {
    let (mut out, mut figures) = (Vec::new(), Vec::new());
    for bundle in bundles {
        push_sized(&mut out, |out| {
            for (column, block) in &bundle.blocks {
                push(&[column.number(), block.first.into(), block.rows.len() as i64], out);
                push(&[block.factor], out);
                figures.clear();
                in_lanes(
                    #[inline(always)]
                    || add_figures(block, &mut figures, out),
                );
                match bundle.ranks.len() {
                    LANES => push_all(figures.as_flattened(), out),
                    count => figures.iter().for_each(|lanes| push(&lanes[..count], out)),
                }
            }
        });
    }
    out.extend(PADDING);
    Bytes::copy_from_slice(&out)
}

impl PackedCells {
    pub fn bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.len() + size_of::<Bytes>()).sum()
    }

    /// Some of its bundles, counted from its first.
    pub(super) fn only(&self, wanted: Range<usize>) -> Self {
        let mut places = 0..;
        let part = |chunk: &Bytes| {
            let own = sized(chunk).zip(&mut places).filter(|(_, at)| wanted.contains(at));
            let bytes = own.map(|it| it.0).reduce(|first, last| first.start..last.end)?;
            Some(chunk.slice(bytes.start..bytes.end + PADDING.len()))
        };
        Self { chunks: self.chunks.iter().filter_map(part).collect() }
    }

    /// Each one's blocks, and as many bytes more as the padding has.
    pub(super) fn bundles(&self) -> impl Iterator<Item = &[u8]> {
        self.chunks.iter().flat_map(|chunk| {
            sized(chunk).map(|own| &chunk[own.start + 4..own.end + PADDING.len()])
        })
    }
}

/// Adds a packed bundle's cells in some rows and columns to its blocks.
pub(super) struct Unpacking<'a, 'b> {
    pub packed: &'a [u8],
    pub rows: &'a Range<u32>,
    /// Ascending. `None` is all.
    pub columns: Option<&'a [Column]>,
    pub bundle: &'a mut Bundle<'b>,
}

impl Unpacking<'_, '_> {
    pub fn unpack(self) {
        InstructionSet::default().run(self);
    }
}

impl Vectorised for Unpacking<'_, '_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) {
        let Self { mut packed, rows, columns, bundle } = self;
        let (count, blocks) = (bundle.ranks.len(), &mut bundle.blocks);
        let mask = Mask::MAX >> (LANES - count);
        while packed.len() > PADDING.len() {
            let (head, factor) = (Pack::take(&mut packed, 3), Pack::take(&mut packed, 1).get(0));
            let (column, first) = (Column::of_number(head.get(0)), head.get(1) as u32);
            let all = first..first + head.get(2) as u32;
            let wanted = all.start.max(rows.start)..all.end.min(rows.end);
            let mut block = None;
            if !wanted.is_empty() && columns.is_none_or(|it| it.binary_search(&column).is_ok()) {
                let place = blocks.binary_search_by_key(&column, |own| own.0);
                let place = place.inspect_err(|&at| blocks.insert(at, (column, Block::default())));
                let end =
                    if blocks.len() > super::cells::MANY_COLUMNS { wanted.end } else { rows.end };
                let own = &mut blocks[place.unwrap_or_else(|at| at)].1;
                own.cover(&wanted, end);
                own.factor = factor;
                block = Some(own);
            }
            let (heads, mut figures) =
                (packed.split_off(..all.len()).unwrap_or_default(), [V::splat(0); 4]);
            for (row, head) in all.zip(heads) {
                for (at, figure) in figures.iter_mut().enumerate() {
                    if head >> at & 1 == 1 {
                        *figure = unpack(&mut packed, mask);
                    }
                }
                let Some(block) = block.as_mut().filter(|_| wanted.contains(&row)) else {
                    continue;
                };
                let [pieces, ns, rest_ns, windows] = figures;
                let (pieces, windows) =
                    (pieces.to_narrow(), (windows + V::splat(row.into())).to_narrow());
                // Another band may have the cells of other lanes, but never of these.
                let has = V::Narrow::splat(0).less(pieces, mask);
                let (longest_ns, ns) = ((ns - rest_ns).only(has).lanes().0, ns.only(has).lanes().0);
                let (pieces, windows) = (pieces.lanes().0, windows.only(has).lanes().0);
                let place = &mut block.rows[(row - block.first) as usize];
                let mut cells = place.clone();
                for lane in 0..LANES {
                    cells.pieces[lane] |= pieces[lane] as u32;
                    cells.ns[lane] |= ns[lane];
                    cells.longest_ns[lane] |= longest_ns[lane];
                    cells.windows[lane].0 |= windows[lane] as u32;
                }
                *place = cells;
            }
        }
    }
}

/// Serialises many numbers that lie near their neighbours.
pub(super) mod numbers {
    use bytes::Bytes;
    use ripplecast_tile::packed::{PADDING, push_all, take_all};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    #[derive(Serialize, Deserialize)]
    pub struct Packed(usize, Bytes);

    impl Packed {
        /// None may be negative.
        pub fn new(values: impl Iterator<Item = i64>) -> Self {
            let (values, mut out) = (Vec::from_iter(values), Vec::new());
            push_all(&values, &mut out);
            Self(values.len(), out.into())
        }

        pub fn values(&self) -> Vec<i64> {
            take_all(&mut &[&self.1[..], &PADDING].concat()[..], self.0)
        }
    }

    pub fn serialize<S: Serializer>(values: &[u32], to: S) -> Result<S::Ok, S::Error> {
        Packed::new(values.iter().map(|&value| value.into())).serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>, T: FromIterator<u32>>(
        from: D,
    ) -> Result<T, D::Error> {
        Ok(Packed::deserialize(from)?.values().into_iter().map(|value| value as u32).collect())
    }
}
