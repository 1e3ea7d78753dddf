//! Every quick way to a loss table gives the plain one, on random jobs under random scenarios.
//!
//! `RIPPLECAST_TABLES=1000..1999` tries those seeds instead of the usual ones.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use fastrand::Rng;
use itertools::Itertools;
use ripplecast_judge::Mixed;
use ripplecast_sim::loss::{
    Band, CellCache, CellStore, CellsKey, Changes, Cohort, CohortCells, Elsewhere, GrowingJob,
    Homes, LossTable, Maker, PackedCells, Part, Pass, ReadAhead, Reading, Sought,
};
use ripplecast_sim::{
    Checkpoint, LocalRun, Protocol, Read, Scenario, SimError, Source, WorkSource,
};
use ripplecast_synth::{Pattern, Spec, Stall};
use ripplecast_tile::{GraphPlan, WindowId};
use ripplecast_trace::{ChunkHash, Nanos, RankId, Step};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::job::Job;
use crate::judged::for_each_seed;
use crate::support::{Built, MS, real};

/// The seed whose job has enough cells to outweigh their packs' heads.
const LARGE_OCEAN: u64 = 24;
/// Some seeds whose holders' windows end at cuts.
const WITH_FRINGES: [u64; 2] = [LARGE_OCEAN, 28];

pub fn seeds(usual: &str) -> String {
    std::env::var("RIPPLECAST_TABLES").unwrap_or(usual.into())
}

/// Generated jobs, some with several shards or epochs, and the judge's random programs.
fn any_job(seed: u64, rng: &mut Rng) -> Built {
    let (pattern, ranks, steps) = match seed % 12 {
        _ if seed == LARGE_OCEAN => (Pattern::Ocean, 512..513, 120..121),
        0 => (Pattern::Ocean, 17..70, 5..90),
        2 => (Pattern::Ocean, 257..600, 4..12),
        4 => (Pattern::Solver, 7..40, 4..12),
        6 => (Pattern::Split, 7..40, 4..12),
        8 => (Pattern::Coupled, 17..300, 5..70),
        10 => (Pattern::Hotspot, 17..300, 5..30),
        11 => (Pattern::Ocean, 8..20, 2_050..2_300),
        _ => {
            let trace = Mixed::draw(seed).execution.table.import().unwrap();
            return Built::windowed(&trace, Some(rng.u64(200..20_000)));
        }
    };
    let mut spec = Spec::new(pattern, rng.u32(ranks), rng.u32(steps), seed);
    for _ in 0..rng.u32(..3) {
        let (rank, step) = (RankId(rng.u32(..spec.ranks)), Step(rng.u32(..spec.steps)));
        spec.stalls.push(Stall { rank, step, length: Nanos(1_000 << rng.u32(8..19)) });
    }
    Built::windowed(&spec.in_memory(), rng.bool().then(|| rng.u64(2_000..50_000)))
}

fn any_clause(plan: &GraphPlan, rng: &mut Rng) -> (&'static str, String) {
    let by = [-100, -60, -5, 1, 10, 20, 170, 90_000][rng.usize(..8)];
    let (flag, mut text) = match rng.u8(..19) {
        16 => ("shorten", format!("by={}%", rng.u32(1..=100))),
        17 => ("balance", "rank=0..".into()),
        18 => ("slow-comm", format!("by={by}%,kind=p2p")),
        0..5 => ("slow-comm", format!("by={by}%")),
        5 => ("slow-comm", format!("by={by}%,kind=collective")),
        6..10 => ("slow-compute", format!("by={by}%")),
        10 | 11 => ("delay", format!("for={}us", 1 << rng.u32(..19))),
        12 => ("trim", format!("to={}us", 1 << rng.u32(4..17))),
        13 => ("mend", format!("by={}%", rng.u32(1..=100))),
        _ => ("mend", format!("of={}", ["all", "delays", "levels"][rng.usize(..3)])),
    };
    let (rank, steps) = (rng.u32(..plan.ranks()), &plan.groups[0].steps);
    if rng.u8(..3) == 0 || flag == "delay" {
        text += &format!(",rank={rank}..{}", (rank + rng.u32(..9)).min(plan.ranks() - 1));
    }
    if let Some(step) = rng.choice(steps).filter(|_| rng.u8(..4) == 0 || flag == "delay") {
        text += &format!(",step={}{}", step.0, ["", ".."][rng.usize(..2)]);
    }
    if let Some(region) = rng.choice(&plan.regions).filter(|_| rng.u8(..3) == 0) {
        text += &format!(",only={}", region.path);
    }
    (flag, text)
}

