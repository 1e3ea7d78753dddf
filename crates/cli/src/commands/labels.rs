//! The flags that label a new trace, and say what it ran on.

use std::path::PathBuf;

use clap::Args;
use ripplecast_api::{ApiError, Label, Provenance, Timestamp};
use ripplecast_trace::{StepLength, Topology};

use super::scenario::read_text;

#[derive(Clone, Debug, Args)]
pub struct LabelFlags {
    /// Give the trace a label, by which `traces --label` finds it. May be repeated
    #[arg(long = "label", value_name = "KEY=VALUE")]
    labels: Vec<Label>,
    #[command(flatten)]
    topology: TopologyFlag,
    #[command(flatten)]
    step_length: StepLengthFlag,
}

#[derive(Clone, Debug, Args)]
pub struct StepLengthFlag {
    /// The model time of one step, such as 1200s, for a throughput in simulated years a day
    #[arg(long, value_name = "TIME")]
    step_length: Option<StepLength>,
}

impl StepLengthFlag {
    pub fn text(&self) -> Option<String> {
        self.step_length.map(|length| length.to_string())
    }
}

#[derive(Clone, Debug, Args)]
pub struct TopologyFlag {
    /// The switches between the nodes, as in Slurm's topology.conf, for `run --network switch=NAME`
    #[arg(long, value_name = "FILE")]
    topology: Option<PathBuf>,
}

impl TopologyFlag {
    pub fn read(&self) -> Result<Option<String>, ApiError> {
        let read = |path: &PathBuf| {
            let text = read_text(path).map_err(|error| ApiError::invalid(format!("{error:#}")))?;
            let named = |cause| ApiError::invalid(format!("{}: {cause}", path.display()));
            Topology::read(&text).map(|_| text.clone()).map_err(named)
        };
        self.topology.as_ref().map(read).transpose()
    }
}

impl LabelFlags {
    pub fn provenance(&self, recorded_at: Option<Timestamp>) -> Result<Provenance, ApiError> {
        let length =
            self.step_length.text().map(|value| Label { key: StepLength::LABEL.into(), value });
        let given = Vec::from_iter(self.labels.iter().cloned().chain(length));
        let labels = given.iter().map(|it| (it.key.clone(), it.value.clone())).collect();
        if let Some(label) = given.iter().find(|label| !label.is_among(&labels)) {
            let cause = format!("the label {} is given two values", label.key);
            return Err(ApiError::invalid(cause).cure("give each key once"));
        }
        let provenance =
            Provenance { labels, recorded_at, topology: self.topology.read()?.map(Into::into) };
        provenance.check().map(|()| provenance)
    }
}
