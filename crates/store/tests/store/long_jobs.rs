//! Jobs whose groups have too many chunks to be listed at once.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ripplecast_store::backup::{Expected, Groups, Item};
use ripplecast_store::disk::SimDisk;
use ripplecast_store::{Owner, Reserved, Seal, Sealing, Standing, Upload};
use ripplecast_trace::{ChunkHash, RankDeclaration, RankHasher, RankId};
use tokio::time::Instant;

use crate::allocations::with_peak_bytes;
use crate::cases::upload_at;
use crate::history::chunk;
use crate::world::{World, pause_ms, simulate};

const JOB: Owner = Owner::Trace(1);

async fn save(world: &World, ranks: u32, numbers: Range<u32>) {
    for numbers in Vec::from_iter(numbers).chunks(256) {
        let of_all = |&number| (0..ranks).map(move |rank| chunk(JOB, rank, number, 0));
        let chunks = numbers.iter().flat_map(of_all).collect();
        world.upload(JOB, ranks, Upload { chunks, ..Upload::default() }).await.unwrap();
    }
    pause_ms(2000).await;
}

async fn declare(world: &World, ranks: u32, chunks: u32) {
    let declaration = |rank| {
        let mut hasher = RankHasher::default();
        (0..chunks).for_each(|it| hasher.push(ChunkHash::of(&chunk(JOB, rank, it, 0).bytes)));
        RankDeclaration { rank: RankId(rank), chunks, events: 1, hash: hasher.hash() }
    };
    let declarations = (0..ranks).map(declaration).collect();
    world.upload(JOB, ranks, Upload { declarations, ..Upload::default() }).await.unwrap();
}

async fn seal(world: &World, ranks: u32, cut: bool) -> Seal {
    match world.store(1).seal(JOB, ranks, cut).await.unwrap() {
        Sealing::Sealed(seal) => seal,
        Sealing::Waiting(reason) => panic!("{reason}"),
    }
}

async fn check_ends(world: &World, server: u64, seal: &Seal, chunks: u32) {
    assert_eq!(seal.chunks, u64::from(seal.ranks * chunks));
    let sealed = world.store(server).open_trace(seal).await.unwrap();
    for (rank, number) in (0..seal.ranks).flat_map(|rank| [(rank, 0), (rank, chunks - 1)]) {
        let read = sealed.read(RankId(rank), number..number + 1).await.unwrap();
        assert_eq!(read, [chunk(JOB, rank, number, 0)]);
    }
}

/// The sizes of all servers' reservations.
#[derive(Default)]
struct Ledger(Arc<Mutex<Vec<u64>>>);

impl Ledger {
    fn of(world: &World) -> Self {
        let ledger = Self::default();
        for store in world.stores() {
            let sizes = ledger.0.clone();
            store.reserve_with(move |bytes| {
                sizes.lock().push(bytes);
                Box::pin(async { Box::new(()) as Reserved })
            });
        }
        ledger
    }

    async fn check<T>(&self, what: &str, most_mib: u64, work: impl Future<Output = T>) -> T {
        let (outcome, peak_bytes) = with_peak_bytes(work).await;
        assert!(peak_bytes <= most_mib << 20, "{what} took {peak_bytes} bytes");
        let reserved = std::mem::take(&mut *self.0.lock()).into_iter().max().unwrap_or(0);
        assert!(peak_bytes <= reserved, "{what} took {peak_bytes} bytes, and reserved {reserved}");
        outcome
    }
}

#[test]
fn work_on_a_long_job_stays_within_the_memory_that_it_has_waited_for() {
    simulate(async {
        let (world, ranks, chunks) = (World::start_spilling(1, &[1, 2, 3]).await, 16, 8192);
        // Packs are then small, and so is what a scrub or a load of one takes meanwhile.
        let capacity_bytes = 24 << 20;
        (1..=3).for_each(|id| world.disk(id).set_capacity(capacity_bytes));
        save(&world, ranks, 0..chunks).await;
        let (ledger, store) = (Ledger::of(&world), world.store(2));

        let snapshot = store.seal_prefix((JOB, ranks), Owner::Trace(2), None);
        let snapshot = ledger.check("a snapshot", 8, snapshot).await.unwrap();
        check_ends(&world, 3, &snapshot, chunks).await;

        let count = |items: Vec<Item>| items.iter().filter(|it| it.is_chunk()).count() as u32;
        let open = Expected { is_open: true, ..Expected::default() };
        let list = async { store.list_page(JOB, (0, Groups::From(0)), &open).await.unwrap().items };
        let listed = ledger.check("a backup", 16, async { count(list.await) }).await;
        let list = async { store.saved_of_page(JOB, (0, Groups::From(0))).await.unwrap().items };
        let saved = ledger.check("a restore", 16, async { count(list.await) }).await;
        assert_eq!([listed, saved], [ranks * chunks; 2]);

        world.disk(3).set_capacity(0);
        save(&world, ranks, chunks..chunks + 1).await;
        world.disk(3).set_capacity(capacity_bytes);
        let ((), peak_bytes) = with_peak_bytes(world.repaired()).await;
        assert!(peak_bytes < 8 << 20, "repair took {peak_bytes} bytes");

        let sealed = ledger.check("a seal", 16, seal(&world, ranks, true)).await;
        check_ends(&world, 3, &sealed, chunks + 1).await;
    });
}

