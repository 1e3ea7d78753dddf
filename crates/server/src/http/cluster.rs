//! Whether a server lives, how the cluster fares, and removing servers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use futures::FutureExt;
use futures::future::join_all;
use ripplecast_api::{ApiError, ClusterStatus, ServerInfo, TraceId, Wait};
use ripplecast_control::{Caller, Catalogue, Command, LostChunks, Member, NO_MAJORITY_CURE};
use ripplecast_store::{COPIES, Health, Owner, StoreError};
use serde::Deserialize;
use tokio::time::{sleep, timeout};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{Answer, Routes, describe, hold};
use crate::Server;
use crate::auth::{Auth, LocalAuth};
use crate::collect::{Unreachable, unreachable, uploads};

const MAJORITY_TIMEOUT: Duration = Duration::from_secs(2);
/// A copy that takes longer to arrive is reported.
const FLIGHT_TIME: Duration = Duration::from_millis(500);
const NO_MAJORITY: &str = "this server cannot reach a majority of the cluster's voters";
const NEEDED: &str = "the servers that are down may hold the only copy of some data, so start them, \
    and `ripplecast cluster adopt` any that a recovery left out; \
    if their disks are gone for good, give that data up with";
const DRAIN_WAITS: &str = "a drain waits for a third machine to take its copies, so start the servers \
    that are down or add one; to go on with two copies, run";
const LOG_WAITS: &str = "no server that is up can take them, so start those that are down or add a \
    machine; to go on with fewer, run";
const STALLED: &str = "voters that cannot write the Raft log";
const STALLED_CURE: &str = "see in their logs whether their disks are full, hang or have failed";
const LOST: &str = "chunks that are lost or damaged on every server";
const LOST_CURE: &str =
    "if no disk with them can be brought back, delete those traces and import them again";
const LOST_EARLIER: &str = "chunks that were lost when this server last could count them";
const DOUBTED: &str = "open traces that may have lost chunks with the servers that were given up";
const DOUBTED_CURE: &str =
    "only their seal tells, so keep their spools or files, and import those again";
const DISPLACED: &str = "servers in whose folder another has started";
const DISPLACED_CURE: &str = "mount any volume that is missing; if a mount hides a folder with data, \
    move that elsewhere, start it there with its --name at another address, and drain it";

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(alive))
        .routes(routes!(ready))
        .routes(routes!(fit))
        .routes(routes!(status))
        .routes(routes!(drain))
        .routes(routes!(forget))
        .routes(routes!(forget_lost_packs))
}

/// Answers as long as the process runs.
#[utoipa::path(
    get, path = "/healthz", tag = "cluster", security(()),
    responses((status = OK, description = "Always true", body = bool,
        content_type = "application/json"))
)]
async fn alive() -> Json<bool> {
    Json(true)
}

