//! Timetables, which let a run under repeating noise be simulated side by side although it has one clock.
//!
//! After a cut all ranks have the same time, so the time of a later cut is a function of that one
//! number, and repeats with the noise. Each *interval*, from a window that follows a cut to the next
//! such window, works that function out by itself. One pass in lanes finds its [`ceilings`], and a
//! [`search`] back along the highest of them finds its [`deadlines`]. Looking the intervals up in turn
//! then gives the start of each.

mod ceilings;
mod deadlines;
mod dials;
mod kernel;
mod legs;
mod marks;
mod pairs;
mod search;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_tile::{Part, ShardId, WindowId};

use self::ceilings::{Ceilings, Terms};
use self::deadlines::{Piece, in_turn};
use self::search::Budget;
pub use self::table::Timetable;
use super::dense::Turn;
use super::{
    Checkpoint, Frame, Output, Partition, Poll, RARITY, Read, SimError, Task, Unpacker, Workspace,
};
use crate::Model;
use crate::noise::Pattern;

/// An interval's tiles stay open until its end. It may have those of so many windows, or so many events.
pub const OPEN_WINDOWS: usize = 3;
const OPEN_EVENTS: u64 = 1_000_000;
/// However many cores wait for it, an interval's search takes at most about 20 times as long as the engine,
/// and as much memory.
const EFFORT_AN_EVENT: u64 = 6;
const BYTES_AN_EVENT: u64 = 12;
/// One core sweeps so many events in the time of a unit of effort. Searches may get ahead of that by a few intervals' share.
const SWEPT_EVENTS: u64 = 24;
const CREDIT_INTERVALS: i64 = 2;
/// More would take longer to send and to look up than they save.
const MOST_PIECES: usize = 1 << 13;
/// Ceilings charge each of a path's legs a detour. With more levels between two cuts, no search of a large interval gets under them.
const MOST_LEVELS: usize = 32;

/// What one task leaves to the next.
#[derive(Debug, Default)]
pub(super) struct Scratch {
    ceilings: Ceilings,
    search: search::Memory,
}

impl Timetable {
    /// Whether each variant has one source of noise, which repeats, and prices that need no clocks.
    pub fn suits(model: &Model) -> bool {
        Unpacker::suits(model)
            && model.variants.iter().all(|own| Pattern::only_cycle(&own.patterns).is_some())
    }

    /// Whether only the shards near the noise are read.
    pub fn is_local(model: &Model) -> bool {
        model.is_local() && model.variants.iter().all(|own| own.rules.len() == 1)
    }

    /// Whether an interval has few enough tiles to get one.
    pub fn fits(model: &Model, windows: &Range<u32>) -> bool {
        let shards = model.plan().shards.len();
        fits(model, windows, if Self::is_local(model) { shards / RARITY as usize } else { shards })
    }
}

fn events(model: &Model, windows: &Range<u32>) -> u64 {
    windows.clone().map(|at| model.plan().windows[at as usize].events).sum()
}

fn fits(model: &Model, windows: &Range<u32>, awake: usize) -> bool {
    windows.len() * awake <= OPEN_WINDOWS * model.plan().shards.len()
        || events(model, windows) <= OPEN_EVENTS
}

/// One partition with every shard, whose output is a timetable for each of some intervals. None of
/// them may end its segment. They lack every start from where a sweep would be faster than so many cores.
pub fn timetables(
    model: &Arc<Model>,
    windows: Range<u32>,
    cores: u32,
) -> Result<Box<dyn Partition>, SimError> {
    let is_bound = |window| {
        window < model.plan().windows.len() as u32
            && model.fresh_start(WindowId(window)).0 == window
    };
    if !Timetable::suits(model) || !is_bound(windows.start) || !is_bound(windows.end) {
        return Err(SimError::Inconsistent("these windows can have no timetable"));
    }
    let selected = match Timetable::is_local(model) {
        true => Vec::from_iter(model.selected_shards()),
        false => (0..model.plan().shards.len() as u32).map(ShardId).collect(),
    };
    Ok(Box::new(Tabulation {
        model: model.clone(),
        windows,
        awake: selected.clone(),
        selected,
        is_wide: false,
        cores,
        credit: None,
        tiles: BTreeMap::new(),
        workspace: Workspace::default(),
        timetables: Vec::new(),
    }))
}

