//! Diagnoses a running job's latest steps, at a cost that does not grow with the job's age.
//!
//! An *excerpt* is the job with its middle steps left out. Its first steps give the references, and its
//! latest ones are judged. A [`Pilot`] follows rank 0, and the [`Holder`]s of all ranks [`Tally`] their new steps.
//! An [`Agenda`] says from that when a [`Selection`] needs a look. The holders then cut their ranks to it, and
//! [`examine`] joins the ranks, builds their graph and diagnoses it. Nothing here does I/O.

mod agenda;
mod cut;
mod examine;
mod history;
mod long_steps;
mod members;
mod originals;
mod pace;
mod periodic;
mod pilot;
mod read;
mod sums;
mod tally;
mod walk;

use std::ops::Range;

use bytes::Bytes;
use ripplecast_trace::{ChunkBody, Nanos, RankId, Step, StepChoice};
use serde::{Deserialize, Serialize};

pub use self::agenda::{Agenda, Choice};
pub use self::cut::RankExcerpt;
pub use self::examine::{Examination, examine};
pub use self::history::{History, Span};
pub use self::members::{Member, Members, Progress, Unjudged, Window, by_itself, joined};
pub use self::pace::Pace;
pub use self::periodic::Periodic;
pub use self::pilot::{JUDGED, Pilot};
pub use self::read::{Holder, KnownNotes};
pub use self::sums::{Early, RankSums, examine_sums};
pub use self::tally::{Tallied, Tally};
pub use self::walk::{Walked, Walks};

/// The steps of an excerpt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// Ascending. Between two of them lies an earlier step that was as long as a judged one.
    pub omitted: Vec<Range<Step>>,
    /// None if the excerpt is all that the job has saved. Its last half minute is then judged, and all from `unjudged` on.
    pub judged: Option<Range<Step>>,
    pub unjudged: Option<Step>,
    /// When the last judged step ended, on the job's clock.
    pub judged_until: Option<Nanos>,
    /// Empty unless some steps are omitted.
    pub periodic: Periodic,
    /// How the steps are chosen, unless they are the job's marks.
    pub choice: Option<StepChoice>,
    /// As in a [`Tallied`].
    pub has_clocks: bool,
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

    /// The balance of the messages in all earlier chunks. Only a [`Walked`] job knows it.
    fn balance_before(&self, _rank: RankId, _number: u32) -> Option<u64> {
        None
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// The job with steps left out would not be a faithful trace, or is too large. A snapshot may serve.
    #[error("{0}")]
    Unsuited(String),
    /// Only a [`Walked`] job shows whether the same messages are under way on both sides of the omitted steps.
    #[error("its messages cross from step to step")]
    Crossing,
    /// The graph's build refuses the job as far as it has come, as it would refuse a snapshot.
    #[error("{cause}; {cure}")]
    Refused { cause: String, cure: String },
    /// Another try may succeed.
    #[error("{0}")]
    Unavailable(String),
}

pub type Result<T> = std::result::Result<T, Error>;
