//! The control plane and the stores together, when many servers are away or only seem to be.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;
use ripplecast_common::RunState;
use ripplecast_control::*;
use ripplecast_store::disk::SimDisk;
use ripplecast_store::{GROUP_RANKS, Owner, Sealing, StoreError, Upload};
use ripplecast_trace::{Chunk, RankId};
use tokio::time::{Instant, sleep, timeout};

use crate::world::{World, address, create, ms, on_virtual_clock, seal};

const TRACE: Owner = Owner::Trace(1);

/// A cluster with an open trace that has one chunk in each of its groups.
struct Loaded {
    world: Arc<World>,
    groups: u32,
}

fn chunk(group: u32) -> Chunk {
    Chunk { rank: RankId(group * GROUP_RANKS), number: 0, bytes: format!("<{group}>").into() }
}

impl Loaded {
    async fn new(seed: u64, servers: usize, groups: u32) -> Self {
        let world = World::with_stores(seed, servers).await;
        world.get(0).unwrap().propose(create("t")).await.unwrap();
        let store = world.store(0).unwrap();
        let upload = Upload { chunks: (0..groups).map(chunk).collect(), ..Upload::default() };
        let admission = store.admit(1).await.unwrap();
        store.upload(TRACE, groups * GROUP_RANKS, upload, admission).await.unwrap();
        let loaded = Self { world, groups };
        loaded.repaired().await;
        loaded
    }

    /// Running servers without a vote.
    fn workers(&self) -> Vec<usize> {
        let voters = self.world.newest().voters.clone();
        let is_worker =
            |&index: &usize| self.world.get(index).is_some_and(|it| !voters.contains(&it.id()));
        (0..self.world.size()).filter(is_worker).collect()
    }

    fn leader(&self) -> usize {
        self.world.leader().unwrap()
    }

    fn records(&self) -> u64 {
        (0..self.world.size()).filter_map(|it| Some(self.world.store(it)?.usage().records)).sum()
    }

    async fn repaired(&self) {
        let repaired = async {
            while self.world.store(self.leader()).unwrap().health().await.under_replicated > 0 {
                sleep(ms(3000)).await;
            }
        };
        timeout(ms(120_000), repaired).await.expect("every copy is made again");
    }

    async fn read(&self, group: u32, number: u32) -> Result<Option<Bytes>, StoreError> {
        let store = self.world.store(self.leader()).unwrap();
        store.read_back(TRACE, chunk(group).rank, number, None).await
    }

    /// How many chunks the seal has.
    async fn cut(&self) -> Result<u64, StoreError> {
        let store = self.world.store(self.leader()).unwrap();
        match store.seal(TRACE, self.groups * GROUP_RANKS, true).await? {
            Sealing::Sealed(seal) => Ok(seal.chunks),
            Sealing::Waiting(reason) => panic!("{reason}"),
        }
    }

    /// Requires that some chunks cannot be reached, and that nothing calls them absent.
    async fn assert_unreachable_but_not_absent(&self) {
        assert_eq!(self.world.newest().members.len(), self.world.size(), "no server vanishes");
        let reads = futures::future::join_all((0..self.groups).map(|it| self.read(it, 0))).await;
        assert!(!reads.contains(&Ok(None)), "an acknowledged chunk is called absent");
        assert!(reads.iter().any(Result::is_err), "the fault hid nothing");
        assert!(self.cut().await.unwrap_err().is_transient());
    }
}

#[test]
fn servers_that_return_late_on_each_others_addresses_lose_nothing() {
    for seed in 0..4 {
        on_virtual_clock(seed, async {
            let cluster = Loaded::new(seed, 8, 256).await;
            let (world, by) = (&cluster.world, 1 + seed as usize);
            let late: Vec<_> = cluster.workers().iter().map(|it| (it + 8 - by) % 8).collect();
            (0..8).for_each(|index| world.kill(index, SimDisk::power_loss));
            world.rotate_addresses(by);
            (0..8).filter(|it| !late.contains(it)).for_each(|index| world.start(index));
            sleep(ms(15_000)).await;
            cluster.assert_unreachable_but_not_absent().await;

            world.start_all();
            world.settle().await;
            assert_eq!(cluster.cut().await, Ok(256));
        });
    }
}

#[test]
fn servers_that_are_off_stay_needed_until_they_return_or_an_operator_gives_them_up() {
    on_virtual_clock(1, async {
        let cluster = Loaded::new(1, 8, 256).await;
        let (world, off) = (&cluster.world, cluster.workers());
        let ids: Vec<_> = off.iter().map(|&index| world.get(index).unwrap().id()).collect();
        off.iter().for_each(|&index| world.kill(index, SimDisk::restart));
        sleep(ms(13 * 60_000)).await;
        cluster.assert_unreachable_but_not_absent().await;
        let health = world.store(cluster.leader()).unwrap().health().await;
        let reachable = health.reachable_chunks.unwrap()[&TRACE];
        assert!(reachable < 256);

        let leader = world.get(cluster.leader()).unwrap();
        for server in ids {
            leader.propose(Command::DeclareLost { by: Caller::admin(), server }).await.unwrap();
        }
        sleep(ms(1000)).await;
        assert_eq!(cluster.cut().await, Ok(reachable));
        world.start_all();
        world.settle().await;
        assert_eq!(cluster.cut().await, Ok(256));
    });
}

