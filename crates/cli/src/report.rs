//! Traces and runs in words, for every command that shows one.

use std::fmt::Display;

use ripplecast_api::queries::GroupSteps;
use ripplecast_api::{
    Change, Comparison, PredictionRange, RunInfo, RunState, Scenario, Spread, TraceInfo,
    TraceState, VariantSummary,
};
use ripplecast_tile::Evidence;
use ripplecast_trace::Nanos;

use crate::output::units::{self, count, counted, signed_percent, signed_time, time};
use crate::output::{Table, Text, sentence};

/// A change in the mean step below this would not show in its four digits.
const NEGLIGIBLE_PERCENT: f64 = 0.01;
/// Longer flags are left to `--json`.
const MOST_SCENARIO_CHARS: usize = 240;

pub fn labels(trace: &TraceInfo) -> String {
    Vec::from_iter(trace.labels.iter().map(|(key, value)| format!("{key}={value}"))).join(", ")
}

/// A trace's size and its health report.
pub fn trace(text: &mut Text, trace: &TraceInfo) {
    let (name, ranks) = (&trace.trace, counted(trace.ranks, "rank"));
    let Some(summary) = &trace.summary else {
        return text.line(match (&trace.error, trace.state) {
            (Some(error), _) => format!("Trace {name} cannot be run: {error}."),
            (None, TraceState::Uploading) => {
                format!("Trace {name} is waiting for the rest of its {ranks}.")
            }
            (None, _) => format!("Trace {name} has all its {ranks}, and its graph is being built."),
        });
    };
    let (nodes, events) = (counted(summary.nodes, "node"), counted(summary.events, "event"));
    text.line(format!(
        "Trace {name}: {ranks} on {nodes}, {events} over {}.",
        time(summary.total_ns)
    ));
    let numbers = summary.first_step.zip(summary.last_step);
    let numbers = numbers.map_or_else(String::new, |(first, last)| format!(" ({first}..{last})"));
    let per_event = trace.stored_bytes as f64 / summary.events.max(1) as f64;
    text.line(format!("  source  {}", trace.source));
    if !trace.groups.is_empty() {
        text.line(format!("  groups  {}", trace.groups.join(", ")));
    }
    if !trace.labels.is_empty() {
        text.line(format!("  labels  {}", labels(trace)));
    }
    text.line(format!("  steps   {}{numbers}. {}", count(summary.steps), summary.steps_from));
    let stored = format!("{}, {per_event:.1} bytes an event", units::bytes(trace.stored_bytes));
    text.line(match trace.expires_at {
        _ if trace.state == TraceState::Expired => {
            "  stored  only its summary, since its events have expired".into()
        }
        _ if trace.pinned => format!("  stored  {stored}, pinned"),
        Some(end) => format!("  stored  {stored}, until {}", end.date()),
        None => format!("  stored  {stored}"),
    });
    text.gap();
    let health = &summary.health;
    if !health.costs.is_empty() {
        text.table(&costs(&health.costs));
        text.gap();
    }
    text.line(format!(
        "Health: {}, {} unmatched, {} repaired.",
        counted(health.messages, "message"),
        count(health.unmatched),
        count(health.repaired)
    ));
    for (label, affects_answers) in [("warning", true), ("note   ", false)] {
        let findings = health.findings.iter().filter(|it| it.affects_answers == affects_answers);
        findings.for_each(|finding| text.line(format!("  {label} {}", sentence(&finding.text))));
    }
    text.line(match health.findings.iter().any(|finding| finding.affects_answers) {
        true => "The warnings bear on the answers.",
        false => "Nothing was found that bears on the answers.",
    });
    if let Some(lack) = &summary.partial {
        text.line(format!("This is a partial trace: {lack}."));
    }
    if let Some(run) = trace.run {
        text.gap();
        text.line(format!("The as-recorded run is {run}. Next: ripplecast diagnose {name}"));
    }
}

