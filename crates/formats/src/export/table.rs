//! Gathers a table's rows in groups, and encodes each group while the next one fills.
//!
//! A rank repeats few kinds of events, so the cells of a kind are spelled once.

use std::hash::BuildHasher;
use std::io;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc::{Receiver, channel};

use ripplecast_trace::{Event, Nanos, Op, Part, RankId, RegionKey, Step};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{Context, TimelineWriter};
use crate::table::cells::{self, Envelope};

/// Ends a group early, so that long cells cannot make it large.
const GROUP_TEXT_BYTES: usize = 8 << 20;
/// The memory that a table's writer may take for each row of its groups, encoding included.
const BYTES_PER_ROW: u64 = 512;

/// The memory that writing a table of so many events may take.
pub(super) fn bytes<E: Encoder>(events: u64) -> u64 {
    events.min(2 * E::GROUP_ROWS as u64) * BYTES_PER_ROW
}

/// What rows of one rank have in common. Its texts are in its [`Group`].
pub(super) struct Kind {
    pub rank: RankId,
    pub op: Op,
    pub envelope: Envelope,
    pub node: Range<usize>,
    pub region: Range<usize>,
    pub request: Range<usize>,
    region_key: RegionKey,
    parts: Range<usize>,
}

#[derive(Clone, Copy)]
pub(super) struct Row {
    pub kind: u32,
    pub step: Step,
    pub start: Nanos,
    pub end: Nanos,
    pub waited: Nanos,
    pub awaited: RankId,
}

#[derive(Default)]
pub(super) struct Group {
    pub rows: Vec<Row>,
    /// In the order of their first rows.
    pub kinds: Vec<Kind>,
    texts: String,
    parts: Vec<Part>,
}

impl Group {
    pub fn text(&self, range: &Range<usize>) -> &str {
        &self.texts[range.clone()]
    }

    fn add_text(&mut self, text: &str) -> Range<usize> {
        self.texts.push_str(text);
        self.texts.len() - text.len()..self.texts.len()
    }

    fn clear(&mut self) {
        self.rows.clear();
        self.kinds.clear();
        self.texts.clear();
        self.parts.clear();
    }
}

/// Writes groups in one format. It may use all threads of the current pool.
pub(super) trait Encoder: Send + 'static {
    const GROUP_ROWS: usize;

    fn write(&mut self, group: &Group) -> io::Result<()>;
    fn finish(self) -> io::Result<()>;
}

/// An encoder that is done with a group, and that group's memory.
type Encoded<E> = std::thread::Result<io::Result<(E, Group)>>;

pub(super) struct Writer<E> {
    context: Context,
    group: Group,
    encoded: Receiver<Encoded<E>>,
    /// The current rank's kinds in the group, by their hash.
    kinds: FxHashMap<u64, u32>,
    rank: RankId,
    node: String,
    request: String,
    /// Of the next event.
    wait: Option<(Nanos, RankId)>,
}

impl<E: Encoder> Writer<E> {
    pub fn new(context: Context, encoder: E) -> Self {
        let (idle, encoded) = channel();
        idle.send(Ok(Ok((encoder, Group::default())))).ok();
        let (group, kinds, rank, node, request, wait) = Default::default();
        Self { context, group, encoded, kinds, rank, node, request, wait }
    }

    fn kind_of(&mut self, event: &Event<'_>) -> u32 {
        let (key, group) = ((event.op, event.region, event.parts), &mut self.group);
        let hash = FxBuildHasher.hash_one(key);
        if let Some(&known) = self.kinds.get(&hash)
            && let kind = &group.kinds[known as usize]
            && key == (kind.op, kind.region_key, &group.parts[kind.parts.clone()])
        {
            return known;
        }
        let envelope = cells::spell(event.op, event.parts, &mut self.request);
        let number = group.kinds.len() as u32;
        if !self.context.mark_row(self.rank, &mut self.request) {
            self.kinds.insert(hash, number);
        }
        let same_rank = group.kinds.last().filter(|last| last.rank == self.rank);
        let node = same_rank.map(|last| last.node.clone());
        group.parts.extend(event.parts);
        let kind = Kind {
            rank: self.rank,
            op: event.op,
            envelope,
            node: node.unwrap_or_else(|| group.add_text(&self.node)),
            region: group.add_text(self.context.region(event.region)),
            request: group.add_text(&self.request),
            region_key: event.region,
            parts: group.parts.len() - event.parts.len()..group.parts.len(),
        };
        group.kinds.push(kind);
        number
    }

