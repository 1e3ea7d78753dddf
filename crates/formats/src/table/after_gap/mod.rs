//! Makes a trace of the part of a recording that follows lost chunks.
//!
//! Messages match by their order, so no graph can be built across a gap. The part after it is an
//! excerpt of its run, and is [lined up](super::excerpt) as a table's is.

mod copy;
mod start;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;
use ripplecast_trace::{
    ChunkBody, ChunkSink, ClockSample, CommId, Counter, Event, Nanos, Notes, Op, Part, RankId,
    RankReport, Step,
};
use rustc_hash::FxHashSet;

use self::start::Start;
use super::excerpt::{self, Ends, Scan};
use crate::ImportError;

/// How far the clocks of two hosts may be apart once they have been compared.
const CLOCK_SLACK_NS: i64 = 200_000;

/// What is left of one rank.
pub trait RankSource {
    /// Whatever is known of the notes of the chunks that are lost.
    fn names(&self) -> &Notes;
    /// How many chunks it had.
    fn chunks(&self) -> u32;
    /// Whether it ended with the last of those.
    fn is_whole(&self) -> bool;
    /// None if it is lost.
    fn chunk(&mut self, number: u32) -> Result<Option<ChunkBody>, ImportError>;
}

/// Chunks of a rank with none lost between them.
#[derive(Clone)]
struct Stretch {
    chunks: Range<u32>,
    /// On the job's clock. It is open at the rank's own start and end.
    time_ns: Range<i64>,
}

struct Outline {
    host: Option<String>,
    /// Ascending.
    clock: Vec<ClockSample>,
    stretches: Vec<Stretch>,
}

impl Outline {
    fn of(source: &mut impl RankSource) -> Result<Self, ImportError> {
        let Notes { host, clock, .. } = source.names().clone();
        let mut outline = Self { host, clock, stretches: Vec::new() };
        let mut found = Vec::<(Range<u32>, Option<(Nanos, Nanos)>)>::new();
        for number in 0..source.chunks() {
            let Some(body) = source.chunk(number)? else { continue };
            let before = found.pop_if(|(chunks, _)| chunks.end == number);
            let (chunks, time) = before.unwrap_or((number..number, None));
            let first = time.map(|it| it.0).or(body.start.first().copied());
            let last = body.end.last().copied().or(time.map(|it| it.1));
            found.push((chunks.start..number + 1, first.zip(last)));
            outline.host = outline.host.or(body.notes.host);
            outline.clock.extend(body.notes.clock);
        }
        ClockSample::sort(&mut outline.clock);
        for (chunks, time) in found {
            let is_last = source.is_whole() && chunks.end == source.chunks();
            let (first, last) = time.map(|it| (outline.job_ns(it.0), outline.job_ns(it.1))).unzip();
            let first = (chunks.start == 0).then_some(i64::MIN).or(first);
            let time = first.zip(is_last.then_some(i64::MAX).or(last));
            outline.stretches.extend(time.map(|it| Stretch { chunks, time_ns: it.0..it.1 }));
        }
        Ok(outline)
    }

    /// Moves a rank that had no comparison of its own to the job's clock.
    fn borrow_clock(&mut self, clock: Vec<ClockSample>) {
        self.clock = clock;
        let mut stretches = std::mem::take(&mut self.stretches);
        let ends = stretches.iter_mut().flat_map(|it| [&mut it.time_ns.start, &mut it.time_ns.end]);
        for time_ns in ends.filter(|ns| ![i64::MIN, i64::MAX].contains(ns)) {
            *time_ns = self.job_ns(Nanos(*time_ns));
        }
        self.stretches = stretches;
    }

    /// The first stretch that goes on after a time.
    fn at(&self, time_ns: i64) -> Option<&Stretch> {
        self.stretches.iter().find(|it| it.time_ns.end > time_ns)
    }

    /// A time of the rank on the job's clock.
    fn job_ns(&self, local: Nanos) -> i64 {
        let (earlier, later) =
            self.clock.split_at(self.clock.partition_point(|it| it.local <= local));
        let offset_ns = match (earlier.last(), later.first()) {
            (Some(from), Some(to)) => {
                let share = (local - from.local).0 as f64 / (to.local - from.local).0 as f64;
                from.offset.0 + (share * (to.offset - from.offset).0 as f64) as i64
            }
            (from, to) => from.or(to).map_or(0, |sample| sample.offset.0),
        };
        local.0.saturating_add(offset_ns)
    }
}

/// A recording that may have lost chunks. `open` gives one of its ranks.
pub struct Recording<F> {
    open: F,
    ranks: BTreeMap<RankId, Outline>,
}

/// A time after a gap for which all ranks have their events.
#[derive(Clone, Copy)]
pub struct Remainder {
    from_ns: i64,
    /// Whether all ranks reach their end in it.
    pub is_whole: bool,
}

impl<S: RankSource, F: Fn(RankId) -> Result<S, ImportError> + Sync> Recording<F> {
    pub fn read(ranks: &[RankId], open: F) -> Result<Self, ImportError> {
        let outline = |&rank: &RankId| Ok((rank, Outline::of(&mut open(rank)?)?));
        let mut ranks: BTreeMap<_, _> =
            ranks.par_iter().map(outline).collect::<Result<_, ImportError>>()?;
        // A rank's only comparison of its clock may be lost. The others of its host have the same.
        let known = ranks.values().filter(|it| !it.clock.is_empty());
        let clocks = BTreeMap::from_iter(known.map(|it| (it.host.clone(), it.clock.clone())));
        for rank in ranks.values_mut().filter(|it| it.clock.is_empty()) {
            rank.borrow_clock(clocks.get(&rank.host).cloned().unwrap_or_default());
        }
        Ok(Self { open, ranks })
    }

