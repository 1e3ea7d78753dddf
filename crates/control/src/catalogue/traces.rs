//! All traces, with the indexes that keep each look-up and change quick however many there are.
//!
//! A *family* is the traces that share one upload's chunks. A copy of the table shares all that neither has
//! changed since.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use bytes::Bytes;
use imbl::ordmap::DiffItem;
use imbl::{OrdMap, OrdSet};
use ripplecast_common::{TraceId, TraceState};
use ripplecast_store::{BlobRef, Bucket, BucketSums, Owner, Seal};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Trace;
use super::packing::{pack, unpack};
use crate::records;

/// So many are compressed together in a snapshot.
const BATCH_TRACES: usize = 64;

impl Trace {
    /// None before it is sealed, and once its events have expired.
    pub fn sealed(&self) -> Option<Seal> {
        postcard::from_bytes(&self.seal).ok()
    }

    fn value_bytes(&self) -> u64 {
        let summary_bytes = self.summary.as_ref().map_or(0, |summary| summary.hosts.len());
        let text_bytes = self.header.source.len() + self.provenance.size_bytes();
        (text_bytes + self.seal.len() + self.graph.len() + summary_bytes) as u64
    }

    /// The other traces that it reads, or was taken of.
    fn sources(&self) -> [Option<TraceId>; 3] {
        let taken_of = self.snapshot.as_ref().map_or(self.id, |snapshot| snapshot.source);
        [self.chunks_of, self.listed_under(), taken_of].map(|id| (id != self.id).then_some(id))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Traces {
    by_id: OrdMap<TraceId, Arc<Trace>>,
    by_name: OrdMap<Arc<str>, TraceId>,
    /// Each of a trace's sources, with that trace.
    offspring: OrdSet<(TraceId, TraceId)>,
    uploading: OrdSet<TraceId>,
    temporary: OrdSet<TraceId>,
    value_bytes: u64,
    sealed_traces: u64,
    /// For each owner of traces, in how many families, and how much they store without and with temporary snapshots.
    usage: OrdMap<Arc<str>, (u64, [u64; 2])>,
    /// The families with a seal of their upload, under its bucket, and those with only snapshots' seals.
    sealed: OrdSet<(Option<Bucket>, TraceId)>,
    sums: Arc<BucketSums>,
}

impl Deref for Traces {
    type Target = OrdMap<TraceId, Arc<Trace>>;

    fn deref(&self) -> &Self::Target {
        &self.by_id
    }
}

fn set<T: Ord + Clone>(index: &mut OrdSet<T>, item: T, is_in: bool) {
    match (index.contains(&item), is_in) {
        (false, true) => _ = index.insert(item),
        (true, false) => _ = index.remove(&item),
        _ => {}
    }
}

impl Traces {
    pub(super) fn named(&self, name: &str) -> Option<&Arc<Trace>> {
        self.by_name.get(name).map(|id| &self.by_id[id])
    }

    /// The trace with this id if it exists, and all that read its data or were taken of it. Oldest first.
    pub fn with_offspring(&self, id: TraceId) -> impl DoubleEndedIterator<Item = &Arc<Trace>> {
        let offspring = self.offspring.range((id, TraceId(0))..=(id, TraceId(u64::MAX)));
        self.by_id.get(&id).into_iter().chain(offspring.map(|(_, id)| &self.by_id[id]))
    }

    pub fn family(&self, chunks_of: TraceId) -> impl Iterator<Item = &Arc<Trace>> {
        self.with_offspring(chunks_of).filter(move |trace| trace.chunks_of == chunks_of)
    }

    /// Those that are not sealed yet, snapshots among them.
    pub fn uploading(&self) -> impl Iterator<Item = &Arc<Trace>> {
        self.uploading.iter().map(|id| &self.by_id[id])
    }

    pub(super) fn temporary(&self) -> impl DoubleEndedIterator<Item = &Arc<Trace>> {
        self.temporary.iter().map(|id| &self.by_id[id])
    }

    /// The oldest upload whose chunks a trace has or had.
    pub(super) fn oldest_upload(&self) -> Option<TraceId> {
        let sources = self.offspring.get_min().map(|it| it.0);
        self.by_id.get_min().map(|it| it.0).into_iter().chain(sources).min()
    }

    pub(super) fn value_bytes(&self) -> u64 {
        self.value_bytes
    }

    pub fn owners(&self) -> impl Iterator<Item = &str> {
        self.usage.keys().map(|user| &**user)
    }

    /// One copy of the events of a user's sealed traces. Those that share them count once.
    pub(super) fn used_bytes(&self, user: &str) -> u64 {
        self.usage.get(user).map_or(0, |(_, [kept, _])| *kept)
    }

    /// The same as the rules up to version 5 count it.
    pub(super) fn used_bytes_with_temporary(&self, user: &str) -> u64 {
        self.usage.get(user).map_or(0, |(_, [_, all])| *all)
    }

    pub(crate) fn sealed_traces(&self) -> u64 {
        self.sealed_traces
    }

    /// How many chunks an upload must have: those of its seal, or else of its largest snapshot.
    pub(crate) fn sealed_chunks(&self, upload: TraceId) -> Option<u64> {
        let seals =
            self.family(upload).filter_map(|it| Some((it.snapshot.is_none(), it.sealed()?.chunks)));
        seals.max().map(|(_, chunks)| chunks)
    }

    /// The sealed uploads of a bucket, or with none, those of which only snapshots are sealed.
    pub(crate) fn sealed_uploads(&self, bucket: Option<Bucket>) -> impl Iterator<Item = TraceId> {
        self.sealed.range((bucket, TraceId(0))..=(bucket, TraceId(u64::MAX))).map(|it| it.1)
    }

    /// The root of the seal that is stored under this trace.
    pub(crate) fn root(&self, id: TraceId) -> Option<BlobRef> {
        let mut listed = self.with_offspring(id).filter(|trace| trace.listed_under() == id);
        listed.find_map(|trace| trace.sealed()).map(|seal| seal.root)
    }

    pub(crate) fn bucket_sums(&self) -> &BucketSums {
        &self.sums
    }

    /// The traces that have been removed, or have lost their events, as they were.
    pub(super) fn ended_since<'a>(
        &'a self,
        earlier: &'a Self,
    ) -> impl Iterator<Item = &'a Arc<Trace>> {
        earlier.by_id.diff(&self.by_id).filter_map(|change| match change {
            DiffItem::Add(..) => None,
            DiffItem::Update { old, new } => (!new.1.has_events()).then_some(old.1),
            DiffItem::Remove(_, trace) => Some(trace),
        })
    }

