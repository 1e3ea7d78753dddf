//! The figures that decide what is an entry of the table, each with its reason.

/// A cell stands out at so many of its column's standard deviations. A normal distribution leaves one
/// cell in 30,000 above that.
pub const DEVIATIONS: f64 = 4.;
/// A stretch of steps stands out at so many standard errors. It is the best of many that were tried.
pub const ERRORS: f64 = 6.;
/// Ranks with the same work on the same hardware differ by about half of this share.
pub const LEAST_SHARE: f64 = 0.02;
/// The same for calls, whose own time is small and varies with who comes first.
pub const LEAST_CALLS_SHARE: f64 = 0.2;
/// The median rank's calls vary less.
pub const LEAST_CALLS_RISE: f64 = 0.05;
/// In one rank's series, frequent stalls could pass for scatter, so no more than this share counts as a
/// standard deviation.
pub const MOST_SCATTER: f64 = 0.0625;
/// The same for the median rank of three or more.
pub const WIDEST_SCATTER: f64 = 0.25;
/// What a rank loses in a step counts from one part in so many of a usual step's work.
pub const STEP_PARTS: i64 = 100;
/// And from this length, which any interrupt takes.
pub const LEAST_NS: i64 = 5_000;
/// Outside the steps it counts from one part in so many of the run.
pub const RUN_PARTS: i64 = 1_000;
/// One piece stands out by itself at so many times the peers' longest. Caches alone can double it.
pub const SPIKE: f64 = 3.;
/// Without steps there is no sum to go by, and a piece stands out at so many times that.
pub const LONG_PIECE: f64 = 1.5;
/// Compute of up to this length between two polls may be only a pause, as it is to the graph's build.
pub const PAUSE_NS: i64 = 2_000_000;
/// Fewer values than this have no middle that one fault could not move.
pub const FEWEST: usize = 3;
/// The usual level is the lowest that is kept for one step in so many, or else for so many steps if
/// those are [`SPIKE`] times as fast.
pub const USUAL_PARTS: usize = 8;
/// Eight steps are also enough if the job opens with them. A job has recovered if it ends so many times as
/// fast. A machine's pace wanders by less.
pub const RECOVERY: f64 = 1.5;
/// It must keep that pace for one step in so many. Fewer are only light last steps.
pub const RECOVERY_PARTS: usize = 32;
/// Ranks are peers if this share of their work, and of their collectives, is alike. A rank at the edge
/// of the grid, or one that also writes the log, is still a peer.
pub const SAME_WORK: f64 = 0.75;
/// Steps at a fixed period are the program's rhythm if this share of them is heavy.
pub const RHYTHM_SHARE: f64 = 0.8;
/// A region that runs in too few steps to have a usual length is a loss if it takes as long as so many
/// whole steps: on a few ranks, and on most.
pub const RARE_STEPS: [i64; 2] = [1, 4];
/// The standard error of a rank's pace counts for this share, which names a rank in one clean run of some hundreds.
pub const KNOWN_ERROR: f64 = 0.8;
/// A rank this share above the next one stands out, however widely the loads below it spread.
pub const WIDE_GAP: f64 = 0.12;
