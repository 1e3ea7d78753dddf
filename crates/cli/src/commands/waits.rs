//! `waits`: who waited, who made them, and the critical path.

use std::cmp::Reverse;

use clap::Args;
use ripplecast_api::queries::{self, CriticalPath, Interval, Reply, Waiting, WaitsQuery};
use ripplecast_trace::Nanos;

use super::why::region;
use crate::output::units::{count, counted, share, time};
use crate::output::{Output, Table, Text};
use crate::session::Session;

/// Show waiting by kind, rank, node and region, who caused it, and the critical path
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast waits ocean
  ripplecast waits run-42 --steps 8100..8120 --top 20")]
pub struct Waits {
    /// A run's id, or a trace's name for its as-recorded run
    run: String,
    /// Only these steps [default: the whole run, with start-up and shut-down]
    #[arg(long, value_name = "A..B")]
    steps: Option<Interval>,
    /// List only these ranks and their nodes
    #[arg(long, value_name = "A..B")]
    ranks: Option<Interval>,
    /// The step group, in a job whose parts step apart [default: 0, the main one]
    #[arg(long, value_name = "N")]
    group: Option<u32>,
    /// Changes nothing, since the whole critical path is always followed
    #[arg(long, hide = true)]
    whole_path: bool,
    /// Rows in each table. --json gives them all
    #[arg(long, value_name = "N", default_value_t = 8)]
    top: usize,
}

impl Waits {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let Self { run, steps, ranks, group, whole_path, top } = self;
        let query = WaitsQuery {
            steps,
            ranks,
            group,
            whole_path: whole_path.then_some(true),
            no_path: None,
        };
        if output.json {
            // It has a line for every rank, and is passed on as it came.
            let reply: Box<serde_json::value::RawValue> =
                Session::open()?.ask(&run, "waits", &query)?;
            return output.show(&reply, |_, _| ());
        }
        let reply: Reply<queries::Waits> = Session::open()?.ask(&run, "waits", &query)?;
        output.show(&reply, |text, reply| {
            describe(text, &reply.body, steps.is_some(), top);
            text.source(reply.run, &reply.trace, reply.partial.as_deref());
        })
    }
}

fn describe(text: &mut Text, waits: &queries::Waits, some_steps: bool, top: usize) {
    let span = match waits.first_step.zip(waits.last_step) {
        Some((first, last)) if some_steps => format!("Steps {first}..{last}"),
        _ => "The whole run".into(),
    };
    let total = &waits.total;
    text.paragraph(&format!(
        "{span} took {}. Together the ranks computed for {} and waited for {}.",
        time(waits.elapsed_ns),
        time(waits.compute_ns),
        time(total.waiting_ns)
    ));
    let mut kinds = Table::new(&["waiting for", ">time", ">share"]);
    for (kind, waited) in [
        ("a late sender", total.late_sender_ns),
        ("a late receiver", total.late_receiver_ns),
        ("a collective", total.collective_ns),
        ("lower ranks in a scan", total.scan_ns),
        ("a peer to call MPI", total.progress_ns),
    ] {
        kinds.row(&[&kind, &time(waited), &share(waited, total.waiting_ns)]);
    }
    text.table(&kinds);
    if let Some(efficiency) = &waits.efficiency {
        let factors = [
            efficiency.parallel,
            efficiency.load_balance,
            efficiency.serialisation,
            efficiency.transfer,
        ];
        let [parallel, balance, serialisation, transfer] = factors.map(|factor| factor * 100.);
        text.paragraph(&format!(
            "Parallel efficiency of MPI alone is {parallel:.1}%: load balance {balance:.1}% x serialisation \
             {serialisation:.1}% x transfer {transfer:.1}%. Any time outside MPI counts as useful work, \
             even if a rank's threads are idle or share a core."
        ));
    }

    let ranks = waits
        .ranks
        .iter()
        .map(|it| (format!("{} (node {})", it.rank, it.node), it.compute_ns, it.waiting));
    culprits(text, "rank", ranks.collect(), top);
    if waits.nodes.len() > 1 {
        let nodes = waits.nodes.iter().map(|it| {
            let name = if it.host == it.node.to_string() {
                it.host.clone()
            } else {
                format!("{} ({})", it.node, it.host)
            };
            (name, it.compute_ns, it.waiting)
        });
        culprits(text, "node", nodes.collect(), top);
    }
    let mut regions: Vec<_> = waits.regions.iter().collect();
    regions.sort_by_key(|it| Reverse(it.caused_ns.max(it.waiting_ns)));
    text.paragraph(&heading("region", regions.len(), top, "the most waiting"));
    let mut table = Table::new(&[">caused", ">waited", "region"]);
    for it in regions.iter().take(top) {
        table.row(&[&time(it.caused_ns), &time(it.waiting_ns), &region(&it.region)]);
    }
    text.table(&table);
    if let Some(path) = &waits.critical_path {
        critical_path(text, path, top);
    }
    waits.notes.iter().for_each(|note| text.paragraph(note));
}

fn heading(noun: &str, rows: usize, top: usize, order: &str) -> String {
    if rows <= top {
        return format!("By {noun}:");
    }
    format!("By {noun}, the {top} of {} with {order}:", count(rows as u64))
}

/// The ranks or nodes in which most waiting began.
fn culprits(text: &mut Text, noun: &str, mut rows: Vec<(String, Nanos, Waiting)>, top: usize) {
    rows.sort_by_key(|(_, _, waiting)| Reverse(waiting.caused_ns));
    text.paragraph(&heading(noun, rows.len(), top, "the most waiting caused"));
    let headings = [
        noun,
        ">caused",
        ">direct",
        ">computed",
        ">waited",
        ">late sender",
        ">late receiver",
        ">collective",
    ];
    let mut table = Table::new(&headings);
    for (name, compute_ns, waiting) in rows.iter().take(top) {
        table.row(&[
            name,
            &time(waiting.caused_ns),
            &time(waiting.direct_ns),
            &time(*compute_ns),
            &time(waiting.waiting_ns),
            &time(waiting.late_sender_ns),
            &time(waiting.late_receiver_ns),
            &time(waiting.collective_ns),
        ]);
    }
    text.table(&table);
}

fn critical_path(text: &mut Text, path: &CriticalPath, top: usize) {
    text.paragraph(&format!(
        "The critical path, followed for {}, is {} compute and {} transfer, with {} between ranks. \
         It spends longest on:",
        time(path.length_ns),
        share(path.compute_ns, path.length_ns),
        share(path.transfer_ns, path.length_ns),
        counted(path.hops, "hop")
    ));
    let ranks = path
        .ranks
        .iter()
        .take(top)
        .map(|it| (it.time_ns, format!("{} (node {})", it.rank, it.node)));
    let regions =
        path.regions.iter().take(top).map(|it| (it.time_ns, region(&it.region).to_owned()));
    for (noun, rows) in [("rank", ranks.collect::<Vec<_>>()), ("region", regions.collect())] {
        let mut table = Table::new(&[">time", ">share", noun]);
        for (time_ns, name) in &rows {
            table.row(&[&time(*time_ns), &share(*time_ns, path.length_ns), name]);
        }
        text.table(&table);
    }
}
