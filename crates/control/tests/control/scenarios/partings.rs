//! Two histories of one cluster that meet: neither may replace what the other has confirmed.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use ripplecast_control::{Control, Ended};
use ripplecast_store::disk::SimDisk;
use tokio::time::{sleep, timeout};

use super::histories::{commit, cut_both_ways, ready};
use super::{has, on_each_seed};
use crate::world::{World, ms, on_virtual_clock};

/// How often the cluster and the trial are started after the backup.
const STARTS: [(usize, usize); 5] = [(0, 1), (1, 1), (1, 6), (1, 20), (20, 1)];

fn stop_all(world: &World) {
    (0..world.size()).for_each(|index| world.kill(index, SimDisk::restart));
}

/// Also lets the world see their last catalogues, which it would take for a later history's.
async fn end_all(world: &World) {
    let running = Vec::from_iter((0..world.size()).filter_map(|index| world.get(index)));
    stop_all(world);
    join_all(running.iter().map(Control::stop)).await;
    // The virtual clock moves only once every task waits.
    sleep(ms(1)).await;
}

fn copy_all(world: &World) -> Vec<SimDisk> {
    (0..world.size()).map(|index| world.disk(index).snapshot()).collect()
}

fn put_back(world: &World, copies: &[SimDisk]) {
    copies.iter().enumerate().for_each(|(index, copy)| world.restore(index, copy));
    world.forget_history();
}

async fn restart(world: &Arc<World>, times: usize) {
    for _ in 0..times {
        stop_all(world);
        world.start_all();
        world.settle().await;
    }
}

/// Waits for a server to end over its history, and gives the end of its log.
async fn refusal(world: &World, index: usize) -> (u64, u64) {
    let control = world.get(index).unwrap();
    let ended = timeout(ms(30_000), control.ended()).await;
    assert!(matches!(&ended, Ok(Ended::Failed(it)) if it.cause.contains("histories")), "{ended:?}");
    let end = control.log_end().await;
    world.kill(index, SimDisk::restart);
    end
}

/// Leaves the stopped folders of a trial, and gives those of the cluster.
async fn try_a_backup(world: &Arc<World>, real_starts: usize, tried_starts: usize) -> Vec<SimDisk> {
    let real = begin_trial(world, real_starts, tried_starts).await;
    // A follower stores word of a commit with a later entry. Until it has, the trial's entries are to
    // it what those of any leader are that failed before it had a majority.
    for name in ["tried-2", "tried-3"] {
        commit(world, 0, name).await;
        timeout(ms(60_000), reach_last_log(world)).await.expect("the last voter stores it");
    }
    end_all(world).await;
    real
}

async fn reach_last_log(world: &World) {
    let end = world.get(world.leader().unwrap()).unwrap().log_end().await;
    while world.get(world.size() - 1).unwrap().log_end().await < end {
        sleep(ms(1)).await;
    }
}

async fn begin_trial(world: &Arc<World>, real_starts: usize, tried_starts: usize) -> Vec<SimDisk> {
    let backups = copy_all(world);
    restart(world, real_starts).await;
    commit(world, 0, "real").await;
    sleep(ms(3000)).await;
    stop_all(world);
    let real = copy_all(world);
    put_back(world, &backups);
    restart(world, tried_starts).await;
    commit(world, 0, "tried").await;
    real
}

#[test]
fn a_tried_folder_is_refused_and_keeps_its_log_whichever_history_had_more_elections() {
    for (real_starts, tried_starts) in STARTS {
        for machines in [&[0, 1, 2][..], &[0, 1, 2, 3, 4]] {
            on_each_seed(machines, async |world| {
                let last = world.size() - 1;
                let real = try_a_backup(world, real_starts, tried_starts).await;
                put_back(world, &real[..last]);
                world.restore(last, &world.disk(last));
                world.start_all();
                let end = world.get(last).unwrap().log_end().await;
                assert_eq!(refusal(world, last).await, end);
                ready(world, 0).await;
                assert!(has(world, 0, "real").await && !has(world, 0, "tried").await);
                world.forget_history();
                world.kill(last, |_| SimDisk::new(0));
                world.start_all();
                world.settle().await;
                assert!(has(world, last, "real").await);
            });
        }
    }
}

