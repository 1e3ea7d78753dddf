//! What each rank does between its waits, read from programs without simulating them.

use std::cell::Cell;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use ripplecast_tile::edges::EdgeReader;
use ripplecast_tile::packed::{PADDING, Pack};
use ripplecast_tile::program::{Class, Code, Instruction, LANES, Mask, Preamble, lanes_of};
use ripplecast_tile::{
    Action, Decoder, GraphPlan, Part, Phase, Program, ShardId, Tile, WindowId, Wiring, WorkKind,
};
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;

use crate::balance::Threads;
use crate::effects::{Effects, HALF, ONE};
use crate::model::Rules;
use crate::priced::Pricing;
use crate::vector::{Lanes, Vector, Vectorised, prefetch, signs, unpack};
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

/// Shifting each bit into place would keep the compiler from testing all lanes at once.
#[inline(always)]
pub fn lanes_where(holds: impl Fn(usize) -> bool) -> Mask {
    let mut flags = [0i8; LANES];
    for (lane, flag) in flags.iter_mut().enumerate() {
        *flag = -i8::from(holds(lane));
    }
    signs(flags)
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

pub(crate) fn detail(read: ReadTiles<'_>, at: WindowId, shard: ShardId) -> Result<Tile, SimError> {
    Ok(Tile::decode(&tile(read, at, shard, Part::Detail)?)?)
}

/// Hands over the recorded work in some windows of one shard, compute of no length included.
pub(crate) fn recorded(
    read: ReadTiles<'_>,
    (shard, windows): (ShardId, impl Iterator<Item = u32>),
    mut take: impl FnMut(Work<'_>),
) -> Result<(), SimError> {
    let (mut decoder, mut reader) = (Decoder::default(), Reader::default());
    for window in windows.map(WindowId) {
        reader.read(
            window,
            &decoder.program(shard, &tile(read, window, shard, Part::Program)?)?,
            None,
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
    bundles: Vec<Bundle>,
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

/// What a [`Reader`] keeps of one bundle.
#[derive(Clone, Default)]
struct Bundle {
    phases: [Phase; LANES],
    held: Held,
    /// The lanes that have had edges since their last work, and the dearest of those.
    has_edges: Mask,
    dearest_ns: Lanes,
    /// Under a slow-down: the fractions of a nanosecond that scaling left, and each lane's profile.
    fractions: Lanes<i32>,
    profiles: [usize; LANES],
}

/// Some lanes' last pieces, which the next window may continue.
#[derive(Clone, Default)]
struct Held {
    mask: Mask,
    /// Those lanes, by class and window.
    sets: Vec<(Class, WindowId, Mask)>,
    ns: [i64; LANES],
    phases: [Phase; LANES],
}

impl Held {
    #[inline(always)]
    fn forget(&mut self, lanes: Mask) {
        self.mask &= !lanes;
        self.sets.retain_mut(|set| {
            set.2 &= !lanes;
            set.2 != 0
        });
    }

    #[inline(always)]
    fn release(&mut self, bundle: usize, lanes: Mask, take: &mut impl FnMut(Work<'_>)) {
        for &(class, window, mask) in &self.sets {
            let (mask, ns, phases) = (mask & lanes, &self.ns, &self.phases);
            if mask != 0 {
                take(Work { bundle, mask, class, window, ns, phases, is_transfer: false });
            }
        }
        self.forget(lanes);
    }

    /// The lanes in which some work continues the piece that is held.
    #[inline(always)]
    fn continued(&self, work: Work<'_>) -> Mask {
        let of_class = self.sets.iter().filter(|set| set.0 == work.class);
        let in_phase = lanes_where(|lane| self.phases[lane] == work.phases[lane]);
        of_class.fold(0, |lanes, set| lanes | set.2) & in_phase & work.mask
    }

    /// Joins work to the pieces that its lanes hold. A piece lies in the window of its longer part.
    #[inline(always)]
    fn hold(&mut self, work: Work<'_>) {
        let stay = self.mask & lanes_where(|lane| work.ns[lane] <= self.ns[lane]);
        for lane in 0..LANES {
            let (had, has) = (self.mask >> lane & 1 == 1, work.mask >> lane & 1 == 1);
            self.ns[lane] =
                if had { self.ns[lane] } else { 0 } + if has { work.ns[lane] } else { 0 };
            self.phases[lane] = if has { work.phases[lane] } else { self.phases[lane] };
        }
        self.forget(work.mask & !stay);
        self.sets.push((work.class, work.window, work.mask & !stay));
        self.mask |= work.mask;
    }
}

/// The slow-downs of a tile whose program has the recorded times.
struct Scaling<'a> {
    effects: Effects,
    rules: &'a Rules,
    ranks: &'a [RankId],
}

impl Scaling<'_> {
    /// Takes the lanes that share the first one's profile off `left`, and gives them with it.
    #[inline(always)]
    fn next(&self, bundle: &Bundle, left: &mut Mask) -> (Mask, usize) {
        if !self.effects.varies {
            return (std::mem::take(left), 0);
        }
        let profile = bundle.profiles[left.trailing_zeros() as usize % LANES];
        let same = *left & lanes_where(|lane| bundle.profiles[lane] == profile);
        *left &= !same;
        (same, profile)
    }

    #[inline(never)]
    fn choose_profiles(
        &mut self,
        classes: &[Class],
        (at, bundle): (usize, &mut Bundle),
        lanes: Mask,
    ) {
        for lane in lanes_of(lanes) {
            if let Some(&rank) = self.ranks.get(at * LANES + lane) {
                bundle.profiles[lane] =
                    self.effects.profile(self.rules, rank, bundle.phases[lane], classes);
            }
        }
    }
}

/// One program on its way through a [`Reader`]. It gives whether its times were whole.
struct Reading<'a, T> {
    reader: &'a mut Reader,
    window: WindowId,
    program: &'a Program,
    scaling: Option<Scaling<'a>>,
    take: &'a mut T,
}

impl<T: FnMut(Work<'_>)> Vectorised for Reading<'_, T> {
    type Output = bool;

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) -> bool {
        let Self { reader, window, program, mut scaling, take } = self;
        let (wiring, Preamble { mut link_cost_ns, rest: mut times, .. }) =
            (&*program.wiring, program.preamble());
        // A table with room to spare is the fastest to look up.
        link_cost_ns.resize(link_cost_ns.len() + 2 * LANES, 0);
        let mut edges = EdgeReader { stream: &wiring.edge_stream, lowest: 0 };
        for (first, bundle) in (0..wiring.tracks).step_by(LANES).zip(&mut reader.bundles) {
            Pack::take(&mut times, (wiring.tracks - first).min(LANES as u32));
            bundle.fractions = Lanes::splat(HALF);
        }
        let (mut lasts, mut index, mut waiting) = (&reader.lasts.1[..], 0, 0);
        for (at, &Instruction { code, mask, operand, .. }) in wiring.instructions.iter().enumerate()
        {
            if code == Code::Row || code == Code::Join {
                index = if code == Code::Row { operand as usize } else { index };
                prefetch(times, 512, 256);
                continue;
            }
            let bundle = &mut reader.bundles[index];
            if code != Code::Work {
                if bundle.held.mask & mask != 0 && matches!(code, Code::Post | Code::Wait) {
                    V::apart(
                        #[inline(always)]
                        || bundle.held.release(index, mask, take),
                    );
                }
                if code == Code::Enter {
                    let new = unpack::<V::Narrow>(&mut times, mask).lanes().0;
                    for (lane, phase) in bundle.phases.iter_mut().enumerate() {
                        *phase =
                            if mask >> lane & 1 == 1 { Phase(new[lane] as u32) } else { *phase };
                    }
                    if let Some(scaling) = scaling.as_mut().filter(|it| it.effects.varies) {
                        scaling.choose_profiles(&wiring.classes, (index, bundle), mask);
                    }
                } else if code == Code::Edge && reader.with_transfers {
                    let links = edges.take(mask).1;
                    let link_ns = match links.width {
                        0 => V::splat(link_cost_ns.get(links.base as usize).copied().unwrap_or(0)),
                        _ => V::look_up_near(
                            &link_cost_ns,
                            (links, V::Narrow::unpack(links, mask)),
                            mask,
                        ),
                    };
                    let mut ns = (link_ns - unpack::<V>(&mut times, mask)).max(V::splat(0));
                    let mut left = mask;
                    while let Some(scaling) = &scaling
                        && left != 0
                    {
                        let (same, profile) = scaling.next(bundle, &mut left);
                        let [of_messages, of_collectives] =
                            scaling.effects.of(profile, waiting).edge;
                        let factor = if operand % 2 == 0 { of_messages } else { of_collectives };
                        if factor != ONE {
                            ns = ns.with(ns.mul_fixed(factor, V::Narrow::splat(HALF)).0, same);
                        }
                    }
                    let known_ns = V::load(&bundle.dearest_ns, Mask::MAX).only(bundle.has_edges);
                    bundle.dearest_ns = known_ns.max(ns.only(mask)).lanes();
                    bundle.has_edges |= mask;
                } else if code != Code::Post {
                    if code == Code::Cut && reader.with_transfers {
                        edges.take(mask);
                    }
                    if scaling.is_some() {
                        waiting = operand;
                        V::Narrow::splat(HALF).store(&mut bundle.fractions, mask);
                    }
                    Pack::take(&mut times, mask.count_ones());
                }
                continue;
            }
            let (mut ns, mut left) = (unpack::<V>(&mut times, mask), mask);
            while let Some(scaling) = &scaling
                && left != 0
            {
                let (same, profile) = scaling.next(bundle, &mut left);
                let factor = scaling.effects.of(profile, operand).work;
                if factor != ONE {
                    let (scaled_ns, rest) =
                        ns.mul_fixed(factor, V::Narrow::load(&bundle.fractions, same));
                    rest.store(&mut bundle.fractions, same);
                    ns = ns.with(scaled_ns, same);
                }
            }
            let Bundle { phases, held, has_edges, dearest_ns, .. } = bundle;
            let (ns, class) = (&ns.lanes().0, wiring.classes[operand as usize]);
            let (mut work, mut last) =
                (Work { bundle: index, mask, class, window, ns, phases, is_transfer: false }, 0);
            if *has_edges & mask != 0 {
                take(Work {
                    mask: *has_edges & mask,
                    ns: &dearest_ns.0,
                    is_transfer: true,
                    ..work
                });
                *has_edges &= !mask;
            }
            if let Some((&(_, lanes), rest)) = lasts.split_last().filter(|own| own.0.0 == at) {
                (last, lasts) = (lanes, rest);
            }
            let rare = Work { mask: (held.mask | last) & mask, ..work };
            if rare.mask != 0 {
                V::apart(
                    #[inline(always)]
                    || {
                        held.release(index, rare.mask & !held.continued(rare), take);
                        held.hold(rare);
                        held.release(index, rare.mask & !last, take);
                    },
                );
                work.mask &= !rare.mask;
            }
            if work.mask != 0 {
                take(work);
            }
        }
        *times == PADDING
    }
}

impl Reader {
    fn read(
        &mut self,
        window: WindowId,
        program: &Program,
        scaling: Option<Scaling<'_>>,
        take: &mut impl FnMut(Work<'_>),
    ) -> Result<(), SimError> {
        let wiring = &program.wiring;
        if self.pieces == Pieces::Whole
            && !self.lasts.0.as_ref().is_some_and(|own| Arc::ptr_eq(own, wiring))
        {
            self.lasts = (Some(wiring.clone()), last_work(wiring));
        }
        self.bundles.resize(wiring.bundles(), Bundle::default());
        let reading = Reading { reader: self, window, program, scaling, take };
        let is_whole = InstructionSet::default().run(reading);
        is_whole.then_some(()).ok_or(SimError::Inconsistent("a tile's times are damaged"))
    }

    fn finish(mut self, mut take: impl FnMut(Work<'_>)) {
        for (index, bundle) in self.bundles.iter_mut().enumerate() {
            bundle.held.release(index, Mask::MAX, &mut take);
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

const KEPT_TILE_BYTES: usize = 8 << 20;

thread_local! {
    static DECODER: Cell<Decoder> = Cell::default();
}

/// A run's work, before noise and without the `--network` of anchored costs.
#[derive(Clone, Copy)]
pub struct WorkSource<'a> {
    pub(crate) model: &'a Model,
    pub(crate) rules: &'a Rules,
    pub(crate) read: ReadTiles<'a>,
    /// Whether to price single events even where a program would do. Tests compare the two.
    pub(crate) by_events: bool,
}

impl WorkSource<'_> {
    pub fn plan(&self) -> &GraphPlan {
        self.model.plan()
    }

    /// Lets `take` read some windows from many threads, none of which then has to measure a balance.
    pub(crate) fn in_windows<T>(
        &self,
        windows: &Range<u32>,
        take: impl FnOnce(&WorkSource<'_>) -> Result<T, SimError>,
    ) -> Result<T, SimError> {
        let rules = &*self.rules.balanced_in((self.model, self.read), windows, Threads::Pool)?;
        take(&WorkSource { rules, ..*self })
    }

    /// For a `take` that reads the programs of one shard twice.
    pub(crate) fn with_kept_tiles<T>(&self, take: impl FnOnce(&WorkSource<'_>) -> T) -> T {
        let kept = Mutex::new((FxHashMap::<WindowId, Vec<Bytes>>::default(), 0));
        let read = &|read: &Read| {
            let (tiles, bytes) = &mut *kept.lock().expect("one thread reads");
            if let Some(known) = tiles.remove(&read.window).filter(|_| read.part == Part::Program) {
                return Ok(known);
            }
            let new = (self.read)(read)?;
            *bytes += new.iter().map(Bytes::len).sum::<usize>();
            if read.part == Part::Program && *bytes <= KEPT_TILE_BYTES {
                tiles.insert(read.window, new.clone());
            }
            Ok(new)
        };
        take(&WorkSource { read, ..*self })
    }

    /// Hands over the work and the transfers in some windows of one shard. `take` is compiled for the processor's vectors
    /// as far as it is `#[inline(always)]`. It gives whether no piece or transfer may go on in the next window.
    pub(crate) fn work(
        &self,
        (shard, windows): (ShardId, Range<u32>),
        (pieces, with_transfers): (Pieces, bool),
        mut take: impl FnMut(Work<'_>),
    ) -> Result<bool, SimError> {
        let (Self { model, rules, read, by_events }, plan) = (*self, self.plan());
        let mut rules = rules.balanced_in((model, read), &windows, Threads::Own)?;
        if model.costs() == Costs::Anchored && rules.changes_network(plan) {
            let Rules { network, links, node_links, .. } = rules.to_mut();
            (*network, *links, *node_links) = (plan.network, Rules::none(plan).links, None);
        }
        let rules = &*rules;
        let ranks = &plan.shards[shard.index()].ranks;
        let mut reader = Reader { with_transfers, pieces, ..Reader::default() };
        // Under one shard's name it keeps a single wiring, which the thread's next shard may well repeat.
        let (mut decoder, any) = (DECODER.take(), ShardId(0));
        for window in windows.map(WindowId) {
            let is_changed = rules.changes_work(plan, window, shard);
            let needs_events = by_events
                || model.costs() == Costs::Model
                || is_changed && rules.changes_an_event(plan, window, shard);
            let (program, scaling) = if needs_events {
                let detail = decoder.detail(any, &tile(read, window, shard, Part::Detail)?)?;
                let fractions = &mut vec![HALF; detail.tile.tracks.len()];
                let pricing = Pricing::new(model, rules, (window, shard), &detail.tile, fractions);
                (detail.retimed(&pricing.lengths), None)
            } else {
                let program = decoder.program(any, &tile(read, window, shard, Part::Program)?)?;
                let effects =
                    is_changed.then(|| Effects::new(rules, shard, &program.wiring.classes));
                let scaling =
                    effects.filter(|it| it.scales).map(|effects| Scaling { effects, rules, ranks });
                (rules.shorten(plan, (window, shard), program), scaling)
            };
            reader.read(window, &program, scaling, &mut take)?;
        }
        DECODER.set(decoder);
        let has_ended = reader.bundles.iter().all(|own| own.held.mask | own.has_edges == 0);
        reader.finish(take);
        Ok(has_ended)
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
        self.measure_mends()?;
        take(&WorkSource { model, rules: &model.variants[0], read, by_events: false })
    }
}
