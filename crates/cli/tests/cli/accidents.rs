//! Accidents to data folders: lost and damaged files, full disks, and a second host.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use crate::support::{Site, eventually};

const GENERATE: &str =
    "generate ocean --name t --ranks 16 --steps 12 --stall rank=7,step=8,for=300ms";

pub fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Runs a script with namespaces of its own, in which `ripplecast` is the binary under test.
fn in_namespace(site: &Site, script: &str) -> Option<String> {
    if !Command::new("unshare").args(["-rmu", "true"]).status().is_ok_and(|it| it.success()) {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "there are no user namespaces");
        eprintln!("skipped: there are no user namespaces");
        return None;
    }
    let prelude = "set -ex; ripplecast() { timeout -k 1 50 \"$0\" \"$@\"; }
        refused() { word=$1; shift; ! ripplecast \"$@\" 2>err && grep -q \"$word\" err || { cat err >&2; false; }; }";
    let output =
        (Command::new("unshare").args(["-rmu", "sh", "-c", &format!("{prelude}\n{script}")]))
            .arg(env!("CARGO_BIN_EXE_ripplecast"))
            .current_dir(site.path(""))
            .env("RIPPLECAST_HOME", "home")
            .env_remove("RIPPLECAST_URL")
            .output()
            .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Some(String::from_utf8(output.stdout).unwrap())
}

#[test]
fn whatever_happens_to_one_file_a_command_is_right_or_names_the_damage() {
    let whole = Site::embedded();
    whole.json(GENERATE);
    let questions = ["why t --step 8", "export t --output -"];
    let truth = questions.map(|it| whole.text(it));
    let accidents: [fn(&Path, Vec<u8>); 3] = [
        |path, _| std::fs::remove_file(path).unwrap(),
        |path, bytes| std::fs::write(path, &bytes[..bytes.len() / 3]).unwrap(),
        |path, mut bytes| {
            let middle = bytes.len() / 2;
            bytes.iter_mut().skip(middle).take(1).for_each(|byte| *byte ^= 4);
            std::fs::write(path, bytes).unwrap();
        },
    ];
    let check = |file: &Path, number: usize| {
        let (site, name) = (Site::embedded(), file.strip_prefix(whole.path("")).unwrap());
        let name = name.to_str().unwrap();
        copy(&whole.path("home"), &site.path("home"));
        accidents[number](&site.path(name), std::fs::read(file).unwrap());
        let may_fail = name.ends_with(".pack") || name.ends_with("raft") && number < 2;
        for (question, truth) in questions.iter().zip(&truth) {
            let output = site.command(question).output().unwrap();
            let said = String::from_utf8_lossy(&output.stderr);
            match output.status.success() {
                true => assert!(output.stdout == truth.as_bytes(), "{name} {number}: {question}"),
                false => assert!(may_fail && said.contains("damaged"), "{name} {number}: {said}"),
            }
        }
        // A refusal has touched nothing that mending the file does not mend.
        std::fs::copy(file, site.path(name)).unwrap();
        assert_eq!(site.text(questions[0]), truth[0], "{name} {number}");
    };
    std::thread::scope(|scope| {
        for file in files(&whole.path("home")) {
            scope.spawn(move || (0..accidents.len()).for_each(|number| check(&file, number)));
        }
    });
}

#[test]
fn tiles_that_cannot_be_made_again_fail_at_once_and_a_new_import_mends_the_trace() {
    let site = Site::embedded();
    site.json(GENERATE);
    std::fs::remove_dir_all(site.path("home/data/store/cache")).unwrap();
    let pack = files(&site.path("home/data/store/packs")).into_iter().min().unwrap();
    let mut bytes = std::fs::read(&pack).unwrap();
    // The chunks come first, after a directory of about 50 bytes a rank.
    bytes[2000] ^= 4;
    std::fs::write(pack, bytes).unwrap();
    for line in ["why t --step 8", "run t --jitter share=2%"] {
        let output = site.command(&format!("--json {line}")).output().unwrap();
        let said = String::from_utf8(output.stdout).unwrap();
        assert!(said.contains("damaged") && !said.contains("unavailable"), "{line}: {said}");
    }
    site.json(GENERATE);
    assert_eq!(site.json("why t --step 8")["origin"]["rank"], 7);
}

