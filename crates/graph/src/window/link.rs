//! Gives each half of a message its partner, if that is in the window.
//!
//! The receiving side looks the sending side up by its key, and notes on both all that later
//! stages need of the other. So only this stage waits for another rank's memory, and it does so for
//! many messages at once.

use ripplecast_trace::{Collective, prefetch};

use super::track::{Half, NONE, Track};
use crate::read::Role;

/// So many look-ups wait for memory together.
const BATCH: usize = 48;

/// Finds some of a track's halves.
#[derive(Debug, Default)]
pub(super) struct Index {
    /// Open addressing over the keys of those that peers look for. The collectives follow.
    halves: Vec<u32>,
    mask: usize,
}

/// A half that looks for its partner.
#[derive(Clone, Copy)]
pub(super) struct Seeker {
    rank: u32,
    half: u32,
    peer: u32,
    /// The low bits.
    key: u32,
}

impl Index {
    /// The indices of the track's parts in collectives, ascending.
    pub fn collectives(&self) -> &[u32] {
        &self.halves[self.mask + 1..]
    }

    #[inline(always)]
    fn place(&self, key: u32) -> usize {
        key as usize & self.mask
    }

    #[inline(always)]
    fn find(&self, halves: &[Half], key: u64) -> Option<usize> {
        let mut at = self.place(key as u32);
        loop {
            let index = self.halves[at] as usize;
            if halves.get(index)?.key == key {
                return Some(index);
            }
            at = (at + 1) & self.mask;
        }
    }
}

/// Indexes the tracks of the ranks from `first` on, and links them among themselves while they are
/// in the cache. `ready` sees each first. Gives the halves whose peers are elsewhere.
pub(super) fn link_group<E>(
    tracks: &mut [Track],
    first: u32,
    mut ready: impl FnMut(u32, &mut Track) -> Result<(), E>,
) -> Result<Vec<Seeker>, E> {
    let (mut near, mut far) = (Vec::new(), Vec::new());
    let ranks = first..first + tracks.len() as u32;
    for (rank, track) in ranks.clone().zip(&mut *tracks) {
        ready(rank, track)?;
        track.join_halves();
        let size = (2 * track.halves.len() + 1).next_power_of_two();
        let Index { halves: table, mask } = &mut track.index;
        table.clear();
        table.reserve_exact(size + size / 8);
        table.resize(size, NONE);
        *mask = size - 1;
        for (index, half) in (0..).zip(&mut track.halves) {
            *half.partner.get_mut() = NONE;
            let (role, peer, key) = (half.role, half.peer, half.key as u32);
            if matches!(role, Role::Recv | Role::Probe | Role::From | Role::To) {
                let seekers = if ranks.contains(&peer) { &mut near } else { &mut far };
                seekers.push(Seeker { rank, half: index, peer, key });
            } else if role.sends() || role == Role::Collective(Collective::Alltoall) {
                let mut at = key as usize & *mask;
                while table[at] != NONE {
                    at = (at + 1) & *mask;
                }
                table[at] = index;
            }
            if matches!(role, Role::Collective(_)) && !half.is_joined() {
                table.push(index);
            }
        }
    }
    near.iter().for_each(|seeker| link(tracks, first, seeker));
    Ok(far)
}

/// Links halves that [`link_group`] left over.
pub(super) fn link_far(tracks: &[Track], seekers: &[Seeker]) {
    let batch = |number: Option<usize>| {
        number.and_then(|number| seekers.chunks(BATCH).nth(number)).unwrap_or_default()
    };
    for number in 0..seekers.len().div_ceil(BATCH) + 1 {
        for seeker in batch(Some(number)) {
            let index = &tracks[seeker.peer as usize].index;
            prefetch(&index.halves[index.place(seeker.key)..][..1]);
            prefetch_half(&tracks[seeker.rank as usize], seeker.half);
        }
        let before = batch(number.checked_sub(1));
        for seeker in before {
            let peer = &tracks[seeker.peer as usize];
            prefetch_half(peer, peer.index.halves[peer.index.place(seeker.key)]);
        }
        before.iter().for_each(|seeker| link(tracks, 0, seeker));
    }
}

#[inline(always)]
fn prefetch_half(track: &Track, index: u32) {
    if let Some(half) = track.halves.get(index as usize) {
        prefetch(std::slice::from_ref(half));
    }
}

#[inline(always)]
fn link(tracks: &[Track], first: u32, seeker: &Seeker) {
    let [track, peer] = [seeker.rank, seeker.peer].map(|rank| &tracks[(rank - first) as usize]);
    let half = &track.halves[seeker.half as usize];
    if let Some(send) = peer.index.find(&peer.halves, half.key) {
        half.set_partner(peer, send);
        if half.role == Role::Recv {
            peer.halves[send].set_partner(track, seeker.half as usize);
        }
    }
}
