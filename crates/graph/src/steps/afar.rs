//! Finds a running job's steps without building it, for readers that label their own ranks.

use std::ops::Range;

use ripplecast_trace::{ChunkBody, Nanos, RankId, StepChoice, TraceHeader};
use serde::{Deserialize, Serialize};

use super::{Labeller, Rule, so_far};
use crate::driver::{Looks, first_spec};
use crate::trim::Trim;
use crate::{BuildError, Chunks, Input, Survey, SurveySpec};

/// Asks what repeats in the first part of each rank.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Glance {
    header: TraceHeader,
    choice: Option<StepChoice>,
    trim: Trim,
}

/// How one rank is cut into steps, for as long as its loop goes on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankSteps(Rule);

/// Sets the steps of one rank's chunks, taken in order from the first.
#[derive(Debug)]
pub struct StepLabels(Labeller);

impl RankSteps {
    pub fn labels(&self) -> StepLabels {
        StepLabels(self.0.labeller(RankId(0)))
    }
}

impl StepLabels {
    pub fn set(&mut self, body: &mut ChunkBody) {
        self.0.label(body);
    }
}

impl Glance {
    /// At so much of the job's time from its start. With a `choice`, marks are ignored.
    pub fn new(header: TraceHeader, choice: Option<StepChoice>, Nanos(elapsed_ns): Nanos) -> Self {
        Self { header, choice, trim: Trim::Elapsed(elapsed_ns) }
    }

    fn input(&self) -> Input {
        let (header, steps, undeclared) = (self.header.clone(), self.choice.clone(), [RankId(0)]);
        Input {
            header,
            steps,
            undeclared: undeclared.into(),
            is_snapshot: true,
            ..Input::default()
        }
    }

    pub fn take(
        &self,
        groups: impl Iterator<Item = Range<u32>>,
        chunks: &dyn Chunks,
    ) -> Result<Survey, BuildError> {
        let (mut spec, mut all) = (first_spec(&self.input()), Survey::default());
        spec.reading.trims = vec![self.trim; self.header.ranks as usize];
        for ranks in groups {
            all.merge(crate::survey(&spec, ranks, chunks)?);
        }
        Ok(all)
    }

    /// By rank, the steps that a snapshot of that part would have. `take` glances at all ranks.
    pub fn find_steps(
        &self,
        mut take: impl FnMut(&Self) -> Result<Survey, BuildError>,
    ) -> Result<Vec<RankSteps>, BuildError> {
        let (input, survey) = (self.input(), take(self)?.sorted());
        if survey.ranks.iter().any(|rank| rank.clues.is_none() || rank.events == 0) {
            return Err(BuildError::refused("some ranks mark steps or are silent", "try later"));
        }
        let (mut spec, mut readers) = (first_spec(&input), Readers(self, take));
        let choice = input.steps.as_ref().unwrap_or(&StepChoice::Pattern);
        futures::executor::block_on(so_far(&mut readers, &mut spec, survey, (&input, choice)))?;
        let rule = spec.reading.rule.expect("it has been chosen");
        if rule.is_one_step() {
            return Err(BuildError::refused("no pattern of calls repeats", "try later"));
        }
        Ok((0..self.header.ranks).map(|rank| RankSteps(rule.of_rank(RankId(rank)))).collect())
    }
}

struct Readers<'a, F>(&'a Glance, F);

impl<F: FnMut(&Glance) -> Result<Survey, BuildError>> Looks for Readers<'_, F> {
    async fn look(&mut self, spec: &SurveySpec) -> Result<Survey, BuildError> {
        Ok(self.1(&Glance { trim: spec.reading.trims[0], ..self.0.clone() })?.sorted())
    }

    async fn work_out<T>(&mut self, work: impl FnOnce() -> T) -> T {
        work()
    }
}