#[test]
fn machines_that_are_lost_one_at_a_time_need_no_operator() {
    on_virtual_clock(2, async {
        let cluster = Loaded::new(2, 8, 64).await;
        let (world, workers) = (&cluster.world, cluster.workers());
        // One comes back empty while all the others restart, and two never come back.
        (0..8).for_each(|index| world.kill(index, SimDisk::power_loss));
        world.wipe(workers[0]);
        world.start_all();
        sleep(ms(30_000)).await;
        for &index in &workers[1..] {
            world.kill(index, SimDisk::restart);
            sleep(ms(30_000)).await;
        }
        assert_eq!((world.newest().members.len(), world.newest().needed().count()), (8, 0));
        assert_eq!(cluster.read(5, 1).await, Ok(None));
        assert_eq!(cluster.cut().await, Ok(64));
        sleep(ms(11 * 60_000)).await;
        assert_eq!(world.newest().members.len(), 6);
    });
}

#[test]
fn a_drain_beside_a_lost_machine_ends_without_an_operator() {
    on_virtual_clock(2, async {
        let cluster = Loaded::new(2, 4, 64).await;
        let world = &cluster.world;
        world.kill(3, SimDisk::restart);
        sleep(ms(30_000)).await;
        let (by, server) = (Caller::admin(), world.get(2).unwrap().id());
        world.get(0).unwrap().propose(Command::Drain { by, server, draining: true }).await.unwrap();
        sleep(ms(12 * 60_000)).await;
        assert_eq!(world.newest().members.values().filter(|it| !it.alive).count(), 0);
        assert_eq!(
            [0, 1, 2].map(|it| world.store(it).map_or(0, |it| it.usage().records)),
            [64, 64, 0]
        );
    });
}

#[test]
fn three_hundred_servers_outlast_their_leader_and_a_cut_through_the_middle() {
    on_virtual_clock(3, async {
        let cluster = Loaded::new(3, 300, 300).await;
        let (world, whole) = (&cluster.world, cluster.records());
        let destroyed = cluster.workers()[7];
        world.isolate(destroyed);
        world.kill(destroyed, SimDisk::restart);
        sleep(ms(20_000)).await;
        assert_eq!(cluster.records(), whole, "its copies are made again");

        // The next leader has to reach everyone afresh, and that takes seconds.
        let (fallen, witness) = (cluster.leader(), cluster.workers()[0]);
        let (witness, ever_down) =
            (world.get(witness).unwrap(), Arc::new(Mutex::new(BTreeSet::new())));
        let (watcher, seen) = (witness.clone(), ever_down.clone());
        let note = move |catalogue: &Arc<Catalogue>| {
            seen.lock().extend(catalogue.members.values().filter(|it| !it.alive).map(|it| it.id));
            None::<()>
        };
        tokio::spawn(async move { watcher.until(note).await });
        let job = witness.propose(create("job")).await.unwrap().trace();
        witness.propose(seal(job)).await.unwrap();
        world.network.set_opening_delay_ms(0..5000);
        world.kill(fallen, SimDisk::power_loss);
        let lost = Instant::now();
        let published =
            witness.until(|c| c.runs.values().find(|it| it.state == RunState::Published).map(drop));
        let published = timeout(ms(20_000), published).await.map(|()| lost.elapsed());
        // A leader that doubts itself takes up to 30 s to mark a server down.
        sleep(ms(60_000).saturating_sub(lost.elapsed())).await;
        let (down, copies) = (ever_down.lock().len(), cluster.records());
        println!("{down} marked down, {copies} copies for {whole}, published after {published:?}");
        assert!(down == 2 && copies == whole && published.is_ok());
        world.start(fallen);
        world.settle().await;
        let returned = Instant::now();
        while cluster.records() != whole {
            assert!(returned.elapsed() < ms(30_000), "its copies are handed back");
            sleep(ms(500)).await;
        }
        cluster.repaired().await;
        assert_eq!(cluster.records(), whole);

        // These are marked down in the end, but nothing is copied for so many so soon.
        let far = &cluster.workers()[150..];
        for (near, far) in (0..300)
            .filter(|it| !far.contains(it))
            .flat_map(|near| far.iter().map(move |far| (near, *far)))
        {
            world.network.cut(&address(near), &address(far));
            world.network.cut(&address(far), &address(near));
        }
        sleep(ms(60_000)).await;
        assert_eq!(world.newest().needed().count(), far.len());
        assert_eq!(cluster.records(), whole);
        world.network.heal();
        let healed = Instant::now();
        world.settle().await;
        cluster.repaired().await;
        println!("whole {:?} after the cut", healed.elapsed());
        assert!(healed.elapsed() < ms(30_000) && cluster.records() == whole);
    });
}

