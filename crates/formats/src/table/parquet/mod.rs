//! A Parquet file as the rows of an event table. Its cells get the same checks as those of CSV.

mod values;

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::panic::{self, AssertUnwindSafe};
use std::path::Path;
use std::sync::Once;

use arrow_array::RecordBatch;
use csv::ByteRecord;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};
use parquet::basic::Compression;

use super::cells::WAIT_COLUMNS;
use super::header::{Header, column_named};
use super::lines::Place;
use super::row::{self, Names, Rows};
use super::{Fault, Source};
use crate::ImportError;

pub(crate) const MAGIC: &[u8] = b"PAR1";
const BATCH_ROWS: usize = 1 << 15;
/// What a row counts for in the progress.
const ROW_BYTES: u64 = 64;

/// The library panics on some damaged pages.
fn unless_damaged<T>(read: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    thread_local!(static IS_READING: Cell<bool> = const { Cell::new(false) });
    static QUIETED: Once = Once::new();
    QUIETED.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if !IS_READING.get() {
                report(info);
            }
        }));
    });
    IS_READING.set(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(read));
    IS_READING.set(false);
    outcome.unwrap_or_else(|_| Err(io::Error::other("it is damaged; copy or save it again")))
}

pub(super) struct Batches<'a> {
    path: &'a Path,
    reader: ParquetRecordBatchReader,
    /// That of the next row. The header counts as the first.
    line: u64,
    pub likely_bytes: u64,
}

impl<'a> Batches<'a> {
    /// It reads only the table's own columns, so others may have any type.
    pub fn open(path: &'a Path) -> Result<(Self, Header), ImportError> {
        let open = || Ok(ParquetRecordBatchReaderBuilder::try_new(File::open(path)?)?);
        let builder = unless_damaged(open).map_err(ImportError::io(path))?;
        let fields = builder.schema().fields().clone();
        let (own, others): (Vec<_>, Vec<_>) =
            (0..).zip(&fields).partition(|(_, field)| column_named(field.name()).is_some());
        let names = own.iter().chain(&others).map(|(_, field)| field.name());
        let names =
            ByteRecord::from_iter(names.filter(|name| !WAIT_COLUMNS.contains(&name.as_str())));
        let mut header = Header::of_columns(&names).map_err(|fault| fault.of(path))?;
        header.width = own.len();
        let mask = ProjectionMask::roots(builder.parquet_schema(), own.iter().map(|own| own.0));
        let rows = u64::try_from(builder.metadata().file_metadata().num_rows()).unwrap_or(0);
        let build = || {
            own.iter().try_for_each(|(_, field)| values::check(field)).map_err(io::Error::other)?;
            let groups = builder.metadata().row_groups().iter();
            let mut chunks = groups.flat_map(|group| group.columns().iter().enumerate());
            let is_known = |codec| {
                matches!(
                    codec,
                    Compression::UNCOMPRESSED | Compression::SNAPPY | Compression::ZSTD(_)
                )
            };
            if chunks.any(|(at, chunk)| mask.leaf_included(at) && !is_known(chunk.compression())) {
                return Err(io::Error::other(
                    "its compression is not supported; save it with snappy",
                ));
            }
            Ok(builder.with_projection(mask).with_batch_size(BATCH_ROWS).build()?)
        };
        let reader = unless_damaged(build).map_err(ImportError::io(path))?;
        Ok((Self { path, reader, line: 2, likely_bytes: rows.saturating_mul(ROW_BYTES) }, header))
    }
}

impl Source for Batches<'_> {
    /// With the line of its first row.
    type Block = (RecordBatch, u64);

    fn blocks(&mut self, count: usize) -> Result<Vec<Self::Block>, ImportError> {
        let read =
            || self.reader.by_ref().take(count).map(|it| it.map_err(io::Error::other)).collect();
        let batches: Vec<RecordBatch> = unless_damaged(read).map_err(ImportError::io(self.path))?;
        let with_line = |batch: RecordBatch| {
            let line = self.line;
            self.line += batch.num_rows() as u64;
            (batch, line)
        };
        Ok(batches.into_iter().map(with_line).collect())
    }

    fn bytes((batch, _): &Self::Block) -> u64 {
        batch.num_rows() as u64 * ROW_BYTES
    }

    fn parse(
        (batch, first_line): &Self::Block,
        (header, names): (&Header, &Names),
        partial: bool,
    ) -> Result<Rows, Fault> {
        let fields = batch.schema_ref().fields().iter();
        let columns = Vec::from_iter(
            fields.zip(batch.columns()).map(|(field, array)| values::of(field, array)),
        );
        let (mut rows, mut cell) = (0..batch.num_rows(), Vec::new());
        let next = |cells: &mut ByteRecord| {
            for row in rows.by_ref() {
                let line = first_line + row as u64;
                cells.clear();
                for spell in &columns {
                    cell.clear();
                    spell(row, &mut cell).map_err(|cause| Fault { line, cause })?;
                    cells.push_field(&cell);
                }
                if !cells.as_slice().is_empty() {
                    return Ok(Some(Place { line, is_unended: false }));
                }
            }
            Ok(None)
        };
        row::parse(next, header, names, partial)
    }
}
