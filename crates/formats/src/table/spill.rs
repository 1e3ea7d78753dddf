//! Parsed rows, put aside in bins by rank: in memory while they are few, then in a temporary file.
//!
//! A rank's rows are all in one bin, in the table's order.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;

use ripplecast_trace::{Part, RankId};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::row::Row;
use crate::ImportError;

/// Few enough for a small index, and enough that few ranks' chunks are open in one at a time.
pub(crate) const BINS: usize = 1024;
/// A value has only numbers, of 10 bytes at most.
const MAX_VALUE_BYTES: usize = 256;
const MAX_MEMORY_BYTES: usize = 64 << 20;

pub(crate) struct Bins(Vec<Vec<u8>>);

impl Default for Bins {
    fn default() -> Self {
        Self(vec![Vec::new(); BINS])
    }
}

impl Bins {
    /// A reader may also put records aside that are not yet rows.
    pub fn push_value(&mut self, rank: RankId, value: &impl Serialize) {
        let bin = &mut self.0[rank.index() % BINS];
        // A value's many short fields are quicker to gather on the stack.
        let mut bytes = [0; MAX_VALUE_BYTES];
        bin.extend(&*postcard::to_slice(value, &mut bytes).expect("a record has a bounded size"));
    }

    pub fn push(&mut self, row: &Row, parts: &[Part]) {
        self.push_value(row.rank, row);
        parts.iter().for_each(|part| self.push_value(row.rank, part));
    }
}

#[derive(Default)]
pub(crate) struct Spill {
    memory: Bins,
    memory_bytes: usize,
    /// The file, its length, and each bin's pieces in it.
    disk: Option<(File, u64, Vec<Pieces>)>,
}

/// Offsets and lengths.
type Pieces = Vec<(u64, usize)>;

fn failed(error: std::io::Error) -> ImportError {
    let folder = std::env::temp_dir();
    ImportError::Refused(format!(
        "cannot sort the table's rows in {}: {error}. Set TMPDIR to a folder with room for about \
         half the table",
        folder.display()
    ))
}

impl Spill {
    pub fn append(&mut self, bins: Bins) -> Result<(), ImportError> {
        for (bin, more) in self.memory.0.iter_mut().zip(bins.0) {
            self.memory_bytes += more.len();
            bin.extend(more);
        }
        if self.memory_bytes > MAX_MEMORY_BYTES { self.write().map_err(failed) } else { Ok(()) }
    }

    fn write(&mut self) -> std::io::Result<()> {
        let (file, length, pieces) = match &mut self.disk {
            Some(disk) => disk,
            none => none.insert((tempfile::tempfile()?, 0, vec![Vec::new(); BINS])),
        };
        for (bin, pieces) in std::mem::take(&mut self.memory).0.iter().zip(pieces) {
            file.write_all(bin)?;
            pieces.extend((!bin.is_empty()).then_some((*length, bin.len())));
            *length += bin.len() as u64;
        }
        self.memory_bytes = 0;
        Ok(())
    }

    /// Hands `visit` the rows of one bin.
    pub fn each(
        &self,
        bin: usize,
        mut visit: impl FnMut(&Row, &mut Vec<Part>) -> Result<(), ImportError>,
    ) -> Result<(), ImportError> {
        let mut parts = Vec::new();
        self.each_piece(bin, |mut bytes| {
            while !bytes.is_empty() {
                let row: Row = take(&mut bytes)?;
                parts.clear();
                for _ in 0..row.parts {
                    parts.push(take(&mut bytes)?);
                }
                visit(&row, &mut parts)?;
            }
            Ok(())
        })
    }

    /// The same for what [`Bins::push_value`] has put there.
    pub fn each_value<T: DeserializeOwned>(
        &self,
        bin: usize,
        mut visit: impl FnMut(T) -> Result<(), ImportError>,
    ) -> Result<(), ImportError> {
        self.each_piece(bin, |mut bytes| {
            while !bytes.is_empty() {
                visit(take(&mut bytes)?)?;
            }
            Ok(())
        })
    }

    fn each_piece(
        &self,
        bin: usize,
        mut rows: impl FnMut(&[u8]) -> Result<(), ImportError>,
    ) -> Result<(), ImportError> {
        let mut piece = Vec::new();
        if let Some((file, _, pieces)) = &self.disk {
            for &(offset, length) in &pieces[bin] {
                piece.resize(length, 0);
                file.read_exact_at(&mut piece, offset).map_err(failed)?;
                rows(&piece)?;
            }
        }
        rows(&self.memory.0[bin])
    }
}

#[inline]
fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, ImportError> {
    let (value, rest) =
        postcard::take_from_bytes(bytes).map_err(|error| failed(std::io::Error::other(error)))?;
    *bytes = rest;
    Ok(value)
}
