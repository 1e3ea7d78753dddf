//! What a user stores beyond the sizes that the catalogue knows.
//!
//! An open trace has no size there, and a snapshot only that of its own steps, though it keeps all of its
//! job's chunks. So the store is asked. A user's largest open trace is left out until it is sealed, so that
//! one long job does not shut out their other work.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use ripplecast_api::ApiError;
use ripplecast_control::Catalogue;
use ripplecast_net::Coalescer;
use ripplecast_store::Owner;

use crate::Server;

/// The first protocol in which servers tell the size of an upload.
const MEASURING_PROTOCOL: u8 = 6;

/// What one user has of an upload.
#[derive(Clone, Copy, Default)]
struct Part {
    /// By the catalogue.
    counted_bytes: u64,
    is_open: bool,
    ranks: u32,
}

type Parts = BTreeMap<Owner, Part>;

/// All hosts of a job open its trace at once, and share one count.
#[derive(Default)]
struct Counts(Mutex<BTreeMap<String, Arc<Count>>>);

type Count = Coalescer<Result<u64, ApiError>>;

fn parts(catalogue: &Catalogue, only: Option<&str>) -> BTreeMap<String, Parts> {
    let mut users = BTreeMap::<String, Parts>::new();
    for trace in catalogue.unmeasured_traces().filter(|it| only.is_none_or(|user| it.owner == user))
    {
        let job = catalogue.traces.get(&trace.chunks_of).filter(|job| job.is_open());
        if job.is_none_or(|job| job.owner == trace.owner) {
            let parts = users.entry(trace.owner.clone()).or_default();
            let part = parts.entry(Owner::Trace(trace.chunks_of.0)).or_default();
            part.counted_bytes = part.counted_bytes.max(trace.stored_bytes);
            (part.is_open, part.ranks) = (job.is_some(), trace.header.ranks);
        }
    }
    users.retain(|_, parts| parts.len() > 1 || parts.values().any(|part| !part.is_open));
    users
}

fn excess_bytes(parts: &Parts, sizes_bytes: &BTreeMap<Owner, u64>) -> u64 {
    let excess = |(owner, part): (&Owner, &Part)| {
        sizes_bytes.get(owner).map_or(0, |bytes| bytes.saturating_sub(part.counted_bytes))
    };
    let left_out = parts.iter().filter(|(_, part)| part.is_open).map(excess).max();
    parts.iter().map(excess).sum::<u64>() - left_out.unwrap_or(0)
}

/// What each user, or `only` one, has beyond what the catalogue counts.
pub(crate) async fn uncounted_bytes(
    server: &Server,
    catalogue: &Catalogue,
    only: Option<&str>,
) -> Result<BTreeMap<String, u64>, ApiError> {
    let users = parts(catalogue, only);
    if users.is_empty() || catalogue.protocol < MEASURING_PROTOCOL {
        return Ok(BTreeMap::new());
    }
    let uploads = users.values().flatten().map(|(&owner, part)| (owner, part.ranks)).collect();
    let sizes_bytes = server.store.chunk_bytes(uploads).await?;
    Ok(users.into_iter().map(|(user, parts)| (user, excess_bytes(&parts, &sizes_bytes))).collect())
}

/// Refuses a new upload of a user who has reached their quota.
pub(crate) async fn check(server: &Server, user: &str) -> Result<(), ApiError> {
    if server.control.catalogue().retention.quota_bytes_of(user).is_none() {
        return Ok(());
    }
    let counts = server.state::<Counts>().0.lock().entry(user.into()).or_default().clone();
    let count = async {
        let catalogue = server.control.catalogue();
        let uncounted = uncounted_bytes(server, &catalogue, Some(user)).await?;
        Ok(catalogue.used_bytes(user) + uncounted.values().sum::<u64>())
    };
    let used_bytes = counts.run(count).await?;
    server.control.catalogue().check_below_quota(user, used_bytes)
}
