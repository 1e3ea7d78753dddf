//! The catalogue on disks that are full, fail or are lost.

use ripplecast_common::ErrorKind;
use ripplecast_control::{Caller, Command, Control, Ended};
use ripplecast_store::disk::{Outage, SimDisk};
use ripplecast_trace::{ServerId, TraceHeader};

use crate::world::{World, create, ms, on_virtual_clock};

fn create_large(number: u32) -> Command {
    let header = TraceHeader { ranks: 1, source: "x".repeat(20_000), ..TraceHeader::default() };
    Command::CreateTrace { by: Caller::admin(), name: format!("t{number}"), header }
}

#[test]
fn growth_is_refused_while_snapshots_restarts_and_deletes_still_fit() {
    for seed in 0..6 {
        on_virtual_clock(seed, async {
            let world = World::new(seed, &[0, 1, 2]).await;
            let propose = async |command| world.get(0).unwrap().propose(command).await;
            let mut traces = Vec::new();
            for number in 0..60 {
                traces.push(propose(create_large(number)).await.unwrap().trace());
            }
            for disk in (0..3).map(|index| world.disk(index)) {
                disk.set_capacity(2 * disk.used_bytes() + (1 << 20));
            }
            let mut number = 60;
            let refusal = loop {
                number += 1;
                if let Err(error) = propose(create_large(number)).await {
                    break error;
                }
            };
            assert_eq!(refusal.kind, ErrorKind::Full, "{refusal}");
            // Enough entries for a snapshot.
            for _ in 0..520 {
                propose(Command::CloseTrace { by: Caller::admin(), trace: traces[0] })
                    .await
                    .unwrap();
            }
            (0..3).for_each(|index| world.kill(index, SimDisk::power_loss));
            world.start_all();
            world.settle().await;
            for trace in traces {
                propose(Command::DeleteTrace { by: Caller::admin(), trace }).await.unwrap();
            }
        });
    }
}

#[test]
fn a_burst_is_refused_before_it_outgrows_followers_whose_leader_has_room() {
    for seed in 0..4 {
        on_virtual_clock(seed, async {
            let world = World::new(seed, &[0, 1, 2]).await;
            let propose = async |command| world.get(0).unwrap().propose(command).await;
            let (leader, _) = world.get(0).unwrap().leader().unwrap();
            for index in (0..3).filter(|&index| world.get(index).unwrap().id() != leader) {
                world.disk(index).set_capacity(4 << 20);
            }
            tokio::time::sleep(ms(15_000)).await;
            let mut traces = Vec::new();
            let refusal = loop {
                match propose(create_large(traces.len() as u32)).await {
                    Ok(outcome) => traces.push(outcome.trace()),
                    Err(error) => break error,
                }
            };
            assert_eq!(refusal.kind, ErrorKind::Full, "{refusal}");
            (0..3).for_each(|index| world.kill(index, SimDisk::power_loss));
            world.start_all();
            world.settle().await;
            for trace in traces {
                propose(Command::DeleteTrace { by: Caller::admin(), trace }).await.unwrap();
            }
        });
    }
}

#[test]
fn an_entry_whose_sync_failed_is_written_again_after_a_restart() {
    on_virtual_clock(0, async {
        let world = World::new(0, &[0]).await;
        world.alone.store(true, std::sync::atomic::Ordering::Relaxed);
        world.disk(0).set_outage(Some(Outage::SyncErrors));
        let control = world.get(0).unwrap();
        tokio::time::timeout(ms(500), control.propose(create("unsynced"))).await.unwrap_err();
        world.kill(0, SimDisk::clone);
        world.disk(0).set_outage(None);
        world.start_all();
        world.settle().await;
        for name in ["unsynced", "later"] {
            world.get(0).unwrap().propose(create(name)).await.unwrap();
        }
        world.kill(0, SimDisk::power_loss);
        world.start_all();
        world.settle().await;
        assert_eq!(world.get(0).unwrap().read().await.unwrap().traces.len(), 2);
    });
}

