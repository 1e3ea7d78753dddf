//! A Parquet file as the text of an event table, so that both get the same checks and give the same events.

use std::fs::File;
use std::io::{self, Read};

use parquet::basic::{Compression, ConvertedType};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::schema::types::ColumnDescPtr;

use super::cells::{self, WAIT_COLUMNS};
use super::header::column_named;

pub(crate) const MAGIC: &[u8] = b"PAR1";
const BATCH_ROWS: usize = 1 << 14;
const EXACT_IN_A_FLOAT: f64 = 1e15;

pub(super) struct Text {
    file: SerializedFileReader<File>,
    /// Those that are read, each with its place in the file.
    columns: Vec<(usize, ColumnDescPtr)>,
    next_group: usize,
    readers: Vec<ColumnReader>,
    pending: io::Cursor<Vec<u8>>,
}

/// One column's cells in a batch of rows.
#[derive(Default)]
struct Cells {
    text: Vec<u8>,
    ends: Vec<usize>,
}

impl Cells {
    fn read<T: DataType>(
        reader: &mut ColumnReaderImpl<T>,
        is_optional: bool,
        mut spell: impl FnMut(&T::T, &mut Vec<u8>),
    ) -> Result<Self> {
        let (mut levels, mut values, mut cells) = (Vec::new(), Vec::new(), Self::default());
        let (rows, ..) = reader.read_records(BATCH_ROWS, Some(&mut levels), None, &mut values)?;
        let mut values = values.iter();
        for row in 0..rows {
            if (!is_optional || levels.get(row) > Some(&0))
                && let Some(value) = values.next()
            {
                spell(value, &mut cells.text);
            }
            cells.ends.push(cells.text.len());
        }
        Ok(cells)
    }

    fn of(reader: &mut ColumnReader, column: &ColumnDescPtr) -> Result<Self> {
        let unit = unit_of(column);
        let whole = |number: i128, text: &mut Vec<u8>| {
            text.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
            text.extend_from_slice(unit.as_bytes());
        };
        // pandas keeps whole numbers with gaps as fractions, and may write a gap as NaN.
        fn fraction(number: f64, text: &mut Vec<u8>) {
            if number.abs() >= EXACT_IN_A_FLOAT {
                // This shows the table's reader that digits may be lost.
                text.extend(format!("{number:.1}").bytes());
            } else if !number.is_nan() {
                text.extend(number.to_string().bytes());
            }
        }
        let is_optional = column.max_def_level() > 0;
        let is_unsigned =
            matches!(column.converted_type(), ConvertedType::UINT_32 | ConvertedType::UINT_64);
        match reader {
            ColumnReader::Int32ColumnReader(reader) => {
                Self::read(reader, is_optional, |&number, text| {
                    whole(
                        if is_unsigned { number.cast_unsigned().into() } else { number.into() },
                        text,
                    );
                })
            }
            ColumnReader::Int64ColumnReader(reader) => {
                Self::read(reader, is_optional, |&number, text| {
                    whole(
                        if is_unsigned { number.cast_unsigned().into() } else { number.into() },
                        text,
                    );
                })
            }
            ColumnReader::FloatColumnReader(reader) => {
                Self::read(reader, is_optional, |&number, text| fraction(number.into(), text))
            }
            ColumnReader::DoubleColumnReader(reader) => {
                Self::read(reader, is_optional, |&number, text| fraction(number, text))
            }
            ColumnReader::ByteArrayColumnReader(reader) => {
                Self::read(reader, is_optional, |bytes, text| {
                    text.extend_from_slice(
                        cells::guard(&String::from_utf8_lossy(bytes.data())).as_bytes(),
                    );
                })
            }
            ColumnReader::BoolColumnReader(reader) => {
                Self::read(reader, is_optional, |holds, text| {
                    text.extend(holds.to_string().bytes())
                })
            }
            _ => Err(ParquetError::General(format!(
                "the column `{}` holds neither numbers nor text; leave it out",
                column.name()
            ))),
        }
    }