#[test]
fn two_histories_without_a_majority_wait_for_a_take_over() {
    on_each_seed(&[0, 1], async |world| {
        let real = try_a_backup(world, 1, 3).await;
        put_back(world, &real[..1]);
        world.start_all();
        sleep(ms(20_000)).await;
        for index in 0..2 {
            let refusal = world.get(index).unwrap().check_ready().unwrap_err();
            assert!(refusal.cause.contains("histories"), "{refusal}");
        }
        stop_all(world);
        world.start(0, true);
        ready(world, 0).await;
        world.start(1, false);
        sleep(ms(20_000)).await;
        world.forget_history();
        world.settle().await;
        assert!(has(world, 1, "real").await && !has(world, 1, "tried").await);
    });
}

#[test]
fn a_folder_from_before_two_histories_parted_gives_neither_a_majority() {
    for (real_starts, tried_starts) in [(1, 3), (3, 1), (10, 16), (16, 10), (20, 1), (1, 20)] {
        on_each_seed(&[0, 1, 2], async |world| {
            end_all(world).await;
            let untouched = world.disk(1).snapshot();
            let real = try_a_backup(world, real_starts, tried_starts).await;
            put_back(world, &[real[0].snapshot(), untouched, world.disk(2)]);
            world.start_all();
            sleep(ms(20_000)).await;
            assert!((0..3).all(|index| !world.get(index).unwrap().is_ready()));
            world.kill(2, |_| SimDisk::new(0));
            world.start_all();
            world.forget_history();
            world.settle().await;
            assert!(has(world, 1, "real").await && !has(world, 1, "tried").await);
        });
    }
}

#[test]
fn a_folder_that_was_tried_with_a_take_over_is_refused_in_the_place_of_a_lost_one() {
    for (servers, all_restart, has_join) in [3, 5, 7]
        .into_iter()
        .flat_map(|it| [(it, false, false), (it, false, true), (it, true, false), (it, true, true)])
    {
        on_each_seed(&Vec::from_iter(0..servers), async |world| {
            let lost = world.leader().unwrap();
            let other = (lost + 1) % servers;
            end_all(world).await;
            let backup = world.disk(lost).snapshot();
            world.restore(lost, &backup);
            world.start(lost, true);
            ready(world, lost).await;
            commit(world, lost, "tried").await;
            end_all(world).await;
            let tried = world.disk(lost).snapshot();
            world.restore(lost, &backup);
            world.forget_history();
            restart(world, 1).await;
            commit(world, 0, "real").await;
            if all_restart {
                end_all(world).await;
            }
            world.restore(lost, &tried);
            world.join_at(lost, has_join.then_some(other));
            world.start_all();
            sleep(ms(30_000)).await;
            let refused = world.get(lost).unwrap();
            assert!(!refused.is_ready(), "{servers} {all_restart} {has_join}");
            assert!(refused.last_known().await.trace_named("tried").is_some());
            if all_restart {
                (0..servers)
                    .filter(|&it| it != lost)
                    .for_each(|it| world.kill(it, SimDisk::restart));
                sleep(ms(30_000)).await;
                assert!(!refused.is_ready(), "it leads while the others are off: {servers}");
            }
            world.restore(lost, &backup);
            world.start_all();
            world.forget_history();
            world.settle().await;
            assert!(has(world, lost, "real").await && !has(world, other, "tried").await);
        });
    }
}

#[test]
fn a_survivor_that_is_moved_keeps_its_take_over() {
    for returns_first in [false, true] {
        on_each_seed(&[0, 1, 2], async |world| {
            world.kill(0, SimDisk::restart);
            commit(world, 1, "lost").await;
            end_all(world).await;
            world.start(0, true);
            ready(world, 0).await;
            commit(world, 0, "new").await;
            world.restore(0, &world.disk(0));
            world.start(0, false);
            if returns_first {
                world.start(1, false);
                sleep(ms(20_000)).await;
                let refusal = world.get(0).unwrap().check_ready().unwrap_err();
                assert!(refusal.cause.contains("histories"), "{refusal}");
                stop_all(world);
                world.start(0, true);
            }
            ready(world, 0).await;
            world.start_all();
            sleep(ms(20_000)).await;
            world.forget_history();
            world.settle().await;
            assert!(has(world, 1, "new").await && !has(world, 1, "lost").await);
        });
    }
}

