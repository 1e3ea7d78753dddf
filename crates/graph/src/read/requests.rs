//! Follows a rank's requests from the calls that open them to the calls that end them.

use std::collections::VecDeque;

use ripplecast_trace::{ChunkBody, Part, PartKind};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Batch, Half, Source};
use crate::BuildError;

/// Requests numbered below this, which is nearly all, are found without hashing.
const DIRECT_REQUESTS: u64 = 4096;

fn opens(part: &Part) -> bool {
    use PartKind::{Collective, Probe, Recv, Send, SyncSend};
    matches!(part.kind, Send | SyncSend | Recv | Probe | Collective(_))
}

/// What a part does, worked out once for each shape of a chunk.
#[derive(Clone, Copy, Debug)]
pub(super) struct Deed {
    pub request: u64,
    pub route: u32,
    pub verb: Verb,
    /// Whether a half that it opens is anything but a send.
    receives: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verb {
    /// Opens a half and closes it in the same call.
    Block,
    Open,
    Complete,
    Match,
    Cancel,
    Free,
}

impl Deed {
    /// `None` for the ending of no request.
    pub fn of(part: &Part, route: u32) -> Option<Self> {
        let verb = match part.kind {
            PartKind::Complete => Verb::Complete,
            PartKind::Matched => Verb::Match,
            PartKind::Cancelled => Verb::Cancel,
            PartKind::Freed => Verb::Free,
            PartKind::OffCpu(_) => return None,
            PartKind::Probe | PartKind::MatchedProbe => Verb::Block,
            _ if part.request.is_none() => Verb::Block,
            _ => Verb::Open,
        };
        let request = if verb == Verb::Block { 0 } else { part.request? };
        let receives = !matches!(part.kind, PartKind::Send | PartKind::SyncSend);
        Some(Self { request, route, verb, receives })
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Open {
    ordinal: u32,
    receives: bool,
}

#[derive(Debug, Default)]
pub(super) struct Requests {
    direct: Vec<Option<Open>>,
    hashed: FxHashMap<u64, Open>,
}

impl Requests {
    /// Adds a deed's half or close to `batch`, and says whether it closed anything but a send.
    #[inline]
    pub fn apply(&mut self, deed: &Deed, batch: &mut Batch) -> bool {
        let Deed { request, route, verb, receives } = *deed;
        if matches!(verb, Verb::Block | Verb::Open) {
            let ordinal = batch.first_ordinal + batch.halves.len() as u32;
            batch.halves.push(Half { route, number: 0, detached: false });
            if verb == Verb::Block {
                batch.closes.push(ordinal);
                return receives;
            }
            if let Some(abandoned) = self.put(request, Open { ordinal, receives }) {
                batch.settle(abandoned.ordinal, Verb::Free, 0);
            }
            return false;
        }
        let Some(open) = self.take(request) else { return false };
        if verb != Verb::Complete {
            batch.settle(open.ordinal, verb, route);
            if verb != Verb::Match {
                return false;
            }
        }
        batch.closes.push(open.ordinal);
        open.receives
    }

    #[inline]
    fn put(&mut self, request: u64, open: Open) -> Option<Open> {
        match self.direct.get_mut(request as usize) {
            Some(known) => known.replace(open),
            None => self.put_new(request, open),
        }
    }

    #[inline(never)]
    fn put_new(&mut self, request: u64, open: Open) -> Option<Open> {
        if request >= DIRECT_REQUESTS {
            return self.hashed.insert(request, open);
        }
        self.direct.resize(request as usize, None);
        self.direct.push(Some(open));
        None
    }

    #[inline]
    pub fn take(&mut self, request: u64) -> Option<Open> {
        match self.direct.get_mut(request as usize) {
            Some(open) => open.take(),
            None => self.hashed.remove(&request),
        }
    }

    /// The requests that are open, with their ordinals, from `first_ordinal` on.
    pub fn opened_since(&self, first_ordinal: u32) -> Vec<(u64, u32)> {
        let direct =
            (0..).zip(&self.direct).filter_map(|(request, open)| Some((request, (*open)?)));
        let all = direct.chain(self.hashed.iter().map(|(&request, &open)| (request, open)));
        let mut open: Vec<_> = all.map(|(request, open)| (request, open.ordinal)).collect();
        open.retain(|&(_, ordinal)| ordinal >= first_ordinal);
        open.sort_unstable_by_key(|&(_, ordinal)| ordinal);
        open
    }
}

/// For each request number, how it is first mentioned in each later chunk that may end it.
type Mentions = FxHashMap<u64, VecDeque<(u32, Part)>>;

/// Finds how requests end beyond their own batch. That is nearly always a few events on.
#[derive(Debug, Default)]
pub(super) struct Lookahead {
    next: Option<ChunkBody>,
    far: Option<Mentions>,
}

fn parts(body: &ChunkBody, first_event: usize) -> impl Iterator<Item = (u64, &Part)> {
    let parts =
        body.shape[first_event..].iter().flat_map(|&shape| &body.shapes[shape as usize].parts);
    parts.filter_map(|part| Some((part.request.filter(|_| part.kind != PartKind::Probe)?, part)))
}

impl Lookahead {
    pub fn next(&mut self, source: &mut Source, body: &mut ChunkBody) -> Result<bool, BuildError> {
        let Some(next) = self.next.take() else { return source.next(body) };
        *body = next;
        Ok(true)
    }

    /// The part that ends each of `requests`, if any does, from an event of the current chunk on.
    pub fn endings(
        &mut self,
        source: &mut Source,
        (current, first_event): (&ChunkBody, usize),
        requests: &[u64],
    ) -> Result<Vec<Option<Part>>, BuildError> {
        let mut endings = vec![None; requests.len()];
        let mut wanted: FxHashMap<u64, usize> = requests.iter().copied().zip(0..).collect();
        let mut search = |body: &ChunkBody, first_event| {
            let mut parts = parts(body, first_event);
            while !wanted.is_empty()
                && let Some((request, part)) = parts.next()
            {
                if let Some(index) = wanted.remove(&request) {
                    endings[index] = (!opens(part)).then_some(*part);
                }
            }
            wanted.is_empty()
        };
        if search(current, first_event) {
            return Ok(endings);
        }
        if self.next.is_none() {
            let mut body = ChunkBody::default();
            self.next = source.next(&mut body)?.then_some(body);
        }
        if self.next.as_ref().is_none_or(|next| search(next, 0)) {
            return Ok(endings);
        }
        if self.far.is_none() {
            self.far = Some(far_endings(source.clone())?);
        }
        for (request, index) in wanted {
            let Some(later) = self.far.as_mut().and_then(|far| far.get_mut(&request)) else {
                continue;
            };
            while later.pop_front_if(|(chunk, _)| *chunk < source.next_chunk).is_some() {}
            endings[index] = later.front().map(|&(_, part)| part);
        }
        Ok(endings)
    }
}

/// Reads the rest of the rank once, and keeps each chunk's endings of older requests.
fn far_endings(mut source: Source) -> Result<Mentions, BuildError> {
    let (mut far, mut body) = (Mentions::default(), ChunkBody::default());
    let mut mentioned = FxHashSet::default();
    while source.next(&mut body)? {
        mentioned.clear();
        for (request, part) in parts(&body, 0) {
            if mentioned.insert(request) && !opens(part) {
                far.entry(request).or_default().push_back((source.next_chunk - 1, *part));
            }
        }
    }
    Ok(far)
}
