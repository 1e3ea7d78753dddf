//! Tells a warm-up which old sends are still undelivered, so that it need not go back to them.
//!
//! A rank that sleeps through most of a window lists its last messages. Its last receives say which come
//! next, and its last sends supply those. All of this is only a better guess: the seam decides.

use rustc_hash::FxHashSet;

use super::deal::{Stencil, open_half};
use super::track::{Half, NONE, Track};
use crate::read::Role;
use crate::slice::{Lingering, OpenHalf, RECENT_HALVES, Slice, damaged};
use crate::{BuildError, Recipe};

/// So many messages on a channel are expected, after its last receive.
const EXPECTED: u32 = 4;

/// The messages that sleeping ranks have yet to receive, each as its sender and its key.
#[derive(Debug, Default)]
pub(super) struct Expected(FxHashSet<(u32, u64)>);

/// Ranks that list all that they have ever received. Any other channel to them is at its first message.
#[derive(Default)]
struct Beginners {
    ranks: FxHashSet<u32>,
    /// Those with a receive, each as its sender and the key of its first message.
    channels: FxHashSet<(u32, u64)>,
}

impl Expected {
    pub fn of(recipe: &Recipe, slices: &[Slice], tracks: &[Track]) -> Result<Self, BuildError> {
        let mut all = FxHashSet::default();
        let (mut beginners, mut first_sends) = (Beginners::default(), Vec::new());
        for (group, slice) in (0..).zip(slices) {
            let ranks = recipe.groups().ranks(group);
            let times = slice.times(ranks.len())?;
            let posted = |rank: u32| times.head((rank - ranks.start) as usize).first_ordinal;
            beginners.ranks.extend(ranks.clone().filter(|&rank| posted(rank) == 0));
            let lingering = times.lingering().ok_or_else(damaged)?.into_iter();
            for Lingering { rank, halves, recent, .. } in
                lingering.filter(|own| ranks.contains(&own.rank))
            {
                if !recent.is_empty() && posted(rank) as usize <= RECENT_HALVES {
                    beginners.ranks.insert(rank);
                }
                let is_first = |it: &&OpenHalf| it.side.label.role.sends() && it.number < EXPECTED;
                first_sends.extend(recent.iter().filter(is_first).map(|&sent| (rank, sent)));
                let is_receive = |role| role == Role::Recv;
                for last in recent.iter().filter(|half| is_receive(half.side.label.role)) {
                    let (stencil, peer) = (Stencil::of(recipe, &last.side)?, last.side.peer(rank));
                    beginners.channels.insert((peer, stencil.key(rank, 0)));
                    all.extend(
                        (1..=EXPECTED)
                            .map(|by| (peer, stencil.key(rank, last.number.wrapping_add(by)))),
                    );
                }
                for open in halves.iter().filter(|half| is_receive(half.side.label.role)) {
                    all.insert((open.side.peer(rank), open_half(recipe, rank, open)?.key));
                }
                let carried = tracks.get(rank as usize).into_iter().flat_map(|track| &track.halves);
                let open = carried.filter(|half| is_receive(half.role) && half.closed_by == NONE);
                all.extend(open.map(|half| (half.peer, half.key)));
            }
        }
        for (rank, OpenHalf { side, number, .. }) in first_sends {
            let stencil = Stencil::of(recipe, &side)?;
            if beginners.ranks.contains(&side.peer(rank))
                && !beginners.channels.contains(&(rank, stencil.key(rank, 0)))
            {
                all.insert((rank, stencil.key(rank, number)));
            }
        }
        Ok(Self(all))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, sender: u32, half: &Half) -> bool {
        self.0.contains(&(sender, half.key))
    }

    /// Gives a track, between two windows, those of its recent sends that it lacks.
    pub fn supply(
        &self,
        recipe: &Recipe,
        own: &Lingering,
        track: &mut Track,
    ) -> Result<(), BuildError> {
        for sent in own.recent.iter().filter(|half| half.side.label.role.sends()) {
            let half = open_half(recipe, own.rank, sent)?;
            if self.has(own.rank, &half)
                && sent.ordinal < track.first_ordinal
                && let Err(at) = track.halves.binary_search_by_key(&sent.ordinal, |half| half.call)
            {
                let is_open = own.halves.iter().any(|open| open.ordinal == sent.ordinal);
                track.halves.insert(at, Half { closed_by: if is_open { NONE } else { 0 }, ..half });
                track.carried += 1;
                track
                    .earlier_moves
                    .iter_mut()
                    .for_each(|it| it.half += u32::from(it.half as usize >= at));
            }
        }
        Ok(())
    }
}

impl Track {
    /// In the first window of a warm-up, which begins at `start_ns`: until when it may have received
    /// messages through halves that are not known.
    pub fn blind_until_ns(&self, start_ns: i64) -> i64 {
        let (mut close, mut until_ns) = (0, start_ns.max(self.previous_end_ns));
        for (call, kind) in self.each_call() {
            let own = close..close + kind.closes as usize;
            close = own.end;
            if { own }.any(|close| self.closed_half(close).is_none()) {
                until_ns = until_ns.max(call.end_ns);
            }
        }
        until_ns
    }
}
