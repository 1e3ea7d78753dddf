//! A graph's stored programs as one list of rows from each cut to the next, and a bare kernel for it.
//!
//! Slots are numbered over all shards, and times are unpacked. Each section has a clock of its own,
//! and its slot 0 is the cut before it. The kernel does the recurrence and adds up the waiting. It
//! has no noise, digest or causes, and needs AVX-512.

use std::arch::x86_64::*;
use std::ops::Range;

use ripplecast_sim::{MemoryGraph, Read, Source};
use ripplecast_tile::packed::Pack;
use ripplecast_tile::program::{Code, LANES, Mask};
use ripplecast_tile::{Decoder, Part, Program, ShardId, WindowId};

const NONE: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Op {
    /// These three have a time for each lane. Edges come from one slot, from slots in a row, or from
    /// the next of the `sources`.
    Work(Mask),
    EdgeFromOne(Mask, u32),
    EdgeFromRun(Mask, u32),
    EdgeFromAny(Mask, u32),
    Post(Mask, u32),
    /// Fills a slot from some of the `sources`.
    Join {
        slot: u32,
        first: u32,
        count: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Row {
    pub shard: u32,
    pub bundle: u32,
    /// It is empty for a join.
    pub mask: Mask,
    pub ops: Range<u32>,
    pub times: usize,
}

#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub struct Wiring {
    pub rows: Vec<Row>,
    pub ops: Vec<Op>,
    pub sources: Vec<u32>,
    pub slots: u32,
    pub bundles: usize,
}

#[derive(Debug, Default)]
pub struct Section {
    pub wiring: Wiring,
    pub times: Vec<i32>,
    /// When the recording's last rank entered the cut, if a window ends there.
    pub recorded_end_ns: Option<i64>,
}

impl Wiring {
    pub fn ops_of(&self, row: &Row) -> &[Op] {
        &self.ops[row.ops.start as usize..row.ops.end as usize]
    }

    /// That of the edge of one of an op's lanes, counted among those lanes.
    pub fn source(&self, op: Op, index: u32) -> Option<u32> {
        match op {
            Op::EdgeFromOne(_, slot) => Some(slot),
            Op::EdgeFromRun(_, first) => Some(first + index),
            Op::EdgeFromAny(_, first) => Some(self.sources[(first + index) as usize]),
            _ => None,
        }
    }

    pub fn inputs(&self, first: u32, count: u32) -> &[u32] {
        &self.sources[first as usize..][..count as usize]
    }
}

impl Op {
    pub fn mask(self) -> Mask {
        match self {
            Self::Work(mask) | Self::Post(mask, _) | Self::EdgeFromOne(mask, _) => mask,
            Self::EdgeFromRun(mask, _) | Self::EdgeFromAny(mask, _) => mask,
            Self::Join { .. } => 0,
        }
    }
}

impl Section {
    fn new(bundles: usize) -> Self {
        Self { wiring: Wiring { slots: 1, bundles, ..Wiring::default() }, ..Self::default() }
    }

    fn begin_row(&mut self, shard: usize, bundle: u32, mask: Mask) {
        let (at, times) = (self.wiring.ops.len() as u32, self.times.len());
        self.wiring.rows.push(Row { shard: shard as u32, bundle, mask, ops: at..at, times });
    }

    fn push(&mut self, op: Op) {
        self.wiring.ops.push(op);
        self.wiring.rows.last_mut().unwrap().ops.end += 1;
    }

    fn push_edge(&mut self, mask: Mask, slots: &[u32]) {
        let op = if slots.iter().all(|&slot| slot == slots[0]) {
            Op::EdgeFromOne(mask, slots[0])
        } else if slots.iter().copied().eq((slots[0]..).take(slots.len())) {
            Op::EdgeFromRun(mask, slots[0])
        } else {
            self.wiring.sources.extend(slots);
            Op::EdgeFromAny(mask, (self.wiring.sources.len() - slots.len()) as u32)
        };
        self.push(op);
    }
}

/// How far one tile has been read.
struct Reader<'a> {
    program: &'a Program,
    link_ns: Vec<i64>,
    times: &'a [u8],
    instruction: usize,
    edge: usize,
    input: usize,
    post: u32,
    join: u32,
}

/// For each tile, its slots' numbers in the section, and where those of its inlets come from.
struct Slots(Vec<Vec<u32>>, Vec<Vec<(usize, u32)>>);

impl Slots {
    fn get(&self, shard: usize, slot: u32) -> u32 {
        match (self.0[shard][slot as usize], self.1[shard][slot as usize]) {
            (NONE, (from, slot)) if slot != NONE => self.0[from][slot as usize],
            (number, _) => number,
        }
    }
}

