//! What the commands about servers do. No job is ever led by a server that is down or gone.
//!
//! A server that may hold the only copy of something leaves the list only on an operator's word.

use std::collections::BTreeSet;
use std::sync::Arc;

use ripplecast_common::ApiError;
use ripplecast_net::Release;
use ripplecast_store::Owner;
use ripplecast_trace::ServerId;

use super::{Caller, Catalogue, Kernel, Member, Profile, Trace};

/// In `retired`, for a server that was down as its drain ended. Whichever start of it calls next ends.
const ANY_BOOT: u64 = 0;

impl Catalogue {
    pub(super) fn member_mut(&mut self, id: ServerId) -> Result<&mut Member, ApiError> {
        let member = self.members.get_mut(&id).map(Arc::make_mut);
        member.ok_or_else(|| ApiError::not_found(format!("server {id} is not a member")))
    }

    /// The copies of the Raft log that must be made before another machine may be lost.
    pub fn missing_log_copies(&self) -> usize {
        let dead = self.voters.iter().filter(|voter| !self.is_alive(**voter)).count();
        let is_last_majority = self.voters.len() - dead <= self.voters.len() / 2 + 1;
        // The third of three loses its vote while it is down.
        let is_third_away = self.voters.len() < 3 && self.domains_staying(|_| true) >= 3;
        let dead = if is_last_majority { dead } else { 0 };
        self.missing_voters().max(dead).max(is_third_away.into())
    }

    pub(super) fn join(
        &mut self,
        profile: Profile,
        kernel: Option<Kernel>,
        (zone, release): (Option<String>, Release),
        free_disk_bytes: u64,
        unix_ms: u64,
    ) {
        let id = profile.id;
        if let Some(boot @ &mut ANY_BOOT) = self.retired.get_mut(&id) {
            *boot = profile.boot;
        }
        let earlier = self.members.get(&id);
        if earlier.is_some_and(|m| m.profile == profile)
            || self.retired.get(&id) == Some(&profile.boot)
        {
            return;
        }
        let draining = earlier.is_some_and(|member| member.draining);
        self.note_arrival(id);
        // The first start under the present rules must find the members as they were.
        self.note_members();
        self.retired.remove(&id);
        if self.upgraded() {
            self.displace(&profile, unix_ms);
        } else {
            self.members.retain(|_, member| member.address != profile.address);
        }
        // The version never repeats, even for a server that was forgotten in between.
        let starts = self.version;
        let member = Member {
            kernel,
            machine: profile.machine.clone(),
            zone,
            release,
            domain: profile.machine.clone(),
            profile,
            starts,
            alive: true,
            draining,
            since_unix_ms: unix_ms,
            free_disk_bytes,
            covered: false,
            replaced: false,
        };
        self.members.insert(id, Arc::new(member));
        self.name_machines();
        self.unseat(|leader| leader == id, "restarted");
        self.members_changed();
    }

    /// Servers may come back on each other's addresses, and one that lost its disk has a new id.
    fn displace(&mut self, by: &Profile, unix_ms: u64) {
        let is_new = !self.members.contains_key(&by.id);
        self.dismiss_stand_ins(by.id);
        let elders =
            Vec::from_iter(self.members.keys().copied().filter(|&it| self.is_elder(it, by.id)));
        for member in self.members.values_mut().filter(|member| member.id != by.id) {
            let same_address = member.address == by.address;
            let same_folder = (&member.profile.machine, &member.home) == (&by.machine, &by.home);
            if same_address && member.alive {
                let member = Arc::make_mut(member);
                (member.alive, member.since_unix_ms) = (false, unix_ms);
            }
            if is_new && (same_address || same_folder) || same_folder && elders.contains(&member.id)
            {
                Arc::make_mut(member).replaced = true;
            }
        }
    }

    pub(super) fn set_alive(
        &mut self,
        server: ServerId,
        boot: u64,
        alive: bool,
        unix_ms: u64,
    ) -> Result<(), ApiError> {
        let member = self.member_mut(server)?;
        if member.boot == boot && member.alive != alive {
            (member.alive, member.since_unix_ms) = (alive, unix_ms);
            (member.covered, member.replaced) = (false, member.replaced && !alive);
            self.members_changed();
        }
        Ok(())
    }

    pub(super) fn drain(
        &mut self,
        by: &Caller,
        server: ServerId,
        draining: bool,
    ) -> Result<(), ApiError> {
        by.may_administer()?;
        if draining && self.keepers().all(|member| member.id == server) {
            return Err(ApiError::conflict("no other server could take over").cure("add one first"));
        }
        let machines = |without| self.domains_staying(|it| Some(it.id) != without);
        let is_counted = self.is_alive(server) || self.rules >= super::Rules::V4;
        let is_leaving = draining && self.upgraded() && is_counted;
        if is_leaving && machines(None) == 2 && machines(Some(server)) == 1 {
            let cause = "that would leave one machine, which can save no uploads and no runs";
            return Err(ApiError::conflict(cause).cure("add a server on another machine first"));
        }
        let up = |without| self.domains_staying(|it| it.alive && Some(it.id) != without);
        if is_leaving && self.rules >= super::Rules::V4 && up(None) == 2 && up(Some(server)) == 1 {
            let cause = "that would leave one machine up, which can save no uploads and no runs";
            return Err(ApiError::conflict(cause)
                .cure("start the servers that are down first, or add one on another machine"));
        }
        self.member_mut(server)?.draining = draining;
        if draining && self.rules < super::Rules::V3 {
            self.forget(server);
        }
        self.members_changed();
        Ok(())
    }

