//! The event table. Importing it gives the same events back.

use std::io::{self, BufWriter};

use ripplecast_trace::{Event, RankId, Step};

use super::{Context, Output, TimelineWriter};
use crate::table::cells::{self, COLUMNS, Envelope};

pub(super) struct Writer {
    context: Context,
    out: csv::Writer<BufWriter<Output>>,
    rank: RankId,
    node: String,
    row: csv::ByteRecord,
    request: String,
}

impl Writer {
    pub fn new(context: Context, out: BufWriter<Output>) -> io::Result<Self> {
        let mut out = csv::Writer::from_writer(out);
        out.write_record(COLUMNS)?;
        let (rank, node, row, request) = Default::default();
        Ok(Self { context, out, rank, node, row, request })
    }
}

fn push(row: &mut csv::ByteRecord, number: Option<impl itoa::Integer>) {
    match number {
        Some(number) => row.push_field(itoa::Buffer::new().format(number).as_bytes()),
        None => row.push_field(b""),
    }
}

impl TimelineWriter for Writer {
    fn rank(&mut self, rank: RankId, node: &str) -> io::Result<()> {
        (self.rank, self.node) = (rank, cells::guard(node).into_owned());
        Ok(())
    }

    fn event(&mut self, event: Event<'_>) -> io::Result<()> {
        let Envelope { peer, tag, comm, bytes } =
            cells::spell(event.op, event.parts, &mut self.request);
        self.context.mark_row(self.rank, &mut self.request);
        let row = &mut self.row;
        row.clear();
        push(row, Some(self.rank.0));
        row.push_field(self.node.as_bytes());
        push(row, (event.step != Step::NONE).then_some(event.step.0));
        row.push_field(event.op.word().as_bytes());
        row.push_field(cells::guard(self.context.region(event.region)).as_bytes());
        push(row, Some(event.start.0));
        push(row, Some(event.end.0));
        push(row, peer);
        push(row, tag);
        push(row, comm);
        push(row, bytes);
        row.push_field(self.request.as_bytes());
        Ok(self.out.write_byte_record(row)?)
    }

    fn finish(mut self: Box<Self>) -> io::Result<()> {
        self.out.flush()
    }
}