fn costs(all: &[Evidence]) -> Table {
    let mut table = Table::new(&["Costs", "", ">value", "from", ">samples", ">error"]);
    for one in all {
        table.row(&[
            &one.place(),
            &one.name(),
            &one.value_in_words(),
            &if one.fitted { "the trace" } else { "a default" },
            &count(one.samples),
            &one.error_percent.map_or_else(String::new, |percent| format!("{percent}%")),
        ]);
    }
    table
}

/// A run's state, with its place in the queue or its progress.
pub fn run_state(run: &RunInfo) -> String {
    let state = match (run.state, run.queue_position) {
        (RunState::Queued, Some(position)) => &format!("number {position} in the queue"),
        (RunState::Queued, None) => "queued",
        (RunState::Running, _) => "running",
        (RunState::Published, _) => "published",
        (RunState::Failed, _) => "failed",
        (RunState::Cancelled, _) => "cancelled",
    };
    match &run.progress {
        Some(progress) => format!("{state} ({})", progress.doing),
        None => state.into(),
    }
}

/// A published run's difference from the recording, and what it took to find.
pub fn run(text: &mut Text, run: &RunInfo) {
    run_with_groups(text, run, &[]);
}

/// The same with the steps of the groups beside the main one.
pub fn run_with_groups(text: &mut Text, run: &RunInfo, others: &[(GroupSteps, Comparison)]) {
    let Some(summary) = &run.summary else {
        return text.line(format!("{} of {} is {}.", run.run, run.trace, run_state(run)));
    };
    text.line(format!("{} of {}: {}", run.run, run.trace, scenario(&run.scenario)));
    let is_open = (run.against_recording.as_ref())
        .is_some_and(|against| may_be_noticed(against, &summary.variants));
    for (GroupSteps { group, members, .. }, against) in others {
        let first = if summary.variants.len() > 1 { ", in the first timeline" } else { "" };
        text.line(format!("Step group {group}, {members}{first}:"));
        one_timeline(text, against, &[], is_open);
    }
    if summary.has_other_groups() {
        text.line("Step group 0:");
    }
    match (&run.against_recording, run.spread.as_slice()) {
        (None, _) => text.line(format!("It takes {} in all.", time(summary.total_ns))),
        (Some(_), _) if summary.has_only_ranges() => {}
        (Some(against), []) => one_timeline(text, against, &summary.variants, is_open),
        (Some(against), [only]) if only.value.is_none() => {
            seeds(text, against, only, &summary.variants)
        }
        (Some(against), values) => {
            let setting = run.scenario.sweep.as_ref().map_or("value", |sweep| &sweep.setting);
            sweep(text, against, setting, values);
        }
    }
    if let Some(against) = &run.against_recording {
        ranges(text, against, &summary.variants, !summary.has_only_ranges());
    }
    if let Some(years) = run.simulated_years_per_day.filter(|_| !summary.has_only_ranges()) {
        let speed_up = run.against_recording.as_ref().map(|against| against.mean_step);
        let recorded = speed_up.filter(|step| step.change_ns != Nanos::ZERO && step.base_ns.0 > 0);
        let recorded = recorded.map_or_else(String::new, |step| {
            let years = years * step.other_ns.0 as f64 / step.base_ns.0 as f64;
            format!(", against {} as recorded", units::figure(years))
        });
        let which = if summary.variants.len() > 1 { "The first timeline makes" } else { "That is" };
        text.line(format!("{which} {}{recorded}.", units::years_a_day(years)));
    }
    if summary.variants.len() > 1 {
        text.line(format!(
            "Questions to {} are answered from the first of these timelines.",
            run.run
        ));
    }
    summary.notes.iter().for_each(|note| text.line(note));
    if let Some(lack) = &run.partial {
        text.line(format!("{} is a partial trace: {lack}.", run.trace));
    }
    text.paragraph(&format!(
        "Simulated {} in {}, as {} on {}. Digest {}.",
        counted(summary.events, "event"),
        time(summary.elapsed_ns),
        counted(summary.partitions, "partition"),
        counted(summary.servers, "server"),
        summary.digest
    ));
}

