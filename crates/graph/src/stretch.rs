//! The third pass: builds consecutive windows, without waiting for those before them.
//!
//! A window needs to know what is open when it begins. A stretch finds that out by first matching
//! a few earlier windows from nothing, which is right unless something stayed open for longer. So
//! each state has a hash, its [`Seam`], and a stretch counts only if it began from the seam that
//! the one before ended with. The tiles are then those of one pass through the whole trace.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_tile::{LinkCosts, Window};
use ripplecast_trace::ChunkHash;
use serde::{Deserialize, Serialize};

use crate::health::Tally;
use crate::slice::Slice;
use crate::window::{Frontier, Outcome, Trust};
use crate::{BuildError, Recipe};

/// The hash of what is open between two windows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seam(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StretchSpec {
    pub windows: Range<u32>,
    /// The first window of the warm-up. From window 0 on, nothing is guessed.
    pub warm_up_from: u32,
    /// The seams of an earlier try. On meeting one of them, the rest of that try holds.
    known: Vec<Seam>,
    is_retry: bool,
}

impl StretchSpec {
    /// With the shortest warm-up that usually suffices.
    pub fn new(recipe: &Recipe, windows: Range<u32>) -> Self {
        let after_cut =
            windows.start.checked_sub(1).is_some_and(|before| recipe.likely_cut(before));
        let length = if after_cut { 1 } else { recipe.warm_up_windows };
        Self {
            warm_up_from: windows.start.saturating_sub(length),
            windows,
            known: Vec::new(),
            is_retry: false,
        }
    }

    /// For another try after a wrong guess.
    #[must_use]
    pub fn with_longer_warm_up(&self, earlier: &StretchReport) -> Self {
        let length = (self.windows.start - self.warm_up_from).saturating_mul(6);
        Self {
            windows: self.windows.clone(),
            known: earlier.seams.clone(),
            is_retry: true,
            warm_up_from: self.windows.start.saturating_sub(length),
        }
    }

    pub fn is_first_try(&self) -> bool {
        !self.is_retry
    }

    /// As in [`Trust::WarmUp`], for a warm-up that begins after the first window.
    fn stale_ns(&self, recipe: &Recipe) -> i64 {
        let start_ns = |window: u32| recipe.boundaries[window as usize - 1].time_ns;
        let from = self.warm_up_from;
        match self.windows.start - from {
            1 => start_ns(from).midpoint(start_ns(from + 1)),
            length => start_ns(from + (length / 4).max(1)) + 1,
        }
    }

    /// The windows whose slices it takes, in order.
    fn input(&self) -> Range<u32> {
        self.warm_up_from..self.windows.end
    }
}

/// Which parts of its tiles a stretch makes. The ends of a range take real programs longer than all the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Making {
    #[default]
    All,
    /// All but [`Part::Ends`](ripplecast_tile::Part::Ends).
    Likeliest,
    /// That part alone.
    Ends,
}

/// One window's encoded tiles, by shard. They are the graph's if `seam` is the window's true one.
#[derive(Debug)]
pub struct WindowTiles {
    pub window: u32,
    pub seam: Seam,
    pub tiles: Vec<Bytes>,
    /// Of all the tiles. The graph keeps it, to check those that are made again.
    pub hash: ChunkHash,
}