#[test]
fn a_restore_holds_although_later_voters_start_first() {
    for (old, later) in [(2, 1), (3, 1), (3, 2), (4, 1)] {
        for pause_ms in [0, 3000] {
            on_each_seed(&[0, 1, 2, 3][..old], async |world| {
                stop_all(world);
                let backups = copy_all(world);
                (0..later).for_each(|_| _ = world.add_copy(SimDisk::new(0)));
                restart(world, 3).await;
                commit(world, 0, "later").await;
                stop_all(world);
                put_back(world, &backups);
                for index in (0..world.size()).rev() {
                    world.start(index, false);
                    sleep(ms(pause_ms)).await;
                }
                sleep(ms(20_000)).await;
                world.forget_history();
                world.settle().await;
                assert!(!has(world, 0, "later").await && !has(world, old, "later").await);
            });
        }
    }
}

#[test]
fn a_later_voter_that_has_dropped_its_log_is_not_misled_by_one_that_has_not() {
    for seed in 0..24 {
        on_virtual_clock(seed, async {
            let world = &World::new(seed, &[0, 1, 2]).await;
            stop_all(world);
            let backups = copy_all(world);
            let [first, second] = [(); 2].map(|()| world.add_copy(SimDisk::new(0)));
            restart(world, 3).await;
            commit(world, 0, "later").await;
            sleep(ms(2000)).await;
            stop_all(world);
            // Long enough to recall the last leader, and too short for an election.
            world.start_all();
            sleep(ms(700)).await;
            put_back(world, &backups);
            (0..3).for_each(|index| cut_both_ways(world, index, second));
            world.start_all();
            sleep(ms(20_000)).await;
            ready(world, first).await;
            world.network.heal();
            sleep(ms(20_000)).await;
            world.forget_history();
            world.settle().await;
            assert!(!has(world, first, "later").await && !has(world, second, "later").await);
        });
    }
}

#[test]
fn an_old_disk_and_a_voter_that_slept_through_the_growth_are_no_restore() {
    on_each_seed(&[0, 1, 2], async |world| {
        let backup = world.disk(1).snapshot();
        world.kill(2, SimDisk::restart);
        (0..2).for_each(|_| world.start(world.add_copy(SimDisk::new(0)), false));
        world.settle().await;
        commit(world, 0, "kept").await;
        sleep(ms(1000)).await;
        stop_all(world);
        world.kill(1, |_| backup);
        (1..5).for_each(|index| world.start(index, false));
        sleep(ms(10_000)).await;
        world.start_all();
        world.settle().await;
        assert!(has(world, 1, "kept").await);
    });
}

#[test]
fn a_log_that_a_restore_left_in_a_folder_does_not_undo_it() {
    on_each_seed(&[0, 1, 2, 3, 4, 5], async |world| {
        let is_voter =
            |&index: &usize| world.newest().voters.contains(&world.get(index).unwrap().id());
        let (voters, others): (Vec<_>, Vec<_>) = (0..6).partition(is_voter);
        let backups = copy_all(world);
        world.kill(voters[0], SimDisk::restart);
        sleep(ms(20_000)).await;
        commit(world, others[0], "later").await;
        sleep(ms(3000)).await;
        stop_all(world);
        voters.iter().for_each(|&index| world.restore(index, &backups[index]));
        world.start_all();
        sleep(ms(20_000)).await;
        world.forget_history();
        world.settle().await;
        assert!(!has(world, others[0], "later").await);
    });
}

#[test]
fn a_voter_that_is_many_leaders_behind_catches_up() {
    on_each_seed(&[0, 1, 2], async |world| {
        let backup = world.disk(2).snapshot();
        restart(world, 20).await;
        world.kill(2, |_| backup);
        world.start(2, false);
        world.settle().await;
        sleep(ms(3000)).await;
        let [old, other] = [2, 0].map(|index| world.get(index).unwrap());
        assert_eq!(old.log_end().await, other.log_end().await);
    });
}

#[test]
fn a_copy_that_led_alone_keeps_what_it_confirmed_and_so_does_its_cluster() {
    for (is_joined, restarts) in [(false, 0), (false, 12), (true, 0), (true, 12)] {
        on_each_seed(&[0], async |world| {
            let backup = world.disk(0).snapshot();
            (0..2).for_each(|_| _ = world.add_copy(SimDisk::new(0)));
            restart(world, 1 + restarts).await;
            commit(world, 0, "real").await;
            world.restore(0, &backup);
            let newcomer = world.add_copy(SimDisk::new(0));
            world.join_at(newcomer, Some(0));
            for (one, other) in [(0, 1), (0, 2), (newcomer, 1), (newcomer, 2)] {
                cut_both_ways(world, one, other);
            }
            world.start(0, false);
            if is_joined {
                world.start(newcomer, false);
                ready(world, newcomer).await;
            }
            commit(world, 0, "alone").await;
            world.network.heal();
            refusal(world, 0).await;
            assert!(has(world, 1, "real").await && !has(world, 1, "alone").await);
            world.isolate(0);
            world.start(0, false);
            assert!(
                world.get(0).unwrap().last_known().await.trace_named("alone").is_some(),
                "{is_joined} {restarts}"
            );
            world.forget_history();
        });
    }
}

