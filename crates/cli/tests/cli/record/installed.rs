//! Under the prolog, a job that clears all that it can is recorded, or else reported.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use super::only_copy::{site, wait_for_agents};
use crate::support::{Site, succeeded};

/// With a copy of the program in `bin`, since installing writes beside it.
fn host() -> Option<Site> {
    let site = site(0)?;
    shell(&site, &format!("mkdir bin; cp {} bin", env!("CARGO_BIN_EXE_ripplecast")));
    Some(site)
}

fn shell(site: &Site, lines: &str) -> String {
    let (ours, mut shell) = (site.command(""), Command::new("sh"));
    shell.envs(ours.get_envs().filter_map(|(name, value)| Some((name, value?))));
    succeeded(lines, shell.args(["-ec", lines]).current_dir(site.path("")).output().unwrap())
}

/// Runs a job that first removes every copy of the library which a prolog has written for it.
fn run_job(site: &Site, number: u32, clears: bool) {
    let clear = "for copy in $(echo $LD_PRELOAD | tr : ' '); do \
                 case $copy in */.ripplecast-*) rm $copy;; esac; done; rm spools/*/library-*/*.so";
    let prolog = "eval \"$(bin/ripplecast slurm prolog --spools spools)\"";
    let clear = if clears { clear } else { ":" };
    let job = "mpirun.mpich -n 2 ./steps 3";
    shell(site, &format!("export SLURM_JOB_ID={number}; {prolog}; {clear}; {job}"));
    wait_for_agents(site);
}

/// The jobs that `collect` reports, and the number of traces after it.
fn collect(site: &Site) -> (Option<String>, usize) {
    let said = shell(site, "bin/ripplecast slurm collect --spools spools --idle 0s 2>&1");
    let jobs = said.split_once("recorded nothing: ").and_then(|(_, rest)| rest.split_once(". "));
    (jobs.map(|(jobs, _)| jobs.into()), site.json("traces")["traces"].as_array().unwrap().len())
}

#[test]
fn a_job_that_removes_all_copies_of_its_users_is_recorded_with_the_installed_one() {
    let Some(site) = host() else { return };
    shell(&site, "bin/ripplecast slurm install");
    run_job(&site, 7, true);
    assert_eq!(collect(&site), (None, 1));
}

#[test]
fn a_job_that_could_not_load_the_library_is_reported_once() {
    let Some(site) = host() else { return };
    [(7, true), (8, false), (10, true)]
        .into_iter()
        .for_each(|(job, clears)| run_job(&site, job, clears));
    assert_eq!(collect(&site), (Some("7, 10".into()), 1));
    assert_eq!(collect(&site), (None, 1));
}

/// MPICH's launcher gives the ranks of all hosts the job script's `LD_PRELOAD`, whatever their prologs say.
#[test]
fn a_launch_that_is_left_out_finds_the_scripts_library_on_a_fresh_host() {
    let Some(site) = host() else { return };
    let prolog = "bin/ripplecast slurm prolog --spools spools";
    let said = shell(
        &site,
        &format!(
            "export SLURM_JOB_ID=7; eval \"$({prolog})\"; copies=$LD_PRELOAD; unset LD_PRELOAD; \
             rm $(echo $copies | tr : ' '); RIPPLECAST_RECORD=off {prolog} > /dev/null; \
             LD_PRELOAD=$copies /bin/true 2>&1"
        ),
    );
    assert_eq!(said, "");
}

#[test]
fn an_installed_copy_that_is_damaged_or_open_to_others_is_not_loaded() {
    let Some(site) = host() else { return };
    let install = || {
        let reply = shell(&site, "bin/ripplecast --json slurm install");
        let reply: serde_json::Value = serde_json::from_str(&reply).unwrap();
        reply["library"].as_str().unwrap().to_owned()
    };
    let library = install();
    let is_loaded =
        || shell(&site, "bin/ripplecast slurm prolog --spools spools").contains(&library);
    assert_eq!(
        (is_loaded(), fs::metadata(&library).unwrap().permissions().mode() & 0o777),
        (true, 0o644)
    );
    fs::write(&library, "damaged").unwrap();
    assert!(!is_loaded());
    install();
    assert!(is_loaded());
    fs::set_permissions(&library, Permissions::from_mode(0o666)).unwrap();
    assert!(!is_loaded());
}
