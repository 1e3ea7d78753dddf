//! `backup` and `cluster init --from`, between homes and clusters of any size.

mod keep;
mod load;
mod meddling;
mod odd_bucket;
mod random_use;
mod released;
mod s3;

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use ripplecast_api::{Client, ClientConfig, ErrorKind, RunState};
use serde_json::{Value, json};

use crate::accidents::files;
use crate::support::{Site, eventually, free_address, free_port, int};
use crate::uploads::{open, opening, read, upload};
use crate::waits::Running;

const GENERATE: &str =
    "generate ocean --name sea --ranks 64 --steps 12 --stall rank=7,step=8,for=300ms";

/// Bytes that no other chunk has.
fn chunk(rank: u32, number: u32, size_bytes: usize) -> (u32, u32, Vec<u8>) {
    let mut bytes = vec![0; size_bytes];
    blake3::Hasher::new()
        .update(format!("{rank}/{number}").as_bytes())
        .finalize_xof()
        .fill(&mut bytes);
    (rank, number, bytes)
}

/// What a published run says of itself, and its detail, which is simulated again from its stored data.
fn answers(site: &Site, run: &str) -> [Value; 4] {
    let id = site.json(&format!("wait {run}"))["run"].as_str().unwrap().to_owned();
    let digest = site.json(&format!("wait {id}"))["digest"].clone();
    assert!(digest.is_string());
    let ask = |question: &str| site.json(&question.replace("RUN", run));
    [digest, ask("steps RUN"), ask("waits RUN"), ask("why RUN --step 1")]
}

fn restore(site: &Site, backups: &Path) -> Value {
    site.json(&format!("cluster init --from {}", backups.display()))
}

fn largest(folder: &Path) -> PathBuf {
    files(folder).into_iter().max_by_key(|file| file.metadata().unwrap().len()).unwrap()
}

/// Of the only backup in a folder.
fn hash_and_catalogue(backups: &Path) -> (String, PathBuf) {
    let manifest = files(&backups.join("backups")).remove(0);
    let hash = manifest.file_stem().unwrap().to_str().unwrap().split_once('-').unwrap().1;
    let manifest: Value = serde_json::from_slice(&std::fs::read(&manifest).unwrap()).unwrap();
    let is_catalogue = |file: &PathBuf| file.ends_with(manifest["catalogue"].as_str().unwrap());
    (hash.to_owned(), files(backups).into_iter().find(is_catalogue).unwrap())
}

fn flip_a_bit(file: &Path) {
    let mut bytes = std::fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(file, bytes).unwrap();
}

#[test]
fn a_home_moves_to_a_cluster_and_back_with_the_same_answers() {
    let home = Site::embedded();
    home.json(GENERATE);
    home.json("generate ring --name source --ranks 1100 --steps 8");
    home.json("restep source --name derived --step-count 4");
    home.json("delete source");
    let what_if = home.json("run sea --jitter share=2%")["run"].as_str().unwrap().to_owned();
    let runs = ["sea", "derived", &what_if];
    let (truth, backups) = (runs.map(|run| answers(&home, run)), home.path("backups"));
    let made = home.json("backup backups");
    assert_eq!([&made["backup"], &made["traces"], &made["published_runs"]], [1, 2, 3]);
    assert_eq!(made["copied_bytes"], made["bytes"]);
    assert_eq!(home.json("backup backups")["copied_bytes"], 0);
    let later = home.json("run sea --slow-compute by=5%");

    let cluster = Site::cluster(4);
    assert_eq!(restore(&cluster, &backups)["sent_bytes"], made["bytes"]);
    assert_eq!(runs.map(|run| answers(&cluster, run)), truth);
    assert_eq!(cluster.json("diagnose sea"), home.json("diagnose sea"));
    let again = cluster.json("run sea --slow-compute by=5%");
    assert_eq!(again["digest"], later["digest"]);
    assert_ne!(again["run"], later["run"], "a name that the backup does not know is not given out");

    let next = cluster.json(&format!("backup {}", backups.display()));
    assert!(next["backup"] == 3 && int(&next["copied_bytes"]) < int(&next["bytes"]) / 4, "{next}");
    let other_home = Site::embedded();
    restore(&other_home, &backups);
    assert_eq!(runs.map(|run| answers(&other_home, run)), truth);
    let run = again["run"].as_str().unwrap();
    assert_eq!(answers(&other_home, run), answers(&cluster, run));
    assert_eq!(restore(&other_home, &backups)["sent_bytes"], 0);
    assert!(home.error("backup backups").contains("another URL"), "the two have parted");
}

