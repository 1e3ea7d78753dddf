//! `compare` and `tolerance`: answers that take more than one timeline.

use std::cmp::Reverse;

use clap::Args;
use ripplecast_api::queries::Reply;
use ripplecast_api::{CompareQuery, Compared, ToleranceRequest};

use crate::output::progress::while_busy;
use crate::output::units::{signed_percent, signed_time, time};
use crate::output::{Output, Table};
use crate::report;
use crate::session::Session;

const STEPS_SHOWN: usize = 5;

/// Compare two runs of a trace
#[derive(Debug, Args)]
#[command(
    after_help = "Examples:\n  ripplecast compare run-41 run-42\n  ripplecast compare run-42"
)]
pub struct Compare {
    /// The base. Given alone, it is compared with the recording
    run: String,
    /// The run to hold against it
    other: Option<String>,
    /// The step group, in a job whose parts step apart [default: 0, the main one]
    #[arg(long, value_name = "N")]
    group: Option<u32>,
}

impl Compare {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let (base, run) = match self.other {
            Some(other) => (Some(self.run), other),
            None => (None, self.run),
        };
        let reply: Reply<Compared> =
            Session::open()?.ask(&run, "compare", &CompareQuery { base, group: self.group })?;
        output.show(&reply, |text, Reply { run, trace, partial, body }| {
            let base = body.comparison.base;
            text.line(format!("{base}: {}", body.base_scenario));
            text.line(format!("{run}: {}", body.scenario));
            let names = [base, *run].map(|run| run.to_string());
            text.table(&report::comparison(&body.comparison, [&names[0], &names[1]]));
            let mut steps: Vec<_> =
                body.steps.iter().filter(|it| it.change.change_ns.0 != 0).collect();
            steps.sort_by_key(|it| Reverse(it.change.change_ns.0.abs()));
            if body.identical {
                text.line("The two timelines are the same to the nanosecond.");
            } else if !steps.is_empty() {
                text.line(format!(
                    "{} of {} steps changed, and these the most:",
                    steps.len(),
                    body.steps.len()
                ));
                let changes =
                    steps.iter().take(STEPS_SHOWN).map(|it| (it.step.to_string(), it.change));
                text.table(&report::changes("step", [&names[0], &names[1]], changes));
            }
            body.notes.iter().for_each(|note| text.paragraph(note));
            text.source(format!("{base} and {run}"), trace, partial.as_deref());
        })
    }
}

/// Find how much more network latency a job takes before it slows down
#[derive(Debug, Args)]
#[command(
    after_help = "Examples:\n  ripplecast tolerance ocean\n  ripplecast tolerance ocean --slowdown 5%"
)]
pub struct Tolerance {
    /// The name of a trace
    trace: String,
    /// How much slower the mean step may get
    #[arg(long, value_name = "SHARE", default_value = "1%",
        value_parser = |text: &str| ripplecast_sim::percent(text, 0.001..=1000.))]
    slowdown: f64,
}

impl Tolerance {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        // Rounding undoes the error of dividing by 100.
        let slowdown_percent = Some((self.slowdown * 1e8).round() / 1e6);
        let request = ToleranceRequest { trace: self.trace, slowdown_percent };
        let session = Session::open()?;
        let reply: Reply<ripplecast_api::Tolerance> =
            while_busy("trying latencies", || session.client.post("/v1/tolerance", &request))?;
        output.show(&reply, |text, Reply { run, trace, partial, body }| {
            let percent = body.slowdown_percent;
            let least = if body.files_may_hide_more { "at least " } else { "" };
            text.line(match body.tolerated_latency_ns {
                Some(latency) => format!(
                    "{trace} tolerates {least}{} more latency between nodes before its steps slow by {percent}%.",
                    time(latency)
                ),
                None => format!(
                    "Even {} more latency between nodes slows the steps of {trace} by less than {percent}%.",
                    time(body.limit_ns)
                ),
            });
            let mut table = Table::new(&[">latency", ">mean step", ">change", "run"]);
            for point in &body.points {
                let (latency, step) = (signed_time(point.added_latency_ns), point.mean_step);
                table.row(&[&latency, &time(step.other_ns), &signed_percent(step.change_percent), &point.run]);
            }
            text.table(&table);
            if body.files_may_hide_more {
                text.paragraph(
                    "Some waits end both a file request and messages. These figures hold if the messages \
                     ended last. If the file did, it hides more latency.",
                );
            }
            text.source(run, trace, partial.as_deref());
        })
    }
}
