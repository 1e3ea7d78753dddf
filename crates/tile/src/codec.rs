//! The bytes of a tile: a format version, where its first three [`Part`]s end, and the parts.
//!
//! The program is its compressed wiring, the shards of its inlets and outlets, and its times. A tile
//! that decodes has every index in range.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use crate::column::take;
use crate::detail::Tables;
use crate::packed::{push_all, take_all};
use crate::{Action, Detail, Inlet, Inputs, Outlet, Program, ShardId, Structure, Tile, Wiring};

const VERSION: u8 = 7;
pub(crate) const HEAD_BYTES: usize = 13;
pub(crate) const CUT_SHORT: TileError = TileError::Damaged("it is cut short");
const UNREADABLE: TileError = TileError::Damaged("it does not decompress");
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

/// How a tile begins, before any of its parts is closed.
pub(crate) fn head() -> Vec<u8> {
    let mut bytes = vec![0; HEAD_BYTES];
    bytes[0] = VERSION;
    bytes
}

/// A tile's bytes, as far as its times.
pub(crate) fn begin_program(wiring: &Wiring, tile: &Tile) -> Vec<u8> {
    let mut bytes = head();
    // A run of an irregular job decodes new wiring in every tile, so that has the faster codec.
    compress_lightly(&wiring.to_bytes(), &mut bytes);
    let peers = tile.inlets.iter().map(|it| it.from).chain(tile.outlets.iter().map(|it| it.to));
    push_all(&Vec::from_iter(peers.map(|shard| shard.0.into())), &mut bytes);
    bytes
}

/// The parts of a stored tile, in order. Whoever reads one reads those before it too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    Program,
    Inputs,
    Detail,
    /// The tiles of the [ends of a range](crate::ends_part). Most windows of a generated trace have none.
    Ends,
}

impl Part {
    pub const ALL: [Self; 4] = [Self::Program, Self::Inputs, Self::Detail, Self::Ends];

    /// Notes that it ends with the bytes so far.
    pub(crate) fn close(self, bytes: &mut [u8]) {
        let size = (bytes.len() as u32).to_le_bytes();
        bytes[1..HEAD_BYTES].as_chunks_mut().0[self as usize] = size;
    }

    /// Where it ends in an encoded tile.
    pub fn end(self, tile: &[u8]) -> Result<usize, TileError> {
        let (&version, ends) = take(&mut &*tile, HEAD_BYTES)?.split_first().expect("it has bytes");
        let end = ends.as_chunks().0.get(self as usize);
        match end.map_or(tile.len(), |&end| u32::from_le_bytes(end) as usize) {
            _ if version != VERSION => Err(TileError::Version(version)),
            end if (HEAD_BYTES..=tile.len()).contains(&end) => Ok(end),
            _ => Err(CUT_SHORT),
        }
    }

    /// Its bytes, without those of the parts before it.
    pub fn own(self, tile: &[u8]) -> Result<&[u8], TileError> {
        let before = Self::ALL[..self as usize].last();
        tile.get(before.map_or(Ok(0), |part| part.end(tile))?..self.end(tile)?).ok_or(CUT_SHORT)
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
        program_with(tile, |stored| self.wiring(shard, stored))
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
            None => (stored.into(), Arc::new(wiring_of(stored)?)),
        };
        self.known.insert(stored.clone(), wiring.clone());
        Ok(last.insert((stored, wiring)).1.clone())
    }

    pub fn inputs(&mut self, shard: ShardId, tile: &Bytes) -> Result<(Program, Inputs), TileError> {
        let program = self.program(shard, tile)?;
        let inputs = Inputs::read(&program, Part::Inputs.own(tile)?)?;
        Ok((program, inputs))
    }

    pub fn detail(&mut self, shard: ShardId, tile: &Bytes) -> Result<Detail, TileError> {
        self.program(shard, tile)?.with_detail(tile)
    }
}

impl Program {
    /// That of a tile whose wiring has been decoded before.
    pub fn rewired(tile: &Bytes, wiring: &Arc<Wiring>) -> Result<Self, TileError> {
        program_with(tile, |_| Ok(wiring.clone()))
    }

