//! Expiry, pins and quotas.

use std::process::Stdio;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::private::{GENERATE, User};
use crate::support::{Site, eventually, free_address};

fn await_expiry(site: &Site, name: &str) {
    eventually("the events have expired", || {
        site.json(&format!("traces {name}"))["state"] == "expired"
    });
}

/// How many of three servers have a pack whose name begins so.
fn holders(site: &Site, prefix: &str) -> usize {
    let holds = |server: &usize| {
        let mut packs = std::fs::read_dir(site.data(*server).join("store/packs")).unwrap();
        packs.any(|pack| pack.unwrap().file_name().to_str().unwrap().starts_with(prefix))
    };
    (0..3).filter(holds).count()
}

fn across_traces(site: &Site) -> Value {
    json!([site.json("diff old new")["mean_step_change_ns"], site.json("nodes")["nodes"]])
}

#[test]
fn an_expired_trace_frees_its_events_and_keeps_its_summary_also_in_a_backup() {
    let site = Site::cluster(3);
    site.text(&format!("{GENERATE} --name old"));
    site.text(&format!("{GENERATE} --name new --stall rank=1,step=6,for=300ms"));
    site.text("restep new --name copy --step-count 12");
    site.text("pin copy");
    let (before, rows) = (across_traces(&site), site.json("why copy --step 7"));
    assert!(site.json("traces old")["expires_at"].is_null());

    site.text("retention --events 1s");
    ["old", "new"].into_iter().for_each(|name| await_expiry(&site, name));
    eventually("the events' space is free", || holders(&site, "trace-1-") == 0);
    assert_eq!(["summary-1-", "summary-2-", "trace-2-"].map(|it| holders(&site, it)), [3; 3]);
    let import_again = format!("{GENERATE} --name old");
    for line in [
        "diagnose old",
        "steps old",
        "run old --slow-compute by=5%",
        "tolerance old",
        "export old --format csv --output x",
        "restep old --name x --step-count 12",
        "snapshot old",
        "watch old --once",
        "pin old",
        &import_again,
    ] {
        let error = site.error(line);
        assert!(error.contains("expired"), "{line}: {error}");
    }

    site.text("backup saved");
    let home = Site::embedded();
    home.text(&format!("cluster init --from {}", site.path("saved").display()));
    for place in [&site, &home] {
        assert_eq!(across_traces(place), before);
        assert_eq!(place.json("why copy --step 7"), rows);
    }
    site.text("unpin copy");
    site.text("delete old");
    eventually("all is free", || holders(&site, "trace-") + holders(&site, "summary-1-") == 0);
}

#[test]
fn events_wait_for_the_third_copy_of_their_summary_and_what_ifs_do_not() {
    let mut site = Site::cluster(3);
    site.signal(2, Signal::KILL);
    for name in ["t", "pinned"] {
        site.text(&format!("{GENERATE} --name {name}"));
    }
    site.text("pin pinned");
    site.text("run pinned --slow-compute by=5%");
    site.text("retention --events 1ms --what-ifs 1s");
    // By the second time, a whole round of expiry has passed.
    for _ in 0..2 {
        site.text("run t --slow-compute by=5% --detach");
        eventually("the what-if has expired", || site.client().runs(None).unwrap().runs.len() <= 3);
    }
    assert_eq!(site.json("traces t")["state"], "ready");
    site.up(3);
    await_expiry(&site, "t");
    assert_eq!(holders(&site, "summary-1-"), 3);
    assert_eq!(site.client().runs(Some("pinned")).unwrap().runs.len(), 2);
}

#[test]
fn a_user_at_their_quota_gets_no_new_trace_until_they_delete_one() {
    let site = Site::cluster(2);
    let [ana, bo] = ["ana", "bo"].map(|user| User::new(&site, &format!("--user {user}")));
    assert_eq!(ana.refusal("retention --quota none"), "forbidden");
    for flags in
        ["--events 6m", "--events 0d", "--quota much", "--user ana --quota 1GB --events 1d"]
    {
        site.error(&format!("retention {flags}"));
    }
    site.text("retention --quota 100B");
    site.text("retention --quota 1GB --user bo");
    let first = ana.json(&format!("{GENERATE} --name a"));
    let usage = json!([{ "user": "ana", "used_bytes": first["stored_bytes"], "quota_bytes": 100 }]);
    for name in ["b", "c"] {
        bo.json(&format!("{GENERATE} --name {name}"));
    }
    assert_eq!(ana.json("retention")["users"], usage);
    assert_eq!(ana.refusal(&format!("{GENERATE} --name d")), "full");
    assert_eq!(ana.refusal("restep b --name d --step-count 12"), "full");
    assert_eq!(bo.refusal("pin a"), "forbidden");
    ana.json("delete a");
    ana.json(&format!("{GENERATE} --name d"));
}

