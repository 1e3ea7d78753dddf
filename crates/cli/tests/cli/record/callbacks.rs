//! Calls that a program makes from within another.

use super::{MPIS, PROGRAMS, Recorded, build, compile, launcher, record};
use crate::support::Site;

#[test]
fn the_health_report_counts_the_calls_in_an_attributes_callback() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "attribute") {
            for (name, argument) in [("quiet", ""), ("busy", " yes")] {
                let job = format!("{} ./attribute{argument}", launcher(mpi, 2));
                let said = site.text(&format!("record --name {name} -- {job}"));
                let count = said.split_once("such as those of attributes (").map(|it| &it.1[..2]);
                assert_eq!(count, (name == "busy").then_some("2)"), "{said}");
            }
        }
    }
}

/// How many calls in callbacks rank 0 of a job has counted.
fn counted(site: &Site, mpi: &str, case: &str) -> u64 {
    record(site, case, &format!("{} ./job {case}", launcher(mpi, 2)));
    let counters = Recorded::new(site, case, 0).counters;
    counters
        .iter()
        .filter(|it| it.0.starts_with("not modelled: calls in callbacks"))
        .map(|it| it.1)
        .sum()
}

#[test]
fn calls_in_any_callback_are_counted_unless_they_are_local() {
    for (mpi, level) in MPIS.into_iter().flat_map(|mpi| [(mpi, "-O1"), (mpi, "-O2")]) {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/callbacks.c"));
        if compile(&site, &format!("/usr/bin/mpicc.{mpi}"), &[level, &source, "-o", "job"]) {
            let counts =
                ["attribute", "error", "request", "local"].map(|it| counted(&site, mpi, it));
            assert_eq!(counts, [1, 1, 1, 0], "{mpi} {level}");
        }
    }
}

#[test]
fn a_call_in_a_callback_in_fortran_is_counted_once() {
    for mpi in MPIS {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/attribute.F90"));
        if compile(&site, &format!("/usr/bin/mpifort.{mpi}"), &[&source, "-o", "job"]) {
            assert_eq!(counted(&site, mpi, "t"), 1, "{mpi}");
        }
    }
}

#[test]
fn a_signals_handler_may_make_a_call_within_another() {
    let (site, source) = (Site::embedded(), format!("{PROGRAMS}/callbacks.c"));
    if compile(&site, "/usr/bin/mpicc.mpich", &[&source, "-o", "job"]) {
        record(&site, "t", "env MPIEXEC_TIMEOUT=120 mpirun.mpich -n 2 ./job signals");
    }
}