#[test]
fn a_home_with_no_free_byte_deletes_through_restarts_snapshots_and_power_losses() {
    for seed in 0..4 {
        on_virtual_clock(seed, async {
            let world = World::new(seed, &[0]).await;
            world.alone.store(true, std::sync::atomic::Ordering::Relaxed);
            let restart = async || {
                world.kill(0, SimDisk::power_loss);
                world.start_all();
                world.settle().await;
                world.get(0).unwrap()
            };
            let (mut control, mut traces) = (restart().await, Vec::new());
            for number in 0..300 {
                traces.push(control.propose(create(&format!("t{number}"))).await.unwrap().trace());
            }
            while let Some(trace) = traces.pop() {
                // Now and then there is room again, and the usual file takes over.
                world.disk(0).set_capacity(if traces.len() % 100 < 7 { 1 << 30 } else { 0 });
                control.propose(Command::DeleteTrace { by: Caller::admin(), trace }).await.unwrap();
                if traces.len() % 3 == 0 {
                    control = restart().await;
                    assert_eq!(control.read().await.unwrap().traces.len(), traces.len());
                }
            }
        });
    }
}

#[test]
fn a_home_that_never_had_room_to_keep_says_how_to_go_on_and_loses_nothing() {
    on_virtual_clock(0, async {
        let world = World::new(0, &[0]).await;
        world.alone.store(true, std::sync::atomic::Ordering::Relaxed);
        let restart = async || {
            world.kill(0, SimDisk::power_loss);
            world.start_all();
            world.settle().await;
            world.get(0).unwrap()
        };
        world.disk(0).set_capacity(1 << 20);
        let control = restart().await;
        let trace = control.propose(create("t")).await.unwrap().trace();
        let delete = Command::DeleteTrace { by: Caller::admin(), trace };
        // As if another program took each byte that the reserve gives up.
        world.disk(0).set_capacity(0);
        tokio::time::timeout(ms(500), control.propose(delete.clone())).await.unwrap_err();
        let Ended::Failed(error) = control.ended().await else { panic!("it did not fail") };
        assert!(error.kind == ErrorKind::Full && error.cure.is_some(), "{error}");
        world.excuse_one_failure();

        world.disk(0).set_capacity(1 << 30);
        let control = restart().await;
        assert_eq!(control.read().await.unwrap().traces.len(), 1);
        control.propose(delete).await.unwrap();
    });
}

#[test]
fn a_server_whose_disk_fails_counts_as_down_until_it_works_again() {
    on_virtual_clock(0, async {
        let world = World::with_stores(0, 4).await;
        let (control, id) = (world.get(0).unwrap(), world.get(3).unwrap().id());
        for (changes, is_alive) in [(0, false), (u32::MAX, true)] {
            world.packs(3).fail_after(changes);
            tokio::time::sleep(ms(20_000)).await;
            assert_eq!(control.read().await.unwrap().is_alive(id), is_alive);
        }
    });
}

#[test]
fn a_second_machine_of_four_may_go_once_no_copy_of_the_log_is_missing() {
    for is_forgotten_by_hand in [false, true] {
        on_virtual_clock(0, async {
            let world = World::with_stores(0, 4).await;
            let (control, server) = (world.get(0).unwrap(), world.get(3).unwrap().id());
            world.kill(3, SimDisk::clone);
            let is_safe = |limit_ms| {
                let is_safe = control.until(move |it| {
                    (!it.is_alive(server) && it.missing_log_copies() == 0).then_some(())
                });
                tokio::time::timeout(ms(limit_ms), is_safe)
            };
            is_safe(60_000).await.expect_err("two voters of four would be no majority");
            if is_forgotten_by_hand {
                control
                    .propose(Command::DeclareLost { by: Caller::admin(), server })
                    .await
                    .unwrap();
            }
            is_safe(if is_forgotten_by_hand { 10_000 } else { 600_000 }).await.unwrap();
            world.kill(2, SimDisk::clone);
            control.propose(create("t")).await.unwrap();
        });
    }
}

