//! Cache files that are harmed under a running server.

use std::fs::{self, File};
use std::path::Path;

use ripplecast_graph::build_in_memory;
use ripplecast_server::build;
use ripplecast_sim::Read;
use ripplecast_tile::{Part, WindowId};

use crate::build::{ended, split, upload};
use crate::common::cluster;

#[tokio::test(flavor = "multi_thread")]
async fn one_rebuild_replaces_all_of_a_windows_tiles_that_were_removed_cut_or_zeroed() {
    let harms: [fn(&Path); 3] = [
        |file| fs::remove_file(file).unwrap(),
        |file| File::options().write(true).open(file).unwrap().set_len(100).unwrap(),
        |file| fs::write(file, vec![0; file.metadata().unwrap().len() as usize]).unwrap(),
    ];
    let trace = split();
    let expected = build_in_memory(&trace).unwrap().tiles.swap_remove(0);
    assert!(expected.len() > 1);
    let read = |shards| Read { window: WindowId(0), shards, part: Part::Detail };
    // Slices are left alone, since a server removes those itself.
    let ends = [b"tile", b"inpt", b"detl"].map(|it| format!(".{}.cache", u32::from_be_bytes(*it)));
    for (at, harm) in harms.into_iter().enumerate() {
        let folder = tempfile::tempdir().unwrap();
        let servers = cluster(folder.path(), 2).await;
        upload(&servers[0], &trace);
        let graph = build::graph(&servers[0], ended(&servers[0]).await.id).await.unwrap();
        servers[0].control.until(|catalogue| catalogue.jobs.is_empty().then_some(())).await;
        (servers.iter())
            .flat_map(|it| fs::read_dir(it.config.data.join("store/cache")).unwrap())
            .map(|entry| entry.unwrap().path())
            .filter(|file| ends.iter().any(|it| file.to_str().unwrap().ends_with(it)))
            .for_each(|file| harm(&file));
        assert!(graph.fetch(&servers[0], &read(0..1)).await.unwrap() == expected[..1]);
        let all = read(0..expected.len() as u32);
        let has_all = servers.iter().any(|it| graph.local(it, &all).as_ref() == Some(&expected));
        assert!(has_all, "harm {at}");
        futures::future::join_all(servers.iter().map(|server| server.stop())).await;
    }
}
