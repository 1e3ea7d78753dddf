//! Gets to any window's edit. Windows of one shape that begin with one state share theirs.

use std::ops::Range;
use std::sync::Arc;

use super::Reshaper;
use super::editor::{Editor, Findings};
use super::state::{State, hash};
use super::survey::{Steps, Survey};
use super::window::{Setting, Step};
use crate::{ReadTiles, SimError};

/// Windows of so few events take little memory and have few shards, so several are edited side by side.
const SMALL_EVENTS: u64 = 1 << 18;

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
    fn key(&self, window: u32, state: u64, has_tiles: bool) -> u64 {
        let Self { reshaper, editor, survey, .. } = *self;
        let mut lasts = survey.last_windows.iter().flat_map(|runs| runs.values());
        let is_unique =
            window as usize + 1 == survey.shapes.len() || lasts.any(|&it| it == Some(window));
        let own = (
            survey.shapes[window as usize],
            is_unique.then_some(window),
            reshaper.next_base_by(window),
        );
        let cut = reshaper.recorded.windows[window as usize].cut;
        hash(&(
            reshaper.edits_key,
            own,
            cut,
            reshaper.selected_phases(editor, window),
            state,
            has_tiles,
        ))
    }

    /// Reads a window of the same kind at or after `near`, if there is one.
    fn step(
        &self,
        (window, near): (u32, u32),
        before: &State,
        wants_tiles: bool,
    ) -> Result<Arc<Step>, SimError> {
        let Self { reshaper, editor, survey, read } = *self;
        let steps = &reshaper.cache.steps;
        if let Some(step) = steps.peek(&self.key(window, before.hash, true)) {
            return Ok(step);
        }
        let key = self.key(window, before.hash, wants_tiles);
        steps.get(&key, || {
            let mut later = (near..survey.shapes.len() as u32).take(NEAR_WINDOWS);
            let window =
                later.find(|&it| self.key(it, before.hash, wants_tiles) == key).unwrap_or(window);
            let setting = Setting {
                plan: &reshaper.recorded,
                editor,
                window,
                base: reshaper.base(window),
                next_base_by: reshaper.next_base_by(window),
                last_windows: &survey.last_windows,
            };
            let tiles = reshaper.whole_window(window, reshaper.end, read)?;
            let edit = || setting.step(before, &tiles, wants_tiles);
            let step = match reshaper.recorded.windows[window as usize].weight() <= SMALL_EVENTS {
                true => reshaper.cache.on_pool(edit),
                false => reshaper.cache.by_itself(edit),
            }?;
            let bytes = step.after.bytes() + step.tiles.iter().map(|it| it.bytes()).sum::<usize>();
            Ok((Arc::new(step), bytes))
        })
    }

    /// The state at a window's start, as far as at least `depth` windows before it tell.
    fn warmed_up(&self, window: u32, depth: u32) -> Result<Arc<State>, SimError> {
        let Survey { counters_of, counters, last_windows, .. } = self.survey;
        let mut earlier = (0..=window.saturating_sub(depth)).rev();
        let (first, at) = earlier
            .find_map(|it| Some((it, counters_of[it as usize]?)))
            .expect("the first has them");
        let cold = Arc::new(State::cold(
            (&self.reshaper.recorded, first),
            &counters[at as usize],
            last_windows,
        ));
        (first..window)
            .try_fold(cold, |state, at| Ok(self.step((at, window), &state, false)?.after.clone()))
    }

    /// Edits some windows for a survey.
    pub fn through(&self, windows: Range<u32>, depth: u32) -> Result<Steps, SimError> {
        let mut state = self.warmed_up(windows.start, depth)?;
        let mut all = Steps { windows: Vec::new(), after: 0, findings: Findings::default() };
        for window in windows {
            let step = self.step((window, window), &state, true)?;
            all.windows.push((state.hash, step.outcome.clone()));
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
            let peek =
                |has_tiles| self.reshaper.cache.steps.peek(&self.key(at, state_at(at), has_tiles));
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
            (state, depth) = (Some(self.warmed_up(window, depth)?), (2 * depth).max(1));
        }
        self.step((window, window), &state.expect("it has been found"), true)
    }
}