/// Says whether this server reaches its cluster promptly, and has no slow disk or link.
#[utoipa::path(
    get, path = "/fitz", tag = "cluster", security(()),
    responses((status = OK, description = "False if another would serve better", body = bool,
        content_type = "application/json"))
)]
async fn fit(State(server): State<Arc<Server>>) -> Json<bool> {
    let is_impaired = server.net.health(|health, now| health.is_impaired(now));
    Json(!is_impaired && server.control.is_in_touch().await)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Readiness {
    /// The longest to wait, up to 60,000.
    wait_ms: Option<u64>,
    /// The process that is meant. Any other that has its port answers 409.
    pid: Option<u32>,
}

/// Succeeds once this server has joined its cluster and caught up.
#[utoipa::path(
    get, path = "/readyz", tag = "cluster", security(()),
    params(Readiness),
    responses((status = OK, description = "Always true", body = bool,
        content_type = "application/json"))
)]
async fn ready(
    State(server): State<Arc<Server>>,
    Query(Readiness { wait_ms, pid }): Query<Readiness>,
) -> Answer<bool> {
    if pid.is_some_and(|pid| pid != std::process::id()) {
        return Err(ApiError::conflict("another process listens at this address").into());
    }
    hold(&server, Wait { wait_ms }, server.ready().map(Ok)).await?;
    server.control.check_ready()?;
    Ok(Json(true))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Freshness {
    /// Lets a server that reaches no majority answer with what it last knew, if the caller is its
    /// own user or has the first token.
    #[serde(default)]
    stale: bool,
}

/// Shows the cluster's health, servers and queue.
#[utoipa::path(
    get, path = "/v1/cluster", tag = "cluster",
    params(Freshness),
    responses((status = OK, description = "The cluster's state", body = ClusterStatus))
)]
async fn status(
    State(server): State<Arc<Server>>,
    LocalAuth(caller): LocalAuth,
    Query(Freshness { stale }): Query<Freshness>,
) -> Answer<ClusterStatus> {
    caller.may_read()?;
    let unready = server.control.check_ready().err();
    let confirmed = unready.is_none()
        && matches!(timeout(MAJORITY_TIMEOUT, server.control.read()).await, Ok(Ok(_)));
    let busy = server.control.busy_leader().filter(|_| !confirmed && unready.is_none());
    if let Some(busy) = busy.clone().filter(|_| !stale || caller.token.is_some()) {
        return Err(busy.into());
    }
    if !confirmed && !stale {
        let mismatch = server.net.mismatch().map(ApiError::from);
        return Err(mismatch.unwrap_or_else(|| ApiError::unavailable(NO_MAJORITY)).into());
    }
    if !confirmed && caller.token.is_some() {
        let cause = format!("{NO_MAJORITY}, so it cannot tell whether the token still holds");
        let cure = "start the other servers; the admin's first token shows what this one last knew";
        return Err(ApiError::unavailable(cause).cure(cure).into());
    }
    let unread = server.store.recall_damage().await.err();
    let ((stored, are_in_flight), stalled) = match confirmed {
        true => tokio::join!(biased; count_copies(&server), server.control.stalled_voters()),
        false if unready.is_some() => Default::default(),
        false => ((server.store.health().await, false), Vec::new()),
    };
    let catalogue = match confirmed {
        true => server.control.catalogue(),
        false => server.control.last_known().await,
    };
    catalogue.check_token(&caller, server.control.time().earliest)?;
    let Unreachable { chunks, open_traces } = unreachable(&catalogue, &stored);
    let losses = server.control.lost_chunks(&catalogue);
    let (lost, lost_earlier, unchecked) =
        (&losses.confirmed, &losses.earlier, losses.unchecked_traces);
    let displaced = Vec::from_iter(catalogue.needed_with_heirs().map(|it| it.id.to_string()));
    let needed = Vec::from_iter(catalogue.needed().map(|it| it.id.to_string()));
    let missing_copies = stored.under_replicated;
    let missing_voters = catalogue.missing_log_copies() as u64;
    let machines = catalogue.domains_up();
    let mut servers = describe_servers(&server, &catalogue, &stored, confirmed).await;
    // Shorter names first puts hpc-2 before hpc-10.
    servers.sort_by_cached_key(|it| (it.machine.len(), it.machine.clone(), it.address.clone()));
    let down = servers.iter().filter(|it| !it.alive || it.silent).count();
    let silent = servers.iter().filter(|it| it.silent).count();
    let late = stored.silent.len().saturating_sub(silent);
    let mismatch = server.net.mismatch().filter(|it| catalogue.has_address(&it.address));
    let awaited = Vec::from_iter(catalogue.awaited_by_drains().map(|it| it.id.to_string()));
    let cure = if unready.is_none() { format!("; {NO_MAJORITY_CURE}") } else { String::new() };
    let is_damaged = |id: &TraceId| server.store.has_damaged_only_copy(Owner::Trace(id.0));
    let open = catalogue.traces.uploading().filter(|it| it.is_open()).map(|it| it.id);
    let damaged = open.filter(is_damaged).filter_map(|id| catalogue.trace_for(&caller, id).ok());
    let damaged = Vec::from_iter(damaged.map(|trace| format!("{:?}", trace.name)));
    let problems = [
        unready.or(mismatch.map(ApiError::from)).map(|error| error.to_string()),
        unread.map(|error| error.to_string()),
        (!confirmed).then(|| match busy {
            Some(busy) => format!("this report may be old, since {busy}"),
            None => {
                format!("{NO_MAJORITY}, so nothing can change, and this report may be old{cure}")
            }
        }),
        (machines < 2 && !server.config.embedded)
            .then(|| "uploads are refused until servers on two machines are up".into()),
        (down > 0).then(|| {
            format!("{down} of the {} servers cannot be reached", catalogue.members.len())
        }),
        (lost.chunks > 0)
            .then(|| format!("{LOST}: {}; {LOST_CURE}", loss(lost, &catalogue, &caller))),
        (lost_earlier.chunks > 0)
            .then(|| format!("{LOST_EARLIER}: {}", loss(lost_earlier, &catalogue, &caller))),
        (!damaged.is_empty()).then(|| {
            let names = damaged.join(", ");
            format!(
                "open traces with damaged chunks: {names}; upload those again, or delete the trace"
            )
        }),
        (chunks > 0).then(|| format!("chunks that no server that is up has: {chunks}")),
        (open_traces > 0).then(|| {
            format!("open traces that may have chunks only on servers that are down: {open_traces}")
        }),
        (stored.reachable_chunks.is_some() && !needed.is_empty())
            .then(|| format!("{NEEDED} `ripplecast cluster forget {}`", needed.join(" "))),
        (!awaited.is_empty())
            .then(|| format!("{DRAIN_WAITS} `ripplecast cluster forget {}`", awaited.join(" "))),
        (!stored.with_lost_packs.is_empty())
            .then(|| StoreError::lost_packs(stored.with_lost_packs.iter().copied()).to_string()),
        catalogue.check_restored().err().map(|error| error.to_string()),
        (stored.reachable_chunks.is_some() && !displaced.is_empty())
            .then(|| format!("{DISPLACED}: {}; {DISPLACED_CURE}", displaced.join(", "))),
        (silent > 0).then(|| format!("servers that count as up but do not answer: {silent}")),
        (late > 0).then(|| {
            format!("servers that answer, but did not count their copies in time: {late}")
        }),
        (missing_copies > 0 && !are_in_flight)
            .then(|| format!("copies of stored data still to be made: {missing_copies}")),
        (missing_voters > 0).then(|| missing_log_copies(&server, &catalogue)),
        (!stalled.is_empty()).then(|| format!("{STALLED}: {}; {STALLED_CURE}", stalled.join(", "))),
        (unchecked > 0)
            .then(|| format!("traces that cannot be checked for lost chunks now: {unchecked}")),
    ];
    let mut problems: Vec<_> = problems.into_iter().flatten().collect();
    if problems.is_empty() {
        problems.extend(crate::backup::lost_results(&server, &caller).await);
    }
    let mut queue =
        describe::runs(&server, &catalogue, &catalogue.unfinished_runs_for(&caller)).await;
    queue.sort_by_key(|run| run.queue_position);
    // What is stored has not lost its second copy by a machine's being down.
    let listed = BTreeSet::from_iter(catalogue.members.values().map(|member| &member.domain));
    let copies = machines.max(listed.len().min(2)).clamp(1, COPIES) as u32;
    Ok(Json(ClusterStatus {
        cluster: server.control.cluster().map(|it| it.to_string()).unwrap_or_default(),
        release: catalogue.working_release.to_string(),
        healthy: problems.is_empty(),
        problems,
        notices: [server.control.expiry_hold(&catalogue), doubted_uploads(&catalogue, &caller)]
            .into_iter()
            .flatten()
            .collect(),
        leader: server.control.leader().filter(|_| confirmed).map(|(leader, _)| leader),
        copies,
        zones: catalogue.zones() as u32,
        under_replicated: (missing_copies + missing_voters + COPIES as u64 * chunks + open_traces)
            .max(u64::from(!confirmed))
            .max(stalled.len() as u64),
        unreachable_chunks: chunks,
        lost_chunks: losses.chunks(),
        servers,
        queue,
        uploads: uploads(&catalogue, &caller, &stored),
    }))
}

