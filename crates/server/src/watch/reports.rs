//! Gathers each rank's latest report. The holders of its chunks find it, so only reports travel.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use ripplecast_api::{ApiError, TraceId};
use ripplecast_control::Trace;
use ripplecast_net::{Lane, Request};
use ripplecast_store::{Arrived, GROUP_RANKS, Owner, SealedTrace};
use ripplecast_trace::{Chunk, RankId, RankReport};
use serde::{Deserialize, Serialize};

use super::crew;
use crate::Server;
use crate::memory::{self, Holder, Holding};
use crate::query::route::silence;

/// More than a rank fills between two reports, at ten million events a second.
const MOST_CHUNKS_BACK: u32 = 8192;
/// The same for a generated rank.
const MOST_CHUNKS_PROBED: u32 = 256;
/// If rank 0 has no report, the trace may be an import or of an earlier release, and have none at all.
const FEW_CHUNKS_BACK: u32 = 3;
const MOST_CHUNKS_AT_ONCE: u32 = 32;
const READS_AT_ONCE: usize = 16;
const HOLDERS_AT_ONCE: usize = 64;
const HOLDER_PATIENCE: Duration = Duration::from_secs(10);
/// A report with its texts and lists, as it travels and as it is gathered.
const REPORT_BYTES: u64 = 1024;

pub(crate) type Reports = Vec<Option<RankReport>>;

#[derive(Serialize, Deserialize)]
struct FindReports {
    trace: TraceId,
    most_chunks: u32,
    /// Whole groups, in order.
    ranks: Vec<RankId>,
}

impl Request for FindReports {
    const NAME: &'static str = "watch.reports";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Reports, ApiError>;
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, request: FindReports| async move {
        let trace = server.control.catalogue().trace(request.trace)?.clone();
        let _holding = hold(&server, Holder::Peer, request.ranks.len() as u64).await?;
        request.find(&server, &trace).await
    });
}

async fn hold(server: &Arc<Server>, holder: Holder, ranks: u64) -> Result<Holding, ApiError> {
    memory::hold(server, holder, "reading the ranks' reports", ranks * REPORT_BYTES).await
}

/// A rank whose thread is blocked beside another that goes on has a gap in its chunks, and its
/// reports lie beyond that.
async fn last_reports_of_open_group(
    server: &Server,
    (trace, last): (&Trace, &Arrived),
    ranks: Vec<RankId>,
    most_chunks: u32,
) -> Result<Reports, ApiError> {
    let (owner, mut listed) = (Owner::Trace(trace.chunks_of.0), 1);
    let mut longer = None;
    let (mut reports, mut left) = (BTreeMap::new(), ranks.clone());
    for later in 0..most_chunks {
        if left.is_empty() {
            break;
        }
        if later == listed {
            listed = (listed * MOST_CHUNKS_AT_ONCE).min(most_chunks);
            longer = Some(server.store.arrived(owner, &left, listed).await?);
        }
        let chunks = longer.as_ref().unwrap_or(last).read_from_end(&left, later as usize).await?;
        reports.extend(reports_in(&chunks)?);
        left = chunks.iter().map(|it| it.rank).filter(|rank| !reports.contains_key(rank)).collect();
    }
    Ok(ranks.iter().map(|rank| reports.remove(rank)).collect())
}

fn reports_in(chunks: &[Chunk]) -> Result<BTreeMap<RankId, RankReport>, ApiError> {
    let each = chunks.iter().filter_map(|chunk| {
        Some(RankReport::in_chunk(&chunk.bytes).transpose()?.map(|report| (chunk.rank, report)))
    });
    each.collect::<Result<_, _>>().map_err(ApiError::invalid)
}

async fn last_reports_of_sealed_group(
    trace: &SealedTrace,
    ranks: Vec<RankId>,
    most_chunks: u32,
) -> Result<Reports, ApiError> {
    let (mut in_last, mut all) = (reports_in(&trace.read_last(&ranks).await?)?, Vec::new());
    for rank in ranks {
        all.push(match in_last.remove(&rank) {
            None => last_report(trace, rank, most_chunks).await?,
            report => report,
        });
    }
    Ok(all)
}

async fn last_report(
    trace: &SealedTrace,
    rank: RankId,
    most_chunks: u32,
) -> Result<Option<RankReport>, ApiError> {
    let chunks = trace.count(rank).await?.0;
    let mut end = chunks;
    while end > chunks.saturating_sub(most_chunks) {
        let start = end.saturating_sub((chunks - end).clamp(1, MOST_CHUNKS_AT_ONCE));
        for chunk in trace.read(rank, start..end).await?.iter().rev() {
            if let Some(report) = RankReport::in_chunk(&chunk.bytes).map_err(ApiError::invalid)? {
                return Ok(Some(report));
            }
        }
        end = start;
    }
    Ok(None)
}

impl FindReports {
    async fn find(&self, server: &Server, trace: &Trace) -> Result<Reports, ApiError> {
        let groups = Vec::from_iter(self.ranks.chunks(GROUP_RANKS as usize).map(<[_]>::to_vec));
        if trace.is_open() {
            let last =
                &server.store.arrived(Owner::Trace(trace.chunks_of.0), &self.ranks, 1).await?;
            let each = stream::iter(groups).map(|ranks| {
                last_reports_of_open_group(server, (trace, last), ranks, self.most_chunks)
            });
            return each.buffered(READS_AT_ONCE).try_concat().await;
        }
        let trace = &server.open_trace(trace).await?;
        let each = stream::iter(groups)
            .map(|ranks| last_reports_of_sealed_group(trace, ranks, self.most_chunks));
        each.buffered(READS_AT_ONCE).try_concat().await
    }
}

/// The latest of one rank, among so many of its last chunks.
pub(super) async fn of_rank(
    server: &Server,
    trace: &Trace,
    rank: RankId,
    most_chunks: u32,
) -> Result<Option<RankReport>, ApiError> {
    let request = FindReports { trace: trace.id, most_chunks, ranks: vec![rank] };
    Ok(request.find(server, trace).await?.pop().flatten())
}

/// `trace` may still be open.
pub(crate) async fn latest(server: &Arc<Server>, trace: &Trace) -> Result<Reports, ApiError> {
    let (id, ranks) = (trace.id, trace.header.ranks);
    let _holding = hold(server, Holder::Listener, ranks.into()).await?;
    let probed = if trace.header.is_recording() { MOST_CHUNKS_BACK } else { MOST_CHUNKS_PROBED };
    let has_reports = of_rank(server, trace, RankId(0), probed).await?.is_some();
    let most_chunks = if has_reports { MOST_CHUNKS_BACK } else { FEW_CHUNKS_BACK };
    let shares = crew::readers(server, trace, Some(server.id));
    let ask = |(holder, ranks)| async move {
        let request = FindReports { trace: id, most_chunks, ranks };
        if holder != server.id {
            let reply = tokio::select! {
                reply = server.net.call(holder, &request, HOLDER_PATIENCE) => reply.ok(),
                () = silence(server, holder) => None,
            };
            if let Some(Ok(reports)) = reply {
                return Ok((request.ranks, reports));
            }
        }
        request.find(server, trace).await.map(|reports| (request.ranks, reports))
    };
    let mut found = stream::iter(shares).map(ask).buffer_unordered(HOLDERS_AT_ONCE);
    let mut all = vec![None; ranks as usize];
    while let Some((ranks, reports)) = found.try_next().await? {
        ranks.into_iter().zip(reports).for_each(|(rank, report)| all[rank.index()] = report);
    }
    Ok(all)
}
