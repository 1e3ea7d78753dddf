//! Names the ranks that have turned slow in a wide job, long before the graph of its excerpt is built.
//!
//! Holders sum each rank's compute by step and region. `diagnose` then judges a job that has only those sums, and
//! one barrier a step. Its table has the job's own compute, but its replay has no messages. So a fault counts only
//! as far as the real steps took longer.

use std::ops::Range;

use rayon::prelude::*;
use ripplecast_blame::answer::{Finding, FindingKind, Interval};
use ripplecast_trace::{
    ChunkSink, Collective, Event, MemoryTrace, Nanos, Op, Part, PartKind, RankId, RankWriter,
    RegionKey, Step, TraceHeader, WriteError,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::examine::{run_of, unavailable};
use crate::read::{Run, Selected, unsuited};
use crate::{Error, Holder, Result, Selection};

const LEAST_BARRIER: Nanos = Nanos(1000);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RankSums {
    pub rank: RankId,
    host: String,
    paths: Vec<String>,
    steps: Vec<StepSums>,
    /// Step by step, each with an index into `paths`.
    sums: Vec<(u32, Nanos)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct StepSums {
    step: Step,
    left: Nanos,
    /// How many sums there are up to its end.
    end: u32,
}

/// What the sums say of some steps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Early {
    pub judged: Range<Step>,
    pub judged_ns: Nanos,
    /// Faults of some ranks.
    pub findings: Vec<Finding>,
}

impl RankSums {
    /// How many events it has in the job of sums.
    pub fn events(&self) -> u64 {
        (self.sums.len() + self.steps.len()) as u64
    }

    fn of_step(&self, at: usize) -> &[(u32, Nanos)] {
        let start = at.checked_sub(1).map_or(0, |before| self.steps[before].end);
        &self.sums[start as usize..self.steps[at].end as usize]
    }

    fn write(
        &self,
        barriers: &[Nanos],
        trace: &MemoryTrace,
    ) -> std::result::Result<(), WriteError> {
        let (mut writer, mut start) = (RankWriter::new(self.rank, &self.host), Nanos::ZERO);
        let regions = Vec::from_iter(self.paths.iter().map(|path| writer.region(path)));
        for (at, (&end, &StepSums { step, .. })) in barriers.iter().zip(&self.steps).enumerate() {
            for &(region, length) in self.of_step(at) {
                let (region, end) = (regions[region as usize], start + length);
                writer
                    .push(Event { op: Op::Compute, region, parts: &[], step, start, end }, trace)?;
                start = end;
            }
            let (op, region) = (Op::Collective(Collective::Barrier), RegionKey::NONE);
            let parts = &[Part::new(PartKind::Collective(Collective::Barrier))];
            writer.push(Event { op, region, parts, step, start, end }, trace)?;
            start = end;
        }
        Ok(writer.finish(trace)?)
    }
}

impl Holder<'_> {
    /// Of the steps that the rank has finished.
    pub fn sum(&mut self, rank: RankId, selection: &Selection) -> Result<RankSums> {
        let Selected { stretches, host, paths, .. } =
            self.reader(rank, selection.rank_events)?.read_selection(selection)?;
        let names = FxHashMap::from_iter(paths.iter().map(|path| (RegionKey::of(path), path)));
        let mut own = RankSums { rank, host, paths: vec![], steps: vec![], sums: vec![] };
        // By region, its index in the paths and that of its latest sum.
        let (mut regions, mut first) = (FxHashMap::<RegionKey, (u32, Option<usize>)>::default(), 0);
        let runs = stretches.iter().flat_map(|it| it.runs()).filter(|run| run.step != Step::NONE);
        for Run { step, body, events } in runs {
            if own.steps.pop_if(|last| last.step == step).is_none() {
                first = own.sums.len();
            }
            let mut has_polled = false;
            for event in events.clone().map(|at| body.event(at)) {
                if event.op == Op::Compute {
                    if has_polled {
                        return Err(unsuited(
                            rank,
                            "computes between polls, and so may be waiting",
                        ));
                    }
                    let (path, latest) = regions.entry(event.region).or_insert_with(|| {
                        own.paths.push(names.get(&event.region).map_or("", |it| it).into());
                        (own.paths.len() as u32 - 1, None)
                    });
                    if *latest < Some(first) {
                        *latest = Some(own.sums.len());
                        own.sums.push((*path, Nanos::ZERO));
                    }
                    own.sums[latest.unwrap_or(first)].1 += event.end - event.start;
                }
                has_polled = matches!(event.op, Op::Test | Op::Probe) && event.parts.is_empty();
            }
            let (left, end) = (body.end[events.end - 1], own.sums.len() as u32);
            own.steps.push(StepSums { step, left, end });
        }
        own.steps.pop();
        Ok(own)
    }
}