struct Tabulation {
    model: Arc<Model>,
    /// Those that are left.
    windows: Range<u32>,
    /// The shards that never sleep, and all that the next interval is to be tried with. Both ascend.
    selected: Vec<ShardId>,
    awake: Vec<ShardId>,
    /// Whether a ceiling has outgrown lanes of 32 bits.
    is_wide: bool,
    cores: u32,
    /// The effort that its searches may yet take beyond their share.
    credit: Option<i64>,
    /// Those of the next interval that have been read.
    tiles: BTreeMap<(WindowId, ShardId), Bytes>,
    workspace: Workspace,
    timetables: Vec<Timetable>,
}

impl Tabulation {
    fn interval(&self) -> Range<u32> {
        self.windows.start..self.model.fresh_end(WindowId(self.windows.start)).0
    }

    fn may_search(&self, windows: &Range<u32>) -> bool {
        self.credit.is_none_or(|own| own > 0) && fits(&self.model, windows, self.awake.len())
    }

    /// What it lacks of the first window of which it lacks anything.
    fn unread(&self) -> Option<Vec<Read>> {
        let (model, windows) = (&self.model, self.interval());
        let is_read = model.touches(windows.clone()) && self.may_search(&windows);
        windows.filter(|_| is_read).map(WindowId).find_map(|window| {
            let mut lacking =
                self.awake.iter().filter(|&&it| !self.tiles.contains_key(&(window, it))).peekable();
            lacking.peek()?;
            if self.awake.len() == model.plan().shards.len() {
                return Some(Task::new(model, window.0..window.0 + 1, 1).reads(model, window, 0));
            }
            Some(
                lacking
                    .map(|&it| Read {
                        window,
                        shards: it.0..it.0 + 1,
                        part: model.part(window, it).max(Part::Inputs),
                    })
                    .collect(),
            )
        })
    }

    /// `None` if the interval must be tried again, in wider lanes or with more shards.
    fn tabulate(&mut self, scratch: &mut Scratch) -> Result<Option<Timetable>, SimError> {
        let (model, windows) = (self.model.clone(), self.interval());
        let (plan, mut timetable) = (model.plan(), Timetable::new(windows.clone()));
        let mut reached = BTreeSet::from_iter(self.selected.iter().copied());
        for (variant, rules) in (0..).zip(&model.variants) {
            let cycle = Pattern::only_cycle(&rules.patterns).expect("the model suits");
            if !model.touches(windows.clone()) {
                let [start, end] =
                    [windows.start, windows.end].map(|at| plan.window_start(WindowId(at)));
                timetable
                    .push(cycle.period_ns, &[Piece::before(0..cycle.period_ns, (end - start).0)]);
                continue;
            } else if timetable.unknown == 1. || !self.may_search(&windows) {
                timetable.push(cycle.period_ns, &[]);
                continue;
            }
            let (shared_phase, turn) =
                (rules.shared_phase(plan), Turn { window: WindowId(0), variant });
            let mut terms = Terms {
                model: &model,
                turn,
                cycle,
                shared_phase,
                awake: &self.awake,
                is_wide: self.is_wide,
            };
            scratch.ceilings.clear(
                &mut self.workspace.spares,
                (BYTES_AN_EVENT * events(&model, &windows).max(OPEN_EVENTS)) as usize,
            );
            for window in windows.clone().map(WindowId) {
                let tiles =
                    Vec::from_iter(self.awake.iter().map(|&it| self.tiles[&(window, it)].clone()));
                terms.turn.window = window;
                if !scratch.ceilings.add(terms, &tiles, &mut self.workspace)? {
                    assert!(!std::mem::replace(&mut self.is_wide, true), "any time fits 64 bits");
                    return Ok(None);
                }
            }
            let events = events(&model, &windows);
            let is_deep = scratch.ceilings.levels > MOST_LEVELS * scratch.ceilings.sections.len();
            if is_deep && events > OPEN_EVENTS && shared_phase.is_none() {
                timetable.push(cycle.period_ns, &[]);
                continue;
            }
            reached.extend(&scratch.ceilings.reached);
            if reached.iter().any(|shard| self.awake.binary_search(shard).is_err()) {
                reached.extend(&self.awake);
                self.wake(reached);
                return Ok(None);
            }
            let share = (events.max(1) * u64::from(self.cores) / SWEPT_EVENTS) as i64;
            let (credit, events) =
                (self.credit.unwrap_or(CREDIT_INTERVALS * share) + share, events.max(OPEN_EVENTS));
            let effort = (EFFORT_AN_EVENT * events).min(credit as u64);
            let mut budget = Budget { effort, bytes: (BYTES_AN_EVENT * events) as usize };
            timetable.push(cycle.period_ns, &scratch.deadlines(terms, &mut budget)?);
            self.credit = Some(credit - (effort - budget.effort) as i64);
        }
        self.wake(reached);
        Ok(Some(timetable))
    }

