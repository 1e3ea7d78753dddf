//! What each rank does between its waits, read from programs without simulating them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_tile::edges::EdgeReader;
use ripplecast_tile::packed::{PADDING, Pack};
use ripplecast_tile::program::{Class, Code, Instruction, LANES, Mask, Preamble, lanes_of};
use ripplecast_tile::{
    Action, Decoder, GraphPlan, Part, Phase, Program, ShardId, Tile, WindowId, Wiring, WorkKind,
};

use crate::effects::HALF;
use crate::model::Rules;
use crate::priced::Pricing;
use crate::vector::{Vector, Vectorised, unpack};
use crate::{Costs, InstructionSet, Model, Read, Replayer, SimError};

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

/// Whether the end of a window divides a piece.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Pieces {
    #[default]
    Whole,
    /// It does, as for a change that is made window by window.
    AsReplayed,
}

/// The pieces of some of a bundle's lanes, all of one class. The other lanes hold anything.
#[derive(Clone, Copy, Debug)]
pub struct Work<'a> {
    pub bundle: usize,
    pub mask: Mask,
    pub class: Class,
    pub window: WindowId,
    pub ns: &'a [i64; LANES],
    pub phases: &'a [Phase; LANES],
    /// Whether it is no work, but the costs of the dearest edges of the calls that follow.
    pub is_transfer: bool,
}

#[inline(always)]
pub fn lanes_where(holds: impl Fn(usize) -> bool) -> Mask {
    (0..LANES).fold(0, |mask, lane| mask | Mask::from(holds(lane)) << lane)
}

impl Work<'_> {
    pub fn each(self) -> impl Iterator<Item = Piece> {
        let Self { bundle, mask, class, window, ns, phases, .. } = self;
        lanes_of(mask).map(move |lane| Piece {
            track: bundle * LANES + lane,
            window,
            phase: phases[lane],
            class,
            ns: ns[lane],
        })
    }
}

