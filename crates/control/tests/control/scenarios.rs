//! Faults that random ones would rarely line up, each on several seeds.

mod clocks;
mod expiry;
mod founding;
mod large;
mod load;
mod names;
mod old_disks;
mod reach;
mod relays;
mod returns;
mod seats;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ripplecast_common::ApiError;
use ripplecast_control::*;
use ripplecast_store::disk::SimDisk;
use tokio::time::{Instant, sleep, timeout};

use crate::world::{STEPS, World, address, create, ms, on_virtual_clock, seal};

fn on_each_seed(machines: &[usize], test: impl AsyncFn(&Arc<World>)) {
    for seed in 0..4 {
        on_virtual_clock(seed, async {
            let world = World::new(seed, machines).await;
            test(&world).await;
            world.check();
        });
    }
}

async fn has(world: &World, index: usize, name: &str) -> bool {
    world.get(index).unwrap().read().await.unwrap().trace_named(name).is_some()
}

async fn commit(world: &World, index: usize, name: &str) {
    let commit = async { while world.get(index).unwrap().propose(create(name)).await.is_err() {} };
    timeout(ms(60_000), commit).await.expect("it is committed");
}

async fn ready(world: &World, index: usize) {
    let server = world.get(index).unwrap();
    let ready = timeout(ms(60_000), server.ready()).await;
    ready.unwrap_or_else(|_| panic!("server {index} waits: {:?}", server.check_ready()));
}

fn cut_both_ways(world: &World, one: usize, other: usize) {
    world.network.cut(&address(one), &address(other));
    world.network.cut(&address(other), &address(one));
}

fn kill_all(world: &World) {
    (0..world.size()).for_each(|index| world.kill(index, SimDisk::restart));
}

/// These servers answer nothing for half a minute, and the first names this command as the cure.
async fn assert_waiting(world: &World, servers: &[usize], command: &str) {
    sleep(ms(30_000)).await;
    for &index in servers {
        let server = world.get(index).unwrap();
        assert!(!server.is_ready() && server.read().await.is_err(), "server {index} answers");
    }
    let refusal = world.get(servers[0]).unwrap().check_ready().unwrap_err();
    assert!(refusal.cure.as_ref().is_some_and(|it| it.contains(command)), "{refusal}");
}

#[test]
fn an_old_disk_and_a_lagging_voter_elect_nobody() {
    on_each_seed(&[0, 1, 2], async |world| {
        let leader = world.leader().unwrap();
        let (old, lagging) = ((leader + 1) % 3, (leader + 2) % 3);
        let backup = world.disk(old).snapshot();
        world.isolate(lagging);
        world.get(leader).unwrap().propose(create("kept")).await.unwrap();
        world.kill(leader, SimDisk::restart);
        world.kill(old, |_| backup);
        world.network.heal();
        world.start(old);

        sleep(ms(30_000)).await;
        assert!(!world.get(old).unwrap().is_ready());
        assert!(world.get(lagging).unwrap().read().await.is_err());
        world.start(leader);
        world.settle().await;
        assert!(has(world, old, "kept").await);
    });
}

#[test]
fn an_old_disk_that_has_heard_its_peers_still_waits_for_the_log() {
    on_each_seed(&[0, 1, 2], async |world| {
        let leader = world.leader().unwrap();
        let (old, lagging) = ((leader + 1) % 3, (leader + 2) % 3);
        let backup = world.disk(old).snapshot();
        world.kill(lagging, SimDisk::restart);
        world.get(leader).unwrap().propose(create("kept")).await.unwrap();
        world.kill(leader, SimDisk::restart);
        world.kill(old, |_| backup);
        // They hear of the only good copy, which goes away before it can be elected.
        world.start_all();
        sleep(ms(250)).await;
        world.kill(leader, SimDisk::restart);

        sleep(ms(20_000)).await;
        assert!(world.get(lagging).unwrap().read().await.is_err());
        world.start_all();
        world.settle().await;
        assert!(has(world, lagging, "kept").await);
    });
}

#[test]
fn voters_are_on_different_machines_and_dead_ones_are_replaced() {
    on_each_seed(&[0, 0, 0, 1, 1, 2, 3, 4, 5, 6], async |world| {
        for _ in 0..2 {
            let catalogue = world.newest();
            let machines = catalogue.voters.iter().map(|id| &catalogue.members[id].machine);
            assert_eq!(machines.collect::<std::collections::BTreeSet<_>>().len(), 5);
            let leader = world.leader().unwrap();
            let dead = world.get(leader).unwrap().id();
            world.kill(leader, SimDisk::restart);
            world.settle().await;
            assert!(!world.newest().voters.contains(&dead));
        }
    });
}

