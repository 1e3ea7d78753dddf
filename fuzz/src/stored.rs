//! Decoders that lie behind a hash or a checksum. It is made to fit, since no fuzzer would guess it.

use std::fs;
use std::sync::LazyLock;

use ripplecast_backup::{Backup, Repository, S3};
use ripplecast_diff::{Fingerprint, JobHosts, TraceSummary};
use ripplecast_net::memory::MemoryNetwork;
use ripplecast_store::disk::{Disk, SimDisk};
use ripplecast_trace::ChunkHash;

use crate::decoders::{SCRATCH, disk_with, open_store, runtime};

/// A manifest, a zero byte, and the index whose hash takes the place of each `@` in the manifest.
pub fn backup(bytes: &[u8]) {
    static REPOSITORY: LazyLock<Repository> = LazyLock::new(|| {
        Repository::open(SCRATCH.to_str().unwrap(), &S3::default(), false).unwrap()
    });
    let mut parts = bytes.splitn(2, |&byte| byte == 0);
    let [manifest, index] = [(); 2].map(|()| parts.next().unwrap_or_default());
    let hash = ChunkHash::of(index);
    let manifest = String::from_utf8_lossy(manifest).replace('@', &hash.to_string()).into_bytes();
    let files = [
        (SCRATCH.join(format!("backups/000001-{}.json", ChunkHash::of(&manifest))), &manifest[..]),
        (SCRATCH.join(format!("indexes/{:02x}/{hash}", hash.0[0])), index),
    ];
    for (path, bytes) in &files {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    let _ = Backup::find(&REPOSITORY, None).and_then(|backup| backup.check(&|_, _, _| ()));
    files.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
}

/// As each part of what stays of an expired trace.
pub fn summary(bytes: &[u8]) {
    if let Ok(summary) = TraceSummary::decode(&zstd::bulk::compress(bytes, 1).unwrap()) {
        assert_eq!(TraceSummary::decode(&summary.encode()), Ok(summary));
    }
    if let Ok(hosts) = JobHosts::decode(bytes) {
        assert_eq!(JobHosts::decode(&hosts.encode()), Ok(hosts));
    }
    let _ = Fingerprint::decode(bytes);
}

/// As the one batch in a store's file of tallies, beside an empty pack that it may describe.
pub fn tallies(bytes: &[u8]) {
    let head = [1, bytes.len() as u32, crc32c::crc32c(bytes)].map(u32::to_le_bytes);
    let packs = disk_with("tallies", &[head.as_flattened(), bytes].concat());
    packs.create("trace-1-000000.pack").unwrap();
    runtime().block_on(async {
        let network = MemoryNetwork::new(0);
        open_store(&network, &packs, &SimDisk::new(0));
        network.detach("1");
    });
}
