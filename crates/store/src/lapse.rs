//! What the catalogue must know before an upload goes on without one of its three holders.
//!
//! Servers that restart may be on old disks, though only one at a time. So they can speak for a
//! machine that is away only if all that it took was written on two others too. An upload therefore
//! waits a moment for its third copy, or else has its two keepers noted as [`Lapse::Thin`].
//!
//! A count that finds three copies of everything withdraws the notes of earlier epochs. So a note
//! stands only for what its servers had before they left its epoch, which such a count has seen.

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
const THIRD_COPY_WAIT: Duration = Duration::from_millis(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lapse {
    /// An upload went on without this server's grant. See [`crate::authority`].
    Struck,
    /// This server took an upload that only one other machine is known to have.
    Thin,
}

/// What the catalogue must know.
#[derive(Clone, Copy, Debug)]
pub struct Note {
    pub lapse: Lapse,
    pub server: ServerId,
    pub owner: Owner,
    /// A note of an earlier epoch will not do.
    pub least_epoch: u64,
}

impl Note {
    pub fn is_met_by(self, noted: Moment) -> bool {
        noted.concerns(self.owner) && noted.epoch >= self.least_epoch
    }
}

type Commit = dyn Fn(Note) -> BoxFuture<'static, Result<Moment, StoreError>> + Send + Sync;

/// Servers that have something with only one other machine, and an epoch by which they had it.
pub(crate) struct Thin {
    pub servers: BTreeSet<ServerId>,
    pub epoch: u64,
}

impl Thin {
    fn notes(&self, owner: Owner) -> impl Iterator<Item = Note> {
        let (lapse, least_epoch) = (Lapse::Thin, self.epoch);
        self.servers.iter().map(move |&server| Note { lapse, server, owner, least_epoch })
    }
}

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
        commit: impl Fn(Note) -> BoxFuture<'static, Result<Moment, StoreError>> + Send + Sync + 'static,
    ) {
        self.0.lapses.commit.get_or_init(|| Box::new(commit));
    }

    pub(crate) fn known_lapse(&self, note: Note) -> Option<Moment> {
        let known = self.0.lapses.known.lock().get(&(note.lapse, note.server)).copied();
        known.filter(|noted| note.is_met_by(*noted))
    }

    /// Returns once every term of these groups after that of `layout` is bound to know of it.
    pub(crate) async fn note_lapse(
        &self,
        note: Note,
        layout: &Layout,
        numbers: &BTreeSet<u32>,
    ) -> Result<(), StoreError> {
        let noted = match self.known_lapse(note) {
            Some(moment) => moment,
            None => self.0.lapses.commit.get().ok_or_else(changing)?(note).await?,
        };
        self.0.lapses.known.lock().insert((note.lapse, note.server), noted);
        // A term that began before the note may have relied on there being none.
        timeout(ASK_TIMEOUT, self.reach(noted.epoch)).await.map_err(|_| changing())?;
        self.check_terms(note.owner, numbers, layout.epoch).await
    }

    pub(crate) fn are_known_thin(&self, thin: &Thin, owner: Owner) -> bool {
        thin.notes(owner).all(|note| self.known_lapse(note).is_some())
    }

    pub(crate) async fn note_thin(
        &self,
        thin: Thin,
        layout: &Layout,
        owner: Owner,
        numbers: &BTreeSet<u32>,
    ) -> Result<(), StoreError> {
        let notes = thin.notes(owner).map(|note| self.note_lapse(note, layout, numbers));
        try_join_all(notes).await.map(drop)
    }

    /// Saves what was chosen under `layout` on three machines, or on two that are noted. Gives those.
    pub(crate) async fn save_chosen(
        &self,
        layout: &Layout,
        owner: Owner,
        records: Vec<Record>,
        fence: fn(u64) -> Fence,
        admission: Option<Admission>,
    ) -> Result<BTreeSet<ServerId>, StoreError> {
        let (numbers, begun) = (groups(records.iter().map(|it| it.id)), Instant::now());
        let fence = fence(layout.epoch);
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
            let servers = kept.filter(|keepers| keepers.len() < COPIES).flatten().collect();
            let thin = Thin { servers, epoch: copies.epoch };
            if !self.are_known_thin(&thin, owner)
                && let Ok(Some(reply)) = timeout_at(deadline, copies.pending.next()).await
            {
                if let Ok((holder, _, Ok(epoch))) = reply {
                    copies.keepers.insert(holder);
                    copies.epoch = copies.epoch.max(epoch);
                }
                continue;
            }
            return self.note_thin(thin, layout, owner, &numbers).await.map(|()| copies.keepers);
        }
    }
}
