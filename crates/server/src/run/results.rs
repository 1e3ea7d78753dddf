//! Gathers the stretches of a run, and makes the durable result that its commit publishes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use ripplecast_api::{ApiError, Effort, PredictionRange, RunSummary, StepTimes, VariantSummary};
use ripplecast_sim::{Costs, MODEL_VERSION, Model, Outline, Tally, Traffic, Variant};
use ripplecast_store::Owner;
use ripplecast_trace::{Nanos, ServerId};
use serde::{Deserialize, Serialize};

use super::messages::Report;
use super::record::{self, Finished, Manifest, Publication, Stretch};
use super::{Spec, failure};
use crate::Server;

/// Of some tasks. Results merge in any order.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Results {
    /// In the order in which they came, those of earlier attempts first.
    pub finished: Vec<Finished>,
    /// Those of `finished`.
    pub events: u64,
    traffic: Traffic,
    efforts: BTreeMap<ServerId, Effort>,
    simulated_events: u64,
}

impl Results {
    /// Those of stretches that this attempt need not simulate.
    pub fn known(finished: Vec<Finished>, events: u64) -> Self {
        Self { finished, events, ..Self::default() }
    }

    pub fn add(&mut self, report: Report, events: u64) {
        let Report { stretch, tallies, traffic, efforts, spared_events } = report;
        let (finished, efforts) = (vec![(stretch, tallies)], efforts.into_iter().collect());
        self.merge(Self {
            finished,
            events,
            traffic,
            efforts,
            simulated_events: events - spared_events,
        });
    }

    pub fn merge(&mut self, other: Self) {
        self.finished.extend(other.finished);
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
        super::relay::check_batons(self.stretches())?;
        let mut tallies = BTreeMap::<(u32, usize), Tally>::new();
        for (stretch, own) in &self.finished {
            for (variant, tally) in own.iter().enumerate() {
                tallies.entry((stretch.pass, variant)).or_default().merge(tally);
            }
        }
        let join = |(&(pass, _), tally): (&(u32, usize), &Tally)| {
            Outline::join(&passes[pass as usize], tally).map_err(super::failure)
        };
        let mut outlines = tallies.iter().map(join).collect::<Result<Vec<_>, _>>()?;
        let mut summary = self.summary(spec, &passes[0], &outlines)?;
        summary.notes.extend(model_note(&passes[0], &summary, base));
        let calibration = spec.calibration.iter().flat_map(|(_, own)| [own.in_words(), own.note()]);
        summary.notes.extend(calibration.flatten());
        summary.notes.extend(Tally::note(tallies.values()));
        outlines.truncate(summary.variants.len());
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
        let tally = match (owner, tallies.values().next()) {
            (Owner::Trace(_), Some(tally)) => {
                Some(server.store.put(owner, record::encode(tally)).await?)
            }
            _ => None,
        };
        let stretches = self.stretches().filter(|own| own.pass == 0).cloned().collect();
        let (outline, recorded) = (outlines.swap_remove(0), Vec::new());
        let manifest = Manifest { outline, stretches, variant_steps, tally, recorded };
        let manifest = server.store.put(owner, record::encode(&manifest)).await?;
        summary.elapsed_ns = Nanos(since.elapsed().as_nanos() as i64);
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
        let widest = self.stretches().map(|stretch| stretch.servers.len() as u32).max();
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
        "Model costs replace the recorded lengths of transfers with L={}ns, o={}ns, g={}ns, \
         G={}ns, S={}. {difference}; with no other change, that is the model's error.",
        path.latency_ns,
        path.overhead_ns,
        path.gap_ns,
        path.per_byte_fs as f64 / 1e6,
        path.eager_bytes,
    ))
}
