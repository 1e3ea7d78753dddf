//! Counters by which the recorder tells the graph that MPI did not run as it does by default.

pub const PROGRESS_THREAD: &str = "ranks whose MPI has a progress thread";
pub const NO_SHARED_MEMORY: &str = "ranks whose MPI does not use shared memory";
pub const OWN_REDUCES: &str = "large reduces with an operation of the program's own";
pub const REORDERED_WORLD: &str = "ranks whose world a tool reordered";
/// Such a rank is whole without any event.
pub const KEPT_RANKS: &str = "ranks that a tool kept for itself";
pub const OVERLAPPING_CALLS: &str = "not modelled: calls that overlapped on several threads";

/// Over this, MPICH reduces by a reduce-scatter, in which every member needs every other. For an
/// operation of the program's own, it keeps its tree.
pub const MPICH_SHORT_REDUCE_BYTES: u64 = 2048;
