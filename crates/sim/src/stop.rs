//! Stops a thread's work from outside, however deep in the engine it is.
//!
//! Work that is stopped unwinds, so it gives no result, and nothing half done can be kept or sent.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

type Asked = Box<dyn Fn() -> bool>;

thread_local! {
    static ASKED: RefCell<Option<Asked>> = const { RefCell::new(None) };
}

struct Stopped;

/// From now on, this thread's work stops once `is_asked` holds. The thread must serve one task.
pub fn watch(is_asked: impl Fn() -> bool + 'static) {
    ASKED.set(Some(Box::new(is_asked)));
}

/// Unwinds to [`catch`] if this thread has been asked to stop.
#[inline(never)]
pub fn check() {
    if ASKED.with_borrow(|asked| asked.as_ref().is_some_and(|is_asked| is_asked())) {
        resume_unwind(Box::new(Stopped));
    }
}

/// What `work` gives, unless it was stopped. Whatever it was changing must then be dropped.
pub fn catch<T>(work: impl FnOnce() -> T) -> Option<T> {
    match catch_unwind(AssertUnwindSafe(work)) {
        Ok(result) => Some(result),
        Err(cause) if cause.is::<Stopped>() => None,
        Err(panic) => resume_unwind(panic),
    }
}
