//! Reads one rank as calls that open and close *halves*.
//!
//! A half is one rank's side of a message, or its part in a collective. Halves are numbered per
//! channel in posting order, which is MPI's matching order, so both sides of a message derive the
//! same [`key`] without hearing from each other. Requests end here: later stages never see one.

mod batch;
mod buffered;
mod devices;
mod files;
mod keys;
mod listening;
mod loose;
mod polling;
mod remnant;
mod repeats;
mod requests;
mod resume;
mod routes;
mod rows;
mod source;
mod usual;
mod vain;

use std::ops::Range;

use ripplecast_trace::{ChunkBody, Collective, DeviceWork, Op, Part, PartKind, RankId, Shape};
use rustc_hash::FxHashMap;

pub(crate) use self::batch::{Batch, Call, Half, Kind};
use self::devices::DeviceWaits;
use self::files::FileCalls;
pub(crate) use self::files::FileWait;
pub(crate) use self::keys::{Keys, collective_channel, key, side_of};
use self::listening::Listening;
pub(crate) use self::loose::{Fates, Nameless};
pub(crate) use self::polling::Doubt;
use self::polling::Polling;
use self::repeats::Repeats;
use self::requests::{Deed, Lookahead, Open, Requests, Verb};
pub(crate) use self::resume::LooseEnds;
use self::resume::{Trail, UNENDED_CLASSES};
pub(crate) use self::routes::{Counter, Role, Route, SPARSE};
use self::routes::{NAMELESS, VOID};
use self::rows::Rows;
pub use self::source::Chunks;
pub(crate) use self::source::{Reading, Source};
use self::usual::LoopWork;
use self::vain::Cancelled;
pub(crate) use self::vain::Vain;
use crate::BuildError;
use crate::health::Waits;
use crate::survey::Series;

/// A batch is a whole chunk, unless it reaches this many halves.
const BATCH_HALVES: usize = 1 << 15;

/// A call is far from a batch if it comes so many events after it.
const FAR_EVENTS: u64 = 1024;

/// Whether a rank can move messages during such an event.
pub(crate) fn is_mpi(op: Op) -> bool {
    !matches!(op, Op::Compute | Op::Flush | Op::OffCpu(_))
}

/// What the events of one shape do.
#[derive(Clone, Debug)]
struct Form {
    deeds: Range<u32>,
    /// The kind of the latest of them, and its opens, closes and whether it received.
    kind: u32,
    did: (u32, u32, bool),
}

pub(crate) struct Reader<'a> {
    source: Source<'a>,
    ahead: Lookahead,
    requests: Requests,
    polling: Polling,
    loop_work: LoopWork,
    cancelled: Vec<Cancelled>,
    listening: Listening,
    files: FileCalls,
    devices: DeviceWaits,
    rows: Rows,
    pub counters: Vec<Counter>,
    /// By channel, with all bits flipped for the sending side.
    counter_of: FxHashMap<u64, u32>,
    /// By the rank's number for the message: the route and place that its matched probe took.
    reserved: FxHashMap<u64, (Route, u32)>,
    /// The events of earlier batches.
    events: u64,
    repeats: Repeats,
    /// The chunk behind `batch`, and how many of its events have been read.
    body: ChunkBody,
    read: usize,
    /// For each of the chunk's shapes.
    forms: Vec<Form>,
    deeds: Vec<Deed>,
    has_polls: bool,
    has_listener: bool,
    /// Whether any request has been freed, or any receive has had no peer.
    has_loose_receives: bool,
    /// The far call for which receives were last let go, and how many it has had.
    let_go: (u64, u32),
    /// The most receives that were let go for one call. Each stays posted until its message comes.
    pub most_let_go: u32,
    pub nameless: Nameless,
    trail: Trail,
    pub batch: Batch,
}

impl<'a> Reader<'a> {
    pub fn new(source: Source<'a>) -> Self {
        let (ahead, requests, polling, counters, counter_of, body, batch) = Default::default();
        let (reserved, events, repeats, forms, deeds, has_polls) = Default::default();
        Self {
            source,
            ahead,
            requests,
            polling,
            loop_work: LoopWork::default(),
            cancelled: Vec::new(),
            listening: Listening::default(),
            files: FileCalls::default(),
            devices: DeviceWaits::default(),
            rows: Rows::default(),
            counters,
            counter_of,
            reserved,
            events,
            body,
            read: 0,
            repeats,
            forms,
            deeds,
            has_polls,
            has_listener: false,
            has_loose_receives: false,
            let_go: (0, 0),
            most_let_go: 0,
            nameless: Nameless::default(),
            trail: Trail::default(),
            batch,
        }
    }

