//! The work of a question that reads or simulates much of a run, in parts that any server can do.
//!
//! The parts follow from the plan and the question alone, and their outcomes merge in their order
//! but in any grouping. So no answer depends on how many servers or threads there are.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use rayon::prelude::*;
use ripplecast_sim::loss::{
    self, Band, CellsKey, Cohort, CohortCells, Cuts, Homes, PackedCells, Pass,
};
use ripplecast_sim::{
    DETAIL_BYTES_PER_EVENT, Model, Probe, Rerun, Scenario, SegmentGain, SimError, SlabStart,
    SlabTrial, Tally, Totals, Trials, TriedSlab, Unmended, WaitBatch, WorkSource,
};
use ripplecast_tile::{End, GraphPlan, Phase, ShardId, WindowId};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use crate::account::{Account, Accountant, Delays, Overrun};
use crate::flights::{Held, Limits, ListName, Listed, Owning, owning_bytes, pass_bytes};
use crate::heat::{HeatSums, Map};
use crate::path::{Leg, Piece};
use crate::waits::{FreeReplay, PathSums};
use crate::{BlameError, Result, Run, Stored};

/// Fewer events do not pay for a part's start, and more would leave threads idle.
pub const PART_EVENTS: Range<u64> = 250_000..4_000_000;
const PLENTY_OF_PARTS: u64 = 64;
/// A task has the memory for so many of its parts at once.
pub(crate) const MOST_AT_ONCE: usize = 4;
/// What making the loss table takes.
const TABLE_BYTES_PER_EVENT: u64 = 16;
const MOST_TABLE_BYTES: u64 = 256 << 20;

/// The servers that hold a run's tiles.
pub trait Cluster: Send + Sync {
    /// Sets off what [`Run::perform`] does for the task.
    fn start(&self, task: Task) -> Pending<'static, Outcome>;
    /// This one.
    fn server(&self) -> ServerId;
    fn homes(&self) -> Homes;
    /// As [`loss::Elsewhere::cells`].
    fn cells(&self, key: CellsKey, bands: &[&Band], cohort: &Cohort) -> Vec<Option<PackedCells>>;
    /// What [`crate::Cache::list`] gives on each of some servers.
    fn lists(&self, wanted: Vec<(ListName, ServerId)>) -> Vec<Option<Bytes>> {
        vec![None; wanted.len()]
    }
    /// As [`loss::Elsewhere::save`].
    fn save_cells(&self, _name: [u8; 16], _cells: CohortCells) {}
    fn load_cells(&self, _name: [u8; 16]) -> CohortCells {
        Vec::new()
    }
}

/// Work that may be under way elsewhere. Calling it blocks until that is done, and dropping it stops it.
pub type Pending<'a, T> = Box<dyn FnOnce() -> Result<T> + 'a>;

/// One job on some parts of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    job: Job,
    /// The windows that each part reads.
    parts: Vec<Range<u32>>,
}

/// Where a job has a plain list, it has one item for each part.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Job {
    /// With `phases`, it keeps the account of their waits, and `overruns` and `duties` say where delays lie.
    Replay {
        cuts: Arc<Cuts>,
        /// Of the parts that are [slabs](crate::slabs), by their first windows.
        starts: BTreeMap<u32, SlabStart>,
        phases: Option<Phases>,
        overruns: Vec<Overrun>,
        duties: loss::Duties,
    },
    /// One pass of those that make a loss table: the run's, or that of other work with its key.
    Losses(Pass, Vec<loss::Part>, Option<(Unmended, u64)>),
    /// What some changes give back. Each part is a segment, and has the places of those to try there.
    Gains(Changes, Vec<Vec<usize>>, Option<End>),
    /// One round of the trials of [slabs](crate::slabs).
    Slabs(Changes, Vec<SlabTrial>, Option<End>),
    Totals(Vec<Sum>),
    Heat(Map),
    /// The critical path of some phases, and a replay of them in which communication is free.
    Path(Phases),
    FreeReplay(Phases),
    /// The pieces of the critical path, with a leg for each part.
    Pieces(Vec<Leg>),
    /// When some ranks leave some phases.
    Leavings(Phases, Range<u32>),
    /// The two passes that measure [flights](crate::flights).
    FlightBounds,
    Held(Limits),
    /// What comes between them. Each part is a shard, and its windows only say who owns it.
    Owning(Arc<Owning>, Vec<ShardId>),
}

