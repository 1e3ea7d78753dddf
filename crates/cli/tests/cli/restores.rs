//! Backups, restores and folders that come from elsewhere.

use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use crate::accidents::{copy, files};
use crate::support::Site;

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
    crate::support::eventually("only the lost packs are left", || {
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
