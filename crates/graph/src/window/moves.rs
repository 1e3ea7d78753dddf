//! Finds the calls in which a rank moves its open requests along, if its library does not by itself.
//!
//! A request's *move* is the first call after its post that makes progress and is not over before the
//! other side is ready. A half that stays open takes its move into the next window, or else the call
//! that its rank is in, which may turn out to be one. So the choice is the same wherever windows end.

use ripplecast_tile::RegionId;
use ripplecast_trace::{Collective, Op, prefetch};

use super::Matched;
use super::collectives::Entry;
use super::track::{Half, Standing, Track};
use super::wait::{FAR_OVER_NS, Source};
use crate::habits::{Habits, Moment, Reach, Side, makes_progress};
use crate::read::{Role, SPARSE};
use crate::survey::synchronises;
use crate::table::gallop;

/// Longer tracks come of few ranks, whose halves are then read in order.
const PREFETCHED_PARTNERS: usize = 512;

#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Move {
    /// An index into its track's halves.
    pub half: u32,
    pub entry: Entry,
    /// The end of its call, or the end of time if no later call can be the move.
    end_ns: i64,
    pub origin: RegionId,
    /// Whether the post itself did the work, so that nobody waits for another call.
    is_post: bool,
}

/// A half's move in this window. It is small, since other ranks look it up.
#[derive(Clone, Copy, Debug)]
pub(super) struct Found {
    start_ns: i64,
    /// Among its track's calls, or its earlier moves.
    index: u32,
    tight: bool,
    is_idle: bool,
    is_earlier: bool,
    is_post: bool,
}

impl Found {
    fn new(entry: Entry, index: usize, [is_earlier, is_post]: [bool; 2]) -> Self {
        let Entry { start_ns, tight, is_idle } = entry;
        Self { start_ns, index: index as u32, tight, is_idle, is_earlier, is_post }
    }

    #[inline]
    fn cause(self, rank: u32) -> (Source, Entry) {
        let Self { start_ns, index, tight, is_idle, is_earlier, .. } = self;
        let source = if is_earlier { Source::Moved } else { Source::Call };
        (source(rank, index as usize), Entry { start_ns, tight, is_idle })
    }
}

/// From when a half can be moved.
#[derive(Clone, Copy)]
enum Ready {
    At(i64),
    /// Not in this window.
    Later,
}

