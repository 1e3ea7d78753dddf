//! Background upkeep: freeing deleted owners, compacting packs, and the scrub.
//!
//! A deleted owner's data stays while any server has it pinned, so a running query can finish.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ripplecast_net::{Lane, Request};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::pack::Log;
use crate::spread::Spread;
use crate::{Owner, Store, StoreError};

const SWEEP_PERIOD: Duration = Duration::from_millis(500);
/// How long data outlives its deletion, or the last word from a server that has it pinned.
const GRACE: Duration = Duration::from_secs(3);
const LISTING_PERIOD: Duration = Duration::from_secs(60);
const MIN_SCRUB_PAUSE: Duration = Duration::from_secs(10);
const MAX_SCRUB_PAUSE: Duration = Duration::from_secs(3600);
/// The scrub rests this many times as long as it works.
const SCRUB_REST: u32 = 30;
const LONGEST_REST: Duration = Duration::from_secs(5);
/// A full pack then takes about as long.
const LONGEST_REST_IN_PACK: Duration = Duration::from_millis(80);
/// Each sweep asks whether so many more owners are deleted, in case it was not told.
const OWNERS_PER_SWEEP: usize = 512;

#[derive(Default)]
pub(crate) struct Leases {
    pins: BTreeMap<Owner, usize>,
    /// When each deleted owner may be freed.
    expiries: BTreeMap<Owner, Instant>,
    /// The owners that may be deleted, and may have something here.
    pub candidates: BTreeSet<Owner>,
    /// Where the next sweep goes on asking.
    next: Option<Owner>,
}

/// Says that these deleted owners are still being read.
#[derive(Clone, Serialize, Deserialize)]
struct Hold(Vec<Owner>);

impl Spread for Hold {
    const PROXIED: &'static str = "store.hold.proxied";
}

impl Request for Hold {
    const NAME: &'static str = "store.hold";
    type Reply = ();
}

/// Keeps an owner's data on every server, even if it is deleted, until this is dropped.
#[must_use]
pub struct Pin {
    store: Store,
    owner: Owner,
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.store.0.leases.lock().pins.entry(self.owner).and_modify(|count| *count -= 1);
    }
}

impl Store {
    pub fn pin(&self, owner: Owner) -> Pin {
        *self.0.leases.lock().pins.entry(owner).or_default() += 1;
        Pin { store: self.clone(), owner }
    }

    /// Says that these owners may have been deleted. Otherwise a large store takes minutes to find out.
    pub fn reconsider(&self, owners: impl IntoIterator<Item = Owner>) {
        for owner in owners {
            self.0.leases.lock().candidates.insert(owner);
            self.0.packs.note_changed(owner);
        }
    }

    pub(crate) fn serve_holds(&self) {
        self.serve_proxy::<Hold>();
        self.handle(|store, Hold(owners)| async move {
            let until = Instant::now() + GRACE;
            store.0.leases.lock().expiries.extend(owners.into_iter().map(|owner| (owner, until)));
        });
    }

    pub(crate) async fn renew_holds_forever(self) {
        loop {
            sleep(SWEEP_PERIOD).await;
            let mut pinned: Vec<_> = {
                let pins = &mut self.0.leases.lock().pins;
                pins.retain(|_, count| *count > 0);
                pins.keys().copied().collect()
            };
            pinned.retain(|owner| self.is_unlisted(*owner));
            if !pinned.is_empty() {
                let store = self.clone();
                self.0.net.spawn(Lane::Fast, async move {
                    store.ask_all(store.layout().live(), &Hold(pinned), GRACE).await;
                });
            }
        }
    }

    /// Frees what has been deleted and is no longer needed. It also happens twice a second.
    pub async fn sweep(&self) {
        for owner in self.expired() {
            self.0.seals.lock().remove(&owner);
            let (store, is_deleted) = (self.clone(), self.is_deleted(owner));
            let free = move || {
                store.0.cache.free(owner);
                if is_deleted { store.0.packs.free(owner) } else { Ok(()) }
            };
            if let Err(error) = self.offload(free).await {
                tracing::warn!(%owner, %error, "deleted data could not be removed");
            }
        }
    }

    pub(crate) async fn sweep_forever(self) {
        loop {
            sleep(SWEEP_PERIOD).await;
            self.sweep_claims().await;
            self.sweep().await;
            for (owner, log) in self.0.packs.logs() {
                if (log.needs_retry() || log.may_compact())
                    && let Err(error) = self.offload(move || log.retry().and(log.compact())).await
                {
                    tracing::debug!(%owner, %error, "a pack could not be read or rewritten yet");
                }
            }
            // So that a count finds little left to do.
            self.report_stock().await;
            self.0.cache.trim(self.0.settings.index_bytes / 4);
            let store = self.clone();
            self.offload(move || store.0.packs.trim()).await;
        }
    }