/// `RIPPLECAST_SERVERS=1000` tries it at full size.
#[test]
fn a_large_cluster_grows_without_moving_data_and_outlasts_its_leader() {
    let size = std::env::var("RIPPLECAST_SERVERS").map_or(240, |text| text.parse().unwrap());
    on_virtual_clock(4, async {
        let cluster = Loaded::new(4, size * 3 / 10, 512).await;
        let (world, witness) = (&cluster.world, cluster.workers()[0]);
        let records = |index| world.store(index).unwrap().usage().records;
        let (before, control) =
            (Vec::from_iter((0..world.size()).map(records)), world.get(witness).unwrap());
        let term = control.leader().unwrap().1;
        world.grow(size);
        while !world.is_settled().await {
            let asked = Instant::now();
            world.store(witness).unwrap().health().await;
            assert!(asked.elapsed() < ms(2000));
            sleep(ms(200)).await;
        }
        sleep(ms(12 * size as u64 + 2000)).await;
        assert_eq!(world.store(witness).unwrap().health().await.under_replicated, 0);
        assert_eq!(control.leader().unwrap().1, term);
        assert!((0..size).all(|index| records(index) == before.get(index).copied().unwrap_or(0)));
        assert_eq!(cluster.cut().await, Ok(512));

        let sent = |index| world.net(index).traffic().sent_frames.load(Relaxed);
        let leader = cluster.leader();
        let all_hear = async |name: &str| {
            let (asked, before) = (Instant::now(), Vec::from_iter((0..size).map(sent)));
            control.propose(create(name)).await.unwrap();
            let committed = asked.elapsed();
            for other in (0..size).filter(|&it| it != leader).filter_map(|it| world.get(it)) {
                other.until(|catalogue| catalogue.trace_named(name).map(drop)).await;
            }
            let most = (0..size).map(|index| sent(index) - before[index]).max().unwrap();
            println!("committed in {committed:?}, heard in {:?}, {most} messages", asked.elapsed());
            (committed, asked.elapsed(), most)
        };
        let (_, heard, most_messages) = all_hear("first").await;
        assert!(heard < ms(60) && most_messages < 100);
        world.isolate(leader);
        let (committed, heard, _) = all_hear("second").await;
        assert!(committed < ms(1600) && heard < ms(1700));
    });
}

#[test]
fn a_wiped_server_whose_disk_fills_before_it_has_joined_joins_once_there_is_room() {
    on_virtual_clock(6, async {
        let world = World::new(6, &[0, 1, 2]).await;
        world.kill(1, |_| ripplecast_store::disk::SimDisk::new(6));
        world.isolate(1);
        world.start(1);
        sleep(ms(500)).await;
        world.disk(1).set_capacity(0);
        world.network.heal();
        sleep(ms(5000)).await;
        world.check();
        assert!(!world.get(1).unwrap().is_ready());
        world.disk(1).set_capacity(u64::MAX);
        world.settle().await;
        assert!(world.get(1).unwrap().is_ready());
    });
}

#[test]
fn a_recovery_needs_a_server_again_that_its_catalogue_had_released() {
    on_virtual_clock(0, async {
        let world = &Loaded::new(0, 5, 16).await.world;
        let (survivor, away) = (world.get(0).unwrap(), world.get(1).unwrap().id());
        world.kill(1, SimDisk::restart);
        survivor.until(|it| it.members[&away].covered.then_some(())).await;
        let later = Owner::Trace(survivor.propose(create("later")).await.unwrap().trace().0);
        (2..5).for_each(|index| world.kill(index, SimDisk::restart));
        world.recover([0]).await.unwrap();
        let members = survivor.read().await.unwrap().membership().members;
        let away = members.iter().find(|it| it.id == away).unwrap();
        assert!(away.standing == ripplecast_store::Standing::Down && away.changed.concerns(later));
    });
}

#[test]
fn a_dead_server_is_covered_while_uploads_go_on() {
    const GROUPS: u32 = 16;
    on_virtual_clock(0, async {
        let cluster = Loaded::new(0, 6, GROUPS).await;
        let (world, dead) = (&cluster.world, cluster.workers()[0]);
        let (id, leader) = (world.get(dead).unwrap().id(), world.get(cluster.leader()).unwrap());
        let store = &world.store(cluster.leader()).unwrap();
        world.network.set_max_delay_ms(30);
        let send = async |group| {
            for number in 1.. {
                let upload =
                    Upload { chunks: vec![Chunk { number, ..chunk(group) }], ..Upload::default() };
                let admission = store.admit(1).await.unwrap();
                store.upload(TRACE, GROUPS * GROUP_RANKS, upload, admission).await.ok();
            }
        };
        world.kill(dead, SimDisk::restart);
        let covered = leader.until(|it| it.members[&id].covered.then_some(()));
        tokio::select! {
            biased;
            covered = timeout(ms(25_000), covered) => covered.expect("it is covered"),
            _ = futures::future::join_all((0..GROUPS).map(send)) => unreachable!(),
        }
    });
}
