//! `CLOCK_MONOTONIC`, read cheaply when calls come thick and fast.
//!
//! The system's reading waits for the processor's pipeline, and two of them cost as much as all the
//! rest of a record. So for a moment after each one, time is carried on by the bare cycle
//! counter. That is too short for its rate or its drift to matter.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::sys;

/// About 100 us.
const CARRY_CYCLES: u64 = 1 << 18;
/// A system reading that took longer was interrupted, and its moment is not known.
const READING_CYCLES: u64 = 400;

/// In 32.32 fixed point, or 0 if the counter is not to be trusted.
static NS_PER_CYCLE: AtomicU64 = AtomicU64::new(0);

#[inline]
fn cycles() -> u64 {
    // SAFETY: every x86-64 has the instruction.
    unsafe { std::arch::x86_64::_rdtsc() }
}

/// One moment on both clocks.
#[derive(Clone, Copy)]
pub struct Moment {
    cycles: u64,
    ns: u64,
}

impl Moment {
    /// `cycles` is 0 if the reading was interrupted.
    pub fn now() -> Self {
        let (before, ns, after) = (cycles(), sys::now_ns(), cycles());
        let took = after.wrapping_sub(before);
        Self { cycles: if took < READING_CYCLES { before + took / 2 } else { 0 }, ns }
    }

    pub fn exact() -> Option<Self> {
        (0..100).map(|_| Self::now()).find(|moment| moment.cycles != 0)
    }
}

/// Measures the counter's rate since `earlier`, if the kernel itself keeps time by it.
pub fn calibrate(earlier: Option<Moment>) {
    let source = "/sys/devices/system/clocksource/clocksource0/current_clocksource";
    if std::fs::read(source).is_ok_and(|name| name == b"tsc\n")
        && let (Some(earlier), Some(now)) = (earlier, Moment::exact())
        && now.ns > earlier.ns + 1_000_000
        && now.cycles > earlier.cycles
    {
        let rate =
            (u128::from(now.ns - earlier.ns) << 32) / u128::from(now.cycles - earlier.cycles);
        NS_PER_CYCLE.store(rate as u64, Relaxed);
    }
}

/// One thread's clock, which never goes back.
pub struct Clock {
    anchor: Moment,
    last_ns: u64,
}

impl Clock {
    pub const fn new() -> Self {
        Self { anchor: Moment { cycles: 0, ns: 0 }, last_ns: 0 }
    }

    #[inline(always)]
    pub fn now_ns(&mut self) -> u64 {
        let ns = match cycles().wrapping_sub(self.anchor.cycles) {
            since @ ..CARRY_CYCLES => self.anchor.ns + ((since * NS_PER_CYCLE.load(Relaxed)) >> 32),
            _ => self.read_system(),
        };
        self.last_ns = self.last_ns.max(ns);
        self.last_ns
    }

    /// Without a rate the anchor stays at 0, which the counter passed as the machine started.
    #[cold]
    #[inline(never)]
    fn read_system(&mut self) -> u64 {
        if NS_PER_CYCLE.load(Relaxed) == 0 {
            return sys::now_ns();
        }
        self.anchor = Moment::now();
        self.anchor.ns
    }
}
