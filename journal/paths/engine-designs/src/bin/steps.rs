//! `steps FILE...`: vectors across ranks against vectors across steps, in the same bare kernel.
//!
//! Across steps, each lane is another section with the same wiring, and one rank goes at a time.
//! Both must give the recorded time of every window's cut, and the same waiting.

use std::arch::x86_64::*;
use std::collections::HashMap;
use std::sync::Arc;

use engine_designs::flat::{Op, Section, State, Wiring, flatten};
use engine_designs::{load, model, timed};
use ripplecast_sim::{Task, partition, run_alone};
use ripplecast_tile::program::{LANES, lanes_of};

#[derive(Clone, Copy)]
enum Step {
    Rank(u32),
    Work,
    Edge(u32),
    Post(u32),
    Input(u32),
    Join(u32),
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Lanes([i32; LANES]);

/// Also gives the order in which they take a section's times.
fn by_rank(wiring: &Wiring) -> (Vec<Step>, Vec<u32>) {
    let (mut steps, mut order) = (Vec::new(), Vec::new());
    for row in &wiring.rows {
        if let [Op::Join { slot, first, count }] = *wiring.ops_of(row) {
            steps.extend(wiring.inputs(first, count).iter().map(|&input| Step::Input(input)));
            steps.push(Step::Join(slot));
        }
        for lane in lanes_of(row.mask) {
            steps.push(Step::Rank(row.bundle * LANES as u32 + lane as u32));
            let mut times = row.times as u32;
            for &op in wiring.ops_of(row) {
                let (mask, is_timed) = (op.mask(), !matches!(op, Op::Post(..)));
                let index = (mask & ((1 << lane) - 1)).count_ones();
                if mask >> lane & 1 == 1 {
                    order.extend(is_timed.then_some(times + index));
                    steps.push(match op {
                        Op::Post(_, first) => Step::Post(first + index),
                        _ => wiring.source(op, index).map_or(Step::Work, Step::Edge),
                    });
                }
                times += if is_timed { mask.count_ones() } else { 0 };
            }
        }
    }
    (steps, order)
}

/// Each lane's end and waiting.
#[target_feature(enable = "avx512f")]
fn run(steps: &[Step], times: &[Lanes], clocks: &mut [Lanes], slots: &mut [Lanes]) -> [Lanes; 2] {
    // SAFETY: both types are 64 bytes that may hold anything.
    let load = |lanes: &Lanes| unsafe { std::mem::transmute::<Lanes, __m512i>(*lanes) };
    let store = |vector| unsafe { std::mem::transmute::<__m512i, Lanes>(vector) };
    let zero = _mm512_setzero_si512();
    let (mut rank, mut clock, mut waited, mut joined, mut times) =
        (0, zero, zero, zero, times.iter());
    clocks.fill(Lanes::default());
    for &step in steps {
        match step {
            Step::Rank(next) => {
                clocks[rank] = store(clock);
                (rank, clock) = (next as usize, load(&clocks[next as usize]));
            }
            Step::Work => clock = _mm512_add_epi32(clock, load(times.next().unwrap())),
            Step::Edge(slot) => {
                let arrival =
                    _mm512_add_epi32(load(&slots[slot as usize]), load(times.next().unwrap()));
                let ready = _mm512_max_epi32(clock, arrival);
                (waited, clock) = (_mm512_add_epi32(waited, _mm512_sub_epi32(ready, clock)), ready);
            }
            Step::Post(slot) => slots[slot as usize] = store(clock),
            Step::Input(slot) => joined = _mm512_max_epi32(joined, load(&slots[slot as usize])),
            Step::Join(slot) => slots[slot as usize] = store(std::mem::replace(&mut joined, zero)),
        }
    }
    [clocks.iter().fold(clock, |end, own| _mm512_max_epi32(end, load(own))), waited].map(store)
}

fn main() {
    for path in std::env::args().skip(1) {
        let (graph, _) = load(&path);
        let (sections, mut state) = (flatten(&graph), State::default());
        let mut across_ranks = |wiring: &Wiring, own: &Section| {
            state.begin(wiring);
            let waited = state.run(wiring, &own.times, wiring.rows.iter());
            (state.end_ns(), waited)
        };
        let (expected, mut now_ns) =
            (Vec::from_iter(sections.iter().map(|own| across_ranks(&own.wiring, own))), 0);
        for (own, &(end_ns, _)) in sections.iter().zip(&expected) {
            now_ns += i64::from(end_ns);
            assert_eq!(own.recorded_end_ns.unwrap_or(now_ns), now_ns);
        }
        let mut groups = HashMap::<&Wiring, Vec<usize>>::new();
        sections
            .iter()
            .enumerate()
            .for_each(|(at, own)| groups.entry(&own.wiring).or_default().push(at));
        // Across ranks, across steps, the faster for each batch; and both for the full batches alone.
        let (mut ms, mut full_ms, mut turning_ms) = ([0.0; 3], [0.0; 2], 0.0);
        let (mut lanes, mut vectors, mut most_bytes) = (0, 0, 0);
        for (wiring, members) in &groups {
            let (steps, order) = by_rank(wiring);
            let mut clocks = vec![Lanes::default(); wiring.bundles * LANES];
            let mut slots = vec![Lanes::default(); wiring.slots as usize];
            most_bytes = most_bytes.max(size_of::<Lanes>() * (clocks.len() + slots.len()));
            for batch in members.chunks(LANES) {
                let mut times = vec![Lanes::default(); order.len()];
                let turn = |(own, &at): (&mut Lanes, &u32)| {
                    own.0
                        .iter_mut()
                        .zip(batch)
                        .for_each(|(ns, &it)| *ns = sections[it].times[at as usize]);
                };
                turning_ms += timed(|| times.iter_mut().zip(&order).for_each(turn)).1;
                // Small batches are repeated, to outlast the clock's own cost.
                let (repeats, mut best) = ((100_000 / steps.len().max(1)).max(1), [f64::MAX; 2]);
                for _ in 0..5 {
                    let each = || {
                        batch.iter().for_each(|&at| {
                            assert_eq!(across_ranks(wiring, &sections[at]), expected[at])
                        })
                    };
                    let ranks_ms = timed(|| std::iter::repeat_with(each).take(repeats).count()).1;
                    let all = || {
                        // SAFETY: `State::run` has found the instructions.
                        let [ends, waited] =
                            unsafe { run(&steps, &times, &mut clocks, &mut slots) };
                        assert!(
                            ends.0
                                .into_iter()
                                .zip(waited.0)
                                .zip(batch)
                                .all(|(own, &at)| own == expected[at])
                        );
                    };
                    let steps_ms = timed(|| std::iter::repeat_with(all).take(repeats).count()).1;
                    best = [
                        best[0].min(ranks_ms / repeats as f64),
                        best[1].min(steps_ms / repeats as f64),
                    ];
                }
                ms = [ms[0] + best[0], ms[1] + best[1], ms[2] + best[0].min(best[1])];
                if batch.len() == LANES {
                    full_ms = [full_ms[0] + best[0], full_ms[1] + best[1]];
                }
                (lanes, vectors) = (lanes + order.len() * batch.len(), vectors + order.len());
            }
        }
        let is_timed = |op: &&Op| !matches!(op, Op::Post(..) | Op::Join { .. });
        let ops: usize =
            sections.iter().map(|own| own.wiring.ops.iter().filter(is_timed).count()).sum();
        let none = model(&graph, "");
        let task = Arc::new(Task::new(&none, 0..graph.plan.windows.len() as u32, 1));
        let engine =
            || timed(|| run_alone(partition(&none, &task, 0, None).unwrap(), &graph).unwrap()).1;
        println!(
            "{path}: {} events, {} sections of {} wirings\n  lanes: {:.1} across ranks, {:.1} across steps\n  \
             ms: {:.2} across ranks, {:.2} across steps, {:.2} the faster of each; full batches {full_ms:.2?}\n  \
             {turning_ms:.1} ms to turn the times, {:.2} MB of state across steps; the engine {:.2} ms",
            graph.plan.events(),
            sections.len(),
            groups.len(),
            lanes as f64 / ops as f64,
            lanes as f64 / vectors as f64,
            ms[0],
            ms[1],
            ms[2],
            most_bytes as f64 / 1e6,
            std::iter::repeat_with(engine).take(3).fold(f64::MAX, f64::min),
        );
    }
}
