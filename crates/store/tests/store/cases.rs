//! Single situations that the seeded simulation reaches rarely or never.

use std::sync::Arc;

use bytes::Bytes;
use ripplecast_net::memory::MemoryNetwork;
use ripplecast_store::disk::{Disk, SimDisk};
use ripplecast_store::{BlobRef, Owner, Sealing, Settings, Standing, Store, StoreError};
use ripplecast_trace::{ChunkHash, RankId, ServerId};

use crate::history::{RANKS, chunk, single, whole};
use crate::world::{World, membership, pause_ms, simulate};

pub const TRACE: Owner = Owner::Trace(1);

pub async fn upload_at(store: &Store, variant: u32) -> Result<(), StoreError> {
    let admission = store.admit(100).await?;
    store.upload(TRACE, RANKS, single(chunk(TRACE, 1, 0, variant)), admission).await.map(drop)
}

pub fn isolate(world: &World, one: u64, others: [u64; 2]) {
    for (one, other) in others.map(|other| (one.to_string(), other.to_string())) {
        world.network.cut(&one, &other);
        world.network.cut(&other, &one);
    }
}

#[test]
fn the_winner_of_a_race_outlives_a_wiped_disk_and_is_what_gets_sealed() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        isolate(&world, 3, [1, 2]);
        upload_at(&world.store(1), 0).await.unwrap();
        upload_at(&world.store(3), 1).await.unwrap_err();
        // One copy of each variant is left, and nothing to say which was acknowledged.
        world.crash(1, SimDisk::clone);
        world.remove(2);
        world.network.reset("3");
        world.network.heal();
        world.join(2);
        pause_ms(20_000).await;
        world.boot(1);
        world.repaired().await;

        let (store, winner) = (world.store(4), chunk(TRACE, 1, 0, 0));
        let hash = Some(ChunkHash::of(&winner.bytes));
        assert_eq!(
            store.read_back(TRACE, RankId(1), 0, hash).await,
            Ok(Some(winner.bytes.clone()))
        );
        let mut rest = whole(TRACE, 0..RANKS);
        rest.chunks.retain(|chunk| *chunk != winner);
        world.upload(TRACE, RANKS, rest).await.unwrap();
        let Ok(Sealing::Sealed(seal)) = store.seal(TRACE, RANKS, false).await else { panic!() };
        let trace = store.open_trace(&seal).await.unwrap();
        assert_eq!(trace.read(RankId(1), 0..9).await, Ok(vec![winner]));
    });
}

#[test]
fn the_winner_of_a_race_can_be_sent_again_after_a_holder_is_replaced() {
    simulate(async {
        for lost in [1, 2] {
            let world = World::start(1, &[1, 2, 3]).await;
            isolate(&world, 3, [1, 2]);
            upload_at(&world.store(3), 1).await.unwrap_err();
            (1..=3).for_each(|id| world.network.reset(&id.to_string()));
            world.network.heal();
            upload_at(&world.store(1), 0).await.unwrap();
            pause_ms(1000).await;
            // The loser's holder is the only one that the newcomer can copy from at first.
            world.remove(lost);
            world.crash(3 - lost, SimDisk::clone);
            world.join(4);
            pause_ms(20_000).await;
            world.boot(3 - lost);
            world.repaired().await;
            assert_eq!(upload_at(&world.store(3), 0).await, Ok(()));
            assert!(matches!(
                upload_at(&world.store(3), 1).await,
                Err(StoreError::Conflict { .. })
            ));
        }
    });
}

