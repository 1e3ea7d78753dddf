//! The framing that all of an archive's files share: chunks of records of packed numbers.
//!
//! No length or count from a file is trusted further than the chunk that holds it.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::rc::Rc;

use crate::ImportError;

const END_OF_CHUNK: u8 = 0;
const END_OF_FILE: u8 = 2;
const CHUNK_START: [u8; 2] = [3, 0x42];
const CHUNK_HEADER_BYTES: usize = 18;

/// Why a file cannot be read further.
#[derive(Debug)]
pub(super) enum Damage {
    CutOff,
    Invalid(&'static str),
    Io(std::io::Error),
}

impl Damage {
    pub fn of(self, path: &Path, cure: &str) -> ImportError {
        let name = path.display();
        ImportError::Refused(match self {
            Self::CutOff => format!("{name} is cut off before its end mark. {cure}"),
            Self::Invalid(how) => format!("{name} is damaged: {how}. {cure}"),
            Self::Io(error) => return ImportError::io(path)(error),
        })
    }
}

/// The unread bytes of a record or chunk.
pub(super) struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    pub fn take(&mut self, count: usize) -> Result<&'a [u8], Damage> {
        self.0.split_off(..count).ok_or(Damage::CutOff)
    }

    #[inline(always)]
    pub fn byte(&mut self) -> Result<u8, Damage> {
        self.0.split_off_first().copied().ok_or(Damage::CutOff)
    }

    #[inline(always)]
    pub fn fixed(&mut self) -> Result<u64, Damage> {
        Ok(u64::from_le_bytes(self.take(8)?.try_into().expect("eight bytes were taken")))
    }

    /// A count of bytes and then that many. A count of 255 stands for "undefined", all ones.
    #[inline(always)]
    pub fn number(&mut self) -> Result<u64, Damage> {
        match self.byte()? {
            count @ 0..=8 => {
                let (wide, bytes) = (self.0.first_chunk(), self.take(count.into())?);
                if let Some(&wide) = wide {
                    let unused = u64::MAX.checked_shl(8 * u32::from(count)).unwrap_or(0);
                    return Ok(u64::from_le_bytes(wide) & !unused);
                }
                Ok(bytes.iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte)))
            }
            255 => Ok(u64::MAX),
            _ => Err(Damage::Invalid("a number has more than 8 bytes")),
        }
    }

    /// A 32-bit number, such as a reference to a definition.
    #[inline(always)]
    pub fn id(&mut self) -> Result<u32, Damage> {
        Ok(self.number()? as u32)
    }

    pub fn text(&mut self) -> Result<String, Damage> {
        let length = self.0.iter().position(|&byte| byte == 0).ok_or(Damage::CutOff)?;
        Ok(String::from_utf8_lossy(&self.take(length + 1)?[..length]).into_owned())
    }

    /// The body of a record that states its length. Later versions append fields to a body.
    #[inline(always)]
    pub fn body(&mut self) -> Result<Self, Damage> {
        let length = match self.byte()? {
            255 => usize::try_from(self.fixed()?).unwrap_or(usize::MAX),
            length => length.into(),
        };
        self.take(length).map(Self)
    }
}

/// A position in a file. A clone reads ahead without disturbing the original.
#[derive(Clone)]
pub(super) struct ChunkedFile {
    path: PathBuf,
    chunk_bytes: u64,
    chunk: Rc<Vec<u8>>,
    at: usize,
    /// How many more events the chunk's header promises. Definitions count as none.
    events_left: u64,
    /// Where the next chunk starts.
    pub read_bytes: u64,
}

impl ChunkedFile {
    pub fn new(path: PathBuf, chunk_bytes: u64) -> Self {
        let chunk = Rc::new(vec![END_OF_CHUNK]);
        Self { path, chunk_bytes, chunk, at: 0, events_left: 0, read_bytes: 0 }
    }

