//! Whoever signals `record`, or waits for it, deals with the job.

use std::io::{BufRead, BufReader};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, Stdio};

use super::{build, compile, launcher, script};
use crate::support::{Site, eventually};

fn kill(signal: &str, target: String) {
    let line = format!("kill -s {signal} -- {target}");
    assert!(Command::new("sh").args(["-c", &line]).status().unwrap().success());
}

#[test]
fn the_launcher_gets_each_signal_once_whether_it_was_sent_to_one_process_or_to_all() {
    let site = Site::embedded();
    let all = ["USR1", "USR2", "HUP", "INT", "QUIT", "TERM", "ALRM", "XCPU", "URG", "CONT", "40"];
    let traps = all.map(|signal| format!("trap 'echo {signal}' {signal}")).join("\n");
    let rest = "trap 'echo 42' 42; trap 'exit 7' 41; echo ready; while :; do read line; done";
    script(&site, "job", &format!("{traps}\n{rest}"));
    let mut record = site.command("record --name t --offline -- ./job");
    record.process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut record = record.spawn().unwrap();
    let (id, mut input) = (record.id(), record.stdin.take().unwrap());
    // A shell runs the trap of a signal that comes just before `read` blocks only once that returns.
    std::thread::spawn(move || {
        while std::io::Write::write_all(&mut input, b"\n").is_ok() {
            std::thread::sleep(std::time::Duration::from_millis(200));
        }
    });
    let mut lines = BufReader::new(record.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), "ready");
    let mut expect = |signal, target| {
        kill(signal, target);
        assert_eq!(lines.next().unwrap(), signal);
    };
    for signal in all {
        expect(signal, id.to_string());
        expect(signal, format!("-{id}"));
        // This goes through `record` after the other, so a repeat of that would come first.
        expect("42", id.to_string());
    }
    kill("41", id.to_string());
    assert_eq!(lines.next(), None);
    assert_eq!(record.wait().unwrap().code(), Some(7));
}

#[test]
fn suspending_record_suspends_the_job_and_both_go_on() {
    let site = Site::embedded();
    script(&site, "job", "echo $$; read line; exit 7");
    let mut record = site.command("record --name t --offline -- ./job");
    record.process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut record = record.spawn().unwrap();
    let job = BufReader::new(record.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let is_stopped = |id: &String| {
        std::fs::read_to_string(format!("/proc/{id}/status")).unwrap().contains("(stopped)")
    };
    let both = [job, record.id().to_string()];
    kill("TSTP", both[1].clone());
    eventually("both stop", || both.iter().all(is_stopped));
    kill("CONT", both[1].clone());
    assert_eq!(record.wait().unwrap().code(), Some(7));
}

#[test]
fn record_ends_as_its_job_did_whatever_became_of_the_trace() {
    let site = Site::embedded();
    if !build(&site, "mpich", "steps") {
        return;
    }
    let (whole, cut_off) = ("mpirun.mpich -n 2 ./steps 3", "mpirun.mpich -n 2 ./steps 9 die");
    for (number, job) in [whole, cut_off, ":"].into_iter().enumerate() {
        let status = |name, end| {
            script(&site, "job", &format!("{job}; {end}"));
            site.command(&format!("record --name {name}{number} -- ./job")).output().unwrap().status
        };
        assert_eq!(status("code", "exit 42").code(), Some(42));
        assert_eq!(status("signal", "kill -s USR2 $$").signal(), Some(12));
    }
}

/// The feeder may ask for the home at any time, so `record` must still serve it while it waits for the feeder to end.
#[test]
fn the_home_answers_while_record_waits_for_its_feeder() {
    let site = Site::embedded();
    let source = "#include <mpi.h>\nint main() { MPI_Init(0, 0); MPI_Barrier(MPI_COMM_WORLD); MPI_Finalize(); }";
    std::fs::write(site.path("brief.c"), source).unwrap();
    if !compile(&site, "/usr/bin/mpicc.openmpi", &["brief.c", "-o", "brief"]) {
        return;
    }
    let stop = "pgrep -P $PPID -f record-feed > feeder; kill -STOP $(cat feeder)";
    script(&site, "job", &format!("{stop}\nexec {} ./brief", launcher("openmpi", 2)));
    let mut record = site.command("--json record --name t -- ./job");
    let mut record = record.stdout(Stdio::piped()).spawn().unwrap();
    let mut reply = BufReader::new(record.stdout.take().unwrap());
    reply.read_line(&mut String::new()).unwrap();
    std::thread::spawn(move || std::io::copy(&mut reply, &mut std::io::sink()));
    // A server that stops too early has done so by then.
    std::thread::sleep(std::time::Duration::from_secs(1));
    let traces = site.command("traces").output().unwrap();
    // A home that is not on a local disk has none.
    for feeder in std::fs::read_to_string(site.path("feeder")).unwrap().lines() {
        kill("CONT", feeder.into());
    }
    assert!(record.wait().unwrap().success());
    assert!(traces.status.success(), "{traces:?}");
}
