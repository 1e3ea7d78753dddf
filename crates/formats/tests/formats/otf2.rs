//! Archives that the format's own library wrote, whole and damaged.

use std::fs;
use std::path::Path;

use proptest::prelude::*;
use ripplecast_formats::ImportOptions;
use ripplecast_trace::TracePart;
use ripplecast_trace::setup::{CLIPPED_REGIONS, MERGED_REGIONS};
use tempfile::TempDir;

use crate::support::*;

fn copy_of_odd() -> TempDir {
    let dir = TempDir::new().unwrap();
    fs::create_dir(dir.path().join("job")).unwrap();
    for file in files() {
        fs::copy(own("data/odd").join(&file), dir.path().join(&file)).unwrap();
    }
    dir
}

fn files() -> Vec<String> {
    let locations = (0..5).flat_map(|id| [format!("job/{id}.evt"), format!("job/{id}.def")]);
    locations.chain(["job.otf2".to_owned(), "job.def".to_owned()]).collect()
}

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[test]
fn unusual_records_become_the_right_events() {
    let expected = fs::read_to_string(own("data/odd.csv")).unwrap();
    for path in ["data/odd", "data/odd/job.otf2", "data/odd/job"] {
        let trace = read(&own(path), &steps_at("step")).unwrap();
        assert_eq!(trace.csv(), expected);
        assert_eq!(trace.counters()["not modelled: one-sided operations"], 1);
        assert_eq!(trace.counters()["calls on other threads, merged into their rank"], 1);
    }
    assert_eq!(table(&expected).unwrap().csv(), expected);

    let fresh = TempDir::new().unwrap();
    if python("otf2", "write_archives.py", "odd", &fresh.path().join("odd")).is_some() {
        assert_eq!(read(&fresh.path().join("odd"), &steps_at("step")).unwrap().csv(), expected);
    }
}

#[test]
fn the_calls_of_score_p_8_are_read_rightly_or_reported() {
    let expected = fs::read_to_string(own("data/eight.csv")).unwrap();
    let trace = read(&own("data/eight"), &ImportOptions::default()).unwrap();
    assert_eq!(trace.csv(), expected);
    assert_eq!(table(&expected).unwrap().csv(), expected);
    let counters = trace.counters();
    for (name, count) in [
        ("not modelled: communicators made by a subgroup", 2),
        ("not modelled: MPI-IO operations", 1),
        ("not modelled: persistent collectives and partitioned messages", 1),
        ("defect: matched receives with no record, as before Score-P 9", 1),
        ("not modelled: what other threads did while a helper waited", 2),
    ] {
        assert_eq!(counters.get(name), Some(&count), "{name}: {counters:?}");
    }
}

/// Rank 0's calls as their op and their last two cells, and the counts that bear on answers.
fn calls_of(archive: &str) -> Option<(String, Vec<(String, u64)>)> {
    let dir = TempDir::new().unwrap();
    python("otf2", "write_archives.py", archive, &dir.path().join(archive))?;
    let trace = read(&dir.path().join(archive), &ImportOptions::default()).unwrap();
    let csv = trace.csv();
    assert_eq!(table(&csv).unwrap().csv(), csv);
    let rows = csv.lines().filter(|row| row.starts_with("0,") && !row.contains("compute,,"));
    let call = |row: &str| {
        let cells: Vec<_> = row.split(',').collect();
        [cells[3], cells[cells.len() - 2], cells[cells.len() - 1]].join(" ").trim().to_owned()
    };
    let bearing = trace.counters().into_iter().filter_map(|(name, count)| {
        let (_, what) = name.split_once(": ")?;
        Some((what.split(' ').take(3).collect::<Vec<_>>().join(" "), count))
    });
    Some((rows.map(call).collect::<Vec<_>>().join(", "), bearing.collect()))
}

fn owned((name, count): (&str, u64)) -> (String, u64) {
    (name.to_owned(), count)
}

