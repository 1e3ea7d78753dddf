//! Disks that fail for a while, and writes that are slow.

use ripplecast_common::{ApiError, ErrorKind};
use ripplecast_store::disk::{Disk, Outage, SimDisk};
use ripplecast_store::{Owner, Standing, StoreError, Upload};
use ripplecast_trace::{Chunk, RankId};

use crate::cases::{TRACE, lone_store, upload_at};
use crate::history::{RANKS, chunk, single, whole};
use crate::world::{World, pause_ms, simulate};

const READ_OUTAGES: [Outage; 4] =
    [Outage::ReadErrors, Outage::MissingFiles, Outage::ShortFiles, Outage::Zeros];

#[test]
fn an_outage_of_all_disks_loses_nothing_and_makes_nothing_absent() {
    for outage in READ_OUTAGES {
        simulate(async {
            let (world, upload) = (World::start(1, &[1, 2, 3]).await, whole(TRACE, 0..RANKS));
            world.upload(TRACE, RANKS, upload.clone()).await.unwrap();
            world.repaired().await;
            let store = world.store(1);
            (1..=3).for_each(|id| world.disk(id).set_outage(Some(outage)));
            pause_ms(60_000).await;
            let read = store.read_back(TRACE, RankId(35), 2, None).await;
            assert!(read.as_ref().is_err_and(|error| error.is_transient()), "{outage:?}: {read:?}");
            assert!(store.health().await.under_replicated > 0, "{outage:?}");

            (1..=3).for_each(|id| world.disk(id).set_outage(None));
            pause_ms(60_000).await;
            assert_eq!(store.health().await.under_replicated, 0);
            let survivors = world.survivors();
            for chunk in upload.chunks {
                assert_eq!(survivors.machines_with(&chunk.bytes), 3, "{outage:?}");
                let read = store.read_back(TRACE, chunk.rank, chunk.number, None).await;
                assert_eq!(read, Ok(Some(chunk.bytes)));
            }
        });
    }
}

#[test]
fn a_read_of_what_was_saved_outlasts_a_short_outage_of_all_disks() {
    for outage in READ_OUTAGES {
        simulate(async {
            let world = World::start(1, &[1, 2, 3]).await;
            let store = world.store(1);
            let blob = store.put(Owner::Run(1), "result".into()).await.unwrap();
            world.repaired().await;
            (1..=3).for_each(|id| world.disk(id).set_outage(Some(outage)));
            let mend = async {
                pause_ms(10_000).await;
                (1..=3).for_each(|id| world.disk(id).set_outage(None));
            };
            let (read, ()) = futures::join!(store.get(&blob), mend);
            assert_eq!(read, Ok("result".into()), "{outage:?}");
        });
    }
}

#[test]
fn a_server_that_starts_during_an_outage_finds_its_only_copies_afterwards() {
    for outage in READ_OUTAGES {
        simulate(async {
            let disk = SimDisk::new(0);
            upload_at(&lone_store(&disk), 0).await.unwrap();
            disk.set_outage(Some(outage));
            let store = lone_store(&disk.restart());
            pause_ms(60_000).await;
            if outage == Outage::ReadErrors {
                let read = store.read_back(TRACE, RankId(1), 0, None).await;
                assert!(read.unwrap_err().is_transient());
                assert!(store.seal(TRACE, RANKS, true).await.unwrap_err().is_transient());
            }
            disk.set_outage(None);
            pause_ms(60_000).await;
            let read = store.read_back(TRACE, RankId(1), 0, None).await;
            assert_eq!(read, Ok(Some(chunk(TRACE, 1, 0, 0).bytes)), "{outage:?}");
        });
    }
}

