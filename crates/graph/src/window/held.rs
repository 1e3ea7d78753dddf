//! Finds the partner that held up a call which took far longer than its edges explain.
//!
//! Such a call depends on a partner's entry into MPI, if it ended soon after that entry and the
//! partner still had its side to do. If it went on for long after the entry, as a preempted call does,
//! the edge is only possible. Without one the transfer itself was slow, and the time stays in the residual.
//! A call that is open at a window's end takes its best suspect so far into the next, so the choice is
//! the same wherever windows end.

use std::ops::Range;

use ripplecast_tile::{Link, LinkKind, RegionId};
use ripplecast_trace::{Collective, Op};

use super::collectives::{Entry, Instance};
use super::ties::Firmness;
use super::track::{Half, Standing, Track};
use super::wait::{Edges, Source, Wait};
use super::{Matched, Need};
use crate::habits::{Moment, SURELY_EAGER_BYTES, TELLING_NS};
use crate::read::{Role, SPARSE};

/// A partner's entry into MPI that may be what a call waited for.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub(super) struct Suspect {
    /// How much of the call's excess the partner was away for.
    pub explains_ns: i64,
    pub entry: Entry,
    pub rank: u32,
    pub origin: RegionId,
    pub link: Link,
    /// Whether the call is known to do without such an entry, unless something is amiss.
    pub is_unlikely: bool,
    pub lag: Lag,
}

/// How long a call went on after a partner's entry.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
pub(super) enum Lag {
    Short,
    Long,
}

/// A rank's entry into MPI.
#[derive(Clone, Copy, Debug)]
pub(super) struct Return {
    call: u32,
    start_ns: i64,
    absence_ns: i64,
    /// The latest return before this one that ends a longer absence.
    longer: Option<u32>,
}

/// A rank that is fewer collectives ahead of a member has not filled its buffers.
const FILLING_COLLECTIVES: usize = 8;
/// Up to so many calls are looked through, and more are indexed.
const SCANNED_CALLS: usize = 48;

impl Track {
    /// The returns among some calls.
    fn returns_in(&self, calls: Range<usize>) -> impl Iterator<Item = Return> {
        let left_ns = |index: usize| self.calls[index].end_ns - self.off_cpu_ns(index);
        let in_mpi = |index: &usize| self.kind(*index).is_mpi;
        let mut before_ns = (0..calls.start).rfind(in_mpi).map_or(self.left_mpi_ns, left_ns);
        calls.filter(in_mpi).filter_map(move |index| {
            let start_ns = self.calls[index].start_ns;
            let absence_ns = start_ns - std::mem::replace(&mut before_ns, left_ns(index));
            (index > 0 || !self.resumed).then_some(Return {
                call: index as u32,
                start_ns,
                absence_ns,
                longer: None,
            })
        })
    }

    fn returns(&self) -> &[Return] {
        self.returns.get_or_init(|| {
            let mut returns = Vec::<Return>::with_capacity(self.calls.len());
            for own in self.returns_in(0..self.calls.len()) {
                let mut longer = (returns.len() as u32).checked_sub(1);
                while let Some(shorter) =
                    longer.filter(|&at| returns[at as usize].absence_ns <= own.absence_ns)
                {
                    longer = returns[shorter as usize].longer;
                }
                returns.push(Return { longer, ..own });
            }
            returns
        })
    }
}

/// Prices edges without keeping them.
impl Edges for &Matched<'_> {
    fn add(&mut self, _: Source, _: Entry, link: Link, _: Firmness) -> i64 {
        self.network.anchored_ns(&link)
    }
}

impl Matched<'_> {
    /// The best suspect for the call that `rank` is in when the window ends.
    pub(super) fn suspect_so_far(&self, rank: u32) -> Option<(Suspect, Source)> {
        let (track, mut prices) = (&self.tracks[rank as usize], self);
        let (_, kind) = track.each_call().nth_back(0).filter(|(call, kind)| {
            (track.done as usize) < track.calls.len() && kind.may_wait(call)
        })?;
        let first_close = track.closes.len() - kind.closes as usize;
        let mut wait = Wait::new(self, rank, track.done as usize, first_close, None);
        // A cause that is still to come will rule out every entry before it.
        if wait.closed().any(|half| matches!(self.need(rank, half), Need::Missing)) {
            return None;
        }
        wait.add_edges(&mut prices);
        let (suspect, source) = wait.suspect()?;
        Some((Suspect { entry: Entry { tight: false, ..suspect.entry }, ..suspect }, source))
    }
}

