//! Restores a backup that each release made. `data/backups/write.py` makes them.
//!
//! Nothing here depends on the model, so a new one must pass it as it is.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;

use serde_json::Value;

use super::restore;
use crate::support::{Site, eventually, succeeded};

const RELEASES: [&str; 3] = ["0.5.0", "0.6.0", "0.7.0"];

fn assert_same(now: &Value, then: &Value, fields: &str) {
    for field in fields.split(' ') {
        assert_eq!(now.get(field), then.get(field), "{field} of {then}");
    }
}

/// Gives what the release said of it.
fn restore_released(site: &Site, release: &str) -> Value {
    let archive = format!("{}/tests/data/backups/{release}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let tar = Command::new("tar").args(["-xJf", &archive, "-C"]).arg(site.path("")).status();
    assert!(tar.unwrap().success());
    let said: Value =
        serde_json::from_slice(&std::fs::read(site.path("said.json")).unwrap()).unwrap();
    restore(site, &site.path("backup"));
    said
}

#[test]
fn a_cluster_rebuilds_the_traces_of_a_released_backup_by_itself() {
    let site = Site::cluster(2);
    let said = restore_released(&site, RELEASES[0]);
    let then = said["traces"].as_array().unwrap().iter().find(|it| it["trace"] == "sea").unwrap();
    assert!(then["run"].is_string());
    eventually("sea has a new as-recorded run", || {
        let run = &site.json("traces sea")["run"];
        !run.is_null() && *run != then["run"]
    });
}

#[test]
fn a_released_backup_is_restored_whole() {
    for release in RELEASES {
        let site = Site::embedded();
        let said = restore_released(&site, release);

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

#[test]
fn a_backup_without_topologies_names_the_runs_that_need_one_and_a_cure_that_works() {
    let site = Site::embedded();
    let said = restore_released(&site, "0.7.0");
    let is_of_a_switch = |run: &&Value| run["scenario"].to_string().contains("switch");
    let then = said["runs"].as_array().unwrap().iter().find(is_of_a_switch).unwrap();
    let (run, cure) = (then["run"].as_str().unwrap(), "restep wired --name wired --topology FILE");
    for line in ["cluster init --from backup", "backup backup --check"] {
        let output = site.command(line).output().unwrap();
        let warnings = String::from_utf8_lossy(&output.stderr).into_owned();
        assert!(warnings.contains(&format!("for {run}.")) && warnings.contains(cure), "{warnings}");
        assert!(!succeeded(line, output).contains("whole"));
    }
    site.error(&format!("waits {run}"));
    assert!(site.error("run wired --network switch=top,latency=+50us").contains("restep"));

    let tree = "SwitchName=s0 Nodes=0\nSwitchName=s1 Nodes=1\nSwitchName=top Switches=s[0-1]\n";
    std::fs::write(site.path("FILE"), tree).unwrap();
    site.json(cure);
    let waits = site.json(&format!("waits {run}"));
    site.json("backup backup");
    let next = Site::embedded();
    restore(&next, &site.path("backup"));
    assert_eq!(next.json(&format!("waits {run}")), waits);
}

/// Passes one call on, and cuts off of a plan what release 0.5.0 does not send.
fn pass_on_as_last_release(client: &TcpStream, server: &str, cluster: &str) -> Option<()> {
    let mut reader = BufReader::new(client);
    let lines = reader.by_ref().lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let size = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let is_plan = head.first()?.starts_with("GET /v1/backup?");
    let (mut server, mut reply) = (TcpStream::connect(server).ok()?, Vec::new());
    write!(server, "{}\r\nconnection: close\r\n\r\n", head.join("\r\n")).ok()?;
    std::io::copy(&mut reader.by_ref().take(size.unwrap_or(0)), &mut server).ok()?;
    server.read_to_end(&mut reply).ok()?;
    if is_plan && reply.starts_with(b"HTTP/1.1 200") {
        let start = reply.windows(4).position(|it| it == b"\r\n\r\n")? + 4;
        let end = reply.windows(cluster.len()).rposition(|it| it == cluster.as_bytes())? - 1;
        let head = format!(
            "HTTP/1.1 200 \r\nconnection: close\r\ncontent-length: {}\r\n\r\n",
            end - start
        );
        reply = [head.as_bytes(), &reply[start..end]].concat();
    }
    reader.get_mut().write_all(&reply).ok()
}

fn back_up_as_last_release(site: &Site, backups: &std::path::Path) -> Value {
    let (listener, status) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), site.client().status().unwrap());
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for client in listener.incoming().map_while(Result::ok) {
            let (server, cluster) = (status.servers[0].address.clone(), status.cluster.clone());
            std::thread::spawn(move || pass_on_as_last_release(&client, &server, &cluster));
        }
    });
    let line = format!("--json backup {} --keep 1", backups.display());
    let output = site.command(&line).env("RIPPLECAST_URL", url).output().unwrap();
    serde_json::from_str(&succeeded(&line, output)).unwrap()
}

#[test]
fn servers_of_the_last_release_are_backed_up_and_so_are_those_that_restored_them() {
    let (site, restored) = (Site::cluster(2), Site::cluster(2));
    site.json("generate ring --name t --ranks 4 --steps 3");
    site.json("pin t");
    assert_eq!(back_up_as_last_release(&site, &site.path("backups"))["traces"], 1);
    restore(&restored, &site.path("backups"));
    restored.json("unpin t");
    let made = back_up_as_last_release(&restored, &site.path("backups"));
    assert_eq!(made["pruned"]["removed_backups"], 1);
}
