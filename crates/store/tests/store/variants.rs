//! Different bytes under one key.

use std::sync::Arc;

use ripplecast_store::backup::{Expected, Groups};
use ripplecast_store::disk::{Disk, SimDisk};
use ripplecast_store::{Arrival, Owner, Sealing, SharedPast, Standing, Store, StoreError, Upload};
use ripplecast_trace::{ChunkHash, RankId, ServerId};

use crate::cases::{TRACE, isolate, upload_at};
use crate::history::{RANKS, chunk, single, whole};
use crate::world::{World, pause_ms, simulate};

async fn assert_only_first_is_taken(store: &Store) {
    for variant in [0, 1, 2, 0] {
        match upload_at(store, variant).await {
            Err(StoreError::Conflict { .. }) if variant > 0 => {}
            outcome => assert_eq!((variant, outcome), (0, Ok(()))),
        }
    }
}

/// Variant 0 is taken again, read and sealed, and others are refused.
async fn assert_first_stands(world: &World, id: u64) {
    let (store, first) = (world.store(id), chunk(TRACE, 1, 0, 0));
    assert!(matches!(upload_at(&store, 1).await, Err(StoreError::Conflict { .. })));
    assert_eq!(store.read_back(TRACE, RankId(1), 0, None).await, Ok(Some(first.bytes.clone())));
    // The store does not remember a cut, so the trace is still open after each.
    for _ in 0..2 {
        let Ok(Sealing::Sealed(seal)) = store.seal(TRACE, RANKS, true).await else { panic!() };
        let trace = store.open_trace(&seal).await.unwrap();
        assert_eq!(trace.read(RankId(1), 0..9).await, Ok(vec![first.clone()]));
        assert_only_first_is_taken(&store).await;
    }
}

#[test]
fn empty_holders_take_no_other_bytes_while_the_only_copy_is_away() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        upload_at(&world.store(1), 0).await.unwrap();
        pause_ms(1000).await;
        world.crash(1, SimDisk::clone);
        world.set_standing(1, Standing::Down);
        world.remove(2);
        world.remove(3);
        let newcomers = [world.join(4), world.join(5)];
        pause_ms(5000).await;
        assert!(upload_at(&world.store(newcomers[0]), 1).await.unwrap_err().is_transient());
        world.boot(1);
        world.repaired().await;
        assert_only_first_is_taken(&world.store(1)).await;
        assert_first_stands(&world, 1).await;
    });
}

#[test]
fn a_replaced_holder_takes_no_other_bytes_and_the_acknowledged_ones_are_sealed_whole() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        isolate(&world, 3, [1, 2]);
        upload_at(&world.store(1), 0).await.unwrap();
        world.remove(2);
        world.join(2);
        isolate(&world, 1, [3, 4]);
        pause_ms(500).await;
        assert!(upload_at(&world.store(3), 1).await.unwrap_err().is_transient());
        world.network.heal();
        world.repaired().await;
        assert!(matches!(upload_at(&world.store(3), 1).await, Err(StoreError::Conflict { .. })));
        pause_ms(1000).await;

        let (store, first) = (world.store(1), chunk(TRACE, 1, 0, 0));
        assert_only_first_is_taken(&store).await;
        let mut rest = whole(TRACE, 0..RANKS);
        rest.chunks.retain(|chunk| *chunk != first);
        world.upload(TRACE, RANKS, rest).await.unwrap();
        let Ok(Sealing::Sealed(seal)) = store.seal(TRACE, RANKS, false).await else { panic!() };
        let trace = store.open_trace(&seal).await.unwrap();
        assert_eq!(trace.read(RankId(1), 0..9).await, Ok(vec![first]));
    });
}

#[test]
fn an_old_disk_takes_no_other_bytes() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        let backup = world.disk(2).snapshot();
        isolate(&world, 3, [1, 2]);
        upload_at(&world.store(1), 0).await.unwrap();
        (1..=3).for_each(|id| world.network.reset(&id.to_string()));
        world.network.heal();
        isolate(&world, 1, [2, 3]);
        world.crash(2, |_| backup);
        world.boot(2);
        pause_ms(500).await;
        assert!(upload_at(&world.store(3), 1).await.unwrap_err().is_transient());
        world.network.heal();
        world.repaired().await;
        assert_first_stands(&world, 3).await;
    });
}