fn median(values: impl Iterator<Item = Nanos>) -> Nanos {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or_default()
}

/// `ranks` are all the job's, in order. It works on rayon's current pool.
pub fn examine_sums(selection: &Selection, ranks: Vec<RankSums>) -> Result<Early> {
    let count = ranks.iter().map(|rank| rank.steps.len()).min().unwrap_or(0);
    // Each step with when the job left it, and the most that a rank computed in it.
    let mut steps = Vec::<(Step, Nanos, Nanos)>::new();
    for (rank, at) in ranks.iter().flat_map(|rank| (0..count).map(move |at| (rank, at))) {
        let StepSums { step, left, .. } = rank.steps[at];
        let compute = Nanos(rank.of_step(at).iter().map(|it| it.1.0).sum());
        match steps.get_mut(at) {
            Some(all) if all.0 == step => *all = (step, all.1.max(left), all.2.max(compute)),
            Some(_) => return Err(Error::Unsuited("its ranks have different steps".into())),
            None => steps.push((step, left, compute)),
        }
    }
    let judged = selection.judged.clone().unwrap_or_default();
    let before = |step| steps.partition_point(|it| it.0 < step);
    let first = 1..before(selection.omitted.first().map_or(judged.start, |it| it.start));
    let judged = before(judged.start)..count;
    if first.is_empty() || judged.is_empty() {
        return Ok(Early::default());
    }
    let length = |at: usize| steps[at].1 - steps[at - 1].1;
    let usual = median(first.clone().map(length));
    let barrier = median(first.map(|at| length(at) - steps[at].2)).max(LEAST_BARRIER);
    let mut now = Nanos::ZERO;
    let barriers = Vec::from_iter(steps.iter().map(|&(.., compute)| {
        now += compute + barrier;
        now
    }));
    let trace = MemoryTrace::default();
    let header = TraceHeader { ranks: ranks.len() as u32, ..TraceHeader::default() };
    trace.begin(&header).map_err(unavailable)?;
    let unusable = |error: &dyn std::fmt::Display| Error::Unsuited(error.to_string());
    (ranks.into_par_iter().try_for_each(|rank| rank.write(&barriers, &trace)))
        .map_err(|error| unusable(&error))?;
    let graph = ripplecast_graph::build_in_memory(&trace).map_err(|error| unusable(&error))?;
    drop(trace);
    let interval = Interval { first: steps[judged.start].0.0, last: steps[count - 1].0.0 };
    let diagnosis = run_of(graph)?.diagnose_steps(Some(interval)).map_err(unavailable)?;
    let measured = |finding: Finding| {
        use FindingKind::{Recurring, Slow, Stall};
        let own = finding.first_step?..Step(finding.last_step?.0.saturating_add(2));
        let Range { start, end } = judged.start.max(before(own.start))..before(own.end);
        let excess = Nanos((start..end).map(|at| (length(at) - usual).0).sum());
        let counts = matches!(finding.kind, Slow | Stall | Recurring)
            && finding.behind.is_none()
            && finding.gain_ns > Nanos::ZERO
            && excess + excess >= finding.gain_ns
            && !selection.periodic.has(&finding);
        let gain_ns = finding.gain_ns.min(excess);
        counts.then(|| Finding {
            gain_ns,
            alone_ns: gain_ns,
            gain_range_ns: Some([Nanos::ZERO, excess]),
            judged_cost_ns: None,
            spells: Vec::new(),
            scenario: Vec::new(),
            ..finding
        })
    };
    Ok(Early {
        judged: Step(interval.first)..Step(interval.last + 1),
        judged_ns: steps[count - 1].1 - steps[judged.start - 1].1,
        findings: diagnosis.findings.into_iter().filter_map(measured).collect(),
    })
}
