//! Parquet and Perfetto as their own libraries read them, and GOAL as a schedule that completes.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_formats::export::{Arrow, Format};
use ripplecast_trace::{Nanos, RankId};

use crate::support::*;
use crate::table::CLEAN;

#[test]
fn pandas_reads_the_table_from_parquet() {
    let file = table(CLEAN).unwrap().export(Format::Parquet, Vec::new());
    let Some(read) = python("pandas, pyarrow", "read_exports.py", "parquet", file.path()) else {
        return;
    };
    let (header, rows) = CLEAN.split_once('\n').unwrap();
    assert_eq!(read, format!("{header},waited_ns,waited_for\n{}", rows.replace('\n', ",0,\n")));
}

#[test]
fn perfetto_has_nested_slices_and_the_chain() {
    let (sent, received) = (Nanos(9_500_200), Nanos(9_502_200));
    let chain = vec![Arrow { from: RankId(1), sent, to: RankId(0), received }];
    let file = table(CLEAN).unwrap().export(Format::Perfetto, chain);
    let Some(read) = python("perfetto", "read_exports.py", "perfetto", file.path()) else { return };
    let rank = |name: &'static str| read.lines().filter_map(move |line| line.strip_prefix(name));
    let zero: Vec<&str> = rank("/node 0/rank 0 ").collect();
    let start = [
        "0 TYPE_SLICE_BEGIN step 0",
        "0 TYPE_SLICE_BEGIN momentum",
        "9000000 TYPE_SLICE_END",
        "9000000 TYPE_SLICE_BEGIN halo",
        "9000000 TYPE_SLICE_BEGIN irecv peer=1 tag=7 bytes=8192",
        "9000200 TYPE_SLICE_END",
    ];
    assert_eq!(zero[..6], start);
    assert_eq!(read.matches("SLICE_BEGIN").count(), read.matches("SLICE_END").count());
    assert_eq!(zero.last(), Some(&"9502200 TYPE_INSTANT wait ends to 1"));
    let cause = rank("/node 1/rank 1 ").next_back();
    assert_eq!(cause, Some("9500200 TYPE_INSTANT delay passed on from 1"));
}

#[test]
fn goal_lets_requests_overlap_until_their_wait() {
    let goal = table(CLEAN).unwrap().text(Format::Goal);
    let expected = "num_ranks 2\n\nrank 0 {\nl1: calc 9000000\n\
        l2: recv 8192b from 1 tag 0\nl2 requires l1\n\
        l3: send 8192b to 1 tag 0\nl3 irequires l2\n";
    assert!(goal.starts_with(expected), "{goal}");
    assert!(goal.contains("l4 requires l2\nl4 requires l3\n"), "{goal}");
}

/// Runs a schedule with no clock, and returns whose operations each rank's last one followed.
fn run_goal(goal: &str) -> Vec<BTreeSet<usize>> {
    let mut ranks: Vec<Vec<Vec<&str>>> = Vec::new();
    for words in goal.lines().map(|line| line.split(' ').collect::<Vec<_>>()) {
        match words[0] {
            "rank" => ranks.push(Vec::new()),
            label if label.ends_with(':') => ranks.last_mut().unwrap().push(words),
            _ => {}
        }
    }
    let mut heard: Vec<BTreeSet<usize>> = (0..ranks.len()).map(|rank| [rank].into()).collect();
    let (mut done, mut mail) = (vec![0; ranks.len()], BTreeMap::new());
    for rank in (0..ranks.len()).cycle().take(ranks.len() * 50) {
        while let Some(words) = ranks[rank].get(done[rank]) {
            let peer = || words[4].parse::<usize>().unwrap();
            match words[1] {
                "send" => _ = mail.insert((rank, peer(), words[2], words[6]), heard[rank].clone()),
                "recv" => match mail.remove(&(peer(), rank, words[2], words[6])) {
                    Some(news) => heard[rank].extend(news),
                    None => break,
                },
                _ => {}
            }
            done[rank] += 1;
        }
    }
    assert!(mail.is_empty() && ranks.iter().map(Vec::len).eq(done), "{goal}");
    heard
}

