//! The layouts of release 0.1.0.

pub(super) mod plan;
pub(super) mod results;
pub(super) mod summaries;

pub(crate) use self::plan::Graph;
pub(crate) use self::results::{Manifest, Totals};
pub(crate) use self::summaries::{Publication, Published};
use super::all;
