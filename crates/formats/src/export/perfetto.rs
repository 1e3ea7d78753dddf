//! A Perfetto trace: a track per rank under its node, with calls nested in their regions and
//! steps, and a chain of waits as flow arrows.
//!
//! The messages below are the fields that we use of Perfetto's `trace.proto`, by their numbers.

use std::io::{self, BufWriter, Write};

use prost::Message;
use ripplecast_trace::{Event, Nanos, Op, RankId, RegionKey, Step};
use rustc_hash::FxHashMap;

use super::{Context, Output, TimelineWriter};
use crate::table::cells::{self, Envelope};

const BEGIN: i32 = 1;
const END: i32 = 2;
const INSTANT: i32 = 3;
const STATE_CLEARED: u32 = 1;
const NEEDS_STATE: u32 = 2;
const EXPLICIT_ORDER: i32 = 3;

#[derive(Message)]
struct Packet {
    #[prost(uint64, optional, tag = "8")]
    timestamp: Option<u64>,
    #[prost(uint32, tag = "10")]
    sequence: u32,
    #[prost(message, optional, tag = "11")]
    event: Option<TrackEvent>,
    #[prost(message, optional, tag = "12")]
    interned: Option<Interned>,
    #[prost(uint32, tag = "13")]
    sequence_flags: u32,
    #[prost(message, optional, tag = "60")]
    track: Option<Track>,
}

#[derive(Message)]
struct TrackEvent {
    #[prost(message, repeated, tag = "4")]
    annotations: Vec<Annotation>,
    #[prost(int32, tag = "9")]
    kind: i32,
    #[prost(uint64, tag = "10")]
    name_id: u64,
    #[prost(uint64, tag = "11")]
    track: u64,
    #[prost(fixed64, repeated, packed = "false", tag = "47")]
    flows: Vec<u64>,
    #[prost(fixed64, repeated, packed = "false", tag = "48")]
    ending_flows: Vec<u64>,
}

#[derive(Message)]
struct Annotation {
    #[prost(int64, optional, tag = "4")]
    value: Option<i64>,
    #[prost(uint64, optional, tag = "3")]
    unsigned: Option<u64>,
    #[prost(string, tag = "10")]
    name: String,
}

#[derive(Message)]
struct Interned {
    #[prost(message, optional, tag = "2")]
    event_name: Option<Name>,
}

#[derive(Message)]
struct Name {
    #[prost(uint64, tag = "1")]
    id: u64,
    #[prost(string, tag = "2")]
    name: String,
}

#[derive(Message)]
struct Track {
    #[prost(uint64, tag = "1")]
    id: u64,
    #[prost(string, tag = "2")]
    name: String,
    #[prost(uint64, tag = "5")]
    parent: u64,
    #[prost(int32, tag = "11")]
    child_order: i32,
    #[prost(int32, tag = "12")]
    place: i32,
}

/// The slices that are open around a rank's last event.
struct Open {
    step: Step,
    region: RegionKey,
    end: Nanos,
}

pub(super) struct Writer {
    context: Context,
    out: Packets,
    nodes: FxHashMap<String, u64>,
    ranks: FxHashMap<RankId, Open>,
    rank: RankId,
    request: String,
}

struct Packets {
    out: BufWriter<Output>,
    names: FxHashMap<String, u64>,
    bytes: Vec<u8>,
    /// The time that is written as zero. Perfetto drops whatever comes before that.
    zero: Nanos,
}

fn track_of(rank: RankId) -> u64 {
    u64::from(rank.0) + 1
}

impl Packets {
    fn write(&mut self, packet: Packet) -> io::Result<()> {
        let sequence_flags = if self.bytes.is_empty() { STATE_CLEARED } else { NEEDS_STATE };
        self.bytes.clear();
        let packet = Packet { sequence: 1, sequence_flags, ..packet };
        prost::encoding::message::encode(1, &packet, &mut self.bytes);
        self.out.write_all(&self.bytes)
    }

    fn track(&mut self, track: Track) -> io::Result<()> {
        self.write(Packet { track: Some(track), ..Packet::default() })
    }

    fn event(&mut self, rank: RankId, at: Nanos, name: &str, event: TrackEvent) -> io::Result<()> {
        let (mut name_id, mut interned) = (self.names.get(name).copied().unwrap_or(0), None);
        if name_id == 0 && event.kind != END {
            name_id = self.names.len() as u64 + 1;
            self.names.insert(name.to_owned(), name_id);
            interned = Some(Interned { event_name: Some(Name { id: name_id, name: name.into() }) });
        }
        let event = Some(TrackEvent { name_id, track: track_of(rank), ..event });
        let timestamp = u64::try_from((at - self.zero).0).map_err(io::Error::other)?;
        let timestamp = Some(timestamp);
        self.write(Packet { timestamp, event, interned, ..Packet::default() })
    }