#[test]
fn holders_that_all_start_during_an_outage_make_nothing_absent() {
    for outage in READ_OUTAGES {
        simulate(async {
            let world = World::start_with(1, &[1, 2, 3], true).await;
            upload_at(&world.store(1), 0).await.unwrap();
            for id in 1..=3 {
                world.crash(id, SimDisk::clone);
                world.disk(id).set_outage(Some(outage));
            }
            (1..=3).for_each(|id| world.boot(id));
            pause_ms(60_000).await;
            let store = world.store(1);
            let read = store.read_back(TRACE, RankId(1), 0, None).await;
            assert!(read.as_ref().is_err_and(|error| error.is_transient()), "{outage:?}: {read:?}");
            assert!(upload_at(&store, 1).await.unwrap_err().is_transient());
            assert!(store.seal(TRACE, RANKS, true).await.unwrap_err().is_transient());
            assert!(store.health().await.under_replicated > 0);

            (1..=3).for_each(|id| world.disk(id).set_outage(None));
            world.repaired().await;
            let read = store.read_back(TRACE, RankId(1), 0, None).await;
            assert_eq!(read, Ok(Some(chunk(TRACE, 1, 0, 0).bytes)), "{outage:?}");
        });
    }
}

#[test]
fn packs_that_are_away_are_not_given_up_beside_a_disk_that_may_be_old() {
    simulate(async {
        let world = World::start_with(1, &[1, 2, 3], true).await;
        let backup = world.disk(2).snapshot();
        world.crash(3, SimDisk::clone);
        upload_at(&world.store(1), 0).await.unwrap();
        world.crash(1, SimDisk::clone);
        world.disk(1).set_outage(Some(Outage::MissingFiles));
        world.crash(2, |_| backup);
        world.forget_roll(2);
        (1..=3).for_each(|id| world.boot(id));
        world.stores().iter().for_each(|store| store.importing_when(|_| true));
        pause_ms(60_000).await;
        let store = world.store(3);
        assert!(store.read_back(TRACE, RankId(1), 0, None).await.unwrap_err().is_transient());
        world.disk(1).set_outage(None);
        world.repaired().await;
        let read = store.read_back(TRACE, RankId(1), 0, None).await;
        assert_eq!(read, Ok(Some(chunk(TRACE, 1, 0, 0).bytes)));
    });
}

#[test]
fn a_read_names_the_failing_disk_of_a_server_that_counts_as_down_for_it() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        let blob = world.store(1).put(Owner::Run(1), "result".into()).await.unwrap();
        world.repaired().await;
        (1..=3).for_each(|id| world.disk(id).set_outage(Some(Outage::ReadErrors)));
        world.set_standing(3, Standing::Down);
        pause_ms(10).await;
        let error = world.store(1).get(&blob).await.unwrap_err().to_string();
        assert!(error.contains(".pack") && !error.contains("forget"), "{error}");
    });
}

#[test]
fn a_refusal_for_lack_of_room_has_figures_though_each_write_alone_would_fit() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        let repeats = || (0..RANKS).map(|rank| single(chunk(TRACE, rank, 0, 0)));
        let send = |upload| world.upload(TRACE, RANKS, upload);
        futures::future::try_join_all(repeats().map(send)).await.unwrap();
        world.crash(3, SimDisk::clone);
        world.boot(3);
        world.repaired().await;
        (1..=3).map(|id| world.disk(id)).for_each(|it| it.set_capacity(it.used_bytes() + 500));
        let replies = futures::future::join_all(repeats().map(send)).await;
        let refusals = replies.into_iter().filter_map(Result::err).map(ApiError::from);
        let refusals = Vec::from_iter(refusals.filter(|it| it.kind == ErrorKind::Full));
        assert!(!refusals.is_empty());
        refusals.iter().for_each(|it| assert!(it.refusal.is_some(), "{it}"));
    });
}

#[test]
fn an_upload_is_measured_with_one_holder_silent_and_not_with_two() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        world.upload(TRACE, RANKS, whole(TRACE, 0..RANKS)).await.unwrap();
        world.repaired().await;
        let measure = async || world.store(1).chunk_bytes([(TRACE, RANKS)].into()).await;
        let sizes_bytes = measure().await.unwrap();
        world.crash(2, SimDisk::clone);
        assert_eq!(measure().await, Ok(sizes_bytes));
        world.crash(3, SimDisk::clone);
        assert!(ApiError::from(measure().await.unwrap_err()).is_transient());
    });
}

