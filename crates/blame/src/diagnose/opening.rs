//! First steps, or first times of a call, that are quicker than the usual ones and too few to be usual themselves.
//!
//! A job that turned slow so early has the rows of one that begins with less to do, so both readings are given.

use std::ops::RangeInclusive;

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::USUAL_PARTS;
use ripplecast_sim::loss::{Column, LossTable, TimeKind};
use ripplecast_trace::Nanos;
use ripplecast_trace::words::time;

use super::case::Case;
use super::thresholds::{FEWEST, LATE_PARTS, LEAST_PARTS};
use crate::answer::{CauseKind, Finding, Interval, Verdict, Why};
use crate::rhythm::Rhythm;
use crate::why::words::in_region;
use crate::{Result, Run, Summary};

pub(crate) struct Opening {
    /// For the answer.
    pub readings: String,
    /// With the figures.
    pub note: String,
}

/// The quick ones that begin `count` lengths. `agrees` takes a place, and by how much it must be quicker.
fn quick_start(
    lengths: &Rhythm,
    count: usize,
    agrees: impl Fn(usize, i64) -> bool,
) -> Option<RangeInclusive<usize>> {
    let least_ns = lengths.scatter_ns.max(lengths.usual_ns / LATE_PARTS);
    let is_quick = |&at: &usize| -lengths.excess_ns(at) > least_ns && agrees(at, least_ns);
    // The first and the last are unlike the others.
    let is_early = |&at: &usize| at <= USUAL_PARTS || lengths.excess_ns(at - 1) > least_ns;
    let first = (1..count - 1).take_while(is_early).find(is_quick)?;
    let quick = first..=(first..count - 1).take_while(is_quick).last()?;
    let follows_warm_up =
        quick.clone().count() >= FEWEST || lengths.excess_ns(first - 1) > least_ns;
    (first == 1 || follows_warm_up && never_returns(lengths, count, &quick)).then_some(quick)
}

/// Whether no later few in a row are nearer to the `quick` ones than to the usual length, as a rhythm's would be.
fn never_returns(lengths: &Rhythm, count: usize, quick: &RangeInclusive<usize>) -> bool {
    let nearest_ns = quick.clone().map(|at| lengths.excess_ns(at)).fold(i64::MIN, i64::max);
    let later = quick.end() + 1..count - 1;
    let are_quick = later.map(|at| 2 * lengths.excess_ns(at) <= nearest_ns).collect_vec();
    let mut few = are_quick.windows(quick.clone().count().min(FEWEST));
    are_quick.len() >= FEWEST && few.all(|it| it.contains(&false))
}

