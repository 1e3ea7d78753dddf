//! One rank within the window being built: what it carried in, and what its slice added.
//!
//! All that one window tells the next is in the tracks, and [`Track::hash`] covers all of it.

use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::atomic::{AtomicI64, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use ripplecast_tile::{Phase, RegionId, Seen, Span};
use ripplecast_trace::{Collective, Op, RankId, prefetch};

use super::call::{Call, Carried, Kind};
use super::collectives::Entry;
use super::held::{Return, Suspect};
use super::link::Index;
use super::matched::Live;
use super::moves::{Found, Move};
use super::wait::Source;
use crate::read::Role;
use crate::table::{mix, mix_second};

pub(super) const NONE: u32 = u32::MAX;
/// Marks in a half's `partner`, which spare later stages a look at another rank.
const IS_OPEN: u32 = 1 << 31;
const IS_TIGHT: u32 = 1 << 30;
/// After so many items the processor sees for itself what comes next.
const PREFETCHED: usize = 96;

/// How a half takes part in its collective.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    Plain,
    /// In a non-blocking one, with a share.
    Started,
    /// Carried over a cut, so that its start is the collective's last entry.
    Joined,
    /// Its share is known to be nothing.
    Empty,
}

/// It fills one line of the cache.
#[derive(Debug)]
#[repr(align(64))]
pub(super) struct Half {
    pub key: u64,
    pub start_ns: i64,
    pub bytes: u64,
    /// For a collective, its root; for a scan, this rank's place in it.
    pub peer: u32,
    /// The index of the call that posts it. For a carried half, its ordinal.
    pub call: u32,
    /// One more than the index of the call that closes it; 0 if that is past, [`NONE`] if to come.
    pub closed_by: u32,
    /// An index into the peer's halves, or into the window's collectives, with marks. Or [`NONE`].
    pub partner: AtomicU32,
    /// When a peer's half starts, and the index of the call that posts it, or [`NONE`] if it is carried.
    pub partner_ns: AtomicI64,
    pub partner_call: AtomicU32,
    /// An index into the recipe's communicators.
    pub comm: u32,
    /// That of the call that posts it.
    pub origin: RegionId,
    pub role: Role,
    pub tight: bool,
    pub standing: Standing,
    /// Whether its peer is a rank on another node.
    pub off_node: bool,
}

impl Half {
    #[inline]
    pub fn is_joined(&self) -> bool {
        self.standing == Standing::Joined
    }

    /// Whether it is in a collective that brings it nothing, so that it waits for nobody.
    #[inline]
    pub fn gets_nothing(&self) -> bool {
        self.standing == Standing::Empty && !self.role.collects_shares()
    }

    /// Whether it is in a collective that takes nothing from it, so that nobody waits for it.
    #[inline]
    pub fn gives_nothing(&self) -> bool {
        self.standing == Standing::Empty && self.role.collects_shares()
    }

    /// Of its collective, if that has one.
    #[inline]
    pub fn root(&self) -> u32 {
        if self.role == Role::Collective(Collective::Scan) { RankId::NONE.0 } else { self.peer }
    }

    /// `rank` is its own.
    #[inline]
    pub fn is_root(&self, rank: u32) -> bool {
        self.root() == rank
    }

    #[inline]
    pub fn entry(&self) -> Entry {
        Entry { start_ns: self.start_ns, tight: self.tight, is_idle: false }
    }

    #[inline]
    pub fn partner(&self) -> Option<usize> {
        let partner = self.partner.load(Relaxed);
        (partner != NONE).then_some((partner & !(IS_OPEN | IS_TIGHT)) as usize)
    }

    /// Whether it has a partner that is not closed by the end of this window.
    #[inline]
    pub fn has_open_partner(&self) -> bool {
        self.partner.load(Relaxed) & IS_OPEN != 0 && self.partner().is_some()
    }

    /// The start of the peer's half, if that is in the window.
    #[inline(always)]
    pub fn cause(&self) -> Option<(Source, Entry)> {
        let source = match (self.partner()?, self.partner_call.load(Relaxed)) {
            (half, NONE) => Source::Half(self.peer, half),
            (_, call) => Source::Call(self.peer, call as usize),
        };
        let tight = self.partner.load(Relaxed) & IS_TIGHT != 0;
        Some((source, Entry { start_ns: self.partner_ns.load(Relaxed), tight, is_idle: false }))
    }