    /// Adds what holds of a family as a whole, or with a `sign` of -1 takes it off.
    fn count_family(&mut self, upload: TraceId, sign: i64) {
        let (mut sizes, mut seals) = (BTreeMap::<Arc<str>, [u64; 2]>::new(), BTreeMap::new());
        for trace in self.family(upload) {
            let [kept, all] = sizes.entry(trace.owner.as_str().into()).or_default();
            *all = trace.stored_bytes.max(*all);
            if !trace.is_temporary() {
                *kept = trace.stored_bytes.max(*kept);
            }
            seals.extend(trace.sealed().map(|seal| (trace.listed_under(), seal.chunks)));
        }
        for (user, sizes_bytes) in sizes {
            let (families, sums_bytes) = self.usage.entry(user.clone()).or_default();
            *families = families.strict_add_signed(sign);
            for (sum, bytes) in sums_bytes.iter_mut().zip(sizes_bytes) {
                *sum = sum.wrapping_add(bytes.wrapping_mul(sign as u64));
            }
            if *families == 0 {
                self.usage.remove(&user);
            }
        }
        for (&id, &chunks) in &seals {
            // A snapshot's own records are only its manifests and its root.
            let chunks = if id == upload { chunks } else { 0 };
            Arc::make_mut(&mut self.sums).add_seal(Owner::Trace(id.0), chunks, sign);
        }
        let bucket =
            seals.contains_key(&upload).then(|| BucketSums::bucket(Owner::Trace(upload.0)));
        set(&mut self.sealed, (bucket, upload), sign > 0 && !seals.is_empty());
    }

