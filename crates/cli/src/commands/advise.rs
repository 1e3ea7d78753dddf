//! `advise`: which change to make first.

use clap::Args;
use ripplecast_api::queries::{AdviceKind, Reply};
use ripplecast_api::{Advice, AdviceRequest, Progress, TriedChange};
use ripplecast_trace::{CallSite, Nanos};

use super::diagnose::flags;
use crate::output::progress::Meter;
use crate::output::units::{share, signed_percent, time};
use crate::output::{Output, Table, Text};
use crate::session::Session;

/// A range of less than this part of its gain is left to `--json`.
const NARROW_PARTS: i64 = 50;

/// Try the changes that a trace allows, and list those that pay, best first
///
/// It tries overlapping and merging exchanges, fewer barriers and reductions, another order of the ranks, even
/// load, and mending the faults that `diagnose` finds. Each gain comes from a run of the changed job.
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast advise ocean
  ripplecast advise ocean --json | jq -r '.advice[0].change'")]
pub struct Advise {
    /// The name of a trace
    trace: String,
}

impl Advise {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        output.show(&ask(&Session::open()?, self.trace)?, |text, reply| {
            let Advice { answer, total_ns, advice, not_paying, notes, .. } = &reply.body;
            text.line(answer);
            text.gap();
            for (number, change) in (1..).zip(advice) {
                describe(text, number, change, *total_ns);
            }
            if !advice.is_empty() {
                text.paragraph(&format!(
                    "To vary a change or to combine several, add their flags to `ripplecast run {}`.",
                    reply.trace
                ));
            }
            if !not_paying.is_empty() {
                let mut table = Table::new(&[">gain", ">at most", "run", "tried, and not likely to pay"]);
                for TriedChange { gain_ns, range, run, scenario, .. } in not_paying {
                    let most_ns = range.map_or(*gain_ns, |range| range.gain_ns[1]);
                    table.row(&[&time(*gain_ns), &time(most_ns), run, &flags(scenario)]);
                }
                text.table(&table);
            }
            notes.iter().for_each(|note| text.paragraph(note));
            text.source(reply.run, &reply.trace, reply.partial.as_deref());
        })
    }
}

fn ask(session: &Session, trace: String) -> anyhow::Result<Reply<Advice>> {
    let (request, meter) = (AdviceRequest { trace }, Meter::new());
    loop {
        let reply: Reply<Advice> = session.client.post("/v1/advise?wait_ms=400", &request)?;
        match &reply.body.progress {
            Some(Progress { doing, done, total }) => meter.set(doing, *done, *total),
            None => return Ok(reply),
        }
    }
}

fn describe(text: &mut Text, number: u32, own: &TriedChange, total_ns: Nanos) {
    let step = own.mean_step.change_percent.map(|percent| signed_percent(Some(percent)));
    text.line(format!(
        "{:<3}Gains {}: {} of the run{}",
        format!("{number}."),
        time(own.gain_ns),
        share(own.gain_ns, total_ns),
        step.map_or_else(String::new, |step| format!(", mean step {step}"))
    ));
    let mut say = |prose: &str| text.line(format!("   {prose}"));
    say(&own.change);
    let is_of_calls =
        matches!(own.kind, AdviceKind::Overlap | AdviceKind::Drop | AdviceKind::Merge);
    let near = if is_of_calls { "" } else { "at or before " };
    for path in &own.call_paths {
        say(&format!("Source: {near}{}", CallSite::describe(path)));
    }
    say(&format!("Assumes: {}", own.assumes));
    let is_wide = |[least, most]: &[Nanos; 2]| (*most - *least).0 > own.gain_ns.0 / NARROW_PARTS;
    if let Some([least, most]) = own.range.map(|range| range.gain_ns).filter(is_wide) {
        let ([least, most], doubt) = (
            [least, most].map(time),
            if own.may_not_pay { ", so it may not pay at all" } else { "" },
        );
        say(&format!("Range: the trace allows a gain of {least} to {most}{doubt}."));
    }
    say(&format!("{}: {}", own.run, flags(&own.scenario)));
    text.gap();
}
