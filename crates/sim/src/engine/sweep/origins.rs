//! Where the values that a slab hands on came from. The sweep itself follows only times.
//!
//! A post's rank and region are known beforehand. A join's are those of its latest input, so for the
//! few joins that outlast their window the sweep notes the inputs' times.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_tile::{Arrival, RegionId};
use ripplecast_trace::{Nanos, RankId};

use super::route::{FIRST_PLACE, first_post};

#[derive(Clone, Copy, Debug)]
enum Origin {
    Post(RankId, RegionId),
    /// One of the values that the slab began with.
    Entered(u32),
    /// One of the joins that were noted.
    Noted(u32),
}

/// What filled a row of a window's values.
#[derive(Clone, Copy, Debug)]
pub(super) enum Poster {
    Bundle(u32, RegionId),
    /// Its inputs, as a part of [`Posters::inputs`].
    Join(u32, u32),
}

/// Those of one window, in order.
#[derive(Debug, Default)]
pub(super) struct Posters {
    pub rows: Vec<Poster>,
    /// Places, in the lanes of a mask.
    pub inputs: Vec<([i32; LANES], Mask)>,
}

#[derive(Debug, Default)]
pub(super) struct Origins {
    /// Of the values that the next window begins with.
    carried: Vec<Origin>,
    /// For each time that is noted, through all windows.
    inputs: Vec<Origin>,
    /// Each has a part of those, and comes after the joins that are among them.
    joins: Vec<Range<usize>>,
    /// So many of the first inputs lead to nothing that is handed on, and go unnoted.
    skipped: usize,
}

impl Origins {
    pub fn entering(values: usize) -> Self {
        Self { carried: (0..values as u32).map(Origin::Entered).collect(), ..Self::default() }
    }

    /// Goes on to the next window after a cut, over which only its time is carried.
    pub fn pass_cut(&mut self, values: usize, over: Arrival) {
        self.carried = vec![Origin::Post(over.rank, over.region); values];
    }

    /// Goes on to the next window, given the origins of one [by itself](Self::of_window).
    pub fn pass(&mut self, window: &Self) {
        let (joins, inputs) = (self.joins.len() as u32, self.inputs.len());
        let origin = |own: &Origin| match *own {
            Origin::Entered(at) => self.carried[at as usize],
            Origin::Noted(at) => Origin::Noted(joins + at),
            post => post,
        };
        self.inputs.extend(window.inputs.iter().map(origin));
        self.joins.extend(window.joins.iter().map(|own| inputs + own.start..inputs + own.end));
        self.carried = window.carried.iter().map(origin).collect();
    }

    /// Those of a window that begins with so many values and hands on those at the places in `carry`,
    /// and the places that it must note. `ranks` are by bundle.
    pub fn of_window(
        (entering, carry): (usize, &[u32]),
        posters: &Posters,
        ranks: &[[RankId; LANES]],
    ) -> (Self, Vec<u32>) {
        let (first_post, mut own, mut places) = (first_post(entering), Self::default(), Vec::new());
        let row_of = |place: u32| Some(place.checked_sub(first_post)? as usize / LANES);
        let inputs_of = |row: usize| {
            let own = match posters.rows[row] {
                Poster::Join(first, end) => &posters.inputs[first as usize..end as usize],
                Poster::Bundle(..) => &[],
            };
            own.iter().flat_map(|(places, mask)| lanes_of(*mask).map(|lane| places[lane] as u32))
        };
        let is_join = |&row: &usize| matches!(posters.rows.get(row), Some(Poster::Join(..)));
        // By row, the number of each join that is noted.
        let mut noted = BTreeMap::new();
        let mut unseen = Vec::from_iter(carry.iter().filter_map(|&it| row_of(it)).filter(is_join));
        while let Some(row) = unseen.pop() {
            if noted.insert(row, 0).is_none() {
                unseen.extend(inputs_of(row).filter_map(row_of).filter(is_join));
            }
        }
        noted.values_mut().zip(0..).for_each(|(own, number)| *own = number);
        // Only a damaged tile names a place that nothing has filled.
        let origin = |place: u32| match row_of(place).map(|row| (row, posters.rows.get(row))) {
            Some((_, Some(&Poster::Bundle(bundle, region)))) => {
                Origin::Post(ranks[bundle as usize][place as usize % LANES], region)
            }
            Some((row, Some(Poster::Join(..)))) => Origin::Noted(noted[&row]),
            _ => match place.wrapping_sub(FIRST_PLACE) {
                at if (at as usize) < entering => Origin::Entered(at),
                _ => Origin::Post(RankId::NONE, RegionId(0)),
            },
        };
        for &row in noted.keys() {
            let first = own.inputs.len();
            own.inputs.extend(inputs_of(row).map(origin));
            own.joins.push(first..own.inputs.len());
            places.extend(inputs_of(row));
        }
        own.carried = carry.iter().map(|&place| origin(place)).collect();
        (own, places)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.carried) + size_of_val(&*self.inputs) + size_of_val(&*self.joins)
    }

    /// Takes how many times each window notes. Gives how many of the first need not.
    pub fn skip_unneeded(&mut self, noted: impl Iterator<Item = usize>) -> usize {
        let earliest = |all: &[Origin]| {
            all.iter()
                .filter_map(
                    |own| if let Origin::Noted(at) = own { Some(*at as usize) } else { None },
                )
                .min()
        };
        let (mut first, mut next) = (self.inputs.len(), earliest(&self.carried));
        while let Some(start) = next.map(|at| self.joins[at].start).filter(|&start| start < first) {
            (next, first) = (earliest(&self.inputs[start..first]), start);
        }
        let skips = |count: &usize| {
            let is_unneeded = self.skipped + count <= first;
            self.skipped += if is_unneeded { *count } else { 0 };
            is_unneeded
        };
        noted.take_while(skips).count()
    }

    /// The noted joins' values, given those that the slab began with and the sweep's times.
    pub fn joins(&self, entered: &[Arrival], noted: &[Nanos]) -> Vec<Arrival> {
        let mut joins = Vec::with_capacity(self.joins.len());
        for own in &self.joins {
            let times = own
                .start
                .checked_sub(self.skipped)
                .map_or(&[][..], |first| &noted[first..][..own.len()]);
            let inputs = self.inputs[own.clone()].iter().zip(times);
            let latest = inputs.map(|(origin, &time)| origin.at(time, [entered, &joins])).max();
            joins.push(latest.unwrap_or_default());
        }
        joins
    }

    /// One of the values that are handed on, given its time, those that entered and the joins.
    pub fn arrival(&self, at: usize, time: Nanos, known: [&[Arrival]; 2]) -> Arrival {
        self.carried[at].at(time, known)
    }
}

impl Origin {
    fn at(self, time: Nanos, [entered, joins]: [&[Arrival]; 2]) -> Arrival {
        match self {
            Self::Post(rank, region) => Arrival { time, rank, region },
            Self::Entered(at) => Arrival { time, ..entered[at as usize] },
            Self::Noted(at) => {
                Arrival { time, ..joins.get(at as usize).copied().unwrap_or_default() }
            }
        }
    }
}