#[test]
fn many_small_runs_share_a_few_objects_which_are_kept_mended_and_pruned() {
    let site = Site::cluster(3);
    site.json(GENERATE);
    site.json("generate ocean --name large --ranks 512 --steps 12");
    let (client, backups) = (site.client(), site.path("backups"));
    let runs = Vec::from_iter((0..170).map(|seed| {
        let request = json!({"trace": "sea", "scenario": {"jitter": "share=2%", "seed": seed}});
        let run = client.post("/v1/runs", &request).unwrap();
        client.wait_for_run(run, |_| {}).unwrap().run.to_string()
    }));
    let first = site.json("backup backups");
    assert_eq!([&first["published_runs"], &first["copied_bytes"]], [&json!(172), &first["bytes"]]);
    assert!(files(&backups).len() < 20);
    let archives = || {
        let manifest = std::fs::read(files(&backups.join("backups")).remove(0)).unwrap();
        let manifest: Value = serde_json::from_slice(&manifest).unwrap();
        [0, 1].map(|at| {
            let hash = manifest["archives"][at]["hash"].as_str().unwrap();
            backups.join(format!("bundles/{}/{hash}", &hash[..2]))
        })
    };

    let [changed, kept] = archives();
    site.json(&format!("delete {}", runs[5]));
    assert_eq!(site.json("backup backups --keep 1")["published_runs"], 171);
    assert!(!changed.exists() && archives().contains(&kept));
    flip_a_bit(&kept);
    assert!(site.error("backup backups --check").contains("damaged"));
    assert_eq!(site.json("backup backups --verify")["mended_objects"], 1);

    let restored = Site::cluster(2);
    let done = restore(&restored, &backups);
    assert_eq!(done["sent_bytes"], done["bytes"]);
    assert_eq!(restored.json("runs"), site.json("runs"));
    for run in ["sea", "large", &runs[0], &runs[169]] {
        assert_eq!(answers(&restored, run), answers(&site, run));
    }
    // That fails if anything is missing which the catalogue refers to.
    assert_eq!(restored.json("backup again")["chunks"], first["chunks"]);
}

#[test]
fn what_earlier_releases_stored_is_backed_up_before_it_is_rebuilt() {
    for release in ["0.1.0", "0.2.0", "0.3.0", "0.4.0"] {
        let ((home, _), restored) = (crate::upgrade::stored(release, "home"), Site::embedded());
        home.json("backup backups");
        restore(&restored, &home.path("backups"));
        let digests = |site: &Site| {
            let runs = site.json("runs")["runs"].as_array().unwrap().clone();
            Vec::from_iter(
                runs.iter().filter(|run| !run["digest"].is_null()).map(|run| run["digest"].clone()),
            )
        };
        let (kept, all) = (digests(&restored), digests(&home));
        assert!(!kept.is_empty() && kept.iter().all(|run| all.contains(run)));
        let traces = home.json("traces")["traces"].as_array().unwrap().clone();
        let ready = traces.iter().find(|trace| trace["state"] == "ready").unwrap();
        let run = format!("run {} --jitter share=3%", ready["trace"].as_str().unwrap());
        assert_eq!(restored.json(&run)["digest"], home.json(&run)["digest"]);
    }
}

