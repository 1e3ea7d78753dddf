//! Answers the judge's questions about one of its tables, without a server.

use std::sync::Arc;

use anyhow::Result;
use ripplecast_blame::answer::Interval;
use ripplecast_blame::{BlameError, Chunks, Run};
use ripplecast_formats::Clocks;
use ripplecast_graph::build_in_memory;
use ripplecast_judge::{Answers, Rows, Table};
use ripplecast_sim::{MemoryGraph, Model, Scenario};
use ripplecast_trace::{ChunkBody, Nanos, RankId, Step};
use serde_json::{Value, to_value};

use crate::absences::Recording;
use crate::support::Built;

pub struct InMemory<'a> {
    table: &'a Table,
    rows: Rows,
    built: Built,
}

/// The rows of a killed job.
pub struct CutOff(pub Recording);

impl Chunks for CutOff {
    fn holding(&self, rank: RankId, event: u64) -> Result<ChunkBody, BlameError> {
        self.0.holding(rank, event)
    }

    fn has_cpu_times(&self) -> bool {
        false
    }

    fn is_cut_off(&self) -> bool {
        true
    }
}

impl<'a> InMemory<'a> {
    pub fn new(table: &'a Table) -> Self {
        let rows = Rows::read(table.csv().as_bytes()).unwrap();
        let trace = table.import().unwrap();
        // Where a late start and a wrong clock look alike, the build rightly asks which it is.
        let built = match build_in_memory(&trace) {
            Err(refusal) if table.has_wrong_clocks && refusal.to_string().contains("clock") => {
                build_in_memory(&table.import_with(Some(Clocks::Differ)).unwrap())
            }
            built => built,
        };
        let built = built.unwrap();
        let graph = MemoryGraph::encoded(built.plan, built.tiles);
        let mut built = Built::of(graph, &Scenario::default());
        if trace.header().partial {
            let trace = Arc::new(CutOff(Recording(trace)));
            built.run = Arc::new(Run::alone(built.local.replayer.clone()).of_trace(trace));
        }
        Self { table, rows, built }
    }

    pub fn run(&self) -> &Run {
        &self.built.run
    }

    /// The answers about a what-if, unless its flags are refused.
    pub fn what_if(self, flags: &[String]) -> Option<Self> {
        let mut scenario = Scenario::default();
        flags.chunks(2).try_for_each(|it| scenario.add_flag(&it[0][2..], &it[1])).ok()?;
        Model::new(self.built.run.summary.plan.clone(), &scenario).ok()?;
        Some(Self { built: Built::of(self.built.graph, &scenario), ..self })
    }

    /// No flags at all stand for those of its own run.
    fn under(&self, scenario: &[String]) -> Built {
        let own = self.built.local.replayer.scenario().words();
        let scenario = if scenario.is_empty() { &own } else { scenario };
        self.built.under(&Vec::from_iter(scenario.chunks(2).map(|it| (&it[0][2..], &*it[1]))))
    }
}

impl Answers for InMemory<'_> {
    fn steps(&self, group: u32) -> Result<Value> {
        Ok(to_value(self.built.run.summary.of_group(group as usize).steps(None)?)?)
    }

    fn diagnose(&self) -> Result<Value> {
        Ok(to_value(self.built.run.diagnose()?)?)
    }

    fn diagnose_steps(&self, [first, last]: [u32; 2]) -> Result<Value> {
        Ok(to_value(self.built.run.diagnose_steps(Some(Interval { first, last }))?)?)
    }

    fn why_in_group(&self, group: u32, step: u32) -> Result<Value> {
        Ok(to_value(self.built.run.of_group(group as usize).why(Step(step), None)?)?)
    }

    fn stalls(&self) -> Result<Value> {
        Ok(to_value(self.built.run.stalls(&Default::default())?)?)
    }

    fn why(&self, step: u32, rank: Option<u32>) -> Result<Value> {
        let run = &self.built.run;
        let summary = run.summary.select(None, rank.map_or(0..0, |rank| rank..rank + 1))?;
        Ok(to_value(run.of_group(summary.group_index).why(Step(step), rank.map(RankId))?)?)
    }

    /// As the server's export does it: the table's events, at the run's times.
    fn rows(&self, scenario: &[String]) -> Result<Rows> {
        let (run, mut all) = (self.under(scenario).run, Vec::new());
        let (phases, ranks) = (run.summary.phases_in_all_groups(None)?, run.summary.ranks(None)?);
        for own in run.retimer(phases, ranks).next_batch(usize::MAX)?.into_iter().flatten() {
            let (rank, mut row) = (own.rank.0, own.first_event);
            for timed in own.entries {
                let step = run.summary.plan.step_of(timed.phase).map(|step| step.0);
                let first_start = Nanos(self.table.times(rank, row).start);
                for within in 0..timed.events {
                    let recorded = self.table.times(rank, row);
                    let times = timed.event(
                        within,
                        Nanos(recorded.start)..Nanos(recorded.end),
                        first_start,
                    );
                    all.push((rank, row, step, times.start.0..times.end.0));
                    row += 1;
                }
            }
        }
        assert!(
            self.table.is_partial || all.len() == self.table.events(),
            "the replay lacks events"
        );
        Ok(self.rows.retimed(all))
    }

    fn total_ns(&self, scenario: &[String]) -> Result<i64> {
        Ok(self.under(scenario).total_ns())
    }
}