    fn wake(&mut self, shards: BTreeSet<ShardId>) {
        let all = self.model.plan().shards.len();
        self.awake = shards.into_iter().collect();
        if self.awake.len() * RARITY as usize > all {
            self.selected = (0..all as u32).map(ShardId).collect();
            self.awake.clone_from(&self.selected);
        }
    }
}

impl Scratch {
    /// Those for the start of all the sections that have ceilings.
    fn deadlines(&mut self, terms: Terms<'_>, budget: &mut Budget) -> Result<Vec<Piece>, SimError> {
        let (sections, period_ns) =
            (std::mem::take(&mut self.ceilings.sections), terms.cycle.period_ns);
        let mut all = vec![Piece::before(0..period_ns, 0)];
        for section in &sections {
            let own =
                search::deadlines(terms, (&mut self.ceilings, section), &mut self.search, budget)?;
            all = in_turn(&all, &own, period_ns);
            if all.is_empty() || all.len() > MOST_PIECES {
                return Ok(Vec::new());
            }
        }
        Ok(all)
    }
}

impl Partition for Tabulation {
    fn handle_tiles(&mut self, tiles: Vec<Bytes>) -> Result<(), SimError> {
        let reads = self.unread().unwrap_or_default();
        let shards = Vec::from_iter(reads.iter().flat_map(|read| read.shards.clone().map(ShardId)));
        if shards.is_empty() || shards.len() != tiles.len() {
            return Err(SimError::Inconsistent("tiles came that were not asked for"));
        }
        let window = reads[0].window;
        let keys = shards.into_iter().map(|shard| (window, shard));
        self.tiles.extend(keys.zip(self.model.own_tiles(window, tiles)?));
        Ok(())
    }

    fn handle_frame(&mut self, _: Frame) -> Result<(), SimError> {
        Err(SimError::Inconsistent("a frame went astray"))
    }

    fn advance(&mut self) -> Result<Poll, SimError> {
        if self.windows.is_empty() {
            return Ok(Poll::Done);
        } else if let Some(reads) = self.unread() {
            return Ok(Poll::Needs(reads));
        }
        let mut scratch = self.workspace.timetables.take().unwrap_or_default();
        if let Some(timetable) = self.tabulate(&mut scratch)? {
            self.windows.start = timetable.windows.end;
            self.timetables.push(timetable);
            self.tiles.clear();
        }
        scratch.ceilings.clear(&mut self.workspace.spares, 0);
        self.workspace.timetables = Some(scratch);
        Ok(Poll::Worked)
    }

    fn poll_frames(&mut self, _: bool) -> Vec<(u32, Frame)> {
        Vec::new()
    }

    fn poll_checkpoint(&mut self) -> Option<(WindowId, Checkpoint)> {
        None
    }

    fn swap_workspace(&mut self, other: &mut Workspace) {
        std::mem::swap(&mut self.workspace, other);
    }

    fn finish(self: Box<Self>) -> Output {
        Output { timetables: self.timetables, ..Output::default() }
    }

    fn finish_without_totals(self: Box<Self>) -> Output {
        self.finish()
    }
}
