//! Unpacks one variant of a slab: all of a window's tiles together, stage by stage in the order of
//! their levels. A value that crosses shards is not copied, since both name it by the same place.

use bytes::Bytes;
use ripplecast_tile::program::{LANES, Mask};
use ripplecast_tile::{Arrival, Decoder, ShardId};
use ripplecast_trace::{Nanos, RankId};

use super::ops::{FIRST_PLACE, Window};
use super::origins::{Origins, Posters};
use super::rounding::Piece;
use super::rows::{Stage, Writer, bundled};
use crate::effects::Effects;
use crate::engine::SimError;
use crate::engine::dense::Turn;
use crate::engine::levels::Staged;
use crate::engine::memory::{Spares, Width, either};
use crate::engine::slots::{InletSlots, STRAY};
use crate::engine::state::{ShardState, after_cut};
use crate::engine::tile_run::TileRun;
use crate::noise::Detours;
use crate::span::{FIRST_NS, LATEST_NS};
use crate::vector::Lanes;
use crate::{Model, stop};

/// One variant of a slab. Bundles are counted through all shards.
#[derive(Debug, Default)]
pub(super) struct Course {
    pub windows: Vec<Window>,
    /// Whether it is worth trying lanes of 32 bits.
    pub is_narrow: bool,
    /// By bundle, then by source, with their places yet to be found.
    pub detours: Vec<Detours>,
    pub origins: Origins,
    pub pieces: Vec<Piece>,
    /// By bundle, the lanes that have yet to end the leg that they began in.
    pub unrounded: Vec<Mask>,
    /// By shard, how many values it begins with.
    pub entering: Vec<usize>,
    /// By shard, its state so far. Only its fractions and the number of its values hold.
    pub states: Vec<ShardState>,
}

impl Course {
    pub fn bytes(&self) -> u64 {
        let states = self.states.iter().map(|own| 16 * (own.clocks.len() + own.carried.len()));
        let rest = size_of_val(&*self.pieces) + size_of_val(&*self.detours) + states.sum::<usize>();
        self.windows.iter().map(Window::bytes).sum::<u64>() + rest as u64
    }
}

pub(super) struct Unpacking {
    /// The next.
    turn: Turn,
    course: Course,
    /// For each shard, and one more.
    first_bundles: Vec<usize>,
    ranks: Vec<[RankId; LANES]>,
    /// By shard, then by slot.
    places: Vec<Vec<i32>>,
    posters: Posters,
    spares: Spares,
    recorded_ns: i64,
}

impl Unpacking {
    /// Of the states that it begins with it needs only the fractions, and can do without.
    pub fn new(model: &Model, turn: Turn, known: Option<Vec<ShardState>>) -> Self {
        let (shards, rules) = (&model.plan().shards, &model.variants[turn.variant as usize]);
        let is_fresh = model.fresh_start(turn.window) == turn.window;
        let mut course = Course { is_narrow: true, ..Course::default() };
        let (mut first_bundles, mut ranks) = (vec![0], Vec::new());
        for (at, shard) in shards.iter().enumerate() {
            ranks.extend(bundled(&shard.ranks));
            first_bundles.push(ranks.len());
            let scales = || Effects::new(rules, ShardId(at as u32), &[]).scales;
            let is_unrounded = known.is_none() && !is_fresh && scales();
            let lanes = |own: &[RankId]| Mask::MAX >> (LANES - own.len());
            let lanes = shard.ranks.chunks(LANES).map(lanes);
            course.unrounded.extend(lanes.map(|lanes| if is_unrounded { lanes } else { 0 }));
            course.states.push(ShardState {
                clocks: vec![Nanos::ZERO; shard.ranks.len()],
                fractions: known.as_ref().map_or(Vec::new(), |all| all[at].fractions.clone()),
                ..ShardState::default()
            });
        }
        let (places, (posters, spares)) = (vec![Vec::new(); shards.len()], Default::default());
        Self { turn, course, first_bundles, ranks, places, posters, spares, recorded_ns: 0 }
    }

    /// Single events are priced with their fractions, so those must then be known.
    pub fn takes_more(&self, model: &Model) -> bool {
        let rules = &model.variants[self.turn.variant as usize];
        (0..).zip(self.first_bundles.windows(2)).all(|(shard, own)| {
            self.course.unrounded[own[0]..own[1]].iter().all(|&lanes| lanes == 0)
                || !rules.changes_an_event(model.plan(), self.turn.window, ShardId(shard))
        })
    }

    pub fn bytes(&self) -> u64 {
        self.course.bytes()
    }

    pub fn finish(self) -> Course {
        self.course
    }

