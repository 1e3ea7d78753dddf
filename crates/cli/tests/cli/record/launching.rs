//! The recorder's variables go together with those that a job has already.

use std::fs;

use super::{MPIS, Recorded, build, compile, launcher, script};
use crate::support::{Site, succeeded};

#[test]
fn a_shell_can_record_one_job_after_another() {
    let site = Site::embedded();
    if !build(&site, "mpich", "steps") {
        return;
    }
    let step = |name: &str, flags: &str| {
        let tool = env!("CARGO_BIN_EXE_ripplecast");
        let record = format!("{tool} record --name {name} --spool {name} {flags} --env");
        format!("eval \"$({record})\"; mpirun.mpich -n 2 ./steps 3")
    };
    let last = "echo $LD_PRELOAD $RIPPLECAST_STEP_REGION > set";
    // And with two copies all the same.
    let both =
        "LD_PRELOAD=$LD_PRELOAD:$PWD/a/libripplecast_recorder.so mpirun.mpich -n 2 ./steps 3";
    let steps = [&step("a", "--step-region pass_on"), &step("b", ""), last, both];
    script(&site, "job", &steps.join("\n"));
    let mut shell = std::process::Command::new(site.path("job"));
    shell.envs(site.command("").get_envs().filter_map(|(name, value)| Some((name, value?))));
    succeeded("job", shell.current_dir(site.path("")).output().unwrap());
    let set = fs::read_to_string(site.path("set")).unwrap();
    let own =
        set.strip_suffix(&format!(":{}\n", site.path("b/libripplecast_recorder.so").display()));
    assert!(own.is_some_and(|own| own.contains("/.ripplecast-") && !own.contains(':')), "{set}");
    for spool in ["b", "b/job-2"] {
        assert_eq!(Recorded::new(&site, spool, 0).ops("main"), "barrier barrier barrier");
    }
    assert!(!site.path("b/job-3").exists());
}

#[test]
fn open_mpis_list_of_variables_grows_wherever_it_is_set() {
    let site = Site::embedded();
    if !build(&site, "openmpi", "steps") {
        return;
    }
    // Another host is this one, with an empty environment.
    let remote = r#"while [ "${1#-}" != "$1" ]; do shift; done; shift
        exec env -i PATH="$PATH" sh -c "$*""#;
    script(&site, "remote", remote);
    script(&site, "rank", r#"[ "$OWN" = a:b ] && exec ./steps 3"#);
    fs::create_dir_all(site.path("user/.openmpi")).unwrap();
    let file = "mca_base_env_list = OWN=a:b\nmca_base_env_list_delimiter = +\n";
    fs::write(site.path("user/.openmpi/mca-params.conf"), file).unwrap();
    let ways = [
        (format!("env HOME={}", site.path("user").display()), ""),
        ("env OMPI_MCA_mca_base_env_list=OWN=a:b".to_owned(), ""),
        (String::new(), "--mca mca_base_env_list OWN=a:b"),
    ];
    for (number, (before, flags)) in ways.into_iter().enumerate() {
        let (launcher, remote) = (launcher("openmpi", 2), site.path("remote"));
        let hosts = format!("--mca plm_rsh_agent {} --host 127.0.0.2:2", remote.display());
        let job = format!("{before} {launcher} --mca oob_tcp_if_include lo {hosts} {flags} ./rank");
        assert_eq!(
            site.json(&format!("record --name t{number} -- {job}"))["health"]["messages"],
            6
        );
    }
}

#[test]
fn the_users_own_preload_is_kept_however_it_is_given() {
    let site = Site::embedded();
    if !build(&site, "openmpi", "steps")
        || fs::rename(site.path("steps"), site.path("openmpi")).is_err()
        || !build(&site, "mpich", "steps")
    {
        return;
    }
    // The library notes each process of an MPI program that it is loaded into.
    let source = r#"#include <stdio.h>
        extern int MPI_Init() __attribute__((weak));
        __attribute__((constructor)) static void note(void) {
            if (MPI_Init) { FILE *file = fopen("loaded", "a"); fputc('x', file); fclose(file); }
        }"#;
    fs::write(site.path("own.c"), source).unwrap();
    compile(&site, "/usr/bin/cc", &["-shared", "-fPIC", "own.c", "-o", "own.so"]);
    // As srun(1) has it: with ALL, its own environment wins over the list. Without, only the list counts.
    script(
        &site,
        "srun",
        r#"items=$(echo ${1#*=} | tr , ' '); shift; passed=
        for item in $items; do case $item in
            ALL) all=1;; *=*) passed="$passed $item";; *) passed="$passed $item=$(printenv $item)";;
        esac; done
        [ -z "$all" ] || passed="$passed $(env | grep -E '^(LD_PRELOAD|RIPPLECAST_[A-Z]*)=')"
        exec env -u LD_PRELOAD sh -c 'for it in $0; do export $it; done; exec "$@"' "$passed" mpirun.mpich -n 2 "$@""#,
    );
    let [open_mpi, mpich] = MPIS.map(|mpi| launcher(mpi, 2));
    let own = site.path("own.so");
    let jobs = [
        format!("env LD_PRELOAD=@ {mpich} ./steps 3"),
        format!("{mpich} env LD_PRELOAD=@ ./steps 3"),
        format!("{mpich} -genv LD_PRELOAD @ ./steps 3"),
        format!("{mpich} -env LD_PRELOAD=@ ./steps 3"),
        format!("{open_mpi} -x LD_PRELOAD=@ ./openmpi 3"),
        format!(
            "{} -x LD_PRELOAD=@ ./openmpi 3 : -n 1 -x LD_PRELOAD=@ ./openmpi 3",
            launcher("openmpi", 1)
        ),
        format!("{open_mpi} --mca mca_base_env_list LD_PRELOAD=@ ./openmpi 3"),
        "./srun --export=ALL,LD_PRELOAD=@ ./steps 3".to_owned(),
    ];
    let listed = "./srun --export=LD_PRELOAD=@ ./steps 3".to_owned();
    let ways = jobs.iter().flat_map(|job| [(job, false), (job, true)]).chain([(&listed, false)]);
    for (number, (job, is_in_script)) in ways.enumerate() {
        let job = job.replace('@', own.to_str().unwrap());
        script(&site, "job", &job);
        fs::write(site.path("loaded"), "").unwrap();
        let (spool, command) = (format!("s{number}"), if is_in_script { "./job" } else { &job });
        site.text(&format!("record --name t --offline --spool {spool} -- {command}"));
        assert_eq!(fs::read_to_string(site.path("loaded")).unwrap(), "xx", "{job}");
        for rank in 0..2 {
            assert_eq!(Recorded::new(&site, &spool, rank).ops("main"), "barrier barrier barrier");
        }
    }
}

#[test]
fn a_name_may_have_every_sign_that_names_may_have() {
    let site = Site::embedded();
    if build(&site, "mpich", "steps") {
        let name = "a-_.+=@,12:30";
        let line = format!("record --name {name} -- {} ./steps 3", launcher("mpich", 2));
        succeeded("record", site.command(&line).output().unwrap());
        succeeded("steps", site.command(&format!("steps {name}")).output().unwrap());
    }
}
