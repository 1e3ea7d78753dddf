//! `init`, `recover` and `adopt`, and what keeps two clusters apart.

use std::sync::Arc;

use ripplecast_common::{ApiError, ErrorKind};
use ripplecast_control::*;
use ripplecast_store::disk::{Disk, SimDisk};
use tokio::time::{Instant, sleep, timeout};

use super::{assert_waiting, commit, cut_both_ways, has, kill_all, on_each_seed, ready};
use crate::world::{World, address, ms, seal};

fn cluster(world: &World, index: usize) -> Option<ClusterId> {
    world.get(index).unwrap().cluster()
}

fn copy_all(world: &World) -> Vec<SimDisk> {
    (0..world.size()).map(|index| world.disk(index).copy()).collect()
}

fn restore_all(world: &Arc<World>, backups: &[SimDisk]) {
    backups.iter().enumerate().for_each(|(index, backup)| world.restore(index, backup));
    world.start_all();
}

fn wipe_all(world: &Arc<World>) {
    (0..world.size()).for_each(|index| world.kill(index, |_| SimDisk::new(0)));
    world.start_all();
}

#[test]
fn init_needs_every_server_to_answer_and_to_be_empty() {
    on_each_seed(&[0, 1, 2], async |world| {
        let first = cluster(world, 0);
        assert_eq!(world.init(0..3).await.unwrap_err().kind, ErrorKind::Conflict);
        wipe_all(world);
        world.isolate(2);
        assert_eq!(world.init(0..3).await.unwrap_err().kind, ErrorKind::Unavailable);
        world.network.heal();
        sleep(ms(30_000)).await;
        assert_eq!(world.get(0).unwrap().check_ready(), Err(ApiError::unfounded()));
        world.init(0..3).await.unwrap();
        world.settle().await;
        assert!(cluster(world, 2) != first && world.newest().voters.len() == 3);
    });
}

#[test]
fn two_inits_at_once_found_one_cluster() {
    on_each_seed(&[0, 1, 2], async |world| {
        wipe_all(world);
        let (one, other) = tokio::join!(world.init([0, 1, 2]), world.init([2, 1, 0]));
        assert!(one.is_err() || other.is_err());
        if one.is_err() && other.is_err() {
            world.init(0..3).await.unwrap();
        }
        world.settle().await;
    });
}

#[test]
fn recover_is_refused_while_a_leader_has_a_majority() {
    on_each_seed(&[0, 1, 2, 3, 4], async |world| {
        let first = cluster(world, 0);
        [3, 4].into_iter().for_each(|index| world.kill(index, SimDisk::restart));
        assert_eq!(world.recover([0]).await.unwrap_err().kind, ErrorKind::Conflict);
        commit(world, 0, "kept").await;
        assert_eq!(cluster(world, 0), first);
    });
}

#[test]
fn recover_takes_the_newest_log_and_the_old_majority_never_returns_by_itself() {
    on_each_seed(&[0, 1, 2, 3, 4], async |world| {
        let grant = Caller::new("ana", Role::User);
        let token = Command::AddToken { by: Caller::admin(), hash: [1; 32], grant };
        world.get(0).unwrap().propose(token).await.unwrap();
        world.kill(0, SimDisk::restart);
        commit(world, 1, "kept").await;
        sleep(ms(500)).await;
        // One survivor runs on, and the one that is called has missed a change.
        (2..5).for_each(|index| world.kill(index, SimDisk::restart));
        world.start(0);
        let founded = world.recover([0]).await.unwrap();
        assert_eq!((founded.servers.len(), founded.left_out.len()), (2, 3));
        assert_eq!(founded.source, Some(address(1)));
        commit(world, 0, "later").await;
        assert!(has(world, 0, "kept").await && world.newest().tokens.is_empty());

        world.start_all();
        assert_waiting(world, &[2, 3, 4], "cluster adopt").await;
        let ids = Vec::from_iter((2..5).map(|index| world.get(index).unwrap().id()));
        world.get(1).unwrap().adopt(&[2, 3, 4].map(address), false).await.unwrap();
        sleep(ms(1000)).await;
        world.settle().await;
        assert!(has(world, 4, "later").await && ids.iter().all(|&id| world.newest().is_alive(id)));
        assert!(!world.disk(4).list().unwrap().iter().any(|name| name.ends_with("-apart")));
    });
}

