//! The bytes of a tile: a format version, the size of its program, the program, and its detail.
//!
//! The program is its compressed wiring and then its times. A tile that decodes has every index in
//! range.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};

use crate::column::take;
use crate::{Detail, Inputs, Program, Tile, Wiring};

const VERSION: u8 = 2;
const HEAD_BYTES: usize = 5;
const MAX_PLAIN_BYTES: usize = 1 << 28;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(1).expect("level 1 exists"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum TileError {
    #[error("the tile has format version {0}, and this release reads version {VERSION}")]
    Version(u8),
    #[error("the tile is damaged: {0}")]
    Damaged(&'static str),
    #[error("the graph has a cycle")]
    Cycle,
}

/// A tile's bytes, as far as its times.
pub(crate) fn begin_program(wiring: &Wiring) -> Vec<u8> {
    let mut bytes = vec![VERSION; HEAD_BYTES];
    compress(&wiring.to_bytes(), &mut bytes);
    bytes
}

/// Notes that the bytes so far are the program.
pub(crate) fn end_program(bytes: &mut [u8]) {
    let size = (bytes.len() as u32).to_le_bytes();
    bytes[1..HEAD_BYTES].copy_from_slice(&size);
}

/// How many of an encoded tile's first bytes are its program.
pub fn program_bytes(tile: &[u8]) -> Result<usize, TileError> {
    let head = take(&mut &*tile, HEAD_BYTES)?;
    let size = u32::from_le_bytes([head[1], head[2], head[3], head[4]]) as usize;
    match head[0] {
        VERSION if (HEAD_BYTES..=tile.len()).contains(&size) => Ok(size),
        VERSION => Err(TileError::Damaged("it is cut short")),
        other => Err(TileError::Version(other)),
    }
}

/// Decodes the programs of one shard. It keeps the last wiring, which a loop's windows repeat.
#[derive(Clone, Debug, Default)]
pub struct Decoder {
    last: Option<(Vec<u8>, Arc<Wiring>)>,
}

impl Decoder {
    /// Takes a whole tile, or only its program.
    pub fn program(&mut self, tile: &Bytes) -> Result<Program, TileError> {
        let all = &tile[HEAD_BYTES.min(tile.len())..program_bytes(tile)?];
        let (stored, wiring) = match self.last.take().filter(|(stored, _)| all.starts_with(stored))
        {
            Some(last) => self.last.insert(last),
            None => {
                let mut rest = all;
                let wiring = Wiring::from_bytes(&decompress(&mut rest)?)?;
                self.last.insert((all[..all.len() - rest.len()].to_vec(), Arc::new(wiring)))
            }
        };
        Ok(Program { wiring: wiring.clone(), times: tile.slice_ref(&all[stored.len()..]) })
    }

    pub fn inputs(&mut self, tile: &Bytes) -> Result<(Program, Inputs), TileError> {
        let program = self.program(tile)?;
        let inputs = Inputs::read(&program, &tile[program_bytes(tile)?..])?;
        Ok((program, inputs))
    }

    pub fn detail(&mut self, tile: &Bytes) -> Result<Detail, TileError> {
        Detail::read(self.program(tile)?, &tile[program_bytes(tile)?..])
    }
}

impl Tile {
    /// Inlets, outlets and joins come back in the order of their levels.
    pub fn decode(bytes: &Bytes) -> Result<Self, TileError> {
        Ok(Decoder::default().detail(bytes)?.tile)
    }
}

/// Appends both sizes and one frame.
pub(crate) fn compress(plain: &[u8], out: &mut Vec<u8>) {
    let frame = COMPRESSOR
        .with_borrow_mut(|compressor| compressor.compress(plain))
        .expect("compressing in memory succeeds");
    out.extend([plain.len(), frame.len()].map(|size| (size as u32).to_le_bytes()).as_flattened());
    out.extend(frame);
}

pub(crate) fn decompress(bytes: &mut &[u8]) -> Result<Vec<u8>, TileError> {
    let sizes = take(bytes, 8)?.as_chunks().0;
    let [plain_size, size] = [0, 1].map(|index| u32::from_le_bytes(sizes[index]) as usize);
    let frame = take(bytes, size)?;
    DECOMPRESSOR
        .with_borrow_mut(|zstd| zstd.decompress(frame, plain_size.min(MAX_PLAIN_BYTES)))
        .map_err(|_| TileError::Damaged("it does not decompress"))
}
