//! The requests that have ended and still have their handles, so that every further test of one succeeds.
//!
//! Such a test finds nothing new, and a loop may make it beside each poll of another request.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

use crate::mpi::Handle;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Ended {
    /// The program has seen its status, and has yet to complete it.
    Peeked,
    /// It is persistent, and has been completed.
    Inactive,
}

static KNOWN: Mutex<BTreeMap<Handle, Ended>> = Mutex::new(BTreeMap::new());
static HAS_ANY: AtomicBool = AtomicBool::new(false);

#[cold]
#[inline(never)]
fn with<T>(action: impl FnOnce(&mut BTreeMap<Handle, Ended>) -> T) -> T {
    let mut known = KNOWN.lock().unwrap_or_else(PoisonError::into_inner);
    let result = action(&mut known);
    HAS_ANY.store(!known.is_empty(), Relaxed);
    result
}

/// Returns whether that is news.
pub fn note(request: Handle, how: Ended) -> bool {
    with(|known| {
        let is_news = known.get(&request) < Some(&how);
        known.extend(is_news.then_some((request, how)));
        is_news
    })
}

/// It has been started again, or its handle is free.
#[inline(always)]
pub fn forget(request: Handle) {
    if HAS_ANY.load(Relaxed) {
        with(move |known| known.remove(&request));
    }
}

pub fn is_inactive(request: Handle) -> bool {
    HAS_ANY.load(Relaxed) && with(|known| known.get(&request) == Some(&Ended::Inactive))
}
