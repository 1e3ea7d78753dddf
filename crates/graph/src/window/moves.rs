//! Finds the calls in which a rank moves its open requests along, if its library does not by itself.
//!
//! A request's *move* is the first call after its post that makes progress and is not over before the
//! other side is ready. A half that stays open takes its move into the next window, or else the call
//! that its rank is in, which may turn out to be one. So the choice is the same wherever windows end.

use ripplecast_tile::RegionId;
use ripplecast_trace::{Collective, Op};

use super::Matched;
use super::collectives::Entry;
use super::track::{Half, Standing, Track};
use super::wait::{FAR_OVER_NS, Source};
use crate::habits::{Habits, Moment, Reach, Side, makes_progress};
use crate::read::{Role, SPARSE};
use crate::survey::synchronises;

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

    #[inline]
    fn asks_of_move(&self, half: &Half, question: fn(&Habits, Side, bool, u64) -> bool) -> bool {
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
    pub(super) fn move_of(&self, rank: u32, half: usize) -> Option<(Source, Entry)> {
        let moves = self.moves(rank);
        let (own, source) =
            moves[moves.binary_search_by_key(&half, |it| it.0.half as usize).ok()?];
        (!own.is_post).then_some((source, own.entry))
    }

    /// Ascending by half.
    pub(super) fn moves(&self, rank: u32) -> &[(Move, Source)] {
        let track = &self.tracks[rank as usize];
        if !self.recipe.habits.may_have_moves() {
            return &[];
        }
        track.moves.get_or_init(|| {
            let first = usize::from(track.resumed);
            let calls = (first..track.calls.len()).filter(|&call| self.makes_progress(track, call));
            let calls = Vec::from_iter(calls);
            (0..track.halves.len()).filter_map(|half| self.find_move(rank, half, &calls)).collect()
        })
    }

    /// A send that is only copied returns at once.
    fn makes_progress(&self, track: &Track, call: usize) -> bool {
        let (kind, posted) = (track.kind(call), &track.halves[track.carried as usize..]);
        let is_copied = || {
            let own = posted.get(posted.partition_point(|half| (half.call as usize) < call));
            kind.opens == 0
                || own.is_some_and(|half| half.role != Role::SyncSend && self.is_eager(half))
        };
        makes_progress(kind.op, kind.closes) && !(kind.op == Op::Send && is_copied())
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

    /// `calls` are the indices of those that start in this window and make progress.
    fn find_move(&self, rank: u32, index: usize, calls: &[usize]) -> Option<(Move, Source)> {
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
                return Some((own, Source::Moved(rank, at)));
            }
        }
        let closer = (half.closed_by as usize).checked_sub(1)?;
        let first = if is_carried { usize::from(track.resumed) } else { half.call as usize + 1 };
        let is_post = !is_carried && first <= closer && self.is_fetched_by_its_post(track, half);
        let later = &calls[calls.partition_point(|&call| call < first)..];
        let found = match ready {
            Ready::At(ready_ns) => later.partition_point(|&it| track.calls[it].end_ns <= ready_ns),
            Ready::Later => later.partition_point(|&call| call < track.done as usize),
        };
        let at = match later.get(found).map_or(closer, |&call| call.min(closer)) {
            _ if is_post => half.call as usize,
            at if at < first => return None,
            at => at,
        };
        let call = track.calls.get(at)?;
        let end_ns = if is_post || at == closer { i64::MAX } else { call.end_ns };
        let own = Move {
            half: index as u32,
            entry: track.entry(at),
            end_ns,
            origin: call.origin,
            is_post,
        };
        Some((own, Source::Call(rank, at)))
    }

    /// A receive's post that finds its message announced may fetch it, and then takes a while.
    fn is_fetched_by_its_post(&self, track: &Track, half: &Half) -> bool {
        let (post, path) = (&track.calls[half.call as usize], self.network.path(half.off_node));
        half.role == Role::Recv
            && track.kind(half.call as usize).opens == 1
            && half.cause().is_some_and(|(_, send)| send.start_ns < post.start_ns)
            && post.end_ns - post.start_ns > 4 * FAR_OVER_NS + path.transfer_ns(half.bytes) / 2
    }
}
