//! A cache of bounded weight in which concurrent requests for one key share one computation, whether
//! they come from threads or from tasks.
//!
//! The least recently used values go first, and the newest stays however heavy it is. A failure is never
//! kept: the next request that waits for the key computes it itself, as it does if the first one leaves.
//! No request waits for a [less urgent](rank_requests_by) one, whose thread may hardly get a core.
//! `journal/one-cache.md` says why this is not `quick_cache`.

use std::hash::Hash;
use std::sync::{Arc, OnceLock};

use async_lock::OnceCell;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

static URGENCY: OnceLock<fn() -> u8> = OnceLock::new();

/// Says how urgent the calling thread's or task's work is, for all memos. A request that finds its value
/// being computed for a less urgent one computes it too, and later ones join that.
pub fn rank_requests_by(urgency: fn() -> u8) {
    URGENCY.get_or_init(|| urgency);
}

struct Entry<V> {
    /// Of the request that made it.
    urgency: u8,
    cell: Arc<OnceCell<V>>,
    /// Zero until it has its value.
    weight: usize,
    used: u64,
}

struct Entries<K, V> {
    by_key: FxHashMap<K, Entry<V>>,
    weight: usize,
    limit: usize,
    clock: u64,
}

/// Values are handed out as clones, so large ones should be in an [`Arc`]. Weights are mostly bytes.
pub struct Memo<K, V> {
    entries: Mutex<Entries<K, V>>,
}

/// A [`Memo`] whose limit is part of its type, for state that is made by default.
pub struct Bounded<K, V, const LIMIT: usize>(Memo<K, V>);

impl<K: Clone + Eq + Hash, V: Clone, const LIMIT: usize> Default for Bounded<K, V, LIMIT> {
    fn default() -> Self {
        Self(Memo::new(LIMIT))
    }
}

impl<K, V, const LIMIT: usize> std::ops::Deref for Bounded<K, V, LIMIT> {
    type Target = Memo<K, V>;

    fn deref(&self) -> &Memo<K, V> {
        &self.0
    }
}

/// A request for a key. The last to leave takes the key's entry along, if that has no value.
struct Request<'a, K: Eq + Hash, V> {
    memo: &'a Memo<K, V>,
    key: &'a K,
    /// Until it is dropped.
    cell: Option<Arc<OnceCell<V>>>,
}

impl<K: Eq + Hash, V> Request<'_, K, V> {
    fn cell(&self) -> &Arc<OnceCell<V>> {
        self.cell.as_ref().expect("it has not been dropped")
    }

    /// Books the weight of the value that it has computed, unless its entry was replaced meanwhile.
    fn weigh(&self, (value, weight): (V, usize)) -> V {
        let mut entries = self.memo.entries.lock();
        let is_its =
            entries.by_key.get(self.key).is_some_and(|it| Arc::ptr_eq(&it.cell, self.cell()));
        let evicted = is_its.then(|| entries.add_weight(self.key, weight));
        drop((entries, evicted));
        value
    }
}

impl<K: Eq + Hash, V> Drop for Request<'_, K, V> {
    fn drop(&mut self) {
        if self.cell.take().is_some_and(|cell| !cell.is_initialized()) {
            let by_key = &mut self.memo.entries.lock().by_key;
            if by_key
                .get(self.key)
                .is_some_and(|it| it.weight == 0 && Arc::strong_count(&it.cell) == 1)
            {
                by_key.remove(self.key);
            }
        }
    }
}

impl<K: Clone + Eq + Hash, V: Clone> Memo<K, V> {
    pub fn new(limit: usize) -> Self {
        let entries = Entries { by_key: FxHashMap::default(), weight: 0, limit, clock: 0 };
        Self { entries: Mutex::new(entries) }
    }

    pub fn limit(&self) -> usize {
        self.entries.lock().limit
    }

    /// It counts from the next value on.
    pub fn set_limit(&self, limit: usize) {
        self.entries.lock().limit = limit;
    }

    /// Drops all values but the most recently used that have no more than this weight.
    pub fn shrink_to(&self, weight: usize) {
        let dropped = self.entries.lock().take_oldest(weight, 0);
        drop(dropped);
    }

