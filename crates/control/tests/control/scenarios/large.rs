//! A catalogue whose snapshots are sent in pieces, written ahead of the log, and taken rarely.

use ripplecast_control::*;
use ripplecast_net::memory::Dice;
use ripplecast_store::disk::SimDisk;
use ripplecast_trace::TraceHeader;

use super::{commit, has, kill_all};
use crate::world::{World, on_virtual_clock};

#[test]
fn a_large_catalogue_outlasts_an_old_disk_and_a_loss_of_power() {
    for seed in 0..4 {
        on_virtual_clock(seed, async {
            let (world, dice) = (World::new(seed, &[0, 1, 2]).await, Dice::new(seed));
            world.settle().await;
            let backup = world.disk(2).snapshot();
            for number in 0..8 {
                let source = String::from_iter((0..50_000).map(|_| format!("{:x}", dice.roll())));
                let (name, header) =
                    (format!("large-{number}"), TraceHeader { source, ..Default::default() });
                let create = Command::CreateTrace { by: Caller::admin(), name, header };
                world.get(0).unwrap().propose(create).await.unwrap();
                for other in 0..70 {
                    commit(&world, 0, &format!("t-{number}-{other}")).await;
                }
            }
            world.kill(2, |_| backup);
            world.start(2);
            world.settle().await;
            commit(&world, 2, "last").await;
            let traces = world.newest().traces.clone();
            kill_all(&world);
            world.start_all();
            world.settle().await;
            for index in 0..3 {
                assert!(has(&world, index, "last").await);
                assert!(world.get(index).unwrap().catalogue().traces == traces);
            }
            world.check();
        });
    }
}

#[test]
fn servers_that_start_together_pass_a_large_catalogue_on_among_themselves() {
    const SERVERS: usize = 21;
    const TRACES: u64 = 24;
    const SOURCE_BYTES: u64 = 800_000;
    on_virtual_clock(0, async {
        let world = World::new(0, &Vec::from_iter(0..SERVERS)).await;
        let voters = world.newest().voters.clone();
        let (voters, others): (Vec<_>, Vec<_>) =
            (0..SERVERS).partition(|&index| voters.contains(&world.get(index).unwrap().id()));
        others.iter().for_each(|&index| world.kill(index, SimDisk::restart));
        for number in 0..TRACES {
            let header =
                TraceHeader { source: "x".repeat(SOURCE_BYTES as usize), ..Default::default() };
            let create =
                Command::CreateTrace { by: Caller::admin(), name: format!("t{number}"), header };
            world.get(voters[0]).unwrap().propose(create).await.unwrap();
        }
        commit(&world, voters[0], "last").await;
        for &index in &voters {
            assert!(has(&world, index, "last").await);
        }
        let sent_bytes = || voters.iter().map(|&index| world.sent_bytes(index)).sum::<u64>();
        let before = sent_bytes();
        others.iter().for_each(|&index| world.start(index));
        world.settle().await;
        let copies = (sent_bytes() - before) / (TRACES * SOURCE_BYTES);
        assert!((1..=12).contains(&copies), "the voters sent {copies} copies to {others:?}");
        for index in others {
            assert!(world.get(index).unwrap().catalogue().traces == world.newest().traces);
        }
        world.check();
    });
}
