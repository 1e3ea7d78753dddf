//! Writes the timeline's events into chunks, each with the time that it lost off the processor.

use std::collections::VecDeque;
use std::ops::Range;

use ripplecast_timeline::Output;
use ripplecast_trace::{
    CallPath, Chunk, ChunkSink, Event, Measure, Nanos, OffCpu, Op, Part, RankWriter, RegionKey,
    Reserved, SinkError, Step, WriteError,
};

use crate::listing::Listing;
use crate::lost::Lost;
use crate::sampler::Sampler;

/// A rank that stands still for long has its later measures left out.
const MOST_MEASURES: usize = 1 << 15;

/// Where a rank's chunks go.
pub trait Store: ChunkSink {
    /// Takes what is to count for a reserved chunk if the agent dies before it has filled that.
    fn fallback(&self, chunk: Chunk) -> Result<(), SinkError>;
}

#[cfg(test)]
impl Store for ripplecast_trace::MemoryTrace {
    fn fallback(&self, _: Chunk) -> Result<(), SinkError> {
        Ok(())
    }
}

type Freeze = Option<(OffCpu, Nanos)>;

fn longer(one: Freeze, other: Freeze) -> Freeze {
    one.into_iter().chain(other).max_by_key(|&(_, lost)| lost)
}

const PAIR_BITS: u32 = 10;

/// The shapes that a call with this stack, and the compute before it, have had in a chunk.
#[derive(Clone, Copy)]
struct Pair {
    chunk: u32,
    stack: u32,
    before: RegionKey,
    shapes: [u16; 2],
}

impl Pair {
    const NONE: Self = Self { chunk: u32::MAX, stack: 0, before: RegionKey::NONE, shapes: [0; 2] };

    #[inline(always)]
    fn hash(stack: u32, call: &Event) -> usize {
        let mix = |hash: u64, word: u64| (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = call.parts.iter().fold(mix(call.region.0, stack.into()), |hash, part| {
            let address = u64::from(part.peer.0) << 40 ^ (part.tag as u64) << 28;
            mix(hash, address ^ part.bytes << 6 ^ part.request.unwrap_or(0))
        });
        (hash >> (64 - PAIR_BITS)) as usize
    }
}

pub struct Events<'a> {
    pub writer: RankWriter,
    pub listing: Listing,
    pub sampler: Option<Sampler>,
    /// While there is one, it lists each call that is written.
    pub tape: Option<Vec<(Op, Vec<Part>)>>,
    /// Those that no event has taken yet, each with its time.
    measures: VecDeque<(Nanos, Measure)>,
    sink: &'a dyn Store,
    /// Readings that no event has taken yet, in order of time.
    lost: VecDeque<Lost>,
    /// While the last call written is an empty poll: the longest freeze since their run began.
    run_of_polls: Option<Freeze>,
    /// The latest, by their hashes.
    pairs: Box<[Pair; 1 << PAIR_BITS]>,
}

impl<'a> Events<'a> {
    pub fn new(writer: RankWriter, sink: &'a dyn Store) -> Self {
        Self {
            writer,
            listing: Listing::new(),
            sampler: None,
            tape: None,
            measures: VecDeque::new(),
            sink,
            lost: VecDeque::new(),
            run_of_polls: None,
            pairs: Box::new([Pair::NONE; _]),
        }
    }

    /// Notes time that was lost in the event that reaches `lost.at`.
    pub fn lose(&mut self, lost: Lost) {
        self.lost.insert(self.lost.partition_point(|other| other.at <= lost.at), lost);
    }

    /// Notes what was measured in the event that reaches `at`.
    pub fn measure(&mut self, at: Nanos, measure: Measure) {
        if self.measures.len() < MOST_MEASURES {
            self.measures
                .insert(self.measures.partition_point(|other| other.0 <= at), (at, measure));
        }
    }

    /// The number of the stack that the rank had for most of a span outside MPI.
    pub fn sampled_stack(&mut self, span: Range<Nanos>) -> Option<u32> {
        self.listing.stacks.add_sampled(self.sampler.as_ref()?.usual_stack(span))
    }

