//! Counts each thread's memory. A simulation has all its servers on one.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    static BYTES: Cell<i64> = const { Cell::new(0) };
    static PEAK_BYTES: Cell<i64> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count(bytes: i64) {
    BYTES.set(BYTES.get() + bytes);
    PEAK_BYTES.set(PEAK_BYTES.get().max(BYTES.get()));
}

// SAFETY: each call goes to the system's allocator unchanged.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as i64);
        // SAFETY: the caller's promises are those that it needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() as i64));
        // SAFETY: likewise.
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size as i64 - layout.size() as i64);
        // SAFETY: likewise.
        unsafe { System.realloc(block, layout, size) }
    }
}

/// Also gives the most memory that `work` took and gave back. What it adds to simulated disks stays.
pub async fn with_peak_bytes<T>(work: impl Future<Output = T>) -> (T, u64) {
    let before = BYTES.get();
    PEAK_BYTES.set(before);
    let outcome = work.await;
    (outcome, (PEAK_BYTES.get() - before.max(BYTES.get())) as u64)
}
