//! Lays a rank's calls, regions and steps on one line of time, with compute between the calls.
//!
//! The latest events are held back, so that a receive which completes soon can be written with
//! what it matched instead of what it asked for, and so that a call which overlapped another
//! thread's can post its messages at the time when it began.

mod early;
mod rivals;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use ripplecast_trace::{
    Chunk, ChunkSink, Event, Nanos, OffCpu, Op, Part, PartKind, RankId, RankWriter, RegionKey,
    SinkError, Step, WriteError,
};
use rustc_hash::FxHashMap;

use self::early::{Early, Overlaps};
pub use self::rivals::Pattern;
use crate::lost::Lost;
use crate::sites::Site;

const HELD_EVENTS: usize = 256;
/// Once calls have overlapped: enough to outlast a thread's time off the processor.
const HELD_EVENTS_WITH_THREADS: usize = 1 << 15;
/// The graph takes polls that are this close for one wait in any case.
const TIGHT_POLLS: Nanos = Nanos(10_000);
/// Request numbers from here up are used once each.
pub const FRESH_REQUESTS: u64 = 1 << 32;
/// A program that never leaves its regions must not make paths without end.
const MAX_DEPTH: usize = 32;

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

struct Held {
    op: Op,
    region: RegionKey,
    step: Step,
    start: Nanos,
    end: Nanos,
    /// The number of the part after its last.
    parts_end: u64,
    lost: Option<Box<Lost>>,
}

pub struct Timeline<'a> {
    pub writer: RankWriter,
    sink: &'a dyn Store,
    held: Vec<Held>,
    /// Parts are numbered through the rank's life. These are `first_part` and up.
    parts: Vec<Part>,
    first_part: u64,
    overlaps: Overlaps,
    /// Readings that no event has taken yet, in order of time.
    lost: VecDeque<Lost>,
    /// While the last call written is an empty poll: the longest freeze since their run began.
    run_of_polls: Option<Option<(OffCpu, Nanos)>>,
    hold_events: usize,
    now: Nanos,
    step: Step,
    steps_ended: bool,
    /// The program's own regions that are open, and how many more were too deep.
    open: Vec<RegionKey>,
    too_deep: usize,
    children: FxHashMap<RegionKey, FxHashMap<String, RegionKey>>,
    paths: FxHashMap<RegionKey, String>,
}

impl<'a> Timeline<'a> {
    pub fn new(rank: RankId, host: &str, start: Nanos, sink: &'a dyn Store) -> Self {
        Self {
            writer: RankWriter::new(rank, host),
            sink,
            held: Vec::new(),
            parts: Vec::new(),
            first_part: 0,
            overlaps: Overlaps::default(),
            lost: VecDeque::new(),
            run_of_polls: None,
            hold_events: HELD_EVENTS,
            now: start,
            step: Step::NONE,
            steps_ended: false,
            open: Vec::new(),
            too_deep: 0,
            children: FxHashMap::default(),
            paths: FxHashMap::default(),
        }
    }

    /// Adds a part to the next call.
    #[inline]
    pub fn part(&mut self, part: Part) {
        self.parts.push(part);
    }

    /// Removes the next call's parts from number `first` on.
    pub fn take_back(&mut self, first: u64) -> Vec<Part> {
        self.parts.split_off((first - self.first_part) as usize)
    }

    /// Removes the next call's last part.
    pub fn take_last(&mut self) -> Option<Part> {
        self.parts.pop()
    }

    pub fn parts_end(&self) -> u64 {
        self.first_part + self.parts.len() as u64
    }

    /// A part that has not been written yet.
    pub fn held_part(&mut self, number: u64) -> Option<&mut Part> {
        self.parts.get_mut(number.checked_sub(self.first_part)? as usize)
    }

    /// The part that opened `request`, if it has not been written yet. `number` is its place,
    /// unless it was moved.
    pub fn held_post(&mut self, number: Option<u64>, request: u64) -> Option<&mut Part> {
        let Some(number) = number else {
            let mut moved =
                self.overlaps.early.iter_mut().rev().flat_map(|early| match &mut early.1 {
                    Early::Posts(_, parts) => &mut parts[..],
                    Early::Unknown => &mut [],
                });
            let opens = |part: &&mut Part| part.request == Some(request);
            // It may have changed places with a post that was not moved.
            return moved.find(opens).or_else(|| self.parts.iter_mut().rev().find(opens));
        };
        self.held_part(number)
    }

    #[inline]
    pub fn call(
        &mut self,
        op: Op,
        site: &Site,
        start: Nanos,
        end: Nanos,
    ) -> Result<(), WriteError> {
        let op = if self.overlaps(start) { self.post_early(op, site, start) } else { op };
        if self.is_concurrent() {
            self.note_receives(start, end);
        }
        self.compute(start, site.before);
        self.hold(op, site.region, end, self.parts_end());
        self.release_old()
    }

