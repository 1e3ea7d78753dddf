//! The bytes of a tile: a format version, the size of its program, the program, and its detail.
//!
//! The program is its compressed wiring, the shards of its inlets and outlets, and its times. A tile
//! that decodes has every index in range.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};

use crate::column::take;
use crate::packed::{push_all, take_all};
use crate::{Detail, Inlet, Inputs, Outlet, Program, ShardId, Tile, Wiring};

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
pub(crate) fn begin_program(wiring: &Wiring, tile: &Tile) -> Vec<u8> {
    let mut bytes = vec![VERSION; HEAD_BYTES];
    compress(&wiring.to_bytes(), &mut bytes);
    let peers = tile.inlets.iter().map(|it| it.from).chain(tile.outlets.iter().map(|it| it.to));
    push_all(&Vec::from_iter(peers.map(|shard| shard.0.into())), &mut bytes);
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

type Stored = Arc<[u8]>;

/// Decodes programs. It keeps each shard's last wiring, which other windows and shards may repeat.
#[derive(Debug, Default)]
pub struct Decoder {
    /// By its stored bytes.
    known: BTreeMap<Stored, Arc<Wiring>>,
    /// By shard, one of those.
    last: Vec<Option<(Stored, Arc<Wiring>)>>,
}

impl Decoder {
    /// Takes a whole tile, or only its program.
    pub fn program(&mut self, shard: ShardId, tile: &Bytes) -> Result<Program, TileError> {
        let mut rest = &tile[HEAD_BYTES.min(tile.len())..program_bytes(tile)?];
        let size = 8 + frame(&mut { rest })?.0.len();
        let wiring = self.wiring(shard, take(&mut rest, size)?)?;
        let count = wiring.inlets.len() + wiring.outlets.len();
        let peers = take_all(&mut rest, count);
        let mut shards = peers.iter().map(|&shard| ShardId(shard as u32));
        let inlet = |(&values, from)| Inlet { from, values };
        let inlets: Vec<_> = wiring.inlets.iter().zip(&mut shards).map(inlet).collect();
        let outlet = |(&values, to)| Outlet { to, values };
        let outlets: Vec<_> = wiring.outlets.iter().zip(shards).map(outlet).collect();
        let is_whole = peers.len() == count
            && !rest.is_empty()
            && inlets.is_sorted_by(|a, b| a.from < b.from)
            && outlets.is_sorted_by(|a, b| a.to < b.to);
        if !is_whole {
            return Err(TileError::Damaged("its peers do not add up"));
        }
        Ok(Program { wiring, inlets, outlets, times: tile.slice_ref(rest) })
    }

    fn wiring(&mut self, shard: ShardId, stored: &[u8]) -> Result<Arc<Wiring>, TileError> {
        self.last.resize(self.last.len().max(shard.index() + 1), None);
        let last = &mut self.last[shard.index()];
        if let Some((_, wiring)) = last.as_ref().filter(|(own, _)| **own == *stored) {
            return Ok(wiring.clone());
        }
        if let Some((unused, _)) = last.take().filter(|(own, _)| Arc::strong_count(own) == 2) {
            self.known.remove(&unused);
        }
        let (stored, wiring) = match self.known.get_key_value(stored) {
            Some((stored, wiring)) => (stored.clone(), wiring.clone()),
            None => (stored.into(), Arc::new(Wiring::from_bytes(&decompress(&mut { stored })?)?)),
        };
        self.known.insert(stored.clone(), wiring.clone());
        Ok(last.insert((stored, wiring)).1.clone())
    }

    pub fn inputs(&mut self, shard: ShardId, tile: &Bytes) -> Result<(Program, Inputs), TileError> {
        let program = self.program(shard, tile)?;
        let inputs = Inputs::read(&program, &tile[program_bytes(tile)?..])?;
        Ok((program, inputs))
    }

    pub fn detail(&mut self, shard: ShardId, tile: &Bytes) -> Result<Detail, TileError> {
        Detail::read(self.program(shard, tile)?, &tile[program_bytes(tile)?..])
    }
}

impl Tile {
    /// Inlets, outlets and joins come back in the order of their levels.
    pub fn decode(bytes: &Bytes) -> Result<Self, TileError> {
        Ok(Decoder::default().detail(ShardId(0), bytes)?.tile)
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

/// Takes what [`compress`] wrote: the frame, and its size when plain.
fn frame<'a>(bytes: &mut &'a [u8]) -> Result<(&'a [u8], usize), TileError> {
    let sizes = take(bytes, 8)?.as_chunks().0;
    let [plain_size, size] = [0, 1].map(|index| u32::from_le_bytes(sizes[index]) as usize);
    Ok((take(bytes, size)?, plain_size))
}

pub(crate) fn decompress(bytes: &mut &[u8]) -> Result<Vec<u8>, TileError> {
    let (frame, plain_size) = frame(bytes)?;
    DECOMPRESSOR
        .with_borrow_mut(|zstd| zstd.decompress(frame, plain_size.min(MAX_PLAIN_BYTES)))
        .map_err(|_| TileError::Damaged("it does not decompress"))
}
