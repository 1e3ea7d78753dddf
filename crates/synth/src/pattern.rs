//! The programs, each as the phases of one step. Every rank computes in every step.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_trace::CommId;

use crate::draw::{below, draw};
use crate::mesh::{self, Edge, Irregular, Links};
use crate::phase::{Calls, Cast, Uneven};
use crate::schedule::{HALO, Schedule, Talk, Task};
use crate::{Pattern, Ring, Spec};

const US: i64 = 1_000;
const MS: i64 = 1_000_000;

pub struct Program {
    /// Adds the next step's phases.
    pub step: Box<dyn FnMut(&mut Schedule) + Send>,
    /// How many steps nearly fill a chunk.
    pub steps_per_chunk: u32,
}

impl Program {
    pub fn new(spec: &Spec) -> Self {
        match spec.pattern {
            Pattern::Ocean => ocean(spec),
            Pattern::Solver => solver(spec),
            Pattern::Split => split(spec, true),
            Pattern::SplitUncut => split(spec, false),
            Pattern::Coupled => coupled(spec),
            Pattern::Hotspot => hotspot(spec, false),
            Pattern::HotspotEven => hotspot(spec, true),
            Pattern::Particles => particles(spec),
            Pattern::Ring(shape) => ring(spec, shape),
        }
    }

    fn of(steps_per_chunk: u32, step: impl FnMut(&mut Schedule) + Send + 'static) -> Self {
        Self { step: Box::new(step), steps_per_chunk }
    }
}

fn links(spec: &Spec, edges: Vec<Edge>) -> Arc<Links> {
    Arc::new(Links::new(spec.ranks, spec.ranks_per_node, edges))
}

fn one_group(spec: &Spec) -> Arc<Cast> {
    Cast::even(vec![0; spec.ranks as usize])
}

fn task(region: &'static str, blocks: u32, length_ns: i64, noise_percent: i64) -> Task {
    Task { group: 0, region, blocks, length_ns, noise_percent, runs_ahead: false }
}

impl Task {
    fn on(self, group: usize) -> Self {
        Self { group, ..self }
    }

    fn ahead(self) -> Self {
        Self { runs_ahead: true, ..self }
    }
}

fn halo(links: &Arc<Links>, tag: i32, bytes: u64) -> Talk {
    Talk { calls: Calls::Exchange(links.clone()), region: HALO, tag, bytes }
}

fn allreduce(comm: CommId) -> Talk {
    Talk { calls: Calls::Allreduce(comm), region: "global_sum", tag: 0, bytes: 16 }
}

fn ocean(spec: &Spec) -> Program {
    const BLOCK_NS: i64 = 11_400 * US;
    let links = links(spec, mesh::globe(spec.ranks));
    // A coastal rank has land in its cell, and so less to do.
    let spared = |rank: u32| match links.sends(rank).len() {
        4 => 0,
        _ => below(draw(1, rank.into()), 48) as u8,
    };
    let cast = Cast::new(vec![0; spec.ranks as usize], (0..spec.ranks).map(spared).collect());
    let blocks = |region, count| task(region, count, i64::from(count) * BLOCK_NS, 3);
    Program::of(100, move |plan| {
        plan.add(&cast, &[blocks("momentum", 9)], halo(&links, 1, 32_768));
        plan.add(&cast, &[blocks("barotropic", 7)], halo(&links, 2, 4_096));
        plan.add(&cast, &[blocks("advection", 9)], halo(&links, 3, 49_152));
        plan.add(&cast, &[blocks("mixing", 8)], halo(&links, 4, 16_384));
        plan.add(&cast, &[blocks("diagnostics", 4)], allreduce(CommId::WORLD));
    })
}

fn solver(spec: &Spec) -> Program {
    let (cast, links) = (one_group(spec), links(spec, mesh::grid(0..spec.ranks)));
    Program::of(3, move |plan| {
        plan.add(&cast, &[task("baroclinic", 4, 4 * MS, 3)], halo(&links, 1, 16_384));
        for _ in 0..60 + below(draw(plan.step_key(), 0), 141) {
            plan.add(&cast, &[task("solver/stencil", 1, 12 * US, 20)], halo(&links, 2, 256));
            plan.add(&cast, &[task("solver/dot", 1, 7 * US, 20)], allreduce(CommId::WORLD));
        }
    })
}

