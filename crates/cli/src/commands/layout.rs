//! `layout`: how to split ranks among a coupled job's components.

use clap::Args;
use ripplecast_api::queries::{self, LayoutRequest, Reply};

use super::diagnose::flags;
use crate::output::progress::while_busy;
use crate::output::units::{count, time};
use crate::output::{Output, Table};
use crate::session::Session;

/// Find the best split of ranks among a coupled job's components
///
/// It takes recordings of one job with other numbers of ranks, finds how each component scales, and replays the
/// first recording with the components so scaled. Times are for that one's steps.
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast layout small large --ranks 512
  ripplecast layout small large --split 384,120,8")]
pub struct Layout {
    /// The names of two traces or more
    #[arg(required = true)]
    traces: Vec<String>,
    /// How many ranks to split [default: as many as the first trace has]
    #[arg(long, value_name = "N")]
    ranks: Option<u32>,
    /// Predict this split: the ranks of each component, in the order of their ranks
    #[arg(long, value_name = "N,N", value_delimiter = ',')]
    split: Option<Vec<u32>>,
}

impl Layout {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let Self { traces, ranks, split } = self;
        let (session, request) = (Session::open()?, LayoutRequest { traces, ranks, split });
        let reply: Reply<queries::Layout> =
            while_busy("layout: replaying splits", || session.client.post("/v1/layout", &request))?;
        output.show(&reply, |text, reply| {
            let queries::Layout { answer, components, recordings, notes, scenario, .. } =
                &reply.body;
            text.line(answer);
            let mut table = Table::new(&[
                "component",
                ">first rank",
                ">ranks",
                ">recorded",
                ">compute a step",
                ">calls a step",
            ]);
            for own in components {
                let [least, most] = own.recorded_ranks.map(count);
                let recorded = if least == most { least } else { format!("{least} to {most}") };
                let (compute, calls) = (time(own.compute_ns), time(own.calls_ns));
                table.row(&[
                    &own.name,
                    &own.first_rank,
                    &count(own.ranks),
                    &recorded,
                    &compute,
                    &calls,
                ]);
            }
            text.table(&table);
            let mut table = Table::new(&["recording", "split", ">took", ">replayed"]);
            for own in recordings {
                let split = Vec::from_iter(own.split.iter().map(u32::to_string)).join(",");
                table.row(&[&own.trace, &split, &time(own.total_ns), &time(own.replayed_ns)]);
            }
            text.table(&table);
            notes.iter().for_each(|note| text.paragraph(note));
            if !scenario.is_empty() {
                text.paragraph(&format!("{}: {}", reply.run, flags(scenario)));
            }
            text.source(reply.run, &reply.trace, reply.partial.as_deref());
        })
    }
}
