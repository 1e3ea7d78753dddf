//! A record of what one server and its machine spent their time on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ActivityRequest {
    /// The time between samples, from 1 to 10,000.
    pub every_ms: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    /// The time since the record began.
    pub age_ns: u64,
    /// The CPU time that a fixed piece of work took here, for comparing machines.
    pub probe_ns: u64,
    /// Empty in the reply that begins a record.
    pub samples: Vec<ActivitySample>,
}

/// Totals, of which only the growth has a meaning. What the system does not tell is 0.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ActivitySample {
    /// The time since the record began.
    pub at_ns: u64,
    /// The CPU time of the server's process.
    pub cpu_ns: u64,
    /// The part of it spent by the threads that move bytes and keep the catalogue.
    pub io_cpu_ns: u64,
    /// To other servers.
    pub sent_bytes: u64,
    /// The CPU time of all processes on its machine.
    pub machine_busy_ns: u64,
    /// The time in which the machine's cores idled for a disk.
    pub machine_disk_ns: u64,
    /// The time that a virtual machine's host took from its cores.
    pub machine_stolen_ns: u64,
    /// The kinds of calls between servers whose counts have changed since the sample before.
    pub calls: BTreeMap<String, CallActivity>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct CallActivity {
    /// How many the server is answering.
    pub answering: u32,
    /// How many it has answered.
    pub answered: u64,
    /// How many of its own wait for a reply.
    pub asking: u32,
    /// Of its own calls and their replies.
    pub bytes: u64,
}
