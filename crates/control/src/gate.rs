//! Decides which process may speak for a server of this cluster.
//!
//! A connection to a server's id opens only within one cluster id and one history, and for one start
//! of each server. Anyone else with the secret can only introduce itself, by address.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use ripplecast_common::ApiError;
use ripplecast_net::{Gate, NetError};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::identity::{ClusterId, Contact, FolderOrigin};
use crate::node::Node;
use crate::raft::History;
use crate::{Ended, records};

const KNOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// What a process says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Card {
    pub contact: Contact,
    pub boot: u64,
    /// A hash of its name.
    pub name: u32,
    pub cluster: Option<ClusterId>,
    pub folder_origin: FolderOrigin,
    /// The catalogue's version once this start had joined.
    pub joined_at: Option<u64>,
}

impl Card {
    /// Whether the two take part in one cluster.
    pub fn is_peer_of(&self, other: &Self) -> bool {
        let takes_part =
            |it: &Self| matches!(it.folder_origin, FolderOrigin::Own | FolderOrigin::Copied);
        self.cluster == other.cluster && takes_part(self) && takes_part(other)
    }
}

fn read(card: &[u8]) -> Result<(Card, Option<History>), NetError> {
    records::decode(card).map_err(|error| NetError::Malformed(error.to_string()))
}

impl Gate for Node {
    fn card(&self) -> Bytes {
        records::encode(&(self.own_card(), self.log.history())).into()
    }

    fn admit(self: Arc<Self>, card: Bytes) -> BoxFuture<'static, Result<(), NetError>> {
        Box::pin(async move {
            self.accept(&card, &self.contact.address)?;
            self.check_start(&read(&card)?.0).await
        })
    }

    fn accept(&self, card: &Bytes, address: &str) -> Result<(), NetError> {
        let (card, history) = read(card)?;
        if !card.is_peer_of(&self.own_card()) {
            return Err(NetError::Replaced(address.to_owned()));
        }
        match history.is_some_and(|it| self.log.has_parted_from(&it)) {
            true => Err(NetError::Parted(address.to_owned())),
            false => Ok(()),
        }
    }
}

impl Node {
    pub fn own_card(&self) -> Card {
        let name = &self.settings.profile.home;
        let known = self.known.lock();
        Card {
            contact: self.contact.clone(),
            boot: self.settings.profile.boot,
            name: crc32c::crc32c(name.as_bytes()),
            cluster: known.identity.cluster,
            // A start whose folder has got a new id is about to end, and must not enter under the old one.
            folder_origin: match known.identity.id == self.contact.id {
                true => known.identity.folder_origin(name),
                false => FolderOrigin::Renamed,
            },
            joined_at: known.joined_at,
        }
    }

    /// Lets a peer's start in and notes its address, unless another start has a better right to its id.
    pub async fn check_start(&self, card: &Card) -> Result<(), NetError> {
        self.check_start_knowing(card, self.replica.is_current()).await
    }

    /// With `is_current`, the catalogue is believed.
    pub async fn check_start_knowing(&self, card: &Card, is_current: bool) -> Result<(), NetError> {
        let Contact { id, address, .. } = &card.contact;
        // Neither of two starts can tell which has the right. The others decide.
        if *id == self.contact.id && card.boot != self.settings.profile.boot {
            return Err(NetError::NotReady);
        }
        let is_own = *id == self.contact.id;
        match if is_own { None } else { self.find_rival(card, is_current).await } {
            None => self.net.set_address(*id, address),
            Some(rival) if is_current => return Err(NetError::Twin(rival)),
            // Until this server has joined, it may be the one that is astray.
            Some(_) => return Err(NetError::NotReady),
        }
        Ok(())
    }

    /// The address of another start of the same server that has superseded this one, or still answers.
    async fn find_rival(&self, card: &Card, is_current: bool) -> Option<String> {
        let (Contact { id, address, .. }, catalogue) = (&card.contact, self.replica.get());
        if let Some(listed) = catalogue.members.get(id).filter(|_| is_current) {
            let is_superseded = listed.boot != card.boot
                && listed.address != *address
                && card.joined_at.is_some_and(|joined_at| joined_at < listed.starts);
            // A copy from an earlier release does not know that its id has got a name since.
            let is_misnamed =
                catalogue.is_named(listed) && crc32c::crc32c(listed.home.as_bytes()) != card.name;
            if is_superseded || is_misnamed {
                return Some(listed.address.clone());
            }
        }
        let last = self.net.address(*id).filter(|last| last != address)?;
        let there = timeout(KNOCK_TIMEOUT, self.net.knock(*id, &last)).await.ok()?.ok()?;
        let (there, _) = read(&there).ok()?;
        // Another of its calls may have been let in while this knock was out.
        let is_let_in = self.net.address(*id).as_ref() == Some(address);
        (!is_let_in && there.boot != card.boot && there.is_peer_of(card)).then_some(last)
    }

    /// Ends this server if a peer's refusal says that another start has its id.
    pub fn note_refusal(&self, error: &NetError) {
        let NetError::Twin(address) = error else { return };
        let id = self.contact.id;
        let error = ApiError::conflict(format!(
            "a copy of this folder runs as server {id} at {address}, or has run there since"
        ));
        let cure = "stop one of the two, or give this one another --name, to make it a new server";
        self.ended.send_replace(Some(Ended::Failed(error.cure(cure))));
    }
}