    /// The value, if it is there. It waits for none that is being computed.
    pub fn peek(&self, key: &K) -> Option<V> {
        self.entries.lock().touch(key)?.cell.get().cloned()
    }

    /// The value of `key`. `compute` gives it with its weight. It blocks while another computes it.
    pub fn get<E>(&self, key: &K, compute: impl FnOnce() -> Result<(V, usize), E>) -> Result<V, E> {
        let request = self.request(key);
        request.cell().get_or_try_init_blocking(|| Ok(request.weigh(compute()?))).cloned()
    }

    /// The same for a task.
    pub async fn load<E>(
        &self,
        key: &K,
        compute: impl Future<Output = Result<(V, usize), E>>,
    ) -> Result<V, E> {
        let request = self.request(key);
        request
            .cell()
            .get_or_try_init(|| async { Ok(request.weigh(compute.await?)) })
            .await
            .cloned()
    }

    /// Keeps a value that was computed without a request. It waits for nobody.
    pub fn insert(&self, key: &K, value: V, weight: usize) {
        let entry = Entry { urgency: 0, cell: Arc::new(OnceCell::from(value)), weight: 0, used: 0 };
        let mut entries = self.entries.lock();
        let replaced = entries.by_key.insert(key.clone(), entry);
        entries.weight -= replaced.as_ref().map_or(0, |it| it.weight);
        let evicted = entries.add_weight(key, weight);
        drop((entries, replaced, evicted));
    }

    /// The keys whose values are being computed.
    pub fn pending(&self) -> Vec<K> {
        let entries = self.entries.lock();
        entries.by_key.iter().filter(|it| it.1.weight == 0).map(|it| it.0.clone()).collect()
    }

    /// Drops the values whose keys are not wanted. Those that are being computed stay.
    pub fn retain(&self, is_wanted: impl Fn(&K) -> bool) {
        let dropped = self.entries.lock().take(|key, _| !is_wanted(key));
        drop(dropped);
    }

    /// Takes the new weights of those values that can grow.
    pub fn reweigh(&self, weight_of: impl Fn(&V) -> Option<usize>) {
        let mut entries = self.entries.lock();
        for entry in entries.by_key.values_mut() {
            if let Some(weight) = entry.cell.get().and_then(&weight_of) {
                entry.weight = weight.max(1);
            }
        }
        entries.weight = entries.by_key.values().map(|entry| entry.weight).sum();
        let evicted = entries.evict();
        drop((entries, evicted));
    }

    fn request<'a>(&'a self, key: &'a K) -> Request<'a, K, V> {
        let urgency = URGENCY.get().map_or(0, |urgency| urgency());
        let mut entries = self.entries.lock();
        let empty = || Entry { urgency, cell: Arc::default(), weight: 0, used: 0 };
        let entry = entries.by_key.entry(key.clone()).or_insert_with(empty);
        if entry.weight == 0 && entry.urgency < urgency {
            *entry = empty();
        }
        let cell = entry.cell.clone();
        entries.touch(key);
        Request { memo: self, key, cell: Some(cell) }
    }
}

/// What goes is handed back, so that it is freed once the lock is released.
impl<K: Eq + Hash, V> Entries<K, V> {
    fn touch(&mut self, key: &K) -> Option<&mut Entry<V>> {
        let entry = self.by_key.get_mut(key)?;
        self.clock += 1;
        entry.used = self.clock;
        Some(entry)
    }

    fn add_weight(&mut self, key: &K, weight: usize) -> Vec<Entry<V>> {
        let entry = self.touch(key).expect("its entry is there");
        assert_eq!(std::mem::replace(&mut entry.weight, weight.max(1)), 0, "it gets one value");
        self.weight += weight.max(1);
        self.evict()
    }

    /// Goes down to seven eighths of the limit, so that it sorts rarely.
    fn evict(&mut self) -> Vec<Entry<V>> {
        match self.weight <= self.limit {
            true => Vec::new(),
            false => self.take_oldest(self.limit - self.limit / 8, 1),
        }
    }

