//! `fringe FILE`: a trace with no cuts, on partitions that also simulate a fringe of their
//! neighbours' rows, against the engine on fewer partitions.
//!
//! A row's depth is the most messages on any path to it. A *round* is so many depths. In each, a
//! partition runs its own rows and all that they depend on within the round, and first takes what
//! those need of earlier rounds from its owners. With a depth of 1 there is no fringe.
//!
//! Time is virtual: each partition has a core, is charged the CPU time that it takes here, and gets a
//! frame one trip after it was sent. Every partition must end with the clocks of a sequential run.

use std::collections::VecDeque;
use std::sync::Arc;

use engine_designs::flat::{Op, Section, State, flatten};
use engine_designs::{load, model, timed};
use ripplecast_sim::{Frame, MemoryGraph, Model, Output, Poll, Source, Task, partition};
use ripplecast_tile::program::{LANES, Mask, lanes_of};

/// One way: over loopback, and with 1 ms more a round trip.
const TRIPS_MS: [f64; 2] = [0.05, 0.55];

#[derive(Default)]
struct Round {
    rows: Vec<u32>,
    /// Each with its owner.
    slots: Vec<(usize, u32)>,
    tracks: Vec<(usize, u32)>,
    /// For each partition, how many rounds it must have finished.
    after: Vec<usize>,
}

struct Graph<'a> {
    section: &'a Section,
    /// For each slot, the row that fills it and the lane.
    filled: Vec<(u32, Mask)>,
    depths: Vec<u32>,
    /// The rows by depth.
    order: Vec<u32>,
}

impl<'a> Graph<'a> {
    fn new(section: &'a Section) -> Self {
        let (wiring, mut tracks) = (&section.wiring, vec![[0; LANES]; section.wiring.bundles]);
        let filled = vec![(0, 0); wiring.slots as usize];
        let mut all = Self { section, filled, depths: Vec::new(), order: Vec::new() };
        for (at, row) in (0..).zip(&wiring.rows) {
            let own = &mut tracks[row.bundle as usize];
            let mut depth = lanes_of(row.mask).map(|lane| own[lane]).fold(0, u32::max);
            all.each_source(at, Mask::MAX, |slot| {
                depth = depth.max(all.depths[all.filled[slot as usize].0 as usize] + 1)
            });
            lanes_of(row.mask).for_each(|lane| own[lane] = depth);
            all.depths.push(depth);
            for &op in wiring.ops_of(row) {
                if let Op::Post(mask, first) = op {
                    (first..)
                        .zip(lanes_of(mask))
                        .for_each(|(slot, lane)| all.filled[slot as usize] = (at, 1 << lane));
                } else if let Op::Join { slot, .. } = op {
                    all.filled[slot as usize] = (at, 1);
                }
            }
        }
        all.order = (0..wiring.rows.len() as u32).collect();
        all.order.sort_by_key(|&row| all.depths[row as usize]);
        all
    }

    fn each_source(&self, row: u32, lanes: Mask, mut visit: impl FnMut(u32)) {
        let wiring = &self.section.wiring;
        for &op in wiring.ops_of(&wiring.rows[row as usize]) {
            if let Op::Join { first, count, .. } = op {
                wiring.inputs(first, count).iter().copied().for_each(&mut visit);
            } else if wiring.source(op, 0).is_some() {
                let own = (0..).zip(lanes_of(op.mask())).filter(|(_, lane)| lanes >> lane & 1 == 1);
                own.filter_map(|(index, _)| wiring.source(op, index)).for_each(&mut visit);
            }
        }
    }

