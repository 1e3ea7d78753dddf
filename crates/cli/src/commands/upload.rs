//! `import` and `generate`: a trace goes in, and its health report comes back.

use std::path::PathBuf;

use anyhow::{Context, bail};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, ValueEnum};
use ripplecast_agent::spool::slurm::Destination;
use ripplecast_agent::spool::{SendOptions, Spool};
use ripplecast_api::upload::{Hosts, Uploader};
use ripplecast_api::{
    ApiError, Client, ClientConfig, ErrorKind, Progress, Provenance, Timestamp, TraceId, TraceInfo,
    TraceState, check_trace_name,
};
use ripplecast_formats::{Clocks, ImportOptions};
use ripplecast_sim::{Clause, duration_ns};
use ripplecast_synth::{Mode, Pace, Pattern, Spec, Stall};
use ripplecast_trace::{ChunkSink, Nanos, RankId, Step, StepChoice, TracePart};

use super::labels::LabelFlags;
use super::pace::{self, RealTime};
use super::record::import_spool;
use super::restep::StepFlags;
use crate::output::progress::Meter;
use crate::output::{Output, units};
use crate::report;
use crate::session::Session;

/// Upload an OTF2 archive, a Paraver trace or an event table, and report its health
///
/// An import that was interrupted goes on when it is started again.
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast import scorep-run/ --name ocean --step-region forward_step_
  ripplecast import events.csv --name mine
  srun -n 16 sh -c 'ripplecast import traces.otf2 --name big --part $SLURM_PROCID/16'")]
pub struct Import {
    /// An OTF2 anchor file or its folder, a .prv or .prv.gz, an event table as CSV or Parquet, or the spool of a recording
    path: PathBuf,
    /// The name to give the trace
    #[arg(long)]
    name: String,
    #[command(flatten)]
    labels: LabelFlags,
    /// When the job ran, in UTC: 2026-11-30 or 2026-11-30T14:05:00Z [default: a spool's own time, or now]
    #[arg(long, value_name = "TIME")]
    recorded_at: Option<Timestamp>,
    #[command(flatten)]
    steps: StepFlags,
    /// The number of the first step
    #[arg(long, value_name = "N")]
    first_step: Option<u32>,
    /// Trim a trace with missing ranks or a cut-off end to its last complete step
    #[arg(long)]
    partial: bool,
    /// Upload one of N shares of the ranks. The last client to finish seals the trace
    #[arg(long, value_name = "I/N")]
    part: Option<TracePart>,
    #[command(flatten)]
    reading: Reading,
}

#[derive(Debug, Default, PartialEq, Args)]
#[command(next_help_heading = "Where a file has two readings")]
struct Reading {
    /// All ranks read one clock, so move none
    #[arg(long, conflicts_with = "repair_clocks")]
    keep_clocks: bool,
    /// The clocks differ, so set them by the messages even if none arrives before it is sent
    #[arg(long)]
    repair_clocks: bool,
    /// The table is cut from a run, so its first messages may lack their other side. Implies --partial
    #[arg(long)]
    excerpt: bool,
    /// A table's visit to --step-region ends wherever the region begins again
    #[arg(long, requires = "step_region", conflicts_with = "join_visits")]
    split_visits: bool,
    /// A table's visit to --step-region ends only at a row outside the region
    #[arg(long, requires = "step_region")]
    join_visits: bool,
    /// The unit of a Paraver trace's sizes: that of EXTRAE_MPI_SIZE_UNIT, or B if it was not set
    #[arg(long, value_name = "UNIT", ignore_case = true)]
    size_unit: Option<SizeUnit>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
#[value(rename_all = "UPPER")]
enum SizeUnit {
    B = 1,
    Kb = 1000,
    Mb = 1_000_000,
}

impl Import {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let Self { path, name, labels, recorded_at, steps, first_step, partial, part, reading } =
            self;
        let provenance = labels.provenance(recorded_at)?;
        let part = part.unwrap_or_default();
        if Spool::is_at(&path) {
            if reading != Reading::default() {
                bail!(
                    "a recording has one reading; leave out the flags for clocks, excerpts, visits and sizes"
                );
            }
            let (session, options) = (Session::open()?, SendOptions { partial, first_step, part });
            let (kept, file) =
                Destination::steps_of(&path)?.filter(|_| steps.choice().is_none()).unzip();
            let steps = steps.choice().or(kept);
            let imported = import_spool(&session.client, &path, &name, options, steps, &provenance);
            let imported = imported.map_err(|error| match (error.downcast_ref(), file) {
                (Some(ApiError { kind: ErrorKind::Invalid, .. }), Some(file)) => error.context(format!(
                    "its steps were chosen when it was recorded. For the job's own, remove {} and import it under another name",
                    file.display()
                )),
                _ => error,
            });
            return show_diagnosed(&session, &imported?, output);
        }
        // A file's reader sees where a region is entered and left, which events alone may not show.
        let (step_region, count) = (steps.step_region, steps.step_count.map(StepChoice::Count));
        let Reading { keep_clocks, repair_clocks, excerpt, split_visits, join_visits, size_unit } =
            reading;
        let options = ImportOptions {
            step_region,
            first_step,
            partial: partial || excerpt,
            part,
            clocks: keep_clocks
                .then_some(Clocks::Agree)
                .or(repair_clocks.then_some(Clocks::Differ)),
            is_excerpt: excerpt,
            splits_visits: (split_visits || join_visits).then_some(split_visits),
            size_unit_bytes: size_unit.map(|unit| unit as u64),
        };
        let session = Session::open()?;
        let uploader = Uploader::new(session.client.clone(), &name)
            .with_steps(count)
            .with_provenance(provenance);
        // Another part's choice stands.
        let uploader = if part.is_whole() { uploader.forgetting_steps() } else { uploader };
        let trace = upload(&session.client, &name, part, uploader, |sink, meter| {
            let doing = format!("reading {}", path.display());
            ripplecast_formats::import(&path, &options, sink, &|read| {
                meter.set(&doing, read.done_bytes, read.total_bytes);
            })?;
            Ok(())
        })?;
        show_diagnosed(&session, &trace, output)
    }
}

