//! A map for keys that come again and again, such as MPI's handles of requests.
//!
//! An entry stays for its key's next use, so the usual call neither inserts nor removes. A small
//! table in front finds a recent key with one comparison.

use rustc_hash::FxHashMap;

const RECENT_BITS: u32 = 9;
/// Entries that are not in use go once there are so many, or twice as many as were last kept.
const FEWEST_KEPT: usize = 4096;

pub struct ByHandle<T> {
    entries: Vec<(u64, T)>,
    places: FxHashMap<u64, u32>,
    /// By a key's hash: where the last such key was.
    recent: [u32; 1 << RECENT_BITS],
    limit: usize,
}

impl<T> Default for ByHandle<T> {
    fn default() -> Self {
        let (entries, places) = Default::default();
        Self { entries, places, recent: [0; _], limit: FEWEST_KEPT }
    }
}

#[inline(always)]
fn hash(key: u64) -> usize {
    (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - RECENT_BITS)) as usize
}

impl<T: Default> ByHandle<T> {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &(u64, T)> {
        self.entries.iter()
    }

    pub fn get(&self, key: u64) -> Option<&T> {
        Some(&self.entries[*self.places.get(&key)? as usize].1)
    }

    #[inline(always)]
    pub fn get_mut(&mut self, key: u64) -> Option<&mut T> {
        self.find(key).map(|place| &mut self.entries[place].1)
    }

    /// The key's entry, which may be new. To make room, it drops others unless `is_used`.
    #[inline(always)]
    pub fn entry(&mut self, key: u64, is_used: fn(&T) -> bool) -> &mut T {
        let place = self.find(key).unwrap_or_else(|| self.insert(key, is_used));
        &mut self.entries[place].1
    }

    #[inline(always)]
    fn find(&mut self, key: u64) -> Option<usize> {
        let place = self.recent[hash(key)] as usize;
        match self.entries.get(place) {
            Some(&(known, _)) if known == key => Some(place),
            _ => self.look_up(key),
        }
    }

    #[inline(never)]
    fn look_up(&mut self, key: u64) -> Option<usize> {
        self.recent[hash(key)] = *self.places.get(&key)?;
        Some(self.recent[hash(key)] as usize)
    }

    #[cold]
    fn insert(&mut self, key: u64, is_used: fn(&T) -> bool) -> usize {
        if self.entries.len() >= self.limit {
            self.entries.retain(|(_, entry)| is_used(entry));
            self.places = self.entries.iter().map(|&(key, _)| key).zip(0..).collect();
            self.limit = FEWEST_KEPT.max(2 * self.entries.len());
        }
        self.places.insert(key, self.entries.len() as u32);
        self.entries.push((key, T::default()));
        self.entries.len() - 1
    }
}

#[test]
fn entries_in_use_outlast_any_number_of_others() {
    let mut map = ByHandle::<u64>::default();
    for key in 1..100_000 {
        *map.entry(key, |&value| value != 0) = if key % 100 == 0 { key } else { 0 };
    }
    assert!(map.iter().len() <= FEWEST_KEPT);
    for mut key in (100..100_000).step_by(100) {
        assert_eq!(map.get(key), Some(&key));
        assert_eq!(map.get_mut(key), Some(&mut key));
    }
    assert_eq!(map.get_mut(1), None);
}
