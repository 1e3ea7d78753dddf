//! Finds a table's header below any title, and from it the separator and the order of columns.

use csv::{ByteRecord, ReaderBuilder};
use ripplecast_trace::words::shorten;

use super::Fault;
use super::cells::{COLUMNS, Column};
use super::lines::{Block, lines};
use super::number::{self, Meaning, Style};

const SEPARATORS: [u8; 4] = *b",;\t|";
const REQUIRED: [Column; 4] = [Column::Rank, Column::Op, Column::Start, Column::End];
/// How far down the header may be.
const MAX_TITLE_LINES: usize = 200;

pub(super) struct Header {
    pub separator: u8,
    /// Where each of [`COLUMNS`] is in a row. A column that is absent is past any row's end.
    pub places: [usize; COLUMNS.len()],
    pub width: usize,
    /// The names of other columns.
    pub ignored: Vec<String>,
    /// Whether the first column holds free text, which may start with a `#`.
    pub starts_with_text: bool,
}

impl Header {
    /// Reads the header, and leaves only the rows below it in `block`.
    pub fn take_from(block: &mut Block) -> Result<Self, Fault> {
        let (mut end, mut best) = (0, (0, 1, [usize::MAX; COLUMNS.len()]));
        let titles: Vec<&[u8]> = lines(&block.text).take(MAX_TITLE_LINES).collect();
        for (line, text) in (1..).zip(titles) {
            end += text.len();
            for separator in SEPARATORS {
                let (header, twice) = Self::parse(text, separator);
                if !REQUIRED.iter().all(|&column| header.has(column)) {
                    let known = header.places.iter().filter(|&&place| place != usize::MAX).count();
                    best = if known > best.0 { (known, line, header.places) } else { best };
                    continue;
                }
                if let Some(name) = twice {
                    return Err(Fault { line, cause: repeating(name) });
                }
                let is_row = |text: &[u8]| header.fits(text) && !text.starts_with(b"#");
                if let Some(above) = lines(&block.text[..end]).position(is_row) {
                    let cause =
                        format!("this row is above the header of line {line}; move the header up");
                    return Err(Fault { line: above as u64 + 1, cause });
                }
                block.first_line = line + 1;
                block.text.drain(..end);
                return Ok(header);
            }
        }
        let (known, line, places) = best;
        let cause = match known {
            ..2 => format!(
                "there is no header. An event table is CSV that starts with {}",
                COLUMNS.join(",")
            ),
            _ => lacking(&places),
        };
        Err(Fault { line, cause })
    }

    /// Of a file that names its columns apart from its rows.
    pub fn of_columns(names: &ByteRecord) -> Result<Self, Fault> {
        let cause = match Self::of(names, b',') {
            (_, Some(name)) => repeating(name),
            (header, _) if REQUIRED.iter().all(|&column| header.has(column)) => return Ok(header),
            (header, _) => lacking(&header.places),
        };
        Err(Fault { line: 1, cause })
    }

    /// The line as a header, and a column that it names twice.
    fn parse(line: &[u8], separator: u8) -> (Self, Option<&'static str>) {
        let mut cells = ByteRecord::new();
        // A line that does not parse leaves no cells, and so is no header.
        _ = reader(separator).from_reader(line).read_byte_record(&mut cells);
        Self::of(&cells, separator)
    }

    fn of(cells: &ByteRecord, separator: u8) -> (Self, Option<&'static str>) {
        let (places, width) = ([usize::MAX; COLUMNS.len()], cells.len());
        let first = String::from_utf8_lossy(cells.get(0).unwrap_or_default());
        // A data frame's index has no name.
        let starts_with_text = match column_named(&first) {
            Some(column) => column == Column::Region as usize,
            None => !first.trim().is_empty(),
        };
        let mut header = Self { separator, places, width, ignored: vec![], starts_with_text };
        let mut twice = None;
        for (place, cell) in cells.iter().enumerate() {
            let name = String::from_utf8_lossy(cell);
            match column_named(&name) {
                Some(column) if header.places[column] != usize::MAX => {
                    twice = Some(COLUMNS[column])
                }
                Some(column) => header.places[column] = place,
                None if name.trim().is_empty() || header.ignored.len() == 8 => {}
                None => header.ignored.push(shorten(name.trim()).to_owned()),
            }
        }
        (header, twice)
    }

