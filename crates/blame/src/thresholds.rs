//! Every figure that decides what an answer says, each with its reason.
//!
//! Limits on time and memory are beside the work that they bound, and answers name those they meet.

// The noise floor.

/// Work is over its expectation if it is so by this many of the job's own standard deviations. A
/// normal distribution leaves one step in 30,000 above that.
pub const DEVIATIONS: f32 = 4.;
/// One that only n steps of all ranks show counts for so many times more, over n, as it may be too low.
pub const FEW_ROWS: f32 = 16.;
/// And for so many times more among two or three ranks, whose middle one scatters as much as any.
pub const FEW_PEERS: f32 = 1.25;
/// A stretch of steps is over it by this many standard errors. It is the best of many that were tried.
pub const ERRORS: f32 = 6.;
/// If each of its steps stands out, stalls that come often must be less likely than this to fall
/// next to each other so.
pub const CHANCE: f32 = 0.05;
/// A rank is cleared without a close look if all its work stays within this share of each bar.
pub const SCREEN: f32 = 0.75;
/// An excess must also be this share of a usual step, since less would not be worth anybody's time.
pub const LEAST_STEP_SHARE: f32 = 0.01;
/// And this long, which any interrupt takes.
pub const LEAST_NS: f32 = 5_000.;
/// One piece of work stands out by itself, however its step varies, at so many times its usual
/// length. Caches and clock speeds alone can double it.
pub const SPIKE: f32 = 3.;
/// Compute of up to this length between two polls is a pause, as it is to the graph's build.
pub const PAUSE_NS: i64 = 2_000_000;
/// The graph's build seeks no partner for a shorter excess in a call, so it may well be a wait.
pub const UNTOLD_WAIT_NS: i64 = 50_000;
/// Fewer values than this have no middle that one fault could not move.
pub const FEWEST: usize = 3;
/// What is usual must be seen in one step of so many. A loss in more is a rank's own pace.
pub const USUAL_PARTS: usize = 8;
/// Steps that differ by less than this share are of one sort, whichever are the usual ones.
pub const USUAL_STEP_SHARE: f32 = 0.1;

// Peers.

/// Ranks have one role if this share of their work, and of their collectives, is alike. A rank at the
/// edge of the grid, or one that also writes the log, is still a peer.
pub const SAME_ROLE: f32 = 0.75;
/// Too few to be a role join those who have this share of their work, whatever else those do.
pub const SHARED_WORK: f32 = 0.95;
/// A rank is slow if it computes this share longer than its peers. Ranks with the same work on the
/// same hardware differ by about 1%.
pub const SLOW_SHARE: f32 = 0.02;
/// And if it stands out from their spread by this many standard deviations, which grows with their
/// number, or else is this share above the heaviest of them, or above their middle if they are within it.
pub const SLOW_DEVIATIONS: f32 = 4.;
pub const SLOW_GAP: f32 = 0.12;
/// The part of that spread which is only the scatter of the steps is known, and not estimated from a
/// few ranks. It counts for this share, which names a rank once in some hundred clean runs.
pub const KNOWN_ERROR: f32 = 0.8;
/// Work is a rank's own, and no slower copy of its peers', if they spend under this share of its
/// time there. No sick node is that slow.
pub const OWN_WORK_SHARE: f32 = 1. / 64.;
/// Calls are slow for a stretch if they take this share longer. Their own time is small, and varies
/// with who comes first.
pub const SLOW_CALLS_SHARE: f32 = 0.2;
/// All ranks' calls together show a slower network from this share on.
pub const SLOW_NETWORK_SHARE: f32 = 0.1;
/// Without steps, a piece overran at so many times the longest that is common for it, or less where
/// pieces scatter little.
pub const LONG_PIECE: f32 = 1.5;

// Labels.

/// Two losses are of one kind unless one is so many times the other.
pub const OTHER_KIND: f32 = 2.5;
/// Those of two ranks are alike if neither is so many times the other, in its size or in its steps.
/// One cause slows ranks by the same time or share, give or take their loads.
pub const ALIKE: f32 = 1.5;
/// Up to so many ranks may be that alike by chance, so theirs must be as close as this.
pub const FEW_RANKS: usize = 4;
pub const CLOSE: f32 = 1.15;
/// Ranks stall together, and not by chance, if they do in one of so many of their stalls of that size.
pub const TOGETHER_PARTS: usize = 3;
/// A bottleneck is mended to this share of the work with which it would just keep up. Without
/// headroom, the others would still wait whenever anything scatters.
pub const HEADROOM: f32 = 0.5;
/// A loss is the program's own uneven load if this share of the steps has one of its kind, and no
/// rank has it in more than about half of those.
pub const UNEVEN_STEPS: f32 = 0.8;
pub const UNEVEN_RANK: f32 = 0.55;
/// A finding names a region that holds this share of its excess.
pub const ONE_REGION: f32 = 0.8;
/// A node is to be avoided if this share of its ranks is slow.
pub const SICK_NODE: f64 = 0.75;

// What is worth a line.

/// A finding gains one part in so many of the run, and a run that loses less is healthy.
pub const LEAST_PARTS: i64 = 100;
/// The tracer needs less, since it is easily mended. So does a stall that gains half a usual step,
/// which shows in any plot of them, and a long one needs no share at all.
pub const SLIGHT_PARTS: i64 = 1_000;
pub const LONG_STALL_NS: i64 = 50_000_000;
/// A step's loss is always worth a word from this length on, or from a whole step if that is less.
/// It is about a scheduler's tick, below which every real machine has hiccups on every rank.
pub const NOTABLE_NS: i64 = 800_000;
/// Below that, it is if it is so many times what the middle rank loses at worst.
pub const HICCUPS: f32 = 3.;
/// An origin gives back one part in so many of what its step took too long. Less is a runner-up.
pub const ORIGIN_PARTS: i64 = 32;