    /// Makes the half at `index` of `peer` its partner.
    #[inline(always)]
    pub fn set_partner(&self, peer: &Track, index: usize) {
        let other = &peer.halves[index];
        let is_open = !peer.has_closed(other);
        let marks = (u32::from(is_open) * IS_OPEN) | (u32::from(other.tight) * IS_TIGHT);
        self.partner.store(index as u32 | marks, Relaxed);
        self.partner_ns.store(other.start_ns, Relaxed);
        let is_carried = index < peer.carried as usize;
        self.partner_call.store(if is_carried { NONE } else { other.call }, Relaxed);
    }

    pub fn set_collective(&self, index: usize) {
        self.partner.store(index as u32, Relaxed);
    }
}

/// Calls that must wait for the next window, since a wrong clock put their causes there.
#[derive(Debug, Default)]
pub(super) struct Backlog {
    pub calls: Vec<Carried>,
    pub halves: Vec<Half>,
    pub closes: Vec<u32>,
}

/// Where a rank stands that has nothing open.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rest {
    pub first_event: u64,
    pub first_ordinal: u32,
    pub previous_end_ns: i64,
    pub left_mpi_ns: i64,
}

#[derive(Debug, Default)]
pub(super) struct Track {
    /// Those of its group in this window.
    pub kinds: Arc<[Kind]>,
    pub calls: Vec<Call>,
    /// They cover the calls, and neighbours differ in phase.
    pub spans: Vec<Span>,
    /// Between windows, the call that the rank is in.
    pub open: Option<Carried>,
    /// The carried ones first.
    pub halves: Vec<Half>,
    /// Ordinals, call after call.
    pub closes: Vec<u32>,
    pub backlog: Option<Box<Backlog>>,
    pub index: Index,
    pub carried: u32,
    /// Of the first half that is not carried.
    pub first_ordinal: u32,
    /// How many calls end in this window. At most one more starts in it.
    pub done: u32,
    /// Whether no call starts before the one before it ends.
    pub is_in_order: bool,
    /// Whether any call has time off the CPU.
    pub has_off_cpu: bool,
    /// Whether its first half is [`Standing::Joined`].
    pub follows_cut: bool,
    /// Of all its calls.
    pub events: u64,
    /// Whether the first call started in an earlier window.
    pub resumed: bool,
    /// If so, how many messages it started, and how many of those left the node.
    pub resumed_sends: (u32, u32),
    pub first_event: u64,
    pub previous_end_ns: i64,
    /// The end of its latest MPI call that started in an earlier window.
    pub left_mpi_ns: i64,
    /// The partner's entry, from an earlier window, that best explains the resumed call.
    pub suspect: Option<Suspect>,
    /// Those of its carried halves, from earlier windows. Ascending by half.
    pub earlier_moves: Vec<Move>,
    /// By half.
    pub moves: OnceLock<Vec<Option<Found>>>,
    /// Only needed if another rank's call took too long.
    pub returns: OnceLock<Vec<Return>>,
    /// In a warm-up, a send to it that starts later and has no partner is still undelivered.
    pub blind_until_ns: i64,
    pub seen: (Phase, Arc<[Seen]>),
}

/// Moves what is carried over out of its window-sized block. Ranks need other sizes in the next
/// window, and resizing blocks one by one would leave the allocator's pages half empty.
fn release<T>(items: &mut Vec<T>) {
    let mut kept = Vec::with_capacity(items.len());
    kept.append(items);
    *items = kept;
}

fn carried_half(carried: &[Half], ordinal: u32) -> Option<usize> {
    // Those that stay open for long mostly follow each other.
    let likely = ordinal.checked_sub(carried.first()?.call)? as usize;
    match carried.get(likely) {
        Some(half) if half.call == ordinal => Some(likely),
        _ => carried.binary_search_by_key(&ordinal, |half| half.call).ok(),
    }
}

