//! Each question that a run can be asked: where it is best answered, what that takes, and how.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_api::ApiError;
use ripplecast_api::queries::{
    Diagnosis, DiagnosisQuery, HeatMap, HeatMapQuery, Interval, Steps, StepsQuery, Timelines,
    TimelinesQuery, Waits, WaitsQuery, Why, WhyQuery,
};
use ripplecast_blame::{BlameError, Summary};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::desk::{MaybeRun, Work};
use super::opened::Opened;

const WAITS_BYTES_PER_LINE: usize = 160;
/// In a reply: an entry, and its JSON in a buffer that grows by doubling.
const REPLY_BYTES_PER_STEP: u64 = 200;
const REPLY_BYTES_PER_LINE: u64 = 600;
const REPLY_BYTES_PER_NUMBER: u64 = 32;
/// In a run of so many events, a list of more ranks is put together by the server that was asked for it.
const FORWARDED_RANKS: usize = 16_384;
/// The list of all steps replays the whole run. It is stored unless it has more.
const STORED_STEPS: usize = 20_000;
const LARGE_EVENTS: u64 = 250_000_000;

/// A question as its client put it. Routing, forwarding and keeping its answer follow from this.
pub trait Question: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Its name between servers, and among kept answers.
    const NAME: &'static str;
    /// Whether a second server is asked too, if the first is late.
    const MAY_HEDGE: bool = true;
    /// Whether a user's question reads the loss table.
    const READS_TABLE: bool = false;
    /// Whether its answer names switches.
    const READS_TOPOLOGY: bool = false;
    /// Whether it says more with a run's detail, though it does not need that.
    const GAINS_BY_DETAIL: bool = false;
    type Answer: Serialize + Send + 'static;

    /// Whether it needs more than the summaries that a run of an earlier release keeps.
    fn needs_detail(&self) -> bool {
        true
    }

    /// About the memory that one copy of its answer takes with its JSON, if that grows with the run.
    fn reply_bytes(&self, _: &Arc<Summary>) -> u64 {
        0
    }

    /// The windows whose holder should answer. None if any server will do.
    fn windows(&self, summary: &Arc<Summary>) -> Option<Range<u32>>;

    fn answer(self, opened: Opened) -> impl Future<Output = Result<Self::Answer, ApiError>> + Send;
}

pub(super) fn windows_of(
    summary: &Arc<Summary>,
    (group, ranks): (Option<u32>, Range<u32>),
    steps: Option<Interval>,
) -> Option<Range<u32>> {
    let summary = summary.select(group, ranks).ok()?;
    Some(summary.windows_of(&summary.phases(steps).ok()?))
}

impl Question for DiagnosisQuery {
    const NAME: &'static str = "query.diagnose";
    const READS_TOPOLOGY: bool = true;
    const READS_TABLE: bool = true;
    const MAY_HEDGE: bool = false;
    type Answer = Diagnosis;

    /// It needs no detail, so it stays clear of the server that `stalls` and `waits` go to.
    fn windows(&self, _: &Arc<Summary>) -> Option<Range<u32>> {
        Some(0..1)
    }

    async fn answer(self, opened: Opened) -> Result<Diagnosis, ApiError> {
        let work = Work::Sweep { events: opened.summary.plan.events() };
        let answer = move |opened: &Opened, run: MaybeRun| match (run?, self.start_up, self.steps) {
            (_, Some(true), Some(_)) => {
                Err(BlameError::Invalid("start-up has no steps; ask for one of the two".into()))
            }
            (run, Some(true), None) => run.diagnose_start_up(opened),
            (run, _, steps) => {
                let mut diagnosis = run.diagnose_steps(steps)?;
                run.add_shared_cores(opened, (&mut diagnosis, steps))?;
                if let Some(topology) = crate::topology::of(&opened.server, &opened.trace) {
                    run.name_switches(&mut diagnosis, topology.as_deref())?;
                }
                super::hang::lead(opened, diagnosis)
            }
        };
        opened.stored(&self, |opened| opened.ask(&self, work, answer)).await
    }
}

impl Question for StepsQuery {
    const NAME: &'static str = "query.steps";
    const READS_TABLE: bool = true;
    const GAINS_BY_DETAIL: bool = true;
    type Answer = Steps;

    fn needs_detail(&self) -> bool {
        self.ranks.is_some()
    }

