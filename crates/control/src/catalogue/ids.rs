//! Gives out the ids under which data is stored, so that none ever stands for two things.
//!
//! A catalogue that was restored, recovered or founded afresh counts the same numbers again, while
//! packs, caches and uploaders outlive it. So an id is a number and a random tag. Each leader has a
//! tag of its own, and two histories never share a leader after they have parted.
//!
//! JSON is exact only below 2^53, so clients know later traces by a [shorter id](Trace::public_id).

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use ripplecast_common::{ApiError, RunId, RunName, TraceId};
use ripplecast_store::Owner;
use serde::{Deserialize, Serialize};

use super::copysets::Placement;
use super::{Catalogue, Trace};
use crate::ClusterId;
use crate::raft::History;

/// More than lost voters can have used, of versions in each second between two reigns and of runs.
pub const SKIPPED: u64 = 1_000_000;
/// Only a recovery takes the version this far, since it goes on from the time of day.
const RECOVERED: u64 = 1_000_000_000 * SKIPPED;
/// How many numbers a skip of runs chooses from. A first one gives names of seven digits.
const SPREAD: u64 = 8 * SKIPPED;
/// No skip begins beyond this, so that a run's number and its tag always fit into an id.
const LAST_SKIP: u64 = u64::MAX >> (Owner::TAG_BITS + 1);
/// How many numbers are skipped after a cold start. Several such skips fit into one of [`SKIPPED`].
const COLD_SKIP: Range<u64> = SKIPPED / 50..SKIPPED / 5;

/// From here on, a public id has only so many bits of its tag. Those of all numbers then stay below 2^53.
const FIRST_SHORTENED: u64 = 1 << 52;
const PUBLIC_TAG_BITS: u32 = 52 - (u64::BITS - Owner::TAG_BITS);

fn shortened(TraceId(id): TraceId) -> TraceId {
    match id {
        ..FIRST_SHORTENED => TraceId(id),
        _ => TraceId(FIRST_SHORTENED + (id >> (Owner::TAG_BITS - PUBLIC_TAG_BITS))),
    }
}

impl Trace {
    /// Its id in every reply. [`Catalogue::full_id`] takes that back.
    pub fn public_id(&self) -> TraceId {
        shortened(self.id)
    }
}

/// The first number that got each tag, in order. Earlier releases gave no tags.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tags(Arc<Vec<(u64, u32)>>);

impl Tags {
    fn tag_of(&self, number: u64) -> u32 {
        let begun = &self.0[..self.0.partition_point(|&(first, _)| first <= number)];
        begun.last().map_or(0, |&(_, tag)| tag)
    }

    fn id_of(&self, number: u64) -> u64 {
        Owner::join_id(number, self.tag_of(number))
    }

    fn begin(&mut self, number: u64, tag: u32) {
        if self.0.last().map_or(0, |&(_, last)| last) != tag {
            Arc::make_mut(&mut self.0).push((number, tag));
        }
    }
}

impl Catalogue {
    pub(super) fn next_trace_id(&mut self, placement: Placement, ranks: u32) -> TraceId {
        let first = Owner::Trace(self.last_trace.0).number() + 1;
        self.trace_tags.begin(first, self.tag);
        let number = self.choose_block(placement, ranks).map_or(first, |it| it.next_number(first));
        self.last_trace = TraceId(self.trace_tags.id_of(number));
        self.last_trace
    }

    /// The id that a client means, also once its trace is deleted. Another history's stays unknown.
    pub fn full_id(&self, public: TraceId) -> TraceId {
        let number = public.0.checked_sub(FIRST_SHORTENED).map(|rest| rest >> PUBLIC_TAG_BITS);
        let full = number.map(|number| TraceId(self.trace_tags.id_of(number)));
        full.filter(|&full| shortened(full) == public).unwrap_or(public)
    }

    /// People type these, so they are only the number.
    pub(super) fn next_run_id(&mut self) -> RunId {
        self.last_run.0 += 1;
        // From the first number on, so that no skipped one has the tag of a lost leader.
        self.run_tags.begin(self.last_run.0, self.tag);
        if self.additions.has_started_cold {
            Arc::make_mut(&mut self.additions).has_started_cold = false;
            // The upper half is left to recoveries.
            if self.last_run.0 < LAST_SKIP / 2 {
                let spread = COLD_SKIP.end - COLD_SKIP.start;
                self.last_run.0 += COLD_SKIP.start + u64::from(self.tag) % spread;
            }
        }
        self.last_run
    }

