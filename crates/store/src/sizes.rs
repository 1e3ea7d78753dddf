//! How large an upload is, when no seal says so.

use std::collections::BTreeMap;

use ripplecast_net::Request;
use serde::{Deserialize, Serialize};

use crate::record::{Group, Key};
use crate::spread::Spread;
use crate::store::ASK_TIMEOUT;
use crate::{Owner, Store};

#[derive(Clone, Serialize, Deserialize)]
struct Measure(Vec<Owner>);

impl Request for Measure {
    const NAME: &'static str = "store.measure";
    const CANCELLABLE: bool = true;
    /// The bytes of the chunks of each group that it has.
    type Reply = Vec<(Group, u64)>;
}

impl Spread for Measure {
    const PROXIED: &'static str = "store.measure.proxied";
    const AWAITS_SILENT: bool = false;
}

impl Store {
    pub(crate) fn serve_sizes(&self) {
        self.serve_proxy::<Measure>();
        self.handle(|store, Measure(owners)| async move {
            let own = store.clone();
            store
                .offload(move || owners.iter().flat_map(|&owner| own.measure(owner)).collect())
                .await
        });
    }

    fn measure(&self, owner: Owner) -> impl Iterator<Item = (Group, u64)> {
        self.0.packs.tallies(owner).into_iter().filter(|tally| tally.chunks > 0).map(move |tally| {
            let group = Group { owner, number: tally.number };
            let mut chunks = self.0.packs.entries(group, None);
            chunks.retain(|entry| matches!(entry.id.key, Key::Chunk { .. }));
            (group, chunks.iter().map(|entry| u64::from(entry.bytes)).sum())
        })
    }

    /// The bytes of one copy of each owner's chunks, as far as the servers that answer have them.
    pub async fn chunk_bytes(&self, owners: Vec<Owner>) -> BTreeMap<Owner, u64> {
        let replies = self.ask_all(self.layout().live(), &Measure(owners), ASK_TIMEOUT).await;
        let (mut groups, mut sums) = (BTreeMap::new(), BTreeMap::new());
        for (group, bytes) in replies.into_iter().flat_map(|it| it.1).flatten() {
            let most = groups.entry(group).or_insert(0);
            *most = bytes.max(*most);
        }
        groups
            .into_iter()
            .for_each(|(group, bytes)| *sums.entry(group.owner).or_insert(0) += bytes);
        sums
    }
}
