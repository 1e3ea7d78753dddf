//! Works out a window's [`Route`] from the wiring of its tiles, stage by stage in the order of their
//! levels, and remembers the last few.

use std::collections::VecDeque;
use std::sync::Arc;

use ripplecast_tile::edges::{EdgeReader, Sources};
use ripplecast_tile::program::{Code, Instruction, LANES, Mask, Prefix};
use ripplecast_tile::{Inlet, Outlet, ShardId, Wiring};
use ripplecast_trace::RankId;

use super::origins::{Origins, Poster, Posters};
use super::pricing::Piece;
use super::route::{Column, Cut, Edge, FIRST_PLACE, Mark, Route, Wait, Work, first_post};
use crate::Model;
use crate::engine::SimError;
use crate::engine::causes::{entries, in_runs};
use crate::engine::slots::{InletSlots, Origins as Naming, STRAY};
use crate::vector::{Lanes, Narrow, Vector, Vectorised, prefetch};

/// The routes that are remembered have up to so many instructions between them, or are one.
const KNOWN_INSTRUCTIONS: usize = 5 << 19;
pub(super) const KNOWN_ROUTES: usize = 32;

/// All of a tile that a route depends on, but for its pieces.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Wired {
    /// How many pieces the tiles before it have.
    pub first_piece: usize,
    pub inlets: Vec<Inlet>,
    pub outlets: Vec<Outlet>,
    pub wiring: Arc<Wiring>,
}

struct Known {
    ends_at_cut: bool,
    tiles: Vec<Wired>,
    pieces: Vec<Piece>,
    route: Arc<Route>,
}

pub(super) struct Router {
    /// For each shard, and one more.
    pub first_bundles: Vec<usize>,
    /// By bundle.
    ranks: Vec<[RankId; LANES]>,
    /// The last to be used comes first.
    known: VecDeque<Known>,
    /// By shard, then by slot, its place among the window's values.
    places: Vec<Vec<i32>>,
    posters: Posters,
}

impl Router {
    pub fn new(model: &Model) -> Self {
        let (mut first_bundles, mut ranks) = (vec![0], Vec::new());
        for shard in &model.plan().shards {
            let lanes = |own: &[RankId]| std::array::from_fn(|lane| own[lane.min(own.len() - 1)]);
            ranks.extend(shard.ranks.chunks(LANES).map(lanes));
            first_bundles.push(ranks.len());
        }
        let (places, (known, posters)) =
            (vec![vec![]; first_bundles.len() - 1], Default::default());
        Self { first_bundles, ranks, known, places, posters }
    }

    pub fn route(
        &mut self,
        model: &Model,
        (tiles, ends_at_cut): (Vec<Wired>, bool),
        pieces: &[Piece],
    ) -> Result<Arc<Route>, SimError> {
        let at = self.known.iter().position(|own| {
            own.ends_at_cut == ends_at_cut && own.tiles == tiles && own.pieces == pieces
        });
        let own = match at.and_then(|at| self.known.remove(at)) {
            // The decoder's own wiring is the quickest to compare.
            Some(known) => Known { tiles, ..known },
            None => {
                let make = Make { model, router: self, tiles: &tiles, pieces, ends_at_cut };
                let route = model.instructions.run(make)?;
                Known { ends_at_cut, tiles, pieces: pieces.to_vec(), route: route.into() }
            }
        };
        let size: usize = own.tiles.iter().map(|tile| tile.wiring.instructions.len()).sum();
        self.known.push_front(own);
        self.known.truncate((KNOWN_INSTRUCTIONS / size.max(1)).clamp(1, KNOWN_ROUTES));
        Ok(self.known[0].route.clone())
    }
}

/// A tile's way through its stages.
struct Walk<'a> {
    own: &'a Wired,
    first_stage: u32,
    stage: usize,
    edges: EdgeReader<'a>,
    pieces: &'a [Piece],
    inputs: &'a [u32],
    /// The next slots to fill.
    post: usize,
    join: usize,
    inlets: InletSlots,
    /// For each outlet, where its part of `outlet_slot` begins, and how much of it has been sent.
    outlets: Vec<(usize, usize)>,
}