/// Says where two tables differ first.
pub fn assert_same(quick: &LossTable, plain: &LossTable, what: &str) {
    if quick != plain {
        let [quick, plain] = [quick, plain].map(|table| format!("{table:?}"));
        let same = quick.bytes().zip(plain.bytes()).take_while(|(one, other)| one == other).count();
        let near =
            |text: &str| text[same.saturating_sub(500)..text.len().min(same + 200)].to_owned();
        panic!("{what}\nquick: {}\nplain: {}", near(&quick), near(&plain));
    }
}

/// All that a table gives without its sums.
fn entries<'a>(plan: &GraphPlan, table: &'a LossTable) -> impl PartialEq + use<'a> {
    let references =
        plan.all_phases().flat_map(|phase| table.references_in(plan, phase)).collect_vec();
    let of_rank =
        |rank| (table.columns_of(rank).collect_vec(), table.compute_of(rank).collect_vec());
    let ranks = (0..plan.ranks()).map(RankId).map(of_rank).collect_vec();
    (
        table.for_mends(),
        &table.peers,
        &table.paces,
        table.slow_ranks(),
        table.bound,
        references,
        ranks,
    )
}

/// Compares the recording's table, and those of so many scenarios. Some of those may be refused.
fn compare(built: &Built, scenarios: usize, (name, rng): (&str, &mut Rng)) {
    let recorded = built.run.losses().unwrap();
    for count in (0..=scenarios).map(|at| at.min(1) + usize::from(at % 3 == 2)) {
        let flags = Vec::from_iter((0..count).map(|_| any_clause(&built.run.summary.plan, rng)));
        let mut scenario = Scenario::default();
        if flags.iter().try_for_each(|(flag, text)| scenario.add_flag(flag, text)).is_ok()
            && let Ok(local) = built.graph.run(&scenario, 1, Protocol::Ahead)
        {
            let plain = local.replayer.with_work(|| Ok(()), LossTable::read_plainly).unwrap();
            let changes = Changes::of(local.replayer.model());
            let derive = |work: &WorkSource<'_>| {
                Maker::here(work, |maker| maker.of_what_if(&recorded, &changes))
            };
            let quick = local.replayer.with_work(|| Ok(()), derive).unwrap();
            assert!(count > 0 || quick == *recorded, "{name}");
            assert_same(&quick, &plain, &format!("{name}: {flags:?}"));
            let derive = |work: &WorkSource<'_>| {
                Maker::here(work, |maker| maker.entries_of_what_if(&recorded, &changes))
            };
            if changes.need_recorded_table() {
                let (own, plan) =
                    (local.replayer.with_work(|| Ok(()), derive).unwrap(), local.replayer.plan());
                assert!(entries(plan, &own) == entries(plan, &plain), "{name}: {flags:?}");
            }
        }
    }
}

#[test]
fn random_jobs_and_scenarios_give_the_plain_table() {
    for_each_seed(&seeds("0..11,5032"), |seed| {
        let rng = &mut Rng::with_seed(seed);
        compare(&any_job(seed, rng), 5, (&format!("seed {seed}"), rng));
    });
}

#[test]
fn real_traces_give_the_plain_table() {
    let traces = [
        ("mitgcm-12-stall", Some("forward_step_")),
        ("tracer-stencil4d-32", None),
        ("lammps-melt-8", None),
        ("lammps-melt-4-flush", None),
        ("hpcc-4", None),
        ("mitgcm-12-eztrace", None),
    ];
    for_each_seed(&seeds("0..1"), |seed| {
        let (name, step_region) = traces[seed as usize % traces.len()];
        let Some(built) = real(name, step_region) else { return };
        compare(&built, 3, (&format!("{name}, seed {seed}"), &mut Rng::with_seed(seed)));
    });
}

/// A run's table, with the passes that made it. Each part is done by itself, on a server with this cache.
fn made_in_parts(built: &Built, homes: &Homes, cache: &CellCache) -> (LossTable, Vec<Sought>) {
    let (replayer, passes) = (built.run.replayer(), RefCell::new(Vec::new()));
    let make = |work: &WorkSource<'_>| {
        let read = &|pass: &Pass, parts: Vec<Part>| {
            passes.borrow_mut().push(pass.sought);
            let (mut all, store) = (
                Reading::default(),
                CellStore { cache, run: 0, graph: None, server: None, elsewhere: None },
            );
            for part in parts {
                let (pass, part) = sent(&(pass.clone(), part));
                all.merge(sent(&pass.read(work, &[part], store)?));
            }
            Ok(all)
        };
        let maker = Maker { plan: work.plan(), homes: homes.clone(), read };
        let recorded = || Maker::here(work, |maker| maker.of_recording());
        match replayer.model().has_recorded_table() {
            true => maker.of_recording(),
            false => maker.of_what_if(&recorded()?, &Changes::of(replayer.model())),
        }
    };
    (sent(&replayer.with_work(|| Ok(()), make).unwrap()), passes.into_inner())
}

