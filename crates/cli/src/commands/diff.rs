//! `diff`: why one recording is slower than another.

use clap::Args;
use ripplecast_api::Label;
use ripplecast_api::queries::{self, DiffQuery};
use ripplecast_trace::Nanos;

use crate::output::progress::while_busy;
use crate::output::units::{counted, figure, signed_percent, signed_time, time, years_a_day};
use crate::output::{Output, Table, Text};
use crate::session::Session;

/// Explain why one recording's steps are slower than another's
///
/// It splits the change of the mean step among its causes: a region's compute, more calls or iterations, transfers,
/// file calls, and particular nodes or their links. Each is priced by simulating the job without it.
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast diff last-week today
  ripplecast diff main my-branch --max-slowdown 3%
  ripplecast diff --baseline branch=main my-branch --max-slowdown 3%")]
#[command(allow_missing_positional = true)]
pub struct Diff {
    /// The trace to compare with
    #[arg(required_unless_present = "baseline", conflicts_with = "baseline")]
    old: Option<String>,
    /// The trace whose extra time is explained
    new: String,
    /// Compare with all other recordings that have this label, and allow for their scatter
    #[arg(long, value_name = "KEY=VALUE")]
    baseline: Option<Label>,
    /// Exit with 3 if the mean step is slower by more than this, and not just by chance
    #[arg(long, value_name = "SHARE",
        value_parser = |text: &str| ripplecast_sim::percent(text, 0.0..=100_000.))]
    max_slowdown: Option<f64>,
}

/// The answer has been printed, and is over `--max-slowdown`.
#[derive(Debug)]
pub struct TooSlow;

impl TooSlow {
    pub const EXIT_CODE: u8 = 3;
}

impl std::fmt::Display for TooSlow {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the slowdown is over --max-slowdown")
    }
}

impl std::error::Error for TooSlow {}

impl Diff {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        // Rounding undoes the error of dividing by 100.
        let max_slowdown_percent = self.max_slowdown.map(|share| (share * 1e8).round() / 1e6);
        let baseline = self.baseline.map(|label| label.to_string());
        let query = DiffQuery { old: self.old, baseline, new: self.new, max_slowdown_percent };
        let session = Session::open()?;
        let diff: queries::Diff =
            while_busy("diff: working it out", || session.client.get("/v1/diff", &query))?;
        let shown = output.show(&diff, describe);
        // A reader that leaves early must not open the gate.
        if diff.over_limit == Some(true) { Err(TooSlow.into()) } else { shown }
    }
}

fn describe(text: &mut Text, diff: &queries::Diff) {
    let queries::Diff { old, new, findings, .. } = diff;
    text.line(&diff.answer);
    let unit = if old.steps.max(new.steps) > 1 { ">a step" } else { ">the run" };
    let mut table = Table::new(&[">", unit, ">change", "cause"]);
    let share = |ns: Nanos| {
        signed_percent(diff.change_percent.map(|_| 100. * ns.0 as f64 / old.mean_step_ns.0 as f64))
    };
    for (number, finding) in (1..).zip(findings) {
        let price =
            format!("{}{}", if finding.replayed { "" } else { "~" }, signed_time(finding.step_ns));
        table.row(&[&number, &price, &share(finding.step_ns), &finding.text]);
    }
    let rest_ns = Nanos(diff.unexplained_ns.0 / i64::from(new.steps));
    table.row(&[&"", &signed_time(rest_ns), &share(rest_ns), &"unexplained"]);
    if !findings.is_empty() {
        text.table(&table);
    }
    if let (Some(before), Some(now)) = (old.simulated_years_per_day, new.simulated_years_per_day) {
        text.paragraph(&format!("That is {}, against {}.", years_a_day(now), figure(before)));
    }
    diff.start_up.iter().for_each(|start_up| describe_start_up(text, start_up));
    diff.notes.iter().for_each(|note| text.paragraph(note));
    let [old, new] = [old, new].map(|side| {
        let run = side.run.as_deref().unwrap_or("the summary");
        format!("{run} of {} ({})", side.trace, counted(side.steps, "step"))
    });
    text.paragraph(&format!("From {old} and {new}."));
}

fn describe_start_up(text: &mut Text, start_up: &queries::StartUpDiff) {
    const MOST_REGIONS: usize = 5;
    let Some(sentence) = &start_up.text else { return };
    text.gap();
    text.line(sentence);
    let mut table = Table::new(&[">old", ">new", ">change", "in start-up"]);
    for queries::StartUpChange { region, old_ns, new_ns } in
        start_up.regions.iter().take(MOST_REGIONS)
    {
        let region = if region.is_empty() { "outside every region" } else { region };
        table.row(&[&time(*old_ns), &time(*new_ns), &signed_time(*new_ns - *old_ns), &region]);
    }
    text.table(&table);
}
