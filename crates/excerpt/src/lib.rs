//! Diagnoses a running job's latest steps, at a cost that does not grow with the job's age.
//!
//! An *excerpt* is the job with its middle steps left out. Its first steps give the references, and its
//! latest ones are judged. A [`Pilot`] follows rank 0 and makes a [`Selection`], whoever has a rank's
//! chunks [`cut`]s them to that, and [`examine`] joins the ranks, builds their graph and diagnoses it.
//! Nothing here does I/O or keeps anything.

mod cut;
mod examine;
mod originals;
mod periodic;
mod pilot;

use std::ops::Range;

use bytes::Bytes;
use ripplecast_trace::{ChunkBody, RankId, Step};
use serde::{Deserialize, Serialize};

pub use self::cut::{RankExcerpt, RegionNames, cut};
pub use self::examine::{Examination, examine};
pub use self::pilot::{JUDGED, Pilot};

/// The steps of an excerpt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// None if the excerpt has the job from its start.
    pub omitted: Option<Range<Step>>,
    /// None if the excerpt is all that the job has saved. Its last half minute is then judged.
    pub judged: Option<Range<Step>>,
    /// The judged steps that are long at a fixed period, if some steps are omitted.
    pub periodic: Vec<Step>,
    /// About how many events it has of each rank.
    pub rank_events: u64,
    /// How many of those have not been judged before.
    pub new_rank_events: u64,
}

/// The chunks that have arrived of a running job. Calls may block.
pub trait Job: Send + Sync {
    /// One more than the number of the rank's last chunk.
    fn chunks(&self, rank: RankId) -> Result<u32>;

    /// None if it has not arrived.
    fn chunk(&self, rank: RankId, number: u32) -> Result<Option<Bytes>>;

    fn body(&self, rank: RankId, number: u32) -> Result<Option<ChunkBody>> {
        let unusable = |error| Error::Unsuited(format!("chunk {number} of rank {rank}: {error}"));
        self.chunk(rank, number)?
            .map(|bytes| ChunkBody::decode(&bytes).map_err(unusable))
            .transpose()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// The job with steps left out would not be a faithful trace, or is too large. A snapshot may serve.
    #[error("{0}")]
    Unsuited(String),
    /// The graph's build refuses the job as far as it has come, as it would refuse a snapshot.
    #[error("{cause}; {cure}")]
    Refused { cause: String, cure: String },
    /// Another try may succeed.
    #[error("{0}")]
    Unavailable(String),
}

pub type Result<T> = std::result::Result<T, Error>;
