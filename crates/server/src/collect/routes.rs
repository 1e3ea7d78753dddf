//! The HTTP calls of an upload. Each may be repeated, on any server.
//!
//! A batch's body is read into memory only after the store has admitted it.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};

use axum::extract::{Path, Query, State};
use bytes::Bytes;
use futures::StreamExt;
use ripplecast_api::upload::{
    Acknowledgement, Batch, DiscardRequest, MAX_BATCH_BYTES, MAX_BATCH_ITEMS, SealReply,
    SealRequest, UploadInfo, UploadRequest,
};
use ripplecast_api::{ApiError, Deleted, ErrorKind, Provenance, TraceId, TraceState};
use ripplecast_control::{Command, Deletable, Maker, Opening, Trace};
use ripplecast_net::{Buffer, claim};
use ripplecast_schedule::Cost;
use ripplecast_store::{Admission, Owner, Upload};
use ripplecast_trace::{ChunkHash, RankId};
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;

use utoipa_axum::routes;

use crate::Server;
use crate::auth::{Auth, Caller, LocalAuth};
use crate::http::forward::refusal_of_working_release;
use crate::http::{Answer, Failure, Routes, reply};
use crate::memory::{self, Holding, User};

const COLLECTORS: usize = 8;
/// The first protocol with [`Command::OpenRunningTrace`].
const CREWS_PROTOCOL: u8 = 7;
/// A client that sends less than this in so long has stalled, and gives its admission back.
const BODY_PACE: (usize, Duration) = (64 << 10, Duration::from_secs(30));
/// What a server's bookkeeping for one item takes, and the least that an item takes in a body.
const ITEM_MEMORY_BYTES: usize = 400;
const ITEM_BODY_BYTES: usize = 13;
const LARGE_BODY_BYTES: usize = 1 << 20;

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(create_upload))
        .routes(routes!(find_holders))
        .routes(routes!(upload_chunks))
        .routes(routes!(read_chunk))
        .routes(routes!(seal_trace))
        .routes(routes!(discard_trace))
}

/// Creates a trace, or joins the upload of the one with this name and header.
#[utoipa::path(post, path = "/v1/uploads", tag = "uploads", request_body = UploadRequest,
    responses((status = 200, body = UploadInfo)))]
async fn create_upload(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    head: Parts,
    Json(request): Json<UploadRequest>,
) -> Result<Response, Failure> {
    crate::topology::check(&server, request.topology.as_ref()).await?;
    // It is the working release that has to read it.
    if request.topology.is_some()
        && server.stands_by()
        && let Some(refusal) = refusal_of_working_release(&server, head, &request).await?
    {
        return Ok(refusal);
    }
    Ok(open_upload(server, by, request).await?.into_response())
}

