//! Gives each half of a message its partner, if that is in the window.
//!
//! The receiving side looks the sending side up by its key, and notes on both all that later
//! stages need of the other. So only this stage waits for another rank's memory, and it does so for
//! many messages at once.

use std::ops::Range;

use ripplecast_trace::{Collective, prefetch};

use super::track::{Half, NONE, Track};
use crate::read::Role;

/// So many look-ups wait for memory together.
const BATCH: usize = 48;

/// Finds some of a track's halves.
#[derive(Debug, Default)]
pub(super) struct Index {
    /// Chains of those that peers look for: by key the last of each, and then by half the one
    /// before it. The collectives follow.
    halves: Vec<u32>,
    mask: usize,
    first_collective: usize,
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
        &self.halves[self.first_collective..]
    }

    #[inline(always)]
    fn place(&self, key: u32) -> usize {
        key as usize & self.mask
    }

    #[inline(always)]
    fn find(&self, halves: &[Half], key: u64) -> Option<usize> {
        let mut index = self.halves[self.place(key as u32)] as usize;
        while halves.get(index)?.key != key {
            index = self.halves[self.mask + 1 + index] as usize;
        }
        Some(index)
    }
}

/// Indexes the halves of a group's tracks, and links them among themselves while they are in the cache.
pub(super) struct Linker {
    ranks: Range<u32>,
    near: Vec<Seeker>,
    far: Vec<Seeker>,
    /// Empty between tracks.
    collectives: Vec<u32>,
}

impl Linker {
    pub fn new(ranks: Range<u32>, halves: usize) -> Self {
        let [near, far] = [(); 2].map(|()| Vec::with_capacity(halves / 2));
        Self { ranks, near, far, collectives: Vec::new() }
    }

    #[inline(never)]
    pub fn add(&mut self, rank: u32, track: &mut Track) {
        let count = track.halves.len();
        let size = (count + count / 2).next_power_of_two();
        let mut table = Vec::with_capacity(size + count + count / 8);
        table.resize(size + count, NONE);
        let ((lasts, befores), mut collectives) =
            (table.split_at_mut(size), std::mem::take(&mut self.collectives));
        for ((at, half), before) in (0..).zip(&track.halves).zip(befores) {
            let (peer, key) = (half.peer, half.key as u32);
            match half.role {
                Role::Recv | Role::Probe | Role::From | Role::To => {
                    let seekers =
                        if self.ranks.contains(&peer) { &mut self.near } else { &mut self.far };
                    seekers.push(Seeker { rank, half: at, peer, key });
                    continue;
                }
                Role::Send | Role::SyncSend | Role::BufferedSend => {}
                Role::Void => continue,
                Role::Collective(kind) => {
                    collectives.extend((!half.is_joined()).then_some(at));
                    if kind != Collective::Alltoall {
                        continue;
                    }
                }
            }
            *before = std::mem::replace(&mut lasts[key as usize & (size - 1)], at);
        }
        table.append(&mut collectives);
        self.collectives = collectives;
        track.index = Index { halves: table, mask: size - 1, first_collective: size + count };
    }

    /// Gives the halves whose peers are elsewhere.
    pub fn finish(self, tracks: &[Track]) -> Vec<Seeker> {
        self.near.iter().for_each(|seeker| link(tracks, self.ranks.start, seeker));
        self.far
    }
}

/// Links a group again, after its times have changed.
pub(super) fn link_again(tracks: &mut [Track], ranks: Range<u32>) -> Vec<Seeker> {
    let mut linker = Linker::new(ranks.clone(), 0);
    for (rank, track) in ranks.zip(&mut *tracks) {
        track.join_halves();
        track.halves.iter_mut().for_each(|half| *half.partner.get_mut() = NONE);
        linker.add(rank, track);
    }
    linker.finish(tracks)
}

/// Links halves that a [`Linker`] left over.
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