    fn index(&mut self, trace: &Trace, sign: i64) {
        let (id, is_in) = (trace.id, sign > 0);
        if is_in {
            self.by_name.insert(trace.name.as_str().into(), id);
        } else {
            self.by_name.remove(trace.name.as_str());
        }
        trace
            .sources()
            .into_iter()
            .flatten()
            .for_each(|it| set(&mut self.offspring, (it, id), is_in));
        set(&mut self.uploading, id, is_in && trace.state == TraceState::Uploading);
        set(&mut self.temporary, id, is_in && trace.is_temporary());
        self.value_bytes = self.value_bytes.strict_add_signed(sign * trace.value_bytes() as i64);
        self.sealed_traces =
            self.sealed_traces.strict_add_signed(sign * i64::from(trace.sealed().is_some()));
    }

    pub(super) fn insert(&mut self, trace: Arc<Trace>) {
        let upload = trace.chunks_of;
        self.count_family(upload, -1);
        self.index(&trace, 1);
        assert!(self.by_id.insert(trace.id, trace).is_none(), "an id stands for one trace");
        self.count_family(upload, 1);
    }

    pub(super) fn remove(&mut self, id: TraceId) -> Option<Arc<Trace>> {
        let trace = self.by_id.get(&id)?.clone();
        self.count_family(trace.chunks_of, -1);
        self.index(&trace, -1);
        self.by_id.remove(&id);
        self.count_family(trace.chunks_of, 1);
        Some(trace)
    }

    pub(super) fn change(&mut self, id: TraceId) -> TraceMut<'_> {
        let trace = self.remove(id).expect("the trace was looked up, or has a job");
        TraceMut { traces: self, trace }
    }
}

/// A trace that is out of the table while it is changed.
pub(super) struct TraceMut<'a> {
    traces: &'a mut Traces,
    trace: Arc<Trace>,
}

impl Deref for TraceMut<'_> {
    type Target = Trace;

    fn deref(&self) -> &Trace {
        &self.trace
    }
}

impl DerefMut for TraceMut<'_> {
    fn deref_mut(&mut self) -> &mut Trace {
        Arc::make_mut(&mut self.trace)
    }
}

impl Drop for TraceMut<'_> {
    fn drop(&mut self) {
        self.traces.insert(self.trace.clone());
    }
}

impl FromIterator<Trace> for Traces {
    fn from_iter<T: IntoIterator<Item = Trace>>(all: T) -> Self {
        let by_id = OrdMap::from_iter(all.into_iter().map(|trace| (trace.id, Arc::new(trace))));
        let (mut traces, mut uploads) =
            (Self { by_id: by_id.clone(), ..Self::default() }, Vec::new());
        for trace in by_id.values() {
            traces.index(trace, 1);
            uploads.push(trace.chunks_of);
        }
        uploads.sort_unstable();
        uploads.dedup();
        uploads.into_iter().for_each(|upload| traces.count_family(upload, 1));
        traces
    }
}

impl PartialEq for Traces {
    fn eq(&self, other: &Self) -> bool {
        self.by_id == other.by_id
    }
}

impl Eq for Traces {}

/// Batches that are compressed one at a time, as they are written.
struct Packed<'a>(&'a [[&'a Arc<Trace>; BATCH_TRACES]]);

impl Serialize for Packed<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|batch| pack(&records::encode(&&batch[..]))))
    }
}

impl Serialize for Traces {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let all = Vec::from_iter(self.by_id.values());
        let (batches, rest) = all.as_chunks::<BATCH_TRACES>();
        (Packed(batches), rest).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Traces {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut failure = None;
        let (batches, rest) = <(Vec<Bytes>, Vec<Trace>)>::deserialize(deserializer)?;
        let batches = batches.into_iter().filter(|batch| !batch.is_empty()).map_while(|batch| {
            let traces = unpack(&batch).and_then(|bytes| records::decode::<Vec<Trace>>(&bytes));
            traces.map_err(|error| failure = Some(error)).ok()
        });
        let traces = batches.flatten().chain(rest).collect();
        failure.map_or(Ok(traces), |error| Err(serde::de::Error::custom(error)))
    }
}
