//! Ends a file with its caller's mark, which shows that it is whole through any proxy.

use std::future::ready;
use std::mem::replace;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, VARY};
use axum::http::{HeaderValue, Method};
use axum::middleware::Next;
use axum::response::Response;
use futures::{StreamExt, stream};
use ripplecast_api::END_HEADER;

pub(super) async fn mark(request: Request, next: Next) -> Response {
    let is_read = request.method() == Method::GET && request.uri().path().starts_with("/v1/");
    let mark = request.headers().get(END_HEADER).filter(|_| is_read).cloned();
    let mut reply = next.run(request).await;
    // JSON shows its own end, and a reply that another server made may have the mark already.
    let needs_mark = reply.status().is_success()
        && reply.headers().get(CONTENT_TYPE).is_none_or(|it| it != "application/json")
        && !reply.headers().contains_key(END_HEADER);
    let Some(mark) = mark.filter(|_| needs_mark) else { return reply };
    let end = Bytes::copy_from_slice(mark.as_bytes());
    match reply.body().size_hint().exact() {
        Some(bytes) => {
            reply.headers_mut().insert(CONTENT_LENGTH, (bytes + end.len() as u64).into())
        }
        None => reply.headers_mut().remove(CONTENT_LENGTH),
    };
    reply.headers_mut().insert(END_HEADER, mark);
    reply.headers_mut().append(VARY, HeaderValue::from_static(END_HEADER));
    reply.map(|body| {
        let mut has_failed = false;
        let pieces = body.into_data_stream().chain(stream::iter([Ok(end)]));
        Body::from_stream(
            pieces.take_while(move |it| ready(!replace(&mut has_failed, it.is_err()))),
        )
    })
}
