//! Stores that hold more than their indexes have memory for.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ripplecast_store::disk::{Disk, SimDisk};
use ripplecast_store::{Owner, Sealing, StoreError, Upload};
use ripplecast_trace::RankId;

use crate::cases::isolate;
use crate::history::{RANKS, chunk, single, whole};
use crate::world::{World, pause_ms, simulate};

async fn filled(traces: u64) -> Arc<World> {
    let world = World::start_unloading(1, &[1, 2, 3]).await;
    for owner in (1..=traces).map(Owner::Trace) {
        world.upload(owner, RANKS, whole(owner, 0..RANKS)).await.unwrap();
    }
    world.repaired().await;
    pause_ms(1500).await;
    world
}

#[test]
fn a_count_sends_as_little_for_many_traces_as_for_few() {
    let sent_bytes = |traces| {
        simulate(async {
            let world = filled(traces).await;
            let sent = || {
                world.slots.lock()[&2]
                    .running
                    .as_ref()
                    .unwrap()
                    .0
                    .traffic()
                    .sent_bytes
                    .load(Relaxed)
            };
            let before = sent();
            assert!(world.store(2).health().await.complete);
            sent() - before
        })
    };
    let [few, many] = [10, 1000].map(sent_bytes);
    assert!(few > 0 && many < 2 * few, "{few} and {many} bytes");
}

#[test]
fn more_owners_than_a_count_lists_are_counted_and_repaired() {
    simulate(async {
        let world = filled(1500).await;
        let records = world.store(1).usage().records;
        assert!(world.store(1).loaded_memory_bytes() < 1 << 20);
        world.forget_roll(3);
        world.crash(3, |_| SimDisk::new(0));
        world.disk(3).set_capacity(0);
        world.boot(3);
        pause_ms(100).await;
        let health = world.store(1).health().await;
        assert_eq!(
            (health.under_replicated, health.complete, health.stock),
            (records, false, None)
        );
        world.disk(3).set_capacity(1 << 40);
        world.repaired().await;
        assert_eq!(world.store(3).usage().records, records);
    });
}

#[test]
fn a_start_trusts_saved_tallies_only_for_packs_that_are_as_they_were() {
    simulate(async {
        let world = filled(6).await;
        let records = world.store(3).usage().records;
        world.crash(3, SimDisk::clone);
        let (disk, names) = (world.disk(3), world.disk(3).list().unwrap());
        let [saved, gone, short, ..] = &names[..] else { panic!("{names:?}") };
        assert_eq!(saved, "tallies");
        disk.remove(gone).unwrap();
        disk.open(short).unwrap().truncate(20).unwrap();
        world.boot(3);
        assert_eq!(world.store(3).usage().records, records / 6 * 4);
        pause_ms(100).await;
        world.repaired().await;
        assert_eq!(world.store(3).usage().records, records);
    });
}

#[test]
fn a_chunk_whose_packs_go_while_it_is_unloaded_is_neither_absent_nor_free() {
    simulate(async {
        let (world, owner) = (filled(1).await, Owner::Trace(1));
        assert!(world.stores().iter().all(|store| store.loaded_memory_bytes() == 0));
        let pack = |id| world.disk(id).list().unwrap().into_iter().find(|it| it.ends_with(".pack"));
        let packs = [1, 2, 3].map(|id| (world.disk(id), pack(id).unwrap()));
        packs.iter().for_each(|(disk, name)| disk.rename(name, "away").unwrap());
        for store in world.stores() {
            assert!(store.read_back(owner, RankId(1), 0, None).await.is_err());
            assert!(world.upload(owner, RANKS, single(chunk(owner, 1, 0, 1))).await.is_err());
            assert!(!store.health().await.complete);
            pause_ms(5000).await;
        }
        packs.iter().for_each(|(disk, name)| disk.rename("away", name).unwrap());
        world.repaired().await;
        let read = world.store(1).read_back(owner, RankId(1), 0, None).await;
        assert_eq!(read, Ok(Some(chunk(owner, 1, 0, 0).bytes)));
        let refusal = world.upload(owner, RANKS, single(chunk(owner, 1, 0, 1))).await;
        assert!(matches!(refusal, Err(StoreError::Conflict { .. })), "{refusal:?}");
    });
}

