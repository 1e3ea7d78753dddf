//! Uploads whose token ends while they are under way.

use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};

use futures::future::join_all;
use ripplecast_store::disk::SimDisk;
use ripplecast_store::{StoreError, Warrant};
use ripplecast_trace::RankId;

use crate::cases::{TRACE, upload_at};
use crate::history::{RANKS, chunk, single};
use crate::world::{World, pause_ms, simulate};

/// Whether the chunk is acknowledged, and whether it is stored, if its token passes so many checks.
async fn upload(world: &World, checks: i32) -> (bool, bool) {
    let left = Arc::new(AtomicI32::new(checks));
    for (store, left) in world.stores().into_iter().zip(std::iter::repeat(left)) {
        store.check_tokens_with(move |_| {
            let works = left.fetch_sub(1, SeqCst) > 0;
            Box::pin(
                async move { works.then_some(()).ok_or(StoreError::Unavailable("revoked".into())) },
            )
        });
    }
    let store = world.store(1);
    let mut admission = store.admit(100).await.unwrap();
    admission.warrant = Some(Warrant { token: [1; 32], goes_to_holders: true });
    let sent = store.upload(TRACE, RANKS, single(chunk(TRACE, 1, 0, 1)), admission).await;
    pause_ms(10_000).await;
    (sent.is_ok(), store.read_back(TRACE, RankId(1), 0, None).await.unwrap().is_some())
}

#[test]
fn an_upload_whose_token_ends_before_it_writes_leaves_its_key_free() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        assert_eq!(upload(&world, 0).await, (false, false));
        upload_at(&world.store(2), 0).await.unwrap();
    });
}

#[test]
fn holders_refuse_a_write_whose_token_ends_on_its_way() {
    for (checks, is_saved) in [(1, false), (i32::MAX, true)] {
        simulate(async {
            let world = World::start(1, &[1, 2, 3]).await;
            assert_eq!(upload(&world, checks).await, (is_saved, is_saved));
        });
    }
}

/// Each holder hears of the revocation at a time when the bytes are, or are not yet, on its disk.
#[test]
fn a_write_that_waits_for_its_disk_is_dropped_with_its_token_and_spares_those_beside_it() {
    for (seed, checks) in (0..16).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        simulate(async {
            let world = World::start(seed, &[1, 2, 3]).await;
            for id in 1..=3 {
                // The collector has one check more.
                let left = AtomicI32::new(checks + i32::from(id == 1));
                world.store(id).check_tokens_with(move |token| {
                    let works = token != [1; 32] || left.fetch_sub(1, SeqCst) > 0;
                    let revoked = StoreError::Unavailable("revoked".into());
                    Box::pin(std::future::ready(works.then_some(()).ok_or(revoked)))
                });
            }
            let send = async |number: u32| {
                let store = world.store(1);
                let mut admission = store.admit(100).await.unwrap();
                admission.warrant =
                    Some(Warrant { token: [number as u8; 32], goes_to_holders: true });
                store
                    .upload(TRACE, RANKS, single(chunk(TRACE, 1, number, 1)), admission)
                    .await
                    .is_ok()
            };
            let stored = async |number| {
                world.store(2).read_back(TRACE, RankId(1), number, None).await.unwrap().is_some()
            };
            assert_eq!(join_all((0..3).map(send)).await, [true, false, true]);
            pause_ms(10_000).await;
            assert_eq!(join_all((0..3).map(stored)).await, [true, false, true]);
            (1..=3).for_each(|id| world.crash(id, SimDisk::power_loss));
            (1..=3).for_each(|id| world.boot(id));
            pause_ms(10_000).await;
            world.repaired().await;
            assert_eq!(join_all((0..3).map(stored)).await, [true, false, true]);
        });
    }
}
