//! Paraver traces. The fixture is made up, in the form that Extrae writes.

use std::io::Write;

use flate2::write::GzEncoder;
use ripplecast_formats::ImportOptions;
use ripplecast_trace::{Collective, Op, PartKind};

use crate::support::{Trace, assert_refused, own, partial, read};

fn records() -> String {
    std::fs::read_to_string(own("data/extrae.prv")).unwrap()
}

fn import(name: &str, bytes: impl AsRef<[u8]>, options: &ImportOptions) -> Result<Trace, String> {
    let folder = tempfile::tempdir().unwrap();
    for end in ["pcf", "row"] {
        let (from, to) = (own(&format!("data/extrae.{end}")), format!("run.1.{end}"));
        std::fs::copy(from, folder.path().join(to)).unwrap();
    }
    std::fs::write(folder.path().join(name), bytes).unwrap();
    read(&folder.path().join(name), options)
}

fn plain(text: &str) -> Result<Trace, String> {
    import("run.1.prv", text, &ImportOptions::default())
}

fn gzipped(text: &str) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn calls_get_their_messages_roots_regions_and_hosts() {
    let trace = plain(&records()).unwrap();
    assert_eq!(trace.csv(), std::fs::read_to_string(own("data/extrae.csv")).unwrap());
    let not_modelled = trace.counters().into_iter().filter(|it| it.0.starts_with("not modelled"));
    assert_eq!(Vec::from_iter(not_modelled.map(|it| it.1)), [1, 1, 1]);
    let unpacked = import("run.1.prv.gz", gzipped(&records()), &ImportOptions::default()).unwrap();
    assert_eq!(unpacked.csv(), trace.csv());
}

#[test]
fn a_collective_that_began_before_a_cut_trace_shifts_no_later_one() {
    let early =
        "2:1:1:1:1:0:50000002:7:50100004:1\n2:2:1:2:1:50:50000002:0\n2:1:1:1:1:60:50000002:0";
    let trace = plain(&records().replace("2:1:1:1:1:0:60000019:1", early)).unwrap();
    let bodies = trace.bodies(0);
    let linked = bodies[0].events().filter(|event| event.op == Op::Collective(Collective::Bcast));
    let linked = Vec::from_iter(linked.map(|event| (event.start.0, event.parts[0].kind)));
    assert_eq!(linked, [(5_000, PartKind::Collective(Collective::Bcast))]);
}

#[test]
fn damage_is_refused_with_its_line() {
    for (good, bad, line) in [
        ("20000_ns", "20000_h", "line 1:"),
        ("c:1:1:2:1:2", "c:1:1:3:1:2", "line 2:"),
        ("2:2:1:2:1:300:", "2:2:1:2:1:3x0:", "line 8:"),
        ("2:2:1:2:1:300:", "2:2:1:3:1:300:", "line 8:"),
        ("2:2:1:2:1:300:", "2:2:1:2:1:30:", "line 8:"),
        ("300:50000001:0", "300:50000001:4", "line 8:"),
        ("400:50000001:6", "400:50000001:99", "line 9:"),
        ("4000:8000:7", "4000:8000", "line 11:"),
    ] {
        assert_refused(plain(&records().replace(good, bad)), &[line]);
    }
    assert_refused(import("other.prv", records(), &ImportOptions::default()), &["other.pcf"]);
}

#[test]
fn a_trace_that_is_cut_off_anywhere_needs_partial() {
    let (text, packed) = (records(), gzipped(&records()));
    for length in text.find("3:1:1").unwrap()..text.len() {
        assert_refused(plain(&text[..length]), &["cut off", "--partial"]);
        import("run.1.prv", &text[..length], &partial()).unwrap();
    }
    let cut = import("run.1.prv.gz", &packed[..packed.len() - 4], &ImportOptions::default());
    assert_refused(cut, &["cut off"]);
}