impl<'a> Walk<'a> {
    fn new(own: &'a Wired, first_stage: u32, pieces: &'a [Piece]) -> Self {
        let (wiring, mut end) = (&*own.wiring, 0);
        let outlets = own.outlets.iter().map(|outlet| {
            end += outlet.values as usize;
            (end - outlet.values as usize, 0)
        });
        Self {
            own,
            first_stage,
            stage: 0,
            edges: EdgeReader { stream: &wiring.edge_stream, lowest: 0 },
            pieces: &pieces[own.first_piece..],
            inputs: &wiring.join_slot,
            post: wiring.carried as usize,
            join: wiring.first_join_slot() as usize,
            inlets: InletSlots::new(&own.inlets, wiring.first_inlet_slot()),
            outlets: outlets.collect(),
        }
    }
}

struct Make<'a> {
    model: &'a Model,
    router: &'a mut Router,
    tiles: &'a [Wired],
    ends_at_cut: bool,
    pieces: &'a [Piece],
}

impl Vectorised for Make<'_> {
    type Output = Result<Route, SimError>;

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) -> Self::Output {
        let Self { model, router, tiles, pieces, ends_at_cut } = self;
        let Router { first_bundles, ranks, places, posters, known, .. } = router;
        let (mut order, mut walks, mut next) = (Vec::new(), Vec::new(), FIRST_PLACE as i32);
        for (at, (tile, places)) in tiles.iter().zip(&mut *places).enumerate() {
            let wiring = &*tile.wiring;
            walks.push(Walk::new(tile, order.len() as u32, pieces));
            order.extend(wiring.stages.iter().map(|stage| (stage.level, at as u32)));
            places.resize(places.len().max(wiring.slots() as usize + LANES), 0);
            let carried = &mut places[..wiring.carried as usize];
            carried.iter_mut().zip(next..).for_each(|(own, place)| *own = place);
            next += carried.len().next_multiple_of(LANES) as i32;
        }
        order.sort_unstable();
        posters.rows.clear();
        posters.inputs.clear();
        let entering = (next as u32 - FIRST_PLACE) as usize;
        let mut route = Route { works: Vec::with_capacity(pieces.len()), ..Route::default() };
        if let Some(Known { route: last, .. }) = known.front() {
            route.columns.reserve(last.columns.len() * 9 / 8);
            route.edges.reserve(last.edges.len() * 9 / 8);
            route.places.reserve(last.places.len() * 9 / 8);
        }
        let naming = Naming::of(model.plan());
        let (head, batch) = (first_post(entering), Vec::new());
        let mut writer = Writer {
            route,
            posters,
            naming,
            head,
            batch,
            columns: 0,
            edges_done: 0,
            waits_done: 0,
        };
        let mut cuts = tiles.first().map_or(&[][..], |tile| &tile.wiring.cuts);
        for (level, at) in order.into_iter().map(|(level, at)| (level, at as usize)) {
            if cuts.first().is_some_and(|cut| cut.wait_level <= level) {
                cuts = &cuts[1..];
                writer.begin_cut();
            }
            let sends =
                writer.stage::<V::Narrow>(&mut walks[at], &mut places[at], first_bundles[at]);
            for &Prefix { channel, values } in sends {
                let Walk { own, outlets, .. } = &mut walks[at];
                let (own, (first, sent)) = (*own, &mut outlets[channel as usize]);
                let (first, done) = (*first, std::mem::replace(sent, (values as usize).max(*sent)));
                let slots = &own.wiring.outlet_slot[first + done..first + *sent];
                let to = own.outlets[channel as usize].to.index();
                let (_, inlet) = walks[to].inlets.find(ShardId(at as u32))?;
                let [from, to] = places.get_disjoint_mut([at, to]).or(Err(STRAY))?;
                let inlet = to[inlet.start as usize..inlet.end as usize].iter_mut().skip(done);
                inlet.zip(slots).for_each(|(place, &slot)| *place = from[slot as usize]);
            }
        }
        let mut carry = Vec::new();
        for (tile, places) in tiles.iter().zip(places) {
            carry.extend(tile.wiring.carry.iter().map(|&slot| places[slot as usize] as u32));
            carry.resize(carry.len().next_multiple_of(LANES), carry.last().copied().unwrap_or(0));
        }
        let named = if ends_at_cut { &[][..] } else { &carry };
        let (origins, noted) = Origins::of_window((entering, named), writer.posters, ranks);
        writer.reaches(carry.iter().chain(&noted).copied().min().unwrap_or(u32::MAX));
        if writer.route.cuts.iter().any(|cut| cut.places.is_empty()) {
            return Err(SimError::Inconsistent("no rank waits for a cut"));
        }
        Ok(Route { entering, values: writer.head, carry, noted, origins, ..writer.route })
    }
}