pub fn sent<T: Serialize + DeserializeOwned>(value: &T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(value).unwrap()).unwrap()
}

#[test]
fn a_table_is_the_same_on_any_servers_and_whichever_cells_they_lose() {
    for_each_seed(&seeds("12..23"), |seed| {
        let rng = &mut Rng::with_seed(seed);
        let built = any_job(seed, rng);
        let windows = 1..built.run.summary.plan.windows.len() as u32;
        let starts = rng.choose_multiple(windows, 9).into_iter().sorted().collect();
        let homes = Homes { starts, servers: rng.usize(1..9), least_events: 0, ..Homes::default() };
        let table = made_in_parts(&built, &homes, &CellCache::new(1 << rng.u32(10..22))).0;
        assert_same(&table, &built.run.losses().unwrap(), &format!("seed {seed}"));
    });
}

#[test]
fn what_ifs_need_no_census_and_slower_halos_no_search_for_delays() {
    let built = Built::new(&Spec::new(Pattern::Ocean, 40, 20, 1).in_memory());
    let halos = built.under(&[("slow-comm", "region=halo,by=20%")]).run;
    assert!(halos.entries().unwrap().lacks_sums() && !halos.losses().unwrap().lacks_sums());
    let passes =
        |flag| made_in_parts(&built.under(&[flag]), &Homes::default(), &CellCache::new(1 << 20)).1;
    assert_eq!(passes(("slow-comm", "region=halo,by=20%")), [Sought::Medians, Sought::Scatters]);
    assert_eq!(
        passes(("slow-compute", "by=-20%")),
        [Sought::Medians, Sought::Scatters, Sought::Delays]
    );
}

/// Counts the tiles that are read.
pub struct Counted(pub Arc<dyn Source>, pub Arc<AtomicUsize>);

impl Source for Counted {
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError> {
        self.1.fetch_add(read.shards.len(), Relaxed);
        self.0.read(read)
    }

    fn checkpoint(&self, window: WindowId) -> Option<Checkpoint> {
        self.0.checkpoint(window)
    }
}

#[test]
fn a_growing_job_reads_only_the_bands_whose_tiles_have_changed() {
    let cache = CellCache::new(1 << 24);
    let share_read = |stalled: u32| {
        let trace = Job::run(4, 16_000, |job| {
            job.work(
                "work",
                &[(1, stalled, 50 * MS), (job.step % 4, job.step, i64::from(job.step))],
            );
            job.allreduce();
        });
        let mut built = Built::windowed(&trace, Some(800));
        let (expected, count) = (built.run.losses().unwrap(), Arc::<AtomicUsize>::default());
        let (plan, replayer) = (built.run.summary.plan.clone(), built.run.replayer().clone());
        let hash = |at| {
            let (shards, part) = (0..plan.shards.len() as u32, ripplecast_tile::Part::Program);
            let tiles = replayer.source().read(&Read { window: WindowId(at), shards, part });
            ChunkHash::of(&tiles.unwrap().concat())
        };
        let lasting_windows = plan.windows.len() as u32;
        let job =
            GrowingJob { id: 1, hashes: (0..lasting_windows).map(hash).collect(), lasting_windows };
        let counted = replayer.through(|source| Arc::new(Counted(source, count.clone())));
        built.run = Arc::new(ripplecast_blame::Run::alone(counted));
        let table = made_in_parts(&built, &Homes { job: Some(job), ..Homes::default() }, &cache).0;
        assert_same(&table, &expected, &format!("step {stalled}"));
        count.load(Relaxed) as f64 / (plan.windows.len() * plan.shards.len()) as f64
    };
    assert!(share_read(5_000) > 1.);
    assert_eq!(share_read(5_000), 0.);
    assert!((0.2..0.3).contains(&share_read(9_000)));
}

/// One server reads all bands, and another judges all cohorts.
struct TwoServers<'a> {
    reader: CellCache,
    tiles: &'a dyn Source,
    fetched: AtomicUsize,
    lacking: AtomicUsize,
    disk: &'a Mutex<BTreeMap<[u8; 16], CohortCells>>,
}

