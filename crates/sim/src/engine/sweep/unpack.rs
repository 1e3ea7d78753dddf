//! Unpacks one variant of a slab: prices each window's tiles, finds its route, and puts the lengths in
//! the route's order.

use std::sync::Arc;

use bytes::Bytes;
use ripplecast_tile::program::{LANES, Mask};
use ripplecast_tile::{Arrival, ShardId};
use ripplecast_trace::{Nanos, RankId};

use super::boundary::{Boundary, rows};
use super::clocks::Memory as Clocks;
use super::delays::DelayGraph;
use super::draws;
use super::lengths::Lengths;
use super::origins::Origins;
use super::pricing::Price;
use super::rounding::Unrounded;
use super::route::Route;
use super::router::{KNOWN_ROUTES, Wired};
use super::scratch::{Scratch, Tools};
use super::skeleton::Skeleton;
use crate::effects::Effects;
use crate::engine::SimError;
use crate::engine::dense::Turn;
use crate::engine::memory::{Width, either};
use crate::engine::state::{ShardState, after_cut};
use crate::engine::tile_run::TileRun;
use crate::noise::Detours;
use crate::vector::Lanes;
use crate::{Model, stop};

#[derive(Debug)]
pub(super) struct Window {
    pub route: Arc<Route>,
    pub lengths: Lengths,
    /// Where the lengths go on after each of the route's cuts, if the sweep may begin afresh at those.
    pub cuts: Vec<usize>,
    /// Whether the one before it ended at a cut.
    pub follows_cut: bool,
    pub ends_at_cut: bool,
    /// Whether the slab's end needs the times that its route notes.
    pub is_noted: bool,
}

/// One variant of a slab. Bundles are counted through all shards.
#[derive(Debug, Default)]
pub(super) struct Course {
    pub windows: Vec<Window>,
    /// Whether it is worth trying lanes of 32 bits.
    pub is_narrow: bool,
    /// By bundle, the lanes that have ranks.
    pub lanes: Vec<Mask>,
    /// By bundle, then by source, with their places yet to be found.
    pub detours: Vec<Detours>,
    /// By bundle. It is empty unless noise is drawn from waits.
    pub origins_of_draws: Vec<draws::Origins>,
    /// For each cut, its time after the first one's if no rank meets a detour.
    pub quiet_cuts_ns: Vec<i64>,
    /// For each cut, that of the section before it, until it is used. It is empty unless the slab is pruned.
    pub skeletons: Vec<Option<Skeleton>>,
    /// The last cut that they lead to from the slab's start, and its time.
    pub skimmed: Option<(usize, i64)>,
    /// How many cuts its sweep has passed over.
    pub passed: usize,
    pub delays: DelayGraph,
    /// Through how many windows its sweep has followed that.
    pub followed: usize,
    /// For a sweep in narrow lanes, which should not have to wait for the system to find it.
    pub memory: Clocks<i32>,
    pub origins: Origins,
    pub boundary: Boundary,
    pub recorded_ns: i64,
    /// By shard.
    pub pieces: Vec<Vec<Unrounded>>,
    /// By bundle, the lanes that have yet to end the leg that they began in.
    pub unrounded: Vec<Mask>,
    /// By shard, how many values it begins with.
    pub entering: Vec<usize>,
    /// By shard, its state so far. Only its fractions and the number of its values hold.
    pub states: Vec<ShardState>,
    route_bytes: usize,
}

impl Course {
    pub fn cuts(&self) -> usize {
        self.windows.iter().map(|window| window.cuts.len()).sum()
    }

    pub fn ends_at_cut(&self) -> bool {
        self.windows.last().is_some_and(|last| last.ends_at_cut)
    }

    pub fn bytes(&self) -> u64 {
        let states = self.states.iter().map(|own| 40 * own.clocks.len() + 48 * own.carried.len());
        let windows = self.windows.iter().map(|own| own.lengths.used + 16 * own.cuts.len());
        let rest = self.pieces.iter().map(|own| size_of_val(&**own)).sum::<usize>()
            + 2 * size_of_val(&*self.detours)
            + self.skeletons.iter().flatten().map(|own| size_of_val(&*own.hops)).sum::<usize>()
            + size_of_val(&*self.origins_of_draws)
            + self.delays.bytes()
            + self.route_bytes;
        (states.chain(windows).sum::<usize>() + rest) as u64
    }
}

pub(super) struct Unpacking {
    /// The next.
    turn: Turn,
    course: Course,
}

impl Unpacking {
    pub fn new(model: &Model, turn: Turn) -> Self {
        let (shards, rules) = (&model.plan().shards, &model.variants[turn.variant as usize]);
        let is_fresh = model.fresh_start(turn.window) == turn.window;
        let mut course = Course { is_narrow: true, ..Course::default() };
        for (at, shard) in shards.iter().enumerate() {
            let scales = || Effects::new(rules, ShardId(at as u32), &[]).scales;
            let is_unrounded = !is_fresh && scales();
            let lanes = |own: &[RankId]| Mask::MAX >> (LANES - own.len());
            let lanes = shard.ranks.chunks(LANES).map(lanes);
            course.pieces.push(Vec::new());
            course.lanes.extend(lanes.clone());
            course.unrounded.extend(lanes.map(|lanes| if is_unrounded { lanes } else { 0 }));
            course.states.push(ShardState {
                clocks: vec![Nanos::ZERO; shard.ranks.len()],
                ..ShardState::default()
            });
        }
        if rules.draws_from_waits() {
            course.origins_of_draws = vec![draws::Origins::default(); course.lanes.len()];
        }
        Self { turn, course }
    }