impl Reader<'_> {
    fn stage(
        &mut self,
        (shard, bundle): (usize, u32),
        until: u32,
        slots: &mut Slots,
        to: &mut Section,
    ) {
        let (wiring, edges) = (&*self.program.wiring, self.program.wiring.edges().unwrap());
        for it in &wiring.instructions[self.instruction..until as usize] {
            let count = it.mask.count_ones();
            let pack = it.code.has_pack().then(|| Pack::take(&mut self.times, count));
            let values = (0..count).map(|at| pack.as_ref().unwrap().get(at));
            match it.code {
                Code::Row => to.begin_row(shard, bundle + it.operand, it.mask),
                Code::Enter | Code::Wait => {}
                Code::Work => {
                    to.times.extend(values.map(|ns| ns as i32));
                    to.push(Op::Work(it.mask));
                }
                Code::Post => {
                    to.push(Op::Post(it.mask, to.wiring.slots));
                    for _ in 0..count {
                        slots.0[shard][self.post as usize] = to.wiring.slots;
                        (self.post, to.wiring.slots) = (self.post + 1, to.wiring.slots + 1);
                    }
                }
                Code::Cut => {
                    to.times.extend(values.map(|_| 0));
                    to.push_edge(it.mask, &[slots.get(shard, edges.slots[self.edge])]);
                    self.edge += 1;
                }
                Code::Edge => {
                    let own = self.edge..self.edge + count as usize;
                    let cost =
                        |(&link, less): (&u32, i64)| (self.link_ns[link as usize] - less).max(0);
                    to.times.extend(
                        edges.links[own.clone()].iter().zip(values).map(|it| cost(it) as i32),
                    );
                    let sources =
                        edges.slots[own.clone()].iter().map(|&slot| slots.get(shard, slot));
                    to.push_edge(it.mask, &Vec::from_iter(sources));
                    self.edge = own.end;
                }
                Code::Join => {
                    let (slot, first) = (to.wiring.slots, to.wiring.sources.len() as u32);
                    let inputs = &wiring.join_slot[self.input..][..it.operand as usize];
                    to.wiring.sources.extend(inputs.iter().map(|&slot| slots.get(shard, slot)));
                    to.begin_row(shard, bundle, 0);
                    to.push(Op::Join { slot, first, count: it.operand });
                    slots.0[shard][self.join as usize] = slot;
                    (self.input, self.join) = (self.input + inputs.len(), self.join + 1);
                    to.wiring.slots += 1;
                }
            }
        }
        self.instruction = until as usize;
    }
}

pub fn flatten(graph: &MemoryGraph) -> Vec<Section> {
    let (plan, mut decoder, mut firsts) = (&graph.plan, Decoder::default(), vec![0]);
    for shard in &plan.shards {
        firsts.push(firsts[firsts.len() - 1] + shard.ranks.len().div_ceil(LANES) as u32);
    }
    let (shards, bundles) = (plan.shards.len(), firsts[plan.shards.len()] as usize);
    let (mut all, mut section) = (Vec::new(), Section::new(bundles));
    for (shard, own) in plan.shards.iter().enumerate() {
        for (bundle, ranks) in (firsts[shard]..).zip(own.ranks.chunks(LANES)) {
            let mask = Mask::MAX >> (LANES - ranks.len());
            section.begin_row(shard, bundle, mask);
            section.times.extend(ranks.iter().map(|rank| plan.rank_start[rank.index()].0 as i32));
            section.push(Op::Work(mask));
        }
    }
    let mut carried = vec![Vec::new(); shards];
    for (window, about) in (0..).map(WindowId).zip(&plan.windows) {
        let tiles =
            graph.read(&Read { window, shards: 0..shards as u32, part: Part::Program }).unwrap();
        let decode = |(shard, tile)| decoder.program(ShardId(shard), tile).unwrap();
        let programs: Vec<Program> = (0..).zip(&tiles).map(decode).collect();
        let (mut slots, mut readers, mut stages) =
            (Slots(carried, Vec::new()), Vec::new(), Vec::new());
        for (shard, program) in programs.iter().enumerate() {
            let (wiring, preamble) = (&*program.wiring, program.preamble());
            let mut from = vec![(0, NONE); wiring.first_inlet_slot() as usize];
            for inlet in &program.inlets {
                let sender = &programs[inlet.from.index()];
                let before = sender.outlets.iter().take_while(|it| it.to.index() != shard);
                let first: u32 = before.map(|it| it.values).sum();
                let own = &sender.wiring.outlet_slot[first as usize..][..inlet.values as usize];
                from.extend(own.iter().map(|&slot| (inlet.from.index(), slot)));
            }
            from.resize(wiring.slots() as usize, (0, NONE));
            slots.0[shard].resize(from.len(), NONE);
            slots.1.push(from);
            let (mut times, link_ns) = (preamble.rest, preamble.link_cost_ns);
            for ranks in plan.shards[shard].ranks.chunks(LANES) {
                Pack::take(&mut times, ranks.len() as u32);
            }
            let (post, join) = (wiring.carried, wiring.first_join_slot());
            readers.push(Reader {
                program,
                link_ns,
                times,
                instruction: 0,
                edge: 0,
                input: 0,
                post,
                join,
            });
            stages
                .extend(wiring.stages.iter().map(|stage| (stage.level, shard, stage.instructions)));
        }
        stages.sort_unstable();
        let mut stages = stages.into_iter().peekable();
        let mut read = |below: u64, slots: &mut Slots, to: &mut Section| {
            while let Some((_, shard, until)) = stages.next_if(|it| u64::from(it.0) < below) {
                readers[shard].stage((shard, firsts[shard]), until, slots, to);
            }
        };
        let cuts = &programs[0].wiring.cuts;
        for (index, cut) in cuts.iter().enumerate() {
            read(cut.gather_level.into(), &mut slots, &mut section);
            read(u64::from(cut.wait_level) + 1, &mut slots, &mut Section::new(bundles));
            for (own, program) in slots.0.iter_mut().zip(&programs) {
                own[program.wiring.cuts[index].last as usize] = 0;
            }
            section.recorded_end_ns = (about.cut && index + 1 == cuts.len()).then_some(about.end.0);
            all.push(std::mem::replace(&mut section, Section::new(bundles)));
        }
        read(u64::MAX, &mut slots, &mut section);
        let carry = |(shard, own): (usize, &Program)| {
            own.wiring.carry.iter().map(|&slot| slots.get(shard, slot)).collect()
        };
        carried = programs.iter().enumerate().map(carry).collect();
    }
    section.recorded_end_ns = plan.windows.last().map(|window| window.end.0);
    all.push(section);
    all
}