#[test]
fn refused_bytes_reach_no_disk() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3, 4, 5]).await;
        let store = world.store(1);
        upload_at(&store, 0).await.unwrap();
        world.set_standing(store.holders(TRACE, RankId(1))[0].0, Standing::Down);
        pause_ms(10).await;
        assert!(matches!(upload_at(&store, 1).await, Err(StoreError::Conflict { .. })));
        pause_ms(1000).await;
        assert_eq!(world.survivors().machines_with(&chunk(TRACE, 1, 0, 1).bytes), 0);
    });
}

#[test]
fn what_a_failed_upload_left_loses_to_bytes_that_were_acknowledged_later() {
    for lost in [1, 2] {
        simulate(async {
            let world = World::start(1, &[1, 2, 3]).await;
            pause_ms(5000).await;
            (1..=2).for_each(|id| world.disk(id).set_capacity(0));
            upload_at(&world.store(3), 1).await.unwrap_err();
            pause_ms(100).await;
            assert_eq!(world.survivors().machines_with(&chunk(TRACE, 1, 0, 1).bytes), 1);
            world.crash(3, SimDisk::clone);
            world.set_standing(3, Standing::Down);
            (1..=2).for_each(|id| world.disk(id).set_capacity(1 << 30));
            pause_ms(10).await;
            upload_at(&world.store(1), 0).await.unwrap();
            // One copy of each is left.
            world.remove(lost);
            world.join(4);
            world.boot(3);
            pause_ms(10).await;
            world.repaired().await;
            assert_first_stands(&world, 4).await;
        });
    }
}

#[test]
fn bytes_that_all_live_holders_have_may_still_have_lost_to_those_of_one_that_is_away() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        pause_ms(5000).await;
        let backup = world.disk(2).snapshot();
        (1..=2).for_each(|id| world.disk(id).set_capacity(0));
        upload_at(&world.store(3), 1).await.unwrap_err();
        pause_ms(100).await;
        world.crash(3, SimDisk::clone);
        world.set_standing(3, Standing::Down);
        (1..=2).for_each(|id| world.disk(id).set_capacity(1 << 30));
        pause_ms(10).await;
        upload_at(&world.store(1), 0).await.unwrap();
        world.crash(1, SimDisk::clone);
        world.set_standing(1, Standing::Down);
        world.crash(2, |_| backup);
        (2..=3).for_each(|id| world.boot(id));
        // Repair spreads what the failed upload left.
        let has_spread = || world.survivors().machines_with(&chunk(TRACE, 1, 0, 1).bytes) == 2;
        for _ in (0..600).take_while(|_| !has_spread()) {
            pause_ms(100).await;
        }
        assert!(has_spread());
        assert!(upload_at(&world.store(3), 1).await.unwrap_err().is_transient());
        world.boot(1);
        world.repaired().await;
        assert_first_stands(&world, 3).await;
    });
}

#[test]
fn a_trace_that_was_cut_takes_again_what_it_had_beyond_a_gap_and_nothing_else() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        let (store, mut sent) = (world.store(1), whole(TRACE, 3..4));
        let gap = single(sent.chunks.remove(1));
        world.upload(TRACE, RANKS, sent.clone()).await.unwrap();
        let Ok(Sealing::Sealed(seal)) = store.seal(TRACE, RANKS, true).await else { panic!() };
        // As from a server that has not heard of the seal.
        world.upload(TRACE, RANKS, gap.clone()).await.unwrap();
        let again = async |store: &Store, upload: Upload| {
            let trace = store.open_trace(&seal).await?;
            store.upload_again(&trace, upload, store.admit(100).await?).await
        };
        assert_eq!(again(&store, sent).await, Ok(()));
        let other = single(chunk(TRACE, 3, 2, 1));
        assert!(matches!(again(&store, other).await, Err(StoreError::Conflict { .. })));
        assert!(matches!(again(&store, gap).await, Err(StoreError::Sealed { .. })));
    });
}

