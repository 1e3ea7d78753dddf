//! The bytes of a pack file: one frame for each commit.
//!
//! A frame is a header (magic, version, directory length, checksum), a directory of entries, and
//! the records' bytes. The checksum covers the frame's offset, the header and the directory; a
//! record is checked by its own hash. An empty frame follows each fsync, to show that it finished.

use std::io;

use bytes::{Buf, BufMut};

use crate::disk::DiskFile;
use crate::record::Entry;

const MAGIC: [u8; 4] = *b"RPAK";
const VERSION: u32 = 1;
const HEADER_BYTES: usize = 16;
const SEARCH_BYTES: usize = 1 << 20;

/// The header and directory of a frame that will start at `offset`.
pub fn frame_head(offset: u64, entries: &[Entry]) -> Vec<u8> {
    let directory = postcard::to_stdvec(entries).expect("entries serialise");
    let mut head = MAGIC.to_vec();
    head.put_u32_le(VERSION);
    head.put_u32_le(directory.len() as u32);
    head.put_u32_le(checksum(offset, &head, &directory));
    head.extend(directory);
    head
}

fn checksum(offset: u64, header: &[u8], directory: &[u8]) -> u32 {
    [&offset.to_le_bytes(), &header[..HEADER_BYTES - 4], directory]
        .into_iter()
        .fold(0, crc32c::crc32c_append)
}

/// The records that a pack's frames list, each with the offset of its bytes.
#[derive(Debug, Default)]
pub struct Contents {
    pub records: Vec<(Entry, u64)>,
    /// How many of them are in the last frame, which no later frame vouches for.
    pub unconfirmed: usize,
    /// Whether some bytes that could hold a record belong to no whole frame.
    pub has_gap: bool,
}

/// Reads the directories in the first `size_bytes` of a pack, stepping over damage.
pub fn scan(file: &dyn DiskFile, size_bytes: u64) -> io::Result<Contents> {
    let (mut contents, mut offset) = (Contents::default(), 0);
    while offset + HEADER_BYTES as u64 <= size_bytes {
        let Some((entries, head_bytes)) = read_head(file, offset, size_bytes)? else {
            let next = find_magic(file, offset + 1, size_bytes)?;
            contents.has_gap |= next - offset > frame_head(0, &[]).len() as u64;
            offset = next;
            continue;
        };
        offset += head_bytes;
        contents.unconfirmed = 0;
        for entry in entries {
            let start = offset;
            offset += u64::from(entry.bytes);
            if offset <= size_bytes {
                contents.records.push((entry, start));
                contents.unconfirmed += 1;
            }
        }
    }
    contents.has_gap |= offset != size_bytes;
    Ok(contents)
}

fn read_head(
    file: &dyn DiskFile,
    offset: u64,
    size_bytes: u64,
) -> io::Result<Option<(Vec<Entry>, u64)>> {
    let header = file.read_at(offset, HEADER_BYTES)?;
    let mut fields = &header[MAGIC.len()..];
    let (version, length, sum) = (fields.get_u32_le(), fields.get_u32_le(), fields.get_u32_le());
    let head_bytes = HEADER_BYTES as u64 + u64::from(length);
    if !header.starts_with(&MAGIC) || offset + head_bytes > size_bytes {
        return Ok(None);
    }
    let directory = file.read_at(offset + HEADER_BYTES as u64, length as usize)?;
    if checksum(offset, &header, &directory) != sum {
        return Ok(None);
    }
    if version != VERSION {
        return Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!(
                "a pack file has format version {version}, and this release reads version {VERSION}"
            ),
        ));
    }
    Ok(postcard::from_bytes(&directory).ok().map(|entries| (entries, head_bytes)))
}

fn find_magic(file: &dyn DiskFile, mut offset: u64, size_bytes: u64) -> io::Result<u64> {
    while offset + HEADER_BYTES as u64 <= size_bytes {
        let block = file.read_at(offset, SEARCH_BYTES.min((size_bytes - offset) as usize))?;
        if let Some(position) = block.windows(MAGIC.len()).position(|window| window == MAGIC) {
            return Ok(offset + position as u64);
        }
        offset += (block.len() - MAGIC.len()) as u64;
    }
    Ok(size_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{Disk, SimDisk};
    use crate::record::{Key, Record};

    #[test]
    fn damage_costs_at_most_the_frames_that_it_touches() {
        let (mut good, mut truth) = (Vec::new(), Vec::new());
        for size in 0..20 {
            let record = Record::new(Key::Blob, MAGIC.repeat(size).into());
            let entry = Entry { id: record.id, bytes: 4 * size as u32, voteless: false };
            good.extend(frame_head(good.len() as u64, &[entry]));
            truth.push((entry, good.len() as u64));
            good.extend(record.bytes());
        }
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..3000 {
            let (mut bytes, hits) = (good.clone(), random.usize(..4));
            for _ in 0..hits {
                bytes[random.usize(..good.len())] = random.u8(..);
            }
            let file = SimDisk::new(0).create("pack").unwrap();
            file.append(&[&bytes]).unwrap();
            let found = scan(&*file, bytes.len() as u64).unwrap().records;
            assert!(found.len() + hits >= truth.len());
            assert!(found.iter().all(|record| truth.contains(record)));
            let cut = random.u64(..bytes.len() as u64);
            let found = scan(&*file, cut).unwrap().records;
            assert!(found.iter().all(|(entry, offset)| offset + u64::from(entry.bytes) <= cut));
        }
    }
}
