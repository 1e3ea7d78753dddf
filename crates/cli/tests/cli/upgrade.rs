//! Opens a home and a cluster's folders that each release wrote, and left in mid-run.
//!
//! The scripts in `data` make them.

use std::process::{Command, Output, Stdio};
use std::time::Duration;

use serde_json::{Value, json};

use crate::support::{Site, eventually, free_address, int};
use crate::waits::Running;

const RELEASES: [&str; 7] = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"];

/// Before 0.6.0 its random noise restarted elsewhere, so it then has only what its release stored.
const NOISY: &str = "run-3";

fn had_other_noise(said: &Value) -> bool {
    text(&said["release"]) < "0.6.0"
}

fn stores_totals(said: &Value) -> bool {
    text(&said["release"]) < "0.3.0"
}

/// Since 0.5.0, a cluster's folders show that they are copies, and go on as a new cluster.
fn keeps_tokens(site: &Site, said: &Value) -> bool {
    site.cluster.is_none() || text(&said["release"]) < "0.5.0"
}

/// A site with both stored copies, and what the release said about the one called `name`.
pub fn stored(release: &str, name: &str) -> (Site, Value) {
    let site = unpacked(release);
    let said = std::fs::read(site.path(&format!("{name}.json"))).unwrap();
    let mut said: Value = serde_json::from_slice(&said).unwrap();
    if let Some(fields) = said.as_object_mut() {
        fields.insert("release".to_owned(), release.into());
    }
    (site, said)
}

