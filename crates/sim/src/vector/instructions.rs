//! Chooses among the sets of vector instructions while the program runs.

use std::sync::LazyLock;

use super::{Portable, Vector};
#[cfg(target_arch = "x86_64")]
use super::{avx2, avx512};

/// Work that is compiled once for each set of vector instructions.
pub(crate) trait Vectorised {
    type Output;
    /// `V` is the wide vector. Implementations must be `#[inline(always)]`, and so must all that they call with a `V`.
    fn run<V: Vector<Word = i64>>(self) -> Self::Output;
}

/// A set of vector instructions that this processor has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InstructionSet(Kind);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Baseline,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

impl InstructionSet {
    /// Slowest first.
    pub fn all() -> Vec<Self> {
        let mut all = vec![Self(Kind::Baseline)];
        #[cfg(target_arch = "x86_64")]
        {
            macro_rules! has {
                ($($feature:tt),*) => { $(std::is_x86_feature_detected!($feature))&&* };
            }
            if has!("avx2", "bmi1", "bmi2", "lzcnt", "popcnt") {
                all.push(Self(Kind::Avx2));
                if has!("avx512f", "avx512dq", "avx512bw", "avx512vl", "avx512vbmi") {
                    all.push(Self(Kind::Avx512));
                }
            }
        }
        all
    }

    #[inline]
    #[allow(unsafe_code)]
    pub(crate) fn run<W: Vectorised>(self, work: W) -> W::Output {
        match self.0 {
            Kind::Baseline => with_baseline(work),
            // SAFETY: only `all` makes a set, after it has found every feature that these enable.
            #[cfg(target_arch = "x86_64")]
            Kind::Avx2 => unsafe { avx2::run(work) },
            #[cfg(target_arch = "x86_64")]
            Kind::Avx512 => unsafe { avx512::run(work) },
        }
    }
}

/// The fastest.
impl Default for InstructionSet {
    fn default() -> Self {
        static FASTEST: LazyLock<InstructionSet> =
            LazyLock::new(|| InstructionSet::all().pop().expect("there is a baseline"));
        *FASTEST
    }
}

#[inline(never)]
fn with_baseline<W: Vectorised>(work: W) -> W::Output {
    work.run::<Portable<i64>>()
}

/// Does work on plain arrays with the fastest set. The closure must be `#[inline(always)]`.
#[inline(always)]
pub(crate) fn in_lanes<T>(work: impl FnOnce() -> T) -> T {
    struct Plain<F>(F);

    impl<T, F: FnOnce() -> T> Vectorised for Plain<F> {
        type Output = T;

        #[inline(always)]
        fn run<V: Vector<Word = i64>>(self) -> T {
            self.0()
        }
    }

    InstructionSet::default().run(Plain(work))
}
