//! The first catalogue of a cluster, and what it remembers of its servers' names.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use ripplecast_common::ApiError;
use ripplecast_net::Release;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use super::{Catalogue, Change, Command, Kernel, Member, Profile};
use crate::identity::Contact;

const MOST_MOUNTS: usize = 8192;

/// A start of a server, as it asks to join.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entrant {
    pub profile: Profile,
    /// None if the operator has named the machine.
    pub kernel: Option<Kernel>,
    pub zone: Option<String>,
    /// Where the file system of its folder is mounted.
    pub mount: String,
    pub free_disk_bytes: u64,
    pub release: Release,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Origin {
    /// The version from which ids are bound to names. None in a catalogue of an earlier release.
    named_since: Option<u64>,
    token_salt: u64,
    /// For each place, the server that was last on a volume there, and that one's mount.
    mounts: BTreeMap<u32, (ServerId, String)>,
}

/// What a new cluster's first catalogue is made with.
pub(crate) struct Founding {
    pub founders: Vec<Entrant>,
    pub token_salt: u64,
    pub keeps_tokens: bool,
    pub unix_ms: u64,
    pub roll: u64,
}

impl Catalogue {
    /// Makes the admin's first token another than that of other clusters with the same secret.
    pub fn token_salt(&self) -> u64 {
        self.origin.token_salt
    }

    /// Whether a member's last start was under a release that binds ids to names.
    pub(crate) fn is_named(&self, member: &Member) -> bool {
        self.origin.named_since.is_some_and(|since| member.starts >= since)
    }

    /// With a place, a greeting claims an empty server there. But in the place of one that a recovery
    /// left out, that server may be the earlier cluster's, which goes on beside a trial.
    pub(crate) fn contact_to_greet(&self, member: &Member) -> Contact {
        let is_left_out =
            self.origin.named_since.is_some_and(|since| self.has_been_down_since(member, since));
        let contact = member.contact();
        if is_left_out {
            Contact { id: contact.id, ..Contact::at(contact.address) }
        } else {
            contact
        }
    }

    /// Makes this the catalogue of a new cluster, in which only the founders are up and none votes yet.
    pub(crate) fn refound(&mut self, founding: Founding) -> Result<(), ApiError> {
        let Founding { founders, token_salt, keeps_tokens, unix_ms, roll } = founding;
        self.rules = self.agreed_rules();
        if self.version > 0 {
            // Whatever the earlier cluster went on to do, nothing new is taken for it.
            self.skip_lost_history(unix_ms);
            self.skip_runs_at_random(roll);
            self.note_unknown_past();
        }
        let origin = Arc::make_mut(&mut self.origin);
        origin.named_since = Some(self.version);
        if !keeps_tokens {
            self.tokens.clear();
            origin.token_salt = token_salt;
        }
        let ids = BTreeSet::from_iter(founders.iter().map(|founder| founder.profile.id));
        self.retired.retain(|id, _| !ids.contains(id));
        self.voters.clear();
        let working_release = self.working_release;
        for member in self.members.values_mut().map(Arc::make_mut) {
            member.draining &= !ids.contains(&member.id);
            if std::mem::take(&mut member.alive) {
                member.since_unix_ms = unix_ms;
            }
        }
        self.members_changed();
        for founder in founders {
            let (server, boot) = (founder.profile.id, founder.profile.boot);
            for command in
                [Command::Enter(founder), Command::SetAlive { server, boot, alive: true }]
            {
                self.apply_as_agreed(&Change { unix_ms, command })?;
            }
        }
        // For a moment no server was up, which is no reason for another release to take the work.
        if self.members.values().any(|it| it.release == working_release) {
            self.working_release = working_release;
            self.members_changed();
        }
        Ok(())
    }

    pub(super) fn enter(&mut self, entrant: Entrant, unix_ms: u64) -> Result<(), ApiError> {
        self.check_release(entrant.release)?;
        self.note_mount(&entrant)?;
        if self.origin.named_since.is_none() {
            // Its folders may be a backup, which an earlier release gave no way to tell.
            Arc::make_mut(&mut self.origin).named_since = Some(self.version);
            self.skip_runs_at_random(entrant.profile.boot);
        }
        let Entrant { profile, kernel, zone, release, free_disk_bytes, .. } = entrant;
        self.join(profile, kernel, (zone, release), free_disk_bytes, unix_ms);
        Ok(())
    }

    /// Refuses a folder that lies beneath the volume of its name, where its data would be hidden.
    fn note_mount(&mut self, Entrant { profile, mount, .. }: &Entrant) -> Result<(), ApiError> {
        let (id, place) = (profile.id, profile.contact().place);
        let noted = self.origin.mounts.get(&place);
        if let Some((owner, volume)) = noted
            && *owner != id
            && volume != mount
            && Path::new(volume).starts_with(mount)
        {
            // One that may hold the only copy of something is let in, to hand that over.
            if self.needed().any(|member| member.id == id) {
                return Ok(());
            }
            let cause = format!(
                "server {} had its folder on a volume at {volume}, which is not mounted",
                profile.home
            );
            let cure = "mount it and start again; if it is gone for good, give another --name";
            return Err(ApiError::conflict(cause).cure(cure));
        }
        if noted.is_none_or(|(owner, volume)| (*owner, volume) != (id, mount)) {
            let mounts = &mut Arc::make_mut(&mut self.origin).mounts;
            if mounts.len() >= MOST_MOUNTS {
                mounts.retain(|_, (owner, _)| self.members.contains_key(owner));
            }
            mounts.insert(place, (id, mount.clone()));
        }
        Ok(())
    }

    /// An operator has given this server up, and its volume with it.
    pub(super) fn forget_mount(&mut self, server: ServerId) {
        Arc::make_mut(&mut self.origin).mounts.retain(|_, (owner, _)| *owner != server);
    }
}

#[test]
fn a_server_that_was_alone_under_the_last_release_is_needed_in_any_order_of_the_founders() {
    let entrant = |id: u64, boot, release| {
        let (id, address, machine) = (ServerId(id), id.to_string(), id.to_string());
        let profile = Profile { id, boot, address, machine, ..Profile::default() };
        Entrant { profile, release, ..Entrant::default() }
    };
    let founding =
        |founders| Founding { founders, token_salt: 0, keeps_tokens: true, unix_ms: 0, roll: 0 };
    for order in [[1, 2, 3], [2, 3, 1]] {
        let (mut catalogue, server) = (Catalogue::default(), ServerId(1));
        let last = Release { number: [0, 5, 0], oldest_protocol: 5, protocol: 5 };
        catalogue.refound(founding(vec![entrant(1, 1, last)])).unwrap();
        let (by, header) = (super::Caller::admin(), Default::default());
        let command = Command::CreateTrace { by, name: "t".into(), header };
        catalogue.apply_as_agreed(&Change { unix_ms: 0, command }).unwrap();
        catalogue
            .refound(founding(order.map(|id| entrant(id, 2, Release::this())).into()))
            .unwrap();
        let command = Command::SetAlive { server, boot: 2, alive: false };
        catalogue.apply_as_agreed(&Change { unix_ms: 0, command }).unwrap();
        assert!(!catalogue.can_cover(&[]), "{order:?}");
    }
}
