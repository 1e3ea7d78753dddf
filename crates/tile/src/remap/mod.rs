//! Tiles that take their times from other tiles, as those of a changed program do from the recording's.
//!
//! A [`Remap`] follows from structure alone, so it serves every window of one [shape](write_shape). It makes
//! a program from a program, and reads single events only where it divides pieces of work.

mod gather;
mod lengths;
mod picks;
mod places;
mod relink;

use std::hash::Hash;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_trace::Nanos;
use rustc_hash::FxHashSet;

use self::gather::Given;
use self::lengths::PackedSources;
pub use self::lengths::{Cost, Readings, Share, Source, Sources, Table, reading};
use self::picks::Picks;
pub use self::places::Places;
pub use self::relink::Relink;
use crate::codec::{CUT_SHORT, HEAD_BYTES};
use crate::packed::{Pack, take_all};
use crate::program::Code;
use crate::schedule::schedule;
use crate::{
    Arrival, End, Lengths, Part, Phase, Program, Recorded, Tile, TileError, TileTemplate,
    TileTimes, Wiring,
};

const MISFIT: TileError = TileError::Damaged("it has another shape than was surveyed");

/// Makes one shard's tile from its source tiles.
#[derive(Debug)]
pub struct Remap {
    template: TileTemplate,
    slots: usize,
    sources: Arc<PackedSources>,
    backs: Vec<u32>,
    /// That of the source in its own window.
    wiring: Arc<Wiring>,
    picks: Arc<Picks>,
}

/// A tile of a new window. Its lengths are left out, but a gap that is a part must not be empty.
#[derive(Debug)]
pub struct Draft {
    pub tile: Tile,
    /// Only the ranks and regions count.
    pub slots: Vec<Arrival>,
    pub sources: Sources,
    pub places: Places,
}

fn shared<T: Eq + Hash>(value: T, known: &Mutex<FxHashSet<Arc<T>>>) -> Arc<T> {
    let mut known = known.lock().unwrap_or_else(PoisonError::into_inner);
    known.get(&value).cloned().unwrap_or_else(|| {
        let value = Arc::new(value);
        known.insert(value.clone());
        value
    })
}

impl Remap {
    /// Schedules a window, given by shard, on rayon's current pool.
    pub fn of_window(drafts: Vec<Draft>, ends_at_cut: bool) -> Result<Vec<Self>, TileError> {
        let apart = |Draft { tile, slots, sources, places }| {
            (
                (tile, Recorded::default()),
                (Recorded { began: Vec::new(), slots }, (sources, places)),
            )
        };
        let (tiles, (recorded, rest)): (Vec<_>, (Vec<_>, Vec<_>)) =
            drafts.into_iter().map(apart).unzip();
        let (schedules, slots) = schedule(&tiles, ends_at_cut)?;
        let (filled, plans) = (slots.fill(&recorded), Mutex::default());
        let (known_sources, known_picks) = (Mutex::default(), Mutex::default());
        let each = tiles.into_par_iter().zip(schedules).zip(rest).enumerate();
        let remaps = each.map(|(shard, (((tile, _), schedule), (sources, places)))| {
            let own = (&filled.slots(shard)[..], slots.brings_join(shard));
            let template = TileTemplate::new(&tile, own, &schedule, ends_at_cut).kept(&plans);
            let backs = sources.backs();
            let picks =
                shared(Picks::of(&template.plan, (&sources, &backs), &places), &known_picks);
            let sources = shared(PackedSources::of(sources), &known_sources);
            let (slots, wiring) = (tile.slots() as usize, places.wiring);
            Self { template, slots, sources, backs, wiring, picks }
        });
        Ok(remaps.collect())
    }

    /// How many windows back its source tiles lie, ascending from 0.
    pub fn backs(&self) -> &[u32] {
        &self.backs
    }

    /// How much of its own window's source tile its program needs.
    pub fn part_for_program(&self) -> Part {
        if self.picks.rounded.is_empty() { Part::Program } else { Part::Detail }
    }

    fn phases(&self, base: Phase) -> Vec<i64> {
        self.sources.phases.iter().map(|&phase| i64::from(base.0) + i64::from(phase)).collect()
    }

