//! Answers name the lines of the program's source.

use ripplecast_trace::{Collective, Op};
use serde_json::{Value, json};

use super::{MPIS, PROGRAMS, RECORDER, compile, launcher};
use crate::support::Site;

/// Each frame's function, and the comment that ends its line.
fn frames(path: &Value) -> Vec<String> {
    let frame = |site: &Value| {
        let source = std::fs::read_to_string(site["file"].as_str().unwrap()).unwrap();
        let line = source.lines().nth(site["line"].as_u64().unwrap() as usize - 1).unwrap();
        let comment = line.trim_end_matches(" */").rsplit(['*', '!', '#']).next().unwrap();
        format!("{}:{comment}", site["function"].as_str().unwrap())
    };
    path.as_array().unwrap().iter().map(frame).collect()
}

fn record(mpi: &str, compiler: &str, source: &str, flags: &str) -> Option<Site> {
    let (site, source) = (Site::embedded(), format!("{PROGRAMS}/{source}"));
    let include = format!("-I{RECORDER}/include");
    let arguments = Vec::from_iter(flags.split(' ').chain([&source, &include, "-o", "job"]));
    compile(&site, &format!("/usr/bin/{compiler}.{mpi}"), &arguments).then(|| {
        site.text(&format!("record --name t -- {} ./job", launcher(mpi, 3)));
        site
    })
}

fn origin(site: &Site, step: u32) -> Value {
    site.json(&format!("why t --step {step}"))["origin"].clone()
}

#[test]
fn losses_before_one_call_are_told_apart_by_its_callers() {
    for (mpi, compiler) in MPIS.into_iter().zip(["mpicc", "mpicxx"]) {
        let Some(site) = record(mpi, compiler, "lines.c", "-g") else { continue };
        let physics = ["sum: sum", "physics: physics", "main: to physics"];
        let dynamics = ["sum: sum", "dynamics: dynamics", "main: to dynamics"];
        assert_eq!(frames(&origin(&site, 10)["call_path"]), dynamics);
        assert_eq!(frames(&origin(&site, 20)["call_path"]), physics);
        assert_eq!(frames(&origin(&site, 20)["previous_call_path"]), dynamics);
        assert_eq!(frames(&origin(&site, 30)["call_path"]), ["main: to library"]);
        let findings = site.json("diagnose t")["findings"].as_array().unwrap().clone();
        let slow = findings.iter().find(|it| it["kind"] == "slow" && it["ranks"] == json!([2]));
        assert_eq!(frames(&slow.unwrap()["call_path"]), physics);
    }
}

#[test]
fn without_debug_information_the_functions_are_still_named() {
    let Some(site) = record("openmpi", "mpicc", "lines.c", "-g0") else { return };
    let path = origin(&site, 20)["call_path"].as_array().unwrap().clone();
    assert_eq!(
        Vec::from_iter(path.iter().map(|site| &site["function"])),
        ["sum", "physics", "main"]
    );
    assert!(path.iter().all(|site| site["line"].is_null()));
}

#[test]
fn fortran_has_its_own_lines_and_not_those_of_its_binding() {
    for site in MPIS.into_iter().filter_map(|mpi| record(mpi, "mpif90", "lines.F90", "-g")) {
        assert_eq!(
            frames(&origin(&site, 10)["call_path"])[..2],
            ["physics: physics", "lines: to physics"]
        );
    }
}

#[test]
fn python_has_its_own_frames() {
    if !crate::installed::installed("/usr/lib/python3/dist-packages/mpi4py") {
        return;
    }
    let site = Site::embedded();
    site.text(&format!(
        "record --name t -- {} /usr/bin/python3 {PROGRAMS}/lines.py",
        launcher("openmpi", 3)
    ));
    assert_eq!(
        frames(&origin(&site, 10)["call_path"]),
        ["physics: physics", "<module>: to physics"]
    );
}

#[test]
fn a_long_block_is_placed_by_samples_as_far_as_the_host_allows_and_a_write_has_its_bytes() {
    let Some(site) = record("openmpi", "mpicc", "inside.c", "-g") else { return };
    assert_placed_by_samples(&site);
    let write = origin(&site, 15);
    assert_eq!(
        (frames(&write["call_path"]), &write["file_bytes"]),
        (vec!["main: writes".to_owned()], &json!(160_000_000))
    );
}

#[test]
fn so_is_it_in_a_program_that_keeps_frame_pointers() {
    record("openmpi", "mpicc", "inside.c", "-g -O0").inspect(assert_placed_by_samples);
}

#[test]
fn a_file_that_is_rebuilt_under_its_job_gives_no_names_of_the_new_build() {
    for id in ["-Wl,--build-id", "-Wl,--build-id=none"] {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/rebuilt.c"));
        let build = |more: &[&str]| {
            compile(&site, "/usr/bin/mpicc.mpich", &[&["-g", id, &source], more].concat())
        };
        for (name, library, program) in
            [("-DSUM=old", "model.so", "job"), ("-DSUM=new", "model.new", "job.new")]
        {
            if !(build(&[name, "-DLIBRARY", "-shared", "-fPIC", "-o", library])
                && build(&[name, "./model.so", "-o", program]))
            {
                return;
            }
        }
        super::record(&site, "t", "mpirun.mpich -n 1 ./job");
        let calls = super::Recorded::new(&site, "t", 0).calls;
        assert!(calls[0].0.starts_with("model.so+0x"), "{}", calls[0].0);
        assert_eq!(calls[1].0, "old");
    }
}