    /// Whether [`Command::NoteColdStart`](super::Command) would change anything.
    pub(crate) fn would_note_cold_start(&self) -> bool {
        self.has_additions() && !self.additions.has_started_cold
    }

    /// The skip waits for a run, so that a server with a lost run on its disk can still tell it.
    pub(super) fn note_cold_start(&mut self) {
        if let Some(additions) = self.additions_mut() {
            additions.has_started_cold = true;
        }
    }

    /// Servers and clients that outlive a recovery then take nothing new for what they knew.
    pub(super) fn skip_lost_history(&mut self, unix_ms: u64) {
        let skipped = self.version + 1..(self.version + SKIPPED).max(unix_ms * (SKIPPED / 1000));
        self.version = skipped.end;
        if let Some(additions) = self.additions_mut() {
            additions.skipped_versions.push(skipped);
        }
        self.members_version = self.version;
        self.note_all_lapses();
        self.skip_runs();
    }

    /// When a recovery left this cluster behind, by the version that it went on from. In doubt it is earlier.
    pub(crate) fn left_unix_ms(&self, forebear: ClusterId) -> Option<u64> {
        let skipped =
            self.additions.skipped_versions.get(self.forebears().position(|it| it == forebear)?)?;
        Some(skipped.end / (SKIPPED / 1000))
    }

    /// Whether a recovery, a restore or a copy has skipped runs after this number. The skips of cold
    /// starts may add up to as much, but each has a tag of its own.
    pub fn has_skipped_runs_since(&self, number: u64) -> bool {
        let later = self.run_tags.0.iter().map(|it| it.0).filter(|&first| first > number);
        let numbers = Vec::from_iter([number].into_iter().chain(later).chain([self.last_run.0]));
        numbers.windows(2).any(|pair| pair[1] >= pair[0] + SKIPPED)
    }

    /// False for a version that may be another history's alone.
    pub(crate) fn has_had_version(&self, version: u64) -> bool {
        let skips = &self.additions.skipped_versions;
        // Recoveries under 0.5.0 noted no skips, so nothing tells whose the versions after them are.
        let unnoted = RECOVERED..skips.first().map_or(u64::MAX, |first| first.start);
        version <= self.version
            && !unnoted.contains(&version)
            && !skips.iter().any(|skipped| skipped.contains(&version))
    }

    pub(crate) fn note_forebear(&mut self, log: Option<(ClusterId, History)>) {
        if let Some(additions) = self.additions_mut() {
            additions.forebears.extend(log);
        }
    }

    pub(crate) fn forebears(&self) -> impl Iterator<Item = ClusterId> {
        self.additions.forebears.iter().map(|(cluster, _)| *cluster)
    }

    /// Whether a log of `cluster` has other changes under the same versions than this was recovered with.
    pub(crate) fn has_parted_from(&self, cluster: ClusterId, log: &History) -> bool {
        self.additions.forebears.iter().any(|(of, own)| *of == cluster && own.has_parted_from(log))
    }

    /// The uploads whose chunks no manifest lists for some reader: open ones, and those with snapshots.
    pub(crate) fn unfixed_uploads(&self) -> BTreeSet<Owner> {
        let snapshots = self.traces.values().filter(|it| it.snapshot.is_some() && it.has_events());
        self.traces.uploading().chain(snapshots).map(|it| Owner::Trace(it.chunks_of.0)).collect()
    }

    /// Whether the two gave the same first tag to a trace or run.
    pub(crate) fn shares_a_past_with(&self, other: &Self) -> bool {
        let begin_alike =
            |own: &Tags, other: &Tags| !own.0.is_empty() && own.0.first() == other.0.first();
        begin_alike(&self.trace_tags, &other.trace_tags)
            || begin_alike(&self.run_tags, &other.run_tags)
    }

    pub(super) fn skip_runs(&mut self) {
        self.last_run.0 = (self.next_run_id().0 + SKIPPED / 2).next_multiple_of(SKIPPED);
    }

