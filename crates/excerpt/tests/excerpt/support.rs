//! A running job in memory, and its diagnosis in both ways.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use ripplecast_blame::Run;
use ripplecast_blame::answer::Diagnosis;
use ripplecast_excerpt::{Examination, Job, RankExcerpt, RegionNames, Result, Selection};
use ripplecast_sim::{MemoryGraph, Protocol, Scenario};
use ripplecast_trace::{ChunkBody, ChunkSink, MemoryTrace, RankId, Step, TraceHeader};

pub struct Saved {
    pub header: TraceHeader,
    /// By rank.
    pub chunks: Vec<Vec<Bytes>>,
    pub reads: AtomicU32,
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

    pub fn cut(&self, selection: &Selection) -> Result<Vec<RankExcerpt>> {
        let names = RegionNames::default();
        let cut = |rank| ripplecast_excerpt::cut(self, RankId(rank), selection, &names);
        (0..self.header.ranks).map(cut).collect()
    }

    pub fn examine(self: &Arc<Self>, selection: &Selection) -> Result<Examination> {
        ripplecast_excerpt::examine(self.clone(), &self.header, selection, self.cut(selection)?)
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
        omitted: Some(Step(10)..Step(judged.start - 1)),
        judged: Some(Step(judged.start)..Step(judged.end)),
        periodic: Vec::new(),
        rank_events: 1 << 16,
        new_rank_events: 0,
    }
}

/// Each fault's kind, ranks and region.
pub fn faults(diagnosis: &Diagnosis) -> Vec<String> {
    let faults = diagnosis.findings.iter().filter(|finding| finding.kind.is_fault());
    let mut faults = Vec::from_iter(faults.map(|it| {
        let ranks = Vec::from_iter(it.ranks.iter().map(|rank| rank.0));
        format!("{:?} {ranks:?} {}", it.kind, it.region.as_deref().unwrap_or_default())
    }));
    faults.sort();
    faults
}
