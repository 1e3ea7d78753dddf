//! Cuts one rank to an excerpt's steps, and puts it on the job's clock.

use std::hash::BuildHasher;
use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use ripplecast_trace::{
    Chunk, ChunkBody, ChunkSink, ClockSample, Nanos, Part, PartKind, RankDeclaration, RankId,
    RankWriter, RegionKey, Shape, SinkError, Step, TraceHeader,
};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::{Error, Job, Result, Selection};

/// A rank may have so many times the events of rank 0, and so many more.
const MOST_EVENTS: (u64, u64) = (16, 1 << 18);
/// Agents compare their clocks more often than this.
const COMPARED_WITHIN: Nanos = Nanos(45_000_000_000);

/// The paths of the regions that a job first used in omitted steps. It saves looking for them again.
#[derive(Debug, Default)]
pub struct RegionNames(Mutex<FxHashMap<RegionKey, String>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RankExcerpt {
    pub rank: RankId,
    /// The chunks before the omitted steps, and those after them. With none omitted, all are `latest`.
    pub(crate) first: Vec<Bytes>,
    pub(crate) latest: Vec<Bytes>,
    pub(crate) seam: Option<Seam>,
    pub events: u64,
    /// When it left the last judged step, if it has.
    pub(crate) left: Option<Nanos>,
}

impl RankExcerpt {
    pub fn bytes(&self) -> usize {
        self.first.iter().chain(&self.latest).map(Bytes::len).sum()
    }
}

/// Where a rank's omitted steps lay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Seam {
    pub time: Range<Nanos>,
    pub events: Range<u64>,
    /// As [`balance`] gives it for the events before.
    pub balance: u64,
}

#[derive(Default)]
struct Written(Mutex<Vec<Bytes>>);

impl ChunkSink for Written {
    fn begin(&self, _: &TraceHeader) -> std::result::Result<(), SinkError> {
        Ok(())
    }

    fn chunk(&self, chunk: Chunk) -> std::result::Result<(), SinkError> {
        self.0.lock().push(chunk.bytes);
        Ok(())
    }

    fn declare(&self, _: RankDeclaration) -> std::result::Result<(), SinkError> {
        Ok(())
    }
}

/// A chunk, and which of its events are kept.
type Kept = (ChunkBody, Range<usize>);

struct Cutter<'a> {
    job: &'a dyn Job,
    rank: RankId,
    chunks: u32,
    /// How many more may be read.
    events: u64,
    clock: Vec<ClockSample>,
    /// The step after the judged ones, and when the rank began it.
    next: (Step, Option<Nanos>),
}

/// The index of the first event in `step` or later. Steps never go down, and only start-up and shut-down have none.
fn first_in(body: &ChunkBody, step: Step, has_stepped: bool) -> Option<usize> {
    let stepping =
        if has_stepped { 0 } else { body.step.iter().position(|&it| it != Step::NONE)? };
    let later = body.step[stepping..].iter().position(|&it| it >= step)?;
    Some(stepping + later)
}

/// Adds up to 0 over all ranks if each message that these events send has its receive among theirs.
fn balance(rank: RankId, kept: &[Kept]) -> u64 {
    let channel = |part: &Part, ends| FxBuildHasher.hash_one((ends, part.tag, part.comm));
    let of_part = |part: &Part| match part.kind {
        _ if part.peer == RankId::NONE => 0,
        kind if kind.sends() => channel(part, (rank, part.peer)),
        PartKind::Recv | PartKind::Matched | PartKind::MatchedRecv => {
            channel(part, (part.peer, rank)).wrapping_neg()
        }
        _ => 0,
    };
    let of_chunk = |(body, events): &Kept| {
        let of_shape = |shape: &Shape| shape.parts.iter().map(of_part).fold(0, u64::wrapping_add);
        let shapes = Vec::from_iter(body.shapes.iter().map(of_shape));
        body.shape[events.clone()].iter().map(|&it| shapes[it as usize]).fold(0, u64::wrapping_add)
    };
    kept.iter().map(of_chunk).fold(0, u64::wrapping_add)
}

