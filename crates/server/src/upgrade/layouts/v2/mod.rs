//! The layouts of release 0.2.0. Those that it kept from 0.1.0 are in `v1`.

pub(super) mod plan;
pub(super) mod results;
pub(super) mod summaries;

pub(crate) use self::plan::Graph;
pub(crate) use self::results::{Difference, Manifest, Sums};
pub(crate) use self::summaries::{Publication, Published};
use super::{all, v1};
