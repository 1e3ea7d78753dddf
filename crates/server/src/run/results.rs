//! Gathers the stretches of a run, and makes the durable result that its commit publishes.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use ripplecast_api::{ApiError, Effort, PredictionRange, RunSummary, StepTimes, VariantSummary};
use ripplecast_sim::{
    Costs, Digest, Leeway, MODEL_VERSION, Model, Outline, Tally, Timetable, Traffic, UnsureWaits,
};
use ripplecast_store::{BlobRef, Owner};
use ripplecast_trace::{Nanos, ServerId};
use serde::{Deserialize, Serialize};

use super::messages::Report;
use super::record::{self, AS_SUBMITTED, Finished, Manifest, Publication, Stretch};
use super::rounds::Trial;
use super::work::Goal;
use super::{Spec, failure, notes, resume};
use crate::Server;

/// The sim crate's `range` and `remedies` tests measure this.
const RANGE_HOLDS: &str = "The range of a slower network held the truth in over 98% of fresh test \
    programs, that of a faster one in about 98%, and that of one node's mended links in over 98%. \
    A miss by under a twentieth of the change counted as held. Their network was simulated, \
    and had no contention.";
/// `ripplecast-judge changes` measures this.
const CHANGED_RANGE_HOLDS: &str = "Of predictions for another program or placement, about 96% were \
    within 10% or in their range in fresh test programs, and of placements 91%. That was not measured \
    together with another network.";

pub(super) fn disagreement(window: u32) -> ApiError {
    let cause = format!("the engine did not reach the state that was found for window {window}");
    ApiError::internal(cause).cure("run it with --partitions N")
}

/// Checks that the engine reached every start that was found ahead of it, whichever attempts and
/// teams the two stretches come from.
pub(super) fn check_starts<'a>(
    all: impl Iterator<Item = &'a Stretch> + Clone,
) -> Result<(), ApiError> {
    let ends = BTreeMap::from_iter(all.clone().map(|own| ((own.pass, own.windows.end), &own.end)));
    let is_unreached = |own: &&Stretch| {
        own.baton.is_some() && ends.get(&(own.pass, own.windows.start)) != Some(&&own.baton)
    };
    all.into_iter().find(is_unreached).map_or(Ok(()), |own| Err(disagreement(own.windows.start)))
}

/// Of some tasks. Results merge in any order.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Results {
    /// In the order in which they came, those of earlier attempts first.
    pub finished: Vec<Finished>,
    /// Those of `finished`.
    pub events: u64,
    /// Each with its pass.
    pub timetables: Vec<(u32, Timetable)>,
    /// Those that have yet to be sent on or saved, in the order in which they ended.
    pub trials: Vec<Trial>,
    /// The windows before which a trial could not have its start.
    pub lost_states: Vec<(u32, u32)>,
    /// The windows of the tasks whose starts were lost.
    pub lost: Vec<(u32, Range<u32>)>,
    traffic: Traffic,
    efforts: BTreeMap<ServerId, Effort>,
    simulated_events: u64,
}

impl Results {
    /// Those of stretches that this attempt need not simulate.
    pub fn known(finished: Vec<Finished>, events: u64) -> Self {
        Self { finished, events, ..Self::default() }
    }

    pub fn add(&mut self, goal: Goal, report: Report, events: u64) {
        let Report { stretch, tallies, timetables, traffic, efforts, spared_events, .. } = report;
        efforts.into_iter().for_each(|(server, effort)| self.add_effort(server, effort));
        if goal == Goal::Timetables {
            return self.timetables.extend(timetables.into_iter().map(|own| (stretch.pass, own)));
        }
        self.traffic += traffic;
        self.add_stretch((stretch, tallies), events, spared_events);
    }

    pub fn add_stretch(&mut self, finished: Finished, events: u64, spared_events: u64) {
        self.finished.push(finished);
        self.events += events;
        self.simulated_events += events.saturating_sub(spared_events);
    }

