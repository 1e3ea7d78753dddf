//! Chooses among the periods that ranks share.
//!
//! A step is the shortest period whose rounds are alike, and that is not plainly a piece of a
//! longer one around it.

use std::collections::BTreeMap;

use ripplecast_trace::Nanos;
use serde::{Deserialize, Serialize};

use super::marks::LONGEST_RUN;
use super::period::{RankPattern, Shape};

/// A mark that comes twice a step, with a tenth of the work on one side, just falls short.
const EVEN: u16 = 801;
/// Rounds of several parts that are so even are steps, and a collective after every few is a check.
const EXACT: u16 = 995;
/// What will do if no period is even.
const ROUGHLY_EVEN: u16 = 600;
const MUCH_LESS_EVEN: u16 = 30;
/// The time steps of real programs are steadier than this.
const STEADY: u16 = 900;
/// Most marks that recur by chance are less so.
const ROUGHLY_STEADY: u16 = 750;
const MUCH_LESS_STEADY: u16 = 80;
/// The time steps of real programs are at least this often like the one before.
const ALIKE: u16 = 750;
/// In hundredths: a steady loop, and any other, may fall to this share of the likeness that the
/// loop around it leaves room for. The rest is allowed for noise.
const LIKE_ENOUGH: (u64, u64) = (65, 80);
const EXPLAINED: u16 = 700;
/// Anything shorter is more likely a solver's iteration, or one exchange of many.
const SHORTEST: Nanos = Nanos(50_000);
/// A period with no collective is a piece of a step if one comes at least this often.
const PIECES: u64 = 8;
/// Up to this many unlike periods that take turns are the phases of one step.
const PHASES: u64 = 3;
/// Start-up may make the calls of a loop this often.
pub(super) const START_UP_PERIODS: u32 = 8;
const FEWEST_SOLVES: u32 = 8;
/// Output adds a few calls to a step. A step has at least so many times the marks of its iteration.
const RICHER: u16 = 3;
/// Up to this many solves in a row are the stages of one step.
const STAGES: u64 = 4;

impl Shape {
    /// Whether its rounds are alike both in their work and in their calls.
    pub fn is_regular(&self) -> bool {
        self.has_message && self.evenness >= EVEN && self.steadiness >= STEADY
    }

    /// Whether they hold unlike amounts of work.
    pub fn is_uneven(&self) -> bool {
        self.evenness < EVEN
    }

    /// Whether they are far from alike in either.
    pub fn is_irregular(&self) -> bool {
        self.evenness < ROUGHLY_EVEN && self.steadiness < ROUGHLY_STEADY
    }
}

/// One number of steps, and the ranks that can be cut into so many.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Level {
    pub ranks: usize,
    pub shape: Shape,
    /// Whether its rounds are alike, in their work or else in their calls.
    is_regular: bool,
    /// Its marks, with those that recur once more or once less.
    backing: u16,
}

impl Level {
    pub fn of(shapes: &[&Shape]) -> Self {
        fn median<T: Ord + Copy>(shapes: &[&Shape], of: impl Fn(&Shape) -> T) -> T {
            let mut values: Vec<T> = shapes.iter().map(|shape| of(shape)).collect();
            *values.select_nth_unstable(shapes.len() / 2).1
        }
        let shape = Shape {
            count: shapes[0].count,
            op: median(shapes, |it| it.op),
            length: median(shapes, |it| it.length),
            longest: median(shapes, |it| it.longest),
            calls: median(shapes, |it| it.calls),
            span: median(shapes, |it| it.span),
            evenness: median(shapes, |it| it.evenness),
            explained: median(shapes, |it| it.explained),
            steadiness: median(shapes, |it| it.steadiness),
            likeness: median(shapes, |it| it.likeness),
            has_parts: median(shapes, |it| it.has_parts),
            has_solve: median(shapes, |it| it.has_solve),
            marks: median(shapes, |it| it.marks),
            has_call: median(shapes, |it| it.has_call),
            has_message: median(shapes, |it| it.has_message),
            missed: median(shapes, |it| it.missed),
            has_collective: median(shapes, |it| it.has_collective),
            is_sums: median(shapes, |it| it.is_sums),
            gaps: median(shapes, |it| it.gaps),
        };
        Self {
            ranks: shapes.len(),
            shape,
            backing: shape.marks,
            is_regular: shape.evenness >= EVEN,
        }
    }

