//! Reads a rank's threads side by side, and gives its timeline their calls in the order of their ends.
//!
//! The main thread gives the regions and steps.

use ripplecast_trace::setup::{CLIPPED_REGIONS, MERGED_REGIONS};
use ripplecast_trace::{MpiCall, Nanos, Op, RankId, RankWriter, RegionKey, Step};
use rustc_hash::FxHashMap;

use super::Archive;
use super::definitions::Region;
use super::devices::Devices;
use super::stream::{MAIN, Stream};
use super::thread::{Call, Item, Thread, UNBALANCED};
use crate::ImportError;
use crate::import::{Counters, Job, RANKS_CUT_OFF, TRY_PARTIAL, is_too_deep, refuse};

/// A rank's further regions take the path around them.
const MAX_PATHS: usize = 1 << 14;
const MAX_BYTES_OF_PATHS: usize = 16 << 20;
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
    let mut main = Thread::open(archive, rank, process.main)?;
    check_definitions(archive, rank, &main)?;
    let (mut records, mut counters) = (0, Counters::default());
    let mut close = |thread: Thread<'_>, counters: &mut Counters| {
        records += thread.records.count;
        check_end(archive, rank, thread, job, counters)
    };
    // Each with its number, and with its next call.
    let mut workers = Vec::new();
    for &location in &process.workers {
        if archive.file_bytes(location.id, "evt")?.is_none() {
            counters.add(match location.stated_records {
                0 => "threads with no event file",
                _ => "defect: threads whose event file is missing",
            });
            continue;
        }
        let mut worker = Thread::open(archive, rank, location)?;
        if location.stated_records > 0 {
            check_definitions(archive, rank, &worker)?;
        }
        match next_call(&mut worker, &mut counters) {
            true => workers.push((MAIN + 1 + workers.len() as u32, worker)),
            false => close(worker, &mut counters)?,
        }
    }
    let mut item = main.next(&mut counters);
    let starts = workers.iter().map(|(_, worker)| worker.call.start).chain(main.first);
    let start = starts.min().unwrap_or(main.now);
    let mut line = Line {
        regions: &archive.definitions.regions,
        stream: Stream::new((writer, job.sink), counters, 1 + workers.len(), start),
        paths: vec![(RegionKey::NONE, String::new())],
        bytes_of_paths: 0,
        children: FxHashMap::default(),
        stack: Vec::new(),
        next_step: job.options.first_step.unwrap_or(1),
        steps: 0,
        step_depth: 0,
    };
    workers.iter().for_each(|(number, worker)| line.stream.announce(*number, &worker.call));

    let mut devices =
        Devices::open(archive, (process.main, &process.gpu_streams), &mut line.stream)?;
    let mut reported_bytes = 0;
    loop {
        if item == Item::Call && !workers.is_empty() {
            line.stream.announce(MAIN, &main.call);
        }
        while let Some(index) = (0..workers.len()).min_by_key(|&index| workers[index].1.call.end) {
            let (number, worker) = &mut workers[index];
            if item != Item::End && worker.call.end > main.now {
                break;
            }
            line.stream.call(*number, &worker.call)?;
            match next_call(worker, line.stream.counters()) {
                true => line.stream.announce(*number, &worker.call),
                false => close(workers.remove(index).1, line.stream.counters())?,
            }
        }
        match item {
            Item::Enter(region) => {
                line.enter(region, main.now)?;
                if let Some(call) = line.regions[region as usize].device_call {
                    devices.enter((region, call), main.now, &mut line.stream)?;
                }
            }
            Item::Leave(region) => {
                devices.leave(region, main.now, &mut line.stream)?;
                line.leave(region, &main)?;
            }
            Item::Call if main.call.is_step => {
                line.enter_step(main.call.start)?;
                line.stream.call(MAIN, &main.call)?;
                line.leave_step(&main);
            }
            Item::Call => line.stream.call(MAIN, &main.call)?,
            Item::End => break,
        }
        if main.records.file.read_bytes != reported_bytes {
            job.advance(main.records.file.read_bytes - reported_bytes, total_bytes);
            reported_bytes = main.records.file.read_bytes;
        }
        item = main.next(line.stream.counters());
    }
    if main.damage.is_none() {
        line.mark(main.now)?;
        line.stack.iter().for_each(|_| line.stream.counters().add(UNBALANCED));
    }
    close(main, line.stream.counters())?;
    devices.finish(&mut line.stream);
    Ok(Totals { events: line.stream.finish()?, records, steps: line.steps })
}

