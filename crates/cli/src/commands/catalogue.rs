//! `traces`, `runs`, `cancel` and `delete`.

use std::io::IsTerminal;

use clap::Args;
use ripplecast_api::{Deleted, Label, Page, RunInfo, RunName, Scatter, TraceState, segment};

use crate::output::units::{self, count, time};
use crate::output::{Output, Table, Text};
use crate::report;
use crate::session::Session;

const ROWS_SHOWN: u32 = 200;

#[derive(Debug, Args)]
struct PageFlags {
    /// Only the newest N [default: 200 in a terminal, and all in a pipe or with --json]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
    /// Only those before this place, which a list that leaves some out names
    #[arg(long, value_name = "PLACE")]
    before: Option<String>,
    /// The whole list, however long
    #[arg(long, conflicts_with = "limit")]
    all: bool,
}

impl PageFlags {
    /// A program gets the whole list unless it asks for less.
    fn page(self, output: Output) -> Page {
        let is_read = !self.all && !output.json && std::io::stdout().is_terminal();
        Page { limit: self.limit.or(is_read.then_some(ROWS_SHOWN)), before: self.before }
    }
}

fn say_earlier(text: &mut Text, earlier: Option<&str>) {
    if let Some(place) = earlier {
        text.paragraph(&format!(
            "There are older ones: add --before {place} for the next, or use --all."
        ));
    }
}

/// List the traces, or show one with its health report
#[derive(Debug, Args)]
#[command(
    after_help = "Examples:\n  ripplecast traces\n  ripplecast traces ocean\n  ripplecast traces --label slurm_job_id=4711"
)]
pub struct Traces {
    trace: Option<String>,
    /// Only those with this label. May be repeated
    #[arg(long = "label", value_name = "KEY=VALUE", conflicts_with = "trace")]
    labels: Vec<Label>,
    #[command(flatten)]
    page: PageFlags,
}

impl Traces {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let session = Session::open()?;
        if let Some(name) = &self.trace {
            return output.show(&session.client.trace(name)?, report::trace);
        }
        output.show(
            &session.client.traces_with(&self.labels, &self.page.page(output))?,
            |text, list| {
                if list.traces.is_empty() && !self.labels.is_empty() {
                    return text.line("No trace has those labels.");
                }
                if list.traces.is_empty() {
                    return text
                        .line("There are no traces. Add one with import, record or generate.");
                }
                let headings = [
                    "trace", "state", ">ranks", ">nodes", ">steps", ">events", ">size", "owner",
                    "recorded", "source", "labels",
                ];
                let mut table = Table::new(&headings);
                for trace in &list.traces {
                    let summary = trace.summary.as_ref();
                    let known = |number: Option<u64>| number.map_or_else(|| "-".into(), count);
                    let state = match trace.state {
                        TraceState::Uploading => "uploading",
                        TraceState::Building => "building",
                        TraceState::Failed => "failed",
                        TraceState::Expired => "expired",
                        TraceState::Ready if summary.is_some_and(|it| it.partial.is_some()) => {
                            "partial"
                        }
                        TraceState::Ready => "ready",
                    };
                    table.row(&[
                        &trace.trace,
                        &state,
                        &count(trace.ranks),
                        &known(summary.map(|summary| summary.nodes.into())),
                        &known(summary.map(|summary| summary.steps.into())),
                        &known(summary.map(|summary| summary.events)),
                        &units::bytes(trace.stored_bytes),
                        &trace.owner,
                        &trace.recorded_at.date(),
                        &trace.source,
                        &report::labels(trace),
                    ]);
                }
                text.table(&table);
                say_earlier(text, list.earlier.as_deref());
            },
        )
    }
}

/// List the runs, with the queue
#[derive(Debug, Args)]
#[command(after_help = "Examples:\n  ripplecast runs\n  ripplecast runs ocean")]
pub struct Runs {
    /// Only the runs of this trace
    trace: Option<String>,
    #[command(flatten)]
    page: PageFlags,
}