fn unpacked(release: &str) -> Site {
    let site = Site::embedded();
    let archive = format!("{}/tests/data/{release}/stored.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let tar = Command::new("tar").args(["-xJf", &archive, "-C"]).arg(site.path("")).status();
    assert!(tar.unwrap().success());
    site
}

/// The host and path that a stored server's `folder` had, from the log in that of a `voter`.
pub fn former_name(site: &Site, voter: &str, folder: &str) -> String {
    let log = std::fs::read(site.path(voter).join("control/raft")).unwrap();
    let end = log.windows(voter.len()).position(|it| it == voter.as_bytes()).unwrap();
    // A text follows its length.
    let is_start = |&at: &usize| usize::from(log[at - 1]) == end - at + voter.len();
    let start = (1..end).rfind(|at| is_start(at) && log[*at..end].contains(&b':')).unwrap();
    format!("{}{folder}", String::from_utf8_lossy(&log[start..end]))
}

/// Starts the stored cluster's servers under their former names, as in the folders where they were.
fn start_in_place(site: &mut Site) -> Vec<Running> {
    ripplecast_server::access::set_up(&site.path("cluster/access"), &[]).unwrap();
    let addresses = [(); 3].map(|()| free_address());
    let start = |(index, address)| {
        let (data, join) = (format!("cluster/server-{index}"), addresses.join(","));
        let line = format!(
            "serve --data {data} --name {} --machine local-{index} --access cluster/access \
             --listen {address} --join {join} --threads 2",
            former_name(site, &data, &data)
        );
        Running(site.command(&line).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    };
    let running = Vec::from_iter(addresses.iter().enumerate().map(start));
    site.cluster = Some(json!({
        "url": addresses.map(|it| format!("http://{it}")).join(","),
        "token": std::fs::read_to_string(site.path("cluster/access/admin.token")).unwrap().trim(),
        "servers": Value::from_iter(running.iter().map(|it| json!({ "pid": it.0.id() }))),
    }));
    let client = site.client().with_patience(Duration::ZERO);
    for server in client.servers().iter().map(|url| client.at([url]).unwrap()) {
        eventually("the server is ready", || server.get::<bool>("/readyz", &()).is_ok());
    }
    running
}

/// What the `--json` of earlier releases printed for a fraction. They read the reply's digits into a
/// float before they placed the point, which rounds twice.
fn as_reprinted(fraction: f64) -> f64 {
    let text = fraction.to_string();
    let places = text.split_once('.').map_or(0, |(_, places)| places.len());
    let [digits, divisor] = [text.replace('.', ""), format!("1e{places}")].map(|it| it.parse());
    digits.unwrap_or(f64::NAN) / divisor.unwrap()
}

/// Whether `now` has all that `then` had.
fn keeps(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (_, Value::Object(then)) => then.iter().all(|(key, then)| keeps(&now[key], then)),
        (Value::Array(now), Value::Array(then)) => {
            now.len() >= then.len() && now.iter().zip(then).all(|(now, then)| keeps(now, then))
        }
        (Value::Number(number), _) if number.is_f64() => {
            now == then || *then == as_reprinted(number.as_f64().unwrap())
        }
        _ => now == then,
    }
}

fn times(steps: &Value) -> Vec<Value> {
    let times = |it: &Value| json!([it["step"], it["start_ns"], it["duration_ns"]]);
    steps.as_array().unwrap().iter().map(times).collect()
}

/// Where waiting began and which steps are unusual take detail, so this has each of those traces rebuilt.
fn assert_old_steps_and_waits_are_kept(site: &Site, said: &Value, is_asked: fn(&str) -> bool) {
    let find = |runs: &Value, key: &str, wanted: &Value| {
        runs["runs"].as_array().unwrap().iter().rfind(|it| it[key] == *wanted).cloned().unwrap()
    };
    for (run, steps) in said["steps"].as_object().unwrap() {
        if is_asked(text(&find(said, "run", &json!(run))["trace"])) {
            assert_eq!(times(&site.json(&format!("steps {run}"))["steps"]), times(steps));
        }
    }
    let waits = |run: &str| site.json(&format!("waits {run}"))["ranks"].take();
    for (run, ranks) in said["ranks"].as_object().into_iter().flatten() {
        let then = find(said, "run", &json!(run));
        if !is_asked(text(&then["trace"]))
            || run == NOISY && had_other_noise(said) && !stores_totals(said)
        {
            continue;
        }
        let (now, mut ranks) = (waits(run), ranks.clone());
        // No release stored where waiting began, so that is as this one finds it on the same timeline.
        let successor = find(&site.json("runs"), "digest", &then["digest"]);
        let has_detail = successor["run"] != then["run"];
        let began = if has_detail { waits(text(&successor["run"])) } else { ranks.clone() };
        let total = |all: &Value| {
            all.as_array().unwrap().iter().map(|it| int(&it["caused_ns"])).sum::<i64>()
        };
        assert_eq!(total(&now), total(&ranks), "{run}");
        for (rank, own) in ranks.as_array_mut().unwrap().iter_mut().enumerate() {
            // What 0.2.0 called `caused_ns` is `direct_ns`.
            if own.get("direct_ns").is_none() {
                own["direct_ns"] = own["caused_ns"].take();
            }
            own["caused_ns"] = began[rank]["caused_ns"].clone();
        }
        assert!(keeps(&now, &ranks), "{run}: {now}\n{ranks}");
    }
}

fn assert_noisy_is_refused(site: &Site, question: &str) {
    let no_detail = site.error(question);
    let again = "`ripplecast run sea --jitter node=1,share=2% --seeds 3`";
    assert!(no_detail.contains("earlier release") && no_detail.contains(again), "{no_detail}");
}

/// Asks nothing that needs `cg` to be rebuilt.
fn assert_old_runs_are_kept(site: &Site, said: &Value) {
    let runs = site.json("runs");
    assert!(keeps(&runs["runs"], &said["runs"]), "{runs}\n{}", said["runs"]);
    if stores_totals(said) {
        let ranks = site.json(&format!("waits {NOISY}"))["ranks"].take();
        let waits = ranks.as_array().unwrap().iter().map(|it| it["waiting_ns"].clone());
        assert_eq!(Value::from_iter(waits), said["waits"]);
    } else if had_other_noise(said) {
        assert_noisy_is_refused(site, &format!("waits {NOISY}"));
    }
    assert_old_steps_and_waits_are_kept(site, said, |trace| trace != "cg");
    assert_eq!(site.json("stalls run-1")["stalls"][0]["step"], 8);
    assert_eq!(site.json("compare run-3")["base"], "run-1");
}

fn assert_whole(site: &Site, said: &Value) {
    assert_whole_but_cg(site, said);
    assert_old_steps_and_waits_are_kept(site, said, |trace| trace == "cg");
}

fn assert_whole_but_cg(site: &Site, said: &Value) {
    let why = site.json("why sea --step 8");
    assert_eq!(why["origin"]["rank"], 7);
    assert_ne!(why["run"], "run-1");

    site.json("generate ring --name open --ranks 32 --steps 5 --part 1/2");
    site.json("generate ring --name new --ranks 32 --steps 5");
    assert_eq!(site.json("wait open")["digest"], site.json("wait new")["digest"]);

    let unfinished = site.json(&format!("wait {}", said["unfinished"].as_str().unwrap()));
    let again = site.json("run sea --jitter node=1,share=2% --seeds 64");
    assert_eq!(unfinished["variants"], again["variants"]);
    assert_eq!(unfinished["against_recording"]["base"], why["run"]);

    assert_old_runs_are_kept(site, said);
    if said.get("ranks").is_some() {
        let why = site.json("why run-7 --step 8");
        assert_eq!((&why["run"], &why["origin"]["rank"]), (&json!("run-7"), &json!(7)));
    }
    let why = format!("why {NOISY} --step 8");
    match had_other_noise(said) {
        true => assert_noisy_is_refused(site, &why),
        false => assert_eq!(site.json(&why)["origin"]["rank"], 7),
    }
    if keeps_tokens(site, said) {
        assert_eq!(site.json("access revoke ana")["tokens"], 1);
    }
    site.json("delete run-3");
}

#[test]
fn a_released_home_opens_whole_and_rebuilds_only_what_is_asked_for() {
    for release in RELEASES {
        let (site, said) = stored(release, "home");
        // The first has an unfinished run, so its rebuild begins at once.
        for trace in &said["traces"].as_array().unwrap()[1..] {
            let now = site.json(&format!("traces {}", text(&trace["trace"])));
            assert!(keeps(&now, trace), "{now}\n{trace}");
        }
        assert_old_runs_are_kept(&site, &said);
        assert_whole_but_cg(&site, &said);
        assert!(keeps(&site.json("traces cg"), &said["traces"][1]));
        assert_old_steps_and_waits_are_kept(&site, &said, |trace| trace == "cg");
        assert_ne!(site.json("wait cg")["run"], said["traces"][1]["run"]);
    }
}

/// Nothing here depends on whether the graphs are built again.
#[test]
fn a_home_and_a_cluster_of_the_last_release_keep_all_that_they_said() {
    for (release, kind) in
        ["0.5.0", "0.6.0", "0.7.0"].into_iter().flat_map(|it| [(it, "home"), (it, "cluster")])
    {
        let (mut site, said) = stored(release, kind);
        if kind == "cluster" {
            site.up(3);
        }
        assert!(keeps(&site.json("runs")["runs"], &said["runs"]));
        for (run, steps) in said["steps"].as_object().unwrap() {
            assert_eq!(times(&site.json(&format!("steps {run}"))["steps"]), times(steps));
        }
        assert_eq!(site.json("why sea --step 8")["origin"]["rank"], 7);
        site.json(&format!("wait {}", text(&said["unfinished"])));
        site.json("generate ring --name open --ranks 32 --steps 5 --part 1/2");
        assert_eq!(site.json("wait open")["state"], "ready");
    }
}

#[test]
fn a_released_run_has_detail_unless_its_timeline_has_changed_and_chosen_steps_are_kept() {
    for release in &RELEASES[1..] {
        let (site, said) = stored(release, "home");
        for then in said["runs"].as_array().unwrap() {
            let export = format!("export {} --format csv --output -", text(&then["run"]));
            let Output { status, stderr, .. } = site.command(&export).output().unwrap();
            if status.success() {
                let runs = site.json("runs");
                let is_successor = |it: &&Value| it["digest"] == then["digest"] && *it != then;
                let mut runs = runs["runs"].as_array().unwrap().iter();
                let successor = text(&runs.rfind(is_successor).unwrap()["run"]);
                assert_ne!(successor, then["run"]);
                let fresh = format!("export {successor} --format csv --output -");
                assert_eq!(site.text(&export), site.text(&fresh));
                continue;
            }
            let has = |key| !then["scenario"][key].is_null();
            assert!(has("costs") || has("jitter"), "{then}");
            let again = site.json(&named_command(&String::from_utf8(stderr).unwrap()));
            assert_eq!((&again["trace"], &again["scenario"]), (&then["trace"], &then["scenario"]));
            assert_ne!(again["digest"], then["digest"]);
        }
        let halves = site.json("traces halves");
        assert_eq!([&halves["steps"], &halves["first_step"]].map(int), [6, 100]);
    }
}

#[test]
fn the_steps_of_a_released_run_are_marked_by_its_detail_or_not_at_all() {
    let marks = |reply: &Value| {
        reply["steps"].as_array().unwrap().iter().filter(|it| it["unusual"] == true).count()
    };
    let site = unpacked("unusual");
    let first = site.json("steps run-2");
    site.json("stalls run-2");
    let later = site.json("steps run-2");
    assert!(marks(&later) > 0 && later["unmarked"].is_null());
    // A busy machine may not have run it again in time.
    assert!(first == later || marks(&first) == 0 && first["unmarked"].is_string(), "{first}");

    let (site, _) = stored("0.5.0", "home");
    assert_eq!(marks(&site.json(&format!("steps {NOISY}"))), 0);
    assert!(site.text(&format!("steps {NOISY}")).contains("is not known"));
}

/// The runs of `data/edges`, where one graph has more edges now, and another a repaired clock.
#[test]
fn a_run_keeps_its_detail_under_another_digest_exactly_if_no_event_moves() {
    let (site, said) = stored("edges", "home");
    let mut kept = Vec::new();
    for then in said.as_array().unwrap() {
        let (run, flags) = (text(&then["run"]), text(&then["flags"]));
        let export = |run| format!("export {run} --format csv --output -");
        let answer = site.command(&export(run)).output().unwrap();
        let again = site.json(&format!("run {flags}"));
        assert_ne!(again["digest"], then["digest"], "{flags}");
        let is_same = site.text(&export(text(&again["run"]))) == then["rows"];
        assert_eq!(answer.status.success(), is_same, "{flags}");
        if is_same {
            assert_eq!(String::from_utf8(answer.stdout).unwrap(), then["rows"], "{flags}");
            assert_eq!(site.json(&format!("why {run} --step 2"))["run"], run);
        }
        assert_eq!(times(&site.json(&format!("steps {run}"))["steps"]), times(&then["steps"]));
        kept.push(is_same);
    }
    assert_eq!(kept, [true, true, true, false, false, false, false]);
}

pub fn named_command(refusal: &str) -> String {
    let (_, again) = refusal.split_once("`ripplecast ").unwrap_or_else(|| panic!("{refusal}"));
    again.split('`').next().unwrap().to_owned()
}

#[test]
fn kills_during_an_upgrade_lose_nothing() {
    for release in RELEASES {
        let (site, said) = stored(release, "home");
        for life_ms in (0..30).map(|round| 10 * round) {
            let mut command = site.command("why sea --step 8");
            let mut child = command.stdout(Stdio::null()).spawn().unwrap();
            std::thread::sleep(Duration::from_millis(life_ms));
            child.kill().unwrap();
            child.wait().unwrap();
        }
        assert_whole(&site, &said);
    }
}

#[test]
fn a_released_cluster_rebuilds_every_trace_by_itself() {
    for release in RELEASES {
        let (mut site, said) = stored(release, "cluster");
        let in_place = (release < "0.5.0").then(|| start_in_place(&mut site));
        if in_place.is_none() {
            site.up(3);
        }
        eventually("cg has a new as-recorded run", || {
            let run = &site.json("traces cg")["run"];
            !run.is_null() && *run != said["traces"][1]["run"]
        });
        let mut as_ana = site.command("traces");
        as_ana.env("RIPPLECAST_TOKEN", text(&said["token"]));
        assert_eq!(as_ana.output().unwrap().status.success(), keeps_tokens(&site, &said));
        if let Some(submit) = said.get("submit") {
            let repeated: Value = site.client().post("/v1/runs", submit).unwrap();
            assert_eq!(repeated["run"], said["unfinished"]);
        }
        assert_whole(&site, &said);
    }
}

#[test]
fn a_trial_of_the_upgrade_on_copied_folders_is_whole_and_takes_no_token_of_the_original() {
    for release in &RELEASES[..4] {
        let (mut trial, said) = stored(release, "cluster");
        trial.up(3);
        let mut as_ana = trial.command("traces");
        let refusal = as_ana.env("RIPPLECAST_TOKEN", text(&said["token"])).output().unwrap();
        assert!(String::from_utf8_lossy(&refusal.stderr).contains("token"), "{release}");
        assert!(!refusal.status.success());
        assert_old_runs_are_kept(&trial, &said);
        trial.json("generate ring --name open --ranks 32 --steps 5 --part 1/2");
        assert_eq!(trial.json("wait open")["state"], "ready");
    }
}

#[test]
fn a_released_backup_that_is_tried_beside_its_upgraded_original_takes_no_servers_place() {
    let [(mut site, said), (trial, _)] = [(); 2].map(|()| stored("0.4.0", "cluster"));
    let mut servers = start_in_place(&mut site);
    let (client, address) = (site.client(), free_address());
    let state = |url: &str| client.server_state(url).ok().filter(|it| it.waiting.is_none());
    let original = state(&client.servers()[2]).unwrap().server;
    site.signal(2, rustix::process::Signal::STOP);
    let line = format!(
        "serve --data cluster/server-2 --access {} --listen {address} --join {}",
        site.path("cluster/access").display(),
        client.servers().join(",")
    );
    let _tried = Running(trial.command(&line).stdout(Stdio::null()).spawn().unwrap());
    eventually("the copy has joined", || state(&address).is_some());
    assert_ne!(state(&address).unwrap().server, original);
    site.signal(2, rustix::process::Signal::CONT);
    eventually("the original is back", || {
        client.status().unwrap().servers.iter().any(|it| it.id == original && it.alive)
    });
    assert_whole(&site, &said);
    assert!(servers[2].0.try_wait().unwrap().is_none());
}

/// The traces of `data/uneven`, which release 0.1.0 accepted and 0.2.0 refused.
fn assert_uneven_traces_open(site: &Site, said: &Value) {
    for then in said["traces"].as_array().unwrap() {
        let name = text(&then["trace"]);
        assert_eq!(site.json(&format!("traces {name}"))["error"], Value::Null);
        let run = site.json(&format!("run {name} --slow-compute by=10%"));
        let now = site.json(&format!("traces {name}"));
        assert_eq!(run["against_recording"]["base"], now["run"]);
        for kept in ["state", "events", "total_ns", "partial"] {
            assert_eq!(now[kept], then[kept], "{name}'s {kept}");
        }
        let rows = site.text(&format!("export {name} --format csv --output -")).lines().count();
        assert_eq!(rows as i64 - 1, int(&then["events"]));
        let warning = if name == "unread" { "may_be_cut_off" } else { "accepted_earlier" };
        let findings = now["health"]["findings"].as_array().unwrap();
        assert!(findings.iter().any(|it| it["name"] == warning), "{now}");
    }
    assert!(keeps(&site.json("runs")["runs"], &said["runs"]));
    site.json("restep ring --name again");
}

#[test]
fn traces_that_one_release_accepted_open_whatever_the_next_made_of_them() {
    for home in ["accepted", "stranded"] {
        let (site, said) = stored("uneven", "home");
        std::fs::rename(site.path(home), site.path("home")).unwrap();
        assert_uneven_traces_open(&site, &said);
    }
}

#[test]
fn a_cluster_builds_the_traces_that_an_earlier_release_stranded() {
    let (mut site, said) = stored("uneven", "cluster");
    site.up(3);
    eventually("the oldest has a new as-recorded run", || {
        let run = &site.json("traces unread")["run"];
        !run.is_null() && *run != said["traces"][0]["run"]
    });
    assert_uneven_traces_open(&site, &said);
}

#[test]
fn a_job_with_unread_sends_imports_afresh_and_a_cut_off_table_does_not() {
    let (site, said) = stored("uneven", "home");
    let imported = site.json("import spool --name unread");
    assert_eq!(imported["events"], said["traces"][0]["events"]);
    assert_eq!((int(&imported["health"]["unmatched"]), &imported["partial"]), (2, &Value::Null));
    assert!(site.error("import ring.csv --name ring").contains("rank 1 is cut off"));
}

#[test]
fn runs_whose_steps_were_found_otherwise_are_not_compared() {
    let (site, said) = stored("changed", "home");
    let earlier = text(&said["slowed"]);
    let refusal = site.error(&format!("compare doubling {earlier}"));
    assert!(refusal.contains("differ, since doubling was built again"), "{refusal}");
    let again = site.json(&named_command(&refusal));
    site.json(&format!("compare doubling {}", text(&again["run"])));
    site.json(&format!("compare {earlier}"));
    // The steps of this one are marked.
    site.json("compare irregular run-1");
}

#[test]
fn a_part_adds_nothing_to_an_import_that_an_earlier_release_read_otherwise() {
    let (site, _) = stored("begun", "home");
    assert!(site.error("import eight --name begun --part 1/2").contains("another name"));
    assert_eq!(site.json("traces begun")["state"], "uploading");
    site.json("import eight --name new");
}

#[test]
fn a_trace_whose_sizes_of_nothing_were_stored_as_unknown_says_so() {
    let (site, _) = stored("changed", "home");
    let look = |name: &str| {
        let delays = "--delay rank=0,step=1,for=50ms --delay rank=1,step=3,for=50ms";
        let total_ms = int(&site.json(&format!("run {name} {delays}"))["total_ns"]) / 1_000_000;
        (
            total_ms,
            site.text(&format!("traces {name}")).contains("import it again under another name"),
        )
    };
    assert_eq!(look("empty"), (104, true));
    site.json("import empty.csv --name new");
    assert_eq!(look("new"), (54, false));
}

#[test]
fn a_run_that_waited_through_an_upgrade_gives_what_its_request_gives_now() {
    let (site, said) = stored("changed", "home");
    let mended = "--delay rank=7,step=4,for=2s --trim rank=7,over=1s,to=20ms,times=predicted";
    let flags = ["--costs model".to_owned(), format!("{mended} --network latency=+1us")];
    for (run, flags) in said["unfinished"].as_array().unwrap().iter().zip(flags) {
        let resumed = site.json(&format!("wait {}", text(run)));
        let fresh = site.json(&format!("run sea --fresh --jitter share=2% --seeds 64 {flags}"));
        assert_eq!(resumed["variants"], fresh["variants"], "{flags}");
        site.json(&format!("why {} --step 4", text(run)));
    }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}
