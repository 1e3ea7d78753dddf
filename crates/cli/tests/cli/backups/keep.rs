//! What `--keep` removes, and who may use a URL.

use std::path::PathBuf;

use serde_json::{Value, json};

use super::{GENERATE, chunk, flip_a_bit, largest, restore};
use crate::accidents::{copy, files};
use crate::support::Site;
use crate::uploads::{open, read, upload};

fn ending_in(site: &Site, end: &str) -> Vec<PathBuf> {
    let mut all = files(&site.path("backups"));
    all.retain(|file| file.to_str().unwrap().ends_with(end));
    all.sort();
    all
}

fn edit_first_manifest(site: &Site, edit: impl FnOnce(&mut Value)) {
    let path = ending_in(site, ".json").remove(0);
    let mut manifest: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    edit(&mut manifest);
    std::fs::remove_file(&path).unwrap();
    let hash = ripplecast_trace::ChunkHash::of(manifest.to_string().as_bytes());
    std::fs::write(path.with_file_name(format!("000001-{hash}.json")), manifest.to_string())
        .unwrap();
}

#[test]
fn a_damaged_backup_does_not_count_among_those_that_are_kept() {
    for has_damaged_manifest in [true, false] {
        let home = Site::embedded();
        home.json("generate ring --name only --ranks 4 --steps 4");
        home.json("backup backups");
        home.json(GENERATE);
        home.json("backup backups");
        home.json("delete only");
        home.json("delete sea");
        if has_damaged_manifest {
            flip_a_bit(&ending_in(&home, ".json")[1]);
            assert!(home.error("backup backups --keep 2").contains("backup 3 is made"));
        } else {
            flip_a_bit(&largest(&home.path("backups/bundles")));
            assert_eq!(
                home.json("backup backups --keep 2")["pruned"]["damaged_backups"],
                json!([2])
            );
        }
        assert_eq!(home.json("backup backups --check --backup 1")["traces"], 1);
        assert_eq!(home.json("backup backups --keep 2")["pruned"]["removed_backups"], 2);
    }
}

#[test]
fn what_failed_and_killed_backups_have_left_is_freed() {
    let home = Site::embedded();
    home.json("generate ring --name damaged --ranks 512 --steps 400");
    flip_a_bit(&largest(&home.path("home/data/store/packs")));
    home.error("backup backups");
    home.json("delete damaged");
    std::fs::create_dir_all(home.path("backups/bundles/00")).unwrap();
    std::fs::write(home.path(&format!("backups/bundles/00/{:032}#1", 0)), "half").unwrap();
    assert_eq!(home.json("backup backups --keep 1")["backup"], 2);
    assert_eq!(ending_in(&home, "").len(), 2, "a manifest and a catalogue");
}

#[test]
fn damage_with_an_earlier_time_is_mended_by_a_plain_backup() {
    let home = Site::embedded();
    home.json(GENERATE);
    home.json("backup backups");
    let bundle = largest(&home.path("backups/bundles"));
    flip_a_bit(&bundle);
    std::fs::File::open(&bundle).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_eq!(home.json("backup backups")["mended_objects"], 1);
    home.json("backup backups --check");
}

#[test]
fn objects_that_give_io_errors_are_copied_again() {
    let home = Site::embedded();
    home.json(GENERATE);
    home.json("backup backups");
    for object in ["indexes", "bundles"].iter().flat_map(|it| files(&home.path("backups").join(it)))
    {
        // Nothing is mapped at address 0, so a read gives EIO.
        std::fs::remove_file(&object).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", &object).unwrap();
        assert!(home.error("backup backups --check").contains("I/O error"));
        home.json("backup backups --verify");
        home.json("backup backups --check");
    }
}

#[test]
fn a_restore_of_an_earlier_backup_is_refused_the_url_though_no_id_was_given_out_since() {
    let (site, earlier, latest) = (Site::cluster(2), Site::embedded(), Site::embedded());
    let (client, backups) = (site.client(), site.path("backups").display().to_string());
    let trace = open(&client, "job", 1);
    for (number, target) in (0..).zip([&earlier, &latest]) {
        upload(&client, trace, [chunk(0, number, 100)]).unwrap();
        site.json("backup backups");
        restore(target, backups.as_ref());
    }
    assert!(earlier.error(&format!("backup {backups} --keep 1")).contains("later state"));
    assert_eq!(latest.json(&format!("backup {backups} --keep 1"))["pruned"]["removed_backups"], 2);
}

#[test]
fn a_home_that_was_moved_goes_on_at_its_url() {
    let (home, moved) = (Site::embedded(), Site::embedded());
    home.json("generate ring --name open --ranks 32 --steps 5 --part 0/2");
    home.json("backup backups");
    copy(&home.path("home"), &moved.path("home"));
    let made = moved.json(&format!("backup {} --keep 1", home.path("backups").display()));
    assert_eq!([&made["copied_bytes"], &made["pruned"]["removed_backups"]], [0, 1]);
}

#[test]
fn homes_of_releases_whose_ids_had_no_tags_do_not_share_a_url() {
    let [(one, _), (other, _)] = ["0.3.0"; 2].map(|it| crate::upgrade::stored(it, "home"));
    one.json("backup backups");
    let refusal = other.error(&format!("backup {}", one.path("backups").display()));
    assert!(refusal.contains("another cluster"), "{refusal}");
}