    /// Goes down to a weight, but so many of the newest stay.
    fn take_oldest(&mut self, wanted: usize, spared: usize) -> Vec<Entry<V>> {
        let filled = self.by_key.values().filter(|entry| entry.weight > 0);
        let mut ages = Vec::from_iter(filled.map(|entry| (entry.used, entry.weight)));
        ages.sort_unstable();
        ages.truncate(ages.len().saturating_sub(spared));
        let (mut left, mut newest_to_go) = (self.weight, 0);
        for (used, weight) in ages {
            if left > wanted {
                (left, newest_to_go) = (left - weight, used);
            }
        }
        self.take(|_, entry| entry.used <= newest_to_go)
    }

    fn take(&mut self, goes: impl Fn(&K, &Entry<V>) -> bool) -> Vec<Entry<V>> {
        let taken = self.by_key.extract_if(|key, entry| entry.weight > 0 && goes(key, entry));
        let taken = Vec::from_iter(taken.map(|(_, entry)| entry));
        self.weight -= taken.iter().map(|entry| entry.weight).sum::<usize>();
        taken
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
    use std::sync::atomic::{AtomicU32, Ordering};

    use futures::FutureExt;

    use super::Memo;

    #[test]
    fn concurrent_requests_share_one_computation() {
        let (memo, computed) = (Memo::new(100), AtomicU32::new(0));
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| {
                    let count = || Ok::<_, ()>((computed.fetch_add(1, Ordering::SeqCst), 1));
                    assert_eq!(memo.get(&"key", count), Ok(0));
                });
            }
        });
        assert_eq!(computed.into_inner(), 1);
    }

    #[test]
    fn no_request_waits_for_a_less_urgent_one() {
        thread_local!(static URGENCY: std::cell::Cell<u8> = const { std::cell::Cell::new(0) });
        super::rank_requests_by(|| URGENCY.get());
        let memo = Memo::new(100);
        let endless = || Box::pin(memo.load(&0, pending::<Result<(u8, usize), ()>>()));
        let at_once = || memo.load(&0, ready(Ok::<_, ()>((7, 1)))).now_or_never();
        let (mut background, mut asked) = (endless(), endless());
        assert!((&mut background).now_or_never().is_none() && at_once().is_none());
        URGENCY.set(1);
        assert!((&mut asked).now_or_never().is_none() && at_once().is_none());
        drop(asked);
        assert_eq!((at_once(), memo.peek(&0)), (Some(Ok(7)), Some(7)));
    }

    #[test]
    fn the_least_recently_used_goes_first_and_failures_are_not_kept() {
        let memo = Memo::new(100);
        assert!(memo.get(&9, || Err(())).is_err() && memo.pending().is_empty());
        for key in [0, 1, 2, 0, 3] {
            memo.get(&key, || Ok::<_, ()>((key, 30))).unwrap();
        }
        assert_eq!([0, 1, 2, 3].map(|key| memo.peek(&key).is_some()), [true, false, false, true]);
    }

    #[test]
    fn the_newest_stays_however_heavy_it_is_or_grows() {
        let memo = Memo::new(100);
        (0..3).for_each(|key| memo.insert(&key, key, 10));
        memo.reweigh(|&value| (value == 2).then_some(500));
        assert_eq!([0, 1, 2].map(|key| memo.peek(&key)), [None, None, Some(2)]);
        memo.insert(&3, 3, 200);
        assert_eq!([2, 3].map(|key| memo.peek(&key)), [None, Some(3)]);
    }

    #[test]
    fn a_task_that_leaves_hands_its_key_to_the_next_or_leaves_nothing_behind() {
        let memo = Memo::<_, u32>::new(100);
        let mut first = Box::pin(memo.load::<()>(&"key", pending()));
        let mut second = Box::pin(memo.load::<()>(&"key", ready(Ok((7, 1)))));
        assert!((&mut first).now_or_never().or((&mut second).now_or_never()).is_none());
        assert!(memo.load::<()>(&"other", pending()).now_or_never().is_none());
        assert_eq!(memo.pending(), ["key"]);
        drop(first);
        assert_eq!((second.now_or_never(), memo.pending().len()), (Some(Ok(7)), 0));
    }
}
