//! A job does under the recorder what it does without: the same calls, signals and end.

use std::path::Path;
use std::process::Stdio;

use ripplecast_trace::{Collective, OffCpu, Op, PartKind};
use rustix::process::{Pid, Signal, kill_process};

use super::{MPIS, PROGRAMS, RECORDER, Recorded, build, compile, launcher, record, script};
use crate::support::{Site, eventually, succeeded};

#[test]
fn each_plug_in_reaches_its_own_mpi_and_only_the_real_one_is_recorded() {
    for mpi in MPIS {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/scopes.c"));
        let plug_in = |compiler: &str, kind, name| {
            compile(&site, compiler, &["-O2", "-shared", "-fPIC", kind, &source, "-o", name])
        };
        if !(plug_in(&format!("/usr/bin/mpicc.{mpi}"), "-DMODEL", "model.so")
            && plug_in("/usr/bin/cc", "-DSERIAL", "serial.so")
            && compile(&site, "/usr/bin/cc", &[&source, "-ldl"]))
        {
            continue;
        }
        for (name, order) in [("t", "./serial.so ./model.so"), ("u", "./model.so ./serial.so")] {
            record(&site, name, &format!("{} ./a.out {order}", launcher(mpi, 2)));
            let calls = Recorded::new(&site, name, 0).calls;
            let sum = Op::Collective(Collective::Allreduce);
            assert_eq!(Vec::from_iter(calls.iter().map(|call| call.1)), [sum, sum, Op::Other]);
        }
    }
}

fn assert_is_one_barrier(site: &Site, name: &str) {
    let calls = Recorded::new(site, name, 0).calls;
    let calls = calls.iter().filter(|call| call.1 != Op::Other).map(|it| (it.0.as_str(), it.1));
    assert_eq!(Vec::from_iter(calls), [("solve", Op::Collective(Collective::Barrier))], "{name}");
}

#[test]
fn a_library_in_front_of_mpi_runs_and_its_own_work_is_not_recorded() {
    for (mpi, kind) in MPIS.into_iter().flat_map(|mpi| [(mpi, "-DTOOL"), (mpi, "-DSHIM")]) {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/profiler.c"));
        let arguments = ["-shared", "-fPIC", kind, &source, "-o", "front.so"];
        if compile(&site, &format!("/usr/bin/mpicc.{mpi}"), &arguments) {
            build(&site, mpi, "barrier");
            script(&site, "rank", "LD_PRELOAD=$LD_PRELOAD:./front.so exec ./barrier");
            record(&site, "t", &format!("{} ./rank", launcher(mpi, 2)));
            assert_is_one_barrier(&site, "t");
        }
    }
}

#[test]
fn of_two_mpis_that_are_loaded_the_one_that_is_started_is_recorded() {
    let (site, source) = (Site::embedded(), format!("{PROGRAMS}/barrier.c"));
    let plug_in = |mpi| {
        compile(&site, &format!("/usr/bin/mpicc.{mpi}"), &["-shared", "-fPIC", &source, "-o", mpi])
    };
    if MPIS.into_iter().all(plug_in) && compile(&site, "/usr/bin/cc", &["-DHOST", &source, "-ldl"])
    {
        for (index, mpi) in MPIS.into_iter().enumerate() {
            let name = format!("t{index}");
            record(
                &site,
                &name,
                &format!("{} ./a.out {index} ./openmpi ./mpich", launcher(mpi, 2)),
            );
            assert_is_one_barrier(&site, &name);
        }
    }
}

/// The process that has `file` open.
fn writer_of(file: &Path) -> Option<Pid> {
    let file = file.canonicalize().ok()?;
    std::fs::read_dir("/proc").ok()?.flatten().find_map(|process| {
        let mut open = std::fs::read_dir(process.path().join("fd")).ok()?.flatten();
        open.find(|it| std::fs::read_link(it.path()).is_ok_and(|target| target == file))?;
        Pid::from_raw(process.file_name().to_str()?.parse().ok()?)
    })
}

struct Stopped(Pid);

impl Drop for Stopped {
    fn drop(&mut self) {
        let _ = kill_process(self.0, Signal::CONT);
    }
}

