//! A tile's instructions and times track by track, which is how events see them.
//!
//! A program holds the same values in the order of its rows. [`each_lane`] goes from one order to
//! the other, and is the only thing that does.

use ripplecast_trace::Op;

use crate::program::{Class, Code, Instruction, LANES, lanes_of};
use crate::{Action, Link, LinkKind, Tile, WaitKind, WorkKind};

/// Flags of an entry: which of its two lengths are in a piece of work, and which begin one.
pub(crate) const HAS_GAP: u8 = 1;
pub(crate) const GAP_BEGINS: u8 = 2;
pub(crate) const RESIDUAL_BEGINS: u8 = 4;
pub(crate) const FLAG_BITS: u32 = 3;
const NO_PIECE: u32 = u32::MAX;

/// An instruction for one lane, in one word so that lanes are quick to compare.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Item(u64);

impl Item {
    #[inline(always)]
    pub fn new(code: Code, operand: u32) -> Self {
        Self::of_kind(code, WaitKind::LateSender, operand)
    }

    #[inline(always)]
    fn of_kind(code: Code, kind: WaitKind, operand: u32) -> Self {
        Self(code as u64 | (kind as u64) << 8 | u64::from(operand) << 32)
    }

    #[inline(always)]
    pub fn code(self) -> Code {
        Code::ALL[self.0 as usize % 8]
    }

    #[inline(always)]
    pub fn on(self, mask: u16) -> Instruction {
        let kind = WaitKind::ALL[usize::from((self.0 >> 8) as u8)];
        Instruction { code: self.code(), kind, mask, operand: (self.0 >> 32) as u32 }
    }
}

/// One track's part of a row: where among the items it begins, and how many edges follow its first.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Part {
    pub first: u32,
    pub edges: u32,
}

/// What [`Tracks::of`] needs of an action.
#[derive(Clone, Copy)]
struct Brief {
    gap_class: u32,
    class: u32,
    edges: u32,
    events: u32,
    posts: bool,
    resumes: bool,
    at_cut: WaitKind,
    completes_requests: bool,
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
    /// One more follows the last.
    pub parts: Vec<Part>,
    /// For each track, where its parts end.
    pub ends: Vec<u32>,
    pub starts: Vec<Start>,
    /// For each entry.
    pub flags: Vec<u8>,
    /// Those of work and edges are left to [`set_lengths`](crate::times::set_lengths).
    pub values: Values,
}

