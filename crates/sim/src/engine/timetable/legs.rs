//! The way back through the [`Ceilings`]: where a value was posted, and what one rank did in that row.
//!
//! A search visits few of a window's rows, so it reads each from its tile's program again.

use std::ops::RangeInclusive;

use ripplecast_tile::program::{Code, Mask, lanes_of};

use super::ceilings::{Ceilings, Post, Section, Step, Tile};
use super::marks::{Mark, Marks};
use super::pairs::Pairs;
use crate::effects::HALF;
use crate::engine::causes::{cost_ns, entries};
use crate::engine::memory::{Bundle, either};
use crate::engine::tape::Tape;
use crate::engine::tile_run::TileRun;
use crate::model::Rules;
use crate::vector::{Single, Vector, prefetch};

/// Stands for the slot of a leg's end.
const END: u32 = u32::MAX;

/// Where a time comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// It always is its ceiling after the section's start.
    Start,
    /// It has yet to be [traced](Ceilings::trace).
    Slot {
        tile: u32,
        slot: u32,
    },
    /// A lane of a row, as far as it posts a slot.
    Leg {
        step: u32,
        lane: u8,
        slot: u32,
    },
    Join {
        step: u32,
    },
}

/// Neighbouring pieces of work that detours either all interrupt, or none.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Work {
    pub ns: i64,
    pub is_noisy: bool,
}

/// A time of a section.
#[derive(Clone, Copy, Debug)]
pub(super) struct Value {
    pub source: Source,
    /// From the section's start.
    pub ceiling_ns: i64,
    pub mark: Mark,
}

impl Value {
    pub const START: Self = Self { source: Source::Start, ceiling_ns: 0, mark: Mark::None };
}

/// What a leg begins after.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cause {
    /// Of a slot it has only the source.
    value: Value,
    pub cost_ns: i64,
}

/// One lane of a row.
#[derive(Debug, Default)]
pub(super) struct Leg {
    pub causes: Vec<Cause>,
    pub phase: u32,
    /// Those of its window, with its rank's offset.
    pairs: Option<(Pairs, i64)>,
    works: Vec<Work>,
    /// Each slot, with the number of whole works before it and the part of the next.
    posts: Vec<(u32, usize, Work)>,
    bundle: Box<Bundle<i64>>,
}

impl Leg {
    /// If it is short, the most that detours add to so much of it after a cause, beyond the cause's ceiling.
    #[inline]
    pub fn paired_ns(
        &self,
        (section, work_ns): (&Section, i64),
        (mark, cost_ns): (Mark, i64),
    ) -> Option<i64> {
        let (Some((pairs, offset_ns)), Mark::Offset(mark)) = (self.pairs, mark) else {
            return None;
        };
        let apart_ns = Single(section.marked_ns + cost_ns + work_ns);
        (work_ns < pairs.short_ns)
            .then(|| pairs.charge_ns(Single(mark.into()), Single(offset_ns), apart_ns)[0].0)
    }

    /// What it does before it posts a slot, the last first.
    pub fn works_before(&self, slot: u32) -> impl Iterator<Item = Work> {
        let post = self.posts.iter().find(|post| post.0 == slot);
        let &(_, count, last) = post.expect("a slot was traced to the leg that posts it");
        [last].into_iter().chain(self.works[..count].iter().rev().copied())
    }
}

impl Ceilings {
    #[inline]
    pub fn slot(&self, section: &Section, tile: u32, slot: u32) -> Value {
        let own @ Tile { staged, recorded, marks, .. } = &self.tiles[tile as usize];
        let time = staged.run.memory.time(slot);
        let is_fixed = time.0 <= section.start_ns
            || recorded.as_ref().is_some_and(|own| own.slots.time(slot) + section.offset() == time);
        let source = if is_fixed { Source::Start } else { Source::Slot { tile, slot } };
        Value {
            source,
            ceiling_ns: time.0 - section.start_ns,
            mark: Mark::of(marks, own.mark_of(slot)),
        }
    }

    #[inline]
    pub fn value(&self, section: &Section, cause: &Cause) -> Value {
        match cause.value.source {
            Source::Slot { tile, slot } => self.slot(section, tile, slot),
            _ => cause.value,
        }
    }

