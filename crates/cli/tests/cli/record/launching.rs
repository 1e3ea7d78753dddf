//! The recorder's variables go together with those that a job has already.

use std::fs;

use super::{Recorded, build, launcher, script};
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
    assert!(set.ends_with("/b/libripplecast_recorder.so\n") && !set.contains(':'), "{set}");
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
fn a_name_may_have_every_sign_that_names_may_have() {
    let site = Site::embedded();
    if build(&site, "mpich", "steps") {
        let name = "a-_.+=@,12:30";
        let line = format!("record --name {name} -- {} ./steps 3", launcher("mpich", 2));
        succeeded("record", site.command(&line).output().unwrap());
        succeeded("steps", site.command(&format!("steps {name}")).output().unwrap());
    }
}
