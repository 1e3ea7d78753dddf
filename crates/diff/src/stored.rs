//! How summaries are stored: a byte for the version, and then postcard.
//!
//! A summary outlives its trace's events, so it cannot be made again. A new layout gets a new version,
//! and every earlier one must still be read.

use serde::{Deserialize, Serialize};

const VERSION: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("its summary is damaged")]
    Damaged,
    #[error("its summary has version {0}, which a later release wrote")]
    Later(u8),
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![VERSION]).expect("a summary is plain data")
}

pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Unreadable> {
    match bytes {
        [VERSION, rest @ ..] => postcard::from_bytes(rest).or(Err(Unreadable::Damaged)),
        &[version, ..] if version > VERSION => Err(Unreadable::Later(version)),
        _ => Err(Unreadable::Damaged),
    }
}
