//! Lays one rank's calls, regions and steps on one line of time with no gaps.
//!
//! The main thread gives the regions and steps. MPI calls of other threads join its line in the
//! order in which they end, so that none waits for a call that it let happen. Sends and
//! collectives are posted by the time their calls began, so that none comes after a reply to it.

use ripplecast_trace::setup::OVERLAPPING_CALLS;
use ripplecast_trace::{Nanos, Op, RankId, RankWriter, RegionKey, Step, Unmodelled};
use rustc_hash::FxHashMap;

use super::Archive;
use super::definitions::Region;
use super::requests::{Span, Stream};
use super::thread::{Call, Item, Thread, UNBALANCED};
use crate::ImportError;
use crate::import::{Counters, Job, RANKS_CUT_OFF, TRY_PARTIAL, refuse};

/// Deeper or further regions take the path around them. Recursion would give a path per level.
const MAX_PATH_BYTES: usize = 1024;
const MAX_PATHS: usize = 1 << 14;
const MAX_DEPTH: usize = 1 << 20;
/// How far up the stack a region that is left out of order is looked for.
const MAX_UNWIND: usize = 64;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Totals {
    pub events: u64,
    pub records: u64,
    pub steps: u64,
}

impl std::ops::Add for Totals {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        let (events, records) = (self.events + other.events, self.records + other.records);
        Self { events, records, steps: self.steps + other.steps }
    }
}

pub(super) fn convert(
    archive: &Archive,
    rank: RankId,
    writer: RankWriter,
    job: &Job<'_>,
    total_bytes: u64,
) -> Result<Totals, ImportError> {
    let process = &archive.definitions.processes[rank.index()];
    let mut line = Line {
        regions: &archive.definitions.regions,
        stream: Stream::new(writer, job.sink),
        paths: vec![(RegionKey::NONE, String::new())],
        children: FxHashMap::default(),
        stack: Vec::new(),
        region: RegionKey::NONE,
        step: Step::NONE,
        end: NEVER,
        call_end: NEVER,
        next_step: job.options.first_step.unwrap_or(1),
        steps: 0,
        step_depth: 0,
    };
    let mut main = Thread::open(archive, rank, process.main)?;
    check_definitions(archive, rank, &main)?;
    let mut records = 0;
    let mut close = |thread: Thread<'_>, counters: &mut Counters| {
        records += thread.records.count;
        check_end(archive, rank, thread, job, counters)
    };
    let mut workers = Vec::new();
    for &location in &process.workers {
        if archive.event_bytes(location.id).is_none() {
            line.stream.counters.add(match location.stated_records {
                0 => "threads with no event file",
                _ => "defect: threads whose event file is missing",
            });
            continue;
        }
        let mut worker = Thread::open(archive, rank, location)?;
        if location.stated_records > 0 {
            check_definitions(archive, rank, &worker)?;
        }
        match next_call(&mut worker, &mut line.stream.counters) {
            true => workers.push(worker),
            false => close(worker, &mut line.stream.counters)?,
        }
    }

    let mut reported_bytes = 0;
    loop {
        let item = main.next(&mut line.stream.counters);
        if line.end == NEVER {
            line.end =
                workers.iter().map(|w| w.call.start).chain(main.first).min().unwrap_or(NEVER);
        }
        while let Some(index) = (0..workers.len()).min_by_key(|&index| workers[index].call.end) {
            let end = workers[index].call.end;
            if item != Item::End && end > main.now {
                break;
            }
            let call = (item == Item::Call).then_some(&mut main.call);
            line.post_early(&mut workers, call, Some(index), end)?;
            let worker = &mut workers[index];
            line.stream.counters.add("calls on other threads, merged into their rank");
            line.worker_call(&mut worker.call, (item == Item::Call).then_some(&main.call))?;
            if !next_call(worker, &mut line.stream.counters) {
                close(workers.remove(index), &mut line.stream.counters)?;
            }
        }
        if !workers.is_empty() {
            let call = (item == Item::Call).then_some(&mut main.call);
            line.post_early(&mut workers, call, None, main.now)?;
        }
        match item {
            Item::Enter(region) => line.enter(region, main.now)?,
            Item::Leave(region) => line.leave(region, &main)?,
            Item::Call if main.call.is_step => {
                line.enter_step(main.call.start)?;
                line.call(&main.call)?;
                line.leave_step(&main);
            }
            Item::Call => line.call(&main.call)?,
            Item::End => break,
        }
        if main.records.file.read_bytes != reported_bytes {
            job.advance(main.records.file.read_bytes - reported_bytes, total_bytes);
            reported_bytes = main.records.file.read_bytes;
        }
    }
    if main.damage.is_none() {
        line.emit(Op::Compute, main.now)?;
        line.stack.iter().for_each(|_| line.stream.counters.add(UNBALANCED));
    }
    close(main, &mut line.stream.counters)?;
    if process.gpu_streams > 0 {
        line.stream
            .writer
            .count("GPU streams, seen only as their rank's compute", process.gpu_streams);
    }
    Ok(Totals { events: line.stream.finish()?, records, steps: line.steps })
}

