//! Keeps a shard's paths in rows of lanes, so that one pass over a row serves a flight on each rank of a bundle.

use ripplecast_sim::lanes_where;
use ripplecast_tile::RegionId;
use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;

use super::closing::{Class, Closing, Flight, Path};

/// New paths go into one of so many of their bundle's latest rows, if it has their lanes free.
const OPEN_ROWS: usize = 8;
/// The peer of a path that has none.
pub(super) const NO_PEER: i32 = -1;

/// Numbers the classes of a shard's flights, without their regions.
#[derive(Default)]
pub(super) struct Classes {
    all: Vec<Class>,
    numbers: FxHashMap<Class, i32>,
}

impl Classes {
    pub fn number(&mut self, class: Class) -> i32 {
        *self.numbers.entry(class).or_insert_with(|| {
            self.all.push(class);
            self.all.len() as i32 - 1
        })
    }
}

/// A path for each of some ranks of a bundle, all in one region.
#[repr(align(64))]
pub(super) struct Row<T> {
    classes: [i32; LANES],
    peers: [i32; LANES],
    pub state: T,
    pub mask: Mask,
    bundle: u32,
    region: RegionId,
    /// The row that followed it last time. In a loop that spares nearly every search.
    next: u32,
}

impl<T> Row<T> {
    #[inline(always)]
    fn matches(&self, region: RegionId, flight: &Flight, lanes: Mask) -> Mask {
        let same = lanes_where(|at| {
            (self.classes[at] == flight.classes[at]) & (self.peers[at] == flight.peers[at])
        });
        if self.region == region { same & self.mask & lanes } else { 0 }
    }

    pub fn path(&self, (ranks, classes): (&[RankId], &Classes), lane: usize) -> Path {
        Path {
            rank: ranks[self.bundle as usize * LANES + lane],
            peer: (self.peers[lane] != NO_PEER).then_some(RankId(self.peers[lane] as u32)),
            class: Class { region: self.region, ..classes.all[self.classes[lane] as usize] },
        }
    }
}

#[derive(Default)]
pub(super) struct Paths<T> {
    pub rows: Vec<Row<T>>,
    /// By bundle, the row that it had last.
    lasts: Vec<Option<u32>>,
    /// By track, region, class and peer.
    places: FxHashMap<(u32, RegionId, i32, i32), u32>,
    /// By bundle and region.
    rows_of: FxHashMap<(usize, RegionId), Vec<u32>>,
}

impl<T: Default> Paths<T> {
    /// A row that has the paths of some of the lanes that are `left` of a flight. It takes those off, and gives them.
    /// `begin` gets a row with each lane that is new in it.
    #[inline(always)]
    pub fn next(
        &mut self,
        (call, flight): (&Closing, &Flight),
        left: &mut Mask,
        begin: impl FnMut(&mut Row<T>, usize),
    ) -> (usize, Mask) {
        let last = self.lasts.get(call.bundle).copied().flatten();
        let mut at = last.map_or(0, |last| self.rows[last as usize].next as usize);
        let mut same = last.map_or(0, |_| self.rows[at].matches(call.region, flight, *left));
        if same == 0 {
            at = self.seek((call, flight), *left, begin);
            same = self.rows[at].matches(call.region, flight, *left);
            self.lasts.resize(self.lasts.len().max(call.bundle + 1), None);
            self.rows[last.map_or(at, |last| last as usize)].next = at as u32;
        }
        (self.lasts[call.bundle], *left) = (Some(at as u32), *left & !same);
        (at, same)
    }

    /// The row of the first of some lanes. If that is new, all those that are get the same.
    #[inline(never)]
    fn seek(
        &mut self,
        (call, flight): (&Closing, &Flight),
        lanes: Mask,
        mut begin: impl FnMut(&mut Row<T>, usize),
    ) -> usize {
        let (bundle, region) = (call.bundle, call.region);
        let key = |lane| {
            ((bundle * LANES + lane) as u32, region, flight.classes[lane], flight.peers[lane])
        };
        if let Some(&known) = self.places.get(&key(lanes.trailing_zeros() as usize)) {
            return known as usize;
        }
        let new = lanes_of(lanes).filter(|&lane| !self.places.contains_key(&key(lane)));
        let (new, own) = (
            new.fold(0, |all, lane| all | 1 << lane),
            self.rows_of.entry((bundle, region)).or_default(),
        );
        let mut open = own[own.len().saturating_sub(OPEN_ROWS)..].iter().copied();
        let at = open.rfind(|&at| self.rows[at as usize].mask & new == 0).unwrap_or_else(|| {
            let ([classes, peers], next) = ([[0; LANES]; 2], self.rows.len() as u32);
            let (state, bundle) = (T::default(), bundle as u32);
            self.rows.push(Row { classes, peers, state, mask: 0, bundle, region, next });
            own.push(next);
            next
        });
        let row = &mut self.rows[at as usize];
        for lane in lanes_of(new) {
            (row.classes[lane], row.peers[lane]) = (flight.classes[lane], flight.peers[lane]);
            row.mask |= 1 << lane;
            self.places.insert(key(lane), at);
            begin(row, lane);
        }
        at as usize
    }
}
