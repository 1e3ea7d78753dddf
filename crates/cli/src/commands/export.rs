//! `export`: a run's timeline as a file. The file appears only once it is whole.

use std::path::PathBuf;

use clap::{Args, ValueEnum};
use ripplecast_api::StallAt;
use ripplecast_api::queries::{ExportFormat, ExportQuery, Interval, Intervals};
use ripplecast_trace::Step;
use serde_json::json;

use super::scenario::stall_at;
use crate::download;
use crate::output::{Output, note, units};
use crate::session::Session;

/// Write a run's timeline to a file
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast export ocean --format csv --steps 8100..8120 --output window.csv
  ripplecast export ocean --format perfetto --steps 8112 --ranks 0..63 --output stall.pftrace
  ripplecast export ocean --chain step=8112 --output chain.parquet")]
pub struct Export {
    /// A run's id, or a trace's name for its as-recorded run
    run: String,
    /// [default: by the file's extension, or else csv]
    #[arg(long, ignore_case = true)]
    format: Option<Format>,
    /// Only these steps, both ends included
    #[arg(long, value_name = "A..B")]
    steps: Option<Interval>,
    /// Only these ranks: 3,8..12
    #[arg(long, value_name = "LIST")]
    ranks: Option<Intervals>,
    /// Only the ranks and steps of the chain of waits that `why` finds: step=8112[,rank=4000]
    #[arg(long, value_name = "SETTINGS", value_parser = stall_at, conflicts_with_all = ["ranks", "chain_step"])]
    chain: Option<StallAt>,
    /// The step whose chain of waits Perfetto draws as arrows [default: the worst stall]
    #[arg(long, value_name = "STEP")]
    chain_step: Option<u32>,
    /// The file to write, or - for stdout
    #[arg(short, long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Format {
    /// An event table, which `import` reads back
    Csv,
    /// The same columns, and how long each call waited for which rank, for pandas and the like
    Parquet,
    /// For ui.perfetto.dev
    #[value(alias = "pftrace", alias = "perfetto-trace")]
    Perfetto,
    /// A schedule for LogGOPSim
    Goal,
    /// Each rank's host, for SLURM_HOSTFILE and `srun --distribution=arbitrary`
    #[value(alias = "hosts")]
    Hostfile,
}

impl Export {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let (path, to_stdout) = (&self.output, download::is_stdout(&self.output, output)?);
        let (query, session) = (self.query(), Session::open()?);
        // By its id, so that a retry cannot reach another run.
        let run = session.client.run(&self.run)?;
        let bytes = download::save(
            &session.client,
            &format!("/v1/runs/{}/export", run.name()),
            &query,
            path,
        )?;
        if to_stdout {
            if let Some(lack) = &run.partial {
                note(format!("warning: {} is a partial trace: {lack}", run.trace));
            }
            return Ok(());
        }
        let answer = json!({
            "run": run.run, "trace": run.trace, "partial": run.partial,
            "output": path.display().to_string(), "bytes": bytes,
        });
        output.show(&answer, |text, _| {
            text.line(format!("Wrote {} to {}.", units::bytes(bytes), path.display()));
            text.source(run.run, &run.trace, run.partial.as_deref());
        })
    }

    fn query(&self) -> ExportQuery {
        let by_extension = || {
            let extension = self.output.extension()?.to_string_lossy();
            let format = Format::from_str(&extension, true).ok();
            if format.is_none() {
                note(format!(
                    "warning: no format has the extension {extension:?}, so the file is CSV; \
                     --format chooses another"
                ));
            }
            format
        };
        let format = match self.format.or_else(by_extension) {
            None | Some(Format::Csv) => ExportFormat::Csv,
            Some(Format::Parquet) => ExportFormat::Parquet,
            Some(Format::Perfetto) => ExportFormat::Perfetto,
            Some(Format::Goal) => ExportFormat::Goal,
            Some(Format::Hostfile) => ExportFormat::Hostfile,
        };
        ExportQuery {
            format,
            steps: self.steps,
            ranks: self.ranks.clone(),
            only_chain: self.chain.map(|_| true),
            chain_step: self.chain.map(|chain| chain.step).or(self.chain_step.map(Step)),
            chain_rank: self.chain.and_then(|chain| chain.rank),
            chain_group: self.chain.and_then(|chain| chain.group),
        }
    }
}