    /// Those of a pass, in order.
    pub fn take_timetables(&mut self, pass: u32) -> Vec<Timetable> {
        let own = self.timetables.extract_if(.., |own| own.0 == pass);
        let mut all = Vec::from_iter(own.map(|own| own.1));
        all.sort_unstable_by_key(|own| own.windows.start);
        all
    }

    pub fn take_lost(&mut self, pass: u32) -> Vec<Range<u32>> {
        self.lost.extract_if(.., |own| own.0 == pass).map(|own| own.1).collect()
    }

    /// Those of the tasks that have ended, and left no stretch.
    pub fn other_windows(&self) -> impl Iterator<Item = Range<u32>> {
        let timetables = self.timetables.iter().map(|own| &own.1.windows);
        timetables.chain(self.lost.iter().map(|own| &own.1)).cloned()
    }

    /// That of all servers, and the busiest one's.
    pub fn efforts(&self) -> (Effort, Option<(ServerId, Effort)>) {
        let busiest = self.efforts.iter().max_by_key(|(_, own)| own.work_ns + own.reading_ns);
        (self.efforts.values().copied().sum(), busiest.map(|(&server, &own)| (server, own)))
    }

    pub fn merge(&mut self, other: Self) {
        self.finished.extend(other.finished);
        self.timetables.extend(other.timetables);
        self.trials.extend(other.trials);
        self.lost.extend(other.lost);
        self.lost_states.extend(other.lost_states);
        self.events += other.events;
        self.traffic += other.traffic;
        self.simulated_events += other.simulated_events;
        other.efforts.into_iter().for_each(|(server, effort)| self.add_effort(server, effort));
    }

    pub fn add_effort(&mut self, server: ServerId, effort: Effort) {
        let own = self.efforts.entry(server).or_default();
        *own = [*own, effort].into_iter().sum();
    }

    pub fn stretches(&self) -> impl Iterator<Item = &Stretch> + Clone {
        self.finished.iter().map(|(stretch, _)| stretch)
    }

    /// Saves the manifest, and gives what the catalogue is to hold.
    pub async fn publish(
        mut self,
        server: &Server,
        (owner, since): (Owner, Instant),
        (spec, base): (&Spec, Option<&RunSummary>),
        passes: &[Arc<Model>],
    ) -> Result<Bytes, ApiError> {
        self.finished.sort_unstable_by_key(|(stretch, _)| (stretch.pass, stretch.windows.start));
        check_starts(self.stretches())?;
        let (own, models) = (std::mem::take(&mut self.finished), passes.to_vec());
        let count = spec.scenario.variant_count();
        let joined = tokio::task::spawn_blocking(move || (Joined::of(&own, &models, count), own));
        let joined = joined.await.map_err(ApiError::internal)?;
        self.finished = joined.1;
        let Joined { outline, figures, steps, unqueued_sends } = joined.0?;
        let mut summary = self.summary(spec, &passes[0], &figures);
        if let Some(recorded) = base.filter(|_| !spec.omits_range) {
            widen_ranges(&mut summary, passes, recorded);
        }
        let own = notes_of_values(spec, passes, &summary, base);
        summary.notes.splice(..0, notes::of_values(spec.scenario.sweep.as_ref(), &own));
        let calibration = spec.calibration.iter().flat_map(|(_, own)| [own.in_words(), own.note()]);
        summary.notes.extend(calibration.flatten());
        let rests_on_fit = Model::rests_on_fit(passes[0].plan(), &spec.scenario);
        let is_changed = passes[0].plan().reshaping.is_some();
        let holds = if is_changed { CHANGED_RANGE_HOLDS } else { RANGE_HOLDS };
        summary.notes.extend((rests_on_fit && !spec.ends.is_empty()).then(|| holds.into()));
        let mends_a_node = passes.iter().any(|model| model.lowers_latency_of_nodes());
        summary
            .notes
            .extend(mends_a_node.then(|| format!("{} Go by the range.", RunSummary::NODE_LATENCY)));
        let mut reshapings = passes.iter().filter_map(|it| it.plan().reshaping.as_ref());
        summary.notes.extend(reshapings.find_map(|it| it.possible_deadlock.clone()));
        summary.notes.extend(Tally::note(unqueued_sends));
        let stretches = self.stretches().filter(|own| own.pass == 0).cloned().collect();
        let finished = self.finished;
        let encode = move || {
            let steps = (count != 1).then(|| Bytes::from(steps));
            let is_recording = matches!(owner, Owner::Trace(_));
            let tally = is_recording.then(|| whole_tally(&finished)).transpose()?;
            let parts = [steps, tally];
            let [variant_steps, tally] = parts.clone().map(|part| Some(BlobRef::of(owner, part?)));
            let manifest =
                Manifest { outline, stretches, variant_steps, tally, recorded: Vec::new() };
            let blobs = [record::encode(&manifest)].into_iter().chain(parts.into_iter().flatten());
            Ok::<_, ApiError>(blobs.collect())
        };
        let blobs = tokio::task::spawn_blocking(encode).await.map_err(ApiError::internal)??;
        let manifest = server.store.put_many(owner, blobs).await?[0];
        summary.elapsed_ns = Nanos(since.elapsed().as_nanos() as i64);
        Ok(record::encode(&Publication { model_version: MODEL_VERSION, summary, manifest }))
    }