    /// Waits for the last group to be written. This thread helps, since the pool may have no other.
    fn idle_encoder(&self) -> io::Result<(E, Group)> {
        while rayon::yield_now() == Some(rayon::Yield::Executed) {}
        let encoded = self.encoded.recv().map_err(io::Error::other)?;
        encoded.unwrap_or_else(|panic| resume_unwind(panic))
    }

    fn send_group(&mut self) -> io::Result<()> {
        let (mut encoder, empty) = self.idle_encoder()?;
        let mut group = std::mem::replace(&mut self.group, empty);
        self.kinds.clear();
        let done;
        (done, self.encoded) = channel();
        let write = move || {
            encoder.write(&group)?;
            group.clear();
            Ok((encoder, group))
        };
        rayon::spawn(move || _ = done.send(catch_unwind(AssertUnwindSafe(write))));
        Ok(())
    }
}

impl<E: Encoder> TimelineWriter for Writer<E> {
    fn rank(&mut self, rank: RankId, node: &str) -> io::Result<()> {
        self.rank = rank;
        node.clone_into(&mut self.node);
        self.kinds.clear();
        Ok(())
    }

    fn wait(&mut self, length: Nanos, awaited: RankId) {
        self.wait = Some((length, awaited));
    }

    fn event(&mut self, event: Event<'_>) -> io::Result<()> {
        let (waited, awaited) = self.wait.take().unwrap_or((Nanos::ZERO, RankId::NONE));
        let (kind, Event { step, start, end, .. }) = (self.kind_of(&event), event);
        self.group.rows.push(Row { kind, step, start, end, waited, awaited });
        let bytes = self.group.texts.len() + size_of_val(&self.group.parts[..]);
        if self.group.rows.len() == E::GROUP_ROWS || bytes >= GROUP_TEXT_BYTES {
            self.send_group()?;
        }
        Ok(())
    }

    fn finish(self: Box<Self>) -> io::Result<()> {
        let (mut encoder, _) = self.idle_encoder()?;
        if !self.group.rows.is_empty() {
            encoder.write(&self.group)?;
        }
        encoder.finish()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Seek};

    use super::super::{Format, parquet, writer};
    use super::*;

    fn table(format: Format, threads: usize, rows: usize) -> Vec<u8> {
        let mut file = tempfile::tempfile().unwrap();
        let context = Context { is_continued: true, ..Context::default() };
        let mut writer = writer(format, context, Box::new(file.try_clone().unwrap())).unwrap();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| {
            writer.rank(RankId(3), "a,b").unwrap();
            let (op, region, step) = (Op::Other, RegionKey::NONE, Step(1));
            for start in (0..rows as i64).map(Nanos) {
                writer.event(Event { op, region, parts: &[], step, start, end: start }).unwrap();
            }
            writer.finish().unwrap();
        });
        let mut bytes = Vec::new();
        file.rewind().and_then(|()| file.read_to_end(&mut bytes)).unwrap();
        bytes
    }

    #[test]
    fn several_groups_come_in_order_with_one_mark_on_any_threads() {
        let rows = 2 * parquet::Encoder::GROUP_ROWS + 1;
        let text = String::from_utf8(table(Format::Csv, 1, rows)).unwrap();
        assert_eq!(text.lines().count(), rows + 1);
        for (at, line) in text.lines().skip(1).enumerate() {
            let mark = if at == 0 { cells::CONTINUED } else { "" };
            assert_eq!(line, format!("3,\"a,b\",1,other,,{at},{at},,,,,{mark}"));
        }
        assert!(table(Format::Csv, 4, rows) == text.as_bytes());
        assert!(table(Format::Parquet, 4, rows) == table(Format::Parquet, 1, rows));
    }
}