struct Writer<'a> {
    route: Route,
    posters: &'a mut Posters,
    naming: Naming,
    /// The place of the next post.
    head: u32,
    /// The open batch's columns of works, and how many of those it uses.
    batch: Vec<Vec<Work>>,
    columns: usize,
    /// Those of the route that are in a column.
    edges_done: usize,
    waits_done: usize,
}

#[inline(always)]
pub(super) fn lane_numbers<N: Vector>() -> N {
    N::load(&Lanes::of(|lane| lane as i64), Mask::MAX)
}

impl Writer<'_> {
    fn begin_cut(&mut self) {
        let Route { stages, columns, edges, works, cuts, .. } = &mut self.route;
        let [stages, columns, edges, works] =
            [stages.len(), columns.len(), edges.len(), works.len()];
        let mark = Mark { stages, columns, edges, works };
        cuts.push(Cut { mark, places: Vec::new() });
    }

    #[inline(always)]
    fn end_batch(&mut self) {
        let Route { columns, waits, edges, works, .. } = &mut self.route;
        let own = waits.len() - std::mem::replace(&mut self.waits_done, waits.len());
        columns.extend((own > 0).then_some(Column::Waits(own as u32)));
        let own = edges.len() - std::mem::replace(&mut self.edges_done, edges.len());
        columns.extend((own > 0).then_some(Column::Edges(own as u32)));
        for column in &mut self.batch[..std::mem::take(&mut self.columns)] {
            columns.push(Column::Works(column.len() as u32));
            works.append(column);
        }
    }

    #[inline(always)]
    fn reaches(&mut self, place: u32) {
        self.route.reach = self.route.reach.max(self.head.saturating_sub(place));
    }

    /// Gives the place of a post's first lane.
    #[inline(always)]
    fn post(&mut self, poster: Poster) -> u32 {
        self.posters.rows.push(poster);
        self.head += LANES as u32;
        self.head - LANES as u32
    }

    /// Writes a tile's next stage, and gives what that sends.
    #[inline(always)]
    fn stage<'a, N: Narrow>(
        &mut self,
        walk: &mut Walk<'a>,
        places: &mut [i32],
        first_bundle: usize,
    ) -> &'a [Prefix] {
        let wiring = &*walk.own.wiring;
        let before = wiring.stages.get(walk.stage.wrapping_sub(1)).copied().unwrap_or_default();
        let (own, posts_end) = (wiring.stages[walk.stage], wiring.first_inlet_slot() as usize);
        self.route.stages.push(walk.first_stage + walk.stage as u32);
        walk.stage += 1;
        let mut rest =
            &wiring.instructions[before.instructions as usize..own.instructions as usize];
        let code = |rest: &[Instruction]| rest.first().map_or(Code::Row, |next| next.code);
        while let Some(&Instruction { code: first, operand, .. }) = rest.split_off_first() {
            if first == Code::Join {
                let inputs = walk.inputs.split_off(..operand as usize).expect("wiring is checked");
                places[walk.join] = self.join::<N>(inputs, places) as i32;
                walk.join += 1;
            }
            if first != Code::Row {
                continue;
            }
            // The other tiles' stages have pushed this one out of the cache.
            prefetch(rest, 32, 128);
            prefetch(places, walk.post + 4 * LANES, 128);
            if walk.pieces[0].begins_batch {
                self.end_batch();
            }
            let bundle = first_bundle as u32 + operand;
            if let mask @ 1.. = walk.pieces[0].draws {
                self.route.waits.push(Wait { bundle, mask, is_cut: code(rest) == Code::Cut });
            }
            let one = |slot: u32| places[(slot as usize).min(places.len() - 1)];
            if code(rest) == Code::Cut {
                let mask = rest.split_off_first().map_or(0, |cut| cut.mask);
                let place = one(walk.edges.take(mask).0.of_lane(1, 0));
                self.edge(bundle, N::splat(place.into()), mask);
                if let Some(Cut { places, .. }) = self.route.cuts.last_mut()
                    && places.last() != Some(&(place as u32))
                {
                    places.push(place as u32);
                }
            } else if code(rest) == Code::Wait {
                rest = &rest[1..];
                while let [Instruction { code: Code::Edge, mask, .. }, later @ ..] = rest {
                    let causes: N = match walk.edges.take(*mask).0 {
                        Sources::One(slot) => N::splat(one(slot).into()),
                        Sources::Runs(runs) => in_runs(places, runs, *mask),
                        Sources::Any(pack) => entries(places, pack, *mask),
                    };
                    self.edge(bundle, causes, *mask);
                    rest = later;
                }
            }
            let mut next_place = self.head;
            while let [next @ Instruction { mask, .. }, later @ ..] = rest
                && matches!(next.code, Code::Work | Code::Post | Code::Enter)
            {
                if next.code == Code::Post {
                    let (_, region) = self.naming.split(next.operand.into());
                    let own = N::splat(self.post(Poster::Bundle(bundle, region)).into());
                    let to = &mut places[walk.post.min(posts_end)..posts_end];
                    (own + lane_numbers()).compress(to, *mask);
                    walk.post += mask.count_ones() as usize;
                }
                rest = later;
            }
            for column in 0.. {
                let piece = walk.pieces.split_off_first().expect("a row has its pieces");
                let Piece { mask, waited, noise, posts, .. } = *piece;
                if piece.does_anything() {
                    self.columns = self.columns.max(column + 1);
                    self.batch.resize_with(self.batch.len().max(self.columns), Vec::new);
                    let place = if posts { next_place } else { 0 };
                    self.batch[column].push(Work { bundle, place, mask, waited, noise });
                    next_place += if posts { LANES as u32 } else { 0 };
                }
                if piece.ends_row {
                    break;
                }
            }
        }
        self.end_batch();
        &wiring.sends[before.sends as usize..own.sends as usize]
    }

    #[inline(always)]
    fn edge<N: Narrow>(&mut self, bundle: u32, places: N, mask: Mask) {
        let starts = places - lane_numbers();
        let (lanes, lane) = (starts.lanes(), mask.trailing_zeros() as usize);
        let first = lanes.get(lane);
        let second = mask & !starts.equal(N::splat(first), mask);
        let other = if second == 0 { first } else { lanes.get(second.trailing_zeros() as usize) };
        let starts = if starts.equal(N::splat(other), second) == second && first.min(other) >= 0 {
            self.reaches(first.min(other) as u32);
            [first as u32, other as u32]
        } else if places.equal(N::splat(first + lane as i64), mask) == mask {
            let place = (first + lane as i64) as u32;
            self.reaches(place);
            [place, Edge::ONE]
        } else {
            self.reaches((N::splat(0) - places).greatest(mask).wrapping_neg() as u32);
            self.route.places.push(places.lanes());
            [self.route.places.len() as u32 - 1, Edge::ANY]
        };
        self.route.edges.push(Edge { bundle, mask, second, starts });
    }

    /// Gives the place of the latest of some slots.
    #[inline(always)]
    fn join<N: Narrow>(&mut self, inputs: &[u32], places: &[i32]) -> u32 {
        self.end_batch();
        let first = self.posters.inputs.len() as u32;
        for slots in inputs.chunks(LANES) {
            let mask = Mask::MAX >> (LANES - slots.len());
            let slots = N::load(&Lanes::of_first(slots, |&slot| slot.into()), mask);
            let own = N::look_up(places, slots, mask);
            self.posters.inputs.push((own.lanes().0, mask));
            self.edge(self.head, own, mask);
        }
        let end = self.posters.inputs.len() as u32;
        self.route.columns.extend((first < end).then_some(Column::Join(end - first)));
        self.edges_done = self.route.edges.len();
        self.post(Poster::Join(first, end))
    }
}