#[test]
fn a_server_that_is_cut_off_soon_gives_up_but_slow_work_goes_on() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        isolate(&world, 3, [1, 2]);
        let (store, begun) = (world.store(3), tokio::time::Instant::now());
        let upload = store.unless_cut_off(TRACE, [RankId(1)], upload_at(&store, 0));
        assert!(upload.await.unwrap_err().is_transient());
        let read = store.read_back(TRACE, RankId(1), 0, None);
        assert!(store.unless_cut_off(TRACE, [RankId(1)], read).await.unwrap_err().is_transient());
        assert_eq!(begun.elapsed().as_secs(), 2 * 4, "simulated seconds");

        let store = world.store(1);
        let slow = async {
            pause_ms(60_000).await;
            upload_at(&store, 0).await
        };
        assert_eq!(store.unless_cut_off(TRACE, [RankId(1)], slow).await, Ok(()));
    });
}

#[test]
fn two_servers_on_one_machine_do_not_make_two_copies() {
    simulate(async {
        let world = World::start(1, &[1, 1]).await;
        let refusal = upload_at(&world.store(1), 0).await.unwrap_err();
        assert!(refusal.to_string().contains("needs servers on 2 machines"), "{refusal}");
    });
}

#[test]
fn an_old_disk_and_a_silent_machine_give_no_answer_rather_than_absent() {
    simulate(async {
        let world = World::start(2, &[1, 2, 3]).await;
        pause_ms(5000).await;
        let backup = world.disk(2).snapshot();
        isolate(&world, 3, [1, 2]);
        upload_at(&world.store(1), 0).await.unwrap();
        world.crash(1, SimDisk::clone);
        world.set_standing(1, Standing::Down);
        world.crash(2, |_| backup);
        world.boot(2);
        world.network.heal();
        pause_ms(30_000).await;
        let store = world.store(2);
        assert!(store.read_back(TRACE, RankId(1), 0, None).await.unwrap_err().is_transient());
        assert!(store.seal(TRACE, RANKS, true).await.unwrap_err().is_transient());

        world.boot(1);
        pause_ms(10_000).await;
        world.crash(1, SimDisk::clone);
        assert!(store.read_back(TRACE, RankId(1), 0, None).await.unwrap().is_some());
        assert_eq!(store.read_back(TRACE, RankId(1), 1, None).await, Ok(None));
    });
}

#[test]
fn missing_copies_are_counted_from_the_moment_a_server_dies() {
    simulate(async {
        let world = World::start(3, &[1, 2, 3]).await;
        world.upload(TRACE, RANKS, whole(TRACE, 0..RANKS)).await.unwrap();
        world.repaired().await;
        let (store, records) = (world.store(1), world.store(3).usage().records);
        world.crash(3, SimDisk::clone);
        assert_eq!(store.health().await.under_replicated, records);
        world.set_standing(3, Standing::Covered);
        pause_ms(60_000).await;
        assert_eq!(store.health().await.under_replicated, records);
        // Two machines can have no more than two copies.
        world.remove(3);
        pause_ms(10).await;
        assert_eq!(store.health().await.under_replicated, 0);
        world.join(4);
        world.repaired().await;
        assert_eq!(world.store(4).usage().records, records);
    });
}

#[test]
fn a_join_moves_copies_and_frees_their_old_space() {
    simulate(async {
        let world = World::start(4, &[1, 2, 3]).await;
        for owner in (0..20).map(Owner::Trace) {
            world.upload(owner, RANKS, whole(owner, 0..RANKS)).await.unwrap();
        }
        world.repaired().await;
        let records = || world.stores().iter().map(|store| store.usage().records).sum::<u64>();
        let before = (records(), world.disk(1).used_bytes());
        (4..10).for_each(|machine| _ = world.join(machine));
        pause_ms(30_000).await;
        assert_eq!(records(), before.0);
        assert!(world.disk(1).used_bytes() < before.1 * 2 / 3);
    });
}

#[test]
fn the_scrub_replaces_copies_that_nobody_reads() {
    simulate(async {
        let world = World::start(5, &[1, 2, 3]).await;
        let upload = whole(TRACE, 0..RANKS);
        world.upload(TRACE, RANKS, upload.clone()).await.unwrap();
        world.repaired().await;
        (0..30).for_each(|_| world.disk(1).flip_bit());
        world.disk(2).remove(&world.disk(2).list().unwrap()[0]).unwrap();
        pause_ms(60_000).await;
        assert!(world.store(1).usage().damaged_records > 0);
        let survivors = world.survivors();
        assert!(upload.chunks.iter().all(|chunk| survivors.machines_with(&chunk.bytes) == 3));
    });
}

