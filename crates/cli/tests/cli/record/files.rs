//! The time of a rank's own file requests.

use super::{MPIS, build, launcher, record};
use crate::support::Site;

#[test]
fn polls_are_file_calls_only_if_they_can_be_for_nothing_else() {
    for (mpi, threads) in MPIS.into_iter().flat_map(|mpi| [(mpi, ""), (mpi, " threads")]) {
        let site = Site::embedded();
        if build(&site, mpi, "writes") {
            record(&site, "t", &format!("{} ./writes{threads}", launcher(mpi, 1)));
            site.json("export t -o t.csv");
            let rows = std::fs::read_to_string(site.path("t.csv")).unwrap();
            let has = [",1,file_io,", ",1,test,", ",2,test,", ",3,file_io,"]
                .map(|cells| rows.contains(cells));
            assert_eq!(has, [true, false, true, false], "{mpi}{threads}");
            assert!(rows.contains(",5,file_io,") && !rows.contains(",5,test,"), "{mpi}{threads}");
            let ends_write =
                |row: &str| row.contains(",1,file_io,") && row.contains("complete:request=");
            assert_eq!(rows.lines().filter(|row| ends_write(row)).count(), 1, "{mpi}{threads}");
            // The write may have ended before its first test.
            let has_polled = rows.matches(",1,file_io,").count() > 2;
            let is_counted = site.text("traces t").contains("pauses between the tests of a file");
            assert!(is_counted || !has_polled, "{mpi}{threads}");
            // One of them may complete the write.
            assert!(rows.matches(",6,file_io,").count() <= 1, "{mpi}{threads}");
        }
    }
}

#[test]
fn a_wait_for_a_file_and_small_messages_is_a_file_call() {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "together") {
            record(&site, "t", &format!("{} ./together", launcher(mpi, 2)));
            let calls = super::recorded::Recorded::new(&site, "t", 0).calls;
            let file_calls =
                |name| calls.iter().filter(|it| it.0 == name && it.1.is_file_call()).count();
            assert_eq!(["small", "collective", "large"].map(file_calls), [40, 40, 20], "{mpi}");
        }
    }
}
