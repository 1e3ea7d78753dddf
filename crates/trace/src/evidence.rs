//! What each fitted LogGPS parameter rests on, and the sentences that answers use to say so.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Collective, Nanos, words};

/// A fit that misses a quarter of its calls by more than this does not describe the trace.
const POOR_PERCENT: u32 = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub enum Parameter {
    #[serde(rename = "L")]
    Latency,
    #[serde(rename = "o")]
    Overhead,
    #[serde(rename = "G")]
    PerByte,
    #[serde(rename = "S")]
    EagerLimit,
    #[serde(rename = "crowding")]
    Crowding,
    /// How often a kind of collective crosses the network, on its largest communicator.
    #[serde(rename = "rounds")]
    Rounds,
}

/// One parameter of one path, checked against the trace that it came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Evidence {
    pub off_node: bool,
    pub parameter: Parameter,
    /// Nanoseconds for L and o, femtoseconds a byte for G and crowding, and bytes for S.
    pub value: u64,
    /// If not, the trace cannot tell, and the value is a default.
    pub fitted: bool,
    /// How many sampled calls bear on it.
    pub samples: u32,
    /// The model is within this of three in four of those calls. For S, the share that contradict
    /// it. Null if there are none.
    pub error_percent: Option<u32>,
    /// For `rounds`, the kind.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub collective: Option<Collective>,
    /// For S and `rounds`, the least and the greatest value that the trace allows, if that matters.
    #[serde(default)]
    pub doubt: Option<[u64; 2]>,
}

impl Evidence {
    pub fn place(&self) -> &'static str {
        if self.off_node { "between nodes" } else { "on a node" }
    }

    pub fn name(&self) -> String {
        match self.parameter {
            Parameter::Latency => "latency L".into(),
            Parameter::Overhead => "overhead o".into(),
            Parameter::PerByte => "time per byte G".into(),
            Parameter::EagerLimit => "eager limit S".into(),
            Parameter::Crowding => "crowding, a byte".into(),
            Parameter::Rounds => match self.collective {
                None | Some(Collective::Sync) => "other collectives".into(),
                Some(kind) => format!("{kind:?}").to_lowercase(),
            },
        }
    }

    pub fn value_in_words(&self) -> String {
        match self.parameter {
            Parameter::Latency | Parameter::Overhead => words::time(Nanos(self.value as i64)),
            Parameter::PerByte | Parameter::Crowding => {
                format!("{} ns", (self.value as f64 / 100.).round() / 1e4)
            }
            Parameter::EagerLimit => words::counted(self.value, "byte"),
            Parameter::Rounds => words::counted(self.value, "round"),
        }
    }

    pub fn is_default(&self) -> bool {
        !self.fitted
    }

    /// Whether transfers take other times than the model says, beyond what noise explains.
    pub fn is_poor(&self) -> bool {
        self.parameter == Parameter::PerByte && self.error_percent > Some(POOR_PERCENT)
    }

    /// A sentence on the defaults among these, if there are any.
    pub fn on_defaults(all: &[Self]) -> Option<String> {
        let defaults: Vec<_> = all.iter().filter(|one| one.is_default()).collect();
        let of_path = |same: &[&Self]| {
            let name = |one: &&Self| format!("{} = {}", one.name(), one.value_in_words());
            format!("{}, {}", same[0].place(), same.iter().map(name).collect::<Vec<_>>().join(", "))
        };
        let paths: Vec<_> =
            defaults.chunk_by(|a, b| a.off_node == b.off_node).map(of_path).collect();
        (!paths.is_empty()).then(|| {
            format!(
                "The trace cannot tell these costs, so the others were fitted around defaults: {}.",
                paths.join("; ")
            )
        })
    }

    /// A sentence on how far those in doubt can take a prediction, if any are.
    pub fn on_doubts(all: &[Self]) -> Option<String> {
        let doubt = |one: &Self| {
            let [least, most] = one.doubt?.map(words::count);
            let (name, taken) = (one.name(), one.value_in_words());
            Some(match one.parameter {
                Parameter::EagerLimit => format!(
                    "a message of over {least} and up to {most} bytes, once or 3 times (taken as \
                     once up to {taken})"
                ),
                _ => format!("{name}, {least} to {most} times (taken as {})", one.value),
            })
        };
        let doubts: Vec<_> = all.iter().filter(|one| one.off_node).filter_map(doubt).collect();
        (!doubts.is_empty()).then(|| {
            format!(
                "The trace cannot tell how often these cross the network, so what they add may be \
                 off in proportion: {}.",
                doubts.join("; ")
            )
        })
    }

    /// A sentence on the worst fit among these, if it is poor.
    pub fn on_poor_fit(all: &[Self]) -> Option<String> {
        let worst = all.iter().filter(|one| one.is_poor()).max_by_key(|one| one.error_percent)?;
        let cure = match all.iter().find(|one| one.parameter == Parameter::Crowding) {
            Some(crowding) if worst.off_node => format!(
                "Messages seem to compete: a call with several large ones usually takes {} more for \
                 each byte of them all. --network assumes that this time follows the bandwidth, \
                 and --costs model spreads it over all messages.",
                crowding.value_in_words()
            ),
            _ => "--network leaves that time out, but for the high end of its range; --slow-comm \
                  scales it."
                .into(),
        };
        Some(format!(
            "One bandwidth does not describe the transfers {}: the fit of {} a byte follows the \
             quicker ones, and misses a quarter of them by {}% or more. {cure}",
            worst.place(),
            worst.value_in_words(),
            worst.error_percent?,
        ))
    }
}
