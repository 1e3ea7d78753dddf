//! Which servers should hold a group: rendezvous hashing over the machines that are up.
//!
//! A layout is a function of the membership alone, so Raft stores no placement, and the loss or
//! arrival of a server moves only that server's share. A group's holders are on different machines.

use std::collections::BTreeMap;
use std::time::Duration;

use ripplecast_trace::ServerId;
use tokio::time::Instant;

use crate::Owner;
use crate::record::{Group, mix};

/// How many machines hold each record, if there are that many.
pub const COPIES: usize = 3;
/// How long a server that is down is waited for, for each machine that has lately gone down. Many
/// at once are more likely a cut or a mistake than a loss, and making up for them costs the most.
const GRACE_PER_MACHINE: Duration = Duration::from_secs(5);
const MAX_GRACE: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Up,
    /// Still answers, but is handing over what it holds.
    Draining,
    /// It cannot be reached, and may hold the only copy of something.
    Down,
    /// It is down, and all that it held has been counted on other machines since.
    Covered,
}

impl Standing {
    fn is_live(self) -> bool {
        matches!(self, Self::Up | Self::Draining)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: ServerId,
    pub machine: String,
    pub standing: Standing,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Layout {
    /// Servers with the same epoch have the same members.
    pub epoch: u64,
    /// Each member's machine, as a number, and its standing.
    members: BTreeMap<ServerId, (usize, Standing)>,
    /// The members that are up: id, hashed id and machine.
    candidates: Vec<(ServerId, u64, usize)>,
    /// When this server heard of each member that is [`Standing::Down`].
    down_since: BTreeMap<ServerId, Instant>,
    /// How many copies a group ought to have. It stays 3 while the third machine is away.
    pub wanted_copies: usize,
}

impl Layout {
    pub fn new(epoch: u64, list: &[Member], earlier: &Self) -> Self {
        let mut machines = BTreeMap::new();
        let mut layout = Self { epoch, ..Self::default() };
        for Member { id, machine, standing } in list {
            let next = machines.len();
            let machine = *machines.entry(machine).or_insert(next);
            layout.members.insert(*id, (machine, *standing));
            if *standing == Standing::Up {
                layout.candidates.push((*id, mix(id.0), machine));
            } else if *standing == Standing::Down {
                let since = earlier.down_since.get(id).copied().unwrap_or_else(Instant::now);
                layout.down_since.insert(*id, since);
            }
        }
        let staying = layout.machines(layout.with(|standing| standing != Standing::Draining));
        let shrinking = staying < machines.len();
        let floor = if shrinking { 0 } else { earlier.wanted_copies };
        layout.wanted_copies = staying.min(COPIES).max(floor);
        layout
    }

    /// The servers that should hold `group`, best first. Fewer than three if machines are short.
    pub fn holders(&self, group: Group) -> Vec<ServerId> {
        let seed = seed(group);
        let mut best = Vec::<(u64, ServerId, usize)>::with_capacity(COPIES + 1);
        for &(id, hashed, machine) in &self.candidates {
            let score = mix(seed ^ hashed);
            let beaten = best.get(COPIES - 1).is_some_and(|last| last.0 > score);
            if beaten || best.iter().any(|other| other.2 == machine && other.0 > score) {
                continue;
            }
            best.retain(|other| other.2 != machine);
            best.insert(best.partition_point(|other| other.0 > score), (score, id, machine));
            best.truncate(COPIES);
        }
        best.into_iter().map(|(_, id, _)| id).collect()
    }

    /// All members, those first that are likeliest to have held `group` under other memberships.
    pub fn ranking(&self, group: Group) -> Vec<ServerId> {
        let (seed, mut all) = (seed(group), self.with(|_| true));
        all.sort_by_cached_key(|id| std::cmp::Reverse(mix(seed ^ mix(id.0))));
        all
    }

    /// The servers that are down and still within their grace period.
    pub fn awaited(&self) -> Vec<ServerId> {
        let within = |limit| {
            self.down_since.iter().filter(move |it| it.1.elapsed() < limit).map(|(id, _)| *id)
        };
        within(MAX_GRACE.min(GRACE_PER_MACHINE * self.machines(within(MAX_GRACE)) as u32)).collect()
    }

    /// This layout as it would be with these servers up again.
    pub fn with_return_of(&self, servers: &[ServerId]) -> Self {
        let back = servers.iter().map(|id| (*id, mix(id.0), self.members[id].0));
        Self { candidates: self.candidates.iter().copied().chain(back).collect(), ..self.clone() }
    }

    pub fn with(&self, wanted: impl Fn(Standing) -> bool) -> Vec<ServerId> {
        self.members.iter().filter(|(_, member)| wanted(member.1)).map(|(id, _)| *id).collect()
    }

    /// The members that are worth calling.
    pub fn live(&self) -> Vec<ServerId> {
        self.with(Standing::is_live)
    }

    pub fn is_live(&self, server: ServerId) -> bool {
        self.members.get(&server).is_some_and(|member| member.1.is_live())
    }

    /// The members that are down and not covered.
    pub fn down(&self) -> Vec<ServerId> {
        self.with(|standing| standing == Standing::Down)
    }

    pub fn is_up(&self, server: ServerId) -> bool {
        self.members.get(&server).is_some_and(|member| member.1 == Standing::Up)
    }

    /// How many different machines these members are on.
    pub fn machines(&self, servers: impl IntoIterator<Item = ServerId>) -> usize {
        let mut machines: Vec<_> =
            servers.into_iter().filter_map(|id| Some(self.members.get(&id)?.0)).collect();
        machines.sort_unstable();
        machines.dedup();
        machines.len()
    }
}

fn seed(group: Group) -> u64 {
    let owner = match group.owner {
        Owner::Trace(id) => id << 1,
        Owner::Run(id) => id << 1 | 1,
    };
    mix(mix(owner).wrapping_add(group.number.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn layout(servers: impl Iterator<Item = u64>) -> Layout {
        let member =
            |id| Member { id: ServerId(id), machine: (id / 4).to_string(), standing: Standing::Up };
        Layout::new(1, &servers.map(member).collect::<Vec<_>>(), &Layout::default())
    }

    #[test]
    fn copies_are_on_three_machines_and_a_loss_moves_only_its_own() {
        let (before, after) = (layout(0..20), layout(1..20));
        let mut load = [0; 20];
        for number in 0..4096 {
            let group = Group { owner: Owner::Trace(1), number };
            let (old, new) = (before.holders(group), after.holders(group));
            assert_eq!((old.len(), before.machines(old.clone())), (3, 3));
            assert!(old.iter().all(|id| id.0 == 0 || new.contains(id)));
            old.iter().for_each(|id| load[id.0 as usize] += 1);
        }
        assert!(load.iter().all(|groups| (520..710).contains(groups)), "{load:?}");
    }
}
