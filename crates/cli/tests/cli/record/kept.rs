//! A trace holds one recording, and a recording that is called kept can be imported whole.

use std::process::{Child, Stdio};

use serde_json::Value;

use super::{MPIS, PROGRAMS, build, compile, launcher, script};
use crate::support::{Site, eventually, int};

fn start(site: &Site, line: &str) -> Child {
    site.command(line).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Runs the commands that `record` gave for what it kept.
fn import_kept(site: &Site, said: &str) -> Vec<Value> {
    let line = said.lines().find_map(|line| line.split_once("is kept: ")).expect(said).1;
    line.split("; ").map(|it| site.json(it.strip_prefix("ripplecast ").unwrap())).collect()
}

fn sizes(traces: &[Value]) -> Vec<(i64, i64)> {
    assert!(traces.iter().all(|trace| trace["partial"].is_null()));
    traces.iter().map(|trace| (int(&trace["ranks"]), int(&trace["steps"]))).collect()
}

#[test]
fn of_two_jobs_with_one_name_one_gets_it_and_the_other_is_kept() {
    let site = Site::cluster(2);
    if !build(&site, "mpich", "steps") {
        return;
    }
    // Neither starts before both have found the name free.
    let both = "touch ready-$1; until [ -e ready-11 -a -e ready-12 ]; do sleep 0.01; done";
    script(&site, "job", &format!("{both}; mpirun.mpich -n 2 ./steps $1"));
    let jobs = [11, 12].map(|steps| start(&site, &format!("record --name t -- ./job {steps}")));
    let ended = jobs.map(|job| job.wait_with_output().unwrap());
    let refused = Vec::from_iter(ended.iter().filter(|it| !it.status.success()));
    assert_eq!(refused.len(), 1);
    let mut traces = import_kept(&site, &String::from_utf8_lossy(&refused[0].stderr));
    traces.push(site.json("traces t"));
    traces.sort_by_key(|trace| int(&trace["steps"]));
    assert_eq!(sizes(&traces), [(2, 11), (2, 12)]);
}

#[test]
fn parts_of_two_spools_make_no_trace_and_an_import_can_be_repeated() {
    let site = Site::embedded();
    if !build(&site, "mpich", "steps") {
        return;
    }
    for spool in ["a", "b"] {
        let job = "mpirun.mpich -n 2 ./steps 9";
        site.text(&format!("record --name t --offline --spool {spool} -- {job}"));
    }
    site.text("import a --name t --part 0/2");
    assert!(site.error("import b --name t --part 1/2").contains("another trace is named"));
    let traces = ["import a --name t --part 1/2", "import a --name t"].map(|it| site.json(it));
    assert_eq!(sizes(&traces), [(2, 9); 2]);
    assert_eq!(traces[0]["id"], traces[1]["id"]);
    std::fs::copy(site.path("b/rank-1.spool"), site.path("a/rank-1.spool")).unwrap();
    assert!(site.error("import a --name u").contains("from another job"));
}

#[test]
fn each_job_of_a_script_is_kept() {
    for (mpi, site) in MPIS.into_iter().zip([Site::embedded(), Site::cluster(2)]) {
        if !build(&site, mpi, "steps") {
            continue;
        }
        let jobs = [(1, 9), (3, 10), (3, 11)];
        let lines = jobs.map(|(ranks, steps)| format!("{} ./steps {steps}", launcher(mpi, ranks)));
        script(&site, "job", &lines.join("\n"));
        let said = site.error("record --name t -- ./job");
        assert_eq!(sizes(&import_kept(&site, &said)), [(1, 9), (3, 10), (3, 11)]);
    }
}

#[test]
fn jobs_of_one_size_that_start_together_are_each_kept() {
    let hosts = "-launcher fork -hosts 127.0.0.1,localhost";
    for (mpi, options) in [("openmpi", ""), ("mpich", ""), ("mpich", hosts)] {
        let site = Site::embedded();
        if !build(&site, mpi, "steps") {
            continue;
        }
        // No rank starts before all four are there.
        let all = "touch ready-$$; until [ $(ls ready-* | wc -l) = 4 ]; do sleep 0.01; done";
        script(&site, "rank", &format!("{all}; ./steps $1"));
        // Open MPI's launchers race to make a folder that they share.
        let job = |steps| {
            let launcher =
                format!("OMPI_MCA_orte_tmpdir_base=$PWD/{steps} {} {options}", launcher(mpi, 2));
            format!("mkdir {steps}; {launcher} ./rank {steps}")
        };
        script(&site, "job", &format!("{} & {}; wait", job(10), job(11)));
        let mut sizes = sizes(&import_kept(&site, &site.error("record --name t -- ./job")));
        sizes.sort_unstable();
        assert_eq!(sizes, [(2, 10), (2, 11)], "{mpi} {options}");
    }
}

/// MPICH's proxy runs under another name, so that only the other launcher's variables tell.
#[test]
fn so_are_those_of_other_launchers() {
    for (name, number) in [("I_MPI_HYDRA_UUID", "PMI_RANK"), ("PALS_APID", "PALS_RANKID")] {
        let site = Site::embedded();
        if !build(&site, "mpich", "steps") {
            return;
        }
        let proxy = r#"exec bash -c 'exec -a other /usr/bin/hydra_pmi_proxy "$@"' - "$@""#;
        script(&site, "hydra_pmi_proxy", proxy);
        let all = "touch ready-$$; until [ $(ls ready-* | wc -l) = 4 ]; do sleep 0.01; done";
        script(&site, "rank", &format!("{all}; {name}=$1 {number}=$PMI_RANK ./steps $1"));
        let job = |steps| format!("$PWD/launcher -n 2 ./rank {steps}");
        let copy = "cp /usr/bin/mpirun.mpich launcher";
        script(&site, "job", &format!("{copy}; {} & {}; wait", job(10), job(11)));
        let mut sizes = sizes(&import_kept(&site, &site.error("record --name t -- ./job")));
        sizes.sort_unstable();
        assert_eq!(sizes, [(2, 10), (2, 11)], "{name}");
    }
}

/// Their ranks differ in nothing that can be seen, so any trace might mix them.
#[test]
fn under_an_unknown_launcher_they_are_refused_with_a_cure_that_works() {
    let site = Site::embedded();
    if !build(&site, "mpich", "steps") {
        return;
    }
    script(
        &site,
        "hydra_pmi_proxy",
        r#"exec bash -c 'exec -a other /usr/bin/hydra_pmi_proxy "$@"' - "$@""#,
    );
    std::fs::copy("/usr/bin/mpirun.mpich", site.path("launcher")).unwrap();
    let all = "touch ready-$$; until [ $(ls ready-* | wc -l) = 4 ]; do sleep 0.01; done";
    script(&site, "rank", &format!("{all}; ./steps $1"));
    let job = |steps| format!("{} -n 2 ./rank {steps}", site.path("launcher").display());
    script(&site, "job", &format!("{} & {}; wait", job(100), job(101)));
    let said = site.error("record --name t --spool both -- ./job");
    assert!(
        said.contains("cannot be told apart") && said.contains("a `record` of its own"),
        "{said}"
    );
    assert_eq!(site.json("traces")["traces"], serde_json::json!([]));
    assert!(site.error("import both --name t").contains("cannot be told apart"));

    script(&site, "rank", &format!("{}; ./steps $1", all.replace("ready", "again")));
    let own = |steps| {
        start(&site, &format!("record --name t --offline --spool s{steps} -- {}", job(steps)))
    };
    [10, 11]
        .map(own)
        .into_iter()
        .for_each(|it| assert!(it.wait_with_output().unwrap().status.success()));
    let traces = [10, 11].map(|steps| site.json(&format!("import s{steps} --name t{steps}")));
    assert_eq!(sizes(&traces), [(2, 10), (2, 11)]);
}

#[test]
fn a_trace_that_is_deleted_under_its_job_takes_nothing_from_the_spool() {
    let site = Site::cluster(2);
    if !build(&site, "mpich", "steps") {
        return;
    }
    let job = start(&site, "record --name t --spool s -- mpirun.mpich -n 2 ./steps 2000 pause");
    eventually("a chunk is acknowledged", || {
        let Ok(trace) = site.client().trace("t") else { return false };
        let path = format!("/v1/uploads/{}/chunks/0/0", trace.id);
        site.client().download(&path, &(), &mut Vec::new()).is_ok()
    });
    site.text("delete t");
    std::fs::write(site.path("go-on"), []).unwrap();
    let ended = job.wait_with_output().unwrap();
    assert!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr));
    let live = site.json("traces t");
    site.text("delete t");
    assert_eq!(sizes(&[live, site.json("import s --name again")]), [(2, 2000); 2]);
}

