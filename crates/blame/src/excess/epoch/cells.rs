//! Sums the pieces of a shard's work into each rank's cells, a bundle of ranks at a time.
//!
//! A rank's cells are in the order of their first pieces, and each adds its pieces in their order.

use std::hint::select_unpredictable;

use ripplecast_sim::{Activity, Piece, Work, lanes_where};
use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_tile::{Phase, WindowId, WorkKind};

use super::{Cell, Epoch, Track};
use crate::thresholds::PAUSE_NS;

/// A track has room for so many cells from the start.
const FIRST_CELLS: usize = 128;

/// A bundle's latest cells of one activity and region. Their places in the tracks are taken already.
#[derive(Default)]
#[repr(C, align(64))]
struct Open {
    places: [u32; LANES],
    /// Of the last piece, so that a row is looked up once in a phase.
    last_phases: [Phase; LANES],
    ns: [f32; LANES],
    pieces: [u32; LANES],
    longest_ns: [f32; LANES],
    phases: [Phase; LANES],
    windows: [WindowId; LANES],
    first_track: usize,
    activity: usize,
    /// The lanes that have one.
    mask: Mask,
}

/// What a bundle did last. Compute between two polls is a pause, and pauses are longest on the ranks that wait most.
#[derive(Clone, Default)]
struct Polling {
    /// The lanes whose last call was a poll, and those of them that have computed since.
    polled: Mask,
    paused: Mask,
    pauses: [Option<Piece>; LANES],
    /// How many of each lane's calls were collectives.
    collectives: [u32; LANES],
}

pub(super) struct Cells<'a> {
    epoch: &'a Epoch,
    tracks: Vec<Track>,
    regions: usize,
    /// By bundle, activity and region: an index into `open`, if it has one.
    indices: Vec<u32>,
    open: Vec<Open>,
    polling: Vec<Polling>,
}

impl Open {
    #[inline(always)]
    fn close(&self, lane: usize, tracks: &mut [Track]) {
        let cell =
            &mut tracks[self.first_track + lane].cells[self.activity][self.places[lane] as usize];
        (cell.ns, cell.pieces, cell.longest_ns) =
            (self.ns[lane], self.pieces[lane], self.longest_ns[lane]);
        (cell.phase, cell.window) = (self.phases[lane], self.windows[lane]);
    }

    /// Begins new cells in the lanes that have come to another row. Gives those outside the epoch.
    #[inline(always)]
    fn begin(&mut self, epoch: &Epoch, work: Work<'_>, tracks: &mut [Track]) -> Mask {
        let (region, window, mut outside) = (work.class.region, work.window, 0);
        for lane in lanes_of(work.mask) {
            let phase = work.phases[lane];
            if !epoch.phases.contains(&phase) {
                outside |= 1 << lane;
                continue;
            }
            let (row, last) =
                (epoch.row_of(phase), std::mem::replace(&mut self.last_phases[lane], phase));
            if self.mask >> lane & 1 == 1 {
                if epoch.row_steps > 1 && epoch.row_of(last) == row {
                    continue;
                }
                self.close(lane, tracks);
            }
            let cells = &mut tracks[self.first_track + lane].cells[self.activity];
            (self.mask, self.places[lane]) = (self.mask | 1 << lane, cells.len() as u32);
            (self.ns[lane], self.pieces[lane], self.longest_ns[lane]) = (0., 0, -1.);
            if cells.is_empty() {
                cells.reserve(FIRST_CELLS);
            }
            cells.push(Cell { row, region, ns: 0., pieces: 0, longest_ns: 0., phase, window });
        }
        outside
    }

