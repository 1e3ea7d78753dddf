//! Nothing expires that a lost pin may have kept.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ripplecast_control::*;
use ripplecast_store::disk::{Disk, SimDisk};
use tokio::time::{sleep, timeout};

use super::{commit, cut_both_ways, kill_all, on_each_seed, ready};
use crate::world::{World, address, ms};

async fn set_lifetime(world: &World) {
    let (by, rules) = (Caller::admin(), vec![RetentionRule::Events(Some(ms(1 << 40)))]);
    world.get(0).unwrap().propose(Command::SetRetention { by, rules }).await.unwrap();
    world.settle().await;
}

async fn recovery_keeps_expiry(world: &World, servers: &[usize]) -> bool {
    sleep(ms(10_000)).await;
    let founded = world.recover(servers.iter().copied()).await.unwrap();
    let lifetime = world.get(servers[0]).unwrap().read().await.unwrap().retention.events;
    assert_eq!(founded.has_ended_expiry, lifetime.is_none());
    lifetime.is_some()
}

fn start_elsewhere(world: &Arc<World>, disk: SimDisk) -> usize {
    let index = world.add_copy(disk);
    world.join_at(index, None);
    world.start(index);
    index
}

#[test]
fn each_folder_counts_as_what_it_is_whichever_server_is_called() {
    for (moved, called) in (0..=3).flat_map(|moved| (0..4).map(move |called| (moved, called))) {
        on_each_seed(&[0, 1, 2], async |world| {
            set_lifetime(world).await;
            kill_all(world);
            let disk =
                |at| if at < moved { world.disk(at).restart() } else { world.disk(at).copy() };
            let disks = [disk(0), disk(1), disk(2), SimDisk::new(0)];
            let mut servers = disks.map(|disk| start_elsewhere(world, disk));
            servers.rotate_left(called);
            assert_eq!(
                recovery_keeps_expiry(world, &servers).await,
                moved >= 2,
                "{moved} {called}"
            );
        });
    }
}

#[test]
fn a_recovery_from_copies_that_is_cut_short_and_repeated_ends_expiry() {
    for after_ms in 0..60 {
        on_each_seed(&[0, 1, 2], async |world| {
            set_lifetime(world).await;
            (0..3).for_each(|index| world.kill(index, SimDisk::copy));
            world.start_all();
            sleep(ms(1000)).await;
            timeout(ms(after_ms), world.recover(0..3)).await.ok();
            kill_all(world);
            world.start_all();
            sleep(ms(10_000)).await;
            for index in 0..3 {
                world.recover([index]).await.ok();
                if let Ok(catalogue) = world.get(index).unwrap().read().await {
                    return assert_eq!(catalogue.retention.events, None, "after {after_ms} ms");
                }
            }
            panic!("no recovery after {after_ms} ms");
        });
    }
}

#[test]
fn logs_that_are_known_to_be_rolled_back_vouch_for_no_pin() {
    on_each_seed(&[0, 1, 2, 2], async |world| {
        set_lifetime(world).await;
        let voters = world.newest().voters.clone();
        let voters = Vec::from_iter(voters.iter().map(|&id| world.index_of(id).unwrap()));
        let earlier = Vec::from_iter(voters.iter().map(|&index| world.disk(index).snapshot()));
        commit(world, 0, "witnessed").await;
        world.settle().await;
        voters.iter().zip(earlier).for_each(|(&index, disk)| world.kill(index, |_| disk));
        world.start_all();
        assert!(!recovery_keeps_expiry(world, &voters).await);
    });
}

