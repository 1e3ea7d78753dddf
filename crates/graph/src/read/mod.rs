//! Reads one rank as calls that open and close *halves*.
//!
//! A half is one rank's side of a message, or its part in a collective. Halves are numbered per
//! channel in posting order, which is MPI's matching order, so both sides of a message derive the
//! same [`key`] without hearing from each other. Requests end here: later stages never see one.

mod buffered;
mod polling;
mod requests;
mod source;

use std::ops::Range;

use ripplecast_trace::{ChunkBody, Collective, Op, Part, PartKind, RankId, RegionKey, Shape, Step};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::polling::Polling;
use self::requests::{Deed, Lookahead, Requests, Verb};
pub use self::source::Chunks;
pub(crate) use self::source::{Reading, Source};
use crate::BuildError;
use crate::table::mix;

/// The batches of a whole group fit a core's cache.
const BATCH_EVENTS: usize = 512;

/// Whether a rank can move messages during such an event.
pub(crate) fn is_mpi(op: Op) -> bool {
    !matches!(op, Op::Compute | Op::Flush | Op::OffCpu(_))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Role {
    /// Cancelled, or without a partner in the trace. It depends on nothing.
    Void,
    Send,
    SyncSend,
    /// It waits for its receive only if a detach closes it.
    BufferedSend,
    Recv,
    Probe,
    Collective(Collective),
    /// A peer that a sparse all-to-all receives from. It has that collective's key.
    From,
    /// The same for one that it sends to.
    To,
}

/// In place of a root, marks an all-to-all that waits only for its [`Role::From`] and [`Role::To`].
pub(crate) const SPARSE: u32 = u32::MAX - 1;

impl Role {
    pub fn sends(self) -> bool {
        matches!(self, Self::Send | Self::SyncSend | Self::BufferedSend)
    }

    /// The channel of such a half of `rank`.
    #[inline]
    pub fn channel(self, rank: u32, peer: u32, tag: i32, comm: u64) -> u64 {
        match self {
            Self::Collective(_) | Self::From | Self::To => collective_channel(comm),
            _ if self.sends() => message_channel(rank, peer, tag, comm),
            _ => message_channel(peer, rank, tag, comm),
        }
    }
}

fn message_channel(from: u32, to: u32, tag: i32, comm: u64) -> u64 {
    mix(mix(comm, tag as u64), u64::from(from) << 32 | u64::from(to))
}

pub(crate) fn collective_channel(comm: u64) -> u64 {
    mix(comm, u64::MAX >> 1)
}

/// Names one message or collective in the whole trace.
pub(crate) fn key(channel: u64, number: u32) -> u64 {
    mix(channel, number.into())
}

/// What halves have in common from loop to loop.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Route {
    pub role: Role,
    pub peer: u32,
    pub tag: i32,
    pub comm: u64,
    pub bytes: u64,
    pub channel: u64,
    counter: u32,
    /// For a matched probe or its receive, the rank's number for the message.
    message: Option<u64>,
}

const VOID: Route = Route {
    role: Role::Void,
    peer: 0,
    tag: 0,
    comm: 0,
    bytes: 0,
    channel: 0,
    counter: 0,
    message: None,
};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Half {
    /// An index into [`Batch::routes`].
    pub route: u32,
    /// Its place on its channel.
    pub number: u32,
    /// No call waits for it: its request is cancelled, freed or never ended.
    pub detached: bool,
    /// A matched probe whose message is received later. It takes that receive's place.
    claimed: bool,
}

/// An event, or a polling loop.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Call {
    pub start_ns: i64,
    pub end_ns: i64,
    pub region: RegionKey,
    pub step: Step,
    pub events: u32,
    pub opens: u32,
    pub closes: u32,
    /// How long its parts say that the rank was not running.
    pub off_cpu_us: u32,
    pub op: Op,
    /// Whether any half that it closes is not a send.
    pub receives: bool,
}

/// Some calls of one chunk. Their halves and closes follow each other in order.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    pub calls: Vec<Call>,
    pub halves: Vec<Half>,
    /// Ordinals, which count all the halves of the rank.
    pub closes: Vec<u32>,
    pub routes: Vec<Route>,
    pub first_ordinal: u32,
    pub begins_chunk: bool,
}

/// How many halves the rank has posted on one side of one channel.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Counter {
    pub route: Route,
    pub posted: u32,
    /// Whether a probe saw a message that has not been received since.
    pub probed: bool,
    limit: u32,
}

pub(crate) struct Reader<'a> {
    source: Source<'a>,
    ahead: Lookahead,
    requests: Requests,
    polling: Polling,
    pub counters: Vec<Counter>,
    counter_of: FxHashMap<(u64, bool), u32>,
    /// By the rank's number for the message: the route and place that its matched probe took.
    reserved: FxHashMap<u64, (Route, u32)>,
    /// The events of earlier batches.
    events: u64,
    /// The chunk behind `batch`, and the events of it that have been read.
    pub body: ChunkBody,
    read: Range<usize>,
    /// For each of the chunk's shapes, a call of that shape and its range of `deeds`.
    forms: Vec<(Call, Range<u32>)>,
    deeds: Vec<Deed>,
    has_polls: bool,
    pub batch: Batch,
}

