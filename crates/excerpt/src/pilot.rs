//! Follows the steps of rank 0, which stand for the job's when an excerpt is chosen.

use std::ops::Range;

use ripplecast_trace::{ChunkBody, Nanos, RankId, Step};

use crate::long_steps::LongSteps;
use crate::{Error, Job, Result, Selection, Tallied};

/// A fault fills the judged steps well within a minute, and one that is over leaves them.
pub const JUDGED: Nanos = Nanos(30_000_000_000);
/// In fewer, a slow rank cannot be told from a stall.
pub(crate) const FEWEST_JUDGED_STEPS: u32 = 8;
/// Eight make a usual step, and the first ones may warm up.
const FEWEST_FIRST_STEPS: u32 = 10;
/// A narrow job has more first steps and more judged ones, up to so many events of all ranks.
const FIRST_EVENTS: u64 = 1 << 20;
const JUDGED_EVENTS: u64 = 2 << 20;
/// One server examines so many within a minute. 65,536 ranks of `ocean` save 55 million at a time.
const MOST_JUDGED_EVENTS: u64 = 64 << 20;
const MOST_EVENTS: u64 = 128 << 20;

/// A tally has the steps of one save, or of this much time.
const TALLIED: Nanos = Nanos(7_500_000_000);
/// The first one begins so long ago, when all ranks had saved.
const SURELY_SAVED: Nanos = Nanos(12_000_000_000);
/// No tally begins earlier.
const FURTHEST_BACK: Nanos = Nanos(600_000_000_000);
/// A job has left its loop after so much time without a step, and the events of so many.
const LOOP_ENDS: (Nanos, u64) = (Nanos(60_000_000_000), 8);

/// Of an old job it reads the first and the last chunks, and so many between them, until a long step needs its likes.
const CHUNKS_AT_EACH_END: u32 = 64;
const CHUNKS_BETWEEN: u32 = 128;
const MOST_STARTS_IN_CHUNK: usize = 64;
const MOST_STARTS: usize = 8192;

/// Where rank 0 began a step.
#[derive(Clone, Copy, Debug)]
struct Start {
    step: Step,
    /// On the rank's own clock.
    time: Nanos,
    event: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Pilot {
    next_chunk: u32,
    /// That of the last event, unless the chunks before the next one are passed over.
    step: Option<Step>,
    events: u64,
    /// From the first event's start to the last one's end.
    time: Option<Range<Nanos>>,
    reads_all: bool,
    /// Ascending. It has the first and the latest, and of many steps only some others.
    starts: Vec<Start>,
    long_steps: LongSteps,
}

impl Pilot {
    /// Reads what has arrived since the last call.
    pub fn follow(&mut self, job: &dyn Job) -> Result<()> {
        self.read(job)?;
        if self.long_steps.lacks_likes() && !self.reads_all {
            *self = Self { reads_all: true, ..Self::default() };
            self.read(job)?;
        }
        Ok(())
    }

    fn read(&mut self, job: &dyn Job) -> Result<()> {
        let (first, end) = (self.next_chunk, job.chunks(RankId(0))?);
        let stride = end.saturating_sub(first).div_ceil(CHUNKS_BETWEEN);
        for number in first..end {
            let is_near_an_end = (number - first).min(end - number) <= CHUNKS_AT_EACH_END;
            let is_read = self.reads_all || is_near_an_end || number.is_multiple_of(stride);
            match is_read.then(|| job.body(RankId(0), number)).transpose()?.flatten() {
                Some(body) => self.take(&body, number),
                // It may only be late.
                None if is_read && end - number <= 2 => return Ok(()),
                None => {
                    self.step = None;
                    self.long_steps.pass_over();
                }
            }
            self.next_chunk = number + 1;
        }
        Ok(())
    }

    fn take(&mut self, body: &ChunkBody, number: u32) {
        self.step = self.step.or((number == 0).then_some(Step::NONE));
        let mut starts = Vec::new();
        for (index, &step) in body.step.iter().enumerate() {
            if self.step.replace(step).is_some_and(|before| before != step) && step != Step::NONE {
                let event = body.first_event + index as u64;
                self.long_steps.take(step, body.start[index]);
                starts.push(Start { step, time: body.start[index], event });
            }
        }
        let stride = starts.len().div_ceil(MOST_STARTS_IN_CHUNK);
        for (index, start) in starts.iter().enumerate() {
            // Chunks are clients' data, so they may be in any order.
            let is_later = |last: &Start| {
                last.step < start.step && last.time <= start.time && last.event < start.event
            };
            if (index.is_multiple_of(stride) || index + 1 == starts.len())
                && self.starts.last().is_none_or(is_later)
            {
                self.starts.push(*start);
            }
        }
        self.events = self.events.max(body.first_event + body.len() as u64);
        if let Some((&start, &end)) = body.start.first().zip(body.end.last()) {
            self.time = Some(self.time.as_ref().map_or(start, |time| time.start)..end);
        }
        if self.starts.len() > MOST_STARTS {
            self.thin();
        }
    }

    /// Keeps the first and the latest quarter, and spaces a quarter evenly between them.
    fn thin(&mut self) {
        let between = MOST_STARTS / 4..self.starts.len() - MOST_STARTS / 4;
        let steps = self.starts[between.end].step.0 - self.starts[between.start].step.0;
        let apart = steps.div_ceil(MOST_STARTS as u32 / 4);
        let mut kept = self.starts[between.clone()].to_vec();
        kept.dedup_by_key(|start| start.step.0 / apart);
        self.starts.splice(between, kept);
    }

