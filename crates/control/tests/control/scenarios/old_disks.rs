//! Disks that are old, damaged or failing, and do not show it.

use std::sync::atomic::Ordering::Relaxed;

use ripplecast_store::disk::{Disk, SimDisk};
use tokio::time::{sleep, timeout};

use super::{assert_waiting, commit, cut_both_ways, has, kill_all, on_each_seed};
use crate::world::{World, create, ms, on_virtual_clock};

#[test]
fn an_acknowledgement_does_not_count_once_its_sender_has_forgotten_it() {
    for held_ms in [300, 600, 900] {
        on_each_seed(&[0, 1, 2, 3, 4], async |world| {
            let leader = world.leader().unwrap();
            let [old, second, third, fourth] = [1, 2, 3, 4].map(|after| (leader + after) % 5);
            let backup = world.disk(old).snapshot();
            let link_only = |center: usize, peers: &[usize]| {
                world.network.heal();
                for (one, other) in (0..5).flat_map(|one| (0..5).map(move |other| (one, other))) {
                    let is_kept = |a, b| a == center && peers.contains(&b);
                    if !is_kept(one, other) && !is_kept(other, one) {
                        cut_both_ways(world, one, other);
                    }
                }
            };
            link_only(leader, &[old]);
            let client = world.get(leader).unwrap();
            let proposal = tokio::spawn(async move { client.propose(create("told")).await });
            sleep(ms(40)).await;
            link_only(old, &[second, third, fourth]);
            world.kill(old, |_| backup);
            world.start(old);
            sleep(ms(held_ms)).await;
            link_only(leader, &[second]);
            sleep(ms(50)).await;
            let is_confirmed = proposal.is_finished() && proposal.await.unwrap().is_ok();
            [leader, second].into_iter().for_each(|index| world.kill(index, SimDisk::restart));
            world.network.heal();
            sleep(ms(10_000)).await;
            world.start_all();
            world.settle().await;
            assert!(!is_confirmed || has(world, third, "told").await);
        });
    }
}

/// Zeroes both copies of the record that names a trace.
fn damage(disk: &SimDisk, name: &str) {
    let file = disk.open("raft").unwrap();
    let mut bytes = file.read_at(0, file.size_bytes().unwrap() as usize).unwrap();
    while let Some(at) = bytes.windows(name.len()).position(|it| it == name.as_bytes()) {
        bytes[at..at + name.len()].fill(0);
    }
    file.truncate(0).and_then(|()| file.append(&[&bytes])).and_then(|()| file.sync()).unwrap();
}

#[test]
fn logs_that_are_damaged_in_turn_are_mended_and_if_all_at_once_not_believed() {
    for pause_ms in [25_000, 0] {
        on_each_seed(&[0, 1, 2], async |world| {
            for name in ["damaged", "kept"] {
                commit(world, 0, name).await;
            }
            sleep(ms(500)).await;
            for index in 0..3 {
                damage(&world.disk(index), "damaged");
                sleep(ms(pause_ms)).await;
            }
            (0..3).for_each(|index| world.kill(index, SimDisk::restart));
            world.start_all();
            sleep(ms(20_000)).await;
            let is_ready = world.get(0).unwrap().is_ready();
            assert!(if is_ready { has(world, 0, "kept").await } else { pause_ms == 0 });
        });
    }
}

#[test]
fn a_voter_that_cannot_write_shows_what_its_disk_holds() {
    on_each_seed(&[0, 1, 2], async |world| {
        let leader = world.leader().unwrap();
        let weak = (leader + 1) % 3;
        world.disk(weak).set_capacity(0);
        commit(world, leader, "unwritten").await;
        sleep(ms(3000)).await;
        let [weak, sound] = [weak, leader].map(|index| world.get(index).unwrap());
        assert!(weak.last_known().await.version < sound.last_known().await.version);
        assert!(weak.log_end().await < sound.log_end().await);
    });
}

#[test]
fn a_founder_that_is_sent_its_log_again_never_takes_a_part_for_the_whole() {
    let mut partial_logs = 0;
    for (seed, restarts) in (0..12).flat_map(|seed| [(seed, false), (seed, true)]) {
        on_virtual_clock(seed, async {
            let world = World::new(seed, &[0]).await;
            let first_device = world.disk(0).snapshot();
            let first_index = world.get(0).unwrap().log_end().await.1;
            for number in 0..200 {
                commit(&world, 0, &format!("early-{number}")).await;
            }
            (0..2).for_each(|_| world.start(world.add_copy(SimDisk::new(0))));
            world.settle().await;
            commit(&world, 0, "kept").await;
            world.kill(0, |_| first_device.snapshot());
            world.start(0);
            let founder = world.get(0).unwrap();
            while founder.log_end().await.1 <= first_index {
                sleep(ms(1)).await;
            }
            world.isolate(0);
            partial_logs += u32::from(founder.log_end().await.1 < 200);
            if restarts {
                world.kill(0, SimDisk::restart);
                world.start(0);
            }
            sleep(ms(15_000)).await;
            let read = timeout(ms(15_000), world.get(0).unwrap().read()).await;
            assert!(!matches!(read, Ok(Ok(_))), "it leads alone (seed {seed}, {restarts})");
            world.network.heal();
            world.settle().await;
            assert!(has(&world, 0, "kept").await);
            let (founder, end) = (world.get(0).unwrap(), world.get(1).unwrap().log_end().await);
            sleep(ms(5000)).await;
            assert!(founder.log_end().await >= end, "it has not caught up (seed {seed})");
        });
    }
    assert!(partial_logs > 0, "it was always sent a snapshot");
}