async fn open_upload(
    server: Arc<Server>,
    by: Caller,
    request: UploadRequest,
) -> Answer<UploadInfo> {
    let UploadRequest {
        name,
        header,
        steps,
        forget_steps,
        key,
        labels,
        recorded_at,
        running,
        topology,
    } = request;
    let provenance = Provenance { labels, recorded_at, topology: None };
    provenance.check()?;
    header.check().map_err(ApiError::invalid)?;
    steps.iter().try_for_each(|steps| steps.check().map_err(ApiError::invalid))?;
    catch_up(&server, &by).await?;
    let _turn = super::turns::take(&server, &name).await;
    let catalogue = server.control.catalogue();
    server.check_has_peer(&catalogue)?;
    catalogue
        .find_trace(&by, &name)
        .map_or_else(|_| server.check_may_store_more(), |trace| refuse_snapshot(trace))?;
    if catalogue.find_trace(&by, &name).is_err()
        && let Err(refusal) = crate::quota::check(&server, &by.user).await
        // Another host of the job may have begun it meanwhile.
        && server.control.read().await?.find_trace(&by, &name).is_err()
    {
        by.may_follow(&name)?;
        return Err(refusal.into());
    }
    let (maker, forgets_steps) = (key.as_deref().map(Maker::of), forget_steps && steps.is_none());
    // All ranks of a job ask at once, and only the first needs an entry in the log.
    let has_topology = |trace: &Trace| {
        topology.as_deref().is_none_or(|text| catalogue.topology_of(trace).as_deref() == Some(text))
    };
    let label =
        |trace| Command::LabelTrace { by: by.clone(), trace, provenance: provenance.clone() };
    let choose = |trace, steps| Command::ChooseSteps { by: by.clone(), trace, steps };
    // A topology is for good, so a call that is refused for anything else must not give one.
    if let Some(trace) = catalogue.find_trace(&by, &name).ok().filter(|trace| !has_topology(trace))
    {
        check_forgets_steps(trace, forgets_steps)?;
        catalogue.try_out(label(trace.id))?;
        steps.iter().try_for_each(|steps| catalogue.try_out(choose(trace.id, steps.clone())))?;
    }
    let changes_nothing = |trace: &Arc<Trace>| {
        trace.header == header
            && has_topology(trace)
            && trace.has_events()
            && trace.maker.is_none_or(|it| Some(it) == maker)
            && !(forgets_steps && trace.steps.is_some())
    };
    let trace = match catalogue.find_trace(&by, &name).ok().cloned().filter(changes_nothing) {
        Some(trace) => by.may_upload(&trace).map(|()| trace)?,
        None => {
            let opening = Opening { name, header, maker, forgets_steps };
            let command = match running && catalogue.protocol >= CREWS_PROTOCOL {
                true => Command::OpenRunningTrace { by: by.clone(), opening },
                false => Command::OpenTrace { by: by.clone(), opening },
            };
            let id = crate::topology::propose(&server, &by, command, topology).await?;
            server.control.catalogue().trace(id)?.clone()
        }
    };
    check_forgets_steps(&trace, forgets_steps)?;
    if trace.provenance.merged(&provenance) != trace.provenance {
        server.control.propose(label(trace.id)).await?;
    }
    if let Some(steps) = steps.filter(|steps| trace.steps.as_ref() != Some(steps)) {
        server.control.propose(choose(trace.id, steps)).await?;
    }
    server.store.reach(server.control.catalogue().members_version).await;
    let mut chosen = fastrand::choose_multiple(catalogue.bulk_keepers(), COLLECTORS);
    fastrand::shuffle(&mut chosen);
    Ok(Json(UploadInfo {
        id: trace.public_id(),
        sealed: trace.state != TraceState::Uploading,
        cluster: server.control.cluster().map(|cluster| cluster.to_string()),
        copies: if server.config.embedded { 1 } else { 3 },
        server: server.url(),
        loopback: server.access.tls.is_none().then(ripplecast_sockets::loopback_id),
        collectors: chosen.iter().map(|member| server.url_of(&member.address)).collect(),
        copysets: server.store.copysets(Owner::Trace(trace.id.0)),
        group_ranks: server.store.block_ranks(Owner::Trace(trace.id.0)),
    }))
}

fn check_forgets_steps(trace: &Trace, forgets_steps: bool) -> Result<(), ApiError> {
    if forgets_steps && trace.steps.is_some() && trace.state != TraceState::Uploading {
        let cause =
            format!("the trace {:?} is sealed with steps that were chosen for it", trace.name);
        return Err(ApiError::conflict(cause).cure("choose the same steps, or give another name"));
    }
    Ok(())
}

/// Lists the URLs of a rank's holders, in random order. A batch costs least if it is sent to one.
#[utoipa::path(get, path = "/v1/uploads/{id}/holders/{rank}", tag = "uploads",
    params(("id" = u64, Path, description = "The trace's id"), ("rank" = u32, Path)),
    responses((status = 200, body = Vec<String>)))]
async fn find_holders(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path((id, rank)): Path<(u64, u32)>,
) -> Answer<Vec<String>> {
    let trace = uploadable(&server, &by, id).await?;
    let catalogue = server.control.catalogue();
    server.store.reach(catalogue.members_version).await;
    let mut holders = server.store.holders(Owner::Trace(trace.chunks_of.0), RankId(rank));
    fastrand::shuffle(&mut holders);
    let members = holders.iter().filter_map(|holder| catalogue.members.get(holder));
    Ok(Json(members.map(|member| server.url_of(&member.address)).collect()))
}

/// Saves a batch of chunks and declarations. A reply of 200 is the acknowledgement of all of it.
#[utoipa::path(post, path = "/v1/uploads/{id}/chunks", tag = "uploads",
    params(("id" = u64, Path, description = "The trace's id")),
    request_body(content = [u8], content_type = "application/octet-stream"),
    responses((status = 200, body = Acknowledgement)))]
