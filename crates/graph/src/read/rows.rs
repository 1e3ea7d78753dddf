//! Marks the recorder's `before X` blocks that lie within an exchange.
//!
//! It gives that name to all the time before a call in X, whether that is a step's work or the instant between two
//! calls of one halo. Lengths do not tell them apart on every rank alike, and the calls do: a halo sends to each
//! neighbour once, and receives from each once. So a *row* of calls in one region goes on until one repeats a *way*.
//! A block within a row that has never been short is also marked as work, and an instant before a repeat as that.

use ripplecast_trace::{Op, RegionKey, Step};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::{Batch, Call, Half, Kind, Role, Route};

/// A peer, and what the rank does with it: 0 for a send, 1 for a receive and 2 for a probe.
type Way = (u32, u8);

/// In place of a row's number, marks a way with which a row has begun. It will begin the next, too.
const OPENS_ROWS: u64 = u64::MAX;

/// Work within a row takes at least this long, and at least this part of the work before the row. Less is packing.
const LEAST_WORK_NS: i64 = 100_000;
const LEAST_PART_OF_WORK: i64 = 32;
/// Instants in a row together take less than this, and less than that part of the work before them.
const INSTANTS_NS: i64 = 10_000;

/// What a block is to the calls around it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Mark {
    Within,
    Work,
    /// Under half as long as the work before its row, so it is likelier to be packing.
    BriefWork,
    Instant,
}

/// Where a call stands to the one before.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Turn {
    Elsewhere,
    Repeats,
    GoesOn,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Rows {
    /// The regions `before X`.
    lead_ups: FxHashSet<RegionKey>,
    /// Those of the last call, if it is in a row.
    place: Option<(RegionKey, Step)>,
    /// The number of the latest row that has had each way in this place.
    ways: FxHashMap<Way, u64>,
    row: u64,
    /// How many requests the row has open.
    open: u32,
    /// By a call's region and first way: the shortest block that has led up to it. An interruption does not move that.
    shortest_ns: FxHashMap<(RegionKey, Way), i64>,
    /// That of the call with which the row began.
    lead_up_ns: i64,
    /// How much longer the instants since the last work may take.
    spare_ns: i64,
    /// Whether the last point-to-point call completed anything.
    has_completed: bool,
    /// A block that has yet to meet its call, and the flushes with which its batch ended. The last comes first.
    held: Vec<Call>,
    /// Its start, if it was held at the rank's end.
    pub undecided_since_ns: Option<i64>,
}

fn ways_of(halves: &[Half], routes: &[Route]) -> impl Iterator<Item = Way> + Clone {
    halves.iter().map(|half| &routes[half.route as usize]).filter_map(|route| match route.role {
        role if role.sends() => Some((route.peer, 0)),
        Role::Recv => Some((route.peer, 1)),
        Role::Probe => Some((route.peer, 2)),
        _ => None,
    })
}

impl Rows {
    pub fn learn_regions(&mut self, paths: &[String]) {
        self.lead_ups
            .extend(paths.iter().filter_map(|path| Some(super::polling::lead_up(path)?.0)));
    }

    /// Unless the rank `goes_on`, it holds nothing back.
    pub fn mark(&mut self, batch: &mut Batch, goes_on: bool) {
        if self.lead_ups.is_empty() {
            return;
        }
        self.held.drain(..).for_each(|call| batch.push_front(&call));
        let leads_up = |it: &Kind| it.op == Op::Compute && self.lead_ups.contains(&it.region);
        // By kind: none unless it is such a block, and then its marked twins once those have numbers.
        let mut twins =
            Vec::from_iter(batch.kinds.items.iter().map(|it| leads_up(it).then_some([None; 4])));
        let (mut block, mut first_half) = (None::<usize>, 0);
        for index in 0..batch.kind.len() {
            let number = batch.kind[index] as usize;
            let kind = &batch.kinds.items[number];
            let halves = &batch.halves[first_half..][..kind.opens as usize];
            first_half += halves.len();
            if twins[number].is_some() {
                block = Some(index);
                continue;
            }
            // The recorder flushes between a block and its call.
            if kind.op == Op::Flush {
                continue;
            }
            let turn = self.take((kind, batch.step[index]), halves, &batch.routes);
            let way = ways_of(halves, &batch.routes).next();
            let mark = block.take().and_then(|at| {
                Some((at, self.judge(batch.end[at].0 - batch.start[at].0, (kind, way), turn)?))
            });
            if kind.op.is_point_to_point() {
                self.has_completed = kind.closes > 0;
            }
            if turn == Turn::GoesOn && kind.op == Op::Other {
                batch.kind[index] = marked(batch, number, Mark::Within);
            }
            if let Some((block, mark)) = mark {
                let number = batch.kind[block] as usize;
                let twins = twins[number].as_mut().expect("it leads up to a call");
                batch.kind[block] =
                    *twins[mark as usize].get_or_insert_with(|| marked(batch, number, mark));
            }
        }
        let undecided = block.filter(|_| self.place.is_some());
        self.undecided_since_ns = undecided.map(|at| batch.start[at].0);
        if let Some(at) = undecided.filter(|_| goes_on) {
            self.held.extend((at..batch.kind.len()).map(|_| batch.pop()));
        }
    }

