//! `profile`: the program's functions by their time on the critical path.

use clap::Args;
use ripplecast_api::queries::{
    Activity, Interval, Profile as Answer, ProfileQuery, ProfiledFunction, RankThreads, Reply,
};
use ripplecast_trace::Nanos;

use crate::output::units::time;
use crate::output::{Output, Table, Text};
use crate::session::Session;

/// Show which functions, source lines and file I/O the critical path went through
///
/// The recorder samples each rank's main thread. A function that runs while its rank has slack costs the job
/// nothing, however high a flat profile puts it.
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast profile ocean
  ripplecast profile ocean --steps 8100..8120 --lines
  ripplecast profile ocean --threads")]
pub struct Profile {
    /// A run's id, or a trace's name for its as-recorded run
    run: String,
    /// Only these steps, both ends included
    #[arg(long, value_name = "A..B")]
    steps: Option<Interval>,
    /// Only the time from the end of MPI_Init to the first step
    #[arg(long, conflicts_with = "steps")]
    start_up: bool,
    /// The step group, in a job whose parts step apart [default: 0]
    #[arg(long, value_name = "N")]
    group: Option<u32>,
    /// How many functions to list
    #[arg(long, value_name = "N", default_value_t = 15)]
    top: usize,
    /// List each function's costliest lines
    #[arg(long)]
    lines: bool,
    /// List the threads, with their cores and their waits for one
    #[arg(long)]
    threads: bool,
}

impl Profile {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let start_up = self.start_up.then_some(true);
        let query = ProfileQuery { steps: self.steps, start_up, group: self.group };
        let reply: Reply<Answer> = Session::open()?.ask(&self.run, "profile", &query)?;
        output.show(&reply, |text, reply| {
            text.line(&reply.body.answer);
            if !reply.body.functions.is_empty() {
                self.list_functions(text, &reply.body);
            }
            if self.threads {
                list_threads(text, &reply.body.threads);
            }
            reply.body.notes.iter().for_each(|note| text.paragraph(note));
            text.source(reply.run, &reply.trace, reply.partial.as_deref());
        })
    }

    fn list_functions(&self, text: &mut Text, profile: &Answer) {
        let mut table =
            Table::new(&[">on the path", ">share", ">all ranks", ">share", "function", "where"]);
        let share = |part: Nanos, whole: Nanos| {
            format!("{:.1}%", 100. * part.0 as f64 / whole.0.max(1) as f64)
        };
        let mut row = |critical: Nanos, total: Nanos, name: &str, place: &str| {
            let shares = [share(critical, profile.path_ns), share(total, profile.total_ns)];
            table.row(&[&time(critical), &shares[0], &time(total), &shares[1], &name, &place]);
        };
        for function in profile.functions.iter().take(self.top) {
            let file =
                function.file.as_deref().and_then(|file| file.rsplit('/').next()).unwrap_or("");
            let place =
                |line: Option<u32>| line.map_or(file.to_owned(), |line| format!("{file}:{line}"));
            row(function.critical_ns, function.total_ns, &name(function), &place(function.line));
            for line in function.lines.iter().filter(|_| self.lines) {
                row(line.critical_ns, line.total_ns, "", &place(Some(line.line)));
            }
        }
        text.table(&table);
    }
}

fn name(ProfiledFunction { function, activity, .. }: &ProfiledFunction) -> String {
    let doing = match activity {
        Activity::Compute => "",
        Activity::FileIo => " [file I/O]",
        Activity::ThreadWait => " [waiting for threads]",
        Activity::Sleeping => " [sleeping]",
        Activity::Kernel => " [kernel]",
    };
    format!("{function}{doing}")
}

fn list_threads(text: &mut Text, ranks: &[RankThreads]) {
    text.line(
        "The threads over the whole run, from the rank whose threads waited longest for a core:",
    );
    let mut table =
        Table::new(&[">rank", "host", ">thread", ">on a core", ">waiting for one", "may run on"]);
    for RankThreads { rank, host, threads } in ranks {
        for (number, thread) in threads.iter().enumerate() {
            table.row(&[
                rank,
                host,
                &number,
                &time(thread.cpu_ns),
                &time(thread.queued_ns),
                &thread.cores,
            ]);
        }
    }
    text.table(&table);
}