#[test]
fn goal_collectives_carry_every_dependency() {
    let all = "barrier allreduce allgather alltoall bcast scatter reduce gather scan";
    for (op, size) in all.split(' ').flat_map(|op| (2..=9).map(move |size| (op, size))) {
        let root = size / 2;
        let rows: String = (0..size).map(|rank| format!("{rank},{op},0,1,{root},8\n")).collect();
        let trace = table(format!("rank,op,start_ns,end_ns,peer,bytes\n{rows}")).unwrap();
        for (rank, heard) in run_goal(&trace.text(Format::Goal)).iter().enumerate() {
            let needed = match op {
                "bcast" | "scatter" => root..root + 1,
                "reduce" | "gather" if rank != root => 0..0,
                "scan" => 0..rank,
                _ => 0..size,
            };
            assert!(needed.into_iter().all(|other| heard.contains(&other)), "{op} of {size}");
        }
    }
}

fn goal_of(rows: &str) -> String {
    table(format!("rank,start_ns,end_ns,op,peer,tag,bytes,request\n{rows}"))
        .unwrap()
        .text(Format::Goal)
}

/// With many sends, the receives stay open for longer than their text can be held back.
#[test]
fn goal_leaves_out_cancelled_receives() {
    for sends in [1, 400_000] {
        let goal = goal_of(&format!(
            "0,0,0,irecv,1,1,111,0\n0,0,0,irecv,1,2,222,1\n{}0,0,0,wait,,,,cancelled:request=0 1\n1,0,0,send,0,2,222,\n",
            "0,0,0,send,1,3,8,\n".repeat(sends)
        ));
        assert_eq!((goal.matches("recv 111b").count(), goal.matches("recv 222b").count()), (0, 1));
        assert!(goal.contains("l1: calc 0\nl2: ") && goal.contains("l2 irequires l1\n"));
        assert_eq!(goal.contains("l2: recv 222b"), sends == 1);
    }
}

#[test]
fn goal_gives_sparse_and_buffered_calls_only_their_own_dependencies() {
    let goal = goal_of(
        "0,0,0,alltoall,,,,sparse_alltoall:comm=0 to:peer=1:bytes=8\n\
         1,0,0,alltoall,,,,sparse_alltoall:comm=0 from:peer=0:bytes=8\n\
         2,0,0,alltoall,,,,sparse_alltoall:comm=0\n",
    );
    assert_eq!(run_goal(&goal), [[0].into(), [0, 1].into(), [2].into()]);

    let goal = goal_of(
        "0,0,0,bsend,1,0,9,\n0,0,5,compute,,,,\n0,5,5,buffer_detach,,,,\n1,0,0,recv,0,0,9,\n",
    );
    assert!(
        goal.contains("l2: calc 5\nl2 irequires l1\nl3: calc 0\nl3 requires l2\nl3 requires l1\n"),
        "{goal}"
    );
}

#[test]
fn goal_keeps_the_time_of_collective_io_without_the_wait_for_it() {
    let rows = "rank,start_ns,end_ns,op,comm\n\
                0,0,900,file_write_all,5\n0,900,1070,file_write_all,5\n0,1070,1100,win_fence,6\n\
                1,0,400,compute,\n1,400,900,file_write_all,5\n1,1000,1070,file_write_all,5\n\
                1,1070,1100,win_fence,6\n";
    let goal = table(rows).unwrap().text(Format::Goal);
    let calcs: Vec<_> = goal.lines().filter_map(|line| Some(line.split_once("calc ")?.1)).collect();
    assert_eq!(calcs, ["500", "70", "0", "400", "600", "70", "0"]);
}

#[test]
fn the_largest_communicator_ids_keep_their_sign() {
    let comm = u64::MAX - 5;
    let trace = table(format!("rank,op,start_ns,end_ns,comm\n0,barrier,0,100,{comm}\n")).unwrap();
    for (format, package, verb) in [
        (Format::Parquet, "pandas, pyarrow", "parquet"),
        (Format::Perfetto, "perfetto", "perfetto"),
    ] {
        let file = trace.export(format, Vec::new());
        let Some(read) = python(package, "read_exports.py", verb, file.path()) else { continue };
        assert!(read.contains(&comm.to_string()), "{read}");
    }
}

