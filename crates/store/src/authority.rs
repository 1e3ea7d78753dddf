//! Lets uploads go on while two of a group's holders are away.
//!
//! A server that has held a group from the start, and has never restarted, is its *authority*: it
//! has granted every key that was acknowledged, and so can say alone that one is still free. For
//! that, an upload waits a moment for the third holder's grant too. If it does not come, the
//! catalogue strikes that server off as an authority before the upload is acknowledged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use ripplecast_trace::ServerId;
use tokio::time::{Instant, timeout, timeout_at};

use crate::claims::Grants;
use crate::inventory::changing;
use crate::layout::Layout;
use crate::record::Group;
use crate::store::ASK_TIMEOUT;
use crate::{Moment, Owner, Store, StoreError};

const GRANT_TIMEOUT: Duration = Duration::from_millis(250);

type Strike =
    dyn Fn(ServerId, Owner) -> BoxFuture<'static, Result<Moment, StoreError>> + Send + Sync;

#[derive(Default)]
pub(crate) struct Strikes {
    commit: OnceLock<Box<Strike>>,
    /// A layout has them only from the next epoch on.
    known: Mutex<BTreeMap<ServerId, Moment>>,
}

impl Store {
    /// Says, once, how to commit that a server has missed an upload. That gives the last trace which
    /// it holds for, and an epoch after which every membership has it.
    pub fn strike_with(
        &self,
        commit: impl Fn(ServerId, Owner) -> BoxFuture<'static, Result<Moment, StoreError>>
        + Send
        + Sync
        + 'static,
    ) {
        self.0.strikes.commit.get_or_init(|| Box::new(commit));
    }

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
            let known = self.0.strikes.known.lock().get(&server).copied();
            let struck = match known.filter(|moment| moment.concerns(owner)) {
                Some(moment) => moment,
                None if matches!(timeout_at(deadline, grant).await, Ok(Ok(true))) => continue,
                None => self.0.strikes.commit.get().ok_or_else(changing)?(server, owner).await?,
            };
            self.0.strikes.known.lock().insert(server, struck);
            // A term that began before the strike may have taken its word.
            timeout(ASK_TIMEOUT, self.reach(struck.epoch)).await.map_err(|_| changing())?;
            self.check_terms(owner, numbers, layout.epoch).await?;
        }
        Ok(())
    }
}