/// One that was late with its count may only have been waiting for others, so a ping decides.
async fn describe_servers(
    server: &Server,
    catalogue: &Catalogue,
    stored: &Health,
    confirmed: bool,
) -> Vec<ServerInfo> {
    let describe = async |member: &Arc<Member>| {
        // A store that has not been told the members yet has asked none of them.
        let time_limit = match stored.epoch {
            0 => Some(MAJORITY_TIMEOUT),
            _ => stored.silent.contains(&member.id).then_some(FLIGHT_TIME),
        };
        let silent = match time_limit.filter(|_| member.alive) {
            Some(time_limit) => !server.net.ping(member.id, time_limit).await,
            None => false,
        };
        let alive = member.alive && (confirmed || !silent);
        ServerInfo { alive, silent, ..server_info(catalogue, member) }
    };
    let mut described = Vec::new();
    for member in catalogue.members.values() {
        described.push(describe(member));
    }
    join_all(described).await
}

fn missing_log_copies(server: &Server, catalogue: &Catalogue) -> String {
    let missing =
        format!("copies of the Raft log still to be made: {}", catalogue.missing_log_copies());
    let full = server.control.without_room_for_log();
    if !full.is_empty() && catalogue.missing_voters() > 0 {
        return format!("{missing}; make room for it on the disks of {}", full.join(", "));
    }
    let down = catalogue.members.values().filter(|member| !member.alive);
    let down = Vec::from_iter(down.map(|member| member.id.to_string()));
    // One that is needed has a line of its own, which says what forgetting it gives up.
    if down.is_empty() || catalogue.missing_voters() > 0 || catalogue.needed().next().is_some() {
        return missing;
    }
    format!("{missing}; {LOG_WAITS} `ripplecast cluster forget {}`", down.join(" "))
}

