//! A tile's instructions and times track by track, which is how events see them.
//!
//! A program holds the same values in the order of its rows. [`each_lane`] goes from one order to
//! the other, and is the only thing that does.

use ripplecast_trace::Op;

use crate::program::{Class, Code, Instruction, LANES, Mask, lanes_of};
use crate::schedule::{CUT_LEAD, Schedule};
use crate::{Action, Arrival, Link, LinkKind, Tile, WaitKind, WorkKind};

/// Flags of an entry: which of its two lengths are in a piece of work, and which begin one.
pub(crate) const HAS_GAP: u8 = 1;
pub(crate) const GAP_BEGINS: u8 = 2;
pub(crate) const RESIDUAL_BEGINS: u8 = 4;
pub(crate) const FLAG_BITS: u32 = 3;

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
    fn operand(self) -> u32 {
        self.0 >> 6
    }

    #[inline(always)]
    pub fn on(self, mask: u16) -> Instruction {
        let (code, kind) = (
            Code::ALL[self.0 as usize % 8],
            WaitKind::ALL[(self.0 as usize / 8 % 8).min(WaitKind::COUNT - 1)],
        );
        Instruction { code, kind, mask, operand: self.operand() }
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
    gap: Item,
    work: Item,
    edges: u32,
    events: u32,
    has_residual: bool,
    posts: bool,
    resumes: bool,
    /// Whether it is only work, if it has no gap.
    is_plain: bool,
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
        let brief = |(action, classes): (&Action, [u32; 2])| {
            let &Action { edges, events, posts, resumes, op, .. } = action;
            let [gap, work] = classes.map(|class| Item::new(Code::Work, class));
            let (at_cut, completes_requests) =
                (WaitKind::at_cut(op), matches!(op, Op::Wait | Op::Test));
            let has_residual = action.has_residual();
            let is_plain = edges == 0 && !posts && has_residual;
            Brief {
                gap,
                work,
                edges,
                events,
                has_residual,
                posts,
                resumes,
                is_plain,
                at_cut,
                completes_requests,
            }
        };
        let briefs: Vec<_> =
            tile.actions.iter().zip(all.classify(&tile.actions)).map(brief).collect();
        let edge_of = |link: &Link| {
            let item =
                Item::of_kind(Code::Edge, WaitKind::of(link.kind), link.is_collective().into());
            (item, matches!(link.kind, LinkKind::Collective(_) | LinkKind::File))
        };
        let mut cuts = vec![false; tile.slots() as usize];
        schedule.cuts.iter().for_each(|cut| cuts[cut.last as usize] = true);
        let most_parts = schedule.wait_level.len() + (schedule.cuts.len() + 2) * tile.tracks.len();
        let most_items = 2 * tile.entries() + most_parts + tile.posts as usize;
        let mut items = vec![Item(0); most_items + tile.spans.len() + tile.edge_slot.len() + 2];
        let mut waits = Waits {
            tile,
            links: tile.links.iter().map(edge_of).collect(),
            cuts,
            levels: schedule.wait_level.iter(),
            parts: Vec::with_capacity(most_parts),
            values: Vec::with_capacity(most_parts),
            edge: 0,
        };
        let (mut flags, mut seen_in) = (vec![0; tile.entries()], vec![0; all.classes.len()]);
        let (mut place, mut spans_done) = (Place { item: 0, post: 0, events: 0 }, 0);
        for (spans, entries) in tile.track_spans() {
            all.starts.push(place.start(spans_done, &waits));
            all.first_parts.push(waits.parts.len() as u32);
            let first = Part { first: place.item as u32, edges: 0, level: 0 };
            waits.parts.extend((!spans.is_empty()).then_some(first));
            let mut first = entries.start;
            place.events = 0;
            for span in spans {
                let own = first..first + span.entries as usize;
                (items[place.item], place.item) = (Item::new(Code::Enter, 0), place.item + 1);
                (first, spans_done) = (own.end, spans_done + 1);
                let (actions, flags) = (&tile.action[own.clone()], &mut flags[own.clone()]);
                mark_gaps(
                    (actions, &briefs),
                    &tile.gap.short_ns()[own],
                    (&mut seen_in, spans_done),
                    flags,
                );
                place = add_span((actions, &briefs), flags, posts, (&mut items, place), &mut waits);
            }
            if ends_at_cut && !entries.is_empty() {
                let (action, level) =
                    (&briefs[tile.action[entries.end - 1] as usize], waits.level());
                place = waits.add_cut(action, level, (&mut items, place));
            }
            waits.parts.push(Part { first: place.item as u32, edges: 0, level: END });
        }
        all.starts.push(place.start(spans_done, &waits));
        Self { items, flags, parts: waits.parts, waits: waits.values, ..all }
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

/// How many items and posts a tile has so far, and how many events its track has since its last wait.
#[derive(Clone, Copy)]
struct Place {
    item: usize,
    post: usize,
    events: u32,
}

impl Place {
    fn start(self, spans: u32, waits: &Waits) -> Start {
        let (mut start, others) =
            (Start::default(), [spans as usize, self.post, waits.values.len(), waits.edge]);
        for (code, count) in [Code::Enter, Code::Post, Code::Wait, Code::Edge].iter().zip(others) {
            start[*code as usize] = count as u32;
        }
        start[Code::Work as usize] = (self.item - others.iter().sum::<usize>()) as u32;
        start
    }
}

/// A delay may go before a region's first call in a span, so that gap stays even if it is empty.
/// `seen_in` has, for each class of gap, the last span with an entry in its region.
#[inline(never)]
fn mark_gaps(
    (actions, briefs): (&[u32], &[Brief]),
    gaps_ns: &[u32],
    (seen_in, span): (&mut [u32], u32),
    flags: &mut [u8],
) {
    flags.iter_mut().zip(gaps_ns).for_each(|(flags, &ns)| *flags = u8::from(ns > 0) * HAS_GAP);
    for (&action, flags) in actions.iter().zip(flags) {
        let action = &briefs[action as usize];
        let seen_in = &mut seen_in[action.gap.operand() as usize];
        if *seen_in != span {
            *seen_in = span;
            *flags |= u8::from(!action.resumes) * HAS_GAP;
        }
    }
}

/// Adds a span's items, and completes its flags.
#[inline(never)]
fn add_span(
    (actions, briefs): (&[u32], &[Brief]),
    flags: &mut [u8],
    posts: &[Arrival],
    (items, mut place): (&mut [Item], Place),
    waits: &mut Waits,
) -> Place {
    let mut piece = Item::NONE;
    for (&action, flags) in actions.iter().zip(flags) {
        let action = &briefs[action as usize];
        if *flags != 0 && piece != action.gap {
            (*flags, piece) = (HAS_GAP | GAP_BEGINS, action.gap);
            (items[place.item], place.item) = (piece, place.item + 1);
        }
        if !action.is_plain {
            if action.posts {
                items[place.item] = Item::new(Code::Post, posts[place.post].region.0);
                (piece, place.item, place.post) = (Item::NONE, place.item + 1, place.post + 1);
            }
            if action.edges > 0 {
                (piece, place) = (Item::NONE, waits.add(action, (items, place)));
            }
            if !action.has_residual {
                continue;
            }
        }
        if piece != action.work {
            (*flags, piece) = (*flags | RESIDUAL_BEGINS, action.work);
            (items[place.item], place.item) = (piece, place.item + 1);
        }
        place.events = place.events.wrapping_add(action.events);
    }
    place
}

/// Begins a part for each wait.
struct Waits<'a> {
    tile: &'a Tile,
    /// For each link, the item of its edges, and whether it is a collective's.
    links: Vec<(Item, bool)>,
    /// For each slot, whether it has the last entry into a cut.
    cuts: Vec<bool>,
    levels: std::slice::Iter<'a, u32>,
    parts: Vec<Part>,
    values: Vec<i64>,
    edge: usize,
}

