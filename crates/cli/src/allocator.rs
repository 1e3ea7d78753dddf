//! The process's allocator: as fast as it can be, or *thrifty* on a server with little memory.
//!
//! mimalloc puts blocks of a middling size on pages of up to 4 MiB, and one block that lives on keeps its
//! whole page. After mixed work that is some 200 MiB. So a thrifty process takes such blocks from the system's
//! allocator, which can give back the gaps between them.
#![allow(unsafe_code, reason = "an allocator has no safe interface")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use libmimalloc_sys as mi;
use mimalloc::MiMalloc;

/// With less memory than this, the allocator's spare pages can outweigh the work.
const TIGHT_BYTES: u64 = 2560 << 20;
/// Smaller blocks have pages of 64 KiB, and a larger one has its own.
const MIDDLING_BYTES: RangeInclusive<usize> = (8 << 10) + 1..=512 << 10;
/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: mi::mi_option_t = 15;
/// A fresh page takes longer to get than a run takes to use it. The server gives spare ones back
/// itself, when it is short of memory or idle.
const SPARE_PAGES_LAST_MS: i32 = 120_000;
const THRIFTY_PAGES_LAST_MS: i32 = 30;
/// Each takes 64 MiB of addresses, which a batch system may limit. Left alone, each thread gets one.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
const SYSTEM_ARENAS: i32 = 2;

/// It is never cleared.
static IS_THRIFTY: AtomicBool = AtomicBool::new(false);

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

struct Allocator;

/// Chooses the settings for a server with this `--memory`. Those in the environment stay.
pub fn fit_to(memory_bytes: u64) {
    let is_tight = memory_bytes < TIGHT_BYTES;
    IS_THRIFTY.fetch_or(is_tight, Relaxed);
    let last_ms = if is_tight { THRIFTY_PAGES_LAST_MS } else { SPARE_PAGES_LAST_MS };
    // SAFETY: it sets one number, which other threads only read as a hint.
    unsafe { mi::mi_option_set_default(PURGE_DELAY, last_ms.into()) };
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    if is_tight {
        // SAFETY: it sets one number, under the allocator's own lock.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, SYSTEM_ARENAS) };
    }
    #[cfg(target_os = "linux")]
    match is_tight {
        true => _ = rustix::thread::disable_transparent_huge_pages(true),
        false => crate::huge_pages::postpone(),
    }
}

/// Gives spare pages back.
pub fn trim() {
    // SAFETY: any thread may call it at any time, and it frees only pages that hold no allocation.
    unsafe { mi::mi_collect(true) };
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    if IS_THRIFTY.load(Relaxed) {
        // SAFETY: the same.
        unsafe { libc::malloc_trim(0) };
    }
}

#[inline]
fn is_for_system(bytes: usize) -> bool {
    MIDDLING_BYTES.contains(&bytes) && IS_THRIFTY.load(Relaxed)
}

/// A middling block may be from before the process became thrifty.
#[inline]
fn is_systems(block: *mut u8, layout: Layout) -> bool {
    // SAFETY: it looks any address up in a table, and does not read through it.
    is_for_system(layout.size()) && !unsafe { mi::mi_is_in_heap_region(block.cast()) }
}

// SAFETY: each call is passed on as it came, and a block goes back to the allocator that gave it.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match is_for_system(layout.size()) {
            true => unsafe { System.alloc(layout) },
            false => unsafe { MiMalloc.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match is_for_system(layout.size()) {
            true => unsafe { System.alloc_zeroed(layout) },
            false => unsafe { MiMalloc.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match is_systems(block, layout) {
            true => unsafe { System.dealloc(block, layout) },
            false => unsafe { MiMalloc.dealloc(block, layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        match (is_systems(block, layout), is_for_system(bytes)) {
            (false, false) => unsafe { MiMalloc.realloc(block, layout, bytes) },
            (true, true) => unsafe { System.realloc(block, layout, bytes) },
            _ => unsafe {
                let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, bytes.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

#[test]
fn a_small_server_keeps_no_spare_pages_and_blocks_move_between_its_allocators() {
    let is_systems = |it: &mut Vec<u8>| is_systems(it.as_mut_ptr(), Layout::for_value(&it[..]));
    let (mut early, mut block) = (vec![1_u8; 100_000], Vec::from_iter(0..100_u8));
    fit_to(512 << 20);
    // SAFETY: it reads one number.
    assert_eq!(unsafe { mi::mi_option_get(PURGE_DELAY) }, 30);
    assert!(!is_systems(&mut early));
    early.resize(200_000, 1);
    assert!(is_systems(&mut early) && early.iter().all(|&byte| byte == 1));
    for (bytes, is_middling) in
        [(20_000, true), (400_000, true), (2 << 20, false), (9000, true), (100, false)]
    {
        block.resize(bytes, 0);
        block.shrink_to_fit();
        assert_eq!(is_systems(&mut block), is_middling);
        assert!(block[..100].iter().copied().eq(0..100));
    }
}

#[test]
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn a_small_servers_threads_share_the_systems_arenas() {
    fit_to(512 << 20);
    let all_have_one = std::sync::Barrier::new(16);
    let arena = || {
        let block = std::hint::black_box(vec![1_u8; 20_000]);
        all_have_one.wait();
        block.as_ptr().addr() >> 26
    };
    let arenas = std::thread::scope(|scope| {
        [(); 16].map(|()| scope.spawn(arena)).map(|it| it.join().unwrap())
    });
    assert!(std::collections::BTreeSet::from(arenas).len() <= 4, "{arenas:?}");
}
