//! Reads what the recorder saw inside the ranks from a trace's chunks, and asks the questions that need it.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ripplecast_api::ApiError;
use ripplecast_api::queries::{Profile, ProfileQuery};
use ripplecast_blame::{BlameError, Recording, Summary};
use ripplecast_store::SealedTrace;
use ripplecast_trace::RankId;
use ripplecast_trace::inside::{Inside, ProcessStart, ThreadTotals};

use super::desk::Work;
use super::opened::Opened;
use super::questions::{Question, windows_of};
use crate::build;
use crate::run::{source_failure, stopping};

const RANKS_AT_ONCE: usize = 64;
const CHUNKS_AT_ONCE: u32 = 64;

impl Question for ProfileQuery {
    const NAME: &'static str = "query.profile";
    const MAY_HEDGE: bool = false;
    type Answer = Profile;

    fn windows(&self, summary: &Arc<Summary>) -> Option<Range<u32>> {
        windows_of(summary, (self.group, 0..0), self.steps)
    }

    async fn answer(self, opened: Opened) -> Result<Profile, ApiError> {
        let opened = opened.of_group(self.group, 0..0)?;
        let work = Work::Path { events: opened.summary.plan.events() };
        opened.ask(&self, work, move |opened, run| run?.profile(opened, &self)).await
    }
}

/// What `pick` finds in the first of some chunks of a rank that has it.
async fn first_in<T>(
    (trace, rank): (&SealedTrace, RankId),
    numbers: impl Iterator<Item = u32>,
    pick: impl Fn(Inside) -> Option<T>,
) -> Result<Option<T>, ApiError> {
    for number in numbers {
        let Some(chunk) = trace.read(rank, number..number + 1).await?.pop() else { break };
        if let Some(found) = pick(Inside::in_chunk(&chunk.bytes).map_err(ApiError::invalid)?) {
            return Ok(Some(found));
        }
    }
    Ok(None)
}

impl Opened {
    /// It blocks.
    fn by_rank<T>(
        &self,
        read: impl AsyncFn(&SealedTrace, RankId) -> Result<T, ApiError>,
    ) -> Result<Vec<T>, BlameError> {
        let all = async {
            let trace = self.server.open_trace(&self.trace).await?;
            let ranks = stream::iter(0..self.summary.plan.ranks());
            ranks.map(|rank| read(&trace, RankId(rank))).buffered(RANKS_AT_ONCE).try_collect().await
        };
        Ok(stopping::wait(&self.runtime, all).map_err(source_failure)?)
    }
}

impl Recording for Opened {
    fn is_recorded(&self) -> bool {
        self.trace.header.is_recording()
    }

    fn counted(&self, counter: &str) -> u64 {
        let name = ripplecast_graph::Finding::name_of(counter);
        let findings = build::summary(&self.trace).unwrap_or_default().health.findings;
        findings.iter().find(|finding| finding.name == name).map_or(0, |finding| finding.count)
    }

    fn starts(&self) -> Result<Vec<Option<ProcessStart>>, BlameError> {
        self.by_rank(async |trace, rank| first_in((trace, rank), 0..1, |it| it.start).await)
    }

    fn threads(&self) -> Result<Vec<Option<ThreadTotals>>, BlameError> {
        self.by_rank(async |trace, rank| {
            let numbers = (0..trace.count(rank).await?.0).rev();
            first_in((trace, rank), numbers, |it| it.threads).await
        })
    }

    fn threads_around(
        &self,
        over_ms: &[u32],
    ) -> Result<Vec<[Option<ThreadTotals>; 2]>, BlameError> {
        self.by_rank(async |trace, rank| {
            let (mut numbers, mut around) = (0..trace.count(rank).await?.0, [None, None]);
            while !numbers.is_empty() {
                let middle = numbers.start.midpoint(numbers.end);
                match first_in((trace, rank), middle..numbers.end, |it| it.threads).await? {
                    Some(own) if own.over_ms < over_ms[rank.index()] => {
                        (numbers.start, around[0]) = (middle + 1, Some(own));
                    }
                    own => (numbers.end, around[1]) = (middle, own.or(around[1].take())),
                }
            }
            Ok(around)
        })
    }

    fn each_chunk(
        &self,
        rank: RankId,
        take: &mut dyn FnMut(&[u8]) -> Result<(), BlameError>,
    ) -> Result<(), BlameError> {
        for first in (0..).step_by(CHUNKS_AT_ONCE as usize) {
            let read = async {
                let trace = self.server.open_trace(&self.trace).await?;
                Ok::<_, ApiError>(trace.read(rank, first..first + CHUNKS_AT_ONCE).await?)
            };
            let chunks = stopping::wait(&self.runtime, read).map_err(source_failure)?;
            chunks.iter().try_for_each(|chunk| take(&chunk.bytes))?;
            if chunks.len() < CHUNKS_AT_ONCE as usize {
                break;
            }
        }
        Ok(())
    }
}