type Phases = RangeInclusive<Phase>;

/// Some changes, each of which joins the run's own by itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Changes {
    Cuts(Vec<Arc<Cuts>>),
    /// As JSON, which is their only encoding.
    Scenarios(String),
}

impl Changes {
    /// The place that stands for the run as it is.
    pub const NONE: usize = usize::MAX;

    /// Without what is not needed at some places in some windows.
    fn only(
        &self,
        plan: &GraphPlan,
        parts: &[Range<u32>],
        is_tried: impl Fn(usize) -> bool,
    ) -> Self {
        let Self::Cuts(each) = self else { return self.clone() };
        let if_tried = |(at, cuts): (usize, &Arc<Cuts>)| match is_tried(at) {
            true => Arc::new(cuts.only(plan, windows_of(parts))),
            false => Arc::default(),
        };
        Self::Cuts(each.iter().enumerate().map(if_tried).collect())
    }

    fn models(&self, run: &Run) -> Result<Vec<Model>> {
        Ok(match self {
            Self::Cuts(each) => run.replayer.cut_models(each)?,
            Self::Scenarios(json) => {
                let each: Vec<_> = serde_json::from_str(json)
                    .map_err(|_| SimError::Inconsistent("a task's scenario is damaged"))?;
                run.replayer.changed_models(&each)?
            }
        })
    }
}

/// Several trials may have one slab.
fn windows_of(parts: &[Range<u32>]) -> impl Iterator<Item = u32> + Clone {
    parts.iter().dedup().cloned().flatten()
}

/// Some windows whose totals are wanted, without their heat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sum {
    pub windows: Range<u32>,
    /// `None` counts all.
    pub phases: Option<Phases>,
    /// Whether they are to be taken off others.
    pub is_negated: bool,
}

/// A job fills only its own fields.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    losses: loss::Reading,
    tally: Tally,
    account: Account,
    slabs: Vec<TriedSlab>,
    segment_gains: Vec<SegmentGain>,
    totals: Totals,
    heat: HeatSums,
    path: PathSums,
    /// From the last.
    pieces: Vec<Piece>,
    free: FreeReplay,
    leavings_ns: Vec<(Phase, i64)>,
    listed: Listed,
    held: Held,
}

impl Outcome {
    /// Takes in that of the parts that follow.
    pub fn merge(&mut self, later: Self) {
        self.losses.merge(later.losses);
        self.tally.merge(&later.tally);
        self.account.merge(later.account);
        self.slabs.extend(later.slabs);
        self.segment_gains.extend(later.segment_gains);
        self.totals = Totals::sum([std::mem::take(&mut self.totals), later.totals]);
        self.heat.merge(later.heat);
        self.path = std::mem::take(&mut self.path).merged(later.path);
        self.pieces.splice(..0, later.pieces);
        self.leavings_ns.extend(later.leavings_ns);
        self.free = self.free.merged(later.free);
        self.listed.merge(later.listed);
        self.held.merge(later.held);
    }
}

impl Task {
    pub fn parts(&self) -> &[Range<u32>] {
        &self.parts
    }

    /// What stands for it, if tasks that are not the same may have its outcome.
    pub fn identity(&self) -> Option<Self> {
        let Job::Losses(pass, parts, work) = &self.job else { return None };
        let job = Job::Losses(pass.without_readers(), parts.clone(), work.clone());
        Some(Self { job, parts: Vec::new() })
    }

    /// Which of the loss table's passes it is, if any.
    pub fn table_pass(&self) -> Option<loss::Sought> {
        if let Job::Losses(pass, ..) = &self.job { Some(pass.sought) } else { None }
    }

    pub fn reads_tiles(&self) -> bool {
        !matches!(self.job, Job::Owning(..))
            && !self.table_pass().is_some_and(loss::Sought::is_by_cohorts)
    }

