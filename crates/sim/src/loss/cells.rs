//! Reads a shard's work into cells, a bundle of ranks at a time.

use std::collections::BTreeSet;
use std::hint::select_unpredictable;
use std::ops::Range;

use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_tile::{GraphPlan, Phase, ShardId, WindowId, WorkKind};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::column::{Amount, Column, TimeKind};
use super::levels::Scatters;
use super::sinks::{ByColumn, Sink, read_into, widened};
use crate::SimError;
use crate::vector::prefetch;
use crate::work::{Piece, Pieces, Work, WorkSource, lanes_where};

const FEW_ROWS: u32 = 16;
/// Among more columns than this, most are rare, so none gets room ahead of its rows.
pub(super) const MANY_COLUMNS: usize = 2048;

/// One rank's time in one column and phase.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cell {
    /// The phase, counted from its group's start-up.
    pub row: u32,
    pub amount: Amount,
    pub longest_ns: i64,
    /// Of its longest piece.
    pub window: WindowId,
}

/// A bundle's cells in one column and row. A lane without pieces has none.
#[derive(Clone, Default)]
#[repr(align(64))]
pub(super) struct Row {
    pub ns: [i64; LANES],
    pub longest_ns: [i64; LANES],
    pub pieces: [u32; LANES],
    pub windows: [WindowId; LANES],
}

impl Row {
    #[inline(always)]
    pub fn mask(&self) -> Mask {
        lanes_where(|lane| self.pieces[lane] > 0)
    }

    #[inline(always)]
    pub fn cell(&self, row: u32, lane: usize) -> Cell {
        let amount = Amount { ns: self.ns[lane], pieces: self.pieces[lane].into() };
        Cell { row, amount, longest_ns: self.longest_ns[lane], window: self.windows[lane] }
    }

    #[inline(always)]
    fn add(&mut self, mask: Mask, ns: [i64; LANES], window: WindowId) {
        let mut sum = self.clone();
        for (lane, ns) in ns.into_iter().enumerate() {
            let has = mask & 1 << lane != 0;
            let is_longest = has & (ns >= sum.longest_ns[lane]);
            sum.ns[lane] += select_unpredictable(has, ns, 0);
            sum.pieces[lane] += u32::from(has);
            sum.longest_ns[lane] = select_unpredictable(is_longest, ns, sum.longest_ns[lane]);
            sum.windows[lane] = select_unpredictable(is_longest, window, sum.windows[lane]);
        }
        *self = sum;
    }

    /// Adds the same cells' pieces in later windows.
    fn append(&mut self, later: &Self) {
        for lane in lanes_of(later.mask()) {
            self.ns[lane] += later.ns[lane];
            self.pieces[lane] += later.pieces[lane];
            if later.longest_ns[lane] >= self.longest_ns[lane] {
                (self.longest_ns[lane], self.windows[lane]) =
                    (later.longest_ns[lane], later.windows[lane]);
            }
        }
    }
}

/// A bundle's cells in one column, from the first row that has any to the last.
#[derive(Clone, Default)]
pub(super) struct Block {
    pub first: u32,
    /// Whether it has work in a closing phase.
    is_closing: bool,
    /// Zero unless it holds [differences](super::differences).
    pub factor: i64,
    pub rows: Vec<Row>,
}

impl Block {
    #[inline(always)]
    pub fn rows(&self) -> impl Iterator<Item = (u32, &Row)> {
        (self.first..).zip(&self.rows)
    }

    pub fn cells(&self, lane: usize) -> Vec<Cell> {
        let mut cells = Vec::with_capacity(self.rows.len());
        let own = self.rows().filter(|(_, cells)| cells.pieces[lane] > 0);
        cells.extend(own.map(|(row, cells)| cells.cell(row, lane)));
        cells
    }

    /// Makes it have some rows. None comes after `end`.
    #[inline(never)]
    pub fn cover(&mut self, rows: &Range<u32>, end: u32) {
        if self.rows.is_empty() {
            self.first = rows.start;
        }
        // Among many rows, a region that has run only once may not run again.
        let goes_on = !self.rows.is_empty() || end - rows.start <= FEW_ROWS;
        if goes_on && self.rows.len() + rows.len() > self.rows.capacity() {
            let ahead = end.saturating_sub(rows.start).min(256) as usize;
            match self.rows.is_empty() {
                true => self.rows.reserve_exact(ahead),
                false => self.rows.reserve(ahead),
            }
        }
        if rows.start < self.first {
            self.rows.splice(..0, vec![Row::default(); (self.first - rows.start) as usize]);
            self.first = rows.start;
        }
        self.rows.resize(self.rows.len().max((rows.end - self.first) as usize), Row::default());
        prefetch(&self.rows, self.rows.len(), size_of::<Row>());
    }
}

