//! Servers that return after their cluster has gone on for long without them.

use ripplecast_common::ErrorKind;
use ripplecast_control::*;
use ripplecast_store::disk::SimDisk;
use tokio::time::sleep;

use super::{assert_waiting, commit, has, kill_all, on_each_seed};
use crate::world::ms;

#[test]
fn recover_is_refused_beside_a_majority_of_voters_that_came_later() {
    on_each_seed(&[0, 1, 2], async |world| {
        world.kill(0, SimDisk::restart);
        for _ in 0..4 {
            let index = world.add_copy(SimDisk::new(0));
            world.join_at(index, Some(1));
            world.start(index);
        }
        world.settle().await;
        for index in [1, 2] {
            let (server, witness) = (world.get(index).unwrap().id(), world.get(3).unwrap());
            let drain = Command::Drain { by: Caller::admin(), server, draining: true };
            witness.propose(drain).await.unwrap();
            while witness.propose(Command::Retire { server }).await.is_err() {
                sleep(ms(500)).await;
            }
            world.kill(index, SimDisk::restart);
        }
        commit(world, 3, "kept").await;
        world.join_at(0, Some(4));
        world.start(0);
        assert_eq!(world.recover([0]).await.unwrap_err().kind, ErrorKind::Conflict);
        world.settle().await;
        assert!(has(world, 0, "kept").await && has(world, 4, "kept").await);
    });
}

#[test]
fn a_voter_that_is_many_leaders_behind_catches_up() {
    on_each_seed(&[0, 1, 2], async |world| {
        let backup = world.disk(2).snapshot();
        for _ in 0..20 {
            kill_all(world);
            world.start_all();
            world.settle().await;
        }
        world.kill(2, |_| backup);
        world.start(2);
        world.settle().await;
        sleep(ms(3000)).await;
        let [old, other] = [2, 0].map(|index| world.get(index).unwrap());
        assert_eq!(old.log_end().await, other.log_end().await);
    });
}

#[test]
fn an_old_disk_and_a_voter_that_slept_through_the_growth_lose_nothing() {
    on_each_seed(&[0, 1, 2], async |world| {
        let backup = world.disk(1).snapshot();
        world.kill(2, SimDisk::restart);
        (0..2).for_each(|_| world.start(world.add_copy(SimDisk::new(0))));
        world.settle().await;
        commit(world, 0, "kept").await;
        sleep(ms(1000)).await;
        kill_all(world);
        world.kill(1, |_| backup);
        (1..5).for_each(|index| world.start(index));
        sleep(ms(10_000)).await;
        world.start_all();
        world.settle().await;
        assert!(has(world, 1, "kept").await);
    });
}

#[test]
fn a_wiped_first_server_that_has_left_the_list_founds_nothing_and_can_join() {
    on_each_seed(&[0, 1, 2, 3], async |world| {
        commit(world, 1, "kept").await;
        let (server, witness) = (world.get(0).unwrap().id(), world.get(2).unwrap());
        world.kill(0, |_| SimDisk::new(0));
        while witness.propose(Command::DeclareLost { by: Caller::admin(), server }).await.is_err() {
            sleep(ms(500)).await;
        }
        sleep(ms(10_000)).await;
        world.start(0);
        assert_waiting(world, &[0], "--join").await;
        world.kill(0, SimDisk::restart);
        world.join_at(0, Some(1));
        world.start(0);
        world.settle().await;
        assert!(has(world, 0, "kept").await);
    });
}

#[test]
fn the_next_of_three_may_go_the_moment_that_one_which_restarted_is_ready() {
    on_each_seed(&[0, 1, 2], async |world| {
        let leader = world.leader().unwrap();
        let [restarted, other] = [1, 2].map(|step| (leader + step) % 3);
        world.kill(restarted, SimDisk::restart);
        // It joins through the leader, and its first greeting to the other voter times out.
        super::cut_both_ways(world, restarted, other);
        world.start(restarted);
        let heal = async {
            sleep(ms(2500)).await;
            world.network.heal();
        };
        let stop_the_next = async {
            super::ready(world, restarted).await;
            world.kill(leader, SimDisk::restart);
        };
        tokio::join!(heal, stop_the_next);
        commit(world, other, "t").await;
    });
}
