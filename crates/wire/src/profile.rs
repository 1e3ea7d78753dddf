//! `profile`: which of the program's functions and lines the critical path went through.

pub use ripplecast_trace::inside::Activity;
use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Interval;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ProfileQuery {
    /// Left out, the whole run with start-up and shut-down.
    #[param(value_type = Option<String>, example = "8..12")]
    pub steps: Option<Interval>,
    /// Only the time from the end of `MPI_Init` to the first step.
    pub start_up: Option<bool>,
    /// The step group to ask about, in a job that has several. Left out, the main one.
    pub group: Option<u32>,
}

/// One function's time at one activity, without that of the program's other functions that it calls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProfiledFunction {
    /// In brackets, with its region, if the code is not known.
    pub function: String,
    /// The source file, or without debug information the program or library.
    pub file: Option<String>,
    /// The first of `lines`.
    pub line: Option<u32>,
    pub activity: Activity,
    /// On the critical path, and summed over all ranks.
    pub critical_ns: Nanos,
    pub total_ns: Nanos,
    /// The few that have most of `critical_ns`.
    pub lines: Vec<ProfiledLine>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProfiledLine {
    pub line: u32,
    pub critical_ns: Nanos,
    pub total_ns: Nanos,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ThreadTime {
    /// Where it may run, as `taskset -c` writes it.
    pub cores: String,
    pub cpu_ns: Nanos,
    /// Runnable, and waiting for a core.
    pub queued_ns: Nanos,
}

/// Over the whole run, whichever steps were asked about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RankThreads {
    pub rank: RankId,
    pub host: String,
    /// The main thread comes first.
    pub threads: Vec<ThreadTime>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Profile {
    /// The verdict in a sentence or two.
    pub answer: String,
    /// The critical path's length: `mpi_ns`, `unsampled_ns` and all functions' `critical_ns`.
    pub path_ns: Nanos,
    /// Its part in MPI's calls and transfers.
    pub mpi_ns: Nanos,
    /// Its compute of which there are no samples.
    pub unsampled_ns: Nanos,
    /// Its part in plain file I/O, which is among the functions.
    pub file_io_ns: Nanos,
    /// How many samples lie on it. A function with N of them is known to about one part in the root of N.
    pub samples: u64,
    /// All ranks' time outside MPI, of which each `total_ns` is a part.
    pub total_ns: Nanos,
    /// Up to 1,000, longest on the path first.
    pub functions: Vec<ProfiledFunction>,
    /// Of up to 64 ranks: those whose threads waited longest for a core, in that order.
    pub threads: Vec<RankThreads>,
    /// Sentences on what was left out.
    pub notes: Vec<String>,
}

/// Busy threads that outnumber the cores on which they may run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SharedCores {
    pub host: String,
    /// As `taskset -c` writes them.
    pub cores: String,
    pub ranks: Vec<RankId>,
    pub threads: u32,
    /// Sums over those threads: their time on a core, and waiting for one.
    pub cpu_ns: Nanos,
    pub queued_ns: Nanos,
}

/// The critical path from the processes' start to the first step, in two recordings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StartUpDiff {
    pub old_ns: Nanos,
    pub new_ns: Nanos,
    /// Null unless it changed by a tenth, and by 1% of the run.
    pub text: Option<String>,
    /// Largest change first. Those before the trace's first event are named in brackets.
    pub regions: Vec<StartUpChange>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StartUpChange {
    pub region: String,
    pub old_ns: Nanos,
    pub new_ns: Nanos,
}
