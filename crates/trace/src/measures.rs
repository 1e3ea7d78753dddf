//! What the recorder has measured during an event, beside its time.

use serde::{Deserialize, Serialize};

use crate::{CallPath, ChunkBody, Nanos};

/// What the hardware counted for a rank's main thread, in user mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Work {
    /// How long it counted.
    pub over_ns: Nanos,
    pub instructions: u64,
    pub cycles: u64,
}

/// Chunks store the place of each variant, so variants are only ever appended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Measure {
    /// What a file call asked to read or write, or what a compute block moved to and from disks.
    FileBytes(u64),
    /// Up to some moment within the event.
    Work(Work),
    /// The frames that most samples of a long compute block had. `SameAs` names another such measure.
    Sampled(CallPath),
}

impl ChunkBody {
    /// Those of the event with this index.
    pub fn measures(&self, index: usize) -> impl Iterator<Item = &Measure> {
        self.notes.measures.iter().filter(move |(at, _)| *at as usize == index).map(|(_, it)| it)
    }

    pub fn file_bytes(&self, index: usize) -> Option<u64> {
        let bytes =
            |it: &Measure| if let Measure::FileBytes(bytes) = it { Some(*bytes) } else { None };
        self.measures(index).filter_map(bytes).last()
    }

    /// The readings that end within an event, or else the one that the event is part of.
    pub fn work(&self, index: usize) -> Option<Work> {
        let work = |it: &Measure| if let Measure::Work(work) = it { Some(*work) } else { None };
        let mut all = self.notes.measures.iter();
        let (first, _) = all.find(|(at, it)| *at as usize >= index && work(it).is_some())?;
        self.measures(*first as usize).filter_map(work).reduce(|one, other| Work {
            over_ns: Nanos(one.over_ns.0.saturating_add(other.over_ns.0)),
            instructions: one.instructions.saturating_add(other.instructions),
            cycles: one.cycles.saturating_add(other.cycles),
        })
    }
}
