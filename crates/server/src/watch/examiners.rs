//! The few servers that examine a running job's excerpts. A lot draws them for each job.
//!
//! An examiner keeps nothing between two excerpts, and takes one only while it has an idle core.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ripplecast_api::{ApiError, TraceId};
use ripplecast_control::Trace;
use ripplecast_excerpt::{Early, Error, Examination, Result, Selection};
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_trace::ServerId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::crew::{call, lot};
use super::disk::Disk;
use super::holders::{Arrivals, Reading, in_background, unavailable};
use super::tasks;
use crate::Server;
use crate::memory;
use crate::query::route::is_fit;

/// With so many, one is nearly always idle on a cluster that is half busy.
const FEWEST: usize = 6;
/// A wide job keeps about half of these busy by itself.
const RANKS_PER_EXAMINER: usize = 4096;
const ANSWER_WITHIN: Duration = Duration::from_millis(500);
/// A user's work on the same core gets four fifths of it. Any lower, and looks starve on a shared machine.
const LOOK_PRIORITY: i32 = 10;
const THREAD_EVENTS: u64 = 2 << 20;
/// What an examination takes of the memory: for each event, for each rank, and besides.
const EVENT_BYTES: u64 = 12;
const RANK_BYTES: u64 = 12 << 10;
const LEAST_BYTES: u64 = 32 << 20;
/// Rank 0 may have fewer events than the others, by up to so many times and so many events.
const MOST_EVENTS: (u64, u64) = (2, 4 << 20);
/// With fewer than half as many, sums save too little.
const EVENTS_PER_SUM: u64 = 8;

/// Whether a server has an idle core and so much memory.
#[derive(Serialize, Deserialize)]
struct HasRoom(u64);

impl Request for HasRoom {
    const NAME: &'static str = "watch.room";
    type Reply = bool;
}

/// What an examiner makes of a selection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Depth {
    /// An [`Examination`] of its events.
    Events,
    /// The [`Early`] findings in its sums.
    Sums,
}

/// Asks for the result in JSON.
#[derive(Serialize, Deserialize)]
struct Examine {
    trace: TraceId,
    /// Of a catalogue that has the trace.
    version: u64,
    selection: Selection,
    reading: Reading,
    depth: Depth,
}

impl Request for Examine {
    const NAME: &'static str = "watch.examine";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Payload>;
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, HasRoom(bytes)| async move { has_room(&server, bytes) });
    server.handle(|server, _, request: Examine| async move { request.answer(&server).await });
}

fn cores(server: &Server) -> Arc<Semaphore> {
    let new = || Arc::new(Semaphore::new(server.config.threads.max(1)));
    server.state::<OnceLock<Arc<Semaphore>>>().get_or_init(new).clone()
}

fn has_room(server: &Server, bytes: u64) -> bool {
    cores(server).available_permits() > 0
        && !server.state::<Disk>().hangs()
        && memory::has_spare(server, bytes)
}

/// About how many events its graph has.
fn events((selection, depth): (&Selection, Depth), ranks: u32) -> u64 {
    selection.events(ranks) / if depth == Depth::Sums { EVENTS_PER_SUM } else { 1 }
}

fn memory_bytes(work: (&Selection, Depth), ranks: u32) -> u64 {
    LEAST_BYTES + EVENT_BYTES * events(work, ranks) + RANK_BYTES * u64::from(ranks)
}

pub(super) fn count(job: &Trace) -> usize {
    FEWEST + job.header.ranks as usize / RANKS_PER_EXAMINER
}

/// One of the job's examiners that can take an excerpt now, if there is one.
pub(super) async fn idle_one(
    server: &Server,
    job: &Trace,
    work: (&Selection, Depth),
) -> Result<Option<ServerId>> {
    let (catalogue, bytes) = (server.control.catalogue(), memory_bytes(work, job.header.ranks));
    // What a server stores takes some of its room for good.
    let fits = |memory_bytes| bytes <= memory::room_bytes(memory_bytes) / 4 * 3;
    let large = catalogue.bulk_workers().filter(|member| fits(member.memory_bytes));
    let mut all = Vec::from_iter(large.map(|member| member.id));
    if all.is_empty() {
        return Err(Error::Unsuited("no server has the memory for an excerpt".into()));
    }
    all.sort_by_cached_key(|&id| lot(job, id));
    all = all.into_iter().filter(|&id| is_fit(server, id)).take(count(job)).collect();
    // The look at the same steps asks at the same moment, and sums must not wait behind it.
    if work.1 == Depth::Sums {
        all.reverse();
    }
    for id in all {
        let is_idle = match id == server.id {
            true => has_room(server, bytes),
            false => server.net.call(id, &HasRoom(bytes), ANSWER_WITHIN).await.unwrap_or(false),
        };
        if is_idle {
            return Ok(Some(id));
        }
    }
    Ok(None)
}

