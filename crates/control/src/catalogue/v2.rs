//! The catalogue as release 0.2.0 wrote it into snapshots. It has no eras, and other members.

use std::collections::BTreeMap;
use std::io;

use ripplecast_store::Era;
use ripplecast_trace::ServerId;
use serde::Deserialize;

use super::{v1, v3};
use crate::records;

#[derive(Deserialize)]
struct Member {
    start: v1::Member,
    covered: bool,
    replaced: bool,
}

/// Gives the snapshot in the layout of release 0.3.0.
pub(super) fn convert(snapshot: &[u8]) -> io::Result<Vec<u8>> {
    let ((version, members), rest): ((u64, BTreeMap<ServerId, Member>), _) =
        postcard::take_from_bytes(snapshot).map_err(io::Error::other)?;
    let convert = |(id, Member { start, covered, replaced })| {
        (id, v3::Member { covered, replaced, ..start.into() })
    };
    let members = BTreeMap::from_iter(members.into_iter().map(convert));
    Ok([&records::encode(&(version, members, Vec::<Era>::new())), rest].concat())
}
