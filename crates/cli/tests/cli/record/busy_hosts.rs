//! Time in which the recorder's processes get no core is no reason to give a recording up.

use std::process::Output;

use super::{PROGRAMS, build, compile, script};
use crate::support::{Site, succeeded};

fn site() -> Option<Site> {
    let site = Site::embedded();
    let library = ["-shared", "-fPIC", &format!("{PROGRAMS}/starved.c"), "-o", "starved.so"];
    (build(&site, "mpich", "steps") && compile(&site, "/usr/bin/cc", &library)).then_some(site)
}

fn held(site: &Site, fault: &str, line: &str) -> Output {
    let mut command = site.command(line);
    command.env("LD_PRELOAD", site.path("starved.so"));
    command.envs([("FAULT", fault), ("HOLD_S", "5")]).output().unwrap()
}

#[test]
fn a_start_that_is_starved_or_suspended_does_not_blame_the_spool() {
    let Some(site) = site() else { return };
    for fault in ["starve", "suspend"] {
        let job = "env FAULT=none mpirun.mpich -n 1 ./steps 3";
        let record = format!("record --name t --offline --spool held-{fault} -- {job}");
        succeeded(fault, held(&site, fault, &record));
    }
    let lines = succeeded("the prolog", held(&site, "starve", "slurm prolog --spools held"));
    assert!(lines.contains("export LD_PRELOAD"), "{lines}");
}

#[test]
fn a_file_system_that_spins_does_not_hold_the_job() {
    let Some(site) = site() else { return };
    script(&site, "job", "rm job; echo ran");
    let record = held(&site, "spin", "record --name t --offline --spool held -- ./job");
    assert_eq!((record.status.code(), &record.stdout[..]), (Some(1), &b"ran\n"[..]));
}

/// Whether a job succeeds if its agents meet `fault` when they sync their ranks' ends, and what it says.
fn end_with(site: &Site, fault: &str) -> (bool, String) {
    let tool = env!("CARGO_BIN_EXE_ripplecast");
    script(site, "agent", &format!("{fault} LD_PRELOAD=./starved.so exec {tool} \"$@\""));
    let job = "RIPPLECAST_AGENT=./agent mpirun.mpich -n 2 ./steps 9 pause";
    let wait = "until [ -s s/rank-0.spool -a -s s/rank-1.spool -o ! -e job ]; do sleep 0.05; done";
    script(site, "job", &format!("{job} & {wait}; touch ending go-on; wait"));
    let record = site.command("record --name t --offline --spool s -- ./job").output().unwrap();
    (record.status.success(), String::from_utf8_lossy(&record.stderr).into_owned())
}

#[test]
fn a_rank_stays_for_an_agent_that_lacks_only_a_core_to_save_it() {
    let Some(site) = site() else { return };
    let (has_succeeded, said) = end_with(&site, "FAULT=starve HOLD_S=5");
    assert!(has_succeeded && !said.contains("cut off"), "{said}");
}

#[test]
fn a_rank_does_not_stay_longer_for_an_agent_that_spins() {
    let Some(site) = site() else { return };
    let (has_succeeded, said) = end_with(&site, "FAULT=burn HOLD_S=6");
    assert!(has_succeeded && said.contains("may be cut off"), "{said}");
}
