//! `rebuild`: tries a failed build again, from the chunks that the server has kept.

use anyhow::bail;
use clap::Args;
use ripplecast_api::TraceState;
use ripplecast_api::upload::{SealReply, SealRequest};

use super::upload::{follow, show};
use crate::output::Output;
use crate::session::Session;

/// Build a trace again after its build has failed
#[derive(Debug, Args)]
#[command(after_help = "Example:\n  ripplecast rebuild ocean")]
pub struct Rebuild {
    trace: String,
}

impl Rebuild {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let session = Session::open()?;
        let trace = session.client.trace(&self.trace)?;
        if trace.state == TraceState::Uploading {
            bail!("the trace {:?} is still open; finish its upload", self.trace);
        }
        let path = format!("/v1/uploads/{}/seal", trace.id);
        let _: SealReply = session.client.post(&path, &SealRequest::default())?;
        show(&session, &follow(&session.client, &self.trace, Some(trace.id))?, output)
    }
}
