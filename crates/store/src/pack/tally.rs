//! Tallies: all that a count of copies needs to know of an owner, at 24 bytes a group.
//!
//! They stay in memory when the owner's index is unloaded, and are saved in one file, so that a start need
//! not read those packs. The file is only a shortcut. It is never synced, each batch has a checksum, and a
//! tally counts only if its owner still has just those packs, with those sizes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Buf;
use ripplecast_trace::ChunkHash;
use serde::{Deserialize, Serialize};

use super::EXTENSION;
use super::format::frame_head;
use crate::Owner;
use crate::disk::{Disk, DiskFile};
use crate::record::Digest;

const FILE: &str = "tallies";
const DRAFT: &str = "tallies.new";
const VERSION: u32 = 1;
const HEAD_BYTES: usize = 12;
const OWNERS_PER_BATCH: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupTally {
    pub number: u32,
    /// The sound ones, and the sum of their fingerprints.
    pub records: u32,
    pub sum: u64,
    /// Those that can be read.
    pub chunks: u32,
    /// Whether `chunks` leaves out all that the group's manifests do not list.
    pub is_matched: bool,
    pub has_manifest: bool,
    /// Whether any of its ranks has ended.
    pub has_declaration: bool,
    /// Whether any record waits to be read or written again.
    pub is_pending: bool,
}

impl GroupTally {
    pub fn digest(&self) -> Digest {
        Digest { records: self.records.into(), sum: self.sum }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PackTally {
    pub number: u32,
    /// With those that are no longer held.
    pub written_records: u32,
    pub size_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct OwnerTally {
    /// Ascending.
    pub groups: Box<[GroupTally]>,
    /// Ascending.
    pub packs: Box<[PackTally]>,
    /// The [`blob_mark`] of each of a trace's blobs, one of which may be its seal's root.
    pub blobs: Box<[u64]>,
}

pub(super) fn blob_mark(hash: ChunkHash) -> u64 {
    u128::from_le_bytes(hash.0) as u64
}

impl OwnerTally {
    /// With its entries in the store's maps.
    pub fn memory_bytes(&self) -> u64 {
        (320 + size_of_val(&*self.groups)
            + 3 * size_of_val(&*self.packs)
            + size_of_val(&*self.blobs)) as u64
    }

    pub fn describes(&self, disk: &dyn Disk, owner: Owner, packs: &[u32]) -> bool {
        let has_its_size = |pack: &PackTally| {
            let file = disk.open(&owner.file_name(pack.number, EXTENSION));
            // A writer does not count the empty frame that follows its last fsync.
            let sizes = [pack.size_bytes, pack.size_bytes + frame_head(0, &[]).len() as u64];
            file.and_then(|file| file.size_bytes()).is_ok_and(|bytes| sizes.contains(&bytes))
        };
        self.packs.iter().map(|pack| &pack.number).eq(packs) && self.packs.iter().all(has_its_size)
    }
}

fn remove(disk: &dyn Disk, name: &str) -> io::Result<()> {
    match disk.remove(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

pub(super) fn save(disk: &dyn Disk, tallies: &[(Owner, Arc<OwnerTally>)]) -> io::Result<()> {
    remove(disk, DRAFT)?;
    if tallies.is_empty() {
        return remove(disk, FILE);
    }
    let write = || {
        let file = disk.create(DRAFT)?;
        for batch in tallies.chunks(OWNERS_PER_BATCH) {
            let body = postcard::to_stdvec(batch).expect("tallies serialise");
            let head = [VERSION, body.len() as u32, crc32c::crc32c(&body)].map(u32::to_le_bytes);
            file.append(&[head.as_flattened(), &body])?;
        }
        disk.rename(DRAFT, FILE)
    };
    write().inspect_err(|_| _ = disk.remove(DRAFT))
}

/// Whether one of these files holds tallies.
pub(super) fn are_among(names: &[String]) -> bool {
    names.iter().any(|name| name == FILE || name == DRAFT)
}

/// The saved tallies, up to the first batch that is damaged.
pub(super) fn load(disk: &dyn Disk) -> BTreeMap<Owner, Arc<OwnerTally>> {
    let Ok(file) = disk.open(FILE) else { return BTreeMap::new() };
    let (mut offset, size_bytes) = (0, file.size_bytes().unwrap_or(0));
    std::iter::from_fn(|| read_batch(&*file, &mut offset, size_bytes)).flatten().collect()
}

fn read_batch(
    file: &dyn DiskFile,
    offset: &mut u64,
    size_bytes: u64,
) -> Option<Vec<(Owner, Arc<OwnerTally>)>> {
    let mut head = &file.read_at(*offset, HEAD_BYTES).ok()?[..];
    let [version, length, checksum] = [(); 3].map(|()| head.get_u32_le());
    let start = *offset + HEAD_BYTES as u64;
    *offset = start + u64::from(length);
    if version != VERSION || *offset > size_bytes {
        return None;
    }
    let body = file.read_at(start, length as usize).ok()?;
    (crc32c::crc32c(&body) == checksum).then(|| postcard::from_bytes(&body).ok())?
}