    #[cold]
    fn write_measures(&mut self, &Event { op, start, end, .. }: &Event) {
        while let Some((_, measure)) = self.measures.pop_front_if(|(at, _)| *at <= end) {
            self.writer.measure(measure);
        }
        if op == Op::Compute
            && let Some(stack) = self.sampled_stack(start..end)
        {
            let path = self.listing.path(stack, self.writer.open_events().end);
            self.writer.measure(Measure::Sampled(path));
        }
    }

    /// Whether short events that end by then are written as they are.
    #[inline]
    pub fn is_plain_until(&self, end: Nanos) -> bool {
        self.measures.front().is_none_or(|(at, _)| *at > end)
            && self.lost.front().is_none_or(|lost| lost.at > end)
            && self.run_of_polls.is_none_or(|freeze| freeze.is_none())
    }

    /// As [`RankWriter::repeat`], for short events. The last is a call with `stack`, and no empty poll.
    #[inline(always)]
    pub fn repeat(&mut self, events: (&[u16], &[u32]), step: Step, end: Nanos, stack: u32) -> bool {
        let is_written = self.is_plain_until(end) && self.writer.repeat(events, step, end);
        if is_written {
            self.listing.pass(stack);
            self.run_of_polls = None;
        }
        is_written
    }

    pub fn flush(&mut self) -> Result<(), WriteError> {
        self.listing.list_last(&mut self.writer);
        Ok(self.writer.flush(self.sink)?)
    }

    pub fn finish(self) -> Result<(), WriteError> {
        Ok(self.writer.finish(self.sink)?)
    }

    /// Writes two events that are written as they are, and remembers their shapes under `hash`.
    #[inline(always)]
    fn write_new_pair(
        &mut self,
        compute: Event,
        call: Event,
        hash: usize,
    ) -> Result<(), WriteError> {
        let (chunk, first) = (self.writer.chunks(), self.writer.open_events().end);
        self.listing.note(&compute, &mut self.writer);
        self.writer.push(compute, self.sink)?;
        self.listing.note(&call, &mut self.writer);
        self.writer.push(call, self.sink)?;
        self.run_of_polls = None;
        if self.writer.chunks() == chunk {
            let shapes = self.writer.shapes_from(first).try_into().expect("they are two");
            self.pairs[hash] =
                Pair { chunk, stack: self.listing.stack, before: compute.region, shapes };
        }
        Ok(())
    }

    #[cold]
    fn write_with_losses(&mut self, event: Event<'_>) -> Result<(), WriteError> {
        let Event { op, parts, start, end, .. } = event;
        let (mut freeze, mut whole) = (None, None);
        while let Some(lost) = self.lost.pop_front_if(|lost| lost.at <= end) {
            // A reading of less than a whole block is of a thread that polled beside it.
            let spans = lost.spans(end - start);
            if lost.at > start && (spans || op != Op::Compute) {
                let lost = lost.within(end - start);
                (freeze, whole) = (longer(freeze, lost.freeze()), Some(lost));
            }
        }
        // A run of polls becomes one call in the graph, so its last poll speaks for all of it.
        let polls = matches!(op, Op::Test | Op::Probe);
        if let Some(longest) = self.run_of_polls.take().filter(|_| polls || op == Op::Compute) {
            match parts.is_empty() {
                true => self.run_of_polls = Some(longer(longest, freeze)),
                false => freeze = longer(longest, freeze),
            }
        } else if polls && parts.is_empty() {
            self.run_of_polls = Some(freeze);
        }
        match whole.filter(|_| op == Op::Compute) {
            Some(lost) => {
                let parts = &[&lost.parts(), parts].concat();
                self.writer.push(Event { parts, ..event }, self.sink)?
            }
            None => self.writer.push(event, self.sink)?,
        }
        // The tracer's own wait for room is a sleep, and has its name already.
        match freeze.filter(|_| !matches!(op, Op::Compute | Op::Flush)) {
            Some((reason, lost)) => self.writer.off_cpu(&event, reason, lost, self.sink),
            None => Ok(()),
        }
    }
}