#[test]
fn a_pack_that_is_removed_is_replaced_before_the_scrub_comes_to_it() {
    simulate(async {
        let (world, last) = (filled(1000).await, Owner::Trace(1000));
        let packs = || {
            let names = world.disk(3).list().unwrap().into_iter();
            Vec::from_iter(
                names.filter(|it| Owner::of_file(it, "pack").is_some_and(|it| it.0 == last)),
            )
        };
        packs().iter().for_each(|name| world.disk(3).remove(name).unwrap());
        pause_ms(70_000).await;
        assert!(!packs().is_empty());
    });
}

#[test]
fn a_count_ends_a_doubt_in_which_a_lost_pack_follows_damage_that_nobody_can_mend() {
    simulate(async {
        let (world, failed) = (filled(1).await, Owner::Trace(2));
        let (disk, leftover) = (world.disk(3), chunk(failed, 1, 0, 0));
        let pack = |owner| {
            let is_its =
                |name: &String| Owner::of_file(name, "pack").is_some_and(|it| it.0 == owner);
            disk.list().unwrap().into_iter().find(is_its).unwrap()
        };
        (1..=2).for_each(|id| world.disk(id).set_capacity(0));
        world.upload(failed, RANKS, single(leftover.clone())).await.unwrap_err();
        pause_ms(100).await;
        isolate(&world, 3, [1, 2]);
        let file = disk.open(&pack(failed)).unwrap();
        let mut bytes = file.read_at(0, file.size_bytes().unwrap() as usize).unwrap();
        let start = memchr::memmem::find(&bytes, &leftover.bytes).unwrap();
        bytes[start] ^= 1;
        file.truncate(0).and_then(|()| file.append(&[&bytes])).unwrap();
        world.store(3).scrub().await;
        pause_ms(10_000).await;
        disk.remove(&pack(Owner::Trace(1))).unwrap();
        world.store(3).scrub().await;

        (1..=2).for_each(|id| world.disk(id).set_capacity(1 << 40));
        world.network.heal();
        world.repaired().await;
    });
}

#[test]
fn the_index_of_a_running_job_does_not_grow_with_its_age() {
    simulate(async {
        let (world, owner, ranks) =
            (World::start_spilling(1, &[1, 2, 3]).await, Owner::Trace(1), 8);
        let save = |numbers: std::ops::Range<u32>| {
            let of_all = move |number| (0..ranks).map(move |rank| chunk(owner, rank, number, 0));
            Upload { chunks: numbers.flat_map(of_all).collect(), ..Upload::default() }
        };
        let mut memory_bytes = Vec::new();
        for first in (0..2000).step_by(50) {
            world.upload(owner, ranks, save(first..first + 50)).await.unwrap();
            pause_ms(1000).await;
            memory_bytes.push(world.store(1).loaded_memory_bytes());
        }
        // Unspilled, it would end with 1.5 MB.
        assert!(memory_bytes.iter().all(|bytes| (1..150_000).contains(bytes)), "{memory_bytes:?}");

        world.upload(owner, ranks, save(3..4)).await.unwrap();
        let rival = world.upload(owner, ranks, single(chunk(owner, 2, 200, 1))).await;
        assert!(matches!(rival, Err(StoreError::Conflict { .. })), "{rival:?}");
        world.forget_roll(3);
        world.crash(3, |_| SimDisk::new(0));
        world.boot(3);
        world.repaired().await;
        world.crash(1, SimDisk::power_loss);
        world.boot(1);
        world.repaired().await;
        // In the later term that those restarts began, a holder must remember what it has granted.
        for first in (2000..2500).step_by(50) {
            world.upload(owner, ranks, save(first..first + 50)).await.unwrap();
            pause_ms(1000).await;
            assert!(world.store(2).claims_memory_bytes() < 30_000);
        }
        world.upload(owner, ranks, save(2003..2004)).await.unwrap();
        world.store(2).scrub().await;
        assert_eq!(world.store(2).usage().damaged_records, 0);
        let Ok(Sealing::Sealed(seal)) = world.store(1).seal(owner, ranks, true).await else {
            panic!("a cut always seals");
        };
        for server in 1..=3 {
            let sealed = world.store(server).open_trace(&seal).await.unwrap();
            let sent = (0..2500).map(|number| chunk(owner, 5, number, 0));
            assert_eq!(sealed.read(RankId(5), 0..2500).await.unwrap(), Vec::from_iter(sent));
            assert!(world.store(server).usage().records > 20_000);
        }
    });
}