#[test]
fn the_end_of_a_log_is_one_that_outlasts_a_power_loss() {
    on_each_seed(&[0], async |world| {
        world.disk_delay_ms.store(400, Relaxed);
        let (server, client) = (world.get(0).unwrap(), world.get(0).unwrap());
        tokio::spawn(async move { client.propose(create("slow")).await });
        sleep(ms(50)).await;
        let end = server.log_end().await;
        world.kill(0, SimDisk::snapshot);
        world.start(0);
        assert!(world.get(0).unwrap().log_end().await >= end);
    });
}

#[test]
fn a_device_from_before_the_peers_came_never_leads_alone() {
    for is_cut_off in [false, true] {
        on_each_seed(&[0], async |world| {
            let old = world.disk(0).snapshot();
            (0..2).for_each(|_| world.start(world.add_copy(SimDisk::new(0))));
            world.settle().await;
            commit(world, 0, "kept").await;
            world.kill(0, |_| old);
            if is_cut_off {
                world.isolate(0);
                world.start(0);
                assert_waiting(world, &[0], "cluster recover").await;
                world.network.heal();
            }
            world.start(0);
            world.settle().await;
            assert!(has(world, 0, "kept").await);
        });
    }
}

#[test]
fn one_of_two_machines_returns_with_an_old_device_or_an_old_copy() {
    for old in [SimDisk::snapshot, SimDisk::copy] {
        on_each_seed(&[0, 1], async |world| {
            for index in [0, 1, 0] {
                let (backup, name) = (old(&world.disk(index)), format!("{}", world.dice.roll()));
                commit(world, 0, &name).await;
                world.kill(index, |_| backup);
                world.start(index);
                world.settle().await;
                assert!(has(world, index, &name).await);
            }
        });
    }
}

/// All devices were rolled back together, which no server can see.
#[test]
fn logs_that_have_parted_refuse_each_other_until_an_operator_chooses() {
    on_each_seed(&[0, 1, 2], async |world| {
        let devices = |world: &World| [0, 1, 2].map(|index| world.disk(index).snapshot());
        let go_on = async |from: &[SimDisk; 3], name| {
            (0..3).for_each(|index| world.kill(index, |_| from[index].snapshot()));
            world.forget_history();
            world.start_all();
            world.settle().await;
            commit(world, 0, name).await;
            sleep(ms(2000)).await;
            devices(world)
        };
        let before = devices(world);
        let (real, tried) = (go_on(&before, "real").await, go_on(&before, "tried").await);
        kill_all(world);
        for (index, device) in [&real[0], &tried[1], &tried[2]].into_iter().enumerate() {
            world.kill(index, |_| device.snapshot());
        }
        world.start_all();
        assert_waiting(world, &[0, 1, 2], "cluster recover").await;
        assert!(world.recover(0..3).await.unwrap_err().cause.contains("two histories"));

        assert_eq!(world.recover([0]).await.unwrap().left_out.len(), 2);
        world.forget_history();
        let others = [1, 2].map(crate::world::address);
        world.get(0).unwrap().adopt(&others, false).await.unwrap();
        sleep(ms(1000)).await;
        world.settle().await;
        assert!(has(world, 2, "real").await && !has(world, 2, "tried").await);
        // Its votes have versions that this side has had too.
        assert!(world.disk(2).list().unwrap().iter().any(|name| name.ends_with("-apart")));
        assert!(world.disk(2).list().unwrap().iter().any(|name| name.starts_with("raft.until")));
    });
}

#[test]
fn a_voter_that_has_lost_its_whole_log_returns_under_another_id() {
    on_each_seed(&[0, 1, 2], async |world| {
        let id = world.get(1).unwrap().id();
        commit(world, 0, "kept").await;
        kill_all(world);
        world.disk(1).remove("raft").unwrap();
        world.start_all();
        world.settle().await;
        assert!(has(world, 1, "kept").await && !world.newest().voters.contains(&id));
    });
}

#[test]
fn voters_that_were_rolled_back_together_go_on_from_a_server_that_knows_better() {
    on_each_seed(&[0, 1, 2, 3, 4, 5], async |world| {
        let voters = world.newest().voters.clone();
        let voters = Vec::from_iter(voters.iter().map(|&id| world.index_of(id).unwrap()));
        let devices = Vec::from_iter(voters.iter().map(|&index| world.disk(index).snapshot()));
        commit(world, 0, "kept").await;
        world.settle().await;
        voters.iter().zip(devices).for_each(|(&index, device)| world.kill(index, |_| device));
        world.start_all();
        assert_waiting(world, &voters, "cluster recover").await;
        world.recover(voters).await.unwrap();
        world.settle().await;
        assert!(has(world, 0, "kept").await);
    });
}

#[test]
fn one_voter_that_was_not_rolled_back_brings_all_others_up_to_date() {
    for machines in [&[0, 1, 2][..], &[0, 1, 2, 3, 4]] {
        on_each_seed(machines, async |world| {
            let devices =
                Vec::from_iter((1..world.size()).map(|index| world.disk(index).snapshot()));
            commit(world, 0, "kept").await;
            world.settle().await;
            kill_all(world);
            (1..).zip(devices).for_each(|(index, device)| world.kill(index, |_| device));
            world.start_all();
            world.settle().await;
            assert!(has(world, 1, "kept").await);
        });
    }
}
