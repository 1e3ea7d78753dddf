//! What the catalogue must know before an upload goes on without one of its three holders.
//!
//! Servers that restart may be on old disks, though only one at a time. So they can speak for a
//! machine that is away only if all that it took was written on two others too. An upload therefore
//! waits a moment for its third copy, or else has its two keepers noted as [`Lapse::Thin`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use ripplecast_trace::ServerId;
use tokio::time::{Instant, timeout, timeout_at};

use crate::inventory::changing;
use crate::layout::Layout;
use crate::record::{Group, Record};
use crate::store::ASK_TIMEOUT;
use crate::vote::groups;
use crate::write::{Admission, Fence};
use crate::{COPIES, Moment, Owner, Store, StoreError};

/// The third copy gets this long, and as long again as the first two took.
const THIRD_COPY_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lapse {
    /// An upload went on without this server's grant. See [`crate::authority`].
    Struck,
    /// This server took an upload that only one other machine is known to have.
    Thin,
}

type Commit =
    dyn Fn(Lapse, ServerId, Owner) -> BoxFuture<'static, Result<Moment, StoreError>> + Send + Sync;

#[derive(Default)]
pub(crate) struct Lapses {
    commit: OnceLock<Box<Commit>>,
    /// A layout has them only from the next epoch on.
    known: Mutex<BTreeMap<(Lapse, ServerId), Moment>>,
}

impl Store {
    /// Says, once, how to commit a lapse. That gives the last trace which it holds for, and an epoch
    /// after which every membership has it.
    pub fn note_lapses_with(
        &self,
        commit: impl Fn(Lapse, ServerId, Owner) -> BoxFuture<'static, Result<Moment, StoreError>>
        + Send
        + Sync
        + 'static,
    ) {
        self.0.lapses.commit.get_or_init(|| Box::new(commit));
    }

    pub(crate) fn known_lapse(
        &self,
        lapse: Lapse,
        server: ServerId,
        owner: Owner,
    ) -> Option<Moment> {
        self.0.lapses.known.lock().get(&(lapse, server)).copied().filter(|it| it.concerns(owner))
    }

    /// Returns once every term of these groups after that of `layout` is bound to know of it.
    pub(crate) async fn note_lapse(
        &self,
        (lapse, server): (Lapse, ServerId),
        layout: &Layout,
        owner: Owner,
        numbers: &BTreeSet<u32>,
    ) -> Result<(), StoreError> {
        let noted = match self.known_lapse(lapse, server, owner) {
            Some(moment) => moment,
            None => self.0.lapses.commit.get().ok_or_else(changing)?(lapse, server, owner).await?,
        };
        self.0.lapses.known.lock().insert((lapse, server), noted);
        // A term that began before the note may have relied on there being none.
        timeout(ASK_TIMEOUT, self.reach(noted.epoch)).await.map_err(|_| changing())?;
        self.check_terms(owner, numbers, layout.epoch).await
    }

    pub(crate) fn are_known_thin(&self, servers: &BTreeSet<ServerId>, owner: Owner) -> bool {
        servers.iter().all(|&server| self.known_lapse(Lapse::Thin, server, owner).is_some())
    }

    pub(crate) async fn note_thin(
        &self,
        servers: BTreeSet<ServerId>,
        layout: &Layout,
        owner: Owner,
        numbers: &BTreeSet<u32>,
    ) -> Result<(), StoreError> {
        let note = |server| self.note_lapse((Lapse::Thin, server), layout, owner, numbers);
        try_join_all(servers.into_iter().map(note)).await.map(drop)
    }

    /// Saves what was chosen under `layout` on three machines, or on two that are noted. Gives those.
    pub(crate) async fn save_chosen(
        &self,
        layout: &Layout,
        owner: Owner,
        records: Vec<Record>,
        admission: Option<Admission>,
    ) -> Result<BTreeSet<ServerId>, StoreError> {
        let (numbers, begun) = (groups(records.iter().map(|it| it.id)), Instant::now());
        let fence = Fence::Terms(layout.epoch);
        let mut copies = self.replicate_under(layout, owner, records, fence, admission).await?;
        if self.0.settings.single_copy {
            return Ok(copies.keepers);
        }
        let holders = numbers.iter().map(|&number| layout.holders(Group { owner, number }));
        let holders: BTreeSet<_> = holders.collect();
        let deadline = Instant::now() + THIRD_COPY_WAIT + begun.elapsed();
        loop {
            let kept = holders.iter().map(|holders| {
                Vec::from_iter(holders.iter().copied().filter(|it| copies.keepers.contains(it)))
            });
            let thin = kept.filter(|keepers| keepers.len() < COPIES).flatten().collect();
            if !self.are_known_thin(&thin, owner)
                && let Ok(Some(reply)) = timeout_at(deadline, copies.pending.next()).await
            {
                copies.keepers.extend(reply.ok().filter(|it| it.2.is_ok()).map(|it| it.0));
                continue;
            }
            return self.note_thin(thin, layout, owner, &numbers).await.map(|()| copies.keepers);
        }
    }
}
