//! Finds the messages and collectives whose other side lies outside a range of each rank's events.
//!
//! They match by their order on a channel, so counting each side from the start of the trace says
//! exactly which of them both sides have within their ranges.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_trace::{ChunkBody, CommId, Part, PartKind, RankId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::side::Side;

/// The side on which a part moves a message, or enters a collective.
fn posted(part: &Part) -> Option<Side> {
    Side::of(part).filter(|_| part.kind != PartKind::MatchedProbe)
}

/// Takes the chunks of a trace, rank after rank.
pub struct Pairing {
    /// By rank, the numbers of its events that count.
    events: BTreeMap<RankId, Range<u64>>,
    rank: RankId,
    /// For each side of that rank, the places in its order of the posts within the range.
    places: FxHashMap<Side, Range<u64>>,
    /// The side and the event of each of its open requests.
    open: FxHashMap<u64, (Side, u64)>,
    /// The places of earlier ranks' sides, until the other side comes.
    waiting: FxHashMap<(RankId, Side), Range<u64>>,
    members: BTreeMap<CommId, Vec<(RankId, Range<u64>)>>,
    unpaired: Unpaired,
}

impl Pairing {
    pub fn new(events: BTreeMap<RankId, Range<u64>>) -> Self {
        let (rank, places, open, waiting, members, unpaired) = Default::default();
        Self { events, rank, places, open, waiting, members, unpaired }
    }

    pub fn add(&mut self, rank: RankId, body: &ChunkBody) {
        if rank != self.rank {
            self.end_rank();
            self.rank = rank;
        }
        let range = self.events.get(&rank).cloned().unwrap_or_default();
        for (number, event) in (body.first_event..).zip(body.events()) {
            event.parts.iter().for_each(|part| self.add_part(part, number, &range));
        }
    }

    fn add_part(&mut self, part: &Part, number: u64, range: &Range<u64>) {
        let ended = part.request.filter(|_| part.kind.ends_request());
        if let Some((request, (side, event))) = ended.and_then(|it| self.open.remove_entry(&it))
            && part.kind == PartKind::Cancelled
        {
            let places = self.places.get_mut(&side).expect("it was posted");
            *places = places.start - u64::from(event < range.start)..places.end - 1;
            if range.contains(&event) {
                self.unpaired.cancelled.insert((self.rank, event, request));
            }
        }
        match posted(part) {
            Some(side) if number < range.end => {
                let places = self.places.entry(side).or_default();
                *places = places.start + u64::from(number < range.start)..places.end + 1;
                if let Some(request) = part.request.filter(|_| ended.is_none()) {
                    self.open.insert(request, (side, number));
                }
            }
            // A member counts even if its first call comes after the range.
            Some(side @ Side::Collectives(_)) => _ = self.places.entry(side).or_default(),
            _ => {}
        }
    }

    fn end_rank(&mut self) {
        self.open.clear();
        for (side, places) in self.places.drain() {
            let other = match side {
                Side::Collectives(comm) => {
                    self.members.entry(comm).or_default().push((self.rank, places));
                    continue;
                }
                _ if places.is_empty() => continue,
                Side::Sends(to, tag, comm) => (to, Side::Receives(self.rank, tag, comm)),
                Side::Receives(from, tag, comm) => (from, Side::Sends(self.rank, tag, comm)),
            };
            match self.waiting.remove(&other) {
                Some(others) => {
                    self.unpaired.keep_common(&[((self.rank, side), places), (other, others)]);
                }
                None => _ = self.waiting.insert((self.rank, side), places),
            }
        }
    }

    pub fn finish(mut self) -> Unpaired {
        self.end_rank();
        self.unpaired.sides.extend(self.waiting.into_keys().map(|side| (side, (0, 0..0))));
        for (comm, members) in self.members {
            let side = |(rank, places)| ((rank, Side::Collectives(comm)), places);
            self.unpaired.keep_common(&Vec::from_iter(members.into_iter().map(side)));
        }
        self.unpaired
    }
}

/// The posts within the ranges that have no other side there.
#[derive(Clone, Debug, Default)]
pub struct Unpaired {
    /// For each side that has some: how many posts it has had so far, and which of them to keep.
    sides: FxHashMap<(RankId, Side), (u64, Range<u64>)>,
    /// The event and request of each post that is cancelled, and so takes no place.
    cancelled: FxHashSet<(RankId, u64, u64)>,
}

impl Unpaired {
    fn keep_common(&mut self, sides: &[((RankId, Side), Range<u64>)]) {
        let start = sides.iter().map(|(_, places)| places.start).max().unwrap_or(0);
        let end = sides.iter().map(|(_, places)| places.end).min().unwrap_or(0).max(start);
        for (side, places) in sides {
            if !places.is_empty() && *places != (start..end) {
                self.sides.insert(*side, (0, start - places.start..end - places.start));
            }
        }
    }

    /// Whether any is a collective, or a message among these ranks.
    ///
    /// `ranks` are ascending.
    pub fn has_any_among(&self, ranks: &[u32]) -> bool {
        self.sides.keys().any(|(_, side)| match side {
            Side::Sends(peer, ..) | Side::Receives(peer, ..) => {
                ranks.binary_search(&peer.0).is_ok()
            }
            Side::Collectives(_) => true,
        })
    }

    /// Takes each event within the ranges in its rank's order, and gives the parts that stay.
    pub(super) fn keep(&mut self, rank: RankId, event: u64, parts: &[Part]) -> Vec<Part> {
        let keep = |part: &Part| {
            let Some(side) = posted(part) else { return Some(*part) };
            let is_cancelled = part.request.is_some_and(|request| {
                !part.kind.ends_request() && self.cancelled.contains(&(rank, event, request))
            });
            let is_kept = !is_cancelled
                && self.sides.get_mut(&(rank, side)).is_none_or(|(place, kept)| {
                    *place += 1;
                    kept.contains(&(*place - 1))
                });
            match part.kind {
                _ if is_kept => Some(*part),
                // Its request still has to end.
                PartKind::Matched => Some(Part { kind: PartKind::Cancelled, ..*part }),
                _ => None,
            }
        };
        parts.iter().filter_map(keep).collect()
    }
}