impl Tracks {
    /// `origins` has each post's region. A call whose only edge is from a slot that is in `cuts` first waits
    /// for that cut, and so do the tracks at their ends if `ends_at_cut`.
    pub fn of(
        tile: &Tile,
        mut origins: impl Iterator<Item = u32>,
        (cuts, ends_at_cut): (&[bool], bool),
    ) -> Self {
        let mut all = Self::default();
        let brief = |(action, [gap_class, class]): (&Action, [u32; 2])| {
            let &Action { edges, events, posts, resumes, op, .. } = action;
            let (at_cut, completes_requests) =
                (WaitKind::at_cut(op), matches!(op, Op::Wait | Op::Test));
            Brief { gap_class, class, edges, events, posts, resumes, at_cut, completes_requests }
        };
        let briefs: Vec<_> =
            tile.actions.iter().zip(all.classify(&tile.actions)).map(brief).collect();
        let edge_of = |link: &Link| {
            Item::of_kind(Code::Edge, WaitKind::of(link.kind), link.is_collective().into())
        };
        let edges: Vec<_> = tile.links.iter().map(edge_of).collect();
        let most_parts = tile.edge_slot.len() + 2 * tile.tracks.len() + 1;
        let mut items =
            Vec::with_capacity(tile.entries() + 2 * most_parts + 2 * tile.posts as usize);
        let (mut parts, mut waits) =
            (Vec::with_capacity(most_parts), Vec::with_capacity(most_parts));
        all.flags = vec![0; tile.entries()];
        // For each class of gap, the last span that had an entry in its region.
        let mut seen_in = vec![0; all.classes.len()];
        let (mut works, mut posts, mut edge, mut spans_done) = (0, 0, 0, 0);
        for (spans, entries) in tile.track_spans() {
            let mut start = Start::default();
            for (code, count) in [
                (Code::Enter, spans_done),
                (Code::Work, works),
                (Code::Post, posts),
                (Code::Wait, waits.len() as u32),
                (Code::Edge, edge as u32),
            ] {
                start[code as usize] = count;
            }
            all.starts.push(start);
            parts.extend(
                (!spans.is_empty()).then_some(Part { first: items.len() as u32, edges: 0 }),
            );
            let (mut since_wait, mut first) = (0u32, entries.start);
            let entering = if ends_at_cut { entries.end } else { 0 }.wrapping_sub(1);
            for span in spans {
                spans_done += 1;
                items.push(Item::new(Code::Enter, 0));
                all.values[Code::Enter as usize].push(span.phase.0.into());
                let (own, mut piece) = (first..first + span.entries as usize, NO_PIECE);
                let columns =
                    tile.action[own.clone()].iter().zip(&tile.gap.short_ns()[own.clone()]);
                for (entry, ((&action, &gap_ns), flags)) in
                    own.clone().zip(columns.zip(&mut all.flags[own.clone()]))
                {
                    let action = &briefs[action as usize];
                    // A delay may go before a region's first call, so that gap stays even if empty.
                    let is_first =
                        std::mem::replace(&mut seen_in[action.gap_class as usize], spans_done)
                            != spans_done;
                    if gap_ns > 0 || is_first && !action.resumes {
                        *flags = HAS_GAP;
                        if piece != action.gap_class {
                            (*flags, piece, works) =
                                (HAS_GAP | GAP_BEGINS, action.gap_class, works + 1);
                            items.push(Item::new(Code::Work, piece));
                        }
                    }
                    if action.posts {
                        let origin = origins.next().expect("every post has an origin");
                        items.push(Item::new(Code::Post, origin));
                        (piece, posts) = (NO_PIECE, posts + 1);
                    }
                    if action.edges > 0 || entry == entering {
                        let mut begin = |items: &mut Vec<Item>, item, edges| {
                            parts.push(Part { first: items.len() as u32, edges });
                            items.push(item);
                            waits.push(std::mem::take(&mut since_wait).into());
                        };
                        if entry == entering
                            || action.edges == 1 && cuts[tile.edge_slot[edge] as usize]
                        {
                            begin(
                                &mut items,
                                Item::of_kind(Code::Cut, action.at_cut, action.class),
                                0,
                            );
                        }
                        if action.edges > 0 {
                            begin(&mut items, Item::new(Code::Wait, action.class), action.edges);
                            for &link in &tile.edge_link[edge..][..action.edges as usize] {
                                let is_blocking = !action.completes_requests
                                    && matches!(
                                        tile.links[link as usize].kind,
                                        LinkKind::Collective(_)
                                    );
                                items.push(match is_blocking {
                                    true => Item::of_kind(Code::Edge, action.at_cut, 1),
                                    false => edges[link as usize],
                                });
                            }
                            (piece, edge) = (NO_PIECE, edge + action.edges as usize);
                        }
                    }
                    if action.events > 0 && piece != action.class {
                        (*flags, piece, works) =
                            (*flags | RESIDUAL_BEGINS, action.class, works + 1);
                        items.push(Item::new(Code::Work, piece));
                    }
                    since_wait = since_wait.wrapping_add(action.events);
                }
                first = own.end;
            }
            all.ends.push(parts.len() as u32);
        }
        parts.push(Part { first: items.len() as u32, edges: 0 });
        all.values[Code::Wait as usize] = waits;
        Self { items, parts, ..all }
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

    /// A track's parts, and the one after them.
    pub fn parts_of(&self, track: usize) -> &[Part] {
        let first = track.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.parts[first as usize..=self.ends[track] as usize]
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
#[inline(always)]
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