#[test]
fn a_power_loss_that_also_destroys_a_machine_loses_nothing() {
    on_each_seed(&[0, 1, 2, 3], async |world| {
        let leader = world.leader().unwrap();
        world.get(leader).unwrap().propose(create("kept")).await.unwrap();
        (0..4).for_each(|index| world.kill(index, SimDisk::power_loss));
        (0..4).filter(|&index| index != leader).for_each(|index| world.start(index));
        world.settle().await;
        assert!(has(world, (leader + 1) % 4, "kept").await);
    });
}

#[test]
fn a_wiped_first_server_that_is_cut_off_founds_nothing_and_is_claimed() {
    on_each_seed(&[0, 1, 2], async |world| {
        world.get(1).unwrap().propose(create("kept")).await.unwrap();
        world.kill(0, |_| SimDisk::new(0));
        world.isolate(0);
        world.start(0);
        let newcomer = world.add_copy(SimDisk::new(0));
        world.join_at(newcomer, Some(0));
        world.network.heal();
        for (one, other) in [(0, 1), (0, 2), (newcomer, 1), (newcomer, 2)] {
            cut_both_ways(world, one, other);
        }
        world.start(newcomer);
        sleep(ms(30_000)).await;
        for index in [0, newcomer] {
            assert_eq!(world.get(index).unwrap().check_ready(), Err(ApiError::unfounded()));
        }
        world.network.heal();
        world.settle().await;
        assert!(has(world, 0, "kept").await);
    });
}

#[test]
fn an_operator_can_go_on_from_one_voter() {
    on_each_seed(&[0, 1, 2], async |world| {
        world.get(0).unwrap().propose(create("kept")).await.unwrap();
        world.kill(0, SimDisk::restart);
        (1..3).for_each(|index| world.kill(index, |_| SimDisk::new(0)));
        world.start_all();
        assert_waiting(world, &[0], "cluster recover").await;
        world.recover([0]).await.unwrap();
        world.settle().await;
        assert!(has(world, 2, "kept").await);
    });
}

#[test]
fn a_drained_leader_hands_over_and_retires() {
    on_each_seed(&[0, 1, 2, 3], async |world| {
        let index = world.leader().unwrap();
        let leader = world.get(index).unwrap();
        let server = leader.id();
        leader
            .propose(Command::Drain { by: Caller::admin(), server, draining: true })
            .await
            .unwrap();
        leader.until(|catalogue| (!catalogue.voters.contains(&server)).then_some(())).await;
        leader.propose(Command::Retire { server }).await.unwrap();
        assert_eq!(leader.ended().await, Ended::Retired);
        world.kill(index, SimDisk::restart);
        world.settle().await;
        assert_eq!((world.newest().members.len(), world.newest().voters.len()), (3, 3));
    });
}

#[test]
fn a_job_whose_leader_is_cut_off_goes_on_from_what_it_saved() {
    on_each_seed(&[0, 1, 2], async |world| {
        let first = world.get(0).unwrap();
        let trace = first.propose(create("t")).await.unwrap().trace();
        first.propose(seal(trace)).await.unwrap();
        let id = JobId::Build(trace);
        let job =
            first.until(|c| c.jobs.get(&id).filter(|job| job.saved[..] == [STEPS]).cloned()).await;
        let index = world.index_of(job.leader.unwrap()).unwrap();
        world.isolate(index);

        // Virtual time, so this holds on any machine.
        let (cut, other) = (Instant::now(), world.get((index + 1) % 3).unwrap());
        let next = other
            .until(|c| c.jobs.get(&id).filter(|next| next.attempt > job.attempt).cloned())
            .await;
        assert!(cut.elapsed() < ms(3000), "{:?}", cut.elapsed());
        assert_eq!(next.saved[..], [STEPS]);
        let late = Command::End { fence: job.fence(), ending: Ok(Finished::default()) };
        assert!(other.propose(late).await.is_err());
        world.network.heal();
        world.settle().await;
    });
}

#[test]
fn a_leader_whose_disk_is_full_gives_way() {
    on_each_seed(&[0, 1, 2], async |world| {
        let leader = world.leader().unwrap();
        world.disk(leader).set_capacity(0);
        let other = world.get((leader + 1) % 3).unwrap();
        let write = async { while other.propose(create("kept")).await.is_err() {} };
        tokio::time::timeout(ms(15_000), write).await.unwrap();
        world.disk(leader).set_capacity(u64::MAX);
        world.settle().await;
        assert!(has(world, leader, "kept").await);
    });
}

