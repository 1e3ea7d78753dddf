//! A *prefix* of an open trace: each rank's chunks up to the first that has not arrived.
//!
//! Sealing one leaves the trace open, and adds nothing to what is stored under it. The manifests go
//! under an owner of their own, and so are freed with that.

use std::sync::Arc;

use crate::record::{GROUP_RANKS, Group};
use crate::seal::SealGroup;
use crate::{Owner, RankManifest, Seal, Sealing, Store, StoreError};

impl Store {
    /// Fixes a prefix of `owner` that has all which was acknowledged before this call, but for what
    /// follows a gap. Its manifests are stored under `listed_under`.
    pub async fn seal_prefix(
        &self,
        owner: Owner,
        ranks: u32,
        listed_under: Owner,
    ) -> Result<Seal, StoreError> {
        assert_ne!(owner, listed_under, "a trace's own manifests are those of its seal");
        let sources = self.inventory(owner, (0..ranks.div_ceil(GROUP_RANKS)).collect()).await?;
        let requests = sources.into_iter().map(|(number, sources)| SealGroup {
            group: Group { owner, number },
            ranks,
            cut: Some(sources),
            listed_under,
        });
        let mut groups = Default::default();
        let waiting = self.check(requests.collect(), &mut groups).await?;
        assert_eq!(waiting, None, "a group that may be cut waits for nothing");
        self.seal_groups((owner, listed_under), ranks, &groups).await
    }

    /// What a group's holders have now. Nothing is fixed, so a later call may give more or less.
    pub(crate) async fn list_prefix(
        &self,
        group: Group,
        ranks: u32,
    ) -> Result<Vec<Arc<RankManifest>>, StoreError> {
        let mut sightings = self.list_holders(group, None).await?;
        match self.manifests(group, ranks, &mut sightings, true).await? {
            Sealing::Sealed(manifests) => Ok(manifests.into_iter().map(Arc::new).collect()),
            Sealing::Waiting(_) => unreachable!("a group that may be cut waits for nothing"),
        }
    }
}