    /// The deleted owners whose time is up.
    fn expired(&self) -> BTreeSet<Owner> {
        let (mut owners, from) = {
            let mut leases = self.0.leases.lock();
            (std::mem::take(&mut leases.candidates), leases.next.unwrap_or(Owner::FIRST))
        };
        let count = OWNERS_PER_SWEEP + 1;
        let mut turn = BTreeSet::from_iter(self.0.packs.first_owners(from.., count));
        turn.extend(self.0.seals.lock().range(from..).map(|it| *it.0).take(count));
        turn.extend(self.0.cache.first_owners(from.., count));
        let next_turn = turn.iter().nth(OWNERS_PER_SWEEP).copied();
        owners.append(&mut turn);
        owners.retain(|&owner| {
            let is_stored = || self.0.packs.has(owner) || self.0.seals.lock().contains_key(&owner);
            self.is_unlisted(owner)
                && (self.0.cache.has(owner) || self.is_deleted(owner) && is_stored())
        });
        // A lone server has no others' pins to wait for, and may not be running for long.
        let grace = if self.0.settings.single_copy { Duration::ZERO } else { GRACE };
        let (Leases { pins, expiries, candidates, next }, now) =
            (&mut *self.0.leases.lock(), Instant::now());
        *next = next_turn;
        candidates.extend(&owners);
        owners.retain(|owner| {
            let pinned = pins.get(owner).is_some_and(|count| *count > 0);
            *expiries.entry(*owner).or_insert(now + grace) <= now && !pinned
        });
        expiries.retain(|_, expiry| *expiry > now);
        owners
    }

    /// Checks every copy on this server now. Repair replaces those that turn out to be damaged.
    pub async fn scrub(&self) {
        self.scrub_resting(0).await;
    }

    /// Has a server without peers check the packs in which it had found damage before its start.
    pub async fn recall_damage(&self) -> Result<(), StoreError> {
        if self.0.settings.single_copy {
            let store = self.clone();
            self.offload(move || store.0.packs.recall_damage()).await?;
        }
        Ok(())
    }

    /// Whether a server without peers has found a chunk or a declaration of `owner` damaged.
    pub fn has_damaged_only_copy(&self, owner: Owner) -> bool {
        self.0.settings.single_copy
            && self.0.packs.loaded(owner).is_some_and(|log| log.index.read().has_unsound_chunk())
    }

    pub(crate) async fn scrub_forever(self) {
        // A command with an embedded server is often over by then.
        sleep(Duration::from_secs(2)).await;
        loop {
            let begun = Instant::now();
            self.scrub_resting(SCRUB_REST).await;
            // A pass pushes tiles out of the page cache, so long ones are made rarely.
            sleep((begun.elapsed() * 10).clamp(MIN_SCRUB_PAUSE, MAX_SCRUB_PAUSE)).await;
        }
    }

    /// A scrub of a large store takes days, and a pack that has been removed should not wait for it.
    pub(crate) async fn watch_folder_forever(self) {
        let mut pause = LISTING_PERIOD;
        loop {
            sleep(pause).await;
            let (store, begun) = (self.clone(), Instant::now());
            if let Err(error) = self.offload(move || store.0.packs.miss_packs()).await {
                tracing::warn!(%error, "the packs could not be listed");
            }
            pause = (begun.elapsed() * 100).clamp(LISTING_PERIOD, 5 * LISTING_PERIOD);
        }
    }

    /// `begun` is when the last rest ended. Most packs are one piece, which takes one turn of a thread.
    async fn scrub_pack(
        &self,
        log: Arc<Log>,
        pack: u32,
        rest: u32,
        begun: &mut Instant,
    ) -> std::io::Result<()> {
        let mut under_way = None;
        loop {
            let log = log.clone();
            let piece = move || {
                let mut scrub = under_way.unwrap_or_else(|| log.begin_scrub(pack));
                match log.scrub_piece(&mut scrub) {
                    true => Ok(Some(scrub)),
                    false => log.end_scrub(scrub).map(|()| None),
                }
            };
            under_way = self.offload(piece).await?;
            if under_way.is_none() {
                return Ok(());
            }
            sleep((begun.elapsed() * rest).min(LONGEST_REST_IN_PACK)).await;
            *begun = Instant::now();
        }
    }

    async fn scrub_resting(&self, rest: u32) {
        let store = self.clone();
        if let Err(error) = self.offload(move || store.0.packs.discover()).await {
            tracing::warn!(%error, "the packs could not be listed");
        }
        for owner in self.0.packs.owners() {
            let (was_loaded, mut begun) = (self.0.packs.loaded(owner), Instant::now());
            let store = self.clone();
            let log = match was_loaded.clone() {
                None => self.offload(move || store.0.packs.log(owner)).await,
                loaded => loaded,
            };
            let Some(log) = log else { continue };
            for pack in log.packs() {
                if let Err(error) = self.scrub_pack(log.clone(), pack, rest, &mut begun).await {
                    tracing::warn!(%owner, pack, %error, "a pack could not be scrubbed");
                }
                sleep((begun.elapsed() * rest).min(LONGEST_REST)).await;
                begun = Instant::now();
            }
            // One that could be compacted is left to the sweep.
            if was_loaded.is_none() && !log.may_compact() {
                drop(log);
                let store = self.clone();
                self.offload(move || store.0.packs.unload(owner)).await;
            }
        }
    }
}