#[test]
fn an_open_trace_is_copied_as_it_grows_and_goes_on_after_a_restore() {
    let site = Site::cluster(3);
    let (client, chunks) =
        (site.client(), |number| (0..2048).step_by(8).map(move |rank| chunk(rank, number, 500)));
    let trace = open(&client, "open", 2048);
    for number in 0..3 {
        upload(&client, trace, chunks(number)).unwrap();
        let made = site.json("backup backups");
        assert_eq!([&made["chunks"], &made["copied_bytes"]], [256 * (number + 1), 256 * 500]);
    }
    upload(&client, trace, chunks(3)).unwrap();

    let restored = Site::cluster(2);
    restore(&restored, &site.path("backups"));
    let client = restored.client();
    assert_eq!(read(&client, trace, 2040, 2).unwrap(), chunk(2040, 2, 500).2);
    assert_eq!(read(&client, trace, 2040, 3).unwrap_err().kind, ErrorKind::NotFound);
    assert_eq!(upload(&client, trace, [chunk(8, 1, 7)]).unwrap_err().kind, ErrorKind::Conflict);
    upload(&client, trace, chunks(2).chain(chunks(3))).unwrap();
    client.post::<Value>(&format!("/v1/uploads/{trace}/seal"), &json!({ "cut": true })).unwrap();
    assert_eq!(client.get::<Value>("/v1/traces/open", &()).unwrap()["stored_bytes"], 4 * 256 * 500);
}

#[test]
fn a_backup_with_any_object_lost_or_damaged_is_refused_and_the_next_one_mends_it() {
    let (home, target) = (Site::embedded(), Site::embedded());
    home.json(GENERATE);
    home.json("backup backups");
    let backups = home.path("backups");
    let accidents: [fn(&Path); 3] = [
        |file| std::fs::remove_file(file).unwrap(),
        |file| std::fs::write(file, "").unwrap(),
        flip_a_bit,
    ];
    for (file, accident) in files(&backups).iter().flat_map(|file| accidents.map(|it| (file, it))) {
        let whole = std::fs::read(file).unwrap();
        accident(file);
        let refusal = target.error(&format!("cluster init --from {}", backups.display()));
        let name = file.file_name().unwrap().to_str().unwrap();
        let is_no_backup = name.ends_with(".json") && !file.exists();
        assert!(refusal.contains(if is_no_backup { "no backup" } else { name }), "{refusal}");
        home.error("backup backups --check");
        std::fs::write(file, whole).unwrap();
    }
    assert_eq!(target.json("traces")["traces"], json!([]));

    let bundle = largest(&backups.join("bundles"));
    for accident in accidents {
        accident(&bundle);
        assert_eq!(home.json("backup backups")["mended_objects"], 1);
        home.json("backup backups --check --backup 1");
    }
    // Decay changes no file's time.
    flip_a_bit(&bundle);
    std::fs::File::open(&bundle).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_eq!(home.json("backup backups --verify")["mended_objects"], 1);
    restore(&target, &backups);
    assert_eq!(answers(&target, "sea"), answers(&home, "sea"));
}

#[test]
fn a_backup_fails_rather_than_omits_and_spoils_no_earlier_one() {
    let (home, target) = (Site::embedded(), Site::embedded());
    home.json(GENERATE);
    home.json("backup backups");
    home.json("generate ring --name damaged --ranks 512 --steps 400");
    flip_a_bit(&largest(&home.path("home/data/store/packs")));
    for folder in ["backups", "first"] {
        let refusal = home.error(&format!("backup {folder}"));
        assert!(refusal.contains("\"damaged\""), "{refusal}");
    }
    let from = |folder: &str| format!("cluster init --from {}", home.path(folder).display());
    assert!(target.error(&from("first")).contains("cut short"));
    assert!(target.error(&format!("{} --backup 2", from("backups"))).contains("cut short"));
    assert_eq!(target.json(&from("backups"))["backup"], 1);
    home.json("delete damaged");
    assert_eq!(home.json("backup backups")["traces"], 1);
}

