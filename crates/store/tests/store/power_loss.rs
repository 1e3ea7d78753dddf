//! All servers restart during an upload, one machine stays off, and another is on an old disk.

use std::sync::Arc;

use ripplecast_store::disk::SimDisk;
use ripplecast_store::{Sealing, Standing, StoreError};
use ripplecast_trace::RankId;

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
