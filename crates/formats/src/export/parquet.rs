//! The event table's columns and each call's waiting as Parquet, one row group at a time.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use parquet::basic::{Compression, Encoding};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;
use ripplecast_trace::{Event, Nanos, RankId, Step};
use rustc_hash::FxHashMap;

use super::{Context, Output, TimelineWriter};
use crate::table::cells::{self, COLUMNS, Column, Envelope, WAIT_COLUMNS};

const GROUP_ROWS: usize = 1 << 18;
const TEXTS: [Column; 4] = [Column::Node, Column::Op, Column::Region, Column::Request];

/// One column of the open row group. A text is held as its index.
#[derive(Default)]
struct Values {
    present: Vec<i16>,
    values: Vec<i64>,
}

pub(super) struct Writer {
    context: Context,
    out: SerializedFileWriter<BufWriter<Output>>,
    columns: [Values; COLUMNS.len() + WAIT_COLUMNS.len()],
    texts: Vec<ByteArray>,
    text_index: FxHashMap<String, i64>,
    rank: RankId,
    node: String,
    request: String,
    /// Of the next event.
    wait: Option<(Nanos, RankId)>,
}

fn is_text(column: usize) -> bool {
    TEXTS.iter().any(|&text| text as usize == column)
}

impl Writer {
    pub fn new(context: Context, out: BufWriter<Output>) -> io::Result<Self> {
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
        let out = SerializedFileWriter::new(out, Arc::new(schema), Arc::new(properties.build()))?;
        let (columns, texts, text_index, rank, node, request) = Default::default();
        Ok(Self { context, out, columns, texts, text_index, rank, node, request, wait: None })
    }

    fn write_group(&mut self) -> Result<(), ParquetError> {
        let mut group = self.out.next_row_group()?;
        for (column, Values { present, values }) in self.columns.iter_mut().enumerate() {
            if is_text(column) {
                let texts: Vec<_> =
                    values.iter().map(|&i| self.texts[i as usize].clone()).collect();
                write_column::<ByteArrayType>(&mut group, &texts, present)?;
            } else {
                write_column::<Int64Type>(&mut group, values, present)?;
            }
            present.clear();
            values.clear();
        }
        self.texts.clear();
        self.text_index.clear();
        group.close().map(drop)
    }
}

fn write_column<T: DataType>(
    group: &mut SerializedRowGroupWriter<'_, BufWriter<Output>>,
    values: &[T::T],
    present: &[i16],
) -> Result<(), ParquetError> {
    let mut column = group.next_column()?.expect("the schema has this column");
    column.typed::<T>().write_batch(values, Some(present), None)?;
    column.close()
}

impl TimelineWriter for Writer {
    fn rank(&mut self, rank: RankId, node: &str) -> io::Result<()> {
        (self.rank, self.node) = (rank, node.to_owned());
        Ok(())
    }

    fn wait(&mut self, length: Nanos, awaited: RankId) {
        self.wait = Some((length, awaited));
    }

    fn event(&mut self, event: Event<'_>) -> io::Result<()> {
        let Envelope { peer, tag, comm, bytes } =
            cells::spell(event.op, event.parts, &mut self.request);
        self.context.mark_row(self.rank, &mut self.request);
        let mut text = |text: &str| {
            if !text.is_empty() && !self.text_index.contains_key(text) {
                self.text_index.insert(text.to_owned(), self.texts.len() as i64);
                self.texts.push(text.into());
            }
            self.text_index.get(text).copied()
        };
        let (waited, awaited) = self.wait.take().unzip();
        let row = [
            Some(self.rank.0.into()),
            text(&self.node),
            (event.step != Step::NONE).then_some(event.step.0.into()),
            text(event.op.word()),
            text(self.context.region(event.region)),
            Some(event.start.0),
            Some(event.end.0),
            peer.map(i64::from),
            tag.map(i64::from),
            comm.map(u64::cast_signed),
            bytes.map(u64::cast_signed),
            text(&self.request),
            Some(waited.unwrap_or_default().0),
            awaited.filter(|&rank| rank != RankId::NONE).map(|rank| rank.0.into()),
        ];
        for (column, value) in self.columns.iter_mut().zip(row) {
            column.present.push(value.is_some().into());
            column.values.extend(value);
        }
        if self.columns[0].present.len() == GROUP_ROWS {
            self.write_group()?;
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> io::Result<()> {
        if !self.columns[0].present.is_empty() {
            self.write_group()?;
        }
        self.out.into_inner()?.flush()
    }
}