    /// The next of some slots whose ceiling is `wanted`. Raises `lower_ns` to the lower ones that it passes.
    pub fn find(
        &self,
        (section, tile): (&Section, u32),
        slots: &mut std::slice::Iter<'_, u32>,
        wanted_ns: RangeInclusive<i64>,
        lower_ns: &mut i64,
    ) -> Option<u32> {
        either!(&self.tiles[tile as usize].staged.run.memory, own => {
            let (times, zero_ns) = (&own.slots.times[..], own.slots.zero_ns - section.start_ns);
            slots.copied().find(|&slot| {
                let ns = zero_ns + Single(times[slot as usize]).get(0);
                *lower_ns = (*lower_ns).max(if ns < *wanted_ns.start() { ns } else { i64::MIN });
                wanted_ns.contains(&ns)
            })
        })
    }

    /// Follows a slot to the step that fills it. `None` if the tiles are damaged.
    pub fn trace(&self, mut at: usize, mut slot: u32) -> Option<Source> {
        // A value is carried at most once a window, and sent at most once.
        for _ in 0..=2 * self.tiles.len() {
            let tile @ Tile { shard, staged, peers, joins, .. } = &self.tiles[at];
            let wiring = staged.wiring();
            if slot < wiring.carried {
                at = at.checked_sub(peers.len())?;
                slot = self.tiles[at].staged.wiring().carry[slot as usize];
            } else if slot < wiring.first_inlet_slot() {
                let post = tile.post(slot)?;
                let lane = lanes_of(post.mask).nth((slot - post.first) as usize)? as u8;
                return Some(Source::Leg { step: post.step, lane, slot });
            } else if let Some(join) = slot.checked_sub(wiring.first_join_slot()) {
                return Some(Source::Join { step: *joins.get(join as usize)? });
            } else {
                let mut place = slot - wiring.first_inlet_slot();
                let inlet = staged.run.program.inlets.iter().find(|inlet| {
                    place.checked_sub(inlet.values).map(|rest| place = rest).is_none()
                })?;
                let all = &self.tiles[peers.clone()];
                at = peers.start + all.binary_search_by_key(&inlet.from, |own| own.shard).ok()?;
                let program = &self.tiles[at].staged.run.program;
                let before = program.outlets.iter().take_while(|outlet| outlet.to != *shard);
                place += before.map(|outlet| outlet.values).sum::<u32>();
                slot = *program.wiring.outlet_slot.get(place as usize)?;
            }
        }
        None
    }

    /// The tile of a join, and its inputs.
    pub fn inputs(&self, step: u32) -> (u32, &[u32]) {
        let Step { tile, cursor, .. } = self.log.steps[step as usize];
        let wiring = self.tiles[tile as usize].staged.wiring();
        let count = wiring.instructions[cursor.instruction as usize].operand;
        (tile, &wiring.join_slot[cursor.input as usize..][..count as usize])
    }

    pub fn prefetch_step(&self, step: u32) {
        prefetch(&self.log.steps, step as usize, 128);
    }

    /// Asks for the memory that [`Self::read`] will need.
    pub fn prefetch_row(&self, step: u32) {
        let Step { tile, ref cursor, until, starts, bundle, .. } = self.log.steps[step as usize];
        let program = &self.tiles[tile as usize].staged.run.program;
        Tape::<false>::new(program, cursor, until, 0).prefetch(0, 256);
        prefetch(&self.log.starts_ns, starts as usize, 128);
        prefetch(&self.log.marks, starts as usize, 64);
        prefetch(&self.tiles[tile as usize].tracks, bundle as usize, 128);
    }

