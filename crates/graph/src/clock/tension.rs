//! Offsets that keep bounds on their differences, at the least cost where some must be broken.
//!
//! This is the dual of a circulation of least cost, and is solved one bound at a time. A broken bound is
//! mended by raising what lies beyond it or by lowering what lies before it, whichever touches less. If
//! that comes round to the bound's other end, flow goes round the cycle until its cheapest bound gives way.
//! The work follows what has to move, and not the size of the job. All of it is in integers.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The price of a bound that must hold.
pub(super) const FIRM: u32 = 1 << 20;
const NONE: u32 = u32::MAX;

/// Demands that the offset at `to` is at most `room_ns` below that at the arc's start, while it has `spare`
/// price. Arcs come in pairs, of which the second undoes the flow of the first.
#[derive(Clone, Copy)]
struct Arc {
    to: u32,
    /// The next one with the same start.
    next: u32,
    spare: u32,
    room_ns: i64,
}

#[derive(Clone, Copy)]
pub(super) struct Bound(u32);

pub(super) struct Tension {
    pub offsets_ns: Vec<i64>,
    first_arc: Vec<u32>,
    arcs: Vec<Arc>,
    /// One goes along the arcs, and one against them.
    searches: [Search; 2],
    /// How many arcs it has looked at.
    pub work: u64,
}

/// Dijkstra's search, by what is left of each arc's room.
#[derive(Default)]
struct Search {
    /// By point: its distance, and the arc that led to it.
    reached: Vec<(i64, u32)>,
    touched: Vec<u32>,
    queue: BinaryHeap<Reverse<(i64, u32)>>,
    work: u64,
}

impl Search {
    fn begin(&mut self, point: u32) {
        self.touched.drain(..).for_each(|point| self.reached[point as usize].0 = i64::MAX);
        self.queue.clear();
        self.work = 0;
        self.reach(point, 0, NONE);
    }

    fn reach(&mut self, point: u32, distance_ns: i64, arc: u32) {
        let known = &mut self.reached[point as usize];
        if distance_ns < known.0 {
            self.touched.extend((known.0 == i64::MAX).then_some(point));
            *known = (distance_ns, arc);
            self.queue.push(Reverse((distance_ns, point)));
        }
    }
}

impl Tension {
    pub fn new(points: usize) -> Self {
        let search = || Search { reached: vec![(i64::MAX, NONE); points], ..Search::default() };
        Self {
            offsets_ns: vec![0; points],
            first_arc: vec![NONE; points],
            arcs: Vec::new(),
            searches: [search(), search()],
            work: 0,
        }
    }

    /// Demands that the offset at `to` is at most `room_ns` below that at `from`. Each ns more costs `price`.
    pub fn add(&mut self, [from, to]: [u32; 2], room_ns: i64, price: u32) -> Bound {
        let bound = self.arcs.len() as u32;
        // It takes part in no search until it holds.
        for (start, to, room_ns) in [(from, to, room_ns), (to, from, -room_ns)] {
            let index = self.arcs.len() as u32;
            let next = std::mem::replace(&mut self.first_arc[start as usize], index);
            self.arcs.push(Arc { to, next, spare: 0, room_ns });
        }
        let mut spare = price;
        while spare > 0
            && let lacking_ns @ 1.. = -self.left_ns(bound)
            && let Some(path) = self.make_room([to, from], lacking_ns)
        {
            let flow = path.iter().map(|&arc| self.arcs[arc as usize].spare).fold(spare, u32::min);
            for arc in path {
                self.arcs[arc as usize].spare -= flow;
                self.arcs[arc as usize ^ 1].spare += flow;
            }
            spare -= flow;
        }
        (self.arcs[bound as usize].spare, self.arcs[bound as usize + 1].spare) =
            (spare, price - spare);
        Bound(bound)
    }

    /// Moves towards such a bound as far as costs nothing, and gives by how much it would still be broken.
    pub fn approach(&mut self, [from, to]: [u32; 2], room_ns: i64) -> i64 {
        let lacking_ns = |offsets_ns: &[i64]| {
            offsets_ns[from as usize]
                .saturating_sub(offsets_ns[to as usize])
                .saturating_sub(room_ns)
        };
        if let wanted_ns @ 1.. = lacking_ns(&self.offsets_ns) {
            self.make_room([to, from], wanted_ns);
        }
        lacking_ns(&self.offsets_ns).max(0)
    }

