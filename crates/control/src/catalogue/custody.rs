//! The evidence on which a server that is down may be released, and a key's holders be found.
//!
//! Doubt is kept here so that it outlives the server that had it: one that restarted may have come
//! back on an old disk, and one that was forgotten took its copies along. A machine here is a
//! member's [domain](super::zones).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ripplecast_store::{COPIES, Lapse, Membership, Moment, Owner, Standing};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use super::{Catalogue, Member, Rules};

const MOST_FORMER: usize = 1024;
/// Where the second copies of a server that was alone would have been. No machine has this name.
const NO_MACHINE: &str = "\0";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Custody {
    tenures: BTreeMap<ServerId, Tenure>,
    /// The latest servers that left the list, each with its `first_joined`.
    former: Vec<(ServerId, u64)>,
    last_removal: Moment,
    /// Those of servers that left while needed or in doubt, until the next complete count.
    lost_machines: BTreeMap<String, Moment>,
    /// The latest servers that left without a drain, as they were.
    pub departed: Vec<Arc<Member>>,
    /// The addresses of the latest that were drained.
    pub drained: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Tenure {
    /// The version at which it joined, or 0 if that was under an earlier release.
    joined: u64,
    /// The same for the first time, if it has left the list and come back.
    first_joined: u64,
    /// When `state` last changed, to or from one in which it takes data.
    changed: Moment,
    state: State,
    /// It has restarted since the last complete count.
    may_be_old: bool,
    /// Its last start was under an earlier release.
    predates_upgrade: bool,
    /// When an upload last went on without its grant.
    struck: Moment,
    /// When it last may have had something of an open trace with only one other machine.
    thin: Moment,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct State {
    starts: u64,
    machine: String,
    alive: bool,
    /// It is draining, or held back.
    takes_no_data: bool,
}

impl Catalogue {
    pub(super) fn now(&self) -> Moment {
        Moment { epoch: self.version, last_trace: self.last_trace.0 }
    }

    /// The part that changes only under the present rules, so that every replay gives the same.
    fn custody_mut(&mut self) -> Option<&mut Custody> {
        (self.rules >= Rules::V4).then(|| Arc::make_mut(&mut self.custody))
    }

    /// Takes note of whatever has just happened to the members.
    pub(super) fn note_members(&mut self) {
        self.note_relabelled();
        let (now, members, held_back) = (self.now(), self.members.clone(), self.held_back());
        let are_all_thin = self.makes_do_with_two_copies();
        let Some(Custody { tenures, former, last_removal, .. }) = self.custody_mut() else {
            return;
        };
        let left = Vec::from_iter(tenures.extract_if(.., |id, _| !members.contains_key(id)));
        if !left.is_empty() || last_removal.epoch == 0 {
            // Earlier releases noted nothing, so their traces may have met anything.
            *last_removal = now;
        }
        former.extend(left.into_iter().map(|(id, tenure)| (id, tenure.first_joined)));
        former.drain(..former.len().saturating_sub(MOST_FORMER));
        for (id, tenure) in tenures.iter_mut() {
            if members[id].covered {
                // All that it had has been counted on two other machines.
                tenure.thin.last_trace = 0;
            } else if are_all_thin {
                tenure.thin = now;
            }
        }
        for (id, member) in members {
            let Member { starts, alive, draining, .. } = *member;
            let takes_no_data = draining || held_back.contains(&id);
            let state = State { starts, machine: member.domain.clone(), alive, takes_no_data };
            match tenures.get_mut(&id) {
                Some(tenure) if tenure.state == state => {}
                Some(tenure) => {
                    tenure.may_be_old |= tenure.state.starts != starts;
                    tenure.predates_upgrade &= tenure.state.starts == starts;
                    // One that takes no data before or after can have none of a newer trace.
                    if [&tenure.state, &state].iter().any(|it| it.alive && !it.takes_no_data) {
                        tenure.changed = now;
                    }
                    tenure.state = state;
                }
                None => {
                    let is_new = starts == now.epoch;
                    let joined = if is_new { starts } else { 0 };
                    let earlier = former.extract_if(.., |it| it.0 == id).next();
                    tenures.insert(
                        id,
                        Tenure {
                            joined,
                            first_joined: earlier.map_or(joined, |it| it.1),
                            changed: now,
                            state,
                            may_be_old: !is_new,
                            predates_upgrade: !is_new,
                            struck: Moment::default(),
                            thin: if is_new { Moment::default() } else { now },
                        },
                    );
                }
            }
        }
    }

    /// A member's machine, as of the last change of the members.
    pub(super) fn noted_machine(&self, server: ServerId) -> Option<&str> {
        self.custody.tenures.get(&server).map(|tenure| tenure.state.machine.as_str())
    }

    /// Restored traces were written before their ids were known here, with no grants and no notes. So
    /// whatever has happened to the members may concern them, as after an upgrade.
    pub(super) fn note_restored_data(&mut self) {
        self.members_version = self.version;
        let now = self.now();
        Arc::make_mut(&mut self.relabelled).values_mut().for_each(|it| it.when = now);
        self.date_all_changes_now();
        self.note_all_lapses();
    }

    /// Whatever is acknowledged from now on has a vote, and was held against all that the witnesses have.
    pub(super) fn end_terms(&mut self) {
        self.members_version = self.version;
        Arc::make_mut(&mut self.custody).last_removal = self.now();
    }

    fn date_all_changes_now(&mut self) {
        let (now, custody) = (self.now(), Arc::make_mut(&mut self.custody));
        custody.tenures.values_mut().for_each(|tenure| tenure.changed = now);
        custody.lost_machines.values_mut().for_each(|moment| *moment = now);
        custody.last_removal = now;
    }

    /// Whether a member has not been up after this version.
    pub(super) fn has_been_down_since(&self, member: &Member, version: u64) -> bool {
        let tenure = self.custody.tenures.get(&member.id);
        !member.alive && tenure.is_some_and(|it| it.changed.epoch <= version)
    }

    /// To be called before a start of this server is listed.
    pub(super) fn note_arrival(&mut self, server: ServerId) {
        let brings_no_copies = self.members.get(&server).is_none_or(|it| it.covered);
        if self.rules >= Rules::V6 && brings_no_copies && self.rests_on_one_machine() {
            self.note_single_copies();
        }
    }

    fn rests_on_one_machine(&self) -> bool {
        let holders = self.members.values().filter(|it| !it.covered);
        BTreeSet::from_iter(holders.map(|it| &it.domain)).len() == 1
    }

    /// Until a complete count, it is as if the machine with the second copies had been lost.
    fn note_single_copies(&mut self) {
        if !self.traces.is_empty() {
            let now = self.now();
            Arc::make_mut(&mut self.custody).lost_machines.insert(NO_MACHINE.into(), now);
        }
    }

    /// For a recovery. An only voter may have run alone, under any release, and whoever else was listed.
    pub(crate) fn note_lone_past(&mut self) {
        if self.voters.len() == 1 || self.rests_on_one_machine() {
            self.note_single_copies();
        }
    }

    /// After a recovery: in the lost history, any server may have been up, and have taken any trace's data.
    pub(super) fn note_unknown_past(&mut self) {
        self.note_lone_past();
        self.members.values_mut().for_each(|member| Arc::make_mut(member).covered = false);
        self.date_all_changes_now();
    }

    /// To be called before a member is taken off the list.
    pub(super) fn note_leaving(&mut self, server: ServerId, has_handed_over: bool) {
        let Some(member) = self.members.get(&server).cloned() else { return };
        let (now, machine) = (self.now(), self.proven_machine(&member));
        let Some(custody) = self.custody_mut() else { return };
        let may_be_old = custody.tenures.get(&server).is_none_or(|it| it.may_be_old);
        if !member.covered && (may_be_old || !has_handed_over) {
            custody.lost_machines.insert(machine, now);
        }
    }

    /// It begins no epoch: only later terms need to know.
    pub(super) fn note_lapse(&mut self, lapse: Lapse, server: ServerId) {
        let now = Moment { epoch: self.members_version, ..self.now() };
        let tenure = self.custody_mut().and_then(|custody| custody.tenures.get_mut(&server));
        tenure.into_iter().for_each(|tenure| match lapse {
            Lapse::Struck => tenure.struck = now,
            Lapse::Thin => tenure.thin = now,
        });
    }

    /// After a take-over: the lost voters may have known of any lapse.
    pub(super) fn note_all_lapses(&mut self) {
        for server in Vec::from_iter(self.custody.tenures.keys().copied()) {
            self.note_lapse(Lapse::Struck, server);
            self.note_lapse(Lapse::Thin, server);
        }
    }

    /// Whether a server is thin for a trace, though all that it had could be on three machines now.
    pub fn may_withdraw_thin(&self) -> bool {
        let oldest = self.traces.oldest_upload().map(|id| id.0);
        let is_thin = |it: &Tenure| oldest.is_some_and(|id| it.thin.concerns(Owner::Trace(id)));
        self.custody.tenures.values().any(is_thin)
            && self.needed().next().is_none()
            && !self.makes_do_with_two_copies()
    }

    /// After a count at `members_version` that found three copies of everything. A note of that same
    /// epoch may stand for an upload that came after the count, so it waits for the next.
    pub(super) fn withdraw_thin(&mut self, members_version: u64) {
        if members_version != self.members_version || !self.may_withdraw_thin() {
            return;
        }
        let Some(custody) = self.custody_mut() else { return };
        let notes = custody.tenures.values_mut().map(|tenure| &mut tenure.thin);
        notes.filter(|note| note.epoch < members_version).for_each(|note| note.last_trace = 0);
        self.members_version = self.version;
    }

    fn makes_do_with_two_copies(&self) -> bool {
        let held_back = self.held_back();
        let staying = self.members.values().filter(|it| !(it.covered || it.draining));
        let staying = staying.filter(|it| !held_back.contains(&it.id)).map(|it| &it.domain);
        BTreeSet::from_iter(staying).len() < COPIES
    }

    /// For a server that is not known, it is any time.
    pub fn last_lapse(&self, lapse: Lapse, server: ServerId) -> Moment {
        let unknown = Moment { epoch: self.members_version, ..self.now() };
        self.custody.tenures.get(&server).map_or(unknown, |tenure| match lapse {
            Lapse::Struck => tenure.struck,
            Lapse::Thin => tenure.thin,
        })
    }

    /// Ends all doubt, after a complete count. Says whether any had been left behind.
    pub(super) fn end_doubt(&mut self) -> bool {
        let (members, had_uncounted_labels) = (self.members.clone(), self.has_uncounted_labels());
        Arc::make_mut(&mut self.relabelled).values_mut().for_each(|it| it.is_counted = true);
        let Some(custody) = self.custody_mut() else { return true };
        for (id, tenure) in &mut custody.tenures {
            tenure.may_be_old &= !members[id].alive;
        }
        !std::mem::take(&mut custody.lost_machines).is_empty() || had_uncounted_labels
    }

    /// Whether a complete count would be worth committing.
    pub fn awaits_count(&self) -> bool {
        let may_be_old =
            |(id, tenure): (&ServerId, &Tenure)| tenure.may_be_old && self.is_alive(*id);
        self.needed().next().is_some()
            || !self.custody.lost_machines.is_empty()
            || !self.is_on_one_machine()
                && (self.has_uncounted_labels() || self.custody.tenures.iter().any(may_be_old))
    }

    /// Whether the live servers must have a copy of all that the needed ones hold.
    pub fn can_cover(&self, in_doubt: &[ServerId]) -> bool {
        let Some(machine) = self.needed().next().map(|it| self.proven_machine(it)) else {
            return true;
        };
        let Custody { tenures, lost_machines, .. } = &*self.custody;
        // One that came after they went has no copy that only they could match.
        let came_later = |id: &ServerId| {
            let joined = tenures.get(id).map_or(0, |it| it.joined);
            self.needed().all(|it| tenures.get(&it.id).is_some_and(|it| it.changed.epoch <= joined))
        };
        let is_there =
            |id| self.members.get(id).is_some_and(|it| self.proven_machine(it) == machine);
        // Disks are lost one at a time. If that machine's is, the others' are whole.
        let others_are_whole = in_doubt.iter().all(|id| is_there(id) || came_later(id))
            || self.needed().all(|member| self.heirs(member).next().is_some());
        self.traces.is_empty() && !self.is_restoring()
            || others_are_whole
                && lost_machines.keys().all(|lost| *lost == machine)
                && self.needed().all(|member| self.proven_machine(member) == machine)
    }

    /// The new servers in a member's folder. Its address may pass to any machine, and says nothing.
    fn heirs(&self, member: &Member) -> impl Iterator<Item = &Arc<Member>> {
        self.later_in_folder(member).filter(|_| member.replaced)
    }

    fn later_in_folder(&self, member: &Member) -> impl Iterator<Item = &Arc<Member>> {
        self.members.values().filter(move |other| {
            other.starts > member.starts
                && (&other.profile.machine, &other.home) == (&member.profile.machine, &member.home)
        })
    }

    /// Whether `server` first joined before `other` did. Both must be members.
    pub(super) fn is_elder(&self, server: ServerId, other: ServerId) -> bool {
        let first_joined = |id| self.custody.tenures.get(&id).map(|it| it.first_joined);
        first_joined(server).zip(first_joined(other)).is_some_and(|(own, other)| own < other)
    }

    /// The needed servers in whose folder another has started. Either may be on a bare mountpoint.
    pub fn needed_with_heirs(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.needed().filter(|it| self.later_in_folder(it).next().is_some())
    }

    /// A server is back in a folder that had seemed lost, so those that ran there meanwhile are gone
    /// as after a wipe. One that was held back from its first moment has nothing to be covered, but
    /// an elder stays listed: the one that returns may be its stand-in, on a bare mountpoint again.
    pub(super) fn dismiss_stand_ins(&mut self, returning: ServerId) {
        let Some(member) = self.members.get(&returning).filter(|_| self.rules >= Rules::V4) else {
            return;
        };
        let heirs = self.heirs(member).filter(|it| !it.alive || it.address == member.address);
        for id in Vec::from_iter(heirs.map(|heir| heir.id)) {
            let tenure = self.custody.tenures.get(&id);
            let is_empty =
                tenure.is_some_and(|it| it.state.takes_no_data && it.changed.epoch == it.joined);
            let may_leave = is_empty && !self.is_elder(id, returning);
            if let Ok(heir) = self.member_mut(id) {
                (heir.alive, heir.replaced) = (false, true);
                heir.covered |= may_leave;
            }
        }
    }

    /// Folders that turn up empty on several machines at once may be bare mountpoints, under which
    /// new data would vanish. Their servers get none until the old ones are back or forgotten.
    fn held_back(&self) -> Vec<ServerId> {
        let replaced = self.needed().filter(|member| member.replaced);
        let joined =
            |member: &Member| self.custody.tenures.get(&member.id).map_or(u64::MAX, |it| it.joined);
        // One that was there before is back on its volume, unless it first came as a stand-in.
        let newcomers = |member| {
            self.heirs(member).filter(move |heir| {
                joined(heir) >= joined(member) || self.is_elder(member.id, heir.id)
            })
        };
        let heirs: Vec<_> = replaced.flat_map(|member| newcomers(member)).collect();
        let are_several = heirs.iter().any(|heir| heir.domain != heirs[0].domain);
        let was_held =
            |id: &ServerId| self.custody.tenures.get(id).is_some_and(|it| it.state.takes_no_data);
        heirs.into_iter().map(|heir| heir.id).filter(|id| are_several || was_held(id)).collect()
    }

    pub(crate) fn last_removal(&self) -> Moment {
        self.custody.last_removal
    }

    /// What a store needs to know.
    pub fn membership(&self) -> Membership {
        let held_back = self.held_back();
        let members = self.members.values().map(|member| {
            let standing = match (member.alive, member.draining || held_back.contains(&member.id)) {
                (false, _) if member.covered => Standing::Covered,
                (false, _) => Standing::Down,
                (true, true) => Standing::Draining,
                (true, false) => Standing::Up,
            };
            let unknown = Moment { epoch: self.members_version, last_trace: u64::MAX };
            let tenure = self.custody.tenures.get(&member.id);
            let (changed, may_be_old) =
                tenure.map_or((unknown, true), |it| (it.changed, it.may_be_old));
            ripplecast_store::Member {
                id: member.id,
                machine: member.domain.clone(),
                standing,
                changed,
                may_be_old,
                struck: self.last_lapse(Lapse::Struck, member.id),
                thin: self.last_lapse(Lapse::Thin, member.id),
                relabelled: self.relabelled.get(&member.id).copied(),
            }
        });
        Membership {
            epoch: self.members_version,
            members: members.collect(),
            eras: self.eras.clone(),
            blocks_after: self.additions.v7.blocks_after,
            last_removal: self.custody.last_removal,
            lost_machines: self.custody.lost_machines.clone(),
            has_unmarked_repeats: self.agreed_rules() < super::Rules::V6,
        }
    }
}