#[inline(always)]
fn half_of(halves: &[Half], (carried, first_ordinal): (usize, u32), ordinal: u32) -> Option<usize> {
    match ordinal.checked_sub(first_ordinal) {
        Some(index) => Some(carried + index as usize),
        None => carried_half(&halves[..carried], ordinal),
    }
}

impl Track {
    #[inline(always)]
    pub fn kind(&self, index: usize) -> &Kind {
        &self.kinds[self.calls[index].kind()]
    }

    /// That of any call, and not only of one that opens a half.
    pub fn entry(&self, index: usize) -> Entry {
        Entry { is_idle: self.kind(index).idle_ns.is_some(), ..self.calls[index].entry() }
    }

    /// Each call with its kind.
    pub fn each_call(&self) -> impl DoubleEndedIterator<Item = (&Call, &Kind)> + ExactSizeIterator {
        self.calls.iter().map(|call| (call, &self.kinds[call.kind()]))
    }

    /// Those of the calls, in order.
    pub fn phases(&self) -> impl Iterator<Item = Phase> {
        self.spans.iter().flat_map(|span| std::iter::repeat_n(span.phase, span.entries as usize))
    }

    /// Notes the phase of so many more calls.
    pub fn add_span(&mut self, phase: Phase, entries: u32) {
        match self.spans.last_mut() {
            _ if entries == 0 => {}
            Some(last) if last.phase == phase => last.entries += entries,
            _ => self.spans.push(Span { phase, entries }),
        }
    }

    fn carried_call(&self, index: usize, phase: Phase) -> Carried {
        let Call { start_ns, end_ns, origin, .. } = self.calls[index];
        Carried { kind: *self.kind(index), times_ns: [start_ns, end_ns], origin, phase }
    }

    /// The call that the window ends in, without the halves that it has opened.
    pub fn open_call(&self) -> Option<Carried> {
        let phase = self.spans.last().filter(|_| (self.done as usize) < self.calls.len())?.phase;
        let mut call = self.carried_call(self.done as usize, phase);
        call.kind.opens = 0;
        Some(call)
    }

    /// Links halves to their calls. Needed again after any change of times.
    /// Gives the end of its last call that may wait.
    pub fn join_halves(&mut self) -> i64 {
        self.returns.take();
        self.moves.take();
        let (mut half, mut closes, mut wait_end_ns) = (self.carried as usize, 0, i64::MIN);
        let mut end_ns = self.previous_end_ns;
        (self.is_in_order, self.events, self.has_off_cpu) = (true, 0, false);
        for index in 0..self.calls.len() {
            let call = &mut self.calls[index];
            let kind = &self.kinds[call.kind()];
            self.is_in_order &= call.start_ns >= std::mem::replace(&mut end_ns, call.end_ns);
            self.events += u64::from(kind.events);
            self.has_off_cpu |= kind.off_cpu_us > 0;
            call.set_tight(call.start_ns == wait_end_ns);
            wait_end_ns = if kind.may_wait(call) { call.end_ns } else { wait_end_ns };
            for own in &mut self.halves[half..][..kind.opens as usize] {
                (own.start_ns, own.tight) = (call.start_ns, call.entry().tight);
                (own.call, own.origin, half) = (index as u32, call.origin, half + 1);
            }
            let own = closes..closes + kind.closes as usize;
            closes = own.end;
            self.close(own, std::iter::repeat(index as u32 + 1));
        }
        self.follows_cut = self.halves.first().is_some_and(Half::is_joined);
        wait_end_ns
    }

    /// Notes who closes the halves of some closes: one more than the index of each one's call.
    #[inline]
    pub fn close(&mut self, closes: Range<usize>, closers: impl Iterator<Item = u32>) {
        let (halves, firsts) =
            (self.halves.as_mut_slice(), (self.carried as usize, self.first_ordinal));
        for (&ordinal, closer) in self.closes[closes].iter().zip(closers) {
            if let Some(at) = half_of(halves, firsts, ordinal) {
                halves[at].closed_by = closer;
            }
        }
    }

    /// Starts to bring all of it into the cache, or the beginning of a long one.
    pub fn prefetch(&self) {
        prefetch(&self.halves[..self.halves.len().min(PREFETCHED)]);
        self.prefetch_calls();
        prefetch(&self.closes[..self.closes.len().min(PREFETCHED)]);
    }

