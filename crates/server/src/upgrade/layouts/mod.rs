//! What earlier releases stored of graphs and runs, as far as it is still read: all that their runs
//! can answer without being simulated again.
//!
//! The types in `v1` to `v7` (releases 0.1.0 to 0.7.0) never change, and hold no present
//! type but ids, times and references to blobs. Postcard stores no names and no nesting, so only their
//! order counts. When a present type changes, only its conversion does.

/// Moves the fields that kept their names. Any that were added since get their defaults.
macro_rules! convert {
    ($present:ident::$name:ident, |$old:ident| $($same:ident),*; $($changed:ident: $value:expr),*) => {
        #[allow(clippy::needless_update, reason = "the present types may gain fields")]
        impl From<$name> for $present::$name {
            fn from($old: $name) -> Self {
                Self { $($same: $old.$same.into(),)* $($changed: $value,)* ..Self::default() }
            }
        }
    };
}

pub(crate) mod v1;
pub(crate) mod v2;
pub(crate) mod v3;
mod v4;
pub(crate) mod v5;
mod v6;
pub(crate) mod v7;

use ripplecast_sim::{Shift, Totals};
use ripplecast_tile::GraphPlan;
use ripplecast_trace::Nanos;
use serde::de::DeserializeOwned;

/// A value that earlier releases stored too, with its layout in each.
pub(crate) trait Released: Sized {
    type V1: DeserializeOwned + Into<Self>;
    type V2: DeserializeOwned + Into<Self>;
    type V3: DeserializeOwned + Into<Self>;
    type V4: DeserializeOwned + Into<Self>;
    type V5: DeserializeOwned + Into<Self>;
    type V6: DeserializeOwned + Into<Self>;
    type V7: DeserializeOwned + Into<Self>;

    /// Reads it from the start of `bytes`. None unless an earlier release wrote them.
    fn from_earlier(bytes: &[u8]) -> Option<Self> {
        match bytes.split_first()? {
            (1, rest) => postcard::from_bytes::<Self::V1>(rest).ok().map(Into::into),
            (2, rest) => postcard::from_bytes::<Self::V2>(rest).ok().map(Into::into),
            (3, rest) => postcard::from_bytes::<Self::V3>(rest).ok().map(Into::into),
            (4, rest) => postcard::from_bytes::<Self::V4>(rest).ok().map(Into::into),
            (5, rest) => postcard::from_bytes::<Self::V5>(rest).ok().map(Into::into),
            (6, rest) => postcard::from_bytes::<Self::V6>(rest).ok().map(Into::into),
            (7, rest) => postcard::from_bytes::<Self::V7>(rest).ok().map(Into::into),
            _ => None,
        }
    }
}

/// A stored graph begins with its plan.
impl Released for GraphPlan {
    type V1 = v1::Graph;
    type V2 = v2::Graph;
    type V3 = v3::Graph;
    type V4 = v4::Graph;
    type V5 = v5::Graph;
    type V6 = v6::Graph;
    type V7 = v7::Graph;
}

impl Released for Totals {
    type V1 = v1::Totals;
    type V2 = v1::Totals;
    type V3 = v1::Totals;
    type V4 = v1::Totals;
    type V5 = v1::Totals;
    type V6 = v1::Totals;
    type V7 = v1::Totals;
}

/// Each variant's step durations.
impl Released for Vec<Vec<Nanos>> {
    type V1 = Self;
    type V2 = Self;
    type V3 = Self;
    type V4 = Self;
    type V5 = Self;
    type V6 = Self;
    type V7 = Self;
}

/// How a run's totals differ from the recording's. Only release 0.2.0 stored any.
impl Released for (Totals, Vec<Shift>) {
    type V1 = v2::Difference;
    type V2 = v2::Difference;
    type V3 = v2::Difference;
    type V4 = v2::Difference;
    type V5 = v2::Difference;
    type V6 = v2::Difference;
    type V7 = v2::Difference;
}

fn all<Old: Into<New>, New>(old: Vec<Old>) -> Vec<New> {
    old.into_iter().map(Into::into).collect()
}
