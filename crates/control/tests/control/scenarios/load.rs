//! What the voters get from a server does not grow with the calls that wait there.

use futures::future::join_all;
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
