//! `diagnose`: what made a whole run slow.

use clap::Args;
use ripplecast_api::queries::{Diagnosis, DiagnosisQuery, Finding, FindingKind, Interval, Reply};
use ripplecast_trace::{CallSite, Nanos};

use crate::output::units::time;
use crate::output::{Output, Table, Text};
use crate::session::Session;

/// How many findings end the report on a new trace.
const TOP_FINDINGS: usize = 3;
/// Longer flags are left to `--json`.
const MOST_FLAG_BYTES: usize = 240;

/// List what made a run slow, and what mending each would gain
///
/// It finds stalls, recurring stalls, slow ranks and nodes, slowdowns of the whole job, bottlenecks, uneven
/// load, threads that share a core, and the time that communication, file calls and the tracer take. Each gain comes from simulating the job without it.
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast diagnose ocean
  ripplecast diagnose ocean --steps 8100..
  ripplecast diagnose ocean --start-up
  sbatch --exclude=\"$(ripplecast diagnose ocean --json | jq -r '.exclude | join(\",\")')\" job.sh")]
pub struct Diagnose {
    /// A run's id, or a trace's name for its as-recorded run
    run: String,
    /// Judge only these steps, against the whole run's references: 8100..8120
    #[arg(long, value_name = "A..B")]
    steps: Option<Interval>,
    /// List what the time from the processes' start to the first step went to
    #[arg(long, conflicts_with = "steps")]
    start_up: bool,
}

impl Diagnose {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let query = DiagnosisQuery { steps: self.steps, start_up: self.start_up.then_some(true) };
        output.show(&ask(&Session::open()?, &self.run, &query)?, |text, reply| {
            let Diagnosis { findings, notes, .. } = &reply.body;
            list(text, &reply.body, findings.len());
            list_spells(text, findings);
            if findings.iter().any(|finding| !finding.scenario.is_empty()) {
                text.line(format!(
                    "To predict each, add its flags to `ripplecast run {}`:",
                    reply.trace
                ));
            }
            for (number, finding) in (1..).zip(findings).filter(|it| !it.1.scenario.is_empty()) {
                text.line(format!("  {number}  {}", flags(&finding.scenario)));
            }
            notes.iter().for_each(|note| text.paragraph(note));
            text.source(reply.run, &reply.trace, reply.partial.as_deref());
        })
    }
}

fn ask(session: &Session, run: &str, query: &DiagnosisQuery) -> anyhow::Result<Reply<Diagnosis>> {
    session.ask(run, "diagnose", query)
}

/// The top lines on a trace that has just come in. It is stored whether or not they can be had.
pub fn top_lines(session: &Session, run: &str) -> Text {
    let mut text = Text::default();
    match ask(session, run, &DiagnosisQuery::default()) {
        Ok(reply) => list(&mut text, &reply.body, TOP_FINDINGS),
        Err(error) => text.line(format!("It could not be diagnosed: {error}")),
    }
    text
}

fn list(text: &mut Text, diagnosis: &Diagnosis, most: usize) {
    text.line(&diagnosis.answer);
    list_findings(text, (1..).zip(diagnosis.findings.iter().take(most)), diagnosis.judged_ns);
    diagnosis.hang.iter().for_each(|hang| text.hang(hang));
    say_exclude(text, &diagnosis.exclude);
}

/// Neither is given if the likeliest replay misses nearly all that the range allows, as it does for a rank with a listening thread.
fn gain_and_share(gain: Nanos, range: Option<[Nanos; 2]>, judged: Nanos) -> [String; 2] {
    if range.is_some_and(|[_, most]| gain.0 < most.0 / 10) {
        return ["?".into(), "?".into()];
    }
    let (about, share) =
        (if range.is_some() { "~" } else { "" }, 100. * gain.0 as f64 / judged.0 as f64);
    let share = if (0. ..0.05).contains(&share) { "<0.1%".into() } else { format!("{share:.1}%") };
    [format!("{about}{}", time(gain)), share]
}

pub fn list_findings<'a>(
    text: &mut Text,
    numbered: impl Iterator<Item = (u32, &'a Finding)>,
    judged: Nanos,
) {
    let mut numbered = numbered.peekable();
    if numbered.peek().is_none() {
        return;
    }
    let mut table = Table::new(&[">", ">gain", ">share", "finding"]);
    let mut sources = Vec::new();
    for (number, finding) in numbered {
        let paths =
            [("mostly in", &finding.sampled_call_path), ("at or before", &finding.call_path)];
        let known =
            paths.into_iter().find(|it| !it.1.is_empty() && finding.kind != FindingKind::Hang);
        sources.extend(
            known.map(|(how, path)| format!("  {number}  {how} {}", CallSite::describe(path))),
        );
        let [gain, share] = gain_and_share(finding.shown_gain_ns(), finding.gain_range_ns, judged);
        let range =
            finding.gain_range_ns.map_or(String::new(), |[least, most]| match finding.kind {
                FindingKind::Binding => format!(" (the real job gains at most {})", time(most)),
                _ => format!(" (the real job gains {} to {})", time(least), time(most)),
            });
        match finding.kind {
            FindingKind::Hang => table.row(&[&number, &"-", &"-", &finding.text]),
            _ => table.row(&[&number, &gain, &share, &format!("{}{range}", finding.text)]),
        }
    }
    text.table(&table);
    if !sources.is_empty() {
        text.line("In the source:");
        sources.iter().for_each(|line| text.line(line));
        text.gap();
    }
}

fn list_spells(text: &mut Text, findings: &[Finding]) {
    if findings.iter().all(|finding| finding.spells.is_empty()) {
        return;
    }
    text.line("What the largest spells gain by themselves. Each may have a cause of its own:");
    for (number, finding) in (1..).zip(findings).filter(|it| !it.1.spells.is_empty()) {
        let each = finding.spells.iter().map(|spell| {
            format!("{}..{} {}", spell.first_step, spell.last_step, time(spell.gain_ns))
        });
        text.line(format!("  {number}  steps {}", Vec::from_iter(each).join(", ")));
    }
    text.gap();
}

pub fn say_exclude(text: &mut Text, hosts: &[String]) {
    if !hosts.is_empty() {
        text.line(format!(
            "To avoid the slow nodes in Slurm: --exclude={}",
            quoted(&hosts.join(","))
        ));
        text.gap();
    }
}

/// A scenario's words, to be pasted.
pub fn flags(scenario: &[String]) -> String {
    match Vec::from_iter(scenario.iter().map(|word| quoted(word))).join(" ") {
        flags if flags.len() <= MOST_FLAG_BYTES => flags,
        _ => "They are long: see `scenario` in --json".to_owned(),
    }
}

/// As a shell needs it. Names come from the trace, and people paste these lines.
fn quoted(word: &str) -> String {
    match !word.is_empty()
        && word.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_=,.%/+:".contains(letter))
    {
        true => word.to_owned(),
        false => format!("'{}'", word.replace('\'', r"'\''")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_figure_that_misses_nearly_all_of_its_range_is_not_printed() {
        let share =
            |ns| gain_and_share(Nanos(ns), Some([0, 167].map(Nanos)), Nanos(1000))[1].clone();
        assert_eq!([8, 150].map(share), ["?", "15.0%"]);
    }
}
