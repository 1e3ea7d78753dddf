//! The event table's columns and each call's waiting as Parquet, one row group at a time.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Compression, Encoding};
use parquet::column::writer::{ColumnCloseResult, get_column_writer, get_typed_column_writer};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesPtr};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::ColumnDescPtr;
use rayon::prelude::*;
use ripplecast_trace::{RankId, Step};

use super::Output;
use super::page_checksums::ChecksummedPages;
use super::table::{self, Group, Kind, Row};
use crate::table::cells::{COLUMNS, Column, WAIT_COLUMNS};

const TEXTS: [Column; 4] = [Column::Node, Column::Op, Column::Region, Column::Request];
/// So many values go to the library at once.
const BATCH_ROWS: usize = 4096;

type Chunk = Result<(Bytes, ColumnCloseResult), ParquetError>;

pub(super) struct Encoder(SerializedFileWriter<BufWriter<Output>>);

impl Encoder {
    pub fn new(out: BufWriter<Output>) -> io::Result<Self> {
        let is_text = |column| TEXTS.iter().any(|&text| text as usize == column);
        let field = |(column, name): (usize, &&str)| match is_text(column) {
            true => format!("optional binary {name} (STRING);"),
            false if column == Column::Comm as usize => {
                format!("optional int64 {name} (INTEGER(64,false));")
            }
            false => format!("optional int64 {name};"),
        };
        let fields: String = COLUMNS.iter().chain(&WAIT_COLUMNS).enumerate().map(field).collect();
        let schema = parse_message_type(&format!("message event {{ {fields} }}"))?;
        let mut properties = WriterProperties::builder().set_compression(Compression::SNAPPY);
        for time in ["start_ns", "end_ns"] {
            properties = properties
                .set_column_dictionary_enabled(time.into(), false)
                .set_column_encoding(time.into(), Encoding::DELTA_BINARY_PACKED);
        }
        // Every group has all of these texts, so their bounds would let no reader skip one.
        for text in [Column::Op, Column::Region, Column::Request] {
            let name = COLUMNS[text as usize].into();
            properties = properties.set_column_statistics_enabled(name, EnabledStatistics::None);
        }
        Ok(Self(SerializedFileWriter::new(out, Arc::new(schema), Arc::new(properties.build()))?))
    }
}

impl table::Encoder for Encoder {
    const GROUP_ROWS: usize = 1 << 18;

    fn write(&mut self, group: &Group) -> io::Result<()> {
        let (columns, properties) = (self.0.schema_descr().columns(), self.0.properties());
        let encode = |column: &ColumnDescPtr| ColumnOf { group, column, properties }.encode();
        let chunks: Vec<Chunk> = columns.par_iter().with_max_len(1).map(encode).collect();
        let mut out = self.0.next_row_group()?;
        for chunk in chunks {
            let (bytes, closed) = chunk?;
            out.append_column(&bytes, closed)?;
        }
        Ok(out.close().map(drop)?)
    }

    fn finish(self) -> io::Result<()> {
        self.0.into_inner()?.flush()
    }
}

struct ColumnOf<'a> {
    group: &'a Group,
    column: &'a ColumnDescPtr,
    properties: &'a WriterPropertiesPtr,
}

impl<'a> ColumnOf<'a> {
    fn encode(&self) -> Chunk {
        let group = self.group;
        match self.column.name() {
            "rank" => self.numbers_of_kinds(|kind| Some(kind.rank.0.into())),
            "node" => self.texts(|kind| group.text(&kind.node)),
            "step" => self.numbers(|row| (row.step != Step::NONE).then_some(row.step.0.into())),
            "op" => self.texts(|kind| kind.op.word()),
            "region" => self.texts(|kind| group.text(&kind.region)),
            "start_ns" => self.numbers(|row| Some(row.start.0)),
            "end_ns" => self.numbers(|row| Some(row.end.0)),
            "peer" => self.numbers_of_kinds(|kind| kind.envelope.peer.map(i64::from)),
            "tag" => self.numbers_of_kinds(|kind| kind.envelope.tag.map(i64::from)),
            "comm" => self.numbers_of_kinds(|kind| kind.envelope.comm.map(u64::cast_signed)),
            "bytes" => self.numbers_of_kinds(|kind| kind.envelope.bytes.map(u64::cast_signed)),
            "request" => self.texts(|kind| group.text(&kind.request)),
            "waited_ns" => self.numbers(|row| Some(row.waited.0)),
            "waited_for" => {
                self.numbers(|row| (row.awaited != RankId::NONE).then_some(row.awaited.0.into()))
            }
            other => unreachable!("the table has no column {other}"),
        }
    }

    fn numbers(&self, value: impl Fn(&Row) -> Option<i64>) -> Chunk {
        self.values::<Int64Type>(value)
    }

    fn numbers_of_kinds(&self, value: impl Fn(&Kind) -> Option<i64>) -> Chunk {
        self.numbers(|row| value(&self.group.kinds[row.kind as usize]))
    }

    fn texts(&self, text: impl Fn(&'a Kind) -> &'a str) -> Chunk {
        let value = |kind| Some(text(kind)).filter(|text| !text.is_empty()).map(ByteArray::from);
        let values = Vec::from_iter(self.group.kinds.iter().map(value));
        self.values::<ByteArrayType>(|row| values[row.kind as usize].clone())
    }

    fn values<T: DataType>(&self, value: impl Fn(&Row) -> Option<T::T>) -> Chunk {
        let mut bytes = Vec::new();
        let pages = Box::new(ChecksummedPages(&mut bytes));
        let writer = get_column_writer(self.column.clone(), self.properties.clone(), pages);
        let mut writer = get_typed_column_writer::<T>(writer);
        let (mut values, mut present) = (Vec::new(), Vec::new());
        for rows in self.group.rows.chunks(BATCH_ROWS) {
            values.clear();
            present.clear();
            for value in rows.iter().map(&value) {
                present.push(i16::from(value.is_some()));
                values.extend(value);
            }
            writer.write_batch(&values, Some(&present), None)?;
        }
        let closed = writer.close()?;
        Ok((bytes.into(), closed))
    }
}