    pub fn prefetch_calls(&self) {
        prefetch(&self.calls[..self.calls.len().min(PREFETCHED)]);
    }

    /// The same for what [`Self::carry_over`] needs.
    pub fn prefetch_ends(&self, live: &[u32]) {
        prefetch(&self.calls[self.calls.len().saturating_sub(2)..]);
        prefetch(&self.calls[..self.calls.len().min(1)]);
        prefetch(&self.halves[self.halves.len().saturating_sub(1)..]);
        prefetch(&self.closes[self.closes.len().saturating_sub(1)..]);
        for (to, &from) in live.iter().enumerate().take(PREFETCHED) {
            prefetch(&self.halves[to..=to]);
            prefetch(&self.halves[from as usize..][..1]);
        }
    }

    /// The half that a close is for. It is gone if no edge can come of it, or was before a warm-up.
    #[inline]
    pub fn closed_half(&self, close: usize) -> Option<usize> {
        half_of(&self.halves, (self.carried as usize, self.first_ordinal), self.closes[close])
    }

    /// Whether `half` is closed by the end of this window.
    #[inline]
    pub fn has_closed(&self, half: &Half) -> bool {
        half.closed_by <= self.done
    }

    /// Whether the rank spends the whole window inside one call, and so has no entry in it.
    pub fn is_idle(&self) -> bool {
        self.resumed && self.done == 0
    }

    /// How long the rank was not running during the call at `index`, as far as the trace says.
    #[inline]
    pub fn off_cpu_ns(&self, index: usize) -> i64 {
        let is_marked = self.has_off_cpu
            && index + 1 < self.done as usize
            && self.calls[index + 1].start_ns == self.calls[index].end_ns;
        if is_marked { i64::from(self.kind(index + 1).off_cpu_us) * 1000 } else { 0 }
    }

    /// Ends this window inside the call at `index`, and keeps all that follows for the next.
    pub fn defer_after(&mut self, index: usize) {
        self.done = index as u32;
        if index + 1 == self.calls.len() {
            return;
        }
        let phases = Vec::from_iter(self.phases());
        let later = index + 1..self.calls.len();
        let calls = Vec::from_iter(later.map(|at| self.carried_call(at, phases[at])));
        self.calls.truncate(index + 1);
        self.spans.clear();
        phases[..=index].iter().for_each(|&phase| self.add_span(phase, 1));
        let (opens, closes) =
            calls.iter().fold((0, 0), |(o, c), call| (o + call.kind.opens, c + call.kind.closes));
        let mut halves = self.halves.split_off(self.halves.len() - opens as usize);
        let closes = self.closes.split_off(self.closes.len() - closes as usize);
        for half in self.halves.iter_mut().chain(&mut halves) {
            half.closed_by = if half.closed_by > self.done { NONE } else { half.closed_by };
        }
        halves.iter_mut().for_each(|half| *half.partner.get_mut() = NONE);
        self.backlog = Some(Box::new(Backlog { calls, halves, closes }));
    }

    /// How many events end in this window.
    pub fn ended_events(&self) -> u64 {
        let open = self.calls.get(self.done as usize);
        self.events - open.map_or(0, |call| u64::from(self.kinds[call.kind()].events))
    }

    /// Whether it has carried nothing over but where it stands.
    pub fn is_at_rest(&self) -> bool {
        self.open.is_none() && self.halves.is_empty() && !self.has_backlog()
    }

    /// Leaves a track that is at rest as [`Self::carry_over`] would after another such window.
    pub fn rest_at(&mut self, rest: &Rest) {
        (self.first_event, self.first_ordinal) = (rest.first_event, rest.first_ordinal);
        (self.previous_end_ns, self.left_mpi_ns) = (rest.previous_end_ns, rest.left_mpi_ns);
    }

    pub fn has_backlog(&self) -> bool {
        self.backlog.is_some()
    }

    /// Notes the sends of the call that the window ends in, before they may be dropped.
    pub fn count_open_sends(&mut self) {
        if !self.is_idle() {
            let posted = self.halves[self.carried as usize..].iter().rev();
            let sends =
                posted.take_while(|half| half.call == self.done).filter(|half| half.role.sends());
            self.resumed_sends =
                sends.fold((0, 0), |(all, far), half| (all + 1, far + u32::from(half.off_node)));
        }
    }