    #[inline(always)]
    fn add(&mut self, mask: Mask, work: &Work<'_>) {
        for lane in 0..LANES {
            let (has, ns) = (u32::from(mask) & 1 << lane != 0, work.ns[lane] as f32);
            let is_longest = has & (ns > self.longest_ns[lane]);
            self.ns[lane] += select_unpredictable(has, ns, 0.);
            self.pieces[lane] += u32::from(has);
            self.longest_ns[lane] = select_unpredictable(is_longest, ns, self.longest_ns[lane]);
            self.phases[lane].0 =
                select_unpredictable(is_longest, work.phases[lane].0, self.phases[lane].0);
            self.windows[lane].0 =
                select_unpredictable(is_longest, work.window.0, self.windows[lane].0);
        }
    }
}

impl<'a> Cells<'a> {
    pub fn new(epoch: &'a Epoch, tracks: Vec<Track>, regions: usize) -> Self {
        let bundles = tracks.len().div_ceil(LANES);
        let (indices, polling) =
            (vec![u32::MAX; bundles * 3 * regions], vec![Polling::default(); bundles]);
        Self { epoch, tracks, regions, indices, open: Vec::new(), polling }
    }

    #[inline(always)]
    pub fn take(&mut self, mut work: Work<'_>) {
        let kind = work.class.kind;
        if Activity::of(kind) != Activity::Calls {
            work.mask &= lanes_where(|lane| work.ns[lane] > 0);
        }
        let own = &mut self.polling[work.bundle];
        if (own.polled | own.paused) & work.mask != 0 {
            work.mask = self.without_pauses(work);
        } else if kind == WorkKind::Poll {
            own.polled |= work.mask;
        }
        if work.mask != 0 {
            self.add(work);
        }
    }

    /// For work that follows a poll or a pause: the lanes in which it may not be a pause.
    #[inline(never)]
    fn without_pauses(&mut self, mut work: Work<'_>) -> Mask {
        let (is_poll, own) = (work.class.kind == WorkKind::Poll, &self.polling[work.bundle]);
        let (polled, paused) = (own.polled & work.mask, own.paused & work.mask);
        for lane in lanes_of(if is_poll { 0 } else { paused }) {
            let Some(piece) = self.polling[work.bundle].pauses[lane] else { continue };
            piece.as_work(|work| self.add(work));
        }
        let own = &mut self.polling[work.bundle];
        own.paused &= !paused;
        if work.class.kind == WorkKind::Compute {
            for piece in (Work { mask: polled, ..work }).each().filter(|it| it.ns <= PAUSE_NS) {
                let lane = piece.track % LANES;
                own.pauses[lane] = Some(piece);
                (own.paused, work.mask) = (own.paused | 1 << lane, work.mask & !(1 << lane));
            }
        }
        own.polled = if is_poll { own.polled | work.mask } else { own.polled & !work.mask };
        work.mask
    }

    #[inline(always)]
    fn add(&mut self, work: Work<'_>) {
        let Work { bundle, mut mask, class, phases, .. } = work;
        let activity = Activity::of(class.kind) as usize;
        let index =
            &mut self.indices[(bundle * 3 + activity) * self.regions + class.region.index()];
        if *index == u32::MAX {
            *index = self.open.len() as u32;
            self.open.push(Open { first_track: bundle * LANES, activity, ..Open::default() });
        }
        let open = &mut self.open[*index as usize];
        let known = open.mask & lanes_where(|lane| open.last_phases[lane] == phases[lane]);
        let new = if self.epoch.has_rows() { mask & !known } else { mask };
        if new != 0 {
            mask &= !open.begin(self.epoch, Work { mask: new, ..work }, &mut self.tracks);
        }
        open.add(mask, &work);
        if class.kind == WorkKind::Collective {
            for (lane, count) in self.polling[bundle].collectives.iter_mut().enumerate() {
                *count += u32::from(mask) >> lane & 1;
            }
        }
    }

    pub fn finish(mut self) -> Vec<Track> {
        for open in &self.open {
            lanes_of(open.mask).for_each(|lane| open.close(lane, &mut self.tracks));
        }
        let counts = self.polling.iter().flat_map(|own| own.collectives);
        self.tracks.iter_mut().zip(counts).for_each(|(own, count)| own.collectives = count);
        self.tracks
    }
}