impl Waits<'_> {
    fn level(&mut self) -> u32 {
        *self.levels.next().expect("every wait has a level")
    }

    #[inline(always)]
    fn begin(
        &mut self,
        head: Item,
        (edges, level): (u32, u32),
        (items, place): (&mut [Item], Place),
    ) -> Place {
        self.parts.push(Part { first: place.item as u32, edges, level });
        self.values.push(place.events.into());
        items[place.item] = head;
        Place { item: place.item + 1, events: 0, ..place }
    }

    #[inline(always)]
    fn add_cut(&mut self, action: &Brief, level: u32, to: (&mut [Item], Place)) -> Place {
        let head = Item::of_kind(Code::Cut, action.at_cut, action.work.operand());
        self.begin(head, (0, level - CUT_LEAD), to)
    }

    #[inline(always)]
    fn add(&mut self, action: &Brief, (items, mut place): (&mut [Item], Place)) -> Place {
        let (level, first) = (self.level(), self.edge);
        if action.edges == 1 && self.cuts[self.tile.edge_slot[first] as usize] {
            place = self.add_cut(action, level, (items, place));
        }
        let head = Item::new(Code::Wait, action.work.operand());
        place = self.begin(head, (action.edges, level), (items, place));
        self.edge += action.edges as usize;
        for edge in first..self.edge {
            items[place.item] = match self.links[self.tile.edge_link[edge] as usize] {
                (_, true) if !action.completes_requests => {
                    Item::of_kind(Code::Edge, action.at_cut, 1)
                }
                (item, _) => item,
            };
            place.item += 1;
        }
        place
    }
}

