//! Folders that are copied, moved, renamed or missing.

use std::sync::Arc;

use ripplecast_control::*;
use ripplecast_store::disk::SimDisk;
use tokio::time::{sleep, timeout};

use super::{assert_waiting, commit, has, kill_all, on_each_seed, ready};
use crate::world::{World, address, ms};

/// Starts a server with another's machine and name, at an address of its own.
fn start_namesake(world: &Arc<World>, of: usize, disk: SimDisk) -> usize {
    let namesake = world.add_twin_of(of);
    world.kill(namesake, |_| disk);
    world.start(namesake);
    namesake
}

async fn assert_ends_as_a_copy(world: &World, index: usize) {
    let ended = timeout(ms(30_000), world.get(index).unwrap().ended()).await;
    assert!(matches!(&ended, Ok(Ended::Failed(it)) if it.cause.contains("a copy")), "{ended:?}");
    // The world is told of that end too, before or after this task, and notes it as a violation.
    tokio::task::yield_now().await;
    world.kill(index, SimDisk::restart);
    world.forget_history();
}

#[test]
fn a_clone_under_another_name_is_a_new_server_beside_its_paused_twin() {
    on_each_seed(&[0, 1, 2], async |world| {
        let twin = world.get(2).unwrap().id();
        world.isolate(2);
        let clone = world.add_copy(world.disk(2).snapshot());
        world.start(clone);
        sleep(ms(10_000)).await;
        ready(world, clone).await;
        assert_ne!(world.get(clone).unwrap().id(), twin);
        assert_eq!(world.newest().members[&twin].address, address(2));
        world.network.heal();
        world.settle().await;
        assert_eq!(world.newest().members.len(), 4);
    });
}

#[test]
fn a_trial_under_other_names_leaves_the_running_original_alone() {
    on_each_seed(&[0, 1, 2, 3], async |world| {
        commit(world, 0, "kept").await;
        let copies = [0, 1, 2].map(|index| world.add_copy(world.disk(index).copy()));
        for (at, copy) in copies.into_iter().enumerate() {
            world.join_at(copy, Some(copies[(at + 1) % 3]));
            world.start(copy);
        }
        sleep(ms(10_000)).await;
        assert!(copies.iter().all(|&copy| world.get(copy).unwrap().needs_recovery()));
        assert_eq!(world.recover([copies[0]]).await.unwrap().servers.len(), 3);
        commit(world, copies[1], "tried").await;
        sleep(ms(10_000)).await;
        let original = world.get(0).unwrap().read().await.unwrap();
        assert!(original.workers().count() == 4 && original.members.len() == 4);
        assert!(has(world, copies[2], "kept").await && original.trace_named("tried").is_none());
    });
}

#[test]
fn a_recovery_finds_all_moved_folders_that_call_in_and_a_late_one_is_adopted_as_itself() {
    on_each_seed(&[0, 1, 2, 3, 4, 5, 6], async |world| {
        let ids = Vec::from_iter(world.newest().members.keys().copied());
        kill_all(world);
        let moved = Vec::from_iter((0..7).map(|index| world.add_copy(world.disk(index).copy())));
        moved.iter().for_each(|&index| world.join_at(index, Some(moved[0])));
        moved[..6].iter().for_each(|&index| world.start(index));
        sleep(ms(1000)).await;
        assert_eq!(world.recover([moved[0]]).await.unwrap().servers.len(), 6);
        world.start(moved[6]);
        assert_waiting(world, &[moved[6]], "cluster adopt").await;
        world.get(moved[0]).unwrap().adopt(&[address(moved[6])], false).await.unwrap();
        sleep(ms(1000)).await;
        world.settle().await;
        assert!(world.newest().workers().map(|it| &it.id).eq(&ids));
    });
}

#[test]
fn a_copy_under_the_same_name_ends_while_its_original_answers() {
    for copy in [SimDisk::snapshot, SimDisk::copy] {
        on_each_seed(&[0, 1, 2], async |world| {
            for original in 0..3 {
                let namesake = start_namesake(world, original, copy(&world.disk(original)));
                assert_ends_as_a_copy(world, namesake).await;
                world.settle().await;
            }
        });
    }
}

#[test]
fn a_start_that_was_superseded_while_it_was_silent_ends_and_commits_nothing() {
    on_each_seed(&[0, 1, 2], async |world| {
        let (original, disk) = world.leader().map(|it| (it, world.disk(it).copy())).unwrap();
        let namesake = world.add_twin_of(original);
        world.kill(namesake, |_| disk);
        world.isolate(original);
        world.start(namesake);
        ready(world, namesake).await;
        commit(world, namesake, "kept").await;
        world.network.heal();
        assert_ends_as_a_copy(world, original).await;
        world.settle().await;
        assert!(has(world, namesake, "kept").await);
    });
}

#[test]
fn one_of_three_folders_may_be_renamed_while_all_are_stopped() {
    on_each_seed(&[0, 1, 2], async |world| {
        commit(world, 0, "kept").await;
        kill_all(world);
        let moved = world.add_copy(world.disk(2).restart());
        world.join_at(moved, Some(0));
        [0, 1, moved].into_iter().for_each(|index| world.start(index));
        sleep(ms(10_000)).await;
        world.settle().await;
        assert!(has(world, moved, "kept").await);
    });
}

