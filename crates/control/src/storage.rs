//! Ties a server's store to the membership, and finds out when a server that is down is covered.
//!
//! Two machines had whatever was acknowledged. So if only one is away and no other may have lost
//! anything, the live servers have it all, and once that is on its holders the one is not needed.
//! With two away nobody can tell, and both stay needed until one returns or an operator gives it up.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ripplecast_net::Lane;
use ripplecast_schedule::Backoff;
use ripplecast_store::{Health, Lapse, Note, Store, StoreError};
use tokio::time::{Instant, sleep};

use crate::{Catalogue, Command, Control};

const DELETIONS_PERIOD: Duration = Duration::from_millis(50);
const DISK_PROBE_PERIOD: Duration = Duration::from_secs(1);

impl Control {
    /// Keeps `store` told of the members, until this server stops.
    pub fn govern(&self, store: &Store) {
        if self.has_foreign_packs(store) {
            store.withhold();
        }
        let control = self.clone();
        store.note_lapses_with(move |note @ Note { lapse, server, .. }| {
            let control = control.clone();
            Box::pin(async move {
                if !note.is_met_by(control.catalogue().last_lapse(lapse, server)) {
                    let noted = control.propose(match lapse {
                        Lapse::Struck => Command::Strike { server },
                        Lapse::Thin => Command::NoteThin { server },
                    });
                    noted.await.map_err(|error| StoreError::Unavailable(error.cause))?;
                }
                Ok(control.catalogue().last_lapse(lapse, server))
            })
        });
        let control = self.clone();
        store.confirm_epoch_with(move || {
            let control = control.clone();
            Box::pin(async move {
                let read = control.read().await;
                read.map(|it| it.members_version).map_err(|it| StoreError::Unavailable(it.cause))
            })
        });
        store.hold_against(crate::losses::LatestSeals(self.watch()));
        self.0.net.spawn_vital(Lane::Bulk, self.clone().follow_deletions(store.clone()));
        self.0.net.spawn_vital(Lane::Fast, self.clone().follow_members(store.clone()));
        self.0.net.spawn_vital(Lane::Fast, self.clone().count_after_changes(store.clone()));
        self.0.net.spawn_vital(Lane::Fast, self.clone().watch_losses(store.clone()));
        if !self.0.settings.is_alone {
            self.0.net.spawn_vital(Lane::Fast, self.clone().watch_disk(store.clone()));
        }
    }

    /// Counts the missing copies, and commits it if that covers servers or ends a doubt.
    pub async fn count_copies(&self, store: &Store) -> Health {
        let health = self.count_with_losses(store).await;
        let catalogue = self.catalogue();
        if health.is_caught_up
            && health.epoch == catalogue.members_version
            && catalogue.awaits_count()
            && catalogue.can_cover(&health.in_doubt)
        {
            // If this fails, the next count tries again.
            self.propose(Command::Cover { members_version: health.epoch }).await.ok();
        }
        if health.is_threefold && health.under_replicated == 0 {
            self.withdraw_thin(store, health.epoch).await;
        }
        health
    }

    /// Notes of the epoch that was `counted` need a count in the next. It is made at once, so that
    /// none is left when an operator is told that the next disk may go.
    async fn withdraw_thin(&self, store: &Store, mut counted: u64) {
        for _ in 0..2 {
            let catalogue = self.catalogue();
            if !catalogue.may_withdraw_thin() {
                return;
            }
            if counted != catalogue.members_version {
                store.reach(catalogue.members_version).await;
                let health = store.health().await;
                if !health.is_threefold {
                    return;
                }
                counted = health.epoch;
            }
            if self.propose(Command::WithdrawThin { members_version: counted }).await.is_err() {
                return;
            }
        }
    }

