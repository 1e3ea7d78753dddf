//! Take-overs, old disks and copied folders, each of which could make two histories of one.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ripplecast_control::*;
use ripplecast_store::disk::{Disk, SimDisk};
use tokio::time::{sleep, timeout};

use super::{has, on_each_seed};
use crate::world::{World, address, create, ms, on_virtual_clock};

pub(super) async fn commit(world: &World, index: usize, name: &str) {
    let commit = async { while world.get(index).unwrap().propose(create(name)).await.is_err() {} };
    timeout(ms(60_000), commit).await.expect("it is committed");
}

pub(super) async fn ready(world: &World, index: usize) {
    timeout(ms(60_000), world.get(index).unwrap().ready()).await.expect("it becomes ready");
}

async fn assert_refused(world: &Arc<World>, copy: usize) {
    world.start(copy, false);
    let ended = timeout(ms(30_000), world.get(copy).unwrap().ended()).await;
    assert!(matches!(&ended, Ok(Ended::Failed(it)) if it.cause.contains("a copy")), "{ended:?}");
    world.kill(copy, SimDisk::restart);
    assert!(world.newest().members.values().all(|member| member.address != address(copy)));
}

pub(super) fn cut_both_ways(world: &World, one: usize, other: usize) {
    world.network.cut(&address(one), &address(other));
    world.network.cut(&address(other), &address(one));
}

#[test]
fn a_copy_does_not_displace_a_twin_that_runs_is_silent_or_has_run_since() {
    on_each_seed(&[0, 1, 2, 3, 4, 5, 6], async |world| {
        let voters = world.newest().voters.clone();
        let spare = (1..7).find(|&it| !voters.contains(&world.get(it).unwrap().id())).unwrap();
        for twin in [spare, world.leader().unwrap()] {
            let copy = world.add_copy(world.disk(twin).snapshot());
            assert_refused(world, copy).await;
            world.isolate(twin);
            assert_refused(world, copy).await;
            world.network.heal();
            world.kill(twin, SimDisk::restart);
            world.start(twin, false);
            world.settle().await;
            world.kill(twin, SimDisk::restart);
            sleep(ms(5000)).await;
            assert_refused(world, copy).await;
            world.start(twin, false);
            world.settle().await;
        }
    });
}

#[test]
fn a_server_moves_once_it_has_ended_or_stopped_or_been_forgotten() {
    on_each_seed(&[0, 1, 2, 3], async |world| {
        let move_away = async |index: usize, is_silent: bool| {
            world.kill(index, SimDisk::restart);
            let moved = world.add_copy(world.disk(index).snapshot());
            if is_silent {
                world.isolate(index);
            }
            moved
        };
        let settle = async |moved: usize| {
            world.start(moved, false);
            world.settle().await;
            assert_eq!(world.newest().members.len(), 4);
        };
        settle(move_away(1, false).await).await;

        let stopping = world.get(2).unwrap();
        stopping.stop().await;
        stopping.note_stop().await;
        settle(move_away(2, true).await).await;

        let server = world.get(3).unwrap().id();
        let moved = move_away(3, true).await;
        assert_refused(world, moved).await;
        let forget = Command::DeclareLost { by: Caller::admin(), server };
        while world.get(0).unwrap().propose(forget.clone()).await.is_err() {
            sleep(ms(500)).await;
        }
        sleep(ms(1000)).await;
        settle(moved).await;
    });
}