#[test]
fn a_chunk_beyond_a_declaration_is_taken_again_though_it_came_after_its_group_was_checked() {
    simulate(async {
        let (world, owner) =
            (World::start(1, &[1, 2, 3]).await, Owner::Trace(Owner::join_id(1, 7)));
        let store = world.store(1);
        world.upload(owner, RANKS, whole(owner, 0..16)).await.unwrap();
        assert!(matches!(store.seal(owner, RANKS, false).await, Ok(Sealing::Waiting(_))));
        world.upload(owner, RANKS, single(chunk(owner, 1, 7, 0))).await.unwrap();
        world.upload(owner, RANKS, whole(owner, 16..RANKS)).await.unwrap();
        let Ok(Sealing::Sealed(seal)) = store.seal(owner, RANKS, false).await else { panic!() };
        let trace = store.open_trace(&seal).await.unwrap();
        let again = async |number, variant| {
            let upload = single(chunk(owner, 1, number, variant));
            store.upload_again(&trace, upload, store.admit(100).await?).await
        };
        assert_eq!(again(7, 0).await, Ok(()));
        assert!(matches!(again(7, 1).await, Err(StoreError::Conflict { .. })));
        assert!(matches!(again(8, 0).await, Err(StoreError::Sealed { .. })));
    });
}

/// Two uploads of other bytes fail, and the vote that the later one left is damaged.
async fn tie(world: &World, owner: Owner) {
    let send =
        async |variant| world.upload(owner, RANKS, single(chunk(owner, 1, 0, variant))).await;
    pause_ms(5000).await;
    (1..=2).for_each(|id| world.disk(id).set_capacity(0));
    send(0).await.unwrap_err();
    pause_ms(100).await;
    world.crash(3, SimDisk::clone);
    world.set_standing(3, Standing::Down);
    world.disk(1).set_capacity(1 << 30);
    pause_ms(10).await;
    send(1).await.unwrap_err();
    pause_ms(100).await;
    world.crash(1, SimDisk::clone);
    let (disk, later) = (world.disk(1), chunk(owner, 1, 0, 1).bytes);
    let file = disk.open(&disk.list().unwrap()[0]).unwrap();
    let mut pack = file.read_at(0, file.size_bytes().unwrap() as usize).unwrap();
    let vote = memchr::memmem::find(&pack, &later).unwrap() + later.len();
    pack[vote] ^= 1;
    file.truncate(0).and_then(|()| file.append(&[&pack])).unwrap();
    world.disk(2).set_capacity(1 << 30);
    [1, 3].into_iter().for_each(|id| world.boot(id));
    pause_ms(20_000).await;
}

#[test]
fn of_two_values_that_nothing_ranks_only_one_is_taken_and_a_read_names_both() {
    for first in 0..2 {
        simulate(async {
            let (world, owner) =
                (World::start(1, &[1, 2, 3]).await, Owner::Trace(Owner::join_id(1, 7)));
            tie(&world, owner).await;
            let chunks = [first, 1 - first].map(|variant| chunk(owner, 1, 0, variant));
            let refusal = world.store(2).read_back(owner, RankId(1), 0, None).await.unwrap_err();
            for chunk in &chunks {
                let hash = u128::from_be_bytes(ChunkHash::of(&chunk.bytes).0);
                assert!(refusal.to_string().contains(&format!("{hash:032x}")), "{refusal}");
            }
            let [taken, other] = chunks.map(single);
            world.upload(owner, RANKS, taken).await.unwrap();
            let refusal = world.upload(owner, RANKS, other).await;
            assert!(matches!(refusal, Err(StoreError::Conflict { .. })), "{refusal:?}");
        });
    }
}

#[test]
fn a_backup_has_what_was_sealed_although_other_bytes_have_a_later_vote() {
    simulate(async {
        let (world, owner) =
            (World::start(1, &[1, 2, 3]).await, Owner::Trace(Owner::join_id(1, 7)));
        tie(&world, owner).await;
        let declaration = Upload { chunks: Vec::new(), ..whole(owner, 1..2) };
        world.upload(owner, RANKS, declaration).await.unwrap();
        let store = world.store(1);
        let Ok(Sealing::Sealed(seal)) = store.seal(owner, RANKS, true).await else { panic!() };
        // The disks are then as if one had come from a history in which the trace stayed open.
        world.upload(owner, RANKS, single(chunk(owner, 1, 0, 1))).await.unwrap();

        let sealed = vec![store.open_trace(&seal).await.unwrap()];
        let expected = Expected { sealed, ..Expected::default() };
        let part = store.list_page(owner, (0, Groups::All), &expected).await.unwrap();
        let bytes = store.read_bundle(owner, &part.items).await.unwrap();
        assert!(memchr::memmem::find(&bytes, &chunk(owner, 1, 0, 0).bytes).is_some());
    });
}