    /// Goes backwards through each round, and keeps the lanes that the partition's own rows need.
    fn rounds(&self, task: &Task, index: usize, depth: u32) -> Vec<Round> {
        let wiring = &self.section.wiring;
        let owner =
            |row: u32| task.bounds.partition_point(|&it| it <= wiring.rows[row as usize].shard) - 1;
        let round_of = |row: u32| (self.depths[row as usize] / depth) as usize;
        let mut wanted = vec![0; wiring.rows.len()];
        let plan = |rows: &[u32]| {
            let mut round =
                Round { after: vec![0; task.partitions() as usize], ..Round::default() };
            let (number, mut tracks) = (round_of(rows[0]), vec![(0, 0); wiring.bundles]);
            for &at in rows.iter().rev() {
                let (row, from) = (&wiring.rows[at as usize], owner(at));
                let later = &mut tracks[row.bundle as usize];
                let lanes = if from == index {
                    Mask::MAX
                } else {
                    wanted[at as usize] | later.1 & row.mask
                };
                if lanes == 0 {
                    continue;
                } else if from != index {
                    *later = (from, later.1 | lanes & row.mask);
                }
                round.rows.push(at);
                self.each_source(at, lanes, |slot| match self.filled[slot as usize] {
                    (row, _) if owner(row) == index => {}
                    (row, lane) if round_of(row) == number => wanted[row as usize] |= lane,
                    (row, _) => {
                        round.slots.push((owner(row), slot));
                        round.after[owner(row)] = round.after[owner(row)].max(round_of(row) + 1);
                    }
                });
            }
            for (bundle, &(from, lanes)) in (0..).zip(&tracks).filter(|(_, own)| own.1 != 0) {
                round.tracks.extend(
                    lanes_of(lanes).map(|lane| (from, bundle * LANES as u32 + lane as u32)),
                );
                round.after[from] = number;
            }
            round.rows.reverse();
            round.slots.sort_unstable();
            round.slots.dedup();
            round
        };
        self.order.chunk_by(|&a, &b| round_of(a) == round_of(b)).map(plan).collect()
    }
}

/// Runs the rounds of all partitions, and keeps the least CPU time of each.
fn execute(section: &Section, plans: &[Vec<Round>], states: &mut [State], ms: &mut [Vec<f64>]) {
    states.iter_mut().for_each(|state| state.begin(&section.wiring));
    for number in 0..plans[0].len() {
        let frame = |plan: &Vec<Round>| {
            let Round { slots, tracks, .. } = &plan[number];
            let slots = slots.iter().map(|&(from, slot)| states[from].slots[slot as usize]);
            let clocks =
                tracks.iter().map(|&(from, at)| states[from].clocks.as_flattened()[at as usize]);
            timed(|| Vec::from_iter(slots.chain(clocks)))
        };
        let frames: Vec<_> = plans.iter().map(frame).collect();
        for (((plan, state), (values, copy_ms)), ms) in
            plans.iter().zip(&mut *states).zip(frames).zip(&mut *ms)
        {
            let (Round { rows, slots, tracks, .. }, mut values) =
                (&plan[number], values.into_iter());
            let (_, own_ms) = timed(|| {
                slots.iter().zip(&mut values).for_each(|(it, ns)| state.slots[it.1 as usize] = ns);
                tracks
                    .iter()
                    .zip(values)
                    .for_each(|(it, ns)| state.clocks.as_flattened_mut()[it.1 as usize] = ns);
                state.run(
                    &section.wiring,
                    &section.times,
                    rows.iter().map(|&row| &section.wiring.rows[row as usize]),
                )
            });
            ms[number] = ms[number].min(copy_ms + own_ms);
        }
    }
}

fn finish_ms(plans: &[Vec<Round>], ms: &[Vec<f64>], scale: f64, trip_ms: f64) -> f64 {
    let mut done = vec![vec![0.0]; plans.len()];
    for number in 0..plans[0].len() {
        for (index, plan) in plans.iter().enumerate() {
            let others = plan[number].after.iter().zip(&done).filter(|(rounds, _)| **rounds > 0);
            let ready = others
                .map(|(&rounds, own)| own[rounds] + trip_ms)
                .fold(done[index][number], f64::max);
            done[index].push(ready + scale * ms[index][number]);
        }
    }
    done.iter().map(|own| own[own.len() - 1]).fold(0.0, f64::max)
}