    /// For logs.
    pub fn name(&self) -> String {
        let name = match &self.job {
            Job::Losses(pass, ..) => return format!("{:?}", pass.sought),
            Job::Replay { phases: Some(_), .. } => "Account",
            Job::Replay { .. } => "Replay",
            Job::Gains(Changes::Cuts(_), ..) => "Mends",
            Job::Gains(Changes::Scenarios(_), ..) => "Gain",
            Job::Slabs(..) => "Slabs",
            Job::Totals(_) => "Totals",
            Job::Heat(_) => "Heat",
            Job::Path(_) => "Path",
            Job::Pieces(_) => "Pieces",
            Job::FreeReplay(_) => "FreeReplay",
            Job::Leavings(..) => "Leavings",
            Job::FlightBounds => "FlightBounds",
            Job::Held(_) => "Held",
            Job::Owning(..) => "Owning",
        };
        name.into()
    }

    /// Whether each share has many lines for every rank, so that a server should have only one.
    pub fn has_huge_shares(&self) -> bool {
        matches!(self.job, Job::FlightBounds | Job::Owning(..))
    }

    /// Whether an outcome has a line for every rank, so that each one more is dear to merge.
    pub fn has_large_outcomes(&self) -> bool {
        !matches!(
            self.job,
            Job::Path(_)
                | Job::Pieces(_)
                | Job::FreeReplay(_)
                | Job::Leavings(..)
                | Job::Gains(..)
                | Job::Slabs(..)
                | Job::Losses(..)
                | Job::Replay { phases: None, .. }
        )
    }

    /// The task of some of its parts, without what only the others need.
    #[must_use]
    pub fn only(&self, plan: &GraphPlan, wanted: Range<usize>) -> Self {
        let parts = self.parts[wanted.clone()].to_vec();
        let job = match &self.job {
            Job::Losses(pass, all, work) => {
                Job::Losses(pass.clone(), all[wanted].to_vec(), work.clone())
            }
            Job::Gains(changes, places, end) => {
                let places = places[wanted].to_vec();
                let is_tried = |at| places.iter().any(|own| own.contains(&at));
                Job::Gains(changes.only(plan, &parts, is_tried), places, *end)
            }
            Job::Slabs(changes, trials, end) => {
                let trials = trials[wanted].to_vec();
                let is_tried = |at| trials.iter().any(|own| own.places.contains(&at));
                Job::Slabs(changes.only(plan, &parts, is_tried), trials, *end)
            }
            Job::Owning(owning, shards) => Job::Owning(owning.clone(), shards[wanted].to_vec()),
            Job::Pieces(legs) => Job::Pieces(legs[wanted].to_vec()),
            Job::Totals(sums) => Job::Totals(sums[wanted].to_vec()),
            job @ (Job::Heat(_)
            | Job::Path(_)
            | Job::FreeReplay(_)
            | Job::FlightBounds
            | Job::Held(_)
            | Job::Leavings(..)) => job.clone(),
            Job::Replay { cuts, starts, phases, overruns, duties } => {
                let start = |own: &Range<u32>| Some((own.start, starts.get(&own.start)?.clone()));
                let held = plan.phases_in(parts.iter().cloned().flatten());
                let meets = |own: &Phases| {
                    held.iter().any(|it| it.start() <= own.end() && own.start() <= it.end())
                };
                Job::Replay {
                    cuts: Arc::new(cuts.only(plan, windows_of(&parts))),
                    starts: parts.iter().filter_map(start).collect(),
                    phases: phases.clone(),
                    overruns: overruns.iter().filter(|it| meets(&it.phases())).cloned().collect(),
                    duties: duties.only(|phase| meets(&(phase..=phase))),
                }
            }
        };
        Self { job, parts }
    }

    /// About how many events it reads.
    pub fn events(&self, plan: &GraphPlan) -> u64 {
        match &self.job {
            Job::Losses(_, parts, _) => parts.iter().map(|part| part.events).sum(),
            _ => self
                .parts
                .iter()
                .cloned()
                .flatten()
                .map(|at| plan.windows[at as usize].events)
                .sum(),
        }
    }