    /// A server whose disk has failed counts as down, so that its copies and its vote go elsewhere.
    async fn watch_disk(self, store: Store) {
        loop {
            sleep(DISK_PROBE_PERIOD).await;
            let failure = store.disk_failure().await;
            match (self.0.has_failed_disk.swap(failure.is_some(), Relaxed), failure) {
                (false, Some(cause)) => {
                    tracing::error!(cause, "the disk has failed, so this server counts as down")
                }
                (true, None) => tracing::warn!("trying the disk again"),
                _ => {}
            }
        }
    }

    async fn follow_members(self, store: Store) {
        // Until then, the catalogue may be one from an old disk.
        self.ready().await;
        self.settle_adoption(&store).await;
        self.0.net.spawn_vital(Lane::Bulk, self.clone().sign_packs(store.clone()));
        let mut epoch = 0;
        loop {
            let changed = |c: &Arc<Catalogue>| (c.members_version > epoch).then(|| c.clone());
            let catalogue = self.until(changed).await;
            epoch = catalogue.members_version;
            store.set_members(&catalogue.membership());
        }
    }

    /// A recovery gives the cluster another id while this server runs.
    async fn sign_packs(self, store: Store) {
        let mut signed = None;
        loop {
            let (epoch, cluster) = (self.catalogue().members_version, self.cluster());
            if let Some(cluster) = cluster.filter(|_| cluster != signed) {
                if store.set_tenant(cluster.0).await.is_err() {
                    sleep(DISK_PROBE_PERIOD).await;
                    continue;
                }
                signed = Some(cluster);
            }
            store.reach(epoch + 1).await;
        }
    }

    async fn follow_deletions(self, store: Store) {
        self.ready().await;
        let mut known = self.catalogue();
        loop {
            let later = self.until(|it| (it.version != known.version).then(|| it.clone())).await;
            store.reconsider(later.ended_since(&known));
            known = later;
            sleep(DELETIONS_PERIOD).await;
        }
    }

    /// The leader counts until no server is needed or in doubt, so that the next loss is a first.
    async fn count_after_changes(self, store: Store) {
        self.ready().await;
        let (mut settled, mut counted, mut fruitless) = (0, 0, 0u32);
        let (mut withdrawals, mut next_withdrawal) = (0, Instant::now());
        loop {
            let pause_ms = 500 + 20 * self.catalogue().members.len() as u64;
            // The first count after a grace period may come before repair has had its turn.
            let backoff = Backoff::from_millis(pause_ms, 8 * pause_ms);
            sleep(backoff.after(fruitless.saturating_sub(1))).await;
            let catalogue = self.catalogue();
            let version = catalogue.members_version;
            let leads = self.leader().is_some_and(|(leader, _)| leader == self.id());
            if !catalogue.may_withdraw_thin() {
                withdrawals = 0;
            }
            let is_settled = version == settled && !catalogue.may_withdraw_thin();
            if !leads || is_settled || !catalogue.can_cover(&[]) {
                fruitless = 0;
                continue;
            }
            let health = self.count_copies(&store).await;
            // Under load no count is zero. A holder that stays slow holds up uploads after each try.
            if health.is_threefold
                && self.catalogue().may_withdraw_thin()
                && Instant::now() >= next_withdrawal
            {
                self.propose(Command::WithdrawThin { members_version: health.epoch }).await.ok();
                next_withdrawal =
                    Instant::now() + Backoff::from_millis(500, 60_000).after(withdrawals);
                withdrawals += 1;
            }
            let (missing, in_doubt) = (health.under_replicated, health.in_doubt.len());
            tracing::debug!(unix_ms = self.0.unix_ms(), missing, in_doubt, "counted the copies");
            if health.is_caught_up && health.in_doubt.is_empty() && !catalogue.awaits_count() {
                settled = health.epoch;
            }
            let waits = catalogue.needed().any(|member| store.is_awaited(member.id));
            fruitless = if version != counted || waits { 0 } else { fruitless + 1 };
            counted = version;
        }
    }
}
