//! Reads one rank as calls that open and close *halves*.
//!
//! A half is one rank's side of a message, or its part in a collective. Halves are numbered per
//! channel in posting order, which is MPI's matching order, so both sides of a message derive the
//! same [`key`] without hearing from each other. Requests end here: later stages never see one.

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Role {
    /// Cancelled, or without a partner in the trace. It depends on nothing.
    Void,
    Send,
    SyncSend,
    Recv,
    Probe,
    Collective(Collective),
}

impl Role {
    pub fn sends(self) -> bool {
        matches!(self, Self::Send | Self::SyncSend)
    }
}

pub(crate) fn message_channel(from: u32, to: u32, tag: i32, comm: u64) -> u64 {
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
}

const VOID: Route =
    Route { role: Role::Void, peer: 0, tag: 0, comm: 0, bytes: 0, channel: 0, counter: 0 };

#[derive(Clone, Copy, Debug)]
pub(crate) struct Half {
    /// An index into [`Batch::routes`].
    pub route: u32,
    /// Its place on its channel.
    pub number: u32,
    /// No call waits for it: its request is cancelled, freed or never ended.
    pub detached: bool,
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
        let (read, forms, deeds, has_polls) = Default::default();
        Self {
            source,
            ahead,
            requests,
            polling,
            counters,
            counter_of,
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
            for part in parts {
                let route = self.route(part)?;
                self.deeds.extend(Deed::of(part, route));
            }
            let (start_ns, end_ns, step, opens, closes, receives) = Default::default();
            let call =
                Call { start_ns, end_ns, region, step, events: 1, opens, closes, op, receives };
            self.forms.push((call, first..self.deeds.len() as u32));
        }
        self.has_polls = body.shapes.iter().any(|shape| polling::polls(shape.op));
        self.body = body;
        Ok(true)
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
        for (call, &shape) in calls.iter_mut().zip(shapes) {
            let Range { start, end } = forms[shape as usize].1;
            if start == end {
                continue;
            }
            let (halves, closes) = (batch.halves.len(), batch.closes.len());
            for deed in &self.deeds[start as usize..end as usize] {
                call.receives |= self.requests.apply(deed, batch);
            }
            call.opens = (batch.halves.len() - halves) as u32;
            call.closes = (batch.closes.len() - closes) as u32;
        }
        batch.calls = calls;
    }

    /// A half's number depends on whether those before it were cancelled, and on whom they
    /// matched, so requests that outlive the batch are followed to their ends first.
    fn settle_open_requests(&mut self) -> Result<(), BuildError> {
        let open = self.requests.opened_since(self.batch.first_ordinal);
        let numbers: Vec<_> = open.iter().map(|&(request, _)| request).collect();
        let endings =
            self.ahead.endings(&mut self.source, (&self.body, self.read.end), &numbers)?;
        for ((request, ordinal), ending) in open.into_iter().zip(endings) {
            let route = ending.as_ref().map_or(Ok(0), |part| self.route(part))?;
            let deed = ending.and_then(|part| Deed::of(&part, route));
            self.batch.settle(ordinal, deed.map_or(Verb::Free, |deed| deed.verb), route);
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
            half.number = counter.posted;
            counter.probed = route.role == Role::Probe;
            counter.posted += u32::from(!counter.probed);
            if half.number >= counter.limit {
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
            PartKind::Send | PartKind::BufferedSend => Role::Send,
            PartKind::SyncSend => Role::SyncSend,
            PartKind::Recv | PartKind::Matched | PartKind::MatchedRecv => Role::Recv,
            PartKind::Probe | PartKind::MatchedProbe => Role::Probe,
            PartKind::From | PartKind::To | PartKind::OffCpu(_) => return Ok(0),
            PartKind::Complete | PartKind::Cancelled | PartKind::Freed => return Ok(0),
        };
        let Part { peer: RankId(peer), tag, comm, bytes, .. } = *part;
        let reading = self.source.reading;
        if peer >= reading.ranks && part.peer != RankId::NONE {
            return if reading.partial { Ok(0) } else { Err(self.source.missing_peer(peer)) };
        }
        let (rank, comm) = (self.source.rank.0, comm.0);
        let mut route = Route { role, peer, tag, comm, bytes, ..VOID };
        route.channel = match route.role {
            Role::Collective(_) => collective_channel(comm),
            Role::Send | Role::SyncSend => message_channel(rank, peer, tag, comm),
            _ => message_channel(peer, rank, tag, comm),
        };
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

impl Batch {
    /// Tells a half how its request ends, unless it is from an earlier batch and already knows.
    fn settle(&mut self, ordinal: u32, ending: Verb, matched_route: u32) {
        let Some(index) = ordinal.checked_sub(self.first_ordinal) else { return };
        let half = &mut self.halves[index as usize];
        match ending {
            Verb::Match => half.route = matched_route,
            Verb::Cancel => (half.route, half.detached) = (0, true),
            Verb::Free => half.detached = true,
            _ => {}
        }
    }
}
