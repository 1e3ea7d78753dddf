//! `restep`, and the flags by which any command chooses a trace's steps.

use clap::Args;
use ripplecast_api::{
    ApiError, Client, Deleted, ErrorKind, RestepRequest, TraceInfo, check_trace_name, segment,
};
use ripplecast_trace::StepChoice;

use super::upload::{follow, show};
use crate::output::Output;
use crate::session::Session;

#[derive(Clone, Debug, Args)]
pub struct StepFlags {
    /// The region whose every visit is one step [default: markers, or the repeating pattern]
    #[arg(long, value_name = "NAME", value_parser = region)]
    pub step_region: Option<String>,
    /// The number of steps, to take the loop that repeats that often
    #[arg(long, value_name = "N", conflicts_with = "step_region")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub step_count: Option<u32>,
}

fn region(name: &str) -> Result<String, String> {
    StepChoice::Region(name.to_owned()).check().map(|()| name.to_owned())
}

impl StepFlags {
    pub fn choice(&self) -> Option<StepChoice> {
        self.step_region.clone().map(StepChoice::Region).or(self.step_count.map(StepChoice::Count))
    }
}

/// Choose a stored trace's steps again, as a new trace of the same events
///
/// Nothing is uploaded or copied, and the first trace and its runs stay as they are. With neither
/// flag, any marks are ignored and the steps are found from the repeating pattern. With only
/// --topology or --step-length, the steps stay as they are. A trace that has no topology gets its first
/// if --name is its own.
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast restep heat --name heat-60 --step-count 60
  ripplecast restep ocean --name ocean-solver --step-region cg2d_")]
#[command(mut_arg("step_region", |arg| arg.help("The region whose every visit is one step")))]
pub struct Restep {
    /// The trace whose events to take
    trace: String,
    /// The name to give the new trace
    #[arg(long)]
    name: String,
    #[command(flatten)]
    steps: StepFlags,
    /// The number of the first step [default: 1]
    #[arg(long, value_name = "N")]
    first_step: Option<u32>,
    #[command(flatten)]
    topology: super::labels::TopologyFlag,
    #[command(flatten)]
    step_length: super::labels::StepLengthFlag,
}

impl Restep {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let Self { trace, name, steps, first_step, topology, step_length } = self;
        let (topology, step_length) = (topology.read()?, step_length.text());
        check_trace_name(&name)?;
        let keeps_steps = first_step.is_none() && (topology.is_some() || step_length.is_some());
        let steps = steps.choice().or((!keeps_steps).then_some(StepChoice::Pattern));
        let session = Session::open()?;
        let (client, request) =
            (&session.client, RestepRequest { name, steps, first_step, topology, step_length });
        let is_new = client.trace(&request.name).is_err_and(|it| it.kind == ErrorKind::NotFound);
        let made: TraceInfo =
            client.post(&format!("/v1/traces/{}/restep", segment(&trace)), &request)?;
        let built = if is_new {
            follow_or_delete(client, &made)
        } else {
            follow(client, &made.trace, Some(made.id))
        };
        show(&session, &built?, output)
    }
}

/// Waits for a trace that this command has made, and frees its name if its build is refused.
pub fn follow_or_delete(client: &Client, made: &TraceInfo) -> Result<TraceInfo, ApiError> {
    follow(client, &made.trace, Some(made.id)).inspect_err(|error| {
        if error.kind == ErrorKind::Invalid {
            // The reason for the refusal matters more than a failure to free the name.
            let path = format!("/v1/traces/{}?id={}", segment(&made.trace), made.id);
            let _ = client.delete::<Deleted>(&path);
        }
    })
}
