//! Finds steps in one rank's chunks, and reads them with their regions' names and comparisons of clocks.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use ripplecast_trace::{ChunkBody, ClockSample, Nanos, RankId, RegionKey, Step};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Error, Job, Result, Selection};

/// A rank may have so many times the events of rank 0, and so many more.
const MOST_EVENTS: (u64, u64) = (16, 1 << 18);
/// Agents compare their clocks more often than this.
const COMPARED_WITHIN: Nanos = Nanos(45_000_000_000);
const KNOWN_COMPARISONS: usize = 4;

/// What has been found in a job's earlier chunks. It saves looking for that again.
#[derive(Debug, Default)]
pub struct KnownNotes {
    /// The paths of the regions that it first used in omitted steps.
    paths: Mutex<FxHashMap<RegionKey, String>>,
    /// Each rank's first and latest comparisons of clocks.
    comparisons: Mutex<FxHashMap<RankId, Vec<ClockSample>>>,
}

/// Reads some of a job's ranks, one after another.
pub struct Holder<'a> {
    pub(crate) job: &'a dyn Job,
    known: &'a KnownNotes,
    /// How many chunks of the last rank began before a step. Ranks save together, so the next has about as many.
    hints: FxHashMap<Step, u32>,
}

/// A chunk, and which of its events are kept.
pub(crate) type Kept = (ChunkBody, Range<usize>);

/// Consecutive steps of a rank.
pub(crate) struct Stretch {
    pub first_chunk: u32,
    pub kept: Vec<Kept>,
}

/// A rank's events in one step and chunk.
pub(crate) struct Run<'a> {
    pub step: Step,
    pub body: &'a ChunkBody,
    pub events: Range<usize>,
}

impl Stretch {
    pub fn last_chunk(&self) -> u32 {
        (self.first_chunk + self.kept.len() as u32).saturating_sub(1)
    }

    pub fn runs(&self) -> impl Iterator<Item = Run<'_>> {
        self.kept.iter().flat_map(|(body, events)| {
            let mut start = events.start;
            body.step[events.clone()].chunk_by(Step::eq).map(move |run| {
                start += run.len();
                Run { step: run[0], body, events: start - run.len()..start }
            })
        })
    }
}

/// What an excerpt has of one rank, on the job's clock.
pub(crate) struct Selected {
    pub stretches: Vec<Stretch>,
    pub host: String,
    pub paths: Vec<String>,
    /// Whether its clock was compared with the job's.
    pub is_compared: bool,
}

pub(crate) struct Reader<'a, 'b> {
    holder: &'b mut Holder<'a>,
    rank: RankId,
    chunks: u32,
    /// How many more may be read.
    events: u64,
    clock: Vec<ClockSample>,
    /// Chunks that a search has decoded.
    probed: BTreeMap<u32, Option<ChunkBody>>,
}

/// The index of the first event in `step` or later. Steps never go down, and only start-up and shut-down have none.
fn first_in(body: &ChunkBody, step: Step, has_stepped: bool) -> usize {
    let stepping = body.step.iter().position(|&it| it != Step::NONE);
    let stepping = stepping.unwrap_or(if has_stepped { 0 } else { body.len() });
    body.step[stepping..].iter().position(|&it| it >= step).map_or(body.len(), |it| stepping + it)
}

impl<'a> Holder<'a> {
    pub fn new(job: &'a dyn Job, known: &'a KnownNotes) -> Self {
        Self { job, known, hints: FxHashMap::default() }
    }

    /// It gives up on a rank with far more than the `events` of rank 0.
    pub(crate) fn reader(&mut self, rank: RankId, events: u64) -> Result<Reader<'a, '_>> {
        let events = events.saturating_mul(MOST_EVENTS.0).saturating_add(MOST_EVENTS.1);
        let (chunks, clock, probed) = (self.job.chunks(rank)?, Vec::new(), BTreeMap::new());
        Ok(Reader { holder: self, rank, chunks, events, clock, probed })
    }
}

pub(crate) fn unsuited(rank: RankId, what: impl std::fmt::Display) -> Error {
    Error::Unsuited(format!("rank {rank} {what}"))
}

impl Reader<'_, '_> {
    fn read(&mut self, number: u32) -> Result<Option<ChunkBody>> {
        let read = || self.holder.job.body(self.rank, number);
        let Some(body) = self.probed.remove(&number).map_or_else(read, Ok)? else {
            return Ok(None);
        };
        let left = self.events.checked_sub(body.len() as u64);
        self.events = left.ok_or_else(|| unsuited(self.rank, "has far more events than rank 0"))?;
        self.clock.extend(&body.notes.clock);
        Ok(Some(body))
    }