#[test]
fn score_ps_sizes_of_nothing_late_cancels_and_calls_with_no_record() {
    let Some((calls, counts)) = calls_of("gaps") else { return };
    let expected = "unmodelled, unmodelled, gather 0, allgather 0, allreduce 0, allreduce, \
        irecv  recv:tag=0:comm=0:bytes=0:request=0, send 8, other, other, unmodelled, \
        send  no-message, test, unmodelled, unmodelled, other  freed:request=0";
    assert_eq!(calls, expected);
    let expected = [
        ("receives or collectives", 1),
        ("calls whose partners", 2),
        ("communicators made by", 1),
        ("polls of a", 1),
        ("sends and receives", 1),
    ];
    assert_eq!(counts, expected.map(owned));
}

#[test]
fn other_tracers_names_are_read_and_their_gaps_counted() {
    let Some((calls, counts)) = calls_of("tau") else { return };
    assert_eq!(calls, "compute, compute, unmodelled, other, unmodelled, unmodelled, send 1048576");
    let expected =
        [("collectives that the", 2), ("large or synchronous", 1), ("sends and receives", 1)];
    assert_eq!(counts, expected.map(owned));
}

#[test]
fn what_overlapping_calls_give_is_posted_before_any_reply() {
    let Some((calls, counts)) = calls_of("race") else { return };
    let ops = Vec::from_iter(calls.split(", ").filter_map(|call| call.split(' ').next()));
    let expected = "issend recv wait ibarrier recv wait isend recv other irecv isend wait wait";
    assert_eq!(ops.join(" "), expected);
    assert!(calls.contains("freed:request=0"), "{calls}");
    assert_eq!(counts, [("calls that overlapped", 4), ("what other threads", 4)].map(owned));
}

/// Rank 0's rows from their op on, without the region.
fn rows_of(archive: &str) -> Option<Vec<String>> {
    let dir = TempDir::new().unwrap();
    python("otf2", "write_archives.py", archive, &dir.path().join(archive))?;
    let csv = read(&dir.path().join(archive), &ImportOptions::default()).unwrap().csv();
    let rows = csv.lines().filter_map(|row| row.strip_prefix("0,n0,,"));
    Some(rows.map(|row| row.replacen(",,", ",", 1)).collect())
}

#[test]
fn a_send_within_another_threads_wait_keeps_its_time() {
    let Some(rows) = rows_of("race") else { return };
    let expected = [
        "irecv,30000,30000,1,0,0,8,0",
        "compute,30000,37000,,,,,",
        "isend,37000,37000,1,0,0,8,1",
        "wait,37000,39000,,,,,0",
        "wait,39000,41000,,,,,1",
    ];
    assert_eq!(rows[rows.len() - 5..], expected);
}

#[test]
fn a_blocking_receive_stays_ahead_of_one_that_was_posted_during_it() {
    let Some(mut rows) = rows_of("overtaken") else { return };
    rows.retain(|row| !row.starts_with("compute"));
    let expected = [
        "irecv,0,0,1,0,0,8,0",
        "irecv,10000,11000,1,0,0,16,1",
        "wait,11000,30000,,,,,0",
        "send,40000,41000,1,0,0,8,",
        "wait,50000,70000,,,,,1",
    ];
    assert_eq!(rows, expected);
}

#[test]
fn a_workers_polls_are_the_ranks_wait_and_a_listeners_receive_is_not() {
    let Some(mut rows) = rows_of("polling") else { return };
    rows.retain(|row| !row.starts_with("barrier"));
    let expected = [
        "start,0,0,,,,,recv:peer=1:tag=9:comm=0:bytes=4:request=4294967297",
        "compute,0,10000,,,,,",
        "irecv,10000,11000,1,0,0,8,0",
        "test,11000,310000,,,,,",
        "test,310000,311000,,,,,0",
        "compute,311000,400000,,,,,",
        "other,70400000,70400000,,,,,freed:request=4294967297",
    ];
    assert_eq!(rows, expected);
}