/// Its flags, or the first of them if they would push the result off the screen.
pub fn scenario(scenario: &Scenario) -> String {
    let mut scenario = scenario.clone();
    scenario.read_stalls();
    let flags = scenario.to_string();
    match flags.char_indices().nth(MOST_SCENARIO_CHARS) {
        Some((end, _)) => format!("{}... (--json has all of it)", &flags[..end]),
        None => flags,
    }
}

/// Whether an end of any range changes the mean step by more than a negligible share.
fn may_be_noticed(recorded: &Comparison, variants: &[VariantSummary]) -> bool {
    let ends = variants.iter().filter_map(|it| it.range).flat_map(|range| range.mean_step_ns);
    let mut percents =
        ends.filter_map(|ns| Change::new(recorded.mean_step.base_ns, ns).change_percent);
    percents.any(|percent| percent.abs() >= NEGLIGIBLE_PERCENT)
}

/// `is_open` if the range allows a change that the job would notice.
fn one_timeline(text: &mut Text, against: &Comparison, variants: &[VariantSummary], is_open: bool) {
    let mean = against.mean_step;
    let is_negligible = mean.change_percent.is_some_and(|it| it.abs() < NEGLIGIBLE_PERCENT);
    text.line(match mean.change_ns.0 {
        _ if is_negligible && is_open => format!(
            "In one reading of this trace, the mean step of {} changes by {}.",
            time(mean.base_ns),
            signed_time(mean.change_ns)
        ),
        0 => format!("The mean step stays at {}.", time(mean.other_ns)),
        _ if is_negligible => {
            format!(
                "The job hardly notices: the mean step of {} changes by {}.",
                time(mean.base_ns),
                signed_time(mean.change_ns)
            )
        }
        _ => format!(
            "The mean step goes from {} to {} ({}){}.",
            time(mean.base_ns),
            time(mean.other_ns),
            signed_percent(mean.change_percent),
            start_up_beside(against, variants)
        ),
    });
    text.table(&comparison(against, ["recorded", "predicted"]));
}

/// Steps are timed from the end of start-up. If that moves against them, they are not the whole answer.
fn start_up_beside(recorded: &Comparison, seeds: &[VariantSummary]) -> String {
    let start_up = mean(seeds.iter().filter_map(|seed| seed.start_up_ns));
    let step = mean(seeds.iter().map(|seed| seed.step_times.mean_ns));
    match recorded.start_up.map(|it| it.base_ns) {
        Some(base)
            if start_up.cmp(&base) == recorded.mean_step.base_ns.cmp(&step) && start_up != base =>
        {
            format!(", and start-up from {} to {}", time(base), time(start_up))
        }
        _ => String::new(),
    }
}

fn mean(all: impl Iterator<Item = Nanos>) -> Nanos {
    let (count, sum_ns) = all.fold((0, 0), |(count, sum), ns| (count + 1, sum + i128::from(ns.0)));
    Nanos((sum_ns / i128::max(count, 1)) as i64)
}

fn seeds(text: &mut Text, recorded: &Comparison, spread: &Spread, all: &[VariantSummary]) {
    text.line(format!(
        "Over {} the mean step goes from {} to {} ({}){}.",
        counted(spread.seeds, "seed"),
        time(recorded.mean_step.base_ns),
        time(spread.mean_step.mean_ns),
        signed_percent(spread.mean_step.change_percent),
        start_up_beside(recorded, all)
    ));
    let mut table =
        Table::new(&["", ">recorded", ">predicted", ">change", ">deviation", ">least", ">most"]);
    let scatters = [spread.mean_step, spread.median_step, spread.p99_step, spread.total];
    for ((figure, change), scatter) in figures(recorded).into_iter().zip(scatters) {
        table.row(&[
            &figure,
            &time(change.base_ns),
            &time(scatter.mean_ns),
            &signed_percent(scatter.change_percent),
            &time(scatter.deviation_ns),
            &time(scatter.min_ns),
            &time(scatter.max_ns),
        ]);
    }
    text.table(&table);
}