#[test]
fn a_cut_that_lists_no_leftovers_takes_again_what_is_stored_only_if_an_earlier_release_made_it() {
    for owner in [TRACE, Owner::Trace(Owner::join_id(1, 7))] {
        simulate(async {
            let world = World::start(1, &[1, 2, 3]).await;
            let (store, mut sent) = (world.store(1), whole(owner, 3..4));
            world.upload(owner, RANKS, single(sent.chunks.remove(0))).await.unwrap();
            let Ok(Sealing::Sealed(seal)) = store.seal(owner, RANKS, true).await else { panic!() };
            // The disks are then as after such a cut with these beyond its gap.
            sent.chunks.remove(0);
            world.upload(owner, RANKS, sent.clone()).await.unwrap();
            let trace = store.open_trace(&seal).await.unwrap();
            let again = async |it| store.upload_again(&trace, it, store.admit(100).await?).await;
            assert_eq!(again(sent).await.is_ok(), !owner.is_tagged());
            let other = again(single(chunk(owner, 3, 2, 1))).await;
            assert_eq!(matches!(other, Err(StoreError::Conflict { .. })), !owner.is_tagged());
            let new = again(single(chunk(owner, 3, 3, 0))).await;
            assert!(matches!(new, Err(StoreError::Sealed { .. })));
        });
    }
}

async fn assert_nearly_full_disks_take_a_repeat(world: &World) {
    let mut large = chunk(TRACE, 2, 0, 0);
    large.bytes = vec![0; 60_000].into();
    world.upload(TRACE, RANKS, single(large)).await.unwrap();
    upload_at(&world.store(1), 0).await.unwrap();
    world.crash(3, SimDisk::clone);
    world.boot(3);
    world.repaired().await;
    (1..=3).map(|id| world.disk(id)).for_each(|it| it.set_capacity(it.used_bytes() + 500));
    let new = world.upload(TRACE, RANKS, single(chunk(TRACE, 1, 1, 0))).await;
    assert!(matches!(new, Err(StoreError::Full { .. })), "{new:?}");
    assert_eq!(upload_at(&world.store(1), 0).await, Ok(()));
}

#[test]
fn a_repeat_after_a_restart_is_taken_by_disks_that_are_too_full_for_anything_new() {
    simulate(async {
        assert_nearly_full_disks_take_a_repeat(&*World::start(1, &[1, 2, 3]).await).await;
    });
}

#[test]
fn a_repeat_without_its_mark_is_taken_by_nearly_full_disks_midway_through_an_upgrade() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        *world.has_unmarked_repeats.lock() = true;
        assert_nearly_full_disks_take_a_repeat(&world).await;
    });
}

#[test]
fn a_repeat_that_finds_no_free_byte_and_no_spare_room_is_refused_with_the_cure_and_loses_nothing() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        upload_at(&world.store(1), 0).await.unwrap();
        world.crash(3, SimDisk::clone);
        world.boot(3);
        world.repaired().await;
        (2..=3).map(|id| world.disk(id)).for_each(|it| it.set_capacity(it.used_bytes()));
        let refusal =
            ripplecast_common::ApiError::from(upload_at(&world.store(1), 0).await.unwrap_err());
        assert!(refusal.waits_for_room() && refusal.refusal.is_some(), "{refusal:?}");
        assert!(refusal.cure.is_some(), "{refusal:?}");
        world.disk(2).set_capacity(1 << 40);
        let rival = upload_at(&world.store(1), 1).await;
        assert!(matches!(rival, Err(StoreError::Conflict { .. })), "{rival:?}");
        assert_eq!(upload_at(&world.store(1), 0).await, Ok(()));
    });
}

#[test]
fn with_two_holders_away_the_third_decides_unless_it_has_missed_an_upload() {
    for has_missed in [false, true] {
        simulate(async {
            let world = World::start(1, &[1, 2, 3, 4, 5]).await;
            let holders = world.store(1).holders(TRACE, RankId(1));
            let [a, b, third] = [0, 1, 2].map(|at| holders[at].0);
            if has_missed {
                isolate(&world, third, [a, b]);
            }
            upload_at(&world.store(a), 0).await.unwrap();
            pause_ms(100).await;
            for id in [a, b] {
                world.crash(id, SimDisk::clone);
                world.set_standing(id, Standing::Down);
            }
            pause_ms(10).await;
            let refusal = upload_at(&world.store(third), 1).await.unwrap_err();
            assert_eq!(refusal.is_transient(), has_missed, "{refusal}");
            let next = world.upload(TRACE, RANKS, single(chunk(TRACE, 1, 1, 0))).await;
            assert_eq!(next.is_err(), has_missed, "{next:?}");
        });
    }
}