async fn upload_chunks(
    State(server): State<Arc<Server>>,
    by: Result<LocalAuth, Failure>,
    Path(id): Path<u64>,
    body: Body,
) -> Answer<Acknowledgement> {
    let size_bytes = body.size_hint().exact().map_or(MAX_BATCH_BYTES, |size| size as usize);
    let admitted = async {
        let LocalAuth(by) = by.map_err(|failure| failure.0)?;
        let trace = uploadable(&server, &by, id).await?;
        refuse_snapshot(&trace)?;
        Ok::<_, ApiError>((by, trace, admit(&server, size_bytes).await?))
    };
    let (by, trace, mut admission) = match admitted.await {
        Ok(admitted) => admitted,
        Err(error) => {
            // A client that is cut off while it writes never sees the reason.
            read_body(body, |_| {}).await.ok();
            return Err(error.into());
        }
    };
    // It may be a job's only record, so it waits for no other work. Caches go, and later work waits for it.
    let _memory = (size_bytes >= LARGE_BODY_BYTES)
        .then(|| memory::reserve_now(&server, User::Holding, size_bytes as u64));
    let mut bytes = Buffer::new(size_bytes);
    read_body(body, |piece| bytes.extend_from_slice(piece)).await?;
    // A body may take any time, so only now does the leader's word on the token cover all of it.
    let mut confirmed = None;
    if by.token.is_some() {
        confirmed
            .insert(super::save::read(&server, &trace).await?)
            .check_token(&by, server.control.time().earliest)?;
    }
    let Batch { chunks, declarations } = Batch::decode(bytes.freeze())?;
    let reply = Acknowledgement {
        chunks: chunks.len() as u32,
        declarations: declarations.len() as u32,
        cluster: server.control.cluster().map(|cluster| cluster.to_string()),
    };
    let ranks = chunks.iter().map(|it| it.rank).chain(declarations.iter().map(|it| it.rank));
    let ranks: Vec<_> = ranks.collect();
    let upload = Upload { chunks, declarations };
    admission.warrant = super::warrant::of(&server, &by);
    let save = super::save::save(&server, &trace, confirmed, upload, admission);
    let saved = server.store.unless_cut_off(Owner::Trace(trace.id.0), ranks, save).await;
    server.control.catalogue().check_token(&by, server.control.time().earliest)?;
    saved?;
    if let Some(token) = by.token {
        // A sealed trace takes a repeat with no word from the leader, so this catalogue may be old.
        super::warrant::check(server.control.clone(), token).await?;
    }
    Ok(Json(reply))
}

async fn admit(server: &Server, size_bytes: usize) -> Result<Admission, ApiError> {
    if size_bytes > MAX_BATCH_BYTES {
        return Err(too_large());
    }
    claim::set(claim::current().sized(Cost::Upload, size_bytes as u64));
    let items = (size_bytes / ITEM_BODY_BYTES).min(MAX_BATCH_ITEMS);
    Ok(server.store.admit((size_bytes + items * ITEM_MEMORY_BYTES) as u64).await?)
}

fn too_large() -> ApiError {
    let cause = format!("an upload holds at most {MAX_BATCH_BYTES} bytes");
    ApiError::new(ErrorKind::TooLarge, cause).cure("send several")
}

async fn read_body(body: Body, mut take: impl FnMut(&[u8])) -> Result<(), ApiError> {
    let (mut pieces, mut size_bytes) = (body.into_data_stream(), 0);
    let (least_bytes, period) = BODY_PACE;
    let stalled = |_| {
        let cause = format!("the upload stalled: under {least_bytes} bytes came in {period:?}");
        ApiError::unavailable(cause)
    };
    let (mut due_bytes, mut due) = (least_bytes, Instant::now() + period);
    while let Some(piece) = timeout_at(due, pieces.next()).await.map_err(stalled)? {
        let piece =
            piece.map_err(|error| ApiError::unavailable(format!("the upload broke: {error}")))?;
        size_bytes += piece.len();
        if size_bytes > MAX_BATCH_BYTES {
            return Err(too_large());
        }
        if size_bytes >= due_bytes {
            (due_bytes, due) = (size_bytes + least_bytes, Instant::now() + period);
        }
        take(&piece);
    }
    Ok(())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Variant {
    /// The first 16 bytes of the chunk's BLAKE3 hash, in hexadecimal. It picks between uploads of
    /// different bytes that have raced.
    hash: Option<String>,
}

/// Reads a chunk back. A reply of 404 means that it was never acknowledged, or has been deleted.
#[utoipa::path(get, path = "/v1/uploads/{id}/chunks/{rank}/{number}", tag = "uploads",
    params(("id" = u64, Path, description = "The trace's id"), ("rank" = u32, Path),
        ("number" = u32, Path), Variant),
    responses((status = 200, body = [u8], content_type = "application/octet-stream")))]
async fn read_chunk(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path((id, rank, number)): Path<(u64, u32, u32)>,
    Query(variant): Query<Variant>,
) -> Result<Response, Failure> {
    let hash = variant.hash.as_deref().map(parse_hash).transpose()?;
    by.may_read()?;
    let mut trace = find(&server, &by, id).await?;
    if trace.state == TraceState::Uploading {
        // It may have been sealed, and only the seal says which bytes a key has then.
        trace = server.control.read().await?.trace(trace.id)?.clone();
    }
    let read = stored_chunk(&server, &trace, RankId(rank), number, hash);
    let found = server.store.unless_cut_off(Owner::Trace(trace.id.0), [RankId(rank)], read).await?;
    let absent = || ApiError::not_found(format!("rank {rank} has no such chunk {number}"));
    let (bytes, holding) = found.ok_or_else(absent)?;
    Ok(reply::held(bytes, holding))
}