/// Some ranks of a shard, with their cells.
#[derive(Clone)]
pub(super) struct Bundle<'a> {
    pub ranks: &'a [RankId],
    /// The lanes that were read, by the index of their peers.
    pub peers: Vec<(u32, Mask)>,
    /// By column.
    pub blocks: Vec<(Column, Block)>,
}

impl<'a> Bundle<'a> {
    /// Those of a shard, without any cells. The ranks to which `peers_of` gives an index are to be read.
    pub fn all(
        plan: &'a GraphPlan,
        shard: ShardId,
        peers_of: &dyn Fn(RankId) -> Option<u32>,
    ) -> Vec<Self> {
        let bundle = |ranks: &'a [RankId]| {
            let mut peers = Vec::<(u32, Mask)>::new();
            for (lane, &rank) in ranks.iter().enumerate() {
                let Some(index) = peers_of(rank) else { continue };
                match peers.iter_mut().find(|set| set.0 == index) {
                    Some(set) => set.1 |= 1 << lane,
                    None => peers.push((index, 1 << lane)),
                }
            }
            Self { ranks, peers, blocks: Vec::new() }
        };
        plan.shards[shard.index()].ranks.chunks(LANES).map(bundle).collect()
    }

    /// Adds its cells in later windows.
    pub fn append(&mut self, later: Self) {
        for (column, more) in later.blocks {
            match self.blocks.binary_search_by_key(&column, |own| own.0) {
                Err(at) => self.blocks.insert(at, (column, more)),
                Ok(at) => {
                    let (block, end) =
                        (&mut self.blocks[at].1, more.first + more.rows.len() as u32);
                    block.cover(&(more.first..end), end);
                    for (row, cells) in more.rows() {
                        block.rows[(row - block.first) as usize].append(cells);
                    }
                }
            }
        }
    }
}

/// What reading the recording showed about where its work lies. It only saves its what-ifs time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Hints {
    pub has_polls: bool,
    /// The columns with any work in the [closing phase](closing_phase) of a window.
    pub closing: BTreeSet<Column>,
    /// Those whose medians alone did not show them to be slight, as when some ranks make more calls.
    pub uneven: Vec<Column>,
    pub scatters: Scatters,
}

/// Tables with other hints are the same.
impl PartialEq for Hints {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Hints {
    pub fn merge(&mut self, other: Self) {
        self.has_polls |= other.has_polls;
        self.closing.extend(other.closing);
    }
}

/// The first phase of a window that follows a cut. It often has only the end of that collective there.
pub(super) fn closing_phase(plan: &GraphPlan, window: u32) -> Option<Phase> {
    let follows_cut = plan.windows[window.checked_sub(1)? as usize].cut;
    match &plan.windows[window as usize].phases[..] {
        [phases] if follows_cut => Some(*phases.start()),
        _ => None,
    }
}

pub(super) struct Cells<'a> {
    pub hints: Hints,
    pub bundles: Vec<Bundle<'a>>,
    /// Whether it took more windows than it was given.
    pub is_widened: bool,
    /// Whether no piece or transfer may go on in the next window.
    pub has_ended: bool,
    /// The windows that begin in a pause between a rank's polls.
    pub paused: Vec<(RankId, Range<u32>)>,
}

struct Summing<'a> {
    rows: Range<u32>,
    /// By bundle: the lanes that are wanted, and the first phase of each one's group.
    lanes: &'a [(Mask, [u32; LANES])],
    blocks: ByColumn<Block>,
    has_many_columns: bool,
    wants_transfers: bool,
    /// The first window, and the closing phase of each from that on.
    closing: (u32, Vec<Option<Phase>>),
    has_polls: bool,
    has_ended: bool,
    divided: Vec<(usize, Range<u32>)>,
}