    /// How many events of rank 0 have arrived.
    pub fn events(&self) -> u64 {
        self.events
    }

    /// For how long rank 0 has run.
    pub fn elapsed(&self) -> Nanos {
        self.time.as_ref().map_or(Nanos::ZERO, |time| time.end - time.start)
    }

    pub fn has_steps(&self) -> bool {
        !self.starts.is_empty()
    }

    /// Whether a look has all of a job of so many ranks.
    pub fn is_small(&self, ranks: u32) -> bool {
        self.events <= (FIRST_EVENTS + JUDGED_EVENTS) / u64::from(ranks)
    }

    /// Whether rank 0 has long gone on without beginning a step.
    pub fn has_left_its_loop(&self) -> bool {
        let (Some(time), [first, .., last]) = (&self.time, &self.starts[..]) else { return true };
        let step_events = (last.event - first.event) / u64::from(last.step.0 - first.step.0);
        time.end - last.time > LOOP_ENDS.0 && self.events - last.event > LOOP_ENDS.1 * step_events
    }

    /// The next steps to tally, from `untallied` or else from a moment ago. None if rank 0 has finished none of them.
    pub fn next_tally(&self, untallied: Option<Step>, has_clocks: bool) -> Option<Tallied> {
        let [_, starts @ .., last] = &self.starts[..] else { return None };
        let older = |ago| starts.partition_point(|it| last.time - it.time >= ago).saturating_sub(1);
        let earliest = starts.get(older(untallied.map_or(SURELY_SAVED, |_| FURTHEST_BACK)))?;
        let first = untallied.map_or(earliest.step, |step| step.max(earliest.step));
        let (before, later) = starts.split_at(starts.partition_point(|it| it.step <= first));
        let start = before.last()?;
        let end = later.iter().find(|it| it.time - start.time >= TALLIED).unwrap_or(last);
        let (steps, rank_events) = (first..end.step, end.event - start.event);
        (!steps.is_empty()).then_some(Tallied { steps, rank_events, has_clocks })
    }

    /// The latest steps that all ranks have finished, if none is in an earlier step than `slowest`.
    /// Steps from `unjudged` on are among them, unless they are over [`JUDGED`] old or too many for one server.
    pub fn select(
        &self,
        ranks: u32,
        slowest: Option<Step>,
        unjudged: Option<Step>,
    ) -> Result<Selection> {
        if self.next_chunk == 0 {
            let cause = "rank 0 is yet to send a first chunk".into();
            return Err(Error::Refused { cause, cure: "wait for the job to begin".into() });
        }
        let of_each = |events: u64| events / u64::from(ranks);
        let begun = self.starts.partition_point(|start| slowest.is_none_or(|it| start.step <= it));
        let (rank_events, new_rank_events) = (self.events, self.events);
        let whole = Selection { unjudged, rank_events, new_rank_events, ..Selection::default() };
        let is_small = self.is_small(ranks);
        let (false, starts @ [first, .., end]) = (is_small, &self.starts[..begun]) else {
            return match is_small || !self.starts.is_empty() {
                true => whole.fit(ranks),
                false => Err(Error::Unsuited("it marks no steps".into())),
            };
        };
        let first_that = |holds: &dyn Fn(&Start) -> bool| starts.partition_point(|it| !holds(it));
        let last_that = |holds: &dyn Fn(&Start) -> bool| starts.partition_point(holds).max(1) - 1;
        let timely = last_that(&|start| end.time - start.time >= JUDGED);
        let cheap = first_that(&|start| end.event - start.event <= of_each(JUDGED_EVENTS));
        let due = unjudged.map_or(cheap, |step| last_that(&|start| start.step <= step));
        let enough = last_that(&|start| end.step.0 - start.step.0 >= FEWEST_JUDGED_STEPS);
        let fits = first_that(&|start| end.event - start.event <= of_each(MOST_JUDGED_EVENTS));
        let judged = cheap.min(due).max(timely).max(fits).min(enough);
        let omitted = first_that(&|start| start.step.0 - first.step.0 >= FEWEST_FIRST_STEPS)
            .max(last_that(&|start| start.event - first.event <= of_each(FIRST_EVENTS)));
        // The step at the seam has the time by which the ranks differ there, so it is not judged.
        let resumed = judged.saturating_sub(1);
        let judged_steps = starts[judged].step..end.step;
        let mut selection = Selection {
            judged: Some(judged_steps.clone()),
            rank_events: end.event,
            new_rank_events: end.event - starts[due.max(judged)].event,
            ..Selection::default()
        };
        if omitted < resumed {
            let (from, to) = (starts[omitted], starts[resumed]);
            selection.periodic = self.long_steps.periodic(judged_steps);
            selection.omitted = self.long_steps.omit(from.step..to.step, &selection.periodic);
            let steps: u32 = selection.omitted.iter().map(|it| it.end.0 - it.start.0).sum();
            let share = f64::from(steps) / f64::from(to.step.0 - from.step.0);
            selection.rank_events -= (share * (to.event - from.event) as f64) as u64;
        }
        selection.fit(ranks)
    }
}

impl Selection {
    pub fn events(&self, ranks: u32) -> u64 {
        self.rank_events.saturating_mul(ranks.into())
    }

    fn fit(self, ranks: u32) -> Result<Self> {
        match self.events(ranks) <= MOST_EVENTS {
            true => Ok(self),
            false => Err(Error::Unsuited("its steps are too large for one server".into())),
        }
    }
}