#[test]
fn full_disks_and_full_memory_refuse_cleanly() {
    simulate(async {
        let world = World::start(6, &[1, 2, 3]).await;
        let store = world.store(1);
        upload_at(&store, 0).await.unwrap();
        world.repaired().await;
        (1..=3).for_each(|id| world.disk(id).set_capacity(2000));
        let refusal = world.upload(TRACE, RANKS, whole(TRACE, 0..RANKS)).await;
        assert!(matches!(refusal, Err(StoreError::Full { .. })), "{refusal:?}");
        upload_at(&store, 0).await.unwrap();
        (1..=3).for_each(|id| world.disk(id).set_capacity(1 << 30));
        world.upload(TRACE, RANKS, whole(TRACE, 0..RANKS)).await.unwrap();

        let all = store.admit(u64::MAX).await.unwrap();
        assert!(matches!(upload_at(&store, 0).await, Err(StoreError::Busy { .. })));
        drop(all);
        upload_at(&store, 0).await.unwrap();
    });
}

#[test]
fn a_summary_is_stored_where_a_runs_result_is_refused() {
    simulate(async {
        let world = World::start(6, &[1, 2, 3]).await;
        for disk in (1..=3).map(|id| world.disk(id)) {
            disk.create("filler").unwrap().append(&[&vec![0; 16 << 20]]).unwrap();
            disk.set_capacity(disk.used_bytes() + (200 << 10));
        }
        for (owner, is_stored) in [(Owner::Run(1), false), (Owner::Summary(1), true)] {
            assert_eq!(world.store(1).put(owner, vec![7; 9000].into()).await.is_ok(), is_stored);
        }
    });
}

#[test]
fn one_full_disk_beside_a_server_that_is_down_refuses_nothing_for_good() {
    for seed in 0..8 {
        simulate(async {
            let world = World::start(seed, &[1, 2, 3]).await;
            let store = world.store(1);
            world.disk(3).set_capacity(0);
            upload_at(&store, 0).await.unwrap();
            world.crash(2, SimDisk::restart);
            world.set_standing(2, Standing::Down);
            pause_ms(1_000).await;
            let is_final = async |number| {
                let (upload, admission) =
                    (single(chunk(TRACE, 1, number, 0)), store.admit(100).await);
                !store
                    .upload(TRACE, RANKS, upload, admission.unwrap())
                    .await
                    .unwrap_err()
                    .is_transient()
            };
            assert_eq!([is_final(0).await, is_final(1).await], [false, false]);
            // With two full disks, only what may have been acknowledged is worth another try.
            world.disk(1).set_capacity(0);
            assert_eq!([is_final(0).await, is_final(2).await], [false, true]);
        });
    }
}

#[test]
fn a_repeat_is_not_refused_for_good_by_a_full_disk_that_stands_in_for_its_holder() {
    for (seed, is_sealed) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        simulate(async {
            let world = World::start(seed, &[1, 2, 3, 4]).await;
            let store = world.store(1);
            let repeat = || whole(TRACE, 0..RANKS);
            world.disk(1).set_capacity(0);
            store.upload(TRACE, RANKS, repeat(), store.admit(100).await.unwrap()).await.unwrap();
            let mut sealed = None;
            if is_sealed {
                let sealing = store.seal(TRACE, RANKS, false).await;
                let Ok(Sealing::Sealed(seal)) = sealing else { panic!("{sealing:?}") };
                sealed = Some(store.open_trace(&seal).await.unwrap());
            }
            (2..=4).for_each(|id| world.disk(id).set_capacity(0));
            world.set_standing(4, Standing::Draining);
            pause_ms(1_000).await;
            let admission = store.admit(100).await.unwrap();
            let outcome = match &sealed {
                Some(sealed) => store.upload_again(sealed, repeat(), admission).await,
                None => store.upload(TRACE, RANKS, repeat(), admission).await.map(drop),
            };
            assert!(outcome.as_ref().err().is_none_or(StoreError::is_transient), "{outcome:?}");
            let (new, admission) =
                (single(chunk(TRACE, 1, 99, 0)), store.admit(100).await.unwrap());
            if !is_sealed {
                assert!(
                    !store.upload(TRACE, RANKS, new, admission).await.unwrap_err().is_transient()
                );
            }
        });
    }
}