    /// Goes on to another rank, and keeps its memory.
    pub fn restart(&mut self, source: Source<'a>) {
        let Self { mut counters, mut counter_of, body, mut batch, forms, deeds, repeats, .. } =
            std::mem::replace(self, Self::new(source.clone()));
        counters.clear();
        counter_of.clear();
        batch.halves.clear();
        batch.first_ordinal = 0;
        let read = body.len();
        *self = Self {
            counters,
            counter_of,
            body,
            read,
            batch,
            forms,
            deeds,
            repeats,
            ..Self::new(source)
        };
    }

    /// Moves on to the next batch, which may be empty, and says whether there was one. `look` sees
    /// each chunk first.
    pub fn advance(&mut self, look: impl FnOnce(&mut ChunkBody)) -> Result<bool, BuildError> {
        let batch = &mut self.batch;
        batch.first_ordinal = (batch.first_ordinal.checked_add(batch.halves.len() as u32))
            .filter(|&ordinal| ordinal < u32::MAX - (1 << 28))
            .ok_or_else(|| self.source.refuse("has over four billion messages"))?;
        batch.halves.clear();
        batch.closes.clear();
        batch.begins_chunk = self.read == self.body.len();
        if batch.begins_chunk {
            // The chunk takes back the memory that it lent.
            self.swap_times();
            if !self.next_chunk()? {
                self.batch.clear_calls();
                self.batch.begins_chunk = false;
                self.polling.finish(&mut self.batch);
                self.rows.mark(&mut self.batch, false);
                return Ok(!self.batch.kind.is_empty());
            }
            self.trail.read_chunk(&self.body);
            look(&mut self.body);
        }
        self.batch.clear_calls();
        self.read_calls();
        let events = self.read..self.read + self.batch.kind.len();
        self.read = events.end;
        if events.len() == self.body.len() {
            self.swap_times();
        } else {
            self.batch.start.extend_from_slice(&self.body.start[events.clone()]);
            self.batch.end.extend_from_slice(&self.body.end[events.clone()]);
            self.batch.step.extend_from_slice(&self.body.step[events]);
        }
        self.settle_open_requests()?;
        if self.has_loose_receives {
            self.settle_loose_receives()?;
        }
        self.number_halves();
        let has_vain = std::mem::take(&mut self.batch.has_vain) || !self.cancelled.is_empty();
        if has_vain {
            self.drop_vain_halves();
        }
        if self.has_listener || self.listening.is_open() {
            self.listening.mark(&mut self.batch);
        }
        self.loop_work.undecided_since_ns = None;
        if self.has_polls || has_vain || self.polling.is_holding() {
            self.polling.merge(&mut self.batch);
            self.loop_work.mark(&mut self.batch);
        }
        self.files.mark(&mut self.batch);
        self.devices.mark(&mut self.batch);
        self.rows.mark(&mut self.batch, true);
        self.note_loose_ends();
        Ok(true)
    }

    fn swap_times(&mut self) {
        std::mem::swap(&mut self.batch.start, &mut self.body.start);
        std::mem::swap(&mut self.batch.end, &mut self.body.end);
        std::mem::swap(&mut self.batch.step, &mut self.body.step);
    }

    fn next_chunk(&mut self) -> Result<bool, BuildError> {
        let mut body = std::mem::take(&mut self.body);
        self.read = 0;
        if !self.ahead.next(&mut self.source, &mut body)? {
            body.shape.clear();
            self.body = body;
            return Ok(false);
        }
        self.batch.routes.clear();
        self.batch.routes.extend([VOID; NAMELESS as usize + 1]);
        self.batch.kinds.clear();
        self.forms.clear();
        self.deeds.clear();
        self.has_listener = false;
        let routes = body.shapes.len();
        self.batch.routes.reserve(routes);
        // Later chunks mostly use the channels of the first.
        self.counters.reserve(routes.saturating_sub(self.counters.len()));
        self.counter_of.reserve(routes.saturating_sub(self.counters.len()));
        for &Shape { op, region, ref parts } in &body.shapes {
            let first = self.deeds.len() as u32;
            let off_cpu_us = self.add_deeds(parts)?;
            self.deeds.extend((op == Op::BufferDetach).then_some(Deed::DETACH));
            // Only a call can communicate, and windows end differently for calls.
            let op = if is_mpi(op) || first == self.deeds.len() as u32 { op } else { Op::Other };
            let deeds = first..self.deeds.len() as u32;
            let (opens, closes, receives) = Deed::likely_outcome(&self.deeds[first as usize..]);
            let listens = parts.contains(&Part::LISTENING);
            self.has_listener |= listens;
            let device = parts.last().and_then(DeviceWork::of);
            let precedes_callback = parts.contains(&Part::BEFORE_CALLBACK);
            let kind = Kind {
                op,
                region,
                events: 1,
                opens,
                closes,
                off_cpu_us,
                receives,
                doubt: if listens {
                    Doubt::of_listening(op)
                } else {
                    Doubt { device, precedes_callback, ..Doubt::default() }
                },
                vain: Vain::No,
            };
            let kind = self.batch.kinds.number(kind);
            self.forms.push(Form { deeds, kind, did: (opens, closes, receives) });
        }
        self.has_polls = body.shapes.iter().any(|shape| polling::polls(shape.op));
        self.polling.learn_regions(&body.notes.regions);
        self.rows.learn_regions(&body.notes.regions);
        self.body = body;
        Ok(true)
    }