    /// In the order of time.
    pub fn remainders(&self) -> Vec<Remainder> {
        let (mut found, mut from_ns) = (Vec::new(), i64::MIN);
        while let Some(all) =
            self.ranks.values().map(|it| it.at(from_ns)).collect::<Option<Vec<_>>>()
            && let Some(first_ns) = all.iter().map(|it| it.time_ns.start).max()
            && let Some(last_ns) = all.iter().map(|it| it.time_ns.end).min()
        {
            if i64::MIN < first_ns && first_ns < last_ns {
                found.push(Remainder { from_ns: first_ns, is_whole: last_ns == i64::MAX });
            }
            from_ns = first_ns.max(last_ns);
        }
        found
    }

    /// Gives `sink` the chunks of a trace of `remainder`, after its header.
    pub fn write(&self, remainder: Remainder, sink: &dyn ChunkSink) -> Result<(), ImportError> {
        let starts = start::choose(remainder.from_ns, self.each(remainder, |_, it| it.glance())?);
        let first_host = self.ranks.values().next().and_then(|it| it.host.as_ref());
        let has_one_host = self.ranks.values().all(|it| it.host.as_ref() == first_host);
        let slack_ns = if has_one_host { 0 } else { CLOCK_SLACK_NS };
        let scans = self.each(remainder, |rank, mut part| {
            let (mut scan, mut events) = (Scan::default(), Events::new(starts[&rank]));
            while let Some(body) = part.next_chunk()? {
                if let Some(last) = body.notes.report.as_ref().filter(|it| it.next_by.is_none()) {
                    scan.finished_collectives = finished_collectives(last).collect();
                }
                for event in body.events() {
                    let [start_ns, end_ns] =
                        [event.start, event.end].map(|it| part.outline.job_ns(it));
                    for own in events.take(&event, part.outline).into_iter().flatten() {
                        scan.add(own, (start_ns, end_ns + slack_ns), self.ranks.len());
                    }
                }
            }
            (scan.unopened, scan.is_whole) = (events.unopened, part.is_whole);
            Ok(scan)
        })?;
        let ends =
            Ends { first_step: None, is_continued: true, last_step_is_whole: false, clocks: None };
        let filters = excerpt::plan(scans, ends).filters;
        let copy = |rank, part: RankPart<S>| {
            let filter = filters.get(&rank).cloned().unwrap_or_default();
            part.copy(rank, (Events::new(starts[&rank]), filter), sink)
        };
        self.each(remainder, copy).map(drop)
    }

    fn each<T: Send>(
        &self,
        Remainder { from_ns, .. }: Remainder,
        work: impl Fn(RankId, RankPart<S>) -> Result<T, ImportError> + Sync,
    ) -> Result<BTreeMap<RankId, T>, ImportError> {
        let one = |(&rank, outline): (&RankId, &Outline)| {
            let Stretch { chunks, time_ns } =
                outline.at(from_ns).expect("all ranks have it").clone();
            let (source, is_whole) = ((self.open)(rank)?, time_ns.end == i64::MAX);
            Ok((rank, work(rank, RankPart { source, outline, chunks, from_ns, is_whole })?))
        };
        self.ranks.par_iter().map(one).collect()
    }
}

fn finished_collectives(report: &RankReport) -> impl Iterator<Item = (CommId, u64)> {
    report.counts.iter().filter_map(|&(counter, entered)| {
        let Counter::Collectives(comm) = counter else { return None };
        let is_in_one = report.entered.is_some_and(|it| it.comm == comm);
        Some((comm, entered.saturating_sub(is_in_one.into())))
    })
}

/// One rank's chunks for a [`Remainder`].
struct RankPart<'a, S> {
    source: S,
    outline: &'a Outline,
    /// Those that are still to be read.
    chunks: Range<u32>,
    from_ns: i64,
    is_whole: bool,
}

impl<S: RankSource> RankPart<'_, S> {
    fn next_chunk(&mut self) -> Result<Option<ChunkBody>, ImportError> {
        let Some(number) = self.chunks.next() else { return Ok(None) };
        let gone = || ImportError::Refused("more chunks were lost meanwhile; try again".into());
        self.source.chunk(number)?.ok_or_else(gone).map(Some)
    }
}

/// Passes over a rank's events before its start, and over the ends of the requests that those made.
struct Events {
    /// None once it has come.
    start: Option<Start>,
    open: FxHashSet<u64>,
    unopened: u64,
    parts: Vec<Part>,
}

impl Events {
    fn new(start: Start) -> Self {
        Self { start: Some(start), open: FxHashSet::default(), unopened: 0, parts: Vec::new() }
    }

    /// The parts that are left of the next event, unless it is passed over.
    fn take(&mut self, event: &Event, outline: &Outline) -> Option<&mut Vec<Part>> {
        let belongs_to_last = matches!(event.op, Op::OffCpu(_) | Op::Resume);
        self.start.take_if(|start| match *start {
            Start::Step(first) => event.step >= first && event.step != Step::NONE,
            Start::After(time_ns) => outline.job_ns(event.start) > time_ns && !belongs_to_last,
        });
        if self.start.is_some() {
            return None;
        }
        event.parts.clone_into(&mut self.parts);
        self.parts.retain(|part| match part.request {
            Some(request) if part.kind.ends_request() => self.open.remove(&request),
            request => {
                self.open.extend(request);
                true
            }
        });
        self.unopened += (event.parts.len() - self.parts.len()) as u64;
        Some(&mut self.parts)
    }
}
