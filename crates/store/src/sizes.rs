//! How large an upload is, when no seal says so.

use std::collections::BTreeMap;

use ripplecast_net::Request;
use serde::{Deserialize, Serialize};

use crate::record::{Group, Key};
use crate::spread::Spread;
use crate::store::ASK_TIMEOUT;
use crate::{GROUP_RANKS, Owner, Store, StoreError};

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
            let mut bytes = 0;
            self.0.packs.for_each_entry(group, |entry| {
                if matches!(entry.id.key, Key::Chunk { .. }) {
                    bytes += u64::from(entry.bytes);
                }
            });
            (group, bytes)
        })
    }

    /// The bytes of one copy of the chunks of each upload, which comes with its number of ranks.
    ///
    /// An acknowledged chunk may be on only two of its holders, so it fails if two of those that are up do not answer.
    pub async fn chunk_bytes(
        &self,
        uploads: BTreeMap<Owner, u32>,
    ) -> Result<BTreeMap<Owner, u64>, StoreError> {
        let (layout, request) = (self.layout(), Measure(uploads.keys().copied().collect()));
        let replies = self.ask_all(layout.live(), &request, ASK_TIMEOUT).await;
        let silent =
            Vec::from_iter(replies.iter().filter(|reply| reply.1.is_err()).map(|reply| reply.0));
        let is_hidden =
            |group| layout.holders(group).iter().filter(|id| silent.contains(id)).count() > 1;
        let groups = |(owner, ranks): (Owner, u32)| {
            (0..ranks.div_ceil(GROUP_RANKS)).map(move |number| Group { owner, number })
        };
        if silent.len() > 1 && uploads.into_iter().flat_map(groups).any(is_hidden) {
            return Err(StoreError::Unavailable(
                "open traces cannot be measured, since their servers do not answer".into(),
            ));
        }
        let (mut groups, mut sums) = (BTreeMap::new(), BTreeMap::new());
        for (group, bytes) in replies.into_iter().flat_map(|it| it.1).flatten() {
            let most = groups.entry(group).or_insert(0);
            *most = bytes.max(*most);
        }
        groups
            .into_iter()
            .for_each(|(group, bytes)| *sums.entry(group.owner).or_insert(0) += bytes);
        Ok(sums)
    }
}