/// Where each track's values begin, by counting the lanes of a program's instructions. One more
/// follows the last track.
#[inline(always)]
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

/// By lane.
pub(crate) type Indices = [u32; LANES];

/// For each lane of an instruction, the index of its item in the list of the instruction's code.
#[derive(Clone, Copy)]
pub(crate) struct Lanes<'a> {
    indices: &'a Indices,
    mask: Mask,
}

impl Lanes<'_> {
    #[inline(always)]
    pub fn iter(self) -> impl Iterator<Item = u32> {
        lanes_of(self.mask).map(move |lane| self.indices[lane])
    }

    #[inline(always)]
    pub fn append_to(self, column: &mut Vec<u32>) {
        let first = column.len();
        // Most instructions have the first lanes, and copying all is quicker than counting.
        column.extend_from_slice(self.indices);
        if self.mask & self.mask.wrapping_add(1) != 0 {
            column[first..].iter_mut().zip(self.iter()).for_each(|(own, index)| *own = index);
        }
        column.truncate(first + self.mask.count_ones() as usize);
    }
}

/// The bits of each byte, lowest first.
static BITS: [[u32; 8]; 256] = {
    let (mut all, mut at) = ([[0; 8]; 256], 0);
    while at < 8 * 256 {
        (all[at / 8][at % 8], at) = ((at as u32 / 8) >> (at % 8) & 1, at + 1);
    }
    all
};

/// Gives each instruction but the rows, with its lanes. Returns where the lists end, by bundle, list and lane.
#[inline(always)]
pub(crate) fn each_lane(
    instructions: &[Instruction],
    starts: &[Start],
    mut visit: impl FnMut(&Instruction, Lanes),
) -> Vec<[Indices; 6]> {
    let mut bundles = vec![[[0; LANES]; 6]; starts.len().div_ceil(LANES)];
    for (track, start) in starts.iter().enumerate() {
        (0..6).for_each(|list| bundles[track / LANES][list][track % LANES] = start[list]);
    }
    let mut bundle = 0;
    for instruction in instructions {
        match instruction.code {
            Code::Row => bundle = instruction.operand as usize,
            Code::Join => visit(instruction, Lanes { indices: &[0; LANES], mask: 0 }),
            code => {
                let (next, mask) = (&mut bundles[bundle][list_of(code)], instruction.mask);
                visit(instruction, Lanes { indices: next, mask });
                for (next, byte) in next.as_chunks_mut::<8>().0.iter_mut().zip(mask.to_le_bytes()) {
                    next.iter_mut().zip(BITS[usize::from(byte)]).for_each(|(own, bit)| *own += bit);
                }
            }
        }
    }
    bundles
}
