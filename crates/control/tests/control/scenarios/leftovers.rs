//! A cluster that another one calls, for the servers that it had at those addresses.

use std::sync::atomic::Ordering::Relaxed;

use ripplecast_store::disk::SimDisk;
use tokio::time::sleep;

use super::histories::{commit, ready};
use super::on_each_seed;
use crate::world::{World, address, ms};

fn takes_clients(world: &World, index: usize) -> bool {
    let control = world.get(index).unwrap();
    control.check_ready().and(control.check_own_address()).is_ok()
}

#[test]
fn a_new_cluster_in_most_folders_of_the_old_one_answers_beside_its_leftover() {
    for (is_declared, is_used, has_run_on) in
        [(true, false, false), (true, false, true), (true, true, false), (false, true, false)]
    {
        on_each_seed(&[0, 1, 2], async |world| {
            sleep(ms(1000)).await;
            world.isolate(2);
            (0..2).for_each(|index| world.kill(index, |_| SimDisk::new(0)));
            if !has_run_on {
                world.kill(2, SimDisk::restart);
            }
            world.new_cluster.store(is_declared, Relaxed);
            (0..2).for_each(|index| world.start(index, false));
            ready(world, 1).await;
            if is_used {
                commit(world, 0, "new").await;
            }
            world.network.heal();
            world.start(2, false);
            sleep(ms(15_000)).await;
            let case = (is_declared, is_used, has_run_on);
            assert!(takes_clients(world, 0) && takes_clients(world, 1), "{case:?}");
            world.kill(1, SimDisk::restart);
            world.start(1, false);
            ready(world, 1).await;
            assert!(takes_clients(world, 1));

            // A take-over makes a cluster of it again, whose clients may call these addresses.
            world.kill(2, SimDisk::restart);
            world.start(2, true);
            sleep(ms(15_000)).await;
            for index in 0..2 {
                let is_claimed =
                    world.get(2).unwrap().catalogue().is_alive(world.get(index).unwrap().id());
                assert!(is_claimed || !takes_clients(world, index));
            }
            world.forget_history();
        });
    }
}

#[test]
fn a_second_cluster_says_nothing_while_the_first_may_regain_its_majority() {
    for machines in [&[0, 1][..], &[0, 1, 2]] {
        on_each_seed(machines, async |world| {
            sleep(ms(1000)).await;
            (1..machines.len()).for_each(|index| world.kill(index, SimDisk::restart));
            world.kill(0, |_| SimDisk::new(0));
            let newcomer = world.add_copy(SimDisk::new(0));
            world.join_at(newcomer, Some(0));
            [0, newcomer].into_iter().for_each(|index| world.start(index, false));
            ready(world, newcomer).await;
            commit(world, 0, "other").await;
            world.start(1, false);
            sleep(ms(15_000)).await;
            let first = world.get(0).unwrap();
            assert!(first.check_ready().is_err());
            assert!(first.check_own_address().unwrap_err().cause.contains(&address(1)));
            world.forget_history();
        });
    }
}