impl Sink for Summing<'_> {
    const IS_OPEN: bool = true;

    fn wants_transfers(&self) -> bool {
        self.wants_transfers
    }

    #[inline(always)]
    fn add(&mut self, kind: TimeKind, work: Work<'_>) {
        let Work { bundle, mask, class, window, ns, phases, .. } = work;
        self.has_polls |= class.kind == WorkKind::Poll;
        let Some(block) = self.blocks.get(bundle, Column { region: class.region, kind }) else {
            return;
        };
        let (mut left, start_ups) = (mask & self.lanes[bundle].0, &self.lanes[bundle].1);
        while let Some(first) = lanes_of(left).next() {
            let same = left & lanes_where(|lane| phases[lane] == phases[first]);
            let row = phases[first].0.wrapping_sub(start_ups[first]);
            left &= !same;
            if row.wrapping_sub(block.first) as usize >= block.rows.len() {
                if !self.rows.contains(&row) {
                    continue;
                }
                block.cover(
                    &(row..row + 1),
                    if self.has_many_columns { row + 1 } else { self.rows.end },
                );
            }
            block.is_closing |=
                self.closing.1[(window.0 - self.closing.0) as usize] == Some(phases[first]);
            block.rows[(row - block.first) as usize].add(same, *ns, window);
        }
    }

    fn end(&mut self, has_ended: bool) {
        self.has_ended = has_ended;
    }

    fn add_divided(&mut self, Piece { track, phase, .. }: Piece, windows: Range<u32>) {
        let ((wanted, start_ups), lane) = (self.lanes[track / LANES], track % LANES);
        if wanted >> lane & 1 == 1 && self.rows.contains(&phase.0.wrapping_sub(start_ups[lane])) {
            self.divided.push((track, windows));
        }
    }
}

/// A shard's cells in some rows and columns, for the ranks to which `peers_of` gives an index. The windows
/// must hold all work in those rows. The cells are the same whatever other rows are read with them.
pub(super) fn read<'a>(
    source: &'a WorkSource<'_>,
    (shard, mut windows): (ShardId, Range<u32>),
    (rows, columns): (&Range<u32>, Option<&[Column]>),
    peers_of: &dyn Fn(RankId) -> Option<u32>,
) -> Result<Cells<'a>, SimError> {
    let plan = source.plan();
    let ranks = &plan.shards[shard.index()].ranks;
    let mut bundles = Bundle::all(plan, shard, peers_of);
    let lanes = Vec::from_iter(bundles.iter().map(|Bundle { ranks, peers, .. }| {
        let start_up = |lane| ranks.get(lane).map_or(0, |&rank| plan.group_of(rank).start_up.0);
        (peers.iter().fold(0, |all, set| all | set.1), std::array::from_fn(start_up))
    }));
    let wants_transfers =
        columns.is_none_or(|all| all.iter().any(|it| it.kind == TimeKind::Transfers));
    let mut is_widened = false;
    loop {
        let blocks = ByColumn::new(ranks.len(), plan.regions.len(), columns);
        let sink = Summing {
            rows: rows.clone(),
            lanes: &lanes,
            blocks,
            has_many_columns: plan.regions.len() > MANY_COLUMNS,
            wants_transfers,
            closing: (windows.start, windows.clone().map(|at| closing_phase(plan, at)).collect()),
            has_polls: false,
            has_ended: false,
            divided: Vec::new(),
        };
        let Summing { mut blocks, divided, has_polls, has_ended, .. } =
            read_into(source, (shard, windows.clone()), Pieces::Whole, sink)?;
        if let Some(wider) = widened(plan, &windows, divided.iter().map(|it| &it.1)) {
            (windows, is_widened) = (wider, true);
            continue;
        }
        let closing = blocks.all.iter().filter(|it| it.2.is_closing).map(|it| it.1).collect();
        blocks.all.sort_by_key(|block| block.1);
        for (bundle, column, block) in blocks.all.into_iter().filter(|it| !it.2.rows.is_empty()) {
            bundles[bundle].blocks.push((column, block));
        }
        let paused =
            divided.into_iter().filter(|it| !it.1.is_empty()).map(|it| (ranks[it.0], it.1));
        return Ok(Cells {
            hints: Hints { has_polls, closing, ..Hints::default() },
            has_ended,
            bundles,
            is_widened,
            paused: paused.collect(),
        });
    }
}