    fn open(
        &mut self,
        model: &Model,
        decoder: &mut Decoder,
        tiles: &[Bytes],
    ) -> Result<Vec<(Staged, InletSlots)>, SimError> {
        let (is_first, mut next_place) = (self.course.windows.is_empty(), FIRST_PLACE as i32);
        let mut open = Vec::with_capacity(tiles.len());
        for (at, tile) in tiles.iter().enumerate() {
            let setting = self.turn.setting(model, ShardId(at as u32));
            let mut state = std::mem::take(&mut self.course.states[at]);
            if is_first {
                let carried = decoder.program(setting.shard, tile)?.wiring.carried as usize;
                state.carried.resize(carried, Arrival::default());
                self.course.entering.push(carried);
            }
            let run = TileRun::decode(setting, (decoder, tile), (state, &mut self.spares))?;
            let (wiring, places) = (&*run.program.wiring, &mut self.places[at]);
            places.resize(places.len().max(wiring.slots() as usize + LANES), 0);
            let carried = &mut places[..wiring.carried as usize];
            carried.iter_mut().zip(next_place..).for_each(|(own, place)| *own = place);
            next_place += wiring.carried as i32;
            self.course.is_narrow &= matches!(run.memory, Width::Narrow(_));
            if is_first {
                let all = &mut self.course.detours;
                either!(&run.memory, own => all.extend(own.detours.iter().map(|it| it.moved(0))));
                let count = self.first_bundles[at + 1] * setting.rules.patterns.len();
                all.resize(count, Detours::new(Lanes::splat(0), 0));
            }
            let inlets = InletSlots::new(&run.program.inlets, wiring.first_inlet_slot());
            open.push((Staged::new(run), inlets));
        }
        if is_first {
            self.course.origins = Origins::entering(self.course.entering.iter().sum());
        }
        Ok(open)
    }

    pub fn add(
        &mut self,
        model: &Model,
        decoder: &mut Decoder,
        tiles: &[Bytes],
    ) -> Result<(), SimError> {
        let mut open = self.open(model, decoder, tiles)?;
        let Self { turn, course, first_bundles, places, posters, .. } = self;
        let mut order = Vec::new();
        for (at, (tile, _)) in open.iter().enumerate() {
            order.extend(tile.wiring().stages.iter().map(|stage| (stage.level, at as u32)));
        }
        order.sort_unstable();
        posters.rows.clear();
        posters.inputs.clear();
        let mut writer = Writer {
            window: course.windows.last().map_or_else(Window::default, Window::like),
            number: course.windows.len(),
            posters,
            pieces: &mut course.pieces,
            head: course.origins.first_post(),
            bundle: None,
        };
        for at in order.into_iter().map(|(_, at)| at as usize) {
            model.instructions.run(Stage {
                writer: &mut writer,
                rules: &model.variants[turn.variant as usize],
                tile: &mut open[at].0,
                places: &mut places[at],
                first_bundle: first_bundles[at] as u32,
                unrounded: &mut course.unrounded[first_bundles[at]..],
            });
            for send in open[at].0.pass() {
                let (to, first, own) = open[at].0.send(send);
                let (_, inlet) = open[to.index()].1.find(ShardId(at as u32))?;
                let [from, to] = places.get_disjoint_mut([at, to.index()]).or(Err(STRAY))?;
                let inlet = to[inlet.start as usize..inlet.end as usize].iter_mut();
                let slots = &open[at].0.wiring().outlet_slot[own];
                let pairs = inlet.skip(first as usize).zip(slots);
                pairs.for_each(|(place, &slot)| *place = from[slot as usize]);
            }
        }
        for (at, (Staged { mut run, cursor, .. }, _)) in open.into_iter().enumerate() {
            run.check_end(&cursor)?;
            let carry = run.program.wiring.carry.iter();
            writer.window.carry.extend(carry.map(|&slot| places[at][slot as usize] as u32));
            course.states[at] = run.end(turn.setting(model, ShardId(at as u32)));
            course.states[at].carried.fill(Arrival::default());
            self.spares.keep(run.memory);
        }
        let (plan, window) = (model.plan(), &mut writer.window);
        let own = &plan.windows[turn.window.index()];
        if own.cut {
            course.origins.pass_cut(window.carry.len(), after_cut(Nanos::ZERO));
            course.unrounded.fill(0);
        } else {
            course.origins.pass(window, writer.posters, &self.ranks);
        }
        let oldest = window.carry.iter().chain(&window.noted).copied().min();
        writer.reaches(oldest.unwrap_or(u32::MAX));
        writer.window.close();
        course.windows.push(writer.window);
        self.recorded_ns += (own.end - plan.window_start(turn.window)).0;
        course.is_narrow &= self.recorded_ns <= LATEST_NS - FIRST_NS;
        turn.window.0 += 1;
        stop::check();
        Ok(())
    }
}
