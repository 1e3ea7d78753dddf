//! Seeded faults under load. `RIPPLECAST_SEEDS` sets how many seeds run, and `RIPPLECAST_SEED`
//! the first.
//!
//! A seed has two eras. In each, clients work through any number of crashes, power losses, cuts,
//! full disks, joins and drains, and one machine's data is destroyed, rolled back or damaged.
//! Then all is healed, and the clients and the repair must finish.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::catch_unwind;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ripplecast_store::disk::SimDisk;
use ripplecast_store::{Owner, Standing, StoreError};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::history::{Clients, RANKS, Told, chunk, single};
use crate::world::{World, pause_ms, simulate};

const FAULTS_PER_ERA: u64 = 14;
const MAX_LAG_MS: u64 = 2000;

/// A fault that loses nothing that was synced.
fn disturb(world: &World) {
    let (dice, all) = (&world.dice, world.ids(|_| true));
    let (one, other) = (world.pick(&all).unwrap(), world.pick(&all).unwrap());
    match dice.below(16) {
        0 => world.crash(one, SimDisk::clone),
        1 => world.crash(one, SimDisk::power_loss),
        2 => world.disk(one).fail_after(dice.below(6) as u32),
        3 => {
            all.iter().for_each(|&id| world.crash(id, SimDisk::power_loss));
            all.iter().for_each(|&id| world.boot(id));
        }
        4 => world.network.cut(&one.to_string(), &other.to_string()),
        5 => all.iter().filter(|&&id| id != one).for_each(|id| {
            world.network.cut(&one.to_string(), &id.to_string());
            world.network.cut(&id.to_string(), &one.to_string());
        }),
        6 => world.network.reset(&one.to_string()),
        7 => {
            let disk = world.disk(one);
            disk.set_capacity(disk.used_bytes() + dice.below(1500));
        }
        8 => world.set_standing(one, Standing::Down),
        9 if all.len() < 8 => _ = world.join(dice.below(7)),
        10 if machines_without(world, one) >= 4 => world.set_standing(one, Standing::Draining),
        11 => world.ids(|slot| slot.running.is_none()).into_iter().for_each(|id| {
            world.set_standing(id, Standing::Down);
        }),
        12 | 13 => world.network.heal(),
        _ => all.iter().for_each(|&id| world.boot(id)),
    }
}

fn machines_without(world: &World, leaving: u64) -> usize {
    let slots = world.slots.lock();
    let staying =
        slots.iter().filter(|(id, slot)| **id != leaving && slot.standing == Standing::Up);
    staying.map(|(_, slot)| slot.machine).collect::<BTreeSet<_>>().len()
}

/// Takes data from all servers of one machine.
fn destroy(world: &World, backups: &BTreeMap<u64, SimDisk>) {
    let victim = world.pick(&world.ids(|_| true)).unwrap();
    let (machine, kind) = (world.slots.lock()[&victim].machine, world.dice.below(3));
    for id in world.ids(|slot| slot.machine == machine) {
        match (kind, backups.get(&id)) {
            (0, _) => (0..8).for_each(|_| world.disk(id).flip_bit()),
            (1, Some(backup)) => {
                world.crash(id, |_| backup.snapshot());
                world.boot(id);
            }
            _ => {
                world.join(machine);
                world.remove(id);
            }
        }
    }
}

fn retire_drained(world: &World) {
    for id in world.ids(|slot| slot.standing == Standing::Draining && slot.running.is_some()) {
        if world.store(id).is_drained() {
            world.remove(id);
        }
    }
}

fn heal(world: &World) {
    world.network.heal();
    for id in world.ids(|_| true) {
        world.disk(id).set_capacity(1 << 40);
        if ripplecast_store::disk::Disk::list(&world.disk(id)).is_err() {
            world.crash(id, SimDisk::power_loss);
        }
        world.disk(id).fail_after(u32::MAX);
        world.boot(id);
    }
    for id in world.ids(|slot| slot.standing == Standing::Down) {
        world.set_standing(id, Standing::Up);
    }
}

