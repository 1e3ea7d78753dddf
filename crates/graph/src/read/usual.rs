//! Bounds a doubt by what the same part of the rank's earlier steps took.
//!
//! The pauses of a polling loop may be work, and an untested write may last until its wait. But where a late
//! message stretches either, that reading needs a second accident of the same length at the same time.
//! So what lies beyond the usual length is waiting at both ends of a range, unless what follows is longer too.

use std::collections::VecDeque;
use std::hash::Hash;

use ripplecast_trace::{RegionKey, Step};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Batch, Doubt, Kind};

/// So many earlier lengths are kept, and at least the second many are needed.
const LENGTHS: (usize, usize) = (7, 2);
/// A length is unusual once it is over by one part in so many.
const UNUSUAL_PARTS: i64 = 4;
/// What follows may be over by one part in so many of that excess.
const TAIL_PARTS: i64 = 8;
/// Later loops of a step are compared with each other.
const LAST_PLACE: u8 = 32;

/// The latest lengths of each kind of interval, and of its tail: the part that is known to be the rank's own.
#[derive(Serialize, Deserialize)]
pub(super) struct Lengths<K: Hash + Eq>(FxHashMap<K, VecDeque<[i64; 2]>>);

impl<K: Hash + Eq> Default for Lengths<K> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<K: Hash + Eq> Lengths<K> {
    /// Notes an interval. If it `is_in_doubt` and only its head is unusual, this gives its usual length.
    pub fn bound_ns(
        &mut self,
        key: K,
        [whole_ns, tail_ns]: [i64; 2],
        is_in_doubt: bool,
    ) -> Option<i64> {
        let earlier = self.0.entry(key).or_default();
        let median = |at: usize| {
            let mut all_ns = [i64::MAX; LENGTHS.0];
            all_ns.iter_mut().zip(earlier.iter()).for_each(|(ns, both)| *ns = both[at]);
            *all_ns.select_nth_unstable(earlier.len() / 2).1
        };
        let usual = (is_in_doubt && earlier.len() >= LENGTHS.1).then(|| [0, 1].map(median));
        let usual = usual.filter(|&[usual_ns, usual_tail_ns]| {
            let excess_ns = whole_ns - usual_ns;
            excess_ns > usual_ns / UNUSUAL_PARTS
                && tail_ns - usual_tail_ns <= excess_ns / TAIL_PARTS
        });
        // Waiting does not become usual, however long it lasts.
        if usual.is_none() {
            earlier.truncate(LENGTHS.0 - 1);
            earlier.push_front([whole_ns, tail_ns]);
        }
        usual.map(|[usual_ns, _]| usual_ns)
    }
}

/// Bounds the work in polling loops. A loop's tail lasts until the rank next communicates.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct LoopWork {
    /// By the region of a successful poll, and its place among those of its step.
    lengths: Lengths<(RegionKey, u8)>,
    place: Option<(Step, u8)>,
    /// The start of the last loop, if its tail may go on beyond the calls that have been read.
    pub undecided_since_ns: Option<i64>,
}

impl LoopWork {
    pub fn mark(&mut self, batch: &mut Batch) {
        let succeeds = |kind: &Kind| {
            kind.closes > 0 && (kind.is_poll() || kind.events > 1) && !kind.doubt.is_heard
        };
        let successes = Vec::from_iter(batch.kinds.items.iter().map(succeeds));
        for index in 0..batch.kind.len() {
            if !successes[batch.kind[index] as usize] {
                continue;
            }
            let call = batch.call(index);
            let place = self.place.filter(|&(step, _)| step == call.step);
            let place = place.map_or(0, |(_, place)| LAST_PLACE.min(place + 1));
            self.place = Some((call.step, place));
            let ends_tail = |&later: &usize| {
                let kind = &batch.kinds.items[batch.kind[later] as usize];
                batch.step[later] != call.step || !kind.is_empty() || kind.is_poll()
            };
            let Some(next) = (index + 1..batch.kind.len()).find(ends_tail) else {
                self.undecided_since_ns = Some(call.start_ns);
                return;
            };
            let [whole_ns, tail_ns] =
                [call.start_ns, call.end_ns].map(|ns| batch.start[next].0 - ns);
            let (key, doubt) = ((call.kind.region, place), call.kind.doubt);
            if let Some(usual_ns) =
                self.lengths.bound_ns(key, [whole_ns, tail_ns], doubt.may_be_work)
            {
                let doubt = Doubt { most_us: Some(rounded_us(usual_ns - tail_ns)), ..doubt };
                batch.kind[index] = batch.kinds.number(Kind { doubt, ..call.kind });
            }
        }
    }
}

/// Rounded up to five bits, so that calls share their kinds.
pub(super) fn rounded_us(ns: i64) -> u32 {
    let us = (ns.max(0) as u64).div_ceil(1_000);
    let unit = 1 << us.checked_ilog2().unwrap_or(0).saturating_sub(4);
    us.next_multiple_of(unit).try_into().unwrap_or(u32::MAX)
}