#[test]
fn a_restore_answers_nothing_until_it_is_complete_and_resumes() {
    let (home, cluster) = (Site::embedded(), Site::cluster(2));
    home.json(GENERATE);
    home.json("run sea --jitter share=2%");
    let (made, backups) = (home.json("backup backups"), home.path("backups"));
    let (hash, catalogue) = hash_and_catalogue(&backups);
    let client = cluster.client().with_patience(Duration::ZERO);
    client.post::<Value>(&format!("/v1/restores/{hash}"), &()).unwrap();
    let assert_is_closed = || {
        assert_eq!(client.trace("sea").unwrap_err().kind, ErrorKind::Unavailable);
        let refusal = client.post::<Value>("/v1/uploads", &opening("new", 4)).unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::Unavailable);
        assert!(!client.status().unwrap().healthy);
    };
    assert_is_closed();

    // The catalogue is needed last.
    flip_a_bit(&catalogue);
    let from = format!("cluster init --from {}", backups.display());
    assert!(cluster.error(&from).contains("damaged"));
    assert_is_closed();
    flip_a_bit(&catalogue);

    home.json("backup backups");
    assert!(cluster.error(&from).contains(&format!("--backup {hash}")));
    let restored = cluster.json(&format!("{from} --backup {hash}"));
    assert_eq!([&restored["bytes"], &restored["sent_bytes"]], [&made["bytes"], &json!(0)]);
    assert_eq!(answers(&cluster, "run-2"), answers(&home, "run-2"));
}

#[test]
fn a_restore_into_a_home_resumes_after_its_command_has_ended() {
    let (home, target) = (Site::embedded(), Site::embedded());
    home.json(GENERATE);
    home.json("backup backups");
    let backups = home.path("backups");
    let (hash, catalogue) = hash_and_catalogue(&backups);
    // Once it has begun nothing is checked beforehand, so it stops at the catalogue, which is last.
    let address = free_address();
    let mut serve = target.command(&format!("serve --alone --data home/data --listen {address}"));
    let server = Running(serve.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    let client = Client::new(&ClientConfig::new(address, None)).unwrap();
    eventually("it begins", || client.post::<Value>(&format!("/v1/restores/{hash}"), &()).is_ok());
    drop(server);
    flip_a_bit(&catalogue);
    assert!(
        target.error(&format!("cluster init --from {}", backups.display())).contains("damaged")
    );
    flip_a_bit(&catalogue);

    assert!(target.error("traces").contains("cluster init --from"));
    assert_eq!(restore(&target, &backups)["sent_bytes"], 0);
    assert_eq!(answers(&target, "sea"), answers(&home, "sea"));
}

#[test]
fn a_large_catalogue_is_restored_whole_with_the_work_that_was_going() {
    let (site, restored) = (Site::cluster(2), Site::cluster(3));
    for number in 0..4 {
        let mut request = opening(&format!("wordy-{number}"), 4);
        request["header"]["source"] = "x".repeat(700_000).into();
        site.client().post::<Value>("/v1/uploads", &request).unwrap();
    }
    site.json(GENERATE);
    // Two fine sources cut into each other, so this hour never ends.
    let endless =
        "--delay rank=0..15,for=60min --jitter share=40%,detour=1us --jitter share=40%,period=3us";
    let run = site.json(&format!("run sea {endless} --detach"))["run"].as_str().unwrap().to_owned();
    assert_eq!(site.json("backup backups")["published_runs"], 1);
    site.json(&format!("cancel {run}"));
    restore(&restored, &site.path("backups"));
    assert_eq!(restored.json("traces"), site.json("traces"));
    let state = || restored.client().run(&run).unwrap().state;
    eventually("the run starts over", || state() == RunState::Running);
}

#[test]
fn two_histories_are_never_mixed() {
    let (home, other) = (Site::embedded(), Site::embedded());
    home.json(GENERATE);
    home.json("backup backups");
    let backups = home.path("backups").display().to_string();
    assert!(other.error(&format!("backup {backups}")).contains("another cluster"));
    other.json("generate ring --name own --ranks 4 --steps 4");
    assert!(other.error(&format!("backup {backups}")).contains("another cluster"));
    assert!(other.error(&format!("cluster init --from {backups}")).contains("traces of its own"));
    assert_eq!(other.json("traces")["traces"][0]["trace"], "own");
}

#[test]
fn keep_frees_what_only_removed_backups_used_but_not_while_another_may_be_going() {
    let home = Site::embedded();
    home.json(GENERATE);
    home.json("generate ring --name gone --ranks 64 --steps 100");
    let both = int(&home.json("backup backups")["bytes"]);
    home.json("delete gone");
    let second = home.json("backup backups --keep 2");
    assert_eq!(second["pruned"]["freed_bytes"], 0);

    let mark = std::fs::File::create(home.path(&format!("backups/backups/000002-{:032}.begun", 0)))
        .unwrap();
    let pruned = &home.json("backup backups --keep 2")["pruned"];
    assert_eq!(*pruned, json!({ "removed_backups": 1, "freed_bytes": 0, "waits_for_backup": 2 }));
    mark.set_modified(std::time::UNIX_EPOCH).unwrap();
    let pruned = &home.json("backup backups --keep 2")["pruned"];
    assert!(int(&pruned["freed_bytes"]) > both - int(&second["bytes"]), "{pruned}");
    home.json("backup backups --check --backup 3");
    home.json("backup backups --check --backup 4");
    home.error("backup backups --check --backup 2");
}

#[test]
fn keep_frees_nothing_until_a_backup_whose_manifest_is_damaged_has_been_removed() {
    let home = Site::embedded();
    home.json(GENERATE);
    home.json("backup backups");
    home.json("delete sea");
    flip_a_bit(&files(&home.path("backups/backups"))[0]);
    let refusal = home.error("backup backups --verify --keep 2");
    assert!(!refusal.contains("--verify"), "that cannot mend it: {refusal}");
    home.json("backup backups --check --backup 2");
    assert!(int(&home.json("backup backups --keep 2")["pruned"]["freed_bytes"]) > 0);
}

#[test]
fn a_bucket_whose_server_does_not_listen_is_refused_with_the_cause() {
    let closed = format!("127.0.0.1:{}", free_port());
    let home = Site::embedded();
    let mut command = home.command("backup s3://bucket/prefix");
    command.env("AWS_ENDPOINT_URL_S3", format!("http://{closed}")).env("NO_PROXY", "127.0.0.1");
    let output = command
        .envs([("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b")])
        .output()
        .unwrap();
    let refusal = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(1) && refusal.contains("refused"), "{refusal}");
    home.error("backup s3:/bucket");
    assert!(!home.path("s3:").exists());
}

