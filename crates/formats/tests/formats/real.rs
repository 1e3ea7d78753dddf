//! Real archives, against what `otf2-print` reads from them and what is known of their jobs.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use ripplecast_formats::ImportOptions;
use ripplecast_trace::{Op, PartKind, RankId, Step};

use crate::support::*;

/// Name, ranks, nodes and messages.
const TRACES: [(&str, u32, usize, usize); 13] = [
    ("mitgcm-12", 12, 1, 80_640),
    ("mitgcm-12-stall", 12, 1, 80_640),
    ("lammps-melt-8", 8, 1, 25_344),
    ("lammps-melt-4-flush", 4, 1, 84_064),
    ("hpcc-4", 4, 1, 36_075),
    ("edge-4", 4, 1, 24),
    ("mitgcm-12-eztrace", 12, 1, 29_472),
    ("lammps-melt-8-eztrace", 8, 1, 24_408),
    ("pipit-pingpong", 2, 1, 16),
    ("tracer-stencil4d-32", 32, 2, 512),
    ("sstmacro-coverage-otf2", 10, 10, 1_440),
    ("casita-late-sender-barrier", 4, 1, 3),
    ("casita-jacobi-hybrid", 2, 1, 2_000),
];

fn real(name: &str, options: &ImportOptions) -> Option<Trace> {
    Some(read(&shared(name)?, options).unwrap())
}

#[test]
fn every_send_has_its_receive() {
    for (name, ranks, nodes, messages) in TRACES {
        let Some(trace) = real(name, &ImportOptions::default()) else { return };
        let (mut sends, mut receives, mut hosts) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (rank, body) in trace.all() {
            for part in body.events().flat_map(|event| event.parts) {
                let (peer, rest) = (part.peer.0, (part.comm, part.tag, part.bytes));
                match part.kind {
                    // A GPU's work is no message.
                    PartKind::Send
                        if part.peer == RankId::NONE && name == "casita-jacobi-hybrid" => {}
                    PartKind::Send | PartKind::SyncSend => sends.push((rank, peer, rest)),
                    PartKind::Recv if peer < ranks => receives.push((peer, rank, rest)),
                    _ => {}
                }
            }
            hosts.extend(body.notes.host);
        }
        assert_eq!((trace.0.header().ranks, hosts.len(), sends.len()), (ranks, nodes, messages));
        sends.sort_unstable();
        receives.sort_unstable();
        if name == "lammps-melt-8-eztrace" {
            let lost = "defect: receives or collectives with no record of their completion";
            assert_eq!((receives.len(), trace.counters()[lost]), (0, 24_408));
        } else {
            assert!(sends == receives, "{name}");
        }
    }
}

#[test]
fn calls_have_the_times_that_otf2_print_gives() {
    let small = ["edge-4", "tracer-stencil4d-32", "sstmacro-coverage-otf2", "lammps-melt-8"];
    for name in small.into_iter().chain(["pipit-pingpong", "casita-late-sender-barrier"]) {
        let Some(path) = shared(name) else { return };
        let output = Command::new("otf2-print").arg("-A").arg(path.join("traces.otf2")).output();
        let Some(()) = have("otf2-print", output.is_ok()) else { return };
        let printed = String::from_utf8(output.unwrap().stdout).unwrap();
        let after = |label: &str| -> i128 {
            printed.split_once(label).unwrap().1.split(',').next().unwrap().parse().unwrap()
        };
        let (per_second, origin) = (after("Ticks per Seconds: "), after("Global Offset: "));
        let mut expected: BTreeMap<u32, Vec<i64>> = BTreeMap::new();
        for line in printed.lines().filter(|line| line.contains("Region: \"MPI_")) {
            if let ["ENTER" | "LEAVE", rank, ticks, ..] =
                line.split_whitespace().collect::<Vec<_>>()[..]
            {
                let nanos = (ticks.parse::<i128>().unwrap() - origin) * 1_000_000_000 / per_second;
                expected.entry(rank.parse().unwrap()).or_default().push(nanos as i64);
            }
        }
        let trace = read(&path, &ImportOptions::default()).unwrap();
        assert_eq!(expected.len() as u32, trace.0.header().ranks);
        for (rank, expected) in expected {
            let bodies = trace.bodies(rank);
            let calls =
                bodies.iter().flat_map(|body| body.events()).filter(|e| e.op != Op::Compute);
            let times: Vec<i64> = calls.flat_map(|call| [call.start.0, call.end.0]).collect();
            assert_eq!(times.len(), expected.len(), "{name}, rank {rank}");
            assert!(
                times.iter().zip(expected).all(|(ours, its)| (ours - its).abs() <= 1),
                "{name}"
            );
        }
    }
}

#[test]
fn the_stall_lies_in_its_step_and_region() {
    let Some(trace) = real("mitgcm-12-stall", &steps_at("forward_step_")) else { return };
    let bodies = trace.bodies(7);
    let events = || bodies.iter().flat_map(|body| body.events()).filter(|e| e.step != Step::NONE);
    assert_eq!(events().map(|e| e.step.0).collect::<BTreeSet<_>>(), (1..=12).collect());
    let stall = events().max_by_key(|event| event.end - event.start).unwrap();
    let region = ripplecast_trace::RegionKey::of("forward_step_");
    assert_eq!((stall.op, stall.step, stall.region), (Op::Compute, Step(8), region));
    assert_eq!((stall.end - stall.start).0 / 10_000_000, 30);
}

#[test]
fn flushes_and_cancelled_requests_are_kept() {
    let rows =
        |name, word| Some(real(name, &ImportOptions::default())?.csv().matches(word).count());
    assert!(rows("lammps-melt-4-flush", ",flush,").is_none_or(|flushes| flushes == 8));
    assert!(rows("hpcc-4", "cancelled:").is_none_or(|cancelled| cancelled == 16));
}

#[test]
fn exported_tables_import_to_the_same_events() {
    for name in ["edge-4", "hpcc-4", "tracer-stencil4d-32", "casita-jacobi-hybrid"] {
        let Some(trace) = real(name, &ImportOptions::default()) else { return };
        let again = table(trace.csv()).unwrap();
        assert_eq!(trace.all().count(), again.all().count());
        assert!(trace.all().zip(again.all()).all(|(a, b)| a.1.events().eq(b.1.events())), "{name}");
    }
}

#[test]
fn unusable_archives_are_refused_with_the_cause() {
    for (name, cause) in [("mitgcm-12-killed", "killed"), ("fastotf2-mi300", "no MPI")] {
        let Some(path) = shared(name) else { return };
        assert_refused(read(&path, &ImportOptions::default()), &[cause]);
    }
}
