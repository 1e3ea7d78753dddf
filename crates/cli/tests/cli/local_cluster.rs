//! `cluster up`, `status` and `down`.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Site, eventually};

fn alive(site: &Site) -> usize {
    let status = site.json("cluster status");
    status["servers"].as_array().unwrap().iter().filter(|it| it["alive"] == true).count()
}

fn settled(site: &Site, servers: usize) {
    eventually("the cluster is whole", || {
        alive(site) == servers && site.json("cluster status")["under_replicated"] == 0
    });
}

fn pids(cluster: &Value) -> Vec<i64> {
    cluster["servers"].as_array().unwrap().iter().map(|it| it["pid"].as_i64().unwrap()).collect()
}

#[test]
fn the_url_outlives_a_server_and_up_brings_it_back_with_an_empty_disk() {
    let mut site = Site::cluster(3);
    let before = site.cluster.clone().unwrap();
    settled(&site, 3);
    assert_eq!(pids(&site.up(3)), pids(&before));

    site.signal(0, Signal::KILL);
    eventually("the server is missed", || alive(&site) == 2);
    fs::remove_dir_all(site.data(0)).unwrap();
    let after = site.up(3);
    assert_eq!((&after["url"], &after["token"]), (&before["url"], &before["token"]));
    assert_ne!(pids(&after)[0], pids(&before)[0]);
    assert_eq!(pids(&after)[1..], pids(&before)[1..]);
    settled(&site, 3);

    site.signal(1, Signal::STOP);
    assert_eq!(site.json("cluster down --dir cluster")["stopped"], 3);
    assert_eq!(site.json("cluster down --dir cluster")["stopped"], 0);
    assert_eq!(site.up(4)["started"], 4);
    settled(&site, 4);
    assert!(site.error("cluster up --servers 2 --dir cluster").contains("ask for 4 or more"));
}

#[test]
fn status_says_so_when_the_majority_is_gone() {
    let site = Site::cluster(3);
    settled(&site, 3);
    site.signal(0, Signal::KILL);
    site.signal(2, Signal::KILL);
    let status = site.json("cluster status");
    assert_eq!((&status["healthy"], &status["leader"]), (&false.into(), &Value::Null));
    assert_ne!(status["under_replicated"], 0);
    assert!(status["problems"][0].as_str().unwrap().contains("majority"), "{status}");
}

#[test]
fn up_lets_one_moved_folder_join_the_others() {
    let mut site = Site::cluster(3);
    site.json("cluster down --dir cluster");
    fs::rename(site.data(2), site.path("larger-disk")).unwrap();
    std::os::unix::fs::symlink(site.path("larger-disk"), site.data(2)).unwrap();
    site.up(3);
    settled(&site, 3);
}

#[test]
fn up_names_the_command_that_gives_up_most_folders_also_after_a_move() {
    for has_moved in [false, true] {
        let (mut site, elsewhere) = (Site::cluster(3), Site::embedded());
        site.json("generate ring --name t --ranks 4 --steps 3");
        settled(&site, 3);
        site.json("cluster down --dir cluster");
        (0..2).for_each(|server| fs::remove_dir_all(site.data(server)).unwrap());
        if has_moved {
            fs::rename(site.path("cluster"), elsewhere.path("cluster")).unwrap();
            site = elsewhere;
        }
        let refusal = site.error("cluster up --dir cluster");
        assert!(refusal.contains("2 of the 3 servers' folders are empty"), "{refusal}");
        site.json(&crate::upgrade::named_command(&refusal));
        site.up(3);
        site.json("traces t");
    }
}
