//! Keeps a copy of a data folder from taking the place of the server that it was copied from.
//!
//! Both have one id, so every server checks each start of a peer before it lets that in. A start is
//! let in once the last is known to be over. Silence does not show that: the server may be paused.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use ripplecast_common::ApiError;
use ripplecast_net::{Gate, NetError};
use ripplecast_store::disk::Disk;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::control::Node;
use crate::identity::Contact;
use crate::raft::{History, logged_catalogue};
use crate::records::{self, RecordFile};
use crate::{Catalogue, Control, Ended, Founding};

const FILE: &str = "starts";
/// How many of a server's starts a peer's catalogue may lag behind.
const REMEMBERED: usize = 8;
pub(crate) const KNOCK_TIMEOUT: Duration = Duration::from_secs(1);
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

/// What a folder remembers of the processes that have run on it, each by its `boot`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Starts {
    server: ServerId,
    /// Those that joined the cluster, latest first. Earlier releases noted none.
    joined: Vec<u64>,
    /// Those since, which may have.
    tried: Vec<u64>,
    /// The last that joined, if it was then stopped in order.
    stopped: Option<u64>,
    /// The folder's mark and the server's place, when it last joined.
    was: Option<(u64, u32)>,
}

impl Starts {
    pub fn load(disk: &dyn Disk, server: ServerId) -> io::Result<Self> {
        let record = records::read(disk, FILE)?.and_then(|it| it.records.into_iter().next());
        let starts = record.map(|record| records::decode::<Self>(&record)).transpose()?;
        Ok(starts.filter(|it| it.server == server).unwrap_or(Self { server, ..Self::default() }))
    }

    /// Earlier releases noted none.
    pub fn has_noted_a_join(&self) -> bool {
        self.was.is_some()
    }

    fn lacks(&self, boot: u64) -> bool {
        !self.joined.contains(&boot) && !self.tried.contains(&boot)
    }
}

/// What a process says of itself.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Card {
    pub contact: Contact,
    pub boot: u64,
    /// The cluster that it has been a member of.
    pub member_of: Option<ServerId>,
    folder_mark: u64,
    /// As the process found them.
    starts: Starts,
    pub log: Option<History>,
}

impl Card {
    /// Whether its folder is another than the one that last joined. None if that was not noted.
    fn is_copy(&self) -> Option<bool> {
        self.starts.was.map(|(mark, _)| mark != self.folder_mark)
    }

    /// Whether it is in another place than its server's last start, and was copied before that.
    fn is_old(&self, catalogue: &Catalogue, last: &Contact, last_boot: Option<u64>) -> bool {
        let is_upgrading = self.starts.joined.is_empty() && catalogue.predates_upgrade(last.id);
        last.place != self.contact.place
            && !is_upgrading
            && last_boot.is_some_and(|boot| self.starts.lacks(boot))
    }

    /// Refuses a folder that has missed a start in a log, which may itself be of any age.
    fn check_against(&self, logged: &Catalogue) -> Result<(), NetError> {
        let Some(last) = logged.members.get(&self.contact.id) else { return Ok(()) };
        // No folder lists a start under an earlier release.
        if logged.predates_upgrade(last.id)
            || !self.is_old(logged, &last.contact(), Some(last.boot))
            || is_one_of_two(logged, last.id)
        {
            Ok(())
        } else if self.starts.joined.len() < REMEMBERED {
            Err(NetError::Twin(last.address.clone()))
        } else {
            // The log may be older than all that the folder remembers.
            Err(NetError::NotReady)
        }
    }
}