#[test]
fn packs_are_never_given_to_a_catalogue_that_does_not_know_them() {
    let site = Site::embedded();
    site.json("traces");
    copy(&site.path("home/data/control"), &site.path("older"));
    site.json(GENERATE);
    std::fs::rename(site.path("home/data/control"), site.path("latest")).unwrap();
    assert!(site.error("traces").contains("missing"));
    assert!(site.error("serve --data home/data --listen 127.0.0.1:0 --alone").contains("missing"));
    copy(&site.path("older/."), &site.path("home/data/control"));
    assert!(site.error("traces").contains("older than its data"));
    copy(&site.path("latest/."), &site.path("home/data/control"));
    assert_eq!(site.json("why t --step 8")["origin"]["rank"], 7);
}

#[test]
fn a_home_with_an_old_catalogue_goes_on_after_recover_and_keeps_the_newer_packs() {
    let site = Site::embedded();
    site.json(GENERATE);
    assert!(site.error("cluster recover").contains("no server is named"));
    copy(&site.path("home/data/control"), &site.path("older"));
    let newer = "generate ring --name u --ranks 4 --steps 3";
    site.json(newer);
    std::fs::remove_dir_all(site.path("home/data/control")).unwrap();
    copy(&site.path("older"), &site.path("home/data/control"));
    assert!(site.error("traces").contains("older than its data"));
    let aside = site.json("cluster recover")["set_aside"].as_str().unwrap().to_owned();
    assert!(!files(aside.as_ref()).is_empty());
    assert_eq!(site.json("why t --step 8")["origin"]["rank"], 7);
    site.json(newer);
    site.json("run u --jitter share=2%");
}

#[test]
fn a_server_that_lost_its_identity_rejoins_its_cluster() {
    let mut site = Site::cluster(3);
    site.json(GENERATE);
    site.json("cluster down --dir cluster");
    std::fs::write(site.data(0).join("control/identity"), "damaged").unwrap();
    site.up(3);
    assert_eq!(site.json("why t --step 8")["origin"]["rank"], 7);
}

#[test]
fn a_home_on_a_full_disk_answers_refuses_and_deletes() {
    let script = format!(
        "mkdir home; mount -t tmpfs -o size=64m tmpfs home
        fill() {{ cat /dev/zero >>home/fill || true; }}
        ripplecast {GENERATE}; ripplecast generate ring --name u --ranks 4 --steps 3
        for _ in 1 2 3; do fill; ripplecast why t --step 8; done
        fill; refused disk run t --jitter share=2%
        fill; refused disk generate ring --name v --ranks 4 --steps 3
        fill; ripplecast why t --step 8
        fill; ripplecast delete u
        rm home/data/reserve home/data/control/raft.in-place; fill; refused space traces
        rm home/fill; ripplecast run t --jitter share=2%

        # The disk fills while one command serves the others.
        \"$0\" ui >url & trap \"kill $!\" EXIT; until [ -s url ]; do sleep 0.1; done
        fill; refused disk run t --jitter share=3%
        ripplecast why t --step 8; ripplecast delete t"
    );
    in_namespace(&Site::embedded(), &script);
}

#[test]
fn a_home_answers_and_deletes_after_another_program_has_taken_its_reserve() {
    let script = format!(
        "mkdir home; mount -t tmpfs -o size=64m tmpfs home
        fill() {{ rm -f home/data/reserve; cat /dev/zero >>home/fill || true; }}
        ripplecast {GENERATE}
        for name in u v w; do ripplecast generate ring --name $name --ranks 4 --steps 3; done
        for name in u v; do fill; ripplecast delete $name; fill; refused $name steps $name; done
        fill; ripplecast why t --step 8 & ripplecast steps w; wait $!
        fill; refused disk generate ring --name x --ranks 4 --steps 3
        rm home/fill; ripplecast delete w; ripplecast traces --json"
    );
    let Some(said) = in_namespace(&Site::embedded(), &script) else { return };
    let names = ["t", "u", "v", "w"].map(|it| said.contains(&format!("\"trace\":\"{it}\"")));
    assert_eq!(names, [true, false, false, false], "{said}");
}