async fn era(clients: &Clients, number: u64) {
    let world = &clients.world;
    let backups =
        world.ids(|_| true).into_iter().map(|id| (id, world.disk(id).snapshot())).collect();
    let (mut work, mut readers) = (JoinSet::new(), JoinSet::new());
    work.spawn(clients.clone().import(Owner::Trace(3 * number)));
    work.spawn(clients.clone().killed_job(Owner::Trace(3 * number + 1)));
    work.spawn(clients.clone().race(Owner::Trace(3 * number + 2)));
    work.spawn(clients.clone().save_blobs(Owner::Run(number)));
    (0..2).for_each(|_| _ = readers.spawn(clients.clone().read_forever()));

    let fatal = world.dice.below(FAULTS_PER_ERA);
    for fault in 0..FAULTS_PER_ERA {
        pause_ms(world.dice.below(1200)).await;
        if fault == fatal {
            destroy(world, &backups)
        } else {
            disturb(world)
        }
        clients.assert_durable(if fault < fatal { 2 } else { 1 });
    }

    heal(world);
    timeout(Duration::from_secs(180), work.join_all()).await.expect("the clients finish");
    assert!(readers.try_join_next().is_none(), "a reader was given a wrong answer");
    for store in world.stores() {
        store.scrub().await;
    }
    world.repaired().await;
    clients.assert_durable(3);
    for _ in 0..120 {
        retire_drained(world);
        if world.ids(|slot| slot.standing == Standing::Draining).is_empty() {
            break;
        }
        pause_ms(1000).await;
    }
    assert_eq!(world.ids(|slot| slot.standing == Standing::Draining), [0; 0], "drains finish");
    clients.assert_durable(3);
    assert!(readers.try_join_next().is_none(), "a reader was given a wrong answer");
}

async fn audit(clients: &Clients) {
    let (world, told) = (&clients.world, clients.told.lock().clone());
    pause_ms(MAX_LAG_MS + 1).await;
    for (owner, seal) in told.seals.clone() {
        clients.check_whole(owner, seal).await;
        let refusal = world.upload(owner, RANKS, single(chunk(owner, 1, 0, 1))).await;
        assert!(matches!(refusal, Err(StoreError::Conflict { .. })), "{refusal:?}");
    }
    for saved in told.chunks.iter().filter(|(owner, _)| !told.seals.contains_key(owner)) {
        assert!(clients.check_chunk(saved.clone()).await);
    }
    for saved in told.blobs {
        assert!(clients.check_blob(saved).await);
    }
    world.deleted.lock().extend((0..6).flat_map(|id| [Owner::Trace(id), Owner::Run(id)]));
    pause_ms(10_000).await;
    for id in world.ids(|_| true) {
        assert_eq!(world.disk(id).used_bytes(), 0, "deleting frees the space");
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Servers {
    Plain,
    WithRolls,
    Unloading,
}

fn run(seed: u64, copysets: &[[u64; 3]], servers: Servers) -> Told {
    simulate(async {
        let machines = &[0, 1, 2, 3, 0, 4][..3 + seed as usize % 4];
        let world = match servers {
            Servers::Unloading => World::start_unloading(seed, machines).await,
            _ => World::start_with(seed, machines, servers == Servers::WithRolls).await,
        };
        if !copysets.is_empty() {
            world.use_copysets(copysets);
        }
        world.network.set_max_delay_ms([0, 5, 60][world.dice.below(3) as usize]);
        *world.max_lag_ms.lock() = [0, 100, MAX_LAG_MS][world.dice.below(3) as usize];
        let clients = Clients { world, told: Default::default() };
        for number in 0..2 {
            era(&clients, number).await;
        }
        audit(&clients).await;
        clients.told.lock().clone()
    })
}

#[test]
fn acknowledged_data_survives_and_work_finishes() {
    run_seeds(200, &[], Servers::Plain);
}

/// Some of their members join late or never, and some share a machine.
#[test]
fn the_same_holds_on_copysets() {
    run_seeds(60, &[[1, 3, 5], [2, 4, 6]], Servers::Plain);
}

#[test]
fn the_same_holds_where_servers_know_which_packs_they_miss() {
    run_seeds(60, &[], Servers::WithRolls);
}

#[test]
fn the_same_holds_where_indexes_are_unloaded() {
    run_seeds(60, &[], Servers::Unloading);
}

fn run_seeds(count: u64, copysets: &[[u64; 3]], servers: Servers) {
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (first, seeds) = (setting("RIPPLECAST_SEED", 0), setting("RIPPLECAST_SEEDS", count));
    let (next, retries, reads) = (AtomicU64::new(first), AtomicU64::new(0), AtomicU64::new(0));
    let failed = parking_lot::Mutex::new(BTreeSet::new());
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().unwrap().get().min(12) {
            scope.spawn(|| {
                while let seed = next.fetch_add(1, Relaxed)
                    && seed < first + seeds
                {
                    let Ok(told) = catch_unwind(|| run(seed, copysets, servers)) else {
                        failed.lock().insert(seed);
                        continue;
                    };
                    retries.fetch_add(told.retries, Relaxed);
                    reads.fetch_add(told.checked_reads, Relaxed);
                }
            });
        }
    });
    let failed = failed.into_inner();
    assert!(failed.is_empty(), "{} of {seeds} seeds failed: {failed:?}", failed.len());
    println!("{seeds} seeds, {retries:?} calls retried, {reads:?} reads checked");
    assert!(retries.into_inner() > 0 || seeds < 10, "the faults reached no client");
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(run(7, &[], Servers::Plain), run(7, &[], Servers::Plain));
    for seed in 27..33 {
        assert_eq!(run(seed, &[], Servers::Unloading), run(seed, &[], Servers::Unloading));
    }
}