    /// By how much it is broken, if its whole price is paid. Only such bounds can give way at the least cost.
    pub fn given_way_ns(&self, Bound(arc): Bound) -> Option<i64> {
        (self.arcs[arc as usize].spare == 0).then(|| -self.left_ns(arc))
    }

    fn left_ns(&self, arc: u32) -> i64 {
        let (Arc { to, room_ns, .. }, from) =
            (self.arcs[arc as usize], self.arcs[arc as usize ^ 1].to);
        room_ns.saturating_add(
            self.offsets_ns[to as usize].saturating_sub(self.offsets_ns[from as usize]),
        )
    }

    /// Raises the first point against the second by `wanted_ns`, or else as far as some path of arcs from the
    /// first to the second allows, and gives that.
    fn make_room(&mut self, ends: [u32; 2], wanted_ns: i64) -> Option<Vec<u32>> {
        let mut searches = std::mem::take(&mut self.searches);
        searches.iter_mut().zip(ends).for_each(|(search, end)| search.begin(end));
        let (side, moved_ns) = loop {
            let side = usize::from(searches[1].work < searches[0].work);
            let search = &mut searches[side];
            let Some(Reverse((distance_ns, point))) = search.queue.pop() else {
                break (side, wanted_ns);
            };
            if search.reached[ends[1 - side] as usize].0 <= distance_ns {
                break (side, distance_ns);
            }
            let is_nearest = distance_ns == search.reached[point as usize].0;
            let mut next = if is_nearest { self.first_arc[point as usize] } else { NONE };
            while next != NONE {
                let arc = next ^ side as u32;
                if self.arcs[arc as usize].spare > 0
                    && let further_ns = distance_ns.saturating_add(self.left_ns(arc))
                    && further_ns < wanted_ns
                {
                    search.reach(self.arcs[next as usize].to, further_ns, arc);
                }
                search.work += 1;
                next = self.arcs[next as usize].next;
            }
        };
        let search = &searches[side];
        for &point in &search.touched {
            let by_ns = (moved_ns - search.reached[point as usize].0).max(0);
            let offset_ns = &mut self.offsets_ns[point as usize];
            *offset_ns = offset_ns.saturating_add([by_ns, -by_ns][side]);
        }
        let arc_to = |point: u32| Some(search.reached[point as usize].1).filter(|&arc| arc != NONE);
        let before = |&arc: &u32| arc_to(self.arcs[arc as usize ^ 1 ^ side].to);
        let path = (moved_ns < wanted_ns)
            .then(|| std::iter::successors(arc_to(ends[1 - side]), before).collect());
        self.work += searches[0].work + searches[1].work;
        self.searches = searches;
        path
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::mix;

    #[test]
    fn no_other_offsets_cost_less() {
        for seed in 0..300 {
            let dice = |which: u64, sides: u64| mix(seed, which) % sides;
            let bounds = Vec::from_iter((0..40).step_by(4).map(|at| {
                let (from, ahead) = (dice(at, 4), 1 + dice(at + 1, 3));
                let ends = [from, (from + ahead) % 4].map(|point| point as u32);
                (ends, dice(at + 2, 5) as i64 - 2, 1 + dice(at + 3, 3) as u32)
            }));
            let cost = |offsets_ns: &[i64]| -> i64 {
                let of = |&([from, to], room_ns, price): &([u32; 2], i64, u32)| {
                    (offsets_ns[from as usize] - offsets_ns[to as usize] - room_ns).max(0)
                        * i64::from(price)
                };
                bounds.iter().map(of).sum()
            };
            let mut tension = Tension::new(4);
            bounds.iter().for_each(|&(ends, room_ns, price)| _ = tension.add(ends, room_ns, price));
            let all = (0..13 * 13 * 13).map(|at| cost(&[6, at % 13, at / 13 % 13, at / 169]));
            assert_eq!(Some(cost(&tension.offsets_ns)), all.min(), "seed {seed}");
        }
    }
}
