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

/// One piece for each lane of a bundle.
#[derive(Clone, Debug, Default)]
pub struct Pieces {
    pub ns: [i64; LANES],
    pub phases: [Phase; LANES],
    pub windows: [WindowId; LANES],
}

/// The pieces of some of a bundle's lanes, all of one class.
#[derive(Clone, Copy, Debug)]
pub struct Work<'a> {
    pub bundle: usize,
    pub mask: Mask,
    pub class: Class,
    pub pieces: &'a Pieces,
}

#[inline(always)]
pub fn lanes_where(holds: impl Fn(usize) -> bool) -> Mask {
    (0..LANES).fold(0, |mask, lane| mask | Mask::from(holds(lane)) << lane)
}

impl Pieces {
    /// Takes over those of some lanes.
    #[inline]
    pub fn copy(&mut self, mask: Mask, from: &Self) {
        for lane in lanes_of(mask) {
            (self.ns[lane], self.phases[lane], self.windows[lane]) =
                (from.ns[lane], from.phases[lane], from.windows[lane]);
        }
    }
}

impl Work<'_> {
    fn each(self) -> impl Iterator<Item = Piece> {
        let Self { bundle, mask, class, pieces: Pieces { ns, phases, windows } } = self;
        lanes_of(mask).map(move |lane| Piece {
            track: bundle * LANES + lane,
            window: windows[lane],
            phase: phases[lane],
            class,
            ns: ns[lane],
        })
    }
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

/// Hands over the recorded work in some windows of one shard, compute of no length included.
pub(crate) fn recorded(
    read: ReadTiles<'_>,
    (shard, windows): (ShardId, impl Iterator<Item = u32>),
    mut take: impl FnMut(Piece),
) -> Result<(), SimError> {
    let (mut decoder, mut reader) =
        (Decoder::default(), Reader { keeps_empty: true, ..Reader::default() });
    let mut take = |work: Work<'_>| work.each().for_each(&mut take);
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
    /// By bundle.
    held: Vec<Held>,
    keeps_empty: bool,
}

#[derive(Default)]
struct Held {
    pieces: Pieces,
    /// The lanes that have one, by its class.
    classes: Vec<(Class, Mask)>,
    /// The lanes whose piece may go on.
    open: Mask,
}

impl Held {
    /// Holds new work, and hands over the pieces that it does not continue.
    #[inline]
    fn replace(&mut self, new: Work<'_>, take: &mut impl FnMut(Work<'_>)) {
        let (held, mut going_on, mut alike) = (&mut self.pieces, 0, new.mask);
        self.classes.retain_mut(|(class, mask)| {
            let mut ended = *mask & new.mask;
            if *class == new.class {
                if ended & self.open != 0 {
                    let in_phase = lanes_where(|lane| held.phases[lane] == new.pieces.phases[lane]);
                    going_on = ended & self.open & in_phase;
                }
                (ended, alike) = (ended & !going_on, alike | *mask);
            }
            if ended != 0 {
                take(Work { mask: ended, class: *class, pieces: held, ..new });
            }
            *mask &= !new.mask;
            *mask != 0 && *class != new.class
        });
        for lane in lanes_of(going_on) {
            if new.pieces.ns[lane] > held.ns[lane] {
                held.windows[lane] = new.pieces.windows[lane];
            }
            held.ns[lane] += new.pieces.ns[lane];
        }
        match self.classes.is_empty() && alike == new.mask && going_on == 0 {
            true => held.clone_from(new.pieces),
            false => held.copy(new.mask & !going_on, new.pieces),
        }
        self.classes.push((new.class, alike));
        self.open |= new.mask;
    }
}

impl Reader {
    fn read(
        &mut self,
        window: WindowId,
        program: &Program,
        take: &mut impl FnMut(Work<'_>),
    ) -> Result<(), SimError> {
        let (wiring, mut times) = (&*program.wiring, program.preamble().rest);
        let tracks = wiring.tracks as usize;
        for first in (0..tracks).step_by(LANES) {
            Pack::take(&mut times, LANES.min(tracks - first) as u32);
        }
        self.held.resize_with(wiring.bundles(), Held::default);
        let fresh = Pieces { windows: [window; LANES], ..Pieces::default() };
        let (mut latest, mut bundle) = (vec![fresh; wiring.bundles()], 0);
        for instruction in &wiring.instructions {
            let (code, mask, operand) =
                (instruction.code, instruction.mask, instruction.operand as usize);
            let pack = code.has_pack().then(|| Pack::take(&mut times, mask.count_ones()));
            let values =
                lanes_of(mask).zip(0..).filter_map(|(lane, at)| Some((lane, pack?.get(at))));
            match code {
                Code::Row => bundle = operand,
                Code::Post | Code::Wait => self.held[bundle].open &= !mask,
                Code::Enter => {
                    values.for_each(|(lane, own)| latest[bundle].phases[lane] = Phase(own as u32))
                }
                Code::Work => {
                    let (class, pieces) = (wiring.classes[operand], &mut latest[bundle]);
                    values.for_each(|(lane, ns)| pieces.ns[lane] = ns);
                    let mask = match class.kind {
                        WorkKind::Compute if !self.keeps_empty => {
                            mask & lanes_where(|lane| pieces.ns[lane] > 0)
                        }
                        _ => mask,
                    };
                    if mask != 0 {
                        self.held[bundle].replace(Work { bundle, mask, class, pieces }, take);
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

    fn finish(self, mut take: impl FnMut(Work<'_>)) {
        for (bundle, Held { pieces, classes, .. }) in self.held.iter().enumerate() {
            classes.iter().for_each(|&(class, mask)| take(Work { bundle, mask, class, pieces }));
        }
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
        mut take: impl FnMut(Work<'_>),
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
