//! Which releases can be in one cluster.
//!
//! The *protocol* is all that servers of two releases exchange: the messages that
//! [`Net::handle`](crate::Net::handle) takes, and with them the catalogue and its log. A release that
//! changes any of it raises [`PROTOCOL`], and goes on speaking the one before until every member has the new one.

use std::fmt;

use serde::{Deserialize, Serialize};

pub const PROTOCOL: u8 = 8;
/// The first whose servers can be upgraded one by one.
pub(crate) const OLDEST_PROTOCOL: u8 = 5;

/// Newer ones are greater. The default stands for any before 0.5.0. Its encoding never changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    pub number: [u16; 3],
    pub oldest_protocol: u8,
    pub protocol: u8,
}

impl Release {
    pub fn this() -> Self {
        let parts = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        let number = parts.map(|part| part.parse().expect("cargo has checked it"));
        Self { number, oldest_protocol: OLDEST_PROTOCOL, protocol: PROTOCOL }
    }

    /// For tests: what a server would say of itself so many releases later, each with a new protocol.
    #[must_use]
    pub fn later(self, releases: u8) -> Self {
        let ([major, minor, _], protocol) = (self.number, self.protocol.saturating_add(releases));
        let number = [major, minor + u16::from(releases), 0];
        if releases == 0 { self } else { Self { number, oldest_protocol: protocol - 1, protocol } }
    }

    /// Whether the two have a protocol in common, from `least` on.
    pub fn can_meet(self, other: Self, least: u8) -> bool {
        least.max(self.oldest_protocol).max(other.oldest_protocol)
            <= self.protocol.min(other.protocol)
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.number {
            [0, 0, 0] => f.write_str("0.4.0 or earlier"),
            [major, minor, patch] => write!(f, "{major}.{minor}.{patch}"),
        }
    }
}

/// A peer whose release cannot be in one cluster with this server's.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("the server at {address} runs release {theirs}, and cannot work with this one's {ours}")]
pub struct Mismatch {
    pub address: String,
    pub theirs: Release,
    pub ours: Release,
}

impl From<Mismatch> for ripplecast_common::ApiError {
    fn from(mismatch: Mismatch) -> Self {
        let (older, newer) =
            (mismatch.theirs.min(mismatch.ours), mismatch.theirs.max(mismatch.ours));
        Self::unavailable(mismatch).cure(format!(
            "stop every server that runs {older}, and start it with {newer}; nothing is lost"
        ))
    }
}
