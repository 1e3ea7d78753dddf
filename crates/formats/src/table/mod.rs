//! The event table: CSV or Parquet with one row per call or compute block.
//!
//! It is read once, in blocks that are parsed side by side, and its rows are put aside by
//! rank. So memory is bounded however ranks interleave, the chunks do not depend on how they do,
//! and the whole table is checked before any of it is sent.

pub mod after_gap;
mod arrivals;
pub(crate) mod cells;
mod excerpt;
mod file_polls;
mod header;
mod lines;
mod mentions;
pub(crate) mod number;
pub(crate) mod parquet;
mod probes;
mod rank;
pub(crate) mod row;
mod sizes;
pub(crate) mod spill;
mod unit;
mod visits;

use std::fs::File;
use std::io::Read;
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;
use rayon::prelude::*;

use self::header::Header;
use self::lines::{Block, Records, last_row_end, lines};
use self::row::{Names, Rows};
use self::spill::Spill;
use self::unit::Lengths;
use crate::import::{Job, refuse};
use crate::{ImportError, Imported};

const BLOCK_BYTES: usize = 4 << 20;
/// Holds the largest event of a chunk, as an export spells it.
const MAX_ROW_BYTES: usize = 64 << 20;
const MAX_BLOCKS_AT_ONCE: usize = 32;

/// What is wrong with a line.
#[derive(Debug)]
pub(crate) struct Fault {
    pub line: u64,
    pub cause: String,
}

impl Fault {
    pub fn of(self, path: &Path) -> ImportError {
        ImportError::Refused(format!("{}, line {}: {}", path.display(), self.line, self.cause))
    }
}

/// A table whose rows have been parsed and put aside.
pub(crate) struct Table<'a> {
    pub path: &'a Path,
    /// What its rows were read from.
    format: &'static str,
    pub has_regions: bool,
    /// For the health report, beside what its rows count.
    pub counters: Vec<(String, u64)>,
    pub names: Names,
    pub spill: Spill,
    /// Whether a last row that was cut off has been left out.
    pub cut_off: bool,
    /// Whether a row says that calls before the table have their other side in it.
    is_continued: bool,
    /// How many calls overlapped on several threads, if a row says so.
    overlaps: u64,
    /// Reading the text counts as the first half of the progress, and sending it as the second.
    bytes: u64,
    pub rows: u64,
    lengths: Lengths,
}

impl<'a> Table<'a> {
    pub fn new(path: &'a Path, format: &'static str, bytes: u64) -> Self {
        let (has_regions, counters, names, spill) = Default::default();
        let (cut_off, is_continued, overlaps, rows, lengths) = Default::default();
        Self {
            path,
            format,
            has_regions,
            counters,
            names,
            spill,
            cut_off,
            is_continued,
            overlaps,
            bytes,
            rows,
            lengths,
        }
    }

    /// Checks its rows against each other, and writes them as events.
    pub fn send(&self, job: &Job<'_>) -> Result<Imported, ImportError> {
        rank::convert(self, job)
    }
}

pub(crate) fn import(path: &Path, job: &Job<'_>) -> Result<Imported, ImportError> {
    let file = File::open(path).map_err(ImportError::io(path))?;
    let bytes = file.metadata().map_err(ImportError::io(path))?.len();
    let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file);
    let mut blocks = Blocks { path, text, first: None, rest: Vec::new(), line: 1 };
    let Some(mut first) = blocks.next()? else {
        refuse!("{} is empty; an event table starts with a header", path.display());
    };
    let header = Header::take_from(&mut first).map_err(|fault| fault.of(path))?;
    blocks.first = Some(first);
    import_rows(path, (blocks, header), bytes, job)
}

pub(crate) fn import_parquet(path: &Path, job: &Job<'_>) -> Result<Imported, ImportError> {
    let (batches, header) = parquet::Batches::open(path)?;
    let bytes = batches.likely_bytes;
    import_rows(path, (batches, header), bytes, job)
}

/// A file's rows, in blocks that are parsed side by side.
trait Source {
    type Block: Sync;

