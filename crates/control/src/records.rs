//! Checksummed records in a file, each written twice so that one damaged spot loses nothing.
//!
//! A record is synced before the next is written. So a missing last record is a write that was
//! never confirmed, and a missing earlier one is damage.

use std::io;

use bytes::{Buf, BufMut};
use ripplecast_store::disk::{Disk, DiskFile};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::LaterRelease;

/// Earlier versions have the same layout. The releases that wrote them refuse a file of this one.
const FORMAT_VERSION: u32 = 3;
pub(crate) const HEADER_BYTES: usize = 20;

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("control values have known lengths")
}

/// For a value of up to about this size. Room that stays unused takes no memory, but growing would.
pub(crate) fn encode_large(value: &impl Serialize, size_bytes: u64) -> Vec<u8> {
    let room = Vec::with_capacity(size_bytes as usize);
    postcard::to_io(value, room).expect("control values have known lengths")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

pub(crate) struct RecordFile {
    file: Box<dyn DiskFile>,
    next: u32,
}

impl RecordFile {
    /// Durably replaces the file with one that holds only `first`.
    pub fn replace(disk: &dyn Disk, name: &str, first: &[u8]) -> io::Result<Self> {
        Self::replace_with(disk, name, |_| Ok(first))
    }

    /// The same with a record that depends on the new file, whose name for now is given.
    pub fn replace_with<R: AsRef<[u8]>>(
        disk: &dyn Disk,
        name: &str,
        first: impl FnOnce(&str) -> io::Result<R>,
    ) -> io::Result<Self> {
        let draft = format!("{name}.new");
        let mut file = Self::create(disk, &draft)?;
        file.append(first(&draft)?.as_ref())?;
        file.rename(disk, &draft, name)
    }

    /// An empty file under a name that nothing reads.
    pub fn create(disk: &dyn Disk, draft: &str) -> io::Result<Self> {
        Ok(Self { file: create_anew(disk, draft)?, next: 0 })
    }

    pub fn rename(self, disk: &dyn Disk, draft: &str, name: &str) -> io::Result<Self> {
        disk.rename(draft, name)?;
        disk.sync_names()?;
        Ok(self)
    }

    /// Durably adds a record. After an error, the file has to be replaced.
    pub fn append(&mut self, record: &[u8]) -> io::Result<()> {
        self.append_joined(&[], record)
    }

    pub fn append_joined(&mut self, start: &[u8], rest: &[u8]) -> io::Result<()> {
        let header = header_of(self.next, start, rest)?;
        self.file.append(&[&header, start, rest, &header, start, rest])?;
        self.next += 1;
        self.file.sync()
    }
}

pub(crate) fn create_anew(disk: &dyn Disk, name: &str) -> io::Result<Box<dyn DiskFile>> {
    if disk.list()?.iter().any(|it| it == name) {
        disk.remove(name)?;
    }
    disk.create(name)
}

/// For a record in two parts.
pub(crate) fn header_of(number: u32, start: &[u8], rest: &[u8]) -> io::Result<Vec<u8>> {
    let mut header = Vec::with_capacity(HEADER_BYTES);
    header.put_u32_le(FORMAT_VERSION);
    header.put_u32_le(number);
    header.put_u32_le(u32::try_from(start.len() + rest.len()).map_err(io::Error::other)?);
    header.put_u32_le(crc32c::crc32c_append(crc32c::crc32c(start), rest));
    header.put_u32_le(crc32c::crc32c(&header));
    Ok(header)
}

/// The record that begins this stretch of a file, with its number, if it is intact.
pub(crate) fn read_one(
    file: &dyn DiskFile,
    offset: u64,
    room_bytes: u64,
) -> io::Result<Option<(u32, Vec<u8>)>> {
    let Some(room_bytes) = room_bytes.checked_sub(HEADER_BYTES as u64) else { return Ok(None) };
    let fields = header(&file.read_at(offset, HEADER_BYTES)?);
    let Some([version, number, size, checksum]) = fields.filter(|it| room_bytes >= it[2].into())
    else {
        return Ok(None);
    };
    check_format(version)?;
    let record = file.read_at(offset + HEADER_BYTES as u64, size as usize)?;
    Ok((crc32c::crc32c(&record) == checksum).then_some((number, record)))
}

fn check_format(version: u32) -> io::Result<()> {
    if version > FORMAT_VERSION { Err(LaterRelease.into()) } else { Ok(()) }
}

/// The records of a file up to the first that is lost.
#[derive(Default)]
pub(crate) struct Contents {
    pub records: Vec<Vec<u8>>,
    /// Whether a record that had been confirmed is lost.
    pub damaged: bool,
}

/// None if there is no such file.
pub(crate) fn read(disk: &dyn Disk, name: &str) -> io::Result<Option<Contents>> {
    let file = match disk.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    parse(&file.read_at(0, file.size_bytes()? as usize)?).map(Some)
}

/// Whether both copies of every record can be read. It holds little in memory, and the file may grow.
pub(crate) fn is_sound(disk: &dyn Disk, name: &str) -> bool {
    const PIECE_BYTES: usize = 1 << 20;
    let check = || {
        let file = disk.open(name)?;
        file.uncache();
        let (size_bytes, mut offset) = (file.size_bytes()?, 0);
        while offset + HEADER_BYTES as u64 <= size_bytes {
            let Some([_, _, size, expected]) = header(&file.read_at(offset, HEADER_BYTES)?) else {
                return Ok(false);
            };
            let start = offset + HEADER_BYTES as u64;
            offset = start + u64::from(size);
            if offset > size_bytes {
                break;
            }
            let mut checksum = 0;
            for at in (start..offset).step_by(PIECE_BYTES) {
                let piece = file.read_at(at, PIECE_BYTES.min((offset - at) as usize))?;
                checksum = crc32c::crc32c_append(checksum, &piece);
            }
            if checksum != expected {
                return Ok(false);
            }
        }
        io::Result::Ok(size_bytes > 0)
    };
    check().unwrap_or(false)
}

fn parse(mut bytes: &[u8]) -> io::Result<Contents> {
    let mut records = Vec::new();
    while bytes.len() >= HEADER_BYTES {
        let Some((version, number, record)) = intact(bytes) else {
            bytes = &bytes[1..];
            continue;
        };
        check_format(version)?;
        if number > records.len() {
            return Ok(Contents { records, damaged: true });
        }
        if number == records.len() {
            records.push(record.to_vec());
        }
        bytes = &bytes[HEADER_BYTES + record.len()..];
    }
    // A file gets its name only once its first record is safe.
    Ok(Contents { damaged: records.is_empty(), records })
}

/// The version, and the record's number, size and checksum.
fn header(bytes: &[u8]) -> Option<[u32; 4]> {
    let mut rest = bytes;
    let [fields @ .., checksum] = [(); 5].map(|()| rest.get_u32_le());
    (checksum == crc32c::crc32c(&bytes[..HEADER_BYTES - 4])).then_some(fields)
}

fn intact(bytes: &[u8]) -> Option<(u32, usize, &[u8])> {
    let [version, number, size, checksum] = header(bytes)?;
    let record = bytes[HEADER_BYTES..].get(..size as usize)?;
    (crc32c::crc32c(record) == checksum).then_some((version, number as usize, record))
}

#[cfg(test)]
mod tests {
    use ripplecast_net::memory::Dice;
    use ripplecast_store::disk::SimDisk;

    use super::*;

    #[test]
    fn one_flipped_bit_loses_nothing_and_more_damage_gives_a_prefix() {
        let records: Vec<Vec<u8>> = (0..6).map(|n| vec![n; 7 * usize::from(n)]).collect();
        let disk = SimDisk::new(0);
        let mut file = RecordFile::replace(&disk, "f", &records[0]).unwrap();
        records[1..].iter().for_each(|record| file.append(record).unwrap());
        let good = file.file.read_at(0, file.file.size_bytes().unwrap() as usize).unwrap();

        for bit in 0..good.len() * 8 {
            let mut bytes = good.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(parse(&bytes).unwrap().records, records);
        }
        let (dice, mut damaged) = (Dice::new(7), 0);
        for _ in 0..5000 {
            let mut bytes = good.clone();
            for _ in 0..dice.below(12) {
                bytes[dice.below(good.len() as u64) as usize] = dice.roll() as u8;
            }
            let contents = parse(&bytes).unwrap();
            assert!(records.starts_with(&contents.records));
            damaged += u32::from(contents.damaged);
        }
        assert!(damaged > 100);
    }
}