/// Moves a worker thread on to its next call that bears on other ranks.
fn next_call(worker: &mut Thread<'_>, counters: &mut Counters) -> bool {
    loop {
        match worker.next(counters) {
            Item::Call if !worker.call.acts.is_empty() => return true,
            Item::Call if matches!(worker.call.function.op, Op::Test | Op::Probe) => {
                counters.add("polls on other threads that found nothing, left out");
            }
            Item::End => return false,
            _ => {}
        }
    }
}

/// Score-P always writes a thread's own definitions, and its events mean something else without them.
fn check_definitions(
    archive: &Archive,
    rank: RankId,
    thread: &Thread<'_>,
) -> Result<(), ImportError> {
    if !thread.records.has_definitions && archive.anchor.creator.starts_with("Score-P") {
        let path = archive.file(thread.location.id, "def");
        refuse!(
            "{}, rank {rank}'s definitions, is missing. Copy the whole archive",
            path.display()
        );
    }
    Ok(())
}

fn check_end(
    archive: &Archive,
    rank: RankId,
    thread: Thread<'_>,
    job: &Job<'_>,
    counters: &mut Counters,
) -> Result<(), ImportError> {
    let Thread { damage, location, records, .. } = thread;
    let cure = format!("It holds rank {rank}. Copy the archive again, {TRY_PARTIAL}");
    match damage.map(|damage| damage.of(&archive.file(location.id, "evt"), &cure)) {
        Some(ImportError::Refused(_)) if job.options.partial => counters.add(RANKS_CUT_OFF),
        Some(error) => return Err(error),
        None if records.count != location.stated_records => {
            counters.add("threads whose stated number of records is wrong");
        }
        None => {}
    }
    Ok(())
}

const NEVER: Nanos = Nanos(i64::MIN);

struct Line<'a> {
    regions: &'a [Region],
    stream: Stream<'a>,
    paths: Vec<(RegionKey, String)>,
    /// The path that a region makes within a path, as indices.
    children: FxHashMap<(u32, u32), u32>,
    /// The open regions, each with its path.
    stack: Vec<(u32, u32)>,
    region: RegionKey,
    step: Step,
    /// The end of the last event.
    end: Nanos,
    /// That of the last MPI call.
    call_end: Nanos,
    next_step: u32,
    steps: u64,
    step_depth: usize,
}