    pub fn has(&self, column: Column) -> bool {
        self.places[column as usize] != usize::MAX
    }

    pub fn style(&self, meaning: Meaning) -> Style {
        Style { decimal_point: self.separator == b',', meaning }
    }

    /// Whether the cells of the rank and the times all start as numbers do.
    pub fn is_numbered<'a>(&self, cell_at: impl Fn(usize) -> Option<&'a [u8]>) -> bool {
        [Column::Rank, Column::Start, Column::End]
            .iter()
            .all(|&column| cell_at(self.places[column as usize]).is_some_and(number::starts_as_one))
    }

    /// Whether a line looks like a row, whatever its quotes.
    pub fn fits(&self, line: &[u8]) -> bool {
        self.is_numbered(|place| line.split(|&byte| byte == self.separator).nth(place))
            || self.is_numbered(|place| self.cells_around_stray_quotes(line).nth(place))
    }

    /// A quote keeps separators in its cell only if another closes it at the end of a cell.
    fn cells_around_stray_quotes<'a>(&self, line: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        let (separator, mut rest) = (self.separator, Some(line.trim_ascii_end()));
        std::iter::from_fn(move || {
            let text = rest.take()?;
            let from = closing_quote(text)
                .filter(|&at| text.get(at + 1).is_none_or(|&it| it == separator));
            let from = from.unwrap_or(0);
            let Some(end) = memchr::memchr(separator, &text[from..]) else { return Some(text) };
            rest = Some(&text[from + end + 1..]);
            Some(&text[..from + end])
        })
    }

    /// Whether `cells` are this header again. Another header is an error.
    /// After a `#`, they are a header only if they are more than some names in a sentence.
    pub fn is_repeated_by(&self, cells: &ByteRecord, is_marked: bool) -> Result<bool, String> {
        let (other, _) = Self::of(cells, self.separator);
        let names = cells.iter().filter(|cell| !cell.trim_ascii().is_empty()).count();
        let is_whole = other.has(Column::Rank) && other.has(Column::Op) || names + 1 >= self.width;
        if is_marked && !(is_whole && names >= REQUIRED.len()) {
            return Ok(false);
        }
        let required = REQUIRED.iter().filter(|&&column| other.has(column)).count();
        if required > 1 && other.places != self.places {
            return Err("this header has other columns than the first, or has them in another \
                order; give all joined files the same header"
                .to_owned());
        }
        Ok(required > 1)
    }
}

fn lacking(places: &[usize; COLUMNS.len()]) -> String {
    let missing = REQUIRED.iter().filter(|&&column| places[column as usize] == usize::MAX);
    let missing = Vec::from_iter(missing.map(|&column| COLUMNS[column as usize])).join("`, `");
    format!("the header has no column `{missing}`. The columns are {}", COLUMNS.join(","))
}

fn repeating(name: &str) -> String {
    format!("the header has the column `{name}` twice; remove one")
}

/// Where the quote that `text` starts with is closed. Two quotes in a row stand for one.
fn closing_quote(text: &[u8]) -> Option<usize> {
    let mut quotes = memchr::memchr_iter(b'"', text);
    quotes.next().filter(|&first| first == 0)?;
    while let Some(at) = quotes.next() {
        if text.get(at + 1) != Some(&b'"') {
            return Some(at);
        }
        quotes.next();
    }
    None
}

/// The column with this name, whatever its case, spaces and punctuation.
pub(super) fn column_named(name: &str) -> Option<usize> {
    let letters = |name: &str| -> String {
        name.chars().filter(|c| c.is_alphanumeric()).map(|c| c.to_ascii_lowercase()).collect()
    };
    let name = match letters(shorten(name)) {
        name if name == "communicator" => "comm".to_owned(),
        name => name,
    };
    COLUMNS.iter().position(|column| letters(column) == name)
}

pub(super) fn reader(separator: u8) -> ReaderBuilder {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(separator).has_headers(false).flexible(true);
    builder
}
