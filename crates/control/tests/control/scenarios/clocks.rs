//! One machine's wrong clock expires nothing.

use std::sync::Arc;

use ripplecast_common::RunId;
use ripplecast_control::*;
use ripplecast_store::disk::SimDisk;
use tokio::time::sleep;

use super::{kill_all, on_each_seed};
use crate::world::{World, create, ms, seal};

const DAY_MS: u64 = 86_400_000;
const YEAR_MS: i64 = 365 * DAY_MS as i64;

/// Makes a what-if and a token that each last for a day.
async fn keep_for_a_day(world: &Arc<World>) -> RunId {
    let (server, by) = (world.get(0).unwrap(), Caller::admin);
    let rules = vec![RetentionRule::WhatIfs(Some(ms(DAY_MS)))];
    server.propose(Command::SetRetention { by: by(), rules }).await.unwrap();
    let expires_at = Some(server.time().latest.after(ms(DAY_MS)));
    let grant = Grant { expires_at, ..by().into() };
    server.propose(Command::IssueToken { by: by(), hash: [1; 32], grant }).await.unwrap();
    let trace = server.propose(create("t")).await.unwrap().trace();
    server.propose(seal(trace)).await.unwrap();
    world.settle().await;
    let submission = Submission { fresh: true, ..Submission::default() };
    let run = server.propose(Command::Submit { by: by(), trace, submission }).await.unwrap().run();
    world.settle().await;
    run
}

/// Whether the what-if outlasts an expiry, and whether the token still commits.
async fn are_kept(world: &World, run: RunId) -> [bool; 2] {
    let server = world.get(0).unwrap();
    server.propose(Command::ExpireWhatIfs { runs: vec![run] }).await.unwrap();
    let with_token = Command::WithToken { hash: [1; 32], command: Box::new(create("u")) };
    [server.catalogue().run(run).is_ok(), server.propose(with_token).await.is_ok()]
}

#[test]
fn one_wrong_clock_expires_nothing_and_the_true_time_does() {
    for machines in [&[0, 1][..], &[0, 1, 2], &[0, 1, 2, 3, 4, 5, 6]] {
        on_each_seed(machines, async |world| {
            let run = keep_for_a_day(world).await;
            for (odd, error_ms) in (0..world.size()).flat_map(|it| [(it, YEAR_MS), (it, -YEAR_MS)])
            {
                world.clock_errors_ms.lock().insert(odd, error_ms);
                sleep(ms(3000)).await;
                assert_eq!(are_kept(world, run).await, [true; 2]);
                let now = world.clock(usize::MAX).0();
                for time in (0..world.size()).map(|index| world.get(index).unwrap().time()) {
                    assert!(
                        time.earliest <= now.after(ms(100)) && now <= time.latest.after(ms(100))
                    );
                }
                world.clock_errors_ms.lock().clear();
                sleep(ms(3000)).await;
            }
            world.clock_errors_ms.lock().extend((0..world.size()).map(|index| (index, YEAR_MS)));
            sleep(ms(3000)).await;
            assert_eq!(are_kept(world, run).await, [false; 2]);
        });
    }
}

#[test]
fn a_leader_dates_nothing_by_its_own_clock_even_right_after_a_start() {
    for odd in 0..3 {
        on_each_seed(&[0, 1, 2], async |world| {
            let begun = world.clock(0).0().unix_ms();
            kill_all(world);
            world.clock_errors_ms.lock().insert(odd, -YEAR_MS);
            world.start_all();
            world.settle().await;
            assert!(world.newest().members.values().all(|it| it.since_unix_ms >= begun));
        });
    }
}

#[test]
fn a_server_that_is_alone_follows_its_clock_once_that_is_set() {
    on_each_seed(&[0], async |world| {
        world.kill(0, SimDisk::restart);
        world.alone.store(true, std::sync::atomic::Ordering::Relaxed);
        world.clock_errors_ms.lock().insert(0, -YEAR_MS);
        world.start(0);
        world.settle().await;
        world.clock_errors_ms.lock().clear();
        let run = keep_for_a_day(world).await;
        world.kill(0, SimDisk::restart);
        world.start(0);
        world.settle().await;
        assert_eq!(are_kept(world, run).await, [true; 2]);
    });
}

#[test]
fn a_tokens_end_is_true_or_refused() {
    for machines in [&[0, 1][..], &[0, 1, 2]] {
        on_each_seed(machines, async |world| {
            world.clock_errors_ms.lock().insert(1, YEAR_MS);
            sleep(ms(3000)).await;
            let end = world.get(0).unwrap().time().end_of(ms(DAY_MS));
            assert_eq!(end.ok(), (world.size() > 2).then(|| world.clock(0).0().after(ms(DAY_MS))));
        });
    }
}

#[test]
fn an_expired_token_stays_so_when_a_clock_that_is_behind_becomes_one_of_two() {
    on_each_seed(&[0, 1, 2], async |world| {
        keep_for_a_day(world).await;
        world.clock_errors_ms.lock().extend([(0, YEAR_MS), (1, YEAR_MS)]);
        sleep(ms(3000)).await;
        let server = world.get(0).unwrap();
        assert!(server.catalogue().tokens_are_due(server.time().earliest));
        server.propose(Command::ExpireTokens).await.unwrap();
        let then = server.time().earliest;
        world.kill(1, SimDisk::restart);
        sleep(ms(30_000)).await;
        let now = server.time().earliest;
        assert!(now < then && server.catalogue().caller([1; 32], now).is_err());
    });
}