/// The engine in the same virtual time.
fn engine(graph: &MemoryGraph, model: &Arc<Model>, task: &Task, trip_ms: f64) -> (f64, Output) {
    let (task, count) = (Arc::new(task.clone()), task.partitions() as usize);
    let mut members =
        Vec::from_iter((0..count as u32).map(|at| partition(model, &task, at, None).unwrap()));
    let (mut now, mut polls) = (vec![0.0f64; count], vec![Poll::Worked; count]);
    let mut mail = vec![VecDeque::<(f64, Frame)>::new(); count];
    loop {
        let due = |at: usize| match polls[at] {
            Poll::Done => None,
            Poll::Idle => Some((mail[at].front()?.0.max(now[at]), at)),
            _ => Some((now[at], at)),
        };
        let Some((began, at)) = (0..count).filter_map(due).min_by(|a, b| a.0.total_cmp(&b.0))
        else {
            break;
        };
        let (member, come) = (&mut members[at], mail[at].partition_point(|it| it.0 <= began));
        let (frames, ms) = timed(|| {
            mail[at].drain(..come).for_each(|(_, frame)| member.handle_frame(frame).unwrap());
            polls[at] = member.advance().unwrap();
            if let Poll::Needs(reads) = &polls[at] {
                member
                    .handle_tiles(reads.iter().flat_map(|it| graph.read(it).unwrap()).collect())
                    .unwrap();
            }
            member.poll_frames(false)
        });
        now[at] = began + ms;
        for (to, frame) in frames {
            let (own, due) = (&mut mail[to as usize], now[at] + trip_ms);
            own.insert(own.partition_point(|it| it.0 <= due), (due, frame));
        }
    }
    assert!(polls.iter().all(|poll| *poll == Poll::Done));
    (
        now.into_iter().fold(0.0, f64::max),
        Output::merge(members.into_iter().map(|it| it.finish()).collect()),
    )
}

fn main() {
    let (graph, _) = load(&std::env::args().nth(1).unwrap());
    let model = model(&graph, "--jitter share=2%");
    let task = |count| Task::new(&model, 0..graph.plan.windows.len() as u32, count);
    let (mut alone_ms, expected) = (0.0, engine(&graph, &model, &task(1), 0.0).1.tallies);
    for count in [1, 2, 4, 8] {
        let mut frames = 0;
        let ms = TRIPS_MS.map(|trip_ms| {
            let once = || {
                let (ms, output) = engine(&graph, &model, &task(count), trip_ms);
                assert!(output.tallies == expected);
                frames = output.traffic.frames;
                ms
            };
            std::iter::repeat_with(once).take(3).fold(f64::MAX, f64::min)
        });
        alone_ms = if count == 1 { ms[0].min(ms[1]) } else { alone_ms };
        println!("engine, {count} partitions: {ms:.0?} ms, {frames} frames");
    }
    let section = flatten(&graph).into_iter().max_by_key(|own| own.times.len()).unwrap();
    let (rows, mut whole) = (Graph::new(&section), State::default());
    whole.begin(&section.wiring);
    whole.run(&section.wiring, &section.times, section.wiring.rows.iter());
    assert_eq!(Some(i64::from(whole.end_ns())), section.recorded_end_ns);
    let (mut states, mut scale) = (Vec::new(), 1.0);
    for (count, depth) in [(1, 1), (2, 1), (4, 1), (8, 1), (8, 2), (8, 4), (8, 8), (8, 16), (8, 32)]
    {
        let task = task(count);
        let plans =
            Vec::from_iter((0..count as usize).map(|index| rows.rounds(&task, index, depth)));
        let mut ms = vec![vec![f64::MAX; plans[0].len()]; plans.len()];
        states.resize_with(plans.len(), State::default);
        for _ in 0..3 {
            // What the last run left must not hide a value that fails to come.
            states.iter_mut().for_each(|state: &mut State| state.slots.fill(0));
            execute(&section, &plans, &mut states, &mut ms);
        }
        for row in &section.wiring.rows {
            let own = &states[task.bounds.partition_point(|&it| it <= row.shard) - 1];
            assert_eq!(own.clocks[row.bundle as usize], whole.clocks[row.bundle as usize]);
        }
        // As if each row cost what it does in the engine.
        scale = if count == 1 { alone_ms / finish_ms(&plans, &ms, 1.0, 0.0) } else { scale };
        let [bare, scaled] =
            [1.0, scale].map(|by| TRIPS_MS.map(|trip_ms| finish_ms(&plans, &ms, by, trip_ms)));
        let sum = |of: fn(&Round) -> usize| plans.iter().flatten().map(of).sum::<usize>();
        println!(
            "{count} partitions, depth {depth}: {} rounds, {} frames, {} values, work {:.2}; \
             {bare:.0?} ms, at the engine's cost {scaled:.0?}",
            plans[0].len(),
            sum(|round| round.after.iter().filter(|&&rounds| rounds > 0).count()),
            sum(|round| round.slots.len() + round.tracks.len()),
            sum(|round| round.rows.len()) as f64 / section.wiring.rows.len() as f64,
        );
    }
}
