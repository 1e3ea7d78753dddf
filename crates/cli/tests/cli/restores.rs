//! Backups, restores and folders that come from elsewhere.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use serde_json::{Value, json};

use crate::accidents::{copy, files};
use crate::support::{Site, eventually};

/// Four ranks and ten steps. One rank computes 300 ms longer in step 5.
fn import(site: &Site, name: &str, stalled: i64) -> Value {
    let mut table = "rank,node,step,op,region,start_ns,end_ns,comm,bytes\n".to_owned();
    let mut start = 0;
    for step in 0..10 {
        let end = |rank| start + 1_000_000 + 300_000_000 * i64::from((rank, step) == (stalled, 5));
        let last = end(stalled) + 2000;
        for rank in 0..4 {
            table += &format!("{rank},0,{step},compute,work,{start},{},,\n", end(rank));
            table += &format!("{rank},0,{step},allreduce,sum,{},{last},0,8\n", end(rank));
        }
        start = last;
    }
    std::fs::write(site.path("job.csv"), table).unwrap();
    site.json(&format!("import job.csv --name {name}"))
}

fn origin(site: &Site, name: &str) -> Value {
    site.json(&format!("why {name} --step 5"))["origin"]["rank"].clone()
}

fn waiting(site: &Site, scenario: &str) -> Value {
    let run = site.json(&format!("run {scenario}"));
    site.json(&format!("waits {}", run["run"].as_str().unwrap()))["total"].clone()
}

fn packs(folder: &Path) -> Vec<PathBuf> {
    let mut packs = files(folder);
    packs.retain(|file| file.extension().is_some_and(|it| it == "pack"));
    packs
}

/// As the manual says, but over the folders, which leaves the later packs and caches in them.
#[test]
fn a_restored_cluster_neither_uses_nor_deletes_what_came_after_its_backup() {
    let mut site = Site::cluster(3);
    import(&site, "kept", 2);
    site.json("cluster down --dir cluster");
    copy(&site.path("cluster"), &site.path("backup"));
    site.up(3);
    let before = packs(&site.path("cluster"));
    let lost = import(&site, "lost", 1);
    waiting(&site, "kept --jitter share=30%");
    site.json("cluster down --dir cluster");
    let mut later = packs(&site.path("cluster"));
    later.retain(|pack| !before.contains(pack));

    copy(&site.path("backup/."), &site.path("cluster"));
    site.up(3);
    assert_ne!(import(&site, "new", 3)["id"], lost["id"]);
    assert_eq!([origin(&site, "kept"), origin(&site, "new")], [2, 3]);
    let fresh = Site::embedded();
    import(&fresh, "kept", 2);
    let scenario = "kept --jitter share=1%";
    assert_eq!(waiting(&site, scenario), waiting(&fresh, scenario));
    let late = site.client().post::<Value>(&format!("/v1/uploads/{}/seal", lost["id"]), &json!({}));
    assert!(late.unwrap_err().cause.contains("no trace has the id"));

    site.json("delete new");
    site.json("delete kept");
    eventually("only the lost packs are left", || {
        packs(&site.path("cluster")).iter().all(|pack| later.contains(pack))
    });
    assert!(!later.is_empty() && later.iter().all(|pack| pack.exists()));
}

#[test]
fn a_home_with_an_older_catalogue_answers_nothing_from_the_lost_ones_cache() {
    let (site, fresh) = (Site::embedded(), Site::embedded());
    import(&site, "kept", 2);
    copy(&site.path("home/data/control"), &site.path("older"));
    waiting(&site, "kept --jitter share=30%");
    import(&site, "lost", 1);
    copy(&site.path("older/."), &site.path("home/data/control"));
    let refusal = site.error("traces");
    for pack in refusal.rsplit_once(": ").unwrap().1.split_whitespace() {
        std::fs::remove_file(site.path("home/data/store/packs").join(pack)).unwrap();
    }

    import(&fresh, "kept", 2);
    let scenario = "kept --jitter share=1%";
    assert_eq!(waiting(&site, scenario), waiting(&fresh, scenario));
    import(&site, "new", 3);
    assert_eq!(origin(&site, "new"), 3);
}

#[test]
fn packs_that_cannot_say_whose_they_are_join_no_cluster() {
    let site = Site::cluster(2);
    std::fs::create_dir_all(site.path("other/store/packs")).unwrap();
    std::fs::write(site.path("other/store/packs/trace-1-000000.pack"), "").unwrap();
    let url = site.cluster.as_ref().unwrap()["url"].as_str().unwrap();
    let serve =
        format!("serve --data other --listen 127.0.0.1:0 --access cluster/access --join {url}");
    assert!(site.error(&serve).contains("which cluster"));
}

