//! The figures that decide how the table's entries are shown. None decides what is lost time.

pub use ripplecast_sim::loss::thresholds::FEWEST;

pub(super) use crate::bounds::OTHER_KIND;

/// Two losses are alike if neither is so many times the other. One cause slows ranks by the same time or
/// share, give or take their loads.
pub const ALIKE: f64 = 1.5;
/// The losses of one line lie within this factor, even if there is no gap between them.
pub const WIDEST_LINE: f64 = 16.;
/// Fewer slow steps in a row come by chance.
pub const SPELL_STEPS: u32 = 8;
/// Delays that come so often, on several ranks, are the run's noise.
pub const NOISE_STEPS: usize = 8;
/// Nearly all: of a stretch's steps, or of the steps of two ranks that lose together.
pub const DENSE_SHARE: f64 = 0.8;
/// Up to so many ranks of a node may be alike by chance.
pub const FEW_RANKS: usize = 4;
/// A loss is the program's uneven load if this share of the other steps has one half as large, and no one
/// suspect has over that share of those.
pub const MOVING_STEPS: f64 = 0.6;
pub const ONE_MOVER: f64 = 0.55;
/// Work is a rank's own, and no slower copy of its peers', at so many times theirs. No sick node is that slow.
pub const OWN_WORK: i64 = 64;
/// A finding names a region that holds this share of its excess.
pub const ONE_REGION: f64 = 0.8;
/// Most ranks are heavier than the others if they take this share longer.
pub const LEAST_GAP: f64 = 0.04;
/// A node is to be avoided if this share of its ranks is slow.
pub const SICK_NODE: f64 = 0.75;
/// A finding gains one part in so many of the run, and a run that loses less is healthy.
pub const LEAST_PARTS: i64 = 100;
/// The tracer needs less, since it is easily mended.
pub const SLIGHT_PARTS: i64 = 1_000;

/// More work than usual is worth a sentence from one part in so many of the run.
pub const MORE_WORK_PARTS: i64 = 20;
/// Balancing is worth a simulation if the table's bound is this wide.
pub const WIDE_SCATTER: f64 = 0.1;
/// Work that ranks do in turn is looked for if they wait for one part in so many of the run.
pub const SERIAL_PARTS: i64 = 10;

/// A loss that still lasts at the end gains one part in so many of its own steps.
pub const LATE_PARTS: i64 = 25;