    /// The servers that are down, if a drain waits for them to take a third copy.
    pub fn awaited_by_drains(&self) -> impl Iterator<Item = &Arc<Member>> {
        let wanted = self.domains_staying(|_| true).min(ripplecast_store::COPIES);
        let waits =
            self.domains_up() < wanted && self.members.values().any(|it| it.alive && it.draining);
        self.members.values().filter(move |it| waits && !it.alive && !it.draining)
    }

    fn domains_staying(&self, counts: impl Fn(&Member) -> bool) -> usize {
        let staying = self.members.values().filter(|it| !it.draining && counts(it));
        staying.map(|member| &member.domain).collect::<BTreeSet<_>>().len()
    }

    pub(super) fn retire(&mut self, server: ServerId) -> Result<(), ApiError> {
        let Some(member) = self.members.get(&server) else { return Ok(()) };
        if !member.draining {
            return Err(ApiError::conflict(format!("server {server} is not draining")));
        }
        if self.voters.contains(&server) || self.jobs_going().any(|job| job.leader == Some(server))
        {
            return Err(ApiError::unavailable(format!(
                "server {server} still votes or leads a job"
            )));
        }
        self.retired.insert(server, member.boot);
        self.note_leaving(server, true);
        self.members.remove(&server);
        self.members_changed();
        Ok(())
    }

    pub(super) fn forget(&mut self, server: ServerId) {
        let may_go = |member: &Arc<Member>| member.covered || !member.alive && !self.upgraded();
        if self.members.get(&server).is_some_and(may_go) {
            self.members.remove(&server);
            self.members_changed();
        }
    }

    pub(super) fn cover(&mut self, members_version: u64) {
        if members_version == self.members_version
            && (self.end_doubt() | self.needed().next().is_some())
        {
            let down = self.members.values_mut().filter(|member| !member.alive);
            down.for_each(|member| Arc::make_mut(member).covered = true);
            self.members_changed();
        }
    }

    /// Whether it may lack chunks that were acknowledged. Only its seal can tell.
    pub fn may_have_lost_chunks(&self, trace: &Trace) -> bool {
        trace.is_open() && Owner::Trace(trace.id.0).number() <= self.additions.v8.last_trace_at_loss
    }

    pub(super) fn declare_lost(&mut self, by: &Caller, server: ServerId) -> Result<(), ApiError> {
        by.may_administer()?;
        if self.is_alive(server) {
            return Err(ApiError::conflict(format!("server {server} is up")).cure(format!(
                "`ripplecast cluster drain {server}` removes it and loses nothing"
            )));
        }
        if self.rules >= super::Rules::V8
            && self.needed().any(|member| member.id == server)
            && !self.can_cover(&[])
        {
            let last = Owner::Trace(self.last_trace.0).number();
            Arc::make_mut(&mut self.additions).v8.last_trace_at_loss = last;
        }
        self.note_leaving(server, false);
        self.forget_mount(server);
        if self.members.remove(&server).is_some() {
            if self.rules >= super::Rules::V4 && self.domains_staying(|_| true) < 2 {
                // Those drains could never end, and would keep the cluster from saving anything.
                let drained = self.members.values_mut().filter(|it| it.draining && it.alive);
                drained.for_each(|member| Arc::make_mut(member).draining = false);
            }
            self.members_changed();
        }
        Ok(())
    }

    pub(super) fn members_changed(&mut self) {
        self.members_version = self.version;
        if self.rules >= super::Rules::V3 {
            let drained =
                self.members.values().filter(|it| it.covered && it.draining && !it.replaced);
            self.retired.extend(drained.map(|member| (member.id, ANY_BOOT)));
        }
        if self.upgraded() {
            self.members.retain(|_, it| !(it.covered && (it.replaced || it.draining)));
        } else if self.members.values().any(|member| !member.alive) {
            let place = |member: &Member| (member.machine.clone(), member.home.clone());
            let taken: BTreeSet<_> =
                self.members.values().filter(|m| m.alive).map(|m| place(m)).collect();
            self.members.retain(|_, member| member.alive || !taken.contains(&place(member)));
        }
        self.name_domains();
        self.note_members();
        let leaders = self.jobs_going().filter_map(|job| job.leader);
        let down: Vec<ServerId> = leaders.filter(|&leader| !self.is_alive(leader)).collect();
        self.unseat(|leader| down.contains(&leader), "went down");
        self.follow_releases();
        let leaders = self.jobs_going().filter_map(|job| job.leader);
        let idle: Vec<ServerId> = leaders.filter(|&leader| !self.is_at_work(leader)).collect();
        self.unseat(|leader| idle.contains(&leader), "left the work to another release");
    }

    fn unseat(&mut self, is_gone: impl Fn(ServerId) -> bool, how: &str) {
        for job in Vec::from_iter(self.jobs_going().cloned()) {
            if let Some(leader) = job.leader.filter(|&leader| is_gone(leader)) {
                let job = Arc::make_mut(&mut self.jobs[&job.id]);
                (job.leader, job.setback) =
                    (None, Some(format!("its leader, server {leader}, {how}")));
            }
        }
    }
}
