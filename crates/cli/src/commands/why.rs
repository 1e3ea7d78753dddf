//! `stalls` and `why`: where lost time began, and which waits carried it.

use std::collections::{BTreeMap, BTreeSet};

use clap::Args;
use ripplecast_api::queries::{
    self, Cause, CauseKind, ChainEntry, Interval, OffCpuCause, Origin, OriginKind, Reply,
    StallKind, StallsQuery, Verdict, WaitKind, WhyQuery,
};
use ripplecast_trace::{CallSite, RankId, Step, words};

use crate::output::units::{count, counted, signed_time, time};
use crate::output::{Output, Table, Text, or_dash};
use crate::session::Session;

/// How much of a long chain people are shown: the victim's end, and the origin's.
const CHAIN_HEAD: usize = 10;
const CHAIN_TAIL: usize = 5;
/// Slow ranks can be hundreds, and the sentence counts them.
const MOST_CAUSES: usize = 32;

/// Find the unusual steps and waits, worst first, with their origins
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast stalls ocean
  ripplecast stalls run-42 --steps 8000.. --limit 30")]
pub struct Stalls {
    /// A run's id, or a trace's name for its as-recorded run
    run: String,
    /// Only these steps, both ends included
    #[arg(long, value_name = "A..B")]
    steps: Option<Interval>,
    /// The step group, in a job whose parts step apart [default: 0, the main one]
    #[arg(long, value_name = "N")]
    group: Option<u32>,
    /// Skip this many of the worst
    #[arg(long, value_name = "N")]
    offset: Option<u32>,
    /// Explain at most this many, up to 100 [default: 10]
    #[arg(long, value_name = "N")]
    limit: Option<u32>,
}

impl Stalls {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let Self { run, steps, group, offset, limit } = self;
        let reply =
            Session::open()?.ask(&run, "stalls", &StallsQuery { steps, group, offset, limit })?;
        output.show(&reply, |text, reply| {
            describe_stalls(text, reply, (&run, group), offset.unwrap_or(0))
        })
    }
}

pub fn describe_stalls(
    text: &mut Text,
    reply: &Reply<queries::Stalls>,
    (run, group): (&str, Option<u32>),
    offset: u32,
) {
    let queries::Stalls { stalls, found, median_step_ns, notes, slow_ranks, doubt } = &reply.body;
    let how_many = match (found, doubt) {
        (0, None) => "No stalls".into(),
        (0, Some(_)) => "No step stands out from the others".into(),
        _ => counted(*found, "stall"),
    };
    text.line(format!("{how_many}. The median step takes {}.", time(*median_step_ns)));
    if let Some(worst) = stalls.first() {
        let mut table = Table::new(&[">step", "what", ">took", ">excess", "origin"]);
        for stall in stalls {
            let what = match (stall.kind, stall.rank) {
                (_, Some(rank)) => format!("a wait of rank {rank}"),
                (StallKind::Work, _) => "one piece".into(),
                _ => stall.alike.map_or("the step".into(), |alike| {
                    format!(
                        "the worst of {} in {}..{}",
                        count(alike.steps),
                        alike.first_step,
                        alike.last_step
                    )
                }),
            };
            let origin = match (&stall.origin, stall.verdict) {
                (Some(origin), _) => place(origin),
                (None, Verdict::Undecided) => "the trace cannot tell".into(),
                (None, Verdict::AlwaysSlow) => {
                    format!(
                        "slow {}",
                        words::ranks(
                            BTreeSet::from_iter(slow_ranks.iter().map(|it| it.rank.0)).into_iter()
                        )
                    )
                }
                (None, _) => "no single one".into(),
            };
            table.row(&[
                &stall.step,
                &what,
                &time(stall.duration_ns),
                &signed_time(stall.excess_ns),
                &origin,
            ]);
        }
        text.table(&table);
        let mut told = BTreeSet::new();
        for origin in stalls.iter().filter_map(|stall| stall.origin.as_ref()) {
            let again =
                origin.recurrence.map(|again| format!("Rank {} does so {again}.", origin.rank));
            again.filter(|again| told.insert(again.clone())).inspect(|again| text.line(again));
        }
        let shown = offset.saturating_add(stalls.len() as u32);
        if shown < *found {
            text.line(format!("{} more with --offset {shown}.", count(found - shown)));
        }
        let group =
            worst.why_group.or(group).map_or_else(String::new, |it| format!(" --group {it}"));
        let rank = worst.rank.map_or_else(String::new, |rank| format!(" --rank {rank}"));
        text.line(format!(
            "For the chain of waits: ripplecast why {run}{group} --step {}{rank}",
            worst.why_step.unwrap_or(worst.step)
        ));
    }
    notes.iter().for_each(|note| text.paragraph(note));
    text.source(reply.run, &reply.trace, reply.partial.as_deref());
}

/// Explain a slow step or a long wait: its origin, and the chain of waits that carried it
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast why ocean --step 8112
  ripplecast why run-42 --step 8112 --rank 4000")]