#[test]
fn a_rank_that_is_suspended_with_its_agent_was_stopped() {
    let site = Site::embedded();
    if !build(&site, "mpich", "steps") {
        return;
    }
    script(&site, "rank", "echo $$ > pid-$PMI_RANK; exec ./steps 9 pause");
    let mut record =
        site.command("record --name t --offline --spool s -- mpirun.mpich -n 2 ./rank");
    let (mut record, file) =
        (record.stdout(Stdio::null()).spawn().unwrap(), site.path("s/rank-1.spool"));
    let mut sizes = std::collections::BTreeSet::from([0]);
    eventually("its agent has saved", || {
        sizes.extend(file.metadata().map(|file| file.len()));
        sizes.len() > 2
    });
    let rank = std::fs::read_to_string(site.path("pid-1")).unwrap().trim().parse().unwrap();
    let both = [Pid::from_raw(rank), writer_of(&file)].map(|process| Stopped(process.unwrap()));
    both.iter().rev().for_each(|process| kill_process(process.0, Signal::STOP).unwrap());
    std::thread::sleep(std::time::Duration::from_secs(4));
    drop(both);
    std::fs::write(site.path("go-on"), []).unwrap();
    assert!(record.wait().unwrap().success());
    let absences = Recorded::new(&site, "s", 1).absences;
    assert!(
        absences.iter().any(|it| it.1.kind == PartKind::OffCpu(OffCpu::Stopped)),
        "{absences:?}"
    );
}

#[test]
fn a_job_ends_though_an_agent_stands_still() {
    for mpi in MPIS {
        let site = Site::embedded();
        if !build(&site, mpi, "steps") {
            continue;
        }
        script(&site, "job", &format!("{} ./steps 9 pause 2> said", launcher(mpi, 2)));
        let mut record = site.command("record --name t --offline --spool s -- ./job");
        let mut record = record.stdout(Stdio::null()).spawn().unwrap();
        let file = site.path("s/rank-0.spool");
        eventually("rank 0 is recorded", || writer_of(&file).is_some());
        let agent = Stopped(writer_of(&file).unwrap());
        kill_process(agent.0, Signal::STOP).unwrap();
        std::fs::write(site.path("go-on"), []).unwrap();
        eventually("the job ends", || record.try_wait().unwrap().is_some());
        assert!(record.wait().unwrap().success());
        let said = std::fs::read_to_string(site.path("said")).unwrap();
        assert!(said.contains("rank 0 may be cut off"), "{said}");
        drop(agent);
        assert_eq!(site.json("import s --name t")["steps"], 9);
    }
}

#[test]
fn an_agents_warning_is_printed_by_its_rank() {
    let site = Site::embedded();
    if build(&site, "mpich", "steps") {
        let job = "mpirun.mpich -n 1 env RIPPLECAST_SPOOL=steps/s ./steps 2";
        assert!(
            site.error(&format!("record --name t -- {job}")).contains("cannot write in steps/s")
        );
    }
}

#[test]
fn starting_mpi_gives_the_program_no_child_and_no_signal() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "children") {
            record(&site, "t", &format!("{} ./children watch", launcher(mpi, 2)));
        }
    }
}

#[test]
fn marks_in_a_forked_child_do_nothing() {
    let site = Site::embedded();
    if build(&site, "mpich", "children") {
        record(&site, "t", "mpirun.mpich -n 2 ./children");
        assert_eq!(Recorded::new(&site, "t", 0).ops("main"), ["barrier"; 20].join(" "));
    }
}

#[test]
fn programs_that_are_built_for_other_tools_run_and_are_recorded() {
    for (name, flag) in [("sanitized", "-fsanitize=address"), ("profiled", "-pg")] {
        let site = Site::embedded();
        let arguments = [&format!("{PROGRAMS}/steps.c"), &format!("-I{RECORDER}/include"), flag];
        if !compile(&site, "/usr/bin/mpicc.mpich", &arguments) {
            continue;
        }
        // Set by a script, so that what `record` adds to it is lost.
        script(&site, "job", "ASAN_OPTIONS=detect_leaks=0 mpirun.mpich -n 2 ./a.out 3");
        succeeded(name, site.command("record --name t -- ./job").output().unwrap());
        assert_eq!(site.json("traces t")["health"]["messages"], 6);
    }
}

#[test]
fn a_thread_that_has_ended_leaves_nothing_allocated() {
    let site = Site::embedded();
    if build(&site, "mpich", "passing") {
        site.text("record --name t --offline --spool t -- mpirun.mpich -n 1 ./passing");
        let calls = Recorded::new(&site, "t", 0).calls;
        assert_eq!(calls.iter().filter(|call| call.0 == "call").count(), 10_010);
    }
}

