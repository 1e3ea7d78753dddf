//! A mutex that costs its first thread no atomic operation, until a second thread takes it.
//!
//! Such an operation waits for all earlier stores, and those that MPI has just made to another
//! rank's memory are slow: it was a quarter of the library's time (journal/agent-cores.md).
//!
//! The owner sets `held` and then reads `owner`. A second thread clears `owner` and then reads
//! `held`, with `membarrier` between, which stands for the fence that the owner leaves out.

use std::cell::UnsafeCell;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize, compiler_fence};
use std::sync::{Mutex, PoisonError};

use crate::sys;

pub struct BiasedLock<T> {
    /// The thread that needs no mutex, or 0.
    owner: AtomicUsize,
    held: AtomicBool,
    mutex: Mutex<()>,
    value: UnsafeCell<T>,
}

// SAFETY: `with` lets one thread at a time at the value.
unsafe impl<T: Send> Sync for BiasedLock<T> {}

impl<T> BiasedLock<T> {
    pub const fn new(value: T) -> Self {
        let (owner, held) = (AtomicUsize::new(0), AtomicBool::new(false));
        Self { owner, held, mutex: Mutex::new(()), value: UnsafeCell::new(value) }
    }

    /// Makes this thread the owner, if the kernel can fence it. To be called at most once.
    pub fn bias(&self) {
        let _guard = self.mutex.lock();
        if sys::prepare_to_fence_threads() {
            self.owner.store(sys::thread_pointer(), Relaxed);
        }
    }

    /// `action` must not take the lock again.
    #[inline(always)]
    pub fn with<R>(&self, action: impl FnOnce(&mut T) -> R) -> R {
        let thread = sys::thread_pointer();
        let mut is_owner = self.owner.load(Relaxed) == thread;
        if is_owner {
            self.held.store(true, Relaxed);
            compiler_fence(SeqCst);
            is_owner = self.owner.load(Acquire) == thread;
            if !is_owner {
                self.held.store(false, Release);
            }
        }
        let _guard = (!is_owner).then(|| self.contend());
        // SAFETY: the owner is in only while `held`, and any other thread only with the mutex and
        // once the owner has left for good.
        let result = action(unsafe { &mut *self.value.get() });
        if is_owner {
            self.held.store(false, Release);
        }
        result
    }

    #[cold]
    #[inline(never)]
    fn contend(&self) -> impl Drop {
        let guard = self.mutex.lock().unwrap_or_else(PoisonError::into_inner);
        if self.owner.load(Relaxed) != 0 {
            self.owner.store(0, SeqCst);
            sys::fence_threads();
            while self.held.load(Acquire) {
                std::thread::yield_now();
            }
        }
        guard
    }
}
