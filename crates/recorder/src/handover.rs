//! When a rank lends its core to an agent that has no idle one.
//!
//! An agent that simply took the core would do so at any moment, and the trace would show a slow
//! rank. A handover falls between two calls, and is recorded as the tracer's time. All ranks of a
//! host go by one clock, so they pause together and not one after another (journal/agent-cores.md).

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::table::Family;

const PERIOD_NS: u64 = 16_000_000;
/// After this long, any call will do.
const GRACE_NS: u64 = 4_000_000;

static DUE_NS: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, PartialEq)]
pub enum Side {
    Before,
    After,
}

#[inline]
pub fn is_due(now_ns: u64) -> bool {
    now_ns >= DUE_NS.load(Relaxed)
}

/// Whether to pause on this side of such a call. A partner should be able to reach its own pause
/// meanwhile, and not be held in a wait: so a rank first sends what it has to.
pub fn suits(family: Family, side: Side, now_ns: u64) -> bool {
    match family {
        Family::Complete(..) | Family::Recv | Family::Probe { .. } => side == Side::Before,
        Family::Collective(_) | Family::Neighbours(_) | Family::Sendrecv { .. } => {
            side == Side::After
        }
        _ => side == Side::Before && now_ns >= DUE_NS.load(Relaxed) + GRACE_NS,
    }
}

pub fn next_after(now_ns: u64) -> u64 {
    (now_ns + 1).next_multiple_of(PERIOD_NS)
}

pub fn postpone(now_ns: u64) {
    DUE_NS.store(next_after(now_ns), Relaxed);
}

/// For a ring that would not last until the next period.
pub fn hasten() {
    DUE_NS.store(0, Relaxed);
}
