//! The roll: which packs of traces this server should have, kept outside their folder.
//!
//! Without it, a pack that is missing or short at the start looks like one that never had more.
//! Each has a file of its name, with one byte for each record that was confirmed. Only the name is
//! synced, so after a power loss the count may be too low, but it is never too high.

use std::io;
use std::sync::Arc;

use crate::Owner;
use crate::disk::Disk;

pub(super) const EXTENSION: &str = "roll";

/// Every call blocks. Runs are left out: their blobs are found by hash, and are never "absent".
pub(super) struct Roll(pub Option<Arc<dyn Disk>>);

impl Roll {
    fn entry(&self, owner: Owner, pack: u32) -> Option<(&dyn Disk, String)> {
        let disk = self.0.as_deref().filter(|_| matches!(owner, Owner::Trace(_)))?;
        Some((disk, owner.file_name(pack, EXTENSION)))
    }

    pub fn list(&self) -> io::Result<Vec<String>> {
        self.0.as_ref().map_or(Ok(Vec::new()), |disk| disk.list())
    }

    /// How many records a pack has had at least. `None` if it is not on the roll.
    pub fn records(&self, owner: Owner, pack: u32) -> io::Result<Option<usize>> {
        let Some((disk, name)) = self.entry(owner, pack) else { return Ok(None) };
        match disk.open(&name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => Ok(Some(file?.size_bytes()? as usize)),
        }
    }

    /// Puts a pack, whose own name must be durable, on the roll for good.
    pub fn enter(&self, owner: Owner, pack: u32) -> io::Result<()> {
        let Some((disk, name)) = self.entry(owner, pack) else { return Ok(()) };
        disk.create(&name)?;
        disk.sync_names()
    }

    /// Counts records that are durable, if there is room.
    pub fn add(&self, owner: Owner, pack: u32, records: usize) {
        if let Some((disk, name)) = self.entry(owner, pack) {
            disk.open(&name).and_then(|file| file.append(&[&vec![0; records]])).ok();
        }
    }

    /// It comes before the removal of the pack.
    pub fn strike(&self, owner: Owner, pack: u32) -> io::Result<()> {
        let Some((disk, name)) = self.entry(owner, pack) else { return Ok(()) };
        match disk.remove(&name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.as_ref().map_or(Ok(()), |disk| disk.sync_names())
    }
}