#[test]
fn one_of_two_voters_vouches_for_every_pin_unless_its_log_is_damaged() {
    for is_damaged in [false, true] {
        on_each_seed(&[0, 1], async |world| {
            set_lifetime(world).await;
            for name in ["the-first", "b", "c"] {
                commit(world, 0, name).await;
            }
            kill_all(world);
            if is_damaged {
                let log = world.disk(0).open("raft").unwrap();
                let mut bytes = log.read_at(0, log.size_bytes().unwrap() as usize).unwrap();
                while let Some(at) = bytes.windows(9).position(|it| it == b"the-first") {
                    bytes[at] = 0;
                }
                log.truncate(0).and_then(|()| log.append(&[&bytes])).unwrap();
            }
            world.start(0);
            assert_eq!(recovery_keeps_expiry(world, &[0]).await, !is_damaged);
        });
    }
}

/// Has each server keep a witness, and stores a trace that may expire.
async fn begin_with_witnesses(world: &Arc<World>) {
    kill_all(world);
    (0..world.size()).for_each(|index| world.reboot(index));
    world.start_all();
    world.settle().await;
    set_lifetime(world).await;
    commit(world, 0, "t").await;
    world.settle().await;
}

async fn pin(world: &World, through: usize) {
    let server = world.get(through).unwrap();
    let trace = server.catalogue().trace_named("t").unwrap().id;
    let pin = || Command::PinTrace { by: Caller::admin(), trace, pinned: true };
    while server.propose(pin()).await.is_err() {}
}

/// Whether the trace is held, at the first moment at which any server would let it expire.
async fn is_held(world: &Arc<World>) -> bool {
    world.start_all();
    let first = async {
        loop {
            for server in (0..world.size()).filter_map(|index| world.get(index)) {
                if server.is_ready() && server.is_sure_of_pins().await {
                    return server.read().await.unwrap().expiry_hold().is_some();
                }
            }
            sleep(ms(1)).await;
        }
    };
    let is_held = timeout(ms(60_000), first).await.expect("expiry goes on");
    world.settle().await;
    assert_eq!(world.newest().expiry_hold().is_some(), is_held);
    is_held
}

#[test]
fn traces_are_held_unless_a_voter_in_every_majority_has_kept_its_memory() {
    for size in [2, 3, 5] {
        for rebooted in 0..=size {
            on_each_seed(&[0, 1, 2, 3, 4][..size], async |world| {
                begin_with_witnesses(world).await;
                // Kills come in the midst of writes.
                let client = world.get(0).unwrap();
                let load = tokio::spawn(async move {
                    loop {
                        client.propose(Command::ExpireTokens).await.ok();
                    }
                });
                sleep(ms(world.dice.below(200))).await;
                kill_all(world);
                load.abort();
                (0..rebooted).for_each(|index| world.reboot(index));
                assert_eq!(is_held(world).await, 2 * rebooted > size, "{rebooted} of {size}");
            });
        }
    }
}

#[test]
fn machines_that_reboot_in_turn_hold_nothing() {
    on_each_seed(&[0, 1, 2], async |world| {
        begin_with_witnesses(world).await;
        for index in [0, 1, 2, 0] {
            world.kill(index, SimDisk::power_loss);
            world.reboot(index);
            world.start(index);
            ready(world, index).await;
        }
        assert!(!is_held(world).await);
    });
}

#[test]
fn a_rollback_holds_traces_however_often_the_start_is_cut_short_until_a_lifetime_is_set() {
    for (machines, after_ms) in [&[0][..], &[0, 1, 2]].into_iter().flat_map(|machines| {
        [0, 2, 5, 20, 100, 700, 1100, 1400, 5000].map(|after_ms| (machines, after_ms))
    }) {
        on_each_seed(machines, async |world| {
            world.alone.store(machines.len() == 1, Relaxed);
            begin_with_witnesses(world).await;
            let earlier = Vec::from_iter((0..world.size()).map(|it| world.disk(it).snapshot()));
            pin(world, 0).await;
            earlier.into_iter().enumerate().for_each(|(at, disk)| world.kill(at, |_| disk));
            sleep(ms(1000)).await;
            world.forget_history();
            world.start_all();
            sleep(ms(after_ms)).await;
            kill_all(world);
            assert!(is_held(world).await, "after {after_ms} ms");

            let rules = vec![RetentionRule::WhatIfs(None)];
            let other = Command::SetRetention { by: Caller::admin(), rules };
            world.get(0).unwrap().propose(other).await.unwrap();
            assert!(is_held(world).await);
            set_lifetime(world).await;
            kill_all(world);
            assert!(!is_held(world).await);
        });
    }
}

