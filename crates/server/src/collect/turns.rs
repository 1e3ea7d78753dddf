//! Lets one of the calls that would all make the same change to a trace go first.
//!
//! Thousands of a job's hosts open its trace at once, and ask for its seal at once. Those that have
//! waited then find the change in the local catalogue, and add nothing to the log.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::Server;

/// A turn only saves work, so nobody waits longer for one.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// Traces share these by the hash of their names.
#[derive(Default)]
struct Turns([Arc<Mutex<()>>; 32]);

pub(super) async fn take(server: &Server, trace: impl Hash) -> Option<OwnedMutexGuard<()>> {
    let turns = server.state::<Turns>();
    let turn = turns.0[rustc_hash::FxBuildHasher.hash_one(trace) as usize % turns.0.len()].clone();
    tokio::time::timeout(LONGEST_WAIT, turn.lock_owned()).await.ok()
}
