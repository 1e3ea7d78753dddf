//! Keeps a server from taking huge pages while it is small.
//!
//! Each of its threads would clear several of its own, which is most of the work for a small trace.

use std::ptr::null_mut;
use std::time::Duration;

use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

const LARGE_BYTES: usize = 128 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(25);

/// Does nothing if they are off already. A process that is started meanwhile never gets any.
pub fn postpone() {
    if transparent_huge_pages_are_disabled() != Ok(false)
        || disable_transparent_huge_pages(true).is_err()
    {
        return;
    }
    let allow = || _ = disable_transparent_huge_pages(false);
    let watch = move || {
        while peak_bytes() < LARGE_BYTES {
            std::thread::sleep(LOOK_EVERY);
        }
        allow();
    };
    if std::thread::Builder::new().name("huge-pages".into()).spawn(watch).is_err() {
        allow();
    }
}

#[allow(unsafe_code, reason = "the allocator has no safe call for it")]
fn peak_bytes() -> usize {
    let (mut peak, none) = (0, null_mut());
    // SAFETY: it writes through the pointers that are not null, and `peak` outlives the call.
    unsafe { libmimalloc_sys::mi_process_info(none, none, none, none, &mut peak, none, none, none) }
    peak
}