    /// About so many, or none after the last.
    fn blocks(&mut self, count: usize) -> Result<Vec<Self::Block>, ImportError>;
    fn bytes(block: &Self::Block) -> u64;
    fn parse(block: &Self::Block, by: (&Header, &Names), partial: bool) -> Result<Rows, Fault>;
}

fn import_rows(
    path: &Path,
    rows: (impl Source, Header),
    bytes: u64,
    job: &Job<'_>,
) -> Result<Imported, ImportError> {
    let table = read(path, rows, bytes, job)?;
    if table.rows == 0 {
        refuse!("{} has a header and no rows", path.display());
    }
    table.lengths.check().map_err(|fault| fault.of(path))?;
    table.send(job)
}

fn read<'a, S: Source>(
    path: &'a Path,
    (mut source, header): (S, Header),
    bytes: u64,
    job: &Job<'_>,
) -> Result<Table<'a>, ImportError> {
    let mut table = Table::new(path, ripplecast_trace::TraceHeader::TABLE, bytes);
    table.has_regions = header.has(cells::Column::Region);
    table
        .counters
        .extend(header.ignored.iter().map(|name| (format!("column {name:?} ignored"), 1)));

    let at_once = rayon::current_num_threads().min(MAX_BLOCKS_AT_ONCE);
    let mut batch = source.blocks(1)?;
    while !batch.is_empty() {
        let parse = |block| S::parse(block, (&header, &table.names), job.options.partial);
        let (mut parsed, mut next) = (Vec::new(), Ok(Vec::new()));
        rayon::in_place_scope(|scope| {
            scope.spawn(|_| parsed = batch.par_iter().map(parse).collect());
            next = source.blocks(at_once);
        });
        for (rows, block) in parsed.into_iter().zip(&batch) {
            let rows = rows.map_err(|fault| fault.of(path))?;
            table.rows += rows.count;
            table.lengths.append(rows.lengths);
            table.cut_off |= rows.cut_off;
            table.is_continued |= rows.is_continued;
            table.overlaps = table.overlaps.max(rows.overlaps);
            table.spill.append(rows.bins)?;
            job.advance(S::bytes(block) / 2, bytes);
        }
        batch = next?;
    }
    Ok(table)
}

/// Cuts text into blocks of whole rows.
struct Blocks<'a, R> {
    path: &'a Path,
    text: R,
    /// The block that had the header, until it is taken.
    first: Option<Block>,
    rest: Vec<u8>,
    line: u64,
}

impl<R: Read> Source for Blocks<'_, R> {
    type Block = Block;

    fn blocks(&mut self, count: usize) -> Result<Vec<Block>, ImportError> {
        if let Some(first) = self.first.take() {
            return Ok(vec![first]);
        }
        let (mut batch, mut bytes) = (Vec::new(), count * BLOCK_BYTES);
        while bytes > 0
            && let Some(block) = self.next()?
        {
            bytes = bytes.saturating_sub(block.text.len().max(BLOCK_BYTES));
            batch.push(block);
        }
        Ok(batch)
    }

    fn bytes(block: &Block) -> u64 {
        block.text.len() as u64
    }

    fn parse(
        block: &Block,
        (header, names): (&Header, &Names),
        partial: bool,
    ) -> Result<Rows, Fault> {
        let mut records = Records::new(block, header);
        row::parse(|cells| records.next(cells), header, names, partial)
    }
}

impl<R: Read> Blocks<'_, R> {
    fn next(&mut self) -> Result<Option<Block>, ImportError> {
        let mut text = std::mem::take(&mut self.rest);
        loop {
            let room = BLOCK_BYTES - text.len() % BLOCK_BYTES;
            text.reserve_exact(room);
            let read = self.text.by_ref().take(room as u64).read_to_end(&mut text);
            if read.map_err(ImportError::io(self.path))? < room {
                break;
            }
            if let Some(end) = last_row_end(&text) {
                self.rest = text.split_off(end + 1);
                break;
            }
            if text.len() >= MAX_ROW_BYTES {
                let cause = "the line is longer than the limit of 64 MiB; is this a table?".into();
                return Err(Fault { line: self.line, cause }.of(self.path));
            }
        }
        let first_line = self.line;
        self.line += lines(&text).count() as u64;
        Ok((!text.is_empty()).then_some(Block { text, first_line }))
    }
}
