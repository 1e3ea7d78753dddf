//! How many chunks of a [prefix](crate::prefix) the servers have.
//!
//! The [stock](crate::stock) has all chunks of an open trace, so later ones could stand in for those
//! that a prefix has lost. Here each server holds its groups against the prefix's manifests.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, StreamExt};
use ripplecast_net::Request;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::listing::Listing;
use crate::read::Wanted;
use crate::record::{Entry, Group, Id, Key};
use crate::spread::Spread;
use crate::{Owner, Seal, SealedTrace, Store, StoreError};

const GROUPS_AT_ONCE: usize = 64;
/// For the manifests, which may be on servers that are down.
const READ_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Clone, Serialize, Deserialize)]
struct CountPrefix(Owner, Seal);

impl Request for CountPrefix {
    const NAME: &'static str = "store.count_prefix";
    const CANCELLABLE: bool = true;
    /// For each group that it has, the chunks, unless it cannot tell.
    type Reply = Vec<(u32, Option<u64>)>;
}

impl Spread for CountPrefix {
    const PROXIED: &'static str = "store.count_prefix.proxied";
}

#[derive(Clone, Serialize, Deserialize)]
struct CountDamage;

impl Request for CountDamage {
    const NAME: &'static str = "store.count_damage";
    type Reply = u64;
}

impl Spread for CountDamage {
    const PROXIED: &'static str = "store.count_damage.proxied";
}

impl Store {
    /// How many damaged copies this server has found since it started, and how often it has given packs up.
    pub fn damage(&self) -> u64 {
        self.0.packs.damaged_records() + self.0.doubt.lock().write_offs
    }

    /// The same of all live servers, if all answer.
    pub async fn count_damage(&self) -> Option<u64> {
        let replies = self.ask_all(self.layout().live(), &CountDamage, READ_TIMEOUT).await;
        replies.into_iter().map(|(_, reply)| reply.ok()).sum()
    }

    pub(crate) fn serve_prefix_counts(&self) {
        self.serve_proxy::<CountDamage>();
        self.handle(|store, CountDamage| async move { store.damage() });
        self.serve_proxy::<CountPrefix>();
        self.handle(|store, CountPrefix(owner, seal)| async move {
            let mut groups = store.0.packs.tallies(owner);
            groups.retain(|tally| tally.chunks > 0);
            if groups.is_empty() {
                return Vec::new();
            }
            let (store, deadline) = (&store, Instant::now() + READ_TIMEOUT);
            let open = async {
                let root =
                    store.search_one(seal.root.owner, Id { key: Key::Blob, hash: seal.root.hash });
                root.await?.map(|root| store.open_trace_from(&seal, &root)).transpose()
            };
            let prefix = &timeout_at(deadline, open).await.ok().and_then(Result::ok);
            let count = |number| async move {
                // Only the root and a manifest lead to its chunks.
                let Some(prefix) = prefix.as_ref()? else { return Some(0) };
                timeout_at(deadline, store.count_group(prefix, number)).await.ok()?.ok()
            };
            let numbers = Vec::from_iter(groups.iter().map(|tally| tally.number));
            let counts = stream::iter(numbers.clone()).map(count).buffered(GROUPS_AT_ONCE);
            numbers.into_iter().zip(counts.collect::<Vec<_>>().await).collect()
        });
    }

    /// A read would wait for seconds before it calls a record lost. Here the next count confirms that.
    async fn search_one(&self, owner: Owner, id: Id) -> Result<Option<Bytes>, StoreError> {
        Ok(self
            .search(Wanted { owner, ids: &[id], size_bytes: 0 })
            .await?
            .and_then(|mut it| it.pop()))
    }

    async fn count_group(&self, prefix: &SealedTrace, number: u32) -> Result<u64, StoreError> {
        let Some(id) = prefix.manifest_id(number) else { return Ok(0) };
        let Some(manifest) = self.search_one(prefix.seal().root.owner, id).await? else {
            return Ok(0);
        };
        let ranks = Listing::decode(&manifest)?.prefixes;
        let ends = BTreeMap::from_iter(ranks.iter().map(|it| (it.outline.rank, it.end().chunks)));
        let is_listed = move |key: &Key| matches!(key, Key::Chunk { rank, number } if ends.get(rank).is_some_and(|end| number < end));
        let (store, group) = (self.clone(), Group { owner: prefix.owner(), number });
        let count = move || {
            let (mut count, mut last) = (0, None);
            store.0.packs.for_each_entry(group, |Entry { id: Id { key, .. }, .. }| {
                count += u64::from(is_listed(&key) && last.replace(key) != Some(key));
            });
            count
        };
        Ok(self.offload(count).await)
    }

    /// How many chunks of a prefix of `owner` the live servers have at least, and whether all could tell.
    pub async fn count_prefix(&self, owner: Owner, seal: Seal) -> (u64, bool) {
        let (mut groups, mut is_all_told) = (BTreeMap::new(), true);
        let request = CountPrefix(owner, seal);
        for (_, reply) in self.ask_all(self.layout().live(), &request, 2 * READ_TIMEOUT).await {
            is_all_told &= reply.as_ref().is_ok_and(|all| all.iter().all(|it| it.1.is_some()));
            for (number, chunks) in reply.into_iter().flatten() {
                let most = groups.entry(number).or_insert(0);
                *most = chunks.unwrap_or(0).max(*most);
            }
        }
        (groups.into_values().sum(), is_all_told)
    }
}
