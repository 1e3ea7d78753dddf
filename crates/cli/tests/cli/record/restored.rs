//! A job whose cluster is replaced by a restore, though none of its uploads fails.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Stdio;
use std::sync::{Arc, Mutex};

use super::only_copy::{Server, chunks, finish, site, start, wait_for_agents};
use crate::support::{eventually, free_address, succeeded};

/// An address that leads to whichever `target` is set when a connection is made.
fn relay(target: Arc<Mutex<String>>) -> String {
    let address = free_address();
    let listener = TcpListener::bind(&address).unwrap();
    std::thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&*target.lock().unwrap()) else { continue };
            for ends in [[&near, &far], [&far, &near]] {
                let [mut from, mut to] = ends.map(|end| end.try_clone().unwrap());
                std::thread::spawn(move || {
                    let _ = std::io::copy(&mut from, &mut to);
                    to.shutdown(Shutdown::Both)
                });
            }
        }
    });
    address
}

#[test]
fn a_job_that_ends_just_after_a_restore_leaves_a_whole_trace_with_its_labels() {
    for backup_has_trace in [true, false] {
        let Some(mut site) = site(0) else { return };
        let (old, new) = (free_address(), free_address());
        let target = Arc::new(Mutex::new(old.clone()));
        let url = format!("http://{}", relay(target.clone()));
        site.cluster = Some(serde_json::json!({ "url": url, "token": "" }));
        let at = |url: &str, line| site.command(line).env("RIPPLECAST_URL", url).output().unwrap();
        let [first, _second] = [("old", &old), ("new", &new)].map(|(data, url)| {
            let mut serve = site.command(&format!("serve --alone --data {data} --listen {url}"));
            let server = Server(serve.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
            eventually("it serves", || at(url, "traces").status.success());
            server
        });
        site.text("backup backups");
        // Rank 0 has the labels, and is not to lead its host's uploads.
        let tool = env!("CARGO_BIN_EXE_ripplecast");
        let wait = "until ls spools/*/*/rank-1.spool || [ ! -e late ]; do sleep 0.1; done >&2";
        super::script(&site, "late", &format!("{wait}; sleep 0.5; exec {tool} \"$@\""));
        let ranks = "-n 1 env RIPPLECAST_AGENT=./late ./steps 12 : -n 1 ./steps 12 pause";
        let job = start(&site, &format!("mpirun.mpich {ranks}"));
        eventually("it uploads", || chunks(&site) > 0);
        if backup_has_trace {
            site.text("backup backups");
        }
        let saved = chunks(&site);
        succeeded("the restore", at(&new, "cluster init --from backups"));
        eventually("it has gone on", || chunks(&site) > saved + 1);
        *target.lock().unwrap() = new;
        drop(first);
        finish(&site, job);
        wait_for_agents(&site);
        let traces = site.json("traces --label slurm_job_id=7");
        let trace = &traces["traces"][0];
        assert!(trace.is_object() && trace["state"] != "uploading", "{traces}");
        site.text(&format!("wait {}", trace["trace"].as_str().unwrap()));
        assert_eq!(site.json("traces")["traces"][0]["steps"], 12);
    }
}