    /// The rank's first chunks, up to the step `end` or the first that has not arrived. Says whether it got to that step.
    fn read_until(&mut self, end: Step) -> Result<(Stretch, bool)> {
        let (mut stretch, mut has_stepped) = (Stretch { first_chunk: 0, kept: Vec::new() }, false);
        for number in 0..self.chunks {
            let Some(body) = self.read(number)? else { break };
            let all = body.len();
            let until = if end == Step::NONE { all } else { first_in(&body, end, has_stepped) };
            has_stepped |= body.step.last().is_some_and(|&step| step != Step::NONE);
            stretch.kept.push((body, 0..until));
            if until < all {
                return Ok((stretch, true));
            }
        }
        Ok((stretch, false))
    }

    /// Whether a chunk begins before `step`. One without steps goes by the last that has some.
    fn begins_before(&mut self, number: u32, step: Step) -> Result<bool> {
        for number in (0..=number).rev() {
            if !self.probed.contains_key(&number) {
                self.probed.insert(number, self.holder.job.body(self.rank, number)?);
            }
            let mut steps = self.probed[&number].iter().flat_map(|body| &body.step);
            match steps.find(|&&it| it != Step::NONE) {
                Some(&first) => return Ok(first < step),
                None => _ = self.probed.remove(&number),
            }
        }
        Ok(true)
    }

    /// How many chunks begin before `step`. It searches outwards from the last rank's answer, or from the end.
    fn chunks_before(&mut self, step: Step) -> Result<u32> {
        let hint = self.holder.hints.get(&step).map_or(self.chunks, |&it| it.min(self.chunks));
        let (mut low, mut high, mut reach) = (0, self.chunks, 1u32);
        let mut next = hint.saturating_sub(1);
        while low < high {
            let probe = if (low..high).contains(&next) { next } else { low.midpoint(high) };
            if self.begins_before(probe, step)? {
                (low, next) = (probe + 1, probe.saturating_add(reach));
            } else {
                (high, next) = (probe, probe.saturating_sub(reach));
            }
            reach = reach.saturating_mul(2);
        }
        self.holder.hints.insert(step, if low < self.chunks { low } else { u32::MAX });
        Ok(low)
    }

    /// Those of `steps` that have arrived, from the chunk with the event before them. None if no step lies before them.
    pub fn read_steps(&mut self, steps: Range<Step>) -> Result<Option<Stretch>> {
        let mut kept = Vec::new();
        for number in (0..self.chunks_before(steps.end)?).rev() {
            let Some(body) = self.read(number)? else {
                kept.clear();
                continue;
            };
            let events = first_in(&body, steps.start, true)..first_in(&body, steps.end, true);
            if events.end < body.len() {
                kept.clear();
            }
            let has_start = events.start > 0;
            kept.push((body, events));
            if has_start {
                kept.reverse();
                self.probed.clear();
                return Ok(Some(Stretch { first_chunk: number, kept }));
            }
        }
        Ok(None)
    }

    /// As [`Self::read_comparisons`], for a reader that has not read the rank's first chunks.
    pub fn recall_comparisons(&mut self, stretch: &Stretch) -> Result<()> {
        let all = &self.holder.known.comparisons;
        let known = all.lock().get(&self.rank).cloned();
        self.clock.extend(known.map_or_else(|| self.first_comparisons(), Ok)?);
        if !self.clock.is_empty() {
            self.read_comparisons(stretch)?;
        }
        ClockSample::sort(&mut self.clock);
        let is_kept = |(at, _): &(usize, _)| *at == 0 || at + KNOWN_COMPARISONS >= self.clock.len();
        let kept = self.clock.iter().copied().enumerate().filter(is_kept);
        // A rank that has none may be amid its first save.
        if !self.clock.is_empty() {
            all.lock().insert(self.rank, kept.map(|(_, sample)| sample).collect());
        }
        Ok(())
    }

    /// They come with the last chunk of the rank's first save, which may have filled many.
    fn first_comparisons(&self) -> Result<Vec<ClockSample>> {
        let mut began = None;
        for number in 0..self.chunks {
            let Some(body) = self.holder.job.body(self.rank, number)? else { continue };
            let start = body.start.first().copied();
            began = began.or(start);
            if !body.notes.clock.is_empty() || start > began.map(|it| it + COMPARED_WITHIN) {
                return Ok(body.notes.clock);
            }
        }
        Ok(Vec::new())
    }

