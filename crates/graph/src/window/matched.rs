//! A window whose halves have their partners: whether its times are causal, and what it leaves open.

use rayon::prelude::*;

use ripplecast_tile::LinkCosts;
use ripplecast_trace::Collective;

use super::Trust;
use super::collectives::{Collectives, Entry};
use super::held::Suspect;
use super::moves::Move;
use super::track::{Half, Track};
use super::wait::Source;
use super::warm_up::Expected;
use crate::Recipe;
use crate::read::Role;
use crate::survey::binds;
use crate::windows::Boundary;

/// A matched window, which the stages after matching only read.
#[derive(Clone, Copy)]
pub(super) struct Matched<'a> {
    pub recipe: &'a Recipe,
    pub network: &'a LinkCosts,
    pub tracks: &'a [Track],
    pub collectives: &'a Collectives,
}

/// What must have started before a half can be closed, if the clocks are right.
pub(super) enum Need {
    Nothing,
    /// A rank, and the index of one of its halves.
    Half(u32, usize),
    /// Every member of a collective.
    All(usize),
    Time(i64),
    /// Something that is not in the window.
    Missing,
}

/// What later windows need of a rank.
#[derive(Clone, Default)]
pub(super) struct Live {
    /// Indices, ascending.
    pub halves: Vec<u32>,
    /// What may be holding its open call.
    pub suspect: Option<(Suspect, Source)>,
    /// Those of the halves.
    pub moves: Vec<(Move, Source)>,
}

/// What is carried out of a window.
pub(super) struct Carry {
    pub ranks: Vec<Live>,
    /// The collective that is a cut.
    pub cut: Option<usize>,
}