#[test]
fn a_trace_that_is_deleted_during_a_backup_takes_none_that_shares_its_chunks() {
    let (site, home) = (Site::cluster(2), Site::embedded());
    site.json("generate ocean --name job --ranks 64 --steps 12");
    site.json("restep job --name copy --step-count 12");
    let mut backup =
        site.command("backup saved").stdout(std::process::Stdio::null()).spawn().unwrap();
    let signal = |signal| {
        rustix::process::kill_process(rustix::process::Pid::from_child(&backup), signal).unwrap()
    };
    // Its mark is written once it has read the catalogue.
    while !site.path("saved/backups").read_dir().is_ok_and(|mut marks| marks.next().is_some()) {
        std::thread::yield_now();
    }
    signal(rustix::process::Signal::STOP);
    site.json("delete job");
    signal(rustix::process::Signal::CONT);
    assert!(backup.wait().unwrap().success());
    restore(&home, &site.path("saved"));
    assert_eq!(home.json("why copy --step 7"), site.json("why copy --step 7"));
}

#[test]
fn a_repeated_restore_gives_the_token_and_is_refused_once_a_trace_has_been_deleted() {
    let (home, cluster) = (Site::embedded(), Site::cluster(2));
    home.json(GENERATE);
    home.json("backup backups");
    restore(&cluster, &home.path("backups"));
    let up = cluster.cluster.as_ref().unwrap();
    let (url, backups) = (up["url"].as_str().unwrap(), home.path("backups"));
    let again = format!("cluster init {url} --from {}", backups.display());
    assert_eq!(cluster.json(&again)["token"].as_str().unwrap(), up["token"]);
    assert!(cluster.text(&again).contains("already restored"));
    cluster.json("delete sea");
    assert!(cluster.error(&again).contains("\"sea\" has since been deleted"));
}
