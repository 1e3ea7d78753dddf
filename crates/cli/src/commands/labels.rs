//! The flags that label a new trace.

use clap::Args;
use ripplecast_api::{ApiError, Label, Provenance, Timestamp};

#[derive(Clone, Debug, Args)]
pub struct LabelFlags {
    /// Give the trace a label, by which `traces --label` finds it. May be repeated
    #[arg(long = "label", value_name = "KEY=VALUE")]
    labels: Vec<Label>,
}

impl LabelFlags {
    pub fn provenance(&self, recorded_at: Option<Timestamp>) -> Result<Provenance, ApiError> {
        let labels = self.labels.iter().map(|it| (it.key.clone(), it.value.clone())).collect();
        if let Some(label) = self.labels.iter().find(|label| !label.is_among(&labels)) {
            let cause = format!("the label {} is given two values", label.key);
            return Err(ApiError::invalid(cause).cure("give each key once"));
        }
        let provenance = Provenance { labels, recorded_at };
        provenance.check().map(|()| provenance)
    }
}