/// Also says whether all missing copies are those of writes under way, which are no problem.
async fn count_copies(server: &Server) -> (Health, bool) {
    let first = server.control.count_copies(&server.store).await;
    if !first.may_be_in_flight() {
        return (first, false);
    }
    sleep(FLIGHT_TIME).await;
    let (second, catalogue) =
        (server.control.count_copies(&server.store).await, server.control.catalogue());
    // After a fault, only a count that finds nothing missing makes it safe to lose the next disk.
    let is_settled = !catalogue.awaits_count() && !catalogue.may_withdraw_thin();
    let are_in_flight = is_settled && second.is_in_flight(&first);
    (second, are_in_flight)
}

fn doubted_uploads(catalogue: &Catalogue, by: &Caller) -> Option<String> {
    let doubted = catalogue.traces.uploading().filter(|it| catalogue.may_have_lost_chunks(it));
    let traces = Vec::from_iter(doubted.map(|trace| trace.id));
    (!traces.is_empty())
        .then(|| format!("{DOUBTED}: {}; {DOUBTED_CURE}", names(&traces, catalogue, by)))
}

fn loss(LostChunks { chunks, traces }: &LostChunks, catalogue: &Catalogue, by: &Caller) -> String {
    format!("{chunks}, of {}", names(traces, catalogue, by))
}

fn names(traces: &[TraceId], catalogue: &Catalogue, by: &Caller) -> String {
    const NAMED: usize = 10;
    let visible = traces.iter().filter_map(|&id| catalogue.trace_for(by, id).ok());
    let mut names = Vec::from_iter(visible.take(NAMED).map(|trace| format!("{:?}", trace.name)));
    match traces.len() - names.len() {
        0 => {}
        _ if names.is_empty() => names.push("other users' traces".into()),
        unnamed => names.push(format!("{unnamed} more")),
    }
    names.join(", ")
}

fn server_info(catalogue: &Catalogue, member: &Member) -> ServerInfo {
    ServerInfo {
        id: member.id,
        name: member.home.clone(),
        address: member.address.clone(),
        machine: member.machine.clone(),
        zone: member.zone.clone(),
        cores: member.cores,
        memory_bytes: member.memory_bytes,
        alive: member.alive,
        silent: false,
        needed: !member.alive && !member.covered,
        draining: member.draining,
        release: member.release.to_string(),
        voter: catalogue.voters.contains(&member.id),
    }
}

/// Moves a server's data and work to the others. It then leaves the cluster and stops.
#[utoipa::path(
    post, path = "/v1/servers/{server}/drain", tag = "cluster",
    params(("server" = String, Path, description = "The server's id or address")),
    responses((status = OK, description = "The server", body = ServerInfo))
)]
async fn drain(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(name): Path<String>,
) -> Answer<ServerInfo> {
    by.may_administer()?;
    let catalogue = server.control.read().await?;
    let member = find_member(&server, &catalogue, &name, true)?;
    let info = ServerInfo { draining: true, ..server_info(&catalogue, member) };
    server.control.propose(Command::Drain { by, server: info.id, draining: true }).await?;
    Ok(Json(info))
}

