//! Event tables, clean, as people save them, and wrong.

use std::collections::BTreeSet;
use std::fmt::Write;

use proptest::prelude::*;
use ripplecast_formats::ImportOptions;
use ripplecast_trace::TracePart;

use crate::support::*;

pub const CLEAN: &str = include_str!("../data/table.csv");

fn each_row<'a>(change: impl Fn(usize, Vec<&'a str>) -> String) -> String {
    CLEAN.lines().enumerate().map(|(at, row)| change(at, row.split(',').collect()) + "\n").collect()
}

#[test]
fn a_clean_table_comes_back_unchanged() {
    assert_eq!(table(CLEAN).unwrap().csv(), CLEAN);
}

#[test]
fn tables_as_people_save_them_give_the_same_chunks() {
    let (header, rows) = CLEAN.split_once('\n').unwrap();
    let lines: Vec<&str> = rows.lines().collect();
    let floats = |mark: &str, separator: &str| {
        let float =
            |cell: &str| cell.parse::<u64>().map_or(cell.to_owned(), |n| format!("{n}{mark}0"));
        each_row(|_, cells| cells.into_iter().map(float).collect::<Vec<_>>().join(separator))
    };
    let texts = [
        CLEAN.replace(',', ";"),
        CLEAN.replace(',', "\t"),
        CLEAN.replace(',', " , "),
        CLEAN.replace('\n', "\r\n"),
        CLEAN.replace('\n', "\r"),
        CLEAN.replace('\n', "\n\n,,,,,,,,,,,\n# a comment\n"),
        CLEAN.replace(",\n", "\n"),
        CLEAN.replace(",,,,,\n", ",NaN,NA,<NA>,null,\n"),
        CLEAN.trim_end().to_owned(),
        format!("\u{feff}{CLEAN}"),
        format!("sep=,\nOcean run 7\n\n{CLEAN}"),
        format!("{}\n{rows}", header.to_uppercase().replace("_NS", " (ns)")),
        format!("{header}\n{}\n{header}\n{}\n", lines[..6].join("\n"), lines[6..].join("\n")),
        (0..6).fold(format!("{header}\n"), |t, at| t + lines[at + 6] + "\n" + lines[at] + "\n"),
        each_row(|_, cells| cells.into_iter().rev().collect::<Vec<_>>().join(",")),
        each_row(|_, cells| format!("\"{}\"", cells.join("\",\""))),
        each_row(|at, cells| format!("{},{}", if at == 0 { "" } else { "5" }, cells.join(","))),
        floats(".", ","),
        floats(",", ";"),
        CLEAN.replace(",9000000,", ",9e+06,").replace("9500000,", "9499999.999999998,"),
        CLEAN
            .replace("isend", "MPI_Isend")
            .replace("wait", "mpi_waitall_")
            .replace("bcast", "BCAST"),
        CLEAN.replace("0 1\n", "\"[0, 1]\"\n").replace(",0,16,", ",MPI_COMM_WORLD,16,"),
    ];
    let utf16 = format!("\u{feff}{CLEAN}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let expected = table(CLEAN).unwrap().0.declarations();
    for bytes in texts.map(String::into_bytes).into_iter().chain([utf16]) {
        let text = String::from_utf8_lossy(&bytes);
        let trace = table(&bytes).unwrap_or_else(|error| panic!("{error}\n{text}"));
        assert_eq!(trace.0.declarations(), expected, "{text}");
    }
}

#[test]
fn wrong_tables_name_the_line_and_the_cause() {
    let cases: [(&str, &str, &[&str]); 20] = [
        ("start_ns", "start_us", &["line 1", "no column `start_ns`"]),
        ("peer,tag", "peer,peer", &["line 1", "`peer` twice"]),
        ("0,0,0,wait", "#VALUE!,0,0,wait", &["line 5", "#VALUE!"]),
        ("isend", "isned", &["line 4", "\"isned\"", "\"isend\""]),
        ("9000200,9000400", "9000200,9000100", &["line 4", "before `start_ns`"]),
        ("9000200,9000400", "9000100,9000400", &["line 4", "line 3", "overlap"]),
        ("9000200,9000400", "9000200,9ms", &["line 4", "\"9ms\"", "not a number"]),
        ("9601000", "1.23457E+12", &["line 7", "lost its last digits"]),
        ("8192,1\n", "\"8,192\",1\n", &["line 4", "thousands separator"]),
        ("8192,1\n", "81.5,1\n", &["line 4", "not a whole number"]),
        ("8192,1\n", "8192,\n", &["line 4", "one number"]),
        ("8192,1\n", "8192,0\n", &["line 4", "still open from line 3"]),
        ("0 1\n", "0 2\n", &["line 5", "request 2", "not open"]),
        ("9000400,1,7", "9000400,,7", &["line 4", "`peer` is empty"]),
        ("9000400,1,7", "9000400,5,7", &["ranks 2, 3, 4, 5 have no rows", "--partial"]),
        ("0,0,0,wait", "0,0,2,wait", &["line 6", "from step 2 to step 0"]),
        ("0,0,0,wait", "0,0,,wait", &["line 6", "none on line 5"]),
        ("0,0,0,wait", "\n\n0,9,0,wait", &["line 7", "node \"9\""]),
        ("irecv,halo", "irecv,halo,east", &["line 3", "13 cells"]),
        ("9551000,1,,4,8,\n", "955", &["line 13", "cut off", "--partial"]),
    ];
    for (old, new, words) in cases {
        let text = CLEAN.replacen(old, new, 1);
        assert_refused(table(&text), words);
        assert_refused(table(text.replace('\n', "\r\n")), words);
    }
    assert_refused(table(""), &["empty"]);
    assert_refused(table(CLEAN.lines().next().unwrap()), &["no rows"]);
    assert_refused(table("some\nprose"), &["no header"]);
    assert_refused(table(vec![b'x'; 65 << 20]), &["limit of 64 MiB"]);
    assert_refused(table([0x1f, 0x8b, 8]), &["compressed"]);
}

/// The clean table with a column of notes, first or last, that has text on some lines.
fn with_notes(first: bool, notes: &[(usize, &str)]) -> String {
    each_row(|at, cells| {
        let note = notes.iter().find(|it| it.0 == at + 1).map_or("", |it| it.1);
        let (note, row) = (if at == 0 { "note" } else { note }, cells.join(","));
        if first { format!("{note},{row}") } else { format!("{row},{note}") }
    })
}

fn assert_clean(text: &str) {
    for ending in ["\n", "\r\n", "\r"] {
        let trace = table(text.replace('\n', ending)).unwrap_or_else(|it| panic!("{it}\n{text}"));
        assert_eq!(trace.csv(), CLEAN, "{text}");
    }
}

fn assert_always_refused(text: &str, words: &[&str]) {
    for ending in ["\n", "\r\n", "\r"] {
        assert_refused(table(text.replace('\n', ending)), words);
    }
}

#[test]
fn an_open_quote_swallows_no_row() {
    for first in [false, true] {
        let stray: [&[(usize, &str)]; 4] = [
            &[(7, "\"slow from here")],
            &[(7, "\"slow from here"), (11, "to here\"")],
            &[(7, "\""), (8, "\"")],
            &[(7, "\"slow"), (10, "\"a, b\"")],
        ];
        for notes in stray {
            assert_always_refused(&with_notes(first, notes), &["line 7", "quote is not closed"]);
        }
        assert_clean(&with_notes(first, &[(7, "\"one,\n2, 3, \"\"4\"\"\""), (9, "a 5\" disk")]));
    }
    assert_clean(&CLEAN.replace('\n', "\n# restarted,\"as before\n"));
}

#[test]
fn a_commented_row_is_never_imported() {
    let row = "0,0,1,compute,more,9700000,9800000,,,,,";
    assert_clean(&format!("{CLEAN}#{row}\n# {row}\n# padded,,,,,,,,,,,\n\"# a, b\",,,,,,,,,,,\n"));
    let indexed = with_notes(true, &[]).replacen("note", "", 1);
    assert_clean(&format!("{indexed}#12,{row}\n"));
    assert_always_refused(&with_notes(true, &[(7, "# slow")]), &["line 7", "may be a comment"]);
    assert_clean(&with_notes(true, &[(7, "\"# slow\""), (8, "#N/A")]));
}

#[test]
fn rows_are_never_read_by_another_files_header() {
    let (header, rows) = CLEAN.split_once('\n').unwrap();
    let others = [
        header.replace("tag,comm,bytes", "bytes,comm,tag"),
        header.replace("_ns", "_us"),
        format!("# {}", header.replace("peer,tag", "tag,peer")),
    ];
    for other in others {
        assert_always_refused(&format!("{CLEAN}{other}\n"), &["line 14", "same header"]);
    }
    assert_always_refused(&format!("title\n{rows}{CLEAN}"), &["line 2", "above the header"]);
}

#[test]
fn words_for_an_empty_number_add_no_part() {
    let csv = |blank: &str| {
        let cells = [blank; 4].join(",");
        let text = format!(
            "rank,op,start_ns,end_ns,peer,tag,comm,bytes,request\n\
             0,send,0,90,{cells},no-message\n\
             {cells},{cells},{blank}\n\
             0,alltoall,90,180,{cells},sparse_alltoall:comm=0 from:peer=0:bytes=8\n"
        );
        table(text).unwrap().csv()
    };
    for blank in ["NA", "NaN", "null"] {
        assert_eq!(csv(blank), csv(""));
    }
}

#[test]
fn an_id_that_passed_through_a_float_is_refused() {
    let with_comm = |id: &str| table(CLEAN.replace(",0,16,", &format!(",{id},16,")));
    for id in ["3.9828983307820677e+18", "3982898330782067712.0", "-4E+18"] {
        assert_refused(with_comm(id), &["line 6", "`comm`", "last digits"]);
    }
    assert!(with_comm("3982898330782067713").is_ok() && with_comm("-1140850688.0").is_ok());
}

#[test]
fn line_endings_change_neither_the_header_nor_a_line_number() {
    assert_clean(&format!("{}{CLEAN}", "# VAR=1\n".repeat(150)));
    let long =
        format!("{CLEAN}{}0,0,1,bogus,,1,2\n", "# a comment, to fill blocks\n\n".repeat(200_000));
    assert_always_refused(&long, &["line 400014:", "bogus"]);
}

#[test]
fn a_row_that_says_no_events_holds_none() {
    let with = |cells: &str| table(format!("{CLEAN}2,0,{cells},no-events\n"));
    assert!(with(",other,,5,5,,,,").is_ok());
    for cells in
        [",send,,5,5,0,0,0,8", ",barrier,,5,5,,,0,", ",compute,,5,9,,,,", ",other,,5,9,,,,"]
    {
        assert_refused(with(cells), &["line 14", "`no-events`", "`other`"]);
    }
}

#[test]
fn partial_keeps_what_is_there_and_counts_the_rest() {
    let text = CLEAN.replace("9000400,1,7", "9000400,2,7").replace("9551000,1,,4,8,\n", "955");
    let trace = table_with(text, &partial()).unwrap();
    let events: Vec<u64> = trace.0.declarations().iter().map(|rank| rank.events).collect();
    assert_eq!(events, [6, 5, 0]);
    assert_eq!(trace.counters()["defect: missing ranks"], 1);
    assert_eq!(trace.counters()["defect: ranks cut off"], 1);
}

#[test]
fn steps_follow_the_options() {
    let regions = ["init", "loop/a", "loop/b", "io", "loop", "loopy", "end"];
    let rows = regions.iter().enumerate().map(|(at, r)| format!("0,compute,{r},{at},{}\n", at + 1));
    let text = format!("rank,op,region,start_ns,end_ns\n{}", rows.collect::<String>());
    let steps = |text: &str, options| {
        let csv = table_with(text, &options).unwrap().csv();
        csv.lines().skip(1).map(|row| row.split(',').nth(2).unwrap()).collect::<Vec<_>>().join(",")
    };
    assert_eq!(steps(&text, steps_at("loop")), ",1,1,2,2,,");
    assert_eq!(steps(&text, ImportOptions::default()), ",,,,,,");
    let renumbered = ImportOptions { first_step: Some(7), ..ImportOptions::default() };
    assert_eq!(steps(CLEAN, renumbered), "7,7,7,7,7,8,7,7,7,7,7,8");
    assert_refused(table_with(&text, &steps_at("lop")), &["\"lop\"", "\"loop\""]);
}

/// Large enough for many blocks and for the temporary file, with line breaks inside quotes.
#[test]
fn a_large_table_with_interleaved_ranks_keeps_every_row_in_order() {
    let (ranks, steps) = (1500, 40);
    let requests: Vec<String> =
        (0..90).map(|n| format!("send:peer=0:bytes=4000000000:request={n}")).collect();
    let (starts, waits) =
        (requests.join(" "), (0..90).map(|n| format!("{n} ")).collect::<String>());
    let mut text = "rank,step,op,region,start_ns,end_ns,request\n".to_owned();
    for (step, rank) in (0..steps).flat_map(|step| (0..ranks).map(move |rank| (step, rank))) {
        let (op, list) = if step % 2 == 0 { ("start", &starts) } else { ("wait", &waits) };
        writeln!(text, "{rank},{step},{op},\"a\nb\",{},{},{list}", 9 * step, 9 * step + rank % 9)
            .unwrap();
    }
    let options = ImportOptions { part: TracePart::new(4, 5).unwrap(), ..ImportOptions::default() };
    let trace = table_with(&text, &options).unwrap();
    assert_eq!(trace.0.declarations().len(), 300);
    for rank in [1200, 1499] {
        let bodies = trace.bodies(rank);
        let ends: Vec<i64> = bodies.iter().flat_map(|body| &body.end).map(|end| end.0).collect();
        assert_eq!(ends, (0..40).map(|step| 9 * step + i64::from(rank % 9)).collect::<Vec<_>>());
    }
}

fn cell() -> impl Strategy<Value = String> {
    let words = "0 1 -1 2097151 4294967295 18446744073709551615 4000000000000000000 1e99 1e-99 . \
        -4000000000000000000 NaN \" wait irecv sendrecv iscan MPI_ é recv:request=0 matched:peer=0 \
        matched:peer=0:request=0 freed:request=1 no-message : ,";
    prop_oneof![
        prop::sample::select(words.split(' ').collect::<Vec<_>>()).prop_map(String::from),
        ".{0,6}"
    ]
}

proptest! {
    #![proptest_config(seeded(600))]

    #[test]
    fn whatever_is_accepted_survives_export(changes in prop::collection::vec((0..13usize, 0..12usize, cell()), 1..3)) {
        let text = each_row(|at, mut cells| {
            changes.iter().filter(|c| c.0 == at).for_each(|(_, column, cell)| cells[*column] = cell);
            cells.join(",")
        });
        if let Ok(trace) = table(text) {
            prop_assert_eq!(table(trace.csv()).unwrap().csv(), trace.csv());
        }
    }

    #[test]
    fn damaged_bytes_never_panic(changes in prop::collection::vec((0..CLEAN.len(), any::<u8>()), 1..8)) {
        let mut bytes = CLEAN.as_bytes().to_vec();
        changes.into_iter().for_each(|(at, byte)| bytes[at] = byte);
        prop_assert!(table(bytes).err().is_none_or(|message| message.len() < 2000));
    }

    #[test]
    fn names_stay_text_and_come_back(name in "[-=+@'a,\"é][-=+@'a,\"é\n ]{0,4}x") {
        let quoted = name.replace('"', "\"\"");
        let text = format!("rank,op,region,start_ns,end_ns\n0,compute,\"{quoted}\",0,1\n");
        let first = table(text).unwrap();
        let exported = first.csv();
        let cell = exported.split_once("compute,").unwrap().1;
        let cell = cell.strip_prefix('"').unwrap_or(cell);
        prop_assert!(!cell.starts_with(['=', '+', '-', '@']));
        prop_assert_eq!(table(&exported).unwrap().bodies(0), first.bodies(0).into_iter().map(|mut body| {
            body.notes.counters.clear();
            body
        }).collect::<Vec<_>>());
    }
}

#[test]
fn mpis_own_names_keep_their_meaning() {
    let rows = [
        ("MPI_Mprobe,1,0,", "probe,,0,0,,,,,mprobe:peer=1:tag=0:comm=0:bytes=0:request=A"),
        ("MPI_Improbe,1,0,", "probe,,0,0,,,,,mprobe:peer=1:tag=0:comm=0:bytes=0:request=B"),
        ("MPI_Imrecv,1,0,7", "irecv,,0,0,,,,,mrecv:peer=1:tag=0:comm=0:bytes=0:request=A"),
        (
            "MPI_Mrecv,1,0,",
            "recv,,0,0,,,,,mrecv:peer=1:tag=0:comm=0:bytes=0:request=B complete:request=B",
        ),
        ("MPI_Wait,,,7", "wait,,0,0,,,,,A"),
        ("MPI_Bsend,1,0,", "bsend,,0,0,1,0,0,0,"),
        ("MPI_Buffer_detach,,,", "buffer_detach,,0,0,,,,,"),
        ("MPI_Win_fence,,5,", "win_fence,,0,0,,,5,0,"),
        ("MPI_File_write_all,,,", "file_io,,0,0,,,,,"),
        ("MPI_Put,1,0,", "one_sided,,0,0,,,,,"),
    ];
    let given: String = rows.iter().map(|(row, _)| format!("0,0,0,{row}\n")).collect();
    let trace =
        table(format!("rank,start_ns,end_ns,op,peer,comm,request\n{given}1,0,0,other,,,\n"))
            .unwrap();
    let [a, b] = [0, 1].map(|number: u64| ((0xfe << 56) + number).to_string());
    let csv = trace.csv();
    for ((_, expected), row) in rows.iter().zip(csv.lines().skip(1)) {
        assert_eq!(row, format!("0,0,,{}", expected.replace('A', &a).replace('B', &b)));
    }
    assert_eq!(trace.counters()["not modelled: MPI-IO operations"], 1);
    assert_eq!(table(&csv).unwrap().csv(), csv);
}

/// The clean table with its times divided by `unit`, and written with so many decimals.
fn in_unit(unit: f64, decimals: usize) -> String {
    each_row(|at, cells| {
        let cell = |(column, cell): (usize, &str)| match column {
            5 | 6 if at > 0 => format!("{:.decimals$}", cell.parse::<f64>().unwrap() / unit),
            _ => cell.to_owned(),
        };
        cells.into_iter().enumerate().map(cell).collect::<Vec<_>>().join(",")
    })
}

#[test]
fn times_in_a_larger_unit_are_refused_if_rounding_would_ruin_them_and_else_reported() {
    for (unit, decimals) in [(1e9, 9), (1e6, 6), (1e3, 3)] {
        assert_refused(table(in_unit(unit, decimals)), &["line ", "seconds", "nanoseconds"]);
    }
    let doubts = |text| table(text).unwrap().counters().keys().any(|it| it.contains("nanoseconds"));
    assert!(doubts(in_unit(1e3, 0)));
    assert!(!doubts(in_unit(1.000_001, 4)));
}

#[test]
fn different_tables_have_different_headers_so_that_their_parts_are_not_joined() {
    let header = |text: &str, part| {
        let options =
            ImportOptions { part: TracePart::new(part, 2).unwrap(), ..Default::default() };
        table_with(text, &options).unwrap().0.header()
    };
    assert_eq!(header(CLEAN, 0), header(&CLEAN.replace(',', ";"), 1));
    for (from, to) in [("momentum", "mixing"), ("9000200", "9000201"), ("8192", "8193")] {
        assert_ne!(header(CLEAN, 0), header(&CLEAN.replace(from, to), 1), "{from}");
    }
}

#[test]
fn a_table_of_almost_nothing_but_missing_ranks_is_refused_even_if_partial() {
    let text = "rank,op,start_ns,end_ns\n0,compute,0,100\n2000000,compute,0,100\n";
    assert_refused(table_with(text, &partial()), &["2000000", "at most 65,536 missing ranks"]);
}

#[test]
fn a_request_cell_that_means_nothing_is_refused_on_any_row() {
    let row = |item| table(format!("rank,op,start_ns,end_ns,request\n0,alltoall,0,90,{item}\n"));
    assert_refused(row("sparse_alltoall"), &["line 2", "`request`", "sparse_alltoall"]);
    assert!(row("MPI_REQUEST_NULL").is_ok() && row("NaN").is_ok() && row("3").is_ok());
}

#[test]
fn visits_that_only_gaps_divide_are_not_taken_for_one_step() {
    for is_marked in [true, false] {
        let row = |step: i64| {
            let own = if is_marked { step.to_string() } else { String::new() };
            format!("0,{own},compute,step/work,{},{}\n", step * 1000, step * 1000 + 900)
        };
        let text =
            format!("rank,step,op,region,start_ns,end_ns\n{}", String::from_iter((1..=4).map(row)));
        assert_refused(
            table_with(text, &steps_at("step")),
            &["cannot be told apart", "--step-count"],
        );
    }
}

#[test]
fn the_deepest_regions_and_longest_waits_of_a_recording_come_back() {
    let (region, count) = (vec!["x".repeat(200); 32].join("/"), 100_000);
    let posts = (0..count).map(|n| format!("0,0,,irecv,,0,0,,,,,recv:comm=0:request={n}\n"));
    let matched = (0..count).map(|n| format!("matched:peer=0:tag=7:comm=0:bytes=8:request={n}"));
    let wait = format!("0,0,,wait,{region},0,100,,,,,{}\n", Vec::from_iter(matched).join(" "));
    let header = CLEAN.lines().next().unwrap();
    let csv = table(format!("{header}\n{}{wait}", String::from_iter(posts))).unwrap().csv();
    assert!(wait.len() > 4 << 20 && csv.ends_with(&wait));
}

#[test]
fn ditto_marks_swallow_no_row_that_has_a_separator_in_quotes() {
    for (header, row) in [
        ("rank,op,region,start_ns,end_ns,note", "0,compute,\"advance(u, v)\",TIMES,\""),
        ("note,rank,op,region,start_ns,end_ns", "\",0,compute,\"advance(u, v)\",TIMES"),
    ] {
        let plain = row.replace("\"advance(u, v)\"", "io").replace("TIMES", "1000,2000");
        let text = format!("{header}\n{}\n{plain}\n", row.replace("TIMES", "0,1000"));
        assert_refused(table(text), &["line 2"]);
    }
}

#[test]
fn a_comment_may_name_columns() {
    for comment in ["# sorted by rank, start_ns, end_ns", "# we need rank, op, start_ns, end_ns"] {
        assert_clean(&CLEAN.replacen('\n', &format!("\n{comment}\n"), 1));
    }
    let header = CLEAN.lines().next().unwrap().replace("rank,node", "node,task");
    assert_always_refused(&format!("{CLEAN}# {header}\n"), &["line 14", "same header"]);
}

/// Calls with gaps between them, of which the first comes again within each visit.
#[test]
fn a_visit_whose_first_call_comes_twice_has_one_reading() {
    let mut text = "rank,op,region,start_ns,end_ns\n".to_owned();
    for at in (0..6000).step_by(1000) {
        let rows = ["compute,output", "barrier,step/a", "barrier,step/a", "barrier,step/b"];
        for (row, at) in rows.into_iter().zip((at..).step_by(100)) {
            writeln!(text, "0,{row},{at},{}", at + 50).unwrap();
        }
    }
    let trace = table_with(text, &steps_at("step")).unwrap();
    assert_eq!(BTreeSet::from_iter(trace.all().flat_map(|(_, body)| body.step)).len() - 1, 6);
}

/// Steps 1 to 4, in which rank 1's receives end 98 us before rank 0's sends, and any replies come
/// after `reply_ns`. Gives the messages that are left out, unless it is refused.
fn cut_at_the_first_step(reply_ns: Option<i64>) -> Option<u64> {
    let mut text = "rank,step,op,start_ns,end_ns,peer,tag\n".to_owned();
    for step in 1..5 {
        let mut row = |rank: u32, op: &str, start_ns: i64, end_ns: i64| {
            let [start_ns, end_ns] = [start_ns, end_ns].map(|ns| step * 1_000_000 + ns);
            let rest = if op == "compute" { ",".into() } else { format!("{},7", 1 - rank) };
            writeln!(text, "{rank},{step},{op},{start_ns},{end_ns},{rest}").unwrap();
        };
        row(0, "compute", 0, 100_000);
        row(0, "send", 100_000, 101_000);
        row(1, "recv", 0, 2000);
        if let Some(reply_ns) = reply_ns {
            row(1, "send", 500_000, 501_000);
            row(0, "recv", 101_000, 500_000 + reply_ns);
        }
    }
    let counters = table_with(text, &partial()).ok()?.counters();
    Some(counters.iter().filter(|(name, _)| name.contains("not in the table")).map(|it| it.1).sum())
}

#[test]
fn replies_tell_an_early_excerpt_from_a_wrong_clock_and_else_it_is_refused() {
    assert_eq!(cut_at_the_first_step(Some(2000)), Some(2));
    assert_eq!(cut_at_the_first_step(Some(102_000)), None);
    assert_eq!(cut_at_the_first_step(None), None);
}

#[test]
fn each_rank_has_its_own_comm_self() {
    let text =
        "rank,op,start_ns,end_ns,comm\n0,barrier,0,50,MPI_COMM_SELF\n1,barrier,90,150,self\n";
    let trace = table(text).unwrap();
    let comm = |rank| trace.bodies(rank)[0].events().next().unwrap().parts[0].comm;
    assert_ne!(comm(0), comm(1));
    assert_eq!(table(text.replace("self", "MPI_COMM_SELF")).unwrap().csv(), trace.csv());
    assert_eq!(table(trace.csv()).unwrap().csv(), trace.csv());
}

#[test]
fn partial_takes_a_table_that_is_cut_anywhere_in_its_last_cell() {
    let rows = "rank,op,start_ns,end_ns,request\n0,compute,0,50,\n0,sendrecv,50,90,";
    let cell = "send:peer=0:tag=7:bytes=8 recv:peer=0:tag=7:bytes=8";
    for length in 0..cell.len() {
        table_with(format!("{rows}{}", &cell[..length]), &partial()).unwrap();
    }
    assert_refused(table(format!("{rows}send:pe")), &["line 3", "cut off", "--partial"]);
}

#[test]
fn a_failed_test_is_a_file_call_if_it_polls_a_file_request() {
    let tests_left = |calls: &[&str]| {
        let mut text = "rank,step,start_ns,end_ns,op,request,peer,bytes\n".to_owned();
        for (at, call) in calls.iter().enumerate() {
            writeln!(text, "0,0,{},{},{call}", 1000 * at, 1000 * (at + 1)).unwrap();
        }
        table(&text).unwrap().csv().matches(",test,").count()
    };
    let [write, fails, ends] = ["MPI_File_iwrite,1,,", "MPI_Test,,,", "MPI_Test,1,,"];
    assert_eq!(tests_left(&[write, fails, fails, ends]), 0);
    assert_eq!(tests_left(&[write, ends, fails]), 1);
    assert_eq!(tests_left(&[write, "irecv,2,0,8", fails, "send,,0,8", "wait,2,,", ends]), 1);
    let [post, send] = ["irecv,2,0,8", "send,,0,8"];
    assert_eq!(tests_left(&[post, write, fails, "compute,,,", fails, ends, send, "wait,2,,"]), 0);
    assert_eq!(tests_left(&[post, write, send, fails, fails, "test,2,,", fails, ends]), 3);
    assert_eq!(tests_left(&[post, write, send, fails, fails, ends, fails, "test,2,,"]), 5);
}

#[test]
fn a_time_that_a_float_has_rounded_is_refused() {
    let with_end =
        |end| table(format!("rank,op,start_ns,end_ns\n0,compute,1799603123456789012,{end}\n"));
    for end in ["1.7996032e+18", "1.799603123456799e+18"] {
        assert_refused(with_end(end), &["`end_ns`", "float"]);
    }
    assert!(with_end("1799603123456799013.0").is_ok());
}
