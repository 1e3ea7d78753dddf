//! The count of chunks that seals are held against.

use ripplecast_store::{Owner, Sealing, Stock};

use crate::history::{RANKS, chunk, single, whole};
use crate::world::{World, simulate};

#[test]
fn two_counts_miss_no_chunk_that_moves_to_a_new_server() {
    let owners = || (1..=40).map(Owner::Trace);
    let chunks = whole(Owner::Trace(1), 0..RANKS).chunks.len() as u64;
    let mut missed_by_one = 0;
    for seed in 0..8 {
        simulate(async {
            let world = World::start(seed, &[1, 2, 3, 4]).await;
            for owner in owners() {
                world.upload(owner, RANKS, whole(owner, 0..RANKS)).await.unwrap();
            }
            world.repaired().await;
            world.network.set_max_delay_ms(20);
            let mut earlier = Stock::default();
            for machine in 5..8 {
                world.join(machine);
                for turn in 0.. {
                    assert!(turn < 100_000, "seed {seed}: repair finishes");
                    let Some(stock) = world.store(1).health().await.stock else { continue };
                    let all = Vec::from_iter(owners().map(|it| stock.all_chunks(&earlier, it)));
                    assert!(all.iter().flatten().all(|it| *it == chunks), "seed {seed}: {all:?}");
                    let alone = owners().filter_map(|owner| stock.chunks(owner));
                    missed_by_one += alone.filter(|it| *it < chunks).count();
                    earlier = stock;
                    if all.iter().all(Option::is_some) && turn > 3 {
                        break;
                    }
                }
            }
        });
    }
    assert!(missed_by_one > 0, "no count met a chunk on its way");
}

#[test]
fn chunks_beyond_a_gap_or_a_declaration_are_not_counted() {
    simulate(async {
        let (world, owner) = (World::start(1, &[1, 2, 3]).await, Owner::Trace(1));
        let store = world.store(1);
        world.upload(owner, RANKS, whole(owner, 0..16)).await.unwrap();
        assert!(matches!(store.seal(owner, RANKS, false).await, Ok(Sealing::Waiting(_))));
        for (rank, number) in [(1, 7), (17, 0), (17, 2)] {
            world.upload(owner, RANKS, single(chunk(owner, rank, number, 0))).await.unwrap();
        }
        let Ok(Sealing::Sealed(seal)) = store.seal(owner, RANKS, true).await else { panic!() };
        world.repaired().await;
        assert_eq!(store.health().await.stock.unwrap().chunks(owner), Some(seal.chunks));
    });
}
