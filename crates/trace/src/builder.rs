//! Hand-made traces, for tests and examples.
//!
//! Every event starts where the rank's previous one ended. A compute block is given by its length
//! and a call by the time at which it returns, in nanoseconds.
//!
//! ```
//! # use ripplecast_trace::TraceBuilder;
//! let mut trace = TraceBuilder::new(2);
//! trace.rank(0).compute(900).region("halo").send(1, 1_000).allreduce(2_500);
//! trace.rank(1).compute(100).region("halo").recv(0, 2_000).allreduce(2_500);
//! assert_eq!(trace.finish().declarations()[1].events, 3);
//! ```

use crate::{
    ChunkSink, Collective, CommId, Event, MemoryTrace, Nanos, Op, Part, PartKind, RankId,
    RankWriter, Step, TraceHeader,
};

/// A trace under construction. Each rank has a node of its own unless told otherwise.
#[derive(Clone, Debug)]
pub struct TraceBuilder {
    ranks: Vec<RankBuilder>,
    ranks_per_node: u32,
    host_prefix: &'static str,
}

impl TraceBuilder {
    pub fn new(ranks: u32) -> Self {
        let rank = RankBuilder { bytes: 8, ..RankBuilder::default() };
        Self { ranks: vec![rank; ranks as usize], ranks_per_node: 1, host_prefix: "" }
    }

    pub fn ranks_per_node(self, ranks_per_node: u32) -> Self {
        Self { ranks_per_node, ..self }
    }

    /// Makes each node's number the name of a host.
    pub fn host_prefix(self, host_prefix: &'static str) -> Self {
        Self { host_prefix, ..self }
    }

    pub fn rank(&mut self, rank: u32) -> &mut RankBuilder {
        &mut self.ranks[rank as usize]
    }

    /// # Panics
    /// If a call returns before it starts.
    pub fn finish(&self) -> MemoryTrace {
        let trace = MemoryTrace::default();
        let ranks = self.ranks.len() as u32;
        let header = TraceHeader { ranks, source: "made by hand".into(), ..TraceHeader::default() };
        trace.begin(&header).expect("memory takes a header");
        for (rank, built) in (0..).zip(&self.ranks) {
            let mut writer = RankWriter::new(
                RankId(rank),
                &format!("{}{}", self.host_prefix, rank / self.ranks_per_node),
            );
            for &Row { op, ref region, ref parts, step, start, end } in &built.rows {
                let event = Event { op, region: writer.region(region), parts, step, start, end };
                writer.push(event, &trace).unwrap_or_else(|error| panic!("{error}"));
            }
            built.counted.iter().for_each(|name| writer.count(name, 1));
            writer.finish(&trace).expect("memory takes a chunk");
        }
        trace
    }
}

#[derive(Clone, Debug)]
struct Row {
    op: Op,
    region: String,
    parts: Vec<Part>,
    step: Step,
    start: Nanos,
    end: Nanos,
}

/// One rank's events. The step (0), region (none), tag (0), communicator (world) and message size
/// (8 bytes) hold until they are set again.
#[derive(Clone, Debug, Default)]
pub struct RankBuilder {
    rows: Vec<Row>,
    counted: Vec<&'static str>,
    now_ns: i64,
    step: Step,
    region: String,
    tag: i32,
    comm: CommId,
    bytes: u64,
}

impl RankBuilder {
    /// When the last event ended.
    pub fn now_ns(&self) -> i64 {
        self.now_ns
    }

    /// Adds one to a counter.
    pub fn count(&mut self, name: &'static str) -> &mut Self {
        self.counted.push(name);
        self
    }

    pub fn step(&mut self, step: u32) -> &mut Self {
        self.step = Step(step);
        self
    }

    pub fn region(&mut self, path: &str) -> &mut Self {
        path.clone_into(&mut self.region);
        self
    }

    pub fn tag(&mut self, tag: i32) -> &mut Self {
        self.tag = tag;
        self
    }

    pub fn comm(&mut self, comm: u64) -> &mut Self {
        self.comm = CommId(comm);
        self
    }

    pub fn bytes(&mut self, bytes: u64) -> &mut Self {
        self.bytes = bytes;
        self
    }

    /// Lets time pass with no event.
    pub fn gap(&mut self, length_ns: i64) -> &mut Self {
        self.now_ns += length_ns;
        self
    }

    /// Any event at all.
    pub fn call(&mut self, op: Op, parts: &[Part], end_ns: i64) -> &mut Self {
        let (region, parts, step) = (self.region.clone(), parts.to_vec(), self.step);
        let (start, end) = (Nanos(self.now_ns), Nanos(end_ns));
        self.rows.push(Row { op, region, parts, step, start, end });
        self.now_ns = end_ns;
        self
    }

    /// A part with the current tag, communicator and size, for [`Self::call`].
    pub fn part(&self, kind: PartKind, peer: u32, request: Option<u64>) -> Part {
        let Self { tag, comm, bytes, .. } = *self;
        Part { kind, peer: RankId(peer), tag, comm, bytes, request }
    }

    pub fn compute(&mut self, length_ns: i64) -> &mut Self {
        self.compute_until(self.now_ns + length_ns)
    }

    pub fn compute_until(&mut self, end_ns: i64) -> &mut Self {
        self.call(Op::Compute, &[], end_ns)
    }

    pub fn send(&mut self, peer: u32, end_ns: i64) -> &mut Self {
        self.call(Op::Send, &[self.part(PartKind::Send, peer, None)], end_ns)
    }

    pub fn ssend(&mut self, peer: u32, end_ns: i64) -> &mut Self {
        self.call(Op::Ssend, &[self.part(PartKind::SyncSend, peer, None)], end_ns)
    }

    pub fn recv(&mut self, peer: u32, end_ns: i64) -> &mut Self {
        self.call(Op::Recv, &[self.part(PartKind::Recv, peer, None)], end_ns)
    }

    pub fn isend(&mut self, peer: u32, request: u64, end_ns: i64) -> &mut Self {
        self.call(Op::Isend, &[self.part(PartKind::Send, peer, Some(request))], end_ns)
    }

    pub fn irecv(&mut self, peer: u32, request: u64, end_ns: i64) -> &mut Self {
        self.call(Op::Irecv, &[self.part(PartKind::Recv, peer, Some(request))], end_ns)
    }

    pub fn wait(&mut self, requests: &[u64], end_ns: i64) -> &mut Self {
        self.complete(Op::Wait, requests, end_ns)
    }

    /// With no requests, a test that failed.
    pub fn test(&mut self, requests: &[u64], end_ns: i64) -> &mut Self {
        self.complete(Op::Test, requests, end_ns)
    }

    pub fn allreduce(&mut self, end_ns: i64) -> &mut Self {
        self.collective(Collective::Allreduce, None, end_ns)
    }

    pub fn collective(&mut self, kind: Collective, root: Option<u32>, end_ns: i64) -> &mut Self {
        let part = self.part(PartKind::Collective(kind), root.unwrap_or(RankId::NONE.0), None);
        self.call(Op::Collective(kind), &[part], end_ns)
    }

    fn complete(&mut self, op: Op, requests: &[u64], end_ns: i64) -> &mut Self {
        let parts: Vec<Part> = requests.iter().copied().map(Part::complete).collect();
        self.call(op, &parts, end_ns)
    }
}