impl Runs {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let list =
            Session::open()?.client.runs_in(self.trace.as_deref(), &self.page.page(output))?;
        output.show(&list, |text, list| match list.runs.as_slice() {
            [] => text.line("There are no runs."),
            runs => {
                text.table(&run_table(runs));
                say_earlier(text, list.earlier.as_deref());
            }
        })
    }
}

/// A run's mean step and its change, over all its seeds. Of a sweep, the least and the most.
fn mean_step(run: &RunInfo) -> (String, String) {
    let means = || run.spread.iter().map(|spread| spread.mean_step);
    let words = |it: Scatter| (time(it.mean_ns), units::signed_percent(it.change_percent));
    let (least, most) = (means().min_by_key(|it| it.mean_ns), means().max_by_key(|it| it.mean_ns));
    match least.map(words).zip(most.map(words)) {
        Some((least, most)) if least == most => least,
        Some((least, most)) => {
            (format!("{} to {}", least.0, most.0), format!("{} to {}", least.1, most.1))
        }
        None => {
            let mean = run.summary.as_ref().map(|it| time(it.step_times.mean_ns));
            let change = run.against_recording.as_ref().and_then(|it| it.mean_step.change_percent);
            (mean.unwrap_or_else(|| "-".into()), units::signed_percent(change))
        }
    }
}

/// A job's other step groups can lengthen it while the mean step of the main one stays.
fn whole_run(run: &RunInfo) -> Option<String> {
    run.summary.as_ref().filter(|it| it.has_other_groups())?;
    let first =
        run.against_recording.as_ref().filter(|it| it.base != run.run)?.total.change_percent;
    let percents = run.spread.iter().filter_map(|spread| spread.total.change_percent);
    let ends = [f64::min, f64::max].map(|end| percents.clone().reduce(end).or(first));
    let mut ends = Vec::from(ends.map(units::signed_percent));
    ends.dedup();
    Some(format!(" (whole run {})", ends.join(" to ")))
}

pub fn run_table(runs: &[RunInfo]) -> Table {
    let mut table =
        Table::new(&["run", "trace", "state", ">mean step", ">change", "owner", "scenario"]);
    for run in runs {
        let (mean, mut change) = mean_step(run);
        change += &whole_run(run).unwrap_or_default();
        let trace =
            format!("{}{}", run.trace, if run.partial.is_some() { " (partial)" } else { "" });
        let state = report::run_state(run);
        table.row(&[
            &run.run,
            &trace,
            &state,
            &mean,
            &change,
            &run.owner,
            &report::scenario(&run.scenario),
        ]);
    }
    table
}

/// Stop a run that is queued or going
#[derive(Debug, Args)]
#[command(after_help = "Example:\n  ripplecast cancel run-42")]
pub struct Cancel {
    run: RunName,
}

impl Cancel {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let run = Session::open()?.client.cancel(self.run)?;
        output.show(&run, |text, run| text.line(format!("Cancelled {} of {}.", run.run, run.trace)))
    }
}

/// Delete a run, or a trace with all its runs
#[derive(Debug, Args)]
#[command(after_help = "Examples:\n  ripplecast delete run-42\n  ripplecast delete ocean")]
pub struct Delete {
    /// A run's id or a trace's name
    name: String,
}

impl Delete {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let session = Session::open()?;
        // Looking first tells a wrong name from a retry, and keeps a retry off a newer trace.
        let (path, what) = match self.name.parse::<RunName>() {
            Ok(run) => (format!("/v1/runs/{}", session.client.run(&run.to_string())?.name()), ""),
            Err(_) => {
                let id = session.client.trace(&self.name)?.id;
                (format!("/v1/traces/{}?id={id}", segment(&self.name)), " and its runs")
            }
        };
        let deleted: Deleted = session.client.delete(&path)?;
        output.show(&deleted, |text, it| text.line(format!("Deleted {}{what}.", it.deleted)))
    }
}