/// Either the chunk was acknowledged and its other holder is forgotten, or its upload failed on that one.
#[test]
fn a_repeat_with_one_copy_and_no_room_is_told_to_make_room_and_is_then_taken() {
    for was_acknowledged in [true, false] {
        simulate(async {
            let world = World::start(1, &[1, 2, 3]).await;
            let store = world.store(1);
            world.disk(3).set_capacity(0);
            if !was_acknowledged {
                world.disk(2).set_capacity(0);
            }
            assert_eq!(upload_at(&store, 0).await.is_ok(), was_acknowledged);
            world.remove(2);
            pause_ms(5_000).await;
            let copies = || [1, 3].map(|id| world.store(id).usage().records > 0);
            assert_eq!(copies(), [true, false]);

            let refusal =
                ripplecast_common::ApiError::from(upload_at(&store, 0).await.unwrap_err());
            assert_eq!(refusal.kind, ripplecast_common::ErrorKind::Full, "{refusal}");
            assert_eq!(copies(), [true, false]);
            world.disk(3).set_capacity(1 << 40);
            pause_ms(5_000).await;
            upload_at(&store, 0).await.unwrap();
            assert_eq!(copies(), [true, true]);
        });
    }
}

#[test]
fn a_pin_on_one_server_keeps_a_deleted_run_on_all() {
    simulate(async {
        let world = World::start(7, &[1, 2, 3, 4, 5]).await;
        let (store, run) = (world.store(1), Owner::Run(1));
        let blobs: Vec<Bytes> = (0..20).map(|number| vec![number; 50].into()).collect();
        let saved = store.put_many(run, blobs.clone()).await.unwrap();
        let pin = store.pin(run);
        world.deleted.lock().insert(run);
        pause_ms(60_000).await;
        for (blob, bytes) in saved.iter().zip(blobs) {
            assert_eq!(store.get(blob).await, Ok(bytes));
        }
        drop(pin);
        pause_ms(10_000).await;
        assert_eq!(store.get(&saved[0]).await, Err(StoreError::Deleted(run)));
        assert!((1..=5).all(|id| world.disk(id).used_bytes() == 0));
    });
}

#[test]
fn servers_that_disagree_on_the_holders_do_not_all_let_go() {
    simulate(async {
        let world = World::start(9, &[1, 2, 3]).await;
        upload_at(&world.store(1), 0).await.unwrap();
        world.repaired().await;
        let copy = world.disk(1).snapshot();
        for id in (4..=6).map(|machine| world.join(machine)) {
            world.crash(id, |_| copy.snapshot());
            world.boot(id);
        }
        // Each half believes that it is draining into the other.
        for (epoch, half) in [(1000, 1..=3), (1001, 4..=6)] {
            let standing = |id| if half.contains(&id) { Standing::Draining } else { Standing::Up };
            let members = membership(epoch, (1..=6).map(|id| (id, standing(id))));
            half.clone().for_each(|id| world.store(id).set_members(&members));
        }
        world.network.set_max_delay_ms(50);
        pause_ms(30_000).await;
        assert!(world.stores().iter().all(|store| store.usage().records == 1));
    });
}

