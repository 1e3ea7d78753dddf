//! A cluster whose servers are upgraded one by one.
//!
//! All of them vote and store. Builds, runs and questions are left to those of the *working release*,
//! so no result mixes two models, and no release needs another's engine. A newer one takes the work
//! over once it has more servers. The protocol goes up once every member speaks the new one.

use std::sync::Arc;

use ripplecast_common::ApiError;
use ripplecast_net::Release;
use ripplecast_trace::ServerId;

use super::{Catalogue, Member, Rules};

impl Catalogue {
    /// The members that take new data, in the order of their ids.
    pub fn keepers(&self) -> impl Iterator<Item = &Arc<Member>> + Clone {
        self.members.values().filter(|member| member.alive && !member.draining)
    }

    /// Those of them that take new work.
    pub fn workers(&self) -> impl Iterator<Item = &Arc<Member>> + Clone {
        self.keepers().filter(|member| member.release == self.working_release)
    }

    /// Whether a server is up and has the working release. It may be draining.
    pub fn is_at_work(&self, server: ServerId) -> bool {
        self.members.get(&server).is_some_and(|it| it.alive && it.release == self.working_release)
    }

    /// Whether marking this server down would hand the work to a newer release, from which there is no way back.
    pub(crate) fn is_last_of_its_release(&self, server: ServerId) -> bool {
        self.workers().map(|it| it.id).eq([server])
            && self.members.values().any(|it| it.release > self.working_release)
    }

    /// The latest rules that every member knows, under which new changes are made.
    pub(super) fn agreed_rules(&self) -> Rules {
        match self.protocol {
            ..=5 => Rules::V5,
            6 => Rules::V6,
            7 => Rules::V7,
            8.. => Rules::V8,
        }
    }

    pub(super) fn check_release(&self, release: Release) -> Result<(), ApiError> {
        if release.protocol >= self.protocol {
            return Ok(());
        }
        let cause =
            format!("the cluster has been upgraded, and takes no more servers of {release}");
        Err(ApiError::conflict(cause).cure(format!("start this one with {}", self.working_release)))
    }

