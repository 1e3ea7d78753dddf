//! Asking a cluster what there is to copy.

use ripplecast_api::backup::{BackupPlan, Holding, RestoreState};
use ripplecast_api::{ApiError, Client, ErrorKind};
use ripplecast_trace::ChunkHash;

use crate::decode;
use crate::restore::path_of;

/// The fields that servers of release 0.5.0 send.
type EarlierPlan = (String, u64, u64, Vec<Holding>, bytes::Bytes);

/// It is refused unless the cluster has given out the ids in the history `after`.
///
/// Servers of release 0.5.0 can only be asked whether they were restored from one of the `sources`.
pub(crate) fn plan(
    client: &Client,
    after: &str,
    sources: impl IntoIterator<Item = ChunkHash>,
) -> Result<BackupPlan, ApiError> {
    let reply = client.get_bytes("/v1/backup", &[("after", after)])?;
    if let Ok(plan) = decode(&reply) {
        return Ok(plan);
    }
    let (history, traces, published_runs, holdings, catalogue) = decode::<EarlierPlan>(&reply)?;
    let (cluster, mut restored_from) = (client.status()?.cluster, None);
    for source in sources {
        match client.get(&path_of(source), &()) {
            Ok(RestoreState::Complete) => restored_from = Some(source),
            Err(error) if error.kind != ErrorKind::Conflict => return Err(error),
            _ => {}
        }
    }
    Ok(BackupPlan { history, traces, published_runs, holdings, catalogue, cluster, restored_from })
}