#[test]
fn a_trials_servers_are_not_adopted_in_the_place_of_those_that_a_recovery_left_out() {
    on_each_seed(&[0, 1, 2], async |world| {
        commit(world, 0, "open").await;
        let copies = [0, 1, 2].map(|index| world.add_copy(world.disk(index).copy()));
        kill_all(world);
        copies.into_iter().for_each(|copy| world.start(copy));
        sleep(ms(1000)).await;
        world.recover(copies).await.unwrap();
        sleep(ms(1000)).await;
        world.start(0);
        world.recover([0]).await.unwrap();
        ready(world, 0).await;
        let (heir, tried) = (world.get(0).unwrap(), [copies[1], copies[2]].map(address));
        assert!(heir.adopt(&tried, true).await.unwrap_err().cause.contains("are down"));
        world.start(1);
        sleep(ms(1000)).await;
        heir.adopt(&[address(1)], false).await.unwrap();
        sleep(ms(10_000)).await;
        heir.adopt(&tried, true).await.unwrap();
        sleep(ms(10_000)).await;
        assert_eq!(heir.read().await.unwrap().members.len(), 5);
    });
}

/// Leaves a stale server 0, a server 1 that alone has the trace "kept", and no server 2.
async fn strand_the_newest_log(world: &Arc<World>) {
    world.kill(0, SimDisk::restart);
    sleep(ms(8000)).await;
    commit(world, 1, "kept").await;
    kill_all(world);
    (0..2).for_each(|index| world.start(index));
}

#[test]
fn recover_takes_a_running_survivor_whenever_it_is_called_and_whatever_breaks_a_call() {
    for (after_s, breaks) in (15..22).map(|it| (it, false)).chain([(5, true)]) {
        on_each_seed(&[0, 1, 2], async |world| {
            strand_the_newest_log(world).await;
            sleep(ms(1000 * after_s)).await;
            let reset = async {
                sleep(ms(1000)).await;
                breaks.then(|| world.network.reset(&address(1)))
            };
            let (founded, _) = tokio::join!(world.recover(0..3), reset);
            assert_eq!(founded.unwrap().left_out, [address(2)]);
            assert!(has(world, 0, "kept").await);
        });
    }
}

#[test]
fn recover_waits_for_a_slow_survivor_that_was_not_named() {
    on_each_seed(&[0, 1, 2], async |world| {
        strand_the_newest_log(world).await;
        sleep(ms(3000)).await;
        let slow = async {
            // It has given a sign of life by then, and is looking for a leader.
            sleep(ms(4000)).await;
            world.isolate(1);
            sleep(ms(20_000)).await;
            world.network.heal();
        };
        let (founded, ()) = tokio::join!(world.recover([0]), slow);
        assert_eq!(founded.unwrap().source, Some(address(1)));
    });
}

#[test]
fn recover_goes_on_without_a_named_server_only_on_the_operators_word() {
    for is_closed in [false, true] {
        on_each_seed(&[0, 1, 2], async |world| {
            strand_the_newest_log(world).await;
            if is_closed {
                world.kill(1, SimDisk::restart)
            } else {
                world.isolate(1)
            }
            let refusal = world.recover(0..2).await.unwrap_err();
            assert!(refusal.kind == ErrorKind::Conflict && refusal.cause.contains(&address(1)));
            assert!(refusal.cure.unwrap().contains("`ripplecast cluster recover server-0`"));
            assert_eq!(world.recover([0]).await.unwrap().left_out.len(), 2);
        });
    }
}

#[test]
fn recover_drops_no_silent_server_for_a_list_that_the_operator_did_not_choose() {
    on_each_seed(&[0, 1, 2], async |world| {
        strand_the_newest_log(world).await;
        world.isolate(1);
        let (called, plan) =
            (world.get(0).unwrap(), Plan { others_may_survive: true, ..Plan::default() });
        assert!(called.recover(plan.clone()).await.unwrap_err().cause.contains(&address(1)));
        world.network.heal();
        assert_eq!(called.recover(plan).await.unwrap().source, Some(address(1)));
    });
}

