//! What clients and every layer of a server share: the error type, and the ids and states of traces
//! and runs. It knows nothing of simulation.

mod error;
mod ids;
mod provenance;
mod states;
mod timestamp;

pub use error::{ApiError, ErrorKind, Refusal};
pub use ids::{MAX_NAME_BYTES, RunId, RunName, TraceId, check_trace_name};
pub use provenance::{Label, Labels, Provenance};
pub use states::{Progress, RunState, TraceState};
pub use timestamp::{Timestamp, parse_lifetime};
