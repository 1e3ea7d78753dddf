//! A catalogue whose snapshots are sent in pieces, written ahead of the log, and taken rarely.

use ripplecast_control::*;
use ripplecast_net::memory::Dice;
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
