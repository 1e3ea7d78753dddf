//! Simulates many windows of a published run again, side by side and without their detail.
//!
//! A [`Probe`] picks out what a question wants of them. It never changes a time.

use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rayon::prelude::*;
use ripplecast_tile::{Phase, RegionId, WindowId};
use ripplecast_trace::RankId;

use crate::{Costs, Model, Replayer, SimError, Task, Totals};

/// Fewer events do not pay for a task's start, and more would delay its being stopped.
const PIECE_EVENTS: Range<u64> = 250_000..40_000_000;
/// So many windows take no more memory than two in detail.
const MOST_PIECES_AT_ONCE: usize = 16;
const MOST_PIECES_BY_TIMESTAMP: usize = 3;

/// A call that began before the last of its causes did.
#[derive(Clone, Copy, Debug, Default)]
pub struct Wait {
    pub rank: RankId,
    pub phase: Phase,
    pub window: WindowId,
    pub start_ns: i64,
    /// When that cause began, on which rank, and after work in which region.
    pub until_ns: i64,
    pub cause: RankId,
    pub cause_region: RegionId,
    /// Whether it is all of a call whose partners the trace does not hold. It has no cause then.
    pub is_unlinked: bool,
}

impl Wait {
    pub(crate) fn shift(&mut self, by_ns: i64) {
        (self.start_ns, self.until_ns) = (self.start_ns + by_ns, self.until_ns + by_ns);
    }
}

pub(crate) type OnWait = Arc<dyn Fn(&[Wait]) + Send + Sync>;

#[derive(Clone)]
pub struct Probe {
    phases: RangeInclusive<Phase>,
    /// It gets times on their segment's clock.
    pub(crate) on_wait: Option<OnWait>,
    /// Whether that also gets the calls whose partners the trace does not hold.
    pub(crate) with_unlinked: bool,
}

impl fmt::Debug for Probe {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Probe").field("phases", &self.phases).finish_non_exhaustive()
    }
}

impl Probe {
    /// Totals count only what happens in these phases.
    pub fn of_phases(phases: RangeInclusive<Phase>) -> Self {
        Self { phases, on_wait: None, with_unlinked: false }
    }

    /// No waiting is counted.
    pub(crate) fn blind() -> Self {
        Self::of_phases(Phase(1)..=Phase(0))
    }

    pub(crate) fn of_segment_waits(on_wait: OnWait) -> Self {
        Self { on_wait: Some(on_wait), with_unlinked: true, ..Self::blind() }
    }

    /// Every wait of a run goes to `on_wait`, on the run's clock, and none into totals.
    pub fn of_waits(run: &Replayer, on_wait: impl Fn(Wait) + Send + Sync + 'static) -> Self {
        let start_ns = |segment: Range<u32>| {
            std::iter::repeat_n(
                run.outline().window_start(WindowId(segment.start)).0,
                segment.len(),
            )
        };
        let starts_ns = Vec::from_iter(run.model().segments().flat_map(start_ns));
        let probe = Self::of_segment_waits(Arc::new(move |waits| {
            for &(mut wait) in waits {
                wait.shift(starts_ns[wait.window.index()]);
                on_wait(wait);
            }
        }));
        Self { with_unlinked: false, ..probe }
    }

    pub(crate) fn counts(&self, phase: Phase) -> bool {
        self.phases.contains(&phase)
    }

    pub(crate) fn counts_any(&self) -> bool {
        !self.phases.is_empty()
    }
}

/// Some windows to simulate again.
#[derive(Clone, Debug)]
pub struct Rerun {
    pub windows: Range<u32>,
    pub probe: Option<Probe>,
    /// Whether their totals are to be taken off others.
    pub is_negated: bool,
}

impl Rerun {
    pub fn whole((windows, is_negated): (Range<u32>, bool)) -> Self {
        Self { windows, probe: None, is_negated }
    }

    pub fn probed(windows: Range<u32>, probe: Probe) -> Self {
        Self { windows, probe: Some(probe), is_negated: false }
    }
}

impl Replayer {
    /// Divides windows, about every so many events, where a cut or a checkpoint lets a piece begin.
    pub fn pieces(&self, windows: Range<u32>, events: u64) -> Vec<Range<u32>> {
        let (model, mut pieces, mut size) = (self.model(), Vec::<Range<u32>>::new(), 0);
        for window in windows.map(WindowId) {
            let may_begin =
                || model.fresh_start(window) == window || Task::is_checkpoint(model, window);
            match pieces.last_mut() {
                Some(last) if size < events || !may_begin() => last.end += 1,
                _ => {
                    pieces.push(window.0..window.0 + 1);
                    size = 0;
                }
            }
            size += model.plan().windows[window.index()].events;
        }
        pieces
    }

    /// Hands over totals that add up to those of the reruns, and stops at the first failure of `take`.
    pub fn rerun<E: From<SimError> + Send>(
        &self,
        reruns: &[Rerun],
        take: impl Fn(Totals) -> Result<(), E> + Sync,
    ) -> Result<(), E> {
        let events = |windows: Range<u32>| -> u64 {
            windows.map(|window| self.plan().windows[window as usize].events).sum()
        };
        self.measure_mends()?;
        let threads = rayon::current_num_threads();
        let most = threads.min(match self.model().costs() {
            Costs::Anchored => MOST_PIECES_AT_ONCE,
            Costs::Model => MOST_PIECES_BY_TIMESTAMP,
        });
        let all: u64 = reruns.iter().map(|rerun| events(rerun.windows.clone())).sum();
        let size = (all / (2 * most as u64)).clamp(PIECE_EVENTS.start, PIECE_EVENTS.end);
        let mut pieces = Vec::new();
        for rerun in reruns {
            let model = Arc::new(Model::clone(self.model()).probed(rerun.probe.clone()));
            let own = self.pieces(rerun.windows.clone(), size).into_iter();
            pieces.extend(own.map(|windows| (windows, model.clone(), rerun.is_negated)));
        }
        pieces.sort_by_cached_key(|(windows, ..)| std::cmp::Reverse(events(windows.clone())));
        let (workers, next) = (most.min(pieces.len()), AtomicUsize::new(0));
        let work = |_| {
            while let Some((windows, model, is_negated)) = pieces.get(next.fetch_add(1, Relaxed)) {
                let totals =
                    self.totals(model, windows.clone(), threads / workers).map_err(E::from);
                let taken =
                    totals.and_then(|own| take(if *is_negated { own.negated() } else { own }));
                taken.inspect_err(|_| next.store(pieces.len(), Relaxed))?;
            }
            Ok(())
        };
        (0..workers).into_par_iter().with_max_len(1).try_for_each(work)
    }
}
