//! Whether blobs are still on some server, mostly without reading them.

use std::collections::BTreeSet;

use crate::inventory::Selection;
use crate::record::{Key, Only};
use crate::vote::groups;
use crate::{BlobRef, Store, StoreError};

impl Store {
    /// Fails with [`StoreError::Lost`] if a read of one of these would, for damage that is known.
    pub async fn check_blobs(&self, blobs: &[BlobRef]) -> Result<(), StoreError> {
        for owner in BTreeSet::from_iter(blobs.iter().map(|blob| blob.owner)) {
            let mut ids = Vec::new();
            for blob in blobs.iter().filter(|blob| blob.owner == owner) {
                ids.extend(self.records_of(blob).await?);
            }
            let numbers = groups(ids.iter().copied()).into_iter();
            let groups = numbers.map(|number| (number, Only::Key(Some(Key::Blob)))).collect();
            let seen = self.list_holders(Selection { owner, groups }).await?.0;
            ids.retain(|id| seen.get(id).is_none_or(|sighting| sighting.servers.is_empty()));
            for id in ids {
                self.read_one(owner, id, crate::record::BATCH_BYTES).await?;
            }
        }
        Ok(())
    }
}