    fn summary(&self, spec: &Spec, model: &Model, figures: &[Figures]) -> RunSummary {
        let count = spec.scenario.variant_count();
        let summary = |(at, seed): (usize, u64)| {
            let Figures { digest, step_times, start_up_ns, total_ns } = figures[at];
            let ends = [0, 1, spec.ends.len()];
            let of_end = |end: usize| (figures[end].step_times, figures[end].total_ns);
            let range = || PredictionRange::of(ends.map(|end| of_end(at + end * count)));
            VariantSummary {
                seed,
                value: spec.scenario.sweep.as_ref().map(|_| AS_SUBMITTED.to_owned()),
                digest: digest.to_string(),
                total_ns,
                step_times,
                start_up_ns,
                range: (!spec.ends.is_empty()).then(range),
            }
        };
        let variants = Vec::from_iter((0..count).zip(spec.scenario.draws().cycle()).map(summary));
        let VariantSummary { digest, total_ns, step_times, start_up_ns, range, .. } =
            variants[0].clone();
        let mut notes = Vec::new();
        if model.plan().stepping_groups().len() > 1 {
            let main = model.plan().group_in_words(0);
            notes.push(format!(
                "{} A run's step times are those of group 0, \
                 {main}, and `compare --group N` gives another's.",
                RunSummary::SEVERAL_GROUPS
            ));
        }
        let widest = self.stretches().map(|stretch| stretch.servers.len() as u32).max();
        let (effort, busiest_server) = self.efforts();
        RunSummary {
            digest,
            total_ns,
            step_times,
            start_up_ns,
            range,
            events: model.plan().events(),
            partitions: spec.partitions.or(widest).unwrap_or(1),
            servers: self.efforts.len() as u32,
            data_messages: self.traffic.data_messages,
            null_messages: self.traffic.null_messages,
            elapsed_ns: Nanos::ZERO,
            notes,
            variants,
            simulated_events: self.simulated_events,
            effort,
            busiest_server,
        }
    }
}

#[derive(Clone, Copy)]
struct Figures {
    digest: Digest,
    step_times: StepTimes,
    start_up_ns: Option<Nanos>,
    total_ns: Nanos,
}

/// What a run keeps of its variants, which are joined one at a time.
#[derive(Default)]
struct Joined {
    /// Of the first variant.
    outline: Outline,
    /// Of every variant, and then of the ends of their ranges.
    figures: Vec<Figures>,
    /// An encoded `Vec<Vec<Nanos>>` with the variants' step durations, one group after the other.
    steps: Vec<u8>,
    /// The most in any variant.
    unqueued_sends: u64,
}

