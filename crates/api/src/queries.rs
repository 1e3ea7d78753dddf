//! Asking a published run a question. Every answer comes from exactly one run, and names it.

use ripplecast_trace::{RankId, Step};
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
    /// Each rank's host, a line each, for `srun --distribution=arbitrary`.
    Hostfile,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ExportQuery {
    #[serde(default)]
    pub format: ExportFormat,
    #[param(value_type = Option<String>, example = "8..12")]
    pub steps: Option<Interval>,
    #[param(value_type = Option<String>, example = "3,8..12")]
    pub ranks: Option<Intervals>,
    /// Takes the ranks and the steps from the chain, where they are not given.
    pub only_chain: Option<bool>,
    /// The step whose chain of waits that is. Perfetto draws it as arrows. Left out, the worst stall among `steps`.
    pub chain_step: Option<Step>,
    /// With `chain_step`, as `rank` and `group` in `why`.
    pub chain_rank: Option<RankId>,
    pub chain_group: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReportQuery {
    /// The name of an older trace. The report is then the diff from that one.
    pub against: Option<String>,
    /// Leaves out the advice, which takes a few runs the first time.
    pub no_advice: Option<bool>,
}