impl Matched<'_> {
    #[inline]
    pub fn is_eager(&self, half: &Half) -> bool {
        half.bytes <= self.network.path(half.off_node).eager_bytes
    }

    #[inline]
    pub fn need(&self, rank: u32, half: &Half) -> Need {
        let kind = match half.role {
            Role::Void | Role::Send | Role::BufferedSend | Role::From | Role::To => {
                return Need::Nothing;
            }
            Role::SyncSend if self.recipe.habits.has_races() => return Need::Nothing,
            Role::Recv | Role::Probe | Role::SyncSend => {
                return half
                    .partner()
                    .map_or(Need::Missing, |partner| Need::Half(half.peer, partner));
            }
            Role::Collective(_) if half.is_joined() => return Need::Time(half.start_ns),
            Role::Collective(kind) => kind,
        };
        let Some(index) = half.partner().filter(|_| binds(kind, half.bytes)) else {
            return Need::Nothing;
        };
        let collective = &self.collectives.all[index];
        match (kind, collective.root) {
            (Collective::Bcast, Some(root)) => Need::Half(root.rank, root.half as usize),
            (Collective::Bcast, None) if collective.is_whole() => Need::Nothing,
            (Collective::Reduce, _) if half.peer != rank => Need::Nothing,
            _ if collective.is_whole() => Need::All(index),
            _ => Need::Missing,
        }
    }

    /// Whether each call of a rank ends after all that it needs has started, with no room for a cycle.
    pub fn is_causal(&self, rank: u32) -> bool {
        let track = &self.tracks[rank as usize];
        let is_closed = |half: &&Half| half.closed_by > 0 && track.has_closed(half);
        let end_ns = |half: &Half| track.calls[half.closed_by as usize - 1].end_ns;
        let mut closed = track.halves.iter().filter(|half| !matches!(half.role, Role::Send));
        track.is_in_order
            && closed.all(|it| !is_closed(&it) || self.is_in_time(rank, it, end_ns(it)))
    }

    /// The same for one half, whose call ends at `end_ns`.
    #[inline]
    pub fn is_in_time(&self, rank: u32, half: &Half, end_ns: i64) -> bool {
        let cause = match self.need(rank, half) {
            Need::Nothing => return true,
            Need::Missing => return false,
            Need::Time(start_ns) => Entry { start_ns, ..Entry::default() },
            Need::All(index) => self.collectives.all[index].last,
            Need::Half(peer, index) => match half.role {
                Role::Collective(_) => self.tracks[peer as usize].halves[index].entry(),
                _ => half.cause().expect("it has a partner").1,
            },
        };
        cause.start_ns + i64::from(cause.tight) <= end_ns
    }

    /// What a later window may need of a rank.
    pub fn live(
        &self,
        rank: u32,
        boundary: Option<&Boundary>,
        (trust, expected): (Trust, &Expected),
    ) -> Live {
        let stale_ns = if let Trust::WarmUp { stale_ns } = trust { stale_ns } else { i64::MIN };
        // Once an eager message is received, whatever closes its send gets no edge from it.
        let is_local = |half: &Half| {
            half.role == Role::Send && self.is_eager(half) && !self.doubts_handshake(half)
        };
        let is_undelivered = |half: &Half| {
            half.start_ns > self.tracks[half.peer as usize].blind_until_ns
                || expected.has(rank, half)
        };
        let is_live = |track: &Track, half: &Half| match (half.role, half.partner()) {
            (Role::Send | Role::Recv, Some(_))
                if track.has_closed(half) && !half.has_open_partner() =>
            {
                false
            }
            (Role::Send | Role::BufferedSend, None)
                if half.start_ns < stale_ns && is_undelivered(half) =>
            {
                true
            }
            (Role::Send, None) if half.start_ns < stale_ns && is_local(half) => false,
            (Role::Send, Some(_)) if is_local(half) => half.has_open_partner(),
            _ if !track.has_closed(half) => true,
            (Role::Void | Role::Probe | Role::From | Role::To, _) => false,
            (Role::Collective(_), None) => false,
            (Role::Collective(_), Some(index)) => {
                let collective = &self.collectives.all[index];
                let stale = !collective.is_whole() && collective.first_start_ns < stale_ns;
                !stale && collective.closed < collective.group.members
            }
            (Role::Recv, None) if half.closed_by > 0 => false,
            (_, None) => half.start_ns >= stale_ns,
            (_, Some(index)) => {
                let other = &self.tracks[half.peer as usize].halves[index];
                half.has_open_partner() && !is_local(other)
            }
        };
        if boundary.is_none() {
            return Live::default();
        }
        let track = &self.tracks[rank as usize];
        let mut live = Vec::new();
        for (index, half) in (0..).zip(&track.halves) {
            if is_live(track, half) {
                live.push(index);
            }
        }
        let moves = live.iter().filter_map(|&half| self.carried_move(rank, half)).collect();
        Live { moves, halves: live, suspect: self.suspect_so_far(rank) }
    }

    pub fn carry(&self, by_shard: Vec<Vec<Live>>, boundary: Option<&Boundary>) -> Carry {
        let mut ranks = vec![Live::default(); self.tracks.len()];
        for (shard, live) in self.recipe.plan.shards.iter().zip(by_shard) {
            shard.ranks.iter().zip(live).for_each(|(rank, live)| ranks[rank.index()] = live);
        }
        let cut = boundary.and_then(|boundary| boundary.meeting).and_then(|_| self.cut(&ranks));
        Carry { ranks, cut }
    }

    /// The world collective that every rank has just entered, if nothing else is open.
    fn cut(&self, live: &[Live]) -> Option<usize> {
        let only = |rank: usize| {
            let track = &self.tracks[rank];
            let Live { halves, suspect: None, .. } = &live[rank] else { return None };
            let &[index] = halves.as_slice() else {
                return None;
            };
            let (half, call) =
                (&track.halves[index as usize], track.calls.get(track.done as usize)?);
            matches!(half.role, Role::Collective(_)).then_some(())?;
            let last_entry_ns = self.collectives.all[half.partner()?].last.start_ns;
            let opens_here = index >= track.carried
                && half.call == track.done
                && track.kinds[call.kind()].closes == 1;
            let op = track.kinds[call.kind()].op;
            let waits = half.waits_for_all(self.recipe, op, call.end_ns >= last_entry_ns);
            half.partner().filter(|_| {
                opens_here && waits && half.closed_by == track.done + 1 && !track.has_backlog()
            })
        };
        let cut = only(0)?;
        let ranks = (0..self.tracks.len()).into_par_iter().with_min_len(256);
        ranks.all(|rank| only(rank) == Some(cut)).then_some(cut)
    }

    pub fn end_ns(&self, boundary: Option<&Boundary>) -> i64 {
        let last_calls = self.tracks.iter().map(|track| (track, track.calls.last()));
        let latest = match boundary {
            Some(Boundary { meeting: None, time_ns, .. }) => Some(*time_ns),
            Some(_) => last_calls.filter_map(|(_, last)| Some(last?.start_ns)).max(),
            None => last_calls
                .map(|(track, last)| last.map_or(track.previous_end_ns, |c| c.end_ns))
                .max(),
        };
        latest.unwrap_or(0)
    }
}