#[test]
fn a_receive_that_stays_open_for_long_is_matched_at_its_end() {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("long");
    let Some(_) = python("otf2", "write_archives.py", "long", &path) else { return };
    let csv = read(&path, &ImportOptions::default()).unwrap().csv();
    let rows: Vec<&str> = csv.lines().skip(1).collect();
    assert_eq!(rows.len(), 2 * 270_000 + 2);
    assert!(rows[0].ends_with("irecv,,0,1000,,,,,recv:tag=0:comm=0:bytes=0:request=0"));
    assert!(rows[rows.len() - 2].ends_with(",matched:peer=1:tag=3:comm=0:bytes=64:request=0"));
    assert!(table(&csv).unwrap().csv() == csv);
}

#[test]
fn parts_add_up_to_the_same_chunks() {
    let whole = read(&own("data/odd"), &ImportOptions::default()).unwrap();
    let part = |index| {
        let options =
            ImportOptions { part: TracePart::new(index, 6).unwrap(), ..Default::default() };
        read(&own("data/odd"), &options).unwrap().0.declarations()
    };
    assert_eq!((0..6).flat_map(part).collect::<Vec<_>>(), whole.0.declarations());
}

#[test]
fn steps_follow_the_options() {
    let options = ImportOptions { first_step: Some(8100), ..steps_at("step") };
    assert!(read(&own("data/odd"), &options).unwrap().csv().contains("0,n0,8101,recv"));
    assert!(read(&own("data/odd"), &steps_at("MPI_Wait")).unwrap().csv().contains("3,n1,1,wait"));
    assert_refused(read(&own("data/odd"), &steps_at("stpe")), &["\"stpe\"", "are \"step\""]);
}

#[test]
fn missing_and_cut_off_ranks_need_partial() {
    let dir = copy_of_odd();
    edit(&dir.path().join("job/0.evt"), |bytes| bytes.truncate(bytes.len() - 50));
    let strict = ImportOptions::default();
    assert_refused(read(dir.path(), &strict), &["0.evt is cut off", "rank 0", "--partial"]);
    fs::remove_file(dir.path().join("job/2.evt")).unwrap();
    assert_refused(read(dir.path(), &strict), &["rank 2 has no event file", "--partial"]);

    let trace = read(dir.path(), &partial()).unwrap();
    assert_eq!(trace.counters()["defect: ranks cut off"], 1);
    assert_eq!(trace.counters()["defect: missing ranks"], 1);
    assert_eq!(trace.0.declarations().len(), 4);
    assert!(trace.csv().contains(",ssend,") && !trace.csv().contains(",recv,"));
}

#[test]
fn archives_that_cannot_be_read_say_why() {
    let dir = copy_of_odd();
    let refused = |words: &[&str]| assert_refused(read(dir.path(), &partial()), words);
    assert_refused(read(&dir.path().join("job.def"), &partial()), &["give its .otf2 anchor"]);
    fs::remove_file(dir.path().join("job.def")).unwrap();
    refused(&["definitions", "missing"]);
    edit(&dir.path().join("job.otf2"), |bytes| bytes[28] = 2);
    refused(&["SIONlib"]);
    fs::remove_file(dir.path().join("job.otf2")).unwrap();
    refused(&["no anchor", "killed"]);
}

proptest! {
    #![proptest_config(seeded(1500))]

    #[test]
    fn damaged_files_never_panic(
        file in prop::sample::select(files()),
        changes in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>(), any::<bool>()), 1..6),
        cut in prop::option::weighted(0.1, any::<prop::sample::Index>()),
        lenient: bool,
    ) {
        let dir = copy_of_odd();
        edit(&dir.path().join(file), |bytes| {
            for &(at, byte, is_small) in &changes {
                *at.get_mut(bytes) = if is_small { byte % 24 } else { byte };
            }
            bytes.truncate(cut.map_or(usize::MAX, |at| at.index(bytes.len())));
        });
        if let Ok(trace) = read(dir.path(), &ImportOptions { partial: lenient, ..steps_at("step") }) {
            prop_assert!(trace.all().map(|(_, body)| body.len()).sum::<usize>() < 200);
        }
    }
}

