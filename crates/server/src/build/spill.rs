//! Holds slices and tiles that were made again, and that the disk had no room for.
//!
//! It takes at most an eighth of the server's memory. The oldest go first, and all go once nobody
//! has asked for any for a while.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use ripplecast_store::{CacheKey, Owner};
use rustc_hash::FxHashMap;

use crate::Server;

const MOST_BYTES: u64 = 1 << 30;
const ENTRY_BYTES: u64 = 160;
const IDLE: Duration = Duration::from_secs(60);

type Key = (Owner, CacheKey);

#[derive(Default)]
struct Spill {
    values: FxHashMap<Key, Bytes>,
    /// Each with whether it is a slice.
    order: VecDeque<(Key, bool)>,
    slice_bytes: FxHashMap<Owner, u64>,
    bytes: u64,
    is_used: bool,
}

fn limit_bytes(server: &Server) -> u64 {
    (server.config.memory_bytes / 8).min(MOST_BYTES)
}

/// The most that one trace's slices, or one window's tiles, may take. More would push itself out.
pub(super) fn share_bytes(server: &Server) -> u64 {
    limit_bytes(server) / 2
}

pub(super) fn get(server: &Server, key: Key) -> Option<Bytes> {
    let spill = server.state::<Mutex<Spill>>();
    let mut spill = spill.lock();
    let value = spill.values.get(&key).cloned();
    spill.is_used |= value.is_some();
    value
}

pub(super) fn put(server: &Arc<Server>, key: Key, value: Bytes) {
    insert(server, (key, false), value);
}

/// Says false if the trace's slices here would pass their share.
pub(super) fn put_slice(server: &Arc<Server>, key: Key, value: &[u8]) -> bool {
    insert(server, (key, true), Bytes::copy_from_slice(value))
}

fn insert(server: &Arc<Server>, (key, is_slice): (Key, bool), value: Bytes) -> bool {
    let shared = server.state::<Mutex<Spill>>();
    let mut spill = shared.lock();
    if spill.values.contains_key(&key) {
        return true;
    }
    if is_slice {
        let slice_bytes = spill.slice_bytes.get(&key.0).unwrap_or(&0) + value.len() as u64;
        if slice_bytes > share_bytes(server) {
            return false;
        }
        spill.slice_bytes.insert(key.0, slice_bytes);
    }
    if spill.order.is_empty() {
        server.spawn(free_when_idle(shared.clone()));
    }
    (spill.bytes, spill.is_used) = (spill.bytes + value.len() as u64 + ENTRY_BYTES, true);
    spill.values.insert(key, value);
    spill.order.push_back((key, is_slice));
    while spill.bytes > limit_bytes(server) && spill.order.len() > 1 {
        let (oldest, was_slice) = spill.order.pop_front().expect("it has several");
        let bytes = spill.values.remove(&oldest).expect("the order lists every value").len() as u64;
        spill.bytes -= bytes + ENTRY_BYTES;
        if was_slice {
            spill.slice_bytes.entry(oldest.0).and_modify(|all| *all -= bytes);
        }
    }
    true
}

async fn free_when_idle(spill: Arc<Mutex<Spill>>) {
    loop {
        tokio::time::sleep(IDLE).await;
        let mut spill = spill.lock();
        if !std::mem::take(&mut spill.is_used) {
            return *spill = Spill::default();
        }
    }
}