    /// About the most memory that doing it takes.
    pub fn bytes(&self, plan: &GraphPlan, threads: usize) -> u64 {
        let windows = self.parts.iter().cloned().flatten().map(|at| &plan.windows[at as usize]);
        let weight = windows.map(|it| it.weight()).max().unwrap_or(0);
        let window_bytes = weight * DETAIL_BYTES_PER_EVENT;
        match &self.job {
            Job::Owning(owning, shards) => {
                owning_bytes(plan, owning.readers(), threads.min(shards.len()))
            }
            Job::Losses(..) => (self.events(plan) * TABLE_BYTES_PER_EVENT).min(MOST_TABLE_BYTES),
            Job::FlightBounds | Job::Held(_) => {
                pass_bytes(plan, weight, (threads, self.parts.len()))
            }
            _ => window_bytes / 2 * threads.min(self.parts.len()).min(MOST_AT_ONCE) as u64,
        }
    }
}

impl Run {
    fn gather(&self, job: Job, parts: Vec<Range<u32>>) -> Result<Outcome> {
        self.gather_from(Task { job, parts }, None)
    }

    fn gather_from(&self, task: Task, stored: Option<&dyn Stored>) -> Result<Outcome> {
        self.start(task, stored)()
    }

    fn start<'a>(&'a self, task: Task, stored: Option<&'a dyn Stored>) -> Pending<'a, Outcome> {
        let events = task.events(&self.summary.plan);
        match &self.cluster {
            Some(cluster) if events > PART_EVENTS.start => cluster.start(task),
            _ => Box::new(move || self.perform(task, stored)),
        }
    }

    /// Does a whole task here. It waits for no other task. Only heat maps need `stored`.
    pub fn perform(
        &self,
        Task { job, parts }: Task,
        stored: Option<&dyn Stored>,
    ) -> Result<Outcome> {
        let mut outcome = Outcome::default();
        match job {
            Job::Replay { cuts, starts, phases, overruns, duties } => {
                (outcome.tally, outcome.account) = self.account_here(
                    (parts, &starts),
                    &cuts,
                    phases,
                    &Delays::new(overruns, duties),
                )?;
            }
            Job::Losses(pass, parts, None) => outcome.losses = self.read_losses(&pass, &parts)?,
            Job::Losses(pass, parts, Some((work, key))) => {
                outcome.losses = self.of_work(&work, key)?.read_losses(&pass, &parts)?;
            }
            Job::Gains(changes, places, end) => {
                let (models, trials) = (changes.models(self)?, parts.into_iter().zip(places));
                outcome.segment_gains =
                    self.replayer.gains_of((&models, end), trials.collect(), || self.go_on())?;
            }
            Job::Slabs(changes, trials, end) => {
                outcome.slabs = self.slabs_here((&changes, end), trials)?
            }
            Job::Path(phases) => outcome.path = self.path_here(parts, &phases)?,
            Job::Pieces(legs) => outcome.pieces = self.pieces_here(&legs)?,
            Job::FreeReplay(phases) => outcome.free = self.free_replay_here(parts, &phases)?,
            Job::Leavings(phases, ranks) => {
                outcome.leavings_ns = self.leavings_here(parts, &phases, &ranks)?
            }
            Job::FlightBounds => outcome.listed = self.list_bounds(&parts)?,
            Job::Owning(owning, shards) => outcome.listed = self.own_here(&owning, shards)?,
            Job::Held(limits) => outcome.held = self.held_here(&parts, &limits)?,
            Job::Totals(sums) => outcome.totals = self.totals_here(sums)?,
            Job::Heat(map) => outcome.heat = self.heat_part(map, &parts, stored)?,
        }
        Ok(outcome)
    }

    /// Has some parts of one of the loss table's passes done.
    pub(crate) fn gather_losses(
        &self,
        pass: &Pass,
        parts: Vec<loss::Part>,
    ) -> Result<loss::Reading> {
        let windows = parts.iter().map(|part| part.home.clone()).collect();
        let work = self.work.clone().map(|work| (work, self.key));
        Ok(self.gather(Job::Losses(pass.clone(), parts, work), windows)?.losses)
    }

