//! Keeps what tasks gave on the servers that did them, so that a build's leader has nothing to lose.
//!
//! A task's result follows from its stage's [`StageKey`] and its number. A new attempt deals the same
//! tasks from the same [`Rosters`], asks who has done which, and schedules the rest. A result that is
//! not found only costs time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ripplecast_control::{Attempt, Fence, JobId, Member};
use ripplecast_graph::BuildError;
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_trace::{ChunkHash, ServerId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{decode, encode, teams};
use crate::Server;

/// A build's results take at most this part of `--memory`.
const MEMORY_PART: u64 = 32;
/// Results that take longer than this to come may be made again.
const LEAST_WAIT: Duration = Duration::from_millis(150);

/// The hash of all that a stage's results depend on, its division into tasks included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct StageKey([u8; 16]);

impl StageKey {
    pub fn of(inputs: &impl Serialize) -> Self {
        Self(ChunkHash::of(&encode(inputs)).0)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    /// What went to the leader.
    Reply,
    /// What stayed, to be collected.
    Survey,
}

/// One build's, and their size.
type Results = (BTreeMap<(StageKey, Kind, u32), Payload>, u64);

#[derive(Default)]
struct Kept(Mutex<BTreeMap<JobId, Results>>);

/// Keeps a task's result until its build ends.
pub(super) fn keep(
    server: &Server,
    Fence { job, attempt }: Fence,
    key: (StageKey, Kind, u32),
    result: &impl Serialize,
) {
    if server.config.embedded {
        return;
    }
    let (kept, result) = (server.state::<Kept>(), encode(result));
    let mut builds = kept.0.lock();
    let (results, bytes) = builds.entry(job).or_insert_with(|| {
        let (control, kept) = (server.control.clone(), kept.clone());
        server.spawn(async move {
            control.superseded(Fence { job, attempt }).await;
            control.until(|it| (!it.jobs.contains_key(&job)).then_some(())).await;
            kept.0.lock().remove(&job);
        });
        Results::default()
    });
    if *bytes + result.len() as u64 <= server.config.memory_bytes / MEMORY_PART {
        *bytes += result.len() as u64;
        results.insert(key, Payload(result));
    }
}

pub(super) fn kept<T: DeserializeOwned>(
    server: &Server,
    job: JobId,
    key: (StageKey, Kind, u32),
) -> Option<T> {
    let result = server.state::<Kept>().0.lock().get(&job)?.0.get(&key)?.clone();
    decode(&result.0).ok()
}

/// Asks some servers for their replies to a stage's tasks.
#[derive(Serialize, Deserialize)]
pub(super) struct Recall {
    pub job: JobId,
    pub stage: StageKey,
    pub servers: Vec<ServerId>,
}

/// By task: who did it, and the encoded reply.
type Recalled = BTreeMap<u32, (ServerId, Payload)>;

impl Request for Recall {
    const NAME: &'static str = "build.recall";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Recalled, BuildError>;
}

pub(super) async fn recall(server: Arc<Server>, request: Recall) -> Result<Recalled, BuildError> {
    let (Recall { job, stage, servers }, mut all) = (request, Recalled::new());
    let here = async || {
        let kept = server.state::<Kept>();
        let (builds, replies) =
            (kept.0.lock(), (stage, Kind::Reply, 0)..=(stage, Kind::Reply, u32::MAX));
        let found = builds.get(&job).into_iter().flat_map(|it| it.0.range(replies.clone()));
        Ok(found.map(|(&(.., task), reply)| (task, (server.id, reply.clone()))).collect())
    };
    let onward = |servers: &[ServerId]| Recall { job, stage, servers: servers.to_vec() };
    teams::ask_all(&server, (&servers, LEAST_WAIT), (here, onward), |it| all.extend(it)).await;
    Ok(all)
}

#[derive(Clone, Copy)]
pub(super) enum Roster {
    Readers,
    /// Chosen later, so that a server that is lost meanwhile gets no tiles.
    Builders,
}

/// The servers that tasks are dealt to, in order. The first attempt saves them in the catalogue.
pub(super) struct Rosters {
    attempt: Attempt,
    /// By [`Roster`].
    lists: Vec<Vec<ServerId>>,
}

impl Rosters {
    /// Those of the first attempt, unless many of their servers are gone, one is full, or others have come.
    pub fn of(server: &Server, attempt: &Attempt) -> Self {
        let catalogue = server.control.catalogue();
        let mut lists: Vec<Vec<ServerId>> = decode(&attempt.job.saved).unwrap_or_default();
        let workers =
            super::room::with_disk(&catalogue, attempt.job.needs.disk_bytes, attempt.job.attempt);
        let workers = Vec::from_iter(workers.iter().map(|member| member.id));
        let is_full = |id: &ServerId| {
            workers.binary_search(id).is_err() && catalogue.bulk_workers().any(|it| it.id == *id)
        };
        let is_stale = |list: &Vec<ServerId>| {
            let up = list.iter().filter(|id| workers.binary_search(id).is_ok()).count();
            list.len() - up > (list.len() / 8).max(1)
                || workers.len() > up + 1
                || list.iter().any(is_full)
        };
        if lists.last().is_some_and(is_stale) {
            lists.clear();
        }
        Self { attempt: attempt.clone(), lists }
    }

    /// Its members. They are `fresh` if it has none yet.
    pub fn get(
        &mut self,
        server: &Server,
        roster: Roster,
        fresh: Vec<Arc<Member>>,
    ) -> Vec<Arc<Member>> {
        if let Some(list) = self.lists.get(roster as usize) {
            let catalogue = server.control.catalogue();
            let members = list.iter().map(|id| catalogue.members.get(id).cloned());
            return members.collect::<Option<_>>().unwrap_or(fresh);
        }
        self.lists.push(fresh.iter().map(|member| member.id).collect());
        // A save counts as progress, which a build that keeps killing servers must not seem to make.
        if self.attempt.job.setback.is_none() && fresh.len() > 1 {
            let (attempt, saved) = (self.attempt.clone(), encode(&self.lists));
            server.spawn(async move { _ = attempt.save(saved).await });
        }
        fresh
    }
}
