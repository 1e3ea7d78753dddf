//! Reading and restoring many small owners at once, as most runs are.
//!
//! One question to all servers lists them all. An owner with anything unusual is left to be listed
//! by its pages, which settles disputes and names what is wrong.

use std::collections::BTreeSet;

use futures::stream::{self, StreamExt};
use ripplecast_net::Request;
use serde::{Deserialize, Serialize};

use super::{Bundle, Expected, GROUPS_AT_ONCE, Item, groups_of, items, sealed_ids};
use crate::inventory::{Selection, Sightings, changing};
use crate::pieces::Piece;
use crate::record::{Entry, Group};
use crate::spread::Spread;
use crate::store::BULK_TIMEOUT;
use crate::vote::groups;
use crate::{Owner, Store, StoreError};

/// So many fit into one transfer.
pub const SMALL_OWNERS: usize = 128;
pub const SMALL_OWNER_BYTES: u64 = 128 << 10;
const MOST_RECORDS: usize = 512;

/// Asks for all that a server has of these owners.
#[derive(Clone, Serialize, Deserialize)]
struct Contents(Vec<Owner>);

impl Request for Contents {
    const NAME: &'static str = "store.contents";
    /// Its epoch, and each owner's entries, unless they are too many.
    type Reply = (u64, Vec<Option<Vec<(Entry, bool)>>>);
}

impl Spread for Contents {
    const PROXIED: &'static str = "store.contents.proxied";
}

impl Store {
    pub(crate) fn serve_contents(&self) {
        self.serve_proxy::<Contents>();
        self.handle(|store, Contents(owners)| async move {
            let lists = stream::iter(owners).map(|owner| store.contents(owner));
            let lists = lists.buffered(GROUPS_AT_ONCE).collect().await;
            (store.layout().epoch, lists)
        });
    }

    async fn contents(&self, owner: Owner) -> Option<Vec<(Entry, bool)>> {
        let tallies = self.0.packs.tallies(owner);
        if tallies.iter().map(|tally| tally.records as usize).sum::<usize>() > MOST_RECORDS {
            return None;
        }
        self.load(owner).await;
        let groups = tallies.iter().map(|tally| Group { owner, number: tally.number });
        Some(groups.flat_map(|group| self.0.packs.list(group, &None.into())).collect())
    }

    /// All the records of each owner, if it is small and sealed, and has one page.
    pub async fn read_small(
        &self,
        owners: &[(Owner, Expected)],
    ) -> Result<Vec<Option<Bundle>>, StoreError> {
        let (layout, request) = (self.layout(), Contents(owners.iter().map(|it| it.0).collect()));
        let mut all = Vec::from_iter(owners.iter().map(|_| Some(Sightings::default())));
        for (server, reply) in self.ask_all(layout.live(), &request, BULK_TIMEOUT).await {
            let (epoch, lists) = reply?;
            if epoch != layout.epoch {
                return Err(changing());
            }
            for (seen, list) in all.iter_mut().zip(lists) {
                match seen.as_mut().zip(list) {
                    Some((seen, entries)) => seen.add(server, entries),
                    None => *seen = None,
                }
            }
        }
        let _admission = self.admit(2 * owners.len() as u64 * SMALL_OWNER_BYTES).await?;
        let reads = owners
            .iter()
            .zip(all)
            .map(|((owner, expected), seen)| self.read_whole(*owner, expected, seen));
        Ok(stream::iter(Vec::from_iter(reads)).buffered(GROUPS_AT_ONCE).collect().await)
    }

    async fn read_whole(
        &self,
        owner: Owner,
        expected: &Expected,
        seen: Option<Sightings>,
    ) -> Option<Bundle> {
        let seen = seen.filter(|seen| !expected.is_open && seen.0.len() <= MOST_RECORDS)?;
        let mut ids = self.blob_ids(owner, expected).await.ok()?;
        let page = Piece::all(owner, u32::MAX, &Vec::from_iter(groups_of(0).map(|it| (it, 0))));
        for piece in &page {
            ids.extend(sealed_ids(&expected.sealed, piece).await.ok()?);
        }
        let is_plain = seen.contested().is_empty() && ids.iter().all(|id| seen.0.contains_key(id));
        let mut items = items(seen);
        if !is_plain || Item::size_bytes(&items) > SMALL_OWNER_BYTES {
            return None;
        }
        items.sort_by_key(|item| item.id.group());
        Some(Bundle { bytes: self.read_bundle(owner, &items).await.ok()?, items })
    }

    /// Restores a small bundle, and says whether any of it was not saved yet.
    pub async fn restore_unless_saved(
        &self,
        owner: Owner,
        bundle: Bundle,
    ) -> Result<bool, StoreError> {
        let numbers = Vec::from_iter(groups(bundle.items.iter().map(|item| item.id)));
        let saved = BTreeSet::from_iter(self.saved(Selection::whole(owner, &numbers)).await?);
        if bundle.items.iter().all(|item| saved.contains(item)) {
            return Ok(false);
        }
        self.restore_bundle(owner, bundle).await.map(|()| true)
    }
}