impl Output for Events<'_> {
    #[inline(always)]
    fn write_pair(&mut self, compute: Event<'_>, call: Event<'_>) -> Result<(), WriteError> {
        let is_usual = call.end - compute.start < CallPath::LONG && !call.parts.is_empty();
        if !is_usual || self.tape.is_some() || !self.is_plain_until(call.end) {
            self.write(Event { ..compute })?;
            return self.write(Event { ..call });
        }
        let hash = Pair::hash(self.listing.stack, &call);
        let Pair { chunk, stack, before, shapes } = self.pairs[hash];
        let lengths_ns = [(compute.end - compute.start).0 as u32, (call.end - call.start).0 as u32];
        let is_written = (chunk, stack) == (self.writer.chunks(), self.listing.stack)
            && before == compute.region
            && self.writer.is_shape_of(shapes[1], &call)
            && self.repeat((&shapes, &lengths_ns), call.step, call.end, stack);
        if is_written {
            Ok(())
        } else {
            self.write_new_pair(Event { ..compute }, Event { ..call }, hash)
        }
    }

    #[inline(never)]
    fn write(&mut self, event: Event<'_>) -> Result<(), WriteError> {
        if let Some(tape) = &mut self.tape {
            tape.extend((event.op != Op::Compute).then(|| (event.op, event.parts.to_vec())));
        }
        self.listing.note(&event, &mut self.writer);
        if event.end - event.start >= Sampler::SHORTEST_BLOCK
            || self.measures.front().is_some_and(|it| it.0 <= event.end)
        {
            self.write_measures(&event);
        }
        let has_losses = self.lost.front().is_some_and(|lost| lost.at <= event.end)
            || self.run_of_polls.is_some_and(|longest| longest.is_some());
        if has_losses {
            return self.write_with_losses(event);
        }
        self.run_of_polls = match event.op {
            Op::Test | Op::Probe => event.parts.is_empty().then_some(None),
            Op::Compute => self.run_of_polls,
            _ => None,
        };
        self.writer.push(event, self.sink)
    }

    #[inline]
    fn locate(&mut self, stack: u32) {
        self.listing.stack = stack;
    }

    fn reserve(&mut self, step: Step, at: Nanos) -> Result<Reserved, WriteError> {
        let place = self.writer.reserve(step, at, self.sink)?;
        self.sink.fallback(place.chunk(&[])?)?;
        Ok(place)
    }

    fn fill(&mut self, place: Reserved, posts: &[Part]) -> Result<(), WriteError> {
        Ok(self.writer.fill(place, posts, self.sink)?)
    }

    fn count(&mut self, counter: &'static str, amount: u64) {
        self.writer.count(counter, amount);
    }
}

#[test]
fn the_poll_that_ends_a_run_carries_a_freeze_from_between_two_others() {
    use ripplecast_trace::{ChunkBody, MemoryTrace, PartKind, RankId, RegionKey};

    use crate::wire::Usage;

    const MS: i64 = 1_000_000;
    let trace = MemoryTrace::default();
    let mut events = Events::new(RankWriter::new(RankId(0), "host"), &trace);
    let usage = Usage { wall_ns: 300 * MS as u64, preemptions: 1, ..Usage::default() };
    events.lose(Lost::new(Nanos(301 * MS), usage, [].iter()));
    let done = [Part::complete(0)];
    for (op, start_ms, end_ms, parts) in [
        (Op::Test, 0, 1, &[][..]),
        (Op::Compute, 1, 301, &[]),
        (Op::Test, 301, 302, &[]),
        (Op::Test, 302, 303, &done),
    ] {
        let (region, step) = (RegionKey::NONE, Step::NONE);
        let (start, end) = (Nanos(start_ms * MS), Nanos(end_ms * MS));
        events.write(Event { op, region, parts, step, start, end }).unwrap();
    }
    events.finish().unwrap();
    let body = ChunkBody::decode(&trace.chunks(RankId(0))[0].bytes).unwrap();
    let kinds = |parts: &[Part]| Vec::from_iter(parts.iter().map(|part| part.kind));
    let events = body.events().map(|it| (it.op, (it.end - it.start).0 / MS, kinds(it.parts)));
    let lost = vec![PartKind::OffCpu(OffCpu::Preempted)];
    let expected = [
        (Op::Test, 1, vec![]),
        (Op::Compute, 300, lost.clone()),
        (Op::Test, 1, vec![]),
        (Op::Test, 1, vec![PartKind::Complete]),
        (Op::OffCpu(OffCpu::Preempted), 0, lost),
        (Op::Resume, 0, vec![]),
    ];
    assert_eq!(Vec::from_iter(events), expected);
}