    /// Takes the whole tile that it was decoded from.
    pub fn with_detail(self, tile: &Bytes) -> Result<Detail, TileError> {
        let structure = self.structure(tile)?;
        self.with_structure(structure, tile)
    }

    pub fn structure(&self, tile: &Bytes) -> Result<Structure, TileError> {
        Structure::read(&self.wiring, Part::Detail.own(tile)?)
    }

    /// The same as its detail, given the structure of any tile with the same [bytes for it](Structure::stored).
    pub fn with_structure(self, structure: Structure, tile: &Bytes) -> Result<Detail, TileError> {
        structure.timed(self, Part::Detail.own(tile)?)
    }
}

impl Structure {
    /// Those of a whole tile, which take far less to decode.
    pub fn actions(tile: &Bytes) -> Result<Vec<Action>, TileError> {
        Tables::read(&mut Part::Detail.own(tile)?).map(|tables| tables.actions)
    }

    /// The bytes of a whole tile that its structure follows from.
    pub fn stored(tile: &Bytes) -> Result<[&[u8]; 2], TileError> {
        let wiring = frame(&mut Part::Program.own(tile)?.get(HEAD_BYTES..).ok_or(CUT_SHORT)?)?;
        Ok([wiring.0, frame(&mut Part::Detail.own(tile)?)?.0])
    }
}

fn program_with(
    tile: &Bytes,
    decode_wiring: impl FnOnce(&[u8]) -> Result<Arc<Wiring>, TileError>,
) -> Result<Program, TileError> {
    let mut rest = &tile[HEAD_BYTES.min(tile.len())..Part::Program.end(tile)?];
    let size = 8 + frame(&mut { rest })?.0.len();
    let wiring = decode_wiring(take(&mut rest, size)?)?;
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

impl Tile {
    /// Inlets, outlets and joins come back in the order of their levels.
    pub fn decode(bytes: &Bytes) -> Result<Self, TileError> {
        Ok(Decoder::default().detail(ShardId(0), bytes)?.tile)
    }
}

fn wiring_of(mut stored: &[u8]) -> Result<Wiring, TileError> {
    Wiring::from_bytes(&decompress_lightly(&mut stored)?.into())
}

/// Appends a frame that only leaves out repeats, and so is quick to write and read.
pub fn compress_lightly(plain: &[u8], out: &mut Vec<u8>) {
    let frame = lz4::block::compress(plain, None, false).expect("a frame is under 2 GB");
    push_frame(&frame, plain.len(), out);
}

pub fn decompress_lightly(bytes: &mut &[u8]) -> Result<Vec<u8>, TileError> {
    let (frame, plain_size) = frame(bytes)?;
    lz4::block::decompress(frame, Some(plain_size.min(MAX_PLAIN_BYTES) as i32)).or(Err(UNREADABLE))
}

pub(crate) fn compress(plain: &[u8], out: &mut Vec<u8>) {
    let frame = COMPRESSOR
        .with_borrow_mut(|compressor| compressor.compress(plain))
        .expect("compressing in memory succeeds");
    push_frame(&frame, plain.len(), out);
}

/// Appends both sizes and the frame.
fn push_frame(frame: &[u8], plain_size: usize, out: &mut Vec<u8>) {
    out.extend([plain_size, frame.len()].map(|size| (size as u32).to_le_bytes()).as_flattened());
    out.extend(frame);
}

/// Takes what [`push_frame`] wrote: the frame, and its size when plain.
pub(crate) fn frame<'a>(bytes: &mut &'a [u8]) -> Result<(&'a [u8], usize), TileError> {
    let sizes = take(bytes, 8)?.as_chunks().0;
    let [plain_size, size] = [0, 1].map(|index| u32::from_le_bytes(sizes[index]) as usize);
    Ok((take(bytes, size)?, plain_size))
}

pub(crate) fn decompress(bytes: &mut &[u8]) -> Result<Vec<u8>, TileError> {
    let (frame, plain_size) = frame(bytes)?;
    DECOMPRESSOR
        .with_borrow_mut(|zstd| zstd.decompress(frame, plain_size.min(MAX_PLAIN_BYTES)))
        .or(Err(UNREADABLE))
}
