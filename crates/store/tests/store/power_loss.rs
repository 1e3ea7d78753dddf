//! All servers restart during an upload, one machine stays off, and another is on an old disk.

use std::sync::Arc;

use ripplecast_store::backup::{Expected, Groups, Item};
use ripplecast_store::disk::SimDisk;
use ripplecast_store::{BlobRef, Sealing, Standing, StoreError};
use ripplecast_trace::{ChunkHash, RankId};

use crate::cases::{TRACE, upload_at};
use crate::history::{RANKS, chunk, single, whole};
use crate::world::{World, pause_ms, simulate};

async fn return_without(world: &World, off: u64, (old, backup): (u64, SimDisk)) {
    (1..=5).for_each(|id| world.crash(id, SimDisk::power_loss));
    world.crash(old, |_| backup);
    (1..=5).for_each(|id| world.disk(id).set_capacity(1 << 30));
    world.set_standing(off, Standing::Down);
    (1..=5).filter(|&id| id != off).for_each(|id| world.boot(id));
    pause_ms(10).await;
}

/// With the holders of the chunk that [`upload_at`] sends.
async fn five_servers(seed: u64) -> (Arc<World>, [u64; 3]) {
    let world = World::start(seed, &[1, 2, 3, 4, 5]).await;
    pause_ms(5000).await;
    let holders = world.store(1).holders(TRACE, RankId(1));
    (world, [0, 1, 2].map(|at| holders[at].0))
}

#[test]
fn an_import_goes_on_and_keeps_its_values() {
    for (seed, is_cut) in (0..40).zip([false, true].into_iter().cycle()) {
        simulate(async {
            let (world, mut holders) = five_servers(seed).await;
            holders.rotate_left(seed as usize % 3);
            let [off, old, _] = holders;
            let (backup, sent) = (world.disk(old).snapshot(), whole(TRACE, 0..RANKS / 2));
            world.network.set_max_delay_ms(60);
            world.upload(TRACE, RANKS, sent.clone()).await.unwrap();
            return_without(&world, off, (old, backup)).await;

            let store = world.store(old);
            assert!(matches!(upload_at(&store, 1).await, Err(StoreError::Conflict { .. })));
            assert_eq!(store.read_back(TRACE, RankId(1), 7, None).await, Ok(None));
            if !is_cut {
                world.upload(TRACE, RANKS, whole(TRACE, 0..RANKS)).await.unwrap();
            }
            let sealing = store.seal(TRACE, RANKS, is_cut).await;
            let Ok(Sealing::Sealed(seal)) = sealing else { panic!("{sealing:?}") };
            let trace = store.open_trace(&seal).await.unwrap();
            for chunk in sent.chunks {
                let numbers = chunk.number..chunk.number + 1;
                assert_eq!(trace.read(chunk.rank, numbers).await, Ok(vec![chunk]));
            }
        });
    }
}

#[test]
fn what_only_two_had_waits_for_either_of_them_and_not_for_the_third() {
    for is_keeper_off in [true, false] {
        simulate(async {
            let (world, [keeper, old, full]) = five_servers(1).await;
            let backup = world.disk(old).snapshot();
            world.disk(full).set_capacity(0);
            upload_at(&world.store(keeper), 0).await.unwrap();
            return_without(&world, if is_keeper_off { keeper } else { full }, (old, backup)).await;
            let refusal = upload_at(&world.store(old), 1).await.unwrap_err();
            assert_eq!(refusal.is_transient(), is_keeper_off, "{refusal}");
        });
    }
}

/// The last holder misses an upload and catches up.
async fn thin_and_withdrawn(world: &World, [keeper, _, full]: [u64; 3]) {
    world.disk(full).set_capacity(0);
    let (store, upload) = (world.store(keeper), single(chunk(TRACE, 2, 0, 0)));
    store.upload(TRACE, RANKS, upload, store.admit(100).await.unwrap()).await.unwrap();
    world.disk(full).set_capacity(1 << 30);
    world.repaired().await;
    for _ in 0..2 {
        world.withdraw_thin().await;
        pause_ms(10).await;
    }
}

#[test]
fn a_withdrawn_note_stalls_nothing_and_stands_for_no_later_upload() {
    for has_lapsed_again in [false, true] {
        simulate(async {
            let (world, holders @ [keeper, old, full]) = five_servers(1).await;
            thin_and_withdrawn(&world, holders).await;
            let backup = world.disk(old).snapshot();
            if has_lapsed_again {
                world.disk(full).set_capacity(0);
            }
            upload_at(&world.store(keeper), 0).await.unwrap();
            return_without(&world, keeper, (old, backup)).await;
            let refusal = upload_at(&world.store(old), 1).await.unwrap_err();
            assert_eq!(refusal.is_transient(), has_lapsed_again, "{refusal}");
        });
    }
}