    /// Finds a comparison of clocks before a stretch, so that its steps lie between two.
    fn read_comparisons(&mut self, stretch: &Stretch) -> Result<()> {
        let time = stretch.kept[0].0.start[0];
        for number in (0..stretch.first_chunk).rev() {
            if self.clock.iter().any(|it| (time - COMPARED_WITHIN..=time).contains(&it.local)) {
                break;
            }
            let Some(body) = self.holder.job.body(self.rank, number)? else { continue };
            self.clock.extend(&body.notes.clock);
            if body.start.first().is_some_and(|&start| start < time - COMPARED_WITHIN) {
                break;
            }
        }
        Ok(())
    }

    /// Puts the kept events, and the one before each stretch, on the job's clock. Says whether there was anything to go by.
    pub fn set_clock(mut self, stretches: &mut [Stretch]) -> bool {
        ClockSample::sort(&mut self.clock);
        for stretch in stretches.iter_mut().filter(|_| !self.clock.is_empty()) {
            let mut earliest = None;
            for (body, events) in &mut stretch.kept {
                let own = events.start.saturating_sub(1)..events.end;
                let (starts, ends) = (&mut body.start[own.clone()], &mut body.end[own]);
                ripplecast_graph::to_job_clock(&self.clock, earliest, starts, ends);
                earliest = ends.last().copied().or(earliest);
            }
        }
        !self.clock.is_empty()
    }

    /// The paths of the regions that only omitted chunks name.
    fn omitted_paths(&self, stretches: &[Stretch]) -> Result<Vec<String>> {
        let [first, later @ .., last] = stretches else { return Ok(Vec::new()) };
        let shapes = later.iter().chain([last]).flat_map(|it| &it.kept).flat_map(|it| &it.0.shapes);
        let mut unnamed = FxHashSet::from_iter(shapes.map(|shape| shape.region));
        unnamed.remove(&RegionKey::NONE);
        let paths = stretches.iter().flat_map(|it| &it.kept).flat_map(|it| &it.0.notes.regions);
        paths.for_each(|path| _ = unnamed.remove(&RegionKey::of(path)));
        let names = &self.holder.known.paths;
        for number in first.last_chunk() + 1..last.first_chunk {
            if unnamed.iter().all(|key| names.lock().contains_key(key)) {
                break;
            }
            let paths = self.holder.job.body(self.rank, number)?.unwrap_or_default().notes.regions;
            names.lock().extend(paths.into_iter().map(|path| (RegionKey::of(&path), path)));
        }
        let mut names = names.lock();
        // One that no chunk names is not looked for again.
        Ok(unnamed.into_iter().map(|key| names.entry(key).or_default().clone()).collect())
    }

    /// It has the step after the judged ones too, as far as that has arrived, since calls may have waited for it.
    pub fn read_selection(mut self, selection: &Selection) -> Result<Selected> {
        let next = selection.judged.as_ref().map_or(Step::NONE, |judged| judged.end);
        let end = Step(next.0.saturating_add(1));
        let until = |gap: usize| selection.omitted.get(gap).map_or(end, |it| it.start);
        let (first, is_complete) = self.read_until(until(0))?;
        if !is_complete && !selection.omitted.is_empty() {
            return Err(unsuited(self.rank, format!("has not marked step {}", until(0))));
        }
        ClockSample::sort(&mut self.clock);
        let (is_compared, mut stretches) = (self.clock.len() > 1, vec![first]);
        if selection.has_clocks && self.clock.is_empty() {
            self.clock = self.first_comparisons()?;
        }
        for (gap, omitted) in selection.omitted.iter().enumerate() {
            let stretch = self.read_steps(omitted.end..until(gap + 1))?;
            let mut stretch = stretch.ok_or_else(|| unsuited(self.rank, "lacks a chunk"))?;
            if stretch.first_chunk <= stretches[gap].last_chunk() {
                stretch.kept[0].0.notes.counters.clear();
            }
            if is_compared {
                self.read_comparisons(&stretch)?;
            }
            stretches.push(stretch);
        }
        let notes = || stretches.iter().flat_map(|it| &it.kept).map(|(body, _)| &body.notes);
        let host = notes().find_map(|notes| notes.host.clone()).unwrap_or_default();
        let mut paths = self.omitted_paths(&stretches)?;
        paths.extend(notes().flat_map(|notes| &notes.regions).cloned());
        let is_compared = self.set_clock(&mut stretches);
        Ok(Selected { stretches, host, paths, is_compared })
    }
}