#[test]
fn after_a_slow_shutdown_all_but_any_one_machine_are_enough() {
    for (servers, absent) in [4, 5].into_iter().flat_map(|all| (0..all).map(move |it| (all, it))) {
        on_virtual_clock(0, async {
            let world = World::with_stores(0, servers).await;
            for index in (3..servers).rev() {
                world.kill(index, SimDisk::clone);
                tokio::time::sleep(ms(30_000)).await;
            }
            world.get(0).unwrap().propose(create("kept")).await.unwrap();
            (0..3).for_each(|index| world.kill(index, SimDisk::clone));
            (0..servers).filter(|it| *it != absent).for_each(|index| world.start(index));
            let control = world.get(servers - 1).or(world.get(0)).unwrap();
            let ready = tokio::time::timeout(ms(60_000), control.ready()).await;
            assert!(ready.is_ok(), "{servers} servers wait for server {absent}");
            control.propose(create("new")).await.unwrap();
            assert_eq!(control.catalogue().traces.len(), 2);
            world.check();
        });
    }
}

#[test]
fn a_voter_that_cannot_write_its_log_has_no_seat_until_it_can_and_stays_up() {
    for servers in [3, 4, 6] {
        on_virtual_clock(0, async {
            let world = World::new(0, &Vec::from_iter(0..servers)).await;
            let leader = world.get(world.leader().unwrap()).unwrap();
            let voters = leader.catalogue().voters.clone();
            let mut followers = voters.iter().copied().filter(|&id| id != leader.id());
            let (full, other) = (followers.next().unwrap(), followers.next().unwrap());
            let disk = world.disk(world.index_of(full).unwrap());
            disk.set_capacity(0);
            leader.propose(create("t")).await.unwrap();
            tokio::time::sleep(ms(30_000)).await;
            let catalogue = leader.read().await.unwrap();
            assert!(catalogue.is_alive(full) && !catalogue.voters.contains(&full), "of {servers}");
            assert_eq!(catalogue.missing_log_copies(), usize::from(servers < 6));
            assert_eq!(leader.without_room_for_log(), [catalogue.members[&full].address.as_str()]);

            let other = world.index_of(other).unwrap();
            world.kill(other, SimDisk::restart);
            world.start(other);
            world.get(other).unwrap().propose(create("u")).await.unwrap();
            disk.set_capacity(1 << 30);
            world.settle().await;
            assert_eq!(world.newest().voters.len(), voters.len());
        });
    }
}

#[test]
fn a_voter_of_three_whose_write_is_only_slow_keeps_its_seat_and_can_replace_a_dead_leader() {
    on_virtual_clock(0, async {
        let world = World::new(0, &[0, 1, 2]).await;
        let leader = world.leader().unwrap();
        let slow = (leader + 1) % 3;
        world.slow_disks_ms.lock().insert(slow, 9000);
        world.get(leader).unwrap().propose(create("t")).await.unwrap();
        tokio::time::sleep(ms(8000)).await;
        world.slow_disks_ms.lock().clear();
        world.kill(leader, SimDisk::restart);
        tokio::time::sleep(ms(30_000)).await;
        world.get(slow).unwrap().propose(create("u")).await.unwrap();
    });
}

#[test]
fn a_drained_voter_keeps_its_seat_until_a_full_disk_can_take_it() {
    for drains_leader in [false, true] {
        on_virtual_clock(0, async {
            let world = World::new(0, &[0, 1, 2]).await;
            let first = world.leader().unwrap();
            let [leader, full, other] = [0, 1, 2].map(|it| world.get((first + it) % 3).unwrap());
            let (disk, server) =
                (world.disk((first + 1) % 3), [&other, &leader][usize::from(drains_leader)].id());
            disk.set_capacity(0);
            leader.propose(create("t")).await.unwrap();
            tokio::time::sleep(ms(10_000)).await;
            let drain = Command::Drain { by: Caller::admin(), server, draining: true };
            leader.propose(drain).await.unwrap();
            tokio::time::sleep(ms(30_000)).await;
            leader.propose(create("u")).await.unwrap();
            assert_eq!(leader.catalogue().voters, [leader.id(), other.id()].into());

            disk.set_capacity(1 << 30);
            tokio::time::sleep(ms(30_000)).await;
            let voters = full.read().await.unwrap().voters.clone();
            assert!(voters.len() == 2 && !voters.contains(&server));
        });
    }
}

