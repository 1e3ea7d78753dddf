//! Asking a published run a question. Every answer comes from exactly one run, and names it.

use ripplecast_trace::Step;
pub use ripplecast_wire::*;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::RunId;

/// An answer, with the run that gave it. In JSON the fields of `body` stand beside the others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Reply<T> {
    pub run: RunId,
    pub trace: String,
    /// If the trace was trimmed, what it lacks.
    pub partial: Option<String>,
    #[serde(flatten)]
    pub body: T,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ExportFormat {
    /// An event table, which `import` reads back.
    #[default]
    Csv,
    Parquet,
    Perfetto,
    /// A schedule for LogGOPSim.
    Goal,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ExportQuery {
    #[serde(default)]
    pub format: ExportFormat,
    #[param(value_type = Option<String>, example = "8..12")]
    pub steps: Option<Interval>,
    #[param(value_type = Option<String>, example = "8..12")]
    pub ranks: Option<Interval>,
    /// The step whose chain Perfetto draws as arrows. Left out, the worst stall among `steps`.
    pub chain_step: Option<Step>,
}
