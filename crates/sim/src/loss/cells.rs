//! Reads a shard's work into cells, a bundle of ranks at a time.

use std::ops::Range;

use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_tile::{GraphPlan, Phase, ShardId, WindowId, WorkKind};
use ripplecast_trace::RankId;

use super::column::{Amount, Column, TimeKind};
use super::thresholds::PAUSE_NS;
use crate::SimError;
use crate::work::{Piece, Pieces, Work, WorkSource, lanes_where};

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

/// One rank's cells: by column, and then by row.
pub(super) struct Track {
    pub rank: RankId,
    pub columns: Vec<(Column, Vec<Cell>)>,
    /// The windows that begin in a pause between its polls.
    pub paused: Vec<Range<u32>>,
}

/// Takes work with the kind of time that it is. Compute of no length is left out.
pub(super) trait Sink {
    fn add(&mut self, kind: TimeKind, work: Work<'_>);

    /// Takes a pause that it was given, with the windows that begin between its two polls.
    fn add_divided(&mut self, _pause: Piece, _windows: Range<u32>) {}
}

/// What a bundle's lanes did last.
#[derive(Clone, Default)]
struct Polls {
    /// The lanes whose last piece was a poll, and those that have had short compute since.
    polled: Mask,
    paused: Mask,
    pauses: [Option<Piece>; LANES],
    /// Of each lane's last poll.
    windows: [WindowId; LANES],
}

impl Polls {
    /// Hands over the pauses that some lanes hold.
    #[inline(never)]
    fn release(&mut self, lanes: Mask, kind: TimeKind, sink: &mut impl Sink) {
        for piece in lanes_of(self.paused & lanes).filter_map(|lane| self.pauses[lane]) {
            piece.as_work(|work| sink.add(kind, work));
        }
        self.paused &= !lanes;
    }

    #[inline(always)]
    fn take(&mut self, mut work: Work<'_>, sink: &mut impl Sink) {
        let (kind, is_poll) = (TimeKind::of(work.class.kind), work.class.kind == WorkKind::Poll);
        if kind == TimeKind::Compute || kind.is_away() {
            work.mask &= lanes_where(|lane| work.ns[lane] > 0);
        }
        if self.paused & work.mask != 0 {
            let kind = if is_poll { TimeKind::Polling } else { TimeKind::Compute };
            for lane in lanes_of(self.paused & work.mask).filter(|_| is_poll) {
                if let Some(pause) = self.pauses[lane].filter(|_| self.windows[lane] != work.window)
                {
                    sink.add_divided(pause, self.windows[lane].0 + 1..work.window.0 + 1);
                }
            }
            self.release(work.mask, kind, sink);
        }
        if is_poll {
            lanes_of(work.mask).for_each(|lane| self.windows[lane] = work.window);
        }
        let polled = self.polled & work.mask;
        self.polled = if is_poll { self.polled | work.mask } else { self.polled & !work.mask };
        if polled != 0 && kind == TimeKind::Compute {
            for piece in (Work { mask: polled, ..work }).each().filter(|it| it.ns <= PAUSE_NS) {
                let lane = piece.track % LANES;
                self.pauses[lane] = Some(piece);
                self.paused |= 1 << lane;
                work.mask &= !(1 << lane);
            }
        }
        if work.mask != 0 {
            sink.add(kind, work);
        }
    }
}

/// Hands a shard's work in some windows to a sink.
pub(super) fn read_into<S: Sink>(
    source: &WorkSource<'_>,
    (shard, windows): (ShardId, Range<u32>),
    pieces: Pieces,
    mut sink: S,
) -> Result<S, SimError> {
    let ranks = source.plan().shards[shard.index()].ranks.len();
    let mut bundles = vec![Polls::default(); ranks.div_ceil(LANES)];
    source.work(
        (shard, windows),
        pieces,
        #[inline(always)]
        |work| match work.is_transfer {
            true => sink.add(TimeKind::Transfers, work),
            false => bundles[work.bundle].take(work, &mut sink),
        },
    )?;
    bundles.iter_mut().for_each(|polls| polls.release(Mask::MAX, TimeKind::Compute, &mut sink));
    Ok(sink)
}

/// A sink that looks at single pieces.
pub(super) struct EachPiece<F>(pub F);

impl<F: FnMut(Column, Piece)> Sink for EachPiece<F> {
    fn add(&mut self, kind: TimeKind, work: Work<'_>) {
        work.each().for_each(|piece| self.0(Column { region: work.class.region, kind }, piece));
    }
}

/// A sink beside the pauses that the starts of windows divide.
pub(super) struct WithDivided<S>(pub S, pub Vec<(Piece, Range<u32>)>);

impl<S: Sink> Sink for WithDivided<S> {
    #[inline(always)]
    fn add(&mut self, kind: TimeKind, work: Work<'_>) {
        self.0.add(kind, work);
    }

