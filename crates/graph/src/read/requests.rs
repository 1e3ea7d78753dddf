//! Follows a rank's requests from the calls that open them to the calls that end them.

use std::collections::VecDeque;

use ripplecast_trace::{ChunkBody, Part, PartKind};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::buffered::Buffered;
use super::{Batch, Half, Role, Route, Source};
use crate::BuildError;

/// Requests numbered below this, which is nearly all, are found without hashing.
const DIRECT_REQUESTS: u64 = 4096;

/// What a part does, worked out once for each shape of a chunk.
#[derive(Clone, Copy, Debug)]
pub(super) struct Deed {
    pub request: u64,
    pub route: u32,
    pub verb: Verb,
    /// How many halves it opens, on consecutive routes. A sparse all-to-all adds one for each peer.
    pub halves: u32,
    /// Whether a half that it opens is anything but a send.
    receives: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verb {
    /// Opens a half and closes it in the same call.
    Block,
    Open,
    /// A buffered send. Its request, if it has one, waits for nothing.
    Buffer {
        has_request: bool,
    },
    /// Waits for buffered sends.
    Detach,
    /// A matched probe, whose request stands for its message.
    Reserve,
    /// Ends that request, and opens the receive of its message under the same number.
    Claim,
    Complete,
    Match,
    Cancel,
    Free,
    /// No call is to wait for the request.
    Forget,
}

impl Verb {
    /// `None` for a part that does nothing by itself.
    #[inline(always)]
    pub fn of(part: &Part) -> Option<Self> {
        let has_request = part.request.is_some();
        Some(match part.kind {
            PartKind::From | PartKind::To | PartKind::OffCpu(_) => return None,
            PartKind::Complete => has_request.then_some(Self::Complete)?,
            PartKind::Matched => has_request.then_some(Self::Match)?,
            PartKind::Cancelled => has_request.then_some(Self::Cancel)?,
            PartKind::Freed => has_request.then_some(Self::Free)?,
            PartKind::BufferedSend => Self::Buffer { has_request },
            kind if kind == PartKind::Probe || !has_request => Self::Block,
            PartKind::MatchedProbe => Self::Reserve,
            PartKind::MatchedRecv => Self::Claim,
            _ => Self::Open,
        })
    }

    /// Whether it is about a request that an earlier part opened.
    fn ends(self) -> bool {
        matches!(self, Self::Claim | Self::Complete | Self::Match | Self::Cancel | Self::Free)
    }
}

impl Deed {
    pub const DETACH: Self =
        Self { request: 0, route: 0, verb: Verb::Detach, halves: 0, receives: false };

    /// The opens and closes that a call with these deeds most likely has, and whether it receives.
    #[inline]
    pub fn likely_outcome(deeds: &[Self]) -> (u32, u32, bool) {
        deeds.iter().fold((0, 0, false), |(opens, closes, receives), deed| match deed.verb {
            Verb::Block => (opens + 1, closes + 1, receives | deed.receives),
            Verb::Open => (opens + 1, closes, receives),
            _ => (opens, closes + 1, true),
        })
    }

