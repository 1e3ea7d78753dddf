//! Runs one tile again by itself, from what it took in when its window was simulated.
//!
//! A tile's times follow from its first state and its inlets, so a [`Log`] keeps only those.

use bytes::Bytes;
use ripplecast_tile::program::LANES;
use ripplecast_tile::{Arrival, GraphPlan, Phase};
use ripplecast_trace::Nanos;

use super::accounts::Ledger;
use super::memory::{Workspace, either};
use super::state::{Checkpoint, ShardState, Wave};
use super::tile_run::{Setting, TileRun};
use crate::{PhaseOutline, SimError};

/// What a simulation leaves of one tile, on its segment's clock.
#[derive(Clone, Debug, Default)]
pub struct Log {
    tile: Bytes,
    pub(crate) began: ShardState,
    /// The slots before the joins that the tile does not fill itself.
    given: Vec<Arrival>,
    pub(crate) phases: Vec<(Phase, PhaseOutline)>,
}

/// A call with edges, or the wait for the cut that ends a window.
#[derive(Clone, Copy, Debug)]
pub struct Passage {
    pub track: u32,
    pub phase: Phase,
    /// On the segment's clock, as is the time at which its edges let it go on.
    pub start_ns: i64,
    pub ready_ns: i64,
    /// The slot that set that time, unless its own start did.
    pub(super) binding: u32,
    pub is_cut: bool,
}

/// Runs tiles one after another, and shows the last.
pub struct Alone {
    workspace: Workspace,
    ledger: Ledger,
    run: Option<TileRun>,
    base: Nanos,
}

impl Checkpoint {
    /// That of a segment that goes as it was recorded, from `start` on.
    pub(crate) fn recorded(start: Nanos) -> Self {
        Self::Waves(vec![Wave { offset: Nanos::ZERO - start, ..Wave::default() }])
    }
}

impl Log {
    pub(super) fn new(tile: Bytes, began: &ShardState) -> Self {
        Self { tile, began: began.for_detail(), ..Self::default() }
    }

    pub(super) fn close(&mut self, setting: Setting<'_>, run: &TileRun) {
        let wiring = &run.program.wiring;
        // A NIC moves the times that were posted.
        let first =
            if setting.model.books_nics() { wiring.carried } else { wiring.first_inlet_slot() };
        self.given = (first..wiring.first_join_slot()).map(|slot| run.memory.get(slot)).collect();
    }

    pub(crate) fn bytes(&self) -> usize {
        let ShardState { clocks, carried, .. } = &self.began;
        self.tile.len()
            + size_of_val(&**clocks)
            + size_of_val(&**carried)
            + size_of_val(&*self.given)
    }
}

impl Alone {
    pub fn new(plan: &std::sync::Arc<GraphPlan>) -> Self {
        let (workspace, run, base) = Default::default();
        Self { workspace, ledger: Ledger::new(plan), run, base }
    }

    /// `base` is when the tile's segment started.
    pub(crate) fn run(
        &mut self,
        setting: Setting<'_>,
        (log, base): (&Log, Nanos),
    ) -> Result<(), SimError> {
        let (Workspace { decoder, spares, .. }, mut passages) = (&mut self.workspace, Vec::new());
        if let Some(mut last) = self.run.take() {
            last.settle(setting.model, &mut self.ledger);
            passages = last.state.passages.unwrap_or_default();
            passages.clear();
            spares.keep(last.memory);
        }
        let mut run = TileRun::decode(setting, (decoder, &log.tile), (log.began.clone(), spares))?;
        let first = run.program.wiring.first_join_slot() - log.given.len() as u32;
        (first..).zip(&log.given).for_each(|(slot, &value)| run.memory.set(slot, value));
        (run.state.posts_end, run.state.passages) = (first, Some(passages));
        let (mut cursor, until) = (run.start, run.program.wiring.instructions.len() as u32);
        run.execute(setting, &mut self.ledger, &mut cursor, until);
        if !run.program.wiring.cuts.is_empty() {
            join_cuts(run.state.passages.get_or_insert_default(), run.program.wiring.tracks);
        }
        (self.run, self.base) = (Some(run), base);
        Ok(())
    }

    pub(crate) fn decoder(&mut self) -> &mut ripplecast_tile::Decoder {
        &mut self.workspace.decoder
    }

    fn tile(&self) -> &TileRun {
        self.run.as_ref().expect("a tile has been run")
    }

    /// When its segment started, on the run's clock.
    pub fn base(&self) -> Nanos {
        self.base
    }

    /// Each track's come in order, and all in the same order under any scenario.
    pub fn passages(&self) -> &[Passage] {
        self.tile().state.passages.as_deref().unwrap_or_default()
    }

    /// One of the program's slots, on the run's clock.
    pub(crate) fn slot(&self, slot: u32) -> Arrival {
        self.tile().memory.get(slot).later(self.base)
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

/// A call at a cut within the window waits for the cut, and then for its own edge. That becomes one.
fn join_cuts(passages: &mut Vec<Passage>, tracks: u32) {
    const JOINED: u32 = u32::MAX;
    let mut cuts = vec![None::<usize>; tracks as usize];
    for at in 0..passages.len() {
        let Passage { track, is_cut, .. } = passages[at];
        if let Some(cut) = std::mem::replace(&mut cuts[track as usize], is_cut.then_some(at)) {
            (passages[at].start_ns, passages[cut].track) = (passages[cut].start_ns, JOINED);
        }
    }
    passages.retain(|own| own.track != JOINED);
}
