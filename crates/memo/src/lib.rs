//! A cache of bounded size in which concurrent requests for one key share one computation.
//!
//! A failure is never kept: the next thread that waits for the key computes it itself.

use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

struct Kept<V> {
    value: Arc<Mutex<Option<Arc<V>>>>,
    bytes: usize,
    used: u64,
}

struct Shelf<K, V> {
    kept: FxHashMap<K, Kept<V>>,
    bytes: usize,
    clock: u64,
}

pub struct Memo<K, V> {
    shelf: Mutex<Shelf<K, V>>,
    limit_bytes: usize,
}

impl<K: Clone + Eq + Hash, V> Memo<K, V> {
    pub fn new(limit_bytes: usize) -> Self {
        let shelf = Shelf { kept: FxHashMap::default(), bytes: 0, clock: 0 };
        Self { shelf: Mutex::new(shelf), limit_bytes }
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// The value, if it is there and nobody is computing it.
    pub fn peek(&self, key: &K) -> Option<Arc<V>> {
        let shelf = &mut *self.shelf.lock();
        let kept = shelf.kept.get_mut(key)?;
        shelf.clock += 1;
        kept.used = shelf.clock;
        kept.value.try_lock()?.clone()
    }

    /// Drops the values whose keys are not wanted. Those that are being computed stay.
    pub fn retain(&self, is_wanted: impl Fn(&K) -> bool) {
        let mut shelf = self.shelf.lock();
        let gone =
            Vec::from_iter(shelf.kept.extract_if(|key, kept| kept.bytes > 0 && !is_wanted(key)));
        shelf.bytes -= gone.iter().map(|(_, kept)| kept.bytes).sum::<usize>();
        drop(shelf);
    }

    /// Takes the new sizes of those values that can grow.
    pub fn measure(&self, bytes_of: impl Fn(&V) -> Option<usize>) {
        let shelf = &mut *self.shelf.lock();
        for kept in shelf.kept.values_mut().filter(|kept| kept.bytes > 0) {
            let value = kept.value.try_lock();
            if let Some(bytes) = value.and_then(|value| bytes_of(value.as_ref()?)) {
                shelf.bytes = shelf.bytes - kept.bytes + bytes.max(1);
                kept.bytes = bytes.max(1);
            }
        }
        shelf.evict(self.limit_bytes, shelf.clock);
    }

    /// The value of `key`. `compute` gives it with its size in bytes.
    pub fn get<E>(
        &self,
        key: &K,
        compute: impl FnOnce() -> Result<(V, usize), E>,
    ) -> Result<Arc<V>, E> {
        let cell = {
            let mut shelf = self.shelf.lock();
            shelf.clock += 1;
            let used = shelf.clock;
            let fresh = || Kept { value: Arc::default(), bytes: 0, used };
            let kept = shelf.kept.entry(key.clone()).or_insert_with(fresh);
            kept.used = used;
            kept.value.clone()
        };
        let mut held = cell.lock();
        if let Some(value) = &*held {
            return Ok(value.clone());
        }
        let computed = compute();
        let mut shelf = self.shelf.lock();
        // Threads that wait on this cell still get the value, even if it is not on the shelf.
        let ours = shelf.kept.get(key).is_some_and(|kept| Arc::ptr_eq(&kept.value, &cell));
        let (value, bytes) = match computed {
            Ok(sized) => sized,
            Err(error) => {
                if ours {
                    shelf.kept.remove(key);
                }
                return Err(error);
            }
        };
        if let Some(kept) = shelf.kept.get_mut(key).filter(|_| ours) {
            kept.bytes = bytes.max(1);
            let newest = kept.used;
            shelf.bytes += bytes.max(1);
            shelf.evict(self.limit_bytes, newest);
        }
        Ok(held.insert(Arc::new(value)).clone())
    }
}

impl<K: Eq + Hash, V> Shelf<K, V> {
    /// Drops the least recently used down to seven eighths of the limit, so that it sorts rarely.
    /// The one that was used at the time `spared` stays.
    fn evict(&mut self, limit_bytes: usize, spared: u64) {
        if self.bytes <= limit_bytes {
            return;
        }
        let droppable = |kept: &Kept<V>| kept.bytes > 0 && kept.used != spared;
        let mut ages: Vec<_> = (self.kept.values().filter(|kept| droppable(kept)))
            .map(|kept| (kept.used, kept.bytes))
            .collect();
        ages.sort_unstable();
        let mut dropped_to = 0;
        for (used, bytes) in ages {
            if self.bytes <= limit_bytes / 8 * 7 {
                break;
            }
            self.bytes -= bytes;
            dropped_to = used;
        }
        self.kept.retain(|_, kept| !droppable(kept) || kept.used > dropped_to);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use super::Memo;

    #[test]
    fn concurrent_requests_share_one_computation() {
        let (memo, computed) = (Memo::new(100), AtomicU32::new(0));
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| {
                    let count = || Ok::<_, ()>((computed.fetch_add(1, Ordering::SeqCst), 1));
                    assert_eq!(*memo.get(&"key", count).unwrap(), 0);
                });
            }
        });
        assert_eq!(computed.into_inner(), 1);
    }

    #[test]
    fn the_least_recently_used_goes_first_and_failures_are_not_kept() {
        let memo = Memo::new(100);
        assert!(memo.get(&0, || Err(())).is_err());
        for key in [0, 1, 2, 0, 3] {
            memo.get(&key, || Ok::<_, ()>((key, 30))).unwrap();
        }
        assert_eq!([0, 1, 2, 3].map(|key| memo.peek(&key).is_some()), [true, false, false, true]);
    }
}
