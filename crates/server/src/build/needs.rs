//! What a trace's graphs need of the store, for backups.

use bytes::Bytes;
use ripplecast_api::ApiError;
use ripplecast_control::Trace;
use ripplecast_store::BlobRef;
use ripplecast_store::backup::{Need, References};

use super::{Basis, Graph, Published, Sliced, decode, is_outdated};
use crate::upgrade::layouts::Released;

/// Only the present one makes tiles, from its recipe.
pub(crate) fn needs(trace: &Trace) -> impl Iterator<Item = Result<Need, ApiError>> {
    let need = |(graph, refers_to): (&Bytes, Option<References>)| {
        let Published { graph, summary: _ } =
            Published::from_earlier(graph).map_or_else(|| decode(graph), Ok)?;
        Ok(Need { blob: graph, refers_to })
    };
    let former = trace.former.iter().map(|former| (&former.graph, None));
    let present = (&trace.graph, (!is_outdated(trace)).then_some(blobs as References));
    former.chain([present]).filter(|(graph, _)| !graph.is_empty()).map(need)
}

/// Every field is named, so that no new one is missed.
fn blobs(graph: &[u8]) -> Result<Vec<BlobRef>, ApiError> {
    let Graph {
        sliced,
        progress,
        trace: _,
        plan: _,
        summary: _,
        placement: _,
        rest: _,
        seams: _,
        hashes: _,
        earlier: _,
        derived: _,
    } = decode(graph)?;
    let Sliced { basis: Basis { recipe, trace: _, shared: _ }, slicers: _, took: _ } = sliced;
    Ok([recipe].into_iter().chain(progress).collect())
}
