//! Sums the pieces of a shard's work into each rank's cells, a bundle of ranks at a time.
//!
//! A rank's cells are in the order of their first pieces, and each adds its pieces in their order.

use ripplecast_sim::{Activity, Pieces, Work, lanes_where};
use ripplecast_tile::program::{Class, LANES, Mask, lanes_of};
use ripplecast_tile::{Phase, WindowId, WorkKind};

use super::{Cell, Epoch, Track};
use crate::thresholds::PAUSE_NS;

/// A bundle's latest cells of one activity and region. Their places in the tracks are taken already.
#[derive(Default)]
struct Open {
    first_track: usize,
    activity: usize,
    /// The lanes that have one.
    mask: Mask,
    places: [u32; LANES],
    /// Of the last piece, so that a row is looked up once in a phase.
    last_phases: [Phase; LANES],
    ns: [f32; LANES],
    pieces: [u32; LANES],
    longest_ns: [f32; LANES],
    phases: [Phase; LANES],
    windows: [WindowId; LANES],
}

/// Compute between two polls is a pause, and pauses are longest on the ranks that wait most.
#[derive(Clone, Default)]
struct Polling {
    /// The lanes whose last call was a poll, and those of them that have computed since.
    polled: Mask,
    paused: Mask,
    classes: [Option<Class>; LANES],
    pauses: Pieces,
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
    fn close(&self, lane: usize, tracks: &mut [Track]) {
        let cell =
            &mut tracks[self.first_track + lane].cells[self.activity][self.places[lane] as usize];
        (cell.ns, cell.pieces, cell.longest_ns) =
            (self.ns[lane], self.pieces[lane], self.longest_ns[lane]);
        (cell.phase, cell.window) = (self.phases[lane], self.windows[lane]);
    }

    #[inline]
    fn add(&mut self, mask: Mask, pieces: &Pieces) {
        let all_ns = pieces.ns.map(|ns| ns as f32);
        for (lane, &ns) in all_ns.iter().enumerate() {
            let has = u32::from(mask) & 1 << lane != 0;
            self.ns[lane] += if has { ns } else { 0. };
            self.pieces[lane] += u32::from(has);
        }
        for lane in lanes_of(mask & lanes_where(|lane| all_ns[lane] > self.longest_ns[lane])) {
            (self.longest_ns[lane], self.phases[lane], self.windows[lane]) =
                (all_ns[lane], pieces.phases[lane], pieces.windows[lane]);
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

    pub fn take(&mut self, mut work: Work<'_>) {
        let (is_poll, own) = (work.class.kind == WorkKind::Poll, &mut self.polling[work.bundle]);
        let (polled, paused) = (own.polled & work.mask, own.paused & work.mask);
        if paused != 0 && !is_poll {
            let Polling { classes, pauses, .. } = own.clone();
            for (lane, class) in lanes_of(paused).filter_map(|lane| Some((lane, classes[lane]?))) {
                self.add(Work { mask: 1 << lane, class, pieces: &pauses, ..work });
            }
        }
        let own = &mut self.polling[work.bundle];
        own.paused &= !paused;
        if polled != 0 && work.class.kind == WorkKind::Compute {
            let pausing = polled & lanes_where(|lane| work.pieces.ns[lane] <= PAUSE_NS);
            lanes_of(pausing).for_each(|lane| own.classes[lane] = Some(work.class));
            own.pauses.copy(pausing, work.pieces);
            (own.paused, work.mask) = (own.paused | pausing, work.mask & !pausing);
        }
        own.polled = if is_poll { own.polled | work.mask } else { own.polled & !work.mask };
        self.add(work);
    }

    fn add(&mut self, Work { bundle, mut mask, class, pieces }: Work<'_>) {
        let (epoch, activity, first_track) = (self.epoch, Activity::of(class.kind), bundle * LANES);
        if activity != Activity::Calls {
            mask &= lanes_where(|lane| pieces.ns[lane] != 0);
        }
        let (activity, region) = (activity as usize, class.region);
        let index = &mut self.indices[(bundle * 3 + activity) * self.regions + region.index()];
        if *index == u32::MAX {
            *index = self.open.len() as u32;
            self.open.push(Open { first_track, activity, ..Open::default() });
        }
        let open = &mut self.open[*index as usize];
        let known = open.mask & lanes_where(|lane| open.last_phases[lane] == pieces.phases[lane]);
        for lane in lanes_of(if epoch.has_rows() { mask & !known } else { mask }) {
            let (phase, window) = (pieces.phases[lane], pieces.windows[lane]);
            if !epoch.phases.contains(&phase) {
                mask &= !(1 << lane);
                continue;
            }
            let (row, last) =
                (epoch.row_of(phase), std::mem::replace(&mut open.last_phases[lane], phase));
            if open.mask >> lane & 1 == 1 {
                if epoch.has_rows() && epoch.row_of(last) == row {
                    continue;
                }
                open.close(lane, &mut self.tracks);
            }
            let cells = &mut self.tracks[first_track + lane].cells[activity];
            (open.mask, open.places[lane]) = (open.mask | 1 << lane, cells.len() as u32);
            (open.ns[lane], open.pieces[lane], open.longest_ns[lane]) =
                (0., 0, pieces.ns[lane] as f32);
            (open.phases[lane], open.windows[lane]) = (phase, window);
            cells.push(Cell { row, region, ns: 0., pieces: 0, longest_ns: 0., phase, window });
        }
        open.add(mask, pieces);
        if class.kind == WorkKind::Collective {
            lanes_of(mask).for_each(|lane| self.tracks[first_track + lane].collectives += 1);
        }
    }

    pub fn finish(mut self) -> Vec<Track> {
        for open in &self.open {
            lanes_of(open.mask).for_each(|lane| open.close(lane, &mut self.tracks));
        }
        self.tracks
    }
}
