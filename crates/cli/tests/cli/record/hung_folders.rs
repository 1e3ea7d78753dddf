//! A file system that hangs, or stays too slow, never holds a job up.

use std::fs;
use std::process::Command;

use ripplecast_agent::spool::Spool;

use super::only_copy::{finish, site, start, wait_for_agents, with_fault};
use super::{build, script};
use crate::support::{eventually, succeeded};

#[test]
fn a_job_starts_though_its_spool_hangs_or_cannot_be_written() {
    let Some(site) = site(0) else { return };
    for hangs in [false, true] {
        if hangs {
            fs::write(site.path("is-frozen"), []).unwrap();
        }
        let lines = succeeded("prolog", with_fault(&site, "hang", "slurm prolog --spools frozen"));
        assert!(lines.starts_with("print ") && !lines.contains("export"), "{lines}");
        let record = with_fault(&site, "hang", "record --name t --spool frozen -- echo ran");
        assert_eq!((record.status.code(), &record.stdout[..]), (Some(1), &b"ran\n"[..]));
    }
}

#[test]
fn a_spool_that_stays_too_slow_ends_the_recording() {
    let Some(site) = site(0).filter(|site| build(site, "mpich", "chatty")) else { return };
    let tool = env!("CARGO_BIN_EXE_ripplecast");
    script(&site, "agent", &format!("FAULT=slow LD_PRELOAD=./faulty.so exec {tool} \"$@\""));
    let job = "mpirun.mpich -n 1 env RIPPLECAST_AGENT=./agent ./chatty 20000 0";
    site.text(&format!("record --name t --offline --spool s -- {job}"));
    assert!(!Spool::open(&site.path("s")).unwrap().is_whole().unwrap());
}

#[test]
fn a_prolog_does_not_wait_for_spools_in_which_an_earlier_one_still_hangs() {
    let Some(site) = site(0) else { return };
    let prolog = "slurm prolog --spools frozen";
    fs::write(site.path("is-frozen"), []).unwrap();
    succeeded(prolog, with_fault(&site, "hang", prolog));
    assert!(site.text(prolog).contains("does not answer"));
    fs::remove_file(site.path("is-frozen")).unwrap();
    eventually("jobs are recorded again", || site.text(prolog).contains("export LD_PRELOAD"));
}

#[test]
fn a_job_script_goes_on_if_its_spools_give_no_file_after_the_prolog() {
    let Some(site) = site(0) else { return };
    let wait = "until [ -e go-on -o ! -e steps ]; do :; done";
    let job = start(&site, &format!("{wait}; mpirun.mpich -n 2 ./steps 3 && touch ended"));
    // Whoever opens a pipe without a writer hangs.
    let mut shell = Command::new("sh");
    shell.args(["-ec", "for file in spools/*/library-*/*.so; do rm $file; mkfifo $file; done"]);
    succeeded("mkfifo", shell.current_dir(site.path("")).output().unwrap());
    fs::write(site.path("go-on"), []).unwrap();
    eventually("the job ends", || site.path("ended").exists());
    finish(&site, job);
}

#[test]
fn a_home_that_hangs_holds_neither_the_job_nor_its_script() {
    let Some(site) = site(0) else { return };
    fs::write(site.path("is-frozen"), []).unwrap();
    let mut record = site.command("record --name t --spool s -- mpirun.mpich -n 2 ./steps 3");
    record.env("RIPPLECAST_HOME", site.path("frozen")).env("FAULT", "hang");
    let mut record = record.env("LD_PRELOAD", site.path("faulty.so")).spawn().unwrap();
    eventually("it ends", || record.try_wait().unwrap().is_some());
    assert_eq!(record.wait().unwrap().code(), Some(1));
    wait_for_agents(&site);
    assert_eq!(site.json("import s --name t")["steps"], 3);
}