/// Takes a server that is down off the list, and declares lost whatever only it held.
///
/// It needs the header `Ripplecast-Version`, from an earlier reply.
#[utoipa::path(
    post, path = "/v1/servers/{server}/forget", tag = "cluster",
    params(("server" = String, Path, description = "The server's id or address")),
    responses((status = OK, description = "The server, as it was listed", body = ServerInfo))
)]
async fn forget(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(name): Path<String>,
) -> Answer<ServerInfo> {
    by.may_administer()?;
    let catalogue = server.control.read().await?;
    let info = server_info(&catalogue, find_member(&server, &catalogue, &name, false)?);
    if by.is_undated {
        return Err(ApiError::undated("give up a server that has come back since", None).into());
    }
    server.control.propose(Command::DeclareLost { by, server: info.id }).await?;
    Ok(Json(info))
}

/// Declares lost whatever was only in the packs that a server, which is up, cannot read.
///
/// It needs the header `Ripplecast-Version`, from an earlier reply.
#[utoipa::path(
    post, path = "/v1/servers/{server}/forget-lost-packs", tag = "cluster",
    params(("server" = String, Path, description = "The server's id or address")),
    responses((status = OK, description = "The server", body = ServerInfo))
)]
async fn forget_lost_packs(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(name): Path<String>,
) -> Answer<ServerInfo> {
    by.may_administer()?;
    let catalogue = server.control.read().await?;
    let member = find_member(&server, &catalogue, &name, true)?;
    if by.is_undated {
        return Err(ApiError::undated("give up packs that have been lost since", None).into());
    }
    if !member.alive {
        let cure = format!("start it, or run `ripplecast cluster forget {}`", member.id);
        return Err(ApiError::conflict(format!("server {} is down", member.id)).cure(cure).into());
    }
    // Packs are missed when a server starts.
    if by.as_of < Some(member.starts) {
        return Err(ApiError::overtaken().into());
    }
    server.store.give_up_packs(member.id).await?;
    Ok(Json(server_info(&catalogue, member)))
}

/// A server that is down may share its address with another. `alive` says which is meant then.
fn find_member<'a>(
    server: &Server,
    catalogue: &'a Catalogue,
    name: &str,
    alive: bool,
) -> Result<&'a Arc<Member>, ApiError> {
    let named = catalogue.members.values().filter(|member| {
        name == member.id.to_string()
            || name == member.address
            || name == server.url_of(&member.address)
    });
    only_one(named.collect(), name, alive)
}

fn only_one<'a>(
    mut named: Vec<&'a Arc<Member>>,
    name: &str,
    alive: bool,
) -> Result<&'a Arc<Member>, ApiError> {
    if named.iter().any(|member| member.alive == alive) {
        named.retain(|member| member.alive == alive);
    }
    match named[..] {
        [member] => Ok(member),
        [] => Err(ApiError::not_found(format!("the cluster has no server {name:?}"))
            .cure("`ripplecast cluster status` lists their ids and addresses")),
        _ => {
            let each = named.iter().map(|it| format!("{} on {}", it.id, it.machine));
            let each = Vec::from_iter(each).join(", ");
            Err(ApiError::conflict(format!("several servers have had the address {name}: {each}"))
                .cure("give the id of the one that you mean"))
        }
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_control::{Change, Profile};
    use ripplecast_trace::ServerId;

    use super::*;

    #[test]
    fn an_address_that_two_lost_servers_have_had_names_neither() {
        let mut catalogue = Catalogue::default();
        let mut join = |id: u64| {
            let profile =
                Profile { id: ServerId(id), machine: id.to_string(), ..Profile::default() };
            let command = Command::Join { profile, free_disk_bytes: 0 };
            catalogue.apply(&Change { unix_ms: 0, command }).unwrap();
            let find = |alive| only_one(catalogue.members.values().collect(), "a", alive);
            [true, false].map(|alive| find(alive).ok().map(|member| member.id.0))
        };
        assert_eq!(join(1), [Some(1), Some(1)]);
        assert_eq!(join(2), [Some(2), Some(1)]);
        assert_eq!(join(3), [Some(3), None]);
    }
}
