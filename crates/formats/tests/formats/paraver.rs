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