impl WindowTiles {
    pub fn new(window: u32, seam: Seam, tiles: Vec<Bytes>) -> Self {
        let hashes: Vec<_> = tiles.par_iter().map(|tile| ChunkHash::of(tile).0).collect();
        Self { window, seam, tiles, hash: ChunkHash::of(hashes.as_flattened()) }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StretchReport {
    /// Before each window, and after the last. Empty if the guess was seen to be wrong.
    pub(crate) seams: Vec<Seam>,
    pub(crate) windows: Vec<(Window, Tally, ChunkHash)>,
    /// How many windows needed only their times.
    pub(crate) repeated: u32,
    /// How many windows of its warm-up needed no matching.
    #[serde(skip)]
    pub(crate) skimmed: u32,
    /// Whether it went on from the windows before, with no warm-up.
    went_on: bool,
}

impl StretchReport {
    /// Whether it went on, with no warm-up, from the state in which `before` ended.
    pub fn continues(&self, before: &Self) -> bool {
        self.went_on && self.seams.first().is_some_and(|seam| before.seams.last() == Some(seam))
    }

    /// Only so many of its windows.
    pub(crate) fn first(&self, windows: u32) -> Self {
        let (seams, windows) =
            (&self.seams[..=windows as usize], &self.windows[..windows as usize]);
        Self { seams: seams.to_vec(), windows: windows.to_vec(), ..Self::default() }
    }

    /// Adds a report that [continues](Self::continues) it.
    pub(crate) fn extend(&mut self, later: Self) {
        self.seams.extend(&later.seams[1..]);
        self.windows.extend(later.windows);
        self.repeated += later.repeated;
    }

    /// Takes a later try's windows in place of its own, as far as that try went.
    pub(crate) fn amend(&mut self, mut later: Self) {
        if !later.seams.is_empty() && later.seams.len() < self.seams.len() {
            later.seams.extend(self.seams.drain(later.seams.len()..));
            later.windows.extend(self.windows.drain(later.windows.len()..));
        }
        *self = later;
    }
}

pub struct Stretch {
    spec: StretchSpec,
    frontier: Frontier,
    next: Range<u32>,
    report: StretchReport,
}

impl Stretch {
    pub fn new(recipe: Arc<Recipe>, network: LinkCosts, making: Making, spec: StretchSpec) -> Self {
        let (next, report) = (spec.input(), StretchReport::default());
        Self { spec, frontier: Frontier::new(recipe, network, making), next, report }
    }

    /// The window whose slices [`Self::advance`] takes next, or `None` once it is over.
    pub fn next_window(&self) -> Option<u32> {
        self.next.clone().next()
    }

    /// The memory that it needs for now. That is between its recipe's two figures for a window.
    pub fn needed_bytes(&self) -> u64 {
        self.frontier.needed_bytes()
    }

    /// Takes the blocks that hold the next window, by group. A window of the warm-up gives no tiles.
    ///
    /// # Panics
    /// If the stretch is over.
    pub fn advance(&mut self, blocks: &[Bytes]) -> Result<Option<WindowTiles>, BuildError> {
        let window = self.next.next().expect("the stretch is not over");
        let kept = self.spec.windows.contains(&window);
        if window == self.spec.windows.start {
            self.report.seams.push(Seam(self.frontier.hash()));
        }
        let trust = match self.spec.warm_up_from {
            0 => Trust::Exact,
            _ if kept => Trust::Guess,
            _ => Trust::WarmUp { stale_ns: self.spec.stale_ns(&self.frontier.recipe) },
        };
        let slices = blocks.iter().map(|block| Slice::of(block, window));
        let slices = &slices.collect::<Result<Vec<_>, _>>()?;
        let may_skim = matches!(trust, Trust::WarmUp { .. }) && self.spec.is_first_try();
        if may_skim && self.frontier.skim(window, slices)? {
            self.report.skimmed += 1;
            return Ok(None);
        }
        match self.frontier.advance(window, slices, trust, kept)? {
            Outcome::WarmedUp => Ok(None),
            Outcome::WrongGuess => {
                (self.next, self.report) = Default::default();
                Ok(None)
            }
            Outcome::Built(tiles, about, tally) => {
                let seam = self.report.seams[self.report.windows.len()];
                self.report.seams.push(Seam(self.frontier.hash()));
                let made = WindowTiles::new(window, seam, tiles);
                self.report.windows.push((about, tally, made.hash));
                if self.spec.known.get(self.report.windows.len()) == self.report.seams.last() {
                    self.next = 0..0;
                }
                Ok(Some(made))
            }
        }
    }

    /// The report of a stretch that is over.
    pub fn finish(&mut self) -> StretchReport {
        let repeated = std::mem::take(&mut self.frontier.repeated);
        StretchReport { repeated, ..self.report.clone() }
    }

    /// Whether it has ended where `next` begins, and knows at least as much as that would.
    fn can_go_on(&self, next: &StretchSpec) -> bool {
        next.is_first_try()
            && self.spec.windows.end == next.windows.start
            && self.report.windows.len() == self.spec.windows.len()
            && (self.spec.warm_up_from == 0 || next.warm_up_from > 0)
    }

    /// Whether another stretch would gain by [taking its place](Self::take_on).
    pub fn has_useful_templates(&self) -> bool {
        self.frontier.has_useful_templates()
    }

    /// Takes on other windows, with its templates. If they follow its own, it needs no warm-up.
    pub fn take_on(&mut self, next: StretchSpec) {
        if !self.can_go_on(&next) {
            self.frontier.forget_state();
            (self.next, self.report, self.spec) = (next.input(), StretchReport::default(), next);
            return;
        }
        self.next = next.windows.clone();
        self.spec = StretchSpec { warm_up_from: self.spec.warm_up_from, ..next };
        self.report = StretchReport { went_on: true, ..StretchReport::default() };
    }
}