    /// Lets `take` read the run's work, until the question is abandoned.
    pub(crate) fn with_work<T>(
        &self,
        take: impl FnOnce(&WorkSource<'_>) -> std::result::Result<T, SimError>,
    ) -> Result<T> {
        let go_on = || self.go_on().map_err(|_| SimError::Inconsistent("it was abandoned"));
        let read = self.replayer.with_work(go_on, take);
        self.go_on()?;
        Ok(read?)
    }

    /// The time that some changes take off some segments. They share each reading of a tile.
    pub(crate) fn segment_gains(
        &self,
        changes: Changes,
        trials: Vec<Trials>,
        end: Option<End>,
    ) -> Result<Vec<SegmentGain>> {
        let (long, short) = self.long_and_short(trials);
        let (parts, places): (Vec<_>, _) = short.into_iter().unzip();
        let job = Job::Gains(changes.clone(), places, end);
        let short = (!parts.is_empty()).then(|| self.start(Task { job, parts }, None));
        let mut gains = self.gains_by_slabs((&changes, end), long)?;
        if let Some(short) = short {
            gains.extend(short()?.segment_gains);
        }
        Ok(gains)
    }

    /// The trials ascend.
    pub(crate) fn gather_slabs(
        &self,
        (changes, end): (&Changes, Option<End>),
        trials: Vec<SlabTrial>,
    ) -> Result<Vec<TriedSlab>> {
        let parts = trials.iter().map(|trial| trial.windows.clone()).collect();
        Ok(self.gather(Job::Slabs(changes.clone(), trials, end), parts)?.slabs)
    }

    fn slabs_here(
        &self,
        (changes, end): (&Changes, Option<End>),
        mut trials: Vec<SlabTrial>,
    ) -> Result<Vec<TriedSlab>> {
        let mut models = changes.models(self)?;
        self.replayer.measure_mends()?;
        let places = trials.iter_mut().flat_map(|trial| &mut trial.places);
        places.filter(|at| **at == Changes::NONE).for_each(|at| *at = models.len());
        models.push(Model::clone(self.replayer.model()));
        let threads = rayon::current_num_threads() / trials.len().max(1);
        let one = |trial| self.replayer.try_slab((&models, end), (trial, threads), || self.go_on());
        trials.into_par_iter().with_max_len(1).map(one).collect()
    }

    /// Replays some ascending segments with cuts. It keeps the account of the waits in some phases, if they are given.
    pub(crate) fn replay_cut(
        &self,
        (segments, cuts): (Vec<Range<u32>>, Arc<Cuts>),
        phases: Option<Phases>,
    ) -> Result<(Tally, Account)> {
        let whole = self.joined(segments.clone());
        // An account is the same only if it is divided where it forgets its past, and between two of its batches.
        let only_at = phases.as_ref().map(|_| {
            let (model, mut all) = (self.replayer.model(), Vec::new());
            for Range { start: mut at, end } in whole.iter().cloned() {
                while at < end {
                    all.extend(Some(at).filter(|&at| model.fresh_start(WindowId(at)).0 == at));
                    at = self.replayer.batch_end(at..end);
                }
            }
            all
        });
        let long =
            self.slabs(segments.iter(), only_at.as_deref()).into_iter().flatten().collect_vec();
        let found = self.slab_starts(&Changes::Cuts(vec![cuts.clone()]), &long)?;
        let windows = long.iter().flat_map(|slabs| &slabs[1..]).map(|slab| slab.start);
        let starts = BTreeMap::from_iter(windows.zip_eq(found.into_iter().flatten()));
        let divide = |part: Range<u32>| {
            let inner = starts.range(part.clone()).map(|(&window, _)| window);
            let all = [part.start].into_iter().chain(inner).chain([part.end]);
            all.tuple_windows().map(|(start, end)| start..end)
        };
        let parts = whole.into_iter().flat_map(divide).collect();
        let (overruns, duties) = Default::default();
        let outcome = self.gather(Job::Replay { cuts, starts, phases, overruns, duties }, parts)?;
        Ok((outcome.tally, outcome.account))
    }

    /// Sets off a replay of some ascending ranges of windows that keeps the account of some phases' waits.
    pub(crate) fn start_account(
        &self,
        ranges: Vec<Range<u32>>,
        phases: Phases,
        (overruns, duties): (Vec<Overrun>, loss::Duties),
    ) -> Pending<'_, Account> {
        let (cuts, starts) = Default::default();
        let job = Job::Replay { cuts, starts, phases: Some(phases), overruns, duties };
        let outcome = self.start(Task { job, parts: self.joined(ranges) }, None);
        Box::new(|| Ok(outcome()?.account))
    }

