//! Finds the graphs, results and summaries that no server has any more, by following them as a backup does.
//!
//! Holders only compare their copies with each other, so no count misses these. An audit visits all that
//! is stored, and so is made only after damage, a removal or several restarts. The catalogue keeps its outcome.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use ripplecast_api::{ApiError, RunId, TraceId};
use ripplecast_control::{Audit, Caller, Catalogue, Command};
use ripplecast_store::backup::Need;
use ripplecast_store::{Owner, StoreError};
use tokio::sync::{Mutex, oneshot};
use tokio::time::{sleep, timeout};

use super::{OWNERS_AT_ONCE, needs};
use crate::Server;

const LOOK_PERIOD: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_secs(10);
/// How long a status waits. A read takes over 2 s to call something lost.
const PATIENCE: Duration = Duration::from_secs(4);
/// An audit ends once it has found so many, and is made again when those are deleted.
const MOST_LOST: usize = 1000;
const NAMED: usize = 10;
const LOST: &str = "graphs, results or summaries that are lost or damaged on every server";
const CURE: &str =
    "if no disk with them can be brought back, delete those, and import or run them again";
const UNCHECKED: &str = "graphs, results and summaries are still to be checked for losses";

/// This server's last audit, in case the catalogue could not take it. It is locked during the next.
#[derive(Default)]
struct Latest(Arc<Mutex<Audit>>);

/// A restart forgets damage, so its audit does not wait for someone to ask.
pub(crate) async fn audit_after_damage(server: Arc<Server>) {
    let mut audited = 0;
    loop {
        sleep(LOOK_PERIOD).await;
        let (damage, catalogue) = (server.store.damage(), server.control.catalogue());
        if damage == audited || catalogue.members.values().any(|member| !member.alive) {
            continue;
        }
        match update(&server, &mut *server.state::<Latest>().0.lock().await).await {
            Ok(()) if catalogue.audit().is_some() => audited = damage,
            _ => sleep(RETRY_PAUSE).await,
        }
    }
}

/// For the status of a cluster that has no other problem.
pub(crate) async fn lost_results(server: &Arc<Server>, by: &Caller) -> Option<String> {
    let audited = async {
        let mut latest = server.state::<Latest>().0.clone().lock_owned().await;
        let (own, (tell, outcome)) = (server.clone(), oneshot::channel());
        server.spawn(async move {
            let updated = update(&own, &mut latest).await;
            tell.send(updated.map(|()| latest.lost.clone())).ok();
        });
        outcome.await.ok()?.ok()
    };
    // A home's server ends with its command, and so would never finish.
    let patience = if server.config.embedded { 10 * PATIENCE } else { PATIENCE };
    let (found, catalogue) = (timeout(patience, audited).await, server.control.catalogue());
    match found {
        Ok(Some(lost)) => describe(&catalogue, by, &lost),
        _ => describe(&catalogue, by, &catalogue.audit()?.lost).or(Some(UNCHECKED.into())),
    }
}

fn describe(catalogue: &Catalogue, by: &Caller, lost: &[Owner]) -> Option<String> {
    let trace = |id| catalogue.trace_for(by, TraceId(id)).ok().map(|trace| &trace.name);
    let name = |&owner: &Owner| match owner {
        Owner::Trace(id) => Some(format!("{:?}", trace(id)?)),
        Owner::Summary(id) => Some(format!("the summary of {:?}", trace(id)?)),
        Owner::Run(_) => Some(catalogue.run_for(by, RunId(owner.number())).ok()?.id.to_string()),
    };
    let lost = still_listed(catalogue, lost);
    let mut names = Vec::from_iter(lost.iter().filter_map(name).take(NAMED));
    match lost.len() - names.len() {
        0 => {}
        _ if names.is_empty() => names.push("other users'".into()),
        _ => names.push("and more".into()),
    }
    (!lost.is_empty()).then(|| format!("{LOST}: {}; {CURE}", names.join(", ")))
}

fn still_listed(catalogue: &Catalogue, owners: &[Owner]) -> Vec<Owner> {
    owners.iter().copied().filter(|&owner| !needs::of(catalogue, owner).is_empty()).collect()
}

/// Makes `latest` hold for the present, with a new audit if need be.
async fn update(server: &Server, latest: &mut Audit) -> Result<(), ApiError> {
    let catalogue = server.control.catalogue();
    let Some(kept) = catalogue.audit() else { return Ok(()) };
    let damage = server.store.count_damage().await;
    let after = catalogue.mishaps(damage.ok_or_else(|| ApiError::unavailable(UNCHECKED))?);
    if kept.after == after {
        latest.clone_from(kept);
    }
    let listed = still_listed(&catalogue, &latest.lost);
    if latest.after == after && (latest.lost.len() < MOST_LOST || !listed.is_empty()) {
        // A disk may have been brought back.
        let named = listed.iter().take(NAMED).map(|&owner| is_lost(server, owner));
        if !try_join_all(named).await?.contains(&false) {
            return Ok(());
        }
    }
    let traces = catalogue.traces.values().filter(|trace| !trace.is_temporary());
    let owners = Vec::from_iter(traces.flat_map(|trace| {
        let mut what_ifs = catalogue.runs.of_trace(trace.id);
        what_ifs.retain(|&run| trace.recordings().all(|recording| recording != run));
        let own = [Owner::Trace(trace.id.0), Owner::Summary(trace.id.0)];
        own.into_iter().chain(what_ifs.into_iter().map(|run| catalogue.run_owner(run)))
    }));
    let check = |owner| async move { is_lost(server, owner).await.map(|it| it.then_some(owner)) };
    let lost = stream::iter(owners).map(check).buffer_unordered(OWNERS_AT_ONCE);
    let lost = lost.filter_map(|outcome| std::future::ready(outcome.transpose()));
    let mut lost: Vec<Owner> = lost.take(MOST_LOST).try_collect().await?;
    lost.sort_unstable();
    *latest = Audit { after, lost: lost.into() };
    timeout(LOOK_PERIOD, server.control.propose(Command::NoteAudit(latest.clone()))).await.ok();
    Ok(())
}

async fn is_lost(server: &Server, owner: Owner) -> Result<bool, ApiError> {
    // What this release cannot decode is not lost.
    let needs =
        || Vec::from_iter(needs::of(&server.control.catalogue(), owner).into_iter().flatten());
    let check = async {
        let mut blobs = Vec::new();
        for Need { blob, refers_to } in needs() {
            blobs.push(blob);
            if let Some(refers_to) = refers_to {
                let bytes = server.store.get(&blob).await?;
                blobs.extend(server.compute(move || refers_to(&bytes)).await.unwrap_or_default());
            }
        }
        // As for a backup, what lay under a deleted snapshot is not needed.
        blobs.retain(|blob| !server.control.catalogue().may_free(blob.owner));
        server.store.check_blobs(&blobs).await
    };
    match check.await {
        Ok(()) | Err(StoreError::Deleted(_)) => Ok(false),
        Err(StoreError::Lost(_) | StoreError::Unreadable(_)) => Ok(true),
        Err(error) => Err(error.into()),
    }
}
