//! Finds single events in the chunks of a question's trace.

use ripplecast_api::ApiError;
use ripplecast_blame::{BlameError, Chunks};
use ripplecast_store::SealedTrace;
use ripplecast_trace::{ChunkBody, RankId};

use super::opened::Opened;
use crate::build;
use crate::run::{source_failure, stopping};

impl Chunks for Opened {
    fn has_cpu_times(&self) -> bool {
        self.trace.header.is_recording()
    }

    fn is_cut_off(&self) -> bool {
        self.trace.header.partial
            || build::summary(&self.trace).is_some_and(|summary| summary.partial.is_some())
    }

    fn holding(&self, rank: RankId, event: u64) -> Result<ChunkBody, BlameError> {
        let read = async { seek(&self.server.open_trace(&self.trace).await?, rank, event).await };
        Ok(stopping::wait(&self.runtime, read).map_err(source_failure)?.1)
    }
}

/// The chunk that holds an event, and its number. Chunks are about equally long. The count that
/// the rank declared is only a hint, since nothing checks it and a rank that was cut off has none.
pub(super) async fn seek(
    trace: &SealedTrace,
    rank: RankId,
    event: u64,
) -> Result<(u32, ChunkBody), ApiError> {
    let manifest = trace.rank(rank).await?;
    let (mut numbers, mut events) = (0..manifest.chunks.len() as u32, 0..manifest.events);
    while !numbers.is_empty() && events.start <= event {
        let (into, span) = match events.contains(&event) {
            true => (event - events.start, events.end - events.start),
            false => (1, 2),
        };
        let ahead = u128::from(into) * numbers.len() as u128 / u128::from(span);
        let number = numbers.start + ahead as u32;
        let Some(chunk) = trace.read(rank, number..number + 1).await?.pop() else { break };
        let body = ChunkBody::decode(&chunk.bytes).map_err(ApiError::internal)?;
        let end = body.first_event + body.len() as u64;
        if event < body.first_event {
            (numbers.end, events.end) = (number, body.first_event);
        } else if event >= end {
            (numbers.start, events.start) = (number + 1, end);
        } else {
            return Ok((number, body));
        }
    }
    Err(ApiError::internal(format!("rank {rank} has no event {event}")))
}