impl Matched<'_> {
    /// Whether a half that waits for its partner's post waits for that one's move too.
    pub(super) fn awaits_move(&self, half: &Half) -> bool {
        self.recipe.habits.has_moves && self.asks_of_move(half, Habits::awaits_move)
    }

    pub(super) fn may_await_move(&self, half: &Half) -> bool {
        self.recipe.habits.may_have_moves() && self.asks_of_move(half, Habits::may_await_move)
    }

    pub(super) fn surely_awaits_move(&self, half: &Half) -> bool {
        self.asks_of_move(half, Habits::surely_awaits_move)
    }

    #[inline(always)]
    fn asks_of_move(
        &self,
        half: &Half,
        question: impl Fn(&Habits, Side, bool, u64) -> bool,
    ) -> bool {
        let side = match half.role {
            Role::SyncSend => Side::SyncReceiver,
            _ if self.is_eager(half) => return false,
            Role::Send | Role::To => Side::Receiver,
            Role::Recv => Side::Sender,
            _ => return false,
        };
        question(&self.recipe.habits, side, half.off_node, half.bytes)
    }

    /// The move of a rank's half, unless it needs none or has not had it yet.
    #[inline(always)]
    pub(super) fn move_of(&self, rank: u32, half: usize) -> Option<(Source, Entry)> {
        Some(self.found_move(rank, half).filter(|found| !found.is_post)?.cause(rank))
    }

    /// The move that a half takes into the next window.
    pub(super) fn carried_move(&self, rank: u32, half: u32) -> Option<(Move, Source)> {
        let track = &self.tracks[rank as usize];
        let own = &track.halves[half as usize];
        self.recipe.habits.may_have_moves().then(|| self.ready(rank, own))??;
        let found @ Found { index, is_post, .. } = self.found_move(rank, half as usize)?;
        let (source, entry) = found.cause(rank);
        if found.is_earlier {
            return Some((track.earlier_moves[index as usize], source));
        }
        let call = &track.calls[index as usize];
        let end_ns = if is_post || index + 1 == own.closed_by { i64::MAX } else { call.end_ns };
        Some((Move { half, entry, end_ns, origin: call.origin, is_post }, source))
    }

    #[inline(always)]
    fn found_move(&self, rank: u32, half: usize) -> Option<Found> {
        let track = self.recipe.habits.may_have_moves().then_some(&self.tracks[rank as usize])?;
        let find_all = || {
            self.prefetch_partners(track);
            let calls = self.progressing_calls(track);
            let mut later = calls.as_slice();
            (0..track.halves.len()).map(|half| self.find_move(rank, half, &mut later)).collect()
        };
        track.moves.get_or_init(find_all)[half]
    }

    /// Starts to fetch the other halves of a track's large messages, and their moves.
    pub(super) fn prefetch_partners(&self, track: &Track) {
        let is_large =
            |it: &&Half| matches!(it.role, Role::Send | Role::Recv) && !self.is_eager(it);
        for half in track.halves.iter().take(PREFETCHED_PARTNERS).filter(is_large) {
            let Some(at) = half.partner() else { continue };
            let peer = &self.tracks[half.peer as usize];
            prefetch(&peer.halves[at..=at]);
            peer.moves.get().inspect(|moves| prefetch(&moves[at..=at]));
        }
    }

    /// The indices of the calls that start in this window and make progress.
    fn progressing_calls(&self, track: &Track) -> Vec<usize> {
        let (mut calls, mut half) = (Vec::with_capacity(track.calls.len()), track.carried as usize);
        for (index, (_, kind)) in track.each_call().enumerate().skip(track.resumed.into()) {
            // A send that is only copied returns at once.
            let is_copied = |own: &Half| own.role != Role::SyncSend && self.is_eager(own);
            if makes_progress(kind.op, kind.closes)
                && !(kind.op == Op::Send && (kind.opens == 0 || is_copied(&track.halves[half])))
            {
                calls.push(index);
            }
            half += kind.opens as usize;
        }
        calls
    }

    /// From when a half can be moved, if that is in this window.
    pub(super) fn ready_ns(&self, rank: u32, half: &Half) -> Option<i64> {
        if let Ready::At(ready_ns) = self.ready(rank, half)? { Some(ready_ns) } else { None }
    }

    /// Whether a half could be moved before that time.
    pub(super) fn is_ready_by(&self, rank: u32, half: &Half, time_ns: i64) -> bool {
        self.ready_ns(rank, half).is_some_and(|ready_ns| ready_ns < time_ns)
    }

    /// `None` if nobody may wait for its move.
    #[inline(always)]
    fn ready(&self, rank: u32, half: &Half) -> Option<Ready> {
        match (half.role, half.partner()) {
            (Role::Send, _) if self.is_eager(half) => None,
            (Role::Send | Role::SyncSend | Role::Recv, Some(partner)) => {
                let other = &self.tracks[half.peer as usize].halves[partner];
                self.may_await_move(other).then_some(Ready::At(other.start_ns))
            }
            (Role::Recv, None) => Some(Ready::Later),
            (Role::Send | Role::SyncSend, None) => {
                let habits = &self.recipe.habits;
                habits
                    .may_await_move(Side::Sender, half.off_node, half.bytes)
                    .then_some(Ready::Later)
            }
            (Role::Collective(kind), Some(number)) if half.standing == Standing::Started => {
                if half.peer == SPARSE {
                    return Some(Ready::At(half.start_ns));
                }
                let instance = &self.collectives.all[number];
                let last_ns = || instance.is_whole().then_some(instance.last.start_ns);
                let root_ns = || instance.root.map(|root| root.half(self.tracks).start_ns);
                let ready_ns = match self.tree(half, Moment::Move).filter(|it| it.is_awaited(rank))
                {
                    Some(tree) if tree.kind == Collective::Bcast => root_ns(),
                    Some(_) => last_ns(),
                    None if self.reach(rank, half, Moment::Move) == Some(Reach::All) => last_ns(),
                    None if synchronises(kind) => last_ns(),
                    None if matches!(kind, Collective::Bcast | Collective::Scatter) => root_ns(),
                    None => Some(half.start_ns),
                };
                Some(ready_ns.map_or(Ready::Later, Ready::At))
            }
            _ => None,
        }
    }

    /// `later` has the [calls](Self::progressing_calls) after an earlier half's post, and moves on to this one's.
    #[inline]
    fn find_move(&self, rank: u32, index: usize, later: &mut &[usize]) -> Option<Found> {
        let track = &self.tracks[rank as usize];
        let half = &track.halves[index];
        let ready = self.ready(rank, half)?;
        let is_carried = index < track.carried as usize;
        let earlier = track.earlier_moves.binary_search_by_key(&(index as u32), |it| it.half);
        if let Ok(at) = earlier {
            let own = track.earlier_moves[at];
            let stays = match ready {
                Ready::At(ready_ns) => own.end_ns > ready_ns,
                Ready::Later => own.end_ns == i64::MAX || track.is_idle(),
            };
            if stays {
                return Some(Found::new(own.entry, at, [true, own.is_post]));
            }
        }
        let closer = (half.closed_by as usize).checked_sub(1)?;
        let first = if is_carried { usize::from(track.resumed) } else { half.call as usize + 1 };
        let is_post = !is_carried && first <= closer && self.is_fetched_by_its_post(track, half);
        *later = &later[later.iter().take_while(|&&call| call < first).count()..];
        let found = match ready {
            Ready::At(ready_ns) => gallop(later, |&it| track.calls[it].end_ns <= ready_ns),
            Ready::Later => later.partition_point(|&call| call < track.done as usize),
        };
        let at = match later.get(found).map_or(closer, |&call| call.min(closer)) {
            _ if is_post => half.call as usize,
            at if at < first => return None,
            at => at,
        };
        (at < track.calls.len()).then(|| Found::new(track.entry(at), at, [false, is_post]))
    }

    /// A receive's post that finds its message announced may fetch it, and then takes a while.
    #[inline(always)]
    fn is_fetched_by_its_post(&self, track: &Track, half: &Half) -> bool {
        let (post, path) = (&track.calls[half.call as usize], self.network.path(half.off_node));
        post.end_ns - post.start_ns > 4 * FAR_OVER_NS
            && half.role == Role::Recv
            && track.kind(half.call as usize).opens == 1
            && half.cause().is_some_and(|(_, send)| send.start_ns < post.start_ns)
            && post.end_ns - post.start_ns > 4 * FAR_OVER_NS + path.transfer_ns(half.bytes) / 2
    }
}