fn sweep(text: &mut Text, recorded: &Comparison, setting: &str, values: &[Spread]) {
    let seeds = values[0].seeds;
    let deviation = if seeds > 1 { format!(">deviation of {seeds} seeds") } else { String::new() };
    let mut table = Table::new(&[
        setting,
        ">mean step",
        ">change",
        ">median step",
        ">p99 step",
        ">total",
        &deviation,
    ]);
    let [mean, median, p99, total] = figures(recorded).map(|(_, change)| time(change.base_ns));
    table.row(&[&"as recorded", &mean, &"", &median, &p99, &total, &""]);
    for spread in values {
        table.row(&[
            &spread.value.as_deref().unwrap_or_default(),
            &time(spread.mean_step.mean_ns),
            &signed_percent(spread.mean_step.change_percent),
            &time(spread.median_step.mean_ns),
            &time(spread.p99_step.mean_ns),
            &time(spread.total.mean_ns),
            &if seeds > 1 { time(spread.mean_step.deviation_ns) } else { String::new() },
        ]);
    }
    text.table(&table);
}

/// The predictions that the trace allows, for each sweep value. Each end is a mean over the seeds.
fn ranges(text: &mut Text, recorded: &Comparison, variants: &[VariantSummary], has_figures: bool) {
    for seeds in variants.chunk_by(|one, next| one.value == next.value) {
        let Some(ranges) = seeds.iter().map(|seed| seed.range).collect::<Option<Vec<_>>>() else {
            continue;
        };
        let (figure, base_ns, ends_ns): (_, _, fn(&PredictionRange) -> [Nanos; 2]) =
            match recorded.mean_step.base_ns {
                Nanos::ZERO => ("total", recorded.total.base_ns, |range| range.total_ns),
                base_ns => ("mean step", base_ns, |range| range.mean_step_ns),
            };
        let [low, high] =
            [0, 1].map(|end| Change::new(base_ns, mean(ranges.iter().map(|it| ends_ns(it)[end]))));
        let lead = seeds[0].value.as_ref().map_or("The".into(), |value| format!("At {value}, the"));
        // Ends within a hundredth of the change say nothing that the figure does not.
        if has_figures && (high.change_ns - low.change_ns).0 <= high.change_ns.0.abs() / 100 {
            continue;
        }
        text.line(format!(
            "{lead} edges and costs that this trace allows give a {figure} of {} to {}, a change of {} to {}.",
            time(low.other_ns),
            time(high.other_ns),
            signed_time(low.change_ns),
            signed_time(high.change_ns),
        ));
    }
}

fn figures(comparison: &Comparison) -> [(&'static str, Change); 4] {
    let Comparison { mean_step, median_step, p99_step, total, .. } = *comparison;
    [
        ("mean step", mean_step),
        ("median step", median_step),
        ("p99 step", p99_step),
        ("total", total),
    ]
}

/// Step times and totals side by side, under the two runs' `names`.
pub fn comparison(comparison: &Comparison, names: [&str; 2]) -> Table {
    let mut rows = Vec::from(figures(comparison));
    let start_up = comparison.start_up.filter(|it| it.change_ns != Nanos::ZERO);
    rows.splice(3..3, start_up.map(|change| ("start-up", change)));
    changes("", names, rows)
}

pub fn changes(
    heading: &str,
    names: [&str; 2],
    rows: impl IntoIterator<Item = (impl Display, Change)>,
) -> Table {
    let [base, other] = names.map(|name| format!(">{name}"));
    let mut table = Table::new(&[heading, &base, &other, ">change", ">"]);
    for (label, change) in rows {
        let (by, percent) = (signed_time(change.change_ns), signed_percent(change.change_percent));
        table.row(&[&label, &time(change.base_ns), &time(change.other_ns), &by, &percent]);
    }
    table
}
