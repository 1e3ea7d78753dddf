//! A report: one HTML file with a run's diagnosis and pictures, or with a diff, that needs no server.
//!
//! [`content`] asks the questions that the pages would, and [`page`] packs the answers with the
//! pages' own modules, which draw them.

mod content;
mod page;

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::Response;
use ripplecast_api::ApiError;
use ripplecast_api::queries::ReportQuery;
use serde_json::Value;

use self::content::Reporter;
use crate::Server;
use crate::auth::Auth;
use crate::http::{Failure, reply};

const MAX_BYTES: usize = 2_000_000;
/// The file, and the values from which it is made.
const WORKING_BYTES: u64 = 4 * MAX_BYTES as u64;

/// The size of the pictures, and the longest text.
#[derive(Clone, Copy)]
struct Detail {
    rows: u32,
    columns: u32,
    text_bytes: usize,
}

/// The first with which the file fits is taken.
const DETAILS: [Detail; 3] = [
    Detail { rows: 160, columns: 400, text_bytes: 2_000 },
    Detail { rows: 80, columns: 120, text_bytes: 600 },
    Detail { rows: 32, columns: 24, text_bytes: 150 },
];

/// One HTML file under 2 MB that opens with no server: the diagnosis, a recording's advice, the step
/// times and the worst stall, or with `against` a diff.
#[utoipa::path(
    get, path = "/v1/runs/{run}/report", tag = "questions",
    params(("run" = String, Path, description = "A run's id, or a trace's name"), ReportQuery),
    responses((status = OK, description = "The file", content(("text/html"))))
)]
pub(super) async fn report(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Path(name): Path<String>,
    Query(ReportQuery { against, no_advice }): Query<ReportQuery>,
) -> Result<Response, Failure> {
    caller.may_read()?;
    let holding = reply::hold(&server, WORKING_BYTES).await?;
    let reporter = Reporter { server, caller, has_advice: no_advice != Some(true) };
    for detail in DETAILS {
        let mut data = match &against {
            Some(old) => reporter.of_diff(old, &name, detail).await?,
            None => reporter.of_run(&name, detail).await?,
        };
        clip_texts(&mut data, detail.text_bytes);
        let answer = &data[if against.is_some() { "diff" } else { "diagnosis" }];
        let findings = answer["findings"].as_array().into_iter().flatten().map(|it| &it["text"]);
        let sentences = [&data["run"]["partial"], &answer["answer"]].into_iter().chain(findings);
        let sentences = Vec::from_iter(sentences.filter_map(Value::as_str));
        let html = page::html(data["title"].as_str().unwrap_or_default(), &sentences, &data);
        if html.len() < MAX_BYTES {
            let headers = [
                (CONTENT_TYPE, "text/html; charset=utf-8"),
                (CONTENT_DISPOSITION, "attachment; filename=\"report.html\""),
                (CONTENT_SECURITY_POLICY, "sandbox allow-scripts"),
            ];
            return Ok(reply::held((headers, html), holding));
        }
    }
    Err(ApiError::internal("even the plainest report is past 2 MB").into())
}

/// A trace's names may be a megabyte long. What people paste into a shell is whole or left out.
fn clip_texts(value: &mut Value, most_bytes: usize) {
    match value {
        Value::String(text) if text.len() > most_bytes => {
            let end = (0..=most_bytes).rfind(|&at| text.is_char_boundary(at)).unwrap_or(0);
            text.replace_range(end.., "…");
        }
        Value::Array(items) => items.iter_mut().for_each(|item| clip_texts(item, most_bytes)),
        Value::Object(fields) => (fields.iter_mut())
            .filter(|(name, _)| !matches!(name.as_str(), "scenario" | "old_scenario" | "exclude"))
            .for_each(|(_, field)| clip_texts(field, most_bytes)),
        _ => {}
    }
}
