//! A tile's instructions and times track by track, which is how events see them.
//!
//! A program holds the same values in the order of its rows. [`each_lane`] goes from one order to
//! the other, and is the only thing that does.

use ripplecast_trace::Op;

use crate::program::{Class, Code, Instruction, LANES, lanes_of};
use crate::schedule::{CUT_LEAD, Schedule};
use crate::{Action, Arrival, Link, LinkKind, Tile, WaitKind, WorkKind};

/// Flags of an entry: which of its two lengths are in a piece of work, and which begin one.
pub(crate) const HAS_GAP: u8 = 1;
pub(crate) const GAP_BEGINS: u8 = 2;
pub(crate) const RESIDUAL_BEGINS: u8 = 4;
pub(crate) const FLAG_BITS: u32 = 3;
const NO_PIECE: u32 = u32::MAX;

/// An instruction for one lane, in one word so that lanes are quick to compare.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Item(u32);

impl Item {
    /// Equal to no other.
    pub const NONE: Self = Self(u32::MAX);
    const OPERANDS: u32 = 1 << 26;

    #[inline(always)]
    pub fn new(code: Code, operand: u32) -> Self {
        Self::of_kind(code, WaitKind::LateSender, operand)
    }

    #[inline(always)]
    fn of_kind(code: Code, kind: WaitKind, operand: u32) -> Self {
        debug_assert!(operand < Self::OPERANDS);
        Self(code as u32 | (kind as u32) << 3 | operand << 6)
    }

    #[inline(always)]
    pub fn on(self, mask: u16) -> Instruction {
        let (code, kind) = (
            Code::ALL[self.0 as usize % 8],
            WaitKind::ALL[(self.0 as usize / 8 % 8).min(WaitKind::COUNT - 1)],
        );
        Instruction { code, kind, mask, operand: self.0 >> 6 }
    }
}

/// One track's part of a row: where among the items it begins, and how many edges follow its first.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Part {
    pub first: u32,
    pub edges: u32,
    /// [`END`] for the one that follows a track's last.
    pub level: u32,
}

pub(crate) const END: u32 = u32::MAX;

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

/// By [`Code`]: where a track's values begin, or its posts.
pub(crate) type Start = [u32; 6];

pub(crate) fn list_of(code: Code) -> usize {
    (if code == Code::Cut { Code::Wait } else { code }) as usize
}

#[derive(Debug, Default)]
pub(crate) struct Tracks {
    pub classes: Vec<Class>,
    /// One more follows the last.
    pub items: Vec<Item>,
    pub parts: Vec<Part>,
    /// For each track, where its parts begin.
    pub first_parts: Vec<u32>,
    /// One more follows the last track.
    pub starts: Vec<Start>,
    /// For each entry.
    pub flags: Vec<u8>,
    /// The values of the waits and cuts.
    pub waits: Vec<i64>,
}