    /// The levels that many of these ranks share, from the shortest period to the longest.
    pub fn shared(patterns: &[&RankPattern]) -> Vec<Self> {
        let mut by_count = BTreeMap::<u32, Vec<&Shape>>::new();
        for period in patterns.iter().flat_map(|pattern| &pattern.periods) {
            by_count.entry(period.shape.count).or_default().push(&period.shape);
        }
        let most = by_count.values().map(Vec::len).max().unwrap_or(0);
        // Half of the ranks will do, as when the others serve them, but one of two will not.
        let least = most.div_ceil(2).max(most.min(2));
        let shared = by_count.values().rev().filter(|shapes| shapes.len() >= least);
        let mut levels: Vec<_> = shared.map(|shapes| Self::of(shapes)).collect();
        // Marks that miss the first round, or take in one of start-up, show the same loop.
        for at in 1..levels.len() {
            let [more, fewer] = [at - 1, at].map(|at| levels[at].shape);
            if more.count == fewer.count + 1 {
                levels[at - 1].backing += fewer.marks;
                levels[at].backing += more.marks;
            }
        }
        // Rounds that make the same calls may hold unlike work through noise, or as a solver
        // converges. That counts against them only if a loop around them accounts for it.
        let settled = |level: &Self| {
            let accounts = |outer: &Self| {
                outer.surrounds(level)
                    && outer.is_steady()
                    && outer.backing >= level.backing
                    && outer.shape.evenness > level.shape.evenness + MUCH_LESS_EVEN
            };
            let is_plain = level.is_steady() && level.is_well_marked();
            let is_regular = level.is_regular || is_plain && !levels.iter().any(accounts);
            Self { is_regular, ..*level }
        };
        levels.iter().map(settled).collect()
    }

    fn is_longer_than(&self, other: &Self) -> bool {
        let (own, other) = (&self.shape, &other.shape);
        // Ranks of two models may have unlike numbers of calls in the same step.
        2 * own.calls >= 3 * other.calls && 4 * u64::from(own.count) <= 3 * u64::from(other.count)
    }

    pub fn is_like(&self, other: &Self) -> bool {
        !self.is_longer_than(other) && !other.is_longer_than(self)
    }

    /// Whether it is a loop around `inner`. One in start-up, or in a part of the run, is not.
    fn surrounds(&self, inner: &Self) -> bool {
        self.is_longer_than(inner)
            && 2 * (self.shape.span + self.shape.calls / 100) >= inner.shape.span
    }

    fn is_steady(&self) -> bool {
        self.shape.steadiness >= STEADY
    }

    /// Whether about all the marks that take in some place of it recur with it.
    fn is_well_marked(&self) -> bool {
        4 * u64::from(self.backing) >= 3 * self.covering_marks()
    }

    /// How many of the longest marks take in any one place of a period.
    fn covering_marks(&self) -> u64 {
        LONGEST_RUN.min(self.shape.calls / 100)
    }

    /// Whether each round is like the one before, both in its calls and in its work.
    fn is_plain(&self) -> bool {
        self.is_steady() && self.shape.likeness >= ALIKE
    }

    /// Whether its rounds do unlike things, which add up to the like rounds of `plain`, the nearest
    /// such loop around it. Output would only make one round in each of those differ.
    fn is_medley_in(&self, plain: &Self) -> bool {
        let (own, other) = (&self.shape, &plain.shape);
        let times = (other.calls + own.calls / 2) / own.calls;
        let room = u64::from(other.likeness) * times.saturating_sub(2) / times;
        let share = if self.is_steady() { LIKE_ENOUGH.0 } else { LIKE_ENOUGH.1 };
        100 * u64::from(own.likeness) < share * room
            || !own.has_message && own.steadiness < ROUGHLY_STEADY && plain.backing > self.backing
    }

