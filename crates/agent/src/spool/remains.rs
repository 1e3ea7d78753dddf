//! Reads what is left in a rank's file by the chunks' numbers.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use ripplecast_trace::{Chunk, Notes, RankId};

use super::{Frame, Frames, Spool, SpoolError, path_of};

pub struct Remains {
    /// What the chunks that were dropped had for later ones.
    pub names: Notes,
    /// How many chunks the rank has written, with those.
    pub chunks: u32,
    /// Whether it has reached its end.
    pub is_whole: bool,
    path: PathBuf,
    frames: Frames,
    /// Where the frame of each chunk starts, or else that of its fallback.
    positions: BTreeMap<u32, u64>,
}

fn chunks_in(frame: Frame) -> Vec<Chunk> {
    match frame {
        Frame::Chunk(chunk) | Frame::Fallback(chunk) => vec![chunk],
        Frame::Dropped { fallbacks, .. } => fallbacks,
        _ => Vec::new(),
    }
}

impl Spool {
    pub fn remains(&self, rank: RankId) -> Result<Remains, SpoolError> {
        let path = path_of(&self.folder, rank);
        let unreadable = |error| SpoolError::Read(path.clone(), error);
        let mut frames = Frames::open(&path).map_err(unreadable)?;
        let (mut names, mut positions, mut declared) = (Notes::default(), BTreeMap::new(), None);
        loop {
            let position = frames.position;
            match frames.next_frame() {
                Ok(Some(Frame::Names(kept))) => names = kept,
                Ok(Some(Frame::Declaration(end))) => declared = Some(end.chunks),
                Ok(Some(frame)) => {
                    positions.extend(chunks_in(frame).iter().map(|it| (it.number, position)))
                }
                Err(error) if error.kind() != io::ErrorKind::InvalidData => {
                    return Err(unreadable(error));
                }
                _ if frames.is_at_torn_end().map_err(unreadable)? => break,
                _ => return Err(SpoolError::Damaged(path, frames.position)),
            }
        }
        let after_last = positions.last_key_value().map(|(number, _)| number.saturating_add(1));
        let (chunks, is_whole) = (declared.or(after_last).unwrap_or(0), declared.is_some());
        Ok(Remains { names, chunks, is_whole, path, frames, positions })
    }
}

impl Remains {
    pub fn chunk(&mut self, number: u32) -> Result<Option<Chunk>, SpoolError> {
        let Some(&position) = self.positions.get(&number) else { return Ok(None) };
        self.frames.position = position;
        let frame =
            self.frames.next_frame().map_err(|error| SpoolError::Read(self.path.clone(), error))?;
        Ok(frame.into_iter().flat_map(chunks_in).find(|chunk| chunk.number == number))
    }
}
