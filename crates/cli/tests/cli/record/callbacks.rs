//! Calls that a program makes from within another.

use super::{MPIS, build, launcher};
use crate::support::Site;

#[test]
fn the_health_report_counts_the_calls_in_an_attributes_callback() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "attribute") {
            for (name, argument) in [("quiet", ""), ("busy", " yes")] {
                let job = format!("{} ./attribute{argument}", launcher(mpi, 2));
                let said = site.text(&format!("record --name {name} -- {job}"));
                let count = said.split_once("callbacks of attributes (").map(|it| &it.1[..2]);
                assert_eq!(count, (name == "busy").then_some("2)"), "{said}");
            }
        }
    }
}
