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
    order: VecDeque<Key>,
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
    let shared = server.state::<Mutex<Spill>>();
    let mut spill = shared.lock();
    if spill.values.contains_key(&key) {
        return;
    }
    if spill.order.is_empty() {
        server.spawn(free_when_idle(shared.clone()));
    }
    (spill.bytes, spill.is_used) = (spill.bytes + value.len() as u64 + ENTRY_BYTES, true);
    spill.values.insert(key, value);
    spill.order.push_back(key);
    while spill.bytes > limit_bytes(server) && spill.order.len() > 1 {
        let oldest = spill.order.pop_front().and_then(|key| spill.values.remove(&key));
        spill.bytes -= oldest.expect("the order lists every value").len() as u64 + ENTRY_BYTES;
    }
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