#[test]
fn a_score_p_archive_needs_the_definitions_of_every_thread() {
    const CREATOR_AT: usize = 47;
    let dir = copy_of_odd();
    edit(&dir.path().join("job.otf2"), |bytes| {
        _ = bytes.splice(CREATOR_AT..CREATOR_AT, *b"Score-P")
    });
    for name in (0..5).map(|id| format!("job/{id}.def")) {
        assert!(read(dir.path(), &steps_at("step")).is_ok());
        fs::remove_file(dir.path().join(&name)).unwrap();
        assert_refused(read(dir.path(), &partial()), &[&name, "missing"]);
        fs::copy(own("data/odd").join(&name), dir.path().join(&name)).unwrap();
    }
}

#[test]
fn waits_and_tests_for_file_requests_are_file_calls() {
    let Some(rows) = rows_of("files") else { return };
    let ops = Vec::from_iter(rows.iter().map(|row| row.split(',').next().unwrap()));
    let file = ripplecast_trace::Op::Unmodelled(ripplecast_trace::Unmodelled::FileIo).word();
    assert_eq!(ops[..8], [file, file, file, file, file, "irecv", "test", "test"]);
    assert_eq!(ops[8..13], ["irecv", file, file, file, "wait"]);
    // A loop with probes polls a message, and the first wait is for `MPI_PROC_NULL`.
    assert_eq!(Vec::from_iter((13..21).filter(|&at| ops[at] == file)), [14, 20]);
    // So does one that goes on after the file's request has ended.
    assert_eq!(ops[21..], ["irecv", file, "test", file, "test", "wait"]);
}

#[test]
fn regions_under_long_paths_are_kept_or_counted() {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("deep");
    let Some(_) = python("otf2", "write_archives.py", "deep", &path) else { return };
    let trace = read(&path, &ImportOptions::default()).unwrap();
    assert!(trace.csv().contains("level127,"));
    assert_eq!([MERGED_REGIONS, CLIPPED_REGIONS].map(|name| trace.counters()[name]), [2, 2]);
}

#[test]
fn a_wait_for_a_file_and_a_message_is_counted_and_is_a_file_call_if_that_is_small() {
    let Some((calls, counts)) = calls_of("mixed") else { return };
    let waits = calls.split(", ").skip(2).step_by(3).map(|call| call.split(' ').next().unwrap());
    assert_eq!(Vec::from_iter(waits), ["wait", "file_io", "wait"]);
    let doubts = counts.iter().filter(|it| it.0.starts_with("waits for")).map(|it| it.1);
    assert_eq!(Vec::from_iter(doubts), [1, 1, 1]);
}

/// Three waits end 898 us after their writes' posts.
#[test]
fn the_time_beside_an_untested_file_request_is_counted() {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("mixed");
    let Some(_) = python("otf2", "write_archives.py", "mixed", &path) else { return };
    let counters = read(&path, &ImportOptions::default()).unwrap().counters();
    assert!(counters[ripplecast_trace::file_waits::PAUSES_NS] >= 2 * 898_000, "{counters:?}");
}

#[test]
fn a_recursion_of_long_names_makes_few_paths_and_keeps_the_regions_in_it() {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("tree");
    let Some(_) = python("otf2", "write_archives.py", "tree", &path) else { return };
    let trace = read(&path, &ImportOptions::default()).unwrap();
    let csv = trace.csv();
    assert!(csv.lines().all(|row| row.len() < 1400));
    assert_eq!(csv.matches("xhalo,").count(), 256);
    assert!(trace.counters()[MERGED_REGIONS] > 0);
}