impl<'a> Wait<'a> {
    pub fn closed(&self) -> impl Iterator<Item = &'a Half> + use<'a> {
        let track = self.track;
        self.closes.clone().filter_map(|close| Some(&track.halves[track.closed_half(close)?]))
    }

    /// Its suspect, if that is beyond chance. Ranks that run in step often enter MPI just before
    /// another's slow call ends. An edge carries any delay, so it must not come of that.
    #[inline]
    pub fn holder(&self) -> Option<(Suspect, Source)> {
        (self.call.end_ns - self.latest_ns >= TELLING_NS).then_some(())?;
        self.suspect().filter(|(it, _)| {
            let least_ns = self.window.recipe.habits.least_hold_ns(it.link.bytes, it.is_unlikely);
            debug_assert!(least_ns >= TELLING_NS);
            it.entry.start_ns - self.latest_ns >= least_ns
        })
    }

    /// The partner whose absence explains most of the call's excess, if it has any and any does.
    #[inline]
    fn suspect(&self) -> Option<(Suspect, Source)> {
        self.is_far_over().then_some(())?;
        self.best_suspect(Lag::Short).or_else(|| {
            (!self.window.recipe.habits.is_exact() && self.excess_ns() > TELLING_NS)
                .then_some(())?;
            self.best_suspect(Lag::Long)
        })
    }

    fn best_suspect(&self, lag: Lag) -> Option<(Suspect, Source)> {
        let (halves, start_ns) = (&self.track.halves, self.call.start_ns);
        let posted_before = |time_ns| halves.partition_point(|half| half.start_ns < time_ns);
        let started = match self.kind.closes {
            0 => posted_before(start_ns)..posted_before(start_ns + 1),
            _ => 0..0,
        };
        let can_hold = |half: &Half| half.role.sends() || matches!(half.role, Role::Collective(_));
        let closed = self.closes.clone().filter_map(|close| self.track.closed_half(close));
        // What a call waits for is known only at its end, which comes after its callback's calls.
        let earlier = 0..if self.kind.precedes_callback { started.end } else { 0 };
        let open = earlier.filter(|&index| halves[index].closed_by as usize > self.index + 1);
        let own = closed.chain(started.filter(|&index| can_hold(&halves[index]))).chain(open);
        let found = own.filter_map(|index| match halves[index].role {
            Role::Void | Role::Probe | Role::From | Role::To => None,
            Role::Collective(_) => self.relay(index, lag),
            _ if halves[index].is_only_buffered(self.kind.op) => None,
            Role::Recv if lag == Lag::Long && self.window.is_eager(&halves[index]) => None,
            _ => self.peer_entry(&halves[index], lag),
        });
        // Where the call's end does not point to an entry, the partner's absence must.
        let found = found.filter(|(it, _)| {
            lag == Lag::Short
                || it.explains_ns >= self.window.recipe.habits.least_hold_ns(it.link.bytes, false)
        });
        let carried = (self.track.suspect)
            .filter(|it| it.lag == lag && self.index == 0 && it.entry.start_ns > self.latest_ns)
            .map(|suspect| (suspect, Source::Suspect(self.rank)));
        found.chain(carried).max_by_key(|(s, _)| (s.explains_ns, s.entry.start_ns, s.rank))
    }

    /// The earliest entry that could be the cause, if it takes a `link` to have its effect.
    fn earliest_ns(&self, link: &Link, lag: Lag) -> i64 {
        let cost_ns = self.window.network.cost_ns(link);
        // A file call does its own reading or writing once its members have come, however long that is.
        let is_any = lag == Lag::Long || self.kind.op.is_file_call();
        let after_ns = self.excess_ns() / if is_any { 1 } else { 4 };
        (self.call.end_ns - cost_ns - after_ns)
            .max(self.latest_ns.max(self.ready_ns - self.hop_ns) + 1)
    }