    pub(super) fn skip_runs_at_random(&mut self, roll: u64) {
        if self.last_run.0 < LAST_SKIP {
            self.last_run.0 = self.next_run_id().0 + SKIPPED + roll % SPREAD;
        }
    }

    /// Whether a stored run is not of this history, no skip has passed it, and one would.
    pub(crate) fn has_lost_run(&self, run: Owner) -> bool {
        let is_near = match run.number().checked_sub(self.last_run.0) {
            Some(ahead @ 1..) => ahead <= SKIPPED,
            // It may lie among the numbers that a cold start has skipped.
            _ => {
                run.is_tagged()
                    && !self.has_issued(run)
                    && !self.has_skipped_runs_since(run.number())
            }
        };
        // A restore saves the packs before the catalogue that lists them.
        !self.is_restoring() && is_near
    }

    pub(super) fn go_on_as_copy(&mut self, roll: u64) {
        self.skip_runs_at_random(roll);
        // A pin may be among the changes that it lacks.
        if self.rules >= super::Rules::V6 {
            self.end_expiry();
        }
    }

    /// What a run's own data is stored under.
    pub fn run_owner(&self, run: RunId) -> Owner {
        Owner::Run(self.run_tags.id_of(run.0))
    }

    /// The name of a run that no other history gives to another.
    pub fn permanent_id(&self, run: RunId) -> RunName {
        RunName { run, tag: Some(self.run_tags.tag_of(run.0)) }
    }

    /// The run that a client means, unless that was another history's.
    pub fn run_id(&self, name: RunName) -> Result<RunId, ApiError> {
        if name.tag.is_none() || name == self.permanent_id(name.run) {
            return Ok(name.run);
        }
        Err(ApiError::not_found(format!("there is no {name}"))
            .cure("it is another cluster's, or was lost when this one went back to older data"))
    }

    /// Whether this catalogue has given out the id. Any other's data is neither used nor freed.
    pub fn has_issued(&self, owner: Owner) -> bool {
        let (tags, last) = match owner {
            Owner::Trace(_) | Owner::Summary(_) => {
                (&self.trace_tags, Owner::Trace(self.last_trace.0).number())
            }
            Owner::Run(_) => (&self.run_tags, self.last_run.0),
        };
        owner.number() <= last && tags.id_of(owner.number()) == owner.id()
    }

    /// The owners that may have been deleted since an `earlier` version of this catalogue.
    pub(crate) fn ended_since(&self, earlier: &Self) -> Vec<Owner> {
        let traces = self.traces.ended_since(&earlier.traces).flat_map(|trace| {
            trace
                .stored_under()
                .map(|id| Owner::Trace(id.0))
                .into_iter()
                .chain([Owner::Summary(trace.id.0)])
        });
        traces.chain(self.runs.removed_since(&earlier.runs).map(|id| self.run_owner(id))).collect()
    }

    /// True only if nothing that is stored under `owner` will be read again, however far this copy lags.
    pub fn may_free(&self, owner: Owner) -> bool {
        match owner {
            Owner::Trace(id) => self.trace_data_is_unused(TraceId(id)),
            Owner::Run(_) => self.has_issued(owner) && self.run_is_deleted(RunId(owner.number())),
            Owner::Summary(id) => self.trace_is_deleted(TraceId(id)),
        }
    }
}

#[test]
fn no_version_after_a_recovery_that_noted_no_skip_counts_as_this_historys() {
    let recovered_at = |unix_s: u64| unix_s * SKIPPED;
    let catalogue = Catalogue { version: recovered_at(1_800_000_060), ..Catalogue::default() };
    assert!(
        catalogue.has_had_version(9) && !catalogue.has_had_version(recovered_at(1_800_000_030))
    );
}

#[test]
fn a_lost_run_is_told_after_a_cold_start_has_skipped_it_and_not_after_the_skip_that_it_brings() {
    let mut lost = Catalogue { protocol: 6, tag: 1, ..Catalogue::default() };
    let kept = lost.next_run_id();
    let mut now = Catalogue { tag: 2, ..lost.clone() };
    let run = lost.next_run_id();
    now.note_cold_start();
    now.next_run_id();
    assert!(now.has_lost_run(lost.run_owner(run)) && !now.has_lost_run(lost.run_owner(kept)));
    now.go_on_as_copy(0);
    assert!(!now.has_lost_run(lost.run_owner(run)));
}