    #[inline(always)]
    pub fn of(part: &Part, route: u32) -> Option<Self> {
        let (verb, request) = (Verb::of(part)?, part.request.unwrap_or(0));
        let receives = !part.kind.sends();
        Some(Self { request, route, verb, halves: 1, receives })
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Open {
    pub ordinal: u32,
    halves: u32,
    receives: bool,
    /// Whether its half is a matched probe, which its own call has closed.
    reserves: bool,
}

impl Open {
    /// The route of its first half, which is of the batch.
    pub fn route(self, batch: &Batch) -> u32 {
        batch.halves[(self.ordinal - batch.first_ordinal) as usize].route
    }

    /// Its route, if it is one plain message of the batch, or is void.
    pub fn message(self, batch: &Batch) -> Option<Route> {
        let half = batch.halves[self.ordinal.checked_sub(batch.first_ordinal)? as usize];
        let route = batch.routes[half.route as usize];
        let is_plain =
            matches!(route.role, Role::Send | Role::SyncSend | Role::Recv) && route.takes_turn;
        (self.halves == 1 && !self.reserves && (is_plain || half.route == 0)).then_some(route)
    }

    /// Tells its halves how it ends, unless they are from an earlier batch and already know.
    pub fn settle(self, batch: &mut Batch, ending: Verb, matched_route: u32) {
        let Some(first) = self.ordinal.checked_sub(batch.first_ordinal) else { return };
        let halves = &mut batch.halves[first as usize..][..self.halves as usize];
        match ending {
            _ if self.reserves => halves[0].claimed = ending == Verb::Claim,
            Verb::Complete => {}
            Verb::Match => halves[0].route = matched_route,
            Verb::Cancel => {
                halves.iter_mut().for_each(Half::cancel);
                batch.has_vain = true;
            }
            _ => halves.iter_mut().for_each(|half| {
                half.detached = true;
                half.freed = ending == Verb::Free && self.receives && self.halves == 1;
            }),
        }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Requests {
    direct: Vec<Option<Open>>,
    hashed: FxHashMap<u64, Open>,
    /// The requests that went into `hashed` since [`Self::opened_since`].
    recent: Vec<u64>,
    /// How many requests are in both.
    open: usize,
    pub buffered: Buffered,
}

impl Requests {
    /// Adds what a deed of `event` opens and closes to `batch`, and says whether it closed anything
    /// but a send.
    #[inline(always)]
    pub fn apply(&mut self, deed: &Deed, event: u64, batch: &mut Batch) -> bool {
        let Deed { request, route, verb, halves, receives } = *deed;
        let ordinal = batch.first_ordinal + batch.halves.len() as u32;
        let half = Half::new(route);
        // Nearly all deeds are one of these three.
        match (verb, self.direct.get_mut(request as usize)) {
            (Verb::Open, Some(free @ None)) if halves == 1 => {
                *free = Some(Open { ordinal, halves, receives, reserves: false });
                self.open += 1;
                batch.halves.push(half);
                false
            }
            (Verb::Complete, Some(known))
                if let Some(Open { ordinal, halves: 1, receives, reserves: false }) = *known =>
            {
                *known = None;
                self.open -= 1;
                batch.closes.push(ordinal);
                receives
            }
            (Verb::Block, _) if halves == 1 => {
                batch.halves.push(half);
                batch.closes.push(ordinal);
                receives
            }
            _ => self.apply_any(deed, event, batch),
        }
    }

    #[inline(never)]
    fn apply_any(&mut self, deed: &Deed, event: u64, batch: &mut Batch) -> bool {
        let Deed { request, route, verb, halves, receives } = *deed;
        if verb.ends() && verb != Verb::Claim {
            let Some(open) = self.take(request) else { return false };
            open.settle(batch, verb, route);
            let waits = matches!(verb, Verb::Complete | Verb::Match) && !open.reserves;
            batch.closes.extend((open.ordinal..open.ordinal + open.halves).filter(|_| waits));
            return waits && open.receives;
        }
        let ordinal = batch.first_ordinal + batch.halves.len() as u32;
        batch.halves.extend((route..route + halves).map(Half::new));
        let (earlier, closes) = match verb {
            Verb::Block => (None, true),
            Verb::Detach => {
                batch.closes.append(&mut self.buffered.awaited);
                (None, false)
            }
            Verb::Buffer { has_request } => {
                let is_awaited = self.buffered.is_awaited(event);
                self.buffered.awaited.extend(is_awaited.then_some(ordinal));
                (has_request.then(|| self.take(request)).flatten(), !is_awaited)
            }
            _ => {
                let reserves = verb == Verb::Reserve;
                (self.put(request, Open { ordinal, halves, receives, reserves }), reserves)
            }
        };
        if let Some(earlier) = earlier {
            earlier.settle(batch, verb, 0);
        }
        if closes {
            batch.closes.extend(ordinal..ordinal + halves);
        }
        closes && receives
    }

    /// Whether what later deeds do is independent of all so far.
    #[inline]
    pub fn is_at_rest(&self) -> bool {
        self.open == 0 && !self.buffered.is_in_use()
    }

    fn put(&mut self, request: u64, open: Open) -> Option<Open> {
        let earlier = match self.direct.get_mut(request as usize) {
            Some(known) => known.replace(open),
            None => self.put_new(request, open),
        };
        self.open += usize::from(earlier.is_none());
        earlier
    }

    #[inline(never)]
    fn put_new(&mut self, request: u64, open: Open) -> Option<Open> {
        if request >= DIRECT_REQUESTS {
            self.recent.push(request);
            return self.hashed.insert(request, open);
        }
        self.direct.resize(request as usize, None);
        self.direct.push(Some(open));
        None
    }

    pub fn take(&mut self, request: u64) -> Option<Open> {
        let open = match self.direct.get_mut(request as usize) {
            Some(open) => open.take(),
            None => self.hashed.remove(&request),
        };
        self.open -= usize::from(open.is_some());
        open
    }

    /// Changes the ordinals of what is open, and forgets the requests for which `renumber` gives false.
    pub fn renumber(&mut self, renumber: impl Fn(&mut u32) -> bool) {
        for known in &mut self.direct {
            known.take_if(|open| !renumber(&mut open.ordinal));
        }
        self.hashed.retain(|_, open| renumber(&mut open.ordinal));
        self.open = self.direct.iter().flatten().count() + self.hashed.len();
        self.buffered.awaited.retain_mut(renumber);
    }

    /// The open requests of the latest batch, which began with `first_ordinal`.
    pub fn opened_since(&mut self, first_ordinal: u32) -> Vec<(u64, Open)> {
        let direct =
            (0..).zip(&self.direct).filter_map(|(request, open)| Some((request, (*open)?)));
        let hashed = |request| Some((request, *self.hashed.get(&request)?));
        let all = direct.chain(self.recent.drain(..).filter_map(hashed));
        let mut open: Vec<_> = all.filter(|(_, open)| open.ordinal >= first_ordinal).collect();
        open.sort_unstable_by_key(|(_, open)| open.ordinal);
        open.dedup_by_key(|(request, _)| *request);
        open
    }
}

/// For each request number, how it is first mentioned in each later chunk that may end it.
type Mentions = FxHashMap<u64, VecDeque<(u32, Ending)>>;

/// A part, and the number of its event within the rank.
type Ending = (u64, Part);

/// Finds how requests end beyond their own batch. That is nearly always a few events on.
#[derive(Debug, Default)]
pub(super) struct Lookahead {
    next: Option<ChunkBody>,
    far: Option<Mentions>,
}

/// The parts that name a request, from the event at `index` on, which is the rank's `event`th. Each
/// comes with its request and its event.
fn parts(body: &ChunkBody, index: usize, event: u64) -> impl Iterator<Item = (u64, u64, &Part)> {
    let shapes = (event..).zip(&body.shape[index..]);
    let parts = shapes.flat_map(|(event, &shape)| {
        body.shapes[shape as usize].parts.iter().map(move |part| (event, part))
    });
    let mentions = |(_, part): &(_, &Part)| Verb::of(part).is_some_and(|verb| verb != Verb::Block);
    parts.filter(mentions).filter_map(|(event, part)| Some((part.request?, event, part)))
}

fn ends(part: &Part) -> bool {
    Verb::of(part).is_some_and(Verb::ends)
}

impl Lookahead {
    pub fn next(&mut self, source: &mut Source, body: &mut ChunkBody) -> Result<bool, BuildError> {
        let Some(next) = self.next.take() else { return source.next(body) };
        *body = next;
        Ok(true)
    }

    pub fn peek(&mut self, source: &mut Source) -> Result<Option<&ChunkBody>, BuildError> {
        if self.next.is_none() {
            let mut body = ChunkBody::default();
            self.next = source.next(&mut body)?.then_some(body);
        }
        Ok(self.next.as_ref())
    }

    /// The part that ends each of `requests`, if any does, from an event of the current chunk on,
    /// which is the rank's `event`th.
    pub fn endings(
        &mut self,
        source: &mut Source,
        (current, index): (&ChunkBody, usize),
        event: u64,
        requests: &[u64],
    ) -> Result<Vec<Option<Ending>>, BuildError> {
        let mut endings = vec![None; requests.len()];
        let mut wanted: FxHashMap<u64, usize> = requests.iter().copied().zip(0..).collect();
        let mut search = |body: &ChunkBody, index, event| {
            let mut parts = parts(body, index, event);
            while !wanted.is_empty()
                && let Some((request, event, part)) = parts.next()
            {
                if let Some(index) = wanted.remove(&request) {
                    endings[index] = ends(part).then_some((event, *part));
                }
            }
            wanted.is_empty()
        };
        if search(current, index, event) {
            return Ok(endings);
        }
        self.peek(source)?;
        let event = event + (current.len() - index) as u64;
        let Some(next) = self.next.as_ref().filter(|next| !search(next, 0, event)) else {
            return Ok(endings);
        };
        if self.far.is_none() {
            self.far = Some(far_endings(source.clone(), event + next.len() as u64)?);
        }
        for (request, index) in wanted {
            let Some(later) = self.far.as_mut().and_then(|far| far.get_mut(&request)) else {
                continue;
            };
            while later.pop_front_if(|(chunk, _)| *chunk < source.next_chunk).is_some() {}
            endings[index] = later.front().map(|&(_, ending)| ending);
        }
        Ok(endings)
    }
}

/// Reads the rest of the rank once, and keeps each chunk's endings of older requests.
fn far_endings(mut source: Source, mut first_event: u64) -> Result<Mentions, BuildError> {
    let (mut far, mut body) = (Mentions::default(), ChunkBody::default());
    let mut mentioned = FxHashSet::default();
    while source.next(&mut body)? {
        mentioned.clear();
        for (request, event, part) in parts(&body, 0, first_event) {
            if mentioned.insert(request) && ends(part) {
                far.entry(request).or_default().push_back((source.next_chunk - 1, (event, *part)));
            }
        }
        first_event += body.len() as u64;
    }
    Ok(far)
}