#[test]
fn a_goal_scan_goes_in_its_communicators_order() {
    let rows = (0..3).map(|rank| format!("{rank},scan,0,50,{},7,8\n", 2 - rank));
    let text = format!("rank,op,start_ns,end_ns,tag,comm,bytes\n{}", String::from_iter(rows));
    let heard = run_goal(&table(text).unwrap().text(Format::Goal));
    assert_eq!(heard, [0, 1, 2].map(|rank| BTreeSet::from_iter(rank..3)));
}

#[test]
fn parquet_imports_as_the_events_that_were_exported() {
    let row = |at: u32| {
        format!(
            "{},0,{},compute,=work {},{},{},,,,,\n",
            at % 3,
            at / 300,
            at % 7,
            10 * at,
            10 * at + 9
        )
    };
    let header = CLEAN.split_once('\n').unwrap().0;
    // This fills more than one row group.
    let long = format!("{header}\n{}", String::from_iter((0..300_000).map(row)));
    for text in [CLEAN, &long] {
        let trace = table(text).unwrap();
        let file = trace.export(Format::Parquet, Vec::new());
        let again = read(file.path(), &Default::default()).unwrap();
        assert!(again.csv() == trace.csv() && again.counters() == trace.counters());
        let bytes = std::fs::read(file.path()).unwrap();
        assert_refused(table(&bytes[..bytes.len() / 2]), &["Parquet"]);
    }
}

#[test]
fn no_flipped_bit_in_the_pages_of_an_export_gives_another_trace() {
    let trace = table(CLEAN).unwrap();
    let sound = std::fs::read(trace.export(Format::Parquet, Vec::new()).path()).unwrap();
    let footer = u32::from_le_bytes(*sound[..sound.len() - 4].last_chunk().unwrap()) as usize;
    for at in 4..sound.len() - 8 - footer {
        let mut bytes = sound.clone();
        bytes[at] ^= 1 << (at % 8);
        assert!(!table(bytes).is_ok_and(|again| again.csv() != trace.csv()), "byte {at}");
    }
}

#[test]
fn a_trace_of_another_tool_is_refused_by_the_name_of_its_format() {
    assert_refused(table(b"SQLite format 3\0\x10\0"), &["SQLite"]);
    assert_refused(table("{\n  \"schemaVersion\": 1,\n  \"traceEvents\": []\n}"), &["Kineto"]);
    assert_refused(table(b"\x07\x0a\x050.0.4\x1c\x08"), &["Chakra"]);
    assert!(table(format!("[{{a title}}]\n{CLEAN}")).is_ok());
}

#[test]
fn parquet_of_other_writers_keeps_its_units_or_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    if python("pyarrow", "odd_parquet.py", "write", folder.path()).is_none() {
        return;
    }
    let open = |name: &str| read(&folder.path().join(name), &Default::default());
    for name in
        "us ms duration-us duration-ms spark decimal wide-decimal categories others".split(' ')
    {
        assert_eq!(open(name).unwrap().csv(), open("plain").unwrap().csv(), "{name}");
    }
    assert_refused(open("nested"), &["`region` is nested"]);
    assert_refused(open("gzip"), &["snappy"]);
    assert_refused(open("rounded"), &["float"]);
    assert_refused(open("damaged"), &["CRC"]);
    assert_refused(open("float32"), &["line 3", "`end_ns`", "lost its last digits"]);
    assert_refused(open("dates"), &["`start_ns`", "whole numbers"]);
    assert!(open("negative").unwrap().csv().contains(",-3000000,0,"));
    let names = open("names").unwrap().csv();
    assert!(names.contains("\"#a,\"\"b\"\"\n1,2,3\"") && names.contains(",''=c,"), "{names}");

    let sound = std::fs::read(folder.path().join("plain")).unwrap();
    for (at, bit) in (4..400).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
        let mut bytes = sound.clone();
        bytes[at] ^= 1 << bit;
        std::fs::write(folder.path().join("flipped"), bytes).unwrap();
        if let Err(refusal) = open("flipped") {
            assert!(refusal.to_string().contains("flipped"), "{refusal}");
        }
    }
}