#[test]
fn a_repeat_of_what_every_holder_has_outranks_a_rival_that_an_old_disk_brings_back() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        pause_ms(5000).await;
        let empty = world.disk(1).snapshot();
        (1..=2).for_each(|id| world.disk(id).set_capacity(0));
        upload_at(&world.store(3), 0).await.unwrap_err();
        pause_ms(100).await;
        world.crash(3, SimDisk::clone);
        world.set_standing(3, Standing::Down);
        world.disk(1).set_capacity(1 << 30);
        pause_ms(10).await;
        upload_at(&world.store(1), 1).await.unwrap_err();
        pause_ms(100).await;
        let with_rival = world.disk(1).snapshot();
        world.crash(1, |_| empty);
        world.disk(2).set_capacity(1 << 30);
        [1, 3].into_iter().for_each(|id| world.boot(id));
        world.repaired().await;
        assert_eq!(world.survivors().machines_with(&chunk(TRACE, 1, 0, 0).bytes), 3);
        upload_at(&world.store(2), 0).await.unwrap();
        world.crash(1, |_| with_rival);
        world.boot(1);
        world.repaired().await;
        assert_first_stands(&world, 2).await;
    });
}

#[test]
fn repeats_are_taken_in_term_after_term_by_disks_that_stay_full() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        let set_aside = |id| world.store(id).keep_spare_room(|| vec![TRACE]);
        (1..=3).for_each(set_aside);
        let batch = |number| Upload {
            chunks: (0..RANKS).map(|rank| chunk(TRACE, rank, number, 0)).collect(),
            ..Upload::default()
        };
        for number in 0..40 {
            world.upload(TRACE, RANKS, batch(number)).await.unwrap();
        }
        pause_ms(1000).await;
        let spare_bytes =
            || [1, 2, 3].map(|id| world.disk(id).open("spare").unwrap().size_bytes().unwrap());
        for round in 0..20 {
            // Another program takes whatever comes free.
            (1..=3).map(|id| world.disk(id)).for_each(|it| it.set_capacity(it.used_bytes()));
            let (id, before) = (1 + round % 3, spare_bytes());
            world.crash(id, SimDisk::clone);
            world.boot(id);
            set_aside(id);
            pause_ms(100).await;
            for number in 0..40 {
                assert_eq!(
                    world.upload(TRACE, RANKS, batch(number)).await,
                    Ok(()),
                    "round {round}"
                );
            }
            assert!(round == 0 || spare_bytes() == before, "round {round} takes from {before:?}");
            let new = world.upload(TRACE, RANKS, batch(40)).await;
            assert!(matches!(new, Err(StoreError::Full { .. })), "{new:?}");
            let rival = upload_at(&world.store(1), 1).await;
            assert!(matches!(rival, Err(StoreError::Conflict { .. })), "{rival:?}");
        }
    });
}

#[test]
fn repeats_need_no_room_even_if_nothing_that_is_given_up_comes_back() {
    simulate(async {
        let world = World::start(1, &[1, 2, 3]).await;
        let set_aside = |id| world.store(id).keep_spare_room(|| vec![TRACE]);
        let send =
            async |number| world.upload(TRACE, RANKS, single(chunk(TRACE, 1, number, 0))).await;
        let records = || [1, 2, 3].map(|id| world.store(id).usage().records);
        let restart_all = async || {
            let before = records();
            (1..=3).for_each(|id| world.crash(id, SimDisk::power_loss));
            (1..=3).for_each(|id| world.boot(id));
            assert_eq!(records(), before);
            (1..=3).for_each(set_aside);
            pause_ms(1000).await;
        };
        (1..=3).for_each(set_aside);
        for number in 0..600 {
            send(number).await.unwrap();
        }
        pause_ms(100).await;
        (1..=3).for_each(|id| world.disk(id).set_capacity(0));
        world.set_standing(3, Standing::Up);
        for round in 0..3 {
            for number in 0..600 {
                assert_eq!(send(number).await, Ok(()), "round {round}, chunk {number}");
            }
            pause_ms(1000).await;
            restart_all().await;
        }
        let before = records();
        (1..=3).for_each(|id| world.disk(id).set_capacity(1 << 40));
        pause_ms(10_000).await;
        (1..=3).for_each(|id| world.disk(id).overwrite("spare", 0, &[0; 8]).unwrap());
        restart_all().await;
        assert!(before[0] > 600 && records() >= before, "the votes have been moved out");
    });
}

