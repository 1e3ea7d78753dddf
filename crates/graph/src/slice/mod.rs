//! The second pass: cuts a group of ranks into one slice for each window.
//!
//! A slice says all that the group knows about the window, in terms that need no other slice: its
//! halves are numbered, its requests resolved, and its times on the plan's clock. A call belongs
//! to the window in which it starts, and a compute block to the one in which it ends.

mod block;
mod cursor;
mod lengths;
mod lingering;
mod numbers;
mod past;
mod pattern;
mod times;

use std::sync::Arc;

use ripplecast_tile::Seen;
use ripplecast_trace::{ChunkHash, Op};

use self::block::Block;
pub use self::block::{BLOCK_WINDOWS, join_blocks};
pub(crate) use self::block::{Decoded, Slice, damaged};
use self::cursor::Cursor;
pub(crate) use self::lengths::{Classes, Lengths};
pub(crate) use self::lingering::RECENT_HALVES;
use self::numbers::Turns;
pub(crate) use self::pattern::{Kind, Label, Pattern, Side};
pub(crate) use self::times::{Head, Lingering, OpenHalf, Times};
use crate::table::{Keyed, Table, op_key};
use crate::{BuildError, Chunks, Partners, Recipe};

/// A loop whose windows differ is still recognised if it has no more patterns than this.
const KNOWN_PATTERNS: usize = 8;
/// A group may list this many kinds and sides, beyond twice those that its chunks need.
const SPARE_ITEMS: usize = 1 << 13;
const UNUSED: u32 = u32::MAX;

/// Slices a group, and hands `keep` each block of [`BLOCK_WINDOWS`] windows in turn, with its number.
/// It leaves out those before [`Recipe::first_new_block`], unless `wanted` is among them.
pub fn slice(
    recipe: &Recipe,
    (group, wanted): (u32, u32),
    chunks: &dyn Chunks,
    mut keep: impl FnMut(u32, &[u8]) -> Result<(), BuildError>,
) -> Result<Partners, BuildError> {
    let first = Some(recipe.first_new_block()).filter(|&first| first <= wanted).unwrap_or(0);
    let mut slicer = Slicer::new(recipe, (group, first), chunks)?;
    (first..recipe.blocks()).try_for_each(|number| keep(number, slicer.block(number)?))?;
    let mut partners = Partners::default();
    slicer.cursors.into_iter().for_each(|cursor| partners.merge(cursor.finish()));
    Ok(partners)
}

/// A group's place in the trace.
pub(crate) struct Slicer<'a> {
    recipe: &'a Recipe,
    cursors: Vec<Cursor<'a>>,
    /// By rank, the kinds of event that it has started within its phase.
    seen: Vec<Arc<[Seen]>>,
    tables: Tables,
    /// The tables are emptied when they have more.
    most_items: usize,
    /// The one used last comes first.
    known: Vec<Known>,
    drafts: [Draft; BLOCK_WINDOWS as usize],
    bytes: Vec<u8>,
}

impl<'a> Slicer<'a> {
    pub fn new(
        recipe: &'a Recipe,
        (group, block): (u32, u32),
        chunks: &'a dyn Chunks,
    ) -> Result<Self, BuildError> {
        let ranks = recipe.groups().ranks(group);
        let mut tables = Tables::default();
        let cursor = |rank| Cursor::at(recipe, (rank, block * BLOCK_WINDOWS), chunks, &mut tables);
        let (cursors, seen) = ranks.map(cursor).collect::<Result<_, _>>()?;
        let (known, drafts, bytes) = Default::default();
        Ok(Self { recipe, cursors, seen, tables, most_items: SPARE_ITEMS, known, drafts, bytes })
    }

    /// Blocks must be asked for in order.
    pub fn block(&mut self, number: u32) -> Result<&[u8], BuildError> {
        let Self { recipe, cursors, seen, tables, most_items, known, drafts, bytes } = self;
        if tables.items() > *most_items {
            tables.kinds.clear();
            tables.sides.clear();
            known.clear();
            cursors.iter_mut().for_each(|cursor| cursor.look_up(tables, true));
            *most_items = 2 * tables.items() + SPARE_ITEMS;
        }
        let windows = number * BLOCK_WINDOWS..recipe.windows().min((number + 1) * BLOCK_WINDOWS);
        let drafts = &mut drafts[..windows.len()];
        // A rank's calls are read in longer runs this way than window by window.
        for cursor in cursors {
            for (window, draft) in windows.clone().zip(&mut *drafts) {
                cursor.cut(recipe.boundaries.get(window as usize), tables, draft)?;
            }
        }
        bytes.clear();
        let mut block = Block::begin(windows, bytes);
        for draft in drafts {
            draft.pattern.set_seen(seen);
            let found = known.iter().position(|known| known.drafted == draft.pattern);
            let last = found.unwrap_or_else(|| {
                known.truncate(KNOWN_PATTERNS - 1);
                known.push(tables.learn(&draft.pattern));
                known.len() - 1
            });
            known[..=last].rotate_right(1);
            let Known { classes, turns, bytes, hash, .. } = &known[0];
            block.push(*hash, bytes, |out| draft.times.encode((classes, turns), out));
            draft.pattern.clear();
            if *seen != known[0].seen {
                seen.clone_from(&known[0].seen);
            }
        }
        Ok(bytes)
    }
}

