//! Imports what follows a gap: chunks that a spool dropped to keep its limit, and that its cluster lost.
//!
//! The recording's own trace ends at the gap. The later chunks are in the spool, or still in the cluster.

use std::path::Path;

use anyhow::Context;
use ripplecast_agent::spool::{self, Remains, Spool};
use ripplecast_api::upload::Uploader;
use ripplecast_api::{ApiError, Client, ErrorKind, TraceId, TraceInfo, TraceState};
use ripplecast_formats::ImportError;
use ripplecast_formats::after_gap::{RankSource, Recording};
use ripplecast_trace::{
    ChunkBody, ChunkSink, Notes, RankId, SinkError, StepChoice, TraceHeader, TracePart,
};

use super::kept::stem;
use crate::commands::upload::upload;
use crate::output::note;

struct Source<'a> {
    rank: RankId,
    remains: Remains,
    /// The trace that has acknowledged the other chunks.
    holder: Option<(&'a Client, TraceId)>,
}

fn failed(error: impl ToString) -> ImportError {
    SinkError(error.to_string()).into()
}

impl RankSource for Source<'_> {
    fn names(&self) -> &Notes {
        &self.remains.names
    }

    fn chunks(&self) -> u32 {
        self.remains.chunks
    }

    fn is_whole(&self) -> bool {
        self.remains.is_whole
    }

    fn chunk(&mut self, number: u32) -> Result<Option<ChunkBody>, ImportError> {
        let bytes = match (self.remains.chunk(number).map_err(failed)?, self.holder) {
            (Some(chunk), _) => chunk.bytes,
            (None, None) => return Ok(None),
            (None, Some((client, id))) => {
                let path = format!("/v1/uploads/{id}/chunks/{}/{number}", self.rank);
                match client.get_bytes(&path, &()) {
                    Err(error) if error.kind == ErrorKind::NotFound => return Ok(None),
                    read => read.map_err(failed)?.into(),
                }
            }
        };
        ChunkBody::decode(&bytes).map(Some).map_err(failed)
    }
}

pub struct Rest<'a> {
    pub client: &'a Client,
    pub folder: &'a Path,
    pub steps: Option<StepChoice>,
}

impl Rest<'_> {
    /// If the sealed trace `name` ends at a gap, makes traces of what follows.
    pub fn import_after(&self, name: &str) -> anyhow::Result<()> {
        let (spool, uploader) =
            (Spool::open(self.folder)?, Uploader::new(self.client.clone(), name));
        uploader.begin(spool.header())?;
        let (seal, mut chunks) = (uploader.seal(false)?, 0);
        for &rank in spool.ranks() {
            chunks += u64::from(spool.remains(rank)?.chunks);
        }
        if !seal.sealed || seal.chunks >= Some(chunks) {
            return Ok(());
        }
        let (later, holder) =
            (format!("{}-after-gap", stem(name)), uploader.info().map(|it| it.id));
        let is_done = self.client.trace(&later).is_ok_and(|trace| {
            trace.state == TraceState::Ready && trace.source == source(&spool, 1)
        });
        if is_done || self.import(&spool, holder, &later)?.is_some() {
            note(format!(
                "warning: the cluster has lost chunks that this spool had dropped to keep its limit. \
                 {name} has nothing of a rank after its gap, and {later} goes on after it."
            ));
        }
        Ok(())
    }

    /// Makes the trace `name` of what the spool itself still has.
    pub fn import_alone(&self, name: &str) -> anyhow::Result<TraceInfo> {
        note("warning: this spool has dropped its start, so the trace has only the job's end.");
        let spool = Spool::open(self.folder)?;
        anyhow::ensure!(spool.is_being_written()? != Some(true), "its job still runs");
        self.import(&spool, None, name)?.context("it has no time left that all its ranks share")
    }

    /// Gives the trace that follows the first gap. That is made last, so it shows that all are done.
    fn import(
        &self,
        spool: &Spool,
        holder: Option<TraceId>,
        name: &str,
    ) -> anyhow::Result<Option<TraceInfo>> {
        let (holder, ranks) =
            (holder.map(|id| (self.client, id)), Vec::from_iter(spool.ranks().iter().copied()));
        let open =
            |rank| Ok(Source { rank, remains: spool.remains(rank).map_err(failed)?, holder });
        let (recording, mut outcome) = (Recording::read(&ranks, open)?, None);
        for (index, remainder) in recording.remainders().into_iter().enumerate().rev() {
            let name = if index == 0 { name.into() } else { format!("{name}-{}", index + 1) };
            let (source, partial) =
                (source(spool, index + 1), !remainder.is_whole || spool.lacks_ranks());
            let header = TraceHeader { source, partial, ..spool.header().clone() };
            // A number of steps is that of the whole job.
            let steps = self.steps.clone().filter(|it| !matches!(it, StepChoice::Count(_)));
            let uploader = Uploader::new(self.client.clone(), &name)
                .with_steps(steps)
                .with_provenance(spool::provenance::read(self.folder)?);
            let trace = upload(self.client, &name, TracePart::default(), uploader, |sink, _| {
                sink.begin(&header)?;
                Ok(recording.write(remainder, sink)?)
            });
            match trace {
                _ if index == 0 => outcome = Some(trace?),
                Ok(_) => note(format!("{name} goes on after a later gap.")),
                Err(error)
                    if error
                        .downcast_ref()
                        .is_some_and(|it: &ApiError| it.kind == ErrorKind::Invalid) =>
                {
                    note(format!("warning: what follows a later gap makes no trace: {error:#}"))
                }
                Err(error) => return Err(error),
            }
        }
        Ok(outcome)
    }
}

fn source(spool: &Spool, gap: usize) -> String {
    format!("{}, after gap {gap}", spool.header().source)
}
