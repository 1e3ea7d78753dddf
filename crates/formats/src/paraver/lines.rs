//! Reads a trace's text, and turns its lines into numbers.

use std::io::{BufRead, ErrorKind, Read};

use ripplecast_trace::words::shorten;

use crate::table::Fault;
use crate::table::number::plain_digits;

/// Holds the header of a million ranks.
const MAX_LINE_BYTES: u64 = 64 << 20;
const BATCH_FIELDS: usize = 1 << 17;

pub(super) struct Lines<'a> {
    text: Box<dyn BufRead + Send + 'a>,
    pub line: Vec<u8>,
    pub number: u64,
    /// Whether the text ended within a line, or within its compressed stream.
    pub is_cut_off: bool,
    /// Whether a comment says that the cutter made this trace.
    pub names_cutter: bool,
}

/// Consecutive records, and what is wrong with the line after them.
#[derive(Default)]
pub(super) struct Batch {
    /// Each one's line, kind and count of fields.
    records: Vec<(u64, u8, usize)>,
    fields: Vec<u64>,
    pub fault: Option<Fault>,
}

impl Batch {
    pub fn records(&self) -> impl Iterator<Item = (u64, u8, &[u64])> {
        let mut rest = &self.fields[..];
        self.records.iter().map(move |&(line, kind, count)| {
            (line, kind, rest.split_off(..count).expect("its fields were added with it"))
        })
    }
}

impl<'a> Lines<'a> {
    pub fn new(text: Box<dyn BufRead + Send + 'a>) -> Self {
        Self { text, line: Vec::new(), number: 0, is_cut_off: false, names_cutter: false }
    }

    pub fn advance(&mut self) -> Result<bool, String> {
        self.line.clear();
        self.number += 1;
        match self.text.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut self.line) {
            Ok(_) if self.line.ends_with(b"\n") => return Ok(true),
            Ok(bytes) if bytes as u64 == MAX_LINE_BYTES => {
                return Err("the line is longer than the limit of 64 MiB".into());
            }
            Ok(bytes) => self.is_cut_off = bytes > 0,
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => self.is_cut_off = true,
            Err(error) => return Err(format!("{error}; copy the file again")),
        }
        Ok(false)
    }

    /// Hands `take` all further records, until it refuses one batch or a line is at fault.
    pub fn read_batches(&mut self, mut take: impl FnMut(Batch) -> bool) {
        loop {
            let mut batch = Batch::default();
            let goes_on = self.fill(&mut batch).unwrap_or_else(|cause| {
                batch.fault = Some(Fault { line: self.number, cause });
                false
            });
            if !take(batch) || !goes_on {
                return;
            }
        }
    }

    /// Says whether the text goes on.
    fn fill(&mut self, batch: &mut Batch) -> Result<bool, String> {
        while batch.fields.len() < BATCH_FIELDS {
            if !self.advance()? {
                return Ok(false);
            }
            match self.line.trim_ascii() {
                text @ ([] | [b'#', ..]) => {
                    self.names_cutter |= text.split(|&byte| byte == b':').any(|it| it == b"CUTTER");
                }
                [kind, b':', rest @ ..] => {
                    let before = batch.fields.len();
                    for field in rest.split(|&byte| byte == b':') {
                        batch.fields.push(number(field)?);
                    }
                    batch.records.push((self.number, *kind, batch.fields.len() - before));
                }
                _ => return Err("this is no record; the file is damaged".into()),
            }
        }
        Ok(true)
    }
}

/// A negative number wraps.
fn number(field: &[u8]) -> Result<u64, String> {
    let other = || {
        let text = str::from_utf8(field).ok()?;
        text.parse().ok().or_else(|| text.parse().ok().map(i64::cast_unsigned))
    };
    let number = plain_digits(field).or_else(other);
    number.ok_or_else(|| format!("{:?} is not a number", shorten(&String::from_utf8_lossy(field))))
}