/// Rank 0 makes these calls, of 1 ms each. Rank 1 receives the size that follows a name, if any does.
fn made_up(calls: &[(&str, u64)], options: &ImportOptions) -> Result<Trace, String> {
    const NAMES: [&str; 9] =
        ["Recv", "Send", "Isend", "Wait", "Waitall", "Test", "File_iwrite", "Allreduce", "Ssend"];
    let mut text =
        format!("#Paraver (1/1/2027 at 1:00):{}000000_ns:1(2):1:2(1:1,1:1),1\n", calls.len());
    text += "c:1:1:2:1:2\n";
    for (start, &(name, size)) in (0..).step_by(1_000_000).zip(calls) {
        let (value, end) =
            (1 + NAMES.iter().position(|it| *it == name).unwrap(), start + 1_000_000);
        let mut call = |task, start, value: String| {
            text += &format!(
                "2:1:1:{task}:1:{start}:50000001:{value}\n2:1:1:{task}:1:{end}:50000001:0\n"
            );
        };
        let sizes = format!("{value}:50100001:{size}:50100002:{size}:50100004:1");
        match name {
            "Allreduce" => [1, 2].into_iter().for_each(|task| call(task, start, sizes.clone())),
            // As if the receiver's clock were ahead.
            "Ssend" => {
                text += &format!(
                    "2:1:1:1:1:{start}:50000001:{value}\n2:1:1:1:1:{}:50000001:0\n",
                    start + 1000
                )
            }
            "Test" => call(1, end - 1000, format!("{value}:50000304:900:50000305:990000")),
            _ => call(1, start, value.to_string()),
        }
        if name.ends_with("end") {
            text += &format!("2:1:1:2:1:{start}:50000001:1\n2:1:1:2:1:{end}:50000001:0\n");
            text += &format!("3:1:1:1:1:{start}:{end}:1:1:2:1:{start}:{end}:{size}:7\n");
        }
    }
    let labels = String::from_iter((1..).zip(NAMES).map(|(at, name)| format!("{at} MPI_{name}\n")));
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(
        folder.path().join("t.pcf"),
        format!("EVENT_TYPE\n9 50000001 MPI\nVALUES\n{labels}"),
    )
    .unwrap();
    std::fs::write(folder.path().join("t.prv"), text).unwrap();
    read(&folder.path().join("t.prv"), options)
}

#[test]
fn waits_and_tests_for_file_requests_are_file_calls() {
    let file_ms = |calls: &[(&str, u64)]| {
        let trace = made_up(calls, &ImportOptions::default()).unwrap();
        let (bodies, doubts) =
            (trace.bodies(0), trace.counters().keys().any(|it| it.contains("for a file or")));
        let files = bodies[0].events().filter(|it| it.op.is_file_call());
        (files.map(|it| (it.end - it.start).0).sum::<i64>() / 1_000_000, doubts)
    };
    let [write, wait, test, all] = ["File_iwrite", "Wait", "Test", "Waitall"].map(|name| (name, 0));
    let [small, large] = [8, 1 << 20].map(|size| ("Isend", size));
    assert_eq!(file_ms(&[write, wait, wait]), (2, false));
    assert_eq!(file_ms(&[write, test, wait]), (2, false));
    assert_eq!(file_ms(&[large, large, all, write, write, all, large, wait]), (3, false));
    assert_eq!(file_ms(&[small, write, wait]), (2, false));
    assert_eq!(file_ms(&[large, write, wait, wait]), (2, true));
}

/// The same file comes of 4 MB at 4 GB/s with sizes in kB, and of 4 kB on a very slow network.
#[test]
fn sizes_that_may_be_scaled_are_refused_until_their_unit_is_given() {
    let (mut calls, plain) = (vec![("Send", 4000); 10], ImportOptions::default());
    assert_refused(made_up(&calls, &plain), &["--size-unit B", "--size-unit KB"]);
    for (unit, sent) in [(1, ",7,0,4000,"), (1000, ",7,0,4000000,")] {
        let options = ImportOptions { size_unit_bytes: Some(unit), ..plain.clone() };
        assert_eq!(made_up(&calls, &options).unwrap().csv().matches(sent).count(), 20);
    }
    calls.push(("Allreduce", 8));
    made_up(&calls, &plain).unwrap();
    calls.extend([("Allreduce", 0); 2]);
    assert_refused(made_up(&calls, &plain), &["KB"]);
    let unproven = made_up(&[("Send", 4_000_000); 10], &plain).unwrap();
    assert!(unproven.counters().keys().any(|it| it.starts_with("sizes taken for bytes")));
    made_up(&[("Ssend", 4000); 10], &plain).unwrap();

    // Extrae rounds down, so the sum of a few numbers has no size in either unit.
    let in_mb = [&[("Allreduce", 0)][..], &[("Send", 4); 10]].concat();
    assert_refused(made_up(&in_mb, &plain), &["MB"]);
    assert!(
        made_up(&in_mb[..2], &plain)
            .unwrap()
            .counters()
            .keys()
            .any(|it| it.contains("--size-unit"))
    );
}

#[test]
fn deep_functions_are_kept_or_counted() {
    let enter = "2:1:1:1:1:0:60000019:1\n";
    let trace = plain(&records().replace(enter, &enter.repeat(130))).unwrap();
    assert!(trace.csv().contains(&["advance"; 128].join("/")));
    assert_eq!(trace.counters()[ripplecast_trace::setup::MERGED_REGIONS], 2);
}