#[test]
fn the_kept_steps_of_a_killed_job_export_in_every_format() {
    let site = Site::embedded();
    if !build(&site, "mpich", "steps") {
        return;
    }
    let record = "record --name t -- mpirun.mpich -n 2 ./steps 12 die";
    let said = site.command(record).output().unwrap().stderr;
    import_kept(&site, &String::from_utf8_lossy(&said));
    for format in ["csv", "parquet", "perfetto", "goal"] {
        site.text(&format!("export t --output t.{format}"));
    }
    let table = std::fs::read_to_string(site.path("t.csv")).unwrap();
    assert_eq!(table.lines().filter(|row| row.contains(",barrier,")).count(), 2 * 7);
}

#[test]
fn parts_of_a_killed_job_say_that_they_cannot_seal_it() {
    let site = Site::embedded();
    if !build(&site, "mpich", "steps") {
        return;
    }
    let record = "record --name t --offline --spool s -- mpirun.mpich -n 2 ./steps 12 die";
    site.command(record).output().unwrap();
    for part in ["0/2", "1/2"] {
        let refusal = site.error(&format!("import s --name t --partial --part {part}"));
        assert!(refusal.contains("without --part"), "{refusal}");
    }
    assert_eq!(int(&site.json("import s --name t --partial")["steps"]), 7);
}

