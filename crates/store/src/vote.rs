//! Which of several uploads of different bytes to one key is acknowledged.
//!
//! A holder votes for the first bytes that a client gives it and refuses others, and two votes win.
//! Holders change, so votes cannot tell what was acknowledged earlier. Copies can: the loser of a
//! race withdraws its copy, and bytes of which any copy remains are always taken again. Taking two
//! variants costs nothing, since the seal chooses. Refusing acknowledged ones would block an import.

use serde::{Deserialize, Serialize};

/// What a write asks of a holder, besides storing its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ballot {
    /// To keep them whatever else it has.
    None,
    /// To refuse one that it lacks, if its key has other bytes.
    Open,
}

/// How a holder voted on a write's records, by their positions in ascending order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Votes {
    pub refused: Vec<u32>,
    /// It had these before this write.
    pub upheld: Vec<u32>,
}

/// Who may be counting on a copy. It is not stored, so after a restart anyone may.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reliance {
    /// Only the upload that brought it, which may still withdraw it.
    Uploader,
    /// Nobody, since that upload failed. It gives way to other bytes.
    Nobody,
    Anyone,
}