    /// Makes an empty poll part of the one before, if it follows closely. Returns whether it did.
    pub fn extend_poll(&mut self, start: Nanos, end: Nanos) -> bool {
        let close = self.lost.is_empty() && (self.now..self.now + TIGHT_POLLS).contains(&start);
        let last = self.held.last_mut().filter(|last| matches!(last.op, Op::Test | Op::Probe));
        let Some(last) = last.filter(|last| close && last.lost.is_none()) else { return false };
        self.now = self.now.max(end);
        last.end = self.now;
        true
    }

    /// `time`, or if that lies in a run of polls that is still held, the run's start.
    pub fn outside_polls(&self, mut time: Nanos) -> Nanos {
        let before = &self.held[..self.held.partition_point(|held| held.end <= time)];
        for (index, held) in before.iter().enumerate().rev() {
            let first_part =
                index.checked_sub(1).map_or(self.first_part, |at| before[at].parts_end);
            match held.op {
                Op::Test | Op::Probe if held.parts_end == first_part => time = held.start,
                Op::Compute => {}
                _ => break,
            }
        }
        time
    }

    /// Takes back the time since `time`, in which a thread has made sends that have turned out to
    /// be in the background. They move to that moment, and the compute around them goes.
    pub fn rewind(&mut self, time: Nanos) {
        let first = self.held.partition_point(|held| held.end <= time);
        let Some(time) = self.held.get(first).map(|held| held.start.max(time)) else { return };
        let from = first.checked_sub(1).map_or(self.first_part, |last| self.held[last].parts_end);
        let mut later = self.held.split_off(first);
        later.retain(|held| held.op != Op::Compute || held.start < time);
        let rewound =
            |held: Held| Held { start: held.start.min(time), end: time, lost: None, ..held };
        self.held.extend(later.into_iter().map(rewound));
        // A post stays before the event that ends its request.
        self.overlaps.rewind(time - Nanos(1));
        self.now = time;
        for number in from..self.parts_end() {
            let fresh = self.fresh_request();
            if let Some(part) = self.held_part(number).filter(|part| part.request.is_none()) {
                part.request = Some(fresh);
                self.part(Part { kind: PartKind::Freed, ..Part::complete(fresh) });
            }
        }
        self.hold(Op::Start, RegionKey::NONE, time, self.parts_end());
    }

    /// Whether a call that began at `start` overlapped an earlier one, of another thread.
    pub fn overlaps(&self, start: Nanos) -> bool {
        start < self.now
    }

    pub fn now(&self) -> Nanos {
        self.now
    }

    /// The step, and the innermost of the program's own regions, that the rank is in.
    pub fn place(&self) -> (Step, RegionKey) {
        (self.step, self.open.last().copied().unwrap_or(RegionKey::NONE))
    }

    pub fn path_of(&self, region: RegionKey) -> &str {
        self.paths.get(&region).map_or("", String::as_str)
    }

    /// Notes time that was lost in the event that reaches `lost.at`.
    pub fn lose(&mut self, lost: Lost) {
        self.lost.push_back(lost);
    }

    /// Holds events back for longer from now on.
    pub fn expect_threads(&mut self) {
        self.hold_events = HELD_EVENTS_WITH_THREADS;
    }

    pub fn has_threads(&self) -> bool {
        self.hold_events == HELD_EVENTS_WITH_THREADS
    }

    /// A number that is free at any time in the past as well.
    pub fn fresh_request(&mut self) -> u64 {
        self.overlaps.fresh_request()
    }

    /// Just before the first event that is still held.
    pub fn written_until(&self) -> Nanos {
        self.held.first().map_or(self.now, |held| held.start) - Nanos(1)
    }

    fn held_parts_end(&self) -> u64 {
        self.held.last().map_or(self.first_part, |held| held.parts_end)
    }

    pub fn compute_until(&mut self, end: Nanos) -> Result<(), WriteError> {
        self.compute(end, RegionKey::NONE);
        self.release_old()
    }

    #[inline(always)]
    fn compute(&mut self, end: Nanos, region: RegionKey) {
        if end > self.now {
            self.hold(Op::Compute, region, end, self.held_parts_end());
        }
    }

    /// `region` counts only outside the program's own regions.
    #[inline(always)]
    fn hold(&mut self, op: Op, region: RegionKey, end: Nanos, parts_end: u64) {
        let region = self.open.last().copied().unwrap_or(region);
        let (start, end) = (self.now, end.max(self.now));
        let lost = if self.lost.is_empty() { None } else { self.take_lost(start, end) };
        self.held.push(Held { op, region, step: self.step, start, end, parts_end, lost });
        self.now = end;
    }

    #[cold]
    fn take_lost(&mut self, start: Nanos, end: Nanos) -> Option<Box<Lost>> {
        let last = std::iter::from_fn(|| self.lost.pop_front_if(|lost| lost.at <= end)).last();
        last.filter(|lost| lost.at > start).map(|lost| Box::new(lost.within(end - start)))
    }