#[test]
fn every_read_answers_on_a_full_disk_and_nodes_leaves_out_no_job() {
    // A copy gets its summary only when that is needed, and `only` is all that is left of its job.
    let script = format!(
        "mkdir home; mount -t tmpfs -o size=64m tmpfs home
        fill() {{ cat /dev/zero >>home/fill || true; }}
        ripplecast {GENERATE}; ripplecast restep t --name copy
        ripplecast generate ring --name u --ranks 4 --steps 3; ripplecast restep u --name only
        ripplecast delete u
        fill; ripplecast nodes >full; grep 'In 2 jobs' full
        for read in traces runs 'diagnose copy' 'stalls copy' 'steps copy' 'waits copy' 'diff t copy' \\
            'compare t t' 'report copy --output r.html' 'export copy --output e.csv' 'backup saved'
        do fill; ripplecast $read; done
        rm home/fill; ripplecast nodes | cmp - full"
    );
    in_namespace(&Site::embedded(), &script);
}

#[test]
fn a_home_that_may_have_no_more_files_answers_refuses_and_deletes() {
    let script = format!(
        "mkdir home; mount -t tmpfs -o nr_inodes=100 tmpfs home
        fill() {{ while mktemp -p home; do :; done; }}
        ripplecast {GENERATE}
        fill; ripplecast why t --step 8
        fill; refused disk generate ring --name u --ranks 4 --steps 3
        fill; refused disk run t --jitter share=2%
        fill; ripplecast delete t"
    );
    in_namespace(&Site::embedded(), &script);
}