impl Elsewhere for TwoServers<'_> {
    fn tiles(&self, _: Range<u32>) -> ReadAhead<'_> {
        Box::new(|read| self.tiles.read(read))
    }

    fn cells(&self, key: CellsKey, bands: &[&Band], cohort: &Cohort) -> Vec<Option<PackedCells>> {
        let all = Vec::from_iter(bands.iter().map(|band| self.reader.get(key, &band.key, cohort)));
        self.fetched.fetch_add(all.iter().flatten().map(PackedCells::bytes).sum(), Relaxed);
        self.lacking.fetch_add(all.iter().filter(|own| own.is_none()).count(), Relaxed);
        all
    }

    fn save(&self, name: [u8; 16], cells: CohortCells) {
        self.disk.lock().unwrap().insert(name, cells);
    }

    fn load(&self, name: [u8; 16]) -> CohortCells {
        self.disk.lock().unwrap().get(&name).cloned().unwrap_or_default()
    }
}

#[test]
fn what_ifs_fetch_only_the_cells_that_they_change_and_get_the_plain_table() {
    let saved = AtomicUsize::new(0);
    for_each_seed(&seeds("24..34,147"), |seed| {
        let rng = &mut Rng::with_seed(seed);
        let (built, judge) = (any_job(seed, rng), CellCache::new(1 << 26));
        let plan = &*built.run.summary.plan;
        let starts = rng.choose_multiple(1..plan.windows.len() as u32, 9).into_iter().sorted();
        let homes = Homes {
            starts: starts.clone().step_by(2).collect(),
            bounds: starts.collect(),
            servers: 4,
            least_events: 0,
            are_far_apart: true,
            ..Homes::default()
        };
        let (mut recorded, disk) = (None::<(LossTable, usize)>, &Mutex::default());
        for run in 0..5 {
            // As after some idle minutes.
            judge.retain(|_| run % 2 == 0);
            let is_slower_ocean = (seed, run) == (LARGE_OCEAN, 1);
            let (flag, text) = if is_slower_ocean {
                ("slow-compute", "by=10%".into())
            } else {
                any_clause(plan, rng)
            };
            let mut scenario = Scenario::default();
            if run > 0 && scenario.add_flag(flag, &text).is_err() {
                continue;
            }
            let Ok(LocalRun { replayer, .. }) = built.graph.run(&scenario, 1, Protocol::Ahead)
            else {
                continue;
            };
            let (reader, tiles) = (CellCache::new(1 << 26), &**replayer.source());
            let both = TwoServers { reader, tiles, fetched: 0.into(), lacking: 0.into(), disk };
            let make = |work: &WorkSource<'_>| {
                let read = &|pass: &Pass, parts: Vec<Part>| {
                    let is_of_bands = matches!(pass.sought, Sought::Fringes | Sought::Medians);
                    let (cache, graph) =
                        (if is_of_bands { &both.reader } else { &judge }, Some((0, 0)));
                    let store =
                        CellStore { cache, run, graph, server: None, elsewhere: Some(&both) };
                    let reading = pass.read(work, &parts, store);
                    if pass.sought == Sought::Medians {
                        let [bytes, lacking] =
                            [&both.fetched, &both.lacking].map(|it| it.swap(0, Relaxed));
                        let has_all_fringes = bytes > 0 && lacking == 0;
                        assert!(has_all_fringes || !WITH_FRINGES.contains(&seed), "seed {seed}");
                    }
                    reading
                };
                let maker = Maker { plan, homes: homes.clone(), read };
                match &recorded {
                    Some((table, _)) => maker.of_what_if(table, &Changes::of(replayer.model())),
                    None => maker.of_recording(),
                }
            };
            let table = replayer.with_work(|| Ok(()), make).unwrap();
            let plain = replayer.with_work(|| Ok(()), LossTable::read_plainly).unwrap();
            assert_same(&table, &plain, &format!("seed {seed}: {flag} {text}"));
            assert_eq!(both.lacking.into_inner(), 0);
            let fetched = both.fetched.into_inner();
            let all = recorded.get_or_insert((table, fetched)).1;
            assert!(!is_slower_ocean || 3 * fetched < all, "{fetched} bytes of {all}");
            saved.fetch_add(usize::from(!is_slower_ocean && 3 * fetched < all), Relaxed);
        }
    });
    assert!(saved.into_inner() > 0, "every what-if fetched most cells");
}
