//! Works out what became of receives that were freed, as after `MPI_Cancel`, or that name no peer.
//!
//! Only the other side of a channel tells whether such a receive took a message, and whose. A
//! wrong guess
//! would pair every later message with the wrong receive, so nothing changes on an even channel.

use std::collections::BTreeMap;

use ripplecast_trace::{CommId, Part, PartKind, RankId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{NAMELESS, Reader, Role};
use crate::census::Channel;
use crate::{BuildError, Survey};

/// A rank's receives that were completed or freed, and whose peer the trace never gives.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Nameless {
    pub count: u32,
    /// Whether a call waits for any of them.
    is_awaited: bool,
    /// How many runs they make, with at most one other half between two of a run.
    runs: u32,
    last_ordinal: u32,
}

impl Nameless {
    pub(super) fn renumber(&mut self, renumber: impl FnOnce(&mut u32)) {
        if self.count > 0 {
            renumber(&mut self.last_ordinal);
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Fates {
    /// By channel, how many of its first freed receives were cancelled in time.
    cancelled: FxHashMap<u64, u32>,
    /// By rank, the receives that its nameless ones stand for, in turn.
    matched: FxHashMap<u32, Vec<Part>>,
    /// How many receives these are about, and how many of them are one of several choices.
    pub settled: u64,
    pub guessed: u64,
}

impl Fates {
    /// `survey` lists its uneven channels.
    pub fn of(survey: &Survey) -> Self {
        let (mut fates, mut unreceived) = (Self::default(), BTreeMap::<u32, Vec<&Channel>>::new());
        for (&key, channel) in &survey.counts.channels {
            let surplus = channel.receives.saturating_sub(channel.sends);
            if (1..=channel.freed).contains(&surplus) {
                fates.cancelled.insert(key, surplus);
                fates.settled += u64::from(surplus);
                fates.guessed += u64::from(if surplus < channel.freed { surplus } else { 0 });
            } else if channel.sends > channel.receives {
                unreceived.entry(channel.to).or_default().push(channel);
            }
        }
        for (rank, mut channels) in unreceived {
            let Nameless { count, runs, is_awaited, .. } = survey.ranks[rank as usize].nameless;
            let each = match channels.len() {
                1 => count,
                _ if is_awaited => continue,
                // Within a run, it makes no difference which receive is whose.
                _ => runs,
            };
            if count as usize == each as usize * channels.len()
                && channels.iter().all(|channel| channel.sends - channel.receives == each)
            {
                channels.sort_unstable_by_key(|channel| (channel.from, channel.comm, channel.tag));
                let receive = |&&Channel { from, tag, comm, .. }: &&Channel| Part {
                    peer: RankId(from),
                    tag,
                    comm: CommId(comm),
                    ..Part::new(PartKind::Recv)
                };
                fates.matched.insert(rank, channels.iter().map(receive).collect());
                fates.settled += u64::from(count);
            }
        }
        fates
    }
}

impl Reader<'_> {
    /// Counts the batch's freed and nameless receives, and gives each the route that its fate calls for.
    #[cold]
    pub(super) fn settle_loose_receives(&mut self) -> Result<(), BuildError> {
        let fates = &self.source.reading.fates;
        for index in 0..self.batch.halves.len() {
            let half = self.batch.halves[index];
            let route = self.batch.routes[half.route as usize];
            if half.route == NAMELESS {
                self.batch.halves[index].route = 0;
                // One that is never ended may never have matched.
                if half.detached && !half.freed {
                    continue;
                }
                let ordinal = self.batch.first_ordinal + index as u32;
                let Nameless { count, runs, last_ordinal, is_awaited } = self.nameless;
                let runs = runs + u32::from(count == 0 || ordinal - last_ordinal > 2);
                let is_awaited = is_awaited || !half.freed;
                self.nameless =
                    Nameless { count: count + 1, is_awaited, runs, last_ordinal: ordinal };
                if let Some(receives) = fates.matched.get(&self.source.rank.0) {
                    let route = self.route(&receives[count as usize % receives.len()])?;
                    self.batch.halves[index].route = route;
                }
            } else if half.freed && route.role == Role::Recv && route.takes_turn {
                let counter = &mut self.counters[route.counter as usize];
                counter.freed += 1;
                if fates.cancelled.get(&route.channel).is_some_and(|&first| counter.freed <= first)
                {
                    self.batch.halves[index].cancel();
                    self.batch.has_vain = true;
                }
            }
        }
        Ok(())
    }
}
