//! What the rows of a table come to mean: sizes of nothing, cancels, polls and excerpts.

use ripplecast_formats::{ImportOptions, import};
use ripplecast_graph::{MemoryGraph, build_in_memory};
use ripplecast_judge::{Machine, Scale, execute, generate};
use ripplecast_trace::MemoryTrace;

use crate::layout::assert_same_in_any_windows;
use crate::replay::{as_recorded, build, replay};

const MS: i64 = 1_000_000;

fn read(text: &str, partial: bool) -> MemoryTrace {
    let (file, trace) = (tempfile::NamedTempFile::new().unwrap(), MemoryTrace::default());
    std::fs::write(&file, text).unwrap();
    let options = ImportOptions { partial, ..ImportOptions::default() };
    import(file.path(), &options, &trace, &|_| ()).unwrap_or_else(|error| panic!("{error}"));
    trace
}

/// Each rank's rows, as `op end_us peer bytes request` with `-` for an empty cell.
fn table(ranks: &[String]) -> MemoryTrace {
    let mut text = "rank,op,start_ns,end_ns,peer,bytes,request\n".to_owned();
    for (rank, rows) in ranks.iter().enumerate() {
        let mut start_ns = 0;
        for row in rows.split(';').filter(|row| !row.trim().is_empty()) {
            let cells: Vec<_> = row.split_whitespace().map(|cell| cell.replace('-', "")).collect();
            let end_ns = 1000 * cells[1].parse::<i64>().unwrap();
            text += &format!("{rank},{},{start_ns},{end_ns},{}\n", cells[0], cells[2..].join(","));
            start_ns = end_ns;
        }
    }
    read(&text, false)
}

/// The ranks that end later if `late` starts 100 ms late.
fn held_by(trace: &MemoryTrace, late: usize) -> Vec<usize> {
    assert_same_in_any_windows(trace, &[2, 3, 5], "table");
    let graph = build(trace, None);
    assert_eq!((graph.report.unmatched, graph.report.repaired), (0, 0));
    let after = replay(&graph, &|rank, event| i64::from((rank, event) == (late, 0)) * 100 * MS);
    let ends = after.iter().zip(as_recorded(&graph)).enumerate();
    let moved = ends.filter(|(_, (a, b))| a.last().unwrap().end > b.last().unwrap().end + 50 * MS);
    moved.map(|(rank, _)| rank).filter(|&rank| rank != late).collect()
}

fn bears(graph: &MemoryGraph, name: &str) -> bool {
    graph.report.findings.iter().any(|found| found.name == name && found.affects_answers)
}

/// Three ranks in one collective, in both its forms. They enter at these times, and leave at once.
fn collective(name: &str, root: &str, sizes: [&str; 3], entries_us: [i64; 3]) -> [MemoryTrace; 2] {
    [false, true].map(|has_request| {
        let rows = |(bytes, entry): (&str, i64)| {
            let ticks: String =
                (1..entry / 100).map(|it| format!("compute {};", it * 100)).collect();
            let (first, end) = (format!("{ticks} compute {entry}"), entry + 2);
            match has_request {
                false => format!("{first}; MPI_{name} {end} {root} {bytes}"),
                true => format!("{first}; MPI_I{name} {entry} {root} {bytes} 1; wait {end} - - 1"),
            }
        };
        table(&sizes.into_iter().zip(entries_us).map(rows).collect::<Vec<_>>())
    })
}

