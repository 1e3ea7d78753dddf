//! The first pass over one shard, in lanes.

use ripplecast_sim::lanes_where;
use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_trace::RankId;

use super::bounds::{Bounds, Level, NONE, SCATTER_NS};
use super::closing::{Closing, Path, Reader, Sum, Times, choose, latest_of};
use super::paths::{Classes, Paths};

/// A [`Level`] in each lane.
struct Levels {
    first_ns: Times,
    last_ns: Times,
    lowest_ns: Times,
}

impl Levels {
    const NONE: Self =
        Self { first_ns: [NONE; LANES], last_ns: [NONE; LANES], lowest_ns: [NONE; LANES] };

    #[inline(always)]
    fn append(&mut self, (mask, new): (Mask, Mask), ns: &Times) {
        let Self { first_ns, last_ns, lowest_ns } = self;
        if new != 0 {
            *first_ns = choose(new, |lane| ns[lane], first_ns);
        }
        *lowest_ns =
            choose(mask, |lane| last_ns[lane].max(ns[lane]).min(lowest_ns[lane]), lowest_ns);
        *last_ns = choose(mask, |lane| ns[lane], last_ns);
    }

    fn of_lane(&self, lane: usize) -> Level {
        let [first_ns, last_ns, lowest_ns] =
            [self.first_ns, self.last_ns, self.lowest_ns].map(|all| all[lane]);
        Level { first_ns, last_ns, lowest_ns }
    }
}

/// The [`Bounds`] in each lane.
struct BoundsRow {
    flight: Levels,
    stay: Levels,
    longest_ns: [Times; 2],
    shortest_ns: Times,
    blocked: Times,
    at_least_ns: Times,
    may_wait_unseen: Mask,
    begun: Mask,
}

impl Default for BoundsRow {
    fn default() -> Self {
        let ([flight, stay], [blocked, at_least_ns]) = ([Levels::NONE; 2], [[0; LANES]; 2]);
        let (longest_ns, shortest_ns) = ([[0; LANES]; 2], [NONE; LANES]);
        Self {
            flight,
            stay,
            longest_ns,
            shortest_ns,
            blocked,
            at_least_ns,
            may_wait_unseen: 0,
            begun: 0,
        }
    }
}

#[derive(Default)]
pub(super) struct Gathering {
    paths: Paths<BoundsRow>,
    /// For each flight of a call, where it is the last to set out and the call was blocked.
    counted: Vec<Mask>,
    /// Whether a call without flights has come since this was last cleared.
    pub has_unlinked: bool,
}

#[inline(always)]
fn less(one: &Times, other: &Times) -> Times {
    choose(Mask::MAX, |lane| one[lane].wrapping_sub(other[lane]), one)
}

impl Sum for Gathering {
    #[inline(always)]
    fn add(&mut self, call: &Closing, _: &Classes) {
        let blocked_ns = less(&call.blocked_until_ns, &call.ready_ns);
        let [blocked, long] =
            [0, SCATTER_NS].map(|ns| call.mask & lanes_where(|lane| blocked_ns[lane] > ns));
        let (stay_ns, mut uncounted) =
            (choose(blocked, |lane| blocked_ns[lane], &[0; LANES]), long);
        self.has_unlinked |= call.unlinked & blocked != 0;
        self.counted.clear();
        if long != 0 {
            let latest_ns = latest_of(call.flights, &[i64::MIN; LANES]);
            for flight in call.flights.iter().rev() {
                let last =
                    flight.mask & lanes_where(|lane| flight.latest_ns[lane] == latest_ns[lane]);
                self.counted.push(last & uncounted);
                uncounted &= !last;
            }
        }
        for flight in call.flights {
            let at_most_ns = less(call.end_ns, &flight.earliest_ns);
            let at_least_ns = less(&call.blocked_until_ns, &flight.latest_ns);
            let (counted, mut left) = (self.counted.pop().unwrap_or(0), flight.mask);
            while left != 0 {
                let (at, mask) = self.paths.next((call, flight), &mut left, |_, _| {});
                let row = &mut self.paths.rows[at].state;
                let lanes = (mask, mask & !row.begun);
                row.flight.append(lanes, &at_most_ns);
                row.stay.append(lanes, &stay_ns);
                (row.begun, row.may_wait_unseen) =
                    (row.begun | mask, row.may_wait_unseen | mask & flight.may_wait_unseen);
                let BoundsRow {
                    longest_ns: [flight_ns, call_ns],
                    shortest_ns,
                    blocked,
                    at_least_ns: sum_ns,
                    ..
                } = row;
                *call_ns = choose(mask, |lane| call_ns[lane].max(stay_ns[lane]), call_ns);
                if mask & long != 0 {
                    *shortest_ns = choose(
                        mask & long,
                        |lane| shortest_ns[lane].min(at_least_ns[lane]),
                        shortest_ns,
                    );
                }
                if mask & counted != 0 {
                    *flight_ns = choose(
                        mask & counted,
                        |lane| flight_ns[lane].max(at_least_ns[lane]),
                        flight_ns,
                    );
                    *blocked = choose(mask & counted, |lane| blocked[lane] + 1, blocked);
                    *sum_ns = choose(
                        mask & counted,
                        |lane| sum_ns[lane].wrapping_add(at_least_ns[lane]),
                        sum_ns,
                    );
                }
            }
        }
    }
}

impl Reader<Gathering> {
    /// Ascending. It takes the shard's ranks.
    pub fn finish(self, ranks: &[RankId]) -> Vec<(Path, Bounds)> {
        let lanes = self
            .sum
            .paths
            .rows
            .iter()
            .flat_map(|row| lanes_of(row.mask).map(move |lane| (row, lane)));
        let mut lanes = Vec::from_iter(
            lanes.map(|(row, lane)| (row.path((ranks, &self.classes), lane), &row.state, lane)),
        );
        lanes.sort_unstable_by_key(|own| own.0);
        let bounds = |row: &BoundsRow, lane: usize| Bounds {
            flight: row.flight.of_lane(lane),
            stay: row.stay.of_lane(lane),
            longest_ns: [0, 1].map(|at| row.longest_ns[at][lane]),
            shortest_ns: row.shortest_ns[lane],
            may_wait_unseen: row.may_wait_unseen >> lane & 1 == 1,
            blocked: row.blocked[lane] as u32,
            at_least_ns: row.at_least_ns[lane],
        };
        lanes.into_iter().map(|(path, row, lane)| (path, bounds(row, lane))).collect()
    }
}