fn split(spec: &Spec, has_cuts: bool) -> Program {
    let cast = one_group(spec);
    let [rows, columns] =
        [mesh::east_west, mesh::north_south].map(|of| links(spec, of(0..spec.ranks)));
    let blocking = |links: &Arc<Links>, tag, bytes| Talk {
        calls: Calls::Blocking(links.clone()),
        ..halo(links, tag, bytes)
    };
    Program::of(5, move |plan| {
        let sweeps = [("dynamics", 20, 400 * US, 24_576), ("barotropic", 100, 100 * US, 1_024)];
        for (region, count, length_ns, bytes) in sweeps {
            for _ in 0..count {
                plan.add(&cast, &[task(region, 1, length_ns, 8)], blocking(&rows, 1, bytes));
                plan.add(&cast, &[task("pack", 1, 30 * US, 8)], blocking(&columns, 2, bytes));
            }
        }
        if has_cuts && plan.step() % 10 == 9 {
            plan.add(&cast, &[task("diagnostics", 1, 200 * US, 8)], allreduce(CommId::WORLD));
        }
    })
}

fn coupled(spec: &Spec) -> Program {
    const OCEAN: usize = 0;
    const AIR: usize = 1;
    const COUPLER: usize = 2;
    const IO: usize = 3;
    let (ranks, steps) = (spec.ranks, spec.steps);
    let io = ranks - (ranks / 32).max(1)..ranks;
    let coupler = io.start - if ranks < 4 { 0 } else { (ranks / 32).max(1) }..io.start;
    let air = coupler.start - coupler.start / 3..coupler.start;
    let ocean = 0..air.start;
    let groups = [&ocean, &air, &coupler, &io];
    let cast =
        Cast::even((0..).zip(groups).flat_map(|(g, of)| of.clone().map(move |_| g)).collect());
    let (ocean_links, air_links) =
        (links(spec, mesh::grid(ocean.clone())), links(spec, mesh::grid(air.clone())));
    let to_coupler = [clients(&ocean, &coupler), clients(&air, &coupler)].concat();
    let from_coupler = links(spec, to_coupler.iter().map(|&(from, to)| (to, from)).collect());
    let (to_coupler, to_io) = (links(spec, to_coupler), links(spec, clients(&ocean, &io)));

    let comm = |group: usize| CommId(group as u64 + 1);
    let output = |calls| Talk { calls, region: "output", tag: 9, bytes: 2 << 20 };
    let fields = |links: &Arc<Links>, tag| Talk { region: "coupling", ..halo(links, tag, 8_192) };
    let pack = |group| task("pack", 1, 200 * US, 5).on(group);
    let mut open = None;
    Program::of(128, move |plan| {
        for (tag, region) in (1..).zip(["ocean/dynamics", "ocean/tracers", "ocean/ice"]) {
            plan.add(&cast, &[task(region, 4, 30 * MS, 3)], halo(&ocean_links, tag, 24_576));
        }
        plan.add(&cast, &[task("ocean/diagnostics", 1, 5 * MS, 3)], allreduce(comm(OCEAN)));
        for (tag, region) in (1..).zip(["atmosphere/dynamics", "atmosphere/physics"]) {
            plan.add(&cast, &[task(region, 6, 42 * MS, 3).on(AIR)], halo(&air_links, tag, 12_288));
        }
        let diagnostics = task("atmosphere/diagnostics", 1, 4 * MS, 3).on(AIR);
        plan.add(&cast, &[diagnostics], allreduce(comm(AIR)));
        let idle = Talk { calls: Calls::None, region: "", tag: 0, bytes: 0 };
        plan.add(&cast, &[task("coupler/weights", 2, 20 * MS, 3).on(COUPLER)], idle);

        if let Some(opening) = open.take() {
            plan.add(&cast, &[pack(OCEAN)], output(Calls::Close(opening)));
        }
        let write = task("io/write", 4, 60 * MS, 10).on(IO);
        open = plan.add(&cast, &[pack(OCEAN).ahead(), write], output(Calls::Open(to_io.clone())));

        if plan.step() % 4 == 3 {
            let tasks = [pack(OCEAN).ahead(), pack(AIR).ahead(), pack(COUPLER)];
            plan.add(&cast, &tasks, fields(&to_coupler, 5));
            let regrid = task("coupler/regrid", 2, 3 * MS, 5).on(COUPLER);
            plan.add(&cast, &[regrid], allreduce(comm(COUPLER)));
            plan.add(&cast, &[OCEAN, AIR, COUPLER].map(pack), fields(&from_coupler, 6));
        }
        if plan.step() % 16 == 15 {
            // A world collective that is no cut, because the output is open across it.
            plan.add(&cast, &[OCEAN, AIR, COUPLER, IO].map(pack), allreduce(CommId::WORLD));
        }
        if let Some(opening) = open.take_if(|_| plan.step() + 1 == steps) {
            plan.add(&cast, &[pack(OCEAN)], output(Calls::Close(opening)));
        }
    })
}

