//! What a run stores. Each stored value starts with its format version.

mod earlier;

use std::ops::Range;

use bytes::Bytes;
use ripplecast_api::{ApiError, RunSummary};
use ripplecast_control::Run;
use ripplecast_sim::{MODEL_VERSION, Outline, Scenario};
use ripplecast_store::{BlobRef, CacheKey, Owner};
use ripplecast_tile::WindowId;
use ripplecast_trace::{Nanos, ServerId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Spec;
use super::spec::MAX_PARTITIONS;
use super::state::State;
use super::tallies::Packed;
use crate::Server;
use crate::upgrade::layouts::Released;

const VERSION: u8 = 8;
const ODD_MIXER: u64 = 0x9e37_79b9_7f4a_7c15;
const CHECKPOINT_KIND: u32 = u32::from_be_bytes(*b"ckpt");

/// One try at one stretch. It is unique over all runs and their attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct TaskId {
    /// The run that it was for, as the store names that. Later snapshots' runs take over its stretch.
    pub run: u64,
    pub attempt: u32,
    /// Zero if the run's leader gave it out.
    pub team: u32,
    pub number: u32,
}

impl TaskId {
    pub fn checkpoint_key(self, window: WindowId, partition: u32) -> CacheKey {
        let a = u64::from(window.0) * u64::from(MAX_PARTITIONS) + u64::from(partition);
        CacheKey {
            kind: CHECKPOINT_KIND,
            a: u64::from(self.attempt) << 42 | a,
            b: (u64::from(self.team) << 32 | u64::from(self.number))
                ^ self.run.wrapping_mul(ODD_MIXER),
        }
    }
}

/// Where a stretch's totals are.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Sums {
    /// Its head may have them cached, and any server can simulate them again.
    Simulated,
    /// Its windows are as recorded.
    AsRecorded,
    /// From an earlier release: a `Totals`.
    Own(BlobRef),
    /// From an earlier release: those of the run as recorded, plus a `(Totals, Vec<Shift>)` if they differ.
    Relative(Option<BlobRef>),
}

/// Windows that one worker group simulated in one pass, and where their results are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stretch {
    pub windows: Range<u32>,
    pub(super) pass: u32,
    pub(super) totals: Sums,
    /// A `(Tally, Baseline)`, if this is the run as recorded and it has one.
    pub(super) baseline: Option<BlobRef>,
    /// The state that it began from, if only a sweep or a timetable vouched for that. The stretch before must end with it.
    pub(super) baton: Option<State>,
    /// The state after the last window, if the segment goes on.
    pub(super) end: Option<State>,
    /// Its checkpoints are in these servers' caches, one server for each partition.
    pub(super) servers: Vec<ServerId>,
    pub(super) task: TaskId,
    /// What those checkpoints' times lack, if that task was a trial.
    pub(super) offset: Nanos,
    pub(super) owner: Owner,
}

impl Stretch {
    /// One that this release has not simulated, and that so has no checkpoints.
    pub(super) fn unsimulated(windows: Range<u32>, owner: Owner, totals: Sums) -> Self {
        let task = TaskId { run: 0, attempt: 0, team: 0, number: 0 };
        let (pass, baseline, baton, end, servers, offset) = Default::default();
        Self { windows, pass, totals, baseline, baton, end, servers, task, offset, owner }
    }

    /// Of the run as recorded, for another run.
    pub(super) fn part(&self, windows: Range<u32>) -> Self {
        let end = self.end.clone().filter(|_| windows.end == self.windows.end);
        Self { windows, totals: Sums::AsRecorded, end, baseline: None, baton: None, ..self.clone() }
    }

    /// The server that simulated it, or led those that did. None for an earlier release's.
    pub fn holder(&self) -> Option<ServerId> {
        self.servers.first().copied()
    }
}

/// A stretch with its tallies, by variant.
pub(super) type Finished = (Stretch, Vec<Packed>);

/// What an attempt leaves for the next.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Saved {
    pub model_version: u32,
    /// Each a `Vec<Finished>`.
    pub stretches: Vec<BlobRef>,
    /// Each a `Vec<Trial>`, in the order in which they were made.
    pub trials: Vec<BlobRef>,
}

/// A published run's first variant.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    pub outline: Outline,
    /// In order, covering every window.
    pub stretches: Vec<Stretch>,
    /// A `Vec<Vec<Nanos>>` with every variant's step durations, if there are several variants.
    pub variant_steps: Option<BlobRef>,
    /// Its `Tally`, if this is the run as recorded.
    pub tally: Option<BlobRef>,
    /// From an earlier release: the totals of the run as recorded, if any of this run's are relative to them.
    pub recorded: Vec<(Range<u32>, BlobRef)>,
}