    /// Adds the deeds of one shape, and gives its time off the CPU.
    #[inline(always)]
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
                    self.has_loose_receives |= kind == PartKind::Freed;
                    sparse = (kind == PartKind::SparseAlltoall).then_some(part.comm);
                    let route = self.route(part)?;
                    self.deeds.extend(Deed::of(part, route));
                }
            }
        }
        Ok(off_cpu_us.try_into().unwrap_or(u32::MAX))
    }

    /// Between the polls of the loops that have been read.
    pub fn long_pauses(&self) -> u64 {
        self.polling.long_pauses
    }

    pub fn pauses(&self) -> ripplecast_tile::Pauses {
        self.polling.before_successes
    }

    pub fn has_mixed_waits(&self) -> bool {
        self.files.has_mixed_waits
    }

    pub fn has_idle_polls(&self) -> bool {
        self.polling.has_idle || self.devices.has_any || self.listening.total.compute_ns > 0
    }

    pub fn listened(&self) -> ripplecast_tile::Listened {
        self.listening.total
    }

    pub fn polled_work(&self) -> Waits {
        self.polling.polled_work
    }

    pub fn vain_probing(&self) -> Waits {
        self.polling.vain_probing
    }

    fn read_calls(&mut self) {
        let (shapes, batch) = (&self.body.shape[self.read..], &mut self.batch);
        let (forms, deeds) = (self.forms.as_mut_slice(), self.deeds.as_slice());
        self.repeats.begin_batch(forms.len());
        batch.kind.reserve(shapes.len());
        let mut rests = false;
        while let Some(&shape) = shapes.get(batch.kind.len())
            && batch.halves.len() < BATCH_HALVES
        {
            if rests && self.repeats.copy(shapes, batch) {
                continue;
            }
            let form = &mut forms[shape as usize];
            rests = false;
            if !form.deeds.is_empty() {
                let (halves, closes, mut receives) =
                    (batch.halves.len(), batch.closes.len(), false);
                let event = self.events + batch.kind.len() as u64;
                for deed in &deeds[form.deeds.start as usize..form.deeds.end as usize] {
                    receives |= self.requests.apply(deed, event, batch);
                }
                let opens = (batch.halves.len() - halves) as u32;
                let closes = (batch.closes.len() - closes) as u32;
                if form.did != (opens, closes, receives) {
                    let kind = batch.kinds.items[form.kind as usize];
                    form.kind = batch.kinds.number(Kind { opens, closes, receives, ..kind });
                    form.did = (opens, closes, receives);
                }
                rests = self.requests.is_at_rest();
            }
            batch.kind.push(form.kind);
        }
        self.events += batch.kind.len() as u64;
    }

    /// A half's number depends on whether those before it were cancelled, and on whom they
    /// matched, so requests that outlive the batch are followed to their ends first.
    ///
    /// Messages on a channel cannot overtake. So a far call that waits for several needs no edge for
    /// one that is followed by another at least as large, and that one is let go. Otherwise a
    /// single wait at the end of a job would keep all of its messages open in every window.
    fn settle_open_requests(&mut self) -> Result<(), BuildError> {
        let open = self.requests.opened_since(self.batch.first_ordinal);
        if open.is_empty() {
            return Ok(());
        }
        let numbers: Vec<_> = open.iter().map(|&(request, _)| request).collect();
        let endings =
            self.ahead.endings(&mut self.source, (&self.body, self.read), self.events, &numbers)?;
        let (mut latest, soonest) = (FxHashMap::default(), self.events + FAR_EVENTS);
        for ((request, open), ending) in open.into_iter().zip(endings).rev() {
            let route = ending.as_ref().map_or(Ok(0), |(_, part)| self.route(part))?;
            let verb = ending.as_ref().and_then(|(_, part)| Verb::of(part));
            self.has_loose_receives |= verb == Some(Verb::Free);
            if ending.is_none() {
                self.leave_open(request, open)?;
            }
            open.settle(&mut self.batch, verb.unwrap_or(Verb::Forget), route);
            let is_covered = ending.is_some_and(|(event, _)| {
                let message = open.message(&self.batch).filter(|_| event >= soonest);
                let is_waited_for = matches!(verb, Some(Verb::Complete | Verb::Match));
                message.filter(|_| is_waited_for).is_some_and(
                    |Route { role, channel, bytes, .. }| {
                        let later = latest.entry((event, role, channel)).or_insert(None);
                        std::mem::replace(later, Some(bytes).max(*later)) >= Some(bytes)
                    },
                )
            });
            if let Some((event, _)) = ending.filter(|_| is_covered) {
                if open.message(&self.batch).is_some_and(|own| own.role == Role::Recv) {
                    self.let_go =
                        (event, if self.let_go.0 == event { self.let_go.1 + 1 } else { 1 });
                    self.most_let_go = self.most_let_go.max(self.let_go.1);
                }
                open.settle(&mut self.batch, Verb::Forget, 0);
            }
            self.trail.last_ending = self.trail.last_ending.max(ending.map(|(event, _)| event));
            if ending.is_none() {
                self.trail.unended.insert(request % UNENDED_CLASSES);
                self.trail.ordinals.push(open.ordinal);
            }
            if ending.is_none() || is_covered {
                self.requests.take(request);
            }
        }
        Ok(())
    }

    /// A wildcard that is open at a snapshot's end keeps whom it turns out to match.
    #[cold]
    fn leave_open(&mut self, request: u64, open: Open) -> Result<(), BuildError> {
        if let Some(matched) = self.source.matched_beyond_end(request)? {
            let route = self.route(&matched)?;
            open.settle(&mut self.batch, Verb::Match, route);
        }
        let route = self.batch.routes[open.route(&self.batch) as usize];
        if route.role != Role::Void {
            self.counters[route.counter as usize].unended += 1;
        }
        Ok(())
    }

    fn number_halves(&mut self) {
        let turn = |route: &Route| if route.takes_turn { route.counter } else { u32::MAX };
        let turns: Vec<_> = self.batch.routes.iter().map(turn).collect();
        for (ordinal, half) in (self.batch.first_ordinal..).zip(&mut self.batch.halves) {
            if let Some(counter) = self.counters.get_mut(turns[half.route as usize] as usize) {
                half.number = counter.posted;
                (counter.posted, counter.probed) = (half.number + 1, false);
                if half.number >= counter.limit {
                    half.route = 0;
                    self.trail.ordinals.push(ordinal);
                }
                continue;
            }
            if half.route == 0 {
                continue;
            }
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
                    half.is_vain = counter.probed && role == Role::Probe && message.is_none();
                    self.batch.has_vain |= half.is_vain;
                    counter.probed = role == Role::Probe && !half.claimed;
                    counter.posted += u32::from(!counter.probed);
                    if let Some(message) = message.filter(|_| half.claimed) {
                        self.reserved.insert(message, (*route, half.number));
                    }
                }
            }
            if half.number >= limit && !half.is_vain {
                self.trail.ordinals.push(ordinal);
                half.route = 0;
            }
        }
    }

    /// The route of the half that `part` opens or matches, or 0.
    #[inline(always)]
    fn route(&mut self, part: &Part) -> Result<u32, BuildError> {
        let role = match part.kind {
            PartKind::Collective(kind) => Role::Collective(kind),
            PartKind::SparseAlltoall => Role::Collective(Collective::Alltoall),
            PartKind::Recv if part.peer == RankId::NONE => {
                self.has_loose_receives = true;
                return Ok(NAMELESS);
            }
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
        let channel = role.line(tag, comm).channel(role.ends(rank, peer));
        let has_request = part.request.is_some();
        let holds_all = matches!(role, Role::Collective(kind) if reading.holds_all(Series { comm, kind, has_request }));
        let is_sparse = part.kind == PartKind::SparseAlltoall && !holds_all;
        let (peer, tag) = (if is_sparse { SPARSE } else { peer }, if holds_all { 0 } else { tag });
        let is_matched = matches!(part.kind, PartKind::MatchedProbe | PartKind::MatchedRecv);
        let message = part.request.filter(|_| is_matched);
        let takes_turn = message.is_none() && !matches!(role, Role::Probe | Role::From | Role::To);
        let side = side_of(channel, role.sends());
        let counter = *self.counter_of.entry(side).or_insert_with(|| {
            let limit = reading.limit(role, channel);
            let (posted, probed, freed, unended) = Default::default();
            self.counters.push(Counter {
                role,
                peer,
                tag,
                comm,
                channel,
                posted,
                probed,
                freed,
                unended,
                limit,
            });
            self.counters.len() as u32 - 1
        });
        self.batch.routes.push(Route {
            role,
            peer,
            tag,
            comm,
            bytes,
            channel,
            has_request,
            counter,
            message,
            takes_turn,
        });
        Ok(self.batch.routes.len() as u32 - 1)
    }
}