    pub(super) fn follow_releases(&mut self) {
        let releases = self.members.values().map(|member| member.release);
        self.protocol =
            releases.clone().map(|it| it.protocol).min().unwrap_or(0).max(self.protocol);
        let (working, Some(newest)) = (self.working_release, releases.max()) else { return };
        // One that is down still counts, since there is no way back. Release 0.5.0 left it out once it was covered.
        let is_leaving =
            |it: &Member| it.draining || it.covered && (it.replaced || self.rules < Rules::V6);
        let staying = self.members.values().filter(|it| !is_leaving(it));
        let count = |release| staying.clone().filter(|it| it.release == release).count();
        let is_gone = self.workers().next().is_none() || !newest.can_meet(working, 0);
        // The work goes back only as a last resort, since an older release may not read what a newer made.
        if newest < working || count(newest) > count(working) || is_gone {
            self.working_release = newest;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Caller, Change, Command, Entrant, Profile};

    fn apply(catalogue: &mut Catalogue, command: Command) -> Result<(), ApiError> {
        catalogue.apply(&Change { unix_ms: 0, command }).map(drop)
    }

    fn start(catalogue: &mut Catalogue, id: u64, release: Release) -> Result<(), ApiError> {
        let (name, boot) = (|| id.to_string(), catalogue.version);
        let (id, address, machine) = (ServerId(id), name(), name());
        let profile = Profile { id, boot, address, machine, ..Profile::default() };
        apply(catalogue, Command::Enter(Entrant { profile, release, ..Entrant::default() }))
    }

    #[test]
    fn half_of_the_servers_do_not_take_the_work_while_another_is_down() {
        let (mut catalogue, old) = (Catalogue::default(), Release::this());
        (1..=4).for_each(|id| start(&mut catalogue, id, old).unwrap());
        (1..=2).for_each(|id| start(&mut catalogue, id, old.later(1)).unwrap());
        let down = Arc::make_mut(catalogue.members.get_mut(&ServerId(4)).unwrap());
        (down.alive, down.covered) = (false, true);
        catalogue.follow_releases();
        assert_eq!(catalogue.working_release, old);
    }

    #[test]
    fn a_recovery_leaves_the_work_with_most_servers_whichever_of_them_is_first() {
        let (mut catalogue, old) = (Catalogue::default(), Release::this());
        (1..=3).for_each(|id| start(&mut catalogue, id, old).unwrap());
        start(&mut catalogue, 1, old.later(1)).unwrap();
        for (count, working) in [(3, old), (1, old.later(1))] {
            let founder = |it: &Arc<Member>| {
                let profile = Profile { boot: u64::MAX, ..it.profile.clone() };
                Entrant { profile, release: it.release, ..Entrant::default() }
            };
            let founders = catalogue.members.values().take(count).map(founder).collect();
            let (token_salt, keeps_tokens, unix_ms, roll) = Default::default();
            let founding =
                super::super::Founding { founders, token_salt, keeps_tokens, unix_ms, roll };
            let mut recovered = catalogue.clone();
            recovered.refound(founding).unwrap();
            assert_eq!(recovered.working_release, working);
        }
    }

    /// See journal/bugs/half-upgraded-cannot-go-back.md.
    #[test]
    #[should_panic(expected = "half of the servers have taken the work")]
    fn half_of_the_servers_do_not_take_the_work_from_0_5_0_while_another_is_down() {
        let mut catalogue = Catalogue::default();
        let old = Release { number: [0, 5, 0], oldest_protocol: 5, protocol: 5 };
        let enter = |id: u64, release: Release| {
            let (address, machine) = (id.to_string(), id.to_string());
            let (id, boot) = (ServerId(id), release.protocol.into());
            let profile = Profile { id, boot, address, machine, ..Profile::default() };
            Command::Enter(Entrant { profile, release, ..Entrant::default() })
        };
        let mut commit = |command| {
            catalogue.apply_as_agreed(&Change { unix_ms: 0, command }).unwrap();
            (catalogue.members_version, catalogue.working_release)
        };
        (1..=4).for_each(|id| _ = commit(enter(id, old)));
        (1..=2).for_each(|id| _ = commit(enter(id, Release::this())));
        let (members_version, working) =
            commit(Command::SetAlive { server: ServerId(4), boot: 5, alive: false });
        assert_eq!(working, old);
        let (_, working) = commit(Command::Cover { members_version });
        assert_eq!(working, old, "half of the servers have taken the work");
    }

    #[test]
    fn the_work_moves_with_the_majority_and_the_protocol_with_the_last_server() {
        let (mut catalogue, old, new) =
            (Catalogue::default(), Release::this(), Release::this().later(1));
        (1..=5).for_each(|id| start(&mut catalogue, id, old).unwrap());
        let (by, (header, seal, stored_bytes, needs)) = (Caller::admin, Default::default());
        apply(&mut catalogue, Command::CreateTrace { by: by(), name: "t".into(), header }).unwrap();
        let trace = catalogue.trace_named("t").unwrap().id;
        apply(&mut catalogue, Command::SealTrace { by: by(), trace, seal, stored_bytes, needs })
            .unwrap();

        let steps = [(1, new, old, 4), (1, old, old, 5), (1, new, old, 4), (2, new, old, 3)];
        let later_steps = [(3, new, new, 3), (3, old, new, 2), (3, new, new, 3), (4, new, new, 4)];
        for (id, release, working, workers) in steps.into_iter().chain(later_steps) {
            start(&mut catalogue, id, release).unwrap();
            assert_eq!(
                (catalogue.working_release, catalogue.workers().count()),
                (working, workers)
            );
            assert!(catalogue.jobs.values().all(|job| catalogue.is_at_work(job.leader.unwrap())));
            assert_eq!((catalogue.protocol, catalogue.keepers().count()), (old.protocol, 5));
        }
        start(&mut catalogue, 5, new).unwrap();
        assert_eq!(catalogue.protocol, new.protocol);
        assert!(start(&mut catalogue, 5, old).is_err());
    }
}