    fn is_piece_of(&self, longer: &Self) -> bool {
        let (own, other) = (&self.shape, &longer.shape);
        let times = (other.calls + own.calls / 2) / own.calls;
        let most_times = 100 * u64::from(other.gaps.1) / own.calls;
        // Output and checkpoints add calls to a step that is whole without them.
        let adds_calls = other.has_call || own.has_collective && own.gaps.0 != own.gaps.1;
        let is_whole = own.has_message && own.calls < 200 * u64::from(own.gaps.0);
        let is_phase = times <= PHASES
            && other.calls <= 115 * u64::from(other.gaps.0)
            && longer.ranks >= self.ranks
            && 2 * other.marks >= own.marks
            && !(adds_calls && is_whole);
        let lacks_collective = other.has_collective
            && !own.has_collective
            && times <= PIECES
            && most_times <= 2 * PIECES
            && !(own.has_parts && self.is_plain() && own.evenness >= EXACT);
        // Solves follow each other at some pace. Chance patterns in their lengths do not.
        let ends_solve = other.count >= FEWEST_SOLVES
            && other.steadiness >= ROUGHLY_STEADY
            && longer.is_well_marked();
        let varies = other.gaps.1 - other.gaps.0 >= own.gaps.0.max(other.gaps.0 / 10);
        let is_slight = 4 * u64::from(self.backing) < 3 * LONGEST_RUN
            || !self.is_steady()
            || longer.backing / RICHER >= self.backing;
        let is_stage = own.has_solve && times <= STAGES && longer.is_steady();
        let is_iteration =
            own.is_sums && ends_solve && (is_slight && (!other.has_call || varies) || is_stage);
        // A few calls that happen to recur within a step cut it into very unlike pieces.
        let is_ragged = own.calls >= 200 * u64::from(own.gaps.0)
            && 2 * u64::from(own.marks) < self.covering_marks();
        own.length < SHORTEST
            || own.explained < EXPLAINED
            || is_phase
            || lacks_collective
            || is_iteration
            || is_ragged && (ends_solve || other.has_message && longer.is_plain())
    }

    /// Whether its few rounds are too unlike to be steps, in a run that is made of two like halves.
    pub fn is_piece_of_two(&self) -> bool {
        u64::from(self.shape.count) <= 4 * PIECES
            && !(self.is_steady() && self.shape.evenness >= EVEN)
    }

    /// Whether this level is the same loop as `best`, with the steps that longer marks miss: the
    /// first, which have too little before them, and those near one that differs. A mark
    /// that also comes in start-up, or now and then twice in a step, does neither.
    fn completes(&self, best: &Self) -> bool {
        let (own, other) = (&self.shape, &best.shape);
        let earlier = (100 * own.span.saturating_sub(other.span) + other.calls / 2) / other.calls;
        let skipped = (other.gaps.1 - other.gaps.0 / 2) / other.gaps.0.max(1);
        let missed =
            if own.has_call || other.calls <= 100 * LONGEST_RUN { other.missed } else { 0 };
        // The first step often lacks a call or two, which leaves many marks on the others.
        let missed = missed.max((own.marks >= other.marks / 4).into());
        self.ranks == best.ranks
            && 4 * u64::from(own.gaps.0) >= 3 * u64::from(other.gaps.0)
            && earlier <= u64::from(missed) + 2 * u64::from(skipped)
            && (skipped > 0 || own.count - other.count <= missed.into())
    }
}

/// Nearly the same counts come from marks that also occur in start-up, or that some steps lack.
fn best_like(level: &Level, levels: &[Level]) -> Level {
    let mut alike = levels.iter().filter(|other| other.is_regular && other.is_like(level));
    let merit = |it: &&Level| (it.ranks, it.shape.marks, it.shape.has_call, it.shape.evenness);
    // A call that now and then comes twice in a step may have more marks than the step's own.
    let own_calls = alike.clone().filter(|other| other.shape.has_message);
    let least = own_calls
        .map(|other| other.shape.evenness.saturating_sub(MUCH_LESS_EVEN))
        .max()
        .unwrap_or(0);
    // So may the calls that some steps do without, but their rounds are plainly less steady.
    let skips_rounds = |it: &Level| {
        it.shape.steadiness + MUCH_LESS_STEADY < level.shape.steadiness
            && it.shape.count + 2 < level.shape.count
            && !it.shape.has_message
    };
    let fit = alike.clone().filter(|it| it.shape.evenness >= least && !skips_rounds(it));
    let best = fit.max_by_key(merit).unwrap_or(level);
    let whole = alike.find(|other| other.shape.count > best.shape.count && other.completes(best));
    // It is the same loop, so the marks of the one show the other too.
    let marked = |it: &Level| Shape { marks: it.shape.marks.max(best.shape.marks), ..it.shape };
    whole.map_or(*best, |it| Level {
        shape: marked(it),
        backing: it.backing.max(best.backing),
        ..*it
    })
}

