//! A tile's instructions and times track by track, which is how events see them.
//!
//! A program holds the same values in the order of its rows. [`each_lane`] goes from one order to
//! the other, and is the only thing that does.

use crate::packed::{self, Pack};
use crate::program::{Class, Code, Instruction, LANES, lanes_of};
use crate::{Action, Lengths, Link, Program, Tile, WaitKind, WorkKind};

/// Flags of an entry: which of its two lengths are in a piece of work, and which begin one.
pub(crate) const HAS_GAP: u8 = 1;
const GAP_BEGINS: u8 = 2;
const RESIDUAL_BEGINS: u8 = 4;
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

fn list_of(code: Code) -> usize {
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
    /// Those of work and edges are left to [`set_lengths`].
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
                Some((event - waited_at.replace(event).unwrap_or(track.first_event)) as i64)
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
            [WorkKind::Compute, WorkKind::of(action.op)].map(|kind| (action.region, kind))
        };
        let mut classes: Vec<_> = actions.iter().flat_map(of).collect();
        classes.sort_unstable();
        classes.dedup();
        self.classes = classes.iter().map(|&(region, kind)| Class { region, kind }).collect();
        let number = |class| classes.partition_point(|other| *other < class) as u32;
        actions.iter().map(|action| of(action).map(number)).collect()
    }

    pub fn items_of(&self, track: usize) -> &[Item] {
        let first = track.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.items[first as usize..self.ends[track] as usize]
    }
}

/// One of an entry's two lengths.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Part {
    pub entry: u32,
    pub is_gap: bool,
    begins: bool,
}

impl Part {
    pub fn all(tile: &Tile, flags: &[u8]) -> Vec<Self> {
        let mut parts = Vec::with_capacity(flags.len() + flags.len() / 8);
        for (entry, (&flags, &action)) in (0..).zip(flags.iter().zip(&tile.action)) {
            if flags & HAS_GAP != 0 {
                parts.push(Self { entry, is_gap: true, begins: flags & GAP_BEGINS != 0 });
            }
            if tile.actions[action as usize].events > 0 {
                parts.push(Self { entry, is_gap: false, begins: flags & RESIDUAL_BEGINS != 0 });
            }
        }
        parts
    }

    /// The parts of each piece of work.
    pub fn pieces(parts: &[Self]) -> impl Iterator<Item = &[Self]> {
        parts.chunk_by(|_, next| !next.begins)
    }

    pub fn length_ns(self, lengths: &Lengths) -> i64 {
        (if self.is_gap { &lengths.gap_ns } else { &lengths.residual_ns })[self.entry as usize]
    }
}

/// Sets the values of work and edges, and gives each link's dearest cost.
pub(crate) fn set_lengths(
    values: &mut Values,
    tile: &Tile,
    parts: &[Part],
    lengths: &Lengths,
) -> Vec<i64> {
    let sum = |piece: &[Part]| piece.iter().map(|part| part.length_ns(lengths)).sum();
    values[Code::Work as usize] = Part::pieces(parts).map(sum).collect();
    let edges = || tile.edge_link.iter().map(|&link| link as usize).zip(&lengths.cost_ns);
    let mut dearest_ns = vec![0; tile.links.len()];
    edges().for_each(|(link, &ns)| dearest_ns[link] = dearest_ns[link].max(ns));
    values[Code::Edge as usize] = edges().map(|(link, &ns)| dearest_ns[link] - ns.max(0)).collect();
    dearest_ns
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

pub(crate) fn write_times(
    instructions: &[Instruction],
    starts: &[Start],
    (tile, link_cost_ns): (&Tile, &[i64]),
    values: &Values,
) -> Vec<u8> {
    let mut times = Vec::with_capacity(instructions.len() * 16);
    packed::push_all(link_cost_ns, &mut times);
    let first_events: Vec<_> = tile.tracks.iter().map(|track| track.first_event as i64).collect();
    packed::push_all(&first_events, &mut times);
    each_lane(instructions, &mut starts.to_vec(), |instruction, indices| {
        if instruction.code.has_pack() {
            let (list, mut own) = (&values[list_of(instruction.code)], [0; LANES]);
            own.iter_mut().zip(indices).for_each(|(own, &index)| *own = list[index as usize]);
            packed::push(&own[..indices.len()], &mut times);
        }
    });
    times.extend(packed::PADDING);
    times
}

/// `None` if the times are not those of the instructions.
pub(crate) fn read_times(program: &Program, starts: &[Start]) -> Option<Values> {
    let (mut stream, totals) = (program.preamble().rest, starts.last()?);
    let mut values = totals.map(|count| vec![0; count as usize]);
    each_lane(&program.wiring.instructions, &mut starts.to_vec(), |instruction, indices| {
        if instruction.code.has_pack() {
            let pack = Pack::take(&mut stream, indices.len() as u32);
            let list = &mut values[list_of(instruction.code)];
            (0..).zip(indices).for_each(|(at, &index)| list[index as usize] = pack.get(at));
        }
    });
    (stream == packed::PADDING).then_some(values)
}