#[test]
fn check_fails_on_a_backup_whose_hashes_hold_but_which_lacks_a_result() {
    let home = Site::embedded();
    home.json(GENERATE);
    home.json("run sea --jitter share=2%");
    home.json("backup backups");
    edit_first_manifest(&home, |manifest| {
        let pages = manifest["pages"].as_array_mut().unwrap();
        let other = pages[0]["index"].clone();
        pages.iter_mut().find(|page| page["name"] == "run-2").unwrap()["index"] = other;
    });
    assert!(home.error("backup backups --check").contains("lacks data of run-2"));
}

#[test]
fn a_copy_from_before_a_trace_was_sealed_is_refused_the_url() {
    let (mut site, mut trial) = (Site::cluster(2), Site::embedded());
    let trace = open(&site.client(), "job", 1);
    site.json("cluster down --dir cluster");
    copy(&site.path("cluster"), &trial.path("cluster"));
    site.up(2);
    // Its build fails, so no run takes an id.
    upload(&site.client(), trace, [chunk(0, 0, 100)]).unwrap();
    let seal = format!("/v1/uploads/{trace}/seal");
    site.client().post::<Value>(&seal, &json!({ "cut": true })).unwrap();
    site.json("backup backups");
    site.json("cluster down --dir cluster");
    trial.up(2);
    let refusal = trial.error(&format!("backup {} --keep 1", site.path("backups").display()));
    assert!(refusal.contains("later state"), "{refusal}");
}

#[test]
fn a_copy_from_before_a_pin_is_refused_the_url_until_it_has_that() {
    let (mut site, mut trial) = (Site::cluster(2), Site::embedded());
    site.json(GENERATE);
    site.json("cluster down --dir cluster");
    copy(&site.path("cluster"), &trial.path("cluster"));
    site.up(2);
    site.json("pin sea");
    site.json("backup backups");
    site.json("cluster down --dir cluster");
    trial.up(2);
    let backup = format!("backup {} --keep 1", site.path("backups").display());
    assert!(trial.error(&backup).contains("lacks the pin of the trace \"sea\""));
    trial.json("pin sea");
    assert_eq!(trial.json(&backup)["pruned"]["removed_backups"], 1);
    trial.json("unpin sea");
    trial.json(&backup);
}

#[test]
fn an_earlier_copy_of_a_home_is_refused_the_url_though_it_has_the_same_id() {
    let part = |part| format!("generate ring --name open --ranks 48 --steps 5 --part {part}");
    for later in ["pin sea".to_owned(), part("1/3"), part("0/3 --label queue=long")] {
        let (home, earlier) = (Site::embedded(), Site::embedded());
        home.json(GENERATE);
        home.json(&part("0/3"));
        copy(&home.path("home"), &earlier.path("home"));
        home.json(&later);
        home.json("backup backups");
        let refusal = earlier.error(&format!("backup {} --keep 1", home.path("backups").display()));
        assert!(refusal.contains("later state"), "{later}: {refusal}");
    }
}

#[test]
fn a_home_goes_on_after_a_backup_that_names_no_cluster_whatever_is_unpinned_or_damaged() {
    for is_damaged in [false, true] {
        let home = Site::embedded();
        for line in [GENERATE, "pin sea", "backup backups", "unpin sea"] {
            home.json(line);
        }
        edit_first_manifest(&home, |it| _ = it.as_object_mut().unwrap().remove("lineage").unwrap());
        files(&home.path("backups/indexes"))
            .iter()
            .filter(|_| is_damaged)
            .for_each(|it| flip_a_bit(it));
        home.json("backup backups --verify");
        assert_eq!(home.json("backup backups --check")["backup"], 2);
    }
}

#[test]
fn chunks_that_an_open_trace_has_lost_stay_in_later_backups_unless_it_has_others() {
    let mut site = Site::cluster(2);
    let trace = open(&site.client(), "job", 3);
    upload(&site.client(), trace, (0..3).map(|rank| chunk(rank, 0, 100))).unwrap();
    site.json("backup backups");
    site.json("cluster down --dir cluster");
    for pack in [0, 1].iter().flat_map(|&server| files(&site.data(server).join("store/packs"))) {
        std::fs::remove_file(pack).unwrap();
    }
    site.up(2);
    for server in site.client().status().unwrap().servers {
        site.json(&format!("cluster forget --lost-packs {}", server.address));
    }
    upload(&site.client(), trace, [chunk(1, 0, 100), chunk(2, 0, 7)]).unwrap();
    for _ in 0..2 {
        assert_eq!(site.json("backup backups --keep 1")["chunks"], 3);
    }
    // Copied folders are recovered, and lack nothing that the cluster had at the last backup.
    site.json("cluster down --dir cluster");
    std::fs::rename(site.path("cluster"), site.path("original")).unwrap();
    copy(&site.path("original"), &site.path("cluster"));
    site.up(2);
    assert_eq!(site.json("backup backups --keep 1")["chunks"], 3);
    let restored = Site::cluster(2);
    restore(&restored, &site.path("backups"));
    for (rank, number, bytes) in [chunk(0, 0, 100), chunk(1, 0, 100), chunk(2, 0, 7)] {
        assert_eq!(read(&restored.client(), trace, rank, number).unwrap(), bytes);
    }
}

#[test]
fn a_cluster_that_has_only_restarted_is_the_same_however_many_runs_it_has_skipped() {
    let mut site = Site::cluster(2);
    for line in [
        "generate ring --name kept --ranks 4 --steps 3",
        "pin kept",
        "backup backups",
        "unpin kept",
    ] {
        site.json(line);
    }
    while crate::restores::number_of_next_run(&site) < 1_000_002 {
        site.json("cluster down --dir cluster");
        site.up(2);
    }
    site.json("backup backups");
}
