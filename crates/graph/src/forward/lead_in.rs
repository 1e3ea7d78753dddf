//! The first part of a long job, from which a forward build takes all that it must know in advance.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use ripplecast_trace::{ChunkBody, RankId, Step};
use serde::{Deserialize, Serialize};

use crate::{BuildError, Chunks, Input};

/// A lead-in lasts this long times a power of [`GROWTH`].
const SHORTEST_NS: i64 = 5_000_000_000;
/// A job is at least so many times as long as its lead-in.
pub(super) const GROWTH: u64 = 4;
/// It has at least so many events, and so many for each rank. A smaller trace is soon built whole.
const FEWEST_EVENTS: (u64, u64) = (1 << 18, 512);
/// A smaller lead-in gives way to the next as the job grows, and the job is built again. From this
/// size on, that would hold up its snapshots, so the lead-in stays while the job is like it.
const AMPLE_EVENTS: u64 = 1 << 22;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LeadIn {
    pub length_ns: i64,
    /// As if all ranks were like rank 0.
    pub events: u64,
}

/// The lead-ins that a trace may have. They follow from rank 0 alone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct LeadIns {
    /// The first that the trace is like counts. None for a job that is short or small.
    pub choices: Vec<LeadIn>,
    pub has_marks: bool,
    /// There is no other choice until the job is so long.
    pub valid_for_ns: i64,
}

impl LeadIns {
    /// Whether it is worth reading any chunk to find some.
    pub fn may_exist(input: &Input) -> bool {
        !input.is_of_old_release
            && (input.tuning.lead_in_ns.is_some() || input.events >= 2 * FEWEST_EVENTS.0)
    }

    /// With a `shortest_ns` for tests, the second of any size is ample.
    pub fn of(
        shortest_ns: Option<i64>,
        ranks: u32,
        chunks: &dyn Chunks,
    ) -> Result<Self, BuildError> {
        let (mut rank, mut all) = (FirstRank { chunks, read: BTreeMap::new() }, Self::default());
        let Some(first) = rank.event_after(i64::MIN)? else { return Ok(all) };
        let mut after = |ns: i64| rank.event_after(first.end_ns.saturating_add(ns));
        let is_ample =
            |it: &LeadIn| shortest_ns.map_or(it.events >= AMPLE_EVENTS, |ns| it.length_ns > ns);
        all.valid_for_ns = shortest_ns.unwrap_or(SHORTEST_NS);
        let mut next = after(all.valid_for_ns)?;
        while let Some(last) = next {
            let length_ns = all.valid_for_ns;
            all.valid_for_ns = length_ns.saturating_mul(GROWTH as i64);
            next = after(all.valid_for_ns)?;
            let Some(beyond) = &next else { break };
            all.has_marks |= beyond.step != Step::NONE;
            let events = last.number.saturating_mul(ranks.into());
            if events >= FEWEST_EVENTS.0 && last.number >= FEWEST_EVENTS.1 || shortest_ns.is_some()
            {
                all.choices.retain(is_ample);
                all.choices.push(LeadIn { length_ns, events });
            }
        }
        Ok(all)
    }
}

struct Found {
    number: u64,
    step: Step,
    end_ns: i64,
}

struct FirstRank<'a> {
    chunks: &'a dyn Chunks,
    /// By number, the end of the first chunk from there on that has events.
    read: BTreeMap<u32, Option<i64>>,
}

impl FirstRank<'_> {
    /// A chunk that does not decode counts as the end here, and the survey refuses it.
    fn first_with_events(&self, mut number: u32) -> Result<Option<ChunkBody>, BuildError> {
        loop {
            let bytes = self.chunks.chunk(RankId(0), number)?;
            match bytes.and_then(|bytes| ChunkBody::decode(&bytes).ok()) {
                Some(body) if body.is_empty() => number += 1,
                body => return Ok(body),
            }
        }
    }

    fn end_ns(&mut self, number: u32) -> Result<Option<i64>, BuildError> {
        if let Entry::Occupied(known) = self.read.entry(number) {
            return Ok(*known.get());
        }
        let end_ns = self.first_with_events(number)?.map(|body| body.end[body.len() - 1].0);
        Ok(*self.read.entry(number).or_insert(end_ns))
    }

    /// The first event that ends after a time on the rank's own clock.
    fn event_after(&mut self, time_ns: i64) -> Result<Option<Found>, BuildError> {
        let (mut low, mut high) = (0, None);
        while high != Some(low) {
            let number = high.map_or(2 * low, |high: u32| high.midpoint(low));
            match self.end_ns(number)? {
                Some(end_ns) if end_ns <= time_ns => low = number + 1,
                _ => high = Some(number),
            }
        }
        Ok(self.first_with_events(low)?.map(|body| {
            let index = body.end.partition_point(|end| end.0 <= time_ns);
            let number = body.first_event.saturating_add(index as u64);
            Found { number, step: body.step[index], end_ns: body.end[index].0 }
        }))
    }
}
