//! Taking copies onto this server's disk.
//!
//! Space is promised before a write starts, so that writes at the same time cannot together eat
//! into the reserve that the catalogue needs.

use std::sync::atomic::Ordering::Relaxed;

use crate::cache::reserve_bytes;
use crate::record::{Entry, Key, Record};
use crate::warrant::TokenHash;
use crate::{Owner, Store, StoreError};

/// How many servers are assumed to be filling one file system at the same pace.
const SHARERS: u64 = 8;
/// A summary leaves only what its file takes beyond its bytes.
const SUMMARY_RESERVE_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Write,
    /// Its votes may use the disk to its end.
    Repeat,
    /// It stops at twice the reserve, and so never takes the last room for uploads or tiles.
    Repair,
}

/// Disk space for one write, until this is dropped.
pub(crate) struct Room {
    store: Store,
    bytes: u64,
    /// Of the disk, as it was promised.
    used_bytes: u64,
}

impl Drop for Room {
    fn drop(&mut self) {
        self.store.0.promised_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Store {
    /// Returns once the records, whose bytes must have been checked, are durable here.
    pub(crate) async fn keep(
        &self,
        owner: Owner,
        records: Vec<Record>,
        purpose: Purpose,
        token: Option<TokenHash>,
    ) -> Result<(), StoreError> {
        let entries: Vec<_> = records.iter().map(Record::entry).collect();
        let find_room = |sets_aside: bool| {
            let (store, entries) = (self.clone(), entries.clone());
            self.offload(move || {
                let new = store.0.packs.lacking(owner, entries);
                let room = store.find_room(owner, &new, purpose)?;
                if let Some(spare) = store.0.spare.as_ref().filter(|_| sets_aside) {
                    spare.cover(
                        new.iter().filter(|it| it.id.key.conflict().is_some()).count() as u64
                    );
                }
                Ok::<_, StoreError>(room)
            })
        };
        let _room = find_room(purpose != Purpose::Repair).await?;
        self.check_takes_data()?;
        let written = self.0.packs.write(owner, records, self.token_check(token)).await;
        // A token's refusal says nothing of the disk.
        if !self.is_deleted(owner) && !matches!(written, Err(StoreError::Unavailable(_))) {
            self.note_write(&written);
        }
        if let Err(mut error) = written {
            // If the disk has filled meanwhile, this gives the figures.
            let room = find_room(false).await?;
            if let StoreError::NoSpace { used_and_request_bytes, .. } = &mut error {
                *used_and_request_bytes = Some((room.used_bytes, room.bytes));
            }
            return Err(error);
        }
        // A server that began to drain meanwhile may have found that it holds nothing.
        self.check_takes_data()
    }

    pub(crate) fn check_takes_data(&self) -> Result<(), StoreError> {
        if self.layout().is_up(self.id()) {
            return Ok(());
        }
        Err(StoreError::Unavailable(format!("server {} takes no data now", self.id())))
    }

    /// Promises space for records. It blocks.
    ///
    /// Only the repair of what is there to stay evicts cached data, and a summary, without which no
    /// events expire. Anything else might be refused later, and would have evicted it in vain.
    pub(crate) fn find_room(
        &self,
        owner: Owner,
        entries: &[Entry],
        purpose: Purpose,
    ) -> Result<Room, StoreError> {
        let request_bytes = entries.iter().map(|entry| entry.weight_bytes() as u64).sum();
        let others_bytes = self.0.promised_bytes.fetch_add(request_bytes, Relaxed);
        let mut room = Room { store: self.clone(), bytes: request_bytes, used_bytes: 0 };
        let mut space = self.0.disk.space()?;
        room.used_bytes = space.total_bytes.saturating_sub(space.free_bytes);
        // Results may use half of the reserve, so that runs still finish when uploads are refused.
        let has_chunks = entries.iter().any(|entry| matches!(entry.id.key, Key::Chunk { .. }));
        let cache_reserve_bytes = reserve_bytes(space);
        let are_votes = entries.iter().all(|entry| matches!(entry.id.key, Key::Vote { .. }));
        let is_summary = matches!(owner, Owner::Summary(_));
        let reserve_bytes = match (purpose, has_chunks) {
            _ if is_summary => SUMMARY_RESERVE_BYTES.min(cache_reserve_bytes / 2),
            (Purpose::Repair, _) => 2 * cache_reserve_bytes,
            (_, true) => cache_reserve_bytes,
            (Purpose::Repeat, false) if are_votes => 0,
            (_, false) => cache_reserve_bytes / 2,
        };
        let needed_bytes = reserve_bytes + request_bytes;
        if entries.is_empty() {
            return Ok(room);
        }
        let may_evict =
            is_summary || matches!(purpose, Purpose::Repair) && !self.is_importing(owner);
        if may_evict && space.free_bytes < needed_bytes + others_bytes {
            self.0.cache.make_room(needed_bytes + others_bytes)?;
            space = self.0.disk.space()?;
        }
        if space.free_bytes < needed_bytes {
            let used_bytes = space.total_bytes.saturating_sub(space.free_bytes);
            let limit_bytes = space.total_bytes - reserve_bytes;
            return Err(StoreError::Full { used_bytes, limit_bytes, request_bytes });
        }
        // Other servers on this file system make promises too, so near the end chunks go singly.
        if has_chunks && space.free_bytes < needed_bytes + SHARERS * others_bytes {
            return Err(StoreError::Unavailable(format!(
                "server {}'s disk is nearly full",
                self.id()
            )));
        }
        Ok(room)
    }
}
