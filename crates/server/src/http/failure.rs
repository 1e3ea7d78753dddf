//! Turns whatever goes wrong with a request into an [`ApiError`] in JSON.

use std::panic::AssertUnwindSafe;

use axum::Json;
use axum::extract::Request;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use ripplecast_api::{ApiError, ErrorKind};

const MAX_REJECTION_BYTES: usize = 4096;
/// The router's words before the parameter's name and what is wrong with it.
const QUERY_REJECTION: &str = "Failed to deserialize query string: ";
pub(super) const SEE_DESCRIPTION: &str = "GET /openapi.json describes every call";

/// An error on its way to a client.
pub struct Failure(pub ApiError);

impl From<ripplecast_store::StoreError> for Failure {
    fn from(error: ripplecast_store::StoreError) -> Self {
        Self(error.into())
    }
}

impl From<ApiError> for Failure {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let Self(error) = self;
        let status =
            StatusCode::from_u16(error.kind.http_status()).expect("each kind has a status");
        let mut response = (status, Json(&error)).into_response();
        let headers = response.headers_mut();
        if let Some(after_ms) = error.retry_after_ms() {
            headers.insert(RETRY_AFTER, after_ms.div_ceil(1000).into());
        }
        if error.kind == ErrorKind::Unauthenticated {
            headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

/// Rewords the router's own rejections, and answers for a handler that panics.
pub(super) async fn word_failures(request: Request, next: Next) -> Response {
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let Ok(response) = AssertUnwindSafe(next.run(request)).catch_unwind().await else {
        let error = ApiError::internal(format!("{method} {} hit a bug in the server", uri.path()));
        return Failure(error.cure("please report it, with the server's log")).into_response();
    };
    let status = response.status();
    let content_type = response.headers().get(CONTENT_TYPE).map(HeaderValue::as_bytes);
    if !status.is_client_error() || content_type.is_some_and(|it| !it.starts_with(b"text/plain")) {
        return response;
    }
    let text = axum::body::to_bytes(response.into_body(), MAX_REJECTION_BYTES).await;
    let text = String::from_utf8_lossy(text.as_deref().unwrap_or(b"the request is malformed"));
    let error = match status {
        StatusCode::NOT_FOUND | StatusCode::METHOD_NOT_ALLOWED => {
            ApiError::not_found(format!("there is no call {method} {}", uri.path()))
        }
        StatusCode::PAYLOAD_TOO_LARGE => {
            ApiError::new(ErrorKind::TooLarge, "the request's body is past this call's limit")
        }
        _ => ApiError::invalid(text.strip_prefix(QUERY_REJECTION).unwrap_or(&text)),
    };
    Failure(error.cure(SEE_DESCRIPTION)).into_response()
}
