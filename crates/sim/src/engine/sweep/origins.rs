//! Where the values that a slab hands on came from. The sweep itself follows only times.
//!
//! A post's rank and region are known beforehand. A join's are those of its latest input, so for the
//! few joins that outlast their window the sweep notes the inputs' times.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_tile::{Arrival, RegionId};
use ripplecast_trace::{Nanos, RankId};

use super::ops::{FIRST_PLACE, Window};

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
}

impl Origins {
    pub fn entering(values: usize) -> Self {
        Self { carried: (0..values as u32).map(Origin::Entered).collect(), ..Self::default() }
    }

    /// The place of a window's first post.
    pub fn first_post(&self) -> u32 {
        FIRST_PLACE + self.carried.len().next_multiple_of(LANES) as u32
    }

    /// Goes on to the next window after a cut, over which only its time is carried.
    pub fn pass_cut(&mut self, values: usize, over: Arrival) {
        self.carried = vec![Origin::Post(over.rank, over.region); values];
    }

    /// Goes on to the next window, and has this one note what that takes. `ranks` are by bundle.
    pub fn pass(&mut self, window: &mut Window, posters: &Posters, ranks: &[[RankId; LANES]]) {
        let first_post = self.first_post();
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
        let mut unseen =
            Vec::from_iter(window.carry.iter().filter_map(|&it| row_of(it)).filter(is_join));
        while let Some(row) = unseen.pop() {
            if noted.insert(row, 0).is_none() {
                unseen.extend(inputs_of(row).filter_map(row_of).filter(is_join));
            }
        }
        noted.values_mut().zip(self.joins.len() as u32..).for_each(|(own, number)| *own = number);
        // Only a damaged tile names a place that nothing has filled.
        let origin = |place: u32| match row_of(place).map(|row| (row, posters.rows.get(row))) {
            Some((_, Some(&Poster::Bundle(bundle, region)))) => {
                Origin::Post(ranks[bundle as usize][place as usize % LANES], region)
            }
            Some((row, Some(Poster::Join(..)))) => Origin::Noted(noted[&row]),
            _ => {
                let own = self.carried.get(place.wrapping_sub(FIRST_PLACE) as usize);
                own.copied().unwrap_or(Origin::Post(RankId::NONE, RegionId(0)))
            }
        };
        for &row in noted.keys() {
            let first = self.inputs.len();
            self.inputs.extend(inputs_of(row).map(origin));
            self.joins.push(first..self.inputs.len());
            window.noted.extend(inputs_of(row));
        }
        self.carried = window.carry.iter().map(|&place| origin(place)).collect();
    }

    /// The values that are handed on, given those that the slab began with and the sweep's times.
    pub fn arrivals(&self, entered: &[Arrival], [noted, carried]: [&[Nanos]; 2]) -> Vec<Arrival> {
        let arrival = |origin: &Origin, &time: &Nanos, joins: &[Arrival]| match *origin {
            Origin::Post(rank, region) => Arrival { time, rank, region },
            Origin::Entered(at) => Arrival { time, ..entered[at as usize] },
            Origin::Noted(at) => {
                Arrival { time, ..joins.get(at as usize).copied().unwrap_or_default() }
            }
        };
        let mut joins = Vec::with_capacity(self.joins.len());
        for own in &self.joins {
            let inputs = self.inputs[own.clone()].iter().zip(&noted[own.clone()]);
            let latest = inputs.map(|(origin, time)| arrival(origin, time, &joins)).max();
            joins.push(latest.unwrap_or_default());
        }
        let all = self.carried.iter().zip(carried);
        all.map(|(origin, time)| arrival(origin, time, &joins)).collect()
    }
}
