//! The table's entries.

use std::ops::RangeInclusive;

use ripplecast_tile::{Phase, WindowId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::column::{Amount, Column};

/// A rank's time lies above its peers' all through the steps. Cells with a delay or a lull are in no sum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Level {
    pub rank: RankId,
    pub column: Column,
    pub spent: Amount,
    /// The peers' medians in the same steps.
    pub reference: Amount,
    /// The difference, less what more pieces explain.
    pub excess_ns: i64,
    /// The steps that lie clearly below the level, ascending, as delays of no excess. A stall of all ranks
    /// is one: in the sums it would hide a slow rank.
    pub(super) lulls: Vec<Delay>,
}

impl Level {
    pub fn lulls(&self) -> &[Delay] {
        &self.lulls
    }
}

/// A rank's time lies above its level, in one phase or evenly through a stretch of steps.
///
/// For a rank without steps it is the long pieces alone, against as many ordinary ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    pub rank: RankId,
    pub column: Column,
    pub phases: RangeInclusive<Phase>,
    pub spent: Amount,
    /// The peers' medians in the same steps.
    pub reference: Amount,
    /// The difference, less what the rank's level and more pieces explain.
    pub excess_ns: i64,
    /// Its longest piece, and where that is.
    pub longest_ns: i64,
    pub phase: Phase,
    pub window: WindowId,
    /// The long pieces that hold the excess. Without any, all pieces hold their share of it.
    pub(super) trim: Option<Trim>,
    /// What the rank's level explains.
    pub(super) level_ns: i64,
    /// One for each step of a stretch. Empty for a single phase.
    pub(super) cells: Box<[StretchCell]>,
}

/// One step's part of the like-named sums of a [`Delay`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StretchCell {
    pub spent: Amount,
    pub excess_ns: i64,
    pub level_ns: i64,
}

/// Pieces over one length are cut to another. They are pieces as a replay meets them, in which the end
/// of a window divides one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Trim {
    pub over_ns: i64,
    pub to_ns: i64,
    /// The pieces that are cut.
    pub long: Amount,
}

impl Trim {
    pub fn cut_ns(self) -> i64 {
        self.long.ns - self.to_ns * self.long.pieces as i64
    }
}

impl Delay {
    pub fn steps(&self) -> u32 {
        self.phases.end().0 - self.phases.start().0 + 1
    }

    /// Its mean excess in a phase.
    pub fn step_ns(&self) -> i64 {
        self.excess_ns / i64::from(self.steps())
    }

    /// Its excess in each of its phases.
    pub fn excesses_ns(&self) -> impl Iterator<Item = i64> {
        let cells = self.cells.iter().map(|cell| cell.excess_ns);
        cells.chain(self.cells.is_empty().then_some(self.excess_ns))
    }

    /// The part of its excess that lies in one of its pieces.
    pub fn excess_in(&self, piece_ns: i64) -> i64 {
        let cut_ns = self.trim.map_or(0, Trim::cut_ns);
        let left_ns =
            self.trim.filter(|trim| piece_ns > trim.over_ns).map_or(piece_ns, |trim| trim.to_ns);
        let share =
            (self.excess_ns - cut_ns).max(0) as f64 / (self.spent.ns - cut_ns).max(1) as f64;
        piece_ns - left_ns + (left_ns as f64 * share) as i64
    }

    /// Whether all its pieces are long alike, and not just a few.
    pub fn is_even(&self) -> bool {
        self.trim.is_none()
    }
}

/// The median of some peers lies above its usual value in one step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowdown {
    /// An index into the table's groups of peers.
    pub peers: u32,
    pub column: Column,
    pub phase: Phase,
    /// How many of them were in the region.
    pub ranks: u32,
    pub median: Amount,
    pub usual: Amount,
    /// A step that has the usual value, unless that is no time at all.
    pub usual_phase: Phase,
    /// The difference, less what more pieces explain.
    pub excess_ns: i64,
    /// For compute: whether that of other ranks rose by half as much since `usual_phase`, though it may not
    /// stand out.
    pub has_company: bool,
}

/// All of one rank's compute that has peers and no delay, against what it should take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    pub spent_ns: i64,
    pub expected_ns: i64,
    /// By how much the scatter of the steps could move that.
    pub error_ns: i64,
}

impl Pace {
    pub(super) fn error(self) -> f64 {
        self.error_ns as f64 / self.expected_ns.max(1) as f64
    }

    /// `None` if it has no such compute.
    pub fn ratio(self) -> Option<f64> {
        (self.expected_ns > 0).then(|| self.spent_ns as f64 / self.expected_ns as f64)
    }
}

/// One rank's time in one column, without start-up and shut-down. For a rank without steps it is all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InSteps {
    pub amount: Amount,
    /// The standard deviation of that sum, from how the cells without a delay scatter around their peers'.
    pub error_ns: i64,
}

/// With all entries mended, no rank's compute in a region and step lies above its peers' median by more
/// than a share and a time together, unless it has more pieces. It is measured on every cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bound {
    pub share: f64,
    pub least_ns: i64,
}