    fn get(&self, row: usize) -> &[u8] {
        &self.text[row.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[row]]
    }
}

/// What follows a column's stored digits, so that a time is in nanoseconds and a decimal has its scale.
fn unit_of(column: &ColumnDescPtr) -> String {
    match column.converted_type() {
        ConvertedType::TIMESTAMP_MILLIS | ConvertedType::TIME_MILLIS => "000000".into(),
        ConvertedType::TIMESTAMP_MICROS | ConvertedType::TIME_MICROS => "000".into(),
        ConvertedType::DECIMAL => format!("e-{}", column.type_scale()),
        _ => String::new(),
    }
}

/// Refuses a file that could be read only in part.
fn check(file: &SerializedFileReader<File>) -> io::Result<()> {
    for column in file.metadata().file_metadata().schema_descr().columns() {
        let path = column.path().parts();
        if (path.len() > 1 || column.max_rep_level() > 0) && column_named(&path[0]).is_some() {
            return Err(io::Error::other(format!(
                "the column `{}` is nested; give each row one number or text",
                path[0]
            )));
        }
    }
    let mut chunks = file.metadata().row_groups().iter().flat_map(|group| group.columns());
    let is_known = |codec| {
        matches!(codec, Compression::UNCOMPRESSED | Compression::SNAPPY | Compression::ZSTD(_))
    };
    match chunks.all(|chunk| is_known(chunk.compression())) {
        true => Ok(()),
        false => Err(io::Error::other("its compression is not supported; save it with snappy")),
    }
}

impl Text {
    pub fn new(file: File) -> io::Result<Self> {
        let file = SerializedFileReader::new(file)?;
        check(&file)?;
        let all = file.metadata().file_metadata().schema_descr().columns().iter().cloned();
        let is_read = |(_, column): &(usize, ColumnDescPtr)| {
            column.path().parts().len() == 1
                && column.max_rep_level() == 0
                && !WAIT_COLUMNS.contains(&column.name())
        };
        let columns = Vec::from_iter(all.enumerate().filter(is_read));
        let mut header = csv::Writer::from_writer(Vec::new());
        header.write_record(columns.iter().map(|(_, column)| column.name()))?;
        let pending = io::Cursor::new(header.into_inner().map_err(io::Error::other)?);
        Ok(Self { file, columns, next_group: 0, readers: Vec::new(), pending })
    }

    /// The next rows, or nothing after the last.
    fn next_batch(&mut self) -> io::Result<Vec<u8>> {
        loop {
            let each = self.readers.iter_mut().zip(&self.columns);
            let batch = each.map(|(reader, (_, column))| Cells::of(reader, column));
            let batch: Vec<Cells> = batch.collect::<Result<_>>()?;
            let rows = batch.first().map_or(0, |cells| cells.ends.len());
            if batch.iter().any(|cells| cells.ends.len() != rows) {
                return Err(io::Error::other("its columns differ in length, so it is damaged"));
            } else if rows > 0 {
                let mut text = csv::Writer::from_writer(Vec::new());
                (0..rows).try_for_each(|row| {
                    text.write_record(batch.iter().map(|cells| cells.get(row)))
                })?;
                return text.into_inner().map_err(io::Error::other);
            } else if self.next_group == self.file.num_row_groups() {
                return Ok(Vec::new());
            }
            let group = self.file.get_row_group(self.next_group)?;
            let readers = self.columns.iter().map(|&(place, _)| group.get_column_reader(place));
            self.readers = readers.collect::<Result<_>>()?;
            self.next_group += 1;
        }
    }

    /// About how long the text is.
    pub fn likely_bytes(&self) -> u64 {
        const ROW_BYTES: u64 = 64;
        u64::try_from(self.file.metadata().file_metadata().num_rows())
            .unwrap_or(0)
            .saturating_mul(ROW_BYTES)
    }
}

impl Read for Text {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.pending.position() == self.pending.get_ref().len() as u64 {
            self.pending = io::Cursor::new(self.next_batch()?);
        }
        self.pending.read(buffer)
    }
}