#[test]
fn of_two_machines_a_silent_ones_backup_goes_on_under_its_name_or_after_a_recovery() {
    for keeps_name in [true, false] {
        on_each_seed(&[0, 1], async |world| {
            let backup = world.disk(1).copy();
            commit(world, 0, "kept").await;
            let heir =
                if keeps_name { world.add_twin_of(1) } else { world.add_copy(backup.copy()) };
            world.kill(heir, |_| backup);
            world.isolate(1);
            world.kill(1, SimDisk::restart);
            world.start(heir);
            if !keeps_name {
                assert_waiting(world, &[heir], "cluster recover").await;
                world.recover([0, heir]).await.unwrap();
            }
            world.settle().await;
            assert!(has(world, heir, "kept").await);
        });
    }
}

#[test]
fn servers_on_bare_mountpoints_wait_outside_and_a_new_disk_on_the_same_mount_joins() {
    on_each_seed(&[0, 1, 2, 3, 4], async |world| {
        let ids = Vec::from_iter(world.newest().members.keys().copied());
        let volumes = [1, 2].map(|index| world.disk(index).snapshot());
        for index in [1, 2] {
            world.kill(index, |_| SimDisk::new(0));
            world.mount(index, "/");
            world.start(index);
            sleep(ms(30_000)).await;
            let refusal = world.get(index).unwrap().check_ready().unwrap_err();
            assert!(refusal.cause.contains("/data, which is not mounted"), "{refusal}");
        }
        assert!(world.newest().members.keys().eq(&ids));
        for (index, volume) in [1, 2].into_iter().zip(volumes) {
            world.kill(index, |_| volume);
            world.mount(index, "/data");
        }
        world.start_all();
        world.settle().await;
        assert!(world.newest().workers().map(|it| &it.id).eq(&ids));
        world.kill(1, |_| SimDisk::new(0));
        world.start(1);
        world.settle().await;
    });
}

#[test]
fn a_recovery_is_refused_with_servers_whose_volumes_are_only_missing() {
    on_each_seed(&[0, 1, 2], async |world| {
        kill_all(world);
        let volumes = [1, 2].map(|index| world.disk(index).snapshot());
        for index in [1, 2] {
            world.kill(index, |_| SimDisk::new(0));
            world.mount(index, "/");
        }
        world.start_all();
        assert_waiting(world, &[0], "mount").await;
        assert!(world.recover(0..3).await.unwrap_err().cause.contains("not mounted"));
        for (index, volume) in [1, 2].into_iter().zip(volumes) {
            world.kill(index, |_| volume);
            world.mount(index, "/data");
        }
        world.start_all();
        world.settle().await;
    });
}

#[test]
fn a_late_greeting_does_not_bring_an_old_address_back() {
    on_each_seed(&[0, 1, 2, 3, 4], async |world| {
        let leader = world.leader().unwrap();
        let mover = (leader + 1) % 5;
        world.kill(mover, SimDisk::restart);
        world.start(mover);
        world.settle().await;
        // It has lost touch, and greets on the connections that it has just opened.
        world.isolate(mover);
        world.get(mover).unwrap().read().await.unwrap_err();
        let late = world.get(mover).unwrap();
        late.stop().await;
        let moved = start_namesake(world, mover, world.disk(mover).snapshot());
        ready(world, moved).await;
        world.network.heal();
        sleep(ms(10_000)).await;
        assert_eq!(world.net(leader).address(late.id()), Some(address(moved)));
    });
}

#[test]
fn a_voter_asks_at_its_own_old_address() {
    on_each_seed(&[0, 1, 2], async |world| {
        kill_all(world);
        let moved = [0, 1].map(|index| world.add_twin_of(index));
        for (index, namesake) in moved.into_iter().enumerate() {
            let disk = world.disk(index).snapshot();
            world.kill(namesake, |_| disk);
        }
        world.swap_addresses(0, 2);
        for index in [0, moved[0], moved[1]] {
            world.join_at(index, Some(index));
            world.start(index);
        }
        world.settle().await;
    });
}

/// Starts copies of the first three folders and a new server, which are told only of each other.
fn start_trial(world: &Arc<World>) -> [usize; 4] {
    let disks = [world.disk(0).copy(), world.disk(1).copy(), world.disk(2).copy(), SimDisk::new(0)];
    let trial = disks.map(|disk| world.add_copy(disk));
    for (at, index) in trial.into_iter().enumerate() {
        world.join_at(index, Some(trial[(at + 1) % 4]));
        world.start(index);
    }
    trial
}

#[test]
fn a_new_server_in_a_trial_is_not_led_to_the_original() {
    on_each_seed(&[0, 1, 2], async |world| {
        let trial = start_trial(world);
        sleep(ms(10_000)).await;
        assert_eq!(world.get(0).unwrap().read().await.unwrap().members.len(), 3);
        assert_eq!(world.recover(trial).await.unwrap().servers.len(), 4);
        commit(world, trial[3], "tried").await;
        assert!(!has(world, 0, "tried").await);
    });
}

#[test]
fn a_trial_does_not_claim_a_wiped_server_of_the_original() {
    on_each_seed(&[0, 1, 2, 3], async |world| {
        let original = world.get(0).unwrap().cluster();
        kill_all(world);
        let trial = start_trial(world);
        world.recover(trial).await.unwrap();
        commit(world, trial[0], "tried").await;
        world.kill(3, |_| SimDisk::new(0));
        world.join_at(3, Some(0));
        world.start(3);
        sleep(ms(10_000)).await;
        trial.iter().for_each(|&index| world.kill(index, SimDisk::restart));
        trial.iter().for_each(|&index| world.start(index));
        sleep(ms(10_000)).await;
        world.start_all();
        ready(world, 3).await;
        assert_eq!(world.get(3).unwrap().cluster(), original);
    });
}
