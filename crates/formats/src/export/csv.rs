//! The event table. Importing it gives the same events back.

use std::io::{self, BufWriter, Write};

use rayon::prelude::*;
use ripplecast_trace::Step;
use rustc_hash::FxHashMap;

use super::Output;
use super::table::{self, Group, Kind, Row};
use crate::table::cells::{COLUMNS, Envelope, guard};

/// So many rows are one thread's work.
const PIECE_ROWS: usize = 1 << 12;

pub(super) struct Encoder(BufWriter<Output>);

impl Encoder {
    pub fn new(mut out: BufWriter<Output>) -> io::Result<Self> {
        writeln!(out, "{}", COLUMNS.join(","))?;
        Ok(Self(out))
    }
}

impl table::Encoder for Encoder {
    /// The file shows no groups, so they only need to keep eight threads busy.
    const GROUP_ROWS: usize = 8 * PIECE_ROWS;

    fn write(&mut self, group: &Group) -> io::Result<()> {
        let pieces = group.rows.par_chunks(PIECE_ROWS).map(|rows| lines(group, rows));
        for piece in pieces.collect::<io::Result<Vec<_>>>()? {
            self.0.write_all(&piece)?;
        }
        Ok(())
    }

    fn finish(mut self) -> io::Result<()> {
        self.0.flush()
    }
}

fn lines(group: &Group, rows: &[Row]) -> io::Result<Vec<u8>> {
    let mut spelled = csv::WriterBuilder::new().flexible(true).from_writer(Vec::new());
    let (mut places, mut out) = (FxHashMap::default(), Vec::with_capacity(64 * rows.len()));
    let mut digits = itoa::Buffer::new();
    for row in rows {
        let [head, middle, tail, end] = match places.get(&row.kind) {
            Some(&known) => known,
            None => {
                let new = spell(group, &group.kinds[row.kind as usize], &mut spelled)?;
                *places.entry(row.kind).or_insert(new)
            }
        };
        let texts = spelled.get_ref();
        out.extend(&texts[head..middle - 1]);
        if row.step != Step::NONE {
            out.extend(digits.format(row.step.0).as_bytes());
        }
        out.extend(&texts[middle..tail - 1]);
        out.extend(digits.format(row.start.0).as_bytes());
        out.push(b',');
        out.extend(digits.format(row.end.0).as_bytes());
        out.extend(&texts[tail..end]);
    }
    Ok(out)
}

/// Writes as three lines what comes before a row's step, before its times and after them. Gives their bounds.
fn spell(group: &Group, kind: &Kind, out: &mut csv::Writer<Vec<u8>>) -> io::Result<[usize; 4]> {
    fn number(digits: &mut itoa::Buffer, number: Option<impl itoa::Integer>) -> &str {
        number.map_or("", |number| digits.format(number))
    }
    let start = out.get_ref().len();
    let mut line = |cells: &[&str]| {
        out.write_record(cells)?;
        out.flush().map(|()| out.get_ref().len())
    };
    let ([a, b, c, d], Envelope { peer, tag, comm, bytes }) =
        (&mut [itoa::Buffer::new(); 4], kind.envelope);
    let middle = line(&[a.format(kind.rank.0), &guard(group.text(&kind.node)), ""])?;
    let tail = line(&["", kind.op.word(), &guard(group.text(&kind.region)), ""])?;
    let (peer, tag, comm, bytes) =
        (number(a, peer), number(b, tag), number(c, comm), number(d, bytes));
    Ok([start, middle, tail, line(&["", peer, tag, comm, bytes, group.text(&kind.request)])?])
}
