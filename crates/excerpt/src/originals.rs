//! Finds an excerpt's events in the job's own chunks, which have their call paths and measures.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_blame::{BlameError, Chunks};
use ripplecast_trace::{CallPath, ChunkBody, Measure, RankId};

use crate::{Error, Job, Result};

pub(crate) struct Originals {
    pub job: Arc<dyn Job>,
    pub has_cpu_times: bool,
    /// By rank, the numbers of its events that the excerpt lacks.
    pub omitted: Vec<Range<u64>>,
}

impl Originals {
    /// The chunk with an event, by the job's own numbers.
    fn seek(&self, rank: RankId, event: u64) -> Result<ChunkBody> {
        let mut numbers = 0..self.job.chunks(rank)?;
        while !numbers.is_empty() {
            let middle = numbers.start.midpoint(numbers.end);
            let mut arrived = (middle..numbers.end).map(|number| self.job.body(rank, number));
            match arrived.find_map(Result::transpose).transpose()? {
                Some(body) if body.first_event + body.len() as u64 <= event => {
                    numbers.start = middle + 1;
                }
                Some(body) if body.first_event <= event => return Ok(body),
                _ => numbers.end = middle,
            }
        }
        Err(Error::Unavailable(format!("event {event} of rank {rank} cannot be read")))
    }

    /// Gives a path of the latest steps the excerpt's numbers, or spells it out if it names an omitted event.
    fn renumber(
        &self,
        (rank, spelt): (RankId, &mut ChunkBody),
        path: &mut CallPath,
        find: impl Fn(&ChunkBody, usize) -> Option<CallPath>,
    ) -> Result<()> {
        let omitted = &self.omitted[rank.index()];
        match *path {
            CallPath::SameAs(event) if event >= omitted.end => {
                *path = CallPath::SameAs(event - (omitted.end - omitted.start));
            }
            CallPath::SameAs(event) if event >= omitted.start => {
                if event.wrapping_sub(spelt.first_event) >= spelt.len() as u64 {
                    *spelt = self.seek(rank, event)?;
                }
                let frames = find(spelt, (event - spelt.first_event) as usize);
                *path = frames
                    .filter(|it| matches!(it, CallPath::Frames(_)))
                    .unwrap_or(CallPath::Frames(Vec::new()));
            }
            _ => {}
        }
        Ok(())
    }

    fn read(&self, rank: RankId, event: u64) -> Result<ChunkBody> {
        let Range { start, end } = self.omitted[rank.index()];
        if event < start || start == end {
            let mut body = self.seek(rank, event)?;
            let kept = if start == end { u64::MAX } else { start - body.first_event };
            let kept = kept.min(body.len() as u64) as usize;
            keep(&mut body, 0..kept);
            return Ok(body);
        }
        let mut body = self.seek(rank, event + (end - start))?;
        let kept = end.saturating_sub(body.first_event) as usize..body.len();
        keep(&mut body, kept);
        body.first_event -= end - start;
        let spelt = &mut ChunkBody::default();
        for (_, path) in &mut body.notes.paths {
            self.renumber((rank, spelt), path, |body, index| body.listed_path(index).cloned())?;
        }
        let sampled = |measure: &Measure| match measure {
            Measure::Sampled(path) => Some(path.clone()),
            _ => None,
        };
        for (_, measure) in &mut body.notes.measures {
            if let Measure::Sampled(path) = measure {
                self.renumber((rank, spelt), path, |body, at| body.measures(at).find_map(sampled))?;
            }
        }
        Ok(body)
    }
}

/// Drops the chunk's other events.
fn keep(body: &mut ChunkBody, events: Range<usize>) {
    let is_kept = |index: &mut u32| {
        let is_within = events.contains(&(*index as usize));
        *index = index.wrapping_sub(events.start as u32);
        is_within
    };
    body.notes.paths.retain_mut(|(index, _)| is_kept(index));
    body.notes.measures.retain_mut(|(index, _)| is_kept(index));
    body.first_event += events.start as u64;
    body.shape = body.shape[events.clone()].to_vec();
    body.step = body.step[events.clone()].to_vec();
    body.start = body.start[events.clone()].to_vec();
    body.end = body.end[events].to_vec();
}

impl Chunks for Originals {
    fn holding(&self, rank: RankId, event: u64) -> ripplecast_blame::Result<ChunkBody> {
        self.read(rank, event).map_err(|error| BlameError::Invalid(error.to_string()))
    }

    fn has_cpu_times(&self) -> bool {
        self.has_cpu_times
    }

    fn is_cut_off(&self) -> bool {
        true
    }
}
