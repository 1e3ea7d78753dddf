//! The waits that a tile has passed, figure by figure, so that a bundle's are noted and compared at once.

use ripplecast_tile::Phase;
use ripplecast_tile::program::{Code, LANES, Mask, lanes_of};

/// A call with edges, or the wait for the cut that ends a window.
#[derive(Clone, Copy, Debug)]
pub struct Passage {
    pub track: u32,
    pub phase: Phase,
    /// On the segment's clock, as is the time at which its edges let it go on.
    pub start_ns: i64,
    pub ready_ns: i64,
    /// The slot that set that time, unless its own start did.
    pub(super) binding: u32,
    /// The event's number, plus its rank's salt.
    pub(crate) event: i32,
}

/// What is noted of a tile's waits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Noted {
    #[default]
    All,
    /// Not what ended them, which takes a second reading of their edges.
    Times,
    /// All of the waits for cuts, and nothing of the others.
    Cuts,
}

/// A wait in each of some lanes of a bundle.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Waits {
    pub mask: Mask,
    pub start_ns: [i64; LANES],
    pub ready_ns: [i64; LANES],
    pub phases: [i32; LANES],
    pub bindings: [i32; LANES],
    pub events: [i32; LANES],
}

/// Passages that follow each other, one for each of some lanes of a bundle.
#[derive(Clone, Copy, Debug)]
pub struct PassageRow {
    /// The place of the first.
    pub first: u32,
    pub first_track: u32,
    pub mask: Mask,
}

impl PassageRow {
    /// The place and the track of each.
    #[inline(always)]
    pub fn each(self, lanes: Mask) -> impl Iterator<Item = (usize, u32)> {
        lanes_of(self.mask & lanes).map(move |lane| {
            let before = (self.mask & ((1 << lane) - 1)).count_ones();
            ((self.first + before) as usize, self.first_track + lane as u32)
        })
    }
}

/// Each track's come in order, and all in the same order under any scenario.
#[derive(Clone, Debug, Default)]
pub struct Passages {
    pub(super) noted: Noted,
    pub rows: Vec<PassageRow>,
    pub start_ns: Vec<i64>,
    pub ready_ns: Vec<i64>,
    pub phases: Vec<i32>,
    bindings: Vec<i32>,
    events: Vec<i32>,
    /// By bundle, the waits for a cut that nothing has followed yet.
    at_cuts: Vec<Waits>,
}

#[inline(always)]
fn append<T: Copy>(all: &mut Vec<T>, lanes: &[T; LANES], mask: Mask) {
    match mask {
        Mask::MAX => all.extend_from_slice(lanes),
        _ => all.extend(lanes_of(mask).map(|lane| lanes[lane])),
    }
}

#[inline(always)]
fn copy<T: Copy>(to: &mut [T; LANES], from: &[T; LANES], mask: Mask) {
    match mask {
        Mask::MAX => *to = *from,
        _ => lanes_of(mask).for_each(|lane| to[lane] = from[lane]),
    }
}

impl Passages {
    /// Empties it, and keeps its memory.
    pub(super) fn begin(mut self, noted: Noted) -> Self {
        self.rows.clear();
        self.at_cuts.clear();
        [&mut self.start_ns, &mut self.ready_ns].into_iter().for_each(Vec::clear);
        [&mut self.phases, &mut self.bindings, &mut self.events].into_iter().for_each(Vec::clear);
        Self { noted, ..self }
    }

    #[inline(always)]
    pub(super) fn takes(&self, code: Code) -> bool {
        self.noted != Noted::Cuts || code == Code::Cut
    }

    /// A call at a cut within the window waits for the cut, and then for its own edge. That becomes one passage.
    #[inline(always)]
    pub(super) fn add(&mut self, bundle: usize, code: Code, mut waits: Waits) {
        if let Some(cut) = self.at_cuts.get_mut(bundle).filter(|cut| cut.mask & waits.mask != 0) {
            copy(&mut waits.start_ns, &cut.start_ns, cut.mask & waits.mask);
            cut.mask &= !waits.mask;
        }
        if code != Code::Cut {
            return self.push(bundle, &waits);
        }
        self.at_cuts.resize(self.at_cuts.len().max(bundle + 1), Waits::default());
        let (cut, mask) = (&mut self.at_cuts[bundle], waits.mask);
        copy(&mut cut.start_ns, &waits.start_ns, mask);
        copy(&mut cut.ready_ns, &waits.ready_ns, mask);
        copy(&mut cut.phases, &waits.phases, mask);
        copy(&mut cut.bindings, &waits.bindings, mask);
        copy(&mut cut.events, &waits.events, mask);
        cut.mask |= mask;
    }

    #[inline(always)]
    fn push(&mut self, bundle: usize, waits: &Waits) {
        let (first, mask) = (self.len() as u32, waits.mask);
        self.rows.push(PassageRow { first, first_track: (bundle * LANES) as u32, mask });
        append(&mut self.start_ns, &waits.start_ns, mask);
        append(&mut self.ready_ns, &waits.ready_ns, mask);
        append(&mut self.phases, &waits.phases, mask);
        append(&mut self.bindings, &waits.bindings, mask);
        append(&mut self.events, &waits.events, mask);
    }

    /// Once the tile has run.
    pub(super) fn close(&mut self) {
        for (bundle, waits) in std::mem::take(&mut self.at_cuts).iter().enumerate() {
            if waits.mask != 0 {
                self.push(bundle, waits);
            }
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.start_ns.len()
    }

    /// The place and the track of each.
    pub fn each(&self) -> impl Iterator<Item = (usize, u32)> {
        self.rows.iter().flat_map(|row| {
            (row.first as usize..).zip(lanes_of(row.mask).map(|lane| row.first_track + lane as u32))
        })
    }

    #[inline(always)]
    pub fn get(&self, (at, track): (usize, u32)) -> Passage {
        Passage {
            track,
            phase: Phase(self.phases[at] as u32),
            start_ns: self.start_ns[at],
            ready_ns: self.ready_ns[at],
            binding: self.bindings[at] as u32,
            event: self.events[at],
        }
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&*self.rows) + self.len() * (2 * size_of::<i64>() + 3 * size_of::<i32>())
    }
}
