//! Restores a backup that each release made. `data/backups/write.py` makes them.
//!
//! Nothing here depends on the model, so a new one must pass it as it is.

use std::process::Command;

use serde_json::Value;

use super::restore;
use crate::support::Site;

const RELEASES: [&str; 1] = ["0.5.0"];

fn assert_same(now: &Value, then: &Value, fields: &str) {
    for field in fields.split(' ') {
        assert_eq!(now.get(field), then.get(field), "{field} of {then}");
    }
}

#[test]
fn a_released_backup_is_restored_whole() {
    for release in RELEASES {
        let site = Site::embedded();
        let archive = format!("{}/tests/data/backups/{release}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        let tar = Command::new("tar").args(["-xJf", &archive, "-C"]).arg(site.path("")).status();
        assert!(tar.unwrap().success());
        let said: Value =
            serde_json::from_slice(&std::fs::read(site.path("said.json")).unwrap()).unwrap();
        restore(&site, &site.path("backup"));

        for then in said["traces"].as_array().unwrap() {
            let now = site.json(&format!("traces {}", then["trace"].as_str().unwrap()));
            assert_same(
                &now,
                then,
                "id owner labels recorded_at pinned snapshot ranks events steps",
            );
        }
        for then in said["runs"].as_array().unwrap() {
            let run = then["run"].as_str().unwrap();
            assert_same(&site.json(&format!("wait {run}")), then, "trace scenario digest total_ns");
            let steps = site.json(&format!("steps {run}"));
            for (at, then) in said["steps"][run].as_array().unwrap().iter().enumerate() {
                assert_same(&steps["steps"][at], then, "step start_ns duration_ns");
            }
        }
        for (trace, rows) in said["rows"].as_object().unwrap() {
            assert_eq!(
                site.text(&format!("export {trace} --ranks 7 --format csv --output -")),
                *rows
            );
        }
        assert_eq!(site.json("why sea --step 8")["origin"]["rank"], 7);

        assert_eq!(site.json("traces old")["state"], "expired");
        let diff = site.json("diff old sea");
        assert_same(&diff, &said["diff"], "mean_step_change_ns");
        assert_same(&diff["findings"][0], &said["diff"]["findings"][0], "cause ranks region");

        site.json("generate ring --name open --ranks 32 --steps 5 --part 1/2");
        site.json("generate ring --name new --ranks 32 --steps 5");
        assert_eq!(site.json("wait open")["digest"], site.json("wait new")["digest"]);
    }
}
