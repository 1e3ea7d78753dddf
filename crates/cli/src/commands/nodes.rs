//! `nodes`: hosts by the harm that they did across jobs.

use clap::Args;
use ripplecast_api::queries::{self, NodesQuery};

use super::diagnose::say_exclude;
use crate::output::progress::while_busy;
use crate::output::units::{count, counted, time};
use crate::output::{Output, Table, or_dash};
use crate::session::Session;

/// Excluded hosts are shown besides.
const HOSTS_SHOWN: usize = 20;

/// List the hosts that held up jobs, and those to exclude
///
/// A host is charged with the stalls, hangs and slow ranks that `diagnose` finds on it. It is excluded only if
/// several jobs show that the fault follows the host. Traces with a topology also name slow switches and links.
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast nodes --since 30d
  sbatch --exclude=\"$(ripplecast nodes --since 30d --json | jq -r '.exclude | join(\",\")')\" job.sh")]
pub struct Nodes {
    /// Count only the jobs that were recorded within this time: 30d, 12h [default: all]
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
}

impl Nodes {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let (session, query) = (Session::open()?, NodesQuery { since: self.since });
        let reply: queries::Nodes =
            while_busy("nodes: reading the jobs", || session.client.get("/v1/nodes", &query))?;
        output.show(
            &reply,
            |text, queries::Nodes { answer, nodes, switches, exclude, notes, .. }| {
                text.line(answer);
                let mut table =
                    Table::new(&["host", ">lost", ">hurt", ">seen", "worst job", "exclude"]);
                let harmful = Vec::from_iter(nodes.iter().filter(|node| node.jobs_hurt > 0));
                let shown =
                    harmful.iter().enumerate().filter(|(at, it)| *at < HOSTS_SHOWN || it.excluded);
                for (_, node) in shown.clone() {
                    let verdict = if node.excluded { "yes" } else { "no" };
                    table.row(&[
                        &node.host,
                        &time(node.lost_ns),
                        &count(node.jobs_hurt),
                        &count(node.jobs_seen),
                        &or_dash(node.worst_jobs.first().map(|job| &job.trace)),
                        &format!("{verdict}: {}", or_dash(node.reason.as_ref())),
                    ]);
                }
                if !harmful.is_empty() {
                    text.table(&table);
                }
                if let more @ 1.. = harmful.len() - shown.count() {
                    text.paragraph(&format!(
                        "--json has {} more.",
                        counted(more as u64, "such host")
                    ));
                }
                if !switches.is_empty() {
                    let mut table =
                        Table::new(&["switch", "link to", ">lost", ">hurt", "worst job"]);
                    for own in switches.iter().take(HOSTS_SHOWN) {
                        let (link, job) = (
                            or_dash(own.link_to.as_ref()),
                            or_dash(own.worst_jobs.first().map(|job| &job.trace)),
                        );
                        table.row(&[
                            &own.switch,
                            &link,
                            &time(own.lost_ns),
                            &count(own.jobs_hurt),
                            &job,
                        ]);
                    }
                    text.table(&table);
                }
                say_exclude(text, exclude);
                notes.iter().for_each(|note| text.paragraph(note));
            },
        )
    }
}