    /// Without a number, steps count from 1. Those below 0 come before the trace's first step.
    pub fn begin_step(&mut self, number: Option<i32>) {
        let last = Some(self.step).filter(|&step| step != Step::NONE);
        let next = match number.map(u32::try_from) {
            Some(Err(_)) if last.is_none() && !self.steps_ended => {
                return self.writer.count("marks of steps below 0, which belong to no step", 1);
            }
            Some(number) => number.map_or(Step::NONE, Step),
            None => Step(last.map_or(1, |step| step.0 + 1)),
        };
        if self.steps_ended || next == Step::NONE || Some(next) < last {
            return self.writer.count("defect: step marks out of order, ignored", 1);
        }
        self.step = next;
    }

    pub fn end_steps(&mut self) {
        self.steps_ended |= self.step != Step::NONE;
        self.step = Step::NONE;
    }

    pub fn enter(&mut self, name: &str) {
        if self.open.len() == MAX_DEPTH {
            self.too_deep += 1;
            return self.writer.count("regions nested too deeply, merged with their parent", 1);
        }
        let parent = self.open.last().copied().unwrap_or(RegionKey::NONE);
        let children = self.children.entry(parent).or_default();
        let key = children.get(name).copied().unwrap_or_else(|| {
            let path = match self.paths.get(&parent).filter(|path| !path.is_empty()) {
                Some(path) => format!("{path}/{name}"),
                None => name.to_owned(),
            };
            let key = self.writer.region(&path);
            children.insert(name.to_owned(), key);
            self.paths.insert(key, path);
            key
        });
        self.open.push(key);
    }

    pub fn leave(&mut self) {
        if self.too_deep > 0 {
            self.too_deep -= 1;
        } else if self.open.pop().is_none() {
            self.writer.count("regions left without being entered", 1);
        }
    }

    #[inline]
    fn release_old(&mut self) -> Result<(), WriteError> {
        match self.held.len() < 4 * self.hold_events {
            true => Ok(()),
            false => self.release(self.held.len() - self.hold_events),
        }
    }

    fn release(&mut self, count: usize) -> Result<(), WriteError> {
        let mut used = 0;
        for &Held { op, region, step, start, end, parts_end, ref lost } in &self.held[..count] {
            let parts = &self.parts[used..(parts_end - self.first_part) as usize];
            used += parts.len();
            let mut remains = None;
            if self.overlaps.early.front().is_some_and(|early| early.0 < end) {
                let event = Event { op, region, parts, step, start, end };
                remains = self.overlaps.write_before(&event, &mut self.writer, self.sink)?;
            }
            let (op, parts) = remains.as_ref().map_or((op, parts), |(op, rest)| (*op, rest));
            let polls = matches!(op, Op::Test | Op::Probe);
            if lost.is_none() && !polls && self.run_of_polls.is_none() {
                self.writer.push(Event { op, region, parts, step, start, end }, self.sink)?;
                continue;
            }
            let event = Event { op, region, parts, step, start, end };
            let mut freeze = lost.as_ref().and_then(|lost| lost.freeze());
            // A run of polls becomes one call in the graph, so its last poll speaks for all of it.
            if let Some(longest) = self.run_of_polls.take().filter(|_| polls || op == Op::Compute) {
                let longest = longest.into_iter().chain(freeze).max_by_key(|&(_, lost)| lost);
                match parts.is_empty() {
                    true => self.run_of_polls = Some(longest),
                    false => freeze = longest,
                }
            } else if polls && parts.is_empty() {
                self.run_of_polls = Some(freeze);
            }
            match lost {
                Some(lost) if op == Op::Compute => {
                    self.writer.push(Event { parts: &lost.parts(), ..event }, self.sink)?;
                }
                _ => self.writer.push(event, self.sink)?,
            }
            // The tracer's own wait for room is a sleep, and has its name already.
            if let Some((reason, lost)) = freeze.filter(|_| !matches!(op, Op::Compute | Op::Flush))
            {
                self.writer.off_cpu(&event, reason, lost, self.sink)?;
            }
        }
        self.held.drain(..count);
        self.parts.drain(..used);
        self.first_part += used as u64;
        Ok(())
    }

    /// Hands the sink the events that had ended by `time`.
    pub fn save(&mut self, time: Nanos) -> Result<(), WriteError> {
        self.release(self.held.partition_point(|held| held.end <= time))?;
        Ok(self.writer.flush(self.sink)?)
    }

    /// Saves all of a rank that was cut off. A last instant shows which step it had got to.
    pub fn abandon(mut self) -> Result<(), WriteError> {
        self.compute(self.now + Nanos(1), RegionKey::NONE);
        self.forget_open_calls()?;
        self.save(self.now)
    }

    pub fn finish(mut self) -> Result<(), WriteError> {
        self.forget_open_calls()?;
        self.release(self.held.len())?;
        Ok(self.writer.finish(self.sink)?)
    }
}
