//! The rank's open requests to read or write a file by itself, by which a test that fails says what it was for.
//!
//! Passing a test's handles on instead would keep a run of polls from being one record.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

use crate::mpi::Handle;

static OPEN: Mutex<BTreeSet<Handle>> = Mutex::new(BTreeSet::new());
static HAS_ANY: AtomicBool = AtomicBool::new(false);

#[cold]
#[inline(never)]
fn with<T>(action: impl FnOnce(&mut BTreeSet<Handle>) -> T) -> T {
    let mut open = OPEN.lock().unwrap_or_else(PoisonError::into_inner);
    let result = action(&mut open);
    HAS_ANY.store(!open.is_empty(), Relaxed);
    result
}

pub fn begin(request: Handle) {
    with(|open| open.insert(request));
}

/// Takes a request of any kind.
#[inline(always)]
pub fn end(request: Handle) {
    if HAS_ANY.load(Relaxed) {
        with(move |open| open.remove(&request));
    }
}

/// Whether there are `requests` besides the `null` ones, and all of those are for files.
#[inline(always)]
pub fn are_all(requests: &[Handle], null: Handle) -> bool {
    HAS_ANY.load(Relaxed)
        && with(|open| {
            let mut real = requests.iter().filter(|&&request| request != null).peekable();
            real.peek().is_some() && real.all(|request| open.contains(request))
        })
}
