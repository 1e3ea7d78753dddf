//! The body of an upload: a magic number with a version, then chunks and declarations.
//!
//! Numbers are little-endian and of fixed size, so that any language can write it. Decoding
//! copies no chunk, and allocates no more than the limit on items allows.

use bytes::{Buf, BufMut, Bytes, TryGetError};
use ripplecast_trace::{Chunk, ChunkHash, RankDeclaration, RankId};

use crate::{ApiError, ErrorKind};

/// The most bytes in one body.
pub const MAX_BATCH_BYTES: usize = 32 << 20;
/// The most chunks and declarations in one body.
pub const MAX_BATCH_ITEMS: usize = 8192;

const MAGIC: &[u8] = b"RCU1";
const CHUNK: u8 = b'C';
const DECLARATION: u8 = b'D';

#[derive(Debug, Default)]
pub struct BatchWriter {
    body: Vec<u8>,
    items: usize,
    chunk_bytes: u64,
}

impl BatchWriter {
    pub fn chunk(&mut self, chunk: &Chunk) {
        self.begin_item(CHUNK, chunk.rank);
        self.body.put_u32_le(chunk.number);
        self.body.put_u32_le(chunk.bytes.len() as u32);
        self.body.put_slice(&chunk.bytes);
        self.chunk_bytes += chunk.bytes.len() as u64;
    }

    pub fn declaration(&mut self, declaration: &RankDeclaration) {
        self.begin_item(DECLARATION, declaration.rank);
        self.body.put_u32_le(declaration.chunks);
        self.body.put_u64_le(declaration.events);
        self.body.put_slice(&declaration.hash.0);
    }

    pub fn append(&mut self, other: Self) {
        self.body.put_slice(&other.body[if self.items == 0 { 0 } else { MAGIC.len() }..]);
        self.items += other.items;
        self.chunk_bytes += other.chunk_bytes;
    }

    fn begin_item(&mut self, tag: u8, rank: RankId) {
        if self.items == 0 {
            self.body.put_slice(MAGIC);
        }
        self.items += 1;
        self.body.put_u8(tag);
        self.body.put_u32_le(rank.0);
    }

    pub fn items(&self) -> usize {
        self.items
    }

    /// The size of the chunks alone.
    pub fn chunk_bytes(&self) -> u64 {
        self.chunk_bytes
    }

    pub fn finish(self) -> Bytes {
        if self.items == 0 { MAGIC.into() } else { self.body.into() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    pub chunks: Vec<Chunk>,
    pub declarations: Vec<RankDeclaration>,
}

impl Batch {
    pub fn decode(mut body: Bytes) -> Result<Self, ApiError> {
        if !body.starts_with(MAGIC) {
            return Err(ApiError::invalid("the upload does not start with \"RCU1\"")
                .cure("use the same release of ripplecast as the server"));
        }
        body.advance(MAGIC.len());
        let mut batch = Self::default();
        for item in 0..MAX_BATCH_ITEMS {
            let read = match body.try_get_u8() {
                Err(_) => break,
                Ok(CHUNK) => read_chunk(&mut body).map(|chunk| batch.chunks.push(chunk)),
                Ok(DECLARATION) => read_declaration(&mut body).map(|d| batch.declarations.push(d)),
                Ok(tag) => {
                    let cause = format!("item {item} of the upload has the unknown tag {tag}");
                    return Err(ApiError::invalid(cause));
                }
            };
            read.map_err(|_| ApiError::invalid(format!("item {item} of the upload is cut short")))?;
        }
        if body.has_remaining() {
            let cause =
                format!("an upload holds at most {MAX_BATCH_ITEMS} chunks and declarations");
            return Err(ApiError::new(ErrorKind::TooLarge, cause).cure("send several"));
        }
        Ok(batch)
    }
}

fn read_chunk(body: &mut Bytes) -> Result<Chunk, TryGetError> {
    let (rank, number) = (RankId(body.try_get_u32_le()?), body.try_get_u32_le()?);
    let (requested, available) = (body.try_get_u32_le()? as usize, body.len());
    if requested > available {
        return Err(TryGetError { requested, available });
    }
    Ok(Chunk { rank, number, bytes: body.split_to(requested) })
}

fn read_declaration(body: &mut Bytes) -> Result<RankDeclaration, TryGetError> {
    let (rank, chunks) = (RankId(body.try_get_u32_le()?), body.try_get_u32_le()?);
    let (events, hash) = (body.try_get_u64_le()?, body.try_get_u128_le()?.to_le_bytes());
    Ok(RankDeclaration { rank, chunks, events, hash: ChunkHash(hash) })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample() -> (Batch, Bytes) {
        let chunk = Chunk { rank: RankId(7), number: 2, bytes: "events".into() };
        let hash = ChunkHash(*b"0123456789abcdef");
        let declaration = RankDeclaration { rank: RankId(7), chunks: 3, events: 9, hash };
        let mut writer = BatchWriter::default();
        writer.chunk(&chunk);
        writer.declaration(&declaration);
        (Batch { chunks: vec![chunk], declarations: vec![declaration] }, writer.finish())
    }

    #[test]
    fn the_bytes_are_as_documented() {
        let (batch, body) = sample();
        let chunk = &b"RCU1C\x07\0\0\0\x02\0\0\0\x06\0\0\0events"[..];
        let declaration = b"D\x07\0\0\0\x03\0\0\0\x09\0\0\0\0\0\0\x000123456789abcdef";
        assert_eq!(body, [chunk, declaration].concat());
        assert_eq!(Batch::decode(body), Ok(batch));
    }

    #[test]
    fn damaged_bodies_give_an_error_or_no_more_than_they_hold() {
        let (mut random, good, mut refused) = (fastrand::Rng::with_seed(3), sample().1, 0);
        for _ in 0..50_000 {
            let mut body = good.to_vec();
            body[random.usize(..good.len())] = random.u8(..);
            body.truncate(random.usize(..2 * good.len()));
            match Batch::decode(body.into()) {
                Ok(batch) => assert!(batch.chunks.iter().all(|c| c.bytes.len() < good.len())),
                Err(_) => refused += 1,
            }
        }
        assert!(refused > 10_000);
    }

    #[test]
    fn one_item_over_the_limit_is_refused() {
        for (items, accepted) in [(MAX_BATCH_ITEMS, true), (MAX_BATCH_ITEMS + 1, false)] {
            let (mut writer, chunk) = (BatchWriter::default(), &sample().0.chunks[0]);
            (0..items).for_each(|_| writer.chunk(chunk));
            assert_eq!(Batch::decode(writer.finish()).is_ok(), accepted);
        }
    }
}