impl Keyed for Kind {
    #[inline]
    fn key(&self) -> u64 {
        u64::from(self.region.0) << 40
            ^ op_key(self.op)
            ^ u64::from(self.closes) << 4
            ^ u64::from(self.opens) << 14
            ^ u64::from(self.events ^ self.off_cpu_us) << 24
            ^ self.doubt.device.map_or(0, |work| work.busy_ns)
            ^ self.doubt.idle_ns.unwrap_or(0) as u64
            ^ self.doubt.file.and_then(|file| file.since_test_ns).unwrap_or(0) as u64
    }
}

/// A slice being cut.
#[derive(Default)]
struct Draft {
    /// It has no tables. Its kinds and sides are twice their numbers in the [`Tables`], and one more
    /// for a call with a gap or a half that is detached.
    pattern: Pattern,
    times: times::Draft,
}

/// They outlast a window, so that a loop's drafts are equal.
#[derive(Default)]
struct Tables {
    kinds: Table<Kind>,
    sides: Table<Side>,
    /// All [`UNUSED`], except while a column is renumbered.
    numbers: Vec<u32>,
}

/// A pattern that the group has had.
struct Known {
    drafted: Pattern,
    classes: Classes,
    turns: Turns,
    bytes: Vec<u8>,
    hash: u64,
    /// By rank, what it has started within its phase by the end.
    seen: Vec<Arc<[Seen]>>,
}

impl Tables {
    fn items(&self) -> usize {
        self.kinds.items.len() + self.sides.items.len()
    }

    #[inline]
    fn kind(&self, drafted: u32) -> Kind {
        Kind { has_gap: drafted % 2 == 1, ..self.kinds.items[drafted as usize / 2] }
    }

    #[inline]
    fn side(&self, drafted: u32) -> Side {
        let mut side = self.sides.items[drafted as usize / 2];
        side.label = Label { detached: drafted % 2 == 1, ..side.label };
        side
    }

    /// Lists only the kinds and sides in use, in their order, so that equal patterns have equal bytes.
    fn listed(&mut self, drafted: &Pattern) -> Pattern {
        self.numbers.resize(self.numbers.len().max(2 * self.items()), UNUSED);
        let (kinds, kind) = renumber(&drafted.kind, &mut self.numbers);
        let (sides, side) = renumber(&drafted.side, &mut self.numbers);
        Pattern {
            parts: drafted.parts.clone(),
            seen: drafted.seen.clone(),
            phase_changes: drafted.phase_changes.clone(),
            kinds: kinds.into_iter().map(|kind| self.kind(kind)).collect(),
            sides: sides.into_iter().map(|side| self.side(side)).collect(),
            kind,
            side,
            close: drafted.close.clone(),
        }
    }

    fn learn(&mut self, drafted: &Pattern) -> Known {
        let stored = self.listed(drafted);
        let (bytes, seen) = (stored.encode(), seen_after(&stored));
        let hash = u64::from_le_bytes(ChunkHash::of(&bytes).0.as_chunks().0[0]);
        let (classes, turns) = (Classes::of(&stored.kinds, &stored.kind), Turns::of(&stored));
        Known { drafted: drafted.clone(), classes, turns, bytes, hash, seen }
    }
}

/// The distinct values of a column in order of first appearance, and each value's index there.
fn renumber(column: &[u32], numbers: &mut [u32]) -> (Vec<u32>, Vec<u32>) {
    let (mut distinct, mut renumbered) = (Vec::new(), vec![0; column.len()]);
    for (own, &value) in renumbered.iter_mut().zip(column) {
        let number = &mut numbers[value as usize];
        if *number == UNUSED {
            *number = distinct.len() as u32;
            distinct.push(value);
        }
        *own = *number;
    }
    distinct.iter().for_each(|&value| numbers[value as usize] = UNUSED);
    (distinct, renumbered)
}

fn seen_after(pattern: &Pattern) -> Vec<Arc<[Seen]>> {
    let (mut kinds, mut changes) = (pattern.kind.as_slice(), pattern.phase_changes.as_slice());
    let (mut last_user, mut seen) = (vec![usize::MAX; pattern.kinds.len()], Vec::new());
    let mut all = Vec::<Arc<[Seen]>>::with_capacity(pattern.parts.len());
    for (place, part) in pattern.parts.iter().enumerate() {
        let own = kinds.split_off(..part.calls as usize).unwrap_or_default();
        let began = changes.split_off(..part.phase_changes as usize).and_then(<[u32]>::last);
        seen.clear();
        if began.is_none() {
            seen.extend_from_slice(&pattern.seen[part.seen as usize]);
        }
        for &kind in &own[began.map_or(0, |&call| call as usize)..] {
            if std::mem::replace(&mut last_user[kind as usize], place) != place {
                let Kind { region, op, .. } = pattern.kinds[kind as usize];
                seen.push(Seen { region, compute: op == Op::Compute });
            }
        }
        seen.sort_unstable();
        seen.dedup();
        let same = all.last().filter(|before| ***before == *seen).cloned();
        all.push(same.unwrap_or_else(|| seen.as_slice().into()));
    }
    all
}