#[test]
fn a_voter_that_ran_on_without_the_pin_does_not_vouch_for_the_others() {
    on_each_seed(&[0, 1, 2], async |world| {
        begin_with_witnesses(world).await;
        let behind = world.leader().unwrap();
        let others = [1, 2].map(|after| (behind + after) % 3);
        let earlier = others.map(|index| world.disk(index).snapshot());
        others.into_iter().for_each(|other| cut_both_ways(world, behind, other));
        pin(world, others[0]).await;
        others.into_iter().zip(earlier).for_each(|(at, disk)| world.kill(at, |_| disk));
        sleep(ms(100)).await;
        world.forget_history();
        world.network.heal();
        assert!(is_held(world).await);
    });
}

#[test]
fn a_recovery_from_a_disk_that_may_be_rolled_back_holds_traces() {
    for has_rebooted in [false, true] {
        on_each_seed(&[0, 1], async |world| {
            begin_with_witnesses(world).await;
            kill_all(world);
            if has_rebooted {
                world.reboot(0);
            }
            world.start(0);
            assert!(recovery_keeps_expiry(world, &[0]).await);
            assert_eq!(world.get(0).unwrap().catalogue().expiry_hold().is_some(), has_rebooted);
        });
    }
}

/// Two voters of five reboot, on disks that may have lost a pin, while a third is cut off. Gives that one.
async fn reboot_two_without_a_third(world: &Arc<World>, is_rolled_back: bool) -> usize {
    begin_with_witnesses(world).await;
    // A leader that is cut off may make entries that no other has, with or without a rollback.
    let late = (world.leader().unwrap() + usize::from(!is_rolled_back)) % 5;
    let [one, other, first, second] = [1, 2, 3, 4].map(|after| (late + after) % 5);
    let earlier = [first, second].map(|index| (index, world.disk(index).snapshot()));
    if is_rolled_back {
        [one, other].into_iter().for_each(|index| cut_both_ways(world, late, index));
        pin(world, late).await;
    }
    for (index, disk) in earlier {
        world.kill(index, |own| if is_rolled_back { disk } else { own.power_loss() });
        world.reboot(index);
    }
    (0..5).for_each(|index| cut_both_ways(world, late, index));
    sleep(ms(100)).await;
    world.forget_history();
    world.start_all();
    sleep(ms(3000)).await;
    late
}

#[test]
fn a_voter_that_answers_late_vouches_unless_it_had_more_than_the_others() {
    for is_rolled_back in [false, true] {
        on_each_seed(&[0, 1, 2, 3, 4], async |world| {
            let late = reboot_two_without_a_third(world, is_rolled_back).await;
            world.network.reset(&address(late));
            world.network.heal();
            sleep(ms(60_000)).await;
            let catalogue = world.get((late + 1) % 5).unwrap().read().await.unwrap();
            assert_eq!(catalogue.expiry_hold().is_some(), is_rolled_back);
            if is_rolled_back {
                // The next test is about the late one's catalogue.
                world.forget_history();
            }
        });
    }
}

/// See journal/bugs/parted-logs-meet-on-old-connections.md.
#[test]
#[should_panic(expected = "two catalogues have version")]
fn a_voter_whose_connections_outlast_two_rollbacks_follows_no_other_history() {
    on_each_seed(&[0, 1, 2, 3, 4], async |world| {
        reboot_two_without_a_third(world, true).await;
        world.network.heal();
        sleep(ms(10_000)).await;
    });
}
