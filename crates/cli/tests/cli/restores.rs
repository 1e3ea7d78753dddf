//! Backups, restores and folders that come from elsewhere.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::accidents::{copy, files};
use crate::support::{Site, eventually};
use crate::uploads::{open, read, upload};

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
    eventually("its summary is stored, and so is not among what comes later", || {
        let is_summary = |pack: &PathBuf| pack.to_str().unwrap().contains("/summary-");
        (0..3).all(|server| packs(&site.data(server)).iter().any(is_summary))
    });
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
    let gone = Vec::from_iter(later.iter().filter(|pack| !pack.exists()));
    assert!(!later.is_empty() && gone.is_empty(), "{gone:?}");
}

#[test]
fn a_home_with_an_older_catalogue_answers_nothing_from_the_lost_ones_cache() {
    let (site, fresh) = (Site::embedded(), Site::embedded());
    import(&site, "kept", 2);
    copy(&site.path("home/data/control"), &site.path("older"));
    waiting(&site, "kept --jitter share=30%");
    import(&site, "lost", 1);
    copy(&site.path("older/."), &site.path("home/data/control"));
    assert!(site.error("traces").contains("older than its data"));
    site.json("cluster recover");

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

/// As 0.4.0's manual has it.
#[test]
fn a_copy_of_a_stopped_cluster_runs_beside_its_original_as_another_cluster() {
    let mut site = Site::cluster(3);
    import(&site, "kept", 2);
    let token = site.json("access token --user ana")["token"].as_str().unwrap().to_owned();
    site.json("cluster down --dir cluster");
    let tar = |words: &str| {
        let mut tar = Command::new("tar");
        assert!(tar.args(words.split(' ')).current_dir(site.path("")).status().unwrap().success());
    };
    let mut trial = Site::embedded();
    std::fs::create_dir(trial.path("cluster")).unwrap();
    tar("-cf backup.tar -C cluster .");
    tar(&format!("-xf backup.tar -C {}", trial.path("cluster").display()));
    site.up(3);
    import(&site, "later", 1);

    trial.up(3);
    assert_eq!(origin(&trial, "kept"), 2);
    assert!(trial.error("traces later").contains("no trace"));
    trial.json("delete kept");
    let [real, tried] = [&site, &trial].map(|it| it.json("cluster status"));
    assert!(real["cluster"] != tried["cluster"] && real["servers"].as_array().unwrap().len() == 3);
    assert_eq!(origin(&site, "kept"), 2);
    let admin = site.cluster.as_ref().unwrap()["token"].as_str().unwrap();
    for token in [admin, &token] {
        let works = |site: &Site| {
            site.command("traces").env("RIPPLECAST_TOKEN", token).output().unwrap().status.success()
        };
        assert!(works(&site) && !works(&trial));
    }
}

#[test]
fn a_cluster_that_is_moved_as_a_whole_keeps_its_tokens() {
    let (old, mut new) = (Site::cluster(3), Site::embedded());
    import(&old, "kept", 2);
    old.json("cluster down --dir cluster");
    std::fs::rename(old.path("cluster"), new.path("cluster")).unwrap();
    assert_eq!(new.up(3)["token"], old.cluster.as_ref().unwrap()["token"]);
    assert_eq!(origin(&new, "kept"), 2);
}

#[test]
fn a_survivor_shows_its_log_and_is_recovered_without_using_a_lost_runs_name() {
    let mut site = Site::cluster(3);
    import(&site, "kept", 2);
    let servers = site.cluster.as_ref().unwrap()["servers"].clone();
    let url = |index: usize| servers[index]["url"].as_str().unwrap();
    site.json("cluster down --dir cluster");
    let line = |index: usize| {
        format!(
            "serve --data cluster/server-{index} --access cluster/access --machine local-{index} \
             --listen {} --end-with-parent {}",
            url(index).trim_start_matches("http://"),
            std::process::id()
        )
    };
    let serve = |site: &Site, index| {
        site.command(&line(index)).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    };
    assert!(site.error(&format!("{} --take-over", line(0))).contains("cluster recover"));
    assert!(site.error(&format!("{} --new-cluster", line(0))).contains("cluster init"));
    let client = site.client().at([url(0)]).unwrap().with_patience(Duration::ZERO);
    let survivor = serve(&site, 0);
    eventually("it says what it last knew", || {
        let status = client.get::<Value>("/v1/cluster", &[("stale", true)]).unwrap_or_default();
        status["problems"].to_string().contains("old copy") && status["servers"][2].is_object()
    });
    let mut metrics = Vec::new();
    client.download("/metrics", &(), &mut metrics).unwrap();
    assert!(String::from_utf8(metrics).unwrap().contains("ripplecast_traces 1\n"));
    assert!(client.traces().unwrap_err().cure.unwrap().contains("cluster recover"));

    let recover = format!("cluster recover {}", url(0).trim_start_matches("http://"));
    assert!(site.error("cluster recover").contains(&format!("`ripplecast {recover}`")));
    let founded = site.json(&recover);
    assert!(site.error("traces").contains("another cluster"));
    site.cluster.as_mut().unwrap()["token"] = founded["token"].clone();
    assert_eq!(site.json("traces kept")["state"], "ready");
    assert!(site.error("cluster recover").contains("has a majority"));

    // The others return, and wait until they are adopted.
    let others = [1, 2].map(|index| serve(&site, index));
    let left_out = founded["left_out"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
    site.json(&format!("cluster adopt {}", Vec::from_iter(left_out).join(",")));
    eventually("all are back", || site.json("cluster status")["healthy"] == true);
    assert!(number_of_next_run(&site) > 1_000_000);
    for mut server in others.into_iter().chain([survivor]) {
        server.kill().and_then(|()| server.wait()).unwrap();
    }
}

#[test]
fn clients_with_the_new_token_pass_by_an_old_majority_that_was_only_paused() {
    let mut site = Site::cluster(3);
    import(&site, "kept", 2);
    [0, 1].into_iter().for_each(|index| site.signal(index, Signal::STOP));
    let old = site.cluster.clone().unwrap();
    let founded =
        site.json(&format!("cluster recover {}", old["servers"][2]["url"].as_str().unwrap()));
    [0, 1].into_iter().for_each(|index| site.signal(index, Signal::CONT));
    let answering = |site: &Site| site.client().status().unwrap().cluster;
    eventually("the old majority goes on", || {
        site.client().status().is_ok_and(|it| it.leader.is_some())
    });
    assert_ne!(answering(&site), founded["cluster"]);
    site.cluster.as_mut().unwrap()["token"] = founded["token"].clone();
    (0..10).for_each(|_| assert_eq!(answering(&site), founded["cluster"]));
}

fn urls(site: &Site, servers: &[usize]) -> String {
    let url =
        |&index: &usize| site.cluster.as_ref().unwrap()["servers"][index]["url"].as_str().unwrap();
    Vec::from_iter(servers.iter().map(url)).join(",")
}

#[test]
fn adopted_servers_replace_no_chunk_that_the_cluster_has_acknowledged() {
    let (mut site, mut other) = (Site::cluster(2), Site::embedded());
    let trace = open(&site.client(), "job", 64);
    site.json("cluster down --dir cluster");
    copy(&site.path("cluster"), &other.path("cluster"));
    site.up(2);
    // A copy is recovered, and so has the higher terms.
    other.up(2);
    assert_adoption_only_fills_gaps(&site, &other, trace);
}

#[test]
fn adopted_servers_replace_no_chunk_across_a_restore_in_either_direction_or_between_two() {
    for (kept, adopted) in [(0, 1), (1, 0), (1, 2)] {
        let mut sites = [Site::cluster(2), Site::embedded(), Site::embedded()];
        let trace = open(&sites[0].client(), "job", 64);
        sites[0].json("backup backups");
        let [backups, secret] = ["backups", "cluster/access"].map(|it| sites[0].path(it));
        for site in &mut sites[1..=kept.max(adopted)] {
            std::fs::create_dir(site.path("cluster")).unwrap();
            copy(&secret, &site.path("cluster/access"));
            site.up(2);
            site.json(&format!("cluster init --from {}", backups.display()));
        }
        // A restart after further changes gives it the higher term.
        (0..20).for_each(|number| _ = open(&sites[adopted].client(), &format!("t{number}"), 1));
        sites[adopted].json("cluster down --dir cluster");
        sites[adopted].up(2);
        assert_adoption_only_fills_gaps(&sites[kept], &sites[adopted], trace);
    }
}

fn assert_adoption_only_fills_gaps(site: &Site, other: &Site, trace: u64) {
    for (side, ranks, byte) in [(site, 0..32, 1), (other, 0..64, 2)] {
        upload(&side.client(), trace, ranks.map(|rank| (rank, 0, vec![byte]))).unwrap();
    }
    // Its version then passes the other's term, unless that is a recovery's.
    (0..60).for_each(|number| _ = open(&site.client(), &format!("t{number}"), 1));
    site.json(&format!("cluster adopt --force {}", urls(other, &[0, 1])));
    let client = site.client();
    eventually("all four have their copies", || {
        let status = client.status().unwrap();
        status.servers.iter().filter(|it| it.alive).count() == 4 && status.under_replicated == 0
    });
    for rank in 0..64 {
        assert_eq!(read(&client, trace, rank, 0).unwrap(), [if rank < 32 { 1 } else { 2 }]);
    }
    upload(&client, trace, (0..32).map(|rank| (rank, 0, vec![1]))).unwrap();
}

#[test]
fn a_cluster_with_ids_from_before_tags_adopts_no_server_of_an_unrelated_one() {
    let [(mut site, _), (mut other, _)] =
        ["0.3.0", "0.1.0"].map(|it| crate::upgrade::stored(it, "cluster"));
    // Other tests start these too, so they get ports and a secret of their own.
    for side in [&site, &other] {
        let file = side.path("cluster/cluster.json");
        let mut layout: Value = serde_json::from_slice(&std::fs::read(&file).unwrap()).unwrap();
        layout["ports"] = json!([(); 3].map(|()| crate::support::free_port()));
        std::fs::write(file, layout.to_string()).unwrap();
        std::fs::remove_dir_all(side.path("cluster/access")).ok();
    }
    site.up(3);
    copy(&site.path("cluster/access"), &other.path("cluster/access"));
    other.up(3);
    let refusal = site.error(&format!("cluster adopt --force {}", urls(&other, &[0])));
    assert!(refusal.contains("was ever in this cluster"), "{refusal}");
}

pub fn number_of_next_run(site: &Site) -> u64 {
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

#[test]
fn logs_that_were_all_rolled_back_give_out_no_name_of_a_run_that_is_still_stored() {
    let mut site = Site::cluster(3);
    import(&site, "kept", 2);
    site.json("cluster down --dir cluster");
    let logs = [0, 1, 2].map(|server| site.data(server).join("control/raft"));
    let earlier = logs.each_ref().map(|log| std::fs::read(log).unwrap());
    site.up(3);
    assert!(number_of_next_run(&site) < 1_000_000);
    site.json("cluster down --dir cluster");
    logs.iter().zip(earlier).for_each(|(log, then)| std::fs::write(log, then).unwrap());
    site.up(3);
    assert!(number_of_next_run(&site) > 1_000_000);
}

#[test]
fn a_permanent_id_stands_for_no_other_run_after_all_data_is_rolled_back() {
    let site = Site::embedded();
    let kept = import(&site, "t", 2)["run"].as_str().unwrap().to_owned();
    let name = |run: &Value| run["permanent_id"].as_str().unwrap().to_owned();
    let kept = name(&site.json(&format!("wait {kept}")));
    let log = site.path("home/data/control/raft");
    let earlier = std::fs::read(&log).unwrap();
    let lost = site.json("run t --jitter share=2%");
    std::fs::write(log, earlier).unwrap();
    let of_lost = format!("/{}-", lost["run"].as_str().unwrap());
    for pack in
        packs(&site.path("home")).iter().filter(|it| it.to_str().unwrap().contains(&of_lost))
    {
        std::fs::remove_file(pack).unwrap();
    }
    let later = site.json("run t --jitter share=30%");
    assert_eq!(later["run"], lost["run"]);
    for command in ["wait", "steps", "cancel", "delete", "compare t", "diff t"] {
        let refusal = site.error(&format!("{command} {}", name(&lost)));
        assert!(refusal.contains(&format!("there is no {}", name(&lost))), "{refusal}");
    }
    assert_eq!(site.json(&format!("wait {}", name(&later)))["digest"], later["digest"]);
    assert_eq!(site.json(&format!("why {kept} --step 5"))["origin"]["rank"], 2);
    site.json(&format!("delete {}", name(&later)));
}