#[test]
fn a_traces_age_counts_from_its_jobs_end() {
    let site = Site::cluster(2);
    site.text("retention --events 16s");
    let before_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let job = site.json("generate ocean --name long --ranks 8 --steps 12 --pace");
    let end: ripplecast_api::Timestamp = serde_json::from_value(job["expires_at"].clone()).unwrap();
    // The job takes 5 s, and expiries are rounded up to 2 s.
    assert!(end.unix_ms() >= before_ms + 20_000, "{job}");
}

#[test]
fn a_server_that_is_alone_expires_an_earlier_releases_traces_unasked() {
    let (mut site, _) = crate::upgrade::stored("0.4.0", "home");
    let (address, parent) = (free_address(), std::process::id());
    let line = format!(
        "serve --alone --data home/data --listen {address} --threads 1 --end-with-parent {parent}"
    );
    let mut server =
        site.command(&line).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    site.cluster = Some(json!({ "url": format!("http://{address}"), "token": "" }));
    let set = || site.command("retention --events 1s").output().unwrap().status.success();
    eventually("the server is ready", set);
    eventually("every trace that was built has expired", || {
        let traces = site.json("traces")["traces"].take();
        let has = |state| traces.as_array().unwrap().iter().any(|it| it["state"] == state);
        has("expired") && !has("ready") && !has("building")
    });
    server.kill().and_then(|()| server.wait()).unwrap();
}

#[test]
fn open_traces_beyond_a_users_largest_count_towards_their_quota() {
    let site = Site::cluster(2);
    let ana = User::new(&site, "--user ana");
    site.text("retention --quota 2500B");
    let open = |name: &str| {
        let header = json!({ "ranks": 64, "source": "script", "partial": false });
        ana.client()
            .post::<serde_json::Value>("/v1/uploads", &json!({ "name": name, "header": header }))
    };
    for (name, chunks, used_bytes) in [("a", 4, 0), ("b", 2, 2000), ("c", 1, 3000), ("c", 3, 5000)]
    {
        let trace = open(name).unwrap()["id"].as_u64().unwrap();
        let chunks = (0..chunks).map(|group| (16 * group, 0, vec![7; 1000]));
        crate::uploads::upload(&ana.client(), trace, chunks).unwrap();
        eventually("it is counted", || {
            ana.json("retention")["users"][0]["used_bytes"] == used_bytes
        });
    }
    assert_eq!(open("d").unwrap_err().refusal.unwrap().limit, 2500);
}

#[test]
fn watching_takes_no_quota_and_a_snapshot_counts_all_that_it_keeps() {
    use ripplecast_trace::{ChunkSink, RankId};

    let site = Site::cluster(2);
    let job = ripplecast_synth::Spec::new(ripplecast_synth::Pattern::Ocean, 4, 20, 1).in_memory();
    let uploader = ripplecast_api::upload::Uploader::new(site.client(), "job");
    uploader.begin(&job.header()).unwrap();
    (0..4).flat_map(|rank| job.chunks(RankId(rank))).for_each(|it| uploader.chunk(it).unwrap());
    uploader.flush().unwrap();
    let used_bytes = || site.json("retention")["users"][0]["used_bytes"].as_u64().unwrap();
    let take =
        |request| site.client().post::<serde_json::Value>("/v1/traces/job/snapshots", &request);
    take(json!({ "temporary": true })).unwrap();
    assert_eq!(used_bytes(), 0);

    let early_bytes = take(json!({ "name": "early" })).unwrap()["stored_bytes"].as_u64().unwrap();
    let trace = site.json("traces job")["id"].as_u64().unwrap();
    crate::uploads::upload(&site.client(), trace, [(0, 1000, vec![7; 50_000])]).unwrap();
    assert_eq!(used_bytes(), early_bytes);
    site.json("delete job");
    eventually("the later chunk is counted", || used_bytes() == early_bytes + 50_000);
    site.json("delete early");
    assert_eq!(used_bytes(), 0);
}

