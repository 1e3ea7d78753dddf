//! The recorder does not change what a job does or where it runs, and says early if it cannot record.

use std::fs;

use super::{MPIS, PROGRAMS, Recorded, build, compile, installed, launcher, record, script};
use crate::support::{Site, int};

fn stderr(site: &Site, line: &str) -> String {
    String::from_utf8(site.command(line).output().unwrap().stderr).unwrap()
}

#[test]
fn a_program_finds_just_the_newer_functions_that_its_mpi_has_and_they_are_recorded() {
    // Debian's Open MPI is of MPI 3.1, and its MPICH of MPI 4.
    for (mpi, found) in [("openmpi", "0"), ("mpich", "4")] {
        for binding in ["-Wl,-z,now,-z,relro", "-Wl,-z,lazy"] {
            let site = Site::embedded();
            let arguments = [&format!("{PROGRAMS}/asks.c"), binding];
            if compile(&site, &format!("/usr/bin/mpicc.{mpi}"), &arguments) {
                assert_eq!(record(&site, "t", &format!("{} ./a.out", launcher(mpi, 2))), 3);
                assert_eq!(fs::read_to_string(site.path("found")).unwrap(), found);
            }
        }
    }
}

#[test]
fn the_standard_binary_interface_is_recorded_and_an_unknown_one_is_left_alone() {
    let (site, source) = (Site::embedded(), format!("{PROGRAMS}/interface.c"));
    let library = |major| {
        let shared = ["-shared", "-fPIC", "-DLIBRARY", major, &source, "-o", "libabi.so"];
        compile(&site, "/usr/bin/cc", &shared)
    };
    if library("-DMAJOR=1") && compile(&site, "/usr/bin/cc", &[&source, "./libabi.so"]) {
        assert_eq!(record(&site, "t", "./a.out"), 1);
        assert_eq!(Recorded::new(&site, "t", 0).listing("main"), "Send 0 5 8, Recv 0 5 8");
        library("-DMAJOR=2");
        let said = stderr(&site, "record --name u -- ./a.out");
        assert!(said.contains("unknown binary interface"), "{said}");
        assert!(!said.contains("the job failed"), "{said}");
    }
}

#[test]
fn an_agent_gets_its_launchers_cores_and_no_more() {
    let allowed = rustix::thread::sched_getaffinity(None).unwrap();
    let cores: Vec<_> =
        (0..rustix::thread::CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it)).collect();
    let (one, two) = (cores[0].to_string(), format!("{},{}", cores[0], cores[1 % cores.len()]));
    for mpi in MPIS {
        let site = Site::embedded();
        if !build(&site, mpi, "steps") {
            continue;
        }
        // Both cores are kept busy, or the agent would keep to the idle one.
        // The agent detaches, so it is found by the lock that it holds on its file.
        script(
            &site,
            "rank",
            &format!(
                "for core in $(echo {two} | tr , ' '); do
                 taskset -c $core sh -c 'while [ -d /proc/'$$' -a ! -e over ]; do :; done' &
             done
             taskset -c {one} ./steps 150 & file=$RIPPLECAST_SPOOL/rank-0.spool
             until [ -s $file ]; do sleep 0.01; done
             agent=$(grep :$(stat -c %i $file)' ' /proc/locks | awk '{{print $5}}')
             grep -h Cpus_allowed: /proc/$agent/status /proc/$PPID/status > cores; touch over; wait; rm over"
            ),
        );
        for (spool, given) in [("one", &one), ("two", &two)] {
            let job = format!("taskset -c {given} {} ./rank", launcher(mpi, 1));
            site.text(&format!("record --name t --offline --spool {spool} -- {job}"));
            let masks = fs::read_to_string(site.path("cores")).unwrap();
            let (agent, launcher) = masks.trim().split_once('\n').unwrap();
            assert_eq!(agent, launcher, "{mpi} on {given}");
        }
    }
}

#[test]
fn static_linking_is_refused_before_the_job_or_reported_while_it_runs() {
    let site = Site::embedded();
    let [source, archive] =
        [&format!("{PROGRAMS}/steps.c"), "/usr/lib/x86_64-linux-gnu/libmpich.a"];
    let include = format!("-I{}/include", super::RECORDER);
    let needs = ["-l:libucp.so.0", "-l:libucs.so.0", "-l:libhwloc.so.15", "-lm", "-Wl,--as-needed"];
    let arguments = [&[source, &include, archive][..], &needs].concat();
    if !installed(archive) || !compile(&site, "/usr/bin/mpicc.mpich", &arguments) {
        return;
    }
    compile(&site, "/usr/bin/mpicc.mpich", &[&arguments[..], &["-s", "-o", "stripped"]].concat());
    for program in ["a.out", "stripped"] {
        let error = site.error(&format!("record --name t -- mpirun.mpich -n 1 ./{program} 2"));
        assert!(error.contains("not started") && error.contains("statically"), "{error}");
    }
    script(&site, "job", "mpirun.mpich -n 1 ./a.out 500; echo finished >&2");
    let said = stderr(&site, "record --name t -- ./job");
    assert!(said.split_once("finished").unwrap().0.contains("statically"), "{said}");
}

#[test]
fn a_launcher_that_drops_the_environment_is_mended_or_reported_while_the_job_runs() {
    let site = Site::embedded();
    if !build(&site, "mpich", "steps") {
        return;
    }
    // As much of Slurm as this needs: only the listed variables reach the ranks.
    script(
        &site,
        "srun",
        r#"list=$SLURM_EXPORT_ENV
        case $1 in --export=*) list=${1#*=}; shift; esac
        exec env -i PATH="$PATH" $(env | grep -E "^($(echo $list | tr , '|'))=") \
            mpirun.mpich -n 2 "$@""#,
    );
    let jobs =
        ["./srun --export=NONE", "./srun --export=HOME", "./srun", "mpirun.mpich -genvnone -n 2"];
    for (number, job) in jobs.into_iter().enumerate() {
        let mut record =
            site.command(&format!("--json record --name t{number} -- {job} ./steps 3"));
        let output = record.env("SLURM_EXPORT_ENV", "NONE").output().unwrap();
        let trace: serde_json::Value =
            serde_json::from_str(&crate::support::succeeded(job, output)).unwrap();
        assert_eq!(int(&trace["health"]["messages"]), 6);
    }
    script(&site, "job", "./srun --export=NONE ./steps 500; echo finished >&2");
    let said = stderr(&site, "record --name t -- ./job");
    assert!(said.split_once("finished").unwrap().0.contains("left out LD_PRELOAD"), "{said}");
}