#[test]
fn a_spool_of_stubs_says_where_its_ranks_are() {
    let site = Site::embedded();
    // Both are `steps 12 stall` on two ranks, and those of `stubs` were uploaded.
    let spools = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/record/spools");
    let import = |flags| format!("import {spools}/stubs {flags}");
    assert!(site.error(&import("--name t")).contains("their only copy"));
    assert_eq!(site.json("traces")["traces"], serde_json::json!([]));
    let said = site.text(&format!("import {spools}/0.3.0 --name t"));
    assert!(said.contains(site.json("diagnose t")["answer"].as_str().unwrap()), "{said}");
    let refusal = site.error(&import("--name t --first-step 5"));
    assert!(
        refusal.contains("Do not delete") && !refusal.contains("ripplecast delete"),
        "{refusal}"
    );
    assert_eq!(sizes(&[site.json(&import("--name t"))]), [(2, 12)]);
}

#[test]
fn what_an_agent_saves_is_synced_while_the_job_runs() {
    let (site, source) = (Site::embedded(), format!("{PROGRAMS}/synced.c"));
    let library = ["-shared", "-fPIC", &source, "-o", "synced.so"];
    if !(build(&site, "mpich", "steps") && compile(&site, "/usr/bin/cc", &library)) {
        return;
    }
    let tool = env!("CARGO_BIN_EXE_ripplecast");
    script(&site, "agent", &format!("LD_PRELOAD=./synced.so exec {tool} \"$@\""));
    let job = "mpirun.mpich -n 2 env RIPPLECAST_AGENT=./agent ./steps 9 pause";
    let job = start(&site, &format!("record --name t --offline --spool s -- {job}"));
    eventually("a rank's file is synced", || site.path("s/rank-0.spool.synced").exists());
    std::fs::write(site.path("go-on"), []).unwrap();
    assert!(job.wait_with_output().unwrap().status.success());
}

#[test]
fn a_trace_that_is_whole_takes_an_import_that_would_allow_less() {
    let site = Site::cluster(2);
    if build(&site, "mpich", "steps") {
        let tool = env!("CARGO_BIN_EXE_ripplecast");
        script(&site, "job", &format!("mpirun.mpich -n 2 ./steps 9 && {tool} import s --name t"));
        let lines = ["record --partial --name t --spool s -- ./job", "import s --name t --partial"];
        assert_eq!(sizes(&lines.map(|line| site.json(line))), [(2, 9); 2]);
    }
}