#[test]
fn a_full_disk_in_a_zone_of_one_costs_its_seat_unless_another_zone_would_have_most_votes() {
    for (zones, seats) in [(&[0, 0, 1, 1, 2][..], 5), (&[0, 1, 2, 3], 3)] {
        on_virtual_clock(0, async {
            let world = World::new(0, &Vec::from_iter(0..zones.len())).await;
            *world.zones.lock() = zones.iter().copied().enumerate().collect();
            for index in 0..zones.len() {
                world.kill(index, SimDisk::restart);
                world.start(index);
                world.settle().await;
            }
            let server = world.get(0).unwrap();
            world.disk(zones.len() - 1).set_capacity(0);
            server.propose(create("t")).await.ok();
            tokio::time::sleep(ms(30_000)).await;
            let catalogue = server.read().await.unwrap();
            assert!(catalogue.zones() > 0);
            assert_eq!(catalogue.voters.len(), seats);
        });
    }
}

#[test]
fn a_voter_of_two_that_cannot_write_is_named_though_nothing_commits() {
    for hangs in [false, true] {
        on_virtual_clock(0, async {
            let world = World::new(0, &[0, 1]).await;
            let follower = 1 - world.leader().unwrap();
            let leader = world.get(1 - follower).unwrap();
            assert!(leader.stalled_voters().await.is_empty());
            match hangs {
                true => _ = world.slow_disks_ms.lock().insert(follower, 20_000),
                false => world.disk(follower).set_capacity(0),
            }
            leader.propose(create("t")).await.unwrap_err();
            assert_eq!(leader.stalled_voters().await, [crate::world::address(follower)]);

            world.slow_disks_ms.lock().clear();
            world.disk(follower).set_capacity(1 << 30);
            tokio::time::sleep(ms(20_000)).await;
            assert!(leader.stalled_voters().await.is_empty());
        });
    }
}

/// Has a follower's next write hang, and gives the leader, the voters that are left beside it, and that one.
async fn hang_a_voter(world: &World) -> (Control, Vec<usize>, ServerId) {
    let leader = world.get(world.leader().unwrap()).unwrap();
    let mut followers = Vec::from_iter(leader.catalogue().voters.iter().copied());
    followers.retain(|&id| id != leader.id());
    let hung = followers.pop().unwrap();
    world.slow_disks_ms.lock().insert(world.index_of(hung).unwrap(), 600_000);
    leader.propose(create("t")).await.unwrap();
    tokio::time::sleep(ms(15_000)).await;
    (leader, followers.iter().map(|&id| world.index_of(id).unwrap()).collect(), hung)
}

#[test]
fn a_hung_log_costs_its_seat_at_once_if_the_rest_bear_as_many_deaths_and_else_after_a_minute() {
    for (servers, goes_at_once) in [(3, false), (4, true), (5, false), (6, true)] {
        on_virtual_clock(0, async {
            let world = World::new(0, &Vec::from_iter(0..servers)).await;
            let (leader, _, hung) = hang_a_voter(&world).await;
            assert_eq!(leader.catalogue().voters.contains(&hung), !goes_at_once, "of {servers}");
            tokio::time::sleep(ms(60_000)).await;
            assert!(!leader.catalogue().voters.contains(&hung), "of {servers}");
        });
    }
}

#[test]
fn a_drain_beside_a_hung_log_stops_no_changes() {
    on_virtual_clock(0, async {
        let world = World::new(0, &[0, 1, 2]).await;
        let (leader, others, _) = hang_a_voter(&world).await;
        let server = world.get(others[0]).unwrap().id();
        leader
            .propose(Command::Drain { by: Caller::admin(), server, draining: true })
            .await
            .unwrap();
        for name in ["u", "v"] {
            tokio::time::sleep(ms(35_000)).await;
            leader.propose(create(name)).await.unwrap();
        }
    });
}

#[test]
fn a_drain_whose_own_entry_is_the_first_to_hang_stops_no_changes() {
    on_virtual_clock(0, async {
        let world = World::new(0, &[0, 1, 2]).await;
        let first = world.leader().unwrap();
        let [leader, other] = [0, 1].map(|it| world.get((first + it) % 3).unwrap());
        world.slow_disks_ms.lock().insert((first + 2) % 3, 600_000);
        let drain = Command::Drain { by: Caller::admin(), server: other.id(), draining: true };
        leader.propose(drain).await.unwrap();
        tokio::time::sleep(ms(20_000)).await;
        leader.propose(create("t")).await.unwrap();
    });
}
