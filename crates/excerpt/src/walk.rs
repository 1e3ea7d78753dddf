//! What only a reading of a rank from its start shows: steps that it does not mark, and the messages that it has under way.
//!
//! Each chunk is read for that once. The result is a cache, which any holder of the rank can make again.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use ripplecast_graph::{RankSteps, StepLabels};
use ripplecast_trace::{ChunkBody, Part, PartKind, RankId, Shape, Step};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{Job, Result};

/// Adds up to 0 over all ranks if each channel has as many sends as receives among these events.
pub(crate) fn balance(rank: RankId, body: &ChunkBody, events: Range<usize>) -> u64 {
    let channel = |part: &Part, ends| FxBuildHasher.hash_one((ends, part.tag, part.comm));
    let of_part = |part: &Part| match part.kind {
        _ if part.peer == RankId::NONE => 0,
        kind if kind.sends() => channel(part, (rank, part.peer)),
        PartKind::Recv | PartKind::Matched | PartKind::MatchedRecv => {
            channel(part, (part.peer, rank)).wrapping_neg()
        }
        _ => 0,
    };
    let of_shape = |shape: &Shape| shape.parts.iter().map(of_part).fold(0, u64::wrapping_add);
    let shapes = Vec::from_iter(body.shapes.iter().map(of_shape));
    body.shape[events].iter().map(|&it| shapes[it as usize]).fold(0, u64::wrapping_add)
}

/// Of one job's ranks.
#[derive(Default)]
pub struct Walks(Mutex<FxHashMap<RankId, Arc<Mutex<Walk>>>>);

#[derive(Default)]
struct Walk {
    steps: Option<(RankSteps, StepLabels)>,
    /// For each chunk, the balance up to its end, and the number of `runs` up to there.
    chunks: Vec<(u64, usize)>,
    /// With `steps`, each with how many events in a row have it.
    runs: Vec<(Step, u32)>,
}

impl Walk {
    fn before(&self, number: usize) -> (u64, usize) {
        number.checked_sub(1).map_or((0, 0), |last| self.chunks[last])
    }

    fn take(&mut self, rank: RankId, mut body: ChunkBody) {
        if let Some((_, labels)) = &mut self.steps {
            labels.set(&mut body);
            self.runs.extend(body.step.chunk_by(Step::eq).map(|run| (run[0], run.len() as u32)));
        }
        let own = balance(rank, &body, 0..body.len());
        self.chunks.push((self.before(self.chunks.len()).0.wrapping_add(own), self.runs.len()));
    }
}

/// Some ranks of a job, each up to its first chunk that has not arrived.
pub struct Walked<J> {
    job: J,
    walks: FxHashMap<RankId, Arc<Mutex<Walk>>>,
}

impl Walks {
    /// A rank without steps keeps its marks. One whose steps have changed is read again from its start.
    pub fn over<J: Job>(
        &self,
        job: J,
        ranks: impl IntoIterator<Item = (RankId, Option<RankSteps>)>,
    ) -> Walked<J> {
        let of_rank = |(rank, steps): (RankId, Option<RankSteps>)| {
            let walk = self.0.lock().get(&rank).cloned();
            let is_same = |walk: &Arc<Mutex<Walk>>| {
                walk.lock().steps.as_ref().map(|own| &own.0) == steps.as_ref()
            };
            let walk = walk.filter(is_same).unwrap_or_else(|| {
                let steps = steps.map(|steps| (steps.clone(), steps.labels()));
                Arc::new(Mutex::new(Walk { steps, ..Walk::default() }))
            });
            self.0.lock().insert(rank, walk.clone());
            (rank, walk)
        };
        Walked { job, walks: ranks.into_iter().map(of_rank).collect() }
    }
}

impl<J: Job> Job for Walked<J> {
    fn chunks(&self, rank: RankId) -> Result<u32> {
        let (arrived, mut walk) = (self.job.chunks(rank)?, self.walks[&rank].lock());
        for number in walk.chunks.len() as u32..arrived {
            ripplecast_sim::stop::check();
            let Some(body) = self.job.body(rank, number)? else { break };
            walk.take(rank, body);
        }
        Ok(walk.chunks.len() as u32)
    }

    fn chunk(&self, rank: RankId, number: u32) -> Result<Option<Bytes>> {
        self.job.chunk(rank, number)
    }

    fn body(&self, rank: RankId, number: u32) -> Result<Option<ChunkBody>> {
        let Some(mut body) = self.job.body(rank, number)? else { return Ok(None) };
        let (walk, number) = (self.walks[&rank].lock(), number as usize);
        let Some(&(_, end)) = walk.chunks.get(number) else { return Ok(None) };
        let mut steps = body.step.iter_mut();
        for &(step, events) in &walk.runs[walk.before(number).1..end] {
            steps.by_ref().take(events as usize).for_each(|own| *own = step);
        }
        Ok(Some(body))
    }

    fn balance_before(&self, rank: RankId, number: u32) -> Option<u64> {
        Some(self.walks[&rank].lock().before(number as usize).0)
    }
}