#[test]
fn a_server_that_ran_on_through_a_restore_ends_none_of_the_restored() {
    for (old, later, is_paused) in [(3, 1, true), (3, 1, false), (5, 0, true)] {
        on_each_seed(&[0, 1, 2, 3, 4][..old], async |world| {
            stop_all(world);
            let backups = copy_all(world);
            (0..later).for_each(|_| _ = world.add_copy(SimDisk::new(0)));
            restart(world, 1).await;
            commit(world, 0, "later").await;
            sleep(ms(2000)).await;
            let stale = world.size() - 1;
            if is_paused {
                world.isolate(stale);
            }
            put_back(world, &backups[..stale]);
            world.start_all();
            commit(world, 0, "new").await;
            world.network.heal();
            sleep(ms(20_000)).await;
            for index in 0..stale {
                assert_eq!(world.get(index).unwrap().ended().now_or_never(), None);
                assert!(has(world, index, "new").await && !has(world, index, "later").await);
            }
            if later == 0 {
                refusal(world, stale).await;
            }
            world.forget_history();
        });
    }
}

#[test]
fn a_restore_to_before_a_take_over_holds_against_a_later_voter() {
    for starts_late in [true, false] {
        on_each_seed(&[0, 1, 2], async |world| {
            stop_all(world);
            let backups = copy_all(world);
            world.start(0, true);
            ready(world, 0).await;
            world.add_copy(SimDisk::new(0));
            world.start_all();
            sleep(ms(20_000)).await;
            world.forget_history();
            world.settle().await;
            commit(world, 0, "later").await;
            sleep(ms(2000)).await;
            stop_all(world);
            put_back(world, &backups);
            (0..if starts_late { 3 } else { 4 }).for_each(|index| world.start(index, false));
            commit(world, 0, "new").await;
            world.start_all();
            sleep(ms(20_000)).await;
            world.forget_history();
            world.settle().await;
            assert!(has(world, 3, "new").await && !has(world, 3, "later").await);
        });
    }
}

#[test]
fn a_trial_that_was_cut_short_never_wins_although_the_cluster_commits_more() {
    for (real_starts, tried_starts) in STARTS {
        for machines in [&[0, 1, 2][..], &[0, 1, 2, 3, 4]] {
            on_each_seed(machines, async |world| {
                let last = world.size() - 1;
                let real = begin_trial(world, real_starts, tried_starts).await;
                let has_led = world.leader() == Some(last);
                end_all(world).await;
                put_back(world, &real[..last]);
                world.restore(last, &world.disk(last));
                world.start_all();
                let [cluster, tried] = [0, last].map(|index| world.get(index).unwrap());
                let (real_end, end) = (cluster.log_end().await, tried.log_end().await);
                // Only a follower whose log is behind may not know that it has confirmed anything.
                let must_refuse =
                    has_led || end > real_end || (real_starts, tried_starts) == (0, 1);
                if must_refuse || timeout(ms(30_000), tried.ended()).await.is_ok() {
                    assert_eq!(refusal(world, last).await, end);
                } else {
                    assert!(has(world, last, "real").await && !has(world, last, "tried").await);
                }
                ready(world, 0).await;
                assert!(has(world, 0, "real").await && !has(world, 0, "tried").await);
            });
        }
    }
}

#[test]
fn a_trial_does_not_beat_a_history_that_ended_as_it_confirmed_its_first_change() {
    for seed in 0..400 {
        on_virtual_clock(seed, async {
            let world = &World::new(seed, &[0, 1, 2]).await;
            end_all(world).await;
            let backups = copy_all(world);
            world.start_all();
            ready(world, 0).await;
            commit(world, 0, "real").await;
            end_all(world).await;
            let real = copy_all(world);
            put_back(world, &backups);
            restart(world, 3).await;
            end_all(world).await;
            put_back(world, &real[..2]);
            world.restore(2, &world.disk(2));
            world.start_all();
            sleep(ms(15_000)).await;
            if let Ok(catalogue) = world.get(0).unwrap().read().await {
                assert!(catalogue.trace_named("real").is_some(), "a confirmed trace is lost");
            }
        });
    }
}
