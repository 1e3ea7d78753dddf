//! Counters by which a trace's writer tells the graph what its events do not show.

pub const PROGRESS_THREAD: &str = "ranks whose MPI has a progress thread";
pub const NO_SHARED_MEMORY: &str = "ranks whose MPI does not use shared memory";
pub const OWN_REDUCES: &str = "large reduces with an operation of the program's own";
pub const REORDERED_WORLD: &str = "ranks whose world a tool reordered";
/// Such a rank is whole without any event.
pub const KEPT_RANKS: &str = "ranks that a tool kept for itself";
pub const OVERLAPPING_CALLS: &str = "not modelled: calls that overlapped on several threads";
/// In these two, a thread was in MPI while its rank's line shows none.
pub const BACKGROUND_CALLS: &str = "not modelled: waits of background threads";
/// Counts visits to regions that are past a limit on paths.
pub const MERGED_REGIONS: &str =
    "not modelled: visits to regions too deep or too many, taken for the region around them";
/// Counts visits to regions that may have lost what tells their names apart.
pub const CLIPPED_REGIONS: &str =
    "not modelled: visits to regions with long names, taken for one if their first 200 bytes agree";
pub const DROPPED_POLLS: &str = "empty polls of helper threads, left out";
/// What recording cost. The first two overlap, since a rank lends its core while it waits.
pub const TRACER_TIME: &str = "microseconds for which ranks waited for the recorder's agents";
pub const BORROWED_TIME: &str =
    "microseconds for which the recorder's agents ran on their ranks' cores";
pub const RECORDED_CALLS: &str = "calls that the recorder took";
/// `diagnose` looks for threads that share a core only if a trace has the first of these.
pub const SHORT_OF_CORES: &str = "ranks whose threads often waited for a core";
pub const UNCOUNTED_THREADS: &str = "ranks whose threads the kernel did not count";
pub const UNSAMPLED: &str = "ranks whose host allowed no samples of their code";
/// Their hosts are not known.
pub const NO_NODE: &str = "ranks with no node, put on node 0";
/// The user's word that all ranks read one clock, so that none is estimated.
pub const KEEP_CLOCKS: &str = "clocks said to agree";
/// The user's word that clocks may differ even where no call ends before its cause.
pub const REPAIR_CLOCKS: &str = "clocks said to differ";

/// Over this, MPICH reduces by a reduce-scatter, in which every member needs every other. For an
/// operation of the program's own, it keeps its tree.
pub const MPICH_SHORT_REDUCE_BYTES: u64 = 2048;
