//! A running job in memory, and its diagnosis in both ways.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use ripplecast_blame::Run;
use ripplecast_blame::answer::{Diagnosis, Finding};
use ripplecast_excerpt::{
    Early, Examination, Holder, Job, KnownNotes, RankExcerpt, Result, Selection, Tallied, Tally,
    Walks,
};
use ripplecast_graph::{BuildError, CheckpointId, Chunks, Glance, RankSteps};
use ripplecast_sim::{MemoryGraph, Protocol, Scenario};
use ripplecast_trace::{
    ChunkBody, ChunkHash, ChunkSink, MemoryTrace, Nanos, RankId, Step, StepChoice, TraceHeader,
};

pub struct Saved {
    pub header: TraceHeader,
    /// By rank.
    pub chunks: Vec<Vec<Bytes>>,
    pub reads: AtomicU32,
}

impl Job for &Saved {
    fn chunks(&self, rank: RankId) -> Result<u32> {
        Saved::chunks(self, rank)
    }

    fn chunk(&self, rank: RankId, number: u32) -> Result<Option<Bytes>> {
        Job::chunk(*self, rank, number)
    }
}

struct Whole<'a>(&'a Saved);

impl Chunks for Whole<'_> {
    fn chunk(&self, rank: RankId, number: u32) -> std::result::Result<Option<Bytes>, BuildError> {
        Ok(self.0.chunks[rank.index()].get(number as usize).cloned())
    }

    fn prefix(&self, _: RankId, _: u32) -> std::result::Result<(u32, ChunkHash), BuildError> {
        unreachable!("only a forward build hashes chunks")
    }

    fn checkpoint(&self, _: CheckpointId, _: RankId) -> Option<Bytes> {
        None
    }

    fn keep_checkpoint(&self, _: CheckpointId, _: RankId, _: &[u8]) {}
}

impl Job for Saved {
    fn chunks(&self, rank: RankId) -> Result<u32> {
        Ok(self.chunks[rank.index()].len() as u32)
    }

    fn chunk(&self, rank: RankId, number: u32) -> Result<Option<Bytes>> {
        self.reads.fetch_add(1, Relaxed);
        Ok(self.chunks[rank.index()].get(number as usize).cloned())
    }
}

impl Saved {
    /// With each chunk as `change` leaves it.
    pub fn of(trace: &MemoryTrace, change: impl Fn(RankId, &mut ChunkBody)) -> Arc<Self> {
        let changed = |chunk: ripplecast_trace::Chunk| {
            let mut body = ChunkBody::decode(&chunk.bytes).unwrap();
            change(chunk.rank, &mut body);
            body.encode()
        };
        let of_rank = |rank| trace.chunks(RankId(rank)).into_iter().map(changed).collect();
        let (header, reads) = (trace.header(), AtomicU32::new(0));
        Arc::new(Self { chunks: (0..header.ranks).map(of_rank).collect(), header, reads })
    }

    pub fn ranks(&self) -> impl Iterator<Item = RankId> + use<> {
        (0..self.header.ranks).map(RankId)
    }

    pub fn cut(&self, job: &dyn Job, selection: &Selection) -> Result<Vec<RankExcerpt>> {
        let known = KnownNotes::default();
        let mut holder = Holder::new(job, &known);
        self.ranks().map(|rank| holder.cut(rank, selection)).collect()
    }

    pub fn examine(self: &Arc<Self>, selection: &Selection) -> Result<Examination> {
        self.examine_as(&**self, selection)
    }

    /// With its chunks as `job` reads them.
    pub fn examine_as(
        self: &Arc<Self>,
        job: &dyn Job,
        selection: &Selection,
    ) -> Result<Examination> {
        ripplecast_excerpt::examine(
            self.clone(),
            &self.header,
            selection,
            self.cut(job, selection)?,
        )
    }