    /// Takes the length of the block before a call, and that call's first way.
    fn judge(&mut self, ns: i64, (kind, way): (&Kind, Option<Way>), turn: Turn) -> Option<Mark> {
        if turn == Turn::Repeats && ns < self.spare_ns {
            self.spare_ns -= ns;
            // Posts in a row are one exchange anyway, and each mark can give a loop's windows another shape.
            return (self.has_completed || kind.closes > 0).then_some(Mark::Instant);
        }
        let (is_within, part_ns) = (turn == Turn::GoesOn, INSTANTS_NS.min(ns / LEAST_PART_OF_WORK));
        self.spare_ns = if is_within { self.spare_ns.max(part_ns) } else { part_ns };
        let sure_ns = match way {
            Some(way) => {
                let shortest_ns = self.shortest_ns.entry((kind.region, way)).or_insert(ns);
                *shortest_ns = ns.min(*shortest_ns);
                *shortest_ns
            }
            // Nothing tells one wait from another.
            None if self.has_completed && kind.closes > 0 => ns,
            None => 0,
        };
        if !is_within {
            self.lead_up_ns = way.map_or(self.lead_up_ns, |_| sure_ns);
            return None;
        }
        let is_work = sure_ns >= LEAST_WORK_NS.max(self.lead_up_ns / LEAST_PART_OF_WORK);
        Some(match is_work {
            true if sure_ns < self.lead_up_ns / 2 => Mark::BriefWork,
            true => Mark::Work,
            false => Mark::Within,
        })
    }

    /// Takes any event but such a block.
    fn take(&mut self, (kind, step): (&Kind, Step), halves: &[Half], routes: &[Route]) -> Turn {
        let is_there = self.place == Some((kind.region, step));
        match kind.op {
            Op::OffCpu(_) | Op::Resume => return Turn::Elsewhere,
            Op::Other | Op::Compute if is_there => return Turn::GoesOn,
            op if op.is_point_to_point() => {}
            _ => {
                self.place = None;
                return Turn::Elsewhere;
            }
        }
        // Requests keep a row going from the function that posts them to the one that waits.
        let goes_on = is_there || self.open > 0 && self.place.is_some_and(|it| it.1 == step);
        if !goes_on {
            self.ways.clear();
            self.open = 0;
        }
        self.place = Some((kind.region, step));
        let awaited = halves.iter().filter(|half| !half.detached).count() as u32;
        self.open = (self.open + awaited).saturating_sub(kind.closes);

        let ways = ways_of(halves, routes);
        let is_known =
            |way| self.ways.get(&way).is_some_and(|&it| it == self.row || it == OPENS_ROWS);
        let repeats = ways.clone().any(is_known);
        let mark = if repeats || self.ways.is_empty() { OPENS_ROWS } else { self.row };
        self.row += u64::from(repeats);
        self.ways.extend(ways.map(|way| (way, mark)));
        match (goes_on, repeats) {
            (false, _) => Turn::Elsewhere,
            (true, true) => Turn::Repeats,
            (true, false) => Turn::GoesOn,
        }
    }
}

fn marked(batch: &mut Batch, number: usize, mark: Mark) -> u32 {
    let mut kind = batch.kinds.items[number];
    kind.doubt.is_within_exchange = mark != Mark::Instant;
    kind.doubt.is_work = matches!(mark, Mark::Work | Mark::BriefWork);
    kind.doubt.is_instant = matches!(mark, Mark::Instant | Mark::BriefWork);
    batch.kinds.number(kind)
}