fn assert_placed_by_samples(site: &Site) {
    let setting = |name| {
        std::fs::read_to_string(format!("/proc/sys/kernel/{name}")).ok()?.trim().parse::<i32>().ok()
    };
    let is_confined = std::fs::read_to_string("/proc/self/status").unwrap().contains("Seccomp:\t2");
    for (step, is_allowed, expected) in [
        (
            5,
            !is_confined && setting("perf_event_paranoid").is_some_and(|it| it <= 2),
            ["radiation: spins", "main: to radiation"],
        ),
        (
            10,
            setting("yama/ptrace_scope").unwrap_or(0) == 0,
            ["coupling: sleeps", "main: to coupling"],
        ),
    ] {
        let sampled = frames(&origin(site, step)["sampled_call_path"]);
        assert!(sampled == expected || !is_allowed && sampled.is_empty(), "{sampled:?}");
    }
}

#[test]
fn a_call_that_ends_its_function_is_in_that_function_or_is_counted() {
    let (site, source) = (Site::embedded(), format!("{PROGRAMS}/tails.c"));
    let styles = ["-g", "-fno-plt", "-fno-pie -no-pie", "-fcf-protection -Wl,-z,ibtplt"];
    for (number, (style, mpi)) in styles.into_iter().zip(MPIS.into_iter().cycle()).enumerate() {
        let build = |flags: &str| {
            let arguments = Vec::from_iter(["-O2", &source].into_iter().chain(flags.split(' ')));
            compile(&site, &format!("/usr/bin/mpicc.{mpi}"), &arguments)
        };
        if !build("-DLIBRARY -shared -fPIC -o libtails.so") {
            continue;
        }
        build(&format!("{style} -L. -ltails -Wl,-rpath,$ORIGIN -o job"));
        let name = format!("t{number}");
        super::recorded::record(&site, &name, &format!("{} ./job", launcher(mpi, 2)));
        let rank = super::recorded::Recorded::new(&site, &name, 0);
        let moving = rank
            .calls
            .iter()
            .filter(|call| matches!(call.1, Op::Collective(kind) if kind != Collective::Sync));
        assert_eq!(
            Vec::from_iter(moving.map(|call| &call.0)),
            ["sum", "inner", "bare", "in_library", "main", "MPI_Bcast", "MPI_Allreduce"],
            "{style}"
        );
        let untraced = rank.counters.iter().find(|it| it.0.starts_with("not modelled: tail calls"));
        assert_eq!(untraced.map(|it| *it.1), Some(2), "{style}");
    }
}

/// The regions of the collectives in `names.c`, and how many sites have lost theirs.
fn regions_of_names(mpi: &str, style: &str) -> Option<(Vec<String>, Option<u64>)> {
    let (site, source) = (Site::embedded(), format!("{PROGRAMS}/names.c"));
    let build = |flags: &str| {
        let arguments = Vec::from_iter(["-O2", &source].into_iter().chain(flags.split(' ')));
        compile(&site, &format!("/usr/bin/mpicc.{mpi}"), &arguments)
    };
    build("-DLIBRARY -shared -fPIC -o libnames.so").then_some(())?;
    build(&format!("{style} -L. -lnames -Wl,-rpath,$ORIGIN -o job"));
    super::recorded::record(&site, "t", &format!("{} ./job", launcher(mpi, 2)));
    let rank = super::recorded::Recorded::new(&site, "t", 0);
    let moving = rank.calls.iter().filter(|call| matches!(call.1, Op::Collective(_)));
    let untraced = rank.counters.iter().find(|it| it.0.starts_with("not modelled: tail calls"));
    Some((moving.map(|call| call.0.clone()).collect(), untraced.map(|it| *it.1)))
}

#[test]
fn a_function_that_is_only_named_like_mpis_keeps_its_last_call() {
    for (regions, untraced) in MPIS.into_iter().filter_map(|mpi| regions_of_names(mpi, "-g")) {
        let own = ["mpi_halo", "mpi_barrier", "MPI_Halo", "edges", "mpi::halo", "mpi_group_sum_"];
        assert_eq!(regions, [&own[..], &["plain"]].concat());
        assert_eq!(untraced, None);
    }
}

#[test]
fn last_calls_in_a_large_code_model_are_counted_and_others_keep_their_region() {
    let styles = ["-g", "-fno-plt", "-fno-pie -no-pie", "-Wl,-z,now"];
    for (style, mpi) in styles.into_iter().zip(MPIS.into_iter().cycle()) {
        let Some((regions, untraced)) = regions_of_names(mpi, &format!("-mcmodel=large {style}"))
        else {
            continue;
        };
        assert_eq!(regions, [&["MPI_Barrier"; 6][..], &["plain"]].concat(), "{style}");
        assert_eq!(untraced, Some(6), "{style}");
    }
}
