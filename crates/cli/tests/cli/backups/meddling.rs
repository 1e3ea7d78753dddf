//! Each call on a backup's folder fails, kills or pauses its command in turn.

use std::collections::BTreeSet;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Output, Stdio};

use ripplecast_backup::{Backup, Repository, S3};
use rustix::io::Errno;
use serde_json::Value;

use super::chunk;
use crate::accidents::{copy, files};
use crate::support::{Site, int, succeeded};
use crate::uploads::{open, upload};

const SMALL: &str = "generate ring --ranks 4 --steps 4 --name";
const KILL: i32 = 0;
const PAUSE: i32 = -1;

/// The folder `place` has the backups. Each round starts with a copy of `model` there.
struct Scene(Site);

impl Scene {
    fn new(site: Site) -> Self {
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/backups/meddle.c");
        let mut cc = Command::new("cc");
        cc.args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(site.path("meddle.so"));
        succeeded("cc", cc.output().unwrap());
        std::fs::create_dir(site.path("model")).unwrap();
        Self(site)
    }

    fn place(&self) -> String {
        self.0.path("").canonicalize().unwrap().join("place").display().to_string()
    }

    fn meddled(&self, mut command: Command, call: u32, with: i32) -> Command {
        command.current_dir(self.0.path("")).env("LD_PRELOAD", self.0.path("meddle.so"));
        command.env("MEDDLE_UNDER", self.place()).env("MEDDLE_AT", call.to_string());
        command.env("MEDDLE_WITH", with.to_string()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    fn begin_round(&self, command: Command, call: u32, with: i32) -> std::process::Child {
        std::fs::remove_dir_all(self.place()).ok();
        copy(&self.0.path("model"), self.place().as_ref());
        self.meddled(command, call, with).spawn().unwrap()
    }

    /// None if the command made fewer calls.
    fn end_round(&self, command: std::process::Child) -> Option<Output> {
        let output = command.wait_with_output().unwrap();
        std::fs::remove_file(self.0.path("met")).is_ok().then_some(output)
    }

    /// Meddles with each call of a command in turn, and has `judge` look at what it printed.
    fn fail_each(
        &self,
        command: impl Fn() -> Command,
        mut with: impl FnMut() -> i32,
        judge: impl Fn(Option<Value>),
    ) {
        for call in 1.. {
            let with = with();
            let Some(output) = self.end_round(self.begin_round(command(), call, with)) else {
                return assert!(call > 50, "only {call} calls were seen");
            };
            println!("call {call} with {with}: {output:?}");
            let is_killed = with == KILL && output.status.signal() == Some(9);
            assert!(is_killed || matches!(output.status.code(), Some(0 | 1)));
            judge(printed(&output));
        }
    }

    /// Pauses `backup --keep 1` at each call in turn, for as long as `meanwhile` takes.
    fn pause_each<T>(&self, meanwhile: impl Fn() -> T, judge: impl Fn(Option<Value>, T)) {
        for call in 1.. {
            let command = self.0.command("--json backup place --keep 1");
            let mut command = self.begin_round(command, call, PAUSE);
            while !self.0.path("met").exists() {
                if command.try_wait().unwrap().is_some() {
                    return assert!(command.wait().unwrap().success() && call > 20, "{call}");
                }
                std::thread::sleep(std::time::Duration::from_millis(2));
            }
            let other = meanwhile();
            std::fs::remove_file(self.0.path("met")).unwrap();
            let output = command.wait_with_output().unwrap();
            println!("call {call}: {output:?}");
            judge(printed(&output), other);
        }
    }

    /// Checks every backup there, and gives their numbers and how many chunks the latest has.
    fn check_all(&self) -> (BTreeSet<i64>, u64) {
        let repository = Repository::open(&self.place(), &S3::default(), false).unwrap();
        let (mut all, mut numbers, mut chunks) = (files(self.place().as_ref()), BTreeSet::new(), 0);
        all.sort();
        for manifest in all.iter().filter(|it| it.extension().is_some_and(|it| it == "json")) {
            let number = &manifest.file_name().unwrap().to_str().unwrap()[..6];
            let backup = Backup::find(&repository, Some(number)).unwrap();
            backup.check(&|_, _, _| ()).unwrap();
            assert!(numbers.insert(number.parse().unwrap()), "two backups share {number}");
            chunks = backup.summary().chunks;
        }
        (numbers, chunks)
    }

    /// Backup 1 has a trace that is gone, and backup 2 lacks one.
    fn with_two_backups() -> Self {
        let scene = Self::new(Site::embedded());
        scene.0.json(&format!("{SMALL} gone"));
        scene.0.json("backup model");
        scene.0.json("delete gone");
        scene.0.json(&format!("{SMALL} kept --seed 1"));
        scene.0.json("backup model");
        scene.0.json(&format!("{SMALL} new --seed 2"));
        scene
    }
}

fn printed(output: &Output) -> Option<Value> {
    output.status.success().then(|| serde_json::from_slice(&output.stdout).unwrap())
}

/// `RIPPLECAST_SEED` chooses which call gets which error.
fn seeded_errors() -> impl FnMut() -> i32 {
    let seed = std::env::var("RIPPLECAST_SEED").map_or(0, |text| text.parse().unwrap());
    let mut dice = fastrand::Rng::with_seed(seed);
    move || {
        dice.choice([Errno::IO, Errno::STALE, Errno::NOSPC, Errno::ACCESS]).unwrap().raw_os_error()
    }
}

fn keep_survives(with: impl FnMut() -> i32) {
    let scene = Scene::with_two_backups();
    let judge = |made: Option<Value>| {
        let numbers = Vec::from_iter(scene.check_all().0);
        match made {
            Some(made) => assert_eq!(numbers, [2, int(&made["backup"])]),
            None => assert!(matches!(numbers[..], [1, 2] | [1, 2, 3] | [2, 3]), "{numbers:?}"),
        }
    };
    scene.fail_each(|| scene.0.command("--json backup place --keep 2"), with, judge);
}

#[test]
fn no_failed_call_has_keep_spoil_a_backup() {
    keep_survives(seeded_errors());
}

#[test]
fn no_file_that_seems_absent_for_a_moment_has_keep_spoil_a_backup() {
    keep_survives(|| Errno::NOENT.raw_os_error());
}

#[test]
fn no_kill_has_keep_spoil_a_backup() {
    keep_survives(|| KILL);
}

#[test]
fn after_any_failed_call_a_restore_gives_the_latest_backup_or_an_error() {
    let (scene, target) = (Scene::with_two_backups(), Site::embedded());
    let command = || {
        std::fs::remove_dir_all(target.path("home")).ok();
        target.command(&format!("--json cluster init --from {}", scene.place()))
    };
    let truth = scene.0.json("steps kept");
    let judge = |restored: Option<Value>| {
        if let Some(restored) = restored {
            assert_eq!((int(&restored["backup"]), &target.json("steps kept")), (2, &truth));
        }
    };
    scene.fail_each(command, seeded_errors(), judge);
    scene.fail_each(command, || Errno::NOENT.raw_os_error(), judge);
}

#[test]
fn a_backup_amid_another_keeps_the_very_objects_that_the_other_frees() {
    let scene = Scene::new(Site::cluster(2));
    let (site, client) = (&scene.0, scene.0.client());
    let add = || upload(&client, open(&client, "job", 1), [chunk(0, 0, 100)]).unwrap();
    add();
    site.json("backup model");
    site.json("delete job");
    for flags in ["", "--keep 1"] {
        let meanwhile = || {
            add();
            site.json(&format!("backup place {flags}"))
        };
        scene.pause_each(meanwhile, |made, _| {
            assert!(made.is_some());
            assert_eq!(scene.check_all().1, 1, "the latest has the chunk");
            site.json("delete job");
        });
    }
}

#[test]
fn of_two_clusters_that_begin_at_one_url_exactly_one_gets_it() {
    let (scene, other) = (Scene::new(Site::embedded()), Site::embedded());
    scene.0.json(&format!("{SMALL} sea"));
    other.json(&format!("{SMALL} lake --seed 1"));
    let line = format!("--json backup {} --keep 1", scene.place());
    let meanwhile = || printed(&other.command(&line).output().unwrap());
    scene.pause_each(meanwhile, |first, second| {
        let made = first.xor(second).expect("one is made, and one is refused");
        assert_eq!(scene.check_all().0, [int(&made["backup"])].into());
    });
}

#[test]
fn of_a_home_and_its_earlier_copy_that_overlap_at_most_one_gets_the_url() {
    let (scene, original) = (Scene::new(Site::embedded()), Site::embedded());
    original.json(&format!("{SMALL} sea"));
    crate::accidents::copy(&original.path("home"), &scene.0.path("home"));
    original.json("pin sea");
    let line = format!("--json backup {}", scene.place());
    let meanwhile = || printed(&original.command(&line).output().unwrap());
    scene.pause_each(meanwhile, |copys, originals| {
        assert!(copys.is_none() || originals.is_none());
    });
}

#[test]
fn each_folder_in_which_a_name_has_changed_is_synced_afterwards() {
    let scene = Scene::new(Site::embedded());
    for change in [&format!("{SMALL} gone"), "delete gone"] {
        scene.0.json(change);
        let line = format!("backup {}/disk/new --keep 1", scene.place());
        let output = scene
            .meddled(scene.0.command(&line), 0, KILL)
            .env("MEDDLE_TELLS", "1")
            .output()
            .unwrap();
        let (told, mut unsynced) = (String::from_utf8(output.stderr).unwrap(), BTreeSet::new());
        assert!(output.status.success() && told.contains("/bundles/"), "{told}");
        for (what, path) in told.lines().filter_map(|line| line.split_once(' ')) {
            if what == "synced" {
                unsynced.remove(path);
            } else if path.starts_with(&scene.place()) {
                unsynced.insert(path.rsplit_once('/').unwrap().0);
            }
        }
        assert!(unsynced.is_empty(), "{unsynced:?}");
    }
}
