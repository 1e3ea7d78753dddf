//! Seeded faults under load. Safety is checked throughout, and completion after healing.
//!
//! `RIPPLECAST_SEEDS` is a count, or a range such as `417..418`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use ripplecast_common::{RunId, RunState, TraceId};
use ripplecast_control::*;
use ripplecast_store::disk::SimDisk;
use tokio::time::sleep;

use crate::world::{World, address, create, ms, on_virtual_clock, seal};

const FAULTS_PER_SEED: usize = 12;

/// What clients have been told.
#[derive(Clone, Default)]
struct Confirmed {
    version: u64,
    traces: BTreeMap<String, TraceId>,
    runs: BTreeMap<String, RunId>,
    results: BTreeMap<RunId, bytes::Bytes>,
}

impl Confirmed {
    fn lost_from(&self, now: &Catalogue) -> Option<String> {
        let trace =
            self.traces.iter().find(|(name, id)| now.trace_named(name).map(|t| t.id) != Some(**id));
        let run = self.runs.iter().find(|(key, id)| {
            let keyed = now.runs.values().filter(|run| run.submission.key.as_ref() == Some(key));
            !keyed.map(|run| run.id).eq([**id])
        });
        let result = self
            .results
            .iter()
            .find(|(id, result)| now.runs.get(id).as_ref().map(|r| &r.result) != Some(result));
        let lost =
            now.version < self.version || trace.is_some() || run.is_some() || result.is_some();
        lost.then(|| {
            format!("version {} lacks {} {trace:?} {run:?} {result:?}", now.version, self.version)
        })
    }
}

struct Load {
    world: Arc<World>,
    trace: TraceId,
    confirmed: Mutex<Confirmed>,
    stopping: AtomicBool,
}

impl Load {
    /// Retries each request on one server after another, as the real client does.
    async fn client(self: Arc<Self>, user: String) {
        let (world, mut count) = (&self.world, 0);
        while !self.stopping.load(Relaxed) {
            sleep(ms(world.dice.below(600))).await;
            let index = world.any();
            let Some(control) = world.get(index).filter(Control::is_ready) else { continue };
            let (name, before) = (format!("{user}-{count}"), self.confirmed.lock().clone());
            let by = Caller::new(&user, Role::User);
            let submission =
                Submission { key: Some(name.clone()), fresh: true, ..Submission::default() };
            let request = async {
                match count % 4 {
                    0 => {
                        control.propose(Command::Submit { by, trace: self.trace, submission }).await
                    }
                    2 => control.propose(create(&name)).await,
                    _ => control.read().await.map(|_| Outcome::Done),
                }
            };
            // A client that gives up leaves its request behind in the cluster.
            let patience = ms([20, 1000, 3000][world.dice.below(3) as usize]);
            let Ok(Ok(outcome)) = tokio::time::timeout(patience, request).await else { continue };
            let now = control.catalogue();
            before.lost_from(&now).into_iter().for_each(|lost| world.violation(lost));
            let mut confirmed = self.confirmed.lock();
            confirmed.version = confirmed.version.max(now.version);
            let published = now.runs.values().filter(|run| run.state == RunState::Published);
            confirmed.results.extend(published.map(|run| (run.id, run.result.clone())));
            match outcome {
                Outcome::Trace(trace) => drop(confirmed.traces.insert(name, trace)),
                Outcome::Run(run) => drop(confirmed.runs.insert(name, run)),
                Outcome::Done => {}
            }
            count += 1;
        }
    }
}

/// The promise covers one lost disk at a time: the next may come once the log is whole again.
async fn is_repaired(world: &World) -> bool {
    let Some(leader) = world.leader().and_then(|index| world.get(index)) else { return false };
    let write = Command::RevokeTokens { by: Caller::admin(), user: String::new() };
    let written = tokio::time::timeout(ms(1000), leader.propose(write)).await;
    let catalogue = leader.catalogue();
    let present =
        |&id| world.index_of(id).and_then(|index| world.get(index)).is_some_and(|c| c.is_ready());
    matches!(written, Ok(Ok(_)))
        && catalogue.voters.len() >= 3
        && catalogue.voters.iter().all(present)
}

