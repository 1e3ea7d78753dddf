//! `cluster adopt` among several clusters that have gone on with one open trace.

use std::ops::Range;

use ripplecast_api::upload::BatchWriter;
use ripplecast_trace::{ChunkHash, RankDeclaration, RankHasher, RankId};
use serde_json::{Value, json};

use crate::accidents::{copy, files};
use crate::support::{Site, eventually, free_address};
use crate::uploads::{open, read, upload};
use crate::waits::Running;

const RANKS: u32 = 40;

/// A cluster of its own, from a new backup. More `changes` give it a higher term.
fn restore(original: &Site, servers: usize, changes: u32) -> Site {
    let mut site = Site::embedded();
    original.json("backup backups");
    std::fs::create_dir(site.path("cluster")).unwrap();
    copy(&original.path("cluster/access"), &site.path("cluster/access"));
    site.up(servers);
    site.json(&format!("cluster init --from {}", original.path("backups").display()));
    if changes > 0 {
        (0..changes).for_each(|number| _ = open(&site.client(), &format!("t{number}"), 1));
        site.json("cluster down --dir cluster");
        site.up(servers);
    }
    site
}

/// Waits until all is copied. The `other` cluster's clients then leave those servers out.
fn adopt(site: &Site, other: &mut Site, servers: Range<usize>) {
    let other = other.cluster.as_mut().unwrap();
    let urls = other["servers"].as_array().unwrap().iter().map(|it| it["url"].as_str().unwrap());
    let mut urls = Vec::from_iter(urls.map(String::from));
    let taken = Vec::from_iter(urls.drain(servers));
    other["url"] = urls.join(",").into();
    site.json(&format!("cluster adopt --force {}", taken.join(",")));
    eventually("all have their copies", || {
        let status = site.client().status().unwrap();
        let is_up =
            |url: &String| status.servers.iter().any(|it| it.alive && url.ends_with(&it.address));
        taken.iter().all(is_up) && status.under_replicated == 0
    });
}

fn send(site: &Site, trace: u64, byte: u8) {
    upload(&site.client(), trace, (0..RANKS).map(|rank| (rank, 0, vec![byte]))).unwrap();
}

#[track_caller]
fn assert_has(site: &Site, trace: u64, byte: u8) {
    let client = site.client();
    let found = (0..RANKS).flat_map(|rank| read(&client, trace, rank, 0).unwrap());
    assert_eq!(Vec::from_iter(found), [byte; RANKS as usize]);
}

fn original(servers: usize, ranks: u32) -> (Site, u64) {
    let site = Site::cluster(servers);
    let trace = open(&site.client(), "job", ranks);
    (site, trace)
}

#[test]
fn later_adoptions_replace_nothing_that_the_first_has_brought() {
    let (mut original, trace) = original(2, RANKS);
    let [own, mut first, mut second] = [0, 0, 20].map(|changes| restore(&original, 2, changes));
    for (other, byte) in [(&mut first, 1), (&mut second, 2), (&mut original, 3)] {
        send(other, trace, byte);
        adopt(&own, other, 0..2);
        assert_has(&own, trace, 1);
    }
}

#[test]
fn own_chunks_stay_own_when_a_restore_that_has_them_too_is_adopted() {
    let (own, trace) = original(2, RANKS);
    let mut earlier = restore(&own, 2, 0);
    send(&own, trace, 1);
    send(&earlier, trace, 2);
    let mut later = restore(&own, 2, 0);
    for other in [&mut earlier, &mut later] {
        adopt(&own, other, 0..2);
        assert_has(&own, trace, 1);
    }
}

#[test]
fn a_cluster_keeps_its_chunks_when_it_adopts_one_that_has_taken_a_server_of_it() {
    let (original, trace) = original(2, RANKS);
    let (mut own, mut other) = (restore(&original, 4, 0), restore(&original, 2, 40));
    send(&own, trace, 1);
    send(&other, trace, 2);
    // Each group of ranks is on three of the four.
    let holders = own.client().get::<Value>(&format!("/v1/uploads/{trace}/holders/0"), &());
    let url = |at: usize| own.cluster.as_ref().unwrap()["servers"][at]["url"].to_string();
    let holder = if holders.unwrap().to_string().contains(&url(3)) { 3 } else { 2 };
    let forget = format!("cluster forget {}", &url(holder).trim_matches('"')["http://".len()..]);
    adopt(&other, &mut own, holder..holder + 1);
    assert_has(&other, trace, 2);
    eventually("it is down", || own.command(&forget).output().unwrap().status.success());
    adopt(&own, &mut other, 0..2);
    assert_has(&own, trace, 1);
}