    /// Sets off following some phases' critical path through consecutive ranges of windows.
    pub(crate) fn start_path(
        &self,
        ranges: Vec<Range<u32>>,
        phases: Phases,
    ) -> Pending<'_, PathSums> {
        let outcome = self.start(Task { job: Job::Path(phases), parts: self.joined(ranges) }, None);
        Box::new(|| Ok(outcome()?.path))
    }

    /// The same for a replay in which communication is free.
    pub(crate) fn start_free_replay(
        &self,
        ranges: Vec<Range<u32>>,
        phases: Phases,
    ) -> Pending<'_, FreeReplay> {
        let outcome =
            self.start(Task { job: Job::FreeReplay(phases), parts: self.joined(ranges) }, None);
        Box::new(|| Ok(outcome()?.free))
    }

    /// Takes the windows of each leg.
    pub(crate) fn gather_pieces(&self, legs: &[Leg], parts: Vec<Range<u32>>) -> Result<Vec<Piece>> {
        Ok(self.gather(Job::Pieces(legs.to_vec()), parts)?.pieces)
    }

    /// Times at which any of some ranks leaves each of some phases. The last of each phase is among them.
    pub(crate) fn leavings(&self, phases: Phases, ranks: Range<u32>) -> Result<Vec<(Phase, i64)>> {
        let parts = self.replayer.pieces(self.summary.windows_of(&phases), PART_EVENTS.start);
        Ok(self.gather(Job::Leavings(phases, ranks), parts)?.leavings_ns)
    }

    pub(crate) fn gather_bounds(&self, windows: Range<u32>) -> Result<Listed> {
        Ok(self.gather(Job::FlightBounds, self.parts_of(windows))?.listed)
    }

    /// Owners lie evenly among the holders.
    pub(crate) fn gather_owned(&self, owning: &Owning, shards: Vec<ShardId>) -> Result<Listed> {
        let (windows, count) = (self.summary.plan.windows.len(), shards.len());
        let homes = (0..count).map(|at| (windows * at / count) as u32).map(|at| at..at + 1);
        Ok(self.gather(Job::Owning(Arc::new(owning.clone()), shards), homes.collect())?.listed)
    }

    pub(crate) fn gather_held(&self, limits: Limits, windows: &[Range<u32>]) -> Result<Held> {
        let parts = windows.iter().flat_map(|own| self.parts_of(own.clone())).collect();
        Ok(self.gather(Job::Held(limits), parts)?.held)
    }

    pub(crate) fn parts_of(&self, windows: Range<u32>) -> Vec<Range<u32>> {
        self.joined(self.replayer.pieces(windows, PART_EVENTS.start))
    }

    /// Joins consecutive ranges of windows into parts.
    fn joined(&self, ranges: Vec<Range<u32>>) -> Vec<Range<u32>> {
        let events = |windows: &Range<u32>| self.summary.events_in(windows.clone());
        let all: u64 = ranges.iter().map(events).sum();
        let size = (all / PLENTY_OF_PARTS).clamp(PART_EVENTS.start, PART_EVENTS.end);
        let (mut parts, mut last_events) = (Vec::<Range<u32>>::new(), 0);
        for range in ranges {
            match parts.last_mut().filter(|last| last.end == range.start && last_events < size) {
                Some(last) => last.end = range.end,
                None => {
                    parts.push(range.clone());
                    last_events = 0;
                }
            }
            last_events += events(&range);
        }
        parts
    }

    fn account_here(
        &self,
        (parts, starts): (Vec<Range<u32>>, &BTreeMap<u32, SlabStart>),
        cuts: &Arc<Cuts>,
        phases: Option<Phases>,
        delays: &Delays,
    ) -> Result<(Tally, Account)> {
        let threads = rayon::current_num_threads() / parts.len().max(1);
        let replay = |windows: Range<u32>| {
            let mut accountant =
                phases.clone().map(|own| Accountant::new(self.replayer.model(), own, delays));
            let mut take = accountant.as_mut().map(|own| |batch: WaitBatch<'_>| own.take(batch));
            let watch = take.as_mut().map(|own| own as &mut dyn FnMut(WaitBatch<'_>));
            let part = (windows.clone(), starts.get(&windows.start), threads);
            let tally = self.replayer.amended(cuts, part, watch, || self.go_on())?;
            Ok::<_, BlameError>((tally, accountant.map(Accountant::finish).unwrap_or_default()))
        };
        let merge = |mut all: (Tally, Account), own: (Tally, Account)| {
            all.0.merge(&own.0);
            all.1.merge(own.1);
            Ok(all)
        };
        parts.into_par_iter().with_max_len(1).map(replay).try_reduce(Default::default, merge)
    }

    /// The time that each mend, none of which has noise, takes off the run when it joins its scenario.
    pub(crate) fn gains_ns(&self, mends: &[Scenario]) -> Result<Vec<i64>> {
        self.gains_at_ns(mends, None)
    }

    /// The same with the edges of one end of a range.
    pub(crate) fn gains_at_ns(&self, mends: &[Scenario], end: Option<End>) -> Result<Vec<i64>> {
        let scenario = self.replayer.scenario();
        mends.iter().try_for_each(|mend| self.replayer.ask_for_tables(&scenario.then(mend)))?;
        let json = serde_json::to_string(mends).expect("a scenario is plain data");
        let (changes, mut sums_ns) = (Changes::Scenarios(json), vec![0; mends.len()]);
        for (_, at, gain) in self.segment_gains(changes, self.replayer.touched(mends)?, end)? {
            sums_ns[at] += gain.0;
        }
        Ok(sums_ns)
    }

    /// Simulates windows again without their detail.
    pub(crate) fn start_totals(&self, sums: &[Sum]) -> Pending<'_, Totals> {
        let mut pieces = Vec::new();
        for sum in sums {
            let own = self.replayer.pieces(sum.windows.clone(), PART_EVENTS.start);
            pieces.extend(own.into_iter().map(|windows| Sum { windows, ..sum.clone() }));
        }
        pieces.sort_by_key(|own| own.windows.start);
        let parts = pieces.iter().map(|own| own.windows.clone()).collect();
        let outcome = self.start(Task { job: Job::Totals(pieces), parts }, None);
        Box::new(|| Ok(outcome()?.totals))
    }

    fn totals_here(&self, mut sums: Vec<Sum>) -> Result<Totals> {
        sums.dedup_by(|next, own| {
            let goes_on = (own.windows.end, &own.phases, own.is_negated)
                == (next.windows.start, &next.phases, next.is_negated);
            own.windows.end = if goes_on { next.windows.end } else { own.windows.end };
            goes_on
        });
        let rerun = |Sum { windows, phases, is_negated }| Rerun {
            windows,
            probe: phases.map(Probe::of_phases),
            is_negated,
        };
        let all = Mutex::new(Totals::default());
        self.rerun(&Vec::from_iter(sums.into_iter().map(rerun)), |mut own| {
            own.heat.clear();
            let all = &mut *all.lock();
            *all = Totals::sum([std::mem::take(all), own]);
        })?;
        Ok(all.into_inner())
    }

    pub(crate) fn heat_of(
        &self,
        map: Map,
        parts: Vec<Range<u32>>,
        stored: Option<&dyn Stored>,
    ) -> Result<HeatSums> {
        Ok(self.gather_from(Task { job: Job::Heat(map), parts }, stored)?.heat)
    }
}
