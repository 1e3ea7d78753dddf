//! Gets to any window's edit. Windows of one shape that begin with one state share theirs.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_tile::End;

use super::counts::Runs;
use super::editor::Editor;
use super::state::{State, hash};
use super::survey::{Steps, Survey};
use super::window::{Setting, Step};
use super::{Handling, Reshaper};
use crate::{ReadTiles, SimError};

/// A server mostly holds the windows after the one that it needs, and seldom those before.
const NEAR_WINDOWS: usize = 16;

pub(super) struct Stepper<'a> {
    pub reshaper: &'a Reshaper,
    pub editor: &'a Editor,
    /// As far as its counters, at least.
    pub survey: &'a Survey,
    pub read: ReadTiles<'a>,
}

impl Stepper<'_> {
    /// That of a window's edit with the edges of an `end`.
    fn key(&self, (window, state): (u32, u64), end: Option<End>, has_tiles: bool) -> u64 {
        let Self { reshaper, editor, survey, .. } = *self;
        let mut lasts = survey.last_windows.iter().flat_map(|runs| runs.values());
        let is_unique =
            window as usize + 1 == survey.shapes.len() || lasts.any(|&it| it == Some(window));
        let own = (
            survey.shapes[window as usize],
            is_unique.then_some(window),
            reshaper.next_base_by(window),
        );
        let (cut, edges) = (
            reshaper.recorded.windows[window as usize].cut,
            (end, survey.only_sure_edges(), survey.order_by, survey.counting.key()),
        );
        hash(&(
            reshaper.edits_key,
            edges,
            own,
            cut,
            reshaper.selected_phases(editor, window),
            state,
            has_tiles,
        ))
    }

    /// An end of the range takes the likeliest graph's edit, unless that found it to have other edges.
    fn known(&self, start: (u32, u64), has_tiles: bool) -> Option<Arc<Step>> {
        let peek = |end| self.reshaper.cache.steps.peek(&self.key(start, end, has_tiles));
        let end = self.editor.end;
        peek(end).or_else(|| {
            peek(None)
                .filter(|step| end.is_some_and(|it| !step.findings.has_other_edges[it as usize]))
        })
    }

    /// Reads a window of the same kind at or after `near`, if there is one.
    fn step(
        &self,
        (window, near): (u32, u32),
        before: &State,
        wants_tiles: bool,
    ) -> Result<Arc<Step>, SimError> {
        let Self { reshaper, editor, survey, read } = *self;
        // Where only links change, the tiles are nearly all of the work.
        let (start, wants_tiles) = ((window, before.hash), wants_tiles || editor.only_relinks());
        if let Some(step) = self.known(start, true).or_else(|| self.known(start, wants_tiles)) {
            return Ok(step);
        }
        let key_of = |window| self.key((window, before.hash), editor.end, wants_tiles);
        let key = key_of(window);
        reshaper.cache.steps.get(&key, || {
            let mut later = (near..survey.shapes.len() as u32).take(NEAR_WINDOWS);
            let window = later.find(|&it| key_of(it) == key).unwrap_or(window);
            let setting = Setting {
                plan: &reshaper.recorded,
                editor,
                window,
                base: reshaper.base(window),
                next_base_by: reshaper.next_base_by(window),
                last_windows: &survey.last_windows,
            };
            let tiles = reshaper.whole_window(window, reshaper.tiles_end(survey), read)?;
            let edit = || setting.step(before, &tiles, wants_tiles);
            let step = reshaper.handle((Handling::Edit, window), edit)?;
            let bytes = step.bytes();
            Ok((Arc::new(step), bytes))
        })
    }

    /// The state at a window's start, as far as at least `depth` windows before it tell. There is none
    /// behind a deadlock, where each window would add all its entries to the state.
    fn warmed_up(&self, window: u32, depth: u32) -> Result<Option<Arc<State>>, SimError> {
        let Survey { counters_of, counters, last_windows, .. } = self.survey;
        let earlier = (0..=window.saturating_sub(depth)).rev();
        let mut earlier = earlier.filter_map(|it| Some((it, counters_of[it as usize]?)));
        // Where no exchange is postponed, a cold start is mostly the true one.
        let owes_nothing = |&(_, at): &(u32, u32)| {
            counters[at as usize].iter().flat_map(Runs::values).all(|it| it.postponed == 0)
        };
        let between_groups = earlier
            .clone()
            .take_while(|it| it.0 + (NEAR_WINDOWS as u32) >= window)
            .find(owes_nothing);
        let (first, at) = between_groups.or_else(|| earlier.next()).expect("the first has them");
        let mut state = Arc::new(State::cold(
            (&self.reshaper.recorded, first),
            &counters[at as usize],
            last_windows,
        ));
        // A loop soon comes to the same edit again, and then needs its tiles.
        let kind = |at: usize| (self.survey.shapes[at], counters_of[at]);
        let near = window as usize..counters_of.len().min(window as usize + NEAR_WINDOWS);
        let recurs = |at: u32| {
            between_groups.is_some() && near.clone().any(|it| kind(it) == kind(at as usize))
        };
        for at in first..window {
            let step = self.step((at, window), &state, recurs(at))?;
            if step.findings.deadlock.is_some() {
                return Ok(None);
            }
            state = step.after.clone();
        }
        Ok(Some(state))
    }

    /// Edits some windows for a survey.
    pub fn through(&self, windows: Range<u32>, depth: u32) -> Result<Steps, SimError> {
        let mut all = Steps::default();
        let Some(mut state) = self.warmed_up(windows.start, depth)? else { return Ok(all) };
        for window in windows {
            let step = self.step((window, window), &state, true)?;
            all.windows.push((state.hash, step.outcome.clone()));
            all.most_edit_bytes = all.most_edit_bytes.max(step.bytes() as u64);
            all.findings.merge(step.findings.clone());
            state = step.after.clone();
            if all.findings.deadlock.is_some() {
                break;
            }
        }
        Ok(Steps { after: state.hash, ..all })
    }

    /// It needs a whole survey.
    pub fn at(&self, window: u32) -> Result<Arc<Step>, SimError> {
        let state_at = |window: u32| self.survey.windows[window as usize].0;
        let known = |at: u32| {
            let peek = |has_tiles| self.known((at, state_at(at)), has_tiles);
            peek(true).or_else(|| peek(false).filter(|_| at < window))
        };
        if let Some(step) = known(window) {
            return Ok(step);
        }
        let (mut state, mut depth) =
            (window.checked_sub(1).and_then(known).map(|it| it.after.clone()), 0);
        while state.as_ref().is_none_or(|own| own.hash != state_at(window)) {
            if depth > 2 * window + 1 {
                return Err(SimError::Inconsistent(
                    "a window was edited otherwise than in its survey",
                ));
            }
            (state, depth) = (self.warmed_up(window, depth)?, (2 * depth).max(1));
        }
        self.step((window, window), &state.expect("it has been found"), true)
    }
}
