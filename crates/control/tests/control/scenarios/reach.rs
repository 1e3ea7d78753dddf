//! Servers that answer, and yet cannot do their part.

use std::sync::atomic::Ordering::Relaxed;

use ripplecast_common::RunState;
use ripplecast_control::*;
use ripplecast_net::Lane;
use ripplecast_store::disk::SimDisk;
use ripplecast_trace::TraceHeader;
use tokio::time::{sleep, timeout};

use super::on_each_seed;
use crate::world::{World, address, create, ms, on_virtual_clock, seal};

fn spares(world: &World) -> Vec<usize> {
    let voters = world.newest().voters.clone();
    (0..world.size()).filter(|&it| !voters.contains(&world.get(it).unwrap().id())).collect()
}

#[test]
fn a_leader_that_takes_no_calls_is_replaced() {
    for (seed, size) in [(0, 3), (1, 5), (2, 5), (3, 70)] {
        on_virtual_clock(seed, async {
            let world = World::new(seed, &Vec::from_iter(0..size)).await;
            let leader = world.leader().unwrap();
            (0..size).for_each(|other| world.network.firewall(&address(other), &address(leader)));
            world.network.reset(&address(leader));
            sleep(ms(15_000)).await;
            for index in (0..size).filter(|&index| index != leader) {
                world.get(index).unwrap().propose(create("t")).await.unwrap();
            }
            world.network.heal();
            world.settle().await;
        });
    }
}

#[test]
fn a_server_that_cannot_call_is_marked_down_and_leads_no_job() {
    on_each_seed(&[0, 1, 2, 3, 4], async |world| {
        let (leader, mute) = (world.leader().unwrap(), (world.leader().unwrap() + 1) % 5);
        (0..5).for_each(|other| world.network.firewall(&address(mute), &address(other)));
        world.network.reset(&address(mute));
        let leader = world.get(leader).unwrap();
        for name in ["a", "b", "c", "d", "e"] {
            leader
                .propose(seal(leader.propose(create(name)).await.unwrap().trace()))
                .await
                .unwrap();
        }
        sleep(ms(30_000)).await;
        let catalogue = leader.catalogue();
        assert!(!catalogue.is_alive(world.get(mute).unwrap().id()));
        assert_eq!(catalogue.runs.values().filter(|it| it.state == RunState::Published).count(), 5);
        world.network.heal();
        world.settle().await;
    });
}

#[test]
fn a_spare_that_cannot_write_keeps_no_other_from_voting() {
    on_each_seed(&[0, 1, 2, 3, 4, 5, 6], async |world| {
        let (spares, leader) = (spares(world), world.leader().unwrap());
        world.disk(spares[0]).set_capacity(0);
        let voters = (0..7).filter(|it| !spares.contains(it) && *it != leader);
        voters.take(2).for_each(|index| world.kill(index, SimDisk::restart));
        sleep(ms(30_000)).await;
        assert!(world.newest().voters.contains(&world.get(spares[1]).unwrap().id()));
    });
}

#[test]
fn a_server_ends_if_a_task_that_it_needs_panics() {
    on_each_seed(&[0], async |world| {
        world.net(0).spawn_vital(Lane::Control, async { std::panic::resume_unwind(Box::new(())) });
        let ended = timeout(ms(1000), world.get(0).unwrap().ended()).await;
        assert!(matches!(ended, Ok(Ended::Failed(_))));
        world.kill(0, SimDisk::restart);
        world.forget_history();
    });
}

#[test]
fn a_restarted_voter_that_waits_for_a_dead_one_says_why_and_shows_its_log() {
    on_each_seed(&[0, 1, 2], async |world| {
        world.get(1).unwrap().propose(create("kept")).await.unwrap();
        sleep(ms(500)).await;
        [1, 2].into_iter().for_each(|index| world.kill(index, SimDisk::restart));
        world.start(1);
        sleep(ms(10_000)).await;
        let waiting = world.get(1).unwrap();
        assert!(waiting.check_ready().unwrap_err().cause.contains("old copy"));
        assert!(waiting.last_known().await.trace_named("kept").is_some());
        world.start(2);
        world.settle().await;
        waiting.check_ready().unwrap();
    });
}

#[test]
fn a_large_catalogue_is_sent_once_to_each_server_and_in_small_pieces() {
    on_virtual_clock(0, async {
        let world = World::new(0, &Vec::from_iter(0..8)).await;
        for number in 0..8 {
            let header = TraceHeader { source: "x".repeat(1_000_000), ..TraceHeader::default() };
            let create =
                Command::CreateTrace { by: Caller::admin(), name: format!("t{number}"), header };
            world.get(0).unwrap().propose(create).await.unwrap();
        }
        world.settle().await;
        let (traffic, spares) = (world.net(world.leader().unwrap()), spares(&world));
        let sent = || traffic.traffic().sent_bytes.load(Relaxed);
        spares.iter().for_each(|&index| world.kill(index, SimDisk::restart));
        // So slow that the whole takes longer than any call waits.
        world.network.set_max_delay_ms(16);
        let before = sent();
        world.start_all();
        world.settle().await;
        assert!(sent() - before < 9_000_000 * spares.len() as u64, "{:?}", sent());
    });
}

