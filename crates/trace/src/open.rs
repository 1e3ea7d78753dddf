//! The events of a chunk that is still being written, in 6 bytes each, or 10 with gaps.
//!
//! A producer may hold tens of thousands of these. An empty one holds no memory.

use std::hash::BuildHasher;

use bytes::Bytes;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::codec::{self, Columns, ShapeRef, TooLarge};
use crate::{Event, Nanos, Notes, Op, Part, RegionKey, Step};

/// Durations as halves of 32 bits. Zeros at the end of either half are not stored, so a column of
/// zeros takes no room, and nor do the high halves of durations under four seconds.
#[derive(Debug, Default)]
struct Durations {
    halves: [Vec<u32>; 2],
}

impl Durations {
    #[inline]
    fn push(&mut self, index: usize, duration: Nanos) {
        let bits = [duration.0 as u32, (duration.0 >> 32) as u32];
        for (half, bits) in self.halves.iter_mut().zip(bits) {
            if bits != 0 {
                if half.len() < index {
                    half.resize(index, 0);
                }
                half.push(bits);
            }
        }
    }

    /// Empty if all are 0.
    fn widen_ns(&self, count: usize) -> Vec<u64> {
        let [low, high] = &self.halves;
        let mut values_ns: Vec<u64> = low.iter().copied().map(u64::from).collect();
        values_ns.resize(if low.is_empty() && high.is_empty() { 0 } else { count }, 0);
        values_ns.iter_mut().zip(high).for_each(|(ns, &high)| *ns |= u64::from(high) << 32);
        values_ns
    }
}

#[derive(Debug)]
struct KnownShape {
    op: Op,
    region: RegionKey,
    parts: std::ops::Range<u32>,
    /// The latest event with this shape that was not foreseen.
    event: u16,
}

#[derive(Debug, Default)]
pub(crate) struct OpenChunk {
    shapes: Vec<KnownShape>,
    parts: Vec<Part>,
    /// If two shapes have one hash, the later one is listed again each time, which loses nothing.
    shape_by_hash: FxHashMap<u64, u16>,
    /// The earlier event whose shape the next one will have, if the rank is in a loop.
    echo: usize,
    steps: Vec<(Step, u32)>,
    shape: Vec<u16>,
    gaps: Durations,
    lengths: Durations,
    origin: Nanos,
    last_end: Nanos,
}

impl OpenChunk {
    #[inline]
    pub fn events(&self) -> usize {
        self.shape.len()
    }

    /// How many parts the distinct shapes have between them.
    #[inline]
    pub fn parts(&self) -> usize {
        self.parts.len()
    }

    /// Each event's shape.
    pub fn sequence(&self) -> &[u16] {
        &self.shape
    }

    #[inline(always)]
    fn add_to_step(&mut self, step: Step, count: u32) {
        match self.steps.last_mut() {
            Some((last, events)) if *last == step => *events += count,
            _ => self.steps.push((step, count)),
        }
    }

    /// Appends events of known shapes, which follow the last without gaps until `end`.
    #[inline(always)]
    pub fn repeat(&mut self, shapes: &[u16], lengths_ns: &[u32], step: Step, end: Nanos) {
        assert!(shapes.len() == lengths_ns.len() && !self.shape.is_empty());
        self.add_to_step(step, shapes.len() as u32);
        let [low, _] = &mut self.lengths.halves;
        if low.len() < self.shape.len() {
            low.resize(self.shape.len(), 0);
        }
        low.extend_from_slice(lengths_ns);
        self.shape.extend_from_slice(shapes);
        (self.echo, self.last_end) = (self.echo + shapes.len(), end);
    }

    /// Appends an event whose times the caller has checked, up to `MAX_CHUNK_EVENTS` of them.
    #[inline(always)]
    pub fn push(&mut self, event: &Event<'_>) {
        let index = self.events();
        if index == 0 {
            (self.origin, self.last_end) = (event.start, event.start);
        }
        self.add_to_step(event.step, 1);
        let shape = match self.shape.get(self.echo) {
            Some(&shape) if self.is_shape_of(shape, event) => shape,
            _ => self.find_shape(event),
        };
        self.echo += 1;
        self.shape.push(shape);
        self.gaps.push(index, event.start - self.last_end);
        self.lengths.push(index, event.end - event.start);
        self.last_end = event.end;
    }

    #[inline(always)]
    fn shape(&self, index: usize) -> ShapeRef<'_> {
        let KnownShape { op, region, ref parts, .. } = self.shapes[index];
        ShapeRef { op, region, parts: &self.parts[parts.start as usize..parts.end as usize] }
    }

    #[inline(always)]
    pub fn is_shape_of(&self, index: u16, event: &Event<'_>) -> bool {
        let ShapeRef { op, region, parts } = self.shape(index.into());
        let mut is_same =
            op == event.op && region == event.region && parts.len() == event.parts.len();
        // Comparing the slices would be a call.
        for (own, other) in parts.iter().zip(event.parts) {
            is_same = is_same && own == other;
        }
        is_same
    }

    fn find_shape(&mut self, event: &Event<'_>) -> u16 {
        let Event { op, region, parts, .. } = *event;
        let hash = FxBuildHasher.hash_one((op, region, parts));
        let (new, now) = (self.shapes.len() as u16, self.events() as u16);
        let mut index = *self.shape_by_hash.entry(hash).or_insert(new);
        if index == new || !self.is_shape_of(index, event) {
            index = new;
            let first = self.parts.len() as u32;
            self.parts.extend_from_slice(parts);
            let parts = first..self.parts.len() as u32;
            self.shapes.push(KnownShape { op, region, parts, event: now });
        }
        self.echo = std::mem::replace(&mut self.shapes[usize::from(index)].event, now).into();
        index
    }

    pub fn encode(&self, notes: &Notes, first_event: u64) -> Result<Bytes, TooLarge> {
        codec::encode(Columns {
            notes,
            first_event,
            origin: self.origin,
            shapes: (0..self.shapes.len()).map(|index| self.shape(index)).collect(),
            steps: self.steps.clone(),
            shape: &self.shape,
            gaps_ns: self.gaps.widen_ns(self.events()),
            lengths_ns: self.lengths.widen_ns(self.events()),
        })
    }
}
