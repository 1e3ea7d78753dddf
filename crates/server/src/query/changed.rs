//! Turns a rank's recorded events into those of the changed program, so that its export is a sound trace.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use ripplecast_formats::export::TimelineWriter;
use ripplecast_tile::Edit;
use ripplecast_trace::{Event, Nanos, Op, Part, PartKind, RankId, RegionKey, Step};

/// No recorded request has such a number.
const FIRST_REQUEST: u64 = 1 << 48;

/// An event with all that a writer is told of it.
pub(super) struct Row {
    pub number: u64,
    pub op: Op,
    pub region: RegionKey,
    pub parts: Vec<Part>,
    pub step: Step,
    pub times: [Nanos; 2],
    /// How long it waited, and for whom.
    pub wait: Option<(Nanos, RankId)>,
    pub edit: Edit,
}

impl Row {
    fn write(&self, writer: &mut dyn TimelineWriter) -> io::Result<()> {
        let Self { op, region, ref parts, step, times: [start, end], .. } = *self;
        writer.skip_to(self.number);
        self.wait.inspect(|&(waited, awaited)| writer.wait(waited, awaited));
        writer.event(Event { op, region, parts, step, start, end })
    }

    fn is_added_wait(&self) -> bool {
        self.edit == Edit::Added && self.op == Op::Wait
    }

    fn is_merged(&self) -> bool {
        matches!(self.edit, Edit::Merged | Edit::MergedAndStarted)
    }
}

/// The peer of a part's message, and whether it is sent.
fn way_of(part: &Part) -> Option<(RankId, bool)> {
    let receives = matches!(part.kind, PartKind::Recv | PartKind::Matched | PartKind::MatchedRecv);
    ((receives || part.kind.sends()) && part.peer != RankId::NONE).then_some((part.peer, !receives))
}

#[derive(Default)]
pub(super) struct ChangedRank {
    /// The open requests of calls that are not made.
    unmade: BTreeSet<u64>,
    /// By way, a postponed message with the bytes of all.
    postponed: BTreeMap<(RankId, bool), Part>,
    /// What the next added wait ends.
    awaited: Vec<Part>,
    requests: u64,
    /// A merged exchange or an added wait that may go on.
    held: Vec<Row>,
}

impl ChangedRank {
    pub fn take(&mut self, mut row: Row, writer: &mut dyn TimelineWriter) -> io::Result<()> {
        if let Some(last) =
            self.held.last_mut().filter(|it| it.is_added_wait() && row.is_added_wait())
        {
            let waited = [last.wait, row.wait].into_iter().flatten();
            (last.times[1], last.wait) = (row.times[1], waited.reduce(|a, b| (a.0 + b.0, b.1)));
            return Ok(());
        }
        let is_between = matches!(row.op, Op::Compute | Op::Flush | Op::OffCpu(_) | Op::Resume);
        if !(self.held.first().is_some_and(Row::is_merged) && (row.is_merged() || is_between)) {
            self.finish(writer)?;
        }
        let had_parts = !row.parts.is_empty();
        let ends = |part: &Part| part.request.filter(|_| part.kind.ends_request());
        if matches!(row.edit, Edit::Dropped | Edit::Postponed) {
            for part in row.parts {
                if let Some(way) = way_of(&part).filter(|_| row.edit == Edit::Postponed) {
                    let all = self.postponed.entry(way).or_insert(Part { bytes: 0, ..part });
                    (all.comm, all.tag) = (all.comm, all.tag).min((part.comm, part.tag));
                    all.bytes = all.bytes.saturating_add(part.bytes);
                }
                match ends(&part) {
                    Some(request) if !self.unmade.remove(&request) => self.awaited.push(part),
                    Some(_) => {}
                    None => self.unmade.extend(part.request),
                }
            }
            return Ok(());
        }
        row.parts.retain(|part| !ends(part).is_some_and(|request| self.unmade.remove(&request)));
        if had_parts && row.parts.is_empty() {
            Ok(())
        } else if self.held.is_empty() && !row.is_merged() && !row.is_added_wait() {
            self.write(row, writer)
        } else {
            self.held.push(row);
            Ok(())
        }
    }

    pub fn holds_any(&self) -> bool {
        !self.held.is_empty()
    }

    /// Writes what it holds. Postponed bytes go with the first message of their way, or else set out before all.
    pub fn finish(&mut self, writer: &mut dyn TimelineWriter) -> io::Result<()> {
        let mut rows = std::mem::take(&mut self.held);
        if rows.first().is_some_and(Row::is_merged) {
            for part in rows.iter_mut().flat_map(|row| &mut row.parts) {
                let more = way_of(part).and_then(|way| self.postponed.remove(&way));
                part.bytes = part.bytes.saturating_add(more.map_or(0, |it| it.bytes));
            }
            for ((_, is_sent), part) in std::mem::take(&mut self.postponed) {
                let (op, part) = match is_sent {
                    true => {
                        (Op::Bsend, Part { kind: PartKind::BufferedSend, request: None, ..part })
                    }
                    false => (
                        Op::Irecv,
                        Part { kind: PartKind::Recv, request: Some(self.request()), ..part },
                    ),
                };
                let times = [rows[0].times[0]; 2];
                Row { op, parts: vec![part], times, wait: None, ..rows[0] }.write(writer)?;
            }
        }
        rows.into_iter().try_for_each(|row| self.write(row, writer))
    }

    /// A new one, which the next added wait ends.
    fn request(&mut self) -> u64 {
        self.requests += 1;
        self.awaited.push(Part::complete(FIRST_REQUEST + self.requests));
        FIRST_REQUEST + self.requests
    }

    fn write(&mut self, mut row: Row, writer: &mut dyn TimelineWriter) -> io::Result<()> {
        if row.is_added_wait() {
            row.parts = std::mem::take(&mut self.awaited);
        } else if matches!(row.edit, Edit::Started | Edit::MergedAndStarted) {
            self.awaited.extend(row.parts.extract_if(.., |part| part.kind.ends_request()));
            row.parts.retain(|part| part.kind != PartKind::Probe);
            if row.parts.is_empty() {
                return Ok(());
            }
            for part in row.parts.iter_mut().filter(|part| part.request.is_none()) {
                use PartKind::*;
                let blocks =
                    matches!(part.kind, Send | SyncSend | Recv | Collective(_) | SparseAlltoall);
                part.request = blocks.then(|| self.request());
            }
            row.op = match row.op {
                Op::Send => Op::Isend,
                Op::Ssend => Op::Issend,
                Op::Recv => Op::Irecv,
                Op::Sendrecv => Op::Start,
                Op::Collective(kind) => Op::Icollective(kind),
                other => other,
            };
        }
        row.write(writer)
    }
}