/// Shares `clients` out evenly, each to one of `servers`.
fn clients(clients: &Range<u32>, servers: &Range<u32>) -> Vec<Edge> {
    let server = |index: usize| servers.start + (index * servers.len() / clients.len()) as u32;
    let edges = clients.clone().enumerate().map(|(index, client)| (client, server(index)));
    edges.filter(|_| !servers.is_empty()).collect()
}

fn hotspot(spec: &Spec, is_even: bool) -> Program {
    const HOT: usize = 1;
    /// One rank in so many is hot.
    const RARITY: usize = 20;
    const SUBCYCLES: usize = 40;
    const STEPS_PER_MOVE: u32 = 4;
    let Irregular { edges, tour } = Irregular::new(spec.ranks, draw(draw(0, spec.seed), 2));
    let (everyone, all_links, spec) = (one_group(spec), links(spec, edges), spec.clone());
    let mut hot = (Cast::even(vec![HOT as u8; tour.len()]), all_links.clone());
    Program::of(96, move |plan| {
        if !is_even && plan.step() % STEPS_PER_MOVE == 0 {
            let count = tour.len().div_ceil(RARITY);
            let first = (plan.step() / STEPS_PER_MOVE) as usize * count.div_ceil(2);
            let ranks = || (first..first + count).map(|place| tour[place % tour.len()]);
            let mut group = vec![0; tour.len()];
            ranks().for_each(|rank| group[rank as usize] = HOT as u8);
            let edges = ranks()
                .flat_map(|rank| all_links.sends(rank).iter().map(move |link| (rank, link.peer)))
                .filter(|&(_, peer)| group[peer as usize] == HOT as u8)
                .collect();
            hot = (Cast::even(group), links(&spec, edges));
        }
        for (tag, region) in (1..).zip(["momentum", "thickness", "tracers"]) {
            plan.add(&everyone, &[task(region, 3, 15 * MS, 4)], halo(&all_links, tag, 6_144));
        }
        let (cast, hot_links) = &hot;
        for _ in 0..if is_even { SUBCYCLES / RARITY } else { SUBCYCLES } {
            plan.add(cast, &[task("subcycle", 2, 500 * US, 6).on(HOT)], halo(hot_links, 4, 2_048));
        }
        let diagnostics = task("diagnostics", 1, 2 * MS, 4);
        plan.add(cast, &[diagnostics, diagnostics.on(HOT)], allreduce(CommId::WORLD));
    })
}

fn particles(spec: &Spec) -> Program {
    const STEPS_PER_SORT: u32 = 10;
    let (cast, ways) = (one_group(spec), mesh::box_shifts(spec.ranks).map(|it| links(spec, it)));
    let mut sort_key = 0;
    Program::of(60, move |plan| {
        if plan.step() % STEPS_PER_SORT == 0 {
            sort_key = plan.step_key();
            plan.add(&cast, &[task("neighbours", 2, 90 * MS, 10)], allreduce(CommId::WORLD));
        }
        // Positions go out along each axis in turn, and forces come back the same way.
        let outward = (0..6).map(|way| (way, way, "integrate", 40 * MS));
        let back = (0..6).rev().map(|way| (way ^ 1, way, "forces", 280 * MS));
        for (at, (way, face, region, length_ns)) in outward.chain(back).enumerate() {
            let (work, polls) = match at % 6 {
                0 => (task(region, 3, length_ns, 2), at > 0),
                _ => (task("pack", 1, 60 * US, 60), false),
            };
            let uneven = Uneven { sizes_key: draw(sort_key, at as u64), polls };
            let even = halo(&ways[way], at as i32, 48_000 + 24_000 * (face as u64 / 2));
            plan.add(
                &cast,
                &[work],
                Talk { calls: Calls::Uneven(ways[way].clone(), uneven), ..even },
            );
        }
    })
}

fn ring(spec: &Spec, shape: Ring) -> Program {
    let ranks = spec.ranks;
    let shift = |by: u32| links(spec, (0..ranks).map(|rank| (rank, (rank + by) % ranks)).collect());
    let (cast, right, left) = (one_group(spec), shift(1), shift(ranks - 1));
    let bytes = if shape.rendezvous { 262_144 } else { 8_192 };
    Program::of(1_000, move |plan| {
        plan.add(&cast, &[task("work", 1, 3 * MS, 0)], halo(&right, 1, bytes));
        if shape.both_ways {
            plan.add(&cast, &[task("pack", 1, US, 0)], halo(&left, 2, bytes));
        }
    })
}