#[test]
fn a_recovery_that_is_cut_short_loses_nothing_and_can_be_repeated() {
    for after_ms in (0..60).step_by(3) {
        on_each_seed(&[0, 1, 2], async |world| {
            commit(world, 0, "kept").await;
            restore_all(world, &copy_all(world));
            sleep(ms(3000)).await;
            world.disk_delay_ms.store(2, std::sync::atomic::Ordering::Relaxed);
            timeout(ms(after_ms), world.recover(0..3)).await.ok();
            (0..3).for_each(|index| world.kill(index, SimDisk::power_loss));
            world.start_all();
            sleep(ms(10_000)).await;
            // As the refusals say: recover those that have the catalogue, and adopt the rest.
            let mut base = (0..3).find(|&index| world.get(index).unwrap().is_ready());
            for index in 0..3 {
                if base.is_none() && world.recover([index]).await.is_ok() {
                    base = Some(index);
                }
            }
            ready(world, base.unwrap()).await;
            let base = world.get(base.unwrap()).unwrap();
            base.adopt(&[0, 1, 2].map(address), false).await.unwrap();
            sleep(ms(1000)).await;
            world.settle().await;
            assert!(has(world, 2, "kept").await);
        });
    }
}

#[test]
fn a_founding_that_is_cut_short_between_any_two_writes_can_be_repeated() {
    for (changes, recovers) in (0..14).flat_map(|changes| [(changes, false), (changes, true)]) {
        on_each_seed(&[0, 1, 2], async |world| {
            commit(world, 0, "kept").await;
            let servers = if recovers { 0..1 } else { 0..3 };
            kill_all(world);
            if recovers {
                world.start(0)
            } else {
                wipe_all(world)
            }
            sleep(ms(3000)).await;
            let found = async || match recovers {
                true => world.recover(servers.clone()).await,
                false => world.init(servers.clone()).await,
            };
            servers.clone().for_each(|index| world.disk(index).fail_after(changes));
            timeout(ms(5000), found()).await.ok();
            servers.clone().for_each(|index| world.kill(index, SimDisk::power_loss));
            servers.clone().for_each(|index| world.start(index));
            sleep(ms(10_000)).await;
            if !world.get(0).unwrap().is_ready() && found().await.is_err() {
                world.recover(servers.clone()).await.unwrap();
            }
            ready(world, 0).await;
            assert_eq!(has(world, 0, "kept").await, recovers, "after {changes} changes");
        });
    }
}

#[test]
fn servers_that_are_held_by_a_founder_that_died_give_way_to_the_next() {
    let refusals = std::cell::Cell::new(0);
    for after_ms in (0..30).step_by(2) {
        on_each_seed(&[0, 1, 2], async |world| {
            restore_all(world, &copy_all(world));
            sleep(ms(3000)).await;
            timeout(ms(after_ms), world.recover(0..3)).await.ok();
            world.kill(0, SimDisk::restart);
            let begun = Instant::now();
            while world.recover([1]).await.is_err_and(|it| it.cause.contains("under way")) {
                refusals.set(refusals.get() + 1);
                assert!(begun.elapsed() < ms(15_000));
                sleep(ms(2000)).await;
            }
        });
    }
    assert!(refusals.get() > 0, "no server was held");
}

#[test]
fn a_lone_survivor_waits_after_a_restart_only_until_it_has_a_peer() {
    on_each_seed(&[0, 1, 2], async |world| {
        commit(world, 0, "kept").await;
        kill_all(world);
        for _ in 0..2 {
            world.kill(0, SimDisk::restart);
            world.start(0);
            assert_waiting(world, &[0], "cluster recover").await;
            world.recover([0]).await.unwrap();
            assert!(has(world, 0, "kept").await);
        }
        // Even one on its own machine.
        let peer = world.add_twin_of(0);
        world.join_at(peer, Some(0));
        world.start(peer);
        world.settle().await;
        sleep(ms(1000)).await;
        kill_all(world);
        [0, peer].into_iter().for_each(|index| world.start(index));
        world.settle().await;
        assert!(has(world, peer, "kept").await);
    });
}

async fn next_run(world: &World) -> u64 {
    run_of(world, "t").await
}

async fn run_of(world: &World, name: &str) -> u64 {
    let server = world.get(0).unwrap();
    let trace = server.propose(crate::world::create(name)).await.unwrap().trace();
    server.propose(seal(trace)).await.unwrap();
    server.until(|catalogue| catalogue.traces[&trace].recorded_run).await.0
}

#[test]
fn devices_that_are_all_rolled_back_give_no_lost_runs_name_to_another() {
    for (size, is_after_restart) in [(1, false), (2, true), (3, false), (3, true), (7, false)] {
        on_each_seed(&Vec::from_iter(0..size), async |world| {
            world.alone.store(size == 1, std::sync::atomic::Ordering::Relaxed);
            assert_eq!(run_of(world, "kept").await, 1);
            if is_after_restart {
                kill_all(world);
                world.start_all();
            }
            world.settle().await;
            let devices = Vec::from_iter((0..size).map(|index| world.disk(index).snapshot()));
            let mut names = std::collections::BTreeSet::new();
            for _ in 0..3 {
                let first = run_of(world, "a").await;
                assert_eq!(run_of(world, "b").await, first + 1);
                assert!(first < SKIPPED / 4 && names.insert(first) && names.insert(first + 1));
                (0..size).for_each(|index| world.kill(index, |_| devices[index].snapshot()));
                sleep(ms(1000)).await;
                world.forget_history();
                world.start_all();
                world.settle().await;
            }
        });
    }
}

