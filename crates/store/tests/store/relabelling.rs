//! Servers are given other machines' names, and fail before repair has placed their copies anew.

use std::sync::Arc;

use ripplecast_store::disk::SimDisk;
use ripplecast_store::{GROUP_RANKS, Standing, StoreError, Upload};
use ripplecast_trace::{Chunk, RankId};

use crate::cases::TRACE;
use crate::history::{chunk, single};
use crate::world::{World, pause_ms, simulate};

const RANKS: u32 = 48 * GROUP_RANKS;

fn chunks(variant: u32) -> Vec<Chunk> {
    (0..RANKS).step_by(GROUP_RANKS as usize).map(|rank| chunk(TRACE, rank, 0, variant)).collect()
}

async fn with_open_trace(seed: u64, machines: &[u64]) -> Arc<World> {
    let world = World::start(seed, machines).await;
    pause_ms(5000).await;
    world.upload(TRACE, RANKS, Upload { chunks: chunks(0), ..Upload::default() }).await.unwrap();
    world
}

fn lose(world: &World, servers: &[u64]) {
    servers.iter().for_each(|&id| world.crash(id, SimDisk::clone));
    servers.iter().for_each(|&id| world.set_standing(id, Standing::Down));
}

/// Checks that no chunk is called absent or takes other bytes, and says how many had to wait.
async fn unavailable_chunks(world: &World) -> usize {
    pause_ms(10).await;
    let mut unavailable = 0;
    for (saved, other) in chunks(0).into_iter().zip(chunks(1)) {
        let rank = RankId(saved.rank.0);
        match world.call(|store| async move { store.read_back(TRACE, rank, 0, None).await }).await {
            Err(error) if error.is_transient() => unavailable += 1,
            read => assert_eq!(read, Ok(Some(saved.bytes))),
        }
        let refusal = world.upload(TRACE, RANKS, single(other)).await.unwrap_err();
        assert!(refusal.is_transient() || matches!(refusal, StoreError::Conflict { .. }));
    }
    unavailable
}

#[test]
fn a_rack_that_fails_before_repair_makes_its_chunks_wait_and_none_absent() {
    simulate(async {
        let world = with_open_trace(1, &[1, 2, 3, 4, 5, 6]).await;
        (1..=3).for_each(|id| world.relabel(id, 9));
        lose(&world, &[1, 2, 3]);
        assert!(unavailable_chunks(&world).await > 0);

        (1..=3).for_each(|id| world.boot(id));
        world.repaired().await;
        world.count_relabelled();
        pause_ms(5000).await;
        lose(&world, &[1, 2, 3]);
        assert_eq!(unavailable_chunks(&world).await, 0, "once counted, the rack is one machine");
    });
}

/// Machines merge, split and swap names, and then any of the servers fail.
#[test]
fn no_change_of_names_hides_a_chunk_or_frees_its_key() {
    for seed in 0..150 {
        simulate(async {
            let world =
                with_open_trace(seed, &[1, 2, 3, 4, 5, 1, 2, 6][..6 + seed as usize % 3]).await;
            let all = world.ids(|_| true);
            let some = || Vec::from_iter((0..=world.dice.below(3)).flat_map(|_| world.pick(&all)));
            let (relabelled, machine) = (some(), 1 + world.dice.below(7));
            for &id in &relabelled {
                world.relabel(id, if seed % 4 == 0 { 10 + id } else { machine });
            }
            lose(&world, &if seed % 2 == 0 { some() } else { relabelled });
            unavailable_chunks(&world).await;
        });
    }
}