/// The commands of "Backups" in docs/operations.md.
#[test]
fn a_backup_is_refused_beside_its_original_and_restores_where_that_is_gone() {
    let mut site = Site::cluster(3);
    import(&site, "kept", 2);
    site.json("cluster down --dir cluster");
    let tar = |words: &str| {
        let mut tar = Command::new("tar");
        assert!(tar.args(words.split(' ')).current_dir(site.path("")).status().unwrap().success());
    };
    std::fs::create_dir(site.path("copy")).unwrap();
    tar("-cf backup.tar -C cluster .");
    tar("-xf backup.tar -C copy");
    site.up(3);
    import(&site, "later", 1);

    let started = site.command("cluster up --dir copy").output().unwrap();
    site.json("cluster down --dir copy");
    let said = String::from_utf8_lossy(&started.stderr);
    assert!(!started.status.success() && said.contains("a copy of server"), "{said}");
    let status = site.json("cluster status");
    let urls = site.cluster.as_ref().unwrap()["url"].to_string();
    let servers = status["servers"].as_array().unwrap();
    assert!(servers.iter().all(|it| urls.contains(it["address"].as_str().unwrap())), "{status}");

    site.json("cluster down --dir cluster");
    std::fs::remove_dir_all(site.path("cluster")).unwrap();
    std::fs::rename(site.path("copy"), site.path("cluster")).unwrap();
    site.up(3);
    assert_eq!(origin(&site, "kept"), 2);
    assert!(site.error("traces later").contains("no trace"));
}

#[test]
fn a_survivor_shows_its_log_and_takes_over_without_using_a_lost_runs_name() {
    let mut site = Site::cluster(3);
    import(&site, "kept", 2);
    let address = site.cluster.as_ref().unwrap()["servers"][0]["url"].as_str().unwrap().to_owned();
    site.json("cluster down --dir cluster");
    let serve = |more: &str| {
        let listen = address.trim_start_matches("http://");
        let line = format!(
            "serve --data cluster/server-0 --access cluster/access --machine local-0 --listen {listen} \
             --end-with-parent {} {more}",
            std::process::id()
        );
        site.command(&line).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    };
    let client = site.client().at([&address]).unwrap().with_patience(Duration::ZERO);
    let mut survivor = serve("");
    eventually("it says what it last knew", || {
        let status = client.get::<Value>("/v1/cluster", &[("stale", true)]).unwrap_or_default();
        status["problems"].to_string().contains("old copy") && status["servers"][2].is_object()
    });
    let mut metrics = Vec::new();
    client.download("/metrics", &(), &mut metrics).unwrap();
    assert!(String::from_utf8(metrics).unwrap().contains("ripplecast_traces 1\n"));
    assert!(client.traces().unwrap_err().cause.contains("old copy"));
    survivor.kill().and_then(|()| survivor.wait()).unwrap();

    let mut survivor = serve("--take-over");
    eventually("it takes over", || client.traces().is_ok());
    let mut metrics = Vec::new();
    client.download("/metrics", &(), &mut metrics).unwrap();
    let metrics = String::from_utf8(metrics).unwrap();
    for line in metrics.lines().filter(|line| line.starts_with("ripplecast_raft_")) {
        let value: f64 = line.rsplit(' ').next().unwrap().parse().unwrap();
        assert!(value + 1. > value, "Prometheus would not see it rise: {line}");
    }
    assert!(!metrics.contains("ripplecast_raft_log_take_over 0\n"));
    survivor.kill().and_then(|()| survivor.wait()).unwrap();
    site.up(3);
    assert!(number_of_next_run(&site) > 1_000_000);
}

fn number_of_next_run(site: &Site) -> u64 {
    let run = site.json("run kept --jitter share=1% --fresh");
    run["run"].as_str().unwrap().strip_prefix("run-").unwrap().parse().unwrap()
}

#[test]
fn a_home_that_is_restored_again_and_again_gives_no_lost_runs_name_to_another() {
    let site = Site::embedded();
    import(&site, "kept", 2);
    copy(&site.path("home"), &site.path("backup"));
    let mut lost = vec![number_of_next_run(&site)];
    assert_eq!(lost, [2]);
    for round in 0..2 {
        std::fs::rename(site.path("home"), site.path(&format!("lost-{round}"))).unwrap();
        copy(&site.path("backup"), &site.path("home"));
        let first = number_of_next_run(&site);
        assert!(!lost.contains(&first), "{first} again");
        assert_eq!(number_of_next_run(&site), first + 1);
        lost.push(first);
    }
    assert_eq!(origin(&site, "kept"), 2);
}

#[test]
fn a_home_whose_folder_has_joined_a_cluster_says_so() {
    let mut site = Site::cluster(2);
    import(&site, "kept", 2);
    site.json("cluster down --dir cluster");
    site.cluster = None;
    std::fs::create_dir(site.path("home")).unwrap();
    std::fs::rename(site.path("cluster/server-0"), site.path("home/data")).unwrap();
    assert!(site.error("traces").contains("belongs to a cluster"));
}