pub struct Why {
    /// A run's id, or a trace's name for its as-recorded run
    run: String,
    /// The step to explain
    #[arg(long)]
    step: u32,
    /// Explain this rank's longest wait in the step instead
    #[arg(long)]
    rank: Option<u32>,
    /// The step group, in a job whose parts step apart [default: the rank's, or 0]
    #[arg(long, value_name = "N")]
    group: Option<u32>,
    /// Skip this many entries of the chain
    #[arg(long, value_name = "N")]
    offset: Option<u32>,
    /// Show this many entries of the chain [default: both ends of it, or with --json all]
    #[arg(long, value_name = "N")]
    limit: Option<u32>,
}

impl Why {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let Self { run, step, rank, group, offset, limit } = self;
        let query = WhyQuery {
            step: Step(step),
            rank: rank.map(RankId),
            at_ns: None,
            group,
            offset,
            limit,
        };
        let reply = Session::open()?.ask(&run, "why", &query)?;
        output.show(&reply, |text, reply| describe_why(text, reply, limit.is_none()))
    }
}

pub fn describe_why(text: &mut Text, reply: &Reply<queries::Why>, shorten: bool) {
    let why = &reply.body;
    text.paragraph(&why.answer);
    if let Some(origin) = &why.origin {
        text.gap();
        text.line(format!("  origin  {}", place(origin)));
        if !origin.previous_call_path.is_empty() {
            text.line(format!("  after   {}", CallSite::describe(&origin.previous_call_path)));
        }
        if !origin.sampled_call_path.is_empty() {
            text.line(format!("  most in {}", CallSite::describe(&origin.sampled_call_path)));
        }
        if !origin.call_path.is_empty() {
            let label = if origin.op == "compute" || origin.before_event { "before" } else { "at" };
            text.line(format!("  {label:6}  {}", CallSite::describe(&origin.call_path)));
        }
        if let Some(bytes) = origin.file_bytes {
            text.line(format!("  files   {} read or written", bytesize::ByteSize(bytes)));
        }
        if let Some(work) = origin.work.filter(|work| work.cycles > 0) {
            let [instructions, cycles] = [work.instructions, work.cycles].map(|count| count as f64);
            let (rate, ghz) = (instructions / cycles, cycles / work.over_ns.0 as f64);
            text.line(format!(
                "  core    {rate:.2} instructions a cycle, at {ghz:.2} GHz in user mode"
            ));
        }
        let step = origin.step.map_or("outside the steps".into(), |step| format!("in step {step}"));
        text.line(format!(
            "  when    {step}, from {} to {}",
            time(origin.start_ns),
            time(origin.end_ns)
        ));
        let (excess, gain) = (time(origin.excess_ns), time(origin.gain_ns));
        text.line(format!("  cost    {excess} longer than usual; without it, {gain} comes back"));
    }
    if !why.causes.is_empty() {
        let mut table =
            Table::new(&[">excess", "cause", "region", ">ranks", "most on", ">events", ">usually"]);
        for cause in by_node(&why.causes).iter().take(MOST_CAUSES) {
            let kind = match cause.kind {
                CauseKind::MoreWork => "more work",
                CauseKind::WorkOrStall => "more work or a stall",
                CauseKind::ManySmallDelays => "many small delays",
                CauseKind::SeveralDelays => "several delays",
                CauseKind::UnmodelledCalls => "unmodelled calls",
                CauseKind::AlwaysSlow if cause.slow_steps.is_some() => "slow",
                CauseKind::AlwaysSlow => "always slow",
                CauseKind::Imbalance => "uneven work",
                CauseKind::AllRanks => "slower on most ranks",
                CauseKind::SlowTransfers => "slow transfers",
                CauseKind::UsualTransfers => "usual transfers",
                CauseKind::Bottleneck => "bottleneck",
                CauseKind::Io => "file calls",
                CauseKind::Polling => "polling",
                CauseKind::Noise => "jitter",
                CauseKind::OneAfterAnother => "one after another",
            };
            let most_on = match cause.kind {
                CauseKind::AllRanks
                | CauseKind::MoreWork
                | CauseKind::SlowTransfers
                | CauseKind::UsualTransfers
                | CauseKind::OneAfterAnother
                | CauseKind::Polling
                | CauseKind::Io => "-".to_owned(),
                _ => format!("rank {} (node {})", cause.rank, cause.node),
            };
            let (events, usually) = (count(cause.events), count(cause.usual_events));
            table.row(&[
                &time(cause.excess_ns),
                &kind,
                &region(&cause.region_path),
                &count(cause.ranks),
                &most_on,
                &events,
                &usually,
            ]);
        }
        text.table(&table);
    }
    if !why.chain.is_empty() {
        text.paragraph(&why.chain_summary);
        chain(text, why, shorten);
    }
    if let Some(reach) = &why.reach {
        text.paragraph(&reach.text);
    }
    if !why.runners_up.is_empty() {
        text.paragraph("These ran long too, but their removal gives less back:");
        let mut table = Table::new(&[">step", ">excess", ">gives back", "where"]);
        for other in &why.runners_up {
            table.row(&[
                &or_dash(other.step),
                &time(other.excess_ns),
                &time(other.gain_ns),
                &place(other),
            ]);
        }
        text.table(&table);
    }
    why.notes.iter().for_each(|note| text.paragraph(note));
    text.source(reply.run, &reply.trace, reply.partial.as_deref());
}