    /// Hands `decode` the next record's type and the bytes after it. `None` at the end mark.
    #[inline(always)]
    pub fn next<T>(
        &mut self,
        decode: impl FnOnce(u8, &mut Fields<'_>) -> Result<T, Damage>,
    ) -> Result<Option<T>, Damage> {
        loop {
            match self.chunk.get(self.at) {
                None | Some(&END_OF_CHUNK) => self.load()?,
                Some(&END_OF_FILE) => return Ok(None),
                Some(&kind) => {
                    let mut fields = Fields(&self.chunk[self.at + 1..]);
                    let value = decode(kind, &mut fields)?;
                    self.at = self.chunk.len() - fields.len();
                    self.events_left = self.events_left.saturating_sub(1);
                    return Ok(Some(value));
                }
            }
        }
    }

    /// Hands `decode` each record of a file of definitions.
    pub fn each_definition(
        mut self,
        mut decode: impl FnMut(u8, Fields<'_>) -> Result<(), Damage>,
    ) -> Result<(), Damage> {
        while self.next(|kind, fields| decode(kind, fields.body()?))?.is_some() {}
        Ok(())
    }

    #[cold]
    fn load(&mut self) -> Result<(), Damage> {
        // Bytes that a disk has lost read as zeros, and so as the padding that ends a chunk.
        let is_whole = self.chunk.len() as u64 == self.chunk_bytes;
        let is_padding = self.chunk[self.at..].iter().all(|&byte| byte == END_OF_CHUNK);
        if !is_padding || is_whole && self.events_left > 0 {
            return Err(Damage::Invalid("it has zeros in place of some records"));
        }
        self.at = 0;
        let mut chunk = Rc::try_unwrap(std::mem::take(&mut self.chunk)).unwrap_or_default();
        chunk.clear();
        let mut read = || {
            let mut file = File::open(&self.path)?;
            let left = file.metadata()?.len().saturating_sub(self.read_bytes);
            chunk.reserve(left.min(self.chunk_bytes) as usize);
            file.seek(SeekFrom::Start(self.read_bytes))?;
            file.take(self.chunk_bytes).read_to_end(&mut chunk)
        };
        self.read_bytes += read().map_err(Damage::Io)? as u64;
        if chunk.len() <= CHUNK_HEADER_BYTES {
            return Err(Damage::CutOff);
        }
        if !chunk.starts_with(&CHUNK_START) {
            return Err(Damage::Invalid("a chunk has no header"));
        }
        let mut numbers = Fields(&chunk[CHUNK_START.len()..]);
        let (first, last) = (numbers.fixed()?, numbers.fixed()?);
        self.events_left = if last == 0 { 0 } else { last.saturating_add(1).saturating_sub(first) };
        (self.chunk, self.at) = (Rc::new(chunk), CHUNK_HEADER_BYTES);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads two chunks of ten records of one byte, of which some are `lost`.
    fn read(lost: std::ops::Range<usize>) -> (usize, bool) {
        let chunk = |first: u64, end: u8| {
            let numbers = [first, first + 9].map(u64::to_le_bytes);
            [&CHUNK_START, numbers.as_flattened(), &[12; 10], &[end, 0, 0, 0]].concat()
        };
        let mut bytes = [chunk(1, END_OF_CHUNK), chunk(11, END_OF_FILE)].concat();
        bytes[CHUNK_HEADER_BYTES..][lost].fill(0);
        let saved = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&saved, &bytes).unwrap();
        let (mut file, mut count) = (ChunkedFile::new(saved.path().into(), 32), 0);
        loop {
            match file.next(|_, _| Ok(())) {
                Ok(Some(())) => count += 1,
                end => return (count, end.is_ok()),
            }
        }
    }

    #[test]
    fn zeros_within_a_chunk_or_up_to_its_end_are_damage() {
        assert_eq!([0..0, 3..5, 6..10].map(read), [(20, true), (3, false), (6, false)]);
    }
}
