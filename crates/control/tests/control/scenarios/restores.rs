//! The operator's ways back: a restore of every folder, and a take-over.

use std::sync::atomic::Ordering::Relaxed;

use ripplecast_store::disk::{Disk, SimDisk};
use tokio::time::{sleep, timeout};

use super::histories::{commit, ready};
use super::{has, on_each_seed};
use crate::world::{create, ms, seal};

#[test]
fn voters_that_came_after_a_backup_join_the_restored_cluster_without_their_logs() {
    for (is_in_place, all_restart) in [(false, false), (false, true), (true, false), (true, true)] {
        on_each_seed(&[0, 1, 2], async |world| {
            let stop = |count| (0..count).for_each(|index| world.kill(index, SimDisk::restart));
            commit(world, 0, "kept").await;
            stop(3);
            let backups = [0, 1, 2].map(|index| world.disk(index).snapshot());
            for _ in 0..2 {
                world.add_copy(SimDisk::new(0));
            }
            for round in 0..3 {
                world.start_all();
                world.settle().await;
                for number in 0..20 {
                    commit(world, 0, &format!("later-{round}-{number}")).await;
                }
                stop(5);
            }
            for (index, backup) in backups.iter().enumerate() {
                match is_in_place {
                    true => world.kill(index, |_| backup.snapshot()),
                    false => world.restore(index, backup),
                }
                world.start(index, false);
            }
            commit(world, 0, "new").await;
            if all_restart {
                stop(3);
            }
            world.start_all();
            sleep(ms(20_000)).await;
            world.forget_history();
            world.settle().await;
            for index in 0..5 {
                assert!(has(world, index, "kept").await && has(world, index, "new").await);
                assert!(!has(world, index, "later-0-0").await);
            }
        });
    }
}

#[test]
fn a_take_over_frees_a_majority_that_waits_for_a_lost_voter() {
    for both_restart in [true, false] {
        on_each_seed(&[0, 1, 2], async |world| {
            world.kill(2, SimDisk::restart);
            commit(world, 0, "kept").await;
            sleep(ms(5000)).await;
            let heir = world.leader().unwrap();
            world.kill(heir, SimDisk::restart);
            if both_restart {
                world.kill(1 - heir, SimDisk::restart);
                world.start(1 - heir, false);
            }
            world.start(heir, true);
            ready(world, heir).await;
            sleep(ms(20_000)).await;
            assert!(has(world, 0, "kept").await && has(world, 1, "kept").await);
            world.forget_history();
        });
    }
}

#[test]
fn an_old_copy_is_kept_out_while_its_cluster_starts() {
    for restarts in [0, 10] {
        on_each_seed(&[0, 1, 2], async |world| {
            let stop = || (0..3).for_each(|index| world.kill(index, SimDisk::restart));
            let restart = async || {
                stop();
                (0..3).for_each(|index| world.start(index, false));
                world.settle().await;
            };
            for _ in 0..restarts {
                restart().await;
            }
            let copy = world.add_copy(world.disk(2).snapshot());
            restart().await;
            sleep(ms(1000)).await;
            stop();
            [0, 1, copy].into_iter().for_each(|index| world.start(index, false));
            sleep(ms(15_000)).await;
            assert!(!world.get(copy).unwrap().is_ready());
            world.start(2, false);
            ready(world, 2).await;
            timeout(ms(30_000), world.get(copy).unwrap().ended()).await.expect("the copy ends");
        });
    }
}

#[test]
fn a_folder_that_noted_no_stop_moves_in_an_upgrade_and_not_after_it() {
    on_each_seed(&[0, 1, 2], async |world| {
        for index in 0..3 {
            world.kill(index, SimDisk::restart);
            world.disk(index).remove("starts").unwrap();
        }
        let [moved, late] = [(); 2].map(|()| world.add_copy(world.disk(2).snapshot()));
        world.isolate(2);
        for index in [0, 1, moved] {
            world.join_at(index, Some(if index == 1 { moved } else { 1 }));
            world.start(index, false);
        }
        world.settle().await;
        world.isolate(moved);
        world.start(late, false);
        timeout(ms(30_000), world.get(late).unwrap().ended()).await.expect("the copy ends");
    });
}

#[test]
fn a_folder_from_a_backup_that_was_tried_does_not_outrank_the_cluster() {
    on_each_seed(&[0, 1, 2], async |world| {
        let stop = || (0..3).for_each(|index| world.kill(index, SimDisk::restart));
        let copy = || [0, 1, 2].map(|index| world.disk(index).snapshot());
        stop();
        let backups = copy();
        for round in 0..5 {
            world.start_all();
            world.settle().await;
            commit(world, 0, &format!("later-{round}")).await;
            stop();
        }
        let originals = copy();
        world.unix_ms.store(1_800_000_000_000, Relaxed);
        (0..3).for_each(|index| world.restore(index, &backups[index]));
        world.forget_history();
        world.start_all();
        world.settle().await;
        stop();
        (0..2).for_each(|index| world.restore(index, &originals[index]));
        world.forget_history();
        world.start_all();
        ready(world, 0).await;
        assert!(has(world, 0, "later-4").await && has(world, 1, "later-4").await);
        world.forget_history();
    });
}