    fn inputs(&self, start: Nanos) -> (Vec<Nanos>, Vec<Arrival>) {
        let arrival = Arrival { time: start, ..Arrival::default() };
        (vec![start; self.wiring.tracks as usize], vec![arrival; self.slots])
    }

    /// The tile as far as its program, from a source for each of its [`backs`](Self::backs). The earlier ones are whole.
    /// With a `start`, it goes on to its inputs, which all get that time.
    pub fn program(
        &self,
        sources: &[Bytes],
        (base, end): (Phase, Option<End>),
        start: Option<Nanos>,
    ) -> Result<Bytes, TileError> {
        let program = Program::rewired(&sources[0], &self.wiring)?;
        let given = Given {
            sources,
            preamble: program.preamble(),
            phases: self.phases(base),
            earlier_events: &self.sources.earlier_events,
            links: self.template.plan.links,
            reading: reading(end),
        };
        let mut bytes = Vec::with_capacity(self.template.head.len() + 2 * program.times.len());
        bytes.extend_from_slice(&self.template.head);
        self.picks.write(given, &mut bytes)?;
        Part::Program.close(&mut bytes);
        if let Some((began, slots)) = start.map(|it| self.inputs(it)) {
            self.template.inputs.encode(&began, &slots, &mut bytes);
            Part::Inputs.close(&mut bytes);
        }
        Ok(bytes.into())
    }

    /// The whole tile, from a whole one for each of its [`backs`](Self::backs). All its inputs get the time `start`.
    pub fn tile(
        &self,
        sources: &[Bytes],
        own: (Phase, Option<End>),
        start: Nanos,
    ) -> Result<Bytes, TileError> {
        let tiles = sources.iter().map(Tile::decode).collect::<Result<Vec<_>, _>>()?;
        let lengths = Vec::from_iter(tiles.iter().map(Lengths::of));
        self.tile_with((&tiles[0], &lengths), own, start)
    }

    /// The same from the source in its own window, and any lengths for all its sources.
    pub fn tile_with(
        &self,
        (source, lengths): (&Tile, &[Lengths]),
        (base, end): (Phase, Option<End>),
        start: Nanos,
    ) -> Result<Bytes, TileError> {
        let Lengths { gap_ns, residual_ns, cost_ns } =
            self.sources.lengths((&self.backs, lengths), reading(end))?;
        let (began, slots) = self.inputs(start);
        let first_events = source.tracks.iter().zip(&self.sources.earlier_events);
        Ok(self.template.encode(TileTimes {
            lengths_ns: [&gap_ns, &residual_ns, &cost_ns],
            phases: &self.phases(base),
            first_events: &Vec::from_iter(
                first_events.map(|(it, earlier)| (it.first_event - earlier) as i64),
            ),
            began: &began,
            slots: &slots,
        }))
    }

    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        self.template.bytes()
            + self.sources.bytes() / Arc::strong_count(&self.sources)
            + self.picks.bytes() / Arc::strong_count(&self.picks)
            + size_of_val(&self.wiring.instructions[..])
            + 8 * self.picks.edge_base.len()
    }
}

/// Writes all of a whole tile but its times, with its phases counted from `base`.
pub fn write_shape(
    (tile, program): (&Bytes, &Program),
    base: Phase,
    out: &mut Vec<u8>,
) -> Result<(), TileError> {
    out.extend_from_slice(&tile[HEAD_BYTES..Part::Program.end(tile)? - program.times.len()]);
    for part in [Part::Inputs.own(tile)?, Part::Detail.own(tile)?] {
        let size = part.get(4..).and_then(<[u8]>::first_chunk).map(|it| u32::from_le_bytes(*it));
        out.extend_from_slice(size.and_then(|it| part.get(..8 + it as usize)).ok_or(CUT_SHORT)?);
    }
    let mut stream = program.preamble().rest;
    take_all(&mut stream, program.wiring.tracks as usize);
    for instruction in program.wiring.instructions.iter().filter(|it| it.code.has_pack()) {
        let count = instruction.mask.count_ones();
        let pack = Pack::take(&mut stream, count);
        if instruction.code == Code::Enter {
            let phases = (0..if pack.width == 0 { 1 } else { count }).map(|at| pack.get(at) as u32);
            out.push((pack.width == 0).into());
            out.extend(phases.flat_map(|phase| phase.wrapping_sub(base.0).to_le_bytes()));
        }
    }
    Ok(())
}