/// Folds the ranks of a node that are always slow into the row of its slowest, which comes first.
fn by_node(causes: &[Cause]) -> Vec<Cause> {
    let (mut rows, mut row_of_node) = (Vec::<Cause>::new(), BTreeMap::new());
    for cause in causes {
        if cause.kind != CauseKind::AlwaysSlow {
            rows.push(cause.clone());
            continue;
        }
        let row = *row_of_node.entry(cause.node).or_insert_with(|| {
            rows.push(Cause { ranks: 0, ..cause.clone() });
            rows.len() - 1
        });
        rows[row].ranks += 1;
    }
    rows
}

fn chain(text: &mut Text, why: &queries::Why, shorten: bool) {
    let (entries, offset) = (&why.chain, why.chain_offset as usize);
    let skipped = if shorten { CHAIN_HEAD..entries.len().saturating_sub(CHAIN_TAIL) } else { 0..0 };
    // A single entry takes no more room than saying that it was left out.
    let skipped = if skipped.len() > 1 { skipped } else { 0..0 };
    let mut table =
        Table::new(&[">#", ">rank", ">node", ">step", "call", "region", ">waited", "for"]);
    for (index, entry) in entries.iter().enumerate() {
        if !skipped.contains(&index) {
            let waited = or_dash(entry.wait.map(|_| time(entry.waited_ns)));
            let (step, reason) = (or_dash(entry.step), reason(entry, entries.get(index + 1)));
            table.row(&[
                &(offset + index),
                &entry.rank,
                &entry.node,
                &step,
                &entry.op,
                &region(&entry.region),
                &waited,
                &reason,
            ]);
        } else if index == skipped.start {
            table.row(&[&"...", &"", &"", &"", &"", &"", &"", &""]);
        }
    }
    text.table(&table);
    let shown = entries.len() - skipped.len();
    if shown < why.chain_length as usize {
        let length = why.chain_length;
        text.line(format!(
            "That is {shown} of {} entries. --offset 0 --limit {length} shows all.",
            count(length)
        ));
    }
}

fn reason(entry: &ChainEntry, next: Option<&ChainEntry>) -> String {
    let Some(wait) = entry.wait else {
        return if entry.is_origin { "<- the origin" } else { "nobody: the chain ends here" }
            .into();
    };
    let other = next.map_or("the next rank".into(), |next| format!("rank {}", next.rank));
    match wait {
        WaitKind::LateSender => format!("{other} to send"),
        WaitKind::LateReceiver => format!("{other} to receive"),
        WaitKind::FullBuffers => format!("{other} to empty its buffers"),
        WaitKind::NoProgress => format!("{other} to call MPI"),
        WaitKind::Collective => format!("{other} to enter"),
        WaitKind::CollectiveRelay => format!("{other} to pass it on"),
        WaitKind::Transfer => format!("a transfer that {other} had begun"),
        WaitKind::Unlinked => format!("{other}, going by the times"),
    }
}

/// "rank 7 on node 0 (nid0012), compute in step/dynamics".
fn place(origin: &Origin) -> String {
    let Origin { rank, node, host, op, region_path, .. } = origin;
    let host = if *host == node.to_string() || host.is_empty() {
        String::new()
    } else {
        format!(" ({host})")
    };
    let what = match origin.kind {
        OriginKind::Compute
            if matches!(origin.cause, Some(OffCpuCause::Listening | OffCpuCause::ThreadIo)) =>
        {
            "compute or a wait for its own thread".into()
        }
        OriginKind::Compute if origin.cause.is_some_and(|cause| cause != OffCpuCause::Running) => {
            "not running".into()
        }
        OriginKind::Compute => "compute".into(),
        OriginKind::Transfer => format!("a slow {op}"),
        OriginKind::Tracer => "the tracer's buffer flush".into(),
        OriginKind::Noise => "a detour of the noise".into(),
        OriginKind::Io => format!("a slow {op}"),
        OriginKind::OffCpu => "not running inside a call".into(),
    };
    let within = if region_path.is_empty() { String::new() } else { format!(" in {region_path}") };
    let others = match origin.companions {
        0 => String::new(),
        others => format!(" and {}", counted(others, "other rank")),
    };
    format!("rank {rank} on node {node}{host}{others}, {what}{within}")
}

pub fn region(path: &str) -> &str {
    if path.is_empty() { "(none)" } else { path }
}
