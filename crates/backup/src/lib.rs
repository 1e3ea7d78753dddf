//! Copies a running cluster to a folder or an S3 bucket, and restores it on another.
//!
//! All of it runs in the client. A backup is a tree of hashes, so whatever is missing or damaged shows:
//!
//! | Object | Holds |
//! |---|---|
//! | `backups/NUMBER-RANDOM.begun` | Nothing. It marks a backup that is going, or was killed |
//! | `backups/NUMBER-RANDOM.failed` | Nothing. It replaces the mark of a backup that ended with an error |
//! | `backups/NUMBER-HASH.freeing` | The keys that a `--keep` may be removing. No backup relies on them |
//! | `backups/NUMBER-HASH.json` | The manifest, written last: the hashes of the catalogue, the indexes and the archives |
//! | `indexes/XX/HASH` | The catalogue, or the index of one page of a trace or run: its records' keys, sizes and hashes, bundle by bundle |
//! | `bundles/XX/HASH` | The bytes of about 4 MiB of records, one after another. The hash is that of their list |
//! | `bundles/XX/HASH` | Or an *archive*: up to 128 small traces and runs, whole and with their lists |
//!
//! Objects never change, and backups at one URL share them. A backup keeps each bundle of the one
//! before whose records all still exist, and so copies only what is new. Nothing here knows what a
//! record means, so whatever else a trace or run comes to store is backed up as well.

mod archive;
mod check;
mod format;
mod lineage;
mod needs;
mod plan;
mod prune;
mod register;
mod repository;
mod restore;
mod shelf;
mod survey;
mod take;
mod turn;

use ripplecast_api::{ApiError, Client, ErrorKind};
use ripplecast_store::backup::Item;
use serde::de::DeserializeOwned;

pub use check::Backup;
pub use format::Summary;
pub use prune::{Pruned, prune};
pub use repository::{Repository, S3};
pub use restore::{Restored, restore};
pub use take::{Taken, Verify, take};

/// Is told what is being done, how much of it is done, and of how much.
pub type Progress<'a> = &'a (dyn Fn(&str, u64, u64) + Sync);

/// How many objects are on their way at once. Each has about 4 MiB.
const TRANSFERS: usize = 8;

/// Runs `work`, whose parallel iterators then make the transfers.
fn with_transfers<T: Send>(
    work: impl FnOnce() -> Result<T, ApiError> + Send,
) -> Result<T, ApiError> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(TRANSFERS).build();
    pool.map_err(ApiError::internal)?.install(work)
}

fn list_page(client: &Client, owner: &str, number: u32) -> Result<Vec<Item>, ApiError> {
    list_in_parts(client, &format!("/v1/backup/{owner}/pages/{number}"))
}

/// A page of a long job is too large for a server to list at once.
fn list_in_parts(client: &Client, path: &str) -> Result<Vec<Item>, ApiError> {
    let (mut items, mut next) = (Vec::new(), Some(0u32));
    while let Some(from) = next {
        let part: Vec<Item>;
        (part, next) = match client.get_bytes(path, &[("from", from)]) {
            // A server from before release 0.8.0 lists only whole pages.
            Err(error) if error.kind == ErrorKind::Invalid => {
                return decode(&client.get_bytes(path, &())?);
            }
            reply => decode(&reply?)?,
        };
        items.extend(part);
    }
    Ok(items)
}

/// Decodes a server's reply.
fn decode<T: DeserializeOwned>(reply: &[u8]) -> Result<T, ApiError> {
    postcard::from_bytes(reply).map_err(|error| {
        ApiError::internal(format!("the server's reply cannot be read: {error}"))
            .cure("use the `ripplecast` command of the servers' release")
    })
}

fn encode(value: &(impl serde::Serialize + ?Sized)) -> bytes::Bytes {
    postcard::to_stdvec(value).expect("items serialise").into()
}