#[test]
fn no_upload_slips_past_the_counts_that_withdraw_its_note() {
    for seed in 0..200 {
        simulate(async {
            let (world, [keeper, old, full]) = five_servers(seed).await;
            let store = world.store((1..=5).find(|id| ![keeper, old, full].contains(id)).unwrap());
            world.disk(full).set_capacity(0);
            let upload = single(chunk(TRACE, 2, 0, 0));
            store.upload(TRACE, RANKS, upload, store.admit(100).await.unwrap()).await.unwrap();
            world.disk(full).set_capacity(1 << 30);
            world.repaired().await;

            let backup = world.disk(old).snapshot();
            world.disk(full).set_capacity(0);
            world.network.set_max_delay_ms(60);
            *world.max_lag_ms.lock() = 300;
            let counts = async {
                for _ in 0..3 {
                    world.withdraw_thin().await;
                }
            };
            let upload = async {
                pause_ms(world.dice.below(1500)).await;
                upload_at(&store, 0).await.unwrap();
            };
            tokio::join!(counts, upload);
            *world.max_lag_ms.lock() = 0;
            return_without(&world, keeper, (old, backup)).await;
            let refusal = upload_at(&world.store(old), 1).await;
            assert!(refusal.is_err_and(|it| it.is_transient()), "seed {seed}");
        });
    }
}

#[test]
fn a_count_finds_three_copies_of_earlier_uploads_while_later_ones_are_under_way() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        world.network.set_max_delay_ms(60);
        world.disk(3).set_capacity(0);
        let load = |rank| {
            let world = world.clone();
            tokio::spawn(async move {
                for number in 0.. {
                    world.upload(TRACE, RANKS, single(chunk(TRACE, rank, number, 0))).await.ok();
                }
            })
        };
        let loads = Vec::from_iter((0..RANKS).step_by(3).map(load));
        pause_ms(1000).await;
        world.set_standing(1, Standing::Up);
        for _ in 0..10 {
            pause_ms(500).await;
            assert!(!world.store(1).health().await.is_threefold);
        }
        world.disk(3).set_capacity(1 << 30);
        pause_ms(20_000).await;
        let health = world.store(1).health().await;
        assert!(health.is_threefold && health.under_replicated > 0, "{health:?}");
        loads.iter().for_each(|load| load.abort());
    });
}

#[test]
fn lost_packs_are_given_up_after_a_restart_of_all_once_their_note_is_withdrawn() {
    simulate(async {
        let world = World::start_with(1, &[1, 2, 3], true).await;
        thin_and_withdrawn(&world, [1, 2, 3]).await;
        (2..=3).for_each(|id| world.crash(id, SimDisk::clone));
        world.crash(1, |_| SimDisk::new(0));
        (1..=3).for_each(|id| world.boot(id));
        world.stores().iter().for_each(|store| store.importing_when(|_| true));
        pause_ms(10).await;
        world.repaired().await;
        let read = world.store(1).read_back(TRACE, RankId(2), 0, None).await;
        assert_eq!(read, Ok(Some(chunk(TRACE, 2, 0, 0).bytes)));
    });
}

#[test]
fn no_other_bytes_are_taken_for_what_a_seal_found_on_two() {
    simulate(async {
        let (world, [keeper, old, full]) = five_servers(1).await;
        let (backup, mut sent) = (world.disk(old).snapshot(), whole(TRACE, 0..16));
        let last = single(sent.chunks.remove(0));
        assert_eq!(last.chunks, [chunk(TRACE, 1, 0, 0)]);
        world.upload(TRACE, 16, sent).await.unwrap();
        world.disk(full).set_capacity(0);
        world.disk(old).set_capacity(0);
        world.upload(TRACE, 16, last).await.unwrap_err();
        pause_ms(100).await;
        world.disk(old).set_capacity(1 << 30);
        let sealing = world.store(keeper).seal(TRACE, 16, false).await;
        assert!(matches!(sealing, Ok(Sealing::Sealed(_))), "{sealing:?}");
        return_without(&world, keeper, (old, backup)).await;
        upload_at(&world.store(old), 1).await.unwrap_err();
    });
}

#[test]
fn a_listing_for_a_backup_has_an_acknowledged_chunk_or_waits() {
    for is_keeper_off in [true, false] {
        simulate(async {
            let (world, [keeper, old, full]) = five_servers(1).await;
            let backup = world.disk(old).snapshot();
            world.disk(full).set_capacity(0);
            upload_at(&world.store(keeper), 0).await.unwrap();
            let blob = world.store(keeper).put(TRACE, "a blob".into()).await.unwrap();
            return_without(&world, if is_keeper_off { keeper } else { full }, (old, backup)).await;
            let (store, open) =
                (world.store(old), Expected { is_open: true, ..Expected::default() });
            match store.list_page(TRACE, (0, Groups::All), &open).await {
                Ok(part) => assert!(part.items.iter().any(Item::is_chunk) && !is_keeper_off),
                Err(error) => assert!(error.is_transient() && is_keeper_off, "{error}"),
            }
            let never_saved = BlobRef { hash: ChunkHash::of(b"other"), ..blob };
            let expected = Expected { blobs: vec![never_saved], ..Expected::default() };
            assert!(store.list_page(TRACE, (0, Groups::All), &expected).await.is_err());
        });
    }
}
