//! A tile's instructions and times track by track, which is how events see them.
//!
//! A program holds the same values in the order of its rows. [`each_lane`] goes from one order to
//! the other, and is the only thing that does.

use crate::program::{Class, Code, Instruction, LANES, lanes_of};
use crate::{Action, Link, Tile, WaitKind, WorkKind};

/// Flags of an entry: which of its two lengths are in a piece of work, and which begin one.
pub(crate) const HAS_GAP: u8 = 1;
pub(crate) const GAP_BEGINS: u8 = 2;
pub(crate) const RESIDUAL_BEGINS: u8 = 4;
pub(crate) const FLAG_BITS: u32 = 3;

/// An instruction for one lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Item {
    pub code: Code,
    pub kind: WaitKind,
    pub operand: u32,
}

impl Item {
    pub fn new(code: Code, operand: u32) -> Self {
        Self { code, kind: WaitKind::LateSender, operand }
    }

    pub fn on(self, mask: u16) -> Instruction {
        Instruction { code: self.code, kind: self.kind, mask, operand: self.operand }
    }
}

/// By [`Code`]: the values of all tracks' items, track after track. Cuts share those of waits.
pub(crate) type Values = [Vec<i64>; 6];
/// By [`Code`]: where a track's values begin, or its posts.
pub(crate) type Start = [u32; 6];

pub(crate) fn list_of(code: Code) -> usize {
    (if code == Code::Cut { Code::Wait } else { code }) as usize
}

#[derive(Debug, Default)]
pub(crate) struct Tracks {
    pub classes: Vec<Class>,
    pub items: Vec<Item>,
    /// For each track, where its items end.
    pub ends: Vec<u32>,
    pub starts: Vec<Start>,
    /// For each entry.
    pub flags: Vec<u8>,
    /// Those of work and edges are left to [`set_lengths`](crate::times::set_lengths).
    pub values: Values,
}

impl Tracks {
    /// `origins` has each post's region. A call whose only edge is from one of the ascending `cuts` first waits
    /// for that cut, and so do the tracks at their ends if `ends_at_cut`.
    pub fn of(
        tile: &Tile,
        mut origins: impl Iterator<Item = u32>,
        (cuts, ends_at_cut): (&[u32], bool),
    ) -> Self {
        let mut all = Self::default();
        all.items.reserve(tile.entries() + tile.edge_slot.len());
        all.flags.reserve(tile.entries());
        let classes = all.classify(&tile.actions);
        let edge_of = |link: &Link| Item {
            code: Code::Edge,
            kind: WaitKind::of(link.kind),
            operand: link.is_collective().into(),
        };
        let edges: Vec<_> = tile.links.iter().map(edge_of).collect();
        // For each class of gap, the last span that had an entry in its region.
        let mut seen_in = vec![0; all.classes.len()];
        let (mut counts, mut spans_done) = (Start::default(), 0);
        for (track, (spans, entries)) in tile.tracks.iter().zip(tile.track_spans()) {
            all.starts.push(counts);
            let (mut event, mut waited_at, mut entry) = (track.first_event, None, entries.start);
            let mut push = |all: &mut Self, item: Item, value: Option<i64>| {
                all.items.push(item);
                all.values[list_of(item.code)].extend(value);
                counts[list_of(item.code)] += 1;
                counts[Code::Edge as usize] as usize
            };
            let mut since_wait = |event: u64| {
                let more = event - waited_at.replace(event).unwrap_or(track.first_event);
                Some((more as u32).into())
            };
            for span in spans {
                spans_done += 1;
                let mut edge = push(&mut all, Item::new(Code::Enter, 0), Some(span.phase.0.into()));
                let mut piece = None;
                for entry in entry..entry + span.entries as usize {
                    let action = tile.action_of(entry);
                    let [gap_class, class] = classes[tile.action[entry] as usize];
                    let mut flags = 0;
                    // A delay may go before a region's first call, so that gap stays even if empty.
                    let is_first = std::mem::replace(&mut seen_in[gap_class as usize], spans_done)
                        != spans_done;
                    if tile.gap.short_ns()[entry] > 0 || is_first && !action.resumes {
                        flags |= HAS_GAP;
                        if piece.replace(gap_class) != Some(gap_class) {
                            flags |= GAP_BEGINS;
                            push(&mut all, Item::new(Code::Work, gap_class), None);
                        }
                    }
                    if action.posts {
                        let origin = origins.next().expect("every post has an origin");
                        push(&mut all, Item::new(Code::Post, origin), None);
                        piece = None;
                    }
                    if action.edges == 1 && cuts.binary_search(&tile.edge_slot[edge]).is_ok()
                        || ends_at_cut && entry + 1 == entries.end
                    {
                        let kind = WaitKind::at_cut(action.op);
                        let item = Item { code: Code::Cut, kind, operand: class };
                        push(&mut all, item, since_wait(event));
                    }
                    if action.edges > 0 {
                        push(&mut all, Item::new(Code::Wait, class), since_wait(event));
                        for _ in 0..action.edges {
                            edge = push(&mut all, edges[tile.edge_link[edge] as usize], None);
                        }
                        piece = None;
                    }
                    if action.events > 0 && piece.replace(class) != Some(class) {
                        flags |= RESIDUAL_BEGINS;
                        push(&mut all, Item::new(Code::Work, class), None);
                    }
                    event += u64::from(action.events);
                    all.flags.push(flags);
                }
                entry += span.entries as usize;
            }
            all.ends.push(all.items.len() as u32);
        }
        all
    }

    /// For each action, the class of its gap and its own.
    fn classify(&mut self, actions: &[Action]) -> Vec<[u32; 2]> {
        let of = |action: &Action| {
            [WorkKind::Compute, WorkKind::of(action.op)].map(|kind| (kind, action.region))
        };
        let mut classes: Vec<_> = actions.iter().flat_map(of).collect();
        classes.sort_unstable();
        classes.dedup();
        self.classes = classes.iter().map(|&(kind, region)| Class { region, kind }).collect();
        let number = |class| classes.partition_point(|other| *other < class) as u32;
        actions.iter().map(|action| of(action).map(number)).collect()
    }

    pub fn items_of(&self, track: usize) -> &[Item] {
        let first = track.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.items[first as usize..self.ends[track] as usize]
    }
}

/// Where each track's values begin, by counting the lanes of a program's instructions. One more
/// follows the last track.
pub(crate) fn starts_of(instructions: &[Instruction], tracks: usize) -> Vec<Start> {
    let mut starts = vec![Start::default(); tracks + 1];
    each_lane(instructions, &mut starts, |_, _| {});
    let mut sum = Start::default();
    for start in &mut starts {
        let after = std::array::from_fn(|list| sum[list] + start[list]);
        *start = std::mem::replace(&mut sum, after);
    }
    starts
}

/// Gives each instruction within a row, and for each of its lanes the index of that lane's item in
/// the list of its code.
#[inline]
pub(crate) fn each_lane(
    instructions: &[Instruction],
    next: &mut [Start],
    mut visit: impl FnMut(&Instruction, &[u32]),
) {
    let (mut first_track, mut indices) = (0, [0; LANES]);
    for instruction in instructions {
        match instruction.code {
            Code::Row => first_track = instruction.operand as usize * LANES,
            Code::Join => {}
            code => {
                let (list, mut count) = (list_of(code), 0);
                for lane in lanes_of(instruction.mask) {
                    let next = &mut next[first_track + lane][list];
                    indices[count % LANES] = *next;
                    (*next, count) = (*next + 1, count + 1);
                }
                visit(instruction, &indices[..count]);
            }
        }
    }
}
