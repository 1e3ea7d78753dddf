//! Finds and reads an archive's anchor file, which says how its other files are laid out.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use super::file::{Damage, Fields};
use crate::ImportError;
use crate::import::refuse;

/// The sizes of file chunks that the format allows.
const CHUNK_BYTES: std::ops::RangeInclusive<u64> = 256 << 10..=16 << 20;

pub(super) struct Anchor {
    pub event_chunk_bytes: u64,
    pub definition_chunk_bytes: u64,
    pub creator: String,
    /// The whole file, which holds a number that the tracer drew for this archive.
    pub bytes: Vec<u8>,
}

impl Anchor {
    pub fn read(path: &Path) -> Result<Self, ImportError> {
        let (name, mut bytes) = (path.display(), Vec::new());
        let read = File::open(path).and_then(|file| file.take(1 << 20).read_to_end(&mut bytes));
        read.map_err(ImportError::io(path))?;
        if bytes.starts_with(b"\x03\x23OTF2\0") {
            refuse!("{name} was written on a big-endian machine, and such archives are not read");
        }
        let Some(rest) = bytes.strip_prefix(b"\x03\x42OTF2\0") else {
            refuse!("{name} is not an OTF2 anchor file; give the archive's .otf2 file or folder");
        };
        let Ok((anchor, substrate, compression)) = Self::parse(Fields::new(rest)) else {
            refuse!("the anchor file {name} is damaged or cut off; copy the archive again");
        };
        if substrate == 2 {
            refuse!(
                "{name} keeps its events in SIONlib containers, which are not read; record again \
                 with SCOREP_TRACING_USE_SION=false"
            );
        }
        if substrate != 1 || compression > 1 {
            refuse!("{name} does not keep its events in plain files, and only those are read");
        }
        Ok(Self { bytes, ..anchor })
    }

    fn parse(mut fields: Fields<'_>) -> Result<(Self, u8, u8), Damage> {
        let _versions = fields.take(5)?;
        let (event_chunk_bytes, definition_chunk_bytes) = (fields.fixed()?, fields.fixed()?);
        let (substrate, compression) = (fields.byte()?, fields.byte()?);
        let (_counts, _machine) = (fields.take(16)?, fields.text()?);
        let creator = ripplecast_trace::words::shorten(&fields.text()?).to_owned();
        if ![event_chunk_bytes, definition_chunk_bytes].iter().all(|b| CHUNK_BYTES.contains(b)) {
            return Err(Damage::Invalid("a chunk size is out of range"));
        }
        let anchor = Self { event_chunk_bytes, definition_chunk_bytes, creator, bytes: Vec::new() };
        Ok((anchor, substrate, compression))
    }
}

/// The anchor of the archive in `folder`, or of the archive whose event folder it is.
pub(crate) fn find_anchor(folder: &Path) -> Result<PathBuf, ImportError> {
    let list = |folder: &Path| -> std::io::Result<Vec<PathBuf>> {
        folder.read_dir()?.map(|entry| Ok(entry?.path())).collect()
    };
    let ends = |path: &Path, end: &str| path.extension().is_some_and(|actual| actual == end);
    // Archives that passed through macOS have a hidden twin of every file.
    let hidden = |path: &Path| path.file_name().is_some_and(|n| n.as_encoded_bytes()[0] == b'.');
    let mut entries = list(folder).map_err(ImportError::io(folder))?;
    entries.sort();
    let anchors: Vec<_> = entries.iter().filter(|p| ends(p, "otf2") && !hidden(p)).collect();
    let name = folder.display();
    match anchors[..] {
        [anchor] => return Ok(anchor.clone()),
        [first, second, ..] => refuse!(
            "{name} holds several archives, such as {} and {}; give one .otf2 file",
            first.display(),
            second.display()
        ),
        [] => {}
    }
    let beside = folder.with_added_extension("otf2");
    if beside.is_file() {
        return Ok(beside);
    }
    let has_events = |entries: &[PathBuf]| entries.iter().any(|path| ends(path, "evt"));
    if has_events(&entries) || entries.iter().flat_map(|e| list(e)).any(|e| has_events(&e)) {
        refuse!(
            "{name} has event files but no anchor (.otf2) or definitions, which the tracer writes \
             in MPI_Finalize: the job was probably killed. The events cannot be decoded without \
             them, even with --partial. Trace a run that ends, or use `ripplecast record`"
        );
    }
    refuse!("{name} holds no OTF2 archive (no .otf2 file); give an archive or an event table")
}
