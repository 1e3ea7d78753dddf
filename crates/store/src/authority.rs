//! Lets uploads go on while two of a group's holders are away.
//!
//! A server that has held a group from the start, and has never restarted, is its *authority*: it
//! has granted every key that was acknowledged, and so can say alone that one is still free. For
//! that, an upload waits a moment for the third holder's grant too. If it does not come, the
//! catalogue strikes that server off as an authority before the upload is acknowledged.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use crate::claims::Grants;
use crate::layout::Layout;
use crate::record::Group;
use crate::{Lapse, Note, Owner, Store, StoreError};

const GRANT_TIMEOUT: Duration = Duration::from_millis(250);

impl Store {
    /// Returns once each authority of these groups has granted its part, or is one no longer.
    pub(crate) async fn tell_authorities(
        &self,
        layout: &Layout,
        owner: Owner,
        numbers: &BTreeSet<u32>,
        grants: Grants,
    ) -> Result<(), StoreError> {
        let authorities =
            numbers.iter().flat_map(|&number| layout.authorities(Group { owner, number }));
        let (authorities, deadline) =
            (BTreeSet::from_iter(authorities), Instant::now() + GRANT_TIMEOUT);
        for (server, grant) in grants.into_iter().filter(|it| authorities.contains(&it.0)) {
            let note = Note { lapse: Lapse::Struck, server, owner, least_epoch: 0 };
            if self.known_lapse(note).is_some()
                || !matches!(timeout_at(deadline, grant).await, Ok(Ok(true)))
            {
                self.note_lapse(note, layout, numbers).await?;
            }
        }
        Ok(())
    }
}
