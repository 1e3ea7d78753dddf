//! Prefixes of an open trace, each sealed from the one before.

use ripplecast_store::{Owner, SealedTrace, Standing, Upload};
use ripplecast_trace::{Chunk, ChunkHash, RankHasher, RankId};

use crate::cases::TRACE;
use crate::world::{World, pause_ms, simulate};

const RANKS: u32 = 2;

fn chunks(numbers: std::ops::Range<u32>) -> Vec<Chunk> {
    numbers.map(|number| crate::history::chunk(TRACE, 1, number, 0)).collect()
}

#[test]
fn each_prefix_keeps_its_own_chunks_from_any_number_on_while_servers_are_replaced() {
    simulate(async {
        let (world, mut seals) = (World::start(1, &[1, 2, 3, 4]).await, Vec::new());
        let (mut earlier, mut sent) = (None::<SealedTrace>, 0);
        for (count, listed_under) in [0, 3, 7, 70, 70, 300].into_iter().zip(2..) {
            let new = [chunks(sent..count), chunks(count + 1..count + 2)].concat();
            world
                .upload(TRACE, RANKS, Upload { chunks: new, declarations: Vec::new() })
                .await
                .unwrap();
            let (store, owner) = (world.store(1), Owner::Trace(listed_under));
            let seal = store.seal_prefix((TRACE, RANKS), owner, earlier.as_ref()).await.unwrap();
            assert_eq!(store.seal_prefix((TRACE, RANKS), owner, None).await, Ok(seal));
            if let Some(earlier) = &earlier {
                assert_eq!(store.has_outgrown(earlier).await, Ok(count > sent));
            }
            (earlier, sent) = (Some(store.open_trace(&seal).await.unwrap()), count);
            seals.push((seal, count));
        }
        world.remove(2);
        world.join(5);
        world.repaired().await;
        for (store, (seal, count)) in
            world.stores().iter().flat_map(|it| seals.iter().map(move |own| (it, own)))
        {
            let trace = store.open_trace(seal).await.unwrap();
            for first in (0..=*count).rev().step_by(13) {
                assert_eq!(trace.read(RankId(1), first..999).await, Ok(chunks(first..*count)));
                let mut hasher = RankHasher::default();
                chunks(0..first).iter().for_each(|chunk| hasher.push(ChunkHash::of(&chunk.bytes)));
                assert_eq!(trace.anchor(RankId(1), first).await.unwrap().hash, hasher.hash());
            }
        }
    });
}

#[test]
fn a_prefix_does_not_wait_for_a_server_that_is_silent_or_has_been_marked_down() {
    let moments_ms = (0..1000).step_by(20).chain([60_000]);
    for (down_after_ms, lost) in moments_ms.flat_map(|ms| [(ms, 2), (ms, 3)]) {
        simulate(async {
            let world = World::start(1, &[1, 2, 3]).await;
            world
                .upload(TRACE, RANKS, Upload { chunks: chunks(0..3), ..Upload::default() })
                .await
                .unwrap();
            world.repaired().await;
            crate::cases::isolate(&world, lost, [1, 5 - lost]);
            let (own, begun) = (world.clone(), tokio::time::Instant::now());
            tokio::spawn(async move {
                pause_ms(down_after_ms).await;
                own.set_standing(lost, Standing::Down);
            });
            let seal = loop {
                match world.store(1).seal_prefix((TRACE, RANKS), Owner::Trace(2), None).await {
                    Ok(seal) => break seal,
                    Err(error) => assert!(error.is_transient() && begun.elapsed().as_secs() < 60),
                }
                pause_ms(50).await;
            };
            assert_eq!(seal.chunks, 3);
            assert!(
                begun.elapsed().as_secs() < 2,
                "{down_after_ms}: {:?} of virtual time",
                begun.elapsed()
            );
        });
    }
}