    /// Drops what is finished.
    pub fn carry_over(&mut self, Live { halves: live, suspect, moves }: &Live) {
        let carry = |&(mut own, _): &(Move, Source)| {
            (own.half, own.entry.tight) = (live.partition_point(|&it| it < own.half) as u32, false);
            own
        };
        (self.earlier_moves, self.moves) = (moves.iter().map(carry).collect(), OnceLock::new());
        let last_call = self.each_call().rfind(|(_, kind)| kind.is_mpi);
        self.left_mpi_ns = last_call.map_or(self.left_mpi_ns, |(call, _)| call.end_ns);
        (self.suspect, self.returns) = (suspect.map(|(suspect, _)| suspect), OnceLock::new());
        let (carried, done) = (self.carried, self.done);
        let posted = self.halves.len() as u32 - carried;
        for (to, &from) in live.iter().enumerate() {
            self.halves.swap(to, from as usize);
            let half = &mut self.halves[to];
            half.call =
                if from < carried { half.call } else { self.first_ordinal + from - carried };
            half.closed_by = if half.closed_by <= done { 0 } else { NONE };
            (half.tight, *half.partner.get_mut()) = (false, NONE);
        }
        self.halves.truncate(live.len());
        (self.carried, self.first_ordinal) = (live.len() as u32, self.first_ordinal + posted);
        if self.backlog.is_some() {
            self.see_calls();
        }
        let ended = &self.calls[..done as usize];
        self.first_event += self.ended_events();
        self.previous_end_ns = ended.last().map_or(self.previous_end_ns, |call| call.end_ns);
        (self.open, self.calls) = (self.open_call(), Vec::new());
        self.spans.clear();
        self.resumed = self.open.is_some();
        let open_closes = self.open.map_or(0, |call| {
            self.previous_end_ns = call.times_ns[0];
            call.kind.closes
        });
        self.closes.drain(..self.closes.len() - open_closes as usize);
        release(&mut self.halves);
        release(&mut self.closes);
        self.index = Index::default();
    }

    /// The next slice's own list would include the backlog, which has not started.
    fn see_calls(&mut self) {
        let Some(phase) = self.spans.last().map(|span| span.phase) else { return };
        let mut seen = if self.seen.0 == phase { self.seen.1.to_vec() } else { Vec::new() };
        let calls = self.each_call().zip(self.phases()).filter(|&(_, own)| own == phase);
        seen.extend(
            calls.map(|((_, it), _)| Seen { region: it.region, compute: it.op == Op::Compute }),
        );
        seen.sort_unstable();
        seen.dedup();
        self.seen = (phase, seen.into());
    }

    /// Of all that the track has carried over.
    pub fn hash(&self, rank: u32) -> u64 {
        let mut hash = Mixer(rank.into());
        (self.first_event, self.previous_end_ns, self.left_mpi_ns, self.suspect).hash(&mut hash);
        (&self.open, &self.closes, self.resumed_sends).hash(&mut hash);
        let of_half = |half: &Half| {
            let rest = u64::from(half.closed_by) << 32 | u64::from(half.origin.0);
            mix(mix_second(half.key, half.start_ns as u64), rest)
        };
        self.halves.iter().map(of_half).fold(0, u64::wrapping_add).hash(&mut hash);
        self.earlier_moves.hash(&mut hash);
        if let Some(backlog) = &self.backlog {
            (&backlog.calls, &self.seen).hash(&mut hash);
        }
        hash.0
    }
}

#[derive(Default)]
pub(super) struct Mixer(u64);

impl Hasher for Mixer {
    fn finish(&self) -> u64 {
        self.0
    }

    fn write(&mut self, bytes: &[u8]) {
        for word in bytes.chunks(8) {
            self.0 = mix(self.0, word.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)));
        }
    }

    fn write_u32(&mut self, value: u32) {
        self.write_u64(value.into());
    }

    fn write_u64(&mut self, value: u64) {
        self.0 = mix(self.0, value);
    }

    fn write_usize(&mut self, value: usize) {
        self.write_u64(value as u64);
    }
}