impl Piece {
    #[inline(always)]
    pub fn as_work<T>(self, take: impl FnOnce(Work<'_>) -> T) -> T {
        let Self { track, window, phase, class, ns } = self;
        let (bundle, mask) = (track / LANES, 1 << (track % LANES));
        take(Work {
            bundle,
            mask,
            class,
            window,
            ns: &[ns; LANES],
            phases: &[phase; LANES],
            is_transfer: false,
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
    let (mut decoder, mut reader) = (Decoder::default(), Reader::default());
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

/// Reads consecutive programs of a shard. A rank's last piece in one is held back, so that the end of
/// a window divides none.
#[derive(Default)]
struct Reader {
    /// By track.
    held: Vec<Option<Piece>>,
    /// By bundle: the lanes that hold one, and the phases that they are in.
    bundles: Vec<(Mask, [Phase; LANES])>,
    /// By bundle: the lanes that have had edges since their last work, and the dearest of those. Empty if
    /// they are not wanted.
    transfers: Vec<(Mask, [i64; LANES])>,
    with_transfers: bool,
    pieces: Pieces,
    /// The last wiring, and its instructions that are some lanes' last work, from the last to the first.
    lasts: (Option<Arc<Wiring>>, Vec<(usize, Mask)>),
}

/// The instructions after which some lanes neither work, post nor wait, from the last to the first.
fn last_work(wiring: &Wiring) -> Vec<(usize, Mask)> {
    let (mut later, mut found) = (vec![0; wiring.bundles()], Vec::new());
    let (mut end, mut tracks) = (wiring.instructions.len(), 0);
    while tracks < wiring.tracks
        && let Some(row) = wiring.instructions[..end].iter().rposition(|it| it.code == Code::Row)
    {
        let later: &mut Mask = &mut later[wiring.instructions[row].operand as usize];
        for (at, own) in (row..end).zip(&wiring.instructions[row..end]).rev() {
            let new = own.mask & !*later;
            if new != 0 && matches!(own.code, Code::Work | Code::Post | Code::Wait) {
                found.extend((own.code == Code::Work).then_some((at, new)));
                (*later, tracks) = (*later | new, tracks + new.count_ones());
            }
        }
        end = row;
    }
    found
}

/// One program on its way through a [`Reader`]. It gives whether its times were whole.
struct Reading<'a, T> {
    reader: &'a mut Reader,
    window: WindowId,
    program: &'a Program,
    take: &'a mut T,
}

impl<T: FnMut(Work<'_>)> Vectorised for Reading<'_, T> {
    type Output = bool;

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) -> bool {
        let Self { reader: Reader { held, bundles, transfers, lasts, .. }, window, program, take } =
            self;
        let (wiring, Preamble { link_cost_ns, rest: mut times, .. }) =
            (&*program.wiring, program.preamble());
        let mut edges = EdgeReader { stream: &wiring.edge_stream, lowest: 0 };
        for first in (0..held.len()).step_by(LANES) {
            Pack::take(&mut times, LANES.min(held.len() - first) as u32);
        }
        let (mut lasts, mut bundle) = (&lasts.1[..], 0);
        for (at, &Instruction { code, mask, operand, .. }) in wiring.instructions.iter().enumerate()
        {
            if code == Code::Row || code == Code::Join {
                bundle = if code == Code::Row { operand as usize } else { bundle };
                continue;
            }
            let (holding, phases) = &mut bundles[bundle];
            if code != Code::Work {
                if *holding & mask != 0 && matches!(code, Code::Post | Code::Wait) {
                    release((held, bundle), *holding & mask, take);
                    *holding &= !mask;
                }
                if code == Code::Enter {
                    let new = unpack::<V>(&mut times, mask).lanes().0;
                    lanes_of(mask).for_each(|lane| phases[lane] = Phase(new[lane] as u32));
                } else if code == Code::Edge
                    && let Some((lanes, dearest_ns)) = transfers.get_mut(bundle)
                {
                    let (links, below_ns) =
                        (edges.take(mask).1, unpack::<V>(&mut times, mask).lanes().0);
                    for lane in lanes_of(mask) {
                        let link_ns = link_cost_ns.get(links.of_lane(mask, lane as u32) as usize);
                        dearest_ns[lane] =
                            dearest_ns[lane].max(link_ns.map_or(0, |ns| ns - below_ns[lane]));
                    }
                    *lanes |= mask;
                } else if code != Code::Post {
                    if code == Code::Cut && !transfers.is_empty() {
                        edges.take(mask);
                    }
                    Pack::take(&mut times, mask.count_ones());
                }
                continue;
            }
            let ns = &unpack::<V>(&mut times, mask).lanes().0;
            let class = wiring.classes[operand as usize];
            let (mut work, mut last) =
                (Work { bundle, mask, class, window, ns, phases, is_transfer: false }, 0);
            if let Some((lanes, ns)) = transfers.get_mut(bundle).filter(|own| own.0 & mask != 0) {
                take(Work { mask: *lanes & mask, ns, is_transfer: true, ..work });
                lanes_of(*lanes & mask).for_each(|lane| ns[lane] = 0);
                *lanes &= !mask;
            }
            if let Some((&(_, lanes), rest)) = lasts.split_last().filter(|own| own.0.0 == at) {
                (last, lasts) = (lanes, rest);
            }
            let rare = (*holding | last) & mask;
            if rare != 0 {
                hold(held, Work { mask: rare, ..work }, last, take);
                (*holding, work.mask) = (*holding & !mask | last, mask & !rare);
            }
            if work.mask != 0 {
                take(work);
            }
        }
        *times == PADDING
    }
}

#[inline(never)]
fn release(of: (&mut [Option<Piece>], usize), mask: Mask, take: &mut impl FnMut(Work<'_>)) {
    let pieces = lanes_of(mask).filter_map(|lane| of.0.get_mut(of.1 * LANES + lane)?.take());
    hand_over(pieces, take);
}

/// Hands over pieces of different lanes of one bundle, together where they can be.
#[inline(never)]
fn hand_over(pieces: impl Iterator<Item = Piece>, take: &mut impl FnMut(Work<'_>)) {
    let (mut pieces, mut mask) = (pieces.peekable(), 0);
    let (mut ns, mut phases) = ([0; LANES], [Phase(0); LANES]);
    while let Some(Piece { track, window, phase, class, ns: own_ns }) = pieces.next() {
        let (bundle, lane) = (track / LANES, track % LANES);
        (ns[lane], phases[lane], mask) = (own_ns, phase, mask | 1 << lane);
        if pieces.peek().is_none_or(|next| (next.class, next.window) != (class, window)) {
            let mask = std::mem::take(&mut mask);
            take(Work {
                bundle,
                mask,
                class,
                window,
                ns: &ns,
                phases: &phases,
                is_transfer: false,
            });
        }
    }
}

/// Joins work to the held pieces that it continues, and holds that of the `last` lanes in turn.
#[inline(never)]
fn hold(held: &mut [Option<Piece>], work: Work<'_>, last: Mask, take: &mut impl FnMut(Work<'_>)) {
    let mut ended = 0;
    for new in work.each() {
        let is_other = |own: Piece| (own.class, own.phase) != (new.class, new.phase);
        ended |= Mask::from(held.get(new.track).is_some_and(|own| own.is_some_and(is_other)))
            << (new.track % LANES);
    }
    release((held, work.bundle), ended, take);
    for mut new in work.each() {
        let Some(place) = held.get_mut(new.track) else { continue };
        if let Some(own) = *place {
            new.window = if new.ns > own.ns { new.window } else { own.window };
            new.ns += own.ns;
        }
        *place = Some(new);
    }
    release((held, work.bundle), work.mask & !last, take);
}

impl Reader {
    fn read(
        &mut self,
        window: WindowId,
        program: &Program,
        take: &mut impl FnMut(Work<'_>),
    ) -> Result<(), SimError> {
        let wiring = &program.wiring;
        if self.pieces == Pieces::Whole
            && !self.lasts.0.as_ref().is_some_and(|own| Arc::ptr_eq(own, wiring))
        {
            self.lasts = (Some(wiring.clone()), last_work(wiring));
        }
        self.held.resize(wiring.tracks as usize, None);
        self.bundles.resize(wiring.bundles(), Default::default());
        if self.with_transfers {
            self.transfers.resize(wiring.bundles(), Default::default());
        }
        let is_whole =
            InstructionSet::default().run(Reading { reader: self, window, program, take });
        is_whole.then_some(()).ok_or(SimError::Inconsistent("a tile's times are damaged"))
    }

    fn finish(mut self, mut take: impl FnMut(Work<'_>)) {
        for (bundle, own) in self.bundles.iter().enumerate() {
            release((&mut self.held, bundle), own.0, &mut take);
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

/// A run's work, before noise.
#[derive(Clone, Copy)]
pub struct WorkSource<'a> {
    pub(crate) model: &'a Model,
    pub(crate) rules: &'a Rules,
    pub(crate) read: ReadTiles<'a>,
}

impl WorkSource<'_> {
    pub fn plan(&self) -> &GraphPlan {
        self.model.plan()
    }

    /// Hands over the work and the transfers in some windows of one shard. `take` is compiled for the processor's vectors
    /// as far as it is `#[inline(always)]`.
    pub(crate) fn work(
        &self,
        (shard, windows): (ShardId, Range<u32>),
        pieces: Pieces,
        mut take: impl FnMut(Work<'_>),
    ) -> Result<(), SimError> {
        let (Self { model, rules, read }, mut decoder) = (*self, Decoder::default());
        let mut reader = Reader { with_transfers: true, pieces, ..Reader::default() };
        for window in windows.map(WindowId) {
            let program = if model.costs() == Costs::Model
                || rules.changes_work(model.plan(), window, shard)
            {
                let detail = decoder.detail(shard, &tile(read, window, shard, Part::Detail)?)?;
                let fractions = &mut vec![HALF; detail.tile.tracks.len()];
                detail.retimed(
                    &Pricing::new(model, rules, (window, shard), &detail.tile, fractions).lengths,
                )
            } else {
                decoder.program(shard, &tile(read, window, shard, Part::Program)?)?
            };
            reader.read(window, &program, &mut take)?;
        }
        reader.finish(take);
        Ok(())
    }
}

impl Replayer {
    /// Lets `take` read the run's work. Reading stops at the first failure of `go_on`.
    pub fn with_work<T>(
        &self,
        go_on: impl Fn() -> Result<(), SimError> + Sync,
        take: impl FnOnce(&WorkSource<'_>) -> Result<T, SimError>,
    ) -> Result<T, SimError> {
        let (model, read) =
            (self.model(), &|read: &Read| go_on().and_then(|()| self.source.read(read)));
        self.measure(model)?;
        take(&WorkSource { model, rules: &model.variants[0], read })
    }
}