impl<'a> Reader<'a> {
    pub fn new(source: Source<'a>) -> Self {
        let (ahead, requests, polling, counters, counter_of, body, batch) = Default::default();
        let (reserved, events, read, forms, deeds, has_polls) = Default::default();
        Self {
            source,
            ahead,
            requests,
            polling,
            counters,
            counter_of,
            reserved,
            events,
            body,
            read,
            forms,
            deeds,
            has_polls,
            batch,
        }
    }

    /// Moves on to the next batch, which may be empty, and says whether there was one.
    pub fn advance(&mut self) -> Result<bool, BuildError> {
        let batch = &mut self.batch;
        batch.first_ordinal = (batch.first_ordinal.checked_add(batch.halves.len() as u32))
            .filter(|&ordinal| ordinal < u32::MAX - (1 << 28))
            .ok_or_else(|| self.source.refuse("has over four billion messages"))?;
        batch.calls.clear();
        batch.halves.clear();
        batch.closes.clear();
        batch.begins_chunk = self.read.end == self.body.len();
        if batch.begins_chunk && !self.next_chunk()? {
            self.batch.begins_chunk = false;
            self.polling.flush(&mut self.batch.calls);
            return Ok(!self.batch.calls.is_empty());
        }
        self.read = self.read.end..self.body.len().min(self.read.end + BATCH_EVENTS);
        self.read_calls();
        self.settle_open_requests()?;
        self.number_halves();
        if self.has_polls || self.polling.is_holding() {
            self.polling.merge(&mut self.batch.calls);
        }
        Ok(true)
    }

    fn next_chunk(&mut self) -> Result<bool, BuildError> {
        let mut body = std::mem::take(&mut self.body);
        self.read = 0..0;
        if !self.ahead.next(&mut self.source, &mut body)? {
            return Ok(false);
        }
        self.batch.routes.clear();
        self.batch.routes.push(VOID);
        self.forms.clear();
        self.deeds.clear();
        for &Shape { op, region, ref parts } in &body.shapes {
            let first = self.deeds.len() as u32;
            let off_cpu_us = self.add_deeds(parts)?;
            self.deeds.extend((op == Op::BufferDetach).then_some(Deed::DETACH));
            // Only a call can communicate, and windows end differently for calls.
            let op = if is_mpi(op) || first == self.deeds.len() as u32 { op } else { Op::Other };
            let (start_ns, end_ns, step, opens, closes, receives) = Default::default();
            let call = Call {
                start_ns,
                end_ns,
                region,
                step,
                events: 1,
                opens,
                closes,
                off_cpu_us,
                op,
                receives,
            };
            self.forms.push((call, first..self.deeds.len() as u32));
        }
        self.has_polls = body.shapes.iter().any(|shape| polling::polls(shape.op));
        self.polling.learn_regions(&body.notes.regions);
        self.body = body;
        Ok(true)
    }

    /// Adds the deeds of one shape, and gives its time off the CPU.
    fn add_deeds(&mut self, parts: &[Part]) -> Result<u32, BuildError> {
        let (mut off_cpu_us, mut sparse) = (0u64, None);
        for part in parts {
            match (part.kind, sparse) {
                (PartKind::OffCpu(_), _) => {
                    off_cpu_us = off_cpu_us.saturating_add(part.bytes / 1000)
                }
                (PartKind::From | PartKind::To, Some(comm)) => {
                    if self.route(&Part { comm, ..*part })? != 0 {
                        self.deeds.last_mut().expect("the all-to-all has a deed").halves += 1;
                    }
                }
                (PartKind::From | PartKind::To, None) => {}
                (kind, _) => {
                    if kind == PartKind::BufferedSend {
                        self.requests.buffered.find_detaches(&self.source)?;
                    }
                    sparse = (kind == PartKind::SparseAlltoall).then_some(part.comm);
                    let route = self.route(part)?;
                    self.deeds.extend(Deed::of(part, route));
                }
            }
        }
        Ok(off_cpu_us.try_into().unwrap_or(u32::MAX))
    }

