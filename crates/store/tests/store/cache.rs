//! The local cache gives what was put, or nothing.

use std::sync::Arc;

use ripplecast_store::disk::{Disk, SimDisk};
use ripplecast_store::{Cache, CacheKey, Owner};

const OWNER: Owner = Owner::Trace(1);

fn key(a: u64) -> CacheKey {
    CacheKey { kind: 1, a, b: 2 }
}

fn value(a: u64) -> Vec<u8> {
    vec![a as u8; a as usize * 3]
}

fn open(disk: &SimDisk) -> Cache {
    Cache::open(Arc::new(disk.clone())).unwrap()
}

#[test]
fn entries_outlast_a_restart_and_damage_only_loses_them() {
    let mut misses = 0;
    for seed in 0..500 {
        let disk = SimDisk::new(seed);
        let cache = open(&disk);
        let values = Vec::from_iter((0..20).map(value));
        let entries = Vec::from_iter((0..).map(key).zip(values.iter().map(Vec::as_slice)));
        let batches = entries.chunks(1 + seed as usize % 7);
        batches.for_each(|batch| cache.put_many(OWNER, batch).unwrap());
        let disk = disk.restart();
        let cache = open(&disk);
        assert!((0..20).all(|a| cache.get(OWNER, key(a)).unwrap() == value(a)));
        assert_eq!(cache.get_many(OWNER, &Vec::from_iter((0..20).map(key))).unwrap(), values);

        disk.flip_bit();
        let cache = open(&if seed % 2 == 0 { disk.power_loss() } else { disk });
        for a in 0..20 {
            match cache.get(OWNER, key(a)) {
                Some(found) => assert_eq!(found, value(a)),
                None => misses += 1,
            }
        }
    }
    assert!(misses >= 500);
}

#[test]
fn a_full_cache_refuses_and_room_is_made_only_on_request_from_what_was_used_longest_ago() {
    let disk = SimDisk::new(0);
    disk.set_capacity(3500);
    let cache = open(&disk);
    (1..=3).for_each(|id| cache.put(Owner::Trace(id), key(0), &[0; 1000]).unwrap());
    cache.get(OWNER, key(0)).unwrap();
    cache.put(Owner::Trace(4), key(0), &[0; 1000]).unwrap_err();
    cache.make_room(3501).unwrap();
    assert_eq!(cache.owners(), [1, 2, 3].map(Owner::Trace));
    cache.make_room(1200).unwrap();
    cache.put(Owner::Trace(4), key(0), &[0; 1000]).unwrap();
    assert_eq!(cache.owners(), [1, 3, 4].map(Owner::Trace));
    cache.put(OWNER, key(1), &[0; 3000]).unwrap_err();
    assert!(cache.contains(OWNER, key(0)));
}

#[test]
fn one_kind_is_freed_alone() {
    let disk = SimDisk::new(0);
    let (cache, other) = (open(&disk), CacheKey { kind: 2, ..key(0) });
    cache.put(OWNER, key(0), &[0; 1000]).unwrap();
    cache.put(OWNER, other, &[1; 10]).unwrap();
    open(&disk).free_kind(OWNER, 1);
    assert!(disk.used_bytes() < 100 && cache.get(OWNER, other).is_some());
}

#[test]
fn a_start_on_a_full_disk_drops_only_what_an_earlier_release_cached() {
    let disk = SimDisk::new(0);
    open(&disk).put(OWNER, key(1), &value(1)).unwrap();
    let used_bytes = disk.used_bytes();
    let old = disk.create("trace-2-000007.1.cache").unwrap();
    old.append(&[&1u32.to_le_bytes(), &[0; 1000]]).unwrap();
    disk.set_capacity(disk.used_bytes());
    assert!(open(&disk).get(OWNER, key(1)).is_some());
    assert_eq!(disk.used_bytes(), used_bytes);
}

#[test]
fn what_is_put_after_a_file_was_removed_or_cut_short_is_kept() {
    for is_removed in [true, false] {
        let disk = SimDisk::new(0);
        let cache = open(&disk);
        cache.put(OWNER, key(9), &value(9)).unwrap();
        let name = &disk.list().unwrap()[0];
        if is_removed { disk.remove(name) } else { disk.open(name).unwrap().truncate(20) }.unwrap();
        cache.put(OWNER, key(5), &value(5)).unwrap();
        assert_eq!(cache.get(OWNER, key(5)).unwrap(), value(5));
    }
}