#[test]
fn taking_over_is_ignored_beside_a_majority_of_voters_that_came_later() {
    on_each_seed(&[0, 1, 2], async |world| {
        world.kill(0, SimDisk::restart);
        for _ in 0..4 {
            let index = world.add_copy(SimDisk::new(0));
            world.join_at(index, Some(1));
            world.start(index, false);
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
        world.start(0, true);
        world.settle().await;
        assert!(has(world, 0, "kept").await && has(world, 4, "kept").await);
    });
}

#[test]
fn servers_that_outlive_a_take_over_drop_what_it_gave_up() {
    on_each_seed(&[0, 1, 2, 3, 4, 5, 6, 7], async |world| {
        let voters = world.newest().voters.clone();
        let voters = Vec::from_iter(voters.iter().filter_map(|&id| world.index_of(id)));
        let (heir, outliving) = (voters[0], voters[1]);
        world.kill(heir, SimDisk::restart);
        for number in 0..50 {
            commit(world, outliving, &format!("lost-{number}")).await;
        }
        voters[2..].iter().for_each(|&index| world.kill(index, SimDisk::restart));
        (0..8).for_each(|other| cut_both_ways(world, heir, other));
        world.start(heir, true);
        ready(world, heir).await;
        commit(world, heir, "new").await;
        world.network.heal();
        sleep(ms(20_000)).await;
        world.forget_history();
        world.start_all();
        sleep(ms(20_000)).await;
        world.forget_history();
        world.settle().await;
        for index in 0..8 {
            assert!(has(world, index, "new").await && !has(world, index, "lost-0").await);
        }
    });
}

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
            world.start(old, false);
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

#[test]
fn a_copy_from_before_the_peers_came_waits_for_them_or_gives_way() {
    for (seed, has_join) in [(0, false), (1, false), (2, true), (3, true)] {
        on_virtual_clock(seed, async {
            let world = World::new(seed, &[0]).await;
            commit(&world, 0, "early").await;
            let backup = world.disk(0).snapshot();
            (0..2).for_each(|_| world.start(world.add_copy(SimDisk::new(0)), false));
            world.settle().await;
            commit(&world, 0, "kept").await;
            world.kill(0, |_| backup);
            world.isolate(0);
            world.all_join.store(has_join, Relaxed);
            world.start(0, false);
            sleep(ms(15_000)).await;
            assert_eq!(world.get(0).unwrap().is_ready(), !has_join);
            world.network.heal();
            world.settle().await;
            assert!(has(&world, 0, "kept").await && has(&world, 1, "kept").await);
        });
    }
}

#[test]
fn a_second_cluster_gives_way_to_the_first_or_its_founder_says_nothing() {
    for is_used in [false, true] {
        on_each_seed(&[0, 1, 2], async |world| {
            commit(world, 1, "kept").await;
            world.kill(0, |_| SimDisk::new(0));
            let newcomers = [(); 2].map(|()| world.add_copy(SimDisk::new(0)));
            for index in [0, newcomers[0], newcomers[1]] {
                [1, 2].into_iter().for_each(|other| cut_both_ways(world, index, other));
                world.start(index, false);
                ready(world, index).await;
            }
            if is_used {
                commit(world, 0, "other").await;
            }
            world.network.heal();
            sleep(ms(30_000)).await;
            world.forget_history();
            if is_used {
                assert!(world.get(0).unwrap().check_ready().is_err());
                assert!(has(world, 1, "kept").await && has(world, newcomers[0], "other").await);
            } else {
                world.settle().await;
                assert!(has(world, 0, "kept").await && has(world, newcomers[1], "kept").await);
            }
        });
    }
}

#[test]
fn a_late_greeting_does_not_bring_an_old_address_back() {
    on_each_seed(&[0, 1, 2, 3, 4], async |world| {
        let leader = world.leader().unwrap();
        let mover = (leader + 1) % 5;
        world.kill(mover, SimDisk::restart);
        world.start(mover, false);
        world.settle().await;
        // It has lost touch, and greets on the connections that it has just opened.
        world.isolate(mover);
        world.get(mover).unwrap().read().await.unwrap_err();
        let late = world.get(mover).unwrap();
        late.stop().await;
        late.note_stop().await;
        let moved = world.add_copy(world.disk(mover).snapshot());
        world.join_at(moved, Some(leader));
        world.start(moved, false);
        ready(world, moved).await;
        world.network.heal();
        sleep(ms(10_000)).await;
        assert_eq!(world.net(leader).address(late.id()), Some(address(moved)));
    });
}

#[test]
fn a_voter_asks_at_its_own_old_address() {
    on_each_seed(&[0, 1, 2], async |world| {
        (0..3).for_each(|index| world.kill(index, SimDisk::restart));
        let moved = [0, 1].map(|index| world.add_copy(world.disk(index).snapshot()));
        let third = world.disk(2).snapshot();
        world.kill(0, |_| third);
        for index in [0, moved[0], moved[1]] {
            world.join_at(index, Some(index));
            world.start(index, false);
        }
        world.settle().await;
    });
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

async fn forget(world: &World, index: usize, then: impl FnOnce(&SimDisk) -> SimDisk) {
    let (server, witness) = (world.get(index).unwrap().id(), world.get(2).unwrap());
    world.kill(index, then);
    while witness.propose(Command::DeclareLost { by: Caller::admin(), server }).await.is_err() {
        sleep(ms(500)).await;
    }
    sleep(ms(10_000)).await;
}

#[test]
fn a_wiped_first_server_is_claimed_after_it_has_left_the_list() {
    on_each_seed(&[0, 1, 2, 3], async |world| {
        commit(world, 1, "kept").await;
        forget(world, 0, |_| SimDisk::new(0)).await;
        world.start(0, false);
        world.settle().await;
        assert!(has(world, 0, "kept").await);
    });
}

#[test]
fn a_first_server_gives_up_its_unused_cluster_for_the_one_that_it_is_told_to_join() {
    on_each_seed(&[0, 1, 2], async |world| {
        let lone = world.add_copy(SimDisk::new(0));
        world.join_at(lone, None);
        world.start(lone, false);
        ready(world, lone).await;
        world.kill(lone, SimDisk::restart);
        world.join_at(lone, Some(1));
        world.start(lone, false);
        sleep(ms(20_000)).await;
        world.forget_history();
        world.settle().await;
    });
}

#[test]
fn a_server_at_an_address_that_another_cluster_lost_takes_no_clients() {
    on_each_seed(&[0, 1, 2, 3], async |world| {
        let stranger = world.add_copy(SimDisk::new(0));
        world.join_at(1, None);
        forget(world, 1, SimDisk::restart).await;
        world.swap_addresses(1, stranger);
        world.start(1, false);
        ready(world, 1).await;
        sleep(ms(2000)).await;
        assert!(world.get(1).unwrap().check_own_address().is_err());
        world.get(2).unwrap().check_own_address().unwrap();
        world.forget_history();
    });
}

#[test]
fn a_founder_that_is_sent_its_log_again_never_takes_a_part_for_the_whole() {
    let mut partial_logs = 0;
    for (seed, restarts) in (0..12).flat_map(|seed| [(seed, false), (seed, true)]) {
        on_virtual_clock(seed, async {
            let world = World::new(seed, &[0]).await;
            for number in 0..200 {
                commit(&world, 0, &format!("early-{number}")).await;
            }
            (0..2).for_each(|_| world.start(world.add_copy(SimDisk::new(0)), false));
            world.settle().await;
            commit(&world, 0, "kept").await;
            world.kill(0, SimDisk::restart);
            world.disk(0).remove("raft").unwrap();
            world.start(0, false);
            let founder = world.get(0).unwrap();
            while founder.log_end().await.1 == 0 {
                sleep(ms(1)).await;
            }
            world.isolate(0);
            partial_logs += u32::from(founder.log_end().await.1 < 200);
            if restarts {
                world.kill(0, SimDisk::restart);
                world.start(0, false);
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
fn a_survivor_restarts_although_it_is_told_to_join_those_that_it_has_outlived() {
    on_each_seed(&[0, 1, 2], async |world| {
        commit(world, 1, "kept").await;
        // The other two make a majority, and a take-over keeps only what has reached its own log.
        sleep(ms(1000)).await;
        (0..3).for_each(|index| world.kill(index, SimDisk::restart));
        for take_over in [true, false] {
            world.start(1, take_over);
            ready(world, 1).await;
            assert!(has(world, 1, "kept").await, "with take_over {take_over}");
            world.kill(1, SimDisk::restart);
        }
        world.forget_history();
    });
}

#[test]
fn a_survivor_that_is_rolled_back_waits_for_the_peers_that_came_later() {
    for (at_old_addresses, are_silent) in [(true, true), (false, true), (false, false)] {
        on_each_seed(&[0, 1, 2], async |world| {
            (0..3).for_each(|index| world.kill(index, SimDisk::restart));
            world.start(1, true);
            ready(world, 1).await;
            let backup = world.disk(1).snapshot();
            let peers = match at_old_addresses {
                true => [0, 2].map(|index| (world.kill(index, |_| SimDisk::new(0)), index).1),
                false => [(); 2].map(|()| world.add_copy(SimDisk::new(0))),
            };
            for peer in peers {
                world.join_at(peer, Some(1));
                world.start(peer, false);
            }
            world.forget_history();
            world.settle().await;
            commit(world, 1, "kept").await;
            world.kill(1, |_| backup);
            match are_silent {
                true => world.isolate(1),
                false => peers.into_iter().for_each(|peer| world.kill(peer, SimDisk::restart)),
            }
            world.join_at(1, Some(peers[0]));
            world.start(1, false);
            sleep(ms(15_000)).await;
            assert!(!world.get(1).unwrap().is_ready(), "{at_old_addresses} {are_silent}");
            world.network.heal();
            peers.into_iter().for_each(|peer| world.start(peer, false));
            world.settle().await;
            assert!(has(world, 1, "kept").await);
        });
    }
}

#[test]
fn an_only_voter_restarts_although_it_is_told_to_join_one_that_was_drained() {
    on_each_seed(&[0, 0], async |world| {
        let (server, heir) = (world.get(0).unwrap().id(), world.get(1).unwrap());
        heir.propose(Command::Drain { by: Caller::admin(), server, draining: true }).await.unwrap();
        while heir.propose(Command::Retire { server }).await.is_err() {
            sleep(ms(500)).await;
        }
        sleep(ms(1000)).await;
        (0..2).for_each(|index| world.kill(index, SimDisk::restart));
        world.start(1, false);
        ready(world, 1).await;
    });
}

#[test]
fn an_only_voter_restarts_without_the_other_server_of_its_machine() {
    on_each_seed(&[0, 0], async |world| {
        (0..2).for_each(|index| world.kill(index, SimDisk::restart));
        world.join_at(0, Some(1));
        world.start(0, false);
        ready(world, 0).await;
    });
}

#[test]
fn a_cluster_that_was_founded_anew_outlasts_a_leftover_of_the_old_one() {
    on_each_seed(&[0, 1, 2], async |world| {
        (0..2).for_each(|index| world.kill(index, |_| SimDisk::new(0)));
        world.kill(2, SimDisk::restart);
        world.forget_history();
        world.new_cluster.store(true, Relaxed);
        (0..2).for_each(|index| world.start(index, false));
        world.settle().await;
        world.start(2, false);
        sleep(ms(15_000)).await;
        world.kill(2, SimDisk::restart);
        sleep(ms(15_000)).await;
        world.forget_history();
        world.settle().await;
        world.get(0).unwrap().check_ready().unwrap();
    });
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
        world.start(0, false);
        assert!(world.get(0).unwrap().log_end().await >= end);
    });
}

#[test]
fn a_take_over_lets_the_backup_of_a_silent_machine_in_and_loses_nothing() {
    on_each_seed(&[0, 1], async |world| {
        let (lost, backup) = (world.get(1).unwrap().id(), world.add_copy(world.disk(1).snapshot()));
        commit(world, 1, "kept").await;
        world.isolate(1);
        world.kill(1, SimDisk::restart);
        assert_refused(world, backup).await;
        world.kill(0, SimDisk::restart);
        world.start(0, true);
        ready(world, 0).await;
        let forget = Command::DeclareLost { by: Caller::admin(), server: lost };
        while world.get(0).unwrap().propose(forget.clone()).await.is_err() {
            sleep(ms(500)).await;
        }
        sleep(ms(1000)).await;
        world.start(backup, false);
        world.settle().await;
        assert!(has(world, backup, "kept").await);
    });
}

#[test]
fn an_old_backup_of_one_of_two_machines_takes_its_place_unless_it_runs() {
    on_each_seed(&[0, 1], async |world| {
        let backup = world.add_copy(world.disk(1).snapshot());
        world.kill(1, SimDisk::restart);
        world.start(1, false);
        world.settle().await;
        commit(world, 0, "kept").await;
        assert_refused(world, backup).await;
        world.kill(1, SimDisk::restart);
        world.start(backup, false);
        world.settle().await;
        assert!(has(world, backup, "kept").await);
    });
}