async fn stored_chunk(
    server: &Arc<Server>,
    trace: &Trace,
    rank: RankId,
    number: u32,
    hash: Option<ChunkHash>,
) -> Result<Option<(Bytes, Holding)>, ApiError> {
    if trace.state != TraceState::Uploading && rank.0 < trace.header.ranks {
        let (sealed, numbers) = (server.open_trace(trace).await?, number..number.saturating_add(1));
        let holding = reply::hold(server, sealed.size_bytes(rank, numbers.clone()).await?).await?;
        if let Some(chunk) = sealed.read(rank, numbers).await?.pop()
            && hash.is_none_or(|hash| hash == ChunkHash::of(&chunk.bytes))
        {
            return Ok(Some((chunk.bytes, holding)));
        }
    }
    let found = server.store.find_chunk(Owner::Trace(trace.id.0), rank, number, hash).await?;
    let Some(found) = found else { return Ok(None) };
    let holding = reply::hold(server, found.size_bytes as u64).await?;
    Ok(server.store.read_found(found).await?.map(|bytes| (bytes, holding)))
}

pub(crate) fn parse_hash(text: &str) -> Result<ChunkHash, ApiError> {
    text.parse().map_err(ApiError::invalid)
}

/// Seals the trace if every rank is whole, which queues its build.
///
/// If it is sealed and its build has failed, that is tried again, unless `keep_failure` is set.
#[utoipa::path(post, path = "/v1/uploads/{id}/seal", tag = "uploads", request_body = SealRequest,
    params(("id" = u64, Path, description = "The trace's id")),
    responses((status = 200, body = SealReply)))]
async fn seal_trace(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(id): Path<u64>,
    Json(request): Json<SealRequest>,
) -> Answer<SealReply> {
    // Its build may have just failed, or another server have just marked it as partial.
    catch_up(&server, &by).await?;
    let trace = uploadable(&server, &by, id).await?;
    if request.cut && !trace.header.partial && trace.state == TraceState::Uploading {
        let cause = format!("the trace {:?} is not marked as partial", trace.name);
        return Err(ApiError::conflict(cause).cure("import it with --partial").into());
    }
    Ok(Json(super::seal::seal(&server, by, &trace, request).await?))
}

/// Deletes an unfinished or refused trace, if this key made it and no other client has joined it.
#[utoipa::path(post, path = "/v1/uploads/{id}/discard", tag = "uploads",
    request_body = DiscardRequest, params(("id" = u64, Path, description = "The trace's id")),
    responses((status = 200, body = Deleted)))]
async fn discard_trace(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(id): Path<u64>,
    Json(DiscardRequest { key }): Json<DiscardRequest>,
) -> Answer<Deleted> {
    let catalogue = server.control.read().await?;
    let (trace, maker) = (catalogue.full_id(TraceId(id)), Maker::of(&key));
    if !catalogue.is_deleted_for(&by, Deletable::Trace(trace)) {
        catalogue.trace_for(&by, trace)?;
    }
    match server.control.propose(Command::DiscardTrace { by, trace, maker }).await {
        Err(error) if error.kind != ErrorKind::NotFound => Err(error.into()),
        _ => Ok(crate::http::deleted(&server, id.to_string()).await),
    }
}

/// Brings the local catalogue up to the start of the call, unless [`Auth`] has, to check a token.
async fn catch_up(server: &Server, by: &Caller) -> Result<(), ApiError> {
    if by.token.is_none() {
        server.control.read().await?;
    }
    Ok(())
}

fn refuse_snapshot(trace: &Trace) -> Result<(), ApiError> {
    let Some(snapshot) = &trace.snapshot else { return Ok(()) };
    let cause =
        format!("{:?} is a snapshot of {:?}, and takes no uploads", trace.name, snapshot.of);
    Err(ApiError::conflict(cause).cure("pick another name"))
}

async fn uploadable(server: &Server, by: &Caller, id: u64) -> Result<Arc<Trace>, ApiError> {
    let trace = find(server, by, id).await?;
    by.may_upload(&trace)?;
    trace.check_has_events()?;
    Ok(trace)
}

/// From the local catalogue if possible, which may be old.
async fn find(server: &Server, by: &Caller, id: u64) -> Result<Arc<Trace>, ApiError> {
    let mut catalogue = server.control.catalogue();
    if !catalogue.traces.contains_key(&catalogue.full_id(TraceId(id))) {
        catalogue = server.control.read().await?;
    }
    catalogue.trace_for(by, catalogue.full_id(TraceId(id))).cloned()
}
