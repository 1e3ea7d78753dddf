//! Cuts a block of text into records, and tells the rows among them from comments and headers.
//!
//! No line is dropped, or taken for a part of another, unless it cannot be a row of its own.

use std::io::{Cursor, SeekFrom};

use csv::{ByteRecord, Position, Reader};

use super::Fault;
use super::header::{self, Header};
use super::number;

/// Whole rows of text.
pub(super) struct Block {
    pub text: Vec<u8>,
    pub first_line: u64,
}

/// Whether a cell has the form of a spreadsheet's error in any language: `#N/A`, `#WERT!`, `####`.
fn may_be_sheet_error(cell: &[u8]) -> bool {
    let word = String::from_utf8_lossy(&cell[1..]);
    let is_plain = |letter: char| letter.is_lowercase() || letter.is_whitespace();
    !word.is_empty() && !word.contains(is_plain) && !number::starts_as_one(word.as_bytes())
}

fn is_break(byte: &u8) -> bool {
    matches!(byte, b'\n' | b'\r')
}

/// Where the first line of `text` ends, and where the next one starts.
fn line_end(text: &[u8]) -> Option<(usize, usize)> {
    let end = memchr::memchr2(b'\n', b'\r', text)?;
    Some((end, end + 1 + usize::from(text[end..].starts_with(b"\r\n"))))
}

/// Each line with its ending, which is LF, CR or both.
pub(super) fn lines(mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let next = line_end(text).map_or(text.len(), |(_, next)| next);
        text.split_off(..next).filter(|line| !line.is_empty())
    })
}

/// The last line break outside quotes, or if a stray quote hides them all, the very last.
pub(super) fn last_row_end(text: &[u8]) -> Option<usize> {
    // Its LF may follow.
    let text = text.strip_suffix(b"\r").unwrap_or(text);
    let (mut before, mut from) = (quotes(text), text.len());
    let mut breaks = memchr::memrchr2_iter(b'\n', b'\r', text);
    let outside = breaks.find(|&at| {
        before -= quotes(&text[at..from]);
        from = at;
        before % 2 == 0
    });
    outside.or(memchr::memrchr2(b'\n', b'\r', text))
}

fn quotes(text: &[u8]) -> usize {
    memchr::memchr_iter(b'"', text).count()
}

/// Where a row stands.
pub(super) struct Place {
    pub line: u64,
    /// Whether the text ends in it, with no line break.
    pub is_unended: bool,
}

pub(super) struct Records<'a> {
    text: &'a [u8],
    header: &'a Header,
    reader: Reader<Cursor<&'a [u8]>>,
    /// The line that starts at the byte `counted`.
    line: u64,
    counted: usize,
}

impl<'a> Records<'a> {
    pub fn new(block: &'a Block, header: &'a Header) -> Self {
        let reader = header::reader(header.separator).from_reader(Cursor::new(&block.text[..]));
        Self { text: &block.text, header, reader, line: block.first_line, counted: 0 }
    }

    /// Reads the next row into `cells`.
    pub fn next(&mut self, cells: &mut ByteRecord) -> Result<Option<Place>, Fault> {
        while self.reader.read_byte_record(cells).expect("flexible rows in memory always parse") {
            let before = cells.position().expect("it is set").byte() as usize;
            let start = before + self.text[before..].iter().take_while(|it| is_break(it)).count();
            let end = self.reader.position().byte() as usize;
            self.line += lines(&self.text[self.counted..start]).count() as u64;
            self.counted = start;
            let (line, text) = (self.line, &self.text[start..end]);
            let first_end = line_end(text).map_or(text.len(), |(end, _)| end);
            let spans_lines = memchr::memchr2(b'\n', b'\r', cells.as_slice()).is_some();
            let is_marked = text.trim_ascii_start().starts_with(b"#");
            if spans_lines && is_marked {
                // A quote in a comment opens nothing.
                self.go_to(start + first_end);
            } else if spans_lines && self.has_open_quote(text) {
                let cause = "a quote is not closed on this line, and takes in the lines below it; \
                    close or remove it";
                return Err(Fault { line, cause: cause.to_owned() });
            } else if self.is_row(cells, is_marked).map_err(|cause| Fault { line, cause })? {
                let is_unended = end == self.text.len() && !text.last().is_some_and(is_break);
                return Ok(Some(Place { line, is_unended }));
            }
        }
        Ok(None)
    }

    fn go_to(&mut self, byte: usize) {
        let mut position = Position::new();
        position.set_byte(byte as u64);
        let moved = self.reader.seek_raw(SeekFrom::Start(byte as u64), position);
        moved.expect("text in memory can be read from anywhere");
    }

    /// Whether a record of several lines is several rows, or has a quote that nothing closes.
    fn has_open_quote(&self, text: &[u8]) -> bool {
        quotes(text) % 2 == 1 || lines(text).filter(|line| self.header.fits(line)).nth(1).is_some()
    }

    /// False if the record is blank, a comment, or the header of a file joined to the first.
    /// `is_marked` if it starts with a `#` outside quotes.
    fn is_row(&self, cells: &ByteRecord, is_marked: bool) -> Result<bool, String> {
        let is_numbered = self.header.is_numbered(|place| cells.get(place));
        if is_numbered && !is_marked {
            return Ok(true);
        }
        let is_blank = |cell: &[u8]| number::is_missing(cell.trim_ascii());
        if cells.iter().all(is_blank) || self.header.is_repeated_by(cells, is_marked)? {
            return Ok(false);
        }
        let (first, is_short) = (cells[0].trim_ascii(), cells.len() < self.header.width);
        let is_alone = is_short || cells.iter().skip(1).all(is_blank);
        if !is_marked {
            // A spreadsheet puts a comment in quotes if it holds the separator.
            return Ok(!(first.starts_with(b"#") && is_alone));
        }
        let may_be_error = first.starts_with(b"#") && may_be_sheet_error(first);
        let is_error = first == b"#N/A" || first.ends_with(b"!") || first.ends_with(b"?");
        if may_be_error && if is_numbered { is_error } else { !is_alone } {
            return Ok(true);
        }
        if is_numbered && (may_be_error || self.header.starts_with_text) {
            return Err(
                "the row starts with `#`, and may be a comment or hold a text that starts \
                so; remove the row, or put its first cell in quotes"
                    .to_owned(),
            );
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows(text: &str) -> Result<usize, Fault> {
        let mut block = Block { text: text.into(), first_line: 1 };
        let header = Header::take_from(&mut block)?;
        let (mut records, mut cells) = (Records::new(&block, &header), ByteRecord::new());
        std::iter::from_fn(|| records.next(&mut cells).transpose())
            .try_fold(0, |n, it| it.map(|_| n + 1))
    }

    #[test]
    fn a_row_that_starts_with_a_spreadsheets_error_is_no_comment_in_any_language() {
        for error in ["#WERT!", "#NV", "#¡VALOR!", "#ЗНАЧ!", "#SPILL!", "#DIV/0!", "####"] {
            for header in ["rank;step;op;start_ns;end_ns", "step;rank;op;start_ns;end_ns"] {
                let read =
                    rows(&format!("{header}\n{error};0;compute;0;9\n#TODO\n#0;0;compute;0;9"));
                assert!(matches!(read, Ok(1) | Err(Fault { line: 2, .. })), "{error}: {read:?}");
            }
        }
    }
}
