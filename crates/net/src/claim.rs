//! Carries the [`Claim`] of the work at hand, so that no function has to pass it on.
//!
//! It belongs to a task, and goes with each of its calls to the handler. It decides only the order of work.
//! A client's call gets it as it is authenticated, and a job as its attempt begins. Questions and uploads
//! add their size as they are admitted.

use std::cell::Cell;

use ripplecast_schedule::Claim;

tokio::task_local! {
    static CLAIM: Cell<Claim>;
}

pub fn current() -> Claim {
    CLAIM.try_with(Cell::get).unwrap_or(Claim::BACKGROUND)
}

/// Changes it for the rest of the enclosing [`scope`], if there is one.
pub fn set(claim: Claim) {
    CLAIM.try_with(|own| own.set(claim)).ok();
}

pub fn scope<F: Future>(claim: Claim, work: F) -> impl Future<Output = F::Output> {
    CLAIM.scope(Cell::new(claim), work)
}

/// For work that goes on in a task of its own.
pub fn inherit<F: Future>(work: F) -> impl Future<Output = F::Output> {
    scope(current(), work)
}

/// For work that goes on in a thread of its own.
pub fn inherit_blocking<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let claim = current();
    move || blocking_scope(claim, work)
}

pub fn blocking_scope<T>(claim: Claim, work: impl FnOnce() -> T) -> T {
    CLAIM.sync_scope(Cell::new(claim), work)
}
