//! `snapshot`.

use clap::Args;
use ripplecast_api::{SnapshotRequest, check_trace_name};

use super::restep::follow_or_delete;
use super::upload::show;
use crate::output::Output;
use crate::session::Session;

/// Keep the steps that a running job has finished, as a trace of their own
///
/// Every command takes the snapshot's name. It never changes, and stays until it is deleted or expires, whatever
/// becomes of the job's trace. No event is copied.
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast snapshot ocean
  ripplecast diagnose ocean@1
  ripplecast snapshot ocean --name before-restart")]
pub struct Snapshot {
    /// The trace that the job is uploading
    trace: String,
    /// The name to give the snapshot [default: TRACE@1, TRACE@2 and so on]
    #[arg(long)]
    name: Option<String>,
}

impl Snapshot {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let Self { trace, name } = self;
        name.as_deref().map_or(Ok(()), check_trace_name)?;
        let session = Session::open_live()?;
        let request = SnapshotRequest { name, ..SnapshotRequest::default() };
        let made = session.client.snapshot(&trace, request)?;
        show(&session, &follow_or_delete(&session.client, &made)?, output)
    }
}
