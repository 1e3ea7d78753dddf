//! Gathers the stretches of a run, and makes the durable result that its commit publishes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ripplecast_api::{ApiError, Effort, PredictionRange, RunSummary, StepTimes, VariantSummary};
use ripplecast_sim::{Costs, MODEL_VERSION, Model, Outline, Tally, Traffic, Variant};
use ripplecast_store::Owner;
use ripplecast_trace::{Nanos, ServerId};

use super::messages::Report;
use super::record::{self, Manifest, Publication, Stretch, Sums};
use super::{Spec, failure};
use crate::Server;

const LOADS_AT_ONCE: usize = 32;

pub(super) struct Results {
    since: Instant,
    /// By pass, then by variant.
    tallies: BTreeMap<(u32, usize), Tally>,
    /// Those of the first pass.
    stretches: Vec<Stretch>,
    traffic: Traffic,
    efforts: BTreeMap<ServerId, Effort>,
    simulated_events: u64,
}

impl Results {
    pub fn new() -> Self {
        let (tallies, stretches, traffic, efforts) = Default::default();
        Self { since: Instant::now(), tallies, stretches, traffic, efforts, simulated_events: 0 }
    }

    /// Takes in stretches that were finished before this attempt.
    pub async fn load(&mut self, server: &Server, done: &[Stretch]) -> Result<(), ApiError> {
        let load = |stretch: Stretch| async move {
            Ok::<_, ApiError>((
                record::load::<Vec<Tally>>(server, &stretch.tallies).await?,
                stretch,
            ))
        };
        let mut loaded = stream::iter(done.to_vec()).map(load).buffer_unordered(LOADS_AT_ONCE);
        while let Some((mut tallies, stretch)) = loaded.try_next().await? {
            tallies.iter_mut().for_each(|tally| tally.retain(&stretch.windows));
            self.add_stretch(stretch, &tallies);
        }
        Ok(())
    }

    pub fn add(
        &mut self,
        Report { stretch, tallies, traffic, efforts, spared_events }: Report,
        events: u64,
    ) {
        self.add_stretch(stretch, &tallies);
        self.traffic += traffic;
        self.simulated_events += events - spared_events;
        for (server, effort) in efforts {
            let own = self.efforts.entry(server).or_default();
            *own = [*own, effort].into_iter().sum();
        }
    }

    fn add_stretch(&mut self, stretch: Stretch, tallies: &[Tally]) {
        for (variant, tally) in tallies.iter().enumerate() {
            self.tallies.entry((stretch.pass, variant)).or_default().merge(tally);
        }
        if stretch.pass == 0 {
            self.stretches.push(stretch);
        }
    }

    /// Saves the manifest, and gives what the catalogue is to hold.
    pub async fn publish(
        mut self,
        server: &Server,
        owner: Owner,
        (spec, base): (&Spec, Option<&RunSummary>),
        (passes, recorded): (Vec<Arc<Model>>, &[Stretch]),
    ) -> Result<Bytes, ApiError> {
        let join = |(&(pass, _), tally): (&(u32, usize), &Tally)| {
            Outline::join(&passes[pass as usize], tally).map_err(super::failure)
        };
        let mut outlines = self.tallies.iter().map(join).collect::<Result<Vec<_>, _>>()?;
        let mut summary = self.summary(spec, &passes[0], &outlines)?;
        summary.notes.extend(model_note(&passes[0], &summary, base));
        outlines.truncate(summary.variants.len());
        self.stretches.sort_by_key(|stretch| stretch.windows.start);
        let variant_steps = match outlines.len() {
            1 => None,
            _ => {
                let steps = |outline: &Outline| {
                    outline.step_durations(passes[0].plan().main_group()).collect()
                };
                let steps: Vec<Vec<Nanos>> = outlines.iter().map(steps).collect();
                Some(server.store.put(owner, record::encode(&steps)).await?)
            }
        };
        let (outline, stretches) = (outlines.swap_remove(0), self.stretches);
        let is_relative = stretches.iter().any(|own| matches!(own.totals, Sums::Relative(_)));
        let totals = |own: &Stretch| match own.totals {
            Sums::Own(blob) if is_relative => Some((own.windows.clone(), blob)),
            _ => None,
        };
        let recorded = recorded.iter().filter_map(totals).collect();
        let manifest = Manifest { outline, stretches, variant_steps, recorded };
        let manifest = server.store.put(owner, record::encode(&manifest)).await?;
        summary.elapsed_ns = Nanos(self.since.elapsed().as_nanos() as i64);
        Ok(record::encode(&Publication { model_version: MODEL_VERSION, summary, manifest }))
    }