/// Upload a synthetic trace
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast generate ocean --name sea --ranks 4096 --steps 100 --seed 1
  ripplecast generate solver --name cg --ranks 256 --steps 20 --stall rank=7,step=8,for=300ms")]
pub struct Generate {
    /// The program to imitate
    #[arg(value_parser = PossibleValuesParser::new(Pattern::NAMES.map(|(name, _)| name))
        .try_map(|name| name.parse::<Pattern>()))]
    pattern: Pattern,
    /// The name to give the trace
    #[arg(long)]
    name: String,
    #[command(flatten)]
    labels: LabelFlags,
    /// When the job ran, in UTC: 2026-11-30 or 2026-11-30T14:05:00Z [default: now]
    #[arg(long, value_name = "TIME")]
    recorded_at: Option<Timestamp>,
    /// How many ranks the job has
    #[arg(long, value_name = "N")]
    ranks: u32,
    /// How many steps it takes. They are numbered from 0
    #[arg(long, value_name = "N")]
    steps: u32,
    /// The same seed gives the same trace
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// Lengthen a rank's first compute block of a step. May be repeated
    #[arg(long, value_name = "rank=R,step=S,for=300ms", value_parser = stall)]
    stall: Vec<Stall>,
    /// How many ranks share a node
    #[arg(long, value_name = "N", default_value_t = 32)]
    ranks_per_node: u32,
    /// Execute every rank from start to end instead of following the schedule. The trace is the same
    #[arg(long)]
    execute: bool,
    /// Upload in real time, as a recorded job does, so that `watch` can follow it
    #[arg(long)]
    pace: bool,
    /// The same for only this much of the job's end, such as 300s. The rest is uploaded at once
    #[arg(long, value_name = "TIME", value_parser = |text: &str| duration_ns(text).map(Nanos))]
    pace_last: Option<Nanos>,
    /// The Unix time at which the paced job began or begins, so that its parts keep step [default: so that it goes on now]
    #[arg(long, value_name = "SECONDS", value_parser = unix_time)]
    began_at: Option<Nanos>,
    /// Upload each node's ranks over connections of their own, as the recorder's agents do, and wait for the seal
    #[arg(long)]
    agents: bool,
    /// Upload one of N shares of the ranks. The last client to finish seals the trace
    #[arg(long, value_name = "I/N")]
    part: Option<TracePart>,
}

fn unix_time(text: &str) -> anyhow::Result<Nanos> {
    let seconds: f64 = text.parse().context("it is no number of seconds")?;
    anyhow::ensure!((0. ..4e9).contains(&seconds), "it is no time of day; try that of `date +%s`");
    Ok(Nanos((seconds * 1e6) as i64 * 1000))
}

fn stall(text: &str) -> anyhow::Result<Stall> {
    let Clause(mut settings) = text.parse()?;
    let mut take = |key| settings.remove(key).with_context(|| format!("it needs {key}"));
    let rank = RankId(take("rank")?.parse().context("rank is no whole number")?);
    let step = Step(take("step")?.parse().context("step is no whole number")?);
    let length = Nanos(duration_ns(&take("for")?)?);
    if let Some(key) = settings.keys().next() {
        bail!("it has no {key:?}; use rank, step and for");
    }
    Ok(Stall { rank, step, length })
}