/// Clocks by bundle, and slots.
#[derive(Default)]
pub struct State {
    pub clocks: Vec<[i32; LANES]>,
    pub slots: Vec<i32>,
}

impl State {
    pub fn begin(&mut self, wiring: &Wiring) {
        self.clocks.clear();
        self.clocks.resize(wiring.bundles, [0; LANES]);
        self.slots.resize(self.slots.len().max(wiring.slots as usize), 0);
    }

    pub fn end_ns(&self) -> i32 {
        self.clocks.as_flattened().iter().copied().fold(0, i32::max)
    }

    /// Vectors across ranks. It gives the waiting, modulo 2^32.
    pub fn run<'a>(
        &mut self,
        wiring: &Wiring,
        times: &[i32],
        rows: impl Iterator<Item = &'a Row>,
    ) -> i32 {
        assert!(is_x86_feature_detected!("avx512f") && self.slots.len() >= wiring.slots as usize);
        // SAFETY: the processor has the instructions, and `flatten` keeps every index in range.
        unsafe { self.run_rows(wiring, times, rows) }
    }

    #[target_feature(enable = "avx512f,popcnt")]
    unsafe fn run_rows<'a>(
        &mut self,
        wiring: &Wiring,
        times: &[i32],
        rows: impl Iterator<Item = &'a Row>,
    ) -> i32 {
        let (slots, mut waited) = (self.slots.as_mut_ptr(), _mm512_setzero_si512());
        let spread = |mask: Mask, from: *const i32| match mask {
            Mask::MAX => unsafe { _mm512_loadu_epi32(from) },
            _ => unsafe { _mm512_maskz_expandloadu_epi32(mask, from) },
        };
        unsafe {
            for row in rows {
                let own = self.clocks[row.bundle as usize].as_mut_ptr();
                let (mut clock, mut times) =
                    (_mm512_loadu_epi32(own), times.as_ptr().add(row.times));
                let mut take = |mask: Mask| {
                    let values = spread(mask, times);
                    times = times.add(mask.count_ones() as usize);
                    values
                };
                for &op in wiring.ops_of(row) {
                    let (mask, cause) = match op {
                        Op::Work(mask) => {
                            clock = _mm512_add_epi32(clock, take(mask));
                            continue;
                        }
                        Op::Post(mask, first) => {
                            let low = ((1u32 << mask.count_ones()) - 1) as Mask;
                            let values = _mm512_maskz_compress_epi32(mask, clock);
                            _mm512_mask_storeu_epi32(slots.add(first as usize), low, values);
                            continue;
                        }
                        Op::Join { slot, first, count } => {
                            let inputs = wiring.inputs(first, count).iter();
                            *slots.add(slot as usize) =
                                inputs.map(|&at| *slots.add(at as usize)).fold(0, i32::max);
                            continue;
                        }
                        Op::EdgeFromOne(mask, slot) => {
                            (mask, _mm512_set1_epi32(*slots.add(slot as usize)))
                        }
                        Op::EdgeFromRun(mask, first) => {
                            (mask, spread(mask, slots.add(first as usize)))
                        }
                        Op::EdgeFromAny(mask, first) => {
                            let at = wiring.sources.as_ptr().add(first as usize).cast();
                            let at = spread(mask, at);
                            (mask, _mm512_mask_i32gather_epi32::<4>(clock, mask, at, slots))
                        }
                    };
                    let ready = _mm512_mask_max_epi32(
                        clock,
                        mask,
                        clock,
                        _mm512_add_epi32(cause, take(mask)),
                    );
                    (waited, clock) =
                        (_mm512_add_epi32(waited, _mm512_sub_epi32(ready, clock)), ready);
                }
                _mm512_storeu_epi32(own, clock);
            }
        }
        _mm512_reduce_add_epi32(waited)
    }
}
