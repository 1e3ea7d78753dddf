//! A phase: compute blocks, then one exchange or collective, on every rank that takes part.
//!
//! When a rank leaves a phase depends only on when it and its peers entered the phase's calls.

use std::sync::Arc;

use ripplecast_trace::CommId;

use crate::draw::{below, draw, peaked};
use crate::machine::Costs;
use crate::mesh::Links;

/// The most groups of ranks with different work in one program.
pub const GROUPS: usize = 4;

/// What each rank does in a program.
#[derive(Debug)]
pub struct Cast {
    pub group: Vec<u8>,
    /// The share of its group's work that each rank is spared, in 256ths.
    pub spared_256ths: Vec<u8>,
    pub sizes: [u32; GROUPS],
    /// The ranks of each group that are spared nothing. Only an empty group has none.
    pub busiest: [Vec<u32>; GROUPS],
}

impl Cast {
    pub fn new(group: Vec<u8>, mut spared_256ths: Vec<u8>) -> Arc<Self> {
        let (mut sizes, mut busiest) = ([0; GROUPS], <[Vec<u32>; GROUPS]>::default());
        for (rank, (&group, spared)) in (0..).zip(group.iter().zip(&mut spared_256ths)) {
            let group = usize::from(group);
            if sizes[group] == 0 || *spared == 0 {
                *spared = 0;
                busiest[group].push(rank);
            }
            sizes[group] += 1;
        }
        Arc::new(Self { group, spared_256ths, sizes, busiest })
    }

    /// Everyone in a group has the same work.
    pub fn even(group: Vec<u8>) -> Arc<Self> {
        let spared_256ths = vec![0; group.len()];
        Self::new(group, spared_256ths)
    }
}

/// The calls at the end of a phase.
#[derive(Clone, Debug)]
pub enum Calls {
    None,
    /// Posts every receive, then every send, and waits for all of them.
    Exchange(Arc<Links>),
    /// The same, with messages that differ.
    Uneven(Arc<Links>, Uneven),
    /// Blocking sends, which must be eager, then blocking receives.
    Blocking(Arc<Links>),
    /// An exchange in which each sender has one message and does not wait for it.
    Open(Arc<Links>),
    /// The senders of that earlier phase wait.
    Close(Arc<Phase>),
    Allreduce(CommId),
}

/// An exchange in which each sender has a size of its own, and the network holds a few messages up.
#[derive(Clone, Copy, Debug)]
pub struct Uneven {
    /// Phases with the same key have the same sizes.
    pub sizes_key: u64,
    /// Whether ranks test their requests until all are complete, instead of waiting.
    pub polls: bool,
}

impl Uneven {
    /// One message in so many is held up, for at most so long.
    const HELD_ONE_IN: u64 = 24;
    pub const LONGEST_HOLD_NS: i64 = 60_000;
}

/// One group's compute in a phase. A group with no blocks skips the whole phase.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    pub region: usize,
    pub blocks: u32,
    pub length_ns: i64,
    /// No rank is planned to enter the calls later.
    pub due_ns: i64,
    /// The range of the noise in when a rank enters them.
    pub spread_ns: i64,
}

/// When the ranks really enter a phase's calls.
#[derive(Clone, Debug)]
pub enum Entries {
    /// Every rank is this much later than planned.
    Late { by_ns: i64 },
    /// By rank, and the latest of those that take part.
    Executed { times_ns: Vec<i64>, last_ns: i64 },
}

#[derive(Debug)]
pub struct Phase {
    pub key: u64,
    pub step: u32,
    pub cast: Arc<Cast>,
    pub work: [Work; GROUPS],
    pub calls: Calls,
    pub region: usize,
    pub tag: i32,
    pub bytes: u64,
    pub members: u32,
    /// The rank that is planned to enter last, exactly at `last_due_ns`. Knowing it beforehand is
    /// what lets a collective be timed without looking at all its members.
    pub pacer: u32,
    pub last_due_ns: i64,
    /// No rank is planned to leave later, and no transfer to end later.
    pub done_ns: i64,
    pub planned_costs: Costs,
    pub real_costs: Costs,
    /// What is added to the first compute block of these ranks.
    pub stalls_ns: Vec<(u32, i64)>,
    pub entries: std::sync::OnceLock<Entries>,
}

impl Phase {
    /// The rank's compute, if it takes part.
    #[inline]
    pub fn work(&self, rank: u32) -> Option<&Work> {
        Some(self.group_work(rank)).filter(|work| work.blocks > 0)
    }

    #[inline]
    fn group_work(&self, rank: u32) -> &Work {
        &self.work[usize::from(self.cast.group[rank as usize]) % GROUPS]
    }

    /// The size of a rank's messages: all of `bytes`, or in an uneven exchange at least half.
    #[inline]
    pub fn bytes_from(&self, sender: u32) -> u64 {
        let Calls::Uneven(_, Uneven { sizes_key, .. }) = self.calls else { return self.bytes };
        self.bytes - 24 * below(draw(sizes_key, sender.into()), self.bytes / 48)
    }

    /// For how long the network holds a rank's messages up.
    #[inline]
    pub fn hold_ns(&self, sender: u32) -> i64 {
        let bits = draw(self.noise(sender), 0);
        let is_held = bits.is_multiple_of(Uneven::HELD_ONE_IN);
        if is_held { below(bits, Uneven::LONGEST_HOLD_NS as u64) as i64 } else { 0 }
    }

    /// The source of all the rank's noise in this phase.
    #[inline]
    pub fn noise(&self, rank: u32) -> u64 {
        draw(self.key, rank.into())
    }

    #[inline]
    pub fn planned_entry_ns(&self, rank: u32, noise: u64) -> i64 {
        let work = self.group_work(rank);
        let spared_ns = (work.length_ns * i64::from(self.cast.spared_256ths[rank as usize])) >> 8;
        let early_ns = spared_ns + peaked(noise, work.spread_ns);
        work.due_ns - if rank == self.pacer { 0 } else { early_ns }
    }
}