#[test]
fn holders_that_never_changed_take_only_their_own_chunks_again_after_an_adoption() {
    // About one group in four keeps its holders.
    let (own, trace) = original(5, 4096);
    let mut other = restore(&own, 2, 0);
    let chunks = |side| (0..=255).map(move |group| (16 * u32::from(group), 0, vec![side, group]));
    upload(&own.client(), trace, chunks(1)).unwrap();
    upload(&other.client(), trace, chunks(2)).unwrap();
    adopt(&own, &mut other, 0..2);
    let client = own.client();
    assert_eq!(chunks(2).filter(|it| upload(&client, trace, [it.clone()]).is_ok()).count(), 0);
    upload(&client, trace, chunks(1)).unwrap();
}

#[test]
fn a_rank_that_has_ended_earlier_in_the_adopted_cluster_keeps_its_later_chunks() {
    let (own, trace) = original(2, 1);
    let mut other = restore(&own, 2, 0);
    let declare = |site: &Site, chunks| {
        let (mut batch, mut hasher) = (BatchWriter::default(), RankHasher::default());
        (0..chunks).for_each(|_| hasher.push(ChunkHash::of(&[1])));
        let (rank, hash) = (RankId(0), hasher.hash());
        batch.declaration(&RankDeclaration { rank, chunks, events: 1, hash });
        site.client().post_bytes(&format!("/v1/uploads/{trace}/chunks"), batch.finish()).unwrap();
    };
    for (site, chunks) in [(&own, 5), (&other, 2)] {
        upload(&site.client(), trace, (0..chunks).map(|number| (0, number, vec![1]))).unwrap();
    }
    declare(&other, 2);
    adopt(&own, &mut other, 0..2);
    let seal = || own.client().post::<Value>(&format!("/v1/uploads/{trace}/seal"), &json!({}));
    assert_eq!(seal().unwrap()["sealed"], false);
    declare(&own, 5);
    assert_eq!(seal().unwrap()["chunks"], 5);
}

#[test]
fn a_snapshot_keeps_its_chunks_beside_many_adopted_ones() {
    for is_deleted in [false, true] {
        let (own, trace) = original(2, 1);
        let mut other = restore(&own, 2, 0);
        for (site, side) in [(&own, 1), (&other, 2)] {
            let chunks = (0..100).map(|number| (0, u32::from(number), vec![side, number]));
            upload(&site.client(), trace, chunks).unwrap();
        }
        // Its build fails, since these bytes are no events.
        own.client().post::<Value>("/v1/traces/job/snapshots", &json!({ "name": "kept" })).unwrap();
        if is_deleted {
            own.json("delete job");
        }
        adopt(&own, &mut other, 0..2);
        // The servers that stay got the other bytes from a client, so those are tried first.
        other.cluster = own.cluster.clone().zip(other.cluster.take()).map(|(mut all, other)| {
            all["url"] = other["servers"][0]["url"].clone();
            all
        });
        for server in own.cluster.as_ref().unwrap()["servers"].as_array().unwrap() {
            other.json(&format!(
                "cluster drain {}",
                &server["url"].as_str().unwrap()["http://".len()..]
            ));
        }
        eventually("both have left", || other.client().status().unwrap().servers.len() == 2);
        other.json("backup later");
    }
}

/// Starts the first folder of a stopped cluster, to join `site`. Gives its address too.
fn serve_beside(site: &Site, other: &Site) -> (Running, String) {
    serve_beside_with(site, other, "")
}

fn serve_beside_with(site: &Site, other: &Site, flags: &str) -> (Running, String) {
    let (address, url) = (free_address(), &site.cluster.as_ref().unwrap()["url"]);
    let line = format!(
        "serve --data cluster/server-0 --access cluster/access --machine new --listen {address} --join {} {flags}",
        url.as_str().unwrap()
    );
    (Running(other.command(&line).spawn().unwrap()), address)
}