#[test]
fn a_chunk_of_no_bytes_hides_no_other_after_a_restart() {
    simulate(async {
        let (disk, mut upload) = (SimDisk::new(0), whole(TRACE, 3..4));
        upload.chunks[0].bytes.clear();
        let store = lone_store(&disk);
        store.upload(TRACE, RANKS, upload.clone(), store.admit(100).await.unwrap()).await.unwrap();
        let store = lone_store(&disk.restart());
        for Chunk { rank, number, bytes } in upload.chunks {
            assert_eq!(store.read_back(TRACE, rank, number, None).await, Ok(Some(bytes)));
        }
    });
}

#[test]
fn packs_that_were_lost_and_replaced_are_missed_no_more() {
    simulate(async {
        let world = World::start_with(1, &[1, 2, 3], true).await;
        upload_at(&world.store(1), 0).await.unwrap();
        for id in 1..=3 {
            world.crash(id, |_| SimDisk::new(0));
            world.boot(id);
            pause_ms(30_000).await;
            world.repaired().await;
        }
        (1..=3).for_each(|id| world.crash(id, SimDisk::clone));
        (1..=3).for_each(|id| world.boot(id));
        world.repaired().await;
        assert_eq!(world.store(1).read_back(TRACE, RankId(1), 1, None).await, Ok(None));
    });
}

#[test]
fn what_a_failed_sync_left_is_written_again_before_it_is_acknowledged() {
    for is_full in [false, true] {
        simulate(async {
            let disk = SimDisk::new(0);
            let store = lone_store(&disk);
            store.put(TRACE, "earlier".into()).await.unwrap();
            disk.set_outage(Some(Outage::SyncErrors));
            upload_at(&store, 0).await.unwrap_err();
            let disk = disk.restart();
            disk.set_outage(None);
            if is_full {
                disk.set_capacity(disk.used_bytes());
            }
            let store = lone_store(&disk);
            assert_eq!(upload_at(&store, 0).await.is_err(), is_full);
            disk.set_capacity(1 << 30);
            upload_at(&store, 0).await.unwrap();
            let found = lone_store(&disk.power_loss()).read_back(TRACE, RankId(1), 0, None).await;
            assert_eq!(found, Ok(Some(chunk(TRACE, 1, 0, 0).bytes)));
        });
    }
}

#[test]
fn servers_that_count_as_drained_confirm_no_write_that_was_under_way() {
    for delay_ms in 0..40 {
        simulate(async {
            let world = World::start(delay_ms, &[1, 2, 3]).await;
            let store = world.store(1);
            let upload = tokio::spawn(async move { upload_at(&store, 0).await });
            pause_ms(delay_ms).await;
            (4..=6).for_each(|machine| _ = world.join(machine));
            (1..=3).for_each(|id| world.set_standing(id, Standing::Draining));
            let mut leaving = vec![1, 2, 3];
            while !leaving.is_empty() {
                pause_ms(1).await;
                for id in leaving.extract_if(.., |id| world.store(*id).is_drained()) {
                    // From here on it may leave at any time, so nothing may need its disk.
                    (4..=6).for_each(|to| world.network.cut(&id.to_string(), &to.to_string()));
                }
            }
            if upload.await.unwrap().is_ok() {
                (1..=3).for_each(|id| world.remove(id));
                let copies = world.survivors().machines_with(&chunk(TRACE, 1, 0, 0).bytes);
                assert!(copies >= 2, "{copies} copies if drained after {delay_ms} ms");
            }
        });
    }
}

#[test]
fn the_scrub_finds_damage_that_memory_hides() {
    simulate(async {
        let (world, upload) = (World::start(1, &[1, 2, 3]).await, whole(TRACE, 0..RANKS));
        world.upload(TRACE, RANKS, upload.clone()).await.unwrap();
        world.repaired().await;
        world.disk(1).rot();
        pause_ms(60_000).await;
        let survivors = world.survivors();
        assert!(upload.chunks.iter().all(|chunk| survivors.machines_with(&chunk.bytes) == 3));
    });
}

#[test]
fn a_blob_whose_holders_are_all_away_counts_as_under_replicated() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3, 4, 5, 6]).await;
        world.store(1).put(Owner::Run(1), "result".into()).await.unwrap();
        world.repaired().await;
        for id in (1..=6).filter(|&id| world.disk(id).used_bytes() > 0) {
            world.crash(id, SimDisk::clone);
            world.set_standing(id, Standing::Down);
        }
        pause_ms(60_000).await;
        assert!(world.stores()[0].health().await.under_replicated > 0);
    });
}