#[test]
fn sealing_copies_a_chunk_that_only_one_machine_has() {
    simulate(async {
        let world = World::start(10, &[1, 2, 3]).await;
        (2..=3).for_each(|id| world.disk(id).set_capacity(0));
        world.upload(TRACE, RANKS, whole(TRACE, 0..RANKS)).await.unwrap_err();
        pause_ms(500).await;
        (2..=3).for_each(|id| world.disk(id).set_capacity(1 << 30));
        let sealing = world.store(1).seal(TRACE, RANKS, false).await;
        assert!(matches!(sealing, Ok(Sealing::Sealed(_))), "{sealing:?}");
        assert!(world.survivors().machines_with(&chunk(TRACE, 1, 0, 0).bytes) >= 2);
    });
}

pub fn lone_store(disk: &SimDisk) -> Store {
    let net = MemoryNetwork::new(0).attach(ServerId(1), "1");
    let settings = Settings { single_copy: true, ..Settings::default() };
    let store = Store::open(Arc::new(disk.clone()), Arc::new(SimDisk::new(0)), net, settings);
    store.inspect(|store| store.set_members(&membership(1, [(1, Standing::Up)]))).unwrap()
}

#[test]
fn a_crash_at_any_point_of_a_write_never_leaves_a_false_acknowledgement() {
    for seed in 0..4000 {
        simulate(async {
            let disk = SimDisk::new(seed);
            let store = lone_store(&disk);
            disk.fail_after(seed as u32 % 6);
            let first = upload_at(&store, 0).await;
            let disk = if seed % 5 < 2 { disk.restart() } else { disk.power_loss() };
            let store = lone_store(&disk);
            let expected = Some(chunk(TRACE, 1, 0, 0).bytes);
            let found = store.read_back(TRACE, RankId(1), 0, None).await.unwrap();
            assert!(found == expected || (found.is_none() && first.is_err()), "seed {seed}");
            upload_at(&store, 0).await.unwrap();
            let found = lone_store(&disk.power_loss()).read_back(TRACE, RankId(1), 0, None).await;
            assert_eq!(found, Ok(expected), "seed {seed}");
        });
    }
}

#[test]
fn a_look_for_a_blob_that_was_never_saved_does_not_wait_for_it() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3, 4]).await;
        for size in [1, (4 << 20) + 1] {
            let bytes = Bytes::from(vec![7; size]);
            let blob = BlobRef::of(Owner::Run(1), bytes.clone());
            let begun = tokio::time::Instant::now();
            assert_eq!(world.store(1).look_for(&blob).await, None);
            assert!(begun.elapsed().as_millis() < 500, "simulated time");
            world.store(2).put(blob.owner, bytes.clone()).await.unwrap();
            for server in 1..=4 {
                assert!(world.store(server).look_for(&blob).await == Some(bytes.clone()));
            }
        }
    });
}

#[test]
fn blobs_of_any_size_come_back_and_a_lost_one_is_reported() {
    simulate(async {
        let disk = SimDisk::new(0);
        let (store, mut random) = (lone_store(&disk), fastrand::Rng::with_seed(8));
        let mut saved = Vec::new();
        for size in [0, 1, 4 << 20, (8 << 20) + 1] {
            let mut bytes = vec![0; size];
            random.fill(&mut bytes);
            saved.push(store.put(Owner::Run(1), bytes.clone().into()).await.unwrap());
            assert!(store.get(saved.last().unwrap()).await.unwrap() == bytes);
        }
        disk.remove(&disk.list().unwrap()[0]).unwrap();
        let (begun, error) = (tokio::time::Instant::now(), store.get(&saved[1]).await.unwrap_err());
        assert!(!error.is_transient() && error.to_string().contains(".pack"), "{error}");
        assert!(begun.elapsed().as_secs() < 3, "simulated seconds");
        let store = lone_store(&disk.restart());
        assert_eq!(store.get(&saved[1]).await, Err(StoreError::Lost(Owner::Run(1))));
    });
}
