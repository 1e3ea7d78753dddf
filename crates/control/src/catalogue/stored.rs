//! The catalogue and its changes as Raft stores them, in this release and in earlier ones.
//!
//! A restart replays the log, so a change must keep the effect that it had when it was committed.
//! Each therefore ends with the version of the rules that it was made under.

use std::io;

use ripplecast_common::ApiError;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Catalogue, Change, Outcome, v1};
use crate::records;

const VERSION: u8 = 2;
/// Version 1 begins with the number of changes applied, which in a snapshot is never zero.
const SNAPSHOT_MARK: u8 = 0;

fn too_new(version: u8) -> io::Error {
    let cause = format!("it has version {version}, and this release reads up to {VERSION}");
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

impl Change {
    pub(crate) fn encode(&self) -> Vec<u8> {
        records::encode(&(self, VERSION))
    }
}

impl Catalogue {
    /// Applies a change from the log. One without a version leaves the rules as they are.
    pub(crate) fn replay(&mut self, encoded: &[u8]) -> io::Result<Result<Outcome, ApiError>> {
        match postcard::take_from_bytes(encoded).map_err(io::Error::other)? {
            (change, []) => Ok(self.apply_by_present_rules(&change)),
            (change, [VERSION]) => Ok(self.apply(&change)),
            (_, [version, ..]) => Err(too_new(*version)),
        }
    }

    /// A snapshot of the catalogue, and of whatever goes with it.
    pub(crate) fn snapshot(&self, beside: &impl Serialize) -> Vec<u8> {
        records::encode(&(SNAPSHOT_MARK, VERSION, self, beside))
    }

    pub(crate) fn from_snapshot<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<(Self, T)> {
        match bytes {
            [SNAPSHOT_MARK, VERSION, rest @ ..] => records::decode(rest),
            [SNAPSHOT_MARK, version, ..] => Err(too_new(*version)),
            _ => records::decode::<(v1::Catalogue, T)>(bytes).map(|(old, it)| (old.into(), it)),
        }
    }
}
