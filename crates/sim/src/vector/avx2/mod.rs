//! Vectors in AVX2 registers.
//!
//! The types are private to this module and named only in [`run`], so every method is reached from
//! there, where the instructions are known to exist. That is the reason for each `unsafe` block that
//! gives no other. Those that touch memory say why they stay in bounds.
#![allow(unsafe_code)]

mod narrow;
mod wide;

use super::Vectorised;

#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
#[inline(never)]
fn call<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[inline(always)]
fn apart<T>(work: impl FnOnce() -> T) -> T {
    // A pointer that the compiler cannot follow keeps it from merging the two after all.
    let call: unsafe fn(_) -> T = call;
    unsafe { std::hint::black_box(call)(work) }
}

/// # Safety
/// The processor must have the features that [`call`] enables.
pub(super) unsafe fn run<W: Vectorised>(work: W) -> W::Output {
    apart(
        #[inline(always)]
        || work.run::<wide::Wide>(),
    )
}

#[repr(align(32))]
struct Table<T>(T);