    fn read_calls(&mut self) {
        let (body, batch, events) = (&self.body, &mut self.batch, self.read.clone());
        let mut calls = std::mem::take(&mut batch.calls);
        let (shapes, forms) = (&body.shape[events.clone()], self.forms.as_slice());
        let times = body.start[events.clone()].iter().zip(&body.end[events.clone()]);
        calls.extend(shapes.iter().zip(&body.step[events]).zip(times).map(
            |((&shape, &step), (start, end))| Call {
                start_ns: start.0,
                end_ns: end.0,
                step,
                ..forms[shape as usize].0
            },
        ));
        for (event, (call, &shape)) in (self.events..).zip(calls.iter_mut().zip(shapes)) {
            let Range { start, end } = forms[shape as usize].1;
            if start == end {
                continue;
            }
            let (halves, closes) = (batch.halves.len(), batch.closes.len());
            for deed in &self.deeds[start as usize..end as usize] {
                call.receives |= self.requests.apply(deed, event, batch);
            }
            call.opens = (batch.halves.len() - halves) as u32;
            call.closes = (batch.closes.len() - closes) as u32;
        }
        self.events += calls.len() as u64;
        batch.calls = calls;
    }

    /// A half's number depends on whether those before it were cancelled, and on whom they
    /// matched, so requests that outlive the batch are followed to their ends first.
    fn settle_open_requests(&mut self) -> Result<(), BuildError> {
        let open = self.requests.opened_since(self.batch.first_ordinal);
        let numbers: Vec<_> = open.iter().map(|&(request, _)| request).collect();
        let endings =
            self.ahead.endings(&mut self.source, (&self.body, self.read.end), &numbers)?;
        for ((request, open), ending) in open.into_iter().zip(endings) {
            let route = ending.as_ref().map_or(Ok(0), |part| self.route(part))?;
            let verb = ending.as_ref().and_then(Verb::of);
            open.settle(&mut self.batch, verb.unwrap_or(Verb::Free), route);
            if ending.is_none() {
                self.requests.take(request);
            }
        }
        Ok(())
    }

    fn number_halves(&mut self) {
        for half in self.batch.halves.iter_mut().filter(|half| half.route != 0) {
            let route = &self.batch.routes[half.route as usize];
            let counter = &mut self.counters[route.counter as usize];
            let mut limit = counter.limit;
            match (route.role, route.message) {
                (Role::From | Role::To, _) => half.number = counter.posted.wrapping_sub(1),
                (Role::Recv, Some(message))
                    if let Some((probe, number)) = self.reserved.remove(&message) =>
                {
                    (half.number, limit) = (number, self.counters[probe.counter as usize].limit);
                    if probe.channel != route.channel {
                        half.route = self.batch.routes.len() as u32;
                        self.batch.routes.push(Route { role: Role::Recv, ..probe });
                    }
                }
                (role, message) => {
                    half.number = counter.posted;
                    counter.probed = role == Role::Probe && !half.claimed;
                    counter.posted += u32::from(!counter.probed);
                    if let Some(message) = message.filter(|_| half.claimed) {
                        self.reserved.insert(message, (*route, half.number));
                    }
                }
            }
            if half.number >= limit {
                half.route = 0;
            }
        }
    }

    /// The route of the half that `part` opens or matches, or 0.
    fn route(&mut self, part: &Part) -> Result<u32, BuildError> {
        let role = match part.kind {
            PartKind::Collective(kind) => Role::Collective(kind),
            PartKind::SparseAlltoall => Role::Collective(Collective::Alltoall),
            _ if part.peer == RankId::NONE => return Ok(0),
            PartKind::Send => Role::Send,
            PartKind::BufferedSend => Role::BufferedSend,
            PartKind::SyncSend => Role::SyncSend,
            PartKind::Recv | PartKind::Matched | PartKind::MatchedRecv => Role::Recv,
            PartKind::Probe | PartKind::MatchedProbe => Role::Probe,
            PartKind::From => Role::From,
            PartKind::To => Role::To,
            PartKind::Complete | PartKind::Cancelled | PartKind::Freed | PartKind::OffCpu(_) => {
                return Ok(0);
            }
        };
        let Part { peer: RankId(peer), tag, comm, bytes, .. } = *part;
        let reading = self.source.reading;
        if peer >= reading.ranks && part.peer != RankId::NONE {
            return if reading.partial { Ok(0) } else { Err(self.source.missing_peer(peer)) };
        }
        let (rank, comm) = (self.source.rank.0, comm.0);
        let channel = role.channel(rank, peer, tag, comm);
        let mut route = Route { role, peer, tag, comm, bytes, channel, ..VOID };
        match part.kind {
            PartKind::SparseAlltoall => route.peer = SPARSE,
            PartKind::MatchedProbe | PartKind::MatchedRecv => route.message = part.request,
            _ => {}
        }
        let side = (route.channel, route.role.sends());
        route.counter = *self.counter_of.entry(side).or_insert_with(|| {
            let limit = self.source.reading.limits.get(&route.channel).map_or(u32::MAX, |&n| n);
            self.counters.push(Counter { route, posted: 0, probed: false, limit });
            self.counters.len() as u32 - 1
        });
        self.batch.routes.push(route);
        Ok(self.batch.routes.len() as u32 - 1)
    }
}
