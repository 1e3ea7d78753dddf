//! Shows after a restart that the log is as this server left it, which no disk can show of itself.
//!
//! The witness is a file in the machine's memory. It outlives the process, and no rollback of a device
//! reaches it. It names the log's end before each write is confirmed.

use std::fmt;
use std::io;
use std::sync::Arc;

use ripplecast_store::disk::Disk;
use ripplecast_trace::ChunkHash;

use super::History;
use crate::records;

/// Where a folder's witness is kept.
#[derive(Clone)]
pub struct WitnessFile {
    pub memory: Arc<dyn Disk>,
    pub name: String,
    /// Tells this folder on this machine, until that reboots, from any other with the same log.
    pub place: Vec<u8>,
}

impl fmt::Debug for WitnessFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

pub(super) struct Witness {
    file: WitnessFile,
    /// The log's end on the disk, and that of a write under way. A kill may leave either.
    ends: [ChunkHash; 2],
    is_kept: bool,
}

impl Witness {
    /// A file that does not agree with the log is removed, so that it agrees with no later rollback.
    pub fn open(file: WitnessFile, log: Option<&History>, is_damaged: bool) -> Self {
        let mut witness = Self { file, ends: [ChunkHash([0; 16]); 2], is_kept: false };
        let end = witness.end_of(log);
        let WitnessFile { memory, name, .. } = &witness.file;
        let read = memory.open(name).and_then(|it| it.read_at(0, size_of_val(&witness.ends)));
        witness.is_kept = !is_damaged && read.is_ok_and(|it| it.chunks(16).any(|it| it == end.0));
        if !witness.is_kept {
            memory.remove(name).ok();
        }
        witness.note([end; 2]);
        witness
    }

    pub fn is_kept(&self) -> bool {
        self.is_kept
    }

    /// From now on, the log has all that it should.
    pub fn keep(&mut self) {
        if !std::mem::replace(&mut self.is_kept, true) {
            self.note(self.ends);
        }
    }

    pub fn before_write(&mut self, log: Option<&History>) {
        self.note([self.ends[0], self.end_of(log)]);
    }

    pub fn after_write(&mut self) {
        self.note([self.ends[1]; 2]);
    }

    /// Two histories may have the same terms and indexes, but not the same leaders' tags.
    fn end_of(&self, log: Option<&History>) -> ChunkHash {
        let end = log.map(|it| (it.last, it.lineage.last()));
        ChunkHash::of(&records::encode(&(&self.file.place, end)))
    }

    fn note(&mut self, ends: [ChunkHash; 2]) {
        self.ends = ends;
        let (WitnessFile { memory, name, .. }, bytes) = (&self.file, ends.map(|it| it.0).concat());
        let write = || match memory.overwrite(name, 0, &bytes) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                memory.create(name)?.append(&[&bytes])
            }
            written => written,
        };
        // Without the file, the next start only lacks its proof.
        if self.is_kept && write().is_err() {
            memory.remove(name).ok();
        }
    }
}