impl Joined {
    fn of(finished: &[Finished], passes: &[Arc<Model>], count: usize) -> Result<Self, ApiError> {
        let mut all = Self { steps: record::encode(&count).into(), ..Self::default() };
        let mut places = Vec::new();
        for (pass, model) in (0..).zip(passes) {
            let skipped = resume::as_likeliest(model);
            for variant in 0..model.variants() {
                places.push((pass, variant));
                let own = tallies(finished, (pass, variant))?;
                let likeliest = match skipped.is_empty() {
                    true => Vec::new(),
                    false => tallies(finished, places[all.figures.len() % count])?,
                };
                let mut parts = Vec::from_iter(own.iter().map(|it| (it.0.clone(), &*it.1)));
                for gap in &skipped {
                    let within = |own: &Range<u32>| own.start.max(gap.start)..own.end.min(gap.end);
                    let each = likeliest.iter().map(|it| (within(&it.0), &*it.1));
                    parts.extend(each.filter(|it| !it.0.is_empty()));
                }
                parts.sort_by_key(|it| it.0.start);
                let outline = Outline::join_parts(model, parts).map_err(failure)?;
                let steps = Vec::from_iter(outline.step_durations(model.plan().main_group()));
                if all.figures.len() < count {
                    let groups = model.plan().groups.iter();
                    let steps = Vec::from_iter(groups.flat_map(|it| outline.step_durations(it)));
                    all.steps =
                        postcard::to_extend(&steps, all.steps).map_err(ApiError::internal)?;
                }
                let start_up = &outline.phases[model.plan().main_group().start_up.index()];
                all.figures.push(Figures {
                    digest: outline.digest(),
                    start_up_ns: (!steps.is_empty()).then_some(start_up.end),
                    step_times: StepTimes::of(steps),
                    total_ns: outline.total(),
                });
                let unqueued_sends = own.iter().map(|it| it.1.unqueued_sends).sum();
                all.unqueued_sends = all.unqueued_sends.max(unqueued_sends);
                if all.figures.len() == 1 {
                    all.outline = outline;
                }
            }
        }
        Ok(all)
    }
}

type Part<'a> = (Range<u32>, Cow<'a, Tally>);

/// One variant's tally for each stretch that was simulated, with the stretch's windows.
fn tallies(
    finished: &[Finished],
    (pass, variant): (u32, usize),
) -> Result<Vec<Part<'_>>, ApiError> {
    let own = finished.iter().filter(|(stretch, _)| stretch.pass == pass);
    let own = own.filter_map(|(stretch, all)| Some((stretch.windows.clone(), all.get(variant)?)));
    own.map(|(windows, packed)| {
        let tally = packed.unpacked()?;
        assert_eq!(tally.windows.len(), windows.len(), "a stretch tallies its own windows alone");
        Ok((windows, tally))
    })
    .collect()
}

/// That of the first variant, encoded.
fn whole_tally(finished: &[Finished]) -> Result<Bytes, ApiError> {
    let mut whole = Tally::default();
    tallies(finished, (0, 0))?.iter().for_each(|(_, tally)| whole.merge(tally));
    Ok(record::encode(&whole))
}

