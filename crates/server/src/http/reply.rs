//! Counts the memory of every large reply until it has gone, and lets no client keep that for good.
//!
//! A route that knows the size beforehand waits for a [`Holding`] and passes it on. Any other reply gets
//! one here. If none is free, the reply is dropped and made again in its turn, since it would wait uncounted.

use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::Method;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::FutureExt;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use ripplecast_api::ApiError;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::Failure;
use crate::Server;
use crate::memory::{self, Holder, Holding};
use crate::query::{CLIENT_PATIENCE, PIECE_BYTES};

/// How long a client may read nothing while others wait.
const AWAITED_PATIENCE: Duration = Duration::from_secs(8);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A connection takes pieces of a reply until it has about this much unsent.
const CONNECTION_BYTES: u64 = 2 * PIECE_BYTES as u64;

/// Closes the connection that a request came by, which frees what that has not sent.
#[derive(Clone, Default)]
pub(crate) struct Hangup(pub CancellationToken);

/// How much a streamed reply keeps for its client, beside what the connection has.
#[derive(Clone, Copy)]
pub(super) struct Buffered {
    pub bytes: u64,
}

/// A reply whose route has waited for its memory.
pub(crate) fn held(reply: impl IntoResponse, holding: Holding) -> Response {
    (Extension(Arc::new(holding)), reply).into_response()
}

pub(crate) fn json(json: Bytes, holding: Holding) -> Response {
    held(([(CONTENT_TYPE, "application/json")], json), holding)
}

/// Waits for the memory of a reply that needs no work. It is never too large to be sent alone.
pub(crate) async fn hold(server: &Arc<Server>, bytes: u64) -> Result<Holding, ApiError> {
    memory::hold(server, Holder::Reply, "this reply", bytes).await
}

fn size_bytes(reply: &Response) -> u64 {
    let buffered = reply.extensions().get::<Buffered>().map(|it| it.bytes + CONNECTION_BYTES);
    reply.body().size_hint().exact().or(buffered).unwrap_or(0)
}

pub(super) async fn count(
    State(server): State<Arc<Server>>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let (head, body) = request.into_parts();
    let mut reply = next.clone().run(Request::from_parts(head.clone(), body)).await;
    let mut awaited = None;
    loop {
        let bytes = size_bytes(&reply);
        let own = reply.extensions_mut().remove::<Arc<Holding>>().and_then(Arc::into_inner);
        let ready = own.into_iter().chain(awaited).find(|it| it.covers(bytes));
        let free = || tokio::task::unconstrained(hold(&server, bytes)).now_or_never()?.ok();
        if let Some(holding) = ready.or_else(free) {
            let hangup = head.extensions.get().cloned().unwrap_or_default();
            return Ok(reply.map(|body| send(&server, body, holding.shrunk_to(bytes), hangup)));
        }
        drop(reply);
        // It may grow meanwhile.
        let turn = hold(&server, bytes + bytes / 8).await;
        if !matches!(head.method, Method::GET | Method::HEAD) {
            let cause =
                "the call may have taken effect, but other replies had the memory for its own";
            return Err(ApiError::unavailable(cause).cure("repeat it").into());
        }
        awaited = Some(turn?);
        reply = next.clone().run(Request::from_parts(head.clone(), Body::empty())).await;
    }
}

/// Lives as long as a reply or any piece of it.
struct Sending {
    holding: Holding,
    /// When the client last took a piece. None while it waits for one.
    idle_since: Mutex<Option<Instant>>,
}

fn send(server: &Arc<Server>, body: Body, holding: Holding, hangup: Hangup) -> Body {
    if holding.is_empty() {
        return body;
    }
    let sending = Arc::new(Sending { holding, idle_since: Some(Instant::now()).into() });
    server.spawn(cut_off_if_idle(Arc::downgrade(&sending), hangup));
    Body::new(Pieces { body, rest: Bytes::new(), sending })
}

async fn cut_off_if_idle(sending: Weak<Sending>, Hangup(hangup): Hangup) {
    let look = |it: Arc<Sending>| (*it.idle_since.lock(), it.holding.is_awaited());
    while let Some((idle_since, is_awaited)) = sending.upgrade().map(look) {
        let patience = if is_awaited { AWAITED_PATIENCE } else { CLIENT_PATIENCE };
        if idle_since.is_some_and(|since| since.elapsed() > patience) {
            return hangup.cancel();
        }
        sleep(LOOK_EVERY).await;
    }
}

struct Pieces {
    body: Body,
    /// Of the body's latest frame.
    rest: Bytes,
    sending: Arc<Sending>,
}

impl HttpBody for Pieces {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.rest.is_empty() {
            *self.sending.idle_since.lock() = None;
            match ready!(Pin::new(&mut self.body).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(data)) => self.rest = data,
                other => return Poll::Ready(other.and_then(Result::err).map(Ok)),
            }
        }
        *self.sending.idle_since.lock() = Some(Instant::now());
        let length = self.rest.len().min(PIECE_BYTES);
        let piece = memory::tie(self.rest.split_to(length), self.sending.clone());
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }

    fn size_hint(&self) -> SizeHint {
        let exact = |bytes| SizeHint::with_exact(bytes + self.rest.len() as u64);
        self.body.size_hint().exact().map_or_else(SizeHint::new, exact)
    }
}

impl Drop for Pieces {
    /// The last pieces may still be with the connection.
    fn drop(&mut self) {
        *self.sending.idle_since.lock() = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;
    use axum::{Router, middleware, routing};
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;
    use ripplecast_synth::{Pattern, Spec};

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn any_large_reply_is_dropped_until_its_turn_and_only_a_read_is_made_again() {
        let (folder, spec) = (tempfile::tempdir().unwrap(), Spec::new(Pattern::Ocean, 4, 3, 1));
        let (server, _) = crate::testing::server_with(folder.path(), &spec).await;
        let text = Arc::new(Bytes::from(vec![7; 1 << 20]));
        let own = text.clone();
        let router = Router::new()
            .route("/", routing::any(move || std::future::ready((*own).clone())))
            .layer(middleware::from_fn_with_state(server.clone(), count));
        for (method, status) in [("GET", StatusCode::OK), ("POST", StatusCode::SERVICE_UNAVAILABLE)]
        {
            let all = hold(&server, server.config.memory_bytes).await.unwrap();
            let more = || tokio::task::unconstrained(hold(&server, 1 << 20)).now_or_never();
            let rest = Vec::from_iter(std::iter::from_fn(more));
            let request = Request::builder().method(method).body(Body::empty()).unwrap();
            let call = tokio::spawn(TowerToHyperService::new(router.clone()).call(request));
            while !all.is_awaited() {
                assert!(!call.is_finished());
                sleep(Duration::from_millis(5)).await;
            }
            assert!(text.is_unique());
            drop((all, rest));
            let reply = call.await.unwrap().unwrap();
            assert_eq!(reply.status(), status);
            let body = axum::body::to_bytes(reply.into_body(), usize::MAX).await.unwrap();
            assert_eq!(body == *text, status.is_success());
        }
        server.stop().await;
    }
}