#[test]
fn a_collective_makes_nobody_wait_for_data_that_it_does_not_move() {
    // The ranks that rank 1, and rank 2, hold up. All enter together.
    type Held = [&'static [usize]; 2];
    let cases: [(&str, &str, [&str; 3], Held); 14] = [
        ("gatherv", "0", ["8", "8", "0"], [&[0], &[]]),
        ("gatherv", "0", ["0", "0", "8"], [&[], &[0]]),
        ("scatterv", "1", ["8", "8", "0"], [&[0], &[]]),
        ("allgatherv", "-", ["8", "8", "0"], [&[0, 2], &[]]),
        ("alltoallv", "-", ["8", "8", "0"], [&[0, 2], &[]]),
        ("reduce_scatter", "-", ["8", "8", "0"], [&[0], &[0, 1]]),
        ("bcast", "1", ["0", "0", "0"], [&[], &[]]),
        ("reduce", "0", ["0", "0", "0"], [&[], &[]]),
        ("allreduce", "-", ["0", "0", "0"], [&[], &[]]),
        ("scan", "-", ["0", "0", "0"], [&[], &[]]),
        ("barrier", "-", ["0", "0", "0"], [&[0, 2], &[0, 1]]),
        // These do not give every size.
        ("allreduce", "-", ["-", "-", "-"], [&[0, 2], &[0, 1]]),
        ("bcast", "1", ["0", "8", "0"], [&[0, 2], &[]]),
        ("reduce", "0", ["0", "8", "8"], [&[0], &[0]]),
    ];
    for (name, root, sizes, held) in cases {
        for trace in collective(name, root, sizes, [50; 3]) {
            assert_eq!([held_by(&trace, 1), held_by(&trace, 2)], held, "{name} {sizes:?}");
        }
    }
}

#[test]
fn a_member_that_leaves_before_an_empty_one_comes_still_waits_for_its_data() {
    for name in ["gatherv", "allgatherv"] {
        for trace in collective(name, "0", ["8", "8", "0"], [500, 499, 3000]) {
            assert!(held_by(&trace, 1).contains(&0), "{name}");
            assert!(held_by(&trace, 2).is_empty(), "{name}");
            assert_eq!(build(&trace, Some(3)).report.count("edges_dropped"), 0);
        }
    }
}

#[test]
fn waiting_that_was_seen_in_an_empty_collective_is_kept() {
    let rows = |entry| format!("compute {entry}; allreduce 9002 - 0");
    let trace = table(&[rows(50), rows(60), rows(9000)]);
    assert_eq!((held_by(&trace, 2), held_by(&trace, 1)), (vec![0, 1], vec![0]));
    assert!(bears(&build(&trace, None), "held_for_no_data"));
}

#[test]
fn the_sends_tell_whether_a_cancel_came_in_time() {
    for end in ["MPI_Request_free", "MPI_Wait"] {
        let receiver = format!("irecv 1 0 8 4; MPI_Cancel 20 - - 4; {end} 21 - - 4; recv 902 0 8");
        for (first, inferred) in [("ssend 5 1 8;", 0), ("", 1)] {
            let sender = format!("compute 2; {first} compute 900; ssend 903 1 8");
            let trace = table(&[sender, receiver.clone()]);
            let graph = build(&trace, None);
            assert_eq!(held_by(&trace, 0), [1]);
            assert_eq!(as_recorded(&graph)[1][3].causes[0].0, 900_000);
            assert_eq!(graph.report.count("receives_inferred"), inferred);
            assert!(!bears(&graph, "receives_inferred"));
        }
    }
}

#[test]
fn a_receive_that_names_no_peer_takes_the_message_that_is_left_over() {
    let receiver = "irecv 1 - - recv:request=4; other 21 - - freed:request=4; recv 902 0 8";
    let trace =
        table(&["compute 2; ssend 5 1 8; compute 900; ssend 903 1 8".into(), receiver.into()]);
    assert_eq!(held_by(&trace, 0), [1]);
    assert_eq!(as_recorded(&build(&trace, None))[1][2].causes[0].0, 900_000);
}

#[test]
fn probes_with_no_outcome_end_in_their_receive_or_are_counted() {
    let probes: String = (1..1000).map(|poll| format!("MPI_Iprobe {};", 5 * poll)).collect();
    let job = |end| table(&["compute 4990; send 4991 1 8".into(), format!("{probes} {end}")]);
    let graph = build(&job("MPI_Get_count 4996; recv 4997 0 8"), None);
    let sooner = replay(&graph, &|rank, event| i64::from((rank, event) == (0, 0)) * -4 * MS);
    assert_eq!(sooner[1].last().unwrap().end, 997_000);
    assert!(!bears(&graph, "unlinked_probing"));
    assert!(bears(&build(&job("irecv 4996 0 8 1; wait 4997 - - 1"), None), "unlinked_probing"));
}

#[test]
fn calls_that_are_not_modelled_are_counted_and_may_be_waited_for() {
    for start in
        ["MPI_Ineighbor_alltoall", "MPI_Rput", "MPI_Bcast_init", "MPI_Isendrecv", "MPIX_New"]
    {
        let graph = build(&table(&[format!("{start} 1 - - 3; wait 900 - - 3")]), None);
        let counted = graph.report.findings.iter().filter(|it| it.name.starts_with("not_modelled"));
        assert_eq!(counted.filter(|it| it.affects_answers).count(), 1, "{start}");
    }
    assert!(bears(&build(&table(&["wait 900".into()]), None), "unlinked_waits"));
}

fn excerpt(csv: &str, steps: std::ops::RangeInclusive<u32>) -> String {
    let is_kept = |line: &&str| match line.split(',').nth(2).unwrap() {
        "step" => true,
        step => step.parse().is_ok_and(|step| steps.contains(&step)),
    };
    csv.lines().filter(is_kept).map(|line| format!("{line}\n")).collect()
}

#[test]
fn any_steps_of_a_random_program_make_a_trace_on_the_same_clock() {
    let scale = Scale { ranks: 4..=9, steps: 4..=4, work_ns: 5_000..=300_000 };
    for seed in 0..crate::layout::seeds() {
        let csv = execute(&generate(seed, scale.clone()), &Machine::draw(seed), None).table.csv();
        let all = csv.lines().filter_map(|line| line.split(',').nth(2)?.parse::<u32>().ok());
        // Some programs do not mark their steps.
        let (Some(low), Some(high)) = (all.clone().min(), all.max()) else { continue };
        for steps in (low..=high).flat_map(|first| (first..=high).map(move |last| first..=last)) {
            let graph = build_in_memory(&read(&excerpt(&csv, steps.clone()), true));
            let graph = graph.unwrap_or_else(|error| panic!("seed {seed}, {steps:?}: {error}"));
            assert_eq!(graph.report.repaired, 0, "seed {seed}, {steps:?}");
        }
    }
}

/// Rank 1 posts each receive a step ahead, and rank 2 receives each message a step late.
#[test]
fn an_excerpt_pairs_messages_that_cross_steps_as_the_whole_does() {
    let mut csv = "rank,node,step,op,start_ns,end_ns,peer,request\n1,0,,irecv,0,0,0,0\n".to_owned();
    for step in 1..=6 {
        let mut row = |rank, op, start_us: i64, peer: &str, request: &str| {
            let start_ns = step * MS + start_us * 1000;
            csv +=
                &format!("{rank},0,{step},{op},{start_ns},{},{peer},{request}\n", start_ns + 2000);
        };
        row(0, "ssend", 500, "1", "");
        row(0, "send", 600, "2", "");
        row(1, "irecv", 100, "0", &step.to_string());
        row(1, "wait", 500, "", &(step - 1).to_string());
        row(2, if step > 1 { "recv" } else { "compute" }, 300, "0", "");
    }
    for (first, last) in (1..=6).flat_map(|first| (first..=6).map(move |last| (first, last))) {
        let graph = build(&read(&excerpt(&csv, first..=last), true), None);
        assert_eq!((graph.report.repaired, graph.report.unmatched), (0, 0), "{first}..{last}");
        let timeline = as_recorded(&graph);
        assert_eq!(timeline[2].len() as u32, last - first + 1, "no step is lost");
        for (rank, age_us) in [(1, 0), (2, 700)] {
            let ages = timeline[rank].iter().filter_map(|it| Some(it.start - it.causes.first()?.0));
            assert_eq!(Vec::from_iter(ages), vec![age_us * 1000; (last - first) as usize]);
        }
    }
}