#[test]
fn a_restores_server_that_joins_without_its_identity_replaces_no_chunk() {
    for is_of_last_release in [false, true] {
        let (own, trace) = original(2, RANKS);
        let other = restore(&own, 2, 0);
        send(&own, trace, 1);
        send(&other, trace, 2);
        other.json("cluster down --dir cluster");
        std::fs::remove_dir_all(other.data(0).join("control")).unwrap();
        if is_of_last_release {
            unsign(&other.data(0));
        }
        let _server = serve_beside(&own, &other);
        eventually("it has joined", || {
            let status = own.client().status().unwrap();
            status.servers.len() == 3 && status.healthy
        });
        assert_has(&own, trace, 1);
    }
}

#[test]
fn a_folder_of_unknown_origin_counts_for_nothing_while_a_server_of_0_5_0_is_listed() {
    let (mut own, _) = crate::upgrade::stored("0.5.0", "cluster");
    std::fs::remove_dir_all(own.path("cluster/server-2")).unwrap();
    let layout = own.path("cluster/cluster.json");
    let mut listed: Value = serde_json::from_slice(&std::fs::read(&layout).unwrap()).unwrap();
    listed["ports"].as_array_mut().unwrap().pop();
    std::fs::write(layout, listed.to_string()).unwrap();
    own.up(2);
    let servers = || own.json("cluster status")["servers"].as_array().unwrap().clone();
    let left_out = || servers().into_iter().find(|server| server["release"] == "0.5.0");
    let flags = format!("--name {}", left_out().unwrap()["name"].as_str().unwrap());
    for stored in own.json("traces")["traces"].as_array().unwrap() {
        own.json(&format!("delete {}", stored["trace"].as_str().unwrap()));
    }
    let trace = open(&own.client(), "job", RANKS);
    let trial = restore(&own, 2, 20);
    send(&own, trace, 1);
    send(&trial, trace, 2);
    upload(&trial.client(), trace, [(0, 1, vec![3])]).unwrap();
    trial.json("cluster down --dir cluster");
    std::fs::remove_dir_all(trial.data(0).join("control")).unwrap();
    unsign(&trial.data(0));

    let is_aside = |file: &std::path::PathBuf| file.extension().is_some_and(|it| it == "aside");
    let has_packs_aside = || files(&trial.data(0).join("store/packs")).iter().any(is_aside);
    let is_whole = || left_out().is_none() && own.client().status().unwrap().healthy;
    let joined = serve_beside_with(&own, &trial, &flags);
    eventually("its packs are set aside", has_packs_aside);
    own.json(&format!("cluster forget {}", left_out().unwrap()["id"]));
    eventually("it has its copies", is_whole);
    assert_has(&own, trace, 1);
    assert!(read(&own.client(), trace, 0, 1).is_err());

    drop(joined);
    let _restarted = serve_beside_with(&own, &trial, &flags);
    eventually("its packs fill the gap", || read(&own.client(), trace, 0, 1).is_ok());
    assert!(!has_packs_aside());
    eventually("all have their copies", is_whole);
    assert_has(&own, trace, 1);
}

/// Release 0.5.0 has no file that says whose the packs are.
fn unsign(folder: &std::path::Path) {
    for file in std::fs::read_dir(folder.join("store")).unwrap().flatten() {
        if file.file_name().to_string_lossy().starts_with("of-") {
            std::fs::remove_file(file.path()).unwrap();
        }
    }
}

#[test]
fn a_folder_that_names_no_cluster_still_brings_the_only_copies() {
    let (own, trace) = original(2, RANKS);
    let heir = restore(&own, 2, 0);
    send(&own, trace, 1);
    own.json("cluster down --dir cluster");
    std::fs::remove_dir_all(own.data(0).join("control")).unwrap();
    unsign(&own.data(0));
    let _server = serve_beside(&heir, &own);
    eventually("it has joined", || {
        let status = heir.client().status().unwrap();
        status.servers.len() == 3 && status.healthy
    });
    assert_has(&heir, trace, 1);
}

#[test]
fn a_server_with_other_traces_is_adopted_only_by_force_though_its_cluster_is_down() {
    let (own, _) = original(2, 1);
    let other = restore(&own, 2, 1);
    other.json("cluster down --dir cluster");
    let (_server, address) = serve_beside(&own, &other);
    eventually("it answers", || {
        !own.error(&format!("cluster adopt {address}")).contains("answers")
    });
    assert!(own.error(&format!("cluster adopt {address}")).contains("traces would be lost"));
    own.json(&format!("cluster adopt --force {address}"));
}
