//! Reads in a cluster that has relays.

use std::cell::Cell;

use futures::future::join_all;
use ripplecast_control::{Caller, Command};
use ripplecast_trace::TraceHeader;
use tokio::time::{Instant, sleep, timeout};

use super::{commit, has};
use crate::world::{World, ms, on_virtual_clock};

const SERVERS: usize = 70;

#[test]
fn the_leader_sends_a_change_only_a_few_times_however_many_servers_read() {
    const CHANGE_BYTES: u64 = 20_000;
    const CHANGES: u64 = 40;
    on_virtual_clock(0, async {
        let world = World::new(0, &Vec::from_iter(0..SERVERS)).await;
        let (leader, committed) = (world.leader().unwrap(), Cell::new(0));
        let read = async |index| {
            let server = world.get(index).unwrap();
            loop {
                let before = committed.get();
                assert!(server.read().await.unwrap().version >= before);
            }
        };
        let write = async {
            for number in 0..CHANGES {
                let (server, source) =
                    (world.get(world.any()).unwrap(), "x".repeat(CHANGE_BYTES as _));
                let header = TraceHeader { ranks: 1, source, ..TraceHeader::default() };
                let name = format!("t{number}");
                let command = Command::CreateTrace { by: Caller::admin(), name, header };
                let trace = server.propose(command).await.unwrap().trace();
                assert!(server.catalogue().traces.contains_key(&trace));
                committed.set(server.catalogue().version);
            }
        };
        let before = world.sent_bytes(leader);
        tokio::select! { biased; () = write => {}, _ = join_all((0..SERVERS).map(read)) => {} }
        let copies = (world.sent_bytes(leader) - before) / (CHANGES * CHANGE_BYTES);
        // To four voters, and back to the proposer.
        assert!(copies <= 6, "{copies}");
        world.check();
    });
}

#[test]
fn a_read_is_fresh_and_prompt_whichever_other_server_is_cut_off() {
    on_virtual_clock(1, async {
        let world = World::new(1, &Vec::from_iter(0..SERVERS)).await;
        for cut in 0..SERVERS {
            let leader = world.leader().unwrap();
            if cut == leader {
                continue;
            }
            world.isolate(cut);
            let (name, begun) = (format!("t{cut}"), Instant::now());
            commit(&world, leader, &name).await;
            let reads = (0..SERVERS).filter(|&it| it != cut).map(|it| has(&world, it, &name));
            assert!(!join_all(reads).await.contains(&false));
            assert!(begun.elapsed() < ms(1000), "{:?} without server {cut}", begun.elapsed());
            assert!(timeout(ms(100), has(&world, cut, &name)).await.is_err());
            world.network.heal();
            world.settle().await;
            sleep(ms(2000)).await;
        }
        world.check();
    });
}