    fn reply_bytes(&self, summary: &Arc<Summary>) -> u64 {
        let all = summary.plan.groups.iter().map(|group| group.steps.len() as u64).max();
        let asked = self.steps.map(|steps| u64::from(steps.last.saturating_sub(steps.first)) + 1);
        REPLY_BYTES_PER_STEP * all.unwrap_or(0).min(asked.unwrap_or(u64::MAX))
    }

    fn windows(&self, summary: &Arc<Summary>) -> Option<Range<u32>> {
        let longest =
            self.ranks.is_none().then(|| super::stalls::longest_step(summary, self.group));
        let own = || windows_of(summary, (self.group, summary.ranks(self.ranks).ok()?), self.steps);
        longest.flatten().or_else(own)
    }

    async fn answer(self, opened: Opened) -> Result<Steps, ApiError> {
        let ranks = opened.summary.ranks(self.ranks).map_err(opened.failure())?;
        let opened = opened.of_group(self.group, ranks.clone())?;
        let (summary, length) = (&opened.summary, opened.trace.step_length());
        let mut answer = if !summary.is_within(&ranks) {
            let phases = summary.phases(self.steps).map_err(opened.failure())?;
            let work = Work::Detail { events: summary.events_in(summary.windows_of(&phases)) };
            opened.ask(&self, work, move |_, run| run?.steps_of(self.steps, ranks)).await
        } else if opened.detail.is_ok() {
            let steps = self.steps;
            let list = |opened: Opened| {
                opened.ask(&self, Work::Tally { events: 0 }, move |_, run| run?.steps(steps))
            };
            let is_stored = steps.is_none() && summary.group().steps.len() <= STORED_STEPS;
            if is_stored { opened.stored(&self, list).await } else { list(opened).await }
        } else {
            summary.unmarked_steps(self.steps).map_err(opened.failure())
        }?;
        let length = length.filter(|_| answer.group == 0);
        answer.simulated_years_per_day = length.and_then(|length| {
            let durations = answer.steps.iter().map(|step| step.duration_ns);
            length.years_per_day(ripplecast_api::StepTimes::of(durations).mean_ns)
        });
        Ok(answer)
    }
}

pub(super) fn only(number: u32) -> Option<Interval> {
    Some(Interval { first: number, last: number })
}

fn ranks_of(query: &WhyQuery, summary: &Summary) -> Result<Range<u32>, BlameError> {
    query.rank.map_or(Ok(0..0), |rank| summary.ranks(only(rank.0)))
}

impl Question for WhyQuery {
    const NAME: &'static str = "query.why";
    const READS_TABLE: bool = true;
    type Answer = Why;

    fn windows(&self, summary: &Arc<Summary>) -> Option<Range<u32>> {
        let summary = summary.select(self.group, ranks_of(self, summary).ok()?).ok()?;
        Some(summary.windows_to_explain(summary.phase(self.step).ok()?))
    }

    async fn answer(self, opened: Opened) -> Result<Why, ApiError> {
        if self.at_ns.is_some() && self.rank.is_none() {
            return Err(
                ApiError::invalid("`at_ns` chooses one of a rank's waits").cure("give `rank`")
            );
        }
        let ranks = ranks_of(&self, &opened.summary).map_err(opened.failure())?;
        let opened = opened.of_group(self.group, ranks)?;
        let group = opened.summary.group_index as u32;
        let answer = move |opened: &Opened, run: MaybeRun| {
            let mut why = Why { group, ..run?.why_at(self.step, self.rank, self.at_ns)? };
            why.notes.extend(opened.summary.group_note());
            Ok(why)
        };
        // All pages of a chain share one answer.
        let whole = Self { group: Some(group), offset: None, limit: None, ..self };
        Ok(opened
            .ask(&whole, Work::Path { events: 0 }, answer)
            .await?
            .page(self.offset, self.limit))
    }
}

impl Question for WaitsQuery {
    const NAME: &'static str = "query.waits";
    type Answer = Waits;

    fn reply_bytes(&self, summary: &Arc<Summary>) -> u64 {
        let plan = &summary.plan;
        REPLY_BYTES_PER_LINE
            * (plan.ranks() as usize + plan.nodes.len() + plan.regions.len()) as u64
    }

    fn windows(&self, summary: &Arc<Summary>) -> Option<Range<u32>> {
        // Such an answer is larger than the few tiles that it needs.
        let is_large = summary.plan.events() > LARGE_EVENTS
            && summary.ranks(self.ranks).ok()?.len() > FORWARDED_RANKS;
        windows_of(summary, (self.group, 0..0), self.steps).filter(|_| !is_large)
    }