impl Case<'_> {
    fn quick_steps(&self, summary: &Summary) -> Option<Opening> {
        let (lengths, group) = (&summary.lengths, summary.group());
        let busy_ns = |step: usize| {
            let all = self.table.references_in(self.plan, group.phase_at(step));
            all.map(|it| (it.peers, it.median.ns)).into_grouping_map().sum().into_values().max()
        };
        let usual_busy_ns = busy_ns(lengths.usual_step?)?;
        let (first, last) = quick_start(lengths, group.steps.len(), |step, least_ns| {
            busy_ns(step).is_some_and(|ns| 2 * (usual_busy_ns - ns) > least_ns)
        })?
        .into_inner();
        self.judged(&(group.phase_at(last + 1)..=group.shut_down()))?;
        let (which, from) = match first {
            1 => ("The job's first few steps", String::new()),
            _ => ("Some of the job's first steps", format!(" from {}", group.steps[first])),
        };
        Some(Opening {
            readings: format!(
                "{which} were shorter than its usual one: they have less work, or it turned slow after them."
            ),
            note: format!(
                "Step {} took {}, and the usual step after it {}. Either the steps{from} up to it have less \
                 work, or the job turned slow then.",
                group.steps[last],
                time(Nanos(lengths.value_ns(last))),
                time(Nanos(lengths.usual_ns))
            ),
        })
    }

    /// The columns that only some steps have and that begin quickly, each after what its later times have lost
    /// since. Then come the last quick step, and its time and the usual one.
    fn quick_columns(
        &self,
        summary: &Summary,
    ) -> impl Iterator<Item = (i64, Column, usize, [i64; 2])> {
        let group = summary.group();
        self.table.rare_columns(self.plan, summary.group_index).filter_map(|(column, times)| {
            let lengths = Rhythm::new(times.iter().map(|it| it.1).collect());
            let quick = quick_start(&lengths, times.len(), |_, _| true)
                .filter(|quick| never_returns(&lengths, times.len(), quick))?;
            let (step, quick_ns) = times[*quick.end()];
            let later = times[quick.end() + 1..].iter();
            let judged = later.filter(|it| self.judges(group.phase_at(it.0).0)).count() as i64;
            Some((
                judged * (lengths.usual_ns - quick_ns),
                column,
                step,
                [quick_ns, lengths.usual_ns],
            ))
        })
    }

    /// What a finding's calls lost if the other step groups, for which they are usual, met the same slower network.
    pub fn usual_elsewhere_ns(&self, finding: &Finding) -> i64 {
        let others =
            self.judged_groups().filter(|it| it.summary.group_index != finding.group as usize);
        let each_ns = others.filter_map(|Run { summary, .. }| {
            let is_its = |column: Column| {
                column.kind.is_call()
                    && finding.region_path.as_deref() == Some(summary.region_path(column.region))
            };
            self.quick_columns(&summary).filter(|it| is_its(it.1)).map(|it| it.0).max()
        });
        each_ns.max().unwrap_or(0)
    }

    /// For what only some steps have, such as a coupling, which would pass for the job's rhythm.
    fn quick_times(&self, summary: &Summary, has: impl Fn(Column) -> bool) -> Option<Opening> {
        let group = summary.group();
        let (_, column, step, lengths_ns) = self
            .quick_columns(summary)
            .filter(|it| has(it.1))
            .max()
            .filter(|it| it.0 * LEAST_PARTS >= self.judged_ns.max(1))?;
        let what = match column.kind {
            TimeKind::Compute => "work",
            TimeKind::Files => "file calls",
            _ => "calls",
        };
        let (place, step) = (in_region(summary.region_name(column.region)), group.steps[step]);
        let [quick, usual] = lengths_ns.map(|ns| time(Nanos(ns)));
        Some(Opening {
            readings: format!(
                "The {what}{place} took longer after step {step}: there was more to do, or something turned slow."
            ),
            note: format!(
                "The {what}{place}, which only some steps have, took {quick} in step {step}, and usually \
                 {usual} after it. Either there was more to do from then on, or something turned slow."
            ),
        })
    }

    /// Where the trace is cut off, the quicker steps may be those of another step group.
    fn quick_members(&self, summary: &Summary) -> Option<Opening> {
        self.run.quicker_member_ns(self.table, summary).map(|usual_ns| Opening {
            readings: "Some ranks have longer steps than others with the same work: they are slow, or they \
                       are another model."
                .to_owned(),
            note: format!(
                "The usual step of group {} takes {}, and another group's {}. Either its ranks are slow, or \
                 they are another model.",
                summary.group_index,
                time(Nanos(summary.lengths.usual_ns)),
                time(Nanos(usual_ns))
            ),
        })
    }

    fn quicker_steps(&self, summary: &Summary) -> Option<Opening> {
        self.quick_members(summary).or_else(|| self.quick_steps(summary))
    }

    fn quick_opening_of(&self, summary: &Summary) -> Option<Opening> {
        self.quicker_steps(summary).or_else(|| self.quick_times(summary, |_| true))
    }

    pub fn quick_opening(&self) -> Option<Opening> {
        self.judged_groups().find_map(|run| self.quick_opening_of(&run.summary))
    }
}

impl Run {
    /// That of the run's own step group, if it lies before some of these steps.
    pub(crate) fn quick_opening(
        &self,
        table: &LossTable,
        steps: Option<Interval>,
    ) -> Result<Option<Opening>> {
        if self.summary.lengths.usual_step.is_none() {
            return Ok(None);
        }
        Ok(Case::new(self, table, steps)?.quick_opening_of(&self.summary))
    }

    /// The same for what an answer says of a step: that it is healthy, or has more work.
    pub(crate) fn quick_opening_behind(
        &self,
        table: &LossTable,
        why: &Why,
    ) -> Result<Option<Opening>> {
        let case =
            || Case::new(self, table, Some(Interval { first: why.step.0, last: why.step.0 }));
        Ok(match (why.rank, why.verdict, why.causes.first()) {
            (None, Verdict::Healthy, _) => case()?.quicker_steps(&self.summary),
            (None, Verdict::NoSingleOrigin, Some(cause)) if cause.kind == CauseKind::MoreWork => {
                let is_its = |it: Column| self.summary.region_path(it.region) == cause.region_path;
                let readings = format!(
                    "The work{} took less the first few times: there was more to do later, or something \
                     turned slow.",
                    in_region(&cause.region)
                );
                case()?.quick_times(&self.summary, is_its).map(|it| Opening { readings, ..it })
            }
            _ => None,
        })
    }
}