impl Tracks {
    /// `posts` has the slots from the first post on. A call whose only edge is from a cut's last entry
    /// first waits for that cut, and so do the tracks at their ends if `ends_at_cut`.
    pub fn of(tile: &Tile, posts: &[Arrival], schedule: &Schedule, ends_at_cut: bool) -> Self {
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
            let item =
                Item::of_kind(Code::Edge, WaitKind::of(link.kind), link.is_collective().into());
            (item, matches!(link.kind, LinkKind::Collective(_)))
        };
        let edges: Vec<_> = tile.links.iter().map(edge_of).collect();
        let mut cuts = vec![false; tile.slots() as usize];
        schedule.cuts.iter().for_each(|cut| cuts[cut.last as usize] = true);
        let most_parts = schedule.wait_level.len() + (schedule.cuts.len() + 2) * tile.tracks.len();
        let most_items = 2 * tile.entries() + most_parts + tile.posts as usize;
        let mut items = vec![Item(0); most_items + tile.spans.len() + tile.edge_slot.len() + 2];
        let (mut parts, mut waits) =
            (Vec::with_capacity(most_parts), Vec::with_capacity(most_parts));
        all.flags = vec![0; tile.entries()];
        // For each class of gap, the last span that had an entry in its region.
        let mut seen_in = vec![0; all.classes.len()];
        let (mut levels, mut at, mut post, mut edge, mut spans_done) =
            (schedule.wait_level.iter(), 0, 0, 0, 0);
        for (spans, entries) in tile.track_spans() {
            all.starts.push(start_of(at, [spans_done as usize, post, waits.len(), edge]));
            all.first_parts.push(parts.len() as u32);
            parts.extend((!spans.is_empty()).then_some(Part {
                first: at as u32,
                edges: 0,
                level: 0,
            }));
            let (mut since_wait, mut first) = (0u32, entries.start);
            let entering = if ends_at_cut { entries.end } else { 0 }.wrapping_sub(1);
            for span in spans {
                (items[at], at, spans_done) = (Item::new(Code::Enter, 0), at + 1, spans_done + 1);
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
                    let has_gap = (gap_ns > 0) | is_first & !action.resumes;
                    let gap_begins = has_gap & (piece != action.gap_class);
                    items[at] = Item::new(Code::Work, action.gap_class);
                    at += usize::from(gap_begins);
                    piece = if has_gap { action.gap_class } else { piece };
                    if action.posts {
                        items[at] = Item::new(Code::Post, posts[post].region.0);
                        (piece, at, post) = (NO_PIECE, at + 1, post + 1);
                    }
                    if action.edges > 0 || entry == entering {
                        let level = *levels.next().expect("every wait has a level");
                        if entry == entering
                            || action.edges == 1 && cuts[tile.edge_slot[edge] as usize]
                        {
                            parts.push(Part {
                                first: at as u32,
                                edges: 0,
                                level: level - CUT_LEAD,
                            });
                            waits.push(std::mem::take(&mut since_wait).into());
                            items[at] = Item::of_kind(Code::Cut, action.at_cut, action.class);
                            at += 1;
                        }
                        if action.edges > 0 {
                            parts.push(Part { first: at as u32, edges: action.edges, level });
                            waits.push(std::mem::take(&mut since_wait).into());
                            (items[at], at) = (Item::new(Code::Wait, action.class), at + 1);
                            for &link in &tile.edge_link[edge..][..action.edges as usize] {
                                items[at] = match edges[link as usize] {
                                    (_, true) if !action.completes_requests => {
                                        Item::of_kind(Code::Edge, action.at_cut, 1)
                                    }
                                    (item, _) => item,
                                };
                                at += 1;
                            }
                            (piece, edge) = (NO_PIECE, edge + action.edges as usize);
                        }
                    }
                    let begins = (action.events > 0) & (piece != action.class);
                    items[at] = Item::new(Code::Work, action.class);
                    at += usize::from(begins);
                    piece = if begins { action.class } else { piece };
                    *flags = (u8::from(has_gap) * HAS_GAP)
                        | (u8::from(gap_begins) * GAP_BEGINS)
                        | (u8::from(begins) * RESIDUAL_BEGINS);
                    since_wait = since_wait.wrapping_add(action.events);
                }
                first = own.end;
            }
            parts.push(Part { first: at as u32, edges: 0, level: END });
        }
        all.starts.push(start_of(at, [spans_done as usize, post, waits.len(), edge]));
        Self { items, parts, waits, ..all }
    }

    /// For each action, the class of its gap and its own.
    fn classify(&mut self, actions: &[Action]) -> Vec<[u32; 2]> {
        let of = |action: &Action| {
            [WorkKind::Compute, WorkKind::of(action.op)].map(|kind| (kind, action.region))
        };
        let mut classes: Vec<_> = actions.iter().flat_map(of).collect();
        classes.sort_unstable();
        classes.dedup();
        assert!(classes.iter().all(|class| class.1.0 < Item::OPERANDS / 8), "too many regions");
        self.classes = classes.iter().map(|&(kind, region)| Class { region, kind }).collect();
        let number = |class| classes.partition_point(|other| *other < class) as u32;
        actions.iter().map(|action| of(action).map(number)).collect()
    }
}

/// After so many items. Those that are not among the `others` are work.
fn start_of(items: usize, others: [usize; 4]) -> Start {
    let mut start = Start::default();
    for (code, count) in [Code::Enter, Code::Post, Code::Wait, Code::Edge].iter().zip(others) {
        start[*code as usize] = count as u32;
    }
    start[Code::Work as usize] = (items - others.iter().sum::<usize>()) as u32;
    start
}

/// Where each track's values begin, by counting the lanes of a program's instructions. One more
/// follows the last track.
pub(crate) fn starts_of(instructions: &[Instruction], tracks: usize) -> Vec<Start> {
    let mut starts = vec![Start::default(); tracks + 1];
    let ends = each_lane(instructions, &starts, |_, _| {});
    for (track, start) in starts.iter_mut().enumerate() {
        *start = ends[track / LANES].map(|list| list[track % LANES]);
    }
    let mut sum = Start::default();
    for start in &mut starts {
        let after = std::array::from_fn(|list| sum[list] + start[list]);
        *start = std::mem::replace(&mut sum, after);
    }
    starts
}

/// For the lanes of an instruction, lowest first. What follows them is of no use.
pub(crate) type Indices = [u32; LANES];

/// Gives each instruction but the rows, and for each of its lanes the index of that lane's item in
/// the list of its code. Returns where the lists end, by bundle, list and lane.
#[inline(always)]
pub(crate) fn each_lane(
    instructions: &[Instruction],
    starts: &[Start],
    mut visit: impl FnMut(&Instruction, &Indices),
) -> Vec<[Indices; 6]> {
    let mut bundles = vec![[[0; LANES]; 6]; starts.len().div_ceil(LANES)];
    for (track, start) in starts.iter().enumerate() {
        (0..6).for_each(|list| bundles[track / LANES][list][track % LANES] = start[list]);
    }
    let (mut bundle, mut indices) = (0, [0; LANES]);
    for instruction in instructions {
        match instruction.code {
            Code::Row => bundle = instruction.operand as usize,
            Code::Join => visit(instruction, &indices),
            code => {
                let (next, mask) = (&mut bundles[bundle][list_of(code)], instruction.mask);
                if mask & mask.wrapping_add(1) == 0 {
                    indices = *next;
                } else {
                    (0..LANES).zip(lanes_of(mask)).for_each(|(at, lane)| indices[at] = next[lane]);
                }
                (0..LANES).for_each(|lane| next[lane] += u32::from(mask) >> lane & 1);
                visit(instruction, &indices);
            }
        }
    }
    bundles
}

/// Appends the first so many values, in a time that does not depend on how many.
#[inline(always)]
pub(crate) fn extend_lanes(column: &mut Vec<u32>, values: &Indices, count: usize) {
    let end = column.len() + count;
    column.extend_from_slice(values);
    column.truncate(end);
}