#[test]
fn a_recovery_that_may_have_lost_a_pin_ends_expiry_and_a_move_does_not() {
    let (site, mut earlier, mut moved) = (Site::cluster(2), Site::embedded(), Site::embedded());
    let unlimited = site.json("retention --quota 1TB");
    let limited = site.json("retention --events 90d --what-ifs 14d");
    site.json("cluster down --dir cluster");
    crate::accidents::copy(&site.path("cluster"), &earlier.path("cluster"));
    std::fs::rename(site.path("cluster"), moved.path("cluster")).unwrap();
    for (site, expected) in [(&mut moved, limited), (&mut earlier, unlimited)] {
        site.up(2);
        assert_eq!(site.json("retention"), expected);
    }
}

#[test]
fn a_folder_whose_server_went_on_from_a_copy_holds_its_traces() {
    let mut site = Site::embedded();
    let [own, copied] = ["own", "copied"].map(|it| site.path(it));
    let mut on = |data: &str, lines: &[&str]| {
        let address = free_address();
        let mut serve = site.command(&format!("serve --alone --data {data} --listen {address}"));
        let _server = crate::waits::Running(serve.stdout(Stdio::null()).spawn().unwrap());
        site.cluster = Some(json!({ "url": address, "token": "" }));
        eventually("it answers", || site.command("traces").output().unwrap().status.success());
        lines.iter().map(|line| site.json(line)).collect::<Vec<_>>()
    };
    on("own", &[&format!("{GENERATE} --name t"), "retention --events 90d"]);
    crate::accidents::copy(&own, &copied);
    on("copied", &["pin t"]);
    assert!(on("own", &["retention"])[0]["held"].is_string());
}

#[test]
fn a_server_that_is_alone_on_a_copy_may_lack_a_pin_and_so_expires_nothing() {
    let mut site = Site::embedded();
    let [own, copied] = ["own", "copied"].map(|it| site.path(it));
    let mut retention = |data: &str, flags: &str| {
        let address = free_address();
        let mut serve = site.command(&format!("serve --alone --data {data} --listen {address}"));
        let _server = crate::waits::Running(serve.stdout(Stdio::null()).spawn().unwrap());
        site.cluster = Some(json!({ "url": address, "token": "" }));
        eventually("it answers", || site.command("traces").output().unwrap().status.success());
        site.json(&format!("retention {flags}"))
    };
    let (unlimited, limited) = (retention("own", ""), retention("own", "--events 90d"));
    crate::accidents::copy(&own, &copied);
    assert_eq!([retention("own", ""), retention("copied", "")], [limited, unlimited]);
}

#[test]
fn a_trace_whose_pin_a_rollback_has_lost_stays_until_retention_is_set_again() {
    let mut site = Site::embedded();
    let log = site.path("data/control/raft");
    let start = |site: &mut Site| {
        let address = free_address();
        let mut serve = site.command(&format!("serve --alone --data data --listen {address}"));
        let server = crate::waits::Running(serve.stdout(Stdio::null()).spawn().unwrap());
        site.cluster = Some(json!({ "url": address, "token": "" }));
        eventually("it answers", || site.command("traces").output().unwrap().status.success());
        server
    };
    let server = start(&mut site);
    site.text(&format!("{GENERATE} --name t"));
    site.text("run t --slow-compute by=5%");
    site.text("retention --events 90d --what-ifs 36h");
    drop(server);
    let before_the_pin = std::fs::read(&log).unwrap();

    let server = start(&mut site);
    if site.json("traces t")["expires_at"].is_null() {
        // This machine keeps no witness of that folder, so a plain restart holds traces too.
        let kind = rustix::fs::statfs(&log).unwrap().f_type as u32;
        assert!(![0xef53, 0x0102_1994, 0x794c_7630].contains(&kind), "a restart holds a trace");
    }
    site.text("pin t");
    drop(server);
    std::fs::write(&log, before_the_pin).unwrap();

    let _server = start(&mut site);
    let cure = "ripplecast retention --events 90d --what-ifs 36h";
    assert!(["retention", "cluster status"].iter().all(|line| site.text(line).contains(cure)));
    assert_eq!(site.json("cluster status")["healthy"], true);
    site.text(&format!("{GENERATE} --name later"));
    site.text("retention --quota 1TB");
    let expires = |name| !site.json(&format!("traces {name}"))["expires_at"].is_null();
    assert_eq!(["t", "later"].map(expires), [false, true]);
    site.text("retention --events 1s");
    await_expiry(&site, "t");
    assert!(site.json("retention")["held"].is_null());
}
