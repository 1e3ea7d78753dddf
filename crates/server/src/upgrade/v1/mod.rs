//! What release 0.1.0 stored of graphs and runs, as far as it is still read: all that its runs can
//! answer without being simulated again.
//!
//! These types never change. Postcard stores no names and no nesting, so only their order counts.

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

mod plan;
mod results;
mod summaries;

use ripplecast_api::ApiError;
use ripplecast_store::BlobRef;
use serde::de::DeserializeOwned;

pub(crate) use self::plan::Graph;
pub(crate) use self::results::{Manifest, Totals};
pub(crate) use self::summaries::{Publication, Published};
use crate::Server;

/// Reads a stored value, or the fields at its start. None if it is of another version.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes.strip_prefix(&[1])?).ok()
}

pub(crate) async fn load<T: DeserializeOwned + Send + 'static>(
    server: &Server,
    blob: &BlobRef,
) -> Result<T, ApiError> {
    let bytes = server.store.get(blob).await?;
    let value = server.compute(move || decode(&bytes)).await;
    value.ok_or_else(|| ApiError::internal("a record of an earlier release cannot be read"))
}

fn all<Old: Into<New>, New>(old: Vec<Old>) -> Vec<New> {
    old.into_iter().map(Into::into).collect()
}
