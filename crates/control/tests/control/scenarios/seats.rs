//! One of only two voters has lost its disk.

use std::sync::atomic::Ordering::Relaxed;

use ripplecast_common::ApiError;
use ripplecast_control::*;
use ripplecast_store::disk::SimDisk;
use tokio::time::sleep;

use super::{assert_waiting, commit, has, kill_all, on_each_seed, ready};
use crate::world::ms;

#[test]
fn a_forgotten_server_that_returns_will_do_as_the_third() {
    on_each_seed(&[0, 1, 2], async |world| {
        world.all_join.store(true, Relaxed);
        let (by, server) = (Caller::admin(), world.get(2).unwrap().id());
        world.kill(2, SimDisk::restart);
        sleep(ms(10_000)).await;
        world.get(0).unwrap().propose(Command::DeclareLost { by, server }).await.unwrap();
        commit(world, 0, "kept").await;
        world.kill(1, |_| SimDisk::new(0));
        world.start_all();
        ready(world, 1).await;
        assert!(has(world, 1, "kept").await);
    });
}

#[test]
fn a_vacant_seat_goes_to_a_server_that_stores_the_log_even_on_the_leaders_machine() {
    on_each_seed(&[0, 1, 0], async |world| {
        world.all_join.store(true, Relaxed);
        let volume = world.disk(1).snapshot();
        world.kill(1, |_| SimDisk::new(0));
        world.mount(1, "/");
        world.start(1);
        sleep(ms(30_000)).await;
        commit(world, 0, "kept").await;
        kill_all(world);
        world.kill(0, |_| SimDisk::new(0));
        world.kill(1, |_| volume);
        world.mount(1, "/data");
        world.start_all();
        ready(world, 1).await;
        assert!(has(world, 1, "kept").await);
    });
}

#[test]
fn a_voter_that_waits_for_a_third_server_asks_for_one() {
    on_each_seed(&[0, 1, 2], async |world| {
        world.kill(2, SimDisk::restart);
        sleep(ms(10_000)).await;
        world.kill(0, SimDisk::restart);
        world.kill(1, |_| SimDisk::new(0));
        (0..2).for_each(|index| world.start(index));
        assert_waiting(world, &[0, 1], "start any server that is down").await;
        world.start(2);
        world.settle().await;
    });
}

#[test]
fn both_of_two_servers_name_the_cure_for_a_lost_disk() {
    on_each_seed(&[0, 1], async |world| {
        world.kill(1, |_| SimDisk::new(0));
        world.start(1);
        assert_waiting(world, &[1], "cluster recover").await;
        let refusal = world.get(0).unwrap().read().await.unwrap_err();
        assert!(refusal.cure.unwrap().contains("lost their folders"));
        world.recover(0..2).await.unwrap();
        world.settle().await;

        // Once no data is left anywhere, there is nothing to recover.
        for index in [1, 0] {
            world.kill(index, |_| SimDisk::new(0));
            world.start(index);
            sleep(ms(30_000)).await;
        }
        assert_eq!(world.get(1).unwrap().check_ready(), Err(ApiError::unfounded()));
    });
}
