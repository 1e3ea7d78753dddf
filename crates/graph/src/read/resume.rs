//! Saves a reader between two chunks, and goes on from there once the rank has more of them.

use ripplecast_trace::{ChunkBody, Nanos, Step};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::Reader;
use crate::BuildError;
use crate::table::mix;

/// Earlier ones live on only in the hashes of these.
const MOST_LOOSE_ENDS: usize = 64;
/// Requests that never end are remembered by their numbers modulo this, which bounds their memory.
pub(super) const UNENDED_CLASSES: u64 = 4093;

/// The halves of one batch whose requests never end, or which lack partners, as far as the trace goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LooseEnds {
    /// When the first was posted.
    pub since_ns: i64,
    /// Of these and all the rank's earlier ones, and how many batches have those.
    hash: u64,
    earlier: u32,
}

impl LooseEnds {
    /// The first post of a half that is loose in one reading of a rank, and may not be in the other.
    pub fn agree_until_ns(ours: &[Self], theirs: &[Self]) -> i64 {
        let common = ours.iter().rfind(|it| theirs.contains(it)).map_or(0, |last| last.earlier + 1);
        let next = [ours, theirs].map(|all| all.iter().find(|it| it.earlier >= common));
        let since_ns = |it: &Self| if it.earlier == common { it.since_ns } else { i64::MIN };
        next.into_iter().flatten().map(since_ns).min().unwrap_or(i64::MAX)
    }
}

/// The end of the chunks that have been read.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Place {
    pub chunks: u32,
    /// The end and the step of the last event.
    pub last: Option<(Nanos, Step)>,
    pub last_step: Option<Step>,
}

/// What has been read, and what that took from the events ahead of it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Trail {
    place: Place,
    /// The latest event that was seen to end a request.
    pub last_ending: Option<u64>,
    pub unended: FxHashSet<u64>,
    loose: Vec<LooseEnds>,
    /// The ordinals of the batch's loose ends.
    pub ordinals: Vec<u32>,
    /// The requests that were unended when it was saved, and whether any has been mentioned since.
    #[serde(skip)]
    watched: (FxHashSet<u64>, bool),
    /// Whether halves that had no partners when it was saved are now read as having some.
    #[serde(skip)]
    has_stale_voids: bool,
}

impl Trail {
    pub fn read_chunk(&mut self, body: &ChunkBody) {
        let Place { chunks, last, last_step } = self.place;
        self.place = Place {
            chunks: chunks + 1,
            last: body.end.last().copied().zip(body.step.last().copied()).or(last),
            last_step: body.step.iter().copied().rfind(|&step| step != Step::NONE).or(last_step),
        };
        let (requests, is_mentioned) = &mut self.watched;
        let mut parts = body.shapes.iter().flat_map(|shape| shape.parts.iter());
        *is_mentioned |= !requests.is_empty()
            && parts.any(|part| {
                part.request.is_some_and(|request| requests.contains(&(request % UNENDED_CLASSES)))
            });
    }
}

impl Reader<'_> {
    pub(super) fn note_loose_ends(&mut self) {
        let (Trail { loose, ordinals, .. }, batch) = (&mut self.trail, &self.batch);
        let Some(&first) = ordinals.iter().min() else { return };
        let (hash, earlier) = loose.last().map_or((0, 0), |last| (last.hash, last.earlier + 1));
        let hash = ordinals.drain(..).fold(hash, |hash, ordinal| mix(hash, ordinal.into()));
        if loose.len() == MOST_LOOSE_ENDS {
            loose.remove(0);
        }
        let mut posted = batch.first_ordinal;
        let posts_it = |&kind: &u32| {
            posted += batch.kinds.items[kind as usize].opens;
            posted > first
        };
        // If it is cancelled after all, it joins the polls before it.
        let with_polls = |call: usize| {
            let kind = |&index: &usize| &batch.kinds.items[batch.kind[index] as usize];
            let before = (0..call).rev().take_while(|index| kind(index).is_empty());
            before.filter(|index| kind(index).is_poll()).last().unwrap_or(call)
        };
        let call = batch.kind.iter().position(posts_it).map(with_polls);
        loose.push(LooseEnds {
            since_ns: call.map_or(i64::MIN, |call| batch.start[call].0),
            hash,
            earlier,
        });
    }

    /// At the rank's end: since when its calls may yet turn out to be part of a polling loop or of a row.
    pub fn unsettled_ns(&self) -> Option<i64> {
        let Self { polling, loop_work, rows, .. } = self;
        [polling.undecided_since_ns, loop_work.undecided_since_ns, rows.undecided_since_ns]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn chunks_read(&self) -> u32 {
        self.trail.place.chunks
    }

    pub fn has_stale_voids(&self) -> bool {
        self.trail.has_stale_voids
    }

    pub fn loose_ends(&self) -> Vec<LooseEnds> {
        self.trail.loose.clone()
    }

    /// Whether it stands before the first chunk that reaches `time_ns`, or before its last.
    pub fn is_about_to_reach(&mut self, time_ns: i64) -> Result<bool, BuildError> {
        if self.read < self.body.len() {
            return Ok(false);
        }
        let next = self.ahead.peek(&mut self.source)?;
        Ok(next.is_none_or(|body| body.end.last() >= Some(&Nanos(time_ns)))
            || self.source.has_ended())
    }

    /// None if it has looked through all of the rank, for the detaches of buffered sends.
    pub fn save(&self) -> Option<Vec<u8>> {
        assert_eq!(self.read, self.body.len(), "a reader is saved between chunks");
        let ordinal = self.batch.first_ordinal + self.batch.halves.len() as u32;
        let state = (
            (&self.trail, &self.requests, &self.polling, &self.files, &self.devices),
            (&self.cancelled, &self.listening, &self.loop_work, &self.rows),
            (&self.counters, &self.counter_of, &self.reserved, self.events, ordinal),
            (self.has_loose_receives, self.let_go, self.most_let_go, self.nameless),
            &self.source.labeller_before,
        );
        let saved = || postcard::to_stdvec(&state).expect("a reader is plain data");
        (!self.requests.buffered.is_in_use()).then(saved)
    }

    /// Puts a new reader where one was saved, and gives the bytes that follow. After None it must be restarted.
    pub fn resume<'b>(&mut self, saved: &'b [u8]) -> Option<&'b [u8]> {
        let (state, rest) = postcard::take_from_bytes(saved).ok()?;
        let labeller;
        (
            (self.trail, self.requests, self.polling, self.files, self.devices),
            (self.cancelled, self.listening, self.loop_work, self.rows),
            (self.counters, self.counter_of, self.reserved, self.events, self.batch.first_ordinal),
            (self.has_loose_receives, self.let_go, self.most_let_go, self.nameless),
            labeller,
        ) = state;
        self.trail.watched.0 = self.trail.unended.clone();
        let mut keeps_partners = true;
        for counter in &mut self.counters {
            let matched = counter.limit.min(counter.posted + u32::from(counter.probed));
            counter.limit = self.source.reading.limit(counter.role, counter.channel);
            keeps_partners &= matched <= counter.limit;
            self.trail.has_stale_voids |=
                matched < counter.limit.min(counter.posted + u32::from(counter.probed));
        }
        (keeps_partners && self.source.skip_to(self.trail.place, labeller)).then_some(rest)
    }

    /// At the rank's end: whether all that it had taken from events ahead when it was saved has held.
    pub fn has_resumed_truly(&self) -> bool {
        !self.trail.watched.1 && self.trail.last_ending < Some(self.events)
    }
}
