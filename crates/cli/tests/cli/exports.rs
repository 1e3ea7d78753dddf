//! What `export` writes is the timeline, and some steps of it stand on their own.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use ripplecast_api::upload::Uploader;
use ripplecast_trace::setup::OVERLAPPING_CALLS;
use ripplecast_trace::{ChunkSink, TraceBuilder};

use crate::support::{Site, eventually, int};

const HEADER: &str = "rank,node,step,op,region,start_ns,end_ns,peer,tag,comm,bytes,request\n";

fn import(site: &Site, name: &str, rows: &str) {
    std::fs::write(site.path("in.csv"), format!("{HEADER}{rows}")).unwrap();
    site.text(&format!("import in.csv --name {name}"));
}

fn export(site: &Site, what: &str, file: &str) -> Vec<u8> {
    site.text(&format!("export {what} --output {file}"));
    std::fs::read(site.path(file)).unwrap()
}

fn text(site: &Site, what: &str, file: &str) -> String {
    String::from_utf8(export(site, what, file)).unwrap()
}

/// Steps 0..7 of 1 ms each. A row is its op and its cells from `peer` on, and lasts 10 us.
fn steps_of(origin_ns: i64, calls: impl Fn(u32, i64) -> Vec<(&'static str, String)>) -> String {
    let mut rows = String::new();
    for (rank, step) in [0, 1].into_iter().flat_map(|rank| (0..8).map(move |step| (rank, step))) {
        let mut start = origin_ns + step * 1_000_000;
        let next = start + 1_000_000;
        for (op, cells) in calls(rank, step) {
            writeln!(rows, "{rank},{rank},{step},{op},,{start},{},{cells}", start + 10_000)
                .unwrap();
            start += 10_000;
        }
        writeln!(rows, "{rank},{rank},{step},compute,,{start},{next},,,,,").unwrap();
    }
    rows
}

/// Rank 1 receives in each step what rank 0 sent in the step before, with that step as its size.
fn late_receives(rank: u32, step: i64) -> Vec<(&'static str, String)> {
    match rank {
        0 if step < 7 => {
            vec![
                ("other", ",,,,".into()),
                ("other", ",,,,".into()),
                ("send", format!("1,7,0,{},", 100 + step)),
            ]
        }
        1 if step > 0 => vec![("recv", format!("0,7,0,{},", 99 + step))],
        _ => Vec::new(),
    }
}

#[test]
fn a_long_loop_that_cancels_its_receives_keeps_the_times_of_its_rows() {
    for (receives, turns, gap_ns) in [(40, 100, 0), (3, 1500, 50), (300, 20, 50)] {
        let (site, mut rows, mut now) = (Site::embedded(), String::new(), 0);
        let mut add = |op: &str, length: i64, cells: String| {
            if length > 0 {
                writeln!(rows, "0,0,1,{op},{now},{},{cells}", now + length).unwrap();
            }
            now += length;
            now
        };
        add("compute,work", 1_000_000, ",,,,".into());
        for turn in 0..=turns {
            for request in 0..receives {
                add("irecv,poll", 200, format!("1,{request},0,8,{request}"));
                add("compute,before poll", gap_ns, ",,,,".into());
            }
            for request in (0..receives).filter(|_| turn < turns) {
                add("test,poll", 100, ",,,,".into());
                add("other,poll", 200, format!(",,,,cancelled:request={request}"));
            }
            add("compute,before poll", 100_000 * i64::from(turn < turns), ",,,,".into());
        }
        let all = Vec::from_iter((0..receives).map(|request| request.to_string()));
        let sent = add("wait,poll", 1000, format!(",,,,{}", all.join(" "))) - 50_000;
        writeln!(rows, "1,0,1,compute,work,0,{sent},,,,,").unwrap();
        for (tag, start) in (0..receives).map(|tag| (tag, sent + 100 * tag)) {
            writeln!(rows, "1,0,1,send,poll,{start},{},0,{tag},0,8,", start + 100).unwrap();
        }
        import(&site, "t", &rows);
        let times = |row: &str| Vec::from_iter(row.split(',').skip(5).take(2)).join(",");
        let back = text(&site, "t", "t.csv");
        let moved = back.lines().skip(1).map(times).zip(rows.lines().map(times));
        assert_eq!(moved.filter(|(back, given)| back != given).count(), 0, "{receives} receives");
        assert_eq!(back.lines().count(), 1 + rows.lines().count());
    }
}

#[test]
fn calls_keep_their_time_off_the_cpu_in_a_polling_loop_and_at_the_end_of_an_excerpt() {
    let lost = "preempted:tag=0:comm=0:bytes=4995000";
    let rows = format!(
        "0,0,1,irecv,,0,1000,1,0,0,4,1
0,0,1,test,,1000,2000,,,,,
0,0,1,compute,,2000,5000000,,,,,{lost}
0,0,1,test,,5000000,5001000,,,,,
0,0,1,compute,,5001000,5002000,,,,,
0,0,1,test,,5002000,5003000,,,,,1
0,0,1,preempted,,5003000,5003000,,,,,{lost}
0,0,1,resume,,5003000,5003000,,,,,
0,0,2,other,,5003000,10003000,,,,,
0,0,3,preempted,,10003000,10003000,,,,,{lost}
0,0,3,resume,,10003000,10003000,,,,,
0,0,3,compute,,10003000,11000000,,,,,
1,0,1,compute,,0,1000000,,,,,
1,0,1,send,,1000000,1001000,0,0,0,4,
1,0,2,compute,,1001000,2000000,,,,,
1,0,3,compute,,2000000,3000000,,,,,
"
    );
    let site = Site::embedded();
    import(&site, "t", &rows);
    for step in ["1", "2", "3"] {
        let own = rows.split_inclusive('\n').filter(|row| row.split(',').nth(2) == Some(step));
        let own = format!("{HEADER}{}", String::from_iter(own));
        assert_eq!(text(&site, &format!("t --steps {step}"), "out.csv"), own);
    }
    assert_eq!(text(&site, "t", "out.csv"), format!("{HEADER}{rows}"));
}

#[test]
fn perfetto_keeps_what_happened_before_time_zero() {
    let site = Site::embedded();
    import(&site, "early", &steps_of(-5_000_000, late_receives));
    import(&site, "zero", &steps_of(0, late_receives));
    assert!(export(&site, "early", "a.pftrace") == export(&site, "zero", "b.pftrace"));
}

/// For each sender, receiver and tag of a schedule, the sizes of its sends and of its receives.
fn channels(goal: &str) -> BTreeMap<[&str; 3], [Vec<&str>; 2]> {
    let (mut channels, mut rank) = (BTreeMap::<_, [Vec<_>; 2]>::new(), "");
    for line in goal.lines() {
        match Vec::from_iter(line.split(' '))[..] {
            ["rank", own, _] => rank = own,
            [_, "send", size, _, to, _, tag] => {
                channels.entry([rank, to, tag]).or_default()[0].push(size)
            }
            [_, "recv", size, _, from, _, tag] => {
                channels.entry([from, rank, tag]).or_default()[1].push(size)
            }
            _ => {}
        }
    }
    channels
}

#[test]
fn goal_has_both_sides_of_every_message_in_any_steps() {
    let calls = |rank: u32, step: i64| {
        let mut calls = late_receives(rank, step);
        let mut add =
            |is_made: bool, op, cells: String| calls.extend(is_made.then_some((op, cells)));
        // Rank 0 posts a step ahead, with and without a peer, and cancels a receive a step later.
        let (was_posted, posts) = (rank == 0 && step > 0, rank == 0 && step < 7);
        let matched = format!("matched:peer=1:tag=9:comm=0:bytes={}:request=2", 300 + step);
        add(was_posted, "wait", format!(",,,,1 {matched} cancelled:request=3"));
        add(posts, "irecv", format!("1,8,0,{},1", 201 + step));
        add(posts, "irecv", ",,,,recv:request=2".into());
        add(posts, "irecv", "1,8,0,999,3".into());
        add(rank == 1 && step > 0, "send", format!("0,8,0,{},", 200 + step));
        add(rank == 1 && step > 0, "send", format!("0,9,0,{},", 300 + step));
        // Rank 1 joins each broadcast a step after its root.
        add(posts, "bcast", format!("0,,0,{},", 400 + step));
        add(rank == 1 && step > 0, "bcast", format!("0,,0,{},", 399 + step));
        calls
    };
    let site = Site::embedded();
    import(&site, "t", &steps_of(0, calls));
    for (first, last) in [(0, 7), (0, 3), (1, 2), (3, 3), (3, 5), (5, 7)] {
        let goal = text(&site, &format!("t --steps {first}..{last}"), "t.goal");
        let channels = channels(&goal);
        assert!(channels.values().all(|[sends, receives]| sends == receives), "{channels:?}");
        // Three kinds of message cross each end of a step, and the fourth none.
        let sent: usize = channels.values().map(|[sends, _]| sends.len()).sum();
        assert_eq!(sent, 3 * (last - first) + last + 1 - first.max(1), "{channels:?}");
    }
}

#[test]
fn the_first_steps_import_with_their_own_times() {
    let site = Site::embedded();
    import(&site, "t", &steps_of(0, late_receives));
    let times = |table: &str| {
        Vec::from_iter(table.lines().map(|row| Vec::from_iter(row.split(',').take(7)).join(",")))
    };
    for first in [0, 1, 2] {
        let excerpt = text(&site, &format!("t --steps {first}..5"), "x.csv");
        assert_eq!(excerpt.contains("continued"), first == 1);
        let trace = site.json(&format!("import x.csv --name x{first} --partial"));
        assert_eq!(int(&trace["health"]["repaired"]), 0);
        assert_eq!(times(&text(&site, &format!("x{first}"), "y.csv")), times(&excerpt));
    }
}

/// In each step, rank 0's first send really went to the receive that is recorded second.
#[test]
fn a_table_says_that_threads_raced_and_so_keeps_its_times() {
    let mut trace = TraceBuilder::new(2);
    for (step, at) in (1..9).zip((0..).step_by(1000)) {
        let sender = trace.rank(0).step(step).compute_until(at + 100).ssend(1, at + 200);
        sender.tag(1).send(1, at + 300).tag(0).ssend(1, at + 900);
        let receiver = trace.rank(1).step(step).compute_until(at + 50).tag(1).recv(0, at + 400);
        receiver.tag(0).recv(0, at + 500).compute(100).recv(0, at + 800);
        trace.rank(1).count(OVERLAPPING_CALLS);
    }
    let site = Site::cluster(2);
    let (trace, uploader) = (trace.finish(), Uploader::new(site.client(), "t"));
    uploader.begin(&trace.header()).unwrap();
    for own in trace.declarations() {
        trace.chunks(own.rank).into_iter().for_each(|chunk| uploader.chunk(chunk).unwrap());
        uploader.declare(own).unwrap();
    }
    uploader.finish().unwrap();
    eventually("the trace is built", || site.json("traces t")["state"] == "ready");
    site.text("run t --slow-compute rank=1,by=100%");
    for (name, what) in [("a", "t"), ("b", "t --steps 3..5"), ("c", "run-2")] {
        let table = text(&site, what, "x.csv");
        let partial = if what.contains("--steps") { " --partial" } else { "" };
        let trace = site.json(&format!("import x.csv --name {name}{partial}"));
        assert_eq!(int(&trace["health"]["repaired"]), 0);
        assert_eq!(text(&site, name, "y.csv"), table);
        assert_eq!(table.matches("overlaps=8").count(), 1);
    }
}

#[test]
fn the_first_steps_of_a_real_trace_import_though_a_collective_crosses_their_start() {
    let site = Site::embedded();
    if !site.link_shared_trace("mitgcm-12-eztrace") {
        return;
    }
    site.text("import mitgcm-12-eztrace --name t");
    for last in 1..=3 {
        export(&site, &format!("t --steps 1..{last}"), "x.csv");
        let trace = site.json(&format!("import x.csv --name x{last} --partial"));
        assert_eq!((int(&trace["first_step"]), int(&trace["health"]["repaired"])), (1, 0));
    }
}

#[test]
fn time_off_the_cpu_comes_back_in_the_call_that_had_it() {
    let rows = "0,0,1,compute,,0,1000000,,,,,\n\
                0,0,1,barrier,,1000000,301010000,,,0,0,\n\
                0,0,1,stopped,,301010000,301010000,,,,,stopped:tag=0:comm=0:bytes=300000000\n\
                0,0,1,resume,,301010000,301010000,,,,,\n\
                1,1,1,compute,,0,1000000,,,,,\n\
                1,1,1,barrier,,1000000,301010000,,,0,0,\n";
    let site = Site::embedded();
    import(&site, "t", rows);
    assert_eq!(text(&site, "t", "t.csv"), format!("{HEADER}{rows}"));
}

#[test]
fn a_list_of_ranks_or_a_chain_gives_just_those_rows() {
    let site = Site::embedded();
    site.text("generate ring --name t --ranks 80 --steps 20 --stall rank=40,step=8,for=20ms");
    let sorted = |table: &str| {
        BTreeSet::from_iter(
            table.lines().skip(1).map(|row| row.replace("continued", "").trim().to_owned()),
        )
    };
    let all = sorted(&text(&site, "t", "all.csv"));
    let only = |ranks: &[i64], steps: std::ops::RangeInclusive<i64>| {
        let cell = |row: &str, at| row.split(',').nth(at).unwrap().parse().unwrap_or(-1);
        BTreeSet::from_iter(
            all.iter()
                .filter(|row| ranks.contains(&cell(row, 0)) && steps.contains(&cell(row, 2)))
                .cloned(),
        )
    };
    let listed = text(&site, "t --ranks 78..,3,2..4", "list.csv");
    assert_eq!(sorted(&listed), only(&[2, 3, 4, 78, 79], -1..=19));
    assert_eq!(listed.lines().count(), sorted(&listed).len() + 1);
    assert_eq!(
        sorted(&text(&site, "t --chain step=10,rank=43", "chain.csv")),
        only(&[40, 41, 42, 43], 8..=10)
    );
    assert!(site.error("export t --ranks 3,80 --output no.csv").contains("no rank 80"));
    assert!(site.error("export t --chain 2 --output no.csv").contains("no chain"));
}