impl Cutter<'_> {
    fn unsuited(&self, what: impl std::fmt::Display) -> Error {
        Error::Unsuited(format!("rank {} {what}", self.rank))
    }

    fn read(&mut self, number: u32) -> Result<Option<ChunkBody>> {
        let Some(body) = self.job.body(self.rank, number)? else { return Ok(None) };
        let left = self.events.checked_sub(body.len() as u64);
        self.events = left.ok_or_else(|| self.unsuited("has far more events than rank 0"))?;
        self.clock.extend(&body.notes.clock);
        Ok(Some(body))
    }

    /// Adds the rank's first chunks, up to the step `end` or the first that has not arrived. Says whether it got to that step.
    fn read_until(&mut self, kept: &mut Vec<Kept>, end: Step) -> Result<bool> {
        let mut has_stepped = false;
        for number in 0..self.chunks {
            let Some(body) = self.read(number)? else { break };
            let until = first_in(&body, end, has_stepped).filter(|_| end != Step::NONE);
            let all = body.len();
            has_stepped |= body.step.last().is_some_and(|&step| step != Step::NONE);
            kept.push((body, 0..until.unwrap_or(all)));
            if until.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The chunks from the one in which `steps` begin, which is `earliest` or later, and the number of that one.
    fn read_back(&mut self, steps: Range<Step>, earliest: u32) -> Result<(u32, Vec<Kept>)> {
        let mut kept = Vec::new();
        for number in (earliest..self.chunks).rev() {
            let Some(body) = self.read(number)? else {
                kept.clear();
                continue;
            };
            let has_stepped = number > earliest;
            let first = |step| first_in(&body, step, has_stepped).unwrap_or(body.len());
            let events = first(steps.start)..first(steps.end);
            if events.end < body.len() {
                self.events +=
                    kept.drain(..).map(|(later, _): Kept| later.len() as u64).sum::<u64>();
            }
            let has_start = events.start > 0;
            kept.push((body, events));
            if has_start {
                kept.reverse();
                return Ok((number, kept));
            }
        }
        Err(self.unsuited("lacks a chunk"))
    }

    /// Finds a comparison of clocks before `time`, so that the latest steps lie between two.
    fn read_comparisons(&mut self, chunks: Range<u32>, time: Nanos) -> Result<()> {
        for number in chunks.rev() {
            if self.clock.iter().any(|it| (time - COMPARED_WITHIN..=time).contains(&it.local)) {
                break;
            }
            let Some(body) = self.job.body(self.rank, number)? else { continue };
            self.clock.extend(&body.notes.clock);
            if body.start.first().is_some_and(|&start| start < time - COMPARED_WITHIN) {
                break;
            }
        }
        Ok(())
    }

    /// The paths of the regions in `latest` that only omitted chunks name.
    fn omitted_paths(
        &self,
        [first, latest]: [&[Kept]; 2],
        omitted: Range<u32>,
        names: &RegionNames,
    ) -> Result<Vec<String>> {
        let shapes = latest.iter().flat_map(|(body, _)| &body.shapes);
        let mut unnamed = FxHashSet::from_iter(shapes.map(|shape| shape.region));
        unnamed.remove(&RegionKey::NONE);
        let paths = first.iter().chain(latest).flat_map(|(body, _)| &body.notes.regions);
        paths.for_each(|path| _ = unnamed.remove(&RegionKey::of(path)));
        for number in omitted {
            if unnamed.iter().all(|key| names.0.lock().contains_key(key)) {
                break;
            }
            let paths = self.job.body(self.rank, number)?.unwrap_or_default().notes.regions;
            names.0.lock().extend(paths.into_iter().map(|path| (RegionKey::of(&path), path)));
        }
        let mut names = names.0.lock();
        // One that no chunk names is not looked for again.
        Ok(unnamed.into_iter().map(|key| names.entry(key).or_default().clone()).collect())
    }

    /// Gives the chunks, and the time from the first event's start to the last one's end.
    fn write(
        &mut self,
        writer: &mut RankWriter,
        kept: Vec<Kept>,
    ) -> Result<(Vec<Bytes>, Option<Range<Nanos>>)> {
        let (written, mut span) = (Written::default(), None::<Range<Nanos>>);
        for (mut body, events) in kept {
            let notes = std::mem::take(&mut body.notes);
            notes.regions.iter().for_each(|path| _ = writer.region(path));
            notes.counters.iter().for_each(|(name, amount)| writer.count(name, *amount));
            if !self.clock.is_empty() && !events.is_empty() {
                let (starts, ends) =
                    (&mut body.start[events.clone()], &mut body.end[events.clone()]);
                let earliest = span.as_ref().map(|span| span.end);
                ripplecast_graph::to_job_clock(&self.clock, earliest, starts, ends);
            }
            for index in events.clone() {
                writer.push(body.event(index), &written).map_err(|error| self.unsuited(error))?;
            }
            if !events.is_empty() {
                let start = span.map_or(body.start[events.start], |span| span.start);
                span = Some(start..body.end[events.end - 1]);
                let next = events.clone().find(|&index| body.step[index] == self.next.0);
                self.next.1 = self.next.1.or(next.map(|index| body.start[index]));
            }
            if let Some(report) = notes.report.filter(|_| events.end == body.len()) {
                writer.report(*report);
            }
        }
        writer.flush(&written).map_err(|error| self.unsuited(error))?;
        Ok((written.0.into_inner(), span))
    }
}

/// One rank's part of an excerpt. It has the step after the judged ones too, as far as that has
/// arrived, since calls in the last judged step may have waited for it.
pub fn cut(
    job: &dyn Job,
    rank: RankId,
    selection: &Selection,
    names: &RegionNames,
) -> Result<RankExcerpt> {
    let events = selection.rank_events.saturating_mul(MOST_EVENTS.0).saturating_add(MOST_EVENTS.1);
    let next = selection.judged.as_ref().map_or(Step::NONE, |judged| judged.end);
    let (chunks, end) = (job.chunks(rank)?, Step(next.0.saturating_add(1)));
    let mut cutter = Cutter { job, rank, chunks, events, clock: Vec::new(), next: (next, None) };
    let (mut first, mut latest, mut paths) = (Vec::new(), Vec::new(), Vec::new());
    if let Some(omitted) = &selection.omitted {
        if !cutter.read_until(&mut first, omitted.start)? {
            return Err(cutter.unsuited(format!("has not marked step {}", omitted.start)));
        }
        let (is_compared, last_first) = (cutter.clock.len() > 1, first.len() as u32 - 1);
        let resumed;
        (resumed, latest) = cutter.read_back(omitted.end..end, last_first)?;
        if resumed == last_first {
            latest[0].0.notes.counters.clear();
        }
        paths = cutter.omitted_paths([&first, &latest], last_first + 1..resumed, names)?;
        if is_compared {
            cutter.read_comparisons(last_first + 1..resumed, latest[0].0.start[0])?;
        }
    } else {
        cutter.read_until(&mut latest, end)?;
    }
    cutter.clock.sort_by_key(|sample| sample.local);
    cutter.clock.dedup_by_key(|sample| sample.local);
    let all = || first.iter().chain(&latest);
    let events = all().map(|(_, events)| events.len() as u64).sum();
    if all().next().is_none() {
        let (first, latest, seam, left) = Default::default();
        return Ok(RankExcerpt { rank, first, latest, seam, events, left });
    }
    let mut writer =
        RankWriter::new(rank, all().find_map(|(body, _)| body.notes.host.as_deref()).unwrap_or(""));
    paths.iter().for_each(|path| _ = writer.region(path));
    if !cutter.clock.is_empty() {
        // The build trusts clocks further if they were compared.
        writer.clock_sample(ClockSample { local: Nanos::ZERO, offset: Nanos::ZERO });
    }
    let number = |(body, _): &Kept, index: usize| body.first_event + index as u64;
    let omitted = first.last().zip(latest.first());
    let omitted =
        omitted.map(|(before, after)| number(before, before.1.end)..number(after, after.1.start));
    let balance = if omitted.is_some() { balance(rank, &first) } else { 0 };
    let (first, before) = match omitted {
        Some(_) => cutter.write(&mut writer, first)?,
        None => Default::default(),
    };
    let (latest, after) = cutter.write(&mut writer, latest)?;
    let seam = match (omitted, before.zip(after)) {
        (None, _) => None,
        (Some(events), Some((before, after))) if events.start <= events.end => {
            Some(Seam { time: before.end..after.start, events, balance })
        }
        _ => return Err(cutter.unsuited("does not step with rank 0")),
    };
    Ok(RankExcerpt {
        rank,
        first,
        latest,
        seam,
        events,
        left: cutter.next.1.filter(|_| next != Step::NONE),
    })
}
