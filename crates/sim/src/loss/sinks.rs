//! Hands a shard's work to a sink, with compute between polls told from other compute.

use std::ops::Range;

use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_tile::{GraphPlan, ShardId, WindowId, WorkKind};

use super::column::{Column, TimeKind};
use super::thresholds::PAUSE_NS;
use crate::SimError;
use crate::work::{Piece, Pieces, Work, WorkSource, lanes_where};

/// Takes work with the kind of time that it is. Compute of no length is left out.
pub(super) trait Sink {
    /// Whether each rank is taken to have polled just before the windows that are read. A pause that rests on
    /// that is divided from window 0 on, and one that lacks its second poll by no window at all.
    const IS_OPEN: bool = false;

    fn add(&mut self, kind: TimeKind, work: Work<'_>);

    fn wants_transfers(&self) -> bool {
        true
    }

    /// Takes a pause that it was given, with the windows that begin between its two polls.
    fn add_divided(&mut self, _pause: Piece, _windows: Range<u32>) {}

    /// Learns whether no piece or transfer may go on in the next window.
    fn end(&mut self, _has_ended: bool) {}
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
                    sink.add_divided(
                        pause,
                        self.windows[lane].0.wrapping_add(1)..work.window.0 + 1,
                    );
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
    let polled = if S::IS_OPEN && windows.start > 0 { Mask::MAX } else { 0 };
    let before = Polls { polled, windows: [WindowId(u32::MAX); LANES], ..Polls::default() };
    let mut bundles = vec![before; ranks.div_ceil(LANES)];
    let has_ended = source.work(
        (shard, windows),
        (pieces, sink.wants_transfers()),
        #[inline(always)]
        |work| match work.is_transfer {
            true => sink.add(TimeKind::Transfers, work),
            false => bundles[work.bundle].take(work, &mut sink),
        },
    )?;
    sink.end(has_ended);
    for polls in &mut bundles {
        let open = lanes_of(polls.paused).filter_map(|lane| polls.pauses[lane]);
        open.filter(|_| S::IS_OPEN).for_each(|pause| sink.add_divided(pause, u32::MAX..u32::MAX));
        polls.release(Mask::MAX, TimeKind::Compute, &mut sink);
    }
    Ok(sink)
}

/// Only further windows tell whether compute at either end of some is a pause. It gives those to read
/// instead, if an open sink was given such a pause.
pub(super) fn widened<'a>(
    plan: &GraphPlan,
    windows: &Range<u32>,
    divided: impl Iterator<Item = &'a Range<u32>> + Clone,
) -> Option<Range<u32>> {
    let more = 1 + windows.len() as u32 / 4;
    let [before, after] =
        [0, u32::MAX].map(|sign| more * u32::from(divided.clone().any(|it| it.start == sign)));
    let end = (windows.end + after).min(plan.windows.len() as u32);
    Some(windows.start.saturating_sub(before)..end).filter(|wider| wider != windows)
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

/// One value for each bundle and column that has had any work.
pub(super) struct ByColumn<T> {
    regions: usize,
    /// By bundle, region and kind: a place in `all`, counted from 1.
    places: Vec<u32>,
    pub all: Vec<(usize, Column, T)>,
}

const UNWANTED: u32 = u32::MAX;

impl<T: Default> ByColumn<T> {
    /// `None` wants all columns.
    pub fn new(ranks: usize, regions: usize, wanted: Option<&[Column]>) -> Self {
        let mut places = vec![wanted.map_or(0, |_| UNWANTED); regions * TimeKind::ALL.len()];
        for column in wanted.unwrap_or_default() {
            places[column.region.index() * TimeKind::ALL.len() + column.kind as usize] = 0;
        }
        Self { regions, places: places.repeat(ranks.div_ceil(LANES)), all: Vec::new() }
    }

    #[cold]
    fn open(&mut self, bundle: usize, column: Column) -> u32 {
        self.all.push((bundle, column, T::default()));
        self.all.len() as u32
    }

    /// `None` if the column is not wanted.
    #[inline(always)]
    pub fn get(&mut self, bundle: usize, column: Column) -> Option<&mut T> {
        let at = (bundle * self.regions + column.region.index()) * TimeKind::ALL.len()
            + column.kind as usize;
        if self.places[at] == 0 {
            self.places[at] = self.open(bundle, column);
        }
        Some(&mut self.all.get_mut(self.places[at] as usize - 1)?.2)
    }
}