    fn peer_entry(&self, half: &Half, lag: Lag) -> Option<(Suspect, Source)> {
        let (rank, peer) = (half.peer, &self.window.tracks[half.peer as usize]);
        // The library moves a buffered message in any later call.
        let partner = half.partner().map(|index| &peer.halves[index]);
        let partner = partner.filter(|partner| partner.role != Role::BufferedSend);
        let mut open_calls = partner.map_or(u32::MAX, |partner| partner.closed_by) as usize;
        if rank == self.rank || open_calls == 0 {
            return None;
        }
        if open_calls + 1 < peer.calls.len() && peer.kind(open_calls + 1).op == Op::Resume {
            open_calls += 2;
        }
        let buffered =
            half.role.sends() && half.role != Role::SyncSend && self.window.is_eager(half);
        let link = half.link(if buffered { LinkKind::Buffers } else { LinkKind::Progress });
        let earliest_ns = self.earliest_ns(&link, lag);
        // Most partners had done their side by then.
        if peer.calls.get(open_calls - 1).is_some_and(|last| last.start_ns < earliest_ns) {
            return None;
        }
        let is_admitted = |call: usize, start_ns| {
            self.admits(Source::Call(rank, call), start_ns, Firmness::Guessed)
        };
        let explains_ns = |it: &Return| it.absence_ns.min(it.start_ns - self.latest_ns);
        let end = open_calls.min(peer.calls.len());
        let near = &peer.calls[end.saturating_sub(SCANNED_CALLS)..end];
        let first = end - near.iter().rev().take_while(|call| call.start_ns >= earliest_ns).count();
        let best = if first == end {
            None
        } else if end - first < SCANNED_CALLS
            && (1..=SCANNED_CALLS).any(|by| first < by || peer.kind(first - by).is_mpi)
        {
            let own = peer
                .returns_in(first..end)
                .take_while(|it| is_admitted(it.call as usize, it.start_ns));
            own.max_by_key(|it| (explains_ns(it), it.start_ns, it.absence_ns))
        } else {
            let returns = peer.returns();
            let before = returns.partition_point(|&Return { call, start_ns, .. }| {
                (call as usize) < open_calls && is_admitted(call as usize, start_ns)
            });
            let longer = std::iter::successors(returns[..before].last(), |later| {
                later.longer.map(|at| &returns[at as usize])
            });
            let recent = longer.take_while(|it| it.start_ns >= earliest_ns);
            recent.max_by_key(|it| (explains_ns(it), it.start_ns)).copied()
        };
        let best = &best?;
        let call = &peer.calls[best.call as usize];
        let (explains_ns, entry, origin) =
            (explains_ns(best), peer.entry(best.call as usize), call.origin);
        // Full buffers wait for the receives of earlier messages, and not for the send's own.
        let is_own = |partner: &Half| {
            let is_posted_here = half.partner() >= Some(peer.carried as usize);
            is_posted_here && partner.call == best.call || partner.closed_by == best.call + 1
        };
        let is_unlikely = buffered
            && self.window.recipe.habits.is_surely_eager(half.off_node, half.bytes)
            && partner.is_some_and(is_own);
        let suspect = Suspect { explains_ns, entry, rank, origin, link, is_unlikely, lag };
        Some((suspect, Source::Call(rank, best.call as usize)))
    }

