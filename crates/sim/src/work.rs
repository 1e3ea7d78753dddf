//! What each rank does between its waits, read from programs without simulating them.

use std::ops::Range;

use bytes::Bytes;
use ripplecast_tile::packed::{PADDING, Pack};
use ripplecast_tile::program::{Class, Code, LANES, lanes_of};
use ripplecast_tile::{Action, Decoder, Part, Phase, Program, ShardId, Tile, WindowId, WorkKind};

use crate::{Priced, Read, Replayer, SimError};

/// Some work of one class. How it is divided into pieces depends on the graph; their sums do not.
/// A call's work includes its dearest edge.
#[derive(Clone, Copy, Debug)]
pub struct Piece {
    /// The rank's place in its shard.
    pub track: usize,
    pub phase: Phase,
    pub class: Class,
    pub ns: i64,
}

/// Gives one encoded tile for each shard. It may block.
pub type ReadTiles<'a> = &'a (dyn Fn(&Read) -> Result<Vec<Bytes>, SimError> + Sync);

fn is_call(kind: WorkKind) -> bool {
    !matches!(kind, WorkKind::Compute | WorkKind::Fixed)
}

/// Hands over the recorded work in some windows of one shard, that of calls only `with_calls`.
pub(crate) fn recorded(
    read: ReadTiles<'_>,
    (shard, windows): (ShardId, impl Iterator<Item = u32>),
    with_calls: bool,
    mut take: impl FnMut(Piece),
) -> Result<(), SimError> {
    let mut decoder = Decoder::default();
    for window in windows.map(WindowId) {
        let tile = read(&Read { window, shards: shard.0..shard.0 + 1, part: Part::Program })?.pop();
        let program =
            decoder.program(shard, &tile.ok_or(SimError::Inconsistent("no such tile"))?)?;
        in_program(&program, with_calls, &mut take)?;
    }
    Ok(())
}

fn in_program(
    program: &Program,
    with_calls: bool,
    take: &mut impl FnMut(Piece),
) -> Result<(), SimError> {
    let (wiring, preamble) = (&*program.wiring, program.preamble());
    let (tracks, mut times) = (wiring.tracks as usize, preamble.rest);
    for first in (0..tracks).step_by(LANES) {
        Pack::take(&mut times, LANES.min(tracks - first) as u32);
    }
    let mut links = if with_calls { wiring.edges()?.links.iter() } else { [].iter() };
    let mut phases = vec![Phase(0); tracks.next_multiple_of(LANES)];
    // The bundle's first track, and the class and each lane's dearest edge so far of its wait.
    let (mut first, mut wait) = (0, None);
    for instruction in &wiring.instructions {
        let (code, mask, operand) =
            (instruction.code, instruction.mask, instruction.operand as usize);
        if code == Code::Row {
            first = operand * LANES;
        } else if code.has_pack() {
            let pack = Pack::take(&mut times, mask.count_ones());
            let values = lanes_of(mask).zip(0..).map(|(lane, at)| (first + lane, pack.get(at)));
            match (code, &mut wait) {
                (Code::Enter, _) => {
                    values.for_each(|(track, phase)| phases[track] = Phase(phase as u32))
                }
                (Code::Work, _) if with_calls || !is_call(wiring.classes[operand].kind) => {
                    let class = wiring.classes[operand];
                    values.for_each(|(track, ns)| {
                        take(Piece { track, phase: phases[track], class, ns })
                    });
                }
                (Code::Wait, _) if with_calls => wait = Some((wiring.classes[operand], [0; LANES])),
                (Code::Edge, Some((class, dearest_ns))) => {
                    for ((track, less_ns), &link) in values.zip(&mut links) {
                        let own_ns = preamble.link_cost_ns[link as usize] - less_ns;
                        let ns = (own_ns - dearest_ns[track - first]).max(0);
                        dearest_ns[track - first] += ns;
                        take(Piece { track, phase: phases[track], class: *class, ns });
                    }
                }
                (Code::Cut, _) => _ = links.next(),
                _ => {}
            }
        }
    }
    if *times == PADDING {
        Ok(())
    } else {
        Err(SimError::Inconsistent("a tile's times are damaged"))
    }
}

/// Hands over a tile's work, given the length of each entry's gap and of the rest of it.
pub(crate) fn in_tile(
    tile: &Tile,
    (gap_ns, body_ns): (&[i64], &[i64]),
    with_calls: bool,
    take: &mut impl FnMut(Piece),
) {
    for (track, (spans, entries)) in tile.track_spans().enumerate() {
        let phases = spans.iter().flat_map(|span| (0..span.entries).map(|_| span.phase));
        for (entry, phase) in entries.zip(phases) {
            let Action { op, region, .. } = *tile.action_of(entry);
            let parts = [(WorkKind::Compute, gap_ns[entry]), (WorkKind::of(op), body_ns[entry])];
            for (kind, ns) in parts.into_iter().filter(|(kind, _)| with_calls || !is_call(*kind)) {
                take(Piece { track, phase, class: Class { region, kind }, ns });
            }
        }
    }
}

impl Replayer {
    /// Hands over the run's work, before noise, in some windows of one shard. That of calls comes
    /// only `with_calls`.
    pub fn work(
        &self,
        (shard, windows): (ShardId, Range<u32>),
        with_calls: bool,
        mut take: impl FnMut(Piece),
    ) -> Result<(), SimError> {
        let model = self.model();
        if model.variants[0].in_shard(shard).next().is_none()
            && (model.has_only_rules() || !with_calls)
        {
            return recorded(&|read| self.source.read(read), (shard, windows), with_calls, take);
        }
        for window in windows.map(WindowId) {
            let tile = self.tile(window, shard)?;
            let priced = Priced::new(model, shard, &tile);
            in_tile(&tile, (&priced.gap_ns, &priced.body_ns), with_calls, &mut take);
        }
        Ok(())
    }
}
