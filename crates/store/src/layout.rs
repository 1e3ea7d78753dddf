//! Which servers should hold a group: its copyset, or else those that rendezvous hashing picks.
//!
//! A layout is a function of the membership and its eras alone, and the loss of a server moves only
//! that server's share. A group's holders are on different machines. Where a cluster has zones, the
//! store is given each zone as one machine.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ripplecast_trace::{ChunkHash, ServerId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::record::{Group, mix};
use crate::{Block, Copyset, Era, Owner};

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

/// For how much of an open trace's life a server has held a group. It lacks the rest until that is repaired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Attendance {
    Throughout,
    Interrupted,
    /// It took the place of one that is away, and has only what has come since.
    StandIn,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: ServerId,
    pub machine: String,
    pub standing: Standing,
    /// When it last started, or changed its standing or its machine.
    pub changed: Moment,
    /// It has restarted since the last complete count, so its disk may be an old copy.
    pub may_be_old: bool,
    /// When an upload last went on without its grant.
    pub struck: Moment,
    /// When it last may have had something of an open trace with only one other machine.
    pub thin: Moment,
    pub relabelled: Option<Relabelling>,
}

/// The latest change of a server's machine. Its earlier copies were placed under another name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relabelling {
    pub when: Moment,
    /// A complete count has since found all data on its holders under the new name.
    pub is_counted: bool,
}

/// When something happened to the membership. The catalogue stores it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    pub epoch: u64,
    /// The highest id that a trace had been given.
    pub last_trace: u64,
}