/// Stands for each sweep value in a [`Publication`], since one may be long and the run's spec has it.
pub(super) const AS_SUBMITTED: &str = "";

/// What the catalogue holds for a published run.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Publication {
    pub model_version: u32,
    pub summary: RunSummary,
    pub manifest: BlobRef,
}

#[cfg(all(test, debug_assertions))]
pub(crate) fn shapes() -> (u8, ripplecast_net::Shapes) {
    use ripplecast_sim::{Baseline, Checkpoint, Tally};
    let mut shapes = ripplecast_net::Shapes::default();
    shapes.add::<(Publication, Manifest, Tally, Baseline)>("a published run's records");
    shapes.add::<(Saved, Finished, Checkpoint, super::rounds::Trial)>(
        "what an attempt leaves for the next",
    );
    (VERSION, shapes)
}

pub(super) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, vec![VERSION]).expect("records serialise").into()
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ApiError> {
    match bytes.split_first() {
        Some((&VERSION, rest)) => postcard::from_bytes(rest)
            .map_err(|error| ApiError::internal(format!("a run's record is damaged: {error}"))),
        Some((..VERSION, _)) => {
            Err(ApiError::internal("a record of an earlier release cannot be read"))
        }
        _ => Err(ApiError::conflict("a later release of Ripplecast wrote this run")
            .cure("upgrade this server")),
    }
}

pub(super) async fn load<T: DeserializeOwned + Send + 'static>(
    server: &Server,
    blob: &BlobRef,
) -> Result<T, ApiError> {
    let bytes = server.store.get(blob).await?;
    server.compute(move || decode(&bytes)).await
}

/// What the catalogue holds for a run that this release or an earlier one published.
pub(super) fn publication(run: &Run) -> Result<Publication, ApiError> {
    let mut publication: Publication = decode_any(&run.result)?;
    let variants = &mut publication.summary.variants;
    if variants.first().is_some_and(|own| own.value.as_deref() == Some(AS_SUBMITTED)) {
        let Scenario { sweep, seeds, .. } = Spec::of(run)?.scenario;
        let values = sweep.into_iter().flat_map(|sweep| sweep.values);
        for (draws, value) in variants.chunks_mut(seeds.unwrap_or(1) as usize).zip(values) {
            draws.iter_mut().for_each(|own| own.value = Some(value.clone()));
        }
    }
    Ok(publication)
}

pub(super) fn decode_any<T: Released + DeserializeOwned>(bytes: &[u8]) -> Result<T, ApiError> {
    T::from_earlier(bytes).map_or_else(|| decode(bytes), Ok)
}

/// Loads a value that this release or an earlier one wrote.
pub(super) async fn load_any<T: Released + DeserializeOwned + Send + 'static>(
    server: &Server,
    blob: &BlobRef,
) -> Result<T, ApiError> {
    let bytes = server.store.get(blob).await?;
    server.compute(move || decode_any(&bytes)).await
}

/// Every server that takes part in a wide question reads it.
pub(super) async fn manifest(server: &Server, blob: BlobRef) -> Result<Manifest, ApiError> {
    let bytes = server.read_hot(blob).await?;
    server.compute(move || decode_any(&bytes)).await
}

/// A run's summary, once it is published.
pub fn summary(run: &Run) -> Option<RunSummary> {
    publication(run).ok().map(|publication| publication.summary)
}

/// Those of its format and its model, with which every publication starts.
fn versions(result: &[u8]) -> Option<(u8, u32)> {
    postcard::from_bytes(result).ok()
}

/// The model under which a run was published.
pub(crate) fn model_version(run: &Run) -> Option<u32> {
    versions(&run.result).map(|(_, model)| model)
}

/// Whether a run was published in an earlier format, or under an earlier model.
pub(crate) fn is_outdated(result_start: &[u8]) -> bool {
    versions(result_start).is_some_and(|(format, model)| format < VERSION || model < MODEL_VERSION)
}

/// Whether the same timeline has the same digest now. Release 0.1.0 hashed it in another way.
pub(crate) fn has_comparable_digest(run: &Run) -> bool {
    versions(&run.result).is_some_and(|(format, _)| format > 1)
}

/// Whether it is from before release 0.3.0, and so can say who waited without its detail.
pub(crate) fn has_stored_totals(run: &Run) -> bool {
    versions(&run.result).is_some_and(|(format, _)| format < 3)
}
