//! Keeps a note of the jobs that are going and the memory in use, for a restart to report.
//!
//! The note is gone after an orderly stop, so finding one means that the server died. It is only
//! evidence: it is never synced, and one that cannot be written or read is done without.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ripplecast_control::{Catalogue, Command, Fence, Job, JobId, LastMemory};

use super::{group_limit_bytes, resident_bytes};
use crate::Server;

const FILE: &str = "working";
const PERIOD: Duration = Duration::from_millis(25);
const GROWING_FOR: Duration = Duration::from_millis(200);

/// The jobs with their counts of crashes.
type Note = (Vec<(JobId, u32)>, LastMemory);

/// Held over each write, so that none comes after the stop.
#[derive(Default)]
struct Stopped(Mutex<bool>);

pub(crate) fn register(server: &Arc<Server>) {
    let (own, stopped) = (server.clone(), server.state::<Stopped>());
    server.spawn(async move {
        own.ready().await;
        report(&own).await;
        keep_note(&own, &stopped).await;
    });
}

pub(crate) fn stop(server: &Server) {
    *server.state::<Stopped>().0.lock() = true;
    std::fs::remove_file(server.config.data.join(FILE)).ok();
}

async fn report(server: &Server) {
    let bytes = std::fs::read(server.config.data.join(FILE)).unwrap_or_default();
    let Ok((jobs, memory)) = postcard::from_bytes::<Note>(&bytes) else {
        return;
    };
    // Users kill commands for reasons of their own.
    if !jobs.is_empty() && (memory.resident_bytes > memory.limit_bytes || !server.config.embedded) {
        tracing::warn!(?jobs, ?memory, "this server died while jobs were going");
        let crashed = Command::Crashed { server: server.id, jobs, memory };
        while server.control.propose(crashed.clone()).await.is_err() {}
    }
}

async fn keep_note(server: &Server, stopped: &Arc<Stopped>) {
    // The last look before a kill is always somewhat below the system's limit.
    let limit_bytes = group_limit_bytes().map_or(u64::MAX, |limit| limit / 4 * 3);
    let limit_bytes = limit_bytes.min(server.config.memory_bytes);
    // When each attempt that is going was first seen. One that is held back has not begun.
    let mut seen = BTreeMap::<Fence, Instant>::new();
    let mut going = |catalogue: &Catalogue| -> Vec<_> {
        seen.retain(|&fence, _| !catalogue.is_superseded(fence));
        let jobs = catalogue.jobs.values().filter(|job| job.admitted);
        let has_begun = |job: &&Arc<Job>| {
            seen.entry(job.fence()).or_insert_with(Instant::now).elapsed() >= job.crashes.hold()
        };
        jobs.filter(has_begun).map(|job| (job.id, job.crashes.count)).collect()
    };
    let has_jobs = |catalogue: &Catalogue| catalogue.jobs.values().any(|job| job.admitted);
    let (mut written, mut peak) = (None, (0, Instant::now()));
    loop {
        // In whole MiB, so that most looks find nothing to write.
        let resident_bytes = resident_bytes() >> 20 << 20;
        if resident_bytes > peak.0 {
            peak = (resident_bytes, Instant::now());
        }
        let memory =
            LastMemory { resident_bytes, limit_bytes, growing: peak.1.elapsed() < GROWING_FOR };
        let note: Note = (going(&server.control.catalogue()), memory);
        if written.as_ref() != Some(&note) {
            let bytes = postcard::to_stdvec(&note).expect("a note serialises");
            let (path, stopped) = (server.config.data.join(FILE), stopped.clone());
            let write = move || match *stopped.0.lock() {
                true => Ok(()),
                // In place, since a kill just after truncating would leave no note.
                false => (File::options().write(true).create(true).truncate(false).open(path))?
                    .write_all_at(&bytes, 0),
            };
            tokio::task::spawn_blocking(write).await.ok();
        }
        if written.insert(note).0.is_empty() && !has_jobs(&server.control.catalogue()) {
            server.control.until(|catalogue| has_jobs(catalogue).then_some(())).await;
        } else {
            tokio::time::sleep(PERIOD).await;
        }
    }
}
