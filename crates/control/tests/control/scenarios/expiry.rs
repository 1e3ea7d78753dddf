//! A recovery ends expiry unless it is sure of every pin.

use std::sync::Arc;

use ripplecast_control::*;
use ripplecast_store::disk::{Disk, SimDisk};
use tokio::time::{sleep, timeout};

use super::{commit, kill_all, on_each_seed};
use crate::world::{World, ms};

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