    fn mark(&mut self, rank: RankId, at: Nanos, name: &str, kind: i32) -> io::Result<()> {
        self.event(rank, at, name, TrackEvent { kind, ..TrackEvent::default() })
    }
}

impl Writer {
    pub fn new(context: Context, out: BufWriter<Output>) -> Self {
        let (names, bytes, nodes, ranks, rank, request) = Default::default();
        let zero = context.origin.min(Nanos::ZERO);
        Self { context, out: Packets { out, names, bytes, zero }, nodes, ranks, rank, request }
    }

    /// Closes and opens slices on the current rank, so that those of `step` and `region` are open.
    fn nest(&mut self, step: Step, region: RegionKey, start: Nanos, end: Nanos) -> io::Result<()> {
        let open = self.ranks.get_mut(&self.rank).expect("`rank` comes before its events");
        let was = std::mem::replace(open, Open { step, region, end });
        if (was.step, was.region) == (step, region) {
            return Ok(());
        }
        let slices = |step: Step, region: RegionKey| -> Vec<String> {
            let regions = self.context.region(region).split('/').filter(|name| !name.is_empty());
            let step = (step != Step::NONE).then(|| format!("step {step}"));
            step.into_iter().chain(regions.map(str::to_owned)).collect()
        };
        let (old, new) = (slices(was.step, was.region), slices(step, region));
        let shared = old.iter().zip(&new).take_while(|(old, new)| old == new).count();
        old[shared..].iter().try_for_each(|_| self.out.mark(self.rank, was.end, "", END))?;
        new[shared..].iter().try_for_each(|name| self.out.mark(self.rank, start, name, BEGIN))
    }
}

impl TimelineWriter for Writer {
    fn rank(&mut self, rank: RankId, node: &str) -> io::Result<()> {
        self.rank = rank;
        if self.ranks.contains_key(&rank) {
            return Ok(());
        }
        self.ranks.insert(rank, Open { step: Step::NONE, region: RegionKey::NONE, end: Nanos(0) });
        let place = rank.0 as i32;
        if !self.nodes.contains_key(node) {
            let (id, name) = (1 << 32 | self.nodes.len() as u64, format!("node {node}"));
            self.nodes.insert(node.to_owned(), id);
            self.out.track(Track { id, name, parent: 0, child_order: EXPLICIT_ORDER, place })?;
        }
        let (name, parent) = (format!("rank {rank}"), self.nodes[node]);
        self.out.track(Track { id: track_of(rank), name, parent, child_order: 0, place })
    }

    fn event(&mut self, event: Event<'_>) -> io::Result<()> {
        self.nest(event.step, event.region, event.start, event.end)?;
        // A region's own slice already shows the compute in it.
        if event.op == Op::Compute && event.region != RegionKey::NONE {
            return Ok(());
        }
        let Envelope { peer, tag, comm, bytes } =
            cells::spell(event.op, event.parts, &mut self.request);
        let values = [
            ("peer", peer.map(i128::from)),
            ("tag", tag.map(i128::from)),
            ("comm", comm.filter(|&comm| comm != 0).map(i128::from)),
            ("bytes", bytes.map(i128::from)),
        ];
        let annotations = values.into_iter().filter_map(|(name, number)| {
            let value = i64::try_from(number?).ok();
            let unsigned = u64::try_from(number?).ok().filter(|_| value.is_none());
            Some(Annotation { value, unsigned, name: name.into() })
        });
        let begin =
            TrackEvent { kind: BEGIN, annotations: annotations.collect(), ..Default::default() };
        self.out.event(self.rank, event.start, event.op.word(), begin)?;
        self.out.mark(self.rank, event.end, "", END)
    }

    fn finish(mut self: Box<Self>) -> io::Result<()> {
        let mut ranks: Vec<RankId> = self.ranks.keys().copied().collect();
        ranks.sort_unstable();
        for rank in ranks {
            self.rank = rank;
            self.nest(Step::NONE, RegionKey::NONE, Nanos(0), Nanos(0))?;
        }
        // A wait begins before its cause, and Perfetto draws a flow from its earlier slice. So
        // each arrow joins two instants instead.
        for (arrow, id) in self.context.chain.iter().zip(1..) {
            if self.ranks.contains_key(&arrow.from) && self.ranks.contains_key(&arrow.to) {
                let instant = || TrackEvent { kind: INSTANT, ..TrackEvent::default() };
                let cause = TrackEvent { flows: vec![id], ..instant() };
                self.out.event(arrow.from, arrow.sent, "delay passed on", cause)?;
                let effect = TrackEvent { ending_flows: vec![id], ..instant() };
                self.out.event(arrow.to, arrow.received.max(arrow.sent), "wait ends", effect)?;
            }
        }
        self.out.out.flush()
    }
}