#[test]
fn a_long_job_is_whole_after_its_holders_have_changed() {
    simulate(async {
        let (world, ranks, chunks) = (World::start_spilling(2, &[1, 2, 3]).await, 19, 2500);
        save(&world, ranks, 0..100).await;
        let early = world.store(1).seal_prefix((JOB, ranks), Owner::Trace(2), None).await.unwrap();
        save(&world, ranks, 100..chunks).await;
        world.forget_roll(2);
        world.crash(2, |_| SimDisk::new(0));
        world.boot(2);
        world.repaired().await;
        let new = world.join(4);
        world.set_standing(3, Standing::Draining);
        while !world.store(3).is_drained() {
            pause_ms(500).await;
        }
        world.remove(3);
        world.repaired().await;

        let store = world.store(new);
        let early = store.open_trace(&early).await.unwrap();
        let late = store.seal_prefix((JOB, ranks), Owner::Trace(3), Some(&early)).await.unwrap();
        check_ends(&world, new, &late, chunks).await;
        declare(&world, ranks, chunks).await;
        let sealed = seal(&world, ranks, false).await;
        assert_eq!(sealed.missing_ranks, 0);
        check_ends(&world, new, &sealed, chunks).await;

        let sealed = vec![store.open_trace(&sealed).await.unwrap()];
        let expected = Expected { sealed, ..Expected::default() };
        let list = |groups| store.list_page(JOB, (0, groups), &expected);
        let (mut parts, mut next) = (Vec::new(), Some(0));
        while let Some(first) = next {
            let part = list(Groups::From(first)).await.unwrap();
            parts.push(part.items);
            next = part.next;
        }
        assert!(parts.len() > 1);
        assert_eq!(parts.concat(), list(Groups::All).await.unwrap().items);
        // Each rank's chunks and its declaration, two manifests and the root.
        assert_eq!(parts.concat().len() as u32, ranks * (chunks + 1) + 3);
    });
}

#[test]
fn a_snapshot_goes_around_a_holder_whose_spilled_index_is_slow() {
    for slow in 1..=3 {
        simulate(async {
            let (world, ranks, chunks) = (World::start_spilling(3, &[1, 2, 3]).await, 16, 1500);
            save(&world, ranks, 0..chunks).await;
            world.repaired().await;
            world.disk(slow).set_slowness(Duration::from_secs(20));
            let (store, begun) = (world.store(slow % 3 + 1), Instant::now());
            let snapshot = store.seal_prefix((JOB, ranks), Owner::Trace(2), None).await.unwrap();
            assert_eq!(snapshot.chunks, u64::from(ranks * chunks));
            // It would take no time if the index were read on the thread that serves all calls.
            assert!((1..5).contains(&begun.elapsed().as_secs()), "{:?}", begun.elapsed());
        });
    }
}

#[test]
fn votes_choose_between_variants_of_a_group_that_is_listed_in_pieces() {
    simulate(async {
        let (world, ranks, chunks) = (World::start_spilling(4, &[1, 2, 3]).await, 16, 1500);
        pause_ms(5000).await;
        (1..=2).for_each(|id| world.disk(id).set_capacity(0));
        upload_at(&world.store(3), 1).await.unwrap_err();
        pause_ms(100).await;
        assert_eq!(world.survivors().machines_with(&chunk(JOB, 1, 0, 1).bytes), 1);
        world.crash(3, SimDisk::clone);
        world.set_standing(3, Standing::Down);
        (1..=2).for_each(|id| world.disk(id).set_capacity(1 << 30));
        pause_ms(10).await;
        save(&world, ranks, 0..chunks).await;
        world.boot(3);
        pause_ms(10).await;
        world.repaired().await;

        let store = world.store(3);
        let snapshot = store.seal_prefix((JOB, ranks), Owner::Trace(2), None).await.unwrap();
        check_ends(&world, 3, &snapshot, chunks).await;
        let open = Expected { is_open: true, ..Expected::default() };
        let items = store.list_page(JOB, (0, Groups::All), &open).await.unwrap().items;
        assert_eq!(items.len() as u32, ranks * chunks);
        check_ends(&world, 3, &seal(&world, ranks, true).await, chunks).await;
    });
}