impl Line<'_> {
    #[inline(always)]
    fn advance(&mut self, end: Nanos) -> Span {
        let start = std::mem::replace(&mut self.end, end);
        Span { region: self.region, step: self.step, start, end }
    }

    /// Fills the line up to `end` with an event that has no parts.
    #[inline(always)]
    fn emit(&mut self, op: Op, end: Nanos) -> Result<(), ImportError> {
        if end <= self.end {
            return Ok(());
        }
        let span = self.advance(end);
        self.stream.plain(op, span)
    }

    /// Puts another thread's call on the line, before the main thread's next `call`, if it has one.
    fn worker_call(&mut self, own: &mut Call, call: Option<&Call>) -> Result<(), ImportError> {
        // However long it looked for a message, the main thread went on meanwhile.
        if matches!(own.function.op, Op::Test | Op::Probe) {
            own.start = own.end;
        }
        self.cut_short(call, own.start)?;
        self.call(own)
    }

    /// The main thread's time in a `call` is no compute, though it can no longer be that call's.
    fn cut_short(&mut self, call: Option<&Call>, until: Nanos) -> Result<(), ImportError> {
        let Some(call) = call.filter(|call| call.start < until) else { return Ok(()) };
        self.emit(Op::Compute, call.start)?;
        self.emit(Op::Unmodelled(Unmodelled::Other), until)
    }

    /// Posts the sends and collectives that the line would pass on its way to `until`.
    /// It goes there for the worker `next`, or else for the main thread, which may be in a `call`.
    fn post_early(
        &mut self,
        workers: &mut [Thread<'_>],
        mut call: Option<&mut Call>,
        next: Option<usize>,
        until: Nanos,
    ) -> Result<(), ImportError> {
        let calls = workers.iter().enumerate().map(|(index, worker)| (Some(index), &worker.call));
        let mut posts: Vec<_> = calls
            .chain(call.as_deref().map(|call| (None, call)))
            .filter_map(|(thread, call)| Some((call.gives_at().filter(|&at| at < until)?, thread)))
            .collect();
        posts.sort_unstable();
        posts.pop_if(|(_, thread)| *thread == next);
        // A post within a call that waits would turn the wait so far into fixed time.
        let waiting = next
            .map(|index| &workers[index].call)
            .or(call.as_deref())
            .filter(|call| next.is_none() || !matches!(call.function.op, Op::Test | Op::Probe));
        let latest = waiting.map_or(until, |call| call.start);
        for (time, thread) in posts {
            let time = time.min(latest);
            if let Some(index) = thread {
                self.cut_short(call.as_deref(), workers[index].call.start.min(time))?;
            }
            let own = thread.map(|index| &mut workers[index].call).or(call.as_deref_mut());
            let own = own.expect("the post is of a call");
            if let Some(flush) = own.flush.take_if(|flush| flush.before_call) {
                self.emit(Op::Compute, flush.start)?;
                self.emit(Op::Flush, flush.stop)?;
            }
            self.emit(Op::Compute, time)?;
            let span = self.advance(self.end);
            self.stream.post_early(own, span)?;
        }
        Ok(())
    }

    fn call(&mut self, call: &Call) -> Result<(), ImportError> {
        if call.function.op != Op::Flush
            && call.start < std::mem::replace(&mut self.call_end, call.end)
        {
            self.stream.counters.add(OVERLAPPING_CALLS);
        }
        let (mut end, mut flush_after) = (call.end, None);
        match call.flush {
            Some(flush) if flush.before_call => {
                self.emit(Op::Compute, flush.start)?;
                self.emit(Op::Flush, flush.stop)?;
            }
            Some(flush) => (end, flush_after) = (flush.start, Some(flush.stop)),
            None => {}
        }
        self.emit(Op::Compute, call.start)?;
        let span = self.advance(self.end.max(end));
        self.stream.call(call, span)?;
        flush_after.map_or(Ok(()), |stop| self.emit(Op::Flush, stop))
    }

    fn enter(&mut self, region: u32, time: Nanos) -> Result<(), ImportError> {
        match self.regions[region as usize].is_step {
            true => self.enter_step(time)?,
            false => self.emit(Op::Compute, time)?,
        }
        if self.stack.len() == MAX_DEPTH {
            refuse!("a rank enters {MAX_DEPTH} regions without leaving one; the trace is damaged");
        }
        let path = match self.stack.last() {
            Some(&(top, path)) if top == region => path,
            top => self.child(top.map_or(0, |top| top.1), region),
        };
        self.stack.push((region, path));
        self.region = self.paths[path as usize].0;
        Ok(())
    }

    fn child(&mut self, parent: u32, region: u32) -> u32 {
        if let Some(&path) = self.children.get(&(parent, region)) {
            return path;
        }
        let (around, name) = (&self.paths[parent as usize].1, &self.regions[region as usize].name);
        if self.paths.len() == MAX_PATHS || around.len() + name.len() >= MAX_PATH_BYTES {
            self.stream.counters.add("region visits merged into the region around them");
            return parent;
        }
        let path = if parent == 0 { name.clone() } else { format!("{around}/{name}") };
        self.paths.push((self.stream.writer.region(&path), path));
        self.children.insert((parent, region), self.paths.len() as u32 - 1);
        self.paths.len() as u32 - 1
    }

    fn leave(&mut self, region: u32, main: &Thread<'_>) -> Result<(), ImportError> {
        let depth = self.stack.iter().rev().take(MAX_UNWIND).position(|open| open.0 == region);
        if depth != Some(0) {
            self.stream.counters.add(UNBALANCED);
        }
        let Some(depth) = depth else { return Ok(()) };
        self.emit(Op::Compute, main.now)?;
        for _ in 0..=depth {
            let (left, _) = self.stack.pop().expect("the region is on the stack");
            if self.regions[left as usize].is_step {
                self.leave_step(main);
            }
        }
        self.region = self.paths[self.stack.last().map_or(0, |top| top.1 as usize)].0;
        Ok(())
    }

    fn enter_step(&mut self, time: Nanos) -> Result<(), ImportError> {
        self.emit(Op::Compute, time)?;
        if self.step_depth == 0 {
            self.step = Step(self.next_step);
            self.next_step = self.next_step.saturating_add(1);
            self.steps += 1;
        }
        self.step_depth += 1;
        Ok(())
    }

    /// What lies between two steps belongs to the later one.
    fn leave_step(&mut self, main: &Thread<'_>) {
        self.step_depth -= 1;
        if self.step_depth == 0 {
            self.step = if main.has_another_step() { Step(self.next_step) } else { Step::NONE };
        }
    }
}