#[test]
fn a_busy_python_thread_is_given_no_time_to_take_the_interpreters_lock() {
    let (site, source) = (Site::embedded(), format!("{PROGRAMS}/locked.c"));
    if crate::installed::installed("/usr/lib/python3/dist-packages/mpi4py")
        && compile(&site, "/usr/bin/cc", &["-shared", "-fPIC", &source, "-o", "locked.so"])
    {
        let python = format!("/usr/bin/python3 {PROGRAMS}/locked.py");
        script(&site, "rank", &format!("LD_PRELOAD=$LD_PRELOAD:./locked.so exec {python}"));
        record(&site, "t", &format!("{} ./rank", launcher("openmpi", 1)));
    }
}

#[test]
fn a_rank_does_not_wait_anew_for_an_agent_that_has_long_stood_still() {
    let site = Site::embedded();
    let arguments = [&format!("{PROGRAMS}/impatient.c"), "-rdynamic"];
    if !compile(&site, "/usr/bin/mpicc.mpich", &arguments) {
        return;
    }
    let mut record =
        site.command("record --name t --offline --spool s -- mpirun.mpich -n 1 ./a.out");
    let (mut record, file) =
        (record.stdout(Stdio::null()).spawn().unwrap(), site.path("s/rank-0.spool"));
    eventually("the rank is recorded", || writer_of(&file).is_some());
    let agent = Stopped(writer_of(&file).unwrap());
    kill_process(agent.0, Signal::STOP).unwrap();
    let stat = format!("/proc/{}/stat", agent.0.as_raw_nonzero());
    eventually("it has stopped", || std::fs::read_to_string(&stat).unwrap().contains(") T "));
    std::fs::write(site.path("go-on"), []).unwrap();
    assert!(record.wait().unwrap().success());
}

#[test]
fn agents_that_stop_in_turn_share_one_patience_and_a_short_stop_loses_nothing() {
    let site = Site::embedded();
    if !compile(&site, "/usr/bin/mpicc.mpich", &[&format!("{PROGRAMS}/turns.c"), "-rdynamic"]) {
        return;
    }
    let tool = env!("CARGO_BIN_EXE_ripplecast");
    script(&site, "agent", &format!("echo $$ > agent-$PMI_RANK; exec {tool} \"$@\""));
    let job = "mpirun.mpich -n 3 env RIPPLECAST_AGENT=./agent ./a.out";
    site.text(&format!("record --name t --offline --spool long -- {job} 2000000"));
    site.text(&format!("record --name t --offline --spool short -- {job} 300000"));
    for rank in 0..3 {
        let calls = Recorded::new(&site, "short", rank).calls;
        assert_eq!(calls.iter().filter(|call| call.1 == Op::Send).count(), 300_000);
    }
}

#[test]
fn looking_at_a_call_before_it_is_made_ends_no_job() {
    let site = Site::embedded();
    if build(&site, "openmpi", "refused") {
        record(&site, "t", &format!("{} ./refused", launcher("openmpi", 1)));
        let launcher =
            launcher("openmpi", 1).replace("self,vader", "self,tcp --mca btl_tcp_if_include lo");
        site.text(&format!("record --name u --offline -- {launcher} ./refused spawn"));
    }
}

#[test]
fn the_main_thread_handles_a_signal_that_comes_during_the_recorders_work() {
    for mpi in MPIS {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/signalled.c"));
        if compile(&site, &format!("/usr/bin/mpicc.{mpi}"), &[&source, "-rdynamic", "-o", "job"]) {
            record(&site, "t", &format!("{} ./job", launcher(mpi, 1)));
        }
    }
}

#[test]
fn a_call_takes_little_more_of_its_stack_than_without_the_recorder() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "cramped") {
            // The program's own lazy binding would hide the recorder's first looks.
            let job = |file| format!("{} env LD_BIND_NOW=1 ./cramped {file}", launcher(mpi, 1));
            script(&site, "plain", &job("before"));
            let plain = std::process::Command::new("./plain").current_dir(site.path("")).output();
            succeeded("the job", plain.unwrap());
            record(&site, "t", &job("after"));
            let texts =
                ["before", "after"].map(|it| std::fs::read_to_string(site.path(it)).unwrap());
            assert_eq!(texts[1].lines().count(), 28);
            for (before, after) in texts[0].lines().zip(texts[1].lines()) {
                let bytes = |line: &str| line.split_once(' ').unwrap().1.parse::<u32>().unwrap();
                let calls = if after.starts_with("callback") { 2 } else { 1 };
                // The library's thread-local variables lie on a new thread's stack too.
                let most = calls * 2048 + if after.contains("-1 ") { 1024 } else { 0 };
                assert!(bytes(after) <= bytes(before) + most, "{mpi}: {before}, {after}");
            }
        }
    }
}