/// Without one of two voters, no operator could have the cluster forget it.
fn is_one_of_two(catalogue: &Catalogue, server: ServerId) -> bool {
    catalogue.voters.len() == 2 && catalogue.voters.contains(&server)
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Stage {
    Trying,
    Joined,
    Stopped,
}

impl Gate for Node {
    fn card(&self) -> Bytes {
        records::encode(&self.own_card()).into()
    }

    fn admit(self: Arc<Self>, card: Bytes) -> BoxFuture<'static, Result<(), NetError>> {
        Box::pin(async move {
            let card = records::decode(&card).map_err(|it| NetError::Malformed(it.to_string()))?;
            self.check_start(&card, self.replica.is_current()).await?;
            if card.member_of == self.cluster() {
                self.check_history(&card.contact, card.log.as_ref())?;
            }
            self.check_own_log(&card).await
        })
    }
}

impl Node {
    pub fn own_card(&self) -> Card {
        let is_member = self.was_member || self.replica.is_current();
        Card {
            contact: self.contact.clone(),
            boot: self.settings.profile.boot,
            member_of: self.cluster().filter(|_| is_member),
            folder_mark: self.settings.folder_mark,
            starts: self.starts.clone(),
            log: self.history(),
        }
    }

    /// Refuses a process that would displace another. With `is_current`, the catalogue is believed.
    pub async fn check_start(&self, card: &Card, is_current: bool) -> Result<(), NetError> {
        let (id, boot) = (card.contact.id, card.boot);
        if id == self.contact.id && boot != self.settings.profile.boot {
            // Until it has joined, this one may be the copy.
            let twin = NetError::Twin(self.contact.address.clone());
            return Err(if self.replica.is_current() { twin } else { NetError::NotReady });
        }
        self.check_provenance(card).await?;
        let member = self.replica.get().members.get(&id).cloned();
        let last_boot = member.as_ref().filter(|_| is_current).map(|member| member.boot);
        let voter = {
            let known = self.known.lock();
            if id == self.contact.id
                || [last_boot, known.admitted.get(&id).copied()].contains(&Some(boot))
            {
                return Ok(());
            }
            known.identity.voters.iter().find(|voter| voter.id == id && !is_current).cloned()
        };
        let Some(last) = voter.or(member.map(|member| member.contact())) else { return Ok(()) };
        if !is_current && last.place != card.contact.place && !self.is_moving() {
            self.check_against_log(card).await?;
        }
        if last != card.contact && !self.follows(card, &last, last_boot).await {
            return Err(NetError::Twin(last.address));
        }
        self.known.lock().admitted.insert(id, boot);
        Ok(())
    }

    /// Until a server has caught up, only its log knows of the starts that a copy has missed.
    async fn check_against_log(&self, card: &Card) -> Result<(), NetError> {
        if self.starts.was.is_none() && card.starts.was.is_none() {
            // Both are being upgraded.
            return Ok(());
        }
        card.check_against(&logged_catalogue(&self.log).await)
    }

    /// Whether a start in another place, or at another address, is a move.
    async fn follows(&self, card: &Card, last: &Contact, last_boot: Option<u64>) -> bool {
        let is_elsewhere = last.place != card.contact.place;
        let catalogue = self.replica.get();
        let is_old = card.is_old(&catalogue, last, last_boot);
        if is_old && !is_one_of_two(&catalogue, last.id) {
            return false;
        }
        match timeout(KNOCK_TIMEOUT, self.net.knock(last.id, &last.address)).await {
            Ok(Ok(there)) => records::decode::<Card>(&there).is_ok_and(|it| it.boot == card.boot),
            Ok(Err(NetError::Refused(_) | NetError::Replaced(_) | NetError::Denied(_))) => true,
            _ if is_old => false,
            _ => {
                let stopped = card.starts.stopped;
                let was_stopped =
                    stopped.is_some() && last_boot.is_none_or(|it| stopped == Some(it));
                // Earlier releases noted no stop, and a server that still runs one is out anyway.
                let is_upgraded = card.starts.was.is_none()
                    && match last_boot {
                        Some(_) => catalogue.predates_upgrade(last.id),
                        None => self.starts.was.is_none(),
                    };
                // A folder has one server at a time. And a whole cluster may be restored elsewhere.
                was_stopped
                    || is_upgraded
                    || !card.is_copy().unwrap_or(is_elsewhere)
                    || self.is_moving()
            }
        }
    }

