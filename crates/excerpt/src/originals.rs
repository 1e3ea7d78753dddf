//! Finds an excerpt's events in the job's own chunks, which have their call paths and measures.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_blame::{BlameError, Chunks};
use ripplecast_trace::{CallPath, ChunkBody, Measure, RankId};

use crate::{Error, Job, Result};

pub(crate) struct Originals {
    pub job: Arc<dyn Job>,
    pub has_cpu_times: bool,
    /// By rank, the numbers of its events that the excerpt lacks, ascending.
    pub omitted: Vec<Vec<Range<u64>>>,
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

    /// Gives a path the excerpt's numbers, or spells it out if it names an omitted event.
    fn renumber(
        &self,
        (rank, spelt): (RankId, &mut ChunkBody),
        path: &mut CallPath,
        find: impl Fn(&ChunkBody, usize) -> Option<CallPath>,
    ) -> Result<()> {
        let CallPath::SameAs(event) = *path else { return Ok(()) };
        let earlier = || self.omitted[rank.index()].iter().filter(|it| it.start <= event);
        if earlier().all(|it| it.end <= event) {
            *path = CallPath::SameAs(event - earlier().map(|it| it.end - it.start).sum::<u64>());
            return Ok(());
        }
        if event.wrapping_sub(spelt.first_event) >= spelt.len() as u64 {
            *spelt = self.seek(rank, event)?;
        }
        let frames = find(spelt, (event - spelt.first_event) as usize);
        *path = frames
            .filter(|it| matches!(it, CallPath::Frames(_)))
            .unwrap_or(CallPath::Frames(Vec::new()));
        Ok(())
    }

    fn read(&self, rank: RankId, event: u64) -> Result<ChunkBody> {
        let (mut stretch, mut left_out) = (0..u64::MAX, 0);
        for omitted in &self.omitted[rank.index()] {
            if event + left_out < omitted.start {
                stretch.end = omitted.start;
                break;
            }
            (stretch.start, left_out) = (omitted.end, left_out + omitted.end - omitted.start);
        }
        let mut body = self.seek(rank, event + left_out)?;
        let index = |it: u64| it.saturating_sub(body.first_event).min(body.len() as u64) as usize;
        let kept = index(stretch.start)..index(stretch.end);
        keep(&mut body, kept);
        body.first_event -= left_out;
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
