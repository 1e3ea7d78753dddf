//! A file system that hangs, or stays too slow, never holds a job up.

use std::fs;
use std::process::Command;

use ripplecast_agent::spool::Spool;
use ripplecast_agent::variable::{HELD_JOB, HELD_MS};
use ripplecast_trace::Op;
use rustix::fs::StatVfsMountFlags;

use super::only_copy::{finish, site, start, wait_for_agents, with_fault};
use super::{MPIS, Recorded, build, launcher, script};
use crate::support::{Site, eventually, succeeded};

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
fn a_spool_that_blocks_for_more_calls_than_the_ring_holds_loses_none() {
    let Some(site) = site(0).filter(|site| build(site, "mpich", "held")) else { return };
    let tool = env!("CARGO_BIN_EXE_ripplecast");
    script(&site, "agent", &format!("FAULT=held LD_PRELOAD=./faulty.so exec {tool} \"$@\""));
    let job = "mpirun.mpich -n 1 env RIPPLECAST_AGENT=./agent ./held 2500000";
    site.text(&format!("record --name t --offline --spool s -- {job}"));
    let calls = Recorded::new(&site, "s", 0).calls;
    assert_eq!(calls.iter().filter(|call| call.1 == Op::Send).count(), 2_500_000);
    // The end does not wait anew for one that has long been blocked.
    fs::remove_dir_all(site.path("s")).unwrap();
    site.text(&format!(
        "record --name u --offline --spool s -- {} stays",
        job.replace("2500000", "100000")
    ));
}