impl Generate {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let spec = Spec {
            stalls: self.stall,
            ranks_per_node: self.ranks_per_node,
            part: self.part.unwrap_or_default(),
            mode: if self.execute { Mode::Executed } else { Mode::Scheduled },
            ..Spec::new(self.pattern, self.ranks, self.steps, self.seed)
        };
        spec.check()?;
        let provenance = self.labels.provenance(self.recorded_at)?;
        let session = Session::open()?;
        let paced = self.pace_last.or(self.pace.then_some(Pace::WHOLE_JOB));
        if self.began_at.is_some() && paced.is_none() {
            bail!("--began-at is for a paced job; add --pace");
        }
        let connect =
            || ClientConfig::from_env().map_or(Ok(session.client.clone()), |it| Client::new(&it));
        let hosts =
            || Hosts::new(&self.name, spec.part.ranks(spec.ranks), spec.ranks_per_node, connect);
        let hosts = self.agents.then(hosts).transpose()?;
        let playing = Playing { paced, began_at: self.began_at, hosts: hosts.as_ref() };
        show(&session, &generate(&session.client, &self.name, &spec, playing, provenance)?, output)
    }
}

/// How a generated job is uploaded, if not all at once.
#[derive(Clone, Copy, Default)]
pub struct Playing<'a> {
    /// So much of its end goes in real time.
    paced: Option<Nanos>,
    began_at: Option<Nanos>,
    hosts: Option<&'a Hosts>,
}

pub fn generate(
    client: &Client,
    name: &str,
    spec: &Spec,
    Playing { paced, began_at, hosts }: Playing,
    provenance: Provenance,
) -> anyhow::Result<TraceInfo> {
    let uploader = Uploader::new(client.clone(), name).with_provenance(provenance);
    let uploader = if paced.is_some() { uploader.running() } else { uploader };
    upload(client, name, spec.part, uploader, |uploader, meter| {
        let (clock, header) = (&RealTime::new(client, uploader, hosts, began_at), spec.header());
        let mut sink: &dyn ChunkSink = uploader;
        if let Some(hosts) = hosts {
            hosts.begin(&header)?;
            uploader.begin(&header)?;
            sink = hosts;
        }
        ripplecast_synth::generate_paced(
            spec,
            paced.map(|last| Pace { last, clock }),
            sink,
            &|made| {
                meter.set(
                    &format!("generated {}", units::counted(made.events, "event")),
                    made.done,
                    made.total,
                );
            },
        )?;
        hosts.map_or(Ok(()), |hosts| pace::end(client, name, hosts, &header))
    })
}

/// Uploads what `produce` writes and, if that completes the trace, waits for its as-recorded run.
///
/// A new trace that is refused is discarded, to free its name, unless another client has joined it.
/// So `produce` must read from a source that stays.
pub fn upload(
    client: &Client,
    name: &str,
    part: TracePart,
    uploader: Uploader,
    produce: impl FnOnce(&Uploader, &Meter) -> anyhow::Result<()>,
) -> anyhow::Result<TraceInfo> {
    check_trace_name(name)?;
    let whole = part.is_whole();
    let (uploader, meter) = (if whole { uploader.discardable() } else { uploader }, Meter::new());
    let produced = produce(&uploader, &meter);
    // The reason for the refusal matters more than a failure to tidy up.
    let remove_refused = || drop(uploader.discard());
    if let Some(error) = uploader.error() {
        return Err(error.into());
    }
    produced.inspect_err(|_| remove_refused())?;
    meter.set("sealing", 0, 0);
    let id = uploader.info().map(|info| info.id);
    if whole {
        uploader.finish()?;
    } else if !uploader.finish_part()? {
        let trace = client.trace(name)?;
        if trace.state == TraceState::Uploading && Some(trace.id) == id {
            return Ok(trace);
        }
    }
    drop(meter);
    Ok(follow(client, name, id).inspect_err(|error| {
        if error.kind == ErrorKind::Invalid {
            remove_refused();
        }
    })?)
}

/// Waits for a trace's as-recorded run, showing the progress. Without `id`, it is whichever has the name now.
pub fn follow(client: &Client, name: &str, id: Option<TraceId>) -> Result<TraceInfo, ApiError> {
    let meter = Meter::new();
    client.wait_for_known_trace(name, id, |trace| match &trace.progress {
        Some(Progress { doing, done, total }) => {
            meter.set(&format!("{name}: {doing}"), *done, *total)
        }
        None => meter.set(&format!("{name}: waiting for its ranks"), 0, 0),
    })
}

/// Prints a trace that has just come in.
pub fn show(session: &Session, trace: &TraceInfo, output: Output) -> anyhow::Result<()> {
    output.show(trace, |text, trace| {
        report::trace(text, trace);
        if session.is_embedded() {
            text.line("The embedded server keeps one copy of it, in RIPPLECAST_HOME.");
        }
    })
}

/// The same, and for people also what made it slow.
pub fn show_diagnosed(session: &Session, trace: &TraceInfo, output: Output) -> anyhow::Result<()> {
    show(session, trace, output)?;
    let Some(run) = trace.run.filter(|_| !output.json) else { return Ok(()) };
    crate::output::print(b"\n")?;
    super::diagnose::top_lines(session, &run.to_string()).print()
}
