//! Runs one tile again by itself, from what it took in when its window was simulated.
//!
//! A tile's times follow from its first state and its inlets, so a [`Log`] keeps only those.

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use ripplecast_tile::program::LANES;
use ripplecast_tile::{Arrival, GraphPlan, Phase, Program, Wiring};
use ripplecast_trace::Nanos;

use super::accounts::Ledger;
use super::memory::{Spares, either};
use super::passages::{Noted, Passage, Passages};
use super::state::{Checkpoint, ShardState, Wave};
use super::tile_run::{Setting, TileRun};
use crate::{PhaseOutline, SimError};

/// What a simulation leaves of one tile, on its segment's clock.
#[derive(Clone, Debug, Default)]
pub struct Log {
    tile: Bytes,
    /// Once the tile has run.
    wiring: Option<Arc<Wiring>>,
    pub(crate) began: ShardState,
    /// The slots before the joins that the tile does not fill itself.
    given: Vec<Arrival>,
    pub(crate) phases: Vec<(Phase, PhaseOutline)>,
    /// Those in which any track ends.
    end_phases: Vec<Phase>,
    /// The last entry into the cut that ends the window, and each track's wait for it if they were watched.
    cut: Option<Arrival>,
    cut_waits: Passages,
}

/// A tile that takes in the same times in two runs, but for the cut that may end its window.
#[derive(Clone, Copy, Debug)]
pub struct Unreached<'a> {
    /// When its segment started, on the run's clock.
    pub base: Nanos,
    pub end_phases: &'a [Phase],
    /// In the first run, on the run's clock, and how much later that is than in the second.
    pub cut: Option<(Arrival, Nanos)>,
    /// In the first run, one for each track.
    pub cut_waits: &'a Passages,
}

/// Runs tiles one after another, and shows the last.
pub struct Alone {
    spares: Spares,
    ledger: Ledger,
    run: Option<TileRun>,
    base: Nanos,
}

impl Checkpoint {
    /// That of a segment that goes as it was recorded, from `start` on.
    pub fn recorded(start: Nanos, variants: usize) -> Self {
        Self::Waves(vec![Wave { offset: Nanos::ZERO - start, ..Wave::default() }; variants])
    }
}

impl Log {
    pub(super) fn new(tile: Bytes, began: &ShardState) -> Self {
        Self { tile, began: began.for_detail(), ..Self::default() }
    }

    /// Has a tile note its waits for the window's last cut. After an earlier one, no tile is unreached.
    pub(super) fn watch(run: &mut TileRun) {
        if run.program.wiring.cuts.is_empty() {
            run.state.passages = Some(Passages::default().begin(Noted::Cuts));
        }
    }

    pub(super) fn close(&mut self, setting: Setting<'_>, run: &mut TileRun) {
        self.cut_waits = run.state.passages.take().unwrap_or_default();
        self.cut_waits.close();
        let wiring = self.wiring.insert(run.program.wiring.clone());
        let ends_at_cut = setting.model.plan().windows[setting.window.index()].cut;
        self.cut = ends_at_cut.then(|| run.memory.get(wiring.carry[0]));
        let tracks = 0..wiring.tracks as usize;
        self.end_phases = tracks.filter_map(|track| run.end_phase(track)).dedup().collect();
        // A NIC moves the times that were posted.
        let first =
            if setting.model.books_nics() { wiring.carried } else { wiring.first_inlet_slot() };
        self.given = (first..wiring.first_join_slot()).map(|slot| run.memory.get(slot)).collect();
    }

    fn wiring(&self) -> &Arc<Wiring> {
        self.wiring.as_ref().expect("the tile has run")
    }

    /// Takes the tile, as far as any of its parts.
    pub(crate) fn recorded_program(&self, tile: &Bytes) -> Result<Program, SimError> {
        Ok(Program::rewired(tile, self.wiring())?)
    }