#[test]
fn restarts_in_turn_skip_no_runs_numbers() {
    for size in [2, 3] {
        on_each_seed(&Vec::from_iter(0..size), async |world| {
            for index in 0..size {
                world.kill(index, SimDisk::restart);
                world.start(index);
                world.settle().await;
                assert_eq!(run_of(world, &format!("t{index}")).await, index as u64 + 1);
            }
        });
    }
}

#[test]
fn restored_folders_wait_for_a_recovery_which_gives_runs_other_numbers() {
    for size in [2, 3, 7] {
        on_each_seed(&Vec::from_iter(0..size), async |world| {
            let backups = copy_all(world);
            let mut seen = vec![(cluster(world, 0), next_run(world).await)];
            assert_eq!(seen[0].1, 1);
            for _ in 0..2 {
                restore_all(world, &backups);
                assert_waiting(world, &Vec::from_iter(0..size), "cluster recover").await;
                assert_eq!(world.recover([size - 1]).await.unwrap().servers.len(), size);
                world.settle().await;
                let new = (cluster(world, 0), next_run(world).await);
                assert!(seen.iter().all(|old| old.0 != new.0 && old.1 != new.1));
                seen.push(new);
            }
            kill_all(world);
            world.start_all();
            world.settle().await;
        });
    }
}

/// Gives the folders of a trial of the present ones, and then goes on from the real ones.
async fn try_a_backup(world: &Arc<World>) -> Vec<SimDisk> {
    let real = Vec::from_iter((0..world.size()).map(|index| world.disk(index).snapshot()));
    restore_all(world, &copy_all(world));
    sleep(ms(3000)).await;
    world.recover([0]).await.unwrap();
    for _ in 0..2 {
        commit(world, 0, "tried").await;
        kill_all(world);
        world.start_all();
        world.settle().await;
    }
    let tried = copy_all(world);
    real.into_iter().enumerate().for_each(|(index, disk)| world.kill(index, |_| disk));
    world.forget_history();
    world.start_all();
    world.settle().await;
    commit(world, 0, "real").await;
    sleep(ms(500)).await;
    tried
}

#[test]
fn a_tried_folder_in_a_lost_ones_place_replaces_nothing() {
    on_each_seed(&[0, 1, 2], async |world| {
        let tried = try_a_backup(world).await;
        kill_all(world);
        world.restore(2, &tried[2]);
        world.start(2);
        sleep(ms(15_000)).await;
        world.start_all();
        ready(world, 0).await;
        assert!(has(world, 0, "real").await && !has(world, 0, "tried").await);
        assert!(!world.get(2).unwrap().is_ready());
    });
}

#[test]
fn a_mix_of_real_untouched_and_tried_folders_elects_nobody() {
    on_each_seed(&[0, 1, 2, 3, 4], async |world| {
        let untouched = copy_all(world);
        let tried = try_a_backup(world).await;
        kill_all(world);
        (1..3).for_each(|index| world.restore(index, &untouched[index]));
        (3..5).for_each(|index| world.restore(index, &tried[index]));
        world.start_all();
        assert_waiting(world, &[0, 1, 2, 3, 4], "cluster recover").await;
        assert!(world.recover(0..5).await.unwrap_err().cause.contains("two histories"));
        assert_eq!(world.recover([1]).await.unwrap().source, Some(address(0)));
        assert!(has(world, 2, "real").await);
    });
}

#[test]
fn a_new_cluster_and_the_leftover_of_an_old_one_ignore_each_other() {
    for size in [3, 4, 5] {
        on_each_seed(&Vec::from_iter(0..size), async |world| {
            commit(world, 0, "old").await;
            (0..size - 1).for_each(|index| world.kill(index, |_| SimDisk::new(0)));
            (0..2).for_each(|index| world.start(index));
            sleep(ms(5000)).await;
            world.init(0..2).await.unwrap();
            commit(world, 0, "new").await;
            world.kill(size - 1, SimDisk::restart);
            world.start(size - 1);
            assert_waiting(world, &[size - 1], "cluster recover").await;
            world.get(0).unwrap().check_ready().unwrap();
            assert!(has(world, 0, "new").await && !has(world, 0, "old").await);
        });
    }
}