/// Adds a server on a copy of `disk`, which has first imported what it brings.
async fn adopt(
    world: &World,
    machine: u64,
    disk: &SimDisk,
    (epoch, from): (u64, u128),
    shared: Option<SharedPast<'_>>,
) -> u64 {
    let (disk, net) = (disk.snapshot(), world.network.attach(ServerId(50 + machine), "stray"));
    let members = Vec::from_iter(world.ids(|_| true).into_iter().map(ServerId));
    members.iter().for_each(|id| net.set_address(*id, &id.0.to_string()));
    let (packs, cache) = (Arc::new(disk.clone()), Arc::new(SimDisk::new(0)));
    let stray = Store::open(packs, cache, net.clone(), Default::default()).unwrap();
    net.open();
    stray.import(TRACE, Arrival { epoch, from }, &members, shared).await.unwrap();
    world.network.detach("stray");
    let adopted = world.join(machine);
    world.crash(adopted, |_| disk.snapshot());
    world.boot(adopted);
    adopted
}

#[test]
fn bytes_from_another_history_lose_whatever_their_terms_but_fill_other_keys() {
    for has_vote in [false, true] {
        simulate(async {
            let (world, other) = (World::start(1, &[1, 2]).await, World::start(2, &[1, 2]).await);
            (0..u32::from(has_vote)).for_each(|_| world.set_standing(1, Standing::Up));
            (0..5).for_each(|_| other.set_standing(1, Standing::Up));
            pause_ms(10).await;
            upload_at(&world.store(1), 0).await.unwrap();
            upload_at(&other.store(1), 1).await.unwrap();
            let further = chunk(TRACE, 2, 0, 1);
            other.upload(TRACE, RANKS, single(further.clone())).await.unwrap();

            let adopted = adopt(&world, 3, &other.disk(1), (1, 1), Some(&|term| term <= 3)).await;
            // Its own terms pass the other's.
            (0..5).for_each(|_| world.set_standing(1, Standing::Up));
            world.repaired().await;
            world.remove(adopted);
            pause_ms(10).await;
            assert_first_stands(&world, 1).await;
            let read = world.store(1).read_back(TRACE, further.rank, 0, None).await;
            assert_eq!(read, Ok(Some(further.bytes)));
        });
    }
}

#[test]
fn packs_that_come_back_from_aside_replace_no_chunk_whose_only_copy_lies_beside_them() {
    simulate(async {
        let (world, other) = (World::start(1, &[1]).await, World::start(2, &[1, 2]).await);
        (0..20).for_each(|_| other.set_standing(1, Standing::Up));
        pause_ms(10).await;
        upload_at(&other.store(1), 1).await.unwrap();
        let further = chunk(TRACE, 2, 0, 1);
        other.upload(TRACE, RANKS, single(further.clone())).await.unwrap();
        let open = |disk: &SimDisk| {
            let (packs, net) =
                (Arc::new(disk.clone()), world.network.attach(ServerId(50), "stray"));
            Store::open(packs, Arc::new(SimDisk::new(0)), net, Default::default()).unwrap()
        };
        let restart_on = |id, disk: &SimDisk| {
            world.network.detach("stray");
            world.crash(id, |_| disk.snapshot());
            world.boot(id);
        };

        let disk = other.disk(1).snapshot();
        open(&disk).set_aside(TRACE).await.unwrap();
        let joined = world.join(2);
        restart_on(joined, &disk);
        pause_ms(5_000).await;
        upload_at(&world.store(1), 0).await.unwrap();

        world.crash(joined, SimDisk::clone);
        world.remove(1);
        let disk = world.disk(joined).snapshot();
        open(&disk).take_packs_back(&[TRACE], Arrival { epoch: 9, from: 0 }, &[]).await.unwrap();
        restart_on(joined, &disk);
        world.join(3);
        world.repaired().await;
        assert_first_stands(&world, joined).await;
        let read = world.store(joined).read_back(TRACE, further.rank, 0, None).await;
        assert_eq!(read, Ok(Some(further.bytes)));
    });
}