#[test]
fn one_more_server_gives_full_disks_room() {
    const CAPACITY_BYTES: u64 = 4 << 20;
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        (1..=3).for_each(|id| world.disk(id).set_capacity(CAPACITY_BYTES));
        let send = async |turn: u32| {
            let chunk = |group: u32| Chunk {
                rank: RankId(16 * group),
                number: turn,
                bytes: vec![1; 1000].into(),
            };
            let upload = Upload { chunks: (0..32).map(chunk).collect(), ..Upload::default() };
            world.upload(TRACE, 16 * 32, upload).await
        };
        let mut turn = 0;
        while !matches!(send(turn).await, Err(StoreError::Full { .. })) {
            pause_ms(100).await;
            turn += 1;
        }
        world.join(4);
        pause_ms(120_000).await;
        assert!((1..=3).all(|id| world.disk(id).used_bytes() < CAPACITY_BYTES * 9 / 10));
        assert_eq!(send(turn).await, Ok(()));
    });
}

#[test]
fn a_disk_counts_as_failed_for_as_long_as_it_fails_reads_but_not_for_a_lost_file() {
    for (outage, has_failed) in [(Outage::ReadErrors, true), (Outage::ShortFiles, false)] {
        simulate(async {
            let disk = SimDisk::new(0);
            let store = lone_store(&disk);
            upload_at(&store, 0).await.unwrap();
            disk.set_outage(Some(outage));
            for _ in 0..60 {
                store.disk_failure().await;
                pause_ms(1000).await;
            }
            assert_eq!(store.disk_failure().await.is_some(), has_failed);
            disk.set_outage(None);
            assert_eq!(store.disk_failure().await, None);
        });
    }
}

#[test]
fn a_disk_counts_as_failed_for_as_long_as_it_fails_writes() {
    simulate(async {
        let disk = SimDisk::new(0);
        let store = lone_store(&disk);
        disk.set_outage(Some(Outage::SyncErrors));
        for _ in 0..5 {
            upload_at(&store, 0).await.unwrap_err();
            store.disk_failure().await;
            pause_ms(1000).await;
        }
        assert!(store.disk_failure().await.is_some());
        disk.set_outage(None);
        assert_eq!(store.disk_failure().await, None);
        upload_at(&store, 0).await.unwrap();
    });
}

#[test]
fn lost_packs_are_made_good_though_their_server_has_since_taken_one_of_two_copies() {
    simulate(async {
        let world = World::start_with(1, &[1, 2, 3], true).await;
        upload_at(&world.store(1), 0).await.unwrap();
        world.repaired().await;
        world.crash(1, |_| SimDisk::new(1 << 30));
        world.crash(2, SimDisk::clone);
        world.boot(1);
        pause_ms(100).await;
        let (store, later) = (world.store(3), single(chunk(TRACE, 2, 0, 0)));
        store.upload(TRACE, RANKS, later, store.admit(100).await.unwrap()).await.unwrap();
        world.boot(2);
        world.stores().iter().for_each(|store| store.importing_when(|_| true));
        world.repaired().await;
        assert_eq!(store.read_back(TRACE, RankId(3), 0, None).await, Ok(None));
    });
}

#[test]
fn one_read_that_finds_a_pack_gone_or_short_has_all_its_records_replaced() {
    for is_gone in [true, false] {
        simulate(async {
            let (world, sent) = (World::start(1, &[1, 2, 3]).await, whole(TRACE, 0..RANKS));
            world.upload(TRACE, RANKS, sent.clone()).await.unwrap();
            // Between the first two scrubs.
            pause_ms(3000).await;
            let disk = world.disk(1);
            for name in disk.list().unwrap() {
                match is_gone {
                    true => disk.remove(&name).unwrap(),
                    false => disk.open(&name).unwrap().truncate(10).unwrap(),
                }
            }
            world.store(1).read_back(TRACE, RankId(1), 0, None).await.unwrap().unwrap();
            world.repaired().await;
            let survivors = world.survivors();
            assert!(sent.chunks.iter().all(|it| survivors.machines_with(&it.bytes) == 3));
        });
    }
}