impl Moment {
    /// False only for an owner that was made afterwards.
    pub fn concerns(self, owner: Owner) -> bool {
        !matches!(owner, Owner::Trace(id) if id > self.last_trace)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Membership {
    /// Above 0, and grows with every change to the rest.
    pub epoch: u64,
    pub members: Vec<Member>,
    pub eras: Arc<[Era]>,
    /// The ids of the traces after this one say how large their [blocks](Block) are.
    pub blocks_after: Option<u64>,
    /// When a member last left the list.
    pub last_removal: Moment,
    /// Machines whose servers left, though they may have taken or lost copies that are not made good yet.
    pub lost_machines: BTreeMap<String, Moment>,
    /// Whether a member may run release 0.5.0, which neither sends nor reads the mark of a repeat.
    pub has_unmarked_repeats: bool,
}

type Candidate = (ServerId, u64, usize);
/// A machine that no member is on.
const NO_MACHINE: usize = usize::MAX;

#[derive(Clone, Debug, Default)]
pub(crate) struct Layout {
    /// Servers with the same epoch have the same members.
    pub epoch: u64,
    /// Equal for two layouts if they give every group the same holders.
    pub placement: u64,
    /// Each member's machine, as a number, and its standing.
    members: BTreeMap<ServerId, (usize, Standing)>,
    changes: BTreeMap<ServerId, Moment>,
    strikes: BTreeMap<ServerId, Moment>,
    thin: BTreeMap<ServerId, Moment>,
    relabelled: BTreeMap<ServerId, Relabelling>,
    last_removal: Moment,
    trusted: Vec<ServerId>,
    lost_machines: Vec<(usize, Moment)>,
    /// The members that are up, in order: id, hashed id and machine.
    candidates: Vec<Candidate>,
    eras: Arc<[Era]>,
    blocks_after: Option<u64>,
    /// When this server heard of each member that is [`Standing::Down`].
    down_since: BTreeMap<ServerId, Instant>,
    /// How many copies a group ought to have. It stays 3 while a third machine is listed, and does not drain.
    pub wanted_copies: usize,
    pub has_unmarked_repeats: bool,
}

impl Layout {
    pub fn new(membership: &Membership, earlier: &Self) -> Self {
        let Membership { epoch, ref eras, last_removal, has_unmarked_repeats, .. } = *membership;
        let mut machines = BTreeMap::new();
        let mut layout = Self {
            epoch,
            eras: eras.clone(),
            blocks_after: membership.blocks_after,
            last_removal,
            has_unmarked_repeats,
            ..Self::default()
        };
        for member in &membership.members {
            let Member { id, machine, standing, changed, may_be_old, struck, thin, .. } = member;
            layout.relabelled.extend(member.relabelled.map(|it| (*id, it)));
            layout.changes.insert(*id, *changed);
            layout.strikes.insert(*id, *struck);
            layout.thin.insert(*id, *thin);
            layout.trusted.extend((!may_be_old).then_some(*id));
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
        for (machine, moment) in &membership.lost_machines {
            layout
                .lost_machines
                .push((machines.get(machine).copied().unwrap_or(NO_MACHINE), *moment));
        }
        layout.candidates.sort_unstable();
        let up = membership.members.iter().filter(|member| member.standing == Standing::Up);
        let up = BTreeMap::from_iter(up.map(|member| (member.id, &member.machine)));
        let mut placement = postcard::to_stdvec(&(up, eras)).expect("members serialise");
        placement.extend(membership.blocks_after.iter().flat_map(|last| last.to_le_bytes()));
        layout.placement = u128::from_le_bytes(ChunkHash::of(&placement).0) as u64;
        let staying = layout.machines(layout.with(|standing| standing != Standing::Draining));
        layout.wanted_copies = staying.min(COPIES);
        layout
    }

    /// The servers that should hold `group`, best first. Fewer than three if machines are short.
    pub fn holders(&self, group: Group) -> Vec<ServerId> {
        self.best(group, &self.candidates).into_iter().map(|(id, ..)| id).collect()
    }

    /// The same in an order that does not depend on the group.
    pub fn sorted_holders(&self, group: Group) -> Vec<ServerId> {
        let mut holders = self.holders(group);
        holders.sort_unstable();
        holders
    }

    /// Gives a group's holders, each with its attendance.
    pub fn attendances(&self) -> impl Fn(Group) -> Vec<(Attendance, ServerId)> {
        let whole = self.with_return_of(&self.with(|standing| standing != Standing::Up));
        move |group| {
            let usual = whole.holders(group);
            let attendance = |id| match (usual.contains(&id), self.has_changed(id, group.owner)) {
                (true, false) => Attendance::Throughout,
                (true, true) => Attendance::Interrupted,
                (false, _) => Attendance::StandIn,
            };
            self.holders(group).into_iter().map(|id| (attendance(id), id)).collect()
        }
    }

    /// The holders if just these candidates, which are in order, were up.
    fn best(&self, group: Group, candidates: &[Candidate]) -> Vec<Candidate> {
        let (seed, mut holders) = (group.seed(), Vec::<Candidate>::with_capacity(COPIES));
        let candidate = |server| {
            let found = candidates.binary_search_by_key(&server, |candidate| candidate.0);
            found.ok().map(|index| candidates[index])
        };
        if let Some((set, stand_ins)) = self.place(group) {
            for member in set.into_iter().filter_map(candidate) {
                fill(&mut holders, seed, [member]);
            }
            fill(&mut holders, seed, stand_ins.filter_map(candidate));
        }
        fill(&mut holders, seed, candidates.iter().copied());
        holders
    }

    /// Whether a member may have started or changed since `owner` was made.
    pub fn has_changed(&self, server: ServerId, owner: Owner) -> bool {
        self.changes.get(&server).is_none_or(|moment| moment.concerns(owner))
    }

    /// The members that may have been holders of `group` at any time: the best of those that have
    /// been up throughout, and each other that would go before one of them on any machine that it had.
    pub fn witnesses(&self, group: Group) -> Vec<ServerId> {
        let changed = self.changes.iter().filter(|(_, moment)| moment.concerns(group.owner));
        let changed: Vec<_> = changed.map(|(id, _)| *id).collect();
        let mut steady = self.candidates.clone();
        steady.retain(|candidate| changed.binary_search(&candidate.0).is_err());
        let steady = self.best(group, &steady);
        let goes_before = |id: &ServerId| {
            let is_relabelled = self.is_relabelled(*id, group.owner);
            let machine = if is_relabelled { NO_MACHINE } else { self.members[id].0 };
            let mut candidates = steady.clone();
            candidates.push((*id, mix(id.0), machine));
            candidates.sort_unstable();
            self.best(group, &candidates).iter().any(|holder| holder.0 == *id)
        };
        steady
            .iter()
            .map(|holder| holder.0)
            .chain(changed.into_iter().filter(goes_before))
            .collect()
    }

    /// The members that may have something of these groups: their witnesses, and any that has started
    /// or changed since the owner was made, since that may have brought packs along.
    pub fn possible_havers(&self, owner: Owner, numbers: &[u32]) -> Vec<ServerId> {
        let mut servers = BTreeSet::from_iter(self.changes.keys().copied());
        servers.retain(|&server| self.has_changed(server, owner));
        let is_steady = servers.is_empty();
        for &number in numbers {
            if 2 * servers.len() > self.members.len() {
                return self.with(|_| true);
            }
            let group = Group { owner, number };
            servers.extend(if is_steady { self.holders(group) } else { self.witnesses(group) });
        }
        servers.into_iter().collect()
    }

    /// The members that have held `group` throughout, and have missed none of its uploads.
    pub fn authorities(&self, group: Group) -> Vec<ServerId> {
        let candidate = |id: ServerId| (id, mix(id.0), self.members[&id].0);
        let mut witnesses: Vec<_> = self.witnesses(group).into_iter().map(candidate).collect();
        if witnesses.iter().any(|witness| self.is_relabelled(witness.0, group.owner)) {
            // Under its earlier name it may have kept any of the others from being a holder.
            return Vec::new();
        }
        witnesses.sort_unstable();
        let is_untouched = |id: &ServerId| {
            ![self.changes[id], self.strikes[id], self.last_removal]
                .iter()
                .any(|it| it.concerns(group.owner))
        };
        self.best(group, &witnesses).into_iter().map(|(id, ..)| id).filter(is_untouched).collect()
    }

    /// The epoch at which a witness of `group` last changed or may have left. Zero if none has.
    pub fn term(&self, group: Group) -> u64 {
        let changes = self.witnesses(group).into_iter().map(|id| self.changes[&id]);
        let changes = changes.chain([self.last_removal]).filter(|it| it.concerns(group.owner));
        changes.map(|moment| moment.epoch).max().unwrap_or(0)
    }

    /// False if two other machines have written all that was acknowledged of `owner` with its copy.
    pub fn is_thin(&self, server: ServerId, owner: Owner) -> bool {
        self.thin.get(&server).is_none_or(|moment| moment.concerns(owner))
    }

    pub fn may_be_old(&self, server: ServerId) -> bool {
        !self.trusted.contains(&server)
    }

    /// Whether a machine other than that of `server` has left with copies of `owner`, or of any.
    pub fn has_lost_other_than(&self, server: ServerId, owner: Option<Owner>) -> bool {
        self.lost_machines.iter().any(|(machine, moment)| {
            (*machine != self.members[&server].0 || self.stands_apart(server, owner))
                && owner.is_none_or(|it| moment.concerns(it))
        })
    }

    fn is_relabelled(&self, server: ServerId, owner: Owner) -> bool {
        self.relabelled.get(&server).is_some_and(|it| it.when.concerns(owner))
    }

    /// Whether its copies of `owner`, or of any, may still lie as its earlier machine had them placed.
    fn stands_apart(&self, server: ServerId, owner: Option<Owner>) -> bool {
        let uncounted = self.relabelled.get(&server).filter(|it| !it.is_counted);
        uncounted.is_some_and(|it| owner.is_none_or(|owner| it.when.concerns(owner)))
    }

    /// The most machines that these members may have counted as, when copies of `owner` or of any
    /// were acknowledged. A proof that something is absent needs this, and not [`Self::machines`].
    pub fn former_machines(
        &self,
        servers: impl IntoIterator<Item = ServerId>,
        owner: Option<Owner>,
    ) -> usize {
        let (apart, others): (BTreeSet<_>, _) =
            servers.into_iter().partition(|id| self.stands_apart(*id, owner));
        apart.len() + self.machines(others)
    }

    pub fn is_covered(&self, server: ServerId) -> bool {
        self.members.get(&server).is_some_and(|member| member.1 == Standing::Covered)
    }

    fn era(&self, owner: Owner) -> Option<&Era> {
        Era::of(owner, &self.eras).map(|index| &self.eras[index])
    }

    fn place(&self, group: Group) -> Option<(Copyset, impl Iterator<Item = ServerId>)> {
        self.era(group.owner)?.place(group, self.block(group.owner))
    }

    pub fn block(&self, owner: Owner) -> Block {
        Block::of(owner, self.blocks_after)
    }

    /// How many copysets an owner's blocks go round. Zero if they are scattered.
    pub fn copysets(&self, owner: Owner) -> usize {
        self.era(owner).map_or(0, |era| era.sets.len())
    }

    /// All members, those first that are likeliest to have held `group` under other memberships.
    pub fn ranking(&self, group: Group) -> Vec<ServerId> {
        let (seed, mut all) = (group.seed(), self.with(|_| true));
        let place = self.place(group);
        let (set, stand_ins): (Vec<_>, Vec<_>) =
            place.map(|(set, stand_ins)| (set.into(), stand_ins.collect())).unwrap_or_default();
        all.sort_by_cached_key(|id| {
            std::cmp::Reverse((set.contains(id), stand_ins.contains(id), mix(seed ^ mix(id.0))))
        });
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
        let mut layout = self.clone();
        layout.candidates.extend(back);
        layout.candidates.sort_unstable();
        layout
    }

    /// This layout as it would be with these servers down.
    pub fn without(&self, servers: &[ServerId]) -> Self {
        let mut layout = self.clone();
        layout.candidates.retain(|candidate| !servers.contains(&candidate.0));
        layout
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

/// Makes up the number of holders with the candidates that score highest, one on each machine.
fn fill(holders: &mut Vec<Candidate>, seed: u64, candidates: impl IntoIterator<Item = Candidate>) {
    let Some(last) = (COPIES - holders.len()).checked_sub(1) else { return };
    let mut best = Vec::<(u64, Candidate)>::with_capacity(COPIES + 1);
    for candidate @ (_, hashed, machine) in candidates {
        let score = mix(seed ^ hashed);
        if best.get(last).is_some_and(|last| last.0 > score)
            || holders.iter().any(|holder| holder.2 == machine)
            || best.iter().any(|other| other.1.2 == machine && other.0 > score)
        {
            continue;
        }
        best.retain(|other| other.1.2 != machine);
        best.insert(best.partition_point(|other| other.0 > score), (score, candidate));
        best.truncate(last + 1);
    }
    holders.extend(best.into_iter().map(|(_, candidate)| candidate));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Traces from 2 on have 20 copysets.
    fn layout(servers: impl Iterator<Item = u64>) -> Layout {
        let sets = (0..20).map(|first| [first, first + 20, first + 40].map(ServerId)).collect();
        let eras = [Era { last_trace: 1, last_run: 0, sets }].into();
        let member = |id| Member {
            id: ServerId(id),
            machine: (id / 4).to_string(),
            standing: Standing::Up,
            changed: Moment::default(),
            may_be_old: false,
            struck: Moment::default(),
            thin: Moment::default(),
            relabelled: None,
        };
        let members = servers.map(member).collect();
        Layout::new(
            &Membership { epoch: 1, members, eras, ..Membership::default() },
            &Layout::default(),
        )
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

    #[test]
    fn a_holder_that_stands_in_or_has_been_away_is_told_from_one_that_was_there_throughout() {
        for owner in [1, 2].map(Owner::Trace) {
            let (group, mut layout) = (Group { owner, number: 5 }, layout(0..60));
            let [lost, back, steady] = layout.holders(group)[..] else { panic!() };
            layout = layout.without(&[lost]);
            layout.members.get_mut(&lost).unwrap().1 = Standing::Down;
            layout.changes.insert(back, Moment { epoch: 2, last_trace: 2 });
            let mut holders = layout.attendances()(group);
            holders.sort_unstable();
            assert_eq!(
                holders[..2],
                [(Attendance::Throughout, steady), (Attendance::Interrupted, back)]
            );
            assert_eq!(holders[2].0, Attendance::StandIn);
        }
    }

    #[test]
    fn a_running_job_has_a_small_crew_and_a_huge_one_fills_all_servers_evenly() {
        let layout = Layout { blocks_after: Some(1), ..layout(0..60) };
        let firsts = |ranks: u32| {
            let owner = Owner::Trace(Block::for_running_job(ranks, 20).next_number(2));
            let mut firsts = BTreeMap::<ServerId, u32>::new();
            for number in 0..ranks / 16 {
                *firsts.entry(layout.holders(Group { owner, number })[0]).or_default() += 1;
            }
            let havers = layout.possible_havers(owner, &Vec::from_iter(0..ranks / 16));
            assert_eq!(havers, Vec::from_iter(firsts.keys().copied()));
            firsts
        };
        assert_eq!([128, 512, 1280].map(|ranks| firsts(ranks).len()), [3, 12, 30]);
        let huge = firsts(65_536);
        assert!(huge.len() == 60 && huge.values().all(|it| (64..=72).contains(it)), "{huge:?}");
    }

    #[test]
    fn copysets_take_equal_shares_and_the_next_sets_stand_in_for_a_lost_one() {
        let (before, grown, after) = (layout(0..60), layout(0..200), layout(1..60));
        let (mut firsts, mut stand_ins) = ([0; 60], BTreeSet::new());
        for number in 0..6000 {
            let group = Group { owner: Owner::Trace(2), number };
            let (old, new) = (before.holders(group), after.holders(group));
            assert!(old.iter().all(|id| id.0 % 20 == old[0].0 % 20));
            assert_eq!(grown.holders(group), old);
            assert_eq!(after.machines(new.clone()), 3);
            assert!(old.iter().all(|id| id.0 == 0 || new.contains(id)));
            firsts[old[0].0 as usize] += 1;
            stand_ins.extend(new.into_iter().filter(|id| !old.contains(id)));
        }
        assert_eq!(firsts, [100; 60]);
        // The other six are on the machines of the two that are left.
        assert_eq!(Vec::from_iter(stand_ins), [1, 2, 3, 4, 24, 44].map(ServerId));
    }
}
