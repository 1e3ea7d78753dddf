//! What the holders of a running job's chunks do with their ranks.

use std::sync::Arc;

use bytes::Bytes;
use ripplecast_control::Trace;
use ripplecast_excerpt::{
    Error, Holder, Job, KnownNotes, RankExcerpt, RankSums, Result, Selection, Tallied, Tally,
};
use ripplecast_graph::{BuildError, CheckpointId, Chunks, Glance, Survey};
use ripplecast_trace::{ChunkHash, RankId};
use serde::{Deserialize, Serialize};

use super::holders::{self, Reading, Task, gather};
use crate::Server;

#[derive(Clone, Serialize, Deserialize)]
struct Cut(Selection);

#[derive(Clone, Serialize, Deserialize)]
struct Sum(Selection);

/// With about how many events of each rank it has.
#[derive(Clone, Serialize, Deserialize)]
struct Seek(Glance, u64);

pub(super) fn register(server: &Arc<Server>) {
    holders::register::<Cut>(server);
    holders::register::<Sum>(server);
    holders::register::<Tallied>(server);
    holders::register::<Seek>(server);
    server.spawn(holders::keep_forgetting(server.clone()));
}

fn each(ranks: &[RankId]) -> impl Iterator<Item = RankId> {
    ranks.iter().copied().inspect(|_| ripplecast_sim::stop::check())
}

impl Task for Cut {
    const NAME: &'static str = "watch.cut";
    type Done = Vec<RankExcerpt>;

    fn rank_events(&self) -> u64 {
        self.0.rank_events
    }

    fn run(&self, job: &dyn Job, ranks: &[RankId], known: &KnownNotes) -> Result<Self::Done> {
        let mut holder = Holder::new(job, known);
        each(ranks).map(|rank| holder.cut(rank, &self.0)).collect()
    }
}

impl Task for Sum {
    const NAME: &'static str = "watch.sum";
    type Done = Vec<RankSums>;

    fn rank_events(&self) -> u64 {
        self.0.rank_events
    }

    fn run(&self, job: &dyn Job, ranks: &[RankId], known: &KnownNotes) -> Result<Self::Done> {
        let mut holder = Holder::new(job, known);
        each(ranks).map(|rank| holder.sum(rank, &self.0)).collect()
    }
}

impl Task for Tallied {
    const NAME: &'static str = "watch.tally";
    type Done = Tally;

    fn rank_events(&self) -> u64 {
        self.rank_events
    }

    fn run(&self, job: &dyn Job, ranks: &[RankId], known: &KnownNotes) -> Result<Tally> {
        let (mut holder, mut all) = (Holder::new(job, known), Tally::default());
        each(ranks).try_for_each(|rank| all.merge(holder.tally(rank, self)?)).map(|()| all)
    }
}

struct Open<'a>(&'a dyn Job);

impl Chunks for Open<'_> {
    fn chunk(&self, rank: RankId, number: u32) -> std::result::Result<Option<Bytes>, BuildError> {
        ripplecast_sim::stop::check();
        let read =
            || if number < self.0.chunks(rank)? { self.0.chunk(rank, number) } else { Ok(None) };
        read().map_err(|error| BuildError::Unavailable(error.to_string()))
    }

    fn prefix(&self, _: RankId, _: u32) -> std::result::Result<(u32, ChunkHash), BuildError> {
        unreachable!("only a forward build hashes chunks")
    }

    fn checkpoint(&self, _: CheckpointId, _: RankId) -> Option<Bytes> {
        None
    }

    fn keep_checkpoint(&self, _: CheckpointId, _: RankId, _: &[u8]) {}
}

pub(super) fn from_build(error: BuildError) -> Error {
    match error {
        BuildError::Refused { cause, .. } => Error::Unsuited(cause),
        error => Error::Unavailable(error.to_string()),
    }
}

impl Task for Seek {
    const NAME: &'static str = "watch.seek";
    type Done = Survey;

    fn rank_events(&self) -> u64 {
        self.1
    }

    fn run(&self, job: &dyn Job, ranks: &[RankId], _: &KnownNotes) -> Result<Survey> {
        let runs = ranks.chunk_by(|rank, next| rank.0 + 1 == next.0);
        let groups = runs.map(|run| run[0].0..run[0].0 + run.len() as u32);
        self.0.take(groups, &Open(job)).map_err(from_build)
    }
}

/// All ranks, in order. `measure` gives one's number and events. It gives up once they have over `most_events`.
async fn all_ranks<R, T: Task<Done = Vec<R>>>(
    server: &Arc<Server>,
    source: (&Trace, &Reading),
    (task, most_events): (T, u64),
    measure: fn(&R) -> (RankId, u64),
) -> Result<Vec<R>> {
    let (mut all, mut events) = (Vec::new(), 0);
    let take = |ranks: Vec<R>| {
        events += ranks.iter().map(|rank| measure(rank).1).sum::<u64>();
        all.extend(ranks);
        let unsuited =
            || Error::Unsuited("its other ranks have far more events than rank 0".into());
        if events > most_events { Err(unsuited()) } else { Ok(()) }
    };
    gather(server, source, task, take).await?;
    all.sort_unstable_by_key(|rank| measure(rank).0);
    Ok(all)
}

pub(super) async fn cut(
    server: &Arc<Server>,
    source: (&Trace, &Reading),
    selection: &Selection,
    most_events: u64,
) -> Result<Vec<RankExcerpt>> {
    all_ranks(server, source, (Cut(selection.clone()), most_events), |it| (it.rank, it.events))
        .await
}

pub(super) async fn sum(
    server: &Arc<Server>,
    source: (&Trace, &Reading),
    selection: &Selection,
    most_events: u64,
) -> Result<Vec<RankSums>> {
    all_ranks(server, source, (Sum(selection.clone()), most_events), |it| (it.rank, it.events()))
        .await
}

pub(super) async fn tally(
    server: &Arc<Server>,
    source: (&Trace, &Reading),
    tallied: Tallied,
) -> Result<Tally> {
    let mut all = Tally::default();
    gather(server, source, tallied, |done| all.merge(done)).await?;
    Ok(all)
}

pub(super) async fn glance(
    server: &Arc<Server>,
    job: &Trace,
    glance: Glance,
    rank_events: u64,
) -> Result<Survey> {
    let mut all = Survey::default();
    let take = |done| {
        all.merge(done);
        Ok(())
    };
    gather(server, (job, &Reading::Marked), Seek(glance, rank_events), take).await?;
    Ok(all)
}