#[test]
fn a_reply_that_was_on_its_way_during_a_fetch_starts_no_other() {
    for seed in 0..4 {
        on_virtual_clock(seed, async {
            let world = World::new(seed, &Vec::from_iter(0..6)).await;
            let (leader, spare) = (world.get(world.leader().unwrap()).unwrap(), spares(&world)[0]);
            let header = TraceHeader { source: "x".repeat(1_000_000), ..TraceHeader::default() };
            let large = Command::CreateTrace { by: Caller::admin(), name: "large".into(), header };
            leader.propose(large).await.unwrap();
            world.settle().await;
            sleep(ms(5000)).await;
            let voters = Vec::from_iter((0..6).filter(|&it| it != spare).map(|it| world.net(it)));
            let sent =
                || voters.iter().map(|it| it.traffic().sent_bytes.load(Relaxed)).sum::<u64>();
            world.kill(spare, SimDisk::restart);
            world.network.set_max_delay_ms(50);
            world.start(spare);
            let mut calls = tokio::task::JoinSet::new();
            while world.get(spare).is_none_or(|it| it.catalogue().version == 0) {
                let (spare, name) = (world.get(spare), format!("t{}", calls.len()));
                calls.spawn(timeout(
                    ms(300),
                    async move { spare?.propose(create(&name)).await.ok() },
                ));
                sleep(ms(25)).await;
            }
            let before = sent();
            sleep(ms(2000)).await;
            assert!(
                sent() - before < 256 << 10,
                "seed {seed}: a piece is among {} bytes",
                sent() - before
            );
        });
    }
}

/// Each follower then finds its leader slow again and again, and holds its entries back each time.
#[test]
fn voters_whose_links_are_all_slow_keep_their_leader_and_commit_in_a_few_round_trips() {
    for (seed, trip_ms, dead) in [(0, 160, 0), (1, 200, 0), (2, 160, 2), (3, 200, 2)] {
        on_virtual_clock(seed, async {
            let world = World::new(seed, &[0, 1, 2, 3, 4]).await;
            let index = world.leader().unwrap();
            (1..=dead).for_each(|step| world.kill((index + step) % 5, SimDisk::restart));
            world.network.set_max_delay_ms(trip_ms);
            let leader = world.get(index).unwrap();
            let before = leader.leader();
            for number in 0..100 {
                let commit = leader.propose(create(&format!("t{number}")));
                timeout(ms(10 * trip_ms), commit).await.expect("it is held back").unwrap();
            }
            assert_eq!(leader.leader(), before);
        });
    }
}

#[test]
fn servers_that_are_cut_off_in_turn_each_know_it_and_are_left_out_as_soon_as_the_first() {
    on_each_seed(&Vec::from_iter(0..8), async |world| {
        let leader = world.leader().unwrap();
        for index in (0..8).filter(|&index| index != leader) {
            let (server, leader) = (world.get(index).unwrap(), world.get(leader).unwrap());
            assert!(timeout(ms(1000), server.isolated()).await.is_err());
            (0..8).for_each(|other| super::cut_both_ways(world, index, other));
            let left_out = leader.until(|all| (!all.is_alive(server.id())).then_some(()));
            let (known, left_out) =
                tokio::join!(timeout(ms(2000), server.isolated()), timeout(ms(2600), left_out));
            assert!(known.is_ok() && left_out.is_ok(), "server {index}: {known:?} {left_out:?}");
            world.network.heal();
            world.settle().await;
        }
    });
}

#[test]
fn a_server_that_only_the_voters_do_not_answer_is_not_isolated() {
    on_virtual_clock(0, async {
        let world = &World::with_stores(0, 20).await;
        let (catalogue, spares) = (world.newest(), spares(world));
        let ids = Vec::from_iter(catalogue.members.keys().copied());
        let is_spare = |id: &_| !catalogue.voters.contains(id);
        let among_spares = ids
            .windows(4)
            .find(|it| it.iter().filter(|id| is_spare(id)).count() >= 3 && is_spare(&it[0]));
        let index = world.index_of(among_spares.unwrap()[0]).unwrap();
        let voters = (0..world.size()).filter(|other| !spares.contains(other));
        voters.for_each(|voter| super::cut_both_ways(world, index, voter));
        let server = world.get(index).unwrap();
        assert!(timeout(ms(5000), server.isolated()).await.is_err());
        assert!(timeout(ms(2000), server.unheard()).await.is_ok());
    });
}
