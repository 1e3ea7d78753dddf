//! Takes each wait back to where its parts began.
//!
//! A wait is made of its cause's own delay and of waits that the cause passed on. All that a wait costs, with
//! what later ones owe to it, is divided among those parts from the last wait to the first.

use ripplecast_tile::RegionId;
use ripplecast_trace::RankId;

use super::Account;

/// A rank and a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Root(pub RankId, pub RegionId);

impl Root {
    pub const UNLINKED: Self = Self(RankId::NONE, RegionId(0));
}

#[derive(Clone, Copy)]
pub(super) enum Source {
    Root(Root),
    /// One of the waits that are not settled yet, by its place among those.
    Wait(u32),
}

#[derive(Default)]
pub(super) struct Origins {
    /// Each with where its parts end, and what it costs.
    waits: Vec<(usize, i64)>,
    parts: Vec<(Source, i64)>,
}

impl Origins {
    /// Of the next wait.
    #[inline(always)]
    pub fn add_part(&mut self, source: Source, ns: i64) {
        if ns > 0 {
            self.parts.push((source, ns));
        }
    }

    #[inline(always)]
    pub fn add_wait(&mut self, cost_ns: i64) {
        self.waits.push((self.parts.len(), cost_ns));
    }

    /// Books all its waits, and forgets them.
    pub fn settle(&mut self, account: &mut Account) {
        while let Some((_, mut cost_ns)) = self.waits.pop() {
            let first = self.waits.last().map_or(0, |wait| wait.0);
            let mut all_ns = self.parts[first..].iter().map(|part| part.1).sum::<i64>();
            for (source, part_ns) in self.parts.drain(first..) {
                let share_ns = || {
                    ((cost_ns as f64 / all_ns as f64 * part_ns as f64 + 0.5) as i64).min(cost_ns)
                };
                let ns = if part_ns == all_ns { cost_ns } else { share_ns() };
                (cost_ns, all_ns) = (cost_ns - ns, all_ns - part_ns);
                match source {
                    Source::Wait(at) => self.waits[at as usize].1 += ns,
                    Source::Root(Root::UNLINKED) => account.unlinked_ns += ns,
                    Source::Root(Root(rank, region)) => {
                        if let Some(sum_ns) = account.region_caused_ns.get_mut(region.index()) {
                            *sum_ns += ns;
                            account.caused_ns[rank.index()] += ns;
                        }
                    }
                }
            }
        }
    }
}