#[test]
fn under_record_a_script_goes_on_however_long_the_path_of_a_spool_that_gives_no_file() {
    let (site, spool) = (Site::embedded(), "s".repeat(250));
    script(&site, "job", "mkfifo pipe; mv pipe $RIPPLECAST_SHARED_LIBRARY; touch ended");
    let mut record = site.command(&format!("record --name t --offline --spool {spool} -- ./job"));
    let mut record = record.spawn().unwrap();
    eventually("the job ends", || site.path("ended").exists());
    record.wait().unwrap();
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

#[test]
fn a_job_does_not_inherit_the_delay_of_the_one_that_submitted_it() {
    let site = Site::embedded();
    for (job, is_held) in [("7", true), ("8", false)] {
        let mut prolog = site.command("slurm prolog --spools spools");
        prolog.envs([("SLURM_JOB_ID", job), (HELD_JOB, "7"), (HELD_MS, "3500")]);
        // The job that was held has little patience left, which a slow machine may use up.
        let lines = succeeded("the prolog", prolog.output().unwrap());
        let held = lines.lines().find_map(|line| line.strip_prefix("export RIPPLECAST_HELD_MS="));
        assert_eq!(held.is_none_or(|ms| ms.parse().unwrap_or(0) >= 3500), is_held, "{lines}");
    }
}

#[test]
fn the_prolog_keeps_its_library_out_of_tmp_and_can_leave_it_in_the_spools() {
    let site = Site::embedded();
    let library = |switch| {
        let mut prolog = site.command("slurm prolog --spools spools");
        let lines = succeeded(switch, prolog.env("RIPPLECAST_RECORD", switch).output().unwrap());
        lines.lines().find_map(|it| it.strip_prefix("export LD_PRELOAD=")).unwrap().to_owned()
    };
    assert!(library("shared").contains("/spools/"));
    assert!(
        !library("").starts_with("/tmp/.ripplecast-") || tempfile::tempdir_in("/var/tmp").is_err()
    );
}

#[test]
fn the_prolog_replaces_copies_of_the_library_that_have_lost_their_bytes() {
    let Some(site) = site(0) else { return };
    for setting in ["on", "shared"] {
        let copies = || {
            let mut prolog = site.command("slurm prolog --spools spools");
            let lines = prolog.env("RIPPLECAST_RECORD", setting).output().unwrap();
            let lines = succeeded("the prolog", lines);
            let paths = lines.lines().find_map(|line| line.strip_prefix("export LD_PRELOAD="));
            let read = |path: &str| (path.to_owned(), fs::read(path).unwrap());
            Vec::from_iter(paths.unwrap().split(':').map(read))
        };
        let whole = copies();
        whole.iter().for_each(|(path, bytes)| fs::write(path, vec![0; bytes.len()]).unwrap());
        assert!(copies() == whole, "{setting}");
    }
}

#[test]
fn a_job_that_loses_either_of_its_hosts_copies_is_recorded_without_the_shared_one() {
    let runs_programs = |folder: &str| {
        rustix::fs::statvfs(folder).is_ok_and(|it| !it.f_flag.contains(StatVfsMountFlags::NOEXEC))
    };
    if !["/var/tmp", "/dev/shm"].into_iter().all(runs_programs) {
        return eprintln!("skipped: /var/tmp or /dev/shm runs no programs");
    }
    for (lost, is_quiet) in [("${LD_PRELOAD%:*}", false), ("${LD_PRELOAD#*:}", true)] {
        let Some(site) = site(0) else { return };
        let job = "env LD_PRELOAD=libm.so.6 mpirun.mpich -n 2 ./steps 3";
        let said =
            finish(&site, start(&site, &format!("rm {lost} spools/*/library-*/*.so; {job}")));
        assert!(!is_quiet || !said.contains("ld.so"), "{said}");
        wait_for_agents(&site);
        site.text("slurm collect --spools spools --idle 0s");
        assert_eq!(site.json("traces")["traces"][0]["steps"], 3, "{said}");
    }
}

#[test]
fn a_program_that_is_replaced_during_the_job_is_no_hung_folder() {
    let Some(site) = site(0) else { return };
    let tool = env!("CARGO_BIN_EXE_ripplecast");
    script(&site, "job", "mpirun.mpich -n 2 ./steps 3 && rm tool");
    let mut shell = Command::new("sh");
    shell.args([
        "-ec",
        &format!("cp {tool} tool; ./tool record --name t --offline --spool s -- ./job"),
    ]);
    succeeded("record", shell.current_dir(site.path("")).output().unwrap());
}

/// Whoever opens a pipe without a writer hangs.
const HANG_SPOOL: &str = "rm s/libripplecast_recorder.so; mkfifo s/libripplecast_recorder.so";

#[test]
fn under_record_a_script_and_its_launches_go_on_if_the_spool_gives_no_file() {
    for is_in_shell in [false, true] {
        let Some(site) = site(0) else { return };
        let launch = "mpirun.mpich -n 2 ./steps 3";
        let record = "record --name t --offline --spool s";
        let tool = env!("CARGO_BIN_EXE_ripplecast");
        let start =
            if is_in_shell { format!("eval \"$({tool} {record} --env)\"") } else { ":".into() };
        let lines = format!(
            "{start}; echo $LD_PRELOAD > set; {launch}; {HANG_SPOOL}; {launch} && touch ended"
        );
        script(&site, "job", &lines);
        let mut job = site.command(&format!("{record} -- ./job"));
        if is_in_shell {
            job = Command::new(site.path("job"));
            job.envs(site.command("").get_envs().filter_map(|(name, value)| Some((name, value?))));
        }
        let said =
            String::from_utf8(job.current_dir(site.path("")).output().unwrap().stderr).unwrap();
        assert!(site.path("ended").exists() && !said.contains("ld.so"), "{said}");
        assert_eq!(said.matches("this launch is not recorded").count(), 1, "{said}");
        assert_eq!(site.json("import s --name t")["steps"], 3);
        // `record` removes the host's copy, where it knows that the job has ended.
        let set = fs::read_to_string(site.path("set")).unwrap();
        let copy = std::path::Path::new(set.split(':').next().unwrap()).parent().unwrap();
        assert_eq!(fs::remove_dir_all(copy).is_ok(), is_in_shell);
    }
}

#[test]
fn a_ranks_own_commands_go_on_if_the_spool_gives_no_file() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "commands") {
            script(&site, "hang", &format!("{HANG_SPOOL}; touch ended"));
            site.text(&format!(
                "record --name t --spool s -- {} ./commands ./hang",
                launcher(mpi, 2)
            ));
            assert!(site.path("ended").exists());
        }
    }
}

#[test]
fn a_host_without_records_copy_loads_the_spools() {
    let Some(site) = site(0) else { return };
    // As a launcher that the library does not know leaves it on another host.
    let job = "LD_PRELOAD=/nowhere/libripplecast_recorder.so:${LD_PRELOAD#*:} exec ./steps 3";
    script(&site, "job", job);
    assert_eq!(site.json("record --name t -- ./job")["steps"], 3);
}