    pub fn examine_sums(&self, selection: &Selection) -> Result<Early> {
        let known = KnownNotes::default();
        let mut holder = Holder::new(self, &known);
        let ranks = self.ranks().map(|rank| holder.sum(rank, selection)).collect::<Result<_>>()?;
        ripplecast_excerpt::examine_sums(selection, ranks)
    }

    pub fn tally(&self, steps: Range<Step>) -> Tally {
        let (known, mut all) = (KnownNotes::default(), Tally::default());
        let tallied =
            Tallied { steps, rank_events: 1 << 16, has_clocks: self.header.is_recording() };
        let mut holder = Holder::new(self, &known);
        self.ranks().for_each(|rank| all.merge(holder.tally(rank, &tallied).unwrap()).unwrap());
        all
    }

    /// The steps that show in so much of its time, to two holders that each have half of it.
    pub fn find_steps(&self, choice: Option<StepChoice>, within: Nanos) -> Option<Vec<RankSteps>> {
        let (half, all) = (self.header.ranks / 2, self.header.ranks);
        let take = |glance: &Glance| {
            let mut survey = glance.take(std::iter::once(half..all), &Whole(self))?;
            survey.merge(glance.take(std::iter::once(0..half), &Whole(self))?);
            Ok(survey)
        };
        Glance::new(self.header.clone(), choice, within).find_steps(take).ok()
    }

    /// Read from its start, with these steps or else its marks.
    pub fn walked(&self, steps: Option<Vec<RankSteps>>) -> impl Job {
        let own = |rank: RankId| (rank, steps.as_ref().map(|all| all[rank.index()].clone()));
        Walks::default().over(self, self.ranks().map(own))
    }

    /// What `diagnose --steps` says of the judged steps, on a snapshot of all up to the step after them.
    /// None if that ends earlier.
    pub fn diagnose_snapshot(&self, found: &Examination) -> Option<Diagnosis> {
        let (judged, trace) = (&found.steps[found.first_judged..], MemoryTrace::default());
        let (next, end) =
            (judged[judged.len() - 1].step.0 + 1, judged[judged.len() - 1].step.0 + 2);
        trace.begin(&self.header).unwrap();
        for (rank, chunks) in (0..).map(RankId).zip(&self.chunks) {
            let mut has_ended = false;
            for (number, bytes) in (0..).zip(chunks) {
                let mut body = ChunkBody::decode(bytes).unwrap();
                let is_beyond = |step: &Step| {
                    has_ended |= step.0 == next;
                    step.0 >= end && (has_ended || *step != Step::NONE)
                };
                let kept = body.step.iter().position(is_beyond);
                body.shape.truncate(kept.unwrap_or(usize::MAX));
                trace
                    .chunk(ripplecast_trace::Chunk { rank, number, bytes: body.encode() })
                    .unwrap();
                if kept.is_some() {
                    break;
                }
            }
        }
        let graph = ripplecast_graph::build_snapshot(&trace, Default::default()).unwrap();
        let graph = MemoryGraph::encoded(graph.plan, graph.tiles);
        let run = Run::alone(graph.run(&Scenario::default(), 1, Protocol::Ahead).unwrap().replayer);
        run.diagnose_steps(Examination::interval(judged)).ok()
    }
}

/// The fewest first steps that an excerpt has, beside `judged`.
pub fn spliced(judged: Range<u32>) -> Selection {
    Selection {
        omitted: Vec::from_iter(std::iter::once(Step(10)..Step(judged.start - 1))),
        judged: Some(Step(judged.start)..Step(judged.end)),
        rank_events: 1 << 16,
        ..Selection::default()
    }
}

/// Each fault's kind, ranks and region.
pub fn faults(findings: &[Finding]) -> Vec<String> {
    let faults = findings.iter().filter(|finding| finding.kind.is_fault());
    let mut faults = Vec::from_iter(faults.map(|it| {
        let ranks = Vec::from_iter(it.ranks.iter().map(|rank| rank.0));
        format!("{:?} {ranks:?} {}", it.kind, it.region.as_deref().unwrap_or_default())
    }));
    faults.sort();
    faults
}