#[test]
fn the_votes_of_one_adopted_cluster_keep_their_own_order() {
    simulate(async {
        let world = World::start(1, &[1, 2]).await;
        for (variant, terms) in [(1, 2), (0, 5)] {
            let other = World::start(2, &[1, 2]).await;
            (0..terms).for_each(|_| other.set_standing(1, Standing::Up));
            pause_ms(10).await;
            upload_at(&other.store(1), variant).await.unwrap();
            adopt(&world, 2 + terms, &other.disk(1), (terms / 2, 1), None).await;
        }
        world.repaired().await;
        let read = world.store(1).read_back(TRACE, RankId(1), 0, None).await;
        assert_eq!(read, Ok(Some(chunk(TRACE, 1, 0, 0).bytes)));
    });
}

#[test]
fn an_adopted_cluster_brings_its_own_bytes_and_not_those_that_it_had_adopted() {
    simulate(async {
        let (middle, last) = (World::start(1, &[1, 2]).await, World::start(2, &[1, 2]).await);
        for (world, variant, terms) in [(&middle, 0, 1), (&last, 1, 5)] {
            (0..terms).for_each(|_| world.set_standing(1, Standing::Up));
            pause_ms(10).await;
            upload_at(&world.store(1), variant).await.unwrap();
        }
        adopt(&middle, 3, &last.disk(1), (1, 1), None).await;
        middle.repaired().await;
        let world = World::start(3, &[1, 2]).await;
        adopt(&world, 3, &middle.disk(1), (2, 2), None).await;
        world.repaired().await;
        assert_first_stands(&world, 1).await;
    });
}

#[test]
fn what_a_failed_upload_left_in_an_adopted_clusters_first_term_loses_there_too() {
    simulate(async {
        let (world, other) = (World::start(1, &[1, 2]).await, World::start(2, &[1, 2, 3]).await);
        (1..=2).for_each(|id| other.disk(id).set_capacity(0));
        upload_at(&other.store(3), 1).await.unwrap_err();
        pause_ms(100).await;
        assert_eq!(other.survivors().machines_with(&chunk(TRACE, 1, 0, 1).bytes), 1);
        other.crash(3, SimDisk::clone);
        other.set_standing(3, Standing::Down);
        (1..=2).for_each(|id| other.disk(id).set_capacity(1 << 30));
        pause_ms(10).await;
        upload_at(&other.store(1), 0).await.unwrap();
        for (epoch, server) in [(1, 3), (2, 1)] {
            adopt(&world, 2 + epoch, &other.disk(server), (epoch, 1), None).await;
        }
        world.repaired().await;
        assert_first_stands(&world, 1).await;
    });
}

#[test]
fn a_whole_trace_is_sealed_before_its_chunks_have_reached_their_new_holders() {
    for has_declarations_there in [false, true] {
        simulate(async {
            let (world, mut sent) = (World::start(1, &[1, 2, 3]).await, whole(TRACE, 0..RANKS));
            world.upload(TRACE, RANKS, sent.clone()).await.unwrap();
            world.repaired().await;
            (4..=6).for_each(|machine| _ = world.join(machine));
            (1..=3).for_each(|id| world.set_standing(id, Standing::Draining));
            // Each change of the membership makes repair start over.
            let hold_repair_up = async {
                loop {
                    pause_ms(50).await;
                    world.use_copysets(&[]);
                }
            };
            let seal = async {
                pause_ms(10).await;
                sent.chunks.clear();
                if has_declarations_there {
                    world.upload(TRACE, RANKS, sent).await.unwrap();
                }
                loop {
                    match world.store(4).seal(TRACE, RANKS, false).await {
                        Err(error) if error.is_transient() => pause_ms(1).await,
                        outcome => break outcome,
                    }
                }
            };
            let outcome = tokio::select! { biased; it = seal => it, it = hold_repair_up => it };
            assert!(matches!(outcome, Ok(Sealing::Sealed(_))), "{outcome:?}");
        });
    }
}
