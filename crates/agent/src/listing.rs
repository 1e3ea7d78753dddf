//! Chooses the events whose [call paths](CallPath) a chunk lists.

use std::mem::{Discriminant, discriminant};

use ripplecast_trace::{CallPath, Event, Op, RankWriter, RegionKey};
use rustc_hash::FxHashSet;

use crate::stacks::Stacks;

#[derive(Clone, Copy, Default)]
struct Listed {
    /// The event that has its frames.
    spelt_at: Option<u64>,
    /// The chunk, op and region of its last compute block, and of its last call.
    last: [Option<(u32, Discriminant<Op>, RegionKey)>; 2],
}

pub struct Listing {
    pub stacks: Stacks,
    /// Those of the next event, and of the last.
    pub stack: u32,
    last_stack: u32,
    /// The event after the last that is listed.
    unlisted_from: u64,
    /// By stack.
    listed: Vec<Listed>,
    /// The open chunk, and the places that it lists.
    places: (u32, FxHashSet<(u32, Discriminant<Op>, RegionKey)>),
}

impl Listing {
    pub fn new() -> Self {
        let (listed, places) = Default::default();
        Self { stacks: Stacks::new(), stack: 0, last_stack: 0, unlisted_from: 0, listed, places }
    }

    /// To be called just before `writer` is given the event.
    #[inline(always)]
    pub fn note(&mut self, event: &Event, writer: &mut RankWriter) {
        let place = Some((writer.chunks(), discriminant(&event.op), event.region));
        let is_known =
            |listed: &Listed| listed.last[usize::from(!matches!(event.op, Op::Compute))] == place;
        let is_long = event.end - event.start >= CallPath::LONG;
        let is_plain = !is_long && self.listed.get(self.stack as usize).is_some_and(is_known);
        if !is_plain {
            self.consider(event, is_long, writer);
        }
        self.last_stack = self.stack;
    }

    /// Notes events that the chunk has had before, of which the last has `stack`.
    pub fn pass(&mut self, stack: u32) {
        (self.stack, self.last_stack) = (stack, stack);
    }

    #[cold]
    fn consider(
        &mut self,
        &Event { op, region, .. }: &Event,
        is_long: bool,
        writer: &mut RankWriter,
    ) {
        let (stack, chunk, open) = (self.stack, writer.chunks(), writer.open_events());
        self.listed.resize(self.listed.len().max(stack as usize + 1), Listed::default());
        self.listed[stack as usize].last[usize::from(op != Op::Compute)] =
            Some((chunk, discriminant(&op), region));
        if std::mem::replace(&mut self.places.0, chunk) != chunk {
            self.places.1.clear();
        }
        let is_listed = self.places.1.insert((stack, discriminant(&op), region)) || is_long;
        if is_long && op == Op::Compute {
            self.list_last(writer);
        }
        if is_listed {
            self.list(stack, open.end, writer);
            self.unlisted_from = open.end + 1;
        }
    }

    /// Also before a chunk is saved by the clock, since a long block often follows then.
    pub fn list_last(&mut self, writer: &mut RankWriter) {
        let open = writer.open_events();
        if self.unlisted_from.max(open.start) < open.end {
            self.list(self.last_stack, open.end - 1, writer);
            self.unlisted_from = open.end;
        }
    }

    fn list(&mut self, stack: u32, event: u64, writer: &mut RankWriter) {
        writer.list_path(event, self.path(stack, event));
    }

    /// A stack as it is to be written for `event`.
    pub fn path(&mut self, stack: u32, event: u64) -> CallPath {
        self.listed.resize(self.listed.len().max(stack as usize + 1), Listed::default());
        let spelt_at = &mut self.listed[stack as usize].spelt_at;
        spelt_at.map(CallPath::SameAs).unwrap_or_else(|| {
            let frames = self.stacks.get(stack);
            *spelt_at = frames.map(|_| event);
            CallPath::Frames(frames.unwrap_or_default().to_vec())
        })
    }
}
