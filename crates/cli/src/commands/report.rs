//! `report`: one page for a ticket.

use std::path::PathBuf;

use clap::Args;
use ripplecast_api::queries::ReportQuery;
use ripplecast_api::segment;
use serde_json::json;

use crate::download;
use crate::output::{Output, units};
use crate::session::Session;

/// Write one HTML file for a ticket, which opens with no server
///
/// It has the diagnosis, a recording's advice, the step times, and the worst stall's wave and chain of waits. It is under 2 MB,
/// and holds the names of the job's regions and of some hosts.
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast report ocean --output ocean.html
  ripplecast report today --against last-week --output slower.html")]
pub struct Report {
    /// A run's id, or a trace's name for its as-recorded run
    run: String,
    /// Report the diff from this older trace instead
    #[arg(long, value_name = "OLD")]
    against: Option<String>,
    /// Leave out the advice, which takes a few runs the first time
    #[arg(long)]
    no_advice: bool,
    /// The file to write, or - for stdout
    #[arg(short, long, value_name = "FILE")]
    output: PathBuf,
}

impl Report {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let Self { run, against, no_advice, output: path } = self;
        let (to_stdout, session) = (download::is_stdout(&path, output)?, Session::open()?);
        // By its id, so that a retry cannot reach another run. A diff also takes a trace whose runs have expired.
        let run =
            if against.is_none() { session.client.run(&run)?.name().to_string() } else { run };
        let route = format!("/v1/runs/{}/report", segment(&run));
        let query = ReportQuery { against, no_advice: no_advice.then_some(true) };
        let bytes = download::save(&session.client, &route, &query, &path)?;
        if to_stdout {
            return Ok(());
        }
        output.show(&json!({ "output": path.display().to_string(), "bytes": bytes }), |text, _| {
            text.line(format!("Wrote {} to {}.", units::bytes(bytes), path.display()));
        })
    }
}