/// Moves a worker thread on to its next call that may bear on other ranks.
fn next_call(worker: &mut Thread<'_>, counters: &mut Counters) -> bool {
    loop {
        match (worker.next(counters), &worker.call) {
            (Item::End, _) => return false,
            (Item::Call, Call { acts, function, .. }) => {
                let is_local = *function == MpiCall::LOCAL || function.op == Op::Flush;
                if !(is_local && acts.is_empty()) {
                    return true;
                }
            }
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
    let Thread { damage, damage_ahead, location, records, .. } = thread;
    let damage = damage.or(damage_ahead.into_inner());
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

struct Line<'a> {
    regions: &'a [Region],
    stream: Stream<'a>,
    paths: Vec<(RegionKey, String)>,
    bytes_of_paths: usize,
    /// The path that a region makes within a path, as indices.
    children: FxHashMap<(u32, u32), u32>,
    /// The open regions, each with its path.
    stack: Vec<(u32, u32)>,
    next_step: u32,
    steps: u64,
    step_depth: usize,
}

impl Line<'_> {
    /// Comes before a change of region or step.
    #[inline(always)]
    fn mark(&mut self, time: Nanos) -> Result<(), ImportError> {
        Ok(self.stream.timeline.mark(MAIN, time)?)
    }

    fn enter(&mut self, region: u32, time: Nanos) -> Result<(), ImportError> {
        match self.regions[region as usize].is_step {
            true => self.enter_step(time)?,
            false => self.mark(time)?,
        }
        if self.stack.len() == MAX_DEPTH {
            refuse!("a rank enters {MAX_DEPTH} regions without leaving one; the trace is damaged");
        }
        if self.regions[region as usize].is_confused {
            self.stream.counters().add(CLIPPED_REGIONS);
        }
        let path = match self.stack.last() {
            Some(&(top, path)) if top == region => path,
            top => self.child(top.map_or(0, |top| top.1), region),
        };
        self.stack.push((region, path));
        self.stream.timeline.region = self.paths[path as usize].0;
        Ok(())
    }

    fn child(&mut self, parent: u32, region: u32) -> u32 {
        if let Some(&path) = self.children.get(&(parent, region)) {
            return path;
        }
        let (around, name) = (&self.paths[parent as usize].1, &self.regions[region as usize].name);
        if is_too_deep(around, name)
            || self.paths.len() == MAX_PATHS
            || self.bytes_of_paths > MAX_BYTES_OF_PATHS
        {
            self.stream.counters().add(MERGED_REGIONS);
            return parent;
        }
        let path = if parent == 0 { name.clone() } else { format!("{around}/{name}") };
        self.bytes_of_paths += path.len();
        self.paths.push((self.stream.timeline.output.writer.region(&path), path));
        self.children.insert((parent, region), self.paths.len() as u32 - 1);
        self.paths.len() as u32 - 1
    }

    fn leave(&mut self, region: u32, main: &Thread<'_>) -> Result<(), ImportError> {
        let depth = self.stack.iter().rev().take(MAX_UNWIND).position(|open| open.0 == region);
        if depth != Some(0) {
            self.stream.counters().add(UNBALANCED);
        }
        let Some(depth) = depth else { return Ok(()) };
        self.mark(main.now)?;
        for _ in 0..=depth {
            let (left, _) = self.stack.pop().expect("the region is on the stack");
            if self.regions[left as usize].is_step {
                self.leave_step(main);
            }
        }
        self.stream.timeline.region =
            self.paths[self.stack.last().map_or(0, |top| top.1 as usize)].0;
        Ok(())
    }

    fn enter_step(&mut self, time: Nanos) -> Result<(), ImportError> {
        self.mark(time)?;
        if self.step_depth == 0 {
            self.stream.timeline.begin_step(Step(self.next_step));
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
            self.stream.timeline.step =
                if main.has_another_step() { Step(self.next_step) } else { Step::NONE };
        }
    }
}