/// The loops among `levels`, from the innermost to the outermost.
pub(super) fn loops(levels: &[Level]) -> Vec<Level> {
    let even = levels.iter().filter(|level| level.is_regular);
    let mut loops: Vec<_> = even.map(|level| best_like(level, levels)).collect();
    // Many marks show where a loop turns. A few that recur at some other pace do so by chance.
    loops.retain(|level| {
        let is_near = |other: &Level| {
            other.shape.count.abs_diff(level.shape.count) <= 2 + level.shape.count / 8
        };
        let alike = levels.iter().filter(|it| it.is_regular && it.is_like(level) && is_near(it));
        let is_same = |it: &Level| it.shape.count.abs_diff(level.shape.count) <= 1;
        level.shape.has_message
            || alike.clone().any(|it| it.shape.has_message && is_same(it))
            || 2 * alike.map(|it| u64::from(it.shape.marks)).sum::<u64>() >= level.covering_marks()
    });
    loops.sort_by_key(|level| std::cmp::Reverse(level.shape.count));
    loops.dedup();
    loops
}

/// The level that is most likely the program's step.
pub(super) fn pick(levels: &[Level]) -> Option<Level> {
    let loops = loops(levels);
    let is_piece = |level: &Level| {
        let around = || loops.iter().filter(|longer| longer.surrounds(level));
        around().any(|longer| level.is_piece_of(longer))
            || around().find(|it| it.is_plain()).is_some_and(|it| level.is_medley_in(it))
    };
    let roughly = || {
        let best = levels.iter().copied().filter(|level| level.shape.has_message);
        let best = best.max_by_key(|level| level.shape.evenness);
        best.filter(|level| level.shape.evenness >= ROUGHLY_EVEN)
    };
    loops
        .iter()
        .find(|level| !is_piece(level))
        .map(|level| best_like(level, &loops))
        .or_else(roughly)
}

/// The best marked loop around the one that was `taken`, or else within it.
pub(super) fn rival(taken: &Level, levels: &[Level]) -> Option<Level> {
    let others = loops(levels).into_iter().filter(|other| !other.is_like(taken));
    others.max_by_key(|other| (other.is_longer_than(taken), other.shape.marks))
}

/// The median, by count, of the levels that each rank would choose by itself.
pub(super) fn middle_choice(patterns: &[&RankPattern]) -> Option<Level> {
    let choose = |pattern| {
        let levels = Level::shared(&[pattern]);
        // With no other rank to agree with, take the mark that the fewest steps lack.
        let picked = pick(&levels)?;
        let least = picked.shape.evenness.min(EVEN);
        levels.into_iter().find(|level| level.is_like(&picked) && level.shape.evenness >= least)
    };
    let mut choices: Vec<_> = patterns.iter().copied().filter_map(choose).collect();
    choices.sort_by_key(|level| level.shape.count);
    choices.get(choices.len() / 2).copied()
}

/// The level that makes `count` steps with the fewest periods in each. A few periods more than that
/// takes are left to start-up.
pub(super) fn with_count(levels: &[Level], count: u32) -> Option<Level> {
    let fits = |level: &&Level| {
        let own = level.shape.count;
        own == count
            || (own > count
                && level.is_regular
                && own % count <= own.div_ceil(20).min(START_UP_PERIODS))
    };
    let merit = |level: &&Level| (level.shape.count / count, level.shape.count % count);
    levels.iter().filter(fits).min_by_key(merit).copied()
}