    /// Takes the same tile's log in a run whose segment also started at `base`.
    pub(crate) fn unreached<'a>(&'a self, other: &Self, base: Nanos) -> Option<Unreached<'a>> {
        let wiring = self.wiring();
        let cut_slot = self.cut.map(|_| wiring.carry[0]);
        let slots = wiring.first_join_slot() - self.given.len() as u32..;
        let mut given = slots.zip(self.given.iter().zip(&other.given));
        let is_alike = self.began.clocks == other.began.clocks
            && self.began.fractions == other.began.fractions
            && self.began.draws == other.began.draws
            && self.began.carried == other.began.carried
            && given.all(|(slot, (own, other))| own == other || Some(slot) == cut_slot);
        let is_watched = self.cut.is_none() || self.cut_waits.len() == wiring.tracks as usize;
        (is_alike && is_watched).then(|| Unreached {
            base,
            end_phases: &self.end_phases,
            cut: self
                .cut
                .zip(other.cut)
                .map(|(own, other)| (own.later(base), own.time - other.time)),
            cut_waits: &self.cut_waits,
        })
    }

    /// The least and the most by which all that the tile took in is later than in another log. `None` at a cut.
    pub(crate) fn lateness(&self, other: &Self) -> Option<[Nanos; 2]> {
        (self.cut.is_none() && self.began.fractions == other.began.fractions).then_some(())?;
        let [own, others] = [self, other].map(|log| {
            let arrivals = log.began.carried.iter().chain(&log.given);
            log.began.clocks.iter().copied().chain(arrivals.map(|arrival| arrival.time))
        });
        own.zip(others).map(|(own, other)| own - other).minmax().into_option().map(Into::into)
    }

    /// The last entry into the cut that ends its window.
    pub(crate) fn cut(&self) -> Option<Arrival> {
        self.cut
    }

    pub(crate) fn end_phases(&self) -> &[Phase] {
        &self.end_phases
    }

    /// What some logs take together. Many may share one wiring.
    pub(crate) fn bytes(all: &[Self]) -> usize {
        let own = all.iter().map(|log| {
            log.tile.len()
                + size_of_val(&*log.began.clocks)
                + size_of_val(&*log.began.carried)
                + size_of_val(&*log.began.draws)
                + size_of_val(&*log.given)
                + log.cut_waits.bytes()
        });
        let wirings = all.iter().map(Self::wiring).unique_by(|wiring| Arc::as_ptr(wiring));
        own.chain(wirings.map(|it| 2 * size_of_val(&*it.instructions) + it.edge_stream.len())).sum()
    }
}

impl TileRun {
    /// `None` if the track is empty.
    fn end_phase(&self, track: usize) -> Option<Phase> {
        let begun = either!(&self.memory, own => own.bundles[track / LANES].in_span);
        (begun >> (track % LANES) & 1 == 1).then(|| self.place(track).0)
    }
}

impl Alone {
    pub fn new(plan: &Arc<GraphPlan>) -> Self {
        let (spares, run, base) = Default::default();
        Self { spares, ledger: Ledger::probed(plan, None, false), run, base }
    }

    /// `base` is when the tile's segment started.
    pub(crate) fn run(
        &mut self,
        setting: Setting<'_>,
        (log, base): (&Log, Nanos),
        noted: Noted,
    ) -> Result<(), SimError> {
        let (spares, mut passages) = (&mut self.spares, Passages::default());
        if let Some(mut last) = self.run.take() {
            last.settle(setting.model, &mut self.ledger);
            passages = last.state.passages.unwrap_or_default();
            spares.keep(last.memory);
        }
        let program = log.recorded_program(&log.tile)?;
        let mut run = TileRun::of_tile(setting, (program, &log.tile), (log.began.clone(), spares))?;
        let first = run.program.wiring.first_join_slot() - log.given.len() as u32;
        run.memory.set_all(first, &log.given);
        (run.state.posts_end, run.state.passages) = (first, Some(passages.begin(noted)));
        let (mut cursor, until) = (run.start, run.program.wiring.instructions.len() as u32);
        run.execute(setting, &mut self.ledger, &mut cursor, until);
        run.state.passages.get_or_insert_default().close();
        (self.run, self.base) = (Some(run), base);
        Ok(())
    }

    fn tile(&self) -> &TileRun {
        self.run.as_ref().expect("a tile has been run")
    }

    /// When its segment started, on the run's clock.
    pub fn base(&self) -> Nanos {
        self.base
    }

    pub fn passages(&self) -> &Passages {
        self.tile().state.passages.as_ref().expect("it notes them")
    }

    /// One of the program's slots, on the run's clock.
    #[inline]
    pub(crate) fn slot(&self, slot: u32) -> Arrival {
        self.tile().memory.get(slot).later(self.base)
    }

    /// The same for many.
    pub(crate) fn slots(&self, slots: &[u32]) -> Vec<Arrival> {
        let mut all = self.tile().memory.get_all(slots);
        all.iter_mut().for_each(|arrival| arrival.time += self.base);
        all
    }

    /// What set a passage's end, on the run's clock, if its own start did not.
    pub fn binding(&self, passage: &Passage) -> Option<Arrival> {
        (passage.ready_ns > passage.start_ns).then(|| self.slot(passage.binding))
    }

    /// The values that it leaves to the next window, on the run's clock.
    pub fn carry(&self) -> impl Iterator<Item = Arrival> {
        self.tile().program.wiring.carry.iter().map(|&slot| self.slot(slot))
    }

    /// A track's time on the run's clock when the window ends, and its phase unless it is empty.
    pub fn end(&self, track: usize) -> (Nanos, Option<Phase>) {
        let run = self.tile();
        let begun = either!(&run.memory, own => own.bundles[track / LANES].in_span);
        let has_entries = begun >> (track % LANES) & 1 == 1;
        (self.base + run.clock(track), has_entries.then(|| run.place(track).0))
    }
}
