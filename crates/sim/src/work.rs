//! What each rank does between its waits, read from programs without simulating them.

use std::ops::Range;

use bytes::Bytes;
use ripplecast_tile::packed::{PADDING, Pack};
use ripplecast_tile::program::{Class, Code, LANES, Mask, lanes_of};
use ripplecast_tile::{Action, Decoder, Part, Phase, Program, ShardId, Tile, WindowId, WorkKind};

use crate::effects::HALF;
use crate::priced::Pricing;
use crate::{Costs, Read, Replayer, SimError};

/// Neighbouring work of one class, with no post or wait inside it.
/// A call's work is its residual.
#[derive(Clone, Copy, Debug)]
pub struct Piece {
    /// The rank's place in its shard.
    pub track: usize,
    pub window: WindowId,
    pub phase: Phase,
    pub class: Class,
    pub ns: i64,
}

/// Gives one encoded tile for each shard. It may block.
pub type ReadTiles<'a> = &'a (dyn Fn(&Read) -> Result<Vec<Bytes>, SimError> + Sync);

fn tile(
    read: ReadTiles<'_>,
    window: WindowId,
    shard: ShardId,
    part: Part,
) -> Result<Bytes, SimError> {
    read(&Read { window, shards: shard.0..shard.0 + 1, part })?
        .pop()
        .ok_or(SimError::Inconsistent("no such tile"))
}

/// Hands over the recorded work in some windows of one shard.
pub(crate) fn recorded(
    read: ReadTiles<'_>,
    (shard, windows): (ShardId, impl Iterator<Item = u32>),
    mut take: impl FnMut(Piece),
) -> Result<(), SimError> {
    let (mut decoder, mut reader) = (Decoder::default(), Reader::default());
    for window in windows.map(WindowId) {
        reader.read(
            window,
            &decoder.program(shard, &tile(read, window, shard, Part::Program)?)?,
            &mut take,
        )?;
    }
    reader.finish(take);
    Ok(())
}

/// Reads consecutive programs of a shard. A piece is held back until its rank posts, waits or does
/// other work, so that the end of a window divides none.
#[derive(Default)]
struct Reader {
    held: Vec<Option<Piece>>,
    /// For each bundle, the lanes whose held piece may go on.
    open: Vec<Mask>,
}

impl Reader {
    fn read(
        &mut self,
        window: WindowId,
        program: &Program,
        take: &mut impl FnMut(Piece),
    ) -> Result<(), SimError> {
        let (wiring, mut times) = (&*program.wiring, program.preamble().rest);
        let tracks = wiring.tracks as usize;
        for first in (0..tracks).step_by(LANES) {
            Pack::take(&mut times, LANES.min(tracks - first) as u32);
        }
        self.held.resize(tracks.next_multiple_of(LANES), None);
        self.open.resize(wiring.bundles(), 0);
        let (mut phases, mut bundle) = (vec![Phase(0); self.held.len()], 0);
        for instruction in &wiring.instructions {
            let (code, mask, operand) =
                (instruction.code, instruction.mask, instruction.operand as usize);
            let pack = code.has_pack().then(|| Pack::take(&mut times, mask.count_ones()));
            let values =
                lanes_of(mask).zip(0..).filter_map(|(lane, at)| Some((lane, pack?.get(at))));
            match code {
                Code::Row => bundle = operand,
                Code::Post | Code::Wait => self.open[bundle] &= !mask,
                Code::Enter => values
                    .for_each(|(lane, phase)| phases[bundle * LANES + lane] = Phase(phase as u32)),
                Code::Work => {
                    let (class, open) = (wiring.classes[operand], &mut self.open[bundle]);
                    for (lane, ns) in
                        values.filter(|own| own.1 > 0 || class.kind != WorkKind::Compute)
                    {
                        let track = bundle * LANES + lane;
                        let piece = Piece { track, window, phase: phases[track], class, ns };
                        match &mut self.held[track] {
                            Some(own)
                                if *open >> lane & 1 == 1
                                    && (own.class, own.phase) == (class, piece.phase) =>
                            {
                                *own = Piece {
                                    ns: own.ns + ns,
                                    ..if ns > own.ns { piece } else { *own }
                                };
                            }
                            held => held.replace(piece).into_iter().for_each(&mut *take),
                        }
                        *open |= 1 << lane;
                    }
                }
                Code::Edge | Code::Cut | Code::Join => {}
            }
        }
        if *times == PADDING {
            Ok(())
        } else {
            Err(SimError::Inconsistent("a tile's times are damaged"))
        }
    }

    fn finish(self, take: impl FnMut(Piece)) {
        self.held.into_iter().flatten().for_each(take);
    }
}

/// Hands over a tile's work, given the length of each entry's gap and of the rest of it.
pub(crate) fn in_tile(
    (window, tile): (WindowId, &Tile),
    (gap_ns, body_ns): (&[i64], &[i64]),
    take: &mut impl FnMut(Piece),
) {
    for (track, (spans, entries)) in tile.track_spans().enumerate() {
        let phases = spans.iter().flat_map(|span| (0..span.entries).map(|_| span.phase));
        for (entry, phase) in entries.zip(phases) {
            let Action { op, region, .. } = *tile.action_of(entry);
            for (kind, ns) in
                [(WorkKind::Compute, gap_ns[entry]), (WorkKind::of(op), body_ns[entry])]
            {
                take(Piece { track, window, phase, class: Class { region, kind }, ns });
            }
        }
    }
}

impl Replayer {
    /// Hands over the run's work, before noise, in some windows of one shard.
    pub fn work(
        &self,
        (shard, windows): (ShardId, Range<u32>),
        mut take: impl FnMut(Piece),
    ) -> Result<(), SimError> {
        let (model, read, mut decoder) =
            (self.model(), &|read: &Read| self.source.read(read), Decoder::default());
        self.measure(model)?;
        let (rules, mut reader) = (&model.variants[0], Reader::default());
        for window in windows.map(WindowId) {
            let program = if model.costs() == Costs::Model
                || rules.changes_work(model.plan(), window, shard)
            {
                let detail = decoder.detail(shard, &tile(read, window, shard, Part::Detail)?)?;
                let fractions = &mut vec![HALF; detail.tile.tracks.len()];
                detail.retimed(&Pricing::new(model, rules, shard, &detail.tile, fractions).lengths)
            } else {
                decoder.program(shard, &tile(read, window, shard, Part::Program)?)?
            };
            reader.read(window, &program, &mut take)?;
        }
        reader.finish(take);
        Ok(())
    }
}
