//! Passes clients' calls on to a server of the working release, while a cluster has two.
//!
//! This one may be unable to read that release's graphs and runs. A call that is under way as the
//! work moves is made again there, just as its client would repeat it.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::Method;
use axum::http::header::{CONTENT_LENGTH, TRANSFER_ENCODING};
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use hyper_util::rt::TokioIo;
use ripplecast_api::ApiError;
use ripplecast_net::Lane;
use ripplecast_schedule::Backoff;
use ripplecast_trace::ServerId;
use tokio::time::{Instant, sleep};

use super::Failure;
use crate::Server;
use crate::auth::OwnUser;
use crate::query::route::{is_fit, silence};

/// Calls that begin so are about this server, the members or chunks, which every release understands.
const ANSWERED_HERE: [&str; 8] = [
    "/healthz",
    "/fitz",
    "/readyz",
    "/metrics",
    "/v1/server",
    "/v1/owner",
    "/v1/cluster",
    "/v1/uploads",
];
/// A larger body is not kept, so only its client can repeat it.
const REPEATED_BYTES: u64 = 64 << 10;
/// It outlasts the restart of the only server that is at work.
const PATIENCE: Duration = Duration::from_secs(10);

pub(super) async fn to_working_release(
    State(server): State<Arc<Server>>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    if ANSWERED_HERE.iter().any(|start| request.uri().path().starts_with(start)) {
        return Ok(next.run(request).await);
    }
    let is_small = request.body().size_hint().upper().is_some_and(|size| size <= REPEATED_BYTES);
    if !is_small || request.method() == Method::DELETE && !server.stands_by() {
        return Ok(match server.stands_by() {
            true => forward(&server, choose(&server).await?, request).await?,
            false => next.run(request).await,
        });
    }
    let (head, body) = request.into_parts();
    let body = axum::body::to_bytes(body, usize::MAX).await.map_err(ApiError::unavailable)?;
    tokio::select! {
        biased;
        () = server.control.until(|_| server.stands_by().then_some(())) => {}
        reply = next.run(Request::from_parts(head.clone(), body.clone().into())) => {
            if !server.stands_by() {
                return Ok(reply);
            }
        }
    }
    Ok(forward_to_any(&server, head, body).await?)
}

/// The body of a good reply to a call without one, from a server of the working release.
pub(super) async fn read_from_working_release(server: &Server, head: Parts) -> Option<Bytes> {
    let reply = forward_to_any(server, head, Bytes::new()).await.ok();
    axum::body::to_bytes(reply.filter(|it| it.status().is_success())?.into_body(), usize::MAX)
        .await
        .ok()
}

/// The reply of a server of the working release, if that refuses a call which may be repeated.
pub(crate) async fn refusal_of_working_release(
    server: &Server,
    mut head: Parts,
    body: &impl serde::Serialize,
) -> Result<Option<Response>, ApiError> {
    [CONTENT_LENGTH, TRANSFER_ENCODING].iter().for_each(|name| _ = head.headers.remove(name));
    let body = serde_json::to_vec(body).map_err(ApiError::internal)?;
    Ok(Some(forward_to_any(server, head, body.into()).await?)
        .filter(|it| !it.status().is_success()))
}

async fn forward_to_any(server: &Server, head: Parts, body: Bytes) -> Result<Response, ApiError> {
    let (mut backoff, mut first_failure) = (Backoff::from_millis(10, 200), None);
    loop {
        let request = Request::from_parts(head.clone(), body.clone().into());
        let reply = async { forward(server, choose(server).await?, request).await }.await;
        if reply.is_ok() || first_failure.get_or_insert_with(Instant::now).elapsed() > PATIENCE {
            return reply;
        }
        sleep(backoff.next_pause()).await;
    }
}

/// By the leader's catalogue, so that two servers never pass a call to and fro.
async fn choose(server: &Server) -> Result<ServerId, ApiError> {
    let catalogue = server.control.read().await?;
    let fit = catalogue
        .members
        .keys()
        .copied()
        .filter(|&id| catalogue.is_at_work(id) && is_fit(server, id));
    fastrand::choice(Vec::from_iter(fit)).ok_or_else(|| {
        let release = catalogue.working_release;
        ApiError::unavailable(format!(
            "release {release} does this cluster's work, and no such server is up"
        ))
        .cure(format!("start servers with {release}"))
    })
}

async fn forward(server: &Server, to: ServerId, request: Request) -> Result<Response, ApiError> {
    let exchange = async {
        let stream = server.net.tunnel(to, request.extensions().get::<OwnUser>().is_some()).await?;
        let opened = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await;
        let (mut sender, connection) = opened.map_err(ApiError::unavailable)?;
        // Its failure shows in the reply.
        server.net.spawn(Lane::Bulk, async move { _ = connection.await });
        sender.send_request(request).await.map_err(ApiError::unavailable)
    };
    let lost =
        |to| ApiError::unavailable(format!("server {to}, which had this call, does not answer"));
    let reply = tokio::select! {
        biased;
        reply = exchange => reply?,
        () = silence(server, to) => return Err(lost(to)),
    };
    // A long reply must break, and not wait or look whole, if its server goes down.
    let down = Box::pin(server.control.lost(&[to]));
    Ok(reply.map(|body| {
        let pieces = Body::new(body).into_data_stream().map_err(ApiError::unavailable);
        Body::from_stream(stream::try_unfold((pieces, down), move |(mut pieces, mut down)| async move {
            tokio::select! {
                biased;
                piece = pieces.next() => Ok(piece.transpose()?.map(|piece| (piece, (pieces, down)))),
                to = &mut down => Err(lost(to)),
            }
        }))
    }))
}