#[test]
fn a_cluster_whose_disks_are_all_full_restarts_answers_and_deletes() {
    let script = format!(
        "mkdir c c/server-0 c/server-1 c/server-2
        for disk in c/*; do mount -t tmpfs -o size=64m tmpfs $disk; done
        fill() {{ for disk in c/server-?; do cat /dev/zero >>$disk/fill || true; done; }}
        trap 'ripplecast cluster down --dir c' EXIT
        eval \"$(ripplecast cluster up --dir c)\"; ripplecast {GENERATE}
        fill; ripplecast cluster down --dir c; fill; eval \"$(ripplecast cluster up --dir c)\"
        ripplecast why t --step 8; fill; ripplecast delete t"
    );
    in_namespace(&Site::embedded(), &script);
}

#[test]
fn a_report_on_full_disks_says_why_it_has_no_advice_and_leaves_no_run_waiting() {
    let script = r#"mkdir c c/server-0 c/server-1 c/server-2
        for disk in c/*; do mount -t tmpfs -o size=64m tmpfs $disk; done
        trap 'ripplecast cluster down --dir c' EXIT
        eval "$(ripplecast cluster up --dir c)"
        ripplecast generate ocean --name t --ranks 16 --steps 12; ripplecast nodes
        for disk in c/server-?; do cat /dev/zero >>$disk/fill || true; truncate -s -1M $disk/fill; done
        ripplecast report t --output t.html
        refused disk advise t
        ripplecast runs --json >runs; grep -q cancelled runs; ! grep -E '"state": *"(running|queued)"' runs"#;
    in_namespace(&Site::embedded(), script);
}

#[test]
fn advice_is_whole_while_some_disks_are_full() {
    let script = r#"mkdir c; for server in 0 1 2 3 4; do mkdir c/server-$server; done
        for disk in c/*; do mount -t tmpfs -o size=64m tmpfs $disk; done
        trap 'ripplecast cluster down --dir c' EXIT
        eval "$(ripplecast cluster up --dir c --servers 5)"
        for t in a b c; do ripplecast generate ocean --name $t --ranks 16 --steps 12 --stall rank=7,step=2,for=300ms; done
        ripplecast nodes; ripplecast advise a | head -1 >whole
        for disk in c/server-[34]; do cat /dev/zero >>$disk/fill || true; truncate -s -1M $disk/fill; done
        for t in b c; do timeout 200 "$0" advise $t | head -1 | cmp - whole; done"#;
    in_namespace(&Site::embedded(), script);
}

#[test]
fn a_refused_import_evicts_nothing_and_lost_tiles_are_answered_from_memory() {
    let script = r#"mkdir c c/server-0 c/server-1 c/server-2
        for disk in c/*; do mount -t tmpfs -o size=64m tmpfs $disk; done
        fill() { cat /dev/zero >>$1/fill || true; truncate -s -$2 $1/fill; }
        trap 'ripplecast cluster down --dir c' EXIT
        eval "$(ripplecast cluster up --dir c)"
        for t in a b; do
            ripplecast generate ocean --name $t --ranks 256 --steps 12 --stall rank=7,step=8,for=300ms
            ripplecast export $t --steps 3 --ranks 0..7 --output $t.csv
        done
        # A summary or a third copy that a full disk had refused would be repaired, which may evict.
        ripplecast nodes
        until ripplecast cluster status --json | grep -q '"under_replicated":0'; do sleep 0.1; done
        tiles=$(find c -name 'trace-*.cache'); test -n "$tiles"
        # Just over the 5% that chunks must leave.
        fill c/server-0 3400K; fill c/server-1 3400K
        refused disk generate ocean --name large --ranks 1024 --steps 40
        ls $tiles

        rm $tiles; for disk in c/server-?; do fill $disk 2M; done
        for t in a b a b; do
            ripplecast why $t --step 8 | grep -i 'rank 7'
            ripplecast export $t --steps 3 --ranks 0..7 --output - | cmp - $t.csv
        done"#;
    in_namespace(&Site::embedded(), script);
}

#[test]
fn a_command_that_has_lost_the_home_lets_the_next_one_in() {
    let site = Site::embedded();
    let mut first = site.command("ui").stdout(Stdio::null()).spawn().unwrap();
    eventually("the first command serves", || site.path("home/server.json").exists());
    // What another host does to one that has gone quiet.
    let mut claims = files(&site.path("home/data"));
    claims.retain(|file| file.to_str().unwrap().contains("in-use-"));
    std::fs::remove_file(&claims[0]).unwrap();
    let generated = site.command(GENERATE).output().unwrap();
    first.kill().unwrap();
    first.wait().unwrap();
    assert!(generated.status.success(), "{generated:?}");
    assert_eq!(site.json("why t --step 8")["origin"]["rank"], 7);
}

#[test]
fn a_second_host_whose_locks_do_not_reach_the_first_is_kept_out() {
    let site = Site::embedded();
    let mut first = site.command("ui").stdout(Stdio::null()).spawn().unwrap();
    eventually("the first host serves", || site.path("home/server.json").exists());
    // New lock files are what another host sees where locks are local.
    let script = format!(
        "hostname other; touch a b; mount --bind a home/server.lock; mount --bind b home/data/lock
        refused 'in use on' {GENERATE}"
    );
    let outcome = std::panic::catch_unwind(|| in_namespace(&site, &script));
    let generated = site.command(GENERATE).output().unwrap();
    first.kill().unwrap();
    first.wait().unwrap();
    assert!(outcome.is_ok() && generated.status.success());
    assert_eq!(site.json("traces t")["state"], "ready");
}

#[test]
fn a_local_cluster_starts_on_a_full_disk() {
    let script = format!(
        r#"mkdir disk; mount -t tmpfs -o size=64m tmpfs disk
        trap 'ripplecast cluster down --dir disk/c' EXIT
        eval "$(ripplecast cluster up --dir disk/c)"
        ripplecast {GENERATE}; ripplecast cluster down --dir disk/c
        cat /dev/zero >disk/fill || true
        ripplecast cluster up --dir disk/c; ripplecast steps t; ripplecast delete t"#
    );
    in_namespace(&Site::embedded(), &script);
}

#[test]
fn a_server_refuses_a_store_that_another_user_keeps_open() {
    let site = Site::embedded();
    let store = site.path("data/store");
    std::fs::create_dir_all(&store).unwrap();
    std::fs::set_permissions(&store, std::os::unix::fs::PermissionsExt::from_mode(0o777)).unwrap();
    if std::os::unix::fs::chown(&store, Some(60_001), None).is_err() {
        return eprintln!("skipped: only root can make a folder for another user");
    }
    // In the namespace, root has no power over that user's files.
    in_namespace(&site, r#"refused "another user's" serve --data data --listen 127.0.0.1:0"#);
}
