//! A timeline that writes into memory. Times are in microseconds.

use ripplecast_timeline::{Call, Output, Site, Thread, Timeline};
use ripplecast_trace::{
    ChunkBody, Event, MemoryTrace, Nanos, Op, Part, PartKind, RankId, RankWriter, RegionKey,
    Reserved, Step, WriteError,
};

pub const MAIN: Thread = 0;

pub struct Memory {
    writer: RankWriter,
    trace: MemoryTrace,
}

impl Output for Memory {
    fn write(&mut self, event: Event<'_>) -> Result<(), WriteError> {
        self.writer.push(event, &self.trace)
    }

    fn reserve(&mut self, step: Step, at: Nanos) -> Result<Reserved, WriteError> {
        self.writer.reserve(step, at, &self.trace)
    }

    fn fill(&mut self, place: Reserved, posts: &[Part]) -> Result<(), WriteError> {
        Ok(self.writer.fill(place, posts, &self.trace)?)
    }

    fn count(&mut self, _: &'static str, _: u64) {}
}

pub type Line = Timeline<Memory>;

pub fn us(time: i64) -> Nanos {
    Nanos(time * 1000)
}

pub fn line() -> Line {
    let memory = Memory { writer: RankWriter::new(RankId(0), "host"), trace: Default::default() };
    Timeline::new(memory, MAIN, us(0), 512)
}

pub fn message(kind: PartKind, peer: u32, tag: i32) -> Part {
    Part { peer: RankId(peer), tag, ..Part::new(kind) }
}

pub fn call(line: &mut Line, thread: Thread, op: Op, [start, end]: [i64; 2]) {
    line.call(Call { thread, op, site: Site::NONE, start: us(start), end: us(end) }).unwrap();
}

#[derive(Debug)]
pub struct Written {
    pub op: Op,
    pub region: RegionKey,
    pub times: [i64; 2],
    pub parts: Vec<Part>,
}

pub fn finish(line: Line) -> Vec<Written> {
    let Memory { writer, trace } = line.finish().unwrap();
    writer.finish(&trace).unwrap();
    let mut all = Vec::new();
    for chunk in trace.chunks(RankId(0)) {
        let body = ChunkBody::decode(&chunk.bytes).unwrap();
        all.extend(body.events().map(|Event { op, region, parts, start, end, .. }| Written {
            op,
            region,
            times: [start, end].map(|time| time.0 / 1000),
            parts: parts.to_vec(),
        }));
    }
    all
}
