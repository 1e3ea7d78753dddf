//! What the voters get from a server does not grow with the calls that wait there.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use ripplecast_control::{Caller, Command};
use ripplecast_trace::TraceHeader;
use tokio::time::{sleep, timeout};

use super::on_each_seed;
use crate::world::{address, create, ms};

#[test]
fn voters_that_stand_still_get_no_more_from_many_waiting_calls_than_from_a_few() {
    on_each_seed(&[0, 1, 2, 3, 4, 5], async |world| {
        let voters = world.newest().voters.clone();
        let index = (0..6).find(|&it| !voters.contains(&world.get(it).unwrap().id())).unwrap();
        let server = &world.get(index).unwrap();
        let call_again_and_again = async |number: u64| {
            sleep(ms(number % 500)).await;
            loop {
                let work = async {
                    match number % 3 {
                        0 => server.read().await.map(drop),
                        1 => server.propose(create("t")).await.map(drop),
                        _ => std::future::pending().await,
                    }
                };
                tokio::select! { biased; _ = work => {}, _ = server.unheard() => {} }
                sleep(ms(100)).await;
            }
        };
        let mut sent_bytes = Vec::new();
        for calls in [60, 3000] {
            (0..6).for_each(|other| world.network.cut(&address(other), &address(index)));
            let before = world.sent_bytes(index);
            timeout(ms(3500), join_all((0..calls).map(call_again_and_again))).await.ok();
            sent_bytes.push(world.sent_bytes(index) - before);
            world.network.heal();
            world.settle().await;
            sleep(ms(3000)).await;
        }
        assert!(sent_bytes[1] < 2 * sent_bytes[0], "{sent_bytes:?}");
    });
}

#[test]
fn the_leader_does_not_send_a_backlog_with_each_of_its_changes() {
    on_each_seed(&[0, 1, 2, 3, 4, 5], async |world| {
        const CHANGE_BYTES: u64 = 2000;
        let leader = world.leader().unwrap();
        let propose = async |number: usize| {
            let (server, source) =
                (world.get(number % 6).unwrap(), "x".repeat(CHANGE_BYTES as usize));
            let header = TraceHeader { ranks: 1, source, ..TraceHeader::default() };
            let command =
                Command::CreateTrace { by: Caller::admin(), name: format!("t{number}"), header };
            let trace = server.propose(command).await.unwrap().trace();
            assert!(server.catalogue().traces.contains_key(&trace));
        };
        world.disk_delay_ms.store(50, Relaxed);
        let before = world.sent_bytes(leader);
        join_all((0..96).map(propose)).await;
        let copies = (world.sent_bytes(leader) - before) / (96 * CHANGE_BYTES);
        // For each other server: its log, its news, a read and two replies.
        assert!(copies <= 5 * 5, "{copies}");
    });
}

#[test]
fn a_server_that_sees_changes_commit_does_not_say_that_most_voters_are_gone() {
    on_each_seed(&[0, 1, 2, 3, 4, 5], async |world| {
        let (voters, leader) = (world.newest().voters.clone(), world.leader().unwrap());
        let index = (0..6).find(|&it| !voters.contains(&world.get(it).unwrap().id())).unwrap();
        let [server, leading] = [index, leader].map(|it| world.get(it).unwrap());
        world.network.cut(&address(leader), &address(index));
        let commit = async {
            for number in 0.. {
                leading.propose(create(&format!("t{number}"))).await.ok();
                sleep(ms(200)).await;
            }
        };
        tokio::select! {
            biased;
            read = server.read() => if let Err(error) = read {
                assert!(error.is_transient() && !error.to_string().contains("recover"), "{error}");
            },
            () = commit => {}
        }
        world.network.heal();
    });
}

#[test]
fn a_server_that_hears_only_its_leader_ends_its_calls_if_that_is_cut_off_too() {
    on_each_seed(&[0, 1, 2, 3, 4], async |world| {
        for is_leader_cut_off in [false, true] {
            let leader = world.leader().unwrap();
            let index = (leader + 1) % 5;
            for other in (0..5).filter(|it| ![leader, index].contains(it)) {
                super::cut_both_ways(world, index, other);
                if is_leader_cut_off {
                    super::cut_both_ways(world, leader, other);
                }
            }
            let patience = ms(if is_leader_cut_off { 2000 } else { 6000 });
            let ended = timeout(patience, world.get(index).unwrap().unheard()).await;
            assert_eq!(ended.is_ok(), is_leader_cut_off);
            world.network.heal();
            world.settle().await;
        }
    });
}