#[test]
fn a_copy_that_noted_no_start_is_kept_out_once_its_server_has_noted_one() {
    on_each_seed(&[0, 1, 2], async |world| {
        let backup = world.disk(2).snapshot();
        backup.remove("starts").unwrap();
        let copy = world.add_copy(backup);
        world.kill(2, SimDisk::restart);
        world.start(copy, false);
        timeout(ms(30_000), world.get(copy).unwrap().ended()).await.expect("the copy ends");
        world.start(2, false);
        ready(world, 2).await;
    });
}

#[test]
fn servers_that_outlive_a_take_over_find_its_heir_at_a_new_address() {
    on_each_seed(&[0, 1, 2], async |world| {
        world.kill(2, SimDisk::restart);
        let heir = world.add_copy(SimDisk::new(0));
        world.swap_addresses(2, heir);
        (0..2).for_each(|index| world.join_at(index, Some(1 - index)));
        world.isolate(heir);
        world.start(heir, true);
        commit(world, heir, "kept").await;
        // The heir knows other starts of theirs, so it sends them nothing but probes.
        (0..2).for_each(|index| world.kill(index, SimDisk::restart));
        (0..2).for_each(|index| world.start(index, false));
        sleep(ms(20_000)).await;
        world.network.heal();
        sleep(ms(20_000)).await;
        assert!(has(world, 0, "kept").await && has(world, 1, "kept").await);
        world.forget_history();
    });
}

#[test]
fn a_restored_cluster_skips_the_runs_numbers_once_and_a_restarted_one_does_not() {
    for is_restored in [false, true] {
        on_each_seed(&[0, 1, 2], async |world| {
            sleep(ms(1000)).await;
            for index in 0..3 {
                world.kill(index, SimDisk::restart);
                if is_restored {
                    world.restore(index, &world.disk(index));
                }
            }
            world.start_all();
            ready(world, 0).await;
            let control = world.get(0).unwrap();
            let trace = control.propose(create("t")).await.unwrap().trace();
            control.propose(seal(trace)).await.unwrap();
            world.settle().await;
            let runs = Vec::from_iter(world.newest().runs.keys().map(|run| run.0));
            let expected = if is_restored { 1_000_001..9_000_002 } else { 1..2 };
            assert!(matches!(runs[..], [run] if expected.contains(&run)), "{runs:?}");
        });
    }
}

#[test]
fn each_restore_or_take_over_of_one_backup_gives_runs_other_numbers() {
    for (is_copied, started, take_over) in [(true, 3, false), (true, 3, true), (false, 1, true)] {
        on_each_seed(&[0, 1, 2], async |world| {
            sleep(ms(1000)).await;
            let backups = [0, 1, 2].map(|index| world.disk(index).snapshot());
            let mut seen = vec![1];
            for _ in 0..3 {
                for (index, backup) in backups.iter().enumerate() {
                    match is_copied {
                        true => world.restore(index, backup),
                        false => world.kill(index, |_| backup.snapshot()),
                    }
                }
                (0..started).for_each(|index| world.start(index, take_over));
                ready(world, 0).await;
                let control = world.get(0).unwrap();
                let trace = control.propose(create("t")).await.unwrap().trace();
                control.propose(seal(trace)).await.unwrap();
                let run = control.until(|it| it.runs.keys().next().copied());
                let run = timeout(ms(120_000), run).await.expect("the build makes a run").0;
                assert!(!seen.contains(&run), "{run} again, {is_copied} {take_over}");
                seen.push(run);
            }
            world.forget_history();
        });
    }
}

#[test]
fn an_upgrade_closes_a_folder_without_a_log_to_earlier_releases() {
    on_each_seed(&[0, 0], async |world| {
        sleep(ms(1000)).await;
        world.kill(1, SimDisk::restart);
        world.disk(1).remove("starts").unwrap();
        let file = world.disk(1).open("identity").unwrap();
        let mut record = file.read_at(0, file.size_bytes().unwrap() as usize / 2).unwrap();
        record[0] = 1;
        let checksum = crc32c::crc32c(&record[..16]);
        record[16..20].copy_from_slice(&checksum.to_le_bytes());
        file.truncate(0).unwrap();
        file.append(&[&record, &record]).and_then(|()| file.sync()).unwrap();
        world.start(1, false);
        ready(world, 1).await;
        sleep(ms(1000)).await;
        assert_eq!(world.disk(1).open("identity").unwrap().read_at(0, 1).unwrap()[0], 3);
    });
}