#[test]
fn adopt_takes_a_server_of_a_working_cluster_only_by_force() {
    on_each_seed(&[0, 1, 2], async |world| {
        [1, 2].into_iter().for_each(|other| cut_both_ways(world, 0, other));
        sleep(ms(10_000)).await;
        world.recover([0]).await.unwrap();
        world.network.heal();
        sleep(ms(10_000)).await;
        let (heir, others) = (world.get(0).unwrap(), [1, 2].map(address));
        assert_eq!(heir.adopt(&others, false).await.unwrap_err().kind, ErrorKind::Conflict);
        heir.adopt(&others, true).await.unwrap();
        sleep(ms(1000)).await;
        world.settle().await;
    });
}

#[test]
fn adopt_loses_a_trace_from_after_a_recovery_only_by_force_whichever_side_has_it() {
    for (adopter, stray, lost) in [(1, 0, 3), (0, 1, 2)] {
        on_each_seed(&[0, 1, 2], async |world| {
            commit(world, 0, "before").await;
            let newcomer = world.add_copy(SimDisk::new(0));
            let part = |one| [1, 2].into_iter().for_each(|other| cut_both_ways(world, one, other));
            [0, newcomer].into_iter().for_each(part);
            sleep(ms(10_000)).await;
            world.recover([0]).await.unwrap();
            world.start(newcomer);
            ready(world, newcomer).await;
            sleep(ms(3000)).await;
            commit(world, stray, "after").await;
            sleep(ms(1000)).await;
            world.kill(lost, SimDisk::restart);
            world.network.heal();
            sleep(ms(10_000)).await;
            let (adopter, stray) = (world.get(adopter).unwrap(), [address(stray)]);
            let refusal = adopter.adopt(&stray, false).await.unwrap_err();
            assert!(refusal.cause.contains("traces would be lost"), "{refusal}");
            adopter.adopt(&stray, true).await.unwrap();
        });
    }
}

#[test]
fn a_second_recovery_gives_up_no_trace_that_the_first_cluster_took_after_the_first() {
    on_each_seed(&[0, 1, 2], async |world| {
        [1, 2].into_iter().for_each(|other| cut_both_ways(world, 0, other));
        sleep(ms(10_000)).await;
        world.recover([0]).await.unwrap();
        sleep(ms(3000)).await;
        commit(world, 1, "after").await;
        sleep(ms(1000)).await;
        kill_all(world);
        world.network.heal();
        world.start(0);
        sleep(ms(3000)).await;
        world.recover([0]).await.unwrap();
        world.start(1);
        sleep(ms(3000)).await;
        let refusal = world.get(0).unwrap().adopt(&[address(1)], false).await.unwrap_err();
        assert!(refusal.cause.contains("traces would be lost"), "{refusal}");
    });
}

#[test]
fn three_servers_go_on_when_one_has_been_dead_for_seconds_and_another_restarts() {
    for (dead, restarted) in [(0, 1), (1, 0), (2, 1), (1, 2)] {
        on_each_seed(&[0, 1, 2], async |world| {
            commit(world, 0, "kept").await;
            world.kill(dead, SimDisk::restart);
            sleep(ms(6500)).await;
            assert!(world.newest().missing_log_copies() > 0);
            for _ in 0..2 {
                world.kill(restarted, SimDisk::restart);
                let begun = Instant::now();
                world.start(restarted);
                ready(world, restarted).await;
                // Virtual time, so this holds on any machine.
                assert!(has(world, restarted, "kept").await && begun.elapsed() < ms(3000));
            }
            world.start_all();
            world.settle().await;
            assert_eq!(world.newest().voters.len(), 3);
        });
    }
}

#[test]
fn a_first_leader_takes_no_founder_for_silent_and_so_sees_a_death_as_soon_as_ever() {
    for seed in 0..40 {
        crate::world::on_virtual_clock(seed, async {
            let world = World::new(seed, &Vec::from_iter(0..20)).await;
            let leader = world.leader().unwrap();
            let (leader, dead) = (world.get(leader).unwrap(), (leader + 1) % 20);
            world.isolate(dead);
            sleep(ms(3000)).await;
            assert!(!leader.catalogue().is_alive(world.get(dead).unwrap().id()), "seed {seed}");
        });
    }
}