    fn summary(
        &self,
        spec: &Spec,
        model: &Model,
        outlines: &[Outline],
    ) -> Result<RunSummary, ApiError> {
        let variants = spec.scenario.variants().map_err(failure)?;
        let figures = |at: usize| {
            let steps = outlines[at].step_durations(model.plan().main_group());
            (StepTimes::of(steps), outlines[at].total())
        };
        let count = variants.len();
        let summary = |(at, variant): (usize, Variant)| {
            let (step_times, total_ns) = figures(at);
            let range = || PredictionRange::of([at, at + count, at + 2 * count].map(figures));
            VariantSummary {
                seed: variant.scenario.seed.unwrap_or(0),
                value: variant.value,
                digest: outlines[at].digest().to_string(),
                total_ns,
                step_times,
                range: spec.has_range.then(range),
            }
        };
        let variants: Vec<_> = variants.into_iter().enumerate().map(summary).collect();
        let VariantSummary { digest, total_ns, step_times, range, .. } = variants[0].clone();
        let mut notes = model.notes().to_vec();
        if model.plan().stepping_groups().len() > 1 {
            let main = model.plan().group_in_words(0);
            notes.push(format!(
                "The job has several step groups. A run's step times are those of group 0, \
                 {main}, and `compare --group N` gives another's."
            ));
        }
        let widest = self.stretches.iter().map(|stretch| stretch.servers.len() as u32).max();
        let slowest =
            self.efforts.iter().max_by_key(|(_, effort)| effort.work_ns + effort.reading_ns);
        Ok(RunSummary {
            digest,
            total_ns,
            step_times,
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
            effort: self.efforts.values().copied().sum(),
            busiest_server: slowest.map(|(&server, &effort)| (server, effort)),
        })
    }
}

/// The parameters that model costs used, and how far they take the steps from the `recorded` ones.
/// The total would mislead, since start-up is often most of it.
fn model_note(model: &Model, run: &RunSummary, recorded: Option<&RunSummary>) -> Option<String> {
    let recorded = recorded.filter(|_| model.costs() == Costs::Model)?;
    let percent = |of: fn(&RunSummary) -> Nanos| {
        (of(run) - of(recorded)).0 as f64 * 100. / of(recorded).0.max(1) as f64
    };
    let difference = match model.plan().main_group().steps.is_empty() {
        true => format!(
            "The job has no steps, and its total differs from the recording by {:+.2}%",
            percent(|it| it.total_ns)
        ),
        false => format!(
            "The mean step differs from the recording by {:+.2}%, and the median by {:+.2}%",
            percent(|it| it.step_times.mean_ns),
            percent(|it| it.step_times.median_ns)
        ),
    };
    let path = *model.network().path(model.plan().nodes.len() > 1);
    Some(format!(
        "Model costs ignore the recorded length of every call, and use L={}ns, o={}ns, g={}ns, \
         G={}ns, S={}. {difference}; with no other change, that is the model's error.",
        path.latency_ns,
        path.overhead_ns,
        path.gap_ns,
        path.per_byte_fs as f64 / 1e6,
        path.eager_bytes,
    ))
}
