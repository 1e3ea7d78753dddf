//! Cuts one rank to an excerpt's steps.

use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use ripplecast_trace::{
    Chunk, ChunkSink, ClockSample, Nanos, RankDeclaration, RankId, RankWriter, SinkError, Step,
    TraceHeader, WriteError,
};
use serde::{Deserialize, Serialize};

use crate::read::{Kept, Selected, Stretch, unsuited};
use crate::walk::balance;
use crate::{Holder, Job, Result, Selection};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RankExcerpt {
    pub rank: RankId,
    /// The chunks of each stretch of steps, with a seam between each two.
    pub(crate) stretches: Vec<Vec<Bytes>>,
    pub(crate) seams: Vec<Seam>,
    pub events: u64,
    /// When it left the last judged step, if it has.
    pub(crate) left: Option<Nanos>,
    pub(crate) is_compared: bool,
}

impl RankExcerpt {
    pub fn bytes(&self) -> usize {
        self.stretches.iter().flatten().map(Bytes::len).sum()
    }
}

/// Where some of a rank's omitted steps lay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Seam {
    pub time: Range<Nanos>,
    pub events: Range<u64>,
    /// The [`balance`] of the omitted events if the job `is_walked`, and otherwise that of the stretch before them.
    pub balance: u64,
    pub is_walked: bool,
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

fn write(writer: &mut RankWriter, kept: Vec<Kept>) -> std::result::Result<Vec<Bytes>, WriteError> {
    let written = Written::default();
    for (mut body, events) in kept {
        let notes = std::mem::take(&mut body.notes);
        notes.counters.iter().for_each(|(name, amount)| writer.count(name, *amount));
        events.clone().try_for_each(|index| writer.push(body.event(index), &written))?;
        if let Some(report) = notes.report.filter(|_| events.end == body.len()) {
            writer.report(*report);
        }
    }
    writer.flush(&written)?;
    Ok(written.0.into_inner())
}

/// None unless both stretches have events, and in that order.
fn seam(job: &dyn Job, rank: RankId, [before, after]: &[Stretch; 2]) -> Option<Seam> {
    let has_events = |(_, events): &&Kept| !events.is_empty();
    let (last, first) =
        (before.kept.iter().rfind(has_events)?, after.kept.iter().find(has_events)?);
    let time = last.0.end[last.1.end - 1]..first.0.start[first.1.start];
    let events = last.0.first_event + last.1.end as u64..first.0.first_event + first.1.start as u64;
    let up_to = |number, body, end| {
        Some(job.balance_before(rank, number)?.wrapping_add(balance(rank, body, 0..end)))
    };
    let (last, first) = (before.kept.last()?, after.kept.first()?);
    let omitted = up_to(before.last_chunk(), &last.0, last.1.end)
        .zip(up_to(after.first_chunk, &first.0, first.1.start))
        .map(|(start, end)| end.wrapping_sub(start));
    let kept = before.kept.iter().map(|(body, events)| balance(rank, body, events.clone()));
    let balance = omitted.unwrap_or_else(|| kept.fold(0, u64::wrapping_add));
    (events.start <= events.end).then_some(Seam {
        time,
        events,
        balance,
        is_walked: omitted.is_some(),
    })
}

impl Holder<'_> {
    /// One rank's part of an excerpt.
    pub fn cut(&mut self, rank: RankId, selection: &Selection) -> Result<RankExcerpt> {
        let Selected { stretches, host, paths, is_compared } =
            self.reader(rank, selection.rank_events)?.read_selection(selection)?;
        let all = || stretches.iter().flat_map(|it| &it.kept);
        if all().next().is_none() {
            return Ok(RankExcerpt { rank, ..RankExcerpt::default() });
        }
        let events = all().map(|(_, events)| events.len() as u64).sum();
        let begins = |step: Step| {
            all().find_map(|(body, events)| {
                Some(body.start[events.clone().find(|&index| body.step[index] == step)?])
            })
        };
        let left = selection.judged.as_ref().and_then(|judged| begins(judged.end));
        let seams = stretches.array_windows().map(|pair| seam(self.job, rank, pair));
        let seams =
            Option::from_iter(seams).ok_or_else(|| unsuited(rank, "does not step with rank 0"))?;
        let mut writer = RankWriter::new(rank, &host);
        paths.iter().for_each(|path| _ = writer.region(path));
        if is_compared {
            // The build trusts clocks further if they were compared.
            writer.clock_sample(ClockSample { local: Nanos::ZERO, offset: Nanos::ZERO });
        }
        let write =
            |it: Stretch| write(&mut writer, it.kept).map_err(|error| unsuited(rank, error));
        let stretches = stretches.into_iter().map(write).collect::<Result<_>>()?;
        Ok(RankExcerpt { rank, stretches, seams, events, left, is_compared })
    }
}
