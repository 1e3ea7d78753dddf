//! Keeps a connection usable after a reply that did not read its request's body, or says that it is not.
//!
//! Left alone, hyper closes such a connection without a word, and the client's next call on it fails.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use axum::http::HeaderValue;
use axum::http::header::{CONNECTION, EXPECT};
use axum::middleware::Next;
use axum::response::Response;
use futures::TryStreamExt;
use hyper::body::{Frame, SizeHint};
use tokio::sync::oneshot;

/// How long a reply waits for the rest of a body.
const PATIENCE: Duration = Duration::from_millis(50);

/// A body that hands back, when it is dropped, whatever has not been read.
struct Lent {
    rest: Option<Body>,
    back: Option<oneshot::Sender<Body>>,
}

impl HttpBody for Lent {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let Some(rest) = &mut self.rest else { return Poll::Ready(None) };
        let frame = ready!(Pin::new(rest).poll_frame(context));
        self.rest.take_if(|_| frame.is_none());
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.rest.as_ref().map_or(SizeHint::with_exact(0), Body::size_hint)
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        if let Some(back) = self.back.take() {
            back.send(self.rest.take().unwrap_or_default()).ok();
        }
    }
}

pub(super) async fn discard(request: Request, next: Next) -> Response {
    if request.body().is_end_stream() {
        return next.run(request).await;
    }
    // Such a client sends its body only once that is read, and should be spared sending it.
    let awaits_consent = request.headers().contains_key(EXPECT);
    let (back, mut rest) = oneshot::channel();
    let lend = |body| Body::new(Lent { rest: Some(body), back: Some(back) });
    let mut response = next.run(request.map(lend)).await;
    let is_read = match rest.try_recv() {
        Ok(rest) if rest.is_end_stream() => true,
        Ok(rest) if !awaits_consent => {
            let read = rest.into_data_stream().try_for_each(async |_| Ok(()));
            matches!(tokio::time::timeout(PATIENCE, read).await, Ok(Ok(())))
        }
        _ => false,
    };
    if !is_read {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}
