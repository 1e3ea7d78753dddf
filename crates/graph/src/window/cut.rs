//! What is carried over a cut: each rank is in one collective, and nothing else is open.
//!
//! That takes two times a rank. The calls themselves are the same from loop to loop.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use rayon::prelude::*;
use ripplecast_tile::{Phase, Shard};
use ripplecast_trace::Op;

use super::call::Carried;
use super::track::{Half, Mixer, Standing, Track};
use crate::Recipe;
use crate::read::{Role, SPARSE};
use crate::slice::Head;
use crate::survey::{binds, synchronises};

/// A rank's call, without its times and its phase.
#[derive(Hash)]
struct Inside {
    call: Carried,
    sends: (u32, u32),
    role: Role,
    peer: u32,
    comm: u32,
    bytes: u64,
}

pub(super) struct CutCalls {
    /// By rank.
    calls: Vec<Inside>,
    pub hash: u64,
}

pub(super) struct Cut {
    pub last_entry_ns: i64,
    /// By shard and track, when its call starts and ends.
    pub times_ns: Vec<Vec<(i64, i64)>>,
    pub calls: Arc<CutCalls>,
}

fn hash_all<T: Hash + Sync>(items: &[T], least: usize) -> u64 {
    let hash = |item: (usize, &T)| {
        let mut hash = Mixer::default();
        item.hash(&mut hash);
        hash.finish()
    };
    items.par_iter().enumerate().with_min_len(least).map(hash).reduce(|| 0, u64::wrapping_add)
}

impl Half {
    /// Whether it is held until its collective's last entry, given its call and whether it `stays` that long.
    pub fn waits_for_all(&self, recipe: &Recipe, op: Op, stays: bool) -> bool {
        let Role::Collective(kind) = self.role else { return false };
        synchronises(kind)
            && self.peer != SPARSE
            && !recipe.habits.guesses_peers(kind, self.bytes)
            && !recipe.habits.may_be_local(kind, op)
            && self.standing != Standing::Empty
            && (self.bytes > 0 || self.funnels_below(recipe) == 0)
            && (binds(kind, self.bytes) || stays)
    }
}

impl Inside {
    fn of(call: Carried, &Half { role, peer, comm, bytes, .. }: &Half, sends: (u32, u32)) -> Self {
        let call = Carried { times_ns: [0; 2], phase: Phase(0), ..call };
        Self { call, sends, role, peer, comm, bytes }
    }
}

impl CutCalls {
    fn of(calls: Vec<Inside>) -> Arc<Self> {
        Arc::new(Self { hash: hash_all(&calls, 256), calls })
    }
}

impl Cut {
    /// From the call that each rank is in and its one half, if those make a cut.
    pub fn of_calls(recipe: &Recipe, all: &[(Carried, Half)]) -> Option<Self> {
        let last_entry_ns = all.iter().map(|(call, _)| call.times_ns[0]).max()?;
        let inside = |(call, half): &(Carried, Half)| {
            (call.times_ns[1] > last_entry_ns && half.waits_for_all(recipe, call.kind.op, true))
                .then(|| Inside::of(*call, half, (0, 0)))
        };
        let calls = CutCalls::of(all.iter().map(inside).collect::<Option<_>>()?);
        let times_of = |shard: &Shard| {
            shard.ranks.iter().map(|rank| all[rank.index()].0.times_ns.into()).collect()
        };
        let times_ns = recipe.plan.shards.iter().map(times_of).collect();
        Some(Self { last_entry_ns, times_ns, calls })
    }

    /// Empties the tracks of a window that ends at a cut.
    pub fn take(tracks: &mut [Track], shards: &[Shard], last_entry_ns: i64) -> Self {
        let times_of = |shard: &Shard| {
            let calls = shard.ranks.iter().filter_map(|rank| tracks[rank.index()].calls.last());
            calls.map(|call| (call.start_ns, call.end_ns)).collect()
        };
        let times_ns = shards.par_iter().map(times_of).collect();
        let inside = |track: &mut Track| {
            let half = track.closed_half(track.closes.len() - 1).expect("it is in a collective");
            let call = track.open_call().expect("it is in a call");
            let track = std::mem::take(track);
            Inside::of(call, &track.halves[half], track.resumed_sends)
        };
        let calls = CutCalls::of(tracks.par_iter_mut().with_min_len(64).map(inside).collect());
        Self { last_entry_ns, times_ns, calls }
    }

    /// Puts a rank back in its call. `place` is its shard and its track there.
    pub fn resume(&self, rank: u32, place: (usize, usize), head: &Head, track: &mut Track) {
        let Inside { call, sends, role, peer, comm, bytes } = self.calls.calls[rank as usize];
        let (start_ns, end_ns) = self.times_ns[place.0][place.1];
        let ordinal = head.first_ordinal.saturating_sub(1);
        track.open = Some(Carried { times_ns: [start_ns, end_ns], phase: head.phase, ..call });
        let half = Half {
            bytes,
            peer,
            call: ordinal,
            comm,
            standing: Standing::Joined,
            ..Half::bare(role)
        };
        track.halves.push(Half { start_ns: self.last_entry_ns, ..half });
        track.closes.push(ordinal);
        (track.carried, track.first_ordinal) = (1, head.first_ordinal);
        (track.resumed, track.resumed_sends) = (true, sends);
        track.first_event = head.first_event.saturating_sub(call.kind.events.into());
        (track.previous_end_ns, track.left_mpi_ns) = (start_ns, end_ns);
    }

    pub fn hash(&self) -> u64 {
        let mut hash = Mixer::default();
        (self.last_entry_ns, self.calls.hash, hash_all(&self.times_ns, 16)).hash(&mut hash);
        hash.finish()
    }
}
