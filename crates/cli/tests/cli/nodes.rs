//! `nodes` counts a job once, however it came in, and two jobs twice.

use crate::support::{Site, int};

fn jobs(site: &Site) -> i64 {
    int(&site.json("nodes")["jobs"])
}

fn import_export(site: &Site, name: &str, export: &str, options: &str) {
    site.text(&format!("export {export} --output {name}.csv"));
    site.text(&format!("import {name}.csv --name {name} {options}"));
}

#[test]
fn a_recording_counts_once_however_it_came_in() {
    let site = Site::embedded();
    let job = "ocean --ranks 16 --ranks-per-node 4 --steps 12 --stall rank=9,step=5,for=2s";
    site.text(&format!("generate {job} --name job --recorded-at 2020-01-01"));
    site.text("restep job --name halves --step-count 6");
    for (name, export, options) in [
        ("first", "job", ""),
        ("again", "job", "--partial --label a=b"),
        ("regions", "job", "--step-region momentum --first-step 100"),
        ("clocks", "job", "--repair-clocks"),
        ("start", "job --steps 0..6", ""),
        ("middle", "job --steps 3..8", "--excerpt"),
        ("step", "job --steps 5", ""),
        ("of-copy", "halves --steps 2..4", ""),
        ("ranks", "job --ranks 8..11", "--partial"),
    ] {
        import_export(&site, name, export, options);
        assert_eq!(jobs(&site), 1, "{name}");
    }
    assert_eq!(site.json("nodes --since 30d")["jobs"], 0);
    for name in ["job", "first"] {
        site.text(&format!("delete {name}"));
        let nodes = site.json("nodes");
        let worst = &nodes["nodes"][0];
        assert_eq!(
            [&nodes["jobs"], &worst["jobs_seen"], &worst["jobs_hurt"]],
            [1, 1, 1],
            "{nodes}"
        );
    }
}

#[test]
fn jobs_that_differ_anywhere_count_apart() {
    let site = Site::embedded();
    let ring = "generate ring --ranks 64 --ranks-per-node 4 --steps 6";
    // Rank 0 feels none of these stalls.
    let stalls = ["rank=30,step=3,for=1s", "rank=30,step=4,for=1s", "rank=34,step=3,for=1s"];
    let stalls = stalls.map(|stall| format!("--stall {stall}"));
    for (number, flags) in (1..).zip(stalls.iter().map(String::as_str).chain([""])) {
        site.text(&format!("{ring} --name job-{number} {flags}"));
        import_export(&site, &format!("table-{number}"), &format!("job-{number}"), "");
        assert_eq!(jobs(&site), number, "{flags}");
    }
    import_export(&site, "common-start", "job-1 --steps 0..2", "");
    assert_eq!(jobs(&site), 4);
    site.text("generate ring --ranks 64 --ranks-per-node 8 --steps 6 --name other-hosts");
    assert_eq!(jobs(&site), 5);
}

#[test]
fn a_spool_counts_with_its_exports_although_their_clocks_differ() {
    let site = Site::embedded();
    let spools = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/record/spools");
    for (number, release) in (1..).zip(["0.3.0", "0.4.0"]) {
        let (name, options) = (format!("job-{number}"), "--step-region pass_on");
        site.text(&format!("import {spools}/{release} --name {name}"));
        import_export(&site, &format!("table-{number}"), &name, options);
        assert_eq!(jobs(&site), number);
    }
}

#[test]
fn jobs_that_an_earlier_release_judged_are_judged_again() {
    let (site, _) = crate::upgrade::stored("0.5.0", "home");
    let first = site.json("nodes");
    for trace in site.json("traces")["traces"].as_array().unwrap() {
        // Not all of them can answer.
        site.command(&format!("diagnose {}", trace["trace"].as_str().unwrap())).output().unwrap();
    }
    assert!(!first.to_string().contains("earlier release"), "{first}");
    assert_eq!(first, site.json("nodes"));
}
