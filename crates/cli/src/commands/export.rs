//! `export`: a run's timeline as a file. The file appears only once it is whole.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::{Args, ValueEnum};
use ripplecast_api::queries::{ExportFormat, ExportQuery, Interval};
use ripplecast_trace::Step;
use serde_json::json;

use crate::draft::Draft;
use crate::interrupt::on_interrupt;
use crate::output::progress::Meter;
use crate::output::{Output, PipeClosed, note, units};
use crate::session::Session;

/// Write a run's timeline to a file
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast export ocean --format csv --steps 8100..8120 --output window.csv
  ripplecast export ocean --format perfetto --steps 8112 --ranks 0..63 --output stall.pftrace")]
pub struct Export {
    /// A run's id, or a trace's name for its as-recorded run
    run: String,
    /// [default: by the file's extension, or else csv]
    #[arg(long, ignore_case = true)]
    format: Option<Format>,
    /// Only these steps, both ends included
    #[arg(long, value_name = "A..B")]
    steps: Option<Interval>,
    /// Only these ranks
    #[arg(long, value_name = "A..B")]
    ranks: Option<Interval>,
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
    /// The same columns, for pandas and the like
    Parquet,
    /// For ui.perfetto.dev
    #[value(alias = "pftrace", alias = "perfetto-trace")]
    Perfetto,
    /// A schedule for LogGOPSim
    Goal,
}

/// Shows progress, and keeps a write's error, which the client would turn into text.
struct Watched<'a> {
    sink: &'a mut dyn Write,
    meter: Meter,
    written: u64,
    error: Option<io::Error>,
}

impl Write for Watched<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.sink.write_all(bytes).map_err(|error| self.error.insert(error).kind())?;
        self.written += bytes.len() as u64;
        self.meter.set(&format!("exported {}", units::bytes(self.written)), 0, 0);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.sink.flush()
    }
}

impl Export {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let (path, to_stdout) = (&self.output, self.output == Path::new("-"));
        ensure!(
            !(to_stdout && output.json),
            "--json and the export cannot share stdout; name a file"
        );
        let (query, session) = (self.query(), Session::open()?);
        // By its id, so that a retry cannot reach another run.
        let run = session.client.run(&self.run)?;
        let unwritable = || format!("{} cannot be written", path.display());
        let download = |sink: &mut dyn Write| {
            let mut sink = Watched { sink, meter: Meter::new(), written: 0, error: None };
            let route = format!("/v1/runs/{}/export", run.run);
            let bytes = session.client.download(&route, &query, &mut sink);
            match sink.error.take().or_else(|| sink.flush().err()) {
                Some(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(PipeClosed.into()),
                Some(error) => Err(error).with_context(unwritable),
                None => Ok(bytes?),
            }
        };
        if to_stdout {
            download(&mut io::stdout().lock())?;
            if let Some(lack) = &run.partial {
                note(format!("warning: {} is a partial trace: {lack}", run.trace));
            }
            return Ok(());
        }
        let bytes = match Draft::of(path).with_context(unwritable)? {
            None => {
                let file = File::options().append(true).open(path);
                download(&mut file.with_context(unwritable)?)?
            }
            Some(mut draft) => {
                let left = draft.file.path().to_owned();
                on_interrupt(move || drop(std::fs::remove_file(left)))?;
                let bytes = download(&mut draft.file)?;
                draft.publish().with_context(unwritable)?;
                bytes
            }
        };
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
        };
        ExportQuery {
            format,
            steps: self.steps,
            ranks: self.ranks,
            chain_step: self.chain_step.map(Step),
        }
    }
}
