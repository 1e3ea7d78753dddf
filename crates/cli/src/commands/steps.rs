//! `steps`: how long each step took.

use clap::Args;
use ripplecast_api::StepTimes;
use ripplecast_api::queries::{Interval, Reply, Steps as Answer, StepsQuery};

use crate::output::units::{count, counted, time, years_a_day};
use crate::output::{Output, Table, Text};
use crate::session::Session;

const BAR_COLUMNS: i128 = 40;

/// Show how long each step took
///
/// A step lasts from when the last rank left the step before until the last rank leaves this one.
/// Only the ranks that step together count: other models and servers are groups of their own.
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast steps ocean --steps 8100..8120
  ripplecast steps coupled --group 1
  ripplecast steps run-42 --ranks 0..511 --json")]
pub struct Steps {
    /// A run's id, or a trace's name for its as-recorded run
    run: String,
    /// Only these steps, both ends included
    #[arg(long, value_name = "A..B")]
    steps: Option<Interval>,
    /// Time the steps by these ranks alone
    #[arg(long, value_name = "A..B")]
    ranks: Option<Interval>,
    /// The step group, in a job whose parts step apart [default: that of the ranks, or 0]
    #[arg(long, value_name = "N")]
    group: Option<u32>,
}

impl Steps {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let query = StepsQuery { steps: self.steps, ranks: self.ranks, group: self.group };
        let reply: Reply<Answer> = Session::open()?.ask(&self.run, "steps", &query)?;
        output.show(&reply, |text, reply| {
            let steps = &reply.body.steps;
            let longest_ns = steps.iter().map(|step| step.duration_ns.0).max().unwrap_or(0).max(1);
            let mut table = Table::new(&[">step", ">start", ">duration", ""]);
            for step in steps {
                let columns =
                    i128::from(step.duration_ns.0.max(0)) * BAR_COLUMNS / i128::from(longest_ns);
                let bar = "#".repeat(columns.max(1) as usize)
                    + if step.unusual { " unusual" } else { "" };
                table.row(&[&step.step, &time(step.start_ns), &time(step.duration_ns), &bar]);
            }
            text.table(&table);
            let times = StepTimes::of(steps.iter().map(|step| step.duration_ns));
            text.line(format!(
                "{}: mean {}, median {}, p99 {}.",
                counted(steps.len() as u64, "step"),
                time(times.mean_ns),
                time(times.median_ns),
                time(times.p99_ns)
            ));
            if let Some(years) = reply.body.simulated_years_per_day {
                text.line(format!("That is {}.", years_a_day(years)));
            }
            if reply.body.groups.len() > 1 {
                list_groups(text, &reply.body);
            }
            reply.body.unmarked.iter().for_each(|why| text.line(why));
            text.source(reply.run, &reply.trace, reply.partial.as_deref());
        })
    }
}

fn list_groups(text: &mut Text, answer: &Answer) {
    text.line(format!("These are the steps of group {}. Choose one with --group:", answer.group));
    let mut table = Table::new(&[">group", "members", ">steps", ">median", ">unusual"]);
    for own in &answer.groups {
        let (steps, median) = (count(own.steps), time(own.median_step_ns));
        let unusual = if answer.unmarked.is_some() { "?".into() } else { count(own.unusual) };
        table.row(&[&own.group, &own.members, &steps, &median, &unusual]);
    }
    text.table(&table);
}