    pub fn read(
        &mut self,
        (rules, section): (&Rules, &Section),
        (step, lane): (u32, u8),
        leg: &mut Leg,
    ) {
        let (Step { tile, bundle: index, cursor, until, mut before, mask, starts, prices }, bit) =
            (self.log.steps[step as usize], 1 << lane as Mask);
        let (place, at) = ((mask & (bit - 1)).count_ones(), usize::from(lane));
        let ceiling_ns = self.log.starts_ns[(starts + place) as usize] - section.start_ns;
        let own = loop {
            match self.log.steps.get(before as usize).filter(|_| ceiling_ns > 0) {
                Some(row) if row.mask & bit == 0 => before = row.before,
                Some(_) => break Source::Leg { step: before, lane, slot: END },
                None => break Source::Start,
            }
        };
        let Leg { causes, phase, pairs, works, posts, bundle } = leg;
        causes.clear();
        let mark =
            Mark::of(&self.tiles[tile as usize].marks, self.log.marks[(starts + place) as usize]);
        causes.push(Cause { value: Value { source: own, ceiling_ns, mark }, cost_ns: 0 });
        works.clear();
        posts.clear();

        let own = &mut self.tiles[tile as usize];
        let index = index as usize;
        let has_noise = own.tracks[index].noisy & bit != 0;
        *phase = own.tracks[index].phases.0[at] as u32;
        *pairs = if let Marks::Pairs(pairs) = own.marks {
            Some((pairs, own.tracks[index].offsets.get(at)))
        } else {
            None
        };
        let (TileRun { program, memory, state, .. }, first) = (&mut own.staged.run, prices + place);
        let (prices, wiring) = (&mut state.prices, &*program.wiring);
        let is_plain = prices.effects.is_plain();
        if !is_plain {
            [bundle.fraction.0[at], bundle.profile.0[at]] = self.log.prices[first as usize];
        }
        let (mut tape, mut work) =
            (Tape::<true>::new(program, &cursor, until, bit), Work::default());
        let mut wait = tape.next().expect("a row has the lanes that post in it");
        while let Some(next) = tape.next() {
            if next.code == Code::Work {
                let before = &wiring.instructions[until as usize - tape.instructions.len() - 2];
                let (mut ns, mut is_noisy) = (tape.times::<Single>(bit), has_noise);
                if !is_plain {
                    is_noisy &= prices.noisy::<Single<i32>, _>(bundle, next.operand, bit) != 0;
                    ns = if prices.scales { prices.scaled(bundle, next, ns) } else { ns };
                }
                // Work of no length takes no time, but a wait cannot end inside a detour.
                if is_noisy != work.is_noisy && (ns.0 > 0 || before.code == Code::Edge) {
                    works.push(std::mem::replace(&mut work, Work { ns: 0, is_noisy }));
                }
                work.ns += ns.0;
            } else if next.code == Code::Post {
                posts.push((tape.posts(bit), works.len(), work));
            } else if next.code == Code::Edge {
                let (sources, links) = tape.edges(bit);
                let link_ns = entries::<Single>(&prices.link_ns, links, bit);
                let ns =
                    cost_ns::<_, true, false>(&mut tape, prices, (bundle, wait, next), link_ns);
                let slot = sources
                    .of_lane(1, 0)
                    .min(either!(&*memory, own => own.slots.times.len()) as u32 - 1);
                causes.push(Cause {
                    value: Value { source: Source::Slot { tile, slot }, ..Value::START },
                    cost_ns: ns.0,
                });
            } else if next.code == Code::Enter {
                bundle.phase.0[at] = tape.times::<Single<i32>>(bit).0;
                let naming = either!(&*memory, own => {
                    bundle.origin.0[at] = own.bundles[index].origin.get(at);
                    own.slots.naming
                });
                prices.choose_profiles((rules, &wiring.classes, naming), bundle, bit);
            } else {
                tape.times::<Single>(bit);
                (wait, bundle.fraction.0[at]) = (next, HALF as i32);
                if next.code == Code::Cut {
                    tape.edges(bit);
                    causes[0] = Cause { value: Value::START, cost_ns: 0 };
                }
            }
        }
        posts.push((END, works.len(), work));
        for cause in causes {
            if let Source::Slot { slot, .. } = cause.value.source {
                either!(&own.staged.run.memory, own => own.slots.prefetch(slot, 1));
                prefetch(&own.posts, own.likely_post(slot), 1);
            }
        }
    }
}

impl Tile {
    /// Where a slot's post would be if all were of one size.
    fn likely_post(&self, slot: u32) -> usize {
        let wiring = self.staged.wiring();
        slot.saturating_sub(wiring.carried) as usize * self.posts.len()
            / wiring.posts.max(1) as usize
    }

    fn post(&self, slot: u32) -> Option<&Post> {
        let has = |post: &&Post| slot.wrapping_sub(post.first) < post.mask.count_ones();
        let likely = self.posts.get(self.likely_post(slot)).filter(has);
        likely
            .or_else(|| self.posts[..self.posts.partition_point(|post| post.first <= slot)].last())
    }
}