/// How an old disk comes back: as a rolled-back device, or as a copy, which shows.
type Old = fn(&SimDisk) -> SimDisk;

async fn inject(world: &Arc<World>, old: Old, backups: &mut [SimDisk], flipped: &mut [bool]) {
    let (dice, network) = (&world.dice, &world.network);
    let job_leader = world.newest().jobs.values().find_map(|job| world.index_of(job.leader?));
    let victim = [world.leader(), job_leader, None][dice.below(3) as usize].unwrap_or(world.any());
    let fault = dice.below(18);
    tracing::warn!(fault, victim, "injecting");
    match fault {
        0 => world.kill(victim, SimDisk::restart),
        1 => world.kill(victim, SimDisk::power_loss),
        2 => (0..world.size()).for_each(|index| world.kill(index, SimDisk::power_loss)),
        3 => {
            world.disk(victim).fail_after(dice.below(12) as u32);
            sleep(ms(dice.below(2000))).await;
            world.kill(victim, SimDisk::power_loss);
        }
        4 | 5 if is_repaired(world).await => {
            let disk = if fault == 4 { SimDisk::new(dice.roll()) } else { old(&backups[victim]) };
            world.kill(victim, |own| own.restart());
            world.kill(victim, |_| disk);
            flipped[victim] = true;
        }
        6 if !std::mem::replace(&mut flipped[victim], true) => {
            world.kill(victim, SimDisk::restart);
            world.disk(victim).flip_bit();
        }
        7 => backups[victim] = world.disk(victim).snapshot(),
        8 | 9 => world.isolate(victim),
        10 => (0..world.size()).for_each(|other| network.cut(&address(other), &address(victim))),
        11 => (0..world.size()).for_each(|other| network.cut(&address(victim), &address(other))),
        12 => (0..3).for_each(|_| network.cut(&address(world.any()), &address(world.any()))),
        13 => network.reset(&address(victim)),
        14 => network.set_max_delay_ms([0, 2, 30, 150][dice.below(4) as usize]),
        16 => world.disk_delay_ms.store([0, 40, 400][dice.below(3) as usize], Relaxed),
        15 => {
            world.disk(victim).set_capacity(0);
            sleep(ms(dice.below(9000))).await;
            world.disk(victim).set_capacity(u64::MAX);
        }
        17 => {
            // Nobody could find a server that has lost both its disk and its address.
            world.all_join.store(true, Relaxed);
            if dice.below(2) == 0 && is_repaired(world).await {
                world.kill(victim, |own| own.restart());
                world.kill(victim, |_| SimDisk::new(dice.roll()));
                flipped[victim] = true;
                world.start(victim);
                sleep(ms([0, 20, 1000][dice.below(3) as usize])).await;
            }
            (0..world.size()).for_each(|index| world.kill(index, SimDisk::restart));
            let by = world.any();
            world.rotate_addresses(by);
            backups.rotate_left(by);
            flipped.rotate_left(by);
        }
        _ => {}
    }
    sleep(ms([dice.below(50), dice.below(1500), dice.below(7000)][dice.below(3) as usize])).await;
    if dice.below(3) > 0 {
        network.heal();
    }
    (0..world.size()).filter(|_| dice.below(4) > 0).for_each(|index| world.start(index));
    sleep(ms(dice.below(2500))).await;
}