/// Gives each variant that differs from the recording the leeway of the real job.
fn widen_ranges(run: &mut RunSummary, passes: &[Arc<Model>], recorded: &RunSummary) {
    let each = passes.iter().flat_map(|it| (0..it.variants()).map(move |at| (it, at)));
    let (steps, mut is_farm) = (passes[0].plan().main_group().steps.len() as f64, false);
    let StepTimes { mean_ns, median_ns, p99_ns } = recorded.step_times;
    for (own, (model, at)) in run.variants.iter_mut().zip(each) {
        let mut range =
            own.range.unwrap_or(PredictionRange::of([(own.step_times, own.total_ns); 3]));
        let waits = Vec::from_iter(UnsureWaits::of(model, at));
        // They widen the figure, since an end's replay may have the other reading already.
        let with_waits = |[low, high]: [Nanos; 2], figure, recorded, parts| {
            let around = (waits.iter())
                .fold([figure; 2], |ends, it| it.widen(ends, figure - low, (recorded, parts)));
            [low.min(around[0]), high.max(around[1])]
        };
        if !waits.is_empty() {
            let times = own.step_times;
            range = PredictionRange {
                mean_step_ns: with_waits(range.mean_step_ns, times.mean_ns, mean_ns, steps),
                median_step_ns: with_waits(range.median_step_ns, times.median_ns, median_ns, 1.),
                p99_step_ns: with_waits(range.p99_step_ns, times.p99_ns, p99_ns, 1.),
                total_ns: with_waits(range.total_ns, own.total_ns, recorded.total_ns, 1.),
            };
            own.range = Some(range);
        }
        let leeway = Leeway::of(model, at).filter(|_| own.digest != recorded.digest);
        let Some(leeway) = leeway else { continue };
        let of_step = |ends, recorded, share: f64| match steps > 0. {
            true => leeway.widen(ends, recorded, steps * share),
            false => Some(ends),
        };
        let widened = || {
            Some(PredictionRange {
                mean_step_ns: of_step(range.mean_step_ns, mean_ns, 1.)?,
                median_step_ns: of_step(range.median_step_ns, median_ns, leeway.touched)?,
                p99_step_ns: of_step(range.p99_step_ns, p99_ns, leeway.touched)?,
                total_ns: leeway.widen(range.total_ns, recorded.total_ns, 1.)?,
            })
        };
        (own.range, is_farm) = (widened(), leeway.is_of_a_farm());
    }
    run.range = run.variants[0].range;
    run.notes.extend(is_farm.then(|| {
        format!(
            "{} A replay keeps who did which task, and a farm that deals them anew may lose less, or gain more.",
            RunSummary::TASK_FARM
        )
    }));
}

/// Those of each sweep value's first seed.
fn notes_of_values(
    spec: &Spec,
    passes: &[Arc<Model>],
    run: &RunSummary,
    recorded: Option<&RunSummary>,
) -> Vec<Vec<String>> {
    let each =
        passes.iter().flat_map(|model| model.all_notes().iter().map(move |own| (model, own)));
    let firsts = each.zip(&run.variants).step_by(spec.scenario.draws().count());
    let notes = firsts
        .map(|((model, own), run)| own.iter().cloned().chain(model_note(model, run, recorded)));
    notes.map(Vec::from_iter).collect()
}

/// The parameters that model costs used, and how far they take the steps from the `recorded` ones.
/// The total would mislead, since start-up is often most of it.
fn model_note(
    model: &Model,
    run: &VariantSummary,
    recorded: Option<&RunSummary>,
) -> Option<String> {
    let recorded = recorded.filter(|_| model.costs() == Costs::Model)?;
    let percent = |own: Nanos, base: Nanos| (own - base).0 as f64 * 100. / base.0.max(1) as f64;
    let difference = match model.plan().main_group().steps.is_empty() {
        true => format!(
            "The job has no steps, and its total differs from the recording by {:+.2}%",
            percent(run.total_ns, recorded.total_ns)
        ),
        false => format!(
            "The mean step differs from the recording by {:+.2}%, and the median by {:+.2}%",
            percent(run.step_times.mean_ns, recorded.step_times.mean_ns),
            percent(run.step_times.median_ns, recorded.step_times.median_ns)
        ),
    };
    let path = *model.network().path(model.plan().nodes.len() > 1);
    Some(format!(
        "Model costs replace the recorded lengths of transfers with L={}ns, o={}ns, g={}ns, \
         G={}ns, S={}. {difference}; with no other change, that is the model's error.",
        path.latency_ns,
        path.overhead_ns,
        path.gap_ns,
        path.per_byte_fs as f64 / 1e6,
        path.eager_bytes,
    ))
}
