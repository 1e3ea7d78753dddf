//! `run` and `wait`: a scenario goes in, and its difference from the recording comes back.

use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::Context;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, value_parser};
use ripplecast_api::queries::{GroupSteps, Steps};
use ripplecast_api::{
    Client, Compared, Comparison, Protocol, RunInfo, RunName, RunRequest, RunSummary, request_key,
};
use ripplecast_sim::Variants;

use super::scenario::ScenarioFlags;
use super::upload;
use crate::interrupt::on_interrupt;
use crate::output::progress::{Meter, while_busy};
use crate::output::{Output, note};
use crate::report;
use crate::session::Session;

const MOST_OTHER_GROUPS: usize = 7;

/// Predict what a change would do, and compare that with the recording
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast run ocean --jitter node=417,share=2% --seeds 8
  ripplecast run ocean --slow-comm region=halo,by=20%
  ripplecast run ocean --remove-stall step=8112
  ripplecast run ocean --sweep network.latency=+1us,+10us,+100us")]
pub struct Run {
    /// The name of a trace
    trace: String,
    /// How many partitions the ranks are split into. The result is the same [default: the planner's choice]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    partitions: Option<u32>,
    /// The rule for which events are safe to simulate. The result is the same [default: ahead]
    #[arg(long, value_parser = PossibleValuesParser::new(["ordered", "ahead"])
        .map(|name| if name == "ordered" { Protocol::Ordered } else { Protocol::Ahead }))]
    protocol: Option<Protocol>,
    /// Simulate even if an identical run has been published
    #[arg(long)]
    fresh: bool,
    /// Print the run's id at once, and let it go on in the background
    #[arg(long)]
    detach: bool,
    #[command(flatten)]
    scenario: ScenarioFlags,
}

impl Run {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let Self { trace, partitions, protocol, fresh, detach, scenario: flags } = self;
        let (scenario, remove_stalls) = (flags.read()?, flags.remove_stall);
        let own_key = request_key();
        let key = Some(own_key.clone());
        let request = RunRequest {
            trace,
            scenario,
            flags: Vec::new(),
            remove_stalls,
            partitions,
            protocol,
            fresh,
            key,
        };
        let session = Session::open()?;
        let run = while_busy("submitting", || session.client.submit(&request))?;
        if !detach || run.state.is_final() {
            answer_interrupt(&session, run.name(), own_key)?;
            return show(&session, run, output);
        }
        if session.is_embedded() {
            keep_serving(run.name())?;
        }
        output.show(&run, |text, run| {
            text.line(format!("{} of {} is {}.", run.run, run.trace, report::run_state(run)));
            text.line(format!("For its result: ripplecast wait {}", run.run));
        })
    }
}

/// An abandoned run would slow every later command on the embedded server, so Ctrl-C cancels it,
/// unless another command has asked for it too.
fn answer_interrupt(session: &Session, name: RunName, key: String) -> std::io::Result<()> {
    let (client, embedded) = (session.client.clone(), session.is_embedded());
    on_interrupt(move || {
        let (path, run) = (format!("/v1/runs/{name}/cancel?key={key}"), name.run);
        if embedded && client.post::<RunInfo>(&path, &()).is_ok() {
            note(format!("Cancelled {run}."));
        } else {
            note(format!(
                "{run} goes on. Use `ripplecast wait {run}` or `ripplecast cancel {run}`."
            ));
        }
    })
}

/// Leaves a process that takes over the embedded server, and ends when the run does.
fn keep_serving(run: RunName) -> anyhow::Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["wait", &run.to_string()]).process_group(0);
    let child = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
    child
        .map(drop)
        .with_context(|| format!("{run} cannot go on in the background; use `wait {run}`"))
}

/// Waits for a run and prints it, for people with the figures of its other step groups.
fn show(session: &Session, run: RunInfo, output: Output) -> anyhow::Result<()> {
    let run = follow(&session.client, run)?;
    let is_wanted = !output.json
        && !run.scenario.is_as_recorded()
        && run.summary.as_ref().is_some_and(RunSummary::has_other_groups);
    // The run's own note says how to get them, should this fail.
    let groups = is_wanted.then(|| other_groups(session, &run.name().to_string()).ok());
    let groups = groups.flatten().unwrap_or_default();
    output.show(&run, |text, run| report::run_with_groups(text, run, &groups))
}

fn other_groups(session: &Session, run: &str) -> anyhow::Result<Vec<(GroupSteps, Comparison)>> {
    let steps: Steps = session.ask(run, "steps", &())?;
    let compare = |group: GroupSteps| {
        let compared: Compared = session.ask(run, "compare", &[("group", group.group)])?;
        Ok((group, compared.comparison))
    };
    steps.groups.into_iter().skip(1).take(MOST_OTHER_GROUPS).map(compare).collect()
}

/// Waits until a run is published, showing its progress.
pub fn follow(client: &Client, run: RunInfo) -> anyhow::Result<RunInfo> {
    let meter = Meter::new();
    Ok(client.wait_for_run(run, |run| {
        let (done, total) = run.progress.as_ref().map_or((0, 0), |it| (it.done, it.total));
        meter.set(&format!("{}: {}", run.run, report::run_state(run)), done, total);
    })?)
}

/// Wait for a run or a trace, and show its result
#[derive(Debug, Args)]
#[command(after_help = "Examples:\n  ripplecast wait run-42\n  ripplecast wait ocean")]
pub struct Wait {
    /// A run's id or a trace's name
    name: String,
}

impl Wait {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let (name, session) = (&self.name, Session::open()?);
        if name.parse::<RunName>().is_ok() {
            return show(&session, session.client.run(name)?, output);
        }
        upload::show(&session, &upload::follow(&session.client, name, None)?, output)
    }
}