pub(super) async fn examine(
    server: &Arc<Server>,
    examiner: ServerId,
    (trace, reading): (TraceId, &Reading),
    selection: &Selection,
) -> Result<Examination> {
    ask(server, examiner, (trace, reading), (selection, Depth::Events)).await
}

pub(super) async fn examine_sums(
    server: &Arc<Server>,
    examiner: ServerId,
    (trace, reading): (TraceId, &Reading),
    selection: &Selection,
) -> Result<Early> {
    ask(server, examiner, (trace, reading), (selection, Depth::Sums)).await
}

async fn ask<T: DeserializeOwned>(
    server: &Arc<Server>,
    examiner: ServerId,
    (trace, reading): (TraceId, &Reading),
    (selection, depth): (&Selection, Depth),
) -> Result<T> {
    let (version, selection) = (server.control.catalogue().version, selection.clone());
    let request = Examine { trace, version, selection, reading: reading.clone(), depth };
    let silent = || Error::Unavailable(format!("server {examiner} has stopped answering"));
    let Payload(json) = match examiner == server.id {
        true => request.answer(server).await?,
        false => call(server, examiner, &request).await.ok_or_else(silent)??,
    };
    serde_json::from_slice(&json).map_err(|error| unavailable(ApiError::internal(error)))
}

fn json(found: impl Serialize) -> Payload {
    Payload(serde_json::to_vec(&found).expect("findings serialise").into())
}

impl Examine {
    async fn answer(self, server: &Arc<Server>) -> Result<Payload> {
        let Self { trace, version, selection, reading, depth } = self;
        // Another owner may have been quicker since this server said that it had room.
        let cores = cores(server);
        let mut core = cores.clone().acquire_owned().await.expect("it is never closed");
        if server.control.catalogue().trace(trace).is_err() {
            server.control.reach(version).await.map_err(unavailable)?;
        }
        let job = server.control.catalogue().trace(trace).map_err(unavailable)?.clone();
        let events = events((&selection, depth), job.header.ranks);
        let bytes = memory_bytes((&selection, depth), job.header.ranks);
        let memory = memory::reserve_spare(server, bytes).await;
        let most_events = events * MOST_EVENTS.0 + MOST_EVENTS.1;
        let (began, source) = (Instant::now(), (&*job, &reading));
        let gather = async {
            Ok::<Box<dyn FnOnce() -> Result<Payload> + Send>, Error>(match depth {
                Depth::Events => {
                    let ranks = tasks::cut(server, source, &selection, most_events).await?;
                    let (chunks, header) =
                        (Arrivals::of(server, job.chunks_of), job.header.clone());
                    Box::new(move || {
                        ripplecast_excerpt::examine(Arc::new(chunks), &header, &selection, ranks)
                            .map(json)
                    })
                }
                Depth::Sums => {
                    let ranks = tasks::sum(server, source, &selection, most_events).await?;
                    Box::new(move || ripplecast_excerpt::examine_sums(&selection, ranks).map(json))
                }
            })
        };
        let work = unless_short(server, gather).await?;
        let (name, gathering) = (job.name.clone(), began.elapsed());
        // Half of the idle cores stay for other jobs.
        let more = (events / THREAD_EVENTS).min(cores.available_permits() as u64 / 2);
        cores.try_acquire_many_owned(more as u32).into_iter().for_each(|more| core.merge(more));
        let threads = core.num_permits();
        let examine = move || {
            let _held = (core, memory);
            work()
        };
        let found =
            unless_short(server, in_background(server, (threads, LOOK_PRIORITY), examine)).await;
        tracing::debug!(trace = name, ?depth, events, ?gathering, in_all = ?began.elapsed(), "a look has ended");
        found
    }
}

/// A look gives its memory up as soon as other work waits for it.
async fn unless_short<T>(server: &Server, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        done = work => done,
        () = memory::shortage(server) => Err(Error::Unavailable("other work needs the memory".into())),
    }
}