    fn add_divided(&mut self, pause: Piece, windows: Range<u32>) {
        self.1.push((pause, windows));
    }
}

/// A bundle's cells in one column. The latest of each lane is still being summed.
struct Sums {
    bundle: usize,
    column: Column,
    phases: [Phase; LANES],
    ns: [i64; LANES],
    pieces: [u32; LANES],
    longest_ns: [i64; LANES],
    windows: [WindowId; LANES],
    closed: [Vec<Cell>; LANES],
}

impl Sums {
    /// The cell's row is its phase for now.
    #[inline]
    fn close(&mut self, lane: usize) {
        if self.pieces[lane] > 0 {
            let amount = Amount { ns: self.ns[lane], pieces: self.pieces[lane].into() };
            let (longest_ns, window) = (self.longest_ns[lane], self.windows[lane]);
            self.closed[lane].push(Cell { row: self.phases[lane].0, amount, longest_ns, window });
        }
        (self.ns[lane], self.pieces[lane], self.longest_ns[lane]) = (0, 0, 0);
    }
}

struct Cells {
    regions: usize,
    /// By bundle, region and kind: a place in `sums`, counted from 1.
    places: Vec<u32>,
    sums: Vec<Sums>,
}

impl Cells {
    #[cold]
    fn open(&mut self, bundle: usize, column: Column) -> u32 {
        let (phases, ns, pieces, longest_ns, windows, closed) = Default::default();
        self.sums.push(Sums { bundle, column, phases, ns, pieces, longest_ns, windows, closed });
        self.sums.len() as u32
    }
}

impl Sink for Cells {
    #[inline(always)]
    fn add(&mut self, kind: TimeKind, work: Work<'_>) {
        let Work { bundle, mask, class, window, ns, phases, .. } = work;
        let at =
            (bundle * self.regions + class.region.index()) * TimeKind::ALL.len() + kind as usize;
        if self.places[at] == 0 {
            self.places[at] = self.open(bundle, Column { region: class.region, kind });
        }
        let sums = &mut self.sums[self.places[at] as usize - 1];
        for lane in lanes_of(mask & lanes_where(|lane| sums.phases[lane] != phases[lane])) {
            sums.close(lane);
            sums.phases[lane] = phases[lane];
        }
        for (lane, &ns) in ns.iter().enumerate() {
            let has = mask >> lane & 1 == 1;
            let is_longest = has & (ns >= sums.longest_ns[lane]);
            sums.ns[lane] += if has { ns } else { 0 };
            sums.pieces[lane] += u32::from(has);
            sums.longest_ns[lane] = if is_longest { ns } else { sums.longest_ns[lane] };
            sums.windows[lane] = if is_longest { window } else { sums.windows[lane] };
        }
    }
}

/// The cells in some rows of all of a shard's ranks. The windows must hold all work in those rows.
pub(super) fn read(
    source: &WorkSource<'_>,
    (shard, windows): (ShardId, Range<u32>),
    rows: &Range<u32>,
) -> Result<Vec<Track>, SimError> {
    let plan: &GraphPlan = source.plan();
    let (ranks, regions) = (&plan.shards[shard.index()].ranks, plan.regions.len());
    let places = vec![0; ranks.len().div_ceil(LANES) * regions * TimeKind::ALL.len()];
    let sink = WithDivided(Cells { regions, places, sums: Vec::new() }, Vec::new());
    let WithDivided(mut all, divided) = read_into(source, (shard, windows), Pieces::Whole, sink)?;
    all.sums.sort_by_key(|sums| sums.column);
    let mut tracks = Vec::from_iter(ranks.iter().map(|&rank| Track {
        rank,
        columns: Vec::new(),
        paused: Vec::new(),
    }));
    for (pause, windows) in divided {
        let track = &mut tracks[pause.track];
        let row = pause.phase.0.wrapping_sub(plan.group_of(track.rank).start_up.0);
        track.paused.extend(rows.contains(&row).then_some(windows));
    }
    for mut sums in all.sums {
        for (lane, track) in tracks[sums.bundle * LANES..].iter_mut().take(LANES).enumerate() {
            sums.close(lane);
            let (mut cells, first) =
                (std::mem::take(&mut sums.closed[lane]), plan.group_of(track.rank));
            cells.retain_mut(|cell| {
                cell.row = cell.row.wrapping_sub(first.start_up.0);
                rows.contains(&cell.row)
            });
            if !cells.is_empty() {
                track.columns.push((sums.column, cells));
            }
        }
    }
    Ok(tracks)
}
