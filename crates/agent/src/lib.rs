//! The process beside each recorded rank, and the spool that it writes.
//!
//! ```text
//! rank (crates/recorder) -> ring -> repeats -> calls -> timeline -> spool file -> upload
//! ```
//!
//! Every chunk goes to the spool before it goes to a cluster, so an outage costs disk and never
//! memory, and whatever was not acknowledged can be imported later.

#[cfg(test)]
mod between_groups;
mod blocked;
mod by_handle;
mod callbacks;
mod calls;
mod clock;
mod communicators;
mod cores;
mod events;
mod expendable;
mod handles;
mod headway;
mod inside;
mod launch;
mod libraries;
mod linkage;
mod listing;
mod loaded;
mod lost;
mod meetings;
mod perf;
#[cfg(test)]
mod planted;
mod posts;
mod process;
mod profiler;
mod quota;
#[cfg(test)]
mod races;
mod rank;
mod repeats;
#[cfg(test)]
mod reuse;
mod sampler;
mod settings;
mod setup;
pub mod signals;
mod sites;
mod source;
mod spans;
pub mod spool;
mod stacks;
mod suspension;
mod symbols;
mod tail_calls;
mod threads;
mod timeline;
mod upload;
mod watch;
mod whereabouts;
#[allow(dead_code, reason = "each side uses a part")]
#[path = "../../recorder/src/wire.rs"]
mod wire;
mod work;
mod workers;

pub use linkage::Linkage;
pub use process::run;
pub use upload::{Cursor, Tail};

/// Reads a process's `stat` in /proc.
pub mod process_stat {
    pub use crate::watch::{field, read};
}

/// Where in a spool the hosts of a job keep their clock comparisons.
pub const CLOCKS_FOLDER: &str = "ripplecast-clocks";

/// The PMPI library, or nothing on a platform that it does not support.
pub static LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libripplecast_recorder.so"));

/// The same with `path` for its soname. A linker that has loaded it then does not open that path.
pub fn library_in_place_of(path: &std::path::Path) -> Option<Vec<u8>> {
    let (room, path) = (env!("RECORDER_SONAME").as_bytes(), path.as_os_str().as_encoded_bytes());
    let at = LIBRARY.windows(room.len()).position(|bytes| bytes[0] == room[0] && bytes == room)?;
    let mut library = LIBRARY.to_vec();
    let (name, rest) = library[at..at + room.len()].split_at_mut_checked(path.len())?;
    name.copy_from_slice(path);
    rest.fill(0);
    Some(library)
}

/// The variables through which a job's launcher reaches the library and the agents.
pub mod variable {
    /// The program that the library starts as `PROGRAM record-agent`.
    pub const AGENT: &str = "RIPPLECAST_AGENT";
    pub const SPOOL: &str = "RIPPLECAST_SPOOL";
    /// Without that, where each launch [makes its own](crate::spool::slurm), and how many bytes that may hold.
    pub const SPOOL_ROOT: &str = "RIPPLECAST_SPOOL_ROOT";
    pub const SPOOL_LIMIT: &str = "RIPPLECAST_SPOOL_LIMIT";
    /// A file that stands for a job of which nothing has been recorded. An agent removes it.
    pub const UNRECORDED: &str = "RIPPLECAST_UNRECORDED";
    /// The library for hosts that have no copy of their own.
    pub const SHARED_LIBRARY: &str = "RIPPLECAST_SHARED_LIBRARY";
    /// The cluster of the job's own commands, and of `record`.
    pub const CLUSTER: [&str; 3] = ["RIPPLECAST_URL", "RIPPLECAST_TOKEN", "RIPPLECAST_CA"];
    /// The same for launches that a prolog records. Only agents read these.
    pub const PROLOGS_CLUSTER: [&str; 3] =
        ["RIPPLECAST_PROLOG_URL", "RIPPLECAST_PROLOG_TOKEN", "RIPPLECAST_PROLOG_CA"];
    /// The name under which agents upload, if `RIPPLECAST_URL` is set as well.
    pub const TRACE: &str = "RIPPLECAST_TRACE";
    /// What the uploaded trace's steps are: each visit to a region, or so many of a pattern.
    pub const STEP_REGION: &str = "RIPPLECAST_STEP_REGION";
    pub const STEP_COUNT: &str = "RIPPLECAST_STEP_COUNT";
    /// How long a slow cluster or file system has held the job's start up, in milliseconds.
    pub const HELD_MS: &str = "RIPPLECAST_HELD_MS";
    /// The Slurm job of which that is said.
    pub const HELD_JOB: &str = "RIPPLECAST_HELD_JOB";
    /// The name or address at which other hosts reach this one, if not its host name.
    pub const CLOCK_HOST: &str = "RIPPLECAST_CLOCK_HOST";
}