    /// Single events are priced with their fractions, so those must then be known.
    pub fn takes_more(&self, model: &Model, tools: &Tools) -> bool {
        let rules = &model.variants[self.turn.variant as usize];
        (0..).zip(tools.router.first_bundles.windows(2)).all(|(shard, own)| {
            self.course.unrounded[own[0]..own[1]].iter().all(|&lanes| lanes == 0)
                || !rules.changes_an_event(model.plan(), self.turn.window, ShardId(shard))
        })
    }

    pub fn bytes(&self) -> u64 {
        self.course.bytes()
    }

    pub fn finish(mut self) -> Course {
        self.course.states.iter_mut().for_each(|own| own.detours = Vec::new());
        let Course { windows, origins, .. } = &mut self.course;
        let first = origins.skip_unneeded(windows.iter().map(|own| own.route.noted.len()));
        windows[first..].iter_mut().for_each(|own| own.is_noted = !own.route.noted.is_empty());
        Course {
            boundary: Boundary::new(&self.course.entering, &self.course.states),
            ..self.course
        }
    }

    fn price(
        &mut self,
        model: &Model,
        (Tools { decoder, spares, priced, router, .. }, tile): (&mut Tools, &Bytes),
        at: usize,
    ) -> Result<Wired, SimError> {
        let Self { turn, course } = self;
        let (setting, is_first) =
            (turn.setting(model, ShardId(at as u32)), course.windows.is_empty());
        let mut state = std::mem::take(&mut course.states[at]);
        if is_first {
            let carried = decoder.program(setting.shard, tile)?.wiring.carried as usize;
            state.carried.resize(carried, Arrival::default());
            course.entering.push(carried);
        }
        let mut run = TileRun::decode(setting, (decoder, tile), (state, spares))?;
        course.is_narrow &= matches!(run.memory, Width::Narrow(_));
        if is_first {
            let all = &mut course.detours;
            either!(&run.memory, own => all.extend(own.detours.iter().map(|it| it.moved(0))));
            let count = router.first_bundles[at + 1] * setting.rules.patterns.len();
            all.resize(count, Detours::new(Lanes::splat(0), 0));
        }
        let (first_piece, first_bundle) = (priced.pieces.len(), router.first_bundles[at]);
        let (rules, unrounded) = (setting.rules, &mut course.unrounded[first_bundle..]);
        let origins = course.origins_of_draws.get_mut(first_bundle..).unwrap_or_default();
        let price = Price { priced, rules, run: &mut run, first_bundle, unrounded, origins };
        let end = model.instructions.run(price);
        run.check_end(&end)?;
        course.states[at] = run.end(setting);
        course.states[at].carried.fill(Arrival::default());
        course.states[at].draws.clear();
        spares.keep(run.memory);
        let ripplecast_tile::Program { wiring, inlets, outlets, .. } = run.program;
        Ok(Wired { first_piece, inlets, outlets, wiring })
    }

    pub fn add(
        &mut self,
        model: &Model,
        (tools, scratch): (&mut Tools, &Scratch),
        tiles: &[Bytes],
    ) -> Result<(), SimError> {
        tools.priced.clear();
        let wired = tiles.iter().enumerate().map(|(at, tile)| self.price(model, (tools, tile), at));
        let wired = wired.collect::<Result<_, _>>()?;
        let (Self { turn, course }, Tools { router, priced, .. }) = (self, tools);
        let ends_at_cut = model.plan().windows[turn.window.index()].cut;
        let route = router.route(model, (wired, ends_at_cut), &priced.pieces)?;
        let part = |&at: &u32| priced.stages[at as usize]..priced.stages[at as usize + 1];
        let (lengths, places) = priced.lengths.gathered(route.stages.iter().map(part), scratch);
        if !priced.unrounded.is_empty() {
            let mut moved = vec![0; places.len()];
            route.stages.iter().zip(&places).for_each(|(&at, &to)| moved[at as usize] = to);
            for (stage, own) in priced.unrounded.drain(..) {
                let shard = router.first_bundles.partition_point(|&first| first <= own.bundle) - 1;
                let place = own.place - priced.stages[stage] + moved[stage];
                course.pieces[shard].push(Unrounded { window: course.windows.len(), place, ..own });
            }
        }
        if course.windows.is_empty() {
            course.origins = Origins::entering(
                rows(course.entering.iter().copied()).last().map_or(0, |own| own.end * LANES),
            );
        }
        course.origins.pass(&route.origins);
        if ends_at_cut {
            if route.cuts.is_empty() {
                return Err(SimError::Inconsistent("a window lacks the cut that ends it"));
            }
            course.origins.pass_cut(route.carry.len(), after_cut(Nanos::ZERO));
            course.unrounded.fill(0);
        }
        let cuts = route.cuts.iter().filter(|_| course.origins_of_draws.is_empty());
        let cuts = cuts.map(|cut| places[cut.mark.stages]).collect();
        if !course
            .windows
            .iter()
            .rev()
            .take(KNOWN_ROUTES)
            .any(|own| Arc::ptr_eq(&own.route, &route))
        {
            course.route_bytes += route.bytes();
        }
        let follows_cut = turn.window.0 > 0 && model.fresh_start(turn.window) == turn.window;
        course.windows.push(Window {
            route,
            lengths,
            cuts,
            follows_cut,
            ends_at_cut,
            is_noted: false,
        });
        let plan = model.plan();
        course.recorded_ns +=
            (plan.windows[turn.window.index()].end - plan.window_start(turn.window)).0;
        turn.window.0 += 1;
        stop::check();
        Ok(())
    }
}