#[test]
fn slow_disks_and_slow_links_still_elect_and_finish() {
    for (disk_ms, link_ms) in [(500, 2), (1000, 2), (0, 400), (500, 200)] {
        on_each_seed(&[0, 1, 2, 3, 4, 5], async |world| {
            world.disk_delay_ms.store(disk_ms, Relaxed);
            world.network.set_max_delay_ms(link_ms);
            let leader = world.leader().unwrap();
            let other = world.get((leader + 1) % 6).unwrap();
            let trace = other.propose(create("t")).await.unwrap().trace();
            world.kill(leader, SimDisk::restart);
            let finish = async {
                while other.propose(seal(trace)).await.is_err() {}
                other.until(|c| c.runs.values().find(|run| run.state.is_final()).map(drop)).await;
            };
            let finished = tokio::time::timeout(ms(60_000), finish).await;
            assert!(finished.is_ok(), "stuck with disks of {disk_ms} ms and links of {link_ms} ms");
        });
    }
}

#[test]
fn voters_find_each_other_when_all_servers_have_changed_places() {
    on_each_seed(&Vec::from_iter(0..12), async |world| {
        world.get(0).unwrap().propose(create("kept")).await.unwrap();
        for by in [6, 1, 4] {
            (0..12).for_each(|index| world.kill(index, SimDisk::restart));
            world.rotate_addresses(by);
            world.start_all();
            world.settle().await;
            assert!(has(world, 3, "kept").await);
            assert_eq!(world.newest().members.len(), 12);
        }
    });
}

#[test]
fn a_wiped_voter_that_has_not_rejoined_is_recognised_at_another_address() {
    for (wiped, by) in [(2, 1), (2, 2), (1, 1), (0, 1), (0, 2)] {
        on_each_seed(&[0, 1, 2], async |world| {
            world.get(0).unwrap().propose(create("kept")).await.unwrap();
            (0..3).for_each(|index| world.kill(index, SimDisk::restart));
            world.kill(wiped, |_| SimDisk::new(0));
            world.rotate_addresses(by);
            for index in 0..3 {
                world.start(index);
                sleep(ms(400)).await;
            }
            world.settle().await;
            assert!(has(world, 1, "kept").await);
        });
    }
}

/// Leaves the only copy of a confirmed entry on the leader, with all servers stopped. Returns the
/// leader, the voter with an old disk and the one that lags.
async fn leave_one_good_copy(world: &Arc<World>) -> [usize; 3] {
    let leader = world.leader().unwrap();
    let voters = world.newest().voters.clone();
    let others = voters.iter().filter_map(|&id| world.index_of(id)).filter(|&it| it != leader);
    let [old, lagging] = others.collect::<Vec<_>>()[..] else { panic!("there are three voters") };
    let backup = world.disk(old).snapshot();
    world.kill(lagging, SimDisk::restart);
    world.get(leader).unwrap().propose(create("kept")).await.unwrap();
    (0..world.size()).for_each(|index| world.kill(index, SimDisk::restart));
    world.kill(old, |_| backup);
    [leader, old, lagging]
}

async fn assert_all_wait_for(world: &Arc<World>, away: usize) {
    let others = || (0..world.size()).filter(|&index| index != away);
    others().for_each(|index| world.start(index));
    sleep(ms(30_000)).await;
    assert!(others().all(|index| !world.get(index).unwrap().is_ready()));
    world.start_all();
    world.settle().await;
    assert!(has(world, away, "kept").await);
}

#[test]
fn an_old_disk_at_another_voters_address_does_not_answer_for_that_voter() {
    for by in [1, 2] {
        on_each_seed(&[0, 1, 2], async |world| {
            let [leader, ..] = leave_one_good_copy(world).await;
            world.rotate_addresses(by);
            assert_all_wait_for(world, (leader + 3 - by) % 3).await;
        });
    }
}

#[test]
fn a_container_with_the_same_folder_name_does_not_pass_for_a_wiped_voter() {
    on_each_seed(&[0, 1, 2], async |world| {
        let twin = world.add_twin_of(world.leader().unwrap());
        world.start(twin);
        world.settle().await;
        sleep(ms(1000)).await;
        let [leader, ..] = leave_one_good_copy(world).await;
        assert_all_wait_for(world, leader).await;
    });
}