/// Returns a summary that differs if anything happened differently.
async fn simulate(seed: u64, old: Old) -> (u64, usize) {
    const SHAPES: [&[usize]; 5] =
        [&[0, 1, 2], &[0, 1, 2], &[0, 1, 2, 3], &[0, 0, 1, 1, 2], &[0, 1, 2, 3, 4, 5]];
    let world = World::new(seed, SHAPES[seed as usize % SHAPES.len()]).await;
    let first = world.get(0).unwrap();
    let trace = first.propose(create("base")).await.unwrap().trace();
    first.propose(seal(trace)).await.unwrap();
    first.until(|catalogue| catalogue.traces[&trace].recorded_run).await;

    let load = Arc::new(Load {
        world: world.clone(),
        trace,
        confirmed: Mutex::default(),
        stopping: false.into(),
    });
    let clients = ["ana", "bo"].map(|user| tokio::spawn(load.clone().client(user.into())));
    let mut backups: Vec<_> = (0..world.size()).map(|index| world.disk(index).snapshot()).collect();
    let mut flipped = vec![false; world.size()];
    for _ in 0..FAULTS_PER_SEED {
        inject(&world, old, &mut backups, &mut flipped).await;
        world.check();
    }

    world.network.heal();
    world.network.set_max_delay_ms(2);
    world.disk_delay_ms.store(0, Relaxed);
    world.start_all();
    load.stopping.store(true, Relaxed);
    for client in clients {
        client.await.unwrap();
    }
    world.settle().await;
    let last = world.get(0).unwrap().read().await.unwrap();
    assert_eq!(load.confirmed.lock().lost_from(&last), None);
    assert!(last.runs.values().all(|run| run.state == RunState::Published));
    (0..world.size()).for_each(|index| world.kill(index, SimDisk::restart));
    (last.version, load.confirmed.lock().runs.len())
}

fn seeds() -> Range<u64> {
    let text = std::env::var("RIPPLECAST_SEEDS").unwrap_or("200".into());
    let (start, end) = text.split_once("..").unwrap_or(("0", &text));
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn nothing_confirmed_is_lost_and_every_run_finishes() {
    simulate_each(seeds(), SimDisk::snapshot);
}

#[test]
fn nothing_confirmed_is_lost_when_old_disks_are_copies() {
    let Range { start, end } = seeds();
    simulate_each(start..start + (end - start).div_ceil(2), SimDisk::copy);
}

/// A voter that stays down loses its vote, so the wiped one may be half of the voters.
#[test]
fn a_wipe_while_another_voter_is_down_loses_nothing_and_needs_no_operator() {
    for down_ms in (0..3900).step_by(500).chain((3900..4700).step_by(5)).chain(8000..8016) {
        on_virtual_clock(down_ms, async {
            let world = World::new(down_ms, &[0, 1, 2]).await;
            let first = world.leader().unwrap();
            let (leader, away) = (world.get(first).unwrap(), (first + 1) % 3);
            let away_id = world.get(away).unwrap().id();
            // Slow writes let the wipe fall between the two steps of a change of voters.
            world.disk_delay_ms.store(40, Relaxed);
            world.isolate(away);
            leader.until(|catalogue| (!catalogue.is_alive(away_id)).then_some(())).await;
            let trace = leader.propose(create("kept")).await.unwrap().trace();
            sleep(ms(down_ms)).await;
            let restarted = (0..3).filter(|_| world.dice.below(3) > 0);
            restarted.for_each(|index| world.kill(index, SimDisk::restart));
            world.wipe([first, (first + 2) % 3][world.dice.below(2) as usize]);
            world.network.heal();
            world.all_join.store(true, Relaxed);
            world.start_all();
            world.settle().await;
            let last = world.get(0).unwrap().read().await.unwrap();
            assert_eq!(last.trace_named("kept").map(|it| it.id), Some(trace));
        });
    }
}

fn simulate_each(seeds: Range<u64>, old: Old) {
    let (next, runs, failed) =
        (Mutex::new(seeds.clone()), AtomicU64::new(0), Mutex::new(Vec::new()));
    let work = || {
        while let Some(seed) = { next.lock().next() } {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            match thread.spawn(move || on_virtual_clock(seed, simulate(seed, old))).unwrap().join()
            {
                Ok((version, confirmed)) => {
                    tracing::warn!(seed, version, confirmed, "passed");
                    runs.fetch_add(confirmed as u64, Relaxed);
                }
                Err(_) => failed.lock().push(seed),
            }
        }
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let failed = failed.into_inner();
    assert!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
    println!("{} seeds, {} confirmed runs", seeds.end - seeds.start, runs.load(Relaxed));
    assert!(runs.into_inner() >= seeds.end - seeds.start, "the load hardly ran");
}
