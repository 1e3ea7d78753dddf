//! Large buffers that are used again, since the system has to map and clear the pages of a new one.
//!
//! The process keeps a bounded amount of them, and gives up those that are not soon wanted.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use parking_lot::Mutex;

const MIN_KEPT_BYTES: usize = 64 << 10;
const MAX_POOL_BYTES: usize = 48 << 20;

/// Oldest first, each with whether it has lain here through a call of [`trim`].
static POOL: Mutex<Vec<(Vec<u8>, bool)>> = Mutex::new(Vec::new());

/// An empty vector, which goes back to the pool when it is dropped.
pub struct Buffer(Vec<u8>);

impl Buffer {
    /// It has room for `size_bytes`, and for at most a quarter more.
    pub fn new(size_bytes: usize) -> Self {
        if size_bytes < MIN_KEPT_BYTES {
            return Self(Vec::with_capacity(size_bytes));
        }
        let capacity = size_bytes.next_multiple_of(1 << (size_bytes.ilog2() - 2));
        let mut pool = POOL.lock();
        let kept = pool.iter().rposition(|(buffer, _)| buffer.capacity() == capacity);
        let kept = kept.map(|index| pool.remove(index).0);
        drop(pool);
        Self(kept.unwrap_or_else(|| Vec::with_capacity(capacity)))
    }

    pub fn freeze(mut self) -> Bytes {
        match self.0.capacity() {
            ..MIN_KEPT_BYTES => std::mem::take(&mut self.0).into(),
            _ => Bytes::from_owner(self),
        }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if !(MIN_KEPT_BYTES..MAX_POOL_BYTES / 2).contains(&self.0.capacity()) {
            return;
        }
        self.0.clear();
        let mut pool = POOL.lock();
        pool.push((std::mem::take(&mut self.0), false));
        let mut room = MAX_POOL_BYTES as isize;
        let last_over = pool.iter().rposition(|(buffer, _)| {
            room -= buffer.capacity() as isize;
            room < 0
        });
        let over = Vec::from_iter(pool.drain(..last_over.map_or(0, |last| last + 1)));
        // Freeing them takes the system a while.
        drop((pool, over));
    }
}

/// Gives up the buffers that nobody has taken since the call before this one.
pub(crate) fn trim() {
    POOL.lock().retain_mut(|(_, is_stale)| !std::mem::replace(is_stale, true));
}

impl Deref for Buffer {
    type Target = Vec<u8>;
    fn deref(&self) -> &Vec<u8> {
        &self.0
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_is_used_again_only_after_its_last_slice_and_the_pool_is_bounded() {
        let mut buffer = Buffer::new(3_000_000);
        buffer.extend(b"first");
        let (place, slice) = (buffer.as_ptr(), buffer.freeze().slice(1..3));
        let other = Buffer::new(3_000_000);
        assert_ne!(other.as_ptr(), place);
        assert_eq!(slice, "ir");
        drop(slice);
        let again = Buffer::new(2_900_000);
        assert_eq!((again.as_ptr(), again.len()), (place, 0));

        drop(Vec::from_iter((0..100).map(|_| Buffer::new(1 << 20))));
        let kept_bytes: usize = POOL.lock().iter().map(|(buffer, _)| buffer.capacity()).sum();
        assert_eq!(kept_bytes, MAX_POOL_BYTES);
    }
}
