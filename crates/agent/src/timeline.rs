//! The rank's timeline, with the regions and steps that the program marks.

use ripplecast_timeline::Thread;
use ripplecast_trace::setup::{CLIPPED_REGIONS, MERGED_REGIONS};
use ripplecast_trace::{Nanos, RankId, RankWriter, RegionKey, Step, WriteError};
use rustc_hash::FxHashMap;

use crate::events::{Events, Store};

/// A receive that completes within so many calls is written with what it matched.
const PATIENCE: usize = 512;
/// A program that never leaves its regions must not make paths without end.
const MAX_DEPTH: usize = 32;
/// The library passes on no more of a name.
const MAX_NAME_BYTES: usize = 200;

pub type Line<'a> = ripplecast_timeline::Timeline<Events<'a>>;

pub struct Timeline<'a> {
    pub line: Line<'a>,
    steps_ended: bool,
    /// The program's own regions that are open, and how many more were too deep.
    open: Vec<RegionKey>,
    too_deep: usize,
    children: FxHashMap<RegionKey, FxHashMap<String, RegionKey>>,
    paths: FxHashMap<RegionKey, String>,
}

impl<'a> Timeline<'a> {
    pub fn new(rank: RankId, host: &str, main: Thread, start: Nanos, sink: &'a dyn Store) -> Self {
        Self {
            line: Line::new(Events::new(RankWriter::new(rank, host), sink), main, start, PATIENCE),
            steps_ended: false,
            open: Vec::new(),
            too_deep: 0,
            children: FxHashMap::default(),
            paths: FxHashMap::default(),
        }
    }

    pub fn writer(&mut self) -> &mut RankWriter {
        &mut self.line.output.writer
    }

    /// The step, and the innermost of the program's own regions, that the rank is in.
    pub fn place(&self) -> (Step, RegionKey) {
        (self.line.step, self.line.region)
    }

    pub fn path_of(&self, region: RegionKey) -> &str {
        self.paths.get(&region).map_or("", String::as_str)
    }

    /// Comes before a change of region or step. A mark does not name its thread.
    pub fn mark(&mut self, time: Nanos, stack: u32) -> Result<(), WriteError> {
        self.line.mark_with_stack(self.line.leader(), time, stack)
    }

    /// Without a number, steps count from 1. Those below 0 come before the trace's first step.
    pub fn begin_step(&mut self, number: Option<i32>) {
        let last = Some(self.line.step).filter(|&step| step != Step::NONE);
        let next = match number.map(u32::try_from) {
            Some(Err(_)) if last.is_none() && !self.steps_ended => {
                return self.writer().count("marks of steps below 0, which belong to no step", 1);
            }
            Some(number) => number.map_or(Step::NONE, Step),
            None => Step(last.map_or(1, |step| step.0 + 1)),
        };
        if self.steps_ended || next == Step::NONE || Some(next) < last {
            return self.writer().count("defect: step marks out of order, ignored", 1);
        }
        self.line.begin_step(next);
    }

    pub fn end_steps(&mut self) {
        self.steps_ended |= self.line.step != Step::NONE;
        self.line.step = Step::NONE;
    }

    pub fn enter(&mut self, name: &str) {
        if self.open.len() == MAX_DEPTH {
            self.too_deep += 1;
            return self.writer().count(MERGED_REGIONS, 1);
        }
        if name.len() >= MAX_NAME_BYTES {
            self.writer().count(CLIPPED_REGIONS, 1);
        }
        let parent = self.line.region;
        let children = self.children.entry(parent).or_default();
        let key = children.get(name).copied().unwrap_or_else(|| {
            let path = match self.paths.get(&parent).filter(|path| !path.is_empty()) {
                Some(path) => format!("{path}/{name}"),
                None => name.to_owned(),
            };
            let key = self.line.output.writer.region(&path);
            children.insert(name.to_owned(), key);
            self.paths.insert(key, path);
            key
        });
        self.open.push(key);
        self.line.region = key;
    }

    pub fn leave(&mut self) {
        if self.too_deep > 0 {
            self.too_deep -= 1;
        } else if self.open.pop().is_none() {
            self.writer().count("regions left without being entered", 1);
        }
        self.line.region = self.open.last().copied().unwrap_or(RegionKey::NONE);
    }

    /// Hands the sink the events that had ended by `time`.
    pub fn save(&mut self, time: Nanos) -> Result<(), WriteError> {
        self.line.save(time)?;
        self.line.output.flush()
    }

    /// Saves all of a rank that was cut off. A last instant shows which step it had got to.
    pub fn abandon(mut self) -> Result<(), WriteError> {
        self.mark(self.line.now() + Nanos(1), 0)?;
        self.line.finish()?.flush()
    }

    pub fn finish(self) -> Result<(), WriteError> {
        self.line.finish()?.finish()
    }
}