    async fn answer(self, opened: Opened) -> Result<Waits, ApiError> {
        let opened = opened.of_group(self.group, 0..0)?;
        let events = opened.summary.waits_events(&self, &opened).map_err(opened.failure())?;
        let answer = move |opened: &Opened, run: MaybeRun| {
            let mut waits = opened.summary.waits(&self, opened, run.ok())?;
            if let Some(note) = self.steps.and_then(|_| opened.summary.group_note()) {
                waits.notes.push(format!("{note} Only the ranks of these steps are counted."));
            }
            let refusal = opened.detail.as_ref().err();
            waits
                .notes
                .extend(refusal.map(|refusal| format!("There is no critical path: {refusal}.")));
            let lines = waits.ranks.len() + waits.nodes.len() + waits.regions.len();
            Ok((waits, WAITS_BYTES_PER_LINE * lines))
        };
        let question = opened.answer_key(&Self { whole_path: None, ..self });
        Arc::new(opened).once(question, Work::Tally { events }, answer).await
    }
}

impl Question for HeatMapQuery {
    const NAME: &'static str = "query.heat-map";
    type Answer = HeatMap;

    fn reply_bytes(&self, summary: &Arc<Summary>) -> u64 {
        REPLY_BYTES_PER_NUMBER * summary.most_heat_cells(self)
    }

    fn windows(&self, summary: &Arc<Summary>) -> Option<Range<u32>> {
        windows_of(summary, (self.group, 0..0), self.steps)
    }

    async fn answer(self, opened: Opened) -> Result<HeatMap, ApiError> {
        let opened = opened.of_group(self.group, 0..0)?;
        if self.by_rank != Some(true) {
            let answer = move |opened: &Opened, run: MaybeRun| {
                opened.summary.node_heat(&self, opened, run.ok())
            };
            return opened.ask(&self, Work::Totals, answer).await;
        }
        let events = opened.summary.rank_heat_events(&self).map_err(opened.failure())?;
        opened.ask(&self, Work::Path { events }, move |_, run| run?.rank_heat(&self)).await
    }
}

impl Question for TimelinesQuery {
    const NAME: &'static str = "query.timelines";
    type Answer = Timelines;

    fn reply_bytes(&self, summary: &Arc<Summary>) -> u64 {
        // A short span has far fewer, so the guess must not make a usual server refuse.
        (REPLY_BYTES_PER_LINE * summary.likely_bars(self)).min(64 << 20)
    }

    fn windows(&self, summary: &Arc<Summary>) -> Option<Range<u32>> {
        Some(summary.windows_near(&(self.from_ns.0..self.to_ns.0)))
    }

    async fn answer(self, opened: Opened) -> Result<Timelines, ApiError> {
        let windows = self.windows(&opened.summary).unwrap_or_default();
        let work = Work::Detail { events: opened.summary.events_in(windows) };
        opened.ask(&self.clone(), work, move |_, run| run?.timelines(&self)).await
    }
}

impl Opened {
    /// What tells a question from all others about its run. A trace may get its one topology after it has answered.
    pub(super) fn answer_key<Q: Question>(&self, question: &Q) -> blake3::Hash {
        let hash = || crate::topology::hash(&self.server.control.catalogue(), &self.trace);
        let topology = Q::READS_TOPOLOGY.then(hash).flatten();
        let key = postcard::to_stdvec(&(Q::NAME, question, topology));
        blake3::hash(&key.expect("a question is plain data"))
    }

    /// What `answer` gives, unless that is kept or being worked out already.
    pub(crate) async fn ask<Q: Question<Answer: Clone + Sync>>(
        self,
        question: &Q,
        work: Work,
        answer: impl FnOnce(&Self, MaybeRun) -> Result<Q::Answer, BlameError> + Send + 'static,
    ) -> Result<Q::Answer, ApiError> {
        let sized = move |opened: &Self, run: MaybeRun| {
            let answer = answer(opened, run)?;
            // An answer takes about as much room as its JSON.
            let bytes = serde_json::to_vec(&answer).map_or(0, |json| json.len());
            Ok((answer, bytes))
        };
        if Q::READS_TABLE {
            self.await_recorded_table().await;
        }
        let key = self.answer_key(question);
        Arc::new(self).once(key, work, sized).await
    }
}
