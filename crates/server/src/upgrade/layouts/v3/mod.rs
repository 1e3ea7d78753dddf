//! The layouts of release 0.3.0. Those that it kept are in `v1` and `v2`.

pub(super) mod plan;
mod results;
mod summaries;

pub(crate) use self::plan::Graph;
pub(crate) use self::results::{Manifest, Sums};
pub(crate) use self::summaries::{PredictionRange, Publication};
use super::{all, v1, v2};