    /// The trace does not say who is whose parent in a tree, so any member may be the inner rank.
    /// A rank that has run ahead may also be held until a member enters an earlier collective.
    fn relay(&self, index: usize, lag: Lag) -> Option<(Suspect, Source)> {
        let half = &self.track.halves[index];
        let instance = |half: &Half| Some(&self.window.collectives.all[half.partner()?]);
        let Instance { group, off_node, .. } = *instance(half)?;
        let link = Link::new(LinkKind::Relay(group), off_node, half.bytes);
        let earliest_ns =
            self.earliest_ns(&Link { kind: LinkKind::Collective(group), ..link }, lag);
        // In a pipeline, later ranks enter scans all the time, so only a close entry into the same one tells.
        let is_scan = group.kind == Collective::Scan;
        let close_ns = || {
            self.call.end_ns
                - self.window.network.cost_ns(&Link { kind: LinkKind::Collective(group), ..link })
                - TELLING_NS
        };
        let earliest_ns =
            if is_scan && lag == Lag::Short { earliest_ns.max(close_ns()) } else { earliest_ns };
        let link = match self.kind.op.is_file_call() {
            true => self.window.collective_link(half, group.kind, self.kind.op),
            false => link,
        };
        let own = self.track.halves[..=index].iter().rev();
        own.filter(|own| matches!(own.role, Role::Collective(_)) && own.comm == half.comm)
            .filter_map(instance)
            .take_while(|instance| !instance.is_whole() || instance.last.start_ns >= earliest_ns)
            .take(if is_scan { 1 } else { usize::MAX })
            .enumerate()
            .filter_map(|(ahead, instance)| {
                let (suspect, source) = self.last_entry(instance, earliest_ns, link, lag)?;
                let is_unlikely =
                    ahead < FILLING_COLLECTIVES && self.does_without(half, instance, suspect.rank);
                Some((Suspect { is_unlikely, ..suspect }, source))
            })
            .max_by_key(|(suspect, _)| (suspect.entry.start_ns, suspect.rank))
    }

    /// Whether its part in a collective is known not to need a member.
    fn does_without(&self, half: &Half, instance: &Instance, member: u32) -> bool {
        let theirs = self.window.collectives.member(instance, member);
        let is_empty =
            theirs.is_some_and(|it| it.half(self.window.tracks).standing == Standing::Empty);
        let only_sends = match half.role {
            Role::Collective(Collective::Bcast | Collective::Scatter) => half.peer == self.rank,
            Role::Collective(Collective::Gather | Collective::Reduce) => half.peer == member,
            _ => false,
        };
        // Had the library such a habit, nobody would count as sparse or empty.
        (half.peer == SPARSE || is_empty) && self.window.recipe.habits.knows_library()
            || only_sends && half.bytes <= SURELY_EAGER_BYTES
            || self.window.are_apart(half, Moment::Post, Some(self.rank), member)
    }

    fn last_entry(
        &self,
        instance: &Instance,
        earliest_ns: i64,
        link: Link,
        lag: Lag,
    ) -> Option<(Suspect, Source)> {
        let entries = instance.entries.get_or_init(|| self.entries(instance));
        let before =
            &entries[..entries.partition_point(|(entry, ..)| entry.start_ns <= self.call.end_ns)];
        let mut recent =
            before.iter().rev().take_while(|(entry, ..)| entry.start_ns >= earliest_ns);
        let &(entry, rank, source) = recent.find(|&&(entry, rank, source)| {
            rank != self.rank && self.admits(source, entry.start_ns, Firmness::Guessed)
        })?;
        let track = &self.window.tracks[rank as usize];
        let origin = match source {
            Source::Half(_, half) => track.halves[half].origin,
            Source::Call(_, call) => track.calls[call].origin,
            _ => unreachable!("a member enters with a call of its own"),
        };
        let explains_ns = entry.start_ns - self.latest_ns;
        Some((Suspect { explains_ns, entry, rank, origin, link, is_unlikely: false, lag }, source))
    }

    /// Members' entries, and for a non-blocking collective the starts of their waits too.
    fn entries(&self, instance: &Instance) -> Vec<(Entry, u32, Source)> {
        let mut entries = Vec::new();
        for member in self.window.collectives.members(instance) {
            let (rank, half) = (member.rank, member.half(self.window.tracks));
            entries.push((half.entry(), rank, Source::Half(rank, member.half as usize)));
            let track = &self.window.tracks[rank as usize];
            let index = (half.closed_by as usize).wrapping_sub(1);
            if index < track.calls.len()
                && track.kind(index).opens == 0
                && (index > 0 || !track.resumed)
            {
                entries.push((track.entry(index), rank, Source::Call(rank, index)));
            }
        }
        entries.sort_unstable_by_key(|&(entry, rank, source)| (entry.start_ns, rank, source));
        entries
    }
}