    /// Whether this server has itself been moved or copied, and has not joined since.
    pub fn is_moving(&self) -> bool {
        let Contact { id, place, .. } = self.contact;
        let has_moved = match self.starts.was {
            Some(was) => was != (self.settings.folder_mark, place),
            None => {
                self.known.lock().identity.voters.iter().any(|it| it.id == id && it.place != place)
            }
        };
        has_moved && !self.replica.is_current()
    }

    /// Whether this start is in a copy of the folder that last joined, and has not joined yet.
    pub fn is_in_a_copy(&self) -> bool {
        self.own_card().is_copy() == Some(true) && !self.replica.is_current()
    }

    /// Ends this server or drops its log, if that is what a peer's refusal comes to.
    pub fn note_refusal(&self, error: &NetError) {
        if *error == NetError::Outdated {
            self.give_up_later_log();
        }
        let NetError::Twin(address) = error else { return };
        let id = self.contact.id;
        let error = ApiError::conflict(format!(
            "this folder is a copy of server {id}, which its cluster knows at {address}, and which \
             may still run or has run since"
        ));
        self.ended.send_replace(Some(Ended::Failed(error.cure(format!(
            "try a copy where it cannot reach that cluster; or, to let it take that server's place, \
             stop that one and run `ripplecast cluster forget {id}`, after `serve --take-over` on \
             a survivor if no majority is left"
        )))));
    }

    /// Notes how far this start has come. If that fails, a later move may need an operator's word.
    pub async fn note_start(&self, stage: Stage) {
        // A server that never has peers only needs to know its folder from a copy.
        let is_new_folder = stage == Stage::Joined && self.own_card().is_copy() != Some(false);
        if self.settings.founding == Founding::Alone && !is_new_folder {
            return;
        }
        let (mut starts, boot) = (self.starts.clone(), self.settings.profile.boot);
        let list = if stage == Stage::Trying { &mut starts.tried } else { &mut starts.joined };
        list.insert(0, boot);
        list.truncate(REMEMBERED);
        if stage != Stage::Trying {
            starts.tried.clear();
            starts.stopped = Some(boot).filter(|_| stage == Stage::Stopped);
            starts.was = Some((self.settings.folder_mark, self.contact.place));
        }
        let write =
            move |disk: &dyn Disk| RecordFile::replace(disk, FILE, &records::encode(&starts));
        if let Ok(Err(error)) = timeout(WRITE_TIMEOUT, self.write(write)).await {
            tracing::warn!(%error, "cannot note this start in the data folder");
        }
    }
}

impl Control {
    /// Notes, after [`Self::stop`], that a copy of the folder may take this server's place.
    pub async fn note_stop(&self) {
        if self.0.replica.is_current() {
            self.0.note_start(Stage::Stopped).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, Command, Profile};

    #[test]
    fn only_a_logged_start_under_this_release_shows_that_a_folder_is_old() {
        let join = |boot| {
            let profile = Profile { id: ServerId(1), boot, ..Profile::default() };
            Change { unix_ms: 0, command: Command::Join { profile, free_disk_bytes: 0 } }
        };
        let mut logged = Catalogue::default();
        logged.replay(&records::encode(&(join(1), 3u8))).unwrap().unwrap();
        let mut contact = logged.members[&ServerId(1)].contact();
        contact.place ^= 1;
        let [unused, old, latest] = [vec![], vec![2], vec![3, 2]].map(|joined| Card {
            contact: contact.clone(),
            boot: 4,
            member_of: None,
            folder_mark: 0,
            starts: Starts { joined, ..Starts::default() },
            log: None,
        });
        let admits =
            |logged: &_| [&unused, &old, &latest].map(|it| it.check_against(logged).is_ok());
        assert_eq!(admits(&logged), [true; 3]);
        logged.apply(&join(3)).unwrap();
        assert_eq!(admits(&logged), [false, false, true]);
    }
}
